//! The proofs of ended days survive the loss of any disks.

use crate::{federation::TestFederation, network::Network};
use rampart_core::ledger::DayRecordKey;
use rampart_storage::Disk;
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::Day;
use std::{ops::Range, time::Duration};

/// Exceeds the number of proofs that are requested or verified at once.
const DAY_COUNT: u32 = 40;
/// Exceeds the duration of every test.
const STALLED_JOB_DURATION: Duration = Duration::from_secs(100_000);

fn create_federation(day_count: u32) -> TestFederation {
    let mut federation = TestFederation::start(4, 4);
    (0..day_count).for_each(|_| _ = federation.finish_day());
    // The progress record then holds the final `verified_day`.
    federation.network.run_for(Duration::from_secs(10));
    federation
}

fn read_proofs(network: &Network, server: usize, days: Range<u32>) -> Option<Vec<Vec<u8>>> {
    let log = &network.get_process(server).log;
    days.map(|day| log.read_day_record(DayRecordKey::Proof(Day(day))).unwrap()).collect()
}

/// Deletes the proofs of `days` on all servers, and restarts them.
fn delete_proofs(network: &mut Network, days: Range<u32>) {
    (0..4).for_each(|server| network.stop(server));
    for server in 0..4 {
        for day in days.clone() {
            network.servers[server].disk.remove_file(&format!("day-proof-{day}")).unwrap();
        }
        network.start(server);
    }
}

#[test]
fn proofs_survive_wiping_each_server_before_any_verification_completes() {
    let mut federation = create_federation(DAY_COUNT);
    let expected = read_proofs(&federation.network, 0, 0..DAY_COUNT).unwrap();
    federation.network.verification_duration = STALLED_JOB_DURATION;
    for server in 0..4 {
        federation.network.stop(server);
        federation.network.servers[server].disk = MemoryDisk::new();
        federation.network.start(server);
        federation.set_target(server);
        federation.wait_for_catch_up(server);
        federation.network.run_for(Duration::from_secs(1));
        assert!(read_proofs(&federation.network, server, 0..DAY_COUNT).as_ref() == Some(&expected));
        assert_eq!(federation.network.get_process(server).status.verified_day, Day(0));
    }
}

#[test]
fn proofs_that_no_server_holds_are_recomputed() {
    let mut network = create_federation(3).network;
    let expected = read_proofs(&network, 0, 0..3).unwrap();
    delete_proofs(&mut network, 0..3);
    network.run_for(Duration::from_secs(15));
    assert!((0..4).all(|server| read_proofs(&network, server, 0..3).as_ref() == Some(&expected)));
}

#[test]
fn unavailable_proofs_do_not_block_the_fetch_of_later_ones() {
    let mut network = create_federation(DAY_COUNT).network;
    network.verification_duration = STALLED_JOB_DURATION;
    let last_day = DAY_COUNT - 1;
    network.servers[0].disk.flip_bit(&format!("day-proof-{last_day}"), 800);
    delete_proofs(&mut network, 0..last_day);
    network.run_until(|network| read_proofs(network, 0, last_day..DAY_COUNT).is_some());
}

#[test]
fn corrupt_proof_is_fetched_again_after_a_failed_read() {
    let mut network = create_federation(2).network;
    let expected = read_proofs(&network, 0, 0..2).unwrap();
    network.servers[0].disk.flip_bit("day-proof-0", 800);
    assert_eq!(read_proofs(&network, 0, 0..2), None);
    network.run_for(Duration::from_secs(2));
    assert_eq!(read_proofs(&network, 0, 0..2), Some(expected));
}

#[test]
fn unavailable_proofs_do_not_delay_the_download() {
    let mut federation = create_federation(DAY_COUNT);
    federation.network.verification_duration = STALLED_JOB_DURATION;
    delete_proofs(&mut federation.network, 0..DAY_COUNT);
    federation.network.stop(3);
    federation.commit_votes(40, 50);
    federation.network.link_model = Box::new(|_, _, _| Some(Duration::from_millis(150)));
    federation.network.start(3);
    federation.network.run_for(Duration::from_secs(1));
    federation.set_target(3);
    // One chunk in each round trip would take 18 s.
    let duration = federation.wait_for_catch_up(3);
    assert!(duration < Duration::from_secs(4), "{duration:?}");
}

#[test]
fn many_missing_proofs_are_recomputed_without_a_pause_after_each() {
    let mut network = create_federation(DAY_COUNT).network;
    delete_proofs(&mut network, 0..DAY_COUNT);
    network.link_model = Box::new(|_, _, _| None);
    let duration = network.run_until(|network| read_proofs(network, 0, 0..DAY_COUNT).is_some());
    assert!(duration < Duration::from_secs(25), "{duration:?}");
}
