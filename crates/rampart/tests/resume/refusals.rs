//! Plans that would void receipts, and files that no step may trust.

use crate::local_federation::*;
use rampart::resume::Resume;
use rampart_core::consensus::DagExcerpt;
use rampart_core::protocol::{WalContents, WalRecord};
use rampart_types::*;
use std::fs;

/// Returns a federation in which servers 0, 2 and 3 have stored `event_count` entries after the
/// first, and servers 2 and 3 have then lost their disks.
pub fn lose_two_disks(event_count: usize) -> LocalFederation {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.save_events(&[0, 2, 3], event_count);
    federation.wipe(2);
    federation.wipe(3);
    federation
}

/// Resumes with `--discard-after`, and forgets the receipts after that position.
fn resume_discarding(federation: &mut LocalFederation, indexes: &[usize], log_size: Position) {
    federation.discard_after = Some(log_size);
    federation.resume(0, indexes);
    federation.discard_after = None;
    federation.receipts.retain(|position, _| *position <= log_size);
}

#[test]
fn every_step_names_the_entries_behind_a_damaged_block() {
    let mut federation = lose_two_disks(60);
    let segment = fs::read(federation.get_segment_path(0)).unwrap();
    assert!(federation.corrupt_entry(0, Position(2)));
    federation.download_log(&ALL_SERVERS);
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    let objection = "server 0 has certified entries up to position 61 that this plan would void";
    federation.expect_refusal(PLAN, 0, 1, objection);
    federation.discard_after = Some(Position(2));
    federation.expect_refusal(PLAN, 0, 1, "--discard-after 1");
    federation.discard_after = Some(Position(1));
    federation.run_steps(PLAN, 0, &[1]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.discard_after = None;
    federation.expect_refusal(FINISH, 0, 1, objection);
    fs::remove_file(federation.get_attempt_directory(0).join("export-0.bin")).unwrap();
    federation.expect_refusal(SIGN, 0, 0, objection);
    federation.expect_refusal(FINISH, 0, 0, objection);

    fs::write(federation.get_segment_path(0), segment).unwrap();
    federation.download_log(&ALL_SERVERS);
    federation.resume(1, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn an_entry_without_any_copy_is_discarded_only_on_demand() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 60);
    for index in ALL_SERVERS {
        federation.write_snapshot(index);
        assert!(federation.corrupt_entry(index, Position(2)));
    }
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    federation.expect_refusal(PLAN, 0, 0, "cannot read the stored log");
    for home in &federation.homes {
        fs::remove_file(home.get_data_directory().join("index-manifest")).unwrap();
    }
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    federation.expect_refusal(PLAN, 0, 0, "certified entries up to position 60");
    resume_discarding(&mut federation, &ALL_SERVERS, Position(1));
    federation.expect_complete_logs();
}

#[test]
fn a_server_whose_log_has_lost_its_end_signs_no_shorter_plan() {
    let mut federation = lose_two_disks(60);
    fs::write(federation.get_segment_path(0), []).unwrap();
    federation.download_log(&ALL_SERVERS);
    federation.discard_after = Some(Position(1));
    federation.create_plan(0, &[1, 0, 2, 3]);
    federation.discard_after = None;
    federation.expect_refusal(SIGN, 0, 0, "its log has lost the blocks after position 1");
}

#[test]
fn lost_disks_resume_without_a_possible_last_signer_only_on_demand() {
    let mut federation = lose_two_disks(40);
    federation.download_log(&[1, 2, 3]);
    federation.run_steps(EXPORT, 0, &[1, 2, 3]);
    let objection =
        "servers {2, 3} have lost their disks and make a quorum with the absent servers {0}";
    federation.expect_refusal(PLAN, 0, 1, objection);
    federation.discard_after = Some(Position(1));
    federation.run_steps(PLAN, 0, &[1]);
    federation.run_steps(SIGN, 0, &[1, 2]);
    federation.discard_after = None;
    federation.run_steps(EXPORT, 0, &[0]);
    federation.expect_refusal(SIGN, 0, 3, "server 0 has certified entries up to position 41");
    fs::remove_file(federation.get_attempt_directory(0).join("export-0.bin")).unwrap();
    federation.expect_refusal(SIGN, 0, 3, objection);
    federation.discard_after = Some(Position(1));
    federation.run_steps(SIGN, 0, &[3]);
    federation.discard_after = None;
    federation.expect_refusal(FINISH, 0, 1, objection);
}

#[test]
fn an_absent_server_reattaches_no_voided_block() {
    let mut federation = lose_two_disks(40);
    federation.download_log(&[1, 2, 3]);
    assert!(federation.corrupt_entry(0, Position(1)));
    resume_discarding(&mut federation, &[1, 2, 3], Position(1));
    federation.save_events(&[1, 2, 3], 2);
    federation.expect_refusal(FINISH, 0, 0, "server 0 has certified entries up to position 41");
    federation.discard_after = Some(Position(1));
    let data_directory = federation.homes[0].get_data_directory();
    fs::write(data_directory.join("day-proof-1"), b"of a voided day").unwrap();
    let report = federation.try_step(FINISH, 0, 0).unwrap();
    assert!(data_directory.join("archived-1-day-proof-1").exists());
    assert!(report.message.contains("data/archived-1-*"), "{}", report.message);
    federation.expect_complete_logs();
}

#[test]
fn an_absent_server_reattaches_no_block_that_an_earlier_resume_has_voided() {
    let mut federation = lose_two_disks(10);
    federation.download_log(&[1, 2, 3]);
    assert!(federation.corrupt_entry(0, Position(1)));
    resume_discarding(&mut federation, &[1, 2, 3], Position(1));
    federation.save_events(&[1, 2, 3], 20);
    federation.resume(1, &[1, 2, 3]);
    let report = federation.try_step(FINISH, 1, 0).unwrap();
    assert!(report.message.contains("data/archived-2-*"), "{}", report.message);
    federation.expect_complete_logs();
}

/// Returns a federation whose epoch 1 has voided entries of server 0, with that server's receipts.
fn void_receipts_of_server_0() -> LocalFederation {
    let mut federation = lose_two_disks(40);
    let receipts = federation.receipts.clone();
    federation.download_log(&[1, 2, 3]);
    resume_discarding(&mut federation, &[1, 2, 3], Position(1));
    federation.save_events(&[1, 2, 3], 2);
    federation.receipts = receipts;
    federation
}

#[test]
fn a_return_to_a_voided_log_takes_a_new_epoch() {
    let mut federation = void_receipts_of_server_0();
    for index in 1..4 {
        federation.wipe(index);
        federation.follow_epoch(index, Epoch(0)).unwrap();
    }
    federation.download_log(&ALL_SERVERS);
    federation.discard_after = Some(Position(41));
    federation.resume(1, &ALL_SERVERS);
    assert_eq!(federation.read_head(0).unwrap().commit_index, Epoch(2).get_start_index());
    federation.expect_complete_logs();
}

fn delete_epoch_files(federation: &LocalFederation, index: usize) {
    let home = &federation.homes[index];
    fs::remove_file(home.get_epoch_path()).unwrap();
    fs::remove_file(home.get_directory().join("signed-plan.bin")).unwrap();
}

#[test]
fn signers_whose_homes_have_lost_the_signed_epoch_plan_a_new_one() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &ALL_SERVERS);
    ALL_SERVERS.into_iter().for_each(|index| delete_epoch_files(&federation, index));
    federation.resume(1, &ALL_SERVERS);
    assert_eq!(federation.read_head(0).unwrap().commit_index, Epoch(2).get_start_index());
}

