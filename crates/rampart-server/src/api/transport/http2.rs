//! Serves a connection of cleartext HTTP/2 with `hyper`.

use super::http1::build_head_refusal;
use super::http1_reader::HeadError;
use super::http2_executor::{Http2Executor, StreamCharges};
use super::http2_slots::{ConnectionSlots, MAX_CONNECTION_COUNT};
use super::http2_socket::{MonitoredSocket, SocketMonitor};
use super::{MAX_BUFFER_BYTES, Socket, WRITE_TIMEOUT};
use crate::api::reply::{Reply, ReplyBody};
use crate::api::request::{RequestBody, RequestHead};
use crate::api::shares::{ConnectionId, Lease, ShareTable};
use crate::api::{Api, route::Route, service};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, ready};
use http::{HeaderName, HeaderValue, Method, Response, Uri};
use hyper::body::{Body, Frame, Incoming};
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rampart_types::api::{ErrorCode, ErrorReply, MAX_WAIT_MS};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use std::{convert::Infallible, future::poll_fn, io, pin::Pin};

const MAX_STREAM_COUNT: u32 = 16_384;
/// Covers a 200 Mbit/s upload with a round trip of 300 ms.
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// What all connections together read before their requests run and charge it to their leases.
const SHARED_READ_BYTES: usize = MAX_CONNECTION_COUNT * MAX_BUFFER_BYTES;
/// Up to this size, oversized headers get a labelled reply. Beyond it, `h2` refuses them.
const MAX_DECODED_HEADER_BYTES: u32 = 64 << 10;
/// The silence after GOAWAY that closes a connection. A request that has crossed it may wait.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS + 15_000);

/// The limits that all HTTP/2 connections share.
pub(super) struct Http2Server {
    slots: ConnectionSlots,
    charges: Arc<StreamCharges>,
}

impl Http2Server {
    pub fn new(shares: Arc<ShareTable>) -> Self {
        Self { slots: ConnectionSlots::new(shares.clone()), charges: StreamCharges::new(shares) }
    }

    /// Serves `socket`, from which `prefix` has been read.
    pub async fn serve_connection(
        &self,
        api: &Arc<Api>,
        id: ConnectionId,
        socket: impl Socket,
        prefix: Bytes,
    ) -> anyhow::Result<()> {
        let Some(_slot) = self.slots.acquire_slot(id, Instant::now()).await else {
            anyhow::bail!("all HTTP/2 connections are in use");
        };
        let monitor = SocketMonitor::new();
        let socket = MonitoredSocket::new(socket, prefix, monitor.clone());
        let executor = Http2Executor::new(self.charges.clone(), id);
        let mut connection = Builder::new(executor.clone())
            .max_concurrent_streams(MAX_STREAM_COUNT)
            // After a pause of this process, many requests arrive already cancelled. The default
            // of 20 would close the connection, and with it every open submission.
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(MAX_DECODED_HEADER_BYTES)
            .max_send_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(
                TokioIo::new(socket),
                service_fn(|request| handle_request(api, id, request)),
            );
        for silence_timeout in [WRITE_TIMEOUT, SHUTDOWN_TIMEOUT] {
            let poll_connection = poll_fn(|context| {
                monitor.set_read_budget(SHARED_READ_BYTES / self.slots.get_open_count());
                connection.poll_unpin(context)
            });
            tokio::select! {
                biased;
                result = executor.run_connection(poll_connection) => return Ok(result?),
                () = monitor.wait_for_silence(silence_timeout) => {}
            }
            Pin::new(&mut connection).graceful_shutdown();
        }
        Ok(())
    }
}

/// Answers `request`. An error resets its stream. Only an admitted request takes the memory of a
/// handler.
fn handle_request(
    api: &Arc<Api>,
    id: ConnectionId,
    request: http::Request<Incoming>,
) -> impl Future<Output = Result<Response<Leased<ReplyBody>>, ErrorReply>> + use<> {
    let (parts, body) = request.into_parts();
    let has_body = parts.method != Method::HEAD;
    // A slice of the decoded target would keep a whole read buffer in memory.
    let target = parts.uri.path_and_query().and_then(|it| Uri::try_from(it.as_str()).ok());
    let mut head = RequestHead::new(parts.method, target.unwrap_or_default());
    let mut header_bytes =
        head.byte_count + parts.uri.authority().map_or(0, |it| it.as_str().len());
    for (name, value) in &parts.headers {
        head.add_header(name.as_str(), value.as_bytes());
        header_bytes += name.as_str().len() + value.len();
    }
    let convert = move |(reply, lease)| convert_reply(reply, lease, has_body);
    if header_bytes > MAX_BUFFER_BYTES {
        let refusal = service::build_refusal(api, id, ErrorCode::TooLarge.into());
        let refusal =
            refusal.map(|(_, lease)| (build_head_refusal(api, HeadError::TooLarge), lease));
        return Either::Right(ready(refusal.map(convert)));
    }
    match service::admit_request(api, id, head) {
        Ok(mut request) => {
            // `h2` buffers the unread data of a body until that body is dropped.
            let body = matches!(request.route, Route::Submission).then_some(body);
            let api = api.clone();
            Either::Left(Box::pin(async move {
                if let Some(mut body) = body {
                    service::receive_body(&mut request, &mut body).await;
                }
                Ok(convert((service::answer_request(&api, &mut request).await, request.lease)))
            }))
        }
        Err(error) => Either::Right(ready(service::build_refusal(api, id, error).map(convert))),
    }
}

fn convert_reply(reply: Reply, lease: Arc<Lease>, has_body: bool) -> Response<Leased<ReplyBody>> {
    let mut headers = http::HeaderMap::with_capacity(Reply::MAX_HEADER_COUNT);
    reply.visit_headers(|name, value| {
        let name = HeaderName::try_from(name).expect("a valid header name");
        headers.insert(name, HeaderValue::try_from(value).expect("a valid header value"));
    });
    let content = if has_body { reply.body } else { ReplyBody::Whole(Bytes::new()) };
    let mut response = Response::new(Leased { content, lease });
    (*response.status_mut(), *response.headers_mut()) = (reply.status, headers);
    response
}

impl RequestBody for Incoming {
    fn get_min_length(&self) -> u64 {
        self.size_hint().lower()
    }

    async fn append_part(&mut self, bytes: &mut Vec<u8>) -> io::Result<bool> {
        let frame = poll_fn(|context| Pin::new(&mut *self).poll_frame(context)).await;
        let Some(frame) = frame.transpose().map_err(io::Error::other)? else { return Ok(false) };
        bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
        Ok(true)
    }
}

/// A reply's body, or a part of it, with the lease that covers its memory.
struct Leased<T> {
    content: T,
    lease: Arc<Lease>,
}

impl AsRef<[u8]> for Leased<Bytes> {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

/// Each frame keeps the lease, because a connection may buffer it long after the body has ended.
impl Body for Leased<ReplyBody> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let content = match &mut self.content {
            ReplyBody::Whole(bytes) => Some(std::mem::take(bytes)).filter(|it| !it.is_empty()),
            ReplyBody::Streamed(parts) => std::task::ready!(parts.as_mut().poll_next(context)),
        };
        let add_lease = |content| Bytes::from_owner(Leased { content, lease: self.lease.clone() });
        Poll::Ready(content.map(|content| Ok(Frame::data(add_lease(content)))))
    }

    fn is_end_stream(&self) -> bool {
        self.content.get_length() == Some(0)
    }
}
