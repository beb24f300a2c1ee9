//! Fault case 15: a retry and an expiry cross the final position, and retired keys sign absence.

use crate::federation::TestFederation;
use crate::mock_server::{build_reply, start_mock_server};
use rampart_client::{FederationClient, RetryConfig, ServerClient, SubmitOutcome};
use rampart_server::Home;
use rampart_types::api::{BulkFrame, BulkOutcomes, ErrorCode, Label, Labelled, ServerState};
use rampart_types::crypto::{AbsenceScope, AbsenceStatement, AccountSigner, ServerSigner};
use rampart_types::{
    ConfigurationNumber, Day, Epoch, Event, EventKind, Nonce, Position, api::ReceiptVerifier,
};
use serde_json::{json, to_vec};
use std::sync::{Arc, Mutex};

const EXPIRY_POSITION: Position = Position(100);

/// The replies that a liar copies from an honest server.
#[derive(Default)]
struct CopiedReplies {
    checkpoint: Vec<u8>,
    chain: Vec<u8>,
}

async fn copy_replies(url: &str) -> CopiedReplies {
    let server = ServerClient::new(url).unwrap();
    let Labelled { label, body } = server.get_checkpoint().await.unwrap();
    CopiedReplies {
        checkpoint: to_vec(&Labelled { label, body: json!({ "certificate": body }) }).unwrap(),
        chain: to_vec(&server.get_configurations(Default::default()).await.unwrap()).unwrap(),
    }
}

/// Starts a server that calls every event expired, and signs its absence with the keys of `founder`.
fn start_liar(
    federation: &TestFederation,
    founder: usize,
    replies: Arc<Mutex<CopiedReplies>>,
) -> String {
    let secrets = Home::new(federation.cluster.get_home(founder)).read_secrets().unwrap();
    let signer = ServerSigner::new(&federation.cluster.federation, &secrets).unwrap();
    let label = Label { committed_position: Position(9), day: Day(0), state: ServerState::Current };
    start_mock_server(move |request| {
        let body = if request.starts_with("GET /v1/checkpoint") {
            replies.lock().unwrap().checkpoint.clone()
        } else if request.starts_with("GET /v1/configurations") {
            replies.lock().unwrap().chain.clone()
        } else if let Some(query) = request.strip_prefix("GET /v1/proofs/absence?ids=") {
            let ids: Vec<_> = query.split([',', '&']).filter_map(|id| id.parse().ok()).collect();
            let scope = Some(AbsenceScope { epoch: Epoch(0), from: Position(1) });
            let body = AbsenceStatement::sign(&signer, scope, Position(1000), &ids);
            json!(Labelled { label, body }).to_string().into_bytes()
        } else {
            let outcomes =
                BulkOutcomes::Refused { code: ErrorCode::Expired, event_indexes: vec![0] };
            BulkFrame { label, outcomes }.encode().into()
        };
        Some(build_reply(200, "current", &body))
    })
}

/// Submits `event` with a new client that has only the genesis.
async fn submit_event(
    federation: &TestFederation,
    urls: &[String],
    event: &Event,
) -> SubmitOutcome {
    let verifier = Arc::new(ReceiptVerifier::new(federation.cluster.federation.clone()).unwrap());
    let servers = urls.iter().map(|url| ServerClient::new(url).unwrap()).collect();
    let config =
        RetryConfig { submit_timeout: std::time::Duration::from_secs(3), ..Default::default() };
    FederationClient::with_config(verifier, servers, config).unwrap().submit(event).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_keeps_its_position_and_retired_keys_prove_no_expiry() {
    let mut federation = TestFederation::start_with_day_duration(4, 8, 600_000);
    let federation_id = federation.cluster.federation.id;
    let sign_event = |nonce: u64, expiry_position| {
        let (signer, nonce) = (AccountSigner::for_test_account(0), Nonce(nonce.to_le_bytes()));
        signer.sign_event(&federation_id, EventKind::Vote, expiry_position, nonce, b"").unwrap()
    };
    let (event, client) = (sign_event(0, EXPIRY_POSITION), federation.create_client());
    let SubmitOutcome::Saved(saved) = client.submit(&event).await else { panic!("not saved") };
    federation.wait_for_position(0, Position(1));
    let old_replies = copy_replies(&federation.urls[0]).await;
    let replies = Arc::new(Mutex::new(copy_replies(&federation.urls[0]).await));
    let liars = [0, 1].map(|founder| start_liar(&federation, founder, replies.clone()));
    // While they are members, `f + 1` liars do prove a false expiry.
    let outcome = submit_event(&federation, &liars, &sign_event(1, Position(1))).await;
    assert!(matches!(outcome, SubmitOutcome::Expired), "{outcome:?}");

    (4..8).for_each(|index| federation.start_joiner(index, ""));
    let options =
        (0..4).map(|it| format!("--replace server-{it}=server-{}/descriptor.json", it + 4));
    federation.pass_proposal(&[0, 1, 2], &options.collect::<Vec<_>>().join(" "));
    federation.wait_for_members(&[4, 5, 6, 7], 1);
    let transition = client.fetch_configuration().await.map(|_| client.export_chain()).unwrap();
    let mut final_sizes =
        transition.configurations.iter().map(|it| it.certificate.checkpoint.log_size);
    assert!(final_sizes.all(|size| size < EXPIRY_POSITION));
    let (member, chain) = (
        ServerClient::new(&federation.urls[4]).unwrap(),
        client.get_verifier().get_chain().clone(),
    );
    let header = member.get_handover_proof(ConfigurationNumber(0)).await.unwrap().body;
    // The signers of one checkpoint can differ between servers.
    chain.verify_certificate(&header.certificate).unwrap();
    let mut expected_header = chain.build_header(&transition.configurations[0]);
    expected_header.certificate.quorum = header.certificate.quorum.clone();
    assert_eq!(json!(header), json!(expected_header));
    let error = member.get_handover_proof(ConfigurationNumber(1)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
    let later_events: Vec<_> = (2..102).map(|nonce| sign_event(nonce, Position(1000))).collect();
    client.submit_bulk(&later_events).await;

    let members = &federation.urls[4..];
    let outcome = submit_event(&federation, members, &event).await;
    assert!(matches!(&outcome, SubmitOutcome::Saved(it) if it.get_entry() == saved.get_entry()));
    let outcome = submit_event(&federation, members, &sign_event(1, EXPIRY_POSITION)).await;
    assert!(matches!(outcome, SubmitOutcome::Expired), "{outcome:?}");

    // An old certificate does not reach the expiry, and a new one reveals that the keys are retired.
    federation.wait_for_position(4, EXPIRY_POSITION);
    for copied in [old_replies, copy_replies(&members[0]).await] {
        *replies.lock().unwrap() = copied;
        let outcome = submit_event(&federation, &liars, &event).await;
        assert!(
            matches!(outcome, SubmitOutcome::Refused(_) | SubmitOutcome::Unknown(_)),
            "{outcome:?}"
        );
    }
}
