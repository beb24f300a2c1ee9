//! Turns a TCP connection into an authenticated one: TLS, and then one hello in each direction.
//! An end that does not know the other's key starts a chain exchange in place of its hello.

use super::chain_exchange::ChainExchange;
use super::tcp::configure_socket;
use super::{NetworkSetup, PeerMismatch, PeerTable, tls};
use crate::{BuildId, PEER_PROTOCOL_VERSION};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    Epoch, Federation, FederationId, IdentityKey, MIN_PROTOCOL_VERSION, MemberId, ServerIndex,
    encode,
};
use rustls::pki_types::ServerName;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

const HELLO_BYTES: usize = 84;
/// Takes the place of the highest protocol version, and no hello follows it.
pub(super) const UNKNOWN_KEY_MARKER: u32 = 0;

/// Follows the sender's highest protocol version. No later version may change it (M12).
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    lowest_version: u32,
    federation_id: FederationId,
    epoch: Epoch,
    /// Random for each process.
    incarnation: u64,
    /// The recipient's incarnation before its latest one at the sender, or 0. A process that finds
    /// its own here shares its key with another.
    replaced_incarnation: u64,
    /// Increases with each hello of a process.
    sequence_number: u64,
    keepalive_interval_ms: u32,
    build_id: BuildId,
}

/// The reason that a connection did not become a link.
#[derive(Debug, thiserror::Error)]
pub(super) enum HandshakeError {
    #[error(transparent)]
    Io(io::Error),
    #[error("the peer's key is in no configuration that this server knows")]
    UnknownKey,
    #[error("the peer has the key of server {0}")]
    UnexpectedPeer(ServerIndex),
    #[error("server {peer} has protocol version {version}; expected {PEER_PROTOCOL_VERSION}")]
    Version { peer: ServerIndex, version: u32 },
    #[error("server {peer} has federation ID {federation_id}; its genesis.json differs")]
    Federation { peer: ServerIndex, federation_id: FederationId },
    #[error("server {peer} is in epoch {epoch}, and this server in another")]
    Epoch { peer: ServerIndex, epoch: Epoch },
}

impl HandshakeError {
    /// Returns the incompatibility that the error proves, if any.
    pub fn get_mismatch(&self) -> Option<PeerMismatch> {
        match self {
            Self::Io(_) => None,
            Self::UnknownKey | Self::UnexpectedPeer(_) => Some(PeerMismatch::Key),
            Self::Version { version, .. } => Some(PeerMismatch::Protocol(*version)),
            Self::Federation { .. } => Some(PeerMismatch::Federation),
            Self::Epoch { epoch, .. } => Some(PeerMismatch::Epoch(*epoch)),
        }
    }
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => Self::UnknownKey,
            _ => Self::Io(error),
        }
    }
}

/// Orders the connections to one peer in the same way at both ends.
#[derive(Clone, Copy, Debug)]
pub(super) struct ConnectionRank {
    peer_incarnation: u64,
    /// From the hello of the end with the lower member ID.
    sequence_number: u64,
}

impl ConnectionRank {
    /// Returns whether a connection of this rank replaces an open one of rank `open`. A new process
    /// always does, because a host that lost power never closes its connections.
    pub fn replaces(self, open: Self) -> bool {
        self.peer_incarnation != open.peer_incarnation
            || self.sequence_number > open.sequence_number
    }
}

/// An authenticated connection to a member.
pub(super) struct Connection {
    pub peer: ServerIndex,
    pub identity_key: IdentityKey,
    pub rank: ConnectionRank,
    /// The peer's highest protocol version.
    pub protocol_version: u32,
    /// The peer expects a write at least this often.
    pub keepalive_interval: Duration,
    pub socket: std::net::TcpStream,
    pub tls: rustls::Connection,
}

/// What this process presents to its peers.
pub(super) struct Identity {
    federation: Arc<Federation>,
    own_id: MemberId,
    /// One pair for each own identity key. Handshakes draw one at random, because during a rotation
    /// some peers accept only the old key and others only the new one.
    endpoints: parking_lot::Mutex<Vec<(TlsConnector, TlsAcceptor)>>,

    incarnation: u64,
    hello_count: AtomicU64,
    keepalive_interval: Duration,
    peers: Arc<PeerTable>,
    pub chain_exchange: ChainExchange,
    /// Outlasts the pauses between the dials of two processes that take a link from each other.
    duplicate_report_duration: Duration,
}

impl Identity {
    pub fn new(setup: &NetworkSetup) -> anyhow::Result<Self> {
        let identity = Self {
            federation: setup.federation.clone(),
            own_id: setup.own_id,
            endpoints: Default::default(),
            incarnation: getrandom::u64()?,
            hello_count: AtomicU64::new(0),
            keepalive_interval: setup.settings.get_keepalive_delay(),
            peers: setup.peers.clone(),
            chain_exchange: ChainExchange::new(setup),
            duplicate_report_duration: setup.settings.max_dial_backoff * 5,
        };
        identity.set_seeds(&setup.identity_seeds)?;
        Ok(identity)
    }

    /// Replaces the identity keys of later handshakes. There must be at least one.
    pub fn set_seeds(&self, identity_seeds: &[[u8; 32]]) -> Result<(), rustls::Error> {
        let configs = identity_seeds.iter().map(|seed| {
            let (client, server) = tls::build_tls_configs(seed)?;
            Ok((Arc::new(client).into(), Arc::new(server).into()))
        });
        *self.endpoints.lock() = configs.collect::<Result<_, rustls::Error>>()?;
        Ok(())
    }

    fn select_endpoints(&self) -> (TlsConnector, TlsAcceptor) {
        let endpoints = self.endpoints.lock();
        endpoints[getrandom::u32().unwrap_or(0) as usize % endpoints.len()].clone()
    }

