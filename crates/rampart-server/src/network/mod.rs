//! Authenticated links to all other servers.
//!
//! [`connector`] dials, accepts and authenticates connections on the Tokio runtime. It gives each
//! one to [`event_loop`], whose thread moves all messages. That thread owns the sockets outright
//! so that it can choose the order of writes and read many sockets in one wake-up.

mod chain_exchange;
mod connector;
mod counters;
mod dial;
mod dns_socket;
mod event_loop;
mod former_addresses;
mod frame;
mod handshake;
mod inbound;
mod link;
mod peer_table;
mod resolver;
mod settings;
mod tcp;
#[cfg(test)]
mod tests;
mod tls;
mod unauthenticated;

pub(crate) use counters::NetworkCounters;
pub(crate) use inbound::{Inboxes, QueuedInput};
pub(crate) use peer_table::PeerTable;
pub use peer_table::{PeerMismatch, PeerStatus};
pub(crate) use settings::LinkSettings;

use crate::{PeerAddress, generate_seed, mailbox::Mailbox};
use anyhow::{Context as _, Result};
use crossbeam_utils::atomic::AtomicCell;
use event_loop::EventLoop;
use frame::{SharedMessage, encode_message};
use handshake::{Connection, Identity};
use rampart_core::link::{CpuState, OutgoingMessage, PeerDirectory};
use rampart_core::protocol::{Envelope, ReplyBytes};
use rampart_types::{ConfigurationChain, Federation, MemberId, ServerIndex, ServerSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

/// Everything that the links need from the rest of the server.
pub(crate) struct NetworkSetup {
    pub federation: Arc<Federation>,
    pub own_id: MemberId,
    pub identity_seeds: Vec<[u8; 32]>,
    /// The configured addresses of the founders. A server that has joined later may have none.
    pub addresses: Vec<PeerAddress>,
    pub settings: LinkSettings,
    pub peers: Arc<PeerTable>,
    pub counters: NetworkCounters,
    pub inboxes: Inboxes,
}

impl NetworkSetup {
    /// Returns this server's peer index, or 0 if it has none yet. It only spreads dials and writes.
    fn get_own_index(&self) -> ServerIndex {
        self.peers.get_directory().find_by_id(&self.own_id).unwrap_or_default()
    }
}

enum Command {
    Send {
        recipients: ServerSet,
        messages: Vec<OutgoingMessage<SharedMessage>>,
        /// The expected size of each recipient's replies.
        reply_bytes: ReplyBytes,
        /// The protocol version that a recipient must implement.
        protocol_version: u32,
    },
    CompleteAnswers(ServerSet),
    AddLink {
        connection: Box<Connection>,
        is_handled: tokio::sync::oneshot::Sender<()>,
    },
    SetBanned(ServerSet),
    SetPeers(Arc<PeerDirectory>, Box<LinkSettings>),
}

/// Sends messages from any thread.
#[derive(Clone)]
pub(crate) struct Network {
    commands: Arc<Mailbox<Command>>,
    waker: Arc<mio::Waker>,
    identity: Arc<Identity>,
    /// The current round interval of consensus.
    round_interval_us: Arc<AtomicU64>,
    cpu_state: Arc<AtomicCell<CpuState>>,
    connector_tasks: Arc<parking_lot::Mutex<tokio::task::JoinSet<()>>>,
}

impl Network {
    /// Starts accepting and dialling on the current Tokio runtime. The caller runs the returned
    /// function on a thread of its own; it returns after [`Network::stop`].
    pub fn start(
        setup: NetworkSetup,
        listener: tokio::net::TcpListener,
    ) -> Result<(Self, impl FnOnce() -> std::io::Result<()> + Send + 'static)> {
        let identity = Arc::new(Identity::new(&setup).context("cannot set up TLS")?);
        let poll = mio::Poll::new().context("cannot create the event queue of peer links")?;
        let network = Self {
            commands: Arc::default(),
            identity,
            waker: Arc::new(mio::Waker::new(poll.registry(), event_loop::WAKER_TOKEN)?),
            round_interval_us: Arc::default(),
            cpu_state: Arc::default(),
            connector_tasks: Arc::default(),
        };
        *network.connector_tasks.lock() =
            connector::spawn_tasks(&setup, listener, network.clone())?;
        let event_loop = EventLoop::new(setup, poll, network.clone(), generate_seed()?);
        Ok((network, move || event_loop.run()))
    }

    /// Encodes each message once, and queues it for every recipient that has a link. Messages of
    /// one call share one write for each recipient.
    pub fn send(&self, envelopes: impl IntoIterator<Item = Envelope>) {
        self.send_with_answers(envelopes, ServerSet::EMPTY);
    }

    /// Like [`Self::send`], for `envelopes` that include all replies to `answered_peers`.
    pub fn send_with_answers(
        &self,
        envelopes: impl IntoIterator<Item = Envelope>,
        answered_peers: ServerSet,
    ) {
        let mut commands = Vec::new();
        for envelope in envelopes {
            let mut reply_bytes = envelope.estimate_reply_bytes();
            let runs = (envelope.messages).chunk_by(|first, second| {
                first.get_protocol_version() == second.get_protocol_version()
            });
            commands.extend(runs.map(|run| Command::Send {
                recipients: envelope.recipients,
                messages: run.iter().map(|it| encode_message(it, envelope.get_class(it))).collect(),
                reply_bytes: std::mem::take(&mut reply_bytes),
                protocol_version: run[0].get_protocol_version(),
            }));
        }
        commands.extend(
            (!answered_peers.is_empty()).then_some(Command::CompleteAnswers(answered_peers)),
        );
        self.push_commands(commands);
    }

    /// Closes the links of `peers`, and neither dials nor accepts them until the next call.
    pub fn set_banned(&self, peers: ServerSet) {
        self.push_commands(vec![Command::SetBanned(peers)]);
    }

    /// Links to the peers of `directory`, and closes each link whose key it lacks.
    pub fn set_peers(&self, directory: Arc<PeerDirectory>, settings: LinkSettings) {
        self.push_commands(vec![Command::SetPeers(directory, Box::new(settings))]);
    }

    /// Replaces the chain that later handshakes extend and serve.
    pub fn set_chain(&self, chain: Arc<ConfigurationChain>) {
        self.identity.chain_exchange.set_chain(chain);
    }

    /// Replaces the identity keys of later handshakes. There must be at least one.
    pub fn set_identity_seeds(&self, identity_seeds: &[[u8; 32]]) {
        self.identity.set_seeds(identity_seeds).expect("every seed is an Ed25519 key");
    }

    /// Scales the delays of reads, and of vertices that wait for their batch, to `interval`.
    pub fn set_round_interval(&self, interval: Duration) {
        self.round_interval_us.store(interval.as_micros() as u64, Relaxed);
    }

    /// Lowers the limits on reads and replies while this server is short of CPU time.
    pub fn set_cpu_state(&self, state: CpuState) {
        self.cpu_state.store(state);
    }

    fn get_round_interval(&self) -> Duration {
        Duration::from_micros(self.round_interval_us.load(Relaxed))
    }

    /// Closes the listener and all links.
    pub fn stop(&self) {
        self.connector_tasks.lock().abort_all();
        self.commands.close();
        self.wake_event_loop();
    }

    fn push_commands(&self, commands: Vec<Command>) {
        if !commands.is_empty() {
            self.commands.extend(commands);
            self.wake_event_loop();
        }
    }

    fn wake_event_loop(&self) {
        self.waker.wake().expect("the event queue's waker is open");
    }
}
