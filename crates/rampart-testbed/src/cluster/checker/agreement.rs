//! The safety promises: P1, P2, P3 and P5.

use super::{MergedHistory, Promise, ServerHistory, Timeline, Violation};
use crate::cluster::history::{Comparison, ComparisonKind, DayTrace, Fault, RootSource, TimeMs};
use rampart_types::{Day, Position, ServerIndex};
use std::collections::{BTreeMap, BTreeSet};

/// P1: every answer of an honest server is valid by itself.
pub(super) fn check_answers(history: &MergedHistory) -> Vec<Violation> {
    let answers = history.invalid_answers.iter();
    answers
        .map(|(server, detail)| Promise::P1.to_violation(format!("server {server}: {detail}")))
        .collect()
}

/// P2: one root for each log size. P1: the feed recomputes to the root of every receipt.
pub(super) fn check_roots(history: &MergedHistory) -> Vec<Violation> {
    let mut violations = Vec::new();
    let mut first_observations = BTreeMap::new();
    let (mut receipted_sizes, mut recomputed_sizes) = (BTreeSet::new(), BTreeSet::new());
    for root in &history.roots {
        match root.source {
            RootSource::Receipt => _ = receipted_sizes.insert(root.log_size),
            _ if !history.servers.contains_key(&root.server) => continue,
            RootSource::Feed => _ = recomputed_sizes.insert(root.log_size),
            RootSource::Checkpoint => {}
        }
        let first = *first_observations.entry(root.log_size).or_insert(root);
        if first.root_prefix != root.root_prefix {
            violations.push(Promise::P2.to_violation(format!(
                "log size {} has different roots: {:?} of server {}, and {:?} of server {}",
                root.log_size, first.source, first.server, root.source, root.server
            )));
        }
    }
    let unchecked_sizes: Vec<_> = receipted_sizes.difference(&recomputed_sizes).collect();
    if let Some(first_size) = unchecked_sizes.first() {
        violations.push(Promise::P1.to_violation(format!(
            "no feed was recomputed to {} receipted log sizes, the first of them {first_size}",
            unchecked_sizes.len()
        )));
    }
    violations
}

/// P1: receipts match the feed and the lookups. P2: no event appears twice, or after its refusal.
pub(super) fn check_comparisons(history: &MergedHistory) -> Vec<Violation> {
    let mut violations = Vec::new();
    for Comparison { kind, server, result } in &history.comparisons {
        let Some(entry) = history.servers.get(server) else { continue };
        let subject = format!("{kind:?} comparison on server {server}");
        match result {
            Ok(differences) => {
                let findings = [
                    (Promise::P1, differences.missing_count, "receipted items are missing"),
                    (Promise::P1, differences.altered_count, "items differ from their receipts"),
                    (Promise::P2, differences.duplicate_count, "events appear twice"),
                    (Promise::P2, differences.refused_count, "refused events were ordered"),
                ];
                for (promise, count, finding) in findings.into_iter().filter(|item| item.1 > 0) {
                    violations.push(promise.to_violation(format!("{subject}: {count} {finding}")));
                }
            }
            Err(_) if is_known_crash(history, *server, entry) => {}
            Err(cause) => {
                violations
                    .push(Promise::P1.to_violation(format!("{subject} did not run: {cause}")));
            }
        }
    }
    let has_feed_comparison = (history.comparisons.iter())
        .any(|comparison| comparison.kind != ComparisonKind::Lookup && comparison.result.is_ok());
    if !history.groups.is_empty() && !has_feed_comparison {
        violations.push(Promise::P1.to_violation("no feed was compared with the receipts".into()));
    }
    violations
}

fn is_known_crash(history: &MergedHistory, server: ServerIndex, entry: &ServerHistory) -> bool {
    entry.has_left()
        || history.options.crashed_servers.contains(server)
            && (entry.announcements.is_empty() || entry.is_unreachable_at_end())
}

/// P1: in the end every honest server that has not crashed serves every receipted position.
pub(super) fn check_final_positions(history: &MergedHistory) -> Vec<Violation> {
    let receipt_roots = history.roots.iter().filter(|root| root.source == RootSource::Receipt);
    let receipted = receipt_roots.map(|root| root.log_size).max().unwrap_or_default();
    let check_server =
        |(server, entry): (&ServerIndex, &ServerHistory)| match entry.announcements.last() {
            _ if is_known_crash(history, *server, entry) => None,
            None => Some(format!("server {server} was never observed")),
            Some(_) if entry.is_unreachable_at_end() => {
                Some(format!("server {server} is unreachable at the end of the run"))
            }
            Some((_, position)) => (*position < receipted).then(|| {
                format!("server {server} ends at position {position}, below receipted {receipted}")
            }),
        };
    let details = history.servers.iter().filter_map(check_server);
    details.map(|detail| Promise::P1.to_violation(detail)).collect()
}

