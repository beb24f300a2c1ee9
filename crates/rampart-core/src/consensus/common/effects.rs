//! Collects the outputs of one poll, and holds signed messages until their records are durable (V5).

use super::interface::{ConsensusCounters, ConsensusOutput};
use crate::Timestamp;
use crate::protocol::{
    ConsensusMessage, Envelope, Message, PendingWrite, TrafficClass, WalRecord, WalWrite,
};
use rampart_types::{Round, ServerIndex, ServerSet, Vertex, VertexId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// The size assumed for a vertex until this server has proposed one.
const DEFAULT_VERTEX_BYTES: usize = 256;

/// The size of buffered records at which a group commit starts without a proposal.
const WRITE_THRESHOLD_BYTES: usize = 8 << 20;
/// The size of buffered records at which the server stops accepting vertices.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// The size assumed for a record other than a batch.
const RECORD_BYTES: usize = 1024;

/// The messages and records that have not been handed to the driver yet.
pub struct Effects {
    pub random: ChaCha8Rng,
    pub counters: ConsensusCounters,
    outputs: Vec<ConsensusOutput>,
    /// The peers that the machine has yet to ban, with the reasons.
    misbehaviours: Vec<(ServerIndex, String)>,
    unicasts: BTreeMap<ServerIndex, Vec<Message>>,
    records: Vec<WalRecord>,
    /// The size of the records since the last group commit, including those written ahead.
    buffered_bytes: usize,
    /// The size of the batches in `records`.
    batch_bytes: usize,
    /// The broadcasts that wait for the next group commit.
    held_messages: Vec<Message>,
    write_due_at: Option<Timestamp>,
    is_writing: bool,
    /// The vertex that this server has signed and whose group commit is not complete. It signs none
    /// while a group commit is outstanding, so the next completion is that of this vertex.
    volatile_vertex: Option<VertexId>,
}

impl Effects {
    /// Starts without outputs. `seed` is random.
    pub fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            counters: ConsensusCounters::default(),
            outputs: Vec::new(),
            misbehaviours: Vec::new(),
            unicasts: BTreeMap::new(),
            records: Vec::new(),
            buffered_bytes: 0,
            batch_bytes: 0,
            held_messages: Vec::new(),
            write_due_at: None,
            is_writing: false,
            volatile_vertex: None,
        }
    }

    /// Returns a uniformly random duration below `limit`.
    pub fn draw_duration(&mut self, limit: Duration) -> Duration {
        limit.mul_f32(self.random.random())
    }

    /// Has the machine ban `peer`, which has sent or signed what no honest server does (S3).
    pub fn report_misbehaviour(&mut self, peer: ServerIndex, reason: impl ToString) {
        self.misbehaviours.push((peer, reason.to_string()));
    }

    /// Removes the arguments of [`Self::report_misbehaviour`].
    pub fn take_misbehaviours(&mut self) -> Vec<(ServerIndex, String)> {
        std::mem::take(&mut self.misbehaviours)
    }

    /// Queues an output.
    pub fn push(&mut self, output: ConsensusOutput) {
        self.outputs.push(output);
    }

    /// Queues a message that depends on no write.
    pub fn send(&mut self, peer: ServerIndex, message: ConsensusMessage) {
        self.unicasts.entry(peer).or_default().push(Message::Consensus(message));
    }

    /// Queues messages that use the share of `peer` in the uplink scheduler.
    pub fn send_replies(
        &mut self,
        peer: ServerIndex,
        class: TrafficClass,
        replies: Vec<ConsensusMessage>,
    ) {
        self.multicast_in_class(ServerSet::from_iter([peer]), class, replies);
    }

    /// Queues `vertices` as a reply, except for one of this server that is not durable yet (V5).
    pub fn send_vertices<'a>(
        &mut self,
        peer: ServerIndex,
        vertices: impl Iterator<Item = &'a Arc<Vertex>>,
    ) {
        let durable = vertices.filter(|vertex| !self.is_volatile(&vertex.get_id()));
        let replies = durable.cloned().map(ConsensusMessage::Vertex).collect();
        self.send_replies(peer, TrafficClass::Repair, replies);
    }

    /// Returns the mean size of this server's own vertices, which no peer controls.
    pub fn estimate_vertex_bytes(&self) -> usize {
        let ConsensusCounters { proposed_vertex_bytes, proposed_vertex_count, .. } = self.counters;
        let mean_bytes = proposed_vertex_bytes.checked_div(proposed_vertex_count);
        mean_bytes.map_or(DEFAULT_VERTEX_BYTES, |it| it as usize)
    }

    /// Returns whether `id` is this server's vertex and not durable yet, so that it must not be sent (V5).
    pub fn is_volatile(&self, id: &VertexId) -> bool {
        self.volatile_vertex == Some(*id)
    }

    /// Returns whether this server has signed a vertex that is not durable yet.
    pub fn has_volatile_vertex(&self) -> bool {
        self.volatile_vertex.is_some()
    }

    /// Broadcasts this server's new `vertex` after a group commit, which starts `now`.
    pub fn broadcast_vertex(&mut self, vertex: Arc<Vertex>, now: Timestamp) {
        assert!(!self.is_writing, "a vertex is signed while a group commit is outstanding");
        self.volatile_vertex = Some(vertex.get_id());
        self.broadcast_after_write(ConsensusMessage::Vertex(vertex));
        self.schedule_write(now);
    }

    /// Queues messages for several peers that depend on no write.
    pub fn multicast(&mut self, recipients: ServerSet, messages: Vec<ConsensusMessage>) {
        self.multicast_in_class(recipients, TrafficClass::Control, messages);
    }

    /// Like [`Self::multicast`], in the share of `class`.
    pub fn multicast_in_class(
        &mut self,
        recipients: ServerSet,
        class: TrafficClass,
        messages: Vec<ConsensusMessage>,
    ) {
        if !recipients.is_empty() && !messages.is_empty() {
            let messages = messages.into_iter().map(Message::Consensus).collect();
            self.push(ConsensusOutput::Send(Envelope::new(recipients, messages).with_class(class)));
        }
    }

    /// Adds `record` to the next group commit.
    pub fn append_record(&mut self, record: WalRecord) {
        self.buffered_bytes += match &record {
            WalRecord::Batch { payload, .. } => {
                self.batch_bytes += payload.0.len();
                payload.0.len()
            }
            _ => RECORD_BYTES,
        };
        self.records.push(record);
    }

    /// Broadcasts `message` once every record appended so far is durable.
    pub fn broadcast_after_write(&mut self, message: ConsensusMessage) {
        self.held_messages.push(Message::Consensus(message));
    }

    /// Makes the next group commit start at `due_at` or earlier.
    pub fn schedule_write(&mut self, due_at: Timestamp) {
        self.write_due_at = Some(self.write_due_at.map_or(due_at, |earlier| earlier.min(due_at)));
    }

    /// Returns when the next group commit starts, unless one is outstanding or none is scheduled.
    pub fn get_write_deadline(&self) -> Option<Timestamp> {
        let is_full = self.buffered_bytes >= WRITE_THRESHOLD_BYTES;
        is_full.then_some(Timestamp::ZERO).or(self.write_due_at).filter(|_| !self.is_writing)
    }

    /// Returns whether a group commit is outstanding.
    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// Returns whether a group commit is outstanding or scheduled.
    pub fn has_unfinished_write(&self) -> bool {
        self.is_writing || self.write_due_at.is_some()
    }

    /// Returns whether the disk is so far behind that no more vertices should be accepted.
    pub fn is_congested(&self) -> bool {
        self.buffered_bytes >= MAX_BUFFERED_BYTES
    }

    /// Hands the buffered records to the driver if they hold `min_batch_bytes` of batches, so that
    /// the next vertex waits only for the fsync of the remainder.
    pub fn write_ahead(&mut self, min_batch_bytes: usize) {
        if self.batch_bytes >= min_batch_bytes && !self.is_writing {
            self.batch_bytes = 0;
            self.outputs.push(ConsensusOutput::WriteAhead(std::mem::take(&mut self.records)));
        }
    }

    /// Starts a group commit of the buffered records. Its messages go to `recipients`, of
    /// which `paused_peers` get no batch. The `attachments` share their writes to the links.
    pub fn start_write(
        &mut self,
        recipients: ServerSet,
        paused_peers: ServerSet,
        prune_round: Option<Round>,
        attachments: Vec<Envelope>,
    ) {
        let write = WalWrite { records: std::mem::take(&mut self.records), prune_round };
        let mut messages = std::mem::take(&mut self.held_messages);
        messages.sort_by_key(Message::is_bulk);
        let without_batches = Envelope::new(
            recipients & paused_peers,
            messages.iter().filter(|message| !message.is_bulk()).cloned().collect(),
        );
        let envelopes = [Envelope::new(recipients - paused_peers, messages), without_batches]
            .into_iter()
            .chain(attachments)
            .filter(|envelope| !envelope.recipients.is_empty() && !envelope.messages.is_empty())
            .collect();
        self.push(ConsensusOutput::Write(PendingWrite::new(write, envelopes)));
        (self.buffered_bytes, self.write_due_at, self.is_writing) = (0, None, true);
        self.batch_bytes = 0;
    }

    /// Records that the outstanding group commit is durable.
    pub fn complete_write(&mut self) {
        (self.is_writing, self.volatile_vertex) = (false, None);
    }

    /// Removes all queued outputs.
    pub fn take_outputs(&mut self) -> Vec<ConsensusOutput> {
        for (peer, messages) in std::mem::take(&mut self.unicasts) {
            self.push(ConsensusOutput::Send(Envelope::new([peer].into_iter().collect(), messages)));
        }
        std::mem::take(&mut self.outputs)
    }
}
