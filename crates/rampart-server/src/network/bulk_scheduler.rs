//! Paces bulk messages below the uplink's rate.
//!
//! A burst of batches would wait in a router's queue, where no vertex can overtake it. Rounds would
//! then lengthen with the load, and longer rounds have larger bursts (`journal/wide-area.md`).

use rampart_core::Timestamp;
use rampart_core::link::{BULK_BURST_DURATION, BULK_SHARE_OF_UPLINK, TokenBucket};
use rampart_types::{ServerIndex, ServerSet};
use rand::seq::SliceRandom;
use std::{collections::VecDeque, time::Duration};

/// The budget for bulk bytes, and the peers that wait for it.
pub(super) struct BulkScheduler {
    budget: TokenBucket,
    burst_bytes: usize,
    /// The peers in the order of their turns.
    turns: VecDeque<ServerIndex>,
    /// The peers that have no index in `turns` yet.
    new_peers: Vec<ServerIndex>,
    /// The members of `turns` and `new_peers`.
    waiting_peers: ServerSet,
}

impl BulkScheduler {
    pub fn new(upload_bytes_per_second: u64, coalescing_delay: Duration) -> Self {
        let bytes_per_second = upload_bytes_per_second as f64 * BULK_SHARE_OF_UPLINK;
        // A burst must exceed the pause between two passes over the links.
        let burst_duration = BULK_BURST_DURATION.max(coalescing_delay * 2);
        Self {
            budget: TokenBucket::new(bytes_per_second),
            burst_bytes: ((bytes_per_second * burst_duration.as_secs_f64()) as usize).max(1),
            turns: VecDeque::new(),
            new_peers: Vec::new(),
            waiting_peers: ServerSet::EMPTY,
        }
    }

    /// Returns the bulk bytes that may be written at `now`.
    pub fn get_balance(&self, now: Timestamp) -> usize {
        self.budget.get_balance(self.burst_bytes, now)
    }

    /// Returns the time in which the budget grows by `byte_count`.
    pub fn compute_duration(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.budget.get_bytes_per_second())
    }

    /// Charges written bulk bytes.
    pub fn spend(&mut self, byte_count: usize, now: Timestamp) {
        self.budget.spend(byte_count, now);
    }

    /// Gives `peer` a turn, unless it waits for one already.
    pub fn add_peer(&mut self, peer: ServerIndex) {
        if self.waiting_peers.insert(peer) {
            self.new_peers.push(peer);
        }
    }

    /// Returns whether a peer waits for its turn.
    pub fn is_busy(&self) -> bool {
        !self.waiting_peers.is_empty()
    }

    /// Returns the peer whose turn it is, if the budget allows a write.
    ///
    /// The order is random, because all senders broadcast at the same time. With a common order
    /// they would all fill the same downlinks.
    pub fn pop_turn(&mut self, rng: &mut impl rand::Rng, now: Timestamp) -> Option<ServerIndex> {
        self.new_peers.shuffle(rng);
        self.turns.extend(self.new_peers.drain(..));
        if self.get_balance(now) == 0 {
            return None;
        }
        self.turns.pop_front().inspect(|peer| {
            self.waiting_peers.remove(*peer);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn a_broadcast_reaches_every_peer_once_at_the_uplink_rate() {
        let mut scheduler = BulkScheduler::new(1_000_000, Duration::ZERO);
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let peers: Vec<_> = (0..100).map(ServerIndex).collect();
        peers.iter().chain(&peers).for_each(|peer| scheduler.add_peer(*peer));
        let (mut served_peers, mut now) = (Vec::new(), Timestamp::ZERO);
        while scheduler.is_busy() {
            now += Duration::from_millis(5);
            while let Some(peer) = scheduler.pop_turn(&mut rng, now) {
                scheduler.spend(8_500, now);
                served_peers.push(peer);
            }
        }
        assert!((950..=1000).contains(&now.as_millis()), "{now:?}");
        assert_ne!(served_peers, peers);
        served_peers.sort();
        assert_eq!(served_peers, peers);
    }
}
