//! The production [`Verifier`].

use super::{
    GenesisKeyError, InvalidShares, QuorumError, QuorumVerifier, ShareSubject, Verifier, bls,
    ed25519::{KnownKeys, SignatureBackend, SignedMessage, find_invalid_signatures, is_strong_key},
    invalid_shares::find_valid_signers,
    lagrange::interpolate_signature,
    messages::{VERTEX_TAG, build_coin_message, build_digest_message},
};
use crate::{
    BlsPublicKey, BlsSignature, Committee, EVENT_NAMESPACE, Event, EventKind, Federation,
    QuorumSignature, Round, ServerIndex, ServerSet, SignatureShare, Statement, Vertex,
};
use blst::{
    MultiPoint,
    min_sig::{AggregatePublicKey, PublicKey, Signature},
};
use std::collections::{HashMap, hash_map::Entry};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

/// Verifies signatures against the keys of one configuration.
pub struct FederationVerifier {
    federation: Arc<Federation>,
    certificate_keys: Vec<PublicKey>,
    certificate_key_sum: AggregatePublicKey,
    coin_public_key: PublicKey,
    /// The certificate keys of every configuration that has been verified against.
    decoded_keys: Mutex<HashMap<BlsPublicKey, PublicKey>>,
    signature_backend: SignatureBackend,
    /// Prepared for the first vertices, because clients and mirrors verify none.
    identity_keys: OnceLock<KnownKeys>,
}

impl FederationVerifier {
    /// Decodes the certificate keys and the coin's public key, and trusts them.
    /// [`super::verify_genesis_keys`] makes the expensive checks.
    pub fn new(federation: Arc<Federation>) -> Result<Self, GenesisKeyError> {
        let certificate_keys = (federation.configuration.iter_members())
            .map(|(server, member)| {
                PublicKey::uncompress(&member.certificate_key.0)
                    .map_err(|_| GenesisKeyError::CertificateKey(server))
            })
            .collect::<Result<Vec<_>, _>>()?;
        let coin_public_key = PublicKey::key_validate(&federation.coin_keys.public_key.0)
            .map_err(|_| GenesisKeyError::CoinPublicKey)?;
        let certificate_key_sum = certificate_keys.add();
        let encoded_keys = federation.configuration.members.iter().map(|it| it.certificate_key);
        let decoded_keys = Mutex::new(encoded_keys.zip(certificate_keys.iter().copied()).collect());
        Ok(Self {
            federation,
            certificate_keys,
            certificate_key_sum,
            coin_public_key,
            decoded_keys,
            signature_backend: SignatureBackend::default(),
            identity_keys: OnceLock::new(),
        })
    }

    /// Replaces the default backend for Ed25519 batches.
    pub fn with_signature_backend(self, signature_backend: SignatureBackend) -> Self {
        Self { signature_backend, identity_keys: OnceLock::new(), ..self }
    }

    /// Returns the keys of `signers`, or `None` if one is not a curve point.
    fn decode_keys(&self, keys: &[&BlsPublicKey], signers: ServerSet) -> Option<Vec<PublicKey>> {
        let mut cache = self.decoded_keys.lock().unwrap_or_else(PoisonError::into_inner);
        let mut decode_key = |key: &BlsPublicKey| match cache.entry(*key) {
            Entry::Occupied(entry) => Some(*entry.get()),
            Entry::Vacant(entry) => Some(*entry.insert(PublicKey::uncompress(&key.0).ok()?)),
        };
        signers.iter().map(|signer| decode_key(keys[signer.as_usize()])).collect()
    }

    fn verify_aggregate(
        &self,
        key_sum: &PublicKey,
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        let message = statement.build_message(&self.federation.id);
        match Signature::uncompress(&quorum.signature.0) {
            Ok(signature) if bls::verify_signature(&signature, &message, key_sum) => Ok(()),
            _ => Err(QuorumError::InvalidSignature),
        }
    }

    fn build_coin_message(&self, certifying_round: Round) -> Vec<u8> {
        let epoch = self.federation.get_signed_epoch();
        build_coin_message(&self.federation.id, epoch, certifying_round)
    }

    /// Subtracts the at most `f` other servers' keys from the total, which halves the additions.
    fn sum_quorum_keys(&self, signers: ServerSet) -> PublicKey {
        let absent_keys = self.select_certificate_keys((self.federation.members - signers).iter());
        let mut sum = self.certificate_key_sum;
        if !absent_keys.is_empty() {
            sum.sub_aggregate(&absent_keys.add());
        }
        sum.to_public_key()
    }

    fn select_certificate_keys(
        &self,
        servers: impl Iterator<Item = ServerIndex>,
    ) -> Vec<PublicKey> {
        servers.map(|server| self.certificate_keys[server.as_usize()]).collect()
    }

    /// Returns the senders of `shares` as a list and a set, and enforces the caller's contract.
    fn collect_senders(
        &self,
        shares: &[(ServerIndex, SignatureShare)],
        min_count: usize,
    ) -> (Vec<ServerIndex>, ServerSet) {
        let senders: Vec<_> = shares.iter().map(|(sender, _)| *sender).collect();
        let members = senders.iter().copied().collect::<ServerSet>() & self.federation.members;
        assert_eq!(members.len(), senders.len(), "shares must come from distinct members");
        assert!(senders.len() >= min_count, "expected at least {min_count} shares");
        (senders, members)
    }
}

