//! Routes the ledger's inputs to its components, and polls them in order of urgency.

mod members;

use super::chain::{ChainFetcher, is_skipped_by};
use super::control::read_control_state;
use super::day::{CurrentDay, DayShares, MissingProofs, PastDays, ProgressRecorder, RecordWriter};
use super::effects::Effects;
use super::evidence::EvidenceTracker;
use super::fork_detector::ForkDetector;
use super::head_survey::HeadSurvey;
use super::history::History;
use super::job::WorkResult;
use super::joining::Joining;
use super::log::Log;
use super::membership::Membership;
use super::sealing::{Resealer, Sealer};
use super::sync::{BodyFetcher, CatchUp, EntryReply, Repair, Serving, Sources};
use super::{
    Application, DayProgress, HaltReason, LedgerConfig, LedgerInput, LedgerOutput, LedgerStatus,
    LedgerStore, StoreError,
};
use crate::protocol::{DataRequest, LedgerMessage, LedgerRequest};
use crate::{Context, LinkEvent, Machine, Timestamp};
use rampart_types::day_proof::DayProver;
use rampart_types::{Checkpoint, Committee, Day, ServerIndex, ServerSet};
use std::time::Duration;

/// The longest time between two `Status` outputs. Corruption that the API's readers have found
/// is noticed within the same time.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// Who lacks shards, and whether any of this member's is missing or unchecked.
type ShardState = (super::ShardStatus, bool);

/// The ledger state machine. Blocking calls of its store are its only effects besides outputs.
pub struct Ledger {
    context: Context,
    log: Log,
    current_day: CurrentDay,
    day_shares: DayShares,
    missing_proofs: MissingProofs,
    past_days: PastDays,
    progress_recorder: ProgressRecorder,
    record_writer: RecordWriter,
    sources: Sources,
    catch_up: CatchUp,
    chain: ChainFetcher,
    membership: Membership,
    heads: members::HeadPoller,
    head_survey: HeadSurvey,
    request_timeout: Duration,
    repair: Repair,
    body_fetcher: BodyFetcher,
    fork_detector: ForkDetector,
    evidence: EvidenceTracker,
    serving: Serving,
    sealer: Sealer,
    resealer: Resealer,
    joining: Joining,
    history: History,
    effects: Effects,
    is_halted: bool,
    /// Whether the log was empty at the start, and has neither reached a target nor executed a commit.
    is_first_download: bool,
    download_progress_at: Option<Timestamp>,
    chain_confirmed_at: Option<Timestamp>,
    next_status_at: Timestamp,
    /// The fields of the last status whose change is reported at once.
    reported_state: (Day, Day, bool, bool, Option<Checkpoint>, ShardState),
}

