//! The verified feed, followed across servers.

use crate::continuity::{DeliveredLog, check_epoch};
use crate::page_size::PageSize;
use crate::{ClientError, ErrorCause, FederationClient, Rollback};
use rampart_types::api::{FeedCursor, Label, Labelled, MAX_WAIT_MS, PageTree, ServerState};
use rampart_types::{CommitCertificate, CommitIndex, Entry, Position};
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
struct ServerSlot {
    request: Option<OpenRequest>,
    has_failed: bool,
    /// The end of the `Retry-After` of its last reply.
    retry_time: Option<Instant>,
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
    certificate: Option<CommitCertificate>,
    tree: Option<PageTree>,
}

/// The result of one request.
struct PageReply {
    server_index: usize,
    requested_count: u64,
    duration: Duration,
    result: Result<Labelled<Page>, ClientError>,
}

/// A reader of the log. Its entries are consecutive and proven by certificates, whichever servers
/// fail, lag or lie. Each page is proven to extend the log of all earlier ones.
///
/// A server that delivers new entries is asked again at once. Each second, further servers are
/// asked in turn, up to `f + 1` at a time, so `f` faulty ones delay an entry by a second or two.
/// They are asked for one entry, and for whole pages only while proven entries are overdue.
/// While none are, a request that a much faster one has overtaken does not count toward `f + 1`.
pub struct Feed {
    client: FederationClient,
    next_position: Position,
    delivered_log: DeliveredLog,
    /// The conflict that ends the feed, unless `epoch_poll` finds a later epoch than its own.
    rollback: Option<Box<Rollback>>,
    /// The poll of all servers that precedes the first delivery and the report of a rollback.
    epoch_poll: JoinSet<()>,
    has_ended: bool,
    /// The commit index and log size of the newest page.
    newest_commit: (CommitIndex, Position),
    page_size: PageSize,
    slots: Vec<ServerSlot>,
    /// The requests in flight. They outlive a cancelled read, and end with the feed.
    requests: JoinSet<PageReply>,
    next_server_index: usize,
    /// `None` before the first read.
    hedge_time: Option<Instant>,
    label: Option<Label>,
}

impl Feed {
    pub(crate) fn new(
        client: FederationClient,
        next_position: Position,
        cursor: Option<FeedCursor>,
    ) -> Self {
        let slot =
            ServerSlot { request: None, has_failed: false, retry_time: None, wait: POLL_WAIT };
        Self {
            next_position,
            delivered_log: DeliveredLog::new(client.get_federation().id, cursor),
            rollback: None,
            epoch_poll: JoinSet::new(),
            has_ended: false,
            newest_commit: Default::default(),
            page_size: PageSize::new(),
            slots: vec![slot; client.servers.len()],
            requests: JoinSet::new(),
            next_server_index: client.get_preferred_index(),
            hedge_time: None,
            label: None,
            client,
        }
    }

    /// Returns the position of the next entry.
    pub fn get_next_position(&self) -> Position {
        self.next_position
    }

    /// Returns the cursor after the last returned entry, for [`FederationClient::resume_feed`].
    /// A feed that has started at a position may have none before its first entry.
    pub fn get_cursor(&self) -> Option<FeedCursor> {
        self.delivered_log.get_cursor()
    }

    /// Returns the cursor after `position`. It exists for every entry of the last successful read.
    pub fn get_cursor_after(&self, position: Position) -> Option<FeedCursor> {
        self.delivered_log.compute_cursor(position)
    }

    /// Returns the label of the last valid reply.
    pub fn get_label(&self) -> Option<Label> {
        self.label
    }

