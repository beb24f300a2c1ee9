//! Signatures across epochs, and the two encodings of the resume state.

mod support;

use rampart_types::{crypto::*, *};
use std::sync::Arc;
use support::*;

#[test]
fn vertices_and_coins_are_valid_in_one_epoch_and_certificates_in_all() {
    let test = TestFederation::new(4);
    let mut federation = Federation::clone(&test.federation);
    federation.epoch = Epoch(1);
    let next_verifier = FederationVerifier::new(Arc::new(federation)).unwrap();

    let vertex = Vertex::new(build_vertex_body(1, 9), |digest| test.signers[1].sign_vertex(digest));
    assert_eq!(test.verifier.find_invalid_vertices(&[&vertex]), [0; 0]);
    assert_eq!(next_verifier.find_invalid_vertices(&[&vertex]), [0]);

    let shares = test.collect_shares(0..2, |signer| signer.sign_coin_share(Round(9)));
    let coin_signature = test.verifier.combine_coin(Round(9), &shares).unwrap();
    assert!(next_verifier.combine_coin(Round(9), &shares).is_err());
    assert!(!next_verifier.verify_coin(Round(9), &coin_signature));

    let statement = Statement::Checkpoint(build_checkpoint());
    let shares = test.collect_shares(0..3, |signer| signer.sign_statement(&statement));
    let quorum = next_verifier.aggregate_shares(&statement, &shares).unwrap();
    assert_eq!(test.verifier.verify_quorum(&statement, &quorum), Ok(()));
}

#[test]
fn commit_indexes_of_all_epochs_are_exact_in_json() {
    let last_index = (Epoch::MAX + 1).get_start_index() - 1;
    assert_eq!(last_index.get_epoch(), Epoch::MAX);
    assert!(last_index.0 <= MAX_JSON_INTEGER);
}

#[test]
fn legacy_resume_state_keeps_its_encoding_and_differs_from_the_current_one() {
    let leader = VertexId { round: Round(7), author: ServerIndex(1), digest: Digest([3; 32]) };
    let legacy_bytes = encode(&(Round(7), vec![leader]));
    let legacy: ResumeState = borsh::from_slice(&legacy_bytes).unwrap();
    assert_eq!((legacy.rules, legacy.round), (CommitRules::Legacy, Round(7)));
    assert_eq!(encode(&legacy), legacy_bytes);

    let current = ResumeState { rules: CommitRules::Current, ..legacy.clone() };
    assert_eq!(borsh::from_slice::<ResumeState>(&encode(&current)).unwrap(), current);
    assert_ne!(current.compute_digest(), legacy.compute_digest());
}
