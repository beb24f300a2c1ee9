//! Builds the object of a segment from this server's log, and compares stored objects with that log.

use super::{SegmentName, SegmentReader, SegmentWriter};
use crate::ServerHandle;
use crate::stores::transfer::ObjectReader;
use rampart_core::ledger::{ObjectStore, ServedLog, StoreError};
use rampart_storage::LogReader;
use rampart_types::api::{EntryPage, MAX_STRIPE_PAGE_BYTES};
use rampart_types::{
    BodyPolicy, Checkpoint, CommitCertificate, Digest, Entry, ErasureTarget, EventId, Position,
    encode,
};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Write};
use std::{ops::RangeInclusive, sync::Arc};

/// The pages of one stripe, each with its entries.
type Stripe = Vec<(EntryPage, Vec<Entry>)>;

/// Why a stored object does not count.
#[derive(Debug, thiserror::Error)]
pub(super) enum ObjectError {
    /// It is missing or damaged, or a resume has voided it. It may be replaced once its
    /// void entries have a copy.
    #[error("{0}")]
    Defective(String),
    /// It may be the only copy of saved entries, so it must stay.
    #[error(
        "it has a certificate for position {0} that this server's log lacks, and no resume has \
         voided; the log was rolled back or has forked, see docs/resume.md"
    )]
    Conflict(Position),
    /// Nothing is known about it.
    #[error(transparent)]
    Unavailable(io::Error),
}

/// The server's log, as the source of an export.
pub(super) struct LogSource {
    handle: ServerHandle,
    runtime: tokio::runtime::Handle,
}

/// The bodies that an export must lack, or may lack, at one time.
pub(super) struct BodyRules {
    /// The certified policy, and the one that the log's reads apply. Either can be ahead, and only
    /// the second has the orders that a resume has voided.
    policies: [BodyPolicy; 2],
    erased_targets: BTreeSet<ErasureTarget>,
    missing_positions: BTreeSet<Position>,
}

/// The object that the export must have for one segment.
pub(super) struct SegmentPlan {
    pub name: SegmentName,
    withheld_targets: BTreeSet<ErasureTarget>,
    missing_positions: Vec<Position>,
}

/// What a stored object of this server's log holds.
pub(super) struct ObjectSummary {
    pub byte_count: u64,
    /// Whether its stubs are those of the plan.
    pub has_planned_bodies: bool,
}

/// Reads the stripes of a stored object, and returns only those that are in this server's log.
struct StripeReader<'a> {
    source: &'a LogSource,
    reader: SegmentReader<ObjectReader>,
    /// The last certificate that was checked.
    certificate: Option<CommitCertificate>,
}

impl From<io::Error> for ObjectError {
    fn from(error: io::Error) -> Self {
        use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
        match error.kind() {
            NotFound | InvalidData | InvalidInput | UnexpectedEof => build_defect(error),
            _ => Self::Unavailable(error),
        }
    }
}

/// A failure of the log says nothing about the object.
impl From<StoreError> for ObjectError {
    fn from(error: StoreError) -> Self {
        Self::Unavailable(io::Error::other(error))
    }
}

fn build_defect(message: impl ToString) -> ObjectError {
    ObjectError::Defective(message.to_string())
}

fn iter_entries(stripe: &Stripe) -> impl Iterator<Item = &Entry> {
    stripe.iter().flat_map(|(_, entries)| entries)
}

impl BodyRules {
    /// No source has had the bodies at `unobtained_positions`.
    pub fn read(handle: &ServerHandle, unobtained_positions: &BTreeSet<Position>) -> Self {
        let log = handle.get_log_reader();
        // After `erase --undo`, the log omits a body until it has loaded the new `erased.json`.
        let build_target = |(id, position)| ErasureTarget { position, id };
        let missing_positions = log.iter_missing_bodies(log.get_first_position());
        Self {
            policies: [handle.get_body_policy(), log.get_body_policy()],
            erased_targets: log.list_erased_events().into_iter().map(build_target).collect(),
            missing_positions: missing_positions.chain(unobtained_positions.clone()).collect(),
        }
    }

