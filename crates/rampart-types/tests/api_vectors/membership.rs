//! Builds and checks the vectors of the chain, of control entries and of stubs.

use crate::generator::{PARAMETERS, apply_mutations};
use crate::log::TestLog;
use crate::{VECTORS, create_verifier, decode_hex, verify_receipt};
use rampart_types::api::*;
use rampart_types::crypto::deal_federation;
use rampart_types::*;
use rand::SeedableRng;
use serde_json::{Value, json};
use std::sync::Arc;

pub fn build_entry_vectors() -> Value {
    let mut log = TestLog::new(PARAMETERS, 1);
    log.append_event(EventKind::Control, &[0xff], Verdict::Accepted);
    log.append_event(EventKind::Control, b"record", Verdict::Unauthorized);
    log.append_event(EventKind::Vote, &[1; 257], Verdict::BodyTooLarge);
    log.append_event(EventKind::Registration, b"x", Verdict::InsufficientWork);
    log.append_event(EventKind::Control, b"order", Verdict::Approved);
    log.append_event(EventKind::Control, b"enact", Verdict::Enacted);
    let describe_stub = |(entry, event, verdict): &(&Entry, &Event, Verdict)| {
        let content = EntryContent::Event { event: event.to_stub(), verdict: *verdict };
        let (stub, mut binary) = (Entry { content, ..**entry }, Vec::new());
        stub.encode_into(&mut binary);
        json!({
            "entry": JsonEntry::from(&stub),
            "binary": hex::encode(binary),
            "leaf_hash": entry.compute_leaf_hash(),
        })
    };
    json!({
        "receipts": (1..=6).map(|position| log.build_receipt(position)).collect::<Vec<_>>(),
        "orders": build_order_vectors(),
        "stubs": log.list_events()[1..4].iter().map(describe_stub).collect::<Vec<_>>(),
    })
}

/// The log has two posts, and then an unapproved, an approved and an enacted order of the first.
fn build_order_vectors() -> Value {
    let mut log = TestLog::new(PARAMETERS, 1);
    [b"first", b"other"]
        .iter()
        .for_each(|body| log.append_event(EventKind::Post, *body, Verdict::Accepted));
    let targets = Vec::from_iter(ErasureTarget::from_entry(&log.entries[0]));
    let (order, enactment) = (Record::Order(targets.clone()), Record::Enact(targets));
    for (record, verdict) in
        [(&order, Verdict::Accepted), (&order, Verdict::Approved), (&enactment, Verdict::Enacted)]
    {
        log.append_event(EventKind::Control, &encode(record), verdict);
    }
    let build_receipt = |position: u64, order_position| {
        let Receipt { entry, proof, .. } = log.build_receipt(order_position);
        let (stub, order) =
            (log.entries[position as usize - 1].to_stub(), OrderProof { entry, proof });
        Receipt { entry: (&stub).into(), order: Some(order.into()), ..log.build_receipt(position) }
    };
    let mut forged_receipt = build_receipt(1, 4);
    forged_receipt.order.as_mut().unwrap().entry.verdict = Some(Verdict::Enacted);
    json!({
        "valid": [{ "name": "enacted order", "receipt": build_receipt(1, 5) }],
        "invalid": [
            { "name": "no order", "receipt": Receipt { order: None, ..build_receipt(1, 5) }, "reason": "withheld" },
            { "name": "unapproved order", "receipt": build_receipt(1, 3), "reason": "order" },
            { "name": "approved order", "receipt": build_receipt(1, 4), "reason": "withheld" },
            { "name": "altered verdict of the order", "receipt": forged_receipt, "reason": "inclusion" },
            { "name": "order of another entry", "receipt": build_receipt(2, 5), "reason": "order" },
        ],
    })
}

#[test]
fn only_an_enacted_order_that_names_a_stub_makes_it_final() {
    let vectors = &VECTORS[4]["orders"];
    for vector in vectors["invalid"].as_array().unwrap() {
        let error = verify_receipt(&create_verifier(), &vector["receipt"]).unwrap_err();
        assert_eq!(error.get_reason(), vector["reason"], "{}: {error}", vector["name"]);
    }
    let verifier = create_verifier();
    let stub = verify_receipt(&verifier, &vectors["valid"][0]["receipt"]).unwrap();
    assert_eq!(verifier.get_body_policy().classify_body(&stub), BodyStatus::Erased);
}

