//! Fetches the ancestries, the digest lists and the twins that pending vertices wait for (V1, V8).

use super::intake::Intake;
use super::pending::{Blocker, PendingSet};
use super::slot_fetcher::SlotFetcher;
use crate::Timestamp;
use crate::consensus::common::Environment;
use crate::link::PeerTable;
use crate::protocol::ConsensusMessage;
use rampart_types::{EdgeGroup, Round, ServerIndex, ServerSet, VertexId};
use std::collections::{BTreeMap, BTreeSet};

/// The number of digest lists of one round that are requested at once. The other vertices wait
/// for [`GUESS_WAIT_INTERVALS`], because these lists probably resolve them too.
const IMMEDIATE_LIST_COUNT: usize = 4;
/// That wait, in repair intervals.
const GUESS_WAIT_INTERVALS: u32 = 3;
/// The number of vertices of one round whose ancestry requests may use a peer's whole allowance.
/// The others probably lack the same ancestors, and get [`SMALL_ANCESTRY_COUNT`] each.
const LARGE_ANCESTRY_REQUEST_COUNT: usize = 2;
const SMALL_ANCESTRY_COUNT: usize = 16;
/// The digest lists that one pass requests from a peer before it turns to the vertices' authors.
const MAX_LISTS_PER_PEER: usize = 2;
/// The number of hints that have the size of one digest list.
const HINTS_PER_LIST: usize = 8;
/// The number of rounds above the base round up to which ancestries are requested.
const MAX_ANCESTRY_LEAD_ROUNDS: u64 = 2;
/// The number of rounds below a missing twin that are requested with it.
const MAX_PREFETCH_ROUNDS: u64 = 8;

/// What one pass over the forked vertices may ask of each peer.
struct Pass {
    excluded: ServerSet,
    usable: ServerSet,
    /// The usable peers with a positive balance.
    suppliers: ServerSet,
    /// The twins that may still be requested from each peer.
    balances: Vec<usize>,
    /// The size of the hints and lists requested from each peer, in hints.
    loads: Vec<usize>,
    resolvable_authors: BTreeMap<Round, ServerSet>,
}

impl Pass {
    fn new(environment: &Environment, intake: &Intake) -> Self {
        let usable = environment.view.peers.get_reachable() - environment.get_ignored_suppliers();
        let balances: Vec<_> =
            environment.get_committee().iter().map(|it| intake.twins.get_balance(it)).collect();
        Self {
            excluded: environment.get_excluded(),
            usable,
            suppliers: usable.iter().filter(|peer| balances[peer.as_usize()] > 0).collect(),
            loads: vec![0; balances.len()],
            balances,
            resolvable_authors: BTreeMap::new(),
        }
    }

    /// Returns the peers to ask about the parents of a vertex of `author` that `sources` claim. A
    /// peer that has supplied a whole round has no reply budget for all its hints or lists.
    fn select_sources(&self, sources: ServerSet, author: ServerIndex) -> ServerSet {
        let is_loaded =
            |peer: ServerIndex| self.loads[peer.as_usize()] >= MAX_LISTS_PER_PEER * HINTS_PER_LIST;
        match !sources.is_empty()
            && self.suppliers.contains(author)
            && sources.iter().all(is_loaded)
        {
            true => [author].into_iter().collect(),
            false => sources,
        }
    }

    /// Notes a request of the size of `hint_count` hints, which makes another peer the nearest.
    fn add_load(&mut self, peers: &mut PeerTable, peer: ServerIndex, hint_count: usize) {
        self.loads[peer.as_usize()] += hint_count;
        peers.add_transfer_penalty(peer, hint_count * self.loads.len() * size_of::<u32>());
    }
}

/// The pending vertices that reference versions other than this server's first ones.
#[derive(Default)]
pub struct TwinFetcher {
    forked_ids: BTreeSet<VertexId>,
    /// For each referenced round, the number of vertices that have needed a digest list.
    mismatch_counts: BTreeMap<Round, usize>,
    /// For each round, the number of its vertices whose ancestry has been requested.
    ancestry_counts: BTreeMap<Round, usize>,
    /// When the latest request for each twin times out.
    requested_until: BTreeMap<VertexId, Timestamp>,
    /// The slots that [`Self::prefetch_chains`] has requested.
    prefetched: BTreeMap<Round, ServerSet>,
}

