//! Cursors, and the client's feeds and cached state across a rollback, on mock servers.

#[allow(dead_code)]
#[path = "../../rampart-types/tests/api_vectors/log.rs"]
mod log;
#[allow(dead_code)]
#[path = "api_cluster/mock_server.rs"]
mod mock_server;

use log::TestLog;
use mock_server::{build_reply, start_mock_server};
use rampart_client::{ClientError, FederationClient, Feed, RetryConfig, SubmitOutcome};
use rampart_types::api::*;
use rampart_types::crypto::{AbsenceScope, AbsenceStatement, ServerSigner};
use rampart_types::*;
use serde_json::{Value, json};
use std::sync::{Arc, Mutex};
use std::{process::Command, time::Duration};

const EPOCH_1: u64 = 1_000_000_000_000;
/// A mock with this commit index labels its outcomes `current`.
const LIAR_COMMIT_INDEX: u64 = 89;

/// Returns a log of votes whose bodies are `branch` from position 4.
fn build_log(branch: &str, entry_count: usize, commit_index: u64) -> TestLog {
    let mut log = TestLog::new(Parameters::default(), 1);
    for index in 0..entry_count {
        let body = if index < 3 { "" } else { branch };
        log.append_event(EventKind::Vote, body.as_bytes(), Verdict::Accepted);
    }
    log.commit_index = CommitIndex(commit_index);
    log
}

fn build_old_log() -> TestLog {
    build_log("old", 8, 90)
}

/// Returns the event that mock servers take every submission for: the last of the old log.
fn get_void_event() -> Event {
    build_old_log().list_events()[7].1.clone()
}

/// Returns an event that has expired in the old log.
fn sign_expired_event() -> Event {
    let id = build_old_log().federation.id;
    log::get_account().sign_event(&id, EventKind::Vote, Position(6), Nonce([0; 8]), b"").unwrap()
}

/// Answers a submission with a receipt in a log of 8 entries, and with `expired` in one of 7.
fn build_outcomes(log: &TestLog) -> BulkOutcomes {
    let (position, day, verdict) = (Position(8), Day(0), Verdict::Accepted);
    let placement = Placement { event_index: 0, position, day, verdict, logged_signature: None };
    match log.entries.len() {
        8 => BulkOutcomes::Saved(Box::new(SavedGroup {
            certificate: log.certify(),
            placements: vec![placement],
            proof: log.build_multiproof([position]),
        })),
        7 => BulkOutcomes::Refused { code: ErrorCode::Expired, event_indexes: vec![0] },
        _ => BulkOutcomes::Unknown { event_indexes: vec![0] },
    }
}

fn build_body(log: &TestLog, server_index: usize, request_line: &str) -> Vec<u8> {
    let read_parameter = |name| request_line.split(name).nth(1)?.split(['&', ' ']).next();
    let log_size = Position(log.entries.len() as u64);
    if let Some(from) = read_parameter("entries?from=") {
        encode(&log.build_page(from.parse().unwrap()..u64::MAX))
    } else if let Some(id) = read_parameter("ids=") {
        let signer = ServerSigner::new(&log.federation, &log.secrets[server_index]).unwrap();
        let scope = Some(AbsenceScope { epoch: log.commit_index.get_epoch(), from: Position(1) });
        json!(AbsenceStatement::sign(&signer, scope, log_size, &[id.parse().unwrap()]))
            .to_string()
            .into()
    } else if request_line.starts_with("POST") {
        let is_liar = log.commit_index == CommitIndex(LIAR_COMMIT_INDEX);
        let state = if is_liar { ServerState::Current } else { ServerState::NoQuorum };
        let label = Label { committed_position: log_size, day: Day(0), state };
        BulkFrame { label, outcomes: build_outcomes(log) }.encode().into()
    } else if request_line.contains("genesis") {
        json!(log.federation.genesis).to_string().into()
    } else {
        json!({ "certificate": log.certify() }).to_string().into()
    }
}

