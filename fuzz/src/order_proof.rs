//! What explains a stub: a receipt with its order, a reply of `GET /v1/proofs/orders`, and the order's
//! record. Only the target of the published order may become final.

use crate::prefix_selector;
use crate::vectors::{ENTRIES, VERIFIER};
use rampart_types::api::{OrderProofsReply, Receipt};
use rampart_types::{ErasureOrder, ErasureTarget, Position, Record, encode};
use std::sync::LazyLock;

static RECEIPT: LazyLock<Receipt> = LazyLock::new(|| {
    Receipt::from_json(&ENTRIES["orders"]["valid"][0]["receipt"].to_string()).unwrap()
});

fn get_target() -> ErasureTarget {
    ErasureTarget { position: RECEIPT.entry.position, id: RECEIPT.entry.id }
}

pub fn check_input(input: &[u8]) -> bool {
    match input {
        [0, bytes @ ..] => (str::from_utf8(bytes).ok())
            .and_then(|text| VERIFIER.verify_receipt(&Receipt::from_json(text).ok()?).ok())
            .inspect(|it| {
                assert!(!it.is_stub() || ErasureTarget::from_entry(it) == Some(get_target()))
            })
            .is_some(),
        [1, bytes @ ..] => verify_orders(bytes)
            .inspect(|orders| assert!(orders.iter().all(|order| order.targets == [get_target()])))
            .is_some(),
        [2, bytes @ ..] => match Record::decode(bytes) {
            Some(Record::Order(targets) | Record::Enact(targets)) => {
                assert!(targets[0].position > Position(0) && targets.is_sorted());
                true
            }
            _ => false,
        },
        _ => false,
    }
}

fn verify_orders(bytes: &[u8]) -> Option<Vec<ErasureOrder>> {
    let OrderProofsReply { orders, certificate, .. } = serde_json::from_slice(bytes).ok()?;
    orders.iter().map(|order| VERIFIER.verify_order(order, certificate.as_ref()?).ok()).collect()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let orders = Vec::from_iter(RECEIPT.order.as_deref().cloned());
    let reply = OrderProofsReply {
        orders,
        certificate: Some(RECEIPT.certificate.clone()),
        next: Position(2),
    };
    vec![
        prefix_selector(0, serde_json::to_vec(&*RECEIPT).unwrap()),
        prefix_selector(1, serde_json::to_vec(&reply).unwrap()),
        prefix_selector(2, encode(&Record::Order(vec![get_target()]))),
    ]
}
