//! The steps of every request: admission to the share of its class, its body, and its answer.
//!
//! The transport keeps the lease until the reply is written.

use super::Api;
use super::reply::{self, Reply};
use super::request::{self, Request, RequestBody, RequestHead};
use super::route::{self, Route};
use super::shares::{ConnectionId, Lease, RequestClass};
use rampart_types::api::ErrorReply;
use std::sync::Arc;

/// The memory of a request's task and of a short reply.
const REQUEST_BYTES: usize = 4 << 10;

/// Takes a lease for the request with `head`. Pass an error to [`build_refusal`].
pub(super) fn admit_request(
    api: &Api,
    connection_id: ConnectionId,
    head: RequestHead,
) -> Result<Request, ErrorReply> {
    let route = Route::select(&head.method, &head.uri);
    let class = route.select_class(api, &head);
    let amount = if class == RequestClass::Stream { 1 } else { REQUEST_BYTES + head.byte_count };
    let lease = api.shares.acquire_lease(class, connection_id, amount)?;
    Ok(Request { head, route, lease, body: Ok(Vec::new()) })
}

/// Like [`admit_request`], but a submission queues for a connection of its class.
pub(super) async fn wait_for_admission(
    api: &Api,
    connection_id: ConnectionId,
    head: RequestHead,
) -> Result<Request, ErrorReply> {
    let route @ Route::Submission = Route::select(&head.method, &head.uri) else {
        return admit_request(api, connection_id, head);
    };
    let amount = REQUEST_BYTES + head.byte_count;
    let lease = api.shares.wait_for_write_lease(connection_id, amount).await?;
    Ok(Request { head, route, lease, body: Ok(Vec::new()) })
}

/// Returns a lease for the replies to `refusal_count` requests that were not admitted.
pub(super) fn acquire_refusal_lease(
    api: &Api,
    connection_id: ConnectionId,
    refusal_count: usize,
) -> Result<Arc<Lease>, ErrorReply> {
    api.shares.acquire_lease(RequestClass::Refusal, connection_id, refusal_count * REQUEST_BYTES)
}

/// Returns the reply to a request that was not admitted. An error aborts the request, because its
/// client has too many unread refusals.
pub(super) fn build_refusal(
    api: &Api,
    connection_id: ConnectionId,
    error: ErrorReply,
) -> Result<(Reply, Arc<Lease>), ErrorReply> {
    let lease = acquire_refusal_lease(api, connection_id, 1)?;
    Ok((reply::build_error(api.handle.get_label(), error), lease))
}

/// Reads `body` into `request` if its route takes one.
pub(super) async fn receive_body(request: &mut Request, body: &mut impl RequestBody) {
    if let Some(max_bytes) = request.route.get_max_body_bytes(&request.head) {
        request.body =
            request::read_body(&request.lease, body, request.head.content_length, max_bytes).await;
    }
}

/// Returns the reply to `request`, which its lease covers.
pub(super) async fn answer_request(api: &Arc<Api>, request: &mut Request) -> Reply {
    super::startup::wait_for_control_state(api, request.route).await;
    let build_reply = async {
        let reply = route::run_handler(api, request).await?;
        super::compression::compress_reply(api, request, reserve_reply(&request.lease, reply)?)
            .await
    };
    let build_error =
        |error| reply::build_error(api.handle.get_label(), api.add_first_position(error));
    build_reply.await.unwrap_or_else(build_error)
}

/// Adds a long reply to its lease. The reply to a write is never refused, because its events may
/// be saved; its lease covers the request's body, which is about as long.
fn reserve_reply(lease: &Lease, reply: Reply) -> Result<Reply, ErrorReply> {
    match reply.body.get_length() {
        Some(length) if length > REQUEST_BYTES && lease.class != RequestClass::Write => {
            lease.reserve(length).map(|()| reply)
        }
        _ => Ok(reply),
    }
}
