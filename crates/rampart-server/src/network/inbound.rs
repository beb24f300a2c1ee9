//! Hands received messages to the two machines, and bounds the memory that they occupy meanwhile.
//!
//! Every peer has a guaranteed share of the machines' queues, and beyond it competes for a shared
//! surplus. A peer that has neither is not read.

use crate::mailbox::Mailbox;
use rampart_core::LinkEvent;
use rampart_core::consensus::ConsensusInput;
use rampart_core::ledger::LedgerInput;
use rampart_core::protocol::Message;
use rampart_types::{MAX_SERVER_COUNT, ServerIndex};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A peer is always read while less than this much of its data waits for the machines.
const GUARANTEED_QUEUED_BYTES: usize = 64 << 10;
/// One peer's limit while all peers together are below [`SHARED_QUEUED_BYTES`].
pub(super) const MAX_QUEUED_BYTES: usize = 8 << 20;
const SHARED_QUEUED_BYTES: usize = 32 << 20;
/// Added to each message's size, so that the byte limits also bound the number of messages.
const MESSAGE_OVERHEAD_BYTES: usize = 1 << 10;

/// The bytes that wait for the machines.
struct QueuedBytes {
    by_peer: Vec<AtomicUsize>,
    total: AtomicUsize,
}

/// Counts a message toward its sender's limit until it is dropped.
struct Reservation {
    queued_bytes: Arc<QueuedBytes>,
    sender: ServerIndex,
    byte_count: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.queued_bytes.by_peer[self.sender.as_usize()].fetch_sub(self.byte_count, Relaxed);
        self.queued_bytes.total.fetch_sub(self.byte_count, Relaxed);
    }
}

/// A machine's input. If a peer sent it, it counts toward that peer's limit until it is taken.
pub(crate) struct QueuedInput<T> {
    input: T,
    _reservation: Option<Reservation>,
    /// The peer whose turn in the uplink scheduler ends with this request.
    pub answered_peer: Option<ServerIndex>,
}

impl<T> QueuedInput<T> {
    /// Returns the input and releases its reservation.
    pub fn into_input(self) -> T {
        self.input
    }
}

impl<T> From<T> for QueuedInput<T> {
    fn from(input: T) -> Self {
        Self { input, _reservation: None, answered_peer: None }
    }
}

/// The input queues of the two machines.
#[derive(Clone, Default)]
pub(crate) struct Inboxes {
    pub consensus: Arc<Mailbox<QueuedInput<ConsensusInput>>>,
    pub ledger: Arc<Mailbox<QueuedInput<LedgerInput>>>,
}

/// Collects inputs during one pass over the sockets. Its limits outlive reconnects.
pub(super) struct Inbound {
    inboxes: Inboxes,
    consensus_inputs: Vec<QueuedInput<ConsensusInput>>,
    ledger_inputs: Vec<QueuedInput<LedgerInput>>,
    queued_bytes: Arc<QueuedBytes>,
}

impl Inbound {
    pub fn new(inboxes: Inboxes) -> Self {
        let by_peer = (0..MAX_SERVER_COUNT).map(|_| AtomicUsize::new(0)).collect();
        Self {
            inboxes,
            consensus_inputs: Vec::new(),
            ledger_inputs: Vec::new(),
            queued_bytes: Arc::new(QueuedBytes { by_peer, total: AtomicUsize::new(0) }),
        }
    }

    /// Returns whether the queues take another message of `peer`.
    pub fn has_capacity(&self, peer: ServerIndex) -> bool {
        let limit = match self.queued_bytes.total.load(Relaxed) {
            ..SHARED_QUEUED_BYTES => MAX_QUEUED_BYTES,
            _ => GUARANTEED_QUEUED_BYTES,
        };
        self.queued_bytes.by_peer[peer.as_usize()].load(Relaxed) < limit
    }

    /// Adds a message to the next [`Self::flush_inputs`].
    pub fn push_message(&mut self, sender: ServerIndex, message: Message, encoded_length: usize) {
        let byte_count = encoded_length + message.get_expanded_bytes() + MESSAGE_OVERHEAD_BYTES;
        self.queued_bytes.by_peer[sender.as_usize()].fetch_add(byte_count, Relaxed);
        self.queued_bytes.total.fetch_add(byte_count, Relaxed);
        let reservation =
            Reservation { queued_bytes: self.queued_bytes.clone(), sender, byte_count };
        self.push_input(sender, message, Some(reservation), None);
    }

    /// Adds the requests of one turn to the next [`Self::flush_inputs`].
    pub fn push_requests(&mut self, sender: ServerIndex, requests: Vec<Message>) {
        let mut requests = requests.into_iter();
        while let Some(request) = requests.next() {
            self.push_input(sender, request, None, (requests.len() == 0).then_some(sender));
        }
    }

    fn push_input(
        &mut self,
        sender: ServerIndex,
        message: Message,
        _reservation: Option<Reservation>,
        answered_peer: Option<ServerIndex>,
    ) {
        match message {
            Message::Consensus(message) => {
                let input = ConsensusInput::Message { sender, message };
                self.consensus_inputs.push(QueuedInput { input, _reservation, answered_peer });
            }
            Message::Refusal(request) => {
                let input = ConsensusInput::Refusal { sender, request };
                self.consensus_inputs.push(QueuedInput { input, _reservation, answered_peer });
            }
            Message::Ledger(message) => {
                let input = LedgerInput::Message { sender, message };
                self.ledger_inputs.push(QueuedInput { input, _reservation, answered_peer });
            }
        }
    }

    /// Adds a report of the uplink scheduler to the next [`Self::flush_inputs`].
    pub fn push_uplink_usage(&mut self, byte_count: usize) {
        self.consensus_inputs.push(ConsensusInput::UplinkUsed(byte_count).into());
    }

    /// Tells consensus with the next [`Self::flush_inputs`] that `peer` is flooding.
    pub fn push_flood(&mut self, peer: ServerIndex) {
        self.consensus_inputs.push(ConsensusInput::Flooding(peer).into());
    }

    /// Adds a link event for both machines to the next [`Self::flush_inputs`].
    pub fn push_link_event(&mut self, peer: ServerIndex, event: LinkEvent) {
        self.consensus_inputs.push(ConsensusInput::Link { peer, event }.into());
        self.ledger_inputs.push(LedgerInput::Link { peer, event }.into());
    }

    /// Gives the collected inputs to the machines, with at most one wake-up for each.
    pub fn flush_inputs(&mut self) {
        if !self.consensus_inputs.is_empty() {
            self.inboxes.consensus.extend(self.consensus_inputs.drain(..));
        }
        if !self.ledger_inputs.is_empty() {
            self.inboxes.ledger.extend(self.ledger_inputs.drain(..));
        }
    }
}
