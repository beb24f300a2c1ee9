//! A signature scheme of keyed hashes with the contract of the real one.
//!
//! The verifier holds the secret, and liars get only their own [`Signer`], so they can neither
//! forge a signature nor learn a coin without `f + 1` valid shares.

use rampart_types::crypto::{
    InvalidShares, QuorumError, QuorumVerifier, ShareSubject, Signer, Verifier,
};
use rampart_types::{
    AccountKey, BlsPublicKey, BlsSignature, Committee, Digest, Event, Federation, QuorumSignature,
    Round, ServerIndex, ServerSet, Signature, SignatureShare, Statement, Vertex,
};
use std::{cell::Cell, sync::Arc};

thread_local! {
    /// A simulation runs on one thread.
    static FAILED_CHECK_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Returns the number of pairing checks that have failed since the last call, except in share checks.
pub fn take_failed_check_count() -> usize {
    FAILED_CHECK_COUNT.take()
}

/// Counts a pairing check unless it `is_valid`, and returns that value.
fn count_failure(is_valid: bool) -> bool {
    FAILED_CHECK_COUNT.set(FAILED_CHECK_COUNT.get() + usize::from(!is_valid));
    is_valid
}

#[derive(Clone, Copy)]
enum Domain {
    Vertex,
    Event,
    Coin,
    Statement,
}

/// The keys of all servers and accounts of one federation.
#[derive(Clone)]
pub struct ModelKeys {
    federation: Arc<Federation>,
    secret: [u8; 32],
    /// Binds statements to the certificate keys of `federation`.
    keys_suffix: Vec<u8>,
    /// Set by [`super::PlantedBug::SkipEventVerification`].
    pub accepts_forged_events: bool,
}

/// One server's part of [`ModelKeys`].
pub struct ModelSigner {
    keys: ModelKeys,
    index: ServerIndex,
}

/// Hashes `tag` for one signer. The tag is secret, so a cheap bijection suffices.
fn bind_signer<const N: usize>(tag: &[u8; 32], signer: ServerIndex) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..32].copy_from_slice(tag);
    bytes[32..34].copy_from_slice(&signer.0.to_le_bytes());
    bytes
}

impl ModelKeys {
    /// Returns the keys that follow from `secret`.
    pub fn new(federation: Arc<Federation>, secret: [u8; 32]) -> Self {
        Self { federation, secret, keys_suffix: Vec::new(), accepts_forged_events: false }
    }

    /// Returns the same keys for another configuration.
    pub fn with_federation(&self, federation: Arc<Federation>) -> Self {
        let keys: Vec<_> =
            federation.configuration.members.iter().map(|it| &it.certificate_key).collect();
        Self { keys_suffix: self.compute_keys_suffix(&keys), federation, ..self.clone() }
    }

    /// Returns the signer of server `index`.
    pub fn create_signer(&self, index: ServerIndex) -> ModelSigner {
        ModelSigner { keys: self.clone(), index }
    }

    /// Signs an event's `message`, which contains the [`AccountKey`].
    pub fn sign_event(&self, message: &[u8]) -> Signature {
        Signature(bind_signer(&self.compute_tag(Domain::Event, message), ServerIndex(0)))
    }

    /// Returns the key of account `index`.
    pub fn derive_account_key(index: u64) -> AccountKey {
        AccountKey(Digest::compute_sha256(&[&index.to_le_bytes()]).0)
    }

    fn compute_tag(&self, domain: Domain, message: &[u8]) -> [u8; 32] {
        // Configuration 0 and epoch 0 add no bytes, so that each recorded seed keeps its coins.
        let (number, epoch) = (self.federation.configuration.number.0, self.federation.epoch.0);
        let is_bound = matches!(domain, Domain::Vertex | Domain::Coin);
        let suffix: &[u8] = if is_bound && number > 0 { &number.to_le_bytes() } else { &[] };
        let epoch: &[u8] = if is_bound && epoch > 0 { &epoch.to_le_bytes() } else { &[] };
        Digest::compute_sha256(&[&self.secret[..16], &[domain as u8], message, suffix, epoch]).0
    }

    /// The founders' keys add no bytes, so that each recorded seed keeps its signatures.
    fn compute_keys_suffix(&self, keys: &[&BlsPublicKey]) -> Vec<u8> {
        match self
            .federation
            .genesis
            .servers
            .iter()
            .map(|it| &it.certificate_key)
            .eq(keys.iter().copied())
        {
            true => Vec::new(),
            false => Digest::compute_sha256(&keys.iter().map(|key| &key.0[..]).collect::<Vec<_>>())
                .0
                .into(),
        }
    }

    fn compute_statement_tag(&self, statement: &Statement) -> [u8; 32] {
        self.compute_suffixed_tag(statement, &self.keys_suffix)
    }

    fn compute_suffixed_tag(&self, statement: &Statement, keys_suffix: &[u8]) -> [u8; 32] {
        self.compute_tag(
            Domain::Statement,
            &[&statement.build_message(&self.federation.id), keys_suffix].concat(),
        )
    }

