//! Drives the two machines of a server, as the real runtime does.

use super::checker::Violation;
use super::keyring::SimulatedKeyring;
use super::model_crypto::take_failed_check_count;
use super::network::{draw_exponential, draw_uniform};
use super::processor::{Processor, Work};
use super::read_limits::ReadLimits;
use super::server::{Clock, MachineKind, MachineThread, Process, ProcessView};
use super::simulation::WorkerJob;
use super::simulation::{Action, Task};
use super::{CrashKind, NetworkModel, PlantedBug, Simulation};
use crate::byzantine::{LiarPlan, LyingConsensus, LyingLedger};
use rampart_core::consensus::{
    ConfigurationSwitch, Consensus, ConsensusInput, ConsensusMachine, ConsensusOutput,
    ConsensusSetup, ConsensusStatus, VerificationJob,
};
use rampart_core::ledger::{
    AccountRules, HaltReason, JobKind, Ledger, LedgerConfig, LedgerInput, LedgerJob, LedgerOutput,
    LedgerStore, ServedBlock,
};
use rampart_core::link::UplinkScheduler;
use rampart_core::protocol::{Exclusion, LedgerReport, LedgerRequest, PendingWrite, WalRecord};
use rampart_core::{Context, ShareCheck, Timestamp};
use rampart_storage::{AccountFile, OpenError, Storage, open_storage};
use rampart_types::{Digest, Parameters, ServerIndex, ServerSet};
use rand::RngExt;
use std::{convert::Infallible, fmt::Display, sync::Arc, time::Duration};

/// The time that a poll takes, so that a machine with sliced work lets the clock advance.
const POLL_DURATION: Duration = Duration::from_micros(20);
/// Consecutive polls without input, output or a future deadline that count as a busy loop.
const MAX_IDLE_POLL_COUNT: u32 = 2000;
/// The wait for absent servers before a server's first round. The default, which
/// restarts have, would outlast the faults of a short scenario with a silent liar.
const FOUNDING_GRACE_PERIOD: Duration = Duration::from_secs(2);

impl Simulation {
    /// Starts a server's process, unless it runs already or a fault keeps it down.
    pub fn start_server(&mut self, server: ServerIndex) -> Result<(), Violation> {
        let state = &self.servers[server.as_usize()];
        if state.process.is_some() || state.outage_count > 0 {
            return Ok(());
        }
        let process = self.open_storage_with_read_errors(server).map_err(|error| error.to_string());
        // A crash has interrupted `finish`, which the operator must repeat.
        if process
            .as_ref()
            .is_ok_and(|it| self.find_stored_epoch(server, it) > self.get_linked_epoch(server))
        {
            return Ok(());
        }
        let process = match process.and_then(|storage| self.create_process(server, storage)) {
            Ok(process) => process,
            Err(error) => return self.handle_storage_error(server, error),
        };
        let now = self.get_time();
        tracing::debug!(time = ?now, %server, served = ?process.view.served, "start");
        self.checker.observe_start(now, server, process.view.served, &process.log_reader)?;
        let state = &mut self.servers[server.as_usize()];
        state.incarnation += 1;
        state.process = Some(process);
        self.wake_machine(server, MachineKind::Consensus);
        self.wake_machine(server, MachineKind::Ledger);
        self.reconnect_links(server);
        Ok(())
    }

    pub fn open_server_storage(&self, server: ServerIndex) -> Result<Storage, OpenError> {
        let disk = Arc::new(self.servers[server.as_usize()].disk.clone());
        let secret = Digest::compute_sha256(&[&self.keys.federation.id.0, &server.0.to_le_bytes()]);
        let accounts = AccountFile::default();
        let config = self.scenario.storage_config;
        let mut federation = super::log_faults::scale_segments(&self.keys.federation, &config);
        federation.epoch = self.get_epoch_state(server).epoch;
        open_storage(disk, &federation, accounts, &secret.0, server.0.into(), config)
    }

    fn find_stored_epoch(&self, server: ServerIndex, storage: &Storage) -> rampart_types::Epoch {
        match self.get_epoch_state(server).followed_epoch {
            Some(_) => storage.get_log_epoch(),
            None => storage.get_epoch(),
        }
    }

