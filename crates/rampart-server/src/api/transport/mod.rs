//! Sockets and the two versions of HTTP. The rest of the API sees only requests and replies.

mod connection_threads;
mod http1;
mod http1_reader;
mod http2;
mod http2_charges;
mod http2_header_timer;
mod http2_slots;
mod http2_socket;
mod http2_stream;
mod listener;
mod stream_threads;
mod unix_listener;

pub use http1_reader::{Http1Request, read_http1_requests};
pub use listener::ApiListeners;
pub(super) use listener::accept_connections;
pub use stream_threads::build_stream_runtime;
pub use unix_listener::bind_unix_listener;

use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};

/// The time that a client gets to send a request's headers, and so the idle timeout of HTTP/1.
const HEADER_TIMEOUT: Duration = Duration::from_secs(15);
/// A connection is closed after this long without a written byte.
const WRITE_TIMEOUT: Duration = Duration::from_secs(90);
/// The size limit of a request's headers, and of the unsent data of one reply over HTTP/2.
const MAX_BUFFER_BYTES: usize = 16 << 10;
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// A connected TCP or Unix socket.
trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Socket for T {}
