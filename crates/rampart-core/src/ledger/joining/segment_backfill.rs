//! Fetches the segment before the first stored one, and attaches it to the log. Entries that are still
//! on this disk are verified instead. Those that no peer sends with their certificates are decoded (H4).

use super::table_backfill::TableBackfill;
use super::{RETRY_DELAY, Step, start_job};
use crate::ledger::effects::Effects;
use crate::ledger::history::{SealedStripe, StripeFetcher};
use crate::ledger::log::Log;
use crate::ledger::sealing::{HistoryStores, StoredTable};
use crate::ledger::sync::{CertificateCheck, ChunkJob, ReplyError, Sources};
use crate::ledger::{LedgerConfig, StoreError};
use crate::protocol::{DataRequest, LogChunk, PositionRange};
use crate::{Context, Timestamp};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{BodyPolicy, ConfigurationChain, Entry, Position, Seal, ServerIndex};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The request timeouts after which entries that no peer has sent are decoded from fragments.
const STALL_TIMEOUT_COUNT: u32 = 6;

/// Why a step has not advanced.
enum StepError {
    Store(StoreError),
    MissingTable(Seal),
    InvalidReply(ServerIndex, ReplyError),
    /// The sender may have erased the body, so it is not excluded.
    MissingBody(ServerIndex),
}

impl<T: Into<StoreError>> From<T> for StepError {
    fn from(error: T) -> Self {
        Self::Store(error.into())
    }
}

enum Stage {
    /// Verifies the stripes that this disk has.
    Reading,
    Downloading,
    Attached,
}

struct Segment {
    stored: StoredTable,
    /// The log up to the last verified entry.
    frontier: MerkleFrontier,
    stage: Stage,
    /// The first entries of the missing range, with every body that a peer has sent, if one still lacks its body.
    incomplete_entries: Vec<Entry>,
    /// The number of those entries that each peer has sent.
    sent_entry_counts: BTreeMap<ServerIndex, usize>,
}

pub(in crate::ledger) struct SegmentStep {
    segment: Option<Box<Segment>>,
    result: Result<(), StepError>,
}

impl Segment {
    fn open(stores: &HistoryStores, seal: Seal) -> Result<Self, StepError> {
        let stored =
            stores.shards.read_sealed_table(&seal)?.ok_or(StepError::MissingTable(seal))?;
        Ok(Self {
            frontier: stored.table.previous_frontier.clone(),
            stored,
            stage: Stage::Reading,
            incomplete_entries: Vec::new(),
            sent_entry_counts: BTreeMap::new(),
        })
    }

    fn get_missing_range(&self) -> PositionRange {
        PositionRange {
            first: Position(self.frontier.get_size() + 1),
            last: self.stored.seal.last_position,
        }
    }

    /// Returns the entries of a stripe if this disk has all of them, with the sealed root.
    fn read_stripe(
        &self,
        context: &Context,
        stores: &HistoryStores,
        index: usize,
    ) -> Result<Option<Vec<Entry>>, StoreError> {
        let (count, segment_start) = (
            context.federation.get_parameters().stripe_entry_count,
            self.stored.seal.first_position,
        );
        let first = segment_start + index as u64 * count;
        let entries = stores.log.read_old_entries(segment_start, first..=first + (count - 1))?;
        Ok(Some(entries).filter(|entries| {
            let mut frontier = MerkleFrontier::default();
            frontier.extend(&Entry::compute_leaf_hashes(entries));
            frontier.compute_root() == self.stored.table.rows[index].subtree_root
        }))
    }

    /// Verifies the next stripe on this disk, or attaches the complete segment.
    fn advance(&mut self, context: &Context, stores: &HistoryStores) -> Result<(), StepError> {
        let (count, seal) =
            (context.federation.get_parameters().stripe_entry_count, self.stored.seal);
        if self.get_missing_range().get_entry_count() > 0 {
            let index =
                ((self.get_missing_range().first.0 - seal.first_position.0) / count) as usize;
            match self.read_stripe(context, stores, index)? {
                Some(_) => self
                    .frontier
                    .push_subtree(count.ilog2(), self.stored.table.rows[index].subtree_root),
                None => self.stage = Stage::Downloading,
            }
            return Ok(());
        }
        if self.frontier != self.stored.table.compute_frontier(count) {
            let message = format!(
                "the certified entries of segment {} lack its sealed root",
                seal.segment_index
            );
            return Err(StoreError::Io(message).into());
        }
        if seal.first_position < stores.log.get_first_position() {
            stores.log.attach_segment(&seal)?;
        }
        self.stage = Stage::Attached;
        Ok(())
    }

