//! One message of a peer, with the validity rules of a vertex and the decoder of a log chunk.

use crate::{decode_and_reencode, peer_session::record_messages, vectors::VERIFIER};
use rampart_core::protocol::{ConsensusMessage, LedgerMessage, Message};
use rampart_types::{Entry, encode};

pub fn check_input(input: &[u8]) -> bool {
    let Some(message) = decode_and_reencode::<Message>(input) else { return false };
    let federation = VERIFIER.get_federation();
    match message {
        Message::Consensus(ConsensusMessage::Vertex(vertex))
            if vertex.validate(federation).is_ok() =>
        {
            assert!(federation.committee.contains(vertex.author));
            for group in &vertex.edges {
                assert!((1..vertex.round.0).contains(&vertex.get_parent_round(group).0));
                assert!(group.parents.is_subset(&federation.members));
            }
        }
        Message::Ledger(LedgerMessage::Entries { range, chunk }) => {
            let bytes = chunk.entries.0;
            if let Ok(entries) =
                Entry::decode_all_with_stubs(&federation.id, range.first, bytes.clone())
            {
                let mut encoding = Vec::new();
                entries.iter().for_each(|entry| entry.encode_into(&mut encoding));
                assert_eq!(encoding, bytes);
            }
        }
        _ => {}
    }
    true
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    record_messages().iter().map(encode).collect()
}
