//! Fetches the batches that did not arrive from their authors (B2).

use super::Proposal;
use crate::Timestamp;
use crate::consensus::common::{Effects, View};
use crate::link::{MAX_BATCH_REQUEST_COUNT, RequestPolicy, RequestTracker};
use crate::protocol::ConsensusMessage;
use rampart_types::{AuthorRate, BatchHeader, CommitIndex, Committee, ServerIndex, ServerSet};
use rand::seq::IteratorRandom;
use std::{collections::BTreeMap, time::Duration};

/// The timeout of an overdue request. Such a batch may still get its quorum without this server, and
/// is then requested again, so eager requests would double the replies.
const OVERDUE_TIMEOUT_ROUNDS: u32 = 8;
/// The size, in seconds of the author rate, from which a withheld batch counts against its author.
/// Smaller ones cause no backlog, in which a silent source is expensive.
const MIN_WITHHELD_SECONDS: f64 = 0.05;

/// The missing batches that are being requested.
pub struct BatchFetcher {
    /// Batches that are ordered or that a quorum acknowledges.
    urgent: RequestTracker<Proposal>,
    /// Other batches, whose replies wait for all others to this server.
    overdue: RequestTracker<Proposal>,
    /// The commit that waits for each ordered batch, and the servers that may hold the batch.
    ordered: BTreeMap<Proposal, (CommitIndex, ServerSet)>,
    /// The timeout of the last urgent requests.
    urgent_timeout: Duration,
    /// The rate at which a holder can supply this server when every requester uses its share.
    source_bytes_per_second: f64,
}

impl BatchFetcher {
    /// Starts without fetches. `seeds` are random.
    pub fn new(committee: Committee, rate: AuthorRate, seeds: [u64; 2]) -> Self {
        let [urgent, overdue] = seeds.map(|seed| RequestTracker::new(committee, seed));
        Self {
            urgent: urgent.with_burst_limit(MAX_BATCH_REQUEST_COUNT),
            overdue,
            ordered: BTreeMap::new(),
            urgent_timeout: Duration::ZERO,
            source_bytes_per_second: rate.bytes_per_second,
        }
    }

    /// Returns whether a commit waits for a missing batch.
    pub fn is_delaying_commit(&self) -> bool {
        !self.ordered.is_empty()
    }

    /// Returns whether a commit waits for the batch of `proposal`.
    pub fn is_ordered(&self, proposal: Proposal) -> bool {
        self.ordered.contains_key(&proposal)
    }

    /// Fetches a batch that no quorum acknowledges.
    pub fn fetch_overdue(&mut self, proposal: Proposal, now: Timestamp) {
        if !self.overdue.contains(proposal) && !self.urgent.contains(proposal) {
            self.overdue.insert(proposal, now);
        }
    }

    /// Fetches a batch that a commit is about to order. If it `is_withheld`, its author has sent
    /// the vertex alone, and is unlikely to supply other batches.
    pub fn fetch_urgent(&mut self, proposal: Proposal, is_withheld: bool, now: Timestamp) {
        if !self.urgent.contains(proposal) {
            self.overdue.remove(proposal);
            self.urgent.insert(proposal, now);
            let seconds = proposal.get_size() as f64 / self.source_bytes_per_second;
            if is_withheld && seconds > MIN_WITHHELD_SECONDS {
                self.urgent.record_failure(proposal.author);
            }
        }
    }

    /// Fetches a batch that the commit `commit_index` orders. `f + 1` of `holders` are honest and have it.
    pub fn fetch_ordered(
        &mut self,
        proposal: Proposal,
        commit_index: CommitIndex,
        holders: ServerSet,
        now: Timestamp,
    ) {
        self.ordered.insert(proposal, (commit_index, holders));
        self.fetch_urgent(proposal, false, now);
    }

    /// Ends the fetch of a batch that `sender` has supplied, and returns whether it was asked.
    pub fn complete_fetch(
        &mut self,
        proposal: Proposal,
        sender: ServerIndex,
        now: Timestamp,
    ) -> bool {
        self.urgent.observe_progress(proposal, sender, now + self.urgent_timeout);
        let is_requested = self.urgent.accept_reply(proposal, sender)
            | self.overdue.accept_reply(proposal, sender);
        self.cancel_fetch(proposal);
        is_requested
    }

    /// Lets an urgent fetch go to another source at once.
    pub fn handle_refusal(&mut self, proposal: Proposal, sender: ServerIndex, now: Timestamp) {
        self.urgent.handle_refusal(proposal, sender, now);
    }

    /// Ends the fetch of the batch of `proposal`.
    pub fn cancel_fetch(&mut self, proposal: Proposal) {
        self.urgent.remove(proposal);
        self.overdue.remove(proposal);
        self.ordered.remove(&proposal);
    }

    /// Ends the fetches for the commits up to `last_index`, whose entries are stored or being downloaded.
    pub fn skip_to(&mut self, last_index: CommitIndex) {
        for (proposal, _) in self.ordered.extract_if(.., |_, (index, _)| *index <= last_index) {
            self.urgent.remove(proposal);
        }
    }

