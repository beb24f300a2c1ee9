//! Open bugs in which commits take over 5 s, or submissions are refused, although a quorum runs.
//!
//! Most were measured on 400 or 1,000 servers. These tests show their mechanisms in a small
//! committee with scaled resources, each after a control that passes. The bounds against a
//! regression are about 1.5 times the simulated values, or at most 1.25 times those of pooled seeds.

use crate::bandwidth::{MAX_LATENCY, assert_refused_percent, run_model};
use crate::support::*;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{LinkEffect, LinkRule, ROUND_INTERVAL};
use rampart_types::Parameters;
use rayon::prelude::*;
use std::{sync::LazyLock, time::Duration};

/// The batch sizes of 400 servers at the peak load.
const PEAK_ARGUMENTS: &str =
    "--servers 31 --uplink-mbit 15 --rate 2250 --burst-factor 2 --seconds 8";

static THOUSAND_SERVER_REPORT: LazyLock<PooledReport> = LazyLock::new(|| {
    PooledReport::run_seeds(
        "--servers 31 --seconds 8 --uplink-mbit 6 --rate 930 --machine-packet-rate 800",
    )
});

/// The results beyond which an expected failure is a regression.
struct RegressionBounds {
    p99_seconds: u64,
    refused_percent: u64,
    control_refused_percent: u64,
}

impl RegressionBounds {
    fn new(p99_seconds: u64, refused_percent: u64) -> Self {
        Self { p99_seconds, refused_percent, control_refused_percent: 0 }
    }
}

/// Returns the p99 with `arguments`, and asserts that at most `max_refused_percent` are refused.
fn measure_p99(arguments: &str, max_refused_percent: u64) -> Duration {
    let report = run_model(arguments);
    assert_refused_percent(&report, max_refused_percent);
    report.quantiles[1]
}

/// Asserts a p99 under 5 s, and that at most `max_refused_percent` are refused.
fn assert_latency(arguments: &str, max_refused_percent: u64) {
    let p99 = measure_p99(arguments, max_refused_percent);
    assert!(p99 < MAX_LATENCY, "{arguments}: p99 is {p99:?}");
}

/// Asserts a p99 under 5 s with `control_arguments`, and then with `issue_arguments`.
fn assert_known_latency(
    issue_id: &str,
    arguments: &str,
    control_arguments: &str,
    issue_arguments: &str,
    bounds: RegressionBounds,
) {
    assert_latency(&format!("{arguments} {control_arguments}"), bounds.control_refused_percent);
    let p99 = measure_p99(&format!("{arguments} {issue_arguments}"), bounds.refused_percent);
    assert_known_delay(issue_id, p99, MAX_LATENCY, bounds.p99_seconds);
}

/// The results of the seeds 0 to 7. In an overload, one seed's refusals vary tenfold with any change of timing.
#[derive(Debug)]
struct PooledReport {
    refused_percent: f64,
    max_refused_percent: f64,
    mean_p99: Duration,
    max_p99: Duration,
    first_refused_percent: f64,
    first_p99: Duration,
}

impl PooledReport {
    fn run_seeds(arguments: &str) -> Self {
        let run_seed = |seed| run_model(&format!("{arguments} --seed {seed}"));
        let reports: Vec<_> = (0..8).into_par_iter().map(run_seed).collect();
        let refused_count: u64 = reports.iter().map(|it| it.refused_count).sum();
        let admitted_count: u64 = reports.iter().map(|it| it.admitted_count as u64).sum();
        let to_percent = |refused_count: u64, admitted_count: u64| {
            100.0 * refused_count as f64 / (admitted_count + refused_count) as f64
        };
        let percents =
            reports.iter().map(|it| to_percent(it.refused_count, it.admitted_count as u64));
        Self {
            refused_percent: to_percent(refused_count, admitted_count),
            first_refused_percent: percents.clone().next().unwrap(),
            first_p99: reports[0].quantiles[1],
            max_refused_percent: percents.fold(0.0, f64::max),
            max_p99: reports.iter().map(|it| it.quantiles[1]).max().unwrap(),
            mean_p99: reports.iter().map(|it| it.quantiles[1]).sum::<Duration>()
                / reports.len() as u32,
        }
    }

    /// Asserts `seed_bounds` for each seed, and then a p99 under 5 s for each.
    fn assert_known_seed_latency(&self, issue_id: &str, seed_bounds: RegressionBounds) {
        let max_percent = seed_bounds.refused_percent as f64;
        assert!(self.max_refused_percent <= max_percent, "regression of {issue_id}: {self:?}");
        assert_known_delay(issue_id, self.max_p99, MAX_LATENCY, seed_bounds.p99_seconds);
    }

