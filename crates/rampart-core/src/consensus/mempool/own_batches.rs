//! This server's batches, from their first proposal until a commit orders them (B4).

use bytes::Bytes;
use rampart_types::{Batch, BatchHeader, Event, Round};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

/// The number of times that a batch passes the GC round unordered before its events are forwarded too.
const FORWARDING_EXPIRY_COUNT: u32 = 2;

struct OwnBatch {
    batch: Arc<Batch>,
    /// The round of the latest proposal, or `None` once that has passed the GC round.
    round: Option<Round>,
    expiry_count: u32,
    /// The GC round at the latest expiry.
    expiry_round: Round,
    /// Whether `own_events` have been queued again, for relays.
    is_copied: bool,
    /// The events of this server's clients that no ordered own batch holds. The origins of relayed
    /// events retry those themselves.
    own_events: Vec<Event>,
}

impl OwnBatch {
    /// Takes the proposal of a new batch with the same bytes. Two entries would propose one header
    /// twice in `gc_depth` rounds, and peers would never exempt it from the author rate (B6).
    fn merge_proposal(&mut self, round: Round, own_events: Vec<Event>) {
        self.round = Some(round);
        if own_events.is_empty() {
            return;
        }
        // The copies have left the queue, so the next expiry queues them again.
        self.is_copied = false;
        self.expiry_count = self.expiry_count.min(FORWARDING_EXPIRY_COUNT - 1);
        let new_events: BTreeSet<_> = own_events.iter().map(Event::as_bytes).collect();
        self.own_events.retain(|event| !new_events.contains(event.as_bytes()));
        self.own_events.extend(own_events);
    }
}

/// The unordered own batches, in the order of their first proposals.
#[derive(Default)]
pub(super) struct OwnBatches {
    batches: VecDeque<OwnBatch>,
}

impl OwnBatches {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Records the first proposal of `batch`, whose first `relayed_bytes` are relayed events.
    pub fn add_batch(&mut self, round: Round, batch: Arc<Batch>, relayed_bytes: usize) {
        let mut byte_count = 0;
        let is_relayed = |event: &&Event| {
            byte_count += event.as_bytes().len();
            byte_count <= relayed_bytes
        };
        let own_events = batch.events.iter().skip_while(is_relayed).cloned().collect();
        if let Some(own) = self.batches.iter_mut().find(|own| own.batch.header == batch.header) {
            return own.merge_proposal(round, own_events);
        }
        self.batches.push_back(OwnBatch {
            batch,
            round: Some(round),
            expiry_count: 0,
            expiry_round: Round(0),
            is_copied: false,
            own_events,
        });
    }

    /// Removes an ordered batch, and returns those of its events that have been queued again.
    pub fn remove_batch(&mut self, header: BatchHeader) -> BTreeSet<Bytes> {
        let is_copied = |own: &&OwnBatch| own.batch.header == header && own.is_copied;
        let events = self.batches.iter().filter(is_copied).flat_map(|own| &own.own_events);
        let copies: BTreeSet<_> = events.map(|event| event.as_bytes().clone()).collect();
        self.batches.retain(|own| own.batch.header != header);
        for own in self.batches.iter_mut().filter(|_| !copies.is_empty()) {
            own.own_events.retain(|event| !copies.contains(event.as_bytes()));
        }
        copies
    }

    /// Keeps the events that `is_removed` accepts from being queued again.
    pub fn remove_events(&mut self, is_removed: impl Fn(&Event) -> bool) {
        self.batches.iter_mut().for_each(|own| own.own_events.retain(|event| !is_removed(event)));
    }

    /// Returns the own events that have not been queued again.
    pub fn into_uncopied_events(self) -> impl Iterator<Item = Event> {
        self.batches.into_iter().filter(|own| !own.is_copied).flat_map(|own| own.own_events)
    }

    /// Iterates over the proposals above the GC round.
    pub fn iter_proposals(&self) -> impl DoubleEndedIterator<Item = (Round, BatchHeader)> {
        self.batches.iter().filter_map(|own| Some((own.round?, own.batch.header)))
    }

    /// Iterates over the batches that have passed the GC round at least once.
    pub fn iter_expired(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches.iter().filter(|own| own.expiry_count > 0).map(|own| &own.batch)
    }

    /// Returns whether the events of a batch have been queued again, for relays.
    pub fn has_copied_batch(&self) -> bool {
        self.batches.iter().any(|own| own.is_copied)
    }

    /// Returns whether a batch waits for another proposal.
    pub fn needs_reproposal(&self) -> bool {
        self.batches.iter().any(|own| own.round.is_none())
    }

    /// Proposes the oldest waiting batch again in `round`, if it fits `max_bytes`.
    pub fn repropose_batch(&mut self, round: Round, max_bytes: usize) -> Option<Arc<Batch>> {
        let own = self.batches.iter_mut().find(|own| own.round.is_none())?;
        own.round = (own.batch.bytes.len() <= max_bytes).then_some(round);
        own.round.map(|_| own.batch.clone())
    }

    /// Ends the proposals at or below `gc_round`, and returns the events to forward. A wait of
    /// `gc_depth` rounds for another proposal counts as its expiry, because it may never come.
    pub fn expire_proposals(&mut self, gc_round: Round, gc_depth: u64) -> Vec<Event> {
        let mut forwarded_events = Vec::new();
        for own in &mut self.batches {
            if own.round.take_if(|round| *round <= gc_round).is_some() {
                own.expiry_count = own.expiry_count.saturating_add(1);
                own.expiry_round = gc_round;
            }
            let is_overdue = own.expiry_count >= FORWARDING_EXPIRY_COUNT
                || own.round.is_none() && gc_round >= own.expiry_round + gc_depth;
            if is_overdue && !std::mem::replace(&mut own.is_copied, true) {
                forwarded_events.extend_from_slice(&own.own_events);
            }
        }
        forwarded_events
    }
}