/// Configuration 1 sets a parameter. Configuration 2 removes three founders, adds four members and
/// rotates the keys of the last founder. Configuration 3 sets an operator key and the version.
pub fn build_chain_vectors() -> Value {
    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(2);
    let (genesis, mut secrets) = deal_federation(4, PARAMETERS, None, rng);
    let (other_genesis, new_secrets) = deal_federation(5, PARAMETERS, None, rng);
    secrets.extend(new_secrets);
    let mut new_members: Vec<_> = other_genesis.servers.iter().map(Member::from).collect();
    let mut log = TestLog::with_secrets(genesis.clone(), secrets);
    let founders = log.federation.configuration.members.clone();
    let (mut transitions, mut results, mut valid, mut invalid) = (vec![], vec![], vec![], vec![]);
    let mut conflicting_transition = Value::Null;
    for number in 1..=3 {
        let mut change = log.federation.configuration.create_empty_change();
        match number {
            1 => change.parameters = [("post_min_age".into(), ParameterValue::Integer(5))].into(),
            2 => {
                change.removed_members = founders[..3].iter().map(|member| member.id).collect();
                new_members[3].id = founders[3].id;
                change.members = new_members.clone();
                change.dealings_digest = Some(Digest([4; 32]));
            }
            _ => {
                let operator_key = AccountKey(founders[0].identity_key.0);
                change.members = vec![Member { operator_key, ..new_members[0].clone() }];
                change.protocol_version += 1;
            }
        }
        log.append_day_end();
        log.append_event(EventKind::Control, b"final", Verdict::Accepted);
        let (mut retired_log, position) = (log.clone(), log.entries.len() as u64);
        let transition = log.switch_configuration(change.clone());
        let certificate = transition.certificate.clone();
        let final_receipt = Receipt { certificate, ..log.build_receipt(position) };
        valid.push(
            json!({"name": format!("transition certificate {number}"), "receipt": final_receipt}),
        );
        valid.push(json!({
            "name": format!("day_end of configuration 0 under an empty commit of {number}"),
            "receipt": log.build_receipt(1),
        }));
        if number == 2 {
            let mut add_invalid = |name: &str, count: usize, reason: &str, receipt: Receipt| {
                invalid.push(json!({
                    "name": name, "transition_count": count, "reason": reason, "receipt": receipt,
                }));
            };
            add_invalid("the chain is truncated", 1, "committee_digest", log.build_receipt(2));
            let (receipt, final_log) = (retired_log.build_receipt(2), retired_log.clone());
            add_invalid("a retired quorum signs an empty commit", 2, "committee_digest", receipt);
            retired_log.append_day_end();
            let receipt = retired_log.build_receipt(position + 1);
            add_invalid("a retired quorum signs a later entry", 2, "committee_digest", receipt);
            let mut mixed_log = log.clone();
            mixed_log.entries.clone_from(&retired_log.entries);
            let receipt = mixed_log.build_receipt(position + 1);
            add_invalid("a retired quorum signs a later day", 2, "day_certificate", receipt);
            conflicting_transition = json!(retired_log.switch_configuration(change));
            let mut resumed_log = TestLog { commit_index: Epoch(1).get_start_index(), ..final_log };
            let Transition { certificate, .. } =
                resumed_log.clone().switch_configuration(transition.change.clone());
            let receipt = Receipt { certificate, ..resumed_log.build_receipt(2) };
            let name = "a retired quorum signs its final commit in a later epoch";
            add_invalid(name, 2, "committee_digest", receipt);
            resumed_log.entries.pop();
            let receipt = resumed_log.build_receipt(2);
            let name = "a retired quorum signs an earlier entry in a later epoch";
            add_invalid(name, 2, "committee_digest", receipt);
        }
        let configuration = &log.federation.configuration;
        results.push(json!({
            "digest": configuration.digest,
            "committee_digest": configuration.committee_digest,
            "member_ids": configuration.members.iter().map(|it| it.id).collect::<Vec<_>>(),
        }));
        transitions.push(transition);
    }
    let other_hash = json!(Digest([1; 32]));
    let other_signature = json!(transitions[0].certificate.quorum.signature);
    let mutations = vec![
        ("malformed", "/change/dealings_digest", Value::Null),
        ("configuration_number", "/change/number", json!(0)),
        ("configuration_number", "/change/number", json!(3)),
        ("position", "/certificate/checkpoint/log_size", json!(2)),
        ("resume_digest", "/change/removed_members", json!([])),
        ("resume_digest", "/change/members/0/certificate_key", json!(founders[0].certificate_key)),
        ("resume_digest", "/digests/control_state", other_hash.clone()),
        ("committee_digest", "/certificate/checkpoint/committee_digest", other_hash),
        ("too_few_signers", "/certificate/quorum/signers", json!("03")),
        ("certificate_signature", "/certificate/checkpoint/log_size", json!(5)),
        ("certificate_signature", "/certificate/quorum/signature", other_signature),
    ];
    json!({
        "genesis": genesis,
        "federation_id": log.federation.id,
        "configuration_number": transitions.len(),
        "configurations": transitions,
        "results": results,
        "valid": valid,
        "invalid": invalid,
        "invalid_second_transitions": apply_mutations("transition", &json!(transitions[1]), mutations),
        "conflicting_second_transition": conflicting_transition,
    })
}

