//! Tests of real links on loopback.

use super::frame::{FrameKind, MAX_PAYLOAD_BYTES, write_frame};
use super::handshake::HandshakeError;
use super::*;
use crate::read_clock;
use rampart_core::consensus::{ConsensusConfig, ConsensusInput};
use rampart_core::protocol::{ConsensusMessage, Message, Payload, TrafficClass};
use rampart_core::{LinkEvent, Timestamp};
use rampart_types::crypto::{FederationVerifier, ServerSecrets, deal_federation};
use rampart_types::{Parameters, encode};
use rand::SeedableRng;
use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A federation whose servers are started one by one.
struct Fixture {
    federation: Arc<Federation>,
    secrets: Vec<ServerSecrets>,
    /// They stay bound, so that a restarted server finds its port free.
    listeners: Vec<std::net::TcpListener>,
}

struct TestServer {
    network: Network,
    peers: Arc<PeerTable>,
    counters: NetworkCounters,
    inboxes: Inboxes,
    messages: Vec<(ServerIndex, ConsensusMessage)>,
    link_events: Vec<(ServerIndex, LinkEvent)>,
}

/// An authenticated peer that writes arbitrary bytes and never reads by itself.
struct RawPeer(Connection);

impl Fixture {
    fn new(server_count: usize) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (genesis, secrets) =
            deal_federation(server_count, Parameters::default(), None, &mut rng);
        let listeners =
            (0..server_count).map(|_| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let federation = Arc::new(Federation::new(genesis).unwrap());
        Self { federation, secrets, listeners: listeners.collect() }
    }

    fn get_address(&self, index: usize) -> SocketAddr {
        self.listeners[index].local_addr().unwrap()
    }

    fn build_setup(&self, index: usize) -> NetworkSetup {
        let committee = self.federation.committee;
        let addresses = (0..committee.get_size()).map(|peer| self.get_address(peer).into());
        NetworkSetup {
            federation: self.federation.clone(),
            own_id: self.federation.configuration.members[index].id,
            identity_seeds: vec![*self.secrets[index].get_identity_seed()],
            addresses: addresses.collect(),
            settings: LinkSettings::new(
                &self.federation,
                &ConsensusConfig::for_committee(committee),
            ),
            peers: Arc::new(PeerTable::new(
                PeerDirectory::new(&self.federation.configuration).into(),
            )),
            counters: NetworkCounters::register(&mut Default::default()),
            inboxes: Inboxes::default(),
        }
    }

    fn start_server(&self, index: usize) -> TestServer {
        TestServer::start(self.build_setup(index), self.listeners[index].try_clone().unwrap())
    }

    /// Starts and links servers 0 and 1. Only server 1 can connect, so no second connection replaces the link.
    async fn start_pair(&self) -> (TestServer, TestServer) {
        let mut setup = self.build_setup(0);
        setup.addresses[1] = self.get_address(0).into();
        let first = TestServer::start(setup, self.listeners[0].try_clone().unwrap());
        let second = self.start_server(1);
        wait_until(|| {
            first.peers.has_link(ServerIndex(1)) && second.peers.has_link(ServerIndex(0))
        })
        .await;
        (first, second)
    }

    /// Dials server 0 with the identity of `setup`.
    async fn dial(&self, setup: &NetworkSetup) -> Result<RawPeer, HandshakeError> {
        let socket = TcpStream::connect(self.get_address(0)).await.unwrap();
        let identity = Identity::new(setup).unwrap();
        identity.chain_exchange.set_chain(create_chain(&self.federation).into());
        identity.authenticate(socket, Some(ServerIndex(0))).await.map(RawPeer)
    }
}

impl TestServer {
    fn start(setup: NetworkSetup, listener: std::net::TcpListener) -> Self {
        listener.set_nonblocking(true).unwrap();
        let (peers, counters) = (setup.peers.clone(), setup.counters.clone());
        let inboxes = setup.inboxes.clone();
        let (network, run) =
            Network::start(setup, TcpListener::from_std(listener).unwrap()).unwrap();
        std::thread::spawn(run);
        Self { network, peers, counters, inboxes, messages: Vec::new(), link_events: Vec::new() }
    }

    fn send(&self, recipients: &[u16], messages: Vec<Message>) {
        let recipients = recipients.iter().copied().map(ServerIndex).collect();
        self.network.send([Envelope::new(recipients, messages)]);
    }

    /// Takes the inputs of consensus until `condition` holds.
    async fn receive_until(&mut self, condition: impl Fn(&Self) -> bool) {
        wait_until(|| {
            for input in self.inboxes.consensus.take_all(Duration::ZERO).unwrap() {
                match input.into_input() {
                    ConsensusInput::Message { sender, message } => {
                        self.messages.push((sender, message))
                    }
                    ConsensusInput::Link { peer, event } => self.link_events.push((peer, event)),
                    ConsensusInput::Flooding(_) => {}
                    input => panic!("the network produced {input:?}"),
                }
            }
            condition(self)
        })
        .await;
    }

