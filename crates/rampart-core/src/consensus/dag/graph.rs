//! The accepted vertices (V3), stored by round with their edges as bitmaps (V1).

use super::server_matrix::ServerMatrix;
use rampart_types::{
    Committee, Digest, EdgeGroup, Round, ServerIndex, ServerSet, Vertex, VertexId, hash_parents,
    hash_selected_parents,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{borrow::Cow, cell::Cell};

/// The number of edge hashes that each round remembers.
const CACHED_EDGE_HASH_COUNT: usize = 16;

type CachedEdgeHash = Cell<Option<(ServerSet, Digest)>>;

/// Identifies an accepted vertex within its round. Versions count from 0 in order of acceptance,
/// so they are local to this server; a version above 0 is a twin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeKey {
    pub author: ServerIndex,
    pub version: usize,
}

impl NodeKey {
    /// Returns the key of the first accepted version of `author`.
    pub fn for_first_version(author: ServerIndex) -> Self {
        Self { author, version: 0 }
    }
}

/// A set of accepted vertices of one round. Without equivocation it is only a bitmap.
#[derive(Clone, Debug, Default)]
pub struct NodeSet {
    pub first_versions: ServerSet,
    pub twins: BTreeSet<NodeKey>,
}

impl NodeSet {
    /// Adds `key`.
    pub fn insert(&mut self, key: NodeKey) {
        if key.version == 0 {
            self.first_versions.insert(key.author);
        } else {
            self.twins.insert(key);
        }
    }

    /// Returns whether `key` is a member.
    pub fn contains(&self, key: NodeKey) -> bool {
        match key.version {
            0 => self.first_versions.contains(key.author),
            _ => self.twins.contains(&key),
        }
    }

    /// Adds all members of `other`.
    pub fn extend(&mut self, other: &Self) {
        self.first_versions |= other.first_versions;
        self.twins.extend(&other.twins);
    }

    /// Returns the members that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        Self {
            first_versions: self.first_versions - other.first_versions,
            twins: &self.twins - &other.twins,
        }
    }

    /// Returns the number of members.
    pub fn get_count(&self) -> usize {
        self.first_versions.len() + self.twins.len()
    }

    /// Returns whether the set has no member.
    pub fn is_empty(&self) -> bool {
        self.first_versions.is_empty() && self.twins.is_empty()
    }

    /// Returns the distinct authors of the members.
    pub fn get_authors(&self) -> ServerSet {
        self.first_versions | self.twins.iter().map(|key| key.author).collect()
    }

    /// Returns the distinct authors of the members that are also in `other`.
    pub fn get_common_authors(&self, other: &Self) -> ServerSet {
        let mut authors = self.first_versions & other.first_versions;
        for key in self.twins.intersection(&other.twins) {
            authors.insert(key.author);
        }
        authors
    }

    /// Iterates over the first versions and then the twins.
    pub fn iter(&self) -> impl Iterator<Item = NodeKey> {
        self.first_versions.iter().map(NodeKey::for_first_version).chain(self.twins.iter().copied())
    }
}

/// The twins that one edge group references, at most one of each author.
struct TwinGroup {
    depth: u16,
    authors: ServerSet,
    keys: Vec<NodeKey>,
}

/// An accepted vertex with its resolved edges.
pub struct Node {
    pub vertex: Arc<Vertex>,
    /// The parents that are not first versions.
    twin_groups: Vec<TwinGroup>,
    /// The floor at acceptance. Edges at or below it are unresolved.
    floor: Round,
}

impl Node {
    /// Returns the vertices that `group` references. Its round must be above the DAG's floor.
    pub fn get_parents(&self, group: &EdgeGroup) -> NodeSet {
        let (first_versions, twins) = self.split_parents(group);
        NodeSet { first_versions, twins: twins.iter().copied().collect() }
    }

    /// Adds [`Self::get_parents`] to `nodes`.
    #[inline]
    pub fn add_parents_to(&self, group: &EdgeGroup, nodes: &mut NodeSet) {
        if self.twin_groups.is_empty() {
            nodes.first_versions |= group.parents;
            return;
        }
        let (first_versions, twins) = self.split_parents(group);
        nodes.first_versions |= first_versions;
        nodes.twins.extend(twins);
    }

