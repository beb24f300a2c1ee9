//! Replies that arrive in parts: bulk frames and server-sent events.

use crate::policy::compute_transfer_time;
use crate::transport::{
    MAX_REPLY_BYTES, MAX_SMALL_REPLY_BYTES, MAX_TIMEOUT, parse_json, read_chunk,
};
use crate::{ClientError, ErrorCause, RefusedReply, ServerClient};
use bytes::BytesMut;
use rampart_types::api::{
    BulkFrame, ErrorReply, FAILURE_EVENT_NAME, HEARTBEAT_EVENT_NAME, Label, Labelled,
};
use reqwest::Response;
use serde::de::DeserializeOwned;
use std::{marker::PhantomData, time::Duration};
use tokio::time::{Instant, timeout_at};

/// The bytes that one event can add to a bulk reply: a frame with a certificate and an audit path.
const MAX_OUTCOME_BYTES: usize = 4 << 10;
/// The number of reply timeouts that one stream message may take while its bytes arrive.
const MESSAGE_TIMEOUT_FACTOR: u32 = 12;

/// The reply to a bulk submission.
pub struct BulkReply {
    /// The label at the start of the reply. Each frame has its own.
    pub label: Label,
    server: ServerClient,
    response: Response,
    buffer: BytesMut,
    has_outcome: Vec<bool>,
    remaining_count: usize,
    /// The end of the request's `wait`, until which the server may be silent.
    wait_end_time: Instant,
    received_byte_count: usize,
}

impl BulkReply {
    pub(crate) fn new(
        server: ServerClient,
        label: Label,
        response: Response,
        event_count: usize,
        wait: Duration,
    ) -> Self {
        let (buffer, has_outcome) = (BytesMut::new(), vec![false; event_count]);
        Self {
            label,
            server,
            response,
            buffer,
            has_outcome,
            remaining_count: event_count,
            wait_end_time: Instant::now() + wait.min(MAX_TIMEOUT),
            received_byte_count: 0,
        }
    }

    /// Returns the next frame, or `None` once every event has an outcome.
    ///
    /// Event indexes are in range and never repeat. Proofs are not verified. After an error, the
    /// outcome of the remaining events is unknown.
    pub async fn read_frame(&mut self) -> Result<Option<BulkFrame>, ClientError> {
        let result = self.decode_frame().await;
        self.server.attribute_error(result)
    }

    async fn decode_frame(&mut self) -> Result<Option<BulkFrame>, ErrorCause> {
        loop {
            let frame = BulkFrame::decode_next(&mut self.buffer);
            if let Some(frame) = frame.map_err(ErrorCause::from_invalid_reply)? {
                self.record_outcomes(&frame)?;
                return Ok(Some(frame));
            }
            let max_bytes = MAX_SMALL_REPLY_BYTES + MAX_OUTCOME_BYTES * self.remaining_count;
            let rate_time = self.wait_end_time + compute_transfer_time(self.received_byte_count);
            let due_time = Instant::now().clamp(self.wait_end_time, rate_time);
            let previous_length = self.buffer.len();
            // Reading to the end of the body returns an HTTP/1 connection to the pool.
            let read = read_chunk(&mut self.response, &mut self.buffer, max_bytes);
            let result = timeout_at(due_time + self.server.reply_timeout, read).await;
            self.received_byte_count += self.buffer.len() - previous_length;
            if !result.unwrap_or(Err(ErrorCause::Timeout))? {
                return match self.remaining_count {
                    0 => Ok(None),
                    count => Err(ErrorCause::Transport(format!("{count} events have no outcome"))),
                };
            }
        }
    }

    fn record_outcomes(&mut self, frame: &BulkFrame) -> Result<(), ErrorCause> {
        let event_indexes = frame.outcomes.list_event_indexes();
        if event_indexes.is_empty() {
            return Err(ErrorCause::from_invalid_reply("a frame has no outcome"));
        }
        for index in event_indexes {
            match self.has_outcome.get_mut(usize::from(index)) {
                Some(has_outcome @ false) => *has_outcome = true,
                _ => {
                    let reason = format!("event index {index} is repeated or outside the request");
                    return Err(ErrorCause::InvalidReply(reason));
                }
            }
            self.remaining_count -= 1;
        }
        Ok(())
    }
}

