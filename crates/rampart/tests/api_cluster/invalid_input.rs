//! Malformed, oversized and out-of-range requests.

use crate::TestCluster;
use crate::http::{read_head, read_json};
use rampart_types::api::{JsonEvent, MAX_BULK_EVENT_COUNT, MAX_BULK_REQUEST_BYTES};
use rampart_types::{MAX_BODY_BYTES, MAX_JSON_INTEGER};
use serde_json::json;
use std::io::{Read, Write};

#[test]
fn invalid_json_events_are_refused_with_their_cause() {
    let cluster = TestCluster::start(1, 1);
    let valid = json!(JsonEvent::from(&cluster.sign_vote(0)));
    let cases = [
        ("version", json!(2), 400, "invalid_event", "version is 2"),
        ("kind", json!("day_end"), 400, "invalid_event", "day_end"),
        ("account", json!("zz"), 400, "invalid_event", "64 hex digits"),
        ("expiry_position", json!(-1), 400, "invalid_event", "-1"),
        ("expiry_position", json!(MAX_JSON_INTEGER + 1), 400, "invalid_event", "expiry_position"),
        ("body", json!("00"), 400, "invalid_event", "body_hash"),
        ("body", json!("00".repeat(MAX_BODY_BYTES + 1)), 413, "too_large", "16385 bytes"),
        ("body", json!("00".repeat(300_000)), 413, "too_large", "limit is 40960"),
        ("note", json!(1), 400, "invalid_event", "unknown field `note`"),
        ("nonce", json!("ff".repeat(8)), 400, "invalid_signature", "signature"),
        ("expiry_position", json!(0), 400, "invalid_signature", "signature"),
    ];
    for (field, value, status, code, message_part) in cases {
        let mut event = valid.clone();
        event[field] = value;
        cluster.post_json(0, event.to_string().as_bytes(), 0).assert_error(
            status,
            code,
            message_part,
        );
    }
    for body in [&b""[..], b"{}", b"null", b"{\"version\":", &[0xff; 9], &[b'['; 30_000]] {
        cluster.post_json(0, body, 0).assert_error(400, "invalid_event", "invalid event JSON");
    }
    let replay_window = cluster.federation.get_parameters().replay_window;
    let distant_event = cluster.sign_event(0, replay_window + 2, b"");
    cluster.post_event(0, &distant_event, 0).assert_error(
        400,
        "expiry_too_far",
        "replay_window is",
    );

    let largest_event = cluster.sign_event(0, replay_window + 1, &[7; MAX_BODY_BYTES]);
    let reply = cluster.post_event(0, &largest_event, 60_000);
    assert_eq!(reply.body["receipt"]["entry"]["position"], 1, "a refused event took a position");
}

#[test]
fn malformed_bulk_request_admits_none_of_its_events() {
    let cluster = TestCluster::start(1, 1);
    let event = cluster.sign_vote(0);
    let valid = &event.as_bytes()[..];
    let append_altered = |offset: usize, byte: u8| {
        let mut bytes = valid.repeat(2);
        bytes[valid.len() + offset] = byte;
        bytes
    };
    let cases = [
        (Vec::new(), 400, "invalid_event", "truncated"),
        ([valid, &valid[..50]].concat(), 400, "invalid_event", "index 1: event is truncated"),
        (append_altered(0, 9), 400, "invalid_event", "version is 9"),
        (append_altered(33, 5), 400, "invalid_event", "kind 5"),
        (append_altered(51, 0xff), 413, "too_large", "limit is 16384"),
        (valid.repeat(MAX_BULK_EVENT_COUNT + 1), 413, "too_large", "4096 events"),
        (vec![0; MAX_BULK_REQUEST_BYTES + 1], 413, "too_large", "limit is 1048576"),
    ];
    for (body, status, code, message_part) in cases {
        cluster.post_refused_bulk(0, &body).assert_error(status, code, message_part);
    }
    let reply = cluster.get_json(0, &format!("/v1/events/{}", event.get_id()));
    reply.assert_error(404, "not_found", "neither pending here nor saved from position 1 on");
}

