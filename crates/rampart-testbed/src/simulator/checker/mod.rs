//! Checks what honest servers send, serve and store. Liars' outputs are not checked.

mod agreement;
mod bounds;
mod day;
mod log;
mod orders;
mod signing;
mod violation;

pub use violation::Violation;

use super::{Scenario, keyring::OwnEvents, keys::Keys, server::Process};
use agreement::AgreementChecker;
use day::DayChecker;
use log::LogChecker;
use rampart_core::ledger::{CertifiedBlock, StoreError};
use rampart_core::protocol::{ConsensusMessage, LedgerMessage, Message, RecoveryReply};
use rampart_storage::LogReader;

use rampart_types::{
    Checkpoint, CommitIndex, Day, Entry, Epoch, Event, EventId, Position, Round, ServerIndex,
    ServerSet, Statement, Vertex,
};
use signing::{SigningChecker, get_round_offset};
use std::{collections::BTreeSet, time::Duration};

/// What one server has served from its current disk.
#[derive(Clone, Default)]
struct ServedHistory {
    checkpoint: Option<Checkpoint>,
    /// Each time at which the served log grew, with its new size.
    sizes: Vec<(Duration, Position)>,
}

/// Passes each observation to the checkers that it concerns.
pub struct Checker {
    keys: Keys,
    server_count: usize,
    pub(super) own_events: OwnEvents,
    liars: ServerSet,
    /// The servers on whose disks a fault has flipped a bit.
    pub(super) corrupted_servers: ServerSet,
    /// The epoch in which each server has links.
    pub(super) epochs: Vec<Epoch>,
    signing: SigningChecker,
    agreement: AgreementChecker,
    log: LogChecker,
    days: DayChecker,
    served: Vec<ServedHistory>,
    latest_checkpoint: Option<Checkpoint>,
}

impl Checker {
    pub(super) fn new(scenario: &Scenario, keys: Keys) -> Self {
        let (committee, own_events) = (scenario.committee, OwnEvents::default());
        let required_share_count = scenario.get_min_committee().get_quorum() - scenario.liars.len();
        Self {
            liars: scenario.get_liar_set(),
            corrupted_servers: ServerSet::EMPTY,
            epochs: vec![Epoch(0); committee.get_size()],
            signing: SigningChecker::new(committee),
            agreement: AgreementChecker::default(),
            log: LogChecker::new(
                keys.federation.clone(),
                keys.verifier.clone(),
                own_events.clone(),
            ),
            days: DayChecker::new(scenario, required_share_count),
            served: vec![ServedHistory::default(); committee.get_size()],
            latest_checkpoint: None,
            keys,
            server_count: committee.get_size(),
            own_events,
        }
    }

    /// Returns the longest log that an honest server has served.
    pub fn get_entries(&self) -> &[Entry] {
        &self.log.entries
    }

    /// Returns the position of a served event.
    pub fn find_position(&self, id: &EventId) -> Option<Position> {
        self.log.positions.get(id).copied()
    }

    /// Returns the newest checkpoint that an honest server has served.
    pub fn get_latest_checkpoint(&self) -> Option<Checkpoint> {
        self.latest_checkpoint
    }

    /// Returns the index of the last commit that `server` has served from its current log.
    pub fn get_served_index(&self, server: ServerIndex) -> Option<CommitIndex> {
        self.served[server.as_usize()].checkpoint.map(|checkpoint| checkpoint.commit_index)
    }

    /// Returns the highest index for which the liars could have assembled a certificate.
    pub fn get_certifiable_index(&self) -> CommitIndex {
        self.agreement.get_certifiable_index(Duration::MAX)
    }

    /// Returns the latest day that an honest server has entered.
    pub fn get_latest_day(&self) -> Day {
        Day(self.days.start_times.len() as u32 - 1)
    }

    /// Returns when the first honest server entered each day.
    pub fn get_day_start_times(&self) -> &[Duration] {
        &self.days.start_times
    }

    /// Returns when `server` first served `position`.
    pub fn find_serving_time(&self, server: ServerIndex, position: Position) -> Option<Duration> {
        let sizes = &self.served[server.as_usize()].sizes;
        sizes.get(sizes.partition_point(|(_, size)| *size < position)).map(|(time, _)| *time)
    }