    /// Returns the withheld events of the whole log, and those of voided erasures.
    pub fn list_all_targets(&self) -> Vec<ErasureTarget> {
        let positions = Position(0)..=Position(u64::MAX);
        let ordered_targets =
            self.policies.iter().flat_map(move |it| it.list_withheld_targets(positions.clone()));
        BTreeSet::from_iter(ordered_targets.chain(self.erased_targets.iter().copied()))
            .into_iter()
            .collect()
    }

    pub fn plan_segment(&self, positions: RangeInclusive<Position>) -> SegmentPlan {
        let ordered_targets =
            self.policies.iter().flat_map(|it| it.list_withheld_targets(positions.clone()));
        let build_bound = |position, byte| ErasureTarget { position, id: EventId([byte; 32]) };
        let bounds = build_bound(*positions.start(), 0)..=build_bound(*positions.end(), u8::MAX);
        let erased_targets = self.erased_targets.range(bounds).copied();
        let withheld_targets: BTreeSet<_> = ordered_targets.chain(erased_targets).collect();
        let mut missing_positions =
            Vec::from_iter(self.missing_positions.range(positions.clone()).copied());
        missing_positions
            .retain(|position| withheld_targets.iter().all(|it| it.position != *position));
        let (first_position, last_position) = positions.into_inner();
        let revision = compute_revision(&withheld_targets, &missing_positions);
        let name = SegmentName { first_position, last_position, revision };
        SegmentPlan { name, withheld_targets, missing_positions }
    }
}

impl SegmentPlan {
    pub fn has_withheld_targets(&self) -> bool {
        !self.withheld_targets.is_empty()
    }

    fn is_target(&self, entry: &Entry) -> bool {
        self.has_withheld_targets()
            && ErasureTarget::from_entry(entry)
                .is_some_and(|it| self.withheld_targets.contains(&it))
    }

    fn has_withheld_body(&self, entry: &Entry) -> bool {
        self.is_target(entry) && entry.get_event().is_some_and(|it| !it.get_body().is_empty())
    }

    /// Returns whether `entry` is a stub that no rule requires.
    fn lacks_body(&self, entry: &Entry, policy: &BodyPolicy) -> bool {
        entry.is_stub() && !policy.drops_body(entry) && !self.is_target(entry)
    }

    /// Returns whether `entry` is a stub that the name does not account for.
    fn is_unplanned_stub(&self, entry: &Entry, policy: &BodyPolicy) -> bool {
        self.lacks_body(entry, policy)
            && self.missing_positions.binary_search(&entry.position).is_err()
    }
}

impl LogSource {
    /// Must be called within the server's runtime.
    pub fn new(handle: &ServerHandle) -> Self {
        Self { handle: handle.clone(), runtime: tokio::runtime::Handle::current() }
    }

    /// Returns the positions of each stripe of `name`.
    fn iter_stripes(&self, name: &SegmentName) -> impl Iterator<Item = RangeInclusive<Position>> {
        let entry_count = self.handle.get_federation().get_parameters().stripe_entry_count;
        let first_positions = name.first_position.0..=name.last_position.0;
        first_positions
            .step_by(entry_count as usize)
            .map(move |first| Position(first)..=Position(first.saturating_add(entry_count - 1)))
    }

