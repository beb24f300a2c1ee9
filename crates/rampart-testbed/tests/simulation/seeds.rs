//! The fixed subset of seeds, and proof that the checkers detect defects.

use crate::support::*;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    CrashKind, Fault, FaultKind, LastingFault, NetworkModel, Phase, PlantedBug, ROUND_INTERVAL,
    Scenario, Simulation, Violation, measure_latency, run_scenario, run_uncached_scenario,
};
use rampart_types::{Committee, ServerIndex};
use rayon::prelude::*;
use std::time::Duration;

fn assert_scenarios_pass(scenarios: impl ParallelIterator<Item = Scenario>) {
    scenarios.for_each(|scenario| {
        let seed = scenario.seed;
        if let Err(violation) = run_scenario(scenario) {
            panic!("seed {seed}: {violation}");
        }
    });
}

#[test]
fn first_seeds_keep_every_promise() {
    assert_scenarios_pass((0..290).into_par_iter().map(|seed| Scenario::draw(seed, None)));
}

#[test]
fn seeds_of_new_federations_keep_every_promise() {
    let scenarios = (1000..1060)
        .into_par_iter()
        .map(|seed| Scenario::draw(seed, Committee::new(4)).with_drawn_storage());
    assert_scenarios_pass(scenarios.filter(|it| it.parameters.drop_rejected_bodies));
}

#[test]
fn seeds_with_drawn_features_keep_every_promise_and_have_each_feature() {
    let draw = |seed| Scenario::draw(seed, Committee::new(5)).with_drawn_features();
    let mut features = std::collections::BTreeSet::new();
    let scenarios = (2000..2300).map(draw).filter(|scenario| {
        let known_count = features.len();
        features.extend(scenario.list_features());
        features.len() > known_count
    });
    assert_scenarios_pass(scenarios.collect::<Vec<_>>().into_par_iter());
    assert_eq!(features.len(), 9, "{features:?}");
}

#[test]
fn most_seeds_combine_pruning_orders_member_changes_and_resumes_and_keep_every_promise() {
    let has_all_features = |scenario: &Scenario| {
        let features = scenario.list_features();
        ["pruning", "orders", "member changes", "resumes"].iter().all(|it| features.contains(it))
    };
    let scenarios = (3000..4000).map(|seed| Scenario::draw(seed, None).with_drawn_features());
    let scenarios: Vec<_> = scenarios.filter(has_all_features).collect();
    assert!(scenarios.len() > 500, "{} of 1,000 seeds have all features", scenarios.len());
    assert_scenarios_pass(scenarios.into_par_iter().take(40));
}

#[test]
fn sustained_seeds_make_progress_while_load_and_faults_continue() {
    // Larger committees and GC depths take up to a minute.
    let scenarios =
        (0..24).into_par_iter().map(|seed| Scenario::draw_sustained(seed, Committee::new(4)));
    assert_scenarios_pass(scenarios.filter(|it| it.parameters.gc_depth == 40));
}

/// Ten servers on 3.2 Mbit/s with a `gc_depth` of 200. The quorum needs two that have just returned.
#[test]
fn returning_servers_fetch_a_large_gc_depth_within_60_seconds_on_slow_uplinks() -> TestResult {
    run_scenario(Scenario::draw_sustained(8_250_024, None))?;
    Ok(())
}

#[test]
fn a_pause_of_the_commits_under_load_is_detected() {
    let fault = LastingFault::Paused(build_set([0, 1]));
    let phases = vec![Phase::default(), Phase { fault, ..Phase::default() }];
    let violation = run_scenario(Scenario { phases, ..create_scenario(4) }).unwrap_err();
    assert!(violation.to_string().contains("a commit follows within 5s"), "{violation}");
}

/// In each seed, a lagging server without allowances needs a twin in every round.
#[test]
fn lagging_server_without_allowances_catches_up_with_a_pipelined_walk() {
    let seeds = [50416113, 50425467, 50426673, 50435717, 50704646, 51095341];
    assert_scenarios_pass(seeds.into_par_iter().map(|seed| Scenario::draw(seed, None)));
}

#[test]
fn seeds_keep_every_promise_at_31_servers() {
    assert_scenarios_pass(
        (0..2).into_par_iter().map(|seed| Scenario::draw(seed, Committee::new(31))),
    );
}

#[test]
fn seeds_keep_every_promise_with_real_cryptography() {
    let draw =
        |seed| Scenario { uses_real_cryptography: true, ..Scenario::draw(seed, Committee::new(4)) };
    assert_scenarios_pass((0..4).into_par_iter().map(draw));
}

