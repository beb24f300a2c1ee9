//! Generates what the peers of server 0 send to it, from a timing model of five sites.

use crate::Arguments;
use rampart_core::Context;
use rampart_core::protocol::{ConsensusMessage, Message, Payload, encode_message};
use rampart_testbed::simulator::get_site_round_trip;
use rampart_types::crypto::AccountSigner;
use rampart_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::{sync::Arc, time::Duration};
use xxhash_rust::xxh3::xxh3_64;

/// The time from the arrival of a batch until a peer can acknowledge it.
const VERIFICATION_DELAY: Duration = Duration::from_millis(30);
/// The share of the messages that arrive a round trip late.
const LOSS_PROBABILITY: f64 = 0.003;
/// The number of earlier rounds to which a peer's vertex can have edges.
const MAX_EDGE_DEPTH: usize = 4;

/// An encoded message and its arrival at server 0.
pub struct Arrival {
    pub time: Duration,
    pub sender: ServerIndex,
    pub bytes: Vec<u8>,
}

/// The peers' messages in order of arrival.
pub struct Trace {
    pub arrivals: Vec<Arrival>,
    /// The quorum signature of [`build_checkpoint`] for each commit index from 1.
    pub aggregates: Vec<QuorumSignature>,
    pub mean_vertex_bytes: usize,
}

/// One peer's vertex of one round.
struct Proposal {
    sent_at: Duration,
    vertex: Arc<Vertex>,
    payload: Vec<u8>,
}

struct Generator<'a> {
    contexts: &'a [Context],
    interval: Duration,
    events_per_batch: f64,
    /// One event for each round and author, which is the first of that batch. The others are random.
    events: Vec<Event>,
    /// The proposals by round minus 1 and by author minus 1.
    rounds: Vec<Vec<Proposal>>,
}

/// Returns the checkpoint that the stand-in for the ledger reports for `commit_index`.
pub fn build_checkpoint(federation: &Federation, commit_index: CommitIndex) -> Checkpoint {
    Checkpoint {
        commit_index,
        gc_round: Round(commit_index.0) - federation.get_parameters().gc_depth,
        log_size: Position(0),
        log_root: Digest::default(),
        day: Day(0),
        committee_digest: Digest::default(),
        resume_digest: Digest::default(),
    }
}

/// Signs the vertices, batches, coins and certificates of all rounds.
pub fn generate_trace(arguments: &Arguments, contexts: &[Context], interval: Duration) -> Trace {
    let federation = &contexts[0].federation;
    let sign_event = |index: u64| {
        let (signer, body) = (AccountSigner::for_test_account(index), [0; 90]);
        signer.sign_event(&federation.id, EventKind::Post, Position(1), Nonce::default(), &body)
    };
    let events = (0..arguments.rounds * contexts.len() as u64)
        .into_par_iter()
        .map(|index| sign_event(index).unwrap());
    let mut generator = Generator {
        contexts,
        interval,
        events_per_batch: arguments.rate * interval.as_secs_f64() / contexts.len() as f64,
        events: events.collect(),
        rounds: Vec::new(),
    };
    for _ in 0..arguments.rounds {
        let proposals = (1..contexts.len()).into_par_iter().map(|it| generator.propose_vertex(it));
        generator.rounds.push(proposals.collect());
    }
    let rounds = generator.rounds.par_iter();
    let mut arrivals: Vec<_> = rounds.flat_map_iter(|it| generator.list_arrivals(it)).collect();
    arrivals.sort_by_key(|arrival| arrival.time);
    let last_round = generator.rounds.last().expect("a trace has rounds");
    let vertex_bytes: usize = last_round.iter().map(|it| encode(&it.vertex).len()).sum();
    let indexes = (1..=arguments.rounds).into_par_iter().map(CommitIndex);
    Trace {
        arrivals,
        aggregates: indexes.map(|index| sign_checkpoint(contexts, index)).collect(),
        mean_vertex_bytes: vertex_bytes / last_round.len(),
    }
}

fn sign_checkpoint(contexts: &[Context], index: CommitIndex) -> QuorumSignature {
    let Context { federation, verifier, .. } = &contexts[0];
    let statement = Statement::Checkpoint(build_checkpoint(federation, index));
    let signers = contexts[1..].iter().take(federation.committee.get_quorum());
    let shares: Vec<_> =
        signers.map(|it| (it.own_index, it.signer.sign_statement(&statement))).collect();
    verifier.aggregate_shares(&statement, &shares).expect("the shares are valid")
}

/// Returns a value from 0 to 1 that depends only on `key`.
fn draw_fraction(key: [usize; 3]) -> f64 {
    xxh3_64(key.map(usize::to_le_bytes).as_flattened()) as f64 / u64::MAX as f64
}