    pub(super) fn create_keyring(&self, server: ServerIndex) -> Arc<SimulatedKeyring> {
        Arc::new(SimulatedKeyring {
            keys: self.keys.clone(),
            server,
            own_events: self.checker.own_events.clone(),
            // The candidates of random control events have no servers, so their changes must abort.
            corrupt_dealing_bytes: self
                .scenario
                .member_changes
                .as_ref()
                .map_or(usize::MAX, |it| it.count_corrupt_bytes(server)),
        })
    }

    fn create_process(&mut self, server: ServerIndex, storage: Storage) -> Result<Process, String> {
        let Storage { wal, mut wal_contents, log_store, log_reader, maintenance } = storage;
        if self.get_epoch_state(server).followed_epoch.is_some() {
            wal_contents = Default::default();
        }
        let (scenario, state) = (&self.scenario, &self.servers[server.as_usize()]);
        let mut clock = Clock {
            started_at: self.get_time(),
            origin: draw_uniform(&mut self.random, Duration::from_secs(100)),
            rate: state.hardware.clock_rate,
        };
        let mut parameters = scenario.parameters.clone();
        match scenario.planted_bug {
            Some(PlantedBug::ShortenDays) => clock.rate *= 10.0,
            Some(PlantedBug::IgnoreAccountRules) => {
                parameters = Parameters { post_min_age: 0, moderation_min_age: 0, ..parameters };
            }
            _ => {}
        }
        let behaviours = scenario.liars.get(&server).cloned();
        let (liars, seed, onset_round) =
            (scenario.get_liar_set(), scenario.seed, scenario.onset_round);
        let keys = self.keys.clone();
        let add_plan = move |mut context: Context| {
            let plan = behaviours.as_ref().filter(|_| context.is_member()).map(|behaviours| {
                let members = keys.get_members(context.federation.configuration.number);
                let liars = liars.iter().filter_map(|liar| members.find_member(liar)).collect();
                LiarPlan::new(behaviours, liars, &context, seed).with_onset_round(onset_round)
            });
            if let Some(plan) = &plan {
                context.signer = plan.wrap_signer(context.signer);
            }
            (context, plan)
        };
        let (context, plan) = add_plan(state.context.clone());
        let own_config = scenario.server_configs.get(&server);
        let (head, config) =
            (log_store.get_head(), own_config.unwrap_or(&scenario.consensus_config));
        let served = head.as_ref().map(|head| head.certificate.checkpoint);
        let (consensus_seed, ledger_seed) = self.random.random();
        let now = clock.origin;
        let mut consensus_config = config.clone();
        if !wal_contents.records.iter().any(|it| matches!(it, WalRecord::Vertex { .. })) {
            consensus_config.recovery_grace_period = FOUNDING_GRACE_PERIOD;
        }
        let (keys, first_plan) = (self.keys.clone(), plan.clone());
        let create_machine = move |setup: ConsensusSetup, now| -> ConsensusMachine {
            let ConsensusSetup { context, config, wal, head, .. } = setup;
            let (context, plan) = match context.federation.configuration.number.0 {
                0 => (context, first_plan.clone()),
                _ => add_plan(context),
            };
            let consensus =
                Consensus::new(context.clone(), config.clone(), wal, head, consensus_seed, now);
            let Some(plan) = plan else { return Box::new(consensus) };
            Box::new(LyingConsensus::new(
                plan,
                context,
                &config,
                consensus,
                keys.create_event_signer(),
            ))
        };
        let setup = ConsensusSetup {
            context: context.clone(),
            config: consensus_config,
            wal: wal_contents,
            head,
            is_disk_copy: false,
        };
        let consensus = ConfigurationSwitch::new(setup, Box::new(create_machine), now);
        let consensus = MachineThread::new(Box::new(consensus));
        let ledger = Ledger::new(
            context.clone(),
            LedgerConfig {
                keyring: Some(self.create_keyring(server)),
                known_transitions: if scenario.member_changes.is_some() {
                    state.home_chain.clone()
                } else {
                    Vec::new()
                },
                reserved_peers: self.keys.member_ids[scenario.get_founder_count()..].into(),
                ..scenario.ledger_config.clone()
            },
            match &self.shared_data {
                Some(shared_data) => shared_data.wrap_store(log_store),
                None => Box::new(log_store),
            },
            Box::new(AccountRules::new(&parameters)),
            ledger_seed,
            now,
        );
        let ledger = Box::new(ledger.map_err(|error| error.to_string())?);
        let ledger = match plan {
            None => MachineThread::new(ledger),
            Some(plan) => MachineThread::new(Box::new(LyingLedger::new(plan, ledger))),
        };
        let upload_bytes_per_second = match scenario.network {
            NetworkModel::Random { .. } => {
                own_config.map_or(u64::MAX, |it| it.upload_bytes_per_second)
            }
            NetworkModel::WideArea { ref link_rates, .. } => link_rates[server.as_usize()],
        };
        Ok(Process {
            uplink: UplinkScheduler::new(
                scenario.committee,
                server,
                upload_bytes_per_second,
                config.round_interval,
            ),
            uplink_poll_at: None,
            read_limits: matches!(scenario.network, NetworkModel::WideArea { .. })
                .then(|| ReadLimits::new(&self.keys.federation, config)),
            processor: Processor::new(state.hardware.cpu_cost_factor),
            clock,
            consensus,
            ledger,
            wal,
            log_reader,
            maintenance,
            connected_peers: ServerSet::EMPTY,
            has_outstanding_write: false,
            outstanding_job_count: 0,
            has_met_full_disk: false,
            suspended_actions: Vec::new(),
            view: ProcessView { served, ..ProcessView::default() },
        })
    }

