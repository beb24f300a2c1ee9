//! The servers that have answered a poll with signers whose chain has yet to arrive. Until it has,
//! the known signers may be retired.

use crate::FederationClient;
use crate::policy::CHAIN_IMPORT_INTERVAL;
use futures::future::{join, join_all, pending, select};
use rampart_types::{ConfigurationChain, ConfigurationNumber, Digest};
use std::collections::{BTreeSet, HashMap};
use std::{pin::pin, sync::MutexGuard};
use tokio::time::{Instant, sleep};

/// Servers are identified by their indexes in the client's list.
#[derive(Default)]
pub(crate) struct SignerClaims {
    /// The unknown `committee_digest` of each server that has not failed to prove it.
    claimed_digests: HashMap<usize, Digest>,
    refuted_digests: HashMap<usize, Digest>,
    /// The servers for whose claims a poll has timed out since the last change of the chain.
    expired_indexes: BTreeSet<usize>,
    /// For each server that has named known signers, whether it was `current`.
    other_replies: HashMap<usize, bool>,
    /// The last configuration that `claimed_digests` was compared with.
    checked_number: ConfigurationNumber,
}

fn has_committee(chain: &ConfigurationChain, digest: &Digest) -> bool {
    let mut transitions = chain.list_transitions_after(ConfigurationNumber(0)).iter();
    chain.get_latest_configuration().committee_digest == *digest
        || transitions.any(|it| it.certificate.checkpoint.committee_digest == *digest)
}

impl SignerClaims {
    /// Records the unverified `committee_digest` with which a server has answered a poll. Returns
    /// whether that is a claim of unknown signers.
    pub fn record_reply(
        &mut self,
        chain: &ConfigurationChain,
        server_index: usize,
        digest: Digest,
        is_current: bool,
    ) -> bool {
        self.claimed_digests.remove(&server_index);
        self.other_replies.remove(&server_index);
        if has_committee(chain, &digest) {
            self.other_replies.insert(server_index, is_current);
        } else if self.refuted_digests.get(&server_index) != Some(&digest) {
            self.claimed_digests.insert(server_index, digest);
        }
        self.claimed_digests.contains_key(&server_index)
    }

    /// Records that the chain of a server lacks the signers of `digest`.
    pub fn refute_claim(&mut self, server_index: usize, digest: Digest) {
        self.refuted_digests.insert(server_index, digest);
        self.claimed_digests.remove(&server_index);
    }

    /// Returns whether the claims count: those of `f + 1` servers, or of half of those that have
    /// replied if no other is `current`.
    pub fn has_credible_claims(&mut self, chain: &ConfigurationChain) -> bool {
        self.remove_proven_claims(chain);
        let claim_count = self.claimed_digests.len();
        claim_count > chain.get_latest_configuration().get_committee().get_max_faulty()
            || (1..=claim_count).contains(&self.other_replies.len())
                && !self.other_replies.values().any(|is_current| *is_current)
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

    /// Waits for the chains of the open claims, because one honest server may be the only informed one.
    /// The claims expire after a poll timeout without a new verified transition, which no liar can forge.
    pub(crate) async fn wait_for_claims(&self) {
        let indexes = self.list_open_claims();
        if indexes.is_empty() || self.servers.len() == 1 {
            return;
        }
        let first_number = self.get_configuration_number();
        let wait_for_chain = async {
            let (mut known_number, mut progress_time) = (first_number, Instant::now());
            while !self.list_open_claims().is_disjoint(&indexes) {
                let number = self.get_configuration_number();
                if std::mem::replace(&mut known_number, number) != number {
                    progress_time = Instant::now();
                } else if progress_time.elapsed() >= self.get_poll_timeout() {
                    return self.lock_signer_claims().expired_indexes.extend(&indexes);
                }
                sleep(CHAIN_IMPORT_INTERVAL).await;
            }
        };
        // Otherwise a liar could prolong the wait with real changes of parameters, one at a time.
        let (server_count, other_replies) =
            (self.get_weak_quorum(), self.lock_signer_claims().other_replies.clone());
        let other_indexes = other_replies.into_iter().filter(|it| it.1).take(server_count);
        let downloads =
            other_indexes.map(|(index, _)| self.download_chain(&self.servers[index], first_number));
        select(pin!(wait_for_chain), pin!(join(join_all(downloads), pending::<()>()))).await;
    }
}
