//! Builds replies, and labels every one of them.

use super::{Api, ApiState, snapshot::Snapshot};
use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use rampart_types::api::{
    DAY_HEADER, ErrorCode, ErrorReply, Label, Labelled, POSITION_HEADER, STATE_HEADER,
};
use serde::Serialize;
use std::{io, sync::Arc, time::Duration};
use tokio::sync::mpsc;

pub(super) const JSON_MEDIA_TYPE: &str = "application/json";
/// The time that a client gets to read a reply that holds a permit.
pub(super) const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Replies up to this size need no permit. Larger ones are sent in pieces of this size.
const PIECE_BYTES: usize = 64 << 10;
const RETRY_AFTER_SECONDS: u32 = 1;
/// The length limit of an error message, which may quote a request.
const MAX_MESSAGE_BYTES: usize = 500;

const COMMON_HEADERS: [(&str, &str); 4] = [
    ("access-control-allow-origin", "*"),
    ("access-control-expose-headers", "Rampart-Position, Rampart-Day, Rampart-State, Retry-After"),
    ("cache-control", "no-store"),
    ("x-content-type-options", "nosniff"),
];
const PREFLIGHT_HEADERS: [(&str, &str); 3] = [
    ("access-control-allow-methods", "GET, POST"),
    ("access-control-allow-headers", "Accept, Content-Type, Last-Event-ID"),
    ("access-control-max-age", "86400"),
];

/// An error that does not depend on the log's content. It gets the label of the time of sending.
pub(super) struct ApiError(ErrorReply);

pub(super) type ApiResult = Result<Response, ApiError>;

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ErrorReply::new(code, message))
    }
}

impl<E: Into<ErrorReply>> From<E> for ApiError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        Extension(self.0).into_response()
    }
}

/// Adds the labels, the CORS headers and the limit on open requests to `routes`.
pub(super) fn finish_router(routes: Router<Arc<Api>>, api: &Arc<Api>) -> Router {
    routes.layer(middleware::from_fn_with_state(api.clone(), finish_reply)).with_state(api.clone())
}

async fn finish_reply(State(api): ApiState, request: Request, next: Next) -> Response {
    let mut response = match api.budgets.open_requests.reserve(1) {
        _ if request.method() == Method::OPTIONS => {
            (StatusCode::NO_CONTENT, PREFLIGHT_HEADERS).into_response()
        }
        Ok(_permit) => next.run(request).await,
        Err(error) => ApiError(error).into_response(),
    };
    if let Some(error) = response.extensions_mut().remove::<ErrorReply>() {
        response = build_error(api.handle.get_label(), error);
    } else if !response.headers().contains_key(POSITION_HEADER) {
        insert_label(&mut response, api.handle.get_label());
    }
    (COMMON_HEADERS, response).into_response()
}

fn insert_label(response: &mut Response, label: Label) {
    let headers = response.headers_mut();
    headers.insert(POSITION_HEADER, label.committed_position.0.into());
    headers.insert(DAY_HEADER, label.day.0.into());
    headers.insert(STATE_HEADER, HeaderValue::from_static(label.state.as_str()));
}

/// Returns a reply of status 200 with `label` in its headers.
pub(super) fn build_reply(label: Label, media_type: &'static str, body: Body) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(media_type));
    insert_label(&mut response, label);
    response
}

/// Returns the JSON object with the fields of `label` and `body`.
pub(super) fn encode_json(label: Label, body: impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_json(&mut bytes, label, body);
    bytes
}

/// Appends the result of [`encode_json`] to `bytes`.
pub(super) fn append_json(bytes: &mut Vec<u8>, label: Label, body: impl Serialize) {
    serde_json::to_writer(bytes, &Labelled { label, body }).expect("a reply body is a JSON object");
}

/// Returns a reply with `label` in its headers and in its JSON body.
pub(super) fn build_json(label: Label, status: StatusCode, body: impl Serialize) -> Response {
    (status, build_reply(label, JSON_MEDIA_TYPE, encode_json(label, body).into())).into_response()
}

/// Returns the reply of `error`, with the status of its code.
pub(super) fn build_error(label: Label, mut error: ErrorReply) -> Response {
    error.message.truncate(error.message.floor_char_boundary(MAX_MESSAGE_BYTES));
    let status = StatusCode::from_u16(error.code.get_http_status()).expect("a valid status");
    let mut response = build_json(label, status, &error);
    if error.code.is_transient() {
        response.headers_mut().insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS.into());
    }
    response
}

impl Snapshot {
    /// Returns a JSON reply of status 200 about this log.
    pub fn build_json(&self, body: impl Serialize) -> Response {
        build_json(self.get_label(), StatusCode::OK, body)
    }

    /// Returns the reply that this log lacks what `message` names.
    pub fn build_not_found(&self, message: impl ToString) -> Response {
        build_error(self.get_label(), ErrorReply::new(ErrorCode::NotFound, message))
    }
}

/// Returns a body with what `produce` sends. The body fails unless `produce` ends within `timeout`.
///
/// The producer is a task of its own, so a client that stops reading cannot keep its permits.
pub(super) fn spawn_body<F>(
    timeout: Duration,
    produce: impl FnOnce(mpsc::Sender<Bytes>) -> F,
) -> Body
where
    F: Future<Output = Result<(), mpsc::error::SendError<Bytes>>> + Send + 'static,
{
    let (sender, receiver) = mpsc::channel(1);
    let producer = produce(sender.clone());
    let task = tokio::spawn(tokio::time::timeout(timeout, async move {
        tokio::select! {
            _ = producer => {}
            () = sender.closed() => {}
        }
    }));
    Body::from_stream(futures::stream::try_unfold(
        (receiver, task),
        async |(mut receiver, task)| match receiver.recv().await {
            Some(piece) => Ok::<_, io::Error>(Some((piece, (receiver, task)))),
            None => Ok(task.await?.map(|()| None)?),
        },
    ))
}

/// Returns a reply of status 200 whose body may be megabytes long.
pub(super) fn build_large_reply(
    api: &Api,
    label: Label,
    media_type: &'static str,
    bytes: Vec<u8>,
) -> ApiResult {
    let length = bytes.len();
    if length <= PIECE_BYTES {
        return Ok(build_reply(label, media_type, bytes.into()));
    }
    let permit = api.budgets.reply_bytes.reserve(length)?;
    let body = spawn_body(DELIVERY_TIMEOUT, async move |sender| {
        let _permit = permit;
        // A slice would keep all of `bytes` alive in the connection's buffer.
        for piece in bytes.chunks(PIECE_BYTES) {
            sender.send(Bytes::copy_from_slice(piece)).await?;
        }
        Ok(())
    });
    let mut response = build_reply(label, media_type, body);
    response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    Ok(response)
}
