//! Events and messages leave their queues whatever their server waits for, and whatever its settings.

use crate::bandwidth::MAX_LATENCY;
use crate::distance::{create_nearby_scenario, use_shortest_rounds};
use crate::support::*;
use rampart_core::link::compute_wire_bytes;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, MessageClass, Scenario, Simulation,
};
use rampart_types::{MAX_BODY_BYTES, MIN_LINK_BYTES_PER_SECOND, ServerIndex, encode};
use std::time::Duration;

/// Server 0 exchanges no vertex, so it follows the log for the rest of the run.
#[test]
fn a_server_that_follows_the_log_gets_its_events_saved_and_then_stops_forwarding() -> TestResult {
    for (server_count, liar_count) in [(4, 0), (7, 1)] {
        let mut scenario =
            create_nearby_scenario(server_count, liar_count, &[Behaviour::DropForwards]);
        scenario.consensus_config.round_interval = Duration::from_millis(50);
        scenario.load.events_per_second = 0.0;
        let (origin, servers) = (build_set([0]), scenario.committee.to_set());
        let mut simulation = Simulation::new(scenario)?;
        save_event(&mut simulation, 0)?;

        let outage = simulation.add_rule(LinkRule::new(origin, servers, LinkEffect::Disconnect));
        let mut ids = Vec::new();
        for _ in 0..40 {
            ids.extend(simulation.submit_event(ServerIndex(0)).map(|event| event.get_id()));
            simulation.run_for(Duration::from_millis(100))?;
        }
        assert_eq!(ids.len(), 40);
        for (senders, recipients) in [(origin, servers), (servers, origin)] {
            let delay = LinkEffect::Delay(Duration::from_millis(1200));
            simulation.add_rule(LinkRule::new(senders, recipients, delay));
            let rule = LinkRule::new(senders, recipients, LinkEffect::Drop(1.0));
            simulation.add_rule(rule.with_selector(|it| MessageClass::Vertices.contains(it)));
        }
        simulation.remove_rule(outage);
        simulation.run_for(Duration::from_secs(90))?;

        let checker = simulation.get_checker();
        let saved_count = ids.iter().filter(|id| checker.find_position(id).is_some()).count();
        assert_eq!(saved_count, 40, "{server_count} servers");
        let status = &get_view(&simulation, 0).consensus;
        let forwarded_count = status.counters.forwarded_event_count;
        assert_eq!(status.queued_event_bytes, 0, "{server_count} servers");
        assert!(forwarded_count <= 4 * 40, "{server_count} servers: {forwarded_count} forwards");
        simulation.run_for(Duration::from_secs(170))?;
        let counters = get_view(&simulation, 0).consensus.counters;
        assert_eq!(counters.forwarded_event_count, forwarded_count, "{server_count} servers");
    }
    Ok(())
}

/// Server 0 proposes each idle round first, so its events find it waiting for a quorum.
#[test]
fn an_event_does_not_wait_for_the_idle_interval_of_other_servers() -> TestResult {
    let mut scenario = create_nearby_scenario(4, 0, &[]);
    scenario.load.events_per_second = 0.0;
    scenario.server_configs.insert(ServerIndex(0), scenario.consensus_config.clone());
    scenario.consensus_config.idle_round_interval = Duration::from_secs(60);
    let mut simulation = Simulation::new(scenario)?;
    for _ in 0..5 {
        simulation.run_for(Duration::from_millis(900))?;
        let started_at = simulation.get_time();
        save_event(&mut simulation, 0)?;
        let latency = simulation.get_time() - started_at;
        assert!(latency < Duration::from_secs(2), "an event took {latency:?}");
    }
    Ok(())
}

#[test]
fn peers_lengthen_their_rounds_until_the_traffic_of_a_slow_server_fits_its_uplink() -> TestResult {
    let mut scenario = create_nearby_scenario(4, 0, &[]);
    let mut config = scenario.consensus_config.clone();
    config.set_upload_rate(scenario.committee, 100_000);
    scenario.server_configs.insert(ServerIndex(0), config);
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(Duration::from_secs(3))?;
    simulation.record_messages();
    simulation.run_for(Duration::from_secs(5))?;
    let messages = simulation.get_sent_messages().iter().filter(|it| it.sender == ServerIndex(0));
    let control_bytes: usize = messages
        .filter(|sent| !sent.message.is_bulk())
        .map(|sent| compute_wire_bytes(encode(&sent.message).len()) * sent.recipients.len())
        .sum();
    assert!(control_bytes <= 5 * 45_000, "{control_bytes} bytes of control messages in 5 s");
    save_event(&mut simulation, 0)
}

const LOW_LINK_RATE: Option<u64> = Some(625_000);

