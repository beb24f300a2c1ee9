//! The audit reports all damage, and no write of a running server.

use crate::fixtures::{
    REPLAY_WINDOW, StoredRecord, build_federation, create_disk, list_records, open_disk, read_file,
};
use crate::truncated_log::HEAD_FILE_NAMES;
use crate::{
    log_corruption::FIRST_SEGMENT_NAME,
    log_model::{LogModel, count_blocks},
};
use rampart_core::ledger::{AccountRules, CertifiedBlock, DayRecordKey, LedgerStore};
use rampart_storage::audit::{Audit, AuditReport};
use rampart_storage::{AccountFile, Disk, DiskFile, open_log_read_only};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::crypto::{InvalidShares, QuorumError, ShareSubject, Verifier};
use rampart_types::day_proof::{DayProver, compute_first_seed};
use rampart_types::{
    BlsSignature, CertifiedState, Checkpoint, CommitCertificate, Day, DayCertificate, DayEnd,
    Entry, EntryContent, Epoch, Event, Federation, Position, QuorumSignature, ResumeState, Round,
    ServerIndex, ServerSet, SignatureShare, Statement, Vertex, encode, merkle::MerkleFrontier,
};
use std::{collections::BTreeMap, io, sync::Arc};

/// Accepts every quorum that names a signer.
struct SignerCountVerifier;

fn build_quorum() -> QuorumSignature {
    QuorumSignature { signers: vec![1], signature: Default::default() }
}

/// Writes the end and the proof of day 0, and `commit_count` commits that `alter_state` may change.
/// Each has its own epoch, so that it is stored in the segment.
fn write_quiet_log(commit_count: u64, alter_state: fn(&mut CertifiedState)) -> MemoryDisk {
    let (disk, federation) = (create_disk(), build_federation(REPLAY_WINDOW));
    let mut store = open_disk(&disk).unwrap().log_store;
    let (day, iterations) = (Day(0), federation.get_parameters().day_iterations);
    let mut prover = DayProver::new(day, compute_first_seed(&federation.id), iterations);
    prover.advance(iterations);
    let proof = prover.get_proof().unwrap();
    store.write_day_record(DayRecordKey::Proof(day), &encode(proof)).unwrap();
    let certificate =
        DayCertificate { day, proof_digest: proof.compute_digest(), quorum: build_quorum() };
    let content = EntryContent::DayEnd(Box::new(DayEnd { certificate, coin: Default::default() }));
    let mut entries = vec![Entry { position: Position(1), day, content }];
    let mut frontier = MerkleFrontier::default();
    frontier.push(entries[0].compute_leaf_hash());
    for commit_index in (0..commit_count).map(|epoch| Epoch(epoch).get_start_index() + 1) {
        let control =
            rampart_core::ledger::control::ControlState::new(&federation.genesis).get_summary();
        let resume_state = ResumeState { control, ..ResumeState::default() };
        let checkpoint = Checkpoint {
            commit_index,
            gc_round: Default::default(),
            log_size: Position(1),
            log_root: frontier.compute_root(),
            day: Day(1),
            committee_digest: federation.compute_committee_digest(),
            resume_digest: resume_state.compute_digest(),
        };
        let certificate = CommitCertificate { checkpoint, quorum: build_quorum() };
        let mut state = CertifiedState { certificate, resume_state };
        alter_state(&mut state);
        let (leaf_hashes, entries) =
            (Entry::compute_leaf_hashes(&entries), std::mem::take(&mut entries));
        store.append(&CertifiedBlock { entries, leaf_hashes, state }).and(store.sync()).unwrap();
    }
    disk
}

fn run_audit(disk: &MemoryDisk) -> Result<AuditReport, String> {
    let (federation, accounts): (&Federation, _) =
        (&build_federation(REPLAY_WINDOW), &AccountFile::default());
    let log = &open_log_read_only(Arc::new(disk.clone()), federation, accounts.clone())
        .map_err(|error| error.to_string())?;
    let verifier = &SignerCountVerifier;
    let audit = Audit { federation, verifier, accounts, log, report_progress: &|_| {} };
    let application = Box::new(AccountRules::new(federation.get_parameters()));
    audit.run(application).map_err(|error| error.to_string())
}

