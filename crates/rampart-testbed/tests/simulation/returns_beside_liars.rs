//! An honest server that is briefly absent while `f` others lie, so that every quorum needs its return.

use crate::bandwidth::MAX_LATENCY;
use crate::distance::create_nearby_scenario;
use crate::support::*;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{CrashKind, Scenario, Simulation};
use rampart_types::{EventId, ServerIndex};
use std::time::Duration;

const ABSENT_SERVER: ServerIndex = ServerIndex(0);
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(100);

/// Returns ten servers, of which three lie.
fn create_ten_servers(behaviours: &[Behaviour]) -> Scenario {
    create_nearby_scenario(10, 3, behaviours)
}

/// Runs `scenario` with a one-way delay of `delay_ms`, and stops a server for `absence_ms`. Returns the
/// time from its start until the events of its absence are saved.
fn measure_recovery(
    mut scenario: Scenario,
    delay_ms: u64,
    absence_ms: u64,
) -> TestResult<Duration> {
    let delay = Duration::from_millis(delay_ms);
    scenario.distances = scenario.committee.iter().map(|server| (server, delay)).collect();
    scenario.load.events_per_second = 100.0;
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(Duration::from_secs(8))?;
    simulation.crash_server(ABSENT_SERVER, CrashKind::Kill);
    let (returned_at, mut ids) =
        (simulation.get_time() + Duration::from_millis(absence_ms), vec![]);
    while simulation.get_time() < returned_at {
        ids.extend(simulation.submit_event(ServerIndex(1)).map(|event| event.get_id()));
        simulation.run_for(SUBMISSION_INTERVAL)?;
    }
    assert!(ids.len() >= 10, "only {} events were admitted", ids.len());
    simulation.start_server(ABSENT_SERVER)?;
    simulation.run_until("the events are saved", |simulation| {
        ids.iter().all(|id: &EventId| simulation.get_checker().find_position(id).is_some())
    })?;
    Ok(simulation.get_time() - returned_at)
}

#[test]
fn a_restart_makes_no_quorum_reference_excluded_authors() -> TestResult {
    let duration = measure_recovery(create_ten_servers(&[Behaviour::ForkBomb]), 60, 2000)?;
    assert!(duration < Duration::from_millis(1500), "{duration:?}");
    Ok(())
}

/// The absence outlasts the wait, so each honest server references its own chain of twins. At two
/// round trips a round, its 43 rounds take 10 s.
#[test]
fn chains_of_twins_are_fetched_many_rounds_at_a_time() -> TestResult {
    let scenario = create_nearby_scenario(4, 1, &[Behaviour::EquivocatePerServer]);
    let duration = measure_recovery(scenario, 60, 6000)?;
    assert!(duration < MAX_LATENCY, "{duration:?}");
    Ok(())
}

/// Returns the recovery times of ten servers with a one-way delay of `delay_ms`, after an absence of 6 s.
fn measure_long_absences(delay_ms: u64) -> impl Iterator<Item = Duration> {
    let behaviours = [Behaviour::ForkBomb, Behaviour::EquivocateRandomly];
    let create_scenarios =
        move |seed| behaviours.map(|it| Scenario { seed, ..create_ten_servers(&[it]) });
    (1..9).flat_map(create_scenarios).map(move |it| measure_recovery(it, delay_ms, 6000).unwrap())
}

/// With three such chains for each server, a server can lag behind a long pending chain.
#[test]
fn commits_resume_within_5_seconds_of_a_long_absence_beside_f_excluded_authors() {
    for (index, duration) in measure_long_absences(60).enumerate() {
        assert!(duration < MAX_LATENCY, "run {index}: {duration:?}");
    }
}

#[test]
fn commits_resume_within_5_seconds_of_a_long_absence_with_round_trips_of_250_ms() {
    for (index, duration) in measure_long_absences(125).enumerate() {
        assert!(duration < MAX_LATENCY, "run {index}: {duration:?}");
    }
}

/// Freezes one of seven servers for `freeze_ms` beside two equivocators, with round trips of 250 ms.
/// Returns the latency of an event that is submitted when the freeze ends.
fn measure_latency_after_freeze(seed: u64, freeze_ms: u64) -> TestResult<Duration> {
    let liars = [Behaviour::EquivocatePerServer];
    let mut scenario = Scenario { seed, ..create_nearby_scenario(7, 2, &liars) };
    let delay = Duration::from_millis(125);
    scenario.distances = scenario.committee.iter().map(|server| (server, delay)).collect();
    scenario.consensus_config.round_interval = Duration::from_millis(200);
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(Duration::from_secs(15))?;
    simulation.pause_server(ABSENT_SERVER);
    simulation.run_for(Duration::from_millis(freeze_ms))?;
    simulation.resume_server(ABSENT_SERVER);
    let submitted_at = simulation.get_time();
    let id = simulation.submit_event(ServerIndex(1)).unwrap().get_id();
    simulation
        .run_until("the event is saved", |it| it.get_checker().find_position(&id).is_some())?;
    Ok(simulation.get_time() - submitted_at)
}

#[test]
fn an_event_takes_under_5_seconds_after_a_freeze_that_outlasts_the_inactivity_timeout() {
    let [control_latency, latency] = [2500, 4000].map(|freeze_ms| {
        (1..5).map(|seed| measure_latency_after_freeze(seed, freeze_ms).unwrap()).max().unwrap()
    });
    assert!(control_latency < MAX_LATENCY, "control: {control_latency:?}");
    assert!(latency < MAX_LATENCY, "{latency:?}");
}

/// Three servers reach the limit on exposure, and the other four wait for their vertices.
#[test]
fn blocked_servers_get_votes_while_their_peers_wait_for_them() -> TestResult {
    let scenario = Scenario { seed: 5, ..create_ten_servers(&[Behaviour::EquivocatePerServer]) };
    let duration = measure_recovery(scenario, 60, 6000)?;
    assert!(duration < MAX_LATENCY, "{duration:?}");
    Ok(())
}

/// These liars acknowledge nothing in time, so every batch of the absence needs the returning server.
#[test]
fn a_returning_server_acknowledges_the_missed_batches_within_5_seconds() -> TestResult {
    let scenario = create_ten_servers(&[Behaviour::SlowVertices, Behaviour::WideVertices]);
    let duration = measure_recovery(scenario, 100, 3500)?;
    assert!(duration < MAX_LATENCY, "{duration:?}");
    Ok(())
}
