//! The verified feed, followed across servers.

use crate::continuity::{DeliveredLog, check_epoch};
use crate::link_meter::LinkMeter;
use crate::policy::{HEDGE_DELAY, INITIAL_TRANSFER_BYTES, compute_backoff};
use crate::withheld::StubSenders;
use crate::{ClientError, ErrorCause, FederationClient, Rollback};
use rampart_types::api::{
    FeedCursor, Label, Labelled, MAX_PAGE_ENTRY_COUNT, PageTree, ServerState,
};
use rampart_types::{CommitCertificate, Entry, Position};
use std::sync::{Arc, atomic::AtomicUsize, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until, timeout_at};

/// The time for which a server holds a request at the end of the log.
const POLL_WAIT: Duration = Duration::from_secs(2);
/// The limit on `max_bytes`. It holds 10,000 votes, and is below a server's own limit.
pub(crate) const MAX_PAGE_BYTES: usize = 2 << 20;
/// The shortest time from a poll without entries to the next poll.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The feed's state for one server.
#[derive(Default)]
struct ServerSlot {
    /// The open request, and its `max_bytes`.
    request: Option<(AbortHandle, usize)>,
    /// The bytes that all its replies have had, and their number at the start of `request`.
    received_bytes: Arc<AtomicUsize>,
    earlier_bytes: usize,
    /// The size that this server's full pages have reached, or 0.
    page_bytes: usize,
    /// Whether it has failed since the last valid reply or reported error.
    has_failed: bool,
    consecutive_failure_count: usize,
    /// The end of its backoff.
    retry_time: Option<Instant>,
}

/// A verified page.
struct Page {
    entries: Vec<Entry>,
    /// Whether it has reached its request's `max_bytes`, or the most entries that a page can have.
    is_full: bool,
    body_duration: Duration,
    certificate: Option<CommitCertificate>,
    tree: Option<PageTree>,
}

/// The result of one request.
struct PageReply {
    server_index: usize,
    max_bytes: usize,
    duration: Duration,
    result: Result<Labelled<Page>, ClientError>,
}

/// A reader of the log. Its entries are consecutive and proven by certificates, whichever servers
/// fail, lag or lie. Each page is proven to extend the log of all earlier ones. An entry may be a
/// stub; see [`FederationClient::classify_body`].
///
/// A server whose page is mostly new is asked again at once. After each hedge delay without such
/// a page that is full, further servers are asked in turn, up to `f + 1` at a time. If they only
/// divide a slow link, one of them continues, with a hedge delay that fits the link. A server whose
/// pages are slow but not overdue races another from time to time.
pub struct Feed {
    client: FederationClient,
    next_position: Position,
    last_position: Position,
    is_caught_up: bool,
    delivered_log: DeliveredLog,
    /// The conflict that ends the feed, unless `epoch_poll` finds a later epoch than its own.
    rollback: Option<Box<Rollback>>,
    /// The poll of all servers that precedes the first delivery and the report of a rollback.
    epoch_poll: JoinSet<()>,
    /// With this time, an earlier poll can replace the one before the first delivery.
    request_time: Option<Instant>,
    has_ended: bool,
    stub_senders: StubSenders,
    slots: Vec<ServerSlot>,
    /// The requests in flight. They outlive a cancelled read, and end with the feed.
    requests: JoinSet<PageReply>,
    next_server_index: usize,
    /// `None` before the first read.
    hedge_time: Option<Instant>,
    link_meter: LinkMeter,
    label: Option<Label>,
}

impl Feed {
    pub(crate) fn new(
        client: FederationClient,
        next_position: Position,
        cursor: Option<FeedCursor>,
    ) -> Self {
        Self {
            next_position,
            delivered_log: DeliveredLog::new(client.get_federation().id, cursor),
            rollback: None,
            epoch_poll: JoinSet::new(),
            request_time: None,
            has_ended: false,
            stub_senders: StubSenders::default(),
            last_position: Position(u64::MAX),
            is_caught_up: false,
            slots: client.servers.iter().map(|_| ServerSlot::default()).collect(),
            requests: JoinSet::new(),
            next_server_index: 0,
            hedge_time: None,
            link_meter: LinkMeter::default(),
            label: None,
            client,
        }
    }

    /// Returns this feed, which then ends after the entry at `last_position`.
    #[must_use]
    pub fn with_last_position(self, last_position: Position) -> Self {
        Self { last_position, ..self }
    }

    /// Returns this feed, whose first page accepts a poll that has started since `request_time`.
    #[doc(hidden)]
    #[must_use]
    pub fn with_request_time(self, request_time: Instant) -> Self {
        Self { request_time: Some(request_time), ..self }
    }