#[test]
fn flipped_bit_fails_the_audit_in_an_entry_and_is_reported_elsewhere() {
    let original = write_quiet_log(4, |_| {});
    assert_eq!(run_audit(&original).unwrap().certificate_count, 4);
    for offset in (0..read_file(&original, FIRST_SEGMENT_NAME).len() as u64).step_by(19) {
        let disk = original.copy();
        disk.flip_bit(FIRST_SEGMENT_NAME, 8 * offset);
        let is_in_entry = list_records(&original)[0].offsets.contains(&offset);
        match run_audit(&disk) {
            Ok(report) => assert!(!is_in_entry && report.discarded_bytes > 0, "offset {offset}"),
            Err(message) => assert!(message.contains("corrupt"), "offset {offset}: {message}"),
        }
    }
}

#[test]
fn corrupt_certificate_that_no_table_lists_fails_the_audit_until_a_start_has_dropped_it() {
    let original = write_quiet_log(4, |_| {});
    for record in list_records(&original).iter().filter(|record| record.is_state) {
        for offset in [record.offsets.start + 5, record.offsets.end - 20] {
            let disk = original.copy();
            crate::fixtures::remove_files(&disk, "states-");
            disk.flip_bit(&record.name, 8 * offset);
            let message = run_audit(&disk).unwrap_err();
            assert!(message.contains("certificate at or after offset"), "{message}");
            drop(open_disk(&disk).unwrap());
            assert!(run_audit(&disk).unwrap().discarded_bytes > 0);
        }
    }
}

#[test]
fn truncated_log_fails_the_audit_whichever_head_files_are_lost() {
    let original = write_quiet_log(1, |_| {});
    assert_eq!(run_audit(&original).unwrap().discarded_bytes, 0);
    for names in [&[][..], &HEAD_FILE_NAMES[..1], &HEAD_FILE_NAMES[1..], &HEAD_FILE_NAMES] {
        let disk = original.copy();
        disk.create_file(FIRST_SEGMENT_NAME).unwrap();
        names.iter().for_each(|name| disk.remove_file(name).unwrap());
        assert!(run_audit(&disk).is_err(), "{names:?}");
    }
}

#[test]
fn corrupt_day_proof_fails_the_audit_and_an_absent_one_does_not() {
    let disk = write_quiet_log(2, |_| {});
    disk.flip_bit("day-proof-0", 800);
    assert_eq!(run_audit(&disk).unwrap_err(), "stored proof of day 0 is corrupt");
    disk.remove_file("day-proof-0").unwrap();
    assert_eq!(run_audit(&disk).unwrap().recomputed_day_count, 1);
}

fn read_head_files(disk: &MemoryDisk) -> [Vec<u8>; 2] {
    HEAD_FILE_NAMES.map(|name| read_file(disk, name))
}

/// Writes the latest head files that a server can have while its first segment has `length` bytes.
/// `versions` holds those after each number of state records.
fn rewind_head_files(disk: &MemoryDisk, versions: &[[Vec<u8>; 2]], length: u64) {
    let is_complete_state = |it: &&StoredRecord| it.is_state && it.offsets.end <= length;
    let version = &versions[list_records(disk).iter().filter(is_complete_state).count()];
    for (name, bytes) in HEAD_FILE_NAMES.into_iter().zip(version) {
        disk.create_file(name).unwrap().write_at(0, bytes).unwrap();
    }
}

#[test]
fn write_that_a_killed_server_left_incomplete_passes_the_audit() {
    let original = write_quiet_log(2, |_| {});
    let versions = [0, 1].map(|count| read_head_files(&write_quiet_log(count, |_| {})));
    for length in (0..read_file(&original, FIRST_SEGMENT_NAME).len() as u64).step_by(19) {
        let disk = original.copy();
        rewind_head_files(&disk, &versions, length);
        disk.open_file(FIRST_SEGMENT_NAME).unwrap().set_length(length).unwrap();
        run_audit(&disk).unwrap();
    }
}

