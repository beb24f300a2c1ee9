//! One message of a peer, with the validity rules of a vertex and the decoder of a log chunk.

use crate::{decode_and_reencode, peer_session::record_messages, vectors::VERIFIER};
use rampart_core::protocol::{CoinStep, ConsensusMessage, LedgerMessage, Message};
use rampart_types::{BlsSignature, Digest, Entry, ServerIndex, encode};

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
    let keys = vec![(ServerIndex(0), BlsSignature::default())];
    let steps =
        [CoinStep::ShareStored, CoinStep::Complaints(keys.clone()), CoinStep::Disclosures(keys)];
    let coin_messages = steps.map(|step| {
        Message::Ledger(LedgerMessage::Coin { dealings_digest: Digest::default(), step })
    });
    record_messages().iter().chain(&coin_messages).map(encode).collect()
}
