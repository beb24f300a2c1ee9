//! Runs the state machines of real homes in this thread, on a simulated clock and network.

use anyhow::Result;
use rampart::cluster::{FederationSpec, create_federation};
use rampart::resume::{Resume, ResumeStep, StepReport};
use rampart_core::consensus::{
    Admission, BusyTime, ConfigurationSwitch, Consensus, ConsensusConfig, ConsensusInput,
    ConsensusMachine, ConsensusOutput, ConsensusSetup,
};
use rampart_core::ledger::control::ControlState;
use rampart_core::ledger::{
    AccountRules, Ledger, LedgerConfig, LedgerInput, LedgerOutput, LedgerStore,
};
use rampart_core::protocol::{ConsensusMessage, Envelope, Message};
use rampart_core::{Context, LinkEvent, Machine, Timestamp};
use rampart_server::{Home, HomeKeyring, RollbackDetector};
use rampart_storage::{
    FileDisk, LogMaintenance, LogReader, Storage, StorageConfig, Wal, open_storage,
};
use rampart_types::crypto::{AccountSigner, verify_events};
use rampart_types::{
    Checkpoint, CommitCertificate, Digest, Entry, Epoch, EventId, EventKind, Nonce, Position,
    Record, ServerIndex, encode,
};
use std::collections::{BTreeMap, VecDeque};
use std::{fs, path::PathBuf, sync::Arc, time::Duration};
use tempfile::TempDir;

pub const SERVER_COUNT: usize = 4;
pub const ALL_SERVERS: [usize; SERVER_COUNT] = [0, 1, 2, 3];
/// The delay of every message, job and write.
const TICK: Duration = Duration::from_millis(5);
/// The time that a server which is short of CPU time needs for one vertex.
const SLOW_VERTEX_DURATION: Duration = Duration::from_millis(40);
/// The simulated time after which servers that have not got further count as stuck.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

/// A step of a resume on one home.
pub type Step = ResumeStep;
pub const EXPORT: Step = Step::Export;
pub const PLAN: Step = Step::Plan;
pub const SIGN: Step = Step::Sign;
pub const FINISH: Step = Step::Finish;

struct Process {
    context: Context,
    consensus: ConfigurationSwitch,
    control_state: Option<Arc<ControlState>>,
    ledger: Ledger,
    wal: Wal,
    log: LogReader,
    maintenance: LogMaintenance,
    consensus_inputs: Vec<ConsensusInput>,
    ledger_inputs: Vec<LedgerInput>,
    is_admitting: bool,
    is_follower: bool,
    /// Renews the stamps once the server signs.
    detector: Option<RollbackDetector>,
}

/// Four homes. Their servers run only during a call, and are killed at its end.
pub struct LocalFederation {
    directory: TempDir,
    pub homes: Vec<Home>,
    processes: BTreeMap<usize, Process>,
    now: Timestamp,
    event_count: u64,
    /// Overrides the default intervals of high and light load.
    round_interval: Option<Duration>,
    /// Every entry that a server has served.
    pub receipts: BTreeMap<Position, Entry>,
    /// The argument of `--discard-after` in the following steps.
    pub discard_after: Option<Position>,
    /// The arguments of `--evidence` in the following steps.
    pub evidence_paths: Vec<PathBuf>,
}

impl LocalFederation {
    pub fn create() -> Self {
        let directory = TempDir::new().unwrap();
        let mut spec =
            FederationSpec::for_loopback(SERVER_COUNT, 1, Duration::from_secs(3600)).unwrap();
        (spec.test_account_count, spec.seed) = (1, Some([1; 32]));
        spec.parameters.day_iterations = 1_000;
        spec.parameters.gc_depth = 12;
        let cluster = create_federation(directory.path(), &spec).unwrap();
        Self {
            directory,
            homes: cluster.servers.iter().map(|server| Home::new(&server.home)).collect(),
            processes: BTreeMap::new(),
            now: Timestamp::ZERO,
            event_count: 0,
            round_interval: None,
            receipts: BTreeMap::new(),
            discard_after: None,
            evidence_paths: Vec::new(),
        }
    }

