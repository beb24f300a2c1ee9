//! The RFC 6962 Merkle tree of the log.
//!
//! Leaf indexes start at 0, so the entry at position `p` is leaf `p - 1`. The node
//! `(level, index)` is the root of the leaves `index << level .. (index + 1) << level`.

use crate::{Digest, MAX_JSON_INTEGER};
use borsh::{BorshDeserialize, BorshSerialize, io};
use std::cell::RefCell;
use tlog_tiles::{Hash, HashReader};

/// RFC 6962's domain tag of interior nodes.
const NODE_PREFIX: &[u8] = &[1];
/// The number of nodes that are hashed together, which keeps them in the CPU cache.
const PAIRS_PER_CHUNK: usize = 256;

/// The reason that a Merkle operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MerkleError {
    #[error("a tree of {size} leaves has {} subtree roots, not {root_count}", size.count_ones())]
    FrontierLength { size: u64, root_count: usize },
    #[error("leaf index {leaf_index} is outside a tree of {tree_size} leaves")]
    LeafIndex { leaf_index: u64, tree_size: u64 },
    #[error("old size {old_size} is not between 1 and the new size {new_size}")]
    OldSize { old_size: u64, new_size: u64 },
    #[error("tree size {0} exceeds {MAX_JSON_INTEGER}")]
    TreeSize(u64),
    #[error("Merkle proof does not match the root")]
    InvalidProof,
}

/// The reason that a proof could not be built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProveError<E> {
    /// The requested index or size is out of range.
    #[error(transparent)]
    Range(#[from] MerkleError),
    /// The node reader failed.
    #[error(transparent)]
    Read(E),
}

/// Returns the hash of the interior node with children `left` and `right`.
pub fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Digest(tlog_tiles::node_hash(Hash(left.0), Hash(right.0)).0)
}

/// Returns [`hash_children`] of each pair, and hashes several at once.
pub(crate) fn hash_pairs(pairs: impl Iterator<Item = [Digest; 2]>) -> Vec<Digest> {
    let bytes: Vec<_> = pairs.map(|[left, right]| [left.0, right.0]).collect();
    let messages: Vec<_> = bytes.iter().map(|pair| pair.as_flattened()).collect();
    Digest::compute_sha256_each(NODE_PREFIX, &messages)
}

/// The roots of a tree's maximal perfect subtrees, which suffice to append leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct MerkleFrontier {
    size: u64,
    subtree_roots: Vec<Digest>,
}

impl BorshDeserialize for MerkleFrontier {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (size, subtree_roots) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(size, subtree_roots).map_err(io::Error::other)
    }
}

impl MerkleFrontier {
    /// Returns the frontier of a tree of `size` leaves. `subtree_roots` is ordered largest first.
    pub fn new(size: u64, subtree_roots: Vec<Digest>) -> Result<Self, MerkleError> {
        if subtree_roots.len() != size.count_ones() as usize {
            return Err(MerkleError::FrontierLength { size, root_count: subtree_roots.len() });
        }
        Ok(Self { size, subtree_roots })
    }

    /// Returns the number of leaves.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns the subtree roots, largest first.
    pub fn get_subtree_roots(&self) -> &[Digest] {
        &self.subtree_roots
    }

    /// Appends a leaf.
    pub fn push(&mut self, leaf_hash: Digest) {
        self.push_and_visit(leaf_hash, |_, _, _| {});
    }

    /// Appends a leaf and calls `visit_node(level, index, hash)` for the leaf and then for each
    /// interior node that it completes.
    pub fn push_and_visit(
        &mut self,
        leaf_hash: Digest,
        mut visit_node: impl FnMut(u8, u64, &Digest),
    ) {
        let mut node = leaf_hash;
        visit_node(0, self.size, &node);
        for level in 1..=self.size.trailing_ones() as u8 {
            let left = self.subtree_roots.pop().expect("each set bit of size has a subtree root");
            node = hash_children(&left, &node);
            visit_node(level, self.size >> level, &node);
        }
        self.subtree_roots.push(node);
        self.size += 1;
    }

