//! Withholds the bodies of approved orders, and removes those of enacted ones from the segments (E4, E5).

use super::{Log, LogMaintenance, LogReader, withheld::scan_old_segment};
use crate::Disk;
use crate::checksum::{read_sealed_file, write_sealed_file};
use crate::error::LogResult;
use crate::segment::list_log_files;
use crate::segment::list_stored_segments;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use rampart_core::ledger::StoreError;
use rampart_types::{BodyPolicy, ErasureTarget, Position, TargetIndex};
use std::collections::BTreeSet;
use std::{io, sync::Arc};

const FILE_NAME: &str = "orders";
/// The stored targets that one step of maintenance reads.
const CHECKED_TARGETS_PER_STEP: usize = 256;
const ALL_POSITIONS: std::ops::RangeInclusive<Position> = Position(0)..=Position(u64::MAX);

/// What a start must know before the ledger has restored its control state.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct StoredOrders {
    approved: TargetIndex,
    /// The enacted targets whose segments have not been rewritten since.
    unremoved: BTreeSet<ErasureTarget>,
}

#[derive(Default)]
struct Progress {
    stored: StoredOrders,
    /// Whether the ledger has set a policy since the start.
    has_policy: bool,
    /// Each process reads all stored targets once, which covers a restored backup and the writes
    /// before the first policy. This is the next position to read.
    unchecked_position: Option<Position>,
    /// The number of such checks that have started.
    check_count: u64,
    /// See [`LogMaintenance::set_former_targets`].
    former_targets: Vec<ErasureTarget>,
}

impl Progress {
    /// Returns the targets that readers withhold besides the enacted ones. Those without a known order have position 0.
    fn build_withheld_targets(&self) -> TargetIndex {
        let unremoved = self.stored.unremoved.iter().filter(|_| !self.has_policy);
        let others: Vec<_> = unremoved.chain(&self.former_targets).copied().collect();
        let mut targets = self.stored.approved.clone();
        if !others.is_empty() {
            targets.insert_order(Position(0), &others);
        }
        targets
    }
}

pub(super) struct OrderedBodies {
    disk: Arc<dyn Disk>,
    /// Readers take it, so no disk operation holds it.
    policy: RwLock<BodyPolicy>,
    progress: Mutex<Progress>,
}

impl OrderedBodies {
    /// A log that is not writable is read by a command, which gets every stored body.
    pub fn open(disk: Arc<dyn Disk>, is_writable: bool) -> io::Result<Self> {
        let stored = read_sealed_file::<StoredOrders>(&*disk, FILE_NAME)?.unwrap_or_default();
        let (progress, mut policy) =
            (Progress { stored, ..Progress::default() }, BodyPolicy::default());
        if is_writable {
            policy.approved = progress.build_withheld_targets();
        }
        Ok(Self { disk, policy: policy.into(), progress: progress.into() })
    }

    pub fn get_policy(&self) -> BodyPolicy {
        self.policy.read().clone()
    }

    /// Applies `update`, and stores the result if it has changed.
    fn update_stored(
        &self,
        progress: &mut Progress,
        update: impl FnOnce(&mut StoredOrders),
    ) -> io::Result<()> {
        let mut stored = progress.stored.clone();
        update(&mut stored);
        if stored != progress.stored {
            write_sealed_file(&*self.disk, FILE_NAME, &stored)?;
            progress.stored = stored;
        }
        Ok(())
    }
}

impl Log {
    /// Takes the certified `policy`. A log without a head is empty, or has just installed a snapshot.
    pub(super) fn set_body_policy(&self, mut policy: BodyPolicy, has_head: bool) -> io::Result<()> {
        let orders = &self.withheld.orders;
        let (previous, progress) = (orders.get_policy(), &mut *orders.progress.lock());
        let is_first_policy = !std::mem::replace(&mut progress.has_policy, true);
        // Most targets are then in no file, or were never stored with their bodies.
        let needs_check = is_first_policy || !has_head;
        let has_new_targets = policy.enacted != previous.enacted;
        orders.update_stored(progress, |stored| {
            stored.approved = policy.approved.clone();
            if has_new_targets && !needs_check {
                let targets = policy.enacted.iter_targets(ALL_POSITIONS).map(|(target, _)| target);
                stored
                    .unremoved
                    .extend(targets.filter(|it| previous.enacted.find_order(it).is_none()));
            }
        })?;
        policy.approved = progress.build_withheld_targets();
        let is_changed = has_new_targets || policy.approved != previous.approved;
        self.withheld.block_writes(|| *orders.policy.write() = policy);
        if is_changed {
            self.withheld.increment_revision();
        }
        if has_new_targets {
            if needs_check {
                (progress.unchecked_position, progress.check_count) =
                    (Some(Position(0)), progress.check_count + 1);
            }
            self.withheld.request_wal_erasure();
            self.flush_queue.wake_maintenance();
        }
        Ok(())
    }

