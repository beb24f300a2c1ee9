//! The bodies that the operator has erased (E6), and the stubs whose bodies are still missing (E2).
//!
//! Readers omit an erased body without a disk write. The erasure appends the entry's stub, because
//! the last record of a position counts. A rewrite of the segment then drops the earlier record.

use super::orders::OrderedBodies;
use super::{Log, LogMaintenance};
use crate::Disk;
use crate::checksum::{read_sealed_file, write_sealed_file};
use crate::error::{LogResult, ignore_corruption};
use crate::segment::list_log_files;
use crate::segment::{RewriteEnd, Segment, list_stored_segments};
use parking_lot::{Mutex, RwLock};
use rampart_core::ledger::StoreError;
use rampart_types::{BodyPolicy, CommitIndex, Entry, ErasureTarget, EventId, Position};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{io, sync::Arc};

const FILE_NAME: &str = "withheld";

/// The events whose bodies a server must not store, each with its position.
pub type ErasedEvents = BTreeMap<EventId, Position>;

/// Has each position whose entry may be a stub that is not final, from before that stub is written.
/// The value is the event whose erasure is complete there.
type StubTable = BTreeMap<Position, Option<EventId>>;

pub(super) struct WithheldBodies {
    disk: Arc<dyn Disk>,
    /// Every write of entries holds the read lock, so no body is written after its erasure.
    erased_events: RwLock<ErasedEvents>,
    /// Has the erased events as approved targets. Readers take it, so no disk operation holds it.
    local_policy: RwLock<BodyPolicy>,
    /// See [`LogMaintenance::set_former_targets`].
    formerly_ordered_events: RwLock<Arc<HashSet<EventId>>>,
    pub orders: OrderedBodies,
    /// Tells the write-ahead log to discard the old contents of its files.
    pub wal_erasure_flag: Arc<AtomicBool>,
    stubs: Mutex<StubTable>,
    /// The served commit at which damage has last cancelled a rewrite.
    cancelled_at: Mutex<Option<CommitIndex>>,
    revision: AtomicU64,
}

/// Returns whether no segment of `disk` has the body of `id` any more. A server may be running.
pub fn is_erasure_complete(disk: &dyn Disk, id: &EventId, position: Position) -> io::Result<bool> {
    let stubs: StubTable = read_sealed_file(disk, FILE_NAME)?.unwrap_or_default();
    Ok(stubs.get(&position) == Some(&Some(*id)))
}

/// Makes every intact record of a `segment` outside the log readable, because no start or repair
/// corrects its tables. Returns whether it also has torn records, which can hold most of a body.
pub(super) fn scan_old_segment(segment: &Segment) -> io::Result<bool> {
    segment.rebuild_tables(0)?;
    Ok(segment.count_invalid_bytes()? > 0)
}

impl WithheldBodies {
    pub fn open(disk: Arc<dyn Disk>, is_writable: bool) -> io::Result<Self> {
        Ok(Self {
            formerly_ordered_events: RwLock::default(),
            orders: OrderedBodies::open(disk.clone(), is_writable)?,
            wal_erasure_flag: Arc::default(),
            stubs: Mutex::new(read_sealed_file(&*disk, FILE_NAME)?.unwrap_or_default()),
            disk,
            erased_events: RwLock::default(),
            local_policy: RwLock::default(),
            cancelled_at: Mutex::default(),
            revision: AtomicU64::new(0),
        })
    }

    pub fn is_erased(&self, id: &EventId) -> bool {
        self.erased_events.read().contains_key(id)
            || self.formerly_ordered_events.read().contains(id)
    }

    /// Returns the policies whose targets readers get as stubs: that of the orders, and the operator's.
    pub fn list_read_policies(&self) -> [BodyPolicy; 2] {
        [self.orders.get_policy(), self.local_policy.read().clone()]
    }