/// A message of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamMessage<T> {
    Item(T),
    /// The server's label: at the start, and then about once a second.
    Heartbeat(Label),
}

/// A stream of server-sent events with data of type `T`.
pub struct MessageStream<T> {
    server: ServerClient,
    parser: EventParser,
    item_type: PhantomData<fn() -> T>,
}

impl<T> MessageStream<T> {
    pub(crate) fn new(server: ServerClient, response: Response) -> Self {
        let parser = EventParser {
            response,
            buffer: BytesMut::new(),
            name: BytesMut::new(),
            data: None,
            reply_timeout: server.reply_timeout,
            silence_start_time: None,
            message_duration: Duration::ZERO,
        };
        Self { server, parser, item_type: PhantomData }
    }
}

impl<T: DeserializeOwned> MessageStream<T> {
    /// Returns the next message. A stream never ends by itself, so its end is an error, and so is
    /// a silence longer than the reply timeout, or a message that is incomplete after 12 reply
    /// timeouts. Cancelling this future loses no message.
    pub async fn read_message(&mut self) -> Result<StreamMessage<T>, ClientError> {
        let result = self.parser.parse_message().await;
        self.parser.silence_start_time = None;
        self.parser.message_duration = Duration::ZERO;
        self.server.attribute_error(result)
    }
}

/// Parses the subset of the event stream format that servers write: one `data` line an event.
struct EventParser {
    response: Response,
    buffer: BytesMut,
    name: BytesMut,
    data: Option<BytesMut>,
    reply_timeout: Duration,
    /// The time of this message's latest chunk, or else of its first read, even a cancelled one.
    silence_start_time: Option<Instant>,
    /// The sum of the intervals before this message's chunks.
    message_duration: Duration,
}

impl EventParser {
    async fn parse_message<T: DeserializeOwned>(&mut self) -> Result<StreamMessage<T>, ErrorCause> {
        loop {
            let mut line = self.read_line().await?;
            if line.starts_with(b"event: ") {
                self.name = line.split_off("event: ".len());
            } else if line.starts_with(b"data: ") {
                self.data = Some(line.split_off("data: ".len()));
            } else if line.is_empty()
                && let (name, Some(data)) = (self.name.split(), self.data.take())
            {
                if name.is_empty() {
                    return parse_json(&data).map(StreamMessage::Item);
                } else if name == HEARTBEAT_EVENT_NAME {
                    return parse_json(&data).map(StreamMessage::Heartbeat);
                } else if name == FAILURE_EVENT_NAME {
                    let Labelled::<ErrorReply> { label, body: error } = parse_json(&data)?;
                    let http_status = error.code.get_http_status();
                    let reply = RefusedReply { http_status, label, error, retry_after: None };
                    return Err(ErrorCause::Refused(Box::new(reply)));
                }
            }
        }
    }

    async fn read_line(&mut self) -> Result<BytesMut, ErrorCause> {
        let mut scanned_length = 0;
        loop {
            if let Some(offset) =
                self.buffer[scanned_length..].iter().position(|byte| *byte == b'\n')
            {
                let mut line = self.buffer.split_to(scanned_length + offset + 1);
                line.truncate(line.len() - 1);
                return Ok(line);
            }
            scanned_length = self.buffer.len();
            self.fill_buffer().await?;
        }
    }

    /// Appends one chunk to `buffer`, within the limits on silence and on `message_duration`.
    async fn fill_buffer(&mut self) -> Result<(), ErrorCause> {
        let max_duration = self.reply_timeout * MESSAGE_TIMEOUT_FACTOR;
        if self.message_duration > max_duration {
            let reason = format!("a stream message is incomplete after {max_duration:?}");
            return Err(ErrorCause::Transport(reason));
        }
        let start_time = *self.silence_start_time.get_or_insert_with(Instant::now);
        let read = read_chunk(&mut self.response, &mut self.buffer, MAX_REPLY_BYTES);
        let result = timeout_at(start_time + self.reply_timeout, read).await;
        if !result.unwrap_or(Err(ErrorCause::Timeout))? {
            return Err(ErrorCause::Transport("the server ended the stream".to_owned()));
        }
        let end_time = *self.silence_start_time.insert(Instant::now());
        // An interval exceeds `reply_timeout` only if the caller paused after a cancelled read.
        self.message_duration += (end_time - start_time).min(self.reply_timeout);
        Ok(())
    }
}
