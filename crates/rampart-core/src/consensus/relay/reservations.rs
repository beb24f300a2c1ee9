//! Divides a relay's rate among the origins, in proportion to their use of it (journal/relay-fairness.md).
//!
//! A relay cannot tell a busy server from a Byzantine one with valid events. But usage counts only
//! while the relay refuses no other origin, so a flood cannot change the shares that it finds.

use crate::consensus::mempool::ForwardPriority;
use crate::{Timestamp, link::TokenBucket};
use rampart_types::{Committee, MAX_EVENT_BYTES, ServerIndex};
use std::{collections::VecDeque, time::Duration};

/// The total usage, in seconds of the relay's rate, at which all usage is halved.
const MAX_USAGE_SECONDS: f64 = 1800.0;
/// The offers of all origins without usage, as a share of the relay's rate, from which they get no burst.
const MAX_NEW_OFFER_SHARE: f64 = 0.5;
/// The time for which an unused reservation accrues.
const BURST_SECONDS: f64 = 4.0;
/// The time before and after a refusal in which no usage of other origins counts.
const SATURATION_DURATION: Duration = Duration::from_secs(1);
/// The rate of an origin's refused bytes, as a share of the relay's rate, that counts as a flood.
/// An honest origin stays below it, because each refusal shrinks its window.
const MAX_REFUSED_SHARE: f64 = 0.125;
/// The limit on the time for which a flood counts after its end. It otherwise counts as long as it has
/// lasted, or a flooder whose link pauses for 2 s would then get all of a relay's spare rate.
const MAX_FLOOD_SECONDS: f64 = 60.0;
/// The share of the relay's rate for unreserved forwards while all origins together offer twice
/// that rate in vain. Flooders get nearly all of it, and it is lost for the drain of a backlog.
const CONTENDED_SHARE: f64 = 0.0625;

#[derive(Clone, Copy)]
struct Origin {
    usage_seconds: f64,
    reserved: TokenBucket,
    /// While this bucket is empty, the origin's unreserved forwards are refused.
    refused: TokenBucket,
    /// The last offer that found a balance in `refused`.
    compliant_at: Timestamp,
}

/// The reserved rate of every origin.
pub(super) struct Reservations {
    origins: Vec<Origin>,
    usage_seconds: f64,
    /// The usage that counts from the given time, unless a forward is refused first.
    pending_usage: VecDeque<(Timestamp, ServerIndex, f64)>,
    /// The last two origins that were refused, the latest first, and the ends of their saturations.
    saturations: [(ServerIndex, Timestamp); 2],
    /// Counts the refused bytes of the origins that are within their own limit.
    refused: TokenBucket,
    /// Counts the unreserved bytes that are accepted while `refused` is empty.
    contended: TokenBucket,
    /// Counts the bytes that origins without usage offer beside established ones.
    new_offers: TokenBucket,
}

impl Reservations {
    /// Starts without reservations.
    pub fn new(committee: Committee) -> Self {
        let bucket = TokenBucket::new(0.0);
        let origin = Origin {
            usage_seconds: 0.0,
            reserved: bucket,
            refused: bucket,
            compliant_at: Timestamp::ZERO,
        };
        Self {
            origins: vec![origin; committee.get_size()],
            usage_seconds: 0.0,
            pending_usage: VecDeque::new(),
            saturations: Default::default(),
            refused: bucket,
            contended: bucket,
            new_offers: bucket,
        }
    }

    /// Offers `size` bytes of `origin_index` to `try_accept`, whose argument says whether they are
    /// within the origin's share of `bytes_per_second`. Returns its result, or false for a flood.
    pub fn offer_forward(
        &mut self,
        now: Timestamp,
        bytes_per_second: f64,
        (origin_index, size): (ServerIndex, usize),
        try_accept: impl FnOnce(ForwardPriority) -> bool,
    ) -> bool {
        self.count_usage(now);
        let origin = &mut self.origins[origin_index.as_usize()];
        let usage_share = origin.usage_seconds / self.usage_seconds.max(f64::MIN_POSITIVE);
        let [reserved_rate, refused_rate] =
            [usage_share, MAX_REFUSED_SHARE].map(|share| bytes_per_second * share);
        origin.reserved.set_bytes_per_second(reserved_rate, now);
        origin.refused.set_bytes_per_second(refused_rate, now);
        let refused_burst = (refused_rate * BURST_SECONDS / 2.0).ceil() as usize;
        let is_compliant = origin.refused.get_balance(refused_burst, now) > 0;
        if is_compliant {
            origin.compliant_at = now;
        }
        let flood_seconds = (now - origin.compliant_at).as_secs_f64().min(MAX_FLOOD_SECONDS);
        let is_reserved =
            size <= origin.reserved.get_balance((reserved_rate * BURST_SECONDS) as usize, now);
        let is_flooding = !is_reserved && !is_compliant;
        self.refused.set_bytes_per_second(2.0 * bytes_per_second, now);
        self.contended.set_bytes_per_second(CONTENDED_SHARE * bytes_per_second, now);
        let total_burst = (2.0 * bytes_per_second) as usize + MAX_EVENT_BYTES;
        let is_contended = !is_reserved && self.refused.get_balance(total_burst, now) == 0;
        let is_limited = is_contended && self.contended.get_balance(refused_burst, now) == 0;
        let mut priority =
            if is_reserved { ForwardPriority::Reserved } else { ForwardPriority::Unreserved };
        if origin.usage_seconds == 0.0 && self.usage_seconds > 0.0 && !is_flooding {
            let max_rate = bytes_per_second * MAX_NEW_OFFER_SHARE;
            self.new_offers.set_bytes_per_second(max_rate, now);
            charge_bounded(&mut self.new_offers, max_rate as usize, size, now);
            if self.new_offers.get_balance(max_rate as usize / 2, now) == 0 {
                priority = ForwardPriority::NewOrigin;
            }
        }
        if is_flooding || is_limited || !try_accept(priority) {
            // One large event must not look like a flood.
            let charge = if size <= MAX_EVENT_BYTES { size.min(refused_burst / 2) } else { size };
            let max_debt = 2 * refused_burst + (refused_rate * flood_seconds) as usize;
            charge_bounded(&mut origin.refused, max_debt, charge, now);
            if !is_flooding {
                // A short debt frees new honest origins as soon as each flooder exceeds its own limit.
                charge_bounded(&mut self.refused, total_burst * 9 / 8, charge, now);
                self.record_saturation(origin_index, now);
            }
            return false;
        }
        if is_reserved {
            origin.reserved.spend(size, now);
        } else if is_contended {
            self.contended.spend(size, now);
        }
        if self.saturations.iter().all(|(refused, end)| *refused == origin_index || now >= *end) {
            let seconds = size as f64 / bytes_per_second;
            self.pending_usage.push_back((now + SATURATION_DURATION, origin_index, seconds));
        }
        true
    }

