//! Divides memory and connections among the classes of requests, and each class's share among the
//! connections that use it.
//!
//! Each of `k` connections can always hold `1 / 2k` of a share. A connection gets more only while
//! half of the share is free. If that guarantee needs memory that others hold, the connection that
//! holds the most is closed.
//!
//! Those rules ignore addresses, because one address may stand for many users. If one [`ClientId`] has
//! filled a class, other clients get an additional [`Tier::Overflow`], which is divided by client.
//!
//! Only dropping a lease releases its amount, so work that outlives its connection stays charged.

mod lease;
mod wait_queue;

pub(super) use lease::Lease;

use parking_lot::Mutex;
use rampart_types::api::{ErrorCode, ErrorReply};
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// The denominator of [`ShareLimit::reserved_connection_parts`].
const CONNECTION_PART_COUNT: usize = 64;
/// The overflow of a limit is that limit divided by this.
pub(super) const OVERFLOW_DIVISOR: usize = 16;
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

/// Selects one of the two shares of a class.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tier {
    Main,
    /// For requests that `Main` refuses while another client holds much more of it. It borrows only
    /// connections that are unused, and returns them when `Main` needs them.
    Overflow,
}

/// Distinguishes the connections of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ConnectionId(pub u64);

/// A hash of an IPv4 address or an IPv6 /64, with a random key of this process. It is kept only while
/// its connection or a lease exists. All clients of a proxy have the same one.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct ClientId(pub u32);

impl ClientId {
    pub fn from_address(address: IpAddr) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self(match address.to_canonical() {
            IpAddr::V4(address) => HASHER.hash_one(address),
            IpAddr::V6(address) => HASHER.hash_one(&address.octets()[..8]),
        } as u32)
    }
}

/// What one connection holds of a share.
#[derive(Clone, Copy)]
struct Holder {
    client_id: ClientId,
    amount: usize,
}

/// The sum of one client's holders.
#[derive(Clone, Copy, Default)]
struct ClientUsage {
    connection_count: usize,
    amount: usize,
}

pub(super) type ConnectionMap<T> = HashMap<ConnectionId, T, foldhash::fast::RandomState>;

/// The size of one class's share.
#[derive(Clone, Copy)]
pub(super) struct ShareLimit {
    pub amount: usize,
    /// What a connection may hold while the share has room, however many others use it.
    pub min_connection_amount: usize,
    /// What `amount` counts, for error messages.
    pub unit: &'static str,
    /// The 64ths of the connection limit that no other class can take.
    pub reserved_connection_parts: usize,
    /// The class gets unreserved connections while fewer 64ths than this are in use by all classes.
    pub shedding_connection_parts: usize,
}

struct Share {
    tier: Tier,
    limit: ShareLimit,
    used_amount: usize,
    /// The amount of each connection that holds any.
    holders: ConnectionMap<Holder>,
    clients: HashMap<ClientId, ClientUsage, foldhash::fast::RandomState>,
    /// What connections that were closed to make room have not released yet. It is not a part of
    /// `used_amount`, and no further one is closed while it is half of the limit.
    evicted_amount: usize,
    /// The requests that wait for their body, by the time of their last progress.
    uploads: BTreeSet<(Instant, ConnectionId)>,
    /// The leases on which [`Lease::start_page`] was called.
    page_count: usize,
}

struct Connection {
    client_id: ClientId,
    lease_count: usize,
    /// When `lease_count` last became 0.
    idle_since: Instant,
    /// Dropping it closes the connection.
    _close_signal: oneshot::Sender<()>,
}

struct TableState {
    /// Indexed by [`Tier`] and [`RequestClass`].
    shares: [[Share; RequestClass::ALL.len()]; 2],
    max_connection_count: usize,
    connections: ConnectionMap<Connection>,
    /// The connections without an admitted request, longest idle first.
    idle_connections: BTreeSet<(Instant, ConnectionId)>,
    /// The accepted sockets that wait for another one to close.
    waiting_socket_count: usize,
    lease_waiters: VecDeque<wait_queue::LeaseWaiter>,
    last_id: ConnectionId,
}

