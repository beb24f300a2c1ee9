//! What a poll must learn before a receipt, an absence or a refusal counts.

use crate::log_server::{Branch, LogServer, build_error, build_json, withhold_proof};
use crate::mock_server::{build_reply, start_streaming_server};
use futures::future::join_all;
use rampart_client::{FederationClient, SubmitOutcome};
use rampart_types::api::{BulkFrame, BulkOutcomes, ErrorCode, JsonEvent, Label, ServerState};
use rampart_types::{Day, Digest, Parameters, Position, TransitionHeader};
use serde_json::json;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{io::Write, process::Command, sync::Arc, thread, time::Duration};
use tokio::time::timeout;

fn create_founders() -> Branch {
    Branch::new(Parameters::default())
}

fn add_empty_changes(branch: Branch, change_count: usize) -> Branch {
    (0..change_count).fold(branch, |branch, _| branch.activate_change(|_| ()))
}

/// Returns a client with the default timeouts that knows only the genesis.
fn connect_client(urls: &[&str]) -> FederationClient {
    FederationClient::new(create_founders().log.federation, urls).unwrap()
}

/// Starts a server that proves no claim, and whose chain arrives at one transition in 0.6 s.
/// Unless `is_complete`, it stops within the last one.
fn start_slow_chain_server(branch: &Branch, is_complete: bool) -> String {
    let branch = branch.clone();
    start_streaming_server(move |request, mut stream| {
        let reply = String::from_utf8(branch.build_reply(&withhold_proof(request), None)).unwrap();
        let parts = Vec::from_iter(reply.split_inclusive("\"change\""));
        let Some((last_part, parts)) = parts.split_last().filter(|it| !it.1.is_empty()) else {
            return stream.write_all(reply.as_bytes());
        };
        for part in parts {
            stream.write_all(part.as_bytes())?;
            thread::sleep(Duration::from_millis(600));
        }
        if is_complete { stream.write_all(last_part.as_bytes()) } else { Ok(()) }
    })
}

#[tokio::test]
async fn the_slow_chain_of_one_member_outdates_retired_keys_and_a_void_epoch() {
    let outdated = &create_founders().add_posts("outdated", 1);
    let check_client = async |members: Branch| {
        let members = add_empty_changes(members, 12).replace_keys(&[0, 1, 3]).add_posts("new", 1);
        let [first, second] = [0, 0].map(|delay_ms| LogServer::start(outdated, delay_ms, None));
        let urls = [&*first.url, &second.url, &start_slow_chain_server(&members, true)];
        let (client, id) = (connect_client(&urls), outdated.get_last_event().get_id());
        let signing_client = connect_client(&urls);
        let (receipt, position) =
            tokio::join!(client.fetch_event(&id), signing_client.fetch_current_position());
        assert!(!matches!(receipt, Ok(Some(_))));
        assert_eq!(position.unwrap(), members.get_log_size());
    };
    join_all([create_founders(), create_founders().start_epoch(1)].map(check_client)).await;
}

#[tokio::test]
async fn a_poll_repeats_the_refused_request_for_the_chain_of_one_member() {
    let retired = create_founders().add_posts("retired", 1);
    let members = create_founders().replace_keys(&[0, 1, 3]).add_posts("new", 1);
    let request_count = AtomicUsize::new(0);
    let member = LogServer::start_with(&members, move |branch, request| {
        match request.contains("configurations") && request_count.fetch_add(1, Relaxed) < 2 {
            true => build_error(ErrorCode::Overloaded, 1),
            false => branch.build_reply(&withhold_proof(request), None),
        }
    });
    let founder = LogServer::start(&retired, 0, Some(&retired.get_last_event()));
    let client = connect_client(&[&founder.url, &member.url]);
    assert!(!matches!(client.fetch_event(&retired.get_last_event().get_id()).await, Ok(Some(_))));
}

#[tokio::test]
async fn a_polled_epoch_counts_once_the_chain_of_any_server_verifies_it() {
    let common = create_founders().replace_keys(&[0]);
    let void = common.clone().add_posts("void", 1);
    let member = start_slow_chain_server(&common.start_epoch(1).add_posts("new", 1), false);
    let liar = LogServer::start(&void, 300, None);
    let (client, id) = (connect_client(&[&liar.url, &member]), void.get_last_event().get_id());
    assert!(!matches!(client.fetch_event(&id).await, Ok(Some(_))));
}

