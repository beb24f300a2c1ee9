//! Slow, paused and late honest servers.

use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{LinkEffect, LinkRule, ROUND_INTERVAL, Scenario};
use rampart_types::{Round, ServerIndex};

fn is_payload(message: &Message) -> bool {
    matches!(
        message,
        Message::Consensus(ConsensusMessage::Batch(_) | ConsensusMessage::Forward { .. })
    )
}

#[test]
fn delay_around_gc_depth_across_days_keeps_feeds_identical() -> TestResult {
    let mut scenario = create_scenario(4);
    scenario.parameters.day_min_duration_ms = 1;
    scenario.hardware.iter_mut().for_each(|hardware| hardware.chain_duration /= 100);
    let (gc_depth, wave_length) = (scenario.parameters.gc_depth, scenario.parameters.wave_length);
    // The GC round trails the newest round by a wave more than `gc_depth`.
    for lag in
        (gc_depth - 1..=gc_depth + wave_length + 3).chain(2 * gc_depth - 1..=2 * gc_depth + 1)
    {
        let mut simulation = start_simulation(scenario.clone())?;
        let (late, others) = (build_set([3]), build_set(0..3));
        submit_event(&mut simulation, 3)?;
        simulation.add_rule(LinkRule::new(late, others, LinkEffect::Hold));
        simulation.add_rule(LinkRule::new(others, late, LinkEffect::Hold));
        let day = simulation.get_checker().get_latest_day();
        let get_lag = |simulation: &_| {
            get_view(simulation, 0).proposed_round - get_view(simulation, 3).proposed_round.0
        };
        simulation
            .run_until("the lag is reached", |simulation| get_lag(simulation) == Round(lag))?;
        assert!(simulation.get_checker().get_latest_day() > day, "no day ended during lag {lag}");
        simulation.converge()?;
    }
    Ok(())
}

#[test]
fn batches_that_pass_the_gc_round_still_commit_once() -> TestResult {
    let mut simulation = start_simulation(create_scenario(4))?;
    let delay = ROUND_INTERVAL * 5 * simulation.get_scenario().parameters.gc_depth as u32;
    let rule = LinkRule::new(build_set([0]), build_set(1..4), LinkEffect::Delay(delay));
    simulation.add_rule(rule.with_selector(is_payload));
    let started_at = simulation.get_time();
    save_event(&mut simulation, 0)?;
    assert!(simulation.get_time() > started_at + delay);
    assert!(get_view(&simulation, 0).consensus.counters.reproposed_batch_count > 0);
    simulation.converge()?;
    Ok(())
}

#[test]
fn event_commits_although_its_server_always_sends_below_the_gc_round() -> TestResult {
    let mut simulation = start_simulation(create_scenario(4))?;
    let delay = ROUND_INTERVAL * 20 * simulation.get_scenario().parameters.gc_depth as u32;
    simulation.add_rule(LinkRule::new(build_set([0]), build_set(1..4), LinkEffect::Delay(delay)));
    save_event(&mut simulation, 0)?;
    assert!(get_view(&simulation, 0).consensus.counters.forwarded_event_count > 0);
    simulation.converge()?;
    Ok(())
}

#[test]
fn paused_server_returns_while_liars_withhold_checkpoint_shares() -> TestResult {
    for server_count in [4, 7] {
        let behaviours = [Behaviour::NoShares, Behaviour::NoAcks];
        let mut simulation = start_simulation(create_liar_scenario(server_count, &behaviours))?;
        simulation.pause_server(ServerIndex(0));
        run_rounds(&mut simulation, 3)?;
        let certified_index = simulation
            .get_checker()
            .get_certifiable_index()
            .max(get_view(&simulation, 1).get_served_index());
        let served_index = get_view(&simulation, 1).get_served_index();
        let gc_depth = simulation.get_scenario().parameters.gc_depth;
        run_rounds(&mut simulation, 10 * gc_depth)?;
        let view = get_view(&simulation, 1);
        assert_eq!(view.get_served_index(), served_index);
        assert!(view.executed.unwrap().commit_index > certified_index + 3, "the DAG did not run");
        assert!(view.consensus.commit_index < served_index + 2 * gc_depth, "the DAG did not pause");
        simulation.converge()?;
    }
    Ok(())
}

#[test]
fn slow_honest_servers_commit_beside_punctual_liars_that_acknowledge_nothing() -> TestResult {
    let behaviours = [Behaviour::NoAcks, Behaviour::NoShares];
    let mut simulation = start_simulation(create_liar_scenario(7, &behaviours))?;
    let (fast, slow, all) = (build_set(0..3), build_set(3..5), build_set(0..7));
    simulation.add_rule(LinkRule::new(slow, all, LinkEffect::Delay(ROUND_INTERVAL * 4)));
    run_rounds(&mut simulation, 20)?;
    let first_round = get_view(&simulation, 0).proposed_round;
    let day = simulation.get_checker().get_latest_day();
    save_event(&mut simulation, 3)?;
    simulation
        .run_until("a day ends", |simulation| simulation.get_checker().get_latest_day() > day)?;
    for vertex in iter_vertices(&simulation, fast).filter(|vertex| vertex.round > first_round) {
        assert_eq!(vertex.get_strong_parents(), all - slow, "round {}", vertex.round);
    }

    let delay = ROUND_INTERVAL * 3 * simulation.get_scenario().parameters.gc_depth as u32;
    for (senders, recipients) in [(all, build_set([4])), (build_set([4]), all)] {
        let rule = LinkRule::new(senders, recipients, LinkEffect::Delay(delay));
        simulation.add_rule(rule.with_selector(is_payload));
    }
    for server in [0, 4, 3] {
        save_event(&mut simulation, server)?;
    }
    simulation.converge()?;
    Ok(())
}

#[test]
fn log_grows_under_a_scheduler_that_learns_each_coin() -> TestResult {
    let scenario = create_liar_scenario(7, &[Behaviour::RevealLate]);
    let mut simulation =
        start_simulation(Scenario { has_adversarial_scheduler: true, ..scenario })?;
    save_event(&mut simulation, 0)?;
    assert!(simulation.get_targeted_message_count() > 100);
    simulation.converge()?;
    Ok(())
}
