//! Clients that take all they can of memory, connections or CPU time, beside ordinary clients.

use crate::http::read_head;
use crate::http2_frames::*;
use crate::support::{PROGRAM, wait_until};
use crate::{MAX_WAIT, TestCluster};
use rampart::cluster::ServerProcess;
use rampart_types::Event;
use rampart_types::api::{
    BULK_EVENTS_MEDIA_TYPE, ErrorCode, MAX_BULK_EVENT_COUNT, MAX_BULK_REQUEST_BYTES,
};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use std::io::{BufReader, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{net::TcpStream, process::Command, sync::Arc, time::Instant};

/// Kills its process when it is dropped.
struct ProcessGuard(ServerProcess);

impl Drop for ProcessGuard {
    fn drop(&mut self) {
        self.0.kill().unwrap();
    }
}

/// Sends HTTP/2 requests for `path` with a flow-control window of 0, so that no body can be sent.
/// Returns once the server has started each reply, or has closed the connection.
fn request_without_window(cluster: &TestCluster, path: &str, request_count: u32) -> TcpStream {
    let mut bytes = HTTP2_PREFACE.to_vec();
    bytes.extend(encode_frame(SETTINGS_FRAME, 0, 0, &[0, 4, 0, 0, 0, 0]));
    for index in 0..request_count {
        bytes.extend(encode_http2_request(path, 2 * index + 1));
    }
    let stream = cluster.open_connection(0);
    std::thread::scope(|scope| {
        scope.spawn(|| (&stream).write_all(&bytes));
        let (mut reader, mut header, mut reply_count) = (BufReader::new(&stream), [0; 9], 0);
        while reply_count < request_count && reader.read_exact(&mut header).is_ok() {
            let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
            _ = reader.read_exact(&mut vec![0; length as usize]);
            reply_count += u32::from([HEADERS_FRAME, RESET_FRAME].contains(&header[3]));
        }
    });
    stream
}

/// Asserts that server 0 answers a write, a point read, a page of history and health checks.
#[track_caller]
fn assert_other_classes_work(cluster: &TestCluster, nonce: u64) {
    let event = cluster.sign_vote(nonce);
    let reply = cluster.post_event(0, &event, 60_000);
    assert_eq!(reply.status, 200, "{reply:?}");
    for path in [&format!("/v1/events/{}", event.get_id()), "/v1/genesis", "/livez", "/v1/status"] {
        assert_eq!(cluster.get_json(0, path).status, 200, "{path}");
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn unread_replies_take_bounded_memory_and_block_no_other_reader() {
    for path in ["/v1/entries", "/v1/proofs/inclusion?position=1", "/v1/stream", "/livez"] {
        let cluster = TestCluster::start(1, 1);
        let events = [0, 1].map(|nonce| cluster.sign_event(nonce, 1000, &[0; 15_000]));
        cluster.save_events(&events).await;
        let (initial_bytes, mut connections) =
            (cluster.get_metric(0, "process_resident_bytes").await, Vec::new());
        for _ in 0..6 {
            connections.push(request_without_window(&cluster, path, 16_000));
            let added_bytes = cluster.get_metric(0, "process_resident_bytes").await - initial_bytes;
            assert!(added_bytes < f64::from(256 << 20), "{path} added {added_bytes} bytes");
        }
        let reply = read_head(cluster.send_request(0, &format!("GET {path}"), "", b""));
        assert_eq!(reply.status, 200, "{path}");
        assert_other_classes_work(&cluster, 2);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn cancelled_http2_requests_of_many_connections_take_bounded_memory() {
    let cluster = TestCluster::start(1, 1);
    let mut bytes = [HTTP2_PREFACE, &encode_frame(SETTINGS_FRAME, 0, 0, &[])].concat();
    for stream_id in (1..30_000).step_by(2) {
        bytes.extend(encode_http2_request("/livez", stream_id));
        bytes.extend(encode_frame(RESET_FRAME, 0, stream_id, &[0, 0, 0, 8]));
    }
    bytes.extend(encode_frame(PING_FRAME, 0, 0, &[0; 8]));
    let connections: Vec<_> = (0..160).map(|_| cluster.open_connection(0)).collect();
    std::thread::scope(|scope| {
        for mut stream in &connections {
            let bytes = &bytes;
            // Ends at the reply to the ping, or when the server closes the connection.
            scope.spawn(move || {
                _ = stream.write_all(bytes);
                read_until_frame(stream, PING_FRAME);
            });
        }
    });
    assert_other_classes_work(&cluster, 0);
    let pid = ServerProcess::find(&cluster.get_home(0)).unwrap().unwrap().get_pid();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
    let peak_kib: u64 = words.nth(1).unwrap().parse().unwrap();
    assert!(peak_kib < 768 << 10, "peak resident memory is {peak_kib} KiB");
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn the_unread_body_of_an_http2_request_takes_no_memory() {
    let cluster = TestCluster::start(1, 0);
    let mut stream = cluster.open_connection(0);
    stream.write_all(&[HTTP2_PREFACE, &encode_frame(SETTINGS_FRAME, 0, 0, &[])].concat()).unwrap();
    read_until_frame(&stream, SETTINGS_FRAME).unwrap();
    // The acknowledgement puts the server's stream window into effect.
    let mut bytes = encode_frame(SETTINGS_FRAME, 1, 0, &[]);
    for stream_id in [1, 3, 5, 7] {
        let mut request = encode_http2_request("/v1/entries?from=99&wait_ms=60000", stream_id);
        // Clears END_STREAM.
        request[4] = 4;
        // A buffered DATA frame keeps its read buffer, which the other frame fills.
        let frames = [
            encode_frame(DATA_FRAME, 0, stream_id, &[0; 256]),
            encode_frame(UNKNOWN_FRAME, 0, 0, &[0; 8000]),
        ];
        bytes.extend([request, frames.concat().repeat(4000)].concat());
    }
    bytes.extend(encode_frame(PING_FRAME, 0, 0, &[0; 8]));
    let initial_bytes = cluster.get_metric(0, "process_resident_bytes").await;
    stream.write_all(&bytes).unwrap();
    read_until_frame(&stream, PING_FRAME).unwrap();
    let added_bytes = cluster.get_metric(0, "process_resident_bytes").await - initial_bytes;
    assert!(added_bytes < f64::from(64 << 20), "added {added_bytes} bytes");
}

#[test]
fn oversized_http2_headers_get_a_labelled_error() {
    let cluster = TestCluster::start(1, 0);
    let header_block = encode_oversized_header_block();
    let frames =
        [encode_frame(SETTINGS_FRAME, 0, 0, &[]), encode_frame(HEADERS_FRAME, 5, 1, &header_block)];
    let mut stream = cluster.open_connection(0);
    stream.write_all(&[HTTP2_PREFACE, &frames.concat()].concat()).unwrap();
    let body: serde_json::Value =
        serde_json::from_slice(&read_until_frame(&stream, DATA_FRAME).unwrap()).unwrap();
    assert!(body["code"] == "too_large" && body["state"].is_string(), "{body}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_connection_that_pipelines_gets_one_request_in_each_turn() {
    let mut cluster = TestCluster::start_with(1, |spec| spec.set_config("worker_thread_count", 1));
    let [mut pipelining, mut other] = [(); 2].map(|()| {
        let mut stream = cluster.open_connection(0);
        stream.write_all(b"HEAD /livez HTTP/1.1\r\n\r\n").unwrap();
        read_head(stream).reader.into_inner()
    });
    cluster.pause(0);
    let pid = ServerProcess::find(&cluster.get_home(0)).unwrap().unwrap().get_pid();
    wait_until("the API's thread has stopped", || {
        std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") T ")
    });
    let requests = "HEAD /livez HTTP/1.1\r\n\r\n".repeat(20) + "GET /metrics HTTP/1.0\r\n\r\n";
    pipelining.write_all(requests.as_bytes()).unwrap();
    other.write_all(b"GET /v1/stream HTTP/1.1\r\n\r\n").unwrap();
    cluster.resume(0);
    let mut replies = String::new();
    pipelining.read_to_string(&mut replies).unwrap();
    assert!(replies.contains("rampart_api_subscribers 1"), "the other connection had to wait");
}

/// Timers of a new stream belong to the API's runtime until the next commit, which needs a quorum.
#[test]
#[cfg(target_os = "linux")]
fn the_threads_of_streams_exist_from_the_start_and_stop_without_a_panic() {
    let cluster = TestCluster::start(4, 0);
    for index in 0..4 {
        let mut process = ServerProcess::find(&cluster.get_home(index)).unwrap().unwrap();
        let mut tasks = std::fs::read_dir(format!("/proc/{}/task", process.get_pid())).unwrap();
        assert!(tasks.any(|task| {
            let name = task.and_then(|task| std::fs::read_to_string(task.path().join("comm")));
            name.is_ok_and(|name| name == "api-stream\n")
        }));
        let open_stream = |_| read_head(cluster.send_request(index, "GET /v1/stream", "", b""));
        let _streams: Vec<_> = (0..20).map(open_stream).collect();
        process.send_signal(Signal::TERM).unwrap();
        wait_until("the server has stopped", || !process.is_running().unwrap());
        let log = cluster.read_log(index);
        assert!(log.ends_with("stopped\n") && !log.contains("panicked"), "{log}");
    }
}

#[tokio::test]
async fn stalled_bulk_bodies_block_no_other_submission() {
    let cluster = TestCluster::start(1, 1);
    let head = format!(
        "POST /v1/events HTTP/1.1\r\nContent-Type: {BULK_EVENTS_MEDIA_TYPE}\r\n\
         Content-Length: {MAX_BULK_REQUEST_BYTES}\r\n\r\n"
    );
    let request = [head.as_bytes(), &vec![0; MAX_BULK_REQUEST_BYTES - 1]].concat();
    let mut connections = Vec::new();
    // The last count exceeds the whole share of submissions.
    for stalled_count in [32, 100, 300] {
        connections.resize_with(stalled_count, || {
            let mut stream = cluster.open_connection(0);
            // The server may refuse the body and close the connection.
            _ = stream.write_all(&request);
            stream
        });
        let first_nonce = 1000 * stalled_count as u64;
        assert_other_classes_work(&cluster, first_nonce);
        let events = cluster.sign_votes(first_nonce..first_nonce + 500);
        let outcomes = cluster.submit_bulk(0, &events, MAX_WAIT).await;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Some(Ok(_)))), "{outcomes:?}");
    }
}

#[test]
fn idle_connections_streams_and_long_polls_leave_connections_for_other_classes() {
    let cluster =
        TestCluster::start_with(1, |spec| spec.set_config("api_max_connection_count", 128));
    let mut connections = Vec::new();
    for (nonce, target) in (0..).zip(["GET /v1/entries?from=99&wait_ms=60000", "GET /v1/stream"]) {
        connections.extend((0..150).map(|_| cluster.send_request(0, target, "", b"")));
        assert_other_classes_work(&cluster, nonce);
    }
    cluster.get_json(0, "/v1/stream").assert_error(429, "overloaded", "128 connections");
    connections.extend((0..400).map(|_| cluster.open_connection(0)));
    assert_other_classes_work(&cluster, 2);
    drop(connections);
    wait_until("a stream is admitted again", || {
        read_head(cluster.send_request(0, "GET /v1/stream", "", b"")).status == 200
    });
}

#[test]
fn clients_cannot_take_the_descriptors_of_storage() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    // Each day creates files.
    let mut cluster = TestCluster::start_with(1, |spec| spec.parameters.day_min_duration_ms = 200);
    cluster.kill(0);
    let build_command = |descriptor_count| {
        let script = format!(r#"ulimit -n {descriptor_count}; exec "$0" run --home "$1""#);
        let mut command = Command::new("sh");
        command.args(["-c", &script, PROGRAM]).arg(cluster.get_home(0));
        command
    };
    let server = ProcessGuard(
        ServerProcess::start_command(build_command(1024), &cluster.get_home(0)).unwrap(),
    );
    cluster.wait_until_current(&[0]);
    let open_stream = |_| read_head(cluster.send_request(0, "GET /v1/stream", "", b""));
    let streams: Vec<_> = (0..1100).map(open_stream).collect();
    assert_eq!([streams[0].status, streams[1099].status], [200, 429]);
    let get_day = || cluster.get_json(0, "/livez").body["day"].as_u64().unwrap();
    let first_day = get_day();
    wait_until("three days have passed", || get_day() >= first_day + 3);
    assert_other_classes_work(&cluster, 0);

    drop(server);
    let output = build_command(500).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("(ulimit -n) is 500"), "{output:?}");
    assert!(!output.status.success());
}

#[tokio::test]
async fn a_flood_of_invalid_signatures_is_mostly_not_verified_and_causes_no_other_refusal() {
    let cluster = TestCluster::start_with(1, |spec| spec.set_config("worker_thread_count", 1));
    let signature = cluster.sign_vote(0).get_signature();
    let forge_event = |event: &Event| {
        Event::new(&cluster.federation.id, &event.get_header(), b"", |_| signature).unwrap()
    };
    let forged_events: Vec<_> =
        cluster.sign_votes(0..MAX_BULK_EVENT_COUNT as u64).iter().map(forge_event).collect();
    let body: Vec<u8> = forged_events.iter().flat_map(|event| event.as_bytes().clone()).collect();
    let (started_at, should_stop) = (Instant::now(), Arc::new(AtomicBool::new(false)));
    let head = format!(
        "POST /v1/events HTTP/1.0\r\nContent-Type: {BULK_EVENTS_MEDIA_TYPE}\r\n\
         Content-Length: {}\r\n\r\n",
        body.len()
    );
    let (request, address) = ([head.as_bytes(), &body].concat(), cluster.get_url(0));
    let start_flooder = |_| {
        let (request, address, should_stop) =
            (request.clone(), address.clone(), should_stop.clone());
        std::thread::spawn(move || {
            while !should_stop.load(Relaxed) {
                let mut stream = TcpStream::connect(address.trim_start_matches("http://")).unwrap();
                stream.write_all(&request).unwrap();
                stream.read_to_end(&mut Vec::new()).unwrap();
            }
        })
    };
    let flooders: Vec<_> = (0..16).map(start_flooder).collect();
    for nonce in 0..40 {
        assert_other_classes_work(&cluster, nonce);
    }
    should_stop.store(true, Relaxed);
    flooders.into_iter().for_each(|flooder| flooder.join().unwrap());

    let count_refusals = async |code: ErrorCode| {
        cluster.get_metric(0, &format!(r#"api_refused_events_total{{code="{code}"}}"#)).await
    };
    let verified_count = count_refusals(ErrorCode::InvalidSignature).await;
    let request_count = (verified_count + count_refusals(ErrorCode::Overloaded).await)
        / MAX_BULK_EVENT_COUNT as f64;
    let max_count = 8192.0 + 500.0 * started_at.elapsed().as_secs_f64() + request_count;
    assert!(verified_count <= max_count, "{verified_count} invalid signatures were verified");
}

#[test]
fn an_incomplete_http2_header_block_is_closed_after_the_header_timeout() {
    let cluster = TestCluster::start(1, 1);
    let mut stream = cluster.open_connection(0);
    let frames = [(SETTINGS_FRAME, &[][..]), (PING_FRAME, &[0; 8])];
    let frames = frames.map(|(kind, payload)| encode_frame(kind, 0, 0, payload));
    stream.write_all(&[HTTP2_PREFACE, &frames.concat()].concat()).unwrap();
    read_until_frame(&stream, PING_FRAME).unwrap();
    // The frame lacks END_HEADERS, and no CONTINUATION follows.
    stream.write_all(&encode_frame(HEADERS_FRAME, 0, 1, &[0x82])).unwrap();
    // The header timeout of HTTP/1 measures the 15 s, because a slow machine delays both alike.
    let mut reference_stream = cluster.open_connection(0);
    reference_stream.write_all(b"GET / HTTP/1.1\r\n").unwrap();
    reference_stream.read_to_end(&mut Vec::new()).unwrap();
    stream.set_read_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
    let result = stream.read_to_end(&mut Vec::new());
    assert!(result.is_ok(), "the connection is open 1 s after the header timeout: {result:?}");
}
