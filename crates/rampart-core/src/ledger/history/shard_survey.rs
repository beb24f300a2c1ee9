//! Finds out at a start, with one listing and a few reads, whether this member has lost shards (H5).

use super::{RETRY_DELAY, Scope, Step, start_job};
use crate::Timestamp;
use crate::ledger::sealing::HistoryStores;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::Position;
use std::{collections::BTreeSet, io};

/// Holds the [`RepairRecord`] in the data directory, unless that is empty.
const MARKER_NAME: &str = "restoring-shards";

/// What the repair must know after a restart, and neither the listing nor a shard's last stripe shows.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct RepairRecord {
    /// Set from a loss of shards until a pass has found or rebuilt all that the members can decode.
    pub is_restoring: bool,
    /// The positions after which the log started when the restoration did, and at later installations.
    pub installed_sizes: BTreeSet<Position>,
    /// The first positions of the segments whose shards have failed a full read, until they are rebuilt.
    pub damaged_positions: BTreeSet<Position>,
}

pub(in crate::ledger) struct SurveyStep(io::Result<Outcome>);

enum Outcome {
    Surveyed { store_revision: Option<u64>, record: RepairRecord, has_all_shards: bool },
    Stored(RepairRecord),
}

#[derive(Default)]
pub(super) struct ShardSurvey {
    /// The revision of the shard store at the last survey.
    store_revision: Option<u64>,
    /// The contents of the marker, once a survey has read them.
    stored_record: Option<RepairRecord>,
    has_job: bool,
    retry_at: Timestamp,
}

/// Returns whether each segment before the stored entries has a shard, and the newest of those has
/// one of `own_indexes`. A copy of another member's data directory has that member's indexes.
fn has_shards_of_pruned_segments(stores: &HistoryStores, own_indexes: &[u16]) -> io::Result<bool> {
    let pruned_size = stores.log.get_first_position() - 1;
    if pruned_size == Position(0) {
        return Ok(true);
    }
    let generations = stores.shards.list_shard_generations()?;
    // The recorded seals may still be empty, so the tables give the positions.
    let find_seal = |index: u64| {
        let generations = generations[&index].iter().rev();
        let mut tables = generations.map(|generation| stores.shards.read_table(index, *generation));
        tables.find_map(|it| Some(it.ok()??.seal))
    };
    let indexes = Vec::from_iter((0..).take_while(|index| generations.contains_key(index)));
    let is_pruned =
        |index: &u64| find_seal(*index).is_some_and(|it| it.last_position <= pruned_size);
    let seal = indexes[..indexes.partition_point(is_pruned)].last().and_then(|it| find_seal(*it));
    let Some(seal) = seal.filter(|it| it.last_position == pruned_size) else { return Ok(false) };
    let stored_indexes = stores.shards.read_indexes(seal.segment_index, seal.generation)?;
    Ok(stored_indexes.into_iter().flatten().any(|it| own_indexes.binary_search(&it).is_ok()))
}

/// An outage of the shard store is no loss. Its end changes the revision, so the survey is repeated.
fn run_survey(stores: &HistoryStores, own_indexes: &[u16]) -> io::Result<Outcome> {
    // A damaged marker starts a restoration.
    let is_restoring = stores.shards.tables.read_object(MARKER_NAME, 0..0)?.is_some();
    let record = (stores.shards.tables.read_value(MARKER_NAME)?)
        .unwrap_or(RepairRecord { is_restoring, ..RepairRecord::default() });
    let store_revision = stores.shards.shards.get_revision();
    let result = store_revision.map(|_| has_shards_of_pruned_segments(stores, own_indexes));
    let has_all_shards = !matches!(result, Some(Ok(false)));
    Ok(Outcome::Surveyed { store_revision, record, has_all_shards })
}

fn store_record(stores: &HistoryStores, record: RepairRecord) -> io::Result<Outcome> {
    match record == RepairRecord::default() {
        true => stores.shards.tables.remove_object(MARKER_NAME)?,
        false => stores.shards.tables.write_value(MARKER_NAME, &record)?,
    }
    Ok(Outcome::Stored(record))
}

impl ShardSurvey {
    pub fn is_pending(&self) -> bool {
        self.stored_record.is_none()
    }

    /// Returns what the repair must add to its record: lost shards, and the work that a restart has interrupted.
    pub fn handle_step(&mut self, SurveyStep(result): SurveyStep, now: Timestamp) -> RepairRecord {
        self.has_job = false;
        match result {
            Ok(Outcome::Surveyed { store_revision, record, has_all_shards }) => {
                self.store_revision = store_revision;
                let is_first = self.stored_record.replace(record.clone()).is_none();
                let mut record = if is_first { record } else { RepairRecord::default() };
                record.is_restoring |= !has_all_shards;
                return record;
            }
            Ok(Outcome::Stored(record)) => self.stored_record = Some(record),
            Err(_) => self.retry_at = now + RETRY_DELAY,
        }
        RepairRecord::default()
    }

    /// Surveys each revision of the shard store, and stores each change of the repair's `record`.
    pub fn poll(&mut self, scope: &mut Scope, record: &RepairRecord) {
        let revision = scope.stores.shards.shards.get_revision();
        let is_survey_due = self.is_pending() || self.store_revision != revision;
        if self.has_job || !(is_survey_due || self.stored_record.as_ref() != Some(record)) {
            return;
        }
        let own_indexes = scope.goal.get_fragment_indexes().to_vec();
        if !own_indexes.is_empty() && scope.effects.check_deadline(self.retry_at) {
            self.has_job = true;
            let record = record.clone();
            start_job(scope.stores, scope.effects, move |_, stores| {
                Step::Survey(SurveyStep(match is_survey_due {
                    true => run_survey(stores, &own_indexes),
                    false => store_record(stores, record),
                }))
            });
        }
    }
}
