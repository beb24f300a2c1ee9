//! Decides when a snapshot replaces the download of a gap, and which one.

use super::chunk_download::{ChunkDownload, ChunkStep};
use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::ledger::log::{Log, ignore_read_error};
use crate::ledger::sealing::{HistoryStores, KEPT_SNAPSHOT_COUNT};
use crate::ledger::snapshot::{SnapshotManifest, compute_chunk_bytes};
use crate::ledger::sync::{CatchUp, Sources};
use crate::ledger::{HaltReason, LedgerConfig};
use crate::protocol::DataRequest;
use bytes::Bytes;
use rampart_types::{
    CertifiedState, CommitCertificate, CommitIndex, ConfigurationChain, ControlSummary, Digest,
    MAX_EVENT_BYTES, MAX_PROTOCOL_VERSION, Parameters, Position, Seal, api::SnapshotDownload,
};
use std::{sync::Arc, time::Duration};

/// A snapshot replaces no gap of fewer segments, unless the download of that gap stalls.
const MIN_GAP_SEGMENT_COUNT: u64 = 2;
/// A download changes to a snapshot that is this many segments newer, before peers delete its own.
const MAX_SNAPSHOT_LAG: u64 = KEPT_SNAPSHOT_COUNT / 2;
/// The request timeouts between two requests for the newest seal.
const PROBE_TIMEOUT_COUNT: u32 = 4;
/// The request timeouts without progress after which peers are taken to lack the requested data.
const STALL_TIMEOUT_COUNT: u32 = 12;
/// The request timeouts within which a log that only follows the load reaches each target.
const LAG_TIMEOUT_COUNT: u32 = 5;
/// The time between two reads of the newest sealed snapshot, which replace its damaged chunks.
const CHECK_INTERVAL: Duration = Duration::from_secs(86_400);

/// The search for the newest sealed snapshot.
enum Probe {
    /// Waits for a verified state of this commit or a later one.
    State(CommitIndex),
    /// Waits for the seal with this digest, which the state covers.
    Manifest(Digest, Box<CertifiedState>),
}

/// A sealed snapshot, and a state of a log that has its seal.
struct Offer {
    seal: Seal,
    manifest: Arc<SnapshotManifest>,
    state: Box<CertifiedState>,
}

impl Offer {
    /// Returns whether `chain` reaches the offer's state, and otherwise requests its next element.
    ///
    /// Fails if this release cannot run the log up to there. An installation would hide the stored
    /// entries, and the server would halt before it has verified them again (M12).
    fn check_version(
        &self,
        chain: &ConfigurationChain,
        sources: &mut Sources,
    ) -> Result<bool, HaltReason> {
        let (latest, log_size) =
            (chain.get_latest_configuration(), self.state.certificate.checkpoint.log_size);
        let number = match self.state.resume_state.control {
            ControlSummary::Active { configuration_number, .. } => configuration_number,
            _ => chain.find_configuration_number(log_size) + 1,
        };
        if latest.protocol_version > MAX_PROTOCOL_VERSION {
            return Err(HaltReason::UpgradeRequired(latest.protocol_version));
        }
        if latest.number < number {
            sources.request_data(DataRequest::Transition(latest.number + 1));
        }
        Ok(latest.number >= number)
    }
}

/// Returns whether peers that have sealed `seal` will soon delete the last chunks of `download`.
fn is_outdated(download: &ChunkDownload, seal: &Seal) -> bool {
    seal.segment_index >= download.manifest.segment_index + MAX_SNAPSHOT_LAG
}

