//! Finds out at a start, with one listing and a few reads, whether this member has lost shards (H5).

use super::{RETRY_DELAY, Scope, Step, start_job};
use crate::Timestamp;
use crate::ledger::sealing::HistoryStores;
use rampart_types::Position;
use std::io;

pub(in crate::ledger) struct SurveyStep {
    store_revision: u64,
    has_all_shards: io::Result<bool>,
}

#[derive(Default)]
pub(super) struct ShardSurvey {
    /// The revision of the shard store that was surveyed last.
    store_revision: Option<u64>,
    /// Whether a survey has ended, or has been impossible.
    has_result: bool,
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

impl ShardSurvey {
    pub fn is_pending(&self) -> bool {
        !self.has_result
    }

    /// Returns whether shards are lost.
    pub fn handle_step(&mut self, step: SurveyStep, now: Timestamp) -> bool {
        (self.has_job, self.has_result) = (false, true);
        match step.has_all_shards {
            Ok(_) => self.store_revision = Some(step.store_revision),
            Err(_) => self.retry_at = now + RETRY_DELAY,
        }
        step.has_all_shards.is_ok_and(|it| !it)
    }

    /// Surveys each revision of the shard store. An outage of that store is no loss.
    pub fn poll(&mut self, scope: &mut Scope) {
        let (own_indexes, revision) =
            (scope.goal.get_fragment_indexes(), scope.stores.shards.shards.get_revision());
        if own_indexes.is_empty() || self.has_job {
            return;
        }
        let is_pruned = scope.stores.log.get_first_position() > Position(1);
        let Some(store_revision) = revision.filter(|_| is_pruned) else {
            (self.store_revision, self.has_result) = (revision, true);
            return;
        };
        if self.store_revision != revision && scope.effects.check_deadline(self.retry_at) {
            let own_indexes = own_indexes.to_vec();
            self.has_job = true;
            start_job(scope.stores, scope.effects, move |_, stores| {
                let has_all_shards = has_shards_of_pruned_segments(stores, &own_indexes);
                Step::Survey(SurveyStep { store_revision, has_all_shards })
            });
        }
    }
}
