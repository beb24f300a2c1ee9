//! Reads the parts of a request, with typed errors.

use super::{reply::ApiError, shares::Lease};
use axum::body::{Body, BodyDataStream};
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::{HeaderMap, HeaderName, request::Parts};
use futures::StreamExt;
use rampart_types::api::{ErrorCode, MAX_WAIT_MS};
use rampart_types::{MAX_JSON_INTEGER, Position};
use serde::de::DeserializeOwned;
use std::{fmt::Display, ops::RangeInclusive, str::FromStr, time::Duration};

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for which a refused body is discarded. A close with unread data resets the
/// connection, and the client might not see the refusal.
const DISCARD_TIMEOUT: Duration = Duration::from_millis(250);

/// The query parameters of a request.
pub(super) struct QueryParameters<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for QueryParameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = Query::try_from_uri(&parts.uri)
            .map_err(|error| build_request_error(error.body_text()))?;
        Ok(Self(query.0))
    }
}

/// The one variable segment of a request's path.
pub(super) struct PathParameter<T>(pub T);

impl<T: FromStr<Err: Display>, S: Send + Sync> FromRequestParts<S> for PathParameter<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = Path::<[(String, String); 1]>::from_request_parts(parts, state).await;
        let Path([(name, text)]) = path.map_err(|error| build_request_error(error.body_text()))?;
        text.parse()
            .map(Self)
            .map_err(|error| build_request_error(format!("{name} is invalid: {error}")))
    }
}

/// Returns the error of a malformed request.
pub(super) fn build_request_error(message: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::InvalidRequest, message)
}

/// Returns `value` if it is within `range`.
pub(super) fn check_range(
    name: &str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<u64, ApiError> {
    if !range.contains(&value) {
        let (start, end) = range.into_inner();
        return Err(build_request_error(format!("{name} is {value}; expected {start} to {end}")));
    }
    Ok(value)
}

/// Returns `value` if an entry can have it as its position.
pub(super) fn check_position(name: &str, value: u64) -> Result<Position, ApiError> {
    check_range(name, value, 1..=MAX_JSON_INTEGER).map(Position)
}

/// Returns the duration of the parameter `wait_ms`.
pub(super) fn check_wait(wait_ms: u64) -> Result<Duration, ApiError> {
    check_range("wait_ms", wait_ms, 0..=MAX_WAIT_MS).map(Duration::from_millis)
}

/// Returns whether the header `name` lists `media_type`.
pub(super) fn has_media_type(headers: &HeaderMap, name: HeaderName, media_type: &str) -> bool {
    let value = headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    value.split([',', ';']).any(|item| item.trim().eq_ignore_ascii_case(media_type))
}

/// Reads a body of at most `max_bytes`, and adds its length to `lease`.
pub(super) async fn read_body(
    lease: &Lease,
    body: Body,
    max_bytes: usize,
) -> Result<Vec<u8>, ApiError> {
    let mut chunks = body.into_data_stream();
    let result = tokio::time::timeout(BODY_TIMEOUT, collect_chunks(lease, &mut chunks, max_bytes))
        .await
        .map_err(|_| ErrorCode::RequestTimeout)?;
    if result.is_err() {
        let discard_chunks = async { while let Some(Ok(_)) = chunks.next().await {} };
        let _ = tokio::time::timeout(DISCARD_TIMEOUT, discard_chunks).await;
    }
    result
}

async fn collect_chunks(
    lease: &Lease,
    chunks: &mut BodyDataStream,
    max_bytes: usize,
) -> Result<Vec<u8>, ApiError> {
    let check_length = |length: u64| match length > max_bytes as u64 {
        true => Err(ApiError::new(
            ErrorCode::TooLarge,
            format!("request body has at least {length} bytes; the limit is {max_bytes}"),
        )),
        false => Ok(()),
    };
    check_length(axum::body::HttpBody::size_hint(chunks).lower())?;
    let mut bytes = Vec::new();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk
            .map_err(|error| build_request_error(format!("request body is incomplete: {error}")))?;
        check_length((bytes.len() + chunk.len()) as u64)?;
        lease.reserve(chunk.len())?;
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}
