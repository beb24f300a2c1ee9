//! The state of each link that other threads read.

use crate::{PeerAddress, read_clock};
use rampart_core::Timestamp;
use rampart_types::{Committee, ServerIndex, ServerSet};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;

/// The link to one peer, for display.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    pub index: ServerIndex,
    /// Whether an authenticated connection exists and has recently delivered data.
    pub is_connected: bool,
    /// The smallest recent round-trip time.
    pub round_trip: Option<Duration>,
    /// Why the last dial reached a process and formed no link.
    pub mismatch: Option<PeerMismatch>,
}

/// What a process at a peer's address does not share with this server's expectation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerMismatch {
    /// It has this version of the peer protocol.
    Protocol(u32),
    Federation,
    /// It is in this epoch.
    Epoch(rampart_types::Epoch),
    Key,
}

#[derive(Default)]
struct PeerState {
    has_link: AtomicBool,
    /// Whether a link exists and is not so silent that a new one should replace it.
    has_live_link: AtomicBool,
    is_responsive: AtomicBool,
    is_banned: AtomicBool,
    /// 0 until the first sample.
    round_trip_us: AtomicU32,
    /// The number of timeouts since the last lasting link.
    timeout_count: AtomicU32,
    mismatch: parking_lot::Mutex<Option<PeerMismatch>>,
    /// The peer's latest incarnation, and the one before it.
    incarnations: parking_lot::Mutex<[u64; 2]>,
    /// Until when its report of a second process with this server's key counts.
    duplicate_report_deadline: parking_lot::Mutex<Timestamp>,
    /// The address of the peer's latest announcement in the log.
    announced_address: parking_lot::Mutex<Option<PeerAddress>>,
    link_lost: Notify,
}

/// Written by the network thread and the connector, except for the announced addresses.
pub(crate) struct PeerTable {
    committee: Committee,
    peers: Vec<PeerState>,
    responsive_count: AtomicUsize,
}

impl PeerTable {
    pub fn new(committee: Committee) -> Self {
        let peers = committee.iter().map(|_| PeerState::default()).collect();
        Self { committee, peers, responsive_count: AtomicUsize::new(0) }
    }

    /// Returns the status of every server, in index order.
    pub(super) fn get_announced_address(&self, peer: ServerIndex) -> Option<PeerAddress> {
        self.peers[peer.as_usize()].announced_address.lock().clone()
    }

    pub fn set_announced_address(&self, peer: ServerIndex, address: Option<PeerAddress>) {
        *self.peers[peer.as_usize()].announced_address.lock() = address;
    }

    pub fn list_statuses(&self) -> impl Iterator<Item = PeerStatus> {
        self.committee.iter().zip(&self.peers).map(|(index, peer)| PeerStatus {
            index,
            is_connected: peer.is_responsive.load(Relaxed),
            round_trip: match peer.round_trip_us.load(Relaxed) {
                0 => None,
                microseconds => Some(Duration::from_micros(microseconds.into())),
            },
            mismatch: *peer.mismatch.lock(),
        })
    }

    /// Returns the number of peers whose links have recently delivered data.
    pub fn get_responsive_count(&self) -> usize {
        self.responsive_count.load(Relaxed)
    }

    /// Returns whether an honest peer has recently linked to another process with this server's key.
    pub fn has_duplicate_process(&self) -> bool {
        let now = read_clock();
        let reporters = self.peers.iter().filter(|it| now < *it.duplicate_report_deadline.lock());
        reporters.count() >= self.committee.get_weak_quorum()
    }

    pub(super) fn record_duplicate_report(&self, peer: ServerIndex, duration: Duration) {
        *self.peers[peer.as_usize()].duplicate_report_deadline.lock() = read_clock() + duration;
    }

    pub(super) fn record_incarnation(&self, peer: ServerIndex, incarnation: u64) {
        let mut incarnations = self.peers[peer.as_usize()].incarnations.lock();
        if incarnations[0] != incarnation {
            *incarnations = [incarnation, incarnations[0]];
        }
    }

    pub(super) fn get_replaced_incarnation(&self, peer: ServerIndex) -> u64 {
        self.peers[peer.as_usize()].incarnations.lock()[1]
    }

    pub(super) fn has_link(&self, peer: ServerIndex) -> bool {
        self.peers[peer.as_usize()].has_link.load(Relaxed)
    }

