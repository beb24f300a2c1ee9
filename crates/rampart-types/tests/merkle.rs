//! The Merkle tree against the known answers of Certificate Transparency's RFC 6962 tests.

use rampart_types::{Digest, merkle::*};
use std::{collections::BTreeMap, convert::Infallible};

const LEAVES: [&str; 8] = [
    "",
    "00",
    "10",
    "2021",
    "3031",
    "40414243",
    "5051525354555657",
    "606162636465666768696a6b6c6d6e6f",
];
const ROOTS: [&str; 9] = [
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
    "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d",
    "fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125",
    "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77",
    "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7",
    "4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4",
    "76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef",
    "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c",
    "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328",
];

struct Tree {
    nodes: BTreeMap<(u8, u64), Digest>,
    /// The root at each size.
    roots: Vec<Digest>,
}

impl Tree {
    fn new(leaves: impl IntoIterator<Item = Vec<u8>>) -> Self {
        let mut frontier = MerkleFrontier::default();
        let mut tree = Self { nodes: BTreeMap::new(), roots: vec![frontier.compute_root()] };
        for leaf in leaves {
            let subtree_roots = frontier.get_subtree_roots().to_vec();
            frontier = MerkleFrontier::new(frontier.get_size(), subtree_roots).unwrap();
            frontier.push_and_visit(
                Digest::compute_sha256(&[&[0], &leaf]),
                |level, index, hash| {
                    tree.nodes.insert((level, index), *hash);
                },
            );
            tree.roots.push(frontier.compute_root());
        }
        tree
    }

    fn get_reader(&self, size: u64) -> impl FnMut(u8, u64) -> Result<Digest, Infallible> {
        move |level, index| {
            assert!((index + 1) << level <= size);
            Ok(self.nodes[&(level, index)])
        }
    }
}

fn parse_digests(texts: &[&str]) -> Vec<Digest> {
    texts.iter().map(|text| text.parse().unwrap()).collect()
}

#[test]
fn roots_and_proofs_match_known_answers() {
    let tree = Tree::new(LEAVES.map(|leaf| hex::decode(leaf).unwrap()));
    assert_eq!(tree.roots, parse_digests(&ROOTS));
    let expected = parse_digests(&[
        "bc1a0643b12e4d2d7c77918f44e0f4f79a838b6cf9ec5b5c283e1f4d88599e6b",
        "ca854ea128ed050b41b35ffc1b87b8eb2bde461e9e3b5596ece6b9d5975a0ae0",
        ROOTS[4],
    ]);
    assert_eq!(prove_inclusion(5, 8, tree.get_reader(8)), Ok(expected));
    let expected = parse_digests(&[
        "0ebc5d3437fbe2db158b9f126a1d118e308181031d0a949f8dededebc558ef6a",
        "ca854ea128ed050b41b35ffc1b87b8eb2bde461e9e3b5596ece6b9d5975a0ae0",
        ROOTS[4],
    ]);
    assert_eq!(prove_consistency(6, 8, tree.get_reader(8)), Ok(expected));
}

/// Asserts that `verify` accepts `proof` and rejects it when altered, extended or truncated.
fn assert_only_proof(proof: &[Digest], verify: impl Fn(&[Digest]) -> Result<(), MerkleError>) {
    assert_eq!(verify(proof), Ok(()));
    assert_eq!(verify(&[proof, &[Digest::default()]].concat()), Err(MerkleError::InvalidProof));
    for index in 0..proof.len() {
        let mut altered = proof.to_vec();
        altered[index].0[0] ^= 1;
        assert_eq!(verify(&altered), Err(MerkleError::InvalidProof));
        assert_eq!(verify(&proof[..index]), Err(MerkleError::InvalidProof));
    }
}

#[test]
fn every_proof_of_small_trees_verifies() {
    let tree = Tree::new((0..40).map(|index| vec![index]));
    for size in 1..=40 {
        let root = &tree.roots[size as usize];
        for index in 0..size {
            let leaf = &tree.nodes[&(0, index)];
            let proof = prove_inclusion(index, size, tree.get_reader(size)).unwrap();
            assert_only_proof(&proof, |proof| verify_inclusion(leaf, index, size, root, proof));
            let (old_size, old_root) = (index + 1, &tree.roots[index as usize + 1]);
            let proof = prove_consistency(old_size, size, tree.get_reader(size)).unwrap();
            assert_only_proof(&proof, |proof| {
                verify_consistency(old_size, old_root, size, root, proof)
            });
        }
    }
}

#[test]
fn invalid_arguments_and_read_errors_are_reported() {
    let digest = Digest::default();
    assert!(MerkleFrontier::new(3, vec![digest]).is_err());
    let error = MerkleError::LeafIndex { leaf_index: 0, tree_size: 0 };
    assert_eq!(verify_inclusion(&digest, 0, 0, &digest, &[]), Err(error));
    let error = MerkleError::OldSize { old_size: 0, new_size: 1 };
    assert_eq!(verify_consistency(0, &digest, 1, &digest, &[]), Err(error));
    let fail_read = |_, _| Err("read failed");
    assert_eq!(
        prove_inclusion(0, u64::MAX, fail_read),
        Err(MerkleError::TreeSize(u64::MAX).into())
    );
    assert_eq!(prove_inclusion(0, 2, fail_read), Err(ProveError::Read("read failed")));
}

#[test]
fn extending_by_many_leaves_equals_pushing_each() {
    let leaves: Vec<_> = (0..200u8).map(|index| Digest::compute_sha256(&[&[index]])).collect();
    for step in 1..70 {
        let (mut expected, mut actual) = (MerkleFrontier::default(), MerkleFrontier::default());
        for chunk in leaves.chunks(step).chain([&[][..]]) {
            let mut expected_levels = Vec::new();
            for leaf in chunk {
                expected.push_and_visit(*leaf, |level, _, hash| {
                    if let Some(index) = usize::from(level).checked_sub(1) {
                        expected_levels.resize(expected_levels.len().max(index + 1), Vec::new());
                        expected_levels[index].push(*hash);
                    }
                });
            }
            assert_eq!((actual.extend(chunk), &actual), (expected_levels, &expected));
        }
    }
}