    /// Asserts `bounds` for the pool and for seed 0, `seed_bounds` for each seed, and then a mean p99 under 5 s.
    fn assert_known_latency(
        &self,
        issue_id: &str,
        bounds: RegressionBounds,
        seed_bounds: RegressionBounds,
    ) {
        assert!(
            self.refused_percent.max(self.first_refused_percent) <= bounds.refused_percent as f64
                && self.first_p99.as_secs() < bounds.p99_seconds
                && self.max_refused_percent <= seed_bounds.refused_percent as f64
                && self.max_p99.as_secs() < seed_bounds.p99_seconds,
            "regression of {issue_id}: {self:?}"
        );
        assert_known_delay(issue_id, self.mean_p99, MAX_LATENCY, bounds.p99_seconds);
    }
}

/// Asserts a p99 under 5 s for each of `seeds`: first with crashed servers and no refusal, and then
/// with `attack` and at most `max_refused_percent`.
fn assert_latency_of_seeds(
    arguments: &str,
    attack: &str,
    seeds: impl IntoIterator<Item = u64>,
    max_refused_percent: u64,
) {
    for seed in seeds {
        assert_latency(&format!("{arguments} --crashed-percent 33 --seed {seed}"), 0);
        assert_latency(&format!("{arguments} {attack} --seed {seed}"), max_refused_percent);
    }
}

/// Compares `behaviours` with the crash of the same number of servers, at the peak load.
fn assert_attack_latency(issue_id: &str, behaviours: &str, bounds: RegressionBounds) {
    let arguments = format!("{PEAK_ARGUMENTS} --machine-packet-rate 1400");
    let attack = format!("--behaviour {behaviours}");
    assert_known_latency(issue_id, &arguments, "--crashed-percent 33", &attack, bounds);
}

/// Returns the round intervals until an event of server 1 is saved, while the messages of server 0
/// take three `gc_depth`.
fn measure_rounds_beside_slow_server(behaviours: &[Behaviour]) -> TestResult<f64> {
    let mut scenario = create_liar_scenario(4, behaviours);
    scenario.parameters.gc_depth = Parameters::default().gc_depth;
    let effect = LinkEffect::Delay(ROUND_INTERVAL * 3 * scenario.parameters.gc_depth as u32);
    let mut simulation = start_simulation(scenario)?;
    simulation.add_rule(LinkRule::new(build_set([0]), build_set(1..4), effect));
    run_rounds(&mut simulation, 5)?;
    let started_at = simulation.get_time();
    save_event(&mut simulation, 1)?;
    Ok((simulation.get_time() - started_at).div_duration_f64(ROUND_INTERVAL))
}

/// At 400 servers, 5 s are 25 round intervals.
#[test]
#[should_panic(expected = "known issue K14")]
fn commits_take_under_25_rounds_with_a_slow_server_beside_a_liar_that_acknowledges_nothing() {
    let round_count = measure_rounds_beside_slow_server(&[]).unwrap();
    assert!(round_count < 25.0, "control: {round_count} round intervals");
    let round_count = measure_rounds_beside_slow_server(&[Behaviour::NoAcks]).unwrap();
    assert!(round_count < 190.0, "regression of K14: {round_count} round intervals");
    assert!(round_count < 25.0, "known issue K14: {round_count} round intervals");
}

#[test]
fn commits_take_under_5_seconds_while_liars_with_faster_links_flood() {
    let arguments = "--rate 900 --seconds 10 --byzantine-link-factor 10";
    let attack = "--behaviour flood,flood-forwards,bad-shares";
    assert_latency_of_seeds(arguments, attack, 0..4, 0);
}

#[test]
fn commits_take_under_5_seconds_while_flooders_leave_f_servers_without_their_batches() {
    let attack = "--byzantine-link-factor 3 --onset-round 20 \
        --behaviour flood-within-rules,request-large-batches,batch-for-quorum";
    for modifier in ["", ",delay-acks", ",rotate-targets"] {
        assert_latency(
            &format!("{PEAK_ARGUMENTS} --uplink-mbit 15.5 --seconds 12 {attack}{modifier}"),
            2,
        );
    }
}

/// A search takes the slow servers as long as it takes one of 400 with a third of the CPU speed. With
/// the searches on the consensus thread, the p99 is 10 s and 23% are refused.
#[test]
fn commits_take_under_5_seconds_beside_invalid_shares_and_slow_servers_that_every_certificate_needs()
 {
    assert_latency(
        "--servers 64 --uplink-mbit 30 --rate 500 --max-round-interval-ms 400 --warm-up-seconds 5 --seconds 6 \
         --cpu-percent 16 --slow-server-count 2 --slow-server-cpu-percent 4 --behaviour bad-shares --onset-round 26",
        0,
    );
}

