//! Distant and slow honest servers beside other faults, under lasting load and with the default `gc_depth`.

use crate::support::*;
use rampart_core::consensus::{Admission, ConsensusConfig};
use rampart_core::ledger::LedgerConfig;
use rampart_storage::StorageConfig;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, NetworkModel, Scenario, Simulation,
};
use rampart_types::{Parameters, ServerIndex};
use std::time::Duration;

const DISTANT_SERVER: ServerIndex = ServerIndex(0);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The default of `freshness_bound_ms`, and the promised latency.
const MAX_DELAY: Duration = Duration::from_secs(5);

/// Returns servers with default settings in one data centre, of which the last `liar_count` lie.
pub fn create_nearby_scenario(
    server_count: usize,
    liar_count: usize,
    behaviours: &[Behaviour],
) -> Scenario {
    let mut scenario = create_scenario(server_count);
    let liars = scenario.committee.iter().skip(server_count - liar_count);
    scenario.liars = liars.map(|liar| (liar, behaviours.to_vec())).collect();
    scenario.parameters =
        Parameters { day_iterations: 64, ..Parameters::default().without_content_rules() };
    scenario.consensus_config = ConsensusConfig::for_committee(scenario.committee);
    scenario.ledger_config = LedgerConfig::default();
    scenario.network = NetworkModel::Random {
        max_link_delay: Duration::from_millis(10),
        mean_jitter: Duration::from_micros(200),
    };
    for hardware in &mut scenario.hardware {
        hardware.max_poll_delay = Duration::from_micros(500);
        hardware.mean_operation_duration = Duration::from_micros(500);
    }
    scenario.load.events_per_second = 200.0;
    scenario.load.busiest_server_share = 0.0;
    scenario
}

/// Gives `scenario` the rounds of a high load, which are the hardest for a distant server.
pub fn use_shortest_rounds(mut scenario: Scenario) -> Scenario {
    scenario.consensus_config.light_round_interval = scenario.consensus_config.round_interval;
    scenario
}

/// Returns `scenario` with the default rounds, and with the shortest ones.
fn vary_rounds(scenario: Scenario) -> [Scenario; 2] {
    [scenario.clone(), use_shortest_rounds(scenario)]
}

/// Starts `scenario` with a round trip of `round_trip_ms` to [`DISTANT_SERVER`], and runs it for 4 s.
fn start_with_distance(scenario: Scenario, round_trip_ms: u64) -> TestResult<Simulation> {
    let mut simulation = Simulation::new(scenario)?;
    let round_trip = Duration::from_millis(round_trip_ms);
    let distant = build_set([DISTANT_SERVER.0]);
    let others = simulation.get_scenario().committee.to_set() - distant;
    for (senders, recipients) in [(distant, others), (others, distant)] {
        simulation.add_rule(LinkRule::new(senders, recipients, LinkEffect::Delay(round_trip / 2)));
    }
    for peer in others.iter() {
        simulation.report_round_trip(DISTANT_SERVER, peer, round_trip);
        simulation.report_round_trip(peer, DISTANT_SERVER, round_trip);
    }
    simulation.run_for(Duration::from_secs(4))?;
    Ok(simulation)
}

/// Runs for `seconds`, and returns the longest time in which `server` served no new commit.
pub fn measure_longest_pause(
    simulation: &mut Simulation,
    server: u16,
    seconds: u64,
) -> TestResult<Duration> {
    let (mut longest_pause, mut pause) = (Duration::ZERO, Duration::ZERO);
    let end_time = simulation.get_time() + Duration::from_secs(seconds);
    while simulation.get_time() < end_time {
        let index = get_view(simulation, server).get_served_index();
        simulation.run_for(SAMPLE_INTERVAL)?;
        let has_advanced = get_view(simulation, server).get_served_index() > index;
        pause = if has_advanced { Duration::ZERO } else { pause + SAMPLE_INTERVAL };
        longest_pause = longest_pause.max(pause);
    }
    Ok(longest_pause)
}

