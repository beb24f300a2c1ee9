//! Logs become complete with different damage on every server, and beside unhelpful sources.

use crate::federation::{IMPORTED_ACCOUNT, TestFederation};
use crate::network::Network;
use crate::serving::{corrupt_event, locate_signature};
use rampart_core::ledger::UnrepairedRange;
use rampart_core::protocol::{DataRequest, LedgerMessage, LedgerRequest, Payload};
use rampart_storage::Disk;
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{
    Day, DayCertificate, Entry, Event, EventKind, FederationId, MAX_BODY_BYTES, Position, Statement,
};
use std::time::Duration;

/// Returns four stopped servers and their events, which the manifests cover.
fn create_stopped_federation() -> (TestFederation, Vec<Event>) {
    let mut federation = TestFederation::start(4, 4);
    let mut events = Vec::new();
    for vote_count in [12; 5].into_iter().chain([100; 4]) {
        let votes = federation.create_votes(vote_count);
        federation.commit(&votes);
        events.extend(votes);
    }
    (0..4).for_each(|server| federation.network.stop(server));
    (federation, events)
}

/// Makes the next start find all damage, and leaves only the certified roots to verify a repair.
fn remove_manifest_and_fingerprints(disk: &MemoryDisk) {
    remove_files(disk, "index-manifest");
    remove_files(disk, "offsets-");
}

pub fn remove_files(disk: &MemoryDisk, prefix: &str) {
    let names = disk.list_files().unwrap().into_keys();
    names.filter(|name| name.starts_with(prefix)).for_each(|it| disk.remove_file(&it).unwrap());
}

/// Replaces the entries of each run of a reply by the result of `alter`.
fn alter_runs(
    id: &FederationId,
    runs: &mut [(Position, Payload)],
    alter: impl Fn(&mut Vec<Entry>),
) {
    for (first_position, payload) in runs {
        let mut entries =
            Entry::decode_all_with_stubs(id, *first_position, payload.0.clone()).unwrap();
        alter(&mut entries);
        let mut bytes = Vec::new();
        entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
        payload.0 = bytes.into();
    }
}

fn is_readable(network: &Network, server: usize, position: u64) -> bool {
    network.get_process(server).log.read_entry(Position(position)).is_ok()
}

#[test]
fn different_blocks_of_one_merkle_tile_are_repaired_on_all_servers() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    for server in 0..4 {
        corrupt_event(&network.servers[server].disk, &events[12 * server]);
    }
    (0..4).for_each(|server| network.start(server));
    network.run_for(Duration::from_secs(5));
    assert!((0..4).all(|server| is_readable(network, server, 12 * server as u64 + 1)));
}

#[test]
fn new_entries_that_no_peer_has_do_not_delay_the_repair_of_another() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    for index in (0..60).step_by(12) {
        network.servers.iter().for_each(|server| corrupt_event(&server.disk, &events[index]));
    }
    corrupt_event(&network.servers[0].disk, &events[200]);
    (0..4).for_each(|server| network.start(server));
    assert!(!(1..60).step_by(12).chain([201]).any(|position| is_readable(network, 0, position)));
    network.run_for(Duration::from_secs(2));
    assert!(is_readable(network, 0, 201));
}

#[test]
fn new_entries_that_no_peer_has_do_not_preempt_the_assembly_of_another() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    for (index, server) in network.servers.iter().enumerate() {
        for event_index in [index, index + 4, index + 8, 12] {
            corrupt_event(&server.disk, &events[event_index]);
        }
    }
    (0..4).for_each(|server| network.start(server));
    assert!(!is_readable(network, 0, 1) && !is_readable(network, 0, 13));
    network.run_for(Duration::from_secs(2));
    assert!(is_readable(network, 0, 1));
}

