//! Fetches batches that did not arrive from their authors (B2).

use super::batch_store::{BatchStore, Proposal};
use super::committer::{Committer, OrderedBatch};
use super::{ConsensusMessage, environment::Environment, peers::Retry, token_bucket::TokenBucket};
use crate::Timestamp;
use rampart_types::{BatchHeader, Round, ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

/// The number of rounds for which the acknowledgements of a missing batch are watched.
const WATCHED_ROUNDS: u64 = 8;
/// The rounds between two requests to an author. A batch that nobody has may be in transit on the
/// author's slow link, where duplicates would do harm.
const AUTHOR_RETRY_ROUNDS: u32 = 8;
/// The rounds for which a batch that `f + 1` servers acknowledge counts as in transit, beyond the
/// duration of its broadcast. The commit that needs the batch comes about three rounds later.
const TRANSIT_ROUNDS: u32 = 1;
/// The rounds without an arrival after which an author's link no longer counts as delivering.
const ARRIVAL_GAP_ROUNDS: u32 = 4;
/// The inverse of the share of a peer's uplink that a reply can expect.
const REPLY_SLOWDOWN: usize = 8;
/// The failed attempts after which an ordered batch is requested from more peers at once.
const SINGLE_ATTEMPT_COUNT: u32 = 2;

/// Which peers are asked for a batch.
enum Sources {
    /// Fewer than `f + 1` servers acknowledge the batch.
    Author,
    /// The servers that acknowledge it in the DAG.
    Acknowledgers,
    /// The acknowledgers in the committed history. Delivery waits for the batch.
    Ordered(Box<ServerSet>),
}

struct Fetch {
    sources: Sources,
    retry: Retry,
}

/// The missing batches, oldest first.
pub struct BatchFetcher {
    fetches: BTreeMap<Proposal, Fetch>,
    /// The last batch that each author was asked for, and until when no other one is requested
    /// while it is missing. An author that withholds its batches gets one request a period.
    author_requests: BTreeMap<ServerIndex, (BatchHeader, Timestamp)>,
    /// The highest round whose batch has arrived for each author, and when it did.
    last_arrivals: BTreeMap<ServerIndex, (Round, Timestamp)>,
    /// Limits requested bytes, so that replies cannot fill this server's link.
    budget: TokenBucket,
    /// Peers are taken to have the same rate as this server.
    link_bytes_per_second: f64,
    is_delaying_commit: bool,
}

impl BatchFetcher {
    /// Returns a fetcher for a link of `link_bytes_per_second`.
    pub fn new(link_bytes_per_second: u64) -> Self {
        Self {
            fetches: BTreeMap::new(),
            author_requests: BTreeMap::new(),
            last_arrivals: BTreeMap::new(),
            budget: TokenBucket::new(link_bytes_per_second as f64 / 2.0),
            link_bytes_per_second: link_bytes_per_second.max(1) as f64,
            is_delaying_commit: false,
        }
    }

    /// Returns whether a later call of [`Self::request_missing`] may have work.
    pub fn is_busy(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// Returns whether a commit waited for a missing batch at the last [`Self::request_missing`].
    pub fn is_delaying_commit(&self) -> bool {
        self.is_delaying_commit
    }

    /// Notes that the batch of (`round`, `author`) has arrived.
    pub fn observe_arrival(&mut self, round: Round, author: ServerIndex, now: Timestamp) {
        let last_arrival = self.last_arrivals.entry(author).or_default();
        *last_arrival = (*last_arrival).max((round, now));
    }

    /// Watches the missing batch of the first version of (`round`, `author`).
    pub fn watch_proposal(
        &mut self,
        environment: &Environment,
        round: Round,
        author: ServerIndex,
        header: BatchHeader,
    ) {
        let delay = environment.timing.get_active_round_duration() * 3
            + self.compute_broadcast_duration(environment, &header);
        let retry = Retry::new(environment.now + delay);
        self.fetches.insert((round, author, header), Fetch { sources: Sources::Author, retry });
    }

    /// Fetches a missing batch that a commit has ordered.
    pub fn fetch_ordered(&mut self, environment: &Environment, batch: &OrderedBatch) {
        let fetch = Fetch {
            sources: Sources::Ordered(Box::new(batch.acknowledgers)),
            retry: Retry::new(environment.now),
        };
        self.fetches.insert((batch.round, batch.author, batch.header), fetch);
    }

    /// Forgets the batches that are not needed any more, and sends the requests that are due.
    pub fn request_missing(
        &mut self,
        environment: &mut Environment,
        store: &BatchStore,
        committer: &Committer,
    ) {
        let now = environment.now;
        self.author_requests.retain(|_, (header, until)| *until > now && store.is_missing(header));
        let mut fetches = std::mem::take(&mut self.fetches);
        fetches.retain(|&(round, author, header), fetch| {
            let is_needed = match fetch.sources {
                Sources::Ordered(_) => round > environment.dag.get_floor(),
                _ => {
                    round > committer.get_gc_round()
                        && !committer.get_ordered_authors(round).contains(author)
                }
            };
            let is_watched = matches!(fetch.sources, Sources::Author)
                && round + WATCHED_ROUNDS >= environment.get_base_round();
            if !is_needed || !(is_watched || fetch.retry.is_due(now)) {
                return is_needed;
            }
            if !store.is_missing(&header) {
                return false;
            }
            self.reschedule_fetch(environment, (round, author, header), fetch);
            // Until a joiner has rebuilt the history it cannot tell which batches are ordered already.
            if committer.is_restored() && fetch.retry.is_due(now) {
                self.send_requests(environment, (round, author, header), fetch);
            }
            true
        });
        self.fetches = fetches;
        self.is_delaying_commit = self.fetches.iter().any(|((_, _, header), fetch)| {
            matches!(fetch.sources, Sources::Ordered(_)) && store.is_missing(header)
        });
    }

    /// Moves a fetch from the author to the acknowledgers once there are `f + 1`, or postpones it
    /// while the author has an unanswered request or its earlier batches are arriving.
    fn reschedule_fetch(
        &self,
        environment: &Environment,
        (round, author, header): Proposal,
        fetch: &mut Fetch,
    ) {
        if !matches!(fetch.sources, Sources::Author) {
            return;
        }
        let (now, round_duration) =
            (environment.now, environment.timing.get_active_round_duration());
        // A link delivers in order. While earlier batches arrive, this one is queued behind them.
        let is_queued = |(last_round, arrived_at): &(Round, Timestamp)| {
            *last_round < round && now < *arrived_at + round_duration * ARRIVAL_GAP_ROUNDS
        };
        let weak_quorum = environment.get_committee().get_weak_quorum();
        if environment.dag.count_acknowledgers(round, author) >= weak_quorum {
            let delay = round_duration * TRANSIT_ROUNDS
                + self.compute_broadcast_duration(environment, &header);
            *fetch = Fetch { sources: Sources::Acknowledgers, retry: Retry::new(now + delay) };
        } else if fetch.retry.is_due(now)
            && (self.author_requests.contains_key(&author)
                || self.last_arrivals.get(&author).is_some_and(is_queued))
        {
            fetch.retry.postpone(now + round_duration * 2);
        }
    }

    /// Sends the next requests of `fetch`, as far as the budget allows.
    fn send_requests(
        &mut self,
        environment: &mut Environment,
        (round, author, header): Proposal,
        fetch: &mut Fetch,
    ) {
        let (now, round_duration) =
            (environment.now, environment.timing.get_active_round_duration());
        let burst_bytes =
            (self.budget.get_bytes_per_second() * round_duration.as_secs_f64()) as usize;
        let vertices = environment.dag.get_round(round);
        let acknowledgers = vertices.map_or(ServerSet::EMPTY, |it| it.get_acknowledgers(author));
        let is_author_request = matches!(fetch.sources, Sources::Author);
        if is_author_request {
            let until = now + round_duration * AUTHOR_RETRY_ROUNDS;
            self.author_requests.insert(author, (header, until));
        }
        let cost = if is_author_request { 0 } else { header.size as usize };
        let reply_duration =
            Duration::from_secs_f64((cost * REPLY_SLOWDOWN) as f64 / self.link_bytes_per_second);
        for _ in 0..fetch.get_fan_out() {
            if self.budget.get_balance(burst_bytes.max(1), now) == 0 {
                break;
            }
            let Some(peer) =
                fetch.start_attempt(environment, author, acknowledgers, reply_duration)
            else {
                break;
            };
            self.budget.spend(cost, now);
            environment.peers.add_transfer_penalty(peer, cost);
            environment.counters.repair_request_count += 1;
            environment.outbox.send(peer, ConsensusMessage::BatchRequest(header.digest));
        }
    }

    /// Returns the time in which an author sends the batch `header` to all peers.
    fn compute_broadcast_duration(
        &self,
        environment: &Environment,
        header: &BatchHeader,
    ) -> Duration {
        let byte_count = header.size as usize * environment.get_committee().get_size();
        Duration::from_secs_f64(byte_count as f64 / self.link_bytes_per_second)
    }
}

impl Fetch {
    /// Returns the number of peers to ask at once. All but one of the acknowledgers of an ordered
    /// batch may be liars, and delivery waits for it, so the number grows with each failure.
    fn get_fan_out(&self) -> usize {
        let attempt_count = self.retry.get_attempt_count().saturating_sub(SINGLE_ATTEMPT_COUNT - 1);
        match &self.sources {
            Sources::Ordered(acknowledgers) => {
                (attempt_count as usize).clamp(1, acknowledgers.len().div_ceil(4).max(1))
            }
            Sources::Author | Sources::Acknowledgers => 1,
        }
    }

    /// Chooses the peer for the next request. `acknowledgers` are those in the DAG.
    fn start_attempt(
        &mut self,
        environment: &mut Environment,
        author: ServerIndex,
        acknowledgers: ServerSet,
        reply_duration: Duration,
    ) -> Option<ServerIndex> {
        let (now, round_duration) =
            (environment.now, environment.timing.get_active_round_duration());
        let (sources, slack) = match &self.sources {
            Sources::Author => {
                ([author].into_iter().collect(), round_duration * AUTHOR_RETRY_ROUNDS)
            }
            Sources::Acknowledgers => (acknowledgers, round_duration),
            // Those that have fetched the batch since can share the load of its few first holders.
            Sources::Ordered(committed) => (**committed | acknowledgers, round_duration / 2),
        };
        self.retry.start_attempt(&mut environment.peers, sources, slack + reply_duration, now)
    }
}
