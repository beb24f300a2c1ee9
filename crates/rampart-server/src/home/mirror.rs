//! The home of a mirror, which has no keys (M11).

use super::Home;
use crate::{Config, data_owner::OWNER_FILE_NAME, generate_seed};
use anyhow::{Context as _, Result, ensure};
use rampart_storage::{FileDisk, Storage, open_storage};
use rampart_types::{Federation, api::ConfigurationsReply};
use std::{path::PathBuf, sync::Arc};

/// Salts the write-ahead log, which a mirror never writes.
const MIRROR_MEMBER_ID: u32 = u32::MAX;

impl Home {
    /// Returns whether `config` names upstreams, and the home has no keys of a member.
    pub fn is_mirror(&self, config: &Config) -> bool {
        !config.upstreams.is_empty() && !self.get_secrets_path().exists()
    }

    /// Returns the path of `configurations.json`.
    pub fn get_chain_path(&self) -> PathBuf {
        self.directory.join("configurations.json")
    }

    /// Replaces `configurations.json`.
    pub fn write_chain(&self, chain: &ConfigurationsReply) -> Result<()> {
        super::write_file(&self.get_chain_path(), serde_json::to_string(chain)? + "\n")
    }

    /// Locks and recovers a mirror's `data/`.
    pub fn open_mirror_storage(&self, federation: &Federation, config: &Config) -> Result<Storage> {
        let (path, accounts) = (self.get_data_directory(), self.open_accounts(federation)?);
        let open = || {
            let disk = Arc::new(FileDisk::open(&path)?);
            ensure!(
                !path.join(OWNER_FILE_NAME).exists(),
                "it belongs to a member, whose write-ahead log a mirror would overwrite; if it is \
                 a copy, delete its file `{OWNER_FILE_NAME}`"
            );
            let (seed, config) = (generate_seed()?, config.build_storage_config());
            let storage =
                open_storage(disk, federation, accounts, &seed, MIRROR_MEMBER_ID, config)?;
            storage.maintenance.set_erased_events(self.read_erased_events()?)?;
            Ok(storage)
        };
        open().with_context(|| format!("cannot open the data directory {}", path.display()))
    }
}
