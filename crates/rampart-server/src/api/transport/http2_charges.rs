//! Charges each HTTP/2 connection for its peak stream count.
//!
//! `max_concurrent_streams` does not bound that memory: a stream that the client has reset no longer
//! counts toward it but still gets a task, and `h2` never shrinks a connection's table of streams.

use crate::api::shares::{ConnectionId, ConnectionMap, ShareTable};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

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

/// The streams of one connection.
pub(super) struct ConnectionCharge {
    /// Each open stream holds a clone.
    total: Arc<TotalCharge>,
    /// The streams that were open at the start of the connection's poll, and those since. `h2` decodes
    /// many streams before it yields the first, so all of those can be in its table at once.
    stored_count: usize,
}

/// Counts one stream as open until it is dropped.
#[derive(Clone)]
pub(super) struct StreamCharge {
    _total: Arc<TotalCharge>,
}

/// Is released once the connection and all its streams have ended, which frees the table.
struct TotalCharge {
    charges: Arc<StreamCharges>,
    id: ConnectionId,
    charged_count: AtomicUsize,
}

impl ConnectionCharge {
    pub fn new(charges: Arc<StreamCharges>, id: ConnectionId) -> Self {
        charges.state.lock().counts.insert(id, 0);
        Self {
            total: Arc::new(TotalCharge { charges, id, charged_count: 0.into() }),
            stored_count: 0,
        }
    }

    /// Fails while a closed connection's charge exceeds the limit. Its tasks end at their next poll.
    pub fn try_start_poll(&mut self) -> bool {
        self.stored_count = Arc::strong_count(&self.total) - 1;
        self.total.charges.state.lock().total_count <= SHARED_STREAM_COUNT
    }

    /// Charges for a stream that `h2` has decoded. Returns `None` if the connection must close for
    /// [`SHARED_STREAM_COUNT`].
    pub fn try_add_stream(&mut self) -> Option<StreamCharge> {
        let TotalCharge { charges, id, charged_count } = &*self.total;
        self.stored_count += 1;
        if self.stored_count > GUARANTEED_STREAM_COUNT + charged_count.load(Relaxed) {
            charged_count.fetch_add(1, Relaxed);
            if !charges.add_charge(*id) {
                return None;
            }
        }
        Some(StreamCharge { _total: self.total.clone() })
    }
}

impl Drop for TotalCharge {
    fn drop(&mut self) {
        let mut state = self.charges.state.lock();
        state.total_count -= *self.charged_count.get_mut();
        state.remove_connection(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::create_default_table;
    use futures::FutureExt;

    #[test]
    fn the_limit_on_streams_closes_the_connection_with_the_most() {
        let shares = create_default_table();
        let charges = StreamCharges::new(shares.clone());
        let [(large_id, large_signal), (small_id, small_signal)] =
            [(); 2].map(|()| shares.add_connection(Default::default()));
        let [mut large, mut small] =
            [large_id, small_id].map(|id| ConnectionCharge::new(charges.clone(), id));
        assert!((0..SHARED_STREAM_COUNT).all(|_| large.try_add_stream().is_some()));
        assert!((0..100).all(|_| small.try_add_stream().is_some()));
        assert!(large_signal.now_or_never().is_some() && small_signal.now_or_never().is_none());
        assert!(!small.try_start_poll());
        drop(large);
        assert!(small.try_start_poll());
    }
}
