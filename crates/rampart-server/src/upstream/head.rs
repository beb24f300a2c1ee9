//! Polls the upstreams for their certificates and labels, and gives the ledger its targets.

use super::publish_status;
use crate::{ServerHandle, read_clock};
use futures::future::join_all;
use parking_lot::Mutex;
use rampart_core::ledger::LedgerInput;
use rampart_core::protocol::{LedgerRequest, SyncReply};
use rampart_core::{LinkEvent, Timestamp};
use rampart_types::{Checkpoint, CommitCertificate, Epoch, Position, ServerIndex};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// The time for which an idle upstream holds a poll. It adds to the mirror's staleness.
pub(super) const POLL_WAIT: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// The shortest time between two targets, and between two polls of one upstream. A target costs a
/// signature check and an fsync, and only small federations commit more often.
const MIN_TARGET_INTERVAL: Duration = Duration::from_millis(40);
const ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after an invalid certificate.
const EXCLUSION_DURATION: Duration = Duration::from_secs(60);

/// Orders the certificates that are worth a download. An empty commit is not.
type TargetKey = (Epoch, Position);

fn get_target_key(checkpoint: &Checkpoint) -> TargetKey {
    (checkpoint.commit_index.get_epoch(), checkpoint.log_size)
}

/// The last certificate that the ledger has got.
struct Target {
    key: Option<TargetKey>,
    next_allowed_at: Instant,
}

/// Why a poll has failed, and the pause before the next one.
struct PollError(String, Duration);

/// Follows the upstreams while the server is a mirror. Returns a later epoch once a valid
/// certificate shows it (R6).
pub(crate) async fn follow_upstreams(handle: &ServerHandle) -> Epoch {
    if handle.uses_upstreams() {
        let key = handle.get_view().certificate.map(|it| get_target_key(&it.checkpoint));
        let poller = Poller {
            handle,
            target: tokio::sync::Mutex::new(Target { key, next_allowed_at: Instant::now() }),
            later_epoch: Mutex::default(),
        };
        handle.0.inboxes.ledger.push(LedgerInput::Request(LedgerRequest::SetFollower(true)).into());
        let upstream_count = handle.0.upstreams.servers.len();
        let polls = join_all((0..upstream_count).map(|index| poller.poll_upstream(index)));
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
        if let Some(epoch) = *poller.later_epoch.lock() {
            return epoch;
        }
    }
    std::future::pending().await
}

struct Poller<'a> {
    handle: &'a ServerHandle,
    /// Locked during a verification, so that the upstreams' equal certificates cost one.
    target: tokio::sync::Mutex<Target>,
    later_epoch: Mutex<Option<Epoch>>,
}

impl Poller<'_> {
    async fn poll_upstream(&self, index: usize) {
        let (handle, upstreams) = (self.handle, &self.handle.0.upstreams);
        let url = upstreams.servers[index].client.get_url();
        let (mut is_connected, mut has_failed) = (false, false);
        while handle.uses_upstreams() && self.later_epoch.lock().is_none() {
            let started_at = Instant::now();
            match self.fetch_head(index, is_connected).await {
                Ok(()) => {
                    if !std::mem::replace(&mut is_connected, true) {
                        tracing::info!(url, "connected to an upstream");
                    }
                    has_failed = false;
                    sleep_until(started_at + MIN_TARGET_INTERVAL).await;
                }
                Err(PollError(error, pause)) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(url, error, "an upstream has failed");
                    }
                    is_connected = false;
                    self.send_link_event(index, LinkEvent::Disconnected);
                    upstreams.table.lock().record_error(index, error);
                    publish_status(handle);
                    sleep(pause).await;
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
            .map_err(|error| PollError(error, ERROR_RETRY_INTERVAL))?;
        let SyncReply::Head { certificate, staleness_ms, wait_ms } = reply.body else {
            return Err(PollError("the reply has no head".into(), ERROR_RETRY_INTERVAL));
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
        let mut has_unknown_signers = false;
        if let Some(certificate) = certificate {
            if self.handle.get_chain().has_committee(&certificate.checkpoint.committee_digest) {
                self.raise_target(certificate).await?;
            } else {
                has_unknown_signers = true;
                // The ledger fetches the chain, and a later poll verifies the certificate.
                let request = LedgerRequest::Observe(ServerIndex(index as u16), certificate);
                self.handle.0.inboxes.ledger.push(LedgerInput::Request(request).into());
            }
        }
        let mut table = upstreams.table.lock();
        // The positions of another federation must confirm nothing.
        table.record_reply(
            index,
            reply.label,
            complete_until.filter(|_| !has_unknown_signers),
            now,
        );
        if has_unknown_signers {
            table.record_unknown_signers(index);
        }
        drop(table);
        publish_status(self.handle);
        Ok(())
    }

    /// Verifies `certificate` and makes it the ledger's target, unless that has its entries.
    async fn raise_target(&self, certificate: Box<CommitCertificate>) -> Result<(), PollError> {
        let (key, own_epoch) =
            (get_target_key(&certificate.checkpoint), self.handle.get_federation().epoch);
        if key.0 < own_epoch {
            let error = format!("it is in epoch {}; expected epoch {own_epoch}", key.0);
            return Err(PollError(error, ERROR_RETRY_INTERVAL));
        }
        // That upstream is behind a transition.
        if !self.handle.get_chain().is_current_checkpoint(&certificate.checkpoint) {
            return Ok(());
        }
        let mut target = self.target.lock().await;
        let is_later_epoch = key.0 > own_epoch;
        // That upstream's next poll brings a newer certificate.
        if !is_later_epoch && (Some(key) <= target.key || Instant::now() < target.next_allowed_at) {
            return Ok(());
        }
        let started_at = Instant::now();
        let certificate = self.verify_certificate(certificate).await?;
        if is_later_epoch {
            *self.later_epoch.lock() = Some(key.0);
            return Ok(());
        }
        *target =
            Target { key: Some(key), next_allowed_at: started_at + MIN_TARGET_INTERVAL * 3 / 4 };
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
            PollError(message, EXCLUSION_DURATION)
        })
    }

    fn send_link_event(&self, index: usize, event: LinkEvent) {
        let peer = ServerIndex(index as u16);
        self.handle.0.inboxes.ledger.push(LedgerInput::Link { peer, event }.into());
    }
}