pub(super) struct Joiner {
    parameters: Parameters,
    request_timeout: Duration,
    probe: Option<Probe>,
    next_probe_at: Timestamp,
    /// The probes since the start, repetitions included.
    probe_count: u64,
    /// Whether the log was empty at the first probe, and may lack [`KEPT_SNAPSHOT_COUNT`] segments.
    expects_offer: bool,
    /// The commit whose newest seal is known.
    probed_index: CommitIndex,
    offer: Option<Offer>,
    download: Option<ChunkDownload>,
    /// The certificate of the offer that `download` installs.
    certificate: Option<Box<CommitCertificate>>,
    /// The log size at the last progress of catch-up, and its time.
    last_progress: (Position, Timestamp),
    next_check_at: Option<Timestamp>,
    /// Whether catch-up has a gap that a snapshot might replace.
    pub is_far_behind: bool,
    /// The log size of an earlier target that the log has not reached, and since when it is known.
    awaited_target: Option<(Position, Timestamp)>,
    /// Whether that gap is more than a burst, so that other downloads must leave the link to catch-up.
    pub is_lagging: bool,
    /// A sealed position that the encoding can pass only with a later snapshot.
    pub blocked_position: Option<Position>,
    /// Whether the target may be beyond every peer's log, so that a state before it must do.
    pub is_target_unavailable: bool,
}

impl Joiner {
    pub fn new(parameters: &Parameters, config: &LedgerConfig) -> Self {
        Self {
            parameters: parameters.clone(),
            request_timeout: config.request_timeout,
            probe: None,
            next_probe_at: Timestamp::ZERO,
            probe_count: 0,
            expects_offer: false,
            probed_index: CommitIndex(0),
            offer: None,
            download: None,
            certificate: None,
            last_progress: Default::default(),
            next_check_at: None,
            is_far_behind: false,
            awaited_target: None,
            is_lagging: false,
            blocked_position: None,
            is_target_unavailable: false,
        }
    }

    /// Returns the progress of the snapshot that is to be installed, until its chunks are loaded.
    pub fn get_progress(&self) -> Option<SnapshotDownload> {
        self.download.as_ref().filter(|it| it.is_joining).map(ChunkDownload::get_progress)
    }

    /// Returns whether the first probe may still bring a snapshot that replaces all requested entries.
    /// Its repetition ends that, so silent peers delay the download only once.
    pub fn is_awaiting_offer(&self) -> bool {
        self.expects_offer && self.probe.is_some() && self.probe_count == 1
    }

    /// Makes the next poll read the newest sealed snapshot, unless a download is running.
    pub fn request_check(&mut self) {
        if self.download.is_none() {
            self.next_check_at = Some(Timestamp::ZERO);
        }
    }

    /// Takes a verified state, and returns whether it is recent enough.
    pub fn handle_state(&mut self, state: CertifiedState) -> bool {
        let commit_index = state.certificate.checkpoint.commit_index;
        let Some(Probe::State(target_index)) = self.probe else { return false };
        if commit_index < if self.is_target_unavailable { self.probed_index } else { target_index }
        {
            return false;
        }
        let is_new = |digest: &Digest| {
            self.offer.as_ref().is_none_or(|it| it.seal.compute_digest() != *digest)
        };
        let digest = state.resume_state.control.get_seal_digest().filter(is_new);
        self.probed_index = if digest.is_some() { self.probed_index } else { commit_index };
        self.probe = digest.map(|digest| Probe::Manifest(digest, Box::new(state)));
        true
    }

