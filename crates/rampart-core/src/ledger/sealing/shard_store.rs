//! The permanent objects of each generation of a segment: `table-SEGMENT-GENERATION` and
//! `shard-SEGMENT-GENERATION`.
//!
//! A shard is its Borsh `Vec<u16>` of fragment indexes, and then the bytes of one [`FragmentSet`]
//! for each stripe. The table gives their offsets, and verifies them. A shard with zeros for a lost
//! stripe ends with one further byte.

mod layout;
mod other_generations;
mod spares;

pub use spares::DECODING_INDEXES;
pub(in crate::ledger) use spares::count_spare_fragments;
pub(super) use spares::select_spare_indexes;

use crate::ledger::{ObjectStore, ObjectWriter};
use borsh::{BorshDeserialize, BorshSerialize};
use other_generations::format_replaced_table_name;
use rampart_types::fragments::{FragmentSet, VerifiedFragments, compute_fragment_length};
use rampart_types::{FRAGMENT_COUNT, Position, Seal, StripeRow, StripeTable, encode};
use std::{
    collections::BTreeMap, collections::BTreeSet, io, ops::Range, ops::RangeInclusive, sync::Arc,
};

const MAX_HEADER_BYTES: u64 = (size_of::<u32>() + FRAGMENT_COUNT * size_of::<u16>()) as u64;
/// The size of the reads that verify a whole shard.
const VERIFIED_BYTES_PER_READ: u64 = 4 << 20;

/// A stripe table, with the seal that this server has computed or received for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredTable {
    pub seal: Seal,
    pub table: StripeTable,
}

impl StoredTable {
    /// Returns the positions of the stripe `row_index`.
    pub fn get_stripe_positions(&self, row_index: usize) -> RangeInclusive<Position> {
        let Seal { first_position, last_position, .. } = self.seal;
        let entry_count = (last_position.0 + 1 - first_position.0) / self.table.rows.len() as u64;
        let first = first_position + row_index as u64 * entry_count;
        first..=first + (entry_count - 1)
    }
}

/// Reads and writes shards and stripe tables. A read returns `None` for what is missing or corrupt.
#[derive(Clone)]
pub struct ShardStore {
    pub shards: Arc<dyn ObjectStore>,
    /// In the data directory, because proofs and replies to peers read them.
    pub tables: Arc<dyn ObjectStore>,
}

/// Writes a shard, one stripe after the other.
pub struct ShardWriter {
    writer: Box<dyn ObjectWriter>,
    store: Arc<dyn ObjectStore>,
    name: String,
    indexes: Vec<u16>,
    /// The indexes of the stored shard when this writer started. It may drop only these.
    initial_indexes: Vec<u16>,
    /// The rows of the table, and the indexes of those that have zeros.
    lost_stripes: (Vec<StripeRow>, Vec<usize>),
    /// Those of them whose stored fragments it may drop.
    spared_row_indexes: Vec<usize>,
}

/// Reads the stripes of one stored shard.
pub struct ShardReader {
    store: Arc<dyn ObjectStore>,
    name: String,
    indexes: Vec<u16>,
    /// Each stripe's row, and the offsets of its fragments.
    stripes: Vec<(StripeRow, Range<u64>)>,
}

/// Returns the segment index and the generation in the name of an object of `kind`.
fn parse_object_name(kind: &str, name: &str) -> Option<(u64, Position)> {
    let (index, generation) = name.strip_prefix(kind)?.strip_prefix('-')?.split_once('-')?;
    Some((index.parse().ok()?, Position(generation.parse().ok()?)))
}

fn format_name(kind: &str, segment_index: u64, generation: Position) -> String {
    format!("{kind}-{segment_index}-{generation}")
}

/// Returns `None` unless `set` belongs to the stripe of `row`.
fn check_stripe(set: FragmentSet, row: &StripeRow) -> Option<()> {
    set.is_valid(row.byte_count as usize, &row.fragment_root).then_some(())
}

/// Returns the length of the fragments `indexes` of the stripe of `row`, with their proof.
fn compute_stripe_length(indexes: &[u16], proof_length: usize, row: &StripeRow) -> usize {
    indexes.len() * compute_fragment_length(row.byte_count as usize) + proof_length
}

fn read_header(store: &dyn ObjectStore, name: &str) -> io::Result<Option<Vec<u16>>> {
    let header = store.read_object(name, 0..MAX_HEADER_BYTES)?.unwrap_or_default();
    let indexes = Vec::<u16>::deserialize(&mut &header[..]).ok();
    Ok(indexes.filter(|it| !it.is_empty() && FragmentSet::compute_proof_length(it).is_some()))
}

