//! Catch-up from honest, slow and lying sources.

use crate::federation::{IMPORTED_ACCOUNT, REPLAY_WINDOW, TestFederation, get_stored_index};
use rampart_core::ledger::HaltReason;
use rampart_core::protocol::{LedgerMessage, LedgerRequest, LogChunk, MAX_CHUNK_BYTES};
use rampart_types::{CertifiedState, CommitIndex, Day, Entry, EventKind, Position, Round};
use std::time::Duration;

const JOINER: usize = 3;
const LINK_DELAY: Option<Duration> = Some(Duration::from_millis(10));

/// Returns four servers, of which all but the joiner have stored 2,000 entries.
fn create_history() -> TestFederation {
    let mut federation = TestFederation::start(4, 3);
    federation.commit_votes(40, 50);
    federation.network.start(JOINER);
    federation
}

#[test]
fn joiner_obtains_log_days_accounts_and_replay_set() {
    let mut federation = TestFederation::start(4, 3);
    federation.commit(&[federation.create_event(1, EventKind::Registration)]);
    for _ in 0..3 {
        federation.commit_votes(5, 100);
        federation.finish_day();
    }
    let vote = federation.create_votes(1);
    federation.commit(&vote);
    federation.commit_votes(3, 0);
    federation.network.start(JOINER);
    federation.set_target(JOINER);
    federation.wait_for_catch_up(JOINER);
    let served_blocks = &federation.network.get_process(JOINER).served_blocks;
    assert!(served_blocks.iter().all(|served| served.own_vertex_created_at.is_none()));

    federation
        .network
        .run_until(|network| network.get_process(JOINER).status.verified_day == Day(3));
    assert_eq!(federation.network.get_process(JOINER).status.catch_up_target, None);
    // The commit fails the test unless the joiner computes the same checkpoint.
    let post = federation.create_event(1, EventKind::Post);
    assert_eq!(federation.commit(&[vote[0].clone(), post]).len(), 1);
    federation.network.stop(1);
    federation.finish_day();
}

#[test]
fn commit_in_the_middle_of_a_long_download_skips_duplicates() {
    let mut federation = TestFederation::start(4, 3);
    let votes = federation.create_votes(50);
    federation.commit(&votes);
    federation.commit_votes(39, 50);
    federation.network.start(JOINER);
    federation.network.link_model = Box::new(|_, _, message| match message {
        LedgerMessage::Entries { range, .. } if range.first > Position(500) => None,
        _ => LINK_DELAY,
    });
    federation.set_target(JOINER);
    federation.network.run_for(Duration::from_secs(10));
    let stored_index = get_stored_index(&federation.network, JOINER);
    assert!(stored_index >= 10);
    assert!(federation.network.get_process(JOINER).status.is_rebuilding_replay_set);

    federation.send_commit(JOINER, stored_index + 1, &votes, &[]);
    federation.network.run_until(|network| !network.get_process(JOINER).checkpoints.is_empty());
    let checkpoint = federation.network.get_process(JOINER).checkpoints[0];
    assert_eq!(checkpoint.log_size, Position(50 * stored_index));
}

#[test]
fn overtaken_request_is_repeated_long_before_the_request_timeout() {
    let mut federation = create_history();
    let mut is_dropped = false;
    federation.network.link_model = Box::new(move |_, _, message| match message {
        LedgerMessage::Entries { range, .. } if range.first > Position(200) && !is_dropped => {
            is_dropped = true;
            None
        }
        _ => LINK_DELAY,
    });
    federation.set_target(JOINER);
    let duration = federation.wait_for_catch_up(JOINER);
    assert!(duration < Duration::from_millis(600), "{duration:?}");
}

#[test]
fn target_without_new_entries_is_reached_at_the_head_of_a_peer() {
    let mut federation = TestFederation::start(4, 3);
    federation.commit_votes(5, 0);
    federation.network.start(JOINER);
    let target = Box::new(federation.certificates[2].clone());
    federation.send_request(JOINER, LedgerRequest::CatchUp(target));
    federation.wait_for_catch_up(JOINER);
}

