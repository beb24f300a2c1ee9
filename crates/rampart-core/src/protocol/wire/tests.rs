//! Round trips, sizes and malformed input of the link encoding.

use super::*;
use crate::protocol::Payload;
use proptest::prelude::*;
use rampart_types::*;

fn build_set(indexes: impl IntoIterator<Item = u16>) -> ServerSet {
    indexes.into_iter().map(ServerIndex).collect()
}

/// Draws a set of any density in a committee of any size.
fn draw_set() -> impl Strategy<Value = ServerSet> {
    let indexes = prop::collection::vec(any::<u16>(), 0..600);
    (1..=MAX_SERVER_COUNT as u16, indexes, 0..4usize, any::<bool>()).prop_map(
        |(size, indexes, shift, is_complement)| {
            let count = indexes.len() >> (3 * shift);
            let set = build_set(indexes.into_iter().take(count).map(|index| index % size));
            if is_complement { ServerSet::from_prefix(size.into()) - set } else { set }
        },
    )
}

prop_compose! {
    fn draw_group()(
        depth in any::<u16>(), parents in draw_set(), unacknowledged in draw_set(),
        digest in any::<[u8; 32]>(),
    ) -> EdgeGroup {
        EdgeGroup { depth, parents, unacknowledged, parents_digest: Digest(digest) }
    }
}

prop_compose! {
    /// Draws a vertex that need not be valid, and the payload of its batch.
    fn draw_vertex()(
        (round, shift, author) in (any::<u64>(), 0..64u32, any::<u16>()),
        edges in prop::collection::vec(draw_group(), 0..5),
        suspected in draw_set(),
        payload in prop::option::of(prop::collection::vec(any::<u8>(), 0..300)),
        (mut share, is_compressed) in (any::<[u8; 96]>(), any::<bool>()),
        signers in prop::option::of(prop::collection::vec(any::<u8>(), 0..128)),
        signature in any::<[u8; 64]>(),
    ) -> (Vertex, Option<Vec<u8>>) {
        if is_compressed {
            share[COMPRESSED_SHARE_BYTES..].fill(0);
        }
        let build_certificate = |signers| {
            let quorum = QuorumSignature { signers, signature: BlsSignature([7; 48]) };
            Box::new(DayCertificate { day: Day(3), proof_digest: Digest([5; 32]), quorum })
        };
        let body = VertexBody {
            round: Round(round >> shift),
            author: ServerIndex(author),
            edges,
            suspected,
            batch: payload.as_deref().map(BatchHeader::compute),
            coin_share: SignatureShare(share),
            day_certificate: signers.map(build_certificate),
        };
        (Vertex::new(body, |_| Signature(signature)), payload)
    }
}

fn build_batch(payload: Vec<u8>) -> Message {
    Message::Consensus(ConsensusMessage::Batch(Payload(payload.into())))
}

fn build_proposal(vertex: &Message, batch: &Message) -> Vec<u8> {
    let bytes = encode_message(vertex);
    [&bytes[..bytes.len() - BATCH_HEADER_BYTES], &encode_message(batch)].concat()
}

proptest! {
    #[test]
    fn every_vertex_regains_its_canonical_bytes(
        (vertex, payload) in draw_vertex(),
        number in prop_oneof![Just(0), any::<u32>()],
    ) {
        let message = build_message(ConfigurationNumber(number), vertex);
        let canonical = encode(&message);
        for bytes in [&encode_message(&message), &canonical] {
            prop_assert_eq!(&encode(&decode_message(bytes).unwrap()), &canonical);
        }
        if let Some(batch) = payload.map(build_batch) {
            let decoded = decode_proposal(&build_proposal(&message, &batch)).unwrap();
            prop_assert_eq!(decoded.map(|(it, _)| encode(&it)), [canonical, encode(&batch)]);
        }
    }

    #[test]
    fn a_truncated_or_extended_vertex_is_refused(
        (vertex, _) in draw_vertex(),
        length in any::<prop::sample::Index>(),
    ) {
        let bytes = encode_message(&build_message(ConfigurationNumber(0), vertex));
        prop_assert!(decode_message(&bytes[..length.index(bytes.len())]).is_err());
        prop_assert!(decode_message(&[&bytes[..], &[0]].concat()).is_err());
    }
}

/// Returns a vertex of one of 400 servers, with 20 late parents that a weak group references.
fn build_typical_vertex(payload: &[u8]) -> Vertex {
    let late = build_set((0..400).step_by(20));
    let build_group = |depth, parents, unacknowledged| EdgeGroup {
        depth,
        parents,
        unacknowledged,
        parents_digest: Digest([1; 32]),
    };
    let strong_parents = ServerSet::from_prefix(400) - late;
    let mut coin_share = SignatureShare::default();
    coin_share.0[..COMPRESSED_SHARE_BYTES].fill(1);
    let body = VertexBody {
        round: Round(100_000_000),
        author: ServerIndex(399),
        edges: vec![
            build_group(1, strong_parents, build_set([7, 130, 333])),
            build_group(2, late, ServerSet::EMPTY),
        ],
        suspected: ServerSet::EMPTY,
        batch: Some(BatchHeader::compute(payload)),
        coin_share,
        day_certificate: None,
    };
    Vertex::new(body, |_| Signature([1; 64]))
}

#[test]
fn a_typical_vertex_in_a_proposal_takes_three_fifths_of_its_canonical_size() {
    let vertex = build_message(ConfigurationNumber(0), build_typical_vertex(b"events"));
    let [(_, byte_count), _] =
        decode_proposal(&build_proposal(&vertex, &build_batch(b"events".into()))).unwrap();
    assert_eq!((byte_count, encode(&vertex).len()), (223, 383));
}

#[test]
fn a_proposal_needs_a_small_batch_and_another_batch_changes_the_digest() {
    let vertex = build_message(ConfigurationNumber(0), build_typical_vertex(b"events"));
    let large_batch = build_batch(vec![0; MAX_PROPOSAL_BATCH_BYTES + 1]);
    for message in [large_batch, Message::Consensus(ConsensusMessage::Blocked)] {
        assert!(decode_proposal(&build_proposal(&vertex, &message)).is_err());
    }
    let [(decoded, _), _] =
        decode_proposal(&build_proposal(&vertex, &build_batch(b"others".into()))).unwrap();
    assert_ne!(encode(&decoded), encode(&vertex));
}

#[test]
fn only_a_vertex_and_its_own_batch_form_a_proposal() {
    let [first, second] = [b"1", b"2"].map(|payload| BatchHeader::compute(payload));
    let mut parts =
        vec![None, Some(ProposalPart::Vertex(second)), Some(ProposalPart::Batch(first))];
    assert_eq!(ProposalPart::find_proposal(parts.iter().copied()), None);
    parts.push(Some(ProposalPart::Batch(second)));
    assert_eq!(ProposalPart::find_proposal(parts.iter().copied()), Some((1, 3)));
}

#[test]
fn counts_above_their_limits_are_refused() {
    let vertex = build_typical_vertex(b"events");
    let edges = vec![vertex.edges[1].clone(); MAX_GC_DEPTH as usize + 1];
    let vertex = Vertex::new(VertexBody { edges, ..(*vertex).clone() }, |_| Signature([1; 64]));
    let error = decode_message(&encode_message(&build_message(ConfigurationNumber(0), vertex)));
    assert!(error.unwrap_err().to_string().contains("edge groups; the limit is"));
    for byte in [0x00, 0x55, 0xff] {
        assert!(
            decode_message(&[[COMPACT_VERTEX_TAG].as_slice(), &[byte; 4000]].concat()).is_err()
        );
    }
}