    fn has_event(&self, peer: u16, event: LinkEvent) -> bool {
        self.link_events.contains(&(ServerIndex(peer), event))
    }

    fn has_marker(&self, peer: u16, expected_nonce: u64) -> bool {
        self.messages.iter().any(|(sender, message)| {
            matches!(message, ConsensusMessage::CheckpointShare { commit_index, .. } if commit_index.0 == expected_nonce)
                && sender.0 == peer
        })
    }

    /// Repeats a marker until `receiver` has it, because a replaced link may lose messages.
    async fn deliver_marker(
        &self,
        own_index: u16,
        receiver: &mut Self,
        recipient: u16,
        nonce: u64,
    ) {
        receiver
            .receive_until(|receiver| {
                self.send(&[recipient], vec![build_marker(nonce)]);
                receiver.has_marker(own_index, nonce)
            })
            .await;
    }
}

impl Drop for TestServer {
    fn drop(&mut self) {
        self.network.stop();
    }
}

impl RawPeer {
    /// Queues `bytes` and writes what the socket takes. Returns whether it took everything.
    fn write(&mut self, bytes: &[u8]) -> bool {
        let Connection { tls, socket, .. } = &mut self.0;
        tls.set_buffer_limit(None);
        tls.writer().write_all(bytes).unwrap();
        while tls.wants_write() && tls.write_tls(socket).is_ok() {}
        !tls.wants_write()
    }

    /// Answers the ping that starts the server's first write, after `delay`.
    async fn answer_ping(&mut self, delay: Duration) {
        let mut frame = [0; 11];
        wait_until(|| {
            let Connection { tls, socket, .. } = &mut self.0;
            let _ = tls.read_tls(socket);
            tls.process_new_packets().unwrap();
            tls.reader().read_exact(&mut frame).is_ok()
        })
        .await;
        assert_eq!(frame[0], FrameKind::Ping as u8);
        sleep(delay).await;
        self.write(&build_frames(FrameKind::Pong, &frame[3..], 1));
    }

    fn is_closed(&mut self) -> bool {
        self.write(&[]);
        self.0
            .socket
            .read(&mut [0; 4096])
            .map_or_else(|error| error.kind() != ErrorKind::WouldBlock, |length| length == 0)
    }
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = read_clock() + TEST_TIMEOUT;
    while !condition() {
        assert!(read_clock() < deadline, "the condition is false after {TEST_TIMEOUT:?}");
        sleep(Duration::from_millis(5)).await;
    }
}

fn create_chain(federation: &Arc<Federation>) -> ConfigurationChain {
    let verifier = FederationVerifier::new(federation.clone()).unwrap();
    ConfigurationChain::new(federation.configuration.clone(), Arc::new(verifier))
}

fn build_marker(nonce: u64) -> Message {
    let (commit_index, share) = (rampart_types::CommitIndex(nonce), Default::default());
    Message::Consensus(ConsensusMessage::CheckpointShare { commit_index, share })
}

fn build_batch(length: usize) -> Message {
    let bytes: Vec<_> = (0..length).map(|offset| (offset % 251) as u8).collect();
    Message::Consensus(ConsensusMessage::Batch(Payload(bytes.into())))
}

fn build_frames(kind: FrameKind, payload: &[u8], frame_count: usize) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, kind, payload);
    frame.repeat(frame_count)
}

#[tokio::test]
async fn servers_that_start_together_form_a_mesh() {
    let fixture = Fixture::new(5);
    let mut servers: Vec<_> = (0..5).map(|index| fixture.start_server(index)).collect();
    for server in &mut servers {
        server.receive_until(|server| server.peers.get_responsive_count() == 4).await;
    }
    let (sender, receivers) = servers.split_first_mut().unwrap();
    for (index, receiver) in (1..).zip(receivers) {
        sender.deliver_marker(0, receiver, index, 7).await;
        let is_sample = |event: &(_, LinkEvent)| matches!(event.1, LinkEvent::RoundTrip(_));
        receiver.receive_until(|receiver| receiver.link_events.iter().any(is_sample)).await;
        assert!(receiver.has_event(0, LinkEvent::Connected));
        assert!(receiver.inboxes.ledger.get_length() >= 4, "the ledger gets link events too");
    }
}

#[tokio::test]
async fn messages_of_all_sizes_arrive_intact_and_overtake_bulk() {
    let fixture = Fixture::new(2);
    let (sender, mut receiver) = fixture.start_pair().await;

    let lengths = [0, 1, MAX_PAYLOAD_BYTES - 6, MAX_PAYLOAD_BYTES - 5, 200_000, 2_400_000];
    let batches: Vec<_> = lengths.into_iter().map(build_batch).collect();
    sender.send(&[1], batches.iter().cloned().chain([build_marker(1)]).collect());
    receiver.receive_until(|receiver| receiver.messages.len() > lengths.len()).await;
    let received =
        receiver.messages.drain(..).map(|(_, message)| encode(&Message::Consensus(message)));
    assert!(received.eq([build_marker(1)].iter().chain(&batches).map(encode)));
}

