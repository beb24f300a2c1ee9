//! Pruning and the installation of a snapshot both replace `log-base`, on different threads.

use super::seal_history;
use parking_lot::Mutex;
use rampart_core::ledger::{LedgerStore, ServedLog};
use rampart_storage::{Disk, DiskFile, StorageConfig, open_storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::Position;
use std::sync::{Arc, mpsc};
use std::{collections::BTreeMap, io, thread, time::Duration};

/// The time for which pruning waits for an installation that its lock must block.
const INSTALLATION_TIMEOUT: Duration = Duration::from_millis(300);

/// Calls `before_rename` once, between the write of the next `log-base` and its rename.
struct InterruptedDisk {
    disk: MemoryDisk,
    before_rename: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl Disk for InterruptedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_file(name)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.create_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let callback = self.before_rename.lock().take_if(|_| new_name == "log-base");
        callback.into_iter().for_each(|callback| callback());
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        self.disk.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }
}

#[test]
fn an_installation_waits_until_pruning_has_written_its_base() {
    let (mut federation, _) = seal_history(4, 6);
    let running_stores = ServedLog::get_history_stores(&federation.get_log(0)).unwrap();
    let seal = running_stores.log.find_seal(Position(1)).unwrap();
    let manifest = running_stores.snapshots.read_manifest(5).unwrap().unwrap();
    federation.network.stop(0);
    let disk = federation.network.servers[0].disk.clone();
    let disk = Arc::new(InterruptedDisk { disk, before_rename: Mutex::default() });
    let (accounts, config) = (federation.network.accounts.clone(), StorageConfig::small());
    let storage = open_storage(disk.clone(), &federation.federation, accounts, &[1; 32], 0, config);
    let mut store = storage.unwrap().log_store;
    let log = LedgerStore::get_history_stores(&store).unwrap().log;
    let (base, mut usage) = (log.prepare_base(&manifest).unwrap(), log.measure_disk().unwrap());

    let ((start_sender, start_receiver), (end_sender, end_receiver)) =
        (mpsc::channel(), mpsc::channel());
    *disk.before_rename.lock() = Some(Box::new(move || {
        start_sender.send(()).unwrap();
        let _ = end_receiver.recv_timeout(INSTALLATION_TIMEOUT);
    }));
    let installation = thread::spawn(move || {
        start_receiver.recv().unwrap();
        let result = store.install_base(&base);
        let _ = end_sender.send(());
        result
    });
    assert!(log.prune_segment(&seal, &mut usage).unwrap());
    installation.join().unwrap().unwrap();
    let position = manifest.get_log_size();
    let bytes = disk.open_file("log-base").unwrap().read_at(0, 64).unwrap();
    assert!(bytes.windows(8).any(|it| it == position.0.to_le_bytes()), "{bytes:?}");
    assert_eq!(log.get_first_position(), position + 1);
}
