//! The clock by which throughput and delays are measured.

use crate::{Timestamp, consensus::common::View};
use std::time::Duration;

/// The rounds without progress after which a pause starts.
const MAX_COUNTED_ROUNDS: u32 = 2;
/// No pause starts earlier.
const MIN_PAUSE: Duration = Duration::from_millis(200);

/// A clock that stops while rounds or commits pause, because a pause says nothing about capacity.
#[derive(Default)]
pub(super) struct RoundClock {
    time: Timestamp,
    updated_at: Timestamp,
    stops_at: Timestamp,
}

impl RoundClock {
    /// Returns the time of the last update.
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    /// Returns for how long the clock had stopped at the last update.
    pub fn get_pause_duration(&self) -> Duration {
        self.updated_at.saturating_sub(self.stops_at)
    }

    /// Adds the time since the last update, except a pause. The last progress was at `progressed_at`.
    pub fn advance_time(&mut self, view: &View, progressed_at: Timestamp) {
        self.time += view.now.min(self.stops_at).saturating_sub(self.updated_at);
        self.updated_at = view.now;
        self.stops_at = progressed_at
            + (view.timing.get_active_round_duration() * MAX_COUNTED_ROUNDS).max(MIN_PAUSE);
    }
}
