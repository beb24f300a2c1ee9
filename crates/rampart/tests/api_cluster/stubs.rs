//! Rejected, oversized, withheld and erased bodies, and the work of registrations.

use crate::get_saved_entry;
use crate::mock_server::{build_reply, start_frozen_server, start_mock_server};
use crate::support::command::run_rampart;
use crate::support::mirror::TestMirror;
use crate::support::{TIMEOUT, TestCluster, wait_until};
use rampart_client::{ClientError, ErrorCause, MessageStream, ServerClient, StreamMessage};
use rampart_types::api::{EntryPage, ErrorCode, JsonEntry, ReceiptError};
use rampart_types::crypto::AccountSigner;
use rampart_types::{
    BodyStatus, Entry, EntryContent, Event, EventKind, Nonce, Position, Verdict, encode,
};
use serde_json::{Value, json};
use std::{path::Path, time::Duration};
use tokio::time::timeout;

const BODY: &[u8] = b"a body that an operator must remove";
const UNKNOWN_ACCOUNT: u64 = 77;

fn sign_event(cluster: &TestCluster, account: u64, kind: EventKind, body: &[u8]) -> Event {
    let (signer, id) = (AccountSigner::for_test_account(account), &cluster.federation.id);
    signer.sign_event(id, kind, Position(9999), Nonce::default(), body).unwrap()
}

fn get_verdict(entry: &Entry) -> Verdict {
    let EntryContent::Event { verdict, .. } = entry.content else { panic!("expected an event") };
    verdict
}

/// Returns whether a segment in `home` contains [`BODY`].
fn has_body(home: &Path) -> bool {
    let paths = std::fs::read_dir(home.join("data")).unwrap().map(|it| it.unwrap().path());
    let mut paths =
        paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("entries"));
    paths.any(|path| {
        std::fs::read(path).unwrap_or_default().windows(BODY.len()).any(|it| it == BODY)
    })
}

/// Returns a cluster in which position 2 of 3 has [`BODY`], and those entries.
async fn start_cluster_with_body(server_count: usize) -> (TestCluster, Vec<Entry>) {
    let (cluster, mut entries) = (TestCluster::start(server_count, 1), Vec::new());
    for event in
        [cluster.sign_vote(1), sign_event(&cluster, 0, EventKind::Post, BODY), cluster.sign_vote(2)]
    {
        entries.extend(cluster.save_events(&[event]).await);
    }
    for index in 0..server_count {
        cluster.wait_for_position(index, Position(3)).await;
    }
    (cluster, entries)
}

fn run_erase(
    cluster: &TestCluster,
    home: &Path,
    options: &str,
) -> crate::support::command::CommandResult {
    run_rampart(cluster.get_directory(), &format!("erase --home {} {options}", home.display()))
}

fn run_verify(
    cluster: &TestCluster,
    reply: &Value,
    options: &str,
) -> crate::support::command::CommandResult {
    std::fs::write(cluster.get_directory().join("reply.json"), reply.to_string()).unwrap();
    run_rampart(
        cluster.get_directory(),
        &format!("verify --genesis genesis.json reply.json {options}"),
    )
}

async fn read_feed(cluster: &TestCluster, urls: &[String]) -> Vec<Entry> {
    let mut feed = cluster.connect_federation(urls).follow_feed(Position(1));
    let mut entries = Vec::new();
    while entries.len() < 3 {
        entries.extend(timeout(TIMEOUT, feed.read_entries()).await.unwrap().unwrap());
    }
    entries
}

/// Returns a stream from position 2, and its first entry.
async fn open_stream(server: &ServerClient) -> (MessageStream<JsonEntry>, JsonEntry) {
    let mut stream = server.stream_entries(Position(2)).await.unwrap();
    loop {
        if let StreamMessage::Item(entry) = stream.read_message().await.unwrap() {
            return (stream, entry);
        }
    }
}

