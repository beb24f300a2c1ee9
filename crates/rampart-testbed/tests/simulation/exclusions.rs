//! Late honest servers beside an excluded author (V7, V8).

use crate::bandwidth::MAX_LATENCY;
use crate::distance::{create_nearby_scenario, measure_longest_pause};
use crate::support::*;
use rampart_core::protocol::Message;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, Scenario, Simulation, run_scenario,
};
use rampart_types::ServerIndex;
use std::time::Duration;

/// Runs `server_count` servers with rounds of `round_interval_ms` until the last one is excluded.
fn start_with_exclusion(server_count: usize, round_interval_ms: u64) -> TestResult<Simulation> {
    let mut scenario = create_nearby_scenario(server_count, 1, &[Behaviour::Equivocate]);
    scenario.consensus_config.round_interval = Duration::from_millis(round_interval_ms);
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(get_view(&simulation, 2).consensus.equivocations.len(), 1);
    Ok(simulation)
}

#[test]
fn two_servers_that_restart_together_pause_no_commit() -> TestResult {
    let mut simulation = start_with_exclusion(7, 150)?;
    let restarted = build_set(0..2);
    restarted.iter().for_each(|server| simulation.crash_server(server, CrashKind::Kill));
    simulation.run_for(Duration::from_secs(2))?;
    // They have the DAG before they may sign.
    let effect = LinkEffect::Delay(Duration::from_secs(1));
    let rule = LinkRule::new(build_set(0..7), restarted, effect);
    simulation.add_rule(rule.with_selector(is_recovery_reply));
    restarted.iter().try_for_each(|server| simulation.start_server(server))?;
    let pause = measure_longest_pause(&mut simulation, 3, 15)?;
    assert!(pause < Duration::from_secs(2), "{pause:?}");
    Ok(())
}

#[test]
fn no_round_waits_for_a_server_that_downloads_the_log() -> TestResult {
    let mut simulation = start_with_exclusion(4, 50)?;
    simulation.crash_server(ServerIndex(0), CrashKind::Kill);
    simulation.run_for(Duration::from_secs(10))?;
    let rule = LinkRule::new(build_set(1..4), build_set([0]), LinkEffect::Hold);
    simulation.add_rule(rule.with_selector(|message| matches!(message, Message::Ledger(_))));
    simulation.start_server(ServerIndex(0))?;
    let pause = measure_longest_pause(&mut simulation, 1, 15)?;
    assert!(pause < Duration::from_secs(1), "{pause:?}");
    Ok(())
}

#[test]
fn a_crash_pauses_commits_for_about_2_seconds_with_long_rounds() -> TestResult {
    let mut simulation = start_with_exclusion(4, 200)?;
    simulation.crash_server(ServerIndex(0), CrashKind::Kill);
    let pause = measure_longest_pause(&mut simulation, 1, 20)?;
    assert!(pause < Duration::from_secs(3), "{pause:?}");
    Ok(())
}

/// Asserts that `inject_fault` on server 0 pauses commits for under 5 s, first without an exclusion.
fn assert_short_pause(case: &str, inject_fault: fn(&mut Simulation)) {
    let measure_pause = |mut simulation| {
        inject_fault(&mut simulation);
        measure_longest_pause(&mut simulation, 1, 25).unwrap()
    };
    let mut scenario = create_nearby_scenario(4, 0, &[]);
    scenario.consensus_config.round_interval = Duration::from_millis(200);
    let mut control = Simulation::new(scenario).unwrap();
    control.run_for(Duration::from_secs(5)).unwrap();
    let pause = measure_pause(control);
    assert!(pause < MAX_LATENCY, "control: commits pause for {pause:?}");
    let pause = measure_pause(start_with_exclusion(4, 200).unwrap());
    assert!(pause < 4 * MAX_LATENCY, "regression: commits pause for {pause:?}");
    assert!(pause < MAX_LATENCY, "{case}: commits pause for {pause:?}");
}

#[test]
fn a_frozen_server_pauses_commits_for_under_5_seconds_with_long_rounds() {
    assert_short_pause("frozen", |simulation| simulation.pause_server(ServerIndex(0)));
}

#[test]
fn a_wiped_server_pauses_commits_for_under_5_seconds_with_long_rounds() {
    assert_short_pause("wiped", |simulation| {
        simulation.wipe_disk(ServerIndex(0));
        simulation.start_server(ServerIndex(0)).unwrap();
    });
}

/// Its announcements count as activity, so the quorum waits for it.
#[test]
#[should_panic(expected = "known issue fixtest17-03")]
fn a_server_that_receives_nothing_pauses_commits_for_under_5_seconds_with_long_rounds() {
    assert_short_pause("known issue fixtest17-03", |simulation| {
        simulation.add_rule(LinkRule::new(build_set(1..4), build_set([0]), LinkEffect::Hold));
    });
}

#[test]
fn rounds_wait_only_once_for_a_frozen_server() -> TestResult {
    let mut simulation = start_with_exclusion(4, 50)?;
    simulation.pause_server(ServerIndex(0));
    simulation.run_for(Duration::from_secs(6))?;
    let pause = measure_longest_pause(&mut simulation, 1, 10)?;
    assert!(pause < Duration::from_secs(1), "{pause:?}");
    Ok(())
}

/// One liar equivocates, and another references its twins in every round.
#[test]
fn a_lagging_server_proposes_again_under_endless_twins() -> TestResult {
    run_scenario(Scenario::draw(50_719_667, None))?;
    Ok(())
}

/// One cause of the stall of seed 111017480, whose run takes minutes.
#[test]
#[should_panic(expected = "known issue seed-01")]
fn late_vertices_are_committed_with_a_twin_limit_of_zero() {
    for (twin_limit_percent, case) in [(100, "control"), (3, "control"), (0, "known issue seed-01")]
    {
        let mut scenario = create_scenario(4);
        scenario.parameters.gc_depth = 40;
        scenario.consensus_config.twin_limit_percent = twin_limit_percent;
        let mut simulation = Simulation::new(scenario).unwrap();
        simulation.run_for(Duration::from_secs(2)).unwrap();
        let effect = LinkEffect::Delay(Duration::from_millis(800));
        simulation.add_rule(LinkRule::new(build_set([0]), build_set(1..4), effect));
        simulation.run_for(Duration::from_secs(30)).unwrap();
        let age = simulation.get_time() - get_view(&simulation, 1).fresh_at.unwrap();
        assert!(age < MAX_LATENCY, "regression of seed-01: a timely server is {age:?} behind");
        let age = simulation.get_time() - get_view(&simulation, 0).fresh_at.unwrap();
        assert!(age < MAX_LATENCY, "{case}: the latest committed vertex is {age:?} old");
    }
}