impl Ledger {
    /// Continues the log in `store`. `seed` must be random and secret; it never affects the log.
    pub fn new(
        context: Context,
        config: LedgerConfig,
        mut store: Box<dyn LedgerStore>,
        application: Box<dyn Application>,
        seed: [u8; 32],
        now: Timestamp,
    ) -> Result<Self, StoreError> {
        let federation = &context.federation;
        let [hash_seed, source_seed] =
            [0, 1].map(|index| u64::from_le_bytes(seed.as_chunks().0[index]));
        let chain = ChainFetcher::open(
            context.clone(),
            &mut *store,
            &config.known_transitions,
            config.request_timeout,
        )?;
        let log = Log::open(context.clone(), store, application, hash_seed)?;
        let day = log.get_head().day;
        let mut current_day =
            CurrentDay::new(federation.clone(), config.chain_job_iterations, day, now);
        let member_id = config.keyring.as_ref().map(|keyring| keyring.get_member_id());
        // A founder can also seal without a keyring, which only changes of members need.
        let member_id = member_id.or_else(|| {
            context.is_member().then(|| context.federation.get_member(context.own_index).id)
        });
        let progress_recorder = ProgressRecorder::open(
            &*log.store,
            (context.clone(), member_id),
            &mut current_day,
            now,
        )?;
        let verified_day = progress_recorder.get_stored_verified_day();
        let max_job_count = config.max_verification_job_count;
        let stored_halt = HaltReason::read_record(&*log.store, federation.epoch)?;
        let peers = config.upstream_count.and_then(Committee::new).unwrap_or(federation.committee);
        let mut effects = Effects { now, deadline: now, ..Effects::default() };
        let mut ledger = Self {
            evidence: EvidenceTracker::open(
                context.clone(),
                config.upstream_count.is_some(),
                &log,
                &mut effects,
            )?,
            joining: Joining::new(&context, &config, &log),
            history: History::new(&context, &config, &log, (member_id, source_seed)),
            resealer: Resealer::new(&context, member_id, log.store.get_history_stores()),
            sealer: Sealer::new(&context, member_id, log.store.get_history_stores()),
            is_first_download: log.get_head().log_size.0 == 0,
            log,
            current_day,
            day_shares: DayShares::new(context.clone(), config.request_timeout, day),
            missing_proofs: MissingProofs::new(federation.clone(), &config),
            past_days: PastDays::new(max_job_count, verified_day),
            progress_recorder,
            chain,
            membership: Membership::new(context.clone(), &config, seed),
            heads: Default::default(),
            head_survey: HeadSurvey::new(member_id),
            request_timeout: config.request_timeout,
            record_writer: RecordWriter::default(),
            sources: Sources::new(peers, &config, source_seed),
            repair: Repair::new(context.clone(), &config, source_seed),
            body_fetcher: BodyFetcher::default(),
            fork_detector: ForkDetector::new(context.clone()),
            serving: Serving::new(&config),
            catch_up: CatchUp::new(context.clone(), config),
            effects,
            is_halted: false,
            download_progress_at: None,
            chain_confirmed_at: None,
            next_status_at: now,
            reported_state: Default::default(),
            context,
        };
        ledger.publish_chain();
        ledger.update_peers();
        if let Some(reason) = stored_halt {
            ledger.enter_halt(reason);
        }
        Ok(ledger)
    }