    /// Equals [`Self::push`] on each of `leaf_hashes`, but hashes the new nodes of each level
    /// together in vector lanes. Returns the completed interior nodes, by level from 1.
    pub fn extend(&mut self, leaf_hashes: &[Digest]) -> Vec<Vec<Digest>> {
        let (mut levels, mut new_roots) = (Vec::<Vec<Digest>>::new(), Vec::<Digest>::new());
        loop {
            let children = levels.last().map_or(leaf_hashes, Vec::as_slice);
            if children.is_empty() {
                break;
            }
            let has_left_sibling = self.size >> levels.len() & 1 == 1;
            let left_sibling = self.subtree_roots.pop_if(|_| has_left_sibling);
            let mut parents = Vec::with_capacity(children.len() / 2 + 1);
            parents.extend(left_sibling.map(|left| hash_children(&left, &children[0])));
            let (pairs, remainder) = children[parents.len()..].as_chunks::<2>();
            for chunk in pairs.chunks(PAIRS_PER_CHUNK) {
                parents.extend(hash_pairs(chunk.iter().copied()));
            }
            new_roots.extend(remainder);
            levels.push(parents);
        }
        levels.pop();
        self.subtree_roots.extend(new_roots.into_iter().rev());
        self.size += leaf_hashes.len() as u64;
        levels
    }

    /// Appends the `1 << level` leaves under `root`. The size must be a multiple of that count.
    pub fn push_subtree(&mut self, level: u32, root: Digest) {
        assert!(self.size.trailing_zeros() >= level, "the subtree is not aligned");
        let sibling_count = (self.size >> level).trailing_ones() as usize;
        let siblings = self.subtree_roots.drain(self.subtree_roots.len() - sibling_count..);
        let node = siblings.rfold(root, |right, left| hash_children(&left, &right));
        self.subtree_roots.push(node);
        self.size += 1 << level;
    }

    /// Returns the tree's root. The root of the empty tree is the hash of the empty string.
    pub fn compute_root(&self) -> Digest {
        let roots = self.subtree_roots.iter().rev().copied();
        let root = roots.reduce(|right, left| hash_children(&left, &right));
        root.unwrap_or(Digest(tlog_tiles::EMPTY_HASH.0))
    }
}

/// Checks that `leaf_hash` is leaf `leaf_index` of the tree with `tree_size` leaves and `root`.
pub fn verify_inclusion(
    leaf_hash: &Digest,
    leaf_index: u64,
    tree_size: u64,
    root: &Digest,
    proof: &[Digest],
) -> Result<(), MerkleError> {
    validate_leaf_index(leaf_index, tree_size)?;
    let proof = convert_proof(proof)?;
    tlog_tiles::check_record(&proof, tree_size, Hash(root.0), leaf_index, Hash(leaf_hash.0))
        .map_err(|_| MerkleError::InvalidProof)
}

/// Checks that the old tree is a prefix of the new tree, for `1 <= old_size <= new_size`.
pub fn verify_consistency(
    old_size: u64,
    old_root: &Digest,
    new_size: u64,
    new_root: &Digest,
    proof: &[Digest],
) -> Result<(), MerkleError> {
    validate_old_size(old_size, new_size)?;
    let proof = convert_proof(proof)?;
    tlog_tiles::check_tree(&proof, new_size, Hash(new_root.0), old_size, Hash(old_root.0))
        .map_err(|_| MerkleError::InvalidProof)
}

