//! Old reads and the backfill on slow or busy links (H4, N2).

use super::prune_history;
use crate::federation::*;
use crate::network::Bottleneck;
use crate::withheld_bodies::sign_with_body;
use rampart_core::protocol::LedgerRequest;
use rampart_types::api::{DiskLimit, PruningWait};
use rampart_types::{Entry, EventKind, MAX_BODY_BYTES, Position};
use std::time::Duration;

const STRIPE_ENTRY_COUNT: usize = 256;
const STRIPE_BYTES: usize = STRIPE_ENTRY_COUNT * MAX_BODY_BYTES;
/// The stripe then takes 42 s.
const LINK_BYTES_PER_SECOND: u64 = 100_000;

/// Returns a federation in which `pruning_servers` have pruned a first stripe of 4 MiB, and its first entry.
fn prune_large_stripe(pruning_servers: &[usize]) -> (TestFederation, Entry) {
    let mut federation = TestFederation::start_with(4, 4, |parameters| {
        parameters.stripe_entry_count = STRIPE_ENTRY_COUNT as u64;
        parameters.post_min_age = 0;
    });
    for _ in 0..STRIPE_ENTRY_COUNT / 16 {
        let body = [7; MAX_BODY_BYTES];
        let sign_post = |_| sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &body);
        federation.commit(&Vec::from_iter((0..16).map(sign_post)));
    }
    federation.seal_segments(19);
    let entry = federation.get_log(0).read_entry(Position(1)).unwrap().unwrap();
    for server in pruning_servers {
        federation.set_disk_limit(*server, DiskLimit::Bytes(1));
        federation.wait_for_pruning(*server, PruningWait::Retention);
    }
    (federation, entry)
}

fn read_first_entry(federation: &mut TestFederation) -> Option<Entry> {
    federation.read_history(3, |log| log.read_entry(Position(1))).flatten()
}

#[test]
fn a_stripe_is_served_although_its_fragments_take_longer_than_any_timeout() {
    let (mut federation, expected) = prune_large_stripe(&[0, 1, 2, 3]);
    for server in 0..3 {
        federation.network.servers[server].config.history_bytes_per_second = 10_000;
        federation.network.restart(server);
    }
    let started_at = federation.network.now;
    assert_eq!(read_first_entry(&mut federation), Some(expected));
    assert!(federation.network.now - started_at > Duration::from_secs(30));
}

#[test]
fn a_mirror_continues_a_slow_download_of_a_stripe_after_an_outage() {
    let (mut federation, expected) = prune_large_stripe(&[3]);
    (1..3).for_each(|server| federation.network.stop(server));
    federation.network.servers[3].config.upstream_count = Some(1);
    federation.network.restart(3);
    federation.network.bottleneck = Some(Bottleneck::new(LINK_BYTES_PER_SECOND));
    let mut remaining_bytes = STRIPE_BYTES / 4;
    federation.network.link_model = Box::new(move |_, _, message| {
        remaining_bytes = remaining_bytes.saturating_sub(rampart_types::encode(message).len());
        (remaining_bytes > 0).then_some(Duration::from_millis(10))
    });
    assert_eq!(read_first_entry(&mut federation), None);
    federation.network.link_model = Box::new(|_, _, _| Some(Duration::from_millis(10)));
    assert_eq!(read_first_entry(&mut federation), Some(expected));
    let sent_bytes = federation.network.bottleneck.unwrap().sent_bytes;
    assert!(sent_bytes < STRIPE_BYTES * 11 / 10, "{sent_bytes}");
}

#[test]
fn an_archive_backfills_while_each_commit_puts_it_two_segments_behind() {
    let (mut federation, _) = prune_history(4);
    federation.network.servers[3].config.disk_limit = Some(DiskLimit::Unlimited);
    federation.replace_disk(3);
    federation.network.stop(3);
    federation.commit_votes(1, 40);
    federation.network.start(3);
    for _ in 0..60 {
        let target = Box::new(federation.certificates.last().unwrap().clone());
        federation.commit_votes(1, 40);
        federation.send_request(3, LedgerRequest::CatchUp(target));
        federation.network.run_for(Duration::from_millis(400));
    }
    assert_eq!(federation.get_log(3).get_first_position(), Position(1));
}
