//! Fetches the segment before the first stored one, computes this member's shard of it, and attaches
//! it to the log. Entries that are still on this disk are verified instead. Then it adds to the shards of
//! the stored segments the fragments that the active assignment gives this member.

use super::table_backfill::TableBackfill;
use super::{RETRY_DELAY, Step, start_job};
use crate::ledger::effects::Effects;
use crate::ledger::log::Log;
use crate::ledger::sealing::{
    Goal, HistoryStores, ShardWriter, StoredTable, encode_canonical_entry,
};
use crate::ledger::sync::{CertificateCheck, ChunkJob, ReplyError, Sources};
use crate::ledger::{LedgerConfig, StoreError};
use crate::protocol::{DataRequest, LogChunk, PositionRange};
use crate::{Context, Timestamp};
use rampart_types::fragments::encode_stripe;
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{
    ConfigurationChain, ConfigurationNumber, Entry, MemberId, Position, Seal, ServerIndex,
    ServerSet,
};
use std::{sync::Arc, time::Duration};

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
    /// Computes the shard from the stripe with this index on.
    Encoding(ShardWriter, usize),
    Attached,
}

struct Segment {
    stored: StoredTable,
    /// The log up to the last verified entry.
    frontier: MerkleFrontier,
    stage: Stage,
    /// The peers whose replies for the missing range have lacked a body.
    stub_senders: ServerSet,
}