#[test]
fn entries_that_no_peer_has_do_not_preempt_an_assembly_that_needs_the_own_copy() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    (0..4).for_each(|server| network.start(server));
    network.run_for(Duration::from_secs(5));
    for index in [12, 24, 36, 48] {
        network.servers.iter().for_each(|server| corrupt_event(&server.disk, &events[index]));
        assert!(!is_readable(network, 0, index as u64 + 1));
    }
    network.run_for(Duration::from_secs(1));
    for (index, server) in network.servers.iter().enumerate() {
        // Only server 0 keeps the events with an odd index in this range.
        for event in events[260..280].iter().skip(usize::from(index != 0)).step_by(2) {
            corrupt_event(&server.disk, event);
        }
    }
    assert!(!is_readable(network, 0, 261));
    network.run_for(Duration::from_secs(6));
    assert!(is_readable(network, 0, 261), "position 261 is not repaired");
}

#[test]
fn entries_that_no_peer_has_do_not_block_the_repair_of_another() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    for server in 0..4 {
        (0..5).for_each(|block| corrupt_event(&network.servers[server].disk, &events[12 * block]));
    }
    corrupt_event(&network.servers[0].disk, &events[200]);
    (0..4).for_each(|server| network.start(server));
    (0..5).for_each(|block| assert!(!is_readable(network, 0, 12 * block + 1)));
    network.run_for(Duration::from_secs(500));
    assert!(!is_readable(network, 0, 201));
    network.run_for(Duration::from_secs(6));
    assert!(is_readable(network, 0, 201));
}

#[test]
fn a_repair_from_an_intact_copy_reads_no_other_entries() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    (0..4).for_each(|server| network.start(server));
    network.run_for(Duration::from_secs(5));
    let disk = network.servers[0].disk.clone();
    corrupt_event(&disk, &events[300]);
    assert!(!is_readable(network, 0, 301));
    let initial_read_bytes = disk.get_read_bytes();
    network.run_for(Duration::from_secs(5));
    let read_bytes = disk.get_read_bytes() - initial_read_bytes;
    assert!(is_readable(network, 0, 301));
    assert!(read_bytes < 8000, "the repair has read {read_bytes} B");
}

#[test]
fn a_repair_leaves_a_source_that_sends_one_entry_at_a_time() {
    for trickling_source in 1..4 {
        let (mut federation, events) = create_stopped_federation();
        let (network, id) = (&mut federation.network, federation.federation.id);
        for index in [70, 120, 170].into_iter().flat_map(|index| index - 8..=index) {
            corrupt_event(&network.servers[0].disk, &events[index]);
        }
        network.link_model = Box::new(move |sender, _, message| match message {
            LedgerMessage::UnverifiedEntries { runs, .. } if sender == trickling_source => {
                runs.truncate(1);
                alter_runs(&id, runs, |entries| entries.truncate(1));
                Some(Duration::from_millis(800))
            }
            _ => Some(Duration::from_millis(10)),
        });
        [0, trickling_source].into_iter().for_each(|server| network.start(server));
        network.run_for(Duration::from_millis(100));
        (1..4).filter(|it| *it != trickling_source).for_each(|server| network.start(server));
        network.run_for(Duration::from_secs(3));
        assert!([71, 121, 171].into_iter().all(|position| is_readable(network, 0, position)));
    }
}

/// Flips a bit at each server's offset from the signature of its event in a block of 30 votes,
/// and expects all logs to become complete. Without `has_manifest` the start finds the damage.
fn damage_one_block(damage: [(usize, i64); 4], has_manifest: bool) {
    let mut federation = TestFederation::start(4, 4);
    federation.commit_votes(1, 5);
    let votes = federation.create_votes(30);
    federation.commit(&votes);
    federation.commit_votes(3, 40);
    let (expected, network) = (federation.read_log(0), &mut federation.network);
    for (server, (index, byte_offset)) in damage.into_iter().enumerate() {
        network.stop(server);
        let disk = &network.servers[server].disk;
        let (name, offset) = locate_signature(disk, &votes[index]);
        disk.flip_bit(&name, 8 * offset.strict_add_signed(byte_offset));
        if !has_manifest {
            remove_manifest_and_fingerprints(disk);
        }
    }
    (0..4).for_each(|server| network.start(server));
    network.run_until(|network| {
        let positions = Position(1)..=Position(expected.len() as u64);
        let read_log = |it| network.get_process(it).log.read_entries(positions.clone(), usize::MAX);
        (0..4).all(|server| read_log(server).is_ok_and(|entries| entries == expected))
    });
    assert!((0..4).all(|it| network.get_process(it).status.counters.invalid_reply_count == 0));
}

