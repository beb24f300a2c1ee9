//! Tells light senders from those that cause an overload, by the bytes that each has recently offered.
//!
//! Senders share a fixed number of counters, so the memory is constant and no ID is stored.

use super::shares::{ClientId, Lease};

const COUNTER_COUNT: usize = 16_384;
/// All counters are halved when their sum reaches this: about 160,000 typical events.
const DECAY_THRESHOLD_BYTES: u64 = 32 << 20;
/// A sender is light if the sender of the average byte has offered this many times as much.
const LIGHT_SENDER_RATIO: u64 = 8;
/// Each reserve grows by one byte for this many that other senders get verified.
const BYTES_PER_RESERVED_BYTE: usize = 16;
/// Each reserve holds at most the admission limit of consensus divided by this.
const RESERVE_DIVISOR: usize = 8;

/// The recently offered bytes of one kind of sender.
struct UsageCounters {
    byte_counts: Box<[u32]>,
    total_bytes: u64,
    sum_of_squares: u64,
    /// The bytes that light senders may still submit during an overload.
    reserve_bytes: usize,
}

/// The usage by client and by connection. Each has its own reserve, so the many light connections of
/// one heavy client cannot take that of other clients.
#[derive(Default)]
pub(super) struct SenderUsage {
    clients: UsageCounters,
    connections: UsageCounters,
}

impl Default for UsageCounters {
    fn default() -> Self {
        let byte_counts = vec![0; COUNTER_COUNT].into();
        Self { byte_counts, total_bytes: 0, sum_of_squares: 0, reserve_bytes: 0 }
    }
}

impl UsageCounters {
    fn add_bytes(&mut self, key: u64, byte_count: usize) {
        if self.total_bytes >= DECAY_THRESHOLD_BYTES {
            self.byte_counts.iter_mut().for_each(|count| *count /= 2);
            let counts = self.byte_counts.iter().map(|count| u64::from(*count));
            self.total_bytes = counts.clone().sum();
            self.sum_of_squares = counts.map(|count| count.pow(2)).sum();
        }
        let count = &mut self.byte_counts[key as usize % COUNTER_COUNT];
        self.sum_of_squares -= u64::from(*count).pow(2);
        *count += byte_count as u32;
        self.sum_of_squares += u64::from(*count).pow(2);
        self.total_bytes += byte_count as u64;
    }

    fn is_light(&self, key: u64) -> bool {
        let count = u64::from(self.byte_counts[key as usize % COUNTER_COUNT]);
        count * LIGHT_SENDER_RATIO * self.total_bytes < self.sum_of_squares
    }

    fn try_use_reserve(&mut self, key: u64, byte_count: usize) -> bool {
        let is_granted = byte_count <= self.reserve_bytes && self.is_light(key);
        self.reserve_bytes -= if is_granted { byte_count } else { 0 };
        is_granted
    }
}

impl SenderUsage {
    /// Counts a submission of `byte_count` bytes. Returns whether a reserve covers it.
    pub fn record_submission(&mut self, lease: &Lease, byte_count: usize) -> bool {
        self.record_bytes(lease.client_id.0.into(), lease.connection_id.0, byte_count)
    }

    fn record_bytes(&mut self, client_key: u64, connection_key: u64, byte_count: usize) -> bool {
        self.clients.add_bytes(client_key, byte_count);
        self.connections.add_bytes(connection_key, byte_count);
        self.clients.try_use_reserve(client_key, byte_count)
            || self.connections.try_use_reserve(connection_key, byte_count)
    }

    /// Adds to the reserves for `verified_bytes` of submissions that they have not covered.
    pub fn refill_reserves(&mut self, verified_bytes: usize, admission_limit_bytes: usize) {
        for counters in [&mut self.clients, &mut self.connections] {
            let byte_count = counters.reserve_bytes + verified_bytes / BYTES_PER_RESERVED_BYTE;
            counters.reserve_bytes = byte_count.min(admission_limit_bytes / RESERVE_DIVISOR);
        }
    }

    pub fn is_light_client(&self, client_id: ClientId) -> bool {
        self.clients.is_light(client_id.0.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENT_BYTES: usize = 200;

    /// Returns a usage with reserves of 10 events each.
    fn create_usage() -> SenderUsage {
        let mut usage = SenderUsage::default();
        usage.refill_reserves(1 << 30, 10 * EVENT_BYTES * RESERVE_DIVISOR);
        usage
    }

    #[test]
    fn equal_senders_get_no_reserve_and_a_light_connection_gets_a_bounded_one() {
        let mut usage = create_usage();
        assert!((0..1000).all(|index| !usage.record_bytes(0, index % 50, 1000 * EVENT_BYTES)));
        assert_eq!((0..20).filter(|_| usage.record_bytes(0, 50, EVENT_BYTES)).count(), 10);
    }

    #[test]
    fn the_light_connections_of_a_heavy_client_leave_the_reserve_of_other_clients() {
        let mut usage = create_usage();
        usage.record_bytes(0, 0, 1 << 20);
        assert_eq!((1..1000).filter(|key| usage.record_bytes(0, *key, EVENT_BYTES)).count(), 10);
        assert_eq!((0..20).filter(|_| usage.record_bytes(1, 1000, EVENT_BYTES)).count(), 10);
    }

    #[test]
    fn a_client_that_stops_becomes_light() {
        let mut usage = create_usage();
        (0..1000).for_each(|_| _ = usage.record_bytes(0, 0, 1 << 20));
        assert!(!usage.is_light_client(ClientId(0)));
        (0..100).for_each(|_| _ = usage.record_bytes(1, 1, 1 << 20));
        assert!(usage.is_light_client(ClientId(0)) && !usage.is_light_client(ClientId(1)));
    }
}
