//! The verified feed, followed across servers.

use crate::page_size::PageSize;
use crate::{ClientError, ErrorCause, FederationClient};
use rampart_types::api::{Label, Labelled, MAX_WAIT_MS};
use rampart_types::{Entry, Position};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

/// The time for which a server holds a request at the end of the log.
const POLL_WAIT: Duration = Duration::from_secs(2);
/// The interval at which further servers are asked, which bounds the delay from faulty ones.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time from a poll without entries to the next poll.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The feed's state for one server.
#[derive(Clone)]
struct ServerCursor {
    request: Option<OpenRequest>,
    has_failed: bool,
    /// Part of a request's timeout, which grows when a single entry has timed out.
    wait: Duration,
}

#[derive(Clone, Copy)]
struct OpenRequest {
    start_time: Instant,
    /// Whether another request has delivered new entries in less than half of this one's time.
    is_overtaken: bool,
}

fn extend_wait(wait: Duration) -> Duration {
    (2 * wait).min(Duration::from_millis(MAX_WAIT_MS))
}

/// A verified page.
struct Page {
    entries: Vec<Entry>,
    byte_count: usize,
    /// The size of the log that the page's certificate proves.
    log_size: Position,
}

/// The result of one request.
struct PageReply {
    server_index: usize,
    first_position: Position,
    requested_count: u64,
    duration: Duration,
    result: Result<Labelled<Page>, ClientError>,
}

