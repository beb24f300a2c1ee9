//! Bounds the number of HTTP/2 connections.
//!
//! No connection with a request loses one of the main slots, because one address may stand for many
//! users. If one client has filled them, other clients get an overflow, which is divided by client.

use crate::api::shares::{ConnectionId, OVERFLOW_DIVISOR, ShareTable};
use parking_lot::Mutex;
use std::{collections::HashSet, sync::Arc, time::Instant};
use tokio::sync::{Semaphore, SemaphorePermit};

/// An HTTP/2 connection has much larger buffers than an HTTP/1 connection.
pub(super) const MAX_CONNECTION_COUNT: usize = 4096;
const OVERFLOW_CONNECTION_COUNT: usize = MAX_CONNECTION_COUNT / OVERFLOW_DIVISOR;

struct SlotPool {
    permits: Semaphore,
    /// The connections that hold a permit.
    ids: Mutex<HashSet<ConnectionId, foldhash::fast::RandomState>>,
}

/// The slots of all HTTP/2 connections of a server.
pub(super) struct ConnectionSlots {
    shares: Arc<ShareTable>,
    main: SlotPool,
    overflow: SlotPool,
}

/// The slot of one connection.
pub(super) struct ConnectionSlot<'a> {
    pool: &'a SlotPool,
    id: ConnectionId,
    _permit: SemaphorePermit<'a>,
}

impl SlotPool {
    fn new(slot_count: usize) -> Self {
        Self { permits: Semaphore::new(slot_count), ids: Mutex::default() }
    }

    /// Returns a free slot, or that of the connection which `close_connection` closes.
    async fn acquire_slot(
        &self,
        id: ConnectionId,
        close_connection: impl FnOnce() -> bool,
    ) -> Option<ConnectionSlot<'_>> {
        let _permit = match self.permits.try_acquire() {
            Err(_) if close_connection() => self.permits.acquire().await.ok()?,
            result => result.ok()?,
        };
        self.ids.lock().insert(id);
        Some(ConnectionSlot { pool: self, id, _permit })
    }
}

impl ConnectionSlots {
    pub fn new(shares: Arc<ShareTable>) -> Self {
        let [main, overflow] = [MAX_CONNECTION_COUNT, OVERFLOW_CONNECTION_COUNT].map(SlotPool::new);
        Self { shares, main, overflow }
    }

    pub fn get_open_count(&self) -> usize {
        self.main.ids.lock().len() + self.overflow.ids.lock().len()
    }

    /// Returns a slot for the connection `id`. At the limit, it may close another connection for that.
    pub async fn acquire_slot(&self, id: ConnectionId, now: Instant) -> Option<ConnectionSlot<'_>> {
        let Self { shares, main, overflow } = self;
        let close_idle = |pool: &SlotPool| {
            shares.close_idle_connection_among(pool.ids.lock().iter().copied(), now)
        };
        if let Some(slot) = main.acquire_slot(id, || close_idle(main)).await {
            return Some(slot);
        }
        let margin = OVERFLOW_CONNECTION_COUNT;
        if !shares.has_larger_client_among(main.ids.lock().iter().copied(), id, margin) {
            return None;
        }
        let close_excess =
            || shares.close_excess_connection_among(overflow.ids.lock().iter().copied(), id);
        overflow.acquire_slot(id, || close_idle(overflow) || close_excess()).await
    }
}

impl Drop for ConnectionSlot<'_> {
    fn drop(&mut self) {
        self.pool.ids.lock().remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::{ClientId, RequestClass, create_default_table};
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    /// The slots, and the number of connections that they have closed.
    #[derive(Clone)]
    struct TestServer(Arc<(ConnectionSlots, AtomicUsize)>);

    impl TestServer {
        fn new() -> Self {
            Self(Arc::new((ConnectionSlots::new(create_default_table()), 0.into())))
        }

        /// Returns whether a connection is served that arrives a minute after all others.
        async fn open_connection(&self, client_id: u32, has_request: bool) -> bool {
            let (server, (sender, receiver)) = (self.0.clone(), tokio::sync::oneshot::channel());
            tokio::spawn(async move {
                let (slots, closed_count) = &*server;
                let (id, close_signal) = slots.shares.add_connection(ClientId(client_id));
                let slot = slots.acquire_slot(id, Instant::now() + Duration::from_secs(60)).await;
                let _lease =
                    has_request.then(|| slots.shares.acquire_lease(RequestClass::LivePage, id, 1));
                sender.send(slot.is_some()).unwrap();
                if slot.is_some() && close_signal.await.is_err() {
                    closed_count.fetch_add(1, Relaxed);
                }
            });
            receiver.await.unwrap()
        }

        /// Opens connections with a request until one is refused, and returns their number.
        async fn fill_slots(&self, client_id: u32) -> usize {
            let mut open_count = 0;
            while self.open_connection(client_id, true).await {
                open_count += 1;
            }
            open_count
        }

        fn get_closed_count(&self) -> usize {
            self.0.1.load(Relaxed)
        }
    }

    #[tokio::test]
    async fn a_new_connection_replaces_an_idle_one() {
        let server = TestServer::new();
        for _ in 0..=MAX_CONNECTION_COUNT {
            assert!(server.open_connection(0, false).await);
        }
        assert_eq!(server.get_closed_count(), 1);
    }

    #[tokio::test]
    async fn long_polls_leave_a_connection_for_another_client() {
        let server = TestServer::new();
        assert_eq!(server.fill_slots(0).await, MAX_CONNECTION_COUNT);
        assert_eq!(server.fill_slots(1).await, OVERFLOW_CONNECTION_COUNT);
        assert_eq!(server.get_closed_count(), 0, "the users behind one address lost connections");
        assert_eq!(server.fill_slots(2).await, OVERFLOW_CONNECTION_COUNT / 2);
        assert_eq!(server.0.0.get_open_count(), MAX_CONNECTION_COUNT + OVERFLOW_CONNECTION_COUNT);
    }
}
