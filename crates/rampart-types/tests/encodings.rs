//! Pinned encodings, and seeded property tests of the decoders and the quorum arithmetic.

mod support;

use bytes::Bytes;
use proptest::{collection, prelude::*, sample::Index};
use rampart_types::{crypto::AccountSigner, *};
use support::*;

const FEDERATION_ID: FederationId = FederationId([9; 32]);

fn build_event(kind: EventKind, expiry_position: u64, body: &[u8]) -> Event {
    AccountSigner::for_test_account(1)
        .sign_event(&FEDERATION_ID, kind, Position(expiry_position), Nonce([2; 8]), body)
        .unwrap()
}

fn build_entries() -> [Entry; 2] {
    let event = build_event(EventKind::Post, 1000, b"hello");
    let content = EntryContent::Event { event, verdict: Verdict::AccountTooYoung };
    let day_end = EntryContent::DayEnd(Box::new(build_day_end()));
    [(7, content), (8, day_end)].map(|(position, content)| Entry {
        position: Position(position),
        day: Day(2),
        content,
    })
}

fn encode_entries(entries: &[Entry]) -> Vec<u8> {
    let mut bytes = Vec::new();
    entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
    bytes
}

fn build_vertex() -> Vertex {
    Vertex::new(build_vertex_body(1, 9), |_| Signature([8; 64]))
}

fn build_federation(version: u32) -> Federation {
    let build_member = |index: u8| GenesisServer {
        name: format!("server-{index}"),
        identity_key: IdentityKey([index; 32]),
        certificate_key: BlsPublicKey([index; 96]),
        proof_of_possession: BlsSignature([index + 10; 48]),
        coin_key: BlsPublicKey([index + 20; 96]),
    };
    let parameters = Parameters {
        wave_length: 6,
        leader_slot_count: 2,
        gc_depth: 40,
        round_payload_bytes: 100_000,
        replay_window: 1000,
        day_iterations: 2000,
        day_min_duration_ms: 3000,
        post_min_age: 3,
        moderation_min_age: 90,
        segment_bytes: 1 << 20,
        stripe_entry_count: 64,
        min_member_count: Some(3),
        ..Parameters::default().without_content_rules()
    };
    Federation::new(Genesis {
        version,
        parameters: if version == 1 { parameters.to_version_1_map() } else { parameters.to_map() },
        servers: (0..4).map(build_member).collect(),
        coin_public_key: BlsPublicKey([30; 96]),
        accounts: Some(ImportedAccounts { digest: Digest([31; 32]), count: 32 }),
    })
    .unwrap()
}

fn build_resume_states() -> [ResumeState; 3] {
    let digests =
        ControlDigests { control_state: Digest([1; 32]), sealed_segment: Digest([2; 32]) };
    [
        (5, ControlSummary::Dormant),
        (5, ControlSummary::Active { configuration_number: ConfigurationNumber(3), digests }),
        (0, ControlSummary::Final { next_configuration_digest: Digest([4; 32]), digests }),
    ]
    .map(|(round, control)| ResumeState {
        round: Round(round),
        control,
        ..ResumeState::default()
    })
}

#[test]
fn resume_states_round_trip_and_a_dormant_one_has_no_further_bytes() {
    let states = build_resume_states();
    assert_eq!(borsh::from_slice::<[ResumeState; 3]>(&encode(&states)).unwrap(), states);
    assert_eq!(encode(&states[0]), encode(&(u64::MAX, Round(5), 0u32, ServerSet::default())));
}

/// A difference here breaks stored logs or other releases, and needs a new format version.
#[test]
fn encodings_are_pinned() {
    let hash = |bytes: &[u8]| Digest::compute_sha256(&[bytes]);
    let (event, entries) = (build_event(EventKind::Post, 1000, b"hello"), build_entries());
    let checkpoint = Statement::Checkpoint(build_checkpoint()).build_message(&FEDERATION_ID);
    let [dormant_state, active_state, final_state] = build_resume_states();
    let digests = [
        ("vertex", hash(&encode(&build_vertex()))),
        ("vertex_digest", *build_vertex().get_digest()),
        ("event", hash(event.as_bytes())),
        ("event_id", Digest(event.get_id().0)),
        ("entries", hash(&encode_entries(&entries))),
        ("event_leaf", entries[0].compute_leaf_hash()),
        ("day_end_leaf", entries[1].compute_leaf_hash()),
        ("checkpoint", hash(&checkpoint)),
        ("federation_id", Digest(build_federation(1).id.0)),
        ("version_2_federation_id", Digest(build_federation(2).id.0)),
        ("first_day_seed", day_proof::compute_first_seed(&FEDERATION_ID)),
        ("next_day_seed", day_proof::compute_next_seed(&FEDERATION_ID, &build_day_end())),
        ("dormant_resume_digest", dormant_state.compute_digest()),
        ("active_resume_digest", active_state.compute_digest()),
        ("final_resume_digest", final_state.compute_digest()),
        ("final_resume_state", hash(&encode(&final_state))),
    ];
    let actual = digests.map(|(name, digest)| format!("{name} {digest}\n")).concat();
    assert!(actual == include_str!("pinned_encodings.txt"), "the digests are now:\n{actual}");
}

