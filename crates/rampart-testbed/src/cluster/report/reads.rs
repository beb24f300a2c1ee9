//! The figures of the reads from a public server.

use crate::cluster::history::ReadSummary;
use std::fmt;

impl ReadSummary {
    /// Returns the sums of the counts, and the larger of each time.
    pub(super) fn merge(self, other: Self) -> Self {
        Self {
            point_read_count: self.point_read_count + other.point_read_count,
            failed_point_read_count: self.failed_point_read_count + other.failed_point_read_count,
            point_read_p50_us: self.point_read_p50_us.max(other.point_read_p50_us),
            point_read_p99_us: self.point_read_p99_us.max(other.point_read_p99_us),
            history_entry_count: self.history_entry_count + other.history_entry_count,
            failed_page_count: self.failed_page_count + other.failed_page_count,
            streamed_entry_count: self.streamed_entry_count + other.streamed_entry_count,
            failed_stream_count: self.failed_stream_count + other.failed_stream_count,
            max_stream_lag_ms: self.max_stream_lag_ms.max(other.max_stream_lag_ms),
        }
    }
}

impl fmt::Display for ReadSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} point reads ({} failed, p99 {:.1} ms), {} entries of history ({} pages failed), \
             {} streamed ({} streams failed, max lag {} ms)",
            self.point_read_count,
            self.failed_point_read_count,
            self.point_read_p99_us as f64 / 1e3,
            self.history_entry_count,
            self.failed_page_count,
            self.streamed_entry_count,
            self.failed_stream_count,
            self.max_stream_lag_ms
        )
    }
}