#[test]
fn seeds_keep_every_promise_with_f_slow_servers_beside_f_that_acknowledge_nothing() {
    let scenarios = (290..).map(|seed| Scenario::draw(seed, Committee::new(4)));
    let scenarios: Vec<_> = scenarios.filter(|it| it.slow_servers.is_some()).take(20).collect();
    assert_scenarios_pass(scenarios.into_par_iter());
}

#[test]
fn seed_reproduces_its_run() -> TestResult {
    let run_seed = |seed| run_scenario(Scenario::draw(seed, None));
    for seed in 0..10 {
        assert_eq!(run_seed(seed)?, run_seed(seed)?);
    }
    assert_ne!(run_seed(0)?, run_seed(1)?);
    Ok(())
}

#[test]
fn the_result_cache_does_not_change_a_run_with_all_features() -> TestResult {
    let scenario = Scenario::draw(910_010_250, None).with_drawn_features();
    assert!(scenario.activates_latest_version);
    assert_eq!(run_scenario(scenario.clone())?, run_uncached_scenario(scenario)?);
    Ok(())
}

/// Returns the first violation of `scenario` with `bug`, over a few seeds.
fn find_violation(scenario: Scenario, bug: PlantedBug) -> Violation {
    let run_seed =
        |seed| run_scenario(Scenario { seed, planted_bug: Some(bug), ..scenario.clone() });
    (0..30).find_map(|seed| run_seed(seed).err()).expect("no seed detects the bug")
}

fn create_faulty_scenario(kind: FaultKind, duration: Duration) -> Scenario {
    let mut scenario = create_scenario(4);
    let create_fault =
        |round| Fault { start: ROUND_INTERVAL * round, duration, kind: kind.clone() };
    scenario.faults = [10, 20, 30].map(create_fault).to_vec();
    scenario
}

#[test]
fn sending_before_fsync_is_detected() {
    let kind = CrashKind::PowerLoss;
    let crash = FaultKind::Crash { servers: build_set(0..4), kind, after_operation_count: Some(0) };
    let violation = find_violation(
        create_faulty_scenario(crash, ROUND_INTERVAL * 3),
        PlantedBug::SendBeforeFsync,
    );
    assert!(matches!(violation, Violation::DoubleVertex { .. }), "{violation}");
}

#[test]
fn lost_durable_writes_are_detected() {
    let scenario =
        create_faulty_scenario(FaultKind::RestoredDisk(ServerIndex(0)), ROUND_INTERVAL * 8);
    let violation = find_violation(scenario, PlantedBug::RollBackDisk);
    assert!(matches!(violation, Violation::LostCommit { .. }), "{violation}");
}

#[test]
fn forged_event_in_the_log_is_detected() {
    let scenario = create_liar_scenario(4, &[Behaviour::ForgeBatches]);
    let violation = find_violation(scenario, PlantedBug::SkipEventVerification);
    assert!(violation.to_string().contains("no client signed"), "{violation}");
}

#[test]
fn wrong_verdict_is_detected() {
    let violation = find_violation(create_scenario(4), PlantedBug::IgnoreAccountRules);
    assert!(violation.to_string().contains("expected AccountTooYoung"), "{violation}");
}

#[test]
fn short_day_is_detected() {
    let violation = find_violation(create_scenario(4), PlantedBug::ShortenDays);
    assert!(matches!(violation, Violation::ShortDay { .. }), "{violation}");
}

#[test]
fn false_freshness_claim_is_detected() {
    let scenario = create_faulty_scenario(FaultKind::Pause(build_set([0])), ROUND_INTERVAL * 5);
    let violation = find_violation(scenario, PlantedBug::OverstateFreshness);
    assert!(matches!(violation, Violation::StaleClaim { .. }), "{violation}");
}

#[test]
fn lost_quorum_is_detected_as_a_stall() {
    let scenario = Scenario { stopped_servers: build_set([0, 1]), ..create_scenario(4) };
    let violation = run_scenario(scenario).unwrap_err();
    assert!(matches!(violation, Violation::Stall { .. }), "{violation}");
}

#[test]
fn endless_actions_at_one_simulated_time_are_detected_as_a_livelock() {
    let mut scenario = create_scenario(4);
    scenario.load.events_per_second = f64::INFINITY;
    let violation = run_scenario(scenario).unwrap_err();
    assert!(matches!(violation, Violation::Livelock { .. }), "{violation}");
}

