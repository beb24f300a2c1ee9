//! `addresses.json`: the peers' addresses that a server has from the log and from other peers (M15).
//!
//! The home and `data/` each have a copy, so that it outlasts a lost disk and a rebuilt home.

use super::Home;
use crate::{Config, files};
use anyhow::Result;
use rampart_core::{ledger::KnownAddresses, link::PeerDirectory};
use rampart_types::{Federation, MemberId};
use std::collections::BTreeMap;
use std::path::PathBuf;

const ADDRESS_FILE_NAME: &str = "addresses.json";

pub(crate) type AddressMap = BTreeMap<MemberId, Vec<String>>;

/// Returns the addresses in `directory`.
pub(crate) fn collect_addresses(directory: &PeerDirectory) -> AddressMap {
    let entries = directory.get_entries().iter();
    let addresses = entries.map(|it| (it.id, Vec::from_iter(it.iter_addresses().cloned())));
    addresses.filter(|(_, addresses)| !addresses.is_empty()).collect()
}

impl Home {
    fn list_address_paths(&self) -> [PathBuf; 2] {
        [&self.get_data_directory(), &self.directory].map(|it| it.join(ADDRESS_FILE_NAME))
    }

    /// Returns the addresses in `config` and in both copies. An unreadable copy counts as empty.
    pub(crate) fn read_known_addresses(
        &self,
        federation: &Federation,
        config: &Config,
    ) -> KnownAddresses {
        let founder_ids = federation.configuration.members.iter().map(|it| it.id);
        let configured =
            founder_ids.zip(&config.peers).map(|(id, address)| (id, address.to_string()));
        let mut stored = AddressMap::new();
        for path in self.list_address_paths().iter().filter(|it| it.exists()) {
            let addresses = files::read_json::<AddressMap>(path, "file of addresses")
                .inspect_err(|error| tracing::warn!("ignoring stored addresses: {error:#}"));
            for (id, addresses) in addresses.unwrap_or_default() {
                stored.entry(id).or_default().extend(addresses);
            }
        }
        let public_address = config.public_address.as_ref().map(ToString::to_string);
        KnownAddresses { public_address, configured: configured.collect(), stored }
    }

    /// Replaces both copies. It fails only if neither can be written, because a home may be read-only.
    pub(crate) fn write_addresses(&self, addresses: &AddressMap) -> Result<()> {
        let text = serde_json::to_string(addresses)? + "\n";
        let [first, second] =
            self.list_address_paths().map(|path| super::write_file(&path, text.clone()));
        first.or(second)
    }
}
