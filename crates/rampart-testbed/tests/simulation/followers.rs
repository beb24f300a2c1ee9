//! Servers that are short of CPU time (Y1 to Y5).

use crate::support::*;
use rampart_core::consensus::Admission;
use rampart_core::protocol::ConsensusMessage::{Batch, CheckpointShare, Recall, Vertex};
use rampart_core::protocol::Message;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    FaultKind, LinkEffect, LinkRule, MessageClass, Scenario, Simulation, Violation, run_scenario,
};
use rampart_types::{Committee, ServerIndex, ServerSet};
use rayon::prelude::*;
use std::time::Duration;

/// The pairs of a server count and a follower count.
const SIZES: [(usize, u16); 5] = [(4, 1), (7, 1), (7, 2), (10, 1), (10, 3)];

fn find_followers(simulation: &Simulation) -> ServerSet {
    let is_follower = |it: &_| simulation.get_view(*it).is_some_and(|it| it.consensus.is_follower);
    simulation.get_scenario().committee.iter().filter(is_follower).collect()
}

/// Runs `scenario` for 10 s, by when its first `follower_count` servers must be followers.
fn start_with_followers(scenario: Scenario, follower_count: u16) -> TestResult<Simulation> {
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(Duration::from_secs(3))?;
    simulation.set_cpu_shortage(build_set(0..follower_count), true);
    simulation.run_for(Duration::from_secs(7))?;
    let round = get_view(&simulation, follower_count).consensus.round;
    assert_eq!(find_followers(&simulation), build_set(0..follower_count), "in round {round}");
    Ok(simulation)
}

/// Submits an event to `server`, and returns the time until that server serves it.
pub fn measure_receipt(simulation: &mut Simulation, server: u16) -> TestResult<Duration> {
    let started_at = simulation.get_time();
    let id = submit_event(simulation, server)?;
    simulation.run_until("the origin serves the event", |it| {
        let position = it.get_checker().find_position(&id);
        position.is_some_and(|position| position <= get_view(it, server).get_served_size())
    })?;
    Ok(simulation.get_time() - started_at)
}

#[test]
fn a_follower_is_fresh_accepts_events_and_serves_each_commit_within_a_second() -> TestResult {
    for (server_count, follower_count) in SIZES {
        let mut simulation = start_with_followers(create_scenario(server_count), follower_count)?;
        for _ in 0..10 {
            let saved_size = simulation.get_checker().get_latest_checkpoint().unwrap().log_size;
            simulation.run_for(Duration::from_secs(1))?;
            let view = get_view(&simulation, 0).clone();
            assert!(view.consensus.is_follower && view.get_served_size() >= saved_size);
            assert_eq!(view.consensus.admission, Admission::Open);
            let latency = measure_receipt(&mut simulation, 0)?;
            assert!(latency < Duration::from_secs(1), "{latency:?}");
        }
        let confirmed_at = get_view(&simulation, 0).consensus.confirmed_at;
        simulation.run_for(Duration::from_secs(2))?;
        assert!(get_view(&simulation, 0).consensus.confirmed_at > confirmed_at);
        simulation.converge()?;
    }
    Ok(())
}

#[test]
fn a_follower_gets_its_events_saved_beside_faulty_relays_and_sources() -> TestResult {
    use Behaviour::{DropForwards, IgnoreRequests, StallHistory};
    let scenario = create_liar_scenario(7, &[DropForwards, IgnoreRequests, StallHistory]);
    let mut simulation = start_with_followers(scenario, 1)?;
    for _ in 0..10 {
        let latency = measure_receipt(&mut simulation, 0)?;
        assert!(latency < Duration::from_secs(5), "{latency:?}");
    }
    Ok(())
}

#[test]
fn a_follower_returns_at_most_five_times_in_20_minutes() -> TestResult {
    let mut scenario = create_scenario(4);
    scenario.load.events_per_second = 10.0;
    scenario.parameters.day_min_duration_ms = 60_000;
    let mut simulation = start_with_followers(scenario, 1)?;
    simulation.run_for(Duration::from_secs(1190))?;
    let status = &get_view(&simulation, 0).consensus;
    assert!(status.is_follower);
    assert_eq!(status.counters.follower_entry_count, 6);
    Ok(())
}

