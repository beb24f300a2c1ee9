//! Aggregates observations into history records, and writes them while the load runs.

use super::{Clock, Detail, outcomes::OutcomeTable};
use crate::cluster::history::{
    Differences, EventCounts, GeneratorSummary, Header, History, HistoryWriter, Record,
    RootObservation, RootSource, SavedGroup, TimeMs,
};
use anyhow::Result;
use parking_lot::Mutex;
use rampart_types::{Checkpoint, Digest, Entry, EntryContent, EventKind, Position, ServerIndex};
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    mem,
    ops::RangeInclusive,
    path::Path,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

/// The time within which the root of a receipt reaches the file.
const RECEIPT_FLUSH_INTERVAL: Duration = Duration::from_millis(25);
/// The time within which any other record reaches the disk.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// Receipts form one group if they arrive within this multiple of the time resolution.
const RECEIPT_RESOLUTION_FACTOR: TimeMs = 10;
/// The limit on the records of invalid answers from one server.
const MAX_INVALID_ANSWER_COUNT: usize = 10;

/// Collects the observations of one generator.
pub struct Recorder {
    pub clock: Clock,
    header: Header,
    time_resolution_ms: TimeMs,
    lookup_count: usize,
    state: Mutex<State>,
    output: Mutex<Output>,
}

/// A receipted event.
pub(super) struct SavedEvent<'a> {
    pub sequence: u32,
    pub send_time_ms: TimeMs,
    pub entry: &'a Entry,
}

#[derive(Default)]
struct State {
    receipt_roots: Vec<Record>,
    records: Vec<Record>,
    counts: BTreeMap<(ServerIndex, u32), EventCounts>,
    /// By origin, log size and rounded receipt time.
    groups: BTreeMap<(ServerIndex, Position, TimeMs), OpenGroup>,
    seen_roots: HashSet<(RootSource, Position, [u8; 8])>,
    certified_sizes: BTreeSet<Position>,
    invalid_answer_counts: BTreeMap<ServerIndex, usize>,
    outcomes: OutcomeTable,
    /// A sample of the registrations, and one of the other entries.
    reservoirs: [Reservoir; 2],
    known_position: Position,
    latest_saved: Option<(TimeMs, Position)>,
    /// The position of each observed server that is reachable.
    served_positions: BTreeMap<ServerIndex, Position>,
}

#[derive(Default)]
struct Output {
    records: Vec<Record>,
    writer: Option<HistoryWriter>,
    failure: Option<anyhow::Error>,
}

/// A uniform sample of a stream of entries.
#[derive(Default)]
struct Reservoir {
    entries: Vec<Entry>,
    seen_count: usize,
}

/// A group whose schedule is still a count of events by send time.
#[derive(Default)]
struct OpenGroup {
    group: SavedGroup,
    send_counts: BTreeMap<TimeMs, u32>,
}

impl OpenGroup {
    fn into_record(mut self) -> Record {
        let mut previous_ms = self.group.receipt_time_ms;
        for (time_ms, count) in self.send_counts.into_iter().rev() {
            self.group.schedule.push(((previous_ms - time_ms) as u32, count));
            previous_ms = time_ms;
        }
        Record::Saved(self.group)
    }
}

impl Reservoir {
    fn offer_entry(&mut self, entry: &Entry, capacity: usize) {
        self.seen_count += 1;
        if self.entries.len() < capacity {
            self.entries.push(entry.clone());
        } else if let Some(slot) =
            self.entries.get_mut(rand::rng().random_range(0..self.seen_count))
        {
            *slot = entry.clone();
        }
    }
}

impl State {
    fn get_counts(&mut self, origin: ServerIndex, send_time_ms: TimeMs) -> &mut EventCounts {
        let second = (send_time_ms / 1000) as u32;
        self.counts.entry((origin, second)).or_insert(EventCounts {
            origin,
            second,
            ..EventCounts::default()
        })
    }

    fn add_root(&mut self, root: RootObservation) {
        let is_new = self.seen_roots.insert((root.source, root.log_size, root.root_prefix));
        // The checker ignores the feed of an excluded server, which may be the first one read.
        if is_new || root.source == RootSource::Feed {
            self.certified_sizes.insert(root.log_size);
            self.known_position = self.known_position.max(root.log_size);
            match root.source {
                RootSource::Receipt => self.receipt_roots.push(Record::Root(root)),
                _ => self.records.push(Record::Root(root)),
            }
        }
    }
}

impl Default for Recorder {
    fn default() -> Self {
        Self::new(Header::default(), 1, 0)
    }
}

