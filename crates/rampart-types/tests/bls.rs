//! The coin, quorum signatures and the keys in genesis.

mod support;

use blst::{MultiPoint, min_sig};
use rampart_types::{crypto::*, *};
use support::*;

const ROUND: Round = Round(11);
type Shares = Vec<(ServerIndex, SignatureShare)>;

fn collect_coin_shares(test: &TestFederation, indexes: impl IntoIterator<Item = usize>) -> Shares {
    test.collect_shares(indexes, |signer| signer.sign_coin_share(ROUND))
}

/// Returns the invalid signers of coin `shares`, whose combination must fail.
fn find_coin_senders(test: &TestFederation, shares: &Shares) -> ServerSet {
    assert_eq!(test.verifier.combine_coin(ROUND, shares), Err(InvalidShares));
    test.verifier.find_invalid_shares(&ShareSubject::Coin(ROUND), shares)
}

/// Returns a point of order 11: an arbitrary curve point times the curve order over 11^2.
fn find_small_order_point() -> min_sig::Signature {
    let group_order = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
    let mut group_order = hex::decode(group_order).unwrap();
    group_order.reverse();
    let cofactor = 0x396c8c005555e1568c00aaab0000aaab_u128;
    let points = (1..=255).filter_map(|x| {
        min_sig::Signature::uncompress(&[&[0x80][..], &[0; 46], &[x]].concat()).ok()
    });
    points
        .map(|point| multiply(point, &group_order))
        .map(|point| multiply(point, &(cofactor / 121).to_le_bytes()))
        .find(|point| !point.subgroup_check())
        .inspect(|point| assert_eq!(multiply(*point, &[11]).compress()[0], 0xc0))
        .unwrap()
}

fn multiply(point: min_sig::Signature, little_endian_scalar: &[u8]) -> min_sig::Signature {
    [point].mult(little_endian_scalar, 8 * little_endian_scalar.len()).to_signature()
}

fn add_point(share: &mut SignatureShare, point: min_sig::Signature) {
    let original = min_sig::Signature::deserialize(&share.0)
        .or_else(|_| min_sig::Signature::uncompress(&share.0[..COMPRESSED_SHARE_BYTES]));
    let sum = [original.unwrap(), point].add();
    share.0 = sum.to_signature().serialize();
}

#[test]
fn every_weak_quorum_gives_the_same_coin() {
    for server_count in [1, 3, 4, 6, 7, 40, 100] {
        let test = TestFederation::new(server_count);
        let threshold = test.federation.committee.get_weak_quorum();
        let shares = collect_coin_shares(&test, (0..server_count).rev());
        let expected = test.verifier.combine_coin(ROUND, &shares[..threshold]).unwrap();
        let sparse_shares: Shares = shares.iter().step_by(3).copied().collect();
        for subset in shares.windows(threshold).step_by(3).chain([&sparse_shares[..]]) {
            assert_eq!(test.verifier.combine_coin(ROUND, subset), Ok(expected));
        }
        let shares = test.collect_shares(0..threshold, |signer| signer.sign_coin_share(ROUND + 1));
        assert_ne!(test.verifier.combine_coin(ROUND + 1, &shares).unwrap(), expected);
    }
}

#[test]
fn a_coin_share_is_compressed_and_combines_with_the_uncompressed_ones_of_stored_vertices() {
    let test = TestFederation::new(7);
    let mut shares = collect_coin_shares(&test, 0..3);
    let expected = test.verifier.combine_coin(ROUND, &shares).unwrap();
    let (point, padding) = shares[1].1.0.split_at(COMPRESSED_SHARE_BYTES);
    assert_eq!(padding, [0; 48]);
    shares[1].1.0 = min_sig::Signature::uncompress(point).unwrap().serialize();
    assert_eq!(test.verifier.combine_coin(ROUND, &shares), Ok(expected));
}

#[test]
fn only_the_combined_signature_verifies_as_a_coin() {
    let test = TestFederation::new(7);
    let signature = test.verifier.combine_coin(ROUND, &collect_coin_shares(&test, 0..3)).unwrap();
    assert!(test.verifier.verify_coin(ROUND, &signature));
    assert!(!test.verifier.verify_coin(ROUND + 1, &signature));
    let point = min_sig::Signature::uncompress(&signature.0).unwrap();
    let shifted_point = [point, find_small_order_point()].add().to_signature();
    assert!(!test.verifier.verify_coin(ROUND, &BlsSignature(shifted_point.compress())));
    for flag in [0x20, 0x40, 0x80] {
        let mut altered_signature = signature;
        altered_signature.0[0] ^= flag;
        assert!(!test.verifier.verify_coin(ROUND, &altered_signature), "{flag:#x}");
    }
}