    fn open_object(
        &self,
        store: &Arc<dyn ObjectStore>,
        name: &SegmentName,
    ) -> io::Result<StripeReader<'_>> {
        Ok(StripeReader { source: self, reader: name.open_object(store)?, certificate: None })
    }

    /// Reads the object `name`, and fails unless it has exactly its positions of this server's log.
    pub fn check_object(
        &self,
        store: &Arc<dyn ObjectStore>,
        name: &SegmentName,
        plan: &SegmentPlan,
    ) -> Result<ObjectSummary, ObjectError> {
        let (mut reader, policy) = (self.open_object(store, name)?, self.handle.get_body_policy());
        let mut summary = ObjectSummary { byte_count: 0, has_planned_bodies: true };
        let mut last_position = None;
        for positions in self.iter_stripes(name) {
            let stripe = reader.read_stripe(&positions)?;
            let is_unplanned =
                |it| plan.has_withheld_body(it) || plan.is_unplanned_stub(it, &policy);
            summary.has_planned_bodies &= !iter_entries(&stripe).any(is_unplanned);
            summary.byte_count +=
                stripe.iter().map(|(page, _)| page.encoded_entries.len() as u64).sum::<u64>();
            last_position = Some(*positions.end());
        }
        if last_position != Some(name.last_position) || reader.reader.read_page()?.is_some() {
            return Err(build_defect("it does not end at the position in its name"));
        }
        Ok(summary)
    }

    /// Writes the object of `plan` to `sink`, and returns that with the positions of the stubs that
    /// `plan` does not account for. Pruned stripes come from `old_object` as far as that is intact, so
    /// that the removal of a body does not depend on peers.
    pub fn build_object<W: Write>(
        &self,
        plan: &SegmentPlan,
        old_object: Option<(&Arc<dyn ObjectStore>, &SegmentName)>,
        sink: W,
    ) -> io::Result<(W, Vec<Position>)> {
        let (log, policy) = (self.handle.get_log_reader(), self.handle.get_body_policy());
        let mut old_reader = old_object
            .filter(|_| plan.name.first_position < log.get_first_position())
            .and_then(|(store, name)| self.open_object(store, name).ok());
        let (mut writer, mut stub_positions) = (SegmentWriter::new(sink)?, Vec::new());
        for positions in self.iter_stripes(&plan.name) {
            let old_stripe = old_reader.as_mut().and_then(|it| it.read_stripe(&positions).ok());
            old_reader = old_reader.filter(|_| old_stripe.is_some());
            let has_bodies = |it: &Stripe| !iter_entries(it).any(|it| plan.lacks_body(it, &policy));
            let stripe = match old_stripe {
                Some(stripe) if has_bodies(&stripe) => stripe,
                old_stripe => self.read_stripe(&positions).or_else(|error| {
                    let position = positions.start();
                    let message = format!("cannot read the entry at position {position}: {error}");
                    old_stripe.ok_or_else(|| io::Error::other(message))
                })?,
            };
            let stubs = iter_entries(&stripe).filter(|it| plan.is_unplanned_stub(it, &policy));
            stub_positions.extend(stubs.map(|entry| entry.position));
            for (mut page, mut entries) in stripe {
                if entries.iter().any(|it| plan.has_withheld_body(it)) {
                    entries.iter_mut().filter(|it| plan.is_target(it)).for_each(Entry::remove_body);
                    let mut bytes = Vec::new();
                    entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
                    page.encoded_entries = bytes.into();
                }
                writer.append_page(&page)?;
            }
        }
        Ok((writer.finish_segment()?, stub_positions))
    }

    pub fn read_entry(&self, position: Position) -> io::Result<Entry> {
        let stripe = self.read_stripe(&(position..=position))?;
        Ok(iter_entries(&stripe).next().expect("a stripe has an entry").clone())
    }

    /// Reads a stripe from the log, or from the peers if it is pruned.
    fn read_stripe(&self, positions: &RangeInclusive<Position>) -> io::Result<Stripe> {
        let (mut log, mut stripe) = (self.handle.get_log_reader().clone(), Stripe::new());
        let mut position = *positions.start();
        while position <= *positions.end() {
            let read_page = |log: &LogReader| {
                let certificate = log.get_head().map(|head| head.certificate.clone());
                let positions = position..=*positions.end();
                crate::api::read_page(log, certificate, positions, MAX_STRIPE_PAGE_BYTES)
            };
            let page = match read_page(&log) {
                Err(StoreError::Pruned(_)) => {
                    log = self.fetch_pruned_stripe(position)?;
                    read_page(&log)
                }
                result => result,
            };
            let page = page.map_err(io::Error::other)?;
            let (entries, _) = (page.verify_inclusion(&self.handle.get_federation().id))
                .map_err(io::Error::other)?;
            let last_entry =
                entries.last().ok_or_else(|| io::Error::other("the log ends before it"));
            position = last_entry?.position + 1;
            stripe.push((page, entries));
        }
        Ok(stripe)
    }

    /// Returns a reader of the log that has the stripe with `position`.
    fn fetch_pruned_stripe(&self, position: Position) -> io::Result<LogReader> {
        // At a stop the runtime cancels a task, whereas a timer that this thread polls would panic.
        let handle = self.handle.clone();
        let task = self.runtime.spawn(async move { handle.read_stripe(position).await });
        let stripe = (self.runtime.block_on(task).map_err(io::Error::other)?)
            .ok_or_else(|| io::Error::other("the peers have not supplied its stripe"))?;
        Ok(self.handle.get_log_reader().with_old_stripes(vec![stripe]))
    }

    /// Returns the error for a valid certificate of `checkpoint` that is not of this server's log.
    fn classify_other_branch(&self, checkpoint: &Checkpoint) -> ObjectError {
        let head = self.handle.get_log_reader().get_head();
        let epoch = head.map(|it| it.certificate.checkpoint.commit_index.get_epoch());
        match Some(checkpoint.commit_index.get_epoch()) < epoch {
            true => build_defect("a resume has voided its certificate"),
            false => ObjectError::Conflict(checkpoint.log_size),
        }
    }

    /// A void certificate can cover entries that the log has kept. It would become invalid with a later
    /// change of members before its position.
    fn check_certificate(&self, certificate: &CommitCertificate) -> Result<(), ObjectError> {
        self.handle.get_chain().verify_certificate(certificate).map_err(build_defect)?;
        let (log, checkpoint) = (self.handle.get_log_reader(), &certificate.checkpoint);
        let is_in_log = checkpoint.log_size <= log.get_log_size()
            && match log.read_root(checkpoint.log_size) {
                // The chain cannot change before a pruned position.
                Err(StoreError::Pruned(_)) => true,
                root => root? == checkpoint.log_root,
            };
        is_in_log.then_some(()).ok_or_else(|| self.classify_other_branch(checkpoint))
    }
}

