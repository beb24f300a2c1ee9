//! Decides after a start whether, and from which round, this server may sign (R2).

use crate::Timestamp;
use crate::consensus::common::{Effects, ResumeCause, View};
use crate::protocol::{
    ConsensusMessage, HandshakeState, RecoveryReply, TrafficClass, WalContents, WalRecord,
};
use rampart_types::{CertifiedState, Epoch, Federation, Round, ServerIndex, ServerSet, VertexId};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// A lost disk is reported in every stall timeout. After this many, a report is no cause of a resume.
const LOSS_REPORT_TIMEOUT_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The disk looks intact; peers have yet to confirm it.
    Probing {
        grace_deadline: Option<Timestamp>,
    },
    /// The disk may lack vertices that this server has signed.
    Recovering,
    Signing,
}

/// The start-up handshake and the signing floor.
pub struct Recovery {
    federation: Arc<Federation>,
    /// Whether the stored log ends before this epoch's DAG or under the legacy rules, or a resume
    /// forbids signing (R6).
    is_suspended: bool,
    phase: Phase,
    is_disk_copy: bool,
    /// No vertex is signed at or below this round.
    signing_floor: Round,
    /// This server's latest vertex in the write-ahead log at start.
    stored_vertex: Option<VertexId>,
    /// The round of the last vertex that this process has signed.
    signed_round: Round,
    /// Binds replies to this process, so that none predates the loss of the disk.
    nonce: u64,
    reported_rounds: BTreeMap<ServerIndex, Round>,
    /// The reporters that had completed their own handshake.
    signing_reporters: ServerSet,
    /// The reporters that were unconfirmed copies, or have reported a lost disk since their replies.
    unconfirmed_reporters: ServerSet,
    /// The reporters that were unconfirmed copies.
    copy_reporters: ServerSet,
    /// The servers that cannot sign after a disk loss, and the quorum round at their reports.
    lost_disks: (ServerSet, Round),
    /// When each server last reported that, and how long after its previous report. The quorum round
    /// does not rise during a download, or beside a stalled disk.
    loss_report_times: BTreeMap<ServerIndex, (Timestamp, Duration)>,
}

impl Recovery {
    /// Starts the handshake from the stored state.
    pub fn new(
        federation: Arc<Federation>,
        wal: &WalContents,
        stored_vertex: Option<VertexId>,
        nonce: u64,
    ) -> Self {
        let (signing_floor, is_recovering) = wal.get_signing_state();
        let probing = Phase::Probing { grace_deadline: None };
        Self {
            is_suspended: federation.epoch > Epoch(0)
                || federation.suspended_until.is_some()
                || wal.is_legacy(),
            federation,
            phase: if is_recovering { Phase::Recovering } else { probing },
            is_disk_copy: false,
            signing_floor,
            stored_vertex,
            signed_round: Round(0),
            nonce,
            reported_rounds: BTreeMap::new(),
            signing_reporters: ServerSet::EMPTY,
            unconfirmed_reporters: ServerSet::EMPTY,
            copy_reporters: ServerSet::EMPTY,
            lost_disks: Default::default(),
            loss_report_times: BTreeMap::new(),
        }
    }

    /// Takes the state at which the stored log ends.
    pub fn observe_head(&mut self, head: &CertifiedState) {
        self.is_suspended = !head.is_live_in(&self.federation);
    }

    /// Returns whether this server has no DAG to extend, and only exchanges certificates.
    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// Returns whether this server may sign vertices and checkpoints.
    pub fn may_sign(&self) -> bool {
        self.phase == Phase::Signing && !self.is_suspended
    }

    /// Returns whether the disk is known to be stale.
    pub fn is_recovering(&self) -> bool {
        self.phase == Phase::Recovering
    }

    /// Records that the disk is a copy. Copies must not confirm each other.
    pub fn mark_disk_as_copy(&mut self) {
        self.is_disk_copy = true;
    }

