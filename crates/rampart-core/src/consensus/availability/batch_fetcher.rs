//! Fetches batches that did not arrive from their authors (B2).

use super::batch_sources::BatchSources;
use super::batch_store::{BatchStore, Proposal};
use super::complaints::Complaints;
use crate::Timestamp;
use crate::consensus::committer::{Committer, OrderedBatch};
use crate::consensus::common::{ConsensusConfig, Environment};
use crate::consensus::responder::ReplyLimits;
use crate::link::TokenBucket;
use crate::protocol::ConsensusMessage;
use rampart_types::{BatchHeader, CommitIndex, Committee, Round, ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

/// The number of rounds for which the acknowledgements of a missing batch are watched closely.
const WATCHED_ROUNDS: u64 = 8;
/// The rounds between two requests to an author. A batch that nobody has may be in transit on the
/// author's slow link, where duplicates would do harm.
const AUTHOR_RETRY_ROUNDS: u32 = 8;
/// The rounds between two checks of a batch that only its author is known to have.
const AUTHOR_CHECK_ROUNDS: u32 = 2;
/// The age at which a batch no longer counts as in transit, whatever else arrives.
const MAX_TRANSIT_ROUNDS: u64 = 12;
/// The rounds for which a batch that `f + 1` servers acknowledge counts as in transit, beyond the
/// duration of its broadcast. The commit that needs the batch comes about three rounds later.
const TRANSIT_ROUNDS: u32 = 1;
/// The rounds without an arrival after which an author's link no longer counts as delivering.
const ARRIVAL_GAP_ROUNDS: u32 = 4;
/// The number of consecutive rounds whose batches are requested in random order, so that the
/// servers that lack them get different ones first and can supply each other.
const SHUFFLED_ROUNDS: u64 = 6;
const PRIORITIES_PER_ROUND: u64 = 1024;

/// Which peers are asked for a batch.
enum Sources {
    /// Only the author, while few or none acknowledge the batch.
    Author,
    /// The servers that acknowledge it in the DAG.
    Acknowledgers,
    /// Also the acknowledgers in the committed history. The delivery of this commit waits.
    Ordered(CommitIndex, Box<ServerSet>),
}

struct Fetch {
    sources: Sources,
    /// When the author is asked next, or else when the last request times out.
    due_at: Timestamp,
    /// The acknowledgers that have been asked. The others go first, so an honest one is reached.
    asked: ServerSet,
    /// The number of attempts that had a responsive peer.
    attempt_count: usize,
    was_due: bool,
    /// Fetches with a lower value get the peers' budgets first.
    priority: u64,
}

/// The missing batches, oldest first.
pub struct BatchFetcher {
    fetches: BTreeMap<Proposal, Fetch>,
    pub sources: BatchSources,
    pub complaints: Complaints,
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
    /// Returns a fetcher that takes every peer to reply within `limits`.
    pub fn new(config: &ConsensusConfig, committee: Committee, limits: ReplyLimits) -> Self {
        let link_bytes_per_second = config.upload_bytes_per_second.max(1) as f64;
        Self {
            fetches: BTreeMap::new(),
            sources: BatchSources::new(committee, limits, link_bytes_per_second),
            complaints: Complaints::new(committee, limits.bytes_per_second),
            author_requests: BTreeMap::new(),
            last_arrivals: BTreeMap::new(),
            budget: TokenBucket::new(link_bytes_per_second / 2.0),
            link_bytes_per_second,
            is_delaying_commit: false,
        }
    }

    /// Returns whether a later call of [`Self::request_missing`] may have work.
    pub fn is_busy(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// Notes that `sender` has sent the batch `header`.
    pub fn observe_batch(&mut self, sender: ServerIndex, header: BatchHeader) {
        self.sources.observe_batch(sender, header);
        self.complaints.observe_batch(sender, header);
    }

    /// Notes that the batch of (`round`, `author`) has arrived.
    pub fn observe_arrival(&mut self, round: Round, author: ServerIndex, now: Timestamp) {
        let last_arrival = self.last_arrivals.entry(author).or_default();
        *last_arrival = (*last_arrival).max((round, now));
    }

    /// Watches the missing batch of the first version of (`round`, `author`).
    pub fn watch_proposal(
        &mut self,
        environment: &mut Environment,
        round: Round,
        author: ServerIndex,
        header: BatchHeader,
    ) {
        let delay = environment.view.timing.get_active_round_duration() * 3
            + self.compute_broadcast_duration(environment, &header);
        self.fetches
            .entry((round, author, header))
            .or_insert_with(|| Fetch::new(environment, round, delay));
    }

    /// Fetches a missing batch that a commit has ordered.
    pub fn fetch_ordered(
        &mut self,
        environment: &mut Environment,
        commit_index: CommitIndex,
        batch: &OrderedBatch,
    ) {
        let fetch = (self.fetches.entry((batch.round, batch.author, batch.header)))
            .or_insert_with(|| Fetch::new(environment, batch.round, Duration::ZERO));
        fetch.sources = Sources::Ordered(commit_index, Box::new(batch.acknowledgers));
        if fetch.attempt_count == 0 {
            fetch.due_at = environment.view.now;
        }
    }

    /// Forgets the batches of the commits up to `stored_index`, which peers may have deleted.
    pub fn skip_to(&mut self, stored_index: CommitIndex) {
        self.fetches.retain(|_, fetch| !matches!(fetch.sources, Sources::Ordered(index, _) if index <= stored_index));
    }

    /// Forgets the batches that are not needed any more, and sends the requests that are due.
    /// `has_proposed` tells whether this process created a vertex in a round.
    ///
    /// Returns the old batches that a withholding author has sent to nobody. It could otherwise send
    /// them all to one server, and have them ordered before the others can fetch them.
    pub fn request_missing(
        &mut self,
        environment: &mut Environment,
        store: &BatchStore,
        committer: &Committer,
        has_proposed: impl Fn(Round) -> bool,
    ) -> Vec<Proposal> {
        let now = environment.view.now;
        self.author_requests.retain(|_, (header, until)| *until > now && store.is_missing(header));
        let mut fetches = std::mem::take(&mut self.fetches);
        fetches.retain(|&(round, author, header), fetch| {
            let is_needed = match fetch.sources {
                Sources::Ordered(..) => true,
                _ => {
                    round > committer.get_gc_round()
                        && !committer.get_ordered_authors(round).contains(author)
                }
            };
            let is_watched = matches!(fetch.sources, Sources::Author)
                && round + WATCHED_ROUNDS >= environment.get_base_round();
            if !is_needed || !(is_watched || fetch.due_at <= now) {
                return is_needed;
            }
            self.reschedule_fetch(environment, (round, author, header), fetch);
            store.is_missing(&header)
        });
        // Until a joiner has rebuilt the history it cannot tell which batches are ordered already.
        let is_due = |(_, fetch): &(_, &mut Fetch)| committer.is_restored() && fetch.due_at <= now;
        let mut due: Vec<_> = fetches.iter_mut().filter(is_due).collect();
        due.sort_by_key(|(_, fetch)| (!fetch.is_ordered(), fetch.priority));
        if !due.is_empty() {
            let suspects = self.complaints.get_own_complaint(environment);
            let reply_factor =
                self.complaints.get_reply_factor_of(environment.view.context.own_index);
            self.sources.classify_peers(environment, suspects, reply_factor);
        }
        let mut withheld = Vec::new();
        for (&proposal, fetch) in due {
            let (round, author, _) = proposal;
            // A server that was down, paused or far behind has missed the batch for its own reasons.
            if !std::mem::replace(&mut fetch.was_due, true) && has_proposed(round) {
                self.complaints.observe_overdue(environment, proposal);
            }
            if !matches!(fetch.sources, Sources::Author) {
                self.request_from_acknowledgers(environment, proposal, fetch);
                continue;
            }
            self.request_from_author(environment, proposal, fetch);
            if exceeds_transit_time(environment, round)
                && self.complaints.is_withholding(author)
                && self.complaints.get_count(author) > environment.get_committee().get_max_faulty()
            {
                withheld.push(proposal);
            }
        }
        self.fetches = fetches;
        self.complaints.update_complaints(environment);
        self.is_delaying_commit = (self.fetches.iter())
            .any(|((_, _, header), fetch)| fetch.is_ordered() && store.is_missing(header));
        withheld
    }

    /// Moves a fetch from the author to the acknowledgers once there are `f + 1`, or once it is
    /// due and there is any. Postpones it while the author's earlier batches are arriving.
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
            (environment.view.now, environment.view.timing.get_active_round_duration());
        // A link delivers in order. While earlier batches arrive, this one is queued behind them.
        let is_queued = |(last_round, arrived_at): &(Round, Timestamp)| {
            *last_round < round && now < *arrived_at + round_duration * ARRIVAL_GAP_ROUNDS
        };
        let weak_quorum = environment.get_committee().get_weak_quorum();
        if environment.view.dag.count_acknowledgers(round, author) >= weak_quorum {
            let delay = round_duration * TRANSIT_ROUNDS
                + self.compute_broadcast_duration(environment, &header);
            fetch.sources = Sources::Acknowledgers;
            fetch.due_at = if self.complaints.is_withholding(author) { now } else { now + delay };
        } else if fetch.due_at <= now {
            if !exceeds_transit_time(environment, round)
                && self.last_arrivals.get(&author).is_some_and(is_queued)
            {
                fetch.due_at = now + round_duration * AUTHOR_CHECK_ROUNDS;
                return;
            }
            // Liars can delay their acknowledgements, and then have the batch ordered at once.
            let mut others = get_acknowledgers(environment, round, author)
                - self.complaints.get_own_complaint(environment);
            others.remove(author);
            if !others.is_empty() {
                fetch.sources = Sources::Acknowledgers;
            }
        }
    }

    fn request_from_author(
        &mut self,
        environment: &mut Environment,
        (_, author, header): Proposal,
        fetch: &mut Fetch,
    ) {
        let (now, round_duration) =
            (environment.view.now, environment.view.timing.get_active_round_duration());
        fetch.due_at = now + round_duration * AUTHOR_CHECK_ROUNDS;
        if environment.view.peers.get_reachable().contains(author)
            && !self.author_requests.contains_key(&author)
        {
            self.author_requests
                .insert(author, (header, now + round_duration * AUTHOR_RETRY_ROUNDS));
            send_request(environment, author, header);
        }
    }

    /// Sends the next requests of `fetch`, as far as the budgets allow. All but one of the
    /// acknowledgers may be liars, so their number grows with each failure.
    fn request_from_acknowledgers(
        &mut self,
        environment: &mut Environment,
        (round, author, header): Proposal,
        fetch: &mut Fetch,
    ) {
        let (now, round_duration) =
            (environment.view.now, environment.view.timing.get_active_round_duration());
        let burst_bytes =
            ((self.budget.get_bytes_per_second() * round_duration.as_secs_f64()) as usize).max(1);
        if !self.sources.has_ready_peer() || self.budget.get_balance(burst_bytes, now) == 0 {
            return;
        }
        let mut holders = get_acknowledgers(environment, round, author);
        holders.insert(author);
        if let Sources::Ordered(_, committed) = &fetch.sources {
            holders |= **committed;
        }
        let fan_out = fetch.attempt_count.clamp(1, holders.len().div_ceil(4).max(1));
        let mut is_waiting = false;
        for _ in 0..fan_out {
            let Some(request) =
                self.sources.start_request(environment, header, holders, fetch.asked)
            else {
                break;
            };
            fetch.asked.insert(request.peer);
            holders.remove(request.peer);
            send_request(environment, request.peer, header);
            self.budget.spend(header.size as usize, now);
            let Some(timeout_at) = request.timeout_at else { break };
            (fetch.due_at, is_waiting) = (fetch.due_at.max(timeout_at), true);
        }
        fetch.attempt_count += usize::from(is_waiting);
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
    /// Returns a fetch that asks the author after `delay`.
    fn new(environment: &mut Environment, round: Round, delay: Duration) -> Self {
        let offset = environment.view.peers.draw_nonce() % (SHUFFLED_ROUNDS * PRIORITIES_PER_ROUND);
        Self {
            sources: Sources::Author,
            due_at: environment.view.now + delay,
            asked: ServerSet::EMPTY,
            attempt_count: 0,
            was_due: false,
            priority: round.0 * PRIORITIES_PER_ROUND + offset,
        }
    }

    fn is_ordered(&self) -> bool {
        matches!(self.sources, Sources::Ordered(..))
    }
}

fn get_acknowledgers(environment: &Environment, round: Round, author: ServerIndex) -> ServerSet {
    environment
        .view
        .dag
        .get_round(round)
        .map_or(ServerSet::EMPTY, |it| it.get_acknowledgers(author))
}

fn exceeds_transit_time(environment: &Environment, round: Round) -> bool {
    round + MAX_TRANSIT_ROUNDS <= environment.get_base_round()
}

fn send_request(environment: &mut Environment, peer: ServerIndex, header: BatchHeader) {
    environment.effects.counters.repair_request_count += 1;
    environment.effects.send(peer, ConsensusMessage::BatchRequest(header.digest));
}
