//! Decides to which peers a vertex and its batch leave in one write (B1).
//!
//! A write and its packets cost more CPU than their bytes do, but a batch needs time on the uplink,
//! and a vertex that waits for it arrives later. A round ends with the arrivals at distant peers, so
//! the vertex may wait for nearby ones (`journal/peer-links.md`).

use rampart_types::ServerIndex;
use std::{cmp::Reverse, time::Duration};

/// The share of the uplink for bulk messages. Priority messages and packet headers use the rest.
pub const BULK_SHARE_OF_UPLINK: f64 = 0.85;
/// History is guaranteed the bulk budget divided by this, and competes with batches for the rest.
/// With only its turn among all peers, catch-up would be slower than a load that fills the uplinks.
pub const HISTORY_GUARANTEE_DIVISOR: u64 = 3;
/// The uplink time of the largest burst of bulk messages.
pub const BULK_BURST_DURATION: Duration = Duration::from_millis(25);

/// The order of the writes of one vertex and its batch.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BroadcastPlan {
    /// The peers that get the vertex at once, farthest first.
    pub immediate_peers: Vec<ServerIndex>,
    /// Whether their batches fit one burst and join those writes. Otherwise they leave last.
    pub has_immediate_batches: bool,
    /// The peers that get both in one paced write, in order, each with the vertex's longest delay.
    pub deferred_peers: Vec<(ServerIndex, Duration)>,
}

impl BroadcastPlan {
    /// Plans the writes to the peers of `round_trips`. Each takes `write_duration` at the bulk rate.
    ///
    /// A deferred vertex arrives within three quarters of the delay to the farthest peer. Liars can
    /// inflate that delay, so half of `round_interval` is a second limit.
    pub fn compute(
        mut round_trips: Vec<(ServerIndex, Duration)>,
        write_duration: Duration,
        round_interval: Duration,
    ) -> Self {
        round_trips.sort_by_key(|(_, round_trip)| Reverse(*round_trip));
        let fits_burst = |peer_count| write_duration * peer_count as u32 <= BULK_BURST_DURATION;
        let horizon = match round_trips.first() {
            Some((_, longest)) if !fits_burst(round_trips.len()) => {
                (*longest * 3 / 8).min(round_interval / 2)
            }
            _ => Duration::ZERO,
        };
        let distant_count =
            round_trips.partition_point(|(_, round_trip)| *round_trip / 2 >= horizon);
        let burst_count = if fits_burst(distant_count) { distant_count } else { 0 };
        let (mut plan, mut elapsed) = (Self::default(), write_duration * burst_count as u32);
        for (peer, round_trip) in round_trips {
            let max_delay = horizon.saturating_sub(round_trip / 2);
            if elapsed < max_delay {
                elapsed += write_duration;
                plan.deferred_peers.push((peer, max_delay));
            } else {
                plan.immediate_peers.push(peer);
            }
        }
        plan.has_immediate_batches = fits_burst(plan.immediate_peers.len());
        plan
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_INTERVAL: Duration = Duration::from_millis(200);

    /// Returns the peers of a server in the largest of five sites.
    fn list_round_trips(longest_ms: u64) -> Vec<(ServerIndex, Duration)> {
        let sites = [(159, 20), (100, 90), (40, 150), (60, 230), (40, longest_ms)];
        let round_trips =
            sites.into_iter().flat_map(|(count, ms)| vec![Duration::from_millis(ms); count]);
        (0..).map(ServerIndex).zip(round_trips).collect()
    }

    #[test]
    fn a_small_batch_delays_no_vertex() {
        let plan = BroadcastPlan::compute(
            list_round_trips(290),
            Duration::from_micros(60),
            ROUND_INTERVAL,
        );
        assert_eq!((plan.immediate_peers.len(), plan.has_immediate_batches), (399, true));
    }

    #[test]
    fn deferred_vertices_arrive_within_half_a_round_whatever_the_farthest_peer_claims() {
        for (longest_ms, write_us, expected_count) in
            [(290, 200, 284), (9000, 200, 284), (290, 1000, 90)]
        {
            let (round_trips, write_duration) =
                (list_round_trips(longest_ms), Duration::from_micros(write_us));
            let plan = BroadcastPlan::compute(round_trips.clone(), write_duration, ROUND_INTERVAL);
            assert_eq!(plan.deferred_peers.len(), expected_count);
            assert_eq!(plan.immediate_peers.len(), 399 - expected_count);
            for (index, (peer, max_delay)) in plan.deferred_peers.into_iter().enumerate() {
                assert!(write_duration * (index as u32) < max_delay);
                assert!(max_delay + round_trips[peer.as_usize()].1 / 2 <= ROUND_INTERVAL / 2);
            }
        }
    }

    #[test]
    fn no_vertex_waits_if_all_peers_are_equally_near() {
        let round_trips = (0..100).map(|index| (ServerIndex(index), Duration::from_millis(1)));
        let plan =
            BroadcastPlan::compute(round_trips.collect(), Duration::from_millis(1), ROUND_INTERVAL);
        assert_eq!((plan.immediate_peers.len(), plan.has_immediate_batches), (100, false));
    }
}