    /// Schedules a poll of a machine that has a new input.
    pub(super) fn wake_machine(&mut self, server: ServerIndex, kind: MachineKind) {
        let now = self.get_time().max(self.get_process(server).processor.get_busy_until());
        let max_delay = self.servers[server.as_usize()].hardware.max_poll_delay;
        let schedule = self.get_process(server).get_schedule(kind);
        let earliest = now.max(schedule.busy_until);
        if schedule.poll_at.is_none_or(|poll_at| poll_at > earliest + max_delay) {
            let delay = draw_uniform(&mut self.random, max_delay);
            self.schedule_poll(server, kind, earliest + delay);
        }
    }

    /// Charges CPU time, for which later polls wait.
    pub(super) fn add_work(&mut self, server: ServerIndex, work: Work) {
        let now = self.get_time();
        self.get_process(server).processor.add_work(now, work);
    }

    pub(super) fn push_consensus_input(&mut self, server: ServerIndex, input: ConsensusInput) {
        self.get_process(server).consensus.inbox.push(input);
        self.wake_machine(server, MachineKind::Consensus);
    }

    pub(super) fn push_ledger_input(&mut self, server: ServerIndex, input: LedgerInput) {
        self.get_process(server).ledger.inbox.push(input);
        self.wake_machine(server, MachineKind::Ledger);
    }

