//! Runs the DAG of the stored log's configuration, and replaces it after a final commit (M8).

use super::{
    Admission, ConsensusConfig, ConsensusInput, ConsensusOutput, ConsensusStatus, ResumeCause,
};
use crate::protocol::{
    Envelope, LedgerReport, LedgerRequest, Message, PendingWrite, WalContents, WalRecord, WalWrite,
};
use crate::{LinkEvent, Machine, Timestamp};
use rampart_types::{
    CertifiedState, Checkpoint, Configuration, ConfigurationNumber, DayCertificate, Epoch,
    Federation, Position, Round, ServerIndex, ServerSet,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Any implementation of the consensus machine's interface.
pub type ConsensusMachine = Box<dyn Machine<Input = ConsensusInput, Output = ConsensusOutput>>;
/// Builds the machine of one DAG, with a signer and a verifier for its federation.
pub type ConsensusFactory = Box<dyn FnMut(ConsensusSetup, Timestamp) -> ConsensusMachine + Send>;

/// What the machine of one DAG starts from.
pub struct ConsensusSetup {
    pub federation: Arc<Federation>,
    pub config: ConsensusConfig,
    pub wal: WalContents,
    /// The state at which the stored log ends.
    pub head: Option<CertifiedState>,
    pub is_disk_copy: bool,
}

enum Phase {
    /// The machine extends the DAG of `configuration_number`.
    Running,
    /// The configuration of this write-ahead log is unknown, because the ledger is restoring the
    /// control state or a damaged log ends before it. The machine only follows certificates.
    Suspended(WalContents),
    /// The machine gets no input, and its outstanding write and jobs complete. The contents are
    /// those of the write-ahead log that matter afterwards.
    Stopped(WalContents),
}

/// The consensus machine of a server across configurations.
///
/// Events that are submitted before a switch may be dropped. The driver submits all its pending
/// events again when [`ConsensusStatus::configuration_number`] changes.
pub struct ConfigurationSwitch {
    machine: ConsensusMachine,
    create_machine: ConsensusFactory,
    phase: Phase,
    /// That of the running machine, or of the last one that ran.
    configuration_number: ConfigurationNumber,
    /// Has configuration 0.
    federation: Arc<Federation>,
    config: ConsensusConfig,
    is_disk_copy: bool,
    /// Whether this process had completed the handshake (R2) when its previous DAG ended.
    has_confirmed_disk: bool,
    /// The end of the durable log.
    head: Option<CertifiedState>,
    /// The configuration after `head`, if it is known and not configuration 0.
    head_configuration: Option<Arc<Configuration>>,
    day_certificate: Option<Box<DayCertificate>>,
    evidence: Option<Checkpoint>,
    /// The connected peers with their round trips.
    links: BTreeMap<ServerIndex, Option<Duration>>,
    /// The peers that have sent no message of the running DAG, and may have dropped this server's.
    unswitched_peers: ServerSet,
    is_writing: bool,
    has_records_written_ahead: bool,
    verification_job_count: usize,
    submitted_bytes: u64,
    /// The part of `submitted_bytes` that precedes the running machine.
    earlier_submitted_bytes: u64,
    outputs: Vec<ConsensusOutput>,
}

impl ConfigurationSwitch {
    /// Restores a server. The federation of `setup` has configuration 0.
    pub fn new(
        mut setup: ConsensusSetup,
        mut create_machine: ConsensusFactory,
        now: Timestamp,
    ) -> Self {
        let (federation, config) = (setup.federation.clone(), setup.config.clone());
        let (head, is_disk_copy) = (setup.head.clone(), setup.is_disk_copy);
        let mut phase = Phase::Running;
        if setup.wal.get_configuration_number().0 > 0 || head.as_ref().is_some_and(follows_change) {
            phase = Phase::Suspended(std::mem::take(&mut setup.wal));
            Arc::make_mut(&mut setup.federation).suspended_until = Some(Position(u64::MAX));
        }
        Self {
            machine: create_machine(setup, now),
            create_machine,
            phase,
            configuration_number: ConfigurationNumber(0),
            federation,
            config,
            is_disk_copy,
            has_confirmed_disk: false,
            head,
            head_configuration: None,
            day_certificate: None,
            evidence: None,
            links: BTreeMap::new(),
            unswitched_peers: ServerSet::EMPTY,
            is_writing: false,
            has_records_written_ahead: false,
            verification_job_count: 0,
            submitted_bytes: 0,
            earlier_submitted_bytes: 0,
            outputs: Vec::new(),
        }
    }

    /// Returns whether no resume keeps this server from continuing after its stored log (R6).
    fn is_head_live(&self) -> bool {
        self.head.as_ref().is_some_and(|head| head.is_live_in(&self.federation))
    }

    /// Remembers what the next machine needs of `input`.
    fn record_input(&mut self, now: Timestamp, input: &ConsensusInput) {
        match input {
            ConsensusInput::Link { peer, event } => match *event {
                LinkEvent::Connected => _ = self.links.entry(*peer).or_default(),
                LinkEvent::Disconnected => _ = self.links.remove(peer),
                LinkEvent::RoundTrip(duration) => {
                    self.links.entry(*peer).and_modify(|it| *it = Some(duration));
                }
            },
            ConsensusInput::Submit(events) => {
                self.submitted_bytes +=
                    events.iter().map(|it| it.as_bytes().len() as u64).sum::<u64>()
            }
            ConsensusInput::WriteCompleted => self.is_writing = false,
            ConsensusInput::Verified(_) => self.verification_job_count -= 1,
            ConsensusInput::Ledger(LedgerReport::DayCertificate(certificate)) => {
                self.day_certificate = certificate.clone()
            }
            ConsensusInput::Ledger(LedgerReport::Evidence(checkpoint)) => {
                self.evidence = Some(*checkpoint)
            }
            ConsensusInput::Ledger(LedgerReport::Certified(head)) => {
                self.head = Some(CertifiedState::clone(head));
                self.stop_obsolete_machine(now);
            }
            ConsensusInput::Ledger(LedgerReport::Configuration { head, configuration }) => {
                self.head = Some(CertifiedState::clone(head));
                self.head_configuration = Some(configuration.clone());
                self.stop_obsolete_machine(now);
            }
            _ => {}
        }
    }

    /// Stops the machine if the durable log needs another DAG.
    fn stop_obsolete_machine(&mut self, now: Timestamp) {
        if !self.is_head_live() || !self.head.as_ref().is_some_and(follows_change) {
            return;
        }
        let head_number = self.head_configuration.as_ref().map(|it| it.number);
        match &mut self.phase {
            Phase::Suspended(wal) if head_number >= Some(wal.get_configuration_number()) => {
                self.phase = Phase::Stopped(std::mem::take(wal))
            }
            Phase::Running if head_number != Some(self.configuration_number) => {
                self.machine.handle_input(now, ConsensusInput::StatusRequest);
                let mut outputs = self.machine.poll_outputs(now);
                let statuses =
                    outputs.extract_if(.., |it| matches!(it, ConsensusOutput::Status(_)));
                // Without a status, the disk counts as stale.
                let (has_confirmed_disk, is_incomplete) = match statuses.last() {
                    Some(ConsensusOutput::Status(it)) => (it.has_confirmed_disk, it.is_recovering),
                    _ => (false, true),
                };
                self.forward_outputs(outputs);
                self.has_confirmed_disk = has_confirmed_disk;
                self.is_disk_copy &= !has_confirmed_disk;
                self.phase = Phase::Stopped(WalContents { records: Vec::new(), is_incomplete });
            }
            _ => {}
        }
    }

    /// Takes the next step from a stopped machine to that of the head's configuration.
    fn advance_switch(&mut self, now: Timestamp) {
        let (Phase::Stopped(wal), Some(configuration)) =
            (&mut self.phase, &self.head_configuration)
        else {
            return;
        };
        if self.is_writing {
            return;
        }
        let write = if wal.get_configuration_number() == configuration.number {
            if self.verification_job_count == 0 {
                let (wal, configuration) =
                    (std::mem::take(wal), Configuration::clone(configuration));
                self.start_machine(wal, configuration, now);
            }
            return;
        } else if self.has_records_written_ahead {
            // They would otherwise become the first records of the new write-ahead log.
            WalWrite::default()
        } else {
            let (_, is_recovering) = wal.get_signing_state();
            let records = vec![
                WalRecord::Epoch(self.federation.epoch.add_configuration(configuration.number)),
                WalRecord::SigningState { floor: Round(0), is_recovering },
            ];
            *wal = WalContents { records: records.clone(), is_incomplete: false };
            WalWrite { records, prune_round: Some(Round(u64::MAX)) }
        };
        self.forward_outputs(vec![ConsensusOutput::Write(PendingWrite::new(write, Vec::new()))]);
    }

    fn start_machine(&mut self, wal: WalContents, configuration: Configuration, now: Timestamp) {
        let number = configuration.number;
        tracing::info!(configuration_number = %number, "starting the DAG of a configuration");
        let Federation { genesis, coin_keys, epoch, suspended_until, .. } =
            (*self.federation).clone();
        assert_eq!(configuration.dealings_digest, None, "a switch keeps the coin key");
        let federation = Federation::with_configuration(genesis, configuration, coin_keys)
            .expect("the control state has validated the parameters");
        let federation = Arc::new(Federation { epoch, suspended_until, ..federation });
        let mut config = self.config.clone();
        if self.has_confirmed_disk {
            config.recovery_grace_period = Duration::ZERO;
        }
        let (head, is_disk_copy) = (self.head.clone(), self.is_disk_copy);
        self.machine = (self.create_machine)(
            ConsensusSetup { federation, config, wal, head, is_disk_copy },
            now,
        );
        (self.phase, self.configuration_number) = (Phase::Running, number);
        self.unswitched_peers = self.federation.members;
        self.earlier_submitted_bytes = self.submitted_bytes;
        self.outputs.push(ConsensusOutput::Ledger(LedgerRequest::StartConfiguration(number)));
        // The new machine starts as a voter.
        self.outputs.push(ConsensusOutput::Ledger(LedgerRequest::SetFollower(false)));
        for peer in self.links.keys().copied().collect::<ServerSet>().iter() {
            self.replay_link(now, peer);
        }
        let day_certificate = LedgerReport::DayCertificate(self.day_certificate.clone());
        for report in self.evidence.map(LedgerReport::Evidence).into_iter().chain([day_certificate])
        {
            self.machine.handle_input(now, ConsensusInput::Ledger(report));
        }
    }

    /// Makes the machine repeat what a connected `peer` may have missed.
    fn replay_link(&mut self, now: Timestamp, peer: ServerIndex) {
        let Some(round_trip) = self.links.get(&peer) else { return };
        for event in [LinkEvent::Connected].into_iter().chain(round_trip.map(LinkEvent::RoundTrip))
        {
            self.machine.handle_input(now, ConsensusInput::Link { peer, event });
        }
    }

    fn forward_outputs(&mut self, outputs: Vec<ConsensusOutput>) {
        let number = self.configuration_number;
        for mut output in outputs {
            match &mut output {
                ConsensusOutput::Send(envelope) => tag_messages(envelope, number),
                ConsensusOutput::Write(write) => {
                    (self.is_writing, self.has_records_written_ahead) = (true, false);
                    write.envelopes.iter_mut().for_each(|it| tag_messages(it, number));
                }
                ConsensusOutput::WriteAhead(_) => self.has_records_written_ahead = true,
                ConsensusOutput::Verify(_) => self.verification_job_count += 1,
                ConsensusOutput::Status(status) => self.complete_status(status),
                _ => {}
            }
            self.outputs.push(output);
        }
    }

    fn complete_status(&self, status: &mut ConsensusStatus) {
        status.max_submitted_bytes += self.earlier_submitted_bytes;
        if let Phase::Suspended(wal) = &self.phase {
            (status.signing_floor, status.is_recovering) = wal.get_signing_state();
            if self.is_head_live()
                || (self.federation.epoch, self.federation.suspended_until) == (Epoch(0), None)
            {
                (status.resume_cause, status.is_unconfirmed_copy) = (None, self.is_disk_copy);
            } else if self.federation.suspended_until.is_none() {
                status.resume_cause = Some(ResumeCause::EpochNotStarted);
            }
        }
        // Submissions queue during the round trip of the handshake.
        if self.has_confirmed_disk
            && !(status.has_confirmed_disk || status.is_recovering || status.is_queue_half_full)
            && status.resume_cause.is_none()
        {
            status.admission = Admission::Open;
        }
    }
}

impl Machine for ConfigurationSwitch {
    type Input = ConsensusInput;
    type Output = ConsensusOutput;

    fn handle_input(&mut self, now: Timestamp, input: ConsensusInput) {
        self.record_input(now, &input);
        if matches!(self.phase, Phase::Stopped(_)) {
            return;
        }
        if let ConsensusInput::Message { sender, message }
        | ConsensusInput::Refusal { sender, request: message } = &input
            && let Some(number) = message.get_configuration_number()
        {
            if number != self.configuration_number {
                return;
            }
            // A refusal repeats the tag of this server's request.
            if self.unswitched_peers.contains(*sender)
                && matches!(input, ConsensusInput::Message { .. })
            {
                self.unswitched_peers.remove(*sender);
                self.replay_link(now, *sender);
            }
        }
        let input = match input {
            ConsensusInput::Message { sender, message } => {
                ConsensusInput::Message { sender, message: message.remove_tag() }
            }
            ConsensusInput::Refusal { sender, request } => {
                ConsensusInput::Refusal { sender, request: request.remove_tag() }
            }
            input => input,
        };
        self.machine.handle_input(now, input);
    }

    fn poll_outputs(&mut self, now: Timestamp) -> Vec<ConsensusOutput> {
        self.advance_switch(now);
        if !matches!(self.phase, Phase::Stopped(_)) {
            let outputs = self.machine.poll_outputs(now);
            self.forward_outputs(outputs);
        }
        std::mem::take(&mut self.outputs)
    }

    fn get_deadline(&self) -> Timestamp {
        match self.phase {
            Phase::Stopped(_) => Timestamp::MAX,
            _ => self.machine.get_deadline(),
        }
    }
}

fn follows_change(state: &CertifiedState) -> bool {
    state.resume_state.control.follows_change()
}

fn tag_messages(envelope: &mut Envelope, number: ConfigurationNumber) {
    if number.0 > 0 {
        let add_tag = |message| match message {
            Message::Consensus(message) => Message::Consensus(message.add_tag(number)),
            message => message,
        };
        envelope.messages =
            std::mem::take(&mut envelope.messages).into_iter().map(add_tag).collect();
    }
}
