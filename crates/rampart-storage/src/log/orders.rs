//! Withholds the bodies of approved orders, and removes those of enacted ones from the segments (E4, E5).

use super::{Log, LogMaintenance, LogReader};
use crate::Disk;
use crate::checksum::{read_sealed_file, write_sealed_file};
use crate::error::LogResult;
use crate::segment::list_stored_segments;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use rampart_types::{BodyPolicy, ErasureTarget, EventId, Position, TargetIndex};
use std::collections::{BTreeSet, HashSet};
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
        let stored = read_sealed_file::<StoredOrders>(&*disk, FILE_NAME)?;
        let (stored, mut policy) = (stored.unwrap_or_default(), BodyPolicy::default());
        if is_writable {
            policy.approved = stored.approved.clone();
            policy.approved.insert_order(Position(0), &Vec::from_iter(stored.unremoved.clone()));
        }
        let progress = Progress { stored, ..Progress::default() };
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
    pub(super) fn set_body_policy(&self, policy: BodyPolicy, has_head: bool) -> io::Result<()> {
        let orders = &self.withheld.orders;
        let (previous, progress) = (orders.get_policy(), &mut *orders.progress.lock());
        let is_first_policy = !std::mem::replace(&mut progress.has_policy, true);
        // Most targets are then in no file, or were never stored with their bodies.
        let needs_check = is_first_policy || !has_head;
        let has_new_targets = policy.enacted != previous.enacted;
        self.withheld.block_writes(|| *orders.policy.write() = policy.clone());
        if has_new_targets || policy.approved != previous.approved {
            self.withheld.increment_revision();
        }
        orders.update_stored(progress, |stored| {
            stored.approved = policy.approved.clone();
            if has_new_targets && !needs_check {
                let targets = policy.enacted.iter_targets(ALL_POSITIONS).map(|(target, _)| target);
                stored
                    .unremoved
                    .extend(targets.filter(|it| previous.enacted.find_order(it).is_none()));
            }
        })?;
        if has_new_targets {
            progress.unchecked_position =
                needs_check.then_some(Position(0)).or(progress.unchecked_position);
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
        let Some(position) = orders.progress.lock().unchecked_position else { return Ok(false) };
        let files = list_stored_segments(&self.disk.list_files()?);
        let first_position = position.max(files.first().copied().unwrap_or(Position(u64::MAX)));
        let (policy, mut next_position, mut unremoved) = (orders.get_policy(), None, Vec::new());
        for (index, (target, _)) in
            policy.enacted.iter_targets(first_position..=Position(u64::MAX)).enumerate()
        {
            if index >= CHECKED_TARGETS_PER_STEP && target.position > first_position {
                next_position = Some(target.position);
                break;
            }
            let Some(segment) = self.open_stored_segment(target.position, &files)? else {
                continue;
            };
            let positions = target.position..=target.position;
            let entry = self.segments.read_old_entries(&segment, positions, 1)?.pop();
            // A damaged record can hold most of the body.
            let may_have_body =
                entry.map_or(target.position >= self.segments.get_first_position(), |entry| {
                    ErasureTarget::from_entry(&entry) == Some(target) && entry != entry.to_stub()
                });
            unremoved.extend(may_have_body.then_some(target));
        }
        let progress = &mut *orders.progress.lock();
        progress.unchecked_position = next_position;
        orders.update_stored(progress, |stored| stored.unremoved.extend(unremoved))?;
        Ok(true)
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

    /// Replaces the events that an order has erased on this server, but no order of its log. No write
    /// stores their bodies, and the ledger does not request them (N5).
    pub fn set_formerly_ordered_events(&self, ids: HashSet<EventId>) {
        self.0.withheld.set_formerly_ordered_events(ids);
    }
}
