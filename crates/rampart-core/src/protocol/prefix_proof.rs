//! The proof that a certified log starts with given entries.

use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{Checkpoint, CommitCertificate, Digest, Position, crypto::Verifier, merkle};

/// The Merkle root of the first `size` entries of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPrefix {
    pub size: Position,
    pub root: Digest,
}

impl From<Checkpoint> for LogPrefix {
    fn from(checkpoint: Checkpoint) -> Self {
        Self { size: checkpoint.log_size, root: checkpoint.log_root }
    }
}

/// Claims that the log of `certificate` starts with `prefix`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PrefixProof {
    pub prefix: LogPrefix,
    pub certificate: CommitCertificate,
    pub consistency_proof: Vec<Digest>,
}

/// The proof that a certified log starts with all its entries.
impl From<CommitCertificate> for PrefixProof {
    fn from(certificate: CommitCertificate) -> Self {
        Self { prefix: certificate.checkpoint.into(), certificate, consistency_proof: Vec::new() }
    }
}

impl PrefixProof {
    /// Returns whether the consistency proof and the certificate are valid.
    pub fn is_valid(&self, verifier: &dyn Verifier) -> bool {
        let Self { prefix, certificate, consistency_proof } = self;
        let LogPrefix { size, root } = certificate.checkpoint.into();
        merkle::verify_consistency(prefix.size.0, &prefix.root, size.0, &root, consistency_proof)
            .is_ok()
            && verifier.verify_quorum(&certificate.to_statement(), &certificate.quorum).is_ok()
    }
}
