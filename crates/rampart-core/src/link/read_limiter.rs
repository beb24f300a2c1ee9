//! Bounds the CPU time and the downlink that `f` flooding peers can take.
//!
//! A peer is read while it is within its own guarantee, or while all peers together are within the
//! total. Otherwise TCP slows it down. Flooders therefore get the larger of their guarantees and
//! what the honest peers leave.

use super::{CONTROL_BYTES_PER_ROUND, TokenBucket};
use crate::{Timestamp, protocol::MAX_CHUNK_BYTES};
use rampart_types::{ServerIndex, ServerSet};
use std::time::Duration;

/// The guaranteed operations, which are reads and frames. An honest peer causes about four.
const OPERATIONS_PER_ROUND: f64 = 16.0;
const OPERATION_BURST_COUNT: usize = 256;
/// The total is half of all guarantees plus this, which a server uses to fetch a DAG.
const SPARE_OPERATIONS_PER_SECOND: f64 = 8000.0;
/// The guaranteed bytes, in equal shares of the downlink. They cover a peer's full batches,
/// forwards and vertices, and give `f` peers 42% of the link.
const GUARANTEED_LINK_SHARES: f64 = 1.25;
/// The total is what all peers send at the author rate: 71% of the downlink at 400 servers. This limit
/// keeps the queue in the routers short in small committees and on slow links, where that is more.
const MAX_TOTAL_SHARE_OF_DOWNLINK: f64 = 0.85;
/// The limit on the unused credit for requested replies.
const MAX_REPLY_CREDIT_BYTES: usize = 8 * MAX_CHUNK_BYTES;

/// The values from which the limits follow.
#[derive(Clone, Copy, Debug)]
pub struct ReadRates {
    pub server_count: usize,
    pub download_bytes_per_second: f64,
    /// The author rate of such links (B5).
    pub author_bytes_per_second: f64,
    pub round_interval: Duration,
    /// The shorter of `round_interval` and the default one, which peers may have.
    pub shortest_round: Duration,
}

/// The guarantees and the total of one resource. The total's burst is one second.
struct SharedLimit {
    guarantees: Vec<TokenBucket>,
    guaranteed_burst: usize,
    total: TokenBucket,
}

impl SharedLimit {
    fn is_guaranteed(&self, peer: ServerIndex, now: Timestamp) -> bool {
        self.guarantees[peer.as_usize()].get_balance(self.guaranteed_burst, now) > 0
    }

    fn get_total_balance(&self, now: Timestamp) -> usize {
        self.total.get_balance(self.total.get_bytes_per_second() as usize, now)
    }

    fn has_capacity(&self, peer: ServerIndex, now: Timestamp) -> bool {
        self.is_guaranteed(peer, now) || self.get_total_balance(now) > 0
    }

    fn charge_amount(&mut self, peer: ServerIndex, amount: usize, now: Timestamp) {
        if self.is_guaranteed(peer, now) {
            self.guarantees[peer.as_usize()].spend(amount, now);
            // Guaranteed traffic above the total counts for at most one more second.
            let max_debt = 2 * self.total.get_bytes_per_second() as usize;
            self.total.spend(amount.min(self.total.get_balance(max_debt, now)), now);
        } else {
            self.total.spend(amount, now);
        }
    }
}

/// The limits of all peers. They outlive reconnects.
pub struct ReadLimiter {
    operations: SharedLimit,
    bytes: SharedLimit,
    /// The bytes that this server has requested of each peer, which count toward no limit.
    reply_credits: Vec<usize>,
}

impl ReadLimiter {
    /// Starts with full buckets.
    pub fn new(rates: ReadRates) -> Self {
        let ReadRates { server_count, shortest_round, .. } = rates;
        let create_limit = |guaranteed_rate, guaranteed_burst, total_rate| SharedLimit {
            guarantees: vec![TokenBucket::new(guaranteed_rate); server_count],
            guaranteed_burst,
            total: TokenBucket::new(total_rate),
        };
        let operation_rate = OPERATIONS_PER_ROUND / shortest_round.as_secs_f64();
        let total_operation_rate =
            operation_rate * server_count as f64 / 2.0 + SPARE_OPERATIONS_PER_SECOND;
        let (link_rate, author_rate) =
            (rates.download_bytes_per_second, rates.author_bytes_per_second);
        let control_rate = CONTROL_BYTES_PER_ROUND as f64 / rates.round_interval.as_secs_f64();
        let byte_rate = link_rate * GUARANTEED_LINK_SHARES / server_count as f64;
        let total_byte_rate = ((author_rate + control_rate) * server_count as f64)
            .min(link_rate * MAX_TOTAL_SHARE_OF_DOWNLINK);
        Self {
            operations: create_limit(operation_rate, OPERATION_BURST_COUNT, total_operation_rate),
            bytes: create_limit(byte_rate, 2 * byte_rate as usize, total_byte_rate),
            reply_credits: vec![0; server_count],
        }
    }

