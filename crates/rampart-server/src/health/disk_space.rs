//! The free space of the data directory's file system, and the time until the log has used it.

use crate::{ServerHandle, read_clock};
use rampart_core::Timestamp;
use rampart_types::api::{DiskSpace, ServerState};
use std::{collections::VecDeque, path::PathBuf, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The growth rate is the mean over this time, or over all samples while they span less.
const GROWTH_WINDOW: Duration = Duration::from_secs(3600);
/// A shorter observation would extrapolate a single burst.
const MIN_GROWTH_WINDOW: Duration = Duration::from_secs(60);
/// The time that an operator gets to add space.
const WARNING_DAY_COUNT: u64 = 7;

/// Returns whether the free space lasts less than [`WARNING_DAY_COUNT`] days, or is below a tenth
/// of the file system, taken as 1 to 10 GB.
pub(super) fn is_low(disk: &DiskSpace) -> bool {
    let reserve_bytes = (disk.total_bytes / 10).clamp(1_000_000_000, 10_000_000_000);
    disk.free_bytes < reserve_bytes.max(disk.growth_bytes_per_day * WARNING_DAY_COUNT)
}

/// Recent values of the number of bytes that this process has added to the log.
#[derive(Default)]
struct GrowthWindow(VecDeque<(Timestamp, u64)>);

impl GrowthWindow {
    /// Returns the growth in bytes a day, or 0 before [`MIN_GROWTH_WINDOW`] has passed.
    fn add_sample(&mut self, now: Timestamp, stored_bytes: u64) -> u64 {
        self.0.retain(|(sampled_at, _)| now - *sampled_at <= GROWTH_WINDOW);
        self.0.push_back((now, stored_bytes));
        let (started_at, initial_bytes) = self.0[0];
        if now - started_at < MIN_GROWTH_WINDOW {
            return 0;
        }
        (stored_bytes - initial_bytes) * 86_400 / (now - started_at).as_secs()
    }
}

/// Updates the server's [`DiskSpace`] forever. A blocked file system delays only this task.
pub(crate) async fn monitor_disk_space(handle: ServerHandle, data_directory: PathBuf) {
    let mut window = GrowthWindow::default();
    loop {
        // Catch-up stores entries much faster than the federation adds them.
        if handle.get_label().state != ServerState::Current {
            window = GrowthWindow::default();
        }
        let stored_bytes = handle.0.metrics.estimate_stored_bytes();
        let growth_bytes_per_day = window.add_sample(read_clock(), stored_bytes);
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
            .map(|(seconds, bytes)| window.add_sample(Duration::from_secs(seconds), bytes));
        assert_eq!(rates, [0, 0, 100 * 86_400, 0]);
    }
}
