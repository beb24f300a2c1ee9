//! The messages between servers.
//!
//! Links are authenticated and may drop, delay, reorder or duplicate any message.

use super::consensus_message::ConsensusMessage;
use super::ledger_message::{DataRequest, LedgerMessage, MAX_CHUNK_BYTES};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{MIN_PROTOCOL_VERSION, ServerSet, Vertex};

/// The expected sizes at 1,000 servers of a vertex, of a twin with many edge groups, and of a vertex
/// with the digests of its parents.
const VERTEX_BYTES: usize = 1 << 10;
const TWIN_BYTES: usize = 4 << 10;
const ANCESTRY_BYTES: usize = 32 << 10;

/// A message for one of a peer's two state machines.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Consensus(ConsensusMessage),
    Ledger(LedgerMessage),
    /// A request for consensus that the sender has not queued, because its queue is full.
    Refusal(ConsensusMessage),
}

/// Selects the share of the uplink that a message uses. The most urgent class is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Own vertices, shares, requests and forwards. They never wait, so peers must not be able to
    /// cause many.
    Control,
    OwnBatch,
    /// Vertices, certificates and proofs that a peer lacks.
    Repair,
    /// Batches for which a peer's commits wait.
    OrderedBatch,
    /// Stored entries and day proofs.
    History,
    /// Batches that no commit needs yet.
    Spare,
}

/// Messages that the driver sends to each recipient in order, in one write where possible.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// Never contains the sender.
    pub recipients: ServerSet,
    pub messages: Vec<Message>,
    pub class: TrafficClass,
}

/// The size of the replies that one peer may send.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplyBytes {
    pub total: usize,
    /// The part that is no history.
    pub consensus: usize,
}

impl Envelope {
    /// Returns an envelope of this server's own traffic: control messages and its batches.
    pub fn new(recipients: ServerSet, messages: Vec<Message>) -> Self {
        Self { recipients, messages, class: TrafficClass::Control }
    }

    /// Returns the envelope with all its messages in `class`.
    pub fn with_class(self, class: TrafficClass) -> Self {
        Self { class, ..self }
    }

    /// Returns the expected size of one recipient's replies. Small ones count as 0.
    pub fn estimate_reply_bytes(&self) -> ReplyBytes {
        use ConsensusMessage::*;
        let estimate_bytes = |message: &Message| match message {
            Message::Consensus(message) => match message.get_untagged() {
                BatchRequest { header, .. } => header.size as usize,
                VerticesRequest { authors, .. } => authors.len() * VERTEX_BYTES,
                VersionsRequest(ids) => ids.len() * TWIN_BYTES,
                ChainRequest { ids, round_count } => {
                    ids.len() * usize::from(*round_count) * TWIN_BYTES
                }
                AncestryRequest { .. } => ANCESTRY_BYTES,
                _ => 0,
            },
            Message::Ledger(LedgerMessage::Request(request)) if *request != DataRequest::Head => {
                MAX_CHUNK_BYTES
            }
            _ => 0,
        };
        let consensus_messages =
            self.messages.iter().filter(|it| matches!(it, Message::Consensus(_)));
        ReplyBytes {
            total: self.messages.iter().map(estimate_bytes).sum(),
            consensus: consensus_messages.map(estimate_bytes).sum(),
        }
    }

    /// Returns the class of `message`, which is one of `messages`.
    pub fn get_class(&self, message: &Message) -> TrafficClass {
        if message.is_bulk() { self.class.max(TrafficClass::OwnBatch) } else { self.class }
    }
}

impl Message {
    /// Returns the consensus message without its configuration tag.
    pub fn get_consensus_message(&self) -> Option<&ConsensusMessage> {
        match self {
            Self::Consensus(message) => Some(message.get_untagged()),
            Self::Ledger(_) | Self::Refusal(_) => None,
        }
    }

