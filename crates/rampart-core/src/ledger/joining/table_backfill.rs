//! Fetches the stripe tables before a snapshot, newest first. Each extends the stored Merkle tree.
//! The same pass then reads the table of each recorded seal once, and replaces it if it is damaged.

use super::{RETRY_DELAY, Step, start_job};
use crate::Timestamp;
use crate::ledger::StoreError;
use crate::ledger::effects::Effects;
use crate::ledger::sealing::{HistoryStores, StoredTable};
use crate::ledger::sync::Sources;
use crate::protocol::{DataRequest, PositionRange};
use rampart_types::{Digest, Position, Seal};

/// The number of tables that one job reads, and that are then requested together.
const TABLES_PER_STEP: usize = 32;

/// The seals whose tables are missing and the positions that are not checked yet, or an error.
pub(in crate::ledger) struct TableStep(Result<(Vec<Seal>, PositionRange), StoreError>);

#[derive(Default)]
pub(super) struct TableBackfill {
    missing_seals: Vec<Seal>,
    received_tables: Vec<StoredTable>,
    /// The positions whose tables are yet to be checked.
    unchecked_range: PositionRange,
    /// The number of new generations whose tables have been checked. A mirror computes none of them.
    replaced_seal_count: usize,
    has_job: bool,
    retry_at: Timestamp,
}

/// Returns the positions of the next tables to read. Those that extend the tree come first.
fn select_range(stores: &HistoryStores, unchecked_range: PositionRange) -> PositionRange {
    match stores.log.get_missing_table_size() {
        Position(0) => unchecked_range,
        last => PositionRange { first: Position(1), last },
    }
}

fn find_last_seal(stores: &HistoryStores, range: PositionRange) -> Option<Seal> {
    stores.log.find_seal(range.last).filter(|_| range.get_entry_count() > 0)
}

fn store_tables(
    stores: &HistoryStores,
    tables: &[StoredTable],
    mut unchecked_range: PositionRange,
) -> Result<(Vec<Seal>, PositionRange), StoreError> {
    tables.iter().try_for_each(|table| stores.shards.write_table(table))?;
    let (mut range, mut missing_seals) = (select_range(stores, unchecked_range), Vec::new());
    let is_check = range == unchecked_range;
    for _ in 0..TABLES_PER_STEP {
        let Some(seal) = find_last_seal(stores, range) else { break };
        match stores.shards.read_sealed_table(&seal)? {
            Some(stored) => stores.log.prepend_table(&stored.table)?,
            None => missing_seals.push(seal),
        }
        range.last = seal.first_position - 1;
    }
    if is_check {
        unchecked_range = range;
    }
    Ok((missing_seals, unchecked_range))
}

impl TableBackfill {
    /// Fetches the table of `seal`, which a read has found damaged.
    pub fn request_table(&mut self, seal: Seal) {
        if !self.missing_seals.contains(&seal)
            && self.received_tables.iter().all(|it| it.seal != seal)
        {
            self.missing_seals.push(seal);
        }
    }

    pub fn handle_table(&mut self, key: (u64, Position), bytes: &[u8]) -> Result<(), &'static str> {
        let index =
            self.missing_seals.iter().position(|it| (it.segment_index, it.generation) == key);
        let Some(index) = index else { return Ok(()) };
        let is_sealed = Digest::compute_blake3(bytes) == self.missing_seals[index].table_digest;
        let table = is_sealed.then(|| borsh::from_slice(bytes).ok()).flatten();
        let table = table.ok_or("stripe table does not have the sealed hash")?;
        self.received_tables
            .push(StoredTable { seal: self.missing_seals.swap_remove(index), table });
        Ok(())
    }

    pub fn handle_step(&mut self, TableStep(result): TableStep, now: Timestamp) -> Option<String> {
        self.has_job = false;
        self.retry_at = if result.is_ok() { now } else { now + RETRY_DELAY };
        match result {
            Ok((missing_seals, unchecked_range)) => {
                missing_seals.into_iter().for_each(|it| self.request_table(it));
                self.unchecked_range = unchecked_range;
                None
            }
            Err(error) => Some(error.to_string()),
        }
    }

    pub fn poll(&mut self, stores: &HistoryStores, sources: &mut Sources, effects: &mut Effects) {
        // Peers delete the table of a replaced generation.
        self.missing_seals.retain(|it| stores.log.find_seal(it.first_position) == Some(*it));
        for Seal { segment_index, generation, .. } in self.missing_seals.iter().copied() {
            sources.request_data(DataRequest::StripeTable { segment_index, generation });
        }
        if !self.has_job && find_last_seal(stores, self.unchecked_range).is_none() {
            let seals = stores.log.list_replaced_seals(self.replaced_seal_count);
            self.replaced_seal_count += usize::from(!seals.is_empty());
            self.unchecked_range = match seals.first() {
                Some(seal) => (seal.first_position..=seal.last_position).into(),
                None => stores.log.take_unchecked_table_positions().into(),
            };
        }
        let unchecked_range = self.unchecked_range;
        let next_seal = find_last_seal(stores, select_range(stores, unchecked_range));
        let has_work = !self.received_tables.is_empty()
            || (self.missing_seals.is_empty() && next_seal.is_some());
        if has_work && !self.has_job && effects.check_deadline(self.retry_at) {
            let tables = std::mem::take(&mut self.received_tables);
            self.has_job = true;
            start_job(stores, effects, move |_, stores| {
                Step::Tables(TableStep(store_tables(stores, &tables, unchecked_range)))
            });
        }
    }
}
