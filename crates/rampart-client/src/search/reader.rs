//! The sequence of a query's pages.

use super::collector::{Collector, MissingPage, PageHints};
use super::coverage::CoveredPage;
use super::recent_cursors::ReturnedPrefix;
use super::{EntryQuery, INITIAL_PAGE_BYTES, Matches};
use crate::feed::MAX_PAGE_BYTES;
use crate::policy::{HEDGE_DELAY, POLL_TIMEOUT};
use crate::{ClientError, FederationClient};
use rampart_types::Position;
use rampart_types::api::{ErrorCode, Order};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The pause before the next request for a page that the servers have yet to reach.
const LAG_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Reads the pages of a query in turn. A *read* lasts until a page is complete, and only its
/// first page waits for a poll of all servers.
#[doc(hidden)]
pub struct MatchReader {
    client: FederationClient,
    query: EntryQuery,
    /// `None` between reads.
    read: Option<ReadState>,
    request_time: Option<Instant>,
    prefix: ReturnedPrefix,
    /// Whether the cursor of `query` is the client's default, which can cover entries after `from`.
    has_default_cursor: bool,
}

struct ReadState {
    hints: PageHints,
    /// The last position of an ascending read, once a `current` server has replied.
    end_position: Option<Position>,
    rotation_time: Instant,
}

impl MatchReader {
    pub fn new(client: &FederationClient, mut query: EntryQuery) -> Self {
        let recent_read = client.recent_cursors.find_cursor(&query);
        match recent_read.filter(|it| query.cursor.is_none_or(|cursor| cursor == it.0)) {
            Some((cursor, prefix)) => {
                let has_default_cursor = query.cursor.replace(cursor).is_none();
                Self { prefix, has_default_cursor, ..Self::create_without_default(client, query) }
            }
            None => Self::create_without_default(client, query),
        }
    }

    fn create_without_default(client: &FederationClient, query: EntryQuery) -> Self {
        let prefix =
            ReturnedPrefix { cursor: query.cursor, gap_start: query.from.unwrap_or(Position(1)) };
        Self {
            client: client.clone(),
            query,
            read: None,
            request_time: None,
            prefix,
            has_default_cursor: false,
        }
    }

    /// Returns this reader, whose first page accepts a poll that has started since `request_time`.
    #[must_use]
    pub fn with_request_time(self, request_time: Instant) -> Self {
        Self { request_time: Some(request_time), ..self }
    }

    /// Returns the next page, of at most `limit` entries. After an error the call can be repeated.
    pub async fn read_page(&mut self, limit: usize) -> Result<Matches, ClientError> {
        let mut result = self.read_next_page(limit).await;
        if self.has_default_cursor
            && matches!(result, Err(ClientError::RolledBack(_)))
            && self.recheck_prefix().await?
        {
            result = self.read_next_page(limit).await;
        }
        if let Ok(matches) = &result {
            self.has_default_cursor = false;
            self.client.recent_cursors.record_page(&self.query, matches, self.prefix);
        }
        result
    }

    /// Returns whether the matches before `from` are the same after a rollback. If so, it replaces the void cursor.
    async fn recheck_prefix(&mut self) -> Result<bool, ClientError> {
        let ReturnedPrefix { mut cursor, mut gap_start } = self.prefix;
        let gap_end = self.query.from.unwrap_or(Position(1));
        let query = EntryQuery {
            from: Some(gap_start),
            to: Some(gap_end - 1),
            cursor,
            is_waiting: false,
            ..self.query.clone()
        };
        let mut reader = Self::create_without_default(&self.client, query);
        while gap_start < gap_end {
            let page = match reader.read_next_page(1).await {
                Err(error) if error.get_code() == Some(ErrorCode::HistoryPruned) => {
                    return Ok(false);
                }
                result => result?,
            };
            // A shorter log can still get matches before `gap_end`.
            if !page.entries.is_empty() || page.is_complete && page.next < gap_end {
                return Ok(false);
            }
            (cursor, gap_start) = (page.cursor, page.next);
        }
        self.query.cursor = cursor;
        Ok(true)
    }

