//! The event loop, and what scripts can observe.

use super::checker::{Checker, Violation};
use super::event_queue::EventQueue;
use super::keys::Keys;
use super::network::{Network, Transmission};
use super::scenario::create_random;
use super::scheduler::AdversarialScheduler;
use super::server::{MachineKind, ProcessView, Server};
use super::shared_data::SharedData;
use super::workload::Workload;
use super::{ROUND_INTERVAL, RuleId, Scenario};
use rampart_core::Context;
use rampart_core::consensus::VerificationJob;
use rampart_core::ledger::{LedgerJob, LedgerJobResult};
use rampart_core::protocol::{Envelope, Message, PendingWrite};
use rampart_types::{ServerIndex, ServerSet, VerifiedEvent};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

/// The actions at one simulated time, for each pair of servers, above which a run counts as a livelock.
/// Timeouts are in simulated time, so they cannot end such a run.
const MAX_SIMULTANEOUS_ACTION_COUNT: u64 = 20_000;

/// A job that consensus gives to a worker thread.
pub enum WorkerJob {
    Payloads(VerificationJob),
    Shares(Box<rampart_core::ShareCheck>),
}

/// Work of one process that takes time.
pub enum Task {
    Poll(MachineKind),
    /// Carries out the turns of the uplink scheduler.
    PollUplink,
    /// Reads from the peers that were above their limits.
    RetryReads,
    /// Performs a group commit.
    Write(Box<PendingWrite>),
    /// Makes the records that precede the next group commit durable.
    WriteAhead,
    /// Sends the messages of a completed group commit.
    Release(Vec<Envelope>),
    /// Completes once the processor has been idle for `idle_duration` in all.
    Verify {
        job: WorkerJob,
        idle_duration: Duration,
    },
    RunLedgerJob(Box<LedgerJob>),
    CompleteLedgerJob(Box<LedgerJobResult>),
    /// Merges the log's indexes.
    Maintain,
}

/// Something that happens at a simulated time.
pub enum Action {
    Deliver {
        transmission: Transmission,
        sent_at: Duration,
    },
    Run {
        server: ServerIndex,
        incarnation: u32,
        task: Task,
    },
    /// The peers of a server notice its crash.
    UpdateLinks(ServerIndex),
    SubmitNewEvent,
    SubmitControlEvent,
    SubmitOrder,
    SubmitOwnRecords,
    Resubmit(VerifiedEvent),
    RetryOpenEvents,
    BeginFault(usize),
    EndFault(usize, Option<RuleId>),
}

/// A message as it left its sender.
#[derive(Clone, Debug)]
pub struct SentMessage {
    pub time: Duration,
    pub sender: ServerIndex,
    pub recipients: ServerSet,
    pub message: Message,
}

/// A federation, its network and its clients.
pub struct Simulation {
    pub(super) scenario: Scenario,
    pub(super) keys: Keys,
    pub(super) queue: EventQueue<Action>,
    pub(super) random: ChaCha8Rng,
    pub(super) servers: Vec<Server>,
    pub(super) network: Network,
    pub(super) shared_data: Option<SharedData>,
    pub(super) scheduler: Option<AdversarialScheduler>,
    pub(super) workload: Workload,
    /// Created for the first control event.
    pub(super) switch_load: Option<super::switches::SwitchLoad>,
    pub(super) order_random: Option<rand_chacha::ChaCha8Rng>,
    pub(super) control_load: Option<super::control_load::ControlLoad>,
    pub(super) checker: Checker,
    pub(super) sent_messages: Option<Vec<SentMessage>>,
    /// Whether the scenario's faults are over.
    pub(super) is_healed: bool,
    /// The server that may hold the only copy of entries, so that no fault may change its disk.
    pub(super) intact_server: Option<ServerIndex>,
    /// The members that are not `current` by their last status, because they await their shards (H5).
    pub(super) awaiting_servers: ServerSet,
    pub(super) action_count: u64,
    /// The time of the latest action, and the number of actions at that time.
    simultaneous_actions: (Duration, u64),
    pub(super) disk_scan_count: u64,
    pub(super) traffic: super::traffic::Traffic,
}

