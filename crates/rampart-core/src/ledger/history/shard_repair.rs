//! Finds the shards that this member lacks, and rebuilds them one at a time (H5, H7).

mod download;

use super::shard_check::{
    CheckedShard, ShardDefect, ShardTarget, check_next_shards, check_shard, check_unsealed_entries,
    has_newest_snapshot,
};
use super::shard_rebuild::{RebuildInput, RebuildProgress, ShardRebuild};
use super::shard_survey::RepairRecord;
use super::{RETRY_DELAY, Scope, Step, StripeFetcher, start_job};
use crate::ledger::effects::Effects;
use crate::ledger::joining::Joining;
use crate::ledger::sealing::{Goal, HistoryStores};
use crate::ledger::sync::Sources;
use crate::ledger::{LedgerConfig, control::ControlState};
use crate::protocol::FragmentReply;
use crate::{Context, Timestamp};
use download::{BatchDownload, DownloadProgress};
use rampart_types::{ConfigurationNumber, Position, Seal, ServerIndex};
use std::collections::BTreeSet;
use std::{io, sync::Arc, time::Duration};

/// The longest duration of a pass that reads all shards back, and the longest time between two of them.
const SCRUB_DURATION: Duration = Duration::from_secs(14 * 86_400);
const MAX_SCRUB_INTERVAL: Duration = Duration::from_secs(600);
/// The request timeouts for which a rebuild waits for its table, and the reads of it in each.
const TABLE_TIMEOUT_COUNT: u32 = 4;
const TABLE_READS_PER_TIMEOUT: u32 = 10;
/// The most request timeouts between two rounds of rebuilds. The pause doubles while stripes stay lost.
const MAX_ROUND_PAUSE_TIMEOUT_COUNT: u32 = 32;

enum Outcome {
    /// The results of the pass from `checked_size` on.
    Checked(Vec<CheckedShard>),
    Scrubbed(Seal, Option<ShardDefect>),
    CheckedEntries(Position),
    CheckedSnapshot(bool),
    MissingTable(Seal),
    Rebuilding(Box<ShardRebuild>),
    Rebuilt(Seal),
    LostStripe(Seal, Position),
}

pub(in crate::ledger) struct RepairStep {
    target: Arc<ShardTarget>,
    result: io::Result<Outcome>,
}

/// The check of all stored history against one target, oldest first.
#[derive(Default)]
struct Pass {
    target: Arc<ShardTarget>,
    /// The log size at its start. Later entries belong to this assignment.
    required_size: Position,
    /// The latest certified seal at its start. The recorded seals lag behind while the encoding does,
    /// and the pass would then check a generation that the earlier members have replaced.
    required_seal: Option<Seal>,
    /// The shards up to this position are intact or in `defects`.
    checked_size: Position,
    /// The number of segments up to `checked_size`.
    checked_segment_count: u64,
    /// The entries after `checked_size` and up to this position have their bodies.
    entry_checked_size: Position,
    has_snapshot: bool,
    /// When entries or a snapshot that were incomplete are read again.
    retry_at: Timestamp,
    /// When a shard whose table was missing is checked again.
    next_check_at: Timestamp,
}