    fn compute_aggregate(&self, tag: &[u8; 32], signers: &[u8]) -> BlsSignature {
        BlsSignature(bind_signer(&Digest::compute_sha256(&[tag, signers]).0, ServerIndex(0)))
    }
}

fn find_invalid_signers(tag: &[u8; 32], shares: &[(ServerIndex, SignatureShare)]) -> ServerSet {
    let invalid_shares =
        shares.iter().filter(|(signer, share)| share.0 != bind_signer(tag, *signer));
    invalid_shares.map(|(signer, _)| *signer).collect()
}

/// Returns the signers of `shares` if all are valid.
fn check_shares(
    tag: &[u8; 32],
    shares: &[(ServerIndex, SignatureShare)],
) -> Result<ServerSet, InvalidShares> {
    let signers: ServerSet = shares.iter().map(|(signer, _)| *signer).collect();
    assert_eq!(signers.len(), shares.len(), "shares must come from distinct servers");
    count_failure(find_invalid_signers(tag, shares).is_empty())
        .then_some(signers)
        .ok_or(InvalidShares)
}

impl Signer for ModelSigner {
    fn sign_vertex(&self, digest: &Digest) -> Signature {
        Signature(bind_signer(&self.keys.compute_tag(Domain::Vertex, &digest.0), self.index))
    }

    fn sign_coin_share(&self, certifying_round: Round) -> SignatureShare {
        let tag = self.keys.compute_tag(Domain::Coin, &certifying_round.0.to_le_bytes());
        SignatureShare(bind_signer(&tag, self.index))
    }

    fn sign_statement(&self, statement: &Statement) -> SignatureShare {
        SignatureShare(bind_signer(&self.keys.compute_statement_tag(statement), self.index))
    }
}

impl QuorumVerifier for ModelKeys {
    fn verify_quorum_of_keys(
        &self,
        certificate_keys: &[&BlsPublicKey],
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        quorum.decode_signers(
            Committee::new(certificate_keys.len()).expect("the committee is valid"),
        )?;
        let tag = self.compute_suffixed_tag(statement, &self.compute_keys_suffix(certificate_keys));
        let is_valid = quorum.signature == self.compute_aggregate(&tag, &quorum.signers);
        count_failure(is_valid).then_some(()).ok_or(QuorumError::InvalidSignature)
    }
}

impl Verifier for ModelKeys {
    fn find_invalid_vertices(&self, vertices: &[&Vertex]) -> Vec<usize> {
        let is_valid = |vertex: &Vertex| {
            assert!(self.federation.committee.contains(vertex.author), "author must be a member");
            let tag = self.compute_tag(Domain::Vertex, &vertex.get_digest().0);
            vertex.get_signature().0 == bind_signer(&tag, vertex.author)
        };
        (0..vertices.len()).filter(|index| !is_valid(vertices[*index])).collect()
    }

    fn find_invalid_events(&self, events: &[&Event]) -> Vec<usize> {
        let is_valid = |event: &Event| {
            self.accepts_forged_events
                || event.get_signature()
                    == self.sign_event(&event.build_message(&self.federation.id))
        };
        (0..events.len()).filter(|index| !is_valid(events[*index])).collect()
    }

    fn combine_coin(
        &self,
        certifying_round: Round,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<BlsSignature, InvalidShares> {
        let threshold = self.federation.committee.get_weak_quorum();
        assert_eq!(shares.len(), threshold, "a coin takes exactly f + 1 shares");
        let tag = self.compute_tag(Domain::Coin, &certifying_round.0.to_le_bytes());
        check_shares(&tag, shares)?;
        Ok(self.compute_aggregate(&tag, &[]))
    }

    fn verify_coin(&self, certifying_round: Round, signature: &BlsSignature) -> bool {
        let tag = self.compute_tag(Domain::Coin, &certifying_round.0.to_le_bytes());
        count_failure(*signature == self.compute_aggregate(&tag, &[]))
    }

    fn aggregate_shares(
        &self,
        statement: &Statement,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<QuorumSignature, InvalidShares> {
        let committee = self.federation.committee;
        assert!(shares.len() >= committee.get_quorum(), "a certificate takes at least q shares");
        let tag = self.compute_statement_tag(statement);
        let signers = check_shares(&tag, shares)?.to_bitmap(committee.get_size());
        Ok(QuorumSignature { signature: self.compute_aggregate(&tag, &signers), signers })
    }

    fn find_invalid_shares(
        &self,
        subject: &ShareSubject,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> ServerSet {
        let tag = match subject {
            ShareSubject::Coin(round) => self.compute_tag(Domain::Coin, &round.0.to_le_bytes()),
            ShareSubject::Statement(statement) => self.compute_statement_tag(statement),
        };
        find_invalid_signers(&tag, shares)
    }

    fn verify_quorum(
        &self,
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        self.federation.configuration.verify_quorum(self, statement, quorum)
    }
}
