//! Orders that erase a body on all servers (E3 to E5).

use crate::client_faults::start_slow_proxy;
use crate::mock_server::{build_reply, start_frozen_server, start_mock_server};
use crate::support::command::{CommandResult, run_rampart};
use crate::support::mirror::TestMirror;
use crate::support::{TIMEOUT, TestCluster, wait_until};
use rampart_client::{EntryQuery, ServerClient, StreamMessage};
use rampart_core::protocol::{DataRequest, LedgerMessage};
use rampart_types::api::{EntryFilter, ErrorCode, JsonEntry, ReceiptError};
use rampart_types::crypto::AccountSigner;
use rampart_types::{BodyStatus, Entry, Event, EventKind, Nonce, Parameters, Position, encode};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::time::timeout;

const BODY: &[u8] = b"a body that the federation must erase from every disk";
/// The test accounts that are the policy's keys. Two of them approve an order.
const POLICY_ACCOUNTS: [u64; 3] = [101, 102, 103];

fn start_cluster(grace_days: u64, day_duration_ms: u64) -> TestCluster {
    start_cluster_with(|parameters| {
        (parameters.segment_bytes, parameters.stripe_entry_count) = (16 << 10, 32);
        let keys = POLICY_ACCOUNTS.map(|it| AccountSigner::for_test_account(it).get_account_key());
        parameters.erasure_keys = keys.into();
        parameters.erasure_grace_days = Some(grace_days);
        parameters.erasure_daily_target_limit = Some(3);
        parameters.day_min_duration_ms = day_duration_ms;
    })
}

fn start_cluster_with(set_parameters: impl FnOnce(&mut Parameters)) -> TestCluster {
    let cluster = TestCluster::start_with(4, |spec| {
        spec.test_account_count = 1;
        set_parameters(&mut spec.parameters);
    });
    for account in POLICY_ACCOUNTS.into_iter().chain([0]) {
        cluster
            .run(&format!("keygen --output {account}.key --test-account {account}"))
            .expect_success();
    }
    cluster
}

impl TestCluster {
    fn run(&self, arguments: &str) -> CommandResult {
        run_rampart(self.get_directory(), arguments)
    }

    fn approve_order(&self, account: u64, options: &str) -> CommandResult {
        self.run(&format!(
            "erasure approve --server {} --key {account}.key {options}",
            self.get_url(0)
        ))
    }

    /// Lets two policy keys order the erasure of the body at `position`.
    fn order_erasure(&self, position: Position) {
        let first =
            self.approve_order(101, &format!("--position {position} --json")).expect_json(0);
        let second = self
            .approve_order(102, &format!("--order {} --json", first["position"]))
            .expect_json(0);
        assert_eq!([&first["is_approved"], &second["is_approved"]], [false, true]);
    }

    fn list_erasures(&self, server: usize) -> Value {
        self.run(&format!("erasure list --json --server {}", self.get_url(server))).expect_json(0)
    }

    fn sign_post(&self) -> Event {
        let signer = AccountSigner::for_test_account(0);
        signer
            .sign_event(
                &self.federation.id,
                EventKind::Post,
                Position(9999),
                Nonce::default(),
                BODY,
            )
            .unwrap()
    }

    /// Saves votes until all `servers` have sealed `position`.
    async fn seal_position(&self, position: Position, servers: &[usize]) {
        self.save_events(&self.sign_votes(1000 * position.0..1000 * position.0 + 200)).await;
        wait_until("the segment is sealed", || {
            servers.iter().all(|server| {
                self.get_json(*server, "/v1/status").body["history"]["sealed_position"].as_u64()
                    >= Some(position.0)
            })
        });
    }

    fn verify_reply(&self, reply: &Value) -> CommandResult {
        std::fs::write(self.get_directory().join("reply.json"), reply.to_string()).unwrap();
        self.run("verify --json --genesis genesis.json reply.json")
    }

