//! The log: stored certified blocks, followed by executed commits that wait for a certificate.

mod base;

use super::chain::store_final_state;
use super::control::{ControlState, ControlTracker};
use super::effects::Effects;
use super::executor::PREFETCHED_EVENT_COUNT;
use super::job::Work;
use super::replay_keys::{CompleteSpan, SpanCollector, Spans};
use super::snapshot::LogBase;
use super::{
    Application, CertifiedBlock, EventOutcome, Executor, HaltReason, LedgerOutput, LedgerStore,
    ServedBlock, StoreError,
};
use crate::protocol::{Commit, ForkProof, LedgerReport, MAX_CHUNK_BYTES, PositionRange};
use crate::{Context, Timestamp};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{
    BodyPolicy, CertifiedState, Checkpoint, CommitCertificate, CommitIndex, ConfigurationNumber,
    Day, DayEnd, Digest, Entry, Epoch, Event, Position, ResumeState, Round,
};
use std::{collections::VecDeque, sync::Arc};

/// A poll starts no further commit after this many events, so that certificates are not delayed.
const MAX_EVENTS_PER_POLL: usize = 20_000;
/// The limit on the downloaded chunks, or the detached blocks, that wait for one fsync.
pub(super) const MAX_CHUNKS_PER_SYNC: usize = 32;

/// The end of the stored log. All fields are 0 before the first block.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogHead {
    pub commit_index: CommitIndex,
    pub log_size: Position,
    pub day: Day,
}

impl From<&CertifiedState> for LogHead {
    fn from(state: &CertifiedState) -> Self {
        let Checkpoint { commit_index, log_size, day, .. } = state.certificate.checkpoint;
        Self { commit_index, log_size, day }
    }
}

pub(super) struct ExecutedCommit {
    pub checkpoint: Checkpoint,
    pub resume_state: ResumeState,
    pub control_state: Arc<ControlState>,
    pub entries: Vec<Entry>,
    pub leaf_hashes: Vec<Digest>,
    own_vertex_created_at: Option<Timestamp>,
}

pub(super) struct Log {
    context: Context,
    pub store: Box<dyn LedgerStore>,
    head: LogHead,
    /// The day of the last synced block.
    served_day: Day,
    served_size: Position,
    executor: Executor,
    /// Has the control state at `head`.
    pub control: ControlTracker,
    /// `false` after a fork, when only downloads extend the log.
    is_executing: bool,
    /// The Merkle frontier after the last executed commit.
    frontier: MerkleFrontier,
    /// Commits that wait for execution. Consensus bounds their number.
    queued_commits: VecDeque<Box<Commit>>,
    /// The configuration whose DAG has ordered `queued_commits`.
    dag_number: ConfigurationNumber,
    /// The control state after `syncing_blocks`, if it was restored at the start of their fsync.
    syncing_control_state: Option<Arc<ControlState>>,
    /// The last configuration that consensus has been told of.
    reported_number: ConfigurationNumber,
    /// The commits that follow `head`, without gaps. Consensus bounds their number.
    pub executed_commits: VecDeque<ExecutedCommit>,
    unsynced_blocks: Vec<ServedBlock>,
    /// The blocks before `unsynced_blocks` whose fsync is outstanding.
    syncing_blocks: Vec<ServedBlock>,
    /// Covers the stored entries that the replay set lacks since the start or a download.
    unread_range: PositionRange,
    spans: Spans,
    /// One for the appended entries, and one for those of `unread_range`.
    span_collectors: [SpanCollector; 2],
    unstored_spans: Vec<CompleteSpan>,
    /// The log size at which the running download ends, or 0.
    pub download_end: Position,
    /// Whether the last poll has left detached blocks for the next one.
    pub is_reattaching: bool,
    /// The snapshot that the next downloaded block follows.
    pending_base: Option<Box<LogBase>>,
    base_retry_at: Timestamp,
    /// Whether [`Self::load_replay_keys`] has run since the start.
    has_read_snapshot: bool,
    /// Identifies the last policy that the store has got.
    stored_policy: Option<(ConfigurationNumber, Digest)>,
}

