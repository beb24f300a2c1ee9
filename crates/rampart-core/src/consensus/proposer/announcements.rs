//! Counts the servers that have accepted each held vertex (V7).

use crate::consensus::common::View;
use crate::consensus::dag::ServerMatrix;
use crate::consensus::synchronizer::compute_window;
use crate::protocol::MAX_HELD_ROUND_COUNT;
use rampart_types::{Round, ServerIndex, ServerSet};
use std::collections::BTreeMap;

/// The inverse of the share of the peers that have a vertex of a late honest author a round later, at the least.
const WITNESS_DIVISOR: usize = 8;

/// The announcements about one round.
#[derive(Default)]
struct RoundAnnouncements {
    /// A row for each sender, and a column for each author.
    holders: ServerMatrix,
    /// The authors that this server has announced.
    sent_authors: ServerSet,
    /// The peers that have requested vertices of the round from this server.
    requesters: ServerSet,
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

    /// Notes that `peer` has requested vertices of `round`.
    pub fn add_requester(&mut self, view: &View, peer: ServerIndex, round: Round) {
        if compute_window(view).contains(&round) {
            self.rounds.entry(round).or_default().requesters.insert(peer);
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

    /// Returns those of `authors` whose vertex of the round before `round` has an edge or an
    /// announcement from few of the `witnesses`. Each witness has an accepted vertex in
    /// `round`, and has sent its announcements with it. One that has requested vertices of the earlier
    /// round does not count as a holder, because it may have them only from this server.
    pub fn find_unwitnessed(
        &self,
        view: &View,
        (round, authors): (Round, ServerSet),
        witnesses: ServerSet,
    ) -> ServerSet {
        let mut edges = ServerMatrix::default();
        for vertex in witnesses.iter().filter_map(|it| view.dag.get_first_version(round, it)) {
            let parents = vertex.get_strong_parents() & authors;
            edges.insert(view.get_committee().get_size(), vertex.author, &parents);
        }
        let get_holders = |author| edges.get_column(author) | self.get_holders(round - 1, author);
        let holders: Vec<_> = authors.iter().map(|author| (author, get_holders(author))).collect();
        let find_authors_below = |min_count: usize, servers: ServerSet| -> ServerSet {
            holders.iter().filter(|it| (it.1 & servers).len() < min_count).map(|it| it.0).collect()
        };
        // Hiding authors that are not avoided would vouch for each other.
        let witnesses = witnesses - find_authors_below(witnesses.len().div_ceil(2), witnesses);
        let min_count = witnesses.len().div_ceil(WITNESS_DIVISOR);
        let requesters = self.rounds.get(&(round - 1)).map(|it| it.requesters);
        find_authors_below(min_count, witnesses - requesters.unwrap_or_default())
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.rounds = self.rounds.split_off(&(floor + 1));
    }
}