#[test]
fn largest_committee_combines_its_most_distant_indexes() {
    let test = TestFederation::new(MAX_SERVER_COUNT);
    let combine = |shares: Shares| test.verifier.combine_coin(ROUND, &shares).unwrap();
    let distant_shares = collect_coin_shares(&test, (0..12).chain(694..1024));
    assert_eq!(combine(distant_shares), combine(collect_coin_shares(&test, 0..342)));
}

#[test]
fn small_order_component_never_changes_the_coin() {
    let test = TestFederation::new(31);
    let point = find_small_order_point();
    let mut rejection_count = 0;
    for index in 0..11 {
        let mut shares = collect_coin_shares(&test, index..index + 11);
        let expected = test.verifier.combine_coin(ROUND, &shares);
        add_point(&mut shares[index].1, point);
        // The component vanishes if the share's Lagrange coefficient is a multiple of its order.
        let result = test.verifier.combine_coin(ROUND, &shares);
        if result != expected {
            assert_eq!(find_coin_senders(&test, &shares), build_set([2 * index as u16]));
            rejection_count += 1;
        }
    }
    assert!(rejection_count > 0);
}

#[test]
fn invalid_coin_shares_are_named_exactly() {
    let test = TestFederation::new(31);
    let valid_shares = collect_coin_shares(&test, 0..11);
    let infinity = SignatureShare(std::array::from_fn(|index| if index == 0 { 0x40 } else { 0 }));
    let other_round = test.signers[3].sign_coin_share(ROUND + 1);
    for share in [SignatureShare::default(), SignatureShare([0xff; 96]), infinity, other_round] {
        for liars in [3..4, 0..10] {
            let mut shares = valid_shares.clone();
            liars.clone().for_each(|index| shares[usize::from(index)].1 = share);
            assert_eq!(find_coin_senders(&test, &shares), build_set(liars));
        }
    }
}

#[test]
fn swapped_coin_shares_are_named_although_their_sum_is_valid() {
    let test = TestFederation::new(31);
    let mut shares = collect_coin_shares(&test, 0..11);
    (shares[3].1, shares[4].1) = (shares[4].1, shares[3].1);
    assert_eq!(find_coin_senders(&test, &shares), build_set([3, 4]));
}

#[test]
fn invalid_certificate_shares_are_named_exactly() {
    let test = TestFederation::new(31);
    let statement = Statement::Checkpoint(build_checkpoint());
    let mut shares = test.collect_shares(5..26, |signer| signer.sign_statement(&statement));
    let find_senders = |shares: &Shares| {
        assert_eq!(test.verifier.aggregate_shares(&statement, shares), Err(InvalidShares));
        test.verifier.find_invalid_shares(&ShareSubject::Statement(statement), shares)
    };
    add_point(&mut shares[0].1, find_small_order_point());
    assert_eq!(find_senders(&shares), build_set([5]));
    shares[20].1 = test.signers[25].sign_coin_share(ROUND);
    assert_eq!(find_senders(&shares), build_set([5, 25]));
}

#[test]
fn every_subset_of_invalid_shares_is_named_although_their_errors_cancel() {
    let test = TestFederation::new(7);
    let statement = Statement::Checkpoint(build_checkpoint());
    let valid_shares = test.collect_shares(0..7, |signer| signer.sign_statement(&statement));
    for mask in (0..1u32 << 7).filter(|mask| mask.count_ones() != 1) {
        let liars: Vec<u16> = (0..7).filter(|index| mask >> index & 1 == 1).collect();
        let mut shares = valid_shares.clone();
        for (liar, next_liar) in liars.iter().zip(liars.iter().cycle().skip(1)) {
            shares[usize::from(*liar)].1 = valid_shares[usize::from(*next_liar)].1;
        }
        let found = test.verifier.find_invalid_shares(&ShareSubject::Statement(statement), &shares);
        assert_eq!(found, build_set(liars), "{mask:#b}");
    }
}

