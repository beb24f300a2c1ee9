//! A server's home directory.
//!
//! | Path | Content |
//! |---|---|
//! | `config.toml` | [`Config`] |
//! | `genesis.json` | the federation's keys and parameters |
//! | `accounts.bin` | the imported accounts, if the genesis file names any |
//! | `configurations.json` | the chain that a mirror's operator trusts, if any |
//! | `epoch.json` | [`EpochState`], after a resume |
//! | `erased.json` | the bodies that the operator has erased |
//! | `erased-by-order` | the events that enacted orders have erased |
//! | `stamp.json` | the generation that `data/` has reached |
//! | `configurations.json` | the chain, after a change |
//! | `addresses.json` | the peers' addresses that `config.toml` lacks |
//! | `keys/` | secret keys, readable by the owner only |
//! | `data/` | the write-ahead log and the ledger |

mod addresses;
mod archived;
mod erased;
mod keyring;
mod migration;
mod ordered;
mod signed_plan;

pub(crate) use addresses::collect_addresses;
pub(crate) use erased::ErasureWatcher;
pub(crate) use ordered::OrderRecorder;
mod mirror;

pub use keyring::{HomeKeyring, MemberKeys};
pub use signed_plan::PlanCleaner;

use crate::{Config, EpochState, RollbackDetector, data_owner, epoch_state, files};
use anyhow::{Context as _, Result, ensure};
use rampart_core::protocol::WalRecord;
use rampart_migrate::ServerIdentity;
use rampart_storage::atomic_file::{create_directory, replace_file};
use rampart_storage::{
    ACCOUNT_FILE_NAME, AccountFile, FileDisk, Storage, initialize_data_directory, open_storage,
};
use rampart_types::{Digest, Federation, FederationId, Genesis, Round, crypto::ServerSecrets};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The paths of one server's files.
#[derive(Clone, Debug)]
pub struct Home {
    directory: PathBuf,
}