pub(super) struct ShardRepair {
    pass: Pass,
    /// What `pass.target` is derived from.
    target_source: Option<(Arc<ControlState>, bool)>,
    /// The last configuration in which this process has executed a commit. Only a quorum of its members
    /// orders one, so no assignment is later, except for a change that is just taking effect.
    executed_number: Option<ConfigurationNumber>,
    /// The first positions of the segments with each [`ShardDefect`].
    defects: [BTreeSet<Position>; 3],
    /// Those with a stripe that the members cannot decode. Their rebuilds are still repeated.
    lost_positions: BTreeSet<Position>,
    record: RepairRecord,
    /// Whether the pass is next. It alternates with the rebuilds, so that neither waits for the other to end.
    is_check_due: bool,
    /// The segment whose rebuild waits for its table, and the end of that wait.
    awaited_table: Option<(Position, Timestamp)>,
    round_pause_timeout_count: u32,
    /// The rebuilds continue from this position, so that a lost stripe blocks no other segment.
    next_position: Position,
    next_round_at: Timestamp,
    /// The last segment for which pruning has waited, and the same until its rebuild has started.
    requested_position: Option<Position>,
    urgent_position: Option<Position>,
    replaced_seal_count: usize,
    /// `None` while a job has it.
    rebuild: Option<Box<ShardRebuild>>,
    download: BatchDownload,
    has_job: bool,
    retry_at: Timestamp,
    scrubbed_position: u64,
    next_scrub_at: Option<Timestamp>,
    /// Why the last step has failed, until a shard is written or found intact.
    pub error: Option<String>,
}

impl ShardRepair {
    pub fn new(config: &LedgerConfig, seed: u64) -> Self {
        Self {
            pass: Pass::default(),
            target_source: None,
            executed_number: None,
            defects: Default::default(),
            lost_positions: BTreeSet::new(),
            record: RepairRecord::default(),
            is_check_due: false,
            awaited_table: None,
            round_pause_timeout_count: 1,
            next_position: Position(0),
            next_round_at: Timestamp::ZERO,
            requested_position: None,
            urgent_position: None,
            replaced_seal_count: 0,
            rebuild: None,
            download: BatchDownload::new(config),
            has_job: false,
            retry_at: Timestamp::ZERO,
            // A random start covers all shards also if the server restarts often.
            scrubbed_position: seed,
            next_scrub_at: None,
            error: None,
        }
    }

    pub fn count_missing_shards(&self) -> u64 {
        self.get_missing_sets().iter().map(BTreeSet::len).sum::<usize>() as u64
    }

    /// Returns the number of missing shards without those that have a lost stripe.
    pub fn count_repairable_shards(&self) -> u64 {
        self.count_missing_shards() - self.lost_positions.len() as u64
    }

    fn get_missing_sets(&self) -> &[BTreeSet<Position>] {
        &self.defects[..=ShardDefect::Outdated as usize]
    }

    /// Returns whether a shard is lost or damaged, and the members may be able to restore it.
    pub fn lacks_shards(&self) -> bool {
        self.is_restoring()
            || !self.defects[ShardDefect::Missing as usize].is_subset(&self.lost_positions)
    }

    pub fn is_restoring(&self) -> bool {
        self.record.is_restoring
    }

    pub fn get_record(&self) -> &RepairRecord {
        &self.record
    }

    /// Adds the `record` of a survey. If it has anything new, all shards are checked again.
    pub fn merge_record(&mut self, record: RepairRecord) {
        if (record.is_restoring && !self.is_restoring())
            || !record.installed_sizes.is_subset(&self.record.installed_sizes)
            || !record.damaged_positions.is_empty()
        {
            // The new target discards the result of a running step.
            self.pass.target = Arc::new(ShardTarget::clone(&self.pass.target));
            (self.pass.checked_size, self.pass.checked_segment_count) = Default::default();
        }
        self.record.is_restoring |= record.is_restoring;
        self.record.installed_sizes.extend(record.installed_sizes);
        self.record.damaged_positions.extend(record.damaged_positions);
    }

    /// A log that starts at a snapshot starts a restoration too, because no shard counts without its table.
    pub fn update_restoration(&mut self, scope: &Scope) {
        self.update_target(scope);
        let (log, is_member) = (&scope.stores.log, !self.pass.target.required_indexes.is_empty());
        let is_unrestored = || {
            let next_position = self.pass.checked_size + 1;
            next_position < log.get_first_position()
                || log.find_seal(next_position).is_some()
                || self.count_repairable_shards() > 0
        };
        let missing_table_size = log.get_missing_table_size();
        self.record.is_restoring = is_member
            && (missing_table_size > Position(0) || (self.is_restoring() && is_unrestored()));
        let sizes = &mut self.record.installed_sizes;
        if !self.record.is_restoring {
            sizes.clear();
        } else if sizes.last().is_none_or(|it| *it < missing_table_size) {
            sizes.insert(missing_table_size.max(log.get_first_position() - 1));
        }
    }

