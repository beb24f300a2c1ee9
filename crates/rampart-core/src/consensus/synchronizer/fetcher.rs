//! Requests what the pending vertices and the next proposal lack (V6).

use super::allowance::Allowances;
use super::chains::ChainRequests;
use super::intake::PENDING_WINDOW_ROUNDS;
use super::parents::build_request;
use super::pending::{PendingSet, PendingVertex};
use super::slices::DeferredSlices;
use crate::Timestamp;
use crate::consensus::common::{Effects, View};
use crate::consensus::dag::ServerMatrix;
use crate::link::{RequestPolicy, RequestTracker};
use crate::protocol::{ConsensusMessage, TrafficClass};
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex, VertexId};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The number of rounds behind `f + 1` authors from which requests cover many rounds at a time.
pub const ROUND_FETCH_LAG: u64 = 3;
/// The number of rounds below the base round in which a pending vertex does not suspend its author.
const RECENT_ROUND_COUNT: u64 = 2;
/// The limit on the peers that are asked for one parent at a time.
const MAX_FAN_OUT: usize = 16;
/// The lowest limit on the requests for parents that are outstanding during congestion. A round with
/// twins needs about one for each server, and a small committee has the shortest rounds.
const MIN_CONGESTED_REQUEST_COUNT: usize = 128;
/// The time that a peer is expected to need for sending one vertex.
const VERTEX_REPLY_DURATION: Duration = Duration::from_micros(100);
/// The bytes with which an outstanding vertex counts in the ranking of sources, at an equal share of
/// the uplink. Beside flooders a source grants no more than that share, after about 30 KB.
const RANKED_VERTEX_BYTES: usize = 400;
/// The authors in one request for a whole round. Beside flooders, one source would take seconds for
/// all of them, and each source of a retry would then send them too.
const AUTHORS_PER_REQUEST: usize = 32;
/// The limit on the edge groups of one vertex whose parents are requested at a time.
pub(super) const MAX_REQUESTED_GROUP_COUNT: usize = 4;
/// The rounds without a requested twin from a peer after which it is asked for the same ones again.
const TWIN_SILENCE_ROUND_COUNT: u32 = 4;
/// The limit on the IDs in one `VersionsRequest`. So many wide vertices fit one reply.
pub const MAX_REQUESTED_VERSION_COUNT: usize = 48;

/// Something that a pending vertex waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependency {
    /// Any version of a (round, author).
    Slot(Round, ServerIndex),
    /// The twins behind the edge group of a vertex at a depth: first their IDs, then the vertices.
    Twins(VertexId, u16),
}

/// The missing slots of one round, and the peers whose pending vertices reference them.
#[derive(Default)]
struct RoundClaims {
    authors: ServerSet,
    /// A row for each peer, and a column for each author.
    sources: ServerMatrix,
    deferred: DeferredSlices,
}

/// The twins that one peer has been asked for and has not sent.
#[derive(Default)]
struct TwinRequests {
    ids: BTreeSet<VertexId>,
    /// When the first of them was requested, or the peer last sent one.
    active_at: Timestamp,
}

impl TwinRequests {
    /// Removes those of `ids` that the peer is still sending, and records the others. A long reply
    /// outlasts many timeouts, and the peer would answer every repeated request after it.
    fn retain_new(&mut self, view: &View, ids: &mut Vec<VertexId>) {
        let timeout = view.timing.get_active_round_duration() * TWIN_SILENCE_ROUND_COUNT;
        if self.ids.is_empty() || view.now >= self.active_at + timeout {
            *self = Self { ids: BTreeSet::new(), active_at: view.now };
        }
        ids.retain(|id| self.ids.insert(*id));
    }
}

/// The outstanding requests for vertices.
pub struct Fetcher {
    dependencies: RequestTracker<Dependency>,
    claims: BTreeMap<Round, RoundClaims>,
    /// The rounds that are fetched whole, by the index of each [`AUTHORS_PER_REQUEST`] authors.
    rounds: RequestTracker<(Round, usize)>,
    /// The earliest time of the next request for overdue vertices.
    overdue_due_at: Timestamp,
    /// The time of the next request for deferred slices, while any is missing.
    exchange_due_at: Option<Timestamp>,
    twin_requests: BTreeMap<ServerIndex, TwinRequests>,
    chain_requests: ChainRequests,
    /// For each peer, the network round when its link was last established.
    connection_rounds: BTreeMap<ServerIndex, Round>,
    /// The sources that get no request in this repair interval.
    suspended: ServerSet,
    /// Whether a vertex of suspended sources has been passed over since the last stall.
    has_skipped_vertex: bool,
}