    /// Returns whether `group` references members of `nodes` by at least `min_author_count` authors.
    pub fn has_parents_in(
        &self,
        group: &EdgeGroup,
        nodes: &NodeSet,
        min_author_count: usize,
    ) -> bool {
        let (first_versions, twins) = self.split_parents(group);
        let missing_count =
            min_author_count.saturating_sub((first_versions & nodes.first_versions).len());
        missing_count <= twins.len().min(nodes.twins.len())
            && twins.iter().filter(|key| nodes.twins.contains(key)).take(missing_count).count()
                == missing_count
    }

    /// Returns the authors whose first versions `group` references, and the twins that it references.
    fn split_parents(&self, group: &EdgeGroup) -> (ServerSet, &[NodeKey]) {
        match self.twin_groups.iter().find(|twins| twins.depth == group.depth) {
            Some(twins) => (group.parents - twins.authors, &twins.keys),
            None => (group.parents, &[]),
        }
    }

    /// Returns the parents in the previous round.
    pub fn get_strong_parents(&self) -> NodeSet {
        self.vertex.edges.first().map(|group| self.get_parents(group)).unwrap_or_default()
    }
}

/// The accepted versions of one (round, author). Only twins need an allocation.
enum Versions {
    One(Node),
    Any(Vec<Node>),
}

impl Versions {
    fn as_slice(&self) -> &[Node] {
        match self {
            Self::One(node) => std::slice::from_ref(node),
            Self::Any(nodes) => nodes,
        }
    }

    fn push(&mut self, node: Node) {
        *self = match std::mem::replace(self, Self::Any(Vec::new())) {
            Self::One(first) => Self::Any(vec![first, node]),
            Self::Any(nodes) if nodes.is_empty() => Self::One(node),
            Self::Any(mut nodes) => {
                nodes.push(node);
                Self::Any(nodes)
            }
        };
    }
}

/// The accepted vertices of one round.
pub struct DagRound {
    /// The authors with at least one accepted version.
    pub authors: ServerSet,
    /// The authors whose first version proposes a batch.
    pub batch_authors: ServerSet,
    versions: Vec<Versions>,
    /// The first versions' digests, contiguous because every edge hash reads most of them.
    first_digests: Vec<[u8; 32]>,
    /// The sizes of the first versions' batches, contiguous because each budget check reads 7 rounds.
    batch_sizes: Vec<u32>,
    /// The bitmap words of the first versions' strong edges, contiguous because an undecided slot
    /// reads all of them after each arrival.
    strong_edge_words: Vec<u64>,
    /// The twins, and the first versions with a twin parent. Bitmaps do not describe their edges.
    forked_nodes: NodeSet,
    /// A row for each acknowledger, and a column for the batch of each first version.
    acknowledgements: ServerMatrix,
    node_count: usize,
    /// Sets of first versions with their edge hash, indexed by that hash. Authors that received
    /// the same vertices in time have equal edges.
    edge_hashes: Box<[CachedEdgeHash; CACHED_EDGE_HASH_COUNT]>,
}

impl DagRound {
    fn new(server_count: usize) -> Self {
        Self {
            authors: ServerSet::EMPTY,
            batch_authors: ServerSet::EMPTY,
            versions: (0..server_count).map(|_| Versions::Any(Vec::new())).collect(),
            first_digests: vec![[0; 32]; server_count],
            batch_sizes: vec![0; server_count],
            strong_edge_words: vec![0; server_count * server_count.div_ceil(64)],
            forked_nodes: NodeSet::default(),
            acknowledgements: ServerMatrix::default(),
            node_count: 0,
            edge_hashes: Default::default(),
        }
    }

    /// Returns the accepted versions of `author`.
    pub fn get_versions(&self, author: ServerIndex) -> &[Node] {
        self.versions.get(author.as_usize()).map_or(&[], Versions::as_slice)
    }

    /// Returns the node of `key`, which must come from this round.
    pub fn get_node(&self, key: NodeKey) -> &Node {
        &self.get_versions(key.author)[key.version]
    }

    /// Iterates over all versions in author order.
    pub fn iter(&self) -> impl Iterator<Item = (NodeKey, &Node)> {
        self.authors.iter().flat_map(|author| {
            let versions = self.get_versions(author).iter().enumerate();
            versions.map(move |(version, node)| (NodeKey { author, version }, node))
        })
    }

    /// Returns the number of accepted vertices, twins included.
    pub fn get_node_count(&self) -> usize {
        self.node_count
    }

