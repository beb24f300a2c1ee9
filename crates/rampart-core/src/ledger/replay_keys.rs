//! Stores what the replay set needs of large entries, so that a restart does not read their bodies.

use super::log::ignore_read_error;
use super::replay_set::ReplayKey;
use super::{DayRecordKey, LedgerStore, StoreError};
use rampart_types::{Digest, Entry, Position, encode};

/// The number of spans in a replay window. A restart reads the entries of the last, incomplete one.
const SPANS_PER_WINDOW: u64 = 256;
/// A span is a multiple of this, so that the store finds its root without reading entries.
const SPAN_ALIGNMENT: u64 = 64;
/// Smaller entries are read about as fast as the replay set takes their keys.
const MIN_MEAN_EVENT_BYTES: u64 = 512;

/// The log's positions in spans of equal length. The records of the spans form a ring.
#[derive(Clone, Copy)]
pub(super) struct Spans {
    length: u64,
    record_count: u64,
}

impl Spans {
    pub fn new(replay_window: u64) -> Self {
        let length = replay_window.div_ceil(SPANS_PER_WINDOW).next_multiple_of(SPAN_ALIGNMENT);
        Self { length, record_count: replay_window / length + 2 }
    }

    /// Returns the last position of the span that contains `position`.
    pub fn get_end(self, position: Position) -> Position {
        Position(position.0.next_multiple_of(self.length))
    }

    /// Returns the keys of the span that ends at the stored position `end`, if its record is of this log.
    pub fn read_keys(self, store: &dyn LedgerStore, end: Position) -> Option<Vec<ReplayKey>> {
        let record = ignore_read_error(store.read_day_record(self.get_record_key(end)))??;
        let (root, keys): (Digest, _) = borsh::from_slice(&record).ok()?;
        (ignore_read_error(store.read_root(end))? == root).then_some(keys)
    }

    /// Stores `keys` with the log's root at `end`, which ties them to their entries.
    pub fn write_keys(
        self,
        store: &mut dyn LedgerStore,
        (end, keys): CompleteSpan,
    ) -> Result<(), StoreError> {
        let Some(root) = ignore_read_error(store.read_root(end)) else { return Ok(()) };
        store.write_day_record(self.get_record_key(end), &encode(&(root, keys)))
    }

    fn get_record_key(self, end: Position) -> DayRecordKey {
        DayRecordKey::ReplayKeys(end.0 / self.length % self.record_count)
    }
}

/// The last position of a span, and the keys of its events.
pub(super) type CompleteSpan = (Position, Vec<ReplayKey>);

/// Collects the keys of the spans whose entries it sees in order.
#[derive(Default)]
pub(super) struct SpanCollector {
    last_position: Position,
    /// The number of consecutive entries up to `last_position` that are in its span.
    entry_count: u64,
    event_bytes: u64,
    keys: Vec<ReplayKey>,
}

impl SpanCollector {
    /// Returns the spans that `entries` complete and whose events are large.
    pub fn add_entries(&mut self, spans: Spans, entries: &[Entry]) -> Vec<CompleteSpan> {
        let mut complete_spans = Vec::new();
        for entry in entries {
            if entry.position != self.last_position + 1 {
                *self = Self::default();
            }
            self.last_position = entry.position;
            self.entry_count += 1;
            if let Some(event) = entry.get_event() {
                self.event_bytes += event.as_bytes().len() as u64;
                self.keys.push(ReplayKey::from(event));
            }
            if entry.position == spans.get_end(entry.position) {
                let span = std::mem::take(self);
                if span.entry_count == spans.length
                    && span.event_bytes >= spans.length * MIN_MEAN_EVENT_BYTES
                {
                    complete_spans.push((entry.position, span.keys));
                }
            }
        }
        complete_spans
    }
}
