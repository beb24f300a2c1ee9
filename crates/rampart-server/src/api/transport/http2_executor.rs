//! Spawns the task of each HTTP/2 stream, and charges the connection for its peak stream count.
//!
//! `max_concurrent_streams` does not bound that memory: a stream that the client has reset no longer
//! counts toward it but still gets a task, and `h2` never shrinks a connection's table of streams.

use futures::FutureExt;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{future::poll_fn, task::Poll};

/// The streams for which a connection is not charged.
const GUARANTEED_STREAM_COUNT: usize = 16;
/// The limit on the charges of all connections. A stream takes about 3 KB.
const SHARED_STREAM_COUNT: usize = 128 << 10;

/// The executor of one connection.
#[derive(Clone)]
pub(super) struct Http2Executor(Arc<Mutex<StreamCounts>>);

/// Releases its charge once the connection and all its tasks have ended, which frees the table.
#[derive(Default)]
struct StreamCounts {
    total_charged_count: Arc<AtomicUsize>,
    charged_count: usize,
    /// The tasks that have not finished.
    running_count: usize,
    /// The tasks that were running at the start of the connection's poll, and the streams since. `h2`
    /// decodes many streams before it yields the first, so all of those can be in its table at once.
    stored_count: usize,
    has_exceeded_limit: bool,
}

impl Http2Executor {
    /// All connections of a server share `total_charged_count`.
    pub fn new(total_charged_count: Arc<AtomicUsize>) -> Self {
        let mut counts = StreamCounts::default();
        counts.total_charged_count = total_charged_count;
        Self(Arc::new(Mutex::new(counts)))
    }

    /// Polls `connection` until it ends, or one of its streams exceeds [`SHARED_STREAM_COUNT`].
    pub async fn run_connection(
        &self,
        mut connection: impl Future<Output = hyper::Result<()>> + Unpin,
    ) -> hyper::Result<()> {
        poll_fn(|context| {
            if !self.0.lock().try_start_poll() {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let result = connection.poll_unpin(context);
            if self.0.lock().has_exceeded_limit { Poll::Ready(Ok(())) } else { result }
        })
        .await
    }
}

impl StreamCounts {
    /// Fails while a closed connection's charge exceeds the limit. Its tasks end at their next poll.
    fn try_start_poll(&mut self) -> bool {
        self.stored_count = self.running_count;
        self.total_charged_count.load(Relaxed) <= SHARED_STREAM_COUNT
    }

    /// Charges for a stream that `h2` has decoded, and returns whether it gets a task.
    fn try_add_stream(&mut self) -> bool {
        self.stored_count += 1;
        if self.stored_count > GUARANTEED_STREAM_COUNT + self.charged_count {
            self.charged_count += 1;
            self.has_exceeded_limit |=
                self.total_charged_count.fetch_add(1, Relaxed) >= SHARED_STREAM_COUNT;
        }
        self.running_count += usize::from(!self.has_exceeded_limit);
        !self.has_exceeded_limit
    }
}

impl Drop for StreamCounts {
    fn drop(&mut self) {
        self.total_charged_count.fetch_sub(self.charged_count, Relaxed);
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Http2Executor {
    fn execute(&self, stream: F) {
        if self.0.lock().try_add_stream() {
            let counts = self.0.clone();
            tokio::spawn(stream.map(move |()| counts.lock().running_count -= 1));
        }
    }
}
