//! Gets pruned stripes from the ledger for readers, which share `history_bytes_per_second` equally (H4).

use crate::ServerHandle;
use parking_lot::Mutex;
use rampart_core::ledger::{LedgerInput, SealedStripe};
use rampart_types::Position;
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};
use tokio::sync::{self, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep_until, timeout};

/// The limit on the stripes that the ledger fetches for readers at once.
const MAX_FETCH_COUNT: usize = 4;
/// The encoded size of the cached stripes, besides the newest. Decoded, they take about three times that.
const MAX_CACHED_BYTES: usize = 16 << 20;
/// A stripe leaves the cache after one to two times this duration without a read.
const IDLE_STRIPE_LIFETIME: Duration = Duration::from_secs(30);
/// The least that a stripe is charged, also one that the peers have not supplied.
const MIN_CHARGE_BYTES: usize = 4 << 10;
/// After an idle time, the budget of this time may be spent at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// The limit on a reader's wait for its turn. The ledger ends a fetch that receives no data.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for which a stripe with a missing body is served. An upstream server can regain that
/// body without notice.
const INCOMPLETE_STRIPE_LIFETIME: Duration = Duration::from_secs(2);
/// The requester of [`ServerHandle::read_stripe`], which is no connection.
const LOCAL_REQUESTER: u64 = u64::MAX;

/// `None` until the ledger has answered.
type FetchResult = Option<Option<Arc<SealedStripe>>>;

struct CachedStripe {
    stripe: Arc<SealedStripe>,
    received_at: Instant,
    used_at: Instant,
    /// The log's body revision at the start of the fetch.
    body_revision: u64,
}

impl CachedStripe {
    /// Returns whether the reasons for its stubs still hold at `body_revision` (E2).
    fn has_valid_stubs(&self, body_revision: u64) -> bool {
        self.stripe.is_canonical
            || self.body_revision == body_revision
                && self.received_at.elapsed() < INCOMPLETE_STRIPE_LIFETIME
    }
}

struct Fetch {
    sender: watch::Sender<FetchResult>,
    body_revision: u64,
    /// A fetch keeps it after its readers have gone.
    _permit: OwnedSemaphorePermit,
}

struct State {
    /// The most recently used one is last.
    cache: VecDeque<CachedStripe>,
    /// By the stripe's first position.
    fetches: BTreeMap<Position, Fetch>,
    /// The earliest start of the next fetch of each requester that is waiting or in debt.
    requesters: BTreeMap<u64, Arc<sync::Mutex<Instant>>>,
    /// The earliest start of any fetch.
    next_fetch_at: Instant,
}

pub(crate) struct OldStripes {
    state: Mutex<State>,
    /// Its queue is in order of arrival, and has each requester at most once.
    permits: Arc<Semaphore>,
    bytes_per_second: u64,
}

impl OldStripes {
    pub fn new(bytes_per_second: u64) -> Self {
        let (cache, fetches, requesters) = Default::default();
        let state = State { cache, fetches, requesters, next_fetch_at: Instant::now() };
        Self {
            state: state.into(),
            permits: Semaphore::new(MAX_FETCH_COUNT).into(),
            bytes_per_second,
        }
    }

