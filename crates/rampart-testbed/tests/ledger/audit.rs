//! The audit of valid logs, and of logs that a faulty quorum has certified.

use crate::federation::{IMPORTED_ACCOUNT, TestFederation};
use crate::serving::corrupt_event;
use rampart_core::ledger::control::ControlState;
use rampart_core::ledger::{AccountRules, CertifiedBlock, DayRecordKey, LedgerStore};
use rampart_storage::audit::{Audit, AuditError, AuditReport};
use rampart_storage::{StorageConfig, open_log_read_only, open_storage};
use rampart_types::day_proof::{DayProof, compute_first_seed};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{
    CertifiedState, Checkpoint, Coin, CommitIndex, Day, DayCertificate, DayEnd, Digest, Entry,
    EntryContent, Event, EventKind, Position, ResumeState, Round, Signature, Statement, Verdict,
    encode,
};
use std::sync::Arc;

pub fn run_audit(test: &TestFederation, server: usize) -> Result<AuditReport, AuditError> {
    let (federation, accounts) = (&*test.federation, &test.network.accounts);
    let server = &test.network.servers[server];
    let log =
        &open_log_read_only(Arc::new(server.disk.clone()), federation, accounts.clone()).unwrap();
    let verifier = &*server.context.verifier;
    let audit = Audit { federation, verifier, accounts, log, report_progress: &|_| {} };
    audit.run(Box::new(AccountRules::new(federation.get_parameters())))
}

/// Stores `contents` as one block on day 0, and returns the audit's error message.
fn audit_block(
    create_contents: impl FnOnce(&TestFederation, &mut dyn LedgerStore) -> Vec<EntryContent>,
    alter_state: fn(&mut CertifiedState),
) -> String {
    let test = TestFederation::start(4, 0);
    let (disk, accounts) =
        (Arc::new(test.network.servers[0].disk.clone()), test.network.accounts.clone());
    let storage =
        open_storage(disk, &test.federation, accounts, &[1; 32], 0, StorageConfig::small());
    let mut store = storage.unwrap().log_store;
    let entries: Vec<_> = (create_contents(&test, &mut store).into_iter().zip(1..))
        .map(|(content, position)| Entry { position: Position(position), day: Day(0), content })
        .collect();
    let leaf_hashes: Vec<_> = entries.iter().map(Entry::compute_leaf_hash).collect();
    let mut frontier = MerkleFrontier::default();
    leaf_hashes.iter().for_each(|leaf_hash| frontier.push(*leaf_hash));
    let day_ends = entries.iter().filter(|entry| matches!(entry.content, EntryContent::DayEnd(_)));
    let control = ControlState::new(&test.federation.genesis).get_summary();
    let resume_state = ResumeState { control, ..ResumeState::default() };
    let certificate = test.sign_checkpoint(Checkpoint {
        commit_index: CommitIndex(1),
        gc_round: Round(0),
        log_size: Position(frontier.get_size()),
        log_root: frontier.compute_root(),
        day: Day(day_ends.count() as u32),
        committee_digest: test.federation.compute_committee_digest(),
        resume_digest: resume_state.compute_digest(),
    });
    let mut state = CertifiedState { certificate, resume_state };
    alter_state(&mut state);
    store.append(&CertifiedBlock { entries, leaf_hashes, state }).unwrap();
    store.sync().unwrap();
    run_audit(&test, 0).unwrap_err().to_string()
}

fn audit_events(create_events: fn(&TestFederation) -> Vec<Event>) -> String {
    let accept = |event| EntryContent::Event { event, verdict: Verdict::Accepted };
    audit_block(|test, _| create_events(test).into_iter().map(accept).collect(), |_| {})
}

/// Certifies a proof of day 0 whose segments are not a chain.
fn certify_false_proof(test: &TestFederation) -> (DayProof, EntryContent) {
    let (day, seed) = (Day(0), compute_first_seed(&test.federation.id));
    let proof = DayProof { day, seed, segment_ends: vec![Digest([1; 32]); 32] };
    let proof_digest = proof.compute_digest();
    let quorum = test.sign_statement(&Statement::DayEnd { day, proof_digest });
    let certificate = DayCertificate { day, proof_digest, quorum };
    (proof, EntryContent::DayEnd(Box::new(DayEnd { certificate, coin: Coin::default() })))
}

