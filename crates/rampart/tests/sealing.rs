//! Real servers seal segments, and join from snapshots.

#[path = "sealing/exports.rs"]
mod exports;
#[path = "sealing/imports.rs"]
mod imports;
#[path = "sealing/orders.rs"]
mod orders;
#[path = "sealing/s3.rs"]
mod s3;
#[path = "sealing/shards.rs"]
mod shards;
#[path = "sealing/stores.rs"]
mod stores;
mod support;

use rampart_client::{ClientError, EntryQuery, FederationClient, ServerClient, SubmitOutcome};
use rampart_server::{Config, Home};
use rampart_types::api::{DiskLimit, EntryFilter, ErrorCode, Order};
use rampart_types::crypto::AccountSigner;
use rampart_types::{Event, EventKind, Position};
use std::{io::Read, io::Write, net::TcpStream, ops::Range, time::Duration};
use support::{TestCluster, command::run_rampart, mirror::TestMirror, probe::Probe, wait_until};

const REPLAY_WINDOW: u64 = 2000;

fn start_cluster() -> TestCluster {
    TestCluster::start_with(4, |spec| {
        spec.parameters.segment_bytes = 32 << 10;
        spec.parameters.stripe_entry_count = 64;
        spec.parameters.replay_window = REPLAY_WINDOW;
        spec.parameters.max_vote_body_bytes = Some(256);
    })
}

/// Saves the registrations of the test accounts `indexes` through the first three servers.
fn register_accounts(cluster: &TestCluster, indexes: Range<u64>) -> Vec<Event> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client =
        FederationClient::new(cluster.federation.clone(), &cluster.get_urls()[..3]).unwrap();
    let mut events = Vec::new();
    for chunk in Vec::from_iter(indexes).chunks(250) {
        let sign_event = |index: &u64| {
            let signer = AccountSigner::for_test_account(*index);
            runtime.block_on(client.sign_event(&signer, EventKind::Registration, b"")).unwrap()
        };
        let chunk: Vec<_> = chunk.iter().map(sign_event).collect();
        for outcome in runtime.block_on(client.submit_bulk(&chunk)) {
            assert!(matches!(outcome, SubmitOutcome::Saved(_)), "{outcome:?}");
        }
        events.extend(chunk);
    }
    events
}

fn wait_for_seals(probe: &Probe, count: u64) {
    wait_until("the segments are sealed", || {
        probe.fetch_status().body.history.sealed_segment_count >= count
    });
}

#[test]
fn servers_seal_segments_across_a_restart_of_all() {
    let mut cluster = start_cluster();
    register_accounts(&cluster, 0..1000);
    wait_for_seals(&Probe::new(&cluster, 0), 3);
    (0..4).for_each(|server| cluster.kill(server));
    (0..3).for_each(|server| cluster.start_server(server));
    cluster.wait_until_current(&[0, 1, 2]);
    register_accounts(&cluster, 1000..2000);
    wait_for_seals(&Probe::new(&cluster, 0), 6);
    let read_file = |server, name: &str| {
        std::fs::read(cluster.get_home(server).join("data").join(name)).unwrap()
    };
    assert_eq!(read_file(0, "table-5-0"), read_file(1, "table-5-0"));
    assert_ne!(read_file(0, "shard-5-0"), read_file(1, "shard-5-0"));
    run_rampart(cluster.get_directory(), "audit --home server-0").expect_success();
}

fn get_error_code<T: std::fmt::Debug>(result: Result<T, ClientError>) -> Option<ErrorCode> {
    result.unwrap_err().get_code()
}

