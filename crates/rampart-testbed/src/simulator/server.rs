//! The state of one simulated server: its disk, its clock and its process.

use super::read_limits::ReadLimits;
use super::{CrashKind, Hardware, processor::Processor, simulation::Action};
use crate::memory_disk::MemoryDisk;
use rampart_core::consensus::{BusyTime, ConsensusInput, ConsensusOutput, ConsensusStatus};
use rampart_core::ledger::{LedgerInput, LedgerOutput, LedgerStatus};
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_core::{Context, Machine, Timestamp, link::UplinkScheduler};
use rampart_storage::{LogMaintenance, LogReader, Wal};
use rampart_types::{Checkpoint, CommitIndex, Position, Round, ServerIndex, ServerSet};
use std::{rc::Rc, time::Duration};

/// The work after which a step of consensus takes no further message.
const MAX_STEP_DURATION: Duration = Duration::from_millis(50);

/// Names one of a server's two machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MachineKind {
    Consensus,
    Ledger,
}

/// When a machine's thread runs next.
#[derive(Default)]
pub struct PollSchedule {
    pub poll_at: Option<Duration>,
    /// The end of a blocking disk operation.
    pub busy_until: Duration,
    /// Consecutive polls that had no input, no output and no future deadline.
    pub idle_poll_count: u32,
    /// The peers whose requests the next poll answers.
    pub answered_peers: Vec<ServerIndex>,
}

/// A machine with the inputs that wait for its next poll.
pub struct MachineThread<I, O> {
    pub machine: Box<dyn Machine<Input = I, Output = O>>,
    pub inbox: Vec<I>,
    pub schedule: PollSchedule,
}

impl<I, O> MachineThread<I, O> {
    /// Returns a thread that has no poll scheduled.
    pub fn new(machine: Box<dyn Machine<Input = I, Output = O>>) -> Self {
        Self { machine, inbox: Vec::new(), schedule: PollSchedule::default() }
    }

    /// Passes all inputs, and returns the outputs and the next deadline.
    pub fn poll(&mut self, now: Timestamp) -> (Vec<O>, Timestamp) {
        let had_input = !self.inbox.is_empty();
        for input in self.inbox.drain(..) {
            self.machine.handle_input(now, input);
        }
        let outputs = self.machine.poll_outputs(now);
        let deadline = self.machine.get_deadline();
        let is_idle = !had_input && outputs.is_empty() && deadline <= now;
        self.schedule.idle_poll_count = if is_idle { self.schedule.idle_poll_count + 1 } else { 0 };
        self.schedule.poll_at = None;
        (outputs, deadline)
    }
}

/// A process's monotonic clock.
#[derive(Clone, Copy)]
pub struct Clock {
    /// The simulated time at which the process started.
    pub started_at: Duration,
    /// The clock's reading at `started_at`.
    pub origin: Timestamp,
    pub rate: f64,
}

impl Clock {
    /// Returns the reading at simulated time `time`.
    pub fn read(&self, time: Duration) -> Timestamp {
        self.origin + (time - self.started_at).mul_f64(self.rate)
    }

    /// Returns the simulated time of `reading`. Deadlines beyond a day are shortened to it.
    pub fn to_simulated_time(self, reading: Timestamp) -> Duration {
        let elapsed = reading.saturating_sub(self.origin).min(Duration::from_secs(86_400));
        self.started_at + elapsed.div_f64(self.rate)
    }
}

/// What a running process has reported.
#[derive(Clone, Debug, Default)]
pub struct ProcessView {
    pub consensus: ConsensusStatus,
    pub ledger: LedgerStatus,
    /// The certified control state, once the ledger has restored it.
    pub control_state: Option<std::sync::Arc<rampart_core::ledger::control::ControlState>>,
    pub peers: Option<std::sync::Arc<rampart_core::link::PeerDirectory>>,
    /// The checkpoint of the served log.
    pub served: Option<Checkpoint>,
    /// The last checkpoint that the ledger has executed.
    pub executed: Option<Checkpoint>,
    /// The simulated time at which the newest own vertex of a served commit was created (R5).
    pub fresh_at: Option<Duration>,
    /// When the server next submits its automatic record, and which one it submitted last.
    pub record_retry: Option<(Duration, rampart_types::Record)>,
    /// Decides when it submits its `seal` records.
    pub seal_submitter: Option<rampart_core::ledger::control::RecordSubmitter>,
    /// The answers to reads of pruned stripes.
    pub stripes: std::collections::BTreeMap<
        Position,
        Option<std::sync::Arc<rampart_core::ledger::SealedStripe>>,
    >,
    /// The round of the last vertex that the process has created and sent.
    pub proposed_round: Round,
    /// The index of the last certificate that consensus asked the ledger to download.
    pub catch_up_index: Option<CommitIndex>,
    /// Whether any status has shown `is_recovering`.
    pub has_recovered_disk: bool,
    pub max_pending_vertex_count: usize,
}

impl ProcessView {
    /// Returns the index of the served checkpoint, or 0.
    pub fn get_served_index(&self) -> CommitIndex {
        self.served.map_or(CommitIndex(0), |checkpoint| checkpoint.commit_index)
    }

