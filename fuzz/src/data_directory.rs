//! A sequence of edits to the files of a data directory. Recovery must succeed, and a read may
//! fail but never give a wrong answer.

use crate::fixtures::{create_disk, list_files, open_disk};
use crate::log_model::LogModel;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_core::protocol::{Payload, WalRecord, WalWrite};
use rampart_storage::Disk;
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Round, encode};
use std::sync::LazyLock;

const MAX_EDIT_COUNT: usize = 16;

/// A change to one file. Indexes and offsets wrap around.
#[derive(BorshSerialize, BorshDeserialize)]
enum Edit {
    Remove,
    SetLength(u16),
    Write {
        offset: u16,
        bytes: [u8; 4],
    },
    Zero {
        offset: u16,
        length: u16,
    },
    /// A misdirected write, whose checksums are intact.
    Copy {
        offset: u16,
        source_index: u8,
        source_offset: u16,
        length: u16,
    },
}

static MODEL: LazyLock<LogModel> = LazyLock::new(|| LogModel::new(20));
static ORIGINAL: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let disk = create_disk();
    let mut storage = open_disk(&disk).unwrap();
    MODEL.append_blocks(&mut storage);
    for round in (1..8).map(Round) {
        let records = vec![WalRecord::Batch { round, payload: build_payload(round) }];
        let prune_round = round.0.is_multiple_of(3).then_some(round - 4);
        storage.wal.write(&WalWrite { records, prune_round }).unwrap();
    }
    disk
});

fn build_payload(round: Round) -> Payload {
    Payload(vec![round.0 as u8; 700 * round.0 as usize].into())
}

fn apply_edit(original: &MemoryDisk, disk: &MemoryDisk, file_index: u8, edit: Edit) {
    let files = list_files(original, "");
    let get_file = |index: u8| &files[usize::from(index) % files.len()];
    let (name, file_length) = get_file(file_index);
    let Ok(file) = disk.open_file(name) else { return };
    let write_bytes = |offset, bytes: &[u8]| file.write_at(u64::from(offset) % file_length, bytes);
    match edit {
        Edit::Remove => disk.remove_file(name),
        Edit::SetLength(length) => file.set_length(length.into()),
        Edit::Write { offset, bytes } => write_bytes(offset, &bytes),
        Edit::Zero { offset, length } => write_bytes(offset, &vec![0; length.into()]),
        Edit::Copy { offset, source_index, source_offset, length } => {
            let (name, source_length) = get_file(source_index);
            let (source, start) = (original.open_file(name).unwrap(), u64::from(source_offset));
            write_bytes(offset, &source.read_at(start % source_length, length.into()).unwrap())
        }
    }
    .unwrap();
}

/// Returns a copy of `original` with the edits in `input`.
pub(crate) fn apply_edits(original: &MemoryDisk, mut input: &[u8]) -> MemoryDisk {
    let disk = original.copy();
    let edits = std::iter::from_fn(|| <(u8, Edit)>::deserialize(&mut input).ok());
    edits
        .take(MAX_EDIT_COUNT)
        .for_each(|(file_index, edit)| apply_edit(original, &disk, file_index, edit));
    disk
}

pub fn check_input(input: &[u8]) -> bool {
    let disk = apply_edits(&ORIGINAL, input);
    let storage = open_disk(&disk).unwrap();
    for record in &storage.wal_contents.records {
        assert!(
            matches!(record, WalRecord::Batch { round, payload } if *payload == build_payload(*round)),
            "{record:?} was never written"
        );
    }
    MODEL.check_reads(&storage.log_reader, 7);
    true
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    build_edit_seeds(&ORIGINAL)
}

pub(crate) fn build_edit_seeds(original: &MemoryDisk) -> Vec<Vec<u8>> {
    let build_edits = |file_index: u8| {
        [
            Edit::Remove,
            Edit::SetLength(100),
            Edit::Write { offset: 60, bytes: [1; 4] },
            Edit::Zero { offset: 0, length: 64 },
            Edit::Copy { offset: 4096, source_index: file_index, source_offset: 0, length: 4096 },
        ]
        .map(|edit| encode(&(file_index, edit)))
    };
    (0..list_files(original, "").len() as u8).flat_map(build_edits).collect()
}