#[test]
fn valid_log_passes_and_a_flipped_bit_fails() {
    let mut federation = TestFederation::start(4, 4);
    assert_eq!(run_audit(&federation, 0).unwrap().entry_count, 0);
    federation.network.servers[3].chain_step_duration *= 10;
    let events = [EventKind::Post, EventKind::Registration, EventKind::Post]
        .map(|kind| federation.create_event(1, kind));
    federation.commit_votes(2, 0);
    federation.commit(&events);
    federation.finish_day();
    federation.commit(&[federation.create_event(1, EventKind::Post)]);
    federation.commit_votes(3, 900);
    federation.finish_day();
    let expected = AuditReport {
        erased_body_count: 0,
        dropped_body_count: 2,
        withheld_body_count: 0,
        first_position: Position(1),
        older_entry_count: 0,
        discarded_bytes: 0,
        entry_count: federation.get_log_size().0,
        // The second commit has no entries.
        certificate_count: federation.certificates.len() as u64 - 1,
        day_count: 2,
        recomputed_day_count: 0,
        log_root: federation.certificates.last().unwrap().checkpoint.log_root,
    };
    assert_eq!(run_audit(&federation, 0).unwrap(), expected);
    // The slow server has not fetched the last proof yet.
    assert_eq!(
        run_audit(&federation, 3).unwrap(),
        AuditReport { recomputed_day_count: 1, ..expected }
    );

    corrupt_event(&federation.network.servers[0].disk, &events[1]);
    assert!(run_audit(&federation, 0).unwrap_err().to_string().contains("corrupt"));
}

#[test]
fn certified_events_that_break_a_rule_fail() {
    assert_eq!(
        audit_events(|test| vec![test.create_event(1, EventKind::Vote)]),
        "event at position 1 has verdict Accepted; expected UnknownAccount"
    );
    assert_eq!(
        audit_events(|test| vec![test.create_event(IMPORTED_ACCOUNT, EventKind::Vote); 2]),
        "event at position 2 repeats an earlier event"
    );
    assert_eq!(
        audit_events(|test| vec![test.sign_event(
            IMPORTED_ACCOUNT,
            EventKind::Vote,
            Position(0),
            b""
        )]),
        "event at position 1 is outside the replay window of its expiry_position"
    );
    let forge_event = |test: &TestFederation| {
        let header = test.create_votes(1)[0].get_header();
        vec![Event::new(&test.federation.id, &header, b"", |_| Signature([1; 64])).unwrap()]
    };
    assert_eq!(audit_events(forge_event), "event at position 1 has an invalid signature");
}

#[test]
fn altered_states_fail() {
    assert_eq!(
        audit_block(|_, _| Vec::new(), |state| state.certificate.checkpoint.gc_round = Round(1)),
        "certificate of commit 1 is invalid: aggregate signature is invalid for this statement and federation"
    );
    assert_eq!(
        audit_block(|_, _| Vec::new(), |state| state.resume_state.round = Round(1)),
        "resume_digest of commit 1 does not match the stored log"
    );
}

#[test]
fn false_days_fail() {
    let store_proof = |test: &TestFederation, store: &mut dyn LedgerStore| {
        let (proof, day_end) = certify_false_proof(test);
        store.write_day_record(DayRecordKey::Proof(Day(0)), &encode(&proof)).unwrap();
        vec![day_end]
    };
    assert!(audit_block(store_proof, |_| {}).starts_with("proof of day 0 is invalid: segment 0"));
    let message = audit_block(|test, _| vec![certify_false_proof(test).1], |_| {});
    assert!(message.starts_with("proof of day 0 does not have the certified digest"));
    assert_eq!(
        audit_block(|test, _| vec![certify_false_proof(test).1; 2], |_| {}),
        "entry at position 2 names day 0; expected 1"
    );
}

#[test]
fn control_state_is_recomputed_and_compared() {
    let mut federation = TestFederation::start(4, 3);
    crate::control::pass_proposal(&mut federation);
    (0..2).for_each(|_| _ = federation.finish_day());
    assert_eq!(run_audit(&federation, 0).unwrap().entry_count, 5);
    let drop_control_state = |state: &mut CertifiedState| {
        state.resume_state = ResumeState::default();
        state.certificate.checkpoint.resume_digest = state.resume_state.compute_digest();
    };
    assert_eq!(
        audit_block(|_, _| Vec::new(), drop_control_state),
        "control state of commit 1 does not match the stored log"
    );
}
