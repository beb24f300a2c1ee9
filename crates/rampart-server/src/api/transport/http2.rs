//! Serves a connection of cleartext HTTP/2 with `h2`, and refuses the excess of its submissions.

use super::connection_threads::{count_submission, is_saturated, wait_for_read_turn};
use super::http1::build_head_refusal;
use super::http1_reader::HeadError;
use super::http2_charges::{ConnectionCharge, StreamCharges};
use super::http2_slots::{ConnectionSlots, MAX_CONNECTION_COUNT};
use super::http2_socket::{Http2Socket, ReadBudget, ReadStop};
use super::http2_stream::{Http2Stream, RefusalTemplate, ReplyPart};
use super::{MAX_BUFFER_BYTES, Socket, WRITE_TIMEOUT};
use crate::api::request::RequestHead;
use crate::api::shares::{ClientId, ConnectionId, ShareTable};
use crate::api::{Api, reply, route::Route, service};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use h2::RecvStream;
use h2::server::{Builder, Connection};
use http::Uri;
use rampart_types::api::{ErrorCode, ErrorReply, MAX_WAIT_MS};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use std::{future::poll_fn, pin::pin};

const MAX_STREAM_COUNT: u32 = 16_384;
/// Covers a 200 Mbit/s upload with a round trip of 300 ms.
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// Holds the largest request.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// What all connections together read before their requests run and charge it to their leases.
const SHARED_READ_BYTES: usize = MAX_CONNECTION_COUNT * MAX_BUFFER_BYTES;
/// A connection yields after the read that completes this many requests. Their state then fits the
/// CPU's second-level cache.
const MAX_REQUESTS_PER_POLL: usize = 128;
/// The same for all connections together, which bounds the wait for the next poll.
const SHARED_REQUEST_COUNT: usize = 2 * MAX_CONNECTION_COUNT;
/// On a saturated thread, a connection is backlogged after this many submissions without a pause
/// in its input.
const BACKLOG_SUBMISSION_COUNT: usize = 8;
/// A backlogged connection gets one in this many submissions refused. A refusal costs a quarter of a
/// saved event, so a value of 2 leaves only 80% of the thread's capacity (`journal/api-overload.md`).
/// Flow control delays whatever the thread can neither admit nor refuse.
const SUBMISSIONS_PER_REFUSAL: usize = 3;
/// Up to this size, oversized headers get a labelled reply. Beyond it, `h2` refuses them.
const MAX_DECODED_HEADER_BYTES: u32 = 64 << 10;
/// The silence after GOAWAY that closes a connection. A request that has crossed it may wait.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS + 15_000);

/// The limits that all HTTP/2 connections share.
pub(super) struct Http2Server {
    slots: ConnectionSlots,
    charges: Arc<StreamCharges>,
}

/// Admits or refuses the requests of one connection.
struct RequestDispatcher<'a> {
    api: &'a Arc<Api>,
    id: ConnectionId,
    client_id: ClientId,
    charge: ConnectionCharge,
    /// The submissions since the socket last had no input.
    backlog_count: usize,
    /// The latest refusal of the current poll.
    refusal: Option<(ErrorReply, RefusalTemplate)>,
    saturation_error: ErrorReply,
}

impl Http2Server {
    pub fn new(shares: Arc<ShareTable>) -> Self {
        Self { slots: ConnectionSlots::new(shares.clone()), charges: StreamCharges::new(shares) }
    }

    fn compute_budget(&self) -> ReadBudget {
        let open_count = self.slots.get_open_count();
        let request_count = MAX_REQUESTS_PER_POLL.min(SHARED_REQUEST_COUNT / open_count);
        ReadBudget { byte_count: SHARED_READ_BYTES / open_count, request_count }
    }

