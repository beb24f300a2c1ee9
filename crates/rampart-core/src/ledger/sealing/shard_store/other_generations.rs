//! Keeps a segment readable while its stored shard is not of the certified generation, as after a
//! resume that voids an order (N5).

use super::layout::derive_rows;
use super::{ShardStore, StoredTable, format_name, parse_object_name};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::fragments::VerifiedFragments;
use rampart_types::{BodyPolicy, Position, Seal, StripeRow, encode};
use std::{collections::BTreeSet, io};

#[derive(BorshSerialize, BorshDeserialize)]
struct GenerationRecord {
    stored: StoredTable,
    /// The positions of the segment's enacted orders, which are the generations that it derives from.
    order_positions: BTreeSet<Position>,
}

/// The tables of a segment's shards after generation 0, the oldest first. They are in the shard
/// store, because no peer sends the table of a void generation, and a shard is unreadable without it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct GenerationList {
    /// Always empty, so that a reader of shard headers finds no fragments in this object.
    fragment_indexes: Vec<u16>,
    records: Vec<GenerationRecord>,
}

fn format_list_name(segment_index: u64) -> String {
    format!("shard-tables-{segment_index}")
}

pub(super) fn format_replaced_table_name(segment_index: u64, generation: Position) -> String {
    format!("{}-replaced", format_name("table", segment_index, generation))
}

impl ShardStore {
    fn read_generation_list(&self, segment_index: u64) -> io::Result<GenerationList> {
        Ok(self.shards.read_value(&format_list_name(segment_index))?.unwrap_or_default())
    }

    /// Stores the table of a new shard in the shard store. It precedes the commit of that shard.
    pub fn record_generation(&self, stored: &StoredTable, policy: &BodyPolicy) -> io::Result<()> {
        self.add_record(stored.clone(), policy, stored.seal.generation)
    }

    /// Records a generation that derives from the orders of `policy` up to `last_order_position`.
    fn add_record(
        &self,
        stored: StoredTable,
        policy: &BodyPolicy,
        last_order_position: Position,
    ) -> io::Result<()> {
        let Seal { segment_index, generation, first_position, last_position, .. } = stored.seal;
        if generation == Position(0) {
            return Ok(());
        }
        // An outage of the store must not delay a new generation.
        let mut list = self.read_generation_list(segment_index).unwrap_or_default();
        list.records.retain(|record| {
            let other = record.stored.seal.generation;
            other != generation && !matches!(self.read_indexes(segment_index, other), Ok(None))
        });
        let targets = policy.enacted.iter_targets(first_position..=last_position);
        let order_positions =
            targets.map(|it| it.1).filter(|it| *it <= last_order_position).collect();
        list.records.push(GenerationRecord { stored, order_positions });
        self.shards.write_value(&format_list_name(segment_index), &list)
    }

    /// Derives and records the tables of those shards of the segment of `sealed` that are of void orders,
    /// and have no record because release 0.4.0 has written them. It lists the store.
    pub fn record_void_generations(
        &self,
        sealed: &StoredTable,
        policy: &BodyPolicy,
    ) -> io::Result<()> {
        let Seal { segment_index, first_position, last_position, .. } = sealed.seal;
        let records = self.read_generation_list(segment_index)?.records;
        let orders = policy.enacted.iter_targets(first_position..=last_position).map(|it| it.1);
        let known_generations: BTreeSet<_> =
            records.iter().map(|it| it.stored.seal.generation).chain(orders).collect();
        for name in self.shards.list_objects(&format!("shard-{segment_index}-"))? {
            if let Some((_, generation)) = parse_object_name("shard", &name)
                && generation > Position(0)
                && !known_generations.contains(&generation)
                && let Some(indexes) = self.read_indexes(segment_index, generation)?
                && let offset = encode(&indexes).len() as u64
                && let Some(bytes) = self.shards.read_object(&name, offset..u64::MAX)?
                && let Some(rows) = derive_rows(&sealed.table.rows, &indexes, &bytes)
            {
                let mut stored = sealed.clone();
                (stored.seal.generation, stored.table.rows) = (generation, rows);
                stored.seal.table_digest = stored.table.compute_digest();
                self.add_record(stored, policy, sealed.seal.generation)?;
            }
        }
        Ok(())
    }

