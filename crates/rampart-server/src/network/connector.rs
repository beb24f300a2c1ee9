//! Accepts and dials connections. Either end of a pair dials while the pair has no link.

use super::handshake::{Connection, HandshakeError, Identity};
use super::{Command, LinkSettings, Network, NetworkCounters, NetworkSetup, PeerTable};
use crate::{PeerAddress, read_clock};
use parking_lot::Mutex;
use rampart_core::link::TokenBucket;
use rampart_types::ServerIndex;
use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

/// A further accepted connection evicts the oldest one, so idle ones cannot exclude members.
/// Only the dialling end knows the peer, so only it limits the duration of a handshake.
pub(super) const MAX_UNAUTHENTICATED_COUNT: usize = 384;
/// Each of this many slots starts one dial in every [`DIAL_SPACING`]. Timers fire only when the
/// thread is scheduled, so a starved process starts fewer handshakes and none times out.
const DIAL_SLOT_COUNT: usize = 2;
const DIAL_SPACING: Duration = Duration::from_millis(1);
pub(super) const MIN_DIAL_BACKOFF: Duration = Duration::from_millis(100);
/// The head start of each address of a name before the next one (RFC 8305).
const ADDRESS_SPACING: Duration = Duration::from_millis(250);
/// The time between two further connection attempts while the first one is unanswered.
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// The pause after `accept` fails, which happens when descriptors run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Each new link makes the machines resend data, so one peer gets only this many at once.
const MAX_LINK_BURST: usize = 16;
const LINKS_PER_SECOND: f64 = 2.0;

struct Connector {
    identity: Identity,
    settings: LinkSettings,
    peers: Arc<PeerTable>,
    counters: NetworkCounters,
    network: Network,
    dial_slots: Semaphore,
    link_budgets: Mutex<Vec<TokenBucket>>,
}

