//! Computes the table and the shard of a segment's new generation from those of an earlier one (E5).

use super::canonical::encode_entry_or_omit_body;
use super::worker::{SealingError, check_table_difference};
use super::{HistoryStores, ShardReader, ShardWriter, StoredTable};
use rampart_types::fragments::encode_stripe;
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{BodyPolicy, Entry, Position, StripeRow};
use std::{collections::BTreeSet, io, ops::RangeInclusive};

/// The size of the stripes whose fragments one step copies.
const MAX_COPIED_BYTES: u64 = 8 << 20;

/// One segment's new generation, stripe by stripe.
pub(super) struct GenerationBuilder {
    /// The rows before `row_index` are new. The others are those of the base generation.
    stored: StoredTable,
    row_index: usize,
    stripe_entry_count: u64,
    base_generation: Position,
    /// `None` unless it has all indexes of `shard`, and after it has proven damaged at `row_index`.
    base_shard: Option<ShardReader>,
    is_row_damaged: bool,
    shard: ShardWriter,
    /// Its latest order for the segment is the new generation.
    policy: BodyPolicy,
}

impl GenerationBuilder {
    /// Starts the generation that `policy` gives the segment of `base`, with the fragments of `indexes`.
    /// Unless `may_copy`, it encodes every stripe from its entries.
    pub fn new(
        stores: &HistoryStores,
        (mut base, may_copy): (StoredTable, bool),
        policy: BodyPolicy,
        indexes: &[u16],
    ) -> Result<Self, SealingError> {
        let (seal, base_shard) = (base.seal, stores.shards.open_shard(&base)?);
        base.seal.generation = policy.find_generation(seal.first_position..=seal.last_position);
        let shard =
            stores.shards.extend_shard(seal.segment_index, base.seal.generation, indexes)?;
        let has_indexes = |base: &ShardReader| {
            shard.get_indexes().iter().all(|it| base.get_indexes().binary_search(it).is_ok())
        };
        Ok(Self {
            stripe_entry_count: (seal.last_position.0 + 1 - seal.first_position.0)
                / base.table.rows.len() as u64,
            stored: base,
            row_index: 0,
            base_generation: seal.generation,
            base_shard: base_shard.filter(|it| may_copy && has_indexes(it)),
            is_row_damaged: false,
            shard,
            policy,
        })
    }

    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.stored.seal.first_position..=self.stored.seal.last_position
    }

    pub fn get_generation(&self) -> Position {
        self.stored.seal.generation
    }

    fn get_stripe(&self, row_index: usize) -> RangeInclusive<Position> {
        let first = self.stored.seal.first_position + row_index as u64 * self.stripe_entry_count;
        first..=first + (self.stripe_entry_count - 1)
    }

    fn can_copy_row(&self, row_index: usize) -> bool {
        self.base_shard.is_some()
            && !self.is_row_damaged
            && self.stored.table.rows.get(row_index).is_some_and(StripeRow::is_encoded)
            && self.policy.find_generation(self.get_stripe(row_index)) <= self.base_generation
    }

    pub fn is_complete(&self) -> bool {
        self.row_index == self.stored.table.rows.len()
    }

    /// Returns the positions of the next stripe, if it must be encoded from its entries.
    pub fn get_required_stripe(&self) -> Option<RangeInclusive<Position>> {
        (!self.is_complete() && !self.can_copy_row(self.row_index))
            .then(|| self.get_stripe(self.row_index))
    }

    /// Returns the stubs among `entries` whose bodies the new generation has.
    pub fn list_blocking_stubs(&self, entries: &[Entry]) -> Vec<Entry> {
        entries.iter().filter(|entry| self.policy.is_withheld(entry)).cloned().collect()
    }

    /// Returns whether the base generation has omitted a body of the next stripe's `entries` (E6).
    pub fn has_omitted_body(&self, entries: &[Entry]) -> bool {
        let count_bytes =
            |entry: &Entry| match self.policy.drops_body_in_generation(entry, self.base_generation)
            {
                true => entry.to_stub().get_encoded_length() as u64,
                false => entry.count_segment_bytes(),
            };
        let row = self.stored.table.rows[self.row_index];
        row.is_encoded()
            && entries.iter().map(count_bytes).sum::<u64>() != u64::from(row.byte_count)
    }

    /// Copies the verified fragments of the next unchanged stripes.
    pub fn copy_stripes(&mut self) -> Result<(), SealingError> {
        let (mut end, mut byte_count) = (self.row_index, 0);
        while byte_count < MAX_COPIED_BYTES && self.can_copy_row(end) {
            byte_count += u64::from(self.stored.table.rows[end].byte_count);
            end += 1;
        }
        let Some(base_shard) = &self.base_shard else { return Ok(()) };
        for fragments in base_shard.read_stripes(self.row_index..end)? {
            let Some(fragments) = fragments else {
                self.is_row_damaged = true;
                break;
            };
            let indexes = self.shard.get_indexes();
            let fragments = fragments.select_fragments(|it| indexes.binary_search(&it).is_ok());
            self.shard.append_stripe(&fragments)?;
            self.row_index += 1;
        }
        Ok(())
    }

    /// Encodes the `entries` of [`Self::get_required_stripe`], with stubs at `omitted_positions`.
    ///
    /// If `sealed`, the certified table of this generation, has kept the base's row in place of the
    /// new one, the stripe was lost at that seal. It is then skipped, and its index is returned.
    pub fn encode_stripe(
        &mut self,
        entries: &[Entry],
        omitted_positions: &BTreeSet<Position>,
        sealed: Option<&StoredTable>,
    ) -> Result<Option<usize>, SealingError> {
        let (row, mut frontier) =
            (&mut self.stored.table.rows[self.row_index], MerkleFrontier::default());
        frontier.extend(&Entry::compute_leaf_hashes(entries));
        if frontier.compute_root() != row.subtree_root {
            return Err(SealingError::WrongRoot(self.stored.seal.segment_index));
        }
        let mut stripe = Vec::new();
        entries.iter().try_for_each(|it| {
            encode_entry_or_omit_body(it, (&self.policy, omitted_positions), &mut stripe)
        })?;
        let (fragment_root, fragments) = encode_stripe(&stripe, self.shard.get_indexes());
        if let Some(sealed) = sealed.filter(|it| it.table.rows[self.row_index] == *row)
            && fragment_root != row.fragment_root
        {
            return self.skip_stripe(sealed).map(Some);
        }
        (row.fragment_root, row.byte_count) = (fragment_root, stripe.len() as u32);
        self.shard.append_stripe(&fragments)?;
        (self.row_index, self.is_row_damaged) = (self.row_index + 1, false);
        Ok(None)
    }

    /// Leaves out the stripe of [`Self::get_required_stripe`], and returns the index of its row. That
    /// row comes from `sealed`, the table of the segment's latest seal.
    pub fn skip_stripe(&mut self, sealed: &StoredTable) -> Result<usize, SealingError> {
        let position = self.get_stripe(self.row_index).start().0;
        tracing::warn!(
            position,
            "no source has this stripe; the new generation of the shard lacks it"
        );
        self.stored.table.rows[self.row_index] = sealed.table.rows[self.row_index];
        self.shard.append_lost_stripe(&sealed.table, self.row_index)?;
        (self.row_index, self.is_row_damaged) = (self.row_index + 1, false);
        Ok(self.row_index - 1)
    }

    /// Durably stores the shard, and then the table, unless a quorum has sealed another table.
    pub fn store_generation(mut self, stores: &HistoryStores) -> Result<(), SealingError> {
        self.stored.seal.table_digest = self.stored.table.compute_digest();
        let seal = self.stored.seal;
        let certified = stores.log.find_seal(seal.first_position);
        if let Some(certified) =
            certified.filter(|it| it.generation == seal.generation && *it != seal)
        {
            return check_table_difference(&seal, &certified);
        }
        stores.shards.record_generation(&self.stored, &self.policy)?;
        self.shard.commit_shard()?;
        Ok(stores.shards.write_table(&self.stored)?)
    }
}

/// Like [`super::ShardStore::has_intact_shard`], but ignores the stripes of `skipped_row_indexes`.
pub(in crate::ledger) fn has_other_stripes(
    stores: &HistoryStores,
    stored: &StoredTable,
    indexes: &[u16],
    skipped_row_indexes: &[usize],
) -> io::Result<bool> {
    if skipped_row_indexes.is_empty() {
        return stores.shards.has_intact_shard(stored, indexes);
    }
    let Some(shard) = stores.shards.open_shard(stored)? else { return Ok(false) };
    for row_index in (0..stored.table.rows.len()).filter(|it| !skipped_row_indexes.contains(it)) {
        if shard.read_stripes(row_index..row_index + 1)?[0].is_none() {
            return Ok(false);
        }
    }
    Ok(indexes.iter().all(|it| shard.get_indexes().binary_search(it).is_ok()))
}
