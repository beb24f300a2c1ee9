//! Decides when the next proposal is due (V4).

use crate::Timestamp;
use crate::consensus::common::View;
use rampart_types::{Round, ServerIndex};
use std::{collections::BTreeMap, time::Duration};

/// The number of rounds above the base round for which send times are kept.
const LOOKAHEAD_ROUND_COUNT: u64 = 3;

/// Aligns this server's proposals with those of the earliest `f + 1` authors.
///
/// A server that merely followed the vertices that it receives would propose one link delay late,
/// and its vertices would reach the others another delay later, too late for a strong edge.
#[derive(Default)]
pub struct Pacer {
    proposed_at: Option<Timestamp>,
    /// For each recent round, when its authors sent their vertices: arrival minus half a round trip.
    send_times: BTreeMap<Round, Vec<Timestamp>>,
}

impl Pacer {
    /// Notes the first arrival of the vertex of (`round`, `author`) from its author.
    pub fn observe_arrival(&mut self, view: &View, round: Round, author: ServerIndex) {
        let base_round = view.get_base_round();
        self.send_times.retain(|round, _| *round >= base_round);
        if round <= base_round + LOOKAHEAD_ROUND_COUNT {
            let sent_at = view.now.saturating_sub(view.peers.get_round_trip(author) / 2);
            let send_times = self.send_times.entry(round).or_default();
            send_times.insert(send_times.partition_point(|earlier| *earlier <= sent_at), sent_at);
        }
    }

    /// Notes that this server has proposed at `now`.
    pub fn observe_proposal(&mut self, now: Timestamp) {
        self.proposed_at = Some(now);
    }

    /// Returns when the earliest `f + 1` authors sent their vertices of `round`.
    pub fn get_round_start(&self, view: &View, round: Round) -> Option<Timestamp> {
        self.send_times.get(&round)?.get(view.get_committee().get_weak_quorum() - 1).copied()
    }

    /// Returns when the next proposal is due: at once if others have overtaken this server, and
    /// otherwise after the pacing interval, which is longer while a vertex `is_expected`.
    pub fn get_due_time(&self, view: &View, is_expected: bool) -> Timestamp {
        let (own_round, weak_quorum) =
            (view.get_own_round(), view.get_committee().get_weak_quorum());
        let is_overtaken = view.dag.get_quorum_round() > own_round
            || view.dag.get_authors(own_round + 1).len() >= weak_quorum;
        let Some(proposed_at) = self.proposed_at.filter(|_| !is_overtaken) else {
            return Timestamp::ZERO;
        };
        let interval = view.timing.get_pacing_interval();
        let phase = self.get_round_start(view, own_round).map_or(proposed_at, |start| {
            start.clamp(proposed_at.saturating_sub(interval / 2), proposed_at)
        });
        phase
            + interval
            + if is_expected { view.timing.get_straggler_timeout() } else { Duration::ZERO }
    }
}
