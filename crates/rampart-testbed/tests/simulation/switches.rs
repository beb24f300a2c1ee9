//! Changes of the configuration under load and faults (M7, M8, M10).

use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, Scenario, Simulation, run_scenario,
};
use rampart_types::{Committee, Position, Round, ServerIndex};
use rayon::prelude::*;
use std::{collections::BTreeSet, time::Duration};

fn get_served_number(simulation: &Simulation) -> u32 {
    simulation.get_checker().get_control_state().get_configuration().number.0
}

fn get_final_position(simulation: &Simulation) -> Position {
    simulation.get_checker().get_control_state().get_final_position().unwrap()
}

fn wait_for_dag(
    simulation: &mut Simulation,
    servers: std::ops::Range<u16>,
    number: u32,
) -> TestResult {
    Ok(simulation.run_until("the servers extend the next DAG", |simulation| {
        let mut statuses = servers.clone().map(|server| &get_view(simulation, server).consensus);
        statuses.all(|it| it.configuration_number.0 == number && it.round > Round(8))
    })?)
}

/// Runs until a change of `gc_depth` is pending.
fn start_change(scenario: Scenario) -> TestResult<Simulation> {
    let mut simulation = start_simulation(scenario)?;
    simulation.change_parameters(&[("gc_depth", 20)]);
    simulation.run_until("the change is pending", |simulation| {
        simulation.get_checker().get_control_state().get_pending_change().is_some()
    })?;
    Ok(simulation)
}

#[test]
fn seeds_with_switches_keep_every_promise() {
    (0..150).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::draw(seed, Committee::new(4 + seed as usize % 4));
        scenario.uses_real_cryptography |= seed == 0;
        if let Err(violation) = run_scenario(scenario.with_switches()) {
            panic!("seed {seed}: {violation}");
        }
    });
}

#[test]
fn events_around_the_final_commit_are_admitted_and_saved_once() -> TestResult {
    let mut simulation =
        start_change(Scenario { uses_real_cryptography: true, ..create_scenario(4) })?;
    let mut ids = Vec::new();
    while get_view(&simulation, 0).consensus.configuration_number.0 == 0 {
        ids.extend(
            (0..4).map(|it| simulation.submit_event(ServerIndex(it)).expect("it admits").get_id()),
        );
        run_rounds(&mut simulation, 1)?;
    }
    // It checks that every admitted event has exactly one position.
    simulation.converge()?;
    let positions = ids.iter().filter_map(|id| simulation.get_checker().find_position(id));
    let discarded_count = positions.filter(|it| *it > get_final_position(&simulation)).count();
    assert!(discarded_count >= 8, "{discarded_count} events of the old DAG follow the switch");
    Ok(())
}

#[test]
fn all_servers_lose_power_at_each_disk_operation_of_a_switch() -> TestResult {
    let run = |operation_count| -> TestResult<u32> {
        let mut simulation = start_change(create_scenario(4))?;
        let servers = build_set(0..4);
        servers
            .iter()
            .for_each(|it| simulation.arm_crash(it, CrashKind::PowerLoss, operation_count));
        simulation.run_until("a server crashes", |simulation| {
            servers.iter().any(|server| simulation.get_view(server).is_none())
        })?;
        let views = servers.iter().filter_map(|server| simulation.get_view(server));
        let number = views.map(|view| view.consensus.configuration_number.0).min().unwrap();
        servers.iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
        servers.iter().try_for_each(|server| simulation.start_server(server))?;
        wait_for_dag(&mut simulation, 0..4, 1)?;
        simulation.converge()?;
        assert_eq!(get_served_number(&simulation), 1);
        Ok(number)
    };
    let numbers = (0..400).into_par_iter().map(run).collect::<TestResult<BTreeSet<_>>>()?;
    assert_eq!(numbers, [0, 1].into(), "the crashes enclose the switch");
    Ok(())
}