/// Servers with replaceable logs. All but the first reply late.
struct MockServers {
    logs: Vec<Arc<Mutex<TestLog>>>,
    urls: Vec<String>,
    client: FederationClient,
}

impl MockServers {
    fn start(logs: impl IntoIterator<Item = TestLog>) -> Self {
        let logs: Vec<_> = logs.into_iter().map(|log| Arc::new(Mutex::new(log))).collect();
        let start_server = |(index, log): (usize, Arc<Mutex<TestLog>>)| {
            start_mock_server(move |request_line| {
                std::thread::sleep(Duration::from_millis(if index == 0 { 0 } else { 100 }));
                let body = build_body(&log.lock().unwrap(), index, request_line);
                Some(build_reply(200, "current", &body))
            })
        };
        let urls: Vec<_> = logs.iter().cloned().enumerate().map(start_server).collect();
        let client = FederationClient::new(build_old_log().federation, &urls).unwrap();
        let config = RetryConfig { submit_timeout: Duration::from_secs(6), ..Default::default() };
        Self { logs, urls, client: client.with_retry_config(config) }
    }

    fn replace_log(&self, index: usize, log: TestLog) {
        *self.logs[index].lock().unwrap() = log;
    }

    fn resume_feed(&self, cursor: FeedCursor) -> Feed {
        self.client.resume_feed(cursor).unwrap()
    }
}

async fn read_cursors(feed: &mut Feed, entry_count: usize) -> Vec<FeedCursor> {
    let mut cursors = Vec::new();
    while cursors.len() < entry_count {
        let entries = feed.read_entries().await.unwrap();
        cursors.extend(entries.iter().map(|entry| feed.get_cursor_after(entry.position).unwrap()));
        assert_eq!(cursors.last(), feed.get_cursor().as_ref());
    }
    cursors
}

async fn list_cursors(log: TestLog) -> Vec<FeedCursor> {
    let entry_count = log.entries.len();
    read_cursors(&mut MockServers::start([log]).client.follow_feed(Position(1)), entry_count).await
}

async fn assert_rollback(feed: &mut Feed) {
    for _ in 0..2 {
        match tokio::time::timeout(Duration::from_secs(60), feed.read_entries()).await.unwrap() {
            Err(ClientError::RolledBack(error)) => {
                assert_eq!(Some(error.cursor), feed.get_cursor())
            }
            result => panic!("expected a rollback, got {result:?}"),
        }
    }
}

#[tokio::test]
async fn a_feed_ends_after_a_rollback_to_a_shorter_equally_long_or_longer_log() {
    for (entry_count, commit_index) in
        [(0, EPOCH_1 + 1), (8, EPOCH_1 + 1), (12, EPOCH_1 + 1), (3, 91), (12, 50)]
    {
        let servers = MockServers::start([build_old_log()]);
        let mut feed = servers.client.follow_feed(Position(1));
        read_cursors(&mut feed, 8).await;
        servers.replace_log(0, build_log("new", entry_count, commit_index));
        assert_rollback(&mut feed).await;
    }
}

#[tokio::test]
async fn a_cursor_within_a_page_resumes_exactly_if_the_new_log_has_its_entry() {
    for cursor in list_cursors(build_old_log()).await {
        let servers = MockServers::start([build_old_log(), build_log("new", 5, EPOCH_1 + 1)]);
        let mut feed = servers.resume_feed(cursor.to_string().parse().unwrap());
        match cursor.get_position().0 {
            ..=3 => assert_eq!(read_cursors(&mut feed, 1).await[0].get_epoch(), Epoch(1)),
            _ => assert_rollback(&mut feed).await,
        }
    }
}

