//! The path of a packet: its sender's uplink, the delay and loss of the pair, and its receiver's
//! downlink. An uplink or downlink is a FIFO queue that drops at its tail.

use super::NetworkOptions;
use crate::{server_list::ServerList, simulator::get_site_round_trip};
use parking_lot::Mutex;
use rampart_types::ServerIndex;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

/// The Ethernet header, which a TUN device omits.
const LINK_HEADER_BYTES: u64 = 14;

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    Uplink,
    Downlink,
}

/// The totals of one queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueCounts {
    /// The bytes that reached the queue, including those that it dropped.
    pub offered_bytes: u64,
    pub offered_packet_count: u64,
    pub dropped_packet_count: u64,
}

#[derive(Default)]
struct Queue {
    bytes_per_second: Option<NonZeroU64>,
    /// The departure time of the last accepted packet.
    busy_until: Option<Instant>,
    counts: QueueCounts,
}

/// What steps have added to one direction between two servers.
#[derive(Clone, Copy, Default)]
struct PathFaults {
    is_blocked: bool,
    delay: Duration,
    loss_fraction: f64,
}

/// The conditions and queues of all links. All threads share it.
pub struct Links {
    options: NetworkOptions,
    /// By sender and receiver.
    faults: Vec<Vec<Mutex<PathFaults>>>,
    /// By server and [`Direction`].
    queues: Vec<[Mutex<Queue>; 2]>,
}

impl Links {
    pub(super) fn new(options: NetworkOptions, server_count: usize) -> Self {
        let create_row = |_| (0..server_count).map(|_| Mutex::default()).collect();
        let links = Self {
            options,
            faults: (0..server_count).map(create_row).collect(),
            queues: (0..server_count).map(|_| Default::default()).collect(),
        };
        links.heal_links();
        links
    }

    pub(super) fn get_server_count(&self) -> usize {
        self.queues.len()
    }

    /// Drops what each side sends to later sides, and the reverse unless `is_one_way`.
    pub fn partition_sides(&self, sides: &[ServerList], is_one_way: bool) {
        let find_side = |server| sides.iter().position(|side| side.contains(server));
        self.update_faults(|sender, receiver, faults| {
            faults.is_blocked = match (find_side(sender), find_side(receiver)) {
                (Some(from), Some(to)) => from < to || (from > to && !is_one_way),
                _ => false,
            }
        });
    }

    /// Adds `delay` and `loss_fraction` to both directions of all links of `server`.
    pub fn degrade_links(&self, server: ServerIndex, delay: Duration, loss_fraction: f64) {
        self.update_faults(|sender, receiver, faults| {
            if sender == server || receiver == server {
                *faults = PathFaults { delay, loss_fraction, ..*faults };
            }
        });
    }

    /// Adds `delay` to the direction from `sender` to `receiver`.
    pub fn delay_link(&self, sender: ServerIndex, receiver: ServerIndex, delay: Duration) {
        self.faults[sender.as_usize()][receiver.as_usize()].lock().delay = delay;
    }

    /// Sets the rate of one queue. `None` restores that of the options.
    pub fn set_rate(&self, server: ServerIndex, direction: Direction, rate: Option<NonZeroU64>) {
        self.get_queue(server, direction).lock().bytes_per_second = rate.or(match direction {
            Direction::Uplink => self.options.uplink_bytes_per_second,
            Direction::Downlink => self.options.downlink_bytes_per_second,
        });
    }

    /// Restores the conditions of the options.
    pub fn heal_links(&self) {
        self.update_faults(|_, _, faults| *faults = PathFaults::default());
        for server in ServerList::list_all(self.get_server_count()).iter() {
            self.set_rate(server, Direction::Uplink, None);
            self.set_rate(server, Direction::Downlink, None);
        }
    }

    /// Returns the totals of one queue since the last call.
    pub fn take_counts(&self, server: ServerIndex, direction: Direction) -> QueueCounts {
        std::mem::take(&mut self.get_queue(server, direction).lock().counts)
    }