    /// Returns the number of sealed segments whose shards the pass has yet to check.
    pub fn count_unchecked_shards(&self, state: &ControlState) -> u64 {
        if self.target_source.is_some() && self.pass.target.required_indexes.is_empty() {
            return 0;
        }
        state.get_seals().get_sealed_segment_count().saturating_sub(self.pass.checked_segment_count)
    }

    pub fn has_verified_history(&self, stores: &HistoryStores, goal: &Goal) -> bool {
        let Pass { target, required_size, checked_size, entry_checked_size, has_snapshot, .. } =
            &self.pass;
        let is_recorded = |seal: Seal| {
            let recorded = stores.log.find_seal(seal.first_position);
            recorded.is_some_and(|it| it.generation >= seal.generation)
        };
        // Seals are recorded in order, so the list of replaced ones must be read afterwards.
        *has_snapshot
            && self.pass.required_seal.is_none_or(is_recorded)
            && target.holding_record == ShardTarget::new(goal, false).holding_record
            && self.count_repairable_shards() == 0
            && stores.log.get_missing_table_size() == Position(0)
            && stores.log.list_replaced_seals(self.replaced_seal_count).is_empty()
            && *checked_size + 1 >= stores.log.get_first_position()
            && checked_size.max(entry_checked_size) >= required_size
    }

    /// Rebuilds the shard of `seal` before all others, but only once, because the attempt may always fail.
    pub fn request_shard(&mut self, seal: &Seal) {
        self.record_defect(seal, Some(ShardDefect::Missing));
        if self.requested_position.replace(seal.first_position) != self.requested_position {
            self.urgent_position = self.requested_position;
        }
    }

    fn record_defect(&mut self, seal: &Seal, defect: Option<ShardDefect>) {
        self.defects.iter_mut().for_each(|it| _ = it.remove(&seal.first_position));
        defect.inspect(|it| _ = self.defects[*it as usize].insert(seal.first_position));
        if !self.is_missing(seal) {
            self.lost_positions.remove(&seal.first_position);
            // A resume may have moved the segment's start.
            let positions = seal.first_position..=seal.last_position;
            self.record.damaged_positions.retain(|it| !positions.contains(it));
        }
    }

    /// Like [`Self::record_defect`], for a defect that the pass after a restart would not find.
    fn record_latent_defect(&mut self, seal: &Seal, defect: Option<ShardDefect>) {
        if defect == Some(ShardDefect::Missing) {
            self.record.damaged_positions.insert(seal.first_position);
        }
        self.record_defect(seal, defect);
    }

    pub fn handle_reply(&mut self, sender: ServerIndex, reply: &FragmentReply) {
        self.download.handle_reply(sender, reply);
    }

