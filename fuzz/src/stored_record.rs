//! The records behind the checksums of a data directory, which [`crate::data_directory`] rarely
//! passes, and the account file behind its digest.

use crate::{decode_and_reencode, peer_session::record_messages, prefix_selector};
use bytes::Bytes;
use rampart_core::protocol::{ConsensusMessage, LedgerMessage, Message, WalRecord};
use rampart_server::Stamp;
use rampart_storage::{AccountFile, encode_account_file};
use rampart_types::day_proof::{DayProof, DayProver};
use rampart_types::{AccountKey, CertifiedState, Day, Digest, ImportedAccounts, Round, encode};

const DAY_ITERATIONS: u64 = 100;
const ACCOUNT_COUNT: u8 = 40;

pub fn check_input(input: &[u8]) -> bool {
    match input {
        [0, bytes @ ..] => decode_and_reencode::<Vec<WalRecord>>(bytes).is_some(),
        [1, bytes @ ..] => decode_and_reencode::<CertifiedState>(bytes).is_some(),
        [2, bytes @ ..] => check_day_proof(bytes),
        [3, account_count, bytes @ ..] => check_account_file(*account_count, bytes),
        [4, bytes @ ..] => check_stamp(bytes),
        _ => false,
    }
}

fn check_stamp(bytes: &[u8]) -> bool {
    let Some(stamp) = Stamp::decode_file(bytes) else { return false };
    assert_eq!(Stamp::decode_file(&stamp.encode_file()), Some(stamp));
    true
}

fn compute_day_proof(day: Day, seed: Digest) -> DayProof {
    let mut prover = DayProver::new(day, seed, DAY_ITERATIONS);
    prover.advance(DAY_ITERATIONS);
    prover.get_proof().unwrap().clone()
}

fn check_day_proof(bytes: &[u8]) -> bool {
    let Some(proof) = decode_and_reencode::<DayProof>(bytes) else { return false };
    let is_valid = proof.verify(DAY_ITERATIONS).is_ok();
    assert_eq!(is_valid, proof == compute_day_proof(proof.day, proof.seed));
    is_valid
}

fn check_account_file(account_count: u8, bytes: &[u8]) -> bool {
    let expected =
        ImportedAccounts { digest: Digest::compute_blake3(bytes), count: account_count.into() };
    let Ok(file) = AccountFile::from_bytes(Bytes::copy_from_slice(bytes), &expected) else {
        return false;
    };
    for key in (0..ACCOUNT_COUNT).map(|index| AccountKey([index; 32])) {
        if let Some(age) = file.get_age(&key) {
            let record = encode(&(key, age));
            assert!(bytes.windows(record.len()).any(|window| window == record));
        }
    }
    true
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let accounts = (0..ACCOUNT_COUNT).map(|index| (AccountKey([index; 32]), index.into()));
    let (account_file, _) = encode_account_file(accounts.collect()).unwrap();
    let encode_record = |record: WalRecord| prefix_selector(0, encode(&vec![record]));
    let mut seeds = vec![
        prefix_selector(2, encode(&compute_day_proof(Day(1), Digest::default()))),
        prefix_selector(3, prefix_selector(ACCOUNT_COUNT, account_file)),
        prefix_selector(4, Stamp::default().encode_file()),
    ];
    seeds.extend(record_messages().into_iter().filter_map(|message| match message {
        Message::Consensus(ConsensusMessage::Vertex(vertex)) => {
            Some(encode_record(WalRecord::LatestVertex(vertex)))
        }
        Message::Consensus(ConsensusMessage::Batch(payload)) => {
            Some(encode_record(WalRecord::Batch { round: Round(1), payload }))
        }
        Message::Ledger(LedgerMessage::Head(state)) => Some(prefix_selector(1, encode(&state))),
        _ => None,
    }));
    seeds
}