impl Verifier for FederationVerifier {
    fn find_invalid_vertices(&self, vertices: &[&Vertex]) -> Vec<usize> {
        let items = vertices.iter().map(|vertex| {
            let author = self.federation.get_member(vertex.author);
            let message = build_digest_message(
                VERTEX_TAG,
                &self.federation.id,
                self.federation.get_signed_epoch(),
                vertex.get_digest(),
            );
            SignedMessage::new(author.identity_key.0, *vertex.get_signature(), message)
        });
        let keys = self.identity_keys.get_or_init(|| {
            let members = self.federation.configuration.members.iter();
            KnownKeys::new(
                self.signature_backend,
                &Vec::from_iter(members.map(|it| it.identity_key.0)),
            )
        });
        find_invalid_signatures(self.signature_backend, keys, VERTEX_TAG, &Vec::from_iter(items))
    }

    fn find_invalid_events(&self, events: &[&Event]) -> Vec<usize> {
        let mut weak_key_indexes = Vec::new();
        let mut items = Vec::with_capacity(events.len());
        for (index, event) in events.iter().enumerate() {
            let header = event.get_header();
            if header.kind == EventKind::Registration && !is_strong_key(&header.account.0) {
                weak_key_indexes.push(index);
            }
            let message = event.build_message(&self.federation.id);
            items.push(SignedMessage::new(header.account.0, event.get_signature(), message));
        }
        let mut invalid_indexes = find_invalid_signatures(
            self.signature_backend,
            &KnownKeys::None,
            EVENT_NAMESPACE,
            &items,
        );
        invalid_indexes.extend(weak_key_indexes);
        invalid_indexes.sort_unstable();
        invalid_indexes.dedup();
        invalid_indexes
    }

    fn combine_coin(
        &self,
        certifying_round: Round,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<BlsSignature, InvalidShares> {
        let (senders, _) =
            self.collect_senders(shares, self.federation.committee.get_weak_quorum());
        let signatures = bls::decode_shares(shares)?;
        let signature = interpolate_signature(&senders, &signatures);
        let message = self.build_coin_message(certifying_round);
        if bls::verify_signature(&signature, &message, &self.coin_public_key) {
            return Ok(BlsSignature(signature.compress()));
        }
        Err(InvalidShares)
    }

    fn verify_coin(&self, certifying_round: Round, signature: &BlsSignature) -> bool {
        let message = self.build_coin_message(certifying_round);
        // The coin is a hash of the encoding, so only the canonical one is valid.
        Signature::uncompress(&signature.0).is_ok_and(|point| {
            point.compress() == signature.0
                && bls::verify_signature(&point, &message, &self.coin_public_key)
        })
    }

    fn aggregate_shares(
        &self,
        statement: &Statement,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> Result<QuorumSignature, InvalidShares> {
        let committee = self.federation.committee;
        let (_, signers) = self.collect_senders(shares, committee.get_quorum());
        let signatures = bls::decode_shares(shares)?;
        let signature = signatures.add().to_signature();
        let message = statement.build_message(&self.federation.id);
        if bls::verify_signature(&signature, &message, &self.sum_quorum_keys(signers)) {
            let signers = signers.to_bitmap(committee.get_size());
            return Ok(QuorumSignature { signers, signature: BlsSignature(signature.compress()) });
        }
        Err(InvalidShares)
    }

    fn find_invalid_shares(
        &self,
        subject: &ShareSubject,
        shares: &[(ServerIndex, SignatureShare)],
    ) -> ServerSet {
        let (_, senders) = self.collect_senders(shares, 0);
        let message = match subject {
            ShareSubject::Coin(round) => self.build_coin_message(*round),
            ShareSubject::Statement(statement) => statement.build_message(&self.federation.id),
        };
        let find_key = |index: usize| match subject {
            ShareSubject::Coin(_) => {
                PublicKey::uncompress(&self.federation.coin_keys.member_keys[index].0).ok()
            }
            ShareSubject::Statement(_) => Some(self.certificate_keys[index]),
        };
        let decoded = shares.iter().filter_map(|(sender, share)| {
            Some((*sender, bls::decode_share(share).ok()?, find_key(sender.as_usize())?))
        });
        senders - find_valid_signers(&message, decoded.collect())
    }

    fn verify_quorum(
        &self,
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        let key_sum = self.sum_quorum_keys(quorum.decode_signers(self.federation.committee)?);
        self.verify_aggregate(&key_sum, statement, quorum)
    }
}

impl QuorumVerifier for FederationVerifier {
    fn verify_quorum_of_keys(
        &self,
        certificate_keys: &[&BlsPublicKey],
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        let committee = Committee::new(certificate_keys.len()).expect("the committee is valid");
        let keys = self.decode_keys(certificate_keys, quorum.decode_signers(committee)?);
        let key_sum = keys.ok_or(QuorumError::InvalidSignature)?.add().to_public_key();
        self.verify_aggregate(&key_sum, statement, quorum)
    }
}
