//! Tracks the peers that are followers (Y2), and recalls them when a quorum needs them (Y4).

use crate::Timestamp;
use crate::consensus::common::Effects;
use crate::protocol::ConsensusMessage;
use rampart_types::{ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

/// The life of a lease without a renewal. It ends a pause whose cancellation was lost.
const LEASE_DURATION: Duration = Duration::from_secs(5);
/// The time for which votes must be missing before a recall. It exceeds scheduling noise.
const RECALL_DELAY: Duration = Duration::from_millis(750);
/// The time between two repetitions of a recall.
const RECALL_INTERVAL: Duration = Duration::from_secs(1);
/// The time without missing votes after which a recall is withdrawn.
const WITHDRAWAL_DELAY: Duration = Duration::from_secs(5);

/// The leases of this server's peers, and its recall.
#[derive(Default)]
pub struct FollowerPeers {
    lease_ends: BTreeMap<ServerIndex, Timestamp>,
    /// Since when votes have been missing without interruption.
    missing_since: Option<Timestamp>,
    withdrawal_at: Timestamp,
    /// The recipients of the current recall. Those that have returned stay in it, and so keep voting.
    recalled_peers: ServerSet,
    next_recall_at: Timestamp,
}

impl FollowerPeers {
    /// Renews or cancels the lease of `peer`.
    pub fn set_lease(&mut self, now: Timestamp, peer: ServerIndex, is_active: bool) {
        match is_active {
            true => self.lease_ends.insert(peer, now + LEASE_DURATION),
            false => self.lease_ends.remove(&peer),
        };
    }

    /// Removes the leases that have ended at `now`, and returns the remaining followers.
    pub fn expire_leases(&mut self, now: Timestamp) -> ServerSet {
        self.lease_ends.retain(|_, end| now < *end);
        self.lease_ends.keys().copied().collect()
    }

    /// Returns whether a peer is a follower or is being recalled.
    pub fn has_recipients(&self) -> bool {
        !self.lease_ends.is_empty() || !self.recalled_peers.is_empty()
    }

    /// Sends, repeats or withdraws the recall.
    pub fn update_recall(&mut self, now: Timestamp, effects: &mut Effects, lacks_votes: bool) {
        self.missing_since = lacks_votes.then(|| self.missing_since.unwrap_or(now));
        if self.missing_since.is_some_and(|since| now >= since + RECALL_DELAY) {
            self.withdrawal_at = now + WITHDRAWAL_DELAY;
        }
        let is_active = now < self.withdrawal_at;
        let recipients = if !is_active && !self.recalled_peers.is_empty() {
            std::mem::take(&mut self.recalled_peers)
        } else if is_active && now >= self.next_recall_at {
            self.next_recall_at = now + RECALL_INTERVAL;
            self.recalled_peers |= self.lease_ends.keys().copied().collect();
            self.recalled_peers
        } else {
            return;
        };
        effects.multicast(recipients, vec![ConsensusMessage::Recall { is_active }]);
    }

    /// Returns when the next recall is due, while votes are missing.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.missing_since.map(|since| self.next_recall_at.max(since + RECALL_DELAY))
    }
}
