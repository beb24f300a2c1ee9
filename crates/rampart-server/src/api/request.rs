//! A request of either HTTP version, and the parsers of its parts.

use super::{route::Route, shares::Lease};
use http::{Method, Uri};
use rampart_types::api::{
    BINARY_ENTRIES_MEDIA_TYPE, BINARY_POSITIONS_MEDIA_TYPE, BULK_EVENTS_MEDIA_TYPE, ErrorCode,
    ErrorReply, MAX_WAIT_MS,
};
use rampart_types::{MAX_JSON_INTEGER, Position};
use serde::de::DeserializeOwned;
use std::{fmt::Display, io, ops::RangeInclusive, str::FromStr, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// The time in which a body must end.
pub(super) const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// The growth that shows that an upload has not stalled.
const BODY_PROGRESS_BYTES: usize = 1024;
/// The memory of a header beside its name and value.
const HEADER_BYTES: usize = 64;

/// The method, the target and the headers that the API reads.
pub(super) struct RequestHead {
    pub method: Method,
    pub uri: Uri,
    /// Whether `Content-Type` names the bulk form.
    pub is_bulk: bool,
    /// Whether `Accept` names binary pages.
    pub accepts_binary_entries: bool,
    /// Whether `Accept` names the positions of matches.
    pub accepts_positions: bool,
    pub accepts_gzip: bool,
    /// The value of `Content-Length`, or 0. The transport has validated it.
    pub content_length: u64,
    pub last_event_id: Option<Box<[u8]>>,
    /// The memory that the transport may hold for the target and all headers.
    pub byte_count: usize,
}

/// A request that the share of its class has admitted.
pub(super) struct Request {
    pub head: RequestHead,
    pub route: Route,
    pub lease: Arc<Lease>,
    /// Empty unless the route takes a body.
    pub body: Result<Vec<u8>, ErrorReply>,
}

/// The unread body of a request.
pub(super) trait RequestBody {
    /// Appends the next part to `bytes`. Returns `false` at the end of the body.
    fn append_part(&mut self, bytes: &mut Vec<u8>)
    -> impl Future<Output = io::Result<bool>> + Send;
}

impl RequestHead {
    pub fn new(method: Method, uri: Uri) -> Self {
        Self {
            byte_count: uri.path_and_query().map_or(0, |target| target.as_str().len()),
            method,
            uri,
            is_bulk: false,
            accepts_binary_entries: false,
            accepts_positions: false,
            accepts_gzip: false,
            content_length: 0,
            last_event_id: None,
        }
    }

    pub fn add_header(&mut self, name: &str, value: &[u8]) {
        self.byte_count += HEADER_BYTES + name.len() + value.len();
        if name.eq_ignore_ascii_case("content-type") {
            self.is_bulk |= has_list_item(value, BULK_EVENTS_MEDIA_TYPE);
        } else if name.eq_ignore_ascii_case("content-length") {
            let length = str::from_utf8(value).ok().and_then(|digits| digits.parse().ok());
            self.content_length = length.unwrap_or(0);
        } else if name.eq_ignore_ascii_case("accept") {
            self.accepts_binary_entries |= has_list_item(value, BINARY_ENTRIES_MEDIA_TYPE);
            self.accepts_positions |= has_list_item(value, BINARY_POSITIONS_MEDIA_TYPE);
        } else if name.eq_ignore_ascii_case("accept-encoding") {
            self.accepts_gzip |= super::compression::accepts_gzip(value);
        } else if name.eq_ignore_ascii_case("last-event-id") && !value.is_empty() {
            self.last_event_id = Some(value.into());
        }
    }

    pub fn parse_query<T: DeserializeOwned>(&self) -> Result<T, ErrorReply> {
        let pairs = form_urlencoded::parse(self.uri.query().unwrap_or_default().as_bytes());
        serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs))
            .map_err(|error| build_request_error(format!("query string is invalid: {error}")))
    }

    /// Parses the last segment of the path, which is the parameter `name`.
    pub fn parse_path_parameter<T: FromStr<Err: Display>>(
        &self,
        name: &str,
    ) -> Result<T, ErrorReply> {
        let (_, text) = self.uri.path().rsplit_once('/').unwrap_or_default();
        text.parse().map_err(|error| build_request_error(format!("{name} is invalid: {error}")))
    }
}

