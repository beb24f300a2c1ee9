//! The encoding of a message on a link: Borsh, except for vertices (Z3).
//!
//! A receiver also accepts a vertex in Borsh. A *proposal* is a vertex without its batch header,
//! followed by the message of that batch.

#[cfg(test)]
mod tests;

use super::compact_vertex::{read_vertex, write_vertex};
use super::{ConsensusMessage, Message, TrafficClass};
use rampart_types::{BatchHeader, ConfigurationNumber, Vertex, encode};
use std::{io, sync::Arc};

/// The first byte of a compact vertex, which is no variant index of [`Message`].
const COMPACT_VERTEX_TAG: u8 = 0x80;
/// The encoded size of a [`BatchHeader`].
pub const BATCH_HEADER_BYTES: usize = 36;
/// The largest batch in a proposal. The receiver hashes it once more, which saves under 1% beyond that.
pub const MAX_PROPOSAL_BATCH_BYTES: usize = 4 << 10;

/// The part that a message can have in a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalPart {
    Vertex(BatchHeader),
    Batch(BatchHeader),
}

impl ProposalPart {
    /// Returns the part of `message`, which is sent in `class`.
    pub fn for_message(message: &Message, class: TrafficClass) -> Option<Self> {
        match (message.get_consensus_message()?, class) {
            (ConsensusMessage::Vertex(vertex), TrafficClass::Control) => {
                vertex.batch.map(Self::Vertex)
            }
            (ConsensusMessage::Batch(payload), TrafficClass::OwnBatch)
                if payload.0.len() <= MAX_PROPOSAL_BATCH_BYTES =>
            {
                Some(Self::Batch(BatchHeader::compute(&payload.0)))
            }
            _ => None,
        }
    }

    /// Returns the indexes of a vertex and of its batch among the `parts` of one write.
    pub fn find_proposal(
        parts: impl Iterator<Item = Option<Self>> + Clone,
    ) -> Option<(usize, usize)> {
        parts.clone().enumerate().find_map(|(batch_index, part)| {
            let Some(Self::Batch(header)) = part else { return None };
            Some((parts.clone().position(|it| it == Some(Self::Vertex(header)))?, batch_index))
        })
    }
}

/// Returns the encoding of `message`. That of a vertex with a batch ends with the batch header.
pub fn encode_message(message: &Message) -> Vec<u8> {
    let (Message::Consensus(tagged), Some(ConsensusMessage::Vertex(vertex))) =
        (message, message.get_consensus_message())
    else {
        return encode(message);
    };
    let mut bytes = vec![COMPACT_VERTEX_TAG];
    write_vertex(&mut bytes, tagged.get_configuration_number().unwrap_or_default(), vertex)
        .expect("a vector takes any number of bytes");
    bytes
}

/// Decodes the result of [`encode_message`], or any message in Borsh.
pub fn decode_message(bytes: &[u8]) -> io::Result<Message> {
    let Some(mut input) = bytes.strip_prefix(&[COMPACT_VERTEX_TAG]) else {
        return borsh::from_slice(bytes);
    };
    let vertex = read_vertex(&mut input)?;
    let batch = match vertex.has_batch {
        true => Some(borsh::from_slice(input)?),
        false => borsh::from_slice::<()>(input).map(|()| None)?,
    };
    Ok(build_message(vertex.configuration_number, vertex.complete_vertex(batch)))
}

/// Decodes a proposal into its vertex and its batch, each with its size in `bytes`.
pub fn decode_proposal(bytes: &[u8]) -> io::Result<[(Message, usize); 2]> {
    let build_error = |reason| io::Error::new(io::ErrorKind::InvalidData, reason);
    let mut input = bytes
        .strip_prefix(&[COMPACT_VERTEX_TAG])
        .ok_or_else(|| build_error("a proposal does not start with a compact vertex"))?;
    let vertex = read_vertex(&mut input)?;
    let batch: Message = borsh::from_slice(input)?;
    let (true, Some(ProposalPart::Batch(header))) =
        (vertex.has_batch, ProposalPart::for_message(&batch, TrafficClass::OwnBatch))
    else {
        return Err(build_error("a proposal has no batch of at most 4 KiB"));
    };
    let vertex = build_message(vertex.configuration_number, vertex.complete_vertex(Some(header)));
    Ok([(vertex, bytes.len() - input.len()), (batch, input.len())])
}

fn build_message(configuration_number: ConfigurationNumber, vertex: Vertex) -> Message {
    Message::Consensus(ConsensusMessage::Vertex(Arc::new(vertex)).add_tag(configuration_number))
}
