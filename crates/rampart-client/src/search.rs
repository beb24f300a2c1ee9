//! Verified reads of the entries that match a filter.

mod collector;
mod coverage;
mod reader;
mod recent_cursors;
mod request;

pub use reader::MatchReader;
pub(crate) use recent_cursors::RecentCursors;

use crate::policy::{HEDGE_DELAY, INITIAL_TRANSFER_BYTES};
use crate::transport::MAX_PAGE_BYTES;
use crate::{ClientError, ErrorCause, FederationClient, ServerClient};
use rampart_types::api::{
    BINARY_ENTRIES_MEDIA_TYPE, EntryFilter, ErrorCode, EventBody, FeedCursor, Labelled, MatchPage,
    Order,
};
use rampart_types::{Entry, Position};
use serde_json::{Value, json};
use std::time::Duration;

/// The `max_bytes` of a read's first page. It takes 4 s at 512 kbit/s, and holds over 1,000 votes.
const INITIAL_PAGE_BYTES: usize = 4 * INITIAL_TRANSFER_BYTES;

/// Selects entries by their fields and positions. The default is the first 100 entries of the log.
#[derive(Clone)]
pub struct EntryQuery {
    pub filter: EntryFilter,
    pub order: Order,
    /// The first position to examine. The default is 1, or the newest one in descending order.
    pub from: Option<Position>,
    /// The last position to examine. The default is the end of the log, or 1 in descending order.
    pub to: Option<Position>,
    pub limit: usize,
    /// Whether an ascending read at the end of the log waits briefly for a match.
    pub is_waiting: bool,
    /// The [`Matches::cursor`] of the read that this one continues. It reveals a rollback since then.
    /// Without it, a client that remembers having returned `from` fails only if a rollback has changed the matches before it.
    pub cursor: Option<FeedCursor>,
}

impl Default for EntryQuery {
    fn default() -> Self {
        let (filter, order) = Default::default();
        Self { filter, order, from: None, to: None, limit: 100, is_waiting: false, cursor: None }
    }
}

/// Entries that are proven to be in the log and to match. None before `next` is omitted, unless
/// `f + 1` servers or all listed ones lie.
#[derive(Clone, Debug)]
pub struct Matches {
    pub entries: Vec<Entry>,
    /// The `from` that continues the query, on any server.
    pub next: Position,
    /// Whether `next` is beyond `to`, or beyond the log of a `current` server.
    pub is_complete: bool,
    /// Identifies the log that was read. Store it with `next`, for [`EntryQuery::cursor`].
    pub cursor: Option<FeedCursor>,
}

impl EntryQuery {
    /// Always has `body_prefix`, so that the reply is a [`MatchPage`].
    fn format_path(&self, max_bytes: usize, wait: Duration) -> String {
        let EntryFilter { account, kind, verdict, day, body_prefix } = &self.filter;
        let parameters = json!({
            "account": account, "kind": kind, "verdict": verdict, "day": day,
            "body_prefix": EventBody(body_prefix.clone()), "order": self.order,
            "from": self.from, "to": self.to, "limit": self.limit, "max_bytes": max_bytes,
            "wait_ms": wait.as_millis() as u64,
        });
        let pairs =
            parameters.as_object().into_iter().flatten().filter_map(|(name, value)| match value {
                Value::Null => None,
                Value::String(text) => Some(format!("{name}={text}")),
                number => Some(format!("{name}={number}")),
            });
        format!("/v1/entries?{}", Vec::from_iter(pairs).join("&"))
    }

    /// An idle server answers before the request is hedged.
    fn get_wait(&self) -> Duration {
        if self.is_waiting { HEDGE_DELAY / 2 } else { Duration::ZERO }
    }

    /// Returns whether `next` ends this query, however long the log is.
    fn is_past_last_position(&self, next: Position) -> bool {
        self.order == Order::Descending || self.to.is_some_and(|to| next > to)
    }

    /// Checks a page with verified `entries`, which ascend, against this query and `log_size`.
    fn check_page(
        &self,
        (mut entries, next): (Vec<Entry>, Position),
        log_size: Position,
        is_current: bool,
    ) -> Result<Matches, &'static str> {
        let (from, examined, is_complete);
        if self.order == Order::Ascending {
            from = self.from.unwrap_or(Position(1));
            examined = from..next;
            let end = from.max(self.to.unwrap_or(log_size).min(log_size) + 1);
            (from..=end).contains(&next).then_some(()).ok_or("next is out of range")?;
            is_complete = next == end && (is_current || self.to.is_some_and(|to| next > to));
        } else {
            from = self.from.unwrap_or(log_size);
            examined = next + 1..from + 1;
            let end = from.min(self.to.unwrap_or(Position(1)) - 1);
            (end..=from).contains(&next).then_some(()).ok_or("next is out of range")?;
            is_complete = next == end;
            entries.reverse();
        }
        let is_expected = |it: &Entry| examined.contains(&it.position) && self.filter.matches(it);
        if entries.len() > self.limit || !entries.iter().all(is_expected) {
            return Err("the page has an entry that was not requested");
        }
        if next == from && !is_complete {
            return Err("the page does not advance; the server may lack that position");
        }
        Ok(Matches { entries, next, is_complete, cursor: None })
    }
}

