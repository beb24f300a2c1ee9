//! Admits each request to the share of its class, and keeps its lease until the reply is written.

use super::shares::{ConnectionId, Lease, RequestClass};
use super::{Api, reads, reply};
use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::{Method, Request, Response};
use axum::response::IntoResponse;
use futures::future::{Either, FutureExt, ready};
use hyper::body::{Frame, Incoming, SizeHint};
use rampart_types::api::ErrorReply;
use std::task::{Context, Poll};
use std::{pin::Pin, sync::Arc};
use tower_service::Service;

/// The memory of a request's task and of a short reply.
const REQUEST_BYTES: usize = 4 << 10;
/// The memory of a header beside its name and value.
const HEADER_BYTES: usize = 64;

/// A reply's body, or a part of it, with the lease that covers its memory.
pub(super) struct Leased<T> {
    content: T,
    lease: Arc<Lease>,
}

/// Answers `request`. An error aborts it, because its client has too many unread refusals.
pub(super) fn handle_request(
    api: &Arc<Api>,
    router: &Router,
    connection_id: ConnectionId,
    mut request: Request<Incoming>,
) -> impl Future<Output = Result<Response<Leased<Body>>, ErrorReply>> + use<> {
    let class = classify_request(api, &request);
    let amount = if class == RequestClass::Stream { 1 } else { estimate_memory(&request) };
    let reply_at_once = |response| Either::Left(ready(Ok(response)));
    let (lease, response) = match api.shares.acquire_lease(class, connection_id, amount) {
        Ok(lease) if request.method() == Method::OPTIONS => {
            (Ok(lease), reply_at_once(reply::build_preflight_reply()))
        }
        Ok(lease) => {
            request.extensions_mut().insert(lease.clone());
            (Ok(lease), Either::Right(router.clone().call(request)))
        }
        Err(error) => (
            api.shares.acquire_lease(RequestClass::Refusal, connection_id, REQUEST_BYTES),
            reply_at_once(reply::ApiError::from(error).into_response()),
        ),
    };
    let api = api.clone();
    response.map(move |Ok(response)| {
        let lease = lease?;
        let response = match reserve_reply(&lease, &response) {
            Ok(()) => response,
            Err(error) => reply::ApiError::from(error).into_response(),
        };
        Ok(reply::finish_reply(&api, response).map(|content| Leased { content, lease }))
    })
}

pub(super) fn is_stream(request: &Request<Incoming>) -> bool {
    matches!(request.uri().path(), "/v1/stream" | "/v1/checkpoint/stream")
}

fn classify_request(api: &Api, request: &Request<Incoming>) -> RequestClass {
    match request.uri().path() {
        "/v1/events" => RequestClass::Write,
        _ if is_stream(request) => RequestClass::Stream,
        "/v1/entries" if reads::is_live_page(api, request.uri()) => RequestClass::LivePage,
        "/v1/entries" | "/v1/genesis" | "/v1/diagnostics" => RequestClass::History,
        path if path.starts_with("/v1/days/") => RequestClass::History,
        "/livez" | "/readyz" | "/metrics" | "/v1/status" => RequestClass::Health,
        _ => RequestClass::PointRead,
    }
}

fn estimate_memory(request: &Request<Incoming>) -> usize {
    let headers = request.headers().iter();
    let header_bytes: usize =
        headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len()).sum();
    let target_bytes = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    REQUEST_BYTES + header_bytes + target_bytes
}

/// Adds a long reply to its lease. The reply to a write is never refused, because its events may
/// be saved; its lease covers the request's body, which is about as long.
fn reserve_reply(lease: &Lease, response: &Response<Body>) -> Result<(), ErrorReply> {
    match response.body().size_hint().lower() as usize {
        length if length > REQUEST_BYTES && lease.class != RequestClass::Write => {
            lease.reserve(length)
        }
        _ => Ok(()),
    }
}

impl AsRef<[u8]> for Leased<Bytes> {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

/// Each frame keeps the lease, because a connection may buffer it long after the body has ended.
impl HttpBody for Leased<Body> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.content).poll_frame(context).map_ok(|frame| {
            let lease = self.lease.clone();
            frame.map_data(|content| Bytes::from_owner(Leased { content, lease }))
        })
    }

    fn is_end_stream(&self) -> bool {
        self.content.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.content.size_hint()
    }
}