#[test]
fn thresholds_hold_at_every_committee_size() {
    assert_eq!((Committee::new(0), Committee::new(MAX_SERVER_COUNT + 1)), (None, None));
    for size in 1..=MAX_SERVER_COUNT {
        let committee = Committee::new(size).unwrap();
        let (faulty, quorum) = (committee.get_max_faulty(), committee.get_quorum());
        assert!(3 * faulty < size && size <= 3 * (faulty + 1));
        assert!(quorum + faulty <= size, "honest servers form a quorum");
        assert!(2 * quorum - size > faulty, "two quorums share an honest server");
        assert!(quorum - faulty >= committee.get_weak_quorum(), "a quorum yields the coin");
        assert!((faulty + 1..=quorum).contains(&committee.get_majority()));
        assert_eq!(committee.to_set().len(), size);
    }
}

fn generate_indexes() -> impl Strategy<Value = std::collections::BTreeSet<u16>> {
    let generate_set = |max_count| collection::btree_set(0..MAX_SERVER_COUNT as u16, 0..max_count);
    prop_oneof![generate_set(4), generate_set(80), generate_set(600)]
}

/// Generates `valid_bytes` with a few bytes overwritten, and sometimes truncated.
fn generate_mutations(valid_bytes: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let writes = collection::vec(any::<(Index, u8)>(), 0..4);
    (writes, proptest::option::weighted(0.2, any::<Index>())).prop_map(move |(writes, length)| {
        let mut bytes = valid_bytes.clone();
        writes.into_iter().for_each(|(index, value)| *index.get_mut(&mut bytes) = value);
        bytes.truncate(length.map_or(usize::MAX, |length| length.index(valid_bytes.len())));
        bytes
    })
}