impl ServerClient {
    /// Returns one unverified page of `query`.
    pub async fn get_matches(
        &self,
        query: &EntryQuery,
    ) -> Result<Labelled<MatchPage>, ClientError> {
        let (wait, media_types) = (query.get_wait(), BINARY_ENTRIES_MEDIA_TYPE);
        self.fetch_matches(query, INITIAL_PAGE_BYTES, wait, media_types, || {}).await
    }

    /// `media_types` is the value of `Accept`.
    async fn fetch_matches(
        &self,
        query: &EntryQuery,
        max_bytes: usize,
        wait: Duration,
        media_types: &str,
        handle_headers: impl Fn(),
    ) -> Result<Labelled<MatchPage>, ClientError> {
        let request = self.build_get(&query.format_path(max_bytes, wait));
        let request = request.header(reqwest::header::ACCEPT, media_types);
        let (label, response) = self.send_request(request, wait).await?;
        handle_headers();
        let page = borsh::from_slice(&self.read_body(response, MAX_PAGE_BYTES).await?);
        Ok(Labelled {
            label,
            body: self.attribute_error(page.map_err(ErrorCause::from_invalid_reply))?,
        })
    }
}

impl FederationClient {
    /// Returns the first `query.limit` matches, or all up to the end of the query. It follows the
    /// cursor through any number of pages, with failover.
    ///
    /// While fewer than `f + 1` servers answer the filter, it reads all entries. If all have
    /// pruned the rest of the query, [`ClientError::PartialRead`] has the matches so far.
    pub async fn fetch_entries(&self, query: &EntryQuery) -> Result<Matches, ClientError> {
        let mut reader = MatchReader::new(self, query.clone());
        let mut matches = reader.read_page(query.limit).await?;
        while !matches.is_complete && matches.entries.len() < query.limit {
            match reader.read_page(query.limit - matches.entries.len()).await {
                Ok(page) => {
                    matches.entries.extend(page.entries);
                    matches = Matches { entries: matches.entries, ..page };
                }
                Err(error) if error.get_code() == Some(ErrorCode::HistoryPruned) => {
                    let (matches, error) = (matches.into(), error.into());
                    return Err(ClientError::PartialRead { matches, error });
                }
                Err(error) => return Err(error),
            }
        }
        Ok(matches)
    }

    /// Returns one page of `query`. It can be short or empty before the query is complete.
    pub async fn fetch_match_page(&self, query: &EntryQuery) -> Result<Matches, ClientError> {
        MatchReader::new(self, query.clone()).read_page(query.limit).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{Day, EntryContent, Event, EventHeader, EventKind, Verdict};

    fn check_page(query: &EntryQuery, positions: &[u64], next: u64) -> Result<bool, &'static str> {
        let (account, expiry_position, nonce) = Default::default();
        let header = EventHeader { account, kind: EventKind::Vote, expiry_position, nonce };
        let event =
            Event::new(&Default::default(), &header, b"ab", |_| Default::default()).unwrap();
        let content = EntryContent::Event { event, verdict: Verdict::Accepted };
        let build_entry =
            |it: &u64| Entry { position: Position(*it), day: Day(0), content: content.clone() };
        let page = (positions.iter().map(build_entry).collect(), Position(next));
        query.check_page(page, Position(20), true).map(|matches| matches.is_complete)
    }

    #[test]
    fn a_page_must_advance_within_its_query_and_hold_only_matches() {
        let mut query = EntryQuery { from: Some(Position(10)), limit: 2, ..EntryQuery::default() };
        assert_eq!(check_page(&query, &[10, 12], 13), Ok(false));
        assert_eq!(check_page(&query, &[], 21), Ok(true));
        for (positions, next) in
            [(&[9][..], 13), (&[13], 13), (&[10, 11, 12], 13), (&[], 22), (&[], 10), (&[], 9)]
        {
            assert!(check_page(&query, positions, next).is_err(), "{positions:?} {next}");
        }
        (query.order, query.to) = (Order::Descending, Some(Position(5)));
        assert_eq!(check_page(&query, &[5, 10], 4), Ok(true));
        for (positions, next) in [(&[11][..], 4), (&[6], 6), (&[], 3), (&[], 10)] {
            assert!(check_page(&query, positions, next).is_err(), "{positions:?} {next}");
        }
        query.filter.body_prefix = b"b".into();
        assert!(check_page(&query, &[6], 4).is_err());
    }
}
