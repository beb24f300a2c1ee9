//! An author's payload budget (B5), which receivers enforce by withholding acknowledgements.

use crate::consensus::common::Environment;
use rampart_types::{MAX_EVENT_BYTES, Round, ServerIndex};

/// The number of consecutive rounds over which an author's batches are summed.
const WINDOW_ROUNDS: u64 = 8;

/// Returns the size of the largest batch that `author` may propose in `round`.
///
/// A receiver may know fewer of the author's earlier vertices than the author does, never more,
/// so an honest author's batch is within budget everywhere.
pub fn compute_allowance(environment: &Environment, round: Round, author: ServerIndex) -> usize {
    let budget_bytes = environment.view.context.federation.get_author_bytes_per_round();
    compute_window_allowance(environment, round, author, budget_bytes)
}

/// Like [`compute_allowance`], for a mean of `budget_bytes` a round.
pub fn compute_window_allowance(
    environment: &Environment,
    round: Round,
    author: ServerIndex,
    budget_bytes: usize,
) -> usize {
    let federation = &environment.view.context.federation;
    let earlier_rounds = ((round - (WINDOW_ROUNDS - 1)).0..round.0).map(Round);
    let spent_bytes: usize = earlier_rounds
        .filter_map(|round| Some(environment.view.dag.get_round(round)?.get_batch_size(author)))
        .sum();
    let window_bytes = WINDOW_ROUNDS as usize * budget_bytes + MAX_EVENT_BYTES;
    window_bytes.saturating_sub(spent_bytes).min(federation.get_max_batch_bytes())
}

/// Returns whether `author` exceeds its budget in the two consecutive windows that end with `round`.
/// An honest author that has lost its disk can exceed it in one.
pub fn exceeds_budget_repeatedly(
    environment: &Environment,
    round: Round,
    author: ServerIndex,
) -> bool {
    [round, round - WINDOW_ROUNDS].into_iter().all(|round| {
        let batch =
            environment.view.dag.get_first_version(round, author).and_then(|vertex| vertex.batch);
        batch.is_some_and(|header| {
            header.size as usize > compute_allowance(environment, round, author)
        })
    })
}
