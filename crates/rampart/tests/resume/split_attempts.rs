//! Attempts that only some servers have signed or finished, and damage after a resume.

use crate::local_federation::*;
use rampart_types::{Epoch, Position};

fn create_federation(event_count: usize) -> LocalFederation {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, event_count);
    federation
}

#[test]
fn signers_of_an_unfinished_plan_serve_the_log_and_sign_nothing() {
    let mut federation = create_federation(1);
    federation.save_events(&[0, 1, 2], 40);
    federation.create_plan(0, &[0, 1, 2]);
    federation.run_steps(SIGN, 0, &[0, 1]);
    federation.wipe(2);
    federation.expect_refusal(SIGN, 0, 2, "run this server until it has downloaded the log");
    assert!(!federation.try_save_events(&ALL_SERVERS, 1));
    federation.run_steps(SIGN, 0, &[2, 3]);
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn a_signer_completes_no_quorum_of_the_old_epoch_until_the_log_has_passed_its_plan() {
    let mut federation = create_federation(2);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &[0]);
    assert!(!federation.try_save_events(&[0, 1, 2], 1));
    federation.save_events(&[1, 2, 3], 1);
    federation.expect_refusal(SIGN, 0, 1, "a client may hold a receipt");
    federation.download_log(&ALL_SERVERS);
    federation.save_events(&[0, 1, 2], 3);
    federation.expect_complete_logs();
}

#[test]
fn a_signer_of_a_later_attempt_joins_the_epoch_of_an_earlier_one() {
    let mut federation = create_federation(2);
    for (attempt, signers) in [&[0, 1][..], &[0]].into_iter().enumerate() {
        federation.create_plan(attempt, &ALL_SERVERS);
        federation.run_steps(SIGN, attempt, signers);
    }
    federation.run_steps(SIGN, 0, &[2]);
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    // Its signature could still complete the second attempt.
    assert!(!federation.try_save_events(&[0, 1, 2], 1));
    federation.save_events(&[1, 2, 3], 1);
    federation.expect_complete_logs();
    federation.save_events(&[0, 1, 2], 3);
}

#[test]
fn no_plan_starts_from_an_epoch_that_another_server_has_left() {
    let mut federation = create_federation(2);
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.run_steps(FINISH, 0, &[2, 3]);
    federation.run_steps(EXPORT, 1, &ALL_SERVERS);
    federation.expect_refusal(PLAN, 1, 1, "run `rampart resume finish` with it");
    federation.expect_refusal(PLAN, 1, 2, "servers {0, 1} must run until");
    federation.run_steps(FINISH, 0, &[0, 1]);
    federation.expect_complete_logs();
}

#[test]
fn an_export_completes_a_quorum_whose_last_signature_is_withheld() {
    let mut federation = create_federation(2);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &[0, 1, 3]);
    federation.run_steps(FINISH, 0, &[3]);
    std::fs::remove_file(federation.get_attempt_directory(0).join("signature-3.bin")).unwrap();
    federation.expect_refusal(FINISH, 0, 0, "only servers {0, 1} have signed");
    federation.run_steps(EXPORT, 0, &[3]);
    federation.run_steps(FINISH, 0, &[0, 1, 2]);
    federation.expect_complete_logs();
}

