//! Starts the audit of a log without its first entries at a snapshot (N2).

use super::{Audit, AuditError, AuditProgress, Replay};
use rampart_core::ledger::StoreError;
use rampart_core::ledger::sealing::KEPT_SNAPSHOT_COUNT;
use rampart_core::ledger::snapshot::SnapshotList;
use rampart_types::{CertifiedState, DayEnd, Position};

impl Audit<'_> {
    /// Moves `replay` to the oldest snapshot that the stored log continues, unless that starts at position 1.
    pub(super) fn restore_base(
        &self,
        replay: &mut Replay<impl Iterator<Item = Result<CertifiedState, StoreError>>>,
        skipped_count: usize,
    ) -> Result<(), AuditError> {
        let (stores, first_position) =
            (self.log.build_history_stores(), self.log.get_first_position());
        if first_position == Position(1) {
            return Ok(());
        }
        let build_error = || AuditError::MissingSnapshot(first_position);
        // The newer half of the kept snapshots stays a candidate, so that the first is sealed.
        let spare_count = (stores.snapshots.list_snapshots().map_err(StoreError::from)?.len() + 1)
            .saturating_sub(KEPT_SNAPSHOT_COUNT as usize / 2);
        let skipped_count = skipped_count.min(spare_count).min(KEPT_SNAPSHOT_COUNT as usize / 2);
        let snapshot =
            stores.iter_base_snapshots()?.nth(skipped_count).ok_or_else(build_error)??;
        let day_ends =
            stores.snapshots.read_rows::<(Position, DayEnd)>(&snapshot, SnapshotList::DayEnds);
        let is_intact = replay
            .executor
            .restore_snapshot(&stores.snapshots, &snapshot)
            .map_err(StoreError::from)?;
        let day_ends =
            day_ends.map_err(StoreError::from)?.filter(|_| is_intact).ok_or_else(build_error)?;
        for activated in snapshot.state.control_state.get_activated_changes() {
            let next = replay.configurations[replay.configurations.len() - 1]
                .apply_change(&activated.change);
            replay.configurations.push(next.map_err(|_| build_error())?.into());
        }
        // These days only give the next seed, so their signers do not matter.
        let signers = &replay.configurations[0];
        replay.day_ends =
            day_ends.into_iter().map(|(_, day_end)| (day_end, signers.clone())).collect();
        replay.unsealed_digest = Some(snapshot.manifest.compute_digest());
        let log_size = snapshot.manifest.get_log_size();
        replay.frontier = snapshot.manifest.frontier;
        let is_skipped = |it: &Result<CertifiedState, _>| {
            it.as_ref().is_ok_and(|it| it.certificate.checkpoint.log_size <= log_size)
        };
        while replay.states.next_if(is_skipped).is_some() {}
        (self.report_progress)(AuditProgress::Entries(first_position.0 - 1));
        Ok(())
    }
}

impl<I: Iterator> Replay<I> {
    /// Notes whether the last entry has sealed the snapshot at which the replay has started.
    pub(super) fn observe_seal(&mut self) {
        let seals = self.executor.get_control_state().get_seals().get_new_seals();
        self.unsealed_digest
            .take_if(|digest| seals.iter().any(|seal| seal.manifest_digest == *digest));
    }
}