    pub(super) fn run_task(&mut self, server: ServerIndex, task: Task) -> Result<(), Violation> {
        let now = self.get_time();
        let _span = tracing::debug_span!("server", index = server.0, time = ?now).entered();
        match task {
            Task::Poll(kind) => {
                let schedule = self.get_process(server).get_schedule(kind);
                if schedule.idle_poll_count > MAX_IDLE_POLL_COUNT {
                    return Err(Violation::BusyLoop { server, machine: format!("{kind:?}") });
                }
                match kind {
                    _ if schedule.poll_at.is_none_or(|poll_at| poll_at > now) => {}
                    MachineKind::Consensus => self.poll_consensus(server)?,
                    MachineKind::Ledger => self.poll_ledger(server)?,
                }
            }
            Task::PollUplink => {
                if self.get_process(server).uplink_poll_at.take_if(|time| *time <= now).is_some() {
                    self.poll_uplink(server);
                }
            }
            Task::RetryReads => self.retry_reads(server),
            Task::Write(pending) => {
                let has_wal = !self.scenario.shares_data;
                let initial_sync_time = self.compute_sync_time(server);
                let wal = &mut self.get_process(server).wal;
                match pending.complete(|write| if has_wal { wal.write(write) } else { Ok(()) }) {
                    Ok(envelopes) => {
                        let sync_time = self.compute_sync_time(server) - initial_sync_time;
                        let time = now + sync_time + self.draw_operation_duration(server);
                        self.schedule_task(server, time, Task::Release(envelopes));
                    }
                    Err(error) => self.handle_storage_error(server, error)?,
                }
            }
            Task::WriteAhead => {
                if let Err(error) = self.get_process(server).wal.write_appended_records() {
                    self.handle_storage_error(server, error)?;
                }
            }
            Task::Release(envelopes) => {
                self.get_process(server).has_outstanding_write = false;
                self.send_envelopes(server, envelopes)?;
                self.push_consensus_input(server, ConsensusInput::WriteCompleted);
            }
            Task::Verify { job, idle_duration } => {
                self.run_verification(server, job, idle_duration)
            }
            Task::RunLedgerJob(job) => {
                let initial_sync_time = self.compute_sync_time(server);
                let result = job.run(self.get_context(server));
                // Some jobs, such as pruning, report a failed write only through the next one.
                let has_failed = result.is_failed_write()
                    || self.get_process(server).log_reader.has_failed_write();
                if has_failed && self.servers[server.as_usize()].is_disk_full {
                    self.get_process(server).has_met_full_disk = true;
                }
                let task = Task::CompleteLedgerJob(Box::new(result));
                match self.compute_sync_time(server) - initial_sync_time {
                    Duration::ZERO => self.run_task(server, task)?,
                    sync_time => self.schedule_task(server, now + sync_time, task),
                }
            }
            Task::CompleteLedgerJob(result) => {
                self.get_process(server).outstanding_job_count -= 1;
                self.push_ledger_input(server, LedgerInput::JobCompleted(*result));
            }
            Task::Maintain => match self.get_process(server).maintenance.run_step() {
                Ok(true) => self.schedule_operation(server, Task::Maintain),
                Ok(false) => {}
                Err(error) => self.handle_storage_error(server, error)?,
            },
        }
        Ok(())
    }

    fn start_verification(&mut self, server: ServerIndex, job: VerificationJob) {
        let (now, hardware) = (self.get_time(), self.servers[server.as_usize()].hardware);
        let duration = hardware.verification_byte_duration * job.get_byte_count() as u32;
        let process = self.get_process(server);
        process.outstanding_job_count += 1;
        let idle_duration = process.processor.start_verification(now, duration);
        let time = now + duration + self.draw_operation_duration(server);
        let job = WorkerJob::Payloads(job);
        self.schedule_task(server, time, Task::Verify { job, idle_duration });
    }

    fn start_share_check(&mut self, server: ServerIndex, check: Box<ShareCheck>) {
        let (now, process) = (self.get_time(), self.get_process(server));
        process.outstanding_job_count += 1;
        let idle_duration = process.processor.start_share_check(now, check.get_share_count());
        let job = WorkerJob::Shares(check);
        self.schedule_operation(server, Task::Verify { job, idle_duration });
    }

    fn run_verification(&mut self, server: ServerIndex, job: WorkerJob, idle_duration: Duration) {
        let now = self.get_time();
        let process = self.get_process(server);
        let remaining = idle_duration.saturating_sub(process.processor.compute_idle_duration(now));
        if !remaining.is_zero() {
            let time = process.processor.get_busy_until().max(now) + remaining;
            return self.schedule_task(server, time, Task::Verify { job, idle_duration });
        }
        process.outstanding_job_count -= 1;
        let context = &self.servers[server.as_usize()].context;
        let input = match (job, &mut self.shared_data) {
            (WorkerJob::Payloads(job), Some(shared_data)) => {
                ConsensusInput::Verified(shared_data.run_verification(job, context))
            }
            (WorkerJob::Payloads(job), None) => ConsensusInput::Verified(job.run(context)),
            (WorkerJob::Shares(check), _) => ConsensusInput::SharesChecked(check.run().into()),
        };
        self.push_consensus_input(server, input);
    }