/// Returns the audit path of leaf `leaf_index`, from the leaf's sibling upward.
///
/// `read_node(level, index)` is called only for perfect subtrees within `tree_size`.
pub fn prove_inclusion<E>(
    leaf_index: u64,
    tree_size: u64,
    mut read_node: impl FnMut(u8, u64) -> Result<Digest, E>,
) -> Result<Vec<Digest>, ProveError<E>> {
    validate_leaf_index(leaf_index, tree_size)?;
    // Each receipt has such a proof, and the library spends most of its time on its node numbering.
    let height = tree_size.next_power_of_two().ilog2() as u8;
    let mut proof = Vec::with_capacity(height.into());
    for level in 0..height {
        let start = (leaf_index >> level ^ 1) << level;
        let end = tree_size.min(start + (1 << level));
        // The sibling is the fold of its perfect subtrees, from the smallest.
        let (mut remaining_count, mut sibling) = (end.saturating_sub(start), None);
        while remaining_count > 0 {
            let subtree_level = remaining_count.trailing_zeros() as u8;
            remaining_count -= 1 << subtree_level;
            let left = read_node(subtree_level, (start + remaining_count) >> subtree_level)
                .map_err(ProveError::Read)?;
            sibling = Some(sibling.map_or(left, |right| hash_children(&left, &right)));
        }
        proof.extend(sibling);
    }
    Ok(proof)
}

/// Returns the consistency proof between two sizes, for `1 <= old_size <= new_size`.
///
/// `read_node(level, index)` is called only for perfect subtrees within `new_size`.
pub fn prove_consistency<E>(
    old_size: u64,
    new_size: u64,
    read_node: impl FnMut(u8, u64) -> Result<Digest, E>,
) -> Result<Vec<Digest>, ProveError<E>> {
    validate_old_size(old_size, new_size)?;
    let reader = NodeReader { read_node: RefCell::new(read_node), error: RefCell::new(None) };
    match tlog_tiles::prove_tree(new_size, old_size, &reader) {
        Ok(proof) => Ok(proof.into_iter().map(|hash| Digest(hash.0)).collect()),
        Err(_) => Err(ProveError::Read(reader.error.take().expect("the sizes were validated"))),
    }
}

fn validate_leaf_index(leaf_index: u64, tree_size: u64) -> Result<(), MerkleError> {
    if leaf_index >= tree_size {
        return Err(MerkleError::LeafIndex { leaf_index, tree_size });
    }
    validate_tree_size(tree_size)
}

fn validate_old_size(old_size: u64, new_size: u64) -> Result<(), MerkleError> {
    if !(1..=new_size).contains(&old_size) {
        return Err(MerkleError::OldSize { old_size, new_size });
    }
    validate_tree_size(new_size)
}

/// The library's node numbering overflows for sizes near 2^63.
fn validate_tree_size(size: u64) -> Result<(), MerkleError> {
    if size > MAX_JSON_INTEGER { Err(MerkleError::TreeSize(size)) } else { Ok(()) }
}

/// Refuses an overlong proof first, because the library copies the proof at each level.
fn convert_proof(proof: &[Digest]) -> Result<Vec<Hash>, MerkleError> {
    if proof.len() > u64::BITS as usize {
        return Err(MerkleError::InvalidProof);
    }
    Ok(proof.iter().map(|digest| Hash(digest.0)).collect())
}

/// Adapts a node reader to the library's trait, whose error type cannot carry the reader's.
struct NodeReader<F, E> {
    read_node: RefCell<F>,
    error: RefCell<Option<E>>,
}

impl<F: FnMut(u8, u64) -> Result<Digest, E>, E> HashReader for NodeReader<F, E> {
    fn read_hashes(&self, indexes: &[u64]) -> Result<Vec<Hash>, tlog_tiles::Error> {
        let mut read_node = self.read_node.borrow_mut();
        let nodes = indexes.iter().map(|index| tlog_tiles::split_stored_hash_index(*index));
        let hashes = nodes.map(|(level, index)| Ok(Hash(read_node(level, index)?.0)));
        hashes.collect::<Result<_, E>>().map_err(|error| {
            self.error.replace(Some(error));
            tlog_tiles::Error::IndexesNotInTree
        })
    }
}
