//! The static rate at which one author's batches are acknowledged (B5).

use crate::Federation;

/// The lowest link rate that an operator can configure.
pub const MIN_LINK_BYTES_PER_SECOND: u64 = 100_000;
/// The time in which the federation's link carries `round_payload_bytes`. The default of 6.4 MB
/// gives 200 Mbit/s.
const ROUND_PAYLOAD_SECONDS: f64 = 0.256;
/// The share of a link for batch replies. Own batches at peak load and vertices take another 42%.
const REPLY_SHARE_OF_LINK: f64 = 0.42;
/// The share of the acknowledged rate that an honest author uses, so that a receiver's backlog drains.
const PROPOSED_SHARE: f64 = 15.0 / 16.0;
/// The variation of the network delay that delays no acknowledgement of an honest author's batch.
const JITTER_SECONDS: f64 = 0.5;

/// The parameters of a token bucket for one author's batches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AuthorRate {
    pub bytes_per_second: f64,
    /// At least [`Federation::get_max_batch_bytes`].
    pub burst_bytes: usize,
}

impl Federation {
    /// Returns the link rate that `round_payload_bytes` implies.
    pub fn get_link_bytes_per_second(&self) -> u64 {
        (self.get_parameters().round_payload_bytes as f64 / ROUND_PAYLOAD_SECONDS) as u64
    }
}

impl AuthorRate {
    /// Returns the limit above which a receiver delays its acknowledgements. At this rate `f + 1`
    /// holders can supply the batches of `f` authors to `2f` requesters.
    ///
    /// `link_bytes_per_second` overrides the link rate that `round_payload_bytes` implies.
    pub fn for_receiver(federation: &Federation, link_bytes_per_second: Option<u64>) -> Self {
        let link_rate =
            link_bytes_per_second.unwrap_or(federation.get_link_bytes_per_second()) as f64;
        let requester_count = 2 * federation.committee.get_max_faulty().max(1);
        let bytes_per_second = link_rate * REPLY_SHARE_OF_LINK / requester_count as f64;
        let jitter_bytes = (bytes_per_second * JITTER_SECONDS) as usize;
        Self { bytes_per_second, burst_bytes: federation.get_max_batch_bytes() + jitter_bytes }
    }

    /// Returns the limit within which an honest author proposes, re-proposals included.
    pub fn for_author(federation: &Federation, link_bytes_per_second: Option<u64>) -> Self {
        let receiver_rate = Self::for_receiver(federation, link_bytes_per_second);
        Self {
            bytes_per_second: receiver_rate.bytes_per_second * PROPOSED_SHARE,
            burst_bytes: federation.get_max_batch_bytes(),
        }
    }
}