#[test]
fn different_entries_of_one_block_are_repaired_on_all_servers() {
    const VERDICT: i64 = -53;
    const BODY_LENGTH: i64 = -2;
    const RECORD_HEADER: i64 = -65;
    for has_manifest in [false, true] {
        damage_one_block([(0, 0), (9, 0), (18, 0), (27, 0)], has_manifest);
        damage_one_block([(1, 0), (2, 0), (3, 0), (4, 0)], has_manifest);
        damage_one_block(
            [(1, VERDICT), (2, BODY_LENGTH), (3, VERDICT), (5, BODY_LENGTH)],
            has_manifest,
        );
        damage_one_block([0, 9, 18, 27].map(|index| (index, RECORD_HEADER)), has_manifest);
        damage_one_block([(9, RECORD_HEADER); 4], has_manifest);
    }
}

const VOTES_PER_GROUP: usize = 9;
const LARGE_BLOCK_GROUP_COUNT: usize = 36;
const BLOCK_REPAIR_TIMEOUT: Duration = Duration::from_secs(120);

/// The behaviour of server 3 in a repair.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LastServer {
    Down,
    /// It alters every reply.
    Lying,
    /// It replies with entries of the largest size.
    Oversizing,
    /// It answers `Unavailable`.
    Refusing,
    /// It is connected, and never answers.
    Silent,
}

/// Applies `damage_group` to the votes of each group of one large block on servers 0 to 2, and
/// returns the time until their logs are complete, or the timeout.
fn time_block_repair(
    last_server: LastServer,
    damage_group: impl Fn(&MemoryDisk, usize, usize, &[Event]),
) -> Duration {
    let mut federation = TestFederation::start(4, 4);
    federation.commit_votes(1, 5);
    let votes = federation.create_votes(VOTES_PER_GROUP * LARGE_BLOCK_GROUP_COUNT);
    federation.commit(&votes);
    federation.commit_votes(2, 40);
    let large_event = federation.sign_event(0, EventKind::Vote, Position(1), &[0; MAX_BODY_BYTES]);
    let id = federation.federation.id;
    let large_entry = [&[0; 5][..], large_event.as_bytes()].concat();
    let (expected, network) = (federation.read_log(0), &mut federation.network);
    (0..4).for_each(|server| network.stop(server));
    for server in 0..3 {
        let disk = &network.servers[server].disk;
        for (group_index, votes) in votes.chunks(VOTES_PER_GROUP).enumerate() {
            damage_group(disk, server, group_index, votes);
        }
        remove_manifest_and_fingerprints(disk);
    }
    // The liar's own log ends before the block too.
    corrupt_event(&network.servers[3].disk, &votes[votes.len() - 1]);
    remove_manifest_and_fingerprints(&network.servers[3].disk);
    network.link_model = Box::new(move |sender, _, message| match message {
        _ if sender == 3 && last_server == LastServer::Silent => None,
        LedgerMessage::UnverifiedEntries { range, .. }
            if sender == 3 && last_server == LastServer::Refusing =>
        {
            *message = LedgerMessage::Unavailable(DataRequest::UnverifiedEntries(*range));
            Some(Duration::from_millis(10))
        }
        LedgerMessage::UnverifiedEntries { range, runs, .. }
            if sender == 3 && last_server == LastServer::Oversizing =>
        {
            let bytes = large_entry.repeat(range.get_entry_count().min(20) as usize);
            *runs = vec![(range.first, Payload(bytes.into()))];
            Some(Duration::from_millis(1))
        }
        LedgerMessage::UnverifiedEntries { runs, .. } if sender == 3 => {
            alter_runs(&id, runs, |entries| entries.iter_mut().for_each(|it| it.day = Day(1)));
            Some(Duration::from_millis(1))
        }
        LedgerMessage::Entries { .. } if sender == 3 => None,
        _ => Some(Duration::from_millis(10)),
    });
    (0..3 + usize::from(last_server != LastServer::Down)).for_each(|server| network.start(server));
    let deadline = network.now + BLOCK_REPAIR_TIMEOUT;
    network.run_until(|network| {
        network.now >= deadline
            || (0..3)
                .all(|it| network.get_process(it).log.get_log_size().0 == expected.len() as u64)
    })
}

