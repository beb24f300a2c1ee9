//! What a log takes from a snapshot in order to start after it (N2).

use super::{Registration, Snapshot, SnapshotList, SnapshotStore};
use crate::ledger::Executor;
use crate::ledger::control::ControlState;
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{DayEnd, Position};
use std::{io, sync::Arc, time::Duration};

/// The wait after a snapshot could not be read. Peers replace its damaged chunks meanwhile.
pub(in crate::ledger) const SNAPSHOT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The error of a command that needs a snapshot, and cannot fetch one.
pub(in crate::ledger) const NO_SNAPSHOT_MESSAGE: &str =
    "no intact snapshot precedes the stored entries; a running server fetches one from its peers";

/// A snapshot whose registrations the store has loaded.
pub struct LogBase {
    pub frontier: MerkleFrontier,
    pub control_state: Arc<ControlState>,
    pub day_ends: Vec<(Position, DayEnd)>,
    /// The number of registrations, and the store's digest of them.
    pub registration_prefix: (u64, u64),
}

/// The reason that a snapshot cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum BaseError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("a chunk of the snapshot is missing or corrupt")]
    Damaged,
    #[error("the stored registrations are not a prefix of the snapshot's")]
    OtherBranch,
}

impl LogBase {
    /// Returns the snapshot's last position.
    pub fn get_log_size(&self) -> Position {
        Position(self.frontier.get_size())
    }
}

impl Executor {
    /// Adds the replay keys of `snapshot`, and returns whether all of them were intact.
    pub(in crate::ledger) fn record_snapshot_keys(
        &mut self,
        store: &SnapshotStore,
        snapshot: &Snapshot,
    ) -> io::Result<bool> {
        store.visit_rows(snapshot, SnapshotList::ReplayKeys, |keys| {
            self.record_keys(&keys);
            Ok(())
        })
    }

    /// Moves a new executor to the end of `snapshot`, with all its registrations. Returns whether
    /// the snapshot was intact.
    pub fn restore_snapshot(
        &mut self,
        store: &SnapshotStore,
        snapshot: &Snapshot,
    ) -> io::Result<bool> {
        self.advance_to(snapshot.manifest.get_log_size(), snapshot.manifest.day);
        let mut day_registration_count = 0;
        let has_registrations = store.visit_rows(
            snapshot,
            SnapshotList::Registrations,
            |rows: Vec<Registration>| {
                day_registration_count +=
                    rows.iter().filter(|row| row.day == snapshot.manifest.day).count() as u64;
                rows.into_iter().for_each(|row| self.record_registration(row));
                Ok(())
            },
        )?;
        self.restore_state(snapshot.state.control_state.clone(), day_registration_count);
        Ok(has_registrations && self.record_snapshot_keys(store, snapshot)?)
    }
}