    /// Creates a federation with a round interval of one [`TICK`], as [`SLOW_VERTEX_DURATION`] and the
    /// tick counts of [`Self::submit_records`] require.
    pub fn create_with_short_rounds() -> Self {
        Self { round_interval: Some(TICK), ..Self::create() }
    }

    pub fn get_attempt_directory(&self, attempt: usize) -> PathBuf {
        self.directory.path().join(format!("attempt-{attempt}"))
    }

    /// Runs a step, and returns the message of a refusal as the error.
    pub fn try_step(&self, step: Step, attempt: usize, index: usize) -> Result<StepReport, String> {
        let mut resume = Resume::new(self.get_attempt_directory(attempt));
        resume.options.discard_after = self.discard_after;
        resume.evidence_paths = self.evidence_paths.clone();
        resume.run_step(step, &self.homes[index]).map_err(|error| format!("{error:#}"))
    }

    #[track_caller]
    pub fn run_steps(&self, step: Step, attempt: usize, indexes: &[usize]) {
        for index in indexes {
            if let Err(message) = self.try_step(step, attempt, *index) {
                panic!("server {index}: {message}");
            }
        }
    }

    #[track_caller]
    pub fn expect_refusal(&self, step: Step, attempt: usize, index: usize, expected: &str) {
        let message = self.try_step(step, attempt, index).map(|it| it.message).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }

    /// Exports on `indexes`, and plans on the first of them.
    #[track_caller]
    pub fn create_plan(&self, attempt: usize, indexes: &[usize]) {
        self.run_steps(EXPORT, attempt, indexes);
        self.run_steps(PLAN, attempt, &indexes[..1]);
    }

    /// Runs all steps on `indexes`.
    #[track_caller]
    pub fn resume(&self, attempt: usize, indexes: &[usize]) {
        self.create_plan(attempt, indexes);
        self.run_steps(SIGN, attempt, indexes);
        self.run_steps(FINISH, attempt, indexes);
    }

    /// Follows `epoch`, with the `--discard-after` that a refusal prints.
    pub fn follow_epoch(&self, index: usize, epoch: Epoch) -> Result<StepReport> {
        self.try_follow_epoch(index, epoch).or_else(|error| {
            let size = error.to_string().rsplit(' ').next().and_then(|it| it.parse().ok());
            run_follow_step(&self.homes[index], epoch, size.map(Position))
        })
    }

    pub fn try_follow_epoch(&self, index: usize, epoch: Epoch) -> Result<StepReport> {
        run_follow_step(&self.homes[index], epoch, self.discard_after)
    }

    pub fn wipe(&self, index: usize) {
        let path = self.homes[index].get_data_directory();
        if path.exists() {
            fs::remove_dir_all(path).unwrap();
        }
    }

    /// Returns the path of the first segment of a server's log.
    pub fn get_segment_path(&self, index: usize) -> PathBuf {
        self.homes[index].get_data_directory().join(format!("entries-{:020}", 1))
    }

    /// Flips a bit of the event at `position`. Returns `false` if the log does not contain it.
    pub fn corrupt_entry(&self, index: usize, position: Position) -> bool {
        let event = self.receipts[&position].get_event().unwrap().as_bytes();
        let (path, marker) = (self.get_segment_path(index), &event[event.len() - 32..]);
        let mut bytes = fs::read(&path).unwrap_or_default();
        let Some(offset) = bytes.windows(marker.len()).position(|it| it == marker) else {
            return false;
        };
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
        true
    }