fn erase_votes(disk: &MemoryDisk, votes: &[Event]) {
    for (name, offset) in votes.iter().map(|vote| locate_signature(disk, vote)) {
        // This covers the record's header, the event's fields and its signature.
        disk.open_file(&name).unwrap().write_at(offset - 73, &[0; 137]).unwrap();
    }
}

#[test]
fn block_with_damage_in_every_copy_of_many_groups_is_assembled() {
    let duration = time_block_repair(LastServer::Down, |disk, server, _, votes| {
        corrupt_event(disk, &votes[1 + 3 * server])
    });
    assert!(duration < Duration::from_secs(60), "{duration:?}");
}

#[test]
fn groups_with_three_damaged_entries_in_every_copy_are_assembled() {
    let duration = time_block_repair(LastServer::Down, |disk, server, _, votes| {
        votes.iter().skip(server).step_by(3).for_each(|vote| corrupt_event(disk, vote));
    });
    assert!(duration < Duration::from_secs(20), "{duration:?}");
}

#[test]
fn peer_that_supplies_nothing_hardly_delays_an_assembly() {
    for last_server in [LastServer::Down, LastServer::Refusing, LastServer::Silent] {
        let duration = time_block_repair(last_server, |disk, server, _, votes| {
            corrupt_event(disk, &votes[1 + 3 * server])
        });
        assert!(duration < Duration::from_secs(20), "{last_server:?}: {duration:?}");
    }
}

#[test]
fn block_is_assembled_beside_a_liar_that_sends_large_entries() {
    let duration = time_block_repair(LastServer::Oversizing, |disk, server, _, votes| {
        corrupt_event(disk, &votes[1 + 3 * server])
    });
    assert!(duration < Duration::from_secs(60), "{duration:?}");
}

#[test]
fn block_is_assembled_beside_a_liar_that_alters_entries() {
    let duration = time_block_repair(LastServer::Lying, |disk, server, group_index, votes| {
        if group_index % 3 == server {
            corrupt_event(disk, &votes[4]);
        }
    });
    assert!(duration < Duration::from_secs(20), "{duration:?}");
}

#[test]
fn block_with_erased_groups_is_assembled() {
    for last_server in [LastServer::Down, LastServer::Lying] {
        let duration = time_block_repair(last_server, |disk, server, group_index, votes| {
            // The server with the only intact copy follows no rotation.
            let offset = 1 + group_index.count_ones() as usize % 2;
            if group_index % 3 == server {
                erase_votes(disk, votes);
            } else if group_index % 3 == (server + offset) % 3 {
                corrupt_event(disk, &votes[0]);
            }
        });
        assert!(duration < BLOCK_REPAIR_TIMEOUT, "{last_server:?}: {duration:?}");
    }
}

/// Overwrites only the record header of the first of `votes`.
fn destroy_header(disk: &MemoryDisk, votes: &[Event]) {
    let (name, offset) = locate_signature(disk, &votes[0]);
    disk.open_file(&name).unwrap().write_at(offset - 73, &[0; 16]).unwrap();
}

#[test]
fn block_with_many_groups_without_a_header_or_an_intact_copy_is_assembled() {
    let duration = time_block_repair(LastServer::Down, |disk, server, group_index, votes| {
        if group_index % 2 == 0 {
            destroy_header(disk, votes);
            corrupt_event(disk, &votes[1 + 3 * server]);
        }
    });
    assert!(duration < BLOCK_REPAIR_TIMEOUT, "{duration:?}");
}

