//! Events and messages leave their queues whatever their server waits for, and whatever its settings.

use crate::distance::create_nearby_scenario;
use crate::support::*;
use rampart_core::link::compute_wire_bytes;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{LinkEffect, LinkRule, MessageClass, Simulation};
use rampart_types::{ServerIndex, encode};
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