    /// Lets a snapshot cover the whole log of a stopped server.
    pub fn write_snapshot(&self, index: usize) {
        let home = &self.homes[index];
        let (federation, secrets) = (home.read_federation().unwrap(), home.read_secrets().unwrap());
        let disk = Arc::new(FileDisk::open(&home.get_data_directory()).unwrap());
        let secret = Digest::compute_sha256(&[b"rampart/storage/v1", secrets.get_identity_seed()]);
        let config = StorageConfig { flush_entry_count: 1, ..StorageConfig::default() };
        let accounts = home.open_accounts(&federation).unwrap();
        let storage =
            open_storage(disk, &federation, accounts, &secret.0, index as u32, config).unwrap();
        while storage.maintenance.run_step().unwrap() {}
    }

    /// Returns the checkpoint at which the log of a stopped server ends.
    pub fn read_head(&self, index: usize) -> Option<Checkpoint> {
        self.read_certificate(index).map(|certificate| certificate.checkpoint)
    }

    /// Returns the certificate at which the log of a stopped server ends.
    pub fn read_certificate(&self, index: usize) -> Option<CommitCertificate> {
        let home = &self.homes[index];
        let (federation, secrets) = (home.read_federation().unwrap(), home.read_secrets().unwrap());
        let storage = home.open_storage(&federation, &secrets, &home.read_config().unwrap());
        storage.unwrap().log_store.get_head().map(|head| head.certificate)
    }

    /// Runs `indexes`, and submits `event_count` events to them in turn. Each event waits until all
    /// of them serve the previous one. Returns `false` if they get stuck.
    pub fn try_save_events(&mut self, indexes: &[usize], event_count: usize) -> bool {
        self.start_servers(indexes);
        let is_saved = self.processes.len() == indexes.len()
            && indexes.iter().cycle().take(event_count).all(|index| self.save_event(*index));
        self.processes.clear();
        is_saved
    }

    #[track_caller]
    pub fn save_events(&mut self, indexes: &[usize], event_count: usize) {
        assert!(self.try_save_events(indexes, event_count), "servers {indexes:?} save no event");
    }

    /// Runs `indexes` until they store the same commit, or get stuck.
    pub fn download_log(&mut self, indexes: &[usize]) {
        self.start_servers(indexes);
        self.run_until(|federation| {
            let heads = federation.processes.values().map(|it| it.log.get_head());
            let indexes: Vec<_> =
                heads.map(|it| it.map(|head| head.certificate.checkpoint.commit_index)).collect();
            federation.now >= Duration::from_secs(1) && indexes.iter().all(|it| *it == indexes[0])
        });
        self.processes.clear();
    }

    /// Runs `indexes` for `tick_count` ticks with an event in flight. The first one stops last, and
    /// gets the others' final messages.
    pub fn run_under_load(&mut self, indexes: &[usize], tick_count: usize) {
        self.start_servers(indexes);
        let mut submitted_at_size = None;
        for _ in 0..tick_count {
            let admitting_server = self.processes.iter().find(|(_, it)| it.is_admitting);
            if let Some((&index, _)) = admitting_server
                && submitted_at_size.replace(self.receipts.len()) != Some(self.receipts.len())
            {
                self.submit_event(index);
            }
            self.run_tick();
        }
        self.processes.retain(|index, _| Some(index) == indexes.first());
        (0..4).for_each(|_| self.run_tick());
        self.processes.clear();
    }

    /// Runs all servers until the one at `index` is a follower, and saves `event_count` events through it.
    pub fn save_events_as_follower(&mut self, index: usize, event_count: usize) {
        self.start_servers(&ALL_SERVERS);
        assert!(self.save_event(index));
        let (mut backlog, mut busy_until) = (VecDeque::new(), self.now);
        while !self.processes[&index].is_follower {
            assert!(self.now < 2 * PROGRESS_TIMEOUT, "server {index} does not become a follower");
            let inputs = &mut self.processes.get_mut(&index).unwrap().consensus_inputs;
            backlog
                .extend(inputs.extract_if(.., |it| matches!(it, ConsensusInput::Message { .. })));
            while busy_until <= self.now
                && let Some(input) = backlog.pop_front()
            {
                if let ConsensusInput::Message { message: ConsensusMessage::Vertex(_), .. } = input
                {
                    busy_until = self.now + SLOW_VERTEX_DURATION;
                }
                inputs.push(input);
            }
            inputs.push(ConsensusInput::Busy(BusyTime { consensus: TICK, ..BusyTime::default() }));
            self.run_tick();
        }
        assert!((0..event_count).all(|_| self.save_event(index)));
        assert!(self.processes[&index].is_follower);
        self.processes.clear();
    }