#[tokio::test]
async fn peers_get_a_vertex_and_its_paced_batch_in_one_write() {
    let fixture = Fixture::new(4);
    let mut setup = fixture.build_setup(0);
    // Only the peers can connect, so no second connection replaces a link.
    let unused_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    setup.addresses[1..].fill(unused_listener.local_addr().unwrap().into());
    setup.settings.upload_bytes_per_second = 50_000;
    setup.settings.round_interval = Duration::from_millis(1200);
    let sender = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    let mut receivers: Vec<_> = (1..4).map(|index| fixture.start_server(index)).collect();
    wait_until(|| sender.peers.get_responsive_count() == 3).await;

    // Each write takes 89 ms of the uplink.
    let started_at = read_clock();
    sender.send(&[1, 2, 3], vec![build_marker(1), build_batch(3750)]);
    while receivers.iter().any(|receiver| receiver.messages.is_empty()) {
        assert!(read_clock() < started_at + TEST_TIMEOUT);
        for receiver in &mut receivers {
            receiver.receive_until(|_| true).await;
            assert_ne!(receiver.messages.len(), 1, "the marker has arrived without the batch");
        }
        sleep(Duration::from_millis(1)).await;
    }
    assert!(read_clock() - started_at >= Duration::from_millis(80), "the batches are not paced");
}

#[tokio::test]
async fn requests_wait_for_their_turn_and_an_overflow_is_refused() {
    let fixture = Fixture::new(2);
    let (server, requester) = fixture.start_pair().await;
    let build_request = |nonce| Message::Consensus(ConsensusMessage::RecoveryRequest { nonce });
    requester.send(&[0], (0..69).map(build_request).collect());
    let mut refused_nonces = Vec::new();
    wait_until(|| {
        for input in requester.inboxes.consensus.take_all(Duration::ZERO).unwrap() {
            if let ConsensusInput::Refusal {
                request: ConsensusMessage::RecoveryRequest { nonce },
                ..
            } = input.into_input()
            {
                refused_nonces.push(nonce);
            }
        }
        !refused_nonces.is_empty()
    })
    .await;
    // The first turn may have taken up to four requests out of the queue. Only the first overflow
    // before an answer is refused, so the later ones are silent.
    let queued_count = refused_nonces[0];
    assert!((64..=68).contains(&queued_count), "{refused_nonces:?}");
    assert_eq!(refused_nonces.len(), 1);

    let mut request_count = 0;
    wait_until(|| {
        let inputs = server.inboxes.consensus.take_all(Duration::ZERO).unwrap();
        let peers: Vec<_> = inputs.iter().filter_map(|input| input.answered_peer).collect();
        assert!(peers.len() <= 1, "a turn has started before the end of the last one");
        let inputs = inputs.into_iter().map(QueuedInput::into_input);
        request_count +=
            inputs.filter(|input| matches!(input, ConsensusInput::Message { .. })).count();
        server.network.send_with_answers([], peers.into_iter().collect());
        request_count >= queued_count as usize
    })
    .await;
}

#[tokio::test]
async fn exactly_the_requests_before_an_overflow_are_answered() {
    let fixture = Fixture::new(2);
    let (server, requester) = fixture.start_pair().await;
    let build_request = |nonce| Message::Consensus(ConsensusMessage::RecoveryRequest { nonce });
    let mut nonces = Vec::new();
    let mut take_turn = |is_answered: bool| {
        for input in server.inboxes.consensus.take_all(Duration::ZERO).unwrap() {
            let peers = input.answered_peer.filter(|_| is_answered);
            server.network.send_with_answers([], peers.into_iter().collect());
            if let ConsensusInput::Message {
                message: ConsensusMessage::RecoveryRequest { nonce },
                ..
            } = input.into_input()
            {
                nonces.push(nonce);
            }
        }
        nonces.last().copied()
    };
    // The turn of request 0 stays open, so no other request leaves the queue of 64.
    requester.send(&[0], vec![build_request(0)]);
    wait_until(|| take_turn(false) == Some(0)).await;
    let received_count = server.counters.received_messages.get();
    requester.send(&[0], (1..100).map(build_request).collect());
    wait_until(|| server.counters.received_messages.get() == received_count + 99).await;
    server.network.send_with_answers([], [ServerIndex(1)].into_iter().collect());
    wait_until(|| take_turn(true) >= Some(64)).await;
    requester.send(&[0], vec![build_request(100)]);
    wait_until(|| take_turn(true) == Some(100)).await;
    assert_eq!(nonces, Vec::from_iter((0..=64).chain([100])));
}

