//! The quotas of young accounts and of single accounts.

use crate::support::wait_until;
use crate::{MAX_WAIT, TestCluster};
use rampart_server::Home;
use rampart_types::api::{BulkOutcomes, ErrorCode};
use rampart_types::crypto::AccountSigner;
use rampart_types::{Event, EventKind, MAX_BODY_BYTES, MAX_EVENT_BYTES, Nonce, Position};
use std::time::Instant;

const SERVER_COUNT: usize = 4;
const AGED_ACCOUNT_COUNT: u64 = 3;
/// The events of one request of a flood.
const FLOOD_EVENT_COUNT: u64 = 10;

/// Starts a cluster with the default quotas of a real server.
fn start_cluster() -> TestCluster {
    TestCluster::start_with(SERVER_COUNT, |spec| {
        spec.test_account_count = AGED_ACCOUNT_COUNT;
        spec.config_overrides.retain(|key, _| !key.starts_with("api_"));
    })
}

fn sign_event(
    cluster: &TestCluster,
    account_index: u64,
    kind: EventKind,
    body_bytes: usize,
) -> Event {
    let (nonce, body) = (Nonce(rand::random()), vec![0; body_bytes]);
    AccountSigner::for_test_account(account_index)
        .sign_event(&cluster.federation.id, kind, Position(1_000_000), nonce, &body)
        .unwrap()
}

/// Offers 20 MB of the largest posts to all servers in turn, and asserts that they save one burst
/// and one rate between them. Servers that counted only their own admissions would save four.
async fn assert_flood_is_bounded(
    cluster: &TestCluster,
    select_account: impl Fn(u64) -> u64,
    (burst_bytes, bytes_per_second): (f64, f64),
) {
    let (started_at, mut saved_count) = (Instant::now(), 0);
    for request_index in 0..120 {
        let sign_post = |offset| {
            let account_index = select_account(request_index * FLOOD_EVENT_COUNT + offset);
            sign_event(cluster, account_index, EventKind::Post, MAX_BODY_BYTES)
        };
        let events: Vec<_> = (0..FLOOD_EVENT_COUNT).map(sign_post).collect();
        let server = cluster.connect_server(request_index as usize % SERVER_COUNT);
        match server.submit_bulk(&events, MAX_WAIT).await {
            Err(error) => assert_eq!(error.get_code(), Some(ErrorCode::Overloaded)),
            Ok(mut reply) => {
                while let Some(frame) = reply.read_frame().await.unwrap() {
                    if let BulkOutcomes::Saved(group) = frame.outcomes {
                        saved_count += group.placements.len();
                    }
                }
            }
        }
    }
    // The factor covers the error with which each server samples the log.
    let max_bytes = 2.0 * (burst_bytes + bytes_per_second * started_at.elapsed().as_secs_f64());
    let saved_bytes = (saved_count * MAX_EVENT_BYTES) as f64;
    assert!((burst_bytes / 2.0..max_bytes).contains(&saved_bytes), "{saved_bytes} of {max_bytes}");
}

#[tokio::test]
async fn unregistered_keys_add_a_bounded_amount_and_stop_neither_sign_ups_nor_aged_accounts() {
    let cluster = start_cluster();
    assert_flood_is_bounded(&cluster, |index| 1_000_000 + index, (2.5e6, 250_000.0)).await;

    let sign_registration = |index| sign_event(&cluster, index, EventKind::Registration, 0);
    let registrations: Vec<_> = (AGED_ACCOUNT_COUNT..4000).map(sign_registration).collect();
    let outcomes = cluster.submit_bulk(0, &registrations, MAX_WAIT).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Some(Ok(_)))));
    for (account_index, body_bytes, verdict) in
        [(AGED_ACCOUNT_COUNT, 500, "account_too_young"), (0, MAX_BODY_BYTES, "accepted")]
    {
        let post = sign_event(&cluster, account_index, EventKind::Post, body_bytes);
        assert_eq!(
            cluster.post_event(0, &post, 60_000).body["receipt"]["entry"]["verdict"],
            verdict
        );
    }
}

