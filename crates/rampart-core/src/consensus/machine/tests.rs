//! One server's reaction to damaged records and to faulty peers.

use super::Consensus;
use crate::consensus::common::{ConsensusConfig, ConsensusInput, ConsensusOutput};
use crate::protocol::{ConsensusMessage, HandshakeState, Message, WalContents, WalRecord};
use crate::{Context, LinkEvent, Machine, Timestamp};
use rampart_types::crypto::{AccountSigner, verify_events};
use rampart_types::*;
use std::{sync::Arc, time::Duration};

mod attestation;
mod authors;
mod availability;
mod batch_pauses;
mod checkpoint_shares;
mod coins;
mod disk_copies;
mod duplicates;
mod equivocation;
mod full_uplinks;
mod invalid_shares;
mod load;
mod mempool;
mod parent_selection;
mod replay;
mod synchronization;
mod writes;

/// The keys of a federation, by default of four servers. Server 0 is under test.
struct Fixture {
    contexts: Vec<Context>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_size(4)
    }

    fn with_size(server_count: usize) -> Self {
        Self::with_parameters(server_count, Parameters::default())
    }

    fn with_parameters(server_count: usize, parameters: Parameters) -> Self {
        Self { contexts: crate::create_test_contexts(server_count, parameters) }
    }

    /// Starts server 0 from `records`, with a link to every peer.
    fn start_server(&self, records: Vec<WalRecord>) -> Consensus {
        self.start_with_interval(records, None)
    }

    /// Starts it without records, and with the rounds of 400 servers under high load.
    fn start_paced_server(&self) -> Consensus {
        self.start_with_interval(Vec::new(), Some(Duration::from_millis(200)))
    }

    /// `round_interval` replaces the default, and applies under any load.
    fn start_with_interval(
        &self,
        records: Vec<WalRecord>,
        round_interval: Option<Duration>,
    ) -> Consensus {
        let context = self.contexts[0].clone();
        let mut config = ConsensusConfig::for_committee(context.federation.committee);
        config.set_round_interval(round_interval.unwrap_or(config.round_interval));
        let records = [vec![WalRecord::Epoch(Default::default())], records].concat();
        let wal = WalContents { records, is_incomplete: false };
        let mut server = Consensus::new(context, config, wal, None, [0; 32], Timestamp::ZERO);
        for peer in (1..self.contexts.len() as u16).map(ServerIndex) {
            let input = ConsensusInput::Link { peer, event: LinkEvent::Connected };
            server.handle_input(Timestamp::ZERO, input);
        }
        server
    }

    /// Signs a vertex with strong edges to `parents`, after `edit` has changed its body.
    fn sign_vertex(
        &self,
        author: u16,
        parents: &[Arc<Vertex>],
        edit: impl FnOnce(&mut VertexBody),
    ) -> Arc<Vertex> {
        let digests: Vec<_> = parents.iter().map(|parent| parent.get_digest().0).collect();
        let group = parents.first().map(|_| EdgeGroup {
            depth: 1,
            parents: parents.iter().map(|parent| parent.author).collect(),
            unacknowledged: ServerSet::EMPTY,
            parents_digest: hash_parents(&digests),
        });
        let mut body = VertexBody {
            round: parents.first().map_or(Round(1), |parent| parent.round + 1),
            author: ServerIndex(author),
            edges: group.into_iter().collect(),
            suspected: ServerSet::EMPTY,
            batch: None,
            coin_share: SignatureShare::default(),
            day_certificate: None,
        };
        edit(&mut body);
        let signer = &self.contexts[usize::from(author)].signer;
        Arc::new(Vertex::new(body, |digest| signer.sign_vertex(digest)))
    }

    /// Signs one round of all peers.
    fn sign_round(&self, parents: &[Arc<Vertex>]) -> Vec<Arc<Vertex>> {
        (1..self.contexts.len() as u16)
            .map(|author| self.sign_vertex(author, parents, |_| {}))
            .collect()
    }

    /// Returns the certified state of an empty log after the commit at `index`, with `gc_round`.
    fn certify_commit(&self, index: u64, gc_round: Round) -> CertifiedState {
        let resume_state = ResumeState { round: Round(index), ..ResumeState::default() };
        let checkpoint = Checkpoint {
            commit_index: CommitIndex(index),
            gc_round,
            log_size: Position(0),
            log_root: Digest::default(),
            day: Day(0),
            committee_digest: Digest::default(),
            resume_digest: resume_state.compute_digest(),
        };
        let statement = Statement::Checkpoint(checkpoint);
        let sign = |it: &Context| (it.own_index, it.signer.sign_statement(&statement));
        let shares: Vec<_> = self.contexts.iter().map(sign).collect();
        let quorum = self.contexts[0].verifier.aggregate_shares(&statement, &shares).unwrap();
        CertifiedState { certificate: CommitCertificate { checkpoint, quorum }, resume_state }
    }

    fn sign_event(&self) -> VerifiedEvent {
        let Context { federation, verifier, .. } = &self.contexts[0];
        let event = AccountSigner::for_test_account(0)
            .sign_event(&federation.id, EventKind::Vote, Position(10), Nonce::default(), b"vote")
            .unwrap();
        verify_events(&**verifier, vec![event]).remove(0).unwrap()
    }
}

fn build_records<'a>(vertices: impl IntoIterator<Item = &'a Arc<Vertex>>) -> Vec<WalRecord> {
    let build_record =
        |vertex: &Arc<Vertex>| WalRecord::Vertex { vertex: vertex.clone(), twin_parents: vec![] };
    vertices.into_iter().map(build_record).collect()
}

