//! Batches of new valid events that only a part of the honest servers receives.

use super::{Behaviour, LiarPlan, build_envelope};
use bytes::Bytes;
use rampart_core::consensus::Dag;
use rampart_core::protocol::{ConsensusMessage, Envelope, Message};
use rampart_core::{Timestamp, link::TokenBucket, protocol::PinReport};
use rampart_types::crypto::AccountSigner;
use rampart_types::{
    AuthorRate, BatchHeader, EVENT_OVERHEAD_BYTES, EdgeGroup, Event, EventKind, FederationId,
    Nonce, Position, Round, ServerIndex, ServerSet, Vertex, VertexBody, hash_parents,
};
use std::{collections::BTreeMap, sync::Arc};

/// The test account that signs the liars' events. No workload uses it.
pub const LIAR_ACCOUNT_INDEX: u64 = u64::MAX;
/// The default of the first round with a batch. In the wide-area model it follows the warm-up.
const DEFAULT_ONSET_ROUND: Round = Round(24);
/// The period of [`Behaviour::DelayAcks`] and [`Behaviour::DelayBatches`].
const DELAY_ROUNDS: u64 = 32;
/// The vertices that carry the acknowledgements of one period, within the limit of edges (V2).
const ACKNOWLEDGING_ROUNDS: u64 = 4;
/// Large events fill a batch with little work for the simulator.
const EVENT_BYTES: usize = 1000;

/// Signs a post of [`LIAR_ACCOUNT_INDEX`] with the given expiry position, nonce and body.
pub type EventSigner = Arc<dyn Fn(Position, Nonce, &[u8]) -> Event + Send + Sync>;

/// Returns an [`EventSigner`] with Ed25519 signatures.
pub fn create_event_signer(federation_id: FederationId) -> EventSigner {
    let account = AccountSigner::for_test_account(LIAR_ACCOUNT_INDEX);
    Arc::new(move |expiry_position, nonce, body| {
        account
            .sign_event(&federation_id, EventKind::Post, expiry_position, nonce, body)
            .expect("the body is below EVENT_BYTES")
    })
}

/// Builds the largest batches that receivers acknowledge.
pub(super) struct PartialBatches {
    sign_event: EventSigner,
    rate: AuthorRate,
    /// A copy of the receivers' bucket for this author.
    bucket: TokenBucket,
    /// The batches that [`Behaviour::DelayBatches`] has not sent yet.
    delayed: Vec<Envelope>,
}

impl PartialBatches {
    pub fn new(sign_event: EventSigner, rate: AuthorRate) -> Self {
        Self {
            sign_event,
            rate,
            bucket: TokenBucket::new(rate.bytes_per_second),
            delayed: Vec::new(),
        }
    }

    /// Returns the size of the batch to propose at `now`.
    pub fn get_allowance(&self, plan: &LiarPlan, now: Timestamp) -> usize {
        let max_bytes = plan.context.federation.get_max_batch_bytes();
        match plan.has_behaviour(Behaviour::ExceedLimits) {
            true => max_bytes,
            false => max_bytes.min(self.bucket.get_balance(self.rate.burst_bytes, now)),
        }
    }

    /// Counts a proposed batch against the author rate.
    pub fn charge_batch(&mut self, header: BatchHeader, now: Timestamp) {
        self.bucket.spend(header.size as usize, now);
    }

    /// Returns the batch of `round`, whose events are valid after a log of `log_size` entries.
    pub fn build_batch(
        &self,
        plan: &LiarPlan,
        round: Round,
        log_size: Position,
        max_bytes: usize,
    ) -> Option<Bytes> {
        let federation = &plan.context.federation;
        let expiry_position = log_size + federation.get_parameters().replay_window;
        let author = u64::from(plan.context.own_index.0);
        let mut bytes = Vec::with_capacity(max_bytes);
        for index in 0..(max_bytes / EVENT_BYTES) as u64 {
            let nonce = Nonce((round.0 << 32 | author << 16 | index).to_le_bytes());
            let body = [0; EVENT_BYTES - EVENT_OVERHEAD_BYTES];
            bytes.extend_from_slice((self.sign_event)(expiry_position, nonce, &body).as_bytes());
        }
        (!bytes.is_empty()).then(|| bytes.into())
    }

    /// Splits `envelopes`, so that only the chosen holders and the accomplices get their batches.
    pub fn withhold_batches(
        &mut self,
        plan: &LiarPlan,
        round: Round,
        envelopes: Vec<Envelope>,
    ) -> Vec<Envelope> {
        let Some(holders) = choose_holders(plan, round) else { return envelopes };
        let mut result = Vec::new();
        for Envelope { recipients, messages, .. } in envelopes {
            let (batches, others): (Vec<_>, _) =
                messages.iter().cloned().partition(Message::is_bulk);
            let mut excluded = plan.honest - holders;
            if plan.has_behaviour(Behaviour::DelayBatches) {
                self.delayed.push(Envelope::new(recipients & holders, batches));
                excluded = plan.honest;
            }
            result.push(Envelope::new(recipients & excluded, others));
            result.push(Envelope::new(recipients - excluded, messages));
        }
        if (round.0 + ACKNOWLEDGING_ROUNDS - get_onset_round(plan).0).is_multiple_of(DELAY_ROUNDS) {
            result.append(&mut self.delayed);
        }
        result
    }
}

