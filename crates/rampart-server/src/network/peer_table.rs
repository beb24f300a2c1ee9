//! The state of each link that other threads read.

use crate::{BuildId, read_clock};
use rampart_core::Timestamp;
use rampart_core::link::PeerDirectory;
use rampart_types::{Committee, IdentityKey, MAX_SERVER_COUNT, MemberId, ServerIndex, ServerSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Notify, watch};

/// The time in which a link that a rotation has closed is dialled and authenticated again.
const RELINK_TIMEOUT: Duration = Duration::from_secs(2);

/// The link to one peer, for display.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    /// Its index among the members of the newest known configuration.
    pub index: ServerIndex,
    /// Whether an authenticated connection exists and has recently delivered data.
    pub is_connected: bool,
    /// The smallest recent round-trip time.
    pub round_trip: Option<Duration>,
    /// Why the last dial reached a process and formed no link.
    pub mismatch: Option<PeerMismatch>,
    /// What the peer reported in its latest hello.
    pub build_id: Option<BuildId>,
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
    build_id: parking_lot::Mutex<Option<BuildId>>,
    /// The peer's latest incarnation, and the one before it.
    incarnations: parking_lot::Mutex<[u64; 2]>,
    /// Until when its report of a second process with this server's key counts.
    duplicate_report_deadline: parking_lot::Mutex<Timestamp>,
    /// Until when it counts as reachable, after a rotation may have closed its link.
    relink_deadline: parking_lot::Mutex<Timestamp>,
    /// Whether it is a member of the newest known configuration.
    is_member: AtomicBool,
    link_lost: Notify,
}

/// Written by the network thread and the connector.
pub(crate) struct PeerTable {
    directory: watch::Sender<Arc<PeerDirectory>>,
    /// By peer index.
    peers: Vec<PeerState>,
    responsive_count: AtomicUsize,
    /// Until when a rotation can close links. The two ends of a link retire a key at different times.
    rotation_deadline: parking_lot::Mutex<Timestamp>,
}

impl PeerTable {
    pub fn new(directory: Arc<PeerDirectory>) -> Self {
        let peers = (0..MAX_SERVER_COUNT).map(|_| PeerState::default()).collect();
        let table = Self {
            directory: watch::Sender::new(directory.clone()),
            peers,
            responsive_count: AtomicUsize::new(0),
            rotation_deadline: Default::default(),
        };
        table.set_directory(directory);
        table
    }

    /// Returns the servers that may have links.
    pub fn get_directory(&self) -> Arc<PeerDirectory> {
        self.directory.borrow().clone()
    }

    pub fn watch_directory(&self) -> watch::Receiver<Arc<PeerDirectory>> {
        self.directory.subscribe()
    }

    /// Only the network thread calls this, so no change of `is_responsive` overlaps it.
    pub(super) fn set_directory(&self, directory: Arc<PeerDirectory>) {
        let members = directory.get_members().collect_peers();
        for (index, peer) in (0..).map(ServerIndex).zip(&self.peers) {
            peer.is_member.store(members.contains(index), Relaxed);
        }
        let responsive =
            members.iter().filter(|it| self.peers[it.as_usize()].is_responsive.load(Relaxed));
        self.responsive_count.store(responsive.count(), Relaxed);
        let is_rotating = directory.get_entries().iter().any(|it| it.identity_keys.len() > 1);
        let mut deadline = self.rotation_deadline.lock();
        *deadline = match is_rotating {
            true => Timestamp::MAX,
            false => (*deadline).min(read_clock() + RELINK_TIMEOUT),
        };
        self.directory.send_replace(directory);
    }

    /// Returns the peer index and the member ID that `key` authenticates.
    pub(super) fn find_peer(&self, key: &IdentityKey) -> Option<(ServerIndex, MemberId)> {
        let directory = self.directory.borrow();
        directory.find_by_key(key).map(|peer| (peer, directory.get_entries()[peer.as_usize()].id))
    }

    /// Returns the committee of the newest known configuration.
    pub fn get_committee(&self) -> Committee {
        self.directory.borrow().get_members().get_committee()
    }