fn receive_message(server: &mut Consensus, now: Timestamp, sender: u16, message: ConsensusMessage) {
    server.handle_input(now, ConsensusInput::Message { sender: ServerIndex(sender), message });
}

/// Polls `server` and returns the messages that depend on no write, each with its first recipient.
fn poll_messages(server: &mut Consensus, now: Timestamp) -> Vec<(u16, ConsensusMessage)> {
    let mut messages = Vec::new();
    for output in server.poll_outputs(now) {
        let ConsensusOutput::Send(envelope) = output else { continue };
        let recipient = envelope.recipients.iter().next().unwrap();
        for message in envelope.messages {
            if let Message::Consensus(message) = message {
                messages.push((recipient.0, message));
            }
        }
    }
    messages
}

/// Answers the recovery request of `server` on behalf of `q - 1` peers.
fn answer_recovery_request(server: &mut Consensus, latest_vertex: Option<Arc<Vertex>>) {
    let messages = poll_messages(server, Timestamp::ZERO);
    let nonce = messages.iter().find_map(|(_, message)| match message {
        ConsensusMessage::RecoveryRequest { nonce } => Some(*nonce),
        _ => None,
    });
    let reply = ConsensusMessage::RecoveryReply(crate::protocol::RecoveryReply {
        nonce: nonce.unwrap(),
        round: Round(1),
        latest_vertex,
        sender_state: HandshakeState::Signing,
    });
    for sender in [1, 2] {
        receive_message(server, Timestamp::ZERO, sender, reply.clone());
    }
}

#[test]
fn replays_a_twin_as_the_first_version_if_the_other_record_is_lost() {
    let fixture = Fixture::new();
    let parents = fixture.sign_round(&[]);
    let child = fixture.sign_vertex(1, &parents, |_| {});
    let mut records = build_records(&parents);
    let twin_parents = vec![parents[2].get_id()];
    records.push(WalRecord::Vertex { vertex: child.clone(), twin_parents });

    let server = fixture.start_server(records);

    let (_, node) = server.get_dag().find_node(&child.get_id()).unwrap();
    assert_eq!(node.get_strong_parents().first_versions, child.get_strong_parents());
    assert!(node.get_strong_parents().twins.is_empty());
}

#[test]
fn recovers_again_only_for_an_own_vertex_above_the_signing_floor() {
    let fixture = Fixture::new();
    let lost_vertex = fixture.sign_vertex(0, &fixture.sign_round(&[]), |_| {});
    for (floor, is_recovering) in [(Round(1), true), (Round(2), false)] {
        let mut server =
            fixture.start_server(vec![WalRecord::SigningState { floor, is_recovering: false }]);
        answer_recovery_request(&mut server, Some(lost_vertex.clone()));
        server.poll_outputs(Timestamp::ZERO);
        assert_eq!(server.recovery.is_recovering(), is_recovering, "floor {floor}");
        assert_eq!(server.recovery.may_sign(), !is_recovering, "floor {floor}");
    }
}

#[test]
fn forwards_the_events_of_a_batch_that_expires_twice() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let event = fixture.sign_event();
    server.handle_input(Timestamp::ZERO, ConsensusInput::Submit(vec![event.clone()]));
    let (mut parents, mut forwards) = (Vec::new(), Vec::new());
    for round in 1..=4 {
        let now = Duration::from_secs(round);
        server.mempool.take_batch(&server.view, &mut server.effects, Round(round)).unwrap();
        server.mempool.expire_batches(Round(round));
        parents = fixture.sign_round(&parents);
        for vertex in &parents {
            let message = ConsensusMessage::Vertex(vertex.clone());
            receive_message(&mut server, now, vertex.author.0, message);
        }
        for (_, message) in poll_messages(&mut server, now) {
            if let ConsensusMessage::Forward { events, .. } = message {
                forwards.push((round, events.0));
            }
        }
    }
    assert_eq!(forwards, [(2, event.as_bytes().clone())]);
}

#[test]
fn drops_the_copies_of_an_expired_batch_once_it_is_ordered() {
    let fixture = Fixture::new();
    let Consensus { mempool, view, effects, .. } = &mut fixture.start_server(Vec::new());
    mempool.submit_events(view, vec![fixture.sign_event()]);
    let headers = [1, 2].map(|round| {
        view.now = Duration::from_secs(round);
        let header = mempool.take_batch(view, effects, Round(round)).unwrap().batch.header;
        mempool.expire_batches(Round(round));
        header
    });
    assert!(mempool.get_own_bytes() > 0);
    mempool.release_batch(CommitIndex(1), headers[0]);
    assert!(!mempool.has_work());
}

#[test]
fn a_cached_edge_hash_does_not_match_other_parents() {
    let fixture = Fixture::new();
    let mut parents = fixture.sign_round(&[]);
    let group = fixture.sign_vertex(1, &parents, |_| {}).edges[0].clone();
    parents.push(fixture.sign_vertex(0, &[], |_| {}));
    let server = fixture.start_server(build_records(&parents));
    let other_group = EdgeGroup { parents: (0..3).map(ServerIndex).collect(), ..group.clone() };
    for _ in 0..2 {
        assert!(server.get_dag().matches_group(Round(1), &group, &[]));
        assert!(!server.get_dag().matches_group(Round(1), &other_group, &[]));
    }
}
