//! When a server served each position, and when it was live.

use crate::cluster::history::{Fault, LabelSample, TimeMs};
use rampart_types::Position;
use std::ops::Range;

/// The first time at which each position was reached.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// Ascending in time and in position.
    points: Vec<(TimeMs, Position)>,
}

impl Timeline {
    /// Builds the timeline from observations in any order.
    pub fn new(observations: impl IntoIterator<Item = (TimeMs, Position)>) -> Self {
        let mut points: Vec<_> = observations.into_iter().collect();
        points.sort_unstable();
        points.dedup_by(|next, kept| next.1 <= kept.1);
        Self { points }
    }

    /// Returns when the timeline first reached `position`.
    pub fn find_time(&self, position: Position) -> Option<TimeMs> {
        let index = self.points.partition_point(|point| point.1 < position);
        self.points.get(index).map(|point| point.0)
    }

    /// Returns the longest time in `interval` without a new position.
    pub fn find_longest_pause(&self, interval: Range<TimeMs>) -> TimeMs {
        let times = self.points.iter().map(|point| point.0).filter(|it| interval.contains(it));
        let times: Vec<_> =
            [interval.start].into_iter().chain(times).chain([interval.end]).collect();
        times.array_windows().map(|[earlier, later]| later - earlier).fold(0, TimeMs::max)
    }

    /// Returns the highest position reached at `time_ms`.
    pub fn find_position(&self, time_ms: TimeMs) -> Position {
        let index = self.points.partition_point(|point| point.0 <= time_ms);
        self.points[..index].last().map_or(Position(0), |point| point.1)
    }
}

/// Returns the ascending intervals in which a server was not live.
///
/// An interval starts with a fault or a failed connection. It ends with the first `current`
/// label after that, once no fault is active.
pub(super) fn find_absences(
    unreachable_times: &[TimeMs],
    faults: &[(TimeMs, Fault)],
    labels: &[LabelSample],
) -> Vec<Range<TimeMs>> {
    enum Change {
        Fault(Fault),
        Unreachable,
        Current,
    }
    let current_labels = labels.iter().filter(|label| label.is_current);
    let mut changes: Vec<_> = (current_labels.map(|label| (label.time_ms, Change::Current)))
        .chain(faults.iter().map(|(time_ms, fault)| (*time_ms, Change::Fault(*fault))))
        .chain(unreachable_times.iter().map(|time_ms| (*time_ms, Change::Unreachable)))
        .collect();
    changes.sort_by_key(|(time_ms, _)| *time_ms);
    let (mut absences, mut absent_since, mut has_fault) = (Vec::new(), None, false);
    for (time_ms, change) in changes {
        match change {
            Change::Fault(Fault::Started | Fault::Left) | Change::Unreachable => {
                has_fault |= matches!(change, Change::Fault(_));
                absent_since.get_or_insert(time_ms);
            }
            Change::Fault(Fault::Ended) => has_fault = false,
            Change::Current if !has_fault => {
                absences.extend(absent_since.take().map(|start_ms| start_ms..time_ms));
            }
            Change::Current | Change::Fault(Fault::DiskChanged) => {}
        }
    }
    absences.extend(absent_since.map(|start_ms| start_ms..TimeMs::MAX));
    absences
}