    fn set_local_policy(&self, events: &ErasedEvents) {
        let targets = events.iter().map(|(&id, &position)| ErasureTarget { position, id });
        let mut policy = BodyPolicy::default();
        policy.approved.insert_order(Position(0), &Vec::from_iter(targets));
        if std::mem::replace(&mut *self.local_policy.write(), policy.clone()) != policy {
            self.increment_revision();
        }
    }

    pub fn set_formerly_ordered_events(&self, ids: HashSet<EventId>) {
        *self.formerly_ordered_events.write() = Arc::new(ids);
    }

    /// Runs `operation` while no entries are being written.
    pub fn block_writes(&self, operation: impl FnOnce()) {
        let _guard = self.erased_events.write();
        operation()
    }

    pub fn request_wal_erasure(&self) {
        self.wal_erasure_flag.store(true, Ordering::SeqCst);
    }

    pub fn get_revision(&self) -> u64 {
        self.revision.load(Ordering::SeqCst)
    }

    /// Follows a write that may have removed or restored the body of a served entry.
    pub fn increment_revision(&self) {
        self.revision.fetch_add(1, Ordering::SeqCst);
    }

    pub fn find_missing_body(&self, first_position: Position) -> Option<Position> {
        self.stubs.lock().range(first_position..).find(|(_, id)| id.is_none()).map(|it| *it.0)
    }

    pub fn set_bodies_missing(&self, positions: &[Position], is_missing: bool) -> io::Result<()> {
        if positions.is_empty() {
            return Ok(());
        }
        self.update_stubs(|stubs| {
            for position in positions {
                if stubs.entry(*position).or_default().is_none() && !is_missing {
                    stubs.remove(position);
                }
            }
        })
    }

    /// Applies `update` to the table, and stores it if it has changed.
    fn update_stubs(&self, update: impl FnOnce(&mut StubTable)) -> io::Result<()> {
        let mut stubs = self.stubs.lock();
        let mut new_stubs = stubs.clone();
        update(&mut new_stubs);
        if new_stubs != *stubs {
            write_sealed_file(&*self.disk, FILE_NAME, &new_stubs)?;
            *stubs = new_stubs;
        }
        Ok(())
    }

    /// Calls `write` with `entries`, of which the erased ones and the targets of enacted orders are stubs.
    pub fn write_without_erased_bodies<T>(
        &self,
        entries: &[Entry],
        write: impl FnOnce(&[Entry]) -> io::Result<T>,
    ) -> io::Result<T> {
        let erased_events = self.erased_events.read();
        let (former_ids, enacted) =
            (self.formerly_ordered_events.read().clone(), self.orders.get_policy().enacted);
        let is_final = |entry: &Entry| enacted.find_entry_order(entry).is_some();
        let is_erased = |entry: &Entry| {
            let id = entry.get_id();
            erased_events.contains_key(&id) || former_ids.contains(&id) || is_final(entry)
        };
        if erased_events.is_empty() && former_ids.is_empty() && enacted.is_empty()
            || !entries.iter().any(is_erased)
        {
            return write(entries);
        }
        let (mut entries, mut positions) = (entries.to_vec(), Vec::new());
        for entry in entries.iter_mut().filter(|it| is_erased(it) && !it.is_control_record()) {
            entry.remove_body();
            positions.extend((!is_final(entry)).then_some(entry.position));
        }
        self.set_bodies_missing(&positions, true)?;
        write(&entries)
    }
}

impl super::LogReader {
    /// Returns whether the operator or an enacted order has erased any body.
    pub fn has_erasures(&self) -> bool {
        let (withheld, [ordered, local]) =
            (&self.log.withheld, self.log.withheld.list_read_policies());
        !ordered.enacted.is_empty()
            || !local.approved.is_empty()
            || !withheld.formerly_ordered_events.read().is_empty()
    }