    fn poll_consensus(&mut self, server: ServerIndex) -> Result<(), Violation> {
        let now = self.get_time();
        let vertex_duration = self.servers[server.as_usize()].vertex_duration;
        let process = self.get_process(server);
        take_failed_check_count();
        let (outputs, deadline) = process.poll_consensus(now, vertex_duration);
        let deadline = process.clock.to_simulated_time(deadline);
        self.add_work(server, Work::Poll);
        self.add_work(server, Work::Pairings { check_count: take_failed_check_count() });
        self.schedule_poll(server, MachineKind::Consensus, deadline.max(now) + POLL_DURATION);
        for output in outputs {
            match output {
                ConsensusOutput::Send(envelope) => self.queue_envelope(server, envelope)?,
                ConsensusOutput::Write(pending) => self.start_write(server, pending)?,
                ConsensusOutput::WriteAhead(_) if self.scenario.shares_data => {}
                ConsensusOutput::WriteAhead(records) => {
                    self.get_process(server).wal.append_records(records);
                    self.schedule_operation(server, Task::WriteAhead);
                }
                ConsensusOutput::Verify(job) => self.start_verification(server, job),
                ConsensusOutput::CheckShares(check) => self.start_share_check(server, check),
                ConsensusOutput::Ledger(request) => {
                    tracing::trace!(?request);
                    if let LedgerRequest::CatchUp(certificate) = &request {
                        let view = &mut self.get_process(server).view;
                        view.catch_up_index = Some(certificate.checkpoint.commit_index);
                    }
                    if let LedgerRequest::Execute(commit) = &request {
                        let entry_count =
                            commit.batches.iter().map(|batch| batch.events.len()).sum();
                        self.add_work(server, Work::Entries { entry_count });
                    }
                    self.push_ledger_input(server, LedgerInput::Request(request));
                }
                ConsensusOutput::Status(status) => self.record_status(server, *status)?,
            }
        }
        self.complete_answers(server, MachineKind::Consensus);
        Ok(())
    }

    fn record_status(
        &mut self,
        server: ServerIndex,
        status: ConsensusStatus,
    ) -> Result<(), Violation> {
        let get_author = |exclusion: &Exclusion| {
            self.keys.get_members(status.configuration_number).get_peer(exclusion.author)
        };
        let excluded_peers = status.exclusions.iter().map(get_author).collect();
        self.checker.observe_bans(server, status.banned_peers | excluded_peers)?;
        if status.configuration_number
            != self.get_process(server).view.consensus.configuration_number
        {
            self.resubmit_pending_events(server);
        }
        let now = self.get_time();
        let Process { view, uplink, read_limits, .. } = self.get_process(server);
        uplink.set_cpu_state(status.cpu_state);
        read_limits.iter_mut().for_each(|it| it.limiter.set_cpu_state(status.cpu_state, now));
        view.has_recovered_disk |= status.is_recovering;
        view.max_pending_vertex_count =
            view.max_pending_vertex_count.max(status.pending_vertex_count);
        let banned_peers = status.banned_peers;
        if std::mem::replace(&mut view.consensus, status).banned_peers != banned_peers {
            self.update_links(server);
        }
        if let Some(process) = &self.servers[server.as_usize()].process {
            self.checker.observe_queues(server, process)?;
        }
        Ok(())
    }

    /// Ends the turns of the requests that a poll has answered, and sends the poll's messages.
    fn complete_answers(&mut self, server: ServerIndex, kind: MachineKind) {
        let process = self.get_process(server);
        for peer in std::mem::take(&mut process.get_schedule(kind).answered_peers) {
            process.uplink.complete_answer(peer);
        }
        self.poll_uplink(server);
    }

    fn start_write(
        &mut self,
        server: ServerIndex,
        mut pending: PendingWrite,
    ) -> Result<(), Violation> {
        if std::mem::replace(&mut self.get_process(server).has_outstanding_write, true) {
            return Err(Violation::Unbounded { server, queue: "group commits", size: 2, limit: 1 });
        }
        if self.scenario.planted_bug == Some(PlantedBug::SendBeforeFsync) {
            let mut records = Default::default();
            let Ok(envelopes) = pending.complete(|write| {
                records = write.clone();
                Ok::<_, Infallible>(())
            });
            self.send_envelopes(server, envelopes)?;
            pending = PendingWrite::new(records, Vec::new());
        }
        self.add_work(server, Work::GroupCommit);
        self.schedule_operation(server, Task::Write(Box::new(pending)));
        Ok(())
    }