impl Log {
    pub fn open(
        context: Context,
        store: Box<dyn LedgerStore>,
        application: Box<dyn Application>,
        hash_seed: u64,
    ) -> Result<Self, StoreError> {
        let head = store.get_head().as_ref().map(LogHead::from).unwrap_or_default();
        let mut executor = Executor::new(&context.federation, application, hash_seed);
        executor.advance_to(head.log_size, head.day);
        Ok(Self {
            spans: Spans::new(context.federation.get_parameters().replay_window),
            control: ControlTracker::open(&context.federation, &*store)?,
            span_collectors: Default::default(),
            unstored_spans: Vec::new(),
            dag_number: context.federation.configuration.number,
            syncing_control_state: None,
            reported_number: ConfigurationNumber(0),
            context,
            frontier: read_frontier(&*store, head.log_size)?,
            store,
            head,
            served_day: head.day,
            served_size: head.log_size,
            executor,
            is_executing: true,
            queued_commits: VecDeque::new(),
            executed_commits: VecDeque::new(),
            unsynced_blocks: Vec::new(),
            syncing_blocks: Vec::new(),
            unread_range: PositionRange { first: Position(1), last: head.log_size },
            download_end: Position(0),
            is_reattaching: false,
            pending_base: None,
            base_retry_at: Timestamp::ZERO,
            has_read_snapshot: false,
            stored_policy: None,
        })
    }

    pub fn get_head(&self) -> LogHead {
        self.head
    }

    /// Returns the quorum arithmetic of the stored log, or of the genesis until its state is restored.
    pub fn get_committee(&self) -> rampart_types::Committee {
        let configuration = self.control.get_state().map(|state| state.get_configuration());
        configuration.map_or(self.context.federation.committee, |it| it.get_committee())
    }

    pub fn get_federation_id(&self) -> rampart_types::FederationId {
        self.context.federation.id
    }

    pub fn get_epoch(&self) -> Epoch {
        self.context.federation.epoch
    }

    /// Returns whether the stored log includes the start of this server's epoch.
    pub fn has_reached_epoch(&self) -> bool {
        self.head.commit_index >= self.get_epoch().get_start_index()
    }

    /// Returns the policy of the stored log, or that of the genesis until its state is restored.
    pub fn get_body_policy(&self) -> BodyPolicy {
        match self.control.get_state() {
            Some(state) => state.get_body_policy(),
            None => self.context.federation.genesis.get_body_policy(),
        }
    }

    /// Gives the store the policy of the control state, if that has changed.
    pub fn update_stored_policy(&mut self) -> Result<(), StoreError> {
        let Some(state) = self.control.get_state() else { return Ok(()) };
        let key = (state.get_configuration().number, state.get_orders().get_digest());
        match self.stored_policy.replace(key) == Some(key) {
            true => Ok(()),
            false => self.store.set_body_policy(state.get_body_policy()),
        }
    }

    /// Applies E1 and the enacted orders to `entries` from peers, and records the bodies to request. It precedes their write.
    pub fn admit_entries(&mut self, entries: &mut [Entry]) -> Result<(), StoreError> {
        let policy = self.get_body_policy();
        policy.drop_bodies(entries);
        let stubs = entries.iter().filter(|entry| policy.is_withheld(entry));
        self.store.set_bodies_missing(&stubs.map(|it| it.position).collect::<Vec<_>>(), true)
    }

    pub fn get_served_day(&self) -> Day {
        self.served_day
    }

    pub fn get_served_size(&self) -> Position {
        self.served_size
    }

    /// Returns the Merkle frontier of the stored log.
    pub fn read_stored_frontier(&self) -> Result<MerkleFrontier, StoreError> {
        read_frontier(&*self.store, self.head.log_size)
    }

