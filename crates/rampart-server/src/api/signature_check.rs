//! Verifies the signatures of submissions, with a bound on the cost of invalid ones.
//!
//! Isolating an invalid signature costs over ten times as much as verifying a valid one in a batch.
//! While the budget for that is spent, each request is verified in stages of growing size and in
//! random order, and only until its first invalid signature.

use crate::read_clock;
use parking_lot::Mutex;
use rampart_core::link::TokenBucket;
use rampart_types::api::ErrorCode;
use rampart_types::crypto::{self, Verifier};
use rampart_types::{Event, VerifiedEvent};
use rand::seq::SliceRandom;

/// About 3% of a core.
const INVALID_SIGNATURES_PER_SECOND: f64 = 500.0;
/// Exceeds the size of a job, so that a full budget gives each event its own outcome.
const INVALID_SIGNATURE_BURST: usize = 8192;
const STAGE_GROWTH_FACTOR: usize = 8;

/// The budget for invalid signatures, which all submissions share.
pub(super) struct SignatureChecker(Mutex<TokenBucket>);

impl SignatureChecker {
    pub fn new() -> Self {
        Self(Mutex::new(TokenBucket::new(INVALID_SIGNATURES_PER_SECOND)))
    }

    /// Verifies `events`, each with the index of its request. Those of a request are adjacent.
    /// The error is `InvalidSignature`, or `Overloaded` for an event that was not verified.
    pub fn verify_events(
        &self,
        verifier: &dyn Verifier,
        events: &[(usize, Event)],
    ) -> Vec<Result<VerifiedEvent, ErrorCode>> {
        let mut results = vec![Err(ErrorCode::Overloaded); events.len()];
        let mut indexes: Vec<_> = (0..events.len()).collect();
        let mut requests: Vec<_> =
            indexes.chunk_by_mut(|left, right| events[*left].0 == events[*right].0).collect();
        let mut stage = 0..events.len();
        if self.0.lock().get_balance(INVALID_SIGNATURE_BURST, read_clock()) < events.len() {
            requests.iter_mut().for_each(|indexes| indexes.shuffle(&mut rand::rng()));
            stage = 0..1;
        }
        while !requests.is_empty() {
            let select_stage =
                |indexes: &[usize]| indexes[stage.start..stage.end.min(indexes.len())].to_vec();
            let batch: Vec<_> = requests.iter().flat_map(|indexes| select_stage(indexes)).collect();
            let batch_events = batch.iter().map(|index| events[*index].1.clone()).collect();
            for (index, event) in batch.iter().zip(crypto::verify_events(verifier, batch_events)) {
                results[*index] = event.ok_or(ErrorCode::InvalidSignature);
            }
            requests.retain(|indexes| {
                indexes.len() > stage.end
                    && indexes[stage.clone()].iter().all(|index| results[*index].is_ok())
            });
            stage = stage.end..stage.end * STAGE_GROWTH_FACTOR;
        }
        // Skipped events count too, so the budget does not refill while invalid requests arrive.
        let failure_count = results.iter().filter(|result| result.is_err()).count();
        let (mut budget, now) = (self.0.lock(), read_clock());
        let balance = budget.get_balance(INVALID_SIGNATURE_BURST, now);
        budget.spend(failure_count.min(balance), now);
        results
    }
}
