//! Work that the driver runs outside the ledger's thread.

use super::day::{SegmentsJob, SegmentsResult};
use super::membership::{CoinJob, CoinResult, Participant};
use super::sealing::{HistoryStores, ResealingJob, ResealingResult, SealingJob, SealingResult};
use super::sync::{ChunkJob, ChunkResult};
use super::{PendingSync, StoreError, history, joining};
use crate::{Context, Timestamp};
use rampart_types::day_proof::DayProver;
use std::{fmt, sync::Arc};

/// Tells the driver where to run a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// Sequential steps of the current day's chain. See [`LedgerJob::duplicate_chain_job`].
    Chain,
    /// Verification or recomputation of a past day's proof, for low-priority threads on all cores.
    /// One job takes about 0.1 s, or 1/32 of the whole proof if that is longer.
    ProofVerification,
    /// Decoding, hashing and certificate checks for catch-up, and the steps of key generation, for
    /// worker threads on all cores.
    Download,
    /// The log's fsync, for a thread that may block. At most one is outstanding.
    Sync,
    /// The durable write of day records, for another such thread. At most one is outstanding.
    DayRecords,
    /// The encoding of one stripe, for an idle core. It takes no lock. At most one is outstanding.
    Encoding,
    /// The same for a low-priority thread, once the encoding has long been behind the log.
    OverdueEncoding,
    /// Reads and writes of shards and snapshots, and the encoding for which sealing or pruning waits,
    /// for low-priority threads that may block. Unlike other encoding, it never pauses.
    History,
}

type StepFunction<Step> = Box<dyn FnOnce(&Context, &HistoryStores) -> Step + Send>;

/// Reads and writes files, for a thread that may block.
pub(super) struct StoreJob<Step>(HistoryStores, StepFunction<Step>);

pub(super) struct StoreResult<Step>(pub Box<Step>);

impl<Step> fmt::Debug for StoreJob<Step> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StoreJob")
    }
}

impl<Step> fmt::Debug for StoreResult<Step> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StoreResult")
    }
}

impl<Step> StoreJob<Step> {
    pub fn new(
        stores: &HistoryStores,
        run: impl FnOnce(&Context, &HistoryStores) -> Step + Send + 'static,
    ) -> Self {
        Self(stores.clone(), Box::new(run))
    }

    fn run(self, context: &Context) -> StoreResult<Step> {
        StoreResult(Box::new(self.1(context, &self.0)))
    }
}

#[derive(Debug)]
pub(super) enum Work {
    Chain { prover: DayProver, step_count: u64, due_at: Timestamp },
    Recomputation { prover: DayProver, step_count: u64 },
    Segments(SegmentsJob),
    Chunk(ChunkJob),
    Coin(CoinJob, Arc<Participant>),
    Sync(PendingSync),
    DayRecords(Vec<PendingSync>),
    Sealing(SealingJob),
    Resealing(ResealingJob),
    Joining(StoreJob<joining::Step>),
    History(StoreJob<history::Step>),
}

#[derive(Debug)]
pub(super) enum WorkResult {
    Chain(DayProver),
    Recomputation(DayProver),
    Segments(SegmentsResult),
    Chunk(ChunkResult),
    Coin(CoinResult),
    Sync(Result<(), StoreError>),
    DayRecords(Result<(), StoreError>),
    Sealing(SealingResult),
    Resealing(ResealingResult),
    Joining(StoreResult<joining::Step>),
    History(StoreResult<history::Step>),
}

/// Work for a worker thread.
#[derive(Debug)]
pub struct LedgerJob(pub(super) Work);

/// The result of a [`LedgerJob`].
#[derive(Debug)]
pub struct LedgerJobResult(pub(super) WorkResult);

impl LedgerJobResult {
    /// Returns whether the store has failed, for which the ledger halts.
    pub fn is_failed_write(&self) -> bool {
        matches!(self.0, WorkResult::Sync(Err(_)) | WorkResult::DayRecords(Err(_)))
    }
}

impl LedgerJob {
    /// Returns the kind of the job.
    pub fn get_kind(&self) -> JobKind {
        match self.0 {
            Work::Chain { .. } => JobKind::Chain,
            Work::Recomputation { .. } | Work::Segments(_) => JobKind::ProofVerification,
            Work::Chunk(_) | Work::Coin(..) => JobKind::Download,
            Work::Sync(_) => JobKind::Sync,
            Work::DayRecords(_) => JobKind::DayRecords,
            Work::Sealing(ref job) => job.kind,
            Work::Resealing(_) => JobKind::History,
            Work::Joining(_) | Work::History(_) => JobKind::History,
        }
    }

    /// Returns the number of chain steps that the job computes, if any.
    pub fn get_iteration_count(&self) -> u64 {
        match &self.0 {
            Work::Chain { step_count, .. } | Work::Recomputation { step_count, .. } => *step_count,
            Work::Segments(job) => job.get_iteration_count(),
            _ => 0,
        }
    }

    /// Returns a copy of a job of the current day's chain, and the time until which that job may
    /// wait for an idle core without lengthening the day.
    pub fn duplicate_chain_job(&self) -> Option<(Self, Timestamp)> {
        let Work::Chain { ref prover, step_count, due_at } = self.0 else { return None };
        Some((Self(Work::Chain { prover: prover.clone(), step_count, due_at }), due_at))
    }

    /// Does the work.
    pub fn run(self, context: &Context) -> LedgerJobResult {
        self.run_with_progress(context, || {})
    }

    /// Does the work. A [`JobKind::DayRecords`] job calls `report_progress` after each fsync.
    pub fn run_with_progress(
        self,
        context: &Context,
        report_progress: impl Fn(),
    ) -> LedgerJobResult {
        LedgerJobResult(match self.0 {
            Work::Chain { mut prover, step_count, .. } => {
                prover.advance(step_count);
                WorkResult::Chain(prover)
            }
            Work::Recomputation { mut prover, step_count } => {
                prover.advance(step_count);
                WorkResult::Recomputation(prover)
            }
            Work::Segments(job) => WorkResult::Segments(job.run()),
            Work::Chunk(job) => WorkResult::Chunk(job.run(context)),
            Work::Coin(job, participant) => WorkResult::Coin(job.run(&participant)),
            Work::Joining(job) => WorkResult::Joining(job.run(context)),
            Work::History(job) => WorkResult::History(job.run(context)),
            Work::Sealing(job) => WorkResult::Sealing(job.run()),
            Work::Resealing(job) => WorkResult::Resealing(job.run()),
            Work::Sync(sync) => WorkResult::Sync(sync.0()),
            Work::DayRecords(steps) => WorkResult::DayRecords(
                steps.into_iter().try_for_each(|step| step.0().inspect(|()| report_progress())),
            ),
        })
    }
}
