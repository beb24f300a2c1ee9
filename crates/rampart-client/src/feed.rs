//! The verified feed, followed across servers.

use crate::{ClientError, ErrorCause, FederationClient};
use rampart_types::api::{Label, Labelled, MAX_PAGE_ENTRY_COUNT, MAX_WAIT_MS};
use rampart_types::{Entry, Position};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

/// The time for which a server holds a request at the end of the log.
const POLL_WAIT: Duration = Duration::from_secs(2);
/// The interval at which further servers are asked, which bounds the delay from faulty ones.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// The time by which a page of the maximum size postpones the requests to further servers.
const FULL_PAGE_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The shortest time from a poll without entries to the next poll.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const INITIAL_PAGE_ENTRY_COUNT: u64 = 64;
/// A full page that arrives within this time doubles the next one, which then still meets its timeout.
const FAST_PAGE_DURATION: Duration = Duration::from_secs(3);

/// The feed's state for one server.
#[derive(Clone)]
struct ServerCursor {
    is_active: bool,
    has_failed: bool,
    page_entry_count: u64,
    wait: Duration,
}

impl ServerCursor {
    /// Fits the next request to the link. A timeout shrinks the page, and at one entry it extends
    /// `wait`, which is part of the request's timeout.
    fn adapt_request(&mut self, reply: &PageReply) {
        match &reply.result {
            Ok(page) if reply.duration < FAST_PAGE_DURATION => {
                self.wait = POLL_WAIT;
                if page.body.len() as u64 >= self.page_entry_count {
                    self.page_entry_count = (2 * self.page_entry_count).min(MAX_PAGE_ENTRY_COUNT);
                }
            }
            Ok(page) if page.body.is_empty() => self.wait = POLL_WAIT,
            Err(error) if matches!(error.get_cause(), Some(ErrorCause::Timeout)) => {
                if self.page_entry_count == 1 {
                    self.wait = (2 * self.wait).min(Duration::from_millis(MAX_WAIT_MS));
                }
                self.page_entry_count = self.page_entry_count.div_ceil(8);
            }
            _ => {}
        }
    }
}

/// The verified result of one request.
struct PageReply {
    server_index: usize,
    first_position: Position,
    duration: Duration,
    result: Result<Labelled<Vec<Entry>>, ClientError>,
}

/// A cursor over the log. Its entries are consecutive and proven by certificates, whichever
/// servers fail, lag or lie.
///
/// A server that delivers new entries is asked again at once. Each second, further servers are
/// asked in turn, up to `f + 1` at a time, so `f` faulty ones delay an entry by about a second.
pub struct Feed {
    client: FederationClient,
    next_position: Position,
    cursors: Vec<ServerCursor>,
    /// The requests in flight. They outlive a cancelled read, and end with the feed.
    requests: JoinSet<PageReply>,
    next_server_index: usize,
    /// `None` before the first read.
    hedge_time: Option<Instant>,
    label: Option<Label>,
}

impl Feed {
    pub(crate) fn new(client: FederationClient, next_position: Position) -> Self {
        let cursor = ServerCursor {
            is_active: false,
            has_failed: false,
            page_entry_count: INITIAL_PAGE_ENTRY_COUNT,
            wait: POLL_WAIT,
        };
        Self {
            next_position,
            cursors: vec![cursor; client.servers.len()],
            requests: JoinSet::new(),
            next_server_index: client.get_preferred_index(),
            hedge_time: None,
            label: None,
            client,
        }
    }

    /// Returns the position of the next entry. A feed that starts there resumes this one.
    pub fn get_next_position(&self) -> Position {
        self.next_position
    }

    /// Returns the label of the last valid reply.
    pub fn get_label(&self) -> Option<Label> {
        self.label
    }

    /// Waits for the next entries and returns at least one.
    ///
    /// Fails when all servers have failed in a row. Neither an error nor cancelling this future
    /// moves the cursor, so the call can be repeated.
    pub async fn read_entries(&mut self) -> Result<Vec<Entry>, ClientError> {
        loop {
            let hedge_time = self.start_due_requests();
            match timeout_at(hedge_time, self.requests.join_next()).await {
                Ok(Some(reply)) => {
                    let entries =
                        self.apply_reply(reply.expect("a page request does not panic"))?;
                    if !entries.is_empty() {
                        return Ok(entries);
                    }
                }
                Ok(None) => sleep_until(hedge_time).await,
                Err(_) => {}
            }
        }
    }

    /// Asks further servers if `hedge_time` has passed, and returns the next `hedge_time`.
    fn start_due_requests(&mut self) -> Instant {
        let max_request_count = match self.hedge_time {
            Some(time) if Instant::now() < time => return time,
            Some(_) => self.client.get_weak_quorum().max(2).min(self.cursors.len()),
            None => 1,
        };
        while self.requests.len() < max_request_count {
            let server_index = self.next_server_index;
            self.next_server_index = (server_index + 1) % self.cursors.len();
            if !self.cursors[server_index].is_active {
                self.start_request(server_index);
            }
        }
        *self.hedge_time.insert(Instant::now() + HEDGE_INTERVAL)
    }

    fn start_request(&mut self, server_index: usize) {
        let (client, first_position) = (self.client.clone(), self.next_position);
        self.cursors[server_index].is_active = true;
        let ServerCursor { page_entry_count, wait, .. } = self.cursors[server_index];
        self.requests.spawn(async move {
            let (server, start_time) = (&client.servers[server_index], Instant::now());
            let page = server.get_page(first_position, page_entry_count, wait).await;
            let result = page.and_then(|Labelled { label, body }| {
                let body = server.attribute_error(client.get_verifier().verify_page(&body))?;
                Ok(Labelled { label, body })
            });
            PageReply { server_index, first_position, duration: start_time.elapsed(), result }
        });
    }

    /// Returns the entries of `reply` that are new, and moves the cursor past them.
    fn apply_reply(&mut self, reply: PageReply) -> Result<Vec<Entry>, ClientError> {
        let cursor = &mut self.cursors[reply.server_index];
        cursor.adapt_request(&reply);
        (cursor.is_active, cursor.has_failed) = (false, reply.result.is_err());
        let mut entries = match reply.result {
            Ok(page) => {
                self.clear_failures();
                self.label = Some(page.label);
                page.body
            }
            Err(error) if self.cursors.iter().all(|cursor| cursor.has_failed) => {
                self.clear_failures();
                return Err(error);
            }
            Err(_) => Vec::new(),
        };
        let is_expired_poll = entries.is_empty() && reply.duration >= HEDGE_INTERVAL;
        let known_count = (self.next_position.0 - reply.first_position.0).min(entries.len() as u64);
        entries.drain(..known_count as usize);
        let now = Instant::now();
        if !entries.is_empty() {
            self.next_position = self.next_position + entries.len() as u64;
            self.start_request(reply.server_index);
            if entries.len() as u64 >= MAX_PAGE_ENTRY_COUNT {
                self.hedge_time = self.hedge_time.max(Some(now + FULL_PAGE_HEDGE_DELAY));
            }
        } else if is_expired_poll || self.requests.is_empty() {
            let delay = MIN_POLL_INTERVAL.saturating_sub(reply.duration);
            self.hedge_time = self.hedge_time.min(Some(now + delay));
        }
        Ok(entries)
    }

    fn clear_failures(&mut self) {
        self.cursors.iter_mut().for_each(|cursor| cursor.has_failed = false);
    }
}
