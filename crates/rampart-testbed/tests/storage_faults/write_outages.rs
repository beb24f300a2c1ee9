//! A write that fails with a transient read error destroys no other byte of its page.

use crate::fixtures::{create_disk, open_disk, read_file};
use rampart_storage::{Disk, ZeroFillDisk};
use rampart_testbed::memory_disk::MemoryDisk;
use std::{io, sync::Arc, time::Duration};

/// Appends to a file of 100 bytes after `inject_fault`. Returns the result and the file's contents.
fn append_after_fault(inject_fault: impl Fn(&MemoryDisk)) -> (io::Result<()>, Vec<u8>) {
    let disk = create_disk();
    drop(open_disk(&disk).unwrap());
    let file = ZeroFillDisk::new(Arc::new(disk.clone())).create_file("file").unwrap();
    file.write_at(0, &[1; 100]).unwrap();
    inject_fault(&disk);
    let result = file.write_at(100, &[2; 100]);
    disk.wait_before_retry(Duration::MAX);
    (result, read_file(&disk, "file"))
}

#[test]
fn append_during_a_short_outage_succeeds_and_keeps_the_page() {
    let (result, bytes) =
        append_after_fault(|it| it.set_read_outage("file", Duration::from_secs(7)));
    result.unwrap();
    assert_eq!(bytes, [[1; 100], [2; 100]].concat());
}

#[test]
fn append_during_a_long_outage_of_the_device_fails_and_keeps_the_page() {
    let (result, bytes) =
        append_after_fault(|it| it.set_read_outage("", Duration::from_secs(3600)));
    assert_eq!(bytes, [1; 100]);
    assert!(result.is_err());
}

#[test]
fn append_to_a_bad_sector_replaces_the_page() {
    let (result, bytes) = append_after_fault(|disk| disk.make_unreadable("file", 0));
    result.unwrap();
    assert_eq!(bytes, [[0; 100], [2; 100]].concat());
}

#[test]
fn append_to_a_segment_keeps_its_page_after_a_long_outage_of_the_file_or_a_bad_sector() {
    const NAME: &str = "entries-test";
    let faults: [fn(&MemoryDisk); 2] = [
        |disk| disk.set_read_outage(NAME, Duration::from_secs(3600)),
        |disk| disk.make_unreadable(NAME, 4096),
    ];
    for (inject_fault, is_restarted) in faults.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let disk = create_disk();
        drop(open_disk(&disk).unwrap());
        let zero_fill_disk = ZeroFillDisk::new(Arc::new(disk.clone()));
        let mut file = zero_fill_disk.create_file(NAME).unwrap();
        file.write_at(0, &[1; 4100]).and(file.write_at(4100, &[2; 100])).unwrap();
        if is_restarted {
            file = zero_fill_disk.open_file(NAME).unwrap();
            file.read_at(20, 4180).unwrap();
        }
        inject_fault(&disk);
        // It fails while the outage lasts.
        let _ = file.write_at(4200, &[3; 100]);
        disk.wait_before_retry(Duration::MAX);
        assert_eq!(read_file(&disk, NAME)[4096..4200], [&[1; 4][..], &[2; 100]].concat());
    }
}

#[test]
#[should_panic(expected = "known issue read-01")]
fn append_keeps_a_page_that_is_unreadable_from_before_the_start() {
    const NAME: &str = "entries-test";
    let disk = create_disk();
    drop(open_disk(&disk).unwrap());
    disk.create_file(NAME).unwrap().write_at(0, &[1; 100]).unwrap();
    disk.set_read_outage(NAME, Duration::from_secs(3600));
    let file = ZeroFillDisk::new(Arc::new(disk.clone())).open_file(NAME).unwrap();
    let _ = (file.read_at(0, 100), file.write_at(100, &[2; 100]));
    disk.wait_before_retry(Duration::MAX);
    assert_eq!(read_file(&disk, NAME)[..100], [1; 100], "known issue read-01");
}
