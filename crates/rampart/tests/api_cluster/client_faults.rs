//! The client library and commands against frozen, slow and lying servers.
//!
//! Most clients here have no reply timeout, so a test passes only if the client does not wait for one.

use crate::mock_server::{
    build_reply, relay_request, start_frozen_server, start_mock_server, start_streaming_server,
};
use crate::support::command::{RunningCommand, run_rampart};
use crate::{TIMEOUT, TestCluster, get_saved_entry};
use rampart_client::HEDGE_STEP_COUNT;
use rampart_client::{
    ErrorCause, FederationClient, RetryConfig, ServerClient, SubmitOutcome, TransportConfig,
};
use rampart_server::Home;
use rampart_types::api::{
    BulkFrame, BulkOutcomes, ErrorCode, JsonEvent, Label, Labelled, MAX_BULK_EVENT_COUNT,
    ServerState,
};
use rampart_types::crypto::{AbsenceScope, AbsenceStatement, ServerSigner};
use rampart_types::{Day, Event, EventId, Position, ServerIndex, encode};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{
    fs,
    process::Command,
    sync::{Arc, Mutex},
    thread,
};
use tokio::time::timeout;

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

pub fn connect_server(url: &str, reply_timeout: Duration) -> ServerClient {
    ServerClient::with_config(url, &TransportConfig { reply_timeout, ..Default::default() })
        .unwrap()
}

pub fn connect_without_timeouts(
    cluster: &TestCluster,
    urls: &[String],
    attempt_timeout: Duration,
) -> FederationClient {
    let servers = urls.iter().map(|url| connect_server(url, Duration::MAX)).collect();
    let config =
        RetryConfig { submit_timeout: Duration::MAX, attempt_timeout, ..Default::default() };
    FederationClient::with_config(Arc::new(cluster.create_verifier()), servers, config).unwrap()
}

/// Returns a bulk reply with one `expired` frame for each of `event_count` events.
fn build_expired_reply(event_count: u16) -> Vec<u8> {
    let label = Label { committed_position: Position(9), day: Day(0), state: ServerState::Current };
    let encode_frame = |index| {
        let outcomes =
            BulkOutcomes::Refused { code: ErrorCode::Expired, event_indexes: vec![index] };
        BulkFrame { label, outcomes }.encode()
    };
    build_reply(200, "current", &(0..event_count).flat_map(encode_frame).collect::<Vec<_>>())
}

/// Returns JSON that serves as both the status and the checkpoint of server 0.
async fn fetch_status_with_certificate(cluster: &TestCluster) -> Value {
    let server = connect_server(&cluster.get_url(0), TIMEOUT);
    let mut reply = json!(server.get_status().await.unwrap());
    reply["certificate"] = json!(server.get_checkpoint().await.unwrap().body);
    reply
}

fn start_expiry_liar(mut status: Value, server_index: u16) -> String {
    status["server_index"] = server_index.into();
    start_mock_server(move |request| match request.starts_with("POST") {
        true => Some(build_expired_reply(1)),
        false => Some(build_reply(200, "current", status.to_string().as_bytes())),
    })
}

/// Starts a server that calls each of `event_count` events expired. `build_statement` gets the keys
/// of server `signer_index` and the requested IDs, and fails the request by returning `None`.
fn start_expiry_signer(
    cluster: &TestCluster,
    signer_index: usize,
    event_count: u16,
    build_statement: impl Fn(&ServerSigner, &[EventId]) -> Option<AbsenceStatement>
    + Send
    + Sync
    + 'static,
) -> String {
    start_mock_server(build_expiry_handler(cluster, signer_index, event_count, build_statement))
}

/// Returns the request handler of [`start_expiry_signer`].
fn build_expiry_handler<F: Fn(&ServerSigner, &[EventId]) -> Option<AbsenceStatement>>(
    cluster: &TestCluster,
    signer_index: usize,
    event_count: u16,
    build_statement: F,
) -> impl Fn(&str) -> Option<Vec<u8>> + use<F> {
    let secrets = Home::new(cluster.get_home(signer_index)).read_secrets().unwrap();
    let signer = ServerSigner::new(&cluster.federation, &secrets).unwrap();
    let label = Label { committed_position: Position(9), day: Day(0), state: ServerState::Current };
    let url = cluster.get_url(0);
    move |request| {
        if request.starts_with("GET /v1/checkpoint") {
            return relay_request(&url, request);
        }
        let Some(query) = request.strip_prefix("GET /v1/proofs/absence?ids=") else {
            return Some(build_expired_reply(event_count));
        };
        let ids: Vec<_> = query.split([',', '&']).filter_map(|id| id.parse().ok()).collect();
        Some(match build_statement(&signer, &ids) {
            Some(body) => {
                build_reply(200, "current", json!(Labelled { label, body }).to_string().as_bytes())
            }
            None => b"invalid HTTP status line\r\n\r\n".to_vec(),
        })
    }
}

const WHOLE_LOG: Option<AbsenceScope> =
    Some(AbsenceScope { epoch: rampart_types::Epoch(0), from: Position(1) });

fn sign_absence(signer: &ServerSigner, ids: &[EventId]) -> Option<AbsenceStatement> {
    Some(AbsenceStatement::sign(signer, WHOLE_LOG, Position(1), ids))
}

/// Starts a cluster whose log has one event, which has `expiry_position` 1.
pub async fn start_cluster_with_event(server_count: usize) -> (TestCluster, Event) {
    let cluster = TestCluster::start(server_count, 1);
    let event = cluster.sign_event(u64::MAX, 1, b"");
    cluster.save_events(std::slice::from_ref(&event)).await;
    cluster.wait_for_position(0, Position(1)).await;
    (cluster, event)
}

#[tokio::test]
async fn f_faulty_servers_block_neither_submissions_nor_the_feed_in_any_order() {
    let (cluster, _) = start_cluster_with_event(7).await;
    let liar =
        start_mock_server(|request| request.starts_with("POST").then(|| build_expired_reply(10)));
    let faulty_urls = [start_frozen_server(), liar];
    let run_case = async |case_index: usize| {
        let mut urls =
            vec![faulty_urls[case_index % 2].clone(), faulty_urls[1 - case_index % 2].clone()];
        urls.insert(case_index / 2, cluster.get_url(0));
        let client = connect_without_timeouts(&cluster, &urls, SHORT_TIMEOUT);
        let mut feed = client.follow_feed(Position(1));
        let first_nonce = 10 * case_index as u64;
        let outcomes = client.submit_bulk(&cluster.sign_votes(first_nonce..first_nonce + 10)).await;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, SubmitOutcome::Saved(_))));
        let mut positions = Vec::new();
        while positions.len() < 61 {
            if let Ok(entries) = timeout(Duration::from_millis(20), feed.read_entries()).await {
                positions.extend(entries.unwrap().iter().map(|entry| entry.position.0));
            }
        }
        assert_eq!(positions, (1..=61).collect::<Vec<_>>());
    };
    timeout(TIMEOUT, futures::future::join_all((0..6).map(run_case))).await.unwrap();

    // After one cancelled call, the next needs no attempt timeout, and the healthy server is preferred.
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&request_count);
    let counting_url = start_mock_server(move |request| {
        counter.fetch_add(request.starts_with("POST").into(), Ordering::SeqCst);
        None
    });
    let urls = [start_frozen_server(), counting_url, cluster.get_url(0)];
    let client = connect_without_timeouts(&cluster, &urls, Duration::MAX);
    assert!(timeout(SHORT_TIMEOUT, client.submit(&cluster.sign_vote(100))).await.is_err());
    for nonce in 100..103 {
        get_saved_entry(&timeout(TIMEOUT, client.submit(&cluster.sign_vote(nonce))).await.unwrap());
    }
    assert!(request_count.load(Ordering::SeqCst) <= 1);
}

