//! The free space of the data directory's file system, and the time until the log has used it.

use crate::{ServerHandle, read_clock};
use rampart_core::Timestamp;
use rampart_types::DECODING_FRAGMENT_COUNT;
use rampart_types::api::{DiskSpace, PruningWait, StorageStatus};
use std::{collections::VecDeque, path::PathBuf, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The growth rate is the mean over this time, or over all samples while they span less.
const GROWTH_WINDOW: Duration = Duration::from_secs(3600);
/// A shorter observation would extrapolate a single burst.
const MIN_GROWTH_WINDOW: Duration = Duration::from_secs(60);
/// The time that an operator gets to add space.
const WARNING_DAY_COUNT: u64 = 7;
/// The same on a server that prunes. Its shards grow slowly, so an earlier warning costs little space.
pub(super) const PRUNING_WARNING_DAY_COUNT: u64 = 30;
/// The share of a segment that stays after pruning besides its shard: the table, the stripe roots and the seal.
const METADATA_SHARE: f64 = 0.0002;

/// Returns whether the free space lasts less than [`WARNING_DAY_COUNT`] days, or is below a tenth
/// of the file system, taken as 1 to 10 GB.
pub(super) fn is_low(disk: &DiskSpace) -> bool {
    let reserve_bytes = (disk.total_bytes / 10).clamp(1_000_000_000, 10_000_000_000);
    disk.free_bytes < reserve_bytes.max(disk.growth_bytes_per_day * WARNING_DAY_COUNT)
}

/// The log's growth in recent intervals during which the server was `current`. In others it may
/// catch up, which stores entries much faster than the federation adds them.
#[derive(Default)]
struct GrowthWindow {
    /// The last sample, if the server was `current` then.
    last_sample: Option<(Timestamp, u64)>,
    /// The end, the duration and the added bytes of each interval.
    intervals: VecDeque<(Timestamp, Duration, u64)>,
}

impl GrowthWindow {
    /// Returns the growth in bytes a day, or 0 while the intervals cover less than
    /// [`MIN_GROWTH_WINDOW`]. `stored_bytes` is `None` unless the server is `current`.
    fn add_sample(&mut self, now: Timestamp, stored_bytes: Option<u64>) -> u64 {
        if let Some(((sampled_at, old_bytes), new_bytes)) = self.last_sample.zip(stored_bytes) {
            self.intervals.push_back((now, now - sampled_at, new_bytes.saturating_sub(old_bytes)));
        }
        self.last_sample = stored_bytes.map(|bytes| (now, bytes));
        self.intervals.retain(|(ended_at, ..)| now - *ended_at < GROWTH_WINDOW);
        let duration: Duration = self.intervals.iter().map(|interval| interval.1).sum();
        let added_bytes: u64 = self.intervals.iter().map(|interval| interval.2).sum();
        if duration < MIN_GROWTH_WINDOW { 0 } else { added_bytes * 86_400 / duration.as_secs() }
    }
}

/// Returns the share of the log's growth that stays in `data/`.
fn estimate_retained_share(handle: &ServerHandle) -> f64 {
    let storage = &handle.get_ledger_status().storage;
    let is_blocked = storage.pruning_wait.is_some_and(|it| it != PruningWait::Retention);
    let fragment_count = match handle.get_member_index() {
        Some(_) if handle.get_config().shard_store_url.is_none() => {
            handle.get_configuration().get_committee().get_shard_fragment_count()
        }
        _ => 0,
    };
    let segment_share =
        if storage.max_bytes.is_none() || is_blocked { 1.0 } else { METADATA_SHARE };
    segment_share + fragment_count as f64 / DECODING_FRAGMENT_COUNT as f64
}

impl ServerHandle {
    /// Returns the ledger's last measurement of `data/`, with the time until that is full.
    pub fn get_storage_status(&self) -> StorageStatus {
        let status = self.get_ledger_status().storage.clone();
        let growth = self.0.health.get_disk_space().map_or(0, |it| it.growth_bytes_per_day);
        let retained_bytes = status.used_bytes.saturating_sub(status.prunable_bytes);
        let free_bytes = status.capacity_bytes.map(|it| it.saturating_sub(retained_bytes));
        StorageStatus {
            days_until_full: free_bytes.and_then(|it| it.checked_div(growth)),
            ..status
        }
    }
}

/// Updates the server's [`DiskSpace`] forever. A blocked file system delays only this task.
pub(crate) async fn monitor_disk_space(handle: ServerHandle, data_directory: PathBuf) {
    let mut window = GrowthWindow::default();
    loop {
        let is_current = handle.is_log_current();
        let stored_bytes = is_current.then(|| handle.get_log_reader().estimate_stored_bytes());
        let log_growth = window.add_sample(read_clock(), stored_bytes);
        let growth_bytes_per_day = (log_growth as f64 * estimate_retained_share(&handle)) as u64;
        let path = data_directory.clone();
        let result = tokio::task::spawn_blocking(move || rustix::fs::statvfs(path).ok()).await;
        *handle.0.health.disk_space.lock() = result.ok().flatten().map(|statistics| DiskSpace {
            free_bytes: statistics.f_bavail * statistics.f_frsize,
            total_bytes: statistics.f_blocks * statistics.f_frsize,
            growth_bytes_per_day,
        });
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    #[test]
    fn space_is_low_a_week_before_it_ends_or_below_the_reserve() {
        let check = |free_bytes, total_bytes, growth_bytes_per_day| {
            is_low(&DiskSpace { free_bytes, total_bytes, growth_bytes_per_day })
        };
        assert!(check(1400 * GB, 4000 * GB, 202 * GB));
        assert!(!check(1420 * GB, 4000 * GB, 202 * GB));
        assert!(check(9 * GB, 4000 * GB, 0) && !check(11 * GB, 4000 * GB, 0));
        assert!(check(GB / 2, GB, 0) && !check(3 * GB, 20 * GB, 0));
    }

    #[test]
    fn growth_is_the_mean_of_the_last_hour() {
        let mut window = GrowthWindow::default();
        let rates = [(0, 0), (30, 3000), (60, 6000), (3660, 6000)]
            .map(|(seconds, bytes)| window.add_sample(Duration::from_secs(seconds), Some(bytes)));
        assert_eq!(rates, [0, 0, 100 * 86_400, 0]);
    }

    #[test]
    fn growth_excludes_a_catch_up_and_keeps_the_samples_before_it() {
        let mut window = GrowthWindow::default();
        let samples =
            [(0, Some(0)), (40, Some(4000)), (45, None), (50, Some(GB)), (70, Some(GB + 2000))];
        let rates =
            samples.map(|(seconds, bytes)| window.add_sample(Duration::from_secs(seconds), bytes));
        assert_eq!(rates, [0, 0, 0, 0, 100 * 86_400]);
    }
}