impl Recorder {
    fn new(header: Header, time_resolution_ms: TimeMs, lookup_count: usize) -> Self {
        let (state, output) = Default::default();
        Self {
            clock: Clock::new(header.start_unix_ms),
            header,
            time_resolution_ms,
            lookup_count,
            state,
            output,
        }
    }

    /// Returns a recorder that also writes to `path`, if one is given.
    pub fn start(header: Header, detail: Detail, path: Option<&Path>) -> Result<Arc<Self>> {
        let recorder = Arc::new(Self::new(header, detail.time_resolution_ms, detail.lookup_count));
        recorder.output.lock().writer =
            path.map(|path| HistoryWriter::create(path, &recorder.header)).transpose()?;
        let weak_recorder = Arc::downgrade(&recorder);
        std::thread::Builder::new()
            .name("recorder".into())
            .spawn(|| flush_periodically(weak_recorder))?;
        Ok(recorder)
    }

    /// Returns the header of the history.
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    /// Appends `record` to the history.
    pub fn add_record(&self, record: Record) {
        let mut state = self.state.lock();
        match record {
            Record::Served { server, position, .. } => {
                _ = state.served_positions.insert(server, position)
            }
            Record::Unreachable { server, .. } => _ = state.served_positions.remove(&server),
            Record::Root(root) => return state.add_root(root),
            _ => {}
        }
        state.records.push(record);
    }

    /// Returns the latest send time of a saved event, with the event's position.
    pub fn get_latest_saved(&self) -> Option<(TimeMs, Position)> {
        self.state.lock().latest_saved
    }

    /// Makes the readers recompute the root at each of `log_sizes`.
    pub fn add_certified_sizes(&self, log_sizes: impl IntoIterator<Item = Position>) {
        self.state.lock().certified_sizes.extend(log_sizes);
    }

    /// Writes the remaining records and returns the history.
    pub fn finish(&self, summary: GeneratorSummary) -> Result<History> {
        self.flush_records(true);
        self.add_record(Record::End(summary));
        self.flush_records(true);
        let Output { records, failure, .. } = mem::take(&mut *self.output.lock());
        match failure {
            Some(error) => Err(error.context("cannot write the history")),
            None => Ok(History { header: self.header.clone(), records }),
        }
    }

    pub(super) fn add_root(
        &self,
        source: RootSource,
        server: ServerIndex,
        log_size: Position,
        root: &Digest,
    ) {
        self.state.lock().add_root(RootObservation::new(source, server, log_size, root));
    }

    pub(super) fn add_invalid_answer(&self, server: ServerIndex, detail: impl ToString) {
        let mut state = self.state.lock();
        let count = state.invalid_answer_counts.entry(server).or_default();
        if *count < MAX_INVALID_ANSWER_COUNT {
            *count += 1;
            state.records.push(Record::InvalidAnswer { server, detail: detail.to_string() });
        }
    }

    pub(super) fn add_offered(
        &self,
        origin: ServerIndex,
        send_times: impl Iterator<Item = TimeMs>,
    ) {
        let mut state = self.state.lock();
        send_times.for_each(|time_ms| state.get_counts(origin, time_ms).offered_count += 1);
    }

    pub(super) fn add_refused(&self, origin: ServerIndex, sequence: u32, send_time_ms: TimeMs) {
        let mut state = self.state.lock();
        state.get_counts(origin, send_time_ms).refused_count += 1;
        state.outcomes.insert_refusal(sequence);
    }

    pub(super) fn add_unknown(&self, origin: ServerIndex, send_time_ms: TimeMs) {
        self.state.lock().get_counts(origin, send_time_ms).unknown_count += 1;
    }

    /// Records `events`, whose receipts from `server` were verified against `checkpoint` just now.
    pub(super) fn add_saved(
        &self,
        origin: ServerIndex,
        server: ServerIndex,
        checkpoint: &Checkpoint,
        events: &[SavedEvent],
    ) {
        let time_ms = self.clock.get_time();
        let key = (
            origin,
            checkpoint.log_size,
            time_ms / (RECEIPT_RESOLUTION_FACTOR * self.time_resolution_ms),
        );
        let state = &mut *self.state.lock();
        state.add_root(RootObservation::new(
            RootSource::Receipt,
            server,
            checkpoint.log_size,
            &checkpoint.log_root,
        ));
        for &SavedEvent { sequence, send_time_ms, entry } in events {
            let EntryContent::Event { event, .. } = &entry.content else { continue };
            let counts = state.get_counts(origin, send_time_ms);
            counts.saved_bytes += event.as_bytes().len() as u64;
            counts.failover_count += u64::from(server != origin);
            let OpenGroup { group, send_counts } = state.groups.entry(key).or_default();
            group.origin = origin;
            group.position = group.position.max(entry.position);
            group.receipt_time_ms = group.receipt_time_ms.max(time_ms);
            *send_counts
                .entry(send_time_ms - send_time_ms % self.time_resolution_ms)
                .or_default() += 1;
            state.outcomes.insert_entry(sequence, entry);
            state.latest_saved = state.latest_saved.max(Some((send_time_ms, entry.position)));
            let is_registration = event.get_header().kind == EventKind::Registration;
            state.reservoirs[usize::from(is_registration)]
                .offer_entry(entry, self.lookup_count / 2);
        }
    }