    /// Returns every size that the served log of an honest server has had.
    pub(super) fn list_served_sizes(&self) -> BTreeSet<Position> {
        self.served.iter().flat_map(|history| &history.sizes).map(|(_, size)| *size).collect()
    }

    /// Returns the liars, and the servers that have lost a disk and not recovered.
    pub fn get_faulty_servers(&self) -> ServerSet {
        self.liars | self.signing.get_faulty_servers()
    }

    /// Returns the servers that have equivocated after a rollback that no peer had to reveal.
    pub fn get_double_signers(&self) -> ServerSet {
        self.signing.double_signers
    }

    /// Returns the highest round that honest `server` has sent.
    pub fn get_sent_round(&self, server: ServerIndex) -> Round {
        self.signing.get_sent_round(server)
    }

    /// Returns the control state after the longest served log.
    pub fn get_control_state(&self) -> &rampart_core::ledger::control::ControlState {
        &self.log.control_state
    }

    pub(super) fn observe_submission(&mut self, event: &Event) {
        self.log.submitted_events.insert(event.get_id(), event.clone());
    }

    pub(super) fn observe_plan_signature(
        &mut self,
        server: ServerIndex,
        planned: Checkpoint,
    ) -> Result<(), Violation> {
        match self.liars.contains(server) {
            true => Ok(()),
            false => self.agreement.observe_plan_signature(server, planned),
        }
    }

    /// Checks that the log extends whatever was certifiable in an epoch before its own (R6).
    pub(super) fn check_earlier_epochs(&self) -> Result<(), Violation> {
        let epoch = self.latest_checkpoint.map_or(Epoch(0), |it| it.commit_index.get_epoch());
        let mut checkpoints = self.agreement.certifiable_checkpoints.range(..epoch);
        checkpoints.try_for_each(|(_, checkpoint)| {
            self.log
                .check_checkpoint(checkpoint)
                .map_err(|reason| Violation::VoidReceipt { reason })
        })
    }

    pub(super) fn observe_log_loss(&mut self, server: ServerIndex) {
        self.served[server.as_usize()] = ServedHistory::default();
    }

    pub(super) fn observe_disk_loss(&mut self, server: ServerIndex, backup_round: Option<Round>) {
        self.observe_log_loss(server);
        self.signing.observe_disk_loss(server, backup_round);
    }

    /// Checks that a restarted server still has everything that it served.
    pub(super) fn observe_start(
        &mut self,
        now: Duration,
        server: ServerIndex,
        head: Option<Checkpoint>,
        reader: &LogReader,
    ) -> Result<(), Violation> {
        if self.liars.contains(server) {
            return Ok(());
        }
        let get_index =
            |head: Option<Checkpoint>| head.map_or(CommitIndex(0), |head| head.commit_index);
        let previous = std::mem::replace(&mut self.served[server.as_usize()].checkpoint, head);
        let (served, stored) = (get_index(previous), get_index(head));
        if stored < served {
            return Err(Violation::LostCommit { server, served, stored });
        }
        if let Some(head) = head {
            self.agreement.observe_served(server, head, None)?;
            // The replay of a resume can end a day that no running server has ended.
            self.days.observe_day(now, server, head.day)?;
        }
        // A crash may have come between storing a block and reporting it.
        self.check_stored_log(server, reader).map(|_| ())
    }

    pub(super) fn observe_message(
        &mut self,
        now: Duration,
        sender: ServerIndex,
        message: &Message,
    ) -> Result<(), Violation> {
        match (message, message.get_consensus_message()) {
            _ if self.liars.contains(sender) => Ok(()),
            (Message::Consensus(tagged), Some(ConsensusMessage::Vertex(vertex)))
                if self.is_author(sender, tagged, vertex) =>
            {
                self.signing.observe_vertex(
                    sender,
                    vertex,
                    get_round_offset(
                        self.epochs[sender.as_usize()],
                        tagged.get_configuration_number(),
                    ),
                )
            }
            (_, Some(ConsensusMessage::CheckpointShare { commit_index, share })) => {
                let statement = self.keys.statements[sender.as_usize()].lock().get(share).copied();
                match statement {
                    Some(Statement::Checkpoint(signed)) if signed.commit_index == *commit_index => {
                        self.agreement.observe_share(
                            now,
                            sender,
                            signed,
                            self.count_required_shares(&signed),
                        )
                    }
                    statement => {
                        let reason = format!("share of index {commit_index} signs {statement:?}");
                        Err(Violation::InvalidMessage { sender, reason })
                    }
                }
            }
            (_, Some(ConsensusMessage::RecoveryRequest { nonce })) => {
                self.signing.observe_recovery_request(sender, *nonce);
                Ok(())
            }
            (Message::Ledger(LedgerMessage::DayShare { day, .. }), _) => {
                self.days.observe_share(now, sender, *day)
            }
            _ => Ok(()),
        }
    }

