//! Resumes beside changes of members and keys (M13).

use crate::federation::{Load, TestFederation};
use crate::support::command::CommandResult;
use crate::support::mirror::save_event;
use crate::support::wait_until;
use crate::{format_additions, format_options};
use serde_json::Value;
use std::fs;

const FOUNDERS: [usize; 4] = [0, 1, 2, 3];

/// A day that ends while the members stop would give them logs of different lengths.
pub fn start_federation(server_count: usize) -> TestFederation {
    TestFederation::start_with(4, server_count, |spec| {
        spec.parameters.day_min_duration_ms = 600_000;
        spec.parameters.gc_depth = 20;
    })
}

pub fn fetch_status(federation: &TestFederation, index: usize) -> Value {
    let result = federation.run(&format!("status --json --server {}", federation.urls[index]));
    serde_json::from_str(&result.stdout).unwrap_or_default()
}

pub fn remove_data(federation: &TestFederation, index: usize) {
    fs::remove_dir_all(federation.get_home(index).get_data_directory()).unwrap();
}

pub fn run_step(federation: &TestFederation, index: usize, step: &str) -> CommandResult {
    federation.run_as(index, &format!("resume {step} --dir resume"))
}

/// Repeats a refused `step` with the `--discard-after` that the refusal prints.
pub fn force_step(federation: &TestFederation, index: usize, step: &str) -> CommandResult {
    let refusal = run_step(federation, index, step).stderr;
    let (_, position) = refusal.rsplit_once("--discard-after ").expect(&refusal);
    let position = position.split_whitespace().next().unwrap();
    run_step(federation, index, &format!("{step} --discard-after {position}"))
}

/// Saves an event, stops founder 0, passes the proposal with `options`, and removes the `data/` of all
/// other servers. Returns the last position of founder 0.
fn lose_change(federation: &mut TestFederation, joiners: &[usize], options: &str) -> u64 {
    save_event(&federation.cluster, &federation.urls[0]);
    // The others must download that event, and cannot compute its commit from the DAG.
    let round = fetch_status(federation, 0)["round"].as_u64().unwrap();
    wait_until("the DAG has left the event", || {
        fetch_status(federation, 0)["round"].as_u64() > Some(round + 60)
    });
    let position = fetch_status(federation, 0)["committed_position"].as_u64().unwrap();
    let transition_count = fetch_status(federation, 0)["configuration_number"].as_u64().unwrap();
    federation.kill(0);
    joiners.iter().for_each(|index| federation.start_joiner(*index, ""));
    federation.pass_proposal(&[1, 2, 3], options);
    let others = [&FOUNDERS[1..], joiners].concat();
    for index in &others {
        wait_until("the home has the chain", || {
            federation.get_home(*index).read_chain().unwrap().len() as u64 == transition_count + 1
        });
    }
    others.iter().for_each(|index| federation.kill(*index));
    others.iter().for_each(|index| remove_data(federation, *index));
    position
}

/// Starts the founders, and waits until they have the log of founder 0, which has reached `position`.
fn download_first_log(federation: &mut TestFederation, position: u64) {
    FOUNDERS.iter().for_each(|index| federation.start_server(*index));
    wait_until("the founders have the same commit", || {
        let statuses = FOUNDERS.map(|index| fetch_status(federation, index));
        statuses.iter().all(|it| {
            it["committed_position"].as_u64() >= Some(position)
                && it["commit_index"] == statuses[0]["commit_index"]
        })
    });
}

fn resume_first_log(federation: &mut TestFederation, position: u64) {
    download_first_log(federation, position);
    resume_founders(federation, 0);
}

fn resume_founders(federation: &mut TestFederation, configuration_number: u32) {
    FOUNDERS.iter().for_each(|index| federation.kill(*index));
    FOUNDERS.iter().for_each(|index| _ = run_step(federation, *index, "export").expect_success());
    force_step(federation, 0, "plan").expect_success();
    for step in ["sign", "finish"] {
        FOUNDERS.iter().for_each(|it| _ = force_step(federation, *it, step).expect_success());
    }
    FOUNDERS.iter().for_each(|index| federation.start_server(*index));
    federation.wait_for_members(&FOUNDERS, configuration_number);
}

#[test]
fn a_joiner_that_follows_a_resume_has_no_lost_disk() {
    let mut federation = start_federation(6);
    federation.resume_members(&FOUNDERS);
    // The members link to the joiner from now on. The change waits for the silent second one.
    federation.create_joiner(4, "");
    federation.create_joiner(5, "");
    federation.pass_proposal(&[0, 1, 2], &format_additions(&[4, 5]));
    federation.start_server(4);
    let home = federation.get_home(4);
    wait_until("the joiner follows the epoch", || home.get_epoch_path().exists());
    // Without members the joiner gets no record ordered.
    FOUNDERS.iter().for_each(|index| federation.kill(*index));
    federation.kill(4);
    assert!(!has_lost_wal(&federation, 4));
}

