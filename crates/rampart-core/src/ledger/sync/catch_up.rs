//! Reaches a certified checkpoint by downloading the log (R3).

use super::chunk::{CertificateCheck, VerifiedCertificates};
use super::download::Download;
use super::{ChunkJob, ChunkResult, EntryReply, ReplyError, Sources};
use crate::ledger::effects::Effects;
use crate::ledger::log::{Log, LogHead, MAX_CHUNKS_PER_SYNC};
use crate::ledger::{HaltReason, LedgerConfig, StoreError};
use crate::protocol::{Commit, DataRequest, LedgerReport, LogChunk, PositionRange};
use crate::{Context, Timestamp};
use rampart_types::{
    CertifiedState, Checkpoint, CommitCertificate, CommitIndex, ConfigurationChain, Entry, Event,
    Position, ServerIndex,
};
use std::collections::BTreeMap;

/// The limit on verified states that wait for their entries. The highest are dropped.
const MAX_STATE_COUNT: usize = 1024;
/// The window of a new follower in full chunks, which is at most half a second of its link. That link
/// has just carried the log as batches, and each doubling would take a slow server most of a second.
const FOLLOWER_WINDOW_CHUNK_COUNT: usize = 8;

pub(in crate::ledger) struct CatchUp {
    context: Context,
    config: LedgerConfig,
    /// The highest certificate from consensus, until the stored log reaches it.
    target: Option<Box<CommitCertificate>>,
    /// The first state behind a damaged block of an earlier epoch. Every server may have such damage,
    /// and then none can prove what this epoch has kept. The download ends at this state instead.
    anchor: Option<CertifiedState>,
    /// The head at the last search for an anchor.
    searched_index: Option<CommitIndex>,
    download: Option<Download>,
    /// Verified states above the stored log. A stored block must end at one of them.
    states: BTreeMap<CommitIndex, CertifiedState>,
    /// The proofs of chunks that count toward [`MAX_CHUNKS_PER_SYNC`].
    unsynced_chunk_count: usize,
    next_head_request_at: Timestamp,
    verified_certificates: VerifiedCertificates,
    is_follower: bool,
    /// The estimate of a follower's previous download. It starts one for each certificate.
    mean_entry_bytes: Option<usize>,
    /// The mean size of the events in the last executed commit that had any.
    executed_event_bytes: Option<usize>,
}

impl CatchUp {
    pub fn new(context: Context, config: LedgerConfig) -> Self {
        Self {
            verified_certificates: VerifiedCertificates::new(context.clone()),
            context,
            config,
            target: None,
            anchor: None,
            searched_index: None,
            download: None,
            states: BTreeMap::new(),
            unsynced_chunk_count: 0,
            next_head_request_at: Timestamp::ZERO,
            is_follower: false,
            mean_entry_bytes: None,
            executed_event_bytes: None,
        }
    }

    pub fn set_follower(&mut self, is_follower: bool) {
        (self.is_follower, self.mean_entry_bytes) = (is_follower, None);
    }

    /// Takes the size of the events of `commit` as the estimate for a new follower's first requests.
    pub fn observe_commit(&mut self, commit: &Commit) {
        let byte_count: usize = commit.batches.iter().map(|batch| batch.bytes.len()).sum();
        let event_count = commit.batches.iter().map(|batch| batch.events.len()).sum();
        self.executed_event_bytes =
            byte_count.checked_div(event_count).or(self.executed_event_bytes);
    }

    /// Replaces the verifier after a change of the chain.
    pub fn set_context(&mut self, context: Context) {
        self.verified_certificates = VerifiedCertificates::new(context.clone());
        self.context = context;
    }

    /// Returns whether the stored log has not reached a target yet.
    pub fn has_target(&self) -> bool {
        self.target.is_some()
    }

    /// Returns the log size at which the download ends, while one runs.
    pub fn get_target_size(&self) -> Option<Position> {
        self.download.as_ref().map(Download::get_end)
    }

