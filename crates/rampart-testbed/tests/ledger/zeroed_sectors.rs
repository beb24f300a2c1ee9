//! All logs are repaired after random sectors and pages are zeroed on all servers, while one copy
//! of each entry remains.

use crate::federation::{IMPORTED_ACCOUNT, TestFederation};
use crate::network::Network;
use rampart_core::{ledger::LedgerInput, protocol::LedgerRequest};
use rampart_storage::{Disk, StorageConfig};
use rampart_testbed::forged_frames::{
    convert_to_version_3, forge_entry_frame, forge_entry_frame_with_digest,
};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Digest, EVENT_OVERHEAD_BYTES, Entry, Event, EventKind, Position};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::{ops::Range, time::Duration};

const SERVER_COUNT: usize = 4;
const FRAME_HEADER_BYTES: usize = 57;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns the name, log offset and contents of each segment.
fn read_segments(disk: &MemoryDisk) -> Vec<(String, usize, Vec<u8>)> {
    let read_segment = |name: String| {
        let start = name.strip_prefix("log-")?.parse().unwrap();
        let bytes = disk.open_file(&name).unwrap().read_at(0, usize::MAX).unwrap();
        Some((name, start, bytes))
    };
    disk.list_files().unwrap().into_keys().filter_map(read_segment).collect()
}

/// Returns the log offsets of each of `entries`, and then those of the last state frame.
fn locate_records(disk: &MemoryDisk, entries: &[Entry]) -> Vec<Range<usize>> {
    let log: Vec<u8> = read_segments(disk).into_iter().flat_map(|(_, _, bytes)| bytes).collect();
    let (mut ranges, mut entries, mut frame) = (Vec::new(), entries.iter(), 0..0);
    while frame.end < log.len() {
        let (entry_count, length): (u32, u32) =
            borsh::from_slice(&log[frame.end..][25..33]).unwrap();
        let mut offset = frame.end + FRAME_HEADER_BYTES;
        frame = frame.end..offset + length as usize;
        for entry in entries.by_ref().take(entry_count as usize) {
            let mut bytes = Vec::new();
            entry.encode_into(&mut bytes);
            assert!(log[offset..].starts_with(&bytes));
            ranges.push(offset..offset + bytes.len());
            offset += bytes.len();
        }
    }
    ranges.push(frame);
    ranges
}

/// The contents of all event bodies of a random log.
#[derive(Clone, Copy, PartialEq)]
enum BodyKind {
    Random,
    /// Little-endian 32-bit integers below 256, of which most are 0, 1 or 2.
    Integers,
    /// Little-endian 32-bit integers below 256, uniformly distributed.
    UniformIntegers,
    Entries,
    /// Entries of which half are copies of short earlier ones in the same block.
    Copies,
    /// Copies of earlier entries with empty bodies, in reverse order.
    ReversedCopies,
    /// Entry headers whose lengths cover real entries, and end at another header.
    Lengths,
    /// Frames that are valid at their log offsets, and claim positions near their own.
    Frames,
}

/// Returns a body of `kind` for the entry at `position`. The body starts at log offset `offset`.
fn create_body(
    federation: &TestFederation,
    kind: BodyKind,
    random_bytes: Vec<u8>,
    (offset, position): (usize, u64),
    short_events: &[Event],
) -> Vec<u8> {
    if kind == BodyKind::Random {
        return random_bytes;
    }
    if kind == BodyKind::Integers {
        return random_bytes
            .repeat(4)
            .into_iter()
            .flat_map(|it| [0, 0, 1, 2, u32::from(it)][usize::from(it % 5)].to_le_bytes())
            .collect();
    }
    if kind == BodyKind::UniformIntegers {
        let integers = random_bytes.repeat(4).into_iter().map(u32::from);
        return integers.flat_map(u32::to_le_bytes).collect();
    }
    if kind == BodyKind::Lengths {
        let create_header = |event: &Event| {
            let mut header = [&[0; 5][..], event.as_bytes()].concat();
            let body_length = header.len() as u16 * u16::from(header[70] % 32);
            header[55..57].copy_from_slice(&body_length.to_le_bytes());
            header
        };
        return federation
            .create_votes(random_bytes.len() % 4 + 1)
            .iter()
            .flat_map(create_header)
            .collect();
    }
    if kind == BodyKind::ReversedCopies {
        let events = short_events.iter().rev().take(if position % 3 == 0 { 8 } else { 0 });
        return events.flat_map(|it| [&[0; 5][..], it.as_bytes()].concat()).collect();
    }
    if kind == BodyKind::Copies && position % 3 != 0 {
        return Vec::new();
    }
    let first_position = (position + random_bytes.len() as u64 % 7).saturating_sub(2).max(1);
    let (events, mut body) = (federation.create_votes(1 + random_bytes.len() % 6), Vec::new());
    for (event, position) in events.iter().zip(first_position..) {
        let real_event = (short_events.iter().nth_back(position as usize % 5))
            .filter(|_| kind == BodyKind::Copies && position % 2 == 0);
        let entry = [&[0; 5][..], real_event.unwrap_or(event).as_bytes()].concat();
        body.extend(match kind {
            BodyKind::Frames => forge_entry_frame((offset + body.len()) as u64, position, &entry),
            _ => entry,
        });
    }
    body
}

