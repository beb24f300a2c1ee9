//! The published test vectors.

use rampart_types::{Federation, FederationId, api::ReceiptVerifier};
use serde_json::Value;
use std::sync::{Arc, LazyLock};

pub const GENESIS: &str = include_str!("../../docs/vectors/genesis.json");
pub static EVENTS: LazyLock<Value> =
    LazyLock::new(|| include_str!("../../docs/vectors/events.json").parse().unwrap());
pub static RECEIPTS: LazyLock<Value> =
    LazyLock::new(|| include_str!("../../docs/vectors/receipts.json").parse().unwrap());
pub static ENTRIES: LazyLock<Value> =
    LazyLock::new(|| include_str!("../../docs/vectors/entries.json").parse().unwrap());
pub static BULK: LazyLock<Value> =
    LazyLock::new(|| include_str!("../../docs/vectors/bulk.json").parse().unwrap());
pub static VERIFIER: LazyLock<ReceiptVerifier> = LazyLock::new(|| {
    ReceiptVerifier::new(Arc::new(Federation::from_json(GENESIS).unwrap())).unwrap()
});

pub fn get_federation_id() -> &'static FederationId {
    &VERIFIER.get_federation().id
}

/// Iterates over `field` of each valid vector in `file`.
pub fn iter_valid<'a>(file: &'a Value, field: &'a str) -> impl Iterator<Item = &'a Value> {
    file["valid"].as_array().unwrap().iter().map(move |vector| &vector[field])
}

pub fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}