fn get_chain_vectors() -> &'static Value {
    &VECTORS[5]
}

fn list_items(name: &str) -> &'static [Value] {
    get_chain_vectors()[name].as_array().unwrap()
}

/// Returns the reason for which `verifier` rejects one of `transitions`.
fn extend_chain(verifier: &ReceiptVerifier, transitions: &[Value]) -> Result<(), &'static str> {
    let transitions: Vec<_> =
        serde_json::from_value(json!(transitions)).map_err(|_| "malformed")?;
    verifier.extend_chain(transitions).map_err(|error| error.get_reason())
}

fn create_chain_verifier(transition_count: usize) -> ReceiptVerifier {
    let federation = Federation::from_json(&get_chain_vectors()["genesis"].to_string()).unwrap();
    let verifier = ReceiptVerifier::new(Arc::new(federation)).unwrap();
    extend_chain(&verifier, &list_items("configurations")[..transition_count]).unwrap();
    verifier
}

#[test]
fn receipts_of_all_configurations_verify_with_the_whole_chain() {
    let verifier = create_chain_verifier(3);
    for vector in list_items("valid") {
        let result = verify_receipt(&verifier, &vector["receipt"]);
        assert!(result.is_ok(), "{}: {result:?}", vector["name"]);
    }
}

#[test]
fn receipts_need_no_chain_until_members_change() {
    let verifier = create_chain_verifier(0);
    let is_valid = |vector: &Value| verify_receipt(&verifier, &vector["receipt"]).is_ok();
    let results: Vec<_> = list_items("valid").iter().map(is_valid).collect();
    assert_eq!(results, [true, true, true, false, false, false]);
}

#[test]
fn truncated_chains_and_retired_quorums_fail_with_their_reason() {
    for vector in list_items("invalid") {
        let verifier = create_chain_verifier(vector["transition_count"].as_u64().unwrap() as usize);
        let error = verify_receipt(&verifier, &vector["receipt"]).unwrap_err();
        assert_eq!(error.get_reason(), vector["reason"], "{}: {error}", vector["name"]);
    }
}

#[test]
fn cached_certificate_of_a_retired_quorum_is_rejected_once_the_transition_is_known() {
    let (verifier, receipt) = (create_chain_verifier(1), &list_items("invalid")[2]["receipt"]);
    let certificate = serde_json::from_value(receipt["certificate"].clone()).unwrap();
    verifier.verify_certificate(&certificate).unwrap();
    extend_chain(&verifier, list_items("configurations")).unwrap();
    let error = verifier.verify_certificate(&certificate).unwrap_err();
    assert_eq!(error.get_reason(), "committee_digest");
}

