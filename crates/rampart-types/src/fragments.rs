//! The erasure code of a stripe (H1). It never depends on the membership.
//!
//! A stripe is padded with zeros to a multiple of 16 KiB, and encoded in blocks, which bounds the
//! encoder's memory. A fragment is the concatenation of one recovery shard of each block.

use crate::memoization::{SMALL_RESULT_CAPACITY, is_cache_enabled, memoize};
use crate::merkle::{MerkleFrontier, hash_pairs};
use crate::{DECODING_FRAGMENT_COUNT, Digest, FRAGMENT_COUNT};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::reed_solomon::engine::{DefaultEngine, Engine, ShardsRefMut};
use commonware_cryptography::reed_solomon::rate::{LowRateDecoder, RateDecoder};
use std::{collections::BTreeMap, rc::Rc};

/// The bytes that the codec processes at once in each shard.
const SYMBOL_BYTES: usize = 64;
/// A fragment's bytes of one full block. Part of the format; see `journal/sealing.md`.
const PIECE_BYTES: usize = 1024;
/// RFC 6962's domain tag of leaves.
const LEAF_PREFIX: &[u8] = &[0];
/// The limits on the encodings that the simulator caches, which take up to 640 KiB each.
const MAX_CACHED_FRAGMENT_BYTES: usize = 4 * SYMBOL_BYTES;
const CACHED_ENCODING_CAPACITY: usize = 256;
const VALID_SIZES: &str = "the counts are constant, and each piece is a multiple of 64 bytes";

/// Returns the length of each fragment of a stripe of `stripe_length` bytes.
pub fn compute_fragment_length(stripe_length: usize) -> usize {
    stripe_length.div_ceil(DECODING_FRAGMENT_COUNT * SYMBOL_BYTES) * SYMBOL_BYTES
}

/// Nodes of a Merkle tree over the fragments, in ascending order. The root is node 1, and the children
/// of node `i` are `2i` and `2i + 1`.
type Nodes = Vec<(u16, Digest)>;

/// Some fragments of one stripe, with the Merkle nodes that tie them to its fragment root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FragmentSet {
    /// Strictly ascending.
    indexes: Vec<u16>,
    /// The fragments, and then the nodes of [`list_proof_nodes`].
    bytes: Vec<u8>,
}

/// A non-empty [`FragmentSet`] that has the expected root.
#[derive(Clone, Debug)]
pub struct VerifiedFragments {
    fragments: BTreeMap<u16, Vec<u8>>,
    /// The ancestors of the fragments, and their children.
    nodes: Nodes,
    stripe_length: usize,
}

/// Some fragments of one stripe, and the Merkle tree over all.
struct Encoding {
    fragments: Vec<u8>,
    /// From the leaves to the root.
    levels: Vec<Vec<Digest>>,
}

/// Returns the nodes that a proof of the fragments `indexes` consists of, in ascending order.
fn list_proof_nodes(indexes: &[u16]) -> Vec<u16> {
    const WORD_BITS: usize = u64::BITS as usize;
    const EVEN_BITS: u64 = u64::MAX / 3;
    let mut ancestors = [0u64; 2 * FRAGMENT_COUNT / WORD_BITS];
    for index in indexes {
        let mut node = FRAGMENT_COUNT + usize::from(*index);
        while node > 1 && ancestors[node / WORD_BITS] >> (node % WORD_BITS) & 1 == 0 {
            ancestors[node / WORD_BITS] |= 1 << (node % WORD_BITS);
            node /= 2;
        }
    }
    let mut nodes = Vec::new();
    for (first_node, word) in (0..).step_by(WORD_BITS).zip(ancestors) {
        let mut siblings = ((word & EVEN_BITS) << 1 | (word >> 1) & EVEN_BITS) & !word;
        while siblings != 0 {
            nodes.push(first_node + siblings.trailing_zeros() as u16);
            siblings &= siblings - 1;
        }
    }
    nodes
}

