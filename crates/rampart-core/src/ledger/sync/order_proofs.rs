//! Proves to a server that is behind which orders explain the stubs of a downloaded chunk (E2).

use crate::ledger::{ServedLog, StoreError};
use crate::protocol::{OrderProofs, Payload};
use rampart_types::{
    ConfigurationChain, Entry, ErasureOrder, Federation, MAX_PROVEN_ORDER_COUNT, Position, merkle,
};
use std::collections::BTreeSet;

/// Returns the proofs of the orders at `positions` under the head of `log`, unless there are none.
pub(super) fn prove_orders(
    log: &(impl ServedLog + ?Sized),
    positions: BTreeSet<Position>,
) -> Result<Option<Box<OrderProofs>>, StoreError> {
    let Some(head) = (!positions.is_empty()).then(|| log.get_head()).flatten() else {
        return Ok(None);
    };
    let (certificate, mut orders) = (head.certificate, Vec::new());
    let log_size = certificate.checkpoint.log_size;
    for position in positions.into_iter().filter(|it| (Position(1)..=log_size).contains(it)) {
        let (bytes, _) = log.read_encoded_entries(position..=position, 1)?;
        orders.push((position, Payload(bytes), log.prove_inclusion(position, log_size)?));
    }
    Ok(Some(Box::new(OrderProofs { certificate, orders })))
}

/// Returns the orders that `proofs` prove in this server's epoch. A failure is no evidence of a lie,
/// because the certificate may be of members that `chain` lacks.
pub(super) fn verify_orders(
    federation: &Federation,
    chain: &ConfigurationChain,
    OrderProofs { certificate, orders }: OrderProofs,
) -> Vec<ErasureOrder> {
    let checkpoint = certificate.checkpoint;
    if checkpoint.commit_index.get_epoch() != federation.epoch
        || orders.len() > MAX_PROVEN_ORDER_COUNT
        || chain.verify_certificate(&certificate).is_err()
    {
        return Vec::new();
    }
    let verify_order = |(position, Payload(mut bytes), proof): (Position, _, Vec<_>)| {
        let entry = Entry::decode_next(&federation.id, position, &mut bytes).ok()?;
        let (leaf_hash, leaf_index) = (entry.compute_leaf_hash(), position.0.checked_sub(1)?);
        merkle::verify_inclusion(
            &leaf_hash,
            leaf_index,
            checkpoint.log_size.0,
            &checkpoint.log_root,
            &proof,
        )
        .ok()?;
        ErasureOrder::from_entry(&entry)
    };
    orders.into_iter().filter_map(verify_order).collect()
}
