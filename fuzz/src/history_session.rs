//! Like [`crate::peer_session`], with the messages of sealed history and of a change of members. One
//! server has just lost its disk, and a key generation is running.

use crate::peer_session::{JOINER, LIAR, run_session};
use rampart_core::protocol::{LedgerMessage, Message};
use rampart_testbed::simulator::{MemberChanges, Scenario, Simulation};
use rampart_types::{Committee, api::DiskLimit, encode};
use std::{collections::BTreeMap, mem::discriminant};

const SEED_MESSAGE_COUNT: usize = 3;

fn start_simulation(is_recording: bool) -> Simulation {
    let mut scenario = Scenario::new(1, Committee::new(5).unwrap()).with_segments(5 << 10, 8);
    scenario.liars.insert(LIAR, Vec::new());
    scenario.member_changes = Some(MemberChanges::new(4));
    (scenario.parameters.min_member_count, scenario.parameters.day_min_duration_ms) =
        (Some(4), 6000);
    (scenario.parameters.replay_window, scenario.load.events_per_second) = (60, 80.0);
    scenario.ledger_config.disk_limit = Some(DiskLimit::Bytes(1));
    scenario.ledger_config.chunk_bytes = 256;
    let mut simulation = Simulation::new(scenario).unwrap();
    if is_recording {
        simulation.record_messages();
    }
    simulation.run_until("segments are sealed", |it| it.get_sealed_count() >= 2).unwrap();
    simulation.change_members(simulation.get_scenario().committee.to_set());
    let has_dealings = |it: &Simulation| {
        let generation = it.get_checker().get_control_state().get_key_generation();
        generation.is_some_and(|it| it.get_selected().is_some())
    };
    simulation.run_until("the dealings are selected", has_dealings).unwrap();
    simulation.wipe_disk(JOINER);
    simulation.start_server(JOINER).unwrap();
    simulation
}

pub fn check_input(input: &[u8]) -> bool {
    run_session(input, || start_simulation(false))
}

/// Returns the last message of each kind. Of those after the start of a session, only the kinds without
/// a certificate count, because no member could have one.
pub fn build_seeds() -> Vec<Vec<u8>> {
    let mut simulation = start_simulation(true);
    let signed_count = simulation.get_sent_messages().len();
    simulation.converge().unwrap();
    let mut seeds = BTreeMap::<_, Vec<_>>::new();
    for (index, sent) in simulation.get_sent_messages().iter().enumerate() {
        use LedgerMessage::{Coin, Fragments, Manifest, Request, SnapshotChunk, StripeTable};
        let Message::Ledger(message) = &sent.message else { continue };
        let request =
            if let Request(request) = message { Some(discriminant(request)) } else { None };
        if index < signed_count
            || matches!(
                message,
                Request(_)
                    | Coin { .. }
                    | Fragments(_)
                    | Manifest { .. }
                    | SnapshotChunk { .. }
                    | StripeTable { .. }
            )
        {
            let kind = format!("{} {request:?}", <&str>::from(message));
            seeds.entry(kind).or_default().push(encode(&sent.message));
        }
    }
    let messages: Vec<_> = seeds.into_values().filter_map(|mut it| it.pop()).collect();
    messages.chunks(SEED_MESSAGE_COUNT).map(<[_]>::concat).collect()
}
