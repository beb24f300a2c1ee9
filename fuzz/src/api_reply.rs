//! What a client decodes: the frames of a bulk submission, a page of entries or of matches, and a feed cursor.

use crate::vectors::{BULK, VERIFIER, decode_hex, get_federation_id};
use crate::{decode_and_reencode, prefix_selector};
use bytes::BytesMut;
use rampart_types::api::{BulkFrame, BulkOutcomes, EntryPage, FeedCursor, MatchPage};
use rampart_types::{Entry, Event, encode};
use std::sync::LazyLock;

static REQUEST: LazyLock<Vec<Event>> = LazyLock::new(|| {
    Event::decode_all(get_federation_id(), decode_hex(&BULK["request"]).into()).unwrap()
});
static PAGE_ENTRIES: LazyLock<Vec<Entry>> =
    LazyLock::new(|| verify_page(&decode_hex(&BULK["page"])).unwrap());

pub fn check_input(input: &[u8]) -> bool {
    match input {
        [0, bytes @ ..] => check_frames(bytes.into()).is_some(),
        [1, bytes @ ..] => verify_page(bytes)
            .inspect(|entries| assert!(entries.iter().all(|entry| PAGE_ENTRIES.contains(entry))))
            .is_some(),
        [2, bytes @ ..] => (String::from_utf8_lossy(bytes).parse::<FeedCursor>())
            .inspect(|cursor| assert_eq!(cursor.to_string().parse(), Ok(*cursor)))
            .is_ok_and(|cursor| cursor.verify_checksum(get_federation_id()).is_ok()),
        [3, bytes @ ..] => verify_matches(bytes)
            .inspect(|entries| {
                assert!(entries.iter().all(|entry| {
                    PAGE_ENTRIES
                        .iter()
                        .any(|it| it.compute_leaf_hash() == entry.compute_leaf_hash())
                }))
            })
            .is_some(),
        _ => false,
    }
}

fn verify_page(bytes: &[u8]) -> Option<Vec<Entry>> {
    VERIFIER.verify_page(&decode_and_reencode::<EntryPage>(bytes)?).ok()
}

fn verify_matches(bytes: &[u8]) -> Option<Vec<Entry>> {
    let page = decode_and_reencode::<MatchPage>(bytes)?;
    VERIFIER.verify_certificate(page.certificate.as_ref()?).ok()?;
    page.verify_inclusion(get_federation_id()).ok()
}

/// Every entry of a group that verifies must also have a receipt that verifies.
fn check_frames(mut buffer: BytesMut) -> Option<()> {
    while !buffer.is_empty() {
        if let BulkOutcomes::Saved(group) = BulkFrame::decode_next(&mut buffer).ok()??.outcomes {
            let group = VERIFIER.verify_saved_group(*group, &REQUEST).ok()?;
            for (index, entry) in group.get_entries().iter().enumerate() {
                assert_eq!(&VERIFIER.verify_receipt(&group.build_receipt(index)).unwrap(), entry);
            }
        }
    }
    Some(())
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let EntryPage { first_position: next, certificate, proof, encoded_entries } =
        borsh::from_slice(&decode_hex(&BULK["page"])).unwrap();
    let positions = PAGE_ENTRIES.iter().map(|entry| entry.position).collect();
    vec![
        prefix_selector(
            3,
            encode(&MatchPage { next, positions, certificate, proof, encoded_entries }),
        ),
        prefix_selector(0, decode_hex(&BULK["reply"])),
        prefix_selector(1, decode_hex(&BULK["page"])),
        prefix_selector(2, BULK["cursors"][0].as_str().unwrap().as_bytes()),
    ]
}
