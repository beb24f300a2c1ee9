//! When the configuration changed, and how long commits paused.

use crate::cluster::checker::MergedHistory;
use crate::cluster::history::TimeMs;
use rampart_types::{ConfigurationNumber, Position};
use serde::Serialize;
use std::fmt;

/// A pause belongs to a switch if it is within this time after it, or until the end of the load.
const PAUSE_WINDOW_MS: TimeMs = 10_000;

/// One change of the configuration.
#[derive(Clone, Debug, Serialize)]
pub struct SwitchReport {
    pub configuration_number: ConfigurationNumber,
    /// The last position of the previous configuration.
    pub final_position: Position,
    /// When the first server served `final_position`, from the start of the load.
    pub time_ms: TimeMs,
    /// The longest time in which no server had a new position.
    pub pause_ms: TimeMs,
    /// The same on the worst single server that stayed live.
    pub max_server_pause_ms: TimeMs,
}

/// Returns the switches that an observed server has served.
pub(super) fn list_switches(history: &MergedHistory) -> Vec<SwitchReport> {
    let describe_switch = |(&configuration_number, &final_position)| {
        let time_ms = history.saved.find_time(final_position)?;
        let end_ms = (time_ms + PAUSE_WINDOW_MS).min(history.header.duration_ms as TimeMs);
        let live_servers =
            history.servers.values().filter(|it| !it.is_absent_during(&(time_ms..end_ms)));
        let server_pauses = live_servers
            .filter(|it| !it.announcements.is_empty())
            .map(|it| it.served.find_longest_pause(time_ms..end_ms));
        Some(SwitchReport {
            configuration_number,
            final_position,
            time_ms,
            pause_ms: history.saved.find_longest_pause(time_ms..end_ms),
            max_server_pause_ms: server_pauses.max().unwrap_or(0),
        })
    };
    history.switches.iter().filter_map(describe_switch).collect()
}

impl fmt::Display for SwitchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { configuration_number, final_position, time_ms, pause_ms, max_server_pause_ms } =
            self;
        write!(
            formatter,
            "to configuration {configuration_number} at {time_ms} ms, after position {final_position}; \
             pause {pause_ms} ms, and {max_server_pause_ms} ms on the worst server"
        )
    }
}