/// Runs for 10 s, and then checks for 10 s that [`DISTANT_SERVER`] is `current`, admits events and
/// downloads nothing, and that one of its events is saved in time.
fn assert_participation(simulation: &mut Simulation, case: &str) -> TestResult {
    simulation.run_for(Duration::from_secs(10))?;
    let catch_up_index = get_view(simulation, DISTANT_SERVER.0).catch_up_index;
    let (started_at, event) = (simulation.get_time(), simulation.submit_event(DISTANT_SERVER));
    while simulation.get_time() < started_at + 2 * MAX_DELAY {
        simulation.run_for(SAMPLE_INTERVAL)?;
        let (now, view) = (simulation.get_time(), get_view(simulation, DISTANT_SERVER.0));
        let age = view.fresh_at.map(|fresh_at| now - fresh_at);
        assert!(age.is_some_and(|age| age < MAX_DELAY), "{case}: not current, age {age:?}");
        let admission = view.consensus.admission;
        assert!(admission == Admission::Open, "{case}: {admission:?} at {now:?}");
        assert_eq!(view.catch_up_index, catch_up_index, "{case}: a download at {now:?}");
        let position =
            event.as_ref().map(|it| simulation.get_checker().find_position(&it.get_id()));
        assert!(now < started_at + MAX_DELAY || position.flatten().is_some(), "{case}: unsaved");
    }
    Ok(())
}

#[test]
fn a_crash_beside_a_distant_server_pauses_no_commit() -> TestResult {
    for round_trip_ms in [300, 400, 1000] {
        let mut simulation = start_with_distance(create_nearby_scenario(4, 0, &[]), round_trip_ms)?;
        simulation.run_for(Duration::from_secs(4))?;
        simulation.stop_server(ServerIndex(1));
        let pause = measure_longest_pause(&mut simulation, 3, 12)?;
        assert!(pause < Duration::from_secs(3), "{round_trip_ms} ms: {pause:?}");
    }
    Ok(())
}

#[test]
fn a_crash_beside_a_briefly_held_uplink_pauses_no_commit() -> TestResult {
    let mut scenario = create_nearby_scenario(4, 0, &[]);
    scenario.consensus_config.round_interval = Duration::from_millis(200);
    let mut simulation = start_with_distance(scenario, 0)?;
    let rule =
        simulation.add_rule(LinkRule::new(build_set([0]), build_set(1..4), LinkEffect::Hold));
    simulation.run_for(Duration::from_millis(1700))?;
    simulation.crash_server(ServerIndex(1), CrashKind::Kill);
    simulation.run_for(Duration::from_millis(300))?;
    simulation.remove_rule(rule);
    let pause = measure_longest_pause(&mut simulation, 3, 20)?;
    assert!(pause < Duration::from_secs(2), "{pause:?}");
    Ok(())
}

#[test]
fn a_distant_server_participates_with_f_cut_links() -> TestResult {
    for (server_count, round_trip_ms) in [(7, 150), (4, 400), (7, 1000)] {
        let scenario = create_nearby_scenario(server_count, 0, &[]);
        let peers = build_set(1..=scenario.committee.get_max_faulty() as u16);
        for scenario in vary_rounds(scenario) {
            let mut simulation = start_with_distance(scenario, round_trip_ms)?;
            simulation.add_rule(LinkRule::new(build_set([0]), peers, LinkEffect::Disconnect));
            assert_participation(&mut simulation, &format!("{round_trip_ms} ms"))?;
        }
    }
    Ok(())
}

