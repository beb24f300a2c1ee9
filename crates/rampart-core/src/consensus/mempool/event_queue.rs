//! The admitted events that are in no batch yet, oldest first.

use crate::Timestamp;
use rampart_types::Event;
use std::collections::VecDeque;

/// An admitted event.
#[derive(Clone)]
pub struct QueuedEvent {
    pub event: Event,
    pub admitted_at: Timestamp,
    /// Whether a batch or a relay has been too late with it. It then waits for no peer's batch, so
    /// faulty authors delay it that way only once.
    pub has_timed_out: bool,
}

impl QueuedEvent {
    /// Returns an event that has not timed out.
    pub fn new(event: Event, admitted_at: Timestamp) -> Self {
        Self { event, admitted_at, has_timed_out: false }
    }

    /// Returns the size of the event in a batch.
    pub fn get_size(&self) -> usize {
        self.event.as_bytes().len()
    }
}

/// A queue of events with its total size.
#[derive(Default)]
pub(super) struct EventQueue {
    events: VecDeque<QueuedEvent>,
    byte_count: usize,
}

impl EventQueue {
    /// Returns the total size of the events.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the size of the events that were admitted before `cutoff`.
    pub fn count_bytes_before(&self, cutoff: Timestamp) -> usize {
        let events = self.events.iter().take_while(|queued| queued.admitted_at < cutoff);
        events.map(QueuedEvent::get_size).sum()
    }

    /// Adds `events` at the indexes that their admission times give them.
    pub fn insert_all(&mut self, events: impl IntoIterator<Item = QueuedEvent>) {
        for queued in events {
            self.byte_count += queued.get_size();
            let is_earlier = |other: &QueuedEvent| other.admitted_at <= queued.admitted_at;
            match self.events.back().is_none_or(is_earlier) {
                true => self.events.push_back(queued),
                false => self.events.insert(self.events.partition_point(is_earlier), queued),
            }
        }
    }

    /// Removes the events that `is_removed` accepts.
    pub fn remove_events(&mut self, is_removed: impl Fn(&Event) -> bool) {
        self.events.retain(|queued| !is_removed(&queued.event));
        self.byte_count = self.events.iter().map(QueuedEvent::get_size).sum();
    }

    /// Returns the oldest event behind at least `skipped_bytes` of others, and its index.
    pub fn find_event(&self, skipped_bytes: usize) -> Option<(usize, &QueuedEvent)> {
        let mut byte_count = 0;
        self.events.iter().enumerate().find(|(_, queued)| {
            byte_count += queued.get_size();
            byte_count - queued.get_size() >= skipped_bytes
        })
    }

    /// Removes the events from `index` on that fit `target_bytes`. If the first alone is larger,
    /// removes it provided that it fits `max_bytes`. Those among them that `try_divert` accepts are
    /// neither counted nor returned.
    pub fn take_events(
        &mut self,
        index: usize,
        target_bytes: usize,
        max_bytes: usize,
        mut try_divert: impl FnMut(&QueuedEvent) -> bool,
    ) -> Vec<QueuedEvent> {
        let (mut is_taken, mut byte_count) = (Vec::new(), 0);
        for queued in self.events.range(index..) {
            let (size, is_diverted) = (queued.get_size(), try_divert(queued));
            if !is_diverted {
                if byte_count + size > if byte_count == 0 { max_bytes } else { target_bytes } {
                    break;
                }
                byte_count += size;
            }
            self.byte_count -= size;
            is_taken.push(!is_diverted);
        }
        let events = self.events.drain(index..index + is_taken.len()).zip(is_taken);
        events.filter_map(|(queued, is_taken)| is_taken.then_some(queued)).collect()
    }
}
