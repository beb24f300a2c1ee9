//! The steps of sealing that run in jobs. Reads and writes alternate with encoding.

use super::canonical::MissingBody;
use super::encoder::{EncodedStripe, SegmentEncoder};
use super::omission::{is_withdrawal_counted, review_vote};
use super::seal_scanner::SealScanner;
use super::{HistoryStores, ShardWriter};
use crate::ledger::StoreError;
use crate::ledger::control::ControlState;
use crate::ledger::snapshot::{SnapshotBuilder, SnapshotList};
use bytes::Bytes;
use rampart_types::{
    ConfigurationNumber, Entry, EntryError, Federation, MemberId, Position, Seal, StripeRow,
};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};

/// The number of sealed segments whose snapshots are kept, so that a download can outlast a seal.
pub const KEPT_SNAPSHOT_COUNT: u64 = 16;
/// The limit on encoded segments that are not sealed. It bounds the snapshots while sealing stalls.
pub(in crate::ledger) const MAX_UNSEALED_COUNT: u64 = 16;
/// The entry bytes that one step reads.
pub(super) const MAX_STEP_BYTES: usize = 4 << 20;

/// Why a step has failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum SealingError {
    #[error("cannot access the shard store or a snapshot: {0}")]
    Objects(#[from] io::Error),
    #[error(transparent)]
    Log(#[from] StoreError),
    #[error("stored {0}")]
    Entry(#[from] EntryError),
    #[error(transparent)]
    Body(#[from] MissingBody),
    #[error("the stored entries of segment {0} do not have the certified root")]
    WrongRoot(u64),
    #[error(
        "the shard, table or snapshot of segment {0} is damaged or outdated, and is computed again"
    )]
    Damaged(u64),
    #[error(
        "the generation of segment {0} without its erased bodies is not computed yet: a table, a stripe or a body is missing"
    )]
    NoGeneration(u64),
    #[error(
        "an erasure order cannot be sealed, because the members have too few fragments of the stripe at position {0}"
    )]
    LostStripe(Position),
    #[error("no intact snapshot precedes the stored entries; one is being fetched")]
    NoSnapshot,
    #[error("the certified seal of segment {0} differs from the one that this server has computed")]
    Mismatch(u64),
}

/// Fails unless the unequal seals `own` and `certified` differ only in their tables. An omitted body (E6)
/// has that effect, and shard repair then stores the certified table and its fragments.
pub(super) fn check_table_difference(own: &Seal, certified: &Seal) -> Result<(), SealingError> {
    if (Seal { table_digest: certified.table_digest, ..*own }) != *certified {
        return Err(SealingError::Mismatch(own.segment_index));
    }
    tracing::warn!(
        segment_index = own.segment_index,
        "a quorum has sealed another stripe table; replacing this server's"
    );
    Ok(())
}

/// The certified state that a step works toward.
#[derive(Clone)]
pub(in crate::ledger) struct Goal {
    pub control_state: Arc<ControlState>,
    /// `None` for a server that has no keys.
    pub member_id: Option<MemberId>,
}

impl Goal {
    /// Returns this server's assigned fragment indexes, which are none unless it is a member.
    pub fn get_fragment_indexes(&self) -> &[u16] {
        let configuration = self.control_state.get_configuration();
        let index = self.member_id.and_then(|id| configuration.find_member(&id));
        index.map_or(&[], |index| configuration.assignment.get_fragment_indexes(index))
    }

    fn get_sealed_count(&self) -> u64 {
        self.control_state.get_seals().get_sealed_segment_count()
    }

    /// Returns whether `encoder` must wait for further seals.
    fn is_backlog_full(&self, encoder: &SegmentEncoder) -> bool {
        encoder.snapshot.get_segment_index() >= self.get_sealed_count() + MAX_UNSEALED_COUNT
    }
}

/// The progress in the current segment, which a failed write discards.
struct Progress {
    encoder: SegmentEncoder,
    /// `None` before the segment's first read, and for a server without fragments.
    shard: Option<ShardWriter>,
    has_started_segment: bool,
    /// Whether a missing body or a corrupt entry has stopped the last encoding.
    is_blocked: bool,
    input: Option<Bytes>,
    output: Option<EncodedStripe>,
}

