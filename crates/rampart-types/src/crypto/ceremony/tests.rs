use super::{encryption::*, *};
use crate::crypto::{lagrange::get_evaluation_point, *};
use crate::{Digest, Parameters, Round, ServerSet};
use blst::min_sig::{AggregatePublicKey, PublicKey};
use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::Additive;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::sync::Arc;

/// The secrets of all participants, and what each has published.
struct Attempt {
    ceremony: Ceremony,
    secrets: Vec<OperatorSecrets>,
    dealings: Vec<Option<Signed<Dealing>>>,
    reviews: Vec<Option<Signed<Review>>>,
}

impl Attempt {
    fn new(participant_count: usize) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let secrets: Vec<_> =
            (0..participant_count).map(|_| OperatorSecrets::generate(&mut rng)).collect();
        let sign_descriptor = |(index, secrets)| {
            Descriptor::sign(format!("name-{index}"), format!("host:{index}"), secrets).unwrap()
        };
        let plan = Plan {
            version: crate::GENESIS_VERSION,
            nonce: Digest::default(),
            parameters: Parameters::default().to_map(),
            accounts: None,
            participants: secrets.iter().enumerate().map(sign_descriptor).collect(),
        };
        Self::deal(plan, secrets)
    }

    fn deal(plan: Plan, secrets: Vec<OperatorSecrets>) -> Self {
        let ceremony = Ceremony::new(plan).unwrap();
        let dealings =
            secrets.iter().map(|secrets| Some(ceremony.deal(secrets).unwrap())).collect();
        Self { ceremony, reviews: vec![None; secrets.len()], secrets, dealings }
    }

    fn check_dealings(&self) -> Result<Dealings<'_>, CeremonyError> {
        self.ceremony.check_dealings(|dealer| self.dealings[dealer.as_usize()].clone())
    }

    fn review(&mut self, reviewers: impl IntoIterator<Item = usize>) {
        for index in reviewers {
            let review = self.check_dealings().unwrap().review(&self.secrets[index]).unwrap();
            self.reviews[index] = Some(review);
        }
    }

    fn finish(&self) -> Result<Outcome<'_>, CeremonyError> {
        self.check_dealings()?.check_reviews(|reviewer| self.reviews[reviewer.as_usize()].clone())
    }

    fn list_faults(&self) -> Vec<(u16, Fault)> {
        let Err(CeremonyError::Faults(faults)) = self.finish() else { panic!("expected faults") };
        faults.into_iter().map(|(participant, fault)| (participant.0, fault)).collect()
    }

    fn alter_dealing(&mut self, index: usize, alter: impl FnOnce(&mut Dealing)) {
        let mut dealing = self.dealings[index].take().unwrap().content;
        alter(&mut dealing);
        self.dealings[index] = Some(Signed::new(dealing, &self.ceremony.id, &self.secrets[index]));
    }

    fn alter_review(&mut self, index: usize, alter: impl FnOnce(&mut Review)) {
        let mut review = self.reviews[index].take().unwrap().content;
        alter(&mut review);
        self.reviews[index] = Some(Signed::new(review, &self.ceremony.id, &self.secrets[index]));
    }

    fn replace_share(&mut self, dealer: u16, recipient: u16) {
        let (share, mut rng) = (Scalar::from_u64(5), ChaCha20Rng::seed_from_u64(2));
        let ciphertext = self.ceremony.encryption.encrypt_share(
            ServerIndex(dealer),
            ServerIndex(recipient),
            &share,
            &mut rng,
        );
        self.alter_dealing(dealer.into(), |dealing| {
            dealing.encrypted_shares.as_chunks_mut::<CIPHERTEXT_BYTES>().0[usize::from(recipient)]
                .copy_from_slice(&ciphertext);
        });
    }

    fn build_complaint(&self, dealer: u16, key_owner: usize) -> Complaint {
        let dealer = ServerIndex(dealer);
        let decryption_key =
            self.ceremony.encryption.derive_decryption_key(dealer, &self.secrets[key_owner]);
        Complaint { dealer, decryption_key }
    }
}

fn assert_keys_produce_one_coin(attempt: &Attempt) {
    let outcome = attempt.finish().unwrap();
    let sign_share = |secrets| {
        let secrets = outcome.derive_server_secrets(secrets).unwrap();
        let signer = ServerSigner::new(&outcome.federation, &secrets).unwrap();
        (signer.get_server_index(), signer.sign_coin_share(Round(1)))
    };
    let shares: Vec<_> = attempt.secrets.iter().map(sign_share).collect();
    let threshold = outcome.federation.committee.get_weak_quorum();
    let verifier = FederationVerifier::new(Arc::new(outcome.federation)).unwrap();
    let expected = verifier.combine_coin(Round(1), &shares[..threshold]).unwrap();
    for subset in shares.windows(threshold) {
        assert_eq!(verifier.combine_coin(Round(1), subset), Ok(expected));
    }
}