impl Home {
    /// Returns the home at `directory` without accessing it.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into() }
    }

    /// Creates the home of a server that has never signed anything, with `config.toml`, an empty
    /// `keys/` and a new `data/`. Fails if `directory` holds any of them.
    pub fn create(directory: impl Into<PathBuf>, config: &Config) -> Result<Self> {
        let home = Self::new(directory);
        for path in [home.get_config_path(), home.get_keys_directory(), home.get_data_directory()] {
            ensure!(!path.exists(), "cannot create a home: {} exists already", path.display());
        }
        let context = || format!("cannot create a home in {}", home.directory.display());
        FileDisk::open(&home.get_data_directory())
            .and_then(|disk| initialize_data_directory(&disk))
            .with_context(context)?;
        RollbackDetector::read(&home).start_series()?;
        create_directory(&home.get_keys_directory(), 0o700).with_context(context)?;
        home.write_config(config)?;
        Ok(home)
    }

    /// Returns the home directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of `config.toml`.
    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join("config.toml")
    }

    /// Returns the path of `genesis.json`.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join("genesis.json")
    }

    /// Returns the path of `epoch.json`.
    pub fn get_epoch_path(&self) -> PathBuf {
        self.directory.join("epoch.json")
    }

    /// Returns the path of `signed-plan.bin`.
    pub fn get_signed_plan_path(&self) -> PathBuf {
        self.directory.join("signed-plan.bin")
    }

    /// Returns the path of `accounts.bin`.
    pub fn get_accounts_path(&self) -> PathBuf {
        self.directory.join(ACCOUNT_FILE_NAME)
    }

    /// Returns the path of `keys/`.
    pub fn get_keys_directory(&self) -> PathBuf {
        self.directory.join("keys")
    }

    /// Returns the path of `keys/server.json`.
    pub fn get_secrets_path(&self) -> PathBuf {
        self.get_keys_directory().join("server.json")
    }

    /// Returns the path of `data/`.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns whether `data/` holds a file. An unmounted or new volume does not.
    pub fn has_data_files(&self) -> bool {
        std::fs::read_dir(self.get_data_directory())
            .is_ok_and(|entries| entries.flatten().any(|entry| entry.path().is_file()))
    }

    /// Reads and validates `config.toml`.
    pub fn read_config(&self) -> Result<Config> {
        parse_file(&self.get_config_path(), |text| Ok(Config::from_toml(text)?))
    }

    /// Replaces `config.toml`.
    pub fn write_config(&self, config: &Config) -> Result<()> {
        write_file(&self.get_config_path(), config.to_toml())
    }

    /// Reads and validates `genesis.json`, and `epoch.json` if it exists.
    pub fn read_federation(&self) -> Result<Federation> {
        let federation =
            parse_file(&self.get_genesis_path(), |text| Ok(Federation::from_json(text)?))?;
        Ok(self.read_epoch_state(federation.id)?.apply_to(federation))
    }

    /// Reads and validates `epoch.json`, or returns the default if it does not exist.
    pub fn read_epoch_state(&self, federation_id: FederationId) -> Result<EpochState> {
        let path = self.get_epoch_path();
        if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
            return Ok(EpochState::default());
        }
        parse_file(&path, |text| epoch_state::parse_json(text, federation_id))
    }

    /// Replaces `epoch.json`.
    pub fn write_epoch_state(&self, federation_id: FederationId, state: EpochState) -> Result<()> {
        write_file(&self.get_epoch_path(), epoch_state::format_json(state, federation_id)?)
    }

    /// Locks `data/`, and does what must precede every write to it.
    fn lock_data(&self, federation: &Federation, keys: &MemberKeys) -> Result<Arc<FileDisk>> {
        let disk = FileDisk::open(&self.get_data_directory())?;

        data_owner::check_owner(&disk, federation, keys.member_id)?;
        RollbackDetector::write_first_stamp(self)?;
        Ok(Arc::new(disk))
    }

    /// Locks, migrates and recovers `data/`.
    pub fn open_storage(
        &self,
        federation: &Federation,
        keys: impl Into<MemberKeys>,
        config: &Config,
    ) -> Result<Storage> {
        let keys = keys.into();
        let (path, accounts) = (self.get_data_directory(), self.open_accounts(federation)?);
        let context = || format!("cannot open the data directory {}", path.display());
        let disk = self.lock_data(federation, &keys).with_context(context)?;

        let (is_used, server) = (path.join("format").exists(), derive_identity(federation, &keys));
        let log_progress = migration::create_progress_logger();
        self.complete_migration(disk.clone(), federation, server, &log_progress)
            .with_context(context)?;
        // The write-ahead log stays in the epoch of signing while the server follows another one.
        let epoch = self.read_epoch_state(federation.id)?.epoch;
        let mut federation = federation.clone();
        federation.epoch = epoch;
        let storage = open_storage(
            disk,
            &federation,
            accounts,
            &server.seed,
            server.member_id,
            config.build_storage_config(),
        )
        .with_context(context)?;
        self.apply_erasures(&storage.maintenance).with_context(context)?;
        // The write-ahead log of another member looks like a lost one.
        if !is_used || !storage.wal_contents.get_signing_state().1 {
            data_owner::write_owner(&path, &federation, keys.member_id);
        }
        Ok(storage)
    }

    /// Like [`Self::open_storage`], for a server that runs in the epoch of `federation`.
    pub fn open_server_storage(
        &self,
        federation: &Federation,
        keys: impl Into<MemberKeys>,
        config: &Config,
    ) -> Result<Storage> {
        let mut storage = self.open_storage(federation, keys, config)?;
        if self.read_epoch_state(federation.id)?.followed_epoch.is_some() {
            // The signatures in the records are invalid in the followed epoch.
            storage.wal_contents = Default::default();
        }
        ensure!(
            storage.get_epoch() <= federation.epoch,
            "data/ is of epoch {}, but {} is missing or older; repeat the last `rampart resume` step",
            storage.get_epoch(),
            self.get_epoch_path().display()
        );
        ensure!(
            !self.has_entered_unchecked_epoch(&storage)?,
            "release 0.2.0 has run a resume on this server, but the log lacks the first block of \
             epoch {0}; repeat the last `rampart resume` step, `finish`, or to start over, run \
             `rampart resume follow --epoch {1}`; if the other servers run in epoch {0} and the \
             files of that resume are lost, follow epoch {0}",
            storage.get_epoch(),
            storage.get_log_epoch()
        );
        Ok(storage)
    }

    /// Returns whether `storage` is as the `sign` of release 0.2.0 leaves it: in the signed epoch,
    /// although no `finish` has checked the plan. Its `finish` on a lagging server looks the same.
    pub fn has_entered_unchecked_epoch(&self, storage: &Storage) -> Result<bool> {
        let (wal, epoch_path) = (&storage.wal_contents, self.get_epoch_path());
        // A server that has run in the epoch has its vertices, or the mark of their loss.
        Ok(wal.get_epoch() > Some(storage.get_log_epoch())
            && wal.get_signing_state() == (Round(0), false)
            && !wal.records.iter().any(|record| matches!(record, WalRecord::Vertex { .. }))
            && (!epoch_path.exists() || parse_file(&epoch_path, epoch_state::parse_version)? == 1))
    }

    /// Replaces `genesis.json`.
    pub fn write_genesis(&self, genesis: &Genesis) -> Result<()> {
        write_file(&self.get_genesis_path(), serde_json::to_string_pretty(genesis)? + "\n")
    }

    /// Reads `keys/server.json`.
    pub fn read_secrets(&self) -> Result<ServerSecrets> {
        files::read_json(&self.get_secrets_path(), "server key file")
    }

    /// Creates `keys/server.json`. Fails if it exists.
    pub fn write_secrets(&self, secrets: &ServerSecrets) -> Result<()> {
        files::create_secret_file(&self.get_secrets_path(), &serde_json::to_vec_pretty(secrets)?)
    }

    /// Opens `accounts.bin`, or returns no accounts if `federation` imports none.
    pub fn open_accounts(&self, federation: &Federation) -> Result<AccountFile> {
        let path = self.get_accounts_path();
        match &federation.genesis.accounts {
            Some(expected) => AccountFile::open(&path, expected)
                .with_context(|| format!("cannot open the account file {}", path.display())),
            None => Ok(AccountFile::default()),
        }
    }
}

fn derive_identity(federation: &Federation, keys: &MemberKeys) -> ServerIdentity {
    let seed = Digest::compute_sha256(&[b"rampart/storage/v1", keys.secrets.get_identity_seed()]).0;
    // The top bit keeps a later member's number apart from the founders' indexes.
    let number = u32::from_le_bytes(keys.member_id.0.as_chunks().0[0]) | 1 << 31;
    ServerIdentity {
        seed,
        member_id: data_owner::find_founder(federation, keys.member_id)
            .map_or(number, |it| it.0.into()),
    }
}

fn parse_file<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    parse(&files::read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}

fn write_file(path: &Path, text: String) -> Result<()> {
    replace_file(path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}
