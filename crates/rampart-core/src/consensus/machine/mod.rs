//! Connects the components of consensus: `startup` builds them from the write-ahead log, `inputs`
//! routes each input to one of them, and `poll` runs them in order.

mod congestion;
mod follower;
mod forwarding;
mod freshness;
mod inputs;
mod lateness;
mod pacing;
mod pause;
mod poll;
mod recovery;
mod share_checks;
mod startup;
mod status;
#[cfg(test)]
mod tests;
mod vertices;

pub use lateness::Lateness;

use super::committer::Committer;
use crate::consensus::attestation::Attestations;
use crate::consensus::availability::{Availability, BatchPauses};
use crate::consensus::checkpoint::{CatchUpController, Certifier, Delivery};
use crate::consensus::committer::CoinExchange;
use crate::consensus::common::{Admission, ConsensusInput, ConsensusOutput, Effects, View};
use crate::consensus::dag::Dag;
use crate::consensus::follower::{FollowerMode, FollowerPeers};
use crate::consensus::freshness::Freshness;
use crate::consensus::mempool::{LinkRates, Mempool};
use crate::consensus::proposer::{LoadMeter, ProposalWait, Proposer, SlowDisks};
use crate::consensus::recovery::Recovery;
use crate::consensus::relay::{Forwarder, Relay};
use crate::consensus::synchronizer::Synchronizer;
use crate::link::DownlinkMeter;
use crate::protocol::TwinCharge;
use crate::{InvalidSigners, Machine, Timestamp};
use pause::StoredCommit;
use rampart_types::{BatchHeader, CommitIndex, Round, Vertex, VertexId};
use std::{collections::BTreeMap, sync::Arc};

/// When the periodic work last ran or next runs.
#[derive(Default)]
struct Schedule {
    deadline: Timestamp,
    next_repair_at: Timestamp,
    last_stall_check_at: Timestamp,
    certified_at: Timestamp,
    /// Whether the last poll ended after its proposal, so that the next one must do the rest.
    is_poll_unfinished: bool,
    /// Whether the quorum round has risen since the last complete poll.
    has_advanced: bool,
    /// The floor and the time at the start of the current segment of the write-ahead log.
    segment_start: (Round, Timestamp),
}

/// The consensus state machine of one server.
pub struct Consensus {
    view: View,
    effects: Effects,
    recovery: Recovery,
    synchronizer: Synchronizer,
    attestations: Attestations,
    batches: Availability,
    batch_pauses: BatchPauses,
    mempool: Mempool,
    link_rates: LinkRates,
    forwarder: Forwarder,
    relay: Relay,
    proposer: Proposer,
    proposal_wait: ProposalWait,
    slow_disks: SlowDisks,
    coins: CoinExchange,
    committer: Committer,
    delivery: Delivery,
    certifier: Certifier,
    invalid_signers: InvalidSigners,
    /// The number of outstanding [`crate::ShareCheck`]s.
    share_check_count: usize,
    catch_up: CatchUpController,
    follower_mode: FollowerMode,
    follower_peers: FollowerPeers,
    /// See [`crate::consensus::follower::Progress::own_vertex_lag`].
    own_vertex_lag: u64,
    own_vertex_age: std::time::Duration,
    /// Whether the mempool has dropped its batches since this server last became a follower.
    has_abandoned_batches: bool,
    /// The value of the last [`crate::protocol::LedgerRequest::SetCpuShortage`].
    is_short_of_cpu_time: bool,
    /// The value of the last [`crate::protocol::LedgerRequest::SetChainThrottled`].
    is_chain_throttled: bool,
    freshness: Freshness,
    /// The first ordered commit whose history holds a vertex of this process.
    first_own_commit: Option<CommitIndex>,
    downlink: DownlinkMeter,
    schedule: Schedule,
    /// Vertices of the write-ahead log that lack a parent in the DAG, with their twin parents.
    unreplayed_vertices: Vec<(Arc<Vertex>, Vec<VertexId>)>,
    /// The charges of those vertices, in the order of their records.
    unreplayed_charges: BTreeMap<VertexId, Vec<TwinCharge>>,
    stored: StoredCommit,
    /// The highest round that `f + 1` authors have reached.
    network_round: Round,
    load_meter: LoadMeter,
    lateness_meter: lateness::LatenessMeter,
    reported_admission: Option<Admission>,
    /// See [`crate::consensus::ConsensusConfig::write_ahead_bytes`].
    write_ahead_bytes: usize,
}

impl Consensus {
    fn ban_reported_peers(&mut self) {
        let Self { view, effects, .. } = self;
        for (peer, reason) in effects.take_misbehaviours() {
            view.peers.ban(peer, &reason, view.now);
        }
    }

    /// Returns the accepted vertices.
    pub fn get_dag(&self) -> &Dag {
        &self.view.dag
    }

    /// Returns whether the batch with `header` is verified and stored.
    pub fn has_batch(&self, header: &BatchHeader) -> bool {
        self.batches.get_batch(header).is_some()
    }
}

impl Machine for Consensus {
    type Input = ConsensusInput;
    type Output = ConsensusOutput;

    fn handle_input(&mut self, now: Timestamp, input: ConsensusInput) {
        self.view.now = now;
        self.route_input(input);
        self.ban_reported_peers();
    }

    fn poll_outputs(&mut self, now: Timestamp) -> Vec<ConsensusOutput> {
        self.view.now = now;
        self.limit_requests();
        self.run_components();
        self.ban_reported_peers();
        let outputs = self.effects.take_outputs();
        self.meter_requests(&outputs);
        outputs
    }

    fn get_deadline(&self) -> Timestamp {
        self.schedule.deadline
    }
}
