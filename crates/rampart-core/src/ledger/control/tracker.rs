//! Keeps the control state of the stored log, across downloads and restarts.
//!
//! Two stored copies alternate. They only shorten a start: the state counts once it has the digest
//! that the log's last certificate covers, so a copy may be missing, ahead of the log, or from a
//! discarded branch. A log without its first entries then starts at a snapshot, which the joiner
//! fetches if none is intact.

use super::ControlState;
use crate::Timestamp;
use crate::ledger::day::RecordWriter;
use crate::ledger::effects::Effects;
use crate::ledger::log::ignore_corruption;
use crate::ledger::sealing::HistoryStores;
use crate::ledger::snapshot::{NO_SNAPSHOT_MESSAGE, SNAPSHOT_RETRY_DELAY, Snapshot};
use crate::ledger::{
    CertifiedBlock, DayRecordKey, HaltReason, LedgerOutput, LedgerStore, StoreError,
};
use crate::protocol::MAX_CHUNK_BYTES;
use rampart_types::{
    BodyPolicy, CertifiedState, ControlSummary, Digest, Entry, EventId, Federation, FederationId,
    Position, encode,
};
use std::{sync::Arc, time::Duration};

/// A start reads one replay window of entries in any case. The control state adds this fraction.
const COPIES_PER_REPLAY_WINDOW: u64 = 16;
/// Keeps a tiny replay window from causing a write for every commit.
const MIN_COPY_INTERVAL: u64 = 1024;
/// A changed state is also copied after this time, so that a start on a quiet log needs no entry, which
/// could be damaged. The peak load causes copies more often.
const CHANGED_STATE_COPY_DELAY: Duration = Duration::from_secs(60);

/// The result of the entries up to `position`.
#[derive(Clone)]
struct StateCopy {
    position: Position,
    state: Arc<ControlState>,
    /// The index of the day record that holds the copy from which `state` descends.
    slot: u64,
}

pub(in crate::ledger) struct ControlTracker {
    federation_id: FederationId,
    current: StateCopy,
    /// Whether `current` is the certified state at the end of the stored log.
    is_restored: bool,
    /// Where to start again if `current` does not lead to the certified digest, the newest last.
    older_copies: Vec<StateCopy>,
    /// Whether the genesis or a snapshot of this log is among those starts. Only then is a wrong
    /// digest a reason to halt.
    has_verified_start: bool,
    /// When the snapshots are read again, while no start is left.
    snapshot_retry_at: Option<Timestamp>,
    copy_interval: u64,
    last_copy_position: Position,
    /// The state that this process has written to each slot.
    copied_digests: [Option<Digest>; 2],
    reported_summary: Option<ControlSummary>,
    /// The summary that a start finds without reading entries, if it is known.
    copied_summary: Option<ControlSummary>,
    /// Since when the state differs from that.
    changed_at: Option<Timestamp>,
}

/// Returns the state of the newest intact snapshot that the stored log continues.
fn read_snapshot_copy(stores: &HistoryStores) -> Result<Option<StateCopy>, StoreError> {
    let snapshot = ignore_corruption(stores.iter_base_snapshots()?.next_back().transpose())?;
    Ok(snapshot.flatten().map(|Snapshot { manifest, state }| StateCopy {
        position: manifest.get_log_size(),
        state: state.control_state,
        slot: 1,
    }))
}

/// Gives `state` the positions of its proposals' events, from their record and from the log.
fn restore_proposal_origins(
    state: &mut Arc<ControlState>,
    federation_id: &FederationId,
    store: &dyn LedgerStore,
) -> Result<(), StoreError> {
    if state.proposals.is_empty() {
        return Ok(());
    }
    let record = store.read_day_record(DayRecordKey::ProposalOrigins)?;
    let origins: Vec<(EventId, Position)> =
        record.and_then(|it| borsh::from_slice(&it).ok()).unwrap_or_default();
    let state = Arc::make_mut(state);
    state.proposal_origins.extend(origins);
    // Release 0.4.0 and snapshots leave no record. An unreadable entry keeps the origin unknown.
    let read_id = |position| {
        let (bytes, _) = store.read_encoded_entries(position..=position, MAX_CHUNK_BYTES).ok()?;
        let entries = Entry::decode_all_with_stubs(federation_id, position, bytes).ok()?;
        Some(entries.first()?.get_event()?.get_id())
    };
    let origins =
        state.iter_uncertain_proposals().map(|it| (it.id, it.progress.queued_at.position));
    let origins = Vec::from_iter(origins.filter(|(id, position)| read_id(*position) == Some(*id)));
    state.proposal_origins.extend(origins);
    Ok(())
}

