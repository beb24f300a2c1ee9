//! One peer's unanswered requests, and the class that gets its next turn.
//!
//! The most urgent class goes first, but no class waits for more than a bounded cost of other
//! replies. A server often needs a batch or an entry in order to stop its more urgent requests.

use crate::protocol::{ConsensusMessage, Message, TrafficClass};
use crate::{Timestamp, link::TokenBucket};
use std::collections::{BTreeMap, VecDeque};

/// The limit on one peer's queued requests.
pub const MAX_QUEUED_REQUEST_COUNT: usize = 64;
/// The limit on one peer's queued batch requests of one class, above which the oldest is dropped. An
/// honest peer has more outstanding only if its round trip keeps them in flight.
pub const MAX_BATCH_REQUEST_COUNT: usize = 3;
/// The cost of other replies after which a waiting class is overdue.
const MAX_SKIPPED_BYTES: u64 = 64 << 10;
/// An overdue class takes at most the peer's share divided by this from the more urgent ones.
const OVERDUE_SHARE_DIVISOR: u64 = 4;
/// The cost of a turn without its replies, so that requests without a reply make a class overdue too.
const TURN_BYTES: u64 = 1 << 10;

/// The rate and the burst of dropped requests above which a peer floods. An honest peer limits its
/// outstanding requests, and asks another source after a refusal.
const OVERFLOWS_PER_SECOND: f64 = 4.0;
const OVERFLOW_BURST_COUNT: usize = 16;

/// Counts the requests that a peer's full queue has dropped (U7).
#[derive(Clone, Copy)]
pub(super) struct OverflowMeter(TokenBucket);

impl OverflowMeter {
    pub fn new() -> Self {
        Self(TokenBucket::new(OVERFLOWS_PER_SECOND))
    }

    /// Counts one dropped request. The debt is limited to a second burst, which takes 4 s to repay.
    pub fn count_overflow(&mut self, now: Timestamp) {
        self.0.spend(self.0.get_balance(2 * OVERFLOW_BURST_COUNT, now).min(1), now);
    }

    pub fn is_flooding(&self, now: Timestamp) -> bool {
        self.0.get_balance(OVERFLOW_BURST_COUNT, now) == 0
    }
}

#[derive(Default)]
struct ClassQueue {
    requests: VecDeque<Message>,
    /// The value of [`RequestQueue::usage`] from which the class is overdue.
    due_usage: u64,
}

/// The requests of one peer, by the class of their replies.
#[derive(Default)]
pub(super) struct RequestQueue {
    classes: BTreeMap<TrafficClass, ClassQueue>,
    /// The cost of all turns and replies.
    usage: u64,
    /// The class of the last turn, which pays for the replies.
    answered_class: Option<TrafficClass>,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.classes.values().all(|queue| queue.requests.is_empty())
    }

    /// Queues `request`, and drops the one that it supersedes. If the queue overflows, removes and
    /// returns the newest request of the class that has most, so that no class displaces another.
    pub fn push_request(&mut self, class: TrafficClass, request: Message) -> Option<Message> {
        let ClassQueue { requests, due_usage } = self.classes.entry(class).or_default();
        if requests.is_empty() {
            *due_usage = (self.usage + MAX_SKIPPED_BYTES).max(*due_usage);
        }
        if is_certificate_request(&request)
            && let Some(earlier) = requests.iter_mut().find(|it| is_certificate_request(it))
        {
            *earlier = request;
            return None;
        }
        requests.push_back(request);
        if matches!(class, TrafficClass::OrderedBatch | TrafficClass::Spare)
            && requests.len() > MAX_BATCH_REQUEST_COUNT
        {
            requests.pop_front();
        }
        let request_count: usize = self.classes.values().map(|queue| queue.requests.len()).sum();
        let longest = self.classes.values_mut().max_by_key(|queue| queue.requests.len())?;
        longest.requests.pop_back_if(|_| request_count > MAX_QUEUED_REQUEST_COUNT)
    }

    /// Returns the class of the next turn among those that `can_answer` accepts: the one that is
    /// most overdue, or else the most urgent.
    pub fn select_class(&self, can_answer: impl Fn(TrafficClass) -> bool) -> Option<TrafficClass> {
        let waiting = self
            .classes
            .iter()
            .filter(|(class, it)| !it.requests.is_empty() && can_answer(**class));
        waiting.min_by_key(|(_, queue)| queue.due_usage.min(self.usage)).map(|(class, _)| *class)
    }

    /// Starts a turn of `class`, and returns its requests in their order of arrival.
    pub fn start_turn(&mut self, class: TrafficClass) -> &mut VecDeque<Message> {
        self.usage += TURN_BYTES;
        self.answered_class = Some(class);
        let queue = self.classes.entry(class).or_default();
        queue.due_usage = self.usage + MAX_SKIPPED_BYTES;
        &mut queue.requests
    }

    /// Charges a write of replies to the class of the last turn.
    pub fn charge_reply(&mut self, cost: usize) {
        self.usage += cost as u64;
        if let Some(queue) = self.answered_class.and_then(|class| self.classes.get_mut(&class)) {
            queue.due_usage += cost as u64 * OVERDUE_SHARE_DIVISOR;
        }
    }
}

fn is_certificate_request(request: &Message) -> bool {
    matches!(request, Message::Consensus(ConsensusMessage::CertificateRequest { .. }))
}
