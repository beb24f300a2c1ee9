//! Serves a connection of cleartext HTTP/2 with `hyper`.

use super::http2_executor::Http2Executor;
use super::{MAX_BUFFER_BYTES, Socket, WRITE_TIMEOUT};
use crate::api::reply::{Reply, ReplyBody};
use crate::api::request::{RequestBody, RequestHead};
use crate::api::shares::{ConnectionId, Lease};
use crate::api::{Api, service};
use bytes::{Buf, Bytes};
use futures::future::{Either, ready};
use http::{HeaderName, HeaderValue, Method, Response};
use hyper::body::{Body, Frame, Incoming};
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rampart_types::api::ErrorReply;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::{convert::Infallible, future::poll_fn, pin::Pin};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::{sync::Semaphore, time::sleep};

/// An HTTP/2 connection has much larger buffers than an HTTP/1 connection.
const MAX_CONNECTION_COUNT: usize = 4096;
const MAX_STREAM_COUNT: u32 = 16_384;
/// Covers a 200 Mbit/s upload with a round trip of 300 ms.
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;

/// The limits that all HTTP/2 connections share.
pub(super) struct Http2Server {
    connections: Semaphore,
    stream_count: Arc<AtomicUsize>,
}

impl Http2Server {
    pub fn new() -> Self {
        Self { connections: Semaphore::new(MAX_CONNECTION_COUNT), stream_count: Arc::default() }
    }

    /// Serves `socket`, from which `prefix` has been read.
    pub async fn serve_connection(
        &self,
        api: &Arc<Api>,
        id: ConnectionId,
        socket: impl Socket,
        prefix: Bytes,
    ) -> anyhow::Result<()> {
        let _permit = self.connections.try_acquire()?;
        let has_written = Arc::new(AtomicBool::new(true));
        let socket = MonitoredSocket { socket, prefix, has_written: has_written.clone() };
        let executor = Http2Executor::new(self.stream_count.clone());
        let connection = Builder::new(executor.clone())
            .max_concurrent_streams(MAX_STREAM_COUNT)
            // After a pause of this process, many requests arrive already cancelled. The default
            // of 20 would close the connection, and with it every open submission.
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_send_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(
                TokioIo::new(socket),
                service_fn(|request| handle_request(api, id, request)),
            );
        let wait_for_stall = async {
            while has_written.swap(false, Ordering::Relaxed) {
                sleep(WRITE_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            result = executor.run_connection(connection) => Ok(result?),
            () = wait_for_stall => Ok(()),
        }
    }
}

/// Answers `request`. An error resets its stream. Only an admitted request takes the memory of a
/// handler.
fn handle_request(
    api: &Arc<Api>,
    id: ConnectionId,
    request: http::Request<Incoming>,
) -> impl Future<Output = Result<Response<Leased<ReplyBody>>, ErrorReply>> + use<> {
    let (parts, mut body) = request.into_parts();
    let has_body = parts.method != Method::HEAD;
    let mut head = RequestHead::new(parts.method, parts.uri);
    parts.headers.iter().for_each(|(name, value)| head.add_header(name.as_str(), value.as_bytes()));
    let convert = move |(reply, lease)| convert_reply(reply, lease, has_body);
    match service::admit_request(api, id, head) {
        Ok(mut request) => {
            let api = api.clone();
            Either::Left(Box::pin(async move {
                service::receive_body(&mut request, &mut body).await;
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

/// A socket that records whether writes make progress. It reads nothing while writes are blocked,
/// so a client that does not read cannot make replies accumulate.
struct MonitoredSocket<S> {
    socket: S,
    /// The bytes that were read to select the HTTP version.
    prefix: Bytes,
    has_written: Arc<AtomicBool>,
}

impl<S: Socket> AsyncRead for MonitoredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.prefix.has_remaining() {
            let length = self.prefix.len().min(buffer.remaining());
            buffer.put_slice(&self.prefix.split_to(length));
            return Poll::Ready(Ok(()));
        }
        std::task::ready!(self.socket.poll_write_ready(context))?;
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: Socket> AsyncWrite for MonitoredSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, buffers);
        self.has_written.fetch_or(result.is_ready(), Ordering::Relaxed);
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
