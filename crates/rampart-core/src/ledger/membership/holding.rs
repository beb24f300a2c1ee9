//! Decides when this member states that it stores its part of the history (H7).

use crate::ledger::log::Log;

/// Returns whether this server durably stores everything that the active assignment gives it. It
/// keeps the whole log, which is durable up to the switch once its DAG runs.
pub(super) fn holds_assignment(log: &Log) -> bool {
    log.store.get_corrupt_ranges().is_empty()
}