#[test]
fn a_returning_follower_serves_each_commit_within_a_second_while_it_fetches_the_dag() -> TestResult
{
    let mut scenario = create_scenario(7);
    scenario.consensus_config.set_round_interval(Duration::from_millis(200));
    scenario.consensus_config.max_round_interval = Duration::from_millis(200);
    scenario.load.events_per_second = 500.0;
    let mut simulation = start_with_followers(scenario, 1)?;
    simulation.set_cpu_shortage(build_set([0]), false);
    let effect = LinkEffect::Delay(Duration::from_secs(2));
    let rule = LinkRule::new(build_set(1..7), build_set([0]), effect);
    simulation.add_rule(rule.with_selector(|it| MessageClass::Vertices.contains(it)));
    simulation.run_until("the follower returns", |it| find_followers(it).is_empty())?;
    for second in 0..25 {
        let saved_size = get_view(&simulation, 1).get_served_size();
        simulation.run_for(Duration::from_secs(1))?;
        assert!(get_view(&simulation, 0).get_served_size() >= saved_size, "in second {second}");
    }
    Ok(())
}

#[test]
fn commits_resume_when_f_servers_stop_voting_beside_followers() -> TestResult {
    for (server_count, follower_count) in SIZES {
        let mut simulation = start_with_followers(create_scenario(server_count), follower_count)?;
        let committee = simulation.get_scenario().committee;
        committee.iter().skip(committee.get_quorum()).for_each(|it| simulation.pause_server(it));
        let paused_at = simulation.get_time();
        simulation.run_until("the followers vote", |it| find_followers(it).is_empty())?;
        let recall_delay = simulation.get_time() - paused_at;
        assert!(recall_delay < Duration::from_secs(2), "{recall_delay:?}");
        let delay = recall_delay + measure_receipt(&mut simulation, follower_count)?;
        println!("{server_count} servers, {follower_count} followers: {delay:?}");
        assert!(delay < Duration::from_secs(5), "{server_count} servers: {delay:?}");
    }
    Ok(())
}

/// A recall after the stall timeout would take 1.8 s, and one after eight rounds 2.4 s.
#[test]
fn followers_vote_within_1_5_seconds_once_only_they_are_missing_from_a_quorum() -> TestResult {
    for stops_voting in [true, false] {
        let mut scenario = create_scenario(7);
        scenario.consensus_config.set_round_interval(Duration::from_millis(200));
        scenario.consensus_config.max_round_interval = Duration::from_millis(200);
        scenario.load.events_per_second = 500.0;
        let mut simulation = start_with_followers(scenario, 1)?;
        if stops_voting {
            (5..7).for_each(|it| simulation.pause_server(ServerIndex(it)));
        } else {
            let rule = LinkRule::new(build_set(0..7), build_set(5..7), LinkEffect::Drop(1.0));
            simulation
                .add_rule(rule.with_selector(|it| matches!(it, Message::Consensus(Batch(_)))));
        }
        simulation.run_for(Duration::from_millis(1500))?;
        assert!(find_followers(&simulation).is_empty(), "stops_voting is {stops_voting}");
    }
    Ok(())
}

/// Rounds and acknowledgements continue. A recall after two commit timeouts would take 2.8 s.
#[test]
fn followers_vote_within_2_seconds_once_f_servers_withhold_their_checkpoint_shares() -> TestResult {
    let mut scenario = create_scenario(7);
    scenario.consensus_config.set_round_interval(Duration::from_millis(200));
    scenario.consensus_config.max_round_interval = Duration::from_millis(200);
    let mut simulation = start_with_followers(scenario, 1)?;
    let rules = [(build_set(5..7), build_set(0..7)), (build_set(0..7), build_set(5..7))];
    for (senders, recipients) in rules {
        let rule = LinkRule::new(senders, recipients, LinkEffect::Drop(1.0));
        simulation.add_rule(
            rule.with_selector(|it| matches!(it, Message::Consensus(CheckpointShare { .. }))),
        );
    }
    simulation.run_for(Duration::from_secs(2))?;
    assert!(find_followers(&simulation).is_empty());
    Ok(())
}

#[test]
fn a_server_whose_share_every_certificate_needs_stays_a_voter() -> TestResult {
    let mut simulation = Simulation::new(create_liar_scenario(7, &[Behaviour::BadShares]))?;
    simulation.run_for(Duration::from_secs(3))?;
    simulation.set_cpu_shortage(build_set([0]), true);
    simulation.run_for(Duration::from_secs(10))?;
    assert_eq!(get_view(&simulation, 0).consensus.counters.follower_entry_count, 0);
    Ok(())
}

/// The rounds and certificates continue, but each round waits for a fetch from server 1.
#[test]
fn followers_vote_again_when_f_servers_send_their_vertices_to_only_one_voter() -> TestResult {
    let mut scenario = create_scenario(7);
    scenario.consensus_config.set_round_interval(Duration::from_millis(200));
    scenario.consensus_config.max_round_interval = Duration::from_millis(200);
    let mut simulation = start_with_followers(scenario, 1)?;
    let rule = LinkRule::new(build_set(5..7), build_set([0, 2, 3, 4]), LinkEffect::Drop(1.0));
    simulation.add_rule(rule.with_selector(|it| matches!(it, Message::Consensus(Vertex(_)))));
    simulation.run_for(Duration::from_secs(2))?;
    assert!(find_followers(&simulation).is_empty());
    Ok(())
}

