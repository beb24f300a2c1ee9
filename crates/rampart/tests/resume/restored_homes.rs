//! Steps on homes that were restored from a backup, and so may lack what their servers have signed.

use crate::copy_directory;
use crate::local_federation::*;
use rampart_server::{Home, STAMP_FILE_NAME};
use rampart_types::{Epoch, Position};
use std::fs;

fn is_recovering(home: &Home) -> bool {
    let (secrets, config) = (home.read_secrets().unwrap(), home.read_config().unwrap());
    let storage = home.open_storage(&home.read_federation().unwrap(), &secrets, &config).unwrap();
    storage.wal_contents.get_signing_state().1
}

/// Returns a federation in which only server 0 has position 2, because servers 2 and 3 are old copies.
fn restore_two_copies() -> LocalFederation {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    let homes = federation.homes.clone();
    let get_paths = |index: usize| {
        (homes[index].get_data_directory(), homes[index].get_directory().join("backup"))
    };
    [2, 3].map(get_paths).iter().for_each(|(data, backup)| copy_directory(data, backup));
    federation.save_events(&[0, 2, 3], 1);
    for index in [2, 3] {
        federation.wipe(index);
        let (data, backup) = get_paths(index);
        copy_directory(&backup, &data);
    }
    federation
}

#[test]
fn detected_copies_count_as_lost_disks() {
    let mut federation = restore_two_copies();
    federation.run_steps(EXPORT, 0, &[1, 2, 3]);
    let objection = "make a quorum with the absent servers {0}";
    federation.expect_refusal(PLAN, 0, 1, objection);
    federation.discard_after = Some(Position(1));
    federation.run_steps(PLAN, 0, &[1]);
    federation.run_steps(SIGN, 0, &[1, 2, 3, 3]);
    federation.discard_after = None;
    (1..4).for_each(|index| federation.expect_refusal(FINISH, 0, index, objection));
    federation.download_log(&ALL_SERVERS);
    federation.resume(1, &ALL_SERVERS);
    federation.expect_complete_logs();
}

/// The three servers are in the state of a run in which server 0 has crashed after position 1 and
/// never returns. They must be able to resume in that run.
#[test]
#[should_panic(expected = "known issue K2")]
fn old_copies_that_resume_without_the_newest_server_keep_its_receipts() {
    let federation = restore_two_copies();
    // A falsely confirmed copy is as undetectable as a snapshot of the machine.
    for home in &federation.homes[2..] {
        fs::remove_file(home.get_directory().join(STAMP_FILE_NAME)).unwrap();
        rampart_server::RollbackDetector::confirm_intact(home).unwrap();
    }
    federation.run_steps(EXPORT, 0, &[1, 2, 3]);
    let planned = federation.try_step(PLAN, 0, 1).map(|report| report.checkpoint.unwrap());
    assert!(
        !planned.is_ok_and(|checkpoint| checkpoint.log_size < Position(2)),
        "known issue K2: the plan voids a receipt of the absent server without a refusal"
    );
}

#[test]
fn an_empty_disk_beside_files_from_before_finish_does_not_pass_for_intact() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &ALL_SERVERS);
    let home = federation.homes[1].clone();
    let backup = fs::read(home.get_epoch_path()).unwrap();
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.save_events(&ALL_SERVERS, 1);
    federation.wipe(1);
    fs::write(home.get_epoch_path(), backup).unwrap();
    federation.run_steps(FINISH, 0, &[1]);
    assert!(is_recovering(&home), "the server must recover before it signs");
}

#[test]
fn an_empty_disk_that_repeats_the_steps_of_a_started_epoch_does_not_pass_for_intact() {
    let mut federation = LocalFederation::create();
    // An empty disk can compute only a plan that starts at the first commit.
    federation.resume(0, &ALL_SERVERS);
    federation.save_events(&ALL_SERVERS, 1);
    let home = &federation.homes[1];
    for steps in [&[SIGN, FINISH][..], &[EXPORT, SIGN, FINISH]] {
        federation.wipe(1);
        fs::remove_file(home.get_epoch_path()).unwrap();
        steps.iter().for_each(|step| federation.run_steps(*step, 0, &[1]));
        assert!(is_recovering(home), "the server must recover before it signs");
    }
}

/// Deletes `epoch.json` and the files in `data/` whose names start with one of `prefixes`.
fn delete_epoch_and_files(home: &Home, prefixes: &[&str]) {
    fs::remove_file(home.get_epoch_path()).unwrap();
    delete_data_files(home, prefixes);
}

