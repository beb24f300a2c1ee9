//! Verified reads of the entries that match a filter.

mod coverage;

use crate::continuity::{DeliveredLog, check_epoch};
use crate::policy::{HEDGE_DELAY, INITIAL_TRANSFER_BYTES, POLL_TIMEOUT};
use crate::transport::MAX_PAGE_BYTES;
use crate::{ClientError, ErrorCause, FederationClient, Rollback, ServerClient};
use coverage::{CoveredPage, MatchReply, combine_replies};
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_types::api::{
    BINARY_ENTRIES_MEDIA_TYPE, EntryFilter, EventBody, FeedCursor, Labelled, MAX_PAGE_ENTRY_COUNT,
    MatchPage, Order, ReceiptError, ServerState,
};
use rampart_types::{CommitCertificate, Entry, Position};
use serde_json::{Value, json};
use std::{collections::VecDeque, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// A page takes 4 s at 512 kbit/s, and holds over 1,000 votes.
const PAGE_BYTES: usize = 4 * INITIAL_TRANSFER_BYTES;
/// The pause before the next request for a page that the servers have yet to reach.
const LAG_RETRY_DELAY: Duration = Duration::from_millis(250);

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

/// One request for a page of a query.
#[derive(Clone, Copy)]
struct MatchRequest {
    server_index: usize,
    /// Whether it asks for all entries, in place of the missing witnesses.
    is_scan: bool,
}

/// Why the replies to a query cover no page.
struct MissingPage {
    error: ClientError,
    /// Whether some reply was valid, but of an earlier log than the known one.
    may_be_lag: bool,
}

impl FederationClient {
    /// Returns the first `query.limit` matches, or all up to the end of the query. It follows the
    /// cursor through any number of pages, with failover.
    ///
    /// While fewer than `f + 1` servers answer the filter, it reads all entries.
    pub async fn fetch_entries(&self, query: &EntryQuery) -> Result<Matches, ClientError> {
        let CoveredPage { mut matches, mut has_complete_reply, .. } =
            self.fetch_covered_page(query).await?;
        // The log may grow faster than the replies of `f + 1` servers agree on its end.
        let last_position = self.get_known_position();
        let (mut rotation_time, mut end_position) = (None, None);
        loop {
            // A scan may be slower than the log's growth, so its end is fixed once.
            if has_complete_reply && query.order == Order::Ascending {
                end_position.get_or_insert(self.get_known_position());
            }
            matches.is_complete &=
                query.is_past_last_position(matches.next) || matches.next > last_position;
            matches.is_complete |= end_position.is_some_and(|it| matches.next > it);
            if matches.is_complete || matches.entries.len() >= query.limit {
                return Ok(matches);
            }
            // A liar's short pages arrive before any hedge, so the servers take turns.
            rotation_time.get_or_insert(Instant::now() + POLL_TIMEOUT);
            if rotation_time.take_if(|time| *time <= Instant::now()).is_some() {
                self.prefer_server(self.get_preferred_index() + 1);
            }
            let (from, limit) = (Some(matches.next), query.limit - matches.entries.len());
            let cursor = matches.cursor;
            let query = EntryQuery { from, limit, cursor, is_waiting: false, ..query.clone() };
            let page = self.fetch_covered_page(&query).await?;
            has_complete_reply = page.has_complete_reply;
            matches.entries.extend(page.matches.entries);
            matches = Matches { entries: matches.entries, ..page.matches };
        }
    }

    /// Returns one page of `query`. It can be short or empty before the query is complete.
    pub async fn fetch_match_page(&self, query: &EntryQuery) -> Result<Matches, ClientError> {
        let mut matches = self.fetch_covered_page(query).await?.matches;
        matches.is_complete &=
            query.is_past_last_position(matches.next) || matches.next > self.get_known_position();
        Ok(matches)
    }

    async fn fetch_covered_page(&self, query: &EntryQuery) -> Result<CoveredPage, ClientError> {
        query.cursor.iter().try_for_each(|it| it.verify_checksum(&self.get_federation().id))?;
        let mut query = query.clone();
        if query.order == Order::Descending && query.from.is_none() && self.servers.len() > 1 {
            // All servers must examine the same positions.
            query.from = Some(self.fetch_current_position().await?).filter(|it| it.0 > 0);
        }
        let mut retry_deadline = None;
        let result = loop {
            match self.collect_replies(&query).await {
                // The client can learn of a transition before the servers have a page after it.
                Err(MissingPage { may_be_lag: true, .. })
                    if Instant::now()
                        < *retry_deadline.get_or_insert(Instant::now() + POLL_TIMEOUT) =>
                {
                    sleep(LAG_RETRY_DELAY).await
                }
                result => break result.map_err(|it| it.error),
            }
        };
        let page = self.check_chain_at(query.cursor).and(result)?;
        if let Some(index) = self.list_server_indexes().find(|it| page.server_indexes.contains(it))
        {
            self.prefer_server(index);
        }
        Ok(page)
    }

    /// Asks `f + 1` servers, and replaces those that fail or are slow. Once none is left, it asks
    /// the same servers for all entries.
    async fn collect_replies(&self, query: &EntryQuery) -> Result<CoveredPage, MissingPage> {
        let (request_time, known_position) = (self.start_confirmation(), self.get_known_position());
        let build_request = |server_index| MatchRequest { server_index, is_scan: false };
        let mut queued_requests: VecDeque<_> =
            self.list_server_indexes().map(build_request).collect();
        let (mut requests, mut replies) = (FuturesUnordered::new(), Vec::<MatchReply>::new());
        let mut start_count = if query.filter.is_empty() { 1 } else { self.count_witnesses() };
        let (mut hedge_time, mut last_error) = (Instant::now() + HEDGE_DELAY, None);
        let (mut page, mut has_valid_reply) = (None::<CoveredPage>, false);
        loop {
            // Without any reply, the query itself may be invalid.
            let can_start = |it: &MatchRequest| !it.is_scan || !replies.is_empty();
            for _ in 0..std::mem::take(&mut start_count).max(usize::from(requests.is_empty())) {
                if let Some(request) = queued_requests.pop_front_if(|it| can_start(it)) {
                    requests.push(async move {
                        (request, self.fetch_reply(request, query, request_time).await)
                    });
                }
            }
            let (request, result) = match timeout_at(hedge_time, requests.next()).await {
                Ok(Some(reply)) => reply,
                Err(_) if page.is_none() => {
                    start_count = (self.get_weak_quorum() - 1).max(1);
                    hedge_time = Instant::now() + HEDGE_DELAY;
                    continue;
                }
                _ => break,
            };
            if !request.is_scan && !query.filter.is_empty() && self.servers.len() > 1 {
                let scan = MatchRequest { is_scan: true, ..request };
                let first_scan_index = queued_requests.partition_point(|it| !it.is_scan);
                let index = if result.is_ok() { first_scan_index } else { queued_requests.len() };
                queued_requests.insert(index, scan);
            }
            let cause = result.as_ref().map_err(ClientError::get_cause);
            has_valid_reply |= matches!(cause, Ok(_) | Err(Some(ErrorCause::RetiredSigners)));
            match result {
                Ok(reply) => replies.push(reply),
                Err(error) if error.is_final() => {
                    return Err(MissingPage { error, may_be_lag: false });
                }
                Err(error) => (start_count, last_error) = (1, Some(error)),
            }
            replies.retain(|reply| {
                reply.checkpoint.is_none_or(|it| self.record_checkpoint(&it).is_ok())
            });
            page = combine_replies(self, query, &replies, known_position);
            if page.as_ref().is_some_and(|it| it.is_sufficient) {
                break;
            }
        }
        page.ok_or_else(|| self.explain_missing_page(&replies, last_error, has_valid_reply))
    }

    fn explain_missing_page(
        &self,
        replies: &[MatchReply],
        error: Option<ClientError>,
        has_valid_reply: bool,
    ) -> MissingPage {
        let build_error = |index: usize, cause| ClientError::Server {
            url: self.servers[index].get_url().to_owned(),
            cause,
        };
        let policy = self.get_verifier().get_body_policy();
        let withheld_error = replies.iter().find_map(|reply| {
            let stub = reply.matches.entries.iter().find(|it| self.is_unexplained(&policy, it))?;
            Some(build_error(reply.server_index, ReceiptError::Withheld(stub.position).into()))
        });
        let may_be_lag = has_valid_reply && withheld_error.is_none();
        let error = withheld_error.or(error).unwrap_or_else(|| {
            let reason = "the page ends before a certified position";
            build_error(self.get_preferred_index(), ErrorCause::from_invalid_reply(reason))
        });
        MissingPage { error, may_be_lag }
    }

    /// An overloaded server is asked once more, after its `Retry-After`.
    async fn fetch_reply(
        &self,
        MatchRequest { server_index, is_scan }: MatchRequest,
        query: &EntryQuery,
        request_time: Instant,
    ) -> Result<MatchReply, ClientError> {
        let mut query = query.clone();
        if is_scan {
            (query.filter, query.limit) = (EntryFilter::default(), MAX_PAGE_ENTRY_COUNT as usize);
        }
        let result = self.request_matches(server_index, &query, request_time).await;
        let Some(delay) = result.as_ref().err().and_then(ClientError::get_overload_delay) else {
            return result;
        };
        sleep(delay).await;
        self.request_matches(server_index, &query, request_time).await
    }

    async fn request_matches(
        &self,
        server_index: usize,
        query: &EntryQuery,
        request_time: Instant,
    ) -> Result<MatchReply, ClientError> {
        let (server, verifier) = (&self.servers[server_index], self.get_verifier());
        let Labelled { label, body: page } = server.get_matches(query).await?;
        let verify = || {
            page.certificate.iter().try_for_each(|it| verifier.verify_certificate(it))?;
            page.verify_inclusion(&self.get_federation().id)
        };
        let mut entries = self.verify_reply(server, verify).await?;
        self.update_body_policy(server, &entries).await;
        verifier.get_body_policy().drop_bodies(&mut entries);
        self.confirm_epoch(request_time, label).await;
        let checkpoint = page.certificate.as_ref().map(|certificate| certificate.checkpoint);
        server.attribute_error(checkpoint.iter().try_for_each(|it| self.record_checkpoint(it)))?;
        if let Some((cursor, certificate)) = query.cursor.zip(page.certificate) {
            self.check_cursor(server, cursor, certificate).await?;
        }
        let log_size = checkpoint.map(|it| it.log_size).unwrap_or_default();
        let (is_current, is_ascending) =
            (label.state == ServerState::Current, query.order == Order::Ascending);
        // The newest entries of any other server may be old.
        if !is_current && (query.from.is_none() && !is_ascending || query.from > Some(log_size)) {
            return server.attribute_error(Err(ErrorCause::from_outdated_label(label)));
        }
        let from = query.from.unwrap_or(if is_ascending { Position(1) } else { log_size });
        let is_unfiltered = query.filter.is_empty();
        let matches = query.check_page((entries, page.next), log_size, is_current).and_then(|it| {
            let has_gap = is_unfiltered && it.entries.len() as u64 != from.0.abs_diff(it.next.0);
            if has_gap { Err("the page omits an entry") } else { Ok(it) }
        });
        let matches = server.attribute_error(matches.map_err(ErrorCause::from_invalid_reply))?;
        Ok(MatchReply { server_index, from, matches, checkpoint, is_unfiltered })
    }

    /// Fails unless the log of `server`, which has the verified `certificate`, lags or extends `cursor`.
    async fn check_cursor(
        &self,
        server: &ServerClient,
        cursor: FeedCursor,
        mut certificate: CommitCertificate,
    ) -> Result<(), ClientError> {
        let mut tree = None;
        if certificate.checkpoint.log_size > cursor.get_position() {
            let page = server.get_page(cursor.get_position() + 1, 1, Duration::ZERO).await?.body;
            let verify = || self.get_verifier().verify_page_with_stubs(&page);
            tree = self.verify_reply(server, verify).await?.1;
            let error = ErrorCause::from_invalid_reply("the page lacks a certified entry");
            certificate =
                server.attribute_error(page.certificate.filter(|_| tree.is_some()).ok_or(error))?;
        }
        let checkpoint = certificate.checkpoint;
        server.attribute_error(check_epoch(&checkpoint, cursor.get_epoch()))?;
        let log = DeliveredLog::new(self.get_federation().id, Some(cursor));
        if log.find_conflict(&checkpoint, tree.as_ref()).is_none() {
            return server.attribute_error(self.record_checkpoint(&checkpoint));
        }
        // Anyone can assemble an epoch's first certificate from the files of an abandoned resume.
        if checkpoint.commit_index == checkpoint.commit_index.get_epoch().get_start_index() {
            let reason = format!("its log differs at or before position {}", cursor.get_position());
            return server.attribute_error(Err(ErrorCause::InvalidReply(reason)));
        }
        // A later epoch may have restored the entries.
        self.refresh_known_epoch().await;
        server.attribute_error(self.record_checkpoint(&checkpoint))?;
        Err(ClientError::RolledBack(Box::new(Rollback { cursor, certificate })))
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