    fn compute_charge(&self, stripe: Option<&SealedStripe>) -> Duration {
        let byte_count = stripe.map_or(0, |it| it.bytes.len()).max(MIN_CHARGE_BYTES);
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64)
    }

    /// Takes the ledger's answer for the stripe that starts at `position`.
    pub fn complete_fetch(&self, position: Position, stripe: Option<Arc<SealedStripe>>) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.next_fetch_at =
            state.next_fetch_at.max(now.checked_sub(BURST_DURATION).unwrap_or(now))
                + self.compute_charge(stripe.as_deref());
        let mut byte_count: usize = state.cache.iter().map(|it| it.stripe.bytes.len()).sum();
        while let Some(evicted) = state.cache.pop_front_if(|_| byte_count > MAX_CACHED_BYTES) {
            byte_count -= evicted.stripe.bytes.len();
        }
        if let Some(Fetch { sender, body_revision, .. }) = state.fetches.remove(&position) {
            let build_row =
                |stripe| CachedStripe { stripe, received_at: now, used_at: now, body_revision };
            state.cache.extend(stripe.clone().map(build_row));
            sender.send_replace(Some(stripe));
        }
    }

    /// Runs until it is dropped. Without it, rare old reads would fill the cache over years.
    pub async fn evict_idle_stripes(&self) {
        loop {
            tokio::time::sleep(IDLE_STRIPE_LIFETIME).await;
            self.state.lock().cache.retain(|it| it.used_at.elapsed() < IDLE_STRIPE_LIFETIME);
        }
    }

    /// Returns a stripe that is cached or being fetched, unless `is_usable` rejects the cached one.
    fn find_stripe(
        &self,
        position: Position,
        is_usable: impl Fn(&CachedStripe) -> bool,
    ) -> Option<watch::Receiver<FetchResult>> {
        let state = &mut *self.state.lock();
        let index =
            state.cache.iter().rposition(|it| *it.stripe.get_positions().start() == position);
        match index.and_then(|index| state.cache.remove(index)).filter(|it| is_usable(it)) {
            Some(cached) => {
                let stripe = cached.stripe.clone();
                state.cache.push_back(CachedStripe { used_at: Instant::now(), ..cached });
                Some(watch::channel(Some(Some(stripe))).1)
            }
            None => state.fetches.get(&position).map(|it| it.sender.subscribe()),
        }
    }

    /// Returns the stripe that starts at `position`, and calls `start_fetch` at the turn of `requester` if it has to.
    async fn read_stripe(
        &self,
        (requester, position): (u64, Position),
        body_revision: u64,
        is_usable: impl Fn(&CachedStripe) -> bool,
        start_fetch: impl FnOnce(),
    ) -> Option<Arc<SealedStripe>> {
        if let Some(receiver) = self.find_stripe(position, &is_usable) {
            return receive_stripe(receiver).await;
        }
        let turn = self.register_requester(requester);
        let mut next_turn_at = turn.lock().await;
        wait_until(*next_turn_at).await;
        let permit = self.permits.clone().acquire_owned().await.ok()?;
        let next_fetch_at = self.state.lock().next_fetch_at;
        wait_until(next_fetch_at).await;
        if let Some(receiver) = self.find_stripe(position, &is_usable) {
            drop(permit);
            return receive_stripe(receiver).await;
        }
        let started_at = Instant::now();
        let receiver = {
            let fetches = &mut self.state.lock().fetches;
            let fetch = Fetch { sender: watch::Sender::new(None), body_revision, _permit: permit };
            fetches.entry(position).or_insert(fetch).sender.subscribe()
        };
        start_fetch();
        let stripe = receive_stripe(receiver).await;
        // The others get as many bytes before this requester's next turn.
        let is_waiting = |it: &&Arc<_>| Arc::strong_count(it) > 1;
        let other_count = self.state.lock().requesters.values().filter(is_waiting).count() - 1;
        *next_turn_at = started_at + self.compute_charge(stripe.as_deref()) * other_count as u32;
        stripe
    }

    /// Awaits `read` for [`READ_TIMEOUT`], and then for as long as the ledger fetches the stripe at `position`.
    async fn wait_for_read<T>(
        &self,
        position: Position,
        read: impl Future<Output = Option<T>>,
        is_ledger_running: impl Fn() -> bool,
    ) -> Option<T> {
        let mut read = std::pin::pin!(read);
        loop {
            match timeout(READ_TIMEOUT, &mut read).await {
                Ok(result) => return result,
                Err(_)
                    if is_ledger_running() && self.state.lock().fetches.contains_key(&position) => {
                }
                Err(_) => return None,
            }
        }
    }

    fn register_requester(&self, requester: u64) -> Arc<sync::Mutex<Instant>> {
        let (requesters, now) = (&mut self.state.lock().requesters, Instant::now());
        requesters
            .retain(|_, it| Arc::strong_count(it) > 1 || it.try_lock().is_ok_and(|it| *it > now));
        requesters.entry(requester).or_insert_with(|| Arc::new(now.into())).clone()
    }
}

/// Unlike a timer, it does not wait for the next millisecond if `time` has passed.
async fn wait_until(time: Instant) {
    if Instant::now() < time {
        sleep_until(time).await;
    }
}

async fn receive_stripe(mut receiver: watch::Receiver<FetchResult>) -> Option<Arc<SealedStripe>> {
    receiver.wait_for(Option::is_some).await.ok()?.clone()?
}

impl ServerHandle {
    /// Returns the sealed stripe with `position`, or `None` if the peers have not supplied it in time.
    /// It may have bodies that must not be served: read it through [`rampart_storage::LogReader::with_old_stripes`].
    pub async fn read_stripe(&self, position: Position) -> Option<Arc<SealedStripe>> {
        self.read_stripe_for(LOCAL_REQUESTER, position).await
    }