    fn is_author(&self, sender: ServerIndex, message: &ConsensusMessage, vertex: &Vertex) -> bool {
        let number = message.get_configuration_number().unwrap_or_default();
        self.keys.configurations.lock()[&number].1.find_member(sender) == Some(vertex.author)
    }

    /// Returns the honest shares with which the liars could certify `checkpoint`.
    fn count_required_shares(&self, checkpoint: &Checkpoint) -> usize {
        let configurations = self.keys.configurations.lock();
        let (_, members) = configurations
            .values()
            .find(|it| it.0 == checkpoint.committee_digest)
            .expect("its signer runs it");
        members.get_committee().get_quorum()
            - self.liars.iter().filter_map(|it| members.find_member(it)).count()
    }

    pub(super) fn observe_delivery(
        &mut self,
        sender: ServerIndex,
        recipient: ServerIndex,
        message: &ConsensusMessage,
    ) {
        if let ConsensusMessage::RecoveryReply(RecoveryReply { nonce, latest_vertex, .. }) =
            message.get_untagged()
        {
            let shown_vertex = latest_vertex.as_ref().filter(|_| !self.liars.contains(sender));
            let offset = get_round_offset(
                self.epochs[sender.as_usize()],
                message.get_configuration_number(),
            );
            let shown_round = shown_vertex.map_or(Round(0), |vertex| vertex.round + offset);
            self.signing.observe_recovery_reply(recipient, sender, *nonce, shown_round);
        }
    }

    pub(super) fn observe_day(
        &mut self,
        now: Duration,
        server: ServerIndex,
        day: Day,
    ) -> Result<(), Violation> {
        if self.liars.contains(server) { Ok(()) } else { self.days.observe_day(now, server, day) }
    }

    pub(super) fn observe_block(
        &mut self,
        now: Duration,
        server: ServerIndex,
        block: &CertifiedBlock,
        fresh_at: Option<Duration>,
        reader: &LogReader,
    ) -> Result<(), Violation> {
        if self.liars.contains(server) {
            return Ok(());
        }
        self.check_unobserved_entries(server, reader)?;
        let certificate = &block.state.certificate;
        let (checkpoint, index) = (certificate.checkpoint, certificate.checkpoint.commit_index);

        self.agreement.observe_served(server, checkpoint, fresh_at)?;
        self.days.observe_day(now, server, checkpoint.day)?;
        let history = &mut self.served[server.as_usize()];
        let previous_size = history.checkpoint.replace(checkpoint).map(|head| head.log_size);
        history.sizes.push((now, checkpoint.log_size));
        if self.latest_checkpoint.is_none_or(|latest| latest.commit_index < index) {
            self.latest_checkpoint = Some(checkpoint);
        }
        // The first block after a snapshot skips the entries before it.
        let skipped_size = block
            .entries
            .first()
            .map(|it| it.position - 1)
            .filter(|it| *it < reader.get_first_position());
        let previous_size = previous_size.max(skipped_size);
        self.check_entries(server, previous_size.unwrap_or_default(), &block.entries, &checkpoint)?;
        self.log.check_certificate(&block.state).map_err(|reason| Violation::InvalidCertificate {
            server,
            index,
            reason,
        })
    }

    /// Returns whether servers have served `entry`, or it is the stub of such an entry that an approved order names.
    pub(super) fn is_served_entry(&mut self, entry: &Entry) -> bool {
        self.log.orders.certifiable_size = self.agreement.get_certifiable_size();
        self.log.is_known_entry(entry)
    }

