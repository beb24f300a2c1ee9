//! Chooses the requests for one page: one server sends the entries, and `f` more their positions.
//!
//! A request that fails or outlasts the hedge delay is replaced. If a server lists a match that no
//! reply has proven, it is asked for its entries. Without `f + 1` witnesses, a scan replaces them.

use super::coverage::{
    CoveredPage, MatchReply, RequestKind, combine_replies, select_witnessed_count,
};
use super::request::MatchRequest;
use super::{EntryQuery, INITIAL_PAGE_BYTES};
use crate::policy::HEDGE_DELAY;
use crate::position::may_have_missed_resume;
use crate::{ClientError, ErrorCause, FederationClient};
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_types::{Checkpoint, Position, api::ReceiptError};
use std::collections::BTreeSet;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The `max_bytes` of a request for entries beside an overdue one. It takes one round trip on a
/// fast link, and wastes 2 s of the minimum link.
const HEDGED_PAGE_BYTES: usize = 16 << 10;
/// The time in which such a page gets no further hedge, if its headers have arrived. It then shares
/// the minimum link with the overdue page.
const HEDGED_PAGE_TIMEOUT: Duration = Duration::from_secs(4);

/// What the previous page of the same read has shown.
pub(super) struct PageHints {
    pub is_continuation: bool,
    pub page_bytes: usize,
    pub is_scanned: bool,
    /// The server and the checkpoint that the query's cursor is from.
    pub cursor_source: Option<(usize, Checkpoint)>,
}

impl Default for PageHints {
    fn default() -> Self {
        let page_bytes = INITIAL_PAGE_BYTES;
        Self { is_continuation: false, page_bytes, is_scanned: false, cursor_source: None }
    }
}

/// Why the replies to a query cover no page.
pub(super) struct MissingPage {
    pub error: ClientError,
    /// Whether some reply was valid, but of an earlier log than the known one.
    pub may_be_lag: bool,
}

pub(super) struct Collector<'a> {
    client: &'a FederationClient,
    query: &'a EntryQuery,
    hints: &'a PageHints,
    start_time: Instant,
    known_position: Position,
    /// All servers, with the late and then the silent ones last.
    server_indexes: Vec<usize>,
    silent_indexes: BTreeSet<usize>,
    /// The server and kind of each request so far.
    sent_requests: Vec<(usize, RequestKind)>,
    open_requests: Vec<Arc<MatchRequest>>,
    unsent_requests: Vec<Arc<MatchRequest>>,
    /// The last hedge. Requests that started before it are overdue.
    last_hedge_time: Instant,
    /// The durations of the valid replies without entries, ascending.
    reply_durations: Vec<Duration>,
    replies: Vec<MatchReply>,
    page: Option<CoveredPage>,
    last_error: Option<ClientError>,
    has_valid_reply: bool,
}

impl<'a> Collector<'a> {
    pub fn new(client: &'a FederationClient, query: &'a EntryQuery, hints: &'a PageHints) -> Self {
        let (start_time, silent_indexes) = (Instant::now(), client.lock_silent_indexes().clone());
        Self {
            client,
            query,
            hints,
            start_time,
            known_position: client.get_known_position(),
            server_indexes: client.list_responsive_servers_first(),
            silent_indexes,
            sent_requests: Vec::new(),
            open_requests: Vec::new(),
            unsent_requests: Vec::new(),
            last_hedge_time: start_time,
            reply_durations: Vec::new(),
            replies: Vec::new(),
            page: None,
            last_error: None,
            has_valid_reply: false,
        }
    }

    /// With `request_time`, the page waits for a poll of all servers that is as recent.
    pub async fn collect_page(
        mut self,
        mut request_time: Option<Instant>,
    ) -> Result<CoveredPage, MissingPage> {
        loop {
            self.run_requests().await.map_err(|error| MissingPage { error, may_be_lag: false })?;
            let Some(page) = self.page.take() else { return Err(self.explain_missing_page()) };
            if self.replies.iter().any(|it| may_have_missed_resume(it.label)) {
                self.client.refresh_known_epoch().await;
            } else if let Some(request_time) = request_time.take() {
                self.client.poll_unless_confirmed(request_time).await;
            }
            // The poll can outdate replies, or raise `f`.
            if !self.remove_outdated_replies()
                && page.witness_count == self.client.count_witnesses()
            {
                return Ok(page);
            }
            self = Self::new(self.client, self.query, self.hints);
        }
    }

