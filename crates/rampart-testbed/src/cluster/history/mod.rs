//! What recorders observed during a run. Recorders only record; [`crate::cluster::checker`] judges.
//!
//! A history holds no record for a single event. Receipts are verified on the recording host,
//! and the history keeps the roots against which they verified, with latencies in groups.

mod file;

pub use file::{HistoryWriter, read_history};

use rampart_types::{ConfigurationNumber, Day, Digest, FederationId, Position, ServerIndex};
use serde::{Deserialize, Serialize};

/// Milliseconds from [`Header::start_unix_ms`]. Observation begins before the load, at a
/// negative time.
pub type TimeMs = i64;

/// One recorder's output.
#[derive(Clone, Debug, Default)]
pub struct History {
    pub header: Header,
    pub records: Vec<Record>,
}

/// The facts of a run. All recorders of a run agree on them, except for `observed_servers`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub federation_id: FederationId,
    pub server_count: usize,
    /// The last servers, each of which replaces another during the run.
    pub joiner_count: usize,
    pub day_min_duration_ms: u64,
    pub seed: u64,
    /// The wall-clock time at which the load starts.
    pub start_unix_ms: u64,
    /// The time during which events are scheduled.
    pub duration_ms: u64,
    /// The names of [`MetricsSample::counters`].
    pub counter_names: Vec<String>,
    pub observed_servers: Vec<ServerIndex>,
}

/// One observation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Counts(EventCounts),
    Saved(SavedGroup),
    Root(RootObservation),
    /// The server's checkpoint stream announced `position`.
    Served {
        server: ServerIndex,
        time_ms: TimeMs,
        position: Position,
    },
    /// The server's checkpoint stream failed, and showed no sign of life after `time_ms`.
    Unreachable {
        server: ServerIndex,
        time_ms: TimeMs,
    },
    Label(LabelSample),
    Metrics(MetricsSample),
    /// The server's limit on the staleness of a reply labelled `current`.
    FreshnessBound {
        server: ServerIndex,
        bound_ms: u64,
    },
    Fault {
        server: ServerIndex,
        time_ms: TimeMs,
        fault: Fault,
    },
    Days(DayTrace),
    /// An answer that is wrong by itself, such as a receipt that does not verify.
    InvalidAnswer {
        server: ServerIndex,
        detail: String,
    },
    Comparison(Comparison),
    /// The recorder finished. A history without this record was interrupted.
    End(GeneratorSummary),
    Reads(ReadSummary),
    /// Configuration `number` applies after `final_position`.
    Switch {
        number: ConfigurationNumber,
        final_position: Position,
    },
}

/// Increments of the counts for the events scheduled for `origin` in one second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventCounts {
    pub origin: ServerIndex,
    pub second: u32,
    pub offered_count: u64,
    /// Events that every attempted server refused.
    pub refused_count: u64,
    /// Events that a server may have accepted, and that got no receipt.
    pub unknown_count: u64,
    /// Saved events whose receipt came from another server than `origin`.
    pub failover_count: u64,
    /// The encoded size of the saved events.
    pub saved_bytes: u64,
}

/// Events of one origin whose verified receipts share a checkpoint and arrived together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedGroup {
    pub origin: ServerIndex,
    /// The highest position in the group.
    pub position: Position,
    /// When the last receipt was verified.
    pub receipt_time_ms: TimeMs,
    /// Pairs of a time difference and an event count. Each difference leads back from the time of
    /// the previous pair, at first `receipt_time_ms`, to a scheduled send time.
    pub schedule: Vec<(u32, u32)>,
}

impl SavedGroup {
    /// Iterates over scheduled send times, latest first, with their event counts.
    pub fn iter_send_times(&self) -> impl Iterator<Item = (TimeMs, u64)> + '_ {
        self.schedule.iter().scan(self.receipt_time_ms, |time_ms, &(difference_ms, count)| {
            *time_ms -= TimeMs::from(difference_ms);
            Some((*time_ms, u64::from(count)))
        })
    }
}

/// Where a root was seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RootSource {
    /// In the certificate of a verified receipt.
    Receipt,
    /// In a checkpoint that a server announced.
    Checkpoint,
    /// Recomputed from the entries of the feed.
    Feed,
}

