//! Retired keys, and rollbacks across changes of members.

use crate::log_server::{Branch, LogServer, build_error, withhold_proof};
use crate::mock_server::{build_reply, start_frozen_server, start_mock_server};
use rampart_client::{ClientError, FederationClient, Feed, SubmitOutcome};
use rampart_types::api::{ErrorCode, ReceiptVerifier};
use rampart_types::{Entry, Parameters, Position};
use serde_json::{Value, json};
use std::{process::Command, time::Duration};
use tokio::time::{sleep, timeout};

const ALL_SIGNERS: &[usize] = &[0, 1, 3];

fn create_founders() -> Branch {
    Branch::new(Parameters::default())
}

/// Repeats the read after each error that is not final.
async fn read_entries(feed: &mut Feed) -> Result<Vec<Entry>, ClientError> {
    let read = async {
        loop {
            match feed.read_entries().await {
                Err(error) if !error.is_final() => {}
                result => return result,
            }
        }
    };
    timeout(Duration::from_secs(30), read).await.expect("the feed neither delivers nor ends")
}

async fn assert_not_saved(client: &FederationClient, branch: &Branch) {
    let event = branch.get_last_event();
    let outcome = client.submit(&event).await;
    assert!(matches!(outcome, SubmitOutcome::Unknown(_)), "{outcome:?}");
    assert!(!matches!(client.fetch_event(&event.get_id()).await, Ok(Some(_))));
}

#[tokio::test]
async fn one_slow_member_outdates_any_number_of_retired_founders() {
    let members =
        create_founders().add_posts("true", 2).replace_keys(ALL_SIGNERS).add_posts("true", 1);
    let founders = create_founders().add_posts("forked", 1);
    let retired =
        [(); 3].map(|()| LogServer::start(&founders, 0, Some(&founders.get_last_event())));
    let member = LogServer::start(&members, 200, None);
    let connect = || members.connect(&[&retired[0], &retired[1], &retired[2], &member]);
    assert_not_saved(&connect(), &founders).await;
    let entries = read_entries(&mut connect().follow_feed(Position(1))).await.unwrap();
    assert_eq!(entries, members.log.entries);
}

#[tokio::test]
async fn a_handover_counts_only_until_the_new_members_have_extended_the_log() {
    let members =
        create_founders().add_posts("true", 1).replace_keys(ALL_SIGNERS).add_posts("true", 1);
    let mut forged = create_founders().add_posts("forged", 1);
    let forged_id = forged.get_last_event().get_id();
    forged = forged.replace_keys(ALL_SIGNERS);
    assert_eq!(forged.transitions[0].change, members.transitions[0].change);
    let certificate = forged.transitions[0].certificate.clone();
    let receipt = rampart_types::api::Receipt { certificate, ..forged.log.build_receipt(4) };
    let liar = LogServer::start_with(&forged, move |_, _| {
        crate::log_server::build_json(&json!({ "receipt": receipt }))
    });
    let client = members.connect(&[&liar, &LogServer::start(&members, 0, None)]);
    client.import_chain(forged.transitions).unwrap();
    assert!(!matches!(client.fetch_event(&forged_id).await, Ok(Some(_))));
}

#[tokio::test]
async fn a_client_that_has_polled_before_a_rollback_accepts_no_void_receipt() {
    let void = create_founders().add_posts("void", 2);
    let servers =
        [0, 50, 50].map(|delay_ms| LogServer::start(&void, delay_ms, Some(&void.get_last_event())));
    let client = void.connect(&servers.each_ref());
    assert!(matches!(client.submit(&void.get_last_event()).await, SubmitOutcome::Saved(_)));
    let resumed = create_founders().start_epoch(1).add_posts("new", 1);
    servers[1..].iter().for_each(|server| server.replace_branch(&resumed));
    // The duration of the resume.
    sleep(Duration::from_millis(600)).await;
    assert_not_saved(&client, &void).await;
}