    pub fn get_executed_index(&self) -> CommitIndex {
        self.head.commit_index + self.executed_commits.len() as u64
    }

    pub fn is_rebuilding_replay_set(&self) -> bool {
        self.unread_range.get_entry_count() > 0
    }

    /// Answers [`crate::protocol::LedgerRequest::FindSaved`].
    pub fn report_saved(&self, events: &[Event], effects: &mut Effects) {
        let saved_events = events.iter().filter(|event| self.executor.has_position(event));
        let event_ids: Vec<_> = saved_events.map(Event::get_id).collect();
        let log_size = self.head.log_size;
        if !event_ids.is_empty()
            || events.iter().any(|it| it.get_header().expiry_position <= log_size)
        {
            effects.send_report(LedgerReport::Downloaded { event_ids, log_size });
        }
    }

    /// Returns whether the replay set holds `event`.
    pub fn has_position(&self, event: &Event) -> bool {
        self.executor.has_position(event)
    }

    pub fn enqueue_commit(&mut self, commit: Box<Commit>) {
        self.queued_commits.push_back(commit);
    }

    pub fn has_queued_commits(&self) -> bool {
        !self.queued_commits.is_empty()
    }

    /// Takes later commits as those of the DAG of configuration `number`.
    pub fn start_configuration(&mut self, number: ConfigurationNumber) {
        self.queued_commits.clear();
        self.dag_number = number;
    }

    /// Returns whether the executed entries include the last one of the DAG's configuration (M7).
    fn has_dag_ended(&self) -> bool {
        self.executor.get_control_state().get_configuration().number != self.dag_number
    }

    /// Reads one chunk of the last replay window into the replay set.
    pub fn rebuild_replay_set(&mut self, effects: &mut Effects) -> Result<(), StoreError> {
        let federation = self.context.federation.clone();
        let first_live_position =
            self.head.log_size + 1 - federation.get_parameters().replay_window;
        self.unread_range.first = self.unread_range.first.max(first_live_position);
        let is_deferred =
            self.queued_commits.is_empty() && self.expires_during_download(self.unread_range.last);
        if !self.is_rebuilding_replay_set() || is_deferred || !self.load_replay_keys(effects)? {
            return Ok(());
        }
        let PositionRange { first, last } = self.unread_range;
        let span_end = self.spans.get_end(first);
        if span_end <= last
            && let Some(keys) = self.spans.read_keys(&*self.store, span_end)
        {
            self.executor.record_keys(&keys);
            self.unread_range.first = span_end + 1;
            effects.schedule_poll(effects.now);
            return Ok(());
        }
        // A corrupt range is read again at a later poll, after its repair.
        let result = self.store.read_encoded_entries(first..=last.min(span_end), MAX_CHUNK_BYTES);
        let Some((bytes, _)) = ignore_corruption(result)? else { return Ok(()) };
        let entries = Entry::decode_all_with_stubs(&federation.id, first, bytes)
            .map_err(|error| StoreError::Io(format!("stored {error}")))?;
        self.executor.record_certified(&entries);
        self.unstored_spans.extend(self.span_collectors[1].add_entries(self.spans, &entries));
        self.unread_range.first = first + entries.len() as u64;
        effects.schedule_poll(effects.now);
        Ok(())
    }

    /// Stores the keys of the spans of large entries that have been appended or read.
    pub fn store_replay_keys(&mut self) -> Result<(), StoreError> {
        self.unstored_spans.drain(..).try_for_each(|it| self.spans.write_keys(&mut *self.store, it))
    }

    /// Returns whether all events up to `position` have expired when the download ends. The replay
    /// set then needs them only if a commit is executed before that.
    fn expires_during_download(&self, position: Position) -> bool {
        position + self.context.federation.get_parameters().replay_window < self.download_end
    }