#[tokio::test]
async fn one_account_adds_a_bounded_amount_and_forgeries_do_not_count_toward_it() {
    let cluster = start_cluster();
    assert_flood_is_bounded(&cluster, |_| 0, (f64::from(1 << 20), 4000.0)).await;
    let sign_post = |index| sign_event(&cluster, index, EventKind::Post, MAX_BODY_BYTES);
    let mut replies = (0..64).map(|_| cluster.post_event(0, &sign_post(0), 0));
    let refusal = replies.find(|reply| reply.status == 429).unwrap();
    refusal.assert_error(429, "overloaded", "api_account_bytes_per_second");

    let post = sign_post(1);
    let forge_signature = |_: &[u8]| sign_post(0).get_signature();
    let forgery =
        Event::new(&cluster.federation.id, &post.get_header(), post.get_body(), forge_signature);
    for _ in 0..100 {
        assert_eq!(cluster.post_event(0, forgery.as_ref().unwrap(), 0).status, 400);
    }
    assert_eq!(cluster.post_event(0, &post, 60_000).status, 200);
}

#[test]
fn young_accounts_leave_half_of_the_queue_to_aged_ones() {
    let mut cluster = TestCluster::start_with(SERVER_COUNT, |spec| {
        spec.test_account_count = 1;
        spec.set_config("api_max_pending_event_count", 6);
    });
    (2..4).for_each(|index| cluster.pause(index));
    let statuses = [0, 1, 2, 3, 0, 0, 0, 0].map(|account_index| {
        cluster.post_event(0, &sign_event(&cluster, account_index, EventKind::Vote, 40), 0).status
    });
    assert_eq!(statuses, [202, 202, 202, 429, 202, 202, 202, 429]);
}

/// Submits up to 200 of the largest posts in turn, and returns how many precede a refusal.
fn count_saved(cluster: &TestCluster, server_index: usize, account_index: u64) -> usize {
    let sign_post = || sign_event(cluster, account_index, EventKind::Post, MAX_BODY_BYTES);
    (0..200)
        .take_while(|_| cluster.post_event(server_index, &sign_post(), 60_000).status == 200)
        .count()
}

#[test]
fn a_crash_renews_no_burst() {
    let mut cluster = start_cluster();
    assert!(count_saved(&cluster, 0, 0) > 35);
    cluster.kill(0);
    assert!(count_saved(&cluster, 1, 2) > 35);
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    // The margin covers the error of the samples, and the refill.
    assert!(count_saved(&cluster, 0, 0) < 35);
    assert!(count_saved(&cluster, 0, 2) < 35);
    assert!(count_saved(&cluster, 0, 1) > 35);
}

/// Saves a vote of account 2, and waits until the debts of server 0 include it.
fn wait_until_debts_are_stored(cluster: &TestCluster) {
    // The first 8 bytes of the file are the position up to which the debts are counted.
    let path = cluster.get_home(0).join("data/account-debts");
    let read_position = || Some(u64::from_le_bytes(*std::fs::read(&path).ok()?.first_chunk()?));
    let vote = sign_event(cluster, 2, EventKind::Vote, 0);
    let position =
        cluster.post_event(0, &vote, 60_000).body["receipt"]["entry"]["position"].as_u64();
    wait_until("the debts are stored", || read_position() >= position);
}

#[test]
fn the_loss_of_the_data_directory_renews_no_burst_and_charges_no_entry_twice() {
    let mut cluster = start_cluster();
    assert!(count_saved(&cluster, 0, 0) > 35);
    for _ in 0..25 {
        let post = sign_event(&cluster, 1, EventKind::Post, MAX_BODY_BYTES);
        assert_eq!(cluster.post_event(0, &post, 60_000).status, 200);
    }
    wait_until_debts_are_stored(&cluster);

    cluster.wipe(0);
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    assert!(count_saved(&cluster, 0, 0) < 35);
    assert!(count_saved(&cluster, 0, 1) > 35);
    assert!(count_saved(&cluster, 0, 2) > 60);
}