#[test]
#[should_panic(expected = "known issue U3")]
fn servers_that_have_lost_every_record_of_an_epoch_plan_a_new_one() {
    let mut federation = void_receipts_of_server_0();
    for index in [1, 2] {
        federation.wipe(index);
        delete_epoch_files(&federation, index);
    }
    federation.download_log(&[0, 1, 2]);
    federation.discard_after = Some(Position(41));
    federation.resume(1, &[0, 1, 2]);
    let epoch = federation.read_head(0).unwrap().commit_index.get_epoch();
    assert!(epoch > Epoch(1), "known issue U3: epoch {epoch} is used twice");
}

#[test]
fn finish_refuses_the_log_of_another_plan_of_its_epoch() {
    let mut federation = void_receipts_of_server_0();
    for index in [1, 2] {
        federation.wipe(index);
        delete_epoch_files(&federation, index);
    }
    federation.download_log(&[0, 1, 2]);
    federation.discard_after = Some(Position(41));
    federation.resume(1, &[0, 1, 2]);
    federation.expect_refusal(FINISH, 1, 3, "the resume has voided entries of this server");
    federation.wipe(3);
    federation.run_steps(FINISH, 1, &[3]);
    federation.expect_complete_logs();
}

#[test]
fn a_corrupt_signed_plan_blocks_no_step_and_still_binds_its_server() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &ALL_SERVERS);
    for home in &federation.homes {
        fs::write(home.get_directory().join("signed-plan.bin"), b"corrupt").unwrap();
    }
    federation.run_steps(FINISH, 0, &[3]);
    (0..3).for_each(|index| federation.wipe(index));
    federation.run_steps(EXPORT, 1, &[0, 1, 2]);
    federation.expect_refusal(PLAN, 1, 0, "the plan of epoch 1 with entries up to position 1");
    federation.run_steps(FINISH, 0, &[0, 1, 2]);
    // The wiped servers cannot know whether they have signed in epoch 1.
    assert!(!federation.try_save_events(&ALL_SERVERS, 1));
    federation.discard_after = Some(Position(1));
    federation.resume(2, &ALL_SERVERS);
    federation.expect_complete_logs();
}