/// The second defect would be reported if all certificates were read before any is verified.
#[test]
fn certificates_of_a_quiet_log_are_verified_in_bounded_batches() {
    let disk = write_quiet_log(5000, |state| {
        if state.certificate.checkpoint.commit_index == Epoch(1).get_start_index() + 1 {
            state.certificate.quorum.signers.clear();
        }
    });
    let record = &list_records(&disk)[4900];
    disk.flip_bit(&record.name, 8 * (record.offsets.end - 1));
    let message = run_audit(&disk).unwrap_err();
    assert!(message.starts_with("certificate of commit 1000000000001 is invalid"), "{message}");
}

/// A disk whose listing is older than its contents.
struct GrowingDisk {
    disk: MemoryDisk,
    files: BTreeMap<String, u64>,
}

#[test]
fn blocks_written_after_the_listing_are_no_damage() {
    let (model, disk) = (LogModel::new(20), create_disk());
    let mut store = open_disk(&disk).unwrap().log_store;
    let mut backups = Vec::new();
    for block in &model.blocks {
        backups.push(disk.copy());
        store.append(block).and(store.sync()).unwrap();
    }
    for (block_count, backup) in backups.iter().enumerate() {
        // The audit reads these files before the listing.
        for name in HEAD_FILE_NAMES.into_iter().chain(["index-manifest"]) {
            let bytes = backup.open_file(name).map(|_| read_file(backup, name)).unwrap_or_default();
            disk.create_file(name).unwrap().write_at(0, &bytes).unwrap();
        }
        let operation_count = disk.get_operation_count();
        let growing_disk = GrowingDisk { disk: disk.clone(), files: backup.list_files().unwrap() };
        let federation = build_federation(REPLAY_WINDOW);
        let log = open_log_read_only(Arc::new(growing_disk), &federation, AccountFile::default())
            .unwrap();
        assert!(count_blocks(&log) >= block_count);
        model.check_intact(&log, 17);
        assert_eq!(disk.get_operation_count(), operation_count);
    }
}

impl Disk for GrowingDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_file(name)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        panic!("the audit created {name}")
    }

    fn rename_file(&self, old_name: &str, _new_name: &str) -> io::Result<()> {
        panic!("the audit renamed {old_name}")
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        panic!("the audit removed {name}")
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        Ok(self.files.clone())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
}

impl rampart_types::crypto::QuorumVerifier for SignerCountVerifier {
    fn verify_quorum_of_keys(
        &self,
        _: &[&rampart_types::BlsPublicKey],
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        self.verify_quorum(statement, quorum)
    }
}

impl Verifier for SignerCountVerifier {
    fn verify_quorum(&self, _: &Statement, quorum: &QuorumSignature) -> Result<(), QuorumError> {
        quorum.decode_signers(build_federation(REPLAY_WINDOW).committee).map(drop)
    }

    fn find_invalid_events(&self, _: &[&Event]) -> Vec<usize> {
        Vec::new()
    }

    fn find_invalid_vertices(&self, _: &[&Vertex]) -> Vec<usize> {
        unreachable!("the log has no vertices")
    }

    fn combine_coin(
        &self,
        _: Round,
        _: &[(ServerIndex, SignatureShare)],
    ) -> Result<BlsSignature, InvalidShares> {
        unreachable!("the log has no shares")
    }

    fn verify_coin(&self, _: Round, _: &BlsSignature) -> bool {
        unreachable!("the log has no coin signatures")
    }

    fn find_invalid_shares(
        &self,
        _: &ShareSubject,
        _: &[(ServerIndex, SignatureShare)],
    ) -> ServerSet {
        unreachable!("the log has no shares")
    }

    fn aggregate_shares(
        &self,
        _: &Statement,
        _: &[(ServerIndex, SignatureShare)],
    ) -> Result<QuorumSignature, InvalidShares> {
        unreachable!("the log has no shares")
    }
}