#[tokio::test]
async fn a_server_that_lags_or_replays_an_earlier_epoch_causes_no_rollback_error() {
    let build_new_log = || build_log("new", 12, 2 * EPOCH_1 + 5);
    let expected = list_cursors(build_new_log()).await;
    for (branch, size, commit_index) in
        [("old", 8, 90), ("old", 2, EPOCH_1 + 9), ("new", 4, 2 * EPOCH_1 + 1)]
    {
        let start = || MockServers::start([build_log(branch, size, commit_index), build_new_log()]);
        assert_eq!(read_cursors(&mut start().client.follow_feed(Position(1)), 12).await, expected);
        assert_eq!(read_cursors(&mut start().resume_feed(expected[5]), 6).await, expected[6..]);
    }
    let mut feed = MockServers::start([build_old_log()]).resume_feed(expected[5]);
    assert!(feed.read_entries().await.unwrap_err().to_string().contains("has reached epoch 2"));
}

#[tokio::test]
async fn an_abandoned_or_reversed_resume_causes_no_rollback_error() {
    let cursor = list_cursors(build_old_log()).await[7];
    let logs = [build_log("new", 3, EPOCH_1 + 1), build_log("old", 9, 2 * EPOCH_1 + 1)];
    let cursors = read_cursors(&mut MockServers::start(logs).resume_feed(cursor), 1).await;
    assert_eq!(cursors[0].get_position(), Position(9));
    let mut feed = MockServers::start([build_log("new", 9, EPOCH_1)]).resume_feed(cursor);
    assert!(matches!(feed.read_entries().await, Err(ClientError::Server { .. })));
}

#[tokio::test]
async fn the_known_position_falls_with_a_rollback_and_no_replay_restores_it() {
    let servers = MockServers::start([build_old_log(), build_old_log()]);
    let cursor = servers.client.fetch_current_cursor().await.unwrap();
    assert_eq!(cursor, list_cursors(build_old_log()).await[7]);
    servers.replace_log(1, build_log("new", 3, EPOCH_1 + 1));
    for _ in 0..2 {
        assert_eq!(servers.client.fetch_current_position().await.unwrap(), Position(3));
    }
}

#[tokio::test]
async fn receipts_and_expiry_witnesses_of_an_earlier_epoch_decide_no_outcome() {
    for (entry_count, event) in [(8, get_void_event()), (7, sign_expired_event())] {
        let servers = MockServers::start([(); 3].map(|()| build_log("old", entry_count, 90)));
        let outcome = servers.client.submit(&event).await;
        assert!(matches!(outcome, SubmitOutcome::Saved(_) | SubmitOutcome::Expired), "{outcome:?}");
        servers.replace_log(0, build_log("new", 3, EPOCH_1 + 1));
        let outcome = servers.client.submit(&event).await;
        assert!(matches!(outcome, SubmitOutcome::Unknown(_)), "{outcome:?}");
    }
}

#[tokio::test]
async fn a_liar_cannot_give_a_new_client_a_void_receipt() {
    let logs = [build_log("old", 8, LIAR_COMMIT_INDEX), build_log("new", 3, EPOCH_1 + 1)];
    let outcome = MockServers::start(logs).client.submit(&get_void_event()).await;
    assert!(matches!(outcome, SubmitOutcome::Unknown(_)), "{outcome:?}");
}

#[tokio::test]
async fn a_client_follows_the_chain_of_configurations_and_stops_at_a_conflict() {
    let vectors: Value = include_str!("../../../docs/vectors/configurations.json").parse().unwrap();
    let federation = Arc::new(Federation::from_json(&vectors["genesis"].to_string()).unwrap());
    let chain: ConfigurationsReply = serde_json::from_value(vectors.clone()).unwrap();
    let (transitions, certificate) =
        (chain.configurations.clone(), chain.configurations[2].certificate.clone());
    let expected = certificate.checkpoint.log_size;
    // Each reply has one transition.
    let url = start_mock_server(move |line| {
        let index = line.split(['=', ' ']).nth(2)?.parse().unwrap_or(0);
        let body = json!({ "configuration_number": 3, "configurations": [transitions[index]], "certificate": certificate });
        Some(build_reply(200, "current", body.to_string().as_bytes()))
    });
    let client = FederationClient::new(federation.clone(), [&url]).unwrap();
    assert_eq!(client.fetch_current_position().await.unwrap(), expected);
    assert_eq!(client.export_chain(), chain);

    let client = FederationClient::new(federation, [&url]).unwrap();
    let conflicting = serde_json::from_value(vectors["conflicting_second_transition"].clone());
    client.import_chain(vec![chain.configurations[0].clone(), conflicting.unwrap()]).unwrap();
    let mut feed = client.follow_feed(Position(1));
    assert!(client.import_chain(chain.configurations).is_err());
    for error in [client.fetch_current_position().await.err(), feed.read_entries().await.err()] {
        assert!(matches!(error, Some(ClientError::ConflictingChains(ConfigurationNumber(2)))));
    }
}