impl ControlTracker {
    pub fn open(federation: &Federation, store: &dyn LedgerStore) -> Result<Self, StoreError> {
        let state = ControlState::new(&federation.genesis);
        let head = store.get_head();
        let log_size = head.as_ref().map_or(Position(0), |it| it.certificate.checkpoint.log_size);
        let genesis_copy = StateCopy { position: Position(0), state, slot: 1 };
        let (mut copies, mut has_verified_start) = (vec![genesis_copy.clone()], true);
        for slot in 0..2 {
            let record = store.read_day_record(DayRecordKey::ControlState(slot))?;
            if let Some((position, state)) = record.and_then(|it| borsh::from_slice(&it).ok()) {
                copies.push(StateCopy { position, state, slot });
            }
        }
        let record = store.read_day_record(DayRecordKey::ControlPosition)?;
        if let Some((position, digest)) = record.and_then(|it| borsh::from_slice(&it).ok())
            && let Some(copy) = copies.iter().rfind(|it| it.state.get_digest() == digest)
        {
            copies.push(StateCopy { position, ..copy.clone() });
        }
        let certified_state = copies
            .iter()
            .map(|copy| &copy.state)
            .find(|it| head.as_ref().is_none_or(|head| it.is_certified_by(head)))
            .cloned();
        copies.retain(|copy| copy.position <= log_size);
        if let Some(stores) = store.get_history_stores()
            && stores.log.get_first_position() > Position(1)
            && certified_state.is_none()
        {
            copies.retain(|copy| copy.position + 1 >= stores.log.get_first_position());
            let snapshot_copy = read_snapshot_copy(&stores)?;
            has_verified_start = snapshot_copy.is_some();
            copies.extend(snapshot_copy);
        }
        copies.sort_by_key(|copy| copy.position);
        let snapshot_retry_at = copies.is_empty().then_some(Timestamp::ZERO);
        let mut current = copies.pop().unwrap_or(genesis_copy);
        let (last_copy_position, is_restored) = (current.position, certified_state.is_some());
        if let Some(state) = certified_state {
            (current.position, current.state) = (log_size, state);
        }
        if is_restored {
            restore_proposal_origins(&mut current.state, &federation.id, store)?;
        }
        let replay_window = federation.get_parameters().replay_window;
        Ok(Self {
            federation_id: federation.id,
            copied_summary: is_restored.then(|| current.state.get_summary()),
            changed_at: None,
            current,
            is_restored,
            older_copies: if is_restored { Vec::new() } else { copies },
            has_verified_start,
            snapshot_retry_at,
            copy_interval: (replay_window / COPIES_PER_REPLAY_WINDOW).max(MIN_COPY_INTERVAL),
            last_copy_position,
            copied_digests: [None; 2],
            reported_summary: None,
        })
    }

    /// Returns the state at the end of the stored log, or `None` until it is restored.
    pub fn get_state(&self) -> Option<&Arc<ControlState>> {
        self.is_restored.then_some(&self.current.state)
    }

    /// Returns whether the state cannot be restored until a snapshot has been fetched.
    pub fn needs_snapshot(&self) -> bool {
        self.snapshot_retry_at.is_some()
    }

    /// Continues from the certified `state` of a snapshot that ends at `position`.
    pub fn restart_from(&mut self, position: Position, state: Arc<ControlState>) {
        (self.current.position, self.current.state) = (position, state);
        (self.is_restored, self.older_copies, self.snapshot_retry_at) = (true, Vec::new(), None);
    }

    /// Applies one chunk of stored entries, unless the state is restored.
    pub fn restore_state(
        &mut self,
        store: &dyn LedgerStore,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        if self.is_restored || !self.load_snapshot(store, effects)? {
            return Ok(());
        }
        let head = store.get_head().expect("the state of an empty log is restored at once");
        let (first, last) = (self.current.position + 1, head.certificate.checkpoint.log_size);
        if first <= last {
            // A corrupt range is read again at a later poll, after its repair.
            let result = store.read_encoded_entries(first..=last, MAX_CHUNK_BYTES);
            let Some((bytes, _)) = ignore_corruption(result)? else { return Ok(()) };
            let entries = Entry::decode_all_with_stubs(&self.federation_id, first, bytes)
                .map_err(|error| StoreError::Io(format!("stored {error}")))?;
            self.apply_entries(&entries);
        }
        effects.schedule_poll(effects.now);
        if self.current.position < last {
            return Ok(());
        }
        match (self.check_digest(&head), self.older_copies.pop()) {
            (Ok(()), _) => {
                restore_proposal_origins(&mut self.current.state, &self.federation_id, store)?;
                (self.is_restored, self.older_copies) = (true, Vec::new())
            }
            (Err(_), Some(copy)) => (self.last_copy_position, self.current) = (copy.position, copy),
            (Err(HaltReason::CheckpointMismatch(_)), None) if !self.has_verified_start => {
                self.snapshot_retry_at = Some(effects.now)
            }
            (Err(reason), None) => return Err(reason),
        }
        Ok(())
    }

