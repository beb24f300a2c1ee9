//! The clock by which throughput and delays are measured.

use crate::{Timestamp, consensus::common::View};
use std::time::Duration;

/// The rounds after which a round counts as a pause.
const MAX_COUNTED_ROUNDS: u32 = 2;
/// A shorter round never does.
const MIN_PAUSE: Duration = Duration::from_millis(200);

/// A clock that stops while the DAG pauses, because a pause says nothing about capacity.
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

    /// Adds the time since the last update, except a pause.
    pub fn advance_time(&mut self, view: &View) {
        self.time += view.now.min(self.stops_at).saturating_sub(self.updated_at);
        self.updated_at = view.now;
        self.stops_at = view.timing.get_round_advanced_at()
            + (view.timing.get_active_round_duration() * MAX_COUNTED_ROUNDS).max(MIN_PAUSE);
    }
}
