//! Real servers seal segments, and join from snapshots.

mod support;

use rampart_client::{FederationClient, SubmitOutcome};
use rampart_types::crypto::AccountSigner;
use rampart_types::{Event, EventKind};
use std::ops::Range;
use support::{TestCluster, command::run_rampart, probe::Probe, wait_until};

const REPLAY_WINDOW: u64 = 2000;

fn start_cluster() -> TestCluster {
    TestCluster::start_with(4, |spec| {
        spec.parameters.segment_bytes = 32 << 10;
        spec.parameters.stripe_entry_count = 64;
        spec.parameters.replay_window = REPLAY_WINDOW;
    })
}

/// Saves the registrations of the test accounts `indexes` through the first three servers.
fn register_accounts(cluster: &TestCluster, indexes: Range<u64>) -> Vec<Event> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client =
        FederationClient::new(cluster.federation.clone(), &cluster.get_urls()[..3]).unwrap();
    let mut events = Vec::new();
    for chunk in Vec::from_iter(indexes).chunks(250) {
        let sign_event = |index: &u64| {
            let signer = AccountSigner::for_test_account(*index);
            runtime.block_on(client.sign_event(&signer, EventKind::Registration, b"")).unwrap()
        };
        let chunk: Vec<_> = chunk.iter().map(sign_event).collect();
        for outcome in runtime.block_on(client.submit_bulk(&chunk)) {
            assert!(matches!(outcome, SubmitOutcome::Saved(_)), "{outcome:?}");
        }
        events.extend(chunk);
    }
    events
}

fn wait_for_seals(probe: &Probe, count: u64) {
    wait_until("the segments are sealed", || {
        probe.fetch_status().body.history.sealed_segment_count >= count
    });
}

#[test]
fn servers_seal_segments_across_a_restart_of_all() {
    let mut cluster = start_cluster();
    register_accounts(&cluster, 0..1000);
    wait_for_seals(&Probe::new(&cluster, 0), 3);
    (0..4).for_each(|server| cluster.kill(server));
    (0..3).for_each(|server| cluster.start_server(server));
    cluster.wait_until_current(&[0, 1, 2]);
    register_accounts(&cluster, 1000..2000);
    wait_for_seals(&Probe::new(&cluster, 0), 6);
    let read_file = |server, name: &str| {
        std::fs::read(cluster.get_home(server).join("data").join(name)).unwrap()
    };
    assert_eq!(read_file(0, "table-5-0"), read_file(1, "table-5-0"));
    assert_ne!(read_file(0, "shard-5-0"), read_file(1, "shard-5-0"));
    run_rampart(cluster.get_directory(), "audit --home server-0").expect_success();
}
