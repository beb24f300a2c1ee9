//! Correctly signed vertices that wait for their parents (V3).
//!
//! A vertex is examined only after a change to what it waits for, so vertices that never resolve
//! cost memory but no time.

use super::twin_guesses::TwinGuesses;
use super::twin_hints::TwinHints;
use crate::Timestamp;
use crate::consensus::dag::Dag;
use crate::link::Retry;
use crate::protocol::ParentHint;
use rampart_types::{
    Committee, Digest, EdgeGroup, Round, ServerIndex, ServerSet, Vertex, VertexId, hash_parents,
};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc};

/// The number of unanswered ancestry requests after which a vertex needs a digest list.
const MAX_ANCESTRY_ATTEMPT_COUNT: u32 = 2;
/// The limit on the unrequested hints that cause an examination of one vertex, and on the sources
/// whose hints an examination searches (P7).
const MAX_HINT_COUNT: usize = 8;

/// What a pending vertex waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Blocker {
    /// Some referenced (round, author) has no accepted version.
    MissingAuthors,
    /// The hash of the edge group at `depth` matches no guess up to `tried_revision`.
    Mismatch { depth: u16, tried_revision: u64 },
    /// The digest list of a group names these twins, and some are not accepted.
    MissingTwins(Vec<VertexId>),
}

/// The change after which a pending vertex is examined again: a new version of (round, author),
/// or without an author a new guess for the round.
type Trigger = (Round, Option<ServerIndex>);

/// A vertex that is not accepted yet.
pub struct PendingVertex {
    pub vertex: Arc<Vertex>,
    /// The peers that claim to have accepted the vertex, and can therefore supply its ancestors.
    pub sources: ServerSet,
    /// Whether the first copy came from a peer other than the author.
    pub is_relayed: bool,
    pub blocker: Blocker,
    /// The requests that resolve `Mismatch` and `MissingTwins`.
    pub retry: Retry,
    /// The peer that has been sent an [`AncestryRequest`](crate::protocol::AncestryRequest) for the vertex.
    ancestry_source: Option<ServerIndex>,
    /// Whether that peer has not answered yet.
    awaits_hint: bool,
    unrequested_hint_count: usize,
    /// The number of leading edge groups whose authors all have an accepted version.
    pub complete_group_count: usize,
    matched_group_count: usize,
    twin_parents: Vec<VertexId>,
}

/// The pending vertices.
pub struct PendingSet {
    committee: Committee,
    vertices: BTreeMap<VertexId, Box<PendingVertex>>,
    guesses: TwinGuesses,
    hints: TwinHints,
    waiting_ids: BTreeSet<(Trigger, VertexId)>,
    /// The vertices that the next [`Self::accept_ready`] examines.
    triggered_ids: BTreeSet<VertexId>,
    /// The vertices whose sources or needs repair has not seen yet.
    changed_ids: BTreeSet<VertexId>,
    /// The vertices for which [`PendingVertex::needs_ancestry`] held at their last examination.
    incomplete_ids: BTreeSet<VertexId>,
    /// Whether one of `changed_ids` needs data that cannot be in flight.
    has_urgent_change: bool,
}