    /// Executes queued commits and reports their checkpoints.
    pub fn execute_commits(&mut self, effects: &mut Effects) -> Result<(), StoreError> {
        let executed_index = self.get_executed_index();
        while self.queued_commits.pop_front_if(|commit| commit.index <= executed_index).is_some() {}
        let Some(stored_control_state) = self.control.get_state() else { return Ok(()) };
        if self.executed_commits.is_empty() {
            self.executor
                .restore_state(stored_control_state.clone(), self.store.count_day_registrations());
        }
        let mut event_count = 0;
        while !self.is_rebuilding_replay_set()
            && !self.has_dag_ended()
            && let Some(commit) = self.queued_commits.pop_front()
        {
            assert_eq!(commit.index, self.get_executed_index() + 1, "commit indexes have a gap");
            event_count += count_events(&commit);
            let executed = self.execute_commit(*commit, effects)?;
            effects.send_report(LedgerReport::Executed(executed.checkpoint));
            self.executed_commits.push_back(executed);
            if event_count >= MAX_EVENTS_PER_POLL {
                effects.schedule_poll(effects.now);
                break;
            }
        }
        if self.has_dag_ended() {
            self.queued_commits.clear();
        }
        Ok(())
    }

    fn execute_commit(
        &mut self,
        commit: Commit,
        effects: &mut Effects,
    ) -> Result<ExecutedCommit, StoreError> {
        let first_state = self.executor.get_control_state().clone();
        let mut entries = Vec::with_capacity(count_events(&commit) + 1);
        let mut leaf_hashes = Vec::with_capacity(entries.capacity());
        let events: Vec<_> = commit.batches.iter().flat_map(|batch| &batch.events).collect();
        for chunk in events.chunks(PREFETCHED_EVENT_COUNT) {
            Event::prefetch_headers(chunk.iter().copied());
            self.executor.prefetch_ids(chunk);
            let authors: Vec<_> = chunk.iter().map(|event| event.get_header().account).collect();
            for (event, author_day) in chunk.iter().zip(self.store.get_registration_days(&authors))
            {
                if self.has_dag_ended() {
                    break;
                }
                let get_registration_day =
                    |account: &_| match *account == event.get_header().account {
                        true => Ok(author_day),
                        false => Ok(self.store.get_registration_days(&[*account])[0]),
                    };
                let outcome = self.executor.execute_event(event, &get_registration_day)?;
                match outcome {
                    EventOutcome::Appended(entry) => entries.push(entry),
                    EventOutcome::Duplicate => effects.counters.duplicate_event_count += 1,
                    EventOutcome::Expired => effects.counters.expired_event_count += 1,
                }
            }
            leaf_hashes.extend(Entry::compute_leaf_hashes(&entries[leaf_hashes.len()..]));
        }
        effects.counters.executed_event_count += entries.len() as u64;
        // D4: the first valid certificate of the current day ends it, after the commit's events.
        let (verifier, configuration) = (&*self.context.verifier, first_state.get_configuration());
        let day_certificate = commit.day_certificates.into_iter().find(|certificate| {
            !self.has_dag_ended()
                && certificate.day == self.executor.get_day()
                && configuration
                    .verify_quorum(verifier, &certificate.to_statement(), &certificate.quorum)
                    .is_ok()
        });
        if let Some(certificate) = day_certificate {
            entries.push(self.executor.end_day(DayEnd { certificate, coin: commit.coin }));
        }
        leaf_hashes.extend(entries[leaf_hashes.len()..].iter().map(Entry::compute_leaf_hash));
        self.frontier.extend(&leaf_hashes);
        let control_state = self.executor.get_control_state().clone();
        let (gc_round, resume_state) = if self.has_dag_ended() {
            if control_state.get_configuration().committee_digest != configuration.committee_digest
            {
                effects.send_report(LedgerReport::KeysRetiring);
            }
            // The next DAG starts empty.
            let control = control_state.get_first_summary(self.executor.get_log_size());
            (Round(0), ResumeState { control, ..ResumeState::default() })
        } else {
            (
                commit.gc_round,
                ResumeState { control: control_state.get_summary(), ..commit.resume_state },
            )
        };
        let checkpoint = Checkpoint {
            commit_index: commit.index,
            gc_round,
            log_size: self.executor.get_log_size(),
            log_root: self.frontier.compute_root(),
            day: self.executor.get_day(),
            committee_digest: first_state.get_configuration().committee_digest,
            resume_digest: resume_state.compute_digest(),
        };
        let own_vertex_created_at = commit.own_vertex_created_at;
        Ok(ExecutedCommit {
            checkpoint,
            resume_state,
            control_state,
            entries,
            leaf_hashes,
            own_vertex_created_at,
        })
    }

