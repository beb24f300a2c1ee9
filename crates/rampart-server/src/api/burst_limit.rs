//! Bounds the bytes that consensus gets after its last decision to admit events.
//!
//! That decision is read when a request arrives, so all simultaneous requests pass it.

use rampart_core::consensus::Admission;

/// The bound, in multiples of the admission limit, which is about one second of throughput.
/// It covers the requests that collect during a pause of 2 s.
const ADMISSION_LIMIT_FACTOR: usize = 3;

/// The bytes of events that the latest [`Admission::Open`] does not account for.
#[derive(Default)]
pub(super) struct BurstLimit {
    byte_count: usize,
}

impl BurstLimit {
    /// Notes an `admission` that accounts for all but `unprocessed_bytes`.
    pub fn observe_admission(&mut self, admission: Admission, unprocessed_bytes: usize) {
        if admission == Admission::Open {
            self.byte_count = unprocessed_bytes;
        }
    }

    /// Returns whether one more request may be admitted.
    pub fn has_room(&self, admission_limit_bytes: usize) -> bool {
        self.byte_count <= ADMISSION_LIMIT_FACTOR * admission_limit_bytes
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn simultaneous_requests_are_bounded_until_consensus_has_room_for_them() {
        let mut limit = BurstLimit::default();
        let mut count_admitted = |admission, unprocessed_bytes| {
            limit.observe_admission(admission, unprocessed_bytes);
            (0..100)
                .filter(|_| limit.has_room(1000).then(|| limit.add_bytes(900)).is_some())
                .count()
        };
        assert_eq!(count_admitted(Admission::Open, 0), 4);
        assert_eq!(count_admitted(Admission::Open, 3600), 0);
        assert_eq!(count_admitted(Admission::Overloaded, 0), 0);
        assert_eq!(count_admitted(Admission::Open, 900), 3);
    }

    /// The admission limit of an idle server is half a second of its initial rate.
    #[test]
    #[should_panic(expected = "known issue fix-api-03")]
    fn an_idle_server_admits_a_burst_of_two_seconds() {
        const BYTES_PER_SECOND: usize = 1_000_000;
        let mut limit = BurstLimit::default();
        limit.add_bytes(2 * BYTES_PER_SECOND);
        assert!(limit.has_room(BYTES_PER_SECOND / 2), "known issue fix-api-03: it is refused");
    }

    /// Admission calls `has_room` once for each request, and then adds all of its events.
    #[test]
    #[should_panic(expected = "known issue api/14")]
    fn a_slow_server_admits_at_most_five_seconds_of_its_throughput() {
        const BYTES_PER_SECOND: usize = 100_000;
        let mut limit = BurstLimit::default();
        if limit.has_room(BYTES_PER_SECOND) {
            limit.add_bytes(rampart_types::api::MAX_BULK_REQUEST_BYTES);
        }
        assert!(
            limit.byte_count <= 5 * BYTES_PER_SECOND,
            "known issue api/14: the decision ignores the size of the request"
        );
    }
}