impl PendingSet {
    /// Returns an empty set.
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            vertices: BTreeMap::new(),
            guesses: TwinGuesses::default(),
            hints: TwinHints::new(committee),
            waiting_ids: BTreeSet::new(),
            triggered_ids: BTreeSet::new(),
            changed_ids: BTreeSet::new(),
            incomplete_ids: BTreeSet::new(),
            has_urgent_change: false,
        }
    }

    /// Returns the number of pending vertices.
    pub fn get_count(&self) -> usize {
        self.vertices.len()
    }

    /// Iterates over the pending vertices in ascending round.
    #[cfg(test)]
    pub fn iter(&self) -> impl Iterator<Item = &PendingVertex> {
        self.vertices.values().map(|pending| &**pending)
    }

    /// Returns the pending vertex `id`.
    pub fn get(&self, id: &VertexId) -> Option<&PendingVertex> {
        self.vertices.get(id).map(|pending| &**pending)
    }

    /// Like [`Self::get`].
    pub fn get_mut(&mut self, id: &VertexId) -> Option<&mut PendingVertex> {
        self.vertices.get_mut(id).map(|pending| &mut **pending)
    }

    /// Returns whether, since the last call, a relayed vertex was blocked or a vertex was blocked
    /// by twins.
    pub fn take_urgent_change(&mut self) -> bool {
        std::mem::take(&mut self.has_urgent_change)
    }

    /// Removes and returns the vertices that were found to wait for equivocators' vertices.
    pub fn take_incomplete(&mut self) -> BTreeSet<VertexId> {
        std::mem::take(&mut self.incomplete_ids)
    }

    /// Returns the round of the vertex that [`Self::pop_changed`] returns next.
    pub fn get_highest_changed_round(&self) -> Option<Round> {
        self.changed_ids.last().map(|id| id.round)
    }

    /// Returns the highest vertex whose sources or needs have changed since it was last returned.
    pub fn pop_changed(&mut self) -> Option<&PendingVertex> {
        self.changed_ids.pop_last().map(|id| &*self.vertices[&id])
    }

    /// Makes [`Self::pop_changed`] return the versions of `authors` in `rounds` again.
    pub fn mark_changed(&mut self, rounds: Range<Round>, authors: ServerSet) {
        let [start, end] = [rounds.start, rounds.end].map(|it| get_lowest_id(it, ServerIndex(0)));
        let ids = self.vertices.range(start..end).map(|(id, _)| id);
        self.changed_ids.extend(ids.filter(|id| authors.contains(id.author)));
    }

    /// Returns the authors with a pending vertex in `round`.
    pub fn get_authors(&self, round: Round) -> ServerSet {
        let ids = self.vertices.range(get_lowest_id(round, ServerIndex(0))..).map(|(id, _)| id);
        ids.take_while(|id| id.round == round).map(|id| id.author).collect()
    }

    /// Returns the authors with a pending vertex in `round` that has a source outside `excluded`.
    /// The parents of the other vertices are not fetched, so those may never resolve.
    pub fn get_resolvable_authors(&self, round: Round, excluded: &ServerSet) -> ServerSet {
        let vertices = self.vertices.range(get_lowest_id(round, ServerIndex(0))..);
        vertices
            .take_while(|(id, _)| id.round == round)
            .filter(|(_, pending)| !pending.sources.is_subset(excluded))
            .map(|(id, _)| id.author)
            .collect()
    }

    /// Returns any pending version of (`round`, `author`).
    pub fn find_version(&self, round: Round, author: ServerIndex) -> Option<&Arc<Vertex>> {
        let (id, pending) = self.vertices.range(get_lowest_id(round, author)..).next()?;
        ((id.round, id.author) == (round, author)).then_some(&pending.vertex)
    }

    /// Adds `source` to the pending vertex `id`, and returns whether that vertex exists.
    pub fn add_source(&mut self, id: &VertexId, source: ServerIndex) -> bool {
        let Some(pending) = self.vertices.get_mut(id) else { return false };
        if pending.sources.insert(source) {
            self.changed_ids.insert(*id);
        }
        true
    }

    /// Adds a vertex that is neither pending nor accepted.
    pub fn insert(&mut self, vertex: Arc<Vertex>, source: ServerIndex, now: Timestamp) {
        let id = vertex.get_id();
        let pending = PendingVertex {
            sources: [source].into_iter().collect(),
            is_relayed: source != vertex.author,
            vertex,
            blocker: Blocker::MissingAuthors,
            retry: Retry::new(now),
            ancestry_source: None,
            awaits_hint: false,
            unrequested_hint_count: 0,
            complete_group_count: 0,
            matched_group_count: 0,
            twin_parents: Vec::new(),
        };
        self.vertices.insert(id, Box::new(pending));
        self.triggered_ids.insert(id);
        self.changed_ids.insert(id);
    }

    /// Uses the digest list of the mismatched edge group of `id` at `depth`, if its hash is right.
    pub fn apply_parent_digests(
        &mut self,
        dag: &Dag,
        id: &VertexId,
        depth: u16,
        digests: &[[u8; 32]],
        now: Timestamp,
    ) {
        let Some(pending) = self.vertices.get_mut(id) else { return };
        let is_awaited =
            matches!(pending.blocker, Blocker::Mismatch { depth: awaited, .. } if awaited == depth);
        let Some((round, group)) =
            dag.get_live_groups(&pending.vertex).find(|(_, group)| group.depth == depth)
        else {
            return;
        };
        if !is_awaited
            || digests.len() != group.parents.len()
            || hash_parents(digests) != group.parents_digest
        {
            return;
        }
        let parents = group.parents.iter().zip(digests).map(|(author, digest)| VertexId {
            round,
            author,
            digest: Digest(*digest),
        });
        let twins: Vec<_> =
            parents.filter(|id| dag.find_node(id).is_none_or(|(key, _)| key.version > 0)).collect();
        // Only faulty authors have twins, so a longer list names invented parents.
        if twins.len() > self.committee.get_max_faulty() {
            self.remove(id);
            return;
        }
        (pending.blocker, pending.retry) = (Blocker::MissingTwins(twins), Retry::new(now));
        self.triggered_ids.insert(*id);
        self.changed_ids.insert(*id);
    }

    /// Keeps `hint`, which may precede its vertex. If it answers a request, the digest list is
    /// due at `list_due_at`, in case that the hint does not resolve the vertex.
    pub fn apply_hint(&mut self, sender: ServerIndex, hint: ParentHint, list_due_at: Timestamp) {
        if let Some(pending) = self.vertices.get_mut(&hint.vertex) {
            let is_requested =
                pending.ancestry_source == Some(sender) && std::mem::take(&mut pending.awaits_hint);
            if is_requested && !matches!(pending.blocker, Blocker::MissingTwins(_)) {
                pending.retry = Retry::new(list_due_at);
            }
            pending.unrequested_hint_count += usize::from(!is_requested);
            if is_requested || pending.unrequested_hint_count <= MAX_HINT_COUNT {
                self.triggered_ids.insert(hint.vertex);
            }
        }
        self.hints.insert(sender, hint);
    }

    /// Notes that the DAG has a new version of (`round`, `author`).
    pub fn observe_acceptance(&mut self, round: Round, author: ServerIndex) {
        self.fire_trigger((round, Some(author)));
    }

    /// Moves every vertex whose parents are accepted into `dag`, and calls `on_accepted` with the
    /// vertex and its twin parents. The vertices of `excluded` authors arrive only on request.
    pub fn accept_ready(
        &mut self,
        dag: &mut Dag,
        excluded: &ServerSet,
        mut on_accepted: impl FnMut(Arc<Vertex>, Vec<VertexId>),
    ) {
        let mut guessed_rounds = Vec::new();
        while let Some(id) = self.triggered_ids.pop_first() {
            let Some(pending) = self.vertices.get_mut(&id) else { continue };
            let earlier_progress = (pending.complete_group_count, pending.matched_group_count);
            match pending.try_resolve(dag, &self.hints, &mut self.guesses, &mut guessed_rounds) {
                Ok(()) => {
                    dag.insert(pending.vertex.clone(), &pending.twin_parents);
                    on_accepted(pending.vertex.clone(), std::mem::take(&mut pending.twin_parents));
                    self.remove(&id);
                    self.observe_acceptance(id.round, id.author);
                }
                Err(trigger) => {
                    self.waiting_ids.insert((trigger, id));
                    if matches!(pending.blocker, Blocker::Mismatch { .. }) {
                        self.waiting_ids.insert(((trigger.0, None), id));
                    }
                    let progress = (pending.complete_group_count, pending.matched_group_count);
                    if progress != earlier_progress {
                        self.changed_ids.insert(id);
                    }
                    self.has_urgent_change |= self.changed_ids.contains(&id)
                        && (pending.is_relayed || pending.blocker != Blocker::MissingAuthors);
                    if !excluded.is_empty() && pending.needs_ancestry(dag, excluded) {
                        self.incomplete_ids.insert(id);
                        self.has_urgent_change = true;
                    }
                }
            }
            guessed_rounds.drain(..).for_each(|round| self.fire_trigger((round, None)));
        }
    }

    /// Drops everything at or below `floor`, and ends the waits for it.
    pub fn raise_floor(&mut self, floor: Round) {
        let lowest_id = get_lowest_id(floor + 1, ServerIndex(0));
        self.vertices = self.vertices.split_off(&lowest_id);
        self.changed_ids = self.changed_ids.split_off(&lowest_id);
        self.incomplete_ids = self.incomplete_ids.split_off(&lowest_id);
        self.guesses.raise_floor(floor);
        self.hints.raise_floor(floor);
        let retained = self.waiting_ids.split_off(&((floor + 1, None), lowest_id));
        let released = std::mem::replace(&mut self.waiting_ids, retained);
        self.triggered_ids.extend(released.into_iter().map(|(_, id)| id));
    }

    /// Forgets the pending vertex `id`, if it exists.
    pub fn remove(&mut self, id: &VertexId) {
        self.vertices.remove(id);
        self.changed_ids.remove(id);
    }

    fn fire_trigger(&mut self, trigger: Trigger) {
        let first = (trigger, get_lowest_id(Round(0), ServerIndex(0)));
        while let Some(&entry) = self.waiting_ids.range(first..).next()
            && entry.0 == trigger
        {
            self.waiting_ids.remove(&entry);
            self.triggered_ids.insert(entry.1);
        }
    }
}

