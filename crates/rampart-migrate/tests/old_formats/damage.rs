//! Damage to an old log becomes a gap that has only the entries of the damaged frames.

use crate::fixture::{Fixture, PAYLOAD_NAME, SEGMENT_NAME, list_names, overwrite_bytes};
use rampart_core::ledger::{CertifiedBlock, LedgerStore};
use rampart_storage::checksum::{compute_checksum, read_file};
use rampart_storage::{Disk, LogReader};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Entry, Position, encode};
use rayon::prelude::*;
use std::ops::Range;

const HEADER_BYTES: usize = 57;

pub struct Frame {
    pub offsets: Range<usize>,
    /// Empty for a state.
    pub positions: Range<u64>,
}

/// Returns the frames of an intact first segment.
pub fn list_frames(disk: &MemoryDisk) -> Vec<Frame> {
    let (bytes, mut end_offset) = (read_file(disk, SEGMENT_NAME).unwrap(), 0);
    let read_frame = || {
        let (last_position, entry_count, payload_length): (u64, u32, u32) =
            borsh::from_slice(bytes[end_offset..].get(17..33)?).unwrap();
        let offsets = end_offset..end_offset + HEADER_BYTES + payload_length as usize;
        end_offset = offsets.end;
        Some(Frame {
            offsets,
            positions: last_position + 1 - u64::from(entry_count)..last_position + 1,
        })
    };
    std::iter::from_fn(read_frame).collect()
}

/// Returns a frame of format 2 that is valid at `offset`, as an event body can hold it.
fn forge_frame(offset: usize, last_position: u64, entry_count: u32, payload: &[u8]) -> Vec<u8> {
    let payload_fields = (payload.len() as u32, compute_checksum(payload, 0), [0u8; 16]);
    let header = encode(&(2u8, offset as u64, 0u64, last_position, entry_count, payload_fields));
    [&header, &compute_checksum(&header, offset as u64).to_le_bytes()[..], payload].concat()
}

/// The sole server of format 3 accepts a gap only without its snapshot.
fn extract_without_snapshot(version: u8, server: u32) -> Fixture {
    let fixture = Fixture::extract(version, server);
    list_names(&fixture.disk, &["snapshot"])
        .iter()
        .for_each(|it| fixture.disk.remove_file(it).unwrap());
    fixture
}

fn open_peer(fixture: &Fixture) -> LogReader {
    fixture.open_disk(&fixture.disk.copy()).log_reader
}

/// Migrates `disk`, and returns the positions that it lacks. Checks that all others have the entries
/// of `peer`, and that the log is whole once `peer` has supplied the incomplete blocks.
fn list_lost_positions(fixture: &Fixture, disk: &MemoryDisk, peer: &LogReader) -> Vec<u64> {
    let read_entries =
        |log: &LogReader, first, last| log.read_entries(first..=last, usize::MAX).unwrap();
    let expected = read_entries(peer, Position(1), peer.get_log_size());
    let mut storage = fixture.open_disk(disk);
    let entries = fixture.read_stored_entries(&storage);
    assert!(entries.iter().all(|entry| expected.get(entry.position.0 as usize - 1) == Some(entry)));
    let (store, log) = (&mut storage.log_store, &storage.log_reader);
    while let Some(state) = peer.find_state(log.get_log_size() + 1).unwrap() {
        let block = store.read_detached_block().unwrap().unwrap_or_else(|| {
            let entries =
                read_entries(peer, log.get_log_size() + 1, state.certificate.checkpoint.log_size);
            CertifiedBlock { leaf_hashes: Entry::compute_leaf_hashes(&entries), entries, state }
        });
        store.append(&block).and(store.sync()).unwrap();
    }
    assert!(read_entries(log, Position(1), log.get_log_size()) == expected);
    let is_lost =
        |position: &u64| entries.binary_search_by_key(position, |it| it.position.0).is_err();
    (1..=expected.len() as u64).filter(is_lost).collect()
}

fn list_positions<'a>(frames: impl IntoIterator<Item = &'a Frame>) -> Vec<u64> {
    frames.into_iter().flat_map(|frame| frame.positions.clone()).collect()
}