    /// Checks that each server of `urls` has only the stub of `entry`, and alone convinces a client of `status`.
    async fn assert_stubs(&self, urls: &[String], entry: &Entry, status: BodyStatus) {
        let check_server = async |url: &String| {
            assert_withheld(url, entry).await;
            assert_eq!(
                self.read_from_one_server(url, entry.position).await,
                (entry.to_stub(), status)
            );
        };
        futures::future::join_all(urls.iter().map(check_server)).await;
    }

    /// Returns the entry at `position` from the feed of a client whose second server never answers.
    async fn read_from_one_server(&self, url: &str, position: Position) -> (Entry, BodyStatus) {
        let client = self.connect_federation(&[url.to_owned(), start_frozen_server()]);
        let mut feed = client.follow_feed(position);
        loop {
            if let Some(entry) =
                timeout(TIMEOUT, feed.read_entries()).await.unwrap().unwrap().first()
            {
                return (entry.clone(), client.classify_body(entry));
            }
        }
    }
}

/// Returns the files below `directory` that contain [`BODY`], in binary or in hex.
fn find_copies(directory: &Path) -> Vec<PathBuf> {
    let hex: String = BODY.iter().map(|byte| format!("{byte:02x}")).collect();
    let has_body = |path: &PathBuf| {
        let bytes = std::fs::read(path).unwrap_or_default();
        [BODY, hex.as_bytes()].iter().any(|body| bytes.windows(body.len()).any(|it| it == *body))
    };
    let paths = std::fs::read_dir(directory).unwrap().map(|it| it.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                find_copies(&path)
            } else {
                Vec::from_iter(Some(path).filter(has_body))
            }
        })
        .collect()
}

/// Checks that each HTTP path of the server at `url` returns the stub of `entry`.
async fn assert_withheld(url: &str, entry: &Entry) {
    let (server, position, stub) =
        (ServerClient::new(url).unwrap(), entry.position, JsonEntry::from(&entry.to_stub()));
    assert_eq!(
        server.get_entries(position, 1).await.unwrap().body.entries,
        std::slice::from_ref(&stub)
    );
    assert_eq!(server.get_inclusion_proof(position, None).await.unwrap().body.entry, stub);
    let page = server.get_page(Position(1), 1000, Duration::ZERO).await.unwrap().body;
    assert!(page.encoded_entries.windows(BODY.len()).all(|it| it != BODY));
    let search = async |filter| {
        let query = EntryQuery { filter, from: Some(Position(1)), ..EntryQuery::default() };
        server.get_matches(&query).await.unwrap().body
    };
    let page =
        search(EntryFilter { kind: Some(EventKind::Post.into()), ..EntryFilter::default() }).await;
    assert!(
        page.positions == [position]
            && page.encoded_entries.windows(BODY.len()).all(|it| it != BODY)
    );
    assert_eq!(
        search(EntryFilter { body_prefix: BODY[..6].into(), ..EntryFilter::default() })
            .await
            .positions,
        []
    );
    let request = server.exchange_sync_message(
        Position(1),
        Duration::ZERO,
        encode(&LedgerMessage::Request(DataRequest::UnverifiedEntries(
            (position..=position).into(),
        ))),
    );
    let reply = request.await.unwrap().body;
    assert!(reply.len() > 100 && reply.windows(BODY.len()).all(|it| it != BODY));
    let mut stream = server.stream_entries(position).await.unwrap();
    loop {
        if let StreamMessage::Item(entry) = stream.read_message().await.unwrap() {
            return assert_eq!(entry, stub);
        }
    }
}

