//! Counts what honest servers send, by kind of message.

use rampart_core::protocol::{BATCH_HEADER_BYTES, Message};
use std::collections::BTreeMap;

/// The totals of one kind of message, over all recipients.
#[derive(Clone, Debug)]
pub struct KindTotals {
    pub name: String,
    pub message_count: u64,
    pub byte_count: u64,
}

/// The totals by the two enum tags of the encoding, and by whether there was a single recipient.
#[derive(Default)]
pub struct Traffic {
    totals: BTreeMap<(u8, u8, bool), KindTotals>,
    pub write_count: u64,
    /// The writes of a vertex without its batch header (Z3).
    pub proposal_count: u64,
}

impl Traffic {
    /// Adds `message`, whose encoding has `byte_count` bytes.
    pub fn add_message(&mut self, message: &Message, byte_count: usize, recipient_count: usize) {
        let is_unicast = recipient_count == 1;
        let mut tags = [0; 2];
        // The encoding fails once the tags have filled the buffer.
        let _ = borsh::to_writer(&mut tags[..], message);
        let totals = self.totals.entry((tags[0], tags[1], is_unicast)).or_insert_with(|| {
            let text = format!("{message:?}");
            let kind = text.split(|letter: char| !letter.is_alphabetic()).nth(1).unwrap_or("");
            let name = format!("{kind} to {}", if is_unicast { "one peer" } else { "many peers" });
            KindTotals { name, message_count: 0, byte_count: 0 }
        });
        totals.message_count += recipient_count as u64;
        totals.byte_count += (byte_count * recipient_count) as u64;
    }

    /// Returns the totals since the last call.
    pub fn take_totals(&mut self) -> Vec<KindTotals> {
        let mut totals: Vec<_> = std::mem::take(&mut self.totals).into_values().collect();
        let omitted_bytes = std::mem::take(&mut self.proposal_count) * BATCH_HEADER_BYTES as u64;
        if let Some(vertices) = totals.iter_mut().find(|it| it.name == "Vertex to many peers") {
            vertices.byte_count = vertices.byte_count.saturating_sub(omitted_bytes);
        }
        totals
    }
}
