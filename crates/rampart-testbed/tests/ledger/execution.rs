//! Exactly-once, verdicts, certification and halting.

use crate::federation::{IMPORTED_ACCOUNT, REPLAY_WINDOW, TestFederation};
use crate::serving::corrupt_event;
use rampart_core::ledger::HaltReason;
use rampart_core::protocol::LedgerRequest;
use rampart_storage::Disk;
use rampart_types::EventKind::{Moderation, Post, Registration, Vote};
use rampart_types::Verdict::{Accepted, AccountTooYoung, AlreadyRegistered, UnknownAccount};
use rampart_types::{
    Checkpoint, Day, DayCertificate, Digest, Entry, EntryContent, EventKind, Position, Statement,
    Verdict,
};
use std::time::Duration;

fn list_verdicts(entries: &[Entry]) -> Vec<Verdict> {
    let get_verdict = |entry: &Entry| match entry.content {
        EntryContent::Event { verdict, .. } => Some(verdict),
        EntryContent::DayEnd(_) => None,
    };
    entries.iter().filter_map(get_verdict).collect()
}

fn commit_kinds(
    federation: &mut TestFederation,
    account: u64,
    kinds: &[EventKind],
) -> Vec<Verdict> {
    let events: Vec<_> = kinds.iter().map(|kind| federation.create_event(account, *kind)).collect();
    list_verdicts(&federation.commit(&events))
}

#[test]
fn privileges_unlock_with_age() {
    let federation = &mut TestFederation::start(1, 1);
    assert_eq!(
        commit_kinds(federation, 1, &[Vote, Registration, Registration, Vote, Post]),
        [UnknownAccount, Accepted, AlreadyRegistered, Accepted, AccountTooYoung]
    );
    assert_eq!(
        commit_kinds(federation, IMPORTED_ACCOUNT, &[Registration, Moderation]),
        [AlreadyRegistered, Accepted]
    );
    federation.finish_day();
    federation.network.restart(0);
    assert_eq!(
        commit_kinds(federation, 1, &[Registration, Post, Moderation]),
        [AlreadyRegistered, Accepted, AccountTooYoung]
    );
    federation.finish_day();
    assert_eq!(commit_kinds(federation, 1, &[Moderation]), [Accepted]);
}

#[test]
fn expiry_bounds_are_inclusive() {
    let mut federation = TestFederation::start(1, 1);
    let expiries = [0, REPLAY_WINDOW + 2, 1, 1, REPLAY_WINDOW + 2];
    let events = expiries.map(|expiry| federation.sign_event(1, Vote, Position(expiry), b""));
    let ids: Vec<_> = federation.commit(&events).iter().map(Entry::get_id).collect();
    assert_eq!(ids, [events[2].get_id(), events[4].get_id()]);
}

#[test]
fn duplicate_takes_no_position_after_a_restart_at_the_end_of_the_window() {
    let mut federation = TestFederation::start(4, 2);
    let event = federation.create_event(1, Vote);
    assert_eq!(federation.commit(&[event.clone(), event.clone()]).len(), 1);
    federation.commit_votes(1, REPLAY_WINDOW as usize - 1);
    federation.network.restart(1);
    assert_eq!(federation.commit(&[event]), []);
    federation.network.run_for(Duration::from_secs(1));
    for server in 0..2 {
        let counters = federation.network.get_process(server).status.counters;
        assert_eq!(counters.expired_event_count, 0);
        assert!(counters.duplicate_event_count >= 1);
    }
}

#[test]
fn uncertified_commits_are_not_served_and_see_earlier_registrations() {
    let mut federation = TestFederation::start(1, 1);
    federation.send_commit(0, 1, &[federation.create_event(1, Registration)], &[]);
    federation.network.run_for(Duration::from_millis(5));
    federation.send_commit(0, 2, &[federation.create_event(1, Vote)], &[]);
    let process = federation.network.get_process(0);
    assert!(process.served_blocks.is_empty() && process.log.get_head().is_none());

    let certificate = federation.sign_checkpoint(process.checkpoints[1]);
    federation.send_request(0, LedgerRequest::Certify(Box::new(certificate)));
    let served = &federation.network.get_process(0).served_blocks[0];
    assert_eq!(served.own_vertex_created_at, Some(Duration::from_millis(5)));
    federation.network.restart(0);
    assert_eq!(list_verdicts(&federation.read_log(0)), [Accepted, Accepted]);
}

