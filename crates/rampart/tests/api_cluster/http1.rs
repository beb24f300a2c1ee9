//! The framing of HTTP/1 requests and replies, over TCP and the Unix socket.

use crate::http::{OpenReply, read_head, read_json};
use crate::support::wait_until;
use crate::{TIMEOUT, TestCluster};
use rampart_server::Home;
use rampart_types::api::JsonEvent;
use std::io::{BufRead, BufReader, Read, Write};
use std::{net::TcpStream, os::unix::net::UnixStream};

const LAST_REQUEST: &str = "GET /livez HTTP/1.1\r\nConnection: close\r\n\r\n";

impl TestCluster {
    fn send_text(&self, text: &str) -> TcpStream {
        let mut stream = self.open_connection(0);
        stream.set_nodelay(true).unwrap();
        stream.write_all(text.as_bytes()).unwrap();
        stream
    }

    fn encode_vote(&self, nonce: u64) -> String {
        serde_json::to_string(&JsonEvent::from(&self.sign_vote(nonce))).unwrap()
    }
}

/// Returns the status of each reply until the server closes the connection.
fn list_statuses(mut stream: impl Read) -> Vec<u16> {
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    text.split("HTTP/1.1 ").skip(1).filter_map(|reply| reply.get(..3)?.parse().ok()).collect()
}

#[test]
fn pipelined_requests_are_answered_in_order_however_their_bytes_arrive() {
    let cluster = TestCluster::start(1, 1);
    let body = cluster.encode_vote(0);
    let requests = format!(
        "POST /v1/events HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}\
         HEAD /v1/status HTTP/1.1\r\n\r\n\
         GET http://host/v1/days/9 HTTP/1.1\r\n\r\n\
         OPTIONS /v1/events HTTP/1.1\r\n\r\n{LAST_REQUEST}",
        body.len()
    );
    for part_bytes in [1, 7, requests.len()] {
        let mut stream = cluster.send_text("");
        requests.as_bytes().chunks(part_bytes).for_each(|part| stream.write_all(part).unwrap());
        let mut text = String::new();
        stream.read_to_string(&mut text).unwrap();
        assert_eq!(list_statuses(text.as_bytes()), [200, 200, 404, 204, 200]);
        assert!(text.contains("\"receipt\"") && !text.contains("server_count"), "{text}");
    }
}

#[test]
fn a_body_is_never_read_as_a_request() {
    let cluster = TestCluster::start(1, 1);
    let (inner, head) = ("GET /absent HTTP/1.1\r\n\r\n", "POST /v1/events HTTP/1.1\r\n");
    let length = inner.len();
    let ambiguous_headers = [
        format!("Content-Length: 0\r\nContent-Length: {length}"),
        format!("Content-Length: {length}\r\nTransfer-Encoding: chunked"),
        format!("Content-Length: 0, {length}"),
        format!("Content-Length : {length}"),
        format!("Content-Length:\r\n {length}"),
        "Content-Length: +0".to_owned(),
        "Content-Length: 18446744073709551616".to_owned(),
        "Transfer-Encoding: gzip, chunked".to_owned(),
        "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked".to_owned(),
        "Transfer-Encoding: chunked".to_owned(),
    ];
    for headers in ambiguous_headers {
        let stream = cluster.send_text(&format!("{head}{headers}\r\n\r\n{inner}{LAST_REQUEST}"));
        assert_eq!(list_statuses(stream), [400], "{headers}");
    }
    // No handler reads these bodies. The first has arrived at the reply, and the second has not.
    let head = format!("GET /livez HTTP/1.1\r\nContent-Length: {length}\r\n\r\n");
    assert_eq!(list_statuses(cluster.send_text(&format!("{head}{inner}{LAST_REQUEST}"))), [200; 2]);
    let OpenReply { headers, mut reader, .. } = read_head(cluster.send_text(&head));
    assert_eq!(headers["connection"], "close");
    reader.get_mut().write_all(inner.as_bytes()).unwrap();
    assert!(list_statuses(reader).is_empty());
}

