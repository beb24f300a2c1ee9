//! The length of days under fast hardware, racing clocks and restarts.

use crate::support::*;
use rampart_core::protocol::{LedgerMessage, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{CrashKind, ROUND_INTERVAL, Scenario, Simulation};
use rampart_types::{Day, ServerIndex};
use std::time::Duration;

/// Runs until three days have ended, and returns the simulation and the shortest day.
fn measure_shortest_day(scenario: Scenario) -> TestResult<(Simulation, Duration)> {
    let mut simulation = start_simulation(scenario)?;
    simulation.run_until("day 3 starts", |it| it.get_checker().get_latest_day() >= Day(3))?;
    simulation.converge()?;
    let start_times = simulation.get_checker().get_day_start_times().windows(2);
    let shortest_day = start_times.map(|times| times[1] - times[0]).min().unwrap();
    Ok((simulation, shortest_day))
}

fn get_min_duration(scenario: &Scenario) -> Duration {
    Duration::from_millis(scenario.parameters.day_min_duration_ms)
}

#[test]
fn liars_with_fast_hardware_racing_clocks_and_old_proofs_do_not_shorten_days() -> TestResult {
    for speedup in [2, 8, 100] {
        let mut scenario = create_liar_scenario(7, &[Behaviour::RaceClock, Behaviour::Replay]);
        scenario.hardware[5..].iter_mut().for_each(|hardware| hardware.chain_duration /= speedup);
        let (min_duration, liars) = (get_min_duration(&scenario), scenario.get_liar_set());
        let honest_chain_duration = scenario.hardware[0].chain_duration;
        let (simulation, shortest_day) = measure_shortest_day(scenario)?;
        assert!(shortest_day >= min_duration, "{shortest_day:?} at speedup {speedup}");

        let mut messages = simulation.get_sent_messages().iter();
        let first_share = messages
            .find(|sent| matches!(sent.message, Message::Ledger(LedgerMessage::DayShare { .. })));
        assert!(
            first_share.is_some_and(
                |sent| liars.contains(sent.sender) && sent.time < honest_chain_duration
            )
        );
        let vertices = iter_vertices(&simulation, liars);
        let replay_count = vertices.filter(|vertex| vertex.day_certificate.is_some()).count();
        assert!(replay_count > 40, "only {replay_count} vertices carry a day certificate");
    }
    Ok(())
}

#[test]
fn fast_hardware_on_every_server_does_not_shorten_days() -> TestResult {
    let mut scenario = create_liar_scenario(4, &[Behaviour::FastHash]);
    scenario.hardware.iter_mut().for_each(|hardware| hardware.chain_duration /= 100);
    let min_duration = get_min_duration(&scenario);
    assert!(measure_shortest_day(scenario)?.1 >= min_duration);
    Ok(())
}

#[test]
fn racing_clocks_on_every_server_leave_the_duration_of_the_chain() -> TestResult {
    let mut scenario = create_liar_scenario(4, &[Behaviour::FastHash]);
    scenario.hardware.iter_mut().for_each(|hardware| hardware.clock_rate = 10.0);
    let (chain_duration, min_duration) =
        (scenario.hardware[0].chain_duration, get_min_duration(&scenario));
    let (_, shortest_day) = measure_shortest_day(scenario)?;
    assert!((chain_duration..min_duration).contains(&shortest_day), "{shortest_day:?}");
    Ok(())
}

#[test]
fn days_end_while_f_servers_are_down_and_another_restarts_several_times_a_day() -> TestResult {
    let mut scenario = create_scenario(4);
    scenario.parameters.day_min_duration_ms = (ROUND_INTERVAL * 100).as_millis() as u64;
    scenario.ledger_config.chain_job_iterations = 2;
    scenario.hardware.iter_mut().for_each(|hardware| hardware.chain_duration = ROUND_INTERVAL * 80);
    let mut simulation = start_simulation(scenario)?;
    simulation.stop_server(ServerIndex(3));
    let mut restart_count = 0;
    while simulation.get_checker().get_latest_day() < Day(2) {
        simulation.crash_server(ServerIndex(0), CrashKind::PowerLoss);
        simulation.start_server(ServerIndex(0))?;
        run_rounds(&mut simulation, 20)?;
        restart_count += 1;
        assert!(restart_count < 40, "restarts starve the day");
    }
    assert!(restart_count >= 8, "only {restart_count} restarts");
    simulation.converge()?;
    Ok(())
}