    /// Returns the highest position that is known to be certified.
    pub(super) fn get_known_position(&self) -> Position {
        self.state.lock().known_position
    }

    pub(super) fn raise_known_position(&self, position: Position) {
        let known_position = &mut self.state.lock().known_position;
        *known_position = position.max(*known_position);
    }

    pub(super) fn list_certified_sizes(&self, range: RangeInclusive<Position>) -> Vec<Position> {
        self.state.lock().certified_sizes.range(range).copied().collect()
    }

    /// Returns the lowest receipted log size at which no reader has recomputed the same root.
    pub(super) fn find_unchecked_log_size(&self) -> Option<Position> {
        let seen_roots = &self.state.lock().seen_roots;
        let unchecked_roots = seen_roots.iter().filter(|(source, log_size, prefix)| {
            *source == RootSource::Receipt
                && !seen_roots.contains(&(RootSource::Feed, *log_size, *prefix))
        });
        unchecked_roots.map(|(_, log_size, _)| *log_size).min()
    }

    pub(super) fn has_reachable_server_below(&self, position: Position) -> bool {
        self.state.lock().served_positions.values().any(|served| *served < position)
    }

    /// Returns the next reachable observed server after `previous` that serves `position`.
    pub(super) fn find_server_with(
        &self,
        position: Position,
        previous: ServerIndex,
    ) -> Option<ServerIndex> {
        let served_positions = &self.state.lock().served_positions;
        let mut servers =
            served_positions.range(previous + 1..).chain(served_positions.range(..previous));
        servers.find(|(_, served)| **served >= position).map(|(server, _)| *server)
    }

    pub(super) fn is_reachable(&self, server: ServerIndex) -> bool {
        self.state.lock().served_positions.contains_key(&server)
    }

    pub(super) fn list_sampled_entries(&self) -> Vec<Entry> {
        self.state
            .lock()
            .reservoirs
            .iter()
            .flat_map(|reservoir| reservoir.entries.clone())
            .collect()
    }

    pub(super) fn compare_outcomes(&self, feed: &OutcomeTable) -> Differences {
        self.state.lock().outcomes.compare_with_feed(feed)
    }

    /// Writes the roots of new receipts, and all other records too if `is_complete`.
    fn flush_records(&self, is_complete: bool) {
        let output = &mut *self.output.lock();
        let mut state = self.state.lock();
        let mut records = mem::take(&mut state.receipt_roots);
        let (mut counts, mut groups) = Default::default();
        if is_complete {
            records.append(&mut state.records);
            (counts, groups) = (mem::take(&mut state.counts), mem::take(&mut state.groups));
        }
        drop(state);
        records.extend(counts.into_values().map(Record::Counts));
        records.extend(groups.into_values().map(OpenGroup::into_record));
        if let Some(writer) = &mut output.writer
            && !records.is_empty()
            && let Err(error) = writer
                .append(&records)
                .and_then(|()| if is_complete { writer.sync() } else { Ok(()) })
        {
            (output.writer, output.failure) = (None, Some(error));
        }
        output.records.append(&mut records);
    }
}

fn flush_periodically(recorder: Weak<Recorder>) {
    let mut flushed_at = Instant::now();
    while let Some(recorder) = recorder.upgrade() {
        let is_complete = flushed_at.elapsed() >= FLUSH_INTERVAL;
        if is_complete {
            flushed_at = Instant::now();
        }
        recorder.flush_records(is_complete);
        std::thread::sleep(RECEIPT_FLUSH_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recomputed_root_is_recorded_for_each_server() {
        let recorder = Recorder::default();
        for source in [RootSource::Checkpoint, RootSource::Feed] {
            for server in [3, 0] {
                recorder.add_root(source, ServerIndex(server), Position(1), &Digest::default());
            }
        }
        let records = recorder.finish(GeneratorSummary::default()).unwrap().records;
        let roots = records.iter().filter_map(|record| match record {
            Record::Root(root) => Some((root.source, root.server.0)),
            _ => None,
        });
        let expected = [(RootSource::Checkpoint, 3), (RootSource::Feed, 3), (RootSource::Feed, 0)];
        assert_eq!(roots.collect::<Vec<_>>(), expected);
    }
}
