//! Fetches some version of each (round, author) that a peer claims to have and the DAG lacks (V6).

use super::intake::Intake;
use super::pending::{Blocker, PendingSet};
use crate::Timestamp;
use crate::consensus::common::Environment;
use crate::link::Retry;
use rampart_types::{Round, ServerIndex, ServerSet, VertexId};
use std::collections::{BTreeMap, BTreeSet};

/// The number of rounds below the base round in which each new claim on a pending vertex extends
/// to its parents. Older claims do so only when their number doubles, which bounds the work.
const RECENT_ROUND_COUNT: u64 = 6;
/// The number of edge groups of one pending vertex whose parents are fetched at a time. A liar's
/// vertex can have `gc_depth` groups that never resolve.
const MAX_REPAIRED_GROUP_COUNT: usize = 3;

/// The attempts to obtain some accepted version of one (round, author).
struct SlotFetch {
    /// The peers that claim to have a version.
    sources: ServerSet,
    retry: Retry,
}

/// The missing slots of one round.
#[derive(Default)]
struct RoundFetch {
    /// Indexed by author; `Some` for the members of `authors`.
    slots: Vec<Option<Box<SlotFetch>>>,
    authors: ServerSet,
    /// The authors that a fetched vertex references, so that they cannot be in flight any more.
    overdue: ServerSet,
    /// The authors whose `retry` is initialized.
    scheduled: ServerSet,
    /// The authors that had a resolvable version at the last pass. They are requested only rarely, in
    /// case that version never resolves.
    pending: ServerSet,
}

/// What [`SlotFetcher::register_changes`] found.
#[derive(Default)]
pub struct Changes {
    /// The rounds in which a slot has gained a source.
    pub rounds: BTreeSet<Round>,
    /// The changed vertices that wait for a digest list or for twins.
    pub forked_ids: Vec<VertexId>,
    pub chains: Vec<Chain>,
}

/// The missing strong parents of a fetched vertex whose author's previous vertex is among them.
/// Earlier rounds of these authors are then probably missing too.
pub struct Chain {
    pub round: Round,
    pub authors: ServerSet,
    pub sources: ServerSet,
}

/// The missing slots, which are kept from one pass to the next.
#[derive(Default)]
pub struct SlotFetcher {
    rounds: BTreeMap<Round, RoundFetch>,
    /// The base round at the last registration.
    base_round: Round,
    /// The slots that have gained a source which their pending versions have not inherited yet.
    newly_claimed: BTreeMap<Round, ServerSet>,
}

impl SlotFetcher {
    /// Returns whether any slot is missing.
    pub fn is_busy(&self) -> bool {
        !self.rounds.is_empty()
    }

    /// Returns the rounds with a missing slot.
    pub fn list_rounds(&self) -> BTreeSet<Round> {
        self.rounds.keys().copied().collect()
    }

    /// Returns the peers that claim to have a version of (`round`, `author`), if the DAG has none.
    pub fn get_sources(&self, round: Round, author: ServerIndex) -> ServerSet {
        let fetch = self.rounds.get(&round).and_then(|it| it.slots[author.as_usize()].as_ref());
        fetch.map_or(ServerSet::EMPTY, |fetch| fetch.sources)
    }

    /// Notes that `sender` holds vertices that it will reference soon.
    pub fn receive_announcement(
        &mut self,
        environment: &Environment,
        sender: ServerIndex,
        round: Round,
        authors: ServerSet,
    ) {
        let base_round = environment.get_base_round();
        if (environment.view.dag.get_floor() + 1..=base_round + 1).contains(&round) {
            let authors = authors & environment.view.context.federation.members;
            self.add_claims(environment, round, authors, [sender].into_iter().collect());
        }
    }

