//! The readers of a public server: point reads, downloads of history, and subscribers.

use super::Session;
use crate::cluster::history::{ReadSummary, Record, TimeMs};
use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rampart_client::{ClientError, ErrorCause, EventStatus, ServerClient, StreamMessage};
use rampart_types::api::{JsonEntry, MAX_PAGE_ENTRY_COUNT};
use rampart_types::{Entry, EntryContent, Position, ServerIndex, Verdict};
use std::time::{Duration, Instant};
use std::{convert::Infallible, iter::repeat_n, sync::Arc};
use tokio::{sync::Semaphore, task::JoinSet};

/// Point reads choose among this many saved entries. A new entry replaces a random one.
const MAX_TARGET_COUNT: usize = 50_000;
/// Further point reads wait, and that time counts as latency. Otherwise a burst of reads takes the
/// descriptors that this process needs for submissions.
const MAX_OPEN_READ_COUNT: usize = 2048;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The HTTP/1.1 connections to the public server, and the results of its reads.
pub(super) struct PublicClients {
    pub server: ServerIndex,
    /// One for each URL. Linux has about 14,000 source ports that it finds quickly for one
    /// destination, and beyond them each `connect` searches for a millisecond.
    clients: Vec<ServerClient>,
    /// Entries whose receipts came from `server`, so that it must serve them.
    targets: Mutex<Vec<Entry>>,
    open_reads: Semaphore,
    summary: Mutex<ReadSummary>,
    read_times_us: Mutex<Histogram<u64>>,
}

impl PublicClients {
    pub fn new(server: ServerIndex, clients: Vec<ServerClient>) -> Result<Self> {
        let (targets, summary) = Default::default();
        let (open_reads, read_times_us) =
            (Semaphore::new(MAX_OPEN_READ_COUNT), Histogram::new(2)?.into());
        Ok(Self { server, clients, targets, open_reads, summary, read_times_us })
    }

    pub fn draw_client(&self) -> &ServerClient {
        &self.clients[rand::random_range(0..self.clients.len())]
    }

    /// Makes `entry`, which the public server has saved, a target of point reads.
    pub fn add_target(&self, entry: Entry) {
        let mut targets = self.targets.lock();
        match targets.len() {
            MAX_TARGET_COUNT => targets[rand::random_range(0..MAX_TARGET_COUNT)] = entry,
            _ => targets.push(entry),
        }
    }

    /// Reads the receipt or the account of a random target, if there is one yet.
    pub async fn run_point_read(&self, session: &Session) {
        let Some(entry) = self.draw_target() else { return };
        let started_at = Instant::now();
        let _permit = self.open_reads.acquire().await;
        let result = self.check_point_read(session, &entry).await;
        let mut summary = self.summary.lock();
        summary.point_read_count += 1;
        match result {
            Ok(()) => {
                let elapsed_us = started_at.elapsed().as_micros() as u64;
                self.read_times_us.lock().record(elapsed_us).expect("it resizes itself");
            }
            Err(error) => {
                summary.failed_point_read_count += 1;
                self.record_if_invalid(session, &error);
            }
        }
    }

    /// Starts the history readers and subscribers. They end with the schedule.
    pub fn start_readers(self: &Arc<Self>, session: &Arc<Session>, tasks: &mut JoinSet<()>) {
        let options = &session.options;
        let subscribers = repeat_n(true, options.subscriber_count.into());
        for is_subscriber in subscribers.chain(repeat_n(false, options.history_reader_count.into()))
        {
            let (clients, session) = (self.clone(), session.clone());
            tasks.spawn(async move {
                let recorder = &session.recorder;
                recorder.clock.sleep_until(0).await;
                let end_ms = recorder.get_header().duration_ms as TimeMs;
                let reader = clients.run_reader(&session, is_subscriber);
                _ = tokio::time::timeout(recorder.clock.compute_delay(end_ms), reader).await;
            });
        }
    }

    /// Returns the record of all reads.
    pub fn build_record(&self) -> Record {
        let times_us = self.read_times_us.lock();
        Record::Reads(ReadSummary {
            point_read_p50_us: times_us.value_at_quantile(0.5),
            point_read_p99_us: times_us.value_at_quantile(0.99),
            ..*self.summary.lock()
        })
    }

