//! The requests and waits that a silent server or a slow link costs.

use crate::log_server::{Branch, LogServer, POSITIONS_SUFFIX, withhold_proof};
use crate::mock_server::start_streaming_server;
use crate::reads::build_query;
use rampart_client::{
    FederationClient, ServerClient, SubmitOutcome, TransportConfig, fetch_federation,
};
use rampart_types::api::{EntryKind, JsonEvent, Order};
use rampart_types::{EventKind, Parameters, Position, Verdict};
use serde_json::json;
use std::io::Write;
use std::sync::{Arc, Mutex, atomic::AtomicUsize, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{process::Command, thread};

type RequestLog = Arc<Mutex<Vec<(String, Instant)>>>;

/// Starts a server that records its requests, and never answers those that contain `ignored_text`.
fn start_recording_server(branch: &Branch, ignored_text: &'static str) -> (LogServer, RequestLog) {
    let (requests, event) = (RequestLog::default(), branch.get_last_event());
    let request_log = requests.clone();
    let server = LogServer::start_with(branch, move |branch, request| {
        request_log.lock().unwrap().push((request.to_owned(), Instant::now()));
        while request.contains(ignored_text) {
            thread::park();
        }
        branch.build_reply(&request.replace("limit=10000", "limit=1"), Some(&event))
    });
    (server, requests)
}

fn list_request_times(requests: &RequestLog, text: &str) -> Vec<Instant> {
    requests.lock().unwrap().iter().filter(|it| it.0.contains(text)).map(|it| it.1).collect()
}

fn run_command(branch: &Branch, servers: &[&LogServer], arguments: &str) {
    let directory = tempfile::tempdir().unwrap();
    let event = json!(JsonEvent::from(&branch.get_last_event()));
    for (name, json) in
        [("genesis.json", json!(branch.log.federation.genesis)), ("event.json", event)]
    {
        std::fs::write(directory.path().join(name), json.to_string()).unwrap();
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_rampart"));
    command.args(arguments.split(' ')).args(["--genesis", "genesis.json"]).current_dir(&directory);
    let output =
        command.args(servers.iter().flat_map(|it| ["--server", &it.url])).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_scan_waits_for_a_frozen_witness_only_before_its_first_page() {
    let mut branch = Branch::new(Parameters::default()).add_posts("earlier", 40);
    branch.log.append_event(EventKind::Moderation, b"ban", Verdict::Accepted);
    let (server, requests) = start_recording_server(&branch, "never");
    let client = branch.connect(&[&server, &start_recording_server(&branch, "/").0]);
    let (query, start_time) =
        (build_query(EntryKind::Moderation, Order::Ascending), Instant::now());
    assert_eq!(client.fetch_entries(&query).await.unwrap().entries, branch.log.entries[43..]);
    assert!(start_time.elapsed() < Duration::from_secs(20), "each of 44 pages has waited");
    assert!(list_request_times(&requests, "/v1/entries").len() < 60);
}

#[tokio::test]
async fn later_reads_replace_a_witness_that_has_been_late() {
    let branch = Branch::new(Parameters::default());
    let [first, late, last] =
        ["never", "/v1/entries", "never"].map(|it| start_recording_server(&branch, it));
    let client = branch.connect(&[&first.0, &late.0, &last.0]);
    for _ in 0..3 {
        let matches = client.fetch_entries(&build_query(EntryKind::Post, Order::Ascending)).await;
        assert_eq!(matches.unwrap().entries, branch.log.entries);
    }
    assert_eq!(list_request_times(&late.1, "/v1/entries").len(), 1);
    assert!(!list_request_times(&last.1, POSITIONS_SUFFIX).is_empty());
}

/// Starts a server whose pages have one entry, and counts its filtered pages, which take `delay`.
fn start_short_page_server(branch: &Branch, delay: Duration) -> (LogServer, Arc<AtomicUsize>) {
    let page_count = Arc::new(AtomicUsize::new(0));
    let counter = page_count.clone();
    let server = LogServer::start_with(branch, move |branch, request| {
        if request.contains("kind=") {
            counter.fetch_add(1, Relaxed);
            thread::sleep(delay);
        }
        branch.build_reply(&request.replace("limit=", "limit=1&requested="), None)
    });
    (server, page_count)
}

#[tokio::test]
async fn short_pages_that_arrive_just_before_the_hedge_do_not_prolong_a_read() {
    let branch = Branch::new(Parameters::default()).add_posts("post", 20);
    let (liar, page_count) = start_short_page_server(&branch, Duration::from_millis(900));
    let client = branch.connect(&[&liar, &LogServer::start(&branch, 150, None)]);
    let matches = client.fetch_entries(&build_query(EntryKind::Post, Order::Ascending)).await;
    assert_eq!(matches.unwrap().entries, branch.log.entries);
    assert!(page_count.load(Relaxed) < 15, "{page_count:?} pages");
}

#[tokio::test]
async fn later_reads_replace_a_witness_whose_page_was_short() {
    let branch = Branch::new(Parameters::default());
    let (liar, page_count) = start_short_page_server(&branch, Duration::ZERO);
    let [first, last] = [0, 0].map(|delay_ms| LogServer::start(&branch, delay_ms, None));
    let client = branch.connect(&[&first, &liar, &last]);
    for _ in 0..3 {
        let matches = client.fetch_entries(&build_query(EntryKind::Post, Order::Ascending)).await;
        assert_eq!(matches.unwrap().entries, branch.log.entries);
    }
    assert!(page_count.load(Relaxed) < 3, "{page_count:?} pages");
}

#[tokio::test]
async fn a_server_whose_full_pages_arrive_just_before_the_hedge_is_raced_by_another() {
    let branch = Branch::new(Parameters::default()).add_posts(&"x".repeat(16_384), 40);
    let served_branch = branch.clone();
    // A slow body keeps the pages at their first size, which four entries fill.
    let url = start_streaming_server(move |request, mut stream| {
        let reply =
            served_branch.build_reply(&request.replace("limit=", "limit=4&requested="), None);
        stream.write_all(&reply[..reply.len() - 1])?;
        thread::sleep(Duration::from_millis(if request.contains("entries") { 650 } else { 0 }));
        stream.write_all(&reply[reply.len() - 1..])
    });
    let (other, requests) = start_recording_server(&branch, "never");
    let client = FederationClient::new(branch.log.federation.clone(), [&url, &other.url]).unwrap();
    let mut feed = client.follow_feed(Position(4)).with_last_position(Position(43));
    while !feed.read_entries().await.unwrap().is_empty() {}
    assert!(!list_request_times(&requests, "/v1/entries").is_empty());
}

#[tokio::test]
async fn a_poll_over_a_slow_link_downloads_the_chain_from_fewer_than_all_servers() {
    let members = Branch::new(Parameters::default()).replace_keys(&[0]).add_posts("new", 1);
    let download_count = Arc::new(AtomicUsize::new(0));
    let servers = [(); 4].map(|()| {
        let download_count = download_count.clone();
        LogServer::start_with(&members, move |branch, request| {
            download_count.fetch_add(request.contains("configurations").into(), Relaxed);
            thread::sleep(Duration::from_millis(700));
            branch.build_reply(request, None)
        })
    });
    let position = members.connect(&servers.each_ref()).fetch_current_position().await;
    assert_eq!(position.unwrap(), Position(5));
    assert!(download_count.load(Relaxed) < 4, "{download_count:?} downloads");
}

#[tokio::test]
async fn up_to_f_servers_share_one_download_of_the_chain_unless_they_cannot_prove_their_claims() {
    let grown = Branch::new(Parameters::default()).replace_keys(&[4, 5, 6]);
    let members = grown.clone().replace_keys(&[0]).add_posts("new", 1);
    for (serves_proofs, expected_count) in [(true, 1), (false, 2)] {
        let download_count = Arc::new(AtomicUsize::new(0));
        let servers = [(); 2].map(|()| {
            let download_count = download_count.clone();
            LogServer::start_with(&members, move |branch, request| {
                if !serves_proofs && request.contains("handover") {
                    return branch.build_reply(&withhold_proof(request), None);
                }
                download_count.fetch_add(request.contains("configurations").into(), Relaxed);
                thread::sleep(Duration::from_secs(1));
                branch.build_reply(request, None)
            })
        });
        let client = members.connect(&servers.each_ref());
        client.import_chain(grown.transitions.clone()).unwrap();
        assert_eq!(client.fetch_current_position().await.unwrap(), members.get_log_size());
        assert_eq!(download_count.load(Relaxed), expected_count);
    }
}

#[tokio::test]
async fn a_stalled_first_download_of_the_chain_holds_the_others_for_less_than_a_slow_one() {
    let members = Branch::new(Parameters::default()).replace_keys(&[0]).add_posts("new", 1);
    let liar = LogServer::start_with(&members, |branch, request| {
        thread::sleep(Duration::from_secs(if request.contains("checkpoint") { 0 } else { 60 }));
        branch.build_reply(request, None)
    });
    let (sender, reply_times) = std::sync::mpsc::channel();
    let member = LogServer::start_with(&members, move |branch, request| {
        thread::sleep(Duration::from_millis(if request.contains("checkpoint") { 1500 } else { 0 }));
        if !request.contains("handover") {
            let _ = sender.send(Instant::now());
        }
        branch.build_reply(request, None)
    });
    let (client, start_time) = (members.connect(&[&liar, &member]), Instant::now());
    client.fetch_current_position().await.unwrap();
    let [checkpoint_time, chain_time] = [(); 2].map(|()| reply_times.recv().unwrap());
    // The whole wait is four durations of the checkpoint request.
    assert!(chain_time - checkpoint_time < (checkpoint_time - start_time).mul_f64(3.5));
}

#[test]
fn tail_polls_once_before_its_first_entry() {
    let branch = Branch::new(Parameters::default());
    thread::scope(|scope| {
        for arguments in ["tail --from 1 --count 1", "tail --from 1 --count 1 --kind post"] {
            scope.spawn(|| {
                let (server, requests) = start_recording_server(&branch, "never");
                run_command(
                    &branch,
                    &[&start_recording_server(&branch, "/").0, &server],
                    arguments,
                );
                assert_eq!(list_request_times(&requests, "/v1/checkpoint").len(), 1);
            });
        }
    });
}

#[test]
fn submit_sends_a_signed_event_during_the_first_poll_and_reports_it_after_that() {
    let branch = Branch::new(Parameters::default());
    let (server, requests) = start_recording_server(&branch, "never");
    let (frozen, start_time) = (start_recording_server(&branch, "/").0, Instant::now());
    run_command(&branch, &[&server, &frozen], "submit --event event.json");
    let [poll_time, post_time] = ["GET", "POST"].map(|it| list_request_times(&requests, it)[0]);
    let poll_timeout = Duration::from_secs(3);
    assert!(post_time - poll_time < poll_timeout && start_time.elapsed() >= poll_timeout);
}

#[tokio::test]
async fn signing_without_a_silent_server_does_not_confirm_a_receipt() {
    let void = Branch::new(Parameters::default()).add_posts("void", 1);
    let resumed = Branch::new(Parameters::default()).start_epoch(1).add_posts("new", 1);
    let (event, request_count) = (void.get_last_event(), Mutex::new(0));
    // The requests of the first poll and of the probe after it are lost.
    let returning = LogServer::start_with(&resumed, move |branch, request| {
        let mut count = request_count.lock().unwrap();
        *count += 1;
        let delay = Duration::from_millis(if *count <= 2 { 60_000 } else { 200 });
        drop(count);
        thread::sleep(delay);
        branch.build_reply(request, None)
    });
    let client = void.connect(&[&LogServer::start(&void, 0, Some(&event)), &returning]);
    for _ in 0..2 {
        client.fetch_current_position().await.unwrap();
    }
    let outcome = client.submit(&event).await;
    assert!(matches!(outcome, SubmitOutcome::Unknown(_)), "{outcome:?}");
}

#[tokio::test]
async fn a_read_is_repeated_once_if_its_connection_closes_without_a_reply() {
    let (branch, request_count) = (Branch::new(Parameters::default()), AtomicUsize::new(0));
    let url = start_streaming_server(move |request, mut stream| {
        match request_count.fetch_add(1, Relaxed) {
            0 => stream.shutdown(std::net::Shutdown::Both),
            _ => stream.write_all(&branch.build_reply(request, None)),
        }
    });
    ServerClient::new(&url).unwrap().get_checkpoint().await.unwrap();
}

#[tokio::test]
async fn a_genesis_below_the_minimum_rate_is_fetched_once_and_a_stalled_one_is_replaced() {
    let branch = Branch::new(Parameters::default());
    let (reply, request_count) =
        (branch.build_reply("GET /v1/genesis", None), Arc::new(AtomicUsize::new(0)));
    // The first half of the reply has the headers.
    let connect_server = |pause: Duration| {
        let (reply, request_count) = (reply.clone(), request_count.clone());
        let url = start_streaming_server(move |_, mut stream| {
            request_count.fetch_add(1, Relaxed);
            stream.write_all(&reply[..reply.len() / 2])?;
            thread::sleep(pause);
            stream.write_all(&reply[reply.len() / 2..])
        });
        let config =
            TransportConfig { reply_timeout: Duration::from_secs(2), ..Default::default() };
        ServerClient::with_config(&url, &config).unwrap()
    };
    let servers = [3, 3].map(Duration::from_secs).map(connect_server);
    let federation = fetch_federation(&servers, Duration::from_secs(60)).await.unwrap();
    assert_eq!((federation.id, request_count.load(Relaxed)), (branch.log.federation.id, 1));
    let servers = [600, 0].map(Duration::from_secs).map(connect_server);
    fetch_federation(&servers, Duration::from_secs(1)).await.unwrap();
}