#[tokio::test]
async fn a_rejected_event_is_the_same_final_stub_in_every_reply() {
    let cluster = TestCluster::start(4, 1);
    let event = sign_event(&cluster, UNKNOWN_ACCOUNT, EventKind::Vote, BODY);
    let reply = cluster.post_event(0, &event, 60_000).body;
    let entry = &reply["receipt"]["entry"];
    assert_eq!(
        (&entry["event"]["body"], &entry["event"]["body_length"]),
        (&Value::Null, &json!(BODY.len()))
    );
    assert_eq!(run_verify(&cluster, &reply, "--json").expect_json(0)["body_status"], "dropped");
    assert_eq!(&cluster.post_event(1, &event, 60_000).body["receipt"]["entry"], entry);
    assert_eq!(
        &json!(JsonEntry::from(&cluster.save_events(std::slice::from_ref(&event)).await[0])),
        entry
    );
    assert_eq!(&cluster.get_json(0, "/v1/entries").body["entries"][0], entry);
    assert_eq!(cluster.get_json(0, &format!("/v1/events/{}", event.get_id())).status, 200);
    assert!(!has_body(&cluster.get_home(0)));
    // A final stub needs no second server.
    let client = cluster.connect_federation(&[cluster.get_url(0), start_frozen_server()]);
    assert_eq!(&json!(client.fetch_event(&event.get_id()).await.unwrap().unwrap().entry), entry);
    let arguments = format!("tail --server {} --from 1 --count 1 --json", cluster.get_url(2));
    assert_eq!(
        run_rampart(cluster.get_directory(), &arguments).expect_json(0)["body_status"],
        "dropped"
    );
}

#[tokio::test]
async fn an_oversized_body_is_refused_unless_it_is_saved_under_an_earlier_limit() {
    let cluster = TestCluster::start_with(1, |spec| {
        (spec.test_account_count, spec.parameters.max_vote_body_bytes) = (1, Some(256));
        spec.parameters.drop_rejected_bodies = false;
    });
    let (url, run) =
        (cluster.get_url(0), |arguments: &str| run_rampart(cluster.get_directory(), arguments));
    let sign_vote = |length| sign_event(&cluster, 0, EventKind::Vote, &vec![1; length]);
    cluster.post_event(0, &sign_vote(257), 60_000).assert_error(
        413,
        "too_large",
        "257 bytes; max_body_bytes.vote is 256",
    );
    let rejected_event = sign_event(&cluster, UNKNOWN_ACCOUNT, EventKind::Vote, BODY);
    assert!(
        !cluster.save_events(&[sign_vote(256), rejected_event]).await.iter().any(Entry::is_stub)
    );
    // This client knows only the genesis.
    let mut feed = cluster.connect_federation(&cluster.get_urls()).follow_feed(Position(1));

    let home = cluster.get_home(0);
    let changes = "--set max_body_bytes.vote=40 --set drop_rejected_bodies=true";
    run(&format!("proposal create --home {} {changes}", home.display())).expect_success();
    let get_limit = || {
        cluster.get_json(0, "/v1/status").body["limits"]["max_body_bytes_by_kind"]["vote"].clone()
    };
    wait_until("the limit falls", || get_limit() == 40);
    assert_eq!(cluster.post_event(0, &sign_vote(256), 60_000).status, 200);
    run("keygen --output a.key").expect_success();
    let submit = |length| {
        run(&format!(
            "submit --server {url} --key a.key --kind vote --json --body {}",
            "x".repeat(length)
        ))
    };
    assert_eq!(submit(41).expect_json(3)["code"], "too_large");
    assert_eq!(submit(40).expect_json(0)["entry"]["verdict"], "unknown_account");
    let mut entries = Vec::new();
    while !entries.last().is_some_and(Entry::is_stub) {
        entries = timeout(TIMEOUT, feed.read_entries()).await.unwrap().unwrap();
    }
    assert_eq!(feed.get_client().classify_body(entries.last().unwrap()), BodyStatus::Dropped);
}

#[tokio::test]
async fn a_liar_cannot_pass_off_a_withheld_body_as_a_final_stub() {
    let (cluster, entries) = start_cluster_with_body(4).await;
    let (id, server) = (entries[1].get_id(), cluster.connect_server(0));
    let mut reply = cluster.get_json(0, &format!("/v1/events/{id}")).body;
    let stub = entries[1].to_stub();
    let mut rejected_stub = stub.clone();
    if let EntryContent::Event { verdict, .. } = &mut rejected_stub.content {
        *verdict = Verdict::UnknownAccount;
    }
    for (false_entry, cause) in [(stub, "is withheld"), (rejected_stub, "inclusion proof")] {
        reply["receipt"]["entry"] = json!(JsonEntry::from(&false_entry));
        run_verify(&cluster, &reply, "--json").expect_failure(1, cause);
        let mut pages = Vec::new();
        for first_index in 0..3 {
            let page = server
                .get_page(Position(first_index as u64 + 1), 9, Duration::ZERO)
                .await
                .unwrap()
                .body;
            let mut bytes = Vec::new();
            [&entries[0], &false_entry, &entries[2]][first_index..]
                .iter()
                .for_each(|it| it.encode_into(&mut bytes));
            pages.push(EntryPage { encoded_entries: bytes.into(), ..page });
        }
        assert!(
            cluster
                .create_verifier()
                .verify_page(&pages[0])
                .unwrap_err()
                .to_string()
                .contains(cause)
        );
        let reply = reply.to_string();
        let liar = start_mock_server(move |request| {
            Some(match request.split("entries?from=").nth(1) {
                Some(query) => build_reply(
                    200,
                    "current",
                    &encode(pages.get(query[..1].parse::<usize>().ok()? - 1)?),
                ),
                None => build_reply(200, "current", reply.as_bytes()),
            })
        });
        let urls = [liar.clone(), cluster.get_url(0)];
        assert_eq!(read_feed(&cluster, &urls).await, entries);
        let receipt = cluster.connect_federation(&urls).fetch_event(&id).await.unwrap().unwrap();
        assert_eq!(receipt.entry, JsonEntry::from(&entries[1]));

        let absent = cluster.start_absence_server();
        let client = cluster.connect_federation(&[liar, absent]);
        let mut feed = client.follow_feed(Position(2));
        assert!(timeout(TIMEOUT, feed.read_entries()).await.unwrap().is_err());
        match client.fetch_event(&id).await {
            Err(ClientError::Server { cause: ErrorCause::InvalidProof(error), .. }) => {
                assert_eq!(*error, ReceiptError::Withheld(Position(2)))
            }
            result => {
                assert_ne!(cause, "is withheld", "{result:?}");
                assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::Unavailable));
            }
        }
    }
}

