//! The streams of entries and checkpoints.

use crate::http::read_head;
use crate::support::wait_until;
use crate::{TIMEOUT, TestCluster};
use rampart_client::{ServerClient, StreamMessage, TransportConfig};
use rampart_types::api::BULK_EVENTS_MEDIA_TYPE;
use rampart_types::api::JsonEntry;
use rampart_types::{Entry, Position};
use std::io::BufRead;

fn connect_without_timeout(cluster: &TestCluster, index: usize) -> ServerClient {
    let config = TransportConfig { reply_timeout: TIMEOUT, ..TransportConfig::default() };
    ServerClient::with_config(&cluster.get_url(index), &config).unwrap()
}

/// Reads the entries from `from` to `last`, and checks each heartbeat against them.
async fn read_stream(server: ServerClient, from: u64, last: u64) -> Vec<JsonEntry> {
    let mut stream = server.stream_entries(Position(from)).await.unwrap();
    let mut entries = Vec::<JsonEntry>::new();
    while entries.last().is_none_or(|entry| entry.position.0 < last) {
        match stream.read_message().await.unwrap() {
            StreamMessage::Item(entry) => entries.push(entry),
            StreamMessage::Heartbeat(label) => {
                assert!(
                    entries.last().is_none_or(|entry| entry.position <= label.committed_position)
                );
            }
        }
    }
    entries
}

fn convert_to_feed(mut entries: Vec<Entry>) -> Vec<JsonEntry> {
    entries.sort_by_key(|entry| entry.position);
    entries.iter().map(JsonEntry::from).collect()
}

#[tokio::test]
async fn stream_passes_from_history_to_live_under_load_without_a_gap() {
    let cluster = TestCluster::start(4, 1);
    let events = cluster.sign_votes(0..6000);
    let mut entries = cluster.save_events(&events[..2000]).await;
    // This subscriber never reads, and must not hold the others back.
    let _stalled_subscriber = cluster.send_request(0, "GET /v1/stream", "", b"");
    let first_positions = [1, 2, 700, 2000, 2001, 2002, 4500, 6000];
    let readers = first_positions
        .map(|from| tokio::spawn(read_stream(connect_without_timeout(&cluster, 0), from, 6000)));
    for part in events[2000..].chunks(400) {
        entries.extend(cluster.save_events(part).await);
    }
    let feed = convert_to_feed(entries);
    for (from, reader) in first_positions.into_iter().zip(readers) {
        assert!(
            reader.await.unwrap() == feed[from as usize - 1..],
            "the stream from {from} differs"
        );
    }
}

#[tokio::test]
async fn stream_resumed_on_a_lagging_server_waits_at_its_cursor() {
    let mut cluster = TestCluster::start(4, 1);
    cluster.kill(3);
    let mut entries = cluster.save_events(&cluster.sign_votes(0..100)).await;
    (0..3).for_each(|index| cluster.pause(index));
    cluster.restart(3);
    wait_until("server 3 listens", || cluster.is_listening(3));
    let reply =
        read_head(cluster.send_request(3, "GET /v1/stream?from=1", "Last-Event-ID: 98\r\n", b""));
    assert_eq!((reply.status, &reply.headers["rampart-position"][..]), (200, "0"));
    let mut lines = reply.reader.lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "event: heartbeat");
    assert_eq!(
        lines.next().unwrap(),
        r#"data: {"committed_position":0,"day":0,"state":"no_quorum","next":99,"is_caught_up":false}"#
    );

    (0..3).for_each(|index| cluster.resume(index));
    entries.extend(cluster.save_events(&cluster.sign_votes(100..103)).await);
    for entry in &convert_to_feed(entries)[98..] {
        assert_eq!(
            lines.find(|line| line.starts_with("id: ")).unwrap(),
            format!("id: {}", entry.position)
        );
        assert_eq!(
            lines.next().unwrap(),
            format!("data: {}", serde_json::to_string(entry).unwrap())
        );
    }
}

#[tokio::test]
async fn checkpoint_stream_sends_ascending_certificates_with_their_labels() {
    let cluster = TestCluster::start(4, 1);
    let verifier = cluster.create_verifier();
    let mut stream = connect_without_timeout(&cluster, 2).stream_checkpoints().await.unwrap();
    cluster.save_events(&cluster.sign_votes(0..10)).await;
    let mut last_index = None;
    loop {
        let StreamMessage::Item(reply) = stream.read_message().await.unwrap() else { continue };
        verifier.verify_certificate(&reply.body.certificate).unwrap();
        let checkpoint = reply.body.get_checkpoint();
        assert_eq!(checkpoint.log_size, reply.label.committed_position);
        assert!(last_index.replace(checkpoint.commit_index) < Some(checkpoint.commit_index));
        if checkpoint.log_size == Position(10) {
            break;
        }
    }
}

#[test]
fn streamed_replies_tell_a_proxy_not_to_buffer() {
    let cluster = TestCluster::start(1, 1);
    let (event, headers) =
        (cluster.sign_vote(0), format!("Content-Type: {BULK_EVENTS_MEDIA_TYPE}\r\n"));
    for request in [
        cluster.send_request(0, "POST /v1/events", &headers, event.as_bytes()),
        cluster.send_request(0, "GET /v1/stream", "", b""),
    ] {
        assert_eq!(read_head(request).headers["x-accel-buffering"], "no");
    }
}
