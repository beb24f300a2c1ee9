//! Divides memory and connections among the classes of requests, and each class's share among the
//! connections that use it.
//!
//! Each of `k` connections can always hold `1 / 2k` of a share. A connection gets more only while
//! half of the share is free. If that guarantee needs memory that others hold, the connection that
//! holds the most is closed. No rule uses client addresses, which a proxy hides.

use parking_lot::Mutex;
use rampart_types::api::{ErrorCode, ErrorReply};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// The denominator of [`ShareLimit::reserved_connection_parts`].
const CONNECTION_PART_COUNT: usize = 64;
/// A connection is not replaced sooner, because its request may be on the way or not read yet.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

/// A kind of request that has its own share of each resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestClass {
    Write,
    Stream,
    /// A page that starts near the end of the log.
    LivePage,
    PointRead,
    /// Older pages, and other replies that may be large.
    History,
    Health,
    /// The 429 reply to a request that its own class has refused.
    Refusal,
}

/// Distinguishes the connections of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ConnectionId(pub u64);

pub(super) type ConnectionMap<T> = HashMap<ConnectionId, T, foldhash::fast::RandomState>;

/// The size of one class's share.
#[derive(Clone, Copy)]
pub(super) struct ShareLimit {
    pub amount: usize,
    /// What `amount` counts, for error messages.
    pub unit: &'static str,
    /// The 64ths of the connection limit that no other class can take.
    pub reserved_connection_parts: usize,
    /// The class gets unreserved connections while fewer 64ths than this are in use by all classes.
    pub shedding_connection_parts: usize,
}

struct Share {
    limit: ShareLimit,
    used_amount: usize,
    /// The amount of each connection that holds any.
    holders: ConnectionMap<usize>,
}

struct Connection {
    lease_count: usize,
    /// When `lease_count` last became 0.
    idle_since: Instant,
    /// Dropping it closes the connection.
    _close_signal: oneshot::Sender<()>,
}

struct TableState {
    /// Indexed by [`RequestClass`].
    shares: [Share; RequestClass::ALL.len()],
    max_connection_count: usize,
    connections: ConnectionMap<Connection>,
    /// The connections without an admitted request, longest idle first.
    idle_connections: BTreeSet<(Instant, ConnectionId)>,
    last_id: ConnectionId,
}

/// The shares of all classes, and the open connections.
pub(super) struct ShareTable(Mutex<TableState>);

/// What one request holds of its class's share, until the last byte of its reply is written.
pub(super) struct Lease {
    table: Arc<ShareTable>,
    pub class: RequestClass,
    pub connection_id: ConnectionId,
    amount: AtomicUsize,
}

impl RequestClass {
    pub const ALL: [Self; 7] = [
        Self::Write,
        Self::Stream,
        Self::LivePage,
        Self::PointRead,
        Self::History,
        Self::Health,
        Self::Refusal,
    ];
}

impl ShareTable {
    /// Returns a table in which at most `max_connection_count` connections have admitted requests.
    pub fn new(
        max_connection_count: usize,
        get_limit: impl Fn(RequestClass) -> ShareLimit,
    ) -> Arc<Self> {
        let create_share =
            |class| Share { limit: get_limit(class), used_amount: 0, holders: HashMap::default() };
        Arc::new(Self(Mutex::new(TableState {
            shares: RequestClass::ALL.map(create_share),
            max_connection_count,
            connections: HashMap::default(),
            idle_connections: BTreeSet::new(),
            last_id: ConnectionId(0),
        })))
    }

    /// Adds an idle connection, which must close when the receiver completes.
    pub fn add_connection(&self) -> (ConnectionId, oneshot::Receiver<()>) {
        let mut state = self.0.lock();
        state.last_id.0 += 1;
        let (id, idle_since, (sender, receiver)) =
            (state.last_id, Instant::now(), oneshot::channel());
        let connection = Connection { lease_count: 0, idle_since, _close_signal: sender };
        state.connections.insert(id, connection);
        state.idle_connections.insert((idle_since, id));
        (id, receiver)
    }

    /// Closes the longest idle connection, if it has been idle for [`MIN_IDLE_DURATION`] at `now`.
    pub fn close_idle_connection(&self, now: Instant) {
        let mut state = self.0.lock();
        if let Some(&(idle_since, id)) = state.idle_connections.first()
            && now >= idle_since + MIN_IDLE_DURATION
        {
            state.remove_connection(id);
        }
    }

    /// Removes a connection, and releases all that it holds.
    pub fn remove_connection(&self, id: ConnectionId) {
        self.0.lock().remove_connection(id);
    }