#[tokio::test]
async fn erase_removes_a_body_from_a_running_or_stopped_server_and_undo_restores_it() {
    let (mut cluster, entries) = start_cluster_with_body(4).await;
    let (id, home) = (entries[1].get_id(), cluster.get_home(0));
    let stubbed_entries = [entries[0].clone(), entries[1].to_stub(), entries[2].clone()];
    let (path, json_stub) = (format!("/v1/events/{id}"), JsonEntry::from(&stubbed_entries[1]));
    // This stream keeps the encoded entry in the cache of all streams.
    let server = cluster.connect_server(0);
    let (_old_stream, _) = open_stream(&server).await;

    assert!(has_body(&home));
    assert_eq!(
        run_erase(&cluster, &home, "--position 2 --json").expect_json(0)["events"][0]["id"],
        json!(id)
    );
    assert!(!has_body(&home));
    let reply = cluster.get_json(0, &path);
    reply.assert_error(451, "body_withheld", "withholds");
    assert_eq!(
        run_verify(&cluster, &reply.body, "--allow-withheld --json").expect_json(0)["body_status"],
        "withheld"
    );
    assert_eq!(cluster.get_json(0, "/v1/entries?from=2").body["entries"][0], json!(json_stub));
    assert_eq!(
        cluster.get_json(0, "/v1/proofs/inclusion?position=2").body["entry"],
        json!(json_stub)
    );
    assert_eq!(open_stream(&server).await.1, json_stub);
    assert_eq!(cluster.post_event(0, entries[1].get_event().unwrap(), 60_000).status, 200);
    assert_eq!(read_feed(&cluster, &cluster.get_urls()).await, entries);
    assert_eq!(read_feed(&cluster, &[cluster.get_url(0)]).await, stubbed_entries);

    cluster.kill(1);
    run_erase(&cluster, &cluster.get_home(1), "--position 2").expect_success();
    assert!(!has_body(&cluster.get_home(1)));
    cluster.restart(1);
    cluster.wait_until_current(&[1]);
    let urls = [cluster.get_url(0), start_frozen_server(), cluster.get_url(1)];
    assert_eq!(read_feed(&cluster, &urls).await, stubbed_entries);
    assert_eq!(
        cluster.connect_federation(&urls).fetch_event(&id).await.unwrap().unwrap().entry,
        json_stub
    );
    let report =
        run_rampart(cluster.get_directory(), &format!("audit --home {} --json", home.display()));
    assert_eq!(report.expect_json(0)["withheld_body_count"], 1);

    run_erase(&cluster, &home, "--position 2 --position 3 --undo")
        .expect_failure(1, "position 3 is not erased");
    run_erase(&cluster, &home, "--position 2 --undo").expect_success();
    wait_until("the body is restored", || cluster.get_json(0, &path).status == 200);
    assert_eq!(open_stream(&server).await.1, JsonEntry::from(&entries[1]));
    assert_eq!(cluster.get_json(1, &path).status, 451);
}