    /// Serves `socket`, from which `prefix` has been read.
    pub async fn serve_connection(
        &self,
        api: &Arc<Api>,
        (id, client_id): (ConnectionId, ClientId),
        socket: impl Socket,
        prefix: Bytes,
    ) -> anyhow::Result<()> {
        let Some(_slot) = self.slots.acquire_slot(id, Instant::now()).await else {
            anyhow::bail!("all HTTP/2 connections are in use");
        };
        let message = "this connection sends submissions faster than the server can process them";
        let mut dispatcher = RequestDispatcher {
            api,
            id,
            client_id,
            charge: ConnectionCharge::new(self.charges.clone(), id),
            backlog_count: 0,
            refusal: None,
            saturation_error: ErrorReply::new(ErrorCode::Overloaded, message),
        };
        let (socket, monitor) = Http2Socket::create_pair(socket, prefix);
        let mut connection = Builder::new()
            .max_concurrent_streams(MAX_STREAM_COUNT)
            // After a pause of this process, many requests arrive already cancelled. The default
            // of 20 would close the connection, and with it every open submission.
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_window_size(STREAM_WINDOW_BYTES)
            .max_header_list_size(MAX_DECODED_HEADER_BYTES)
            .max_send_buffer_size(MAX_BUFFER_BYTES)
            .handshake(socket)
            .await?;
        let mut read_turn = pin!(Fuse::terminated());
        for silence_timeout in [WRITE_TIMEOUT, SHUTDOWN_TIMEOUT] {
            let poll_connection = poll_fn(|context| {
                // Replies are written also while the connection waits for its turn to read.
                let may_read =
                    read_turn.is_terminated() || read_turn.poll_unpin(context).is_ready();
                let budget = if may_read { self.compute_budget() } else { ReadBudget::default() };
                monitor.start_poll(budget, context)?;
                let result = dispatcher.poll_requests(&mut connection, context)?;
                let read_stop = monitor.finish_poll(context)?;
                if may_read && read_stop.is_some() && dispatcher.is_backlogged() {
                    read_turn.set(wait_for_read_turn().fuse());
                    let _ = read_turn.poll_unpin(context);
                } else if may_read && read_stop == Some(ReadStop::Suspended) {
                    context.waker().wake_by_ref();
                }
                if read_stop == Some(ReadStop::Drained) {
                    dispatcher.backlog_count = 0;
                }
                result.map(anyhow::Ok)
            });
            tokio::select! {
                biased;
                result = poll_connection => return result,
                () = monitor.wait_for_silence(silence_timeout) => {}
            }
            connection.graceful_shutdown();
        }
        Ok(())
    }
}

impl RequestDispatcher<'_> {
    /// Dispatches the requests of `connection` until it ends, or is closed for its charge.
    fn poll_requests(
        &mut self,
        connection: &mut Connection<Http2Socket<impl Socket>, ReplyPart>,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), h2::Error>> {
        if !self.charge.try_start_poll() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut dispatcher = scopeguard::guard(self, |dispatcher| dispatcher.refusal = None);
        while let Some((request, responder)) =
            ready!(connection.poll_accept(context)).transpose()?
            && let Some(charge) = dispatcher.charge.try_add_stream()
        {
            let stream = Http2Stream::new(responder, request.method(), charge);
            dispatcher.dispatch_request(request, stream);
        }
        Poll::Ready(Ok(()))
    }

    fn is_backlogged(&self) -> bool {
        self.backlog_count > BACKLOG_SUBMISSION_COUNT && is_saturated()
    }

    /// Counts a submission, and returns whether it is refused before it is parsed.
    fn should_shed_submission(&mut self) -> bool {
        count_submission();
        self.backlog_count += 1;
        self.is_backlogged()
            && self.backlog_count.is_multiple_of(SUBMISSIONS_PER_REFUSAL)
            // One refusal in this poll stands for the others, which saves a contended lock.
            && (self.refusal.is_some()
                || !self.api.sender_usage.lock().is_light_client(self.client_id))
    }

    /// Only an admitted request takes the memory of a handler.
    fn dispatch_request(&mut self, request: http::Request<RecvStream>, stream: Http2Stream) {
        let (parts, body) = request.into_parts();
        let is_submission = matches!(Route::select(&parts.method, &parts.uri), Route::Submission);
        let admission_error;
        let error = if is_submission && self.should_shed_submission() {
            &self.saturation_error
        } else {
            let Some(head) = convert_head(parts) else {
                let reply = build_head_refusal(self.api, HeadError::TooLarge);
                let mut template = RefusalTemplate::new(reply);
                return stream.refuse_request(body, &mut template, self.api, self.id);
            };
            admission_error = match service::admit_request(self.api, self.id, head) {
                Ok(request) => return stream.spawn_handler(self.api.clone(), request, body),
                Err(error) => error,
            };
            &admission_error
        };
        self.refusal.take_if(|(previous_error, _)| previous_error != error);
        let (_, template) = self.refusal.get_or_insert_with(|| {
            let reply = reply::build_error(self.api.handle.get_label(), error.clone());
            (error.clone(), RefusalTemplate::new(reply))
        });
        stream.refuse_request(body, template, self.api, self.id);
    }
}

/// Returns `None` if the headers exceed [`MAX_BUFFER_BYTES`].
fn convert_head(parts: http::request::Parts) -> Option<RequestHead> {
    // A slice of the decoded target would keep a whole read buffer in memory.
    let target = parts.uri.path_and_query().and_then(|it| Uri::try_from(it.as_str()).ok());
    let mut head = RequestHead::new(parts.method, target.unwrap_or_default());
    let mut header_bytes =
        head.byte_count + parts.uri.authority().map_or(0, |it| it.as_str().len());
    for (name, value) in &parts.headers {
        head.add_header(name.as_str(), value.as_bytes());
        header_bytes += name.as_str().len() + value.len();
    }
    (header_bytes <= MAX_BUFFER_BYTES).then_some(head)
}
