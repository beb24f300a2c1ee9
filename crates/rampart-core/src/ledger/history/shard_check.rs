//! Compares what this disk stores with what the assignments require (H7). All of this runs in jobs.

use super::shard_reports::has_only_upgraded_members;
use super::shard_survey::RepairRecord;
use super::stripe::StripeDescriptor;
use crate::Context;
use crate::ledger::StoreError;
use crate::ledger::sealing::{
    Goal, HistoryStores, MAX_UNSEALED_COUNT, StoredTable, has_other_stripes,
};
use rampart_types::{BodyPolicy, Entry, FRAGMENT_COUNT, Position, Record, Seal};
use std::{collections::BTreeSet, io};

/// One step ends after this many segments, or after the one that reaches this many entry bytes.
const MAX_SEGMENTS_PER_STEP: usize = 16;
const MAX_STEP_BYTES: usize = 4 << 20;

/// The fragment indexes that each shard must and may have. A change starts a new pass.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ShardTarget {
    pub required_indexes: Vec<u16>,
    /// The indexes of each assignment from the latest complete one on.
    pub assigned_indexes: Vec<Vec<u16>>,
    /// The indexes of all assignments from the latest complete one on, or `None` to keep all.
    pub retained_indexes: Option<BTreeSet<u16>>,
    /// The record that this member has yet to submit. Until then a pass reads everything back.
    pub holding_record: Option<Record>,
}

impl ShardTarget {
    /// Unless `is_newest`, the configuration of `goal` may be outdated, and no index is dropped.
    pub fn new(goal: &Goal, is_newest: bool) -> Self {
        let state = &goal.control_state;
        let find_member = |it: &rampart_types::Configuration| it.find_member(&goal.member_id?);
        let Some(member) = find_member(state.get_configuration()) else { return Self::default() };
        let assigned_indexes: Vec<_> = state
            .iter_retained_configurations()
            .filter_map(|it| Some(it.assignment.get_fragment_indexes(find_member(it)?).to_vec()))
            .collect();
        let key = &state.get_configuration().members[member.as_usize()].identity_key;
        Self {
            required_indexes: goal.get_fragment_indexes().to_vec(),
            retained_indexes: is_newest
                .then(|| assigned_indexes.iter().flatten().copied().collect()),
            assigned_indexes,
            holding_record: state.find_missing_holding_record(key),
        }
    }

    /// Returns the ascending indexes of the shard that replaces one with `stored_indexes`. No
    /// assignment has the last index. It marks an imported shard, which may be the last copy of a segment.
    pub fn select_indexes(&self, stored_indexes: &[u16]) -> Vec<u16> {
        let is_imported = stored_indexes.last() == Some(&(FRAGMENT_COUNT as u16 - 1));
        let retained_indexes = self.retained_indexes.as_ref().filter(|_| !is_imported);
        let is_kept = |index: &&u16| retained_indexes.is_none_or(|it| it.contains(index));
        let indexes = stored_indexes.iter().filter(is_kept).chain(&self.required_indexes);
        BTreeSet::from_iter(indexes.copied()).into_iter().collect()
    }
}

/// Why a shard must be written again, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ShardDefect {
    /// It or its table is absent or corrupt, or it has the indexes of no retained assignment.
    Missing,
    /// It is of an earlier assignment or generation, so nothing has been lost.
    Outdated,
    /// It has an index that is no longer retained.
    Oversized,
}

/// Verifies the shard's last stripe against its sealed table, or with `reads_all` every stripe.
pub(super) fn check_shard(
    stores: &HistoryStores,
    seal: &Seal,
    (target, policy): (&ShardTarget, &BodyPolicy),
    reads_all: bool,
) -> io::Result<Option<ShardDefect>> {
    let stored = stores.shards.read_sealed_table(seal)?;
    let shard = stored.as_ref().map(|it| stores.shards.open_shard(it)).transpose()?.flatten();
    let Some((stored, shard)) = stored.zip(shard) else { return Ok(Some(ShardDefect::Missing)) };
    let indexes = shard.get_indexes();
    let has_indexes = |it: &Vec<u16>| it.iter().all(|index| indexes.binary_search(index).is_ok());
    let is_complete = has_indexes(&target.required_indexes);
    let verify_stripes = || match reads_all && is_complete {
        true => shard.verify_shard(),
        false => shard.verify_last_stripe(),
    };
    let is_intact = target.assigned_indexes.iter().any(has_indexes)
        && (verify_stripes()?
            || is_completed_by_spares((stores, policy), &stored, &target.required_indexes)?);
    Ok(match (is_intact, is_complete) {
        (false, _) => Some(ShardDefect::Missing),
        (true, false) => Some(ShardDefect::Outdated),
        (true, true) => {
            (target.select_indexes(indexes) != indexes).then_some(ShardDefect::Oversized)
        }
    })
}