#[tokio::test]
async fn commits_a_wiped_server_and_a_mirror_continue_after_all_servers_have_erased() {
    let (mut cluster, entries) = start_cluster_with_body(4).await;
    let mut mirror = TestMirror::start(&cluster, &cluster.get_urls());
    mirror.wait_for_state("current");
    let mirror_home = cluster.get_directory().join(&mirror.home);
    mirror.process = None;
    for home in (0..4).map(|index| cluster.get_home(index)).chain([mirror_home.clone()]) {
        run_erase(&cluster, &home, "--position 2").expect_success();
        assert!(!has_body(&home));
    }
    cluster.kill(3);
    cluster.wipe(3);
    cluster.restart(3);
    let saved_entry = cluster.save_events(&[cluster.sign_vote(3)]).await.remove(0);
    cluster.wait_until_current(&[3]);
    cluster.wait_for_position(3, saved_entry.position).await;
    let new_mirror = TestMirror::start(&cluster, &cluster.get_urls());
    new_mirror.wait_for_state("current");
    assert_eq!(
        read_feed(&cluster, &[cluster.get_url(3), new_mirror.url.clone()]).await[1],
        entries[1].to_stub()
    );
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_halted_server_withholds_an_erased_body_and_erase_reports_the_remaining_copy() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let (mut cluster, entries) = start_cluster_with_body(4).await;
    let (home, server) = (cluster.get_home(0), cluster.connect_server(0));
    let (_old_stream, _) = open_stream(&server).await;
    let process = rampart::cluster::ServerProcess::find(&home).unwrap().unwrap();
    let limit = Rlimit { current: Some(4096), maximum: Some(4096) };
    prlimit(Pid::from_raw(process.get_pid() as i32), Resource::Fsize, limit).unwrap();
    wait_until("the server halts", || cluster.get_json(0, "/v1/status").body["state"] == "halted");

    run_erase(&cluster, &home, "--position 2").expect_failure(1, "stop the server and repeat");
    let json_stub = json!(JsonEntry::from(&entries[1].to_stub()));
    assert_eq!(cluster.get_json(0, "/v1/entries?from=2").body["entries"][0], json_stub);
    assert_eq!(cluster.get_json(0, "/v1/proofs/inclusion?position=2").body["entry"], json_stub);
    assert_eq!(cluster.get_json(0, &format!("/v1/events/{}", entries[1].get_id())).status, 451);
    assert_eq!(json!(open_stream(&server).await.1), json_stub);
    cluster.kill(0);
    run_erase(&cluster, &home, "--position 2").expect_success();
    assert!(!has_body(&home));
}

#[tokio::test]
async fn erase_refuses_what_has_no_erasable_body() {
    let cluster = TestCluster::start(1, 1);
    let home = cluster.get_home(0);
    cluster.save_events(&[cluster.sign_event(0, 9, b"")]).await;
    let arguments = format!("member set-address --home {} 127.0.0.1:1 --json", home.display());
    run_rampart(cluster.get_directory(), &arguments).expect_json(0);
    for (position, cause) in
        [(1, "empty body"), (2, "authorized control event"), (99, "beyond this server's log")]
    {
        run_erase(&cluster, &home, &format!("--position {position}")).expect_failure(1, cause);
    }
    assert!(!home.join("erased.json").exists());
}

#[tokio::test]
async fn registrations_get_their_work_whatever_a_liar_reports() {
    let cluster = TestCluster::start_with(4, |spec| spec.parameters.registration_step = Some(1));
    let client = cluster.connect_federation(&cluster.get_urls());
    let create_account = |seed| AccountSigner::from_seed([seed; 32]);
    for seed in 0..8 {
        let (event, outcome) = client.register(&create_account(seed), b"name").await.unwrap();
        assert_eq!(get_verdict(&get_saved_entry(&outcome)), Verdict::Accepted);
        assert!(event.get_id().count_work_bits() >= seed.into());
    }
    wait_until("the status has the work", || {
        cluster.get_json(0, "/v1/status").body["registration_work_bits"] == 8
    });
    for (seed, false_bits) in [(8, 200), (9, 0)] {
        let mut status = cluster.get_json(0, "/v1/status").body;
        status["registration_work_bits"] = json!(false_bits);
        let liar = start_mock_server(move |_| {
            Some(build_reply(200, "current", status.to_string().as_bytes()))
        });
        let client = cluster.connect_federation(&[cluster.get_url(0), liar.clone()]);
        let (_, outcome) = client.register(&create_account(seed), b"name").await.unwrap();
        assert_eq!(get_verdict(&get_saved_entry(&outcome)), Verdict::Accepted);

        let run = |arguments: String| run_rampart(cluster.get_directory(), &arguments);
        run(format!("keygen --output {seed}.key")).expect_success();
        let options = format!(
            "--server {} --server {liar} --genesis genesis.json --key {seed}.key",
            cluster.get_url(0)
        );
        let receipt =
            run(format!("submit {options} --kind registration --timeout-seconds 120 --json"));
        assert_eq!(receipt.expect_json(0)["entry"]["verdict"], "accepted");
    }
}
