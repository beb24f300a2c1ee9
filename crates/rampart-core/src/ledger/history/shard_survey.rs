//! Finds out at a start, with one listing and a few reads, whether this member has lost shards (H5).

use super::{RETRY_DELAY, Scope, Step, start_job};
use crate::Timestamp;
use crate::ledger::sealing::HistoryStores;
use rampart_types::Position;
use std::io;

/// Exists in the data directory during a restoration. After a restart, the listing alone could not
/// tell the shards that are not checked yet from the others.
const MARKER_NAME: &str = "restoring-shards";

pub(in crate::ledger) struct SurveyStep(io::Result<Outcome>);

enum Outcome {
    Surveyed { store_revision: Option<u64>, is_marked: bool, has_all_shards: bool },
    Marked(bool),
}

#[derive(Default)]
pub(super) struct ShardSurvey {
    /// The revision of the shard store at the last survey.
    store_revision: Option<u64>,
    /// Whether the marker exists, once a survey has read that.
    is_marked: Option<bool>,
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
    let is_marked = stores.shards.tables.read_object(MARKER_NAME, 0..0)?.is_some();
    let store_revision = stores.shards.shards.get_revision();
    let result = store_revision.map(|_| has_shards_of_pruned_segments(stores, own_indexes));
    let has_all_shards = !matches!(result, Some(Ok(false)));
    Ok(Outcome::Surveyed { store_revision, is_marked, has_all_shards })
}

fn set_marker(stores: &HistoryStores, is_marked: bool) -> io::Result<Outcome> {
    match is_marked {
        true => stores.shards.tables.write_object(MARKER_NAME, &[])?,
        false => stores.shards.tables.remove_object(MARKER_NAME)?,
    }
    Ok(Outcome::Marked(is_marked))
}

impl ShardSurvey {
    pub fn is_pending(&self) -> bool {
        self.is_marked.is_none()
    }

    /// Returns whether shards are lost, or a restoration was unfinished at the start.
    pub fn handle_step(&mut self, SurveyStep(result): SurveyStep, now: Timestamp) -> bool {
        self.has_job = false;
        match result {
            Ok(Outcome::Surveyed { store_revision, is_marked, has_all_shards }) => {
                self.store_revision = store_revision;
                let is_first = self.is_marked.replace(is_marked).is_none();
                return !has_all_shards || (is_first && is_marked);
            }
            Ok(Outcome::Marked(is_marked)) => self.is_marked = Some(is_marked),
            Err(_) => self.retry_at = now + RETRY_DELAY,
        }
        false
    }

    /// Surveys each revision of the shard store, and keeps the marker for as long as `is_restoring`.
    pub fn poll(&mut self, scope: &mut Scope, is_restoring: bool) {
        let revision = scope.stores.shards.shards.get_revision();
        let is_survey_due = self.is_pending() || self.store_revision != revision;
        if self.has_job || !(is_survey_due || self.is_marked != Some(is_restoring)) {
            return;
        }
        let own_indexes = scope.goal.get_fragment_indexes().to_vec();
        if !own_indexes.is_empty() && scope.effects.check_deadline(self.retry_at) {
            self.has_job = true;
            start_job(scope.stores, scope.effects, move |_, stores| {
                Step::Survey(SurveyStep(match is_survey_due {
                    true => run_survey(stores, &own_indexes),
                    false => set_marker(stores, is_restoring),
                }))
            });
        }
    }
}
