//! Builds replies, each of which has a label.

use super::snapshot::Snapshot;
use bytes::Bytes;
use futures::{Stream, stream::BoxStream};
use http::StatusCode;
use rampart_types::api::{ErrorCode, ErrorReply, Label, Labelled};
use serde::Serialize;
use sonic_rs::writer::BufferedWriter;

pub(super) const JSON_MEDIA_TYPE: &str = "application/json";
/// The length limit of an error message, which may quote a request.
const MAX_MESSAGE_BYTES: usize = 500;
/// Holds a typical receipt, so that its buffer never grows.
const INITIAL_JSON_BYTES: usize = 2560;

/// The names and values of headers.
pub(super) type Headers = &'static [(&'static str, &'static str)];

const COMMON_HEADERS: Headers = &[
    ("Access-Control-Allow-Origin", "*"),
    ("Access-Control-Expose-Headers", "Rampart-Position, Rampart-Day, Rampart-State, Retry-After"),
    ("Cache-Control", "no-store"),
    ("X-Content-Type-Options", "nosniff"),
];
const PREFLIGHT_HEADERS: Headers = &[
    ("Access-Control-Allow-Methods", "GET, POST"),
    ("Access-Control-Allow-Headers", "Accept, Content-Type, Last-Event-ID"),
    ("Access-Control-Max-Age", "86400"),
];
/// nginx would otherwise hold the parts back until its buffer is full.
const STREAM_HEADERS: Headers = &[("X-Accel-Buffering", "no")];
const TRANSIENT_ERROR_HEADERS: Headers = &[("Retry-After", "1")];

/// The value of a header.
pub(super) enum HeaderContent {
    Text(&'static str),
    Number(u64),
}

/// A reply of either HTTP version.
pub(super) struct Reply {
    pub status: StatusCode,
    pub label: Label,
    pub media_type: &'static str,
    /// The headers beside those of every reply.
    pub headers: Headers,
    pub body: ReplyBody,
}

pub(super) enum ReplyBody {
    Whole(Bytes),
    /// Parts that are produced only when the connection can take them.
    Streamed(BoxStream<'static, Bytes>),
}

/// An error does not depend on the log's content, and gets the label of the time of sending.
pub(super) type ApiResult = Result<Reply, ErrorReply>;

impl ReplyBody {
    /// Returns `None` for a streamed body.
    pub fn get_length(&self) -> Option<usize> {
        match self {
            Self::Whole(bytes) => Some(bytes.len()),
            Self::Streamed(_) => None,
        }
    }
}

impl Reply {
    pub const MAX_HEADER_COUNT: usize = 10;

    /// Calls `visit` with the name and the value of each header.
    pub fn visit_headers(&self, mut visit: impl FnMut(&'static str, HeaderContent)) {
        use HeaderContent::{Number, Text};
        if self.status != StatusCode::NO_CONTENT {
            visit("Content-Type", Text(self.media_type));
            if let Some(length) = self.body.get_length() {
                visit("Content-Length", Number(length as u64));
            }
        }
        visit("Rampart-Position", Number(self.label.committed_position.0));
        visit("Rampart-Day", Number(self.label.day.0.into()));
        visit("Rampart-State", Text(self.label.state.as_str()));
        self.headers.iter().chain(COMMON_HEADERS).for_each(|(name, text)| visit(name, Text(text)));
    }
}

/// Returns a reply of status 200.
pub(super) fn build_reply(label: Label, media_type: &'static str, body: impl Into<Bytes>) -> Reply {
    let body = ReplyBody::Whole(body.into());
    Reply { status: StatusCode::OK, label, media_type, headers: &[], body }
}

/// Returns the reply to a CORS preflight request.
pub(super) fn build_preflight_reply(label: Label) -> Reply {
    Reply {
        status: StatusCode::NO_CONTENT,
        headers: PREFLIGHT_HEADERS,
        ..build_reply(label, "", "")
    }
}

/// Returns a reply of status 200 whose `parts` a proxy must pass on at once.
pub(super) fn build_streamed_reply(
    label: Label,
    media_type: &'static str,
    parts: impl Stream<Item = Bytes> + Send + 'static,
) -> Reply {
    let body = ReplyBody::Streamed(Box::pin(parts));
    Reply { status: StatusCode::OK, label, media_type, headers: STREAM_HEADERS, body }
}

/// Returns the JSON object with the fields of `label` and `body`.
pub(super) fn encode_json(label: Label, body: impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(INITIAL_JSON_BYTES);
    append_json(&mut bytes, label, body);
    bytes
}

/// Appends the result of [`encode_json`] to `bytes`.
pub(super) fn append_json(bytes: &mut Vec<u8>, label: Label, body: impl Serialize) {
    append_value(bytes, &Labelled { label, body });
}

/// Appends `value` as JSON. `serde_json` would search its hex for escapes one byte at a time.
pub(super) fn append_value(bytes: &mut Vec<u8>, value: &impl Serialize) {
    // A direct write would reserve six times the length of each string in `bytes`.
    sonic_rs::to_writer(BufferedWriter::new(bytes), value).expect("each reply has a JSON form");
}

/// Returns a reply with `label` in its headers and in its JSON body.
pub(super) fn build_json(label: Label, status: StatusCode, body: impl Serialize) -> Reply {
    Reply { status, ..build_reply(label, JSON_MEDIA_TYPE, encode_json(label, body)) }
}

/// Returns the reply of `error`, with the status of its code.
pub(super) fn build_error(label: Label, mut error: ErrorReply) -> Reply {
    error.message.truncate(error.message.floor_char_boundary(MAX_MESSAGE_BYTES));
    let status = StatusCode::from_u16(error.code.get_http_status()).expect("a valid status");
    let headers = if error.code.is_transient() { TRANSIENT_ERROR_HEADERS } else { &[] };
    Reply { headers, ..build_json(label, status, &error) }
}

impl Snapshot {
    /// Returns a JSON reply of status 200 about this log.
    pub fn build_json(&self, body: impl Serialize) -> Reply {
        build_json(self.get_label(), StatusCode::OK, body)
    }

    /// Returns the reply that this log lacks what `message` names.
    pub fn build_not_found(&self, message: impl ToString) -> Reply {
        build_error(self.get_label(), ErrorReply::new(ErrorCode::NotFound, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_of_every_length_are_escaped_like_those_of_serde_json() {
        for length in (0..100).chain([40_000]) {
            for character in ['a', '"', '\\', '\n', '\0', '\u{1f}', '\u{7f}', 'é', '\u{2028}'] {
                for index in [0, length / 2, length] {
                    let mut text = "0".repeat(length);
                    text.insert(index, character);
                    let (value, mut actual) = ((text, 0.25, u64::MAX, None::<u8>), Vec::new());
                    append_value(&mut actual, &value);
                    assert_eq!(actual, serde_json::to_vec(&value).unwrap());
                    assert!(actual.capacity() <= 2 * actual.len() + 8);
                }
            }
        }
    }
}
