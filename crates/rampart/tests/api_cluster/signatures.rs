//! Edge cases of Ed25519 under ZIP-215.

use crate::{MAX_WAIT, TestCluster};
use rampart_types::api::{ErrorCode, Receipt};
use rampart_types::crypto::BackendName;
use rampart_types::{AccountKey, Event, EventHeader, EventKind, Nonce, Position, Signature};

const IDENTITY: &str = "0100000000000000000000000000000000000000000000000000000000000000";
const NON_CANONICAL_IDENTITY: &str =
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f";
const ORDER_8_POINT: &str = "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a";
const NOT_ON_CURVE: &str = "0200000000000000000000000000000000000000000000000000000000000000";
const ZERO_SCALAR: &str = "0000000000000000000000000000000000000000000000000000000000000000";
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

/// The kind, the account key, the signature's R and s, and whether the event is valid.
type EdgeCase = (EventKind, &'static str, &'static str, &'static str, bool);

const EDGE_CASES: [EdgeCase; 8] = [
    (EventKind::Vote, IDENTITY, IDENTITY, ZERO_SCALAR, true),
    (EventKind::Vote, ORDER_8_POINT, IDENTITY, ZERO_SCALAR, true),
    (EventKind::Vote, IDENTITY, ORDER_8_POINT, ZERO_SCALAR, true),
    (EventKind::Vote, NON_CANONICAL_IDENTITY, NON_CANONICAL_IDENTITY, ZERO_SCALAR, true),
    (EventKind::Vote, IDENTITY, IDENTITY, GROUP_ORDER, false),
    (EventKind::Vote, NOT_ON_CURVE, IDENTITY, ZERO_SCALAR, false),
    (EventKind::Vote, IDENTITY, NOT_ON_CURVE, ZERO_SCALAR, false),
    (EventKind::Registration, ORDER_8_POINT, IDENTITY, ZERO_SCALAR, false),
];

fn build_event(
    cluster: &TestCluster,
    nonce: u64,
    (kind, key, point, scalar, _): EdgeCase,
) -> Event {
    let account: AccountKey = key.parse().unwrap();
    let signature: Signature = format!("{point}{scalar}").parse().unwrap();
    let (expiry_position, nonce) = (Position(1_000_000), Nonce(nonce.to_le_bytes()));
    let header = EventHeader { account, kind, expiry_position, nonce };
    Event::new(&cluster.federation.id, &header, &[0; 42], |_| signature).unwrap()
}

#[tokio::test]
async fn edge_case_signatures_get_one_verdict_alone_in_a_batch_and_forwarded() {
    // With the smallest uplink, a server forwards most of a large submission to its peers.
    let cluster =
        TestCluster::start_with(4, |spec| spec.set_config("upload_bytes_per_second", 100_000));
    let mut saved_count = 0;
    for (nonce, case) in (0..).zip(EDGE_CASES.repeat(4)) {
        let reply =
            cluster.post_event(nonce as usize / 8, &build_event(&cluster, nonce, case), 60_000);
        assert_eq!(reply.status, if case.4 { 200 } else { 400 }, "{case:?}: {reply:?}");
        saved_count += u64::from(case.4);
    }

    // The 240 valid events of 158 bytes take 1.5 s of that uplink, so admission has room for all.
    let cases = EDGE_CASES.repeat(60);
    let events: Vec<_> =
        (100..).zip(&cases).map(|(nonce, case)| build_event(&cluster, nonce, *case)).collect();
    let other_events = cluster.sign_votes(0..50);
    let (outcomes, other_outcomes) = tokio::join!(
        cluster.submit_bulk(0, &events, MAX_WAIT),
        cluster.submit_bulk(1, &other_events, MAX_WAIT)
    );
    for (case, outcome) in cases.iter().zip(outcomes) {
        assert_eq!(
            outcome.unwrap().err(),
            (!case.4).then_some(ErrorCode::InvalidSignature),
            "{case:?}"
        );
        saved_count += u64::from(case.4);
    }
    assert!(other_outcomes.iter().all(|outcome| matches!(outcome, Some(Ok(_)))));
    assert!(cluster.get_metric(0, "forwarded_events_total").await > 0.0, "no event was forwarded");

    let mut roots = Vec::new();
    for index in 0..4 {
        cluster.wait_for_position(index, Position(saved_count + 50)).await;
        roots.push(cluster.connect_server(index).get_status().await.unwrap().body.log_root);
    }
    assert_eq!(roots, [roots[0]; 4]);
}

#[tokio::test]
async fn retry_with_another_signature_gets_the_logged_entry_only_if_that_signature_is_valid() {
    let cluster = TestCluster::start(1, 0);
    let [first, valid_twin, invalid_twin] =
        [0, 2, 4].map(|index| build_event(&cluster, 0, EDGE_CASES[index]));
    let entry = cluster.save_events(&[first]).await.remove(0);

    let receipt = cluster.post_event(0, &valid_twin, 0).body["receipt"].to_string();
    assert_eq!(
        cluster.create_verifier().verify_receipt(&Receipt::from_json(&receipt).unwrap()),
        Ok(entry.clone())
    );
    let outcomes = cluster.submit_bulk(0, &[valid_twin, invalid_twin], MAX_WAIT).await;
    assert_eq!(outcomes, [Some(Ok(entry)), Some(Err(ErrorCode::InvalidSignature))]);
}

#[tokio::test]
async fn each_event_keeps_its_outcome_when_several_workers_check_one_request() {
    let cluster = TestCluster::start_with(4, |spec| spec.set_config("worker_thread_count", 3));
    let mut events = cluster.sign_votes(0..1601);
    let invalid_indexes = [0, 533, 534, 1067, 1600];
    for index in invalid_indexes {
        events[index] = build_event(&cluster, index as u64, EDGE_CASES[4]);
    }
    for (index, outcome) in cluster.submit_bulk(0, &events, MAX_WAIT).await.into_iter().enumerate()
    {
        let expected = match invalid_indexes.contains(&index) {
            true => Err(ErrorCode::InvalidSignature),
            false => Ok(events[index].get_id()),
        };
        assert_eq!(outcome.unwrap().map(|entry| entry.get_id()), expected, "index {index}");
    }
}

#[tokio::test]
async fn servers_with_different_signature_backends_give_equal_verdicts() {
    let mut cluster = TestCluster::start(4, 1);
    let backend_names: Vec<_> = BackendName::list_supported().map(|(name, _)| name).collect();
    for (index, name) in (0..4).zip(backend_names.iter().cycle()) {
        let path = cluster.get_home(index).join("config.toml");
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("signature_backend = \"{name}\"\n{config}")).unwrap();
        cluster.restart(index);
    }
    cluster.wait_until_current(&[0, 1, 2, 3]);
    let (cases, mut saved_count) = (EDGE_CASES.repeat(20), 0);
    for (index, first_nonce) in (0..4).zip((0..).step_by(1000)) {
        let mut events: Vec<_> = (first_nonce..)
            .zip(&cases)
            .map(|(nonce, case)| build_event(&cluster, nonce, *case))
            .collect();
        events.extend(cluster.sign_votes(first_nonce..first_nonce + 200));
        let outcomes = cluster.submit_bulk(index, &events, MAX_WAIT).await;
        for (event_index, outcome) in outcomes.into_iter().enumerate() {
            let is_valid = cases.get(event_index).is_none_or(|case| case.4);
            let expected = (!is_valid).then_some(ErrorCode::InvalidSignature);
            assert_eq!(outcome.unwrap().err(), expected, "server {index}, event {event_index}");
            saved_count += u64::from(is_valid);
        }
    }
    for index in 0..4 {
        cluster.wait_for_position(index, Position(saved_count)).await;
    }
}
