//! Limits and timers of peer links, derived from the federation's size.

use rampart_core::{consensus::ConsensusConfig, link::ReadRates};
use rampart_types::{Federation, MAX_EVENT_BYTES, MAX_ROUND_PAYLOAD_BYTES};
use std::time::Duration;

/// The size limit of a ledger message.
const MAX_LEDGER_MESSAGE_BYTES: usize = 2 << 20;
/// Covers the fields beside a message's payload.
const MESSAGE_SLACK_BYTES: usize = 64 << 10;
/// Below this size, a wake-up for each message costs less than any delay.
const MIN_COALESCING_SERVER_COUNT: usize = 24;
/// The limit on the passes that write paced data in a round.
const WRITE_PASSES_PER_ROUND: u32 = 24;
/// The limit on the passes that read in a round. Each also wakes consensus; see `journal/round-cost.md`.
const READ_PASSES_PER_ROUND: u32 = 12;
/// The same for the time by which a shortage of CPU lengthens a round. Each wake-up then finds cold
/// caches; see `journal/pacing-by-cpu-time.md`.
const READ_PASSES_PER_EXTENSION: u32 = 6;
/// Lengthens the ping interval once a link has all samples, because each pong is a write of its own.
/// It applies from `MIN_COALESCING_SERVER_COUNT` servers.
const SETTLED_PING_FACTOR: u32 = 4;

/// Timers and limits that depend on the federation or the configuration.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkSettings {
    /// The limit on the incomplete messages of one link together. More closes the link.
    pub max_message_bytes: usize,
    /// The pacing interval of consensus.
    pub round_interval: Duration,
    /// The limit to which a shortage of CPU time lengthens a round.
    pub max_round_interval: Duration,
    /// The shortest time between two passes that write paced data.
    pub coalescing_delay: Duration,
    /// The longest time without a write, unless idle rounds are longer. Timeouts scale with it.
    pub keepalive_interval: Duration,
    /// The pacing intervals under light load and without load.
    pub light_round_interval: Duration,
    pub idle_round_interval: Duration,
    /// The time between two round-trip samples.
    pub ping_interval: Duration,
    /// The longest pause between two dials of an unreachable peer.
    pub max_dial_backoff: Duration,
    pub read_rates: ReadRates,
    /// The uplink's capacity.
    pub upload_bytes_per_second: u64,
}

impl LinkSettings {
    pub fn new(federation: &Federation, consensus: &ConsensusConfig) -> Self {
        let (server_count, round_interval) =
            (federation.committee.get_size(), consensus.round_interval);
        // Links outlast a change of `round_payload_bytes`.
        let max_batch_bytes = MAX_ROUND_PAYLOAD_BYTES as usize / server_count + MAX_EVENT_BYTES;
        Self {
            max_message_bytes: max_batch_bytes
                + max_batch_bytes.max(MAX_LEDGER_MESSAGE_BYTES)
                + MESSAGE_SLACK_BYTES,
            round_interval,
            coalescing_delay: match server_count {
                ..MIN_COALESCING_SERVER_COUNT => Duration::ZERO,
                _ => round_interval / WRITE_PASSES_PER_ROUND,
            },
            max_round_interval: consensus.max_round_interval,
            keepalive_interval: (round_interval * 6).max(Duration::from_secs(1)),
            light_round_interval: consensus.light_round_interval,
            idle_round_interval: consensus.idle_round_interval,
            ping_interval: (round_interval * 30).max(Duration::from_secs(2)),
            max_dial_backoff: (round_interval * 20).max(Duration::from_secs(1)),
            read_rates: consensus.compute_read_rates(federation),
            upload_bytes_per_second: consensus.upload_bytes_per_second,
        }
    }

    /// Returns the time without a write after which a link needs a keepalive. The vertices of idle
    /// rounds replace keepalives, as far as the timeouts allow (Z4).
    pub fn get_keepalive_delay(&self) -> Duration {
        (self.idle_round_interval * 5 / 4)
            .clamp(self.keepalive_interval, self.keepalive_interval * 2)
    }

    /// Returns the mean time between two pings of a link whose round trip is stable.
    pub fn get_ping_interval(&self, has_all_samples: bool) -> Duration {
        let is_lengthened = has_all_samples && !self.coalescing_delay.is_zero();
        self.ping_interval * if is_lengthened { SETTLED_PING_FACTOR } else { 1 }
    }

    /// Returns the time until the next ping if `sample` exceeds `minimum` by more than about two
    /// rounds, and at least 125 ms. Early pings are a quarter of `ping_interval` apart, so that a
    /// short burst of queueing delay cannot raise all samples.
    pub fn compute_early_ping_delay(
        &self,
        sample: Duration,
        minimum: Duration,
    ) -> Option<Duration> {
        (sample > minimum + self.ping_interval / 16)
            .then(|| (self.ping_interval / 4).saturating_sub(sample))
    }

    /// Returns the shortest time between two reads of the sockets while rounds take `interval`.
    pub fn compute_read_delay(&self, interval: Duration) -> Duration {
        if self.coalescing_delay.is_zero() {
            return Duration::ZERO;
        }
        let configured = interval.min(self.light_round_interval).max(self.round_interval);
        configured / READ_PASSES_PER_ROUND
            + interval.saturating_sub(configured) / READ_PASSES_PER_EXTENSION
    }

    /// Returns the silence after which a peer does not count toward a reachable quorum, while
    /// rounds take `interval`.
    pub fn get_unresponsive_timeout(&self, interval: Duration) -> Duration {
        (self.keepalive_interval.max(interval) * 3).max(self.get_keepalive_delay() * 2)
    }

    /// Returns the silence after which a peer is dialled again, while rounds take `interval`.
    pub fn get_redial_timeout(&self, interval: Duration) -> Duration {
        self.keepalive_interval.max(interval) * 8
    }

    /// Returns the time between two attempts of a dial. An attempt takes three round trips.
    pub fn get_dial_timeout(&self) -> Duration {
        self.keepalive_interval * 4
    }

    /// Returns the silence after which a link is closed, and the extension of a slow attempt of a
    /// dial. Both double for a peer whenever one of them expires.
    pub fn get_link_timeout(&self) -> Duration {
        self.get_redial_timeout(self.max_round_interval)
    }
}
