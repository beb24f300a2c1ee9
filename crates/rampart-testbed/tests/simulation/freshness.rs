//! Freshness by reports (Z5). The checker compares each confirmation with all certifiable checkpoints.

use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{CrashKind, LinkEffect, LinkRule, Scenario, run_scenario};
use rampart_types::ServerIndex;
use rayon::prelude::*;
use std::time::Duration;

fn make_idle(mut scenario: Scenario) -> Scenario {
    scenario.load.events_per_second = 0.0;
    scenario.parameters.day_min_duration_ms = 3_600_000;
    scenario
}

fn is_freshness_message(message: &Message) -> bool {
    use ConsensusMessage::{FreshnessProbe, FreshnessReport};
    matches!(message, Message::Consensus(FreshnessProbe { .. } | FreshnessReport { .. }))
}

#[test]
fn idle_servers_confirm_their_logs_with_their_vertices_beside_false_reports() -> TestResult {
    let scenario = make_idle(create_liar_scenario(4, &[Behaviour::FalseHistory]));
    let mut simulation = start_simulation(scenario)?;
    for _ in 0..5 {
        let previous_time = get_view(&simulation, 0).consensus.confirmed_at;
        simulation.run_for(Duration::from_millis(1500))?;
        assert!(get_view(&simulation, 0).consensus.confirmed_at > previous_time);
    }
    let messages: Vec<_> = iter_messages(&simulation, build_set([0])).collect();
    for (sent, _) in messages.iter().filter(|(sent, _)| is_freshness_message(&sent.message)) {
        let mut simultaneous = messages.iter().filter(|(other, _)| other.time == sent.time);
        assert!(simultaneous.any(|(_, it)| matches!(it, ConsensusMessage::Vertex(_))), "{sent:?}");
    }
    Ok(())
}

#[test]
fn busy_servers_send_no_probes() -> TestResult {
    let mut simulation = start_simulation(create_scenario(4))?;
    let initial_count = simulation.get_sent_messages().len();
    simulation.run_for(Duration::from_secs(5))?;
    let messages = &simulation.get_sent_messages()[initial_count..];
    assert!(!messages.iter().any(|sent| is_freshness_message(&sent.message)));
    Ok(())
}

#[test]
fn a_server_without_a_commit_since_its_start_sends_no_report() -> TestResult {
    let mut simulation = start_simulation(make_idle(create_scenario(4)))?;
    let is_vertex = |it: &Message| matches!(it, Message::Consensus(ConsensusMessage::Vertex(_)));
    let rule = LinkRule::new(build_set([1]), build_set([0, 2, 3]), LinkEffect::Drop(1.0));
    let rule_id = simulation.add_rule(rule.with_selector(is_vertex));
    simulation.crash_server(ServerIndex(1), CrashKind::PowerLoss);
    simulation.start_server(ServerIndex(1))?;
    let started_at = simulation.get_time();
    for expected in [false, true] {
        simulation.run_for(Duration::from_secs(5))?;
        let has_reported = iter_messages(&simulation, build_set([1])).any(|(sent, message)| {
            sent.time > started_at && matches!(message, ConsensusMessage::FreshnessReport { .. })
        });
        assert_eq!(has_reported, expected);
        if !expected {
            simulation.remove_rule(rule_id);
        }
    }
    Ok(())
}

/// The seeds draw restarts, lost and old disks, and link faults. Sparse events leave idle rounds.
#[test]
fn mostly_idle_seeds_confirm_only_complete_logs_beside_liars_that_report_empty_ones() {
    (1000..1100).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::draw(seed, rampart_types::Committee::new(4));
        scenario.load.events_per_second = 0.7;
        scenario.parameters.day_min_duration_ms = 4000;
        scenario.liars.values_mut().for_each(|it| it.push(Behaviour::FalseRecovery));
        run_scenario(scenario).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn mostly_idle_seeds_confirm_only_complete_logs_across_switches() {
    (1100..1160).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::draw(seed, rampart_types::Committee::new(4)).with_switches();
        scenario.load.events_per_second = 0.7;
        run_scenario(scenario).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn idle_servers_confirm_their_logs_again_after_a_switch() -> TestResult {
    let mut scenario = make_idle(create_scenario(4));
    scenario.parameters.day_min_duration_ms = 4000;
    let mut simulation = start_simulation(scenario)?;
    simulation.change_parameters(&[("gc_depth", 20)]);
    simulation.run_until("server 0 has switched", |it| {
        get_view(it, 0).consensus.configuration_number.0 == 1
    })?;
    let previous_time = get_view(&simulation, 0).consensus.confirmed_at;
    simulation.run_for(Duration::from_secs(3))?;
    assert!(get_view(&simulation, 0).consensus.confirmed_at > previous_time);
    Ok(())
}
