//! Filtered pages and streams, compression, and refused accounts.

use crate::http::{OpenReply, read_head};
use crate::{MAX_WAIT, TestCluster};
use rampart_server::Home;
use rampart_types::api::{ErrorCode, JsonEntry};
use rampart_types::crypto::AccountSigner;
use rampart_types::{Entry, Event, EventKind, Nonce, Position};
use serde_json::{Value, json};
use std::io::{BufRead, Read};

/// Accounts 0 to 2 exist, and account 3 does not.
pub fn start_cluster(server_count: usize) -> TestCluster {
    TestCluster::start_with(server_count, |spec| {
        spec.test_account_count = 3;
        spec.parameters.stripe_entry_count = 16;
    })
}

pub fn sign_post(cluster: &TestCluster, account_index: u64, nonce: u64) -> Event {
    let (expiry_position, body) = (Position(100_000), format!("c/{}/text", nonce % 5));
    let kind = if nonce.is_multiple_of(3) { EventKind::Vote } else { EventKind::Post };
    let nonce = Nonce(nonce.to_le_bytes());
    let signer = AccountSigner::for_test_account(account_index);
    signer
        .sign_event(&cluster.federation.id, kind, expiry_position, nonce, body.as_bytes())
        .unwrap()
}

/// Returns the log of 400 events, which all servers hold.
pub async fn fill_log(cluster: &TestCluster) -> Vec<Entry> {
    let events: Vec<_> = (0..400).map(|nonce| sign_post(cluster, nonce % 4, nonce)).collect();
    let mut entries = cluster.save_events(&events).await;
    entries.sort_by_key(|entry| entry.position);
    for index in 0..cluster.get_urls().len() {
        cluster.wait_for_position(index, Position(400)).await;
    }
    entries
}

fn format_account(account_index: u64) -> String {
    AccountSigner::for_test_account(account_index).get_account_key().to_string()
}

/// Follows `next` from `from` until it is `end`, with each page from another server.
fn read_pages(cluster: &TestCluster, query: &str, mut from: Value, end: u64) -> Vec<Value> {
    let mut entries = Vec::new();
    for index in (0..4).cycle() {
        let from_text = from.as_str().map_or(from.to_string(), str::to_owned);
        let reply =
            cluster.get_json(index, &format!("/v1/entries?{query}&limit=7&from={from_text}"));
        assert_eq!(reply.status, 200, "{reply:?}");
        entries.extend(reply.body["entries"].as_array().unwrap().clone());
        assert!(reply.body["next"] != from || from == end, "{reply:?}");
        // The page after the last one is empty, and keeps its cursor.
        if std::mem::replace(&mut from, reply.body["next"].clone()) == end {
            break;
        }
    }
    assert_eq!(from, end);
    entries
}

#[tokio::test]
async fn filtered_pages_move_between_servers_in_both_orders() {
    let cluster = start_cluster(4);
    let log: Vec<_> =
        fill_log(&cluster).await.iter().map(|it| json!(JsonEntry::from(it))).collect();
    let account = format_account(1);
    type Predicate<'a> = &'a dyn Fn(&Value) -> bool;
    let cases: [(String, Predicate); 6] = [
        ("day=0".into(), &|_| true),
        ("day=1".into(), &|_| false),
        (format!("account={account}"), &|it| it["event"]["account"] == account),
        ("kind=vote&verdict=accepted".into(), &|it| {
            it["kind"] == "vote" && it["verdict"] == "accepted"
        }),
        ("verdict=unknown_account".into(), &|it| it["verdict"] == "unknown_account"),
        (format!("body_prefix=632F32&account={account}"), &|it| {
            it["event"]["account"] == account
                && it["event"]["body"].as_str().unwrap().starts_with("632f32")
        }),
    ];
    for (query, is_match) in cases {
        let select_entries =
            |entries: &[Value]| Vec::from_iter(entries.iter().filter(|it| is_match(it)).cloned());
        let (mut all, mut middle) = (select_entries(&log), select_entries(&log[99..300]));
        assert_eq!(all.is_empty(), query == "day=1");
        assert_eq!(read_pages(&cluster, &query, json!(1), 401), all, "{query}");
        assert_eq!(read_pages(&cluster, &format!("{query}&to=300"), json!(100), 301), middle);
        all.reverse();
        middle.reverse();
        let query = format!("{query}&order=desc");
        assert_eq!(read_pages(&cluster, &query, json!("latest"), 0), all, "{query}");
        assert_eq!(read_pages(&cluster, &format!("{query}&to=100"), json!(300), 99), middle);
    }
    assert_eq!(read_pages(&cluster, "to=20", json!(11), 21), log[10..20]);
    let get_page = |query: &str| {
        let body = cluster.get_json(0, &format!("/v1/entries?{query}")).body;
        (body["entries"].clone(), body["next"].clone())
    };
    assert_eq!(get_page("order=desc&limit=1"), (json!([log[399]]), json!(399)));
    assert_eq!(get_page("from=latest"), (json!([]), json!(401)));
    // The cursor of a longer log does not move.
    assert_eq!(get_page("order=desc&from=500"), (json!([]), json!(500)));
    assert_eq!(get_page("kind=post&from=500"), (json!([]), json!(500)));
}

