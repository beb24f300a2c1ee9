//! Error replies and their stable codes.

use crate::{EventId, Position};
use borsh::{BorshDeserialize, BorshSerialize, io};
use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! define_error_codes {
    ($($variant:ident = $number:literal, $name:literal, $status:literal, $meaning:literal;)*) => {
        /// The stable cause of an error. The discriminant is its binary encoding.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
        pub enum ErrorCode {
            $(#[doc = $meaning] $variant = $number,)*
        }

        impl ErrorCode {
            /// All codes.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the name that JSON uses.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// Returns the HTTP status of a reply with this code.
            pub fn get_http_status(self) -> u16 {
                match self { $(Self::$variant => $status,)* }
            }

            /// Returns the meaning, for a reply that carries the code without a message.
            pub fn get_description(self) -> &'static str {
                match self { $(Self::$variant => $meaning,)* }
            }
        }
    };
}

define_error_codes! {
    Unrecognized = 0, "unrecognized", 500, "the error code is from a later release";
    InvalidRequest = 1, "invalid_request", 400, "a parameter, header or body is malformed";
    InvalidEvent = 2, "invalid_event", 400, "the event is malformed";
    InvalidSignature = 3, "invalid_signature", 400,
        "the signature is invalid for this event and federation";
    ExpiryTooFar = 4, "expiry_too_far", 400,
        "expiry_position is more than replay_window after the next position";
    TooLarge = 5, "too_large", 413, "the request or an event body exceeds its size limit";
    Expired = 6, "expired", 410, "the log has passed expiry_position without the event";
    Overloaded = 7, "overloaded", 429, "a queue or limit of this server is full";
    Unavailable = 8, "unavailable", 503, "this server cannot serve the request in its state";
    NotFound = 9, "not_found", 404, "this server has no such resource";
    MethodNotAllowed = 10, "method_not_allowed", 405, "the path does not support the method";
    RequestTimeout = 11, "request_timeout", 408, "the request body did not arrive in time";
    StorageError = 12, "storage_error", 503, "this server cannot read the data from its disk";
    Unauthorized = 13, "unauthorized", 400, "the account may sign no control event";
    HistoryPruned = 14, "history_pruned", 503, "the answer depends on entries that this server does not store";
    BodyWithheld = 15, "body_withheld", 451, "the event is saved, but this server withholds its body";
    AccountRefused = 16, "account_refused", 400, "this server's operator refuses the account";
}

impl ErrorCode {
    /// Returns whether the same request may succeed later. Such a reply has `Retry-After`.
    pub fn is_transient(self) -> bool {
        matches!(self.get_http_status(), 408 | 429 | 503)
    }

    fn find_code(is_match: impl Fn(Self) -> bool) -> Self {
        Self::ALL.iter().copied().find(|code| is_match(*code)).unwrap_or(Self::Unrecognized)
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl Serialize for ErrorCode {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for ErrorCode {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = <String as Deserialize>::deserialize(deserializer)?;
        Ok(Self::find_code(|code| code.as_str() == name))
    }
}

impl BorshSerialize for ErrorCode {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[*self as u8])
    }
}

impl BorshDeserialize for ErrorCode {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let number = u8::deserialize_reader(reader)?;
        Ok(Self::find_code(|code| code as u8 == number))
    }
}

/// The body of an error reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ErrorReply {
    pub code: ErrorCode,
    /// The cause, for people. Its wording may change.
    pub message: String,
    /// The refused event, if the request held a well-formed one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<EventId>,
    /// The first position that the server stores and searches, if the answer depends on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_indexed_position: Option<Position>,
}

impl ErrorReply {
    /// Returns an error that names no event.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), id: None, first_indexed_position: None }
    }
}

impl From<ErrorCode> for ErrorReply {
    fn from(code: ErrorCode) -> Self {
        Self::new(code, code.get_description())
    }
}