    /// Returns the vertices whose strong parents include members of `parents` by at least
    /// `min_author_count` authors, which must be positive.
    pub fn find_children(&self, parents: &NodeSet, min_author_count: usize) -> NodeSet {
        let mut children = NodeSet::default();
        if parents.first_versions.len() + parents.twins.len() < min_author_count {
            return children;
        }
        let rows = self.strong_edge_words.chunks_exact(self.versions.len().div_ceil(64));
        for (author, row) in (0..).map(ServerIndex).zip(rows) {
            let words = row.iter().zip(parents.first_versions.as_words());
            let common_words = words.map(|(edges, parents)| edges & parents);
            let is_child = match min_author_count {
                1 => common_words.fold(0, |union, word| union | word) != 0,
                _ => common_words.map(u64::count_ones).sum::<u32>() as usize >= min_author_count,
            };
            if is_child {
                children.first_versions.insert(author);
            }
        }
        children.first_versions -= self.forked_nodes.first_versions;
        for key in self.forked_nodes.iter() {
            let node = self.get_node(key);
            if node
                .vertex
                .edges
                .first()
                .is_some_and(|it| node.has_parents_in(it, parents, min_author_count))
            {
                children.insert(key);
            }
        }
        children
    }

    /// Returns [`Node::get_strong_parents`] of `key`, without reading its vertex if no twin is involved.
    pub fn get_strong_parents(&self, key: NodeKey) -> NodeSet {
        if key.version > 0 || self.forked_nodes.first_versions.contains(key.author) {
            return self.get_node(key).get_strong_parents();
        }
        let word_count = self.versions.len().div_ceil(64);
        let words = &self.strong_edge_words[key.author.as_usize() * word_count..][..word_count];
        NodeSet {
            first_versions: ServerSet::from_words(words.iter().copied()),
            ..NodeSet::default()
        }
    }

    /// Returns all versions of all authors.
    pub fn get_nodes(&self) -> NodeSet {
        NodeSet { first_versions: self.authors, twins: self.forked_nodes.twins.clone() }
    }

    /// Returns the digest of the first version of `author`.
    pub fn get_first_digest(&self, author: ServerIndex) -> Option<&[u8; 32]> {
        self.authors.contains(author).then(|| &self.first_digests[author.as_usize()])
    }

    /// Returns the size of the batch of the first version, or 0.
    pub fn get_batch_size(&self, author: ServerIndex) -> usize {
        self.batch_sizes[author.as_usize()] as usize
    }

    /// Returns the servers that acknowledge the batch of the first version.
    pub fn get_acknowledgers(&self, author: ServerIndex) -> ServerSet {
        self.acknowledgements.get_column(author)
    }

    /// Returns the length of [`Self::get_acknowledgers`], at a fraction of its cost.
    pub fn count_acknowledgers(&self, author: ServerIndex) -> usize {
        self.acknowledgements.count_column(author)
    }

    /// Returns the digests of `authors`' first versions, with `substitutes` replacing theirs.
    pub fn collect_digests(&self, authors: &ServerSet, substitutes: &[VertexId]) -> Vec<[u8; 32]> {
        let mut digests = Vec::with_capacity(authors.len());
        let mut all_digests = Cow::from(&self.first_digests);
        for substitute in substitutes {
            all_digests.to_mut()[substitute.author.as_usize()] = substitute.digest.0;
        }
        authors.select_items(&all_digests, &mut digests);
        digests
    }

    /// Returns whether the hash of `group` is that of its parents' first versions, which are accepted.
    fn matches_first_versions(&self, group: &EdgeGroup) -> bool {
        let index = usize::from(group.parents_digest.0[0]) % CACHED_EDGE_HASH_COUNT;
        let entry = Some((group.parents, group.parents_digest));
        if self.edge_hashes[index].get() == entry {
            return true;
        }
        let is_match =
            hash_selected_parents(&group.parents, &self.first_digests) == group.parents_digest;
        if is_match {
            self.edge_hashes[index].set(entry);
        }
        is_match
    }
}

/// All accepted vertices that are not pruned. Above the floor it holds every parent of its vertices.
pub struct Dag {
    committee: Committee,
    rounds: BTreeMap<Round, DagRound>,
    floor: Round,
    quorum_round: Round,
}

impl Dag {
    /// Returns an empty DAG.
    pub fn new(committee: Committee) -> Self {
        Self { committee, rounds: BTreeMap::new(), floor: Round(0), quorum_round: Round(0) }
    }