impl Progress {
    /// Returns whether an enacted order has outdated what this segment's encoding has started.
    fn is_outdated(&self, goal: &Goal) -> bool {
        let state = &goal.control_state;
        !self.encoder.is_draft
            && state.get_orders().count_enacted_targets() > 0
            && state.get_body_policy().find_generation(self.encoder.get_started_positions())
                > Position(0)
    }
}

/// Moves into each job and back, so at most one step runs at a time.
pub(super) struct SealingWorker {
    federation: Arc<Federation>,
    stores: HistoryStores,
    progress: Option<Progress>,
    /// Runs ahead of `progress` during a backlog.
    scanner: Option<SealScanner>,
    /// Whether the next transfer continues from a later snapshot, if one is stored.
    pub is_skip_requested: bool,
    /// The next restoration uses no snapshot from this segment on.
    damaged_index: Option<u64>,
    /// The segment that is being encoded again. The stored ones after it stay as they are if they
    /// take votes, because this member may have attested to them.
    repeated_index: Option<u64>,
    /// Whether the stores have failed the check that is due. Reads then go first, because old reads
    /// and repairs need the later seals.
    pub has_failed_check: bool,
    /// The seals of the checked segments, ascending, each with the configuration of its check.
    pub attested_seals: Vec<(ConfigurationNumber, Seal)>,
    /// The stubs of the last input that is not encoded yet.
    pub blocking_stubs: Vec<Entry>,
    /// The complete entries that peers have sent for such stubs. No file gets them (E6).
    pub fetched_entries: BTreeMap<Position, Entry>,
    /// The positions of such stubs that are encoded without their bodies.
    pub omitted_positions: BTreeSet<Position>,
    /// Whether the next transfer looks for erased bodies in the first unsealed segment.
    pub is_review_requested: bool,
    /// Grows with each stored table, and with each change of the recorded seals.
    pub revision: u64,
}

impl SealingWorker {
    pub fn new(federation: Arc<Federation>, stores: HistoryStores) -> Self {
        Self {
            federation,
            stores,
            progress: None,
            scanner: None,
            is_skip_requested: false,
            damaged_index: None,
            repeated_index: None,
            has_failed_check: false,
            attested_seals: Vec::new(),
            blocking_stubs: Vec::new(),
            fetched_entries: BTreeMap::new(),
            omitted_positions: BTreeSet::new(),
            is_review_requested: false,
            revision: 0,
        }
    }

    /// Returns the position up to which entries are encoded.
    pub fn get_encoded_size(&self) -> Option<Position> {
        self.progress.as_ref().map(|it| it.encoder.get_log_size())
    }

    /// Returns whether the log starts after a segment whose seal is not recorded.
    pub fn lacks_base_seal(&self) -> bool {
        let base_size = self.stores.log.get_first_position() - 1;
        base_size > Position(0) && self.stores.log.find_seal(base_size).is_none()
    }

    pub fn has_input(&self) -> bool {
        self.progress.as_ref().is_some_and(|it| it.input.is_some())
    }

    /// Returns whether [`Self::transfer_data`] has work.
    pub fn is_transfer_due(&self, goal: &Goal) -> bool {
        let Some(progress) = self.progress.as_ref().filter(|it| self.is_continued(it)) else {
            let (log, parameters) = (&self.stores.log, self.federation.get_parameters());
            return log.get_log_size()
                >= log.get_first_position().max(Position(parameters.stripe_entry_count));
        };
        let snapshot = &progress.encoder.snapshot;
        progress.output.is_some()
            || progress.is_outdated(goal)
            || !snapshot.new_chunks.is_empty()
            || !snapshot.new_seals.is_empty()
            || self.is_check_due(progress, goal)
            || self.is_read_due(progress, goal)
            || self.is_scan_due(progress, goal)
            || self.is_review_requested
            || is_withdrawal_counted(&self.attested_seals, goal)
    }

    /// Returns whether the next entry is stored. An installed snapshot can have skipped it.
    fn is_continued(&self, progress: &Progress) -> bool {
        progress.encoder.get_log_size() + 1 >= self.stores.log.get_first_position()
    }

