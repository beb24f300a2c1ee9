//! Counts the servers that have accepted each held vertex (V7).

use crate::consensus::common::View;
use crate::consensus::dag::ServerMatrix;
use crate::consensus::synchronizer::compute_window;
use crate::protocol::MAX_HELD_ROUND_COUNT;
use rampart_types::{Round, ServerIndex, ServerSet};
use std::collections::BTreeMap;

/// The announcements about one round.
#[derive(Default)]
struct RoundAnnouncements {
    /// A row for each sender, and a column for each author.
    holders: ServerMatrix,
    /// The authors that this server has announced.
    sent_authors: ServerSet,
}

/// The announcements about the rounds above the floor.
#[derive(Default)]
pub struct Announcements {
    rounds: BTreeMap<Round, RoundAnnouncements>,
}

impl Announcements {
    /// Notes that `sender` has accepted the vertices of `slots`.
    pub fn add_slots(
        &mut self,
        view: &View,
        sender: ServerIndex,
        slots: impl IntoIterator<Item = (Round, ServerSet)>,
    ) {
        let (window, server_count) = (compute_window(view), view.get_committee().get_size());
        for (round, authors) in slots.into_iter().filter(|(round, _)| window.contains(round)) {
            self.rounds.entry(round).or_default().holders.insert(server_count, sender, &authors);
        }
    }

    /// Counts this server as a holder of `slots`, and returns those that it has not announced yet.
    pub fn announce_slots(
        &mut self,
        view: &View,
        mut slots: Vec<(Round, ServerSet)>,
    ) -> Vec<(Round, ServerSet)> {
        slots.retain_mut(|(round, authors)| {
            let sent_authors = &mut self.rounds.entry(*round).or_default().sent_authors;
            *authors -= *sent_authors;
            *sent_authors |= *authors;
            !authors.is_empty()
        });
        slots.drain(..slots.len().saturating_sub(MAX_HELD_ROUND_COUNT));
        self.add_slots(view, view.context.own_index, slots.iter().copied());
        slots
    }

    /// Iterates over those of `authors` whose vertex of `round` a majority holds, each with its number
    /// of holders. Of the `avoided` servers, which may vouch for each other, only its author counts.
    /// They may also all be honest, so the honest servers that must remain are always enough.
    pub fn iter_widely_held(
        &self,
        view: &View,
        (round, authors): (Round, ServerSet),
        avoided: ServerSet,
    ) -> impl Iterator<Item = (ServerIndex, usize)> {
        let (announcements, committee) = (self.rounds.get(&round), view.get_committee());
        let min_holder_count = committee
            .get_majority()
            .min((committee.get_quorum() + 1).saturating_sub(avoided.len()));
        authors.iter().filter_map(move |author| {
            let holders = Some(&announcements?.holders)
                .filter(|it| it.count_column(author) + 1 >= min_holder_count)?;
            let holder_count =
                ((holders.get_column(author) - avoided) | ServerSet::from_iter([author])).len();
            (holder_count >= min_holder_count).then_some((author, holder_count))
        })
    }

    /// Returns the servers that have announced the vertex of (`round`, `author`).
    pub fn get_holders(&self, round: Round, author: ServerIndex) -> ServerSet {
        self.rounds.get(&round).map(|it| it.holders.get_column(author)).unwrap_or_default()
    }

    /// Returns whether so many servers hold the vertex of (`round`, `author`) that fetching it is fast.
    pub fn is_common(
        &self,
        view: &View,
        (round, author): (Round, ServerIndex),
        avoided: ServerSet,
    ) -> bool {
        (self.get_holders(round, author) - avoided).len() >= view.get_committee().get_weak_quorum()
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.rounds = self.rounds.split_off(&(floor + 1));
    }
}