impl TwinFetcher {
    /// Adds the forked vertices `ids`, and sends their requests that are due.
    pub fn request_changed(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        slots: &SlotFetcher,
        mut ids: Vec<VertexId>,
    ) {
        ids.extend(intake.pending.take_incomplete());
        ids.sort_by_key(|id| environment.view.peers.get_round_trip(id.author));
        let excluded = environment.get_excluded();
        let guess_wait = environment.view.timing.get_repair_interval() * GUESS_WAIT_INTERVALS;
        for id in &ids {
            if self.forked_ids.insert(*id)
                && let Some(pending) = intake.pending.get_mut(id)
                && let Blocker::Mismatch { depth, .. } = pending.blocker
                && !pending.needs_ancestry(&environment.view.dag, &excluded)
            {
                let count = self.mismatch_counts.entry(id.round - u64::from(depth)).or_default();
                *count += 1;
                if *count > IMMEDIATE_LIST_COUNT {
                    pending.retry.postpone(environment.view.now + guess_wait);
                }
            }
        }
        self.request_due(environment, intake, slots, ids);
    }

    /// Forgets what is not needed any more, and sends all requests that are due.
    pub fn request_all(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        slots: &SlotFetcher,
    ) {
        self.mismatch_counts = self.mismatch_counts.split_off(&environment.view.dag.get_floor());
        self.ancestry_counts = self.ancestry_counts.split_off(&environment.view.dag.get_floor());
        self.prefetched = self.prefetched.split_off(&environment.view.dag.get_floor());
        self.requested_until.retain(|_, until| *until > environment.view.now);
        let mut due_ids = Vec::new();
        self.forked_ids.retain(|id| {
            let Some(pending) = intake.pending.get_mut(id) else { return false };
            due_ids.extend(pending.retry.is_due(environment.view.now).then_some(*id));
            true
        });
        self.request_due(environment, intake, slots, due_ids);
    }

    fn request_due(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        slots: &SlotFetcher,
        ids: Vec<VertexId>,
    ) {
        if ids.is_empty() {
            return;
        }
        let (now, slack) =
            (environment.view.now, environment.view.timing.get_active_round_duration() / 2);
        let (mut pass, mut lacks_supplier) = (Pass::new(environment, intake), false);
        for id in ids {
            let ancestry_limit = self.find_ancestry_limit(
                environment,
                &intake.pending,
                &id,
                &mut pass.resolvable_authors,
            );
            let Some(pending) = intake.pending.get_mut(&id) else { continue };
            let mut sources = pending.sources;
            if !pass.excluded.contains(id.author) {
                sources |= slots.get_sources(id.round, id.author);
            }
            let ancestry_limit = ancestry_limit.filter(|_| !(sources & pass.suppliers).is_empty());
            sources = match pending.blocker {
                _ if ancestry_limit.is_some() => {
                    pass.select_sources(sources & pass.suppliers, id.author)
                }
                Blocker::MissingAuthors => continue,
                Blocker::Mismatch { .. } => pass.select_sources(sources & pass.usable, id.author),
                Blocker::MissingTwins(_) => {
                    lacks_supplier |= !(sources & pass.usable).is_empty()
                        && (sources & pass.suppliers).is_empty();
                    sources & pass.suppliers
                }
            };
            pending.retry.restart_on_new_source(|| sources, now);
            if sources.is_empty() || !pending.retry.is_due(now) {
                continue;
            }
            let is_first_attempt = pending.retry.get_attempt_count() == 0;
            let Some(peer) =
                pending.retry.start_attempt(&mut environment.view.peers, sources, slack, now)
            else {
                continue;
            };
            if let Some(limit) = ancestry_limit {
                pending.observe_ancestry_request(peer);
                pass.add_load(&mut environment.view.peers, peer, 1);
                *self.ancestry_counts.entry(id.round).or_default() += 1;
                intake.request_ancestry(
                    environment,
                    peer,
                    id,
                    limit.min(pass.balances[peer.as_usize()]),
                );
            } else if let Blocker::Mismatch { depth, .. } = pending.blocker {
                pass.add_load(&mut environment.view.peers, peer, HINTS_PER_LIST);
                environment.effects.counters.repair_request_count += 1;
                environment
                    .effects
                    .send(peer, ConsensusMessage::ParentsRequest { vertex: id, depth });
            } else if let Blocker::MissingTwins(twins) = pending.blocker.clone() {
                let balance = &mut pass.balances[peer.as_usize()];
                self.request_twins(environment, intake, peer, &twins, is_first_attempt, balance);
                if *balance == 0 {
                    pass.suppliers.remove(peer);
                }
            }
        }
        if lacks_supplier {
            intake.twins.observe_shortage(&environment.view.timing, now);
        }
    }