#[test]
fn honest_participants_obtain_a_working_coin() {
    for participant_count in [1, 2, 4, 10] {
        let mut attempt = Attempt::new(participant_count);
        attempt.review(0..participant_count);
        assert_keys_produce_one_coin(&attempt);
        assert_eq!(attempt.ceremony.deal(&attempt.secrets[0]).ok(), attempt.dealings[0]);
    }
}

#[test]
fn others_continue_with_new_polynomials_without_cheater_and_absentee() {
    let mut attempt = Attempt::new(7);
    attempt.replace_share(1, 4);
    attempt.review([0, 2, 3, 4, 6]);
    assert_eq!(attempt.list_faults(), [(1, Fault::InvalidShare), (5, Fault::MissingReview)]);

    let plan = attempt.ceremony.build_next_plan(&ServerSet::from_iter([1, 5].map(ServerIndex)));
    let mut next =
        Attempt::deal(plan, [0, 2, 3, 4, 6].map(|index| attempt.secrets[index].clone()).into());
    let get_constant =
        |attempt: &Attempt| attempt.dealings[0].clone().unwrap().content.commitment[..192].to_vec();
    assert_ne!(get_constant(&next), get_constant(&attempt));
    next.review(0..5);
    assert_keys_produce_one_coin(&next);
    assert!(matches!(
        next.ceremony.deal(&attempt.secrets[1]),
        Err(CeremonyError::NotParticipant(_))
    ));
}

#[test]
fn missing_forged_and_malformed_dealings_are_attributed() {
    let mut attempt = Attempt::new(7);
    attempt.dealings[0] = None;
    attempt.dealings[1] = attempt.dealings[6].clone();
    attempt.alter_dealing(2, |dealing| dealing.commitment.truncate(2 * 192));
    attempt.alter_dealing(3, |dealing| dealing.commitment[100] ^= 1);
    attempt.alter_dealing(4, |dealing| dealing.encrypted_shares.truncate(1));
    let (missing, malformed) = (Fault::MissingDealing, Fault::MalformedDealing);
    let expected = [(0, missing), (1, missing), (2, malformed), (3, malformed), (4, malformed)];
    assert_eq!(attempt.list_faults(), expected);
}

#[test]
fn commitment_outside_the_subgroup_is_attributed() {
    let decompress =
        |x| blst::min_sig::PublicKey::uncompress(&[&[0x80][..], &[0; 94], &[x]].concat());
    let point = (1..=255).find_map(|x| decompress(x).ok()).unwrap();
    let mut attempt = Attempt::new(4);
    attempt
        .alter_dealing(2, |dealing| dealing.commitment[192..].copy_from_slice(&point.serialize()));
    assert_eq!(attempt.list_faults(), [(2, Fault::MalformedDealing)]);
}

#[test]
fn copied_dealing_is_attributed_and_its_complaints_do_not_open_the_original() {
    let mut attempt = Attempt::new(4);
    let original = attempt.dealings[0].clone().unwrap().content;
    attempt.alter_dealing(3, |dealing| *dealing = original.clone());
    attempt.review(0..4);
    assert_eq!(attempt.list_faults(), [(3, Fault::InvalidShare)]);
    let complaints = &attempt.reviews[0].as_ref().unwrap().content.complaints;
    assert_eq!(complaints, &[attempt.build_complaint(3, 0)]);
    let ciphertext = &original.encrypted_shares[..CIPHERTEXT_BYTES];
    assert_eq!(decrypt_share(ciphertext, &complaints[0].decryption_key), None);
}

#[test]
fn replaced_dealing_is_attributed_to_its_dealer_alone() {
    let mut attempt = Attempt::new(4);
    let valid_dealing = attempt.dealings[2].clone();
    attempt.replace_share(2, 0);
    attempt.review([0]);
    attempt.dealings[2] = valid_dealing;
    attempt.review(1..4);
    assert_eq!(attempt.list_faults(), [(2, Fault::ConflictingDealings)]);
}

