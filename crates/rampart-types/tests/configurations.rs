//! Genesis versions, changes of a configuration, and the assignment of fragments.

use rampart_types::*;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;

fn build_server(index: usize) -> GenesisServer {
    let key = Digest::compute_blake3(&index.to_le_bytes()).0;
    GenesisServer {
        name: format!("server-{index}"),
        identity_key: IdentityKey(key),
        certificate_key: BlsPublicKey(key.repeat(3).try_into().unwrap()),
        proof_of_possession: BlsSignature::default(),
        coin_key: BlsPublicKey::default(),
    }
}

fn build_genesis(server_count: usize) -> Genesis {
    Genesis {
        version: GENESIS_VERSION,
        parameters: Parameters::default().to_map(),
        servers: (0..server_count).map(build_server).collect(),
        coin_public_key: BlsPublicKey::default(),
        accounts: None,
    }
}

fn build_configuration(member_count: usize) -> Configuration {
    Configuration::from_genesis(&build_genesis(member_count)).unwrap()
}

/// Removes the members at `removed_indexes`, and adds the servers with `added_indexes`.
fn build_change(
    configuration: &Configuration,
    removed_indexes: std::ops::Range<usize>,
    added_indexes: std::ops::Range<usize>,
) -> ConfigurationChange {
    ConfigurationChange {
        removed_members: configuration.members[removed_indexes].iter().map(|it| it.id).collect(),
        members: added_indexes.map(|index| Member::from(&build_server(index))).collect(),
        dealings_digest: Some(Digest::default()),
        ..configuration.create_empty_change()
    }
}

fn assert_disjoint_shards(configuration: &Configuration) {
    let committee = configuration.get_committee();
    let shard_size = committee.get_shard_fragment_count();
    let mut all_indexes = BTreeSet::new();
    for member in committee.iter() {
        let indexes = configuration.assignment.get_fragment_indexes(member);
        assert!(indexes.is_sorted() && indexes.len() == shard_size);
        assert!(
            indexes.iter().all(|it| usize::from(*it) < FRAGMENT_COUNT && all_indexes.insert(it))
        );
    }
    assert!(committee.get_weak_quorum() * shard_size >= DECODING_FRAGMENT_COUNT);
}

#[test]
fn version_1_genesis_has_the_values_of_upgraded_federations_and_refuses_new_names() {
    let mut genesis = Genesis { version: 1, ..build_genesis(400) };
    let error = Federation::new(genesis.clone()).unwrap_err().to_string();
    assert_eq!(error, "genesis parameter \"drop_rejected_bodies\" does not exist in version 1");
    genesis.parameters = Parameters::default().to_version_1_map();
    let parameters = Federation::new(genesis).unwrap().parameters;
    assert_eq!(parameters, parameters.clone().without_content_rules());
    let Parameters { segment_bytes, stripe_entry_count, min_member_count, .. } = parameters;
    assert_eq!((segment_bytes, stripe_entry_count, min_member_count), (1 << 28, 4096, Some(360)));
}

#[test]
fn shards_are_disjoint_and_any_weak_quorum_decodes_at_every_size() {
    (1..=MAX_SERVER_COUNT).for_each(|count| assert_disjoint_shards(&build_configuration(count)));
}

#[test]
fn replacement_takes_the_indexes_of_the_removed_member() {
    let first = build_configuration(400);
    let second = first.apply_change(&build_change(&first, 5..6, 400..402)).unwrap();
    let shards = [4, 5, 399, 400].map(|it| second.assignment.get_fragment_indexes(ServerIndex(it)));
    assert_eq!(shards, [[12, 13, 14], [18, 19, 20], [15, 16, 17], [1200, 1201, 1202]]);
}

#[test]
fn remaining_members_keep_their_lowest_indexes_through_random_changes() {
    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
    let (mut previous, mut server_count) = (build_configuration(4), 4);
    for _ in 0..200 {
        let max_count = 1 << rng.random_range(1..=10);
        let next_count = rng.random_range(2..=max_count);
        let kept_count = rng.random_range(0..=previous.members.len().min(next_count - 1));
        let added_indexes = server_count..server_count + next_count - kept_count;
        server_count = added_indexes.end;
        let change = build_change(&previous, 0..previous.members.len() - kept_count, added_indexes);
        let next = previous.apply_change(&change).unwrap();
        assert_disjoint_shards(&next);
        for (index, member) in next.iter_members().take(kept_count) {
            let shard = next.assignment.get_fragment_indexes(index);
            let previous_index = previous.find_member(&member.id).unwrap();
            let previous_shard = previous.assignment.get_fragment_indexes(previous_index);
            assert!(previous_shard.iter().take(shard.len()).all(|it| shard.contains(it)));
        }
        previous = next;
    }
}

#[test]
fn change_that_does_not_fit_is_refused() {
    let configuration = build_configuration(4);
    let find_error = |edit: &dyn Fn(&mut ConfigurationChange)| {
        let mut change = build_change(&configuration, 0..1, 4..5);
        edit(&mut change);
        configuration.apply_change(&change).unwrap_err()
    };
    let id = configuration.members[0].id;
    assert_eq!(
        find_error(&|it| it.removed_members.push(id)),
        ConfigurationError::UnknownMember(id)
    );
    assert_eq!(find_error(&|it| it.dealings_digest = None), ConfigurationError::DealingsDigest);
    let key = configuration.members[1].certificate_key;
    let error = find_error(&|it| it.members[0].certificate_key = key);
    assert_eq!(error, ConfigurationError::DuplicateKey(3));
    let error = find_error(&|it| *it = build_change(&configuration, 0..4, 0..0));
    assert_eq!(error, ConfigurationError::MemberCount(0));
}
