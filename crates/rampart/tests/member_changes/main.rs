//! Servers join, leave and rotate their keys, through the commands of real operators.

mod evidence;
mod federation;
mod fork_resolution;
mod forks;
mod keys;
#[allow(dead_code)]
#[path = "../api_cluster/mock_server.rs"]
mod mock_server;
mod policies;
mod pruning;
mod resumes;
mod retired_keys;
mod returns;
#[path = "../support/mod.rs"]
mod support;
mod unknown_state;

use federation::{Load, TestFederation};
use rampart_client::ServerClient;
use rampart_types::{EventKind, crypto::AccountSigner};
use std::fs;
use std::time::{Duration, Instant};
use support::mirror::{TestMirror, save_event};
use support::wait_until;

fn list_key_files(federation: &TestFederation, index: usize) -> Vec<String> {
    let entries =
        fs::read_dir(federation.cluster.get_directory().join(format!("server-{index}/keys")))
            .unwrap();
    entries.map(|it| it.unwrap().file_name().into_string().unwrap()).collect()
}

fn format_options(option: &str, indexes: &[usize], suffix: &str) -> String {
    indexes.iter().map(|it| format!("--{option} server-{it}{suffix}")).collect::<Vec<_>>().join(" ")
}

fn format_additions(indexes: &[usize]) -> String {
    format_options("add", indexes, "/descriptor.json")
}

#[test]
fn four_servers_become_seven_then_four_then_a_disjoint_set_under_load() {
    let mut federation = TestFederation::start(4, 11);
    let load = Load::start(federation.create_client());
    (4..11).for_each(|index| federation.start_joiner(index, ""));
    let causes = federation.wait_for_status(4, "role", "mirror")["causes"].to_string();
    assert!(causes.contains("joining"), "{causes}");
    load.wait_for_receipts();
    federation.pass_proposal(&[0, 1, 2], &format_additions(&[4, 5, 6]));
    federation.wait_for_members(&[0, 1, 2, 3, 4, 5, 6], 1);
    load.wait_for_receipts();

    // Server 2 leaves without notice.
    federation.kill(2);
    federation.pass_proposal(
        &[4, 0, 1, 3, 5],
        &(format_options("remove", &[0, 2, 5], "") + " --set min_member_count=4"),
    );
    federation.wait_for_members(&[1, 3, 4, 6], 2);
    load.wait_for_receipts();
    let mirror = TestMirror::start(&federation.cluster, &federation.urls[6..7]);
    mirror.wait_for_state("current");

    let options = format!(
        "{} {}",
        format_additions(&[7, 8, 9, 10]),
        format_options("remove", &[1, 3, 4, 6], "")
    );
    federation.pass_proposal(&[6, 1, 3], &options);
    federation.wait_for_members(&[7, 8, 9, 10], 3);
    mirror.wait_for_status("follows the change", |status| status["configuration_number"] == 3);
    for index in [0, 1, 3, 4, 5, 6] {
        federation.wait_for_status(index, "role", "removed");
        wait_until("the founder's keys are deleted", || {
            list_key_files(&federation, index) == ["member.json"]
        });
        federation.kill(index);
    }
    federation.kill(10);
    fs::remove_dir_all(federation.cluster.get_directory().join("server-10/data")).unwrap();
    federation.start_server(10);
    federation.wait_for_members(&[7, 8, 9, 10], 3);
    load.wait_for_receipts();
    let receipts = load.stop();
    let pause = receipts.windows(2).map(|it| it[1].0 - it[0].0).max().unwrap();
    println!("{} receipts, at most {pause:?} apart", receipts.len());

    assert_eq!(federation.verify_receipts(&receipts), 4);
    federation.kill(10);
    federation.run_as(10, "audit").expect_success();
    // A joiner and a removed founder have no `keys/server.json`.
    let position = receipts[0].1.entry.position;
    for index in [10, 0] {
        federation.run_as(index, &format!("erase --position {position}")).expect_success();
    }
    federation.run(&format!("migrate --home {}", mirror.home)).expect_success();
}