impl Fetcher {
    /// Starts without requests. `seed` is random.
    pub fn new(committee: Committee, seed: u64) -> Self {
        // A download counts as congestion, and ends only if the fetcher outruns the new rounds.
        let congestion_factor = (MIN_CONGESTED_REQUEST_COUNT / (committee.get_size() / 4 + 1))
            .max(PENDING_WINDOW_ROUNDS as usize);
        Self {
            dependencies: RequestTracker::new(committee, seed)
                .with_reported_sources()
                .with_congestion_factor(congestion_factor),
            claims: BTreeMap::new(),
            rounds: RequestTracker::new(committee, !seed),
            overdue_due_at: Timestamp::ZERO,
            exchange_due_at: None,
            twin_requests: BTreeMap::new(),
            chain_requests: ChainRequests::default(),
            connection_rounds: BTreeMap::new(),
            suspended: ServerSet::EMPTY,
            has_skipped_vertex: false,
        }
    }

    /// Returns when [`Self::send_requests`] next has work.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        let deadlines =
            [self.dependencies.get_deadline(), self.rounds.get_deadline(), self.exchange_due_at];
        deadlines.into_iter().flatten().min()
    }

    /// Notes that the link to `peer` has been established in `network_round`.
    pub fn observe_connection(&mut self, peer: ServerIndex, network_round: Round) {
        self.connection_rounds.insert(peer, network_round);
    }

    /// Counts `vertex` as the reply of `sender`, if that peer was asked for it.
    pub fn observe_vertex(&mut self, view: &View, sender: ServerIndex, vertex: &Vertex) {
        if let Some(requests) = self.twin_requests.get_mut(&sender)
            && requests.ids.remove(&vertex.get_id())
        {
            requests.active_at = view.now;
        }
        self.dependencies.accept_reply(Dependency::Slot(vertex.round, vertex.author), sender);
        let index = vertex.author.as_usize() / AUTHORS_PER_REQUEST;
        self.rounds.accept_reply((vertex.round, index), sender);
    }

    /// Returns whether `sender` has been asked for `dependency` and has not replied yet.
    pub fn accept_reply(&mut self, dependency: Dependency, sender: ServerIndex) -> bool {
        self.dependencies.accept_reply(dependency, sender)
    }

    /// Stops requesting `dependency`.
    pub fn remove_dependency(&mut self, dependency: Dependency) {
        self.dependencies.remove(dependency);
    }

    /// Schedules the requests for what `pending` lacks, with its sources as theirs.
    pub fn add_dependencies(&mut self, view: &View, pending: &PendingVertex) {
        let (vertex, interval) = (&pending.vertex, view.timing.get_repair_interval());
        if pending.sources.is_subset(&self.suspended) {
            self.has_skipped_vertex = true;
            return;
        }
        for (round, group) in view.dag.get_live_groups(vertex) {
            let missing = group.parents - view.dag.get_authors(round);
            if missing.is_empty() {
                continue;
            }
            let claims = self.claims.entry(round).or_default();
            for source in pending.sources.iter() {
                claims.sources.insert(view.get_committee().get_size(), source, &missing);
            }
            claims.authors |= missing;
            // The broadcasts of the strong parents of a new vertex are probably in flight.
            let is_in_flight = group.depth == 1 && !pending.was_fetched;
            let due_at = if is_in_flight { pending.received_at + interval / 2 } else { view.now };
            let get_due_time =
                claims.deferred.schedule_requests(view, vertex.author, missing, due_at);
            if !claims.deferred.get_authors(view.now).is_empty() {
                let start = claims.deferred.get_exchange_start().max(view.now);
                self.exchange_due_at = Some(self.exchange_due_at.map_or(start, |it| it.min(start)));
            }
            for author in missing.iter() {
                let due_at =
                    get_due_time(author).max(self.chain_requests.get_expected_time(round, author));
                self.dependencies.insert(Dependency::Slot(round, author), due_at);
            }
        }
        let known = pending.mismatches.iter().filter(|(_, ids)| ids.is_some());
        let unknown = pending.mismatches.iter().filter(|(_, ids)| ids.is_none());
        for (depth, _) in known.chain(unknown.take(MAX_REQUESTED_GROUP_COUNT)) {
            self.dependencies.insert(Dependency::Twins(vertex.get_id(), *depth), view.now);
        }
    }

    /// Sends the requests that are due.
    pub fn send_requests(
        &mut self,
        view: &View,
        effects: &mut Effects,
        pending_set: &mut PendingSet,
        allowances: &Allowances,
    ) {
        let get_sources = |dependency| match dependency {
            // A round above the network round has no quorum yet, so a reference to it is invented.
            Dependency::Slot(round, _)
                if round > view.get_base_round() + 1
                    && (self.rounds.contains((round, 0))
                        || round > view.authors.get_network_round()) =>
            {
                ServerSet::EMPTY
            }
            Dependency::Slot(round, author) if may_resolve(view, pending_set, round, author) => {
                ServerSet::EMPTY
            }
            Dependency::Slot(round, author) => {
                let holders = pending_set.find_version(round, author).map(|it| it.holders);
                self.claims[&round].sources.get_column(author)
                    - self.suspended
                    - holders.unwrap_or_default()
            }
            Dependency::Twins(id, depth) => {
                pending_set.propagate_sources(&id);
                (pending_set.get(&id))
                    .filter(|it| {
                        list_missing_twins(view, pending_set, it, depth) != Some(Vec::new())
                    })
                    .map_or(ServerSet::EMPTY, |it| {
                        allowances.filter_suppliers(view, it.sources - self.suspended)
                    })
            }
        };
        let policy = build_policy(view, 1, MAX_FAN_OUT);
        let mut slots = BTreeMap::<_, ServerSet>::new();
        let class = select_request_class(view);
        for (peer, key) in
            self.dependencies.poll_requests(&view.peers, &policy, view.now, get_sources)
        {
            match key {
                Dependency::Slot(round, author) => {
                    slots.entry((peer, round)).or_default().insert(author);
                }
                Dependency::Twins(id, depth) => {
                    let Some(pending) = pending_set.get(&id) else { continue };
                    if let Some(mut ids) = list_missing_twins(view, pending_set, pending, depth) {
                        self.twin_requests.entry(peer).or_default().retain_new(view, &mut ids);
                        request_versions(effects, peer, class, &ids);
                        self.request_ancestors(view, effects, allowances, (peer, pending), &ids);
                    } else if let Some(request) = build_request(
                        view,
                        pending_set,
                        &pending.vertex,
                        depth,
                        effects.random.next_u64(),
                    ) {
                        let request = ConsensusMessage::ParentsRequest(request.into());
                        send_request(effects, peer, class, request);
                    }
                }
            }
        }
        for ((peer, round), authors) in &slots {
            self.request_gaps(view, effects, pending_set, *peer, (*round, *authors));
        }
        let policy =
            build_policy(view, view.get_committee().get_size().min(AUTHORS_PER_REQUEST), 2);
        let find_missing = |(round, index): (Round, usize)| {
            let [start, end] = [index, index + 1].map(|it| {
                ServerSet::from_prefix(
                    (it * AUTHORS_PER_REQUEST).min(view.get_committee().get_size()),
                )
            });
            end - start - find_known(view, pending_set, round)
        };
        let get_sources = |key: (Round, usize)| match find_missing(key).is_empty() {
            true => ServerSet::EMPTY,
            false => view.authors.find_authors_above(key.0),
        };
        for (peer, key) in self.rounds.poll_requests(&view.peers, &policy, view.now, get_sources) {
            *slots.entry((peer, key.0)).or_default() |= find_missing(key);
        }
        for ((peer, round), authors) in slots {
            request_slots(effects, peer, round, authors);
        }
        if self.exchange_due_at.is_some_and(|due_at| due_at <= view.now) {
            self.request_slices(view, effects, pending_set);
        }
    }

    /// Asks a nearby peer for the deferred slices. It replies with the vertices that it has so far.
    fn request_slices(&mut self, view: &View, effects: &mut Effects, pending_set: &PendingSet) {
        let peers = view.dag.get_authors(view.get_base_round()) - self.suspended;
        let peer = view.peers.draw_nearby(peers, &mut effects.random);
        let mut vertex_count = 0;
        for (round, claims) in &self.claims {
            let deferred = claims.deferred.get_authors(view.now);
            if deferred.is_empty() {
                continue;
            }
            let authors = deferred - find_known(view, pending_set, *round);
            vertex_count += authors.len();
            if let Some(peer) = peer.filter(|_| !authors.is_empty()) {
                request_slots(effects, peer, *round, authors);
            }
        }
        let reply_bytes = vertex_count * effects.estimate_vertex_bytes();
        let delay = (view.timing.get_repair_interval() / 2)
            .max(view.timing.compute_min_request_interval(reply_bytes));
        self.exchange_due_at = (vertex_count > 0).then_some(view.now + delay);
    }

    /// Asks a source of `child`, preferably `peer`, for the ancestors of its missing parents `twins`.
    pub fn request_ancestors(
        &mut self,
        view: &View,
        effects: &mut Effects,
        allowances: &Allowances,
        (peer, child): (ServerIndex, &PendingVertex),
        twins: &[VertexId],
    ) {
        let suppliers = find_chain_suppliers(view, allowances, child);
        let supplier = suppliers.contains(peer).then_some(peer);
        let Some(supplier) = supplier.or_else(|| suppliers.iter().choose(&mut effects.random))
        else {
            return;
        };
        if let Some(request) = self.chain_requests.take_request(view, twins) {
            send_request(effects, supplier, select_request_class(view), request);
        }
    }

    /// Asks one source, preferably `peer`, for the chains of `authors` from `round` down, if that round
    /// has a quorum without them. No source is asked twice, so one that ignores the request is replaced.
    fn request_gaps(
        &mut self,
        view: &View,
        effects: &mut Effects,
        pending_set: &PendingSet,
        peer: ServerIndex,
        (round, authors): (Round, ServerSet),
    ) {
        let Some(claims) = self.claims.get(&round).filter(|_| round < view.get_base_round()) else {
            return;
        };
        let mut sources = view.peers.get_reachable() - self.suspended;
        for author in authors.iter() {
            sources = (sources & claims.sources.get_column(author))
                - self.chain_requests.get_requested_peers(round, author);
        }
        // An author can invent its own chain, so it is asked last, and only during a stall or for the
        // rounds before its connection. An avoided author is the only known source of those.
        if !view.timing.is_stalled(view.now) {
            let was_connected = |author: &ServerIndex| {
                self.connection_rounds.get(author).is_none_or(|it| *it < round)
            };
            sources -= authors.iter().filter(was_connected).collect();
        }
        let is_referenced =
            |round, author| self.claims.get(&round).is_some_and(|it| it.authors.contains(author));
        if let Some(source) = sources.iter().min_by_key(|it| (authors.contains(*it), *it != peer))
            && let Some(request) = self.chain_requests.take_gap_request(
                view,
                pending_set,
                source,
                (round, authors),
                is_referenced,
            )
        {
            send_request(effects, source, TrafficClass::Control, request);
        }
    }

    /// Suspends the `avoided` peers, and those with an old vertex that has not resolved, so that invented
    /// parents cause few requests. One random peer is exempt, and all are during a stall.
    pub fn update_suspended(
        &mut self,
        view: &View,
        effects: &mut Effects,
        pending_set: &mut PendingSet,
        avoided: ServerSet,
    ) {
        if view.timing.is_stalled(view.now) {
            let was_suspending = !std::mem::take(&mut self.suspended).is_empty();
            if std::mem::take(&mut self.has_skipped_vertex) || was_suspending {
                pending_set.mark_changed(usize::MAX, |_| true);
            }
            return self.propagate_claims(view, pending_set);
        }
        let blocked = pending_set.get_authors(Round(0)..view.get_base_round() - RECENT_ROUND_COUNT);
        let suspended = blocked | avoided | view.get_excluded();
        let lifted = std::mem::replace(&mut self.suspended, suspended) - suspended;
        if !lifted.is_empty() {
            pending_set.mark_changed(usize::MAX, |id| lifted.contains(id.author));
        }
        if let Some(peer) = (blocked - view.get_excluded()).iter().choose(&mut effects.random) {
            self.suspended.remove(peer);
            pending_set.mark_changed(1, |id| id.author == peer);
        }
    }

    /// Makes the peers that reference an old slot sources of its pending version. They then reach
    /// the start of a long pending chain without a round trip for each of its rounds.
    fn propagate_claims(&mut self, view: &View, pending_set: &mut PendingSet) {
        for round in (view.dag.get_floor().0 + 1..=view.get_base_round().0).rev().map(Round) {
            while let Some(pending) = pending_set.pop_changed() {
                self.add_dependencies(view, pending);
            }
            let Some(claims) = self.claims.get(&round) else { continue };
            for author in (claims.authors - view.dag.get_authors(round)).iter() {
                if let Some(id) =
                    pending_set.find_version(round, author).map(|it| it.vertex.get_id())
                {
                    pending_set.add_probable_sources(&id, claims.sources.get_column(author));
                }
            }
        }
    }

    /// Returns the peers whose pending vertices reference the slot of `id`.
    pub fn get_claimants(&self, id: &VertexId) -> ServerSet {
        self.claims.get(&id.round).map_or(ServerSet::EMPTY, |it| it.sources.get_column(id.author))
    }

    /// Selects the rounds that are fetched whole, because `f + 1` authors are in the much higher
    /// `network_round`. It also checks again the slots that the next quorum may need.
    pub fn update_rounds(&mut self, view: &View, pending_set: &PendingSet, network_round: Round) {
        let base_round = view.get_base_round();
        let end_round = match network_round >= base_round + ROUND_FETCH_LAG {
            true => network_round.min(base_round + PENDING_WINDOW_ROUNDS + 1),
            false => base_round,
        };
        let quorum = view.get_committee().get_quorum();
        let rounds: Vec<_> = ((base_round.0 + 1..end_round.0).map(Round))
            .filter(|round| find_known(view, pending_set, *round).len() < quorum)
            .collect();
        self.rounds.retain(|(round, _)| rounds.contains(&round));
        let request_count = view.get_committee().get_size().div_ceil(AUTHORS_PER_REQUEST);
        for round in rounds {
            if !self.rounds.contains((round, 0)) {
                (0..request_count).for_each(|index| self.rounds.insert((round, index), view.now));
            }
        }
        for (round, claims) in self.claims.range(base_round..=base_round + 1) {
            let deferred = claims.deferred.get_authors(view.now);
            for author in (claims.authors - view.dag.get_authors(*round) - deferred).iter() {
                self.dependencies.insert(Dependency::Slot(*round, author), view.now);
            }
        }
    }

    /// Asks a nearby one of `peers` for the vertices of `authors` in `round`, which no vertex
    /// references yet. One lost packet then costs a short round trip, not a retransmission timeout.
    pub fn request_overdue(
        &mut self,
        view: &View,
        effects: &mut Effects,
        (round, authors): (Round, ServerSet),
        peers: ServerSet,
    ) {
        if authors.is_empty() || view.now < self.overdue_due_at {
            return;
        }
        let interval = view.timing.get_repair_interval();
        if let Some(peer) = view.peers.draw_nearby(peers, &mut effects.random) {
            let round_end = view.timing.get_round_start() + view.timing.get_active_round_duration();
            let lateness = view.now.saturating_sub(round_end);
            let reply_bytes = authors.len() * effects.estimate_vertex_bytes();
            let min_delay = view.timing.compute_min_request_interval(reply_bytes);
            self.overdue_due_at =
                view.now + lateness.clamp(interval / 2, interval * 16).max(min_delay);
            request_slots(effects, peer, round, authors);
        }
    }

    /// Forgets the requests for the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.claims = self.claims.split_off(&(floor + 1));
        self.chain_requests.raise_floor(floor);
        self.twin_requests.retain(|_, it| it.ids.last().is_some_and(|id| id.round > floor));
        self.dependencies.retain(|dependency| match dependency {
            Dependency::Slot(round, _) => round > floor,
            Dependency::Twins(id, depth) => id.round - u64::from(depth) > floor,
        });
    }
}