    /// Authenticates `socket`. `dialled_peer` is `None` if the other end has dialled.
    pub async fn authenticate(
        &self,
        socket: TcpStream,
        dialled_peer: Option<ServerIndex>,
    ) -> Result<Connection, HandshakeError> {
        configure_socket((&socket).into())?;
        let (connector, acceptor) = self.select_endpoints();
        let mut stream: TlsStream<_> = if dialled_peer.is_some() {
            let name = ServerName::from(socket.peer_addr()?.ip());
            connector.connect(name, socket).await?.into()
        } else {
            acceptor.accept(socket).await?.into()
        };
        let identity_key = (stream.get_ref().1.peer_certificates())
            .and_then(|raw_keys| tls::decode_identity_key(raw_keys.first()?))
            .ok_or(HandshakeError::UnknownKey)?;
        let Some((peer, peer_id)) = self.peers.find_peer(&identity_key) else {
            return Err(self.refuse_unknown_key(&mut stream, &identity_key, dialled_peer).await);
        };
        if peer_id == self.own_id || dialled_peer.is_some_and(|expected| expected != peer) {
            return Err(HandshakeError::UnexpectedPeer(peer));
        }
        let Some((own_hello, protocol_version, hello)) =
            self.exchange_hellos(&mut stream, peer).await?
        else {
            let epoch =
                self.chain_exchange.exchange_transitions(&mut stream, &identity_key).await?;
            // The resume may have voided the transition that names this server's key.
            return Err(match epoch > self.federation.epoch {
                true => HandshakeError::Epoch { peer, epoch },
                false => io::Error::other("the peer does not know this server's key").into(),
            });
        };
        let (socket, tls) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        let lower_hello = if self.own_id < peer_id { &own_hello } else { &hello };
        Ok(Connection {
            peer,
            identity_key,
            protocol_version,
            rank: ConnectionRank {
                peer_incarnation: hello.incarnation,
                sequence_number: lower_hello.sequence_number,
            },
            keepalive_interval: Duration::from_millis(hello.keepalive_interval_ms.into()),
            socket: socket.into_std()?,
            tls,
        })
    }

    /// Exchanges the chain with the holder of `key`, so that a later connection can become a link.
    async fn refuse_unknown_key(
        &self,
        stream: &mut TlsStream<TcpStream>,
        key: &IdentityKey,
        dialled_peer: Option<ServerIndex>,
    ) -> HandshakeError {
        if stream.get_ref().1.alpn_protocol() != Some(tls::CHAIN_EXCHANGE_PROTOCOL) {
            return HandshakeError::UnknownKey;
        }
        let number = match self.chain_exchange.get_configuration_number() {
            Ok(number) => number,
            Err(error) => return error.into(),
        };
        let exchange = async {
            stream.write_u32_le(UNKNOWN_KEY_MARKER).await?;
            stream.flush().await?;
            if stream.read_u32_le().await? != UNKNOWN_KEY_MARKER {
                stream.read_exact(&mut [0; HELLO_BYTES]).await?;
            }
            match dialled_peer.and_then(|it| self.chain_exchange.select_compared_number(it, key)) {
                Some(number) => self.chain_exchange.compare_transition(stream, number).await,
                None => self.chain_exchange.exchange_transitions(stream, key).await.map(drop),
            }
        };
        if let Err(error) = exchange.await {
            tracing::debug!(%key, %error, "a chain exchange has ended early");
        }
        match self.chain_exchange.get_configuration_number().is_ok_and(|it| it > number) {
            true => io::Error::other("the peer's key was unknown, and the chain has grown").into(),
            false => HandshakeError::UnknownKey,
        }
    }

    /// Returns this server's hello, and the highest protocol version and the hello of `peer`. It is
    /// `None` if the peer starts a chain exchange.
    async fn exchange_hellos(
        &self,
        stream: &mut TlsStream<TcpStream>,
        peer: ServerIndex,
    ) -> Result<Option<(Hello, u32, Hello)>, HandshakeError> {
        let own_hello = Hello {
            lowest_version: MIN_PROTOCOL_VERSION,
            federation_id: self.federation.id,
            epoch: self.federation.epoch,
            incarnation: self.incarnation,
            replaced_incarnation: self.peers.get_replaced_incarnation(peer),
            sequence_number: self.hello_count.fetch_add(1, Relaxed),
            keepalive_interval_ms: self.keepalive_interval.as_millis() as u32,
            build_id: BuildId::get_own(),
        };
        stream.write_all(&encode(&(PEER_PROTOCOL_VERSION, &own_hello))).await?;
        stream.flush().await?;
        let version = stream.read_u32_le().await?;
        if version == UNKNOWN_KEY_MARKER {
            return Ok(None);
        }
        if version < MIN_PROTOCOL_VERSION {
            return Err(HandshakeError::Version { peer, version });
        }
        let mut bytes = [0; HELLO_BYTES];
        stream.read_exact(&mut bytes).await?;
        let hello: Hello = borsh::from_slice(&bytes)?;
        if hello.lowest_version > PEER_PROTOCOL_VERSION {
            return Err(HandshakeError::Version { peer, version });
        }
        if hello.federation_id != self.federation.id {
            return Err(HandshakeError::Federation { peer, federation_id: hello.federation_id });
        }
        if hello.epoch != self.federation.epoch {
            return Err(HandshakeError::Epoch { peer, epoch: hello.epoch });
        }
        self.peers.record_incarnation(peer, hello.incarnation);
        self.peers.set_build_id(peer, hello.build_id);
        if hello.replaced_incarnation == self.incarnation {
            self.peers.record_duplicate_report(peer, self.duplicate_report_duration);
        }
        Ok(Some((own_hello, version, hello)))
    }
}
