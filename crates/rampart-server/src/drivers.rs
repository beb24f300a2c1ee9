//! The loops that carry inputs and outputs between the two machines, the disk and the network.

use crate::ban_delay::BanDelay;
use crate::clock::{CpuWaitMeter, measure_cpu_time};
use crate::encoding_scheduler::EncodingScheduler;
use crate::health::StallDetector;
use crate::home::{ErasureWatcher, PlanCleaner};
use crate::mailbox::Mailbox;
use crate::network::{LinkSettings, Network, QueuedInput};
use crate::pool::{Priority, WorkerPool};
use crate::prover::IdleProver;
use crate::{ConsensusMachine, LedgerMachine, ServerHandle, read_clock};
use anyhow::{Context as _, Result, anyhow};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use rampart_core::consensus::{BusyTime, ConsensusInput, ConsensusOutput, VerificationJob};
use rampart_core::ledger::{HaltReason, JobKind, LedgerInput, LedgerJob, LedgerOutput};
use rampart_core::link::{CpuState, PeerDirectory};
use rampart_core::protocol::{LedgerRequest, PendingWrite, WalRecord};
use rampart_core::{Machine, Timestamp};
use rampart_storage::{LogMaintenance, Wal};
use rampart_types::{Federation, ServerSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{sync::Arc, thread::JoinHandle, time::Duration};

const MAINTENANCE_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const HALTED_ERASURE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The pause after writing ahead, in multiples of that write's duration. A group commit may wait
/// for such a write, so a disk with a slow fsync does fewer of them.
const WRITE_AHEAD_PAUSE_FACTOR: u32 = 2;
/// One for sealing, and the others for the files of a download.
const HISTORY_THREAD_COUNT: usize = 8;

enum WalTask {
    /// A group commit, with the time at which consensus started it.
    Commit(PendingWrite, Timestamp),
    WriteAhead(Vec<WalRecord>),
}

/// The queues and pools that connect a server's threads.
pub(crate) struct Drivers {
    handle: ServerHandle,
    /// `None` on a mirror, which runs neither consensus nor a write-ahead log.
    network: Option<Network>,
    /// Consensus has at most one outstanding group commit, and bounds the records ahead of it.
    wal_writes: Mailbox<WalTask>,
    /// Separate from the API's workers, so that clients cannot delay acknowledgements.
    batch_verifiers: Arc<WorkerPool>,
    /// Yields to consensus: a slow server gets its coins and certificates from faster peers.
    share_checkers: Arc<WorkerPool>,
    /// Separate from `proof_relays`, so that past days cannot delay the current one.
    prover: Arc<WorkerPool>,
    idle_prover: Arc<IdleProver>,
    proof_relays: Arc<WorkerPool>,
    log_syncer: Arc<WorkerPool>,
    history_workers: Arc<WorkerPool>,
    encoding_scheduler: Arc<EncodingScheduler>,
    /// The ledger thread's busy time that consensus has not been given.
    ledger_busy_time: Mutex<Duration>,
    is_stopped: AtomicBool,
    /// Whether the API has stopped too. After a halt it serves the stored log.
    is_shut_down: AtomicBool,
    /// Whether consensus has stopped for a fork, while the ledger and the links continue.
    is_forked: AtomicBool,
}

impl Drivers {
    pub fn new(handle: ServerHandle, network: Option<Network>) -> Result<Arc<Self>> {
        let thread_count = handle.get_config().get_worker_thread_count();
        Ok(Arc::new(Self {
            handle,
            network,
            wal_writes: Mailbox::default(),
            batch_verifiers: WorkerPool::new("batch-verifier", Priority::Low, thread_count)?,
            share_checkers: WorkerPool::new("share-checker", Priority::Low, thread_count)?,
            prover: WorkerPool::new("prover", Priority::Normal, 1)?,
            idle_prover: IdleProver::new()?,
            proof_relays: WorkerPool::new("proof-relay", Priority::Normal, thread_count)?,
            // The second thread starts when a write of day records overlaps the log's fsync.
            log_syncer: WorkerPool::new("log-sync", Priority::Normal, 2)?,
            history_workers: WorkerPool::new("history", Priority::Low, HISTORY_THREAD_COUNT)?,
            encoding_scheduler: EncodingScheduler::start()?.into(),
            ledger_busy_time: Mutex::default(),
            is_stopped: AtomicBool::new(false),
            is_shut_down: AtomicBool::new(false),
            is_forked: AtomicBool::new(false),
        }))
    }

    /// Runs `body` on a new thread. Its failure halts the server.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &'static str,
        body: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<JoinHandle<()>> {
        let drivers = self.clone();
        let run = move || match catch_unwind(AssertUnwindSafe(|| body(&drivers))) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => drivers.halt(&error),
            Err(_) => drivers.halt(&anyhow!("the {name} thread panicked")),
        };
        let thread = std::thread::Builder::new().name(name.into()).spawn(run);
        thread.with_context(|| format!("cannot start the {name} thread"))
    }

    /// Ends all loops. Nothing that is signed afterwards leaves the process.
    pub fn stop(&self) {
        self.is_shut_down.store(true, Relaxed);
        self.stop_machines();
    }

    fn stop_machines(&self) {
        self.is_stopped.store(true, Relaxed);
        self.network.iter().for_each(Network::stop);
        self.wal_writes.close();
        self.handle.0.inboxes.consensus.close();
        self.handle.0.inboxes.ledger.close();
    }

    fn get_network(&self) -> &Network {
        self.network.as_ref().expect("a server without upstreams has peer links")
    }

    fn halt(&self, error: &anyhow::Error) {
        self.stop_machines();
        self.handle.0.health.record_halt(error);
    }

    /// Halts the server. With the proof of a fork it keeps its links, over which the ledger halts
    /// the peers and transfers the log for a resume.
    pub fn handle_ledger_halt(&self, reason: HaltReason) {
        if reason.get_fork_proof().is_none() {
            return self.halt(&reason.into());
        }
        self.is_forked.store(true, Relaxed);
        self.wal_writes.close();
        self.network.iter().for_each(|network| network.set_banned(ServerSet::EMPTY));
        self.handle.0.health.record_halt(&reason.into());
    }

    /// Drives consensus until the server stops.
    pub fn run_consensus(&self, mut machine: ConsensusMachine) {
        let shared = &self.handle.0;
        let (inbox, poll_seconds) =
            (&shared.inboxes.consensus, &shared.metrics.consensus_poll_seconds);
        let detector = &shared.health.consensus_step;
        let (mut deadline, mut banned_peers) = (Timestamp::ZERO, ServerSet::EMPTY);
        let (mut meter, mut cpu_wait) = (CpuWaitMeter::new(), Duration::ZERO);
        let (mut busy_time, mut ban_delay) = (BusyTime::default(), BanDelay::default());
        while let Some((mut inputs, due_at)) = inbox.take_all_with_due_time(deadline) {
            if self.is_forked.load(Relaxed) {
                // A turn that never ends would block the peer's requests to the ledger.
                self.get_network().send_with_answers([], collect_answered_peers(&inputs));
                deadline = Timestamp::MAX;
                continue;
            }
            inputs.push(ConsensusInput::CpuWait(cpu_wait).into());
            busy_time.ledger = std::mem::take(&mut self.ledger_busy_time.lock());
            inputs.push(ConsensusInput::Busy(busy_time).into());
            let (outputs, answered_peers) = run_step(&mut *machine, inputs, poll_seconds, detector);
            let (mut envelopes, mut requests) = (Vec::new(), Vec::new());
            for output in outputs {
                match output {
                    ConsensusOutput::Send(envelope) => envelopes.push(envelope),
                    ConsensusOutput::Write(write) => {
                        self.wal_writes.push(WalTask::Commit(write, read_clock()))
                    }
                    ConsensusOutput::WriteAhead(records) => {
                        self.wal_writes.push(WalTask::WriteAhead(records))
                    }
                    ConsensusOutput::Verify(job) => self.spawn_verification_job(job),
                    ConsensusOutput::CheckShares(check) => self.spawn_share_check(check),
                    ConsensusOutput::Ledger(request) => {
                        if let LedgerRequest::Execute(commit) = &request {
                            self.handle.publish_commit(commit);
                        }
                        requests.push(LedgerInput::Request(request).into());
                    }
                    ConsensusOutput::Status(status) => {
                        let peers =
                            ban_delay.select_unlinked_peers(status.banned_peers, read_clock());
                        if peers != banned_peers {
                            banned_peers = peers;
                            self.get_network().set_banned(banned_peers);
                        }
                        self.get_network().set_round_interval(status.round_interval);
                        self.get_network().set_cpu_state(status.cpu_state);
                        self.handle.publish_consensus_status(status.into())
                    }
                }
            }
            self.get_network().send_with_answers(envelopes, answered_peers);
            shared.inboxes.ledger.extend(requests);
            deadline = machine.get_deadline();
            (busy_time.consensus, cpu_wait) = meter.complete_step(due_at);
        }
    }

    fn spawn_verification_job(&self, job: VerificationJob) {
        let shared = self.handle.0.clone();
        self.batch_verifiers.spawn_job(move || {
            let result = job.run(&shared.context);
            shared.inboxes.consensus.push(ConsensusInput::Verified(result).into());
        });
    }

    fn spawn_share_check(&self, check: Box<rampart_core::ShareCheck>) {
        let shared = self.handle.0.clone();
        self.share_checkers.spawn_job(move || {
            shared.inboxes.consensus.push(ConsensusInput::SharesChecked(check.run().into()).into());
        });
    }

    /// Does the group commits, and between them makes the next one's leading records durable.
    pub fn run_wal(&self, mut wal: Wal) -> Result<()> {
        let (mut deadline, mut paused_until) = (Timestamp::MAX, Timestamp::ZERO);
        while let Some(tasks) = self.wal_writes.take_all(deadline) {
            for task in tasks {
                match task {
                    WalTask::Commit(write, started_at) => {
                        self.commit_group(&mut wal, write, started_at)?
                    }
                    WalTask::WriteAhead(records) => wal.append_records(records),
                }
            }
            let started_at = read_clock();
            if started_at >= paused_until {
                let detector = &self.handle.0.health.wal_write;
                let result = detector.watch_operation(|| wal.write_appended_records());
                result.context("cannot write the write-ahead log")?;
                let now = read_clock();
                paused_until = now + (now - started_at) * WRITE_AHEAD_PAUSE_FACTOR;
            }
            deadline = if wal.has_appended_records() { paused_until } else { Timestamp::MAX };
        }
        Ok(())
    }

    /// Makes `write` durable and then sends the messages that waited for it.
    fn commit_group(
        &self,
        wal: &mut Wal,
        write: PendingWrite,
        started_at: Timestamp,
    ) -> Result<()> {
        let shared = &self.handle.0;
        let result =
            shared.health.wal_write.watch_operation(|| write.complete(|write| wal.write(write)));
        self.get_network().send(result.context("cannot write the write-ahead log")?);
        shared.inboxes.consensus.push(ConsensusInput::WriteCompleted.into());
        shared.metrics.wal_write_seconds.observe((read_clock() - started_at).as_secs_f64());
        Ok(())
    }

    /// Drives the ledger until it halts or the server stops.
    pub fn run_ledger(&self, mut machine: LedgerMachine) {
        let shared = &self.handle.0;
        let (inbox, poll_seconds) = (&shared.inboxes.ledger, &shared.metrics.ledger_poll_seconds);
        let detector = &shared.health.ledger_step;
        let mut deadline = Timestamp::ZERO;
        let mut meter = CpuWaitMeter::new();
        while let Some((inputs, due_at)) = inbox.take_all_with_due_time(deadline) {
            let (outputs, answered_peers) = run_step(&mut *machine, inputs, poll_seconds, detector);
            let (mut envelopes, mut reports) = (Vec::new(), Vec::new());
            for output in outputs {
                match output {
                    LedgerOutput::Send(envelope) => envelopes.push(envelope),
                    LedgerOutput::Report(report) => {
                        reports.push(ConsensusInput::Ledger(report).into())
                    }
                    LedgerOutput::Job(job) => self.spawn_ledger_job(job),
                    LedgerOutput::Served(block) => self.handle.publish_block(block),
                    LedgerOutput::Control(state) => self.handle.publish_control_state(state),
                    LedgerOutput::Chain(chain) => {
                        self.network.iter().for_each(|network| network.set_chain(chain.clone()));
                        self.handle.publish_chain(chain)
                    }
                    LedgerOutput::Peers(directory) => self.update_peers(directory),
                    LedgerOutput::Status(status) => *shared.ledger_status.lock() = status.into(),
                    LedgerOutput::Stripe(position, stripe) => {
                        shared.old_stripes.complete_fetch(position, stripe)
                    }
                    LedgerOutput::Halted(reason) => self.handle_ledger_halt(reason),
                }
            }
            shared.inboxes.consensus.extend(reports);
            match self.handle.uses_upstreams() {
                true => crate::upstream::send_envelopes(&self.handle, envelopes),
                false => self.get_network().send_with_answers(envelopes, answered_peers),
            }
            deadline = machine.get_deadline();
            *self.ledger_busy_time.lock() += meter.complete_step(due_at).0;
        }
    }

    /// Gives the links their peers, and the settings for that number of members.
    fn update_peers(&self, directory: Arc<PeerDirectory>) {
        let committee = directory.get_members().get_committee();
        let federation =
            Federation { committee, ..Federation::clone(self.handle.get_federation()) };
        let config = self.handle.get_config().build_consensus_config(committee);
        self.get_network().set_peers(directory, LinkSettings::new(&federation, &config));
        self.update_identity_keys();
    }

    /// Makes later handshakes use the identity keys that this server holds now.
    pub fn update_identity_keys(&self) {
        if let Some(keyring) = &self.handle.0.keyring {
            self.get_network().set_identity_seeds(&keyring.list_identity_seeds());
        }
    }

    fn spawn_ledger_job(&self, job: LedgerJob) {
        let (shared, kind) = (self.handle.0.clone(), job.get_kind());
        let pool = match kind {
            JobKind::Chain => &self.prover,
            JobKind::ProofVerification => &self.proof_relays,
            JobKind::Download => &self.handle.0.workers,
            JobKind::Sync | JobKind::DayRecords => &self.log_syncer,
            JobKind::Encoding | JobKind::OverdueEncoding | JobKind::History => {
                &self.history_workers
            }
        };
        let (idle_prover, scheduler) = (self.idle_prover.clone(), self.encoding_scheduler.clone());
        let (context, seconds) =
            (shared.context.clone(), shared.metrics.sealing_cpu_seconds.clone());
        let run_sealing_job =
            move |job: LedgerJob| measure_cpu_time(&seconds, || job.run(&context));
        pool.spawn_job(move || {
            let result = match kind {
                JobKind::Chain => idle_prover.run_job(&shared, job),
                JobKind::ProofVerification => idle_prover.run_verification_job(shared.clone(), job),
                JobKind::Download => job.run(&shared.context),
                JobKind::History => run_sealing_job(job).0,
                JobKind::Encoding | JobKind::OverdueEncoding => {
                    let status = shared.consensus_status.lock().clone();
                    let is_short_of_cpu_time =
                        status.is_short_of_cpu_time || status.cpu_state != CpuState::Sufficient;
                    let is_overdue = kind == JobKind::OverdueEncoding;
                    scheduler.run_job(
                        move || run_sealing_job(job),
                        is_overdue,
                        is_short_of_cpu_time,
                    )
                }
                JobKind::Sync => {
                    shared.health.log_sync.watch_operation(|| job.run(&shared.context))
                }
                JobKind::DayRecords => {
                    let detector = &shared.health.day_record_write;
                    detector.watch_operation(|| {
                        job.run_with_progress(&shared.context, || detector.reset_duration())
                    })
                }
            };
            shared.inboxes.ledger.push(LedgerInput::JobCompleted(result).into());
        });
    }

    /// Does the log's background work until the server stops. It runs at normal priority, because
    /// it holds locks that the ledger may wait for.
    pub fn run_maintenance(&self, maintenance: &LogMaintenance, home: crate::Home) -> Result<()> {
        let mut erasure_watcher = ErasureWatcher::new(home.clone());
        if let Err(error) = self.maintain_log(maintenance, home, &mut erasure_watcher) {
            self.halt(&error);
        }
        // A halted server writes nothing, but still serves its log (E6).
        while !self.is_shut_down.load(Relaxed) {
            if let Some(events) = erasure_watcher.read_changed_events() {
                maintenance.withhold_erased_bodies(&events);
            }
            std::thread::sleep(HALTED_ERASURE_POLL_INTERVAL);
        }
        Ok(())
    }

    fn maintain_log(
        &self,
        maintenance: &LogMaintenance,
        home: crate::Home,
        erasure_watcher: &mut ErasureWatcher,
    ) -> Result<()> {
        let federation_id = self.handle.get_federation().id;
        let mut plan_cleaner = PlanCleaner::new(home.clone(), federation_id);
        let mut order_recorder = crate::home::OrderRecorder::open(home, federation_id)?;
        let mut scrubber = maintenance.create_scrubber();
        let mut indexer = maintenance.create_filter_indexer();
        while !self.is_stopped.load(Relaxed) {
            if let Some(events) = erasure_watcher.read_changed_events() {
                maintenance.set_erased_events(events).context("cannot erase bodies")?;
            }
            order_recorder.record_orders(maintenance)?;
            if let Err(error) = plan_cleaner.remove_bodies(self.handle.get_log_reader()) {
                tracing::warn!("{error:#}; it may have an erased body, so delete it");
            }
            let has_cleaned = order_recorder.remove_archived_bodies().unwrap_or_else(|error| {
                tracing::warn!("{error:#}; it may have an erased body, so delete it");
                true
            });
            let has_indexed = indexer.run_step(read_clock()).unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot build an index of filtered reads");
                false
            });
            let has_scrubbed = scrubber.run_due_step(read_clock()).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot verify a stripe of the log");
                false
            });
            if !maintenance.run_step().context("cannot maintain the log")?
                && !has_scrubbed
                && !has_indexed
                && !has_cleaned
            {
                maintenance.wait_for_work(MAINTENANCE_IDLE_TIMEOUT);
            }
        }
        Ok(())
    }
}

fn collect_answered_peers<T>(inputs: &[QueuedInput<T>]) -> ServerSet {
    inputs.iter().filter_map(|input| input.answered_peer).collect()
}

/// Gives `inputs` to `machine` and polls it. Returns its outputs and the peers whose requests it
/// has answered.
fn run_step<M: Machine + ?Sized>(
    machine: &mut M,
    inputs: Vec<QueuedInput<M::Input>>,
    duration_seconds: &Histogram,
    detector: &StallDetector,
) -> (Vec<M::Output>, ServerSet) {
    let started_at = read_clock();
    let answered_peers = collect_answered_peers(&inputs);
    let outputs = detector.watch_operation(|| {
        for input in inputs {
            machine.handle_input(started_at, input.into_input());
        }
        machine.poll_outputs(read_clock())
    });
    duration_seconds.observe((read_clock() - started_at).as_secs_f64());
    (outputs, answered_peers)
}
