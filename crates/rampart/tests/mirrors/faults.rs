//! Upstreams that lie or stall.

use crate::proxy::{Fault, FaultyProxy};
use crate::support::mirror::{TestMirror, save_event};
use crate::support::{TestCluster, wait_until};

/// Starts a mirror whose only reachable upstream has `fault`, so that the fault has its effect.
/// Then gives it two honest ones.
fn recover_from_first_upstream(fault: Fault) {
    let mut cluster = TestCluster::start(1, 1);
    let receipt = save_event(&cluster, &cluster.get_url(0));
    let proxy = FaultyProxy::start(&cluster.get_url(0), fault);
    let mut honest = [(); 2].map(|()| TestMirror::start(&cluster, &cluster.get_urls()));
    honest.iter_mut().for_each(|mirror| mirror.process = None);
    let upstreams = [proxy.url.clone(), honest[0].url.clone(), honest[1].url.clone()];
    let mirror = TestMirror::start(&cluster, &upstreams);
    wait_until("the upstream has misbehaved", || proxy.get_fault_count() > 0);
    assert_eq!(mirror.wait_for_state("no_quorum")["committed_position"], 0);

    honest.iter_mut().for_each(TestMirror::restart);
    mirror.wait_for_state("current");
    mirror.expect_entry(&receipt);
    mirror.expect_entry(&save_event(&cluster, &mirror.url));
    cluster.kill(0);
    // Its upstreams still answer, but their freshness lapses.
    mirror.wait_for_cause("lagging");
}

#[test]
fn a_mirror_replaces_an_upstream_that_changes_entries() {
    recover_from_first_upstream(Fault::ChangeEntries);
}

#[test]
fn a_mirror_replaces_an_upstream_that_forges_certificates() {
    recover_from_first_upstream(Fault::ForgeCertificate);
}

#[test]
fn a_mirror_replaces_an_upstream_that_withholds_entries() {
    recover_from_first_upstream(Fault::WithholdEntries);
}

#[test]
fn events_that_an_upstream_drops_go_to_another_one() {
    let cluster = TestCluster::start(4, 1);
    let proxy = FaultyProxy::start(&cluster.get_url(0), Fault::DropSubmissions);
    let mirror =
        TestMirror::start(&cluster, &[proxy.url.clone(), cluster.get_url(1), cluster.get_url(2)]);
    mirror.wait_for_status("reaches all upstreams", |status| {
        status["state"] == "current" && status["peers"]["connected_count"] == 3
    });
    for position in 1..=3 {
        assert_eq!(save_event(&cluster, &mirror.url)["entry"]["position"], position);
        assert_eq!(proxy.get_fault_count(), 1, "only the first event goes to that upstream");
    }
}

#[test]
fn one_upstream_cannot_keep_a_mirror_current_on_an_old_log() {
    let mut cluster = TestCluster::start(4, 1);
    let proxies = [0, 1, 2].map(|index| FaultyProxy::start(&cluster.get_url(index), Fault::None));
    let mirror = TestMirror::start(&cluster, &proxies.each_ref().map(|proxy| proxy.url.clone()));
    mirror.wait_for_status("reaches all upstreams", |it| it["peers"]["connected_count"] == 3);
    proxies[0].set_fault(Fault::RepeatHead);
    proxies[1..].iter().for_each(|proxy| proxy.set_fault(Fault::WithholdEntries));
    let receipt = save_event(&cluster, &cluster.get_url(3));
    assert_eq!(mirror.wait_for_state("catching_up")["committed_position"], 0);

    proxies[1..].iter().for_each(|proxy| proxy.set_fault(Fault::None));
    mirror.expect_entry(&receipt);
    mirror.wait_for_state("current");
    // A paused server accepts connections and answers nothing.
    cluster.pause(1);
    mirror.wait_for_cause("upstream_failed");
    mirror.expect_entry(&save_event(&cluster, &cluster.get_url(3)));
}

#[test]
fn an_upstream_of_another_federation_confirms_nothing() {
    let (cluster, other_cluster) = (TestCluster::start(1, 1), TestCluster::start(1, 0));
    let mirror = TestMirror::start(&cluster, &other_cluster.get_urls());
    let status = mirror.wait_for_cause("upstream_failed");
    assert!(status["state"] != "current" && status["staleness_ms"].is_null(), "{status}");
}