    /// Appends the executed commits up to a verified `certificate`. Does nothing unless its
    /// commit is executed and not stored yet.
    pub fn certify(&mut self, certificate: &CommitCertificate) -> Result<(), HaltReason> {
        let Checkpoint { commit_index, log_size, .. } = certificate.checkpoint;
        if commit_index > self.head.commit_index && log_size < self.head.log_size {
            return Err(self.build_fork_halt(certificate));
        }
        if commit_index <= self.head.commit_index
            || commit_index > self.get_executed_index()
            || self.pending_base.is_some()
        {
            return Ok(());
        }
        let commit_count = (commit_index.0 - self.head.commit_index.0) as usize;
        let last_commit = &self.executed_commits[commit_count - 1];
        if last_commit.checkpoint != certificate.checkpoint {
            return Err(HaltReason::CheckpointMismatch(commit_index));
        }
        let resume_state = last_commit.resume_state.clone();
        let control_state = last_commit.control_state.clone();
        let state = CertifiedState { certificate: certificate.clone(), resume_state };
        let mut block = CertifiedBlock { entries: Vec::new(), leaf_hashes: Vec::new(), state };
        let mut own_vertex_created_at = None;
        for mut commit in self.executed_commits.drain(..commit_count) {
            if block.entries.is_empty() {
                (block.entries, block.leaf_hashes) = (commit.entries, commit.leaf_hashes);
            } else {
                block.entries.append(&mut commit.entries);
                block.leaf_hashes.append(&mut commit.leaf_hashes);
            }
            own_vertex_created_at = own_vertex_created_at.max(commit.own_vertex_created_at);
        }
        self.control.apply_block(&block, Some(control_state))?;
        Ok(self.append_block(block, own_vertex_created_at)?)
    }

    /// Returns the halt for a verified `certificate` whose commit index and log size are on
    /// different sides of the head.
    pub fn build_fork_halt(&self, certificate: &CommitCertificate) -> HaltReason {
        let Checkpoint { commit_index, log_size, .. } = certificate.checkpoint;
        let position = log_size.min(self.head.log_size) + 1;
        (self.store.get_head())
            .map(|head| ForkProof::Order([head.certificate, certificate.clone()]))
            .and_then(|proof| HaltReason::from_fork_proof(proof, self.get_epoch()))
            .unwrap_or(HaltReason::Fork { commit_index, position, proof: None })
    }

    /// Returns whether [`Self::stop_execution`] has not been called.
    pub fn is_executing(&self) -> bool {
        self.is_executing
    }

    /// Drops the commits without a certificate. No commit may be enqueued afterwards.
    pub fn stop_execution(&mut self) {
        (self.is_executing, self.pending_base) = (false, None);
        self.queued_commits.clear();
        self.executed_commits.clear();
        self.unread_range.last = Position(0);
    }

