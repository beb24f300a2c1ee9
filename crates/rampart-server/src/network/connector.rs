//! Accepts and dials connections. Either end of a pair dials while the pair has no live link.

use super::dial::{DialTarget, dial_peer};
use super::former_addresses::{FormerAddresses, is_peer};
use super::handshake::{Connection, HandshakeError};
use super::resolver::Resolver;
use super::unauthenticated::{Source, UnauthenticatedConnections};
use super::{Command, LinkSettings, Network, NetworkCounters, NetworkSetup, PeerTable};
use crate::{PeerAddress, read_clock};
use parking_lot::Mutex;
use rampart_core::link::TokenBucket;
use rampart_types::{MAX_SERVER_COUNT, MemberId, ServerIndex};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Each of this many slots starts one dial in every [`DIAL_SPACING`]. Timers fire only when the
/// thread is scheduled, so a starved process starts fewer handshakes and none times out.
const DIAL_SLOT_COUNT: usize = 2;
const DIAL_SPACING: Duration = Duration::from_millis(1);
pub(super) const MIN_DIAL_BACKOFF: Duration = Duration::from_millis(100);
/// The backoff after a failed dial is at least this for each member without a link, so the loss of `f`
/// peers causes 40 further dials a second. A server that starts again dials its peers itself.
const BACKOFF_PER_UNLINKED_MEMBER: Duration = Duration::from_millis(25);
/// The pause after `accept` fails, which happens when descriptors run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Each new link makes the machines resend data, so one peer gets only this many at once.
const MAX_LINK_BURST: usize = 16;
const LINKS_PER_SECOND: f64 = 2.0;
/// The addresses of one peer's name that count as listed: enough for IPv4 and IPv6.
const MAX_LISTED_SOURCE_COUNT: usize = 2;
/// The number of former addresses that are probed at once.
const MAX_PROBE_COUNT: usize = 8;

struct Connector {
    own_id: MemberId,
    /// The configured addresses of the founders.
    addresses: Vec<(MemberId, PeerAddress)>,
    former_addresses: Mutex<FormerAddresses>,
    /// For each peer, the last address of another server at which its key has answered.
    observed_addresses: Mutex<BTreeMap<MemberId, PeerAddress>>,
    settings: LinkSettings,
    peers: Arc<PeerTable>,
    counters: NetworkCounters,
    network: Network,
    dial_slots: Semaphore,
    link_budgets: Mutex<Vec<TokenBucket>>,
    resolver: Resolver,
    /// What each address of each peer last resolved to.
    listed_sources: Mutex<Vec<BTreeMap<usize, Vec<Source>>>>,
}

/// The dialling end of one pair.
struct Dialler {
    connector: Arc<Connector>,
    peer: ServerIndex,
    attempt_count: AtomicUsize,
    /// For each address of the peer: the socket addresses at which attempts have
    /// started without yielding a link, the oldest first.
    tried_addresses: Mutex<BTreeMap<usize, Vec<SocketAddr>>>,
}

