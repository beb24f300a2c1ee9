//! Answers peers' requests within a budget for each peer.

use super::flood_detector::FloodDetector;
use crate::consensus::availability::BatchStore;
use crate::consensus::checkpoint::Certifier;
use crate::consensus::common::{ConsensusConfig, Environment};
use crate::consensus::synchronizer::list_proofs;
use crate::link::TokenBucket;
use crate::protocol::{ConsensusMessage, Payload};
use rampart_types::{Committee, Round, ServerIndex, Vertex};
use std::sync::Arc;

/// The size that budgets assume for a vertex.
pub const NOMINAL_VERTEX_BYTES: usize = 700;
/// The size that budgets assume for a request and for a small reply.
const NOMINAL_MESSAGE_BYTES: usize = 128;
/// The part of the uplink for certificates and shares.
const CERTIFICATE_SHARE_OF_UPLINK: f64 = 0.1;
/// The part of the uplink for all other replies.
const DATA_SHARE_OF_UPLINK: f64 = 0.4;
/// The part of the uplink at which the peers' balances above their guarantees become available.
const BURST_SHARE_OF_UPLINK: f64 = 0.2;
/// The time that the uplink needs for the guaranteed bursts of all peers together.
const GUARANTEED_BURST_SECONDS: f64 = 0.3;
/// The capacity of the shared bucket, in full bursts of one peer.
const SHARED_BURST_COUNT: usize = 4;
/// The factor by which the refill rate of `f` flooding peers is lower. Fewer of them lose less.
const MAX_FLOODING_COST_FACTOR: usize = 8;

/// What one peer can expect of its budget for vertices and batches.
#[derive(Clone, Copy)]
pub struct ReplyLimits {
    pub bytes_per_second: f64,
    pub burst_bytes: usize,
}

/// The reply budgets, and the limit of what this server may show of its own vertices.
///
/// Together the budgets refill at half of the uplink, so `f` flooding peers get a sixth of it.
/// Their full bursts together would fill the uplink for seconds, so the usable part of each burst
/// shrinks with the balance of one shared bucket. That favours the peers that have asked for least.
pub struct Responder {
    data_budgets: Vec<TokenBucket>,
    /// A peer repeats its certificate requests for as long as it lacks a vertex or a batch, so
    /// they must not use up the budget for that data.
    certificate_budgets: Vec<TokenBucket>,
    shared_budget: TokenBucket,
    guaranteed_burst_bytes: usize,
    data_bytes_per_second: f64,
    pub flood_detector: FloodDetector,
    /// Own vertices above this round are not durable yet, and must not leave the process (V5).
    pub durable_own_round: Round,
}

impl Responder {
    /// Returns a responder with full budgets.
    pub fn new(config: &ConsensusConfig, committee: Committee, durable_own_round: Round) -> Self {
        let uplink_bytes_per_second = config.upload_bytes_per_second as f64;
        let create_budgets = |share| {
            let bytes_per_second = uplink_bytes_per_second * share;
            vec![
                TokenBucket::new(bytes_per_second / committee.get_size() as f64);
                committee.get_size()
            ]
        };
        Self {
            data_budgets: create_budgets(DATA_SHARE_OF_UPLINK),
            certificate_budgets: create_budgets(CERTIFICATE_SHARE_OF_UPLINK),
            shared_budget: TokenBucket::new(uplink_bytes_per_second * BURST_SHARE_OF_UPLINK),
            guaranteed_burst_bytes: (uplink_bytes_per_second * GUARANTEED_BURST_SECONDS) as usize
                / committee.get_size()
                + NOMINAL_VERTEX_BYTES,
            data_bytes_per_second: uplink_bytes_per_second * DATA_SHARE_OF_UPLINK
                / committee.get_size() as f64,
            flood_detector: FloodDetector::new(committee),
            durable_own_round,
        }
    }

    /// Returns the limits that every peer is guaranteed.
    pub fn get_limits(&self) -> ReplyLimits {
        ReplyLimits {
            bytes_per_second: self.data_bytes_per_second,
            burst_bytes: self.guaranteed_burst_bytes,
        }
    }

