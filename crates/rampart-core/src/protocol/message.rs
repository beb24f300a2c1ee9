//! The messages between servers.
//!
//! Links are authenticated and may drop, delay, reorder or duplicate any message.

use super::consensus_message::ConsensusMessage;
use super::ledger_message::LedgerMessage;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::ServerSet;

/// A message for one of a peer's two state machines.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Consensus(ConsensusMessage),
    Ledger(LedgerMessage),
}

/// Messages that the driver sends to each recipient in order, in one write where possible.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// Never contains the sender.
    pub recipients: ServerSet,
    pub messages: Vec<Message>,
}

impl Message {
    /// Returns whether the message is payload, which other messages may overtake on a slow link.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Consensus(message) => matches!(message, ConsensusMessage::Batch(_)),
            Self::Ledger(message) => message.is_bulk(),
        }
    }
}