#[tokio::test]
async fn a_false_claim_of_later_signers_expires_and_real_changes_do_not_prolong_it() {
    let branch = add_empty_changes(create_founders(), 100).add_posts("saved", 1);
    let liar = start_slow_chain_server(&branch.clone().replace_keys(&[0]).add_posts("", 1), false);
    let server = LogServer::start(&branch, 0, None);
    let (client, id) = (connect_client(&[&server.url, &liar]), branch.get_last_event().get_id());
    // The liar's transitions take 60 s.
    let receipt = timeout(Duration::from_secs(40), client.fetch_event(&id)).await;
    assert!(receipt.unwrap().unwrap().is_some());
}

/// Starts a server of `branch` in the state `no_quorum`.
fn start_isolated_server(branch: &Branch) -> LogServer {
    LogServer::start_with(branch, |branch, request| {
        String::from_utf8(branch.build_reply(request, None))
            .unwrap()
            .replacen("current", "no_quorum", 1)
            .into()
    })
}

/// Starts a server that names unknown signers, offers `header` as its proof, and refuses all other requests.
fn start_claiming_server(header: Option<TransitionHeader>) -> LogServer {
    LogServer::start_with(&create_founders(), move |branch, request| {
        let mut certificate = branch.log.certify();
        certificate.checkpoint.committee_digest = Digest([0; 32]);
        match &header {
            Some(header) if request.contains("handover") => build_json(&json!(header)),
            _ if request.contains("checkpoint") => {
                build_json(&json!({ "certificate": certificate }))
            }
            _ => build_error(ErrorCode::Unavailable, 1),
        }
    })
}

async fn accepts_last_entry(client: &FederationClient, branch: &Branch) -> bool {
    matches!(client.fetch_event(&branch.get_last_event().get_id()).await, Ok(Some(_)))
}

#[tokio::test]
async fn one_member_outdates_retired_keys_although_its_chain_never_arrives() {
    let check_client = async |common: Branch| {
        let retired = common.clone().add_posts("retired", 1);
        let members = common.activate_change(|_| ()).replace_keys(&[0, 1, 3]).add_posts("new", 1);
        let has_sent_proof = Arc::new(AtomicBool::new(false));
        let has_first_proof = has_sent_proof.clone();
        let member = LogServer::start_with(&members, move |branch, request| {
            has_sent_proof.fetch_or(request.contains("handover"), Relaxed);
            match request.contains("configurations") {
                true => build_error(ErrorCode::Overloaded, 1),
                false => branch.build_reply(request, None),
            }
        });
        // Its transitions arrive after the first proof, so the member must send another one.
        let liar = LogServer::start_with(&retired, move |branch, request| {
            while request.contains("configurations") && !has_first_proof.load(Relaxed) {
                thread::sleep(Duration::from_millis(300));
            }
            branch.build_reply(request, None)
        });
        assert!(!accepts_last_entry(&connect_client(&[&liar.url, &member.url]), &retired).await);
    };
    join_all([create_founders(), create_founders().replace_keys(&[2])].map(check_client)).await;
}

/// Starts a server of `branch` that refuses its chain, and all requests for which `is_down` holds.
fn start_server_without_chain(
    branch: &Branch,
    is_down: impl Fn() -> bool + Send + Sync + 'static,
) -> LogServer {
    LogServer::start_with(branch, move |branch, request| {
        match is_down() || request.contains("configurations") {
            true => build_error(ErrorCode::Overloaded, 1),
            false => branch.build_reply(request, None),
        }
    })
}

#[tokio::test]
async fn a_member_proves_its_claim_although_the_client_has_imported_a_void_transition() {
    let members = create_founders().start_epoch(1).replace_keys(&[1]).add_posts("new", 1);
    let void = create_founders().add_posts("void", 2).replace_keys(&[0]).add_posts("void", 1);
    let (outdated, member) =
        (LogServer::start(&void, 0, None), start_server_without_chain(&members, || false));
    assert!(!accepts_last_entry(&connect_client(&[&outdated.url, &member.url]), &void).await);
}

#[tokio::test]
async fn a_claim_that_has_expired_during_an_outage_of_its_server_is_proven_after_that() {
    let members = create_founders().start_epoch(1).replace_keys(&[1]).add_posts("new", 1);
    let (void, is_back) =
        (create_founders().add_posts("void", 1), Arc::new(AtomicBool::new(false)));
    let (has_replied, has_returned) = (AtomicBool::new(false), is_back.clone());
    let member = start_server_without_chain(&members, move || {
        has_replied.swap(true, Relaxed) && !has_returned.load(Relaxed)
    });
    let mirror = start_isolated_server(&void);
    let client = connect_client(&[&mirror.url, &member.url]);
    assert!(accepts_last_entry(&client, &void).await, "no informed server answers");
    is_back.store(true, Relaxed);
    assert!(!accepts_last_entry(&client, &void).await);
}