/// Returns whether the shard of `stored` lacks only stripes whose orders were sealed while they were lost,
/// and spares have their fragments `indexes`. Their sealed form has an erased body, so no repair can do more.
pub(super) fn is_completed_by_spares(
    (stores, policy): (&HistoryStores, &BodyPolicy),
    stored: &StoredTable,
    indexes: &[u16],
) -> io::Result<bool> {
    let (seal, mut spared_row_indexes) = (stored.seal, Vec::new());
    let mut position = seal.first_position;
    while let Some((target, _)) = policy.enacted.iter_targets(position..=seal.last_position).next()
    {
        let stripe = StripeDescriptor::new(stored, target.position);
        position = stripe.get_last_position() + 1;
        if policy.find_generation(stripe.get_positions()) <= seal.generation
            && let Some(spare) = stores.shards.read_spares(stripe.get_positions(), policy)?.first()
            && let Some(spare) = spare.assume_root(stripe.get_max_length())
            && spare.get_root() != stripe.row.fragment_root
            && indexes.iter().all(|index| spare.iter_indexes().any(|it| it == *index))
        {
            spared_row_indexes.push(stripe.row_index);
        }
    }
    Ok(!spared_row_indexes.is_empty()
        && has_other_stripes(stores, stored, indexes, &spared_row_indexes)?)
}

/// Returns whether the shard of `seal` may have been stored before that seal, which a snapshot at
/// one of `installed_sizes` has then skipped. Its table may differ in any stripe (E6), and nothing has compared it.
/// Of the first generations, that concerns only the last [`MAX_UNSEALED_COUNT`] that this member stored.
fn may_precede_seal(
    stores: &HistoryStores,
    seal: &Seal,
    installed_sizes: &BTreeSet<Position>,
) -> io::Result<bool> {
    let Some(&installed_size) = installed_sizes.range(seal.last_position..).next() else {
        return Ok(false);
    };
    let find_next = |it: &Seal| stores.log.find_seal(it.last_position + 1);
    let later = std::iter::successors(Some(*seal), find_next).nth(MAX_UNSEALED_COUNT as usize);
    match later.filter(|it| it.last_position <= installed_size && seal.generation == Position(0)) {
        Some(later) => {
            Ok(stores.shards.read_indexes(later.segment_index, later.generation)?.is_none())
        }
        None => Ok(true),
    }
}

/// The result of the check of one shard in a pass.
pub(super) struct CheckedShard {
    pub seal: Seal,
    pub defect: Option<ShardDefect>,
    /// Whether a check of only the last stripe would miss `defect`.
    pub is_latent: bool,
}

/// Checks the next sealed segments from `position` on. The result is empty while a table is awaited.
pub(super) fn check_next_shards(
    (context, stores): (&Context, &HistoryStores),
    (mut position, record): (Position, &RepairRecord),
    (target, policy): (&ShardTarget, &BodyPolicy),
) -> io::Result<Vec<CheckedShard>> {
    let (reads_all, mut results) = (target.holding_record.is_some(), Vec::new());
    let segment_bytes = context.federation.get_parameters().segment_bytes as usize;
    let max_count = if reads_all { MAX_STEP_BYTES.div_ceil(segment_bytes) } else { usize::MAX };
    while results.len() < max_count.min(MAX_SEGMENTS_PER_STEP)
        && let Some(seal) = stores.log.find_seal(position)
    {
        // A stored shard can be checked only once its table has been fetched.
        if position <= stores.log.get_missing_table_size()
            && stores.shards.read_sealed_table(&seal)?.is_none()
            && stores.shards.read_indexes(seal.segment_index, seal.generation)?.is_some()
        {
            break;
        }
        let mut defect = check_shard(stores, &seal, (target, policy), reads_all)?;
        let mut is_latent = false;
        if defect.is_none()
            && !reads_all
            && (record.damaged_positions.contains(&seal.first_position)
                || may_precede_seal(stores, &seal, &record.installed_sizes)?)
        {
            (defect, is_latent) = (check_shard(stores, &seal, (target, policy), true)?, true);
        }
        results.push(CheckedShard { seal, defect, is_latent });
        position = seal.last_position + 1;
    }
    Ok(results)
}

/// Reads the next unsealed entries of `first..=last`, and returns the last position up to which they
/// have every body that E2 requires, except those that this server's operator has erased.
pub(super) fn check_unsealed_entries(
    (context, stores): (&Context, &HistoryStores),
    goal: &Goal,
    (first, last): (Position, Position),
) -> Result<Position, StoreError> {
    let (bytes, _) = stores.log.read_encoded_entries(first..=last, MAX_STEP_BYTES)?;
    let entries = Entry::decode_all_with_stubs(&context.federation.id, first, bytes)
        .map_err(|error| StoreError::Io(format!("stored {error}")))?;
    let policy = goal.control_state.get_body_policy();
    // These members can activate the version that seals such a stub.
    let may_omit = has_only_upgraded_members(&goal.control_state);
    let is_complete =
        |it: &&Entry| !policy.is_withheld(it) || (may_omit && stores.log.is_erased(&it.get_id()));
    Ok(first - 1 + entries.iter().take_while(is_complete).count() as u64)
}

/// Returns whether all chunks of the newest sealed snapshot are intact, or nothing is sealed.
pub(super) fn has_newest_snapshot(stores: &HistoryStores, goal: &Goal) -> io::Result<bool> {
    let Some(seal) = goal.control_state.get_seals().get_newest_seal() else { return Ok(true) };
    let manifest = stores.snapshots.read_manifest(seal.segment_index)?;
    let Some(manifest) = manifest.filter(|it| it.compute_digest() == seal.manifest_digest) else {
        return Ok(false);
    };
    for digest in manifest.iter_chunks() {
        if stores.snapshots.read_chunk(&digest)?.is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}
