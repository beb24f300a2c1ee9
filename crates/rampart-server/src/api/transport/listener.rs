//! Accepts connections within the limit on sockets, and selects the HTTP version of each.

use super::http1_reader::Http1Reader;
use super::http2::Http2Server;
use super::{HEADER_TIMEOUT, Socket, http1, stream_threads};
use crate::api::{Api, shares::ConnectionId};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

/// The delay after a failed accept, or while no socket can be closed for a new one.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The limit on a socket's unsent bytes in the kernel, whose TCP memory the peer links need too.
#[cfg(target_os = "linux")]
const MAX_UNSENT_KERNEL_BYTES: u32 = 128 << 10;
/// The start of the preface of HTTP/2, and of no method of the API.
const HTTP2_PREFIX: &[u8] = b"PRI";

/// The sockets on which clients connect.
pub struct ApiListeners {
    pub tcp: TcpListener,
    pub unix: Option<UnixListener>,
}

struct HttpServer {
    api: Arc<Api>,
    sockets: Arc<Semaphore>,
    http2: Http2Server,
}

/// Serves each connection in a task of its own. Client addresses are discarded here.
pub(in crate::api) async fn accept_connections(listeners: ApiListeners, api: &Arc<Api>) {
    let sockets = Arc::new(Semaphore::new(api.limits.get_max_socket_count()));
    let server = Arc::new(HttpServer { api: api.clone(), sockets, http2: Http2Server::new() });
    let accept_tcp = async {
        loop {
            let result = listeners.tcp.accept().await;
            server.start_connection(result.map(|(socket, _)| configure_tcp(socket))).await;
        }
    };
    let accept_unix = async {
        while let Some(listener) = &listeners.unix {
            server.start_connection(listener.accept().await.map(|(socket, _)| socket)).await;
        }
    };
    tokio::join!(accept_tcp, accept_unix);
}

/// An error concerns that socket alone, and shows again at its first use.
fn configure_tcp(socket: TcpStream) -> TcpStream {
    let _ = socket.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES);
    socket
}

impl HttpServer {
    async fn start_connection(self: &Arc<Self>, result: io::Result<impl Socket>) {
        let socket = match result {
            Ok(socket) => socket,
            Err(error) => {
                tracing::debug!(%error, "cannot accept an API connection");
                return sleep(ACCEPT_RETRY_DELAY).await;
            }
        };
        let permit = self.reserve_socket().await;
        let (id, close_signal) = self.api.shares.add_connection();
        let (server, has_stream) = (self.clone(), Arc::new(AtomicBool::new(false)));
        let stream_flag = has_stream.clone();
        let connection = async move {
            tokio::select! {
                biased;
                _ = close_signal => {}
                // An error concerns that client alone.
                _ = server.serve_connection(socket, id, &stream_flag) => {}
            }
            server.api.shares.remove_connection(id);
            drop(permit);
        };
        let has_stream = move || has_stream.load(Ordering::Relaxed);
        tokio::spawn(stream_threads::run_connection(Box::pin(connection), has_stream));
    }

    /// Waits for a permit of `sockets`. At the limit, it closes an idle connection for that.
    async fn reserve_socket(&self) -> OwnedSemaphorePermit {
        loop {
            if self.sockets.available_permits() == 0 {
                self.api.shares.close_idle_connection(Instant::now());
            }
            let permit = self.sockets.clone().acquire_owned();
            if let Ok(Ok(permit)) = timeout(ACCEPT_RETRY_DELAY, permit).await {
                return permit;
            }
        }
    }

    /// Sets `has_stream` when a request of HTTP/1 asks for a stream.
    async fn serve_connection(
        &self,
        socket: impl Socket,
        id: ConnectionId,
        has_stream: &AtomicBool,
    ) -> anyhow::Result<()> {
        let mut reader = Http1Reader::new(socket);
        if timeout(HEADER_TIMEOUT, reader.starts_with(HTTP2_PREFIX)).await?? {
            let (socket, prefix) = reader.into_parts();
            return Box::pin(self.http2.serve_connection(&self.api, id, socket, prefix)).await;
        }
        Ok(http1::serve_connection(&self.api, id, reader, has_stream).await?)
    }
}