#[tokio::test]
async fn feed_passes_a_trickling_server() {
    let (cluster, _) = start_cluster_with_event(1).await;
    cluster.save_events(&cluster.sign_votes(0..39)).await;
    let (server, mut pages) = (connect_server(&cluster.get_url(0), TIMEOUT), Vec::new());
    for position in 1..=40 {
        let page = server.get_page(Position(position), 1, Duration::ZERO).await.unwrap().body;
        pages.push(build_reply(200, "current", &encode(&page)));
    }
    let trickling_url = start_mock_server(move |request| {
        thread::sleep(Duration::from_millis(700));
        let position: usize = request.split(['=', '&']).nth(1)?.parse().ok()?;
        pages.get(position - 1).cloned()
    });
    let client = connect_without_timeouts(&cluster, &[trickling_url, cluster.get_url(0)], TIMEOUT);
    let (mut feed, mut read_count) = (client.follow_feed(Position(1)), 0);
    while feed.get_next_position() <= Position(40) {
        feed.read_entries().await.unwrap();
        read_count += 1;
    }
    assert!(read_count < 40, "every entry came from the trickling server");
}

#[tokio::test]
async fn position_comes_from_a_slow_honest_server_and_never_from_a_lagging_one_alone() {
    let (cluster, _) = start_cluster_with_event(4).await;
    let mut old_reply = fetch_status_with_certificate(&cluster).await;
    old_reply["is_accepting_events"] = true.into();
    old_reply["catch_up_target"] = serde_json::Value::Null;
    let old_reply = old_reply.to_string();
    cluster.save_events(&cluster.sign_votes(0..1)).await;
    cluster.wait_for_position(0, Position(2)).await;
    let new_reply = fetch_status_with_certificate(&cluster).await.to_string();
    let start_server = |reply: String, state, delay| {
        start_mock_server(move |_| {
            thread::sleep(delay);
            Some(build_reply(200, state, reply.as_bytes()))
        })
    };
    let urls = [
        start_server(new_reply, "current", Duration::from_millis(1500)),
        start_server(old_reply.clone(), "current", Duration::ZERO),
    ];
    let client = connect_without_timeouts(&cluster, &urls, SHORT_TIMEOUT);
    assert_eq!(client.fetch_current_position().await.unwrap(), Position(2));

    // On a very slow network, a server in the live rounds is not `current`, but admits events.
    let urls = [start_server(old_reply.clone(), "catching_up", Duration::ZERO)];
    let client = connect_without_timeouts(&cluster, &urls, SHORT_TIMEOUT);
    assert_eq!(client.fetch_current_position().await.unwrap(), Position(1));

    let lagging_reply =
        old_reply.replace(r#""is_accepting_events":true"#, r#""is_accepting_events":false"#);
    let urls = [start_server(lagging_reply, "catching_up", Duration::ZERO)];
    let client = connect_without_timeouts(&cluster, &urls, SHORT_TIMEOUT);
    assert_eq!(client.fetch_certified_position().await.unwrap(), Position(1));
    let error = client.fetch_expiry_position().await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Unavailable));
}

#[tokio::test]
async fn position_waits_only_once_for_a_frozen_server_and_not_less_for_a_paused_one() {
    let (cluster, _) = start_cluster_with_event(4).await;
    let urls = [cluster.get_url(0), start_frozen_server()];
    let client = connect_without_timeouts(&cluster, &urls, TIMEOUT);
    let fetch_positions = async {
        // With a wait of 3 s in each call, these exceed the timeout.
        for _ in 0..TIMEOUT.as_secs() {
            assert_eq!(client.fetch_current_position().await.unwrap(), Position(1));
        }
    };
    timeout(TIMEOUT, fetch_positions).await.unwrap();

    // Just after a pause, a server admits events and knows of nothing to download.
    let mut old_reply = fetch_status_with_certificate(&cluster).await;
    (old_reply["is_accepting_events"], old_reply["catch_up_target"]) = (true.into(), Value::Null);
    cluster.save_events(&cluster.sign_votes(0..1)).await;
    cluster.wait_for_position(0, Position(2)).await;
    let (new_reply, request_count) =
        (fetch_status_with_certificate(&cluster).await, AtomicUsize::new(0));
    let url = start_mock_server(move |_| match request_count.fetch_add(1, Ordering::SeqCst) {
        ..4 => Some(build_reply(200, "catching_up", old_reply.to_string().as_bytes())),
        _ => Some(build_reply(200, "current", new_reply.to_string().as_bytes())),
    });
    let client = connect_without_timeouts(&cluster, &[url], TIMEOUT);
    assert_eq!(client.fetch_current_position().await.unwrap(), Position(2));
}

#[tokio::test]
async fn position_is_neither_later_than_the_first_poll_nor_older_than_the_live_status() {
    let (cluster, _) = start_cluster_with_event(4).await;
    let old_reply = fetch_status_with_certificate(&cluster).await.to_string();
    cluster.save_events(&cluster.sign_votes(0..1)).await;
    cluster.wait_for_position(0, Position(2)).await;
    let mut new_reply = fetch_status_with_certificate(&cluster).await;
    (new_reply["is_accepting_events"], new_reply["catch_up_target"]) = (true.into(), Value::Null);
    let server = connect_server(&cluster.get_url(0), TIMEOUT);
    let page = encode(&server.get_page(Position(2), 1, Duration::ZERO).await.unwrap().body);
    // The log of this server grows right after its first reply.
    let start_server = |state| {
        let (replies, page) = ([old_reply.clone(), new_reply.to_string()], page.clone());
        let request_count = AtomicUsize::new(0);
        start_mock_server(move |request| {
            let reply = &replies[request_count.fetch_add(1, Ordering::SeqCst).min(1)];
            let body = if request.contains("from=2&") { &page[..] } else { reply.as_bytes() };
            Some(build_reply(200, state, body))
        })
    };
    let client = connect_without_timeouts(&cluster, &[start_server("catching_up")], SHORT_TIMEOUT);
    assert_eq!(client.fetch_current_position().await.unwrap(), Position(2));

    let url = start_server("current");
    let arguments = format!("tail --server {url} --genesis genesis.json --count 1 --json");
    assert_eq!(run_rampart(cluster.get_directory(), &arguments).expect_json(0)["position"], 2);
}

#[tokio::test]
async fn position_leaves_most_of_a_short_submit_timeout_beside_a_frozen_server() {
    let (cluster, _) = start_cluster_with_event(4).await;
    let reply = fetch_status_with_certificate(&cluster).await.to_string();
    let url = start_mock_server(move |_| Some(build_reply(200, "current", reply.as_bytes())));
    let client = connect_without_timeouts(&cluster, &[url, start_frozen_server()], TIMEOUT)
        .with_retry_config(RetryConfig { submit_timeout: SHORT_TIMEOUT, ..Default::default() });
    let position = timeout(Duration::from_secs(3), client.fetch_current_position()).await;
    assert_eq!(position.unwrap().unwrap(), Position(1));
}