    /// Returns when a packet that reaches a queue at `now` has left it, or `None` if it is dropped.
    pub(super) fn enqueue_packet(
        &self,
        server: ServerIndex,
        direction: Direction,
        packet_bytes: usize,
        now: Instant,
    ) -> Option<Instant> {
        let mut queue = self.get_queue(server, direction).lock();
        let frame_bytes = packet_bytes as u64 + LINK_HEADER_BYTES;
        queue.counts.offered_bytes += frame_bytes;
        queue.counts.offered_packet_count += 1;
        let starts_at = queue.busy_until.map_or(now, |time| time.max(now));
        let Some(rate) = queue.bytes_per_second else { return Some(starts_at) };
        if starts_at - now > Duration::from_millis(self.options.queue_ms) {
            queue.counts.dropped_packet_count += 1;
            return None;
        }
        queue.busy_until =
            Some(starts_at + Duration::from_nanos(frame_bytes * 1_000_000_000 / rate));
        queue.busy_until
    }

    /// Returns the propagation delay of one packet, or `None` if it is lost.
    pub(super) fn draw_delay(
        &self,
        sender: ServerIndex,
        receiver: ServerIndex,
    ) -> Option<Duration> {
        let (sender, receiver) = (sender.as_usize(), receiver.as_usize());
        let faults = *self.faults[sender][receiver].lock();
        let delivery_probability =
            (1.0 - self.options.loss_fraction) * (1.0 - faults.loss_fraction);
        let site_delay = self.options.wide_area.then(|| get_site_round_trip(sender, receiver) / 2);
        (!faults.is_blocked && rand::random_bool(delivery_probability))
            .then(|| faults.delay + site_delay.unwrap_or_default())
    }

    fn get_queue(&self, server: ServerIndex, direction: Direction) -> &Mutex<Queue> {
        &self.queues[server.as_usize()][direction as usize]
    }

    fn update_faults(&self, update: impl Fn(ServerIndex, ServerIndex, &mut PathFaults)) {
        for (sender, row) in (0..).zip(&self.faults) {
            for (receiver, faults) in (0..).zip(row) {
                update(ServerIndex(sender), ServerIndex(receiver), &mut faults.lock());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVERS: [ServerIndex; 2] = [ServerIndex(0), ServerIndex(1)];

    #[test]
    fn a_queue_serializes_packets_and_drops_those_beyond_its_length() {
        let options = NetworkOptions {
            downlink_bytes_per_second: NonZeroU64::new(100_000),
            queue_ms: 25,
            ..NetworkOptions::default()
        };
        let (links, now) = (Links::new(options, 2), Instant::now());
        let enqueue = |direction| {
            let departure = links.enqueue_packet(SERVERS[0], direction, 986, now);
            departure.map(|time| (time - now).as_millis())
        };
        assert_eq!([Direction::Downlink; 4].map(enqueue), [Some(10), Some(20), Some(30), None]);
        assert_eq!([Direction::Uplink; 4].map(enqueue), [Some(0); 4]);
        let counts = links.take_counts(SERVERS[0], Direction::Downlink);
        assert_eq!((counts.offered_bytes, counts.dropped_packet_count), (4000, 1));
    }

    #[test]
    fn faults_add_to_the_site_delay_until_they_are_healed() {
        let links = Links::new(NetworkOptions { wide_area: true, ..NetworkOptions::default() }, 2);
        let [first, second] = SERVERS;
        let draw_delays = || [links.draw_delay(first, second), links.draw_delay(second, first)];
        let (site_delay, added_delay) = (get_site_round_trip(0, 1) / 2, Duration::from_millis(7));
        links.degrade_links(second, added_delay, 0.0);
        links.partition_sides(&["0".parse().unwrap(), "1".parse().unwrap()], true);
        assert_eq!(draw_delays(), [None, Some(site_delay + added_delay)]);
        links.heal_links();
        assert_eq!(draw_delays(), [Some(site_delay); 2]);
    }
}
