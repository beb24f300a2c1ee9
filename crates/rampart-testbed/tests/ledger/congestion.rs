//! Catch-up with the default settings over a link of limited bandwidth.

use crate::federation::{IMPORTED_ACCOUNT, REPLAY_WINDOW, TestFederation, get_stored_index};
use crate::network::Bottleneck;
use rampart_core::LinkEvent;
use rampart_core::ledger::{LedgerConfig, LedgerInput};
use rampart_types::{EventKind, ServerIndex};
use std::time::Duration;

const JOINER: usize = 3;
const ROUND_TRIP: Duration = Duration::from_millis(300);
const COMMIT_COUNT: usize = 80;
const COMMIT_BODY_BYTES: usize = 128 << 10;

/// Returns four servers, of which all but the joiner have stored 10 MiB of bodies, and the size
/// of that log.
fn create_history(body_bytes: usize) -> (TestFederation, usize) {
    let (mut federation, mut log_bytes) = (TestFederation::start(4, 3), 0);
    for _ in 0..COMMIT_COUNT {
        let (expiry, body) = (federation.get_log_size() + REPLAY_WINDOW, vec![0; body_bytes]);
        let events: Vec<_> = (0..COMMIT_BODY_BYTES / body_bytes)
            .map(|_| federation.sign_event(IMPORTED_ACCOUNT, EventKind::Post, expiry, &body))
            .collect();
        log_bytes += events.iter().map(|event| event.as_bytes().len()).sum::<usize>();
        federation.commit(&events);
    }
    federation
        .network
        .servers
        .iter_mut()
        .for_each(|server| server.config = LedgerConfig::default());
    (0..JOINER).for_each(|source| federation.network.restart(source));
    federation.network.link_model = Box::new(|_, _, _| Some(ROUND_TRIP / 2));
    (federation, log_bytes)
}

#[test]
fn download_fills_a_narrow_link_with_few_duplicates() {
    for body_bytes in [256, 1 << 10, 16 << 10] {
        let (mut federation, log_bytes) = create_history(body_bytes);
        let empty_disk = federation.network.servers[JOINER].disk.copy();
        for bytes_per_second in [300_000, 1_500_000, 3_000_000] {
            let network = &mut federation.network;
            network.servers[JOINER].disk = empty_disk.copy();
            network.bottleneck = Some(Bottleneck::new(bytes_per_second));
            network.start(JOINER);
            for peer in (0..3).map(ServerIndex) {
                let event = LinkEvent::RoundTrip(ROUND_TRIP);
                network.deliver(JOINER, LedgerInput::Link { peer, event });
            }
            federation.set_target(JOINER);
            let seconds = federation.wait_for_catch_up(JOINER).as_secs_f64();
            let ideal_seconds = log_bytes as f64 / bytes_per_second as f64;
            let sent_bytes = federation.network.bottleneck.as_ref().unwrap().sent_bytes;
            let case = format!("{body_bytes} B bodies at {bytes_per_second} B/s");
            assert!(sent_bytes < log_bytes * 6 / 5, "{case}: {sent_bytes} B for {log_bytes} B");
            assert!(seconds < 1.3 * ideal_seconds, "{case}: {seconds} s for {ideal_seconds} s");
            federation.network.stop(JOINER);
            federation.network.run_for(Duration::from_secs(60));
        }
    }
}

#[test]
fn a_silent_source_does_not_idle_a_fast_link() {
    const BYTES_PER_SECOND: u64 = 8_000_000;
    let (mut federation, log_bytes) = create_history(256);
    let network = &mut federation.network;
    // The window holds 128 chunks, as with the defaults, and lasts less than a request's timeout.
    let config = &mut network.servers[JOINER].config;
    (config.chunk_bytes, config.download_window_bytes) = (16 << 10, 2 << 20);
    network.bottleneck = Some(Bottleneck::new(BYTES_PER_SECOND));
    network.link_model =
        Box::new(|_, recipient, _| (recipient != 0).then_some(Duration::from_millis(1)));
    network.start(JOINER);
    federation.set_target(JOINER);
    let seconds = federation.wait_for_catch_up(JOINER).as_secs_f64();
    let ideal_seconds = log_bytes as f64 / BYTES_PER_SECOND as f64;
    assert!(seconds < 1.3 * ideal_seconds, "{seconds} s for {ideal_seconds} s");
}

#[test]
fn download_resumes_within_10_seconds_after_a_slow_link_has_dropped_replies() {
    let (mut federation, _) = create_history(16 << 10);
    federation.network.link_model = Box::new(|_, _, _| Some(Duration::from_secs(5)));
    federation.network.start(JOINER);
    federation.set_target(JOINER);
    federation.network.run_until(|network| get_stored_index(network, JOINER) > 0);
    federation.network.link_model = Box::new(|_, _, _| None);
    federation.network.run_for(Duration::from_secs(40));
    federation.network.link_model = Box::new(|_, _, _| Some(Duration::from_millis(10)));
    let duration = federation.wait_for_catch_up(JOINER);
    assert!(duration < Duration::from_secs(10), "catch-up took {duration:?}");
}

#[test]
fn a_link_that_needs_seconds_for_one_chunk_carries_few_duplicates() {
    let (mut federation, log_bytes) = create_history(16_000);
    let empty_disk = federation.network.servers[JOINER].disk.copy();
    for bytes_per_second in [20_000, 80_000] {
        let network = &mut federation.network;
        network.servers[JOINER].disk = empty_disk.copy();
        network.bottleneck = Some(Bottleneck::new(bytes_per_second));
        network.start(JOINER);
        federation.set_target(JOINER);
        let network = &mut federation.network;
        network.run_for(Duration::from_secs(log_bytes as u64 / bytes_per_second * 11 / 10));
        let stored_index = get_stored_index(network, JOINER);
        assert_eq!(stored_index, COMMIT_COUNT as u64, "at {bytes_per_second} B/s");
        network.stop(JOINER);
        network.run_for(Duration::from_secs(60));
    }
}

#[test]
fn download_uses_all_sources_that_each_have_a_small_share_of_their_uplink() {
    const BYTES_PER_SECOND: u64 = 12_000;
    const SOURCE_COUNT: usize = 9;
    let mut federation = TestFederation::start(SOURCE_COUNT + 1, 1);
    federation.commit_votes(100, 200);
    let network = &mut federation.network;
    network.stop(0);
    for server in 0..=SOURCE_COUNT {
        network.servers[server].config = LedgerConfig::default();
        if server < SOURCE_COUNT {
            network.servers[server].disk = network.servers[0].disk.copy();
            network.uplinks.insert(server, Bottleneck::new(BYTES_PER_SECOND));
        }
    }
    (0..=SOURCE_COUNT).for_each(|server| network.start(server));
    federation.set_target(SOURCE_COUNT);
    let seconds = federation.wait_for_catch_up(SOURCE_COUNT).as_secs_f64();
    let ideal_seconds = 20_000.0 * 125.0 / (BYTES_PER_SECOND as f64 * SOURCE_COUNT as f64);
    assert!(seconds < 1.5 * ideal_seconds, "{seconds} s for {ideal_seconds} s");
}
