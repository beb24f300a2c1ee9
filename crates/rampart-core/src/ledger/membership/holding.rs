//! Decides when this member states that it stores its part of the history (H7).

use crate::ledger::log::Log;
use rampart_types::Position;

/// Returns whether this server durably stores everything that the active assignment gives it. It
/// must have the whole log, which is durable up to the switch once its DAG runs.
pub(super) fn holds_assignment(log: &Log) -> bool {
    let stores = log.store.get_history_stores();
    log.store.get_corrupt_ranges().is_empty()
        && stores.is_none_or(|it| it.log.get_first_position() == Position(1))
}