    fn poll_ledger(&mut self, server: ServerIndex) -> Result<(), Violation> {
        let now = self.get_time();
        let disk = self.servers[server.as_usize()].disk.clone();
        let operation_count = disk.get_operation_count();
        let initial_sync_time = self.compute_sync_time(server);
        let has_failed_write = self.get_process(server).ledger.inbox.iter().any(
            |input| matches!(input, LedgerInput::JobCompleted(result) if result.is_failed_write()),
        );
        let (outputs, deadline) = self.run_ledger_step(server);
        let mut poll_at =
            self.get_process(server).clock.to_simulated_time(deadline).max(now) + POLL_DURATION;
        if disk.get_operation_count() != operation_count {
            let sync_time = self.compute_sync_time(server) - initial_sync_time;
            let busy_until = now + sync_time + self.draw_operation_duration(server);
            self.get_process(server).ledger.schedule.busy_until = busy_until;
            poll_at = poll_at.max(busy_until);
            // An enacted order wakes a server's maintenance thread.
            let has_removals = self.get_process(server).log_reader.count_unremoved_targets() > 0;
            if self.random.random_bool(0.2) || has_removals {
                self.schedule_operation(server, Task::Maintain);
            }
        }
        self.schedule_poll(server, MachineKind::Ledger, poll_at);
        for output in outputs {
            match output {
                LedgerOutput::Send(envelope) => self.queue_envelope(server, envelope)?,
                LedgerOutput::Report(report) => {
                    tracing::trace!(?report);
                    if let LedgerReport::Executed(checkpoint) = report {
                        self.get_process(server).view.executed = Some(checkpoint);
                        self.checker.observe_day(now, server, checkpoint.day)?;
                    }
                    self.push_consensus_input(server, ConsensusInput::Ledger(report));
                }
                LedgerOutput::Job(job) => self.start_ledger_job(server, job),
                LedgerOutput::Served(served) => self.serve_block(server, &served)?,
                LedgerOutput::Control(state) => {
                    self.get_process(server).view.control_state = Some(state)
                }
                LedgerOutput::Chain(chain) => {
                    self.servers[server.as_usize()].home_chain =
                        chain.list_transitions_after(Default::default()).into()
                }
                LedgerOutput::Stripe(position, stripe) => {
                    self.get_process(server).view.stripes.insert(position, stripe);
                }
                LedgerOutput::Peers(directory) => {
                    self.get_process(server).view.peers = Some(directory);
                    if self.scenario.member_changes.is_some() {
                        self.update_links(server);
                    }
                }
                LedgerOutput::Status(status) => {
                    self.checker
                        .observe_invalid_replies(server, status.counters.invalid_reply_count)?;
                    self.awaiting_servers.remove(server);
                    if status.shards.is_awaiting_shards {
                        self.awaiting_servers.insert(server);
                    }
                    self.get_process(server).view.ledger = *status;
                }
                LedgerOutput::Halted(HaltReason::Store(error)) => {
                    return self.handle_storage_error(server, error);
                }
                LedgerOutput::Halted(reason) => {
                    return Err(Violation::Halted { server, reason: reason.to_string() });
                }
            }
        }
        if has_failed_write {
            return Err(Violation::IgnoredWriteFailure { server });
        }
        self.complete_answers(server, MachineKind::Ledger);
        Ok(())
    }

