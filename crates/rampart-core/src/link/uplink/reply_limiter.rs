//! Limits replies, so that `f` peers that request without end cannot keep the uplink full.
//!
//! Requesters share the replies equally: the one with the lowest usage is next, and the *virtual
//! time* is the usage up to which all have been served. It advances at least at the guaranteed rate
//! of one requester, and faster only while all replies together are within their total rate.

use crate::Timestamp;
use rampart_types::Committee;
use std::time::Duration;

/// The share of the uplink for the replies to up to `f` requesters. Each further one adds as much
/// as one of those gets, which is 1.6 times the author rate.
const TOTAL_SHARE_OF_UPLINK: f64 = 1.0 / 3.0;
/// The time for which an unused share accrues, for one requester and for the total.
const BURST_DURATION: Duration = Duration::from_millis(500);

pub(super) struct ReplyLimiter {
    guaranteed_bytes_per_second: f64,
    total_bytes_per_second: f64,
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
        let total_bytes_per_second = link_rate * TOTAL_SHARE_OF_UPLINK;
        Self {
            guaranteed_bytes_per_second: total_bytes_per_second
                / committee.get_max_faulty().max(1) as f64,
            total_bytes_per_second,
            credit_bytes: (link_rate * BURST_DURATION.as_secs_f64()) as u64
                / committee.get_size() as u64,
            virtual_time: 0.0,
            updated_at: Timestamp::ZERO,
            paid_until: Timestamp::ZERO,
        }
    }

    /// Advances the virtual time at the guaranteed rate.
    pub fn advance_time(&mut self, now: Timestamp) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.virtual_time += self.guaranteed_bytes_per_second * elapsed.as_secs_f64();
    }

    /// Returns the lowest usage with which a peer starts to wait.
    pub fn get_min_usage(&self) -> u64 {
        (self.virtual_time as u64).saturating_sub(self.credit_bytes)
    }

    /// Returns when a peer with `usage` may have a turn.
    pub fn get_due_time(&self, usage: u64) -> Timestamp {
        let seconds =
            (usage as f64 - self.virtual_time).max(0.0) / self.guaranteed_bytes_per_second;
        (self.updated_at + Duration::from_secs_f64(seconds))
            .min(self.paid_until.saturating_sub(BURST_DURATION))
    }

    /// Records that a peer with `usage` starts a turn.
    pub fn start_turn(&mut self, usage: u64) {
        self.virtual_time = self.virtual_time.max(usage as f64);
    }

    /// Charges a reply to the total. Guaranteed replies above it leave only a short debt.
    pub fn charge_reply(&mut self, cost: usize) {
        let duration = Duration::from_secs_f64(cost as f64 / self.total_bytes_per_second);
        let now = self.updated_at;
        self.paid_until = self.paid_until.clamp(now, now + BURST_DURATION * 2) + duration;
    }
}