/// The shares of all classes, and the open connections.
pub(super) struct ShareTable(Mutex<TableState>);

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
        let create_share = |tier, limit: ShareLimit| Share {
            tier,
            limit: match tier {
                Tier::Main => limit,
                Tier::Overflow => ShareLimit { amount: limit.amount / OVERFLOW_DIVISOR, ..limit },
            },
            used_amount: 0,
            holders: HashMap::default(),
            clients: HashMap::default(),
            evicted_amount: 0,
            uploads: BTreeSet::new(),
            page_count: 0,
        };
        Arc::new(Self(Mutex::new(TableState {
            shares: [Tier::Main, Tier::Overflow]
                .map(|tier| RequestClass::ALL.map(|class| create_share(tier, get_limit(class)))),
            max_connection_count,
            connections: HashMap::default(),
            idle_connections: BTreeSet::new(),
            waiting_socket_count: 0,
            lease_waiters: VecDeque::new(),
            last_id: ConnectionId(0),
        })))
    }

    /// Adds an idle connection, which must close when the receiver completes.
    pub fn add_connection(&self, client_id: ClientId) -> (ConnectionId, oneshot::Receiver<()>) {
        let mut state = self.0.lock();
        state.last_id.0 += 1;
        let (id, idle_since, (sender, receiver)) =
            (state.last_id, Instant::now(), oneshot::channel());
        let connection =
            Connection { client_id, lease_count: 0, idle_since, _close_signal: sender };
        state.connections.insert(id, connection);
        state.idle_connections.insert((idle_since, id));
        if state.connections.len() > state.max_connection_count {
            state.lease_waiters.clear();
        }
        (id, receiver)
    }

    /// Closes the longest idle connection, if it has been idle for [`MIN_IDLE_DURATION`] at `now`.
    /// Returns whether it has closed one.
    pub fn close_idle_connection(&self, now: Instant) -> bool {
        let mut state = self.0.lock();
        let longest_idle = state.idle_connections.first().copied();
        state.close_if_idle(longest_idle, now)
    }

    /// Like [`Self::close_idle_connection`], among the connections `ids`.
    pub fn close_idle_connection_among(
        &self,
        ids: impl Iterator<Item = ConnectionId>,
        now: Instant,
    ) -> bool {
        let mut state = self.0.lock();
        let get_key = |id| {
            let connection = state.connections.get(&id)?;
            (connection.lease_count == 0).then_some((connection.idle_since, id))
        };
        let longest_idle = ids.filter_map(get_key).min();
        state.close_if_idle(longest_idle, now)
    }

    /// Closes the newest of the connections `ids` of the client that has the most, if it has at least
    /// two more than the client of `new_id`. Returns whether it has closed one.
    pub fn close_excess_connection_among(
        &self,
        ids: impl Iterator<Item = ConnectionId>,
        new_id: ConnectionId,
    ) -> bool {
        let mut state = self.0.lock();
        let excess_id = state.find_excess_connection(ids, new_id, 1);
        excess_id.map(|id| state.remove_connection(id)).is_some()
    }

    /// Returns whether some client has over `margin` more of `ids` than the client of `new_id`.
    pub fn has_larger_client_among(
        &self,
        ids: impl Iterator<Item = ConnectionId>,
        new_id: ConnectionId,
        margin: usize,
    ) -> bool {
        self.0.lock().find_excess_connection(ids, new_id, margin).is_some()
    }

    /// Awaits the `permit` of an accepted socket. Meanwhile no request restarts the idle time of its
    /// connection, so frequent requests cannot keep all sockets.
    pub async fn wait_for_socket<T>(&self, permit: impl Future<Output = T>) -> T {
        self.0.lock().waiting_socket_count += 1;
        let _guard = scopeguard::guard((), |()| self.0.lock().waiting_socket_count -= 1);
        permit.await
    }

    /// Returns whether a spare socket is in use, or a call of [`Self::wait_for_socket`] is waiting.
    pub fn is_socket_needed(&self) -> bool {
        let state = self.0.lock();
        state.connections.len() > state.max_connection_count || state.waiting_socket_count > 0
    }

    /// Closes a connection. Its leases stay charged until they are dropped.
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
        self.0.lock().create_lease(self, class, connection_id, amount)
    }

    pub fn get_connection_count(&self) -> usize {
        self.0.lock().connections.len()
    }

    pub fn get_used_amount(&self, class: RequestClass) -> usize {
        self.0.lock().shares.iter().map(|shares| shares[class as usize].used_amount).sum()
    }
}