/// Asks `peer` for the versions `ids`, if there are any.
pub fn request_versions(
    effects: &mut Effects,
    peer: ServerIndex,
    class: TrafficClass,
    ids: &[VertexId],
) {
    for ids in ids.chunks(MAX_REQUESTED_VERSION_COUNT) {
        send_request(effects, peer, class, ConsensusMessage::VersionsRequest(ids.to_vec()));
    }
}

/// A stall suspends nobody, so the sources of invented hashes could fill the uplink (S1).
fn select_request_class(view: &View) -> TrafficClass {
    if view.timing.is_stalled(view.now) { TrafficClass::Repair } else { TrafficClass::Control }
}

fn request_slots(effects: &mut Effects, peer: ServerIndex, round: Round, authors: ServerSet) {
    let request = ConsensusMessage::VerticesRequest { round, authors: authors.into() };
    send_request(effects, peer, TrafficClass::Control, request);
}

fn send_request(
    effects: &mut Effects,
    peer: ServerIndex,
    class: TrafficClass,
    request: ConsensusMessage,
) {
    effects.counters.repair_request_count += 1;
    match class {
        TrafficClass::Control => effects.send(peer, request),
        _ => effects.send_replies(peer, class, vec![request]),
    }
}

/// Returns the policy for requests whose replies have `vertex_count` vertices.
fn build_policy(view: &View, vertex_count: usize, max_fan_out: usize) -> RequestPolicy {
    let reply_duration = VERTEX_REPLY_DURATION * vertex_count as u32;
    // A round of a small committee fits the burst that one source grants.
    let server_count = view.get_committee().get_size();
    let ranked_bytes = RANKED_VERTEX_BYTES
        * vertex_count
        * server_count
        * usize::from(server_count > AUTHORS_PER_REQUEST);
    let link_rate = view.timing.get_config().upload_bytes_per_second.max(1) as f64;
    RequestPolicy {
        timeout: view.timing.get_repair_interval() * 2 + reply_duration * 2,
        fan_out: 1..=max_fan_out,
        reply_duration: Duration::from_secs_f64(ranked_bytes as f64 / link_rate)
            .max(reply_duration),
        max_outstanding_count: usize::MAX,
        max_requests_per_source: usize::MAX,
    }
}

