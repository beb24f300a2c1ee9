//! The socket of an HTTP/2 connection, which limits what `h2` can read and buffer.

use super::{Socket, http2_header_timer::HeaderTimer};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::{pin::Pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep_until};

/// The state that a socket shares with the task of its connection.
pub(super) struct SocketMonitor {
    /// When a byte was last read or written.
    active_at: Mutex<Instant>,
    /// The bytes that may still be read before the connection's task yields.
    read_budget: AtomicUsize,
}

impl SocketMonitor {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { active_at: Instant::now().into(), read_budget: 0.into() })
    }

    pub fn set_read_budget(&self, byte_count: usize) {
        self.read_budget.store(byte_count, Relaxed);
    }

    /// Waits until no byte has been read or written for `duration`, counted from now at the earliest.
    pub async fn wait_for_silence(&self, duration: Duration) {
        let mut deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            sleep_until(deadline).await;
            deadline = *self.active_at.lock() + duration;
        }
    }
}

/// A socket that records its progress. It reads nothing while writes are blocked,
/// so a client that does not read cannot make replies accumulate.
pub(super) struct MonitoredSocket<S> {
    socket: S,
    /// The bytes that were read to select the HTTP version.
    prefix: Bytes,
    monitor: Arc<SocketMonitor>,
    header_timer: HeaderTimer,
}

impl<S> MonitoredSocket<S> {
    pub fn new(socket: S, prefix: Bytes, monitor: Arc<SocketMonitor>) -> Self {
        let mut header_timer = HeaderTimer::new();
        header_timer.observe_input(&prefix);
        Self { socket, prefix, monitor, header_timer }
    }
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
        let (budget, old_length) = (self.monitor.read_budget.load(Relaxed), buffer.filled().len());
        if budget == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        if result.is_pending() && self.header_timer.has_expired(context) {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        std::task::ready!(result)?;
        self.header_timer.observe_input(&buffer.filled()[old_length..]);
        self.monitor.set_read_budget(budget.saturating_sub(buffer.filled().len() - old_length));
        *self.monitor.active_at.lock() = Instant::now();
        Poll::Ready(Ok(()))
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
        if result.is_ready() {
            *self.monitor.active_at.lock() = Instant::now();
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::{net::UnixStream, time::advance};

    #[tokio::test]
    async fn a_request_restarts_the_silence_and_reads_stop_at_the_budget() {
        const TIMEOUT: Duration = Duration::from_secs(90);
        let ((socket, mut client), monitor) = (UnixStream::pair().unwrap(), SocketMonitor::new());
        client.write_all(&[0; 100]).await.unwrap();
        socket.readable().await.unwrap();
        socket.writable().await.unwrap();
        let mut socket = MonitoredSocket::new(socket, Bytes::new(), monitor.clone());
        tokio::time::pause();
        let mut silence = Box::pin(monitor.wait_for_silence(TIMEOUT));
        assert!((&mut silence).now_or_never().is_none());
        advance(TIMEOUT * 9 / 10).await;
        monitor.set_read_budget(10);
        assert_eq!(socket.read(&mut [0; 10]).await.unwrap(), 10);
        assert!(socket.read(&mut [0; 10]).now_or_never().is_none());
        let requested_at = Instant::now();
        silence.await;
        assert!(requested_at.elapsed() >= TIMEOUT);
    }
}