/// Returns stopped servers with blocks of random sizes, and their log.
fn create_random_log(
    random: &mut ChaCha8Rng,
    frame_bytes: u16,
    body_kind: BodyKind,
) -> (TestFederation, Vec<Entry>) {
    let mut federation = TestFederation::start(SERVER_COUNT, 0);
    for server in 0..SERVER_COUNT {
        if matches!(body_kind, BodyKind::Integers | BodyKind::UniformIntegers) {
            // An assembled block must fit twice this size.
            federation.network.servers[server].config.download_window_bytes = 512 << 10;
        }
        let segment_bytes = 16 * u64::from(frame_bytes);
        federation.network.servers[server].storage_config =
            StorageConfig { frame_bytes, segment_bytes, ..StorageConfig::small() };
        federation.network.start(server);
    }
    let max_body_length = [1, 400][random.random_range(0..2)];
    for _ in 0..6 {
        if random.random_bool(0.1) {
            federation.finish_day();
        }
        let event_count = [0, 1, 8, 30, 90][random.random_range(0..5)];
        let expiry = federation.get_log_size() + 500;
        let (_, start, segment) = read_segments(&federation.network.servers[0].disk).pop().unwrap();
        let (log_size, mut payload_offset) =
            (federation.get_log_size().0, start + segment.len() + FRAME_HEADER_BYTES);
        let (mut payload_length, mut entry_count, mut short_events) = (0, 0, Vec::new());
        let events = (1..=event_count).map(|number| {
            let random_bytes =
                (0..random.random_range(0..max_body_length)).map(|_| random.random()).collect();
            payload_length += 5 + EVENT_OVERHEAD_BYTES;
            let location = (payload_offset + payload_length, log_size + number);
            let body = create_body(&federation, body_kind, random_bytes, location, &short_events);
            (payload_length, entry_count) = (payload_length + body.len(), entry_count + 1);
            if payload_length >= usize::from(frame_bytes) {
                payload_offset += payload_length + 2 * entry_count + FRAME_HEADER_BYTES;
                (payload_length, entry_count) = (0, 0);
            }
            let event = federation.sign_event(IMPORTED_ACCOUNT, EventKind::Vote, expiry, &body);
            short_events.extend(body.is_empty().then(|| event.clone()));
            event
        });
        federation.commit(&events.collect::<Vec<_>>());
    }
    federation.commit_votes(1, 8);
    let entries = federation.read_log(0);
    (0..SERVER_COUNT).for_each(|server| federation.network.stop(server));
    (federation, entries)
}

/// Overwrites up to `attempt_count` sectors and pages, mostly with zeros, but never the last copy of
/// one of `entries` or of the last state.
fn zero_sectors(network: &Network, entries: &[Entry], random: &mut ChaCha8Rng, attempt_count: u32) {
    let records: Vec<_> =
        network.servers.iter().map(|it| locate_records(&it.disk, entries)).collect();
    let mut is_lost = vec![[false; SERVER_COUNT]; entries.len() + 1];
    for _ in 0..attempt_count {
        let server = random.random_range(0..SERVER_COUNT);
        let (disk, records) = (&network.servers[server].disk, &records[server]);
        let offset = random.random_range(0..records[entries.len()].end);
        let segment = read_segments(disk).into_iter().rfind(|(_, start, _)| *start <= offset);
        let (name, segment_start, bytes) = segment.unwrap();
        let size = [512, 4096][random.random_range(0..2)];
        let file_offset = (offset - segment_start) / size * size;
        let (start, length) = (segment_start + file_offset, size.min(bytes.len() - file_offset));
        let mut is_lost_after = is_lost.clone();
        for (is_lost, record) in is_lost_after.iter_mut().zip(records) {
            is_lost[server] |= record.start < start + length && start < record.end;
        }
        if !is_lost_after.contains(&[true; SERVER_COUNT]) {
            is_lost = is_lost_after;
            let mut filler = vec![0; length];
            if random.random_bool(0.25) {
                random.fill(&mut filler[..]);
            }
            disk.open_file(&name).unwrap().write_at(file_offset as u64, &filler).unwrap();
        }
    }
}

