//! The reply of an upstream server to a mirror.

use crate::{decode_and_reencode, peer_session::record_messages};
use rampart_core::protocol::{Message, SyncReply};
use rampart_types::encode;

pub fn check_input(input: &[u8]) -> bool {
    decode_and_reencode::<SyncReply>(input).is_some()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let messages = record_messages();
    let replies = messages.iter().filter_map(|message| match message {
        Message::Ledger(message) => Some(SyncReply::Message(Some(message.clone()))),
        _ => None,
    });
    let head = SyncReply::Head { certificate: None, staleness_ms: Some(200), wait_ms: 500 };
    replies.chain([head]).map(|reply| encode(&reply)).collect()
}
