//! The mempool's part in follower mode: a follower's events (Y2), and a voter's reason for a recall (Y4).

use super::{Attempt, Mempool, QueuedEvent};
use crate::consensus::common::View;

impl Mempool {
    /// Drops the own batches and the peers' forwards, and queues the unsaved own events for relays.
    /// The windows start again, because no acknowledgement or commit will complete those batches.
    pub fn abandon_batches(&mut self, view: &View) {
        self.relayed_bytes -= self.relayed.drain(..).map(|events| events.len()).sum::<usize>();
        // The events must not wait for the batches that are dropped here.
        let to_queued =
            |event| QueuedEvent { has_timed_out: true, ..QueuedEvent::new(event, view.now) };
        let events = std::mem::take(&mut self.own_batches).into_uncopied_events();
        self.queues[Attempt::Retry as usize].insert_all(events.map(to_queued));
        self.controller.reset_windows(view);
    }

    /// Returns whether an unordered own batch lacks a quorum of acknowledgements after `round_count` rounds.
    pub fn has_unacknowledged_batch(&self, view: &View, round_count: u64) -> bool {
        let (own_index, quorum) = (view.context.own_index, view.get_committee().get_quorum());
        self.iter_expired_batches().next().is_some()
            || self.own_batches.iter_proposals().any(|(round, _)| {
                round + round_count <= view.dag.get_quorum_round()
                    && view.dag.count_acknowledgers(round, own_index) < quorum
            })
    }

    /// Returns whether an own batch of at least `round_count` rounds lacks a quorum only without the followers.
    pub fn has_batch_awaiting_followers(&self, view: &View, round_count: u64) -> bool {
        self.own_batches.iter_proposals().any(|(round, _)| {
            round + round_count <= view.dag.get_quorum_round()
                && view.dag.get_round(round).is_some_and(|vertices| {
                    view.needs_followers(vertices.get_acknowledgers(view.context.own_index))
                })
        })
    }

    /// Counts `byte_count` bytes of forwarded events that the download has brought.
    pub fn observe_downloaded(&mut self, byte_count: usize) {
        self.admission.add_drained(byte_count, &self.controller);
    }
}