#[test]
fn a_wiped_server_joins_from_a_snapshot_and_calls_no_saved_event_expired() {
    let mut cluster = start_cluster();
    let events = register_accounts(&cluster, 0..6000);
    wait_for_seals(&Probe::new(&cluster, 0), 18);
    cluster.wipe(3);
    // The first reply of the backfill uses up a long time of this rate.
    let home = Home::new(cluster.get_home(3));
    let mut config = home.read_config().unwrap();
    let upload_bytes_per_second = config.upload_bytes_per_second.replace(100_000);
    home.write_config(&config).unwrap();
    cluster.start_server(3);
    cluster.wait_until_current(&[3]);
    let probe = Probe::new(&cluster, 3);
    assert!(probe.fetch_status().body.history.first_indexed_position > Position(3000));

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (server, event) = (ServerClient::new(&cluster.get_url(3)).unwrap(), &events[0]);
    let submit_event = |event| runtime.block_on(server.submit(event, Duration::from_secs(30)));
    let codes = [
        get_error_code(submit_event(event)),
        get_error_code(
            runtime.block_on(server.get_absence_statement(Position(1), &[event.get_id()])),
        ),
    ];
    assert_eq!(codes, [Some(ErrorCode::HistoryPruned); 2]);
    let error = submit_event(event).err().unwrap();
    assert!(format!("{error:?}").contains("first_indexed_position: Some("), "{error:?}");
    assert_eq!(probe.fetch_http_status("/v1/entries?from=1"), 200);
    // A body above the limit may have been saved under an earlier limit, in the missing entries.
    let expiry_position =
        runtime.block_on(server.get_status()).unwrap().label.committed_position + 100;
    let signer = AccountSigner::for_test_account(1);
    let (id, nonce) = (cluster.federation.id, event.get_header().nonce);
    let oversized =
        signer.sign_event(&id, EventKind::Vote, expiry_position, nonce, &[0; 300]).unwrap();
    assert_eq!(get_error_code(submit_event(&oversized)), Some(ErrorCode::HistoryPruned));
    // Both events are admitted, and only the next position is open to them.
    let next_position = runtime.block_on(server.get_status()).unwrap().label.committed_position + 1;
    let rivals = [b"a", b"b"]
        .map(|it| signer.sign_event(&id, EventKind::Vote, next_position, nonce, it).unwrap());
    let submit_rival = |event| server.submit(event, Duration::from_secs(30));
    let results = runtime.block_on(futures::future::join_all(rivals.iter().map(submit_rival)));
    let codes = Vec::from_iter(results.into_iter().filter_map(|it| it.err()?.get_code()));
    assert!(codes.contains(&ErrorCode::HistoryPruned), "{codes:?}");
    // A filtered page ends at the first stored entry, and the next one is refused.
    let filter = EntryFilter { account: Some(event.get_header().account), ..Default::default() };
    let mut query = EntryQuery { filter, order: Order::Descending, ..Default::default() };
    let page = runtime.block_on(server.get_matches(&query)).unwrap().body;
    assert!(page.positions.is_empty() && (2000..6000).contains(&page.next.0), "{}", page.next);
    query.from = Some(Position(1000));
    let error = runtime.block_on(server.get_matches(&query)).err().unwrap();
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryPruned));
    assert_eq!(probe.fetch_http_status(&format!("/v1/events/{}", event.get_id())), 404);
    assert!(
        runtime.block_on(server.get_account(&event.get_header().account)).unwrap().body.is_some()
    );
    let directory = cluster.get_directory();
    run_rampart(directory, "keygen --output key.json --test-account 1").expect_success();
    let arguments =
        format!("submit --json --server {} --key key.json --kind vote", cluster.get_url(3));
    assert_eq!(run_rampart(directory, &arguments).expect_json(0)["entry"]["verdict"], "accepted");
    let report = run_rampart(directory, "audit --json --home server-3").expect_json(0);
    assert!(report["first_position"].as_u64() > Some(3000));

    config.upload_bytes_per_second = upload_bytes_per_second;
    home.write_config(&config).unwrap();
    cluster.restart(3);
    wait_until("all history is fetched", || {
        probe.fetch_status().body.history.first_indexed_position == Position(1)
    });
    let server = ServerClient::new(&cluster.get_url(3)).unwrap();
    runtime.block_on(server.submit(event, Duration::from_secs(30))).unwrap();
    wait_until("the shard is repaired", || home.get_data_directory().join("shard-0-0").exists());
    assert_eq!(runtime.block_on(server.get_matches(&query)).unwrap().body.positions.len(), 1);
    let report =
        run_rampart(cluster.get_directory(), "audit --json --home server-3").expect_json(0);
    assert_eq!(report["first_position"], 1);
}

#[test]
fn a_mirror_joins_from_a_snapshot() {
    let cluster = start_cluster();
    register_accounts(&cluster, 0..6000);
    wait_for_seals(&Probe::new(&cluster, 0), 18);
    let mut mirror = TestMirror::start(&cluster, &cluster.get_urls());
    mirror.wait_for_state("current");
    mirror.process = None;
    // A faster link would download this short log before the manifest of a snapshot arrives.
    let home = Home::new(cluster.get_directory().join(&mirror.home));
    let config = Config { upload_bytes_per_second: Some(600_000), ..home.read_config().unwrap() };
    home.write_config(&config).unwrap();
    std::fs::remove_dir_all(home.get_data_directory()).unwrap();
    mirror.restart();
    mirror.wait_for_state("current");
    mirror.wait_for_status("fetches all history", |status| {
        status["history"]["first_indexed_position"] == 1
    });
    let data_directory = home.get_data_directory();
    assert_eq!(
        ["snapshot-0", "shard-0-0", "table-0-0"].map(|it| data_directory.join(it).exists()),
        [false, false, true]
    );
    run_rampart(cluster.get_directory(), &format!("audit --home {}", mirror.home)).expect_success();
}