#[test]
fn download_is_pipelined_over_a_slow_link_and_resumes_after_a_power_loss() {
    let mut federation = create_history();
    federation.network.link_model = Box::new(|_, _, _| Some(Duration::from_millis(150)));
    federation.set_target(JOINER);
    federation.network.run_until(|network| get_stored_index(network, JOINER) >= 10);
    let stored_size = federation.network.get_process(JOINER).log.get_log_size();
    federation.network.restart(JOINER);
    federation.set_target(JOINER);
    // More than 40 chunks remain, and a round trip takes 300 ms.
    assert!(federation.wait_for_catch_up(JOINER) < 8 * Duration::from_millis(300));
    let first_block = &federation.network.get_process(JOINER).served_blocks[0].block;
    assert_eq!(first_block.entries[0].position, stored_size + 1);
}

#[test]
fn delay_far_above_the_timeout_does_not_prevent_progress() {
    let mut federation = create_history();
    federation.network.link_model = Box::new(|_, _, _| Some(Duration::from_secs(20)));
    federation.set_target(JOINER);
    federation.network.run_until(|network| get_stored_index(network, JOINER) >= 10);
}

#[test]
fn withholding_and_trickling_sources_are_replaced() {
    let mut federation = create_history();
    federation.network.link_model = Box::new(|sender, _, _| match sender {
        0 => None,
        1 => Some(Duration::from_millis(900)),
        _ => LINK_DELAY,
    });
    federation.set_target(JOINER);
    assert!(federation.wait_for_catch_up(JOINER) < Duration::from_secs(5));
}

#[test]
fn claim_of_a_huge_position_sets_no_target() {
    let mut federation = create_history();
    federation.network.link_model = Box::new(|sender, _, message| {
        let state = match message {
            LedgerMessage::Head(state) if sender != 2 => &mut **state,
            LedgerMessage::Entries { chunk, .. } if sender != 2 => &mut chunk.state,
            _ => return LINK_DELAY,
        };
        state.certificate.checkpoint.log_size = Position(1 << 50);
        LINK_DELAY
    });
    federation.set_target(JOINER);
    federation.wait_for_catch_up(JOINER);
    federation.network.run_for(Duration::from_secs(1));
    assert_eq!(federation.network.get_process(JOINER).status.catch_up_target, None);
}

#[test]
fn nothing_is_delivered_from_a_lying_source_until_an_honest_one_appears() {
    fn flip_bit(chunk: &mut LogChunk, offset: usize) {
        let mut bytes = chunk.entries.0.to_vec();
        bytes[offset] ^= 1;
        chunk.entries.0 = bytes.into();
    }
    type Alteration = fn(&mut LogChunk);
    let alterations: [(&str, Alteration); 8] = [
        ("day", |chunk| flip_bit(chunk, 0)),
        ("verdict", |chunk| flip_bit(chunk, 4)),
        ("signature", |chunk| flip_bit(chunk, 5 + 60)),
        ("body", |chunk| flip_bit(chunk, 5 + 116)),
        ("truncated entry", |chunk| chunk.entries.0.truncate(7)),
        ("no entries", |chunk| chunk.entries.0.clear()),
        ("resume state", |chunk| chunk.state.resume_state.round = Round(999)),
        ("signers", |chunk| chunk.state.certificate.quorum.signers = vec![0b1011]),
    ];
    let mut federation = TestFederation::start(4, 3);
    federation.commit_votes(4, 50);
    let empty_disk = federation.network.servers[JOINER].disk.copy();
    for (name, alter_chunk) in alterations {
        federation.network.link_model = Box::new(move |sender, _, message| {
            if let (1, LedgerMessage::Entries { chunk, .. }) = (sender, message) {
                alter_chunk(chunk);
            }
            LINK_DELAY
        });
        [0, 2].into_iter().for_each(|honest| federation.network.stop(honest));
        federation.network.servers[JOINER].disk = empty_disk.copy();
        federation.network.start(JOINER);
        federation.set_target(JOINER);
        federation.network.run_for(Duration::from_secs(5));
        let process = federation.network.get_process(JOINER);
        assert!(process.served_blocks.is_empty(), "{name}");
        assert!(process.status.counters.invalid_reply_count > 0, "{name}");

        [0, 2].into_iter().for_each(|honest| federation.network.start(honest));
        federation.wait_for_catch_up(JOINER);
        federation.network.stop(JOINER);
    }
}