    /// Admits a request that needs `amount > 0` of the share of `class`.
    pub fn acquire_lease(
        self: &Arc<Self>,
        class: RequestClass,
        connection_id: ConnectionId,
        amount: usize,
    ) -> Result<Arc<Lease>, ErrorReply> {
        let state = &mut *self.0.lock();
        state.reserve(class, connection_id, amount)?;
        if class != RequestClass::Refusal
            && let Some(connection) = state.connections.get_mut(&connection_id)
        {
            connection.lease_count += 1;
            state.idle_connections.remove(&(connection.idle_since, connection_id));
        }
        Ok(Arc::new(Lease { table: self.clone(), class, connection_id, amount: amount.into() }))
    }

    pub fn get_connection_count(&self) -> usize {
        self.0.lock().connections.len()
    }

    pub fn get_used_amount(&self, class: RequestClass) -> usize {
        self.0.lock().shares[class as usize].used_amount
    }

    /// Returns the number of connections that hold a part of the share of `class`.
    pub fn get_holder_count(&self, class: RequestClass) -> usize {
        self.0.lock().shares[class as usize].holders.len()
    }
}

impl Share {
    fn get_available_amount(&self, id: ConnectionId) -> usize {
        let Some(held_amount) = self.holders.get(&id) else { return 0 };
        let half = self.limit.amount / 2;
        let guaranteed_amount = half / self.holders.len();
        half.saturating_sub(self.used_amount).max(guaranteed_amount.saturating_sub(*held_amount))
    }

    fn build_refusal(&self) -> ErrorReply {
        let ShareLimit { amount, unit, .. } = self.limit;
        let message = format!("this connection's part of the limit of {amount} {unit} is in use");
        ErrorReply::new(ErrorCode::Overloaded, message)
    }
}

impl TableState {
    fn reserve(
        &mut self,
        class: RequestClass,
        id: ConnectionId,
        amount: usize,
    ) -> Result<(), ErrorReply> {
        let share = &self.shares[class as usize];
        let new_amount = amount + share.holders.get(&id).unwrap_or(&0);
        if !share.holders.contains_key(&id) {
            self.check_new_holder(class, id)?;
        } else if amount > share.get_available_amount(id) {
            return Err(share.build_refusal());
        }
        loop {
            let share = &mut self.shares[class as usize];
            if share.used_amount + amount <= share.limit.amount {
                share.used_amount += amount;
                share.holders.insert(id, new_amount);
                return Ok(());
            }
            match share.holders.iter().max_by_key(|(_, held_amount)| **held_amount) {
                Some((&largest_id, &held_amount)) if held_amount > new_amount => {
                    self.remove_connection(largest_id)
                }
                _ => return Err(share.build_refusal()),
            }
        }
    }

    /// Checks that `class` may use one more connection: a reserved one, or one that no class has
    /// reserved.
    fn check_new_holder(&self, class: RequestClass, id: ConnectionId) -> Result<(), ErrorReply> {
        let limit = self.max_connection_count;
        let count_reserved =
            |share: &Share| limit * share.limit.reserved_connection_parts / CONNECTION_PART_COUNT;
        let shares = self.shares[..RequestClass::Refusal as usize].iter();
        let used_count: usize = shares.clone().map(|share| share.holders.len()).sum();
        let taken_count: usize =
            shares.map(|share| share.holders.len().max(count_reserved(share))).sum();
        let share = &self.shares[class as usize];
        let has_room = class == RequestClass::Refusal
            || share.holders.len() < count_reserved(share)
            || taken_count < limit
                && used_count * CONNECTION_PART_COUNT
                    < limit * share.limit.shedding_connection_parts;
        if !has_room || !self.connections.contains_key(&id) {
            let message =
                format!("requests of this kind use their part of the limit of {limit} connections");
            return Err(ErrorReply::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    fn remove_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.remove(&id) else { return };
        self.idle_connections.remove(&(connection.idle_since, id));
        for share in &mut self.shares {
            share.used_amount -= share.holders.remove(&id).unwrap_or(0);
        }
    }
}

impl Lease {
    /// Adds `amount` to the lease.
    pub fn reserve(&self, amount: usize) -> Result<(), ErrorReply> {
        self.table.0.lock().reserve(self.class, self.connection_id, amount)?;
        self.amount.fetch_add(amount, Relaxed);
        Ok(())
    }

    /// Returns the largest amount that [`Self::reserve`] grants now.
    pub fn get_available_amount(&self) -> usize {
        self.table.0.lock().shares[self.class as usize].get_available_amount(self.connection_id)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let (state, id) = (&mut *self.table.0.lock(), self.connection_id);
        let Some(connection) = state.connections.get_mut(&id) else { return };
        let (share, amount) = (&mut state.shares[self.class as usize], *self.amount.get_mut());
        share.used_amount -= amount;
        let held_amount = share.holders.remove(&id).expect("a lease makes its connection a holder");
        if held_amount > amount {
            share.holders.insert(id, held_amount - amount);
        }
        if self.class == RequestClass::Refusal {
            return;
        }
        connection.lease_count -= 1;
        if connection.lease_count == 0 {
            connection.idle_since = Instant::now();
            state.idle_connections.insert((connection.idle_since, id));
        }
    }
}

#[cfg(test)]
mod tests;