#[test]
fn overwritten_or_unreadable_range_loses_only_its_own_frames() {
    for (version, server, step) in [(2, 0, 64), (3, 0, 17_000_448), (4, 0, 256), (4, 2, 512)] {
        let fixture = extract_without_snapshot(version, server);
        let (frames, peer) = (list_frames(&fixture.disk), open_peer(&fixture));
        let bytes = read_file(&fixture.disk, SEGMENT_NAME).unwrap();
        (0..bytes.len() - 512).into_par_iter().step_by(step).for_each(|start| {
            // An unreadable page reads as zeros, which does not damage a body of zeros.
            let is_unreadable = start % 4096 == 0 && bytes[start..][..512] != [0; 512];
            let disk = fixture.disk.copy();
            match is_unreadable {
                true => disk.make_unreadable(SEGMENT_NAME, start as u64),
                false => overwrite_bytes(&disk, SEGMENT_NAME, start, &[0xee; 512]),
            }
            let end = start + if is_unreadable { 4096 } else { 512 };
            let damaged_frames =
                frames.iter().filter(|it| it.offsets.start < end && start < it.offsets.end);
            let actual = list_lost_positions(&fixture, &disk, &peer);
            assert_eq!(actual, list_positions(damaged_frames), "format {version}, offset {start}");
        });
    }
}

#[test]
fn flipped_bit_in_every_header_loses_nothing() {
    for fixture in [Fixture::extract(2, 0), Fixture::extract(4, 1)] {
        let disk = fixture.disk.copy();
        for (index, frame) in list_frames(&disk).iter().enumerate() {
            disk.flip_bit(
                SEGMENT_NAME,
                (8 * frame.offsets.start + index * 37 % (8 * HEADER_BYTES)) as u64,
            );
        }
        assert_eq!(fixture.open_disk(&disk).log_reader.get_head(), open_peer(&fixture).get_head());
    }
}

#[test]
fn torn_tail_keeps_every_whole_block_and_is_a_loss_only_if_it_was_durable() {
    let fixture = Fixture::extract(4, 0);
    let frames = list_frames(&fixture.disk);
    for (index, frame) in frames.iter().enumerate() {
        let (disk, length) = (fixture.disk.copy(), frame.offsets.start + index % 3 * 35);
        disk.open_file(SEGMENT_NAME).unwrap().set_length(length as u64).unwrap();
        assert!(fixture.create_migration(&disk).check_log().unwrap().loss_cause.is_some());
        disk.remove_file("synced-end").unwrap();
        assert_eq!(fixture.migrate_disk(&disk).unwrap().unwrap().loss_cause, None);
        let last_state = frames[..index].iter().rfind(|frame| frame.positions.is_empty());
        let entry_count = fixture.audit_log(&fixture.open_disk(&disk)).entry_count;
        assert_eq!(entry_count, last_state.map_or(0, |frame| frame.positions.end - 1));
    }
}

#[test]
fn detached_blocks_stay_behind_their_gap_and_the_damaged_file_is_archived() {
    let fixture = Fixture::extract(4, 2);
    let (disk, frames) = (fixture.load_disk("detached-data"), list_frames(&fixture.disk));
    let name = list_names(&disk, &["detached-"]).remove(0);
    assert!(fixture.migrate_disk(&disk).unwrap().unwrap().loss_cause.is_some());
    assert_eq!(
        list_names(&disk, &["archived-", "detached-", "log-"]),
        [format!("archived-{name}")]
    );
    let expected = list_positions(frames.iter().filter(|frame| frame.positions.contains(&40)));
    assert_eq!(list_lost_positions(&fixture, &disk, &open_peer(&fixture)), expected);
}

#[test]
fn detached_file_fills_a_gap_of_the_segment() {
    let fixture = Fixture::extract(4, 2);
    let disk = fixture.load_disk("detached-data");
    overwrite_bytes(&disk, SEGMENT_NAME, 0, &read_file(&fixture.disk, SEGMENT_NAME).unwrap());
    overwrite_bytes(&disk, SEGMENT_NAME, 150_000, &[0xee; 512]);
    assert_eq!(fixture.migrate_disk(&disk).unwrap().unwrap().loss_cause, None);
    assert_eq!(fixture.open_disk(&disk).log_reader.get_head(), open_peer(&fixture).get_head());
}