impl Share {
    fn get_available_amount(&self, id: ConnectionId) -> usize {
        let Some(holder) = self.holders.get(&id) else { return 0 };
        let half = self.limit.amount / 2;
        let divisor = match self.tier {
            Tier::Main => self.holders.len(),
            Tier::Overflow => self.clients.len() * self.clients[&holder.client_id].connection_count,
        };
        let guaranteed_amount = (half / divisor).max(self.limit.min_connection_amount);
        half.saturating_sub(self.used_amount).max(guaranteed_amount.saturating_sub(holder.amount))
    }

    /// Adds or replaces the holder `id`.
    fn insert_holder(&mut self, id: ConnectionId, holder: Holder) {
        self.remove_holder(id);
        self.holders.insert(id, holder);
        self.used_amount += holder.amount;
        let usage = self.clients.entry(holder.client_id).or_default();
        usage.connection_count += 1;
        usage.amount += holder.amount;
    }

    fn remove_holder(&mut self, id: ConnectionId) -> Option<Holder> {
        let holder = self.holders.remove(&id)?;
        self.used_amount -= holder.amount;
        let usage = self.clients.get_mut(&holder.client_id).expect("each holder has a client");
        usage.connection_count -= 1;
        usage.amount -= holder.amount;
        if usage.connection_count == 0 {
            self.clients.remove(&holder.client_id);
        }
        Some(holder)
    }

    fn release_amount(&mut self, id: ConnectionId, amount: usize) {
        if amount == 0 {
            return;
        }
        match self.remove_holder(id) {
            None => self.evicted_amount -= amount,
            Some(holder) if holder.amount > amount => {
                self.insert_holder(id, Holder { amount: holder.amount - amount, ..holder });
            }
            Some(_) => {}
        }
    }

    /// Returns the client with the highest `get_usage`, if that exceeds the one of `client_id` by
    /// more than `increment`.
    fn find_larger_client(
        &self,
        client_id: ClientId,
        increment: usize,
        get_usage: fn(&ClientUsage) -> usize,
    ) -> Option<ClientId> {
        let (other_id, usage) = self.clients.iter().max_by_key(|(_, usage)| get_usage(usage))?;
        let new_usage = self.clients.get(&client_id).map_or(0, get_usage) + increment;
        (get_usage(usage) > new_usage).then_some(*other_id)
    }

    /// Returns the amount and the ID of the largest holder, and the newest of equal ones. `Some`
    /// restricts the search to one client.
    fn find_largest_holder(&self, client_id: Option<ClientId>) -> Option<(usize, ConnectionId)> {
        (self.holders.iter())
            .filter(|(_, holder)| client_id.is_none_or(|it| it == holder.client_id))
            .map(|(id, holder)| (holder.amount, *id))
            .max()
    }

    /// Returns the connection to close so that `holder` can get the last `increment` of its amount.
    fn select_eviction(&self, holder: Holder, increment: usize) -> Option<ConnectionId> {
        let client_id = (self.tier == Tier::Overflow).then_some(holder.client_id);
        let other_id =
            client_id.and_then(|id| self.find_larger_client(id, increment, |it| it.amount));
        let (amount, id) = self.find_largest_holder(other_id.or(client_id))?;
        (self.may_evict() && (other_id.is_some() || amount > holder.amount)).then_some(id)
    }

