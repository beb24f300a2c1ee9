//! `GET /v1/erasures` and `/v1/proofs/orders`, and the check that this server knows the orders (E2, E4).

use super::reply::ApiResult;
use super::request::{self, Request};
use super::{Api, read_pool::LOOKUP_COST, snapshot::Snapshot};
use crate::read_clock;
use rampart_core::Timestamp;
use rampart_core::ledger::{LedgerInput, StoreError, control::ControlState};
use rampart_storage::LogReader;
use rampart_types::api::{
    ErasuresReply, ErrorCode, ErrorReply, JsonEntry, OrderProof, OrderProofsReply, ServerState,
};
use rampart_types::{
    BodyPolicy, ConfigurationChain, ERASURE_POLICY_PREFIX, Entry, MAX_PROVEN_ORDER_COUNT, Position,
};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// The time after a start in which peers can still tell the server that it is behind.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(10);
/// It is shorter, because it also delays a federation that never sets a policy.
const FIRST_CONTACT_TIMEOUT_WITHOUT_POLICY: Duration = Duration::from_secs(2);
const CHAIN_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The time after an approval from which no server may serve the body (E4).
const MAX_ORDER_DELAY: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Delays or refuses a read of bodies while the server is about to learn of the orders that it has
/// missed. A server that no peer can update serves its stored log.
pub(super) async fn wait_for_orders(api: &Api) -> Result<(), ErrorReply> {
    let (handle, requested_at) = (&api.handle, Instant::now());
    loop {
        let (view, state) = (handle.get_view(), handle.get_control_state());
        if view.label.state == ServerState::Halted
            || view.staleness.is_some_and(|age| age <= MAX_ORDER_DELAY) && state.is_some()
        {
            return Ok(());
        }
        // The chain is read second, so that it includes all that `status` confirms.
        let (status, now) = (handle.get_ledger_status(), read_clock());
        // A mirror that follows a minority of its upstreams always downloads, and is never fresh.
        let confirmed_at = handle.0.upstreams.table.lock().find_time_confirmed_by_connected();
        if state.is_some() && confirmed_at.is_some_and(|time| now <= time + MAX_ORDER_DELAY) {
            return Ok(());
        }
        let has_peers = handle.count_peers().connected_count > 0;
        // A download continues between two targets, and a saturated link can lose all peers briefly.
        let has_source = has_peers && status.catch_up_target.is_some();
        let inactivity_timeout = if has_source { MAX_ORDER_DELAY } else { FIRST_CONTACT_TIMEOUT };
        let is_downloading = state.is_some()
            && status.download_progress_at.is_some_and(|time| now < time + inactivity_timeout);
        let deadline = if state.is_none_or(|it| may_have_policy(&it, &handle.get_chain())) {
            api.started_at + FIRST_CONTACT_TIMEOUT
        } else {
            let confirmation_age = status.chain_confirmed_at.map(|time| now.saturating_sub(time));
            if has_peers && confirmation_age.is_none_or(|age| age > MAX_ORDER_DELAY / 2) {
                check_chain(api, now);
            }
            if confirmation_age.is_some_and(|age| age <= MAX_ORDER_DELAY) {
                return Ok(());
            }
            match is_downloading {
                // The answer queues behind the download's replies.
                true => requested_at + FIRST_CONTACT_TIMEOUT,
                false => api.started_at + FIRST_CONTACT_TIMEOUT_WITHOUT_POLICY,
            }
        };
        if Instant::now() >= deadline {
            let message = "this server is downloading the log, which may have erasure orders";
            return match is_downloading {
                true => Err(ErrorReply::new(ErrorCode::Unavailable, message)),
                false => Ok(()),
            };
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether `state` has an erasure policy, or a later transition of `chain` changes it.
fn may_have_policy(state: &ControlState, chain: &ConfigurationChain) -> bool {
    let transitions = chain.list_transitions_after(state.get_configuration().number);
    let mut names = transitions.iter().flat_map(|it| it.change.parameters.keys());
    state.get_erasure_policy().is_some() || names.any(|it| it.starts_with(ERASURE_POLICY_PREFIX))
}

fn check_chain(api: &Api, now: Timestamp) {
    let mut next_check_at = api.next_chain_check_at.lock();
    if now >= *next_check_at {
        *next_check_at = now + CHAIN_CHECK_INTERVAL;
        api.handle.0.inboxes.ledger.push(LedgerInput::CheckChain.into());
    }
}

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