#[test]
fn missing_segment_loses_only_its_own_frames() {
    let fixture = Fixture::extract(4, 2);
    let (frames, bytes) =
        (list_frames(&fixture.disk), read_file(&fixture.disk, SEGMENT_NAME).unwrap());
    let (segments, peer): (Vec<_>, _) = (frames.chunks(20).collect(), open_peer(&fixture));
    for missing_index in 0..=segments.len() {
        let disk = fixture.disk.copy();
        disk.remove_file(SEGMENT_NAME).unwrap();
        for (_, frames) in segments.iter().enumerate().filter(|it| it.0 != missing_index) {
            let offsets = frames[0].offsets.start..frames[frames.len() - 1].offsets.end;
            let file = disk.create_file(&format!("log-{:020}", offsets.start)).unwrap();
            file.write_at(0, &bytes[offsets]).unwrap();
        }
        let expected = list_positions(segments.get(missing_index).copied().unwrap_or_default());
        assert_eq!(list_lost_positions(&fixture, &disk, &peer), expected);
    }
}

#[test]
fn lost_payload_file_leaves_gaps_and_makes_the_server_recover() {
    let fixture = Fixture::extract(4, 0);
    let (frames, peer) = (list_frames(&fixture.disk), open_peer(&fixture));
    // A frame with references is shorter than its events.
    let is_shared =
        |it: &&Frame| it.offsets.len() < HEADER_BYTES + 100 * it.positions.clone().count();
    let expected = list_positions(frames.iter().filter(is_shared));
    assert!(!expected.is_empty());
    for is_missing in [false, true] {
        let disk = fixture.disk.copy();
        match is_missing {
            true => disk.remove_file(PAYLOAD_NAME).unwrap(),
            false => overwrite_bytes(&disk, PAYLOAD_NAME, 0, &[0; 1 << 18]),
        }
        assert_eq!(list_lost_positions(&fixture, &disk, &peer), expected);
        let wal = fixture.open_disk(&disk).wal_contents;
        assert!(wal.get_signing_state().1 && wal.records.len() > 100);
    }
}

#[test]
fn frames_that_an_event_body_imitates_behind_a_damaged_header_have_no_effect() {
    for fixture in [extract_without_snapshot(3, 0), Fixture::extract(4, 2)] {
        let (frames, peer) = (list_frames(&fixture.disk), open_peer(&fixture));
        let frame =
            frames.iter().find(|it| it.offsets.len() > 2000 && it.positions.start > 4).unwrap();
        let mut entry_payload = Vec::new();
        peer.read_entry(Position(1)).unwrap().unwrap().encode_into(&mut entry_payload);
        entry_payload.extend([0; 2]);
        let copied_state = peer.iter_states().next().unwrap().unwrap();
        let copied_size = copied_state.certificate.checkpoint.log_size.0;
        let mut forged_state = (*peer.get_head().unwrap()).clone();
        forged_state.certificate.checkpoint.commit_index.0 += 1;
        let forged_frames = [
            (copied_size, 0, encode(&copied_state)),
            (frame.positions.start, 1, entry_payload.clone()),
            (1 << 40, 1, entry_payload),
            (peer.get_log_size().0, 0, encode(&forged_state)),
            // Its length covers real frames.
            (frame.positions.end, 1, vec![0; 100_000]),
        ];
        let (disk, mut bytes) = (fixture.disk.copy(), vec![0; 200]);
        for (position, entry_count, payload) in forged_frames {
            assert!(bytes.len() + HEADER_BYTES < frame.offsets.len());
            bytes.extend(forge_frame(
                frame.offsets.start + bytes.len(),
                position,
                entry_count,
                &payload,
            ));
        }
        overwrite_bytes(&disk, SEGMENT_NAME, frame.offsets.start, &bytes[..frame.offsets.len()]);
        let last_state = fixture.open_disk(&disk).log_store.find_last_detached_state().unwrap();
        assert_eq!(last_state.as_ref(), peer.get_head().as_deref());
        assert_eq!(list_lost_positions(&fixture, &disk, &peer), list_positions([frame]));
    }
}

