//! The minimum charge of a small reply, which bounds the rate of messages that flooders cause.

use super::pacer::Pacer;
use crate::{Timestamp, link::TokenBucket};
use std::time::Duration;

/// The least that a reply is charged on a fast uplink, or beside own batches.
pub const MIN_REPLY_BYTES: usize = 2 << 10;
/// A slower uplink charges only what it carries in this time, which allows as many replies a second.
const MIN_REPLY_DURATION: Duration = Duration::from_micros(92);
/// The share of the uplink from which own batches keep the charge at [`MIN_REPLY_BYTES`]. Small replies
/// for flooders would otherwise take a third of a slow uplink from them.
const BATCH_SHARE_OF_UPLINK: f64 = 1.0 / 16.0;

pub(super) struct ReplyCharge {
    /// The charge while own batches are within [`BATCH_SHARE_OF_UPLINK`].
    idle_bytes: usize,
    /// The own batches above that share. An excess of up to two bursts is remembered.
    batch_load: TokenBucket,
    /// One second of that share.
    burst_bytes: usize,
}

impl ReplyCharge {
    pub fn new(pacer: &Pacer, upload_bytes_per_second: u64) -> Self {
        let batch_rate = upload_bytes_per_second as f64 * BATCH_SHARE_OF_UPLINK;
        Self {
            idle_bytes: pacer.compute_bytes(MIN_REPLY_DURATION).min(MIN_REPLY_BYTES),
            batch_load: TokenBucket::new(batch_rate),
            burst_bytes: batch_rate as usize,
        }
    }

    /// Records a write of `byte_count` bytes of own batches.
    pub fn observe_batch(&mut self, byte_count: usize, now: Timestamp) {
        let headroom_bytes = self.batch_load.get_balance(2 * self.burst_bytes, now);
        self.batch_load.spend(byte_count.min(headroom_bytes), now);
    }

    /// Returns the least that a reply is charged at `now`.
    pub fn get_min_bytes(&self, now: Timestamp) -> usize {
        if self.has_batch_load(now) { MIN_REPLY_BYTES } else { self.idle_bytes }
    }

    /// Returns whether own batches exceed [`BATCH_SHARE_OF_UPLINK`].
    pub fn has_batch_load(&self, now: Timestamp) -> bool {
        self.batch_load.get_balance(self.burst_bytes, now) == 0
    }
}
