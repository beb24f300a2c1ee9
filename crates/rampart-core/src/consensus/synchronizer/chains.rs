//! Fetches many rounds of an author's chain at a time (V6).
//!
//! An excluded author can give each server its own chain of versions, back to the floor. A quorum that
//! needs that author references all of those chains, and each twin names only the next one. Likewise
//! a vertex has too few edges to name all first versions in the chain that an avoided author has hidden.

use super::fetcher::MAX_REQUESTED_VERSION_COUNT;
use super::pending::PendingSet;
use crate::Timestamp;
use crate::consensus::common::View;
use crate::protocol::ConsensusMessage;
use rampart_types::{Round, ServerIndex, ServerSet, VertexId};
use std::collections::{BTreeMap, BTreeSet};

/// The limit on the ancestors in one reply. It holds `gc_depth` rounds of four excluded authors.
const MAX_ANCESTOR_COUNT: usize = 192;
/// The shortest run of missing slots that is requested as a chain. Shorter ones are usually in flight.
const MIN_GAP_ROUND_COUNT: usize = 3;
/// The most rounds between a gap and its author's next pending vertex. A request also spans those.
const MAX_SKIPPED_ROUND_COUNT: usize = MAX_REQUESTED_VERSION_COUNT / 2;

/// The chain requests that have covered one missing slot.
#[derive(Default)]
struct SlotRequests {
    peers: ServerSet,
    /// When the reply to the latest request is expected.
    expected_at: Timestamp,
}

/// The ancestors that have been requested. A lost reply only costs the round trips that it would save.
#[derive(Default)]
pub struct ChainRequests {
    /// The twins whose ancestors have been requested.
    ids: BTreeSet<VertexId>,
    slots: BTreeMap<(Round, ServerIndex), SlotRequests>,
}

impl ChainRequests {
    /// Returns the request for the ancestors of the new ones among `twins`, which are of one round.
    ///
    /// It covers as many rounds as fit one reply: a server that fetches more slowly than its peers wait
    /// makes them reference further chains. It asks for fewer before the exclusions, where this server
    /// probably has the same versions.
    pub fn take_request(&mut self, view: &View, twins: &[VertexId]) -> Option<ConsensusMessage> {
        let round = twins.first()?.round;
        let first_round =
            twins.iter().map(|it| view.authors.get_exclusion_start(it.author)).min()?;
        let author_count = view.get_excluded().len().max(twins.len());
        let [min_count, max_count] =
            [MAX_REQUESTED_VERSION_COUNT, MAX_ANCESTOR_COUNT].map(|it| (it / author_count) as u64);
        let round_count = (round - first_round.0)
            .0
            .clamp(min_count, max_count)
            .min((round - view.dag.get_floor().0 - 1).0) as u8;
        let is_new = |id: &VertexId| round_count > 0 && self.ids.insert(*id);
        let ids: Vec<_> = twins.iter().copied().filter(is_new).collect();
        (!ids.is_empty()).then_some(ConsensusMessage::ChainRequest { ids, round_count })
    }

