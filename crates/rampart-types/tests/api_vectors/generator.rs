//! Builds the contents of `docs/vectors`.

use crate::log::{TestLog, get_account};
use rampart_types::api::*;
use rampart_types::*;
use serde_json::{Value, json};

/// A change to valid JSON: the expected reason, a JSON pointer and the new value. `null` removes.
type Mutation = (&'static str, &'static str, Value);

/// Fixed, so that a change of a default does not change the published vectors.
pub const PARAMETERS: Parameters = Parameters {
    erasure_keys: Vec::new(),
    erasure_threshold: None,
    erasure_grace_days: None,
    erasure_daily_target_limit: None,
    wave_length: 6,
    leader_slot_count: 2,
    gc_depth: 40,
    round_payload_bytes: 4_800_000,
    replay_window: 3_600_000,
    day_iterations: 400_000_000_000,
    day_min_duration_ms: 86_400_000,
    post_min_age: 3,
    moderation_min_age: 90,
    segment_bytes: 256 << 20,
    stripe_entry_count: 4096,
    min_member_count: None,
    drop_rejected_bodies: false,
    max_registration_body_bytes: None,
    max_vote_body_bytes: None,
    max_post_body_bytes: None,
    max_moderation_body_bytes: None,
    registration_step: None,
};

/// Returns the name and contents of each file.
pub fn build_vectors() -> [(&'static str, Value); 6] {
    let log = TestLog::with_all_kinds(PARAMETERS, 1);
    [
        ("genesis.json", json!(log.federation.genesis)),
        ("events.json", build_event_vectors(&log)),
        ("receipts.json", build_receipt_vectors(&log)),
        ("bulk.json", build_bulk_vectors(&log)),
        ("entries.json", crate::membership::build_entry_vectors()),
        ("configurations.json", crate::membership::build_chain_vectors()),
    ]
}

pub fn apply_mutations(key: &str, valid: &Value, mutations: Vec<Mutation>) -> Vec<Value> {
    let apply_mutation = |(reason, pointer, value): Mutation| {
        let mut mutated = valid.clone();
        let (parent_pointer, field) = pointer.rsplit_once('/').unwrap();
        let parent = mutated.pointer_mut(parent_pointer).unwrap().as_object_mut().unwrap();
        let change = match value {
            Value::Null => parent.remove(field).map(|_| "removed").unwrap(),
            value => parent.insert(field.to_owned(), value).map_or("added", |_| "altered"),
        };
        json!({"name": format!("{pointer} {change}"), "reason": reason, key: mutated})
    };
    mutations.into_iter().map(apply_mutation).collect()
}

fn build_event_vectors(log: &TestLog) -> Value {
    let federation_id = &log.federation.id;
    let describe_event = |event: &Event| {
        let signed_bytes = [&[16], EVENT_NAMESPACE, &event.build_message(federation_id)].concat();
        json!({
            "secret_seed": hex::encode(get_account().get_seed()),
            "event": JsonEvent::from(event),
            "signed_bytes": hex::encode(signed_bytes),
            "id": event.get_id(),
            "binary": hex::encode(event.as_bytes()),
        })
    };
    let valid: Vec<_> =
        log.list_events().into_iter().map(|(_, event, _)| describe_event(event)).collect();
    let mutations = vec![
        ("malformed", "/version", json!(2)),
        ("malformed", "/kind", json!("day_end")),
        ("malformed", "/nonce", json!("00")),
        ("malformed", "/expiry_position", json!(1u64 << 53)),
        ("malformed", "/note", json!(1)),
        ("body_hash", "/body", json!("00")),
        ("event_signature", "/expiry_position", json!(5)),
        ("event_signature", "/signature", valid[1]["event"]["signature"].clone()),
    ];
    let mut invalid = apply_mutations("event", &valid[0]["event"], mutations);
    // The identity point as key and as R, with s = 0, satisfies the ZIP-215 equation.
    let mut weak_registration = valid[0]["event"].clone();
    weak_registration["account"] = json!(format!("01{}", "00".repeat(31)));
    weak_registration["signature"] = json!(format!("01{}", "00".repeat(63)));
    invalid.push(json!({
        "name": "registration of a small-order key",
        "reason": "event_signature",
        "event": weak_registration,
    }));
    json!({
        "federation_id": federation_id,
        "committee_digest": log.federation.compute_committee_digest(),
        "valid": valid,
        "invalid": invalid,
    })
}

fn list_event_receipt_mutations(log: &TestLog) -> Vec<Mutation> {
    let (other_receipt, day_end_receipt) =
        (json!(log.build_receipt(5)), json!(log.build_receipt(4)));
    let (other_hash, proof) = (json!(Digest([1; 32])), log.prove_inclusion(Position(3)));
    let day_end = &day_end_receipt["entry"]["day_end"];
    vec![
        ("malformed", "/note", json!("")),
        ("malformed", "/entry/note", json!("")),
        ("malformed", "/certificate/checkpoint/note", json!("")),
        ("malformed", "/entry/verdict", Value::Null),
        ("malformed", "/entry/day_end", day_end.clone()),
        ("committee_digest", "/certificate/checkpoint/committee_digest", other_hash.clone()),
        ("body_hash", "/entry/event/body", json!("00")),
        ("kind", "/entry/kind", json!("vote")),
        ("id", "/entry/id", other_hash.clone()),
        ("id", "/entry/event/expiry_position", json!(1_800_001)),
        (
            "event_signature",
            "/entry/event/signature",
            other_receipt["entry"]["event"]["signature"].clone(),
        ),
        ("position", "/entry/position", json!(0)),
        ("position", "/entry/position", json!(8)),
        ("verdict", "/entry/verdict", json!("already_registered")),
        ("day", "/entry/day", json!(2)),
        ("inclusion", "/entry/day", json!(1)),
        ("inclusion", "/entry/position", json!(2)),
        ("inclusion", "/entry/verdict", json!("accepted")),
        ("inclusion", "/proof", json!(proof[1..])),
        ("inclusion", "/proof", json!([&proof[..], &proof[..1]].concat())),
        ("inclusion", "/certificate/checkpoint/log_root", other_hash),
        ("bitmap_size", "/certificate/quorum/signers", json!("3b00")),
        ("unknown_signer", "/certificate/quorum/signers", json!("7b")),
        ("too_few_signers", "/certificate/quorum/signers", json!("3a")),
        ("certificate_signature", "/certificate/quorum/signers", json!("3f")),
        ("certificate_signature", "/certificate/checkpoint/day", json!(2)),
        ("certificate_signature", "/certificate/checkpoint/log_size", json!(8)),
        (
            "certificate_signature",
            "/certificate/quorum/signature",
            day_end["certificate"]["quorum"]["signature"].clone(),
        ),
        (
            "certificate_signature",
            "/certificate/quorum/signature",
            json!(format!("c0{}", "00".repeat(47))),
        ),
    ]
}

fn build_receipt_vectors(log: &TestLog) -> Value {
    let describe_entry = |entry: &Entry| json!({"leaf_hash": entry.compute_leaf_hash(), "receipt": log.build_receipt(entry.position.0)});
    let valid: Vec<_> = log.entries.iter().map(describe_entry).collect();
    let mut invalid =
        apply_mutations("receipt", &valid[2]["receipt"], list_event_receipt_mutations(log));
    let day_end_mutations =
        vec![("day", "/entry/day", json!(1)), ("id", "/entry/day_end/coin", json!(Coin([1; 32])))];
    invalid.extend(apply_mutations("receipt", &valid[3]["receipt"], day_end_mutations));

    let same_keys = TestLog::with_all_kinds(Parameters { post_min_age: 4, ..PARAMETERS }, 1);
    let other_keys = TestLog::with_all_kinds(PARAMETERS, 2);
    let other_quorum = other_keys.certify().quorum;
    let mut forged_day_end = log.entries[3].clone();
    if let EntryContent::DayEnd(day_end) = &mut forged_day_end.content {
        day_end.certificate.quorum = other_quorum;
    }
    let cases = [
        ("another federation with the same keys", "id", same_keys.build_receipt(3)),
        ("another federation with other keys", "committee_digest", other_keys.build_receipt(3)),
        (
            "forged day certificate",
            "day_certificate",
            Receipt { entry: (&forged_day_end).into(), ..log.build_receipt(4) },
        ),
    ];
    invalid.extend(cases.map(
        |(name, reason, receipt)| json!({"name": name, "reason": reason, "receipt": receipt}),
    ));
    json!({"valid": valid, "invalid": invalid})
}

fn build_bulk_vectors(log: &TestLog) -> Value {
    let events = log.list_events();
    let request = [&events[5], &events[0], &events[1], &events[3]];
    let placements = [1, 0].map(|event_index: u16| {
        let (entry, _, verdict) = *request[usize::from(event_index)];
        Placement {
            event_index,
            position: entry.position,
            day: entry.day,
            verdict,
            logged_signature: None,
        }
    });
    let proof = log.build_multiproof(placements.iter().map(|placement| placement.position));
    let group = SavedGroup { certificate: log.certify(), placements: placements.into(), proof };
    let label = Label { committed_position: Position(7), day: Day(1), state: ServerState::Current };
    let frames = [
        BulkOutcomes::Refused { code: ErrorCode::Overloaded, event_indexes: vec![2] },
        BulkOutcomes::Saved(Box::new(group)),
        BulkOutcomes::Unknown { event_indexes: vec![3] },
    ];
    let entries = &log.entries[2..5];
    let page = log.build_page(3..6);
    let build_cursor = |position| {
        let log_root = log.compute_subtree_hash(0..position);
        FeedCursor::new(&log.federation.id, Position(position), Epoch(0), log_root)
    };
    json!({
        "request": hex::encode(request.map(|(_, event, _)| &event.as_bytes()[..]).concat()),
        "reply": hex::encode(frames.map(|outcomes| BulkFrame { label, outcomes }.encode()).concat()),
        "positions": [7, 1, null, null],
        "page": hex::encode(encode(&page)),
        "cursors": (2..=5).map(build_cursor).collect::<Vec<_>>(),
        "entries": entries.iter().map(JsonEntry::from).collect::<Vec<_>>(),
    })
}
