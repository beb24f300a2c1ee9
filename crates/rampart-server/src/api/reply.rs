//! Builds replies, and labels every one of them.

use super::{Api, snapshot::Snapshot};
use axum::Extension;
use axum::body::Body;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use rampart_types::api::{
    DAY_HEADER, ErrorCode, ErrorReply, Label, Labelled, POSITION_HEADER, STATE_HEADER,
};
use serde::Serialize;

pub(super) const JSON_MEDIA_TYPE: &str = "application/json";
const RETRY_AFTER_SECONDS: u32 = 1;
/// The length limit of an error message, which may quote a request.
const MAX_MESSAGE_BYTES: usize = 500;

/// Holds a typical receipt, so that its buffer never grows.
const INITIAL_JSON_BYTES: usize = 2560;
/// The most headers that a reply has.
const HEADER_CAPACITY: usize = 10;

const COMMON_HEADERS: [(HeaderName, HeaderValue); 4] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*")),
    (
        header::ACCESS_CONTROL_EXPOSE_HEADERS,
        HeaderValue::from_static("Rampart-Position, Rampart-Day, Rampart-State, Retry-After"),
    ),
    (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
    (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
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

/// Returns the reply to a CORS preflight request.
pub(super) fn build_preflight_reply() -> Response {
    (StatusCode::NO_CONTENT, PREFLIGHT_HEADERS).into_response()
}

/// Adds the label, if it is missing, and the headers of every reply.
pub(super) fn finish_reply(api: &Api, mut response: Response) -> Response {
    if let Some(error) = response.extensions_mut().remove::<ErrorReply>() {
        response = build_error(api.handle.get_label(), error);
    } else if !response.headers().contains_key(POSITION_HEADER) {
        insert_label(&mut response, api.handle.get_label());
    }
    (COMMON_HEADERS, response).into_response()
}

fn insert_label(response: &mut Response, label: Label) {
    let headers = response.headers_mut();
    headers.insert(
        const { HeaderName::from_static(POSITION_HEADER) },
        label.committed_position.0.into(),
    );
    headers.insert(const { HeaderName::from_static(DAY_HEADER) }, label.day.0.into());
    headers.insert(
        const { HeaderName::from_static(STATE_HEADER) },
        HeaderValue::from_static(label.state.as_str()),
    );
}

/// Returns a reply of status 200 with `label` in its headers.
pub(super) fn build_reply(label: Label, media_type: &'static str, body: Body) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().reserve(HEADER_CAPACITY);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(media_type));
    insert_label(&mut response, label);
    response
}

/// Returns the result of [`build_reply`] for a body whose parts a proxy must pass on at once.
pub(super) fn build_streamed_reply(label: Label, media_type: &'static str, body: Body) -> Response {
    // nginx would otherwise hold the parts back until its buffer is full.
    ([("x-accel-buffering", "no")], build_reply(label, media_type, body)).into_response()
}

/// Returns the JSON object with the fields of `label` and `body`.
pub(super) fn encode_json(label: Label, body: impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(INITIAL_JSON_BYTES);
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