    /// Returns the first segment that takes votes and that is not checked under the active configuration.
    fn find_unchecked_index(&self, goal: &Goal) -> Option<u64> {
        let (state, sealed_count) = (&goal.control_state, goal.get_sealed_count());
        (sealed_count..sealed_count + state.count_open_segments()).find(|index| {
            let key = (state.get_configuration().number, *index);
            self.attested_seals.iter().all(|(number, seal)| (*number, seal.segment_index) != key)
        })
    }

    /// The log starts only after a sealed segment, whose seal may follow the stored entries.
    fn is_check_due(&self, progress: &Progress, goal: &Goal) -> bool {
        self.find_unchecked_index(goal)
            .is_some_and(|it| it < progress.encoder.snapshot.get_segment_index())
            && !goal.get_fragment_indexes().is_empty()
            && goal.control_state.get_seals().get_sealed_size() + 1
                >= self.stores.log.get_first_position()
    }

    /// An incomplete stripe is read only for the seals in it.
    fn is_read_due(&self, Progress { encoder, .. }: &Progress, goal: &Goal) -> bool {
        let lacks_seal = encoder.snapshot.get_control_state().get_seals().get_seal_count()
            < goal.control_state.get_seals().get_seal_count();
        let required_size =
            if lacks_seal { encoder.get_log_size() + 1 } else { encoder.get_stripe_end() };
        !goal.is_backlog_full(encoder) && self.stores.log.get_log_size() >= required_size
    }

    /// The encoder has then stored all segments that `goal` has sealed, as a recorded seal requires.
    fn is_scan_due(&self, Progress { encoder, .. }: &Progress, goal: &Goal) -> bool {
        let start = SealScanner::new(encoder);
        let scanner = self.scanner.as_ref().filter(|it| it.get_position() > start.get_position());
        let scanner = scanner.unwrap_or(&start);
        goal.is_backlog_full(encoder)
            && scanner.get_seal_count() < goal.control_state.get_seals().get_seal_count()
            && scanner.get_position() < self.stores.log.get_log_size()
    }

    fn scan_seals(&mut self, start: SealScanner, goal: &Goal) -> Result<(), SealingError> {
        self.scanner.take_if(|it| it.get_position() <= start.get_position());
        let seals = self.scanner.get_or_insert(start).read_seals(
            (&self.federation.id, &self.stores),
            goal.control_state.get_seals().get_seal_count(),
        )?;
        // The scanner must not skip a seal that is not recorded.
        self.record_seals(seals).inspect_err(|_| self.scanner = None)
    }

    fn record_seals(&mut self, seals: Vec<Seal>) -> Result<(), SealingError> {
        for seal in seals {
            self.compare_seal(&seal)?;
            self.stores.log.record_seals(&[seal]);
            self.revision += 1;
        }
        Ok(())
    }

    /// Encodes the input of the last transfer. It takes no lock, so an idle thread can run it.
    pub fn encode_input(&mut self) -> Result<(), SealingError> {
        let progress = self.progress.as_mut().expect("a transfer has read the input");
        let (bytes, encoder) = (progress.input.take().unwrap_or_default(), &mut progress.encoder);
        let mut entries =
            Entry::decode_all_with_stubs(&self.federation.id, encoder.get_log_size() + 1, bytes)?;
        for entry in entries.iter_mut().filter(|entry| entry.is_stub()) {
            self.fetched_entries.get(&entry.position).inspect(|it| entry.clone_from(it));
        }
        let indexes = progress.shard.as_ref().map_or(&[][..], ShardWriter::get_indexes);
        let result = encoder.add_entries((&entries, &self.omitted_positions), indexes);
        let log_size = encoder.get_log_size();
        self.fetched_entries.retain(|position, _| *position > log_size);
        self.omitted_positions.retain(|position| *position > log_size);
        entries.retain(|entry| entry.position > log_size && entry.is_stub());
        self.blocking_stubs = entries;
        progress.is_blocked = result.is_err();
        progress.output = result?;
        Ok(())
    }