    /// Returns whether a download runs, and follows at least one verified or stored entry.
    pub fn has_verified_entries(&self) -> bool {
        self.download.as_ref().is_some_and(|it| it.get_verified_size() > Position(0))
    }

    pub fn raise_target(&mut self, certificate: Box<CommitCertificate>, sources: &mut Sources) {
        if Some(certificate.checkpoint.commit_index) > self.get_target_index() {
            if self.target.is_some() {
                sources.grow_small_chunks();
            }
            self.verified_certificates.insert_certificate(&certificate);
            self.target = Some(certificate);
        }
    }

    /// Makes a peer's unverified `certificate` the target, while consensus supplies none.
    pub fn follow_peer(
        &mut self,
        log: &Log,
        (sender, certificate): (ServerIndex, Box<CommitCertificate>),
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let (head, checkpoint) = (log.get_head(), certificate.checkpoint);
        let (verifier, statement) = (&self.context.verifier, certificate.to_statement());
        if checkpoint.commit_index
            > self.get_target_index().unwrap_or_default().max(head.commit_index)
            && checkpoint.commit_index.get_epoch() == log.get_epoch()
            && checkpoint.log_size >= head.log_size
            && sources.get_reachable().contains(sender)
        {
            match verifier.verify_quorum(&statement, &certificate.quorum) {
                Ok(()) => self.raise_target(certificate, sources),
                Err(error) => sources.exclude_peer(sender, &error, effects),
            }
        }
    }

    /// Returns the checkpoint that the log must reach. The download may end at an anchor first.
    pub fn get_target(&self) -> Option<Checkpoint> {
        self.target.as_ref().map(|target| target.checkpoint)
    }

    /// Checks that a quorum of this epoch has certified a peer's `state`.
    pub fn verify_state(&mut self, state: &mut CertifiedState) -> Result<(), ReplyError> {
        self.verified_certificates.verify_state(state)
    }

    /// Makes the next requests follow [`Log::read_download_frontier`].
    pub fn restart_download(&mut self) {
        self.download = None;
    }

    /// Forgets the target and the download.
    pub fn cancel_download(&mut self) {
        *self = Self::new(self.context.clone(), self.config.clone());
    }

    /// Returns whether `chunk` is from a peer that cannot prove that this epoch has kept it.
    pub fn lacks_epoch_proof(&self, chunk: &LogChunk) -> bool {
        let epoch = chunk.state.certificate.checkpoint.commit_index.get_epoch();
        self.anchor.is_none()
            && chunk.epoch_proof.is_none()
            && epoch < self.context.federation.epoch
    }

    pub fn handle_chunk(
        &mut self,
        sender: ServerIndex,
        range: PositionRange,
        (mut chunk, chain): (Box<LogChunk>, std::sync::Arc<rampart_types::ConfigurationChain>),
        effects: &mut Effects,
    ) {
        if let Some(download) = &mut self.download {
            let certificate = &mut chunk.state.certificate;
            let epoch = certificate.checkpoint.commit_index.get_epoch();
            // A follower's chunks are so small that their signatures would take half of its CPU time.
            let certificate_check = if self.verified_certificates.replace_signers(certificate) {
                CertificateCheck::Completed
            } else if self.is_follower && epoch == self.context.federation.epoch {
                CertificateCheck::Deferred
            } else {
                CertificateCheck::InJob
            };
            let is_anchored = self.anchor.is_some();
            download.start_job(
                ChunkJob { sender, range, chunk, chain, is_anchored, certificate_check },
                effects,
            );
        }
    }

    pub fn handle_result(
        &mut self,
        result: ChunkResult,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        if let Some(download) = &mut self.download {
            download.handle_result(result, sources, effects);
        }
    }

    pub fn handle_entry_reply(
        &mut self,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        self.download.iter_mut().for_each(|it| it.handle_entry_reply(reply, sources, effects));
    }

