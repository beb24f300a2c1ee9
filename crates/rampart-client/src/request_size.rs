//! Fits bulk requests to the client's uplink.

use crate::policy::INITIAL_BULK_BYTES;
use rampart_types::api::MAX_BULK_REQUEST_BYTES;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// Up to this submit timeout, a second request may not fit, so `INITIAL_BULK_BYTES` is no limit.
const SHORT_SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);
const SHRINK_FACTOR: usize = 8;
/// The size from which the client's uplink is a plausible cause of a late reply.
const LARGE_REQUEST_BYTES: usize = INITIAL_BULK_BYTES / SHRINK_FACTOR;

/// The size limit of a request, which all submissions of a client share. One event always fits.
pub struct RequestSize {
    max_bytes: AtomicUsize,
    is_measured: AtomicBool,
}

impl Default for RequestSize {
    fn default() -> Self {
        Self::new()
    }
}

impl RequestSize {
    /// Starts at a size that the minimum link carries.
    pub fn new() -> Self {
        Self { max_bytes: INITIAL_BULK_BYTES.into(), is_measured: false.into() }
    }

    /// Returns the limit of each of `request_count` requests that share the uplink.
    pub fn get_max_bytes(&self, submit_timeout: Duration, request_count: usize) -> usize {
        if submit_timeout <= SHORT_SUBMIT_TIMEOUT && !self.is_measured.load(Relaxed) {
            return MAX_BULK_REQUEST_BYTES;
        }
        self.max_bytes.load(Relaxed) / request_count
    }

    /// Forgets a measured size above the initial one, because the uplink may have become slower.
    pub fn limit_to_initial_size(&self) {
        self.max_bytes.fetch_min(INITIAL_BULK_BYTES, Relaxed);
    }

    /// Starts to time a request of `byte_count` bytes, which should take under `target_duration`.
    pub fn start_upload(&self, byte_count: usize, target_duration: Duration) -> Upload<'_> {
        let start_time = Instant::now();
        Upload { size: self, byte_count, target_duration, start_time, is_accepted: false }
    }
}

/// A request until the headers of its reply. It adapts the limit when it ends or is cancelled.
pub struct Upload<'a> {
    size: &'a RequestSize,
    byte_count: usize,
    target_duration: Duration,
    start_time: Instant,
    is_accepted: bool,
}

impl Upload<'_> {
    /// Records that the server has received the whole request.
    pub fn record_acceptance(&mut self) {
        self.is_accepted = true;
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        let speed_factor = self.target_duration.div_duration_f64(self.start_time.elapsed());
        // The failure of a small request is the server's, and says nothing about the uplink.
        let is_large = self.byte_count >= LARGE_REQUEST_BYTES;
        let RequestSize { max_bytes, is_measured } = self.size;
        if self.is_accepted {
            max_bytes.fetch_max((self.byte_count as f64 * speed_factor) as usize, Relaxed);
            is_measured.fetch_or(is_large, Relaxed);
        } else if speed_factor < 1.0 && is_large {
            max_bytes.fetch_min(self.byte_count / SHRINK_FACTOR, Relaxed);
            is_measured.store(true, Relaxed);
        }
    }
}