#[test]
fn a_chunked_body_is_read_after_100_continue_and_within_its_limit() {
    let cluster = TestCluster::start(1, 1);
    let head = "POST /v1/events HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n";
    let mut reader =
        BufReader::new(cluster.send_text(&format!("{head}Expect: 100-continue\r\n\r\n")));
    let lines: Vec<_> = reader.by_ref().lines().take(2).map(Result::unwrap).collect();
    assert_eq!(lines, ["HTTP/1.1 100 Continue", ""]);
    let (body, mut stream) = (cluster.encode_vote(0), reader.into_inner());
    let (start, end) = body.split_at(26);
    let chunks = format!("1A;x=y\r\n{start}\r\n{:x}\r\n{end}\r\n0\r\nX: y\r\n\r\n", end.len());
    chunks.bytes().for_each(|byte| stream.write_all(&[byte]).unwrap());
    assert_eq!(read_json(stream).body["receipt"]["entry"]["position"], 1);

    let cases = [
        (format!("400\r\n{}\r\n", " ".repeat(1024)).repeat(41), 413, "too_large", "limit is 40960"),
        ("1\r\nxx\r\n0\r\n\r\n".to_owned(), 400, "invalid_request", "malformed"),
        (format!("1;{}", "x".repeat(20_000)), 400, "invalid_request", "too long"),
    ];
    for (chunks, status, code, message_part) in cases {
        let reply = read_json(cluster.send_text(&format!("{head}\r\n{chunks}")));
        reply.assert_error(status, code, message_part);
    }
}

#[test]
fn an_oversized_or_malformed_head_gets_a_labelled_error() {
    let cluster = TestCluster::start(1, 0);
    for headers in [format!("X: {}\r\n", "x".repeat(16 << 10)), "X: x\r\n".repeat(101)] {
        let reply = read_json(cluster.send_text(&format!("GET /livez HTTP/1.1\r\n{headers}\r\n")));
        reply.assert_error(431, "too_large", "headers exceed");
    }
    for head in ["GET /livez HTTP/3\r\n\r\n", "GET\r\n\r\n", "\x16\x03\x01\x02"] {
        read_json(cluster.send_text(head)).assert_error(400, "invalid_request", "not valid HTTP/1");
    }
}

#[test]
fn a_client_that_closes_during_its_wait_releases_its_connection() {
    let cluster =
        TestCluster::start_with(1, |spec| spec.set_config("api_max_connection_count", 64));
    let open_poll = |_| cluster.send_text("GET /v1/entries?from=9&wait_ms=60000 HTTP/1.1\r\n\r\n");
    let get_status = || cluster.get_json(0, "/v1/entries?from=9").status;
    let mut streams: Vec<_> = Vec::new();
    wait_until("long polls fill their share", || {
        streams.extend((0..8).map(open_poll));
        get_status() == 429
    });
    drop(streams);
    let started_at = std::time::Instant::now();
    wait_until("a page is admitted again", || get_status() == 200);
    assert!(started_at.elapsed() < crate::MAX_WAIT / 2, "the long polls ran to their timeout");
}

#[test]
fn the_unix_socket_serves_requests_also_after_a_crash() {
    let mut cluster = TestCluster::start(1, 1);
    let (home, path) = (Home::new(cluster.get_home(0)), cluster.get_directory().join("api.sock"));
    let mut config = home.read_config().unwrap();
    config.api_socket_path = Some(path.clone());
    home.write_config(&config).unwrap();
    for nonce in 0..2 {
        cluster.kill(0);
        cluster.restart(0);
        cluster.wait_until_current(&[0]);
        let (mut stream, body) = (UnixStream::connect(&path).unwrap(), cluster.encode_vote(nonce));
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let head = format!("POST /v1/events HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len());
        stream.write_all(format!("{head}{body}{LAST_REQUEST}").as_bytes()).unwrap();
        assert_eq!(list_statuses(stream), [200; 2]);
    }
}
