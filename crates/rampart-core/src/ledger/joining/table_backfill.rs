//! Fetches the stripe tables before a snapshot, newest first. Each extends the stored Merkle tree.

use super::{RETRY_DELAY, Step, start_job};
use crate::Timestamp;
use crate::ledger::StoreError;
use crate::ledger::effects::Effects;
use crate::ledger::sealing::{HistoryStores, StoredTable};
use crate::ledger::sync::Sources;
use crate::protocol::DataRequest;
use rampart_types::{Digest, Position, Seal};

/// The number of tables that one job reads, and that are then requested together.
const TABLES_PER_STEP: usize = 32;

/// The seals whose tables are missing, or an error.
pub(in crate::ledger) struct TableStep(Result<Vec<Seal>, StoreError>);

#[derive(Default)]
pub(super) struct TableBackfill {
    missing_seals: Vec<Seal>,
    received_tables: Vec<StoredTable>,
    has_job: bool,
    retry_at: Timestamp,
}

fn store_tables(stores: &HistoryStores, tables: &[StoredTable]) -> Result<Vec<Seal>, StoreError> {
    tables.iter().try_for_each(|table| stores.shards.write_table(table))?;
    let (mut position, mut missing_seals) = (stores.log.get_missing_table_size(), Vec::new());
    for _ in 0..TABLES_PER_STEP {
        let Some(seal) = stores.log.find_seal(position) else { break };
        match stores.shards.read_sealed_table(&seal)? {
            Some(stored) => stores.log.prepend_table(&stored.table)?,
            None => missing_seals.push(seal),
        }
        position = seal.first_position - 1;
    }
    Ok(missing_seals)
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
        result
            .map(|seals| seals.into_iter().for_each(|it| self.request_table(it)))
            .err()
            .map(|it| it.to_string())
    }

    pub fn poll(&mut self, stores: &HistoryStores, sources: &mut Sources, effects: &mut Effects) {
        // Peers delete the table of a replaced generation.
        self.missing_seals.retain(|it| stores.log.find_seal(it.first_position) == Some(*it));
        for Seal { segment_index, generation, .. } in self.missing_seals.iter().copied() {
            sources.request_data(DataRequest::StripeTable { segment_index, generation });
        }
        let has_work = !self.received_tables.is_empty()
            || (self.missing_seals.is_empty()
                && stores.log.find_seal(stores.log.get_missing_table_size()).is_some());
        if has_work && !self.has_job && effects.check_deadline(self.retry_at) {
            let tables = std::mem::take(&mut self.received_tables);
            self.has_job = true;
            start_job(stores, effects, move |_, stores| {
                Step::Tables(TableStep(store_tables(stores, &tables)))
            });
        }
    }
}