/// Directories in place of the files fail every read and write, also for root.
#[test]
fn a_home_that_cannot_hold_the_debts_fails_no_start_and_renews_no_burst() {
    let mut cluster = start_cluster();
    cluster.kill(0);
    for path in ["account-debts", "account-debts.new"].map(|name| cluster.get_home(0).join(name)) {
        let _ = std::fs::remove_file(&path);
        std::fs::create_dir(path).unwrap();
    }
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    assert!(count_saved(&cluster, 0, 0) > 35);
    wait_until_debts_are_stored(&cluster);

    cluster.kill(0);
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    assert!(count_saved(&cluster, 0, 0) < 35);
}

/// The higher rate of the other servers stands for a flood of many servers.
#[test]
fn an_excess_during_the_downtime_of_a_server_closes_the_quota_there() {
    let mut cluster = TestCluster::start_with(SERVER_COUNT, |spec| {
        spec.test_account_count = 2;
        spec.set_config("api_account_bytes_per_second", 100_000_000);
    });
    let vote = sign_event(&cluster, 0, EventKind::Vote, 0);
    assert_eq!(cluster.post_event(0, &vote, 60_000).status, 200);
    wait_until("the debts are stored", || cluster.get_home(0).join("data/account-debts").exists());
    cluster.kill(0);
    assert_eq!(count_saved(&cluster, 1, 0), 200);

    let home = Home::new(cluster.get_home(0));
    let mut config = home.read_config().unwrap();
    config.api_account_bytes_per_second = None;
    home.write_config(&config).unwrap();
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    assert!(count_saved(&cluster, 0, 1) > 60);
    assert_eq!(count_saved(&cluster, 0, 0), 0);
}

/// A higher rate before the restart stands for a downtime that a reboot hides.
#[test]
fn entries_of_an_unknown_time_do_not_close_the_quota_of_an_account() {
    let mut cluster = TestCluster::start_with(1, |spec| {
        spec.test_account_count = 1;
        spec.set_config("api_account_bytes_per_second", 100_000_000);
    });
    let (home, path) =
        (Home::new(cluster.get_home(0)), cluster.get_home(0).join("data/account-debts"));
    let vote = sign_event(&cluster, 0, EventKind::Vote, 0);
    assert_eq!(cluster.post_event(0, &vote, 60_000).status, 200);
    wait_until("the debts are stored", || path.exists());
    let old_debts = std::fs::read(&path).unwrap();
    assert_eq!(count_saved(&cluster, 0, 0), 200);

    cluster.kill(0);
    std::fs::write(&path, &old_debts).unwrap();
    std::fs::write(cluster.get_home(0).join("account-debts"), old_debts).unwrap();
    let mut config = home.read_config().unwrap();
    config.api_account_bytes_per_second = None;
    home.write_config(&config).unwrap();
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    let saved_count = count_saved(&cluster, 0, 0);
    assert!((1..50).contains(&saved_count), "{saved_count} posts were saved");
}

/// An estimate of the logged bytes would exceed the burst for about half of these accounts.
#[tokio::test]
async fn every_account_can_use_its_whole_burst() {
    const ACCOUNT_COUNT: u64 = 16;
    let cluster = TestCluster::start_with(1, |spec| {
        spec.test_account_count = ACCOUNT_COUNT;
        spec.config_overrides.retain(|key, _| !key.starts_with("api_"));
    });
    // 63 of the largest posts are 99% of the burst.
    for post_count in [10, 10, 10, 10, 10, 10, 2, 1] {
        for account_index in 0..ACCOUNT_COUNT {
            let sign_post =
                |_| sign_event(&cluster, account_index, EventKind::Post, MAX_BODY_BYTES);
            let posts: Vec<_> = (0..post_count).map(sign_post).collect();
            let outcomes = cluster.submit_bulk(0, &posts, MAX_WAIT).await;
            assert!(outcomes.iter().all(|outcome| matches!(outcome, Some(Ok(_)))));
        }
    }
}
