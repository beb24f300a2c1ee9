//! The promises of progress and cost: P4, P6 and P7.

use super::{MergedHistory, Promise, ServerHistory, Violation};
use crate::cluster::history::TimeMs;
use rampart_types::ServerIndex;
use std::{collections::BTreeMap, ops::Range};

/// An origin that was offered fewer events is not called starved for saving none.
const MIN_STARVED_EVENT_COUNT: u64 = 20;

/// P4: every event that is sent while a quorum stays up completes within the limit.
pub(super) fn check_latency(history: &MergedHistory) -> Vec<Violation> {
    let Some(limit_ms) = history.options.limits.latency_limit_ms.map(|limit| limit as TimeMs)
    else {
        return Vec::new();
    };
    let is_promised = build_promise_filter(history);
    let mut late_count = 0;
    for group in history.iter_included_groups() {
        let completion_ms = history.get_completion_time(group).unwrap_or(TimeMs::MAX);
        for (send_ms, count) in group.iter_send_times() {
            let deadline_ms = send_ms + limit_ms;
            if completion_ms > deadline_ms && is_promised(group.origin, send_ms..deadline_ms) {
                late_count += count;
            }
        }
    }
    for counts in history.counts.iter().filter(|counts| counts.unknown_count > 0) {
        let send_ms = TimeMs::from(counts.second) * 1000;
        if is_promised(counts.origin, send_ms..send_ms + 1000 + limit_ms) {
            late_count += counts.unknown_count;
        }
    }
    let detail = format!("{late_count} events took more than {limit_ms} ms while a quorum was up");
    (late_count > 0).then(|| Promise::P4.to_violation(detail)).into_iter().collect()
}

/// P4: live servers admit events while a quorum is up.
pub(super) fn check_refusals(history: &MergedHistory) -> Vec<Violation> {
    let Some(limit_percent) = history.options.limits.refusal_limit_percent else {
        return Vec::new();
    };
    let is_promised = build_promise_filter(history);
    let (mut offered_count, mut refused_count) = (0, 0);
    for counts in &history.counts {
        let send_ms = TimeMs::from(counts.second) * 1000;
        // An event of this second may reach its server in the next one.
        if is_promised(counts.origin, send_ms..send_ms + 2000) {
            offered_count += counts.offered_count;
            refused_count += counts.refused_count;
        }
    }
    let detail = format!(
        "{refused_count} of {offered_count} events were refused while a quorum was up; the limit \
         is {limit_percent}%"
    );
    let is_exceeded = 100.0 * refused_count as f64 > limit_percent * offered_count as f64;
    is_exceeded.then(|| Promise::P4.to_violation(detail)).into_iter().collect()
}

/// Returns a function that tells whether an origin and a quorum were live throughout an interval.
fn build_promise_filter(history: &MergedHistory) -> impl Fn(ServerIndex, Range<TimeMs>) -> bool {
    let outages = find_outages(history);
    move |origin, interval| {
        history.servers.get(&origin).is_some_and(|server| !server.is_absent_during(&interval))
            && !outages
                .iter()
                .any(|outage| outage.start < interval.end && interval.start < outage.end)
    }
}

/// Returns the intervals in which more than `f` servers were excluded or not live.
fn find_outages(history: &MergedHistory) -> Vec<Range<TimeMs>> {
    let mut changes = BTreeMap::<TimeMs, isize>::new();
    // One server of each replacement is no member, and is excluded or not live.
    let excluded_count = history.options.excluded_servers.0.len() as isize;
    changes.insert(TimeMs::MIN, excluded_count - history.header.joiner_count as isize);
    for absence in history.servers.values().flat_map(|entry| &entry.absences) {
        *changes.entry(absence.start).or_default() += 1;
        *changes.entry(absence.end).or_default() -= 1;
    }
    let (mut outages, mut faulty_count) = (Vec::new(), 0);
    let end_times = changes.keys().skip(1).chain([&TimeMs::MAX]);
    for ((start_ms, change), end_ms) in changes.iter().zip(end_times) {
        faulty_count += change;
        if faulty_count > history.committee.get_max_faulty() as isize {
            outages.push(*start_ms..*end_ms);
        }
    }
    outages
}

