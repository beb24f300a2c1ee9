//! More submissions than a server can take.

use crate::TestCluster;
use crate::http::{OpenReply, read_head};
use crate::http2_frames::*;
use crate::support::wait_until;
use rampart_types::api::ErrorCode;
use std::io::{BufReader, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

const END_STREAM_FLAG: u8 = 1;
const END_HEADERS_FLAG: u8 = 4;
const WINDOW_UPDATE_FRAME: u8 = 8;

/// Returns a connection whose flow-control windows hold all requests and replies of a test.
fn open_http2_connection(cluster: &TestCluster) -> TcpStream {
    let mut stream = cluster.open_connection(0);
    let window_update = encode_frame(WINDOW_UPDATE_FRAME, 0, 0, &(1u32 << 30).to_be_bytes());
    let settings = encode_frame(SETTINGS_FRAME, 0, 0, &[]);
    stream.write_all(&[HTTP2_PREFACE, &settings, &window_update].concat()).unwrap();
    read_until_frame(&stream, WINDOW_UPDATE_FRAME).unwrap();
    stream
}

/// Waits until `request_count` streams have ended. Returns the number of replies that contain `text`.
fn count_replies_with_text(stream: &TcpStream, request_count: usize, text: &str) -> usize {
    let (mut reader, mut ended_count, mut match_count) = (BufReader::new(stream), 0, 0);
    while ended_count < request_count {
        let (kind, flags, payload) = read_frame(reader.by_ref()).expect("the connection has ended");
        let is_last_part = kind == DATA_FRAME && flags & END_STREAM_FLAG != 0;
        ended_count += usize::from(is_last_part || kind == RESET_FRAME);
        match_count +=
            usize::from(is_last_part && String::from_utf8_lossy(&payload).contains(text));
    }
    match_count
}

#[tokio::test]
async fn a_light_sender_is_admitted_while_a_heavy_one_is_refused() {
    let mut cluster = TestCluster::start_with(4, |spec| {
        spec.set_config("api_max_pending_event_count", 640);
        spec.set_config("freshness_bound_ms", 120_000);
    });
    let events = cluster.sign_votes(0..1001);
    (2..4).for_each(|index| cluster.pause(index));
    let outcomes = cluster.submit_bulk(0, &events[..1000], Duration::ZERO).await;
    assert!(outcomes[640..].iter().all(|outcome| *outcome == Some(Err(ErrorCode::Overloaded))));
    let body: Vec<u8> = events[640..1000].iter().flat_map(|it| it.as_bytes().clone()).collect();
    cluster.post_refused_bulk(0, &body).assert_error(429, "overloaded", "full");
    assert_eq!(cluster.post_event(0, &events[1000], 0).status, 202);
}

/// Sends a large burst of invalid submissions beside a valid one, and waits for all replies. Returns
/// the numbers of parsed requests and of all requests.
fn send_http2_burst() -> (usize, usize) {
    const REQUEST_COUNT: usize = 16_000;
    let cluster = TestCluster::start_with(1, |spec| spec.set_config("worker_thread_count", 1));
    let (mut bytes, header_block) = (Vec::new(), encode_submission_header_block(500));
    for stream_id in (1..).step_by(2).take(REQUEST_COUNT) {
        bytes.extend(encode_frame(HEADERS_FRAME, END_HEADERS_FLAG, stream_id, &header_block));
        bytes.extend(encode_frame(DATA_FRAME, END_STREAM_FLAG, stream_id, &[b' '; 500]));
    }
    let connections = [(); 6].map(|()| open_http2_connection(&cluster));
    let parsed_count: usize = std::thread::scope(|scope| {
        let readers = connections.each_ref().map(|mut stream| {
            let bytes = &bytes;
            scope.spawn(move || stream.write_all(bytes).unwrap());
            scope.spawn(move || count_replies_with_text(stream, REQUEST_COUNT, "invalid_event"))
        });
        assert_eq!(cluster.post_event(0, &cluster.sign_vote(0), 60_000).status, 200);
        readers.into_iter().map(|reader| reader.join().unwrap()).sum()
    });
    (parsed_count, connections.len() * REQUEST_COUNT)
}

#[test]
fn each_submission_of_a_large_http2_burst_is_answered_and_so_is_another_client() {
    let (parsed_count, request_count) = send_http2_burst();
    assert!(parsed_count >= request_count * 2 / 5, "{parsed_count} of {request_count} were parsed");
}

/// Tests the mechanism: the burst arrives far faster than one thread parses it.
#[test]
#[should_panic(expected = "known issue overload-02")]
fn most_of_a_large_http2_burst_is_refused_and_not_delayed() {
    let (parsed_count, request_count) = send_http2_burst();
    assert!(parsed_count < request_count, "none of {request_count} requests was refused");
    assert!(
        parsed_count < request_count * 2 / 5,
        "known issue overload-02: {parsed_count} of {request_count} were parsed"
    );
}

/// Starts a server with 64 connections and 128 spare sockets.
fn start_limited_server() -> TestCluster {
    TestCluster::start_with(1, |spec| spec.set_config("api_max_connection_count", 64))
}

#[test]
fn a_reply_releases_a_spare_socket_without_waiting_for_the_client() {
    let cluster = start_limited_server();
    // An attempt fails if it is so slow that the idle connections become replaceable.
    wait_until("a reply closes its connection", || {
        wait_until("earlier connections are closed", || {
            let mut metrics = String::new();
            let mut stream = cluster.send_request(0, "GET /metrics", "", b"");
            stream.read_to_string(&mut metrics).unwrap();
            metrics.contains("\nrampart_api_connections 1\n")
        });
        let _idle_connections = [(); 64].map(|()| cluster.open_connection(0));
        let mut stream = cluster.open_connection(0);
        stream.write_all(b"GET /livez HTTP/1.1\r\n\r\n").unwrap();
        let OpenReply { headers, mut reader, .. } = read_head(stream);
        if !headers.contains_key("connection") {
            return false;
        }
        let body_length = reader.read_to_end(&mut Vec::new()).unwrap();
        assert_eq!(body_length.to_string(), headers["content-length"]);
        // Only a socket that is closed in both directions answers input with a reset.
        reader.get_mut().write_all(b"G").unwrap();
        std::thread::sleep(Duration::from_millis(20));
        reader.get_mut().write_all(b"E").is_err()
    });
}

/// Tests the mechanism: silent connections make the server accept sockets slower than they arrive.
#[test]
#[should_panic(expected = "known issue overload-03")]
fn a_request_behind_excess_connections_is_answered_quickly() {
    let cluster = start_limited_server();
    let start_time = Instant::now();
    let _silent_connections = [(); 600].map(|()| cluster.open_connection(0));
    assert_eq!(read_head(cluster.send_request(0, "GET /livez", "", b"")).status, 200);
    let duration = start_time.elapsed();
    assert!(duration < Duration::from_secs(14), "the reply took {duration:?}");
    assert!(duration < Duration::from_secs(2), "known issue overload-03: {duration:?}");
}

#[test]
fn the_short_frames_of_refused_bodies_do_not_close_an_http2_connection() {
    let cluster = TestCluster::start(1, 0);
    for header_block in [encode_oversized_header_block(), encode_submission_header_block(1 << 20)] {
        let mut stream = open_http2_connection(&cluster);
        // `h2` closes a connection after 16,448 unread frames of one byte.
        for stream_id in (1..40).step_by(2) {
            let head = encode_frame(HEADERS_FRAME, END_HEADERS_FLAG, stream_id, &header_block);
            stream.write_all(&head).unwrap();
            let reply = String::from_utf8(read_until_frame(&stream, DATA_FRAME).unwrap()).unwrap();
            assert!(reply.contains("too_large"), "{reply}");
            let body = encode_frame(DATA_FRAME, 0, stream_id, b" ").repeat(1000);
            stream.write_all(&[body, encode_frame(PING_FRAME, 0, 0, &[0; 8])].concat()).unwrap();
            assert!(
                read_until_frame(&stream, PING_FRAME).is_some(),
                "closed at stream {stream_id}"
            );
        }
    }
}