    /// Records a peer's head. Any certified state at or above the target completes catch-up.
    pub fn handle_head(
        &mut self,
        sender: ServerIndex,
        mut state: CertifiedState,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let Some(target_index) = self.get_target_index() else { return };
        if let Err(error) = self.verified_certificates.verify_state(&mut state) {
            return sources.exclude_peer(sender, &error, effects);
        }
        // The next request is needed only if nobody serves the entries up to this head, and must
        // then go to another peer.
        if self.states.range(target_index..).next().is_some()
            || LogHead::from(&state).commit_index < target_index
        {
            sources.record_failure(sender);
        }
        self.next_head_request_at = effects.now + self.config.request_timeout / 4;
        self.insert_state(state);
    }

    /// Appends the blocks that are complete, and ends catch-up at its target.
    pub fn advance_log(
        &mut self,
        log: &mut Log,
        chain: &ConfigurationChain,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        if let Some(target) = &self.target {
            log.certify(target)?;
        }
        log.download_end = self.get_target_size().unwrap_or_default();
        self.append_blocks(log, chain, sources, effects)?;
        let head = log.get_head();
        if self.get_target_index() <= Some(head.commit_index) {
            // A peer's state may have extended the download beyond the target.
            self.target = None;
            let end = self.get_target_size().unwrap_or_default();
            self.states.retain(|index, state| {
                *index > head.commit_index && LogHead::from(&*state).log_size <= end
            });
            if self.states.is_empty() {
                self.end_download();
                self.next_head_request_at = Timestamp::ZERO;
            }
        }
        Ok(())
    }

    fn append_blocks(
        &mut self,
        log: &mut Log,
        chain: &ConfigurationChain,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        if !log.has_unsynced_blocks() {
            self.unsynced_chunk_count = 0;
        } else if self.unsynced_chunk_count == MAX_CHUNKS_PER_SYNC {
            // The end of the outstanding fsync causes a poll.
            return Ok(());
        }
        while self.unsynced_chunk_count < MAX_CHUNKS_PER_SYNC {
            let Some(download) = &mut self.download else { return Ok(()) };
            download.complete_chunks(sources, effects);
            while let Some(entry) = self.states.first_entry()
                && LogHead::from(entry.get()).log_size <= download.get_complete_size()
            {
                let state = entry.remove();
                // Stolen keys can sign any state beside the true size and root, which must halt nobody.
                let is_trusted = self.anchor.as_ref() == Some(&state)
                    || chain.is_current_checkpoint(&state.certificate.checkpoint)
                    || chain.is_witnessed(&state.certificate);
                if (is_trusted
                    || log.is_plausible_state(chain, &state, download.iter_verified_entries()))
                    && can_end_block(log, &state)?
                {
                    let block = download.take_block(state);
                    let events = block.entries.iter().filter_map(Entry::get_event);
                    let event_ids = events.map(Event::get_id).collect();
                    log.append_downloaded(block)?;
                    if log.is_executing() {
                        let log_size = log.get_head().log_size;
                        effects.send_report(LedgerReport::Downloaded { event_ids, log_size });
                    }
                }
            }
            let Some(state) =
                download.verify_next_chunks(log, &self.verified_certificates, sources, effects)
            else {
                return Ok(());
            };
            self.unsynced_chunk_count += 1;
            self.verified_certificates.insert_certificate(&state.certificate);
            self.insert_state(state);
        }
        effects.schedule_poll(effects.now);
        Ok(())
    }