    fn route_input(&mut self, input: LedgerInput) -> Result<(), HaltReason> {
        let (effects, is_forked) = (&mut self.effects, self.fork_detector.is_fork_proven());
        match input {
            LedgerInput::Message { sender, message } => self.route_message(sender, message)?,
            LedgerInput::Link { peer, event } => {
                self.sources.handle_link(peer, event);
                self.history.handle_link(peer, event);
                if event == LinkEvent::Connected && !is_forked {
                    self.day_shares.handle_connection(peer, effects);
                    self.evidence.send_pending(ServerSet::from_iter([peer]), effects);
                }
                self.fork_detector.handle_link(&self.log, peer, event, effects);
            }
            LedgerInput::Request(_) | LedgerInput::Evidence(_) if is_forked => {}
            LedgerInput::Evidence(certificate) => {
                self.evidence.handle_presented_certificate(&mut self.log, *certificate, effects)?;
            }
            LedgerInput::Request(LedgerRequest::Execute(commit)) => {
                self.catch_up.observe_commit(&commit);
                self.log.enqueue_commit(commit)
            }
            // Retired keys have signed it beyond their transition.
            LedgerInput::Request(LedgerRequest::Certify(it) | LedgerRequest::CatchUp(it))
                if self.chain.get_chain().check_committee(&it.checkpoint).is_err()
                    && self.chain.is_ahead_of(&self.log) => {}
            LedgerInput::Request(LedgerRequest::Certify(certificate)) => {
                self.log.certify(&certificate)?;
            }
            LedgerInput::Request(LedgerRequest::FindSaved(events)) => {
                self.log.report_saved(&events, effects)
            }
            LedgerInput::Request(LedgerRequest::SetFollower(is_follower)) => {
                self.catch_up.set_follower(is_follower)
            }
            LedgerInput::Request(LedgerRequest::SetCpuShortage(is_short)) => {
                self.current_day.is_short_of_cpu_time = is_short;
                self.past_days.is_paused = is_short;
            }
            LedgerInput::Request(LedgerRequest::SetChainThrottled(is_throttled)) => {
                self.current_day.is_throttled = is_throttled
            }
            LedgerInput::Request(LedgerRequest::CatchUp(target)) => {
                self.catch_up.raise_target(target, &mut self.sources)
            }
            LedgerInput::Request(LedgerRequest::StartConfiguration(number)) => {
                self.start_dag(number)
            }
            LedgerInput::Request(LedgerRequest::StopDag) => self.membership.dag_number = None,
            LedgerInput::Request(LedgerRequest::Observe(peer, certificate)) => {
                _ = self.observe_certificate(peer, &certificate)?
            }
            // The newest known members have certified it.
            LedgerInput::Transition(transition) if is_skipped_by(&self.log, &transition) => {
                self.route_input(LedgerInput::Evidence(Box::new(transition.certificate)))?
            }
            LedgerInput::Transition(transition) => {
                self.chain.handle_unlinked_transition(&mut self.log, *transition)?;
                self.publish_chain();
            }
            LedgerInput::ReadStripe(position) => self.history.start_read(position, effects.now),
            LedgerInput::CheckChain => self.chain.request_next_transition(&self.sources, effects),
            LedgerInput::CheckHeads => {
                let members = self.sources.get_reachable() & self.sources.members;
                self.head_survey.request_heads(members, effects)
            }
            LedgerInput::JobCompleted(result) => match result.0 {
                WorkResult::Chain(prover) => self.current_day.handle_job_result(prover),
                WorkResult::Recomputation(prover) => {
                    self.missing_proofs.handle_job_result(prover, effects)?
                }
                WorkResult::Segments(result) => self.past_days.handle_job_result(result)?,
                WorkResult::Sync(result) => {
                    result?;
                    self.log.complete_sync(effects)?;
                }
                WorkResult::DayRecords(result) => {
                    result?;
                    self.record_writer.complete_job();
                }
                WorkResult::Joining(result) => {
                    self.joining.handle_result(result, &mut self.sources, effects)?;
                    if self
                        .joining
                        .get_status()
                        .snapshot
                        .is_some_and(|it| it.stored_chunk_count % it.chunk_count == 0)
                    {
                        self.next_status_at = effects.now;
                    }
                }
                WorkResult::History(result) => self.history.handle_result(
                    result,
                    &mut self.joining,
                    &mut self.sources,
                    effects,
                ),
                WorkResult::Sealing(result) => {
                    if self.sealer.handle_result(result, &self.log, effects.now)? {
                        self.next_status_at = effects.now;
                    }
                }
                WorkResult::Resealing(result) => {
                    if self.resealer.handle_result(result, &self.log, effects.now)? {
                        self.next_status_at = effects.now;
                    }
                }
                WorkResult::Coin(result) => {
                    self.membership.handle_result(result, &mut self.record_writer, effects)
                }
                WorkResult::Chunk(result) => {
                    self.catch_up.handle_result(result, &mut self.sources, effects);
                }
            },
        }
        Ok(())
    }