#[tokio::test]
async fn a_feed_reports_a_rollback_that_voids_a_change_of_keys() {
    let resumed = create_founders().start_epoch(1).add_posts("new", 1);
    let changed_again = resumed.clone().replace_keys(&[1]).add_posts("new", 9);
    for (indexes, resumed) in
        [(&[0][..], &resumed), (ALL_SIGNERS, &resumed), (&[0], &changed_again)]
    {
        let void = create_founders().replace_keys(indexes).add_posts("void", 3);
        let servers = [0, 0].map(|delay_ms| LogServer::start(&void, delay_ms, None));
        let client = void.connect(&servers.each_ref());
        let mut feed = client.follow_feed(Position(1));
        assert_eq!(read_entries(&mut feed).await.unwrap(), void.log.entries);
        servers.iter().for_each(|server| server.replace_branch(resumed));
        let result = read_entries(&mut feed).await;
        assert!(matches!(result, Err(ClientError::RolledBack(_))), "{result:?}");
        let result = read_entries(&mut client.follow_feed(Position(1))).await;
        if indexes == ALL_SIGNERS {
            // Stolen keys could have signed that log.
            assert!(matches!(result, Err(ClientError::ConflictingChains(_))), "{result:?}");
        } else {
            assert_eq!(result.unwrap(), resumed.log.entries);
            assert_eq!(client.export_chain(), resumed.get_chain());
        }
    }
}

#[tokio::test]
async fn a_server_with_a_void_chain_neither_misleads_nor_stops_a_new_client() {
    let void = create_founders().replace_keys(&[0]).add_posts("void", 3);
    let resumed = create_founders().start_epoch(1).add_posts("new", 1);
    let changed_again = resumed.clone().replace_keys(&[1]).add_posts("new", 1);
    let check_client = async |resumed: &Branch, [liar_delay_ms, honest_delay_ms]: [u64; 2]| {
        let liar = LogServer::start(&void, liar_delay_ms, Some(&void.get_last_event()));
        let client = void.connect(&[&liar, &LogServer::start(resumed, honest_delay_ms, None)]);
        assert_not_saved(&client, &void).await;
        assert_eq!(client.fetch_current_position().await.unwrap(), resumed.get_log_size());
    };
    let cases = [&resumed, &changed_again]
        .map(|it| [check_client(it, [0, 100]), check_client(it, [100, 0])]);
    futures::future::join_all(cases.into_iter().flatten()).await;
}

#[tokio::test]
async fn a_second_resume_restores_a_voided_change_of_keys() {
    let original = create_founders().replace_keys(&[0]).add_posts("restored", 1);
    let reversed = create_founders().start_epoch(1).add_posts("void", 1);
    let restored = original.start_epoch(2).add_posts("new", 1);
    let servers = [LogServer::start(&reversed, 0, None), LogServer::start(&restored, 100, None)];
    let client = restored.connect(&servers.each_ref());
    assert_eq!(client.fetch_current_position().await.unwrap(), restored.get_log_size());
}

#[tokio::test]
async fn old_checkpoints_do_not_end_the_first_poll_of_a_grown_federation() {
    let grown = create_founders().replace_keys(&[4, 5, 6]).add_posts("new", 5);
    let liars = [0, 0].map(|delay_ms| LogServer::start(&create_founders(), delay_ms, None));
    let client = grown.connect(&[&liars[0], &liars[1], &LogServer::start(&grown, 100, None)]);
    assert_eq!(client.fetch_current_position().await.unwrap(), grown.get_log_size());
}

#[tokio::test]
async fn a_refused_request_for_the_chain_is_not_reported_as_a_wrong_genesis() {
    let members = create_founders().replace_keys(&[0]).add_posts("new", 1);
    let server = LogServer::start_with(&members, |branch, request| {
        match request.contains("configurations") {
            true => build_error(ErrorCode::Overloaded, 1),
            false => branch.build_reply(request, None),
        }
    });
    let error =
        members.connect(&[&server]).follow_feed(Position(1)).read_entries().await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Overloaded), "{error}");
}

