//! Measures whether live data and replies fill the downlink, so that requests can yield (S2).

use super::TokenBucket;
use crate::Timestamp;
use rampart_types::{Committee, ServerIndex};

/// The share of the downlink above which it is congested. The packet headers of batches and
/// other messages take most of the rest.
const MAX_SHARE_OF_DOWNLINK: f64 = 0.8;

/// What one peer can still add to the meter.
#[derive(Clone, Copy)]
struct PeerLimit {
    /// An equal share of the limit, for its own vertices and batches.
    live: TokenBucket,
    requested_bytes: usize,
}

/// The received vertices and batches. A peer counts with at most an equal share and what it has been
/// asked for, so a lasting congestion needs this server's own requests.
pub struct DownlinkMeter {
    total: TokenBucket,
    /// A tenth of a second at the limit. An excess of up to three bursts is remembered.
    burst_bytes: usize,
    /// Two seconds of an equal share: the burst of a peer, and the limit on its unanswered requests.
    peer_burst_bytes: usize,
    peers: Vec<PeerLimit>,
}

impl DownlinkMeter {
    /// Returns the meter of an idle downlink of `bytes_per_second`.
    pub fn new(committee: Committee, bytes_per_second: u64) -> Self {
        let rate = bytes_per_second as f64 * MAX_SHARE_OF_DOWNLINK;
        let peer_rate = rate / committee.get_size() as f64;
        let peer_limit = PeerLimit { live: TokenBucket::new(peer_rate), requested_bytes: 0 };
        Self {
            total: TokenBucket::new(rate),
            burst_bytes: rate as usize / 10,
            peer_burst_bytes: 2 * peer_rate as usize,
            peers: vec![peer_limit; committee.get_size()],
        }
    }

    /// Records a request to `peer` whose reply has about `byte_count` bytes.
    pub fn observe_request(&mut self, peer: ServerIndex, byte_count: usize) {
        let limit = &mut self.peers[peer.as_usize()];
        limit.requested_bytes = limit.requested_bytes.min(self.peer_burst_bytes) + byte_count;
    }

    /// Records a vertex or a batch of `byte_count` bytes from `peer`.
    pub fn observe_data(&mut self, peer: ServerIndex, byte_count: usize, now: Timestamp) {
        let limit = &mut self.peers[peer.as_usize()];
        let reply_bytes = byte_count.min(limit.requested_bytes);
        let live_bytes =
            (byte_count - reply_bytes).min(limit.live.get_balance(self.peer_burst_bytes, now));
        limit.requested_bytes -= reply_bytes;
        limit.live.spend(live_bytes, now);
        let headroom_bytes = self.total.get_balance(3 * self.burst_bytes, now);
        self.total.spend(headroom_bytes.min(live_bytes + reply_bytes), now);
    }

    /// Returns whether the traffic has exceeded the limit by a burst.
    pub fn is_congested(&self, now: Timestamp) -> bool {
        self.total.get_balance(self.burst_bytes + 1, now) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Receives `percent` of a downlink from each of `sender_count` peers of ten, for a second.
    fn is_congested_after(sender_count: u16, percent: usize, is_requested: bool) -> bool {
        let mut meter = DownlinkMeter::new(Committee::new(10).unwrap(), 1_000_000);
        for now in (0..=100).map(|step| Timestamp::from_millis(10 * step)) {
            for peer in (1..=sender_count).map(ServerIndex) {
                meter.observe_request(peer, if is_requested { 100 * percent } else { 0 });
                meter.observe_data(peer, 100 * percent, now);
            }
        }
        meter.is_congested(Timestamp::from_secs(1))
    }

    #[test]
    fn replies_congest_the_downlink_and_a_flood_does_not() {
        assert!(is_congested_after(3, 33, true));
        assert!(!is_congested_after(3, 25, true));
        assert!(!is_congested_after(3, 33, false));
    }
}