#[tokio::test]
async fn an_unproven_claim_does_not_block_a_lookup_on_a_server_that_is_not_current() {
    let founders = create_founders();
    let (changed, void) =
        (add_empty_changes(founders.clone(), 1), founders.clone().replace_keys(&[0]));
    let [changed_header, void_header] =
        [&changed, &void].map(|it| it.build_header(&it.transitions[0]));
    let forged_header = TransitionHeader { next_digest: Digest([0; 32]), ..void_header.clone() };
    let cases = [
        (founders.clone(), None),
        (founders.clone(), Some(forged_header)),
        (founders.start_epoch(1).add_posts("saved", 1), Some(void_header)),
        (changed.add_posts("saved", 1), Some(changed_header)),
    ];
    let check_client = async |(branch, header): (Branch, _)| {
        let (server, liar) = (start_isolated_server(&branch), start_claiming_server(header));
        accepts_last_entry(&connect_client(&[&server.url, &liar.url]), &branch).await
    };
    assert_eq!(join_all(cases.map(check_client)).await, [true; 4]);
}

#[tokio::test]
async fn a_proven_change_of_parameters_blocks_a_client_only_until_a_server_delivers_it() {
    let changed = add_empty_changes(create_founders(), 1).add_posts("saved", 1);
    let server = LogServer::start(&create_founders(), 0, None);
    let liar = start_claiming_server(Some(changed.build_header(&changed.transitions[0])));
    let client = changed.connect(&[&server, &liar]);
    assert!(client.fetch_certified_position().await.is_err());
    server.replace_branch(&changed);
    assert_eq!(client.fetch_certified_position().await.unwrap(), changed.get_log_size());
}

/// Starts a server of `branch` that withholds the chain, reports absences and refuses all events.
fn start_refusing_server(branch: &Branch) -> LogServer {
    LogServer::start_with(branch, |branch, request| {
        if request.contains("checkpoint") {
            return branch.build_reply(request, None);
        } else if !request.starts_with("POST") {
            return build_error(ErrorCode::NotFound, 1);
        }
        let label =
            Label { committed_position: Position(3), day: Day(0), state: ServerState::Current };
        let outcomes = BulkOutcomes::Refused { code: ErrorCode::TooLarge, event_indexes: vec![0] };
        build_reply(200, "current", &BulkFrame { label, outcomes }.encode())
    })
}

#[tokio::test]
async fn absences_and_refusals_count_only_after_a_poll_and_not_from_outdated_servers() {
    let founders = &create_founders();
    let check_client = async |(members, shows_members): (Branch, bool)| {
        let members = members.add_posts("saved", 1);
        let event = members.get_last_event();
        let liars = [(); 2]
            .map(|()| start_refusing_server(if shows_members { &members } else { founders }));
        let member = LogServer::start(&members, 200, Some(&event));
        let urls = [&*liars[0].url, &liars[1].url, &member.url];
        assert!(connect_client(&urls).fetch_event(&event.get_id()).await.unwrap().is_some());
        let outcome = connect_client(&urls).submit(&event).await;
        assert!(matches!(outcome, SubmitOutcome::Saved(_)), "{outcome:?}");
    };
    let cases = [
        (founders.clone().replace_keys(&[4, 5, 6]), true),
        (founders.clone().replace_keys(&[0, 1, 3]), false),
        (founders.clone().start_epoch(1), false),
    ];
    join_all(cases.map(check_client)).await;
}

#[test]
fn submit_with_a_stored_chain_refuses_retired_keys_without_an_informed_server() {
    let retired = create_founders().add_posts("retired", 1);
    let (event, directory) = (retired.get_last_event(), tempfile::tempdir().unwrap());
    for (name, json) in [
        ("genesis.json", json!(retired.log.federation.genesis)),
        ("chain.json", json!(create_founders().replace_keys(&[0, 1, 3]).get_chain())),
        ("event.json", json!(JsonEvent::from(&event))),
    ] {
        std::fs::write(directory.path().join(name), json.to_string()).unwrap();
    }
    let server = LogServer::start(&retired, 0, Some(&event));
    let run_submit = |options: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rampart"));
        command.args("submit --genesis genesis.json --event event.json --server".split(' '));
        command.arg(&server.url).args(options.split_whitespace()).current_dir(&directory);
        command.output().unwrap().status.code().unwrap()
    };
    assert_eq!(run_submit("--configurations chain.json --timeout-seconds 2"), 4);
    assert_eq!(run_submit(""), 0, "without the chain, the same replies are a valid log");
}