#[tokio::test]
async fn an_enacted_order_removes_a_body_from_every_file_and_a_stale_server_does_not_return_it() {
    let mut cluster = start_cluster(0, 3_600_000);
    let mirror = TestMirror::start(&cluster, &cluster.get_urls());
    let entry = cluster.save_events(&[cluster.sign_post()]).await.remove(0);
    cluster.seal_position(entry.position, &[0, 1, 2, 3]).await;
    mirror.wait_for_status("has the body", |status| {
        status["committed_position"].as_u64() > Some(200)
    });
    let homes = [0, 1, 2, 3].map(|it| cluster.get_home(it));
    assert!(
        homes
            .iter()
            .all(|home| !find_copies(home).is_empty() && home.join("data/shard-0-0").exists())
    );
    cluster.kill(3);

    cluster.order_erasure(entry.position);
    let is_erased =
        |home: &PathBuf| find_copies(home).is_empty() && !home.join("data/shard-0-0").exists();
    wait_until("three servers have sealed the new generation", || homes[..3].iter().all(is_erased));
    // Server 3 is a backup from before the order, and the only source of server 2's new disk with the body.
    cluster.wipe(2);
    [2, 3].into_iter().for_each(|server| cluster.start_server(server));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    assert_eq!(
        cluster.post_event(2, entry.get_event().unwrap(), 60_000).body["receipt"]["entry"]["position"],
        json!(entry.position)
    );
    wait_until("no file has the body", || {
        homes.iter().all(is_erased) && find_copies(cluster.get_directory()).is_empty()
    });
    let generation = cluster.get_json(0, "/v1/proofs/inclusion?position=1").body["order"]["entry"]
        ["position"]
        .clone();
    wait_until("all members have the new shard", || {
        homes.iter().all(|it| it.join(format!("data/shard-0-{generation}")).exists())
    });

    cluster
        .assert_stubs(
            &[cluster.get_urls(), vec![mirror.url.clone()]].concat(),
            &entry,
            BodyStatus::Erased,
        )
        .await;
    for home in ["server-0", "server-2", "server-3", &mirror.home] {
        let report = cluster.run(&format!("audit --json --home {home}")).expect_json(0);
        assert_eq!([&report["erased_body_count"], &report["withheld_body_count"]], [1, 0]);
    }
    for path in [format!("/v1/events/{}", entry.get_id()), "/v1/proofs/inclusion?position=1".into()]
    {
        let reply = cluster.get_json(3, &path);
        assert_eq!(
            (reply.status, &cluster.verify_reply(&reply.body).expect_json(0)["body_status"]),
            (200, &json!("erased"))
        );
    }
    assert_eq!(cluster.list_erasures(3)["enacted_target_count"], 1);
}