impl Generator<'_> {
    /// A broadcast takes a third of a round on its sender's uplink.
    fn compute_arrival(&self, proposal: &Proposal, recipient: usize) -> Duration {
        let (round, author) = (proposal.vertex.round.0 as usize, proposal.vertex.author.as_usize());
        let (round_trip, fraction) =
            (get_site_round_trip(author, recipient), draw_fraction([round, author, recipient]));
        let is_lost = fraction > 1.0 - LOSS_PROBABILITY;
        let delay = round_trip / 2 + if is_lost { round_trip } else { Duration::ZERO };
        proposal.sent_at + delay + self.interval.mul_f64(fraction / 3.0)
    }

    /// Proposes at a random time that favours the start of the round, once a quorum has arrived.
    fn propose_vertex(&self, author: usize) -> Proposal {
        let (Context { federation, signer, own_index, .. }, index) =
            (&self.contexts[author], self.rounds.len());
        let phase = draw_fraction([index, author, usize::MAX]).powi(3) * 0.8;
        let mut sent_at = self.interval.mul_f64(index as f64 + phase);
        if let Some(previous) = self.rounds.last() {
            let mut arrivals: Vec<_> =
                previous.iter().map(|it| self.compute_arrival(it, author)).collect();
            let quorum_at = *arrivals.select_nth_unstable(federation.committee.get_quorum()).1;
            sent_at = sent_at.max(quorum_at);
        }
        let mut random = ChaCha8Rng::seed_from_u64((index * MAX_SERVER_COUNT + author) as u64);
        let event_count = (self.events_per_batch + random.random::<f64>()) as usize;
        let indexes = std::iter::once(index * self.contexts.len() + author)
            .chain(std::iter::repeat_with(|| random.random_range(..self.events.len())));
        let events = indexes.take(event_count).map(|index| &self.events[index]);
        let payload = events.map(|event| &event.as_bytes()[..]).collect::<Vec<_>>().concat();
        let (round, depths) = (Round(index as u64 + 1), 1..=MAX_EDGE_DEPTH.min(index));
        let body = VertexBody {
            round,
            author: *own_index,
            edges: depths.filter_map(|depth| self.build_group(author, sent_at, depth)).collect(),
            suspected: ServerSet::EMPTY,
            batch: (event_count > 0).then(|| BatchHeader::compute(&payload)),
            coin_share: signer.sign_coin_share(round),
            day_certificate: None,
        };
        let vertex = Arc::new(Vertex::new(body, |digest| signer.sign_vertex(digest)));
        Proposal { sent_at, vertex, payload }
    }

    /// References the vertices that have arrived, or whose batches were verified, since the last edge.
    fn build_group(&self, author: usize, sent_at: Duration, depth: usize) -> Option<EdgeGroup> {
        let previous_at = self.rounds.last().filter(|_| depth > 1).map(|it| it[author - 1].sent_at);
        let period = previous_at.unwrap_or_default()..=sent_at;
        let (mut parents, mut unacknowledged) = (ServerSet::EMPTY, ServerSet::EMPTY);
        let mut digests = Vec::new();
        for parent in &self.rounds[self.rounds.len() - depth] {
            let arrived_at = self.compute_arrival(parent, author);
            let stored_at =
                parent.vertex.batch.map_or(arrived_at, |_| arrived_at + VERIFICATION_DELAY);
            if period.contains(&arrived_at) || period.contains(&stored_at) {
                parents.insert(parent.vertex.author);
                digests.push(parent.vertex.get_digest().0);
                if stored_at > sent_at {
                    unacknowledged.insert(parent.vertex.author);
                }
            }
        }
        let (depth, parents_digest) = (depth as u16, hash_parents(&digests));
        (!parents.is_empty()).then_some(EdgeGroup {
            depth,
            parents,
            unacknowledged,
            parents_digest,
        })
    }

    /// Returns the vertices and batches of one round, and its coin from a nearby combiner.
    fn list_arrivals(&self, proposals: &[Proposal]) -> Vec<Arrival> {
        let create_arrival = |time, sender, message| Arrival {
            time,
            sender,
            bytes: encode_message(&Message::Consensus(message)),
        };
        let mut arrivals = Vec::new();
        for proposal @ Proposal { vertex, payload, .. } in proposals {
            let batch =
                vertex.batch.map(|_| ConsensusMessage::Batch(Payload(payload.clone().into())));
            let messages = [ConsensusMessage::Vertex(vertex.clone())].into_iter().chain(batch);
            let time = self.compute_arrival(proposal, 0);
            arrivals.extend(messages.map(|it| create_arrival(time, vertex.author, it)));
        }
        arrivals.sort_by_key(|arrival| arrival.time);
        let (Context { federation, verifier, .. }, round) =
            (&self.contexts[0], proposals[0].vertex.round);
        let vertices =
            proposals[..federation.committee.get_weak_quorum()].iter().map(|it| &it.vertex);
        let shares: Vec<_> = vertices.map(|it| (it.author, it.coin_share)).collect();
        let signature = verifier.combine_coin(round, &shares).expect("the shares are valid");
        let (time, coin) =
            (arrivals[arrivals.len() / 2].time, ConsensusMessage::Coin { round, signature });
        arrivals.push(create_arrival(time, ServerIndex(1), coin));
        arrivals
    }
}
