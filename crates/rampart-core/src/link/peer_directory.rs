//! The servers with which a process keeps links, across changes of the members (M8).
//!
//! A member index is valid in one configuration only. Links, the uplink and the ledger therefore use
//! a *peer index*, which is local to the process and stays with one member ID. A founder's peer
//! index is its index in the genesis.

use rampart_types::{
    Committee, Configuration, IdentityKey, MAX_SERVER_COUNT, MemberId, ServerIndex, ServerSet,
};
use std::collections::BTreeMap;

/// A server that may have a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerEntry {
    pub id: MemberId,
    /// The keys that authenticate it: two during a rotation, and none once it is no peer.
    pub identity_keys: Vec<IdentityKey>,
    /// The `HOST:PORT` that the log has for it.
    pub address: Option<String>,
    /// Further addresses, from peers and from earlier processes (M15).
    pub address_hints: Vec<String>,
}

impl PeerEntry {
    /// Returns the entry of a server that has no address in the log.
    pub fn new(id: MemberId, identity_key: IdentityKey) -> Self {
        Self { id, identity_keys: vec![identity_key], address: None, address_hints: Vec::new() }
    }

    /// Iterates over the announced address and the hints.
    pub fn iter_addresses(&self) -> impl Iterator<Item = &String> {
        self.address.iter().chain(&self.address_hints)
    }

    fn without_link(id: MemberId) -> Self {
        Self { id, identity_keys: Vec::new(), address: None, address_hints: Vec::new() }
    }
}

/// The peer index of each member of one configuration, and the inverse.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerMap {
    peers: Vec<ServerIndex>,
    members: Vec<Option<ServerIndex>>,
    /// Whether each member's two indexes are equal, as in configuration 0.
    is_identity: bool,
}

impl PeerMap {
    /// Returns the map in which member `i` has the `i`-th of the distinct `peers`.
    pub fn new(peers: impl IntoIterator<Item = ServerIndex>) -> Self {
        let peers: Vec<_> = peers.into_iter().collect();
        let mut members = vec![None; peers.iter().max().map_or(0, |it| it.as_usize() + 1)];
        for (member, peer) in (0..).map(ServerIndex).zip(&peers) {
            members[peer.as_usize()] = Some(member);
        }
        let is_identity = peers.iter().enumerate().all(|(index, peer)| peer.as_usize() == index);
        Self { peers, members, is_identity }
    }

    /// Returns the quorum arithmetic of the members.
    pub fn get_committee(&self) -> Committee {
        Committee::new(self.peers.len()).expect("a configuration has a valid member count")
    }

    /// Returns the peer index of `member`, which must be in the configuration.
    pub fn get_peer(&self, member: ServerIndex) -> ServerIndex {
        self.peers[member.as_usize()]
    }

    /// Returns the member index of `peer`, if it is in the configuration.
    pub fn find_member(&self, peer: ServerIndex) -> Option<ServerIndex> {
        *self.members.get(peer.as_usize())?
    }

    /// Returns the peer indexes of `members`.
    pub fn map_to_peers(&self, members: ServerSet) -> ServerSet {
        match self.is_identity {
            true => members,
            false => members.iter().map(|member| self.get_peer(member)).collect(),
        }
    }

    /// Returns the peer indexes of all members.
    pub fn collect_peers(&self) -> ServerSet {
        self.peers.iter().copied().collect()
    }
}

/// The entries of all peer indexes, this server's own included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerDirectory {
    entries: Vec<PeerEntry>,
    indexes: BTreeMap<MemberId, ServerIndex>,
    members: PeerMap,
}

impl PeerDirectory {
    /// Returns the directory of the founders in `genesis_configuration`.
    pub fn new(genesis_configuration: &Configuration) -> Self {
        let founders = genesis_configuration.iter_members();
        let (indexes, entries) = founders
            .map(|(index, it)| ((it.id, index), PeerEntry::new(it.id, it.identity_key)))
            .unzip();
        Self {
            entries,
            indexes,
            members: PeerMap::new(genesis_configuration.get_committee().iter()),
        }
    }