    pub(super) fn has_live_link(&self, peer: ServerIndex) -> bool {
        self.peers[peer.as_usize()].has_live_link.load(Relaxed)
    }

    pub(super) fn is_banned(&self, peer: ServerIndex) -> bool {
        self.peers[peer.as_usize()].is_banned.load(Relaxed)
    }

    pub(super) fn set_banned(&self, banned_peers: ServerSet) {
        for (index, peer) in self.committee.iter().zip(&self.peers) {
            peer.is_banned.store(banned_peers.contains(index), Relaxed);
        }
    }

    /// Returns the multiple of [`super::LinkSettings::get_link_timeout`] that applies to `peer`.
    pub(super) fn get_timeout_factor(&self, peer: ServerIndex) -> u32 {
        2u32.saturating_pow(self.peers[peer.as_usize()].timeout_count.load(Relaxed))
    }

    pub(super) fn double_timeouts(&self, peer: ServerIndex) {
        self.peers[peer.as_usize()].timeout_count.fetch_add(1, Relaxed);
    }

    pub(super) fn reset_timeouts(&self, peer: ServerIndex) {
        self.peers[peer.as_usize()].timeout_count.store(0, Relaxed);
    }

    /// Returns once `peer` has no live link. At most one task waits for each peer.
    pub(super) async fn wait_until_link_is_lost(&self, peer: ServerIndex) {
        while self.has_live_link(peer) {
            self.peers[peer.as_usize()].link_lost.notified().await;
        }
    }

    /// Makes the connector dial `peer`, until a link delivers data.
    pub(super) fn mark_link_as_lost(&self, peer: ServerIndex) {
        let state = &self.peers[peer.as_usize()];
        state.has_live_link.store(false, Relaxed);
        state.link_lost.notify_one();
    }

    pub(super) fn set_linked(&self, peer: ServerIndex, has_link: bool) {
        let state = &self.peers[peer.as_usize()];
        state.has_link.store(has_link, Relaxed);
        self.set_responsive(peer, has_link);
        self.set_mismatch(peer, None);
        if !has_link {
            state.round_trip_us.store(0, Relaxed);
            self.mark_link_as_lost(peer);
        }
    }

    pub(super) fn set_mismatch(&self, peer: ServerIndex, mismatch: Option<PeerMismatch>) {
        let mut stored = self.peers[peer.as_usize()].mismatch.lock();
        // A dial can fail after the peer's own dial has made the link.
        *stored = mismatch.filter(|_| !self.has_live_link(peer));
    }

    pub(super) fn set_responsive(&self, peer: ServerIndex, is_responsive: bool) {
        self.peers[peer.as_usize()].has_live_link.fetch_or(is_responsive, Relaxed);
        if self.peers[peer.as_usize()].is_responsive.swap(is_responsive, Relaxed) != is_responsive {
            match is_responsive {
                true => self.responsive_count.fetch_add(1, Relaxed),
                false => self.responsive_count.fetch_sub(1, Relaxed),
            };
        }
    }

    pub(super) fn set_round_trip(&self, peer: ServerIndex, round_trip: Duration) {
        let microseconds = round_trip.as_micros().clamp(1, u32::MAX.into()) as u32;
        self.peers[peer.as_usize()].round_trip_us.store(microseconds, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duplicate_process_needs_recent_reports_of_more_than_f_peers() {
        let peers = PeerTable::new(Committee::new(4).unwrap());
        for (peer, seconds, expected) in [(1, 3600, false), (2, 0, false), (2, 3600, true)] {
            peers.record_duplicate_report(ServerIndex(peer), Duration::from_secs(seconds));
            assert_eq!(peers.has_duplicate_process(), expected);
        }
    }

    #[test]
    fn a_peer_with_a_live_link_has_no_mismatch() {
        let peers = PeerTable::new(Committee::new(2).unwrap());
        peers.set_linked(ServerIndex(1), true);
        (0..2).for_each(|index| peers.set_mismatch(ServerIndex(index), Some(PeerMismatch::Key)));
        for _ in 0..2 {
            let mismatches: Vec<_> =
                peers.list_statuses().map(|it| it.mismatch.is_some()).collect();
            assert_eq!(mismatches, [true, false]);
            peers.mark_link_as_lost(ServerIndex(1));
        }
    }
}
