//! A stripe of a sealed segment, and what verifies it.

use crate::Context;
use crate::ledger::StoreError;
use crate::ledger::sealing::{HistoryStores, StoredTable, encode_canonical_entry};
use bytes::Bytes;
use rampart_types::fragments::{VerifiedFragments, encode_stripe};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{BodyPolicy, Digest, Entry, MAX_BODY_BYTES, Position, Seal, StripeRow};
use std::{fmt, ops::RangeInclusive};

/// The entries of a stripe, which have its sealed subtree root. They may have bodies that this
/// server must neither store nor serve.
pub struct SealedStripe {
    pub seal: Seal,
    pub entries: Vec<Entry>,
    /// The encoding of `entries`.
    pub bytes: Bytes,
    /// Whether `bytes` has the fragment root of `seal`. Only a mirror gets another form (E2).
    pub is_canonical: bool,
    /// The Merkle nodes of each level, from the leaves up.
    levels: Vec<Vec<Digest>>,
}

impl fmt::Debug for SealedStripe {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SealedStripe({:?})", self.get_positions())
    }
}

impl SealedStripe {
    /// Returns the stripe and the root of `entries`, which the caller must compare with the sealed one.
    pub fn build_with_root(
        seal: Seal,
        entries: Vec<Entry>,
        bytes: Bytes,
        is_canonical: bool,
    ) -> (Self, Digest) {
        let (mut frontier, leaves) =
            (MerkleFrontier::default(), Entry::compute_leaf_hashes(&entries));
        let mut levels = frontier.extend(&leaves);
        levels.insert(0, leaves);
        (Self { seal, entries, bytes, is_canonical, levels }, frontier.compute_root())
    }

    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.entries[0].position..=self.entries[self.entries.len() - 1].position
    }

    /// Returns whether `policy` makes all its stubs final (E2).
    pub(super) fn has_only_final_stubs(&self, policy: &BodyPolicy) -> bool {
        !self.entries.iter().any(|entry| policy.is_withheld(entry))
    }

    /// Returns the root of the leaves `index << level .. (index + 1) << level`, if the stripe has them.
    pub fn get_node(&self, level: u8, index: u64) -> Option<Digest> {
        let nodes = self.levels.get(usize::from(level))?;
        nodes.get(index.checked_sub((self.entries[0].position.0 - 1) >> level)? as usize).copied()
    }
}

/// One row of a sealed table.
#[derive(Clone, Copy)]
pub(super) struct StripeDescriptor {
    pub seal: Seal,
    pub row_index: usize,
    pub row: StripeRow,
    entry_count: u64,
}

impl StripeDescriptor {
    /// Describes the stripe with `position`, which must be in the segment of `stored`.
    pub fn new(stored: &StoredTable, position: Position) -> Self {
        let StoredTable { seal, table } = stored;
        let entry_count =
            (seal.last_position.0 + 1 - seal.first_position.0) / table.rows.len() as u64;
        let row_index = ((position.0 - seal.first_position.0) / entry_count) as usize;
        Self { seal: *seal, row_index, row: table.rows[row_index], entry_count }
    }

    pub fn get_first_position(&self) -> Position {
        self.seal.first_position + self.row_index as u64 * self.entry_count
    }