/// P3: an entry's day counts the `day_end` entries before it, and no day ends early.
pub(super) fn check_days(history: &MergedHistory) -> Vec<Violation> {
    let mut details: Vec<_> =
        history.day_traces.iter().filter_map(find_day_discontinuity).collect();
    // Servers start their day clocks when they execute a `day_end` entry, which no client can
    // observe. It is later than the send time of any event at a lower position.
    let send_times = Timeline::new(history.groups.iter().filter_map(|group| {
        let (latest_send_ms, _) = group.iter_send_times().next()?;
        Some((-latest_send_ms, Position(u64::MAX - group.position.0)))
    }));
    let find_latest_send_time = |position: Position| {
        send_times.find_time(Position(u64::MAX - position.0)).map(|negated_ms| -negated_ms)
    };
    let day_ends = history.find_day_ends();
    let minimum_ms = history.header.day_min_duration_ms as TimeMs;
    for (previous_day, previous_position) in &day_ends {
        let day = *previous_day + 1;
        let end_ms = day_ends.get(&day).and_then(|position| history.saved.find_time(*position));
        if let (Some(start_ms), Some(end_ms)) = (find_latest_send_time(*previous_position), end_ms)
            && end_ms - start_ms + history.options.clock_tolerance_ms < minimum_ms
        {
            details.push(format!(
                "day {day} lasted at most {} ms; day_min_duration is {minimum_ms} ms",
                end_ms - start_ms
            ));
        }
    }
    details.into_iter().map(|detail| Promise::P3.to_violation(detail)).collect()
}

fn find_day_discontinuity(trace: &DayTrace) -> Option<String> {
    let mut expected_day = trace.initial_day;
    for mark in &trace.marks {
        if mark.day != expected_day {
            return Some(format!(
                "server {} serves position {} with day {}; expected day {expected_day}",
                trace.server, mark.position, mark.day
            ));
        }
        expected_day = expected_day + u32::from(mark.is_day_end);
    }
    None
}

impl MergedHistory {
    /// Returns the position of each `day_end` entry that a reader saw.
    pub fn find_day_ends(&self) -> BTreeMap<Day, Position> {
        let marks = self.day_traces.iter().flat_map(|trace| &trace.marks);
        marks.filter(|mark| mark.is_day_end).map(|mark| (mark.day, mark.position)).collect()
    }
}

/// P5: a reply labelled `current` shows everything saved more than `freshness_bound` earlier.
pub(super) fn check_freshness(history: &MergedHistory) -> Vec<Violation> {
    let check_server = |(server, entry): (&ServerIndex, &ServerHistory)| {
        entry.labels.iter().filter(|label| label.is_current).find_map(|label| {
            let Some(bound_ms) = entry.freshness_bound_ms else {
                return Some(format!("the freshness_bound of server {server} was not recorded"));
            };
            let time_ms = label.time_ms - bound_ms as TimeMs - history.options.clock_tolerance_ms;
            let expected = history.saved.find_position(time_ms);
            (label.position < expected).then(|| {
                format!(
                    "server {server} claimed current at {} ms with position {}, but position \
                     {expected} was saved more than {bound_ms} ms earlier",
                    label.time_ms, label.position
                )
            })
        })
    };
    let details = history.servers.iter().filter_map(check_server);
    details.map(|detail| Promise::P5.to_violation(detail)).collect()
}

/// P5: a server's position never decreases on an intact disk. P3: neither does its day.
pub(super) fn check_regressions(history: &MergedHistory) -> Vec<Violation> {
    let mut violations = Vec::new();
    for (server, entry) in &history.servers {
        let disk_changes = entry.faults.iter().filter(|(_, fault)| *fault == Fault::DiskChanged);
        let mut change_times: Vec<_> = disk_changes.map(|(time_ms, _)| *time_ms).collect();
        if history.options.changed_disks.contains(*server) {
            change_times.extend(&entry.unreachable_times);
        }
        let labels = || entry.labels.iter();
        let series: [(_, _, Vec<_>); 3] = [
            (
                Promise::P5,
                "announced position",
                entry
                    .announcements
                    .iter()
                    .map(|(time_ms, position)| (*time_ms, position.0))
                    .collect(),
            ),
            (
                Promise::P5,
                "labelled position",
                labels().map(|label| (label.time_ms, label.position.0)).collect(),
            ),
            (
                Promise::P3,
                "labelled day",
                labels().map(|label| (label.time_ms, label.day.0.into())).collect(),
            ),
        ];
        for (promise, name, points) in series {
            // A label's time is that of its request, and a recorder dates a timeout back to the
            // last sign of life, so a change can precede the earlier sample of a pair.
            let mut unused_times = change_times.iter().copied().collect::<BTreeSet<_>>();
            for [(_, earlier), (time_ms, later)] in points.array_windows() {
                let is_regression = later < earlier
                    && (unused_times.range(..=time_ms).next().copied())
                        .is_none_or(|change_ms| !unused_times.remove(&change_ms));
                if is_regression {
                    violations.push(promise.to_violation(format!(
                        "the {name} of server {server} fell from {earlier} to {later} at {time_ms} ms"
                    )));
                }
            }
        }
    }
    violations
}
