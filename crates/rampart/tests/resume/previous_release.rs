//! Attempts that release 0.2.0 has begun. Its `sign` enters the epoch, and states no disk state.

use crate::local_federation::*;
use crate::refusals::{lose_two_disks, rewrite_file};
use rampart_server::Home;
use rampart_types::*;
use std::{fs, path::Path};

/// The magic number, the version and the federation ID precede the contents of a file.
const HEADER_BYTES: usize = 8 + 4 + 32;

/// Removes the fields that follow the `T` with which a file of version 1 ends.
fn convert_to_version_1<T: borsh::BorshDeserialize>(path: &Path) {
    rewrite_file(path, |bytes| {
        let mut remainder = &bytes[HEADER_BYTES..];
        T::deserialize(&mut remainder).unwrap();
        bytes.truncate(bytes.len() - remainder.len());
        bytes[8] = 1;
    });
}

type Excerpts = Vec<rampart_core::consensus::DagExcerpt>;

pub fn convert_plan(path: &Path) {
    convert_to_version_1::<(Checkpoint, Excerpts)>(path);
}

/// Leaves the signer `index` of epoch 1, and its file in `directory`, as the `sign` of 0.2.0 does.
pub fn convert_signer(home: &Home, directory: &Path, index: usize) {
    convert_to_version_1::<SignatureShare>(&directory.join(format!("signature-{index}.bin")));
    convert_plan(&home.get_directory().join("signed-plan.bin"));
    fs::remove_file(home.get_data_directory().join("signed-epoch")).unwrap();
    let (federation, secrets) = (home.read_federation().unwrap(), home.read_secrets().unwrap());
    let storage = home.open_storage(&federation, &secrets, &home.read_config().unwrap());
    storage.unwrap().wal.start_epoch(Epoch(1), false).unwrap();
    write_epoch_file_version_1(home);
}