/// Returns the honest servers that get this liar's batch of `round`, or `None` if it sends no
/// partial batch in that round.
pub(super) fn choose_holders(plan: &LiarPlan, round: Round) -> Option<ServerSet> {
    let (committee, honest_count) = (plan.context.federation.committee, plan.honest.len());
    let count = plan.get_behaviours().iter().find_map(|behaviour| match behaviour {
        Behaviour::BatchForOne => Some(1),
        Behaviour::BatchForTwo => Some(2),
        Behaviour::BatchForMajority => Some(committee.get_majority() - plan.liars.len()),
        Behaviour::BatchForHalf => Some((honest_count - 1) / 2),
        Behaviour::BatchForQuorum => Some(committee.get_quorum() - plan.liars.len()),
        Behaviour::BatchForAllButOne => Some(honest_count - 1),
        _ => None,
    })?;
    let period = if is_rotating(plan) { round.0 } else { 0 };
    (round >= get_onset_round(plan)).then(|| choose_honest(plan, period, count))
}

/// Returns whether `requester` gets no reply. All liars withhold the same batches from it.
pub(super) fn ignores_batch_request(
    plan: &LiarPlan,
    round: Round,
    requester: ServerIndex,
    header: &BatchHeader,
) -> bool {
    let is_selected = (usize::from(header.digest.0[0]) + requester.as_usize()).is_multiple_of(8);
    choose_holders(plan, round).is_some()
        && (is_selected || !plan.has_behaviour(Behaviour::AnswerMostRequests))
}

/// Under [`Behaviour::DelayAcks`], moves the acknowledgements of the liars' batches to the first
/// vertices of the next period. The batches of a period are then ordered together.
pub(super) fn delay_acknowledgements(plan: &LiarPlan, dag: &Dag, body: &mut VertexBody) {
    if !plan.has_behaviour(Behaviour::DelayAcks) || body.round <= get_onset_round(plan) {
        return;
    }
    let phase = (body.round.0 - get_onset_round(plan).0) % DELAY_ROUNDS;
    for group in &mut body.edges {
        let authors = dag.get_round(body.round - 1).map_or(ServerSet::EMPTY, |it| it.batch_authors);
        group.unacknowledged |= group.parents & authors & plan.liars;
    }
    if phase >= ACKNOWLEDGING_ROUNDS {
        return;
    }
    let (count, gc_depth) =
        (DELAY_ROUNDS / ACKNOWLEDGING_ROUNDS, plan.context.federation.get_parameters().gc_depth);
    let max_depth = DELAY_ROUNDS + phase - phase * count;
    for depth in (max_depth + 1 - count..=max_depth).filter(|depth| *depth <= gc_depth) {
        let Some(vertices) = dag.get_round(body.round - depth) else { continue };
        let parents = vertices.batch_authors & plan.liars;
        if !parents.is_empty() {
            body.edges.push(EdgeGroup {
                depth: depth as u16,
                parents,
                unacknowledged: ServerSet::EMPTY,
                parents_digest: hash_parents(&vertices.collect_digests(&parents, &[])),
            });
        }
    }
}

/// Returns the report of [`Behaviour::FalsePins`], or an envelope without recipients.
pub(super) fn build_false_pin_report(plan: &LiarPlan, vertex: &Vertex) -> Envelope {
    if !plan.has_behaviour(Behaviour::FalsePins) {
        return build_envelope(ServerSet::EMPTY, []);
    }
    let own_list =
        vec![vertex.batch.unwrap_or(BatchHeader { digest: *vertex.get_digest(), size: 1 })];
    let held_lists = BTreeMap::from([(vertex.author, PinReport::hash_list(&own_list))]);
    build_envelope(
        plan.honest,
        [ConsensusMessage::PinReport(Box::new(PinReport { own_list, held_lists }))],
    )
}

fn get_onset_round(plan: &LiarPlan) -> Round {
    plan.onset_round.unwrap_or(DEFAULT_ONSET_ROUND)
}

fn is_rotating(plan: &LiarPlan) -> bool {
    plan.has_behaviour(Behaviour::RotateTargets)
}

/// Returns `count` consecutive honest servers, from one that `period` selects. All liars choose the
/// same ones, unless they rotate.
fn choose_honest(plan: &LiarPlan, period: u64, count: usize) -> ServerSet {
    let offset = if is_rotating(plan) { u64::from(plan.context.own_index.0) } else { 0 };
    let first_index = plan.derive_number(period << 16 | offset) % plan.honest.len().max(1);
    plan.honest.iter().chain(plan.honest.iter()).skip(first_index).take(count).collect()
}