    fn route_message(
        &mut self,
        sender: ServerIndex,
        message: LedgerMessage,
    ) -> Result<(), HaltReason> {
        let is_current = match &message {
            LedgerMessage::LogRoot(certificate) => self.observe_certificate(sender, certificate)?,
            LedgerMessage::Head(state) => {
                let is_current = self.observe_certificate(sender, &state.certificate)?;
                self.complete_head_request(sender);
                // No reply outweighs a verified certificate.
                let target = self.catch_up.get_target().map(|it| it.log_size).unwrap_or_default();
                let log_size = state.certificate.checkpoint.log_size.max(target);
                self.head_survey.record_log_size(sender, log_size);
                is_current
            }
            LedgerMessage::SealingState(state) => {
                self.observe_certificate(sender, &state.certificate)?
            }
            _ => true,
        };
        let (sources, effects) = (&mut self.sources, &mut self.effects);
        if let LedgerMessage::Entries { chunk, .. } | LedgerMessage::OldEntries { chunk, .. } =
            &message
            && (self.catch_up.lacks_epoch_proof(chunk)
                || !self.chain.is_chunk_current(sender, chunk, effects))
            && let Some((request, _)) = message.get_answered_request()
        {
            sources.handle_refusal(request, sender, effects.now);
            return Ok(());
        }
        if let Some((request, byte_count)) = message.get_answered_request()
            // A repair asks several peers for one range, and tracks those requests itself.
            && !matches!(request, DataRequest::UnverifiedEntries(_))
            && !sources.accept_reply(request, sender, byte_count, effects.now)
            // A transition proves itself.
            && !matches!(request, DataRequest::Transition(_))
        {
            return Ok(());
        }
        match &message {
            LedgerMessage::Entries { .. } | LedgerMessage::SnapshotChunk { .. } => {
                self.download_progress_at = Some(effects.now);
            }
            LedgerMessage::Unavailable(request) if *request == self.chain.build_request() => {
                // Reads wait for this status. A peer's repetitions cause no further ones.
                let previous_time = self.chain_confirmed_at.replace(effects.now);
                if previous_time.is_none_or(|time| time + STATUS_INTERVAL <= effects.now) {
                    self.next_status_at = effects.now;
                }
            }
            _ => {}
        }
        let is_forked = self.fork_detector.is_fork_proven();
        if let LedgerMessage::Unavailable(DataRequest::Transition(number)) = message
            && !is_forked
        {
            self.chain.request_previous_transition(sender, number, effects);
        }
        match message {
            LedgerMessage::DayShare { .. }
            | LedgerMessage::Evidence(_)
            | LedgerMessage::PrefixProof(_)
            | LedgerMessage::ForkProof(_)
                if is_forked => {}
            LedgerMessage::LogRoot(_)
            | LedgerMessage::PrefixProof(_)
            | LedgerMessage::ForkProof(_)
                if !self.fork_detector.limiter.admit_message(sender, effects.now) => {}
            LedgerMessage::DayShare { day, share, is_reply_requested } => {
                self.day_shares.handle_share(sender, day, share, is_reply_requested, effects);
            }
            LedgerMessage::Request(DataRequest::Fragments(request)) => {
                self.history.handle_request(sender, request, effects)
            }
            LedgerMessage::Fragments(reply) => self.history.handle_reply(sender, *reply, effects),
            LedgerMessage::ShardReport(report) => self.history.handle_shard_report(sender, report),
            LedgerMessage::Request(request) => {
                self.serving.answer_request(&self.log, sender, request, effects)
            }
            LedgerMessage::Head(_) if !is_current => sources.record_failure(sender),
            LedgerMessage::Head(state) => {
                self.catch_up.handle_head(sender, *state, sources, effects);
            }
            LedgerMessage::Entries { range, chunk } => {
                self.catch_up.handle_chunk(
                    sender,
                    range,
                    (chunk, self.chain.get_chain().clone()),
                    effects,
                );
            }
            LedgerMessage::UnverifiedEntries { range, runs, salvaged_runs } => {
                self.route_entry_reply(&EntryReply { sender, range, runs, salvaged_runs });
            }
            LedgerMessage::SealingState(_) if !is_current => sources.record_history_failure(sender),
            LedgerMessage::SealingState(mut state) => {
                match self.catch_up.verify_state(&mut state) {
                    Ok(()) => self.joining.handle_state(sender, *state, sources),
                    Err(error) => sources.exclude_peer(sender, &error, effects),
                }
            }
            LedgerMessage::Manifest { .. }
            | LedgerMessage::SnapshotChunk { .. }
            | LedgerMessage::StripeTable { .. }
            | LedgerMessage::OldEntries { .. } => self.joining.handle_reply(
                (sender, message),
                (&self.log, self.chain.get_chain()),
                sources,
                effects,
            ),
            LedgerMessage::DayProof { day, proof } => {
                self.missing_proofs.handle_proof(sender, day, &proof.0, sources, effects);
            }
            LedgerMessage::Transition(transition) => self.handle_transition(sender, &transition)?,
            LedgerMessage::Record(payload) => {
                self.membership.handle_record(&self.log, sender, payload, effects)
            }
            LedgerMessage::AddressRequest(ids) => {
                self.membership.handle_address_request(sender, &ids, effects)
            }
            LedgerMessage::Addresses(addresses) => {
                self.membership.handle_addresses(sender, addresses)
            }
            LedgerMessage::Coin { dealings_digest, step } => {
                self.membership.handle_step(sender, dealings_digest, step, effects)
            }
            LedgerMessage::LogRoot(certificate) if is_forked => {
                if is_current {
                    self.catch_up.follow_peer(&self.log, (sender, certificate), sources, effects);
                }
            }
            LedgerMessage::LogRoot(certificate) => {
                if !self.chain.get_chain().has_committee(&certificate.checkpoint.committee_digest) {
                    self.chain.send_handovers(sender, effects);
                }
                self.fork_detector.handle_root(&self.log, sender, *certificate, effects)?;
            }
            LedgerMessage::PrefixProof(proof) => {
                self.fork_detector.handle_prefix_proof(&self.log, sender, *proof)?;
            }
            LedgerMessage::ForkProof(proof) => self.fork_detector.check_fork_proof(*proof)?,
            LedgerMessage::Evidence(certificate) => {
                let stored = (&self.log, &**self.chain.get_chain());
                self.evidence.handle_message(stored, sender, *certificate, effects)?;
            }
            LedgerMessage::Unavailable(request) | LedgerMessage::Refusal(request) => {
                sources.handle_refusal(request, sender, effects.now);
                if let DataRequest::UnverifiedEntries(range) = request {
                    let (runs, salvaged_runs) = Default::default();
                    self.route_entry_reply(&EntryReply { sender, range, runs, salvaged_runs });
                }
            }
        }
        Ok(())
    }

