//! Gives each connection that the class of writes releases to the submission that has waited longest.
//!
//! Otherwise the next request to arrive would get it, which favours clients that retry in a loop.
//! Only HTTP/1 requests wait, so the limit on sockets bounds the queue.

use super::{ConnectionId, Lease, RequestClass::Write, ShareTable, TableState, Tier};
use rampart_types::api::ErrorReply;
use std::{sync::Arc, time::Duration};
use tokio::{sync::oneshot, time::timeout};

/// Connections are released at commits, so this covers one default round.
const WAIT_TIMEOUT: Duration = Duration::from_millis(250);

/// A submission that waits for a connection of its class.
pub(super) struct LeaseWaiter {
    connection_id: ConnectionId,
    amount: usize,
    sender: oneshot::Sender<Arc<Lease>>,
}

impl ShareTable {
    /// Like [`Self::acquire_lease`] for a write, but waits up to [`WAIT_TIMEOUT`] while the class has
    /// no connection left.
    pub async fn wait_for_write_lease(
        self: &Arc<Self>,
        connection_id: ConnectionId,
        amount: usize,
    ) -> Result<Arc<Lease>, ErrorReply> {
        let (error, receiver) = {
            let state = &mut *self.0.lock();
            let error = match state.create_lease(self, Write, connection_id, amount) {
                Err(error) if state.may_wait_for_lease() => error,
                result => return result,
            };
            while state.lease_waiters.pop_front_if(|waiter| waiter.sender.is_closed()).is_some() {}
            let (sender, receiver) = oneshot::channel();
            state.lease_waiters.push_back(LeaseWaiter { connection_id, amount, sender });
            (error, receiver)
        };
        timeout(WAIT_TIMEOUT, receiver).await.ok().and_then(Result::ok).ok_or(error)
    }
}

impl TableState {
    /// Waiters must not keep the spare sockets. New connections would otherwise wait for seconds in
    /// the kernel's accept queue, where nothing can refuse them.
    fn may_wait_for_lease(&self) -> bool {
        self.connections.len() <= self.max_connection_count
            && self.check_new_holder(Tier::Main, Write).is_err()
    }

    /// Returns a lease for the oldest waiter, if a connection is free. The caller sends it after it has
    /// unlocked `table`, because a failed send drops the lease.
    pub(super) fn admit_waiter(
        &mut self,
        table: &Arc<ShareTable>,
    ) -> Option<(oneshot::Sender<Arc<Lease>>, Arc<Lease>)> {
        while !self.lease_waiters.is_empty() && self.check_new_holder(Tier::Main, Write).is_ok() {
            let LeaseWaiter { connection_id, amount, sender } = self.lease_waiters.pop_front()?;
            if !sender.is_closed()
                && let Ok(lease) = self.create_lease(table, Write, connection_id, amount)
            {
                return Some((sender, lease));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::{ClientId, create_default_table};
    use futures::FutureExt;

    #[tokio::test(start_paused = true)]
    async fn a_released_connection_goes_to_the_oldest_waiter_and_not_to_a_new_request() {
        let table = create_default_table();
        let add_connection = || table.add_connection(ClientId(0)).0;
        let acquire_lease = || table.acquire_lease(Write, add_connection(), 1).ok();
        let mut leases: Vec<_> = std::iter::from_fn(acquire_lease).collect();
        let [cancelled, oldest, newest] = [(); 3].map(|()| {
            let mut waiter = Box::pin(table.wait_for_write_lease(add_connection(), 1));
            assert!((&mut waiter).now_or_never().is_none());
            waiter
        });
        drop(cancelled);
        leases.pop();
        assert!(acquire_lease().is_none());
        let started_at = tokio::time::Instant::now();
        leases.push(oldest.await.unwrap());
        assert!(newest.await.is_err());
        assert_eq!(started_at.elapsed(), WAIT_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn no_request_waits_once_a_spare_socket_is_in_use() {
        let table = create_default_table();
        let add_connection = || table.add_connection(ClientId(0)).0;
        let acquire_lease = || table.acquire_lease(Write, add_connection(), 1).ok();
        let _leases: Vec<_> = std::iter::from_fn(acquire_lease).collect();
        let mut waiter = Box::pin(table.wait_for_write_lease(add_connection(), 1));
        assert!((&mut waiter).now_or_never().is_none());
        let max_connection_count = table.0.lock().max_connection_count;
        while table.get_connection_count() <= max_connection_count {
            add_connection();
        }
        assert!(matches!(waiter.now_or_never(), Some(Err(_))));
        let result = table.wait_for_write_lease(add_connection(), 1).now_or_never();
        assert!(matches!(result, Some(Err(_))));
    }
}
