//! Polls the upstreams for their certificates and labels, and gives the ledger its targets.

use super::publish_status;
use super::rollback::{VoidTransition, fetch_replacement};
use crate::{ServerHandle, read_clock};
use futures::future::select_all;
use parking_lot::Mutex;
use rampart_core::ledger::LedgerInput;
use rampart_core::protocol::{LedgerRequest, SyncReply};
use rampart_core::{LinkEvent, Timestamp, link::Backoff};
use rampart_types::{
    Checkpoint, CommitCertificate, ConfigurationChain, Epoch, Position, ServerIndex,
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The time for which an idle upstream holds a poll. It adds to the mirror's staleness.
pub(super) const POLL_WAIT: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// The shortest time between two targets, and between two polls of one upstream. A target costs a
/// signature check and an fsync, and only small federations commit more often.
const MIN_TARGET_INTERVAL: Duration = Duration::from_millis(40);
const ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The first pause after an invalid certificate. It doubles with each consecutive one.
const EXCLUSION_DURATION: Duration = Duration::from_secs(2);

/// Orders the certificates that are worth a download. An empty commit is not.
type TargetKey = (Epoch, Position);

fn get_target_key(checkpoint: &Checkpoint) -> TargetKey {
    (checkpoint.commit_index.get_epoch(), checkpoint.log_size)
}

/// The last certificate that the ledger has got.
struct Target {
    /// The chain that the ledger had published before it got the certificate.
    chain: Arc<ConfigurationChain>,
    key: Option<TargetKey>,
    next_allowed_at: Instant,
}

impl Target {
    fn from_stored_log(handle: &ServerHandle) -> Self {
        Self {
            chain: handle.get_chain(),
            key: handle.get_view().certificate.map(|it| get_target_key(&it.checkpoint)),
            next_allowed_at: Instant::now(),
        }
    }
}

/// Why a poll has failed, and whether its reply had an invalid certificate.
struct PollError(String, bool);

/// A resume that a valid certificate has shown (R6).
#[derive(Clone, Copy)]
pub(crate) enum Resume {
    /// The mirror must restart in this epoch, and without this transition.
    Proven(Epoch, Option<VoidTransition>),
    /// Most upstreams have left this transition, but retired keys could have signed their log.
    Unproven(VoidTransition),
}

/// Follows the upstreams while the server is a mirror, until a resume.
pub(crate) async fn follow_upstreams(handle: &ServerHandle) -> Resume {
    if handle.uses_upstreams() {
        let poller = Poller {
            handle,
            target: tokio::sync::Mutex::new(Target::from_stored_log(handle)),
            resume: Mutex::default(),
            resumed_indexes: Mutex::default(),
        };
        handle.0.inboxes.ledger.push(LedgerInput::Request(LedgerRequest::SetFollower(true)).into());
        let upstream_count = handle.0.upstreams.servers.len();
        // The first poll that sees a resume ends all of them, so no frozen upstream delays it.
        let polls =
            select_all((0..upstream_count).map(|index| Box::pin(poller.poll_upstream(index))));
        let mut head = handle.watch_head();
        let publish_changes = async {
            while head.changed().await.is_ok() {
                publish_status(handle);
            }
        };
        tokio::select! {
            _ = polls => {}
            () = publish_changes => {}
        }
        if let Some(resume) = *poller.resume.lock() {
            return resume;
        }
    }
    std::future::pending().await
}

struct Poller<'a> {
    handle: &'a ServerHandle,
    /// Locked during a verification, so that the upstreams' equal certificates cost one.
    target: tokio::sync::Mutex<Target>,
    resume: Mutex<Option<Resume>>,
    /// The upstreams that have shown a rollback of the chain without proving it.
    resumed_indexes: Mutex<BTreeSet<usize>>,
}