    /// Returns once `page` is worth no further wait, or no request is left. Only a final error fails.
    async fn run_requests(&mut self) -> Result<(), ClientError> {
        let (client, query, mut results) = (self.client, self.query, FuturesUnordered::new());
        let (mut end_time, mut is_extended) = (None::<Instant>, false);
        self.add_first_requests();
        loop {
            results.extend(self.unsent_requests.drain(..).map(|request| async move {
                (client.fetch_reply(&request, query).await, request)
            }));
            let wake_time = end_time.unwrap_or(self.last_hedge_time + self.compute_hedge_delay());
            match timeout_at(wake_time, results.next()).await {
                Ok(None) => return Ok(()),
                Ok(Some((result, request))) => {
                    let is_hedged_page = request.max_bytes == HEDGED_PAGE_BYTES
                        && result.as_ref().is_ok_and(|it| it.is_full);
                    self.record_result(&request, result)?;
                    let Some(page) = &self.page else {
                        end_time = None;
                        self.add_missing_requests();
                        continue;
                    };
                    let is_last = page.matches.is_complete && page.is_sufficient;
                    if is_last || page.matches.entries.len() == query.limit {
                        return Ok(());
                    } else if is_hedged_page || end_time.is_some() {
                        let Some(time) = self.estimate_end_of_large_page(&request, end_time) else {
                            return Ok(());
                        };
                        end_time = Some(time);
                    } else if page.is_sufficient {
                        return Ok(());
                    } else {
                        self.add_missing_requests();
                    }
                }
                // A short page that arrives just before the hedge must not end the request that replaces it.
                Err(_)
                    if self.page.is_some()
                        && end_time.is_none()
                        && !is_extended
                        && let Some(request) = self.open_requests.last()
                        && request.start_time.elapsed() < HEDGE_DELAY / 2 =>
                {
                    (is_extended, self.last_hedge_time) = (true, request.start_time);
                    self.add_witness_requests(client.count_hedged_servers() - 1);
                }
                Err(_) => {
                    let open_indexes = self.open_requests.iter().map(|it| it.server_index);
                    client.lock_late_indexes().extend(open_indexes);
                    if self.page.is_some() {
                        return Ok(());
                    }
                    self.add_hedged_requests();
                }
            }
        }
    }

    /// Returns the time until which an overdue page that is arriving is worth more than the hedged
    /// ones. If `request` was slow too, the cause is the link.
    fn estimate_end_of_large_page(
        &self,
        request: &MatchRequest,
        end_time: Option<Instant>,
    ) -> Option<Instant> {
        // A larger page has followed a fast one, so the link is not the cause.
        let large_request = self.open_requests.iter().find(|it| {
            it.kind != RequestKind::Positions
                && it.max_bytes == INITIAL_PAGE_BYTES
                && it.has_headers.load(Relaxed)
        })?;
        let size_ratio = (INITIAL_PAGE_BYTES / HEDGED_PAGE_BYTES) as u32;
        let time = large_request.start_time + 2 * size_ratio * request.start_time.elapsed();
        end_time.into_iter().chain((request.max_bytes == HEDGED_PAGE_BYTES).then_some(time)).min()
    }

    /// If small replies are slow, further requests would only congest the link. The `f + 1` fastest
    /// include an honest one.
    fn compute_hedge_delay(&self) -> Duration {
        let duration = self.reply_durations.iter().take(self.client.get_weak_quorum()).next_back();
        HEDGE_DELAY.max(2 * duration.copied().unwrap_or_default())
    }

    fn count_witnesses(&self) -> usize {
        if self.query.filter.is_empty() { 1 } else { self.client.count_witnesses() }
    }

    fn add_first_requests(&mut self) {
        let (first_index, witness_count) = (self.server_indexes[0], self.count_witnesses());
        let lacks_witnesses = self.server_indexes.len() - self.silent_indexes.len() < witness_count;
        // The first page shows whether the query is valid, and which servers are `current`.
        if lacks_witnesses && self.hints.is_continuation {
            return self.add_request(first_index, RequestKind::Scan);
        }
        if witness_count == 1 || !lacks_witnesses && !self.hints.is_scanned {
            self.add_request(first_index, RequestKind::Matches);
        }
        self.add_witness_requests(witness_count - self.sent_requests.len());
    }