#[tokio::test]
async fn a_saved_event_is_not_refused_because_the_request_for_the_chain_is() {
    let members = create_founders().replace_keys(&[0]).add_posts("new", 1);
    let server = LogServer::start_with(&members, |branch, request| {
        match request.contains("configurations") {
            true => build_error(ErrorCode::Overloaded, 1),
            false => branch.build_reply(request, Some(&branch.get_last_event())),
        }
    });
    assert_not_saved(&members.connect(&[&server]), &members).await;
}

#[tokio::test]
async fn no_receipt_counts_while_the_chain_of_the_polled_members_has_yet_to_arrive() {
    let void = create_founders().add_posts("void", 1);
    let members = create_founders().start_epoch(1).replace_keys(&[0]).add_posts("new", 1);
    let [first, second] = [(); 2].map(|()| {
        LogServer::start_with(&members, |branch, request| {
            match request.contains("configurations") {
                true => build_error(ErrorCode::Overloaded, 1),
                false => branch.build_reply(&withhold_proof(request), None),
            }
        })
    });
    let outdated = LogServer::start(&void, 0, Some(&void.get_last_event()));
    assert_not_saved(&void.connect(&[&outdated, &first, &second]), &void).await;
    // One server's unproven claim does not outweigh a `current` server, even if that is polled last.
    let outdated = LogServer::start_with(&void, |branch, request| {
        let delay_ms = if request.contains("checkpoint") { 400 } else { 200 };
        std::thread::sleep(Duration::from_millis(delay_ms));
        branch.build_reply(request, None)
    });
    let id = void.get_last_event().get_id();
    assert!(void.connect(&[&outdated, &first]).fetch_event(&id).await.unwrap().is_some());
}

#[tokio::test]
async fn a_poll_ends_at_its_timeout_although_no_server_is_current() {
    let log = create_founders().log;
    let reply = json!({ "certificate": log.certify() }).to_string();
    let url = start_mock_server(move |_| Some(build_reply(200, "no_quorum", reply.as_bytes())));
    let client = FederationClient::new(log.federation, [url, start_frozen_server()]).unwrap();
    let position = timeout(Duration::from_secs(10), client.fetch_certified_position()).await;
    assert_eq!(position.unwrap().unwrap(), Position(3));
}

#[test]
fn an_old_receipt_is_valid_only_while_the_chain_vouches_for_its_certificate() {
    let founders = create_founders();
    let receipt = founders.log.build_receipt(2);
    let directory = tempfile::tempdir().unwrap();
    let write_json =
        |name, json: Value| std::fs::write(directory.path().join(name), json.to_string()).unwrap();
    write_json("genesis.json", json!(founders.log.federation.genesis));
    write_json("receipt.json", json!(receipt));
    let run_verify = |options: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rampart"));
        command.args(
            "verify --genesis genesis.json --configurations chain.json receipt.json".split(' '),
        );
        let output = command.args(options).current_dir(directory.path()).output().unwrap();
        (output.status.code().unwrap(), output.stdout.starts_with(b"Valid"))
    };
    for (branch, is_valid) in [
        (founders.clone().replace_keys(&[0]), true),
        (founders.clone().replace_keys(&[0, 2]), true),
        (founders.clone().replace_keys(&[0, 1]), false),
        (founders.clone().replace_keys(&[0]).replace_keys(&[3]), false),
        (founders.clone().start_epoch(1).activate_change(|_| ()), false),
    ] {
        let verifier = ReceiptVerifier::new(founders.log.federation.clone()).unwrap();
        verifier.extend_chain(branch.transitions.clone()).unwrap();
        let reason = verifier.verify_receipt(&receipt).err().map(|it| it.get_reason());
        assert_eq!(reason, (!is_valid).then_some("superseded"));
        assert_eq!(verifier.verify_page(&founders.log.build_page(1..3)).is_ok(), is_valid);
        verifier.verify_receipt(&branch.log.build_receipt(2)).unwrap();
        write_json("chain.json", json!(branch.get_chain()));
        assert_eq!(run_verify(&[]), (i32::from(!is_valid), is_valid));
        assert_eq!(run_verify(&["--allow-superseded"]), (0, is_valid));
    }
}