#[test]
fn sole_server_repairs_entries_whose_headers_are_destroyed() {
    for has_manifest in [false, true] {
        let mut federation = TestFederation::start(1, 1);
        let blocks = [3, 30, 30].map(|vote_count| federation.create_votes(vote_count));
        blocks.iter().for_each(|votes| _ = federation.commit(votes));
        let (expected, network) = (federation.read_log(0), &mut federation.network);
        network.stop(0);
        let disk = &network.servers[0].disk;
        // These follow the file's header, a certificate, an intact record and a damaged one.
        for (block_index, index) in [(0, 0), (1, 0), (1, 5), (1, 6)] {
            destroy_header(disk, &blocks[block_index][index..]);
        }
        if !has_manifest {
            remove_manifest_and_fingerprints(disk);
        }
        network.start(0);
        network.run_until(|network| {
            let entries =
                network.get_process(0).log.read_entries(Position(1)..=Position(63), usize::MAX);
            entries.is_ok_and(|entries| entries == expected)
        });
    }
}

#[test]
fn block_with_wrong_verdicts_in_every_copy_of_many_groups_without_a_header_is_assembled() {
    let duration = time_block_repair(LastServer::Down, |disk, server, _, votes| {
        destroy_header(disk, votes);
        let (name, offset) = locate_signature(disk, &votes[1 + 3 * server]);
        disk.flip_bit(&name, 8 * (offset - 53));
    });
    assert!(duration < Duration::from_secs(20), "{duration:?}");
}

#[test]
fn groups_without_a_header_are_assembled_beside_five_liars() {
    const HONEST_COUNT: usize = 11;
    let mut federation = TestFederation::start(16, 16);
    let votes = federation.create_votes(VOTES_PER_GROUP * LARGE_BLOCK_GROUP_COUNT);
    federation.commit(&votes);
    federation.commit_votes(1, 5);
    let (expected, network) = (federation.read_log(0), &mut federation.network);
    for server in 0..16 {
        network.stop(server);
        let disk = &network.servers[server].disk;
        votes.chunks(VOTES_PER_GROUP).for_each(|votes| destroy_header(disk, votes));
        corrupt_event(disk, &votes[20 * server]);
        remove_manifest_and_fingerprints(disk);
    }
    network.link_model = Box::new(|sender, _, message| match message {
        LedgerMessage::UnverifiedEntries { runs, .. } if sender >= HONEST_COUNT => {
            let entries = &mut runs[0].1;
            // No signature covers the day.
            let mut bytes = entries.0.to_vec();
            bytes[0] ^= 1;
            entries.0 = bytes.into();
            Some(Duration::from_millis(1))
        }
        LedgerMessage::Entries { .. } if sender >= HONEST_COUNT => None,
        _ => Some(Duration::from_millis(10)),
    });
    (0..16).for_each(|server| network.start(server));
    let deadline = network.now + BLOCK_REPAIR_TIMEOUT;
    let duration = network.run_until(|network| {
        let get_size = |server| network.get_process(server).log.get_log_size().0;
        network.now >= deadline || (0..HONEST_COUNT).all(|it| get_size(it) == expected.len() as u64)
    });
    assert!(duration < BLOCK_REPAIR_TIMEOUT, "{duration:?}");
}

#[test]
fn the_only_copy_of_a_corrupt_entry_may_lie_behind_a_damaged_block() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    corrupt_event(&network.servers[0].disk, &events[24]);
    corrupt_event(&network.servers[1].disk, &events[12]);
    remove_manifest_and_fingerprints(&network.servers[1].disk);
    (0..2).for_each(|server| network.start(server));
    network.run_until(|network| {
        is_readable(network, 0, 25) && network.get_process(1).log.get_log_size() == Position(460)
    });
}

#[test]
fn an_entry_that_is_corrupt_on_all_servers_is_never_served_and_costs_few_requests() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    (0..4).for_each(|server| corrupt_event(&network.servers[server].disk, &events[14]));
    remove_manifest_and_fingerprints(&network.servers[1].disk);
    (0..4).for_each(|server| network.start(server));
    network.run_for(Duration::from_secs(100));
    assert!(!is_readable(network, 0, 15));
    assert_eq!(network.get_process(1).log.get_log_size(), Position(12));
    let expected =
        UnrepairedRange { first_missing_position: Position(15), has_conflicting_copies: false };
    assert_eq!(network.get_process(1).status.unrepaired_range, Some(expected));
    let served_bytes = network.get_process(0).status.counters.served_bytes;
    assert!(served_bytes < 200_000, "{served_bytes} B");
}