#[tokio::test]
async fn a_liar_cannot_lower_the_position_after_a_fault_of_the_honest_server() {
    let (cluster, _) = start_cluster_with_event(4).await;
    let old_reply = fetch_status_with_certificate(&cluster).await.to_string();
    let liar = start_mock_server(move |_| Some(build_reply(200, "current", old_reply.as_bytes())));
    cluster.save_events(&cluster.sign_votes(0..1)).await;
    cluster.wait_for_position(0, Position(2)).await;
    let new_reply = fetch_status_with_certificate(&cluster).await.to_string();
    // The honest server fails its first request with `first_reply`, and is slower than the liar.
    let connect = |first_reply: Option<Vec<u8>>| {
        let (new_reply, request_count) = (new_reply.clone(), AtomicUsize::new(0));
        let url = start_mock_server(move |_| match request_count.fetch_add(1, Ordering::SeqCst) {
            0 => first_reply.clone(),
            _ => {
                thread::sleep(SHORT_TIMEOUT);
                Some(build_reply(200, "current", new_reply.as_bytes()))
            }
        });
        connect_without_timeouts(&cluster, &[url, liar.clone()], TIMEOUT)
    };
    let client = connect(Some(b"HTTP/1.1 502 Bad Gateway\r\nConnection: close\r\n\r\n".to_vec()));
    assert_eq!(client.fetch_current_position().await.unwrap(), Position(2));

    let client = connect(None);
    let wait_for_new_position = async {
        while client.fetch_current_position().await.unwrap() < Position(2) {
            tokio::time::sleep(SHORT_TIMEOUT).await;
        }
    };
    timeout(Duration::from_secs(20), wait_for_new_position).await.unwrap();
}

/// Submits a large event to silent servers, as on an uplink that is too slow for it, and returns
/// the times from the start to the first three requests.
async fn time_large_requests(delay: Duration, reply_timeout: Duration) -> [Duration; 3] {
    let cluster = TestCluster::start(7, 1);
    let (sender, receiver) = std::sync::mpsc::channel();
    let servers = [(); 4].map(|()| {
        let sender = sender.clone();
        let url = start_mock_server(move |_| sender.send(Instant::now()).ok().and(None));
        connect_server(&url, reply_timeout)
    });
    let config = RetryConfig { attempt_timeout: delay, ..Default::default() };
    let client =
        FederationClient::with_config(Arc::new(cluster.create_verifier()), servers.into(), config);
    let (event, start_time) = (cluster.sign_event(0, 1, &[0; 16_000]), Instant::now());
    tokio::spawn(async move { client.unwrap().submit(&event).await });
    let read_times = move || [(); 3].map(|()| receiver.recv_timeout(TIMEOUT).unwrap() - start_time);
    tokio::task::spawn_blocking(read_times).await.unwrap()
}

#[tokio::test]
async fn a_hedge_doubles_the_open_requests_in_steps() {
    let delay = 5 * SHORT_TIMEOUT;
    assert!(time_large_requests(delay, TIMEOUT).await[2] >= 2 * delay + delay / HEDGE_STEP_COUNT);
}

#[tokio::test]
async fn a_large_event_has_the_uplink_to_itself_for_two_delays() {
    assert!(time_large_requests(SHORT_TIMEOUT, SHORT_TIMEOUT).await[1] >= 2 * SHORT_TIMEOUT);
}

#[tokio::test]
#[should_panic(expected = "known issue client3-04")]
async fn the_retry_of_a_large_request_has_the_uplink_to_itself() {
    let delay = Duration::from_secs(3);
    let [_, second_time, third_time] = time_large_requests(delay, delay).await;
    assert!(
        third_time >= second_time + 2 * delay,
        "known issue client3-04: copies share the uplink"
    );
}

#[test]
fn submit_sends_a_large_signed_event_to_a_responsive_server_first() {
    let cluster = TestCluster::start(4, 1);
    let event = json!(JsonEvent::from(&cluster.sign_event(0, 1000, &[0; 16_000])));
    fs::write(cluster.get_directory().join("event.json"), event.to_string()).unwrap();
    let (sender, requests) = std::sync::mpsc::channel();
    let url = start_mock_server(move |request| sender.send(request.to_owned()).ok().and(None));
    let arguments = format!(
        "submit --server {url} --server {} --genesis genesis.json --event event.json --json",
        cluster.get_url(0)
    );
    run_rampart(cluster.get_directory(), &arguments).expect_json(0);
    assert!(requests.recv().unwrap().starts_with("GET /v1/checkpoint"));
}

#[derive(Default)]
pub struct SlowLink {
    /// Held during the transfer of each chunk. A busy link can starve any other holder.
    transfer_lock: Mutex<()>,
    byte_count: Mutex<usize>,
}

impl SlowLink {
    pub fn get_byte_count(&self) -> usize {
        *self.byte_count.lock().unwrap()
    }
}

/// Starts a proxy to `url`. All proxies with one `link` share `bytes_per_second`, and count their
/// bytes in it.
pub fn start_slow_proxy(url: &str, link: &Arc<SlowLink>, bytes_per_second: u32) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let (address, link) = (url.trim_start_matches("http://").to_owned(), link.clone());
    let copy_bytes = move |mut source: TcpStream, mut target: TcpStream| {
        let mut buffer = [0; 8192];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            let transfer_guard = link.transfer_lock.lock().unwrap();
            thread::sleep(Duration::from_secs(length as u64) / bytes_per_second);
            *link.byte_count.lock().unwrap() += length;
            drop(transfer_guard);
            if target.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        let _ = target.shutdown(std::net::Shutdown::Both);
    };
    thread::spawn(move || {
        for client in listener.incoming().map_while(Result::ok) {
            let server = TcpStream::connect(&address).unwrap();
            for streams in [[&client, &server], [&server, &client]] {
                let [source, target] = streams.map(|stream| stream.try_clone().unwrap());
                let copy_bytes = copy_bytes.clone();
                thread::spawn(move || copy_bytes(source, target));
            }
        }
    });
    proxy_url
}

#[tokio::test]
async fn feed_downloads_a_backlog_from_one_of_several_honest_servers() {
    let (cluster, _) = start_cluster_with_event(10).await;
    let events: Vec<_> =
        (0..10_000).map(|nonce| cluster.sign_event(nonce, 100_000, &[0; 900])).collect();
    cluster.save_events(&events).await;
    cluster.wait_for_position(0, Position(10_001)).await;
    let link = Arc::default();
    let urls = [(); 4].map(|()| start_slow_proxy(&cluster.get_url(0), &link, 800_000));
    let mut feed = connect_without_timeouts(&cluster, &urls, TIMEOUT).follow_feed(Position(1));
    while feed.get_next_position() <= Position(10_001) {
        timeout(TIMEOUT, feed.read_entries()).await.unwrap().unwrap();
    }
    let copy_count = link.get_byte_count() as f64 / (10_000 * events[0].as_bytes().len()) as f64;
    assert!(copy_count < 2.5, "downloaded {copy_count} copies of each event");
}

