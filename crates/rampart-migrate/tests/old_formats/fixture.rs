//! The homes in `fixtures/`, on a simulated disk.
//!
//! Release 0.1.0 wrote `format-2.tar.xz` as a server of a development cluster. Release 0.2.0 wrote
//! `format-3.tar.xz` as a sole server, whose last blocks use the payload store.

use rampart_core::ledger::{AccountRules, LedgerStore};
use rampart_migrate::{LogReport, Migration, MigrationError, ServerIdentity};
use rampart_server::Home;
use rampart_storage::audit::{Audit, AuditReport};
use rampart_storage::{AccountFile, Disk, Storage, StorageConfig, open_storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Digest, Entry, Federation, Position, crypto::FederationVerifier};
use std::{fs, process::Command, sync::Arc};
use tempfile::TempDir;

pub const SEGMENT_NAME: &str = "log-00000000000000000000";
pub const PAYLOAD_NAME: &str = "payload-00000000000000000000";

pub struct Fixture {
    pub directory: TempDir,
    pub federation: Arc<Federation>,
    pub config: StorageConfig,
    accounts: AccountFile,
    pub server: ServerIdentity,
    /// Tests change only copies of it.
    pub disk: MemoryDisk,
}

impl Fixture {
    /// Only format 4 has other servers than 0.
    pub fn extract(version: u8, member_id: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let archive: &[u8] = match version {
            2 => include_bytes!("../../fixtures/format-2.tar.xz"),
            3 => include_bytes!("../../fixtures/format-3.tar.xz"),
            _ => include_bytes!("../../fixtures/format-4.tar.xz"),
        };
        fs::write(directory.path().join("archive"), archive).unwrap();
        let status = Command::new("tar").args(["xf", "archive"]).current_dir(&directory).status();
        assert!(status.unwrap().success());
        let home_name = if version == 4 { format!("server-{member_id}") } else { ".".to_owned() };
        let home = Home::new(directory.path().join(&home_name));
        let (federation, secrets) = (home.read_federation().unwrap(), home.read_secrets().unwrap());
        let seed = Digest::compute_sha256(&[b"rampart/storage/v1", secrets.get_identity_seed()]).0;
        let fixture = Self {
            directory,
            accounts: home.open_accounts(&federation).unwrap(),
            federation: federation.into(),
            // The log of format 3 has 70 MB.
            config: if version == 3 { StorageConfig::default() } else { StorageConfig::small() },
            server: ServerIdentity { seed, member_id },
            disk: MemoryDisk::new(),
        };
        Self { disk: fixture.load_disk(&format!("{home_name}/data")), ..fixture }
    }

    pub fn load_disk(&self, path: &str) -> MemoryDisk {
        let disk = MemoryDisk::new();
        for entry in fs::read_dir(self.directory.path().join(path)).unwrap().map(Result::unwrap) {
            let file = disk.create_file(entry.file_name().to_str().unwrap()).unwrap();
            file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
        }
        disk.copy()
    }

    pub fn create_migration(&self, disk: &MemoryDisk) -> Migration<'_> {
        let (disk, federation) = (Arc::new(disk.clone()), &*self.federation);
        Migration { disk, federation, config: self.config, report_progress: &|_| Ok(()) }
    }

    pub fn migrate_disk(&self, disk: &MemoryDisk) -> Result<Option<LogReport>, MigrationError> {
        self.create_migration(disk).complete_migration(self.server)
    }

    /// Migrates and opens `disk`, as a start does.
    pub fn open_disk(&self, disk: &MemoryDisk) -> Storage {
        self.migrate_disk(disk).unwrap();
        let (ServerIdentity { seed, member_id }, accounts) = (self.server, self.accounts.clone());
        open_storage(
            Arc::new(disk.clone()),
            &self.federation,
            accounts,
            &seed,
            member_id,
            self.config,
        )
        .unwrap()
    }

    /// Returns the entries in the log and behind its gaps.
    pub fn read_stored_entries(&self, storage: &Storage) -> Vec<Entry> {
        let runs =
            storage.log_store.read_intact_entries(Position(1)..=Position(1 << 50), usize::MAX);
        let entries = runs.unwrap().into_iter().flat_map(|run| {
            Entry::decode_all(&self.federation.id, run.first_position, run.bytes.into()).unwrap()
        });
        entries.collect()
    }

    pub fn audit_log(&self, storage: &Storage) -> AuditReport {
        let (federation, accounts, log) = (&self.federation, &self.accounts, &storage.log_reader);
        let verifier = &FederationVerifier::new(federation.clone()).unwrap();
        let audit = Audit { federation, verifier, accounts, log, report_progress: &|_| {} };
        audit.run(Box::new(AccountRules::new(federation.get_parameters()))).unwrap()
    }
}

pub fn list_names(disk: &MemoryDisk, prefixes: &[&str]) -> Vec<String> {
    let names = disk.list_files().unwrap().into_keys();
    names.filter(|name| prefixes.iter().any(|prefix| name.starts_with(prefix))).collect()
}

pub fn overwrite_bytes(disk: &MemoryDisk, name: &str, offset: usize, bytes: &[u8]) {
    disk.open_file(name).unwrap().write_at(offset as u64, bytes).unwrap();
}