    /// Returns whether the disk is a copy that peers have yet to confirm.
    pub fn is_unconfirmed_copy(&self) -> bool {
        self.is_disk_copy && !self.is_suspended && matches!(self.phase, Phase::Probing { .. })
    }

    /// Returns the peers whose replies are final. A copy asks again until a peer signs. It and a
    /// stale disk also ask again while the peer's own disk is unconfirmed.
    fn get_answered_peers(&self) -> ServerSet {
        let reporters: ServerSet = self.reported_rounds.keys().copied().collect();
        if self.is_unconfirmed_copy() {
            self.signing_reporters - self.unconfirmed_reporters
        } else if self.is_recovering() {
            reporters - self.unconfirmed_reporters
        } else {
            reporters - self.copy_reporters
        }
    }

    /// Returns the highest round in which this server must not sign.
    pub fn get_signing_floor(&self) -> Round {
        self.signing_floor
    }

    /// Returns the end of the grace period, while it runs.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        match self.phase {
            Phase::Probing { grace_deadline } => grace_deadline,
            Phase::Recovering | Phase::Signing => None,
        }
    }

    /// Returns why commits cannot continue without a resume, if that is so.
    pub fn find_resume_cause(&self, view: &View) -> Option<ResumeCause> {
        let timeout = view.timing.get_stall_timeout();
        let recent_reports = self.loss_report_times.iter().filter(|(_, (time, interval))| {
            view.now <= *time + timeout.max(*interval) * LOSS_REPORT_TIMEOUT_COUNT
        });
        let servers =
            self.get_lost_disks(view) & recent_reports.map(|(server, _)| *server).collect();
        if self.is_suspended && self.federation.suspended_until.is_some() {
            Some(ResumeCause::ResumeUnfinished)
        } else if self.is_suspended && self.federation.epoch == Epoch(0) {
            Some(ResumeCause::LegacyData)
        } else if servers.len() > view.get_committee().get_max_faulty()
            && view.timing.is_stalled(view.now)
        {
            Some(ResumeCause::LostDisks(servers))
        } else {
            self.is_suspended.then_some(ResumeCause::EpochNotStarted)
        }
    }

    /// Returns the records that restore this state.
    pub fn to_records(&self) -> [WalRecord; 2] {
        let (floor, is_recovering) = (self.signing_floor, self.is_recovering());
        [
            WalRecord::Epoch(self.federation.get_signed_epoch()),
            WalRecord::SigningState { floor, is_recovering },
        ]
    }

    /// Stores the recovering marker, ahead of any own vertex that peers supply.
    pub fn start_recovering(&mut self, view: &View, effects: &mut Effects) {
        tracing::warn!(
            "the data directory is missing, stale or damaged; recovering from peers before signing"
        );
        self.store_phase(Phase::Recovering, view, effects);
    }

    /// Records that this process has signed a vertex of `round`.
    pub fn record_signed_round(&mut self, round: Round) {
        self.signed_round = round;
    }

    /// Starts recovering if the highest known own vertex is above or conflicts with the stored one.
    /// While a reply is missing, other peers may pass on what it would show.
    pub fn check_latest_vertex(&mut self, view: &View, effects: &mut Effects) {
        let lacks_reply = self.reported_rounds.len() + 1 < view.get_committee().get_size();
        if let Some(vertex) = view.authors.get_latest_vertex(view.context.own_index)
            && (self.phase != Phase::Signing || (lacks_reply && vertex.round > self.signed_round))
        {
            self.check_own_vertex(view, effects, vertex.get_id());
        }
    }

    /// Starts recovering if a correctly signed own vertex is neither on the disk nor from this
    /// process. One below the stored vertex proves nothing, since any peer can replay it, and an
    /// earlier recovery has accounted for one at or below the signing floor.
    pub fn check_own_vertex(&mut self, view: &View, effects: &mut Effects, id: VertexId) {
        let is_unstored = id.round > self.signing_floor
            && self.stored_vertex.is_none_or(|stored| id.round >= stored.round && id != stored);
        let accepted = view.dag.get_first_version(id.round, id.author);
        let may_be_new = self.phase == Phase::Signing
            && id.round <= self.signed_round
            && accepted.map_or(id.round <= view.dag.get_floor(), |vertex| vertex.get_id() == id);
        if is_unstored && !may_be_new && !self.is_recovering() {
            if self.phase == Phase::Signing {
                // Stale disks that have signed beside this one hold its reply, and must discard it.
                effects.multicast(view.peers.get_reachable(), vec![ConsensusMessage::DiskLost]);
            }
            self.start_recovering(view, effects);
        }
    }

    /// Asks those of `peers` that have not replied, however late, and tells all of them while a
    /// disk loss keeps this server from signing.
    pub fn send_requests(&mut self, view: &View, effects: &mut Effects, peers: ServerSet) {
        let is_old_copy = self.is_unconfirmed_copy();
        if self.is_recovering() || is_old_copy || self.signing_floor > view.get_base_round() {
            self.add_lost_disk(view, view.context.own_index);
            effects.multicast(peers, vec![ConsensusMessage::DiskLost]);
        }
        if !self.is_suspended {
            let recipients = peers - self.get_answered_peers();
            let request = ConsensusMessage::RecoveryRequest { nonce: self.nonce };
            effects.multicast(recipients, vec![request]);
        }
    }

    /// Starts over with a peer that may be a new process.
    pub fn handle_connection(&mut self, view: &View, effects: &mut Effects, peer: ServerIndex) {
        self.lost_disks.0.remove(peer);
        self.loss_report_times.remove(&peer);
        self.send_requests(view, effects, ServerSet::from_iter([peer]));
    }

    /// Returns the servers that have reported in the present quorum round that they cannot sign.
    pub fn get_lost_disks(&self, view: &View) -> ServerSet {
        let (servers, round) = self.lost_disks;
        if round == view.dag.get_quorum_round() { servers } else { ServerSet::EMPTY }
    }

    /// Records that `server` cannot sign. The report lasts until the quorum round rises.
    pub fn add_lost_disk(&mut self, view: &View, server: ServerIndex) {
        if self.lost_disks.1 != view.dag.get_quorum_round() {
            self.lost_disks = (ServerSet::EMPTY, view.dag.get_quorum_round());
        }
        self.lost_disks.0.insert(server);
        let report = self.loss_report_times.entry(server).or_insert((view.now, Duration::ZERO));
        *report = (view.now, view.now.saturating_sub(report.0));
        if self.reported_rounds.contains_key(&server) {
            self.unconfirmed_reporters.insert(server);
        }
    }

    /// Tells `peer` its latest vertex. A stale disk confirms no other disk, so it gives no answer.
    pub fn answer_request(
        &self,
        view: &View,
        effects: &mut Effects,
        peer: ServerIndex,
        nonce: u64,
    ) {
        if !self.is_recovering() {
            let reply = ConsensusMessage::RecoveryReply(RecoveryReply {
                nonce,
                round: view.get_own_round(),
                latest_vertex: view.authors.get_latest_vertex(peer).cloned(),
                sender_state: if self.is_unconfirmed_copy() {
                    HandshakeState::UnconfirmedCopy
                } else if self.may_sign() {
                    HandshakeState::Signing
                } else {
                    HandshakeState::Waiting
                },
            });
            effects.send_replies(peer, TrafficClass::Repair, vec![reply]);
        }
    }

    /// Returns whether a reply of `sender` with `nonce` is awaited.
    pub fn expects_reply(&self, sender: ServerIndex, nonce: u64) -> bool {
        nonce == self.nonce && !self.get_answered_peers().contains(sender)
    }

    /// Records the round of the last proposal of `sender`, and the state of its handshake.
    pub fn add_report(&mut self, sender: ServerIndex, reply: &RecoveryReply) {
        self.reported_rounds.insert(sender, reply.round);
        self.unconfirmed_reporters.remove(sender);
        self.copy_reporters.remove(sender);
        let reporter = ServerSet::from_iter([sender]);
        match reply.sender_state {
            HandshakeState::Waiting => {}
            HandshakeState::Signing => self.signing_reporters |= reporter,
            HandshakeState::UnconfirmedCopy => {
                self.unconfirmed_reporters |= reporter;
                self.copy_reporters |= reporter;
            }
        }
    }

    /// Allows signing once enough peers have replied.
    pub fn try_finish(&mut self, view: &View, effects: &mut Effects) {
        match self.phase {
            Phase::Probing { grace_deadline } => self.try_finish_probing(view, grace_deadline),
            Phase::Recovering => self.try_finish_recovering(view, effects),
            Phase::Signing => {}
        }
    }

    /// Servers that start together may all be old copies, so they wait for the other peers. A
    /// server that joins `q - 1` signing ones does not. A known copy waits without a deadline,
    /// and for `f + 1` peers that are no copies, since those include a signer of every certificate.
    /// While a reply is missing, those of unconfirmed copies do not count.
    fn try_finish_probing(&mut self, view: &View, grace_deadline: Option<Timestamp>) {
        let (committee, confirmed_count) = (view.get_committee(), self.reported_rounds.len() + 1);
        let original_count = self.reported_rounds.len() - self.unconfirmed_reporters.len();
        let lacks_originals = self.is_disk_copy && original_count <= committee.get_max_faulty();
        let has_enough_replies = confirmed_count == committee.get_size()
            || confirmed_count - self.copy_reporters.len() >= committee.get_quorum();
        if has_enough_replies && !lacks_originals {
            let grace_period = view.timing.get_config().recovery_grace_period;
            let deadline = grace_deadline.unwrap_or(view.now + grace_period);
            let grace_deadline = (!self.is_disk_copy).then_some(deadline);
            let signing_peers = self.reported_rounds.iter().filter(|(peer, round)| {
                // A copy also holds vertices above the rounds that older copies report.
                self.signing_reporters.contains(**peer)
                    || (!self.is_disk_copy && view.authors.get_latest_round(**peer) > **round)
            });
            let is_finished = grace_deadline.is_some_and(|deadline| view.now >= deadline)
                || confirmed_count == committee.get_size()
                || signing_peers.count() + 1 >= committee.get_quorum();
            self.phase =
                if is_finished { Phase::Signing } else { Phase::Probing { grace_deadline } };
        }
    }

    /// A lost vertex of round `r` had a quorum of parents, one of which belongs to an honest
    /// reporter among any `q` others. So `r` is at most the highest report plus 1. A report counts
    /// only once the DAG reaches it, which makes an invented round harmless. An unconfirmed disk
    /// may have lost that parent, so its report does not count.
    fn try_finish_recovering(&mut self, view: &View, effects: &mut Effects) {
        let (committee, highest_round) = (view.get_committee(), view.dag.get_highest_round());
        let reached = self.reported_rounds.iter().filter_map(|(peer, round)| {
            (*round <= highest_round && !self.unconfirmed_reporters.contains(*peer))
                .then_some(round)
        });
        // A sole server has no peer to recover from, and must not start a second log.
        let required_count = committee.get_quorum().min(committee.get_size() - 1).max(1);
        if reached.clone().count() >= required_count {
            self.signing_floor = reached.map(|round| *round + 1).fold(self.signing_floor, Ord::max);
            tracing::info!(signing_floor = %self.signing_floor, "recovery is complete");
            // Every later signature waits for a group commit at or after this record.
            self.store_phase(Phase::Signing, view, effects);
        }
    }

    fn store_phase(&mut self, phase: Phase, view: &View, effects: &mut Effects) {
        self.phase = phase;
        let [_, signing_state] = self.to_records();
        effects.append_record(signing_state);
        effects.schedule_write(view.now);
    }
}
