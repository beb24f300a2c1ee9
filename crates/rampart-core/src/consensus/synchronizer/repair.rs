//! Fetches missing vertices from nearby peers, without waiting for their authors (V6).

use super::intake::{Intake, PENDING_WINDOW_ROUNDS};
use super::slot_fetcher::{Chain, SlotFetcher, find_peers_above};
use super::twin_fetcher::TwinFetcher;
use crate::Timestamp;
use crate::consensus::common::Environment;
use crate::consensus::responder::NOMINAL_VERTEX_BYTES;
use crate::link::Retry;
use rampart_types::{Round, ServerSet};
use std::collections::BTreeMap;

/// The number of rounds behind `f + 1` authors at which whole rounds are fetched.
const ROUND_FETCH_LAG: u64 = 3;
/// The number of requests for the overdue vertices of a round after which their period doubles.
const OVERDUE_REQUESTS_PER_DOUBLING: u32 = 3;

/// The requests for the overdue vertices of one round.
#[derive(Default)]
struct OverdueFetch {
    round: Round,
    request_count: u32,
    due_at: Timestamp,
}

/// The outstanding requests for vertices.
#[derive(Default)]
pub struct Repair {
    pub slots: SlotFetcher,
    twins: TwinFetcher,
    rounds: BTreeMap<Round, Retry>,
    overdue: OverdueFetch,
    /// The slots that [`Self::prefetch_chain`] has requested.
    prefetched: BTreeMap<Round, ServerSet>,
}

impl Repair {
    /// Returns whether a later call of [`Self::request_missing`] may have work.
    pub fn is_busy(&self) -> bool {
        self.slots.is_busy() || !self.rounds.is_empty()
    }

    /// Sends the requests that are due for the pending vertices that have changed.
    pub fn request_changed(&mut self, environment: &mut Environment, intake: &mut Intake) {
        let changes = self.slots.register_changes(environment, &mut intake.pending);
        for round in changes.rounds {
            self.slots.request_round(environment, intake, round);
        }
        self.twins.request_changed(environment, intake, &self.slots, changes.forked_ids);
        changes.chains.iter().for_each(|chain| self.prefetch_chain(environment, intake, chain));
    }

    /// Sends all requests that are due. `network_round` is the round that `f + 1` authors have reached.
    pub fn request_missing(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        network_round: Round,
    ) {
        let changes = self.slots.register_changes(environment, &mut intake.pending);
        for round in self.slots.list_rounds() {
            self.slots.request_round(environment, intake, round);
        }
        self.twins.request_changed(environment, intake, &self.slots, changes.forked_ids);
        changes.chains.iter().for_each(|chain| self.prefetch_chain(environment, intake, chain));
        self.twins.request_all(environment, intake, &self.slots);
        self.request_rounds(environment, intake, network_round);
        self.prefetched = self.prefetched.split_off(&environment.view.dag.get_floor());
    }

    /// Requests the earlier rounds of `chain` together, once. Following it link by link would cost a
    /// round trip for each round in which its authors were hidden or excluded.
    fn prefetch_chain(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        chain: &Chain,
    ) {
        let Some(peer) = environment.view.peers.find_nearest(chain.sources) else { return };
        let (mut authors, excluded) = (chain.authors, environment.get_excluded());
        for round in (environment.view.dag.get_floor().0 + 1..chain.round.0).rev().map(Round) {
            let prefetched = self.prefetched.entry(round).or_default();
            authors = authors - environment.view.dag.get_authors(round) - *prefetched;
            if authors.is_empty() {
                return;
            }
            *prefetched |= authors;
            let missing = authors - intake.pending.get_resolvable_authors(round, &excluded);
            if !missing.is_empty() {
                intake.request_vertices(environment, peer, round, missing);
            }
        }
    }

    /// Fetches whole rounds in ascending order while this server is behind.
    fn request_rounds(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        network_round: Round,
    ) {
        let (base_round, now, committee) =
            (environment.get_base_round(), environment.view.now, environment.get_committee());
        let mut earlier_rounds = std::mem::take(&mut self.rounds);
        if network_round < base_round + ROUND_FETCH_LAG {
            return;
        }
        let last_round = (base_round + PENDING_WINDOW_ROUNDS).min(network_round - 1);
        for round in (base_round.0 + 1..=last_round.0).map(Round) {
            let held = environment.view.dag.get_authors(round) | intake.pending.get_authors(round);
            // A liar's pending vertex may never resolve, so the lowest round needs all its authors.
            if held.len() >= committee.get_quorum() && round > base_round + 1 {
                continue;
            }
            let mut retry = earlier_rounds.remove(&round).unwrap_or(Retry::new(now));
            let slack = environment.view.timing.get_active_round_duration();
            let missing = environment.view.context.federation.members - held;
            if retry.is_due(now) && !missing.is_empty() {
                let sources =
                    find_peers_above(environment, round) - environment.get_ignored_suppliers();
                if let Some(peer) =
                    retry.start_attempt(&mut environment.view.peers, sources, slack, now)
                {
                    environment
                        .view
                        .peers
                        .add_transfer_penalty(peer, missing.len() * NOMINAL_VERTEX_BYTES);
                    intake.request_vertices(environment, peer, round, missing);
                }
            }
            self.rounds.insert(round, retry);
        }
    }

    /// Asks a nearby peer for the overdue vertices of live authors, while the next proposal has been
    /// waiting for a quorum since `blocked_since`. One lost packet then costs a short round trip
    /// rather than a retransmission timeout.
    pub fn request_overdue(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        blocked_since: Timestamp,
        avoided: ServerSet,
    ) {
        let (committee, round) = (environment.get_committee(), environment.get_own_round());
        let received = environment.view.dag.get_authors(round) - avoided;
        // A large shortfall means that the whole round is slow, and requests would only add load.
        let is_nearly_complete =
            received.len() + 1 + committee.get_size() / 16 >= committee.get_quorum();
        let is_long_overdue =
            environment.view.now >= blocked_since + environment.view.timing.get_round_duration();
        let overdue = environment.view.dag.get_authors(round - 1)
            - received
            - intake.pending.get_authors(round)
            - avoided;
        if self.overdue.round != round {
            self.overdue = OverdueFetch { round, ..OverdueFetch::default() };
        }
        let interval = environment.view.timing.get_repair_interval();
        if (is_nearly_complete || is_long_overdue)
            && !overdue.is_empty()
            && environment.view.now >= self.overdue.due_at
            && let Some(peer) = environment.view.peers.draw_nearby(received, interval)
        {
            self.overdue.request_count += 1;
            let doubling_count =
                (self.overdue.request_count / OVERDUE_REQUESTS_PER_DOUBLING).min(3);
            // The caller's next pass is one interval away.
            self.overdue.due_at = environment.view.now + interval * ((1 << doubling_count) - 1);
            intake.request_vertices(environment, peer, round, overdue);
        }
    }
}