fn has_lost_wal(federation: &TestFederation, index: usize) -> bool {
    let home = federation.get_home(index);
    let (federation, keys) = (home.read_federation().unwrap(), home.read_member_keys().unwrap());
    let storage = home.open_storage(&federation, keys, &home.read_config().unwrap()).unwrap();
    storage.wal_contents.get_signing_state().1
}

#[test]
fn a_joiner_with_an_empty_disk_stores_that_it_has_signed_nothing() {
    let mut federation = start_federation(6);
    (4..6).for_each(|index| federation.create_joiner(index, ""));
    remove_data(&federation, 4);
    federation.start_server(4);
    federation.wait_for_status(4, "is_recovering", true);
    // The change waits for the silent second joiner.
    federation.pass_proposal(&[0, 1, 2], &format_additions(&[4, 5]));
    federation.wait_for_status(4, "is_recovering", false);
    // The status precedes the write.
    wait_until("the write-ahead log is intact", || {
        federation.kill(4);
        let is_lost = has_lost_wal(&federation, 4);
        federation.start_server(4);
        federation.wait_for_status(4, "is_recovering", false);
        !is_lost
    });
}

#[test]
fn members_finish_a_resume_whatever_changes_they_have_missed() {
    let mut federation = start_federation(7);
    // Founder 0 misses all changes, and joiner 4 loses its disk.
    federation.kill(0);
    (4..7).for_each(|index| federation.start_joiner(index, ""));
    federation.pass_proposal(&[1, 2, 3], &format_additions(&[4, 5, 6]));
    federation.wait_for_status(4, "configuration_number", 1);
    wait_until("the home has the chain", || federation.get_home(4).get_chain_path().exists());
    federation.kill(4);
    remove_data(&federation, 4);
    let signers = [1, 2, 3, 5, 6];
    signers.iter().for_each(|it| _ = federation.wait_for_status(*it, "configuration_number", 1));
    federation.resume_members(&signers);
    signers.iter().for_each(|it| _ = federation.wait_for_status(*it, "state", "current"));
    federation.rotate_keys(&[1]);

    let directory = federation.cluster.get_directory().to_owned();
    let rename_file = |from: &str, to: &str| fs::rename(directory.join(from), directory.join(to));
    rename_file("resume/chain.bin", "chain.bin").unwrap();
    run_step(&federation, 0, "finish").expect_failure(1, "chain.bin");
    rename_file("chain.bin", "resume/chain.bin").unwrap();
    // Four signatures are a quorum of the founders, and none of the seven members.
    rename_file("resume/signature-1.bin", "signature.bin").unwrap();
    run_step(&federation, 0, "finish").expect_failure(1, "a quorum is 5 servers");
    rename_file("signature.bin", "resume/signature-1.bin").unwrap();
    for index in [0, 4] {
        run_step(&federation, index, "finish").expect_success();
        federation.start_server(index);
    }
    federation.wait_for_members(&[0, 1, 2, 3, 4, 5, 6], 2);
    // A backup from before the resume, with the chain from after it.
    wait_until("the home has the chain", || {
        federation.get_home(4).read_chain().unwrap().len() == 2
    });
    federation.kill(4);
    remove_data(&federation, 4);
    fs::remove_file(federation.get_home(4).get_epoch_path()).unwrap();
    run_step(&federation, 4, "finish").expect_success();
    assert_eq!(federation.get_home(4).read_chain().unwrap().len(), 2);
    federation.start_server(4);
    federation.wait_for_members(&[0, 1, 2, 3, 4, 5, 6], 2);
}

#[test]
fn a_resume_voids_an_addition_that_only_the_homes_know() {
    let mut federation = start_federation(5);
    let position = lose_change(&mut federation, &[4], &format_additions(&[4]));
    let chain_path = federation.get_home(1).get_chain_path();
    let void_chain = fs::read(&chain_path).unwrap();
    resume_first_log(&mut federation, position);
    assert!(federation.get_home(1).read_chain().unwrap().is_empty());

    // A backup of release 0.4.0 has the void transition.
    federation.kill(1);
    remove_data(&federation, 1);
    fs::write(&chain_path, void_chain).unwrap();
    federation.start_server(1);
    federation.wait_for_members(&FOUNDERS, 0);
    wait_until("the home has no transition", || {
        federation.get_home(1).read_chain().unwrap().is_empty()
    });
}

#[test]
fn a_joiner_whose_addition_is_void_asks_for_finish_and_is_added_again() {
    let mut federation = start_federation(5);
    let position = lose_change(&mut federation, &[4], &format_additions(&[4]));
    resume_first_log(&mut federation, position);
    // The members do not know the joiner's key, so only a chain exchange tells it their epoch.
    federation.start_server(4);
    federation.wait_for_cause(4, "peer_epoch_mismatch");
    federation.wait_for_cause(4, "run `rampart resume finish");
    federation.kill(4);
    assert_eq!(federation.get_home(4).read_chain().unwrap().len(), 1);
    force_step(&federation, 4, "finish").expect_success();
    federation.start_server(4);
    federation.wait_for_cause(4, "joining");
    federation.pass_proposal(&[0, 1, 2], &format_additions(&[4]));
    federation.wait_for_members(&[0, 1, 2, 3, 4], 1);
}

