//! The errors of the client.

use crate::policy::{MAX_RETRY_DELAY, MIN_RETRY_DELAY};
use crate::{Matches, Rollback};
use rampart_types::api::{CursorError, ErrorCode, ErrorReply, Label, ReceiptError};
use rampart_types::crypto::GenesisKeyError;
use rampart_types::{ConfigurationNumber, Epoch, EventError};
use std::time::Duration;

/// The number of characters of a server's text that an error displays.
const MAX_DISPLAYED_CHARACTER_COUNT: usize = 1000;

/// Escapes the unprintable characters of `text`, so that it cannot control a terminal.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.chars() {
        match character {
            '"' | '\'' | '\\' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}

fn format_server_text(text: impl ToString) -> String {
    escape_text(&text.to_string().chars().take(MAX_DISPLAYED_CHARACTER_COUNT).collect::<String>())
}

/// Returns the code that corresponds to the status of a proxy's refusal.
fn convert_status(http_status: u16) -> Option<ErrorCode> {
    let codes = [ErrorCode::TooLarge, ErrorCode::Overloaded, ErrorCode::Unavailable];
    codes.into_iter().find(|code| code.get_http_status() == http_status)
}

fn describe_status(http_status: u16) -> &'static str {
    convert_status(http_status).map_or("access denied", ErrorCode::as_str)
}

/// The reason that a call failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("server URL {url:?} is invalid: {reason}")]
    InvalidUrl { url: String, reason: String },
    #[error("expected at least one server URL")]
    NoServers,
    #[error(transparent)]
    Genesis(#[from] GenesisKeyError),
    #[error(transparent)]
    Event(#[from] EventError),
    #[error(transparent)]
    Cursor(#[from] CursorError),
    /// The feed or filtered read has ended, and every further read returns this error.
    #[error(transparent)]
    RolledBack(Box<Rollback>),
    /// More than `f` members are faulty, their retired keys are stolen, or a resume has voided the
    /// members that could tell. The client has stopped.
    #[error(
        "a quorum has certified both the transition to configuration {0} and a log without it; \
         if a resume has voided that transition, start again without the stored chain"
    )]
    ConflictingChains(ConfigurationNumber),
    /// The requirement falls to 0 at the start of each day.
    #[error("a registration needs {0} bits of work today; the limit is {limit}", limit = crate::registration::MAX_WORK_BITS)]
    ExcessiveWork(u64),
    /// A filtered read has reached history that the servers have pruned. `matches` precede that.
    #[error("{error}")]
    PartialRead { matches: Box<Matches>, error: Box<ClientError> },
    /// A request to the server at `url` failed.
    #[error("{url}: {cause}")]
    Server { url: String, cause: ErrorCause },
}

/// The reason that a request to one server failed.
#[derive(Debug, thiserror::Error)]
pub enum ErrorCause {
    /// The request was never sent.
    #[error("cannot connect: {}", format_server_text(.0))]
    Connect(String),
    /// The server may have received the request.
    #[error("no reply before the timeout")]
    Timeout,
    /// The server may have received the request.
    #[error("connection failed: {}", format_server_text(.0))]
    Transport(String),
    /// The server answered with an error.
    #[error("{}", format_server_text(&.0.error))]
    Refused(Box<RefusedReply>),
    /// A proxy has refused the request. Unless the status is 503, the server has not received it.
    #[error("{}: a proxy has refused the request with HTTP status {http_status}", describe_status(*http_status))]
    ProxyRefused { http_status: u16, retry_after: Option<Duration> },
    /// The reply is not in the API's format, as when a proxy answers.
    #[error("invalid reply: {}", format_server_text(.0))]
    InvalidReply(String),
    /// The reply's proof or certificate is false.
    #[error("reply fails verification: {}", format_server_text(.0))]
    InvalidProof(Box<ReceiptError>),
    /// The reply's certificate is valid, but a resume may have voided its entries.
    #[error(
        "the server's certificate is of epoch {epoch}, but the log has reached epoch {known_epoch}"
    )]
    OutdatedEpoch { epoch: Epoch, known_epoch: Epoch },
    /// The reply's certificate is valid, but whoever has those keys can certify any entry.
    #[error("the server's certificate is signed by retired members or keys")]
    RetiredSigners,
    /// The reply's certificate is valid, but its keys may be retired.
    #[error("other servers name later members or keys, whose chain has yet to arrive")]
    UnverifiedSigners,
}