/// Returns the error of a malformed request.
pub(super) fn build_request_error(message: impl ToString) -> ErrorReply {
    ErrorReply::new(ErrorCode::InvalidRequest, message)
}

/// Returns `value` if it is within `range`.
pub(super) fn check_range(
    name: &str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<u64, ErrorReply> {
    if !range.contains(&value) {
        let (start, end) = range.into_inner();
        return Err(build_request_error(format!("{name} is {value}; expected {start} to {end}")));
    }
    Ok(value)
}

/// Returns `value` if an entry can have it as its position.
pub(super) fn check_position(name: &str, value: u64) -> Result<Position, ErrorReply> {
    check_range(name, value, 1..=MAX_JSON_INTEGER).map(Position)
}

/// Returns the duration of the parameter `wait_ms`.
pub(super) fn check_wait(wait_ms: u64) -> Result<Duration, ErrorReply> {
    check_range("wait_ms", wait_ms, 0..=MAX_WAIT_MS).map(Duration::from_millis)
}

/// Returns whether the value of a header lists `item`, with or without parameters.
pub(super) fn has_list_item(value: &[u8], item: &str) -> bool {
    let mut items = value.split(|byte| b",;".contains(byte));
    items.any(|candidate| candidate.trim_ascii().eq_ignore_ascii_case(item.as_bytes()))
}

/// Reads a body of at most `max_bytes`, and adds its length to `lease`.
pub(super) async fn read_body(
    lease: &Lease,
    body: &mut impl RequestBody,
    content_length: u64,
    max_bytes: usize,
) -> Result<Vec<u8>, ErrorReply> {
    let check_length = |length: u64| match length > max_bytes as u64 {
        true => Err(ErrorReply::new(
            ErrorCode::TooLarge,
            format!("request body has at least {length} bytes; the limit is {max_bytes}"),
        )),
        false => Ok(()),
    };
    let convert_error = |error| build_request_error(format!("request body is incomplete: {error}"));
    check_length(content_length)?;
    let (mut bytes, mut progressed_at, mut progressed_bytes) = (Vec::new(), Instant::now(), 0);
    let deadline = progressed_at + BODY_TIMEOUT;
    loop {
        let reserved_bytes = bytes.len();
        let part = lease.wait_for_upload(progressed_at.into_std(), body.append_part(&mut bytes));
        let result = timeout_at(deadline, part).await;
        if !result.map_err(|_| ErrorCode::RequestTimeout)?.map_err(convert_error)? {
            return Ok(bytes);
        }
        check_length(bytes.len() as u64)?;
        lease.reserve(bytes.len() - reserved_bytes)?;
        if bytes.len() >= progressed_bytes + BODY_PROGRESS_BYTES {
            (progressed_at, progressed_bytes) = (Instant::now(), bytes.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::{RequestClass, create_test_lease};

    /// A body of 100 parts, one in each second.
    struct SlowBody {
        part_bytes: usize,
    }

    impl RequestBody for SlowBody {
        async fn append_part(&mut self, bytes: &mut Vec<u8>) -> io::Result<bool> {
            tokio::time::sleep(Duration::from_secs(1)).await;
            bytes.resize(bytes.len() + self.part_bytes, 0);
            Ok(bytes.len() < 100 * self.part_bytes)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_times_out_however_steadily_it_grows() {
        let lease = create_test_lease(RequestClass::Write);
        for part_bytes in [1, 2000] {
            let started_at = Instant::now();
            let result = read_body(&lease, &mut SlowBody { part_bytes }, 0, 1 << 20).await;
            assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::RequestTimeout));
            assert_eq!(started_at.elapsed(), BODY_TIMEOUT);
        }
    }
}