#[test]
fn false_accusations_are_attributed_to_the_reviewer() {
    let mut attempt = Attempt::new(7);
    attempt.review(0..7);
    for (reviewer, dealer, key_owner) in [(1, 0, 1), (2, 0, 1), (3, 7, 3)] {
        let complaint = attempt.build_complaint(dealer, key_owner);
        attempt.alter_review(reviewer, |review| review.complaints.push(complaint));
    }
    attempt.alter_review(4, |review| review.dealings[0].digest.0[0] ^= 1);
    attempt.alter_review(5, |review| review.dealings.clear());
    attempt.reviews[6] = attempt.reviews[0].clone();
    let mut expected = vec![(1, Fault::FalseComplaint)];
    expected.extend((2..6).map(|reviewer| (reviewer, Fault::MalformedReview)));
    expected.push((6, Fault::MissingReview));
    assert_eq!(attempt.list_faults(), expected);
}

#[test]
fn last_dealer_that_chooses_the_coin_key_is_attributed() {
    let mut attempt = Attempt::new(4);
    let get_constant = |dealer: usize| {
        let commitment = &attempt.dealings[dealer].as_ref().unwrap().content.commitment;
        AggregatePublicKey::from_public_key(&PublicKey::deserialize(&commitment[..192]).unwrap())
    };
    // Subtracting the other constants makes dealer 3's own constant the coin's secret.
    let mut constant = get_constant(3);
    let expected_key = constant.to_public_key();
    (0..3).for_each(|dealer| constant.sub_aggregate(&get_constant(dealer)));
    attempt.alter_dealing(3, |dealing| {
        dealing.commitment[..192].copy_from_slice(&constant.to_public_key().serialize());
    });
    assert_eq!(attempt.check_dealings().unwrap().commitment_sum.evaluate(0), expected_key);
    attempt.review(0..3);
    assert_eq!(attempt.list_faults(), [(3, Fault::InvalidShare)]);
}

#[test]
fn last_dealer_that_cancels_its_own_share_is_attributed() {
    let mut attempt = Attempt::new(4);
    let cheater = ServerIndex(3);
    let received_sum = (0..3).fold(Scalar::zero(), |sum, dealer| {
        let dealing = &attempt.dealings[usize::from(dealer)].as_ref().unwrap().content;
        let key = attempt.build_complaint(dealer, 3).decryption_key;
        sum + &decrypt_share(&dealing.encrypted_shares[3 * CIPHERTEXT_BYTES..], &key).unwrap()
    });
    // The polynomial is `constant + x`.
    let get_point = |server| Scalar::from_u64(get_evaluation_point(server));
    let constant = -(received_sum + &get_point(cheater));
    let commit =
        |scalar| secrets::BlsSecretKey::from_scalar(scalar).unwrap().0.sk_to_pk().serialize();
    let mut rng = ChaCha20Rng::seed_from_u64(3);
    let encrypt_share = |recipient| {
        attempt.ceremony.encryption.encrypt_share(
            cheater,
            recipient,
            &(get_point(recipient) + &constant),
            &mut rng,
        )
    };
    let forged = Dealing {
        commitment: [commit(&constant), commit(&Scalar::from_u64(1))].concat(),
        encrypted_shares: attempt.ceremony.committee.iter().flat_map(encrypt_share).collect(),
    };
    attempt.alter_dealing(3, |dealing| *dealing = forged);
    attempt.review(0..4);
    assert_eq!(attempt.list_faults(), [(3, Fault::ZeroShare)]);
}

#[test]
fn altered_copied_and_repeated_descriptors_are_rejected() {
    let attempt = Attempt::new(2);
    let mut plan = attempt.ceremony.plan.clone();
    plan.participants[0].content.address.push('1');
    let error = Ceremony::new(plan.clone()).unwrap().deal(&attempt.secrets[1]).unwrap_err();
    assert!(error.to_string().contains("\"name-0\" is invalid: signature does not match"));

    let identity_key = attempt.secrets[0].derive_identity_key();
    let copy = Descriptor { identity_key, ..plan.participants[1].content.clone() };
    plan.participants[0] = Signed::new(copy, &Default::default(), &attempt.secrets[0]);
    assert_eq!(plan.participants[0].validate(), Err(DescriptorError::CertificateKey));
    assert!(matches!(
        Ceremony::new(plan),
        Err(PlanError::Duplicate { field: "certificate_key", .. })
    ));

    for name in [" ", "a\u{1b}[2J", &"x".repeat(MAX_NAME_LENGTH + 1)] {
        let result = Descriptor::sign(name.into(), "host:1".into(), &attempt.secrets[0]);
        assert_eq!(result, Err(DescriptorError::Name));
    }
}
