//! Steps on homes that were restored from a backup, and so may lack what their servers have signed.

use crate::copy_directory;
use crate::local_federation::*;
use rampart_server::{Home, STAMP_FILE_NAME};
use rampart_types::Position;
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
    federation.discard_after = None;
    federation.run_steps(SIGN, 0, &[1, 2, 3, 3]);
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
    // A copy without a stamp is as undetectable as a snapshot of the machine.
    for home in &federation.homes[2..] {
        fs::remove_file(home.get_data_directory().join(STAMP_FILE_NAME)).unwrap();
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