    fn draw_target(&self) -> Option<Entry> {
        let targets = self.targets.lock();
        targets.get(rand::random_range(0..targets.len().max(1))).cloned()
    }

    async fn check_point_read(&self, session: &Session, entry: &Entry) -> Result<()> {
        let EntryContent::Event { event, verdict } = &entry.content else { return Ok(()) };
        if *verdict == Verdict::Accepted && !session.options.is_opaque && rand::random() {
            let key = event.get_header().account;
            let account = self.draw_client().get_account(&key).await?.body;
            ensure!(account.is_some_and(|account| account.key == key), "account {key} is missing");
            return Ok(());
        }
        let id = event.get_id();
        let Some(EventStatus::Saved(receipt)) = self.draw_client().get_event(&id).await?.body
        else {
            anyhow::bail!("saved event {id} has no receipt");
        };
        let served_entry = session.certificates.verifier.verify_receipt_signatures(&receipt)?;
        ensure!(
            super::lookup::is_same_entry(&served_entry, entry),
            "the receipts of event {id} differ"
        );
        Ok(())
    }

    async fn run_reader(&self, session: &Session, is_subscriber: bool) -> Infallible {
        let mut next_position = session.recorder.get_known_position() + 1;
        loop {
            let Err(error) = match is_subscriber {
                true => self.follow_stream(session, &mut next_position).await,
                false => self.download_history(session).await,
            };
            match is_subscriber {
                true => self.summary.lock().failed_stream_count += 1,
                false => self.summary.lock().failed_page_count += 1,
            }
            self.record_if_invalid(session, &error);
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Reads JSON pages of the largest size, from random positions in the older half of the log.
    async fn download_history(&self, session: &Session) -> Result<Infallible> {
        loop {
            let last_position = session.recorder.get_known_position().0 / 2;
            let mut next_position = Position(rand::random_range(0..=last_position) + 1);
            let page =
                self.draw_client().get_entries(next_position, MAX_PAGE_ENTRY_COUNT).await?.body;
            for entry in &page.entries {
                check_entry(session, entry, &mut next_position)?;
                tokio::task::consume_budget().await;
            }
            self.summary.lock().history_entry_count += page.entries.len() as u64;
            if page.entries.is_empty() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Reads the stream, and measures how long it takes to reach a position that is certified.
    async fn follow_stream(
        &self,
        session: &Session,
        next_position: &mut Position,
    ) -> Result<Infallible> {
        let mut stream = self.draw_client().stream_entries(*next_position).await?;
        let (mut awaited_position, mut known_at) = (Position(0), Instant::now());
        loop {
            let message = stream.read_message().await?;
            if *next_position > awaited_position {
                (awaited_position, known_at) =
                    (session.recorder.get_known_position(), Instant::now());
            }
            if let StreamMessage::Item(entry) = &message {
                check_entry(session, entry, next_position)?;
            }
            let summary = &mut *self.summary.lock();
            summary.streamed_entry_count += u64::from(matches!(message, StreamMessage::Item(_)));
            summary.max_stream_lag_ms =
                summary.max_stream_lag_ms.max(known_at.elapsed().as_millis() as u64);
        }
    }

    /// Records `error` as a violation unless it is a refusal or a failure of the connection.
    fn record_if_invalid(&self, session: &Session, error: &anyhow::Error) {
        match error.downcast_ref().and_then(ClientError::get_cause) {
            Some(ErrorCause::Refused(reply)) if reply.error.code.is_transient() => {}
            Some(ErrorCause::Connect(_) | ErrorCause::Timeout | ErrorCause::Transport(_)) => {}
            _ => session.recorder.add_invalid_answer(self.server, format!("{error:#}")),
        }
    }
}

/// Checks that `entry` is consistent and is at `next_position`, and advances that position.
fn check_entry(session: &Session, entry: &JsonEntry, next_position: &mut Position) -> Result<()> {
    let position = entry.position;
    ensure!(position == *next_position, "read position {position}; expected {next_position}");
    entry
        .to_entry_or_stub(&session.get_federation().id)
        .with_context(|| format!("position {position}"))?;
    *next_position = position + 1;
    Ok(())
}