#[test]
fn members_rotate_keys_behind_an_operator_key_and_leave() {
    let mut federation = TestFederation::start(5, 6);
    let key = federation.run("keygen --output operator.json --json").expect_json(0)["account"]
        .as_str()
        .unwrap()
        .to_owned();
    federation.run_as(0, &format!("member set-operator-key {key}")).expect_success();
    federation.wait_for_members(&[0, 1, 2, 3, 4], 1);
    federation.run_as(0, "member rotate-keys").expect_failure(1, "--operator-key");
    federation.run_as(4, "member leave").expect_failure(1, "min_member_count is 5");
    let old_keys = fs::read(federation.cluster.get_home(1).join("keys/server.json")).unwrap();
    let load = Load::start(federation.create_client());
    (1..3).for_each(|index| _ = federation.run_as(index, "member rotate-keys").expect_success());
    wait_until("the next day admits a request", || {
        federation.run_as(0, "member rotate-keys --operator-key operator.json").exit_code == Some(0)
    });
    federation.cluster.restart(2);
    for index in 0..3 {
        wait_until("the old keys are deleted", || {
            list_key_files(&federation, index) == ["member.json"]
        });
    }
    let list = federation.run_as(0, "member list --json").expect_json(0);
    let (members, number) = (
        list["members"].as_array().unwrap(),
        list["configuration_number"].as_u64().unwrap() as u32,
    );
    let is_rotated: Vec<_> = members.iter().map(|it| it["id"] != it["identity_key"]).collect();
    assert_eq!(
        (is_rotated, &members[0]["operator_key"]),
        (vec![true, true, true, false, false], &key.into())
    );

    // A rotated member needs only its new keys to recover a lost disk, and the old ones are useless.
    federation.cluster.wipe(1);
    federation.start_server(1);
    federation.wait_for_members(&[0, 1, 2, 3, 4], number);
    let thief = federation.cluster.get_directory().join("server-9");
    fs::create_dir_all(thief.join("keys")).unwrap();
    fs::write(thief.join("keys/server.json"), old_keys).unwrap();
    fs::copy(federation.cluster.get_genesis_path(), thief.join("genesis.json")).unwrap();
    federation
        .run_as(9, &format!("member leave --server {}", federation.urls[0]))
        .expect_failure(1, "lacks this member's identity key");

    // The joiner knows the rotated keys only from the chain.
    federation.save_chain(0);
    federation.start_joiner(5, "--configurations chain.json");
    federation
        .pass_proposal(&[0, 1, 2, 3], &(format_additions(&[5]) + " --set min_member_count=5"));
    federation.wait_for_members(&[0, 1, 2, 3, 4, 5], number + 1);
    federation.run_as(4, "member leave").expect_success();
    federation.wait_for_members(&[0, 1, 2, 3, 5], number + 2);
    federation.wait_for_status(4, "role", "removed");
    assert!(!load.stop().is_empty());
}

#[test]
fn later_members_resume_and_a_joiner_follows_their_epoch() {
    // A day that ends while the members stop would give them logs of different lengths.
    let mut federation = TestFederation::start_with_day_duration(4, 7, 600_000);
    (4..7).for_each(|index| federation.start_joiner(index, ""));
    federation.pass_proposal(
        &[1, 2, 3],
        "--replace server-0=server-4/descriptor.json --replace server-2=server-5/descriptor.json",
    );
    let members = [1, 3, 4, 5];
    federation.wait_for_members(&members, 1);
    let receipt = save_event(&federation.cluster, &federation.urls[4]);
    federation.wait_for_status(0, "role", "removed");
    federation.kill(0);
    federation.run_as(0, "resume export --dir resume").expect_failure(1, "is no member");
    federation.resume_members(&members);
    federation.wait_for_members(&members, 1);
    federation.pass_proposal(&[4, 5, 1], &format_additions(&[6]));
    federation.wait_for_members(&[1, 3, 4, 5, 6], 2);
    let position = &receipt["entry"]["position"];
    let line = federation
        .run(&format!("tail --json --count 1 --from {position} --server {}", federation.urls[6]))
        .expect_json(0);
    assert_eq!(line["id"], receipt["entry"]["id"]);
}