impl StripeReader<'_> {
    /// Reads the next stripe, which must have `positions`. A pruned log has a root only at its end.
    fn read_stripe(&mut self, positions: &RangeInclusive<Position>) -> Result<Stripe, ObjectError> {
        let (handle, mut stripe) = (&self.source.handle, Stripe::new());
        let (mut position, mut root) = (*positions.start(), None::<Digest>);
        loop {
            let build_gap_error = || build_defect(format!("it lacks position {position}"));
            let page = self.reader.read_page()?.ok_or_else(build_gap_error)?;
            let (entries, tree) =
                page.verify_inclusion(&handle.get_federation().id).map_err(build_defect)?;
            let (Some(tree), Some(certificate)) = (tree, &page.certificate) else {
                return Err(build_gap_error());
            };
            let last_position = page.first_position + (entries.len() as u64 - 1);
            if page.first_position != position
                || last_position > *positions.end()
                || root.is_some_and(|root| tree.compute_root(position - 1) != Some(root))
            {
                return Err(build_gap_error());
            }
            if self.certificate != page.certificate {
                self.source.check_certificate(certificate)?;
                self.certificate.clone_from(&page.certificate);
            }
            (position, root) = (last_position + 1, tree.compute_root(last_position));
            let checkpoint = certificate.checkpoint;
            stripe.push((page, entries));
            if last_position == *positions.end() {
                return match Some(handle.get_log_reader().read_root(last_position)?) == root {
                    true => Ok(stripe),
                    false => Err(self.source.classify_other_branch(&checkpoint)),
                };
            }
        }
    }
}

/// A body at one of `missing_positions` may arrive at any time, and its segment is then exported again.
fn compute_revision(
    withheld_targets: &BTreeSet<ErasureTarget>,
    missing_positions: &[Position],
) -> u64 {
    if withheld_targets.is_empty() && missing_positions.is_empty() {
        return 0;
    }
    let digest = Digest::compute_blake3(&encode(&(withheld_targets, missing_positions)));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}