/// Returns the time until the honest servers have assembled a block, or the
/// timeout. Each group is on `copy_count` of them. The last `f` servers have every group, and
/// reverse the entries of each reply if `has_liars` is set. Unless `has_headers`, the first
/// record of each remaining group loses its header.
fn time_assembly_of_scattered_groups(
    server_count: usize,
    copy_count: usize,
    has_liars: bool,
    has_headers: bool,
) -> Duration {
    let mut federation = TestFederation::start(server_count, server_count);
    let (honest_count, id) =
        (federation.federation.committee.get_quorum(), federation.federation.id);
    let votes = federation.create_votes(VOTES_PER_GROUP * 2 * honest_count);
    federation.commit(&votes);
    federation.commit_votes(1, 5);
    let (expected, network) = (federation.read_log(0), &mut federation.network);
    for server in 0..server_count {
        network.stop(server);
        let disk = &network.servers[server].disk;
        for (group_index, votes) in votes.chunks(VOTES_PER_GROUP).enumerate() {
            if server < honest_count && (group_index + server) % honest_count >= copy_count {
                erase_votes(disk, votes);
            } else if !has_headers {
                destroy_header(disk, votes);
            }
        }
        remove_manifest_and_fingerprints(disk);
    }
    network.link_model = Box::new(move |sender, _, message| match message {
        _ if sender < honest_count || !has_liars => Some(Duration::from_millis(10)),
        LedgerMessage::UnverifiedEntries { runs, salvaged_runs, .. } => {
            alter_runs(&id, runs, |entries| entries.reverse());
            alter_runs(&id, salvaged_runs, |entries| entries[0].day = Day(1));
            Some(Duration::from_millis(10))
        }
        LedgerMessage::Entries { .. } => None,
        _ => Some(Duration::from_millis(10)),
    });
    (0..server_count).for_each(|server| network.start(server));
    time_log_completion(network, honest_count, &expected)
}

/// Returns the time until the first `server_count` servers have stored `expected`, or the timeout.
fn time_log_completion(network: &mut Network, server_count: usize, expected: &[Entry]) -> Duration {
    let deadline = network.now + BLOCK_REPAIR_TIMEOUT;
    let duration = network.run_until(|network| {
        let get_size = |server| network.get_process(server).log.get_log_size().0;
        network.now >= deadline || (0..server_count).all(|it| get_size(it) == expected.len() as u64)
    });
    for log in (0..server_count).map(|server| &network.get_process(server).log) {
        let entries = log.read_entries(Position(1)..=log.get_log_size(), usize::MAX).unwrap();
        assert!(expected.starts_with(&entries), "a server has stored a wrong entry");
    }
    duration
}

