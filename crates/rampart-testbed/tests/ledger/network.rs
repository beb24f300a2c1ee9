//! Drives ledger machines on a simulated clock and network.

use rampart_core::ledger::control::ControlState;
use rampart_core::ledger::{
    AccountRules, HaltReason, JobKind, Ledger, LedgerConfig, LedgerInput, LedgerOutput,
    LedgerStatus, SealedStripe, ServedBlock,
};
use rampart_core::protocol::{LedgerMessage, LedgerReport, Message};
use rampart_core::{Context, LinkEvent, Machine, Timestamp};
use rampart_storage::{AccountFile, LogMaintenance, LogReader, StorageConfig, open_storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Checkpoint, ConfigurationNumber, DayCertificate, Position, ServerIndex};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The simulated time after which [`Network::run_until`] fails.
const RUN_TIMEOUT: Duration = Duration::from_secs(600);
const DEFAULT_JOB_DURATION: Duration = Duration::from_millis(1);

/// Receives the sender, the recipient and a message that it may alter. Returns the message's
/// delay, or `None` to drop it.
pub type LinkModel = Box<dyn FnMut(usize, usize, &mut LedgerMessage) -> Option<Duration>>;

/// A link that all bulk messages share, in the order of sending.
pub struct Bottleneck {
    bytes_per_second: u64,
    busy_until: Timestamp,
    pub sent_bytes: usize,
}

impl Bottleneck {
    /// The time after which a send queue drops a message.
    const MAX_QUEUE_DELAY: Duration = Duration::from_secs(8);

    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, busy_until: Timestamp::ZERO, sent_bytes: 0 }
    }

    /// Returns the time until the message has passed, or `None` if it is dropped.
    fn transmit(&mut self, now: Timestamp, byte_count: usize) -> Option<Duration> {
        if self.busy_until > now + Self::MAX_QUEUE_DELAY {
            return None;
        }
        self.sent_bytes += byte_count;
        self.busy_until = self.busy_until.max(now)
            + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        Some(self.busy_until - now)
    }
}

/// A running process, and what its ledger has output.
pub struct Process {
    ledger: Ledger,
    pub maintenance: LogMaintenance,
    pub log: LogReader,
    pub checkpoints: Vec<Checkpoint>,
    pub served_blocks: Vec<ServedBlock>,
    pub day_certificate: Option<DayCertificate>,
    pub status: LedgerStatus,
    pub control_state: Option<Arc<ControlState>>,
    /// The configuration whose DAG the test has started.
    pub dag_number: ConfigurationNumber,
    pub halt_reason: Option<HaltReason>,
    pub stripes: BTreeMap<Position, Option<Arc<SealedStripe>>>,
}

pub struct Server {
    pub context: Context,
    pub config: LedgerConfig,
    pub storage_config: StorageConfig,
    pub disk: MemoryDisk,
    /// Stands for the list in the home.
    pub erased_events: rampart_storage::ErasedEvents,
    pub process: Option<Process>,
    pub chain_step_duration: Duration,
    /// How many times too fast the server's clock runs.
    pub clock_rate: u32,
}

pub struct Network {
    pub now: Timestamp,
    pub servers: Vec<Server>,
    pub accounts: AccountFile,
    pub link_model: LinkModel,
    pub bottleneck: Option<Bottleneck>,
    /// Replaces `bottleneck` for the messages of a sender.
    pub uplinks: BTreeMap<usize, Bottleneck>,
    /// The time that the log's fsync takes. Zero completes it within the poll's step.
    pub sync_duration: Duration,
    /// The time that one job of proof verification or recomputation takes.
    pub verification_duration: Duration,
    /// For a server that is short of CPU time: the durations of a job that the driver pauses after, and
    /// of any other job of the history.
    pub encoding_durations: BTreeMap<usize, (Duration, Duration)>,
    /// By arrival time and sequence number.
    inputs: BTreeMap<(Timestamp, u64), (usize, LedgerInput)>,
    sequence_number: u64,
}

impl Network {
    pub fn new(servers: Vec<Server>, accounts: AccountFile) -> Self {
        Self {
            now: Timestamp::ZERO,
            servers,
            accounts,
            link_model: Box::new(|_, _, _| Some(Duration::from_millis(10))),
            bottleneck: None,
            uplinks: BTreeMap::new(),
            sync_duration: Duration::ZERO,
            verification_duration: Duration::from_millis(1),
            encoding_durations: BTreeMap::new(),
            inputs: BTreeMap::new(),
            sequence_number: 0,
        }
    }

