//! What outlives garbage collection for each author: its latest vertex (R2) and its proof of
//! equivocation (V8).

use crate::protocol::{Equivocation, Exclusion, WalRecord};
use rampart_types::{Committee, MAX_JSON_INTEGER, Round, ServerIndex, ServerSet, Vertex};
use std::sync::Arc;
use std::{cell::Cell, collections::BTreeMap};

/// The rounds for which a first offence excludes its author. Each further offence doubles them.
const EXCLUSION_ROUNDS: u64 = 4096;
/// The rounds by which a vertex outside the window may be above the network round and still be kept.
const MAX_LEAD_ROUNDS: u64 = 256;
/// The highest round of a proof. No federation reaches it, and JSON can hold the end of its exclusion.
const MAX_PROOF_ROUND: Round = Round(MAX_JSON_INTEGER / 2);

fn compute_exclusion_rounds(offence_count: u32) -> u64 {
    EXCLUSION_ROUNDS << offence_count.saturating_sub(1).min(32)
}

/// The long-lived records of all authors.
pub struct Authors {
    latest_vertices: Vec<Option<Arc<Vertex>>>,
    /// The rounds of `latest_vertices`.
    latest_rounds: Vec<Round>,
    /// The vertices above [`MAX_LEAD_ROUNDS`], until `network_round` rises. They are neither stored nor
    /// reported, because their authors could otherwise never sign again.
    future_vertices: BTreeMap<ServerIndex, Arc<Vertex>>,
    weak_quorum: usize,
    network_round: Round,
    /// The number of `latest_rounds` above `network_round`, which is below `weak_quorum`.
    leading_count: usize,
    equivocations: BTreeMap<ServerIndex, Equivocation>,
    /// Those from earlier DAGs. A proof in this one replaces its author's.
    earlier_exclusions: BTreeMap<ServerIndex, Exclusion>,
    /// The round in which this process got each proof.
    detection_rounds: BTreeMap<ServerIndex, Round>,
    /// The last result of [`Self::get_excluded`] with its round, which most inputs need again.
    cached_exclusion: Cell<Option<(Round, ServerSet)>>,
}

impl Authors {
    /// Starts with no known vertex.
    pub fn new(committee: Committee) -> Self {
        Self {
            latest_vertices: vec![None; committee.get_size()],
            latest_rounds: vec![Round(0); committee.get_size()],
            future_vertices: BTreeMap::new(),
            weak_quorum: committee.get_weak_quorum(),
            network_round: Round(0),
            leading_count: 0,
            equivocations: BTreeMap::new(),
            earlier_exclusions: BTreeMap::new(),
            detection_rounds: BTreeMap::new(),
            cached_exclusion: Cell::new(None),
        }
    }

    /// Keeps a correctly signed `vertex` if it is its author's highest.
    pub fn observe_vertex(&mut self, vertex: &Arc<Vertex>) {
        let previous_round = self.get_latest_round(vertex.author);
        if vertex.round <= previous_round {
            return;
        }
        self.latest_vertices[vertex.author.as_usize()] = Some(vertex.clone());
        self.latest_rounds[vertex.author.as_usize()] = vertex.round;
        self.leading_count +=
            usize::from((previous_round..vertex.round).contains(&self.network_round));
        if self.leading_count >= self.weak_quorum {
            self.update_network_round();
        }
    }

    /// Like [`Self::observe_vertex`], for a vertex that no DAG of this server vouches for. If it is
    /// far ahead, it counts only together with those of `f` other authors.
    pub fn observe_future_vertex(&mut self, vertex: &Arc<Vertex>) {
        if !self.is_far_ahead(vertex.round) {
            return self.observe_vertex(vertex);
        }
        if self.future_vertices.get(&vertex.author).is_none_or(|it| it.round <= vertex.round) {
            self.future_vertices.insert(vertex.author, vertex.clone());
            self.update_network_round();
        }
    }

    /// Returns whether `round` is more than [`MAX_LEAD_ROUNDS`] above the network round.
    pub fn is_far_ahead(&self, round: Round) -> bool {
        round - MAX_LEAD_ROUNDS > self.network_round
    }

    fn update_network_round(&mut self) {
        let mut rounds = self.latest_rounds.clone();
        for (author, vertex) in &self.future_vertices {
            rounds[author.as_usize()] = vertex.round.max(rounds[author.as_usize()]);
        }
        let index = rounds.len() - self.weak_quorum;
        let round = *rounds.select_nth_unstable(index).1;
        if round > self.network_round {
            self.network_round = round;
            self.leading_count = self.latest_rounds.iter().filter(|it| **it > round).count();
            for vertex in std::mem::take(&mut self.future_vertices).values() {
                if !self.is_far_ahead(vertex.round) {
                    self.observe_vertex(vertex);
                }
            }
        }
    }

    /// Returns the highest vertex that `author` is known to have signed.
    pub fn get_latest_vertex(&self, author: ServerIndex) -> Option<&Arc<Vertex>> {
        self.latest_vertices[author.as_usize()].as_ref()
    }

    /// Returns the round of [`Self::get_latest_vertex`], or 0.
    pub fn get_latest_round(&self, author: ServerIndex) -> Round {
        self.latest_rounds[author.as_usize()]
    }

    /// Returns the servers that have signed a vertex above `round`, and so hold a quorum of it.
    pub fn find_authors_above(&self, round: Round) -> ServerSet {
        let rounds = self.latest_rounds.iter().zip((0..).map(ServerIndex));
        rounds
            .filter(|(latest_round, _)| **latest_round > round)
            .map(|(_, author)| author)
            .collect()
    }