    async fn read_next_page(&mut self, limit: usize) -> Result<Matches, ClientError> {
        let (start_time, previous_read) = (Instant::now(), self.read.take());
        let request_time = self.request_time.take().unwrap_or(start_time);
        let is_waiting = self.query.is_waiting && previous_read.is_none();
        let mut query = EntryQuery { limit, is_waiting, ..self.query.clone() };
        let (client, cursor) = (&self.client, query.cursor);
        cursor.iter().try_for_each(|it| it.verify_checksum(&client.get_federation().id))?;
        // All servers must examine the same positions.
        if query.order == Order::Descending && query.from.is_none() && client.servers.len() > 1 {
            let position = client.fetch_current_position().await?;
            if position.0 == 0 && cursor.is_none_or(|it| it.get_position().0 == 0) {
                return Ok(Matches {
                    entries: Vec::new(),
                    next: position,
                    is_complete: true,
                    cursor,
                });
            }
            // After a rollback to an empty log, any request reveals that the cursor is void.
            query.from = Some(position.max(Position(1)));
        }
        let mut read = previous_read.unwrap_or(ReadState {
            hints: PageHints::default(),
            end_position: None,
            rotation_time: start_time + POLL_TIMEOUT,
        });
        let CoveredPage {
            mut matches,
            entry_cursor,
            has_current_reply,
            is_scanned,
            source,
            transfer,
            short_indexes,
            ..
        } = self.fetch_covered_page(query, &read.hints, request_time).await?;

        // The log may grow faster than a scan, or than `f + 1` servers agree on its end.
        if has_current_reply && self.query.order == Order::Ascending {
            read.end_position.get_or_insert(self.client.get_known_position());
        }
        matches.is_complete &= self.query.is_past_last_position(matches.next);
        matches.is_complete |= read.end_position.is_some_and(|it| matches.next > it);
        (self.query.from, self.query.cursor) = (Some(matches.next), matches.cursor);
        if let Some(cursor) = entry_cursor {
            self.prefix =
                ReturnedPrefix { cursor: Some(cursor), gap_start: cursor.get_position() + 1 };
        }

        // A liar's short pages arrive before any hedge, so the servers take turns.
        let (now, (server_index, checkpoint)) = (Instant::now(), source);
        let is_rotating = read.hints.is_continuation && now >= read.rotation_time;
        if is_rotating || !read.hints.is_continuation {
            read.rotation_time = now + POLL_TIMEOUT;
        }
        self.client.prefer_server(server_index + usize::from(is_rotating));
        // Late servers are asked last, whichever is preferred.
        let demoted_indexes = short_indexes.into_iter().chain(is_rotating.then_some(server_index));
        self.client.lock_late_indexes().extend(demoted_indexes);
        // The wait for other servers says nothing about the link.
        let page_bytes = match transfer {
            (max_bytes, _) if max_bytes != read.hints.page_bytes => INITIAL_PAGE_BYTES,
            (max_bytes, duration) if duration < HEDGE_DELAY / 2 => {
                MAX_PAGE_BYTES.min(2 * max_bytes)
            }
            (max_bytes, duration) if duration < HEDGE_DELAY => max_bytes,
            _ => INITIAL_PAGE_BYTES,
        };
        let cursor_source = checkpoint.map(|it| (server_index, it));
        read.hints = PageHints { is_continuation: true, page_bytes, is_scanned, cursor_source };
        self.read = (!matches.is_complete).then_some(read);
        Ok(matches)
    }

    async fn fetch_covered_page(
        &self,
        query: EntryQuery,
        hints: &PageHints,
        request_time: Instant,
    ) -> Result<CoveredPage, ClientError> {
        let client = &self.client;
        // A later page does not wait for this poll, which informs the pages after it.
        client.start_poll_unless_confirmed(request_time);
        let mut retry_deadline = None;
        let result = loop {
            let request_time = (!hints.is_continuation).then_some(request_time);
            match Collector::new(client, &query, hints).collect_page(request_time).await {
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
        client.check_chain_at(query.cursor).and(result)
    }
}
