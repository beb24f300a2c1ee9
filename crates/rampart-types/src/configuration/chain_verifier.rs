//! A [`Verifier`] whose commit certificates follow a chain of configurations (M10).

use super::{CertificateError, ConfigurationChain};
use crate::crypto::{InvalidShares, QuorumError, QuorumVerifier, ShareSubject, Verifier};
use crate::{
    BlsPublicKey, BlsSignature, CommitCertificate, Event, QuorumSignature, Round, ServerIndex,
    ServerSet, SignatureShare, Statement, Vertex,
};
use std::sync::Arc;

/// Verifies a checkpoint under its configuration in `chain`, and leaves all else to `inner`.
pub struct ChainVerifier {
    pub chain: Arc<ConfigurationChain>,
    pub inner: Arc<dyn Verifier>,
    /// Whether every certificate of earlier members is valid. Their keys may have been stolen since, so
    /// only one that passes [`ConfigurationChain::is_fork_evidence`] may halt a server.
    pub accepts_retired_keys: bool,
}

impl QuorumVerifier for ChainVerifier {
    fn verify_quorum_of_keys(
        &self,
        certificate_keys: &[&BlsPublicKey],
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        self.inner.verify_quorum_of_keys(certificate_keys, statement, quorum)
    }
}

impl Verifier for ChainVerifier {
    fn verify_quorum(
        &self,
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        let Statement::Checkpoint(checkpoint) = *statement else {
            return self.inner.verify_quorum(statement, quorum);
        };
        let certificate = CommitCertificate { checkpoint, quorum: quorum.clone() };
        if !self.accepts_retired_keys {
            let is_valid = self.chain.is_fork_evidence(&certificate);
            return is_valid.then_some(()).ok_or(QuorumError::InvalidSignature);
        }
        self.chain.verify_certificate(&certificate).map_err(|error| match error {
            CertificateError::Quorum(error) => error,
            CertificateError::CommitteeDigest { .. } => QuorumError::InvalidSignature,
        })
    }

    fn find_invalid_vertices(&self, vertices: &[&Vertex]) -> Vec<usize> {
        self.inner.find_invalid_vertices(vertices)
    }

    fn find_invalid_events(&self, events: &[&Event]) -> Vec<usize> {
        self.inner.find_invalid_events(events)
    }

    fn combine_coin(
        &self,
        round: Round,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<BlsSignature, InvalidShares> {
        self.inner.combine_coin(round, shares)
    }

    fn verify_coin(&self, round: Round, signature: &BlsSignature) -> bool {
        self.inner.verify_coin(round, signature)
    }

    fn find_invalid_shares(
        &self,
        subject: &ShareSubject,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> ServerSet {
        self.inner.find_invalid_shares(subject, shares)
    }

    fn aggregate_shares(
        &self,
        statement: &Statement,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<QuorumSignature, InvalidShares> {
        self.inner.aggregate_shares(statement, shares)
    }
}