    /// A busy origin is often refused once, so its own refusals must not keep it without a reservation.
    fn record_saturation(&mut self, refused_origin: ServerIndex, now: Timestamp) {
        self.pending_usage.retain(|(_, origin, _)| *origin == refused_origin);
        if self.saturations[0].0 != refused_origin {
            self.saturations[1] = self.saturations[0];
        }
        self.saturations[0] = (refused_origin, now + SATURATION_DURATION);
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

/// Charges `byte_count` up to `max_bytes` in all, so that the debt ends soon after a flood.
fn charge_bounded(bucket: &mut TokenBucket, max_bytes: usize, byte_count: usize, now: Timestamp) {
    bucket.spend(byte_count.min(bucket.get_balance(max_bytes, now)), now);
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 37_000.0;
    const STEP: Duration = Duration::from_millis(10);

    /// Origin 0 offers 10 KB/s for 70 s. From second 10, each of `flooder_count` others offers
    /// `size` bytes every `step_count` steps. Returns the accepted bytes of origin 0 and the others.
    fn run_flood(flooder_count: u16, size: usize, step_count: u16) -> [usize; 2] {
        let mut reservations = Reservations::new(Committee::new(400).unwrap());
        let (mut batches, mut accepted_bytes) = (TokenBucket::new(RATE), [0; 2]);
        for step in 0..7000 {
            let now = STEP * u32::from(step);
            let flooders =
                (1..=flooder_count).filter(|it| step >= 1000 && (step + it) % step_count == 0);
            let offers = flooders.map(|origin| (origin, size));
            for (origin, size) in offers.chain((step % 10 == 0).then_some((0, 1000))) {
                let try_accept = |priority| {
                    let is_reserved = priority == ForwardPriority::Reserved;
                    size <= batches.get_balance(if is_reserved { 32_000 } else { 22_000 }, now)
                };
                if reservations.offer_forward(now, RATE, (ServerIndex(origin), size), try_accept) {
                    batches.spend(size, now);
                    accepted_bytes[usize::from(origin > 0)] += size;
                }
            }
        }
        accepted_bytes
    }

    #[test]
    fn an_origin_that_ignores_refusals_gets_almost_nothing() {
        let [established_bytes, flooded_bytes] = run_flood(4, 10_000, 20);
        assert_eq!(established_bytes, 700_000);
        assert!(flooded_bytes < 5 * RATE as usize, "{flooded_bytes}");
    }

    #[test]
    fn a_flood_counts_as_long_as_it_has_lasted() {
        // Origin 1 offers 15 KB/s except in `pause_steps`, and the relay is full for the first 8 s.
        let accepted_counts = [800..1200, 800..1800].map(|pause_steps| {
            let mut reservations = Reservations::new(Committee::new(400).unwrap());
            let is_accepted = |step: &u32| {
                reservations
                    .offer_forward(STEP * *step, RATE, (ServerIndex(1), 4500), |_| *step > 800)
            };
            (0..3000)
                .step_by(30)
                .filter(|step| !pause_steps.contains(step))
                .filter(is_accepted)
                .count()
        });
        assert_eq!(accepted_counts, [0, 40]);
    }

    #[test]
    fn origins_that_each_flood_slowly_get_a_sixteenth_of_the_rate() {
        let [established_bytes, flooded_bytes] = run_flood(133, 4000, 100);
        assert_eq!(established_bytes, 700_000);
        assert!((3 * RATE as usize..6 * RATE as usize).contains(&flooded_bytes), "{flooded_bytes}");
    }

    #[test]
    fn a_busy_origin_earns_a_reservation_despite_its_refusals_and_many_new_origins_get_no_burst() {
        let mut reservations = Reservations::new(Committee::new(400).unwrap());
        let mut offer_forward = |origin, step: u32, is_accepted| {
            let mut result = None;
            reservations.offer_forward(
                STEP * step,
                RATE,
                (ServerIndex(origin), 4000),
                |priority| {
                    result = Some(priority);
                    is_accepted
                },
            );
            result.unwrap()
        };
        for index in 0..10 {
            offer_forward(0, 50 * index, index % 3 > 0);
        }
        let priorities = [1, 2, 3, 4, 0].map(|origin| offer_forward(origin, 500, true));
        use ForwardPriority::*;
        assert_eq!(priorities, [Unreserved, Unreserved, NewOrigin, NewOrigin, Reserved]);
    }
}