/// Returns `leaves`, the nodes of their `proof`, and all their ancestors.
fn compute_ancestors(leaves: Nodes, mut proof: Nodes) -> Nodes {
    let (mut level, mut lower_levels) = (leaves, Vec::new());
    for depth in (1..=FRAGMENT_COUNT.ilog2()).rev() {
        level.extend(proof.drain(proof.partition_point(|it| it.0 < 1 << depth)..));
        level.sort_by_key(|it| it.0);
        let pairs = level.as_chunks::<2>().0;
        let hashes = hash_pairs(pairs.iter().map(|[left, right]| [left.1, right.1]));
        let parents = pairs.iter().map(|[left, _]| left.0 / 2).zip(hashes).collect();
        lower_levels.push(std::mem::replace(&mut level, parents));
    }
    lower_levels.iter().rev().for_each(|nodes| level.extend_from_slice(nodes));
    level
}

/// Adds one piece of each fragment to its leaf, which is a chain of the hashes of its pieces.
fn extend_leaves(leaves: &mut Vec<Digest>, pieces: &[&[u8]]) {
    let hashes = Digest::compute_sha256_each(LEAF_PREFIX, pieces);
    if leaves.is_empty() {
        return *leaves = hashes;
    }
    let pairs: Vec<_> = leaves.iter().zip(&hashes).map(|(leaf, hash)| [leaf.0, hash.0]).collect();
    let messages: Vec<_> = pairs.iter().map(|pair| pair.as_flattened()).collect();
    *leaves = Digest::compute_sha256_each(&[2], &messages);
}

/// Returns the fragment root of the non-empty `stripe`, and its fragments with the strictly
/// ascending `indexes`.
pub fn encode_stripe(stripe: &[u8], indexes: &[u16]) -> (Digest, FragmentSet) {
    let encode = |indexes: &[u16]| encode_with_engine(stripe, indexes, DefaultEngine::new());
    let length = compute_fragment_length(stripe.len());
    if !is_cache_enabled() || length > MAX_CACHED_FRAGMENT_BYTES {
        let Encoding { fragments, levels } = encode(indexes);
        return append_proof(indexes, fragments, &levels);
    }
    let encode_all = || Rc::new(encode(&Vec::from_iter(0..FRAGMENT_COUNT as u16)));
    let encoding = memoize(CACHED_ENCODING_CAPACITY, stripe, encode_all);
    let get_fragment = |index: &u16| &encoding.fragments[usize::from(*index) * length..][..length];
    let fragments: Vec<_> = indexes.iter().map(get_fragment).collect();
    append_proof(indexes, fragments.concat(), &encoding.levels)
}

/// Returns the root of `levels`, and the set of the fragments `bytes` with `indexes`.
fn append_proof(
    indexes: &[u16],
    mut bytes: Vec<u8>,
    levels: &[Vec<Digest>],
) -> (Digest, FragmentSet) {
    for node in list_proof_nodes(indexes) {
        let level = &levels[(FRAGMENT_COUNT.ilog2() - node.ilog2()) as usize];
        bytes.extend(level[usize::from(node) - level.len()].0);
    }
    (levels[FRAGMENT_COUNT.ilog2() as usize][0], FragmentSet { indexes: indexes.to_vec(), bytes })
}

/// Computes the recovery shards of the library's `LowRateEncoder`, but hashes each group of
/// [`DECODING_FRAGMENT_COUNT`] while it is in the CPU's L2 cache. That encoder needs 2 MiB for a block.
fn encode_with_engine(stripe: &[u8], indexes: &[u16], engine: impl Engine) -> Encoding {
    const GROUP_SIZE: usize = DECODING_FRAGMENT_COUNT;
    let fragment_length = compute_fragment_length(stripe.len());
    let mut bytes = vec![0; indexes.len() * fragment_length];
    let mut leaf_groups = vec![Vec::new(); FRAGMENT_COUNT / GROUP_SIZE];
    let (mut coefficients, mut values) = (Vec::<[u8; SYMBOL_BYTES]>::new(), Vec::new());
    for (offset, block) in (0..).step_by(PIECE_BYTES).zip(stripe.chunks(GROUP_SIZE * PIECE_BYTES)) {
        let piece_length = compute_fragment_length(block.len());
        let symbol_count = piece_length / SYMBOL_BYTES;
        coefficients.resize(GROUP_SIZE * symbol_count, [0; SYMBOL_BYTES]);
        let (data, padding) = coefficients.as_flattened_mut().split_at_mut(block.len());
        data.copy_from_slice(block);
        padding.fill(0);
        let mut shards = ShardsRefMut::new(GROUP_SIZE, symbol_count, &mut coefficients);
        engine.ifft(&mut shards, 0, GROUP_SIZE, GROUP_SIZE, 0);
        for (first_index, leaves) in (0..).step_by(GROUP_SIZE).zip(&mut leaf_groups) {
            values.clone_from(&coefficients);
            let mut shards = ShardsRefMut::new(GROUP_SIZE, symbol_count, &mut values);
            engine.fft(&mut shards, 0, GROUP_SIZE, GROUP_SIZE, first_index + GROUP_SIZE);
            let pieces: Vec<_> = values.as_flattened().chunks(piece_length).collect();
            extend_leaves(leaves, &pieces);
            for (fragment, index) in bytes.chunks_mut(fragment_length).zip(indexes) {
                if let Some(piece) = pieces.get(usize::from(*index).wrapping_sub(first_index)) {
                    fragment[offset..][..piece_length].copy_from_slice(piece);
                }
            }
        }
    }
    let leaves = leaf_groups.concat();
    let mut levels = MerkleFrontier::default().extend(&leaves);
    levels.insert(0, leaves);
    Encoding { fragments: bytes, levels }
}