#[test]
fn invalid_filters_are_refused_with_their_name() {
    let cluster = start_cluster(1);
    let long_prefix = format!("body_prefix={}", "00".repeat(257));
    for (query, message_part) in [
        ("account=12", "account"),
        ("kind=posts", "kind"),
        ("verdict=", "verdict"),
        ("day=-1", "day"),
        ("body_prefix=123", "body_prefix"),
        (&long_prefix, "body_prefix"),
        ("from=newest", "a position or latest"),
        ("from=0", "from is 0"),
        ("order=down", "order"),
    ] {
        for path in ["entries", "stream"] {
            let reply = cluster.get_json(0, &format!("/v1/{path}?{query}"));
            reply.assert_error(400, "invalid_request", message_part);
        }
    }
    for (target, message_part) in [
        ("entries?from=9&to=3", "from is 9 and to is 3"),
        ("entries?from=3&to=9&order=desc", "from is 3 and to is 9"),
        ("stream?to=5", "only a page"),
    ] {
        cluster.get_json(0, &format!("/v1/{target}")).assert_error(
            400,
            "invalid_request",
            message_part,
        );
    }
}

/// Returns the `id` and the data of the next server-sent event.
fn read_event(reply: &mut OpenReply) -> (Option<u64>, Value) {
    let lines = reply.reader.by_ref().lines().map(Result::unwrap);
    let lines: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let find_field = |name| lines.iter().find_map(|line| line.strip_prefix(name));
    (
        find_field("id: ").map(|id| id.parse().unwrap()),
        find_field("data: ").unwrap().parse().unwrap(),
    )
}

/// Returns the positions of the entries before the first heartbeat that has caught up with `next`.
fn read_until_caught_up(reply: &mut OpenReply, next: u64) -> Vec<u64> {
    let mut positions = Vec::new();
    loop {
        let (id, data) = read_event(reply);
        assert!(data["next"].as_u64() <= Some(next), "{data}");
        let position = data["position"].as_u64();
        assert_eq!(id, position.or(data["next"].as_u64().map(|next| next - 1)));
        positions.extend(position);
        if data["is_caught_up"] == true && data["next"] == next {
            return positions;
        }
    }
}

#[tokio::test]
async fn a_filtered_stream_advances_its_id_without_matches_and_reports_the_end() {
    let cluster = start_cluster(1);
    let open_stream = |query: &str, headers: &str| {
        read_head(cluster.send_request(0, &format!("GET /v1/stream?{query}"), headers, b""))
    };
    let account = AccountSigner::for_test_account(2).get_account_key();
    let log = fill_log(&cluster).await;
    let matches = log.iter().filter(|it| it.get_event().unwrap().get_header().account == account);
    let query = format!("account={account}");
    let (mut filtered, mut latest) = (open_stream(&query, ""), open_stream("from=latest", ""));
    assert_eq!(
        read_until_caught_up(&mut filtered, 401),
        Vec::from_iter(matches.map(|it| it.position.0))
    );
    assert!(read_until_caught_up(&mut latest, 401).is_empty());

    let poll = cluster.send_request(
        0,
        &format!("GET /v1/entries?{query}&from=401&wait_ms=60000"),
        "",
        b"",
    );
    for (account_index, nonce) in [(0, 1000), (2, 1001), (1, 1002)] {
        cluster.save_events(&[sign_post(&cluster, account_index, nonce)]).await;
    }
    assert_eq!(crate::http::read_json(poll).body["entries"][0]["position"], 402);
    assert_eq!(read_until_caught_up(&mut filtered, 404), [402]);
    assert_eq!(read_until_caught_up(&mut latest, 404), [401, 402, 403]);
    let mut resumed = open_stream(&format!("{query}&from=latest"), "Last-Event-ID: 400\r\n");
    assert_eq!(read_until_caught_up(&mut resumed, 404), [402]);
}

#[tokio::test]
async fn a_long_page_is_compressed_on_request() {
    let cluster = start_cluster(1);
    fill_log(&cluster).await;
    let expected = cluster.get_json(0, "/v1/entries").body;
    let mut reply =
        read_head(cluster.send_request(0, "GET /v1/entries", "Accept-Encoding: br, gzip\r\n", b""));
    assert_eq!(reply.headers["content-encoding"], "gzip");
    let length: u64 = reply.headers["content-length"].parse().unwrap();
    assert!(length < expected.to_string().len() as u64 / 2);
    let decoder = flate2::read::GzDecoder::new(reply.reader.by_ref().take(length));
    assert_eq!(serde_json::from_reader::<_, Value>(decoder).unwrap(), expected);
}