/// Returns the time until a block with `day_count` days is assembled. Each coin
/// is intact on one server.
fn time_assembly_with_damaged_coins(server_count: usize, day_count: u32) -> Duration {
    let mut federation = TestFederation::start(server_count, server_count);
    let votes = federation.create_votes(day_count as usize + 1);
    for day in 0..=day_count {
        let statement = Statement::DayEnd { day: Day(day), proof_digest: Default::default() };
        let certificate = DayCertificate {
            day: Day(day),
            proof_digest: Default::default(),
            quorum: federation.sign_statement(&statement),
        };
        let certificates = Vec::from_iter((day < day_count).then_some(certificate));
        let (index, events) = (u64::from(day) + 1, &votes[day as usize..][..1]);
        (0..server_count).for_each(|it| federation.send_commit(it, index, events, &certificates));
    }
    federation.network.run_for(Duration::from_millis(100));
    let checkpoint = *federation.network.get_process(0).checkpoints.last().unwrap();
    assert_eq!(checkpoint.day, Day(day_count));
    let certificate = Box::new(federation.sign_checkpoint(checkpoint));
    for server in 0..server_count {
        federation.send_request(server, LedgerRequest::Certify(certificate.clone()));
    }
    federation.certificates.resize(day_count as usize + 1, *certificate);
    federation.commit_votes(2, 40);
    let (expected, network) = (federation.read_log(0), &mut federation.network);
    for server in 0..server_count {
        network.stop(server);
        let disk = &network.servers[server].disk;
        let (name, _) = locate_signature(disk, &votes[0]);
        let segment = disk.open_file(&name).unwrap().read_at(0, usize::MAX).unwrap();
        for index in (1..=day_count as u8).filter(|it| usize::from(*it) % server_count != server) {
            let offset = segment.windows(32).position(|it| it == [index; 32]).unwrap();
            disk.flip_bit(&name, 8 * (offset + 8 + server) as u64);
        }
        destroy_header(disk, &votes);
        remove_manifest_and_fingerprints(disk);
    }
    (0..server_count).for_each(|server| network.start(server));
    time_log_completion(network, server_count, &expected)
}

#[test]
fn scattered_groups_without_a_header_are_assembled() {
    for (server_count, copy_count) in [(4, 3), (4, 1), (7, 1), (10, 7)] {
        let duration = time_assembly_of_scattered_groups(server_count, copy_count, true, false);
        assert!(duration < BLOCK_REPAIR_TIMEOUT, "{copy_count} of {server_count}: {duration:?}");
    }
}

/// Three liars agree on a wrong copy of the entries that only one honest server has.
#[test]
fn colluding_liars_do_not_outvote_the_only_honest_copy() {
    let duration = time_assembly_of_scattered_groups(10, 4, true, false);
    assert!(duration < BLOCK_REPAIR_TIMEOUT, "regression with four honest copies: {duration:?}");
    let duration = time_assembly_of_scattered_groups(10, 1, true, false);
    assert!(duration < BLOCK_REPAIR_TIMEOUT, "one honest copy: {duration:?}");
}

/// Returns the time in which a sole server repairs the entries `indexes` of one block.
fn time_repair_without_verdicts(indexes: &[usize]) -> Duration {
    let mut federation = TestFederation::start(1, 1);
    let votes = federation.create_votes(10);
    federation.commit(&votes);
    federation.commit_votes(1, 5);
    let (expected, network) = (federation.read_log(0), &mut federation.network);
    network.stop(0);
    let disk = &network.servers[0].disk;
    for &index in indexes {
        destroy_header(disk, &votes[index..]);
        let (name, offset) = locate_signature(disk, &votes[index]);
        disk.flip_bit(&name, 8 * (offset - 53) + 1);
    }
    remove_manifest_and_fingerprints(disk);
    network.start(0);
    time_log_completion(network, 1, &expected)
}

#[test]
fn sole_server_repairs_two_entries_without_verdicts_checksums_and_fingerprints() {
    assert!(time_repair_without_verdicts(&[2, 7]) < BLOCK_REPAIR_TIMEOUT);
}

#[test]
#[should_panic(expected = "known issue journal-02")]
fn sole_server_repairs_three_entries_without_verdicts_checksums_and_fingerprints() {
    let duration = time_repair_without_verdicts(&[2, 5, 8]);
    assert!(duration < BLOCK_REPAIR_TIMEOUT, "known issue journal-02");
}

/// Of four entries with a wrong day and verdict, the first has also lost its header.
#[test]
fn sole_server_recomputes_corrupt_days_and_verdicts() {
    for has_manifest in [false, true] {
        let mut federation = TestFederation::start(1, 1);
        federation.finish_day();
        let events =
            [EventKind::Vote, EventKind::Registration, EventKind::Post, EventKind::Registration]
                .map(|kind| federation.create_event(IMPORTED_ACCOUNT + 1, kind));
        federation.commit(&events);
        federation.commit_votes(4, 100);
        let (expected, network) = (federation.read_log(0), &mut federation.network);
        network.stop(0);
        let disk = &network.servers[0].disk;
        for (name, offset) in events.iter().map(|event| locate_signature(disk, event)) {
            disk.flip_bit(&name, 8 * (offset - 57) + 1);
            disk.flip_bit(&name, 8 * (offset - 53));
        }
        destroy_header(disk, &events);
        if !has_manifest {
            remove_manifest_and_fingerprints(disk);
        }
        network.start(0);
        let positions = Position(1)..=Position(expected.len() as u64);
        network.run_until(|network| {
            let entries = network.get_process(0).log.read_entries(positions.clone(), usize::MAX);
            entries.is_ok_and(|entries| entries == expected)
        });
    }
}

