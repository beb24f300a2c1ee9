//! Keeps the written bytes below the uplink's rate.

use crate::Timestamp;
use std::time::Duration;

/// The share of the uplink to which all messages and their packet headers are paced. TCP's
/// acknowledgements and clients use the rest.
const PACED_SHARE_OF_UPLINK: f64 = 0.9;
const PACKET_PAYLOAD_BYTES: usize = 1448;
/// Ethernet, IP and TCP headers, and a share of the TLS record's.
pub const PACKET_OVERHEAD_BYTES: usize = 90;
/// The uplink time of the largest burst, which bounds the wait of a vertex in a router's queue.
pub(super) const MIN_BURST_DURATION: Duration = Duration::from_millis(25);
/// The control messages of one round for one peer, with their packet headers: a vertex, a share, an
/// aggregate and occasional requests.
pub const CONTROL_BYTES_PER_ROUND: usize = 1024;

/// Returns the shortest round whose control messages for `peer_count` peers fit half of the paced rate.
pub fn compute_min_round_interval(peer_count: usize, upload_bytes_per_second: u64) -> Duration {
    let bytes_per_second = upload_bytes_per_second.max(1) as f64 * PACED_SHARE_OF_UPLINK / 2.0;
    Duration::from_secs_f64((peer_count * CONTROL_BYTES_PER_ROUND) as f64 / bytes_per_second)
}

/// Returns the number of packets that carry a write of `byte_count` bytes.
pub fn count_packets(byte_count: usize) -> usize {
    byte_count.div_ceil(PACKET_PAYLOAD_BYTES)
}

/// Returns the size of a write of `byte_count` bytes with its packet headers.
pub fn compute_wire_bytes(byte_count: usize) -> usize {
    byte_count + count_packets(byte_count) * PACKET_OVERHEAD_BYTES
}

pub(super) struct Pacer {
    bytes_per_second: f64,
    burst_duration: Duration,
    /// The time at which the paced rate has paid for all writes.
    paid_until: Timestamp,
    /// The time at which half of the paced rate has paid for the charged unpaced writes.
    unpaced_paid_until: Timestamp,
    paused_until: Timestamp,
}

impl Pacer {
    pub fn new(upload_bytes_per_second: u64, round_interval: Duration) -> Self {
        Self {
            bytes_per_second: upload_bytes_per_second.max(1) as f64 * PACED_SHARE_OF_UPLINK,
            // A driver may poll as rarely as 24 times a round.
            burst_duration: MIN_BURST_DURATION.max(round_interval / 12),
            paid_until: Timestamp::ZERO,
            unpaced_paid_until: Timestamp::ZERO,
            paused_until: Timestamp::ZERO,
        }
    }

    /// Returns the bytes that the paced rate allows in `duration`.
    pub fn compute_bytes(&self, duration: Duration) -> usize {
        (self.bytes_per_second * duration.as_secs_f64()) as usize
    }

    /// Returns the time that a write of `byte_count` bytes takes at the paced rate.
    pub fn compute_duration(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(compute_wire_bytes(byte_count) as f64 / self.bytes_per_second)
    }

    /// Returns whether a paced write may start. A full burst starts a pause of a quarter of its
    /// duration, which bounds the rate of the driver's wake-ups.
    pub fn poll_budget(&mut self, now: Timestamp) -> bool {
        if now >= self.paused_until && self.paid_until >= now + self.burst_duration {
            self.paused_until = self.paid_until - self.burst_duration * 3 / 4;
        }
        now >= self.paused_until
    }

    pub fn get_paused_until(&self) -> Timestamp {
        self.paused_until
    }

    pub fn charge_paced_write(&mut self, now: Timestamp, byte_count: usize) {
        self.paid_until = self.paid_until.max(now) + self.compute_duration(byte_count);
    }

    /// Control messages and retransmissions take at most half of the paced rate, so that short rounds
    /// on a slow uplink do not starve the other lanes.
    pub fn charge_unpaced_write(&mut self, now: Timestamp, byte_count: usize) {
        if self.unpaced_paid_until <= now + self.burst_duration * 4 {
            self.unpaced_paid_until =
                self.unpaced_paid_until.max(now) + self.compute_duration(byte_count) * 2;
            self.charge_paced_write(now, byte_count);
        }
    }
}
