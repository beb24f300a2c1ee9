//! Creates this server's vertices (V4, V5).

use super::edge_selector::EdgeSelector;
use super::pacer::{Pacer, ProposalWait};
use super::reputation::Reputation;
use crate::Timestamp;
use crate::consensus::availability::Availability;
use crate::consensus::committer::Committer;
use crate::consensus::common::Environment;
use crate::consensus::mempool::Mempool;
use crate::protocol::{ConsensusMessage, Payload};
use rampart_types::{Committee, DayCertificate, Round, Vertex, VertexBody, encode};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The state behind this server's proposals.
pub struct Proposer {
    pub reputation: Reputation,
    pub day_certificate: Option<Box<DayCertificate>>,
    pub wait: ProposalWait,
    pacer: Pacer,
    pub edge_selector: EdgeSelector,
    /// The round that can be proposed, and since when.
    ready_since: (Round, Timestamp),
    /// When this process created each of its recent vertices (R5).
    creation_times: BTreeMap<Round, Timestamp>,
}

impl Proposer {
    /// Returns a proposer that has created nothing.
    pub fn new(committee: Committee) -> Self {
        Self {
            reputation: Reputation::new(committee),
            day_certificate: None,
            wait: ProposalWait::Input,
            pacer: Pacer::default(),
            edge_selector: EdgeSelector::default(),
            ready_since: (Round(0), Timestamp::ZERO),
            creation_times: BTreeMap::new(),
        }
    }

    /// Notes that `vertex` came from its author.
    pub fn observe_direct_vertex(&mut self, environment: &Environment, vertex: &Vertex) {
        if self.reputation.observe_direct_vertex(environment, vertex) {
            self.pacer.observe_arrival(environment, vertex.round, vertex.author);
        }
    }

    /// Returns when this process created its vertex of `round`.
    pub fn get_creation_time(&self, round: Round) -> Option<Timestamp> {
        self.creation_times.get(&round).copied()
    }

    /// Creates and queues the next vertex if it is due. The caller adds it to the DAG, which puts
    /// its record into the group commit that releases it.
    ///
    /// A server that is behind skips to the highest round with a quorum. Its missing slots are
    /// skipped directly, and a slot that every voter reaches commits without its vertices.
    pub fn try_propose(
        &mut self,
        environment: &mut Environment,
        mempool: &mut Mempool,
        batches: &mut Availability,
        committer: &Committer,
    ) -> Option<Arc<Vertex>> {
        let now = environment.view.now;
        let find_suspects =
            |round| self.edge_selector.find_suspects(environment, &self.reputation, round);
        let schedule = self.pacer.schedule_proposal(
            environment,
            batches.get_backlog_deadline(),
            find_suspects,
        );
        let round = schedule.map_err(|wait| self.wait = wait).ok()?;
        if self.ready_since.0 != round {
            self.ready_since = (round, now);
            self.reputation.evaluate_round(environment, round);
            environment.view.peers.set_withholding(self.reputation.get_withholding());
        }
        let wait_until = self.ready_since.1 + environment.view.timing.get_pacing_interval() / 2;
        self.wait = ProposalWait::Timer(wait_until);
        let parents = self.edge_selector.select_strong_parents(
            environment,
            &self.reputation,
            round,
            now < wait_until,
        )?;
        self.wait = ProposalWait::Input;

        batches.store_deferred(&environment.view, &mut environment.effects);
        let proposed = mempool.take_batch(&environment.view, &mut environment.effects, round);
        let body = VertexBody {
            round,
            author: environment.view.context.own_index,
            edges: self.edge_selector.build_edges(
                environment,
                &self.reputation,
                batches,
                committer,
                round,
                parents,
            ),
            // A withholding author is reported as absent, so that all servers distrust it once a
            // majority does.
            deferred: environment.view.dag.get_authors(round - 1)
                - parents
                - self.reputation.get_withholding(),
            batch: proposed.as_ref().map(|proposed| proposed.batch.header),
            coin_share: environment.view.context.signer.sign_coin_share(round),
            day_certificate: self.day_certificate.clone(),
        };
        let vertex = Arc::new(Vertex::new(body, |digest| {
            environment.view.context.signer.sign_vertex(digest)
        }));
        environment.effects.broadcast_after_write(ConsensusMessage::Vertex(vertex.clone()));
        if let Some(proposed) = &proposed
            && proposed.is_new
        {
            environment.effects.broadcast_after_write(ConsensusMessage::Batch(Payload(
                proposed.batch.bytes.clone(),
            )));
        }
        batches.add_own_batch(
            &environment.view,
            &mut environment.effects,
            round,
            proposed.map(|it| it.batch),
        );
        environment.effects.schedule_write(now);
        environment.effects.counters.proposed_vertex_count += 1;
        environment.effects.counters.proposed_vertex_bytes += encode(&vertex).len() as u64;
        self.pacer.observe_proposal(now);
        self.creation_times = self.creation_times.split_off(&committer.get_gc_round());
        self.creation_times.insert(round, now);
        Some(vertex)
    }
}