#[test]
fn forged_and_conflicting_transitions_fail_and_leave_the_chain_unchanged() {
    let verifier = create_chain_verifier(1);
    for vector in list_items("invalid_second_transitions") {
        let reason = extend_chain(&verifier, &[vector["transition"].clone()]).unwrap_err();
        assert_eq!(reason, vector["reason"], "{}", vector["name"]);
    }
    extend_chain(&verifier, list_items("configurations")).unwrap();
    let conflicting = get_chain_vectors()["conflicting_second_transition"].clone();
    assert_eq!(extend_chain(&verifier, &[conflicting]), Err("conflict"));
    let digest = verifier.get_chain().get_latest_configuration().digest;
    assert_eq!(json!(digest), list_items("results")[2]["digest"]);
}

#[test]
fn receipts_of_control_events_and_of_every_verdict_verify() {
    for receipt in VECTORS[4]["receipts"].as_array().unwrap() {
        verify_receipt(&create_verifier(), receipt).unwrap();
    }
}

#[test]
fn stub_has_the_leaf_of_its_entry_and_decodes_only_on_request() {
    let federation_id = &create_verifier().get_federation().id.clone();
    for vector in VECTORS[4]["stubs"].as_array().unwrap() {
        let json: JsonEntry = serde_json::from_value(vector["entry"].clone()).unwrap();
        let stub = json.to_entry_or_stub(federation_id).unwrap();
        assert_eq!(json!(stub.compute_leaf_hash()), vector["leaf_hash"]);
        assert_eq!(json.to_entry(federation_id), Err(FieldError::Stub));
        assert_eq!(json.event.unwrap().to_event(federation_id), Err(FieldError::Stub));

        let bytes = decode_hex(&vector["binary"]);
        assert_eq!(stub.get_encoded_length(), bytes.len());
        // 64 entries fill the vector lanes, which hash bodies on another code path.
        for count in [1, 64] {
            let entries = Entry::decode_all_with_stubs(
                federation_id,
                stub.position,
                bytes.repeat(count).into(),
            );
            let contents: Vec<_> = entries.unwrap().into_iter().map(|it| it.content).collect();
            assert_eq!(contents, vec![stub.content.clone(); count]);
        }
        let result = Entry::decode_all(federation_id, stub.position, bytes.into());
        assert!(matches!(result, Err(EntryError::Stub(_))), "{result:?}");
    }
}

#[test]
fn a_certificate_of_earlier_members_proves_a_fork_only_with_an_honest_present_signer() {
    for (replaced_count, expected) in [(1, true), (3, false)] {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(2);
        let (genesis, mut secrets) = deal_federation(4, PARAMETERS, None, rng);
        let (other_genesis, new_secrets) = deal_federation(replaced_count, PARAMETERS, None, rng);
        secrets.extend(new_secrets);
        let mut log = TestLog::with_secrets(genesis.clone(), secrets);
        let configuration = log.federation.configuration.clone();
        let verifier = crypto::FederationVerifier::new(Federation::new(genesis).unwrap().into());
        let mut chain = ConfigurationChain::new(configuration.clone(), Arc::new(verifier.unwrap()));
        log.append_event(EventKind::Control, b"final", Verdict::Accepted);
        let mut other_log = log.clone();
        other_log.append_event(EventKind::Post, b"fork", Verdict::Accepted);
        let transition = log.switch_configuration(ConfigurationChange {
            removed_members: configuration.members[..replaced_count]
                .iter()
                .map(|it| it.id)
                .collect(),
            members: other_genesis.servers.iter().map(Member::from).collect(),
            dealings_digest: Some(Digest([4; 32])),
            ..configuration.create_empty_change()
        });
        chain.add_transition(transition).unwrap();
        let mut certificate = other_log.build_receipt(2).certificate;
        assert!(chain.verify_certificate(&certificate).is_err());
        assert_eq!(chain.is_fork_evidence(&certificate), expected, "{replaced_count}");
        certificate.checkpoint.log_root = Digest::default();
        assert!(!chain.is_fork_evidence(&certificate));
    }
}