    /// Starts at a snapshot if no other start is left. Returns whether there is a start.
    fn load_snapshot(
        &mut self,
        store: &dyn LedgerStore,
        effects: &mut Effects,
    ) -> Result<bool, StoreError> {
        if self.snapshot_retry_at.is_some_and(|it| effects.check_deadline(it))
            && let Some(stores) = store.get_history_stores()
        {
            self.snapshot_retry_at = Some(effects.now + SNAPSHOT_RETRY_DELAY);
            if let Some(copy) = read_snapshot_copy(&stores)? {
                (self.last_copy_position, self.current) = (copy.position, copy);
                (self.has_verified_start, self.snapshot_retry_at) = (true, None);
            }
        }
        Ok(!self.needs_snapshot())
    }

    /// Follows `block`, before it is stored. `executed_state` is the state after it, if this server
    /// has executed its commits.
    pub fn apply_block(
        &mut self,
        block: &CertifiedBlock,
        executed_state: Option<Arc<ControlState>>,
    ) -> Result<(), HaltReason> {
        if !self.is_restored {
            return Ok(());
        }
        let previous = (self.current.position, self.current.state.clone());
        match executed_state {
            Some(state) => self.current.state = state,
            None => self.apply_entries(&block.entries),
        }
        self.current.position = block.state.certificate.checkpoint.log_size;
        // After a proven fork, downloads continue beyond an error.
        self.check_digest(&block.state)
            .inspect_err(|_| (self.current.position, self.current.state) = previous)
    }

    /// Reports a changed state, and stores a copy once in each interval. The coin's dealings and the
    /// erased positions take megabytes, so a copy that has the state already only gets the position.
    pub fn publish_state(&mut self, writer: &mut RecordWriter, effects: &mut Effects) {
        let Some(state) = self.get_state().cloned() else { return };
        let StateCopy { position, slot, .. } = &mut self.current;
        let summary = Some(state.get_summary());
        if summary != self.copied_summary {
            self.changed_at.get_or_insert(effects.now);
        }
        if *position >= self.last_copy_position + self.copy_interval
            || self.changed_at.is_some_and(|time| effects.now >= time + CHANGED_STATE_COPY_DELAY)
        {
            (self.copied_summary, self.changed_at) = (summary, None);
            (self.last_copy_position, *slot) = (*position, 1 - *slot);
            let digest = state.get_digest();
            if self.copied_digests[*slot as usize].replace(digest) == Some(digest) {
                writer.queue_record(DayRecordKey::ControlPosition, encode(&(*position, digest)));
            } else {
                writer
                    .queue_record(DayRecordKey::ControlState(*slot), encode(&(*position, &state)));
            }
            if state.iter_voting_policy_changes().next().is_some() {
                writer.queue_record(DayRecordKey::ProposalOrigins, encode(&state.proposal_origins));
            }
        }
        if self.reported_summary.replace(state.get_summary()) != self.reported_summary {
            effects.outputs.push(LedgerOutput::Control(state));
        }
    }

    fn apply_entries(&mut self, entries: &[Entry]) {
        entries.iter().for_each(|entry| self.current.state.apply_entry(entry));
        self.current.position = self.current.position + entries.len() as u64;
    }

    fn check_digest(&self, certified: &CertifiedState) -> Result<(), HaltReason> {
        match self.current.state.is_certified_by(certified) {
            true => Ok(()),
            // A later version may interpret the entries differently.
            false if !self.current.state.is_version_supported() => {
                Err(HaltReason::UpgradeRequired(
                    self.current.state.get_configuration().protocol_version,
                ))
            }
            false => {
                Err(HaltReason::CheckpointMismatch(certified.certificate.checkpoint.commit_index))
            }
        }
    }
}

impl ControlState {
    /// Returns the bodies that the federation drops or withholds, as far as this state shows.
    pub fn get_body_policy(&self) -> BodyPolicy {
        let changes = self.activated_changes.iter().map(|it| (it.final_time.position, &it.change));
        let mut policy = BodyPolicy::new(&self.get_configuration().parameters, changes);
        policy.enacted = self.orders.enacted_targets.clone();
        policy.approved = self.orders.approved_targets.clone();
        policy
    }
}

/// Returns the certified control state at the end of the log in `store`.
pub fn read_control_state(
    federation: &Federation,
    store: &dyn LedgerStore,
) -> Result<Arc<ControlState>, HaltReason> {
    let mut tracker = ControlTracker::open(federation, store)?;
    while !tracker.is_restored {
        let progress = (tracker.current.position, tracker.older_copies.len());
        tracker.restore_state(store, &mut Effects::default())?;
        if tracker.needs_snapshot() {
            return Err(StoreError::Io(NO_SNAPSHOT_MESSAGE.into()).into());
        }
        if !tracker.is_restored
            && progress == (tracker.current.position, tracker.older_copies.len())
            && let Some(range) = store.get_corrupt_ranges().pop()
        {
            return Err(StoreError::Corrupt(range).into());
        }
    }
    Ok(tracker.current.state)
}