/// Starts four idle servers with `link_rates`, of which the last `liar_count` acknowledge nothing.
fn start_with_link_rates(
    link_rates: [Option<u64>; 4],
    liar_count: usize,
) -> TestResult<Simulation> {
    start_idle_servers(create_nearby_scenario(4, liar_count, &[Behaviour::NoAcks]), link_rates)
}

fn start_idle_servers(
    mut scenario: Scenario,
    link_rates: [Option<u64>; 4],
) -> TestResult<Simulation> {
    scenario.load.events_per_second = 0.0;
    for (server, link_rate) in scenario.committee.iter().zip(link_rates) {
        let mut config = scenario.consensus_config.clone();
        config.federation_link_bytes_per_second = link_rate;
        scenario.server_configs.insert(server, config);
    }
    Ok(Simulation::new(scenario)?)
}

/// Offers 1.3 MB/s to server 0 for 8 s, and returns the number of admitted events. Asserts that
/// each is saved within `max_latency`.
fn run_large_events(simulation: &mut Simulation, max_latency: Duration) -> TestResult<usize> {
    save_event(simulation, 0)?;
    let (mut pending, mut admitted_count) = (Vec::new(), 0);
    let load_end = simulation.get_time() + Duration::from_secs(8);
    while simulation.get_time() < load_end || !pending.is_empty() {
        let now = simulation.get_time();
        for _ in (0..8).filter(|_| now < load_end) {
            let event = simulation.submit_sized_event(ServerIndex(0), Some(MAX_BODY_BYTES));
            admitted_count += usize::from(event.is_some());
            pending.extend(event.map(|it| (it.get_id(), now)));
        }
        simulation.run_for(Duration::from_millis(100))?;
        let latency = pending.first().map_or(Duration::ZERO, |it| simulation.get_time() - it.1);
        assert!(latency < max_latency, "{} events are unsaved after {latency:?}", pending.len());
        pending.retain(|(id, _)| simulation.get_checker().find_position(id).is_none());
    }
    Ok(admitted_count)
}

#[test]
fn a_server_admits_only_what_the_link_rates_of_its_quorum_acknowledge() -> TestResult {
    let low = LOW_LINK_RATE;
    for link_rates in [[Some(1 << 40), low, low, low], [None, low, low, None]] {
        run_large_events(&mut start_with_link_rates(link_rates, 0)?, MAX_LATENCY)?;
    }
    Ok(())
}

#[test]
fn the_link_rate_of_one_peer_counts_only_while_the_quorum_needs_that_peer() -> TestResult {
    let mut simulation = start_with_link_rates([None, None, LOW_LINK_RATE, None], 0)?;
    assert_eq!(run_large_events(&mut simulation, MAX_LATENCY)?, 640);
    simulation.crash_server(ServerIndex(3), CrashKind::Kill);
    simulation.run_for(Duration::from_secs(10))?;
    assert!(run_large_events(&mut simulation, MAX_LATENCY)? < 640);
    Ok(())
}

/// Offers 200 KB/s to server 0 for 15 s while server 1 has the lowest link rate and server 3 is
/// down. Returns the numbers of refused events, and of admitted ones that are unsaved 5 s later.
fn run_beside_lowest_link_rate(
    scenario: Scenario,
    is_rate_announced: bool,
) -> TestResult<(usize, usize)> {
    let link_rates = [None, Some(MIN_LINK_BYTES_PER_SECOND), None, None];
    let mut simulation = start_idle_servers(scenario, link_rates)?;
    if !is_rate_announced {
        let rule = LinkRule::new(build_set([1]), build_set(0..4), LinkEffect::Drop(1.0));
        simulation.add_rule(rule.with_selector(is_link_rate));
    }
    save_event(&mut simulation, 0)?;
    simulation.crash_server(ServerIndex(3), CrashKind::Kill);
    simulation.run_for(Duration::from_secs(10))?;
    let mut events = Vec::new();
    for _ in 0..150 {
        events.extend((0..10).map(|_| simulation.submit_sized_event(ServerIndex(0), Some(2000))));
        simulation.run_for(Duration::from_millis(100))?;
    }
    simulation.run_for(MAX_LATENCY)?;
    let checker = simulation.get_checker();
    let unsaved =
        events.iter().flatten().filter(|it| checker.find_position(&it.get_id()).is_none());
    Ok((events.iter().filter(|it| it.is_none()).count(), unsaved.count()))
}

#[test]
fn one_low_link_rate_causes_no_refusal_of_a_load_that_pins_can_order() {
    let scenario = create_nearby_scenario(4, 0, &[]);
    for scenario in [scenario.clone(), use_shortest_rounds(scenario)] {
        let counts = run_beside_lowest_link_rate(scenario, true).unwrap();
        assert_eq!(counts, (0, 0), "refused and unsaved events");
    }
}

