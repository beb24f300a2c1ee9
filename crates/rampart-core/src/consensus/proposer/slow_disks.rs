//! Exchanges the duration of slow group commits, for which pacing allows as for a distance (V4).

use crate::consensus::common::{Effects, View};
use crate::protocol::ConsensusMessage;
use rampart_types::ServerIndex;
use std::collections::BTreeMap;
use std::time::Duration;

/// The group commits that delay a vertex: the outstanding one, and its own.
const DELAYING_WRITE_COUNT: u32 = 2;

/// The servers whose group commits last longer than a round.
#[derive(Default)]
pub struct SlowDisks {
    write_durations: BTreeMap<ServerIndex, Duration>,
    /// Whether this server's last report was above zero.
    has_reported: bool,
}

impl SlowDisks {
    /// Replaces the report of `peer`.
    pub fn set_write_duration(&mut self, peer: ServerIndex, duration: Duration) {
        self.write_durations.insert(peer, duration);
    }

    /// Reports `write_duration` to all peers while it exceeds the configured round interval, and
    /// zero once afterwards. A slow uplink is reported as the duration that has the same effect.
    pub fn send_report(&mut self, view: &View, effects: &mut Effects, write_duration: Duration) {
        let write_duration =
            write_duration.max(view.timing.get_uplink_delay() / DELAYING_WRITE_COUNT);
        let is_slow = write_duration > view.timing.get_config().round_interval;
        if std::mem::replace(&mut self.has_reported, is_slow) || is_slow {
            let duration = if is_slow { write_duration } else { Duration::ZERO };
            let duration_ms = u16::try_from(duration.as_millis()).unwrap_or(u16::MAX);
            let message = ConsensusMessage::WriteDuration { duration_ms };
            effects.multicast(view.peers.get_reachable(), vec![message]);
        }
    }

    /// Returns the longest time in which a reachable peer answers a vertex with its own.
    pub fn find_longest_delay(&self, view: &View) -> Duration {
        let compute_delay = |peer| {
            let write_duration = self.write_durations.get(&peer).copied().unwrap_or_default();
            view.peers.get_round_trip(peer) + write_duration * DELAYING_WRITE_COUNT
        };
        view.peers.get_reachable().iter().map(compute_delay).max().unwrap_or_default()
    }
}