#[tokio::test]
async fn the_fragments_of_a_reply_and_of_an_own_batch_interleave() {
    let fixture = Fixture::new(2);
    let (sender, mut receiver) = fixture.start_pair().await;
    let build_envelope =
        |length| Envelope::new(ServerSet::from_iter([ServerIndex(1)]), vec![build_batch(length)]);
    sender.network.send([
        build_envelope(2_000_000),
        build_envelope(500_000).with_class(TrafficClass::OrderedBatch),
    ]);
    receiver.receive_until(|receiver| receiver.messages.len() == 2).await;
    let received =
        receiver.messages.drain(..).map(|(_, message)| encode(&Message::Consensus(message)));
    assert!(received.eq([500_000, 2_000_000].map(|length| encode(&build_batch(length)))));
}

#[tokio::test]
async fn the_link_timeout_grows_until_it_covers_the_silences_of_a_peer() {
    let fixture = Fixture::new(2);
    let mut setup = fixture.build_setup(0);
    // The peer checks its timers every 500 ms, which is far above the first link timeout of 80 ms.
    setup.settings.keepalive_interval = Duration::from_millis(10);
    let server = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    let _peer = fixture.start_server(1);
    let mut last_change = (0, read_clock());
    wait_until(|| {
        let link_count = server.counters.connections.get();
        if link_count != last_change.0 || !server.peers.has_link(ServerIndex(1)) {
            last_change = (link_count, read_clock());
        }
        read_clock() > last_change.1 + Duration::from_secs(2)
    })
    .await;
    assert!(last_change.0 > 1, "no link has timed out");
}

#[tokio::test]
async fn a_silent_link_is_replaced_however_long_its_timeout_has_become() {
    let fixture = Fixture::new(2);
    let mut setup = fixture.build_setup(0);
    setup.settings.keepalive_interval = Duration::from_millis(250);
    (0..20).for_each(|_| setup.peers.double_timeouts(ServerIndex(1)));
    let server = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    let listener = fixture.listeners[1].try_clone().unwrap();
    listener.set_nonblocking(true).unwrap();
    let listener = TcpListener::from_std(listener).unwrap();
    let identity = Identity::new(&fixture.build_setup(1)).unwrap();
    // The first connection never completes its handshake, and the others stay silent after it.
    let _hung_connection = listener.accept().await.unwrap();
    let mut silent_links = Vec::new();
    let accept_links = async {
        loop {
            let (socket, _) = listener.accept().await.unwrap();
            silent_links.push(identity.authenticate(socket, None).await);
        }
    };
    tokio::select! {
        () = accept_links => {}
        () = wait_until(|| server.counters.connections.get() >= 2) => {}
    }
}

#[tokio::test]
async fn a_silent_peer_is_unreachable_whatever_the_longest_round_is() {
    let fixture = Fixture::new(2);
    let mut setup = fixture.build_setup(0);
    let mut config = ConsensusConfig::for_committee(fixture.federation.committee);
    config.max_round_interval = 3 * TEST_TIMEOUT;
    setup.settings = LinkSettings::new(&fixture.federation, &config);
    let server = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    let _silent_peer = fixture.dial(&fixture.build_setup(1)).await.unwrap();
    wait_until(|| {
        server.peers.has_link(ServerIndex(1)) && server.peers.get_responsive_count() == 0
    })
    .await;
}

#[tokio::test]
async fn a_round_trip_longer_than_the_ping_interval_is_measured() {
    let fixture = Fixture::new(2);
    let mut setup = fixture.build_setup(0);
    setup.settings.ping_interval = Duration::ZERO;
    setup.settings.keepalive_interval = TEST_TIMEOUT;
    let mut server = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    let mut peer = fixture.dial(&fixture.build_setup(1)).await.unwrap();
    server.receive_until(|server| server.has_event(1, LinkEvent::Connected)).await;
    for nonce in 0..3 {
        let write_count = server.counters.writes.get();
        server.send(&[1], vec![build_marker(nonce)]);
        wait_until(|| server.counters.writes.get() > write_count).await;
    }
    peer.answer_ping(Duration::ZERO).await;
    wait_until(|| server.peers.list_statuses().any(|status| status.round_trip.is_some())).await;
}

#[tokio::test]
async fn a_server_does_not_dial_again_while_its_event_loop_is_busy() {
    let fixture = Fixture::new(2);
    let server = fixture.start_server(0);
    // Server 0 cannot connect, and the event loop of server 1 does not run.
    let unused_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (network, _run) = Network::start(fixture.build_setup(1), unused_listener).unwrap();
    wait_until(|| server.counters.connections.get() > 0).await;
    sleep(5 * connector::MIN_DIAL_BACKOFF).await;
    assert_eq!(server.counters.connections.get(), 1);
    network.stop();
}