    /// Returns the first protocol version that has the message. A link whose peer lacks that version
    /// drops the message (M12).
    pub fn get_protocol_version(&self) -> u32 {
        match self {
            Self::Ledger(LedgerMessage::AddressRequest(_) | LedgerMessage::Addresses(_)) => 9,
            Self::Ledger(LedgerMessage::ShardReport(_)) => 9,
            _ => MIN_PROTOCOL_VERSION,
        }
    }

    /// Returns the name of the innermost variant, for metrics.
    pub fn get_type_name(&self) -> &'static str {
        match self {
            Self::Consensus(message) => message.get_untagged().into(),
            Self::Ledger(message) => message.into(),
            Self::Refusal(_) => "refusal",
        }
    }

    /// Returns the class of the replies if the message is a request. A request reaches its machine
    /// only at its turn in the uplink scheduler.
    pub fn get_reply_class(&self) -> Option<TrafficClass> {
        match self {
            Self::Consensus(message) => message.get_reply_class(),
            Self::Ledger(LedgerMessage::Request(_)) => Some(TrafficClass::History),
            Self::Ledger(_) | Self::Refusal(_) => None,
        }
    }

    /// Subtracts the vertices that a request names from `max_count`. If they exceed it, the request
    /// keeps the first `max_count`, and the result asks for the others.
    pub fn split_request(&mut self, max_count: &mut usize) -> Option<Self> {
        let Self::Consensus(message) = self else { return None };
        let number = message.get_configuration_number().unwrap_or_default();
        let remainder = match message.get_untagged_mut() {
            ConsensusMessage::VerticesRequest { round, authors } => {
                let others: ServerSet = authors.iter().skip(*max_count).collect();
                **authors -= others;
                *max_count -= authors.len();
                let (round, authors) = (*round, Box::new(others));
                (!others.is_empty()).then_some(ConsensusMessage::VerticesRequest { round, authors })
            }
            ConsensusMessage::VersionsRequest(ids) => {
                let others = ids.split_off(ids.len().min(*max_count));
                *max_count -= ids.len();
                (!others.is_empty()).then_some(ConsensusMessage::VersionsRequest(others))
            }
            // Only the reply shows its number of vertices, so it ends the turn.
            ConsensusMessage::ChainRequest { .. } => {
                *max_count = 0;
                None
            }
            _ => None,
        };
        remainder.map(|it| Self::Consensus(it.add_tag(number)))
    }

    /// Returns the memory of the fields that are many times larger decoded than encoded, because a
    /// decoded server set has room for the largest committee.
    pub fn get_expanded_bytes(&self) -> usize {
        let (Self::Consensus(message) | Self::Refusal(message)) = self else { return 0 };
        let get_edge_bytes = |vertex: &Vertex| size_of_val(&vertex.edges[..]);
        match message.get_untagged() {
            ConsensusMessage::Vertex(vertex) | ConsensusMessage::Ancestry { vertex, .. } => {
                get_edge_bytes(vertex)
            }
            ConsensusMessage::RecoveryReply(reply) => {
                reply.latest_vertex.as_deref().map_or(0, get_edge_bytes)
            }
            ConsensusMessage::Equivocation([first, second]) => {
                get_edge_bytes(first) + get_edge_bytes(second)
            }
            ConsensusMessage::Held(slots) => size_of_val(&slots[..]),
            _ => 0,
        }
    }

    /// Returns the refusal of a request.
    pub fn into_refusal(self) -> Option<Self> {
        match self {
            Self::Consensus(request) => Some(Self::Refusal(request)),
            Self::Ledger(LedgerMessage::Request(request)) => {
                Some(Self::Ledger(LedgerMessage::Refusal(request)))
            }
            Self::Ledger(_) | Self::Refusal(_) => None,
        }
    }

    /// Returns whether the message is payload, which other messages may overtake on a slow link.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Consensus(message) => {
                matches!(message.get_untagged(), ConsensusMessage::Batch(_))
            }
            Self::Ledger(message) => message.is_bulk(),
            Self::Refusal(_) => false,
        }
    }
}