    /// Makes the budget of `peer` refill at `factor` times the guaranteed rate (B6), unless it is
    /// flooding.
    pub fn set_refill_factor(&mut self, environment: &Environment, peer: ServerIndex, factor: f64) {
        let factor = if self.flood_detector.get_flooding().contains(peer) { 1.0 } else { factor };
        self.data_budgets[peer.as_usize()]
            .set_bytes_per_second(self.data_bytes_per_second * factor, environment.view.now);
    }

    /// Charges `peer` for `item_count` small items, and returns whether it had any budget left.
    pub fn try_charge(
        &mut self,
        environment: &Environment,
        peer: ServerIndex,
        item_count: usize,
    ) -> bool {
        let burst_bytes = self.compute_burst_bytes(environment);
        let budget = &mut self.data_budgets[peer.as_usize()];
        let has_budget = budget.get_balance(burst_bytes, environment.view.now) > 0;
        if has_budget {
            budget.spend(item_count * NOMINAL_MESSAGE_BYTES, environment.view.now);
        }
        has_budget
    }

    /// Sends the replies to `request`, unless `peer` has used up its budget. Further vertices
    /// are omitted once it has. Returns the size of the replies.
    pub fn answer_request(
        &mut self,
        environment: &mut Environment,
        batches: &BatchStore,
        certifier: &Certifier,
        peer: ServerIndex,
        request: &ConsensusMessage,
    ) -> usize {
        let (now, flooding) = (environment.view.now, self.flood_detector.get_flooding());
        let burst_bytes = match flooding.contains(peer) {
            true => self.guaranteed_burst_bytes,
            false => self.compute_burst_bytes(environment),
        };
        let mut balance = self.get_budget(peer, request).get_balance(burst_bytes, now);
        if balance == 0 {
            // An honest peer repeats its certificate requests to all peers while it waits.
            if !matches!(request, ConsensusMessage::CertificateRequest { .. }) {
                self.flood_detector.observe_refusal(peer);
            }
            return 0;
        }
        let mut spent_bytes = NOMINAL_MESSAGE_BYTES;
        for reply in self.build_replies(environment, batches, certifier, peer, request, balance) {
            if balance > 0
                || !matches!(
                    reply,
                    ConsensusMessage::Vertex(_)
                        | ConsensusMessage::ParentHint(_)
                        | ConsensusMessage::Equivocation(_)
                )
            {
                let size = estimate_size(&reply);
                (balance, spent_bytes) = (balance.saturating_sub(size), spent_bytes + size);
                environment.effects.send(peer, reply);
            }
        }
        if flooding.contains(peer) {
            let cost_factor = (MAX_FLOODING_COST_FACTOR * flooding.len()).div_ceil(
                environment.get_committee().get_max_faulty().max(MAX_FLOODING_COST_FACTOR),
            );
            self.get_budget(peer, request).spend(spent_bytes * cost_factor, now);
            return spent_bytes;
        }
        self.get_budget(peer, request).spend(spent_bytes, now);
        let shared_balance = self.get_shared_balance(environment);
        self.shared_budget.spend(spent_bytes.min(shared_balance), now);
        spent_bytes
    }

    fn get_shared_balance(&self, environment: &Environment) -> usize {
        let capacity = SHARED_BURST_COUNT * compute_max_burst_bytes(environment);
        self.shared_budget.get_balance(capacity, environment.view.now)
    }

    /// Returns the debt up to which a peer is served at present.
    fn compute_burst_bytes(&self, environment: &Environment) -> usize {
        let shared_bytes = self.get_shared_balance(environment) / SHARED_BURST_COUNT;
        (self.guaranteed_burst_bytes + shared_bytes).min(compute_max_burst_bytes(environment))
    }

    fn get_budget(&mut self, peer: ServerIndex, request: &ConsensusMessage) -> &mut TokenBucket {
        match request {
            ConsensusMessage::CertificateRequest { .. } => {
                &mut self.certificate_budgets[peer.as_usize()]
            }
            _ => &mut self.data_budgets[peer.as_usize()],
        }
    }