    /// Sends the requests that are due.
    pub fn send_requests(
        &mut self,
        log: &Log,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        self.update_anchor(log)?;
        if self.target.is_none() && self.states.is_empty() {
            return Ok(());
        }
        let mut end = self.get_target_size().unwrap_or_default();
        if let Some(anchor) = &self.anchor {
            end = LogHead::from(anchor).log_size;
        } else if let Some(target) = &self.target {
            let last_state = self.states.values().next_back().map(LogHead::from);
            end = end.max(target.checkpoint.log_size).max(last_state.unwrap_or_default().log_size);
        }
        // Executed commits may have overtaken everything that was requested.
        if self
            .download
            .as_ref()
            .is_some_and(|it| it.get_requested_size() < log.get_head().log_size)
        {
            self.end_download();
        }
        let download = match &mut self.download {
            Some(download) => download,
            none => {
                effects.schedule_poll(effects.now);
                let first_estimate = (self.executed_event_bytes)
                    .filter(|_| self.is_follower && self.mean_entry_bytes.is_none());
                let chunk_count = first_estimate.map_or(1, |_| FOLLOWER_WINDOW_CHUNK_COUNT);
                sources.open_window(chunk_count, effects.now);
                none.insert(Download::new(
                    &self.config,
                    log.read_download_frontier()?,
                    self.mean_entry_bytes.or(first_estimate),
                ))
            }
        };
        download.extend_to(end);
        download.request_chunks(sources, effects.now);
        // During a backlog the replies queue on the downlink, and duplicates would prolong it.
        sources.hedges_early = self.is_follower && !download.has_backlog();
        sources.is_follower = self.is_follower;
        // Chunks bring only the first state of each log size, and the target may be a later one.
        if let Some(target) = &self.target
            && download.get_verified_size() >= target.checkpoint.log_size
            && effects.check_deadline(self.next_head_request_at)
        {
            sources.request_data(DataRequest::Head);
        }
        Ok(())
    }

    fn end_download(&mut self) {
        let entry_bytes = self.download.take().and_then(|it| it.get_mean_entry_bytes());
        self.mean_entry_bytes = entry_bytes.or(self.mean_entry_bytes).filter(|_| self.is_follower);
    }

    /// Replaces the download when the log reaches its anchor or needs one.
    fn update_anchor(&mut self, log: &Log) -> Result<(), StoreError> {
        let head_index = log.get_head().commit_index;
        // A snapshot replaces the entries up to the anchor, which all peers may have pruned.
        let has_base = log.get_pending_base_size().is_some();
        self.searched_index.take_if(|_| has_base);
        let is_reached =
            self.anchor.take_if(|it| has_base || LogHead::from(&*it).commit_index <= head_index);
        let is_search_due = self.anchor.is_none()
            && !has_base
            && !log.has_reached_epoch()
            && !log.is_reattaching
            && self.searched_index.replace(head_index) != Some(head_index);
        if is_search_due {
            self.anchor = log.store.find_detached_state()?;
        }
        if is_reached.is_some() || (is_search_due && self.anchor.is_some()) {
            self.download = None;
            self.states.clear();
        }
        if let Some(anchor) = self.anchor.clone() {
            self.insert_state(anchor);
        }
        Ok(())
    }

    fn get_target_index(&self) -> Option<CommitIndex> {
        self.target.as_ref().map(|target| target.checkpoint.commit_index)
    }

    fn insert_state(&mut self, state: CertifiedState) {
        let LogHead { commit_index, log_size, .. } = LogHead::from(&state);
        // A resume may have voided a state beyond the anchor.
        let anchor = self.anchor.as_ref().map(LogHead::from);
        if anchor.is_some_and(|it| commit_index > it.commit_index || log_size > it.log_size) {
            return;
        }
        self.states.insert(state.certificate.checkpoint.commit_index, state);
        if self.states.len() > MAX_STATE_COUNT {
            self.states.pop_last();
        }
    }
}

/// Returns whether the commit index and the log size of `state` are on the same side of the head.
///
/// Otherwise one of the two certificates is from another branch. In an earlier epoch that is
/// harmless, because a voided branch can certify kept entries under other indexes (R6).
fn can_end_block(log: &Log, state: &CertifiedState) -> Result<bool, HaltReason> {
    let (head, LogHead { commit_index, log_size, .. }) = (log.get_head(), state.into());
    let is_ordered = match commit_index > head.commit_index {
        true => log_size >= head.log_size,
        false => log_size <= head.log_size,
    };
    if !is_ordered && commit_index.get_epoch() == log.get_epoch() {
        return Err(log.build_fork_halt(&state.certificate));
    }
    Ok(is_ordered)
}