    /// Records the needs of the changed pending vertices, from the highest round down.
    pub fn register_changes(
        &mut self,
        environment: &Environment,
        pending_set: &mut PendingSet,
    ) -> Changes {
        let (dag, base_round) = (&environment.view.dag, environment.get_base_round());
        let earlier_base_round = std::mem::replace(&mut self.base_round, base_round);
        let members = environment.view.context.federation.members;
        pending_set.mark_changed(earlier_base_round + 3..base_round + 3, members);
        // An equivocator would invent parents, and use each request to supply more forks.
        let excluded = environment.get_excluded();
        // No version can be accepted before its previous round has a quorum, so above the next
        // round a pending one is enough.
        let ahead_authors: BTreeMap<_, _> = (base_round.0 + 2
            ..pending_set.get_highest_changed_round().unwrap_or_default().0)
            .map(|round| {
                (Round(round), pending_set.get_resolvable_authors(Round(round), &excluded))
            })
            .collect();
        let mut changes = Changes::default();
        loop {
            if let Some(entry) = self.newly_claimed.last_entry()
                && Some(*entry.key()) >= pending_set.get_highest_changed_round()
            {
                let (round, authors) = entry.remove_entry();
                changes.rounds.insert(round);
                if round <= base_round + 1 {
                    pending_set.mark_changed(round..round + 1, authors - excluded);
                }
                continue;
            }
            let Some(pending) = pending_set.pop_changed() else { return changes };
            let (vertex, mut sources) = (&pending.vertex, pending.sources);
            if pending.blocker != Blocker::MissingAuthors {
                changes.forked_ids.push(vertex.get_id());
                continue;
            }
            // Whoever references a vertex holds its ancestors, which its author may withhold.
            if vertex.round <= base_round + 1 && !excluded.contains(vertex.author) {
                sources |= self.get_sources(vertex.round, vertex.author);
            }
            if pending.is_relayed && vertex.round <= base_round + 1 {
                let (round, sources) = (vertex.round - 1, pending.sources - excluded);
                let authors = vertex.get_strong_parents() - dag.get_authors(round);
                if authors.contains(vertex.author) {
                    changes.chains.push(Chain { round, authors, sources });
                }
            }
            let groups = dag.get_live_groups(vertex).skip(pending.complete_group_count);
            for (round, group) in groups.take(MAX_REPAIRED_GROUP_COUNT) {
                let authors =
                    group.parents - ahead_authors.get(&round).copied().unwrap_or_default();
                if let Some(fetch) =
                    self.add_claims(environment, round, authors, sources - excluded)
                {
                    fetch.overdue |= if pending.is_relayed { authors } else { ServerSet::EMPTY };
                }
            }
        }
    }

    /// Forgets the slots of `round` that are not needed any more, and requests those that are due.
    pub fn request_round(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        round: Round,
    ) {
        let Some(fetch) = self.rounds.get_mut(&round) else { return };
        let needed = fetch.authors - environment.view.dag.get_authors(round);
        if needed.is_empty() || round <= environment.view.dag.get_floor() {
            self.rounds.remove(&round);
            return;
        }
        (fetch.authors - needed).iter().for_each(|author| fetch.slots[author.as_usize()] = None);
        fetch.authors = needed;
        let pending = intake.pending.get_resolvable_authors(round, &environment.get_excluded());
        fetch.schedule_slots(environment, round, pending);
        for (peer, authors) in fetch.start_attempts(environment, round) {
            intake.request_vertices(environment, peer, round, authors);
        }
    }