#[tokio::test]
async fn feed_stops_hedging_on_a_link_that_all_servers_share() {
    let cluster = TestCluster::start(4, 1);
    let events = Vec::from_iter((0..200).map(|nonce| cluster.sign_event(nonce, 1000, &[0; 2000])));
    cluster.save_events(&events).await;
    cluster.wait_for_position(0, Position(200)).await;
    let link = Arc::default();
    let urls = [(); 4].map(|()| start_slow_proxy(&cluster.get_url(0), &link, 25_000));
    let mut feed = cluster.connect_federation(&urls).follow_feed(Position(1));
    while feed.get_next_position() <= Position(200) {
        timeout(TIMEOUT, feed.read_entries()).await.unwrap().unwrap();
    }
    let copy_count = link.get_byte_count() as f64 / (200 * events[0].as_bytes().len()) as f64;
    assert!(copy_count < 1.5, "downloaded {copy_count} copies of each event");
}

#[tokio::test]
async fn a_bulk_submission_completes_on_an_uplink_too_slow_for_one_request() {
    let cluster = TestCluster::start(1, 1);
    let url = start_slow_proxy(&cluster.get_url(0), &Arc::default(), 100_000);
    let servers = vec![connect_server(&url, Duration::from_secs(1))];
    let config = RetryConfig {
        submit_timeout: TIMEOUT,
        attempt_timeout: Duration::from_secs(1),
        ..Default::default()
    };
    let client =
        FederationClient::with_config(Arc::new(cluster.create_verifier()), servers, config);
    let events = cluster.sign_votes(0..MAX_BULK_EVENT_COUNT as u64);
    let outcomes = client.unwrap().submit_bulk(&events).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, SubmitOutcome::Saved(_))));
}

#[test]
fn a_command_completes_at_the_minimum_rate() {
    let stderr = submit_over_slow_link(1000, 600);
    assert!(stderr.contains("Saved"), "{stderr}");
}

#[test]
fn a_command_waits_for_a_slow_link_as_long_as_its_timeout_allows() {
    let stderr = submit_over_slow_link(100, 600);
    assert!(stderr.contains("Saved"), "{stderr}");
}

/// Returns the standard error of `rampart submit`.
fn submit_over_slow_link(bytes_per_second: u32, timeout_seconds: u32) -> String {
    let cluster = TestCluster::start(1, 1);
    let run = |arguments: &str| run_rampart(cluster.get_directory(), arguments);
    run("keygen --output a.key").expect_success();
    let url = start_slow_proxy(&cluster.get_url(0), &Arc::default(), bytes_per_second);
    run(&format!(
        "submit --server {url} --key a.key --kind vote --timeout-seconds {timeout_seconds}"
    ))
    .stderr
}

#[tokio::test]
async fn a_resubmitted_event_gets_a_reply_timeout_that_follows_the_command_timeout() {
    let (cluster, event) = start_cluster_with_event(1).await;
    let event_json = json!(JsonEvent::from(&event)).to_string();
    fs::write(cluster.get_directory().join("event.json"), event_json).unwrap();
    let address = cluster.get_url(0).replace("http://", "");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in listener.incoming().map_while(Result::ok) {
            let address = address.clone();
            thread::spawn(move || {
                thread::sleep(Duration::from_secs(11));
                let mut server = TcpStream::connect(address)?;
                let (mut source, mut target) = (client.try_clone()?, server.try_clone()?);
                thread::spawn(move || std::io::copy(&mut source, &mut target));
                std::io::copy(&mut server, &mut client)
            });
        }
    });
    let options = "--genesis genesis.json --event event.json --timeout-seconds 60";
    run_rampart(cluster.get_directory(), &format!("submit --server {url} {options}"))
        .expect_success();
}

/// Returns the diagnostics of `sign` with a server that needs 12 s, and a liar that is `catching_up`.
async fn sign_beside_liar(liar_delay: Duration, liar_http_status: u16) -> String {
    let (cluster, _) = start_cluster_with_event(4).await;
    run_rampart(cluster.get_directory(), "keygen --output a.key").expect_success();
    let mut reply = fetch_status_with_certificate(&cluster).await;
    reply["is_accepting_events"] = false.into();
    let options =
        [(Duration::from_secs(12), 200, "current"), (liar_delay, liar_http_status, "catching_up")]
            .map(|(delay, http_status, state)| {
                let reply = build_reply(http_status, state, reply.to_string().as_bytes());
                let url = start_mock_server(move |_| {
                    thread::sleep(delay);
                    Some(reply.clone())
                });
                format!("--server {url}")
            });
    let arguments =
        format!("sign --genesis genesis.json --key a.key --kind vote {}", options.join(" "));
    run_rampart(cluster.get_directory(), &arguments).stderr
}

#[tokio::test]
async fn a_late_error_of_a_liar_does_not_hide_a_slow_server() {
    assert_eq!(sign_beside_liar(Duration::from_secs(3), 500).await, "");
}

#[tokio::test]
async fn a_fast_reply_of_a_liar_does_not_hide_a_slow_server() {
    assert_eq!(sign_beside_liar(Duration::ZERO, 200).await, "");
}

#[tokio::test]
async fn sign_status_and_tail_succeed_with_a_round_trip_of_six_seconds() {
    let (cluster, _) = start_cluster_with_event(1).await;
    run_rampart(cluster.get_directory(), "keygen --output a.key").expect_success();
    let reply = fetch_status_with_certificate(&cluster).await.to_string().into_bytes();
    let server = connect_server(&cluster.get_url(0), TIMEOUT);
    let page = encode(&server.get_page(Position(1), 1, Duration::ZERO).await.unwrap().body);
    let url = start_mock_server(move |request| {
        thread::sleep(Duration::from_secs(6));
        Some(build_reply(200, "current", if request.contains("entries") { &page } else { &reply }))
    });
    let commands = [
        "status",
        "sign --genesis genesis.json --key a.key --kind vote",
        "tail --genesis genesis.json --from 1 --count 1",
    ]
    .map(|name| RunningCommand::start(cluster.get_directory(), &format!("{name} --server {url}")));
    for mut command in commands {
        command.wait_for_result().expect_success();
    }
}

#[tokio::test]
async fn a_command_that_repeats_its_first_requests_reads_the_genesis_once() {
    let (cluster, _) = start_cluster_with_event(1).await;
    run_rampart(cluster.get_directory(), "keygen --output a.key").expect_success();
    let reply = fetch_status_with_certificate(&cluster).await.to_string().into_bytes();
    let genesis_path = cluster.get_directory().join("copy.json");
    std::fs::copy(cluster.get_genesis_path(), &genesis_path).unwrap();
    let request_count = AtomicUsize::new(0);
    let url = start_mock_server(move |_| {
        // Like a pipe, the file cannot be read again after the first request.
        let _ = std::fs::remove_file(&genesis_path);
        // The library's own retries end after three requests.
        Some(match request_count.fetch_add(1, Ordering::SeqCst) {
            ..3 => b"HTTP/1.1 429 Mock\r\nRetry-After: 2\r\nConnection: close\r\n\r\n".to_vec(),
            _ => build_reply(200, "current", &reply),
        })
    });
    let arguments =
        format!("submit --server {url} --genesis copy.json --key a.key --kind vote --json");
    assert_eq!(
        run_rampart(cluster.get_directory(), &arguments).expect_json(4)["outcome"],
        "unknown"
    );
}

#[tokio::test]
async fn a_body_below_the_minimum_rate_times_out_although_it_is_never_silent() {
    let reply = build_reply(200, "current", &vec![0; 4 << 20]);
    let url = start_streaming_server(move |_, mut stream| {
        reply.chunks(25).try_for_each(|chunk| {
            thread::sleep(Duration::from_millis(50));
            stream.write_all(chunk)
        })
    });
    assert_feed_times_out(&url).await;
}

