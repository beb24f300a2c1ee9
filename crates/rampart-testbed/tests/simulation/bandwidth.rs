//! Latency in the wide-area model while links, relays or verifiers are saturated.

use crate::support::assert_known_delay;
use rampart_testbed::simulator::{LatencyReport, Simulation, WideAreaArguments};
use std::time::Duration;

/// With these, batches have the sizes that they have at 400 servers and 200 Mbit/s, where the peak
/// load corresponds to `--rate 900`.
const COMMON_ARGUMENTS: &str = "--servers 13 --round-interval-ms 200 --uplink-mbit 6 --seconds 5";
pub const MAX_LATENCY: Duration = Duration::from_secs(5);

pub fn run_model(arguments: &str) -> LatencyReport {
    let options = format!("{COMMON_ARGUMENTS} {arguments}");
    WideAreaArguments::parse_options(&options).unwrap().run_measurement().unwrap()
}

/// Returns the reports of 12 seeds.
fn run_seeds(arguments: &str) -> impl Iterator<Item = LatencyReport> {
    (0..12).map(move |seed| run_model(&format!("{arguments} --seed {seed}")))
}

#[track_caller]
pub fn assert_refused_percent(report: &LatencyReport, max_percent: u64) {
    let offered_count = report.admitted_count as u64 + report.refused_count;
    assert!(offered_count > 0, "{report:?}");
    assert!(100 * report.refused_count <= max_percent * offered_count, "{report:?}");
}

#[test]
fn commits_take_under_5_seconds_while_liars_flood_within_the_rules() {
    for modifier in ["", ",exceed-limits", ",false-pins"] {
        let report = run_model(&format!("--rate 900 --behaviour flood-within-rules{modifier}"));
        assert!(report.worst_server_p99 < MAX_LATENCY, "{modifier}: {report:?}");
        assert_refused_percent(&report, 1);
    }
}

/// With the flood, every server receives about 65% of its link.
const SLOW_DOWNLINK_ARGUMENTS: &str =
    "--rate 900 --behaviour flood-within-rules --seed 1 --warm-up-seconds 12 --seconds 8";

#[test]
fn commits_take_under_5_seconds_while_liars_flood_a_server_with_a_slow_downlink() {
    let report = run_model(&format!("{SLOW_DOWNLINK_ARGUMENTS} --slow-downlink-percent 65"));
    assert_refused_percent(&report, 5);
    assert!(report.quantiles[1] < MAX_LATENCY, "{report:?}");
}

#[test]
#[should_panic(expected = "known issue K27")]
fn commits_take_under_5_seconds_while_liars_flood_a_server_with_half_a_downlink() {
    let latencies = (1..4).map(|seed| {
        let report = run_model(&format!(
            "{SLOW_DOWNLINK_ARGUMENTS} --slow-downlink-percent 50 --seed {seed}"
        ));
        assert_refused_percent(&report, 50);
        report.quantiles[1]
    });
    assert_known_delay("K27", latencies.max().unwrap(), MAX_LATENCY, 12);
}

#[test]
fn a_downlink_below_the_flooded_load_causes_a_bounded_delay_and_no_lasting_backlog() {
    let arguments = format!("{SLOW_DOWNLINK_ARGUMENTS} --slow-downlink-percent 50");
    let report = run_model(&arguments);
    assert_refused_percent(&report, 25);
    assert!(report.quantiles[1] < Duration::from_secs(8), "{report:?}");

    // The link is slow for the first 6 s.
    let report = run_model(&format!("{arguments} --seconds 40"));
    assert!(report.last_refusal_time < Duration::from_secs(14), "{report:?}");
    assert!(report.quantiles[0] < Duration::from_secs(2), "{report:?}");
}

#[test]
#[should_panic(expected = "known issue K27")]
fn refusals_end_within_8_seconds_of_a_slow_downlink_in_a_flood_with_any_seed() {
    let refusal_times = (5..8).map(|seed| {
        let report = run_model(&format!(
            "{SLOW_DOWNLINK_ARGUMENTS} --slow-downlink-percent 50 --seconds 40 --seed {seed}"
        ));
        assert!(report.quantiles[0] < Duration::from_secs(3), "regression of K27: {report:?}");
        report.last_refusal_time
    });
    assert_known_delay("K27", refusal_times.max().unwrap(), Duration::from_secs(14), 24);
}

#[test]
fn commits_take_under_5_seconds_while_liars_forward_fresh_events() {
    let report = run_model("--rate 900 --behaviour drop-forwards --liar-load-factor 5");
    assert_refused_percent(&report, 2);
    assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
}

#[test]
fn commits_take_under_5_seconds_at_a_multiple_of_the_link_capacity() {
    let report = run_model("--rate 5000");
    assert!(report.refused_count > 0 && report.admitted_count > 5 * 1800, "{report:?}");
    assert!(report.quantiles[1] < MAX_LATENCY, "{report:?}");
}