    fn add_hedged_requests(&mut self) {
        self.last_hedge_time = Instant::now();
        if self.count_timely_witnesses() < self.count_witnesses() {
            self.add_witness_requests(self.client.count_hedged_servers() - 1);
        }
        self.add_missing_requests();
    }

    /// Replaces the witnesses that have failed, and then asks for what the replies lack.
    fn add_missing_requests(&mut self) {
        self.add_witness_requests(
            self.count_witnesses().saturating_sub(self.count_timely_witnesses()),
        );
        let is_timely = |it: &&Arc<MatchRequest>| self.is_timely(it);
        let open_kinds =
            Vec::from_iter(self.open_requests.iter().filter(is_timely).map(|it| it.kind));
        if open_kinds.iter().any(|it| *it != RequestKind::Positions) {
            return;
        }
        let (kind, server_indexes) = match self.list_entry_sources() {
            indexes if !indexes.is_empty() => (RequestKind::Matches, indexes),
            _ if !open_kinds.is_empty() || self.add_witness_requests(1) => return,
            _ => (RequestKind::Scan, self.list_scan_sources()),
        };
        // The number doubles, so that `f` liars cost few hedge delays, and a slow link few copies.
        let sent_count =
            self.sent_requests.iter().filter(|it| it.1 != RequestKind::Positions).count();
        let free_count = self.client.count_hedged_servers().saturating_sub(self.count_open_pages());
        for index in server_indexes.into_iter().take(free_count.min(sent_count.max(2) - 1)) {
            self.add_request(index, kind);
        }
    }

    /// Asks up to `count` further servers for their positions, and returns whether there was one.
    fn add_witness_requests(&mut self, count: usize) -> bool {
        let is_unasked = |index: &usize| {
            !self.sent_requests.iter().any(|it| it.0 == *index && it.1 != RequestKind::Scan)
        };
        let indexes =
            Vec::from_iter(self.server_indexes.iter().copied().filter(is_unasked).take(count));
        indexes.iter().for_each(|index| self.add_request(*index, RequestKind::Positions));
        !indexes.is_empty()
    }

    fn add_request(&mut self, server_index: usize, kind: RequestKind) {
        let is_hedge = kind != RequestKind::Positions
            && self.open_requests.iter().any(|it| {
                it.kind != RequestKind::Positions && it.start_time < self.last_hedge_time
            });
        let cursor_source = self.hints.cursor_source.filter(|it| it.0 == server_index);
        let request = Arc::new(MatchRequest {
            server_index,
            kind,
            max_bytes: if is_hedge { HEDGED_PAGE_BYTES } else { self.hints.page_bytes },
            wait: self.query.get_wait().saturating_sub(self.start_time.elapsed()),
            cursor_checkpoint: cursor_source.map(|it| it.1),
            start_time: Instant::now(),
            has_headers: false.into(),
        });
        self.sent_requests.push((server_index, kind));
        self.open_requests.push(request.clone());
        self.unsent_requests.push(request);
    }

    /// Returns whether the open `request` needs no replacement yet.
    fn is_timely(&self, request: &MatchRequest) -> bool {
        let is_arriving = request.max_bytes == HEDGED_PAGE_BYTES
            && request.has_headers.load(Relaxed)
            && request.start_time.elapsed() < HEDGED_PAGE_TIMEOUT;
        is_arriving
            || request.start_time >= self.last_hedge_time
                && !self.silent_indexes.contains(&request.server_index)
    }

    fn count_open_pages(&self) -> usize {
        self.open_requests.iter().filter(|it| it.kind != RequestKind::Positions).count()
    }

    /// Counts the servers that have answered the filter, or whose answer is not overdue.
    fn count_timely_witnesses(&self) -> usize {
        let requests = self.open_requests.iter().filter(|it| self.is_timely(it));
        let requests = requests.map(|it| (it.server_index, it.kind));
        let witnesses = requests.chain(self.replies.iter().map(|it| (it.server_index, it.kind)));
        BTreeSet::from_iter(witnesses.filter(|it| it.1 != RequestKind::Scan).map(|it| it.0)).len()
    }