    /// Stores the entries of the stripe with the next missing position, without a certificate.
    fn store_stripe(
        &mut self,
        stores: &HistoryStores,
        policy: &BodyPolicy,
        stripe: &SealedStripe,
    ) -> Result<(), StepError> {
        let mut entries = stripe.entries.clone();
        entries.retain(|entry| entry.position >= self.get_missing_range().first);
        let leaf_hashes = Entry::compute_leaf_hashes(&entries);
        let withheld_positions = admit_entries(policy, &mut entries);
        let segment_start = self.stored.seal.first_position;
        stores.log.write_old_entries(
            segment_start,
            (&entries, &leaf_hashes),
            &withheld_positions,
            None,
        )?;
        self.frontier.extend(&leaf_hashes);
        Ok(())
    }

    /// Stores a chunk with its certificate, so that this server can serve the segment in turn.
    /// A withheld body is accepted once `min_sender_count` peers have sent its stub (E2).
    fn store_chunk(
        &mut self,
        context: &Context,
        stores: &HistoryStores,
        policy: &BodyPolicy,
        (job, min_sender_count): (ChunkJob, usize),
    ) -> Result<(), StepError> {
        let (sender, seal) = (job.sender, self.stored.seal);
        let mut chunk =
            job.run(context).result.map_err(|error| StepError::InvalidReply(sender, error))?;
        let frontier = chunk
            .verify_after(&self.frontier)
            .map_err(|error| StepError::InvalidReply(sender, error))?;
        let first_position = self.get_missing_range().first;
        if self.incomplete_entries.first().is_some_and(|it| it.position != first_position) {
            (self.incomplete_entries, self.sent_entry_counts) = Default::default();
        }
        Entry::restore_bodies(&mut chunk.entries, &self.incomplete_entries);
        let withheld_positions = admit_entries(policy, &mut chunk.entries);
        if let Some(last_position) = withheld_positions.last() {
            let entry_count = self.sent_entry_counts.entry(sender).or_default();
            *entry_count = chunk.entries.len().max(*entry_count);
            let last_index = (last_position.0 - first_position.0) as usize;
            let sender_count =
                self.sent_entry_counts.values().filter(|it| **it > last_index).count();
            let known_count = chunk.entries.len().min(self.incomplete_entries.len());
            self.incomplete_entries.splice(..known_count, chunk.entries.iter().cloned());
            if sender_count < min_sender_count {
                return Err(StepError::MissingBody(sender));
            }
        }
        (self.incomplete_entries, self.sent_entry_counts) = Default::default();
        let state = Some(&chunk.state)
            .filter(|it| it.certificate.checkpoint.log_size <= seal.last_position);
        stores.log.write_old_entries(
            seal.first_position,
            (&chunk.entries, &chunk.leaf_hashes),
            &withheld_positions,
            state,
        )?;
        self.frontier = frontier;
        Ok(())
    }
}

/// Applies E1 to `entries`, and returns the positions of their withheld bodies.
fn admit_entries(policy: &BodyPolicy, entries: &mut [Entry]) -> Vec<Position> {
    policy.drop_bodies(entries);
    entries.iter().filter(|entry| policy.is_withheld(entry)).map(|entry| entry.position).collect()
}

pub(super) struct SegmentBackfill {
    bytes_per_second: u64,
    stall_timeout: Duration,
    /// `None` while a job has it.
    segment: Option<Box<Segment>>,
    has_job: bool,
    next_step_at: Timestamp,
    /// The first missing position, and since when it has been requested.
    awaited_position: Option<(Position, Timestamp)>,
    /// Whether the peers have lacked a segment. They have then pruned the earlier ones too.
    is_decoding: bool,
    /// The position whose stripe is being fetched.
    fetched_position: Option<Position>,
    /// No segment with a position up to this one is written.
    pub protected_position: Position,
}

impl SegmentBackfill {
    pub fn new(config: &LedgerConfig) -> Self {
        Self {
            bytes_per_second: config.history_bytes_per_second.max(1),
            stall_timeout: config.request_timeout * STALL_TIMEOUT_COUNT,
            segment: None,
            has_job: false,
            next_step_at: Timestamp::ZERO,
            awaited_position: None,
            is_decoding: false,
            fetched_position: None,
            protected_position: Position(0),
        }
    }

    pub fn is_active(&self) -> bool {
        self.has_job || self.segment.is_some()
    }

    /// Stops the work on the open segment. Its files stay until they are pruned.
    pub fn close_segment(&mut self) {
        (self.segment, self.awaited_position, self.is_decoding) = (None, None, false);
        self.fetched_position = None;
    }