#[test]
fn invalid_paths_and_parameters_get_labelled_errors() {
    let cluster = TestCluster::start(1, 0);
    let invalid_requests = [
        ("/v1/entries?from=0", "from is 0"),
        ("/v1/entries?from=x", "from"),
        ("/v1/entries?from=18446744073709551615", "from is"),
        ("/v1/entries?limit=0", "limit is 0"),
        ("/v1/entries?wait_ms=60001", "wait_ms is 60001"),
        ("/v1/entries?form=5", "form"),
        ("/v1/stream?from=-1", "from"),
        ("/v1/events/abc", "id is invalid"),
        ("/v1/accounts/%ff", "key"),
        ("/v1/days/9007199254740992", "day is"),
        ("/v1/days/0?wait_ms=1", "wait_ms"),
        ("/v1/checkpoint/stream?from=1", "from"),
        ("/v1/status?unknown", "unknown"),
        ("/v1/proofs/inclusion", "position"),
        ("/v1/proofs/inclusion?position=5&log_size=4", "position is 5"),
        ("/v1/proofs/consistency?old_size=0", "old_size is 0"),
        ("/v1/proofs/absence", "ids"),
        ("/v1/proofs/absence?ids=", "ids is invalid"),
        (&format!("/v1/proofs/absence?ids={}", vec!["00".repeat(32); 65].join(",")), "ids is 65"),
    ];
    for (path, message_part) in invalid_requests {
        cluster.get_json(0, path).assert_error(400, "invalid_request", message_part);
    }
    let absent_resources = [
        ("/v2/status", "path"),
        ("/v1/days/0", "has not ended"),
        ("/v1/days/4294967296", "has not ended"),
        ("/v1/proofs/inclusion?position=1", "beyond"),
        ("/v1/proofs/consistency?old_size=1&new_size=2", "beyond"),
        (&format!("/v1/accounts/{}", "00".repeat(32)), "not registered"),
    ];
    for (path, message_part) in absent_resources {
        cluster.get_json(0, path).assert_error(404, "not_found", message_part);
    }
    let send_request = |target, headers| cluster.send_request(0, target, headers, b"");
    read_json(send_request("DELETE /v1/events", "")).assert_error(
        405,
        "method_not_allowed",
        "method",
    );
    assert_eq!(read_head(send_request("GET /v1/events", "")).headers["allow"], "POST, OPTIONS");
    let reply = read_json(send_request("GET /v1/stream", "Last-Event-ID: x\r\n"));
    reply.assert_error(400, "invalid_request", "Last-Event-ID");
    let preflight = read_head(send_request("OPTIONS /v1/events", ""));
    assert_eq!(preflight.status, 204);
    assert!(preflight.headers["access-control-allow-headers"].contains("Content-Type"));
    for target in ["GET /", "GET /metrics", "GET /livez", "HEAD /readyz"] {
        assert_eq!(read_head(send_request(target, "")).status, 200, "{target}");
    }
}

#[test]
fn clients_that_stall_in_a_request_are_disconnected() {
    let cluster = TestCluster::start(1, 0);
    let send_prefix = |prefix: &str| {
        let mut stream = cluster.open_connection(0);
        stream.write_all(prefix.as_bytes()).unwrap();
        stream
    };
    let without_headers =
        [send_prefix(""), send_prefix("PRI"), send_prefix("GET /livez HTTP/1.1\r\nHo")];
    let without_body = send_prefix("POST /v1/events HTTP/1.1\r\nContent-Length: 9\r\n\r\n{");
    read_json(without_body).assert_error(408, "request_timeout", "in time");
    for mut stream in without_headers {
        assert_eq!(stream.read_to_end(&mut Vec::new()).unwrap(), 0);
    }
}