    fn build_replies(
        &self,
        environment: &Environment,
        batches: &BatchStore,
        certifier: &Certifier,
        peer: ServerIndex,
        request: &ConsensusMessage,
        balance: usize,
    ) -> Vec<ConsensusMessage> {
        let dag = &environment.view.dag;
        let to_reply = |vertex: &Arc<Vertex>| {
            let is_durable = vertex.author != environment.view.context.own_index
                || vertex.round <= self.durable_own_round;
            is_durable.then(|| ConsensusMessage::Vertex(vertex.clone()))
        };
        // V3: a peer that needs a round at or below the floor gets the certificate that passed it.
        let add_certificate =
            |round: Round, is_complete: bool, mut replies: Vec<ConsensusMessage>| {
                if !is_complete && round <= dag.get_floor() {
                    replies.extend(
                        certifier.get_highest().map(|highest| {
                            ConsensusMessage::Certificate(Box::new(highest.clone()))
                        }),
                    );
                }
                replies
            };
        match request {
            ConsensusMessage::VerticesRequest { round, authors } => {
                let held = **authors & dag.get_authors(*round);
                let replies = held
                    .iter()
                    .filter_map(|author| to_reply(dag.get_first_version(*round, author)?));
                add_certificate(*round, held == **authors, replies.collect())
            }
            ConsensusMessage::VersionRequest(id) => {
                let reply = dag.find_node(id).and_then(|(_, node)| to_reply(&node.vertex));
                add_certificate(id.round, reply.is_some(), reply.into_iter().collect())
            }
            &ConsensusMessage::ParentsRequest { vertex, depth } => {
                let reply = dag
                    .get_parent_digests(&vertex, depth)
                    .map(|digests| ConsensusMessage::Parents { vertex, depth, digests });
                add_certificate(
                    vertex.round - u64::from(depth),
                    reply.is_some(),
                    reply.into_iter().collect(),
                )
            }
            ConsensusMessage::AncestryRequest(request) => {
                request.build_replies(dag, environment.get_committee(), balance, to_reply)
            }
            ConsensusMessage::ProofsRequest { excluded } => list_proofs(environment, excluded),
            ConsensusMessage::BatchRequest(digest) => batches
                .find_batch(*digest)
                .map(|batch| ConsensusMessage::Batch(Payload(batch.bytes.clone())))
                .into_iter()
                .collect(),
            ConsensusMessage::CertificateRequest { certified_index } => {
                certifier.build_reply(*certified_index)
            }
            &ConsensusMessage::RecoveryRequest { nonce } => {
                let latest_vertex = environment.view.authors.get_latest_vertex(peer).cloned();
                vec![ConsensusMessage::RecoveryReply {
                    nonce,
                    round: environment.get_own_round(),
                    latest_vertex,
                }]
            }
            _ => Vec::new(),
        }
    }
}

/// Returns the size of a whole round of vertices and two batches.
fn compute_max_burst_bytes(environment: &Environment) -> usize {
    let federation = &environment.view.context.federation;
    (federation.committee.get_size() + 64) * NOMINAL_VERTEX_BYTES
        + 2 * federation.get_max_batch_bytes()
}

/// Returns the bytes that a budget is charged for `reply`.
pub fn estimate_size(reply: &ConsensusMessage) -> usize {
    match reply {
        ConsensusMessage::Batch(payload) => payload.0.len(),
        ConsensusMessage::Parents { digests, .. } => digests.as_flattened().len(),
        // A vertex of a small committee is a third of nominal, and a faulty author's many times more.
        ConsensusMessage::Vertex(_)
        | ConsensusMessage::ParentHint(_)
        | ConsensusMessage::Equivocation(_)
        | ConsensusMessage::RecoveryReply { .. } => {
            borsh::object_length(reply).unwrap_or(NOMINAL_VERTEX_BYTES)
        }
        _ => NOMINAL_MESSAGE_BYTES,
    }
}