    /// Polls the ledger. A run that shares its data models no disk but this step's one operation, so
    /// it completes the write of day records within the step.
    fn run_ledger_step(&mut self, server: ServerIndex) -> (Vec<LedgerOutput>, Timestamp) {
        let now = self.get_time();
        let process = self.get_process(server);
        let (mut outputs, deadline) = process.ledger.poll(process.clock.read(now));
        let is_record_write = |output: &LedgerOutput| matches!(output, LedgerOutput::Job(job) if job.get_kind() == JobKind::DayRecords);
        if self.scenario.shares_data
            && let Some(index) = outputs.iter().position(is_record_write)
            && let LedgerOutput::Job(job) = outputs.remove(index)
        {
            let input = LedgerInput::JobCompleted(job.run(self.get_context(server)));
            self.get_process(server).ledger.inbox.push(input);
            let (later_outputs, deadline) = self.run_ledger_step(server);
            outputs.extend(later_outputs);
            return (outputs, deadline);
        }
        (outputs, deadline)
    }

    fn start_ledger_job(&mut self, server: ServerIndex, job: LedgerJob) {
        let mut duration = self.draw_operation_duration(server);
        if job.get_kind() == JobKind::Chain {
            let share =
                job.get_iteration_count() as f64 / self.scenario.parameters.day_iterations as f64;
            duration += self.servers[server.as_usize()].hardware.chain_duration.mul_f64(share);
        }
        self.get_process(server).outstanding_job_count += 1;
        self.schedule_task(server, self.get_time() + duration, Task::RunLedgerJob(Box::new(job)));
    }

    fn serve_block(&mut self, server: ServerIndex, served: &ServedBlock) -> Result<(), Violation> {
        let now = self.get_time();
        let is_overstated = self.scenario.planted_bug == Some(PlantedBug::OverstateFreshness);
        let process = self.get_process(server);
        let created_at = served.own_vertex_created_at;
        let fresh_at = created_at.map(|reading| process.clock.to_simulated_time(reading));
        let fresh_at = if is_overstated { Some(now) } else { fresh_at };
        process.view.served = Some(served.block.state.certificate.checkpoint);
        process.view.fresh_at = process.view.fresh_at.max(fresh_at);
        let reader = process.log_reader.clone();
        self.add_work(server, Work::Entries { entry_count: served.block.entries.len() });
        self.checker.observe_block(now, server, &served.block, fresh_at, &reader)
    }

    /// Stops the process if a fault explains `error`.
    fn handle_storage_error(
        &mut self,
        server: ServerIndex,
        error: impl Display,
    ) -> Result<(), Violation> {
        let state = &self.servers[server.as_usize()];
        let is_disk_full =
            state.is_disk_full || state.process.as_ref().is_some_and(|it| it.has_met_full_disk);
        let kind = state.armed_crash.or(is_disk_full.then_some(CrashKind::Kill));
        let kind = kind.ok_or_else(|| Violation::Halted { server, reason: error.to_string() })?;
        self.crash_server(server, kind);
        Ok(())
    }

    pub(super) fn get_process(&mut self, server: ServerIndex) -> &mut Process {
        self.servers[server.as_usize()].process.as_mut().expect("the server is running")
    }

    fn schedule_poll(&mut self, server: ServerIndex, kind: MachineKind, time: Duration) {
        self.get_process(server).get_schedule(kind).poll_at = Some(time);
        self.schedule_task(server, time, Task::Poll(kind));
    }

    fn draw_operation_duration(&mut self, server: ServerIndex) -> Duration {
        let state = &self.servers[server.as_usize()];
        let mean = state.hardware.mean_operation_duration * state.slowdown_factor;
        draw_exponential(&mut self.random, mean)
    }

    /// Returns the sum of `sync_duration` over all fsyncs of the disk of `server`, and of
    /// `write_byte_duration` over its writes.
    fn compute_sync_time(&self, server: ServerIndex) -> Duration {
        let state = &self.servers[server.as_usize()];
        state.hardware.sync_duration * state.disk.get_sync_count() as u32
            + state.hardware.write_byte_duration.mul_f64(state.disk.get_written_bytes() as f64)
    }

    fn schedule_operation(&mut self, server: ServerIndex, task: Task) {
        let time = self.get_time() + self.draw_operation_duration(server);
        self.schedule_task(server, time, task);
    }

    pub(super) fn schedule_task(&mut self, server: ServerIndex, time: Duration, task: Task) {
        let incarnation = self.servers[server.as_usize()].incarnation;
        self.queue.push(time, Action::Run { server, incarnation, task });
    }
}