    /// Starts again with `rates`, for the peer indexes below `peer_count`. Keeps the reply credits.
    pub fn reconfigure(&mut self, rates: ReadRates, peer_count: usize) {
        let reply_credits = std::mem::take(&mut self.reply_credits);
        *self = Self { reply_credits, ..Self::new(rates) };
        self.reply_credits.resize(peer_count, 0);
        for limit in [&mut self.operations, &mut self.bytes] {
            limit.guarantees.resize(peer_count, limit.guarantees[0]);
        }
    }

    /// Returns whether another frame or read of `peer` may be processed.
    pub fn allows_operation(&self, peer: ServerIndex, now: Timestamp) -> bool {
        self.operations.has_capacity(peer, now)
    }

    /// Returns whether more bytes of `peer` may be read.
    pub fn allows_bytes(&self, peer: ServerIndex, now: Timestamp) -> bool {
        self.reply_credits[peer.as_usize()] > 0 || self.bytes.has_capacity(peer, now)
    }

    /// Charges one frame of `peer`.
    pub fn charge_frame(&mut self, peer: ServerIndex, now: Timestamp) {
        self.operations.charge_amount(peer, 1, now);
    }

    /// Charges one read of `byte_count` bytes from `peer`.
    pub fn charge_read(&mut self, peer: ServerIndex, byte_count: usize, now: Timestamp) {
        let credit = &mut self.reply_credits[peer.as_usize()];
        self.bytes.charge_amount(peer, byte_count.saturating_sub(*credit), now);
        *credit = credit.saturating_sub(byte_count);
        self.operations.charge_amount(peer, 1, now);
    }

    /// Lets each of `peers` send `byte_count` requested bytes. Requests adapt to the real downlink.
    pub fn expect_replies(&mut self, peers: ServerSet, byte_count: usize) {
        for peer in peers.iter().take_while(|_| byte_count > 0) {
            let credit = &mut self.reply_credits[peer.as_usize()];
            *credit = MAX_REPLY_CREDIT_BYTES.min(*credit + byte_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_COUNT: usize = 20;

    fn create_limiter() -> ReadLimiter {
        let round_interval = Duration::from_millis(200);
        ReadLimiter::new(ReadRates {
            server_count: 400,
            download_bytes_per_second: 25e6,
            author_bytes_per_second: 39.5e3,
            round_interval,
            shortest_round: round_interval,
        })
    }

    /// Returns the reads a second of 133 flooders, while 266 peers send full batches unhindered.
    fn measure_flood(read_bytes: usize) -> usize {
        let (mut limiter, mut read_count) = (create_limiter(), 0);
        for step in 0..200 * SECOND_COUNT {
            let now = Duration::from_millis(10) * step as u32;
            for peer in (0..133).map(ServerIndex) {
                while limiter.allows_operation(peer, now) && limiter.allows_bytes(peer, now) {
                    limiter.charge_read(peer, read_bytes, now);
                    read_count += usize::from(step >= 100 * SECOND_COUNT);
                }
            }
            for peer in (133..399).skip(step % 20).step_by(20).map(ServerIndex) {
                assert!(limiter.allows_bytes(peer, now));
                limiter.charge_read(peer, 7500, now);
                for _ in 0..3 {
                    assert!(limiter.allows_operation(peer, now));
                    limiter.charge_frame(peer, now);
                }
            }
        }
        read_count / SECOND_COUNT
    }

    #[test]
    fn flooders_cause_under_20_000_operations_a_second() {
        assert!((10_000..20_000).contains(&measure_flood(10)), "{}", measure_flood(10));
    }

    #[test]
    fn flooders_take_under_half_of_the_downlink() {
        let byte_count = measure_flood(128 << 10) * (128 << 10);
        assert!((10_000_000..11_000_000).contains(&byte_count), "{byte_count}");
    }

    #[test]
    fn requested_replies_may_exceed_the_assumed_downlink() {
        let (mut limiter, peer) = (create_limiter(), ServerIndex(1));
        for _ in 0..100 {
            limiter.expect_replies(ServerSet::from_iter([peer]), MAX_CHUNK_BYTES);
            assert!(limiter.allows_bytes(peer, Timestamp::ZERO));
            limiter.charge_read(peer, MAX_CHUNK_BYTES, Timestamp::ZERO);
        }
        assert!(limiter.allows_bytes(peer, Timestamp::ZERO));
    }
}
