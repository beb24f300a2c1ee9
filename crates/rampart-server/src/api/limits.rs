//! The sizes of the API's shares, from the configuration and the limit on open files.

use super::shares::{RequestClass, ShareLimit};
use crate::Config;

const DEFAULT_MAX_PENDING_EVENT_COUNT: u64 = 200_000;
/// HTTP/1.1 needs a connection for each waiting submission: 7,500 a second for 2.5 s, and reads.
const DEFAULT_MAX_CONNECTION_COUNT: u64 = 32_768;
const DEFAULT_MAX_SUBSCRIBER_COUNT: u64 = 2048;
/// The sockets beyond the connection limit, on which a request can always arrive and be answered.
const SPARE_SOCKET_COUNT: usize = 128;
/// The fewest descriptors with which the API works.
pub const MIN_DESCRIPTOR_COUNT: usize = SPARE_SOCKET_COUNT + 64;
/// The share of writes grows with limits that are configured above their defaults.
const WRITE_BYTES_PER_CONNECTION: usize = 6 << 10;
const WRITE_BYTES_PER_PENDING_EVENT: usize = 1000;

/// The limits in force.
pub(super) struct ApiLimits {
    pub max_pending_event_count: usize,
    /// The limit on connections with an admitted request.
    pub max_connection_count: usize,
    pub max_subscriber_count: usize,
}

impl ApiLimits {
    /// `descriptor_count`, at least [`MIN_DESCRIPTOR_COUNT`], is what files and peers leave over.
    pub fn new(config: &Config, descriptor_count: usize) -> Self {
        let get_limit = |value: Option<u64>, default| value.unwrap_or(default) as usize;
        let configured_connection_count =
            get_limit(config.api_max_connection_count, DEFAULT_MAX_CONNECTION_COUNT);
        let max_connection_count =
            configured_connection_count.min(descriptor_count - SPARE_SOCKET_COUNT);
        if max_connection_count < configured_connection_count {
            tracing::info!(
                max_connection_count,
                "the limit on open files (ulimit -n) lowers api_max_connection_count"
            );
        }
        Self {
            max_pending_event_count: get_limit(
                config.api_max_pending_event_count,
                DEFAULT_MAX_PENDING_EVENT_COUNT,
            ),
            max_connection_count,
            max_subscriber_count: get_limit(
                config.api_max_subscriber_count,
                DEFAULT_MAX_SUBSCRIBER_COUNT,
            ),
        }
    }

    /// Returns the limit on all client sockets, idle ones included.
    pub fn get_max_socket_count(&self) -> usize {
        self.max_connection_count + SPARE_SOCKET_COUNT
    }

    pub fn get_share_limit(&self, class: RequestClass) -> ShareLimit {
        let write_bytes = (self.max_connection_count * WRITE_BYTES_PER_CONNECTION)
            .max(self.max_pending_event_count * WRITE_BYTES_PER_PENDING_EVENT);
        let (amount, unit, reserved_connection_parts) = match class {
            RequestClass::Write => (write_bytes.max(192 << 20), "bytes for submissions", 32),
            RequestClass::Stream => (self.max_subscriber_count, "stream subscribers", 2),
            RequestClass::LivePage => (64 << 20, "bytes for live pages", 1),
            RequestClass::PointRead => (64 << 20, "bytes for point reads", 2),
            RequestClass::History => (96 << 20, "bytes for history", 1),
            RequestClass::Health => (8 << 20, "bytes for health checks", 1),
            RequestClass::Refusal => (32 << 20, "bytes for refusals", 0),
        };
        let shedding_connection_parts = match class {
            RequestClass::History => 32,
            RequestClass::Write | RequestClass::Health => 64,
            _ => 54,
        };
        // The share of writes then suffices for a typical submission on each reserved connection.
        let min_connection_amount =
            if class == RequestClass::Write { 2 * WRITE_BYTES_PER_CONNECTION } else { 0 };
        ShareLimit {
            amount,
            min_connection_amount,
            unit,
            reserved_connection_parts,
            shedding_connection_parts,
        }
    }
}