#[test]
fn sole_server_that_has_served_entries_behind_damage_migrates_only_after_a_repair() {
    let fixture = Fixture::extract(3, 0);
    let disk = fixture.disk.copy();
    disk.flip_bit(SEGMENT_NAME, 8_000_000);
    let message = fixture.migrate_disk(&disk).unwrap_err().to_string();
    assert!(message.contains("this server has no peer"), "{message}");
    assert_eq!(read_file(&disk, "format").unwrap()[0], 3);
    disk.flip_bit(SEGMENT_NAME, 8_000_000);
    assert_eq!(fixture.audit_log(&fixture.open_disk(&disk)).entry_count, 4475);
}

/// Migrates `disk`, and returns the positions for which a repair has no correct candidate from it.
fn list_unsalvaged_positions(fixture: &Fixture, disk: &MemoryDisk) -> Vec<u64> {
    let (peer, store) = (open_peer(fixture), fixture.open_disk(&disk.copy()).log_store);
    let mut positions = list_lost_positions(fixture, disk, &peer);
    for gap in positions.clone().chunk_by(|first, second| first + 1 == *second) {
        let candidates = store.salvage_entries(Position(gap[0])..=Position(gap[gap.len() - 1]));
        for entry in candidates.unwrap().into_iter().flatten() {
            if peer.read_entry(entry.position).unwrap().as_ref() == Some(&entry) {
                positions.retain(|position| *position != entry.position.0);
            }
        }
    }
    positions
}

#[test]
fn flipped_bit_in_a_frame_loses_at_most_one_entry() {
    let fixture = Fixture::extract(4, 2);
    let frames = list_frames(&fixture.disk);
    let frame = frames.iter().find(|frame| frame.positions.clone().count() > 3).unwrap();
    let offsets = frame.offsets.start + HEADER_BYTES..frame.offsets.end;
    // The first two entries, and the table of offsets.
    let offsets = Vec::from_iter(offsets.clone().take(300).chain(offsets.rev().take(8)));
    offsets.into_par_iter().for_each(|offset| {
        let disk = fixture.disk.copy();
        disk.flip_bit(SEGMENT_NAME, (8 * offset + offset % 8) as u64);
        let positions = list_unsalvaged_positions(&fixture, &disk);
        assert!(positions.len() <= 1, "offset {offset}: {positions:?}");
    });
}

#[test]
fn flipped_bit_in_a_payload_file_loses_one_entry() {
    let fixture = Fixture::extract(4, 0);
    let (peer, disk) = (open_peer(&fixture), fixture.disk.copy());
    let bytes = read_file(&disk, PAYLOAD_NAME).unwrap();
    let frames = list_frames(&disk).into_iter().filter(|it| it.positions.clone().count() > 1);
    let find_signature = |frame: Frame| {
        let entry = peer.read_entry(Position(frame.positions.start)).unwrap()?;
        let signature = entry.get_event()?.get_signature().0;
        let offset = bytes.windows(signature.len()).position(|it| it == signature)?;
        (frame.offsets.len() < 100 * frame.positions.count()).then_some((entry.position, offset))
    };
    let (position, offset) = frames.filter_map(find_signature).next().unwrap();
    disk.flip_bit(PAYLOAD_NAME, 8 * offset as u64);
    assert_eq!(list_unsalvaged_positions(&fixture, &disk), [position.0]);
}

/// Destroys the headers of `frame_count` adjacent entry frames, and returns the positions that are lost.
fn destroy_frame_headers(frame_count: usize) -> Vec<u64> {
    let fixture = Fixture::extract(4, 2);
    let (disk, frames) = (fixture.disk.copy(), list_frames(&fixture.disk));
    let has_entries = |frames: &&[Frame]| frames.iter().all(|it| it.positions.clone().count() > 1);
    let frames = frames.windows(frame_count).find(has_entries).unwrap();
    for frame in frames {
        overwrite_bytes(&disk, SEGMENT_NAME, frame.offsets.start, &[0; HEADER_BYTES]);
    }
    let positions = list_unsalvaged_positions(&fixture, &disk);
    assert!(positions.iter().all(|position| frames[frame_count - 1].positions.contains(position)));
    positions
}

#[test]
fn destroyed_frame_header_loses_no_entry() {
    assert_eq!(destroy_frame_headers(1), [0u64; 0]);
}

#[test]
#[should_panic(expected = "known issue migrate-01")]
fn two_adjacent_destroyed_frame_headers_lose_no_entry() {
    assert!(
        destroy_frame_headers(2).is_empty(),
        "known issue migrate-01: the second frame is lost"
    );
}
