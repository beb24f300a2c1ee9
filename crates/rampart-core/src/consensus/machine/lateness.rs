//! Measures how late each author's vertices arrive, for operators. No decision depends on it.

use crate::Timestamp;
use rampart_types::{Committee, Round, ServerIndex, ServerSet};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The number of rounds whose start is kept, and over which the quorum's lateness is averaged.
const ROUND_COUNT: usize = 32;
/// The limit on one sample, so that a single outage does not dominate an average.
const MAX_SAMPLE: Duration = Duration::from_secs(5);

/// How long vertices are accepted after the first `f + 1` of their round. An honest author is among
/// those, so faulty authors cannot make the others appear late by signing early.
#[derive(Clone, Debug, Default)]
pub struct Lateness {
    /// The moving average of each author, or `None` before its first vertex.
    pub authors: Vec<Option<Duration>>,
    /// The mean lateness of the vertices that completed the quorums of recent rounds.
    pub quorum: Duration,
    /// The author that contributed most to `quorum`, and those that contributed over half as much.
    pub limiting_authors: ServerSet,
}

pub(super) struct LatenessMeter {
    committee: Committee,
    /// When each recent round had `f + 1` authors.
    round_starts: BTreeMap<Round, Timestamp>,
    authors: Vec<Option<Duration>>,
    /// The author and lateness of each vertex that completed a recent quorum, oldest first.
    completions: VecDeque<(ServerIndex, Duration)>,
}

impl LatenessMeter {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            round_starts: BTreeMap::new(),
            authors: vec![None; committee.get_size()],
            completions: VecDeque::new(),
        }
    }

    /// Records the first vertex of `author` in `round`, which had `earlier_authors` before it.
    pub fn observe_vertex(
        &mut self,
        round: Round,
        author: ServerIndex,
        earlier_authors: ServerSet,
        now: Timestamp,
    ) {
        if earlier_authors.contains(author) {
            return;
        }
        let author_count = earlier_authors.len() + 1;
        if author_count == self.committee.get_weak_quorum() {
            self.round_starts.insert(round, now);
            if self.round_starts.len() > ROUND_COUNT {
                self.round_starts.pop_first();
            }
        }
        let start = match author_count > self.committee.get_weak_quorum() {
            // A round that is no longer kept started before the oldest that is.
            true => self.round_starts.range(round..).next().map_or(now, |(_, start)| *start),
            false => now,
        };
        let sample = now.saturating_sub(start).min(MAX_SAMPLE);
        let average = &mut self.authors[author.as_usize()];
        *average = Some(average.map_or(sample, |average| (average * 7 + sample) / 8));
        if author_count == self.committee.get_quorum() {
            if self.completions.len() == ROUND_COUNT {
                self.completions.pop_front();
            }
            self.completions.push_back((author, sample));
        }
    }

    pub fn build_report(&self) -> Lateness {
        let mut totals = BTreeMap::<_, Duration>::new();
        for (author, sample) in &self.completions {
            *totals.entry(*author).or_default() += *sample;
        }
        let quorum = totals.values().sum::<Duration>() / ROUND_COUNT as u32;
        let largest_total = totals.values().max().copied().unwrap_or_default();
        let limiting = totals.iter().filter(|(_, total)| **total > largest_total / 2);
        Lateness {
            authors: self.authors.clone(),
            quorum,
            limiting_authors: limiting.map(|(author, _)| *author).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 40 rounds of four servers. Each arrival is an author and its offset in milliseconds.
    fn measure_rounds(arrivals: &[(u16, u64)]) -> Lateness {
        let mut meter = LatenessMeter::new(Committee::new(4).unwrap());
        for round in 1..=40 {
            let mut authors = ServerSet::EMPTY;
            for (author, offset_ms) in arrivals {
                let now = Duration::from_millis(round * 1000 + offset_ms);
                meter.observe_vertex(Round(round), ServerIndex(*author), authors, now);
                authors.insert(ServerIndex(*author));
            }
        }
        meter.build_report()
    }

    #[test]
    fn a_late_author_limits_the_quorum_only_if_the_quorum_needs_it() {
        let unneeded = measure_rounds(&[(0, 0), (1, 10), (2, 20), (3, 810)]);
        assert_eq!(unneeded.authors[3], Some(Duration::from_millis(800)));
        assert_eq!(unneeded.quorum, Duration::from_millis(10));

        let needed = measure_rounds(&[(0, 0), (1, 10), (3, 810)]);
        assert_eq!((needed.quorum, needed.authors[2]), (Duration::from_millis(800), None));
        assert_eq!(Vec::from_iter(needed.limiting_authors.iter()), [ServerIndex(3)]);
    }

    #[test]
    fn an_early_author_and_its_twin_make_no_other_author_late() {
        let lateness = measure_rounds(&[(0, 0), (0, 1), (1, 900), (2, 900), (3, 900)]);
        assert_eq!(lateness.authors, [Some(Duration::ZERO); 4]);
    }
}
