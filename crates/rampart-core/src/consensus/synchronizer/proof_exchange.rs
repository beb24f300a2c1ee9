//! Spreads proofs of equivocation (V8). A server without the proof keeps building on the
//! equivocator, and every other server then has to fetch those vertices in each round.

use crate::Timestamp;
use crate::consensus::common::Environment;
use crate::link::PeerTable;
use crate::protocol::ConsensusMessage;
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex};
use std::{sync::Arc, time::Duration};

/// The number of random peers that get each of the first [`WIDE_GOSSIP_PROOF_COUNT`] proofs of a burst.
/// Gossip to `k` peers misses `exp(-k)` of the servers.
const WIDE_GOSSIP_RECIPIENT_COUNT: usize = 16;
const WIDE_GOSSIP_PROOF_COUNT: usize = 4;
/// The same for the later proofs. A server that gets one of a burst asks for those that it missed.
const GOSSIP_RECIPIENT_COUNT: usize = 3;
/// The limit on the proofs in one reply, which shares a budget with the vertices that a quorum needs.
const MAX_LISTED_PROOF_COUNT: usize = 8;
/// The rounds after the last new proof at which its burst ends.
const BURST_ROUND_COUNT: u32 = 2;
/// The rounds after a proof in which edges to the equivocator are explained by the gossip's delay.
const GOSSIP_ROUND_COUNT: u64 = 2;
/// The expected number of servers that send each proof to a peer that lacks it.
const RESENDING_SERVER_COUNT: u64 = 16;

/// The proofs that peers have been sent.
pub struct ProofExchange {
    /// For each peer, the equivocators whose latest proof it is known to have or was sent.
    informed: Vec<ServerSet>,
    /// The peers that have restarted, perhaps without their proofs, and have not been sent them.
    restarted: ServerSet,
    /// For each peer, the round of this server from which it may be sent the proofs again.
    next_resend_rounds: Vec<Round>,
    /// The number of new proofs in the latest burst.
    burst_proof_count: usize,
    burst_ends_at: Timestamp,
    next_request_at: Timestamp,
}

impl ProofExchange {
    /// Starts with no informed peer.
    pub fn new(committee: Committee) -> Self {
        Self {
            informed: vec![ServerSet::EMPTY; committee.get_size()],
            restarted: ServerSet::EMPTY,
            next_resend_rounds: vec![Round(0); committee.get_size()],
            burst_proof_count: 0,
            burst_ends_at: Timestamp::ZERO,
            next_request_at: Timestamp::ZERO,
        }
    }

    /// Notes that `peer` has restarted.
    pub fn observe_restart(&mut self, peer: ServerIndex) {
        self.restarted.insert(peer);
    }

    /// Sends a random share of the proofs against `excluded` to `peer`, if it has restarted. Without
    /// them it would fetch an equivocator's unreferenced vertices and give them all weak edges.
    ///
    /// Call it when `peer` proposes, because `peer` counts the exclusion from its own round.
    pub fn resend_proofs(
        &mut self,
        environment: &mut Environment,
        peer: ServerIndex,
        excluded: &ServerSet,
    ) {
        if !self.restarted.contains(peer)
            || excluded.contains(peer)
            || environment.get_base_round() < self.next_resend_rounds[peer.as_usize()]
        {
            return;
        }
        self.restarted.remove(peer);
        self.informed[peer.as_usize()] = ServerSet::EMPTY;
        // An own version may not be durable yet (V5).
        let equivocators = *excluded & environment.get_other_servers();
        if !equivocators.is_empty() {
            self.next_resend_rounds[peer.as_usize()] =
                environment.get_base_round() + environment.get_parameters().gc_depth;
        }
        let committee = environment.get_committee();
        for proof in environment.view.authors.iter_equivocations() {
            if equivocators.contains(proof.first.author)
                && draw_resender(&mut environment.view.peers, committee)
            {
                let versions = [proof.first.clone(), proof.second.clone()];
                environment.effects.send(peer, ConsensusMessage::Equivocation(versions));
            }
        }
    }

    /// Excludes the author of two correctly signed `versions`. If that is new, it stores the proof
    /// and sends it to a few random peers, which pass it on in turn. Returns whether it is new.
    pub fn report_versions(
        &mut self,
        environment: &mut Environment,
        versions: [&Arc<Vertex>; 2],
    ) -> bool {
        let ([first, second], base_round) = (versions, environment.get_base_round());
        let Some(record) = environment.view.authors.report_equivocation(first, second, base_round)
        else {
            return false;
        };
        environment.effects.append_record(record);
        self.informed.iter_mut().for_each(|authors| authors.remove(first.author));
        // An own version may not be durable yet (V5).
        if first.author == environment.view.context.own_index {
            return true;
        }
        let mut candidates = environment.get_other_servers() - environment.get_excluded();
        for _ in 0..self.extend_burst(environment) {
            let Some(peer) =
                environment.view.peers.draw_nearby(candidates, Duration::from_secs(60))
            else {
                break;
            };
            candidates.remove(peer);
            environment
                .effects
                .send(peer, ConsensusMessage::Equivocation(versions.map(Arc::clone)));
        }
        true
    }

