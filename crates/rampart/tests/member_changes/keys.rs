//! A server has the keys and the address that the log names, or says that it does not.

use crate::federation::TestFederation;
use crate::support::wait_until;
use crate::{format_additions, list_key_files};
use rampart_server::MemberKeys;
use serde_json::Value;
use std::fs;

fn fetch_list(federation: &TestFederation, subject: &str) -> Value {
    federation.run_as(0, &format!("{subject} list --json")).expect_json(0)
}

#[test]
fn a_rotation_uses_new_keys_and_a_refused_one_leaves_none() {
    let federation = TestFederation::start_with_day_duration(4, 4, 600_000);
    let home = federation.get_home(1);
    let unused = MemberKeys::generate(Some(home.read_member_keys().unwrap().member_id)).unwrap();
    home.write_next_keys(&unused).unwrap();
    federation.rotate_keys(&[1]);
    let key = home.read_member_keys().unwrap().secrets.derive_identity_key();
    assert_ne!(key, unused.secrets.derive_identity_key());

    federation.run_as(1, "member rotate-keys").expect_failure(1, "one request a day");
    assert_eq!(list_key_files(&federation, 1), ["member.json"]);
    federation
        .run_as(1, "member rotate-keys --server http://127.0.0.1:1")
        .expect_failure(1, "--server");
}

#[test]
fn a_queued_rotation_keeps_its_keys_and_takes_a_later_address() {
    let federation = TestFederation::start_with_day_duration(4, 4, 600_000);
    // No member implements the version, so its change stays pending and the request waits.
    federation.pass_proposal(&[0, 1, 2], "--protocol-version 1000");
    let rotate_keys = || federation.run_as(3, "member rotate-keys --json").expect_json(0);
    assert_eq!(rotate_keys()["id"], rotate_keys()["id"]);
    let address = federation.get_unused_address(0);
    federation.run_as(3, &format!("member set-address {address}")).expect_success();
    let id = fetch_list(&federation, "proposal")["proposals"][0]["id"].as_str().unwrap().to_owned();
    (0..2).for_each(|it| _ = federation.run_as(it, &format!("proposal vote {id} no")));
    federation.wait_for_members(&[0, 1, 2, 3], 1);
    assert_eq!(fetch_list(&federation, "member")["members"][3]["address"], address.to_string());
}

#[test]
fn a_server_with_retired_keys_names_them_even_without_its_chain() {
    let mut federation = TestFederation::start_with_day_duration(4, 4, 600_000);
    let home = federation.get_home(3);
    let old_secrets = home.read_secrets().unwrap();
    federation.rotate_keys(&[3]);
    federation.kill(3);
    fs::remove_file(home.get_keys_directory().join("member.json")).unwrap();
    home.write_secrets(&old_secrets).unwrap();
    fs::remove_file(home.get_chain_path()).unwrap();
    fs::remove_dir_all(home.get_data_directory()).unwrap();
    federation.start_server(3);
    federation.wait_for_cause(3, "keys_missing");
    assert_eq!(federation.wait_for_status(3, "state", "no_quorum")["peers"]["connected_count"], 0);
}

#[test]
fn a_former_members_descriptor_is_refused() {
    let mut federation = TestFederation::start_with_day_duration(1, 2, 600_000);
    federation.start_joiner(1, "");
    federation.pass_proposal(&[0], &format_additions(&[1]));
    federation.wait_for_members(&[0, 1], 1);
    federation.pass_proposal(&[0, 1], "--remove server-1 --set min_member_count=1");
    federation.wait_for_members(&[0], 2);
    federation
        .run_as(0, &format!("proposal create {}", format_additions(&[1])))
        .expect_failure(1, "former member");
}

#[test]
fn a_candidate_without_its_certificate_key_is_not_added() {
    let mut federation = TestFederation::start_with_day_duration(4, 5, 2000);
    federation.create_joiner(4, "");
    let home = federation.get_home(4);
    let MemberKeys { member_id, secrets } = home.read_member_keys().unwrap();
    let secrets = secrets.replace_certificate_key(MemberKeys::generate(None).unwrap().secrets);
    fs::remove_file(home.get_keys_directory().join("member.json")).unwrap();
    home.write_member_keys(&MemberKeys { member_id, secrets }).unwrap();
    federation.start_server(4);
    federation.pass_proposal(&[0, 1, 2], &format_additions(&[4]));
    let mut stage = Value::Null;
    wait_until("the proposal is void or activated", || {
        stage = fetch_list(&federation, "proposal")["proposals"][0]["stage"].take();
        stage == "void" || stage == "activated"
    });
    assert_eq!(stage, "void");
}

#[test]
fn an_address_that_no_host_can_dial_is_refused() {
    let federation = TestFederation::start(1, 1);
    for address in ["0.0.0.0:7100", "[::]:7100", "[::ffff:0.0.0.0]:7100", "224.0.0.1:7100"] {
        for command in ["member set-address", "init --name other --address"] {
            let result = federation.run_as(0, &format!("{command} {address}"));
            result.expect_failure(2, "no other host can dial");
        }
    }
}

#[test]
fn a_founder_that_has_rotated_keeps_the_days_clock_across_a_restart() {
    let mut federation = TestFederation::start_with_day_duration(1, 1, 600_000);
    federation.rotate_keys(&[0]);
    let fetch_elapsed_ms = |federation: &TestFederation| {
        let status = federation.wait_for_status(0, "state", "current");
        status["day_progress"]["elapsed_ms"].as_u64().unwrap()
    };
    wait_until("the clock is stored", || fetch_elapsed_ms(&federation) >= 8000);
    federation.cluster.restart(0);
    let elapsed_ms = fetch_elapsed_ms(&federation);
    assert!(elapsed_ms >= 3000, "{elapsed_ms}");
}
