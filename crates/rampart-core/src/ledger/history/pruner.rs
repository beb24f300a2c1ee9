//! Measures the data directory, and deletes the oldest sealed segment while it exceeds its limit (H3).

use super::shard_check::is_completed_by_spares;
use super::shard_repair::ShardRepair;
use super::{RETRY_DELAY, Scope, Step, start_job};
use crate::ledger::sealing::{HistoryStores, KEPT_SNAPSHOT_COUNT};
use crate::ledger::{LedgerConfig, StoreError};
use crate::{Context, Timestamp};
use rampart_types::api::{DiskLimit, PruningWait, StorageStatus};
use rampart_types::{BodyPolicy, Position, Seal};
use std::time::Duration;

/// The newest sealed segments that are pruned only to avoid a halt. They continue the kept snapshots.
pub const RETAINED_SEGMENT_COUNT: u64 = KEPT_SNAPSHOT_COUNT;
/// The replay windows that are kept likewise, so that a retry of a recent event finds its entry.
const RETAINED_WINDOW_COUNT: u64 = 2;
/// The free space that only the logs and rewrites may use: this much, or a sixteenth of a smaller file system.
const MAX_RESERVE_BYTES: u64 = 1 << 30;
const TOTAL_BYTES_PER_RESERVE_BYTE: u64 = 16;
/// A measurement reads the lengths of all segments, so the pause after it is at least this multiple of its duration.
/// The steps in between only add the new segments to it.
const MEASUREMENT_PAUSE_FACTOR: u32 = 20;
const MAX_MEASUREMENT_PAUSE: Duration = Duration::from_secs(30);

/// One measurement of the data directory.
#[derive(Clone, Debug, Default)]
pub struct DiskUsage {
    pub used_bytes: u64,
    pub shard_bytes: u64,
    /// The first position and the size of each stored segment, ascending. Those before the log's
    /// first position are remains of an installation or of a crash.
    pub segments: Vec<(Position, u64)>,
    /// The free and the total size of the file system, if it is bounded.
    pub space: Option<(u64, u64)>,
}

/// What may be deleted in one step.
struct PruningRules {
    limit: DiskLimit,
    /// No segment among this many newest sealed ones.
    retained_segment_count: u64,
    /// No segment that ends after this position.
    max_position: Position,
    /// The indexes that the segment's shard must have. They are none without room for a shard.
    fragment_indexes: Vec<u16>,
    policy: BodyPolicy,
    is_enabled: bool,
}

enum Outcome {
    Idle,
    Pruned,
    Waiting(PruningWait),
    MissingShard(Seal),
    Failed(StoreError),
}

pub(in crate::ledger) struct PruningStep(Result<(StorageStatus, Outcome, DiskUsage), StoreError>);

pub(super) struct Pruner {
    limit: Option<DiskLimit>,
    segment_bytes: u64,
    retained_entry_count: u64,
    min_pause: Duration,
    /// `None` before the first measurement.
    status: Option<StorageStatus>,
    /// The last measurement with the changes since, unless a job has it.
    usage: Option<DiskUsage>,
    /// The start of the outstanding job.
    job_started_at: Option<Timestamp>,
    next_step_at: Timestamp,
    next_measurement_at: Timestamp,
}

/// Returns the reserve of a file system of `total_bytes`.
pub fn compute_reserve(total_bytes: u64) -> u64 {
    MAX_RESERVE_BYTES.min(total_bytes / TOTAL_BYTES_PER_RESERVE_BYTE)
}

/// Returns the seal of the segment with `position` if the rules allow its deletion.
fn find_prunable_seal(
    stores: &HistoryStores,
    position: Position,
    rules: &PruningRules,
) -> Result<Seal, PruningWait> {
    let seal = stores.log.find_seal(position).ok_or(PruningWait::Unsealed)?;
    // A seal is recorded only after the snapshots of all earlier segments are durable.
    let is_old = seal.segment_index + rules.retained_segment_count
        < stores.log.count_sealed_segments()
        && seal.last_position <= rules.max_position;
    is_old.then_some(seal).ok_or(PruningWait::Retention)
}