impl FragmentSet {
    /// Returns the set whose [`Self::as_bytes`] is `bytes`. Nothing is checked.
    pub fn from_parts(indexes: Vec<u16>, bytes: Vec<u8>) -> Self {
        Self { indexes, bytes }
    }

    /// Returns the fragment indexes.
    pub fn get_indexes(&self) -> &[u16] {
        &self.indexes
    }

    /// Returns the fragments, followed by their proof.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the length of the proof in a set of `indexes`, or `None` unless those are strictly
    /// ascending fragment indexes.
    pub fn compute_proof_length(indexes: &[u16]) -> Option<usize> {
        let is_valid = indexes.is_sorted_by(|left, right| left < right)
            && indexes.last().is_none_or(|index| usize::from(*index) < FRAGMENT_COUNT);
        is_valid.then(|| list_proof_nodes(indexes).len() * size_of::<Digest>())
    }

    /// Returns the fragments if they belong to the stripe of `stripe_length` and `fragment_root`.
    pub fn verify(
        &self,
        stripe_length: usize,
        fragment_root: &Digest,
    ) -> Option<VerifiedFragments> {
        self.split_fragments(stripe_length).filter(|it| it.get_root() == *fragment_root)
    }

    /// Returns whether [`Self::verify`] succeeds, and copies no fragment.
    pub fn is_valid(&self, stripe_length: usize, fragment_root: &Digest) -> bool {
        let compute_root = || Some(self.compute_nodes(stripe_length)?[0].1);
        let input = (&self.indexes, &self.bytes, stripe_length);
        memoize(SMALL_RESULT_CAPACITY, input, compute_root) == Some(*fragment_root)
    }

    /// Returns the fragments under the root and the padded stripe length that they imply, if that length
    /// fits a stripe of `max_stripe_length`. The caller must verify the decoded stripe.
    pub fn assume_root(&self, max_stripe_length: usize) -> Option<VerifiedFragments> {
        let byte_count =
            self.bytes.len().checked_sub(Self::compute_proof_length(&self.indexes)?)?;
        let length = byte_count.checked_div(self.indexes.len())?;
        (length <= compute_fragment_length(max_stripe_length))
            .then(|| self.split_fragments(length * DECODING_FRAGMENT_COUNT))?
    }

    fn split_fragments(&self, stripe_length: usize) -> Option<VerifiedFragments> {
        let nodes = self.compute_nodes(stripe_length)?;
        let fragments = self.bytes.chunks(compute_fragment_length(stripe_length));
        let fragments = self.indexes.iter().copied().zip(fragments.map(<[u8]>::to_vec)).collect();
        Some(VerifiedFragments { fragments, nodes, stripe_length })
    }