    /// Like [`Self::read_stripe`], at the expense of `requester`.
    pub(crate) async fn read_stripe_for(
        &self,
        requester: u64,
        position: Position,
    ) -> Option<Arc<SealedStripe>> {
        let entry_count = self.get_federation().get_parameters().stripe_entry_count;
        let (position, inbox) = (position - (position.0 - 1) % entry_count, &self.0.inboxes.ledger);
        if inbox.is_closed() {
            return None;
        }
        let log = self.get_log_reader();
        let is_usable = |it: &CachedStripe| {
            log.is_latest_stripe(&it.stripe) && it.has_valid_stubs(log.get_body_revision())
        };
        let start_fetch = || inbox.push(LedgerInput::ReadStripe(position).into());
        let read = self.0.old_stripes.read_stripe(
            (requester, position),
            log.get_body_revision(),
            is_usable,
            start_fetch,
        );
        let is_ledger_running = || !inbox.is_closed() && self.get_halt_reason().is_none();
        self.0.old_stripes.wait_for_read(position, read, is_ledger_running).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use rampart_types::{
        AccountKey, Day, Digest, Entry, EntryContent, Event, EventHeader, EventKind, Seal, Verdict,
    };

    /// Returns a stripe of the one entry at `position`.
    fn build_stripe(position: Position) -> Arc<SealedStripe> {
        let (account, kind) = (AccountKey([1; 32]), EventKind::Vote);
        let header =
            EventHeader { account, kind, expiry_position: position, nonce: Default::default() };
        let event = Event::new(&Default::default(), &header, &[], |_| Default::default()).unwrap();
        let content = EntryContent::Event { event, verdict: Verdict::Accepted };
        let seal = Seal {
            segment_index: 0,
            first_position: position,
            last_position: position,
            generation: Position(0),
            table_digest: Digest::default(),
            manifest_digest: Digest::default(),
        };
        let entries = vec![Entry { position, day: Day(0), content }];
        SealedStripe::build_with_root(seal, entries, Default::default(), true).0.into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_stripe_leaves_memory_within_a_minute_of_its_last_read() {
        let stripes = OldStripes::new(1 << 20);
        let read = async |position, stripe| {
            let start_fetch = || stripes.complete_fetch(position, stripe);
            let stripe = stripes.read_stripe((0, position), 0, |_| true, start_fetch).await;
            Arc::downgrade(&stripe.expect("the stripe is cached or supplied"))
        };
        let check_cache = async {
            let idle = read(Position(1), Some(build_stripe(Position(1)))).await;
            let used = read(Position(2), Some(build_stripe(Position(2)))).await;
            for _ in 0..3 {
                tokio::time::sleep(Duration::from_secs(21)).await;
                read(Position(2), None).await;
            }
            assert_eq!([idle.strong_count(), used.strong_count()], [0, 1]);
        };
        tokio::select! {
            () = stripes.evict_idle_stripes() => unreachable!("it never returns"),
            () = check_cache => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_waits_for_a_running_fetch_but_not_for_a_turn_beyond_the_timeout() {
        let (stripes, started_at) = (OldStripes::new(1 << 20), Instant::now());
        let read = async |index| {
            let read = stripes.read_stripe((index, Position(index)), 0, |_| true, || {});
            stripes.wait_for_read(Position(index), read, || true).await;
            started_at.elapsed().as_secs()
        };
        let complete_fetches = async {
            tokio::time::sleep(Duration::from_secs(150)).await;
            (0..4).for_each(|index| stripes.complete_fetch(Position(index), None));
        };
        let (seconds, ()) = tokio::join!(join_all((0..5).map(read)), complete_fetches);
        assert_eq!(seconds, [150, 150, 150, 150, 60]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_requester_with_many_reads_delays_another_by_few_turns_and_the_rate_holds() {
        let (stripes, started_at) = (OldStripes::new(MIN_CHARGE_BYTES as u64), Instant::now());
        let read = async |requester, index| {
            let start_fetch = || stripes.complete_fetch(Position(index), None);
            stripes.read_stripe((requester, Position(index)), 0, |_| true, start_fetch).await;
            started_at.elapsed().as_secs()
        };
        let read_later = async {
            tokio::time::sleep(Duration::from_secs(10)).await;
            join_all((100..110).map(|index| read(1, index))).await
        };
        let (flood, others) =
            tokio::join!(join_all((0..100).map(|index| read(0, index))), read_later);
        assert!(others[0] <= 12 && others[9] <= 32, "{others:?}");
        assert!((107..=112).contains(&flood[99]), "{flood:?}");
    }
}