#[test]
fn cluster_add_and_remove_change_the_members_of_a_development_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| {
        support::command::run_rampart(
            directory.path(),
            &format!("cluster {arguments} --dir dev --json"),
        )
    };
    let result = std::panic::catch_unwind(|| {
        run("up --servers 1 --detach").expect_success();
        run("remove --server 0").expect_failure(1, "the last member");
        let server = run("add").expect_json(0);
        assert_eq!(run("remove --server 0").expect_json(0)["configuration_number"], 2);
        run("remove --server 0").expect_failure(1, "server 0 is no member");
        run("remove --server 2").expect_failure(1, "expected 0 to 1");
        run("down").expect_success();
        run("up --detach").expect_success();
        assert_eq!(run("add").expect_json(0)["index"], 2);
        let arguments = format!("status --json --server {}", server["api_url"].as_str().unwrap());
        let status = support::command::run_rampart(directory.path(), &arguments).expect_json(0);
        assert_eq!((&status["server_index"], &status["member_count"]), (&0.into(), &2.into()));
    });
    run("down").expect_success();
    result.unwrap();
}

#[test]
fn a_server_that_has_left_refuses_a_submission_without_holding_it() {
    let federation = TestFederation::start_with(5, 5, |spec| {
        spec.parameters.min_member_count = Some(4);
        spec.set_config("freshness_bound_ms", 60_000);
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (client, signer) = (federation.create_client(), AccountSigner::for_test_account(0));
    let event = runtime.block_on(client.sign_event(&signer, EventKind::Vote, b"x")).unwrap();
    federation.pass_proposal(&[0, 1, 2, 3], "--remove server-4");
    federation.wait_for_status(4, "role", "removed");
    federation.wait_for_status(4, "state", "current");
    let (server, started_at) = (ServerClient::new(&federation.urls[4]).unwrap(), Instant::now());
    let error = runtime.block_on(server.submit(&event, Duration::from_secs(10))).unwrap_err();
    assert!(error.to_string().contains("unavailable"), "{error}");
    // A held submission is refused after 3 s.
    assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
}

#[test]
fn a_key_generation_continues_after_a_resume() {
    let mut federation = TestFederation::start_with_day_duration(4, 8, 600_000);
    for index in 4..8 {
        federation.start_joiner(index, "");
        federation.kill(index);
    }
    federation.pass_proposal(&[0, 1, 2], &format_additions(&[4, 5, 6, 7]));
    // At most 5 of the 8 next members run at once, and their quorum is 6.
    for index in 4..8 {
        federation.start_server(index);
        wait_until("the joiner has announced its key", || {
            let list = federation.run_as(0, "proposal list --json").expect_json(0);
            let progress = list["proposals"][0].to_string();
            !progress.contains(&format!(r#"\"server-{index}\""#)) && !progress.contains("yes votes")
        });
        federation.kill(index);
    }
    save_event(&federation.cluster, &federation.urls[0]);
    let list = federation.run_as(0, "proposal list --json").expect_json(0);
    assert!(list["pending_change"].is_object(), "{list}");
    federation.resume_members(&[0, 1, 2, 3]);
    federation.wait_for_members(&[0, 1, 2, 3], 0);
    (4..8).for_each(|index| federation.start_server(index));
    federation.wait_for_members(&[0, 1, 2, 3, 4, 5, 6, 7], 1);
    save_event(&federation.cluster, &federation.urls[7]);
}

#[test]
fn members_report_a_missing_vote_and_a_change_that_has_timed_out() {
    let federation = TestFederation::start_with_day_duration(4, 4, 500);
    federation.pass_proposal(&[0], "--set gc_depth=50");
    federation.wait_for_cause(1, "vote_requested");
    let status = federation.wait_for_status(0, "state", "current").to_string();
    assert!(!status.contains("vote_requested") && !status.contains("change_stalled"), "{status}");
    federation.pass_proposal(&[1, 2, 3], "--protocol-version 1000");
    federation.wait_for_cause(0, "change_stalled");
    // The summary is sampled apart from the causes.
    let fetch_summary = || federation.wait_for_status(0, "state", "current")["membership"].take();
    wait_until("the summary has a reason", || !fetch_summary()["waiting_reason"].is_null());
    let summary = fetch_summary();
    assert_eq!(summary["open_proposal_count"], 2, "{summary}");
    assert!(summary["waiting_reason"].to_string().contains("protocol version 1000"), "{summary}");
}