/// Updates `previous`, or else measures all files.
fn measure_usage(
    stores: &HistoryStores,
    previous: Option<DiskUsage>,
) -> Result<DiskUsage, StoreError> {
    // Pruning a later segment would also drop one that the backfill has attached since.
    let first_position = stores.log.get_first_position();
    match previous.filter(|it| it.segments.first().is_some_and(|it| it.0 <= first_position)) {
        Some(mut usage) => stores.log.update_disk_usage(&mut usage).map(|()| usage),
        None => stores.log.measure_disk(),
    }
}

fn build_status(stores: &HistoryStores, usage: &DiskUsage, rules: &PruningRules) -> StorageStatus {
    let DiskUsage { used_bytes, shard_bytes, ref segments, space } = *usage;
    let max_bytes = rules.limit.resolve_bytes(space.map(|it| it.1));
    let prunable_segments = segments.iter().take_while(|(position, _)| {
        max_bytes.is_some() && find_prunable_seal(stores, *position, rules).is_ok()
    });
    // The second reserve lets pruning start before the disk counts as full.
    let max_used_bytes =
        space.map(|(free, total)| (used_bytes + free).saturating_sub(2 * compute_reserve(total)));
    StorageStatus {
        used_bytes,
        shard_bytes,
        prunable_bytes: prunable_segments.map(|it| it.1).sum(),
        max_bytes,
        capacity_bytes: max_bytes.into_iter().chain(max_used_bytes).min(),
        is_full: space.is_some_and(|(free, total)| free < compute_reserve(total)),
        ..StorageStatus::default()
    }
}

fn prune_segment(
    stores: &HistoryStores,
    usage: &mut DiskUsage,
    rules: &PruningRules,
) -> Result<Outcome, StoreError> {
    let Some(&(position, _)) = usage.segments.first() else { return Ok(Outcome::Idle) };
    let seal = match find_prunable_seal(stores, position, rules) {
        Ok(seal) => seal,
        Err(wait) => return Ok(Outcome::Waiting(wait)),
    };
    if !rules.fragment_indexes.is_empty() {
        let stored = stores.shards.read_sealed_table(&seal)?;
        let has_shard = |it| -> std::io::Result<bool> {
            Ok(stores.shards.has_intact_shard(&it, &rules.fragment_indexes)?
                || is_completed_by_spares((stores, &rules.policy), &it, &rules.fragment_indexes)?)
        };
        if !stored.map_or(Ok(false), has_shard)? {
            return Ok(Outcome::MissingShard(seal));
        }
    }
    Ok(match stores.log.prune_segment(&seal, usage)? {
        true => Outcome::Pruned,
        false => Outcome::Waiting(PruningWait::Retention),
    })
}

fn run_step(
    stores: &HistoryStores,
    mut rules: PruningRules,
    previous_usage: Option<DiskUsage>,
) -> Result<(StorageStatus, Outcome, DiskUsage), StoreError> {
    let mut usage = measure_usage(stores, previous_usage)?;
    let status = build_status(stores, &usage, &rules);
    let is_due = rules.is_enabled
        && status.max_bytes.and(status.capacity_bytes).is_some_and(|it| status.used_bytes > it);
    if status.is_full {
        rules.fragment_indexes.clear();
    }
    // A write would soon fail, and halt the server. A joiner's log has no older entries either.
    if usage.space.is_some_and(|(free, total)| free < compute_reserve(total) / 2) {
        (rules.retained_segment_count, rules.max_position) = (1, Position(u64::MAX));
    }
    let outcome =
        if is_due { prune_segment(stores, &mut usage, &rules) } else { Ok(Outcome::Idle) };
    Ok((status, outcome.unwrap_or_else(Outcome::Failed), usage))
}