#[test]
fn commits_take_under_5_seconds_at_a_multiple_of_the_verification_rate() {
    let report =
        run_model("--uplink-mbit 200 --verification-byte-ns 1000 --rate 15000 --warm-up-seconds 1");
    assert!(report.refused_count > 0 && report.admitted_count > 5 * 3000, "{report:?}");
    assert!(report.quantiles[1] < MAX_LATENCY, "{report:?}");
}

#[test]
fn servers_that_are_short_of_cpu_time_admit_only_what_they_commit_in_5_seconds() {
    let report = run_model("--rate 5000 --cpu-percent 3");
    assert!(report.admitted_count > 5 * 100 && report.quantiles[1] < MAX_LATENCY, "{report:?}");
}

#[test]
#[should_panic(expected = "known issue K29")]
fn servers_that_are_short_of_cpu_time_commit_in_5_seconds_with_any_seed() {
    let latencies = run_seeds("--rate 5000 --cpu-percent 3").map(|report| {
        assert!(report.admitted_count > 5 * 100, "regression of K29: {report:?}");
        report.quantiles[1]
    });
    assert_known_delay("K29", latencies.max().unwrap(), MAX_LATENCY, 7);
}

/// The genesis of 200 Mbit/s implies a far higher rate than these CPUs verify.
#[test]
fn a_lasting_shortage_of_cpu_time_keeps_no_queue_of_the_size_that_genesis_implies() {
    let report =
        run_model("--uplink-mbit 200 --cpu-percent 4 --warm-up-rate 100 --rate 2000 --seconds 20");
    assert!(report.refused_count > 0 && report.admitted_count > 20 * 1200, "{report:?}");
    assert!(report.quantiles[0] < Duration::from_millis(2800), "{report:?}");
    assert!(report.quantiles[1] < MAX_LATENCY, "{report:?}");
}

#[test]
fn a_general_shortage_of_cpu_time_causes_few_retries() {
    let report = run_model(
        "--servers 31 --uplink-mbit 15 --rate 2250 --cpu-percent 4 --warm-up-rate 200 --seconds 6",
    );
    assert!(report.refused_count > 0 && report.admitted_count > 6 * 500, "{report:?}");
    assert!(report.counters["forward_retry_count"] < 400, "{report:?}");
}

#[test]
fn a_backlog_on_the_links_causes_few_requests() {
    let report = run_model("--uplink-mbit 3 --round-interval-ms 150 --rate 5000 --seconds 10");
    assert!(report.admitted_count > 10 * 900, "{report:?}");
    assert!(report.counters["repair_request_count"] < 1000, "{report:?}");
    assert!(report.quantiles[1] < MAX_LATENCY, "{report:?}");
}

const LATE_START_ARGUMENTS: &str = "--servers 49 --uplink-mbit 8 --rate 20 --poll-delay-ms 50 \
    --behaviour equivocate --onset-round 12 --late-start-ms 3500 --seed 8";

/// The measurement starts 2.5 s after the last honest server.
#[test]
fn nothing_is_refused_when_all_liars_equivocate_after_honest_servers_have_caught_up() {
    let report = run_model(&format!("{LATE_START_ARGUMENTS} --warm-up-seconds 6 --seconds 4"));
    assert_refused_percent(&report, 0);
    assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
}

#[test]
fn commits_take_under_5_seconds_when_all_liars_equivocate_while_honest_servers_catch_up() {
    let report = run_model(&format!("{LATE_START_ARGUMENTS} --warm-up-seconds 2 --seconds 8"));
    // No quorum runs in the first 1.5 s of the measurement, and the late servers then catch up.
    assert_refused_percent(&report, 50);
    assert!(report.last_refusal_time < Duration::from_secs(4), "{report:?}");
    assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
}

/// The authors' rates total 2,800 events/s, and the links carry at most 3,700. A burst has 4,360.
#[test]
fn bursts_above_the_link_capacity_cause_no_refusal() {
    for report in
        run_seeds("--rate 2400 --burst-factor 2 --seconds 20 --round-payload-bytes 256000")
    {
        assert_refused_percent(&report, 0);
        assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
    }
}

/// The authors' rates total 2,200 events/s. The mean load is 83% of that, and a burst 151%.
#[test]
fn bursts_above_the_default_author_rates_cause_no_refusal() {
    for report in run_seeds("--rate 1830 --burst-factor 2 --seconds 20") {
        assert_refused_percent(&report, 0);
        assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
    }
}

/// The links carry this mean load, but it is 109% of the default author rates.
#[test]
#[should_panic(expected = "known issue X4")]
fn bursts_above_the_link_capacity_cause_no_refusal_with_the_default_genesis() {
    assert_known_refusals("X4", "--rate 2400 --burst-factor 2 --seconds 3", 300);
}