#[tokio::test]
async fn an_approved_order_withholds_a_body_from_clients_and_mirrors_until_it_is_cancelled() {
    let mut cluster = start_cluster(7, 3_600_000);
    let old_mirror = TestMirror::start(&cluster, &cluster.get_urls());
    let entry = cluster.save_events(&[cluster.sign_post()]).await.remove(0);
    old_mirror.wait_for_status("has the body", |status| status["committed_position"] == 1);
    cluster.approve_order(0, "--position 1").expect_failure(1, "is not in erasure_policy.keys");
    let text = cluster.approve_order(103, "--position 1").expect_success();
    assert!(text.contains("has 1 of 2 keys"), "{text}");
    cluster.approve_order(101, "--position 2").expect_failure(1, "authorized control event");
    assert_eq!(cluster.read_from_one_server(&cluster.get_url(1), Position(1)).await.0, entry);

    assert_eq!(
        cluster.approve_order(101, "--position 1 --json").expect_json(0)["is_approved"],
        true
    );
    // A member gets the body from its peers, and a restart discloses it at no time.
    cluster.wipe(3);
    cluster.start_server(3);
    cluster.restart(1);
    cluster.wait_until_current(&[0, 1, 2, 3]);
    let new_mirror = TestMirror::start(&cluster, &[cluster.get_url(0), start_frozen_server()]);
    for mirror in [&old_mirror, &new_mirror] {
        mirror.wait_for_status("has the order", |status| {
            status["committed_position"].as_u64() >= Some(3)
        });
    }
    let urls = [cluster.get_urls(), vec![old_mirror.url.clone(), new_mirror.url.clone()]].concat();
    cluster.assert_stubs(&urls, &entry, BodyStatus::Withheld).await;
    assert!(!find_copies(&cluster.get_home(3)).is_empty());
    assert!(find_copies(&cluster.get_directory().join(&new_mirror.home)).is_empty());
    let reply = cluster.get_json(0, &format!("/v1/events/{}", entry.get_id()));
    assert_eq!(
        (reply.status, &reply.body["receipt"]["order"]["entry"]["verdict"]),
        (451, &json!("approved"))
    );
    cluster.verify_reply(&reply.body).expect_failure(1, "is withheld");
    assert_eq!(
        cluster.list_erasures(2)["approved_orders"],
        json!([{ "position": 3, "target_count": 1, "enactment_day": 7 }])
    );
    // The shards have the body.
    cluster.seal_position(entry.position, &[0, 1, 2, 3]).await;

    let proposal = cluster
        .run("proposal create --json --home server-0 --set erasure_policy.threshold=3")
        .expect_json(0);
    for server in 1..3 {
        cluster
            .run(&format!(
                "proposal vote --home server-{server} {} yes",
                proposal["id"].as_str().unwrap()
            ))
            .expect_success();
    }
    for url in &urls {
        wait_until("the body is served again", || {
            let result = cluster.run(&format!("tail --json --server {url} --from 1 --count 1"));
            serde_json::from_str::<Value>(&result.stdout)
                .is_ok_and(|it| it == json!(JsonEntry::from(&entry)))
        });
    }
    assert_eq!(cluster.list_erasures(0)["approved_orders"], json!([]));
}

/// Erases a body on all servers, and fills its segment. Returns its position.
async fn erase_unsealed_body(cluster: &TestCluster) -> Position {
    let entry = cluster.save_events(&[cluster.sign_post()]).await.remove(0);
    for server in 0..4 {
        cluster.wait_for_position(server, entry.position).await;
        cluster
            .run(&format!("erase --home server-{server} --position {}", entry.position))
            .expect_success();
    }
    cluster.save_events(&cluster.sign_votes(0..200)).await;
    entry.position
}

async fn verify_order(cluster: &TestCluster, position: Position) {
    cluster.order_erasure(position);
    cluster.seal_position(position + 200, &[0, 1, 2, 3]).await;
    wait_until("no file has the body", || find_copies(cluster.get_directory()).is_empty());
    assert_eq!(cluster.run("audit --json --home server-1").expect_json(0)["erased_body_count"], 1);
}

#[tokio::test]
async fn an_order_lets_sealing_continue_after_all_servers_have_erased_a_body() {
    let mut cluster = start_cluster(1, 1500);
    for server in 0..4 {
        let home = rampart_server::Home::new(cluster.get_home(server));
        let mut config = home.read_config().unwrap();
        config.vote_version_percent = Some(0);
        home.write_config(&config).unwrap();
        cluster.restart(server);
    }
    cluster.wait_until_current(&[0, 1, 2, 3]);
    let position = erase_unsealed_body(&cluster).await;
    wait_until("sealing waits for the body", || {
        let status = cluster.get_json(0, "/v1/status").body.to_string();
        status.contains("sealing_delayed") && status.contains("--protocol-version 9")
    });
    assert_eq!(cluster.get_json(0, "/v1/status").body["history"]["sealed_segment_count"], 0);
    verify_order(&cluster, position).await;
    assert_eq!(cluster.get_json(0, "/v1/proposals").body["proposals"], json!([]));
}

#[tokio::test]
async fn version_9_lets_sealing_continue_and_an_order_makes_the_omitted_stub_final() {
    let cluster = start_cluster(0, 3_600_000);
    let position = erase_unsealed_body(&cluster).await;
    cluster.seal_position(position, &[0, 1, 2, 3]).await;
    assert_eq!(cluster.get_json(0, "/v1/members").body["protocol_version"], 9);
    verify_order(&cluster, position).await;
}

