//! Liars whose every vertex a script chooses.

use crate::support::TestResult;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::build_envelope;
use rampart_testbed::simulator::{ROUND_INTERVAL, Simulation};
use rampart_types::{
    Digest, EdgeGroup, Round, ServerIndex, ServerSet, Vertex, VertexBody, VertexId, hash_parents,
};
use std::{collections::BTreeMap, sync::Arc};

/// Speaks for all liars, whose processes stay suspended with their links open.
pub struct ScriptedLiars {
    liars: ServerSet,
    /// Each signed vertex, with its parents in ascending round and author.
    vertices: BTreeMap<VertexId, (Arc<Vertex>, Vec<VertexId>)>,
    /// The number of recorded messages that have been answered.
    answered_count: usize,
    /// The number of versions that each honest server has fetched.
    pub fetched_counts: BTreeMap<ServerIndex, usize>,
}

pub fn collect_ids(vertices: &[Arc<Vertex>]) -> Vec<VertexId> {
    vertices.iter().map(|vertex| vertex.get_id()).collect()
}

impl ScriptedLiars {
    /// Suspends the liars' processes. They stop permanently when the simulation converges.
    pub fn take_over(simulation: &mut Simulation) -> Self {
        let liars = simulation.get_scenario().get_liar_set();
        liars.iter().for_each(|liar| simulation.pause_server(liar));
        Self {
            liars,
            vertices: BTreeMap::new(),
            answered_count: simulation.get_sent_messages().len(),
            fetched_counts: BTreeMap::new(),
        }
    }

    /// Signs a vertex that differs from all earlier ones, and acknowledges no batch.
    pub fn sign_vertex(
        &mut self,
        simulation: &Simulation,
        author: ServerIndex,
        round: Round,
        mut parents: Vec<VertexId>,
    ) -> Arc<Vertex> {
        parents.sort();
        let build_group = |group: &[VertexId]| {
            let authors = group.iter().map(|parent| parent.author).collect();
            let digests: Vec<_> = group.iter().map(|parent| parent.digest.0).collect();
            let depth = (round.0 - group[0].round.0) as u16;
            let parents_digest = hash_parents(&digests);
            EdgeGroup { depth, parents: authors, unacknowledged: authors, parents_digest }
        };
        let signer = &simulation.get_context(author).signer;
        let nonce = Digest::compute_blake3(&self.vertices.len().to_le_bytes());
        let body = VertexBody {
            round,
            author,
            edges: parents.chunk_by(|a, b| a.round == b.round).rev().map(build_group).collect(),
            suspected: ServerSet::EMPTY,
            batch: Some(rampart_types::BatchHeader { digest: nonce, size: 200 }),
            coin_share: signer.sign_coin_share(round),
            day_certificate: None,
        };
        let vertex = Arc::new(Vertex::new(body, |digest| signer.sign_vertex(digest)));
        vertex.validate(&simulation.get_context(author).federation).unwrap();
        self.vertices.insert(vertex.get_id(), (vertex.clone(), parents));
        vertex
    }

    pub fn send_vertex(
        &self,
        simulation: &mut Simulation,
        vertex: &Arc<Vertex>,
        recipients: ServerSet,
    ) -> TestResult {
        let envelope = build_envelope(recipients, [ConsensusMessage::Vertex(vertex.clone())]);
        Ok(simulation.send_envelope(vertex.author, envelope)?)
    }

    /// Answers requests for vertices, digest lists and votes until `condition` holds, for at most
    /// `round_count` round intervals. Returns whether it holds.
    pub fn serve_until(
        &mut self,
        simulation: &mut Simulation,
        round_count: u32,
        condition: impl Fn(&Simulation) -> bool,
    ) -> TestResult<bool> {
        for _ in 0..round_count * 10 {
            if condition(simulation) {
                break;
            }
            simulation.run_for(ROUND_INTERVAL / 10)?;
            let requests = simulation.get_sent_messages()[self.answered_count..].to_vec();
            self.answered_count += requests.len();
            for sent in &requests {
                let replies = self.build_replies(&sent.message);
                for liar in (sent.recipients & self.liars).iter() {
                    *self.fetched_counts.entry(sent.sender).or_default() += replies
                        .iter()
                        .filter(|it| matches!(it, ConsensusMessage::Vertex(_)))
                        .count();
                    let recipients = ServerSet::from_iter([sent.sender]);
                    simulation.send_envelope(liar, build_envelope(recipients, replies.clone()))?;
                }
            }
        }
        Ok(condition(simulation))
    }

    /// Stops the liars permanently.
    pub fn stop_liars(self, simulation: &mut Simulation) {
        self.liars.iter().for_each(|liar| simulation.stop_server(liar));
    }

    fn build_replies(&self, request: &Message) -> Vec<ConsensusMessage> {
        let to_reply = |(vertex, _): &(Arc<Vertex>, _)| ConsensusMessage::Vertex(vertex.clone());
        match request {
            Message::Consensus(ConsensusMessage::VersionsRequest(ids)) => {
                ids.iter().filter_map(|id| self.vertices.get(id)).map(to_reply).collect()
            }
            Message::Consensus(ConsensusMessage::VerticesRequest { round, authors }) => {
                let mut entries = self.vertices.values();
                let entry =
                    entries.find(|(it, _)| it.round == *round && authors.contains(it.author));
                entry.into_iter().map(to_reply).collect()
            }
            Message::Consensus(ConsensusMessage::ParentsRequest(request)) => {
                let Some((_, parents)) = self.vertices.get(&request.vertex) else {
                    return Vec::new();
                };
                let round = request.vertex.round - request.depth.into();
                let group = parents.iter().copied().filter(|parent| parent.round == round);
                vec![request.build_reply(&request.find_differences(group))]
            }
            Message::Consensus(ConsensusMessage::RoundVotes(votes)) => {
                let mut votes = votes.clone();
                votes.ready_authors = votes.authors;
                vec![ConsensusMessage::RoundVotes(votes)]
            }
            _ => Vec::new(),
        }
    }
}
