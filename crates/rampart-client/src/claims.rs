//! The servers that have answered a poll with signers whose chain has yet to arrive. Until it has,
//! the known signers may be retired.

use rampart_types::{ConfigurationChain, ConfigurationNumber, Digest};
use std::collections::HashMap;

/// Servers are identified by their indexes in the client's list.
#[derive(Default)]
pub(crate) struct SignerClaims {
    /// The unknown `committee_digest` of each server that has not failed to prove it.
    claimed_digests: HashMap<usize, Digest>,
    refuted_digests: HashMap<usize, Digest>,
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
        let configuration = chain.get_latest_configuration();
        if std::mem::replace(&mut self.checked_number, configuration.number) != configuration.number
        {
            self.claimed_digests.retain(|_, digest| !has_committee(chain, digest));
        }
        let claim_count = self.claimed_digests.len();
        claim_count > configuration.get_committee().get_max_faulty()
            || claim_count >= self.other_replies.len().max(1)
                && !self.other_replies.values().any(|is_current| *is_current)
    }
}