/// Returns the time until all servers serve the whole log, or `None` after the timeout.
fn time_random_repair(seed: u64, body_kind: BodyKind, is_version_3: bool) -> Option<Duration> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let frame_bytes = [1 << 10, 8 << 10, 32 << 10][seed as usize % 3];
    let (mut federation, expected) = create_random_log(&mut random, frame_bytes, body_kind);
    let (network, attempt_count) = (&mut federation.network, random.random_range(4..=40));
    for disk in network.servers.iter().map(|it| &it.disk).filter(|_| is_version_3) {
        for (name, start, mut segment) in read_segments(disk) {
            convert_to_version_3(&mut segment, start as u64);
            disk.open_file(&name).unwrap().write_at(0, &segment).unwrap();
        }
    }
    zero_sectors(network, &expected, &mut random, attempt_count);
    for server in 0..SERVER_COUNT {
        if random.random() {
            // A short log has no snapshot.
            let _ = network.servers[server].disk.remove_file("snapshot");
        }
        network.start(server);
    }
    time_repair(&mut federation, &expected, seed)
}

/// Returns the time until all running servers serve `expected`, or `None` after the timeout.
fn time_repair(federation: &mut TestFederation, expected: &[Entry], seed: u64) -> Option<Duration> {
    let network = &mut federation.network;
    let server_count = network.servers.len();
    for server in 0..server_count {
        let target = Box::new(federation.certificates.last().unwrap().clone());
        network.deliver(server, LedgerInput::Request(LedgerRequest::CatchUp(target)));
    }
    let start = network.now;
    while network.now - start < REPAIR_TIMEOUT {
        network.run_for(Duration::from_secs(1));
        let complete_servers = (0..server_count).filter(|server| {
            let positions = Position(1)..=Position(expected.len() as u64);
            let result = network.get_process(*server).log.read_entries(positions, usize::MAX);
            let actual = result.unwrap_or_default();
            assert!(expected.starts_with(&actual), "seed {seed}: server {server} is wrong");
            actual.len() == expected.len()
        });
        if complete_servers.count() == server_count {
            return Some(network.now - start);
        }
    }
    None
}

/// `RAMPART_REPAIR_SEEDS=FIRST..END` selects other seeds.
fn check_random_repairs(body_kind: BodyKind, is_version_3: bool, seed_count: u64) {
    let seeds = std::env::var("RAMPART_REPAIR_SEEDS").unwrap_or(format!("0..{seed_count}"));
    let (first, end) = seeds.split_once("..").unwrap();
    let failed_seeds = (first.parse().unwrap()..end.parse().unwrap()).filter(|seed| {
        let duration = time_random_repair(*seed, body_kind, is_version_3);
        println!("seed {seed}: {duration:?}");
        duration.is_none()
    });
    assert_eq!(failed_seeds.collect::<Vec<u64>>(), [0; 0], "seeds without a complete repair");
}

#[test]
fn logs_with_random_zeroed_sectors_are_repaired() {
    check_random_repairs(BodyKind::Random, false, 30);
}

#[test]
fn logs_of_version_3_with_random_zeroed_sectors_are_repaired() {
    check_random_repairs(BodyKind::Random, true, 30);
}

#[test]
fn logs_of_version_3_whose_event_bodies_imitate_frames_are_repaired() {
    check_random_repairs(BodyKind::Frames, true, 30);
}

/// In these seeds, zeros give a damaged event the ID of an earlier one.
#[test]
fn damaged_event_with_a_known_id_does_not_hide_the_rest_of_its_copy() {
    assert!(
        [10499, 11090]
            .into_iter()
            .all(|seed| time_random_repair(seed, BodyKind::Random, false).is_some())
    );
}

#[test]
fn logs_whose_event_bodies_imitate_entries_are_repaired() {
    check_random_repairs(BodyKind::Entries, false, 200);
}

#[test]
fn logs_whose_event_bodies_copy_real_entries_are_repaired() {
    check_random_repairs(BodyKind::Copies, false, 30);
}

