//! The servers that have answered a poll with signers whose chain has yet to arrive. Until it has,
//! the known signers may be retired.
//!
//! A claim counts if `f + 1` servers make one, or if its server proves that the known signers have
//! certified a further transition. That proof is small whatever the size of the transition.

use crate::chain::is_transient;
use crate::policy::{CHAIN_IMPORT_INTERVAL, HEDGE_DELAY};
use crate::{ClientError, FederationClient};
use futures::future::{Either, join, join_all, pending, select};
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_types::api::Labelled;
use rampart_types::{Checkpoint, ConfigurationChain, ConfigurationNumber, Digest, Epoch};
use std::collections::{BTreeSet, HashMap};
use std::{pin::pin, sync::MutexGuard};
use tokio::time::{Instant, sleep, timeout};

/// Servers are identified by their indexes in the client's list.
#[derive(Default)]
pub(crate) struct SignerClaims {
    /// The unknown `committee_digest` of each server that has not failed to prove it.
    claimed_digests: HashMap<usize, Digest>,
    refuted_digests: HashMap<usize, Digest>,
    /// The servers for whose claims a poll has timed out since the last change of the chain.
    expired_indexes: BTreeSet<usize>,
    /// For each server that has named known signers, its unverified checkpoint.
    other_replies: HashMap<usize, Checkpoint>,
    /// Those of `other_replies` that were `current`.
    current_indexes: BTreeSet<usize>,
    /// The servers that have had a failed request for a checkpoint since their claims were last reopened.
    interrupted_indexes: BTreeSet<usize>,
    /// The servers for which no request for a proof has ended since their last wait began.
    unanswered_indexes: BTreeSet<usize>,
    /// The last reopening of a claim. A wait that has missed its expiry starts again.
    reopen_time: Option<Instant>,
    /// For each server that has proven a claim, the verified final checkpoint of that transition.
    proofs: HashMap<usize, Checkpoint>,
    /// The latest of `proofs` whose transition no server had delivered when its claim expired.
    overdue_transition: Option<Checkpoint>,
    /// The last configuration that `claimed_digests` was compared with.
    checked_number: ConfigurationNumber,
}

fn has_committee(chain: &ConfigurationChain, digest: &Digest) -> bool {
    let mut transitions = chain.list_transitions_after(ConfigurationNumber(0)).iter();
    chain.get_latest_configuration().committee_digest == *digest
        || transitions.any(|it| it.certificate.checkpoint.committee_digest == *digest)
}

/// Returns whether `chain` lacks the transition with the verified `final_checkpoint`, and no resume
/// up to `known_epoch` can have voided it.
fn lacks_transition(
    chain: &ConfigurationChain,
    known_epoch: Epoch,
    final_checkpoint: &Checkpoint,
) -> bool {
    let latest = chain.get_latest_configuration();
    let epoch = final_checkpoint.commit_index.get_epoch();
    epoch > known_epoch
        || epoch == known_epoch
            && final_checkpoint.committee_digest == latest.committee_digest
            && chain.find_configuration_number(final_checkpoint.log_size) == latest.number
}

impl SignerClaims {
    /// Records the unverified `checkpoint` with which a server has answered a poll. Returns
    /// whether that is a claim of unknown signers.
    pub fn record_reply(
        &mut self,
        chain: &ConfigurationChain,
        server_index: usize,
        checkpoint: Checkpoint,
        is_current: bool,
    ) -> bool {
        let digest = checkpoint.committee_digest;
        self.claimed_digests.remove(&server_index);
        self.other_replies.remove(&server_index);
        self.current_indexes.remove(&server_index);
        // An outage may have let the claim expire. Beside a `current` server, a liar could so delay every poll.
        if self.current_indexes.is_empty()
            && self.expired_indexes.contains(&server_index)
            && (self.interrupted_indexes.remove(&server_index)
                || self.unanswered_indexes.contains(&server_index))
        {
            self.expired_indexes.remove(&server_index);
            self.reopen_time = Some(Instant::now());
        }
        if has_committee(chain, &digest) {
            self.other_replies.insert(server_index, checkpoint);
            self.current_indexes.extend(is_current.then_some(server_index));
        } else if self.refuted_digests.get(&server_index) != Some(&digest) {
            self.claimed_digests.insert(server_index, digest);
        }
        self.claimed_digests.contains_key(&server_index)
    }

