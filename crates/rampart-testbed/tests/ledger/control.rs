//! Execution, download, restart and resume compute the same control state.

use crate::epochs::open_log_store;
use crate::federation::{REPLAY_WINDOW, TestFederation};
use crate::serving::corrupt_event;
use rampart_core::ledger::control::{ControlState, Stage};
use rampart_core::ledger::{AccountRules, DayRecordKey, EpochStart, HaltReason, LedgerStore};
use rampart_core::protocol::{Commit, LedgerMessage};
use rampart_types::{
    Action, Batch, Checkpoint, CommitIndex, ControlSummary, EntryContent, Epoch, Event, EventKind,
    Nonce, ParameterValue, Position, Record, Verdict, encode,
};
use std::{sync::Arc, time::Duration};

pub fn sign_record(federation: &TestFederation, server: usize, record: &Record) -> Event {
    let (id, expiry) = (&federation.federation.id, federation.get_log_size() + REPLAY_WINDOW);
    let signer = &federation.identity_signers[server];
    signer.sign_event(id, EventKind::Control, expiry, Nonce::default(), &encode(record)).unwrap()
}

fn sign_proposal(federation: &TestFederation, server: usize) -> Event {
    let action =
        Action::SetParameter { name: "gc_depth".into(), value: ParameterValue::Integer(50) };
    sign_record(federation, server, &Record::Propose(vec![action]))
}

pub fn pass_proposal(federation: &mut TestFederation) {
    let proposal = sign_proposal(federation, 0);
    let vote = Record::Vote { proposal_id: proposal.get_id(), is_yes: true };
    federation.commit(&[proposal, sign_record(federation, 1, &vote)]);
    federation.commit(&[sign_record(federation, 2, &vote)]);
}

/// Returns the state of `server` once it has the certified digest.
#[track_caller]
fn wait_for_state(federation: &mut TestFederation, server: usize) -> Arc<ControlState> {
    federation.network.run_until(|network| network.get_process(server).control_state.is_some());
    let process = federation.network.get_process(server);
    let state = process.control_state.clone().unwrap();
    assert_eq!(state.get_summary(), process.log.get_head().unwrap().resume_state.control);
    state
}

#[test]
fn download_and_execution_agree_on_records_and_on_an_abort() {
    let mut federation = TestFederation::start(4, 3);
    let entries = federation.commit(&[federation.create_event(0, EventKind::Control)]);
    assert!(matches!(
        entries[0].content,
        EntryContent::Event { verdict: Verdict::Unauthorized, .. }
    ));
    pass_proposal(&mut federation);
    federation.finish_day();
    federation.finish_day();
    federation.network.start(3);
    federation.set_target(3);
    federation.wait_for_catch_up(3);
    let [executed, downloaded] = [0, 3].map(|server| wait_for_state(&mut federation, server));
    assert_eq!(encode(&executed), encode(&downloaded));
    let progress = &downloaded.get_proposals().values().next().unwrap().progress;
    assert_eq!((&progress.stage, progress.abort_count), (&Stage::Pending, 1));
    // Server 3 executes this commit too, and must reach the same checkpoint.
    federation.commit(&[sign_proposal(&federation, 1)]);
    assert_eq!(wait_for_state(&mut federation, 3).get_proposals().len(), 2);
}

/// Returns a sole server whose two stored copies both lack its second proposal, and an early event.
fn create_long_log() -> (TestFederation, Event) {
    let mut federation = TestFederation::start(4, 1);
    pass_proposal(&mut federation);
    let early_events = federation.create_votes(1);
    federation.commit(&early_events);
    federation.commit_votes(70, 100);
    federation.commit(&[sign_proposal(&federation, 1)]);
    federation.network.run_for(Duration::from_secs(1));
    federation.network.stop(0);
    (federation, early_events[0].clone())
}

#[test]
fn restart_reads_only_the_entries_after_either_stored_copy() {
    for lost_slot in 0..2 {
        let (mut federation, early_event) = create_long_log();
        let key = DayRecordKey::ControlState(lost_slot);
        open_log_store(&federation, 0).write_day_record(key, b"damaged").unwrap();
        // No peer runs, so a read of this entry would wait for ever.
        corrupt_event(&federation.network.servers[0].disk, &early_event);
        federation.network.start(0);
        assert_eq!(wait_for_state(&mut federation, 0).get_proposals().len(), 2);
        federation.commit_votes(1, 1);
    }
}

#[test]
fn an_unchanged_state_is_copied_twice_and_a_restart_still_reads_only_recent_entries() {
    let mut federation = TestFederation::start(4, 1);
    pass_proposal(&mut federation);
    federation.commit_votes(30, 100);
    let middle_events = federation.create_votes(1);
    federation.commit(&middle_events);
    federation.commit_votes(40, 100);
    federation.commit(&[sign_proposal(&federation, 1)]);
    federation.network.run_for(Duration::from_secs(1));
    federation.network.stop(0);
    for slot in 0..2 {
        let key = DayRecordKey::ControlState(slot);
        let record = open_log_store(&federation, 0).read_day_record(key).unwrap().unwrap();
        let (position, _): (Position, ControlState) = borsh::from_slice(&record).unwrap();
        assert!(position < Position(3000), "slot {slot} was rewritten at position {position}");
    }
    // No peer runs, so a read of this entry would wait for ever.
    corrupt_event(&federation.network.servers[0].disk, &middle_events[0]);
    federation.network.start(0);
    assert_eq!(wait_for_state(&mut federation, 0).get_proposals().len(), 2);
}