    /// Each of these components ignores a reply that it has not requested.
    fn route_entry_reply(&mut self, reply: &EntryReply) {
        let Self { log, sources, effects, .. } = self;
        self.repair.handle_reply(log, reply, sources, effects);
        self.catch_up.handle_entry_reply(reply, sources, effects);
        self.body_fetcher.handle_reply(reply, sources, effects);
        self.sealer.handle_reply(reply, sources, effects);
        self.history.fetcher.handle_entries(reply, sources, effects);
        self.resealer.handle_reply(reply, sources, effects);
    }

    fn poll_components(&mut self) -> Result<(), HaltReason> {
        let Self { log, record_writer, sources, effects, .. } = self;
        // A day's clock starts only once its first position is durable.
        if log.get_served_day() > self.current_day.get_day() {
            if let Some(proof) = self.current_day.get_prover().and_then(DayProver::get_proof) {
                self.past_days.record_computed_proof(proof);
            }
            self.current_day.start_day(log.get_served_day(), effects.now);
            self.day_shares.start_day(log.get_served_day(), effects);
        }
        // The disk writes the blocks of earlier polls while this one appends.
        log.start_sync(effects);
        self.is_first_download &= log.get_head().log_size.0 == 0
            || (self.catch_up.has_target() && log.executed_commits.is_empty());
        // The first chunks of an empty server are its peers' entries, and no branch of its own.
        if !self.is_first_download {
            self.evidence.pruned.add_replaced_head(log)?;
        }
        self.catch_up.advance_log(log, self.chain.get_chain(), sources, effects)?;
        log.reattach_blocks()?;
        log.start_sync(effects);
        if !self.fork_detector.is_fork_proven() {
            self.evidence.poll(
                log,
                self.fork_detector.get_connected_peers(),
                record_writer,
                effects,
            )?;
            self.evidence.pruned.poll(log, &mut self.history.fetcher)?;
        }
        self.repair.poll(log, (sources, &mut self.history.fetcher), effects)?;
        self.body_fetcher.poll(log, (sources, &mut self.history.fetcher), effects)?;
        sources.members = self.membership.get_directory().get_members().collect_peers();
        self.sealer.fetch_bodies(log, sources, effects);
        log.rebuild_replay_set(effects)?;
        log.control.restore_state(&*log.store, effects)?;
        log.update_stored_policy()?;
        log.control.publish_state(record_writer, effects);
        self.poll_membership()?;
        let Self { log, record_writer, sources, effects, .. } = self;
        log.report_restored_configuration(effects)?;
        log.execute_commits(effects)?;
        log.store_replay_keys()?;

        self.missing_proofs.poll(log, record_writer, sources, effects)?;
        if let Some(state) = log.control.get_state() {
            let find_parameters =
                |day| state.find_day_parameters(self.context.federation.get_parameters(), day);
            self.current_day.parameters = find_parameters(self.current_day.get_day());
            let get_iterations = |day| find_parameters(day).iterations;
            self.past_days.poll(
                &*log.store,
                &self.missing_proofs,
                record_writer,
                get_iterations,
                effects,
            )?;
        }
        // A reply that contradicts this log may be valid on another branch.
        self.fork_detector.send_state(log, sources.take_excluded_peers(), effects);
        if self.fork_detector.is_fork_proven() {
            if let Some(peer) = self.fork_detector.repeat_proof(log, effects) {
                self.chain.send_handovers(peer, effects);
            }
        } else if log.get_served_day() == self.current_day.get_day() {
            self.poll_current_day()?;
        } else {
            effects.schedule_poll(effects.now);
        }
        let storage = self.history.get_status(&self.log);
        self.sealer.poll(
            &self.log,
            (self.history.has_room_for_shard(), &storage),
            &mut self.effects,
        );
        self.record_writer.start_job(&mut *self.log.store, &mut self.effects);
        self.joining.set_blocked_position(self.sealer.get_blocked_position(&self.log));
        let Self { log, joining, history, sources, effects, .. } = self;
        let has_room = history.has_room_for_segment();
        let stripe_entry_count = self.context.federation.get_parameters().stripe_entry_count;
        joining.set_protected_position(
            self.evidence.pruned.get_last_position(stripe_entry_count, &history.fetcher),
        );
        self.resealer.poll(
            (log, self.sealer.get_revision()),
            &mut history.fetcher,
            sources,
            effects,
        );
        let (chain, fetcher) = (self.chain.get_chain(), &mut history.fetcher);
        if joining.poll((log, chain), &mut self.catch_up, (fetcher, has_room), sources, effects)? {
            self.sealer.handle_stored_snapshot(effects.now);
            effects.schedule_poll(effects.now);
        }
        history.poll((log, self.membership.get_directory()), joining, sources, effects);
        if self.joining.needs_next_entries(&self.catch_up) {
            self.catch_up.send_requests(&self.log, &mut self.sources, &mut self.effects)?;
        }
        self.sources.send_requests(&mut self.effects);
        self.report_status();
        Ok(())
    }