    pub fn handle_step(
        &mut self,
        RepairStep { target, result }: RepairStep,
        joining: &mut Joining,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        self.has_job = false;
        let outcome = match result {
            Ok(_) if !Arc::ptr_eq(&target, &self.pass.target) => return,
            Ok(outcome) => outcome,
            Err(error) => {
                self.retry_at = effects.now + RETRY_DELAY;
                return self.record_error(format!("cannot access the shard store: {error}"));
            }
        };
        let (pass, timeout) = (&mut self.pass, sources.get_request_timeout());
        let table_pause = timeout / TABLE_READS_PER_TIMEOUT;
        match outcome {
            Outcome::Checked(results) if results.is_empty() => {
                pass.next_check_at = effects.now + table_pause
            }
            Outcome::Checked(results) => {
                for CheckedShard { seal, defect, is_latent } in results {
                    // Only a full read can show that a damaged shard has been replaced.
                    if is_latent {
                        self.record_latent_defect(&seal, defect);
                    } else if defect == Some(ShardDefect::Missing) || !self.is_missing(&seal) {
                        self.record_defect(&seal, defect);
                    }
                    self.pass.checked_size = seal.last_position;
                    self.pass.checked_segment_count = seal.segment_index + 1;
                }
            }
            Outcome::Scrubbed(seal, defect) => self.record_latent_defect(&seal, defect),
            Outcome::CheckedEntries(size)
                if size > pass.checked_size.max(pass.entry_checked_size) =>
            {
                pass.entry_checked_size = size
            }
            Outcome::CheckedEntries(_) => pass.retry_at = effects.now + timeout,
            Outcome::CheckedSnapshot(true) => pass.has_snapshot = true,
            Outcome::CheckedSnapshot(false) => {
                pass.retry_at = effects.now + timeout;
                joining.request_snapshot_check();
            }
            Outcome::MissingTable(seal) => {
                joining.request_table(seal);
                self.awaited_table.take_if(|it| it.0 != seal.first_position);
                let deadline = effects.now + timeout * TABLE_TIMEOUT_COUNT;
                if effects.now < self.awaited_table.get_or_insert((seal.first_position, deadline)).1
                {
                    self.next_position = self.next_position.min(seal.first_position);
                    self.next_round_at = effects.now + table_pause;
                }
            }
            Outcome::Rebuilding(mut rebuild) => {
                for sender in std::mem::take(&mut rebuild.invalid_senders).iter() {
                    sources.exclude_peer(sender, &"fragments do not have the sealed root", effects);
                }
                self.rebuild = Some(rebuild);
            }
            Outcome::Rebuilt(seal) => {
                self.record_defect(&seal, None);
                (self.error, self.round_pause_timeout_count) = (None, 1);
            }
            Outcome::LostStripe(seal, position) => {
                if self.is_missing(&seal) {
                    self.lost_positions.insert(seal.first_position);
                }
                self.record_error(format!(
                    "the members have too few fragments of the stripe at position {position}"
                ));
            }
        }
        if self.count_missing_shards() == 0 {
            self.error = None;
        }
    }

    fn is_missing(&self, seal: &Seal) -> bool {
        self.get_missing_sets().iter().any(|it| it.contains(&seal.first_position))
    }

    fn record_error(&mut self, error: String) {
        if self.error.is_none() {
            tracing::warn!(%error, "cannot repair a shard");
        }
        self.error = Some(error);
    }

    fn start_step(
        &mut self,
        scope: &mut Scope,
        run: impl FnOnce((&Context, &HistoryStores), &Goal, &ShardTarget) -> io::Result<Outcome>
        + Send
        + 'static,
    ) {
        let (goal, target) = (scope.goal.clone(), self.pass.target.clone());
        self.has_job = true;
        start_job(scope.stores, scope.effects, move |context, stores| {
            let result = run((context, stores), &goal, &target);
            Step::Repair(RepairStep { target, result })
        });
    }

    /// Starts a new pass if the assignments have changed.
    fn update_target(&mut self, scope: &Scope) {
        let state = &scope.goal.control_state;
        let number = state.get_configuration().number;
        if scope
            .log
            .executed_commits
            .iter()
            .any(|it| it.control_state.get_configuration().number == number)
        {
            self.executed_number = Some(number);
        }
        let is_newest = self.executed_number == Some(number);
        let is_known = |it: &(_, bool)| Arc::ptr_eq(&it.0, state) && it.1 == is_newest;
        if self.target_source.as_ref().is_some_and(is_known) {
            return;
        }
        self.target_source = Some((state.clone(), is_newest));
        let target = ShardTarget::new(scope.goal, is_newest);
        if target != *self.pass.target {
            if target.required_indexes != self.pass.target.required_indexes {
                (self.defects, self.lost_positions) = Default::default();
            }
            self.defects[ShardDefect::Oversized as usize].clear();
            let required_size = scope.log.get_head().log_size;
            let seals = state.get_seals();
            let has_replaced_seals = seals.get_seal_count() > seals.get_sealed_segment_count();
            let required_seal = seals.get_latest_seal().copied().filter(|_| has_replaced_seals);
            self.pass =
                Pass { target: target.into(), required_size, required_seal, ..Pass::default() };
            self.rebuild = None;
        }
    }

