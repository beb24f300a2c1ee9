//! The published test vectors, and the shared proofs of bulk replies and pages.

mod generator;
mod log;
mod membership;

use bytes::BytesMut;
use log::TestLog;
use proptest::prelude::*;
use rampart_types::api::*;
use rampart_types::*;
use serde_json::{Value, json};
use std::sync::{Arc, LazyLock};
use std::{fs, path::Path};

/// The published files, which must equal the generated ones.
static VECTORS: LazyLock<[Value; 6]> = LazyLock::new(|| {
    generator::build_vectors().map(|(name, expected)| {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/vectors").join(name);
        if std::env::var_os("UPDATE_VECTORS").is_some() {
            fs::write(&path, format!("{expected:#}\n")).unwrap();
        }
        let published: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        assert!(published == expected, "{name} differs from the generated vectors");
        published
    })
});

fn create_verifier() -> ReceiptVerifier {
    ReceiptVerifier::new(Arc::new(Federation::from_json(&VECTORS[0].to_string()).unwrap())).unwrap()
}

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

fn verify_event(verifier: &ReceiptVerifier, value: &Value) -> Result<Event, ReceiptError> {
    let event: JsonEvent = serde_json::from_value(value.clone())
        .map_err(|error| ReceiptError::Malformed(error.to_string()))?;
    let event = event.to_event(&verifier.get_federation().id)?;
    verifier.verify_event(&event).map(|()| event)
}

fn verify_receipt(verifier: &ReceiptVerifier, value: &Value) -> Result<Entry, ReceiptError> {
    verifier.verify_receipt(&Receipt::from_json(&value.to_string())?)
}

#[test]
fn event_vectors_verify_or_fail_with_their_reason() {
    let verifier = create_verifier();
    for vector in VECTORS[1]["valid"].as_array().unwrap() {
        let event = verify_event(&verifier, &vector["event"]).unwrap();
        assert_eq!(
            event.get_id().0,
            Digest::compute_sha256(&[&decode_hex(&vector["signed_bytes"])]).0
        );
        assert_eq!(event.as_bytes(), &decode_hex(&vector["binary"]));
    }
    for vector in VECTORS[1]["invalid"].as_array().unwrap() {
        let error = verify_event(&verifier, &vector["event"]).unwrap_err();
        assert_eq!(error.get_reason(), vector["reason"], "{}: {error}", vector["name"]);
    }
}

#[test]
fn receipt_vectors_verify_or_fail_with_their_reason() {
    // The valid receipts come first, so that a cached certificate would hide a missing check.
    let verifier = create_verifier();
    for vector in VECTORS[2]["valid"].as_array().unwrap() {
        let entry = verify_receipt(&verifier, &vector["receipt"]).unwrap();
        assert_eq!(json!(entry.compute_leaf_hash()), vector["leaf_hash"]);
    }
    for vector in VECTORS[2]["invalid"].as_array().unwrap() {
        let error = verify_receipt(&verifier, &vector["receipt"]).unwrap_err();
        assert_eq!(error.get_reason(), vector["reason"], "{}: {error}", vector["name"]);
    }
}

#[test]
fn a_receipt_field_of_another_json_type_is_malformed() {
    let receipt = &VECTORS[2]["valid"][2]["receipt"];
    let quorum = &receipt["certificate"]["quorum"];
    let absent_name = if receipt["entry"].get("event").is_some() { "day_end" } else { "event" };
    for (parent_name, name, value) in [
        ("entry", "kind", json!({ receipt["entry"]["kind"].as_str().unwrap(): null })),
        ("entry", absent_name, Value::Null),
        ("certificate", "quorum", json!([quorum["signers"], quorum["signature"]])),
    ] {
        let mut altered = receipt.clone();
        altered[parent_name][name] = value;
        let result = Receipt::from_json(&altered.to_string());
        assert!(matches!(result, Err(ReceiptError::Malformed(_))), "{parent_name}.{name} passes");
    }
}

#[test]
fn altering_any_digit_of_a_receipt_invalidates_it() {
    let verifier = create_verifier();
    for vector_index in [2, 3] {
        let text = VECTORS[2]["valid"][vector_index]["receipt"].to_string();
        for (offset, digit) in text.char_indices().filter(|(_, digit)| digit.is_ascii_hexdigit()) {
            let mut altered = text.clone();
            altered.replace_range(offset..=offset, if digit == '1' { "2" } else { "1" });
            let result =
                Receipt::from_json(&altered).and_then(|receipt| verifier.verify_receipt(&receipt));
            assert!(result.is_err(), "the change at offset {offset} of {text} passes");
        }
    }
}