    /// Returns the erased events whose bodies reads omit now. A change raises the body revision.
    pub fn list_erased_events(&self) -> ErasedEvents {
        let targets = self.log.withheld.local_policy.read().approved.clone();
        let targets = targets.iter_targets(Position(0)..=Position(u64::MAX));
        targets.map(|(target, _)| (target.id, target.position)).collect()
    }
}

impl LogMaintenance {
    /// Makes readers omit the bodies of `events` instead of the earlier ones, and writes nothing.
    pub fn withhold_erased_bodies(&self, events: &ErasedEvents) {
        self.0.withheld.set_local_policy(events);
    }

    /// Replaces the list of erased events. Readers get their stubs when this returns, also with an
    /// error. [`Self::run_step`] removes their bodies from the disk. The ledger fetches all others again.
    pub fn set_erased_events(&self, events: ErasedEvents) -> Result<(), StoreError> {
        let (log, withheld) = (&*self.0, &self.0.withheld);
        withheld.set_local_policy(&events);
        log.guard_write(|| {
            let mut erased_events = withheld.erased_events.write();
            withheld.update_stubs(|stubs| {
                stubs.values_mut().for_each(|it| _ = it.take_if(|id| !events.contains_key(id)))
            })?;
            if events.keys().any(|id| !erased_events.contains_key(id)) {
                withheld.request_wal_erasure();
            }
            let has_changed = std::mem::replace(&mut *erased_events, events) != *erased_events;
            drop(erased_events);
            // Pruned entries lose their bodies in each read, without a write.
            if has_changed {
                withheld.increment_revision();
            }
            log.append_erased_stubs().map(drop)
        })
    }
}

impl Log {
    /// Appends the stub of each served entry whose erasure is incomplete, and returns those erasures.
    /// A damaged entry waits for its repair. One before the log is returned unread, because a file that
    /// an installation or the backfill has left can hold it.
    pub(super) fn append_erased_stubs(&self) -> LogResult<Vec<ErasureTarget>> {
        let (withheld, log_size) = (&self.withheld, self.get_served_tip().get_log_size());
        let mut candidates = withheld.erased_events.read().clone();
        let stubs = withheld.stubs.lock();
        candidates.retain(|id, it| *it <= log_size && stubs.get(it) != Some(&Some(*id)));
        drop(stubs);
        let mut erasures = Vec::new();
        for (id, position) in candidates {
            if position < self.segments.get_first_position() {
                erasures.push(ErasureTarget { position, id });
                continue;
            }
            let entries = ignore_corruption(self.segments.read_entries(position..=position, 1))?;
            // A resume may have given the position to another event.
            let Some(entries) = entries.filter(|it| it[0].get_id() == id) else { continue };
            if !entries[0].is_stub() {
                let (segment, _) = self.segments.find_segment(position)?;
                let hashes = Entry::compute_leaf_hashes(&entries);
                // It needs no sync, because a start repeats it before the first read.
                let append = |it: &_| segment.append_records(it, &hashes, None, position);
                withheld.write_without_erased_bodies(&entries, append)?;
                withheld.increment_revision();
            }
            erasures.push(ErasureTarget { position, id });
        }
        Ok(erasures)
    }

    /// Rewrites one segment that may have erased bodies, and returns whether there was one.
    pub(super) fn remove_erased_bodies(&self) -> LogResult<bool> {
        let Some(targets) = self.remove_bodies(&self.append_erased_stubs()?)? else {
            return Ok(false);
        };
        let rows = targets.into_iter().map(|target| (target.position, Some(target.id)));
        self.withheld.update_stubs(|stubs| stubs.extend(rows))?;
        Ok(true)
    }

    /// Opens the segment that may have `position`. It is one of the log, or else of the older `files`
    /// that an installation has left for the backfill.
    pub(super) fn open_stored_segment(
        &self,
        position: Position,
        files: &BTreeSet<Position>,
    ) -> io::Result<Option<Arc<Segment>>> {
        match position >= self.segments.get_first_position() {
            true => Ok(Some(self.segments.find_segment(position)?.0)),
            false => files
                .range(..=position)
                .next_back()
                .map(|it| self.segments.open_segment(*it))
                .transpose(),
        }
    }

