//! The admitted events that are neither saved nor expired, and the requests that await them.

use super::outcome_channel::{OutcomeBatch, OutcomeSender};
use super::quotas::QuotaError;
use super::slot_map::{Keyed, SlotMap};
use rampart_core::ledger::PREFETCHED_EVENT_COUNT;
use rampart_types::api::ErrorCode;
use rampart_types::{
    Day, Entry, EntryContent, Event, EventId, Position, Signature, Verdict, VerifiedEvent,
};
use smallvec::SmallVec;
use std::time::{Duration, Instant};

/// The limit on the bytes of all pending events.
const MAX_PENDING_BYTES: usize = 128 << 20;
/// Each limit divided by this is reserved for light senders.
const RESERVE_DIVISOR: usize = 64;
/// A retry of an event that has been pending this long goes to consensus again.
const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(10);
/// The time after its last submission for which an event stays pending without a waiter.
const RETENTION_DURATION: Duration = Duration::from_secs(600);

/// The fields of a saved event's entry, without the body.
#[derive(Clone, Copy, Debug)]
pub(super) struct SavedFields {
    pub position: Position,
    pub day: Day,
    pub verdict: Verdict,
    pub signature: Signature,
    /// Whether the event is rejected, and the log has only its stub.
    pub is_body_dropped: bool,
}

impl SavedFields {
    /// Returns `None` for a `day_end` entry.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        let EntryContent::Event { event, verdict } = &entry.content else { return None };
        let (position, day) = (entry.position, entry.day);
        let is_body_dropped = verdict.is_rejection() && event.is_stub();
        Some(Self {
            position,
            day,
            verdict: *verdict,
            signature: event.get_signature(),
            is_body_dropped,
        })
    }
}

/// The final answer of this server on one submitted event.
#[derive(Clone, Copy, Debug)]
pub(super) enum Outcome {
    /// The label has reached the event's position.
    Saved(SavedFields),
    Refused(ErrorCode),
    /// Refused with the code `overloaded`.
    BeyondQuota(QuotaError),
}

impl Outcome {
    /// Returns the fields of a saved event, or the code of a refusal.
    pub fn into_result(self) -> Result<SavedFields, ErrorCode> {
        match self {
            Self::Saved(saved) => Ok(saved),
            Self::Refused(code) => Err(code),
            Self::BeyondQuota(_) => Err(ErrorCode::Overloaded),
        }
    }
}

/// One event of one request. It gets at most one outcome, which bounds the request's channel.
pub(super) struct Waiter {
    pub event_index: u16,
    pub sender: OutcomeSender,
}

impl Waiter {
    pub fn notify(self, outcome: Outcome) {
        self.sender.send_outcome(self.event_index, outcome);
    }
}

struct PendingEvent {
    event: VerifiedEvent,
    waiters: SmallVec<[Waiter; 1]>,
    admitted_at: Instant,
    /// When the event last went to consensus.
    submitted_at: Instant,
    /// When a client last submitted it.
    requested_at: Instant,
}

impl Keyed for PendingEvent {
    type Key = EventId;

    fn get_key(&self) -> EventId {
        self.event.get_id()
    }
}

/// The pending events by ID. Duplicates share one record.
pub(super) struct PendingTable {
    events: SlotMap<PendingEvent>,
    max_event_count: usize,
    byte_count: usize,
    /// No pending event expires before this position.
    min_expiry_position: Position,
}

impl PendingTable {
    pub fn new(max_event_count: usize) -> Self {
        let min_expiry_position = Position(u64::MAX);
        Self { events: SlotMap::new(), max_event_count, byte_count: 0, min_expiry_position }
    }

    pub fn get_event_count(&self) -> usize {
        self.events.get_length()
    }

    /// Returns whether only the reserve of light senders is left.
    pub fn is_full(&self) -> bool {
        !self.has_room(false)
    }

    pub fn has_room(&self, uses_reserve: bool) -> bool {
        let get_limit = |limit| if uses_reserve { limit } else { limit - limit / RESERVE_DIVISOR };
        self.events.get_length() < get_limit(self.max_event_count)
            && self.byte_count < get_limit(MAX_PENDING_BYTES)
    }

    pub fn is_half_full(&self) -> bool {
        2 * self.events.get_length() >= self.max_event_count
            || 2 * self.byte_count >= MAX_PENDING_BYTES
    }

    /// Loads into the CPU cache what the other methods read to find `ids`.
    pub fn prefetch_ids(&self, ids: impl Iterator<Item = EventId>) {
        self.events.prefetch_buckets(ids);
    }

    pub fn get_event(&self, id: &EventId) -> Option<&VerifiedEvent> {
        self.events.get_value(id).map(|pending| &pending.event)
    }

    /// Adds `waiter` to the record of `event`, and creates that record if needed.
    pub fn add_waiter(&mut self, event: &VerifiedEvent, waiter: Waiter, now: Instant) {
        let pending = self.events.get_or_insert_value(&event.get_id(), || {
            self.byte_count += event.as_bytes().len();
            self.min_expiry_position =
                self.min_expiry_position.min(event.get_header().expiry_position);
            let waiters = SmallVec::new();
            let event = event.clone();
            PendingEvent { event, waiters, admitted_at: now, submitted_at: now, requested_at: now }
        });
        pending.requested_at = now;
        pending.waiters.push(waiter);
    }