    /// Returns whether the last page has reached the end of a `current` server's log, and of every
    /// certificate that the client had verified by then.
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    /// Returns the client that this feed reads through.
    pub fn get_client(&self) -> &FederationClient {
        &self.client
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

    /// Waits for the next page. It is empty only after the feed's last position.
    ///
    /// Fails when all servers in a row have failed, or have no entry and are not `current`.
    /// Neither an error nor cancelling this future
    /// moves the cursor, so the call can be repeated. See [`ClientError::is_final`].
    pub async fn read_entries(&mut self) -> Result<Vec<Entry>, ClientError> {
        loop {
            let entries = self.read_page().await?;
            if !entries.is_empty() || self.next_position > self.last_position {
                return Ok(entries);
            }
        }
    }

    /// Like [`Self::read_entries`], but also returns an empty page when the feed catches up by one.
    pub async fn read_page(&mut self) -> Result<Vec<Entry>, ClientError> {
        if self.next_position > self.last_position {
            return Ok(Vec::new());
        }
        if self.hedge_time.is_none() {
            self.next_server_index = self.client.get_preferred_index();
            self.start_due_requests();
            self.start_epoch_poll();
        }
        loop {
            self.epoch_poll.join_next().await;
            self.client.check_chain_at(self.get_cursor())?;
            self.check_rollback().await?;
            // A reply that has waited for a slow caller is not overdue.
            let mut reply = self.requests.try_join_next_with_id();
            if reply.is_none() {
                let hedge_time = self.start_due_requests();
                if self.requests.is_empty() {
                    sleep_until(hedge_time).await;
                }
                reply =
                    timeout_at(hedge_time, self.requests.join_next_with_id()).await.unwrap_or(None);
            }
            let (task_id, reply) = match reply {
                Some(Ok(reply)) => reply,
                Some(Err(error)) if error.is_panic() => {
                    std::panic::resume_unwind(error.into_panic())
                }
                _ => continue,
            };
            // A request may have ended just before it was cancelled.
            if self.slots[reply.server_index].request.take_if(|it| it.0.id() == task_id).is_some() {
                let was_caught_up = self.is_caught_up;
                let (cursor, result) = (self.get_cursor(), self.apply_reply(reply));
                let entries = self.client.check_chain_at(cursor).and(result)?;
                if !entries.is_empty() || self.is_caught_up && !was_caught_up {
                    return Ok(entries);
                }
            }
        }
    }

    fn start_epoch_poll(&mut self) {
        let (client, request_time) = (self.client.clone(), self.request_time.take());
        self.epoch_poll.spawn(async move {
            match request_time {
                Some(time) => client.poll_unless_confirmed(time).await,
                None => client.refresh_known_epoch().await,
            }
        });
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
        self.cancel_requests(usize::MAX);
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

    /// Ends `page` before the first body that other servers may have. Fails if that is the next one.
    fn check_bodies(&mut self, server_index: usize, page: &mut Page) -> Result<(), ErrorCause> {
        self.stub_senders.remove_before(self.next_position);
        let old_count = page.entries.partition_point(|entry| entry.position < self.next_position);
        match self.stub_senders.check_entries(
            &self.client,
            server_index,
            &page.entries[old_count..],
        ) {
            Ok(()) => {}
            Err((0, error)) => return Err(error.into()),
            Err((new_count, _)) => {
                page.entries.truncate(old_count + new_count);
                page.is_full = false;
            }
        }
        Ok(())
    }

    /// Returns the entries of a checked page that are new, and moves the cursor past them.
    fn take_new_entries(&mut self, page: Page) -> Vec<Entry> {
        let Page { mut entries, certificate, tree, .. } = page;
        let Some(CommitCertificate { checkpoint, .. }) = certificate else { return Vec::new() };
        entries.drain(..entries.partition_point(|entry| entry.position < self.next_position));
        entries.truncate(entries.partition_point(|entry| entry.position <= self.last_position));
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
        let now = Instant::now();
        let max_open_count = match self.hedge_time {
            Some(time) if now < time => return time,
            Some(_) => self.client.count_hedged_servers(),
            None => 1,
        };
        if let Some(hedge_time) = self.measure_link(now) {
            return *self.hedge_time.insert(hedge_time);
        }
        let mut open_count = self.count_open_requests();
        while open_count < max_open_count
            && let Some(server_index) = self.select_idle_server(now)
        {
            let slot = &self.slots[server_index];
            let max_bytes = match (open_count, self.has_backlog()) {
                (0, _) => slot.page_bytes.max(INITIAL_TRANSFER_BYTES),
                (_, true) => slot.page_bytes.max(INITIAL_TRANSFER_BYTES / max_open_count),
                // The certificate of one entry shows whether the other servers withhold more.
                (_, false) => 1,
            };
            self.start_request(server_index, max_bytes);
            open_count += 1;
        }
        *self.hedge_time.insert(now + HEDGE_DELAY)
    }

    /// Returns the next server in turn that has neither a request nor a backoff.
    fn select_idle_server(&mut self, now: Instant) -> Option<usize> {
        (0..self.slots.len()).find_map(|_| {
            let (server_index, slot) =
                (self.next_server_index, &self.slots[self.next_server_index]);
            self.next_server_index = (server_index + 1) % self.slots.len();
            let is_idle = slot.request.is_none() && slot.retry_time.is_none_or(|time| time <= now);
            is_idle.then_some(server_index)
        })
    }

    /// Precedes each hedge. Once the link is measured, it cancels all requests but that of the most
    /// complete page, and returns the time at which that is overdue.
    fn measure_link(&mut self, now: Instant) -> Option<Instant> {
        // A hedge is late after a slow caller.
        let is_punctual = self.hedge_time.is_some_and(|time| now - time < HEDGE_DELAY);
        if !is_punctual || !self.has_backlog() || self.slots.len() == 1 {
            self.link_meter.cancel_measurement();
            return None;
        }
        let received_bytes = self.slots.iter().map(|it| it.received_bytes.load(Relaxed)).sum();
        self.link_meter.record_hedge(now, received_bytes).then_some(())?;
        let arriving_slots = self.slots.iter_mut().filter_map(|slot| {
            let byte_count = slot.received_bytes.load(Relaxed) - slot.earlier_bytes;
            let max_bytes = slot.request.as_ref()?.1;
            Some((byte_count as f64 / max_bytes as f64, max_bytes, slot))
        });
        let mut arriving_slots = Vec::from_iter(arriving_slots);
        arriving_slots.sort_by(|left, right| left.0.total_cmp(&right.0));
        let (_, max_bytes, _) = arriving_slots.pop().filter(|it| it.0 > 0.0)?;
        // A page without a byte so far can be queued behind the others.
        arriving_slots.into_iter().filter_map(|it| it.2.request.take()).for_each(|it| it.0.abort());
        Some(now + self.link_meter.compute_hedge_delay(now, max_bytes))
    }

    fn count_open_requests(&self) -> usize {
        self.slots.iter().filter(|slot| slot.request.is_some()).count()
    }

    fn has_backlog(&self) -> bool {
        self.next_position <= self.client.get_known_position()
    }

    fn start_request(&mut self, server_index: usize, max_bytes: usize) {
        let (client, first_position) = (self.client.clone(), self.next_position);
        let Some(further_count) = self.last_position.0.checked_sub(first_position.0) else {
            return self.cancel_requests(usize::MAX);
        };
        let limit = MAX_PAGE_ENTRY_COUNT.min(further_count + 1);
        // The first reply tells at once whether the feed starts at the end of the log.
        let wait = self.hedge_time.map_or(Duration::ZERO, |_| POLL_WAIT);
        let slot = &mut self.slots[server_index];
        let received_bytes = slot.received_bytes.clone();
        slot.earlier_bytes = received_bytes.load(Relaxed);
        let fetch_page = async move {
            let handle_chunk = |length| _ = received_bytes.fetch_add(length, Relaxed);
            let (server, limits) =
                (&client.servers[server_index], format!("limit={limit}&max_bytes={max_bytes}"));
            let (Labelled { label, body }, body_duration) =
                server.get_timed_page(first_position, &limits, wait, handle_chunk).await?;
            let verify = || client.get_verifier().verify_page_with_stubs(&body);
            let (entries, tree) = client.verify_reply(server, verify).await?;
            client.update_body_policy(server, &entries).await;
            let is_full = body.encoded_entries.len() >= max_bytes
                || entries.len() as u64 >= MAX_PAGE_ENTRY_COUNT;
            let page =
                Page { entries, is_full, body_duration, certificate: body.certificate, tree };
            Ok(Labelled { label, body: page })
        };
        let task = self.requests.spawn(async move {
            let (start_time, result) = (Instant::now(), fetch_page.await);
            PageReply { server_index, max_bytes, duration: start_time.elapsed(), result }
        });
        self.slots[server_index].request = Some((task, max_bytes));
    }

    /// Returns the entries of `reply` that are new, and moves the cursor past them.
    fn apply_reply(&mut self, reply: PageReply) -> Result<Vec<Entry>, ClientError> {
        let PageReply { server_index, max_bytes, duration, result } = reply;
        let (now, previous_hedge_time) = (Instant::now(), self.hedge_time);
        if self.count_open_requests() == 0 {
            let delay = MIN_POLL_INTERVAL.saturating_sub(duration);
            self.hedge_time = self.hedge_time.min(Some(now + delay));
        }
        let result = result.and_then(|mut page| {
            let result = self.check_page(&page.body);
            let result = result.and_then(|()| self.check_bodies(server_index, &mut page.body));
            let result = result.map(|()| page);
            self.client.servers[server_index].attribute_error(result)
        });
        let Labelled { label, body: page } = match result {
            Ok(page) => page,
            Err(error) => return self.record_failure(server_index, error),
        };
        let (entry_count, Page { is_full, body_duration, .. }) = (page.entries.len(), &page);
        let (is_full, is_slow) = (*is_full, *body_duration >= 2 * HEDGE_DELAY);
        // A page that outlasts the hedge delay is also requested from other servers.
        let growth_factor = if *body_duration < HEDGE_DELAY / 2 { 2 } else { 1 };
        let entries = self.take_new_entries(page);
        let is_current = label.state == ServerState::Current;
        self.label = Some(label);
        if !entries.is_empty() || !self.is_caught_up {
            self.is_caught_up = is_current && !self.has_backlog();
        }
        // Such a server's empty page does not mean that the log is idle.
        if entry_count == 0 && !is_current {
            let url = self.client.servers[server_index].get_url().to_owned();
            let cause = ErrorCause::from_outdated_label(label);
            return self.record_failure(server_index, ClientError::Server { url, cause });
        }
        self.clear_failures();
        self.slots[server_index].consecutive_failure_count = 0;
        // Of two servers with overlapping pages, at most one continues.
        let is_mostly_new = 2 * entries.len() > entry_count;
        if is_full && is_slow && is_mostly_new {
            // No hedged request has overtaken this page, so they only share a slow link.
            self.cancel_requests(max_bytes);
        }
        let page_bytes = &mut self.slots[server_index].page_bytes;
        if is_full {
            *page_bytes = if is_slow {
                max_bytes / 2
            } else {
                (growth_factor * max_bytes).clamp(*page_bytes, MAX_PAGE_BYTES)
            };
        }
        if is_mostly_new {
            let next_bytes = INITIAL_TRANSFER_BYTES.max(*page_bytes);
            self.link_meter.record_entries();
            if is_full && !is_slow {
                self.link_meter.cancel_measurement();
            }
            self.hedge_time = match is_full {
                true => Some(now + self.link_meter.compute_hedge_delay(now, next_bytes)),
                false => previous_hedge_time.min(Some(now + HEDGE_DELAY)),
            };
            self.start_request(server_index, next_bytes);
            if is_full
                && self.has_backlog()
                && self.link_meter.record_full_page(duration)
                && let Some(rival_index) = self.select_idle_server(now)
            {
                self.start_request(rival_index, next_bytes);
            }
        }
        Ok(entries)
    }

    /// Starts a server's backoff. Returns `error` if all servers have failed, and else no entries.
    fn record_failure(
        &mut self,
        server_index: usize,
        error: ClientError,
    ) -> Result<Vec<Entry>, ClientError> {
        if matches!(error.get_cause(), Some(ErrorCause::UnverifiedSigners)) {
            // Only a new poll withdraws a claim of later signers.
            self.client.start_confirmation();
        }
        let slot = &mut self.slots[server_index];
        slot.has_failed = self.rollback.is_none();
        slot.page_bytes = 0;
        slot.consecutive_failure_count += 1;
        let backoff =
            compute_backoff(self.client.retry_config.retry_delay, slot.consecutive_failure_count);
        slot.retry_time =
            Some(Instant::now() + backoff.max(error.get_retry_delay().unwrap_or_default()));
        if !self.slots.iter().all(|slot| slot.has_failed) {
            return Ok(Vec::new());
        }
        self.clear_failures();
        Err(error)
    }

    /// Cancels the requests of up to `max_bytes`, and resets the page sizes of their servers.
    fn cancel_requests(&mut self, max_bytes: usize) {
        for slot in &mut self.slots {
            if let Some((task, _)) = slot.request.take_if(|request| request.1 <= max_bytes) {
                task.abort();
                slot.page_bytes = 0;
            }
        }
    }

    fn clear_failures(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.has_failed = false);
    }
}