#[tokio::test]
async fn many_absent_peers_are_not_dialled_at_the_shortest_backoff() {
    const PEER_COUNT: usize = 133;
    let fixture = Fixture::new(PEER_COUNT + 1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut setup = fixture.build_setup(0);
    setup.addresses.fill(listener.local_addr().unwrap().into());
    setup.settings.max_dial_backoff = Duration::from_secs(4);
    let _server = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    drop(listener.accept().await.unwrap());
    let mut dial_count = 1;
    let close_connections = async {
        while listener.accept().await.is_ok() {
            dial_count += 1;
        }
    };
    // The first retry is due after at least half of 133 times 25 ms.
    let _ = tokio::time::timeout(Duration::from_secs(1), close_connections).await;
    assert!(dial_count <= PEER_COUNT, "{dial_count}");
}

#[tokio::test]
async fn a_key_outside_the_genesis_file_is_refused() {
    let fixture = Fixture::new(2);
    let server = fixture.start_server(0);
    let non_member = NetworkSetup { identity_seeds: vec![[9; 32]], ..fixture.build_setup(1) };
    assert!(fixture.dial(&non_member).await.is_err());
    wait_until(|| server.counters.failed_handshakes.get() > 0).await;
    assert_eq!(server.counters.connections.get(), 0);
}

#[tokio::test]
async fn a_dialled_address_with_another_key_is_refused() {
    let fixture = Fixture::new(3);
    let listener = || fixture.listeners[0].try_clone().unwrap();
    let other_member = TestServer::start(fixture.build_setup(2), listener());
    let error = fixture.dial(&fixture.build_setup(1)).await.err().unwrap();
    assert!(matches!(error, HandshakeError::UnexpectedPeer(ServerIndex(2))), "{error}");
    drop(other_member);

    let non_member = NetworkSetup { identity_seeds: vec![[9; 32]], ..fixture.build_setup(0) };
    let _non_member = TestServer::start(non_member, listener());
    let error = fixture.dial(&fixture.build_setup(1)).await.err().unwrap();
    assert!(matches!(error, HandshakeError::UnknownKey), "{error}");
}

#[tokio::test]
async fn a_member_with_another_genesis_file_is_refused() {
    let fixture = Fixture::new(2);
    let server = fixture.start_server(0);
    let mut genesis = fixture.federation.genesis.clone();
    genesis.parameters = Parameters { gc_depth: 41, ..Parameters::default() }.to_map();
    let federation = Arc::new(Federation::new(genesis).unwrap());
    let error =
        fixture.dial(&NetworkSetup { federation, ..fixture.build_setup(1) }).await.err().unwrap();
    assert!(matches!(error, HandshakeError::Federation { peer: ServerIndex(0), .. }), "{error}");
    wait_until(|| server.counters.failed_handshakes.get() > 0).await;
    assert_eq!(server.counters.connections.get(), 0);
}

#[tokio::test]
async fn a_peer_with_another_protocol_is_reported_until_it_is_upgraded() {
    use tokio::io::AsyncWriteExt;
    let fixture = Fixture::new(2);
    let seed = fixture.secrets[1].get_identity_seed();
    let (_, config) = tls::build_tls_configs(seed).unwrap();
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    let listener = fixture.listeners[1].try_clone().unwrap();
    listener.set_nonblocking(true).unwrap();
    let server = fixture.start_server(0);
    let get_mismatch = || server.peers.list_statuses().nth(1).unwrap().mismatch;

    let (listener, own) = (TcpListener::from_std(listener).unwrap(), crate::PEER_PROTOCOL_VERSION);
    // A peer that shares a version passes that check, and fails the next one.
    for (lowest, highest, expected) in [
        (None, 3, PeerMismatch::Protocol(3)),
        (Some(own), own + 1, PeerMismatch::Federation),
        (Some(own + 1), own + 2, PeerMismatch::Protocol(own + 2)),
    ] {
        let mut stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        stream.write_u32_le(highest).await.unwrap();
        if let Some(lowest) = lowest {
            stream.write_u32_le(lowest).await.unwrap();
            stream.write_all(&[0; 80]).await.unwrap();
        }
        stream.flush().await.unwrap();
        wait_until(|| get_mismatch() == Some(expected)).await;
    }
    drop(listener);
    let _upgraded_peer = fixture.start_server(1);
    wait_until(|| get_mismatch().is_none() && server.peers.get_responsive_count() == 1).await;
}

#[tokio::test]
async fn malformed_and_oversized_frames_close_the_link() {
    let fixture = Fixture::new(2);
    let mut setup = fixture.build_setup(0);
    // No timeout may close the link instead.
    setup.settings.keepalive_interval = TEST_TIMEOUT;
    let fragment_count = setup.settings.max_message_bytes / MAX_PAYLOAD_BYTES + 1;
    let mut server = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    let streams = [
        vec![200, 0, 0],
        build_frames(FrameKind::Message, &[0xff; 8], 1),
        build_frames(FrameKind::Message, &[0, 1, 0xff, 0xff, 0xff, 0xff], 1),
        build_frames(FrameKind::Ping, &[1], 1),
        build_frames(FrameKind::Fragment, &[0; MAX_PAYLOAD_BYTES], fragment_count),
    ];
    for stream in streams {
        let mut peer = fixture.dial(&fixture.build_setup(1)).await.unwrap();
        peer.write(&stream);
        wait_until(|| peer.is_closed()).await;
        server.receive_until(|server| server.has_event(1, LinkEvent::Disconnected)).await;
        server.link_events.clear();
    }
    assert!(server.messages.is_empty());
}

#[tokio::test]
async fn a_frozen_peer_overflows_only_its_own_queue_and_is_disconnected() {
    let fixture = Fixture::new(3);
    let (mut server, mut honest) = (fixture.start_server(0), fixture.start_server(1));
    let _frozen = fixture.dial(&fixture.build_setup(2)).await.unwrap();
    wait_until(|| server.peers.has_link(ServerIndex(2))).await;
    let batch_count = 70;
    server.send(&[2], vec![build_batch(1 << 20); batch_count]);
    wait_until(|| server.counters.dropped_messages.get() >= batch_count as u64 / 2).await;
    server.deliver_marker(0, &mut honest, 1, 1).await;

    server.receive_until(|server| server.has_event(2, LinkEvent::Disconnected)).await;
    assert!(server.counters.connections.get() <= 3, "keepalives preserve the idle link");
    assert!(server.peers.has_link(ServerIndex(1)));
}

#[tokio::test]
async fn a_flooding_peer_is_throttled_while_an_honest_one_is_read() {
    let fixture = Fixture::new(3);
    let (server, honest) = (fixture.start_server(0), fixture.start_server(1));
    let mut flooder = fixture.dial(&fixture.build_setup(2)).await.unwrap();
    let frames = build_frames(FrameKind::Message, &encode(&build_marker(0)), 10_000);
    // Nothing takes the inputs, as if consensus were busy.
    let max_message_count = inbound::MAX_QUEUED_BYTES / 1024;
    wait_until(|| {
        let is_blocked = !flooder.write(&[]) || !flooder.write(&frames);
        is_blocked && server.inboxes.consensus.get_length() > max_message_count * 9 / 10
    })
    .await;

    let ledger_message = Message::Ledger(rampart_core::protocol::LedgerMessage::DayShare {
        day: Default::default(),
        share: Default::default(),
        is_reply_requested: false,
    });
    wait_until(|| {
        flooder.write(&[]);
        honest.send(&[0], vec![ledger_message.clone()]);
        let inputs = server.inboxes.ledger.take_all(Duration::ZERO).unwrap();
        inputs.into_iter().any(|input| {
            matches!(input.into_input(), rampart_core::ledger::LedgerInput::Message { .. })
        })
    })
    .await;
    assert!(server.inboxes.consensus.get_length() <= max_message_count);
}

#[tokio::test]
async fn a_banned_peer_has_no_link_until_the_ban_ends() {
    let fixture = Fixture::new(2);
    let (mut server, peer) = (fixture.start_server(0), fixture.start_server(1));
    peer.deliver_marker(1, &mut server, 0, 1).await;
    server.network.set_banned([ServerIndex(1)].into_iter().collect());
    wait_until(|| server.peers.is_banned(ServerIndex(1)) && !server.peers.has_link(ServerIndex(1)))
        .await;
    let (link_count, dial_count) =
        (server.counters.connections.get(), peer.counters.connections.get());
    wait_until(|| peer.counters.connections.get() >= dial_count + 2).await;
    assert_eq!(server.counters.connections.get(), link_count);

    server.network.set_banned(ServerSet::EMPTY);
    peer.deliver_marker(1, &mut server, 0, 2).await;
}

#[tokio::test]
async fn a_restarted_server_is_reconnected_by_either_end() {
    let fixture = Fixture::new(2);
    let mut server = fixture.start_server(0);
    let unused_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for (nonce, can_dial) in [(1, true), (2, false), (3, true)] {
        let mut setup = fixture.build_setup(1);
        let mut listener = fixture.listeners[1].try_clone().unwrap();
        if can_dial {
            setup.addresses[0] =
                format!("localhost:{}", fixture.get_address(0).port()).parse().unwrap();
            listener = unused_listener.try_clone().unwrap();
        } else {
            setup.addresses[0] = fixture.get_address(1).into();
        }
        let restarted = TestServer::start(setup, listener);
        restarted.deliver_marker(1, &mut server, 0, nonce).await;
        drop(restarted);
        wait_until(|| !server.peers.has_link(ServerIndex(1))).await;
    }
}

#[tokio::test]
async fn a_new_process_replaces_a_link_that_was_never_closed() {
    let fixture = Fixture::new(2);
    let mut setup = fixture.build_setup(0);
    setup.settings.keepalive_interval = TEST_TIMEOUT;
    let mut server = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    let mut old_process = fixture.dial(&fixture.build_setup(1)).await.unwrap();
    wait_until(|| server.peers.has_link(ServerIndex(1))).await;
    fixture.start_server(1).deliver_marker(1, &mut server, 0, 1).await;
    wait_until(|| old_process.is_closed()).await;
}

#[tokio::test]
async fn idle_unauthenticated_connections_are_evicted() {
    let fixture = Fixture::new(2);
    let mut setup = fixture.build_setup(0);
    setup.settings.keepalive_interval = TEST_TIMEOUT;
    let server = TestServer::start(setup, fixture.listeners[0].try_clone().unwrap());
    let mut non_members = Vec::new();
    for _ in 0..unauthenticated::MAX_UNAUTHENTICATED_COUNT + 10 {
        non_members.push(TcpStream::connect(fixture.get_address(0)).await.unwrap());
    }
    wait_until(|| server.counters.failed_handshakes.get() >= 10).await;
    let _member = fixture.dial(&fixture.build_setup(1)).await.unwrap();
    wait_until(|| server.peers.has_link(ServerIndex(1))).await;
}

#[test]
fn decoded_vertices_of_one_peer_stay_within_twice_its_queue_limit() {
    use rampart_types::{EdgeGroup, Round, Vertex, VertexBody};
    let (peer, parents) = (ServerIndex(1), ServerSet::from_iter([ServerIndex(0)]));
    let build_group = |depth| EdgeGroup {
        depth,
        parents,
        unacknowledged: ServerSet::EMPTY,
        parents_digest: Default::default(),
    };
    let body = VertexBody {
        round: Round(2000),
        author: peer,
        edges: (1..=1000).map(build_group).collect(),
        suspected: ServerSet::EMPTY,
        batch: None,
        coin_share: Default::default(),
        day_certificate: None,
    };
    let vertex = Arc::new(Vertex::new(body, |_| Default::default()));
    let (edge_bytes, slots) = (size_of_val(&vertex.edges[..]), vec![(Round(1), parents); 1000]);
    for (message_bytes, message) in [
        (edge_bytes, ConsensusMessage::Vertex(vertex.clone())),
        (2 * edge_bytes, ConsensusMessage::Equivocation([vertex.clone(), vertex.clone()])),
        (edge_bytes, ConsensusMessage::Ancestry { vertex, parent_digests: Vec::new() }),
        (size_of_val(&slots[..]), ConsensusMessage::Held(slots)),
    ] {
        for encoded in [Message::Consensus, Message::Refusal].map(|it| encode(&it(message.clone())))
        {
            let mut inbound = inbound::Inbound::new(Inboxes::default());
            let mut decoded_bytes = 0;
            while inbound.has_capacity(peer) {
                inbound.push_message(peer, borsh::from_slice(&encoded).unwrap(), encoded.len());
                decoded_bytes += message_bytes;
            }
            assert!(decoded_bytes < 2 * inbound::MAX_QUEUED_BYTES, "queued {decoded_bytes} B");
        }
    }
}

/// Runs one link for `duration` of virtual time, with a write every 50 ms. `get_sample` maps the
/// time of a ping to its round trip. Returns the time of each pong and the round trip reported then.
async fn record_pongs(
    fixture: &Fixture,
    settings: LinkSettings,
    duration: Duration,
    mut get_sample: impl FnMut(Duration) -> Duration,
) -> Vec<(Duration, Duration)> {
    let server = fixture.start_server(0);
    let setup = NetworkSetup { settings, ..fixture.build_setup(1) };
    let mut link = link::Link::new(fixture.dial(&setup).await.unwrap().0, &settings);
    let poll = mio::Poll::new().unwrap();
    let mut event_loop = EventLoop::new(setup, poll, server.network.clone(), [1; 32]);
    let context = &mut event_loop.context;
    context.peers.set_linked(ServerIndex(0), true);
    let (mut elapsed, mut pongs) = (Duration::ZERO, Vec::new());
    while elapsed < duration {
        context.now = Timestamp::ZERO + elapsed;
        context.write_buffer.clear();
        link.encrypt_frames(context).unwrap();
        if link.unanswered_ping.take().is_some() {
            let sample = get_sample(elapsed);
            elapsed += sample;
            context.now = Timestamp::ZERO + elapsed;
            link.record_round_trip(sample, context);
            let round_trip = context.peers.list_statuses().find_map(|status| status.round_trip);
            pongs.push((elapsed, round_trip.unwrap()));
        }
        elapsed += Duration::from_millis(50);
    }
    pongs
}

#[tokio::test]
async fn a_rise_of_the_round_trip_is_reported_early_but_short_queueing_delay_is_not() {
    let [short_round_trip, long_round_trip] = [4, 800].map(Duration::from_millis);
    let step_time = Duration::from_secs(60);
    // A nonzero `coalescing_delay` selects the ping interval of a large federation.
    for (coalescing_delay_ms, max_report_delay_s) in [(0, 7), (1, 16)] {
        let fixture = Fixture::new(2);
        let coalescing_delay = Duration::from_millis(coalescing_delay_ms);
        let settings = LinkSettings { coalescing_delay, ..fixture.build_setup(1).settings };
        let pongs = record_pongs(&fixture, settings, step_time * 2, |time| {
            let is_delayed = time >= step_time || time.as_secs() % 4 == 1;
            if is_delayed { long_round_trip } else { short_round_trip }
        })
        .await;
        let report_time = pongs.iter().find(|pong| pong.1 == long_round_trip).unwrap().0;
        let expected_times = step_time..step_time + Duration::from_secs(max_report_delay_s);
        assert!(expected_times.contains(&report_time), "report_time is {report_time:?}");
    }
}

#[tokio::test]
async fn varying_samples_at_most_quadruple_the_pings_of_a_large_federation() {
    // 800 s contain 100 settled ping intervals.
    for (samples_ms, max_ping_count) in
        [([900; 4], 110), ([4, 120, 120, 120], 110), ([4, 200, 200, 200], 400)]
    {
        let fixture = Fixture::new(2);
        let coalescing_delay = Duration::from_millis(1);
        let settings = LinkSettings { coalescing_delay, ..fixture.build_setup(1).settings };
        let mut samples = samples_ms.into_iter().map(Duration::from_millis).cycle();
        let duration = Duration::from_secs(800);
        let pongs = record_pongs(&fixture, settings, duration, |_| samples.next().unwrap()).await;
        assert!(pongs.len() <= max_ping_count, "{} pings for {samples_ms:?}", pongs.len());
    }
}

/// Until the report, a nearby quorum keeps its short rounds and outruns the distant server.
#[tokio::test]
#[should_panic(expected = "known issue core7-01")]
async fn a_rise_of_the_round_trip_is_reported_within_gc_depth_rounds() {
    let fixture = Fixture::new(4);
    let settings = fixture.build_setup(1).settings;
    let [short_round_trip, long_round_trip] = [4, 800].map(Duration::from_millis);
    let step_time = Duration::from_secs(60);
    let get_sample = |time| if time < step_time { short_round_trip } else { long_round_trip };
    let pongs = record_pongs(&fixture, settings, step_time * 2, get_sample).await;
    let report_delay = pongs.iter().find(|pong| pong.1 == long_round_trip).unwrap().0 - step_time;
    let max_delay = settings.round_interval * Parameters::default().gc_depth as u32;
    assert!(report_delay < Duration::from_secs(8), "regression of core7-01: {report_delay:?}");
    assert!(report_delay <= max_delay, "known issue core7-01: {report_delay:?} > {max_delay:?}");
}

#[tokio::test]
async fn links_follow_the_directory_although_the_ends_have_different_peer_indexes() {
    use rampart_core::link::PeerEntry;
    // Server 2 of `others` joins, and founder 1 rotates to the key of server 0 of `others`.
    let (fixture, mut others) = (Fixture::new(2), Fixture::new(5));
    others.secrets.drain(..2);
    let (mut first, second) = fixture.start_pair().await;
    let keys: Vec<_> =
        others.secrets.iter().map(|it| it.derive_member(String::new()).identity_key).collect();
    let joiner_entry = PeerEntry {
        address: Some(others.get_address(2).to_string()),
        ..PeerEntry::new(MemberId(keys[2].0), keys[2])
    };
    let setup = NetworkSetup {
        own_id: joiner_entry.id,
        identity_seeds: vec![*others.secrets[2].get_identity_seed()],
        addresses: Vec::new(),
        ..fixture.build_setup(0)
    };
    let (settings, mut directory) =
        (setup.settings, PeerDirectory::clone(&setup.peers.get_directory()));
    let mut joiner = TestServer::start(setup, others.listeners[2].try_clone().unwrap());

    directory.reserve_index(MemberId([7; 32]));
    let mut entries = [&directory.get_entries()[..2], &[joiner_entry]].concat();
    directory.replace_peers(entries.clone(), 2);
    first.network.set_peers(directory.clone().into(), settings);
    first.deliver_marker(0, &mut joiner, 3, 1).await;
    joiner.deliver_marker(3, &mut first, 0, 2).await;
    assert_eq!(first.peers.get_responsive_count(), 1, "the joiner is no member yet");
    assert!(!first.has_event(1, LinkEvent::Disconnected));

    entries[1].identity_keys = vec![keys[0]];
    directory.replace_peers(entries, 3);
    first.network.set_peers(directory.into(), settings);
    first.receive_until(|it| it.has_event(1, LinkEvent::Disconnected)).await;
    assert!(fixture.dial(&fixture.build_setup(1)).await.is_err());
    second.network.set_identity_seeds(
        &[&fixture.secrets[1], &others.secrets[0]].map(|it| *it.get_identity_seed()),
    );
    second.deliver_marker(1, &mut first, 0, 3).await;
    assert_eq!(first.peers.get_responsive_count(), 2);
}
