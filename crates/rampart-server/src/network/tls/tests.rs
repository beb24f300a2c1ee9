//! Handshakes in memory, between configurations with and without a member's secret key.

use super::*;
use rampart_types::{Parameters, crypto::deal_federation};
use rand::SeedableRng;
use rustls::{ClientConnection, Connection, HandshakeKind, ServerConnection};

/// Returns the configurations of two members, and a key pair that presents the public key of the
/// first but signs with another secret key.
fn build_configs() -> (ClientConfig, ServerConfig, Arc<CertifiedKey>) {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (genesis, secrets) = deal_federation(2, Parameters::default(), None, &mut rng);
    let public_key = [PUBLIC_KEY_PREFIX, &genesis.servers[0].identity_key.0].concat();
    let client = build_tls_configs(secrets[0].get_identity_seed()).unwrap().0;
    let server = build_tls_configs(secrets[1].get_identity_seed()).unwrap().1;
    let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &[9; 32]].concat());
    let signing_key = aws_lc_rs::sign::any_eddsa_type(&private_key).unwrap();
    (client, server, Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key)))
}

/// Returns the client's and the server's end once neither has anything to send.
fn run_handshake(client: &ClientConfig, server: &ServerConfig) -> Result<[Connection; 2], Error> {
    let name = ServerName::from(std::net::Ipv4Addr::LOCALHOST);
    let mut client = Connection::from(ClientConnection::new(client.clone().into(), name)?);
    let mut server = Connection::from(ServerConnection::new(server.clone().into())?);
    while client.wants_write() || server.wants_write() {
        transfer_records(&mut client, &mut server)?;
        transfer_records(&mut server, &mut client)?;
    }
    Ok([client, server])
}

fn transfer_records(sender: &mut Connection, receiver: &mut Connection) -> Result<(), Error> {
    let mut records = Vec::new();
    sender.write_tls(&mut records).unwrap();
    let mut unread_bytes = &records[..];
    while !unread_bytes.is_empty() {
        receiver.read_tls(&mut unread_bytes).unwrap();
        receiver.process_new_packets()?;
    }
    Ok(())
}

#[test]
fn public_key_without_its_secret_key_is_refused_at_both_ends() {
    let (client, server, mismatched_key) = build_configs();
    let expected = Some(CertificateError::BadSignature.into());
    let mut mismatched_client = client.clone();
    mismatched_client.client_auth_cert_resolver =
        Arc::new(AlwaysResolvesClientRawPublicKeys::new(mismatched_key.clone()));
    assert_eq!(run_handshake(&mismatched_client, &server).err(), expected);
    let mut mismatched_server = server;
    mismatched_server.cert_resolver =
        Arc::new(AlwaysResolvesServerRawPublicKeys::new(mismatched_key));
    assert_eq!(run_handshake(&client, &mismatched_server).err(), expected);
}

#[test]
fn client_without_a_key_is_refused() {
    let (mut client, server, key) = build_configs();
    let empty_key = Arc::new(CertifiedKey::new(Vec::new(), key.key.clone()));
    client.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(empty_key));
    assert_eq!(run_handshake(&client, &server).err(), Some(Error::NoCertificatesPresented));
}

#[test]
fn server_never_resumes_a_session() {
    let (mut client, server, _) = build_configs();
    client.resumption = Resumption::in_memory_sessions(256);
    for _ in 0..2 {
        for end in run_handshake(&client, &server).unwrap() {
            assert_eq!(end.handshake_kind(), Some(HandshakeKind::Full));
        }
    }
}