    /// Returns whether the pending event `id` is due to go to consensus again, and if so restarts
    /// its interval.
    pub fn claim_resubmission(&mut self, id: &EventId, now: Instant) -> bool {
        let is_due =
            |pending: &&mut PendingEvent| now - pending.submitted_at >= RESUBMISSION_INTERVAL;
        self.events
            .get_value_mut(id)
            .filter(is_due)
            .map(|pending| pending.submitted_at = now)
            .is_some()
    }

    /// Returns all pending events, the oldest first.
    pub fn list_events(&self) -> Vec<VerifiedEvent> {
        let mut events: Vec<_> = self.events.iter_values().collect();
        events.sort_unstable_by_key(|pending| pending.admitted_at);
        events.into_iter().map(|pending| pending.event.clone()).collect()
    }

    /// Removes all events, whose requests answer that the outcome is unknown.
    pub fn abandon_events(&mut self) {
        self.events.retain_values(|pending| {
            pending.waiters.iter().for_each(|waiter| waiter.sender.end_wait());
            false
        });
        self.byte_count = 0;
    }

    /// Removes the event `id` and notifies its waiters.
    pub fn resolve_event(&mut self, id: &EventId, outcome: Outcome) {
        let waiters = self.remove_event(id).into_iter().flat_map(|pending| pending.waiters);
        waiters.for_each(|waiter| waiter.notify(outcome));
    }

    /// Resolves the events of `entries` as saved. Returns when each pending one was admitted.
    pub fn resolve_entries(&mut self, entries: &[Entry]) -> Vec<Instant> {
        let (mut admission_times, mut outcomes) = (Vec::new(), OutcomeBatch::default());
        let mut resolved = Vec::new();
        for chunk in entries.chunks(PREFETCHED_EVENT_COUNT) {
            if self.get_event_count() == 0 {
                break;
            }
            self.prefetch_ids(chunk.iter().map(Entry::get_id));
            resolved
                .extend(chunk.iter().filter_map(|it| Some((it, self.remove_event(&it.get_id())?))));
            // Most entries are not pending here, and their bytes are not in the CPU cache.
            Event::prefetch_headers(resolved.iter().filter_map(|(entry, _)| entry.get_event()));
            for (entry, pending) in &resolved {
                let saved = SavedFields::from_entry(entry).expect("only events are pending");
                admission_times.push(pending.admitted_at);
                for waiter in &pending.waiters {
                    outcomes.add_outcome(&waiter.sender, waiter.event_index, Outcome::Saved(saved));
                }
            }
            resolved.clear();
        }
        outcomes.send_outcomes();
        admission_times
    }

    fn remove_event(&mut self, id: &EventId) -> Option<PendingEvent> {
        let pending = self.events.remove_value(id)?;
        self.byte_count -= pending.event.as_bytes().len();
        Some(pending)
    }

    /// Returns the events whose expiry position is at most `position`. They stay pending.
    pub fn list_events_expiring_by(&mut self, position: Position) -> Vec<Event> {
        if self.min_expiry_position > position {
            return Vec::new();
        }
        let events = self.events.iter_values().map(|pending| &*pending.event);
        let get_expiry = |event: &Event| event.get_header().expiry_position;
        self.min_expiry_position =
            events.clone().map(get_expiry).min().unwrap_or(Position(u64::MAX));
        events.filter(|event| get_expiry(event) <= position).cloned().collect()
    }

    /// Drops the waiters of ended requests, and the events that are past their retention.
    pub fn remove_abandoned(&mut self, now: Instant) {
        self.events.retain_values(|pending| {
            pending.waiters.retain(|waiter| !waiter.sender.is_closed());
            pending.waiters.shrink_to_fit();
            let is_kept =
                !pending.waiters.is_empty() || now - pending.requested_at < RETENTION_DURATION;
            self.byte_count -= if is_kept { 0 } else { pending.event.as_bytes().len() };
            is_kept
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::crypto::{
        AccountSigner, FederationVerifier, deal_federation, verify_events,
    };
    use rampart_types::{EventKind, Federation, Nonce, Parameters};

    #[test]
    fn each_retry_restarts_the_retention() {
        let (genesis, _) = deal_federation(1, Parameters::default(), None, &mut rand::rng());
        let federation = Federation::new(genesis).unwrap();
        let event = AccountSigner::for_test_account(0).sign_event(
            &federation.id,
            EventKind::Vote,
            Position(1),
            Nonce([0; 8]),
            b"",
        );
        let verifier = FederationVerifier::new(federation.into()).unwrap();
        let event = verify_events(&verifier, vec![event.unwrap()]).remove(0).unwrap();
        let (mut table, started_at) = (PendingTable::new(1), Instant::now());
        for now in [started_at, started_at + RETENTION_DURATION / 2] {
            table.add_waiter(&event, Waiter { event_index: 0, sender: Default::default() }, now);
        }
        table.remove_abandoned(started_at + RETENTION_DURATION);
        assert_eq!(table.get_event_count(), 1);
        table.remove_abandoned(started_at + RETENTION_DURATION * 3 / 2);
        assert_eq!(table.get_event_count(), 0);
    }
}