#[test]
fn a_distant_server_participates_beside_f_liars() -> TestResult {
    for behaviour in [Behaviour::Censor, Behaviour::RevealToOne] {
        for round_trip_ms in [300, 1000] {
            for scenario in vary_rounds(create_nearby_scenario(4, 1, &[behaviour])) {
                let mut simulation = start_with_distance(scenario, round_trip_ms)?;
                assert_participation(
                    &mut simulation,
                    &format!("{behaviour:?}, {round_trip_ms} ms"),
                )?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_distant_server_leaves_the_download_after_a_pause() -> TestResult {
    for (round_trip_ms, pause_seconds) in [(300, 2), (1000, 10)] {
        let mut scenario = create_nearby_scenario(7, 0, &[]);
        scenario.load.events_per_second = 400.0;
        let mut simulation = start_with_distance(scenario, round_trip_ms)?;
        simulation.pause_server(DISTANT_SERVER);
        simulation.run_for(Duration::from_secs(pause_seconds))?;
        simulation.resume_server(DISTANT_SERVER);
        simulation.run_for(Duration::from_millis(round_trip_ms * 5))?;
        assert_participation(&mut simulation, &format!("{round_trip_ms} ms"))?;
    }
    Ok(())
}

/// Returns `scenario` after [`DISTANT_SERVER`] has been paused for several `gc_depth` and has returned.
fn return_after_absence(mut scenario: Scenario, round_trip_ms: u64) -> TestResult<Simulation> {
    scenario.load.events_per_second = 60.0;
    let mut simulation = start_with_distance(scenario, round_trip_ms)?;
    simulation.pause_server(DISTANT_SERVER);
    simulation.run_for(Duration::from_secs(20))?;
    simulation.resume_server(DISTANT_SERVER);
    Ok(simulation)
}

#[test]
fn a_distant_server_returns_while_every_quorum_contains_twins() -> TestResult {
    for (server_count, liar_count, round_trip_ms) in [(4, 1, 100), (4, 1, 1000), (7, 2, 400)] {
        let scenario = create_nearby_scenario(server_count, liar_count, &[Behaviour::Equivocate]);
        let mut simulation = return_after_absence(scenario, round_trip_ms)?;
        simulation.run_for(Duration::from_millis(round_trip_ms * 20))?;
        assert_participation(&mut simulation, &format!("{round_trip_ms} ms"))?;
    }
    Ok(())
}

/// With 32 outstanding requests, this server fetched rounds only as fast as its floor rose.
#[test]
fn a_distant_server_fetches_twins_faster_than_a_small_committee_adds_rounds() -> TestResult {
    return_beside_equivocators(21, 8, "400 ms")
}

/// Without F1, about one seed in 40 is late, as 25 and 31 were.
#[test]
fn a_distant_server_is_current_within_18_seconds_of_its_return_beside_equivocators() -> TestResult {
    (25..33).try_for_each(|seed| return_beside_equivocators(seed, 8, &format!("seed {seed}")))
}

fn return_beside_equivocators(seed: u64, wait_seconds: u64, case: &str) -> TestResult {
    let scenario = Scenario { seed, ..create_nearby_scenario(7, 2, &[Behaviour::Equivocate]) };
    vary_rounds(scenario).into_iter().try_for_each(|scenario| {
        let mut simulation = return_after_absence(scenario, 400)?;
        simulation.run_for(Duration::from_secs(wait_seconds))?;
        assert_participation(&mut simulation, case)
    })
}

#[test]
fn a_distant_server_returns_with_f_cut_links() -> TestResult {
    let mut simulation = return_after_absence(create_nearby_scenario(7, 0, &[]), 400)?;
    simulation.add_rule(LinkRule::new(build_set([0]), build_set(1..3), LinkEffect::Disconnect));
    simulation.run_for(Duration::from_secs(8))?;
    assert_participation(&mut simulation, "400 ms")
}

#[test]
fn a_server_with_a_round_trip_of_a_second_participates() -> TestResult {
    let mut simulation = start_with_distance(create_nearby_scenario(4, 0, &[]), 1000)?;
    assert_participation(&mut simulation, "1000 ms")
}

#[test]
#[should_panic(expected = "known issue K13")]
fn a_server_with_a_round_trip_of_3_seconds_participates_after_an_absence() {
    for (round_trip_ms, case) in [(2000, "control"), (3000, "known issue K13")] {
        let scenario = create_slow_fsync_scenario(0);
        let mut simulation = return_after_absence(scenario, round_trip_ms).unwrap();
        simulation.run_for(Duration::from_secs(50)).unwrap();
        let age = simulation.get_time() - get_view(&simulation, DISTANT_SERVER.0).fresh_at.unwrap();
        assert!(
            age < 4 * MAX_DELAY,
            "regression of K13: the latest committed vertex is {age:?} old"
        );
        assert_participation(&mut simulation, case).unwrap();
    }
}

#[test]
fn a_server_with_a_slow_disk_participates() -> TestResult {
    let mut scenario = create_nearby_scenario(4, 0, &[]);
    // A simulated group commit takes two operations.
    scenario.hardware[0].mean_operation_duration = Duration::from_millis(150);
    let mut simulation = start_with_distance(scenario, 0)?;
    assert_participation(&mut simulation, "group commits of 300 ms")
}

/// Returns four servers with days of 3 s and the default sizes of segments. Each fsync of
/// [`DISTANT_SERVER`] takes `sync_ms`.
fn create_slow_fsync_scenario(sync_ms: u64) -> Scenario {
    let mut scenario = create_nearby_scenario(4, 0, &[]);
    scenario.storage_config = StorageConfig::default();
    scenario.parameters.day_min_duration_ms = 3000;
    scenario.load.events_per_second = 60.0;
    scenario.hardware[0].sync_duration = Duration::from_millis(sync_ms);
    scenario
}

#[test]
fn a_server_with_slow_fsyncs_participates_after_a_restart() -> TestResult {
    for (sync_ms, absence_seconds) in [(350, 3), (350, 20), (450, 3)] {
        let mut simulation = start_with_distance(create_slow_fsync_scenario(sync_ms), 0)?;
        simulation.crash_server(DISTANT_SERVER, CrashKind::Kill);
        simulation.run_for(Duration::from_secs(absence_seconds))?;
        simulation.start_server(DISTANT_SERVER)?;
        assert_participation(&mut simulation, &format!("{sync_ms} ms, {absence_seconds} s"))?;
    }
    Ok(())
}

#[test]
fn a_server_with_slow_fsyncs_participates_before_it_has_stored_the_missed_day_proofs() -> TestResult
{
    for sync_ms in [100, 350] {
        let mut scenario = create_slow_fsync_scenario(sync_ms);
        scenario.parameters.day_min_duration_ms = 500;
        // Longer rounds make the absence cheaper to simulate.
        scenario.consensus_config.round_interval = Duration::from_millis(40);
        let mut simulation = start_with_distance(scenario, 0)?;
        simulation.crash_server(DISTANT_SERVER, CrashKind::Kill);
        simulation.run_for(Duration::from_secs(120))?;
        simulation.start_server(DISTANT_SERVER)?;
        assert_participation(&mut simulation, &format!("{sync_ms} ms"))?;
        simulation.run_until("all proofs are verified", |it| {
            let status = &get_view(it, DISTANT_SERVER.0).ledger;
            status.verified_day + 2 >= status.day_progress.day
        })?;
    }
    Ok(())
}

/// The mechanism on four servers: the round trip stands for the time in which all of 400 servers
/// fetch the hidden vertices from their only holder.
#[test]
fn no_round_needs_a_fetch_while_a_liar_reveals_its_vertices_to_one_server() {
    // The seed selects that server.
    let scenario = Scenario { seed: 0, ..create_nearby_scenario(4, 1, &[Behaviour::RevealToOne]) };
    let mut simulation = start_with_distance(scenario, 600).unwrap();
    simulation.run_for(Duration::from_secs(6)).unwrap();
    let first_round = get_view(&simulation, 1).consensus.round;
    simulation.run_for(Duration::from_secs(12)).unwrap();
    // Without the liar, a round takes half a round trip.
    let round_count = (get_view(&simulation, 1).consensus.round - first_round.0).0;
    assert!(round_count > 30, "{round_count} rounds in 20 round trips");
}

/// Returns the longest pause of commits after a restart of one of three honest servers, beside `f` liars
/// whose vertices reach one server.
fn measure_pause_beside_hidden_chain(server_count: usize) -> Duration {
    let measure_pause = |absent_server: u16| {
        let liar_count = (server_count - 1) / 3;
        let mut scenario =
            create_nearby_scenario(server_count, liar_count, &[Behaviour::RevealToOne]);
        let delay = Duration::from_millis(200);
        scenario.distances = scenario.committee.iter().map(|server| (server, delay)).collect();
        let mut simulation = Simulation::new(scenario).unwrap();
        simulation.run_for(Duration::from_secs(30)).unwrap();
        simulation.crash_server(ServerIndex(absent_server), CrashKind::Kill);
        simulation.run_for(Duration::from_millis(1200)).unwrap();
        simulation.start_server(ServerIndex(absent_server)).unwrap();
        measure_longest_pause(&mut simulation, (absent_server + 1) % 3, 20).unwrap()
    };
    (0..3).map(measure_pause).max().unwrap()
}

#[test]
fn a_restart_beside_one_liar_that_hides_its_vertices_pauses_commits_for_under_5_seconds() {
    let pause = measure_pause_beside_hidden_chain(4);
    assert!(pause < MAX_DELAY, "{pause:?}");
}

/// The liar is avoided, so the sole holder references its whole chain when its wait ends.
#[test]
fn a_restart_beside_a_hidden_chain_pauses_commits_for_under_5_seconds() {
    let pause = measure_pause_beside_hidden_chain(5);
    assert!(pause < MAX_DELAY, "{pause:?}");
}

/// Each pause of the liar leaves rounds without a vertex in its chain.
#[test]
fn a_restart_beside_a_hidden_chain_with_skipped_rounds_pauses_commits_for_under_5_seconds()
-> TestResult {
    for (server_count, pause_ms, period_ms) in [(4, 900, 3000), (5, 900, 3000), (4, 400, 600)] {
        // The seed makes server 0 the holder.
        let liars = [Behaviour::RevealToOne];
        let mut scenario = Scenario { seed: 0, ..create_nearby_scenario(server_count, 1, &liars) };
        let delay = Duration::from_millis(125);
        scenario.distances = scenario.committee.iter().map(|server| (server, delay)).collect();
        scenario.parameters.gc_depth = 200;
        let mut simulation = Simulation::new(scenario)?;
        let liar = ServerIndex(server_count as u16 - 1);
        simulation.run_for(Duration::from_secs(5))?;
        for _ in 0..30_000 / period_ms {
            simulation.pause_server(liar);
            simulation.run_for(Duration::from_millis(pause_ms))?;
            simulation.resume_server(liar);
            simulation.run_for(Duration::from_millis(period_ms - pause_ms))?;
        }
        simulation.crash_server(ServerIndex(1), CrashKind::Kill);
        simulation.run_for(Duration::from_millis(1200))?;
        simulation.start_server(ServerIndex(1))?;
        let pause = measure_longest_pause(&mut simulation, 2, 30)?;
        assert!(pause < MAX_DELAY, "{server_count} servers, period_ms {period_ms}: {pause:?}");
    }
    Ok(())
}

/// The restarted holder avoids no author yet, so its first vertex references the whole chain.
#[test]
fn an_event_takes_under_5_seconds_while_the_sole_holder_of_a_hidden_chain_restarts() -> TestResult {
    for seed in 15..20 {
        let mut scenario =
            Scenario { seed, ..create_nearby_scenario(6, 1, &[Behaviour::RevealToOne]) };
        let compute_delay =
            |it: ServerIndex| Duration::from_millis(125 + (u64::from(it.0) * 37 + seed * 53) % 76);
        scenario.distances = scenario.committee.iter().map(|it| (it, compute_delay(it))).collect();
        scenario.load.events_per_second = 30.0;
        // The seed selects the holder among the five honest servers.
        let holder = ServerIndex(seed as u16 % 5);
        let mut simulation = Simulation::new(scenario)?;
        simulation.run_for(Duration::from_secs(25))?;
        simulation.crash_server(holder, CrashKind::Kill);
        let submitted_at = simulation.get_time();
        let id = simulation.submit_event(ServerIndex((holder.0 + 1) % 3)).unwrap().get_id();
        simulation.run_for(Duration::from_millis(1200))?;
        simulation.start_server(holder)?;
        simulation
            .run_until("the event is saved", |it| it.get_checker().find_position(&id).is_some())?;
        let latency = simulation.get_time() - submitted_at;
        assert!(latency < MAX_DELAY, "seed {seed}: {latency:?}");
    }
    Ok(())
}

#[test]
fn a_server_with_a_round_trip_of_a_second_returns_with_f_cut_links() -> TestResult {
    return_with_cut_links([(7, 1), (7, 2), (4, 1), (4, 2), (4, 3)])
}

/// With three outstanding batch requests for each source, six seeds restart the download repeatedly.
#[test]
fn a_distant_server_fetches_the_batches_of_a_cut_peer_faster_than_they_are_ordered() -> TestResult {
    (4..=40).try_for_each(|seed| return_with_cut_links([(4, seed)]))
}

fn return_with_cut_links<const N: usize>(cases: [(usize, u64); N]) -> TestResult {
    for (server_count, seed) in cases {
        let scenario = Scenario { seed, ..create_nearby_scenario(server_count, 0, &[]) };
        let peers = build_set(1..=scenario.committee.get_max_faulty() as u16);
        let mut simulation = return_after_absence(scenario, 1000)?;
        simulation.add_rule(LinkRule::new(build_set([0]), peers, LinkEffect::Disconnect));
        simulation.run_for(Duration::from_secs(20))?;
        assert_participation(&mut simulation, &format!("{server_count} servers, seed {seed}"))?;
    }
    Ok(())
}

/// Returns the highest latency of the last server's events after 20 s in which it reached only server 0.
/// All links but the one between those two have round trips of 250 ms.
fn measure_latency_after_partial_cut(server_count: u16, gc_depth: u64) -> TestResult<Duration> {
    let mut scenario = create_nearby_scenario(server_count.into(), 0, &[]);
    (scenario.parameters.gc_depth, scenario.load.events_per_second) = (gc_depth, 30.0);
    let mut simulation = Simulation::new(scenario)?;
    let (last, round_trip) = (server_count - 1, Duration::from_millis(250));
    for server in 0..server_count {
        let region = if server % last == 0 { build_set([0, last]) } else { build_set([server]) };
        let peers = build_set(0..server_count) - region;
        simulation.add_rule(LinkRule::new(
            build_set([server]),
            peers,
            LinkEffect::Delay(round_trip / 2),
        ));
        for peer in peers.iter() {
            simulation.report_round_trip(ServerIndex(server), peer, round_trip);
        }
    }
    simulation.run_for(Duration::from_secs(4))?;
    let cut = LinkRule::new(build_set([last]), build_set(1..last), LinkEffect::Disconnect);
    let cut = simulation.add_rule(cut);
    simulation.run_for(Duration::from_secs(20))?;
    simulation.remove_rule(cut);
    let mut max_latency = Duration::ZERO;
    for _ in 0..5 {
        let started_at = simulation.get_time();
        save_event(&mut simulation, last)?;
        max_latency = max_latency.max(simulation.get_time() - started_at);
    }
    Ok(max_latency)
}

#[test]
fn events_commit_in_under_5_seconds_after_a_partial_cut_of_four_servers() -> TestResult {
    for gc_depth in [40, 200] {
        let latency = measure_latency_after_partial_cut(4, gc_depth)?;
        assert!(latency < MAX_DELAY, "gc_depth {gc_depth}: {latency:?}");
    }
    Ok(())
}

#[test]
fn events_commit_in_under_5_seconds_after_a_partial_cut_of_six_servers() -> TestResult {
    let latency = measure_latency_after_partial_cut(6, 40)?;
    assert!(latency < MAX_DELAY, "{latency:?}");
    Ok(())
}

#[test]
#[should_panic(expected = "known issue fixtest22-01")]
fn events_commit_in_under_5_seconds_after_a_partial_cut_of_five_to_seven_servers() {
    let latencies = [5, 7].map(|count| measure_latency_after_partial_cut(count, 200).unwrap());
    assert_known_delay("fixtest22-01", latencies.into_iter().max().unwrap(), MAX_DELAY, 30);
}
