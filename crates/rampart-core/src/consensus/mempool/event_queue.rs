//! The admitted events that are in no batch yet, oldest first.

use crate::Timestamp;
use rampart_types::Event;
use std::collections::VecDeque;

/// An admitted event.
#[derive(Clone)]
pub struct QueuedEvent {
    pub event: Event,
    pub admitted_at: Timestamp,
    /// The number of relays that took the event and did not get it ordered.
    pub failure_count: u8,
}

impl QueuedEvent {
    /// Returns the size of the event in a batch.
    pub fn get_size(&self) -> usize {
        self.event.as_bytes().len()
    }
}

/// A queue of events with its total size.
#[derive(Default)]
pub struct EventQueue {
    events: VecDeque<QueuedEvent>,
    byte_count: usize,
}

impl EventQueue {
    /// Returns the total size of the events.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns when the event at the front was admitted.
    pub fn get_oldest_admission(&self) -> Option<Timestamp> {
        self.events.front().map(|queued| queued.admitted_at)
    }

    /// Returns when the oldest event that no relay has failed was admitted.
    pub fn get_oldest_unfailed_admission(&self) -> Option<Timestamp> {
        self.events.iter().find(|queued| queued.failure_count == 0).map(|queued| queued.admitted_at)
    }

    /// Returns the size of the events that were admitted before `cutoff`.
    pub fn count_bytes_before(&self, cutoff: Timestamp) -> usize {
        let events = self.events.iter().take_while(|queued| queued.admitted_at < cutoff);
        events.map(QueuedEvent::get_size).sum()
    }

    /// Returns the smallest of the first few events.
    pub fn find_small_event(&self) -> Option<&QueuedEvent> {
        self.events.iter().take(8).min_by_key(|queued| queued.get_size())
    }

    /// Adds `events` at the indexes that their admission times give them. The others move once.
    pub fn insert_all(&mut self, mut events: Vec<QueuedEvent>) {
        let get_times = || events.iter().map(|queued| queued.admitted_at);
        let (Some(first), Some(last)) = (get_times().min(), get_times().max()) else { return };
        self.byte_count += events.iter().map(QueuedEvent::get_size).sum::<usize>();
        let [start, end] = [first, last]
            .map(|time| self.events.partition_point(|queued| queued.admitted_at <= time));
        self.events.rotate_left(start);
        events.extend(self.events.drain(..end - start));
        events.sort_by_key(|queued| queued.admitted_at);
        let moved_count = start + events.len();
        self.events.extend(events);
        self.events.rotate_right(moved_count);
    }

    /// Removes the newest events until the others exceed `max_bytes` by at most one event.
    pub fn take_newest_above(&mut self, max_bytes: usize) -> Vec<QueuedEvent> {
        let mut kept_count = self.events.len();
        for size in self.events.iter().rev().map(QueuedEvent::get_size) {
            if self.byte_count - size <= max_bytes {
                break;
            }
            (kept_count, self.byte_count) = (kept_count - 1, self.byte_count - size);
        }
        self.events.drain(kept_count..).collect()
    }

    /// Removes the oldest events that fit `target_bytes`. If the oldest alone is larger, removes
    /// it provided that it fits `max_bytes`.
    pub fn take_oldest(&mut self, target_bytes: usize, max_bytes: usize) -> Vec<QueuedEvent> {
        let (mut events, mut byte_count) = (Vec::new(), 0);
        while let Some(queued) = self.events.pop_front_if(|queued| {
            byte_count + queued.get_size()
                <= if events.is_empty() { max_bytes } else { target_bytes }
        }) {
            byte_count += queued.get_size();
            events.push(queued);
        }
        self.byte_count -= byte_count;
        events
    }
}
