//! Runs the DAG of the stored log's configuration, and replaces it after a final commit (M8).
//!
//! Its inputs and outputs have peer indexes, and those of the machine inside have member indexes.

mod exclusions;
mod routing;

use super::{
    Admission, ConsensusConfig, ConsensusInput, ConsensusOutput, ConsensusStatus, ResumeCause,
};
use crate::link::PeerMap;
use crate::protocol::{
    LedgerReport, LedgerRequest, MemberContext, PendingWrite, WalContents, WalWrite,
};
use crate::{Context, LinkEvent, Machine, Timestamp};
use exclusions::CarriedExclusions;
use rampart_types::{
    CertifiedState, Checkpoint, ConfigurationNumber, DayCertificate, Digest, Epoch, Federation,
    ServerIndex, ServerSet, VerifiedEvent,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Any implementation of the consensus machine's interface.
pub type ConsensusMachine = Box<dyn Machine<Input = ConsensusInput, Output = ConsensusOutput>>;

/// Builds the machine of one DAG.
pub type ConsensusFactory = Box<dyn FnMut(ConsensusSetup, Timestamp) -> ConsensusMachine + Send>;

/// What the machine of one DAG starts from.
pub struct ConsensusSetup {
    pub context: Context,
    pub config: ConsensusConfig,
    pub wal: WalContents,
    /// The state at which the stored log ends.
    pub head: Option<CertifiedState>,
    pub is_disk_copy: bool,
}

/// The machine of one configuration.
struct Dag {
    machine: ConsensusMachine,
    peers: PeerMap,
    /// The members that have sent no message of this DAG, and may have dropped this server's.
    unswitched_members: ServerSet,
}

enum Phase {
    Running(Box<Dag>),
    /// No machine runs, and the last one's outstanding write and jobs complete. The server is between two
    /// DAGs, is no member, lacks its share, or does not know the configuration of this write-ahead log yet.
    Stopped(WalContents),
}

/// The consensus machine of a server across configurations.
///
/// Events that are submitted before a switch may be dropped. The driver submits all its pending
/// events again when [`ConsensusStatus::configuration_number`] changes.
pub struct ConfigurationSwitch {
    create_machine: ConsensusFactory,
    phase: Phase,
    /// Those of the running machine, or of the last one that ran.
    configuration_number: ConfigurationNumber,
    committee_digest: Digest,
    /// Has configuration 0.
    federation: Arc<Federation>,
    config: ConsensusConfig,
    is_disk_copy: bool,
    /// Whether this process had completed the handshake (R2) when its previous DAG ended, or needs none.
    has_confirmed_disk: bool,
    /// No process with this server's keys has signed in a configuration after this one.
    unsigned_number: Option<ConfigurationNumber>,
    /// The configuration of the last [`LedgerReport::Left`].
    left_number: Option<ConfigurationNumber>,
    /// The end of the durable log.
    head: Option<CertifiedState>,
    /// The configuration after `head`, if it is known and not configuration 0.
    head_number: Option<ConfigurationNumber>,
    /// This server's latest context, until its DAG starts.
    next_member: Option<Box<MemberContext>>,
    day_certificate: Option<Box<DayCertificate>>,
    evidence: Option<Checkpoint>,
    exclusions: CarriedExclusions,
    /// The [`ConsensusStatus::invalid_signers`] of the last DAG, as peer indexes.
    invalid_signers: ServerSet,
    /// The connected peers with their round trips.
    links: BTreeMap<ServerIndex, Option<Duration>>,
    /// Whether the last status is that of a machine, or outdated.
    needs_idle_status: bool,
    is_writing: bool,
    has_records_written_ahead: bool,
    verification_job_count: usize,
    submitted_bytes: u64,
    /// The part of `submitted_bytes` that precedes the running machine.
    earlier_submitted_bytes: u64,
    /// The ledger's records in the running machine, which the driver does not count.
    record_bytes: u64,
    outputs: Vec<ConsensusOutput>,
}

impl ConfigurationSwitch {
    /// Restores a server. The context of `setup` has configuration 0, and may be a non-member's.
    pub fn new(
        setup: ConsensusSetup,
        mut create_machine: ConsensusFactory,
        now: Timestamp,
    ) -> Self {
        let (federation, config) = (setup.context.federation.clone(), setup.config.clone());
        let (head, is_disk_copy) = (setup.head.clone(), setup.is_disk_copy);
        let is_first_dag = setup.context.is_member()
            && setup.wal.get_configuration_number().0 == 0
            && !head.as_ref().is_some_and(follows_change);
        let (phase, outputs) = if is_first_dag {
            let (machine, peers) =
                (create_machine(setup, now), PeerMap::new(federation.committee.iter()));
            (
                Phase::Running(Box::new(Dag {
                    machine,
                    peers,
                    unswitched_members: ServerSet::EMPTY,
                })),
                Vec::new(),
            )
        } else {
            (Phase::Stopped(setup.wal), vec![ConsensusOutput::Ledger(LedgerRequest::StopDag)])
        };
        Self {
            create_machine,
            phase,
            configuration_number: ConfigurationNumber(0),
            committee_digest: federation.configuration.committee_digest,
            federation,
            config,
            is_disk_copy,
            has_confirmed_disk: false,
            unsigned_number: None,
            left_number: None,
            head,
            head_number: None,
            next_member: None,
            day_certificate: None,
            evidence: None,
            exclusions: CarriedExclusions::default(),
            invalid_signers: ServerSet::EMPTY,
            links: BTreeMap::new(),
            needs_idle_status: !is_first_dag,
            is_writing: false,
            has_records_written_ahead: false,
            verification_job_count: 0,
            submitted_bytes: 0,
            earlier_submitted_bytes: 0,
            record_bytes: 0,
            outputs,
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
            ConsensusInput::Submit(events) => self.submitted_bytes += count_bytes(events),
            ConsensusInput::WriteCompleted => self.is_writing = false,
            ConsensusInput::Verified(_) | ConsensusInput::SharesChecked(_) => {
                self.verification_job_count -= 1
            }
            ConsensusInput::Ledger(report) => self.record_report(now, report),
            _ => {}
        }
    }

    fn record_report(&mut self, now: Timestamp, report: &LedgerReport) {
        match report {
            LedgerReport::DayCertificate(certificate) => self.day_certificate = certificate.clone(),
            LedgerReport::Evidence(checkpoint) => self.evidence = Some(*checkpoint),
            LedgerReport::Records(events) => self.record_bytes += count_bytes(events),
            LedgerReport::Member(member) => self.next_member = Some(member.clone()),
            LedgerReport::Unsigned(number) => self.unsigned_number = Some(*number),
            LedgerReport::Left(number) => self.left_number = Some(*number),
            LedgerReport::Certified(head) => self.advance_head(now, head),
            LedgerReport::Configuration { head, configuration } => {
                self.head_number = Some(configuration.number);
                self.advance_head(now, head);
                let member = self.next_member.as_ref();
                self.needs_idle_status |= member.is_none_or(|it| {
                    it.context.federation.configuration.number != configuration.number
                });
            }
            _ => {}
        }
    }

    /// Stops the machine if the durable log, which ends at `head`, needs another DAG.
    fn advance_head(&mut self, now: Timestamp, head: &CertifiedState) {
        let was_live = self.is_head_live();
        self.head = Some(head.clone());
        let is_obsolete = self.is_head_live()
            && follows_change(head)
            && self.head_number != Some(self.configuration_number);
        let Phase::Running(dag) = &mut self.phase else {
            self.needs_idle_status |= !was_live && self.is_head_live();
            return;
        };
        if !is_obsolete {
            return;
        }
        dag.machine.handle_input(now, ConsensusInput::StatusRequest);
        let mut outputs = dag.machine.poll_outputs(now);
        let statuses = outputs.extract_if(.., |it| matches!(it, ConsensusOutput::Status(_)));
        // Without a status, the disk counts as stale.
        let (has_confirmed_disk, is_incomplete) = match statuses.last() {
            Some(ConsensusOutput::Status(it)) => {
                self.exclusions = CarriedExclusions::new(&it, &dag.peers);
                self.invalid_signers = dag.peers.map_to_peers(it.invalid_signers);
                (it.has_confirmed_disk, it.is_recovering)
            }
            _ => (false, true),
        };
        self.forward_outputs(outputs);
        self.has_confirmed_disk = has_confirmed_disk;
        self.is_disk_copy &= !has_confirmed_disk;
        self.phase = Phase::Stopped(WalContents { records: Vec::new(), is_incomplete });
        self.outputs.push(ConsensusOutput::Ledger(LedgerRequest::StopDag));
    }

    /// Clears the mark of a lost disk in the write-ahead log of a joiner that has signed nothing, so
    /// that the proof outlasts a restart before its first DAG.
    fn store_unsigned_state(&mut self) {
        let (Phase::Stopped(wal), Some(number)) = (&mut self.phase, self.unsigned_number) else {
            return;
        };
        let (_, is_recovering) = wal.get_signing_state();
        if !is_recovering
            || wal.get_configuration_number() > number
            || self.is_writing
            || self.has_records_written_ahead
        {
            return;
        }
        // The number keeps a server whose log gets damaged out of the DAGs of an earlier membership.
        let write = WalWrite::start_dag(self.federation.epoch.add_configuration(number), false);
        *wal = WalContents { records: write.records.clone(), is_incomplete: false };
        (self.is_writing, self.needs_idle_status) = (true, true);
        self.outputs.push(ConsensusOutput::Write(PendingWrite::new(write, Vec::new())));
    }

    /// Takes the next step from a stopped machine to that of the head's configuration.
    fn advance_switch(&mut self, now: Timestamp) {
        let member_number =
            self.next_member.as_ref().map(|it| it.context.federation.configuration.number);
        // A server that has left takes the same steps, but starts no machine.
        let has_left = self.left_number == self.head_number;
        let number = self.head_number.filter(|_| {
            (has_left || member_number == self.head_number)
                && self.is_head_live()
                && !self.is_writing
        });
        let (Phase::Stopped(wal), Some(number)) = (&mut self.phase, number) else { return };
        // A damaged log can end before the configuration of the write-ahead log.
        if wal.get_configuration_number() >= number {
            if wal.get_configuration_number() == number
                && self.verification_job_count == 0
                && !has_left
            {
                let wal = std::mem::take(wal);
                self.start_machine(wal, now);
            }
            return;
        }
        let write = if self.has_records_written_ahead {
            // They would otherwise become the first records of the new write-ahead log.
            WalWrite::default()
        } else {
            let is_unsigned =
                self.unsigned_number.take_if(|_| !has_left).is_some_and(|it| it < number);
            self.has_confirmed_disk |= is_unsigned;
            self.is_disk_copy &= !is_unsigned;
            let is_recovering = wal.get_signing_state().1 && !is_unsigned;
            let mut write =
                WalWrite::start_dag(self.federation.epoch.add_configuration(number), is_recovering);
            if let Some(member) = self.next_member.as_ref().filter(|_| !has_left) {
                write
                    .records
                    .extend(std::mem::take(&mut self.exclusions).into_records(&member.peers));
            }
            *wal = WalContents { records: write.records.clone(), is_incomplete: false };
            write
        };
        (self.is_writing, self.has_records_written_ahead) = (true, false);
        self.outputs.push(ConsensusOutput::Write(PendingWrite::new(write, Vec::new())));
    }

    fn start_machine(&mut self, wal: WalContents, now: Timestamp) {
        let MemberContext { context, peers } =
            *self.next_member.take().expect("the ledger has reported it");
        let (number, unswitched_members) =
            (context.federation.configuration.number, context.federation.members);
        tracing::info!(configuration_number = %number, server_index = %context.own_index, "starting the DAG of a configuration");
        (self.configuration_number, self.committee_digest) =
            (number, context.federation.configuration.committee_digest);
        let mut config = self.config.clone();
        if self.has_confirmed_disk {
            config.recovery_grace_period = Duration::ZERO;
        }
        let (head, is_disk_copy) = (self.head.clone(), self.is_disk_copy);
        let machine =
            (self.create_machine)(ConsensusSetup { context, config, wal, head, is_disk_copy }, now);
        let mut dag = Box::new(Dag { machine, peers, unswitched_members });
        (self.earlier_submitted_bytes, self.record_bytes, self.needs_idle_status) =
            (self.submitted_bytes, 0, false);
        self.outputs.push(ConsensusOutput::Ledger(LedgerRequest::StartConfiguration(number)));
        // The new machine starts as a voter.
        self.outputs.push(ConsensusOutput::Ledger(LedgerRequest::SetFollower(false)));
        self.outputs.push(ConsensusOutput::Ledger(LedgerRequest::SetCpuShortage(false)));
        self.outputs.push(ConsensusOutput::Ledger(LedgerRequest::SetChainThrottled(false)));
        for (peer, round_trip) in &self.links {
            dag.replay_link(now, *peer, *round_trip);
        }
        let signers = self.invalid_signers.iter().filter_map(|peer| dag.peers.find_member(peer));
        dag.machine.handle_input(now, ConsensusInput::InvalidSigners(Box::new(signers.collect())));
        let day_certificate = LedgerReport::DayCertificate(self.day_certificate.clone());
        for report in self.evidence.map(LedgerReport::Evidence).into_iter().chain([day_certificate])
        {
            dag.machine.handle_input(now, ConsensusInput::Ledger(report));
        }
        self.phase = Phase::Running(dag);
    }

    fn forward_outputs(&mut self, outputs: Vec<ConsensusOutput>) {
        let (Phase::Running(dag), number) = (&self.phase, self.configuration_number) else {
            return;
        };
        for mut output in outputs {
            match &mut output {
                ConsensusOutput::Send(envelope) => dag.address_envelope(envelope, number),
                ConsensusOutput::Write(write) => {
                    (self.is_writing, self.has_records_written_ahead) = (true, false);
                    write.envelopes.iter_mut().for_each(|it| dag.address_envelope(it, number));
                }
                ConsensusOutput::WriteAhead(_) => self.has_records_written_ahead = true,
                ConsensusOutput::Verify(_) | ConsensusOutput::CheckShares(_) => {
                    self.verification_job_count += 1
                }
                ConsensusOutput::Status(status) => {
                    status.banned_peers = dag.peers.map_to_peers(status.banned_peers);
                    self.complete_status(status);
                }
                _ => {}
            }
            self.outputs.push(output);
        }
    }

    fn complete_status(&self, status: &mut ConsensusStatus) {
        status.max_submitted_bytes = (status.max_submitted_bytes + self.earlier_submitted_bytes)
            .saturating_sub(self.record_bytes);
        // Submissions queue during the round trip of the handshake.
        if self.has_confirmed_disk
            && !(status.has_confirmed_disk || status.is_recovering || status.is_queue_half_full)
            && status.resume_cause.is_none()
        {
            status.admission = Admission::Open;
        }
    }

    /// Returns the status of a server that extends no DAG for more than a moment.
    fn build_idle_status(&self, wal: &WalContents) -> ConsensusStatus {
        let (signing_floor, is_recovering) = wal.get_signing_state();
        let resume_cause = match (self.federation.epoch, self.federation.suspended_until) {
            _ if self.is_head_live() => None,
            (Epoch(0), None) => None,
            (_, None) => Some(ResumeCause::EpochNotStarted),
            (_, Some(_)) => Some(ResumeCause::ResumeUnfinished),
        };
        ConsensusStatus {
            configuration_number: self.configuration_number,
            signing_floor,
            is_recovering,
            resume_cause,
            is_unconfirmed_copy: self.is_disk_copy && resume_cause.is_none(),
            round_interval: self.config.round_interval,
            ..ConsensusStatus::default()
        }
    }
}

impl Machine for ConfigurationSwitch {
    type Input = ConsensusInput;
    type Output = ConsensusOutput;

    fn handle_input(&mut self, now: Timestamp, input: ConsensusInput) {
        self.record_input(now, &input);
        self.route_input(now, input);
    }

    fn poll_outputs(&mut self, now: Timestamp) -> Vec<ConsensusOutput> {
        self.advance_switch(now);
        self.store_unsigned_state();
        if let Phase::Running(dag) = &mut self.phase {
            let outputs = dag.machine.poll_outputs(now);
            self.forward_outputs(outputs);
        }
        if let Phase::Stopped(wal) = &self.phase
            && std::mem::take(&mut self.needs_idle_status)
        {
            self.outputs.push(ConsensusOutput::Status(Box::new(self.build_idle_status(wal))));
        }
        std::mem::take(&mut self.outputs)
    }

    fn get_deadline(&self) -> Timestamp {
        match &self.phase {
            Phase::Running(dag) => dag.machine.get_deadline(),
            Phase::Stopped(_) => Timestamp::MAX,
        }
    }
}

fn follows_change(state: &CertifiedState) -> bool {
    state.resume_state.control.follows_change()
}

fn count_bytes(events: &[VerifiedEvent]) -> u64 {
    events.iter().map(|event| event.as_bytes().len() as u64).sum()
}
