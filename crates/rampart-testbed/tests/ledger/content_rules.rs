//! Rejected bodies, size limits and the work of registrations (E1, N4).

use crate::audit::run_audit;
use crate::control::sign_record;
use crate::federation::{IMPORTED_ACCOUNT, REPLAY_WINDOW, TestFederation};
use crate::withheld_bodies::{has_bytes, sign_with_body};
use rampart_core::ledger::control::{ChangeError, plan_proposal};
use rampart_types::crypto::AccountSigner;
use rampart_types::{
    Action, BodyStatus, Entry, EntryContent, Event, EventKind, IdentityKey, ParameterValue,
    Parameters, Record, Verdict,
};

const UNKNOWN_ACCOUNT: u64 = 77;

/// Returns the verdict of each of `entries`, and whether it is a stub.
fn list_outcomes(entries: &[Entry]) -> Vec<(Verdict, bool)> {
    let get_outcome = |entry: &Entry| match &entry.content {
        EntryContent::Event { event, verdict } => (*verdict, event.is_stub()),
        EntryContent::DayEnd(_) => panic!("expected an event"),
    };
    entries.iter().map(get_outcome).collect()
}

fn build_action(name: &str, value: ParameterValue) -> Action {
    Action::SetParameter { name: name.into(), value }
}

/// Passes and activates a proposal of `actions`.
fn change_parameters(federation: &mut TestFederation, actions: Vec<Action>) {
    let proposal = sign_record(federation, 0, &Record::Propose(actions));
    let vote = Record::Vote { proposal_id: proposal.get_id(), is_yes: true };
    federation.commit(&[
        proposal,
        sign_record(federation, 1, &vote),
        sign_record(federation, 2, &vote),
    ]);
    let state = federation.network.get_process(0).control_state.clone().unwrap();
    let key = IdentityKey(federation.identity_signers[0].get_account_key().0);
    let record = state.find_missing_ready_record(&key).unwrap();
    federation.commit(&[0, 1, 2].map(|server| sign_record(federation, server, &record)));
    let number = state.get_configuration().number + 1;
    for server in federation.network.list_running() {
        federation.send_request(
            server,
            rampart_core::protocol::LedgerRequest::StartConfiguration(number),
        );
    }
}

#[test]
fn a_rejected_event_keeps_no_body_and_each_kind_has_its_limit() {
    let mut federation = TestFederation::start_with(4, 1, |it| it.max_vote_body_bytes = Some(256));
    let cases = [
        (IMPORTED_ACCOUNT, EventKind::Vote, 256, Verdict::Accepted),
        (IMPORTED_ACCOUNT, EventKind::Vote, 257, Verdict::BodyTooLarge),
        (IMPORTED_ACCOUNT, EventKind::Moderation, 4096, Verdict::Accepted),
        (IMPORTED_ACCOUNT, EventKind::Moderation, 4097, Verdict::BodyTooLarge),
        (IMPORTED_ACCOUNT, EventKind::Post, 16_384, Verdict::Accepted),
        (IMPORTED_ACCOUNT, EventKind::Registration, 64, Verdict::AlreadyRegistered),
        (UNKNOWN_ACCOUNT, EventKind::Registration, 257, Verdict::BodyTooLarge),
        (UNKNOWN_ACCOUNT, EventKind::Vote, 64, Verdict::UnknownAccount),
        (UNKNOWN_ACCOUNT, EventKind::Registration, 256, Verdict::Accepted),
        (UNKNOWN_ACCOUNT, EventKind::Post, 64, Verdict::AccountTooYoung),
        (UNKNOWN_ACCOUNT, EventKind::Control, 16_384, Verdict::Unauthorized),
    ];
    let events: Vec<_> = (cases.iter().zip(1..))
        .map(|((account, kind, length, _), byte)| {
            sign_with_body(&federation, *account, *kind, &vec![byte; *length])
        })
        .collect();
    let expected = cases.map(|(.., verdict)| (verdict, verdict != Verdict::Accepted));
    assert_eq!(list_outcomes(&federation.commit(&events)), expected);
    for (event, (_, is_stub)) in events.iter().zip(expected) {
        assert_eq!(has_bytes(&federation, 0, event.get_body()), !is_stub);
    }
    // The replay set is rebuilt from the stubs.
    federation.network.restart(0);
    assert_eq!(federation.commit(&events), []);
    let report = run_audit(&federation, 0).unwrap();
    assert_eq!((report.dropped_body_count, report.withheld_body_count), (7, 0));
}