    fn poll_current_day(&mut self) -> Result<(), StoreError> {
        if self.log.control.get_state().is_none() {
            // The parameters of the day are unknown.
            return Ok(());
        }
        let (store, writer, effects) =
            (&*self.log.store, &mut self.record_writer, &mut self.effects);
        if let Some(proof_digest) = self.current_day.poll(store, writer, effects)? {
            self.day_shares.sign_and_collect(proof_digest, effects);
        }
        let verified_day = self.past_days.get_verified_day();
        self.progress_recorder.poll(store, writer, &self.current_day, verified_day, effects)
    }

    fn report_status(&mut self) {
        // No entries are requested while a snapshot may replace them.
        let catch_up_target =
            self.catch_up.get_target_size().or(self.catch_up.get_target().map(|it| it.log_size));
        let (_, _, had_target, ..) = self.reported_state;
        if had_target != catch_up_target.is_some() {
            self.download_progress_at = Some(self.effects.now);
        }
        let (directory, reachable) =
            (self.membership.get_directory(), self.sources.get_reachable());
        if self.head_survey.confirm_log(self.log.get_served_size(), directory, reachable) {
            self.next_status_at = self.effects.now;
        }
        let status = LedgerStatus {
            day_progress: DayProgress {
                day: self.current_day.get_day(),
                completed_iterations: self.current_day.get_completed_iterations(),
                counted_duration: self.current_day.get_counted_duration(self.effects.now),
                is_signed: self.day_shares.is_signed(),
                share_count: self.day_shares.get_share_count(),
            },
            verified_day: self.progress_recorder.get_stored_verified_day(),
            catch_up_target,
            download_progress_at: self.download_progress_at,
            chain_confirmed_at: self.chain_confirmed_at,
            head_confirmed_at: self.head_survey.get_confirmed_time(),
            is_rebuilding_replay_set: self.log.is_rebuilding_replay_set(),
            is_share_missing: self
                .log
                .control
                .get_state()
                .is_some_and(|it| self.membership.is_share_missing(it)),
            unreached_checkpoint: self.evidence.get_unreached_checkpoint(&self.record_writer),
            unrepaired_range: self.repair.get_unrepaired_range(),
            sealing: self.resealer.extend_status(self.sealer.get_status().clone()),
            joining: self.joining.get_status(),
            storage: self.history.get_status(&self.log),
            shards: self.history.shard_status,
            counters: self.effects.counters,
        };
        let state = (
            status.day_progress.day,
            status.verified_day,
            status.catch_up_target.is_some(),
            status.is_rebuilding_replay_set,
            status.unreached_checkpoint,
            (
                status.shards,
                status.storage.missing_shard_count + status.storage.unchecked_shard_count > 0,
            ),
        );
        if state != self.reported_state || self.effects.now >= self.next_status_at {
            self.reported_state = state;
            self.next_status_at = self.effects.now + STATUS_INTERVAL;
            self.effects.outputs.push(LedgerOutput::Status(Box::new(status)));
        }
        self.effects.schedule_poll(self.next_status_at);
    }

