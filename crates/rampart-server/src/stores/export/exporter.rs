//! Keeps `export_url` equal to the sealed log, without the bodies that this server withholds.
//!
//! An object counts once it was read back after its upload, or compared with the log. Each pass
//! derives its tasks from the listing and the log, so the export continues after any crash.

use super::inventory::Inventory;
use super::source::{BodyRules, LogSource, ObjectError, SegmentPlan};
use super::void::{SourceObject, VoidObjects, keep_void_chain};
use super::{
    CHAIN_NAME, DAY_PROOF_PREFIX, GENESIS_NAME, LAST_POSITION_NAME, SegmentName, VOID_PREFIX,
};
use crate::stores::{RetryDelay, StoreUrl, UploadSettings};
use crate::stores::{ownership::StoreOwner, transfer::ObjectSink};
use crate::{Home, ServerHandle};
use rampart_core::ledger::{DayRecordKey, ObjectStore, sealing::SharedLog};
use rampart_types::api::ConfigurationsReply;
use rampart_types::{BodyPolicy, ConfigurationNumber, Day, Epoch, ErasureTarget, Position};
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use std::{io, io::ErrorKind, iter::successors, sync::Arc};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// An idle exporter checks this often that the store is still there, with one request.
const CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A new listing finds objects that others have deleted. It takes a request for 1,000 segments.
const LISTING_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// A pass starts no new task after this time, so that failed ones are retried during a long export.
const MAX_PASS_DURATION: Duration = Duration::from_secs(30);
/// A task that has failed fewer times is retried before those that always fail, which take turns.
const MAX_COUNTED_FAILURES: u32 = 4;
/// The scrub reads all verified segments again after a start and at this interval, to find bad sectors.
const SCRUB_INTERVAL: Duration = Duration::from_secs(14 * 24 * 3600);
/// Providers charge for downloads. This is at most 23 GB a day.
const SCRUB_BYTES_PER_SECOND: f64 = (256 << 10) as f64;
/// A segment that lacks a body because no source had it is built again at this interval.
const UNOBTAINED_BODY_INTERVAL: Duration = Duration::from_secs(600);

pub(in crate::stores) struct Exporter {
    handle: ServerHandle,
    source: LogSource,
    home: Home,
    url: StoreUrl,
    writer: (StoreOwner, UploadSettings),
    inventory: Option<Inventory>,
    void_objects: VoidObjects,
    /// The last failure of each pending task, by the name of its object.
    failures: BTreeMap<String, Failure>,
    /// The bodies that neither the log nor the peers had, although no rule withholds them.
    unobtained_positions: BTreeSet<Position>,
    /// When that set was cleared, and the state of the bodies then.
    unobtained_since: Option<(Instant, BodyTrigger)>,
    scrub: Scrub,
}

/// The least one is retried first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Failure {
    /// Up to [`MAX_COUNTED_FAILURES`].
    count: u32,
    time: Instant,
    message: String,
}

#[derive(Default)]
struct Scrub {
    /// In random order, so that restarts do not keep it from any segment.
    pending_names: Vec<SegmentName>,
    started_at: Option<Instant>,
    next_read_at: Option<Instant>,
}

enum Task {
    Segment(SegmentTask),
    /// The name and the contents of a day proof or of the genesis file.
    Metadata(String, Vec<u8>),
    /// The name of a void object that may have a withheld body.
    VoidObject(String),
    /// A withheld event that may repeat a void one.
    VoidTarget(ErasureTarget),
    Chain,
    LastPosition,
}