    /// Returns the highest round that `f + 1` authors have reached, which Byzantine servers cannot inflate.
    pub fn get_network_round(&self) -> Round {
        self.network_round
    }

    /// Excludes the author of two versions. Returns the record to store, unless they prove no new
    /// offence at `current_round`.
    pub fn report_equivocation(
        &mut self,
        first: &Arc<Vertex>,
        second: &Arc<Vertex>,
        current_round: Round,
    ) -> Option<WalRecord> {
        if !self.is_new_offence(first, current_round) {
            return None;
        }
        let (offence_count, excluded_until) = self.compute_exclusion(first);
        let equivocation = Equivocation {
            first: first.clone(),
            second: second.clone(),
            offence_count,
            excluded_until,
        };
        tracing::warn!(author = %first.author, round = %first.round, "a server signed two vertices of one round");
        self.restore_equivocation(equivocation.clone());
        self.detection_rounds.insert(first.author, current_round);
        Some(WalRecord::Equivocation(equivocation))
    }

    /// Returns whether a proof that holds `version` would start an exclusion at `current_round`. An
    /// exclusion counts from the round of its proof and covers all twins up to its end, so no
    /// replayed proof renews it, even at a server that has lost its disk.
    pub fn is_new_offence(&self, version: &Vertex, current_round: Round) -> bool {
        let earlier = self.equivocations.get(&version.author);
        version.round <= MAX_PROOF_ROUND
            && earlier.is_none_or(|it| it.excluded_until <= current_round.min(version.round))
            && self.compute_exclusion(version).1 > current_round
    }

    /// Returns the offence count and the end of the exclusion for a new proof that holds `version`.
    fn compute_exclusion(&self, version: &Vertex) -> (u32, Round) {
        let count = self.find_exclusion(version.author).map_or(0, |it| it.offence_count) + 1;
        (count, version.round + compute_exclusion_rounds(count))
    }

    /// Forgets the proofs that are far ahead, whose exclusions would not end. A joiner keeps them,
    /// because it does not know the network round yet.
    pub fn forget_future_proofs(&mut self) {
        let max_round = self.network_round + MAX_LEAD_ROUNDS;
        if self.equivocations.extract_if(.., |_, it| it.first.round > max_round).count() > 0 {
            self.cached_exclusion.set(None);
        }
    }

    /// Keeps a stored proof.
    pub fn restore_equivocation(&mut self, equivocation: Equivocation) {
        self.equivocations.insert(equivocation.first.author, equivocation);
        self.cached_exclusion.set(None);
    }

    /// Keeps the stored offences of an earlier DAG.
    pub fn restore_exclusion(&mut self, exclusion: Exclusion) {
        self.earlier_exclusions.insert(exclusion.author, exclusion);
        self.cached_exclusion.set(None);
    }

    fn find_exclusion(&self, author: ServerIndex) -> Option<Exclusion> {
        let Some(&Equivocation { offence_count, excluded_until, .. }) =
            self.get_equivocation(author)
        else {
            return self.earlier_exclusions.get(&author).copied();
        };
        Some(Exclusion { author, offence_count, excluded_until })
    }

    /// Iterates over the latest exclusion of each author, also over those that have ended.
    pub fn iter_exclusions(&self) -> impl Iterator<Item = Exclusion> {
        let earlier =
            self.earlier_exclusions.keys().filter(|it| self.get_equivocation(**it).is_none());
        self.equivocations.keys().chain(earlier).filter_map(|author| self.find_exclusion(*author))
    }

    /// Returns the authors that get no edges in `round` unless the quorum needs them.
    pub fn get_excluded(&self, round: Round) -> ServerSet {
        if let Some((_, excluded)) = self.cached_exclusion.get().filter(|(it, _)| *it == round) {
            return excluded;
        }
        let exclusions = self.iter_exclusions().filter(|it| it.excluded_until > round);
        let excluded = exclusions.map(|it| it.author).collect();
        self.cached_exclusion.set(Some((round, excluded)));
        excluded
    }

    /// Returns the round in which this server began the latest exclusion of `author`. Without a
    /// proof no round follows it, because a peer may have had no way to learn of that exclusion.
    pub fn get_exclusion_start(&self, author: ServerIndex) -> Round {
        let proof_round =
            self.get_equivocation(author).map_or(MAX_PROOF_ROUND, |it| it.first.round);
        self.detection_rounds.get(&author).map_or(proof_round, |round| proof_round.max(*round))
    }

    /// Returns the latest proof against `author`.
    pub fn get_equivocation(&self, author: ServerIndex) -> Option<&Equivocation> {
        self.equivocations.get(&author)
    }

    /// Iterates over the latest proof against each equivocator.
    pub fn iter_equivocations(&self) -> impl Iterator<Item = &Equivocation> {
        self.equivocations.values()
    }

    /// Returns the records that each segment of the write-ahead log repeats.
    pub fn to_records(&self) -> impl Iterator<Item = WalRecord> {
        let vertices = self.latest_vertices.iter().flatten().cloned().map(WalRecord::LatestVertex);
        vertices
            .chain(self.earlier_exclusions.values().copied().map(WalRecord::EarlierExclusion))
            .chain(self.iter_equivocations().cloned().map(WalRecord::Equivocation))
    }
}