    fn may_evict(&self) -> bool {
        self.evicted_amount < self.limit.amount / 2
    }

    fn build_refusal(&self) -> ErrorReply {
        let ShareLimit { amount, unit, .. } = self.limit;
        let message = format!("this connection's part of the limit of {amount} {unit} is in use");
        ErrorReply::new(ErrorCode::Overloaded, message)
    }
}

impl TableState {
    fn get_share(&mut self, tier: Tier, class: RequestClass) -> &mut Share {
        &mut self.shares[tier as usize][class as usize]
    }

    /// Returns the tier that has granted `amount`.
    fn reserve_with_overflow(
        &mut self,
        class: RequestClass,
        id: ConnectionId,
        amount: usize,
    ) -> Result<Tier, ErrorReply> {
        let Err(error) = self.reserve(Tier::Main, class, id, amount) else { return Ok(Tier::Main) };
        let client_id = self.connections.get(&id).map(|it| it.client_id);
        let share = self.get_share(Tier::Main, class);
        let margin = share.used_amount / OVERFLOW_DIVISOR;
        let is_granted = class != RequestClass::Refusal
            && client_id
                .and_then(|id| share.find_larger_client(id, margin, |it| it.amount))
                .is_some()
            && self.reserve(Tier::Overflow, class, id, amount).is_ok();
        if is_granted { Ok(Tier::Overflow) } else { Err(error) }
    }

    fn reserve(
        &mut self,
        tier: Tier,
        class: RequestClass,
        id: ConnectionId,
        amount: usize,
    ) -> Result<(), ErrorReply> {
        let share = &self.shares[tier as usize][class as usize];
        let holder = match (share.holders.get(&id), self.connections.get(&id)) {
            (Some(holder), _) if amount <= share.get_available_amount(id) => {
                Holder { amount: holder.amount + amount, ..*holder }
            }
            (None, Some(&Connection { client_id, .. })) => {
                if self.check_new_holder(tier, class).is_err() {
                    self.evict_for_new_holder(tier, class, client_id, Instant::now());
                    self.check_new_holder(tier, class)?;
                }
                Holder { client_id, amount }
            }
            _ => return Err(share.build_refusal()),
        };
        loop {
            let share = self.get_share(tier, class);
            if share.used_amount + amount <= share.limit.amount {
                share.insert_holder(id, holder);
                self.reclaim_connection();
                return Ok(());
            }
            let evicted_id =
                share.select_eviction(holder, amount).ok_or_else(|| share.build_refusal())?;
            self.evict_holder(tier, class, evicted_id);
        }
    }

    /// Returns the number of holders in both tiers, without those of refusals.
    fn count_holders(&self) -> usize {
        let shares = self.shares.iter().flat_map(|it| &it[..RequestClass::Refusal as usize]);
        shares.map(|share| share.holders.len()).sum()
    }

    /// Evicts a holder of the overflow if the main tier has taken the connection that it borrowed.
    fn reclaim_connection(&mut self) {
        let find_holder = |class| {
            let share = &self.shares[Tier::Overflow as usize][class as usize];
            Some((class, share.find_largest_holder(None)?.1))
        };
        if self.count_holders() > self.max_connection_count
            && let Some((class, id)) = RequestClass::ALL.into_iter().rev().find_map(find_holder)
        {
            self.evict_holder(Tier::Overflow, class, id);
        }
    }

