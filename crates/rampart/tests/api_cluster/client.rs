//! The federation client against failing and lying servers.

use crate::mock_server::{build_reply, start_mock_server};
use crate::{TestCluster, get_saved_entry};
use rampart_client::{
    ErrorCause, HttpVersion, RetryConfig, ServerClient, SubmitOutcome, TransportConfig,
};
use rampart_types::api::{BulkFrame, BulkOutcomes, ErrorCode, Label, MAX_BULK_EVENT_COUNT};
use rampart_types::{Event, Position, encode};
use std::time::Duration;

/// Starts a server that answers each request with status 200, a valid label and `body`.
fn start_lying_server(body: Vec<u8>) -> String {
    start_mock_server(move |_| Some(build_reply(200, "current", &body)))
}

fn encode_frame(label: Label, outcomes: BulkOutcomes) -> Vec<u8> {
    BulkFrame { label, outcomes }.encode().into()
}

#[tokio::test]
async fn submission_and_feed_fail_over_from_dead_and_frozen_servers() {
    let mut cluster = TestCluster::start(7, 1);
    cluster.kill(0);
    cluster.pause(1);
    let client = cluster.connect_federation(&cluster.get_urls());
    let mut feed = client.follow_feed(Position(1));
    let events = cluster.sign_votes(0..MAX_BULK_EVENT_COUNT as u64 + 10);
    let outcomes = client.submit_bulk(&events).await;
    let mut entries: Vec<_> = outcomes.iter().map(get_saved_entry).collect();
    assert!(entries.iter().map(|entry| entry.get_id()).eq(events.iter().map(Event::get_id)));
    let SubmitOutcome::Saved(saved) = &outcomes[1234] else { unreachable!() };
    assert_eq!(
        cluster.create_verifier().verify_receipt(&saved.build_receipt()).unwrap(),
        entries[1234]
    );

    entries.sort_by_key(|entry| entry.position);
    let mut feed_entries = Vec::new();
    while feed_entries.len() < entries.len() {
        feed_entries.extend(feed.read_entries().await.unwrap());
    }
    assert!(feed_entries == entries);
}

#[tokio::test]
async fn false_answers_of_one_server_are_not_believed() {
    let cluster = TestCluster::start(4, 1);
    let (server, events) = (cluster.connect_server(0), cluster.sign_votes(0..5));
    let mut reply = server.submit_bulk(&events[..1], crate::MAX_WAIT).await.unwrap();
    let BulkFrame { label, outcomes: other_receipt } = reply.read_frame().await.unwrap().unwrap();
    let refuse_event =
        |code| encode_frame(label, BulkOutcomes::Refused { code, event_indexes: vec![0] });
    let false_replies = [
        encode_frame(label, other_receipt),
        refuse_event(ErrorCode::Expired),
        refuse_event(ErrorCode::InvalidSignature),
        encode_frame(label, BulkOutcomes::Unknown { event_indexes: vec![7] }),
    ];
    for (event, body) in events[1..].iter().zip(false_replies) {
        let client = cluster.connect_federation(&[start_lying_server(body), cluster.get_url(0)]);
        assert_eq!(get_saved_entry(&client.submit(event).await).get_id(), event.get_id());
    }

    let mut page = server.get_page(Position(1), 5, Duration::ZERO).await.unwrap().body;
    let true_entries = page.decode_entries(&cluster.federation.id).unwrap();
    page.encoded_entries =
        [&page.encoded_entries[..page.encoded_entries.len() - 1], b"!"].concat().into();
    let urls = [start_lying_server(encode(&page)), cluster.get_url(0)];
    let error = cluster
        .connect_federation(&urls[..1])
        .follow_feed(Position(1))
        .read_entries()
        .await
        .unwrap_err();
    assert!(error.to_string().contains("fails verification"), "{error}");
    let entries = cluster.connect_federation(&urls).follow_feed(Position(1)).read_entries().await;
    assert_eq!(entries.unwrap(), true_entries);
}

