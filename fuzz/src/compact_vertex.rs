//! A vertex in its link encoding, alone or with its batch.

use crate::{peer_session::record_messages, prefix_selector};
use rampart_core::protocol::{
    BATCH_HEADER_BYTES, ConsensusMessage, Message, Payload, decode_message, decode_proposal,
    encode_message,
};
use rampart_types::encode;

pub fn check_input(input: &[u8]) -> bool {
    let message = match input.split_first() {
        Some((0, bytes)) => decode_message(bytes).ok(),
        Some((_, bytes)) => decode_proposal(bytes).ok().map(|[(vertex, _), _]| vertex),
        None => None,
    };
    let Some(message) = message else { return false };
    let canonical = encode(&message);
    for bytes in [&encode_message(&message), &canonical] {
        assert_eq!(encode(&decode_message(bytes).unwrap()), canonical);
    }
    true
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let batch = encode(&Message::Consensus(ConsensusMessage::Batch(Payload(vec![1; 9].into()))));
    let mut seeds = Vec::new();
    for message in record_messages().iter() {
        let Some(ConsensusMessage::Vertex(vertex)) = message.get_consensus_message() else {
            continue;
        };
        let bytes = encode_message(message);
        if vertex.batch.is_some() {
            let prefix = &bytes[..bytes.len() - BATCH_HEADER_BYTES];
            seeds.push(prefix_selector(1, [prefix, &batch].concat()));
        }
        seeds.push(prefix_selector(0, bytes));
    }
    seeds
}
