//! What outlives garbage collection for each author: its latest vertex (R2) and its proof of
//! equivocation (V8).

use crate::protocol::{Equivocation, WalRecord};
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex};
use std::sync::Arc;
use std::{cell::Cell, collections::BTreeMap};

/// The rounds for which a first offence excludes its author. Each further offence doubles them.
const EXCLUSION_ROUNDS: u64 = 4096;

fn compute_exclusion_rounds(offence_count: u32) -> u64 {
    EXCLUSION_ROUNDS << offence_count.saturating_sub(1).min(32)
}

/// The long-lived records of all authors.
pub struct Authors {
    latest_vertices: Vec<Option<Arc<Vertex>>>,
    /// The rounds of `latest_vertices`.
    latest_rounds: Vec<Round>,
    weak_quorum: usize,
    network_round: Round,
    /// The number of `latest_rounds` above `network_round`, which is below `weak_quorum`.
    leading_count: usize,
    equivocations: BTreeMap<ServerIndex, Equivocation>,
    /// The last result of [`Self::get_excluded`] with its round, which most inputs need again.
    cached_exclusion: Cell<Option<(Round, ServerSet)>>,
}

impl Authors {
    /// Starts with no known vertex.
    pub fn new(committee: Committee) -> Self {
        Self {
            latest_vertices: vec![None; committee.get_size()],
            latest_rounds: vec![Round(0); committee.get_size()],
            weak_quorum: committee.get_weak_quorum(),
            network_round: Round(0),
            leading_count: 0,
            equivocations: BTreeMap::new(),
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
            let rounds = self.latest_rounds.iter().copied();
            let leading_rounds = rounds.clone().filter(|round| *round > self.network_round);
            self.network_round = leading_rounds.fold(vertex.round, Ord::min);
            self.leading_count = rounds.filter(|round| *round > self.network_round).count();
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

    /// Returns the highest round that `f + 1` authors have reached, which Byzantine servers cannot inflate.
    pub fn get_network_round(&self) -> Round {
        self.network_round
    }

    /// Excludes the author of two versions from `current_round` on. Returns the record to store,
    /// unless the author is excluded already.
    pub fn report_equivocation(
        &mut self,
        first: &Arc<Vertex>,
        second: &Arc<Vertex>,
        current_round: Round,
    ) -> Option<WalRecord> {
        let earlier = self.equivocations.get(&first.author);
        if earlier.is_some_and(|earlier| earlier.excluded_until > current_round) {
            return None;
        }
        let earlier_count = earlier.map_or(0, |earlier| earlier.offence_count);
        let equivocation = Equivocation {
            first: first.clone(),
            second: second.clone(),
            offence_count: earlier_count + 1,
            // A server that has lost its disk gets the proofs before it has a DAG.
            excluded_until: current_round.max(first.round)
                + compute_exclusion_rounds(earlier_count + 1),
        };
        tracing::warn!(author = %first.author, round = %first.round, "a server signed two vertices of one round");
        self.restore_equivocation(equivocation.clone());
        Some(WalRecord::Equivocation(equivocation))
    }

    /// Returns whether a peer's proof that holds `version` would start an exclusion at
    /// `current_round`. A replayed proof must not renew an exclusion that has ended.
    pub fn is_new_offence(&self, version: &Vertex, current_round: Round) -> bool {
        self.equivocations.get(&version.author).is_none_or(|earlier| {
            earlier.excluded_until <= current_round && version.round > earlier.first.round
        })
    }

    /// Keeps a stored proof.
    pub fn restore_equivocation(&mut self, equivocation: Equivocation) {
        self.equivocations.insert(equivocation.first.author, equivocation);
        self.cached_exclusion.set(None);
    }

    /// Returns the authors that get no edges in `round` unless the quorum needs them.
    pub fn get_excluded(&self, round: Round) -> ServerSet {
        if let Some((_, excluded)) = self.cached_exclusion.get().filter(|(it, _)| *it == round) {
            return excluded;
        }
        let proofs = self.equivocations.iter().filter(|(_, proof)| proof.excluded_until > round);
        let excluded = proofs.map(|(author, _)| *author).collect();
        self.cached_exclusion.set(Some((round, excluded)));
        excluded
    }

    /// Returns the round in which the latest exclusion of `author` began, or 0.
    pub fn get_exclusion_start(&self, author: ServerIndex) -> Round {
        let proof = self.get_equivocation(author);
        proof.map_or(Round(0), |it| it.excluded_until - compute_exclusion_rounds(it.offence_count))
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
        vertices.chain(self.iter_equivocations().cloned().map(WalRecord::Equivocation))
    }
}
