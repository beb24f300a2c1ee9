//! Saved receipts that a client presents to servers which are behind them (R7).

use crate::federation::TestFederation;
use crate::forks::{copy_home, restore_home};
use crate::support::mirror::{TestMirror, save_event};
use crate::support::wait_until;
use rampart_client::ServerClient;
use rampart_types::api::EvidenceOutcome;
use serde_json::Value;
use std::fs;

fn present_receipt(federation: &TestFederation, url: &str, receipt: &Value) -> Value {
    let path = federation.cluster.get_directory().join("receipt.json");
    fs::write(path, receipt.to_string()).unwrap();
    let result = federation.run(&format!("present --json --server {url} receipt.json"));
    let reply: Value = serde_json::from_str(&result.stdout).expect(&result.stderr);
    reply["certificates"][0]["outcome"].clone()
}

#[test]
fn a_lagging_server_calls_a_receipt_of_other_keys_pending() {
    let mut federation = TestFederation::start_with_day_duration(4, 5, 600_000);
    let earlier_receipt = save_event(&federation.cluster, &federation.urls[0]);
    federation.start_joiner(4, "");
    federation.pass_proposal(&[0, 1, 2], &crate::format_additions(&[4]));
    federation.wait_for_members(&[0, 1, 2, 3, 4], 1);
    let later_receipt = save_event(&federation.cluster, &federation.urls[0]);
    let chain_paths = [0, 1].map(|index| federation.get_home(index).get_chain_path());
    wait_until("the homes have the chain", || chain_paths.iter().all(|it| it.exists()));
    (0..5).for_each(|index| federation.kill(index));
    (0..2).for_each(|index| federation.cluster.wipe(index));
    // Each server runs alone. Server 1 does not know the addition.
    fs::remove_file(&chain_paths[1]).unwrap();
    for (index, member_count, receipt) in [(0, 5, &earlier_receipt), (1, 4, &later_receipt)] {
        federation.start_server(index);
        federation.wait_for_status(index, "member_count", member_count);
        assert_eq!(present_receipt(&federation, &federation.urls[index], receipt), "pending");
        federation.kill(index);
    }
}

#[test]
fn an_idle_mirror_has_reached_the_certificate_of_an_empty_commit() {
    let federation = TestFederation::start_with_day_duration(4, 4, 600_000);
    let mirror = TestMirror::start(&federation.cluster, &federation.urls[..1]);
    mirror.expect_entry(&save_event(&federation.cluster, &federation.urls[0]));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let [member, server] =
        [&federation.urls[0], &mirror.url].map(|it| ServerClient::new(it).unwrap());
    let fetch_head =
        |server: &ServerClient| runtime.block_on(server.get_checkpoint()).unwrap().body;
    let mut certificate = fetch_head(&member);
    wait_until("the member has an empty commit after the mirror's log", || {
        certificate = fetch_head(&member);
        let (presented, head) = (certificate.checkpoint, fetch_head(&server).checkpoint);
        presented.log_size == head.log_size && presented.commit_index > head.commit_index
    });
    let reply = runtime.block_on(server.present_evidence(&certificate)).unwrap();
    assert_eq!(reply.body.outcome, EvidenceOutcome::Consistent);
}

#[test]
fn a_receipt_with_its_chain_proves_a_rollback_to_before_a_rotation() {
    let mut federation = TestFederation::start_with_day_duration(1, 1, 600_000);
    let directory = federation.cluster.get_directory().to_owned();
    save_event(&federation.cluster, &federation.urls[0]);
    federation.kill(0);
    copy_home(&federation, 0, "backup");
    federation.start_server(0);
    federation.cluster.wait_until_current(&[0]);
    federation.rotate_keys(&[0]);
    let receipt = save_event(&federation.cluster, &federation.urls[0]);
    fs::write(directory.join("receipt.json"), receipt.to_string()).unwrap();
    let chain_path = federation.get_home(0).get_chain_path();
    wait_until("the home has the chain", || chain_path.exists());
    fs::copy(chain_path, directory.join("chain.json")).unwrap();
    federation.kill(0);
    restore_home(&federation, 0, "backup");
    federation.start_server(0);
    federation.cluster.wait_until_current(&[0]);
    let url = &federation.urls[0];
    let result = federation.run(&format!("present --server {url} receipt.json chain.json"));
    // The outcome depends on whether the empty commits since the rollback have passed the rotation's.
    assert!(matches!(result.exit_code, Some(3 | 4)), "{}", result.stderr);
    assert!(result.stdout.contains("chain.json, entries up to position"), "{}", result.stdout);
}