/// A cursor over the log. Its entries are consecutive and proven by certificates, whichever
/// servers fail, lag or lie.
///
/// A server that delivers new entries is asked again at once. Each second, further servers are
/// asked in turn, up to `f + 1` at a time, so `f` faulty ones delay an entry by a second or two.
/// They are asked for one entry, and for whole pages only while proven entries are overdue.
/// While none are, a request that a much faster one has overtaken does not count toward `f + 1`.
pub struct Feed {
    client: FederationClient,
    next_position: Position,
    /// The largest log that a page has proven.
    log_size: Position,
    page_size: PageSize,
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
        let cursor = ServerCursor { request: None, has_failed: false, wait: POLL_WAIT };
        Self {
            next_position,
            log_size: Position(0),
            page_size: PageSize::new(),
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
            // A reply that has waited for a slow caller is not overdue.
            let mut reply = self.requests.try_join_next();
            if reply.is_none() {
                let hedge_time = self.start_due_requests();
                if self.requests.is_empty() {
                    sleep_until(hedge_time).await;
                }
                reply = timeout_at(hedge_time, self.requests.join_next()).await.unwrap_or(None);
            }
            if let Some(reply) = reply {
                let entries = self.apply_reply(reply.expect("a page request does not panic"))?;
                if !entries.is_empty() {
                    return Ok(entries);
                }
            }
        }
    }

    /// Asks further servers if `hedge_time` has passed, and returns the next `hedge_time`.
    fn start_due_requests(&mut self) -> Instant {
        let max_request_count = match self.hedge_time {
            Some(time) if Instant::now() < time => return time,
            Some(_) => self.compute_request_limit(),
            None => 1,
        };
        if self.has_backlog() {
            self.page_size.start_race();
        }
        while self.requests.len() < max_request_count {
            let server_index = self.next_server_index;
            self.next_server_index = (server_index + 1) % self.cursors.len();
            if self.cursors[server_index].request.is_none() {
                let is_probe = !self.requests.is_empty() && !self.has_backlog();
                let entry_count = if is_probe { 1 } else { self.page_size.get_entry_count() };
                self.start_request(server_index, entry_count);
            }
        }
        *self.hedge_time.insert(Instant::now() + HEDGE_INTERVAL)
    }

    /// Returns the limit on open requests. Up to `f` overtaken ones each allow a further probe.
    fn compute_request_limit(&self) -> usize {
        let base_limit = self.client.get_weak_quorum().max(2);
        let requests = self.cursors.iter().filter_map(|cursor| cursor.request);
        let overtaken_count = requests.filter(|request| request.is_overtaken).count();
        let max_extra_count = if self.has_backlog() { 0 } else { base_limit - 1 };
        (base_limit + overtaken_count.min(max_extra_count)).min(self.cursors.len())
    }

    /// Marks the requests that a page of `duration` has overtaken. They stay open, because their
    /// certificates may prove that the faster server withholds entries.
    fn mark_overtaken_requests(&mut self, duration: Duration) {
        let min_age = (2 * duration).max(HEDGE_INTERVAL);
        for request in self.cursors.iter_mut().filter_map(|cursor| cursor.request.as_mut()) {
            request.is_overtaken |= request.start_time.elapsed() > min_age;
        }
    }

    fn has_backlog(&self) -> bool {
        self.next_position <= self.log_size
    }

    fn start_request(&mut self, server_index: usize, requested_count: u64) {
        let (client, first_position) = (self.client.clone(), self.next_position);
        self.cursors[server_index].request =
            Some(OpenRequest { start_time: Instant::now(), is_overtaken: false });
        let wait = self.cursors[server_index].wait;
        self.requests.spawn(async move {
            let (server, start_time) = (&client.servers[server_index], Instant::now());
            // Each request needs a total timeout, or a trickling server would keep its slot for ever.
            let page = server.get_page(first_position, requested_count, wait).await;
            let result = page.and_then(|Labelled { label, body }| {
                let entries = server.attribute_error(client.get_verifier().verify_page(&body))?;
                let certificate = body.certificate.as_ref();
                let log_size = certificate.map_or(Position(0), |it| it.checkpoint.log_size);
                Ok(Labelled {
                    label,
                    body: Page { entries, byte_count: body.encoded_entries.len(), log_size },
                })
            });
            let duration = start_time.elapsed();
            PageReply { server_index, first_position, requested_count, duration, result }
        });
    }

    /// Returns the entries of `reply` that are new, and moves the cursor past them.
    fn apply_reply(&mut self, reply: PageReply) -> Result<Vec<Entry>, ClientError> {
        self.adapt_request(&reply);
        let cursor = &mut self.cursors[reply.server_index];
        (cursor.request, cursor.has_failed) = (None, reply.result.is_err());
        let (mut entries, byte_count) = match reply.result {
            Ok(Labelled { label, body }) => {
                self.clear_failures();
                self.label = Some(label);
                self.log_size = self.log_size.max(body.log_size);
                (body.entries, body.byte_count)
            }
            Err(error) if self.cursors.iter().all(|cursor| cursor.has_failed) => {
                self.clear_failures();
                return Err(error);
            }
            Err(_) => (Vec::new(), 0),
        };
        let is_expired_poll = entries.is_empty() && reply.duration >= HEDGE_INTERVAL;
        let entry_count = entries.len() as u64;
        entries.drain(..(self.next_position.0 - reply.first_position.0).min(entry_count) as usize);
        let now = Instant::now();
        if !entries.is_empty() {
            self.next_position = self.next_position + entries.len() as u64;
            // With an extended `wait`, the link may be too slow for another request.
            if self.cursors[reply.server_index].wait == POLL_WAIT {
                self.mark_overtaken_requests(reply.duration);
            }
            if self.page_size.is_full(reply.requested_count, entry_count, byte_count) {
                let delay = self.page_size.record_full_page(entry_count, reply.duration);
                if self.has_backlog() {
                    self.cancel_requests();
                    self.hedge_time = Some(now + delay);
                }
            } else if !self.has_backlog() {
                self.page_size.cancel_race();
            }
            self.start_request(reply.server_index, self.page_size.get_entry_count());
        } else if is_expired_poll || self.requests.is_empty() {
            let delay = MIN_POLL_INTERVAL.saturating_sub(reply.duration);
            self.hedge_time = self.hedge_time.min(Some(now + delay));
        }
        Ok(entries)
    }

    /// Fits the next request to the link. A timeout shrinks the page, and at one entry it extends
    /// the server's `wait`.
    fn adapt_request(&mut self, reply: &PageReply) {
        let wait = &mut self.cursors[reply.server_index].wait;
        match &reply.result {
            Ok(page) if page.body.entries.is_empty() || reply.duration < POLL_WAIT => {
                *wait = POLL_WAIT;
            }
            Err(error) if matches!(error.get_cause(), Some(ErrorCause::Timeout)) => {
                match reply.requested_count {
                    1 => *wait = extend_wait(*wait),
                    entry_count => self.page_size.record_timeout(entry_count),
                }
            }
            _ => {}
        }
    }

    fn cancel_requests(&mut self) {
        self.requests = JoinSet::new();
        self.cursors.iter_mut().for_each(|cursor| cursor.request = None);
    }

    fn clear_failures(&mut self) {
        self.cursors.iter_mut().for_each(|cursor| cursor.has_failed = false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tests the mechanism. An entry of 16 KiB takes 131 s at 1 kbit/s.
    #[test]
    #[should_panic(expected = "known issue clients/06")]
    fn the_timeout_of_one_entry_grows_to_fit_any_link() {
        let wait = (0..20).fold(POLL_WAIT, |wait, _| extend_wait(wait));
        let timeout = wait + crate::TransportConfig::default().reply_timeout;
        assert!(timeout > Duration::from_secs(131), "known issue clients/06: {timeout:?}");
    }
}
