//! Pools received vertices, because a signature costs about five times less in a batch of 50.

use super::pending::PendingSet;
use crate::Timestamp;
use crate::consensus::common::View;
use rampart_types::{ServerIndex, ServerSet, Vertex};
use std::sync::Arc;

/// Vertices of the committee size divided by this number are verified at once, so a small committee
/// pools nothing.
const MAX_POOLED_DIVISOR: usize = 6;

/// The vertices whose signatures are not verified yet, each with its sender.
#[derive(Default)]
pub struct UnverifiedVertices {
    vertices: Vec<(ServerIndex, Arc<Vertex>)>,
    /// The authors of those in the round after the base round.
    next_authors: ServerSet,
    due_at: Timestamp,
}

impl UnverifiedVertices {
    /// Adds a valid `vertex`. All are due at once if it is a reply or may complete a quorum, by
    /// itself or with the `pending` vertices.
    pub fn push(
        &mut self,
        view: &View,
        pending: &PendingSet,
        sender: ServerIndex,
        vertex: Arc<Vertex>,
    ) {
        let (committee, next_round) = (view.get_committee(), view.get_base_round() + 1);
        let is_next = vertex.round == next_round && self.next_authors.insert(vertex.author);
        let next_count = (self.next_authors | view.dag.get_authors(next_round)).len();
        let missing_count = committee.get_quorum().saturating_sub(next_count);
        if sender != vertex.author
            || is_next && missing_count == 0
            || pending.get_count() >= missing_count
                && pending.is_awaited(vertex.round, vertex.author)
            || self.vertices.len() + 1 >= committee.get_size() / MAX_POOLED_DIVISOR
        {
            self.due_at = view.now;
        }
        self.vertices.push((sender, vertex));
    }

    /// Returns when the vertices should be verified, if there are any.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        (!self.vertices.is_empty()).then_some(self.due_at)
    }

    /// Removes all vertices. Those that arrive within the pooling delay wait for its end.
    pub fn take_all(&mut self, view: &View) -> Vec<(ServerIndex, Arc<Vertex>)> {
        self.due_at = view.now + view.timing.get_pooling_delay();
        self.next_authors = ServerSet::EMPTY;
        std::mem::take(&mut self.vertices)
    }
}