/// Every round of this seed needs votes. If a blocked server reports that late, a round takes 50 intervals.
#[test]
fn segments_are_sealed_in_time_with_a_twin_limit_of_zero() -> TestResult {
    let scenario = Scenario::draw(108, Committee::new(4)).with_small_segments();
    assert_eq!(scenario.consensus_config.twin_limit_percent, 0);
    let fault_duration = scenario.fault_duration;
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(fault_duration)?;
    simulation.converge()?;
    let scan_count = simulation.get_disk_scan_count();
    assert!(scan_count < 100, "the checker has read the disks {scan_count} times");
    Ok(())
}

#[test]
#[should_panic(expected = "known issue seed-07")]
fn sealing_is_not_delayed_by_a_liar_that_fills_the_replay_window() {
    let count_sealed_segments = |replay_window| {
        let mut scenario = Scenario::draw(118, Committee::new(4)).with_pruning();
        scenario.parameters.replay_window = replay_window;
        scenario.faults.clear();
        let mut simulation = Simulation::new(scenario).unwrap();
        simulation.run_for(Duration::from_secs(15)).unwrap();
        simulation.get_sealed_count()
    };
    let [sealed_count, control_count] = [100, 1000].map(count_sealed_segments);
    assert!(sealed_count >= 10 && control_count >= 20, "{sealed_count} and {control_count} seals");
    assert!(
        2 * sealed_count >= control_count,
        "known issue seed-07: {sealed_count} seals, and {control_count} in the control"
    );
}

#[test]
fn wide_area_latency_covers_a_wave_of_intercontinental_rounds() -> TestResult {
    let mut scenario = create_scenario(10);
    scenario.network = NetworkModel::WideArea {
        slow_downlink: None,
        machines: Default::default(),
        link_rates: vec![25_000_000; scenario.committee.get_size()],
        packet_loss_probability: 0.001,
    };
    scenario.stopped_servers = build_set([0, 1, 2]);
    let report = measure_latency(scenario, Duration::from_secs(4), Duration::from_secs(3), false)?;
    let [median, _, _, maximum] = report.quantiles;
    assert!(report.admitted_count > 50, "{report:?}");
    assert!(median > Duration::from_millis(6 * 75) && maximum < Duration::MAX, "{report:?}");
    Ok(())
}

/// No peer has received the lost vertex when it answers, and the server gets it back just after it
/// has signed that round again.
#[test]
fn a_server_on_an_old_copy_excludes_itself_before_it_sends_its_twin() -> TestResult {
    run_scenario(Scenario::draw(50_411_372, None))?;
    Ok(())
}

/// A full disk ends the payload store inside a page, which is unreadable at the next append.
#[test]
fn an_unreadable_page_at_a_torn_end_of_the_payload_store_halts_no_server() -> TestResult {
    run_scenario(Scenario::draw(112_007_121, None))?;
    Ok(())
}

/// Server 3 alone of the honest servers stores position 98, loses power before it reports the block,
/// and restarts with positions 10 to 11 corrupt.
#[test]
fn an_unreported_block_after_a_corrupt_range_is_checked() -> TestResult {
    run_scenario(Scenario::draw(130_045_270, None))?;
    Ok(())
}

#[test]
#[should_panic(expected = "known issue seed-04")]
fn a_server_that_follows_the_log_by_downloads_proposes_again() {
    let run_with_limit = |twin_limit_percent| {
        let mut scenario = Scenario::draw(118_105_567, None);
        scenario.consensus_config.twin_limit_percent = twin_limit_percent;
        run_scenario(scenario).err().map(|violation| violation.to_string()).unwrap_or_default()
    };
    assert_eq!([3, 100].map(run_with_limit), ["", ""], "control");
    let message = run_with_limit(1);
    assert!(!message.contains("{3} admit an event"), "known issue seed-04: {message}");
    assert_eq!(message, "");
}

#[test]
fn a_server_that_has_installed_a_snapshot_starts_after_a_power_loss() {
    run_scenario(Scenario::draw(4_001_002_446, None).with_drawn_features()).unwrap();
}

/// A job fails on a full disk while no commit is written, and the next write follows that fault's end.
#[test]
fn a_failed_write_of_a_job_on_a_full_disk_explains_a_later_halt() -> TestResult {
    run_scenario(Scenario::draw(5_000_002_037, None).with_drawn_features())?;
    Ok(())
}

/// The replay of a resume ends day 4, and the next commit follows seconds after the servers' start.
#[test]
fn a_day_that_starts_in_a_resume_counts_from_the_first_start_with_that_log() -> TestResult {
    run_scenario(Scenario::draw(7_100_100, None).with_drawn_features())?;
    Ok(())
}
