//! Refusals at the configured limits, and recovery from them.

use crate::http::{read_head, read_json};
use crate::support::wait_until;
use crate::{MAX_WAIT, TestCluster};
use rampart_types::api::{ErrorCode, JsonEvent};
use std::time::Duration;

#[tokio::test]
async fn full_pending_table_refuses_new_events_and_loses_no_admitted_one() {
    let mut cluster =
        TestCluster::start_with(4, |spec| spec.set_config("api_max_pending_event_count", 10));
    let saved_event = cluster.sign_vote(100);
    assert_eq!(cluster.post_event(0, &saved_event, 60_000).status, 200);
    (2..4).for_each(|index| cluster.pause(index));

    let events = cluster.sign_votes(0..15);
    let outcomes = cluster.submit_bulk(0, &events, Duration::ZERO).await;
    assert_eq!(outcomes, [vec![None; 10], vec![Some(Err(ErrorCode::Overloaded)); 5]].concat());
    cluster.post_event(0, &events[10], 60_000).assert_error(429, "overloaded", "full");
    cluster.post_refused_bulk(0, events[11].as_bytes()).assert_error(429, "overloaded", "full");
    assert_eq!(cluster.post_event(0, &events[0], 0).status, 202, "a pending event was refused");
    assert_eq!(cluster.post_event(0, &saved_event, 0).status, 200, "a saved event was refused");
    let status = cluster.connect_server(0).get_status().await.unwrap().body;
    assert_eq!((status.pending_event_count, status.is_accepting_events), (10, false));

    (2..4).for_each(|index| cluster.resume(index));
    let outcomes = cluster.submit_bulk(0, &events[..10], MAX_WAIT).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Some(Ok(_)))), "{outcomes:?}");
    let entries = cluster.save_events(&events[10..11]).await;
    assert_eq!(entries[0].position.0, 12, "a refused event took a position");
}

#[test]
fn subscribers_beyond_their_limit_get_429() {
    let cluster = TestCluster::start_with(1, |spec| {
        spec.set_config("api_max_subscriber_count", 2);
    });
    let open_stream = || read_head(cluster.send_request(0, "GET /v1/stream", "", b""));
    let streams = [open_stream(), open_stream()];
    assert_eq!(streams.each_ref().map(|stream| stream.status), [200; 2]);
    cluster.get_json(0, "/v1/checkpoint/stream").assert_error(
        429,
        "overloaded",
        "2 stream subscribers",
    );
    drop(streams);
    wait_until("a subscriber is admitted again", || open_stream().status == 200);
}

/// Only Linux has a second loopback address by default.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_second_address_gets_a_stream_and_closes_none_of_the_first() {
    use std::io::Write;
    let cluster = TestCluster::start_with(1, |spec| {
        spec.set_config("api_max_subscriber_count", 16);
    });
    let open_stream = || read_head(cluster.send_request(0, "GET /v1/stream", "", b""));
    let streams = [(); 17].map(|()| open_stream());
    assert_eq!(streams.iter().position(|stream| stream.status != 200), Some(16));

    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let address = cluster.get_url(0).trim_start_matches("http://").parse().unwrap();
    let mut socket = socket.connect(address).await.unwrap().into_std().unwrap();
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(crate::TIMEOUT)).unwrap();
    socket.write_all(b"GET /v1/stream HTTP/1.0\r\n\r\n").unwrap();
    let other_stream = read_head(socket);
    assert_eq!(other_stream.status, 200);
    assert_eq!(cluster.get_metric(0, "api_subscribers").await, 17.0);
}

#[test]
fn a_current_server_that_has_missed_some_rounds_refuses_nothing() {
    let mut cluster = TestCluster::start_with(4, |spec| {
        spec.set_config("idle_round_interval_ms", 5);
        spec.set_config("freshness_bound_ms", 120_000);
    });
    let get_round =
        |cluster: &TestCluster| cluster.get_json(1, "/v1/status").body["round"].as_u64();
    for events in cluster.sign_votes(0..150).chunks(30) {
        cluster.pause(0);
        let last_round = get_round(&cluster).unwrap() + 60;
        wait_until("the others are 60 rounds ahead", || get_round(&cluster) > Some(last_round));
        cluster.resume(0);
        let send_event = |event| {
            std::thread::sleep(Duration::from_millis(2));
            let body = serde_json::to_vec(&JsonEvent::from(event)).unwrap();
            cluster.send_request(0, "POST /v1/events?wait_ms=60000", "", &body)
        };
        for reply in events.iter().map(send_event).collect::<Vec<_>>().into_iter().map(read_json) {
            assert_eq!(reply.status, 200, "{reply:?}");
        }
    }
}

#[tokio::test]
async fn a_server_on_a_slow_link_admits_only_the_start_of_a_large_request() {
    let cluster = TestCluster::start_with(4, |spec| {
        spec.set_config("federation_link_bytes_per_second", 500_000);
    });
    let expiry_position = cluster.federation.get_parameters().replay_window;
    let events: Vec<_> =
        (0..250).map(|nonce| cluster.sign_event(nonce, expiry_position, &[0; 4000])).collect();
    let outcomes = cluster.submit_bulk(0, &events, Duration::ZERO).await;
    let admitted_count =
        outcomes.iter().take_while(|outcome| !matches!(outcome, Some(Err(_)))).count();
    // The author rate is 24 of these events a second, and relays add at most as many.
    assert!((1..=150).contains(&admitted_count), "{admitted_count} events were admitted");
    assert!(outcomes[admitted_count..].iter().all(|it| *it == Some(Err(ErrorCode::Overloaded))));
}