    /// Adds `sources` to the missing slots among `authors`, and returns their round if any exist.
    fn add_claims(
        &mut self,
        environment: &Environment,
        round: Round,
        authors: ServerSet,
        sources: ServerSet,
    ) -> Option<&mut RoundFetch> {
        let missing = authors - environment.view.dag.get_authors(round);
        if missing.is_empty() || sources.is_empty() {
            return None;
        }
        let fetch = self.rounds.entry(round).or_default();
        fetch.slots.resize_with(environment.get_committee().get_size(), || None);
        fetch.authors |= missing;
        let is_recent = round + RECENT_ROUND_COUNT >= environment.get_base_round();
        let mut claimed = ServerSet::EMPTY;
        for author in missing.iter() {
            let slot = fetch.slots[author.as_usize()].get_or_insert_with(|| {
                fetch.scheduled.remove(author);
                Box::new(SlotFetch { sources: ServerSet::EMPTY, retry: Retry::new(Timestamp::MAX) })
            });
            if !sources.is_subset(&slot.sources) {
                let earlier_magnitude = slot.sources.len().checked_ilog2();
                slot.sources |= sources;
                if is_recent || slot.sources.len().checked_ilog2() > earlier_magnitude {
                    claimed.insert(author);
                }
            }
        }
        if !claimed.is_empty() {
            *self.newly_claimed.entry(round).or_default() |= claimed;
        }
        Some(fetch)
    }
}

impl RoundFetch {
    /// Schedules the first attempt for the new slots, and for those that became or ceased to be
    /// one of `pending_authors`.
    fn schedule_slots(&mut self, environment: &Environment, round: Round, pending: ServerSet) {
        let now = environment.view.now;
        // The author's own copy of a recent vertex is probably still in flight.
        let first_due_at = match round + 1 < environment.get_base_round() {
            true => now,
            false => now + environment.view.timing.get_repair_interval() / 2,
        };
        let unchanged = self.scheduled - (pending - self.pending) - (self.pending - pending);
        for author in (self.authors - unchanged).iter() {
            let due_at = match (pending.contains(author), self.overdue.contains(author)) {
                (true, _) => now + get_pending_slack(environment),
                (false, true) => now,
                (false, false) => first_due_at,
            };
            self.slots[author.as_usize()].iter_mut().for_each(|it| it.retry = Retry::new(due_at));
        }
        (self.scheduled, self.pending) = (self.authors, pending);
    }

    /// Returns the authors that are to be requested from each peer now.
    fn start_attempts(
        &mut self,
        environment: &mut Environment,
        round: Round,
    ) -> BTreeMap<ServerIndex, ServerSet> {
        let (now, slack) = (environment.view.now, environment.view.timing.get_repair_interval());
        let pending_slack = get_pending_slack(environment);
        let usable = environment.view.peers.get_reachable() - environment.get_excluded();
        let ignored = environment.get_ignored_suppliers();
        let is_ahead = round > environment.get_base_round() + 1;
        let mut peers_above = None;
        let mut requests = BTreeMap::<ServerIndex, ServerSet>::new();
        for author in (if is_ahead { self.authors - self.pending } else { self.authors }).iter() {
            let Some(slot) = &mut self.slots[author.as_usize()] else { continue };
            let is_pending = self.pending.contains(author);
            if !is_pending {
                slot.retry.restart_on_new_source(|| slot.sources & usable, now);
            }
            if !slot.retry.is_due(now) {
                continue;
            }
            let (mut sources, mut slack) = (slot.sources & usable, slack);
            // The supplier of a pending vertex and of its children may have failed since. Few of
            // the other peers may hold the vertex, so the first attempts go to its sources.
            if is_pending {
                slack = pending_slack;
            }
            if is_pending && slot.retry.get_attempt_count() as usize >= sources.len().min(2) {
                sources |= *peers_above
                    .get_or_insert_with(|| find_peers_above(environment, round) - ignored);
            }
            if !sources.is_empty()
                && let Some(peer) =
                    slot.retry.start_attempt(&mut environment.view.peers, sources, slack, now)
            {
                requests.entry(peer).or_default().insert(author);
            }
        }
        requests
    }
}

fn get_pending_slack(environment: &Environment) -> std::time::Duration {
    environment.view.timing.get_active_round_duration() * 2
}

/// Returns the servers that have signed a vertex above `round`, and so hold a quorum of it.
pub fn find_peers_above(environment: &Environment, round: Round) -> ServerSet {
    let servers = environment.get_committee().iter();
    servers.filter(|peer| environment.view.authors.get_latest_round(*peer) > round).collect()
}
