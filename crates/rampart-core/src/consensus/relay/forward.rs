//! One forward in flight, and the rule by which it times out.
//!
//! The timeout counts rounds in which the batches of most authors have gained their quorum. So a
//! general overload causes no retries, and no `f` servers can lengthen the wait.

use super::relay_table::get_forwarding_round;
use crate::Timestamp;
use crate::consensus::{common::View, mempool::QueuedEvent};
use rampart_types::{Batch, Round, ServerSet};

/// The rounds after the sending within which a relay must propose the events.
const PROPOSAL_ROUNDS: u64 = 3;
/// The rounds by which a relay's batch may arrive, or gain its quorum, later than most others.
const TOLERATED_ROUNDS: u64 = 2;

/// How far a relay has taken a forward.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Sent,
    /// The relay's batch of this round holds the events.
    Proposed(Round),
    /// A quorum had acknowledged that batch when the DAG reached this round.
    Acknowledged(Round),
}

/// Events for which this server remains responsible until a commit delivers them.
pub(super) struct Forward {
    pub events: Vec<QueuedEvent>,
    pub size: usize,
    /// Whether the events are copies, which need no retry.
    pub is_probe: bool,
    pub sent_at: Timestamp,
    pub sent_round: Round,
    pub progress: Progress,
}

impl Forward {
    /// An honest relay keeps the events of one message together and in order.
    pub fn is_contained_in(&self, batch: &Batch) -> bool {
        let ids = self.events.iter().map(|queued| queued.event.get_id());
        let mut windows = batch.events.windows(self.events.len());
        windows.any(|window| window.iter().map(|event| event.get_id()).eq(ids.clone()))
    }

    /// Returns whether the relay has missed its next step. `stored_round` is the round of the
    /// last commit that the ledger has stored.
    pub fn is_late(&self, view: &View, settled_round: Round, stored_round: Round) -> bool {
        let last_proposal_round = self.sent_round + PROPOSAL_ROUNDS;
        let min_timeout = get_forwarding_round(view) * (PROPOSAL_ROUNDS as u32 + 1);
        self.sent_at + min_timeout <= view.now
            && match self.progress {
                Progress::Sent => settled_round > last_proposal_round,
                Progress::Proposed(round) => {
                    settled_round > round.min(last_proposal_round) + TOLERATED_ROUNDS
                }
                Progress::Acknowledged(round) => stored_round > round + TOLERATED_ROUNDS,
            }
    }
}

/// Returns the highest round below the quorum round in which a majority has proposed either no
/// batch, or one that this server holds and a quorum acknowledges.
pub(super) fn find_settled_round(view: &View, get_available: impl Fn(Round) -> ServerSet) -> Round {
    let committee = view.get_committee();
    let is_settled = |round: &Round| {
        view.dag.get_round(*round).is_some_and(|vertices| {
            let has_quorum =
                |author: &_| vertices.count_acknowledgers(*author) >= committee.get_quorum();
            let complete: ServerSet = get_available(*round).iter().filter(has_quorum).collect();
            (vertices.batch_authors - complete).len() < committee.get_majority()
        })
    };
    let rounds = view.dag.get_floor().0..view.get_base_round().0;
    rounds.map(Round).rfind(is_settled).unwrap_or(view.dag.get_floor())
}