/// Starts a server that sends `reply` at the minimum rate of 1,000 bytes per second.
fn start_trickling_server(reply: Vec<u8>) -> String {
    start_streaming_server(move |_, mut stream| {
        let start_time = Instant::now();
        reply.chunks(50).zip(1..).try_for_each(|(chunk, chunk_count)| {
            thread::sleep(
                (Duration::from_millis(50) * chunk_count).saturating_sub(start_time.elapsed()),
            );
            stream.write_all(chunk)
        })
    })
}

#[tokio::test]
async fn a_slow_entry_arrives_in_a_feed_without_a_timeout() {
    let cluster = TestCluster::start(1, 1);
    cluster.save_events(&[cluster.sign_event(0, 1, &[0; 9000])]).await;
    let server = connect_server(&cluster.get_url(0), TIMEOUT);
    let page = server.get_page(Position(1), 1, Duration::ZERO).await.unwrap().body;
    // Each reply takes over 9 s, against an inactivity timeout of 1 s.
    let url = start_trickling_server(build_reply(200, "current", &encode(&page)));
    let (verifier, server) = (cluster.create_verifier(), connect_server(&url, 5 * SHORT_TIMEOUT));
    drop(cluster);
    let client = FederationClient::with_config(verifier.into(), vec![server], Default::default());
    let mut feed = client.unwrap().follow_feed(Position(1));
    assert_eq!(timeout(TIMEOUT, feed.read_entries()).await.unwrap().unwrap().len(), 1);
}

#[tokio::test]
async fn an_overtaken_request_does_not_keep_a_feed_from_probing_other_servers() {
    let cluster = TestCluster::start(4, 1);
    let (sender, requests) = tokio::sync::mpsc::unbounded_channel();
    let silent_url = start_mock_server(|_| None);
    let last_url = start_mock_server(move |_| sender.send(()).ok().and(None));
    let urls = [cluster.get_url(0), silent_url, last_url];
    let servers = urls.iter().map(|url| connect_server(url, 2 * TIMEOUT)).collect();
    let verifier = Arc::new(cluster.create_verifier());
    let client = FederationClient::with_config(verifier, servers, RetryConfig::default());
    cluster.save_events(&[cluster.sign_vote(0)]).await;
    let mut feed = client.unwrap().follow_feed(Position(1));
    tokio::spawn(async move { while feed.read_entries().await.is_ok() {} });
    // While the log grows, the first two servers keep their `f + 1` requests.
    let start_time = Instant::now();
    for nonce in (1..).take_while(|_| requests.is_empty()) {
        assert!(start_time.elapsed() < TIMEOUT, "the last server got no request");
        cluster.save_events(&[cluster.sign_vote(nonce)]).await;
    }
}

/// Tests the mechanism: `wait_ms` is the time for which the liar can hold one of `f + 1` requests.
#[tokio::test]
async fn a_liar_cannot_extend_its_feed_timeout_beside_a_responsive_server() {
    let cluster = TestCluster::start(4, 1);
    let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    let liar = start_mock_server(move |request| {
        request.contains("entries").then(|| sender.send(request.to_owned())).and(None)
    });
    let servers =
        vec![connect_server(&cluster.get_url(0), TIMEOUT), connect_server(&liar, SHORT_TIMEOUT)];
    let verifier = Arc::new(cluster.create_verifier());
    let client = FederationClient::with_config(verifier, servers, RetryConfig::default());
    let mut feed = client.unwrap().follow_feed(Position(1));
    tokio::spawn(async move { feed.read_entries().await });
    for _ in 0..4 {
        let request = timeout(TIMEOUT, requests.recv()).await.unwrap().unwrap();
        assert!(request.contains("wait_ms=2000"), "{request}");
    }
}

#[test]
fn a_long_submit_timeout_does_not_delay_the_first_retry() {
    let cluster = TestCluster::start(1, 1);
    run_rampart(cluster.get_directory(), "keygen --output a.key").expect_success();
    let (sender, requests) = std::sync::mpsc::channel();
    let url = start_mock_server(move |_| sender.send(Instant::now()).ok().and(None));
    let arguments = format!("submit --server {url} --key a.key --kind vote --timeout-seconds 60");
    let _command = RunningCommand::start(cluster.get_directory(), &arguments);
    let [first_time, second_time] = [(); 2].map(|()| requests.recv_timeout(TIMEOUT).unwrap());
    // A third of `--timeout-seconds` would be 20 s.
    let interval = second_time - first_time;
    assert!(interval < Duration::from_secs(19), "the first retry came after {interval:?}");
}

#[tokio::test]
async fn a_long_submit_timeout_admits_a_distant_server_beside_a_near_one_without_quorum() {
    let (cluster, _) = start_cluster_with_event(4).await;
    run_rampart(cluster.get_directory(), "keygen --output a.key").expect_success();
    let mut status = fetch_status_with_certificate(&cluster).await;
    let (sender, submissions) = std::sync::mpsc::channel();
    let servers = [(6, "current"), (0, "no_quorum")].map(|(delay_seconds, state)| {
        status["state"] = state.into();
        status["is_accepting_events"] = (state == "current").into();
        let reply = build_reply(200, state, status.to_string().as_bytes());
        let sender = sender.clone();
        let url = start_mock_server(move |request| {
            if request.starts_with("POST") {
                return sender.send(()).ok().and(None);
            }
            thread::sleep(Duration::from_secs(delay_seconds));
            Some(reply.clone())
        });
        format!("--server {url}")
    });
    let options = "--genesis genesis.json --key a.key --kind vote --timeout-seconds 60";
    let arguments = format!("submit {options} {}", servers.join(" "));
    let _command = RunningCommand::start(cluster.get_directory(), &arguments);
    let result = submissions.recv_timeout(Duration::from_secs(20));
    result.expect("the command submitted no event");
}

pub fn read_content_length(stream: &TcpStream) -> Option<usize> {
    let lines = BufReader::new(stream).lines().map_while(Result::ok);
    lines
        .take_while(|line| !line.is_empty())
        .find_map(|line| line.strip_prefix("content-length: ")?.parse().ok())
}

#[tokio::test]
async fn a_stalled_body_times_out_in_every_read_of_a_feed() {
    let mut reply = build_reply(200, "current", b"{}");
    reply.pop();
    assert_feed_times_out(&start_mock_server(move |_| Some(reply.clone()))).await;
}

async fn assert_feed_times_out(url: &str) {
    let verifier = Arc::new(TestCluster::start(1, 1).create_verifier());
    let server = connect_server(url, SHORT_TIMEOUT);
    let client = FederationClient::with_config(verifier, vec![server], RetryConfig::default());
    let mut feed = client.unwrap().follow_feed(Position(1));
    for _ in 0..3 {
        let error = timeout(TIMEOUT, feed.read_entries()).await.unwrap().unwrap_err();
        assert!(matches!(error.get_cause(), Some(ErrorCause::Timeout)), "{error}");
    }
}