/// Spawns one task that accepts, one that dials each peer, and one that probes former addresses.
pub(super) fn spawn_tasks(
    setup: &NetworkSetup,
    listener: TcpListener,
    network: Network,
) -> io::Result<JoinSet<()>> {
    let founder_ids = setup.federation.genesis.servers.iter().map(|it| MemberId(it.identity_key.0));
    let link_budget = TokenBucket::new(LINKS_PER_SECOND);
    let addresses = Vec::from_iter(founder_ids.zip(setup.addresses.clone()));
    let former_addresses = FormerAddresses::new(addresses.clone(), setup.peers.get_directory());
    let connector = Arc::new(Connector {
        own_id: setup.own_id,
        addresses,
        former_addresses: Mutex::new(former_addresses),
        observed_addresses: Mutex::default(),
        settings: setup.settings,
        peers: setup.peers.clone(),
        counters: setup.counters.clone(),
        network,
        dial_slots: Semaphore::new(DIAL_SLOT_COUNT),
        link_budgets: Mutex::new(vec![link_budget; MAX_SERVER_COUNT]),
        resolver: Resolver::new()?,
        listed_sources: Mutex::new(vec![Default::default(); MAX_SERVER_COUNT]),
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(connector.clone().accept_connections(listener));
    tasks.spawn(connector.clone().probe_former_addresses());
    tasks.spawn(connector.dial_peers(setup.get_own_index()));
    Ok(tasks)
}

impl Connector {
    /// Runs one dialler for each peer index, also for those that later directories add.
    async fn dial_peers(self: Arc<Self>, own_index: ServerIndex) {
        let (mut directory, mut diallers) = (self.peers.watch_directory(), JoinSet::new());
        loop {
            let mut peers: Vec<_> = (diallers.len()
                ..directory.borrow_and_update().get_entries().len())
                .map(|index| ServerIndex(index as u16))
                .collect();
            self.former_addresses.lock().set_directory(self.peers.get_directory());
            // Dials start in this order. When all servers start together, each therefore dials the half
            // of the ring after it while the other half dials it, and few pairs connect twice.
            peers.sort_by_key(|peer| (*peer <= own_index, *peer));
            for peer in peers {
                let (attempt_count, tried_addresses) = Default::default();
                diallers.spawn(
                    Dialler { connector: self.clone(), peer, attempt_count, tried_addresses }
                        .maintain_link(),
                );
            }
            directory.changed().await.expect("the connector holds the table of peers");
        }
    }

    /// Finds the members that have taken over a former member's address, while this server lacks a quorum.
    async fn probe_former_addresses(self: Arc<Self>) {
        loop {
            sleep(self.settings.max_dial_backoff).await;
            let addresses = self.former_addresses.lock().list_addresses();
            let mut probes = JoinSet::new();
            for address in addresses {
                let Some(own_index) = self.find_isolated_index() else { break };
                if probes.len() == MAX_PROBE_COUNT {
                    probes.join_next().await;
                }
                let connector = self.clone();
                probes.spawn(async move {
                    let probe = Box::pin(connector.probe_address(&address, own_index));
                    if let Ok(Err(error)) = timeout(
                        connector.settings.get_dial_timeout()
                            + connector.settings.get_link_timeout(),
                        probe,
                    )
                    .await
                    {
                        connector.observe_address(address, &error);
                    }
                });
            }
            probes.join_all().await;
        }
    }

    /// Returns the shortest pause after a failed dial.
    fn compute_min_backoff(&self) -> Duration {
        let members = self.peers.get_directory().get_members().collect_peers();
        let unlinked_count = members.iter().filter(|it| !self.peers.has_live_link(*it)).count();
        (BACKOFF_PER_UNLINKED_MEMBER * unlinked_count as u32).min(self.settings.max_dial_backoff)
    }

    /// Returns this server's peer index, if it is a peer and has no links to a quorum.
    fn find_isolated_index(&self) -> Option<ServerIndex> {
        let directory = self.peers.get_directory();
        let own_index = directory.find_by_id(&self.own_id)?;
        let members = directory.get_members().collect_peers();
        let linked_members =
            members.iter().filter(|it| *it == own_index || self.peers.has_live_link(*it));
        let lacks_quorum = linked_members.count() < self.peers.get_committee().get_quorum();
        (lacks_quorum && is_peer(&directory, &self.own_id)).then_some(own_index)
    }

    /// No peer has `own_index`, so the handshake ends before the hellos with the error that names the peer.
    async fn probe_address(
        &self,
        address: &PeerAddress,
        own_index: ServerIndex,
    ) -> Result<(), HandshakeError> {
        let socket = TcpStream::connect(&self.resolver.resolve_address(address).await?[..]).await?;
        self.network.identity.authenticate(socket, Some(own_index)).await.map(drop)
    }

    /// Lets the dialler of the peer that `error` names use `address`.
    fn observe_address(&self, address: PeerAddress, error: &HandshakeError) {
        if let HandshakeError::UnexpectedPeer(peer) = error {
            let directory = self.peers.get_directory();
            let mut addresses = self.observed_addresses.lock();
            addresses.retain(|id, _| is_peer(&directory, id));
            addresses.insert(directory.get_entries()[peer.as_usize()].id, address);
        }
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = JoinSet::new();
        let mut unauthenticated = UnauthenticatedConnections::default();
        loop {
            let (socket, source) = match listener.accept().await {
                Ok((socket, address)) => (socket, Source::from(address.ip())),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            while handshakes.try_join_next().is_some() {}
            let connector = self.clone();
            let task = handshakes.spawn(async move {
                // Anyone can cause these errors. A member's fault is logged when it is dialled.
                if let Err(error) = Box::pin(connector.establish_link(socket, None)).await {
                    tracing::debug!(%error, "refused an incoming peer connection");
                }
            });
            let is_listed = self
                .listed_sources
                .lock()
                .iter()
                .flat_map(BTreeMap::values)
                .any(|list| list.contains(&source));
            if unauthenticated.add_handshake(source, is_listed, task) {
                self.counters.failed_handshakes.inc();
            }
        }
    }

    /// The receiver completes once the event loop has added or refused the link.
    async fn establish_link(
        &self,
        socket: TcpStream,
        dialled_peer: Option<ServerIndex>,
    ) -> Result<oneshot::Receiver<()>, HandshakeError> {
        match self.network.identity.authenticate(socket, dialled_peer).await {
            Ok(connection) => self.add_link(connection),
            Err(error) => {
                self.counters.failed_handshakes.inc();
                // A joiner dials nobody, and learns the epoch from those that dial it.
                if let HandshakeError::Epoch { peer, .. } = error {
                    self.peers.set_mismatch(peer, error.get_mismatch());
                }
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

impl Dialler {
    async fn maintain_link(self) {
        let peer = self.peer;
        let Connector { peers, settings, .. } = &*self.connector;
        let mut backoff = MIN_DIAL_BACKOFF;
        let mut is_error_logged = false;
        loop {
            if self.wait_for_dial_slot().await {
                let result = Box::pin(self.dial()).await;
                let address = self.select_address(self.attempt_count.load(Relaxed));
                if let (Some((_, address)), Err(error)) = (&address, &result) {
                    self.connector.observe_address(address.clone(), error);
                }
                let address = address.map(|it| it.1.to_string()).unwrap_or_default();
                let mismatch = result.as_ref().err().and_then(HandshakeError::get_mismatch);
                peers.set_mismatch(peer, mismatch);
                match result {
                    Ok(()) => is_error_logged = false,
                    Err(HandshakeError::Io(error)) => {
                        tracing::debug!(%peer, %address, %error, "cannot connect to a peer");
                        backoff = backoff.max(self.connector.compute_min_backoff());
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
            backoff = (backoff * 2).min(settings.max_dial_backoff);
            if peers.has_live_link(peer) {
                let linked_at = read_clock();
                peers.wait_until_link_is_lost(peer).await;
                // Two processes with one key evict each other's links, and must keep backing off.
                if read_clock() - linked_at > settings.max_dial_backoff * 2 {
                    backoff = MIN_DIAL_BACKOFF;
                }
                sleep(MIN_DIAL_BACKOFF.mul_f64(0.5 + jitter)).await;
            }
        }
    }

    /// Returns the configured address, the announced one, a hint or the observed one, with its index. Attempts take them
    /// in turn, because any can be outdated, and the configured one can be a private route.
    fn select_address(&self, attempt_number: usize) -> Option<(usize, PeerAddress)> {
        let Connector { peers, addresses, own_id, .. } = &*self.connector;
        let directory = peers.get_directory();
        let entry = Some(&directory.get_entries()[self.peer.as_usize()])
            .filter(|it| !it.identity_keys.is_empty() && it.id != *own_id)?;
        let configured =
            addresses.get(self.peer.as_usize()).filter(|it| it.0 == entry.id).map(|it| &it.1);
        let others =
            entry.iter_addresses().filter_map(|it| PeerAddress::parse_destination(it).ok());
        let others = others.filter(|it| Some(it) != configured);
        let mut addresses: Vec<_> = configured.cloned().into_iter().chain(others).collect();
        let observed = self.connector.observed_addresses.lock().get(&entry.id).cloned();
        addresses.extend(observed.filter(|it| !addresses.contains(it)));
        let index = attempt_number.checked_rem(addresses.len())?;
        Some((index, addresses.swap_remove(index)))
    }

    /// Returns whether the peer still needs a link.
    async fn wait_for_dial_slot(&self) -> bool {
        let _slot = self.connector.dial_slots.acquire().await;
        if self.needs_link() {
            sleep(DIAL_SPACING).await;
        }
        self.needs_link()
    }

    async fn dial(&self) -> Result<(), HandshakeError> {
        let attempt_timeout = self.connector.settings.get_dial_timeout();
        if let Some(is_handled) = dial_peer(self, attempt_timeout).await? {
            // Otherwise a busy event loop would cause a second dial, whose link replaces the first
            // and loses its messages. An error means that the loop has stopped.
            let _ = is_handled.await;
        }
        Ok(())
    }
}

impl DialTarget for Dialler {
    type Link = oneshot::Receiver<()>;

    async fn resolve_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let (address_index, address) = self
            .select_address(self.attempt_count.fetch_add(1, Relaxed) + 1)
            .ok_or_else(|| io::Error::other("the peer has no address"))?;
        let addresses = self.connector.resolver.resolve_address(&address).await?;
        let sources = addresses.iter().map(|address| address.ip().into());
        self.connector.listed_sources.lock()[self.peer.as_usize()]
            .insert(address_index, sources.take(MAX_LISTED_SOURCE_COUNT).collect());
        Ok(order_addresses(
            addresses,
            self.tried_addresses.lock().entry(address_index).or_default(),
        ))
    }

    async fn attempt_link(
        &self,
        addresses: Vec<SocketAddr>,
        is_connected: Arc<AtomicBool>,
    ) -> Result<Self::Link, HandshakeError> {
        let socket = TcpStream::connect(&addresses[..]).await?;
        is_connected.store(true, Relaxed);
        let link = self.connector.establish_link(socket, Some(self.peer)).await?;
        for tried_addresses in self.tried_addresses.lock().values_mut() {
            tried_addresses.retain(|it| Some(it) != addresses.first());
        }
        Ok(link)
    }

    fn needs_link(&self) -> bool {
        let peers = &self.connector.peers;
        !peers.is_banned(self.peer)
            && !peers.has_live_link(self.peer)
            && self.select_address(0).is_some()
    }

    /// A silent link that is still open takes the peer's second descriptor.
    fn get_extension(&self) -> Option<Duration> {
        let Connector { peers, settings, .. } = &*self.connector;
        let extension = settings.get_link_timeout() * peers.get_timeout_factor(self.peer);
        (!peers.has_link(self.peer) || peers.has_live_link(self.peer)).then_some(extension)
    }

    fn record_timeout(&self) {
        self.connector.counters.failed_handshakes.inc();
        self.connector.peers.double_timeouts(self.peer);
    }
}

/// Returns the untried `addresses` in the resolver's order, and then the least recently tried.
/// Records the attempt at the first one.
fn order_addresses(
    mut addresses: Vec<SocketAddr>,
    tried_addresses: &mut Vec<SocketAddr>,
) -> Vec<SocketAddr> {
    addresses.sort_by_key(|address| tried_addresses.iter().position(|it| it == address));
    tried_addresses.retain(|it| addresses.contains(it) && Some(it) != addresses.first());
    tried_addresses.extend(addresses.first());
    addresses
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_first_ports<const N: usize>(answers: [[u16; 2]; N]) -> [u16; N] {
        let mut tried_addresses = Vec::new();
        answers.map(|ports| {
            let addresses = ports.map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
            order_addresses(addresses.into(), &mut tried_addresses)[0].port()
        })
    }

    #[test]
    fn attempts_use_each_address_of_a_resolver_that_rotates_them() {
        assert_eq!(list_first_ports([[1, 2], [2, 1], [1, 2], [2, 1]]), [1, 2, 1, 2]);
    }

    #[test]
    fn attempts_start_at_the_first_address_of_the_resolver() {
        assert_eq!(list_first_ports([[2, 1]; 3]), [2, 1, 2]);
    }
}
