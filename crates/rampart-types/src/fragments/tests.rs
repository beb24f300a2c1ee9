use super::*;
use crate::{Assignment, Committee, MAX_SERVER_COUNT, ServerIndex};
use commonware_cryptography::reed_solomon::engine::{Naive, Scalar};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

fn create_stripe(length: usize) -> Vec<u8> {
    let mut stripe = vec![0; length];
    ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut stripe);
    stripe
}

#[test]
fn any_256_fragments_decode_a_stripe_and_255_do_not() {
    let all_indexes: Vec<_> = (0..FRAGMENT_COUNT as u16).collect();
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for length in [1, 16_384, 16_385, 262_144, 262_145, 876_544, 2_500_000] {
        let stripe = create_stripe(length);
        let (root, set) = encode_stripe(&stripe, &all_indexes);
        let all_fragments = set.verify(length, &root).unwrap();
        let indexes = all_fragments.iter_indexes().sample(&mut random, DECODING_FRAGMENT_COUNT);
        let receive_fragment =
            |index| all_fragments.select_fragments(|it| it == index).verify(length, &root).unwrap();
        let mut fragments = receive_fragment(indexes[0]);
        for index in &indexes[1..] {
            assert_eq!(fragments.decode_stripe(), None);
            fragments.merge(receive_fragment(*index));
        }
        assert!(fragments.decode_stripe() == Some(stripe), "length {length}");
    }
}

#[test]
fn any_weak_quorum_of_shards_has_enough_distinct_fragments() {
    for committee in (1..=MAX_SERVER_COUNT).filter_map(Committee::new) {
        let count = committee.get_shard_fragment_count();
        assert!(count * committee.get_weak_quorum() >= DECODING_FRAGMENT_COUNT);
        assert!(count * committee.get_size() <= FRAGMENT_COUNT);
    }
}

#[test]
fn every_change_of_a_fragment_set_is_rejected() {
    let stripe = create_stripe(270_000);
    let (root, set) = encode_stripe(&stripe, &[3, 4, 2047]);
    let is_valid = |indexes: &[u16], bytes: &[u8]| {
        FragmentSet::from_parts(indexes.into(), bytes.into()).verify(stripe.len(), &root).is_some()
    };
    assert!(is_valid(&set.indexes, &set.bytes));
    for offset in 0..set.bytes.len() {
        let mut bytes = set.bytes.clone();
        bytes[offset] ^= 1;
        assert!(!is_valid(&set.indexes, &bytes), "offset {offset}");
        assert!(!is_valid(&set.indexes, &set.bytes[..offset]));
    }
    for indexes in [&[][..], &[3, 5, 2047], &[4, 3, 2047], &[3, 3, 2047], &[3, 4, 2048], &[65_535]]
    {
        assert!(!is_valid(indexes, &set.bytes), "{indexes:?}");
    }
    assert!(!is_valid(&[], &[]));
    assert!(set.verify(stripe.len() + 16_384, &root).is_none());
}

/// A new version of the codec must keep this root, because sealed tables hold its results.
#[test]
fn all_engines_compute_the_pinned_fragment_root() {
    let stripe = create_stripe(280_000);
    let expected = encode_stripe(&stripe, &[0, 1000]);
    assert_eq!(
        expected.0.to_string(),
        "3ed5ea4424fe3d8c5b7e3e62a1eca5e35c6d094bd0ee72d773a42f65a187ea65"
    );
    let to_set = |it: Encoding| append_proof(&[0, 1000], it.fragments, &it.levels);
    assert_eq!(to_set(encode_with_engine(&stripe, &[0, 1000], Scalar::new())), expected);
    assert_eq!(to_set(encode_with_engine(&stripe, &[0, 1000], Naive::new())), expected);
}

#[test]
fn the_cache_changes_no_result() {
    let compute_results = || {
        let mut results = Vec::new();
        for (length, step) in [(1, 8), (700, 8), (700, 3), (40_000, 7), (700, 8), (70_000, 8)] {
            let indexes = Vec::from_iter((0..FRAGMENT_COUNT as u16).step_by(step));
            let (root, mut set) = encode_stripe(&create_stripe(length), &indexes);
            assert!(set.is_valid(length, &root) && !set.is_valid(length, &Digest::default()));
            let stripe = set.verify(length, &root).unwrap().decode_stripe();
            results.push((root, set.clone(), stripe));
            set.bytes[100] ^= 1;
            assert!(!set.is_valid(length, &root));
        }
        results
    };
    assert!(crate::memoization::run_with_cache(compute_results) == compute_results());
}

#[test]
fn a_shard_of_400_members_is_below_1_5_percent_of_its_stripe() {
    let stripe = create_stripe(4096 * 214);
    let assignment = Assignment::new(Committee::new(400).unwrap());
    for member in [0, 85, 341, 399].map(ServerIndex) {
        let (_, set) = encode_stripe(&stripe, assignment.get_fragment_indexes(member));
        assert!(set.as_bytes().len() * 1000 < stripe.len() * 13);
    }
}

/// Stored shards have their proofs in this order.
#[test]
fn a_proof_has_the_missing_siblings_of_all_ancestors_in_ascending_order() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for count in [0, 1, 2, 3, 16, 128, 700, FRAGMENT_COUNT - 1, FRAGMENT_COUNT] {
        let mut indexes = (0..FRAGMENT_COUNT as u16).sample(&mut random, count);
        indexes.sort();
        let is_ancestor = |node: u16| {
            let shift = FRAGMENT_COUNT.ilog2() - node.ilog2();
            indexes.iter().any(|index| (FRAGMENT_COUNT as u16 + index) >> shift == node)
        };
        let nodes = 2..2 * FRAGMENT_COUNT as u16;
        let expected = Vec::from_iter(nodes.filter(|it| is_ancestor(it ^ 1) && !is_ancestor(*it)));
        assert_eq!(list_proof_nodes(&indexes), expected, "{count} fragments");
    }
}
