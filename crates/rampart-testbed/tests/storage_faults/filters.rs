//! Filtered reads against a scan, with missing, damaged and stale indexes.

use crate::fixtures::{
    REPLAY_WINDOW, build_federation, create_disk, list_files, open_disk, read_file, remove_files,
};
use crate::log_model::BlockGenerator;
use rampart_core::ledger::LedgerStore;
use rampart_storage::{Disk, LogReader, SearchLimits, Storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::api::{EntryFilter, EntryKind, Order};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{
    AccountKey, BodyPolicy, Day, Entry, EntryContent, ErasureTarget, Event, EventHeader, EventKind,
    Position, Verdict,
};
use std::time::Duration;

const INDEX_PREFIXES: [&str; 2] = ["columns-", "postings-"];
const RARE_ACCOUNT: AccountKey = AccountKey([0xee; 32]);
const NO_LIMITS: SearchLimits = SearchLimits {
    max_entry_count: usize::MAX,
    max_bytes: usize::MAX,
    max_cost: usize::MAX,
    run_cost: 0,
};

/// Stores 1,995 entries in about 20 segments. Each `branch` has other accounts and bodies, of equal sizes.
fn create_log(branch: u64) -> (MemoryDisk, Storage, Vec<Entry>) {
    let (federation, disk) = (build_federation(REPLAY_WINDOW), create_disk());
    let (mut storage, mut generator) =
        (open_disk(&disk).unwrap(), BlockGenerator::new(&federation, 300));
    let (mut frontier, mut entries) = (MerkleFrontier::default(), Vec::new());
    for _ in 0..57 {
        let mut block = generator.generate_block(35);
        for entry in &mut block.entries {
            let EntryContent::Event { event, .. } = &mut entry.content else { continue };
            let number = entry.position.0 + branch;
            let account =
                if number % 700 == 5 { RARE_ACCOUNT } else { AccountKey([(number % 3) as u8; 32]) };
            let kind = if number % 450 == 2 { EventKind::Moderation } else { event.get_kind() };
            let header = EventHeader { account, kind, ..event.get_header() };
            let body = format!("c/{}/{}{}", number % 10, "x".repeat(30), number % 7);
            let body = &body.as_bytes()[..body.len().min(entry.position.0 as usize % 60)];
            *event = Event::new(&federation.id, &header, body, |_| Default::default()).unwrap();
        }
        block.leaf_hashes = Entry::compute_leaf_hashes(&block.entries);
        frontier.extend(&block.leaf_hashes);
        block.state.certificate.checkpoint.log_root = frontier.compute_root();
        storage.log_store.append(&block).unwrap();
        storage.log_store.sync().unwrap();
        entries.extend(block.entries);
    }
    (disk, storage, entries)
}

fn build_indexes(storage: &Storage) {
    let mut indexer = storage.maintenance.create_filter_indexer();
    while indexer.run_step(Duration::ZERO).unwrap() {}
}

fn list_filters() -> Vec<EntryFilter> {
    let (account, kind) = (Some(AccountKey([1; 32])), Some(EntryKind::Registration));
    let verdict = Some(Verdict::AlreadyRegistered);
    let long_prefix = format!("c/3/{}4", "x".repeat(30));
    let mut filters = vec![
        EntryFilter::default(),
        EntryFilter { account, ..Default::default() },
        EntryFilter { account: Some(RARE_ACCOUNT), ..Default::default() },
        EntryFilter { account: Some(AccountKey([9; 32])), ..Default::default() },
        EntryFilter { verdict, ..Default::default() },
        EntryFilter { kind, verdict: Some(Verdict::Accepted), ..Default::default() },
        EntryFilter { account, kind, verdict, day: Some(Day(2)), body_prefix: b"c/".into() },
    ];
    filters
        .extend([0, 3, 6, 7].map(|day| EntryFilter { day: Some(Day(day)), ..Default::default() }));
    let kinds = [EntryKind::DayEnd, EntryKind::Moderation, EntryKind::Control];
    filters.extend(kinds.map(|kind| EntryFilter { kind: Some(kind), ..Default::default() }));
    let prefixes = ["c", "c/3", &long_prefix[..32], &long_prefix, "d"];
    filters.extend(prefixes.map(|it| EntryFilter { body_prefix: it.into(), ..Default::default() }));
    filters
}

/// Follows `next` through `first..=last`, and checks that each page advances within `limits`.
fn read_pages(
    reader: &LogReader,
    filter: &EntryFilter,
    (mut first, mut last): (Position, Position),
    order: Order,
    limits: SearchLimits,
) -> Vec<Entry> {
    let mut entries = Vec::new();
    while first <= last {
        let page = reader.search_entries(filter, first..=last, order, limits).unwrap();
        assert!(page.entries.len() <= limits.max_entry_count);
        entries.extend(page.entries);
        let (range, cursor) = match order {
            Order::Ascending => (first + 1..=last + 1, &mut first),
            Order::Descending => (first - 1..=last - 1, &mut last),
        };
        assert!(range.contains(&page.next), "next is {}; expected {range:?}", page.next);
        *cursor = page.next;
    }
    entries
}

fn check_filters(reader: &LogReader, entries: &[Entry], limits: SearchLimits) {
    for (index, filter) in list_filters().iter().enumerate() {
        for (first, last) in [(1, entries.len()), (333, 1500), (1990, 1991)] {
            let entries = entries[first - 1..last].iter().filter(|entry| filter.matches(entry));
            let mut expected: Vec<_> = entries.cloned().collect();
            let range = (Position(first as u64), Position(last as u64));
            for order in [Order::Ascending, Order::Descending] {
                let actual = read_pages(reader, filter, range, order, limits);
                assert!(actual == expected, "filter {index}, {range:?}, {order:?}, {limits:?}");
                expected.reverse();
            }
        }
    }
}

#[test]
fn pages_have_the_matches_of_a_scan_under_every_limit() {
    let (_, storage, entries) = create_log(0);
    let count_matches = |it: &EntryFilter| entries.iter().filter(|entry| it.matches(entry)).count();
    assert_eq!(list_filters().iter().filter(|it| count_matches(it) == 0).count(), 4);
    for _ in ["without postings", "with them"] {
        check_filters(&storage.log_reader, &entries, NO_LIMITS);
        check_filters(&storage.log_reader, &entries, SearchLimits { max_cost: 0, ..NO_LIMITS });
        check_filters(&storage.log_reader, &entries, SearchLimits { max_bytes: 999, ..NO_LIMITS });
        check_filters(
            &storage.log_reader,
            &entries,
            SearchLimits { max_entry_count: 3, ..NO_LIMITS },
        );
        build_indexes(&storage);
    }
}

/// Returns the number of reads of a search for the three entries of the rare account.
fn count_reads(disk: &MemoryDisk, reader: &LogReader) -> u64 {
    let filter = EntryFilter { account: Some(RARE_ACCOUNT), ..Default::default() };
    let (read_count, positions) = (disk.get_read_count(), Position(1)..=reader.get_log_size());
    let matches = reader.search_entries(&filter, positions, Order::Descending, NO_LIMITS).unwrap();
    assert_eq!(matches.entries.len(), 3);
    disk.get_read_count() - read_count
}

#[test]
fn a_search_reads_no_stripe_that_lacks_its_account_and_stops_at_its_cost() {
    let (disk, storage, _) = create_log(0);
    let (reader, limits) = (&storage.log_reader, SearchLimits { max_cost: 100, ..NO_LIMITS });
    let filter = EntryFilter { body_prefix: b"other".into(), ..Default::default() };
    let page =
        reader.search_entries(&filter, Position(1)..=Position(1995), Order::Ascending, limits);
    assert!((2..300).contains(&page.unwrap().next.0));
    build_indexes(&storage);
    count_reads(&disk, reader);
    // Two for each of about 20 segments; the log has 125 stripes.
    assert!(count_reads(&disk, reader) < 80);
}

#[test]
fn a_search_announces_the_reads_of_scattered_matches_only() {
    let (disk, storage, _) = create_log(0);
    build_indexes(&storage);
    let count_prefetches = |filter: EntryFilter, max_entry_count| {
        let (count, limits) =
            (disk.get_prefetch_count(), SearchLimits { max_entry_count, ..NO_LIMITS });
        let positions = Position(1)..=Position(1995);
        let page = storage.log_reader.search_entries(&filter, positions, Order::Descending, limits);
        assert_eq!(page.unwrap().entries.len(), max_entry_count);
        disk.get_prefetch_count() - count
    };
    // Each match has a slot and a record, and each stripe a column.
    let account = Some(AccountKey([1; 32]));
    let prefetch_count = count_prefetches(EntryFilter { account, ..Default::default() }, 100);
    assert!((200..300).contains(&prefetch_count), "{prefetch_count} prefetches");
    assert_eq!(count_prefetches(EntryFilter::default(), 200), 0);
}

#[test]
fn missing_damaged_and_stale_indexes_change_no_result_and_are_rebuilt() {
    let (other_disk, other_storage, _) = create_log(1);
    build_indexes(&other_storage);
    let (disk, storage, entries) = create_log(0);
    build_indexes(&storage);
    let list_indexes = |disk: &MemoryDisk| -> Vec<_> {
        let names = INDEX_PREFIXES.iter().flat_map(|prefix| list_files(disk, prefix));
        names.map(|(name, _)| (read_file(disk, &name), name)).collect()
    };
    let intact_indexes = list_indexes(&disk);
    drop(storage);
    let replace_files = |files: Vec<(Vec<u8>, String)>| {
        files
            .iter()
            .for_each(|(bytes, name)| disk.create_file(name).unwrap().write_at(0, bytes).unwrap())
    };
    let change_bytes = |change: fn(&mut Vec<u8>)| {
        let mut files = intact_indexes.clone();
        files.iter_mut().for_each(|(bytes, _)| change(bytes));
        replace_files(files);
    };
    let faults: [&dyn Fn(); 5] = [
        &|| INDEX_PREFIXES.iter().for_each(|prefix| remove_files(&disk, prefix)),
        &|| replace_files(list_indexes(&other_disk)),
        &|| change_bytes(|bytes| bytes.fill(0)),
        &|| change_bytes(|bytes| bytes.truncate(bytes.len() / 2)),
        &|| change_bytes(|bytes| bytes.iter_mut().step_by(29).for_each(|byte| *byte ^= 4)),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        inject_fault();
        let storage = open_disk(&disk).unwrap();
        check_filters(&storage.log_reader, &entries, NO_LIMITS);
        build_indexes(&storage);
        assert!(list_indexes(&disk) == intact_indexes, "fault {index}");
    }
}

#[test]
fn searches_continue_on_a_full_disk() {
    let (disk, storage, entries) = create_log(0);
    disk.set_capacity(Some(disk.get_used_bytes()));
    check_filters(&storage.log_reader, &entries, NO_LIMITS);
    let (mut indexer, mut error_count) = (storage.maintenance.create_filter_indexer(), 0);
    while indexer.run_step(Duration::ZERO).inspect_err(|_| error_count += 1).unwrap_or(true) {}
    assert_eq!(error_count, 1, "the indexer pauses after a failure");
}

#[test]
fn an_erased_body_matches_no_prefix_and_leaves_the_columns() {
    for is_ordered in [false, true] {
        let (disk, mut storage, mut entries) = create_log(0);
        build_indexes(&storage);
        let read_columns = || read_file(&disk, &list_files(&disk, "columns-")[0].0);
        let (old_columns, entry) = (read_columns(), &mut entries[42]);
        assert!(entry.get_event().unwrap().get_body().starts_with(b"c/3"));
        if is_ordered {
            let mut policy = BodyPolicy::default();
            policy
                .enacted
                .insert_order(Position(1995), ErasureTarget::from_entry(entry).as_slice());
            storage.log_store.set_body_policy(policy).unwrap();
        } else {
            storage
                .maintenance
                .set_erased_events([(entry.get_id(), entry.position)].into())
                .unwrap();
        }
        entry.remove_body();
        while storage.maintenance.run_step().unwrap() {}
        let erased_columns = read_columns();
        check_filters(&storage.log_reader, &entries, NO_LIMITS);
        assert!(read_columns() != old_columns);
        // Every byte that depends on the body is zero before any read computes it again.
        let changes = old_columns.iter().zip(read_columns()).zip(erased_columns);
        assert!(changes.filter(|((old, new), _)| *old != new).all(|(_, erased)| erased == 0));
    }
}
