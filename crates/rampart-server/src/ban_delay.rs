//! Keeps the link of a banned peer open until the ledgers can have proven a fork (R2, S3).
//!
//! Two branches can have different members in one configuration number. Each then bans the other for
//! its first vertex, which arrives before the ledgers have compared their logs.

use rampart_core::Timestamp;
use rampart_types::{ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

/// It covers a few round trips. Consensus ignores the peer from the ban on.
const LINK_CLOSE_DELAY: Duration = Duration::from_secs(3);

/// When each banned peer's link closes.
#[derive(Default)]
pub(crate) struct BanDelay(BTreeMap<ServerIndex, Timestamp>);

impl BanDelay {
    /// Takes the present `banned_peers` of consensus, and returns those that may have no link.
    pub fn select_unlinked_peers(&mut self, banned_peers: ServerSet, now: Timestamp) -> ServerSet {
        self.0.retain(|peer, _| banned_peers.contains(*peer));
        let is_due = |peer: &_| now >= *self.0.entry(*peer).or_insert(now + LINK_CLOSE_DELAY);
        banned_peers.iter().filter(is_due).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_ban_closes_the_link_after_the_delay_and_ends_at_once() {
        let mut delay = BanDelay::default();
        let build_set = |indexes: &[u16]| indexes.iter().copied().map(ServerIndex).collect();
        for (seconds, banned, expected) in [
            (0, &[1][..], &[][..]),
            (2, &[1, 2], &[]),
            (3, &[1, 2], &[1]),
            (5, &[2], &[2]),
            (6, &[1, 2], &[2]),
        ] {
            let peers =
                delay.select_unlinked_peers(build_set(banned), Duration::from_secs(seconds));
            assert_eq!(peers, build_set(expected), "after {seconds} s");
        }
    }
}
