//! Starts the jobs of sealing on the ledger's thread, and reports their results.

use super::HistoryStores;
use super::omission::{OmissionRule, describe_error};
use super::worker::{Goal, SealingError, SealingWorker};
use crate::ledger::effects::Effects;
use crate::ledger::job::Work;
use crate::ledger::log::Log;
use crate::ledger::sync::{BodyPoll, EntryReply, Sources};
use crate::ledger::{HaltReason, JobKind, StoreError};
use crate::{Context, Timestamp};
use rampart_types::api::StorageStatus;
use rampart_types::{ConfigurationNumber, MemberId, Position, Seal};
use std::{fmt, time::Duration};

/// The wait after a failed step. It doubles until the encoding gets further than before.
pub(super) const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
pub(super) const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// The retry delay from which a missing body of a sealed segment is taken to be erased everywhere.
const MIN_BLOCKED_DELAY: Duration = Duration::from_secs(8);
/// Encoding uses only idle CPU time until it has been behind the log for this long. A server whose
/// cores are never idle must still seal.
const MAX_IDLE_ENCODING_DURATION: Duration = Duration::from_secs(60);

/// The progress of sealing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SealingStatus {
    /// The position up to which this process has encoded the log.
    pub encoded_size: Position,
    /// The seal for which this member must submit a record, and the configuration whose fragments it
    /// has read back. See [`crate::ledger::control::ControlState::find_missing_seal_record`].
    pub attested_seal: Option<(ConfigurationNumber, Seal)>,
    /// The same for the next segments, in a protocol version that counts their records.
    pub later_attested_seals: Vec<(ConfigurationNumber, Seal)>,
    /// The same for the segments that enacted orders have outdated (E5).
    pub attested_generations: Vec<(ConfigurationNumber, Seal)>,
    /// Why sealing waits, until it has got further.
    pub error: Option<String>,
    /// Whether only the protocol version keeps this member from leaving out a body or a lost stripe.
    pub awaits_omission: bool,
}

impl SealingStatus {
    /// Iterates over all seals for which this member must submit a record.
    pub fn iter_attested_seals(&self) -> impl Iterator<Item = (ConfigurationNumber, Seal)> {
        let seals = self.attested_seal.iter().chain(&self.later_attested_seals);
        seals.chain(&self.attested_generations).copied()
    }
}

/// One step of the worker.
pub(in crate::ledger) struct SealingJob {
    worker: Box<SealingWorker>,
    goal: Goal,
    pub kind: JobKind,
}

pub(in crate::ledger) struct SealingResult {
    worker: Box<SealingWorker>,
    result: Result<(), SealingError>,
}

impl fmt::Debug for SealingJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.kind.fmt(formatter)
    }
}

impl fmt::Debug for SealingResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.result.fmt(formatter)
    }
}

impl SealingJob {
    pub fn run(self) -> SealingResult {
        let Self { mut worker, goal, .. } = self;
        let result =
            if worker.has_input() { worker.encode_input() } else { worker.transfer_data(&goal) };
        SealingResult { worker, result }
    }
}

pub(in crate::ledger) struct Sealer {
    member_id: Option<MemberId>,
    /// `None` while a job has it, and for a store without [`HistoryStores`].
    worker: Option<Box<SealingWorker>>,
    status: SealingStatus,
    /// The largest encoded size so far.
    max_encoded_size: Position,
    retry_at: Timestamp,
    retry_delay: Duration,
    /// The entries by which the encoding may be behind the log and still use only idle CPU time.
    max_idle_lag: u64,
    /// Since when a job has always been due.
    busy_since: Option<Timestamp>,
    /// Fetches the bodies for which the worker waits.
    body_poll: Option<BodyPoll>,
    omission_rule: OmissionRule,
    /// The position of the last body or corrupt entry that has stopped a step.
    missing_position: Position,
    /// Whether the last step has found no snapshot to continue from.
    lacks_snapshot: bool,
    /// Whether the disk is full and the encoding is before the newest sealed segment. Pruning must
    /// then not wait for it.
    is_skipping: bool,
    /// Whether a snapshot has been stored since the last job started.
    has_new_snapshot: bool,
    revision: u64,
    /// The numbers of enacted targets and of seals, and the protocol version, at the last poll.
    certified_counts: (usize, u64, u32),
    /// The newest seal of the control state at the last poll.
    newest_seal: Option<Seal>,
}

