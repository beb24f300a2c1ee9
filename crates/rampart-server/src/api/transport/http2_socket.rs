//! The socket of an HTTP/2 connection. It limits what `h2` can read and buffer, and joins its writes.

use super::{Socket, http2_header_timer::HeaderTimer};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::{pin::Pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep_until};

/// `h2` flushes after the body of each reply. This buffer holds 13 receipts for one system call.
const OUTPUT_BUFFER_BYTES: usize = 32 << 10;

/// A socket that `h2` shares with the task of its connection. It reads nothing while writes are
/// blocked, so a client that does not read cannot make replies accumulate.
pub(super) struct Http2Socket<S>(Arc<Mutex<SocketState<S>>>);

/// What may still be read before the connection's task yields.
#[derive(Clone, Copy, Default)]
pub(super) struct ReadBudget {
    pub byte_count: usize,
    pub request_count: usize,
}

/// Why the latest read has returned nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadStop {
    /// The socket has no input, and wakes the task when it has.
    Drained,
    /// The budget or a blocked write has suspended reading, so no input wakes the task.
    Suspended,
}

struct SocketState<S> {
    socket: S,
    /// The bytes that were read to select the HTTP version.
    prefix: Bytes,
    header_timer: HeaderTimer,
    /// When a byte was last read or written.
    active_at: Instant,
    budget: ReadBudget,
    read_stop: Option<ReadStop>,
    /// Has no allocation between two polls, unless writes are blocked.
    output: Vec<u8>,
    /// Whether the latest write has blocked.
    is_write_blocked: bool,
}

impl<S: Socket> Http2Socket<S> {
    /// Returns two handles of `socket`, from which `prefix` has been read.
    pub fn create_pair(socket: S, prefix: Bytes) -> (Self, Self) {
        let mut header_timer = HeaderTimer::new();
        header_timer.observe_input(&prefix);
        let state = Arc::new(Mutex::new(SocketState {
            socket,
            prefix,
            header_timer,
            active_at: Instant::now(),
            budget: ReadBudget::default(),
            read_stop: None,
            output: Vec::new(),
            is_write_blocked: false,
        }));
        (Self(state.clone()), Self(state))
    }

    /// Allows reads until they reach `budget`. After a blocked write, that requires a client that has
    /// read since, and the reads end with the first new request.
    pub fn start_poll(&self, budget: ReadBudget, context: &mut Context<'_>) -> io::Result<()> {
        let mut state = self.0.lock();
        state.budget = budget;
        if state.is_write_blocked {
            let is_unblocked = state.poll_write_output(context)?.is_ready();
            state.budget.request_count = budget.request_count.min(is_unblocked.into());
        }
        Ok(())
    }

    /// Writes the output of this poll. Returns why reading has stopped, or `None` if it has not begun
    /// or a write has blocked.
    pub fn finish_poll(&self, context: &mut Context<'_>) -> io::Result<Option<ReadStop>> {
        let mut state = self.0.lock();
        if !state.is_write_blocked && state.poll_write_output(context)?.is_ready() {
            state.output = Vec::new();
        }
        Ok(state.read_stop.take().filter(|_| !state.is_write_blocked))
    }

    /// Waits until no byte has been read or written for `duration`, counted from now at the earliest.
    pub async fn wait_for_silence(&self, duration: Duration) {
        let mut deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            sleep_until(deadline).await;
            deadline = self.0.lock().active_at + duration;
        }
    }
}

impl<S: Socket> SocketState<S> {
    fn poll_write_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            let result = Pin::new(&mut self.socket).poll_write(context, &self.output)?;
            self.is_write_blocked = result.is_pending();
            match ready!(result) {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => drop(self.output.drain(..length)),
            }
            self.active_at = Instant::now();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: Socket> AsyncRead for Http2Socket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let SocketState { socket, prefix, header_timer, active_at, budget, read_stop, .. } =
            &mut *self.0.lock();
        if prefix.has_remaining() {
            buffer.put_slice(&prefix.split_to(prefix.len().min(buffer.remaining())));
            return Poll::Ready(Ok(()));
        }
        if budget.byte_count == 0 || budget.request_count == 0 {
            *read_stop = Some(ReadStop::Suspended);
            return Poll::Pending;
        }
        let old_length = buffer.filled().len();
        if Pin::new(socket).poll_read(context, buffer)?.is_pending() {
            *read_stop = Some(ReadStop::Drained);
            return match header_timer.has_expired(context) {
                true => Poll::Ready(Err(io::ErrorKind::TimedOut.into())),
                false => Poll::Pending,
            };
        }
        let input = &buffer.filled()[old_length..];
        budget.request_count =
            budget.request_count.saturating_sub(header_timer.observe_input(input));
        budget.byte_count = budget.byte_count.saturating_sub(input.len());
        *active_at = Instant::now();
        Poll::Ready(Ok(()))
    }
}

impl<S: Socket> AsyncWrite for Http2Socket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        if state.output.len() == OUTPUT_BUFFER_BYTES {
            ready!(state.poll_write_output(context))?;
        }
        let (old_length, output) = (state.output.len(), &mut state.output);
        output.reserve_exact(OUTPUT_BUFFER_BYTES - old_length);
        for buffer in buffers {
            output
                .extend_from_slice(&buffer[..buffer.len().min(OUTPUT_BUFFER_BYTES - output.len())]);
        }
        Poll::Ready(Ok(output.len() - old_length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// [`Self::finish_poll`] writes the output.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        ready!(state.poll_write_output(context))?;
        Pin::new(&mut state.socket).poll_shutdown(context)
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
        let (socket, mut client) = UnixStream::pair().unwrap();
        client.write_all(&[0; 100]).await.unwrap();
        socket.readable().await.unwrap();
        socket.writable().await.unwrap();
        let (mut socket, monitor) = Http2Socket::create_pair(socket, Bytes::new());
        tokio::time::pause();
        let mut silence = Box::pin(monitor.wait_for_silence(TIMEOUT));
        assert!((&mut silence).now_or_never().is_none());
        advance(TIMEOUT * 9 / 10).await;
        let context = &mut Context::from_waker(std::task::Waker::noop());
        monitor.start_poll(ReadBudget { byte_count: 10, request_count: 1 }, context).unwrap();
        assert_eq!(socket.read(&mut [0; 10]).await.unwrap(), 10);
        assert!(socket.read(&mut [0; 10]).now_or_never().is_none());
        let requested_at = Instant::now();
        silence.await;
        assert!(requested_at.elapsed() >= TIMEOUT);
    }
}