    pub fn get_last_position(&self) -> Position {
        self.get_first_position() + (self.entry_count - 1)
    }

    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.get_first_position()..=self.get_last_position()
    }

    /// Returns a bound on the length of the stripe in any generation.
    pub fn get_max_length(&self) -> usize {
        // A stub is longer than an entry with a short body.
        self.row.byte_count as usize + self.entry_count as usize * MAX_BODY_BYTES
    }

    /// Returns the unverified encoding of the stripe in the segment's file, which need not be part of the log.
    pub fn read_local_bytes(
        &self,
        stores: &HistoryStores,
        policy: &BodyPolicy,
    ) -> Result<Vec<u8>, StoreError> {
        let entries =
            stores.log.read_old_entries(self.seal.first_position, self.get_positions())?;
        Ok(encode_entries(&entries, policy))
    }

    /// Returns the fragments `indexes` of `bytes`, if those are the sealed stripe.
    pub fn compute_fragments(&self, bytes: &[u8], indexes: &[u16]) -> Option<VerifiedFragments> {
        let is_plausible = bytes.len() == self.row.byte_count as usize;
        let (_, fragments) = is_plausible.then(|| encode_stripe(bytes, indexes))?;
        fragments.verify(bytes.len(), &self.row.fragment_root)
    }

    /// Returns the stripe of `bytes`, if their entries have the sealed subtree root.
    pub fn decode_stripe(
        &self,
        context: &Context,
        bytes: Vec<u8>,
        is_canonical: bool,
    ) -> Option<SealedStripe> {
        let (bytes, first) = (Bytes::from(bytes), self.get_first_position());
        let entries = Entry::decode_all_with_stubs(&context.federation.id, first, bytes.clone());
        let entries = entries.ok().filter(|it| it.len() as u64 == self.entry_count)?;
        let (stripe, root) = SealedStripe::build_with_root(self.seal, entries, bytes, is_canonical);
        (root == self.row.subtree_root).then_some(stripe)
    }

    /// Like [`Self::decode_stripe`], and finds out whether `bytes` is the canonical form.
    pub fn verify_stripe(&self, context: &Context, bytes: Vec<u8>) -> Option<SealedStripe> {
        let is_canonical = self.compute_fragments(&bytes, &[0]).is_some();
        self.decode_stripe(context, bytes, is_canonical)
    }
}

/// Encodes `entries` in their canonical form, except that a missing body stays a stub.
pub(super) fn encode_entries(entries: &[Entry], policy: &BodyPolicy) -> Vec<u8> {
    let mut bytes = Vec::new();
    for entry in entries {
        if encode_canonical_entry(entry, policy, &mut bytes).is_err() {
            entry.encode_into(&mut bytes);
        }
    }
    bytes
}

/// Adds `fragments` to those of the same stripe in `known`.
pub(super) fn merge_fragments(known: &mut Option<VerifiedFragments>, fragments: VerifiedFragments) {
    match known {
        Some(known) => known.merge(fragments),
        None => *known = Some(fragments),
    }
}

/// Returns the stored fragments of the sealed form of a stripe, or `None` if they are missing or corrupt.
pub(super) fn read_own_fragments(
    (stores, policy): (&HistoryStores, &BodyPolicy),
    stored: &StoredTable,
    descriptor: &StripeDescriptor,
) -> std::io::Result<Option<VerifiedFragments>> {
    let mut fragments = stores.shards.read_sealed_stripe(stored, descriptor.row_index)?;
    let StripeRow { byte_count, fragment_root, .. } = descriptor.row;
    for spare in stores.shards.read_spares(descriptor.get_positions(), policy)? {
        if let Some(spare) = spare.verify(byte_count as usize, &fragment_root) {
            merge_fragments(&mut fragments, spare);
        }
    }
    Ok(fragments)
}

/// Returns the stored fragments of a form of a stripe that has other stubs than the sealed one.
pub(super) fn read_other_encoding(
    (stores, policy): (&HistoryStores, &BodyPolicy),
    stored: &StoredTable,
    descriptor: &StripeDescriptor,
) -> std::io::Result<Option<VerifiedFragments>> {
    let (row_index, row) = (descriptor.row_index, descriptor.row);
    let shard = stores.shards.read_other_generation(stored, row_index, |it, _| *it != row)?;
    let spares = stores.shards.read_spares(descriptor.get_positions(), policy)?;
    let spares = spares.iter().filter_map(|it| it.assume_root(descriptor.get_max_length()));
    // It may be the sealed form with an erased body, which must not return to the shards.
    let initial_spare = stores.shards.read_spare(descriptor.get_first_position(), Position(0))?;
    let initial_spare = initial_spare.and_then(|it| it.assume_root(descriptor.get_max_length()));
    let spares = spares.filter(|it| it.get_root() != row.fragment_root);
    let mut sets: Vec<_> = spares.chain(initial_spare).chain(shard).collect();
    // A requester takes one form from each server. The last of equally large ones has the most holders.
    let largest = sets.iter().max_by_key(|it| it.iter_indexes().len());
    let Some(root) = largest.map(VerifiedFragments::get_root) else { return Ok(None) };
    sets.retain(|it| it.get_root() == root);
    let mut fragments = None;
    sets.into_iter().for_each(|it| merge_fragments(&mut fragments, it));
    Ok(fragments)
}
