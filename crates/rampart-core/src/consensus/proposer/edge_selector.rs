//! Chooses the edges and acknowledgements of this server's next vertex (V1, V7).

use super::announcer::Announcer;
use super::fork_exposure::ForkExposure;
use super::own_history::OwnHistory;
use super::pacer::Suspects;
use super::reputation::Reputation;
use crate::consensus::availability::Availability;
use crate::consensus::committer::Committer;
use crate::consensus::common::Environment;
use rampart_types::{EdgeGroup, MAX_EDGES_PER_SERVER, Round, ServerSet, hash_parents};
use std::collections::BTreeMap;

/// The edges that this server's earlier vertices hold. It references first versions only.
#[derive(Default)]
pub struct EdgeSelector {
    /// For each round, the authors whose batches this server has acknowledged, and endorsed (B6).
    acknowledged: BTreeMap<Round, [ServerSet; 2]>,
    history: OwnHistory,
    pub announcer: Announcer,
}

impl EdgeSelector {
    /// Returns the authors on which a proposal builds only after a timeout, judged by their
    /// vertices from `lowest_round` on.
    pub fn find_suspects(
        &self,
        environment: &Environment,
        reputation: &Reputation,
        lowest_round: Round,
    ) -> Suspects {
        let exposure = ForkExposure::compute(environment, &self.history);
        let mut suspects = Suspects { minor: reputation.get_selective(), major: ServerSet::EMPTY };
        for round in (lowest_round.0..=environment.view.dag.get_quorum_round().0).map(Round) {
            suspects.minor |= exposure.get_exposed(round) & reputation.get_distrusted();
            suspects.major |= exposure.get_deeply_exposed(round);
        }
        suspects
    }

    /// Returns the strong parents for `round`, whose previous round has a quorum. Returns `None` if
    /// `may_wait` is set and trusted authors that are still to arrive can complete the quorum.
    pub fn select_strong_parents(
        &self,
        environment: &Environment,
        reputation: &Reputation,
        round: Round,
        may_wait: bool,
    ) -> Option<ServerSet> {
        let quorum = environment.get_committee().get_quorum();
        let received = environment.view.dag.get_authors(round - 1);
        let excluded = environment.get_excluded();
        let accomplices =
            reputation.find_accomplices(environment, round - 1) & environment.get_other_servers();
        let suspects = self.find_suspects(environment, reputation, round - 1);
        let distrusted = reputation.get_distrusted() | excluded | accomplices | suspects.major;
        let mut parents = received - distrusted;
        if parents.len() < quorum && round > Round(1) {
            if may_wait
                && ((received | environment.view.dag.get_authors(round - 2)) - distrusted).len()
                    >= quorum
            {
                return None;
            }
            let mut reserves: Vec<_> = (received & distrusted).iter().collect();
            reserves.sort_by_key(|author| {
                (
                    suspects.major.contains(*author),
                    excluded.contains(*author),
                    suspects.minor.contains(*author),
                    reputation.get_score(*author),
                )
            });
            parents |= reserves.into_iter().take(quorum - parents.len()).collect();
        }
        Some(parents)
    }

    /// Returns the edge groups of this server's vertex of `round`, and queues its announcements.
    ///
    /// A weak edge goes to a vertex whose batch awaits this server's acknowledgement, and to an
    /// author's latest vertex if no edge has reached it, which brings in that author's
    /// acknowledgements.
    pub fn build_edges(
        &mut self,
        environment: &mut Environment,
        reputation: &Reputation,
        batches: &Availability,
        committer: &Committer,
        round: Round,
        strong_parents: ServerSet,
    ) -> Vec<EdgeGroup> {
        let lowest_round = (round - environment.get_parameters().gc_depth)
            .max(committer.get_gc_round() + 1)
            .min(round - 1);
        self.acknowledged = self.acknowledged.split_off(&lowest_round);
        let excluded = environment.get_excluded();
        self.history.add_vertices(&environment.view.dag, round - 1, strong_parents);
        let held_by_round = self.announcer.hold_vertices(
            environment,
            &self.history,
            reputation.get_selective(),
            lowest_round,
            round,
        );
        let mut covered = ServerSet::EMPTY;
        let mut edges = Vec::new();
        let mut spare_edge_count = MAX_EDGES_PER_SERVER * environment.get_committee().get_size();
        for parent_round in (lowest_round.0..round.0).rev().map(Round) {
            let Some(vertices) = environment.view.dag.get_round(parent_round) else { continue };
            let depth = (round.0 - parent_round.0) as u16;
            let is_endorsement = environment.get_parameters().is_endorsement_depth(depth);
            let acknowledged = &mut self.acknowledged.entry(parent_round).or_default()
                [usize::from(is_endorsement)];
            let available = batches.get_acknowledgeable(environment, parent_round, depth);
            let mut parents = strong_parents;
            if depth > 1 {
                // Acknowledging an ordered batch tells the servers that lack it of another source.
                let unacknowledged = available - *acknowledged;
                let unreached = vertices.authors - self.history.get_authors(parent_round);
                parents = ((unreached - covered) | unacknowledged) - excluded;
                parents -= held_by_round.get(&parent_round).copied().unwrap_or_default();
            }
            // V2: the next vertex gets the edges that do not fit.
            let Some(remaining_count) = spare_edge_count.checked_sub(parents.len()) else {
                continue;
            };
            spare_edge_count = remaining_count;
            self.history.add_vertices(&environment.view.dag, parent_round, parents);
            *acknowledged |= parents & available;
            covered |= self.history.get_authors(parent_round);
            if !parents.is_empty() {
                let parents_digest = hash_parents(&vertices.collect_digests(&parents, &[]));
                let unacknowledged = (parents & vertices.batch_authors) - available;
                edges.push(EdgeGroup { depth, parents, unacknowledged, parents_digest });
            }
        }
        edges
    }
}