    pub fn get_process(&self, index: usize) -> &Process {
        self.servers[index].process.as_ref().expect("the server is running")
    }

    pub fn list_running(&self) -> Vec<usize> {
        (0..self.servers.len()).filter(|index| self.servers[*index].process.is_some()).collect()
    }

    pub fn start(&mut self, index: usize) {
        let peers = self.list_running();
        let server = &mut self.servers[index];
        let (context, disk) = (server.context.clone(), Arc::new(server.disk.clone()));
        let (federation, accounts) = (&context.federation, self.accounts.clone());
        let storage = open_storage(disk, federation, accounts, &[1; 32], 0, server.storage_config);
        let storage = storage.unwrap();
        storage.maintenance.set_erased_events(server.erased_events.clone()).unwrap();
        let application = Box::new(AccountRules::new(federation.get_parameters()));
        let (config, store) = (server.config.clone(), Box::new(storage.log_store));
        let now = self.now * server.clock_rate;
        server.process = Some(Process {
            ledger: Ledger::new(context, config, store, application, [index as u8; 32], now)
                .unwrap(),
            maintenance: storage.maintenance,
            log: storage.log_reader,
            checkpoints: Vec::new(),
            served_blocks: Vec::new(),
            day_certificate: None,
            status: LedgerStatus::default(),
            control_state: None,
            dag_number: ConfigurationNumber(0),
            halt_reason: None,
            stripes: BTreeMap::new(),
        });
        self.poll(index);
        for peer in peers {
            self.notify_link(index, peer, LinkEvent::Connected);
            self.notify_link(peer, index, LinkEvent::Connected);
        }
    }

    /// Cuts the server's power.
    pub fn stop(&mut self, index: usize) {
        self.servers[index].process = None;
        self.servers[index].disk.cut_power(self.sequence_number);
        self.inputs.retain(|_, (recipient, _)| *recipient != index);
        for peer in self.list_running() {
            self.notify_link(peer, index, LinkEvent::Disconnected);
        }
    }

    pub fn restart(&mut self, index: usize) {
        self.stop(index);
        self.start(index);
    }

