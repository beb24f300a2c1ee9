//! Fragments of one stripe, as a peer or a shard store gives them.

use crate::decode_and_reencode;
use rampart_types::fragments::{FragmentSet, VerifiedFragments, encode_stripe};
use rampart_types::{Digest, FRAGMENT_COUNT, encode};
use std::sync::LazyLock;

const STRIPE: &[u8] = b"entries";

static ALL_FRAGMENTS: LazyLock<(Digest, VerifiedFragments)> = LazyLock::new(|| {
    let (root, set) = encode_stripe(STRIPE, &Vec::from_iter(0..FRAGMENT_COUNT as u16));
    (root, set.verify(STRIPE.len(), &root).unwrap())
});

pub fn check_input(input: &[u8]) -> bool {
    let (root, all_fragments) = &*ALL_FRAGMENTS;
    let set = decode_and_reencode::<FragmentSet>(input);
    let Some(set) = set.filter(|set| set.verify(STRIPE.len(), root).is_some()) else {
        return false;
    };
    assert_eq!(set, all_fragments.select_fragments(|index| set.get_indexes().contains(&index)));
    true
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    [&[0][..], &[4, 5, 2047]].map(|indexes| encode(&encode_stripe(STRIPE, indexes).1)).into()
}