proptest! {
    #![proptest_config(get_seeded_config())]

    #[test]
    fn server_set_matches_a_tree_set(left in generate_indexes(), right in generate_indexes()) {
        let (set, other) = (build_set(left.clone()), build_set(right.clone()));
        prop_assert!(set.iter().map(|server| server.0).eq(left.iter().copied()));
        prop_assert_eq!((set.len(), set.is_subset(&other)), (left.len(), left.is_subset(&right)));
        prop_assert_eq!(set | other, build_set(&left | &right));
        prop_assert_eq!(set & other, build_set(&left & &right));
        prop_assert_eq!(set - other, build_set(&left - &right));
        prop_assert_eq!(borsh::from_slice::<ServerSet>(&encode(&set))?, set);
        prop_assert_eq!(ServerSet::from_bitmap(&set.to_bitmap(MAX_SERVER_COUNT)), Some(set));
    }

    #[test]
    fn decoded_server_set_reencodes_no_longer(bytes in collection::vec(any::<u8>(), 0..260)) {
        let mut remainder = &bytes[..];
        if let Ok(set) = <ServerSet as borsh::BorshDeserialize>::deserialize(&mut remainder) {
            prop_assert!(encode(&set).len() <= bytes.len() - remainder.len());
            prop_assert_eq!(borsh::from_slice::<ServerSet>(&encode(&set))?, set);
        }
    }

    #[test]
    fn events_that_are_hashed_together_have_their_own_hashes(
        body_lengths in collection::vec(prop_oneof![6 => Just(40), 3 => 0..700_usize, 1 => 0..MAX_BODY_BYTES], 0..300),
    ) {
        let header = build_event(EventKind::Vote, 1, &[]).get_header();
        let build = |(index, length): (usize, &usize)| {
            Event::new(&FEDERATION_ID, &header, &vec![index as u8; *length], |_| Signature::default())
        };
        let events = body_lengths.iter().enumerate().map(build).collect::<Result<Vec<_>, _>>()?;
        let encode_batch = |events: &[Event]| {
            let parts: Vec<_> = events.iter().map(|event| &event.as_bytes()[..]).collect();
            (BatchHeader::compute(&parts.concat()), Bytes::from(parts.concat()))
        };
        let mut payloads: Vec<_> = events.chunks(20).map(encode_batch).collect();
        payloads.insert(0, (BatchHeader::compute(&[1]), Bytes::from_static(&[1])));
        let batches = Batch::decode_each(&FEDERATION_ID, payloads);
        prop_assert!(batches[0].is_err());
        let decoded: Vec<_> = batches.into_iter().flatten().flat_map(|batch| batch.events).collect();
        prop_assert_eq!(decoded, events);
    }

    #[test]
    fn event_round_trips(
        kind in 0..EventKind::ALL.len(),
        expiry_position in 0..=MAX_JSON_INTEGER,
        body_length in prop_oneof![0..300_usize, Just(MAX_BODY_BYTES)],
    ) {
        let event = build_event(EventKind::ALL[kind], expiry_position, &vec![7; body_length]);
        for encoded_count in [0, 2] {
            let bytes = event.as_bytes().repeat(encoded_count);
            let actual = Batch::decode_and_append(&FEDERATION_ID, bytes, [&event; 3].into_iter())?;
            let expected = Batch::decode(&FEDERATION_ID, event.as_bytes().repeat(encoded_count + 3).into())?;
            prop_assert_eq!((actual.header, actual.events), (expected.header, expected.events));
        }
        let buffers = vec![event.as_bytes().clone(); 40];
        prop_assert_eq!(Event::decode_each(&FEDERATION_ID, buffers)?, vec![event.clone(); 40]);
        prop_assert_eq!(Event::decode_all(&FEDERATION_ID, event.as_bytes().clone())?, [event]);
    }

    #[test]
    fn mutated_event_is_rejected_or_has_another_identity(
        bytes in generate_mutations(build_event(EventKind::Vote, 5, b"body").as_bytes().to_vec()),
    ) {
        let original = build_event(EventKind::Vote, 5, b"body");
        if let Ok(event) = Event::decode_next(&FEDERATION_ID, &mut Bytes::from(bytes.clone())) {
            prop_assert!(bytes.starts_with(event.as_bytes()));
            prop_assert!(event.get_header().expiry_position.0 <= MAX_JSON_INTEGER);
            let get_identity = |event: &Event| (event.get_id(), event.get_signature());
            prop_assert_eq!(get_identity(&event) == get_identity(&original), event == original);
        }
    }

    #[test]
    fn mutated_entries_are_rejected_or_have_other_leaves(
        bytes in generate_mutations(encode_entries(&build_entries())),
    ) {
        match Entry::decode_all(&FEDERATION_ID, Position(7), bytes.clone().into()) {
            Ok(entries) => {
                prop_assert_eq!(encode_entries(&entries), bytes);
                for (entry, original) in entries.iter().zip(&build_entries()) {
                    let is_same_leaf = entry.compute_leaf_hash() == original.compute_leaf_hash();
                    prop_assert_eq!(is_same_leaf, entry == original);
                }
            }
            Err(_) => prop_assert_ne!(bytes, encode_entries(&build_entries())),
        }
    }

    #[test]
    fn mutated_vertex_is_rejected_or_has_another_digest(
        bytes in generate_mutations(encode(&build_vertex())),
    ) {
        let (original, federation) = (build_vertex(), build_federation(2));
        prop_assert_eq!(original.validate(&federation), Ok(()));
        match borsh::from_slice::<Vertex>(&bytes) {
            Ok(vertex) => {
                prop_assert_eq!(vertex.get_digest() == original.get_digest(), *vertex == *original);
                prop_assert_eq!(&borsh::from_slice::<Vertex>(&encode(&vertex))?, &vertex);
                if vertex.validate(&federation).is_ok() {
                    prop_assert!(federation.committee.contains(vertex.author));
                    prop_assert!(vertex.get_strong_parents().len() >= 3);
                }
            }
            Err(_) => prop_assert_ne!(bytes, encode(&original)),
        }
    }
}

#[test]
fn vertex_with_more_edge_groups_than_any_gc_depth_does_not_decode() {
    let decode_vertex = |group_count: u64| {
        let mut body = build_vertex_body(0, 5);
        body.edges = vec![body.edges[0].clone(); group_count as usize];
        borsh::from_slice::<Vertex>(&encode(&Vertex::new(body, |_| Signature([0; 64]))))
    };
    assert_eq!(decode_vertex(1000).unwrap().edges.len(), 1000);
    let error = decode_vertex(1001).unwrap_err();
    assert!(error.to_string().contains("1001 edge groups"), "{error}");
}

#[test]
fn day_end_length_matches_the_encoding_for_each_possible_bitmap() {
    for bitmap_length in 0..=MAX_SERVER_COUNT / 8 + 1 {
        let mut day_end = build_day_end();
        day_end.certificate.quorum.signers = vec![1; bitmap_length];
        let bytes = encode(&day_end);
        let expected = (1..=128).contains(&bitmap_length).then_some(bytes.len());
        assert_eq!(DayEnd::get_encoded_length(&bytes), expected);
        assert_eq!(DayEnd::get_encoded_length(&bytes.repeat(2)), expected);
        assert!((0..bytes.len()).all(|end| DayEnd::get_encoded_length(&bytes[..end]).is_none()));
    }
}