/// Returns a federation in which server 0 has executed one entry more than the others can, and the
/// size of their log.
fn stop_with_server_0_ahead() -> (LocalFederation, Position) {
    let mut federation = LocalFederation::create();
    for tick_count in 10..100 {
        federation.run_under_load(&ALL_SERVERS, tick_count);
        let [own_size, other_size] = [&[0, 1, 2, 3][..], &[1, 2, 3]].map(|indexes| {
            federation.run_steps(EXPORT, tick_count, indexes);
            let report = federation.try_step(PLAN, tick_count, 1).unwrap();
            fs::remove_dir_all(federation.get_attempt_directory(tick_count)).unwrap();
            report.checkpoint.unwrap().log_size
        });
        if own_size > other_size {
            return (federation, other_size);
        }
    }
    panic!("no stop has left server 0 ahead");
}

#[test]
fn a_late_server_with_uncertified_entries_joins_a_quorum_of_intact_signers() {
    let (mut federation, _) = stop_with_server_0_ahead();
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.run_steps(EXPORT, 0, &[0]);
    federation.expect_refusal(SIGN, 0, 0, "A quorum has signed this plan already");
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn a_late_export_with_uncertified_entries_stops_signers_with_a_lost_disk() {
    let (mut federation, log_size) = stop_with_server_0_ahead();
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2]);
    federation.wipe(3);
    federation.download_log(&[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[3]);
    federation.run_steps(EXPORT, 0, &[0]);
    let objection =
        format!("the exports of servers {{0}} give entries up to position {}", log_size + 1);
    federation.expect_refusal(FINISH, 0, 1, &objection);
    federation.download_log(&ALL_SERVERS);
    federation.resume(1, &ALL_SERVERS);
    assert_eq!(federation.read_head(3).unwrap().log_size, log_size + 1);
    federation.expect_complete_logs();
}

/// Replaces the contents of a file of the resume, which precede its checksum.
pub fn rewrite_file(path: &std::path::Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    bytes.truncate(bytes.len() - 32);
    edit(&mut bytes);
    bytes.extend(Digest::compute_blake3(&bytes).0);
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_relay_cannot_make_a_lost_disk_count_as_intact() {
    let mut federation = lose_two_disks(20);
    federation.download_log(&[1, 2, 3]);
    federation.discard_after = Some(Position(1));
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.discard_after = None;
    let get_path =
        |index| federation.get_attempt_directory(0).join(format!("signature-{index}.bin"));
    let share_end = 8 + 4 + 32 + encode(&SignatureShare::default()).len();
    let intact_file = fs::read(get_path(1)).unwrap();
    let other_claim = &intact_file[share_end..intact_file.len() - 32];
    for (version, claim) in [(1, &[][..]), (3, &[0]), (4, other_claim)] {
        for index in [2, 3] {
            rewrite_file(&get_path(index), |bytes| {
                bytes[8] = version;
                bytes.truncate(share_end);
                bytes.extend(claim);
            });
        }
        for index in 1..4 {
            federation.expect_refusal(
                FINISH,
                0,
                index,
                "make a quorum with the absent servers {0}",
            );
        }
    }
}

#[test]
fn an_invalid_signature_beyond_the_quorum_does_not_count_for_an_absent_server() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.save_events(&[1, 2, 3], 20);
    [1, 2].into_iter().for_each(|index| federation.wipe(index));
    federation.download_log(&[0, 1, 2]);
    federation.discard_after = Some(Position(1));
    federation.create_plan(0, &[0, 1, 2]);
    federation.run_steps(SIGN, 0, &[0, 1, 2]);
    federation.discard_after = None;
    let directory = federation.get_attempt_directory(0);
    fs::copy(directory.join("signature-0.bin"), directory.join("signature-3.bin")).unwrap();
    federation.expect_refusal(FINISH, 0, 0, "make a quorum with the absent servers {3}");
}