/// An error reply of a server.
#[derive(Clone, Debug)]
pub struct RefusedReply {
    pub http_status: u16,
    pub label: Label,
    pub error: ErrorReply,
    pub retry_after: Option<Duration>,
}

impl ClientError {
    /// Returns whether a repeated call fails with the same error.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::RolledBack(_) | Self::ConflictingChains(_))
    }

    /// Returns the cause if a request to a server failed.
    pub fn get_cause(&self) -> Option<&ErrorCause> {
        match self {
            Self::Server { cause, .. } => Some(cause),
            Self::PartialRead { error, .. } => error.get_cause(),
            _ => None,
        }
    }

    /// Returns the error reply if the server sent one.
    pub fn get_refused_reply(&self) -> Option<&RefusedReply> {
        match self.get_cause()? {
            ErrorCause::Refused(reply) => Some(reply),
            _ => None,
        }
    }

    /// Returns the code if the server sent an error reply, or its proxy an equivalent status.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self.get_cause()? {
            ErrorCause::ProxyRefused { http_status, .. } => convert_status(*http_status),
            _ => self.get_refused_reply().map(|reply| reply.error.code),
        }
    }

    /// Returns the delay before a retry if the server, or its proxy, has no capacity at present.
    pub fn get_overload_delay(&self) -> Option<Duration> {
        let reply = self.get_refused_reply();
        let is_overload = reply.is_none_or(|reply| reply.error.code == ErrorCode::Overloaded);
        self.get_retry_delay().filter(|_| is_overload)
    }

    /// Returns the limited `Retry-After` of a refusal. A proxy's 429 always has a delay.
    pub(crate) fn get_retry_delay(&self) -> Option<Duration> {
        let delay = match self.get_cause()? {
            ErrorCause::ProxyRefused { http_status: 429, retry_after: None } => MIN_RETRY_DELAY,
            ErrorCause::ProxyRefused { retry_after, .. } => (*retry_after)?,
            _ => self.get_refused_reply()?.retry_after?,
        };
        Some(delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY))
    }

    /// Returns whether a submission that failed this way may have been admitted all the same.
    pub fn is_outcome_unknown(&self) -> bool {
        !matches!(
            self.get_cause(),
            None | Some(
                ErrorCause::Connect(_)
                    | ErrorCause::Refused(_)
                    | ErrorCause::ProxyRefused { http_status: ..500, .. }
            )
        )
    }
}

impl ErrorCause {
    /// Returns the refusal that stands for the reply of a server that is not `current`.
    pub(crate) fn from_outdated_label(label: Label) -> Self {
        let message = format!("no listed server is current; this one is {}", label.state);
        Self::from_code(label, ErrorCode::Unavailable, message)
    }

    /// Returns the refusal that stands for a reply with `label` that is no answer.
    pub(crate) fn from_code(label: Label, code: ErrorCode, message: String) -> Self {
        let error = ErrorReply::new(code, message);
        let http_status = error.code.get_http_status();
        Self::Refused(Box::new(RefusedReply { http_status, label, error, retry_after: None }))
    }

    pub(crate) fn from_invalid_reply(reason: impl ToString) -> Self {
        Self::InvalidReply(reason.to_string())
    }
}

impl From<ReceiptError> for ErrorCause {
    fn from(error: ReceiptError) -> Self {
        Self::InvalidProof(Box::new(error))
    }
}

impl From<reqwest::Error> for ErrorCause {
    fn from(error: reqwest::Error) -> Self {
        let mut root_cause: &dyn std::error::Error = &error;
        while let Some(source) = root_cause.source() {
            root_cause = source;
        }
        if error.is_connect() {
            Self::Connect(root_cause.to_string())
        } else if error.is_timeout() {
            Self::Timeout
        } else {
            Self::Transport(root_cause.to_string())
        }
    }
}