#[test]
fn all_switch_if_only_one_server_gets_the_transition_certificate() -> TestResult {
    let mut simulation = start_change(create_scenario(4))?;
    let is_certification = |message: &Message| {
        use ConsensusMessage::{Certificate, CheckpointAggregate, CheckpointShare};
        matches!(
            message.get_consensus_message(),
            Some(Certificate(_) | CheckpointAggregate { .. } | CheckpointShare { .. })
        )
    };
    simulation.run_until("a server executes the final commit", |simulation| {
        (0..4).any(|server| get_view(simulation, server).executed.unwrap().gc_round == Round(0))
    })?;
    let rule = LinkRule::new(build_set(0..4), build_set(1..4), LinkEffect::Drop(1.0));
    let rule = simulation.add_rule(rule.with_selector(is_certification));
    simulation.run_until("server 0 switches", |it| {
        get_view(it, 0).consensus.configuration_number.0 == 1
    })?;
    run_rounds(&mut simulation, 100)?;
    assert!((1..4).all(|it| get_view(&simulation, it).consensus.configuration_number.0 == 0));
    assert_eq!(
        simulation.get_checker().get_entries().len() as u64,
        get_final_position(&simulation).0
    );
    simulation.remove_rule(rule);
    wait_for_dag(&mut simulation, 0..4, 1)?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn a_day_keeps_the_parameters_of_its_first_position() -> TestResult {
    // The delays move the final commit through a whole day.
    (0..70).into_par_iter().try_for_each(|round_count| {
        let mut scenario = create_scenario(4);
        scenario.parameters.day_min_duration_ms = 600;
        let mut simulation = start_simulation(scenario)?;
        run_rounds(&mut simulation, round_count)?;
        simulation.change_parameters(&[("day_iterations", 16), ("day_min_duration_ms", 50)]);
        wait_for_dag(&mut simulation, 0..4, 1)?;
        let day = simulation.get_checker().get_entries()
            [get_final_position(&simulation).0 as usize - 1]
            .day;
        simulation.run_until("three days end", |it| it.get_checker().get_latest_day() > day + 2)?;
        simulation.converge()?;
        let times = &simulation.get_checker().get_day_start_times()[day.0 as usize..];
        let old_duration = Duration::from_millis(600);
        assert!(
            times[1] - times[0] >= old_duration && times[2] - times[1] < old_duration,
            "{times:?}"
        );
        Ok(())
    })
}

#[test]
fn an_empty_disk_or_a_copy_from_before_the_switch_signs_no_twin() -> TestResult {
    for is_wiped in [true, false] {
        let mut simulation = start_change(create_scenario(4))?;
        let server = ServerIndex(3);
        simulation.back_up_disk(server);
        wait_for_dag(&mut simulation, 0..4, 1)?;
        // The new DAG stays near its first rounds, in which the server has signed.
        let is_vertex =
            |it: &Message| matches!(it.get_consensus_message(), Some(ConsensusMessage::Vertex(_)));
        let rule = LinkRule::new(build_set(0..3), build_set(0..3), LinkEffect::Hold);
        let rule = simulation.add_rule(rule.with_selector(is_vertex));
        match is_wiped {
            true => simulation.wipe_disk(server),
            false => simulation.restore_backup(server),
        }
        simulation.start_server(server)?;
        simulation.run_until("the server recovers in the new DAG", |simulation| {
            let status = &get_view(simulation, 3).consensus;
            status.configuration_number.0 == 1 && status.signing_floor > Round(8)
        })?;
        simulation.remove_rule(rule);
        simulation.converge()?;
        assert!(simulation.get_checker().get_double_signers().is_empty());
    }
    Ok(())
}

#[test]
fn a_switch_does_not_wait_for_an_absent_server() -> TestResult {
    let mut simulation = start_change(create_scenario(4))?;
    simulation.stop_server(ServerIndex(3));
    simulation.run_until("the change is activated", |it| get_served_number(it) == 1)?;
    let started_at = simulation.get_time();
    save_event(&mut simulation, 0)?;
    let pause = simulation.get_time() - started_at;
    assert!(pause < Duration::from_millis(500), "{pause:?}");
    Ok(())
}

#[test]
fn a_server_that_misses_five_changes_stores_each_transition() -> TestResult {
    let mut simulation = start_simulation(create_scenario(4))?;
    simulation.crash_server(ServerIndex(3), CrashKind::PowerLoss);
    for number in 1..=5 {
        let value = u64::from(number);
        simulation
            .change_parameters(&[("post_min_age", 3 * value % 7), ("day_iterations", 20 + value)]);
        wait_for_dag(&mut simulation, 0..3, number)?;
    }
    simulation.start_server(ServerIndex(3))?;
    // It checks the stored chain, each verdict and each day's proof.
    simulation.converge()?;
    assert_eq!(get_view(&simulation, 3).consensus.configuration_number.0, 5);
    Ok(())
}

/// With the round intervals of 400 servers, and a light load.
#[test]
fn a_switch_pauses_the_log_for_under_a_second() -> TestResult {
    let mut scenario = crate::distance::create_nearby_scenario(7, 0, &[]);
    let config = &mut scenario.consensus_config;
    config.set_round_interval(Duration::from_millis(200));
    config.light_round_interval = Duration::from_millis(330);
    config.idle_round_interval = Duration::from_millis(1800);
    let mut simulation = Simulation::new(scenario)?;
    simulation.change_parameters(&[("gc_depth", 20)]);
    simulation.run_until("the change is activated", |it| get_served_number(it) == 1)?;
    let (started_at, final_position) = (simulation.get_time(), get_final_position(&simulation));
    simulation.run_until("all servers have a later entry", |simulation| {
        (0..7).all(|server| get_view(simulation, server).get_served_size() > final_position)
    })?;
    let pause = simulation.get_time() - started_at;
    assert!(pause < Duration::from_secs(1), "{pause:?}");
    Ok(())
}

/// Damages an entry of server 0, and restarts it without repairs. Returns whether it signs a vertex.
fn signs_before_repair(has_switch: bool) -> TestResult<bool> {
    let (server, mut simulation) = (ServerIndex(0), start_simulation(create_scenario(4))?);
    if has_switch {
        simulation.change_parameters(&[("gc_depth", 20)]);
    }
    wait_for_dag(&mut simulation, 0..4, has_switch.into())?;
    simulation.damage_different_entries(build_set([0]));
    let rule = LinkRule::new(build_set(1..4), build_set([0]), LinkEffect::Drop(1.0));
    let rule = simulation.add_rule(rule.with_selector(|it| matches!(it, Message::Ledger(_))));
    let sent_round = simulation.get_checker().get_sent_round(server);
    simulation.start_server(server)?;
    simulation.run_for(Duration::from_secs(10))?;
    let has_signed = simulation.get_checker().get_sent_round(server) > sent_round;
    simulation.remove_rule(rule);
    let duration = simulation.converge()?.convergence_duration;
    assert!(duration < Duration::from_secs(10), "the repair takes {duration:?}");
    Ok(has_signed)
}

#[test]
#[should_panic(expected = "known issue switch-01")]
fn a_server_with_a_damaged_entry_signs_after_a_switch() {
    assert!(signs_before_repair(false).unwrap(), "control: the server signs no vertex");
    assert!(
        signs_before_repair(true).unwrap(),
        "known issue switch-01: the server signs no vertex"
    );
}
