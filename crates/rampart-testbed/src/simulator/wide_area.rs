//! The timing of links between five sites.

use super::machines::{MachineLayout, MachineQueues};
use super::network::{SlowDownlink, Transmission};
use rampart_core::link::{compute_wire_bytes, count_packets};
use rampart_types::ServerIndex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

/// The sites of 20 consecutive servers: 40%, 25%, 10%, 15% and 10%, interleaved so that every
/// range of indexes is spread over all sites.
const SITE_CYCLE: [usize; 20] = [0, 1, 3, 0, 2, 1, 0, 4, 0, 1, 3, 0, 2, 1, 0, 4, 0, 1, 3, 0];
/// The names of the sites.
pub const SITE_LETTERS: [char; 5] = ['A', 'B', 'C', 'D', 'E'];
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [20, 90, 150, 230, 290],
    [90, 20, 70, 170, 210],
    [150, 70, 20, 110, 150],
    [230, 170, 110, 20, 120],
    [290, 210, 150, 120, 20],
];
/// Linux's minimum retransmission timeout, which the last packet of a write waits for.
const TAIL_LOSS_TIMEOUT: Duration = Duration::from_millis(200);

/// Returns the index of the site of `server`.
pub fn get_site(server: usize) -> usize {
    SITE_CYCLE[server % SITE_CYCLE.len()]
}

/// Returns the round-trip time between the sites of two servers.
pub fn get_site_round_trip(first: usize, second: usize) -> Duration {
    Duration::from_millis(ROUND_TRIPS_MS[get_site(first)][get_site(second)])
}

/// One TCP connection for each pair, and an uplink and a downlink of equal rate for each server.
pub struct WideAreaLinks {
    /// The times at which each uplink and each downlink has passed its queued writes.
    uplinks: Vec<Duration>,
    downlinks: Vec<Duration>,
    /// By connection, the arrival of the last retransmission, which blocks everything behind it.
    retransmissions: Vec<Duration>,
    /// By sender, the next retransmission to the slow downlink, and the number of consecutive drops.
    backoffs: Vec<(Duration, u32)>,
    link_rates: Vec<u64>,
    packet_loss_probability: f64,
    slow_downlink: Option<SlowDownlink>,
    machines: MachineQueues,
}

impl WideAreaLinks {
    /// Returns idle links. `link_rates` has each server's bytes a second.
    pub fn new(
        link_rates: Vec<u64>,
        packet_loss_probability: f64,
        slow_downlink: Option<SlowDownlink>,
        machines: MachineLayout,
    ) -> Self {
        let server_count = link_rates.len();
        Self {
            uplinks: vec![Duration::ZERO; server_count],
            downlinks: vec![Duration::ZERO; server_count],
            retransmissions: vec![Duration::ZERO; server_count * server_count],
            backoffs: vec![(Duration::ZERO, 0); server_count],
            link_rates,
            packet_loss_probability,
            slow_downlink,
            machines: MachineQueues::new(machines),
        }
    }

    /// Returns the round-trip time between the sites of two servers.
    pub fn get_round_trip(&self, first: usize, second: usize) -> Duration {
        get_site_round_trip(first, second)
    }

    /// Queues `transmission` on its recipient's downlink, where nothing overtakes, and returns the
    /// time for which it waits behind other messages or for its retransmission.
    pub fn enter_downlink(&mut self, now: Duration, transmission: &mut Transmission) -> Duration {
        if let Some(retransmit_at) = self.try_drop(now, transmission) {
            return retransmit_at - now;
        }
        transmission.has_passed_downlink = true;
        let rate_factor = (self.slow_downlink.as_ref())
            .filter(|slow| slow.server == transmission.recipient && slow.period.contains(&now))
            .map_or(1.0, |slow| slow.rate_factor);
        let duration =
            self.compute_wire_duration(transmission, transmission.recipient).div_f64(rate_factor);
        let done_at = &mut self.downlinks[transmission.recipient.as_usize()];
        let delay = done_at.saturating_sub(now);
        *done_at = now + delay + duration;
        delay.max(self.machines.receive_packets(now, transmission) - now)
    }

    /// Returns when `transmission` is sent again, if the slow downlink's buffer is full or its
    /// connection waits for a retransmission timeout. Each consecutive drop doubles that timeout.
    fn try_drop(&mut self, now: Duration, transmission: &Transmission) -> Option<Duration> {
        let Transmission { sender, recipient, .. } = *transmission;
        let slow = self.slow_downlink.as_ref().filter(|slow| slow.server == recipient)?;
        let is_full = self.downlinks[recipient.as_usize()].saturating_sub(now) > slow.max_delay;
        let timeout =
            TAIL_LOSS_TIMEOUT + self.get_round_trip(sender.as_usize(), recipient.as_usize());
        let (retransmit_at, drop_count) = &mut self.backoffs[sender.as_usize()];
        if now >= *retransmit_at && is_full {
            *retransmit_at = now + timeout * 2u32.pow(*drop_count);
            *drop_count += 1;
        } else if now >= *retransmit_at {
            *drop_count = 0;
        }
        (now < *retransmit_at).then_some(*retransmit_at)
    }

    fn compute_wire_duration(&self, transmission: &Transmission, server: ServerIndex) -> Duration {
        let wire_bytes = compute_wire_bytes(transmission.byte_count);
        Duration::from_secs_f64(wire_bytes as f64 / self.link_rates[server.as_usize()] as f64)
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
        let packet_count = count_packets(transmission.byte_count);
        let send_duration = self.compute_wire_duration(transmission, transmission.sender);
        let uplink = &mut self.uplinks[sender];
        *uplink = now.max(*uplink) + send_duration;
        let departure = (*uplink).max(self.machines.send_packets(now, transmission));

        let round_trip = self.get_round_trip(sender, recipient);
        let mut arrival = departure + round_trip / 2;
        let delivery_probability = (1.0 - self.packet_loss_probability).powi(packet_count as i32);
        let retransmission = &mut self.retransmissions[sender * self.uplinks.len() + recipient];
        if !random.random_bool(delivery_probability) {
            let is_tail_loss = random.random_range(0..packet_count) == 0;
            arrival += round_trip + if is_tail_loss { TAIL_LOSS_TIMEOUT } else { Duration::ZERO };
            *retransmission = arrival.max(*retransmission);
        }
        arrival.max(*retransmission)
    }
}
