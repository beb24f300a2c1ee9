//! All logs are repaired after random sectors and pages are zeroed on all servers, while one copy
//! of each entry remains.

use crate::federation::{IMPORTED_ACCOUNT, TestFederation};
use crate::network::Network;
use crate::repair::remove_files;
use rampart_core::{
    ledger::LedgerInput,
    protocol::{LedgerMessage, LedgerRequest},
};
use rampart_storage::Disk;
use rampart_testbed::forged_frames::{ENTRY_RECORD_TYPE, forge_record};
use rampart_testbed::stored_records::list_records;
use rampart_types::{Entry, Event, EventHeader, EventKind, Position};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::time::Duration;

const SERVER_COUNT: usize = 4;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(300);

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
    /// Records that lack only the salt, and claim positions near their own.
    Records,
    /// Random, in events whose key and signature are all zeros, which ZIP-215 accepts.
    ZeroSignatures,
}

/// Returns a body of `kind` for the entry at `position`.
fn create_body(
    federation: &TestFederation,
    kind: BodyKind,
    random_bytes: Vec<u8>,
    position: u64,
    short_events: &[Event],
) -> Vec<u8> {
    if matches!(kind, BodyKind::Random | BodyKind::ZeroSignatures) {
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
        let events = short_events.iter().rev().take(if position.is_multiple_of(3) { 8 } else { 0 });
        return events.flat_map(|it| [&[0; 5][..], it.as_bytes()].concat()).collect();
    }
    if kind == BodyKind::Copies && !position.is_multiple_of(3) {
        return Vec::new();
    }
    let first_position = (position + random_bytes.len() as u64 % 7).saturating_sub(2).max(1);
    let (events, mut body) = (federation.create_votes(1 + random_bytes.len() % 6), Vec::new());
    for (event, position) in events.iter().zip(first_position..) {
        let real_event = (short_events.iter().nth_back(position as usize % 5))
            .filter(|_| kind == BodyKind::Copies && position % 2 == 0);
        let entry = [&[0; 5][..], real_event.unwrap_or(event).as_bytes()].concat();
        body.extend(match kind {
            BodyKind::Records => forge_record(ENTRY_RECORD_TYPE, position as u32, &entry, [0; 16]),
            _ => entry,
        });
    }
    body
}

