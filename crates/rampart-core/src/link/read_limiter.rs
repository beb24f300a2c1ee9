//! Bounds the CPU time and the downlink that `f` flooding peers can take.
//!
//! A peer is read while it is within its own guarantee, or while all peers together are within the
//! total. Otherwise TCP slows it down. Flooders therefore get the larger of their guarantees and
//! what the honest peers leave.

use super::{CONTROL_BYTES_PER_ROUND, CpuState, TokenBucket};
use crate::Timestamp;
use crate::protocol::{MAX_CHUNK_BYTES, Message, ReplyBytes};
use rampart_types::{ServerIndex, ServerSet};
use std::time::Duration;

/// The guaranteed operations, which are reads and frames. An honest peer causes about four.
const OPERATIONS_PER_ROUND: f64 = 16.0;
const OPERATION_BURST_COUNT: usize = 256;
/// The total is half of all guarantees plus this, which a server uses to fetch a DAG.
const SPARE_OPERATIONS_PER_SECOND: f64 = 8000.0;
/// The forwards that a peer's guarantee covers beside its batches and control messages, as a share of
/// the author rate. An origin with a quarter of the highest load sends a quarter of that rate.
const GUARANTEED_FORWARD_SHARE: f64 = 0.3;
/// The limit on that guarantee in small committees and on slow links, in equal shares of the downlink.
const MAX_GUARANTEED_LINK_SHARES: f64 = 1.25;
/// The total, as a share of all peers' batches and control messages at the author rate: 57% of the
/// downlink at 400 servers. A mean near 80% already fills a router's queue with the batches of one round.
const TOTAL_SHARE_OF_AUTHOR_RATES: f64 = 0.8;
/// The limit on that total in small committees and on slow links.
const MAX_TOTAL_SHARE_OF_DOWNLINK: f64 = 0.85;
/// The burst of that total. With 1 s, the onset of a flood fills the downlink's queue for several rounds.
const TOTAL_BURST_SECONDS: f64 = 0.25;
/// Divides a follower's rates of bytes (U6). Honest peers send it only replies and control messages.
const FOLLOWER_DIVISOR: f64 = 8.0;
/// The unused shares of the guaranteed burst at which a flood starts and ends.
const FLOODING_BALANCE_SHARES: [f64; 2] = [0.3, 0.8];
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

/// The guarantees and the total of one resource.
struct SharedLimit {
    guarantees: Vec<TokenBucket>,
    guaranteed_burst: usize,
    total: TokenBucket,
    total_burst_seconds: f64,
}

impl SharedLimit {
    fn is_guaranteed(&self, peer: ServerIndex, now: Timestamp) -> bool {
        self.guarantees[peer.as_usize()].get_balance(self.guaranteed_burst, now) > 0
    }

    fn get_total_balance(&self, now: Timestamp) -> usize {
        self.total.get_balance(self.get_total_burst(), now)
    }

    fn get_total_burst(&self) -> usize {
        (self.total.get_bytes_per_second() * self.total_burst_seconds) as usize
    }

    fn has_capacity(&self, peer: ServerIndex, now: Timestamp) -> bool {
        self.is_guaranteed(peer, now) || self.get_total_balance(now) > 0
    }

    fn charge_amount(&mut self, peer: ServerIndex, amount: usize, now: Timestamp) {
        if self.is_guaranteed(peer, now) {
            self.guarantees[peer.as_usize()].spend(amount, now);
            self.charge_total(amount, now);
        } else {
            self.total.spend(amount, now);
        }
    }

    /// Charges traffic that is read in any case. Above the total it counts for at most one more second.
    fn charge_total(&mut self, amount: usize, now: Timestamp) {
        let max_debt = self.get_total_burst() + self.total.get_bytes_per_second() as usize;
        self.total.spend(amount.min(self.total.get_balance(max_debt, now)), now);
    }
}

/// The limits of all peers. They outlive reconnects.
pub struct ReadLimiter {
    operations: SharedLimit,
    bytes: SharedLimit,
    /// The bytes that this server has requested of each peer, which are read above every limit.
    reply_credits: Vec<ReplyBytes>,
    /// Counts each peer's consensus messages beyond its replies, at the guaranteed rate. Its credit applies
    /// only within that rate, or each request for history would let it flood for a megabyte.
    unrequested: Vec<TokenBucket>,
    is_follower: bool,
}

