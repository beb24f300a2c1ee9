//! A sequence of messages that one faulty member sends to three simulated servers, one of which is
//! catching up. The member signs its vertices, so that they reach the DAG. No server may panic, and
//! the simulator's checkers must find no violation.

use borsh::BorshDeserialize;
use rampart_core::protocol::{ConsensusMessage, Envelope, Message};
use rampart_testbed::simulator::{CrashKind, ROUND_INTERVAL, Scenario, Simulation};
use rampart_types::{Committee, ServerIndex, Vertex, VertexBody, encode};
use std::{collections::BTreeSet, sync::Arc};

pub(crate) const JOINER: ServerIndex = ServerIndex(2);
pub(crate) const LIAR: ServerIndex = ServerIndex(3);
const MAX_MESSAGE_COUNT: usize = 32;

/// Returns a federation in which the joiner has just returned from its second absence.
fn start_simulation(is_recording: bool) -> Simulation {
    let mut scenario = Scenario::new(1, Committee::new(4).unwrap());
    scenario.liars.insert(LIAR, Vec::new());
    let mut simulation = Simulation::new(scenario).unwrap();
    if is_recording {
        simulation.record_messages();
    }
    for (present_round_count, absent_round_count) in [(2, 45), (8, 25)] {
        simulation.run_for(ROUND_INTERVAL * present_round_count).unwrap();
        simulation.crash_server(JOINER, CrashKind::Kill);
        simulation.run_for(ROUND_INTERVAL * absent_round_count).unwrap();
        simulation.start_server(JOINER).unwrap();
    }
    simulation
}

pub fn check_input(input: &[u8]) -> bool {
    run_session(input, || start_simulation(false))
}

/// Sends the messages in `input` from the liar to all honest servers of a new simulation.
pub(crate) fn run_session(mut input: &[u8], start_simulation: fn() -> Simulation) -> bool {
    let messages = std::iter::from_fn(|| Message::deserialize(&mut input).ok());
    let messages: Vec<_> = messages.take(MAX_MESSAGE_COUNT).collect();
    if messages.is_empty() {
        return false;
    }
    let mut simulation = start_simulation();
    let recipients = simulation.get_scenario().get_honest_set();
    for mut message in messages {
        if let Message::Consensus(ConsensusMessage::Vertex(vertex)) = &mut message
            && vertex.author == LIAR
        {
            let signer = &simulation.get_context(LIAR).signer;
            let body = VertexBody::clone(vertex);
            *vertex = Arc::new(Vertex::new(body, |digest| signer.sign_vertex(digest)));
        }
        simulation.send_envelope(LIAR, Envelope::new(recipients, vec![message])).unwrap();
        simulation.run_for(ROUND_INTERVAL / 5).unwrap();
    }
    simulation.run_for(ROUND_INTERVAL * 12).unwrap();
    true
}

/// Returns the messages of the first catch-up and of the last rounds before a session.
///
/// A signature from after that point, or from another build, belongs to a different execution under
/// the same keys. No member could have it, and it would rightly halt a server.
pub(crate) fn record_messages() -> Vec<Message> {
    let simulation = start_simulation(true);
    let messages = simulation.get_sent_messages().iter().filter(|sent| {
        (ROUND_INTERVAL * 47..ROUND_INTERVAL * 55).contains(&sent.time)
            || sent.time + ROUND_INTERVAL * 3 > simulation.get_time()
    });
    messages.map(|sent| sent.message.clone()).collect()
}

/// Returns messages of every short kind, in which the bytes of one field at a time are all ones.
/// Honest servers send no such values, and some kinds only rarely.
fn build_extreme_messages() -> BTreeSet<Vec<u8>> {
    let mut messages = BTreeSet::new();
    for tags in (0..2).flat_map(|machine| (0..32).map(move |kind| [machine, kind])) {
        // The first field is often a round; 40 is one that the servers hold.
        for (first_byte, field) in [(0, 0..0), (0, 0..8), (40, 8..10), (40, 8..16), (0, 1..17)] {
            let mut fields = [0; 128];
            fields[0] = first_byte;
            fields[field].fill(u8::MAX);
            let bytes = [&tags[..], &fields].concat();
            messages.extend(Message::deserialize(&mut &bytes[..]).ok().as_ref().map(encode));
        }
    }
    messages
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let messages = record_messages();
    let sessions = messages.chunks(4).map(|chunk| chunk.iter().flat_map(encode).collect());
    sessions.chain(build_extreme_messages()).collect()
}