/// Deletes the files in `data/` whose names start with one of `prefixes`.
fn delete_data_files(home: &Home, prefixes: &[&str]) {
    for entry in fs::read_dir(home.get_data_directory()).unwrap().map(Result::unwrap) {
        if prefixes.iter().any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix)) {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

#[test]
fn a_disk_that_has_lost_its_write_ahead_log_does_not_enter_its_epoch_again_as_intact() {
    for prefixes in [&["wal-"][..], &["wal-", "entries-"]] {
        let mut federation = LocalFederation::create();
        federation.resume(0, &ALL_SERVERS);
        federation.save_events(&[0, 1, 2], 1);
        for (index, steps) in [(1, &[FINISH][..]), (2, &[SIGN, FINISH])] {
            delete_epoch_and_files(&federation.homes[index], prefixes);
            // `sign` refuses a log of the plan's epoch.
            steps.iter().for_each(|step| drop(federation.try_step(*step, 0, index)));
            assert!(is_recovering(&federation.homes[index]), "server {index} lost {prefixes:?}");
        }
        assert!(!federation.try_save_events(&[1, 2, 3], 1));
    }
}

#[test]
fn a_server_counts_as_lost_in_a_resume_until_commits_have_passed_its_signing_floor() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.wipe(2);
    let home = federation.homes[2].clone();
    let has_recovered = (10..200).any(|tick_count| {
        federation.run_under_load(&ALL_SERVERS, tick_count);
        !is_recovering(&home)
    });
    assert!(has_recovered);
    federation.wipe(3);
    federation.download_log(&[1, 2, 3]);
    federation.run_steps(EXPORT, 0, &[1, 2, 3]);
    federation.expect_refusal(PLAN, 0, 1, "servers {2, 3} have lost their disks");
}

#[test]
fn a_server_counts_as_intact_in_a_resume_after_commits_have_passed_its_signing_floor() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.wipe(2);
    federation.save_events(&ALL_SERVERS, 20);
    federation.wipe(3);
    federation.download_log(&[1, 2, 3]);
    federation.resume(0, &[1, 2, 3]);
}

#[test]
fn exports_from_before_the_loss_of_the_signers_disks_do_not_replace_a_signature() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.create_plan(0, &ALL_SERVERS);
    federation.save_events(&[0, 2, 3], 1);
    [2, 3].into_iter().for_each(|index| federation.wipe(index));
    federation.download_log(&[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    let objection = "make a quorum with the absent servers {0}";
    (1..4).for_each(|index| federation.expect_refusal(FINISH, 0, index, objection));
}

#[test]
fn an_export_that_reports_a_loss_does_not_rule_out_later_certificates() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.wipe(2);
    federation.download_log(&[1, 2]);
    federation.create_plan(0, &ALL_SERVERS);
    [2, 3].into_iter().for_each(|index| federation.wipe(index));
    federation.download_log(&[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.expect_refusal(FINISH, 0, 1, "make a quorum with the absent servers {0}");
}

#[test]
fn an_export_that_reports_a_loss_is_outdated_by_a_start_on_the_same_data() {
    for has_second_export in [false, true] {
        let mut federation = LocalFederation::create();
        federation.save_events(&ALL_SERVERS, 1);
        federation.wipe(2);
        federation.download_log(&[1, 2]);
        federation.create_plan(0, &ALL_SERVERS);
        federation.download_log(&ALL_SERVERS);
        delete_data_files(&federation.homes[2], &["wal-", "entries-"]);
        federation.wipe(3);
        federation.download_log(&[1, 2, 3]);
        if has_second_export {
            federation.run_steps(EXPORT, 1, &[2]);
        }
        federation.run_steps(SIGN, 0, &[1, 2, 3]);
        federation.expect_refusal(FINISH, 0, 1, "make a quorum with the absent servers {0}");
    }
}

#[test]
fn a_signature_that_is_repeated_after_finish_still_reports_the_lost_disk() {
    let mut federation = restore_two_copies();
    federation.discard_after = Some(Position(1));
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.run_steps(FINISH, 0, &[2]);
    federation.run_steps(SIGN, 0, &[2]);
    federation.discard_after = None;
    federation.expect_refusal(FINISH, 0, 1, "make a quorum with the absent servers {0}");
}

#[test]
fn a_follower_confirms_no_lost_disk_and_keeps_its_own_mark() {
    let mut federation = LocalFederation::create();
    federation.resume(0, &ALL_SERVERS);
    federation.save_events(&ALL_SERVERS, 1);
    [0, 1].into_iter().for_each(|index| federation.wipe(index));
    fs::remove_file(federation.homes[0].get_epoch_path()).unwrap();
    federation.follow_epoch(0, Epoch(1)).unwrap();
    assert!(!federation.try_save_events(&ALL_SERVERS, 1));
    assert!(federation.homes[..2].iter().all(is_recovering));
}

#[test]
fn an_export_of_an_absent_server_that_has_run_since_does_not_replace_its_signature() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.run_steps(EXPORT, 0, &[0]);
    federation.save_events(&[0, 2, 3], 1);
    [2, 3].into_iter().for_each(|index| federation.wipe(index));
    federation.download_log(&[1, 2, 3]);
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.expect_refusal(FINISH, 0, 1, "make a quorum with the absent servers {0}");
}