    /// It must follow [`Self::update_restoration`].
    pub fn poll(&mut self, scope: &mut Scope, fetcher: &mut StripeFetcher, may_download: bool) {
        if self.pass.target.required_indexes.is_empty()
            || self.has_job
            || !scope.effects.check_deadline(self.retry_at)
        {
            return;
        }
        let log = &scope.stores.log;
        self.rebuild
            .take_if(|it| log.find_seal(it.stored.seal.first_position) != Some(it.stored.seal));
        if let Some(seal) = log.list_replaced_seals(self.replaced_seal_count).first().copied() {
            self.replaced_seal_count += 1;
            self.record_defect(&seal, Some(ShardDefect::Outdated));
            scope.effects.schedule_poll(scope.effects.now);
        } else if self.rebuild.is_some() && may_download {
            self.continue_rebuild(scope, fetcher);
        } else if !((self.is_check_due
            && self.urgent_position.is_none()
            && self.start_check(scope))
            || (may_download && self.start_rebuild(scope))
            || self.start_check(scope)
            || self.check_handover(scope))
        {
            self.urgent_position = None;
            self.start_scrub(scope);
        }
    }

    /// Continues the pass, and returns whether a step has started.
    fn start_check(&mut self, scope: &mut Scope) -> bool {
        let position = self.pass.checked_size + 1;
        if scope.stores.log.find_seal(position).is_none()
            || !scope.effects.check_deadline(self.pass.next_check_at)
        {
            return false;
        }
        self.is_check_due = false;
        let record = self.record.clone();
        self.start_step(scope, move |stores, goal, target| {
            let policy = goal.control_state.get_body_policy();
            check_next_shards(stores, (position, &record), (target, &policy)).map(Outcome::Checked)
        });
        true
    }

    /// Returns whether a step has started. A shard that has reappeared, as by an import, is not rebuilt.
    fn start_rebuild(&mut self, scope: &mut Scope) -> bool {
        let mut position = self.urgent_position.take();
        if position.is_none() && self.defects.iter().any(|it| !it.is_empty()) {
            if !scope.effects.check_deadline(self.next_round_at) {
                return false;
            }
            let positions =
                self.defects.iter().filter_map(|it| it.range(self.next_position..).next());
            position = positions.min().copied();
            if position.is_none()
                && scope.stores.log.find_seal(self.pass.checked_size + 1).is_some()
            {
                // The pass may add further segments to this round.
                return false;
            }
            self.next_position = position.map_or(Position(0), |it| it + 1);
            if position.is_none() {
                self.round_pause_timeout_count = match self.count_repairable_shards() {
                    0 => MAX_ROUND_PAUSE_TIMEOUT_COUNT.min(2 * self.round_pause_timeout_count),
                    _ => 1,
                };
                let pause = scope.sources.get_request_timeout() * self.round_pause_timeout_count;
                (self.next_round_at, self.awaited_table) = (scope.effects.now + pause, None);
                scope.effects.schedule_poll(self.next_round_at);
            }
        }
        let Some(seal) = position.and_then(|it| scope.stores.log.find_seal(it)) else {
            return false;
        };
        self.is_check_due = true;
        self.download.start_segment(seal, scope);
        self.start_step(scope, move |(_, stores), goal, target| {
            let Some(stored) = stores.shards.read_sealed_table(&seal)? else {
                return Ok(Outcome::MissingTable(seal));
            };
            let policy = goal.control_state.get_body_policy();
            if check_shard(stores, &seal, (target, &policy), true)?.is_none() {
                return Ok(Outcome::Rebuilt(seal));
            }
            advance_rebuild(
                ShardRebuild::open(stores, stored, target)?.into(),
                stores,
                goal,
                Vec::new(),
            )
        });
        true
    }

