//! The audit reports all damage, and no write of a running server.

use crate::fixtures::{
    REPLAY_WINDOW, StoredFrame, build_federation, create_disk, list_frames, open_disk, read_file,
};
use crate::truncated_log::RECORD_FILE_NAME;
use crate::{log_corruption::FIRST_SEGMENT_NAME, log_model::LogModel};
use rampart_core::ledger::{AccountRules, CertifiedBlock, DayRecordKey, LedgerStore};
use rampart_storage::audit::{Audit, AuditReport};
use rampart_storage::{AccountFile, Disk, DiskFile, open_log_read_only};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::crypto::{InvalidShares, QuorumError, Verifier};
use rampart_types::day_proof::{DayProver, compute_first_seed};
use rampart_types::{
    BlsSignature, CertifiedState, Checkpoint, CommitCertificate, CommitIndex, Day, DayCertificate,
    DayEnd, Entry, EntryContent, Event, Federation, Position, QuorumSignature, ResumeState, Round,
    ServerIndex, SignatureShare, Statement, Vertex, encode, merkle::MerkleFrontier,
};
use std::{collections::BTreeMap, io, sync::Arc};

/// Accepts every quorum that names a signer.
struct SignerCountVerifier;

fn build_quorum() -> QuorumSignature {
    QuorumSignature { signers: vec![1], signature: Default::default() }
}

/// Writes the end and the proof of day 0, and `commit_count` commits that `alter_state` may change.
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
    for commit_index in (1..=commit_count).map(CommitIndex) {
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
fn flipped_bit_anywhere_in_the_log_fails_the_audit() {
    let original = write_quiet_log(4, |_| {});
    assert_eq!(run_audit(&original).unwrap().certificate_count, 4);
    for offset in (0..read_file(&original, FIRST_SEGMENT_NAME).len() as u64).step_by(19) {
        let disk = original.copy();
        disk.flip_bit(FIRST_SEGMENT_NAME, 8 * offset);
        let result = run_audit(&disk);
        assert!(result.is_err_and(|message| message.contains("corrupt")), "offset {offset}");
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

/// Writes the latest record that a server can have while its first segment has `length` bytes.
/// `records` holds the one after each number of blocks.
fn rewind_record(disk: &MemoryDisk, records: &[Vec<u8>], length: u64) {
    let is_complete_state = |frame: &&StoredFrame| frame.is_state && frame.offsets.end <= length;
    let frames = list_frames(disk);
    let frames = frames.iter().filter(|frame| frame.name == FIRST_SEGMENT_NAME);
    let record = &records[frames.filter(is_complete_state).count()];
    disk.create_file(RECORD_FILE_NAME).unwrap().write_at(0, record).unwrap();
}

#[test]
fn write_that_a_killed_server_left_incomplete_passes_the_audit() {
    let original = write_quiet_log(2, |_| {});
    let records = [0, 1].map(|count| read_file(&write_quiet_log(count, |_| {}), RECORD_FILE_NAME));
    for length in (0..read_file(&original, FIRST_SEGMENT_NAME).len() as u64).step_by(19) {
        let disk = original.copy();
        rewind_record(&disk, &records, length);
        disk.open_file(FIRST_SEGMENT_NAME).unwrap().set_length(length).unwrap();
        run_audit(&disk).unwrap();
    }
}

/// The second defect would be reported if all certificates were read before any is verified.
#[test]
fn certificates_of_a_quiet_log_are_verified_in_bounded_batches() {
    let disk = write_quiet_log(5000, |state| {
        if state.certificate.checkpoint.commit_index == CommitIndex(2) {
            state.certificate.quorum.signers.clear();
        }
    });
    let frame = &list_frames(&disk)[4900];
    disk.flip_bit(&frame.name, 8 * (frame.offsets.end - 1));
    let message = run_audit(&disk).unwrap_err();
    assert!(message.starts_with("certificate of commit 2 is invalid"), "{message}");
}

/// A disk whose listing is older than its contents.
struct GrowingDisk {
    disk: MemoryDisk,
    files: BTreeMap<String, u64>,
}

#[test]
fn blocks_written_after_the_listing_are_no_damage() {
    let (model, disk) = (LogModel::new(6), create_disk());
    let mut store = open_disk(&disk).unwrap().log_store;
    let mut records = Vec::new();
    for block in &model.blocks {
        records.push(read_file(&disk, RECORD_FILE_NAME));
        store.append(block).and(store.sync()).unwrap();
    }
    let mut files = disk.list_files().unwrap();
    for length in (0..files[FIRST_SEGMENT_NAME]).step_by(41) {
        // The audit reads the record before the listing.
        rewind_record(&disk, &records, length);
        files.insert(FIRST_SEGMENT_NAME.to_owned(), length);
        let disk = Arc::new(GrowingDisk { disk: disk.clone(), files: files.clone() });
        let result =
            open_log_read_only(disk, &build_federation(REPLAY_WINDOW), AccountFile::default());
        model.check_intact(&result.unwrap(), 17);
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

    fn aggregate_shares(
        &self,
        _: &Statement,
        _: &[(ServerIndex, SignatureShare)],
    ) -> Result<QuorumSignature, InvalidShares> {
        unreachable!("the log has no shares")
    }
}