#[test]
fn source_that_sends_only_distant_states_cannot_enlarge_blocks() {
    let mut federation = TestFederation::start(4, 3);
    federation.commit_votes(100, 50);
    let (log, id) = (federation.network.get_process(0).log.clone(), federation.federation.id);
    federation.network.link_model = Box::new(move |sender, _, message| {
        if let (1, LedgerMessage::Entries { range, chunk }) = (sender, message) {
            let entries =
                Entry::decode_all_with_stubs(&id, range.first, chunk.entries.0.clone()).unwrap();
            let last = entries.last().unwrap().position;
            chunk.state = CertifiedState::clone(&log.get_head().unwrap());
            chunk.consistency_proof = log.prove_consistency(last, log.get_log_size()).unwrap();
        }
        Some(Duration::from_millis(if sender == 1 || sender == JOINER { 0 } else { 300 }))
    });
    federation.network.servers[JOINER].config.download_window_bytes = 32 << 10;
    federation.network.start(JOINER);
    federation.set_target(JOINER);
    federation.wait_for_catch_up(JOINER);
    let served_blocks = &federation.network.get_process(JOINER).served_blocks;
    // The window holds about 260 entries.
    assert!(served_blocks.iter().all(|served| served.block.entries.len() < 500));
}

#[test]
fn chunk_of_large_events_is_completed_by_further_requests() {
    let mut federation = TestFederation::start(4, 3);
    let sign_post = || {
        federation.sign_event(
            IMPORTED_ACCOUNT,
            EventKind::Post,
            Position(REPLAY_WINDOW),
            &[7; 16 << 10],
        )
    };
    federation.commit(&std::iter::repeat_with(sign_post).take(200).collect::<Vec<_>>());
    federation.network.servers[JOINER].config = Default::default();
    federation.network.start(JOINER);
    federation.set_target(JOINER);
    federation.wait_for_catch_up(JOINER);
}

#[test]
fn commits_and_certificates_interleave_with_the_download() {
    let mut federation = TestFederation::start(4, 3);
    let commits: Vec<_> = (0..8).map(|_| federation.create_votes(100)).collect();
    commits.iter().for_each(|events| drop(federation.commit(events)));
    federation.network.start(JOINER);
    federation.set_target(JOINER);
    for index in 1..=3 {
        federation.send_commit(JOINER, index as u64, &commits[index - 1], &[]);
    }
    let certificate = Box::new(federation.certificates[0].clone());
    federation.send_request(JOINER, LedgerRequest::Certify(certificate));
    federation.wait_for_catch_up(JOINER);

    federation.send_commit(JOINER, 4, &commits[3], &[]);
    assert_eq!(federation.network.get_process(JOINER).checkpoints.len(), 3);
    assert_eq!(federation.commit(&commits[7]), []);
}

/// Returns why the joiner halts when its first commit differs from the log that it downloads.
fn download_over_false_commit(chunk_bytes: usize) -> Option<HaltReason> {
    let mut federation = TestFederation::start(4, 3);
    federation.commit_votes(2, 2);
    federation.network.servers[JOINER].config.chunk_bytes = chunk_bytes;
    federation.network.start(JOINER);
    let event = federation.sign_event(IMPORTED_ACCOUNT, EventKind::Vote, Position(1), b"");
    federation.send_commit(JOINER, 1, &[event], &[]);
    federation.set_target(JOINER);
    federation.network.run_for(Duration::from_secs(1));
    let process = federation.network.get_process(JOINER);
    assert!(process.served_blocks.is_empty());
    process.halt_reason.clone()
}

#[test]
fn executed_commit_that_differs_from_the_download_halts() {
    // One chunk of both commits brings only the second certificate.
    let reason = download_over_false_commit(MAX_CHUNK_BYTES);
    assert!(matches!(reason, Some(HaltReason::EntryMismatch(Position(1)))), "{reason:?}");
    let reason = download_over_false_commit(1);
    assert!(matches!(reason, Some(HaltReason::CheckpointMismatch(CommitIndex(1)))), "{reason:?}");
}