#[test]
fn restart_needs_no_entry_a_minute_after_the_last_change_of_the_state() {
    let (mut federation, _) = create_long_log();
    federation.network.start(0);
    let last_events = federation.create_votes(1);
    federation.commit(&last_events);
    // The manifest then covers that entry, so its damage does not end the log.
    federation.commit_votes(3, 100);
    federation.network.run_for(Duration::from_secs(62));
    federation.network.stop(0);
    corrupt_event(&federation.network.servers[0].disk, &last_events[0]);
    federation.network.start(0);
    assert_eq!(wait_for_state(&mut federation, 0).get_proposals().len(), 2);
}

#[test]
fn restart_restores_the_origin_of_a_proposal_from_its_record_or_from_the_log() {
    for has_record in [true, false] {
        let mut federation = TestFederation::start(4, 1);
        let (name, value) = ("erasure_policy.grace_days".into(), ParameterValue::Integer(2));
        let record = Record::Propose(vec![Action::SetParameter { name, value }]);
        let proposal = sign_record(&federation, 0, &record);
        federation.commit(std::slice::from_ref(&proposal));
        federation.commit_votes(70, 100);
        federation.network.run_for(Duration::from_secs(1));
        federation.network.stop(0);
        if has_record {
            corrupt_event(&federation.network.servers[0].disk, &proposal);
        } else {
            let key = DayRecordKey::ProposalOrigins;
            open_log_store(&federation, 0).write_day_record(key, b"damaged").unwrap();
        }
        federation.network.start(0);
        let state = wait_for_state(&mut federation, 0);
        assert!(state.is_at_origin(state.get_proposals().values().next().unwrap()), "{has_record}");
    }
}

#[test]
fn restart_ignores_copies_of_another_branch_and_beyond_the_log() {
    let (mut federation, _) = create_long_log();
    let (mut store, state) =
        (open_log_store(&federation, 0), ControlState::new(&federation.federation.genesis));
    for (slot, position) in [(0, 6000), (1, 9000)] {
        let copy = encode(&(Position(position), &state));
        store.write_day_record(DayRecordKey::ControlState(slot), &copy).unwrap();
    }
    drop(store);
    federation.network.start(0);
    assert_eq!(wait_for_state(&mut federation, 0).get_proposals().len(), 2);
}

#[test]
fn download_with_another_certified_control_state_halts() {
    let mut federation = TestFederation::start(4, 1);
    federation.commit_votes(1, 1);
    let mut state = (*federation.network.get_process(0).log.get_head().unwrap()).clone();
    state.resume_state.control = ControlSummary::Dormant;
    let resume_digest = state.resume_state.compute_digest();
    state.certificate =
        federation.sign_checkpoint(Checkpoint { resume_digest, ..state.certificate.checkpoint });
    federation.certificates = vec![state.certificate.clone()];
    federation.network.link_model = Box::new(move |_, _, message| {
        match message {
            LedgerMessage::Head(head) => **head = state.clone(),
            LedgerMessage::Entries { chunk, .. } => chunk.state = state.clone(),
            _ => {}
        }
        Some(Duration::from_millis(10))
    });
    federation.network.start(1);
    federation.set_target(1);
    federation.network.run_until(|network| network.get_process(1).halt_reason.is_some());
    let reason = &federation.network.get_process(1).halt_reason;
    assert!(matches!(reason, Some(HaltReason::CheckpointMismatch(CommitIndex(1)))), "{reason:?}");
    assert_eq!(federation.get_stored_index(1), 0);
}

#[test]
fn resume_certifies_the_control_state_at_the_planned_commit() {
    let mut federation = TestFederation::start(4, 2);
    pass_proposal(&mut federation);
    (0..2).for_each(|server| federation.network.stop(server));
    let replay_commits = |server: usize, commit_count: usize| {
        let commits = (1..=commit_count).map(|offset| {
            let bytes = sign_proposal(&federation, offset).as_bytes().clone();
            Commit {
                index: CommitIndex(2 + offset as u64),
                gc_round: Default::default(),
                coin: Default::default(),
                batches: vec![Arc::new(Batch::decode(&federation.federation.id, bytes).unwrap())],
                day_certificates: Vec::new(),
                resume_state: Default::default(),
                own_vertex_created_at: None,
            }
        });
        let context = federation.network.servers[server].context.clone();
        let store = Box::new(open_log_store(&federation, server));
        let application = Box::new(AccountRules::new(federation.federation.get_parameters()));
        EpochStart::execute(context, store, application, commits.collect(), Epoch(1), 0).unwrap()
    };
    let (planned, mut longer) = (replay_commits(0, 1).get_checkpoint(), replay_commits(1, 2));
    assert!(longer.shorten_to(planned));
    longer.store_block(federation.sign_checkpoint(planned).quorum).unwrap();
    Arc::make_mut(&mut federation.network.servers[1].context.federation).epoch = Epoch(1);
    federation.network.start(1);
    assert_eq!(wait_for_state(&mut federation, 1).get_proposals().len(), 2);
}