/// A segment whose object is missing, outdated or not verified.
struct SegmentTask {
    plan: SegmentPlan,
    /// The objects that start in the segment.
    stored_names: Vec<SegmentName>,
    /// Without a seal that this server knows, the positions are those of a stored object.
    is_sealed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum PassOutcome {
    /// No task is left, or none before the trigger changes.
    Idle,
    /// The next pass can make progress.
    Unfinished,
    /// Only tasks that have failed are left.
    Blocked,
}

/// The values whose change can add or remove a stub.
type BodyTrigger = (usize, [BodyPolicy; 2], u64);
/// The values whose change can make a pass necessary.
type Trigger = (BodyTrigger, bool, u64, Position, ConfigurationNumber, Day);

impl Task {
    fn format_object_name(&self) -> String {
        match self {
            Self::Segment(task) => task.plan.name.to_string(),
            Self::Metadata(name, _) | Self::VoidObject(name) => name.clone(),
            Self::VoidTarget(it) => format!("{VOID_PREFIX}* without the body at {}", it.position),
            Self::Chain => CHAIN_NAME.to_owned(),
            Self::LastPosition => LAST_POSITION_NAME.to_owned(),
        }
    }

    /// Lower values run first: the removal of bodies, metadata, missing segments, and then the
    /// verification, from the newest segment on because void ones are at the end.
    fn get_priority(&self) -> (u8, u64) {
        match self {
            Self::Segment(task) if task.may_remove_body() => (0, 0),
            Self::VoidTarget(_) => (0, 1),
            Self::VoidObject(_) => (0, 2),
            Self::Segment(task) if task.stored_names.is_empty() => (2, 0),
            Self::Segment(task) => (3, u64::MAX - task.plan.name.first_position.0),
            Self::Metadata(..) | Self::Chain => (1, 0),
            Self::LastPosition => (4, 0),
        }
    }
}

impl SegmentTask {
    fn may_remove_body(&self) -> bool {
        self.plan.has_withheld_targets() && self.stored_names.iter().any(|it| *it != self.plan.name)
    }
}

impl Exporter {
    pub fn new(
        handle: &ServerHandle,
        home: &Home,
        url: StoreUrl,
        writer: (StoreOwner, UploadSettings),
    ) -> Self {
        Self {
            handle: handle.clone(),
            source: LogSource::new(handle),
            home: home.clone(),
            url,
            writer,
            inventory: None,
            void_objects: VoidObjects::new(handle),
            failures: BTreeMap::new(),
            unobtained_positions: BTreeSet::new(),
            unobtained_since: None,
            scrub: Scrub::default(),
        }
    }