impl Sealer {
    pub fn new(
        context: &Context,
        member_id: Option<MemberId>,
        stores: Option<HistoryStores>,
    ) -> Self {
        Self {
            member_id,
            worker: stores.map(|it| Box::new(SealingWorker::new(context.federation.clone(), it))),
            status: SealingStatus::default(),
            max_encoded_size: Position(0),
            retry_at: Timestamp::ZERO,
            retry_delay: MIN_RETRY_DELAY,
            max_idle_lag: context.federation.get_parameters().replay_window / 2,
            busy_since: None,
            body_poll: None,
            omission_rule: OmissionRule::new(member_id),
            missing_position: Position(0),
            lacks_snapshot: false,
            is_skipping: false,
            has_new_snapshot: false,
            revision: 0,
            certified_counts: (0, 0, 0),
            newest_seal: None,
        }
    }

    pub fn get_status(&self) -> &SealingStatus {
        &self.status
    }

    /// Returns a number that grows with each stored table, and with each change of the recorded seals.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Repeats a failed step at once, because a snapshot has been fetched or repaired.
    pub fn handle_stored_snapshot(&mut self, now: Timestamp) {
        (self.retry_at, self.lacks_snapshot, self.has_new_snapshot) = (now, false, true);
    }

    /// Returns a sealed position that the encoding or the log can pass only with a later snapshot: the
    /// last pruned one if no snapshot is intact, the next one on a full disk, or one whose body or
    /// entry no peer has sent.
    pub fn get_blocked_position(&self, log: &Log) -> Option<Position> {
        if self.lacks_snapshot || log.has_lacked_snapshot() {
            return Some(log.store.get_history_stores()?.log.get_first_position() - 1);
        }
        if self.is_skipping {
            return Some(self.status.encoded_size + 1).filter(|_| !self.has_new_snapshot);
        }
        let sealed_size = log.control.get_state()?.get_seals().get_sealed_size();
        let is_blocked = self.retry_delay >= MIN_BLOCKED_DELAY
            && self.status.encoded_size < self.missing_position;
        Some(self.missing_position).filter(|it| is_blocked && *it <= sealed_size)
    }

    /// A failure of the stores halts nothing: this server submits no record until a retry succeeds.
    /// Returns whether there is a new seal to attest to.
    pub fn handle_result(
        &mut self,
        result: SealingResult,
        log: &Log,
        now: Timestamp,
    ) -> Result<bool, HaltReason> {
        let SealingResult { worker, result } = result;
        self.status.encoded_size = worker.get_encoded_size().unwrap_or(self.status.encoded_size);
        let is_new = |seal: &_| self.status.iter_attested_seals().all(|it| it != *seal);
        let has_new_seal = worker.attested_seals.iter().any(is_new);
        self.status.attested_seal = worker.attested_seals.first().copied();
        self.status.later_attested_seals = worker.attested_seals.iter().skip(1).copied().collect();
        self.revision = worker.revision;
        let has_failed_check = worker.has_failed_check;
        self.worker = Some(worker);
        self.lacks_snapshot = matches!(result, Err(SealingError::NoSnapshot));
        match result {
            Ok(()) if has_failed_check => {}
            Ok(()) if has_new_seal || self.status.encoded_size > self.max_encoded_size => {
                self.max_encoded_size = self.max_encoded_size.max(self.status.encoded_size);
                (self.status.error, self.retry_delay) = (None, MIN_RETRY_DELAY);
                self.status.awaits_omission = false;
            }
            Ok(()) => {}
            Err(error @ SealingError::Mismatch(_)) => {
                tracing::error!("{error}");
                return Err(HaltReason::CheckpointMismatch(log.get_head().commit_index));
            }
            Err(error) => {
                match &error {
                    SealingError::Body(body) => self.missing_position = body.0,
                    // If the peers have pruned it, its repair needs a seal that follows it.
                    SealingError::Log(StoreError::Corrupt(range)) => {
                        self.missing_position = *range.end()
                    }
                    _ => {}
                }
                let error = describe_error(&error, log);
                if self.status.error.replace(error.clone()) != self.status.error {
                    tracing::warn!(%error, "sealing is delayed");
                }
                self.retry_at = now + self.retry_delay;
                self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
            }
        }
        Ok(has_new_seal)
    }

    pub fn handle_reply(
        &mut self,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        self.body_poll.iter_mut().for_each(|poll| poll.handle_reply(reply, sources, effects));
    }