    /// Returns the GC round of the latest certified checkpoint that this server has reached.
    pub fn get_floor(&self) -> Round {
        self.floor
    }

    /// Returns the highest round with vertices of a quorum, or 0.
    pub fn get_quorum_round(&self) -> Round {
        self.quorum_round
    }

    /// Returns the highest round with a vertex, or 0.
    pub fn get_highest_round(&self) -> Round {
        self.rounds.keys().next_back().copied().unwrap_or_default()
    }

    /// Returns the vertices of `round`, if it has any.
    pub fn get_round(&self, round: Round) -> Option<&DagRound> {
        self.rounds.get(&round)
    }

    /// Iterates in ascending order over the rounds above the floor.
    pub fn iter_live_rounds(&self) -> impl DoubleEndedIterator<Item = (Round, &DagRound)> {
        self.rounds.range(self.floor + 1..).map(|(round, vertices)| (*round, vertices))
    }

    /// Returns the vertices of a round that an accepted vertex references above the floor.
    pub fn get_referenced_round(&self, round: Round) -> &DagRound {
        self.get_round(round).expect("the DAG holds every parent above its floor")
    }

    /// Returns the authors with a vertex in `round`.
    pub fn get_authors(&self, round: Round) -> ServerSet {
        self.get_round(round).map_or(ServerSet::EMPTY, |vertices| vertices.authors)
    }

    /// Returns the number of servers that acknowledge the batch of the first version of (`round`,
    /// `author`).
    pub fn count_acknowledgers(&self, round: Round, author: ServerIndex) -> usize {
        self.get_round(round).map_or(0, |vertices| vertices.count_acknowledgers(author))
    }

    /// Returns the first accepted version of (`round`, `author`).
    pub fn get_first_version(&self, round: Round, author: ServerIndex) -> Option<&Arc<Vertex>> {
        Some(&self.get_round(round)?.get_versions(author).first()?.vertex)
    }

    /// Returns the accepted vertex `id`.
    pub fn find_node(&self, id: &VertexId) -> Option<(NodeKey, &Node)> {
        let versions = self.get_round(id.round)?.get_versions(id.author);
        let version = versions.iter().position(|node| *node.vertex.get_digest() == id.digest)?;
        Some((NodeKey { author: id.author, version }, &versions[version]))
    }