    /// Passes `input` to a server if it is running, and polls it.
    pub fn deliver(&mut self, index: usize, input: LedgerInput) {
        let server = &mut self.servers[index];
        if let Some(process) = &mut server.process {
            process.ledger.handle_input(self.now * server.clock_rate, input);
            self.poll(index);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.run_step(end) {}
        self.now = end;
    }

    /// Returns the simulated time until `condition` holds.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.run_step(start + RUN_TIMEOUT), "condition is false after {RUN_TIMEOUT:?}");
        }
        self.now - start
    }

    /// Runs the next input or deadline, and returns `false` if there is none up to `end`.
    fn run_step(&mut self, end: Timestamp) -> bool {
        let deadlines = self.list_running().into_iter().map(|index| {
            let (deadline, rate) =
                (self.get_process(index).ledger.get_deadline(), self.servers[index].clock_rate);
            ((deadline + Duration::from_nanos(u64::from(rate) - 1)) / rate, Some(index))
        });
        let next_input = self.inputs.keys().next().map(|(time, _)| (*time, None));
        let Some((time, index)) =
            deadlines.chain(next_input).min().filter(|(time, _)| *time <= end)
        else {
            return false;
        };
        self.now = self.now.max(time);
        match index {
            Some(index) => self.poll(index),
            None => {
                let (_, (recipient, input)) = self.inputs.pop_first().unwrap();
                self.deliver(recipient, input);
            }
        }
        true
    }

    fn notify_link(&mut self, index: usize, peer: usize, event: LinkEvent) {
        self.deliver(index, LedgerInput::Link { peer: ServerIndex(peer as u16), event });
    }

    fn schedule_input(&mut self, delay: Duration, recipient: usize, input: LedgerInput) {
        self.sequence_number += 1;
        self.inputs.insert((self.now + delay, self.sequence_number), (recipient, input));
    }

    fn send(&mut self, sender: usize, recipient: usize, mut message: LedgerMessage) {
        assert_ne!(sender, recipient);
        let byte_count = rampart_types::encode(&message).len();
        assert!(byte_count <= 2 << 20);
        let Some(delay) = (self.link_model)(sender, recipient, &mut message) else { return };
        let queue_delay = match self.uplinks.get_mut(&sender).or(self.bottleneck.as_mut()) {
            Some(bottleneck) if message.is_bulk() => bottleneck.transmit(self.now, byte_count),
            _ => Some(Duration::ZERO),
        };
        if let Some(queue_delay) = queue_delay {
            let input = LedgerInput::Message { sender: ServerIndex(sender as u16), message };
            self.schedule_input(delay + queue_delay, recipient, input);
        }
    }

    fn poll(&mut self, index: usize) {
        let server = &mut self.servers[index];
        let process = server.process.as_mut().unwrap();
        let outputs = process.ledger.poll_outputs(self.now * server.clock_rate);
        while process.maintenance.run_step().unwrap_or(false) {}
        let mut sync_job = None;
        for output in outputs {
            match output {
                LedgerOutput::Job(job)
                    if job.get_kind() == JobKind::Sync && self.sync_duration.is_zero() =>
                {
                    sync_job = Some(job)
                }
                output => self.handle_output(index, output),
            }
        }
        if let Some(job) = sync_job {
            self.deliver(index, LedgerInput::JobCompleted(job.run(&self.servers[index].context)));
        }
    }

    fn handle_output(&mut self, index: usize, output: LedgerOutput) {
        let server = &mut self.servers[index];
        let process = server.process.as_mut().unwrap();
        if let Some(reason) = &process.halt_reason {
            let is_signature = match &output {
                LedgerOutput::Report(report) => !matches!(report, LedgerReport::Certified(_)),
                LedgerOutput::Send(envelope) => (envelope.messages.iter())
                    .any(|it| matches!(it, Message::Ledger(LedgerMessage::DayShare { .. }))),
                _ => false,
            };
            let is_allowed = reason.get_fork_proof().is_some() && !is_signature;
            assert!(is_allowed, "output after the halt: {output:?}");
        }
        match output {
            LedgerOutput::Send(envelope) => {
                for recipient in envelope.recipients.iter() {
                    for message in &envelope.messages {
                        let Message::Ledger(message) = message else { panic!("{message:?}") };
                        self.send(index, recipient.as_usize(), message.clone());
                    }
                }
            }
            LedgerOutput::Job(job) => {
                let (paused_duration, unpaused_duration) = (self.encoding_durations.get(&index))
                    .map_or((DEFAULT_JOB_DURATION, DEFAULT_JOB_DURATION), |it| *it);
                let duration = match job.get_kind() {
                    JobKind::Chain => server.chain_step_duration * job.get_iteration_count() as u32,
                    JobKind::ProofVerification => self.verification_duration,
                    JobKind::Download => DEFAULT_JOB_DURATION,
                    JobKind::Encoding | JobKind::OverdueEncoding => paused_duration,
                    JobKind::History => unpaused_duration,
                    JobKind::Sync | JobKind::DayRecords => self.sync_duration,
                };
                let input = LedgerInput::JobCompleted(job.run(&server.context));
                self.schedule_input(duration, index, input);
            }
            LedgerOutput::Report(LedgerReport::Executed(checkpoint)) => {
                process.checkpoints.push(checkpoint)
            }
            LedgerOutput::Report(LedgerReport::Certified(state)) => {
                assert_eq!(process.log.get_head().as_deref(), Some(&*state));
            }
            LedgerOutput::Report(LedgerReport::DayCertificate(certificate)) => {
                process.day_certificate = certificate.map(|certificate| *certificate);
            }
            LedgerOutput::Served(served) => {
                if let Some(previous) = process.served_blocks.last() {
                    let previous_size = previous.block.state.certificate.checkpoint.log_size;
                    let log_size = served.block.state.certificate.checkpoint.log_size;
                    let previous_size = previous_size.max(process.log.get_first_position() - 1);
                    assert_eq!(previous_size + served.block.entries.len() as u64, log_size);
                }
                process.served_blocks.push(served);
            }
            LedgerOutput::Stripe(position, stripe) => _ = process.stripes.insert(position, stripe),
            LedgerOutput::Control(state) => process.control_state = Some(state),
            LedgerOutput::Status(status) => process.status = *status,
            LedgerOutput::Report(
                LedgerReport::Downloaded { .. }
                | LedgerReport::Configuration { .. }
                | LedgerReport::Evidence(_)
                | LedgerReport::Member(_)
                | LedgerReport::KeysRetiring
                | LedgerReport::Records(_)
                | LedgerReport::Unsigned(_)
                | LedgerReport::Left(_),
            )
            | LedgerOutput::Chain(_)
            | LedgerOutput::Peers(_) => {}
            LedgerOutput::Halted(reason) => process.halt_reason = Some(reason),
        }
    }
}