    /// Records that a request for the checkpoint of a server has failed.
    pub fn record_failure(&mut self, server_index: usize) {
        self.interrupted_indexes.insert(server_index);
        self.current_indexes.remove(&server_index);
    }

    /// Records that the chain of a server lacks the signers of `digest`.
    pub fn refute_claim(&mut self, server_index: usize, digest: Digest) {
        self.refuted_digests.insert(server_index, digest);
        self.claimed_digests.remove(&server_index);
    }

    /// Returns whether the claims count: those of `f + 1` servers, or a proven one whose chain is overdue.
    pub fn has_credible_claims(&mut self, chain: &ConfigurationChain, known_epoch: Epoch) -> bool {
        self.remove_proven_claims(chain);
        self.claimed_digests.len()
            > chain.get_latest_configuration().get_committee().get_max_faulty()
            || self.find_overdue_transition(chain, known_epoch).is_some()
    }

    /// Returns the final checkpoint of a proven transition that `chain` still lacks after a poll.
    fn find_overdue_transition(
        &mut self,
        chain: &ConfigurationChain,
        known_epoch: Epoch,
    ) -> Option<Checkpoint> {
        self.overdue_transition.take_if(|it| !lacks_transition(chain, known_epoch, it));
        self.overdue_transition
    }

    fn expire_claims(
        &mut self,
        chain: &ConfigurationChain,
        known_epoch: Epoch,
        indexes: &BTreeSet<usize>,
    ) {
        self.expired_indexes.extend(indexes);
        let proofs = indexes.iter().filter_map(|it| self.proofs.get(it).copied());
        self.overdue_transition = (proofs.chain(self.overdue_transition))
            .filter(|it| lacks_transition(chain, known_epoch, it))
            .max_by_key(|it| it.commit_index);
    }

    fn remove_proven_claims(&mut self, chain: &ConfigurationChain) {
        let number = chain.get_latest_configuration().number;
        if std::mem::replace(&mut self.checked_number, number) != number {
            self.claimed_digests.retain(|_, digest| !has_committee(chain, digest));
            self.expired_indexes.clear();
        }
    }
}