    /// Returns the number of ancestors to request for the vertex `id`, if that request is of use.
    /// `resolvable_authors` caches [`PendingSet::get_resolvable_authors`].
    fn find_ancestry_limit(
        &self,
        environment: &Environment,
        pending_set: &PendingSet,
        id: &VertexId,
        resolvable_authors: &mut BTreeMap<Round, ServerSet>,
    ) -> Option<usize> {
        let (dag, excluded) = (&environment.view.dag, environment.get_excluded());
        // A server that is behind fetches whole rounds, which hold most of the ancestors.
        let pending = pending_set.get(id).filter(|pending| {
            id.round <= environment.get_base_round() + MAX_ANCESTRY_LEAD_ROUNDS
                && pending.needs_ancestry(dag, &excluded)
        })?;
        let count_missing = |(round, group): (Round, &EdgeGroup)| {
            let resolvable = resolvable_authors
                .entry(round)
                .or_insert_with(|| pending_set.get_resolvable_authors(round, &excluded));
            ((group.parents & excluded) - dag.get_authors(round) - *resolvable).len()
        };
        let limit = match self.ancestry_counts.get(&id.round) {
            Some(LARGE_ANCESTRY_REQUEST_COUNT..) => SMALL_ANCESTRY_COUNT,
            _ => usize::MAX,
        };
        let is_useful = pending.blocker != Blocker::MissingAuthors
            || (1..=limit).contains(&dag.get_live_groups(&pending.vertex).map(count_missing).sum());
        is_useful.then_some(limit)
    }

    /// Asks `peer` for up to `balance` of `twins`, and lowers `balance`. Many vertices name the same
    /// twins, so a first attempt omits those with an outstanding request. A later attempt does not,
    /// or a liar could attract every request.
    fn request_twins(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        peer: ServerIndex,
        twins: &[VertexId],
        is_first_attempt: bool,
        balance: &mut usize,
    ) {
        let timeout = environment.view.peers.get_round_trip(peer)
            + environment.view.timing.get_repair_interval();
        let mut requested_ids = Vec::new();
        for id in twins {
            let is_held =
                environment.view.dag.find_node(id).is_some() || intake.pending.add_source(id, peer);
            let is_outstanding = is_first_attempt
                && self.requested_until.get(id).is_some_and(|until| *until > environment.view.now);
            if !is_held && !is_outstanding && *balance > 0 {
                *balance -= 1;
                self.requested_until.insert(*id, environment.view.now + timeout);
                intake.request_version(environment, peer, *id);
                requested_ids.push(*id);
            }
        }
        self.prefetch_chains(environment, intake, peer, &requested_ids, balance);
    }

    /// Asks `peer` once for its first versions of the forked slots below `twins`, which are probably
    /// their ancestors. Following such a chain link by link costs two round trips a round.
    fn prefetch_chains(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        peer: ServerIndex,
        twins: &[VertexId],
        balance: &mut usize,
    ) {
        let mut requests = BTreeMap::<Round, ServerSet>::new();
        for id in twins {
            let Some(fork_round) = environment.view.authors.get_equivocation_round(id.author)
            else {
                continue;
            };
            let lowest_round = fork_round
                .max(id.round - MAX_PREFETCH_ROUNDS)
                .max(environment.view.dag.get_floor() + 1);
            for round in (lowest_round.0..id.round.0).rev().map(Round) {
                let versions =
                    environment.view.dag.get_round(round).map(|it| it.get_versions(id.author));
                if *balance == 0
                    || versions.is_some_and(|versions| versions.len() > 1)
                    || !self.prefetched.entry(round).or_default().insert(id.author)
                {
                    break;
                }
                *balance -= 1;
                requests.entry(round).or_default().insert(id.author);
            }
        }
        for (round, authors) in requests {
            intake.request_vertices(environment, peer, round, authors);
        }
    }
}