/// Returns whether (`round`, `author`) has a pending version that will probably be accepted. No
/// version can be accepted before its previous round has a quorum.
fn may_resolve(view: &View, pending_set: &PendingSet, round: Round, author: ServerIndex) -> bool {
    let next_round = view.get_base_round() + 1;
    pending_set.find_version(round, author).is_some_and(|pending| {
        let is_recent =
            view.now < pending.received_at + view.timing.get_active_round_duration() * 2;
        !pending.sources.is_subset(&view.get_excluded())
            && (round > next_round || round == next_round && is_recent)
    })
}

/// Returns the parents in the group of `pending` at `depth` that are neither accepted nor pending,
/// or `None` if their IDs are unknown.
pub(super) fn list_missing_twins(
    view: &View,
    pending_set: &PendingSet,
    pending: &PendingVertex,
    depth: u16,
) -> Option<Vec<VertexId>> {
    let ids = pending.mismatches.get(&depth)?.as_ref()?.iter().copied();
    Some(
        ids.filter(|id| view.dag.find_node(id).is_none() && pending_set.get(id).is_none())
            .collect(),
    )
}

/// Returns the sources of `pending` that are asked for the chain of twins behind it.
fn find_chain_suppliers(
    view: &View,
    allowances: &Allowances,
    pending: &PendingVertex,
) -> ServerSet {
    let excluded = view.get_excluded();
    if !excluded.contains(pending.vertex.author) {
        return ServerSet::EMPTY;
    }
    allowances.filter_suppliers(view, (pending.sources & view.peers.get_reachable()) - excluded)
}

/// Returns the authors with an accepted or pending vertex in `round`.
fn find_known(view: &View, pending_set: &PendingSet, round: Round) -> ServerSet {
    view.dag.get_authors(round) | pending_set.get_authors(round..round + 1)
}