#[test]
fn logs_whose_event_bodies_imitate_long_entries_are_repaired() {
    check_random_repairs(BodyKind::Lengths, false, 30);
    // In these seeds, an imitated length covers the last copy of an entry.
    for seed in [146, 149] {
        assert!(time_random_repair(seed, BodyKind::Lengths, false).is_some(), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue fixtest5-04")]
fn logs_whose_event_bodies_reorder_real_entries_are_repaired() {
    for seed in 0..300 {
        assert!(
            time_random_repair(seed, BodyKind::ReversedCopies, false).is_some(),
            "known issue fixtest5-04: only the root tells real entries from their copies (seed {seed})"
        );
    }
}

#[test]
fn logs_whose_event_bodies_hold_small_integers_are_repaired_within_a_minute() {
    assert_repairs_within_a_minute(BodyKind::Integers);
}

#[test]
fn logs_whose_event_bodies_hold_uniform_integers_are_repaired_within_a_minute() {
    assert_repairs_within_a_minute(BodyKind::UniformIntegers);
}

fn assert_repairs_within_a_minute(body_kind: BodyKind) {
    (0..200).into_par_iter().for_each(|seed| {
        let duration = time_random_repair(seed, body_kind, false);
        assert!(
            duration.is_some_and(|it| it < Duration::from_secs(60)),
            "seed {seed} took {duration:?}"
        );
    });
}

#[test]
fn sole_server_recomputes_the_days_and_verdicts_of_a_frame_without_a_header() {
    let mut federation = TestFederation::start(1, 1);
    federation.finish_day();
    let first_index = federation.get_log_size().0 as usize;
    let kinds =
        [EventKind::Vote, EventKind::Registration, EventKind::Post, EventKind::Registration];
    federation.commit(&kinds.map(|kind| federation.create_event(IMPORTED_ACCOUNT + 1, kind)));
    let (expected, network) = (federation.read_log(0), &mut federation.network);
    network.stop(0);
    let disk = &network.servers[0].disk;
    let (records, (name, start, mut segment)) =
        (locate_records(disk, &expected), read_segments(disk).pop().unwrap());
    for record in &records[first_index..expected.len()] {
        segment[record.start - start] ^= 2;
        segment[record.start - start + 4] ^= 1;
    }
    segment[records[first_index].start - start - FRAME_HEADER_BYTES..][..FRAME_HEADER_BYTES]
        .fill(0);
    disk.open_file(&name).unwrap().write_at(0, &segment).unwrap();
    network.start(0);
    assert!(time_repair(&mut federation, &expected, 0).is_some());
}

/// Of 20 entries in one frame, 18 keep exactly one copy, and three servers lose the header.
#[test]
#[should_panic(expected = "known issue fixtest14-02")]
fn block_whose_intact_entries_are_isolated_is_assembled_within_a_minute() {
    const BODY_LENGTHS: [usize; 20] = [
        38, 104, 59, 7, 159, 286, 271, 76, 176, 135, 286, 140, 76, 143, 149, 290, 236, 199, 132, 85,
    ];
    const DAMAGE_OFFSETS: [&[isize]; SERVER_COUNT] = [
        &[20, 1556, 2580, 3092, 4628, 5140],
        &[-102, 410, 922, 1434, 2458, 3994, 4506, 5018],
        &[-24, 488, 1512, 2024, 3048, 3560],
        &[689, 2225, 2737, 3249, 4273, 4785, 5297],
    ];
    let time_assembly = |variant: usize| {
        let mut federation = TestFederation::start(SERVER_COUNT, 0);
        for server in 0..SERVER_COUNT {
            federation.network.servers[server].storage_config = StorageConfig::default();
            federation.network.start(server);
        }
        federation.commit_votes(1, 1);
        let frame_offset = read_segments(&federation.network.servers[0].disk)[0].2.len();
        let sign_event = |length| {
            federation.sign_event(
                IMPORTED_ACCOUNT,
                EventKind::Post,
                Position(500),
                &vec![b'a'; length],
            )
        };
        federation.commit(&BODY_LENGTHS.map(sign_event));
        federation.commit_votes(8, 1);
        let expected = federation.read_log(0);
        (0..SERVER_COUNT).for_each(|server| federation.network.stop(server));
        for server in 0..SERVER_COUNT {
            let disk = &federation.network.servers[server].disk;
            let file = disk.open_file(&read_segments(disk)[0].0).unwrap();
            for offset in DAMAGE_OFFSETS[(server + variant) % SERVER_COUNT] {
                file.write_at(frame_offset.strict_add_signed(*offset) as u64, &[0; 512]).unwrap();
            }
            federation.network.start(server);
        }
        let link_delay = Duration::from_millis(10 - (variant / SERVER_COUNT) as u64);
        federation.network.link_model = Box::new(move |_, _, _| Some(link_delay));
        time_repair(&mut federation, &expected, variant as u64)
    };
    for variant in 0..10 * SERVER_COUNT {
        let duration = time_assembly(variant);
        assert!(
            duration.is_some_and(|it| it < Duration::from_secs(60)),
            "known issue fixtest14-02: variant {variant} took {duration:?}"
        );
    }
}

/// The blocks that have format version 3, relative to the damaged one.
#[derive(Clone, Copy)]
enum OldBlocks {
    None,
    Earlier,
    All,
}

/// Returns whether a block is assembled whose second event body holds a frame that claims the entry
/// at `forged_position`. Each server loses the header of the real frame, and one other entry.
fn is_block_with_forged_frame_assembled(forged_position: u64, old_blocks: OldBlocks) -> bool {
    let mut federation = TestFederation::start(SERVER_COUNT, 0);
    for server in 0..SERVER_COUNT {
        federation.network.servers[server].storage_config =
            StorageConfig { frame_bytes: 32 << 10, ..StorageConfig::small() };
        federation.network.start(server);
    }
    federation.commit_votes(1, 2);
    let frame_offset = read_segments(&federation.network.servers[0].disk)[0].2.len();
    let mut events = federation.create_votes(8);
    let nested_entry = [&[0; 5][..], events.pop().unwrap().as_bytes()].concat();
    let body_offset =
        frame_offset + FRAME_HEADER_BYTES + nested_entry.len() + 5 + EVENT_OVERHEAD_BYTES;
    let (id, position) = (&federation.federation.id, Position(forged_position));
    let entry = Entry::decode_next(id, position, &mut nested_entry.clone().into()).unwrap();
    let digest = *Digest::compute_blake3(&entry.compute_leaf_hash().0).0.first_chunk().unwrap();
    let body =
        forge_entry_frame_with_digest(body_offset as u64, forged_position, &nested_entry, digest);
    let expiry = federation.get_log_size() + 500;
    events.insert(1, federation.sign_event(IMPORTED_ACCOUNT, EventKind::Vote, expiry, &body));
    federation.commit(&events);
    let expected = federation.read_log(0);
    (0..SERVER_COUNT).for_each(|server| federation.network.stop(server));
    for server in 0..SERVER_COUNT {
        let disk = &federation.network.servers[server].disk;
        let (name, _, mut segment) = read_segments(disk).remove(0);
        assert!(segment[body_offset..].starts_with(&body));
        match old_blocks {
            OldBlocks::None => {}
            OldBlocks::Earlier => convert_to_version_3(&mut segment[..frame_offset], 0),
            OldBlocks::All => convert_to_version_3(&mut segment, 0),
        }
        segment[frame_offset..][..FRAME_HEADER_BYTES].fill(0);
        segment[locate_records(disk, &expected)[5 + server].clone()].fill(0);
        disk.open_file(&name).unwrap().write_at(0, &segment).unwrap();
        federation.network.start(server);
    }
    time_repair(&mut federation, &expected, forged_position).is_some()
}

#[test]
fn block_whose_event_body_imitates_a_frame_is_assembled() {
    for forged_position in [3, 4, 7, 10, 1 << 40] {
        assert!(
            is_block_with_forged_frame_assembled(forged_position, OldBlocks::None),
            "forged_position is {forged_position}"
        );
    }
}

/// The header of a frame that claims position 0 is implausible, and so is no header.
#[test]
fn block_of_version_3_whose_event_body_imitates_no_valid_frame_is_assembled() {
    assert!(is_block_with_forged_frame_assembled(0, OldBlocks::All));
}

#[test]
fn block_of_version_3_whose_event_body_imitates_a_frame_is_assembled() {
    for forged_position in [3, 4, 7, 10, 1 << 40] {
        assert!(is_block_with_forged_frame_assembled(forged_position, OldBlocks::All));
    }
}

#[test]
fn first_block_of_version_4_whose_event_body_imitates_a_frame_is_assembled() {
    for forged_position in [3, 4, 7, 10, 1 << 40] {
        assert!(is_block_with_forged_frame_assembled(forged_position, OldBlocks::Earlier));
    }
}