/// Returns stopped servers with blocks of random sizes, and their log.
fn create_random_log(
    random: &mut ChaCha8Rng,
    stripe_entry_count: u64,
    body_kind: BodyKind,
) -> (TestFederation, Vec<Entry>) {
    let mut federation =
        TestFederation::start_with_stripes(SERVER_COUNT, SERVER_COUNT, stripe_entry_count);
    let max_body_length = [1, 400][random.random_range(0..2)];
    for _ in 0..6 {
        if random.random_bool(0.1) {
            federation.finish_day();
        }
        let event_count = [0, 1, 8, 30, 90][random.random_range(0..5)];
        let expiry = federation.get_log_size() + 500;
        let (log_size, mut short_events) = (federation.get_log_size().0, Vec::new());
        let events = (1..=event_count).map(|number| {
            let random_bytes =
                (0..random.random_range(0..max_body_length)).map(|_| random.random()).collect();
            let body =
                create_body(&federation, body_kind, random_bytes, log_size + number, &short_events);
            let mut event = federation.sign_event(IMPORTED_ACCOUNT, EventKind::Vote, expiry, &body);
            if body_kind == BodyKind::ZeroSignatures {
                let header = EventHeader { account: Default::default(), ..event.get_header() };
                event =
                    Event::new(&federation.federation.id, &header, &body, |_| Default::default())
                        .unwrap();
            }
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

/// Overwrites up to `attempt_count` sectors and pages of the first `server_count` servers, mostly with
/// zeros, but never their last copy of one of `entry_count` entries or of the last state.
fn zero_sectors(
    network: &Network,
    (server_count, entry_count): (usize, usize),
    random: &mut ChaCha8Rng,
    attempt_count: u32,
) {
    let records: Vec<_> = network.servers.iter().map(|it| list_records(&it.disk)).collect();
    let mut is_lost = vec![vec![false; server_count]; entry_count + 1];
    for _ in 0..attempt_count {
        let server = random.random_range(0..server_count);
        let (disk, records) = (&network.servers[server].disk, &records[server]);
        let target = &records[random.random_range(0..records.len())];
        let (file, size) =
            (disk.open_file(&target.name).unwrap(), [512, 4096][random.random_range(0..2)]);
        let start = random.random_range(target.offsets.clone()) / size * size;
        let end = (start + size).min(file.get_length().unwrap());
        let mut is_lost_after = is_lost.clone();
        for record in records.iter().filter(|record| record.name == target.name) {
            let is_hit = record.offsets.start < end && start < record.offsets.end;
            match record.position.0 as usize {
                position if !record.is_state => is_lost_after[position - 1][server] |= is_hit,
                position if position == entry_count => is_lost_after[position][server] |= is_hit,
                _ => {}
            }
        }
        if !is_lost_after.contains(&vec![true; server_count]) {
            is_lost = is_lost_after;
            let mut filler = vec![0; (end - start) as usize];
            if random.random_bool(0.25) {
                random.fill(&mut filler[..]);
            }
            file.write_at(start, &filler).unwrap();
        }
    }
}

/// Returns the time until all servers serve the whole log, or `None` after the timeout. With
/// `has_liar`, the last server is intact and alters every entry that ends a run of its replies.
fn time_random_repair(seed: u64, body_kind: BodyKind, has_liar: bool) -> Option<Duration> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let stripe_entry_count = [1, 64, 4096][seed as usize % 3];
    let (mut federation, expected) = create_random_log(&mut random, stripe_entry_count, body_kind);
    let (network, attempt_count) = (&mut federation.network, random.random_range(4..=40));
    let honest_count = SERVER_COUNT - usize::from(has_liar);
    zero_sectors(network, (honest_count, expected.len()), &mut random, attempt_count);
    network.link_model = Box::new(move |sender, _, message| match message {
        LedgerMessage::UnverifiedEntries { runs, .. } if sender >= honest_count => {
            for (_, entries) in runs {
                let mut bytes = entries.0.to_vec();
                *bytes.last_mut().unwrap() ^= 1;
                entries.0 = bytes.into();
            }
            Some(Duration::from_millis(1))
        }
        LedgerMessage::Entries { .. } if sender >= honest_count => None,
        _ => Some(Duration::from_millis(10)),
    });
    for server in 0..SERVER_COUNT {
        for prefix in ["index-manifest", "offsets-", "head-"] {
            if random.random() {
                remove_files(&network.servers[server].disk, prefix);
            }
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

/// Expects each repair within a minute. `RAMPART_REPAIR_SEEDS=FIRST..END` selects other seeds.
fn check_random_repairs(body_kind: BodyKind, has_liar: bool, seed_count: u64) {
    let seeds = std::env::var("RAMPART_REPAIR_SEEDS").unwrap_or(format!("0..{seed_count}"));
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let failed_seeds = seeds.filter(|seed| {
        let duration = time_random_repair(*seed, body_kind, has_liar);
        println!("seed {seed}: {duration:?}");
        duration.is_none_or(|duration| duration >= Duration::from_secs(60))
    });
    assert_eq!(failed_seeds.collect::<Vec<u64>>(), [0; 0], "seeds without a timely repair");
}

#[test]
fn logs_with_random_zeroed_sectors_are_repaired() {
    check_random_repairs(BodyKind::Random, false, 60);
}

#[test]
fn logs_with_random_zeroed_sectors_are_repaired_beside_a_liar() {
    check_random_repairs(BodyKind::Random, true, 200);
}

#[test]
fn logs_whose_events_have_zero_signatures_are_repaired() {
    check_random_repairs(BodyKind::ZeroSignatures, false, 200);
}

#[test]
fn logs_whose_event_bodies_imitate_records_are_repaired() {
    check_random_repairs(BodyKind::Records, false, 60);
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
    check_random_repairs(BodyKind::Lengths, false, 150);
}

#[test]
fn logs_whose_event_bodies_reorder_real_entries_are_repaired() {
    check_random_repairs(BodyKind::ReversedCopies, false, 300);
}

#[test]
fn logs_whose_event_bodies_hold_small_integers_are_repaired() {
    check_random_repairs(BodyKind::Integers, false, 200);
}

#[test]
fn logs_whose_event_bodies_hold_uniform_integers_are_repaired() {
    check_random_repairs(BodyKind::UniformIntegers, false, 200);
}

/// Each of 20 entries keeps exactly one copy, and no server keeps two adjacent ones.
#[test]
fn block_whose_intact_entries_are_isolated_is_assembled_within_three_seconds() {
    for variant in 0..10 * SERVER_COUNT {
        let mut federation = TestFederation::start(SERVER_COUNT, SERVER_COUNT);
        [(1, 1), (1, 20), (8, 1)].into_iter().for_each(|(commit_count, vote_count)| {
            federation.commit_votes(commit_count, vote_count)
        });
        let expected = federation.read_log(0);
        (0..SERVER_COUNT).for_each(|server| federation.network.stop(server));
        for server in 0..SERVER_COUNT {
            let disk = &federation.network.servers[server].disk;
            for record in list_records(disk).iter().filter(|it| (2..=21).contains(&it.position.0)) {
                if (record.position.0 as usize + variant) % SERVER_COUNT != server {
                    record.erase_bytes(disk);
                }
            }
            remove_files(disk, "offsets-");
            federation.network.start(server);
        }
        let link_delay = Duration::from_millis(10 - (variant / SERVER_COUNT) as u64);
        federation.network.link_model = Box::new(move |_, _, _| Some(link_delay));
        let duration = time_repair(&mut federation, &expected, variant as u64);
        assert!(
            duration.is_some_and(|it| it.as_secs() <= 3),
            "variant {variant} took {duration:?}"
        );
    }
}
