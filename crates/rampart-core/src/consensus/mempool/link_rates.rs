//! Finds the link rate at which a quorum admits this server's batches, and the one at which this
//! server admits those of its peers (B5).

use crate::consensus::common::{ConsensusConfig, Effects, View};
use crate::consensus::synchronizer::PENDING_WINDOW_ROUNDS;
use crate::protocol::ConsensusMessage;
use rampart_types::{Federation, MIN_LINK_BYTES_PER_SECOND, ServerIndex, ServerSet};
use std::collections::BTreeMap;

/// The genesis rate divided by this is the floor of a server that `f + 1` peers exceed. Its author
/// rate is about one maximum batch in 5 s, which pins (B6) would exempt anyway, but only after an expiry.
const FLOOR_DIVISOR: u64 = 16;

/// This server's link rate, and the lower ones that its connected peers have announced.
pub struct LinkRates {
    own_rate: u64,
    genesis_rate: u64,
    upload_rate: u64,
    /// The rate at which this server admits batches, and which it announces. At least `own_rate`.
    receiver_rate: u64,
    lower_rates: BTreeMap<ServerIndex, u64>,
    /// The peers that have announced a rate above the floor on their present connection. A raised
    /// rate never exceeds the floor, so raised servers do not keep each other raised.
    peers_above_floor: ServerSet,
    /// The peers that have been sent `receiver_rate` on their present connection.
    informed_peers: ServerSet,
}

impl LinkRates {
    /// Starts without announcements.
    pub fn new(config: &ConsensusConfig, federation: &Federation) -> Self {
        let genesis_rate = federation.get_link_bytes_per_second();
        let own_rate = config.federation_link_bytes_per_second.unwrap_or(genesis_rate);
        Self {
            own_rate,
            genesis_rate,
            upload_rate: config.upload_bytes_per_second,
            receiver_rate: own_rate,
            lower_rates: BTreeMap::new(),
            peers_above_floor: ServerSet::EMPTY,
            informed_peers: ServerSet::EMPTY,
        }
    }

    /// Forgets the rate of `peer`, which may have restarted with another one.
    pub fn forget_peer(&mut self, peer: ServerIndex) {
        self.lower_rates.remove(&peer);
        self.peers_above_floor.remove(peer);
        self.informed_peers.remove(peer);
    }

    /// Announces the own rate on a new connection, unless it is that of genesis.
    pub fn handle_connection(&mut self, effects: &mut Effects, peer: ServerIndex) {
        if self.own_rate != self.genesis_rate {
            self.announce_rate(effects, peer);
        }
    }

    /// Stores the `rate` of `sender` if it is below the own rate, and answers a different one.
    pub fn receive_rate(&mut self, effects: &mut Effects, sender: ServerIndex, rate: u64) {
        let rate = rate.max(MIN_LINK_BYTES_PER_SECOND.min(self.genesis_rate));
        if rate < self.own_rate {
            self.lower_rates.insert(sender, rate);
        } else {
            self.lower_rates.remove(&sender);
        }
        if rate > self.genesis_rate / FLOOR_DIVISOR {
            self.peers_above_floor.insert(sender);
        }
        if rate != self.own_rate {
            self.announce_rate(effects, sender);
        }
    }

    /// Raises the receiver's rate to the floor, or to the uplink's rate if that is lower, while
    /// `f + 1` peers exceed the floor. Announces and returns the rate if it has changed.
    pub fn update_receiver_rate(&mut self, view: &View, effects: &mut Effects) -> Option<u64> {
        let rate = match self.peers_above_floor.len() >= view.get_committee().get_weak_quorum() {
            true => (self.genesis_rate / FLOOR_DIVISOR).min(self.upload_rate).max(self.own_rate),
            false => self.own_rate,
        };
        if std::mem::replace(&mut self.receiver_rate, rate) == rate {
            return None;
        }
        let message = ConsensusMessage::LinkRate { bytes_per_second: rate };
        effects.multicast(self.informed_peers, vec![message]);
        Some(rate)
    }

    /// Returns the highest rate up to the own one that a quorum of the active servers reaches.
    /// While all honest servers are active, it is at least the rate of one of them.
    pub fn find_quorum_rate(&self, view: &View) -> u64 {
        if self.lower_rates.is_empty() {
            return self.own_rate;
        }
        // A peer behind a cut link fetches the batches from other peers, and acknowledges them.
        let (reachable, base_round) = (view.peers.get_reachable(), view.get_base_round());
        let is_active = |peer: &ServerIndex| {
            reachable.contains(*peer)
                || view.authors.get_latest_round(*peer) + PENDING_WINDOW_ROUNDS > base_round
        };
        let active_count = 1 + view.get_other_servers().iter().filter(is_active).count();
        let mut rates: Vec<_> =
            self.lower_rates.iter().filter(|it| is_active(it.0)).map(|it| *it.1).collect();
        rates.sort_unstable();
        let spare_count = active_count.checked_sub(view.get_committee().get_quorum());
        spare_count.and_then(|count| rates.get(count).copied()).unwrap_or(self.own_rate)
    }

    fn announce_rate(&mut self, effects: &mut Effects, peer: ServerIndex) {
        if self.informed_peers.insert(peer) {
            effects.send(peer, ConsensusMessage::LinkRate { bytes_per_second: self.receiver_rate });
        }
    }
}
