//! Downloads the missing history of one peer's latest vertex, from that peer alone (V9).
//!
//! The walk descends to vertices whose parents are all accepted, and keeps only IDs. So it needs no
//! pending vertex, and no other peer can block it.
//!
//! One round per round trip is slower than a federation that continues. So the walk of a lagging
//! server is *pipelined*: it requests many rounds in ascending order, the order of their acceptance.

use crate::Timestamp;
use crate::consensus::common::View;
use crate::consensus::dag::Dag;
use rampart_types::{MAX_EDGES_PER_SERVER, Round, ServerIndex, Vertex, VertexId, hash_parents};
use std::collections::BTreeMap;

/// The number of vertices of one round that a walk requests at a time.
const WINDOW_SIZE: usize = 16;
/// The number of vertices of any rounds that a pipelined walk requests at a time.
const PIPELINE_SIZE: usize = 2 * WINDOW_SIZE;

/// The missing vertices that one peer has accepted.
pub struct Walk {
    peer: ServerIndex,
    /// The lowest known ones, each with whether its request is outstanding. The middle of the key
    /// gives each peer another order within a round, so that walks do not fetch the same vertices.
    missing: BTreeMap<(Round, u8, VertexId), bool>,
    /// When the peer last replied, or the requests were last repeated.
    active_at: Timestamp,
    is_pipelined: bool,
}

impl Walk {
    /// Starts without a missing vertex.
    pub fn new(peer: ServerIndex, now: Timestamp) -> Self {
        Self { peer, missing: BTreeMap::new(), active_at: now, is_pipelined: false }
    }

    /// Returns whether the window spans several rounds.
    pub fn is_pipelined(&self) -> bool {
        self.is_pipelined
    }

    /// Pipelines the walk if there are `starts`, and adds them to the missing vertices. Their replies
    /// name the parents in all their rounds within one round trip.
    pub fn update_pipeline(&mut self, dag: &Dag, starts: Option<&Vec<VertexId>>) {
        self.is_pipelined = starts.is_some();
        let Some(starts) = starts else { return };
        for id in starts {
            self.missing.entry(self.build_key(*id)).or_insert(false);
        }
        self.missing.retain(|(.., id), _| is_missing(dag, id));
    }

    /// Returns whether requests may leave. A pipelined walk sends its whole window together, because
    /// a reply that precedes the replies for its parents is discarded.
    pub fn may_request(&mut self, dag: &Dag) -> bool {
        !self.is_pipelined || self.iter_window(dag).all(|(_, is_requested)| !*is_requested)
    }

    /// Ends the outstanding requests. Their late replies still count.
    pub fn reset_requests(&mut self) {
        self.missing.values_mut().for_each(|is_requested| *is_requested = false);
    }

    /// Drops what is no longer missing, and starts again from `tip` if nothing remains. Ends the
    /// outstanding requests after the stall timeout.
    pub fn update_missing(&mut self, view: &View, tip: VertexId) {
        while let Some(((.., id), _)) = self.missing.first_key_value()
            && !is_missing(&view.dag, id)
        {
            self.missing.pop_first();
        }
        if self.missing.is_empty() {
            self.missing.insert(self.build_key(tip), false);
        }
        if view.now >= self.active_at + view.timing.get_stall_timeout() {
            self.active_at = view.now;
            self.reset_requests();
        }
    }

    /// Iterates over the vertices that come next, each with whether its request is outstanding.
    pub fn iter_window(&mut self, dag: &Dag) -> impl Iterator<Item = (VertexId, &mut bool)> {
        let lowest_round = self.missing.keys().next().map(|key| key.0);
        let is_pipelined = self.is_pipelined;
        let entries = self.missing.iter_mut();
        let entries = entries.take_while(move |it| is_pipelined || Some(it.0.0) == lowest_round);
        let entries = entries.map(|(key, is_requested)| (key.2, is_requested));
        entries.filter(|(id, _)| is_missing(dag, id)).take(if is_pipelined {
            PIPELINE_SIZE
        } else {
            WINDOW_SIZE
        })
    }

    /// Returns whether a reply with `id` is of use.
    pub fn is_expected(&self, dag: &Dag, id: &VertexId) -> bool {
        self.missing.contains_key(&self.build_key(*id)) && is_missing(dag, id)
    }

    /// Notes the `parents` of the vertex `id`, and returns whether all of them are accepted.
    pub fn add_parents(&mut self, view: &View, id: VertexId, parents: &[VertexId]) -> bool {
        self.active_at = view.now;
        let missing: Vec<_> = parents.iter().filter(|it| is_missing(&view.dag, it)).collect();
        for id in missing.iter().copied().chain(missing.first().map(|_| &id)) {
            self.missing.insert(self.build_key(*id), false);
        }
        // The dropped IDs are found again from the tip.
        let max_count = MAX_EDGES_PER_SERVER * view.get_committee().get_size()
            + if self.is_pipelined { PIPELINE_SIZE * PIPELINE_SIZE } else { 0 };
        while self.missing.len() > max_count {
            self.missing.pop_last();
        }
        missing.is_empty()
    }

    fn build_key(&self, id: VertexId) -> (Round, u8, VertexId) {
        (id.round, id.digest.0[0] ^ (self.peer.0 as u8).reverse_bits(), id)
    }
}

/// Returns whether `id` is above the floor and not accepted.
pub fn is_missing(dag: &Dag, id: &VertexId) -> bool {
    id.round > dag.get_floor() && dag.find_node(id).is_none()
}

/// Returns the digests of the parents of the accepted `vertex` above `floor`, in the order of its edges.
pub fn list_parent_digests(dag: &Dag, vertex: &Vertex, floor: Round) -> Option<Vec<[u8; 32]>> {
    let mut digests = Vec::new();
    for group in vertex.edges.iter().take_while(|it| vertex.get_parent_round(it) > floor) {
        let parents = dag.find_parents(&vertex.get_id(), group.depth)?;
        digests.extend(parents.iter().map(|id| id.digest.0));
    }
    Some(digests)
}

/// Returns the parents of `vertex` above the floor, if its edge hashes confirm `digests`.
pub fn verify_parent_digests(
    dag: &Dag,
    vertex: &Vertex,
    mut digests: &[[u8; 32]],
) -> Option<Vec<VertexId>> {
    let mut parents = Vec::new();
    for (round, group) in dag.get_live_groups(vertex) {
        let group_digests = digests.split_off(..group.parents.len())?;
        if hash_parents(group_digests) != group.parents_digest {
            return None;
        }
        let build_id = |(author, digest): (_, &[u8; 32])| VertexId {
            round,
            author,
            digest: rampart_types::Digest(*digest),
        };
        parents.extend(group.parents.iter().zip(group_digests).map(build_id));
    }
    Some(parents)
}
