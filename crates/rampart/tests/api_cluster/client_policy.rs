//! The rules of the failover policy for page sizes, bulk replies and a shared uplink.

use crate::client_faults::{
    connect_server, connect_without_timeouts, read_content_length, start_cluster_with_event,
    start_slow_proxy,
};
use crate::mock_server::{build_reply, relay_request, start_mock_server, start_streaming_server};
use crate::{TIMEOUT, TestCluster};
use rampart_client::{EntryQuery, ErrorCause, SubmitOutcome};
use rampart_types::{Event, Position, api::MAX_BULK_EVENT_COUNT};
use std::sync::{Arc, mpsc};
use std::{io::Write, net::TcpListener, thread, time::Duration};
use tokio::time::timeout;

fn read_parameter(request: &str, name: &str) -> Option<usize> {
    request
        .split(['?', '&', ' '])
        .find_map(|pair| pair.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
}

/// Starts four servers whose log has 2,001 entries and 2 MB.
async fn start_cluster_with_backlog() -> TestCluster {
    let (cluster, _) = start_cluster_with_event(4).await;
    let events: Vec<_> =
        (0..2000).map(|nonce| cluster.sign_event(nonce, 100_000, &[0; 900])).collect();
    cluster.save_events(&events).await;
    cluster.wait_for_position(0, Position(2001)).await;
    cluster
}

#[tokio::test]
async fn a_slow_page_halves_the_next_and_another_servers_stall_does_not() {
    let cluster = start_cluster_with_backlog().await;
    let (url, (sender, sizes)) = (cluster.get_url(0), mpsc::channel());
    let slow_url = start_streaming_server(move |request, mut stream| {
        let reply = relay_request(&url, request).unwrap();
        let (prefix, last_byte) = reply.split_at(reply.len() - 1);
        stream.write_all(prefix)?;
        let max_bytes = read_parameter(request, "max_bytes");
        max_bytes.inspect(|size| _ = sender.send(size >> 10));
        if max_bytes == Some(256 << 10) {
            thread::sleep(Duration::from_secs(3));
        }
        stream.write_all(last_byte)
    });
    let url = cluster.get_url(0);
    let stalling_url = start_mock_server(move |request| {
        let reply = relay_request(&url, request)?;
        Some(reply[..reply.len() - usize::from(request.contains("entries"))].to_vec())
    });
    let client = connect_without_timeouts(&cluster, &[slow_url, stalling_url], TIMEOUT);
    let mut feed = client.follow_feed(Position(1));
    while feed.get_next_position() < Position(700) {
        timeout(TIMEOUT, feed.read_entries()).await.unwrap().unwrap();
    }
    assert_eq!(Vec::from_iter(sizes.try_iter().take(5)), [64, 128, 256, 128, 256]);
}

#[tokio::test]
async fn a_filtered_read_leaves_a_server_that_sends_single_entries_before_the_hedge_delay() {
    let cluster = start_cluster_with_backlog().await;
    let url = cluster.get_url(0);
    let liar_url = start_mock_server(move |request| {
        thread::sleep(Duration::from_millis(200));
        let limit = read_parameter(request, "limit").unwrap_or_default();
        relay_request(&url, &request.replace(&format!("limit={limit}"), "limit=1"))
    });
    let client = connect_without_timeouts(&cluster, &[liar_url, cluster.get_url(0)], TIMEOUT);
    let query = EntryQuery { limit: 2000, ..Default::default() };
    let matches = timeout(TIMEOUT, client.fetch_entries(&query)).await.unwrap().unwrap();
    assert_eq!(matches.entries.len(), 2000);
}

#[tokio::test]
async fn a_bulk_reply_times_out_when_it_stalls_or_trickles() {
    let events = [TestCluster::start(1, 1).sign_vote(0)];
    for interval in [TIMEOUT, Duration::from_millis(50)] {
        let url = start_streaming_server(move |_, mut stream| {
            let reply =
                build_reply(200, "current", &[&4000_u32.to_le_bytes()[..], &[0; 4000]].concat());
            let (headers, body) = reply.split_at(reply.len() - 4000);
            stream.write_all(headers)?;
            body.chunks(1).try_for_each(|byte| {
                thread::sleep(interval);
                stream.write_all(byte)
            })
        });
        let server = connect_server(&url, Duration::from_secs(1));
        let mut reply = server.submit_bulk(&events, Duration::from_secs(1)).await.unwrap();
        let error = timeout(TIMEOUT / 2, reply.read_frame()).await.unwrap().unwrap_err();
        assert!(matches!(error.get_cause(), Some(ErrorCause::Timeout)), "{error}");
    }
}

#[tokio::test]
async fn the_first_requests_of_a_call_together_fit_the_minimum_link() {
    let cluster = TestCluster::start(1, 1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client =
        cluster.connect_federation(&[format!("http://{}", listener.local_addr().unwrap())]);
    let events = cluster.sign_votes(0..4 * MAX_BULK_EVENT_COUNT as u64);
    tokio::spawn(async move { client.submit_bulk(&events).await });
    let sum_lengths = move || {
        let streams: Vec<_> = listener.incoming().take(4).map(Result::unwrap).collect();
        streams.iter().filter_map(read_content_length).sum::<usize>()
    };
    let byte_count = tokio::task::spawn_blocking(sum_lengths).await.unwrap();
    assert!((47 << 10..=48 << 10).contains(&byte_count), "{byte_count} bytes");
}

/// Submits `expired_count` expired events before 1,200 unexpired ones over a slow link, which takes several requests.
async fn assert_second_witness_needs_no_upload(expired_count: u64) {
    let (cluster, _) = start_cluster_with_event(4).await;
    let events: Vec<Event> = (0..expired_count + 1200)
        .map(|nonce| cluster.sign_event(nonce, if nonce < expired_count { 1 } else { 9000 }, b""))
        .collect();
    // The replies of the first server then depend on neither admission nor consensus.
    cluster.save_events(&events[expired_count as usize..]).await;
    for index in [0, 1] {
        cluster.wait_for_position(index, Position(1201)).await;
    }
    let (link, (sender, requests)) = (Arc::default(), mpsc::channel());
    let first_url = start_slow_proxy(&cluster.get_url(0), &link, 50_000);
    let (url, counter) = (cluster.get_url(1), Arc::clone(&link));
    let second_url = start_mock_server(move |request| {
        sender.send((request.to_owned(), counter.get_byte_count())).ok()?;
        relay_request(&url, request)
    });
    let client = connect_without_timeouts(&cluster, &[first_url, second_url], Duration::MAX);
    let outcomes = timeout(TIMEOUT, client.submit_bulk(&events)).await.unwrap();
    let (expired, saved) = outcomes.split_at(expired_count as usize);
    assert!(expired.iter().all(|outcome| matches!(outcome, SubmitOutcome::Expired)));
    assert!(saved.iter().all(|outcome| matches!(outcome, SubmitOutcome::Saved(_))));
    let upload_bytes = events.len() * events[0].as_bytes().len();
    let requests = Vec::from_iter(requests.try_iter());
    assert!(requests.iter().all(|(request, _)| request.starts_with("GET")), "an event was copied");
    let (_, byte_count) = requests.iter().find(|(request, _)| request.contains("absence")).unwrap();
    assert!(*byte_count < upload_bytes, "the second witness has waited for the uploads");
}

#[tokio::test]
async fn a_minority_of_expired_events_causes_no_copies() {
    assert_second_witness_needs_no_upload(100).await;
}

#[tokio::test]
async fn a_majority_of_expired_events_causes_no_copies() {
    assert_second_witness_needs_no_upload(400).await;
}