#[test]
fn a_proposal_enables_the_rules_from_its_position_on_and_a_pending_event_gets_one_verdict() {
    let mut federation =
        TestFederation::start_with(4, 3, |it| *it = Parameters::clone(it).without_content_rules());
    let sign_events = |federation: &TestFederation| {
        [IMPORTED_ACCOUNT, UNKNOWN_ACCOUNT]
            .map(|it| sign_with_body(federation, it, EventKind::Vote, &[7; 300]))
    };
    let (early_events, pending_events) = (sign_events(&federation), sign_events(&federation));
    let early_entries = federation.commit(&early_events);
    assert_eq!(
        list_outcomes(&early_entries),
        [(Verdict::Accepted, false), (Verdict::UnknownAccount, false)]
    );
    let actions = vec![
        build_action("drop_rejected_bodies", ParameterValue::Boolean(true)),
        build_action("max_body_bytes.vote", ParameterValue::Integer(299)),
    ];
    change_parameters(&mut federation, actions);
    let late_entries =
        federation.commit(&[pending_events.clone(), pending_events, early_events].concat());
    assert_eq!(list_outcomes(&late_entries), [(Verdict::BodyTooLarge, true); 2]);

    federation.network.start(3);
    federation.set_target(3);
    federation.wait_for_catch_up(3);
    let report = run_audit(&federation, 3).unwrap();
    assert_eq!((report.dropped_body_count, report.withheld_body_count), (2, 0));
    let state = federation.network.get_process(0).control_state.clone().unwrap();
    let statuses = [early_entries[1].to_stub(), late_entries[0].clone()]
        .map(|it| state.get_body_policy().classify_body(&it));
    assert_eq!(statuses, [BodyStatus::Withheld, BodyStatus::Dropped]);
    let action = build_action("drop_rejected_bodies", ParameterValue::Boolean(false));
    let result = plan_proposal(state.get_configuration(), [&action]);
    assert_eq!(result, Err(ChangeError::ImmutableParameter("drop_rejected_bodies".into())));
}

/// Returns a registration of `account` whose ID has exactly `work_bits`.
fn sign_registration(federation: &TestFederation, account: u64, work_bits: u64) -> Event {
    let (signer, expiry) =
        (AccountSigner::for_test_account(account), federation.get_log_size() + REPLAY_WINDOW);
    let sign = |nonce: u64| {
        let nonce = rampart_types::Nonce(nonce.to_le_bytes());
        signer
            .sign_event(&federation.federation.id, EventKind::Registration, expiry, nonce, b"name")
            .unwrap()
    };
    (0..).map(sign).find(|event| event.get_id().count_work_bits() == work_bits).unwrap()
}

#[test]
fn a_flood_of_registrations_needs_more_work_until_the_day_ends_on_every_server() {
    let mut federation = TestFederation::start_with(4, 3, |it| it.registration_step = Some(3));
    let count_accepted = |federation: &mut TestFederation,
                          accounts: std::ops::Range<u64>,
                          work_bits| {
        let events: Vec<_> =
            accounts.map(|it| sign_registration(federation, it, work_bits)).collect();
        let outcomes = list_outcomes(&federation.commit(&events));
        let accepted_count = outcomes.partition_point(|it| *it == (Verdict::Accepted, false));
        assert!(
            outcomes[accepted_count..].iter().all(|it| *it == (Verdict::InsufficientWork, true))
        );
        accepted_count
    };
    assert_eq!(count_accepted(&mut federation, 100..200, 0), 3);
    assert_eq!(count_accepted(&mut federation, 103..105, 1), 2);
    // Each commit compares the checkpoints of a restarted, a downloading and two executing servers.
    federation.network.restart(1);
    federation.network.start(3);
    federation.set_target(3);
    federation.wait_for_catch_up(3);
    assert_eq!(count_accepted(&mut federation, 105..110, 1), 1);
    assert_eq!(count_accepted(&mut federation, 106..120, 3), 6);
    federation.finish_day();
    federation.network.restart(2);
    assert_eq!(count_accepted(&mut federation, 200..210, 0), 3);
    run_audit(&federation, 3).unwrap();
}