    /// Keeps the table of a replaced generation under another name, because a resume may make that
    /// generation the certified one again. A table has only hashes and lengths.
    pub fn retire_table(&self, segment_index: u64, generation: Position) -> io::Result<()> {
        if let Some(stored) = self.read_table(segment_index, generation)? {
            let name = format_replaced_table_name(segment_index, generation);
            self.tables.write_value(&name, &stored)?;
        }
        self.tables.remove_object(&format_name("table", segment_index, generation))
    }

    /// Returns the recorded generations that do not derive from the certified `seal`, and that it has
    /// therefore replaced. After a resume they may be higher than its own.
    pub fn list_replaced_generations(&self, seal: &Seal) -> io::Result<BTreeSet<Position>> {
        let records = self.read_generation_list(seal.segment_index)?.records.into_iter();
        let is_replaced = |it: &GenerationRecord| {
            seal.generation > Position(0) && !it.order_positions.contains(&seal.generation)
        };
        Ok(records.filter(is_replaced).map(|it| it.stored.seal.generation).collect())
    }

    /// Returns the fragments of the stripe `row_index` of `sealed` from any generation in which it is
    /// the same, or `None` if they are missing or corrupt.
    pub fn read_sealed_stripe(
        &self,
        sealed: &StoredTable,
        row_index: usize,
    ) -> io::Result<Option<VerifiedFragments>> {
        self.read_stripe_after_order(sealed, row_index, None)
    }

    /// Like [`Self::read_sealed_stripe`], from the generations that derive from the order at `order_position`.
    /// If that order was sealed while the stripe was lost, the earlier ones have the same row, and the body.
    pub fn read_stripe_after_order(
        &self,
        sealed: &StoredTable,
        row_index: usize,
        order_position: Option<Position>,
    ) -> io::Result<Option<VerifiedFragments>> {
        if let Some(shard) = self.open_shard(sealed)?
            && let Some(fragments) = shard.read_stripes(row_index..row_index + 1)?.remove(0)
        {
            return Ok(Some(fragments));
        }
        self.read_other_generation(sealed, row_index, |row, order_positions| {
            *row == sealed.table.rows[row_index]
                && order_position.is_none_or(|it| order_positions.contains(&it))
        })
    }

    /// Returns the fragments of the stripe `row_index` of `sealed` from the first shard of another
    /// generation that has them, and whose row and order positions satisfy `is_selected`.
    pub fn read_other_generation(
        &self,
        sealed: &StoredTable,
        row_index: usize,
        is_selected: impl Fn(&StripeRow, &BTreeSet<Position>) -> bool,
    ) -> io::Result<Option<VerifiedFragments>> {
        let segment_index = sealed.seal.segment_index;
        let records = self.read_generation_list(segment_index)?.records.into_iter();
        let first_table = self.read_table(segment_index, Position(0))?;
        let subtree_root = sealed.table.rows[row_index].subtree_root;
        let first_record =
            first_table.map(|stored| GenerationRecord { stored, order_positions: BTreeSet::new() });
        for GenerationRecord { stored: other, order_positions } in
            first_record.into_iter().chain(records)
        {
            let row = other.table.rows.get(row_index);
            if other.seal.generation != sealed.seal.generation
                && row.is_some_and(|it| {
                    it.subtree_root == subtree_root && is_selected(it, &order_positions)
                })
                && let Some(shard) = self.open_shard(&other)?
                && let Some(fragments) = shard.read_stripes(row_index..row_index + 1)?.remove(0)
            {
                return Ok(Some(fragments));
            }
        }
        Ok(None)
    }
}
