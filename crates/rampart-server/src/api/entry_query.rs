//! The query string of `/v1/entries` and `/v1/stream`.

use super::request::{self, RequestHead, build_request_error};
use rampart_types::api::{
    EntryFilter, EntryKind, ErrorReply, EventBody, MAX_BODY_PREFIX_BYTES, Order,
};
use rampart_types::{AccountKey, Day, MAX_JSON_INTEGER, Position, Verdict};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EntryQuery {
    from: Option<String>,
    account: Option<AccountKey>,
    kind: Option<EntryKind>,
    verdict: Option<Verdict>,
    day: Option<Day>,
    body_prefix: Option<EventBody>,
    // Only a page has these.
    pub to: Option<u64>,
    pub order: Option<Order>,
    pub limit: Option<u64>,
    pub max_bytes: Option<u64>,
    pub wait_ms: Option<u64>,
}

impl EntryQuery {
    /// Parses the query of a stream.
    pub fn parse_for_stream(head: &RequestHead) -> Result<Self, ErrorReply> {
        let query: Self = head.parse_query()?;
        let numbers = [query.to, query.limit, query.max_bytes, query.wait_ms];
        if query.order.is_some() || numbers.iter().any(Option::is_some) {
            let message =
                "query string is invalid: only a page has to, order, limit, max_bytes and wait_ms";
            return Err(build_request_error(message));
        }
        Ok(query)
    }

    pub fn is_descending(&self) -> bool {
        self.order == Some(Order::Descending)
    }

    /// Returns whether the query has a filter parameter, even an empty `body_prefix`.
    pub fn has_filter(&self) -> bool {
        let Self { account, kind, verdict, day, body_prefix, .. } = self;
        account.is_some()
            || kind.is_some()
            || verdict.is_some()
            || day.is_some()
            || body_prefix.is_some()
    }

    /// Returns whether the start depends on the size of the log.
    pub fn starts_at_latest(&self) -> bool {
        self.from.as_deref().map_or(self.is_descending(), |from| from == "latest")
    }

    /// Returns the first position to examine in the log of `log_size`. Descending pages end at 0.
    pub fn resolve_start(&self, log_size: Position) -> Result<Position, ErrorReply> {
        let min_position = if self.is_descending() { 0 } else { 1 };
        if self.starts_at_latest() {
            return Ok(log_size + min_position);
        }
        let position = self.from.as_deref().unwrap_or("1").parse().map_err(|error| {
            build_request_error(format!("from is invalid: {error}; expected a position or latest"))
        })?;
        request::check_range("from", position, min_position..=MAX_JSON_INTEGER).map(Position)
    }

    pub fn build_filter(&self) -> Result<EntryFilter, ErrorReply> {
        let (Self { account, kind, verdict, day, .. }, prefix) = (self, self.body_prefix.clone());
        let body_prefix = prefix.unwrap_or_default().0;
        let (length, max_length) = (body_prefix.len() as u64, MAX_BODY_PREFIX_BYTES as u64);
        request::check_range("the length of body_prefix in bytes", length, 0..=max_length)?;
        Ok(EntryFilter {
            account: *account,
            kind: *kind,
            verdict: *verdict,
            day: *day,
            body_prefix,
        })
    }
}
