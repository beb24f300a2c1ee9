//! `POST /v1/sync`: the head of the log and the ledger's download messages, for mirrors (M11).

use super::reply::{self, ApiResult};
use super::request::{self, Request, RequestHead, build_request_error};
use super::shares::RequestClass;
use super::{Api, order_gate, snapshot::Snapshot};
use rampart_core::ledger::answer_mirror;
use rampart_core::protocol::{DataRequest, LedgerMessage, MAX_CHUNK_BYTES, Payload, SyncReply};
use rampart_storage::LogReader;
use rampart_types::{Position, api::ServerState, encode};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

const SYNC_MEDIA_TYPE: &str = "application/vnd.rampart.sync.v1";
/// Admits a certificate of the largest committee.
pub(super) const MAX_REQUEST_BYTES: usize = 4 << 10;
/// The cost of a full reply in the fair queue of reads, in typical entries.
const MAX_COST_ENTRY_COUNT: u64 = MAX_CHUNK_BYTES as u64 / 220;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SyncParameters {
    from: Option<u64>,
    wait_ms: Option<u64>,
}

/// Returns the class whose memory and connections the request uses. Its body is not read yet.
pub(super) fn select_class(api: &Api, head: &RequestHead) -> RequestClass {
    let from = head.parse_query::<SyncParameters>().ok().and_then(|query| query.from);
    classify_position(api, Position(from.unwrap_or(1)))
}

fn classify_position(api: &Api, position: Position) -> RequestClass {
    match api.live_window.lock().is_live(position) {
        true => RequestClass::LivePage,
        false => RequestClass::History,
    }
}

pub(super) async fn answer_request(api: &Arc<Api>, request: &mut Request) -> ApiResult {
    let parameters: SyncParameters = request.head.parse_query()?;
    let from = request::check_position("from", parameters.from.unwrap_or(1))?;
    let wait = request::check_wait(parameters.wait_ms.unwrap_or(0))?;
    let body = std::mem::replace(&mut request.body, Ok(Vec::new()))?;
    if body.is_empty() {
        return Ok(wait_for_head(api, from, wait).await);
    }
    let message: LedgerMessage = borsh::from_slice(&body)
        .map_err(|error| build_request_error(format!("request body is no message: {error}")))?;
    if let LedgerMessage::Request(
        DataRequest::Entries(_) | DataRequest::OldEntries(_) | DataRequest::UnverifiedEntries(_),
    ) = message
    {
        order_gate::wait_for_orders(api).await?;
    }
    // The message selects the threads, so that a false `from` cannot give history a higher priority.
    let (class, entry_count) = match message {
        LedgerMessage::Request(DataRequest::Head) => (RequestClass::LivePage, 0),
        LedgerMessage::Request(DataRequest::Entries(range)) => {
            let entry_count = range.last.0.saturating_sub(range.first.0);
            (classify_position(api, range.first), entry_count.min(MAX_COST_ENTRY_COUNT))
        }
        _ => (RequestClass::History, MAX_COST_ENTRY_COUNT),
    };
    let federation = api.handle.get_federation().clone();
    let read = move |log: &LogReader| {
        let reply = match message {
            // A mirror gets no fragments, so its upstream servers decode pruned stripes for it (H4).
            LedgerMessage::Request(DataRequest::UnverifiedEntries(range))
                if (Position(1)..log.get_first_position().min(range.last + 1))
                    .contains(&range.first) =>
            {
                let (bytes, _) =
                    log.read_encoded_entries(range.first..=range.last, MAX_CHUNK_BYTES)?;
                Some(LedgerMessage::UnverifiedEntries {
                    range,
                    runs: vec![(range.first, Payload(bytes))],
                    salvaged_runs: Vec::new(),
                })
            }
            _ => answer_mirror(log, &federation, message),
        };
        Ok(encode(&SyncReply::Message(reply)))
    };
    let bytes = api.read_history(class, &request.lease, entry_count as usize, read).await?;
    Ok(reply::build_reply(api.handle.get_label(), SYNC_MEDIA_TYPE, bytes))
}

/// Replies once the log reaches `position`, or else after `wait`.
async fn wait_for_head(api: &Api, position: Position, wait: Duration) -> reply::Reply {
    let (started_at, confirmed_at) = (Instant::now(), order_gate::find_confirmed_time(&api.handle));
    let snapshot = Snapshot::capture_at(&api.handle, position, wait).await;
    // The order and the rounding of both times understate the freshness, so a cycle of mirrors ages.
    let wait_ms = started_at.elapsed().as_millis() as u64;
    let label = snapshot.get_label();
    let staleness = match label.state {
        ServerState::Current => snapshot.get_staleness(),
        _ => confirmed_at.map(|time| crate::read_clock().saturating_sub(time)),
    };
    let staleness_ms = match order_gate::is_downloading_orders(&api.handle) {
        true => Some(SyncReply::DOWNLOADING_STALENESS_MS),
        false => staleness.map(|staleness| staleness.as_millis() as u64 + 1),
    };
    let certificate = snapshot.certificate.as_deref().cloned().map(Box::new);
    let body = encode(&SyncReply::Head { certificate, staleness_ms, wait_ms });
    reply::build_reply(label, SYNC_MEDIA_TYPE, body)
}

/// Passes a mirror's admitted events to its upstreams.
pub(super) async fn relay_submissions(api: &Arc<Api>) {
    let filter_api = api.clone();
    let retain_pending = move |events: &mut Vec<rampart_types::Event>| {
        let pending = filter_api.pending.lock();
        events.retain(|event| pending.get_event(&event.get_id()).is_some());
    };
    crate::upstream::relay_events(&api.handle, Arc::new(retain_pending)).await
}
