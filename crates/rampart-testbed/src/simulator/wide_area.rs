//! The timing of links between five sites.

use super::network::{SlowDownlink, Transmission};
use rampart_core::link::{BULK_BURST_DURATION, BULK_SHARE_OF_UPLINK, BroadcastPlan};
use rampart_core::protocol::Message;
use rampart_types::{ServerIndex, ServerSet};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

/// The sites of 20 consecutive servers: 40%, 25%, 10%, 15% and 10%, interleaved so that every
/// range of indexes is spread over all sites.
const SITE_CYCLE: [usize; 20] = [0, 1, 3, 0, 2, 1, 0, 4, 0, 1, 3, 0, 2, 1, 0, 4, 0, 1, 3, 0];
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [20, 90, 150, 230, 290],
    [90, 20, 70, 170, 210],
    [150, 70, 20, 110, 150],
    [230, 170, 110, 20, 120],
    [290, 210, 150, 120, 20],
];
const PACKET_PAYLOAD_BYTES: usize = 1448;
/// Ethernet, IP and TCP headers, and a share of the TLS record's.
const PACKET_OVERHEAD_BYTES: usize = 90;
/// Linux's minimum retransmission timeout, which the last packet of a write waits for.
const TAIL_LOSS_TIMEOUT: Duration = Duration::from_millis(200);

/// The times at which an uplink has sent its queued messages.
#[derive(Clone, Copy, Default)]
struct Uplink {
    control_done_at: Duration,
    batch_done_at: Duration,
    history_done_at: Duration,
}

impl Uplink {
    /// Returns when `message`, which takes `duration` at the full rate, has left. Control messages
    /// overtake the others. History has half of the bulk rate, and batches have what it leaves.
    fn queue_message(&mut self, now: Duration, message: &Message, duration: Duration) -> Duration {
        let paced_duration = duration.div_f64(BULK_SHARE_OF_UPLINK);
        let batch_start = self.batch_done_at.max(now);
        if is_history(message) {
            self.history_done_at = self.history_done_at.max(now) + paced_duration * 2;
            self.history_done_at
        } else if message.is_bulk() {
            let slowdown = if self.history_done_at > batch_start { 2 } else { 1 };
            self.batch_done_at = batch_start + paced_duration * slowdown;
            batch_start + duration
        } else {
            self.batch_done_at = batch_start + duration;
            self.control_done_at = self.control_done_at.max(now) + duration;
            self.control_done_at
        }
    }
}

fn is_history(message: &Message) -> bool {
    matches!(message, Message::Ledger(_)) && message.is_bulk()
}

/// A retransmission, which blocks everything behind it on its connection.
#[derive(Clone, Copy, Default)]
struct Retransmission {
    lost_at: Duration,
    arrives_at: Duration,
}

/// One TCP connection for each pair, and an uplink and a downlink of equal rate for each server.
pub struct WideAreaLinks {
    uplinks: Vec<Uplink>,
    /// The time at which each downlink has passed its queued messages.
    downlinks: Vec<Duration>,
    retransmissions: Vec<Retransmission>,
    uplink_bytes_per_second: u64,
    packet_loss_probability: f64,
    slow_downlink: Option<SlowDownlink>,
}

impl WideAreaLinks {
    /// Returns idle links.
    pub fn new(
        server_count: usize,
        uplink_bytes_per_second: u64,
        packet_loss_probability: f64,
        slow_downlink: Option<SlowDownlink>,
    ) -> Self {
        Self {
            uplinks: vec![Uplink::default(); server_count],
            downlinks: vec![Duration::ZERO; server_count],
            retransmissions: vec![Retransmission::default(); server_count * server_count],
            uplink_bytes_per_second,
            packet_loss_probability,
            slow_downlink,
        }
    }

    /// Returns the round-trip time between the sites of two servers.
    pub fn get_round_trip(&self, first: usize, second: usize) -> Duration {
        let get_site = |server: usize| SITE_CYCLE[server % SITE_CYCLE.len()];
        Duration::from_millis(ROUND_TRIPS_MS[get_site(first)][get_site(second)])
    }

    /// Plans the writes of a vertex and its batch, of `byte_count` bytes together, as a server does.
    /// Returns `None` while earlier batches wait for the uplink.
    pub fn plan_broadcast(
        &self,
        now: Duration,
        (sender, recipients): (ServerIndex, ServerSet),
        byte_count: usize,
        round_interval: Duration,
    ) -> Option<BroadcastPlan> {
        let bytes_per_second = self.uplink_bytes_per_second as f64 * BULK_SHARE_OF_UPLINK;
        let write_duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
        let round_trips = recipients
            .iter()
            .map(|peer| (peer, self.get_round_trip(sender.as_usize(), peer.as_usize())));
        (self.uplinks[sender.as_usize()].batch_done_at <= now + BULK_BURST_DURATION)
            .then(|| BroadcastPlan::compute(round_trips.collect(), write_duration, round_interval))
    }

    /// Queues `transmission` on its recipient's downlink, where nothing overtakes, and returns the
    /// time for which it waits behind other messages. History has arrived in paced fragments.
    pub fn enter_downlink(&mut self, now: Duration, transmission: &Transmission) -> Duration {
        if is_history(&transmission.get_messages()[0]) {
            return Duration::ZERO;
        }
        let rate_factor = (self.slow_downlink.as_ref())
            .filter(|slow| slow.server == transmission.recipient && slow.period.contains(&now))
            .map_or(1.0, |slow| slow.rate_factor);
        let duration = self.compute_wire_duration(transmission).div_f64(rate_factor);
        let done_at = &mut self.downlinks[transmission.recipient.as_usize()];
        let delay = done_at.saturating_sub(now);
        *done_at = now + delay + duration;
        delay
    }

    fn compute_wire_duration(&self, transmission: &Transmission) -> Duration {
        let packet_count = transmission.byte_count.div_ceil(PACKET_PAYLOAD_BYTES);
        let wire_bytes = transmission.byte_count + packet_count * PACKET_OVERHEAD_BYTES;
        Duration::from_secs_f64(wire_bytes as f64 / self.uplink_bytes_per_second as f64)
    }

    /// Queues `transmission` on its sender's uplink and returns when it arrives.
    pub fn compute_arrival(
        &mut self,
        now: Duration,
        transmission: &Transmission,
        random: &mut ChaCha8Rng,
    ) -> Duration {
        let (sender, recipient) =
            (transmission.sender.as_usize(), transmission.recipient.as_usize());
        let packet_count = transmission.byte_count.div_ceil(PACKET_PAYLOAD_BYTES);
        let send_duration = self.compute_wire_duration(transmission);
        let uplink = &mut self.uplinks[sender];
        let last_message = transmission.get_messages().last().expect("a transmission is not empty");
        let departure = uplink.queue_message(now, last_message, send_duration);

        let round_trip = self.get_round_trip(sender, recipient);
        let mut arrival = departure + round_trip / 2;
        let delivery_probability = (1.0 - self.packet_loss_probability).powi(packet_count as i32);
        let retransmission = &mut self.retransmissions[sender * self.uplinks.len() + recipient];
        if !random.random_bool(delivery_probability) {
            let is_tail_loss = random.random_range(0..packet_count) == 0;
            arrival += round_trip + if is_tail_loss { TAIL_LOSS_TIMEOUT } else { Duration::ZERO };
            arrival = arrival.max(retransmission.arrives_at);
            *retransmission = Retransmission { lost_at: departure, arrives_at: arrival };
        } else if departure >= retransmission.lost_at {
            arrival = arrival.max(retransmission.arrives_at);
        }
        arrival
    }
}
