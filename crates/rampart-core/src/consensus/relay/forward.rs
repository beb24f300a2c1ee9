//! One forward in flight, and the rule by which it times out.
//!
//! The timeout counts rounds in which the batches of most authors have gained their quorum. So a
//! general overload causes no retries, and no `f` servers can lengthen the wait.

use super::relay_table::{MIN_FORWARDING_ROUND, get_forwarding_round};
use crate::Timestamp;
use crate::consensus::{common::View, mempool::IndexedBatch, mempool::QueuedEvent};
use rampart_types::{Batch, BatchHeader, Round, ServerIndex, ServerSet};
use std::time::Duration;

/// The rounds after the sending within which a relay must propose the events.
const PROPOSAL_ROUNDS: u64 = 3;
/// The rounds by which a relay's batch may arrive, or gain its quorum, later than most others.
const TOLERATED_ROUNDS: u64 = 2;
/// The time that a relay gets however short the rounds are.
pub(super) const MIN_TIMEOUT: Duration =
    MIN_FORWARDING_ROUND.saturating_mul(PROPOSAL_ROUNDS as u32 + 1);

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
    /// Whether the events were overdue at `sent_at`.
    pub is_overdue: bool,
    pub sent_at: Timestamp,
    pub sent_round: Round,
    pub progress: Progress,
    /// The relay's last round that may propose the events. It is known a round trip after `sent_at`.
    pub due_round: Option<Round>,
    /// The batch that already held the events, so that none was sent. Its author is no relay.
    pub awaited_batch: Option<BatchHeader>,
}

impl Forward {
    /// Returns a wait for `batch`, without events.
    pub fn from_batch(view: &View, batch: IndexedBatch) -> Self {
        Self {
            events: Vec::new(),
            size: 0,
            is_overdue: false,
            sent_at: view.now,
            sent_round: batch.round,
            progress: Progress::Proposed(batch.round),
            due_round: None,
            awaited_batch: Some(batch.header),
        }
    }

    /// An honest relay keeps the events of one message together and in order.
    pub fn is_contained_in(&self, batch: &Batch) -> bool {
        if let Some(header) = self.awaited_batch {
            return header == batch.header;
        }
        let ids = self.events.iter().map(|queued| queued.event.get_id());
        let mut windows = batch.events.windows(self.events.len());
        windows.any(|window| window.iter().map(|event| event.get_id()).eq(ids.clone()))
    }

    /// Returns whether the vertices of `relay` show that it has not proposed the events in time.
    /// That takes half as long as [`Self::is_late`], which also covers a relay that hides its batches.
    pub fn detect_omission(
        &mut self,
        view: &View,
        relay: ServerIndex,
        get_available: impl Fn(Round) -> ServerSet,
    ) -> bool {
        let elapsed = view.now.saturating_sub(self.sent_at);
        if self.progress != Progress::Sent
            || elapsed < view.peers.get_bounded_round_trip(relay) + MIN_FORWARDING_ROUND
        {
            return false;
        }
        let due_round =
            *self.due_round.get_or_insert(view.authors.get_latest_round(relay) + TOLERATED_ROUNDS);
        let is_known = |round| {
            view.dag.get_round(round).is_none_or(|it| !it.batch_authors.contains(relay))
                || get_available(round).contains(relay)
        };
        elapsed >= MIN_TIMEOUT
            && (view.dag.get_authors(due_round).contains(relay)
                || view.get_base_round() > due_round)
            && (self.sent_round.0..=due_round.0).map(Round).all(is_known)
    }

    /// Returns whether the relay has missed its next step. `stored_round` is the round of the
    /// last commit that the ledger has stored.
    pub fn is_late(&self, view: &View, settled_round: Round, stored_round: Round) -> bool {
        let last_proposal_round = self.sent_round + PROPOSAL_ROUNDS;
        let min_timeout = get_forwarding_round(view) * (PROPOSAL_ROUNDS as u32 + 1);
        (self.awaited_batch.is_some() || self.sent_at + min_timeout <= view.now)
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