    /// Runs all servers for `tick_count` ticks. Each submits what `find_record` returns for its
    /// certified state, once.
    pub fn submit_records(
        &mut self,
        tick_count: usize,
        find_record: impl Fn(ServerIndex, &ControlState) -> Option<Record>,
    ) {
        self.start_servers(&ALL_SERVERS);
        let mut submitted = std::collections::BTreeSet::new();
        for _ in 0..tick_count {
            for (&index, process) in &mut self.processes {
                let state = process.control_state.as_ref().filter(|_| process.is_admitting);
                let body = state
                    .and_then(|it| find_record(process.context.own_index, it))
                    .map(|it| encode(&it));
                let Some(body) = body.filter(|it| submitted.insert((index, it.clone()))) else {
                    continue;
                };
                self.event_count += 1;
                let seed = *self.homes[index].read_secrets().unwrap().get_identity_seed();
                let (id, nonce) =
                    (process.context.federation.id, Nonce(self.event_count.to_le_bytes()));
                let event = AccountSigner::from_seed(seed).sign_event(
                    &id,
                    EventKind::Control,
                    Position(10_000),
                    nonce,
                    &body,
                );
                let events = verify_events(&*process.context.verifier, vec![event.unwrap()]);
                process
                    .consensus_inputs
                    .push(ConsensusInput::Submit(events.into_iter().flatten().collect()));
            }
            self.run_tick();
        }
        self.processes.clear();
    }

    /// Checks that all servers save events, and serve every entry that any has served.
    #[track_caller]
    pub fn expect_complete_logs(&mut self) {
        self.save_events(&ALL_SERVERS, SERVER_COUNT);
        self.start_servers(&ALL_SERVERS);
        let last_position = Position(self.receipts.len() as u64);
        for (index, process) in std::mem::take(&mut self.processes) {
            let entries = process.log.read_entries(Position(1)..=last_position, usize::MAX);
            assert!(entries.unwrap().iter().eq(self.receipts.values()), "server {index}");
        }
    }

    /// Starts the servers that accept their homes, and links those of equal epochs.
    fn start_servers(&mut self, indexes: &[usize]) {
        self.now = Timestamp::ZERO;
        for &index in indexes {
            let result = start_process(&self.homes[index], self.event_count, self.round_interval)
                .inspect_err(|error| {
                    let is_expected =
                        error.to_string().contains("repeat the last `rampart resume` step");
                    assert!(is_expected, "server {index}: {error:#}");
                });
            if let Ok(process) = result {
                // The block that `finish` has stored is served from the start.
                let positions =
                    Position(self.receipts.len() as u64 + 1)..=process.log.get_log_size();
                let entries = process.log.read_entries(positions, usize::MAX).unwrap();
                self.receipts.extend(entries.into_iter().map(|entry| (entry.position, entry)));
                self.processes.insert(index, process);
            }
        }
        for (index, peer) in indexes.iter().flat_map(|a| indexes.iter().map(move |b| (*a, *b))) {
            if let Some(process) = self.find_linked_process(peer, index) {
                let (peer, event) = (ServerIndex(peer as u16), LinkEvent::Connected);
                process.consensus_inputs.push(ConsensusInput::Link { peer, event });
                process.ledger_inputs.push(LedgerInput::Link { peer, event });
            }
        }
    }

    fn find_linked_process(&mut self, sender: usize, recipient: usize) -> Option<&mut Process> {
        let epoch = self.processes.get(&sender)?.context.federation.epoch;
        let process = self.processes.get_mut(&recipient)?;
        (sender != recipient && process.context.federation.epoch == epoch).then_some(process)
    }

