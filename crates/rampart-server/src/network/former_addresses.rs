//! Remembers the addresses of former peers, at which a current member may listen now (M15).

use crate::PeerAddress;
use rampart_core::link::PeerDirectory;
use rampart_types::MemberId;
use std::{collections::BTreeMap, sync::Arc};

/// The last addresses of the servers that were peers of this process or are in `peers`.
pub(super) struct FormerAddresses {
    configured: Vec<(MemberId, PeerAddress)>,
    /// The addresses that the directory had for each peer before its removal.
    removed: BTreeMap<MemberId, Vec<PeerAddress>>,
    directory: Arc<PeerDirectory>,
}

pub(super) fn is_peer(directory: &PeerDirectory, id: &MemberId) -> bool {
    directory.find_entry(id).is_some_and(|entry| !entry.identity_keys.is_empty())
}

impl FormerAddresses {
    pub fn new(configured: Vec<(MemberId, PeerAddress)>, directory: Arc<PeerDirectory>) -> Self {
        Self { configured, removed: BTreeMap::new(), directory }
    }

    pub fn set_directory(&mut self, directory: Arc<PeerDirectory>) {
        let entries = self.directory.get_entries().iter().filter(|it| !it.identity_keys.is_empty());
        for entry in entries.filter(|it| !is_peer(&directory, &it.id)) {
            let addresses =
                entry.iter_addresses().filter_map(|it| PeerAddress::parse_destination(it).ok());
            self.removed.insert(entry.id, addresses.collect());
        }
        self.directory = directory;
    }

    /// Returns the addresses of the servers that are no peers now.
    pub fn list_addresses(&self) -> Vec<PeerAddress> {
        let configured = self.configured.iter().map(|(id, address)| (id, address));
        let removed =
            self.removed.iter().flat_map(|(id, list)| list.iter().map(move |it| (id, it)));
        let former = configured.chain(removed).filter(|(id, _)| !is_peer(&self.directory, id));
        former.map(|(_, address)| address.clone()).collect()
    }
}