    /// Stores the last output, checks an unsealed segment, and reads the next input.
    pub fn transfer_data(&mut self, goal: &Goal) -> Result<(), SealingError> {
        self.review_attested_seal(goal)?;
        let mut progress = match self.progress.take().filter(|it| self.is_continued(it)) {
            Some(progress) if !self.can_skip_segment(&progress, goal)? => progress,
            _ => self.restore_progress()?,
        };
        self.stores.log.record_encoded_size(progress.encoder.get_log_size());
        self.store_output(&mut progress, goal)?;
        self.record_seals(std::mem::take(&mut progress.encoder.snapshot.new_seals))?;
        if self
            .repeated_index
            .take_if(|it| *it < progress.encoder.snapshot.get_segment_index())
            .is_some()
            && goal.control_state.count_open_segments() > 1
        {
            // The next transfer continues from the newest snapshot.
            return Ok(());
        }
        if progress.is_outdated(goal) {
            // This discards the fragments of the erased body.
            (progress.encoder.is_draft, progress.has_started_segment, progress.shard) =
                (true, true, None);
        }
        let (is_check_due, is_read_due) =
            (self.is_check_due(&progress, goal), self.is_read_due(&progress, goal));
        let is_scan_due = self.is_scan_due(&progress, goal);
        self.has_failed_check &= is_check_due;
        if is_check_due && !(self.has_failed_check && (is_read_due || is_scan_due)) {
            let result = self.check_segment(goal);
            self.has_failed_check = matches!(result, Err(SealingError::Objects(_)));
            if self.has_failed_check {
                self.progress = Some(progress);
                return result;
            }
            result?;
        }
        if !is_read_due {
            let start = SealScanner::new(&self.progress.insert(progress).encoder);
            return if is_scan_due { self.scan_seals(start, goal) } else { Ok(()) };
        }
        let (index, indexes) =
            (progress.encoder.snapshot.get_segment_index(), goal.get_fragment_indexes());
        // Shard repair is the only writer of a sealed segment's shard.
        if !std::mem::replace(&mut progress.has_started_segment, true)
            && !indexes.is_empty()
            && index >= self.stores.log.count_sealed_segments()
        {
            // After an error, the segment's check or its repair reports the missing shard.
            progress.shard = self.stores.shards.extend_shard(index, Position(0), indexes).ok();
        }
        let Progress { encoder, input, is_blocked, .. } = self.progress.insert(progress);
        let positions = encoder.get_log_size() + 1..=encoder.get_stripe_end();
        let result = self.stores.log.read_encoded_entries(positions, MAX_STEP_BYTES);
        *is_blocked |= matches!(result, Err(StoreError::Corrupt(_)));
        *input = Some(result?.0);
        Ok(())
    }

    /// Withdraws a disputed vote if an erased body may be the reason, and then encodes its segment again.
    fn review_attested_seal(&mut self, goal: &Goal) -> Result<(), SealingError> {
        let is_requested = std::mem::take(&mut self.is_review_requested);
        // After a seal, no check may be due that removes it.
        self.attested_seals
            .retain(|it| !is_requested || it.1.segment_index >= goal.get_sealed_count());
        let seals = (&mut self.attested_seals, is_requested);
        if let Some(index) = review_vote(seals, (&self.federation.id, &self.stores), goal)? {
            (self.progress, self.damaged_index) = (None, Some(index));
            self.omitted_positions.clear();
        }
        Ok(())
    }