/// Without the announcement, server 1 acknowledges too slowly, and pins take two `gc_depth`.
#[test]
#[should_panic(expected = "known issue K14")]
fn an_unannounced_low_link_rate_causes_no_refusal_of_a_load_that_pins_can_order() {
    let scenario = create_nearby_scenario(4, 0, &[]);
    let counts = run_beside_lowest_link_rate(use_shortest_rounds(scenario.clone()), false).unwrap();
    assert_eq!(counts, (0, 0), "control: refused and unsaved events");
    let counts = run_beside_lowest_link_rate(scenario, false).unwrap();
    assert!(counts.0 + counts.1 < 60, "regression of K14: {counts:?} of 1,500 events");
    assert_eq!(counts, (0, 0), "known issue K14: refused and unsaved events");
}

/// Offers 330 KB/s to server 0 for 20 s while server 3 is down, which exceeds the receivers' bursts.
/// Servers 1 to `low_count` have the lowest link rate, and server 1 has `upload_rate`. Returns the
/// number of refused events, and asserts that no batch of server 0 has needed a pin.
fn count_refused_beside_low_link_rates(low_count: u16, upload_rate: u64) -> TestResult<usize> {
    let mut scenario = create_nearby_scenario(4, 0, &[]);
    scenario.load.events_per_second = 0.0;
    for server in (1..=low_count).map(ServerIndex) {
        let mut config = scenario.consensus_config.clone();
        config.federation_link_bytes_per_second = Some(MIN_LINK_BYTES_PER_SECOND);
        if server == ServerIndex(1) {
            config.set_upload_rate(scenario.committee, upload_rate);
        }
        scenario.server_configs.insert(server, config);
    }
    let mut simulation = Simulation::new(scenario)?;
    save_event(&mut simulation, 0)?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.crash_server(ServerIndex(3), CrashKind::Kill);
    simulation.run_for(Duration::from_secs(10))?;
    let mut refused_count = 0;
    for _ in 0..400 {
        let event = simulation.submit_sized_event(ServerIndex(0), Some(MAX_BODY_BYTES));
        refused_count += usize::from(event.is_none());
        simulation.run_for(Duration::from_millis(50))?;
    }
    assert_eq!(get_view(&simulation, 0).consensus.counters.reproposed_batch_count, 0);
    Ok(refused_count)
}

#[test]
fn a_low_link_rate_is_raised_only_within_the_uplink_and_while_f_plus_1_peers_exceed_the_floor()
-> TestResult {
    assert_eq!(count_refused_beside_low_link_rates(1, 25_000_000)?, 0);
    assert!(count_refused_beside_low_link_rates(1, 200_000)? > 200);
    // After the crash of server 3, only server 0 exceeds the floor.
    assert!(count_refused_beside_low_link_rates(2, 25_000_000)? > 200);
    Ok(())
}

/// The uplinks could carry the load, but at most `f` peers exceed the floor, so no rate is raised.
#[test]
#[should_panic(expected = "known issue fixtest5-02")]
fn two_low_link_rates_and_a_crash_cause_no_refusal_of_a_load_that_pins_can_order() {
    for (low_count, case) in [(1, "control"), (2, "known issue fixtest5-02")] {
        let refused_count = count_refused_beside_low_link_rates(low_count, 25_000_000).unwrap();
        assert!(refused_count < 385, "regression: {refused_count} of 400 events were refused");
        assert_eq!(refused_count, 0, "{case}: refused events");
    }
}

fn is_link_rate(message: &Message) -> bool {
    matches!(message, Message::Consensus(ConsensusMessage::LinkRate { .. }))
}

/// Server 0 does not learn the low link rate, so its batches expire and its events are copied into
/// batches with the same headers.
#[test]
fn batches_far_above_the_author_rate_of_the_quorum_are_ordered_by_their_pins() -> TestResult {
    let (low, max_latency) = (LOW_LINK_RATE, Duration::from_secs(20));
    let mut simulation = start_with_link_rates([Some(1 << 40), low, low, low], 0)?;
    let rule = LinkRule::new(build_set([1, 2, 3]), build_set([0]), LinkEffect::Drop(1.0));
    simulation.add_rule(rule.with_selector(is_link_rate));
    run_large_events(&mut simulation, max_latency)?;
    assert!(get_view(&simulation, 0).consensus.counters.reproposed_batch_count > 0);

    run_large_events(&mut start_with_link_rates([None, None, low, None], 1)?, max_latency)?;
    Ok(())
}