    fn halt(&mut self, reason: HaltReason) {
        let reason = (reason.get_fork_proof())
            .and_then(|proof| self.chain.prove_fork_by_common_members(&*self.log.store, proof))
            .and_then(|proof| HaltReason::from_fork_proof(proof, self.log.get_epoch()))
            .unwrap_or(reason);
        if self.fork_detector.is_fork_proven() {
            // The stored proof stays, and a peer of the other branch must not end the transfers.
            if !matches!(reason, HaltReason::Store(_)) {
                return self.catch_up.cancel_download();
            }
        } else if let Err(error) =
            reason.write_record(&mut *self.log.store, self.context.federation.epoch)
        {
            tracing::error!(%error, "cannot store the halt; do not restart this server");
        }
        self.enter_halt(reason);
    }

    /// Drops the pending messages and reports, so that no checkpoint or share leaves the server.
    fn enter_halt(&mut self, reason: HaltReason) {
        let proof = reason.get_fork_proof().cloned();
        let outputs = &mut self.effects.outputs;
        outputs.retain(|output| {
            use LedgerOutput::{Chain, Job, Peers, Served};
            proof.is_some() && matches!(output, Job(_) | Served(_) | Chain(_) | Peers(_))
        });
        outputs.insert(0, LedgerOutput::Halted(reason));
        // The stored log is still served, with its parameters and its policy on bodies.
        let read_state = || read_control_state(&self.context.federation, &*self.log.store).ok();
        let control_state = self.log.control.get_state().cloned().or_else(read_state);
        outputs.splice(..0, control_state.map(LedgerOutput::Control));
        let Some(proof) = proof else {
            self.is_halted = true;
            return;
        };
        self.log.stop_execution();
        self.catch_up.cancel_download();
        self.fork_detector.spread_proof(&self.log, proof, &mut self.effects);
    }
}

impl Machine for Ledger {
    type Input = LedgerInput;
    type Output = LedgerOutput;

    fn handle_input(&mut self, now: Timestamp, input: LedgerInput) {
        self.effects.now = now;
        if !self.is_halted
            && let Err(reason) = self.route_input(input)
        {
            self.halt(reason);
        }
    }

    fn poll_outputs(&mut self, now: Timestamp) -> Vec<LedgerOutput> {
        self.effects.now = now;
        self.effects.deadline = now + STATUS_INTERVAL;
        if !self.is_halted
            && let Err(reason) = self.poll_components()
        {
            self.halt(reason);
        }
        std::mem::take(&mut self.effects.outputs)
    }

    fn get_deadline(&self) -> Timestamp {
        self.effects.deadline
    }
}
