//! Limits replies, so that `f` peers that request without end cannot keep the uplink full.
//!
//! Requesters share the replies equally: the one with the lowest usage is next, and the *virtual
//! time* is the usage up to which all have been served. It advances at least at the guaranteed rate
//! of one requester, and faster only while all replies together are within their total rate.

use crate::Timestamp;
use rampart_types::Committee;
use std::time::Duration;

/// The share of the uplink for own batches and the replies to up to `f` requesters together (U3). The
/// rest is left for control messages, and for a burst or a backlog of own batches.
const BULK_SHARE_OF_UPLINK: f64 = 2.0 / 3.0;
/// The range of those replies. Each further requester adds as much as one of those gets. At the
/// minimum, `q` sources still outrun the batches of `f` authors by 80%. At the maximum, all peers
/// together fill a downlink.
const REPLY_SHARES_OF_UPLINK: [f64; 2] = [0.2, 1.0 / 3.0];
/// The time for which an unused share accrues, for one requester and for the total.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// The time constant of the mean rate of own batches.
const BATCH_AVERAGE_SECONDS: f64 = 1.0;
/// The longest time for which retransmissions alone postpone a peer's next reply.
const MAX_PENALTY_SECONDS: f64 = 0.5;
/// Divides the rates of a server that is short of CPU time (U6). It is at most `f`, so all such servers
/// together still fill one downlink.
const SHORTAGE_DIVISOR: usize = 8;
/// The limit on the unused credit of a paused peer, in multiples of a new requester's.
const PAUSE_CREDIT_FACTOR: usize = 8;

pub(super) struct ReplyLimiter {
    pub is_short_of_cpu_time: bool,
    upload_bytes_per_second: f64,
    max_faulty: usize,
    /// The share of the uplink that own batches have lately taken.
    batch_share: f64,
    /// The usage by which a new requester precedes those with a backlog.
    credit_bytes: u64,
    virtual_time: f64,
    updated_at: Timestamp,
    /// The time at which the total rate has paid for all replies.
    paid_until: Timestamp,
}

impl ReplyLimiter {
    pub fn new(committee: Committee, upload_bytes_per_second: u64) -> Self {
        let link_rate = upload_bytes_per_second.max(1) as f64;
        Self {
            is_short_of_cpu_time: false,
            upload_bytes_per_second: link_rate,
            max_faulty: committee.get_max_faulty().max(1),
            batch_share: 0.0,
            credit_bytes: (link_rate * BURST_DURATION.as_secs_f64()) as u64
                / committee.get_size() as u64,
            virtual_time: 0.0,
            updated_at: Timestamp::ZERO,
            paid_until: Timestamp::ZERO,
        }
    }

    /// Takes the values of `other` that depend on the committee.
    pub fn adopt_shares(&mut self, other: &Self) {
        (self.max_faulty, self.credit_bytes) = (other.max_faulty, other.credit_bytes);
    }

    /// Advances the virtual time at the guaranteed rate.
    pub fn advance_time(&mut self, now: Timestamp) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.virtual_time += self.get_guaranteed_rate() * elapsed.as_secs_f64();
        self.batch_share /= 1.0 + elapsed.as_secs_f64() / BATCH_AVERAGE_SECONDS;
    }

    /// Records a write of own batches with `wire_bytes`, which lowers the limit on replies.
    pub fn observe_batch(&mut self, wire_bytes: usize) {
        self.batch_share +=
            wire_bytes as f64 / self.upload_bytes_per_second / BATCH_AVERAGE_SECONDS;
    }

    /// Returns the limit on the penalty that one reply is charged for retransmissions.
    pub fn get_max_penalty(&self) -> usize {
        (self.get_guaranteed_rate() * MAX_PENALTY_SECONDS) as usize
    }

    /// Returns the limit on the omitted batches that a paused peer can still get as replies.
    pub fn get_max_pause_credit(&self) -> usize {
        (self.credit_bytes as usize).saturating_mul(PAUSE_CREDIT_FACTOR)
    }

    /// Returns the lowest usage with which a peer starts to wait.
    pub fn get_min_usage(&self) -> u64 {
        (self.virtual_time as u64).saturating_sub(self.credit_bytes)
    }

    /// Returns when a peer with `usage` may have a turn.
    pub fn get_due_time(&self, usage: u64) -> Timestamp {
        let seconds = (usage as f64 - self.virtual_time).max(0.0) / self.get_guaranteed_rate();
        (self.updated_at + Duration::from_secs_f64(seconds))
            .min(self.paid_until.saturating_sub(BURST_DURATION))
    }

    /// Records that a peer with `usage` starts a turn.
    pub fn start_turn(&mut self, usage: u64) {
        self.virtual_time = self.virtual_time.max(usage as f64);
    }

    /// Charges `factor` times the `cost` of a reply to the total. Guaranteed replies above it leave only a short debt.
    pub fn charge_reply(&mut self, cost: usize, factor: usize) {
        let duration = Duration::from_secs_f64((cost * factor) as f64 / self.get_total_rate());
        let now = self.updated_at;
        // The debt must hold one write to each of `f` requesters, at any rate.
        let max_debt = BURST_DURATION * 2 * self.get_divisor().max(factor) as u32;
        self.paid_until =
            self.paid_until.max(self.paid_until.clamp(now, now + max_debt) + duration);
    }

    fn get_divisor(&self) -> usize {
        if self.is_short_of_cpu_time { SHORTAGE_DIVISOR.min(self.max_faulty) } else { 1 }
    }

    fn get_total_rate(&self) -> f64 {
        let [min_share, max_share] = REPLY_SHARES_OF_UPLINK;
        self.upload_bytes_per_second / self.get_divisor() as f64
            * (BULK_SHARE_OF_UPLINK - self.batch_share).clamp(min_share, max_share)
    }

    fn get_guaranteed_rate(&self) -> f64 {
        self.get_total_rate() / self.max_faulty as f64
    }
}