impl Poller<'_> {
    async fn poll_upstream(&self, index: usize) {
        let (handle, upstreams) = (self.handle, &self.handle.0.upstreams);
        let url = upstreams.servers[index].client.get_url();
        let (mut is_connected, mut has_failed, mut backoff) = (false, false, Backoff::default());
        while handle.uses_upstreams() && self.resume.lock().is_none() {
            let started_at = Instant::now();
            match self.fetch_head(index, is_connected).await {
                Ok(()) => {
                    if !std::mem::replace(&mut is_connected, true) {
                        tracing::info!(url, "connected to an upstream");
                    }
                    (has_failed, backoff) = (false, Backoff::default());
                    sleep_until(started_at + MIN_TARGET_INTERVAL).await;
                }
                Err(PollError(error, is_invalid)) => {
                    let pause = match is_invalid {
                        true => backoff.take_delay(EXCLUSION_DURATION),
                        false => ERROR_RETRY_INTERVAL,
                    };
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(url, error, "an upstream has failed");
                    }
                    is_connected = false;
                    self.send_link_event(index, LinkEvent::Disconnected);
                    upstreams.table.lock().record_error(index, error);
                    publish_status(handle);
                    if self.resume.lock().is_none() {
                        sleep(pause).await;
                    }
                }
            }
        }
    }

    /// Waits for entries after the target, and passes the reply on.
    async fn fetch_head(&self, index: usize, is_connected: bool) -> Result<(), PollError> {
        let upstreams = &self.handle.0.upstreams;
        let from = self.target.lock().await.key.unwrap_or_default().1 + 1;
        let query = (from, if is_connected { POLL_WAIT } else { Duration::ZERO });
        let sent_at = read_clock();
        let reply = (upstreams.servers[index].exchange_message(query, None, POLL_TIMEOUT).await)
            .map_err(|error| PollError(error, false))?;
        let SyncReply::Head { certificate, staleness_ms, wait_ms } = reply.body else {
            return Err(PollError("the reply has no head".into(), false));
        };
        let now = read_clock();
        // The upstream replied no earlier than this.
        let replied_at: Timestamp = now.min(sent_at.saturating_add(Duration::from_millis(wait_ms)));
        let complete_until =
            staleness_ms.and_then(|age_ms| replied_at.checked_sub(Duration::from_millis(age_ms)));
        if !is_connected {
            self.send_link_event(index, LinkEvent::RoundTrip(now - replied_at));
            self.send_link_event(index, LinkEvent::Connected);
        }
        let chain = self.handle.get_chain();
        let (mut has_unknown_signers, mut is_same_log) =
            (false, chain.find_last_handover().is_none());
        if let Some(certificate) = certificate {
            self.check_epoch(index, &certificate).await?;
            let epoch = certificate.checkpoint.commit_index.get_epoch();
            is_same_log = chain.is_current_checkpoint(&certificate.checkpoint)
                && self.get_stored_epoch().is_none_or(|it| it == epoch);
            if chain.has_committee(&certificate.checkpoint.committee_digest) {
                self.raise_target(certificate).await?;
            } else {
                has_unknown_signers = true;
                // The ledger fetches the chain, and a later poll verifies the certificate.
                let request = LedgerRequest::Observe(ServerIndex(index as u16), certificate);
                self.handle.0.inboxes.ledger.push(LedgerInput::Request(request).into());
            }
        }
        let mut table = upstreams.table.lock();
        // The positions of another federation, of retired members or of another epoch must confirm nothing.
        table.record_reply(index, reply.label, complete_until.filter(|_| is_same_log), now);
        table.set_downloading(index, staleness_ms == Some(SyncReply::DOWNLOADING_STALENESS_MS));
        if has_unknown_signers {
            table.record_unknown_signers(index);
        }
        drop(table);
        publish_status(self.handle);
        Ok(())
    }

    /// Fails if `certificate` is of an earlier epoch, or of a later one that lacks a known transition.
    async fn check_epoch(
        &self,
        index: usize,
        certificate: &CommitCertificate,
    ) -> Result<(), PollError> {
        let (handle, epoch) = (self.handle, certificate.checkpoint.commit_index.get_epoch());
        let (chain, own_epoch) = (handle.get_chain(), handle.get_federation().epoch);
        if epoch < own_epoch {
            let error = format!("it is in epoch {epoch}; expected epoch {own_epoch}");
            return Err(PollError(error, false));
        }
        // Once the log is in that epoch, the ledger compares the chain with it.
        if epoch <= chain.get_latest_epoch() || self.get_stored_epoch() >= Some(epoch) {
            return Ok(());
        }
        let upstreams = &handle.0.upstreams;
        let mut replacement = None;
        if !chain.has_committee(&certificate.checkpoint.committee_digest) {
            let request = fetch_replacement(&upstreams.servers[index].client, &chain);
            replacement = timeout(POLL_TIMEOUT, request).await.unwrap_or(None);
        }
        // The ledger drops a transition within a void log, so only its certificate can prove the resume.
        if let Some((number, certificate)) = &replacement
            && *number == chain.get_latest_configuration().number
            && certificate.checkpoint.commit_index.get_epoch() > own_epoch
        {
            return self.raise_target(Box::new(certificate.clone())).await;
        }
        let certificate = certificate.clone();
        let verify = move || {
            let certificate = replacement.as_ref().map_or(&certificate, |it| &it.1);
            let rollback = match replacement {
                Some((number, _)) => chain.verify_rollback(number, certificate),
                None => chain.find_rollback(certificate),
            }?;
            let epoch = certificate.checkpoint.commit_index.get_epoch();
            Some((VoidTransition::new(&chain, rollback, epoch.max(own_epoch)), rollback.is_proven))
        };
        let Some((transition, is_proven)) = handle.0.workers.run_job(verify).await else {
            return Ok(());
        };
        let mut indexes = self.resumed_indexes.lock();
        indexes.insert(index);
        if is_proven {
            *self.resume.lock() = Some(Resume::Proven(transition.epoch, Some(transition)));
        } else if indexes.len() >= upstreams.table.lock().get_majority() {
            self.resume.lock().get_or_insert(Resume::Unproven(transition));
        }
        let error = format!("its log of epoch {epoch} lacks a change of the configuration");
        Err(PollError(error, false))
    }

    /// Verifies `certificate` and makes it the ledger's target, unless that has its entries.
    async fn raise_target(&self, certificate: Box<CommitCertificate>) -> Result<(), PollError> {
        let (key, own_epoch) =
            (get_target_key(&certificate.checkpoint), self.handle.get_federation().epoch);
        // That upstream is behind a transition.
        if !self.handle.get_chain().is_current_checkpoint(&certificate.checkpoint) {
            return Ok(());
        }
        let mut target = self.target.lock().await;
        // The ledger drops a target that its chain contradicts, and may then remove a void transition.
        if !Arc::ptr_eq(&target.chain, &self.handle.get_chain()) {
            *target = Target::from_stored_log(self.handle);
        }
        let is_later_epoch = key.0 > own_epoch;
        // That upstream's next poll brings a newer certificate.
        if !is_later_epoch && (Some(key) <= target.key || Instant::now() < target.next_allowed_at) {
            return Ok(());
        }
        let started_at = Instant::now();
        let certificate = self.verify_certificate(certificate).await?;
        if is_later_epoch {
            self.resume.lock().get_or_insert(Resume::Proven(key.0, None));
            return Ok(());
        }
        (target.key, target.next_allowed_at) =
            (Some(key), started_at + MIN_TARGET_INTERVAL * 3 / 4);
        let request = LedgerRequest::CatchUp(certificate);
        self.handle.0.inboxes.ledger.push(LedgerInput::Request(request).into());
        Ok(())
    }

    async fn verify_certificate(
        &self,
        certificate: Box<CommitCertificate>,
    ) -> Result<Box<CommitCertificate>, PollError> {
        let chain = self.handle.get_chain();
        let verify = move || {
            let result = chain.verify_certificate(&certificate);
            result.map(|()| certificate)
        };
        self.handle.0.workers.run_job(verify).await.map_err(|error| {
            let message = format!("its certificate is not valid in this federation: {error}");
            PollError(message, true)
        })
    }

    /// Returns the epoch of the served log, unless that has no commit.
    fn get_stored_epoch(&self) -> Option<Epoch> {
        self.handle.get_view().certificate.map(|it| it.checkpoint.commit_index.get_epoch())
    }

    fn send_link_event(&self, index: usize, event: LinkEvent) {
        let peer = ServerIndex(index as u16);
        self.handle.0.inboxes.ledger.push(LedgerInput::Link { peer, event }.into());
    }
}