    /// Returns whether `state`, which only retired keys vouch for, agrees with all that can be checked
    /// once `entries` are appended up to it. A block that ends with it then causes no halt (M10).
    pub fn is_plausible_state<'a>(
        &self,
        chain: &rampart_types::ConfigurationChain,
        state: &CertifiedState,
        entries: impl Iterator<Item = &'a Entry>,
    ) -> bool {
        let LogHead { commit_index, log_size, day, .. } = state.into();
        let (start_size, control_state) = match &self.pending_base {
            Some(base) => (base.get_log_size(), Some(&base.control_state)),
            None => (self.head.log_size, self.control.get_state()),
        };
        let Some(mut control_state) = control_state.cloned() else { return false };
        let mut expected_day = self.head.day;
        let entries = entries.skip_while(|it| it.position <= start_size);
        for entry in entries.take_while(|it| it.position <= log_size) {
            control_state.apply_entry(entry);
            expected_day = entry.day + u32::from(entry.get_event().is_none());
        }
        let handover = chain.find_last_handover().map(|it| it.certificate.checkpoint);
        commit_index > self.get_executed_index()
            && handover.is_some_and(|it| commit_index < it.commit_index)
            && log_size >= self.executor.get_log_size().max(start_size)
            && day == expected_day
            // A later version may interpret the entries differently, which the append reports.
            && (control_state.is_certified_by(state) || !control_state.is_version_supported())
    }

    /// Appends a verified block of catch-up, which may start below the stored head.
    pub fn append_downloaded(&mut self, mut block: CertifiedBlock) -> Result<(), HaltReason> {
        let new_head = LogHead::from(&block.state);
        if self.pending_base.is_some() {
            let base = self.pending_base.take_if(|base| base.get_log_size() < new_head.log_size);
            let Some(base) = base else { return Ok(()) };
            // Executed commits can overtake a snapshot, and consensus delivers none of them again.
            if new_head.commit_index > self.get_executed_index() {
                return self.install_base(*base, block);
            }
        }
        if new_head.commit_index <= self.get_executed_index() {
            return self.certify(&block.state.certificate);
        }
        let stored_count = block.entries.partition_point(|e| e.position <= self.head.log_size);
        block.entries.drain(..stored_count);
        block.leaf_hashes.drain(..stored_count);
        let executed_hashes = self.executed_commits.iter().flat_map(|commit| &commit.leaf_hashes);
        for (index, leaf_hash) in executed_hashes.enumerate() {
            if block.leaf_hashes.get(index) != Some(leaf_hash) {
                return Err(HaltReason::EntryMismatch(self.head.log_size + 1 + index as u64));
            }
        }
        self.control.apply_block(&block, None)?;
        self.admit_entries(&mut block.entries)?;
        if !self.is_executing {
            return Ok(self.append_block(block, None)?);
        }
        self.executed_commits.clear();
        self.executor.advance_to(new_head.log_size, new_head.day);
        if self.expires_during_download(new_head.log_size) {
            self.unread_range.last = new_head.log_size;
        } else {
            self.executor.record_certified(&block.entries);
        }
        self.append_block(block, None)?;
        self.frontier = self.read_stored_frontier()?;
        Ok(())
    }

    /// Appends the intact blocks that followed a damaged one, once the log has reached them (R1).
    pub fn reattach_blocks(&mut self) -> Result<(), HaltReason> {
        while self.pending_base.is_none()
            && self.unsynced_blocks.len() < MAX_CHUNKS_PER_SYNC
            && let Some(block) = self.store.read_detached_block()?
        {
            self.append_downloaded(block)?;
        }
        self.is_reattaching = self.unsynced_blocks.len() >= MAX_CHUNKS_PER_SYNC;
        Ok(())
    }

    fn append_block(
        &mut self,
        block: CertifiedBlock,
        own_vertex_created_at: Option<Timestamp>,
    ) -> Result<(), StoreError> {
        if let Some(control_state) = self.control.get_state() {
            store_final_state(&mut *self.store, control_state, &block.state)?;
        }
        // No client may see an approval and then get the body.
        self.update_stored_policy()?;
        self.store.append(&block)?;
        self.head = LogHead::from(&block.state);
        self.executor.remove_stored_registrations(self.head.log_size);
        if !self.expires_during_download(self.head.log_size) {
            let spans = self.span_collectors[0].add_entries(self.spans, &block.entries);
            self.unstored_spans.extend(spans);
        }
        let (block, control_state) = (Arc::new(block), self.control.get_state().cloned());
        self.unsynced_blocks.push(ServedBlock { block, own_vertex_created_at, control_state });
        Ok(())
    }

    /// Returns whether appended blocks wait for the start of their fsync.
    pub fn has_unsynced_blocks(&self) -> bool {
        !self.unsynced_blocks.is_empty()
    }

    /// Starts the fsync of the appended blocks, unless one is outstanding.
    pub fn start_sync(&mut self, effects: &mut Effects) {
        if self.has_unsynced_blocks() && self.syncing_blocks.is_empty() {
            self.syncing_blocks = std::mem::take(&mut self.unsynced_blocks);
            self.syncing_control_state = self.control.get_state().cloned();
            effects.start_job(Work::Sync(self.store.start_sync()));
        }
    }

    /// Reports the configuration of a durable log whose control state has been restored.
    pub fn report_restored_configuration(
        &mut self,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        if !self.has_unsynced_blocks()
            && self.syncing_blocks.is_empty()
            && let Some(state) = self.control.get_state()
            && state.get_configuration().number > self.reported_number
            && let Some(head) = self.store.get_head()
        {
            self.report_configuration(&head, &state.clone(), effects)?;
        }
        Ok(())
    }

    /// Tells consensus of a new configuration after the durable `head`, if this release can run it (M12).
    fn report_configuration(
        &mut self,
        head: &CertifiedState,
        control_state: &ControlState,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        let configuration = control_state.get_configuration();
        if !control_state.is_version_supported() {
            return Err(HaltReason::UpgradeRequired(configuration.protocol_version));
        }
        if std::mem::replace(&mut self.reported_number, configuration.number) < configuration.number
        {
            let (head, configuration) = (Box::new(head.clone()), Arc::new(configuration.clone()));
            effects.send_report(LedgerReport::Configuration { head, configuration });
        }
        Ok(())
    }

    /// Announces the blocks that the outstanding fsync has made durable (L7).
    pub fn complete_sync(&mut self, effects: &mut Effects) -> Result<(), HaltReason> {
        self.store.complete_sync()?;
        let last = self.syncing_blocks.last().expect("an fsync covers at least one block");
        LogHead { day: self.served_day, log_size: self.served_size, .. } =
            (&last.block.state).into();
        let head = Box::new(last.block.state.clone());
        if let Some(control_state) = self.syncing_control_state.take() {
            self.report_configuration(&head, &control_state, effects)?;
        }
        effects.send_report(LedgerReport::Certified(head));
        effects.outputs.extend(self.syncing_blocks.drain(..).map(LedgerOutput::Served));
        Ok(())
    }
}

/// Turns [`StoreError::Corrupt`] into `None`. The store has recorded the range for repair.
pub(super) fn ignore_corruption<T>(result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Corrupt(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Turns any error into `None`, for a read without which this server can continue.
pub(super) fn ignore_read_error<T>(result: Result<T, StoreError>) -> Option<T> {
    result.inspect_err(|error| tracing::debug!(%error, "an optional read has failed")).ok()
}

fn count_events(commit: &Commit) -> usize {
    commit.batches.iter().map(|batch| batch.events.len()).sum()
}

fn read_frontier(
    store: &dyn LedgerStore,
    log_size: Position,
) -> Result<MerkleFrontier, StoreError> {
    MerkleFrontier::new(log_size.0, store.read_frontier()?)
        .map_err(|error| StoreError::Io(format!("invalid stored frontier: {error}")))
}
