//! Which authors are restricted for events that take no position.

use crate::support::*;
use rampart_core::protocol::ConsensusMessage;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::Simulation;
use rampart_types::{ServerIndex, ServerSet};

const SERVER_COUNT: usize = 7;
const AUTHOR_BYTES_PER_ROUND: u64 = 16_000;

/// Returns the servers that an honest one has told of their restriction.
fn find_restricted(simulation: &Simulation) -> ServerSet {
    let messages = iter_messages(simulation, simulation.get_scenario().get_honest_set());
    let notices = messages.filter(|(_, it)| matches!(it, ConsensusMessage::Restricted { .. }));
    notices.flat_map(|(sent, _)| sent.recipients.iter()).collect()
}

#[test]
fn events_that_clients_submit_to_several_servers_lower_no_budget() -> TestResult {
    let mut scenario = create_scenario(SERVER_COUNT);
    scenario.parameters.round_payload_bytes = SERVER_COUNT as u64 * AUTHOR_BYTES_PER_ROUND;
    scenario.parameters.replay_window = 100_000;
    let mut simulation = start_simulation(scenario)?;
    for _ in 0..100 {
        for _ in 0..70 {
            let Some(event) = simulation.submit_event(ServerIndex(0)) else { continue };
            for server in [1, 2] {
                simulation.submit_copy(ServerIndex(server), event.clone());
            }
        }
        run_rounds(&mut simulation, 1)?;
    }
    assert_eq!(find_restricted(&simulation), ServerSet::EMPTY);
    for author in 0..3 {
        let vertices: Vec<_> = iter_vertices(&simulation, build_set([author])).collect();
        let batches = vertices.iter().rev().take(40).filter_map(|vertex| vertex.batch);
        let mean_bytes = batches.map(|header| u64::from(header.size)).sum::<u64>() / 40;
        assert!(mean_bytes > AUTHOR_BYTES_PER_ROUND / 2, "author {author}: {mean_bytes} bytes");
    }
    Ok(())
}

#[test]
fn flooders_are_restricted_and_banned_only_if_they_exceed_that_limit() -> TestResult {
    use Behaviour::{ExceedLimits, FloodWithinRules};
    let liars = build_set([5, 6]);
    for (behaviours, expected) in
        [(&[FloodWithinRules][..], ServerSet::EMPTY), (&[FloodWithinRules, ExceedLimits], liars)]
    {
        let mut scenario = create_liar_scenario(SERVER_COUNT, behaviours);
        scenario.parameters.round_payload_bytes = SERVER_COUNT as u64 * AUTHOR_BYTES_PER_ROUND;
        let mut simulation = start_simulation(scenario)?;
        run_rounds(&mut simulation, 200)?;
        assert_eq!(find_restricted(&simulation), liars);
        for server in 0..5 {
            assert_eq!(get_view(&simulation, server).consensus.banned_peers, expected);
        }
    }
    Ok(())
}