#[test]
fn bulk_vectors_verify_when_read_byte_by_byte() {
    let (verifier, vectors) = (create_verifier(), &VECTORS[3]);
    let events =
        Event::decode_all(&verifier.get_federation().id, decode_hex(&vectors["request"]).into())
            .unwrap();
    let (mut positions, mut buffer) = (vec![None; events.len()], BytesMut::new());
    for byte in decode_hex(&vectors["reply"]) {
        buffer.extend([byte]);
        let frame = BulkFrame::decode_next(&mut buffer).unwrap();
        if let Some(BulkOutcomes::Saved(group)) = frame.map(|frame| frame.outcomes) {
            for placement in verifier.verify_saved_group(*group, &events).unwrap().get_placements()
            {
                positions[usize::from(placement.event_index)] = Some(placement.position);
            }
        }
    }
    assert_eq!((json!(positions), buffer.len()), (vectors["positions"].clone(), 0));
}

#[test]
fn altering_any_byte_of_a_page_invalidates_it() {
    let (verifier, bytes) = (create_verifier(), decode_hex(&VECTORS[3]["page"]));
    let verify_page = |bytes: &[u8]| verifier.verify_page(&borsh::from_slice(bytes).ok()?).ok();
    let entries: Vec<_> = verify_page(&bytes).unwrap().iter().map(JsonEntry::from).collect();
    assert_eq!(json!(entries), VECTORS[3]["entries"]);
    for offset in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[offset] ^= 1;
        assert_eq!(verify_page(&altered), None, "the change at offset {offset} passes");
    }
}

#[test]
fn cursor_vectors_follow_from_the_page_and_fail_if_altered() {
    let verifier = create_verifier();
    let page = borsh::from_slice(&decode_hex(&VECTORS[3]["page"])).unwrap();
    let tree = verifier.verify_page_with_stubs(&page).unwrap().1.unwrap();
    let verify_cursor = |text: &str| {
        let cursor: FeedCursor = text.parse()?;
        cursor.verify_checksum(&verifier.get_federation().id).map(|()| cursor)
    };
    for (vector, position) in VECTORS[3]["cursors"].as_array().unwrap().iter().zip(2..) {
        let text = vector.as_str().unwrap();
        let cursor = verify_cursor(&format!("\u{feff}{text}\r\n")).unwrap();
        assert_eq!(Some(cursor.get_log_root()), tree.compute_root(Position(position)));
        for offset in 0..text.len() {
            let mut altered = text.as_bytes().to_vec();
            altered[offset] ^= 1;
            assert!(verify_cursor(str::from_utf8(&altered).unwrap()).is_err(), "offset {offset}");
            assert_eq!(verify_cursor(&text[..offset]), Err(CursorError::Malformed));
        }
    }
}

#[test]
fn every_page_determines_the_roots_from_before_its_first_entry_to_its_last() {
    let mut log = TestLog::new(Parameters::default(), 1);
    (0..21).for_each(|_| log.append_event(EventKind::Vote, b"", Verdict::Accepted));
    for (start, end) in (1..22).flat_map(|start| (start + 1..=22).map(move |end| (start, end))) {
        let (_, tree) = log.build_page(start..end).verify_inclusion(&log.federation.id).unwrap();
        for size in 0..24 {
            let expected =
                (start - 1..end).contains(&size).then(|| log.compute_subtree_hash(0..size));
            assert_eq!(tree.as_ref().unwrap().compute_root(Position(size)), expected);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn saved_group_yields_the_audit_path_of_each_event(
        copy_counts in prop::collection::vec(0..3usize, 1..70),
    ) {
        let mut log = TestLog::new(Parameters::default(), 1);
        copy_counts.iter().for_each(|_| log.append_event(EventKind::Vote, b"", Verdict::Accepted));
        let (mut events, mut placements) = (Vec::new(), Vec::new());
        for ((entry, event, verdict), copy_count) in log.list_events().into_iter().zip(copy_counts) {
            for _ in 0..copy_count {
                let (event_index, position, day) = (events.len() as u16, entry.position, entry.day);
                placements.push(Placement { event_index, position, day, verdict, logged_signature: None });
                events.push(event.clone());
            }
        }
        prop_assume!(!events.is_empty());
        let proof = log.build_multiproof(placements.iter().map(|placement| placement.position));
        let group = SavedGroup { certificate: log.certify(), placements, proof };
        let included = group.clone().verify_inclusion(&log.federation.id, &events).unwrap();
        for (index, entry) in included.get_entries().iter().enumerate() {
            prop_assert_eq!(included.build_receipt(index).proof, log.prove_inclusion(entry.position));
        }

        let alterations: [fn(&mut SavedGroup); 4] = [
            |group| group.proof.push(Digest::default()),
            |group| group.placements[0].verdict = Verdict::UnknownAccount,
            |group| group.placements[0].event_index = u16::MAX,
            |group| group.placements[0].logged_signature = Some(Box::default()),
        ];
        for alter_group in alterations {
            let mut altered = group.clone();
            alter_group(&mut altered);
            prop_assert!(altered.verify_inclusion(&log.federation.id, &events).is_err());
        }
    }
}