impl ReadLimiter {
    /// Starts with full buckets.
    pub fn new(rates: ReadRates) -> Self {
        let ReadRates { server_count, shortest_round, .. } = rates;
        let create_limit =
            |guaranteed_rate, guaranteed_burst, total_rate, total_burst_seconds| SharedLimit {
                guarantees: vec![TokenBucket::new(guaranteed_rate); server_count],
                guaranteed_burst,
                total: TokenBucket::new(total_rate),
                total_burst_seconds,
            };
        let operation_rate = OPERATIONS_PER_ROUND / shortest_round.as_secs_f64();
        let total_operation_rate =
            operation_rate * server_count as f64 / 2.0 + SPARE_OPERATIONS_PER_SECOND;
        let (link_rate, author_rate) =
            (rates.download_bytes_per_second, rates.author_bytes_per_second);
        let control_rate = CONTROL_BYTES_PER_ROUND as f64 / rates.round_interval.as_secs_f64();
        let byte_rate = (author_rate * (1.0 + GUARANTEED_FORWARD_SHARE) + control_rate)
            .min(link_rate * MAX_GUARANTEED_LINK_SHARES / server_count as f64);
        let total_byte_rate =
            ((author_rate + control_rate) * server_count as f64 * TOTAL_SHARE_OF_AUTHOR_RATES)
                .min(link_rate * MAX_TOTAL_SHARE_OF_DOWNLINK);
        Self {
            operations: create_limit(
                operation_rate,
                OPERATION_BURST_COUNT,
                total_operation_rate,
                1.0,
            ),
            bytes: create_limit(
                byte_rate,
                2 * byte_rate as usize,
                total_byte_rate,
                TOTAL_BURST_SECONDS,
            ),
            reply_credits: vec![ReplyBytes::default(); server_count],
            unrequested: vec![TokenBucket::new(byte_rate); server_count],
            is_follower: false,
        }
    }

    /// Lowers the rates of bytes while this server is a follower. The guaranteed burst stays.
    pub fn set_cpu_state(&mut self, state: CpuState, now: Timestamp) {
        let is_follower = state == CpuState::Follower;
        if std::mem::replace(&mut self.is_follower, is_follower) == is_follower {
            return;
        }
        let factor = if is_follower { FOLLOWER_DIVISOR.recip() } else { FOLLOWER_DIVISOR };
        let SharedLimit { guarantees, total, .. } = &mut self.bytes;
        for bucket in guarantees.iter_mut().chain(&mut self.unrequested).chain([total]) {
            bucket.set_bytes_per_second(bucket.get_bytes_per_second() * factor, now);
        }
    }

    /// Starts again with `rates`, for the peer indexes below `peer_count`. Keeps the reply credits.
    pub fn reconfigure(&mut self, rates: ReadRates, peer_count: usize) {
        let reply_credits = std::mem::take(&mut self.reply_credits);
        *self = Self { reply_credits, ..Self::new(rates) };
        self.reply_credits.resize(peer_count, ReplyBytes::default());
        self.unrequested.resize(peer_count, self.unrequested[0]);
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
        self.get_credit(peer, now) > 0 || self.bytes.has_capacity(peer, now)
    }

    fn get_credit(&self, peer: ServerIndex, now: Timestamp) -> usize {
        let balance =
            self.unrequested[peer.as_usize()].get_balance(self.bytes.guaranteed_burst, now);
        if balance > 0 { self.reply_credits[peer.as_usize()].total } else { 0 }
    }

    /// Returns whether `peer` has used most of its guaranteed burst, and all peers most of the total's.
    /// If it `was_flooding`, that holds until most of its own burst is back.
    pub fn is_flooding(&self, peer: ServerIndex, was_flooding: bool, now: Timestamp) -> bool {
        let SharedLimit { guarantees, guaranteed_burst, .. } = &self.bytes;
        let share = FLOODING_BALANCE_SHARES[usize::from(was_flooding)];
        let balance = guarantees[peer.as_usize()].get_balance(*guaranteed_burst, now);
        (balance as f64) < *guaranteed_burst as f64 * share
            && (was_flooding
                || !self.is_follower
                    && (self.bytes.get_total_balance(now) as f64)
                        < self.bytes.get_total_burst() as f64 * share)
    }

    /// Charges one frame of `peer`.
    pub fn charge_frame(&mut self, peer: ServerIndex, now: Timestamp) {
        self.operations.charge_amount(peer, 1, now);
    }

    /// Charges one read of `byte_count` bytes from `peer`.
    pub fn charge_read(&mut self, peer: ServerIndex, byte_count: usize, now: Timestamp) {
        let credited_bytes = byte_count.min(self.get_credit(peer, now));
        self.reply_credits[peer.as_usize()].total -= credited_bytes;
        self.bytes.charge_total(credited_bytes, now);
        self.bytes.charge_amount(peer, byte_count - credited_bytes, now);
        self.operations.charge_amount(peer, 1, now);
    }