    /// Checks that `class` may use one more connection: a reserved one, or one that no class has
    /// reserved. The overflow may use any that is free.
    fn check_new_holder(&self, tier: Tier, class: RequestClass) -> Result<(), ErrorReply> {
        let limit = self.max_connection_count;
        let count_reserved =
            |share: &Share| limit * share.limit.reserved_connection_parts / CONNECTION_PART_COUNT;
        let shares = self.shares[Tier::Main as usize][..RequestClass::Refusal as usize].iter();
        let used_count: usize = shares.clone().map(|share| share.holders.len()).sum();
        let taken_count: usize =
            shares.map(|share| share.holders.len().max(count_reserved(share))).sum();
        let share = &self.shares[tier as usize][class as usize];
        let has_room = match tier {
            Tier::Main => {
                class == RequestClass::Refusal
                    || share.holders.len() < count_reserved(share)
                    || taken_count < limit
                        && used_count * CONNECTION_PART_COUNT
                            < limit * share.limit.shedding_connection_parts
            }
            Tier::Overflow => {
                share.holders.len() < limit / OVERFLOW_DIVISOR
                    && self.count_holders() < limit
                    && share.evicted_amount < share.limit.amount
            }
        };
        if !has_room {
            let message =
                format!("requests of this kind use their part of the limit of {limit} connections");
            return Err(ErrorReply::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    fn remove_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.remove(&id) else { return };
        self.idle_connections.remove(&(connection.idle_since, id));
    }

    /// Returns the newest of the connections `ids` of the client that has the most, if it has over
    /// `margin` more than the client of `new_id`.
    fn find_excess_connection(
        &self,
        ids: impl Iterator<Item = ConnectionId>,
        new_id: ConnectionId,
        margin: usize,
    ) -> Option<ConnectionId> {
        let get_client_id = |id| self.connections.get(&id).map(|it| it.client_id);
        let mut clients = HashMap::<_, _, foldhash::fast::RandomState>::default();
        for (client_id, id) in ids.filter_map(|id| Some((get_client_id(id)?, id))) {
            let (count, newest_id) = clients.entry(client_id).or_insert((0, id));
            (*count, *newest_id) = (*count + 1, id.max(*newest_id));
        }
        let own_count = get_client_id(new_id).and_then(|it| clients.get(&it)).map_or(0, |it| it.0);
        let (count, id) = clients.into_values().max()?;
        (count > own_count + margin).then_some(id)
    }

    fn close_if_idle(&mut self, candidate: Option<(Instant, ConnectionId)>, now: Instant) -> bool {
        let candidate = candidate.filter(|(idle_since, _)| now >= *idle_since + MIN_IDLE_DURATION);
        candidate.map(|(_, id)| self.remove_connection(id)).is_some()
    }

    /// Closes the connection `id`, and gives its part of the share of `class` to others at once.
    fn evict_holder(&mut self, tier: Tier, class: RequestClass, id: ConnectionId) {
        self.remove_connection(id);
        let share = self.get_share(tier, class);
        let amount = share.remove_holder(id).map_or(0, |holder| holder.amount);
        share.evicted_amount += amount;
    }

    /// Evicts the holder whose body has stalled longest, if for [`MIN_IDLE_DURATION`] at `now`. The
    /// overflow otherwise evicts one of a client with at least two connections more than `client_id`.
    fn evict_for_new_holder(
        &mut self,
        tier: Tier,
        class: RequestClass,
        client_id: ClientId,
        now: Instant,
    ) {
        let share = self.get_share(tier, class);
        if !share.may_evict() {
            return;
        }
        if let Some(&(progressed_at, id)) = share.uploads.first()
            && now >= progressed_at + MIN_IDLE_DURATION
        {
            share.uploads.pop_first();
            self.evict_holder(tier, class, id);
        } else if tier == Tier::Overflow
            && let Some(other_id) = share.find_larger_client(client_id, 1, |it| it.connection_count)
            && let Some((_, id)) = share.find_largest_holder(Some(other_id))
        {
            self.evict_holder(tier, class, id);
        }
    }
}

#[cfg(test)]
mod tests;
#[cfg(test)]
pub(super) use tests::{create_default_table, create_test_lease};
