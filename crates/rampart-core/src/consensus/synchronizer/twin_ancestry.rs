//! Transfers the equivocators' vertices in the history of a vertex in one round trip (V8).
//!
//! Servers drop those vertices unless they have asked for them. Following them link by link costs
//! a vertex, a digest list and a twin for each round, while every quorum waits.

use super::twin_budget::compute_base_allowance;
use super::twin_hints::compute_fingerprint;
use crate::consensus::common::Environment;
use crate::consensus::dag::{Dag, Node, NodeSet};
use crate::consensus::responder::estimate_size;
use crate::protocol::{ANCESTRY_ROUND_COUNT, AncestryRequest};
use crate::protocol::{ConsensusMessage, ParentHint};
use rampart_types::{Committee, Round, ServerSet, Vertex, VertexId};
use std::{collections::BTreeMap, iter, sync::Arc};

/// The limit on the accepted versions that a request lists, divided by the committee size.
const MAX_KNOWN_PER_SERVER: usize = 3;

impl AncestryRequest {
    /// Requests the excluded authors' slots that are missing, or not below their proof.
    pub fn new(environment: &Environment, vertex: VertexId, max_vertex_count: usize) -> Self {
        let (dag, excluded) = (&environment.view.dag, environment.get_excluded());
        let max_known_count = MAX_KNOWN_PER_SERVER * environment.get_committee().get_size();
        let mut authors_by_depth = [ServerSet::EMPTY; ANCESTRY_ROUND_COUNT];
        let mut known_fingerprints = Vec::new();
        let rounds = (dag.get_floor().0 + 1..vertex.round.0).rev().map(Round);
        for (round, authors) in rounds.zip(&mut authors_by_depth) {
            let forked = environment.view.authors.find_forked(round) & excluded;
            let earlier_count = known_fingerprints.len();
            if let Some(vertices) = dag.get_round(round) {
                let nodes = forked.iter().flat_map(|author| vertices.get_versions(author));
                let digests = nodes.map(|node| node.vertex.get_digest());
                known_fingerprints.extend(digests.map(|it| compute_fingerprint(&vertex, it)));
            }
            if known_fingerprints.len() > max_known_count {
                known_fingerprints.truncate(earlier_count);
                break;
            }
            *authors = forked | (excluded - dag.get_authors(round));
        }
        known_fingerprints.sort_unstable();
        let max_vertex_count = max_vertex_count.try_into().unwrap_or(u16::MAX);
        Self { vertex, authors_by_depth, known_fingerprints, max_vertex_count }
    }

    /// Returns the hint for the vertex, if it is accepted, and then the hint and the result of
    /// `to_reply` for each requested ancestor, from the highest round down. It stops once the replies
    /// reach `max_bytes`, because a peer's budget pays only for the replies that are sent (P7).
    pub fn build_replies(
        &self,
        dag: &Dag,
        committee: Committee,
        max_bytes: usize,
        to_reply: impl Fn(&Arc<Vertex>) -> Option<ConsensusMessage>,
    ) -> Vec<ConsensusMessage> {
        let Some((_, root)) = dag.find_node(&self.vertex) else { return Vec::new() };
        let build_hint = |node, authors| {
            ConsensusMessage::ParentHint(Box::new(ParentHint::compute(dag, node, authors)))
        };
        let all_authors = self.authors_by_depth.iter().fold(ServerSet::EMPTY, |all, it| all | *it);
        // Other authors can have twins, unless `f` are known.
        let is_complete = all_authors.len() >= committee.get_max_faulty();
        let root_authors = if is_complete { all_authors } else { committee.to_set() };
        let mut spare_count =
            usize::from(self.max_vertex_count).min(compute_base_allowance(committee));
        let (mut frontier, mut replies) = (BTreeMap::new(), vec![build_hint(root, root_authors)]);
        let mut byte_count = estimate_size(&replies[0]);
        self.extend_frontier(dag, root, &mut frontier);
        while let Some((round, keys)) = frontier.pop_last() {
            let vertices = dag.get_referenced_round(round);
            let nodes = keys.iter().map(|key| vertices.get_node(key));
            for node in nodes.filter(|node| !self.is_known(node)).take(spare_count) {
                if byte_count >= max_bytes {
                    return replies;
                }
                self.extend_frontier(dag, node, &mut frontier);
                for reply in iter::once(build_hint(node, all_authors)).chain(to_reply(&node.vertex))
                {
                    byte_count += estimate_size(&reply);
                    replies.push(reply);
                }
                spare_count -= 1;
            }
        }
        replies
    }

    fn is_known(&self, node: &Node) -> bool {
        let fingerprint = compute_fingerprint(&self.vertex, node.vertex.get_digest());
        self.known_fingerprints.binary_search(&fingerprint).is_ok()
    }

    /// Adds the parents of `node` that are in a requested slot to `frontier`.
    fn extend_frontier(&self, dag: &Dag, node: &Node, frontier: &mut BTreeMap<Round, NodeSet>) {
        for (round, group) in dag.get_live_groups(&node.vertex) {
            let index = (self.vertex.round.0 - round.0 - 1) as usize;
            let Some(authors) = self.authors_by_depth.get(index) else { return };
            for key in node.iter_parents(group, *authors) {
                frontier.entry(round).or_default().insert(key);
            }
        }
    }
}
