//! Divides a relay's rate among the origins, in proportion to their use of it (journal/relay-fairness.md).
//!
//! A relay cannot tell a busy server from a Byzantine one with valid events. But usage counts only
//! while the relay refuses nothing, so a flood cannot change the shares that it finds.

use crate::{Timestamp, link::TokenBucket};
use rampart_types::{Committee, ServerIndex};
use std::time::Duration;

/// The usage with which all origins together start, in seconds of the relay's rate.
const INITIAL_USAGE_SECONDS: f64 = 0.25;
/// The total usage at which all usage is halved.
const MAX_USAGE_SECONDS: f64 = 1800.0;
/// The time for which an unused reservation accrues.
const BURST_SECONDS: f64 = 4.0;
/// The time after a refusal in which no usage counts.
const SATURATION_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Origin {
    usage_seconds: f64,
    bucket: TokenBucket,
}

/// The reserved rate of every origin.
pub(super) struct Reservations {
    origins: Vec<Origin>,
    usage_seconds: f64,
    saturated_until: Timestamp,
}

impl Reservations {
    /// Starts with equal shares.
    pub fn new(committee: Committee) -> Self {
        let origin = Origin { usage_seconds: 0.0, bucket: TokenBucket::new(0.0) };
        Self {
            origins: vec![origin; committee.get_size()],
            usage_seconds: 0.0,
            saturated_until: Timestamp::ZERO,
        }
    }

    /// Offers `size` bytes of `origin` to `try_accept`, whose argument says whether they are within
    /// the origin's share of `bytes_per_second`. Returns its result.
    pub fn offer_forward(
        &mut self,
        now: Timestamp,
        bytes_per_second: f64,
        (origin, size): (ServerIndex, usize),
        try_accept: impl FnOnce(bool) -> bool,
    ) -> bool {
        let initial_seconds = INITIAL_USAGE_SECONDS / self.origins.len() as f64;
        let origin = &mut self.origins[origin.as_usize()];
        let reserved_rate = bytes_per_second * (origin.usage_seconds + initial_seconds)
            / (self.usage_seconds + INITIAL_USAGE_SECONDS);
        origin.bucket.set_bytes_per_second(reserved_rate, now);
        let is_reserved =
            size <= origin.bucket.get_balance((reserved_rate * BURST_SECONDS) as usize, now);
        if !try_accept(is_reserved) {
            self.saturated_until = now + SATURATION_DURATION;
            return false;
        }
        if is_reserved {
            origin.bucket.spend(size, now);
        }
        if now >= self.saturated_until {
            origin.usage_seconds += size as f64 / bytes_per_second;
            self.usage_seconds += size as f64 / bytes_per_second;
        }
        if self.usage_seconds > MAX_USAGE_SECONDS {
            self.usage_seconds /= 2.0;
            self.origins.iter_mut().for_each(|origin| origin.usage_seconds /= 2.0);
        }
        true
    }
}