/// Returns the body of a reply, or of a stream up to its entry 1000.
fn fetch_body(url: &str, path: &str) -> String {
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(support::TIMEOUT)).unwrap();
    write!(socket, "GET {path} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n").unwrap();
    let (mut text, mut buffer) = (String::new(), vec![0; 64 << 10]);
    while let length @ 1.. = socket.read(&mut buffer).unwrap() {
        text += &String::from_utf8_lossy(&buffer[..length]);
        if text.contains("\nid: 1000\n") {
            break;
        }
    }
    text.split_once("\r\n\r\n").unwrap().1.to_owned()
}

#[test]
fn pruned_members_and_a_pruned_mirror_serve_all_history() {
    let mut cluster = start_cluster();
    let mut mirror = TestMirror::start(&cluster, &cluster.get_urls()[1..]);
    let limit_disk = |home: Home| {
        let max_disk_bytes = Some(DiskLimit::Bytes(1));
        home.write_config(&Config { max_disk_bytes, ..home.read_config().unwrap() }).unwrap()
    };
    limit_disk(Home::new(cluster.get_directory().join(&mirror.home)));
    mirror.restart();
    for server in 0..4 {
        limit_disk(Home::new(cluster.get_home(server)));
        cluster.restart(server);
    }
    cluster.wait_until_current(&[0, 1, 2, 3]);
    let directory = cluster.get_directory().to_owned();
    run_rampart(&directory, "keygen --output key.json --test-account 9999").expect_success();
    let arguments = format!(
        "submit --json --server {} --key key.json --kind registration --body text",
        cluster.get_url(0)
    );
    let receipt = run_rampart(&directory, &arguments).expect_json(0);
    let position = &receipt["entry"]["position"];
    let events = register_accounts(&cluster, 0..7000);
    wait_until("all members prune", || {
        (0..4).all(|it| {
            Probe::new(&cluster, it).fetch_status().body.history.first_indexed_position
                > Position(1000)
        })
    });
    mirror.wait_for_status("prunes", |it| {
        it["history"]["first_indexed_position"].as_u64() > Some(1000)
    });
    cluster.kill(0);

    let erase = |server| {
        run_rampart(&directory, &format!("erase --home server-{server} --position {position}"))
    };
    erase(0).expect_failure(1, "is pruned, so the server must run");
    erase(3).expect_success();
    let has_stub = |server| {
        fetch_body(&cluster.get_url(server), "/v1/entries?from=1").contains("\"body\":null")
    };
    assert_eq!([2, 3].map(has_stub), [false, true]);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut expected_lines = None;
    for url in [cluster.get_url(1), mirror.url.clone()] {
        let (server, directory) = (ServerClient::new(&url).unwrap(), cluster.get_directory());
        let arguments =
            format!("tail --json --genesis genesis.json --server {url} --from 0 --count 7000");
        let lines = run_rampart(directory, &arguments).expect_success();
        assert_eq!(lines.lines().count(), 7000);
        assert!(lines.contains(&events[0].get_id().to_string()));
        assert_eq!(lines, *expected_lines.get_or_insert(lines.clone()));

        let fetch_body = |path| fetch_body(&url, path);
        assert!(fetch_body("/v1/stream?from=1").contains("\nid: 1000\n"));
        std::fs::write(
            directory.join("proof.json"),
            fetch_body("/v1/proofs/inclusion?position=77"),
        )
        .unwrap();
        run_rampart(directory, "verify --genesis genesis.json proof.json").expect_success();
        assert!(
            fetch_body("/v1/proofs/consistency?old_size=77&new_size=777").contains("\"proof\":[\"")
        );
        let query = EntryQuery {
            from: Some(Position(100)),
            order: Order::Descending,
            ..Default::default()
        };
        let page = runtime.block_on(server.get_matches(&query)).unwrap().body;
        assert_eq!((page.positions.len(), page.next), (36, Position(64)));

        let filter =
            EntryFilter { account: Some(events[0].get_header().account), ..Default::default() };
        let codes = [
            get_error_code(
                runtime.block_on(server.get_matches(&EntryQuery { filter, ..query })).map(drop),
            ),
            get_error_code(runtime.block_on(server.submit(&events[0], Duration::from_secs(30)))),
        ];
        assert_eq!(codes, [Some(ErrorCode::HistoryPruned); 2]);
        let status =
            run_rampart(directory, &format!("storage status --json --server {url}")).expect_json(0);
        assert_eq!(
            (&status["storage"]["pruning_wait"], &status["storage"]["max_bytes"]),
            (&"retention".into(), &1.into())
        );
    }
    run_rampart(cluster.get_directory(), "audit --home server-0").expect_success();

    // Only a running server can compare a receipt whose position is pruned.
    std::fs::write(directory.join("receipt.json"), receipt.to_string()).unwrap();
    let present = format!("present --server {} receipt.json", cluster.get_url(1));
    run_rampart(&directory, &present).expect_success();
    run_rampart(&directory, "resume plan --home server-0 --dir resume --evidence receipt.json")
        .expect_failure(1, "which this server has pruned and cannot compare");
}