#[test]
fn altered_certificates_are_rejected_with_a_reason() {
    let test = TestFederation::new(6);
    let statement = Statement::Checkpoint(build_checkpoint());
    let aggregate = |indexes| {
        let shares = test.collect_shares(indexes, |signer| signer.sign_statement(&statement));
        test.verifier.aggregate_shares(&statement, &shares).unwrap()
    };
    let quorum = aggregate(0..5);
    assert_eq!(test.verifier.verify_quorum(&statement, &quorum), Ok(()));
    assert_eq!(test.verifier.verify_quorum(&statement, &aggregate(0..6)), Ok(()));

    for (signers, expected) in [
        (vec![0b1111], QuorumError::TooFewSigners { expected: 5, actual: 4 }),
        (vec![0b100_1111], QuorumError::UnknownSigner(ServerIndex(6))),
        (vec![0b1_1111, 0], QuorumError::BitmapSize { expected: 1, actual: 2 }),
        (vec![], QuorumError::BitmapSize { expected: 1, actual: 0 }),
        (vec![0xff; 200], QuorumError::BitmapSize { expected: 1, actual: 200 }),
        (vec![0b11_1110], QuorumError::InvalidSignature),
        (vec![0b11_1111], QuorumError::InvalidSignature),
    ] {
        let altered = QuorumSignature { signers, ..quorum.clone() };
        assert_eq!(test.verifier.verify_quorum(&statement, &altered), Err(expected));
    }

    let invalid = Err(QuorumError::InvalidSignature);
    let point = min_sig::Signature::uncompress(&quorum.signature.0).unwrap();
    let outside_subgroup = [point, find_small_order_point()].add().to_signature();
    for signature in [outside_subgroup.compress(), multiply(point, &[0]).compress(), [0; 48]] {
        let altered = QuorumSignature { signature: BlsSignature(signature), ..quorum.clone() };
        assert_eq!(test.verifier.verify_quorum(&statement, &altered), invalid);
    }
    let other_day = Statement::Checkpoint(Checkpoint { day: Day(6), ..build_checkpoint() });
    assert_eq!(test.verifier.verify_quorum(&other_day, &quorum), invalid);
    let other =
        TestFederation::with_parameters(6, Parameters { gc_depth: 41, ..Default::default() });
    assert_eq!(other.federation.genesis.servers, test.federation.genesis.servers);
    assert_eq!(other.verifier.verify_quorum(&statement, &quorum), invalid);
}

#[test]
fn inconsistent_genesis_keys_are_rejected() {
    for server_count in [1, 2, 4, 5, 10] {
        assert_eq!(verify_genesis_keys(&TestFederation::new(server_count).federation), Ok(()));
    }
    let test = TestFederation::new(7);
    let find_error = |alter: &dyn Fn(&mut Genesis)| {
        let mut genesis = test.federation.genesis.clone();
        alter(&mut genesis);
        verify_genesis_keys(&Federation::new(genesis).unwrap()).unwrap_err()
    };
    let (first, last) = (&test.federation.genesis.servers[0], ServerIndex(6));
    let error = find_error(&|genesis| genesis.servers[6].identity_key = IdentityKey::default());
    assert_eq!(error, GenesisKeyError::IdentityKey(last));
    let error =
        find_error(&|genesis| genesis.servers[6].proof_of_possession = first.proof_of_possession);
    assert_eq!(error, GenesisKeyError::CertificateKey(last));
    let error = find_error(&|genesis| genesis.servers[6].coin_key = BlsPublicKey::default());
    assert_eq!(error, GenesisKeyError::CoinKey(last));
    let error = find_error(&|genesis| genesis.servers[6].coin_key = first.coin_key);
    assert_eq!(error, GenesisKeyError::CoinPolynomial(2));
    let error = find_error(&|genesis| genesis.coin_public_key = first.coin_key);
    assert_eq!(error, GenesisKeyError::CoinPolynomial(2));
    let make_constant = |genesis: &mut Genesis| {
        genesis.servers.iter_mut().for_each(|member| member.coin_key = genesis.coin_public_key);
    };
    assert_eq!(find_error(&make_constant), GenesisKeyError::CoinPolynomial(2));
}

#[test]
fn secrets_round_trip_and_must_match_one_member() {
    let test = TestFederation::new(4);
    let [own, other] = [2, 3].map(|index| serde_json::to_value(&test.secrets[index]).unwrap());
    let replace_field = |field: &str| {
        let mut value = own.clone();
        value[field] = other[field].clone();
        let secrets = serde_json::from_str(&value.to_string()).unwrap();
        ServerSigner::new(&test.federation, &secrets).map(|signer| signer.get_server_index())
    };
    let index = ServerIndex(2);
    assert_eq!(replace_field("version"), Ok(index));
    assert_eq!(replace_field("coin_share"), Err(MembershipError::CoinShareMismatch(index)));
    assert_eq!(
        replace_field("certificate_key"),
        Err(MembershipError::CertificateKeyMismatch(index))
    );
    let error = ServerSigner::new(&TestFederation::new(5).federation, &test.secrets[2]).err();
    assert!(matches!(error, Some(MembershipError::UnknownIdentity(_))));

    let identity_key = test.federation.genesis.servers[2].identity_key;
    assert_eq!(format!("{:?}", test.secrets[2]), format!("ServerSecrets({identity_key})"));
    let future_text = own.to_string().replace("\"version\":1", "\"version\":2");
    let error = serde_json::from_str::<ServerSecrets>(&future_text).unwrap_err();
    assert!(error.to_string().contains("key file version is 2"));
}
