//! A sequence of edits to a data directory of format 4. The migration must succeed, and store no
//! entry that the original lacks.

use crate::data_directory::{apply_edits, build_edit_seeds};
use crate::old_fixture::Fixture;
use rampart_types::Entry;
use std::sync::LazyLock;

/// This server has payload and patch files.
static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let fixture = Fixture::extract(4, 1);
    // A static is never dropped.
    std::fs::remove_dir_all(&fixture.directory).unwrap();
    fixture
});
static ENTRIES: LazyLock<Vec<Entry>> =
    LazyLock::new(|| FIXTURE.read_stored_entries(&FIXTURE.open_disk(&FIXTURE.disk.copy())));

pub fn check_input(input: &[u8]) -> bool {
    let storage = FIXTURE.open_disk(&apply_edits(&FIXTURE.disk, input));
    for entry in FIXTURE.read_stored_entries(&storage) {
        assert_eq!(ENTRIES.get(entry.position.0 as usize - 1), Some(&entry));
    }
    true
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    build_edit_seeds(&FIXTURE.disk)
}