/// The first sight of a root by one recorder from one kind of source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootObservation {
    pub source: RootSource,
    pub server: ServerIndex,
    pub log_size: Position,
    pub root_prefix: [u8; 8],
}

impl RootObservation {
    /// Returns the observation of `root`.
    pub fn new(source: RootSource, server: ServerIndex, log_size: Position, root: &Digest) -> Self {
        Self { source, server, log_size, root_prefix: std::array::from_fn(|index| root.0[index]) }
    }
}

/// The label of a reply. A server's samples come from consecutive requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelSample {
    pub server: ServerIndex,
    /// When the request was sent, so that the label was computed later.
    pub time_ms: TimeMs,
    pub position: Position,
    pub day: Day,
    pub is_current: bool,
}

/// A server's metrics. All values but `resident_kib` and `equivocator_count` are totals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetricsSample {
    pub server: ServerIndex,
    pub time_ms: TimeMs,
    pub cpu_time_ms: u64,
    /// The parts of `cpu_time_ms` for day proofs, and for shards and snapshots.
    pub prover_cpu_time_ms: u64,
    pub sealing_cpu_time_ms: u64,
    pub resident_kib: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub round: u64,
    pub vertex_count: u64,
    pub vertex_bytes: u64,
    pub equivocator_count: u64,
    /// The values of [`Header::counter_names`].
    pub counters: Vec<u64>,
}

/// A change that the testbed applied to a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// The server was killed, paused, cut off or otherwise kept from following the log.
    Started,
    /// Nothing keeps the server from following the log any more.
    Ended,
    /// The server's disk lost data.
    DiskChanged,
    /// The server has been replaced as planned, and is no longer observed.
    Left,
}

/// The days in a feed that one reader followed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayTrace {
    pub server: ServerIndex,
    /// The day of the checkpoint after which the reader started.
    pub initial_day: Day,
    /// Every `day_end` entry, and every entry whose day differs from its predecessor's.
    pub marks: Vec<DayMark>,
}

/// The day of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayMark {
    pub position: Position,
    pub day: Day,
    pub is_day_end: bool,
}

/// What a [`Comparison`] compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ComparisonKind {
    /// The outcome of each event of this recorder, against the entries of the feed.
    Feed,
    /// The roots of the receipts, against those of the feed. The result only shows that the feed
    /// was read; the roots are records of their own.
    Roots,
    /// Sampled receipts, against the server's answers for their IDs and accounts.
    Lookup,
}

/// The result of comparing what clients received with what `server` serves afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    pub kind: ComparisonKind,
    pub server: ServerIndex,
    /// The number of differences, or the reason that the comparison could not run.
    pub result: Result<Differences, String>,
}

/// The differences that a [`Comparison`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Differences {
    /// Receipted items that are absent.
    pub missing_count: u64,
    /// Receipted items with another position, day, ID or verdict.
    pub altered_count: u64,
    /// Events that appear more than once.
    pub duplicate_count: u64,
    /// Refused events that appear.
    pub refused_count: u64,
}

/// How well the generator kept its schedule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GeneratorSummary {
    /// The time by which requests left later than planned.
    pub lag_p99_us: u64,
    pub lag_max_us: u64,
    /// The time from a request until its refusal as `overloaded`, over the refused events.
    pub refusal_p50_us: u64,
    pub refusal_p99_us: u64,
    /// The CPU time of the generator's process.
    pub cpu_time_ms: u64,
}

/// One generator's reads from the public server. A read fails if it is refused or times out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSummary {
    pub point_read_count: u64,
    pub failed_point_read_count: u64,
    pub point_read_p50_us: u64,
    pub point_read_p99_us: u64,
    pub history_entry_count: u64,
    pub failed_page_count: u64,
    /// The entries that all subscribers received.
    pub streamed_entry_count: u64,
    pub failed_stream_count: u64,
    /// The longest time that a subscriber took to reach a position known to be certified.
    pub max_stream_lag_ms: u64,
}

impl Record {
    /// Returns a time at which the recorder was running.
    pub fn get_time(&self) -> Option<TimeMs> {
        match self {
            Self::Served { time_ms, .. } | Self::Label(LabelSample { time_ms, .. }) => {
                Some(*time_ms)
            }
            _ => None,
        }
    }
}