    fn start_step(
        &mut self,
        (stores, log): (&HistoryStores, &Log),
        effects: &mut Effects,
        run: impl FnOnce(
            &mut Option<Box<Segment>>,
            &Context,
            &HistoryStores,
            &BodyPolicy,
        ) -> Result<(), StepError>
        + Send
        + 'static,
    ) {
        let Some(state) = log.control.get_state().cloned() else { return };
        let mut segment = self.segment.take();
        self.has_job = true;
        start_job(stores, effects, move |context, stores| {
            let result = run(&mut segment, context, stores, &state.get_body_policy());
            Step::Segment(SegmentStep { segment, result })
        });
    }

    fn delay_next_step(&mut self, byte_count: usize, now: Timestamp) {
        self.next_step_at =
            now + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
    }

    pub fn handle_chunk(
        &mut self,
        stores: &HistoryStores,
        log: &Log,
        (sender, range, chunk, chain): (
            ServerIndex,
            PositionRange,
            Box<LogChunk>,
            Arc<ConfigurationChain>,
        ),
        sources: &Sources,
        effects: &mut Effects,
    ) {
        if self.segment.as_ref().is_some_and(|it| it.get_missing_range() == range) {
            self.delay_next_step(chunk.entries.0.len(), effects.now);
            let job = ChunkJob {
                sender,
                range,
                chunk,
                chain,
                is_anchored: false,
                certificate_check: CertificateCheck::InJob,
            };
            let min_sender_count =
                log.get_committee().get_weak_quorum().min(sources.get_reachable().len());
            self.start_step((stores, log), effects, move |segment, context, stores, policy| {
                segment.as_mut().expect("a segment is open").store_chunk(
                    context,
                    stores,
                    policy,
                    (job, min_sender_count),
                )
            });
        }
    }

    /// Returns the error of the stores, if any.
    pub fn handle_step(
        &mut self,
        SegmentStep { segment, result }: SegmentStep,
        tables: &mut TableBackfill,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Option<String> {
        (self.segment, self.has_job) =
            (segment.filter(|it| !matches!(it.stage, Stage::Attached)), false);
        match result.err()? {
            StepError::InvalidReply(sender, error) => sources.exclude_peer(sender, &error, effects),
            StepError::MissingBody(sender) => sources.record_history_failure(sender),
            StepError::MissingTable(seal) => {
                tables.request_table(seal);
                self.next_step_at = effects.now + RETRY_DELAY;
            }
            StepError::Store(error) => {
                (self.segment, self.next_step_at) = (None, effects.now + RETRY_DELAY);
                return Some(error.to_string());
            }
        }
        None
    }

    pub fn poll(
        &mut self,
        (stores, log): (&HistoryStores, &Log),
        (fetcher, has_room): (&mut StripeFetcher, bool),
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let fetched_position = self.fetched_position.take();
        let seal = stores.log.find_seal(stores.log.get_first_position() - 1);
        let skipped_size = stores.log.get_missing_table_size().max(self.protected_position);
        let Some(seal) = seal.filter(|it| has_room && it.first_position > skipped_size) else {
            self.segment = None;
            return;
        };
        // A snapshot has been installed, or the segment has a new generation.
        self.segment.take_if(|it| it.stored.seal != seal);
        if self.has_job || !effects.check_deadline(self.next_step_at) {
            // A poll without the request would suspend the fetch, and a near peer's chunks that
            // lack a body can cause such polls more often than the others answer.
            self.fetched_position = fetched_position.inspect(|it| _ = fetcher.request_stripe(*it));
            return;
        }
        let downloaded_segment =
            self.segment.as_ref().filter(|it| matches!(it.stage, Stage::Downloading));
        let range = downloaded_segment.map(|it| it.get_missing_range());
        let Some(range) = range.filter(|it| it.get_entry_count() > 0) else {
            return self.start_step((stores, log), effects, move |segment, context, stores, _| {
                match segment {
                    Some(segment) => segment.advance(context, stores),
                    None => Segment::open(stores, seal).map(|it| *segment = Some(Box::new(it))),
                }
            });
        };
        self.awaited_position.take_if(|it| it.0 != range.first);
        let (_, requested_at) = *self.awaited_position.get_or_insert((range.first, effects.now));
        let is_stalled = effects.check_deadline(requested_at + self.stall_timeout);
        if is_stalled || !self.is_decoding {
            sources.request_data(DataRequest::OldEntries(range));
        }
        if is_stalled || self.is_decoding {
            let Some(stripe) = fetcher.request_stripe(range.first) else {
                return self.fetched_position = Some(range.first);
            };
            self.is_decoding = true;
            self.delay_next_step(stripe.bytes.len(), effects.now);
            self.start_step((stores, log), effects, move |segment, _, stores, policy| {
                segment.as_mut().expect("a segment is open").store_stripe(stores, policy, &stripe)
            });
        }
    }
}