#[test]
fn the_consent_of_one_operator_gives_no_quorum_of_signatures() {
    let mut federation = lose_two_disks(20);
    federation.download_log(&[1, 2, 3]);
    federation.discard_after = Some(Position(1));
    federation.create_plan(0, &[3, 1, 2]);
    federation.run_steps(SIGN, 0, &[3]);
    federation.discard_after = None;
    for index in [1, 2] {
        federation.expect_refusal(SIGN, 0, index, "make a quorum with the absent servers {0}");
    }
    for index in [1, 2, 3] {
        let directory = federation.get_attempt_directory(0);
        fs::remove_file(directory.join(format!("export-{index}.bin"))).unwrap();
    }
    federation.expect_refusal(SIGN, 0, 2, "absent servers {0, 1, 3}");
}

#[test]
fn an_export_with_thousands_of_twins_counts_as_absent() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    let build_record = |version: u16| {
        let mut body = VertexBody {
            round: Round(1),
            author: ServerIndex(3),
            edges: Vec::new(),
            suspected: ServerSet::EMPTY,
            batch: None,
            coin_share: SignatureShare::default(),
            day_certificate: None,
        };
        body.coin_share.0[..2].copy_from_slice(&version.to_le_bytes());
        let vertex = Vertex::new(body, |_| Default::default()).into();
        WalRecord::Vertex { vertex, twin_parents: Vec::new() }
    };
    let records = (0..5_000).map(build_record).collect();
    let excerpts = vec![DagExcerpt::from(&WalContents { records, ..WalContents::default() })];
    rewrite_file(&federation.get_attempt_directory(0).join("export-3.bin"), |bytes| {
        // The magic number, the version and the federation ID precede the export.
        bytes.truncate(8 + 4 + 32);
        bytes.extend(encode(&(None::<()>, u64::MAX, excerpts)));
        bytes.extend(encode(&(None::<()>, false, Epoch(0), [0u8; 32], Vec::<u8>::new())));
    });
    let report = federation.try_step(PLAN, 0, 0).unwrap();
    assert!(report.message.contains("servers {0, 1, 2} have exported"), "{}", report.message);
}