    /// Returns the witnesses whose entries can extend the page, first those that contradict it soonest.
    fn list_entry_sources(&self) -> Vec<usize> {
        let is_unasked = |reply: &MatchReply| {
            !self.sent_requests.contains(&(reply.server_index, RequestKind::Matches))
        };
        // The positions of a server that was asked to prove them promise nothing more.
        let claims = self.replies.iter().map(|it| {
            (
                it,
                if is_unasked(it) {
                    it.count_positions()
                } else {
                    it.count_proven_positions(&self.replies)
                },
            )
        });
        let claimed_count = select_witnessed_count(claims, self.count_witnesses());
        let covered_count = self.page.as_ref().map(|it| it.position_count);
        if claimed_count <= covered_count {
            return Vec::new();
        }
        let mut replies = Vec::from_iter(self.replies.iter().filter(|it| {
            it.kind == RequestKind::Positions
                && is_unasked(it)
                && Some(it.count_positions()) > covered_count
        }));
        replies.sort_by_cached_key(|it| it.count_proven_positions(&self.replies));
        replies.iter().map(|it| it.server_index).collect()
    }

    /// Returns the servers for a scan, first those that have replied. Without any, the query may be invalid.
    fn list_scan_sources(&self) -> Vec<usize> {
        if self.replies.is_empty() || self.count_witnesses() == 1 {
            return Vec::new();
        }
        let mut indexes = self.server_indexes.clone();
        indexes.retain(|index| !self.sent_requests.contains(&(*index, RequestKind::Scan)));
        let has_replied = |index| self.replies.iter().any(|it| it.server_index == index);
        let is_open = |index| self.open_requests.iter().any(|it| it.server_index == index);
        indexes.sort_by_key(|index| (!has_replied(*index), is_open(*index)));
        indexes
    }

    fn record_result(
        &mut self,
        request: &Arc<MatchRequest>,
        result: Result<MatchReply, ClientError>,
    ) -> Result<(), ClientError> {
        self.open_requests.retain(|it| !Arc::ptr_eq(it, request));
        let cause = result.as_ref().map_err(ClientError::get_cause);
        self.has_valid_reply |= matches!(
            cause,
            Ok(_) | Err(Some(ErrorCause::RetiredSigners | ErrorCause::UnverifiedSigners))
        );
        match result {
            Ok(reply) => {
                self.client.lock_late_indexes().remove(&reply.server_index);
                if reply.kind == RequestKind::Positions {
                    self.reply_durations
                        .push(request.start_time.elapsed().saturating_sub(request.wait));
                    self.reply_durations.sort_unstable();
                }
                self.replies.push(reply);
            }
            Err(error) if error.is_final() => return Err(error),
            Err(error) => {
                self.client.lock_late_indexes().insert(request.server_index);
                self.last_error = Some(error);
            }
        }
        self.remove_outdated_replies();
        self.page = combine_replies(self.client, self.query, &self.replies, self.known_position);
        Ok(())
    }

    /// Removes the replies of retired keys and earlier epochs, and those that have evaded the check
    /// of the cursor. Returns whether there was one.
    fn remove_outdated_replies(&mut self) -> bool {
        let (client, reply_count) = (self.client, self.replies.len());
        self.replies
            .retain(|it| it.checkpoint.is_none_or(|it| client.record_checkpoint(&it).is_ok()));
        // A resume may have voided the cursor, and a shorter log cannot tell.
        if let Some(cursor) =
            self.query.cursor.filter(|it| it.get_epoch() < client.get_known_epoch())
        {
            self.replies.retain(|reply| {
                let log_size = reply.checkpoint.map(|it| it.log_size).unwrap_or_default();
                reply.kind == RequestKind::Positions || log_size >= cursor.get_position()
            });
        }
        self.replies.len() < reply_count
    }

    fn explain_missing_page(self) -> MissingPage {
        let client = self.client;
        let build_error = |index: usize, cause| ClientError::Server {
            url: client.servers[index].get_url().to_owned(),
            cause,
        };
        let policy = client.get_verifier().get_body_policy();
        let withheld_error = self.replies.iter().find_map(|reply| {
            let stub =
                reply.matches.entries.iter().find(|it| client.is_unexplained(&policy, it))?;
            Some(build_error(reply.server_index, ReceiptError::Withheld(stub.position).into()))
        });
        let may_be_lag = self.has_valid_reply && withheld_error.is_none();
        let error = withheld_error.or(self.last_error).unwrap_or_else(|| {
            let reason = "the page ends before a certified position";
            build_error(client.get_preferred_index(), ErrorCause::from_invalid_reply(reason))
        });
        MissingPage { error, may_be_lag }
    }
}