#[tokio::test]
async fn each_expired_frame_needs_a_statement_that_reaches_its_expiry_position() {
    let (cluster, _) = start_cluster_with_event(4).await;
    cluster.save_events(&cluster.sign_votes(0..200)).await;
    cluster.wait_for_position(0, Position(201)).await;
    // Each event has its own frame, and one statement covers 64 events.
    // Above 64 events, the second server is also asked before the upload, when its log is too short.
    for (event_count, log_size, expected_counts) in
        [(5, 2, [1, 1]), (5, 1, [1, 1]), (130, 2, [3, 6])]
    {
        let events: Vec<_> = (0..event_count)
            .zip([1, 2, 1, 100, 101].into_iter().cycle())
            .map(|(nonce, position)| cluster.sign_event(u64::from(nonce), position, b""))
            .collect();
        let statement_counts = [0, 1].map(|_| Arc::new(AtomicUsize::new(0)));
        let urls = [(0, 2), (1, log_size)].map(|(signer_index, log_size)| {
            let statement_count = Arc::clone(&statement_counts[signer_index]);
            let current_log_size = Arc::new(Mutex::new(Position(0)));
            let signed_log_size = Arc::clone(&current_log_size);
            let handle_request =
                build_expiry_handler(&cluster, signer_index, event_count, move |signer, ids| {
                    statement_count.fetch_add(1, Ordering::SeqCst);
                    Some(AbsenceStatement::sign(
                        signer,
                        WHOLE_LOG,
                        *signed_log_size.lock().unwrap(),
                        ids,
                    ))
                });
            // The log grows just before the last frame is complete, so an earlier statement is stale.
            start_streaming_server(move |request, mut stream| {
                let reply = handle_request(request).unwrap();
                let (prefix, last_byte) = reply.split_at(reply.len() - 1);
                stream.write_all(prefix)?;
                if request.starts_with("POST") {
                    thread::sleep(SHORT_TIMEOUT);
                    *current_log_size.lock().unwrap() = Position(log_size);
                }
                stream.write_all(last_byte)
            })
        });
        // The mock's reply fits only the first request, which has all events.
        let config = RetryConfig {
            submit_timeout: TIMEOUT,
            attempt_timeout: TIMEOUT,
            retry_delay: TIMEOUT,
            max_refused_pass_count: 1,
        };
        let outcomes = cluster.connect_with_retries(&urls, config).submit_bulk(&events).await;
        let statement_counts = statement_counts.map(|count| count.load(Ordering::SeqCst));
        assert_eq!(statement_counts, expected_counts);
        assert_eq!(outcomes.len(), events.len());
        for (event, outcome) in events.iter().zip(outcomes) {
            let has_expired = event.get_header().expiry_position <= Position(log_size);
            assert_eq!(matches!(outcome, SubmitOutcome::Expired), has_expired, "{outcome:?}");
        }
    }
}

#[tokio::test]
async fn witnesses_of_many_expired_events_are_asked_concurrently() {
    let (cluster, _) = start_cluster_with_event(4).await;
    let events: Vec<_> = (0..65).map(|nonce| cluster.sign_event(nonce, 1, b"")).collect();
    let barrier = Arc::new(std::sync::Barrier::new(2));
    let urls = [0, 1].map(|signer_index| {
        let (barrier, first_request) = (Arc::clone(&barrier), std::sync::Once::new());
        start_expiry_signer(&cluster, signer_index, 65, move |signer, ids| {
            first_request.call_once(|| _ = barrier.wait());
            sign_absence(signer, ids)
        })
    });
    let client = connect_without_timeouts(&cluster, &urls, Duration::MAX);
    let outcomes = timeout(TIMEOUT, client.submit_bulk(&events)).await.unwrap();
    assert!(outcomes.iter().all(|outcome| matches!(outcome, SubmitOutcome::Expired)));
}

#[tokio::test]
async fn expiry_is_proven_after_one_failed_request_for_a_statement() {
    let (cluster, _) = start_cluster_with_event(4).await;
    let event = cluster.sign_event(1, 1, b"");
    for failure_count in [0, 1] {
        let request_count = AtomicUsize::new(0);
        let unreliable_url = start_expiry_signer(&cluster, 1, 1, move |signer, ids| {
            sign_absence(signer, ids)
                .filter(|_| request_count.fetch_add(1, Ordering::SeqCst) >= failure_count)
        });
        let urls = [start_expiry_signer(&cluster, 0, 1, sign_absence), unreliable_url];
        let client = connect_without_timeouts(&cluster, &urls, Duration::MAX);
        let outcome = timeout(TIMEOUT, client.submit(&event)).await.unwrap();
        assert!(matches!(outcome, SubmitOutcome::Expired), "{failure_count}: {outcome:?}");
    }
}

#[tokio::test]
async fn statements_prove_no_expiry_that_no_certificate_reaches() {
    let (cluster, _) = start_cluster_with_event(4).await;
    let urls = [0, 1].map(|index| {
        start_expiry_signer(&cluster, index, 1, |signer, ids| {
            Some(AbsenceStatement::sign(signer, WHOLE_LOG, Position(9), ids))
        })
    });
    let client = connect_without_timeouts(&cluster, &urls, TIMEOUT);
    let outcome = client.submit(&cluster.sign_event(1, 9, b"")).await;
    assert!(matches!(outcome, SubmitOutcome::Refused(_)), "{outcome:?}");
}

#[tokio::test]
async fn a_full_request_expires_beside_a_faulty_server_in_any_order() {
    let (cluster, saved_event) = start_cluster_with_event(4).await;
    cluster.wait_for_position(1, Position(1)).await;
    let mut events: Vec<_> = (0..200).map(|nonce| cluster.sign_event(nonce, 1, b"")).collect();
    events.push(saved_event);
    let faulty_urls = [
        start_frozen_server(),
        start_expiry_signer(&cluster, 3, 201, sign_absence),
        start_expiry_signer(&cluster, 3, 201, |_, _| None),
    ];
    for (faulty_url, index) in faulty_urls.iter().flat_map(|url| [0, 1, 2].map(|i| (url, i))) {
        let mut urls = cluster.get_urls()[..2].to_vec();
        urls.insert(index, faulty_url.clone());
        let client = connect_without_timeouts(&cluster, &urls, SHORT_TIMEOUT);
        let mut outcomes = timeout(TIMEOUT, client.submit_bulk(&events)).await.unwrap();
        assert_eq!(get_saved_entry(&outcomes.pop().unwrap()).position, Position(1));
        assert!(outcomes.iter().all(|outcome| matches!(outcome, SubmitOutcome::Expired)));
    }
}

#[tokio::test]
async fn a_server_signs_the_absence_only_of_events_that_its_log_lacks() {
    let (cluster, saved_event) = start_cluster_with_event(1).await;
    let (server, absent_id) = (cluster.connect_server(0), cluster.sign_vote(0).get_id());
    let statement = server.get_absence_statement(Position(1), &[absent_id; 64]).await.unwrap().body;
    assert_eq!(statement.log_size, Position(1));
    assert!(statement.is_valid(
        &cluster.federation.id,
        &cluster.federation.configuration.members,
        &[absent_id; 64]
    ));
    let error = server
        .get_absence_statement(Position(1), &[absent_id, saved_event.get_id()])
        .await
        .unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
    assert_eq!(statement.scope, WHOLE_LOG);
    let ids = [saved_event.get_id()];
    let statement = server.get_absence_statement(Position(2), &ids).await.unwrap().body;
    assert_eq!(statement.scope.unwrap().from, Position(2));
    for scope in [WHOLE_LOG, None] {
        let (statement, federation) =
            (AbsenceStatement { scope, ..statement }, &cluster.federation);
        assert!(!statement.is_valid(&federation.id, &federation.configuration.members, &ids));
    }
}

