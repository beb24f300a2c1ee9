//! Batches of new valid events that only a part of the honest servers receives.

use super::{Behaviour, LiarPlan, build_envelope};
use bytes::Bytes;
use rampart_core::consensus::Dag;
use rampart_core::protocol::{ConsensusMessage, Envelope, Message};
use rampart_types::crypto::AccountSigner;
use rampart_types::{
    EVENT_OVERHEAD_BYTES, EdgeGroup, Event, EventKind, FederationId, MAX_EVENT_BYTES, Nonce,
    Position, Round, ServerIndex, ServerSet, VertexBody, hash_parents,
};
use std::{collections::BTreeMap, sync::Arc};

/// The test account that signs the liars' events. No workload uses it.
pub const LIAR_ACCOUNT_INDEX: u64 = u64::MAX;
/// The first round with a batch. In the wide-area model it follows the default warm-up.
const FIRST_ROUND: Round = Round(24);
/// The number of rounds over which receivers sum an author's batches (B5).
const WINDOW_ROUNDS: u64 = 8;
/// The rounds for which a false complaint names the same authors.
const ACCUSATION_ROUNDS: u64 = 24;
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
    /// The sizes of the batches in the current window.
    sizes: BTreeMap<Round, usize>,
    /// The batches that [`Behaviour::DelayBatches`] has not sent yet.
    delayed: Vec<Envelope>,
    /// The latest limit that each honest server has set (B6).
    pub limits: BTreeMap<ServerIndex, usize>,
}

impl PartialBatches {
    pub fn new(sign_event: EventSigner) -> Self {
        Self { sign_event, sizes: BTreeMap::new(), delayed: Vec::new(), limits: BTreeMap::new() }
    }

    /// Returns the batch of `round`, whose events are valid after a log of `log_size` entries.
    pub fn build_batch(
        &mut self,
        plan: &LiarPlan,
        round: Round,
        log_size: Position,
    ) -> Option<Bytes> {
        if round < FIRST_ROUND {
            return None;
        }
        let federation = &plan.context.federation;
        self.sizes = self.sizes.split_off(&(round - (WINDOW_ROUNDS - 1)));
        let window_bytes =
            WINDOW_ROUNDS as usize * federation.get_author_bytes_per_round() + MAX_EVENT_BYTES;
        let max_bytes = window_bytes
            .saturating_sub(self.sizes.values().sum())
            .min(federation.get_max_batch_bytes())
            .min(self.find_limit(plan));
        let expiry_position = log_size + federation.get_parameters().replay_window;
        let author = u64::from(plan.context.own_index.0);
        let mut bytes = Vec::with_capacity(max_bytes);
        for index in 0..(max_bytes / EVENT_BYTES) as u64 {
            let nonce = Nonce((round.0 << 32 | author << 16 | index).to_le_bytes());
            let body = [0; EVENT_BYTES - EVENT_OVERHEAD_BYTES];
            bytes.extend_from_slice((self.sign_event)(expiry_position, nonce, &body).as_bytes());
        }
        self.sizes.insert(round, bytes.len());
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
        if (round.0 + ACKNOWLEDGING_ROUNDS) % DELAY_ROUNDS == FIRST_ROUND.0 {
            result.append(&mut self.delayed);
        }
        result
    }

    /// Returns the median of the honest servers' limits, if it is below the author budget.
    fn find_limit(&self, plan: &LiarPlan) -> usize {
        let budget_bytes = plan.context.federation.get_author_bytes_per_round();
        let mut limits: Vec<_> = self.limits.values().copied().collect();
        limits.sort_unstable();
        let limit = limits.get(plan.honest.len() / 2).copied();
        limit
            .filter(|bytes| *bytes < budget_bytes && !plan.has_behaviour(Behaviour::ExceedLimits))
            .map_or(usize::MAX, |bytes| bytes.max(EVENT_BYTES))
    }
}

/// Returns the honest servers that get this liar's batch of `round`, or `None` if it has none of
/// the behaviours that send partial batches.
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
    Some(choose_honest(plan, if is_rotating(plan) { round.0 } else { 0 }, count))
}

/// Under [`Behaviour::DelayAcks`], moves the acknowledgements of the liars' batches to the first
/// vertices of the next period. Old batches are then ordered at once (B3).
pub(super) fn delay_acknowledgements(plan: &LiarPlan, dag: &Dag, body: &mut VertexBody) {
    if !plan.has_behaviour(Behaviour::DelayAcks) || body.round <= FIRST_ROUND {
        return;
    }
    let phase = (body.round.0 - FIRST_ROUND.0) % DELAY_ROUNDS;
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

/// Returns the complaint of [`Behaviour::FalseComplaints`], or an envelope without recipients. The
/// accused change every [`ACCUSATION_ROUNDS`] rounds, so that each limit finds batches in flight.
pub(super) fn build_false_complaint(plan: &LiarPlan, round: Round) -> Envelope {
    if !plan.has_behaviour(Behaviour::FalseComplaints) {
        return build_envelope(ServerSet::EMPTY, []);
    }
    let max_faulty = plan.context.federation.committee.get_max_faulty();
    let accused = choose_honest(plan, round.0 / ACCUSATION_ROUNDS, max_faulty);
    let authors = Box::new(accused);
    build_envelope(
        plan.honest,
        [ConsensusMessage::Complaint { authors, reply_bytes_per_second: 0 }],
    )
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
