//! The JSON files of a founding ceremony. Participant 0 signs the dealing or review of the input,
//! and no fault may be attributed to anyone else.

use crate::{prefix_selector, vectors::GENESIS};
use rampart_types::crypto::ceremony::{
    Ceremony, CeremonyError, Dealing, Descriptor, Message, Plan, Review, Signed,
};
use rampart_types::crypto::{FederationVerifier, OperatorSecrets};
use rampart_types::{Digest, Federation, Parameters, ServerIndex};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::de::DeserializeOwned;
use std::sync::{Arc, LazyLock};

const CHEATER: ServerIndex = ServerIndex(0);

/// A ceremony of four honest participants.
struct Transcript {
    ceremony: Ceremony,
    secrets: Vec<OperatorSecrets>,
    dealings: Vec<Signed<Dealing>>,
    reviews: Vec<Signed<Review>>,
}

static TRANSCRIPT: LazyLock<Transcript> = LazyLock::new(|| {
    let mut random = ChaCha20Rng::seed_from_u64(1);
    let secrets: Vec<_> = (0..4).map(|_| OperatorSecrets::generate(&mut random)).collect();
    let sign_descriptor = |(index, secrets)| {
        Descriptor::sign(format!("name-{index}"), format!("host:{index}"), secrets).unwrap()
    };
    let plan = Plan {
        version: rampart_types::GENESIS_VERSION,
        nonce: Digest::default(),
        parameters: Parameters::default().to_map(),
        accounts: None,
        participants: secrets.iter().enumerate().map(sign_descriptor).collect(),
    };
    let ceremony = Ceremony::new(plan).unwrap();
    let dealings: Vec<_> = secrets.iter().map(|secrets| ceremony.deal(secrets).unwrap()).collect();
    let checked = ceremony.check_dealings(|dealer| Some(dealings[dealer.as_usize()].clone()));
    let reviews = secrets.iter().map(|it| checked.as_ref().unwrap().review(it).unwrap()).collect();
    Transcript { ceremony, secrets, dealings, reviews }
});

pub fn check_input(input: &[u8]) -> bool {
    let result = match input {
        [0, bytes @ ..] => check_plan(bytes),
        [1, bytes @ ..] => sign_message(bytes).and_then(|it| judge_result(finish_dealing(it))),
        [2, bytes @ ..] => sign_message(bytes).and_then(|it| judge_result(finish_review(it))),
        [3, bytes @ ..] => check_genesis(bytes),
        _ => None,
    };
    result.is_some()
}

fn check_plan(bytes: &[u8]) -> Option<()> {
    Ceremony::new(serde_json::from_slice(bytes).ok()?).ok()?.verify_descriptors().ok()
}

fn check_genesis(bytes: &[u8]) -> Option<()> {
    let federation = Federation::from_json(str::from_utf8(bytes).ok()?).ok()?;
    assert!(federation.get_max_batch_bytes() >= federation.get_author_bytes_per_round());
    FederationVerifier::new(Arc::new(federation)).ok().map(drop)
}

fn sign_message<T: Message + DeserializeOwned>(bytes: &[u8]) -> Option<Signed<T>> {
    let Transcript { ceremony, secrets, .. } = &*TRANSCRIPT;
    let content = serde_json::from_slice(bytes).ok()?;
    Some(Signed::new(content, &ceremony.get_id(), &secrets[CHEATER.as_usize()]))
}

fn finish_dealing(dealing: Signed<Dealing>) -> Result<(), CeremonyError> {
    let Transcript { ceremony, secrets, dealings, .. } = &*TRANSCRIPT;
    let dealings = ceremony.check_dealings(|dealer| {
        Some(if dealer == CHEATER { &dealing } else { &dealings[dealer.as_usize()] }.clone())
    })?;
    let reviews: Vec<_> = secrets.iter().map(|secrets| dealings.review(secrets).unwrap()).collect();
    dealings.check_reviews(|reviewer| Some(reviews[reviewer.as_usize()].clone())).map(drop)
}

fn finish_review(review: Signed<Review>) -> Result<(), CeremonyError> {
    let Transcript { ceremony, dealings, reviews, .. } = &*TRANSCRIPT;
    let dealings = ceremony.check_dealings(|dealer| Some(dealings[dealer.as_usize()].clone()))?;
    let get_review = |reviewer: ServerIndex| {
        Some(if reviewer == CHEATER { &review } else { &reviews[reviewer.as_usize()] }.clone())
    };
    dealings.check_reviews(get_review).map(drop)
}

fn judge_result(result: Result<(), CeremonyError>) -> Option<()> {
    match result {
        Ok(()) => Some(()),
        Err(CeremonyError::Faults(faults)) if faults.keys().eq([&CHEATER]) => None,
        Err(error) => panic!("{error:?} is not attributed to participant {CHEATER} alone"),
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let Transcript { ceremony, dealings, reviews, .. } = &*TRANSCRIPT;
    vec![
        prefix_selector(0, serde_json::to_vec(ceremony.get_plan()).unwrap()),
        prefix_selector(1, serde_json::to_vec(&dealings[CHEATER.as_usize()].content).unwrap()),
        prefix_selector(2, serde_json::to_vec(&reviews[CHEATER.as_usize()].content).unwrap()),
        prefix_selector(3, GENESIS),
    ]
}