#[tokio::test]
async fn expiry_needs_valid_statements_of_distinct_servers() {
    let (cluster, saved_event) = start_cluster_with_event(4).await;
    let liar = start_expiry_signer(&cluster, 2, 1, sign_absence);
    let start_alias = |server_index| {
        start_expiry_signer(&cluster, 2, 1, move |signer, ids| {
            Some(AbsenceStatement { server_index, ..sign_absence(signer, ids)? })
        })
    };
    // The liar relays true statements of server 0: for another event, and for a shorter log.
    let other_id = cluster.sign_vote(0).get_id();
    let second_urls = [
        start_alias(ServerIndex(2)),
        start_alias(ServerIndex(3)),
        start_alias(ServerIndex(999)),
        start_expiry_signer(&cluster, 0, 1, move |signer, _| sign_absence(signer, &[other_id])),
        start_expiry_signer(&cluster, 0, 1, |signer, ids| {
            Some(AbsenceStatement::sign(signer, WHOLE_LOG, Position(0), ids))
        }),
        start_expiry_signer(&cluster, 0, 1, |signer, ids| {
            let statement = AbsenceStatement::sign(signer, WHOLE_LOG, Position(0), ids);
            Some(AbsenceStatement { log_size: Position(1), ..statement })
        }),
        // This statement is true, but starts after the event's position.
        start_expiry_signer(&cluster, 0, 1, |signer, ids| {
            let scope = WHOLE_LOG.map(|scope| AbsenceScope { from: Position(2), ..scope });
            Some(AbsenceStatement::sign(signer, scope, Position(1), ids))
        }),
    ];
    let submit = async |urls: &[String]| {
        connect_without_timeouts(&cluster, urls, TIMEOUT).submit(&saved_event).await
    };
    for second_url in second_urls {
        let urls = [liar.clone(), second_url, cluster.get_url(0)];
        assert_eq!(get_saved_entry(&submit(&urls).await).position, Position(1));
        let outcome = submit(&urls[..2]).await;
        assert!(matches!(outcome, SubmitOutcome::Refused(_)), "{outcome:?}");
    }

    let event_json = json!(JsonEvent::from(&saved_event)).to_string();
    fs::write(cluster.get_directory().join("event.json"), event_json).unwrap();
    let arguments =
        format!("submit --server {liar} --genesis genesis.json --event event.json --json");
    assert_eq!(
        run_rampart(cluster.get_directory(), &arguments).expect_json(3)["code"],
        "unavailable"
    );
}

#[tokio::test]
async fn liar_with_two_urls_cannot_prove_an_expiry_without_an_honest_reply() {
    let (cluster, saved_event) = start_cluster_with_event(4).await;
    let status = fetch_status_with_certificate(&cluster).await;
    let urls = [2, 3].map(|index| start_expiry_liar(status.clone(), index));
    let outcome = connect_without_timeouts(&cluster, &urls, TIMEOUT).submit(&saved_event).await;
    assert!(
        !matches!(outcome, SubmitOutcome::Expired),
        "one server proves the expiry of a saved event"
    );
}

#[tokio::test]
async fn a_refusal_of_the_first_request_of_a_series_hides_neither_later_events_nor_its_code() {
    let cluster = TestCluster::start(1, 1);
    // Three requests of three events each.
    let events: Vec<_> = (0..9).map(|nonce| cluster.sign_event(nonce, 1, &[0; 16_000])).collect();
    for (code, expected_count) in [(ErrorCode::Overloaded, 3), (ErrorCode::Unavailable, 1)] {
        let (sender, requests) = std::sync::mpsc::channel();
        let error = json!({ "code": code, "message": "" }).to_string();
        let url = start_mock_server(move |_| {
            sender.send(()).ok()?;
            Some(build_reply(code.get_http_status(), "current", error.as_bytes()))
        });
        let config = RetryConfig {
            submit_timeout: TIMEOUT,
            max_refused_pass_count: 1,
            ..Default::default()
        };
        let client = connect_without_timeouts(&cluster, &[url], TIMEOUT).with_retry_config(config);
        for outcome in client.submit_bulk(&events).await {
            assert!(
                matches!(&outcome, SubmitOutcome::Refused(refusal) if refusal.code == Some(code)),
                "{outcome:?}"
            );
        }
        assert_eq!(requests.try_iter().count(), expected_count);
    }
}

#[tokio::test]
async fn a_short_submission_of_a_new_client_sends_all_events_in_its_first_request() {
    let cluster = TestCluster::start(1, 1);
    let events: Vec<_> = (0..12).map(|nonce| cluster.sign_event(nonce, 1, &[0; 16_000])).collect();
    let config = RetryConfig { submit_timeout: Duration::ZERO, ..Default::default() };
    let client = connect_without_timeouts(&cluster, &[start_frozen_server()], TIMEOUT);
    let submission = async move { client.with_retry_config(config).submit_bulk(&events).await };
    for outcome in tokio::spawn(submission).await.unwrap() {
        assert!(matches!(outcome, SubmitOutcome::Unknown(_)), "{outcome:?}");
    }
}

#[tokio::test]
async fn bulk_request_shrinks_after_a_timeout() {
    let cluster = TestCluster::start(1, 1);
    let event_count = MAX_BULK_EVENT_COUNT as u64;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let receiver = thread::spawn(move || {
        let read_request = |stream: TcpStream| {
            let length = read_content_length(&stream);
            let _ = std::io::copy(&mut &stream, &mut std::io::sink());
            length
        };
        let mut lengths = listener.incoming().map_while(Result::ok).filter_map(read_request);
        [(); 2].map(|()| -> usize { lengths.next().unwrap() })
    });
    let config = RetryConfig {
        submit_timeout: Duration::MAX,
        attempt_timeout: SHORT_TIMEOUT,
        ..Default::default()
    };
    let servers = vec![connect_server(&url, SHORT_TIMEOUT)];
    let client =
        FederationClient::with_config(Arc::new(cluster.create_verifier()), servers, config)
            .unwrap();
    let events = cluster.sign_votes(0..event_count);
    while !receiver.is_finished() {
        let _ = timeout(Duration::from_secs(2), client.submit_bulk(&events)).await;
    }
    let [first_bytes, second_bytes] = receiver.join().unwrap();
    assert!(first_bytes <= 64 << 10, "{first_bytes} bytes are sent before the uplink is measured");
    assert!(
        second_bytes < first_bytes,
        "the retry has {second_bytes} bytes after {first_bytes} timed out"
    );
}

#[tokio::test]
async fn oversized_replies_fail_without_being_read_to_the_end() {
    for status in [200, 503] {
        // The body has the length of a frame that never ends.
        let mut reply = build_reply(status, "current", &[0, 0, 64, 0].repeat(1 << 18));
        reply.pop();
        let server = connect_server(&start_mock_server(move |_| Some(reply.clone())), TIMEOUT);
        let read_frame =
            async { server.submit_bulk(&[], Duration::ZERO).await?.read_frame().await };
        for error in [server.get_checkpoint().await.unwrap_err(), read_frame.await.unwrap_err()] {
            assert!(error.to_string().contains("exceeds"), "{error}");
        }
    }
}