/// Returns the generations of the objects of `kind` in `store`, by segment index.
fn list_generations(
    store: &dyn ObjectStore,
    kind: &str,
) -> io::Result<BTreeMap<u64, BTreeSet<Position>>> {
    let (prefix, mut generations) = (format!("{kind}-"), BTreeMap::<_, BTreeSet<_>>::new());
    let parse_name = |name: &String| parse_object_name(kind, name);
    for (index, generation) in store.list_objects(&prefix)?.iter().filter_map(parse_name) {
        generations.entry(index).or_default().insert(generation);
    }
    Ok(generations)
}

impl ShardStore {
    /// Returns the fragment indexes of the shard `name` in `store`. Nothing has verified them.
    pub fn read_header(store: &dyn ObjectStore, name: &str) -> io::Result<Option<Vec<u16>>> {
        read_header(store, name)
    }

    /// Returns the segment index in the name of a shard.
    pub fn parse_segment_index(name: &str) -> Option<u64> {
        parse_object_name("shard", name).map(|it| it.0)
    }

    /// Returns the generations of the stored tables, by segment index.
    pub fn list_table_generations(&self) -> io::Result<BTreeMap<u64, BTreeSet<Position>>> {
        list_generations(&*self.tables, "table")
    }

    /// Returns the generations of the stored shards, by segment index.
    pub fn list_shard_generations(&self) -> io::Result<BTreeMap<u64, BTreeSet<Position>>> {
        list_generations(&*self.shards, "shard")
    }

    pub fn remove_shard(&self, segment_index: u64, generation: Position) -> io::Result<()> {
        self.shards.remove_object(&format_name("shard", segment_index, generation))
    }

    /// Returns a table. Compare its seal with the certified one, because a resume may have voided it.
    pub fn read_table(
        &self,
        segment_index: u64,
        generation: Position,
    ) -> io::Result<Option<StoredTable>> {
        let stored = self.tables.read_value::<StoredTable>(&format_name(
            "table",
            segment_index,
            generation,
        ))?;
        Ok(stored.filter(|it| {
            (it.seal.segment_index, it.seal.generation) == (segment_index, generation)
        }))
    }

    /// Returns the table of a certified `seal`.
    pub fn read_sealed_table(&self, seal: &Seal) -> io::Result<Option<StoredTable>> {
        self.find_table((seal.segment_index, seal.generation), |it| it == seal)
    }

    /// Returns the table, or else the retired table, of a generation if its seal satisfies `is_certified`.
    pub fn find_table(
        &self,
        (segment_index, generation): (u64, Position),
        is_certified: impl Fn(&Seal) -> bool,
    ) -> io::Result<Option<StoredTable>> {
        let is_sealed = |it: &StoredTable| is_certified(&it.seal);
        match self.read_table(segment_index, generation)?.filter(is_sealed) {
            Some(stored) => Ok(Some(stored)),
            None => {
                let name = format_replaced_table_name(segment_index, generation);
                Ok(self.tables.read_value(&name)?.filter(is_sealed))
            }
        }
    }

    /// Reads the shard of `stored` from the device, and returns whether it is correct and has `indexes`.
    pub fn has_intact_shard(&self, stored: &StoredTable, indexes: &[u16]) -> io::Result<bool> {
        let has_indexes =
            |shard: &ShardReader| indexes.iter().all(|it| shard.indexes.binary_search(it).is_ok());
        self.open_shard(stored)?.filter(has_indexes).map_or(Ok(false), |shard| shard.verify_shard())
    }

