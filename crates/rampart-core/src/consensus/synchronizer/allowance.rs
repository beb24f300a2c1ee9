//! Limits the twins, and the edges to twins, that each peer may supply (V8, P7).

use super::fetcher::MAX_REQUESTED_GROUP_COUNT;
use crate::consensus::common::View;
use rampart_types::{Committee, EdgeGroup, Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::collections::BTreeMap;

/// The memory, and the size of the log records, that any `f` suppliers can cause together, apart from
/// [`TWINS_PER_EQUIVOCATOR`].
const MAX_FAULTY_BYTES: usize = 208 << 20;
/// The limit for one supplier in a small committee.
const MAX_SUPPLIER_BYTES: usize = 4 << 20;
/// The memory of a pending twin with its index entries, without its edge groups.
const TWIN_BYTES: usize = 1024;
/// The memory of an edge group, and of the entry for its mismatch.
const GROUP_BYTES: usize = size_of::<EdgeGroup>() + 40;
/// The memory of the request for the parents of an edge group.
const REQUEST_BYTES: usize = 768;
/// The twins of the largest size that a peer may also supply for each excluded author. An honest
/// peer references every faulty author's version until it gets the proof, and only it may hold them.
const TWINS_PER_EQUIVOCATOR: usize = 2;
/// The limit on those further twins of all peers together. With each peer's own share, which no other
/// can use up, the allowances total at most 1 GiB. The walks of V9 fetch what exceeds them.
const MAX_SHARED_BYTES: usize = 384 << 20;
/// The twins that a peer may supply outside a stall, in addition to one of every faulty author.
const SPARE_TWIN_COUNT: usize = 16;

#[derive(Clone, Copy, Default)]
struct Usage {
    twin_count: usize,
    byte_count: usize,
}

/// What each peer has supplied in the rounds that are in memory.
pub struct Allowances {
    charges: BTreeMap<Round, Vec<(ServerIndex, Usage)>>,
    usages: Vec<Usage>,
    max_usage: Usage,
    /// The sum of the bytes by which `usages` exceed `max_usage`.
    shared_bytes: usize,
    /// For each round, the authors that are not excluded and have a strong edge to one that is.
    referrers: BTreeMap<Round, ServerSet>,
}

impl Allowances {
    /// Starts without charges.
    pub fn new(committee: Committee) -> Self {
        let max_faulty = committee.get_max_faulty();
        Self {
            charges: BTreeMap::new(),
            referrers: BTreeMap::new(),
            shared_bytes: 0,
            usages: vec![Usage::default(); committee.get_size()],
            max_usage: Usage {
                twin_count: SPARE_TWIN_COUNT + max_faulty,
                byte_count: (MAX_FAULTY_BYTES / max_faulty.max(1)).min(MAX_SUPPLIER_BYTES),
            },
        }
    }

    /// Notes the edges of a new `vertex` to excluded authors.
    pub fn observe_vertex(&mut self, view: &View, vertex: &Vertex) {
        let excluded = view.get_excluded();
        if !excluded.contains(vertex.author) && !(vertex.get_strong_parents() & excluded).is_empty()
        {
            self.referrers.entry(vertex.round).or_default().insert(vertex.author);
        }
    }

    /// Returns whether `peer` may supply more. Only the limit on bytes applies while the next quorum
    /// may need any twin: during a stall, behind an honest server's quorum, or while an honest
    /// server's quorum has needed excluded authors.
    pub fn has_balance(&self, view: &View, peer: ServerIndex) -> bool {
        let usage = self.usages[peer.as_usize()];
        let (base_round, excluded) = (view.get_base_round(), view.get_excluded());
        let has_honest_referrer = |(_, authors): (_, &ServerSet)| {
            (*authors | excluded).len() >= view.get_committee().get_weak_quorum()
        };
        let earlier_authors = view.dag.get_authors(base_round - 1);
        let is_behind = view.authors.get_network_round() > base_round + 1
            || !(earlier_authors & excluded).is_empty()
                && (earlier_authors - excluded).len() < view.get_committee().get_quorum()
            || self.referrers.range(base_round - 1..).any(has_honest_referrer);
        let is_regular =
            (is_behind || usage.twin_count < self.max_usage.twin_count) && !excluded.contains(peer);
        !self.is_exhausted(view, peer) && (is_regular || view.timing.is_stalled(view.now))
    }

    /// Returns the peers that have reached the limit on bytes.
    pub fn find_exhausted(&self, view: &View) -> ServerSet {
        view.get_other_servers().iter().filter(|peer| self.is_exhausted(view, *peer)).collect()
    }

    fn is_exhausted(&self, view: &View, peer: ServerIndex) -> bool {
        let max_bytes =
            view.timing.get_config().scale_twin_limit(self.compute_max_bytes(view, peer));
        self.usages[peer.as_usize()].byte_count >= max_bytes
    }

    fn compute_max_bytes(&self, view: &View, peer: ServerIndex) -> usize {
        let excluded = view.get_excluded();
        let equivocator_count = if excluded.contains(peer) { 0 } else { excluded.len() };
        let max_twin_bytes = compute_twin_bytes(view.get_parameters().gc_depth as usize);
        self.extend_share(equivocator_count * TWINS_PER_EQUIVOCATOR * max_twin_bytes)
    }

    /// Returns a peer's own share, plus `extra_bytes` while [`MAX_SHARED_BYTES`] has room.
    fn extend_share(&self, extra_bytes: usize) -> usize {
        self.max_usage.byte_count
            + if self.shared_bytes < MAX_SHARED_BYTES { extra_bytes } else { 0 }
    }

    /// Returns those of `peers` that have a balance.
    pub fn filter_suppliers(&self, view: &View, peers: ServerSet) -> ServerSet {
        peers.iter().filter(|peer| self.has_balance(view, *peer)).collect()
    }

    /// Charges `twin` to `supplier`.
    pub fn charge_twin(&mut self, supplier: ServerIndex, twin: &Vertex) {
        let byte_count = compute_twin_bytes(twin.edges.len());
        self.add_charge(supplier, twin.round, Usage { twin_count: 1, byte_count });
    }

    /// Charges `supplier` for naming `parent_count` twins as parents of a vertex of `round`.
    pub fn charge_parents(&mut self, supplier: ServerIndex, round: Round, parent_count: usize) {
        let byte_count = REQUEST_BYTES + parent_count * size_of::<VertexId>();
        self.add_charge(supplier, round, Usage { twin_count: 0, byte_count });
    }

    /// Refunds the rounds at or below `prune_round`, which have left memory.
    pub fn prune_rounds(&mut self, prune_round: Round) {
        self.referrers = self.referrers.split_off(&(prune_round + 1));
        let retained = self.charges.split_off(&(prune_round + 1));
        let refunded = std::mem::replace(&mut self.charges, retained);
        for (supplier, charge) in refunded.into_values().flatten() {
            let usage = &mut self.usages[supplier.as_usize()];
            let excess_bytes = usage.byte_count.saturating_sub(self.max_usage.byte_count);
            self.shared_bytes -= excess_bytes.min(charge.byte_count);
            usage.twin_count -= charge.twin_count;
            usage.byte_count -= charge.byte_count;
        }
    }

    fn add_charge(&mut self, supplier: ServerIndex, round: Round, charge: Usage) {
        let usage = &mut self.usages[supplier.as_usize()];
        usage.twin_count += charge.twin_count;
        usage.byte_count += charge.byte_count;
        let excess_bytes = usage.byte_count.saturating_sub(self.max_usage.byte_count);
        self.shared_bytes += excess_bytes.min(charge.byte_count);
        self.charges.entry(round).or_default().push((supplier, charge));
    }
}

/// Returns the memory of a pending twin with `group_count` edge groups.
fn compute_twin_bytes(group_count: usize) -> usize {
    let request_count = group_count.min(MAX_REQUESTED_GROUP_COUNT);
    TWIN_BYTES + group_count * GROUP_BYTES + request_count * REQUEST_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_peers_supply_at_most_1_gib_and_each_keeps_its_own_share() {
        for committee in [158, 400, 1000].map(|size| Committee::new(size).unwrap()) {
            let (mut allowances, byte_count) = (Allowances::new(committee), compute_twin_bytes(4));
            let extra_bytes =
                committee.get_max_faulty() * TWINS_PER_EQUIVOCATOR * compute_twin_bytes(100);
            for peer in committee.iter().skip(1) {
                while allowances.usages[peer.as_usize()].byte_count
                    < allowances.extend_share(extra_bytes)
                {
                    allowances.add_charge(peer, Round(1), Usage { twin_count: 1, byte_count });
                }
            }
            let supplied = Vec::from_iter(allowances.usages[1..].iter().map(|it| it.byte_count));
            let total_bytes: usize = supplied.iter().sum();
            assert!(total_bytes <= 1 << 30, "{total_bytes} B from {} peers", supplied.len());
            assert!(supplied[0] > extra_bytes);
            assert!(supplied.iter().all(|it| *it >= allowances.max_usage.byte_count));

            allowances.prune_rounds(Round(1));
            assert_eq!(allowances.shared_bytes, 0);
        }
    }
}
