//! Stores the certificate of each transition beside the log, and fetches the missing ones (M10).
//!
//! The log does not suffice: a download skips most certificates, and compaction deletes them.

use super::control::ActivatedChange;
use super::effects::Effects;
use super::log::{Log, ignore_read_error};
use super::sync::Sources;
use super::{DayRecordKey, LedgerStore, ServedLog, StoreError};
use crate::protocol::DataRequest;
use crate::{Context, Timestamp};
use rampart_types::{CertifiedState, ControlSummary, Digest, Position, ServerIndex, encode};
use std::time::Duration;

/// The time between two checks of all stored certificates, which replace the damaged ones.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// Durably stores `state` if it is that of a final commit. It must precede the block's append.
pub(super) fn store_final_state(
    store: &mut dyn LedgerStore,
    state: &CertifiedState,
) -> Result<(), StoreError> {
    let key = DayRecordKey::Transition(state.certificate.checkpoint.log_size);
    match state.resume_state.control {
        ControlSummary::Final { .. } => store.write_day_record(key, &encode(state)),
        _ => Ok(()),
    }
}

/// Checks the stored certificates in order, and requests the first missing one.
#[derive(Default)]
pub(super) struct ChainFetcher {
    /// The number of leading transitions that are stored.
    checked_count: usize,
    next_check_at: Timestamp,
    /// The next transition while it is missing, with the log's root at its final position.
    missing: Option<(ActivatedChange, Digest)>,
}

impl ChainFetcher {
    /// Stores a solicited `state` if it is the missing one.
    pub fn handle_state(
        &mut self,
        context: &Context,
        store: &mut dyn LedgerStore,
        (sender, state): (ServerIndex, &CertifiedState),
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let Some((activated, root)) = &self.missing else { return Ok(()) };
        let certificate = &state.certificate;
        if activated.is_final_state(state, root)
            && context
                .verifier
                .verify_quorum(&certificate.to_statement(), &certificate.quorum)
                .is_ok()
        {
            self.missing = None;
            return store_final_state(store, state);
        }
        sources.exclude_peer(sender, &"transition certificate is invalid", effects);
        Ok(())
    }

    pub fn poll(&mut self, log: &Log, sources: &mut Sources, effects: &mut Effects) {
        let changes = log.control.get_state().map_or(&[][..], |it| it.get_activated_changes());
        let Some(activated) = changes.get(self.checked_count) else {
            if effects.now >= self.next_check_at {
                (self.checked_count, self.next_check_at) = (0, effects.now + CHECK_INTERVAL);
            }
            return;
        };
        let position = activated.final_time.position;
        if self.missing.is_none() {
            let Some(root) = ignore_read_error(log.store.read_root(position)) else {
                return;
            };
            // A resume may have voided another transition at this position.
            if ignore_read_error(read_final_state(&*log.store, position))
                .flatten()
                .is_some_and(|it| activated.is_final_state(&it, &root))
            {
                self.checked_count += 1;
                effects.schedule_poll(effects.now);
                return;
            }
            self.missing = Some((activated.clone(), root));
        }
        sources.request_data(DataRequest::Transition(position));
    }
}

fn read_final_state(
    store: &(impl ServedLog + ?Sized),
    position: Position,
) -> Result<Option<CertifiedState>, StoreError> {
    let record = store.read_day_record(DayRecordKey::Transition(position))?;
    Ok(record.and_then(|record| borsh::from_slice(&record).ok()))
}

/// Returns the stored state of the final commit at `position`, unless a resume has voided it.
pub(super) fn read_kept_final_state(
    log: &(impl ServedLog + ?Sized),
    log_size: Position,
    position: Position,
) -> Result<Option<CertifiedState>, StoreError> {
    match read_final_state(log, position)? {
        Some(state)
            if position <= log_size
                && log.read_root(position)? == state.certificate.checkpoint.log_root =>
        {
            Ok(Some(state))
        }
        _ => Ok(None),
    }
}