    pub fn handle_manifest(&mut self, seal: Seal, bytes: &[u8]) -> Result<(), &'static str> {
        let manifest = (Digest::compute_blake3(bytes) == seal.manifest_digest)
            .then(|| borsh::from_slice(bytes).ok());
        let manifest =
            manifest.flatten().ok_or("snapshot manifest does not have the sealed hash")?;
        let is_awaited = |it: &mut Probe| matches!(it, Probe::Manifest(digest, _) if *digest == seal.compute_digest());
        if let Some(Probe::Manifest(_, state)) = self.probe.take_if(is_awaited) {
            self.probed_index = state.certificate.checkpoint.commit_index;
            self.offer = Some(Offer { seal, manifest: Arc::new(manifest), state });
        }
        Ok(())
    }

    pub fn handle_chunk(
        &mut self,
        stores: &HistoryStores,
        digest: Digest,
        bytes: Bytes,
        effects: &mut Effects,
    ) -> Result<(), &'static str> {
        if Digest::compute_blake3(&bytes) != digest {
            return Err("snapshot chunk does not have the requested hash");
        }
        if let Some(download) = &mut self.download {
            download.store_chunk(stores, digest, bytes, effects);
            self.last_progress.1 = effects.now;
        }
        Ok(())
    }

    pub fn handle_step(
        &mut self,
        step: ChunkStep,
        now: Timestamp,
    ) -> Result<Option<String>, HaltReason> {
        self.last_progress.1 = now;
        self.download.as_mut().expect("a download outlasts its jobs").handle_step(step, now)
    }

    /// Returns whether a snapshot has become complete.
    pub fn poll(
        &mut self,
        stores: &HistoryStores,
        (log, chain): (&mut Log, &ConfigurationChain),
        catch_up: &mut CatchUp,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<bool, HaltReason> {
        let (log_size, target) = (log.get_head().log_size, catch_up.get_target());
        if target.is_none() || log_size != self.last_progress.0 {
            self.last_progress = (log_size, effects.now);
        }
        // The position after which the download continues, unless a newer snapshot replaces it.
        let start = self
            .get_progress()
            .map(|it| it.position)
            .or(log.get_pending_base_size())
            .unwrap_or(log_size);
        let is_stalled =
            effects.now >= self.last_progress.1 + self.request_timeout * STALL_TIMEOUT_COUNT;
        let Parameters { stripe_entry_count, segment_bytes, .. } = self.parameters;
        let min_segment_length = stripe_entry_count.max(segment_bytes / MAX_EVENT_BYTES as u64);
        let min_gap = if is_stalled {
            stripe_entry_count
        } else {
            MIN_GAP_SEGMENT_COUNT * min_segment_length
        };
        self.is_far_behind = target.is_some_and(|it| it.log_size >= log_size + min_gap);
        if self.probe_count == 0 {
            let min_log_size = Position(KEPT_SNAPSHOT_COUNT.saturating_mul(min_segment_length));
            self.expects_offer =
                log_size == Position(0) && target.is_some_and(|it| it.log_size >= min_log_size);
        }
        self.awaited_target =
            (self.awaited_target.filter(|it| target.is_some() && it.0 > log_size))
                .or(target.map(|it| (it.log_size, effects.now)));
        let lag = self.awaited_target.map_or(Duration::ZERO, |it| effects.now - it.1);
        self.is_lagging = self.is_far_behind
            && (start > log_size || lag >= self.request_timeout * LAG_TIMEOUT_COUNT);
        // After a fork, a resume needs the stored entries, which an installation would hide.
        let may_install = log.is_executing() || log_size == Position(0);
        match target.filter(|it| it.log_size >= start + min_gap && may_install) {
            Some(target) => self.probe_peers(target.commit_index, sources, effects),
            None if self.blocked_position.is_some() => {
                self.probe_peers(log.get_head().commit_index, sources, effects)
            }
            None => self.probe = None,
        }
        // Executed commits can overtake a snapshot. Two jobs must never write one chunk.
        let is_idle = self.download.as_ref().is_none_or(|it| !it.has_jobs());
        if is_idle && (target.is_none() || start <= log_size) {
            self.download.take_if(|it| it.is_joining);
        }
        let stored_count = (log_size + 1).0.saturating_sub(stores.log.get_first_position().0);
        if let Some(offer) = &self.offer
            && target.is_some()
            && self.is_worthwhile(offer, (start, start > log_size), stored_count, is_stalled)
            && offer.check_version(chain, sources)?
        {
            if !is_idle {
                return Ok(false);
            }
            tracing::info!(position = offer.seal.last_position.0, "downloading a snapshot");
            let chunk_bytes = compute_chunk_bytes(&self.parameters);
            self.download = Some(ChunkDownload::new(offer.manifest.clone(), chunk_bytes, true));
            (self.certificate, self.last_progress.1) =
                (Some(Box::new(offer.state.certificate.clone())), effects.now);
            log.set_pending_base(None);
            catch_up.restart_download();
        }
        self.start_check(stores, log, is_idle, effects.now);
        if is_idle && let Some(offer) = &self.offer {
            self.download.take_if(|it| !it.is_joining && is_outdated(it, &offer.seal));
        }
        if let Some(position) = self.blocked_position.filter(|_| self.download.is_none())
            && let Some(offer) =
                self.offer.take_if(|it| (position..=log_size).contains(&it.seal.last_position))
        {
            let chunk_bytes = compute_chunk_bytes(&self.parameters);
            self.download = Some(ChunkDownload::new(offer.manifest, chunk_bytes, false));
        }
        let Some(download) = &mut self.download else { return Ok(false) };
        download.poll(stores, sources, effects);
        // The end of an outstanding fsync causes a poll.
        let is_complete = download.is_complete && log.is_synced();
        if is_complete {
            if let Some((base, certificate)) = download.base.take().zip(self.certificate.take())
                && base.get_log_size() > log_size
            {
                log.set_pending_base(Some(base));
                catch_up.restart_download();
                catch_up.raise_target(certificate, sources);
            }
            self.download = None;
        }
        Ok(is_complete)
    }

    /// Asks for a state at or after `target_index`, and then for the manifest of its newest seal.
    fn probe_peers(
        &mut self,
        target_index: CommitIndex,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        // A new probe also replaces one whose snapshot no peer has any longer.
        if (self.probe.is_some() || target_index > self.probed_index)
            && effects.check_deadline(self.next_probe_at)
        {
            self.next_probe_at = effects.now + self.request_timeout * PROBE_TIMEOUT_COUNT;
            self.probe_count += 1;
            if !matches!(self.probe, Some(Probe::State(_))) {
                self.probe = Some(Probe::State(target_index));
            }
        }
        match self.probe {
            Some(Probe::State(_)) => sources.request_data(DataRequest::SealingState),
            Some(Probe::Manifest(digest, _)) => sources.request_data(DataRequest::Manifest(digest)),
            None => {}
        }
    }

    /// An installation makes the `stored_count` entries unreadable until the backfill has reached
    /// them, so a gap must also exceed those, unless peers may have pruned it.
    fn is_worthwhile(
        &self,
        offer: &Offer,
        (start, is_joining): (Position, bool),
        stored_count: u64,
        is_stalled: bool,
    ) -> bool {
        let Seal { first_position, last_position, .. } = offer.seal;
        let gap = (last_position - start.0).0;
        let segment_count = gap / ((last_position + 1).0 - first_position.0);
        let snapshot_bytes =
            (offer.manifest.iter_chunks().count() * compute_chunk_bytes(&self.parameters)) as u64;
        match segment_count {
            _ if is_stalled => gap > 0,
            _ if is_joining => segment_count >= MAX_SNAPSHOT_LAG,
            KEPT_SNAPSHOT_COUNT.. => true,
            MIN_GAP_SEGMENT_COUNT.. => {
                gap >= stored_count
                    && segment_count * self.parameters.segment_bytes > snapshot_bytes
            }
            _ => false,
        }
    }

    /// Starts the repair of the newest sealed snapshot, whose complete chunks all later ones share.
    /// A log without its first entries needs them at each start.
    fn start_check(&mut self, stores: &HistoryStores, log: &Log, is_idle: bool, now: Timestamp) {
        let first_delay = if stores.log.get_first_position() > Position(1) {
            Duration::ZERO
        } else {
            CHECK_INTERVAL
        };
        let is_due = now >= *self.next_check_at.get_or_insert(now + first_delay);
        let seal = log.control.get_state().and_then(|it| it.get_seals().get_newest_seal());
        if let Some(seal) = seal.filter(|_| is_idle && self.get_progress().is_none())
            && self.download.as_ref().map_or(is_due, |it| is_outdated(it, seal))
        {
            let manifest = stores.snapshots.read_manifest(seal.segment_index).map_err(Into::into);
            let manifest = ignore_read_error(manifest)
                .flatten()
                .filter(|it| it.compute_digest() == seal.manifest_digest);
            let delay = if manifest.is_some() {
                CHECK_INTERVAL
            } else {
                self.request_timeout * STALL_TIMEOUT_COUNT
            };
            self.next_check_at = Some(now + delay);
            let chunk_bytes = compute_chunk_bytes(&self.parameters);
            self.download = manifest.map(|it| ChunkDownload::new(Arc::new(it), chunk_bytes, false));
        }
    }
}
