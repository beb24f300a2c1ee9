//! Spawns the task of each HTTP/2 stream, and charges the connection for its peak stream count.
//!
//! `max_concurrent_streams` does not bound that memory: a stream that the client has reset no longer
//! counts toward it but still gets a task, and `h2` never shrinks a connection's table of streams.

use crate::api::shares::{ConnectionId, ConnectionMap, ShareTable};
use futures::FutureExt;
use parking_lot::Mutex;
use std::sync::Arc;
use std::{future::poll_fn, task::Poll};

/// The streams for which a connection is not charged.
const GUARANTEED_STREAM_COUNT: usize = 16;
/// The limit on the charges of all connections. A stream takes about 3 KB.
const SHARED_STREAM_COUNT: usize = 128 << 10;

/// The charges of all connections of a server.
pub(super) struct StreamCharges {
    shares: Arc<ShareTable>,
    state: Mutex<ChargeState>,
}

#[derive(Default)]
struct ChargeState {
    total_count: usize,
    /// The charge of each connection that has not been evicted, and the sum of these.
    counts: ConnectionMap<usize>,
    retained_count: usize,
}

impl StreamCharges {
    pub fn new(shares: Arc<ShareTable>) -> Arc<Self> {
        Arc::new(Self { shares, state: Mutex::default() })
    }

    /// Charges `id` for one stream. Beyond the limit it closes the connection with the highest
    /// charge. Returns whether `id` stays open.
    fn add_charge(&self, id: ConnectionId) -> bool {
        let state = &mut *self.state.lock();
        state.total_count += 1;
        let Some(count) = state.counts.get_mut(&id) else { return false };
        *count += 1;
        state.retained_count += 1;
        if state.retained_count > SHARED_STREAM_COUNT
            && let Some((&largest_id, _)) = state.counts.iter().max_by_key(|(_, count)| **count)
        {
            state.remove_connection(largest_id);
            self.shares.remove_connection(largest_id);
        }
        state.counts.contains_key(&id)
    }
}

impl ChargeState {
    fn remove_connection(&mut self, id: ConnectionId) {
        self.retained_count -= self.counts.remove(&id).unwrap_or(0);
    }
}

/// The executor of one connection.
#[derive(Clone)]
pub(super) struct Http2Executor(Arc<Mutex<StreamCounts>>);

/// Releases its charge once the connection and all its tasks have ended, which frees the table.
struct StreamCounts {
    charges: Arc<StreamCharges>,
    id: ConnectionId,
    charged_count: usize,
    /// The tasks that have not finished.
    running_count: usize,
    /// The tasks that were running at the start of the connection's poll, and the streams since. `h2`
    /// decodes many streams before it yields the first, so all of those can be in its table at once.
    stored_count: usize,
    has_exceeded_limit: bool,
}

impl Http2Executor {
    pub fn new(charges: Arc<StreamCharges>, id: ConnectionId) -> Self {
        charges.state.lock().counts.insert(id, 0);
        Self(Arc::new(Mutex::new(StreamCounts {
            charges,
            id,
            charged_count: 0,
            running_count: 0,
            stored_count: 0,
            has_exceeded_limit: false,
        })))
    }

    /// Polls `connection` until it ends, or is closed for [`SHARED_STREAM_COUNT`].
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
        self.charges.state.lock().total_count <= SHARED_STREAM_COUNT
    }

    /// Charges for a stream that `h2` has decoded, and returns whether it gets a task.
    fn try_add_stream(&mut self) -> bool {
        self.stored_count += 1;
        if self.stored_count > GUARANTEED_STREAM_COUNT + self.charged_count {
            self.charged_count += 1;
            self.has_exceeded_limit |= !self.charges.add_charge(self.id);
        }
        self.running_count += usize::from(!self.has_exceeded_limit);
        !self.has_exceeded_limit
    }
}

impl Drop for StreamCounts {
    fn drop(&mut self) {
        let mut state = self.charges.state.lock();
        state.total_count -= self.charged_count;
        state.remove_connection(self.id);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::create_default_table;

    #[test]
    fn the_limit_on_streams_closes_the_connection_with_the_most() {
        let shares = create_default_table();
        let charges = StreamCharges::new(shares.clone());
        let [(large_id, large_signal), (small_id, small_signal)] =
            [(); 2].map(|()| shares.add_connection(Default::default()));
        let [large, small] = [large_id, small_id].map(|id| Http2Executor::new(charges.clone(), id));
        assert!((0..SHARED_STREAM_COUNT).all(|_| large.0.lock().try_add_stream()));
        assert!((0..100).all(|_| small.0.lock().try_add_stream()));
        assert!(large_signal.now_or_never().is_some() && small_signal.now_or_never().is_none());
        assert!(!small.0.lock().try_start_poll());
        drop(large);
        assert!(small.0.lock().try_start_poll());
    }
}