    /// Returns the size of the served log.
    pub fn get_served_size(&self) -> Position {
        self.served.map_or(Position(0), |checkpoint| checkpoint.log_size)
    }
}

/// Everything that a crash destroys.
pub struct Process {
    pub clock: Clock,
    pub processor: Processor,
    pub consensus: MachineThread<ConsensusInput, ConsensusOutput>,
    pub ledger: MachineThread<LedgerInput, LedgerOutput>,
    pub wal: Wal,
    pub log_reader: LogReader,
    pub maintenance: LogMaintenance,
    pub uplink: UplinkScheduler<Rc<Message>>,
    pub uplink_poll_at: Option<Duration>,
    /// Only the wide-area model has downlinks to protect.
    pub read_limits: Option<ReadLimits>,
    pub connected_peers: ServerSet,
    pub has_outstanding_write: bool,
    pub outstanding_job_count: usize,
    /// Whether a job has failed on a full disk. The ledger may get its result after that fault's end.
    pub has_met_full_disk: bool,
    /// Actions that became due during a pause.
    pub suspended_actions: Vec<Action>,
    pub view: ProcessView,
}

impl Process {
    /// Polls consensus at the simulated time `now`. Each received vertex keeps its thread busy for
    /// `vertex_duration`, and the peers' inputs beyond [`MAX_STEP_DURATION`] wait, as in full sockets.
    pub fn poll_consensus(
        &mut self,
        now: Duration,
        vertex_duration: Duration,
    ) -> (Vec<ConsensusOutput>, Timestamp) {
        let mut step_duration = Duration::ZERO;
        let must_wait = |input: &mut ConsensusInput| match input {
            ConsensusInput::Message { .. } | ConsensusInput::Link { .. }
                if step_duration >= MAX_STEP_DURATION =>
            {
                true
            }
            ConsensusInput::Message { message, .. }
                if matches!(message.get_untagged(), ConsensusMessage::Vertex(_)) =>
            {
                // A follower discards vertices unverified.
                step_duration += vertex_duration * u32::from(!self.view.consensus.is_follower);
                false
            }
            _ => false,
        };
        let backlog: Vec<_> = self.consensus.inbox.extract_if(.., must_wait).collect();
        let consensus = self.processor.take_busy_time() + step_duration;
        if !consensus.is_zero() {
            let consensus = consensus.mul_f64(self.clock.rate);
            self.consensus
                .inbox
                .push(ConsensusInput::Busy(BusyTime { consensus, ..BusyTime::default() }));
        }
        let (outputs, deadline) = self.consensus.poll(self.clock.read(now));
        self.consensus.schedule.busy_until = now + step_duration;
        self.consensus.inbox.extend(backlog);
        match step_duration.is_zero() {
            true => (outputs, deadline),
            false => (outputs, self.clock.read(now + step_duration)),
        }
    }

    /// Returns the poll schedule of one machine.
    pub fn get_schedule(&mut self, kind: MachineKind) -> &mut PollSchedule {
        match kind {
            MachineKind::Consensus => &mut self.consensus.schedule,
            MachineKind::Ledger => &mut self.ledger.schedule,
        }
    }
}

/// One server.
pub struct Server {
    pub context: Context,
    pub hardware: Hardware,
    pub disk: MemoryDisk,
    pub process: Option<Process>,
    /// The number of starts. Actions of an earlier process are discarded.
    pub incarnation: u32,
    /// The active faults that keep the process from starting.
    pub outage_count: u32,
    pub pause_count: u32,
    /// Multiplies the duration of fsyncs and jobs.
    pub slowdown_factor: u32,
    /// The time that consensus takes for a received vertex, during a shortage of CPU time.
    pub vertex_duration: Duration,
    pub is_disk_full: bool,
    /// The crash that the next failed disk operation stands for.
    pub armed_crash: Option<CrashKind>,
    pub power_lost_at: Option<Duration>,
    /// A copy of the disk, and the last round that the server had sent when it was made.
    pub backup: Option<(MemoryDisk, Round)>,
    /// The copy of the chain that outlasts the disk.
    pub home_chain: Vec<rampart_types::Transition>,
    /// What the steps of resumes have stored beside the log.
    pub resume_records: Rc<std::cell::RefCell<rampart_core::resume::ResumeRecords>>,
    /// Earlier messages from and to this server are those of another epoch.
    pub epoch_changed_at: Duration,
}

impl Server {
    /// Returns a new server that has not started.
    pub fn new(context: Context, hardware: Hardware) -> Self {
        let disk = MemoryDisk::new();
        rampart_storage::initialize_data_directory(&disk).expect("a new disk has no faults");
        Self {
            context,
            hardware,
            disk,
            process: None,
            incarnation: 0,
            outage_count: 0,
            pause_count: 0,
            slowdown_factor: 1,
            vertex_duration: Duration::ZERO,
            is_disk_full: false,
            armed_crash: None,
            power_lost_at: None,
            backup: None,
            home_chain: Vec::new(),
            resume_records: Rc::default(),
            epoch_changed_at: Duration::ZERO,
        }
    }
}