/// Spawns one task that accepts, and one that dials each peer.
pub(super) fn spawn_tasks(
    setup: &NetworkSetup,
    identity: Identity,
    listener: TcpListener,
    network: Network,
) -> JoinSet<()> {
    let server_count = setup.addresses.len();
    let link_budget = TokenBucket::new(LINKS_PER_SECOND);
    let connector = Arc::new(Connector {
        identity,
        settings: setup.settings,
        peers: setup.peers.clone(),
        counters: setup.counters.clone(),
        network,
        dial_slots: Semaphore::new(DIAL_SLOT_COUNT),
        link_budgets: Mutex::new(vec![link_budget; server_count]),
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(connector.clone().accept_connections(listener));
    // Dials start in this order. When all servers start together, each therefore dials the half
    // of the ring after it while the other half dials it, and few pairs connect twice.
    for offset in 1..server_count {
        let index = (setup.own_index.as_usize() + offset) % server_count;
        let address = setup.addresses[index].clone();
        tasks.spawn(connector.clone().maintain_link(ServerIndex(index as u16), address));
    }
    tasks
}

impl Connector {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = JoinSet::new();
        let mut unauthenticated = VecDeque::<AbortHandle>::new();
        loop {
            let socket = match listener.accept().await {
                Ok((socket, _)) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            while handshakes.try_join_next().is_some() {}
            unauthenticated.retain(|handshake| !handshake.is_finished());
            if unauthenticated.len() >= MAX_UNAUTHENTICATED_COUNT
                && let Some(oldest) = unauthenticated.pop_front()
            {
                oldest.abort();
                self.counters.failed_handshakes.inc();
            }
            let connector = self.clone();
            unauthenticated.push_back(handshakes.spawn(async move {
                // Anyone can cause these errors. A member's fault is logged when it is dialled.
                if let Err(error) = Box::pin(connector.establish_link(socket, None)).await {
                    tracing::debug!(%error, "refused an incoming peer connection");
                }
            }));
        }
    }

    async fn maintain_link(self: Arc<Self>, peer: ServerIndex, address: PeerAddress) {
        let mut backoff = MIN_DIAL_BACKOFF;
        let mut is_error_logged = false;
        loop {
            if !self.peers.is_banned(peer) && self.wait_for_dial_slot(peer).await {
                let result = Box::pin(self.dial(peer, &address)).await;
                let mismatch = result.as_ref().err().and_then(HandshakeError::get_mismatch);
                self.peers.set_mismatch(peer, mismatch);
                match result {
                    Ok(()) => is_error_logged = false,
                    Err(HandshakeError::Io(error)) => {
                        tracing::debug!(%peer, %address, %error, "cannot connect to a peer");
                    }
                    Err(_) if is_error_logged => {}
                    Err(error) => {
                        tracing::warn!(%peer, %address, %error, "cannot authenticate a peer");
                        is_error_logged = true;
                    }
                }
            }
            // The jitter keeps both ends, and all peers of a lost server, from dialling together.
            let jitter = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
            sleep(backoff.mul_f64(0.5 + jitter)).await;
            backoff = (backoff * 2).min(self.settings.max_dial_backoff);
            if self.peers.has_link(peer) {
                let linked_at = read_clock();
                self.peers.wait_until_unlinked(peer).await;
                // Two processes with one key evict each other's links, and must keep backing off.
                if read_clock() - linked_at > self.settings.max_dial_backoff * 2 {
                    backoff = MIN_DIAL_BACKOFF;
                }
                sleep(MIN_DIAL_BACKOFF.mul_f64(0.5 + jitter)).await;
            }
        }
    }

    /// Returns whether `peer` is still without a link.
    async fn wait_for_dial_slot(&self, peer: ServerIndex) -> bool {
        let _slot = self.dial_slots.acquire().await;
        if !self.peers.has_link(peer) {
            sleep(DIAL_SPACING).await;
        }
        !self.peers.has_link(peer)
    }

    async fn dial(&self, peer: ServerIndex, address: &PeerAddress) -> Result<(), HandshakeError> {
        let addresses: Vec<_> = tokio::net::lookup_host(address.as_str()).await?.collect();
        let socket = connect_with_retries(&addresses).await?;
        let handshake = self.establish_link(socket, Some(peer));
        let handshake_timeout =
            self.settings.get_link_timeout() * self.peers.get_timeout_factor(peer);
        let is_handled = timeout(handshake_timeout, handshake).await.map_err(|elapsed| {
            self.counters.failed_handshakes.inc();
            self.peers.double_timeouts(peer);
            HandshakeError::Io(elapsed.into())
        })??;
        // Otherwise a busy event loop would cause a second dial, whose link replaces the first and
        // loses its messages. An error means that the loop has stopped.
        let _ = is_handled.await;
        Ok(())
    }

    /// The receiver completes once the event loop has added or refused the link.
    async fn establish_link(
        &self,
        socket: TcpStream,
        dialled_peer: Option<ServerIndex>,
    ) -> Result<oneshot::Receiver<()>, HandshakeError> {
        match self.identity.authenticate(socket, dialled_peer).await {
            Ok(connection) => self.add_link(connection),
            Err(error) => {
                self.counters.failed_handshakes.inc();
                Err(error)
            }
        }
    }

    fn add_link(&self, connection: Connection) -> Result<oneshot::Receiver<()>, HandshakeError> {
        let (budget, now) =
            (&mut self.link_budgets.lock()[connection.peer.as_usize()], read_clock());
        if budget.get_balance(MAX_LINK_BURST, now) == 0 {
            return Err(io::Error::other("the peer reconnects too often").into());
        }
        budget.spend(1, now);
        let (connection, (is_handled, receiver)) = (Box::new(connection), oneshot::channel());
        self.network.push_commands(vec![Command::AddLink { connection, is_handled }]);
        Ok(receiver)
    }
}

/// The first attempt has no timeout but the kernel's, so that any round trip succeeds. The kernel
/// repeats its SYN ever more rarely, so fresh attempts run beside it to notice a healed partition.
async fn connect_with_retries(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let retries = async {
        sleep(CONNECT_RETRY_INTERVAL).await;
        loop {
            if let Ok(result) = timeout(CONNECT_RETRY_INTERVAL, connect_to_any(addresses)).await {
                return result;
            }
        }
    };
    tokio::select! {
        result = connect_to_any(addresses) => result,
        result = retries => result,
    }
}

/// Returns the first connection to one of `addresses`, or the last error.
async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    if addresses.is_empty() {
        return Err(io::Error::other("the name has no address"));
    }
    let attempts = addresses.iter().zip(0..).map(|(address, index)| {
        Box::pin(async move {
            sleep(ADDRESS_SPACING * index).await;
            TcpStream::connect(address).await
        })
    });
    Ok(futures::future::select_ok(attempts).await?.0)
}
