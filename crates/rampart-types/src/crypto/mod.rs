//! The signature operations of the protocol.
//!
//! The state machines reach cryptography only through [`Signer`] and [`Verifier`], so that a
//! simulation can substitute a cheaper scheme with the same contract.

mod absence;
mod account;
mod bls;
pub mod ceremony;
mod dealer;
mod ed25519;
mod genesis_keys;
mod invalid_shares;
mod lagrange;
mod messages;
mod polynomial;
mod search;
mod secrets;
mod signer;
mod verifier;

pub use absence::{AbsenceScope, AbsenceStatement, MAX_ABSENCE_ID_COUNT};
pub use account::{AccountSigner, has_valid_signature};
pub use dealer::deal_federation;
pub use ed25519::{BackendName, SignatureBackend, UnsupportedBackend, is_strong_key};
pub use genesis_keys::{GenesisKeyError, verify_genesis_keys};
pub use invalid_shares::{InvalidShares, ShareSubject};
pub use secrets::{OperatorSecrets, SECRETS_VERSION, ServerSecrets};
pub use signer::{MembershipError, ServerSigner};
pub use verifier::FederationVerifier;

use crate::{
    BlsSignature, Coin, Digest, Event, Federation, QuorumSignature, Round, ServerIndex, ServerSet,
    Signature, SignatureShare, Statement, VerifiedEvent, Vertex,
};

/// One server's secret keys, bound to a federation.
pub trait Signer: Send + Sync {
    /// Signs a vertex digest with the identity key.
    fn sign_vertex(&self, digest: &Digest) -> Signature;

    /// Returns this server's share of the coin that a vertex of `certifying_round` carries.
    fn sign_coin_share(&self, certifying_round: Round) -> SignatureShare;

    /// Signs `statement` with the certificate key.
    fn sign_statement(&self, statement: &Statement) -> SignatureShare;
}

/// A federation's public keys. Every result is a function of the arguments alone.
pub trait Verifier: QuorumVerifier {
    /// Returns the ascending indexes of the `vertices` whose signature is invalid.
    /// Every author must be a member of the committee.
    fn find_invalid_vertices(&self, vertices: &[&Vertex]) -> Vec<usize>;

    /// Returns the ascending indexes of the `events` whose signature is invalid under ZIP-215,
    /// or that register a small-order key.
    fn find_invalid_events(&self, events: &[&Event]) -> Vec<usize>;

    /// Combines exactly `f + 1` unchecked shares of distinct servers and verifies the result.
    fn combine_coin(
        &self,
        certifying_round: Round,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<BlsSignature, InvalidShares>;

    /// Returns whether `signature` is what [`Self::combine_coin`] returns for `certifying_round`.
    fn verify_coin(&self, certifying_round: Round, signature: &BlsSignature) -> bool;

    /// Aggregates at least `q` unchecked shares of distinct servers and verifies the result.
    fn aggregate_shares(
        &self,
        statement: &Statement,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<QuorumSignature, InvalidShares>;

    /// Returns exactly the servers whose share is invalid. `shares` must be of distinct servers, and
    /// take at most one pairing check each.
    fn find_invalid_shares(
        &self,
        subject: &ShareSubject,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> ServerSet;

    /// Checks that a quorum signed `statement`.
    fn verify_quorum(
        &self,
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError>;
}

/// Verifies the quorum signatures of any configuration of one federation.
pub trait QuorumVerifier: Send + Sync {
    /// Checks that a quorum of the members with `certificate_keys` signed `statement`. There must
    /// be a key for each member of a valid committee, with a verified proof of possession.
    fn verify_quorum_of_keys(
        &self,
        certificate_keys: &[&crate::BlsPublicKey],
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError>;
}

/// The reason that a quorum signature is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    #[error("signer bitmap has {actual} bytes; expected {expected}")]
    BitmapSize { expected: usize, actual: usize },
    #[error("signer index {0} is outside the committee")]
    UnknownSigner(ServerIndex),
    #[error("certificate has {actual} signers; a quorum is {expected}")]
    TooFewSigners { expected: usize, actual: usize },
    #[error("aggregate signature is invalid for this statement and federation")]
    InvalidSignature,
}

impl QuorumError {
    /// Returns the stable name of the failed check, which the published test vectors use.
    pub fn get_reason(&self) -> &'static str {
        match self {
            Self::BitmapSize { .. } => "bitmap_size",
            Self::UnknownSigner(_) => "unknown_signer",
            Self::TooFewSigners { .. } => "too_few_signers",
            Self::InvalidSignature => "certificate_signature",
        }
    }
}

impl QuorumSignature {
    /// Returns the signers if the bitmap is well-formed and names a quorum of `committee`.
    pub fn decode_signers(&self, committee: crate::Committee) -> Result<ServerSet, QuorumError> {
        let (expected, actual) = (committee.get_size().div_ceil(8), self.signers.len());
        let signers = ServerSet::from_bitmap(&self.signers)
            .filter(|_| actual == expected)
            .ok_or(QuorumError::BitmapSize { expected, actual })?;
        if let Some(signer) = signers.iter().find(|signer| !committee.contains(*signer)) {
            return Err(QuorumError::UnknownSigner(signer));
        }
        match (committee.get_quorum(), signers.len()) {
            (expected, actual) if actual < expected => {
                Err(QuorumError::TooFewSigners { expected, actual })
            }
            _ => Ok(signers),
        }
    }
}

/// Returns the coin of a verified threshold `signature`.
pub fn derive_coin(signature: &BlsSignature) -> Coin {
    Coin(Digest::compute_sha256(&[messages::COIN_TAG, &signature.0]).0)
}

/// Returns whether the member `signer` has signed `statement` with `share`.
pub fn verify_share(
    federation: &Federation,
    signer: ServerIndex,
    statement: &Statement,
    share: &SignatureShare,
) -> bool {
    let key = &federation.get_member(signer).certificate_key;
    bls::verify_share(share, &statement.build_message(&federation.id), key)
}

/// Verifies `events` together. Each result is the verified event, or `None` if it is invalid.
pub fn verify_events(verifier: &dyn Verifier, events: Vec<Event>) -> Vec<Option<VerifiedEvent>> {
    let invalid_indexes = verifier.find_invalid_events(&events.iter().collect::<Vec<_>>());
    let mut results: Vec<_> = events.into_iter().map(|event| Some(VerifiedEvent(event))).collect();
    for index in invalid_indexes {
        results[index] = None;
    }
    results
}