impl Pruner {
    pub fn new(context: &Context, config: &LedgerConfig) -> Self {
        let parameters = context.federation.get_parameters();
        Self {
            limit: config.disk_limit,
            segment_bytes: parameters.segment_bytes,
            retained_entry_count: RETAINED_WINDOW_COUNT.saturating_mul(parameters.replay_window),
            min_pause: config.request_timeout,
            status: config.disk_limit.is_none().then(StorageStatus::default),
            usage: None,
            job_started_at: None,
            next_step_at: Timestamp::ZERO,
            next_measurement_at: Timestamp::ZERO,
        }
    }

    pub fn get_status(&self) -> StorageStatus {
        self.status.clone().unwrap_or_default()
    }

    pub fn is_disk_full(&self) -> bool {
        self.status.as_ref().is_some_and(|it| it.is_full)
    }

    /// Leaves a margin, so that a server never prunes what it has just fetched.
    pub fn has_room_for_segment(&self) -> bool {
        self.status.as_ref().is_some_and(|status| {
            let required_bytes = status.used_bytes + 4 * self.segment_bytes;
            status.capacity_bytes.is_none_or(|it| required_bytes <= it - it / 4)
                || (status.max_bytes.is_none() && status.capacity_bytes >= Some(required_bytes))
        })
    }

    pub fn handle_step(
        &mut self,
        PruningStep(result): PruningStep,
        repair: &mut ShardRepair,
        now: Timestamp,
    ) {
        let started_at = self.job_started_at.take().unwrap_or(now);
        if started_at >= self.next_measurement_at {
            let pause = now.saturating_sub(started_at) * MEASUREMENT_PAUSE_FACTOR;
            self.next_measurement_at = now + pause.min(MAX_MEASUREMENT_PAUSE).max(self.min_pause);
        }
        self.next_step_at = now + self.min_pause;
        let previous = self.get_status();
        let (mut status, outcome) = match result {
            Ok((status, outcome, usage)) => {
                self.usage = (!matches!(outcome, Outcome::Failed(_))).then_some(usage);
                (status, outcome)
            }
            Err(error) => (previous.clone(), Outcome::Failed(error)),
        };
        match outcome {
            Outcome::Idle => {}
            Outcome::Pruned => self.next_step_at = now,
            Outcome::Waiting(wait) => status.pruning_wait = Some(wait),
            Outcome::MissingShard(seal) => {
                repair.request_shard(&seal);
                status.pruning_wait = Some(PruningWait::Shard);
            }
            Outcome::Failed(error) => {
                if previous.pruning_error.is_none() {
                    tracing::warn!(%error, "cannot prune the oldest segment");
                }
                (status.pruning_wait, status.pruning_error) =
                    (Some(PruningWait::Error), Some(error.to_string()));
                self.next_step_at = now + RETRY_DELAY;
            }
        }
        if status.is_full && !previous.is_full {
            tracing::error!(
                "the data directory's file system is full; only control events are accepted"
            );
        }
        self.status = Some(status);
    }

    pub fn poll(&mut self, scope: &mut Scope, is_backfilling: bool) {
        let (Some(limit), now) = (self.limit, scope.effects.now) else { return };
        let is_measurement_due = now >= self.next_measurement_at;
        // The pause needs no timer, because the ledger polls at least once a second.
        if self.job_started_at.is_some() || now < self.next_step_at {
            return;
        }
        // Only a measurement finds the segments of the backfill.
        if is_backfilling && !is_measurement_due {
            return;
        }
        let usage = self.usage.take().filter(|_| !is_measurement_due);
        let rules = PruningRules {
            limit,
            retained_segment_count: RETAINED_SEGMENT_COUNT,
            max_position: scope.stores.log.get_log_size() - self.retained_entry_count,
            fragment_indexes: scope.goal.get_fragment_indexes().to_vec(),
            policy: scope.goal.control_state.get_body_policy(),
            // After a fork, a resume needs the stored log.
            is_enabled: !is_backfilling
                && scope.log.is_executing()
                && scope.log.has_reached_epoch(),
        };
        self.job_started_at = Some(now);
        start_job(scope.stores, scope.effects, move |_, stores| {
            Step::Pruning(PruningStep(run_step(stores, rules, usage)))
        });
    }
}