#[tokio::test]
async fn a_server_refuses_only_new_events_of_listed_accounts() {
    let mut cluster = start_cluster(1);
    let events =
        [(1, 0), (1, 1), (2, 2)].map(|(account, nonce)| sign_post(&cluster, account, nonce));
    cluster.save_events(&events[..1]).await;
    let home = Home::new(cluster.get_home(0));
    let mut config = home.read_config().unwrap();
    config.api_refused_accounts.insert(events[0].get_header().account);
    home.write_config(&config).unwrap();
    cluster.restart(0);
    cluster.wait_until_current(&[0]);
    let outcomes = cluster.submit_bulk(0, &events, MAX_WAIT).await;
    let positions: Vec<_> =
        outcomes.into_iter().map(|it| it.unwrap().map(|it| it.position.0)).collect();
    assert_eq!(positions, [Ok(1), Err(ErrorCode::AccountRefused), Ok(2)]);
    cluster.post_event(0, &events[1], 0).assert_error(
        400,
        "account_refused",
        "refuses the account",
    );
}

#[tokio::test]
async fn the_client_and_tail_verify_matches() {
    use crate::support::command::run_rampart;
    use rampart_client::EntryQuery;
    use rampart_types::api::{EntryFilter, Order};
    let cluster = start_cluster(1);
    let (log, client) = (fill_log(&cluster).await, cluster.connect_federation(&cluster.get_urls()));
    // Account 3 is unknown, so its entries are stubs.
    for account_index in [1, 3] {
        let account = AccountSigner::for_test_account(account_index).get_account_key();
        let filter = EntryFilter { account: Some(account), ..EntryFilter::default() };
        let expected: Vec<_> = log.iter().rev().filter(|it| filter.matches(it)).cloned().collect();
        let mut query =
            EntryQuery { filter, order: Order::Descending, limit: 60, ..Default::default() };
        let first = client.fetch_entries(&query).await.unwrap();
        query.from = Some(first.next);
        let second = client.fetch_entries(&query).await.unwrap();
        assert_eq!((first.is_complete, second.is_complete), (false, true));
        assert!([first.entries, second.entries].concat() == expected);

        let url = cluster.get_url(0);
        let command =
            format!("tail --server {url} --json --account {account} --from 1 --count 100");
        let output = run_rampart(cluster.get_directory(), &command).expect_success();
        let positions =
            output.lines().map(|line| line.parse::<Value>().unwrap()["position"].as_u64());
        assert!(positions.eq(expected.iter().rev().map(|entry| Some(entry.position.0))));
    }
    assert!(client.fetch_entries(&EntryQuery::default()).await.unwrap().entries == log[..100]);

    let mut page =
        cluster.connect_server(0).get_matches(&EntryQuery::default()).await.unwrap().body;
    page.positions[99] = Position(101);
    assert!(page.verify_inclusion(&cluster.federation.id).is_err());
    for (option, cause) in
        [("--kind posts", "expected one of"), ("--day 0 --print-cursors", "cannot be used")]
    {
        let command = format!("tail --server {} {option}", cluster.get_url(0));
        run_rampart(cluster.get_directory(), &command).expect_failure(2, cause);
    }
}

#[tokio::test]
async fn a_filtered_read_on_a_slow_link_downloads_each_body_about_once() {
    use crate::client_faults::start_slow_proxy;
    use rampart_client::EntryQuery;
    use rampart_types::api::{EntryFilter, EntryKind};
    let (cluster, link) = (start_cluster(4), std::sync::Arc::default());
    let (signer, id) = (AccountSigner::for_test_account(0), cluster.federation.id);
    let sign =
        |it| signer.sign_event(&id, EventKind::Post, Position(1000), Nonce([it; 8]), &[0; 2000]);
    cluster.save_events(&Vec::from_iter((0..100).map(|it| sign(it).unwrap()))).await;
    cluster.wait_for_position(0, Position(100)).await;
    // The page takes three hedge delays.
    let urls = [(); 4].map(|()| start_slow_proxy(&cluster.get_url(0), &link, 70_000));
    let filter = EntryFilter { kind: Some(EntryKind::Post), ..EntryFilter::default() };
    let query = EntryQuery { filter, ..EntryQuery::default() };
    let matches = cluster.connect_federation(&urls).fetch_entries(&query).await.unwrap();
    let byte_count = link.get_byte_count();
    assert!(matches.entries.len() == 100 && byte_count < 350_000, "downloaded {byte_count} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_descending_page_starts_at_the_position_of_its_label() {
    let cluster = TestCluster::start_with(1, |spec| {
        spec.test_account_count = 3;
        spec.config_overrides.insert("round_interval_ms".into(), 1.into());
    });
    let is_done = std::sync::atomic::AtomicBool::new(false);
    let (cluster, is_done, runtime) = (&cluster, &is_done, tokio::runtime::Handle::current());
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(move || {
                    while !is_done.load(std::sync::atomic::Ordering::Relaxed) {
                        let body = cluster.get_json(0, "/v1/entries?order=desc&limit=1").body;
                        let position = body["entries"][0]["position"].as_u64().unwrap_or(0);
                        assert_eq!(body["committed_position"], position);
                    }
                });
            }
            for nonce in 0..150 {
                runtime.block_on(cluster.save_events(&[sign_post(cluster, 0, nonce)]));
            }
            is_done.store(true, std::sync::atomic::Ordering::Relaxed);
        })
    });
}