#[test]
fn events_commit_again_when_f_servers_stop_acknowledging_beside_followers() -> TestResult {
    for (server_count, follower_count) in SIZES {
        let mut simulation = start_with_followers(create_scenario(server_count), follower_count)?;
        let committee = simulation.get_scenario().committee;
        // These servers keep voting, but get no batch that they could acknowledge.
        let faulty_servers = committee.iter().skip(committee.get_quorum()).collect();
        let rule = LinkRule::new(committee.to_set(), faulty_servers, LinkEffect::Drop(1.0));
        simulation.add_rule(rule.with_selector(|it| matches!(it, Message::Consensus(Batch(_)))));
        let delay = measure_receipt(&mut simulation, follower_count)?;
        println!("{server_count} servers, {follower_count} followers: {delay:?}");
        assert!(delay < Duration::from_secs(20), "{server_count} servers: {delay:?}");
        assert!(find_followers(&simulation).is_empty());
        simulation.converge()?;
    }
    Ok(())
}

/// The recalled servers stay short of CPU time, and every batch needs their acknowledgements.
#[test]
#[should_panic(expected = "known issue journal-22")]
fn events_take_under_5_seconds_when_f_servers_stop_acknowledging_beside_f_followers() {
    let measure_delay = |seed, follower_count| -> TestResult<Duration> {
        let mut scenario = Scenario { seed, ..create_scenario(7) };
        scenario.load.events_per_second = 100.0;
        let mut simulation = start_with_followers(scenario, follower_count)?;
        let rule = LinkRule::new(build_set(0..7), build_set(5..7), LinkEffect::Drop(1.0));
        simulation.add_rule(rule.with_selector(|it| matches!(it, Message::Consensus(Batch(_)))));
        measure_receipt(&mut simulation, 2)
    };
    let (limit, delay) = (Duration::from_secs(5), measure_delay(0, 0).unwrap());
    assert!(delay < limit, "control: {delay:?}");
    let delay = (0..3).map(|seed| measure_delay(seed, 2).unwrap()).max().unwrap();
    assert_known_delay("journal-22", delay, limit, 14);
}

#[test]
fn a_follower_that_gets_no_recall_votes_after_its_own_timeout() -> TestResult {
    let mut simulation = start_with_followers(create_scenario(4), 1)?;
    let rule = LinkRule::new(build_set(1..4), build_set([0]), LinkEffect::Drop(1.0));
    simulation.add_rule(rule.with_selector(|it| matches!(it, Message::Consensus(Recall { .. }))));
    simulation.pause_server(ServerIndex(3));
    let delay = measure_receipt(&mut simulation, 1)?;
    assert!((4..8).contains(&delay.as_secs()), "{delay:?}");
    Ok(())
}

/// Servers notice a crash after up to 20 rounds, and the timeout would take 4 s.
#[test]
fn followers_vote_without_a_recall_once_f_peers_have_disconnected() -> TestResult {
    for (server_count, follower_count) in [(4, 1), (10, 3)] {
        let mut simulation = start_with_followers(create_scenario(server_count), follower_count)?;
        let committee = simulation.get_scenario().committee;
        let rule = LinkRule::new(committee.to_set(), committee.to_set(), LinkEffect::Drop(1.0));
        simulation
            .add_rule(rule.with_selector(|it| matches!(it, Message::Consensus(Recall { .. }))));
        committee.iter().skip(committee.get_quorum()).for_each(|it| simulation.stop_server(it));
        simulation.run_for(simulation.get_scenario().consensus_config.round_interval * 21)?;
        assert!(find_followers(&simulation).is_empty(), "{server_count} servers");
    }
    Ok(())
}

#[test]
fn no_server_becomes_a_follower_while_all_are_equally_short_of_cpu_time() -> TestResult {
    let mut simulation = Simulation::new(create_scenario(7))?;
    simulation.set_cpu_shortage(build_set(0..7), true);
    simulation.run_for(Duration::from_secs(30))?;
    assert_eq!(simulation.converge()?.follower_entry_count, 0);
    Ok(())
}

#[test]
fn a_server_that_lags_with_spare_cpu_time_stays_a_voter() -> TestResult {
    let mut simulation = Simulation::new(create_scenario(4))?;
    let effect = LinkEffect::Delay(Duration::from_secs(2));
    let rule = LinkRule::new(build_set(1..4), build_set([0]), effect);
    simulation.add_rule(rule.with_selector(|it| MessageClass::Vertices.contains(it)));
    simulation.run_for(Duration::from_secs(20))?;
    assert!(get_view(&simulation, 0).catch_up_index.is_some());
    assert_eq!(simulation.converge()?.follower_entry_count, 0);
    Ok(())
}