    fn save_event(&mut self, index: usize) -> bool {
        if !self.run_until(|federation| federation.processes[&index].is_admitting) {
            return false;
        }
        let id = self.submit_event(index);
        self.run_until(|federation| {
            let is_saved = |entry: &&Entry| entry.get_event().is_some_and(|it| it.get_id() == id);
            federation.receipts.values().rfind(is_saved).is_some_and(|entry| {
                federation.processes.values().all(|it| it.log.get_log_size() >= entry.position)
            })
        })
    }

    fn submit_event(&mut self, index: usize) -> EventId {
        self.event_count += 1;
        let process = self.processes.get_mut(&index).unwrap();
        let (federation_id, nonce) =
            (process.context.federation.id, self.event_count.to_le_bytes());
        let body = Digest::compute_blake3(&nonce).0;
        let event = AccountSigner::for_test_account(0)
            .sign_event(&federation_id, EventKind::Vote, Position(10_000), Nonce(nonce), &body)
            .unwrap();
        let id = event.get_id();
        let events = verify_events(&*process.context.verifier, vec![event]);
        process
            .consensus_inputs
            .push(ConsensusInput::Submit(events.into_iter().flatten().collect()));
        id
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now + PROGRESS_TIMEOUT;
        while !is_done(self) && self.now < deadline {
            self.run_tick();
        }
        is_done(self)
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        let mut envelopes = Vec::new();
        for (&index, process) in &mut self.processes {
            let mut sent = process.poll_consensus(self.now);
            sent.extend(process.poll_ledger(self.now, &mut self.receipts));
            envelopes.extend(sent.into_iter().map(|envelope| (index, envelope)));
        }
        for (index, Envelope { recipients, messages, .. }) in envelopes {
            for recipient in recipients.iter() {
                if let Some(process) = self.find_linked_process(index, recipient.as_usize()) {
                    process.receive_messages(ServerIndex(index as u16), &messages);
                }
            }
        }
    }
}

fn start_process(home: &Home, seed: u64, round_interval: Option<Duration>) -> Result<Process> {
    let (federation, secrets) = (Arc::new(home.read_federation()?), home.read_secrets()?);
    let Storage { wal, wal_contents, log_store, log_reader: log, maintenance, .. } =
        home.open_server_storage(&federation, &secrets, &home.read_config()?)?;
    let keyring = Arc::new(HomeKeyring::open(home, Default::default())?);
    let context = keyring.build_first_context(federation.clone())?;
    let seed = Digest::compute_blake3(&encode(&(seed, context.own_index))).0;
    let (head, now) = (log_store.get_head(), Timestamp::ZERO);
    let mut config = ConsensusConfig::for_committee(federation.committee);
    if let Some(interval) = round_interval {
        config.set_round_interval(interval);
    }
    let create_machine = move |setup: ConsensusSetup, now| -> ConsensusMachine {
        Box::new(Consensus::new(setup.context, setup.config, setup.wal, setup.head, seed, now))
    };
    let setup = ConsensusSetup {
        context: context.clone(),
        config,
        wal: wal_contents,
        head,
        is_disk_copy: false,
    };
    let consensus = ConfigurationSwitch::new(setup, Box::new(create_machine), now);
    let application = Box::new(AccountRules::new(federation.get_parameters()));
    let (config, store) =
        (LedgerConfig { keyring: Some(keyring), ..LedgerConfig::default() }, Box::new(log_store));
    let ledger = Ledger::new(context.clone(), config, store, application, seed, now)?;
    Ok(Process {
        context,
        consensus,
        ledger,
        wal,
        log,
        maintenance,
        control_state: None,
        consensus_inputs: Vec::new(),
        ledger_inputs: Vec::new(),
        is_admitting: false,
        is_follower: false,
        detector: Some(RollbackDetector::read(home)).filter(|it| !it.is_confirmed()),
    })
}

