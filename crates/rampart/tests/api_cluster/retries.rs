//! Exactly-once submission: duplicates, timeouts and expiry (L2).

use crate::support::wait_until;
use crate::{MAX_WAIT, TIMEOUT, TestCluster};
use rampart_client::{ServerClient, TransportConfig};
use rampart_types::Position;
use rampart_types::api::{BulkOutcomes, ErrorCode, ServerState};
use serde_json::json;
use std::time::{Duration, Instant};

#[tokio::test]
async fn timed_out_submission_is_unknown_and_takes_one_position_after_a_restart_and_a_day_change() {
    let mut cluster = TestCluster::start_with(4, |spec| spec.parameters.day_min_duration_ms = 500);
    (2..4).for_each(|index| cluster.kill(index));
    let event = cluster.sign_vote(0);
    let (id, event_path) = (json!(event.get_id()), format!("/v1/events/{}", event.get_id()));
    let reply = cluster.post_event(0, &event, 200);
    assert_eq!((reply.status, &reply.body["id"]), (202, &id));
    let reply = cluster.get_json(0, &event_path);
    assert_eq!((reply.status, &reply.body["first_indexed_position"]), (202, &json!(1)));

    [0, 2, 3].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    let get_day = |index| cluster.get_json(index, "/livez").body["day"].as_u64();
    let first_day = get_day(3);
    wait_until("a day ends", || get_day(3) > first_day);
    let entry = cluster.post_event(3, &event, 60_000).body["receipt"]["entry"].clone();
    assert_eq!(entry["id"], id);
    let saved_day = get_day(3);
    wait_until("another day ends", || get_day(3) > saved_day);
    for index in 0..4 {
        assert_eq!(cluster.post_event(index, &event, 60_000).body["receipt"]["entry"], entry);
        assert_eq!(cluster.get_json(index, &event_path).body["receipt"]["entry"], entry);
        let page = cluster.get_json(index, "/v1/entries?limit=1000").body;
        assert_eq!(
            page["entries"].as_array().unwrap().iter().filter(|entry| entry["id"] == id).count(),
            1
        );
    }
}

#[tokio::test]
async fn duplicates_that_race_with_their_commit_all_get_the_same_position() {
    let cluster = TestCluster::start(4, 1);
    let events = cluster.sign_votes(0..200);
    let repeated_events = [&events[..], &events[..]].concat();
    // The delays spread the requests over the time before, during and after the commit.
    let submit_after_delay = async |request_index: usize| {
        tokio::time::sleep(Duration::from_millis(3 * request_index as u64)).await;
        cluster.submit_bulk(request_index % 4, &repeated_events, MAX_WAIT).await
    };
    let replies = futures::future::join_all((0..60).map(submit_after_delay)).await;
    assert!(replies[0].iter().all(|outcome| matches!(outcome, Some(Ok(_)))));
    assert_eq!(replies[0][..200], replies[0][200..]);
    assert!(replies.iter().all(|outcomes| *outcomes == replies[0]));
    assert_eq!(cluster.save_events(&[cluster.sign_vote(200)]).await[0].position, Position(201));
    for index in 0..4 {
        assert_eq!(cluster.get_json(index, "/v1/status").body["pending_event_count"], 0);
    }
}

#[tokio::test]
async fn event_is_expired_only_if_the_log_has_passed_its_expiry_without_it() {
    let cluster = TestCluster::start(4, 1);
    // All five are admitted, but only three positions are open to them.
    let events: Vec<_> = (0..5).map(|nonce| cluster.sign_event(nonce, 3, b"")).collect();
    let outcomes = cluster.submit_bulk(0, &events, MAX_WAIT).await;
    assert_eq!(outcomes.iter().filter(|outcome| matches!(outcome, Some(Ok(_)))).count(), 3);
    assert_eq!(
        outcomes.iter().filter(|outcome| **outcome == Some(Err(ErrorCode::Expired))).count(),
        2
    );

    let late_event = cluster.sign_event(5, 3, b"");
    cluster.post_event(0, &late_event, 0).assert_error(410, "expired", "expiry_position is 3");
    assert_eq!(cluster.post_event(0, &cluster.sign_event(6, 4, b""), 60_000).status, 200);
    cluster.wait_for_position(1, Position(4)).await;
    assert_eq!(cluster.submit_bulk(1, &events, Duration::ZERO).await, outcomes);
}

