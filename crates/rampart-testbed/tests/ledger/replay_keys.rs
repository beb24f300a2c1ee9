//! A restart rebuilds the replay set from a snapshot, and without the bodies of large events.

use crate::federation::{IMPORTED_ACCOUNT, REPLAY_WINDOW, TestFederation};
use crate::serving::corrupt_event;
use rampart_storage::Disk;
use rampart_types::{Event, EventKind};
use std::time::Duration;

const LARGE_BODY: &[u8] = &[7; 600];

fn start_without_snapshots() -> TestFederation {
    TestFederation::start_with(4, 1, |it| it.segment_bytes = 16 << 20)
}

/// Commits `commit_count` times 100 posts with `body`, and returns the posts.
fn commit_posts(federation: &mut TestFederation, commit_count: usize, body: &[u8]) -> Vec<Event> {
    let mut posts = Vec::new();
    for _ in 0..commit_count {
        let expiry = federation.get_log_size() + REPLAY_WINDOW;
        let sign_post = |_| federation.sign_event(IMPORTED_ACCOUNT, EventKind::Post, expiry, body);
        let events: Vec<_> = (0..100).map(sign_post).collect();
        federation.commit(&events);
        posts.extend(events);
    }
    posts
}

/// Restarts server 0, and expects that none of `posts` takes a second position.
fn expect_duplicates_after_restart(federation: &mut TestFederation, posts: &[Event]) {
    federation.network.restart(0);
    federation.network.run_for(Duration::from_secs(1));
    assert!(!federation.network.get_process(0).status.is_rebuilding_replay_set);
    assert_eq!(federation.commit(posts), []);
}

#[test]
fn a_restart_reads_no_body_of_a_complete_span() {
    let mut federation = start_without_snapshots();
    let posts = commit_posts(&mut federation, 25, LARGE_BODY);
    // No peer runs, so a read of these entries would wait for ever.
    for index in [1600, 2000, 2300] {
        corrupt_event(&federation.network.servers[0].disk, &posts[index]);
    }
    expect_duplicates_after_restart(&mut federation, &posts);
}

#[test]
fn a_restart_reads_no_entry_that_a_snapshot_covers() {
    let mut federation = TestFederation::start(4, 1);
    let posts = commit_posts(&mut federation, 15, b"");
    federation.network.run_for(Duration::from_secs(1));
    // No peer runs, so a read of these entries would never complete.
    for index in [600, 900, 1200] {
        corrupt_event(&federation.network.servers[0].disk, &posts[index]);
    }
    expect_duplicates_after_restart(&mut federation, &posts);
}

#[test]
fn a_restart_reads_the_entries_if_a_chunk_of_the_snapshot_is_corrupt() {
    let mut federation = TestFederation::start(4, 1);
    let posts = commit_posts(&mut federation, 15, b"");
    federation.network.run_for(Duration::from_secs(1));
    let (disk, key) = (federation.network.servers[0].disk.clone(), &posts[900].get_id().0[..16]);
    let mut chunks = disk.list_files().unwrap();
    chunks.retain(|name, length| {
        let bytes = disk.open_file(name).unwrap().read_at(0, *length as usize).unwrap();
        name.starts_with("chunk-") && bytes.windows(key.len()).any(|window| window == key)
    });
    assert!(!chunks.is_empty());
    chunks.keys().for_each(|name| disk.flip_bit(name, 0));
    expect_duplicates_after_restart(&mut federation, &posts);
}

#[test]
fn keys_of_other_entries_are_ignored_and_replaced() {
    let [mut federation, mut other] = [(); 2].map(|()| start_without_snapshots());
    other.create_votes(1000);
    let [posts, _] = [&mut federation, &mut other].map(|it| commit_posts(it, 4, LARGE_BODY));
    let [disk, other_disk] = [&federation, &other].map(|it| it.network.servers[0].disk.clone());
    let stale_file = other_disk.open_file("replay-keys-2").unwrap();
    let file = disk.create_file("replay-keys-2").unwrap();
    file.write_at(0, &stale_file.read_at(0, 1 << 20).unwrap()).unwrap();
    file.sync().and(disk.sync_directory()).unwrap();
    expect_duplicates_after_restart(&mut federation, &posts);
    corrupt_event(&federation.network.servers[0].disk, &posts[100]);
    expect_duplicates_after_restart(&mut federation, &posts);
}