#[test]
fn a_file_that_is_no_signature_blocks_no_plan() {
    let mut federation = create_federation(2);
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    std::fs::write(federation.get_attempt_directory(0).join("signature-3.bin"), []).unwrap();
    federation.run_steps(PLAN, 0, &[0, 1]);
    federation.run_steps(SIGN, 0, &[0, 1, 2]);
    federation.expect_refusal(PLAN, 0, 0, "use a new --dir");
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn servers_without_the_files_of_an_epoch_follow_it_and_sign_the_next_plan() {
    let mut federation = create_federation(2);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &[0, 1, 2]);
    federation.run_steps(FINISH, 0, &[0, 1]);
    federation.follow_epoch(0, Epoch(0)).map(drop).unwrap_err();
    for index in ALL_SERVERS {
        federation.follow_epoch(index, Epoch(1)).unwrap();
    }
    assert!(!federation.try_save_events(&ALL_SERVERS, 1));
    federation.resume(1, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn damage_in_another_block_of_the_old_epoch_on_each_server_is_repaired() {
    let mut federation = create_federation(8);
    federation.resume(0, &ALL_SERVERS);
    federation.save_events(&ALL_SERVERS, 2);
    for index in ALL_SERVERS {
        assert!(federation.corrupt_entry(index, Position(2 * index as u64 + 1)));
    }
    federation.expect_complete_logs();
}

/// Signs the plan of attempt 0, and corrupts another entry on each server before `finish`.
fn expect_repair_of_damage_before_finish(mut federation: LocalFederation) {
    federation.run_steps(SIGN, 0, &ALL_SERVERS);
    for index in ALL_SERVERS {
        assert!(federation.corrupt_entry(index, Position(2 * index as u64 + 2)));
    }
    expect_repair_after_finish(&mut federation);
}

fn expect_repair_after_finish(federation: &mut LocalFederation) {
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.download_log(&ALL_SERVERS);
    assert!(federation.read_head(0).unwrap().log_size >= Position(60), "the log is not repaired");
    federation.run_steps(FINISH, 0, &[0]);
    federation.expect_complete_logs();
}

#[test]
fn finish_keeps_detached_blocks_that_end_with_the_plan() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 60);
    federation.create_plan(0, &ALL_SERVERS);
    expect_repair_of_damage_before_finish(federation);
}

#[test]
fn finish_keeps_detached_blocks_that_the_signed_plan_extends() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 60);
    let has_uncertified_entries = (10..100).any(|tick_count| {
        federation.run_under_load(&ALL_SERVERS, tick_count);
        federation.run_steps(EXPORT, 0, &ALL_SERVERS);
        let planned = federation.try_step(PLAN, 0, 0).unwrap().checkpoint.unwrap();
        ALL_SERVERS.iter().all(|it| federation.read_head(*it).unwrap().log_size < planned.log_size)
    });
    assert!(has_uncertified_entries);
    expect_repair_of_damage_before_finish(federation);
}

#[test]
fn finish_keeps_detached_blocks_whose_last_certificate_is_lost() {
    let federation = create_federation(60);
    federation.create_plan(0, &[0, 1, 2]);
    federation.run_steps(SIGN, 0, &ALL_SERVERS);
    let segment = std::fs::read(federation.get_segment_path(3)).unwrap();
    let length = segment.iter().rposition(|byte| *byte != 0).unwrap();
    std::fs::write(federation.get_segment_path(3), &segment[..length / 2]).unwrap();
    expect_repair_from_detached_block(federation);
}

#[test]
fn finish_keeps_detached_blocks_of_a_lagging_exporter() {
    let mut federation = create_federation(20);
    federation.save_events(&[0, 1, 2], 40);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &[0, 1, 2]);
    expect_repair_from_detached_block(federation);
}

#[test]
fn finish_keeps_detached_blocks_of_an_absent_server() {
    let mut federation = create_federation(20);
    federation.save_events(&[0, 1, 2], 40);
    federation.create_plan(0, &[0, 1, 2]);
    federation.run_steps(SIGN, 0, &[0, 1, 2]);
    expect_repair_from_detached_block(federation);
}

#[test]
fn finish_keeps_detached_blocks_of_a_server_that_has_missed_several_resumes() {
    let mut federation = create_federation(20);
    for attempt in [2, 1] {
        federation.save_events(&[0, 1, 2], 20);
        federation.resume(attempt, &[0, 1, 2]);
    }
    federation.save_events(&[0, 1, 2], 2);
    federation.create_plan(0, &[0, 1, 2]);
    federation.run_steps(SIGN, 0, &[0, 1, 2]);
    expect_repair_from_detached_block(federation);
}

/// Finishes attempt 0 while the only copy of position 6 is behind a damaged block of server 3.
fn expect_repair_from_detached_block(mut federation: LocalFederation) {
    for (index, position) in [6, 6, 6, 2].into_iter().enumerate() {
        assert!(federation.corrupt_entry(index, Position(position)));
    }
    expect_repair_after_finish(&mut federation);
}

#[test]
fn an_absent_server_with_a_corrupt_entry_before_its_snapshot_joins() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 4);
    federation.write_snapshot(3);
    federation.resume(0, &[0, 1, 2]);
    assert!(federation.corrupt_entry(3, Position(2)));
    assert!(federation.read_head(3).unwrap().log_size >= Position(4));
    federation.run_steps(FINISH, 0, &[3]);
    federation.expect_complete_logs();
}
