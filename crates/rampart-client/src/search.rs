//! Verified reads of the entries that match a filter.

use crate::policy::{HEDGE_DELAY, INITIAL_TRANSFER_BYTES, POLL_TIMEOUT};
use crate::transport::MAX_PAGE_BYTES;
use crate::withheld::StubSenders;
use crate::{ClientError, ErrorCause, FederationClient, ServerClient};
use rampart_types::api::{
    BINARY_ENTRIES_MEDIA_TYPE, EntryFilter, EventBody, Labelled, MatchPage, Order, ServerState,
};
use rampart_types::{Checkpoint, Entry, Position};
use serde_json::{Value, json};
use std::{sync::Mutex, time::Duration};
use tokio::time::Instant;

/// A page takes 4 s at 512 kbit/s, and holds over 1,000 votes.
const PAGE_BYTES: usize = 4 * INITIAL_TRANSFER_BYTES;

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
}

impl Default for EntryQuery {
    fn default() -> Self {
        let (filter, order) = Default::default();
        Self { filter, order, from: None, to: None, limit: 100, is_waiting: false }
    }
}

/// Entries that are proven to be in the log and to match. Nothing proves that none is omitted.
#[derive(Clone, Debug)]
pub struct Matches {
    pub entries: Vec<Entry>,
    /// The `from` that continues the query, on any server.
    pub next: Position,
    /// Whether `next` is beyond `to`, or beyond the log of a `current` server.
    pub is_complete: bool,
}

impl EntryQuery {
    /// Always has `body_prefix`, so that the reply is a [`MatchPage`].
    fn format_path(&self) -> String {
        let EntryFilter { account, kind, verdict, day, body_prefix } = &self.filter;
        let parameters = json!({
            "account": account, "kind": kind, "verdict": verdict, "day": day,
            "body_prefix": EventBody(body_prefix.clone()), "order": self.order,
            "from": self.from, "to": self.to, "limit": self.limit, "max_bytes": PAGE_BYTES,
            "wait_ms": self.get_wait().as_millis() as u64,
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
        Ok(Matches { entries, next, is_complete })
    }
}

impl ServerClient {
    /// Returns one unverified page of `query`.
    pub async fn get_matches(
        &self,
        query: &EntryQuery,
    ) -> Result<Labelled<MatchPage>, ClientError> {
        let request = self.build_get(&query.format_path());
        let request = request.header(reqwest::header::ACCEPT, BINARY_ENTRIES_MEDIA_TYPE);
        let (label, response) = self.send_request(request, query.get_wait()).await?;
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
    pub async fn fetch_entries(&self, query: &EntryQuery) -> Result<Matches, ClientError> {
        let mut matches = self.fetch_match_page(query).await?;
        let mut rotation_time = None;
        while !matches.is_complete && matches.entries.len() < query.limit {
            // A liar's short pages arrive before any hedge, so the servers take turns.
            rotation_time.get_or_insert(Instant::now() + POLL_TIMEOUT);
            if rotation_time.take_if(|time| *time <= Instant::now()).is_some() {
                self.prefer_server(self.get_preferred_index() + 1);
            }
            let (from, limit) = (Some(matches.next), query.limit - matches.entries.len());
            let query = EntryQuery { from, limit, is_waiting: false, ..query.clone() };
            let page = self.fetch_match_page(&query).await?;
            matches.entries.extend(page.entries);
            (matches.next, matches.is_complete) = (page.next, page.is_complete);
        }
        Ok(matches)
    }

    /// Returns one page of `query`. It can be short or empty before the query is complete.
    pub async fn fetch_match_page(&self, query: &EntryQuery) -> Result<Matches, ClientError> {
        let senders = &Mutex::new(StubSenders::default());
        loop {
            let request = |index| self.request_matches(index, query, senders);
            let Labelled { label, body: (matches, checkpoint) } =
                self.race_servers(request).await?;
            self.confirm_epoch(label).await;
            if checkpoint.is_none_or(|it| self.record_checkpoint(&it).is_ok()) {
                return Ok(matches);
            }
        }
    }

    async fn request_matches(
        &self,
        index: usize,
        query: &EntryQuery,
        senders: &Mutex<StubSenders>,
    ) -> Result<Labelled<(Matches, Option<Checkpoint>)>, ClientError> {
        let (server, verifier) = (&self.servers[index], self.get_verifier());
        let Labelled { label, body: page } = server.get_matches(query).await?;
        let verify = || {
            page.certificate.iter().try_for_each(|it| verifier.verify_certificate(it))?;
            page.verify_inclusion(&self.get_federation().id)
        };
        let mut entries = self.verify_reply(server, verify).await?;
        self.update_body_policy(server, &entries).await;
        verifier.get_body_policy().drop_bodies(&mut entries);
        let checkpoint = page.certificate.map(|certificate| certificate.checkpoint);
        let check = || {
            checkpoint.iter().try_for_each(|it| self.record_checkpoint(it))?;
            let mut senders = senders.lock().expect("no holder of the lock panics");
            senders.check_entries(self, index, &entries).map_err(|(_, error)| error)?;
            let log_size = checkpoint.map(|it| it.log_size).unwrap_or_default();
            let is_current = label.state == ServerState::Current;
            // The newest entries of any other server may be old.
            if !is_current
                && (query.from.is_none() && query.order == Order::Descending
                    || query.from > Some(log_size))
            {
                return Err(ErrorCause::from_outdated_label(label));
            }
            query
                .check_page((entries, page.next), log_size, is_current)
                .map_err(ErrorCause::from_invalid_reply)
        };
        Ok(Labelled { label, body: (server.attribute_error(check())?, checkpoint) })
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
