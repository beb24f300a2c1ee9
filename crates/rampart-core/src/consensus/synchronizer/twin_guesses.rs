//! The combinations of twins that have matched edge groups (V1). Other vertices probably reference
//! the same ones, which saves fetching their digest lists.

use crate::consensus::dag::Dag;
use rampart_types::{EdgeGroup, Round, ServerSet, VertexId};
use std::collections::BTreeMap;

/// The number of combinations remembered for a round.
const MAX_GUESSES_PER_ROUND: usize = 8;

/// One version for each of `authors`: a member of `twins`, or else the first.
struct Guess {
    authors: ServerSet,
    /// In author order.
    twins: Vec<VertexId>,
    /// The value of [`TwinGuesses::revision`] at the last change.
    revision: u64,
}

/// The guesses of each round above the floor.
#[derive(Default)]
pub struct TwinGuesses {
    rounds: BTreeMap<Round, Vec<Guess>>,
    revision: u64,
}

impl TwinGuesses {
    /// Returns a number that rises with each change of a guess.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Notes that a group of `authors` references the accepted `twins`, and returns whether that
    /// changed a guess. Groups that agree on their common authors share one guess, because servers
    /// that hold the same forks still reference different subsets of them.
    pub fn add_match(&mut self, round: Round, authors: ServerSet, twins: &[VertexId]) -> bool {
        let guesses = self.rounds.entry(round).or_default();
        let is_compatible = |guess: &Guess| {
            filter_twins(&guess.twins, authors).eq(filter_twins(twins, guess.authors))
        };
        let index = guesses.iter().position(is_compatible).unwrap_or(guesses.len());
        if index == guesses.len() && index < MAX_GUESSES_PER_ROUND {
            guesses.push(Guess { authors: ServerSet::EMPTY, twins: Vec::new(), revision: 0 });
        }
        let Some(guess) = guesses.get_mut(index) else { return false };
        let earlier_count = guess.twins.len();
        guess.twins.extend(filter_twins(twins, authors - guess.authors));
        guess.twins.sort_unstable();
        guess.authors |= authors;
        let has_changed = guess.twins.len() > earlier_count;
        if has_changed {
            self.revision += 1;
            guess.revision = self.revision;
        }
        has_changed
    }

    /// Returns the twins that `group` references, if a guess above `tried_revision` matches, or
    /// the second version of every author does: liars that split the servers in two cause that.
    pub fn find_match(
        &self,
        dag: &Dag,
        round: Round,
        group: &EdgeGroup,
        tried_revision: u64,
    ) -> Option<Vec<VertexId>> {
        let vertices = dag.get_round(round)?;
        let second_versions = std::iter::once_with(|| {
            let nodes = group.parents.iter().filter_map(|it| vertices.get_versions(it).get(1));
            nodes.map(|node| node.vertex.get_id()).collect()
        });
        let guesses = self.rounds.get(&round).into_iter().flatten();
        guesses
            .filter(|guess| guess.revision > tried_revision)
            .map(|guess| filter_twins(&guess.twins, group.parents).collect::<Vec<_>>())
            .chain(second_versions)
            .find(|twins| !twins.is_empty() && dag.matches_group(round, group, twins))
    }

    /// Drops the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.rounds = self.rounds.split_off(&(floor + 1));
    }
}

fn filter_twins(twins: &[VertexId], authors: ServerSet) -> impl Iterator<Item = VertexId> {
    twins.iter().filter(move |id| authors.contains(id.author)).copied()
}