    /// Removes the bodies of those of the erased `targets` that one segment has, and returns the
    /// targets that need no more work, if any.
    pub(super) fn remove_bodies(
        &self,
        targets: &[ErasureTarget],
    ) -> LogResult<Option<Vec<ErasureTarget>>> {
        let (tip, mut cancelled_at) = (self.get_served_tip(), self.withheld.cancelled_at.lock());
        if targets.is_empty() || *cancelled_at == Some(tip.get_commit_index()) {
            return Ok(None);
        }
        let files = list_stored_segments(&list_log_files(&*self.disk)?);
        let (first_position, mut groups) =
            (self.segments.get_first_position(), BTreeMap::<_, Vec<_>>::new());
        for target in targets.iter().filter(|it| it.position <= tip.get_log_size()) {
            let segment_start = match target.position >= first_position {
                true => Some(self.segments.find_bounds(target.position)?.0),
                false => files.range(..=target.position).next_back().copied(),
            };
            groups.entry(segment_start).or_default().push(*target);
        }
        let damaged_ranges = self.segments.list_damaged_ranges();
        for (segment_start, targets) in groups {
            let Some(segment_start) = segment_start else { return Ok(Some(targets)) };
            let mut served_end = None;
            if segment_start >= first_position {
                let last_position = self.segments.find_bounds(segment_start)?.1;
                let positions =
                    segment_start..=*served_end.insert(last_position.min(tip.get_log_size()));
                // The read starts the repair of any damage, whose record a rewrite could drop.
                if damaged_ranges.iter().any(|range| positions.contains(range.start()))
                    || ignore_corruption(self.segments.visit_entries(positions, |_| {}))?.is_none()
                {
                    continue;
                }
            }
            if self.rewrite_without_bodies(
                &*self.segments.open_segment(segment_start)?,
                &targets,
                served_end,
            )? {
                return Ok(Some(targets));
            }
            *cancelled_at = Some(tip.get_commit_index());
        }
        Ok(None)
    }

    /// Returns `false` if damage has cancelled the rewrite of a segment of the log, whose served
    /// entries end at `served_end`.
    fn rewrite_without_bodies(
        &self,
        segment: &Segment,
        targets: &[ErasureTarget],
        served_end: Option<Position>,
    ) -> LogResult<bool> {
        let has_torn_records = served_end.is_none() && scan_old_segment(segment)?;
        let mut positions = Vec::new();
        for ErasureTarget { position, id } in targets.iter().copied() {
            let entry = self.segments.read_old_entries(segment, position..=position, 1)?.pop();
            if entry.is_none() && served_end.is_some() {
                return Ok(false);
            }
            let Some(entry) =
                entry.filter(|it| ErasureTarget::from_entry(it).is_some_and(|it| it.id == id))
            else {
                continue;
            };
            let stubs = [entry.to_stub()];
            segment.append_records(&stubs, &Entry::compute_leaf_hashes(&stubs), None, position)?;
            positions.push(position);
        }
        if has_torn_records || !positions.is_empty() {
            let end = RewriteEnd::AtLeast(served_end.unwrap_or_default());
            if !segment.rewrite_file(end, |_, _| true, served_end.is_some())? {
                return Ok(false);
            }
            segment.flush_tables()?;
        }
        // If the stub was unreadable, the rewrite has kept the record before it.
        for position in positions.iter().copied() {
            let entry = self.segments.read_old_entries(segment, position..=position, 1)?.pop();
            if entry.map_or(served_end.is_some(), |it| it != it.to_stub()) {
                return Ok(false);
            }
        }
        for position in positions {
            self.erase_filter_columns(segment.get_first_position(), position)?;
        }
        Ok(true)
    }
}
