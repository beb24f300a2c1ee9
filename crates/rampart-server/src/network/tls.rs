//! TLS 1.3 with raw Ed25519 public keys (RFC 7250). The handshake module identifies the key's holder.

use rampart_types::IdentityKey;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme, version::TLS13,
};
use std::sync::Arc;

/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo`, up to the key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER encoding of an Ed25519 PKCS #8 key, up to the seed (RFC 8410).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The ALPN name of the ends that exchange the chain if a key is unknown (M14).
pub(super) const CHAIN_EXCHANGE_PROTOCOL: &[u8] = b"rampart/chain/1";

/// Returns configurations that present the key of `identity_seed` and accept any Ed25519 key
/// whose secret the peer holds. The caller checks whether that is a peer's.
pub(super) fn build_tls_configs(
    identity_seed: &[u8; 32],
) -> Result<(ClientConfig, ServerConfig), Error> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });
    let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, identity_seed].concat());
    let signing_key = aws_lc_rs::sign::any_eddsa_type(&private_key)?;
    let public_key = signing_key.public_key().expect("Ed25519 keys have a public key").to_vec();
    let own_key = Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key));
    let verifier = Arc::new(MemberVerifier { provider: provider.clone() });

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            own_key.clone(),
        )));
    client.resumption = Resumption::disabled();
    client.enable_sni = false;
    client.alpn_protocols = vec![CHAIN_EXCHANGE_PROTOCOL.into()];

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own_key)));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.alpn_protocols = client.alpn_protocols.clone();
    Ok((client, server))
}

/// Returns the identity key of the `SubjectPublicKeyInfo` in `raw_key`.
pub(super) fn decode_identity_key(raw_key: &[u8]) -> Option<IdentityKey> {
    raw_key.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok().map(IdentityKey)
}

#[derive(Debug)]
struct MemberVerifier {
    provider: Arc<CryptoProvider>,
}

impl MemberVerifier {
    fn check_key(&self, raw_key: &[u8]) -> Result<(), Error> {
        decode_identity_key(raw_key).map(|_| ()).ok_or(CertificateError::BadEncoding.into())
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            raw_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &raw_key[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for MemberVerifier {
    fn verify_server_cert(
        &self,
        raw_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(raw_key).map(|()| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for MemberVerifier {
    fn verify_client_cert(
        &self,
        raw_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(raw_key).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    implement_signature_checks!();
}

#[cfg(test)]
mod tests;