#[test]
fn a_resume_voids_an_addition_that_only_the_homes_know_after_a_rotation() {
    let mut federation = start_federation(5);
    federation.rotate_keys(&[1]);
    federation.wait_for_members(&FOUNDERS, 1);
    let position = lose_change(&mut federation, &[4], &format_additions(&[4]));
    download_first_log(&mut federation, position);
    wait_until("the founders have their coin shares", || {
        (FOUNDERS.iter())
            .all(|it| federation.get_home(*it).get_data_directory().join("coin-1").exists())
    });
    resume_founders(&mut federation, 1);
}

#[test]
fn servers_join_a_pruned_log_that_ends_before_their_chain() {
    let mut federation = TestFederation::start_with(4, 5, |spec| {
        let parameters = &mut spec.parameters;
        (parameters.segment_bytes, parameters.stripe_entry_count) = (32 << 10, 64);
        (parameters.replay_window, parameters.day_min_duration_ms) = (400, 600_000);
        parameters.gc_depth = 20;
        spec.config_overrides.insert("max_disk_bytes".into(), 1.into());
    });
    let load = Load::start_with_batches(federation.create_client(), 50);
    wait_until("founder 0 prunes", || {
        fetch_status(&federation, 0)["history"]["first_indexed_position"].as_u64() > Some(1)
    });
    load.stop();
    let position = lose_change(&mut federation, &[4], &format_additions(&[4]));
    download_first_log(&mut federation, position);
}

#[test]
fn a_restored_server_replaces_a_void_transition() {
    let mut federation = start_federation(5);
    let position = lose_change(&mut federation, &[], "--set post_min_age=5");
    let chain_path = federation.get_home(1).get_chain_path();
    let void_chain = fs::read(&chain_path).unwrap();
    resume_first_log(&mut federation, position);
    federation.pass_proposal(&[0, 1, 2], "--set post_min_age=6");
    federation.wait_for_members(&FOUNDERS, 1);
    federation.start_joiner(4, "");
    federation.pass_proposal(&[0, 1, 2], &format_additions(&[4]));
    federation.wait_for_members(&[0, 1, 2, 3, 4], 2);

    federation.kill(1);
    remove_data(&federation, 1);
    fs::write(&chain_path, void_chain).unwrap();
    federation.start_server(1);
    federation.wait_for_members(&[0, 1, 2, 3, 4], 2);
    wait_until("the home has the true chain", || {
        let read_chain = |index| federation.get_home(index).read_chain().unwrap();
        read_chain(1).iter().map(|it| &it.change).eq(read_chain(0).iter().map(|it| &it.change))
    });
}

#[test]
fn operators_discard_a_change_that_has_retired_most_keys() {
    let mut federation = start_federation(7);
    // The removed founders keep their keys in the backups that they restore.
    let read_keys = |index| fs::read(federation.get_home(index).get_secrets_path()).unwrap();
    let founder_keys = FOUNDERS.map(read_keys);
    let options =
        format!("{} {}", format_additions(&[4, 5, 6]), format_options("remove", &[0, 1, 2], ""));
    let position = lose_change(&mut federation, &[4, 5, 6], &options);
    for index in FOUNDERS {
        let home = federation.get_home(index);
        fs::remove_dir_all(home.get_keys_directory()).unwrap();
        fs::create_dir(home.get_keys_directory()).unwrap();
        home.write_secrets(&serde_json::from_slice(&founder_keys[index]).unwrap()).unwrap();
    }

    // The founders' certificates now look like those of stolen keys.
    FOUNDERS.iter().for_each(|index| federation.start_server(*index));
    wait_until("founder 0 has the transition", || federation.get_home(0).get_chain_path().exists());
    // A download stalls for 4 s before signers among the newest members suffice.
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert_eq!(fetch_status(&federation, 3)["committed_position"], 0);
    FOUNDERS.iter().for_each(|index| federation.kill(*index));
    FOUNDERS.iter().for_each(|index| _ = run_step(&federation, *index, "export").expect_success());
    let remedy = format!("resume follow --epoch 0 --discard-changes-after {position}");
    force_step(&federation, 0, "plan").expect_failure(1, &remedy);
    federation
        .run_as(0, "resume follow --epoch 0 --discard-changes-after 0")
        .expect_failure(1, "expected at least");
    FOUNDERS.iter().for_each(|index| _ = federation.run_as(*index, &remedy).expect_success());
    resume_first_log(&mut federation, position);
}
