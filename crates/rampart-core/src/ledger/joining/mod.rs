//! Starts the log at a snapshot, and then fetches what precedes it (N2). See `docs/sealing.md`.

mod chunk_download;
mod joiner;
mod segment_backfill;
mod serving;
mod table_backfill;

pub(super) use serving::read_history_reply;

use super::effects::Effects;
use super::job::Work;
use super::log::Log;
use super::sealing::HistoryStores;
use super::sync::{CatchUp, Sources};
use super::{HaltReason, LedgerConfig};
use crate::Context;
use crate::protocol::LedgerMessage;
use chunk_download::ChunkStep;
use joiner::Joiner;
use rampart_types::{
    CertifiedState, ConfigurationChain, MemberId, Position, ServerIndex, api::SnapshotDownload,
};
use segment_backfill::{SegmentBackfill, SegmentStep};
use std::{fmt, sync::Arc, time::Duration};
use table_backfill::{TableBackfill, TableStep};

/// The wait after a failed read or write of a job.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The progress of a server whose log does not start at position 1.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JoiningStatus {
    /// Set while a snapshot is being downloaded.
    pub snapshot: Option<SnapshotDownload>,
    /// The positions up to this one lack their stripe tables.
    pub missing_table_size: Position,
    /// Why the last job has failed, until one succeeds.
    pub error: Option<String>,
}

/// What a job returns to its component.
enum Step {
    Chunks(ChunkStep),
    Tables(TableStep),
    Segment(SegmentStep),
}

type StepFunction = Box<dyn FnOnce(&Context, &HistoryStores) -> Step + Send>;

/// Reads and writes files, for a thread that may block.
pub(super) struct JoiningJob(HistoryStores, StepFunction);

pub(super) struct JoiningResult(Box<Step>);

impl fmt::Debug for JoiningJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JoiningJob")
    }
}

impl fmt::Debug for JoiningResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JoiningResult")
    }
}

impl JoiningJob {
    pub fn run(self, context: &Context) -> JoiningResult {
        JoiningResult(Box::new(self.1(context, &self.0)))
    }
}

fn start_job(
    stores: &HistoryStores,
    effects: &mut Effects,
    run: impl FnOnce(&Context, &HistoryStores) -> Step + Send + 'static,
) {
    effects.start_job(Work::Joining(JoiningJob(stores.clone(), Box::new(run))));
}

pub(super) struct Joining {
    /// `None` for a store that seals nothing.
    stores: Option<HistoryStores>,
    joiner: Joiner,
    tables: TableBackfill,
    segments: SegmentBackfill,
    error: Option<String>,
}

impl Joining {
    pub fn new(
        context: &Context,
        config: &LedgerConfig,
        log: &Log,
        member_id: Option<MemberId>,
    ) -> Self {
        Self {
            stores: log.store.get_history_stores(),
            joiner: Joiner::new(context.federation.get_parameters(), config),
            tables: TableBackfill::default(),
            segments: SegmentBackfill::new(config, member_id),
            error: None,
        }
    }

    pub fn get_status(&self) -> JoiningStatus {
        JoiningStatus {
            snapshot: self.joiner.get_progress(),
            missing_table_size: self
                .stores
                .as_ref()
                .map(|it| it.log.get_missing_table_size())
                .unwrap_or_default(),
            error: self.error.clone(),
        }
    }

    /// Returns whether the entries after the stored log are needed. They are not while a snapshot
    /// is being downloaded.
    pub fn needs_next_entries(&self) -> bool {
        self.joiner.get_progress().is_none()
    }

    /// Returns whether the log starts at position 1, and its shards follow the active assignment.
    pub fn has_assigned_history(&self, log: &Log) -> bool {
        let number = log.control.get_state().map(|it| it.get_configuration().number);
        self.stores.as_ref().is_none_or(|stores| {
            stores.log.get_first_position() == Position(1)
                && number.is_some_and(|it| self.segments.has_checked_shards(it))
        })
    }

    /// Requests a snapshot at or after `position`, which is stored but not installed.
    pub fn set_blocked_position(&mut self, position: Option<Position>) {
        self.joiner.blocked_position = position;
    }

    /// Takes a solicited and verified state.
    pub fn handle_state(
        &mut self,
        sender: ServerIndex,
        state: CertifiedState,
        sources: &mut Sources,
    ) {
        if !self.joiner.handle_state(state) {
            sources.record_history_failure(sender);
        }
    }

    /// Takes any other solicited reply.
    pub fn handle_reply(
        &mut self,
        (sender, reply): (ServerIndex, LedgerMessage),
        (log, chain): (&Log, &Arc<ConfigurationChain>),
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let Some(stores) = &self.stores else { return };
        let result = match reply {
            LedgerMessage::Manifest { seal, manifest } => {
                self.joiner.handle_manifest(*seal, &manifest.0)
            }
            LedgerMessage::SnapshotChunk { digest, bytes } => {
                self.joiner.handle_chunk(stores, digest, bytes.0, effects)
            }
            LedgerMessage::StripeTable { segment_index, generation, table } => {
                self.tables.handle_table((segment_index, generation), &table.0)
            }
            LedgerMessage::OldEntries { range, chunk } => {
                self.segments.handle_chunk(
                    stores,
                    log,
                    (sender, range, chunk, chain.clone()),
                    sources,
                    effects,
                );
                Ok(())
            }
            _ => Ok(()),
        };
        if let Err(cause) = result {
            sources.exclude_peer(sender, &cause, effects);
        }
    }

    /// A failure of the stores halts nothing. The step is repeated.
    pub fn handle_result(
        &mut self,
        JoiningResult(step): JoiningResult,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        let error = match *step {
            Step::Chunks(step) => self.joiner.handle_step(step, effects.now)?,
            Step::Tables(step) => self.tables.handle_step(step, effects.now),
            Step::Segment(step) => {
                self.segments.handle_step(step, &mut self.tables, sources, effects)
            }
        };
        if let Some(error) = error.as_ref().filter(|_| error != self.error) {
            tracing::warn!(%error, "cannot store a snapshot or older history");
        }
        self.error = error;
        Ok(())
    }

    pub fn poll(
        &mut self,
        log: &mut Log,
        catch_up: &mut CatchUp,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let Some(stores) = &self.stores else { return };
        self.joiner.poll(stores, log, catch_up, sources, effects);
        // The link belongs to catch-up first.
        if !self.joiner.is_far_behind && log.has_reached_epoch() {
            self.tables.poll(stores, sources, effects);
            self.segments.poll(stores, log, sources, effects);
        }
    }
}