fn write_epoch_file_version_1(home: &Home) {
    let id = home.read_federation().unwrap().id;
    let text = format!(r#"{{"version": 1, "federation_id": "{id}", "epoch": 1}}"#);
    fs::write(home.get_epoch_path(), text).unwrap();
}

/// Plans on `exporters`, and signs as 0.2.0 does, which has no refusal for absent servers.
fn sign_with_previous_release(
    federation: &mut LocalFederation,
    exporters: &[usize],
    signers: &[usize],
) {
    federation.discard_after = Some(Position(1));
    federation.create_plan(0, exporters);
    federation.run_steps(SIGN, 0, signers);
    federation.discard_after = None;
    for &index in signers {
        convert_signer(&federation.homes[index], &federation.get_attempt_directory(0), index);
    }
}

fn convert_exports(federation: &LocalFederation) {
    for index in ALL_SERVERS {
        let path = federation.get_attempt_directory(0).join(format!("export-{index}.bin"));
        convert_to_version_1::<(Option<CommitCertificate>, CommitIndex, Excerpts)>(&path);
    }
}

#[test]
fn a_plan_and_signatures_of_version_1_complete_a_resume_on_demand() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    sign_with_previous_release(&mut federation, &ALL_SERVERS, &ALL_SERVERS);
    convert_exports(&federation);
    convert_plan(&federation.get_attempt_directory(0).join("plan.bin"));
    federation.expect_refusal(FINISH, 0, 0, "have lost their disks and are a quorum");
    federation.discard_after = Some(Position(1));
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn finish_checks_the_plan_on_a_signer_of_the_previous_release() {
    let mut federation = lose_two_disks(20);
    federation.download_log(&[1, 2, 3]);
    sign_with_previous_release(&mut federation, &[1, 2, 3], &[1, 2, 3]);
    federation.expect_refusal(FINISH, 0, 1, "make a quorum with the absent servers {0}");
    fs::remove_file(federation.homes[1].get_directory().join("signed-plan.bin")).unwrap();
    federation.expect_refusal(FINISH, 0, 1, "make a quorum with the absent servers {0}");
    federation.run_steps(EXPORT, 0, &[0]);
    for index in 1..4 {
        federation.expect_refusal(FINISH, 0, index, "certified entries up to position 21");
        federation.try_follow_epoch(index, Epoch(0)).unwrap();
        federation.try_follow_epoch(index, Epoch(1)).map(drop).unwrap_err();
    }
    federation.download_log(&ALL_SERVERS);
    federation.discard_after = Some(Position(21));
    federation.resume(1, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn a_signer_of_the_previous_release_counts_as_lost_in_later_attempts() {
    let mut federation = lose_two_disks(20);
    federation.download_log(&[1, 2, 3]);
    sign_with_previous_release(&mut federation, &[1, 2, 3], &[2]);
    for attempt in [1, 2] {
        federation.run_steps(EXPORT, attempt, &[1, 2, 3]);
        federation.expect_refusal(PLAN, attempt, 1, "servers {2, 3} have lost their disks");
        federation.discard_after = Some(Position(1));
        federation.run_steps(PLAN, attempt, &[1]);
        federation.run_steps(SIGN, attempt, &[2]);
        federation.discard_after = None;
    }
}

#[test]
fn exports_of_an_earlier_release_count_as_absent() {
    let mut federation = lose_two_disks(1);
    federation.download_log(&ALL_SERVERS);
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    convert_exports(&federation);
    federation.expect_refusal(PLAN, 0, 0, "only servers {} have exported");
    federation.resume(1, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn a_server_that_has_missed_the_resume_needs_no_writable_directory() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    sign_with_previous_release(&mut federation, &ALL_SERVERS, &[0, 1, 2]);
    convert_exports(&federation);
    // Permissions do not restrict root, but no file can replace a directory.
    for index in ALL_SERVERS {
        let directory = federation.get_attempt_directory(0);
        fs::create_dir(directory.join(format!("finished-{index}.bin"))).unwrap();
    }
    federation.discard_after = Some(Position(1));
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn signers_of_the_previous_release_join_no_epoch_whose_finish_has_refused() {
    let mut federation = lose_two_disks(20);
    federation.download_log(&[1, 2, 3]);
    sign_with_previous_release(&mut federation, &[1, 2, 3], &[1, 2, 3]);
    (1..3).for_each(|index| federation.expect_refusal(FINISH, 0, index, "may void receipts"));
    federation.discard_after = Some(Position(1));
    federation.run_steps(FINISH, 0, &[3]);
    federation.discard_after = None;
    assert!(!federation.try_save_events(&[1, 2, 3], 1));
    federation.try_follow_epoch(1, Epoch(1)).map(drop).unwrap_err();
    // A repeated `sign` rewrites `epoch.json` in version 2.
    federation.run_steps(SIGN, 0, &[1, 2]);
    assert!(!federation.try_save_events(&[1, 2, 3], 1));
    federation.download_log(&[0, 1, 2]);
    for index in 1..3 {
        assert_eq!(federation.read_head(index).unwrap().log_size, Position(21));
    }
}

#[test]
fn signers_of_the_previous_release_join_no_refused_epoch_after_losing_their_signed_plans() {
    let mut federation = lose_two_disks(20);
    federation.download_log(&[1, 2, 3]);
    sign_with_previous_release(&mut federation, &[1, 2, 3], &[1, 2, 3]);
    for index in 1..3 {
        fs::remove_file(federation.homes[index].get_signed_plan_path()).unwrap();
        federation.expect_refusal(FINISH, 0, index, "may void receipts");
    }
    federation.discard_after = Some(Position(1));
    federation.run_steps(FINISH, 0, &[3]);
    assert!(!federation.try_save_events(&[1, 2, 3], 1));
}

#[test]
fn servers_that_have_finished_with_the_previous_release_start_without_the_first_block() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    let segments = [0, 3].map(|index| federation.get_segment_path(index));
    let [signer_log, absent_log] = segments.each_ref().map(|path| fs::read(path).unwrap());
    sign_with_previous_release(&mut federation, &ALL_SERVERS, &[0, 1, 2]);
    federation.discard_after = Some(Position(1));
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.homes.iter().for_each(write_epoch_file_version_1);
    fs::write(&segments[1], absent_log).unwrap();
    // Server 3 has never run in the epoch, so its files equal those of a signer in a rebuilt home.
    federation.run_steps(FINISH, 0, &[3]);
    federation.expect_complete_logs();
    fs::write(&segments[0], signer_log).unwrap();
    federation.expect_complete_logs();
    federation.wipe(1);
    federation.download_log(&[1]);
    federation.expect_complete_logs();
}
