//! Finds the peers that keep requesting more than their budget although they are not behind,
//! or that keep forwarding although their forwards are discarded.

use crate::Timestamp;
use crate::consensus::common::Environment;
use rampart_types::{Committee, Round, ServerIndex, ServerSet};

/// A peer is current while its latest vertex is at most this many rounds old, or is new in this
/// period. An honest server that is further behind does not propose.
const MAX_CURRENT_LAG_ROUNDS: u64 = 4;
/// The time between two updates, in rounds.
const PERIOD_ROUNDS: u32 = 2;
/// The score at which a peer counts as flooding. A period with a refused request adds one, and any
/// other period subtracts one. An honest peer turns to other sources after a refusal.
const FLOODING_SCORE: u8 = 6;
const MAX_SCORE: u8 = 2 * FLOODING_SCORE;
/// The rounds of debt that a discarded forward adds. An honest origin backs off before any is
/// discarded, unless it gets no refusals. It then avoids the relay for doubling periods.
pub const DISCARDED_FORWARD_ROUNDS: u64 = 3;
/// The debt at which an origin is banned.
const MAX_FORWARD_DEBT_ROUNDS: u64 = 192;

/// Classifies peers. A peer that falls behind leaves both sets, at the latest when its score has
/// decayed, so no limit keeps it from catching up.
pub struct FloodDetector {
    scores: Vec<u8>,
    /// The round of each peer's latest vertex at the last update.
    latest_rounds: Vec<Round>,
    /// The round in which each peer's debt for discarded forwards is repaid.
    forward_debts: Vec<Round>,
    /// The peers with a refused request in this period.
    refused: ServerSet,
    current: ServerSet,
    flooding: ServerSet,
    next_update_at: Timestamp,
}

impl FloodDetector {
    /// Starts with empty sets.
    pub fn new(committee: Committee) -> Self {
        Self {
            scores: vec![0; committee.get_size()],
            latest_rounds: vec![Round(0); committee.get_size()],
            forward_debts: vec![Round(0); committee.get_size()],
            refused: ServerSet::EMPTY,
            current: ServerSet::EMPTY,
            flooding: ServerSet::EMPTY,
            next_update_at: Timestamp::ZERO,
        }
    }

    /// Records that `peer` has sent a request without budget.
    pub fn observe_refusal(&mut self, peer: ServerIndex) {
        self.refused.insert(peer);
    }

    /// Records that a forward of `peer` was discarded, and bans it if it does not back off.
    pub fn observe_discarded_forward(&mut self, environment: &mut Environment, peer: ServerIndex) {
        // The rounds of a stalled server repay nothing, although those of the origin may advance.
        if environment.view.timing.is_stalled(environment.view.now) {
            return;
        }
        let (debt, round) =
            (&mut self.forward_debts[peer.as_usize()], environment.get_base_round());
        *debt = (*debt).max(round) + DISCARDED_FORWARD_ROUNDS;
        if *debt > round + MAX_FORWARD_DEBT_ROUNDS {
            environment.view.peers.ban(peer, &"forwards without backoff", environment.view.now);
        }
    }

    /// Returns the peers that keep proposing or are flooding. Only the latter remain during a stall.
    pub fn get_current(&self) -> ServerSet {
        self.current
    }

    /// Returns the peers that have lately kept exhausting their budget while they proposed.
    pub fn get_flooding(&self) -> ServerSet {
        self.flooding
    }

    /// Updates both sets and returns `true`, if the period has ended. `network_round` is the round
    /// that `f + 1` authors have reached.
    pub fn update_sets(&mut self, environment: &Environment, network_round: Round) -> bool {
        if environment.view.now < self.next_update_at {
            return false;
        }
        self.next_update_at =
            environment.view.now + environment.view.timing.get_round_duration() * PERIOD_ROUNDS;
        let is_stalled = environment.view.timing.is_stalled(environment.view.now);
        let is_current = |peer: &ServerIndex| {
            let round = environment.view.authors.get_latest_round(*peer);
            let has_advanced =
                std::mem::replace(&mut self.latest_rounds[peer.as_usize()], round) < round;
            let is_recent = round > Round(0) && round + MAX_CURRENT_LAG_ROUNDS >= network_round;
            !is_stalled && (has_advanced || is_recent)
        };
        self.current = environment.get_other_servers().iter().filter(is_current).collect();
        let offenders = std::mem::take(&mut self.refused) & self.current;
        for (peer, score) in environment.get_committee().iter().zip(&mut self.scores) {
            *score = match offenders.contains(peer) {
                true => (*score + 1).min(MAX_SCORE),
                false => score.saturating_sub(1),
            };
        }
        let is_flooding = |peer: &ServerIndex| self.scores[peer.as_usize()] >= FLOODING_SCORE;
        // Flooders keep their limits through a short stall, which their full budgets would prolong.
        self.flooding = environment.get_committee().iter().filter(is_flooding).collect();
        // More than `f` peers include an honest one, so the demand is real.
        if self.flooding.len() > environment.get_committee().get_max_faulty() {
            self.flooding = ServerSet::EMPTY;
        }
        self.current |= self.flooding;
        true
    }
}