#[tokio::test]
async fn silence_of_a_stream_is_an_error_for_a_reader_that_cancels() {
    let mut reply = build_reply(200, "current", b" ");
    reply.pop();
    let server =
        connect_server(&start_mock_server(move |_| Some(reply.clone())), Duration::from_secs(2));
    let mut stream = server.stream_entries(Position(1)).await.unwrap();
    for _ in 0..100 {
        if let Ok(result) = timeout(SHORT_TIMEOUT, stream.read_message()).await {
            return assert!(matches!(result.unwrap_err().get_cause(), Some(ErrorCause::Timeout)));
        }
    }
    panic!("100 cancelled reads reported no timeout");
}

#[tokio::test]
async fn a_stream_does_not_time_out_while_bytes_arrive() {
    let label = Label { committed_position: Position(9), day: Day(0), state: ServerState::Current };
    // The message takes over 3 s.
    let message = format!("event: heartbeat\ndata: {}{}\n\n", json!(label), " ".repeat(6000));
    let url = start_trickling_server(build_reply(200, "current", message.as_bytes()));
    let reply_timeout = Duration::from_secs(2);
    let read_message = async |is_cancelled| {
        let mut stream = connect_server(&url, reply_timeout).stream_entries(Position(1)).await?;
        if is_cancelled {
            if let Ok(result) = timeout(Duration::ZERO, stream.read_message()).await {
                return result;
            }
            tokio::time::sleep(reply_timeout).await;
        }
        stream.read_message().await
    };
    let results = tokio::join!(read_message(false), read_message(true));
    assert!(matches!(results, (Ok(_), Ok(_))), "{results:?}");
}

#[tokio::test]
async fn a_trickled_stream_message_fails_in_bounded_time() {
    let url = start_trickling_server(build_reply(200, "current", &vec![b'\n'; 4 << 20]));
    let server = connect_server(&url, SHORT_TIMEOUT);
    let read_message = async { server.stream_entries(Position(1)).await?.read_message().await };
    let error = timeout(TIMEOUT, read_message).await.unwrap().unwrap_err();
    // On a loaded machine, the interval between two chunks can exceed `SHORT_TIMEOUT`.
    let is_timeout = matches!(error.get_cause(), Some(ErrorCause::Timeout));
    assert!(is_timeout || error.to_string().contains("incomplete after 2.4s"), "{error}");
}

#[tokio::test]
async fn a_silent_tls_handshake_fails_as_unsent_after_the_connect_timeout() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = TransportConfig { connect_timeout: 5 * SHORT_TIMEOUT, ..Default::default() };
    let url = format!("https://{}", listener.local_addr().unwrap());
    let (server, start_time) = (ServerClient::with_config(&url, &config).unwrap(), Instant::now());
    assert!(!server.get_status().await.unwrap_err().is_outcome_unknown());
    assert!(start_time.elapsed() >= 5 * SHORT_TIMEOUT);
}

#[test]
fn commands_escape_untrusted_text_and_keep_their_exit_codes_and_timeout() {
    let cluster = TestCluster::start(1, 1);
    let run = |arguments: &str| run_rampart(cluster.get_directory(), arguments);
    run("keygen --output a.key").expect_success();
    let text = "\r\u{1b}[2K\nValid";
    let error = json!({ "code": "unavailable", "message": text }).to_string();
    let url = start_mock_server(move |_| Some(build_reply(503, "current", error.as_bytes())));
    let escaped_text = r"\r\u{1b}[2K\nValid";
    run(&format!("status --server {url}")).expect_failure(1, escaped_text);
    run(&format!("submit --server {url} --key a.key --kind vote")).expect_failure(3, escaped_text);
    fs::write(cluster.get_directory().join("forged.json"), json!({ text: 1 }).to_string()).unwrap();
    run("verify --genesis genesis.json forged.json").expect_failure(1, escaped_text);

    let arguments = format!(
        "submit --server {} --key a.key --kind vote --timeout-seconds 1",
        start_frozen_server()
    );
    run(&arguments).expect_failure(3, "within --timeout-seconds");

    let event = json!(JsonEvent::from(&cluster.sign_vote(0)));
    fs::write(cluster.get_directory().join("event.json"), event.to_string()).unwrap();
    let (sender, requests) = std::sync::mpsc::channel();
    let url = start_mock_server(move |_| sender.send(()).ok().and(None));
    let arguments = format!(
        "submit --server {url} --genesis genesis.json --event event.json --timeout-seconds 86400 --json"
    );
    let mut command = RunningCommand::start(cluster.get_directory(), &arguments);
    requests.recv_timeout(TIMEOUT).unwrap();
    command.send_signal(rustix::process::Signal::INT);
    assert_eq!(command.wait_for_result().expect_json(4)["event"], event);

    let (reader, closed_pipe) = std::io::pipe().unwrap();
    drop(reader);
    let build_command = || {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rampart"));
        command
            .args(["submit", "--server", &cluster.get_url(0), "--key", "a.key", "--kind", "vote"])
            .current_dir(cluster.get_directory());
        command
    };
    let output = build_command().stderr(closed_pipe).output();
    assert_eq!(output.unwrap().status.code(), Some(0));

    let full_device = fs::File::options().write(true).open("/dev/full").unwrap();
    let output = build_command().stdout(full_device).output().unwrap();
    assert_eq!(output.status.code(), Some(4));
    let event_line = String::from_utf8(output.stderr).unwrap().lines().last().unwrap().to_owned();
    fs::write(cluster.get_directory().join("event.json"), event_line).unwrap();
    let arguments = format!("submit --server {} --event event.json --json", cluster.get_url(0));
    assert_eq!(run(&arguments).expect_json(0)["entry"]["position"], 2);
}

#[tokio::test]
async fn tail_retries_while_it_waits_for_current_and_submit_keeps_ignoring_a_signal() {
    let (cluster, event) = start_cluster_with_event(1).await;
    let (reply, request_count) =
        (fetch_status_with_certificate(&cluster).await.to_string(), AtomicUsize::new(0));
    let url = start_mock_server(move |_| match request_count.fetch_add(1, Ordering::SeqCst) {
        0 => Some(build_reply(200, "no_quorum", reply.as_bytes())),
        1 => Some(b"HTTP/1.1 502 Bad Gateway\r\nConnection: close\r\n\r\n".to_vec()),
        _ => Some(build_reply(200, "current", reply.as_bytes())),
    });
    let arguments = format!("tail --server {url} --genesis genesis.json --count 0");
    run_rampart(cluster.get_directory(), &arguments).expect_success();

    let event = json!(JsonEvent::from(&event)).to_string();
    fs::write(cluster.get_directory().join("event.json"), event).unwrap();
    let barrier = Arc::new(std::sync::Barrier::new(2));
    let (server_barrier, submission_count) = (Arc::clone(&barrier), AtomicUsize::new(0));
    let url = start_mock_server(move |request| {
        if request.starts_with("POST") && submission_count.fetch_add(1, Ordering::SeqCst) == 0 {
            server_barrier.wait();
            server_barrier.wait();
        }
        Some(build_expired_reply(1))
    });
    let mut child = Command::new("nohup")
        .args([env!("CARGO_BIN_EXE_rampart"), "submit", "--server", &url])
        .args(["--genesis", "genesis.json", "--event", "event.json"])
        .current_dir(cluster.get_directory())
        .spawn()
        .unwrap();
    barrier.wait();
    let pid = rustix::process::Pid::from_child(&child);
    rustix::process::kill_process(pid, rustix::process::Signal::HUP).unwrap();
    barrier.wait();
    assert_eq!(child.wait().unwrap().code(), Some(3));
}
