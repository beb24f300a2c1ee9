//! Quorum arithmetic.

use crate::{MAX_SERVER_COUNT, ServerIndex, ServerSet};

/// The size of a federation and the thresholds that follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committee {
    size: usize,
}

impl Committee {
    /// Returns the committee of `size` servers, or `None` outside `1..=MAX_SERVER_COUNT`.
    pub fn new(size: usize) -> Option<Self> {
        (1..=MAX_SERVER_COUNT).contains(&size).then_some(Self { size })
    }

    /// Returns `n`.
    pub fn get_size(self) -> usize {
        self.size
    }

    /// Returns `f`, the number of faulty servers that the protocol tolerates.
    pub fn get_max_faulty(self) -> usize {
        (self.size - 1) / 3
    }

    /// Returns `q = n - f`. Any two quorums share an honest server; `2f + 1` would not at n = 5.
    pub fn get_quorum(self) -> usize {
        self.size - self.get_max_faulty()
    }

    /// Returns `f + 1`, the size of the smallest set that must contain an honest server.
    pub fn get_weak_quorum(self) -> usize {
        self.get_max_faulty() + 1
    }

    /// Returns `n / 2 + 1`. At least a third of such a set is honest.
    pub fn get_majority(self) -> usize {
        self.size / 2 + 1
    }

    /// Returns whether `server` is a member.
    pub fn contains(self, server: ServerIndex) -> bool {
        server.as_usize() < self.size
    }

    /// Iterates over all members in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ServerIndex> + Clone {
        (0..self.size as u16).map(ServerIndex)
    }

    /// Returns the set of all members.
    pub fn to_set(self) -> ServerSet {
        ServerSet::from_prefix(self.get_size())
    }
}