#[test]
fn a_plan_skips_many_epochs_only_on_demand() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    for attempt in 0..17 {
        federation.create_plan(attempt, &[0, 1, 2]);
        federation.run_steps(SIGN, attempt, &[0]);
    }
    federation.expect_refusal(SIGN, 16, 1, "--epoch 17");
    let mut resume = Resume::new(federation.get_attempt_directory(16));
    resume.options.confirmed_epoch = Some(Epoch(17));
    federation.homes[1..3].iter().for_each(|home| drop(resume.run_step(SIGN, home).unwrap()));
    federation.run_steps(FINISH, 16, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn a_server_whose_signature_the_others_need_does_not_finish_before_it_has_signed() {
    for has_lost_disk in [false, true] {
        let mut federation = LocalFederation::create();
        federation.save_events(&ALL_SERVERS, 1);
        federation.save_events(&[0, 1, 2], 20);
        [1, 2].into_iter().for_each(|index| federation.wipe(index));
        federation.download_log(&[0, 1, 2]);
        if has_lost_disk {
            federation.wipe(3);
        }
        // Three lost disks are a quorum.
        let discard_after = has_lost_disk.then_some(Position(21));
        federation.discard_after = discard_after;
        federation.create_plan(0, &ALL_SERVERS);
        federation.run_steps(SIGN, 0, &[0, 1, 2]);
        federation.discard_after = None;
        federation.expect_refusal(FINISH, 0, 3, "needs this server's signature");
        let message = federation.try_step(SIGN, 0, 3).map(|it| it.message).unwrap_err();
        assert!(!message.contains("A quorum has signed this plan already"), "{message}");
        federation.discard_after = discard_after;
        federation.download_log(&ALL_SERVERS);
        federation.run_steps(SIGN, 0, &[3]);
        federation.run_steps(FINISH, 0, &ALL_SERVERS);
        federation.expect_complete_logs();
    }
}

#[test]
fn a_server_without_an_export_does_not_finish_while_the_others_need_its_signature() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.save_events(&[0, 1, 2], 20);
    [1, 2].into_iter().for_each(|index| federation.wipe(index));
    federation.download_log(&[0, 1, 2]);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &[0, 1, 2]);
    fs::remove_file(federation.get_attempt_directory(0).join("export-3.bin")).unwrap();
    federation.expect_refusal(FINISH, 0, 3, "needs this server's signature");
    federation.expect_refusal(FINISH, 0, 0, "wait until they have exported and signed");
    federation.download_log(&ALL_SERVERS);
    federation.run_steps(SIGN, 0, &[3]);
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn an_exporter_joins_an_epoch_that_has_started_without_its_signature() {
    let mut federation = lose_two_disks(1);
    federation.download_log(&[0, 2, 3]);
    federation.create_plan(0, &ALL_SERVERS);
    federation.run_steps(SIGN, 0, &[0, 2, 3]);
    federation.expect_refusal(FINISH, 0, 1, "needs this server's signature");
    federation.discard_after = Some(Position(2));
    let report = federation.try_step(FINISH, 0, 0).unwrap();
    assert!(report.published_file.unwrap().ends_with("finished-0.bin"));
    federation.run_steps(FINISH, 0, &[2, 3]);
    federation.discard_after = None;
    federation.run_steps(FINISH, 0, &[1]);
    federation.expect_complete_logs();
}

#[test]
fn finish_keeps_uncertified_commits_that_an_unreadable_log_cannot_execute() {
    let (mut federation, _) = stop_with_server_0_ahead();
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2]);
    federation.wipe(3);
    federation.download_log(&[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[3]);
    federation.write_snapshot(0);
    assert!(federation.corrupt_entry(0, Position(1)));
    federation.expect_refusal(FINISH, 0, 0, "this server cannot read its log");
}

#[test]
fn a_signer_stays_intact_after_a_crash_in_finish() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.wipe(2);
    federation.download_log(&[0, 1, 2]);
    federation.create_plan(0, &[0, 1, 2]);
    federation.run_steps(SIGN, 0, &[0, 1, 2]);
    let segment = fs::read(federation.get_segment_path(0)).unwrap();
    federation.run_steps(FINISH, 0, &[0]);
    fs::write(federation.get_segment_path(0), segment).unwrap();
    federation.run_steps(SIGN, 0, &[0]);
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.expect_complete_logs();
}

#[test]
fn a_signer_follows_the_epoch_whose_finish_has_refused_only_on_demand() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    federation.run_steps(EXPORT, 0, &[0]);
    federation.save_events(&[0, 2, 3], 20);
    (2..4).for_each(|index| federation.wipe(index));
    federation.download_log(&[1, 2, 3]);
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.expect_refusal(FINISH, 0, 1, "signed, and collect those files");
    federation.discard_after = Some(Position(1));
    federation.create_plan(1, &[1, 2, 3]);
    federation.run_steps(SIGN, 1, &[2]);
    federation.discard_after = None;
    for index in [1, 2] {
        federation.try_follow_epoch(index, Epoch(0)).unwrap();
        let message =
            federation.try_follow_epoch(index, Epoch(1)).map(drop).unwrap_err().to_string();
        assert!(message.contains("--discard-after 1"), "{message}");
    }
    federation.discard_after = Some(Position(1));
    federation.try_follow_epoch(1, Epoch(1)).unwrap();
}