#[tokio::test]
async fn pending_event_does_not_delay_the_other_outcomes_of_its_request() {
    let mut cluster = TestCluster::start(4, 1);
    let events = cluster.sign_votes(0..2);
    assert_eq!(cluster.post_event(0, &events[1], 60_000).status, 200);
    (2..4).for_each(|index| cluster.pause(index));
    let mut reply = cluster.connect_server(0).submit_bulk(&events, MAX_WAIT).await.unwrap();
    assert_eq!(reply.read_frame().await.unwrap().unwrap().outcomes.list_event_indexes(), [1]);
    (2..4).for_each(|index| cluster.resume(index));
    let frame = reply.read_frame().await.unwrap().unwrap();
    assert_eq!(
        (frame.outcomes.list_event_indexes(), frame.label.committed_position),
        (vec![0], Position(2))
    );
    assert_eq!(reply.read_frame().await.unwrap(), None);
}

#[tokio::test]
async fn an_expiry_is_too_far_at_the_position_of_its_refusal() {
    let cluster = TestCluster::start(1, 1);
    let replay_window = cluster.federation.get_parameters().replay_window;
    let config = TransportConfig { reply_timeout: TIMEOUT, ..Default::default() };
    let server = ServerClient::with_config(&cluster.get_url(0), &config).unwrap();
    let (mut position, mut refusal_count) = (Position(0), 0);
    let start_time = Instant::now();
    // The start of the previous request, if its reply was labelled `current`.
    let mut current_time: Option<Instant> = None;
    for nonce in 0.. {
        let request_time = Instant::now();
        if start_time.elapsed() > Duration::from_secs(5)
            && refusal_count > 0
            && position > Position(0)
        {
            break;
        }
        assert!(start_time.elapsed() < TIMEOUT, "{refusal_count} refusals at position {position}");
        if nonce % 5 == 0 {
            // The commits of these events race with the checks of the others.
            let _ = server.submit(&cluster.sign_vote(nonce), Duration::ZERO).await;
        }
        // One more entry makes this expiry valid.
        let event = cluster.sign_event(nonce, position.0 + replay_window + 2, b"");
        let (label, code) = if nonce % 2 == 0 {
            match server.submit(&event, Duration::ZERO).await {
                Ok(reply) => (reply.label, None),
                Err(error) => (error.get_refused_reply().unwrap().label, error.get_code()),
            }
        } else {
            let Ok(mut reply) = server.submit_bulk(&[event], Duration::ZERO).await else {
                continue;
            };
            let frame = reply.read_frame().await.unwrap().unwrap();
            assert_eq!(reply.read_frame().await.unwrap(), None);
            match frame.outcomes {
                BulkOutcomes::Refused { code, .. } => (frame.label, Some(code)),
                _ => (frame.label, None),
            }
        };
        if code == Some(ErrorCode::ExpiryTooFar) {
            assert_eq!(label.committed_position, position, "nonce {nonce}");
            refusal_count += 1;
        }
        // Only a stall of seconds can make this server unavailable.
        if code == Some(ErrorCode::Unavailable) && label.state == ServerState::Current {
            let has_stalled = current_time.is_none_or(|time| time.elapsed().as_secs() >= 1);
            assert!(has_stalled, "nonce {nonce}: `unavailable` with {label:?}");
        }
        current_time = (label.state == ServerState::Current).then_some(request_time);
        position = label.committed_position;
    }
}