/// Every quorum needs the slow server, which keeps up with the honest load alone.
#[test]
#[should_panic(expected = "known issue K24")]
fn commits_take_under_5_seconds_while_liars_flood_beside_a_very_slow_server() {
    let arguments = format!(
        "{PEAK_ARGUMENTS} --max-round-interval-ms 400 --cpu-percent 16 --slow-server-count 1 \
         --onset-round 20 --behaviour flood-within-rules"
    );
    let [control, issue] = [8, 4].map(|percent| format!("--slow-server-cpu-percent {percent}"));
    assert_latency(&format!("{arguments} {control}"), 0);
    PooledReport::run_seeds(&format!("{arguments} {issue}")).assert_known_latency(
        "K24",
        RegressionBounds::new(9, 10),
        RegressionBounds::new(12, 20),
    );
}

/// If the acknowledgement window waits for a quorum, and so for the slowest server, 10 to 14% are refused.
#[test]
fn a_slow_server_beside_liars_that_acknowledge_nothing_closes_no_window() {
    for seed in 1..4 {
        let arguments = "--uplink-mbit 15.5 --poll-delay-ms 50 --loss-percent 1.2 --cpu-percent 10";
        let attack = "--behaviour equivocate-in-turn,no-acks,drop-retries --onset-round 26";
        assert_latency(&format!("{PEAK_ARGUMENTS} {arguments} {attack} --seed {seed}"), 1);
    }
}

/// Two servers need more than 200 ms of CPU time for a round. With rounds of 200 ms, the p99 is 20 s and 23% are refused.
#[test]
fn rounds_slow_down_for_slow_servers_whose_acknowledgements_every_batch_needs() {
    assert_latency(
        "--servers 64 --uplink-mbit 20 --rate 3000 --max-round-interval-ms 400 --warm-up-seconds 5 --seconds 10 \
         --slow-server-count 2 --slow-server-cpu-percent 6 --slow-server-delay-ms 30 \
         --behaviour equivocate-in-turn,no-acks,drop-retries --onset-round 30",
        1,
    );
}

#[test]
#[should_panic(expected = "known issue K25")]
fn commits_take_under_5_seconds_with_wide_vertices_that_acknowledge_nothing() {
    let arguments = format!("{PEAK_ARGUMENTS} --machine-packet-rate 1400");
    assert_latency(&format!("{arguments} --crashed-percent 33"), 0);
    PooledReport::run_seeds(&format!("{arguments} --behaviour wide-vertices,no-acks,drop-retries"))
        .assert_known_latency("K25", RegressionBounds::new(8, 25), RegressionBounds::new(8, 40));
}

#[test]
#[should_panic(expected = "known issue K26")]
fn commits_take_under_5_seconds_while_liars_equivocate_in_turn_and_acknowledge_nothing() {
    assert_attack_latency(
        "K26",
        "equivocate-in-turn,no-acks,drop-retries",
        RegressionBounds::new(14, 70),
    );
}

/// The uplink falls with the square of the committee size, from 200 Mbit/s at 400 servers.
const EQUIVOCATION_ARGUMENTS: &str =
    "--servers 31 --uplink-mbit 1.2 --rate 5 --warm-up-seconds 6 --seconds 10";
const EQUIVOCATION_ATTACK: &str = "--behaviour equivocate-in-turn";

#[test]
fn commits_take_under_5_seconds_on_slow_links_while_liars_equivocate_in_turn() {
    // Seed 2 refuses 7 of 54 events.
    assert_latency_of_seeds(EQUIVOCATION_ARGUMENTS, EQUIVOCATION_ATTACK, 0..4, 15);
}

/// Without F1, these seeds take over 10 s.
#[test]
fn no_seed_takes_over_5_seconds_on_slow_links_while_liars_equivocate_in_turn() {
    assert_latency_of_seeds(EQUIVOCATION_ARGUMENTS, EQUIVOCATION_ATTACK, [21, 26, 44], 0);
}

const WITHHOLDING_ARGUMENTS: &str = "--servers 28 --uplink-mbit 0.9 --rate 5 --seconds 15";
const WITHHOLDING_ATTACK: &str = "--behaviour withhold-from-some --onset-round 25";

/// With these seeds, duplicate replies fill a downlink unless its meter detects them.
#[test]
fn commits_take_under_5_seconds_on_slow_links_while_liars_withhold_vertices_from_some() {
    assert_latency_of_seeds(WITHHOLDING_ARGUMENTS, WITHHOLDING_ATTACK, [3, 25, 33, 39], 0);
}