impl FederationClient {
    pub(crate) fn lock_signer_claims(&self) -> MutexGuard<'_, SignerClaims> {
        self.signer_claims.lock().expect("no holder of the lock panics")
    }

    /// Returns the servers whose claims are not proven, refuted or expired.
    pub(crate) fn list_open_claims(&self) -> BTreeSet<usize> {
        let (chain, mut claims) = (self.get_verifier().get_chain(), self.lock_signer_claims());
        claims.remove_proven_claims(&chain);
        let indexes = claims.claimed_digests.keys().copied();
        indexes.filter(|index| !claims.expired_indexes.contains(index)).collect()
    }

    fn has_credible_claims(&self) -> bool {
        let (epoch, chain) = (self.get_known_epoch(), self.get_verifier().get_chain());
        self.lock_signer_claims().has_credible_claims(&chain, epoch)
    }

    /// Waits for the end of another server's download, if the claim of the server at `index` would
    /// also count without its chain. Otherwise the wait could let the poll confirm retired signers.
    pub(crate) async fn wait_for_download_lock(
        &self,
        index: usize,
    ) -> Option<futures::lock::MutexGuard<'_, ()>> {
        // Release 0.4.0 serves no proofs. A liar can only delay its own download.
        let can_delay_download = async {
            self.has_credible_claims()
                || self.servers[index]
                    .get_handover_proof(self.get_configuration_number())
                    .await
                    .is_ok()
        };
        match select(self.chain_state.download_lock.lock(), pin!(can_delay_download)).await {
            Either::Left((guard, _)) => Some(guard),
            Either::Right((true, lock)) => Some(lock.await),
            Either::Right((false, _)) => None,
        }
    }

    /// Waits for the chains of the open claims, because one honest server may be the only informed one.
    pub(crate) async fn wait_for_claims(&self) {
        let indexes = self.list_open_claims();
        if indexes.is_empty() || self.servers.len() == 1 {
            return;
        }
        // Otherwise a liar could prolong the wait with real changes of parameters, or withhold a proven one.
        let mut other_replies = Vec::from_iter(self.lock_signer_claims().other_replies.clone());
        other_replies.sort_by_key(|it| it.1.commit_index);
        let download_chain = |index: usize| {
            self.retry_request(move || {
                self.download_chain(&self.servers[index], self.get_configuration_number())
            })
        };
        let sources = other_replies.iter().rev().take(self.get_weak_quorum());
        let downloads = join(join_all(sources.map(|it| download_chain(it.0))), pending::<()>());
        select(pin!(self.wait_for_chain(&indexes)), pin!(downloads)).await;
    }

    /// Asks the servers at `indexes` to prove their claims, until these are closed. They expire after
    /// a poll timeout without a new verified transition, which no liar can forge.
    async fn wait_for_chain(&self, indexes: &BTreeSet<usize>) {
        let (mut known_number, mut progress_time) =
            (self.get_configuration_number(), Instant::now());
        let (mut requests, mut queried_digest) = (FuturesUnordered::new(), None);
        while !self.list_open_claims().is_disjoint(indexes) {
            if self.lock_signer_claims().reopen_time > Some(progress_time) {
                (progress_time, queried_digest) = (Instant::now(), None);
            }
            let number = self.get_configuration_number();
            if std::mem::replace(&mut known_number, number) != number {
                progress_time = Instant::now();
            }
            let digest =
                self.get_verifier().get_chain().get_latest_configuration().committee_digest;
            // Without a `current` server, the others are likely to be outdated.
            let timeout_factor =
                if self.lock_signer_claims().current_indexes.is_empty() { 2 } else { 1 };
            // Each committee needs its own proofs, which would slow down a chain that keeps arriving.
            let is_due = progress_time.elapsed() >= HEDGE_DELAY.min(self.get_poll_timeout())
                || queried_digest.is_none() && !self.has_credible_claims();
            if is_due && queried_digest.replace(digest) != Some(digest) {
                progress_time = Instant::now();
                let open_indexes = &self.list_open_claims() & indexes;
                requests = open_indexes.into_iter().map(|it| self.fetch_claim_proof(it)).collect();
            } else if progress_time.elapsed() >= timeout_factor * self.get_poll_timeout() {
                let (epoch, chain) = (self.get_known_epoch(), self.get_verifier().get_chain());
                return self.lock_signer_claims().expire_claims(&chain, epoch, indexes);
            }
            let run_requests = join(requests.by_ref().count(), pending::<()>());
            let _ = timeout(CHAIN_IMPORT_INTERVAL, run_requests).await;
        }
    }

    /// Records the proof of the server at `index` that a transition follows the known chain, if it has one.
    /// A resume may have voided the end of that chain, so it asks for the handover of each committee, newest first.
    async fn fetch_claim_proof(&self, index: usize) {
        let chain = self.export_chain().configurations.into_iter().rev();
        let handovers = chain.filter(|it| it.change.dealings_digest.is_some());
        let numbers =
            Vec::from_iter(handovers.map(|it| it.change.number).chain([ConfigurationNumber(0)]));
        self.lock_signer_claims().unanswered_indexes.insert(index);
        for number in numbers {
            let request = || async move {
                let reply = self.servers[index].get_handover_proof(number).await;
                self.lock_signer_claims().unanswered_indexes.remove(&index);
                reply
            };
            let Some(Labelled { body: header, .. }) = self.retry_request(request).await else {
                continue;
            };
            let chain = self.get_verifier().get_chain();
            if chain.verify_next_header(&header).is_ok()
                || chain.find_rollback(&header.certificate).is_some_and(|it| it.is_proven)
            {
                self.lock_signer_claims().proofs.insert(index, header.certificate.checkpoint);
                return;
            }
        }
    }

    /// Repeats `request` after each transient error. Returns `None` after any other.
    async fn retry_request<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Option<T> {
        loop {
            match request().await {
                Err(error) if is_transient(&error) => sleep(self.retry_config.retry_delay).await,
                result => return result.ok(),
            }
        }
    }

    /// Downloads an overdue transition from the server at `index`, if its `checkpoint` follows that.
    pub(crate) async fn download_overdue_transition(&self, index: usize, checkpoint: &Checkpoint) {
        let overdue = {
            let (epoch, chain) = (self.get_known_epoch(), self.get_verifier().get_chain());
            self.lock_signer_claims().find_overdue_transition(&chain, epoch)
        };
        if overdue.is_some_and(|it| it.commit_index <= checkpoint.commit_index) {
            // After an error, the caller refuses `checkpoint`.
            let _ =
                self.download_chain(&self.servers[index], self.get_configuration_number()).await;
        }
    }
}
