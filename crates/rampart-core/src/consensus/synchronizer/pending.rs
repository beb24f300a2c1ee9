//! Correctly signed vertices that wait for their parents (V3).
//!
//! A vertex is examined only after a change to what it waits for, so vertices that never resolve
//! cost memory but no time. None is removed before the floor passes it, so its slot stays taken and
//! every further version is charged as a twin.

use super::parents::{list_candidate_twins, match_accepted_twins};
use crate::Timestamp;
use crate::consensus::dag::Dag;
use rampart_types::{Digest, Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// The change after which a pending vertex is examined again: a new version of (round, author), or
/// for `None` a new result of [`list_candidate_twins`], or the floor reaching the round.
type Trigger = (Round, Option<ServerIndex>);

/// A vertex that is not accepted yet.
pub struct PendingVertex {
    pub vertex: Arc<Vertex>,
    /// The author and the peers that claim to have accepted the vertex. They can supply its ancestors.
    pub sources: ServerSet,
    /// The sources that have named this version, and not only its slot.
    pub holders: ServerSet,
    /// Whether the first copy was not the author's broadcast.
    pub was_fetched: bool,
    pub received_at: Timestamp,
    /// The depths of the edge groups whose hash is not that of the first versions, each with its
    /// other parents once they are known. For a group that is not hashed yet, both are assumptions.
    pub mismatches: BTreeMap<u16, Option<Vec<VertexId>>>,
    /// The number of leading edge groups that have been hashed.
    hashed_group_count: usize,
    /// Whether the vertex is new, or has a new source, mismatch or twin parent since its last examination.
    has_changed: bool,
}

/// The pending vertices.
#[derive(Default)]
pub struct PendingSet {
    vertices: BTreeMap<VertexId, Box<PendingVertex>>,
    waiting_ids: BTreeSet<(Trigger, VertexId)>,
    /// The vertices that [`Self::find_resolved`] examines.
    triggered_ids: BTreeSet<VertexId>,
    /// The blocked vertices whose sources or missing parents the fetcher has not seen yet.
    changed_ids: BTreeSet<VertexId>,
}

impl PendingSet {
    /// Returns the number of pending vertices.
    pub fn get_count(&self) -> usize {
        self.vertices.len()
    }

    /// Returns the pending vertex `id`.
    pub fn get(&self, id: &VertexId) -> Option<&PendingVertex> {
        self.vertices.get(id).map(|pending| &**pending)
    }

    /// Returns the authors with a pending vertex in `rounds`.
    pub fn get_authors(&self, rounds: Range<Round>) -> ServerSet {
        let [start, end] = [rounds.start, rounds.end].map(|it| get_lowest_id(it, ServerIndex(0)));
        self.vertices.range(start..end).map(|(id, _)| id.author).collect()
    }

    /// Iterates over the pending vertices from `round` on.
    pub fn iter_from(&self, round: Round) -> impl Iterator<Item = &PendingVertex> {
        self.vertices.range(get_lowest_id(round, ServerIndex(0))..).map(|(_, pending)| &**pending)
    }

    /// Returns any pending version of (`round`, `author`).
    pub fn find_version(&self, round: Round, author: ServerIndex) -> Option<&PendingVertex> {
        let (id, pending) = self.vertices.range(get_lowest_id(round, author)..).next()?;
        ((id.round, id.author) == (round, author)).then_some(pending)
    }

    /// Adds a vertex from `sender` that is neither pending nor accepted.
    pub fn insert(
        &mut self,
        vertex: Arc<Vertex>,
        sender: ServerIndex,
        was_fetched: bool,
        received_at: Timestamp,
    ) {
        let id = vertex.get_id();
        let pending = PendingVertex {
            vertex,
            sources: ServerSet::from_iter([sender, id.author]),
            holders: ServerSet::from_iter([sender]),
            was_fetched,
            received_at,
            mismatches: BTreeMap::new(),
            hashed_group_count: 0,
            has_changed: true,
        };
        self.vertices.insert(id, Box::new(pending));
        self.triggered_ids.insert(id);
    }

    /// Adds `sources` to the pending vertex `id`, and returns whether that vertex exists.
    pub fn add_sources(&mut self, id: &VertexId, sources: ServerSet) -> bool {
        let Some(pending) = self.vertices.get_mut(id) else { return false };
        pending.holders |= sources;
        self.add_probable_sources(id, sources);
        true
    }

    /// Adds `sources`, which hold some version of its slot, to the pending vertex `id`.
    pub fn add_probable_sources(&mut self, id: &VertexId, sources: ServerSet) {
        if let Some(pending) = self.vertices.get_mut(id)
            && !sources.is_subset(&pending.sources)
        {
            pending.sources |= sources;
            self.changed_ids.insert(*id);
        }
    }

    /// Sets the verified `twin_parents` of the group of `id` at `depth`. With `None`, they are requested.
    pub fn set_twin_parents(
        &mut self,
        id: &VertexId,
        depth: u16,
        twin_parents: Option<Vec<VertexId>>,
    ) {
        if let Some(pending) = self.vertices.get_mut(id) {
            pending.mismatches.insert(depth, twin_parents);
            pending.has_changed = true;
            self.triggered_ids.insert(*id);
        }
    }

    /// Notes that the DAG has accepted `id`, and returns that vertex if it was pending.
    pub fn remove_accepted(&mut self, dag: &Dag, id: &VertexId) -> Option<Box<PendingVertex>> {
        let is_new_candidate = list_candidate_twins(dag, id.round).contains(id);
        for author in [Some(id.author)].into_iter().chain(is_new_candidate.then_some(None)) {
            while let Some(entry) = self.find_waiting((id.round, author)) {
                self.waiting_ids.remove(&entry);
                self.triggered_ids.insert(entry.1);
            }
        }
        self.changed_ids.remove(id);
        self.vertices.remove(id)
    }

    /// Returns the lowest vertex whose parents are all in `dag`.
    pub fn find_resolved(&mut self, dag: &Dag) -> Option<&PendingVertex> {
        loop {
            let id = self.triggered_ids.pop_first()?;
            let Some(pending) = self.vertices.get_mut(&id) else { continue };
            let Err(trigger) = pending.try_resolve(dag) else {
                return self.get(&id);
            };
            self.waiting_ids.insert((trigger, id));
            if std::mem::take(&mut pending.has_changed) {
                self.changed_ids.insert(id);
            }
        }
    }

    /// Returns the highest blocked vertex that has changed since it was last returned.
    pub fn pop_changed(&mut self) -> Option<&PendingVertex> {
        let id = self.changed_ids.pop_last()?;
        self.get(&id)
    }

    /// Makes [`Self::pop_changed`] return the vertices that `is_selected` accepts, lowest first and
    /// at most `max_count`.
    pub fn mark_changed(&mut self, max_count: usize, is_selected: impl Fn(&VertexId) -> bool) {
        self.changed_ids.extend(self.vertices.keys().copied().filter(is_selected).take(max_count));
    }

    /// Adds the sources of the pending vertex `id` to its pending twin parents.
    pub fn propagate_sources(&mut self, id: &VertexId) {
        let Some(pending) = self.get(id) else { return };
        let sources = pending.sources;
        for parent in pending.iter_twin_parents().copied().collect::<Vec<_>>() {
            self.add_probable_sources(&parent, sources);
        }
    }

    /// Drops everything at or below `floor`, and ends the waits for it.
    pub fn raise_floor(&mut self, floor: Round) {
        let lowest_id = get_lowest_id(floor + 1, ServerIndex(0));
        self.vertices = self.vertices.split_off(&lowest_id);
        self.changed_ids = self.changed_ids.split_off(&lowest_id);
        let retained = self.waiting_ids.split_off(&((floor + 1, None), lowest_id));
        let released = std::mem::replace(&mut self.waiting_ids, retained);
        self.triggered_ids.extend(released.into_iter().map(|(_, id)| id));
    }

    fn find_waiting(&self, trigger: Trigger) -> Option<(Trigger, VertexId)> {
        let lowest_entry = (trigger, get_lowest_id(Round(0), ServerIndex(0)));
        self.waiting_ids.range(lowest_entry..).next().copied().filter(|entry| entry.0 == trigger)
    }
}

impl PendingVertex {
    /// Iterates over the known parents that are not first versions.
    pub fn iter_twin_parents(&self) -> impl Iterator<Item = &VertexId> {
        self.mismatches.values().flatten().flatten()
    }

    /// Returns whether no edge group has been compared with any versions.
    pub fn is_unchecked(&self) -> bool {
        self.hashed_group_count == 0 && self.mismatches.is_empty()
    }

    fn try_resolve(&mut self, dag: &Dag) -> Result<(), Trigger> {
        for (round, group) in dag.get_live_groups(&self.vertex).skip(self.hashed_group_count) {
            if let Some(author) = (group.parents - dag.get_authors(round)).iter().next() {
                return Err((round, Some(author)));
            }
            let assumed = self.mismatches.get_mut(&group.depth);
            if dag.matches_group(round, group, &[]) {
                assumed.into_iter().for_each(|ids| *ids = Some(Vec::new()));
            } else if !assumed
                .and_then(|it| it.as_ref())
                .is_some_and(|ids| dag.matches_hash(round, group, ids))
            {
                self.mismatches.insert(group.depth, None);
                self.has_changed = true;
            }
            self.hashed_group_count += 1;
        }
        for (round, group) in dag.get_live_groups(&self.vertex) {
            let Some(twin_parents) = self.mismatches.get_mut(&group.depth) else { continue };
            if twin_parents.is_none() {
                *twin_parents = match_accepted_twins(dag, round, group);
            }
            let mut ids = twin_parents.as_ref().ok_or((round, None))?.iter();
            if let Some(id) = ids.find(|id| dag.find_node(id).is_none()) {
                return Err((round, Some(id.author)));
            }
        }
        Ok(())
    }
}

fn get_lowest_id(round: Round, author: ServerIndex) -> VertexId {
    VertexId { round, author, digest: Digest::default() }
}