#[test]
fn commits_are_executed_during_an_fsync_and_served_only_after_their_own() {
    let mut federation = TestFederation::start(1, 1);
    federation.network.sync_duration = Duration::from_millis(100);
    for index in 1..=3 {
        federation.send_commit(0, index, &federation.create_votes(1), &[]);
        let checkpoint = federation.network.get_process(0).checkpoints[index as usize - 1];
        let certificate = federation.sign_checkpoint(checkpoint);
        federation.send_request(0, LedgerRequest::Certify(Box::new(certificate)));
    }
    for (delay_ms, expected_size) in [(99, 0), (1, 1), (99, 1), (1, 3)] {
        federation.network.run_for(Duration::from_millis(delay_ms));
        let process = federation.network.get_process(0);
        let served_count: usize =
            process.served_blocks.iter().map(|it| it.block.entries.len()).sum();
        assert_eq!(
            (process.log.get_log_size().0, served_count as u64),
            (expected_size, expected_size)
        );
    }
}

#[test]
fn first_valid_certificate_of_the_current_day_ends_it_after_the_events() {
    let mut federation = TestFederation::start(4, 1);
    let [next_day, first, second] = [(1, 1), (0, 2), (0, 3)].map(|(day, byte)| {
        let (day, proof_digest) = (Day(day), Digest([byte; 32]));
        let quorum = federation.sign_statement(&Statement::DayEnd { day, proof_digest });
        DayCertificate { day, proof_digest, quorum }
    });
    let forged = DayCertificate { proof_digest: Digest([4; 32]), ..first.clone() };
    let certificates = [next_day.clone(), forged, first.clone(), second.clone(), next_day];
    let entries = federation.commit_with(&federation.create_votes(1), &certificates);
    assert_eq!(entries.iter().map(|entry| entry.day).collect::<Vec<_>>(), [Day(0); 2]);
    assert!(matches!(&entries[1].content, EntryContent::DayEnd(end) if end.certificate == first));

    let entries = federation.commit_with(&federation.create_votes(1), &[second]);
    assert_eq!((entries.len(), entries[0].day), (1, Day(1)));
}

#[test]
fn differing_certificate_halts() {
    let mut federation = TestFederation::start(1, 1);
    federation.send_commit(0, 1, &federation.create_votes(1), &[]);
    let own_checkpoint = federation.network.get_process(0).checkpoints[0];
    let certificate =
        federation.sign_checkpoint(Checkpoint { log_root: Digest([1; 32]), ..own_checkpoint });
    federation.send_request(0, LedgerRequest::Certify(Box::new(certificate)));
    // The network asserts that no output follows the halt.
    federation.send_commit(0, 2, &[], &[]);
    federation.network.run_for(Duration::from_secs(60));
    let process = federation.network.get_process(0);
    assert!(matches!(process.halt_reason, Some(HaltReason::CheckpointMismatch(_))));
    assert!(process.log.get_head().is_none());
}

#[test]
fn failed_write_halts_without_serving() {
    let mut federation = TestFederation::start(1, 1);
    federation.send_commit(0, 1, &federation.create_votes(1), &[]);
    let certificate = federation.sign_checkpoint(federation.network.get_process(0).checkpoints[0]);
    federation.network.servers[0].disk.fail_after(1);
    federation.send_request(0, LedgerRequest::Certify(Box::new(certificate)));
    let process = federation.network.get_process(0);
    assert!(matches!(process.halt_reason, Some(HaltReason::Store(_))));
    assert!(process.served_blocks.is_empty() && process.log.get_head().is_none());
}

#[test]
fn execution_waits_for_the_repair_that_a_rebuild_of_the_account_file_needs() {
    let mut federation = TestFederation::start(4, 2);
    let registration = federation.create_event(1, EventKind::Registration);
    let votes = federation.create_votes(40);
    federation.commit(&[&[registration][..], &votes].concat());
    // The replay set needs none of those entries after this.
    federation.commit_votes(3, 400);
    federation.network.stop(1);
    let disk = federation.network.servers[1].disk.clone();
    disk.remove_file("accounts").unwrap();
    corrupt_event(&disk, &votes[30]);
    federation.network.link_model = Box::new(|_, _, _| None);
    federation.network.start(1);
    let events =
        [IMPORTED_ACCOUNT, 1].map(|account| federation.create_event(account, EventKind::Vote));
    federation.network.run_for(Duration::from_secs(5));
    assert_eq!(federation.get_stored_index(1), 0);

    federation.network.link_model = Box::new(|_, _, _| Some(Duration::from_millis(10)));
    federation.wait_for_catch_up(1);
    (0..2).for_each(|server| federation.send_commit(server, 5, &events, &[]));
    federation.network.run_until(|network| !network.get_process(1).checkpoints.is_empty());
    let get_checkpoint = |server| federation.network.get_process(server).checkpoints.last();
    assert_eq!(get_checkpoint(1), get_checkpoint(0));
}