    /// Asks the peers once after each step that a withheld body has stopped.
    pub fn fetch_bodies(&mut self, log: &Log, sources: &mut Sources, effects: &mut Effects) {
        let Some(worker) = &mut self.worker else { return };
        if self.body_poll.is_none() && !worker.blocking_stubs.is_empty() {
            let (mut stubs, policy) =
                (std::mem::take(&mut worker.blocking_stubs), log.get_body_policy());
            stubs.retain(|it| {
                policy.is_withheld(it) && !worker.omitted_positions.contains(&it.position)
            });
            self.body_poll = Some(self.omission_rule.create_poll(stubs, log, sources));
        }
        let Some(poll) = &mut self.body_poll else { return };
        let has_ended = poll.poll(sources, effects);
        if has_ended {
            for position in self.omission_rule.select_positions(poll, (log, sources), effects.now) {
                worker.omitted_positions.insert(position);
                self.retry_at = effects.now;
            }
            self.status.awaits_omission = self.omission_rule.is_version_awaited;
        }
        for entry in poll.take_found_entries() {
            worker.fetched_entries.insert(entry.position, entry);
            self.retry_at = effects.now;
        }
        self.body_poll.take_if(|_| has_ended);
    }

    /// Starts the next job, if one is due. A dormant federation seals nothing (M12).
    /// Without room it stores and attests to no shard, but continues the snapshots that pruning needs.
    pub fn poll(
        &mut self,
        log: &Log,
        (has_room_for_shard, storage): (bool, &StorageStatus),
        effects: &mut Effects,
    ) {
        let Some(control_state) = log.control.get_state().filter(|it| !it.is_dormant()) else {
            return;
        };
        // A joiner asks for this seal. While sealing has a backlog, the encoding stops before its records.
        let newest_seal = control_state.get_seals().get_newest_seal().copied();
        if std::mem::replace(&mut self.newest_seal, newest_seal) != newest_seal
            && let Some((seal, stores)) = newest_seal.zip(log.store.get_history_stores())
        {
            stores.log.record_checkpoint_seal(seal);
        }
        let encoded_size = self.status.encoded_size;
        self.is_skipping = storage.is_full
            && storage.pruning_wait.is_some()
            && newest_seal.is_some_and(|it| encoded_size + 1 < it.first_position);
        let Some(worker) = &mut self.worker else { return };
        worker.is_review_requested |=
            self.omission_rule.poll_dispute(control_state, &worker.attested_seals, effects);
        let enacted_count = control_state.get_orders().count_enacted_targets();
        let version = control_state.get_configuration().protocol_version;
        let counts = (enacted_count, control_state.get_seals().get_seal_count(), version);
        if std::mem::replace(&mut self.certified_counts, counts) != counts {
            // An order or a version may end the wait for a body, and a seal must be recorded.
            self.retry_at = effects.now;
        }
        let member_id = self.member_id.filter(|_| has_room_for_shard);
        let goal = Goal { control_state: control_state.clone(), member_id };
        if !worker.has_input() && !worker.is_transfer_due(&goal) {
            // The others may have sealed the segment that has failed.
            (self.busy_since, self.status.error, self.status.awaits_omission) = (None, None, false);
            self.omission_rule.reset_timeout();
        } else if effects.check_deadline(self.retry_at)
            && let Some(mut worker) = self.worker.take()
        {
            worker.is_skip_requested = !worker.has_input()
                && std::mem::take(&mut self.has_new_snapshot)
                && self.is_skipping;
            let busy_since = *self.busy_since.get_or_insert(effects.now);
            // Pruning keeps two replay windows, so a smaller lag does not delay it.
            let is_overdue = effects.now >= busy_since + MAX_IDLE_ENCODING_DURATION
                || log.get_head().log_size > encoded_size + self.max_idle_lag;
            // Pauses would then let the log outgrow this disk, or those of all servers.
            let is_awaited = storage.pruning_wait.is_some()
                || (!goal.get_fragment_indexes().is_empty()
                    && encoded_size >= control_state.get_seals().get_sealed_size());
            // The seal of an installed snapshot's segment follows it, and no earlier position can be
            // read before the encoding has recorded that seal.
            let lacks_base_seal = worker.lacks_base_seal();
            let kind = match worker.has_input() && !lacks_base_seal {
                true if !is_overdue => JobKind::Encoding,
                true if !is_awaited => JobKind::OverdueEncoding,
                _ => JobKind::History,
            };
            effects.start_job(Work::Sealing(SealingJob { worker, goal, kind }));
        }
    }
}