    /// Returns the edge groups of `vertex` above the floor, each with its round.
    pub fn get_live_groups<'a>(
        &self,
        vertex: &'a Vertex,
    ) -> impl Iterator<Item = (Round, &'a EdgeGroup)> + use<'a> {
        let floor = self.floor;
        let groups = vertex.edges.iter().map(|group| (vertex.get_parent_round(group), group));
        groups.take_while(move |(round, _)| *round > floor)
    }

    /// Returns whether `group` references the first versions of `round`, except for `substitutes`.
    pub fn matches_group(&self, round: Round, group: &EdgeGroup, substitutes: &[VertexId]) -> bool {
        let is_complete = |vertices: &&DagRound| group.parents.is_subset(&vertices.authors);
        let Some(vertices) = self.get_round(round).filter(is_complete) else { return false };
        if substitutes.is_empty() {
            return vertices.matches_first_versions(group);
        }
        substitutes.iter().all(|id| self.find_node(id).is_some())
            && self.matches_hash(round, group, substitutes)
    }

    /// Like [`Self::matches_group`] for a group whose authors all have a version, but `substitutes`
    /// need not be accepted.
    pub fn matches_hash(&self, round: Round, group: &EdgeGroup, substitutes: &[VertexId]) -> bool {
        let digests = self.get_referenced_round(round).collect_digests(&group.parents, substitutes);
        hash_parents(&digests) == group.parents_digest
    }

    /// Returns whether `node` was accepted only because the floor had passed an edge group that does
    /// not match this server's vertices, and that group is above `round`.
    pub fn has_unmatched_group(&self, node: &Node, round: Round) -> bool {
        let groups =
            node.vertex.edges.iter().rev().map(|it| (node.vertex.get_parent_round(it), it));
        groups.take_while(|(it, _)| *it <= node.floor).any(|(it, group)| {
            it > round && self.rounds.contains_key(&it) && !self.matches_group(it, group, &[])
        })
    }

    /// Returns the parents of `id` at `depth` in author order, unless they are unresolved or pruned.
    pub fn find_parents(&self, id: &VertexId, depth: u16) -> Option<Vec<VertexId>> {
        let (_, node) = self.find_node(id)?;
        let group = node.vertex.edges.iter().find(|group| group.depth == depth)?;
        let round = node.vertex.get_parent_round(group);
        let vertices = self.get_round(round).filter(|_| round > node.floor)?;
        let mut keys: Vec<_> = node.get_parents(group).iter().collect();
        keys.sort();
        let find_node = |key: NodeKey| vertices.get_versions(key.author).get(key.version);
        keys.into_iter().map(|key| Some(find_node(key)?.vertex.get_id())).collect()
    }

    /// Adds a new, valid vertex above the floor whose live groups all match, given `twin_parents`.
    pub fn insert(&mut self, vertex: Arc<Vertex>, twin_parents: &[VertexId]) -> NodeKey {
        let build_group = |(round, group): (Round, &EdgeGroup)| {
            let ids = twin_parents.iter().filter(|id| id.round == round);
            let keys = ids.map(|id| self.find_node(id).expect("the edge group matched").0);
            // A stored twin is replayed as the first version if the record of the other one is lost.
            let keys: Vec<_> = keys.filter(|key| key.version > 0).collect();
            (!keys.is_empty()).then(|| TwinGroup {
                depth: group.depth,
                authors: keys.iter().map(|key| key.author).collect(),
                keys,
            })
        };
        let twin_groups = self.get_live_groups(&vertex).filter_map(build_group).collect();
        let node = Node { vertex: vertex.clone(), twin_groups, floor: self.floor };
        let server_count = self.committee.get_size();
        for (round, group) in self.get_live_groups(&vertex) {
            let acknowledged = node.split_parents(group).0 - group.unacknowledged;
            let parents = self.rounds.get_mut(&round).expect("the edge group matched");
            let authors = acknowledged & parents.batch_authors;
            parents.acknowledgements.insert(server_count, vertex.author, &authors);
        }
        let vertices =
            self.rounds.entry(vertex.round).or_insert_with(|| DagRound::new(server_count));
        let versions = &mut vertices.versions[vertex.author.as_usize()];
        let key = NodeKey { author: vertex.author, version: versions.as_slice().len() };
        if key.version > 0 || !node.twin_groups.is_empty() {
            vertices.forked_nodes.insert(key);
        }
        versions.push(node);
        vertices.node_count += 1;
        if vertices.authors.insert(vertex.author) {
            vertices.first_digests[vertex.author.as_usize()] = vertex.get_digest().0;
            let word_count = server_count.div_ceil(64);
            vertices.strong_edge_words[vertex.author.as_usize() * word_count..][..word_count]
                .copy_from_slice(&vertex.get_strong_parents().as_words()[..word_count]);
            if let Some(header) = vertex.batch {
                vertices.batch_authors.insert(vertex.author);
                vertices.batch_sizes[vertex.author.as_usize()] = header.size;
            }
            if vertices.authors.len() >= self.committee.get_quorum() {
                self.quorum_round = self.quorum_round.max(vertex.round);
            }
        }
        key
    }

    /// Adds a stored vertex above the floor, unless it is present or lacks a parent. Returns whether it did.
    pub fn try_restore(&mut self, vertex: &Arc<Vertex>, twin_parents: &[VertexId]) -> bool {
        let is_insertable = self.find_node(&vertex.get_id()).is_none()
            && self.get_live_groups(vertex).all(|(round, group)| {
                let twins: Vec<_> =
                    twin_parents.iter().filter(|id| id.round == round).copied().collect();
                self.matches_group(round, group, &twins)
            });
        if is_insertable {
            self.insert(vertex.clone(), twin_parents);
        }
        is_insertable
    }

    /// Deletes the twins of `round`, which is at or below the floor.
    pub fn remove_twins(&mut self, round: Round) {
        assert!(round <= self.floor, "round {round} is above the floor {}", self.floor);
        let Some(vertices) = self.rounds.get_mut(&round) else { return };
        for key in std::mem::take(&mut vertices.forked_nodes.twins) {
            if let Versions::Any(nodes) = &mut vertices.versions[key.author.as_usize()] {
                nodes.truncate(1);
                nodes.shrink_to_fit();
            }
            vertices.node_count -= 1;
        }
    }

    /// Raises the floor and deletes the rounds at or below `prune_round` (C6).
    pub fn raise_floor(&mut self, floor: Round, prune_round: Round) {
        self.floor = self.floor.max(floor);
        self.rounds = self.rounds.split_off(&(prune_round + 1));
    }
}