/// About a tenth of all seeds exceed the limit, so the test runs until the first of them.
#[test]
#[should_panic(expected = "known issue model-01")]
fn no_seed_takes_over_5_seconds_on_slow_links_while_liars_withhold_vertices_from_some() {
    assert_latency(&format!("{WITHHOLDING_ARGUMENTS} --crashed-percent 33 --seed 4"), 0);
    for seed in 4..100 {
        let report =
            run_model(&format!("{WITHHOLDING_ARGUMENTS} {WITHHOLDING_ATTACK} --seed {seed}"));
        // Only a seed that shows the issue may refuse events.
        assert_refused_percent(&report, if report.quantiles[1] < MAX_LATENCY { 0 } else { 5 });
        // The slowest of the seeds below 30 takes 14.7 s.
        assert_known_delay("model-01", report.quantiles[1], MAX_LATENCY, 18);
    }
}

#[test]
#[should_panic(expected = "known issue K28")]
fn a_new_hot_server_refuses_nothing_while_liars_forward_fresh_events() {
    let arguments =
        "--rate 1500 --behaviour drop-forwards --warm-up-rate 10 --warm-up-seconds 10 --seconds 10";
    let report = run_model(arguments);
    assert!(report.admitted_count > 0 && report.refused_count == 0, "control: {report:?}");
    let report = run_model(&format!("{arguments} --liar-load-factor 5"));
    assert_refused_percent(&report, 18);
    assert!(report.quantiles[1] < MAX_LATENCY, "regression of K28: {report:?}");
    assert!(report.refused_count == 0, "known issue K28: {report:?}");
}

#[test]
#[should_panic(expected = "known issue K29")]
fn the_first_second_at_15_times_the_cpu_capacity_commits_in_5_seconds() {
    let bounds = RegressionBounds { control_refused_percent: 50, ..RegressionBounds::new(13, 90) };
    assert_known_latency("K29", "--warm-up-rate 100 --rate 5000", "", "--cpu-percent 3", bounds);
}

/// Each server counts on the others as relays. In the control, their uplinks leave little for that.
#[test]
#[should_panic(expected = "known issue fix-api-03")]
fn maximal_bursts_on_all_servers_commit_in_5_seconds() {
    assert_known_latency(
        "fix-api-03",
        "--maximal-bursts --rate 20 --seconds 1",
        "--servers 4 --uplink-mbit 20",
        "--servers 31 --uplink-mbit 15",
        RegressionBounds { control_refused_percent: 1, ..RegressionBounds::new(16, 1) },
    );
}

/// A server's packets grow with the committee, so 31 servers with 31/400 and 31/1,000 of a
/// machine's 26,000 packets a second stand for those sizes. The uplink and the rate scale alike.
#[test]
#[should_panic(expected = "known issue K30")]
fn commits_take_under_5_seconds_with_the_resources_for_each_peer_of_1000_servers() {
    assert_latency(
        "--servers 31 --seconds 8 --uplink-mbit 15 --rate 2250 --machine-packet-rate 2000",
        0,
    );
    THOUSAND_SERVER_REPORT.assert_known_latency(
        "K30",
        RegressionBounds::new(9, 17),
        RegressionBounds::new(11, 40),
    );
}

#[test]
#[should_panic(expected = "known issue K30")]
fn at_most_6_percent_are_refused_with_the_resources_for_each_peer_of_1000_servers() {
    let report = &*THOUSAND_SERVER_REPORT;
    assert!(report.refused_percent <= 17.0, "regression of K30: {report:?}");
    assert!(report.refused_percent <= 6.0, "known issue K30: {report:?}");
}

/// Two slow servers have a shortage from second 6 to 11, and `f` others crash at second 10.
#[test]
#[should_panic(expected = "known issue release-01")]
fn commits_take_under_5_seconds_when_f_servers_crash_beside_new_followers() {
    let arguments = "--rate 900 --warm-up-seconds 10 --seconds 6 --max-round-interval-ms 400 \
        --slow-server-count 2 --slow-server-cpu-percent 3 --crashed-percent 33";
    assert_latency(arguments, 20);
    PooledReport::run_seeds(&format!("{arguments} --slow-server-shortage-start-seconds 6"))
        .assert_known_seed_latency("release-01", RegressionBounds::new(14, 40));
}

/// Unlike in X7, the committee is large enough for version checks. The uplink is half of the scaled one.
#[test]
#[should_panic(expected = "known issue doc-12")]
fn commits_take_under_5_seconds_when_each_server_gets_its_own_twins_beside_version_checks() {
    assert_known_latency(
        "doc-12",
        "--servers 34 --uplink-mbit 0.7 --rate 5 --warm-up-seconds 6",
        "--crashed-percent 33",
        "--onset-round 30 --behaviour equivocate-per-server,wide-vertices",
        RegressionBounds::new(25, 40),
    );
}
