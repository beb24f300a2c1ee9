//! Nearby servers, whose rounds are short, on uplinks of 5 Mbit/s (S1).

use crate::bandwidth::MAX_LATENCY;
use crate::distance::{create_nearby_scenario, measure_longest_pause};
use crate::support::*;
use rampart_core::ledger::LedgerConfig;
use rampart_testbed::simulator::{CrashKind, Scenario, Simulation};
use rampart_types::ServerIndex;
use std::time::Duration;

const UPLOAD_BYTES_PER_SECOND: u64 = 625_000;

/// Stops server 0 for `absence_seconds`, and `f` others as it returns. Returns the longest pause of the
/// commits in the next `observed_seconds`.
fn measure_pause_after_absence(
    mut scenario: Scenario,
    absence_seconds: u64,
    observed_seconds: u64,
) -> TestResult<Duration> {
    let (committee, mut config) = (scenario.committee, scenario.consensus_config.clone());
    config.set_upload_rate(committee, UPLOAD_BYTES_PER_SECOND);
    scenario.server_configs = committee.iter().map(|it| (it, config.clone())).collect();
    scenario.ledger_config.chunk_bytes = LedgerConfig::compute_chunk_bytes(UPLOAD_BYTES_PER_SECOND);
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(Duration::from_secs(4))?;
    simulation.crash_server(ServerIndex(0), CrashKind::Kill);
    simulation.run_for(Duration::from_secs(absence_seconds))?;
    simulation.start_server(ServerIndex(0))?;
    committee.iter().skip(committee.get_quorum()).for_each(|it| simulation.stop_server(it));
    measure_longest_pause(&mut simulation, 1, observed_seconds)
}

#[test]
fn commits_resume_within_5_seconds_when_the_quorum_needs_a_returning_server() -> TestResult {
    for (server_count, seed) in [(4, 1), (4, 2), (7, 1), (7, 2)] {
        let scenario = Scenario { seed, ..create_nearby_scenario(server_count, 0, &[]) };
        let pause = measure_pause_after_absence(scenario, 10, 10)?;
        assert!(pause < MAX_LATENCY, "{server_count} servers: {pause:?}");
    }
    Ok(())
}

#[test]
fn commits_resume_within_5_seconds_when_the_quorum_needs_a_server_after_a_long_absence() {
    for seed in 1..5 {
        let mut scenario = Scenario { seed, ..create_nearby_scenario(4, 0, &[]) };
        scenario.load.events_per_second = 400.0;
        let pause = measure_pause_after_absence(scenario, 20, 20).unwrap();
        assert!(pause < MAX_LATENCY, "seed {seed}, {pause:?}");
    }
}

/// The returning server signs no checkpoint before it has downloaded the entries that it has missed.
#[test]
#[should_panic(expected = "known issue core2-05")]
fn commits_resume_within_5_seconds_when_the_quorum_needs_a_server_that_has_missed_many_entries() {
    let mut scenario = Scenario { seed: 1, ..create_nearby_scenario(4, 0, &[]) };
    scenario.load.events_per_second = 400.0;
    let pause = measure_pause_after_absence(scenario, 40, 15).unwrap();
    assert_known_delay("core2-05", pause, MAX_LATENCY, 10);
}

/// The batches of 16 kB take longer than two rounds, so peers ask for them while they are queued.
#[test]
fn a_returning_server_catches_up_while_large_posts_fill_the_uplinks() -> TestResult {
    const RATE: u64 = 400_000;
    for seed in 1..4 {
        let mut scenario = Scenario { seed, ..create_nearby_scenario(4, 0, &[]) };
        let (committee, mut config) = (scenario.committee, scenario.consensus_config.clone());
        config.set_upload_rate(committee, RATE);
        config.round_interval = Duration::from_millis(50);
        config.light_round_interval = config.round_interval;
        scenario.server_configs = committee.iter().map(|it| (it, config.clone())).collect();
        scenario.ledger_config.chunk_bytes = LedgerConfig::compute_chunk_bytes(RATE);
        scenario.load.events_per_second = 0.1;
        let mut simulation = Simulation::new(scenario)?;
        let submit_posts = |simulation: &mut Simulation, seconds: u64| {
            (0..15 * seconds).try_for_each(|index| {
                simulation.submit_sized_event(ServerIndex(1 + index as u16 % 3), Some(16_000));
                simulation.run_for(Duration::from_secs(1) / 15)
            })
        };
        submit_posts(&mut simulation, 4)?;
        simulation.crash_server(ServerIndex(0), CrashKind::Kill);
        submit_posts(&mut simulation, 8)?;
        simulation.start_server(ServerIndex(0))?;
        submit_posts(&mut simulation, 40)?;
        let [own, peer] = [0, 1].map(|it| get_view(&simulation, it).get_served_size());
        assert!(own + 15 >= peer, "seed {seed}: position {own}, and {peer} on a peer");
    }
    Ok(())
}
