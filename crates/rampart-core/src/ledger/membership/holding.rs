//! Decides when this member states that it stores its part of the history (H7).

use super::Situation;

/// Returns whether this server durably stores everything that the active assignment gives it. Its
/// log is durable up to the switch once its DAG runs.
pub(super) fn holds_assignment(situation: &Situation) -> bool {
    situation.has_assigned_history && situation.log.store.get_corrupt_ranges().is_empty()
}