#[tokio::test]
async fn a_liar_cannot_pass_off_a_withheld_body_as_erased() {
    let cluster = start_cluster(0, 3_600_000);
    let entries = cluster
        .save_events(&[cluster.sign_post(), cluster.sign_vote(1), cluster.sign_vote(2)])
        .await;
    let (kept, erased) = (&entries[0], &entries[1]);
    let unapproved =
        cluster.approve_order(103, &format!("--position {} --json", kept.position)).expect_json(0);
    cluster.order_erasure(erased.position);
    wait_until("the order is enacted", || cluster.list_erasures(0)["enacted_target_count"] == 1);
    let fetch_proof = |position: &Value| {
        cluster.get_json(0, &format!("/v1/proofs/inclusion?position={position}")).body
    };
    let (reply, other_order) =
        (fetch_proof(&json!(kept.position)), fetch_proof(&json!(erased.position))["order"].clone());
    let proof = fetch_proof(&unapproved["position"]);
    let unapproved_order = json!({ "entry": proof["entry"], "proof": proof["proof"] });
    let mut forged_order = unapproved_order.clone();
    forged_order["entry"]["verdict"] = json!("enacted");

    for (order, reason) in
        [(other_order, "order"), (unapproved_order, "order"), (forged_order, "inclusion")]
    {
        let (certificate, stub) = (&reply["certificate"], JsonEntry::from(&kept.to_stub()));
        let receipt = json!({ "entry": stub, "proof": reply["proof"], "certificate": certificate });
        let mut explained_receipt = receipt.clone();
        explained_receipt["order"] = order.clone();
        let result = cluster
            .create_verifier()
            .verify_receipt(&serde_json::from_value(explained_receipt.clone()).unwrap());
        assert_eq!(result.as_ref().map_err(ReceiptError::get_reason), Err(reason));
        cluster.verify_reply(&explained_receipt).expect_failure(1, "receipt");

        let label = json!({ "committed_position": 9, "day": 0, "state": "current" });
        let [mut orders, mut event] = [label.clone(), label];
        (orders["orders"], orders["certificate"], orders["next"]) =
            (json!([order]), certificate.clone(), json!(99));
        event["receipt"] = receipt;
        let liar = start_mock_server(move |line| {
            let body = if line.contains("/v1/proofs/orders") { &orders } else { &event };
            Some(build_reply(200, "current", body.to_string().as_bytes()))
        });
        let client = cluster.connect_federation(&[liar, cluster.get_url(1)]);
        assert_eq!(
            client.fetch_event(&kept.get_id()).await.unwrap().unwrap().entry,
            JsonEntry::from(kept)
        );
        assert_eq!(client.classify_body(&kept.to_stub()), BodyStatus::Withheld);
    }
    let text =
        cluster.approve_order(101, &format!("--position {}", erased.position)).expect_success();
    assert!(text.contains("has no effect"), "{text}");
}

#[tokio::test]
async fn a_returning_server_serves_no_body_before_it_has_the_orders_of_its_absence() {
    let mut cluster = start_cluster(7, 3_600_000);
    let entry = cluster.save_events(&[cluster.sign_post()]).await.remove(0);
    cluster.wait_for_position(3, entry.position).await;
    cluster.kill(3);
    cluster.order_erasure(entry.position);
    (0..3).for_each(|server| cluster.pause(server));
    cluster.start_server(3);
    let server = cluster.connect_server(3);
    while server.get_status().await.is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let resume_peers = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        (0..3).for_each(|server| cluster.resume(server));
    };
    let (page, ()) = tokio::join!(server.get_entries(entry.position, 1), resume_peers);
    assert_eq!(page.unwrap().body.entries, [JsonEntry::from(&entry.to_stub())]);
}

