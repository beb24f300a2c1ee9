//! The server-sent event streams of entries and of checkpoints.
//!
//! A stream produces data only when its connection can take it, so a slow reader queues nothing.

use super::Api;
use super::chunk_cache::{ChunkCache, PIECE_BYTES, encode_events};
use super::entry_query::EntryQuery;
use super::reply::{self, ApiResult, Reply};
use super::request::{self, Request};
use super::shares::{Lease, RequestClass};
use crate::{ServedHead, read_clock};
use bytes::Bytes;
use rampart_types::api::{
    CheckpointReply, EntryFilter, ErrorReply, FAILURE_EVENT_NAME, HEARTBEAT_EVENT_NAME,
    HEARTBEAT_INTERVAL_MS, Label, ServerState, StreamProgress,
};
use rampart_types::{CommitIndex, MAX_JSON_INTEGER, Position};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};
use tokio::{sync::watch, task::JoinHandle};

/// Live entries leave once in this time for each subscriber. A write costs several microseconds,
/// so one for each commit and subscriber would fill the thread that also sends the receipts.
const WRITE_INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(40);
/// A shorter interval is ignored.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(2);

/// What a stream sends next.
#[derive(Clone)]
enum Cursor {
    Entries { next_position: Position, cache: Arc<ChunkCache> },
    Matches { next_position: Position, filter: Arc<EntryFilter> },
    Checkpoints { last_index: Option<CommitIndex> },
}

type ReadResult = Result<Option<(Bytes, Cursor)>, ErrorReply>;

struct Subscriber {
    api: Arc<Api>,
    /// `None` after a failure, which ends the stream.
    cursor: Option<Cursor>,
    read: ResumableRead<ReadResult>,
    head: watch::Receiver<ServedHead>,
    heartbeat_deadline: Instant,
    /// Whether heartbeats have an `id`, because no entry may tell a reconnection where to continue.
    has_heartbeat_ids: bool,
    /// Whether the cursor has reached the end of a `current` log since the last heartbeat.
    is_caught_up: bool,
    /// That field in the last heartbeat.
    was_caught_up: bool,
    lease: Arc<Lease>,
}

pub(super) fn stream_entries(api: &Arc<Api>, request: &Request) -> ApiResult {
    let query = EntryQuery::parse_for_stream(&request.head)?;
    let (from, filter) =
        (query.resolve_start(api.handle.get_label().committed_position)?, query.build_filter()?);
    let next_position = parse_last_event_id(request)?.map_or(from, |position| position + 1);
    let has_heartbeat_ids = query.starts_at_latest() || !filter.is_empty();
    let cursor = match filter.is_empty() {
        true => Cursor::Entries { next_position, cache: ChunkCache::acquire(api) },
        false => Cursor::Matches { next_position, filter: filter.into() },
    };
    Ok(start_stream(api, request, cursor, has_heartbeat_ids))
}

pub(super) fn stream_checkpoints(api: &Arc<Api>, request: &Request) -> Reply {
    start_stream(api, request, Cursor::Checkpoints { last_index: None }, false)
}

fn parse_last_event_id(request: &Request) -> Result<Option<Position>, ErrorReply> {
    let Some(value) = &request.head.last_event_id else { return Ok(None) };
    let position = str::from_utf8(value).ok().and_then(|text| text.parse().ok());
    let position =
        position.ok_or_else(|| request::build_request_error("Last-Event-ID is not a position"))?;
    Ok(Some(Position(request::check_range("Last-Event-ID", position, 0..=MAX_JSON_INTEGER)?)))
}

fn start_stream(
    api: &Arc<Api>,
    request: &Request,
    cursor: Cursor,
    has_heartbeat_ids: bool,
) -> Reply {
    let label = api.handle.get_label();
    let subscriber = Subscriber {
        lease: request.lease.clone(),
        head: api.handle.watch_head(),
        heartbeat_deadline: Instant::now(),
        has_heartbeat_ids,
        is_caught_up: false,
        was_caught_up: false,
        cursor: Some(cursor),
        read: ResumableRead(None),
        api: api.clone(),
    };
    let messages = futures::stream::unfold(subscriber, async |mut subscriber| {
        Some((subscriber.produce_messages().await?, subscriber))
    });
    reply::build_streamed_reply(label, "text/event-stream", messages)
}

impl Subscriber {
    /// Waits for the next heartbeat or items. Returns `None` once the stream has failed.
    async fn produce_messages(&mut self) -> Option<Bytes> {
        loop {
            let (label, next_position) =
                (self.api.handle.get_label(), self.cursor.as_ref()?.get_next_position());
            self.is_caught_up |= label.state == ServerState::Current
                && next_position > Some(label.committed_position);
            if Instant::now() >= self.heartbeat_deadline || self.is_caught_up && !self.was_caught_up
            {
                return Some(self.produce_heartbeat(label, next_position));
            }
            let (cursor, handle) = (self.cursor.as_ref()?, &self.api.handle);
            let start_read = || {
                self.head.mark_unchanged();
                cursor.clone().read_items(self.api.clone(), self.lease.clone())
            };
            match self.read.run_until(self.heartbeat_deadline, start_read).await {
                None => {}
                Some(Ok(Some((items, next_cursor)))) => {
                    self.cursor = Some(next_cursor);
                    if !items.is_empty() {
                        return Some(items);
                    }
                }
                Some(Ok(None)) => {
                    let has_changed =
                        timeout_at(self.heartbeat_deadline, self.head.changed()).await.is_ok();
                    if has_changed && next_position.is_some() {
                        wait_for_write_time(&self.api).await;
                    }
                }
                Some(Err(error)) => {
                    self.cursor = None;
                    let data = reply::encode_json(handle.get_label(), error);
                    return Some(encode_message(Some(FAILURE_EVENT_NAME), &data));
                }
            }
        }
    }

