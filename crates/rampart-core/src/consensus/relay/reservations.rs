//! Divides a relay's rate among the origins, in proportion to their use of it (journal/relay-fairness.md).
//!
//! A relay cannot tell a busy server from a Byzantine one with valid events. But usage counts only
//! while the relay refuses nothing, so a flood cannot change the shares that it finds.

use crate::{Timestamp, link::TokenBucket};
use rampart_types::{Committee, ServerIndex};
use std::{collections::VecDeque, time::Duration};

/// The total usage, in seconds of the relay's rate, at which all usage is halved.
const MAX_USAGE_SECONDS: f64 = 1800.0;
/// The time for which an unused reservation accrues.
const BURST_SECONDS: f64 = 4.0;
/// The time before and after a refusal in which no usage counts.
const SATURATION_DURATION: Duration = Duration::from_secs(1);
/// The rate of an origin's refused bytes, as a share of the relay's rate, that counts as a flood.
/// An honest origin stays below it, because each refusal shrinks its window.
const MAX_REFUSED_SHARE: f64 = 0.125;

#[derive(Clone, Copy)]
struct Origin {
    usage_seconds: f64,
    reserved: TokenBucket,
    /// While this bucket is empty, all forwards of the origin are refused.
    refused: TokenBucket,
}

/// The reserved rate of every origin.
pub(super) struct Reservations {
    origins: Vec<Origin>,
    usage_seconds: f64,
    /// The usage that counts from the given time, unless a forward is refused first.
    pending_usage: VecDeque<(Timestamp, ServerIndex, f64)>,
    saturated_until: Timestamp,
}

impl Reservations {
    /// Starts without reservations.
    pub fn new(committee: Committee) -> Self {
        let bucket = TokenBucket::new(0.0);
        let origin = Origin { usage_seconds: 0.0, reserved: bucket, refused: bucket };
        Self {
            origins: vec![origin; committee.get_size()],
            usage_seconds: 0.0,
            pending_usage: VecDeque::new(),
            saturated_until: Timestamp::ZERO,
        }
    }

    /// Offers `size` bytes of `origin_index` to `try_accept`, whose argument says whether they are
    /// within the origin's share of `bytes_per_second`. Returns its result, or false for a flood.
    pub fn offer_forward(
        &mut self,
        now: Timestamp,
        bytes_per_second: f64,
        (origin_index, size): (ServerIndex, usize),
        try_accept: impl FnOnce(bool) -> bool,
    ) -> bool {
        self.count_usage(now);
        let origin = &mut self.origins[origin_index.as_usize()];
        let usage_share = origin.usage_seconds / self.usage_seconds.max(f64::MIN_POSITIVE);
        let [reserved_rate, refused_rate] =
            [usage_share, MAX_REFUSED_SHARE].map(|share| bytes_per_second * share);
        origin.reserved.set_bytes_per_second(reserved_rate, now);
        origin.refused.set_bytes_per_second(refused_rate, now);
        let refused_burst = (refused_rate * BURST_SECONDS / 2.0).ceil() as usize;
        let is_flooding = origin.refused.get_balance(refused_burst, now) == 0;
        let is_reserved =
            size <= origin.reserved.get_balance((reserved_rate * BURST_SECONDS) as usize, now);
        if is_flooding || !try_accept(is_reserved) {
            // One large event must not look like a flood, and the debt ends soon after the flood.
            let max_charge = origin.refused.get_balance(2 * refused_burst, now);
            origin.refused.spend(size.min(refused_burst / 2).min(max_charge), now);
            if !is_flooding {
                self.pending_usage.clear();
                self.saturated_until = now + SATURATION_DURATION;
            }
            return false;
        }
        if is_reserved {
            origin.reserved.spend(size, now);
        }
        if now >= self.saturated_until {
            let seconds = size as f64 / bytes_per_second;
            self.pending_usage.push_back((now + SATURATION_DURATION, origin_index, seconds));
        }
        true
    }

    fn count_usage(&mut self, now: Timestamp) {
        while let Some((_, origin, seconds)) = self.pending_usage.pop_front_if(|it| it.0 <= now) {
            self.origins[origin.as_usize()].usage_seconds += seconds;
            self.usage_seconds += seconds;
        }
        if self.usage_seconds > MAX_USAGE_SECONDS {
            self.usage_seconds /= 2.0;
            self.origins.iter_mut().for_each(|origin| origin.usage_seconds /= 2.0);
        }
    }
}
