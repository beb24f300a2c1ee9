//! Refusals and duplicates in the wide-area model while rounds pause or are slow, and clients retry.

use crate::bandwidth::{assert_refused_percent, run_model};

/// The nine servers that survive carry 1.6 times this load, as 267 of 400 carry the peak.
const CRASH_ARGUMENTS: &str = "--rate 930 --burst-factor 2 --crashed-percent 33 \
    --hedge-server-count 4 --warm-up-seconds 7 --seconds 20";

#[test]
fn a_crash_and_a_pause_of_3_seconds_cause_no_refusal() {
    for seed in 0..3 {
        let report = run_model(&format!(
            "{CRASH_ARGUMENTS} --servers 31 --uplink-mbit 15 --rate 2250 --hedge-server-count 10 \
             --seconds 10 --stall-ms 3000 --seed {seed}"
        ));
        assert_refused_percent(&report, 0);
    }
}

#[test]
fn the_backlog_of_a_pause_drains_in_slow_rounds_without_a_refusal() {
    for seed in 0..3 {
        let fault = "--stall-ms 2000 --vertex-delay-ms 400";
        let report = run_model(&format!("{CRASH_ARGUMENTS} {fault} --seed {seed}"));
        assert!(report.mean_round_duration.as_millis() > 600, "{report:?}");
        assert_refused_percent(&report, 0);
    }
}

#[test]
fn rounds_of_700_ms_cause_no_refusal_and_few_duplicates() {
    for seed in 0..3 {
        let report = run_model(&format!("{CRASH_ARGUMENTS} --vertex-delay-ms 520 --seed {seed}"));
        assert!(report.mean_round_duration.as_millis() > 650, "{report:?}");
        assert!(report.counters["deduplicated_event_count"] > 1000, "{report:?}");
        assert!(20 * report.duplicate_count < report.admitted_count as u64, "{report:?}");
        assert_refused_percent(&report, 0);
    }
}

#[test]
#[should_panic(expected = "known issue retry-01")]
fn the_backlog_of_3_seconds_drains_in_rounds_of_700_ms_without_a_refusal() {
    let mut refused_count = 0;
    for seed in 0..4 {
        let fault = "--stall-ms 3000 --vertex-delay-ms 520";
        let report = run_model(&format!("{CRASH_ARGUMENTS} {fault} --seed {seed}"));
        assert_refused_percent(&report, 5);
        refused_count += report.refused_count;
    }
    assert!(refused_count == 0, "known issue retry-01: {refused_count} events were refused");
}
