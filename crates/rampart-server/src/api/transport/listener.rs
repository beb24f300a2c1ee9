//! Accepts connections within the limit on sockets, and selects the HTTP version of each.

use super::http1_reader::Http1Reader;
use super::http2::Http2Server;
use super::{HEADER_TIMEOUT, HTTP2_PREFACE, Socket, connection_threads, http1, stream_threads};
use crate::api::{Api, shares::ClientId, shares::ConnectionId};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout, timeout_at};

/// The delay after a failed accept, or while no socket can be closed for a new one.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The limit on a socket's unsent bytes in the kernel, whose TCP memory the peer links need too.
#[cfg(target_os = "linux")]
const MAX_UNSENT_KERNEL_BYTES: u32 = 128 << 10;
/// Closes a connection whose client has vanished while its writes are too small to block.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(150);

/// The sockets on which clients connect.
pub struct ApiListeners {
    pub tcp: TcpListener,
    pub unix: Option<UnixListener>,
}

struct HttpServer {
    api: Arc<Api>,
    sockets: Arc<Semaphore>,
    http2: Http2Server,
    connection_runtimes: Vec<Handle>,
    stream_runtime: Handle,
}

/// Serves each connection in a task of its own. Only a [`ClientId`] remains of its address.
pub(in crate::api) async fn accept_connections(
    listeners: ApiListeners,
    api: &Arc<Api>,
    stream_runtime: Handle,
) -> io::Result<()> {
    let server = Arc::new(HttpServer {
        api: api.clone(),
        sockets: Arc::new(Semaphore::new(api.limits.get_max_socket_count())),
        http2: Http2Server::new(api.shares.clone()),
        connection_runtimes: connection_threads::start_threads(api.worker_count)?,
        stream_runtime,
    });
    let accept_tcp = async {
        loop {
            let result = listeners.tcp.accept().await;
            let result =
                result.and_then(|(socket, address)| Ok((socket.into_std()?, address.ip())));
            let register_socket = |socket| TcpStream::from_std(socket).map(configure_tcp);
            server.start_connection(result, register_socket).await;
        }
    };
    let accept_unix = async {
        while let Some(listener) = &listeners.unix {
            let result = listener.accept().await.and_then(|(socket, _)| socket.into_std());
            // A local proxy uses both listeners.
            let result = result.map(|socket| (socket, Ipv4Addr::LOCALHOST.into()));
            server.start_connection(result, UnixStream::from_std).await;
        }
    };
    tokio::join!(accept_tcp, accept_unix);
    Ok(())
}

/// An error concerns that socket alone, and shows again at its first use.
fn configure_tcp(socket: TcpStream) -> TcpStream {
    let _ = socket.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES);
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT));
    socket
}

impl HttpServer {
    /// Moves an accepted socket to a connection thread, on which it calls `register_socket`.
    async fn start_connection<T: Send + 'static, S: Socket>(
        self: &Arc<Self>,
        result: io::Result<(T, IpAddr)>,
        register_socket: fn(T) -> io::Result<S>,
    ) {
        let (socket, client_id) = match result {
            Ok((socket, address)) => (socket, ClientId::from_address(address)),
            Err(error) => {
                tracing::debug!(%error, "cannot accept an API connection");
                return sleep(ACCEPT_RETRY_DELAY).await;
            }
        };
        let permit = self.reserve_socket().await;
        let (id, close_signal) = self.api.shares.add_connection(client_id);
        let (server, has_stream) = (self.clone(), Arc::new(AtomicBool::new(false)));
        let stream_flag = has_stream.clone();
        let connection = async move {
            // An error concerns that client alone.
            if let Ok(socket) = register_socket(socket) {
                tokio::select! {
                    biased;
                    _ = close_signal => {}
                    _ = server.serve_connection(socket, (id, client_id), &stream_flag) => {}
                }
            }
            server.api.shares.remove_connection(id);
            drop(permit);
        };
        let has_stream = move || has_stream.load(Ordering::Relaxed);
        let runtime = &self.connection_runtimes[id.0 as usize % self.connection_runtimes.len()];
        runtime.spawn(stream_threads::run_connection(
            Box::pin(connection),
            has_stream,
            self.stream_runtime.clone(),
        ));
    }

    /// Waits for a permit of `sockets`. At the connection limit, it closes an idle connection for that.
    /// If none is idle for long enough, it takes a spare socket. Each reply of HTTP/1 then closes its
    /// connection, so idle ones cannot keep the spare sockets from refusing new requests.
    async fn reserve_socket(&self) -> OwnedSemaphorePermit {
        let shares = &self.api.shares;
        loop {
            let is_at_limit = shares.get_connection_count() >= self.api.limits.max_connection_count;
            let has_room = is_at_limit && shares.close_idle_connection(Instant::now())
                || self.sockets.available_permits() > 0;
            let permit = timeout(ACCEPT_RETRY_DELAY, self.sockets.clone().acquire_owned());
            let result = if has_room { permit.await } else { shares.wait_for_socket(permit).await };
            if let Ok(Ok(permit)) = result {
                return permit;
            }
        }
    }

    /// Sets `has_stream` when a request of HTTP/1 asks for a stream.
    async fn serve_connection(
        &self,
        socket: impl Socket,
        (id, client_id): (ConnectionId, ClientId),
        has_stream: &AtomicBool,
    ) -> anyhow::Result<()> {
        let mut reader = Http1Reader::new(socket);
        let header_deadline = tokio::time::Instant::now() + HEADER_TIMEOUT;
        if timeout_at(header_deadline, reader.starts_with(HTTP2_PREFACE)).await?? {
            let (socket, prefix) = reader.into_parts();
            return Box::pin(self.http2.serve_connection(
                &self.api,
                (id, client_id),
                socket,
                prefix,
            ))
            .await;
        }
        Ok(http1::serve_connection(&self.api, id, reader, header_deadline, has_stream).await?)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_kernel_closes_a_socket_whose_bytes_stay_unacknowledged() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket =
            configure_tcp(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let timeout = socket2::SockRef::from(&socket).tcp_user_timeout().unwrap();
        assert!(timeout.is_some_and(|it| (90..=180).contains(&it.as_secs())), "{timeout:?}");
    }
}