    /// Never returns.
    pub fn run(mut self) {
        let (report, mut retry_delay) =
            (self.handle.0.health.export.clone(), RetryDelay::default());
        loop {
            let trigger = self.get_trigger();
            let result = self.run_pass(&trigger);
            let message = match &result {
                Ok(_) => self.failures.values().next().map(|it| it.message.clone()),
                Err(error) => Some(error.to_string()),
            };
            report.set_error(message.map(|message| format!("{}: {message}", self.url)));
            if result.is_err() {
                report.set_stored_count(0);
            }
            let outcome = result.unwrap_or(PassOutcome::Blocked);
            let delay = retry_delay.update_delay(outcome != PassOutcome::Blocked);
            let delay = if outcome == PassOutcome::Idle { CHECK_INTERVAL } else { delay };
            let ended_at = Instant::now();
            std::thread::sleep(POLL_INTERVAL);
            while ended_at.elapsed() < delay && self.get_trigger() == trigger {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }

    fn get_body_trigger(&self) -> BodyTrigger {
        let log = self.handle.get_log_reader();
        let policies = [self.handle.get_body_policy(), log.get_body_policy()];
        (log.iter_missing_bodies(Position(1)).count(), policies, log.get_body_revision())
    }

    fn get_trigger(&self) -> Trigger {
        let log = self.handle.get_log_reader();
        (
            self.get_body_trigger(),
            self.is_current(),
            log.count_sealed_segments(),
            log.get_missing_table_size(),
            self.handle.get_chain().get_latest_configuration().number,
            self.handle.get_label().day,
        )
    }

    /// A server that is behind may not know an order that the export already follows.
    fn is_current(&self) -> bool {
        self.handle.is_log_current() && self.handle.get_control_state().is_some()
    }

    /// An error is one of the whole store. That of a single object is in `failures`.
    fn run_pass(&mut self, trigger: &Trigger) -> io::Result<PassOutcome> {
        let (body_trigger, is_current, ..) = trigger;
        if !self.unobtained_since.as_ref().is_some_and(|(time, trigger)| {
            time.elapsed() < UNOBTAINED_BODY_INTERVAL && trigger == body_trigger
        }) {
            self.unobtained_positions.clear();
            self.unobtained_since = Some((Instant::now(), body_trigger.clone()));
        }
        let rules = BodyRules::read(&self.handle, &self.unobtained_positions);
        if !is_current {
            // This updates the count of exported segments.
            self.inventory.iter().for_each(|it| drop(self.list_segment_tasks(it, &rules)));
            return Ok(PassOutcome::Idle);
        }
        let mut inventory = match self.inventory.take() {
            Some(inventory) if inventory.listed_at.elapsed() < LISTING_INTERVAL => inventory,
            _ => {
                let log = self.handle.get_log_reader();
                let inventory = Inventory::open(&self.home, &self.url, &self.writer, log)?;
                self.void_objects.refresh_names(&*inventory.store.objects)?;
                inventory
            }
        };
        if !self.void_objects.is_empty() {
            self.void_objects.set_targets(rules.list_all_targets());
        }
        let (tasks, has_day_proofs) = self.list_tasks(&inventory, &rules)?;
        let names: BTreeSet<_> = tasks.iter().map(Task::format_object_name).collect();
        self.failures.retain(|name, _| names.contains(name));
        // The wait for a day proof must not cost a request for each poll.
        if !tasks.is_empty() || has_day_proofs {
            inventory.store.check_marker()?;
        }
        let mut outcome = self.run_tasks(&mut inventory, tasks, body_trigger)?;
        if outcome != PassOutcome::Unfinished
            && (self.scrub_segments(&mut inventory, &rules, body_trigger)
                || !has_day_proofs && outcome == PassOutcome::Idle)
        {
            outcome = PassOutcome::Unfinished;
        }
        inventory.save_progress();
        self.inventory = Some(inventory);
        Ok(outcome)
    }

    /// Also returns whether the log has the proof of every ended day.
    fn list_tasks(
        &self,
        inventory: &Inventory,
        rules: &BodyRules,
    ) -> io::Result<(Vec<Task>, bool)> {
        let (log, mut tasks) = (self.handle.get_log_reader(), Vec::new());
        if !inventory.verified_metadata.contains(GENESIS_NAME) {
            let bytes = std::fs::read(self.home.get_genesis_path())?;
            tasks.push(Task::Metadata(GENESIS_NAME.to_owned(), bytes));
        }
        let chain_number = self.handle.get_chain().get_latest_configuration().number;
        tasks.extend((inventory.chain_number != Some(chain_number)).then_some(Task::Chain));
        let mut has_day_proofs = true;
        for day in (0..self.handle.get_label().day.0).map(Day) {
            let name = format!("{DAY_PROOF_PREFIX}{day}");
            if !inventory.verified_metadata.contains(&name) {
                match log.read_day_record(DayRecordKey::Proof(day)).map_err(io::Error::other)? {
                    Some(proof) => tasks.push(Task::Metadata(name, proof)),
                    None => has_day_proofs = false,
                }
            }
        }
        let mut segment_tasks = self.list_segment_tasks(inventory, rules);
        let is_end_due = !segment_tasks.is_empty()
            || inventory.stated_position != Some(inventory.get_last_position());
        // A joiner can neither read nor verify a segment before it has the stripe table.
        let (task_count, missing_table_size) = (segment_tasks.len(), log.get_missing_table_size());
        segment_tasks
            .retain(|it| it.plan.name.last_position > missing_table_size || it.may_remove_body());
        let has_all_tasks = has_day_proofs && segment_tasks.len() == task_count;
        tasks.extend(segment_tasks.into_iter().map(Task::Segment));
        let has_failed = |task: &Task| self.failures.contains_key(&task.format_object_name());
        if is_end_due && has_all_tasks && !tasks.iter().any(has_failed) {
            tasks.push(Task::LastPosition);
        }
        tasks.extend(self.void_objects.list_unknown_targets().into_iter().map(Task::VoidTarget));
        tasks.extend(self.void_objects.list_affected_names().into_iter().map(Task::VoidObject));
        tasks.sort_by_key(Task::get_priority);
        Ok((tasks, has_day_proofs))
    }

    /// Also reports the number of sealed segments that need no task.
    fn list_segment_tasks(&self, inventory: &Inventory, rules: &BodyRules) -> Vec<SegmentTask> {
        let (log, stored_names) = (self.handle.get_log_reader(), &inventory.stored_names);
        let build_task = |positions, stored_names: Vec<SegmentName>, is_sealed| {
            let plan = rules.plan_segment(positions);
            (stored_names != [plan.name] || !inventory.verified_names.contains(&plan.name))
                .then_some(SegmentTask { plan, stored_names, is_sealed })
        };
        let list_names = |positions| -> Vec<_> {
            stored_names.range(SegmentName::build_range(positions)).copied().collect()
        };
        let (mut tasks, mut seal_count, mut sealed_size) = (Vec::new(), 0, Position(0));
        for seal in successors(log.find_seal(Position(1)), |it| log.find_seal(it.last_position + 1))
        {
            let positions = seal.first_position..=seal.last_position;
            tasks.extend(build_task(positions.clone(), list_names(positions), true));
            (seal_count, sealed_size) = (seal_count + 1, seal.last_position);
        }
        self.handle.0.health.export.set_stored_count(seal_count - tasks.len() as u64);
        let get_positions = |name: &SegmentName| name.first_position..=name.last_position;
        let later_names = list_names(sealed_size + 1..=Position(u64::MAX));
        for names in later_names.chunk_by(|left, right| get_positions(left) == get_positions(right))
        {
            tasks.extend(build_task(get_positions(&names[0]), names.to_vec(), false));
        }
        tasks
    }

    /// Runs the tasks that have not failed, and then retries the others until one fails again. An object
    /// that always fails therefore holds up no other, and a full store gets one attempt for each pass.
    fn run_tasks(
        &mut self,
        inventory: &mut Inventory,
        tasks: Vec<Task>,
        body_trigger: &BodyTrigger,
    ) -> io::Result<PassOutcome> {
        let find_failure = |it: &Task| self.failures.get(&it.format_object_name()).cloned();
        let (mut failed_tasks, new_tasks): (Vec<_>, Vec<_>) =
            tasks.into_iter().partition(|task| find_failure(task).is_some());
        failed_tasks.sort_by_cached_key(find_failure);
        let mut outcome = PassOutcome::Idle;
        for (tasks, is_retry) in [(new_tasks, false), (failed_tasks, true)] {
            let started_at = Instant::now();
            for (index, task) in tasks.iter().enumerate() {
                if index > 0 && self.get_body_trigger() != *body_trigger {
                    return Ok(PassOutcome::Unfinished);
                } else if started_at.elapsed() > MAX_PASS_DURATION {
                    tracing::info!(pending_count = tasks.len() - index, "exporting segments");
                    break;
                }
                let (name, result) = (task.format_object_name(), self.run_task(inventory, task));
                // No result counts if the volume was unmounted meanwhile.
                inventory.store.check_marker()?;
                match result {
                    Ok(()) => drop(self.failures.remove(&name)),
                    Err(error) => {
                        let message = format!("cannot export {name}: {error}");
                        let count = self.failures.get(&name).map_or(1, |it| it.count + 1);
                        let (count, time) = (count.min(MAX_COUNTED_FAILURES), Instant::now());
                        self.failures.insert(name, Failure { count, time, message });
                        if is_retry {
                            let is_blocked = outcome == PassOutcome::Idle;
                            return Ok(if is_blocked { PassOutcome::Blocked } else { outcome });
                        }
                    }
                }
                outcome = PassOutcome::Unfinished;
            }
        }
        Ok(outcome)
    }

    fn run_task(&mut self, inventory: &mut Inventory, task: &Task) -> io::Result<()> {
        match task {
            Task::Segment(task) => {
                self.export_segment(inventory, task)?;
                if task.is_sealed && inventory.verified_names.contains(&task.plan.name) {
                    let report = &self.handle.0.health.export;
                    report.set_stored_count(report.get_stored_count() + 1);
                }
            }
            Task::Metadata(name, bytes) => {
                inventory.write_metadata(name, bytes)?;
                inventory.verified_metadata.insert(name.clone());
            }
            Task::VoidObject(name) => {
                let store = &inventory.store.objects;
                self.void_objects.remove_bodies(&SourceObject {
                    store,
                    name,
                    ignores_read_error: false,
                })?
            }
            Task::VoidTarget(target) => self.void_objects.look_up_target(&self.source, *target)?,
            Task::Chain => self.write_chain(inventory)?,
            // It states that the export is complete up to that position.
            Task::LastPosition
                if self
                    .failures
                    .keys()
                    .any(|it| it != LAST_POSITION_NAME && !it.starts_with(VOID_PREFIX)) => {}
            Task::LastPosition => {
                let position = inventory.get_last_position();
                inventory.write_metadata(LAST_POSITION_NAME, format!("{position}\n").as_bytes())?;
                inventory.stated_position = Some(position);
            }
        }
        Ok(())
    }

    fn write_chain(&self, inventory: &mut Inventory) -> io::Result<()> {
        let chain = self.handle.get_chain();
        let number = Some(chain.get_latest_configuration().number);
        if inventory.chain_number != number {
            let reply = ConfigurationsReply::from(&*chain);
            if self.has_resumed() {
                keep_void_chain(&inventory.store.objects, &reply.configurations)?;
            }
            inventory.write_metadata(CHAIN_NAME, &serde_json::to_vec(&reply)?)?;
            inventory.chain_number = number;
        }
        Ok(())
    }

    fn has_resumed(&self) -> bool {
        let head = self.handle.get_log_reader().get_head();
        head.is_some_and(|it| it.certificate.checkpoint.commit_index.get_epoch() > Epoch(0))
    }

    /// Must precede the replacement or removal of the object `name`, unless that is of this log.
    fn keep_void_entries(
        &mut self,
        store: &Arc<dyn ObjectStore>,
        name: &SegmentName,
        task: &SegmentTask,
    ) -> io::Result<()> {
        // A bad sector must not keep a body, and a transient error must not lose void entries.
        let failure_count = self.failures.get(&task.plan.name.to_string()).map(|it| it.count);
        let ignores_read_error = task.may_remove_body()
            && (!self.has_resumed() || failure_count == Some(MAX_COUNTED_FAILURES));
        self.void_objects
            .set_targets(BodyRules::read(&self.handle, &BTreeSet::new()).list_all_targets());
        self.void_objects.keep_segment(&SourceObject {
            store,
            name: &name.to_string(),
            ignores_read_error,
        })
    }

    /// Leaves the planned object as the only one of its segment. An object without a seal is removed
    /// unless it is of this log. Void entries are copied first.
    fn export_segment(&mut self, inventory: &mut Inventory, task: &SegmentTask) -> io::Result<()> {
        let (plan, store) = (&task.plan, inventory.store.objects.clone());
        let mut intact_name = None;
        for name in &task.stored_names {
            if !inventory.verified_names.contains(name) {
                match self.source.check_object(&store, name, plan) {
                    Ok(summary) if *name == plan.name && summary.has_planned_bodies => {
                        inventory.verified_names.insert(*name);
                    }
                    Ok(_) => {}
                    Err(ObjectError::Defective(reason)) => {
                        tracing::warn!(%name, reason, "an exported object is not valid");
                        self.keep_void_entries(&store, name, task)?;
                        continue;
                    }
                    Err(ObjectError::Unavailable(_)) if task.may_remove_body() => {
                        self.keep_void_entries(&store, name, task)?;
                        continue;
                    }
                    Err(error) => return Err(io::Error::other(error)),
                }
            }
            intact_name = Some(name);
        }
        let is_required = task.is_sealed || intact_name.is_some();
        if is_required && !inventory.verified_names.contains(&plan.name) {
            let old_name = intact_name.or(task.stored_names.first());
            let is_stored = match self.upload_segment(inventory, plan, old_name) {
                Err(error) if is_store_full(&error) && task.may_remove_body() => {
                    // The body must go, but not with the only copy of the other entries.
                    self.source.build_object(plan, None, io::sink())?;
                    task.stored_names.iter().try_for_each(|it| inventory.remove_segment(it))?;
                    self.upload_segment(inventory, plan, None)?
                }
                result => result?,
            };
            if !is_stored {
                return Ok(());
            }
        }
        let mut old_names = task.stored_names.iter().filter(|it| !is_required || **it != plan.name);
        old_names.try_for_each(|name| inventory.remove_segment(name))
    }

    /// Stores nothing and returns `false` if the object would lack a body that its name does not account
    /// for. The next plan includes that position.
    fn upload_segment(
        &mut self,
        inventory: &mut Inventory,
        plan: &SegmentPlan,
        old_name: Option<&SegmentName>,
    ) -> io::Result<bool> {
        let store = inventory.store.objects.clone();
        let sink = ObjectSink::create(&store, &plan.name.to_string())?;
        let (sink, stub_positions) =
            self.source.build_object(plan, old_name.map(|name| (&store, name)), sink)?;
        if !stub_positions.is_empty() {
            self.unobtained_positions.extend(stub_positions);
            return Ok(false);
        }
        // It must verify the certificates of the pages. If this fails, `Task::Chain` reports it.
        _ = self.write_chain(inventory);
        inventory.record_upload(plan.name);
        sink.commit_object()?;
        inventory.verified_names.insert(plan.name);
        Ok(true)
    }

    /// Reads verified segments again as far as the rate allows, and returns whether one has failed.
    fn scrub_segments(
        &mut self,
        inventory: &mut Inventory,
        rules: &BodyRules,
        body_trigger: &BodyTrigger,
    ) -> bool {
        let now = Instant::now();
        if self.scrub.pending_names.is_empty()
            && self.scrub.started_at.is_none_or(|time| time.elapsed() > SCRUB_INTERVAL)
        {
            self.scrub.pending_names.extend(&inventory.verified_names);
            self.scrub.pending_names.shuffle(&mut rand::rng());
            self.scrub.started_at = Some(now);
        }
        let earliest_time = now.checked_sub(CHECK_INTERVAL).unwrap_or(now);
        let (mut next_read_at, mut has_failed) =
            (self.scrub.next_read_at.map_or(earliest_time, |it| it.max(earliest_time)), false);
        while next_read_at <= now
            && !has_failed
            && self.get_body_trigger() == *body_trigger
            && let Some(name) = self.scrub.pending_names.pop()
        {
            if inventory.verified_names.contains(&name) {
                let plan = rules.plan_segment(name.first_position..=name.last_position);
                match self.source.check_object(&inventory.store.objects, &name, &plan) {
                    Ok(summary) if summary.has_planned_bodies => {
                        let seconds = summary.byte_count as f64 / SCRUB_BYTES_PER_SECOND;
                        next_read_at += Duration::from_secs_f64(seconds);
                    }
                    _ => has_failed = inventory.verified_names.remove(&name),
                }
            }
        }
        self.scrub.next_read_at = Some(next_read_at);
        has_failed
    }
}

fn is_store_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