    /// Checks that the `peers` that `server` bans, or excludes as equivocators, are faulty (S3).
    pub(super) fn observe_bans(
        &self,
        server: ServerIndex,
        mut peers: ServerSet,
    ) -> Result<(), Violation> {
        if self.signing.may_repeat_lost_round(server) {
            peers.remove(server);
        }
        match (peers - self.liars - self.get_double_signers()).iter().next() {
            Some(peer) if !self.liars.contains(server) => {
                Err(Violation::HonestPeerBanned { server, peer })
            }
            _ => Ok(()),
        }
    }

    /// Checks that the ledger of `server`, which bans the source of an invalid reply, has seen none
    /// unless there are liars.
    pub(super) fn observe_invalid_replies(
        &self,
        server: ServerIndex,
        reply_count: u64,
    ) -> Result<(), Violation> {
        match reply_count > 0 && self.liars.is_empty() {
            true => Err(Violation::HonestSourceBanned { server }),
            false => Ok(()),
        }
    }

    /// Checks the queue sizes and the freshness claim in the latest status of `process`.
    pub(super) fn observe_queues(
        &self,
        server: ServerIndex,
        process: &Process,
    ) -> Result<(), Violation> {
        if self.liars.contains(server) {
            return Ok(());
        }
        if let Some(reading) = process.view.consensus.confirmed_at {
            let fresh_at = process.clock.to_simulated_time(reading);
            self.agreement.check_confirmation(server, process.view.served, fresh_at)?;
        }
        let number = process.view.consensus.configuration_number.0 as usize;
        // A start with a corrupt log can be in a configuration that no server has served yet.
        let Some(parameters) = self.log.parameters.get(number) else { return Ok(()) };
        bounds::check_queues(self.server_count, parameters.gc_depth, server, process)
    }

    /// Reads a server's whole log from its disk, and compares it with what servers have served.
    /// Returns `false` if a range that a fault has corrupted is not repaired yet.
    pub(super) fn check_stored_log(
        &mut self,
        server: ServerIndex,
        reader: &LogReader,
    ) -> Result<bool, Violation> {
        let Some(checkpoint) = self.served[server.as_usize()].checkpoint else { return Ok(true) };
        let first_position = reader.get_first_position();
        match reader.read_entries(first_position..=checkpoint.log_size, usize::MAX) {
            Ok(entries) => {
                self.check_entries(server, first_position - 1, &entries, &checkpoint).map(|()| true)
            }
            Err(StoreError::Corrupt(_)) if self.corrupted_servers.contains(server) => Ok(false),
            Err(error) => Err(Violation::Halted { server, reason: error.to_string() }),
        }
    }

    /// Checks the entries that `server` stored before a crash and that no server has reported.
    /// [`Self::observe_start`] skips them if any range of the log is corrupt.
    fn check_unobserved_entries(
        &mut self,
        server: ServerIndex,
        reader: &LogReader,
    ) -> Result<(), Violation> {
        let observed_size = Position(self.log.entries.len() as u64);
        let head = self.served[server.as_usize()].checkpoint;
        let Some(head) = head.filter(|head| head.log_size > observed_size) else { return Ok(()) };
        let entries = reader
            .read_entries(observed_size + 1..=head.log_size, usize::MAX)
            .map_err(|error| Violation::Halted { server, reason: error.to_string() })?;
        self.check_entries(server, observed_size, &entries, &head)
    }

    /// Checks that `entries` extend a log of `size` entries exactly to `checkpoint`.
    fn check_entries(
        &mut self,
        server: ServerIndex,
        mut size: Position,
        entries: &[Entry],
        checkpoint: &Checkpoint,
    ) -> Result<(), Violation> {
        let reject = |position, reason| Violation::WrongEntry { server, position, reason };
        self.log.orders.certifiable_size = self.agreement.get_certifiable_size();
        for entry in entries {
            size = size + 1;
            if entry.position != size {
                return Err(reject(entry.position, format!("expected position {size}")));
            }
            self.log.observe_entry(entry).map_err(|reason| reject(size, reason))?;
        }
        self.days.parameters.extend(&self.log.day_parameters[self.days.parameters.len()..]);
        if size != checkpoint.log_size {
            return Err(reject(size, format!("the checkpoint has size {}", checkpoint.log_size)));
        }
        self.log.check_checkpoint(checkpoint).map_err(|reason| reject(size, reason))
    }
}
