//! Starts the log at a snapshot, and then fetches what precedes it (N2). See `docs/sealing.md`.

mod chunk_download;
mod joiner;
mod segment_backfill;
mod serving;
mod table_backfill;

pub(super) use serving::read_history_reply;

use super::effects::Effects;
use super::history::{RETRY_DELAY, StripeFetcher};
use super::job::{StoreJob, StoreResult, Work};
use super::log::Log;
use super::sealing::HistoryStores;
use super::sync::{CatchUp, Sources};
use super::{HaltReason, LedgerConfig};
use crate::Context;
use crate::protocol::LedgerMessage;
use chunk_download::ChunkStep;
use joiner::Joiner;
use rampart_types::{
    CertifiedState, ConfigurationChain, Position, Seal, ServerIndex, api::SnapshotDownload,
};
use segment_backfill::{SegmentBackfill, SegmentStep};
use std::sync::Arc;
use table_backfill::{TableBackfill, TableStep};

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
pub(super) enum Step {
    Chunks(ChunkStep),
    Tables(TableStep),
    Segment(SegmentStep),
}

fn start_job(
    stores: &HistoryStores,
    effects: &mut Effects,
    run: impl FnOnce(&Context, &HistoryStores) -> Step + Send + 'static,
) {
    effects.start_job(Work::Joining(StoreJob::new(stores, run)));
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
    pub fn new(context: &Context, config: &LedgerConfig, log: &Log) -> Self {
        Self {
            stores: log.store.get_history_stores(),
            joiner: Joiner::new(context.federation.get_parameters(), config),
            tables: TableBackfill::default(),
            segments: SegmentBackfill::new(config),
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
    /// is being downloaded. While one is expected, only the first few are, whose round trip overlaps
    /// that of the probe.
    pub fn needs_next_entries(&self, catch_up: &CatchUp) -> bool {
        self.joiner.get_progress().is_none()
            && !(self.joiner.is_awaiting_offer() && catch_up.has_verified_entries())
    }

    /// Returns whether catch-up has a gap that a snapshot might replace.
    pub fn is_far_behind(&self) -> bool {
        self.joiner.is_far_behind
    }

    /// Returns whether the downloads of older history must leave the link to catch-up.
    pub fn is_lagging(&self) -> bool {
        self.joiner.is_lagging
    }

    /// Returns whether a segment before the log is being filled.
    pub fn is_backfilling(&self) -> bool {
        self.segments.is_active()
    }

    /// Fetches the table of `seal`, which a read has found missing or damaged.
    pub fn request_table(&mut self, seal: Seal) {
        self.tables.request_table(seal);
    }

    /// Replaces the damaged chunks of the newest sealed snapshot.
    pub fn request_snapshot_check(&mut self) {
        self.joiner.request_check();
    }

    /// Requests a snapshot at or after `position`, which is stored but not installed.
    pub fn set_blocked_position(&mut self, position: Option<Position>) {
        self.joiner.blocked_position = position;
    }

    /// Keeps the backfill from replacing the stored entries up to `position`, which may be of another branch.
    pub fn set_protected_position(&mut self, position: Position) {
        self.segments.protected_position = position;
    }

    pub fn set_target_unavailable(&mut self, is_unavailable: bool) {
        self.joiner.is_target_unavailable = is_unavailable;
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
        StoreResult(step): StoreResult<Step>,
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

    /// Returns whether a snapshot has become complete.
    pub fn poll(
        &mut self,
        (log, chain): (&mut Log, &ConfigurationChain),
        catch_up: &mut CatchUp,
        (fetcher, has_room): (&mut StripeFetcher, bool),
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<bool, HaltReason> {
        let Some(stores) = &self.stores else { return Ok(false) };
        let has_stored_snapshot =
            self.joiner.poll(stores, (log, chain), catch_up, sources, effects)?;
        // The link belongs to catch-up first.
        if !self.joiner.is_lagging && log.has_reached_epoch() {
            self.tables.poll(stores, sources, effects);
            self.segments.poll((stores, log), (fetcher, has_room), sources, effects);
        } else {
            self.segments.close_segment();
        }
        Ok(has_stored_snapshot)
    }
}