impl Simulation {
    /// Starts all servers, and schedules the load and the faults of `scenario`.
    pub fn new(scenario: Scenario) -> Result<Self, Violation> {
        let keys = Keys::generate(&scenario);
        let (seed, committee) = (scenario.seed, scenario.committee);
        let contexts = keys.create_contexts();
        let scheduler = scenario.has_adversarial_scheduler.then(|| {
            let servers = scenario.get_liar_set().iter().chain(scenario.get_honest_set().iter());
            let corrupted = servers.take(committee.get_max_faulty());
            let corrupted: Vec<_> = corrupted.map(|server| &contexts[server.as_usize()]).collect();
            AdversarialScheduler::new(contexts[0].clone(), &corrupted, create_random(seed, 2))
        });
        let servers = contexts.into_iter().zip(&scenario.hardware);
        let mut simulation = Self {
            queue: EventQueue::default(),
            random: create_random(seed, 3),
            servers: servers.map(|(context, hardware)| Server::new(context, *hardware)).collect(),
            network: Network::new(&scenario, create_random(seed, 4)),
            shared_data: scenario.shares_data.then(|| SharedData::new(&keys.federation)),
            scheduler,
            workload: Workload::new(&scenario, create_random(seed, 5)),
            checker: Checker::new(&scenario, keys.clone()),
            control_load: None,
            order_random: None,
            switch_load: None,
            sent_messages: None,
            is_healed: false,
            intact_server: None,
            awaiting_servers: ServerSet::EMPTY,
            action_count: 0,
            simultaneous_actions: (Duration::ZERO, 0),
            disk_scan_count: 0,
            traffic: Default::default(),
            keys,
            scenario,
        };
        for (index, fault) in simulation.scenario.faults.iter().enumerate() {
            simulation.queue.push(fault.start, Action::BeginFault(index));
        }
        simulation.queue.push(Duration::ZERO, Action::SubmitNewEvent);
        if simulation.scenario.switch_count > 0 || simulation.scenario.has_small_segments() {
            simulation.start_switch_load();
        }
        if simulation.scenario.orders_per_second > 0.0 {
            simulation.queue.push(Duration::ZERO, Action::SubmitOrder);
        }
        if simulation.scenario.control_events_per_second > 0.0 {
            simulation.queue.push(Duration::ZERO, Action::SubmitControlEvent);
        }
        for server in committee.iter() {
            simulation.start_server(server)?;
        }
        Ok(simulation)
    }

    /// Returns the simulated time.
    pub fn get_time(&self) -> Duration {
        self.queue.get_time()
    }

    /// Returns the definition of the run.
    pub fn get_scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// Returns a server's keys, with which a script can speak for a liar.
    pub fn get_context(&self, server: ServerIndex) -> &Context {
        &self.servers[server.as_usize()].context
    }

    /// Returns what a server's process has reported, or `None` while it is down.
    pub fn get_view(&self, server: ServerIndex) -> Option<&ProcessView> {
        self.servers[server.as_usize()].process.as_ref().map(|process| &process.view)
    }

    /// Returns the checkers' record of the run.
    pub fn get_checker(&self) -> &Checker {
        &self.checker
    }

    /// Returns the number of messages that the adversarial scheduler has postponed to hurt a leader.
    pub fn get_targeted_message_count(&self) -> u64 {
        self.scheduler.as_ref().map_or(0, |scheduler| scheduler.targeted_count)
    }

    /// Keeps every message that is sent from now on.
    pub fn record_messages(&mut self) {
        self.sent_messages.get_or_insert_default();
    }

    /// Returns the messages since [`Simulation::record_messages`].
    pub fn get_sent_messages(&self) -> &[SentMessage] {
        self.sent_messages.as_deref().unwrap_or_default()
    }

    /// Advances the simulation by `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let limit = self.get_time() + duration;
        while let Some(action) = self.queue.pop_until(limit) {
            self.perform_action(action)?;
        }
        Ok(())
    }

    /// Advances the simulation until `condition` holds. It is tested after every action, so no
    /// further message leaves once it holds. `description` names it if the timeout expires.
    pub fn run_until(
        &mut self,
        description: &str,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let limit = self.get_time() + ROUND_INTERVAL * super::convergence::TIMEOUT_ROUND_COUNT;
        while !condition(self) {
            let Some(action) = self.queue.pop_until(limit) else {
                return Err(self.build_stall(description.to_owned()));
            };
            self.perform_action(action)?;
        }
        Ok(())
    }

    fn perform_action(&mut self, action: Action) -> Result<(), Violation> {
        self.action_count += 1;
        let (time, (previous_time, previous_count)) = (self.get_time(), self.simultaneous_actions);
        let action_count = if time == previous_time { previous_count + 1 } else { 1 };
        self.simultaneous_actions = (time, action_count);
        if action_count > MAX_SIMULTANEOUS_ACTION_COUNT * (self.servers.len() as u64).pow(2) {
            return Err(Violation::Livelock { time, action_count });
        }
        match action {
            Action::Deliver { transmission, sent_at } => self.deliver(transmission, sent_at),
            Action::Run { server, incarnation, task } => {
                let state = &mut self.servers[server.as_usize()];
                match &mut state.process {
                    Some(process) if state.incarnation == incarnation && state.pause_count > 0 => {
                        process.suspended_actions.push(Action::Run { server, incarnation, task });
                    }
                    Some(_) if state.incarnation == incarnation => self.run_task(server, task)?,
                    _ => {}
                }
            }
            Action::UpdateLinks(server) => self.update_links(server),
            Action::SubmitNewEvent => self.submit_new_event(),
            Action::SubmitOrder => self.submit_random_order(),
            Action::SubmitControlEvent => self.submit_control_event(),
            Action::SubmitOwnRecords => {
                if self.checker.epochs.iter().any(|epoch| epoch.0 > 0) {
                    self.follow_later_epochs()?;
                }
                self.submit_own_records()
            }
            Action::Resubmit(event) => self.resubmit_event(event),
            Action::RetryOpenEvents => self.retry_open_events(),
            Action::BeginFault(_) | Action::EndFault(..) if self.is_healed => {}
            Action::BeginFault(index) => self.begin_fault(index)?,
            Action::EndFault(index, rule) => self.end_fault(index, rule)?,
        }
        Ok(())
    }
}