    /// Counts a decoded `message` of `peer`, whose `byte_count` bytes have been charged as reads.
    pub fn charge_message(
        &mut self,
        peer: ServerIndex,
        message: &Message,
        byte_count: usize,
        now: Timestamp,
    ) {
        if matches!(message, Message::Consensus(_)) {
            let credit = &mut self.reply_credits[peer.as_usize()].consensus;
            let excess_bytes = byte_count.saturating_sub(*credit);
            *credit = credit.saturating_sub(byte_count);
            // The debt is bounded, so an honest peer has its credit again soon after a backlog.
            let bucket = &mut self.unrequested[peer.as_usize()];
            let max_bytes = bucket.get_balance(self.bytes.guaranteed_burst * 3 / 2, now);
            bucket.spend(excess_bytes.min(max_bytes), now);
        }
    }

    /// Lets each of `peers` send the requested `reply_bytes`. Requests adapt to the real downlink.
    pub fn expect_replies(&mut self, peers: ServerSet, reply_bytes: ReplyBytes) {
        for peer in peers.iter().take_while(|_| reply_bytes.total > 0) {
            let credit = &mut self.reply_credits[peer.as_usize()];
            credit.total = MAX_REPLY_CREDIT_BYTES.min(credit.total + reply_bytes.total);
            credit.consensus = MAX_REPLY_CREDIT_BYTES.min(credit.consensus + reply_bytes.consensus);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_COUNT: usize = 20;
    const CHUNK_REPLY: ReplyBytes = ReplyBytes { total: MAX_CHUNK_BYTES, consensus: 0 };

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
    fn flooders_take_under_a_third_of_the_downlink() {
        let byte_count = measure_flood(128 << 10) * (128 << 10);
        assert!((7_000_000..8_000_000).contains(&byte_count), "{byte_count}");
    }

    #[test]
    fn flooders_take_a_tenth_of_the_downlink_of_a_follower_until_it_returns() {
        let mut limiter = create_limiter();
        let rates = [(CpuState::Follower, 0), (CpuState::Sufficient, 20)].map(|(state, start)| {
            limiter.set_cpu_state(state, Duration::from_secs(start));
            let mut byte_count = 0;
            for step in 0..2000 {
                let now = Duration::from_secs(start) + Duration::from_millis(10) * step;
                for peer in (0..133).map(ServerIndex) {
                    while limiter.allows_bytes(peer, now) {
                        limiter.charge_read(peer, 10_000, now);
                        byte_count += 10_000 * usize::from(step >= 1000);
                    }
                }
            }
            byte_count / 10
        });
        assert!(rates[0] < 2_500_000 && rates[1] > 12_000_000, "{rates:?}");
    }

    #[test]
    fn a_peer_above_its_guarantee_floods_from_the_end_of_the_total_until_it_has_paused() {
        let [author, sender] = [0, 1].map(ServerIndex);
        let [single, flood] = [1, 133].map(|sender_count| {
            let mut limiter = create_limiter();
            for now in (0..=20).map(|round| Duration::from_millis(200) * round) {
                for peer in (0..399).map(ServerIndex) {
                    let is_fast = (1..=sender_count).contains(&peer.0);
                    limiter.charge_read(peer, if is_fast { 32_000 } else { 6000 }, now);
                }
            }
            limiter
        });
        let [now, later, last] = [4, 5, 7].map(Duration::from_secs);
        assert!(!single.is_flooding(sender, false, now));
        assert!(!flood.is_flooding(author, false, now) && flood.is_flooding(sender, false, now));
        assert!(flood.is_flooding(sender, true, later) && !flood.is_flooding(sender, true, last));
    }

    #[test]
    fn a_request_for_history_gives_no_credit_for_consensus_messages() {
        let (mut limiter, peer, now) = (create_limiter(), ServerIndex(1), Timestamp::ZERO);
        // Another peer uses up the total.
        (0..2).for_each(|_| limiter.charge_read(ServerIndex(2), 20_000_000, now));
        limiter.expect_replies(ServerSet::from_iter([peer]), CHUNK_REPLY);
        let message = Message::Consensus(crate::protocol::ConsensusMessage::Blocked);
        let mut byte_count = 0;
        while limiter.allows_bytes(peer, now) {
            limiter.charge_read(peer, 1000, now);
            limiter.charge_message(peer, &message, 1000, now);
            byte_count += 1000;
        }
        assert!((200_000..250_000).contains(&byte_count), "{byte_count}");
    }

    #[test]
    fn requested_replies_may_exceed_the_assumed_downlink() {
        let (mut limiter, peer) = (create_limiter(), ServerIndex(1));
        for _ in 0..100 {
            limiter.expect_replies(ServerSet::from_iter([peer]), CHUNK_REPLY);
            assert!(limiter.allows_bytes(peer, Timestamp::ZERO));
            limiter.charge_read(peer, MAX_CHUNK_BYTES, Timestamp::ZERO);
        }
        assert!(limiter.allows_bytes(peer, Timestamp::ZERO));
    }
}
