//! What one request holds of a share.

use super::{ClientId, ConnectionId, RequestClass, ShareTable, TableState, Tier};
use rampart_types::api::ErrorReply;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Instant};

/// What one request holds of its class's share, until the last byte of its reply is written.
pub(in crate::api) struct Lease {
    table: Arc<ShareTable>,
    pub class: RequestClass,
    pub connection_id: ConnectionId,
    pub client_id: ClientId,
    /// The tier that has admitted the request.
    tier: Tier,
    /// Indexed by [`Tier`].
    pub(super) amounts: [AtomicUsize; 2],
    has_page: AtomicBool,
}

impl TableState {
    pub(super) fn create_lease(
        &mut self,
        table: &Arc<ShareTable>,
        class: RequestClass,
        connection_id: ConnectionId,
        amount: usize,
    ) -> Result<Arc<Lease>, ErrorReply> {
        let tier = self.reserve_with_overflow(class, connection_id, amount)?;
        let mut client_id = ClientId::default();
        if class != RequestClass::Refusal
            && let Some(connection) = self.connections.get_mut(&connection_id)
        {
            client_id = connection.client_id;
            connection.lease_count += 1;
            self.idle_connections.remove(&(connection.idle_since, connection_id));
        }
        let (table, mut amounts, has_page) = (table.clone(), [0.into(), 0.into()], false.into());
        amounts[tier as usize] = amount.into();
        Ok(Arc::new(Lease { table, class, connection_id, client_id, tier, amounts, has_page }))
    }

    fn release_lease(&mut self, lease: &Lease) {
        let id = lease.connection_id;
        self.get_share(lease.tier, lease.class).page_count -=
            usize::from(lease.has_page.load(Relaxed));
        for (shares, amount) in std::iter::zip(&mut self.shares, &lease.amounts) {
            shares[lease.class as usize].release_amount(id, amount.load(Relaxed));
        }
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if lease.class == RequestClass::Refusal {
            return;
        }
        connection.lease_count -= 1;
        if connection.lease_count == 0 {
            if self.waiting_socket_count == 0 {
                connection.idle_since = Instant::now();
            }
            self.idle_connections.insert((connection.idle_since, id));
        }
    }
}

impl Lease {
    /// Adds `amount` to the lease.
    pub fn reserve(&self, amount: usize) -> Result<(), ErrorReply> {
        let (state, class, id) = (&mut *self.table.0.lock(), self.class, self.connection_id);
        let tier = match self.tier {
            Tier::Main => state.reserve_with_overflow(class, id, amount)?,
            Tier::Overflow => state.reserve(self.tier, class, id, amount).map(|()| self.tier)?,
        };
        self.amounts[tier as usize].fetch_add(amount, Relaxed);
        Ok(())
    }

    /// Awaits a `part` of the request's body, which last made progress at `progressed_at`. Meanwhile
    /// a new request may replace this one, if the class has no other connection left.
    pub async fn wait_for_upload<T>(
        &self,
        progressed_at: Instant,
        part: impl Future<Output = T>,
    ) -> T {
        let mut part = std::pin::pin!(part);
        // Most bodies arrive with their head, and need not lock the table.
        if let std::task::Poll::Ready(result) = futures::poll!(&mut part) {
            return result;
        }
        let key = (progressed_at, self.connection_id);
        self.table.0.lock().get_share(self.tier, self.class).uploads.insert(key);
        let _guard = scopeguard::guard((), |()| {
            self.table.0.lock().get_share(self.tier, self.class).uploads.remove(&key);
        });
        part.await
    }

    /// Counts the request among those that read or send a page, until the lease ends.
    pub fn start_page(&self) {
        let is_new = !self.has_page.swap(true, Relaxed);
        self.table.0.lock().get_share(self.tier, self.class).page_count += usize::from(is_new);
    }

    /// Returns the number of requests of this class that read or send a page.
    pub fn get_page_count(&self) -> usize {
        self.table.0.lock().get_share(self.tier, self.class).page_count
    }

    /// Returns an amount that [`Self::reserve`] grants now.
    pub fn get_available_amount(&self) -> usize {
        self.table
            .0
            .lock()
            .get_share(self.tier, self.class)
            .get_available_amount(self.connection_id)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut state = self.table.0.lock();
        state.release_lease(self);
        if let Some((sender, lease)) = state.admit_waiter(&self.table) {
            drop(state);
            // An error means that the waiter has just ended, and its lease goes to the next one.
            let _ = sender.send(lease);
        }
    }
}