    fn compute_nodes(&self, stripe_length: usize) -> Option<Nodes> {
        let length = compute_fragment_length(stripe_length);
        let proof_length = Self::compute_proof_length(&self.indexes)?;
        let (fragments, proof) = self.bytes.split_at_checked(self.indexes.len() * length)?;
        if fragments.is_empty() || proof.len() != proof_length {
            return None;
        }
        let mut leaves = Vec::new();
        for offset in (0..length).step_by(PIECE_BYTES) {
            let pieces =
                fragments.chunks(length).map(|it| &it[offset..length.min(offset + PIECE_BYTES)]);
            extend_leaves(&mut leaves, &pieces.collect::<Vec<_>>());
        }
        let proof = proof.as_chunks().0.iter().copied().map(Digest);
        let proof = list_proof_nodes(&self.indexes).into_iter().zip(proof).collect();
        let leaves = self.indexes.iter().map(|index| FRAGMENT_COUNT as u16 + index).zip(leaves);
        Some(compute_ancestors(leaves.collect(), proof))
    }
}

impl VerifiedFragments {
    /// Returns the fragment root.
    pub fn get_root(&self) -> Digest {
        self.nodes[0].1
    }

    /// Returns the length of the result of [`Self::decode_stripe`].
    pub fn get_stripe_length(&self) -> usize {
        self.stripe_length
    }

    /// Iterates over the fragment indexes in ascending order.
    pub fn iter_indexes(&self) -> impl ExactSizeIterator<Item = u16> {
        self.fragments.keys().copied()
    }

    /// Adds `other`, which must be of the same stripe.
    pub fn merge(&mut self, mut other: Self) {
        assert_eq!(self.get_root(), other.get_root(), "the fragment roots differ");
        self.fragments.append(&mut other.fragments);
        self.nodes.append(&mut other.nodes);
        self.nodes.sort_by_key(|it| it.0);
        self.nodes.dedup_by_key(|it| it.0);
    }

    /// Returns the fragments whose index satisfies `is_selected`.
    pub fn select_fragments(&self, is_selected: impl Fn(u16) -> bool) -> FragmentSet {
        let indexes: Vec<_> = self.iter_indexes().filter(|index| is_selected(*index)).collect();
        let mut bytes = Vec::new();
        indexes.iter().for_each(|index| bytes.extend_from_slice(&self.fragments[index]));
        for node in list_proof_nodes(&indexes) {
            let index = self.nodes.binary_search_by_key(&node, |it| it.0);
            bytes.extend(self.nodes[index.expect("it is a child of an ancestor")].1.0);
        }
        FragmentSet { indexes, bytes }
    }

    /// Returns the stripe, or `None` with fewer than [`DECODING_FRAGMENT_COUNT`] fragments.
    pub fn decode_stripe(&self) -> Option<Vec<u8>> {
        if self.fragments.len() < DECODING_FRAGMENT_COUNT {
            return None;
        }
        let fragments = Vec::from_iter(self.fragments.iter().take(DECODING_FRAGMENT_COUNT));
        let input = (fragments, self.stripe_length);
        Some(memoize(CACHED_ENCODING_CAPACITY, input, || self.decode_first_fragments()))
    }

    fn decode_first_fragments(&self) -> Vec<u8> {
        // The codec treats each symbol alone, so one call decodes several blocks.
        let length = compute_fragment_length(self.stripe_length);
        let mut stripe = Vec::with_capacity(length * DECODING_FRAGMENT_COUNT);
        const MAX_DECODED_BYTES: usize = 4 * PIECE_BYTES;
        for start in (0..length).step_by(MAX_DECODED_BYTES) {
            let (end, engine) = (length.min(start + MAX_DECODED_BYTES), DefaultEngine::new());
            let mut decoder = LowRateDecoder::new(
                DECODING_FRAGMENT_COUNT,
                FRAGMENT_COUNT,
                end - start,
                engine,
                None,
            )
            .expect(VALID_SIZES);
            for (index, fragment) in self.fragments.iter().take(DECODING_FRAGMENT_COUNT) {
                decoder
                    .add_recovery_shard(usize::from(*index), &fragment[start..end])
                    .expect(VALID_SIZES);
            }
            let result = decoder.decode(false).expect(VALID_SIZES).expect("no original is given");
            for offset in (0..end - start).step_by(PIECE_BYTES) {
                for (_, pieces) in result.original_iter() {
                    stripe
                        .extend_from_slice(&pieces[offset..pieces.len().min(offset + PIECE_BYTES)]);
                }
            }
        }
        stripe.truncate(self.stripe_length);
        stripe
    }
}

#[cfg(test)]
mod tests;