#[test]
fn a_follower_stays_one_while_idle_rounds_of_1_8_seconds_alternate_with_events() -> TestResult {
    let mut scenario = create_scenario(4);
    scenario.consensus_config.idle_round_interval = Duration::from_millis(1800);
    scenario.consensus_config.round_interval = Duration::from_millis(200);
    scenario.consensus_config.max_round_interval = Duration::from_millis(200);
    scenario.parameters.day_min_duration_ms = 3_600_000;
    scenario.load.events_per_second = 0.0;
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(Duration::from_secs(15))?;
    simulation.set_cpu_shortage(build_set([0]), true);
    for _ in 0..10 {
        measure_receipt(&mut simulation, 1)?;
    }
    for (origin, idle_ms) in [(0, 5000), (1, 5900), (0, 6500)] {
        simulation.run_for(Duration::from_millis(idle_ms))?;
        assert_eq!(find_followers(&simulation), build_set([0]));
        let latency = measure_receipt(&mut simulation, origin)?;
        assert!(latency < Duration::from_secs(3), "{latency:?}");
    }
    assert_eq!(get_view(&simulation, 0).consensus.counters.follower_entry_count, 1);
    Ok(())
}

#[test]
fn followers_cross_a_switch_and_confirm_their_logs_in_the_next_configuration() -> TestResult {
    for (server_count, follower_count) in SIZES {
        let mut simulation = start_with_followers(create_scenario(server_count), follower_count)?;
        simulation.change_parameters(&[("gc_depth", 20)]);
        while get_view(&simulation, 0).consensus.configuration_number.0 == 0 {
            let latency = measure_receipt(&mut simulation, 0)?;
            assert!(latency < Duration::from_secs(5), "{server_count} servers: {latency:?}");
        }
        // The machine of the next DAG starts as a voter.
        simulation.run_for(Duration::from_secs(7))?;
        assert_eq!(find_followers(&simulation), build_set(0..follower_count));
        let confirmed_at = get_view(&simulation, 0).consensus.confirmed_at;
        simulation.run_for(Duration::from_secs(2))?;
        assert!(get_view(&simulation, 0).consensus.confirmed_at > confirmed_at);
        assert!(measure_receipt(&mut simulation, 0)? < Duration::from_secs(1));
        simulation.converge()?;
    }
    Ok(())
}

#[test]
fn three_recalled_followers_of_ten_servers_pause_commits_for_under_5_seconds() -> TestResult {
    (0..24).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_with_followers(Scenario { seed, ..create_scenario(10) }, 3)?;
        (7..10).for_each(|it| simulation.pause_server(ServerIndex(it)));
        let delay = measure_receipt(&mut simulation, 3)?;
        assert!(delay < Duration::from_secs(5), "seed {seed}: {delay:?}");
        Ok(())
    })
}

/// Runs 40 seeds with a shortage. `run_seed` returns whether a run has had a follower.
fn run_seeds_with_a_shortage(run_seed: fn(Scenario) -> Result<bool, Violation>) {
    let has_shortage =
        |it: &Scenario| it.faults.iter().any(|it| matches!(it.kind, FaultKind::CpuShortage(_)));
    let scenarios = (2000..).map(|seed| Scenario::draw(seed, Committee::new(4)));
    let scenarios: Vec<_> = scenarios.filter(has_shortage).take(40).collect();
    let had_follower = |scenario: &&Scenario| {
        run_seed((*scenario).clone())
            .unwrap_or_else(|violation| panic!("seed {}: {violation}", scenario.seed))
    };
    let run_count = scenarios.par_iter().filter(had_follower).count();
    println!("{run_count} runs had a follower");
    assert!(run_count >= 8, "{run_count} runs had a follower; expected at least 8");
}

#[test]
fn seeds_with_a_shortage_have_followers_and_keep_every_promise() {
    run_seeds_with_a_shortage(|scenario| Ok(run_scenario(scenario)?.follower_entry_count > 0));
}

#[test]
fn seeds_that_switch_beside_a_follower_keep_every_promise() {
    run_seeds_with_a_shortage(|scenario| {
        let (end_time, mut has_changed) = (scenario.fault_duration, false);
        let mut simulation = Simulation::new(scenario)?;
        while simulation.get_time() < end_time {
            simulation.run_for(Duration::from_millis(100))?;
            if !has_changed && !find_followers(&simulation).is_empty() {
                has_changed = true;
                simulation.change_parameters(&[("gc_depth", 24)]);
            }
        }
        simulation.converge()?;
        let configuration = simulation.get_checker().get_control_state().get_configuration();
        Ok(configuration.number.0 > 0)
    });
}