    /// Waits for the next entries and returns at least one.
    ///
    /// Fails when all servers in a row have failed, or have no entry and are not `current`.
    /// Neither an error nor cancelling this future
    /// moves the cursor, so the call can be repeated. Only [`ClientError::RolledBack`] is final.
    pub async fn read_entries(&mut self) -> Result<Vec<Entry>, ClientError> {
        if self.hedge_time.is_none() {
            self.start_due_requests();
            self.start_epoch_poll();
        }
        loop {
            self.epoch_poll.join_next().await;
            self.check_rollback().await?;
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

    fn start_epoch_poll(&mut self) {
        let client = self.client.clone();
        self.epoch_poll.spawn(async move { client.refresh_known_epoch().await });
    }

    /// Ends the feed if it has a conflict with the latest epoch. A later one may have restored the
    /// delivered entries, so its pages decide.
    async fn check_rollback(&mut self) -> Result<(), ClientError> {
        let Some(rollback) = self.rollback.clone() else { return Ok(()) };
        let epoch = rollback.certificate.checkpoint.commit_index.get_epoch();
        if self.has_ended {
            // A caller that retries every error must not block its thread.
            tokio::time::sleep(MIN_POLL_INTERVAL).await;
        } else if epoch < self.client.get_known_epoch() {
            self.rollback = None;
            return Ok(());
        }
        self.has_ended = true;
        self.cancel_requests();
        Err(ClientError::RolledBack(rollback))
    }

    /// Checks that `page` is of the latest known epoch, and consistent with the delivered log.
    fn check_page(&mut self, page: &Page) -> Result<(), ErrorCause> {
        let Some(certificate) = &page.certificate else { return Ok(()) };
        let checkpoint = &certificate.checkpoint;
        self.client.record_checkpoint(checkpoint)?;
        self.get_cursor().map_or(Ok(()), |cursor| check_epoch(checkpoint, cursor.get_epoch()))?;
        let Some(cursor) = self.delivered_log.find_conflict(checkpoint, page.tree.as_ref()) else {
            return Ok(());
        };
        // Anyone can assemble an epoch's first certificate from the files of an abandoned resume.
        if checkpoint.commit_index > checkpoint.commit_index.get_epoch().get_start_index() {
            self.rollback = Some(Box::new(Rollback { cursor, certificate: certificate.clone() }));
            self.start_epoch_poll();
        }
        let position = cursor.get_position();
        Err(ErrorCause::InvalidReply(format!("its log differs at or before position {position}")))
    }

    /// Returns the entries of a checked page that are new, and moves the cursor past them.
    fn take_new_entries(&mut self, page: Page) -> Vec<Entry> {
        let Page { mut entries, certificate, tree, .. } = page;
        let Some(CommitCertificate { checkpoint, .. }) = certificate else { return Vec::new() };
        self.newest_commit = self.newest_commit.max((checkpoint.commit_index, checkpoint.log_size));
        entries.drain(..entries.partition_point(|entry| entry.position < self.next_position));
        if let Some((last_entry, tree)) = entries.last().zip(tree) {
            self.delivered_log.record_page(&checkpoint, tree, last_entry.position);
            self.next_position = last_entry.position + 1;
        } else if checkpoint.log_size + 1 == self.next_position {
            self.delivered_log.record_start(&checkpoint);
        }
        entries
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
            self.next_server_index = (server_index + 1) % self.slots.len();
            if self.slots[server_index].request.is_none() {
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
        let requests = self.slots.iter().filter_map(|slot| slot.request);
        let overtaken_count = requests.filter(|request| request.is_overtaken).count();
        let max_extra_count = if self.has_backlog() { 0 } else { base_limit - 1 };
        (base_limit + overtaken_count.min(max_extra_count)).min(self.slots.len())
    }

    /// Marks the requests that a page of `duration` has overtaken. They stay open, because their
    /// certificates may prove that the faster server withholds entries.
    fn mark_overtaken_requests(&mut self, duration: Duration) {
        let min_age = (2 * duration).max(HEDGE_INTERVAL);
        for request in self.slots.iter_mut().filter_map(|slot| slot.request.as_mut()) {
            request.is_overtaken |= request.start_time.elapsed() > min_age;
        }
    }

    fn has_backlog(&self) -> bool {
        self.next_position <= self.newest_commit.1
    }

    fn start_request(&mut self, server_index: usize, requested_count: u64) {
        let (client, first_position) = (self.client.clone(), self.next_position);
        self.slots[server_index].request =
            Some(OpenRequest { start_time: Instant::now(), is_overtaken: false });
        let ServerSlot { wait, retry_time, .. } = self.slots[server_index];
        self.requests.spawn(async move {
            if let Some(time) = retry_time {
                sleep_until(time).await;
            }
            let (server, start_time) = (&client.servers[server_index], Instant::now());
            // Each request needs a total timeout, or a trickling server would keep its slot for ever.
            let page = server.get_page(first_position, requested_count, wait).await;
            let result = page.and_then(|Labelled { label, body }| {
                let verification = client.get_verifier().verify_page_with_tree(&body);
                let (entries, tree) = server.attribute_error(verification)?;
                let (byte_count, certificate) = (body.encoded_entries.len(), body.certificate);
                Ok(Labelled { label, body: Page { entries, byte_count, certificate, tree } })
            });
            let duration = start_time.elapsed();
            PageReply { server_index, requested_count, duration, result }
        });
    }

    /// Returns the entries of `reply` that are new, and moves the cursor past them.
    fn apply_reply(&mut self, reply: PageReply) -> Result<Vec<Entry>, ClientError> {
        self.adapt_request(&reply);
        let result = reply.result.and_then(|page| {
            let result = self.check_page(&page.body).map(|()| page);
            self.client.servers[reply.server_index].attribute_error(result)
        });
        let result = result.and_then(|Labelled { label, body }| {
            self.label = Some(label);
            let (entry_count, byte_count) = (body.entries.len() as u64, body.byte_count);
            let entries = self.take_new_entries(body);
            // Such a server's empty page does not mean that the log is idle.
            if entry_count == 0 && label.state != ServerState::Current {
                let server = &self.client.servers[reply.server_index];
                return server.attribute_error(Err(ErrorCause::from_outdated_label(label)));
            }
            Ok((entry_count, byte_count, entries))
        });
        let slot = &mut self.slots[reply.server_index];
        (slot.request, slot.has_failed) = (None, result.is_err() && self.rollback.is_none());
        let retry_delay = result.as_ref().err().and_then(ClientError::get_retry_delay);
        slot.retry_time = retry_delay.map(|delay| Instant::now() + delay);
        let (entry_count, byte_count, entries) = match result {
            Err(_) if !self.slots.iter().all(|slot| slot.has_failed) => (0, 0, Vec::new()),
            result => {
                self.clear_failures();
                result?
            }
        };
        let is_expired_poll = entry_count == 0 && reply.duration >= HEDGE_INTERVAL;
        let now = Instant::now();
        if !entries.is_empty() {
            // With an extended `wait`, the link may be too slow for another request.
            if self.slots[reply.server_index].wait == POLL_WAIT {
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
        let wait = &mut self.slots[reply.server_index].wait;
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
        self.slots.iter_mut().for_each(|slot| slot.request = None);
    }

    fn clear_failures(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.has_failed = false);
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
