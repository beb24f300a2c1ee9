//! Refusals and duplicates in the wide-area model while rounds pause or are slow, and clients retry.

use crate::bandwidth::{assert_refused_percent, run_model};

/// The nine servers that survive carry 1.6 times this load, as 267 of 400 carry the peak.
const CRASH_ARGUMENTS: &str = "--rate 930 --burst-factor 2 --crashed-percent 33 \
    --hedge-server-count 4 --warm-up-seconds 7 --seconds 20";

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