fn poll_machine<M: Machine>(
    machine: &mut M,
    inputs: &mut Vec<M::Input>,
    now: Timestamp,
) -> Vec<M::Output> {
    if inputs.is_empty() && machine.get_deadline() > now {
        return Vec::new();
    }
    inputs.drain(..).for_each(|input| machine.handle_input(now, input));
    machine.poll_outputs(now)
}

impl Process {
    fn receive_messages(&mut self, sender: ServerIndex, messages: &[Message]) {
        for message in messages.iter().cloned() {
            match message {
                Message::Consensus(message) => {
                    self.consensus_inputs.push(ConsensusInput::Message { sender, message })
                }
                Message::Ledger(message) => {
                    self.ledger_inputs.push(LedgerInput::Message { sender, message })
                }
                Message::Refusal(_) => unreachable!("only the uplink scheduler refuses"),
            }
        }
    }

    fn poll_consensus(&mut self, now: Timestamp) -> Vec<Envelope> {
        let mut envelopes = Vec::new();
        for output in poll_machine(&mut self.consensus, &mut self.consensus_inputs, now) {
            match output {
                ConsensusOutput::Send(envelope) => envelopes.push(envelope),
                ConsensusOutput::Write(write) => {
                    envelopes.extend(write.complete(|write| self.wal.write(write)).unwrap());
                    self.consensus_inputs.push(ConsensusInput::WriteCompleted);
                }
                ConsensusOutput::WriteAhead(records) => self.wal.append_records(records),
                ConsensusOutput::Verify(job) => {
                    self.consensus_inputs.push(ConsensusInput::Verified(job.run(&self.context)))
                }
                ConsensusOutput::CheckShares(check) => {
                    self.consensus_inputs.push(ConsensusInput::SharesChecked(check.run().into()))
                }
                ConsensusOutput::Ledger(request) => {
                    self.ledger_inputs.push(LedgerInput::Request(request))
                }
                ConsensusOutput::Status(status) => {
                    assert!(status.banned_peers.is_empty(), "an honest server is banned");
                    self.is_follower = status.is_follower;
                    self.is_admitting = status.admission == Admission::Open;
                    if let Some(mut detector) = self.detector.take_if(|_| self.is_admitting) {
                        detector.renew_files();
                    }
                }
            }
        }
        envelopes
    }

    fn poll_ledger(
        &mut self,
        now: Timestamp,
        receipts: &mut BTreeMap<Position, Entry>,
    ) -> Vec<Envelope> {
        let (mut envelopes, index) = (Vec::new(), self.context.own_index);
        for output in poll_machine(&mut self.ledger, &mut self.ledger_inputs, now) {
            match output {
                LedgerOutput::Send(envelope) => envelopes.push(envelope),
                LedgerOutput::Report(report) => {
                    self.consensus_inputs.push(ConsensusInput::Ledger(report))
                }
                LedgerOutput::Job(job) => {
                    self.ledger_inputs.push(LedgerInput::JobCompleted(job.run(&self.context)))
                }
                LedgerOutput::Served(served) => {
                    for entry in &served.block.entries {
                        let receipt = receipts.entry(entry.position).or_insert(entry.clone());
                        assert_eq!(receipt, entry, "server {index} contradicts a receipt");
                    }
                    while self.maintenance.run_step().unwrap() {}
                }
                LedgerOutput::Control(state) => self.control_state = Some(state),
                LedgerOutput::Status(_)
                | LedgerOutput::Stripe(..)
                | LedgerOutput::Chain(_)
                | LedgerOutput::Peers(_) => {}
                LedgerOutput::Halted(reason) => panic!("server {index} halts: {reason}"),
            }
        }
        envelopes
    }
}

fn run_follow_step(
    home: &Home,
    epoch: Epoch,
    discard_after: Option<Position>,
) -> Result<StepReport> {
    let mut resume = Resume::new(Default::default());
    resume.options.discard_after = discard_after;
    resume.run_step(Step::Follow(epoch), home)
}