impl PendingVertex {
    /// Returns whether the vertex waits for a version of one of `excluded`, or for a guess that
    /// involves one, and no ancestry request for it has been answered.
    pub fn needs_ancestry(&self, dag: &Dag, excluded: &ServerSet) -> bool {
        let is_blocking = |(round, group): (Round, &EdgeGroup)| {
            let authors = group.parents & *excluded;
            match self.blocker {
                Blocker::MissingAuthors => !authors.is_subset(&dag.get_authors(round)),
                Blocker::Mismatch { depth, .. } => depth == group.depth && !authors.is_empty(),
                Blocker::MissingTwins(_) => false,
            }
        };
        let may_ask = self.ancestry_source.is_none()
            || self.awaits_hint && self.retry.get_attempt_count() < MAX_ANCESTRY_ATTEMPT_COUNT;
        may_ask && dag.get_live_groups(&self.vertex).any(is_blocking)
    }

    /// Notes that `peer` has been asked for the ancestry of the vertex.
    pub fn observe_ancestry_request(&mut self, peer: ServerIndex) {
        (self.ancestry_source, self.awaits_hint) = (Some(peer), true);
    }

    /// Returns the hint of the peer that was asked for one, or else that of a source.
    fn find_hint<'a>(&self, hints: &'a TwinHints) -> Option<&'a ParentHint> {
        let id = self.vertex.get_id();
        let mut peers =
            self.ancestry_source.into_iter().chain(self.sources.iter().take(MAX_HINT_COUNT));
        peers.find_map(|peer| hints.find(peer, &id))
    }

    /// Matches the remaining edge groups against the DAG, and updates the blocker if one fails.
    /// Appends the rounds whose guesses have changed to `guessed_rounds`.
    fn try_resolve(
        &mut self,
        dag: &Dag,
        hints: &TwinHints,
        guesses: &mut TwinGuesses,
        guessed_rounds: &mut Vec<Round>,
    ) -> Result<(), Trigger> {
        let vertex = self.vertex.clone();
        for (round, group) in dag.get_live_groups(&vertex).skip(self.complete_group_count) {
            if let Some(author) = (group.parents - dag.get_authors(round)).iter().next() {
                return Err((round, Some(author)));
            }
            self.complete_group_count += 1;
        }
        for (round, group) in dag.get_live_groups(&vertex).skip(self.matched_group_count) {
            let twins = self.find_twin_parents(dag, (round, group), hints, guesses)?;
            if !twins.is_empty() && guesses.add_match(round, group.parents, &twins) {
                guessed_rounds.push(round);
            }
            self.twin_parents.extend(twins);
            self.matched_group_count += 1;
            (self.blocker, self.retry) = (Blocker::MissingAuthors, Retry::new(Timestamp::ZERO));
        }
        Ok(())
    }

    fn find_twin_parents(
        &mut self,
        dag: &Dag,
        (round, group): (Round, &EdgeGroup),
        hints: &TwinHints,
        guesses: &TwinGuesses,
    ) -> Result<Vec<VertexId>, Trigger> {
        let tried_revision = match &self.blocker {
            Blocker::MissingAuthors if dag.matches_group(round, group, &[]) => {
                return Ok(Vec::new());
            }
            Blocker::MissingAuthors => 0,
            Blocker::Mismatch { tried_revision, .. } => *tried_revision,
            Blocker::MissingTwins(twins) => {
                return match twins.iter().find(|id| dag.find_node(id).is_none()) {
                    Some(missing) => Err((round, Some(missing.author))),
                    None => Ok(twins.clone()),
                };
            }
        };
        self.blocker =
            Blocker::Mismatch { depth: group.depth, tried_revision: guesses.get_revision() };
        let missing_author =
            match self.find_hint(hints).map(|hint| hint.find_twins(dag, round, group)) {
                Some(Ok(twins)) if dag.matches_group(round, group, &twins) => return Ok(twins),
                result => result.and_then(Result::err),
            };
        guesses.find_match(dag, round, group, tried_revision).ok_or((round, missing_author))
    }
}

fn get_lowest_id(round: Round, author: ServerIndex) -> VertexId {
    VertexId { round, author, digest: Digest::default() }
}
