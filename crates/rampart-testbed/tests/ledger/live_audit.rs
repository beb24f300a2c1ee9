//! Audits of a log without its first entries, while its server removes snapshots.

use crate::federation::TestFederation;
use crate::serving::corrupt_event;
use crate::snapshots::{JOINER, join_federation};
use rampart_core::ledger::{AccountRules, snapshot::SnapshotStore};
use rampart_storage::audit::{Audit, AuditReport, AuditStart};
use rampart_storage::{DirectoryStore, Disk, open_log_read_only, read_live_directory};
use rampart_testbed::{interleaved_disk::InterleavedDisk, memory_disk::MemoryDisk};
use rampart_types::{Entry, Position};
use std::{ops::RangeInclusive, sync::Arc};

const OLDEST_SNAPSHOT: AuditStart = AuditStart::Snapshot { skipped_count: 0 };

fn run_audit(
    test: &TestFederation,
    disk: impl Disk + 'static,
    start: AuditStart,
) -> anyhow::Result<AuditReport> {
    let (federation, accounts) = (&*test.federation, &test.network.accounts);
    let log = &open_log_read_only(Arc::new(disk), federation, accounts.clone())?;
    let verifier = &*test.network.servers[JOINER].context.verifier;
    let audit = Audit { federation, verifier, accounts, log, report_progress: &|_| {} };
    Ok(audit.run_from(start, Box::new(AccountRules::new(federation.get_parameters())))?)
}

fn remove_oldest_snapshot(disk: &MemoryDisk) {
    let snapshots = SnapshotStore(Arc::new(DirectoryStore(Arc::new(disk.clone()))));
    snapshots.remove_snapshots(snapshots.list_snapshots().unwrap().first().unwrap() + 1).unwrap();
}

fn start_joiner() -> (TestFederation, MemoryDisk) {
    let mut test = join_federation();
    test.seal_segments(24);
    let disk = test.network.servers[JOINER].disk.copy();
    (test, disk)
}

#[test]
fn removal_of_the_oldest_snapshot_at_any_moment_is_no_damage() {
    let (test, original) = start_joiner();
    let idle_disk = InterleavedDisk::new(original.copy(), |_| {});
    let expected = run_audit(&test, idle_disk.clone(), OLDEST_SNAPSHOT).unwrap();
    let (operation_count, mut repetition_count) = (idle_disk.get_operation_count(), 0);
    for removal_index in (0..operation_count).step_by(operation_count as usize / 150) {
        let server_disk = original.copy();
        let disk = InterleavedDisk::new(server_disk.clone(), move |operation_index| {
            if operation_index == removal_index {
                remove_oldest_snapshot(&server_disk)
            }
        });
        let report = read_live_directory(&disk, |attempt_index| {
            repetition_count += attempt_index;
            run_audit(&test, disk.clone(), AuditStart::Snapshot { skipped_count: attempt_index })
        });
        let report = report.unwrap();
        assert_eq!(report.log_root, expected.log_root);
        assert_eq!(report.entry_count + report.older_entry_count, expected.entry_count);
    }
    assert!(repetition_count > 0);
}

#[test]
fn damage_before_the_oldest_snapshot_fails_the_audit() {
    let (test, disk) = start_joiner();
    remove_oldest_snapshot(&disk);
    let report = run_audit(&test, disk.clone(), OLDEST_SNAPSHOT).unwrap();
    assert!(report.older_entry_count > 10);
    let entry = &test.read_log(0)[report.first_position.0 as usize - 5];
    corrupt_event(&disk, entry.get_event().unwrap());
    let message = run_audit(&test, disk, OLDEST_SNAPSHOT).unwrap_err().to_string();
    assert!(message.contains("corrupt"), "{message}");
}

#[test]
fn history_extends_the_audit_to_genesis_and_is_not_trusted() {
    let (test, disk) = start_joiner();
    let run_with_history = |entries: Vec<Entry>| {
        let read_history = |positions: RangeInclusive<Position>| {
            let mut bytes = Vec::new();
            entries[positions.start().0 as usize - 1].encode_into(&mut bytes);
            Ok((bytes.into(), 1))
        };
        run_audit(&test, disk.clone(), AuditStart::Genesis(&read_history))
    };
    let mut entries = test.read_log(0);
    let report = run_with_history(entries.clone()).unwrap();
    assert_eq!((report.first_position, report.entry_count), (Position(1), entries.len() as u64));
    entries.swap(10, 11);
    let message = run_with_history(entries).unwrap_err().to_string();
    assert!(message.contains("does not match the stored log"), "{message}");
}