    fn produce_heartbeat(&mut self, label: Label, next_position: Option<Position>) -> Bytes {
        self.heartbeat_deadline = Instant::now() + Duration::from_millis(HEARTBEAT_INTERVAL_MS);
        self.was_caught_up = std::mem::take(&mut self.is_caught_up);
        let progress =
            next_position.map(|next| StreamProgress { next, is_caught_up: self.was_caught_up });
        let message =
            encode_message(Some(HEARTBEAT_EVENT_NAME), &reply::encode_json(label, progress));
        match next_position.filter(|_| self.has_heartbeat_ids) {
            Some(next) => [format!("id: {}\n", next - 1).as_bytes(), &message].concat().into(),
            None => message,
        }
    }
}

/// A read that continues in a task of its own once a heartbeat interrupts it. Other streams may
/// wait for its chunk, so a blocked write of that heartbeat must not suspend it.
struct ResumableRead<T>(Option<JoinHandle<T>>);

impl<T: Send + 'static> ResumableRead<T> {
    /// Awaits the interrupted read, or else the result of `start_read`. Returns `None` at `deadline`.
    async fn run_until<F: Future<Output = T> + Send + 'static>(
        &mut self,
        deadline: Instant,
        start_read: impl FnOnce() -> F,
    ) -> Option<T> {
        if let Some(task) = &mut self.0 {
            let result = timeout_at(deadline, task).await.ok()?;
            self.0 = None;
            return result.ok();
        }
        let mut read = Box::pin(start_read());
        let result = timeout_at(deadline, &mut read).await.ok();
        self.0 = result.is_none().then(|| tokio::spawn(read));
        result
    }
}

/// Waits for the next multiple of the write interval, so that all subscribers share their chunks.
async fn wait_for_write_time(api: &Api) {
    let interval =
        WRITE_INTERVAL_PER_SUBSCRIBER * api.shares.get_used_amount(RequestClass::Stream) as u32;
    if interval >= MIN_WRITE_INTERVAL {
        let elapsed_nanos = read_clock().as_nanos() % interval.as_nanos();
        sleep(interval - Duration::from_nanos(elapsed_nanos as u64)).await;
    }
}

impl Cursor {
    fn get_next_position(&self) -> Option<Position> {
        match self {
            Self::Entries { next_position, .. } | Self::Matches { next_position, .. } => {
                Some(*next_position)
            }
            Self::Checkpoints { .. } => None,
        }
    }

    /// Returns the next items and the cursor after them, or `None` at the end of the served log.
    async fn read_items(self, api: Arc<Api>, lease: Arc<Lease>) -> ReadResult {
        let view = api.handle.get_view();
        if self.get_next_position().is_some_and(|it| it <= view.label.committed_position) {
            super::order_gate::wait_for_orders(&api).await?;
        }
        match (self, view.certificate) {
            (Self::Entries { next_position, cache }, _)
                if next_position <= view.label.committed_position =>
            {
                let (events, next_position) =
                    cache.read_events(&api, &lease, next_position).await?;
                Ok(Some((events, Self::Entries { next_position, cache })))
            }
            (Self::Matches { next_position, filter }, _)
                if next_position <= view.label.committed_position =>
            {
                // JSON is about three times as long.
                let (search_filter, max_bytes) = (filter.clone(), PIECE_BYTES / 3);
                let matches = super::pages::search_stream(
                    &api,
                    &lease,
                    search_filter,
                    next_position,
                    max_bytes,
                )
                .await?;
                Ok(Some((
                    encode_events(&matches.entries),
                    Self::Matches { next_position: matches.next, filter },
                )))
            }
            (Self::Checkpoints { last_index }, Some(certificate))
                if last_index != Some(certificate.checkpoint.commit_index) =>
            {
                let last_index = Some(certificate.checkpoint.commit_index);
                let body = CheckpointReply { certificate: Arc::unwrap_or_clone(certificate) };
                let message = encode_message(None, &reply::encode_json(view.label, body));
                Ok(Some((message, Self::Checkpoints { last_index })))
            }
            _ => Ok(None),
        }
    }
}

fn encode_message(name: Option<&str>, data: &[u8]) -> Bytes {
    let name_line = name.map(|name| format!("event: {name}\n")).unwrap_or_default();
    [name_line.as_bytes(), b"data: ", data, b"\n\n"].concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_read_yields_to_each_heartbeat_and_continues_meanwhile() {
        let (mut read, started_at) = (ResumableRead(None), Instant::now());
        let get_time = |seconds| started_at + Duration::from_secs(seconds);
        let start_read = || async {
            sleep(Duration::from_secs(5)).await;
            Instant::now()
        };
        for seconds in [1, 2] {
            assert_eq!(read.run_until(get_time(seconds), start_read).await, None);
        }
        sleep(Duration::from_secs(60)).await;
        assert_eq!(read.run_until(get_time(99), start_read).await, Some(get_time(5)));
    }
}
