//! Decides after a start whether, and from which round, this server may sign (R2).

use crate::Timestamp;
use crate::consensus::common::Effects;
use crate::consensus::dag::Dag;
use crate::protocol::{ConsensusMessage, WalRecord};
use rampart_types::{Committee, Round, ServerIndex, ServerSet, VertexId};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The disk looks intact; peers have yet to confirm it.
    Probing,
    /// The disk may lack vertices that this server has signed.
    Recovering,
    Signing,
}

/// The start-up handshake and the signing floor.
pub struct Recovery {
    phase: Phase,
    /// No vertex is signed at or below this round.
    signing_floor: Round,
    /// This server's latest vertex in the write-ahead log at start.
    stored_vertex: Option<VertexId>,
    /// Binds replies to this process, so that none predates the loss of the disk.
    nonce: u64,
    reported_rounds: BTreeMap<ServerIndex, Round>,
}

impl Recovery {
    /// Starts the handshake from the stored state.
    pub fn new(signing_floor: Round, stored_vertex: Option<VertexId>, nonce: u64) -> Self {
        Self {
            phase: Phase::Probing,
            signing_floor,
            stored_vertex,
            nonce,
            reported_rounds: BTreeMap::new(),
        }
    }

    /// Returns whether this server may sign vertices and checkpoints.
    pub fn may_sign(&self) -> bool {
        self.phase == Phase::Signing
    }

    /// Returns whether the disk is known to be stale.
    pub fn is_recovering(&self) -> bool {
        self.phase == Phase::Recovering
    }

    /// Returns the highest round in which this server must not sign.
    pub fn get_signing_floor(&self) -> Round {
        self.signing_floor
    }

    /// Returns the record that restores this state.
    pub fn to_record(&self) -> WalRecord {
        WalRecord::SigningState { floor: self.signing_floor, is_recovering: self.is_recovering() }
    }

    /// Stores the recovering marker, ahead of any own vertex that peers supply.
    pub fn start_recovering(&mut self, effects: &mut Effects, now: Timestamp) {
        tracing::warn!(
            "the data directory is missing, stale or damaged; recovering from peers before signing"
        );
        self.phase = Phase::Recovering;
        effects.append_record(self.to_record());
        effects.schedule_write(now);
    }

    /// Starts recovering if a correctly signed own vertex is above or conflicts with the stored one.
    /// An older vertex proves nothing, since any liar can replay it, and an earlier recovery has
    /// accounted for one at or below the signing floor.
    pub fn check_own_vertex(&mut self, id: VertexId, effects: &mut Effects, now: Timestamp) {
        let is_unknown =
            self.stored_vertex.is_none_or(|stored| id.round >= stored.round && id != stored);
        if self.phase == Phase::Probing && is_unknown && id.round > self.signing_floor {
            self.start_recovering(effects, now);
        }
    }

    /// Asks those of `peers` that have not replied.
    pub fn send_requests(&self, peers: ServerSet, effects: &mut Effects) {
        if !self.may_sign() {
            let recipients = peers - self.reported_rounds.keys().copied().collect();
            effects.multicast(
                recipients,
                vec![ConsensusMessage::RecoveryRequest { nonce: self.nonce }],
            );
        }
    }

    /// Returns whether a reply of `sender` with `nonce` is awaited.
    pub fn expects_reply(&self, sender: ServerIndex, nonce: u64) -> bool {
        !self.may_sign() && nonce == self.nonce && !self.reported_rounds.contains_key(&sender)
    }

    /// Records the round of the last proposal of `sender`.
    pub fn add_report(&mut self, sender: ServerIndex, round: Round) {
        self.reported_rounds.insert(sender, round);
    }

    /// Allows signing once enough peers have replied.
    ///
    /// A lost vertex of round `r` had a quorum of parents, one of which belongs to an honest
    /// reporter among any `q` others. So `r` is at most the highest report plus 1. A report counts
    /// only once the DAG reaches it, which makes an invented round harmless.
    pub fn try_finish(
        &mut self,
        committee: Committee,
        dag: &Dag,
        effects: &mut Effects,
        now: Timestamp,
    ) {
        match self.phase {
            Phase::Probing if self.reported_rounds.len() + 1 >= committee.get_quorum() => {
                self.phase = Phase::Signing
            }
            Phase::Recovering => {
                let reached = self
                    .reported_rounds
                    .values()
                    .filter(|round| **round <= dag.get_highest_round());
                // A sole server has no peer to recover from, and must not start a second log.
                let required_count = committee.get_quorum().min(committee.get_size() - 1).max(1);
                if reached.clone().count() >= required_count {
                    self.signing_floor =
                        self.signing_floor.max(reached.max().map_or(Round(0), |round| *round + 1));
                    self.phase = Phase::Signing;
                    tracing::info!(signing_floor = %self.signing_floor, "recovery is complete");
                    // Every later signature waits for a group commit at or after this record.
                    effects.append_record(self.to_record());
                    effects.schedule_write(now);
                }
            }
            Phase::Probing | Phase::Signing => {}
        }
    }
}
