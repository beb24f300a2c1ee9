//! What an origin knows of each relay, and the order in which it uses them (B5).

use super::relay_queue::RefusalDebt;
use crate::Timestamp;
use crate::consensus::availability::FORWARDS_PER_BATCH;
use crate::consensus::common::Environment;
use rampart_types::{Committee, Round, ServerIndex, ServerSet};
use std::time::Duration;

/// The rounds for which a relay is avoided after its first failure. Each further one doubles them.
const AVOIDANCE_ROUNDS: u64 = 4;
/// The number of deliveries that cancel one failure.
const DELIVERIES_PER_FAILURE: u32 = 16;
/// The number of failures at which the avoidance stops growing.
const MAX_FAILURE_COUNT: u32 = 12;
/// The cost of each of a relay's failures.
const FAILURE_COST: Duration = Duration::from_millis(30);
/// The random part of a relay's cost, which keeps origins from all choosing the same relays.
const RELAY_COST_SPREAD: Duration = Duration::from_millis(20);
/// The steps by which a refusal shrinks the forwards to a relay. A proposal undoes one.
const STEPS_PER_REFUSAL: u32 = 2;
/// The steps from the largest forward to the smallest.
const MAX_SHRINKAGE: u32 = 10;
/// The cost of each step, because a relay that has refused will probably refuse again.
const SHRINKAGE_COST: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Default)]
struct Relay {
    available_at: Timestamp,
    avoided_until: Round,
    failure_count: u32,
    /// The deliveries since the last failure.
    delivery_count: u32,
    is_proven: bool,
    debt: RefusalDebt,
    /// The steps by which refusals have shrunk the forwards to this relay.
    shrinkage: u32,
}

/// The record of every peer as a relay.
pub struct RelayTable {
    relays: Vec<Relay>,
}

impl RelayTable {
    /// Starts with no proven relay.
    pub fn new(committee: Committee) -> Self {
        Self { relays: vec![Relay::default(); committee.get_size()] }
    }

    /// Returns whether forwarded events have gained a majority in a batch of `relay` since its
    /// last failure.
    pub fn is_proven(&self, relay: ServerIndex) -> bool {
        self.relays[relay.as_usize()].is_proven
    }

    /// Returns whether `relay` has a failure that no deliveries have cancelled.
    pub fn has_failed(&self, relay: ServerIndex) -> bool {
        self.relays[relay.as_usize()].failure_count > 0
    }

    /// Returns the size of the next forward to `relay`, from `min_bytes` to `max_bytes`.
    pub fn get_forward_bytes(
        &self,
        relay: ServerIndex,
        [min_bytes, max_bytes]: [usize; 2],
    ) -> usize {
        let shrinkage = self.relays[relay.as_usize()].shrinkage;
        let ratio = min_bytes as f64 / max_bytes.max(1) as f64;
        (max_bytes as f64 * ratio.powf(f64::from(shrinkage) / f64::from(MAX_SHRINKAGE))) as usize
    }

    /// Records a message to `relay`, which gets at most a full batch in a round.
    pub fn observe_forward(&mut self, environment: &Environment, relay: ServerIndex) {
        self.relays[relay.as_usize()].available_at = environment.view.now
            + environment.view.timing.get_active_round_duration() / FORWARDS_PER_BATCH as u32;
    }

    /// Records that `relay` had no capacity.
    pub fn observe_refusal(&mut self, environment: &Environment, relay: ServerIndex) {
        let relay = &mut self.relays[relay.as_usize()];
        relay.available_at =
            environment.view.now + environment.view.timing.get_active_round_duration() / 2;
        relay.shrinkage = (relay.shrinkage + STEPS_PER_REFUSAL).min(MAX_SHRINKAGE);
        relay.debt.add_refusal(environment.get_base_round());
    }

    /// Records that a batch of `relay` holds a forward of `size` bytes.
    pub fn observe_proposal(&mut self, environment: &Environment, relay: ServerIndex, size: usize) {
        let relay = &mut self.relays[relay.as_usize()];
        relay.shrinkage = relay.shrinkage.saturating_sub(1);
        relay.debt.add_proposal(environment, size);
    }

    /// Records that forwarded events have gained a majority in a batch of `relay`.
    pub fn observe_majority(&mut self, relay: ServerIndex) {
        self.relays[relay.as_usize()].is_proven = true;
    }

    /// Records that a commit has ordered forwarded events in a batch of `relay`.
    pub fn observe_delivery(&mut self, relay: ServerIndex) {
        let relay = &mut self.relays[relay.as_usize()];
        (relay.is_proven, relay.delivery_count) = (true, relay.delivery_count.saturating_add(1));
        if relay.delivery_count.is_multiple_of(DELIVERIES_PER_FAILURE) {
            relay.failure_count = relay.failure_count.saturating_sub(1);
        }
    }

    /// Records that `relay` was late. Failures while it is avoided already count as one.
    pub fn observe_failure(&mut self, environment: &Environment, relay: ServerIndex) {
        let (relay, round) = (&mut self.relays[relay.as_usize()], environment.get_base_round());
        if relay.avoided_until <= round {
            relay.avoided_until = round + (AVOIDANCE_ROUNDS << relay.failure_count);
            relay.failure_count = (relay.failure_count + 1).min(MAX_FAILURE_COUNT);
            (relay.delivery_count, relay.is_proven) = (0, false);
        }
    }

    /// Returns the usable relays, cheapest first. `target_bytes` is the size of a full batch.
    pub fn rank_relays(
        &self,
        environment: &mut Environment,
        distrusted: ServerSet,
        target_bytes: usize,
    ) -> Vec<ServerIndex> {
        let round = environment.get_base_round();
        let live = (environment.view.dag.get_authors(round)
            | environment.view.dag.get_authors(round - 1))
            & environment.view.peers.get_reachable();
        let mut costs = Vec::new();
        for peer in (live - distrusted).iter() {
            let relay = &self.relays[peer.as_usize()];
            if relay.available_at > environment.view.now
                || relay.avoided_until > round
                || relay.debt.requires_backoff(round)
            {
                continue;
            }
            // A relay whose last batch was full will probably refuse, which costs a round trip.
            let last_batch =
                environment.view.authors.get_latest_vertex(peer).and_then(|vertex| vertex.batch);
            let fullness = last_batch
                .map_or(0.0, |header| f64::from(header.size) / target_bytes as f64)
                .min(2.0);
            let load_cost = environment
                .view
                .timing
                .get_active_round_duration()
                .mul_f64(fullness * fullness / 3.0);
            let distance_cost = environment.view.peers.get_round_trip(peer) / 2
                + environment.view.peers.draw_duration(RELAY_COST_SPREAD);
            let history_cost =
                SHRINKAGE_COST * relay.shrinkage + FAILURE_COST * relay.failure_count;
            costs.push((load_cost + history_cost + distance_cost, peer));
        }
        costs.sort_unstable();
        costs.into_iter().map(|(_, peer)| peer).collect()
    }
}