    fn continue_rebuild(&mut self, scope: &mut Scope, fetcher: &mut StripeFetcher) {
        let Some(rebuild) = self.rebuild.take() else { return };
        match self.download.poll(&rebuild, scope, fetcher) {
            DownloadProgress::Waiting => self.rebuild = Some(rebuild),
            DownloadProgress::Received(inputs) => self
                .start_step(scope, move |(_, stores), goal, _| {
                    advance_rebuild(rebuild, stores, goal, inputs)
                }),
            DownloadProgress::Failed(position) => {
                self.record_error(format!(
                    "the peers have too few fragments of the stripe at position {position}"
                ));
                scope.effects.schedule_poll(scope.effects.now);
            }
        }
    }

    /// Reads what H7 requires besides the shards, and returns whether a step has started.
    fn check_handover(&mut self, scope: &mut Scope) -> bool {
        let pass = &self.pass;
        let positions = (pass.checked_size.max(pass.entry_checked_size) + 1, pass.required_size);
        if pass.target.holding_record.is_none()
            || pass.has_snapshot
            || scope.stores.log.find_seal(pass.checked_size + 1).is_some()
            || self.count_repairable_shards() > 0
            || !scope.effects.check_deadline(pass.retry_at)
        {
            return false;
        }
        self.start_step(scope, move |stores, goal, _| match positions.0 <= positions.1 {
            true => {
                let result = check_unsealed_entries(stores, goal, positions);
                Ok(Outcome::CheckedEntries(result.unwrap_or_default()))
            }
            false => has_newest_snapshot(stores.1, goal).map(Outcome::CheckedSnapshot),
        });
        true
    }

    fn start_scrub(&mut self, scope: &mut Scope) {
        let (now, checked_size) = (scope.effects.now, self.pass.checked_size.0);
        if checked_size == 0 || now < *self.next_scrub_at.get_or_insert(now + MAX_SCRUB_INTERVAL) {
            return;
        }
        let position = Position(self.scrubbed_position % checked_size + 1);
        let Some(seal) = scope.stores.log.find_seal(position) else { return };
        let segment_count = scope.goal.control_state.get_seals().get_sealed_segment_count().max(1);
        let interval = SCRUB_DURATION.div_f64(segment_count as f64).min(MAX_SCRUB_INTERVAL);
        (self.scrubbed_position, self.next_scrub_at) = (seal.last_position.0, Some(now + interval));
        self.start_step(scope, move |(_, stores), goal, target| {
            let policy = goal.control_state.get_body_policy();
            Ok(Outcome::Scrubbed(seal, check_shard(stores, &seal, (target, &policy), true)?))
        });
    }
}

fn advance_rebuild(
    rebuild: Box<ShardRebuild>,
    stores: &HistoryStores,
    goal: &Goal,
    inputs: Vec<(Position, RebuildInput)>,
) -> io::Result<Outcome> {
    let (seal, policy) = (rebuild.stored.seal, goal.control_state.get_body_policy());
    Ok(match rebuild.advance(stores, &policy, inputs)? {
        RebuildProgress::Unfinished(rebuild) => Outcome::Rebuilding(rebuild),
        RebuildProgress::Complete => Outcome::Rebuilt(seal),
        RebuildProgress::LostStripe(position) => {
            if let Some(sealed) = stores.shards.read_sealed_table(&seal)? {
                stores.shards.record_void_generations(&sealed, &policy)?;
            }
            Outcome::LostStripe(seal, position)
        }
    })
}