    /// Counts a new proof, and returns the number of peers that get it.
    fn extend_burst(&mut self, environment: &Environment) -> usize {
        if environment.view.now >= self.burst_ends_at {
            self.burst_proof_count = 0;
        }
        self.burst_proof_count += 1;
        self.burst_ends_at =
            environment.view.now + environment.view.timing.get_round_duration() * BURST_ROUND_COUNT;
        match self.burst_proof_count <= WIDE_GOSSIP_PROOF_COUNT {
            true => WIDE_GOSSIP_RECIPIENT_COUNT,
            false => GOSSIP_RECIPIENT_COUNT,
        }
    }

    /// During a burst, asks one nearby peer at a time for the proofs that gossip has not delivered.
    pub fn request_missed(&mut self, environment: &mut Environment) {
        let (now, interval) = (environment.view.now, environment.view.timing.get_repair_interval());
        if now >= self.burst_ends_at || now < self.next_request_at {
            return;
        }
        let excluded = Box::new(environment.get_excluded());
        let candidates = environment.get_other_servers() - *excluded;
        if let Some(peer) = environment.view.peers.draw_nearby(candidates, interval) {
            self.next_request_at = now + environment.view.peers.get_round_trip(peer) + interval / 2;
            environment.effects.send(peer, ConsensusMessage::ProofsRequest { excluded });
        }
    }

    /// Verifies and uses a peer's proof, and returns whether it has started an exclusion.
    pub fn receive_proof(
        &mut self,
        environment: &mut Environment,
        sender: ServerIndex,
        [first, second]: &[Arc<Vertex>; 2],
    ) -> bool {
        let federation = &environment.view.context.federation;
        let is_well_formed = (first.round, first.author) == (second.round, second.author)
            && first.get_digest() != second.get_digest()
            && first.validate(federation).and(second.validate(federation)).is_ok();
        if is_well_formed
            && !environment.view.authors.is_new_offence(first, environment.get_base_round())
        {
            return false;
        }
        if !is_well_formed
            || !environment.view.context.verifier.find_invalid_vertices(&[first, second]).is_empty()
        {
            environment.view.peers.ban(
                sender,
                &"invalid proof of equivocation",
                environment.view.now,
            );
            return false;
        }
        environment.view.authors.observe_vertex(first);
        self.report_versions(environment, [first, second])
    }

    /// Sends the author of `vertex` a random share of the proofs against its parents, once for each proof.
    /// Gossip misses some servers, and one that was absent has none of the proofs.
    pub fn inform_author(
        &mut self,
        environment: &mut Environment,
        vertex: &Vertex,
        excluded: &ServerSet,
    ) {
        let informed = &mut self.informed[vertex.author.as_usize()];
        let parents = vertex.edges.iter().fold(ServerSet::EMPTY, |all, it| all | it.parents);
        let (equivocators, committee) =
            ((parents & *excluded) - *informed, environment.get_committee());
        if equivocators.is_empty()
            || excluded.contains(vertex.author)
            || vertex.author == environment.view.context.own_index
        {
            return;
        }
        for proof in environment.view.authors.iter_equivocations() {
            if equivocators.contains(proof.first.author)
                && vertex.round > proof.get_detection_round() + GOSSIP_ROUND_COUNT
                && draw_resender(&mut environment.view.peers, committee)
            {
                informed.insert(proof.first.author);
                let versions = [proof.first.clone(), proof.second.clone()];
                environment.effects.send(vertex.author, ConsensusMessage::Equivocation(versions));
            }
        }
    }
}

/// Returns whether this server is one of those that send a proof. All of them together would fill
/// the recipient's downlink for a second after `f` servers have equivocated.
fn draw_resender(peers: &mut PeerTable, committee: Committee) -> bool {
    peers.draw_nonce() % (committee.get_size() as u64) < RESENDING_SERVER_COUNT
}

/// Returns some proofs against the other servers that are excluded here and not in `known`.
pub fn list_proofs(environment: &Environment, known: &ServerSet) -> Vec<ConsensusMessage> {
    let equivocators = environment.get_excluded() - *known;
    let proofs = environment.view.authors.iter_equivocations();
    proofs
        .filter(|proof| equivocators.contains(proof.first.author))
        .take(MAX_LISTED_PROOF_COUNT)
        .map(|proof| ConsensusMessage::Equivocation([proof.first.clone(), proof.second.clone()]))
        .collect()
}
