//! The metrics of all links together.

use super::frame::SharedMessage;
use prometheus_client::metrics::{counter::Counter, family::Family};
use prometheus_client::registry::Registry;
use rampart_core::link::Segment;
use rampart_core::protocol::{ConsensusMessage, Message};

/// The names and descriptions of the sent bytes, in the order of [`rampart_core::protocol::TrafficClass`].
const SENT_CLASSES: [(&str, &str); 6] = [
    ("peer_sent_control_bytes", "Own vertices, shares, requests and forwards"),
    ("peer_sent_batch_bytes", "Own batches"),
    ("peer_sent_repair_bytes", "Requested vertices, certificates and proofs"),
    ("peer_sent_urgent_bytes", "Requested batches that a quorum acknowledges"),
    ("peer_sent_history_bytes", "Requested entries and day proofs"),
    ("peer_sent_spare_bytes", "Other requested batches"),
];

/// A counter for each [`Message::get_type_name`].
type CountersByType = Family<[(&'static str, &'static str); 1], Counter>;

/// Totals over all links.
#[derive(Clone)]
pub(crate) struct NetworkCounters {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub retransmitted_bytes: Counter,
    pub sent_messages: Counter,
    pub received_messages: Counter,
    pub dropped_messages: Counter,
    pub refused_requests: Counter,
    pub writes: Counter,
    pub reads: Counter,
    pub throttled_reads: Counter,
    pub connections: Counter,
    pub failed_handshakes: Counter,
    sent_class_bytes: [Counter; SENT_CLASSES.len()],
    sent_type_messages: CountersByType,
    sent_type_bytes: CountersByType,
    received_vertex_bytes: Counter,
    received_vertices: Counter,
    received_batch_bytes: Counter,
    received_forward_bytes: Counter,
    received_request_bytes: Counter,
    received_history_bytes: Counter,
}

impl NetworkCounters {
    /// Creates the counters and adds them to `registry`.
    pub fn register(registry: &mut Registry) -> Self {
        let (sent_type_messages, sent_type_bytes) = <(CountersByType, CountersByType)>::default();
        let help = "Messages written, by type";
        registry.register("peer_sent_type_messages", help, sent_type_messages.clone());
        registry.register("peer_sent_type_bytes", "Their encoded size", sent_type_bytes.clone());
        let mut add = |name: &'static str, help: &'static str| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        Self {
            sent_type_messages,
            sent_type_bytes,
            sent_bytes: add("peer_sent_bytes", "Bytes sent to peers, with TLS overhead"),
            received_bytes: add("peer_received_bytes", "Bytes from peers, with TLS overhead"),
            retransmitted_bytes: add("peer_retransmitted_bytes", "Bytes that TCP sent again"),
            sent_messages: add("peer_sent_messages", "Messages written; a proposal is one"),
            received_messages: add("peer_received_messages", "Messages from peers"),
            dropped_messages: add("peer_dropped_messages", "Messages dropped for slow peers"),
            refused_requests: add("peer_refused_requests", "Requests above a peer's queue limit"),
            writes: add("peer_writes", "Write system calls on peer links"),
            reads: add("peer_reads", "Read system calls on peer links"),
            throttled_reads: add("peer_throttled_reads", "Reads postponed by a peer's limits"),
            connections: add("peer_connections", "Links established"),
            failed_handshakes: add(
                "peer_failed_handshakes",
                "Connections that did not authenticate",
            ),
            sent_class_bytes: SENT_CLASSES.map(|(name, description)| add(name, description)),
            received_vertex_bytes: add("peer_received_vertex_bytes", "Vertices from peers"),
            received_vertices: add("peer_received_vertices", "Number of those vertices"),
            received_batch_bytes: add("peer_received_batch_bytes", "Batches from peers"),
            received_forward_bytes: add("peer_received_forward_bytes", "Forwards from peers"),
            received_request_bytes: add("peer_received_request_bytes", "Requests from peers"),
            received_history_bytes: add("peer_received_history_bytes", "Entries and day proofs"),
        }
    }

    /// Counts a written `segment`.
    pub(super) fn count_sent_segment(&self, segment: &Segment<SharedMessage>) {
        let byte_count = segment.range.len() as u64;
        let labels = [("type", segment.message.payload.type_name)];
        self.sent_class_bytes[segment.message.class as usize].inc_by(byte_count);
        self.sent_type_bytes.get_or_create(&labels).inc_by(byte_count);
        self.sent_type_messages.get_or_create(&labels).inc_by(segment.is_last().into());
    }

    /// Counts `message`, whose encoding has `byte_count` bytes.
    pub(super) fn count_received_message(&self, message: &Message, byte_count: usize) {
        self.received_messages.inc();
        let counter = match message.get_consensus_message() {
            Some(ConsensusMessage::Vertex(_)) => {
                self.received_vertices.inc();
                &self.received_vertex_bytes
            }
            Some(ConsensusMessage::Batch(_)) => &self.received_batch_bytes,
            Some(ConsensusMessage::Forward { .. }) => &self.received_forward_bytes,
            _ if message.get_reply_class().is_some() => &self.received_request_bytes,
            _ if message.is_bulk() => &self.received_history_bytes,
            _ => return,
        };
        counter.inc_by(byte_count as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::super::encode_message;
    use super::*;
    use rampart_core::protocol::TrafficClass;
    use rampart_types::ConfigurationNumber;

    #[test]
    fn a_fragmented_message_counts_once_under_its_untagged_type() {
        let mut registry = Registry::default();
        let counters = NetworkCounters::register(&mut registry);
        let message = ConsensusMessage::DiskLost.add_tag(ConfigurationNumber(1));
        let message = encode_message(&Message::Consensus(message), TrafficClass::Control);
        for range in [0..2, 2..message.byte_count] {
            counters.count_sent_segment(&Segment { message: message.clone(), range });
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        for (name, value) in [("messages", 1), ("bytes", message.byte_count)] {
            let line = format!("peer_sent_type_{name}_total{{type=\"disk_lost\"}} {value}\n");
            assert!(text.contains(&line), "{text}");
        }
    }
}
