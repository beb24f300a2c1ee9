//! `GET /v1/erasures` and `/v1/proofs/orders` (E2).

use super::reply::ApiResult;
use super::request::{self, Request};
use super::{Api, read_pool::LOOKUP_COST, snapshot::Snapshot};
use rampart_core::ledger::StoreError;
use rampart_storage::LogReader;
use rampart_types::api::{ErasuresReply, JsonEntry, OrderProof, OrderProofsReply};
use rampart_types::{BodyPolicy, Entry, MAX_PROVEN_ORDER_COUNT, Position};
use serde::Deserialize;
use std::sync::Arc;

pub(super) async fn get_erasures(api: &Arc<Api>, request: &Request) -> ApiResult {
    let snapshot = Snapshot::capture(&api.handle);
    let state = snapshot.get_control_state()?;
    let build_reply = move |log: &LogReader| {
        let orders = state.get_orders();
        Ok(snapshot.build_json(ErasuresReply {
            policy: state.get_erasure_policy(),
            is_enactment_suspended: state.is_enactment_suspended(),
            day_target_count: orders.count_day_targets(snapshot.day),
            unapproved_orders: orders.list_unapproved_orders(),
            approved_orders: orders.list_approved_orders(),
            enacted_target_count: orders.count_enacted_targets() as u64,
            unremoved_target_count: log.count_unremoved_targets(),
        }))
    };
    api.read_log(&request.lease, build_reply).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderParameters {
    from: u64,
    to: Option<u64>,
}

pub(super) async fn get_order_proofs(api: &Arc<Api>, request: &Request) -> ApiResult {
    let OrderParameters { from, to } = request.head.parse_query()?;
    let to = request::check_position("to", to.unwrap_or(from.max(1)))?;
    let from = Position(request::check_range("from", from, 1..=to.0)?);
    let snapshot = Snapshot::capture(&api.handle);
    let policy = snapshot.get_control_state()?.get_body_policy();
    let build_reply = move |log: &LogReader| {
        let (positions, last_position) = policy.select_orders(from..=to);
        let proofs =
            positions.into_iter().map(|it| prove_order(log, it, snapshot.position).transpose());
        let orders: Vec<_> = proofs.flatten().collect::<Result<_, _>>()?;
        let certificate = snapshot.certificate.as_deref().filter(|_| !orders.is_empty()).cloned();
        Ok(snapshot.build_json(OrderProofsReply { orders, certificate, next: last_position + 1 }))
    };
    let (lease, cost) = (&request.lease, MAX_PROVEN_ORDER_COUNT * LOOKUP_COST);
    api.read_history(lease.class, lease, cost, build_reply).await
}

/// Returns the proof of the order at `position`, if the log of `log_size` has it.
fn prove_order(
    log: &LogReader,
    position: Position,
    log_size: Position,
) -> Result<Option<OrderProof>, StoreError> {
    let Some(entry) = log.read_entry(position)?.filter(|_| position <= log_size) else {
        return Ok(None);
    };
    Ok(Some(OrderProof {
        entry: JsonEntry::from(&entry),
        proof: log.prove_inclusion(position, log_size)?,
    }))
}

/// Returns the proof of the order for which `entry` is a stub, if the log of `log_size` has one.
pub(super) fn explain_stub(
    log: &LogReader,
    policy: &BodyPolicy,
    entry: &Entry,
    log_size: Position,
) -> Result<Option<Box<OrderProof>>, StoreError> {
    let Some(position) = policy.find_order(entry).filter(|_| entry.is_stub()) else {
        return Ok(None);
    };
    Ok(prove_order(log, position, log_size)?.map(Box::new))
}