    /// Returns whether the shard `name` in `other` has a stripe that its copy `copy_name` in this store lacks.
    pub fn lacks_stripe_of(
        &self,
        copy_name: &str,
        (other, name): (Arc<dyn ObjectStore>, &str),
    ) -> io::Result<bool> {
        let stored = parse_object_name("shard", name).map(|it| self.find_table(it, |_| true));
        let Some(StoredTable { table, .. }) = stored.transpose()?.flatten() else {
            return Ok(false);
        };
        let copy = ShardReader::open(self.shards.clone(), copy_name.to_owned(), &table.rows)?;
        let Some(copy) = copy else { return Ok(false) };
        if copy.verify_last_stripe()? {
            return Ok(false);
        }
        let Some(other) = ShardReader::open(other, name.to_owned(), &table.rows)? else {
            return Ok(false);
        };
        for row_index in 0..table.rows.len() {
            if !copy.has_stripe(row_index)? && other.has_stripe(row_index)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Starts a shard with `indexes`, and with those of the stored one, to which this server may have attested.
    pub fn extend_shard(
        &self,
        segment_index: u64,
        generation: Position,
        indexes: &[u16],
    ) -> io::Result<ShardWriter> {
        self.create_shard(segment_index, generation, |stored_indexes| {
            Vec::from_iter(BTreeSet::from_iter(stored_indexes.iter().chain(indexes).copied()))
        })
    }

    /// Durably stores a table, which must have the digest in its seal.
    pub fn write_table(&self, stored: &StoredTable) -> io::Result<()> {
        self.tables.write_value(
            &format_name("table", stored.seal.segment_index, stored.seal.generation),
            stored,
        )
    }

    /// Returns the fragment indexes of a stored shard. Nothing has verified them.
    pub fn read_indexes(
        &self,
        segment_index: u64,
        generation: Position,
    ) -> io::Result<Option<Vec<u16>>> {
        read_header(&*self.shards, &format_name("shard", segment_index, generation))
    }

    /// Opens the shard of `stored`.
    pub fn open_shard(&self, stored: &StoredTable) -> io::Result<Option<ShardReader>> {
        let name = format_name("shard", stored.seal.segment_index, stored.seal.generation);
        ShardReader::open(self.shards.clone(), name, &stored.table.rows)
    }

    /// Starts a shard with the ascending indexes that `select_indexes` returns for the stored ones.
    /// It replaces the stored shard, so they must include all that are still retained.
    pub fn create_shard(
        &self,
        segment_index: u64,
        generation: Position,
        select_indexes: impl FnOnce(&[u16]) -> Vec<u16>,
    ) -> io::Result<ShardWriter> {
        let (store, name) = (self.shards.clone(), format_name("shard", segment_index, generation));
        let initial_indexes = read_header(&*store, &name)?.unwrap_or_default();
        let (indexes, mut writer) = (select_indexes(&initial_indexes), store.create_object(&name)?);
        writer.append_bytes(&encode(&indexes))?;
        Ok(ShardWriter {
            writer,
            store,
            name,
            indexes,
            initial_indexes,
            lost_stripes: Default::default(),
            spared_row_indexes: Vec::new(),
        })
    }
}

impl ShardWriter {
    pub fn get_indexes(&self) -> &[u16] {
        &self.indexes
    }

    /// Appends the fragments of the next stripe, which must have the shard's indexes.
    pub fn append_stripe(&mut self, fragments: &FragmentSet) -> io::Result<()> {
        assert_eq!(fragments.get_indexes(), self.indexes, "the fragments belong to another shard");
        self.writer.append_bytes(fragments.as_bytes())
    }

    /// Appends zeros for the next stripe, which is `row_index` of `table`, so that the shard can keep the other stripes.
    pub fn append_lost_stripe(&mut self, table: &StripeTable, row_index: usize) -> io::Result<()> {
        let row = &table.rows[row_index];
        let proof_length =
            FragmentSet::compute_proof_length(&self.indexes).expect("the indexes are valid");
        self.lost_stripes.0.clone_from(&table.rows);
        self.lost_stripes.1.push(row_index);
        self.writer.append_bytes(&vec![0; compute_stripe_length(&self.indexes, proof_length, row)])
    }

    /// Like [`Self::append_lost_stripe`], for a stripe that a stored spare replaces.
    pub fn append_spared_stripe(
        &mut self,
        table: &StripeTable,
        row_index: usize,
    ) -> io::Result<()> {
        self.spared_row_indexes.push(row_index);
        self.append_lost_stripe(table, row_index)
    }

    /// Makes the shard durable and visible. Fails with [`io::ErrorKind::AlreadyExists`] if that would
    /// drop an index that another writer has added meanwhile, because this server may have attested to it,
    /// or replace stored fragments by the zeros of a lost stripe.
    pub fn commit_shard(self) -> io::Result<()> {
        let Self { mut writer, store, name, indexes, initial_indexes, .. } = self;
        let (rows, mut lost_row_indexes) = self.lost_stripes;
        if !lost_row_indexes.is_empty() {
            writer.append_bytes(&[0])?;
        }
        lost_row_indexes.retain(|it| !self.spared_row_indexes.contains(it));
        let is_known = |index: &u16| {
            indexes.binary_search(index).is_ok() || initial_indexes.binary_search(index).is_ok()
        };
        store.run_locked(Box::new(|| {
            let Some(stored) = ShardReader::open(store.clone(), name.clone(), &rows)? else {
                return writer.commit_object();
            };
            for row_index in lost_row_indexes {
                if stored.has_stripe(row_index)? {
                    let message = format!("another writer has added stripe {row_index} to {name}");
                    return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
                }
            }
            match stored.indexes.iter().find(|it| !is_known(it)) {
                Some(index) => Err(io::Error::new(
                    io::ErrorKind::AlreadyExists,
                    format!("another writer has added fragment index {index} to {name}"),
                )),
                None => writer.commit_object(),
            }
        }))
    }
}

impl ShardReader {
    fn open(
        store: Arc<dyn ObjectStore>,
        name: String,
        rows: &[StripeRow],
    ) -> io::Result<Option<Self>> {
        let Some(indexes) = read_header(&*store, &name)? else { return Ok(None) };
        let proof_length =
            FragmentSet::compute_proof_length(&indexes).expect("the indexes are valid");
        let mut offset = encode(&indexes).len() as u64;
        let locate_stripe = |row: &StripeRow| {
            let start = offset;
            offset += compute_stripe_length(&indexes, proof_length, row) as u64;
            (*row, start..offset)
        };
        let stripes = rows.iter().map(locate_stripe).collect();
        Ok(Some(Self { store, name, indexes, stripes }))
    }

    pub fn get_indexes(&self) -> &[u16] {
        &self.indexes
    }

    /// Returns the fragments of the consecutive stripes `row_indexes` of the table, with one read.
    pub fn read_stripes(
        &self,
        row_indexes: Range<usize>,
    ) -> io::Result<Vec<Option<VerifiedFragments>>> {
        self.map_stripes(row_indexes, |set, row| {
            set.verify(row.byte_count as usize, &row.fragment_root)
        })
    }

    /// Like [`Self::read_stripes`], but returns the results of `verify_stripe`.
    fn map_stripes<T>(
        &self,
        row_indexes: Range<usize>,
        verify_stripe: impl Fn(FragmentSet, &StripeRow) -> Option<T>,
    ) -> io::Result<Vec<Option<T>>> {
        let stripes = &self.stripes[row_indexes];
        let Some((first, last)) = stripes.first().zip(stripes.last()) else {
            return Ok(Vec::new());
        };
        let base = first.1.start;
        let bytes = self.store.read_object(&self.name, base..last.1.end)?.unwrap_or_default();
        let map_stripe = |(row, offsets): &(StripeRow, Range<u64>)| {
            let bytes =
                bytes.get((offsets.start - base) as usize..(offsets.end - base) as usize)?;
            verify_stripe(FragmentSet::from_parts(self.indexes.clone(), bytes.to_vec()), row)
        };
        Ok(stripes.iter().map(map_stripe).collect())
    }

    fn has_stripe(&self, row_index: usize) -> io::Result<bool> {
        Ok(self.read_stripes(row_index..row_index + 1)?[0].is_some())
    }

    /// Returns whether the shard ends with the correct fragments of its last stripe. One read thus
    /// exposes a shard that is truncated, has a lost stripe, or encodes a branch that a resume has voided.
    pub fn verify_last_stripe(&self) -> io::Result<bool> {
        let Some((row, offsets)) = self.stripes.last() else { return Ok(false) };
        let bytes = self.store.read_object(&self.name, offsets.start..offsets.end + 1)?;
        let bytes = bytes.filter(|it| it.len() as u64 == offsets.end - offsets.start);
        let set = bytes.map(|it| FragmentSet::from_parts(self.indexes.clone(), it));
        Ok(set.and_then(|it| check_stripe(it, row)).is_some())
    }

    /// Reads the whole shard from the device, and returns whether every fragment is correct.
    pub fn verify_shard(&self) -> io::Result<bool> {
        let mut start = 0;
        while let Some((_, offsets)) = self.stripes.get(start) {
            let end = self
                .stripes
                .partition_point(|(_, it)| it.start < offsets.start + VERIFIED_BYTES_PER_READ);
            if self.map_stripes(start..end, check_stripe)?.contains(&None) {
                return Ok(false);
            }
            start = end;
        }
        Ok(true)
    }
}