/// Fails as the known issue `issue_id` if any of 12 seeds refuses an event. If one refuses
/// `regression_count` or takes 5 s, it fails with another message.
fn assert_known_refusals(issue_id: &str, arguments: &str, regression_count: u64) {
    let mut refused_count = 0;
    for report in run_seeds(arguments) {
        assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
        assert!(report.refused_count < regression_count, "regression of {issue_id}: {report:?}");
        refused_count += report.refused_count;
    }
    assert!(refused_count == 0, "known issue {issue_id}: {refused_count} events were refused");
}

#[test]
fn an_established_hot_server_refuses_nothing_while_liars_forward_fresh_events() {
    for report in run_seeds(
        "--rate 1500 --behaviour drop-forwards --liar-load-factor 2 --liar-load-start-seconds 10 \
         --warm-up-seconds 10",
    ) {
        assert_refused_percent(&report, 0);
        assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
    }
}

#[test]
fn a_hot_server_saves_its_queue_when_a_surge_fills_all_relays() {
    let report =
        run_model("--servers 19 --uplink-mbit 9.5 --warm-up-rate 1400 --rate 15000 --seconds 10");
    assert!(report.refused_count > 0 && report.admitted_count > 10 * 2800, "{report:?}");
    assert!(report.quantiles[1] < MAX_LATENCY, "{report:?}");
}

#[test]
fn refusals_end_within_3_seconds_after_a_partition() {
    let report = run_model("--rate 1800 --partition-seconds 12");
    assert!(report.refused_count > 0, "{report:?}");
    assert!(report.last_refusal_time < Duration::from_secs(3), "{report:?}");
    assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
}

/// 31 servers with the batch sizes of 400 at the peak load. Faults start with the measurement.
const PEAK_ARGUMENTS: &str =
    "--servers 31 --uplink-mbit 15 --rate 2250 --burst-factor 2 --warm-up-seconds 7 --seconds 10";

#[test]
fn slow_rounds_and_a_third_of_faulty_relays_cause_almost_no_refusal() {
    for behaviours in ["no-acks,drop-retries", "drop-forwards", "drop-forwards,flood-forwards"] {
        let report = run_model(&format!(
            "{PEAK_ARGUMENTS} --vertex-delay-ms 250 --onset-round 35 --behaviour {behaviours}"
        ));
        assert!(report.mean_round_duration > Duration::from_millis(300), "{report:?}");
        assert!(1000 * report.refused_count < report.admitted_count as u64, "{report:?}");
        assert!(report.quantiles[1] < MAX_LATENCY, "{behaviours}: {report:?}");
        let [_, slowest_proposal_delay] = report.stage_means[0];
        assert!(slowest_proposal_delay < Duration::from_millis(1500), "{behaviours}: {report:?}");
    }
}

#[test]
fn a_stall_of_2_seconds_causes_almost_no_refusal() {
    let report = run_model(&format!("{PEAK_ARGUMENTS} --stall-ms 2000"));
    assert!(report.quantiles[1] > Duration::from_secs(3), "{report:?}");
    assert!(1000 * report.refused_count < report.admitted_count as u64, "{report:?}");
    assert!(report.worst_server_p99 < MAX_LATENCY, "{report:?}");
}

/// Returns the highest percentage of the log of 5 s earlier that a server has in the 120 s after an
/// absence of 20 s. The load exceeds the capacity, and a liar with a faster link has `flood_behaviour`.
fn measure_reached_percent(flood_behaviour: &str) -> u64 {
    let options = format!(
        "{COMMON_ARGUMENTS} --servers 7 --uplink-mbit 2 --rate 1500 --warm-up-seconds 4 \
         --absent-percent 15 --absent-seconds 20 --byzantine-link-factor 10 \
         --behaviour {flood_behaviour},request-large-batches,stall-history"
    );
    let scenario = WideAreaArguments::parse_options(&options).unwrap().build_scenario().unwrap();
    let server = scenario.absent_servers.iter().next().unwrap();
    let mut simulation = Simulation::new(scenario).unwrap();
    simulation.run_for(Duration::from_secs(24)).unwrap();
    let mut max_percent = 0;
    for _ in 0..120 / MAX_LATENCY.as_secs() {
        let log_size = simulation.get_checker().get_latest_checkpoint().unwrap().log_size;
        simulation.run_for(MAX_LATENCY).unwrap();
        let served_size = simulation.get_view(server).unwrap().get_served_size();
        max_percent = max_percent.max(100 * served_size.0 / log_size.0);
        if max_percent >= 100 {
            break;
        }
    }
    max_percent
}

#[test]
fn a_returning_server_reaches_an_overloaded_log_while_a_liar_floods() {
    for behaviour in ["flood-within-rules", "flood"] {
        let percent = measure_reached_percent(behaviour);
        assert!(percent >= 100, "{behaviour}: {percent}% of the log");
    }
}