    /// Sends the requests that are due.
    pub fn send_requests(&mut self, view: &View, effects: &mut Effects) {
        let urgent_policy = self.build_urgent_policy(view);
        let overdue_policy = RequestPolicy {
            timeout: OVERDUE_TIMEOUT_ROUNDS * view.timing.get_active_round_duration(),
            fan_out: 1..=1,
            max_requests_per_source: self.compute_overdue_request_count(view),
            ..urgent_policy
        };
        let get_sources = |proposal: Proposal| {
            let mut sources = self.ordered.get(&proposal).map_or(ServerSet::EMPTY, |it| it.1);
            sources.insert(proposal.author);
            if proposal.count_acknowledgers(view) >= view.get_committee().get_majority() {
                let vertices = view.dag.get_referenced_round(proposal.round);
                sources |= vertices.get_acknowledgers(proposal.author);
            }
            sources
        };
        for (tracker, policy, is_urgent) in
            [(&mut self.urgent, urgent_policy, true), (&mut self.overdue, overdue_policy, false)]
        {
            for (peer, proposal) in
                tracker.poll_requests(&view.peers, &policy, view.now, get_sources)
            {
                send_request(effects, peer, proposal.header, is_urgent);
            }
        }
    }

    /// Returns the limit on the overdue requests to one source: what it supplies in a round at the
    /// author rate. With one small batch in each round trip, a backlog would expire unacknowledged.
    fn compute_overdue_request_count(&self, view: &View) -> usize {
        let round_bytes =
            self.source_bytes_per_second * view.timing.get_active_interval().as_secs_f64();
        (round_bytes as usize / find_max_size(&self.overdue)).clamp(1, MAX_BATCH_REQUEST_COUNT)
    }

    /// Returns the limit on the urgent requests to one source. It exceeds [`MAX_BATCH_REQUEST_COUNT`] only
    /// if a round trip spans more rounds, and the author rate covers a batch for each of them. A distant
    /// server would otherwise fetch the batches of an unreachable author no faster than they are ordered.
    fn compute_urgent_request_count(&self, view: &View) -> usize {
        let round_trip = view.peers.get_round_trip_bound();
        let round_count = round_trip.div_duration_f64(view.timing.get_round_duration()) as usize;
        let byte_count = (self.source_bytes_per_second * round_trip.as_secs_f64()) as usize;
        (byte_count / find_max_size(&self.urgent))
            .min(round_count)
            .clamp(MAX_BATCH_REQUEST_COUNT, 2 * MAX_BATCH_REQUEST_COUNT)
    }

    /// Allows for the time in which `f + 1` holders supply all urgent batches. Requests that
    /// time out in their queues may still be answered, so hedging a backlog would multiply it.
    fn build_urgent_policy(&self, view: &View) -> RequestPolicy {
        let (committee, round_duration) =
            (view.get_committee(), view.timing.get_active_round_duration());
        let byte_count: usize = self.urgent.iter_keys().map(|proposal| proposal.get_size()).sum();
        let source_count =
            committee.get_weak_quorum().max(self.urgent.get_item_count() / MAX_BATCH_REQUEST_COUNT);
        let backlog_duration = Duration::from_secs_f64(
            byte_count as f64 / source_count as f64 / self.source_bytes_per_second,
        );
        let timeout = (2 * round_duration).max(backlog_duration / 2);
        let request_count = self.compute_urgent_request_count(view);
        RequestPolicy {
            timeout,
            fan_out: 1..=if backlog_duration < 2 * round_duration { 2 } else { 1 },
            reply_duration: round_duration,
            max_outstanding_count: 2 * committee.get_size() * request_count
                / MAX_BATCH_REQUEST_COUNT,
            max_requests_per_source: request_count,
        }
    }
}

/// Returns the size of the largest batch in `tracker`, and at least 1.
fn find_max_size(tracker: &RequestTracker<Proposal>) -> usize {
    tracker.iter_keys().map(|proposal| proposal.get_size()).fold(1, usize::max)
}

/// Asks one random acknowledger for the batch of `proposal`, without a retry. That succeeds if the
/// acknowledgers are honest. If few are, retries would find them, and spread the batch until it is ordered.
pub fn probe_acknowledger(view: &View, effects: &mut Effects, proposal: Proposal) {
    let acknowledgers =
        view.dag.get_referenced_round(proposal.round).get_acknowledgers(proposal.author);
    if let Some(peer) =
        (acknowledgers & view.peers.get_reachable()).iter().choose(&mut effects.random)
    {
        send_request(effects, peer, proposal.header, false);
    }
}

/// Asks `peer` for the batch `header`.
pub fn send_request(
    effects: &mut Effects,
    peer: ServerIndex,
    header: BatchHeader,
    is_urgent: bool,
) {
    effects.counters.repair_request_count += 1;
    effects.send(peer, ConsensusMessage::BatchRequest { header, is_urgent });
}