#[test]
fn scattered_groups_are_assembled_beside_liars_that_reorder_entries() {
    for (server_count, copy_count) in [(4, 1), (7, 1), (10, 7)] {
        let duration = time_assembly_of_scattered_groups(server_count, copy_count, true, true);
        assert!(duration < BLOCK_REPAIR_TIMEOUT, "{server_count} servers: {duration:?}");
    }
}

#[test]
fn groups_that_need_every_honest_server_are_assembled_beside_three_liars() {
    let duration = time_assembly_of_scattered_groups(10, 1, false, true);
    assert!(duration < BLOCK_REPAIR_TIMEOUT, "control: {duration:?}");
    let duration = time_assembly_of_scattered_groups(10, 1, true, true);
    assert!(duration < BLOCK_REPAIR_TIMEOUT, "{duration:?}");
}

#[test]
fn block_is_assembled_from_the_only_intact_copy_of_its_coin() {
    for server_count in [4, 7, 16] {
        let duration = time_assembly_with_damaged_coins(server_count, 1);
        assert!(duration < BLOCK_REPAIR_TIMEOUT, "{server_count} servers: {duration:?}");
    }
}

#[test]
fn block_is_assembled_from_the_only_intact_copies_of_four_coins() {
    let duration = time_assembly_with_damaged_coins(4, 4);
    assert!(duration < BLOCK_REPAIR_TIMEOUT, "{duration:?}");
}

/// Each entry has one honest copy, and three liars agree on another one.
#[test]
fn colluding_liars_are_reported_and_delay_no_repair_once_each_entry_has_an_honest_copy() {
    const HONEST_COUNT: usize = 7;
    for has_fingerprints in [true, false] {
        let mut federation = TestFederation::start(10, 10);
        let (votes, id) = (federation.create_votes(HONEST_COUNT), federation.federation.id);
        federation.commit(&votes);
        federation.commit_votes(1, 5);
        let (expected, network) = (federation.read_log(0), &mut federation.network);
        for server in 0..10 {
            // The copy is synced, so the power loss keeps the offset table.
            network.servers[server].disk = network.servers[server].disk.copy();
            network.stop(server);
            let (disk, mut lost_votes) = (&network.servers[server].disk, votes.clone());
            if server < HONEST_COUNT {
                lost_votes.remove(server);
                erase_votes(disk, &lost_votes);
            }
            if !has_fingerprints {
                remove_manifest_and_fingerprints(disk);
            }
        }
        network.link_model = Box::new(move |sender, _, message| {
            if let (HONEST_COUNT.., LedgerMessage::UnverifiedEntries { runs, .. }) =
                (sender, message)
            {
                alter_runs(&id, runs, |entries| entries.iter_mut().for_each(|it| it.day = Day(1)));
            }
            Some(Duration::from_millis(if sender < HONEST_COUNT { 10 } else { 1 }))
        });
        (0..10).filter(|server| *server != 1).for_each(|server| network.start(server));
        if !has_fingerprints {
            // Only the liars send the entry of server 1.
            network.run_for(Duration::from_secs(5));
            let process = network.get_process(0);
            assert_eq!(process.log.get_log_size(), Position(0));
            assert!(process.status.unrepaired_range.unwrap().has_conflicting_copies);
        }
        network.start(1);
        let duration = time_log_completion(network, HONEST_COUNT, &expected);
        assert!(duration < Duration::from_secs(10), "{has_fingerprints}: {duration:?}");
    }
}
