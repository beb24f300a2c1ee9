//! The proof that two certificates of one epoch contradict each other.

use super::PrefixProof;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{CommitCertificate, CommitIndex, Epoch, Position, crypto::Verifier};

/// Any server can verify it, whatever its own log holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ForkProof {
    /// The certificate of the longer log does not have the higher commit index.
    Order([CommitCertificate; 2]),
    /// The two logs have different roots at one size.
    Root([PrefixProof; 2]),
}

impl ForkProof {
    /// Returns the commit index of the second certificate and a position at or before which the
    /// logs differ, if the claims contradict each other in `epoch`. Verifies no signature.
    pub fn locate_conflict(&self, epoch: Epoch) -> Option<(CommitIndex, Position)> {
        let (checkpoints, position) = match self {
            Self::Order(certificates) => {
                let checkpoints = certificates.each_ref().map(|it| it.checkpoint);
                let mut sorted = checkpoints.map(|it| (it.log_size, it.commit_index));
                sorted.sort();
                let [(short_size, short_index), (long_size, long_index)] = sorted;
                let is_conflict = short_size < long_size && short_index >= long_index;
                (checkpoints, is_conflict.then(|| short_size + 1)?)
            }
            Self::Root(proofs) => {
                let [first, second] = proofs.each_ref().map(|it| it.prefix);
                let is_conflict = first.size == second.size && first.root != second.root;
                let position = Some(first.size).filter(|size| is_conflict && size.0 > 0)?;
                (proofs.each_ref().map(|it| it.certificate.checkpoint), position)
            }
        };
        (checkpoints.iter().all(|it| it.commit_index.get_epoch() == epoch))
            .then_some((checkpoints[1].commit_index, position))
    }

    /// Returns the two certificates.
    pub fn get_certificates(&self) -> [&CommitCertificate; 2] {
        match self {
            Self::Order(certificates) => certificates.each_ref(),
            Self::Root(proofs) => proofs.each_ref().map(|proof| &proof.certificate),
        }
    }

    /// Returns whether the certificates and the consistency proofs are valid.
    pub fn is_authentic(&self, verifier: &dyn Verifier) -> bool {
        match self {
            Self::Order(certificates) => (certificates.iter())
                .all(|it| verifier.verify_quorum(&it.to_statement(), &it.quorum).is_ok()),
            Self::Root(proofs) => proofs.iter().all(|proof| proof.is_valid(verifier)),
        }
    }
}
