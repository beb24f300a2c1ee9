//! The second exchange: each participant's approval or complaints, and the result.

use super::{
    CeremonyError, Dealing, Dealings, Fault, Faults, Message, Signed, ensure_no_faults,
    signed::SignedDigest,
};
use crate::crypto::{
    OperatorSecrets, ServerSecrets, lagrange::get_evaluation_point, secrets::BlsSecretKey,
    verify_genesis_keys,
};
use crate::{BlsPublicKey, BlsSignature, Federation, Genesis, ServerIndex};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

/// One participant's verdict on the dealings. Without complaints, it is an approval.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Review {
    /// The reviewed dealings. Their signatures expose a dealer that shows different ones to others.
    pub(super) dealings: Vec<SignedDigest>,
    pub complaints: Vec<Complaint>,
}

/// The claim that `dealer` gave the reviewer an invalid share, with the key that opens that share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Complaint {
    pub dealer: ServerIndex,
    pub decryption_key: BlsSignature,
}

impl Message for Review {
    const TAG: &[u8] = b"rampart/review/v1";
}

/// Dealings that every participant has approved, and the federation that they define.
pub struct Outcome<'a> {
    /// Has passed [`verify_genesis_keys`].
    pub federation: Federation,
    dealings: Dealings<'a>,
}

impl<'a> Dealings<'a> {
    /// Returns the review of the participant that holds `secrets`.
    ///
    /// The caller must never publish two different reviews for one plan. That is what makes all
    /// participants that finish agree on the genesis.
    pub fn review(&self, secrets: &OperatorSecrets) -> Result<Signed<Review>, CeremonyError> {
        let ceremony = self.ceremony;
        let reviewer = ceremony.find_participant(secrets)?;
        let find_complaint = |dealer| {
            let decryption_key = ceremony.encryption.derive_decryption_key(dealer, secrets);
            let is_valid = self.is_share_valid(dealer, reviewer, &decryption_key);
            (!is_valid).then_some(Complaint { dealer, decryption_key })
        };
        let complaints = match self.decrypt_coin_share(reviewer, secrets) {
            Some(_) => Vec::new(),
            None => ceremony.committee.iter().filter_map(find_complaint).collect(),
        };
        let review = Review { dealings: self.signed_digests.clone(), complaints };
        Ok(Signed::new(review, &ceremony.id, secrets))
    }

    /// Checks the review that `get_review` returns for each participant. Needs no secret.
    pub fn check_reviews(
        self,
        mut get_review: impl FnMut(ServerIndex) -> Option<Signed<Review>>,
    ) -> Result<Outcome<'a>, CeremonyError> {
        let mut faults = Faults::new();
        for reviewer in self.ceremony.committee.iter() {
            if let Err(fault) = self.check_review(reviewer, get_review(reviewer), &mut faults) {
                // Evidence of cheating replaces an absence, whichever is found first.
                faults.entry(reviewer).or_insert(fault);
            }
        }
        ensure_no_faults(faults)?;
        let federation = Federation::new(self.build_genesis()?)?;
        verify_genesis_keys(&federation)?;
        Ok(Outcome { federation, dealings: self })
    }

    /// Records the dealers that `review` proves faulty, and returns the reviewer's own fault.
    fn check_review(
        &self,
        reviewer: ServerIndex,
        review: Option<Signed<Review>>,
        faults: &mut Faults,
    ) -> Result<(), Fault> {
        let ceremony = self.ceremony;
        let get_identity_key = |participant| ceremony.get_descriptor(participant).identity_key;
        let review = review
            .filter(|review| review.verify(&ceremony.id, get_identity_key(reviewer)).is_some())
            .ok_or(Fault::MissingReview)?
            .content;
        let committee = ceremony.committee;
        if review.dealings.len() != committee.get_size() {
            return Err(Fault::MalformedReview);
        }
        for (dealer, reviewed) in committee.iter().zip(&review.dealings) {
            if reviewed.digest != self.signed_digests[dealer.as_usize()].digest {
                if !reviewed.is_valid::<Dealing>(&ceremony.id, get_identity_key(dealer)) {
                    return Err(Fault::MalformedReview);
                }
                faults.insert(dealer, Fault::ConflictingDealings);
            }
        }
        for Complaint { dealer, decryption_key } in review.complaints {
            // Each complaint that is examined exposes a new cheater, which bounds the work. A
            // complaint about a replaced dealing must not be judged against its replacement.
            if faults.get(&dealer).is_some_and(|fault| !fault.is_absence()) {
                continue;
            }
            if !committee.contains(dealer)
                || !ceremony.encryption.verify_decryption_key(dealer, reviewer, &decryption_key)
            {
                return Err(Fault::MalformedReview);
            }
            if self.is_share_valid(dealer, reviewer, &decryption_key) {
                return Err(Fault::FalseComplaint);
            }
            faults.insert(dealer, Fault::InvalidShare);
        }
        Ok(())
    }

    fn build_genesis(&self) -> Result<Genesis, CeremonyError> {
        let mut faults = Faults::new();
        let mut servers = Vec::new();
        for server in self.ceremony.committee.iter() {
            let coin_key = self.commitment_sum.evaluate(get_evaluation_point(server));
            // A participant that deals last can cancel its own share, but no honest one's.
            if coin_key == Default::default() {
                faults.insert(server, Fault::ZeroShare);
            }
            let descriptor = self.ceremony.get_descriptor(server);
            servers.push(descriptor.to_member(BlsPublicKey(coin_key.compress())));
        }
        ensure_no_faults(faults)?;
        Ok(Genesis {
            version: self.ceremony.plan.version,
            parameters: self.ceremony.plan.parameters.clone(),
            servers,
            coin_public_key: BlsPublicKey(self.commitment_sum.evaluate(0).compress()),
            accounts: self.ceremony.plan.accounts.clone(),
        })
    }
}

impl Outcome<'_> {
    /// Returns `secrets` together with their holder's coin share.
    pub fn derive_server_secrets(
        &self,
        secrets: &OperatorSecrets,
    ) -> Result<ServerSecrets, CeremonyError> {
        let participant = self.dealings.ceremony.find_participant(secrets)?;
        let coin_share = (self.dealings.decrypt_coin_share(participant, secrets))
            .and_then(|share| BlsSecretKey::from_scalar(&share))
            .ok_or(CeremonyError::InvalidCoinShare)?;
        Ok(ServerSecrets { operator: secrets.clone(), coin_share })
    }
}
