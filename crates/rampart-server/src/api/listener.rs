//! Accepts HTTP/1.1 and cleartext HTTP/2 connections, and closes those of stalled clients.

use super::http2_executor::Http2Executor;
use super::shares::ConnectionId;
use super::{Api, service, stream_threads};
use axum::Router;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

/// The time that a client gets to send a request's headers, and so the idle timeout of HTTP/1.
const HEADER_TIMEOUT: Duration = Duration::from_secs(15);
/// A connection is closed after a whole interval without a written byte. It exceeds `MAX_WAIT_MS`.
const WRITE_CHECK_INTERVAL: Duration = Duration::from_secs(90);
/// The delay after a failed accept, or while no socket can be closed for a new one.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The size limit of a request's headers, and of the unsent data of one reply.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// The limit on a socket's unsent bytes in the kernel, whose TCP memory the peer links need too.
#[cfg(target_os = "linux")]
const MAX_UNSENT_KERNEL_BYTES: u32 = 128 << 10;
/// The start of the preface of HTTP/2, and of no method of the API.
const HTTP2_PREFIX: [u8; 3] = *b"PRI";
/// An HTTP/2 connection has three times the buffers of an HTTP/1.1 connection.
const MAX_HTTP2_CONNECTION_COUNT: usize = 4096;
const MAX_HTTP2_STREAM_COUNT: u32 = 16_384;
/// Covers a 200 Mbit/s upload with a round trip of 300 ms.
const HTTP2_CONNECTION_WINDOW_BYTES: u32 = 8 << 20;

struct HttpServer {
    api: Arc<Api>,
    router: Router,
    http2_connections: Semaphore,
    http2_stream_count: Arc<AtomicUsize>,
}

/// Serves each connection in a task of its own. Client addresses are discarded here.
pub(super) async fn accept_connections(listener: TcpListener, api: &Arc<Api>, router: Router) {
    let sockets = Arc::new(Semaphore::new(api.limits.get_max_socket_count()));
    let http2_connections = Semaphore::new(MAX_HTTP2_CONNECTION_COUNT);
    let server = Arc::new(HttpServer {
        api: api.clone(),
        router,
        http2_connections,
        http2_stream_count: Arc::default(),
    });
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::debug!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let permit = reserve_socket(api, &sockets).await;
        let (id, close_signal) = api.shares.add_connection();
        let (server, has_stream) = (server.clone(), Arc::new(AtomicBool::new(false)));
        let stream_flag = has_stream.clone();
        let connection = async move {
            tokio::select! {
                biased;
                _ = close_signal => {}
                // An error concerns that client alone.
                _ = server.serve_connection(stream, id, &stream_flag) => {}
            }
            server.api.shares.remove_connection(id);
            drop(permit);
        };
        let has_stream = move || has_stream.load(Ordering::Relaxed);
        tokio::spawn(stream_threads::run_connection(connection, has_stream));
    }
}

/// Waits for one of `sockets`. At the limit, it closes an idle connection for that.
async fn reserve_socket(api: &Api, sockets: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    loop {
        if sockets.available_permits() == 0 {
            api.shares.close_idle_connection(Instant::now());
        }
        if let Ok(Ok(permit)) = timeout(ACCEPT_RETRY_DELAY, sockets.clone().acquire_owned()).await {
            return permit;
        }
    }
}

impl HttpServer {
    /// Sets `has_stream` when a request of HTTP/1 asks for a stream.
    async fn serve_connection(
        &self,
        stream: TcpStream,
        id: ConnectionId,
        has_stream: &AtomicBool,
    ) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
        let mut prefix = [0; HTTP2_PREFIX.len()];
        timeout(HEADER_TIMEOUT, stream.peek(&mut prefix)).await??;
        let has_written = Arc::new(AtomicBool::new(true));
        let socket = TokioIo::new(MonitoredSocket { stream, has_written: has_written.clone() });
        let service = service_fn(|request| {
            let is_stream = prefix != HTTP2_PREFIX && service::is_stream(&request);
            has_stream.store(is_stream, Ordering::Relaxed);
            service::handle_request(&self.api, &self.router, id, request)
        });
        let serve_requests = async {
            if prefix == HTTP2_PREFIX {
                let _permit = self.http2_connections.try_acquire()?;
                let executor = Http2Executor::new(self.http2_stream_count.clone());
                let connection =
                    Box::pin(configure_http2(executor.clone()).serve_connection(socket, service));
                Ok(executor.run_connection(connection).await?)
            } else {
                Ok(configure_http1().serve_connection(socket, service).await?)
            }
        };
        let wait_for_stall = async {
            while has_written.swap(false, Ordering::Relaxed) {
                sleep(WRITE_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = serve_requests => result,
            () = wait_for_stall => Ok(()),
        }
    }
}

fn configure_http1() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .title_case_headers(true)
        .max_buf_size(MAX_BUFFER_BYTES);
    builder
}

fn configure_http2(executor: Http2Executor) -> http2::Builder<Http2Executor> {
    let mut builder = http2::Builder::new(executor);
    builder
        .max_concurrent_streams(MAX_HTTP2_STREAM_COUNT)
        // After a pause of this process, many requests arrive already cancelled. The default
        // of 20 would close the connection, and with it every open submission.
        .max_pending_accept_reset_streams(MAX_HTTP2_STREAM_COUNT as usize)
        .initial_connection_window_size(HTTP2_CONNECTION_WINDOW_BYTES)
        .max_send_buf_size(MAX_BUFFER_BYTES);
    builder
}

/// A socket that records whether writes make progress. It reads nothing while writes are blocked,
/// so a client that does not read cannot make replies accumulate.
struct MonitoredSocket {
    stream: TcpStream,
    has_written: Arc<AtomicBool>,
}

impl AsyncRead for MonitoredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.stream.poll_write_ready(context))?;
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for MonitoredSocket {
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
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, buffers);
        self.has_written.fetch_or(result.is_ready(), Ordering::Relaxed);
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