#[tokio::test]
async fn a_paused_server_or_mirror_serves_no_body_before_it_has_the_orders_of_its_pause() {
    let mut cluster = start_cluster(7, 3_600_000);
    let mut mirror = TestMirror::start(&cluster, &cluster.get_urls()[..1]);
    let entry = cluster.save_events(&[cluster.sign_post()]).await.remove(0);
    cluster.wait_for_position(3, entry.position).await;
    mirror.wait_for_status("has the post", |status| status["committed_position"] == 1);
    // A start without peers leaves both logs unconfirmed, which otherwise takes a pause of 60 s.
    (0..3).for_each(|server| cluster.kill(server));
    cluster.restart(3);
    mirror.restart();
    let urls = [cluster.get_url(3), mirror.url.clone()];
    for url in &urls {
        assert_eq!(wait_for_first_entry(url).await, JsonEntry::from(&entry));
    }
    cluster.pause(3);
    mirror.process.as_mut().unwrap().send_signal(Signal::STOP);
    let min_pause = tokio::time::sleep(Duration::from_secs(6));
    (0..3).for_each(|server| cluster.start_server(server));
    cluster.wait_until_current(&[0, 1, 2]);
    cluster.order_erasure(entry.position);
    min_pause.await;
    let end_pauses = async {
        // The requests wait in the sockets meanwhile.
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.resume(3);
        mirror.process.as_mut().unwrap().send_signal(Signal::CONT);
    };
    let reads = futures::future::join_all(urls.iter().map(|url| wait_for_first_entry(url)));
    let (entries, ()) = tokio::join!(reads, end_pauses);
    assert_eq!(entries, [(); 2].map(|()| JsonEntry::from(&entry.to_stub())));
}

/// Returns a post, and a stopped mirror that has it and lacks about a minute of its link's bytes.
async fn create_lagging_mirror(cluster: &TestCluster) -> (Entry, TestMirror) {
    let upstream = start_slow_proxy(&cluster.get_url(0), &Default::default(), 20_000);
    let mut mirror = TestMirror::start(cluster, &[upstream]);
    let entry = cluster.save_events(&[cluster.sign_post()]).await.remove(0);
    mirror.wait_for_status("has the post", |status| status["committed_position"] == 1);
    mirror.process = None;
    cluster.save_events(&cluster.sign_votes(0..6000)).await;
    (entry, mirror)
}

async fn read_first_entry(url: &str) -> Result<JsonEntry, Option<ErrorCode>> {
    let page = ServerClient::new(url).unwrap().get_entries(Position(1), 1).await;
    page.map(|mut page| page.body.entries.remove(0)).map_err(|error| error.get_code())
}

