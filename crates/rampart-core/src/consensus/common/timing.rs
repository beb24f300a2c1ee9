//! The timeouts, all scaled to the observed duration of a round. They affect only speed.

use super::interface::ConsensusConfig;
use crate::Timestamp;
use rampart_types::Round;
use std::time::Duration;

/// The smallest stall timeout, which keeps scheduling noise from causing broadcasts.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// The smallest repair interval.
const MIN_REPAIR_INTERVAL: Duration = Duration::from_millis(10);
/// The limit of the round estimate, in idle intervals, so that timeouts recover after an outage.
const MAX_ROUND_IN_IDLE_INTERVALS: u32 = 10;
/// The `gc_depth` rounds last at least this many round trips to the farthest peer.
const MIN_ROUND_TRIPS_IN_GC_DEPTH: u32 = 6;
/// The longest round trip that pacing allows for, which bounds the gain from a false one.
const MAX_PACED_ROUND_TRIP: Duration = Duration::from_millis(400);

/// The pacing interval and the estimated duration of a round.
pub struct Timing {
    config: ConsensusConfig,
    round: Round,
    round_advanced_at: Timestamp,
    round_duration: Duration,
    longest_round_trip: Duration,
    /// The shortest pacing interval that the farthest peer can follow.
    distance_interval: Duration,
    /// Whether events are in flight, which selects the shorter pacing interval.
    is_active: bool,
    /// Whether the current round has had the idle interval.
    was_idle: bool,
}

impl Timing {
    /// Starts with the configured round interval as the estimate.
    pub fn new(config: ConsensusConfig, now: Timestamp) -> Self {
        Self {
            round: Round(0),
            round_advanced_at: now,
            round_duration: config.round_interval,
            longest_round_trip: Duration::ZERO,
            distance_interval: Duration::ZERO,
            is_active: false,
            was_idle: true,
            config,
        }
    }

    /// Updates the estimate and returns whether `quorum_round` is higher than before.
    pub fn observe_round(&mut self, quorum_round: Round, now: Timestamp) -> bool {
        if quorum_round <= self.round {
            return false;
        }
        let round_count = u32::try_from(quorum_round.0 - self.round.0).unwrap_or(u32::MAX);
        let elapsed = now.saturating_sub(self.round_advanced_at) / round_count;
        // An idle round is a sample only if something other than pacing made it slow.
        let is_paced = elapsed < self.config.idle_round_interval * 3 / 2;
        if !(std::mem::replace(&mut self.was_idle, !self.is_active) && is_paced) {
            let sample = elapsed.min(self.round_duration * 3);
            let limit = self.config.idle_round_interval.max(self.config.round_interval)
                * MAX_ROUND_IN_IDLE_INTERVALS;
            self.round_duration =
                ((self.round_duration * 7 + sample) / 8).clamp(self.config.round_interval, limit);
        } else {
            self.round_duration = self
                .round_duration
                .min((self.round_duration * 7 + elapsed) / 8)
                .max(self.config.round_interval);
        }
        (self.round, self.round_advanced_at) = (quorum_round, now);
        true
    }

    /// Selects the pacing interval.
    pub fn set_active(&mut self, is_active: bool) {
        self.is_active = is_active;
        self.was_idle |= !is_active;
    }

    /// Slows pacing for the farthest connected peer. If a nearby quorum ran `gc_depth` rounds
    /// within a few of its round trips, that peer could neither join nor get a vertex committed.
    pub fn set_longest_round_trip(&mut self, round_trip: Duration, gc_depth: u64) {
        self.longest_round_trip = round_trip;
        self.distance_interval =
            round_trip.min(MAX_PACED_ROUND_TRIP) * MIN_ROUND_TRIPS_IN_GC_DEPTH / gc_depth as u32;
    }

    /// Returns when the quorum round last increased.
    pub fn get_round_advanced_at(&self) -> Timestamp {
        self.round_advanced_at
    }

    /// Returns the shortest time between two proposals at the present load.
    pub fn get_pacing_interval(&self) -> Duration {
        let config = &self.config;
        let interval =
            if self.is_active { config.round_interval } else { config.idle_round_interval };
        interval.max(self.distance_interval)
    }

    /// Returns the estimated duration of a round at the present load.
    pub fn get_round_duration(&self) -> Duration {
        self.round_duration.max(self.get_pacing_interval())
    }

    /// Returns the estimated duration of a round under load.
    pub fn get_active_round_duration(&self) -> Duration {
        self.round_duration
    }

    /// Returns the duration of a round that only pacing and the distances between servers limit.
    pub fn get_unloaded_round_duration(&self) -> Duration {
        self.config.round_interval.max(self.longest_round_trip.min(MAX_PACED_ROUND_TRIP) / 2)
    }

    /// Returns the period of repair, and the time for which missing data counts as in flight.
    pub fn get_repair_interval(&self) -> Duration {
        (self.round_duration / 6).max(MIN_REPAIR_INTERVAL)
    }

    /// Returns the time for which payloads accumulate before their signatures are verified together.
    pub fn get_pooling_delay(&self) -> Duration {
        self.config.round_interval / 12
    }

    /// Returns the time without progress after which this server repeats its requests to all peers.
    pub fn get_stall_timeout(&self) -> Duration {
        (self.get_round_duration() * 5).max(MIN_STALL_TIMEOUT)
    }

    /// Returns whether the quorum round has not increased for the stall timeout.
    pub fn is_stalled(&self, now: Timestamp) -> bool {
        now >= self.round_advanced_at + self.get_stall_timeout()
    }
}