/// P4: every joiner becomes a `current` member.
pub(super) fn check_joiners(history: &MergedHistory) -> Vec<Violation> {
    let missing = history.iter_joiners().filter(|(_, entry)| entry.find_join_time().is_none());
    let describe = |server| format!("server {server} has not become a current member");
    missing.map(|(server, _)| Promise::P4.to_violation(describe(server))).collect()
}

/// P6: while the events of other origins are saved, a live origin gets its own saved unaided.
pub(super) fn check_origins(history: &MergedHistory) -> Vec<Violation> {
    #[derive(Default)]
    struct Totals {
        offered_count: u64,
        saved_count: u64,
        failover_count: u64,
    }
    let mut origins = BTreeMap::<ServerIndex, Totals>::new();
    for counts in &history.counts {
        let totals = origins.entry(counts.origin).or_default();
        totals.offered_count += counts.offered_count;
        totals.failover_count += counts.failover_count;
    }
    for group in history.iter_included_groups() {
        let count: u64 = group.iter_send_times().map(|(_, count)| count).sum();
        origins.entry(group.origin).or_default().saved_count += count;
    }
    let has_direct_receipts = |totals: &Totals| totals.saved_count > totals.failover_count;
    if !origins.values().any(has_direct_receipts) {
        return Vec::new();
    }
    let starved = origins.iter().filter(|(origin, totals)| {
        totals.offered_count >= MIN_STARVED_EVENT_COUNT
            && !has_direct_receipts(totals)
            && history.servers[origin].absences.is_empty()
            && !history.servers[origin].announcements.is_empty()
    });
    let describe = |(origin, totals): (_, &Totals)| {
        format!(
            "server {origin} saved none of its {} events without failover",
            totals.offered_count
        )
    };
    starved.map(|origin| Promise::P6.to_violation(describe(origin))).collect()
}

/// P7: the memory of each server that was live throughout levels off.
pub(super) fn check_memory(history: &MergedHistory) -> Vec<Violation> {
    let Some(limit_mib) = history.options.limits.memory_growth_limit_mib else {
        return Vec::new();
    };
    let check_server = |(server, entry): (&ServerIndex, &ServerHistory)| match entry
        .compute_memory_growth_mib(history.get_memory_period_ms())
    {
        None if entry.absences.is_empty() => {
            Some(format!("server {server} has too few memory samples"))
        }
        Some(growth_mib) if growth_mib > limit_mib as f64 => Some(format!(
            "the memory of server {server} grew by {growth_mib:.0} MiB in the last third of \
                 the run; the limit is {limit_mib} MiB"
        )),
        _ => None,
    };
    let details = history.servers.iter().filter_map(check_server);
    details.map(|detail| Promise::P7.to_violation(detail)).collect()
}

impl ServerHistory {
    /// Returns the median memory in the last third of the load, minus that in the middle third.
    /// A leak raises the median as much as the peak, but the allocator's brief spikes do not.
    pub fn compute_memory_growth_mib(&self, duration_ms: u64) -> Option<f64> {
        let third_ms = duration_ms as TimeMs / 3;
        let find_median_mib = |interval: Range<TimeMs>| {
            let samples = self.metrics.iter().filter(|sample| interval.contains(&sample.time_ms));
            let mut sizes_kib: Vec<_> = samples.map(|sample| sample.resident_kib).collect();
            sizes_kib.sort_unstable();
            sizes_kib.get(sizes_kib.len() / 2).map(|kib| *kib as f64 / 1024.0)
        };
        Some(
            find_median_mib(2 * third_ms..3 * third_ms)? - find_median_mib(third_ms..2 * third_ms)?,
        )
    }
}