    /// Returns whether the encoding is blocked or too slow, and a sealed snapshot covers its segment.
    fn can_skip_segment(&mut self, progress: &Progress, goal: &Goal) -> Result<bool, StoreError> {
        if std::mem::take(&mut self.is_skip_requested) || progress.is_blocked {
            let indexes = self.stores.snapshots.list_snapshots()?;
            let indexes = indexes.range(progress.encoder.snapshot.get_segment_index()..);
            for index in indexes.rev().filter(|it| **it < goal.get_sealed_count()) {
                if self.stores.read_base_snapshot(*index)?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Continues from the newest intact snapshot of this log, or else from genesis.
    fn restore_progress(&mut self) -> Result<Progress, SealingError> {
        let (snapshots, mut snapshot) = (&self.stores.snapshots, None);
        for index in
            snapshots.list_snapshots()?.range(..self.damaged_index.unwrap_or(u64::MAX)).rev()
        {
            if let Some(stored) = self.stores.read_base_snapshot(*index)?
                && let Some(seals) = snapshots.read_rows(&stored, SnapshotList::Seals)?
            {
                self.stores.log.record_seals(&seals);
                snapshot = Some(stored);
                break;
            }
        }
        (self.repeated_index, self.revision) = (self.damaged_index.take(), self.revision + 1);
        if snapshot.is_none() && self.stores.log.get_first_position() > Position(1) {
            return Err(SealingError::NoSnapshot);
        }
        let builder = SnapshotBuilder::new(&self.federation, snapshot);
        let encoder = SegmentEncoder::new(self.federation.get_parameters(), builder);
        Ok(Progress {
            encoder,
            shard: None,
            has_started_segment: false,
            is_blocked: false,
            input: None,
            output: None,
        })
    }

    /// Writes the manifest last, so a restart repeats a segment until all of it is durable.
    fn store_output(&mut self, progress: &mut Progress, goal: &Goal) -> Result<(), SealingError> {
        let HistoryStores { snapshots, shards, .. } = &self.stores;
        for (digest, bytes) in progress.encoder.snapshot.new_chunks.drain(..) {
            snapshots.write_chunk(&digest, &bytes)?;
        }
        let Some(EncodedStripe { fragments, segment }) = progress.output.take() else {
            return Ok(());
        };
        progress
            .shard
            .as_mut()
            .zip(fragments)
            .map(|(shard, it)| shard.append_stripe(&it))
            .transpose()?;
        let Some((table, manifest)) = segment else { return Ok(()) };
        if !self.stores.is_log_prefix(&manifest.frontier)? {
            return Err(SealingError::WrongRoot(manifest.segment_index));
        }
        progress.shard.take().map(ShardWriter::commit_shard).transpose()?;
        progress.has_started_segment = false;
        shards.write_table(&table)?;
        snapshots.write_manifest(&manifest)?;
        self.revision += 1;
        let sealed_count = goal.get_sealed_count().min(manifest.segment_index + 1);
        Ok(snapshots.remove_snapshots(sealed_count.saturating_sub(KEPT_SNAPSHOT_COUNT))?)
    }

    /// Removes the shard if this server has computed another seal for the same entries.
    fn compare_seal(&self, seal: &Seal) -> Result<(), SealingError> {
        match self.stores.shards.read_table(seal.segment_index, seal.generation)? {
            Some(own)
                if own.seal != *seal
                    && own.table.rows.iter().all(StripeRow::is_encoded)
                    && self.stores.is_table_of_log(&own)? =>
            {
                check_table_difference(&own.seal, seal)?;
                Ok(self.stores.shards.remove_shard(seal.segment_index, seal.generation)?)
            }
            _ => Ok(()),
        }
    }

    /// Attests to the next unsealed segment once its stored data has been read back.
    fn check_segment(&mut self, goal: &Goal) -> Result<(), SealingError> {
        let Some(index) = self.find_unchecked_index(goal) else { return Ok(()) };
        let number = goal.control_state.get_configuration().number;
        self.attested_seals
            .retain(|it| it.0 == number && it.1.segment_index >= goal.get_sealed_count());
        let Some(seal) = self.verify_segment(index, goal)? else {
            // The segment is encoded again only once its shard can be started.
            self.stores.shards.extend_shard(index, Position(0), goal.get_fragment_indexes())?;
            self.damaged_index = Some(index);
            return Err(SealingError::Damaged(index));
        };
        self.attested_seals.push((number, seal));
        self.attested_seals.sort_unstable();
        Ok(())
    }

    /// An outdated generation needs no shard, because no record counts for it.
    fn verify_segment(&self, index: u64, goal: &Goal) -> Result<Option<Seal>, SealingError> {
        let (shards, seals) = (&self.stores.shards, goal.control_state.get_seals());
        if let Some(stored) = shards.read_table(index, Position(0))?
            && self.stores.is_table_of_log(&stored)?
            && self.stores.has_intact_snapshot(&stored.seal)?
            && (seals
                .find_generation(stored.seal.first_position..=stored.seal.last_position)
                .is_some()
                || shards.has_intact_shard(&stored, goal.get_fragment_indexes())?)
        {
            return Ok(Some(stored.seal));
        }
        Ok(None)
    }
}