    /// Returns the status of every member, in the order of their member indexes.
    pub fn list_statuses(&self) -> impl Iterator<Item = PeerStatus> {
        let directory = self.get_directory();
        directory.get_members().get_committee().iter().map(move |index| {
            let peer = &self.peers[directory.get_members().get_peer(index).as_usize()];
            PeerStatus {
                index,
                is_connected: peer.is_responsive.load(Relaxed),
                round_trip: match peer.round_trip_us.load(Relaxed) {
                    0 => None,
                    microseconds => Some(Duration::from_micros(microseconds.into())),
                },
                mismatch: *peer.mismatch.lock(),
                build_id: *peer.build_id.lock(),
            }
        })
    }

    /// Returns the number of members whose links have recently delivered data.
    pub fn get_responsive_count(&self) -> usize {
        self.responsive_count.load(Relaxed)
    }

    /// Returns the number of members whose links a rotation has just closed, and that have no new one yet.
    pub fn count_relinking_members(&self, now: Timestamp) -> usize {
        let members = self.peers.iter().filter(|it| it.is_member.load(Relaxed));
        members
            .filter(|it| !it.is_responsive.load(Relaxed) && now < *it.relink_deadline.lock())
            .count()
    }

    /// Returns whether an honest peer has recently linked to another process with this server's key.
    pub fn has_duplicate_process(&self) -> bool {
        let now = read_clock();
        let reporters = self
            .peers
            .iter()
            .filter(|it| it.is_member.load(Relaxed) && now < *it.duplicate_report_deadline.lock());
        reporters.count() >= self.get_committee().get_weak_quorum()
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

    pub(super) fn set_build_id(&self, peer: ServerIndex, build_id: BuildId) {
        *self.peers[peer.as_usize()].build_id.lock() = Some(build_id);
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
        for (index, peer) in (0..).map(ServerIndex).zip(&self.peers) {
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
        let now = read_clock();
        if !has_link && state.is_responsive.load(Relaxed) && now < *self.rotation_deadline.lock() {
            *state.relink_deadline.lock() = now + RELINK_TIMEOUT;
        }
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
        let state = &self.peers[peer.as_usize()];
        state.has_live_link.fetch_or(is_responsive, Relaxed);
        if state.is_responsive.swap(is_responsive, Relaxed) != is_responsive
            && state.is_member.load(Relaxed)
        {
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
    use rampart_types::{Configuration, crypto::deal_federation};
    use rand::SeedableRng;

    fn create_table(server_count: usize) -> PeerTable {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (genesis, _) = deal_federation(server_count, Default::default(), None, rng);
        PeerTable::new(PeerDirectory::new(&Configuration::from_genesis(&genesis).unwrap()).into())
    }

    #[test]
    fn a_duplicate_process_needs_recent_reports_of_more_than_f_peers() {
        let peers = create_table(4);
        for (peer, seconds, expected) in [(1, 3600, false), (2, 0, false), (2, 3600, true)] {
            peers.record_duplicate_report(ServerIndex(peer), Duration::from_secs(seconds));
            assert_eq!(peers.has_duplicate_process(), expected);
        }
    }

    #[test]
    fn only_a_link_that_closes_during_a_rotation_counts_until_its_timeout() {
        let (peers, start_time) = (create_table(4), read_clock());
        (1..3).for_each(|index| peers.set_linked(ServerIndex(index), true));
        peers.set_linked(ServerIndex(1), false);
        let mut directory = PeerDirectory::clone(&peers.get_directory());
        let mut entries = directory.get_entries().to_vec();
        entries[0].identity_keys.push(IdentityKey([1; 32]));
        directory.replace_peers(entries, 4);
        peers.set_directory(directory.into());
        (2..4).for_each(|index| peers.set_linked(ServerIndex(index), false));
        assert_eq!(peers.count_relinking_members(start_time), 1);
        assert_eq!(peers.count_relinking_members(read_clock() + RELINK_TIMEOUT), 0);
        peers.set_linked(ServerIndex(2), true);
        assert_eq!(peers.count_relinking_members(start_time), 0);
    }

    #[test]
    fn a_peer_with_a_live_link_has_no_mismatch() {
        let peers = create_table(2);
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