    /// Rewrites one segment that may have the bodies of enacted orders, and returns whether there was one.
    pub(super) fn remove_ordered_bodies(&self) -> LogResult<bool> {
        let orders = &self.withheld.orders;
        let targets = Vec::from_iter(orders.progress.lock().stored.unremoved.iter().copied());
        let Some(removed_targets) = self.remove_bodies(&targets)? else { return Ok(false) };
        orders.update_stored(&mut orders.progress.lock(), |stored| {
            removed_targets.iter().for_each(|target| _ = stored.unremoved.remove(target));
        })?;
        Ok(true)
    }

    /// Reads some stored targets of enacted orders, and schedules the removal of any body among them.
    /// Returns whether targets were unchecked.
    pub(super) fn check_ordered_bodies(&self) -> LogResult<bool> {
        let orders = &self.withheld.orders;
        let progress = orders.progress.lock();
        let (Some(position), check_count) = (progress.unchecked_position, progress.check_count)
        else {
            return Ok(false);
        };
        drop(progress);
        let files = list_stored_segments(&list_log_files(&*self.disk)?);
        let first_position = position.max(files.first().copied().unwrap_or(Position(u64::MAX)));
        let enacted = orders.get_policy().enacted;
        let list_targets =
            |last| enacted.iter_targets(first_position..=last).map(|(target, _)| target);
        let last_position =
            list_targets(Position(u64::MAX)).nth(CHECKED_TARGETS_PER_STEP).map(|it| it.position);
        self.schedule_removals(list_targets(last_position.unwrap_or(Position(u64::MAX))), &files)?;
        let mut progress = orders.progress.lock();
        // An installation may have restarted the check meanwhile.
        if progress.check_count == check_count {
            progress.unchecked_position = last_position.map(|position| position + 1);
        }
        Ok(true)
    }

    /// Schedules the removal of those `targets` whose bodies the log or the older `files` may have.
    fn schedule_removals(
        &self,
        targets: impl Iterator<Item = ErasureTarget>,
        files: &BTreeSet<Position>,
    ) -> LogResult<()> {
        let (orders, mut unremoved) = (&self.withheld.orders, Vec::new());
        let stored_positions =
            self.segments.get_first_position()..=self.get_served_tip().get_log_size();
        let mut scanned_files = BTreeSet::new();
        for target in targets {
            let Some(segment) = self.open_stored_segment(target.position, files)? else { continue };
            // One rewrite drops all torn records of the file.
            if target.position < *stored_positions.start()
                && scanned_files.insert(segment.get_first_position())
                && scan_old_segment(&segment)?
            {
                unremoved.push(target);
            }
            let positions = target.position..=target.position;
            let entry = self.segments.read_old_entries(&segment, positions, 1)?.pop();
            // A damaged record can hold most of the body.
            let may_have_body =
                entry.map_or(stored_positions.contains(&target.position), |entry| {
                    ErasureTarget::from_entry(&entry) == Some(target) && entry != entry.to_stub()
                });
            unremoved.extend(may_have_body.then_some(target));
        }
        Ok(orders.update_stored(&mut orders.progress.lock(), |stored| {
            stored.unremoved.extend(unremoved)
        })?)
    }
}

impl LogReader {
    /// Returns the certified policy, as far as the ledger has restored it. The methods of this type
    /// return stubs for the targets of its approved and enacted orders (E4).
    pub fn get_body_policy(&self) -> BodyPolicy {
        self.log.withheld.orders.get_policy()
    }

    /// Returns the number of enacted targets whose bodies the segments may still hold.
    pub fn count_unremoved_targets(&self) -> u64 {
        self.log.withheld.orders.progress.lock().stored.unremoved.len() as u64
    }
}

impl LogMaintenance {
    /// Returns the targets of the certified enacted orders, or `None` until the ledger has set them.
    pub fn get_enacted_targets(&self) -> Option<TargetIndex> {
        let orders = &self.0.withheld.orders;
        orders.progress.lock().has_policy.then(|| orders.get_policy().enacted)
    }

    /// Replaces the targets that an order has erased on this server, but no order of its log. Readers
    /// get their stubs, no write stores their bodies, and the ledger does not request them (N5).
    pub fn set_former_targets(&self, targets: &BTreeSet<ErasureTarget>) -> Result<(), StoreError> {
        let (log, orders) = (&*self.0, &self.0.withheld.orders);
        log.withheld.set_formerly_ordered_events(targets.iter().map(|target| target.id).collect());
        let mut progress = orders.progress.lock();
        progress.former_targets = targets.iter().copied().collect();
        orders.policy.write().approved = progress.build_withheld_targets();
        // Until the first policy, these are all targets of the log's own orders too.
        if targets.is_empty() || !progress.has_policy {
            return Ok(());
        }
        drop(progress);
        log.guard_write(|| {
            log.schedule_removals(
                targets.iter().copied(),
                &list_stored_segments(&list_log_files(&*log.disk)?),
            )
        })
    }
}