async fn wait_for_first_entry(url: &str) -> JsonEntry {
    let repeat_read = async {
        loop {
            match read_first_entry(url).await {
                Ok(entry) => return entry,
                Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
    };
    timeout(TIMEOUT, repeat_read).await.expect("the server serves position 1")
}

#[tokio::test]
async fn a_downloading_mirror_serves_its_log_unless_a_policy_was_set_in_its_absence() {
    let cluster = start_cluster_with(|_| {});
    let (entry, mut mirror) = create_lagging_mirror(&cluster).await;
    mirror.restart();
    mirror.wait_for_status("downloads", |status| status["catch_up_target"].is_u64());
    assert_eq!(wait_for_first_entry(&mirror.url).await, JsonEntry::from(&entry));
    assert!(mirror.wait_for_status("answers", Value::is_object)["catch_up_target"].is_u64());
    mirror.process = None;

    let keys = POLICY_ACCOUNTS.map(|it| AccountSigner::for_test_account(it).get_account_key());
    let setting = format!("erasure_policy.keys={}", json!(keys));
    let proposal = cluster
        .run(&format!("proposal create --json --home server-0 --set {setting}"))
        .expect_json(0);
    let id = proposal["id"].as_str().unwrap();
    for server in 1..3 {
        cluster.run(&format!("proposal vote --home server-{server} {id} yes")).expect_success();
    }
    wait_until("the policy is active", || !cluster.list_erasures(0)["policy"].is_null());
    cluster.order_erasure(entry.position);
    mirror.restart();
    mirror.wait_for_status("downloads", |status| status["catch_up_target"].is_u64());
    assert_eq!(read_first_entry(&mirror.url).await, Err(Some(ErrorCode::Unavailable)));
}

#[tokio::test]
async fn a_mirror_whose_download_has_lost_its_upstream_serves_its_stored_log() {
    let mut cluster = start_cluster_with(|parameters| {
        parameters.erasure_keys = vec![AccountSigner::for_test_account(101).get_account_key()];
    });
    let (entry, mut mirror) = create_lagging_mirror(&cluster).await;
    mirror.restart();
    mirror.wait_for_status("downloads", |status| status["catch_up_target"].is_u64());
    cluster.kill(0);
    assert_eq!(wait_for_first_entry(&mirror.url).await, JsonEntry::from(&entry));
}

#[tokio::test]
#[should_panic(expected = "known issue erase-05")]
async fn a_server_without_peers_serves_no_body_of_an_order_that_it_has_missed() {
    let mut cluster = start_cluster(7, 3_600_000);
    let entry = cluster.save_events(&[cluster.sign_post()]).await.remove(0);
    cluster.wait_for_position(3, entry.position).await;
    cluster.kill(3);
    cluster.order_erasure(entry.position);
    (0..3).for_each(|server| cluster.kill(server));
    cluster.start_server(3);
    let server = cluster.connect_server(3);
    while server.get_status().await.is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let reply = cluster.get_json(3, &format!("/v1/entries?from={}&limit=1", entry.position));
    let body = &reply.body["entries"][0]["event"]["body"];
    assert!(body.is_null(), "known issue erase-05: the server serves {body}");
}

#[tokio::test]
async fn a_server_that_downloads_an_order_sends_its_mirror_no_body_and_that_mirror_serves_none() {
    // Without sealed segments, no snapshot shortens the download.
    let mut cluster = start_cluster_with(|parameters| {
        let keys = POLICY_ACCOUNTS.map(|it| AccountSigner::for_test_account(it).get_account_key());
        parameters.erasure_keys = keys.into();
    });
    let url = start_slow_proxy(&cluster.get_url(0), &Default::default(), 5_000);
    let mut upstream = TestMirror::start(&cluster, &[url]);
    let mut mirror = TestMirror::start(&cluster, std::slice::from_ref(&upstream.url));
    let entry = cluster.save_events(&[cluster.sign_post()]).await.remove(0);
    mirror.wait_for_status("has the post", |status| status["committed_position"] == 1);
    (upstream.process, mirror.process) = (None, None);
    // The download of these takes minutes.
    cluster.save_events(&cluster.sign_votes(0..6000)).await;
    cluster.order_erasure(entry.position);
    upstream.restart();
    upstream.wait_for_status("downloads", |status| status["catch_up_target"].is_u64());
    mirror.restart();
    mirror.wait_for_status("is connected", |status| status["peers"]["connected_count"] == 1);

    let server = ServerClient::new(&upstream.url).unwrap();
    let request_sync = async |request| {
        let body = encode(&LedgerMessage::Request(request));
        let result = server.exchange_sync_message(Position(1), Duration::ZERO, body).await;
        result.err().and_then(|error| error.get_code())
    };
    let range = (entry.position..=entry.position).into();
    let requests = [DataRequest::Entries, DataRequest::OldEntries, DataRequest::UnverifiedEntries];
    let codes = futures::future::join_all(requests.map(|it| request_sync(it(range)))).await;
    assert_eq!(codes, [Some(ErrorCode::Unavailable); 3]);
    assert_eq!(read_first_entry(&mirror.url).await, Err(Some(ErrorCode::Unavailable)));

    // Neither can learn of the order any more.
    cluster.kill(0);
    assert_eq!(wait_for_first_entry(&mirror.url).await, JsonEntry::from(&entry));
}
