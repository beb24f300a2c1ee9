//! The home of a mirror, which has no keys (M11).

use super::Home;
use crate::{Config, data_owner::OWNER_FILE_NAME, generate_seed};
use anyhow::{Context as _, Result, ensure};
use rampart_storage::{FileDisk, Storage, open_storage};
use rampart_types::{Federation, Transition, api::ConfigurationsReply};
use std::{path::PathBuf, sync::Arc};

/// Salts the write-ahead log, which a mirror never writes.
const MIRROR_MEMBER_ID: u32 = u32::MAX;

impl Home {
    /// Returns whether `config` names upstreams, and the home has no keys of a member.
    pub fn is_mirror(&self, config: &Config) -> bool {
        !config.upstreams.is_empty() && !self.has_member_keys()
    }

    /// Returns the path of `configurations.json`.
    pub fn get_chain_path(&self) -> PathBuf {
        self.directory.join("configurations.json")
    }

    /// Reads `configurations.json` without verifying it. A home without that file has an empty chain.
    pub fn read_chain(&self) -> Result<Vec<Transition>> {
        let path = self.get_chain_path();
        if !path.exists() {
            return Ok(Vec::new());
        }
        Ok(crate::files::read_json::<ConfigurationsReply>(&path, "chain of configurations")?
            .configurations)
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
            self.apply_erasures(&storage.maintenance)?;
            Ok(storage)
        };
        open().with_context(|| format!("cannot open the data directory {}", path.display()))
    }
}