/// The first client knows the transition before the liar's reply, and the second one only afterwards.
#[tokio::test]
async fn a_later_epoch_of_retired_keys_does_not_outdate_the_members_certificates() {
    let vectors: Value = include_str!("../../../docs/vectors/configurations.json").parse().unwrap();
    let federation = Arc::new(Federation::from_json(&vectors["genesis"].to_string()).unwrap());
    let chain: ConfigurationsReply = serde_json::from_value(vectors.clone()).unwrap();
    let start_server = |certificate: &Value, delay_ms| {
        let mut body = json!(chain);
        body["certificate"] = certificate.clone();
        start_mock_server(move |_| {
            std::thread::sleep(Duration::from_millis(delay_ms));
            Some(build_reply(200, "current", body.to_string().as_bytes()))
        })
    };
    let urls = [
        start_server(&vectors["invalid"][5]["receipt"]["certificate"], 0),
        start_server(&vectors["configurations"][2]["certificate"], 100),
    ];
    for transitions in [chain.configurations.clone(), Vec::new()] {
        let client = FederationClient::new(federation.clone(), &urls).unwrap();
        client.import_chain(transitions).unwrap();
        let cursor = client.fetch_current_cursor().await.unwrap();
        assert_eq!((cursor.get_position(), cursor.get_epoch()), (Position(6), Epoch(0)));
    }
}

#[tokio::test]
async fn witnesses_of_a_later_epoch_prove_an_expiry() {
    let servers = MockServers::start([(); 2].map(|()| build_log("new", 7, EPOCH_1 + 1)));
    assert!(matches!(servers.client.submit(&sign_expired_event()).await, SubmitOutcome::Expired));
}

#[tokio::test]
async fn an_empty_page_of_a_server_without_a_quorum_is_an_error_and_not_an_idle_log() {
    let log = build_old_log();
    let federation = log.federation.clone();
    let url = start_mock_server(move |line| {
        Some(build_reply(200, "no_quorum", &build_body(&log, 0, line)))
    });
    let mut feed = FederationClient::new(federation, [url]).unwrap().follow_feed(Position(1));
    read_cursors(&mut feed, 8).await;
    let result = tokio::time::timeout(Duration::from_secs(60), feed.read_entries()).await.unwrap();
    assert!(result.unwrap_err().to_string().contains("no_quorum"));
}

#[test]
fn tail_resumes_from_a_printed_cursor_and_exits_with_5_after_a_rollback() {
    let servers = MockServers::start([build_old_log()]);
    let run_tail = |options: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rampart"));
        command.args(["tail", "--json", "--count", "1", "--server", &servers.urls[0]]);
        let output = command.args(options).output().unwrap();
        (output.status.code().unwrap(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };
    let (_, line) = run_tail(&["--from", "5", "--print-cursors"]);
    let cursor = line["cursor"].as_str().unwrap();
    let expected = json!(JsonEntry::from(&build_old_log().entries[5]));
    assert_eq!(run_tail(&["--cursor", cursor]), (0, expected));
    assert_eq!(run_tail(&["--cursor", &cursor.replace("v1.5", "v1.4")]).0, 1);
    servers.replace_log(0, build_log("new", 3, EPOCH_1 + 1));
    let (exit_code, failure) = run_tail(&["--cursor", cursor]);
    assert_eq!((exit_code, &failure["code"]), (5, &json!("log_rolled_back")));
}