pub(super) struct SegmentStep {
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
            stub_senders: ServerSet::EMPTY,
        })
    }

    /// Opens a segment of the log, unless its shard has all assigned fragment indexes.
    fn open_for_encoding(
        stores: &HistoryStores,
        seal: Seal,
        goal: &Goal,
    ) -> Result<Option<Self>, StepError> {
        let (shards, indexes) = (&stores.shards, goal.get_fragment_indexes());
        let stored_indexes =
            shards.read_indexes(seal.segment_index, seal.generation)?.unwrap_or_default();
        if indexes.iter().all(|it| stored_indexes.binary_search(it).is_ok()) {
            return Ok(None);
        }
        let segment = Self::open(stores, seal)?;
        let shard = shards.extend_shard(seal.segment_index, seal.generation, indexes)?;
        Ok(Some(Self { stage: Stage::Encoding(shard, 0), ..segment }))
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

    /// Does the work of one stripe.
    fn advance(
        &mut self,
        context: &Context,
        stores: &HistoryStores,
        goal: &Goal,
    ) -> Result<(), StepError> {
        let (count, seal) =
            (context.federation.get_parameters().stripe_entry_count, self.stored.seal);
        let rows = &self.stored.table.rows;
        self.stage = match std::mem::replace(&mut self.stage, Stage::Downloading) {
            Stage::Encoding(shard, index) if index == rows.len() => {
                shard.commit_shard()?;
                attach_segment(stores, &seal)?
            }
            Stage::Encoding(mut shard, index) => {
                let entries = self.read_stripe(context, stores, index)?;
                let stripe = entries.and_then(|entries| encode_canonical_entries(&entries, goal));
                let fragments = stripe.map(|stripe| encode_stripe(&stripe, shard.get_indexes()));
                let Some((_, fragments)) = fragments.filter(|it| it.0 == rows[index].fragment_root)
                else {
                    tracing::warn!(
                        seal.segment_index,
                        "a segment lacks a body, and gives no shard"
                    );
                    self.stage = attach_segment(stores, &seal)?;
                    return Ok(());
                };
                shard.append_stripe(&fragments)?;
                Stage::Encoding(shard, index + 1)
            }
            _ if self.get_missing_range().get_entry_count() == 0 => {
                if self.frontier != self.stored.table.compute_frontier(count) {
                    let message = format!(
                        "the certified entries of segment {} lack its sealed root",
                        seal.segment_index
                    );
                    return Err(StoreError::Io(message).into());
                }
                let indexes = goal.get_fragment_indexes();
                match indexes.is_empty() || stores.shards.has_intact_shard(&self.stored, indexes)? {
                    true => attach_segment(stores, &seal)?,
                    false => Stage::Encoding(
                        stores.shards.extend_shard(seal.segment_index, seal.generation, indexes)?,
                        0,
                    ),
                }
            }
            _ => {
                let index =
                    ((self.get_missing_range().first.0 - seal.first_position.0) / count) as usize;
                if self.read_stripe(context, stores, index)?.is_some() {
                    self.frontier.push_subtree(count.ilog2(), rows[index].subtree_root);
                    Stage::Reading
                } else {
                    Stage::Downloading
                }
            }
        };
        Ok(())
    }

    /// Stores a chunk with its certificate, so that this server can serve the segment in turn.
    /// A withheld body is accepted once `min_sender_count` peers have sent the range with one (E2).
    fn store_chunk(
        &mut self,
        context: &Context,
        stores: &HistoryStores,
        goal: &Goal,
        (job, min_sender_count): (ChunkJob, usize),
    ) -> Result<(), StepError> {
        let (sender, seal) = (job.sender, self.stored.seal);
        let mut chunk =
            job.run(context).result.map_err(|error| StepError::InvalidReply(sender, error))?;
        let frontier = chunk
            .verify_after(&self.frontier)
            .map_err(|error| StepError::InvalidReply(sender, error))?;
        let policy = goal.control_state.get_body_policy();
        policy.drop_bodies(&mut chunk.entries);
        let withheld_entries = chunk.entries.iter().filter(|entry| policy.is_withheld(entry));
        let withheld_positions: Vec<_> = withheld_entries.map(|entry| entry.position).collect();
        self.stub_senders.insert(sender);
        if !withheld_positions.is_empty() && self.stub_senders.len() < min_sender_count {
            return Err(StepError::MissingBody(sender));
        }
        self.stub_senders = ServerSet::EMPTY;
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

/// Adds a segment to the log, unless the log has it.
fn attach_segment(stores: &HistoryStores, seal: &Seal) -> Result<Stage, StoreError> {
    if seal.first_position < stores.log.get_first_position() {
        stores.log.attach_segment(seal)?;
    }
    Ok(Stage::Attached)
}

fn encode_canonical_entries(entries: &[Entry], goal: &Goal) -> Option<Vec<u8>> {
    let (policy, mut bytes) = (goal.control_state.get_body_policy(), Vec::new());
    entries.iter().try_for_each(|it| encode_canonical_entry(it, &policy, &mut bytes)).ok()?;
    Some(bytes)
}

/// The check of the stored segments' shards against the assignment of one configuration, oldest first.
struct ShardCheck {
    number: ConfigurationNumber,
    /// The sealed size at the start of the check. Later seals attest to this assignment.
    required_size: Position,
    checked_size: Position,
    /// The seal of the segment that is being checked or encoded.
    current_seal: Option<Seal>,
}

pub(super) struct SegmentBackfill {
    shard_check: Option<ShardCheck>,
    member_id: Option<MemberId>,
    bytes_per_second: u64,
    /// `None` while a job has it.
    segment: Option<Box<Segment>>,
    has_job: bool,
    next_step_at: Timestamp,
}

impl SegmentBackfill {
    pub fn new(config: &LedgerConfig, member_id: Option<MemberId>) -> Self {
        let bytes_per_second = config.history_bytes_per_second.max(1);
        Self {
            shard_check: None,
            member_id,
            bytes_per_second,
            segment: None,
            has_job: false,
            next_step_at: Timestamp::ZERO,
        }
    }

    /// Returns whether the shards have been checked against the assignment of configuration `number`.
    pub fn has_checked_shards(&self, number: ConfigurationNumber) -> bool {
        self.shard_check
            .as_ref()
            .is_some_and(|it| it.number == number && it.checked_size >= it.required_size)
    }

    /// Returns the seal of the next stored segment whose shard must be checked.
    fn find_unchecked_seal(&mut self, stores: &HistoryStores, log: &Log) -> Option<Seal> {
        let state = log.control.get_state()?;
        let number = state.get_configuration().number;
        state.get_configuration().find_member(&self.member_id?)?;
        if self.shard_check.take_if(|it| it.number != number).is_some() {
            self.segment = None;
        }
        let check = self.shard_check.get_or_insert_with(|| ShardCheck {
            number,
            required_size: state.get_seals().get_sealed_size(),
            checked_size: Position(0),
            current_seal: None,
        });
        check.current_seal =
            stores.log.find_seal(stores.log.get_first_position().max(check.checked_size + 1));
        check.current_seal
    }

    fn start_step(
        &mut self,
        (stores, log): (&HistoryStores, &Log),
        effects: &mut Effects,
        run: impl FnOnce(
            &mut Option<Box<Segment>>,
            &Context,
            &HistoryStores,
            &Goal,
        ) -> Result<(), StepError>
        + Send
        + 'static,
    ) {
        let Some(control_state) = log.control.get_state().cloned() else { return };
        let (goal, mut segment) =
            (Goal { control_state, member_id: self.member_id }, self.segment.take());
        self.has_job = true;
        start_job(stores, effects, move |context, stores| {
            let result = run(&mut segment, context, stores, &goal);
            Step::Segment(SegmentStep { segment, result })
        });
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
            let byte_count = chunk.entries.0.len() as f64;
            self.next_step_at =
                effects.now + Duration::from_secs_f64(byte_count / self.bytes_per_second as f64);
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
            self.start_step((stores, log), effects, move |segment, context, stores, goal| {
                segment.as_mut().expect("a segment is open").store_chunk(
                    context,
                    stores,
                    goal,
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
        if let Some(check) = &mut self.shard_check
            && let Some(seal) = check.current_seal.take()
            && result.is_ok()
            && self.segment.is_none()
        {
            check.checked_size = seal.last_position;
        }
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
        stores: &HistoryStores,
        log: &Log,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        if self.has_job {
            return;
        }
        let older_seal = stores.log.find_seal(stores.log.get_first_position() - 1);
        let older_seal = older_seal.filter(|_| stores.log.has_room_for_segment());
        let seal = match older_seal {
            Some(seal) => {
                self.shard_check = None;
                Some(seal).filter(|it| it.first_position > stores.log.get_missing_table_size())
            }
            None => self.find_unchecked_seal(stores, log),
        };
        // A snapshot has been installed, or the segment has a new generation.
        self.segment.take_if(|it| Some(it.stored.seal) != seal);
        let Some(seal) = seal.filter(|_| effects.check_deadline(self.next_step_at)) else { return };
        match &self.segment {
            Some(it)
                if matches!(it.stage, Stage::Downloading)
                    && it.get_missing_range().get_entry_count() > 0 =>
            {
                sources.request_data(DataRequest::OldEntries(it.get_missing_range()))
            }
            _ => self.start_step((stores, log), effects, move |segment, context, stores, goal| {
                match segment {
                    Some(segment) => segment.advance(context, stores, goal),
                    None if older_seal.is_none() => Segment::open_for_encoding(stores, seal, goal)
                        .map(|it| *segment = it.map(Box::new)),
                    None => Segment::open(stores, seal).map(|it| *segment = Some(Box::new(it))),
                }
            }),
        }
    }
}
