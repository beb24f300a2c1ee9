//! Measures storage on the temporary directory's disk. `docs/storage.md` has the command.

use crate::{
    fixtures::{SECRET, build_federation, create_disk, open_disk},
    log_model::BlockGenerator,
};
use rampart_core::ledger::LedgerStore;
use rampart_storage::{
    AccountFile, Disk, FileDisk, LogReader, Storage, StorageConfig, initialize_data_directory,
    open_storage, write_account_file,
};
use rampart_types::{AccountKey, Digest, Event, EventHeader, Federation, Parameters, Position};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

const BLOCK_COUNT: u64 = 6_030;
const BLOCK_ENTRY_COUNT: u64 = 5_000;
const DAY_ENTRY_COUNT: u64 = 600_000;

#[test]
#[ignore = "writes 7 GB and prints timings"]
fn measure_log_of_30_million_entries() {
    let federation = build_federation(Parameters::default().replay_window);
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    initialize_data_directory(&*disk).unwrap();
    let open = || {
        let config = StorageConfig::default();
        open_storage(disk.clone(), &federation, AccountFile::default(), &SECRET, 0, config).unwrap()
    };
    let mut generator = BlockGenerator::new(&federation, DAY_ENTRY_COUNT);
    let mut storage = open();
    measure_appends(&mut storage, &mut generator);
    measure_reads(&storage.log_reader, &generator, &federation);
    drop(storage);
    let files = disk.list_files().unwrap();
    for prefix in ["entries-", "ids-", "offsets-", "nodes-", "accounts"] {
        let lengths = files.iter().filter(|(name, _)| name.starts_with(prefix));
        let length: u64 = lengths.map(|(_, length)| length).sum();
        println!(
            "{prefix}: {:.1} B/entry",
            length as f64 / (BLOCK_COUNT * BLOCK_ENTRY_COUNT) as f64
        );
    }
    for (name, length) in files {
        disk.open_file(&name).unwrap().evict_cache(0..length).unwrap();
    }
    let start = Instant::now();
    assert_eq!(open().log_reader.get_log_size().0, BLOCK_COUNT * BLOCK_ENTRY_COUNT);
    println!("open with an empty page cache: {:?}", start.elapsed());
}

#[test]
#[ignore = "writes 1.5 GB and prints timings"]
fn measure_files_of_imported_accounts() {
    let build_key = |index: u32| AccountKey(Digest::compute_sha256(&[&index.to_le_bytes()]).0);
    for account_count in [12_000_000, 40_000_000] {
        let accounts = (0..account_count).map(|index| (build_key(index), index)).collect();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("accounts.bin");
        let description = write_account_file(&path, accounts).unwrap();
        let open_file = || AccountFile::open(&path, &description).unwrap();
        measure_each(&format!("open {account_count} accounts"), &[(); 3], |()| drop(open_file()));
        let (file, keys) = (open_file(), Vec::from_iter((0..1_000_000).map(build_key)));
        measure_each("get_age", &keys, |key| assert!(file.get_age(key).is_some()));
        measure_each("get_ages of 128", keys.as_chunks::<128>().0, |keys| {
            assert!(file.get_ages(keys).iter().all(Option::is_some));
        });
    }
}

#[test]
#[ignore = "prints timings"]
fn measure_open_of_new_memory_disk() {
    measure_each("open_storage", &[(); 10_000], |()| drop(open_disk(&create_disk()).unwrap()));
}

fn measure_appends(storage: &mut Storage, generator: &mut BlockGenerator) {
    let is_finished = AtomicBool::new(false);
    let (mut append_times, mut sync_times) = (Vec::new(), Vec::new());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut step_times = Vec::new();
            while !is_finished.load(Ordering::Relaxed) {
                let start = Instant::now();
                if storage.maintenance.run_step().unwrap() {
                    step_times.push(start.elapsed());
                } else {
                    storage.maintenance.wait_for_work(Duration::from_millis(100));
                }
            }
            print_times("maintenance step", step_times);
        });
        for block_index in 1..=BLOCK_COUNT {
            let block = generator.generate_block(BLOCK_ENTRY_COUNT);
            append_times.push(measure_time(|| storage.log_store.append(&block).unwrap()));
            sync_times.push(measure_time(|| storage.log_store.sync().unwrap()));
            if block_index.is_multiple_of(1000) {
                let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
                let resident = status.lines().find(|line| line.starts_with("VmRSS"));
                println!("{block_index} blocks: {}", resident.unwrap_or_default());
            }
        }
        is_finished.store(true, Ordering::Relaxed);
    });
    print_times("append a block", append_times);
    print_times("sync", sync_times);
}

fn measure_reads(reader: &LogReader, generator: &BlockGenerator, federation: &Federation) {
    let log_size = reader.get_log_size();
    let build_new_event = |index| {
        let header = generator.build_event(Position(index)).get_header();
        let header = EventHeader { expiry_position: log_size + 1000, ..header };
        Event::new(&federation.id, &header, b"new", |_| Default::default()).unwrap()
    };
    let new_events: Vec<_> = (0..200_000).map(build_new_event).collect();
    measure_each("find_event, miss", &new_events, |event| {
        assert_eq!(reader.find_event(event).unwrap(), None);
    });
    measure_each("find_entry, miss", &new_events, |event| {
        assert_eq!(reader.find_entry(&event.get_id()).unwrap(), None);
    });
    for (age, stride) in [("recent", 6), ("old", 6_002)] {
        let positions: Vec<_> = (0..5_000).map(|index| log_size - (1 + index * stride)).collect();
        let events: Vec<_> =
            positions.iter().map(|position| generator.build_event(*position)).collect();
        measure_each(&format!("find_event, {age} hit"), &events, |event| {
            assert!(reader.find_event(event).unwrap().is_some());
        });
        measure_each(&format!("prove_inclusion, {age}"), &positions, |position| {
            reader.prove_inclusion(*position, log_size).unwrap();
        });
    }
}

fn measure_each<T>(name: &str, inputs: &[T], run: impl Fn(&T)) {
    print_times(name, inputs.iter().map(|input| measure_time(|| run(input))).collect());
}

fn measure_time(run: impl FnOnce()) -> Duration {
    let start = Instant::now();
    run();
    start.elapsed()
}

fn print_times(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    let total: Duration = times.iter().sum();
    println!("{name}: p50 {p50:?}, p99 {p99:?}, max {max:?}; {} calls in {total:?}", times.len());
}