    /// Returns the request to `peer` for the missing slots of `authors` from `round` down, which it names
    /// by the nearest pending vertices of those authors above them. A slot that `is_referenced` by a pending
    /// vertex has its own request, so at most half of the slots may be.
    pub fn take_gap_request(
        &mut self,
        view: &View,
        pending_set: &PendingSet,
        peer: ServerIndex,
        (round, authors): (Round, ServerSet),
        is_referenced: impl Fn(Round, ServerIndex) -> bool,
    ) -> Option<ConsensusMessage> {
        let measure_gap = |author: ServerIndex| {
            let is_missing = |it: &Round| {
                !view.dag.get_authors(*it).contains(author)
                    && pending_set.find_version(*it, author).is_none()
                    && view.now >= self.get_expected_time(*it, author)
            };
            let (skipped_count, id) =
                (0..=MAX_SKIPPED_ROUND_COUNT / authors.len()).find_map(|count| {
                    let pending = pending_set.find_version(round + 1 + count as u64, author)?;
                    Some((count, pending.vertex.get_id()))
                })?;
            let rounds = (view.dag.get_floor().0 + 1..=round.0).rev().map(Round);
            let gap = rounds.take(MAX_REQUESTED_VERSION_COUNT).take_while(is_missing);
            let length = gap.clone().count();
            let unreferenced_count = gap.filter(|it| !is_referenced(*it, author)).count();
            (length >= MIN_GAP_ROUND_COUNT && 2 * unreferenced_count >= length)
                .then_some((id, skipped_count + length))
        };
        let (ids, lengths): (Vec<_>, Vec<_>) = authors.iter().filter_map(measure_gap).unzip();
        let round_count = lengths.into_iter().min()?.min(MAX_REQUESTED_VERSION_COUNT / ids.len());
        if round_count < MIN_GAP_ROUND_COUNT {
            return None;
        }
        let expected_at =
            view.now + view.peers.get_round_trip_bound() + view.timing.get_active_round_duration();
        for (id, depth) in ids.iter().flat_map(|id| (1..=round_count).map(move |it| (id, it))) {
            let requests = self.slots.entry((id.round - depth as u64, id.author)).or_default();
            requests.peers.insert(peer);
            requests.expected_at = expected_at;
        }
        Some(ConsensusMessage::ChainRequest { ids, round_count: round_count as u8 })
    }

    /// Returns when the vertex of (`round`, `author`) is expected, or zero if no request has covered it.
    pub fn get_expected_time(&self, round: Round, author: ServerIndex) -> Timestamp {
        self.slots.get(&(round, author)).map_or(Timestamp::ZERO, |it| it.expected_at)
    }

    /// Returns the peers whose requests have covered (`round`, `author`).
    pub fn get_requested_peers(&self, round: Round, author: ServerIndex) -> ServerSet {
        self.slots.get(&(round, author)).map_or(ServerSet::EMPTY, |it| it.peers)
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.ids.retain(|id| id.round > floor);
        self.slots = self.slots.split_off(&(floor + 1, ServerIndex(0)));
    }
}

/// Returns the ancestors that the authors of `ids` have signed, over up to `round_count` edges between those
/// authors. Those are strong edges, or an excluded author's nearest deeper ones after a skipped round.
/// The nearest are first, and at most [`MAX_ANCESTOR_COUNT`] are returned.
///
/// An author that is not excluded has one version in a slot, so its vertices of those rounds need no path
/// of edges. Strong edges end at a round that it has skipped, and any later vertex may have the deeper edge.
pub fn list_chain(view: &View, ids: &[VertexId], round_count: u8) -> Vec<VertexId> {
    let (dag, excluded) = (&view.dag, view.get_excluded());
    let ids = &ids[..ids.len().min(MAX_REQUESTED_VERSION_COUNT)];
    let mut level: BTreeSet<_> = ids.iter().copied().collect();
    level.retain(|id| dag.find_node(id).is_some());
    let authors: ServerSet = level.iter().map(|id| id.author).collect();
    let find_nearest_parents = |id: &VertexId| {
        let mut groups = dag.find_node(id)?.1.vertex.edges.iter();
        let depth = groups.find(|it| !(it.parents & authors).is_empty())?.depth;
        dag.find_parents(id, if excluded.contains(id.author) { depth } else { 1 })
    };
    let mut ancestors = Vec::new();
    for depth in 1..=usize::from(round_count) {
        let parents = level.iter().filter_map(find_nearest_parents).flatten();
        let mut parents: BTreeSet<_> = parents.filter(|id| authors.contains(id.author)).collect();
        if depth * ids.len() <= MAX_REQUESTED_VERSION_COUNT {
            let vertices = (ids.iter().filter(|id| !excluded.contains(id.author)))
                .filter_map(|id| dag.get_first_version(id.round - depth as u64, id.author));
            parents.extend(vertices.map(|vertex| vertex.get_id()));
        }
        parents.retain(|id| !ancestors.contains(id));
        level = parents.into_iter().take(MAX_ANCESTOR_COUNT - ancestors.len()).collect();
        ancestors.extend(&level);
    }
    ancestors
}
