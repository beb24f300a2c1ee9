//! Signs registrations with the work that the federation requires (N4).

use crate::policy::HEDGE_DELAY;
use crate::{ClientError, FederationClient, SubmitOutcome};
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_types::crypto::AccountSigner;
use rampart_types::{EntryContent, Event, EventHeader, EventKind, Nonce, Verdict, find_nonce};

/// The nonces that are tried between two yields. They take about 1 ms.
const NONCES_PER_STEP: u64 = 2048;
/// The limit on the work of one registration. It takes about half an hour.
pub(crate) const MAX_WORK_BITS: u64 = 32;

impl FederationClient {
    /// Signs and submits a registration, and signs it again with more work after the verdict
    /// `insufficient_work`. Returns the last event, which a retry needs, and its outcome.
    pub async fn register(
        &self,
        account: &AccountSigner,
        body: &[u8],
    ) -> Result<(Event, SubmitOutcome), ClientError> {
        let mut event = self.sign_event(account, EventKind::Registration, body).await?;
        loop {
            let outcome = self.submit(&event).await;
            if !outcome.has_insufficient_work() {
                return Ok((event, outcome));
            }
            event = self.sign_with_more_work(account, &event).await?;
        }
    }

    /// Signs the content of a registration that was `rejected` for insufficient work.
    pub async fn sign_with_more_work(
        &self,
        account: &AccountSigner,
        rejected: &Event,
    ) -> Result<Event, ClientError> {
        // The certified verdict raises the work, whatever the servers report.
        let min_work_bits = rejected.get_id().count_work_bits() + 1;
        self.sign_with_work(account, EventKind::Registration, rejected.get_body(), min_work_bits)
            .await
    }

    pub(crate) async fn sign_with_work(
        &self,
        account: &AccountSigner,
        kind: EventKind,
        body: &[u8],
        mut work_bits: u64,
    ) -> Result<Event, ClientError> {
        let expiry_position = self.fetch_expiry_position().await?;
        if kind == EventKind::Registration {
            work_bits = work_bits.max(self.fetch_work_bits().await);
        }
        if work_bits > MAX_WORK_BITS {
            return Err(ClientError::ExcessiveWork(work_bits));
        }
        let federation_id = &self.get_federation().id;
        loop {
            let nonce = getrandom::u64().expect("the operating system provides randomness");
            let (key, nonce) = (account.get_account_key(), Nonce(nonce.to_le_bytes()));
            let header = EventHeader { account: key, kind, expiry_position, nonce };
            match find_nonce(federation_id, header, body, work_bits, NONCES_PER_STEP)? {
                Some(nonce) => {
                    return Ok(account.sign_event(
                        federation_id,
                        kind,
                        expiry_position,
                        nonce,
                        body,
                    )?);
                }
                None => tokio::task::yield_now().await,
            }
        }
    }

    /// Returns the highest work that `f + 1` servers, or all listed ones, report within the hedge delay.
    /// A liar cannot raise it, and too low a result costs only a rejected event.
    async fn fetch_work_bits(&self) -> u64 {
        let witness_count = self.get_weak_quorum().min(self.servers.len());
        let server_count = self.count_responsive_servers().min(2 * witness_count - 1);
        let indexes = self.list_responsive_servers_first().into_iter().take(server_count);
        let replies: FuturesUnordered<_> = indexes.map(|it| self.fetch_server_status(it)).collect();
        let replies: Vec<_> = replies.take_until(tokio::time::sleep(HEDGE_DELAY)).collect().await;
        let mut values: Vec<_> =
            replies.iter().flatten().map(|it| it.body.registration_work_bits).collect();
        values.sort_unstable_by(|left, right| right.cmp(left));
        values.get(witness_count - 1).copied().unwrap_or(0)
    }
}

impl SubmitOutcome {
    /// Returns whether the event is a saved registration with the verdict `insufficient_work`.
    pub fn has_insufficient_work(&self) -> bool {
        matches!(self, Self::Saved(saved) if matches!(
            saved.get_entry().content,
            EntryContent::Event { verdict: Verdict::InsufficientWork, .. }
        ))
    }
}
