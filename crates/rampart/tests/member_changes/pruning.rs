//! A federation that prunes its log replaces every founder.

use crate::federation::{Load, TestFederation};
use crate::support::wait_until;
use rampart_server::{Config, Home};
use rampart_types::api::DiskLimit;
use std::fs;

const FOUNDER_COUNT: usize = 7;

fn get_first_position(federation: &TestFederation, index: usize) -> u64 {
    let status = federation.wait_for_status(index, "state", "current");
    status["history"]["first_indexed_position"].as_u64().unwrap()
}

fn delete_server(federation: &mut TestFederation, index: usize) {
    federation.kill(index);
    fs::remove_dir_all(federation.cluster.get_home(index)).unwrap();
}

#[test]
#[ignore = "takes over a minute; docs/benchmarks.md has the command"]
fn every_receipt_and_entry_outlasts_all_founders_although_some_vanish_and_all_servers_prune() {
    let mut federation = TestFederation::start_with(FOUNDER_COUNT, 2 * FOUNDER_COUNT, |spec| {
        let parameters = &mut spec.parameters;
        (parameters.segment_bytes, parameters.stripe_entry_count) = (32 << 10, 64);
        (parameters.replay_window, parameters.day_min_duration_ms) = (1000, 4000);
        spec.config_overrides.insert("max_disk_bytes".into(), 1.into());
    });
    let load = Load::start_with_batches(federation.create_client(), 200);
    wait_until("the founders prune", || {
        (0..FOUNDER_COUNT).all(|index| get_first_position(&federation, index) > 500)
    });
    // In each change, the last founder leaves with notice, and the others have vanished before it.
    for (founders, number) in [0..2, 2..5, 5..7].into_iter().zip(1..) {
        let leaving = founders.end - 1;
        (founders.start..leaving).for_each(|index| delete_server(&mut federation, index));
        federation.save_chain(leaving);
        let mut options = Vec::new();
        for (founder, joiner) in founders.clone().map(|it| (it, it + FOUNDER_COUNT)) {
            federation.create_joiner(joiner, "--configurations chain.json");
            let home =
                Home::new(federation.cluster.get_directory().join(format!("server-{joiner}")));
            let max_disk_bytes = Some(DiskLimit::Bytes(1));
            home.write_config(&Config { max_disk_bytes, ..home.read_config().unwrap() }).unwrap();
            federation.start_server(joiner);
            options.push(format!("--replace server-{founder}=server-{joiner}/descriptor.json"));
        }
        federation.pass_proposal(&Vec::from_iter(leaving..leaving + 5), &options.join(" "));
        federation
            .wait_for_members(&Vec::from_iter(founders.end..founders.end + FOUNDER_COUNT), number);
        federation.wait_for_status(leaving, "role", "removed");
        delete_server(&mut federation, leaving);
        load.wait_for_receipts();
    }
    let receipts = load.stop();
    let members = FOUNDER_COUNT..2 * FOUNDER_COUNT;
    let first_position = members.clone().map(|index| get_first_position(&federation, index)).min();
    assert!(first_position > Some(500), "a member has the first entries: {first_position:?}");

    // The history also outlasts a restart of all members, without `f` of them.
    members.clone().for_each(|index| federation.kill(index));
    members.clone().skip(2).for_each(|index| federation.start_server(index));
    members.skip(2).for_each(|index| _ = federation.wait_for_status(index, "state", "current"));
    let started_at = std::time::Instant::now();
    assert_eq!(federation.verify_receipts(&receipts), 4);
    println!("the client has read and verified them in {:?}", started_at.elapsed());
    let pause = receipts.windows(2).map(|it| it[1].0 - it[0].0).max().unwrap();
    println!(
        "{} receipts, at most {pause:?} apart; pruned up to {first_position:?}",
        receipts.len()
    );
    federation.kill(13);
    federation.run_as(13, "audit").expect_success();
}

#[test]
fn a_handover_waits_for_no_unsealed_body_that_all_members_have_erased() {
    let federation = TestFederation::start(5, 5);
    let receipt = crate::support::mirror::save_event(&federation.cluster, &federation.urls[0]);
    let position = rampart_types::Position(receipt["entry"]["position"].as_u64().unwrap());
    for index in 0..5 {
        federation.wait_for_position(index, position);
        federation.run_as(index, &format!("erase --position {position}")).expect_success();
    }
    federation.pass_proposal(&[0, 1, 2, 3], "--remove server-4 --set min_member_count=4");
    federation.wait_for_status(4, "role", "removed");
}

#[test]
fn a_removal_that_leaves_too_few_shards_gets_a_warning_and_cannot_ignore_the_churn_limit() {
    let federation = TestFederation::start(4, 4);
    let arguments = "proposal create --set min_member_count=1 --remove server-1 --remove server-2 \
                     --remove server-3";
    let reason = "of the reachable members with shards, but 2 are needed";
    federation.run_as(0, &format!("{arguments} --ignore-churn-limit")).expect_failure(1, reason);
    let result = federation.run_as(0, arguments);
    assert!(result.exit_code == Some(0) && result.stderr.contains(reason), "{result:?}");
}