#[tokio::test]
async fn first_server_cannot_choose_the_expiry_position() {
    let cluster = TestCluster::start(4, 1);
    cluster.save_events(&cluster.sign_votes(0..1)).await;
    cluster.wait_for_position(0, Position(1)).await;
    let server = cluster.connect_server(0);
    let old_certificate = server.get_checkpoint().await.unwrap().body;
    cluster.save_events(&cluster.sign_votes(1..2)).await;
    cluster.wait_for_position(0, Position(2)).await;
    let mut forged_certificate = old_certificate.clone();
    forged_certificate.checkpoint.log_size = Position(1 << 40);
    let mut reply = serde_json::to_value(server.get_status().await.unwrap()).unwrap();
    reply["suggested_expiry_position"] = 0.into();
    let expected = Position(2) + cluster.federation.get_parameters().replay_window / 2;
    for certificate in [old_certificate, forged_certificate] {
        reply["certificate"] = serde_json::to_value(certificate).unwrap();
        let urls = [start_lying_server(reply.to_string().into()), cluster.get_url(0)];
        let client = cluster.connect_federation(&urls);
        assert_eq!(client.fetch_expiry_position().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn expiry_is_confirmed_only_by_f_plus_one_distinct_servers() {
    let cluster = TestCluster::start(4, 1);
    let event = cluster.sign_event(0, 0, b"");
    let urls_of_one_server =
        [cluster.get_url(0), cluster.get_url(0).replace("127.0.0.1", "localhost")];
    let outcome = cluster.connect_federation(&urls_of_one_server).submit(&event).await;
    assert!(
        matches!(&outcome, SubmitOutcome::Refused(refusal) if refusal.code == Some(ErrorCode::Expired)),
        "{outcome:?}"
    );
    let outcome = cluster.connect_federation(&cluster.get_urls()[..2]).submit(&event).await;
    assert!(matches!(outcome, SubmitOutcome::Expired), "{outcome:?}");
}

#[tokio::test]
async fn outcome_is_unknown_once_any_server_may_have_admitted_the_event() {
    let mut cluster = TestCluster::start(4, 1);
    (2..4).for_each(|index| cluster.kill(index));
    let config = RetryConfig {
        submit_timeout: Duration::from_secs(2),
        attempt_timeout: Duration::from_millis(100),
        ..RetryConfig::default()
    };
    let (event, urls) = (cluster.sign_vote(0), cluster.get_urls());
    let outcome = cluster.connect_with_retries(&urls[2..], config).submit(&event).await;
    assert!(matches!(outcome, SubmitOutcome::Refused(_)), "{outcome:?}");
    let outcome = cluster.connect_with_retries(&urls[1..], config).submit(&event).await;
    assert!(matches!(outcome, SubmitOutcome::Unknown(_)), "{outcome:?}");
}

#[tokio::test]
async fn one_http2_connection_carries_thousands_of_open_submissions() {
    let cluster = TestCluster::start_with(4, |spec| spec.set_config("api_max_connection_count", 8));
    let config = TransportConfig {
        http_version: HttpVersion::Http2,
        reply_timeout: crate::TIMEOUT,
        ..Default::default()
    };
    let server = ServerClient::with_config(&cluster.get_url(0), &config).unwrap();
    let submit_event = async |event: &Event| {
        let mut reply =
            server.submit_bulk(std::slice::from_ref(event), crate::MAX_WAIT).await.unwrap();
        reply.read_frame().await.unwrap().unwrap().outcomes
    };
    let outcomes =
        futures::future::join_all(cluster.sign_votes(0..2000).iter().map(submit_event)).await;
    assert!(outcomes.iter().all(|outcomes| matches!(outcomes, BulkOutcomes::Saved(_))));
}

#[tokio::test]
async fn the_error_page_of_a_proxy_is_a_transport_failure_with_an_unknown_outcome() {
    for (status, is_transport) in [("502 Bad Gateway", true), ("404 Not Found", false)] {
        let reply = format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\n\r\n");
        let client =
            ServerClient::new(&start_mock_server(move |_| Some(reply.clone().into()))).unwrap();
        let error = client.get_status().await.unwrap_err();
        assert_eq!(matches!(error.get_cause(), Some(ErrorCause::Transport(_))), is_transport);
        assert!(error.is_outcome_unknown(), "{error}");
    }
}

impl TestCluster {
    /// Starts a server that shows the present checkpoint of server 0, and reports all else as absent.
    pub fn start_absence_server(&self) -> String {
        let checkpoint = self.get_json(0, "/v1/checkpoint").body.to_string();
        start_mock_server(move |request| match request.contains("checkpoint") {
            true => Some(build_reply(200, "current", checkpoint.as_bytes())),
            false => Some(build_reply(404, "current", br#"{"code":"not_found","message":""}"#)),
        })
    }
}

#[tokio::test]
async fn lookups_pass_a_frozen_server_and_a_false_absence() {
    let cluster = TestCluster::start(4, 1);
    let events = cluster.sign_votes(0..2);
    cluster.save_events(&events[..1]).await;
    cluster.wait_for_position(0, Position(1)).await;
    let urls = [cluster.start_absence_server(), start_mock_server(|_| None), cluster.get_url(0)];
    let client = cluster.connect_federation(&urls);
    let receipt = client.fetch_event(&events[0].get_id()).await.unwrap().unwrap();
    assert_eq!(receipt.entry.position, Position(1));
    assert_eq!(client.fetch_event(&events[1].get_id()).await.unwrap(), None);
    assert_eq!(client.fetch_day(rampart_types::Day(9)).await.unwrap(), None);
    let key = events[0].get_header().account;
    assert_eq!(
        cluster.connect_federation(&urls).fetch_account(&key).await.unwrap().unwrap().key,
        key
    );
    assert_eq!(client.fetch_status().await.unwrap().body.federation_id, cluster.federation.id);

    let other_receipt = serde_json::json!({ "receipt": receipt }).to_string();
    let client = cluster.connect_federation(&[start_lying_server(other_receipt.into())]);
    assert!(
        client
            .fetch_event(&events[1].get_id())
            .await
            .unwrap_err()
            .to_string()
            .contains("another entry")
    );
    let client = cluster.connect_federation(&urls[2..]);
    let outcomes = client.present_evidence(&receipt.certificate).await;
    assert!(matches!(outcomes[..], [(_, Ok(rampart_types::api::EvidenceOutcome::Consistent))]));
}

#[tokio::test]
async fn a_feed_limits_its_pages_in_bytes_ends_at_its_bound_and_reports_having_caught_up() {
    let cluster = TestCluster::start(1, 1);
    let events: Vec<_> = (0..20).map(|nonce| cluster.sign_event(nonce, 99, &[0; 16_384])).collect();
    cluster.save_events(&events).await;
    let client = cluster.connect_federation(&cluster.get_urls());
    let mut feed = client.follow_feed(Position(1));
    for expected in [(4, false), (8, false), (8, true)] {
        assert_eq!((feed.read_page().await.unwrap().len(), feed.is_caught_up()), expected);
    }
    let mut feed = client.resume_feed(client.fetch_current_cursor().await.unwrap()).unwrap();
    assert!(feed.read_page().await.unwrap().is_empty() && feed.is_caught_up());
    let mut feed = client.follow_feed(Position(3)).with_last_position(Position(8));
    for expected in [4, 2, 0] {
        assert_eq!(feed.read_entries().await.unwrap().len(), expected);
    }
    assert_eq!(feed.get_cursor().unwrap().get_position(), Position(8));
}