    /// Returns the entries by peer index.
    pub fn get_entries(&self) -> &[PeerEntry] {
        &self.entries
    }

    /// Returns the members of the newest known configuration.
    pub fn get_members(&self) -> &PeerMap {
        &self.members
    }

    /// Returns the peer index of the member with `id`.
    pub fn find_by_id(&self, id: &MemberId) -> Option<ServerIndex> {
        self.indexes.get(id).copied()
    }

    /// Returns the entry of the server with `id`.
    pub fn find_entry(&self, id: &MemberId) -> Option<&PeerEntry> {
        Some(&self.entries[self.find_by_id(id)?.as_usize()])
    }

    /// Returns the peer that `key` authenticates.
    pub fn find_by_key(&self, key: &IdentityKey) -> Option<ServerIndex> {
        let index = self.entries.iter().position(|entry| entry.identity_keys.contains(key))?;
        Some(ServerIndex(index as u16))
    }

    /// Returns the map of the members with `ids`, if each has a peer index.
    pub fn build_map(&self, ids: impl IntoIterator<Item = MemberId>) -> Option<PeerMap> {
        ids.into_iter().map(|id| self.find_by_id(&id)).collect::<Option<Vec<_>>>().map(PeerMap::new)
    }

    /// Gives `id` the next unused peer index, without a link. Does nothing if none is left.
    pub fn reserve_index(&mut self, id: MemberId) {
        if !self.indexes.contains_key(&id) && self.entries.len() < MAX_SERVER_COUNT {
            self.indexes.insert(id, ServerIndex(self.entries.len() as u16));
            self.entries.push(PeerEntry::without_link(id));
        }
    }

    /// Replaces all peers. `peers` has distinct IDs and starts with the `member_count` members of the
    /// newest configuration. Those beyond [`MAX_SERVER_COUNT`] get no link. An index passes to another
    /// ID only once all have been used.
    pub fn replace_peers(&mut self, mut peers: Vec<PeerEntry>, member_count: usize) {
        peers.truncate(MAX_SERVER_COUNT);
        peers.iter().for_each(|peer| self.reserve_index(peer.id));
        let kept: ServerSet = peers.iter().filter_map(|peer| self.find_by_id(&peer.id)).collect();
        let unused = ServerSet::from_prefix(self.entries.len()) - kept;
        for index in unused.iter() {
            let entry = &mut self.entries[index.as_usize()];
            *entry = PeerEntry::without_link(entry.id);
        }
        let (mut free_indexes, mut indexes) = (unused.iter(), Vec::new());
        for peer in peers {
            let index = self.find_by_id(&peer.id).or_else(|| free_indexes.next());
            let index = index.expect("there are at most as many peers as indexes");
            self.indexes.remove(&self.entries[index.as_usize()].id);
            self.indexes.insert(peer.id, index);
            self.entries[index.as_usize()] = peer;
            indexes.push(index);
        }
        self.members = PeerMap::new(indexes.into_iter().take(member_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_peer(number: u16) -> PeerEntry {
        let mut bytes = [0; 32];
        bytes[..2].copy_from_slice(&number.to_le_bytes());
        PeerEntry::new(MemberId(bytes), IdentityKey(bytes))
    }

    #[test]
    fn a_peer_keeps_its_index_while_thousands_of_others_are_replaced() {
        let context = crate::create_test_contexts(4, Default::default()).remove(0);
        let mut directory = PeerDirectory::new(&context.federation.configuration);
        let founder = directory.get_entries()[2].clone();
        for first in (0..3000).step_by(500) {
            let others = (first..first + 1000).map(build_peer);
            directory.replace_peers(others.chain([founder.clone()]).collect(), 1001);
            let members = directory.get_members();
            assert_eq!(members.get_peer(ServerIndex(1000)), ServerIndex(2));
            assert_eq!(members.collect_peers().len(), 1001);
            let peer = directory.find_by_key(&build_peer(first + 7).identity_keys[0]).unwrap();
            assert_eq!(members.find_member(peer), Some(ServerIndex(7)));
        }
        assert_eq!(directory.find_by_key(&build_peer(2499).identity_keys[0]), None);
    }
}
