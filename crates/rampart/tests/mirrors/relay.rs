//! Submissions through a mirror whose upstreams are slow or refuse them.

use crate::proxy::{Fault, FaultyProxy};
use crate::support::mirror::{TestMirror, save_event};
use crate::support::{TestCluster, wait_until};
use rampart_client::ServerClient;
use rampart_types::{Event, EventKind, Nonce, Position, crypto::AccountSigner};
use std::{thread, time::Duration};

/// Gives `mirror` posts of 4 kB of test account 0, without waiting for their outcomes.
fn submit_posts(cluster: &TestCluster, mirror: &TestMirror, count: u64) {
    let (signer, id) =
        (AccountSigner::for_test_account(0), cluster.get_cluster().load_federation().unwrap().id);
    let sign_post = |index: u64| -> Event {
        let nonce = Nonce(index.to_le_bytes());
        signer.sign_event(&id, EventKind::Post, Position(10_000), nonce, &[b'x'; 4000]).unwrap()
    };
    let (events, client) =
        (Vec::from_iter((0..count).map(sign_post)), ServerClient::new(&mirror.url).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let mut reply = client.submit_bulk(&events, Duration::ZERO).await.unwrap();
        while reply.read_frame().await.unwrap().is_some() {}
    });
}

#[test]
fn a_burst_passes_an_uplink_that_needs_over_10_seconds_for_it() {
    let cluster = TestCluster::start(1, 1);
    let proxy = FaultyProxy::start(&cluster.get_url(0), Fault::SlowUplink);
    let mirror = TestMirror::start(&cluster, std::slice::from_ref(&proxy.url));
    mirror.wait_for_state("current");
    submit_posts(&cluster, &mirror, 200);
    mirror.wait_for_status("has saved all posts", |status| status["committed_position"] == 200);
}

#[test]
fn a_mirror_leaves_an_upstream_that_answers_submissions_slowly() {
    let cluster = TestCluster::start(4, 1);
    let proxy = FaultyProxy::start(&cluster.get_url(0), Fault::RefuseLate);
    let mirror =
        TestMirror::start(&cluster, &[proxy.url.clone(), cluster.get_url(1), cluster.get_url(2)]);
    mirror.wait_for_status("reaches all upstreams", |status| {
        status["state"] == "current" && status["peers"]["connected_count"] == 3
    });
    for _ in 0..3 {
        save_event(&cluster, &mirror.url);
        assert_eq!(proxy.get_fault_count(), 1, "only the first event goes to that upstream");
    }
}

#[test]
fn an_event_that_every_upstream_has_refused_for_good_leaves_the_queue() {
    let cluster = TestCluster::start(1, 1);
    let proxies = [(); 2].map(|()| FaultyProxy::start(&cluster.get_url(0), Fault::RefuseAccount));
    let mirror = TestMirror::start(&cluster, &proxies.each_ref().map(|proxy| proxy.url.clone()));
    mirror.wait_for_state("current");
    submit_posts(&cluster, &mirror, 1);
    let list_counts = || proxies.each_ref().map(FaultyProxy::get_fault_count);
    wait_until("both upstreams have refused the event", || !list_counts().contains(&0));
    thread::sleep(Duration::from_millis(2500));
    assert_eq!(list_counts(), [1, 1]);
}
