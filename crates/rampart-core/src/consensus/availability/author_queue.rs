//! Admits one author's batches at the author rate (B5), and finds those that are overdue.
//!
//! A batch is verified, stored and acknowledged only after its admission. So the rate bounds the
//! CPU time and the disk space that an author takes, and the replies that its batches cause.

use super::Proposal;
use super::batch_fetcher::{BatchFetcher, probe_acknowledger};
use super::batch_store::{BatchState, BatchStore};
use crate::consensus::{
    committer::Committer,
    common::{Effects, View},
    synchronizer::PENDING_WINDOW_ROUNDS,
};
use crate::{Timestamp, link::TokenBucket};
use bytes::Bytes;
use rampart_types::{AuthorRate, BatchHeader, Round};
use std::{collections::VecDeque, time::Duration};

/// The limit on the batches of one author that wait for their vertices or their admission.
const MAX_BUFFERED_BATCHES: usize = 2 * PENDING_WINDOW_ROUNDS as usize;
/// The rounds for which a batch counts as in transit, beyond its duration at the author rate.
const TRANSIT_ROUNDS: u32 = 2;
/// The age from which an arriving batch no longer postpones the requests for later ones.
const MAX_QUEUEING_ROUNDS: u64 = 10;

/// A first version's batch that this server cannot acknowledge yet.
struct PendingProposal {
    proposal: Proposal,
    in_transit_since: Timestamp,
    is_admitted: bool,
    /// Whether [`probe_acknowledger`] has been called.
    is_probed: bool,
    /// Whether the vertex came from another peer than its author.
    is_vertex_fetched: bool,
}

/// One author's pending proposals, oldest first.
pub struct AuthorQueue {
    pending: Vec<PendingProposal>,
    /// The received batches whose verification has not started.
    buffer: VecDeque<(BatchHeader, Bytes)>,
    bucket: TokenBucket,
    burst_bytes: usize,
}

impl AuthorQueue {
    /// Returns an empty queue with a full bucket.
    pub fn new(rate: AuthorRate) -> Self {
        Self {
            pending: Vec::new(),
            buffer: VecDeque::new(),
            bucket: TokenBucket::new(rate.bytes_per_second),
            burst_bytes: rate.burst_bytes,
        }
    }

    /// Replaces the rate, and keeps the bytes that the bucket lacks.
    pub fn set_rate(&mut self, view: &View, rate: AuthorRate) {
        self.bucket.set_bytes_per_second(rate.bytes_per_second, view.now);
        self.burst_bytes = rate.burst_bytes;
    }

    /// Returns whether no proposal is pending.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns whether every pending proposal waits only for a verification job.
    pub fn is_verifying(&self, store: &BatchStore) -> bool {
        self.pending.iter().all(|PendingProposal { proposal, is_admitted, .. }| {
            *is_admitted && matches!(store.get_state(&proposal.header), Some(BatchState::Verifying))
        })
    }

    /// Queues `proposal`. If it `is_admitted` already, the author is not charged for it.
    pub fn add_proposal(&mut self, view: &View, proposal: Proposal, is_admitted: bool) {
        self.pending.push(PendingProposal {
            proposal,
            in_transit_since: view.now,
            is_admitted,
            is_probed: false,
            is_vertex_fetched: false,
        });
    }

    /// Notes that the vertex of the latest proposal came from another peer than its author.
    pub fn observe_fetched_vertex(&mut self, round: Round) {
        if let Some(pending) = self.pending.last_mut().filter(|it| it.proposal.round == round) {
            pending.is_vertex_fetched = true;
        }
    }

    /// Notes that the author has sent its batch `header`. A link delivers in order, so the next few
    /// batches are probably queued behind it, and requests would only lengthen that queue.
    pub fn observe_direct_batch(&mut self, view: &View, header: BatchHeader) {
        let mut pending = self.pending.iter_mut().skip_while(|it| it.proposal.header != header);
        let Some(round) = pending.next().map(|it| it.proposal.round) else { return };
        if round + MAX_QUEUEING_ROUNDS > view.get_base_round() {
            pending.for_each(|later| later.in_transit_since = view.now);
        }
    }

    /// Buffers a received batch. The oldest ones beyond the limits are dropped, and can be fetched.
    pub fn buffer_batch(&mut self, view: &View, header: BatchHeader, bytes: Bytes) {
        let federation = &view.context.federation;
        let max_bytes = PENDING_WINDOW_ROUNDS as usize * federation.get_author_bytes_per_round()
            + federation.get_max_batch_bytes();
        self.take_batch(header);
        self.buffer.push_back((header, bytes));
        while self.buffer.len() > MAX_BUFFERED_BATCHES
            || self.buffer.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > max_bytes
        {
            self.buffer.pop_front();
        }
    }

    /// Removes the batch `header` from the buffer.
    pub fn take_batch(&mut self, header: BatchHeader) -> Option<Bytes> {
        let index = self.buffer.iter().position(|(buffered, _)| *buffered == header)?;
        self.buffer.remove(index).map(|(_, bytes)| bytes)
    }

    /// Removes a buffered batch whose proposal is admitted.
    pub fn pop_admitted_batch(&mut self) -> Option<(BatchHeader, Bytes)> {
        let admitted = self.pending.iter().filter(|pending| pending.is_admitted);
        let is_admitted = |header| admitted.clone().any(|it| it.proposal.header == header);
        self.buffer.remove(self.buffer.iter().position(|(header, _)| is_admitted(*header))?)
    }

    /// Removes an admitted proposal whose batch is stored.
    pub fn pop_stored(&mut self, store: &BatchStore) -> Option<Proposal> {
        let is_stored = |pending: &PendingProposal| {
            pending.is_admitted && store.get_batch(&pending.proposal.header).is_some()
        };
        Some(self.pending.remove(self.pending.iter().position(is_stored)?).proposal)
    }

    /// Drops the proposals that are invalid or expired, or were ordered without this server.
    pub fn drop_obsolete(
        &mut self,
        store: &BatchStore,
        fetcher: &mut BatchFetcher,
        committer: &Committer,
    ) {
        self.pending.retain(|&PendingProposal { proposal, .. }| {
            let is_obsolete = match store.get_state(&proposal.header) {
                _ if proposal.round <= committer.get_gc_round() => true,
                None | Some(BatchState::Invalid) => true,
                Some(BatchState::Missing) => {
                    committer.get_ordered_authors(proposal.round).contains(proposal.author)
                        && !fetcher.is_ordered(proposal)
                }
                Some(BatchState::Verifying | BatchState::Stored(_)) => false,
            };
            if is_obsolete && !fetcher.is_ordered(proposal) {
                fetcher.cancel_fetch(proposal);
            }
            !is_obsolete
        });
    }

    /// Admits the batches that have arrived, in order and within the rate.
    pub fn admit_received(&mut self, view: &View, store: &BatchStore) {
        let mut is_blocked = false;
        for index in 0..self.pending.len() {
            if !self.pending[index].is_admitted && self.has_arrived(store, index) {
                is_blocked |= !self.try_admit(view, index, is_blocked);
            }
        }
    }

    /// Admits the batches of `list`, which a quorum pins, so that no delay keeps them from their
    /// endorsement (B6). An honest author proposes one at most once in `gc_depth` rounds.
    pub fn admit_pinned(&mut self, view: &View, store: &BatchStore, list: &[BatchHeader]) {
        for PendingProposal { proposal, is_admitted, .. } in &mut self.pending {
            let Proposal { round, author, header } = *proposal;
            let recent_rounds = round + 1 - view.get_parameters().gc_depth..round;
            let is_recent = |it: Proposal| it.author == author && recent_rounds.contains(&it.round);
            *is_admitted |= list.contains(&header) && !store.iter_proposals(header).any(is_recent);
        }
    }

    /// Starts the fetches of the missing batches (B2).
    ///
    /// Those below a quorum total at most one maximum batch. They are admitted first, so that an
    /// author cannot keep them from this server with other batches.
    pub fn fetch_missing(
        &mut self,
        view: &View,
        effects: &mut Effects,
        store: &BatchStore,
        fetcher: &mut BatchFetcher,
    ) {
        let committee = view.get_committee();
        let mut spare_bytes = view.context.federation.get_max_batch_bytes();
        let mut is_author_asked = false;
        for index in 0..self.pending.len() {
            if self.has_arrived(store, index) {
                continue;
            }
            let PendingProposal { proposal, in_transit_since, is_admitted, is_probed, .. } =
                self.pending[index];
            let acknowledger_count = proposal.count_acknowledgers(view);
            // A vertex overtakes all batches, so its absence shows a lost packet and not a queue.
            let is_vertex_fetched = self.pending[index].is_vertex_fetched;
            let is_queued = is_vertex_fetched && view.peers.is_downlink_congested();
            let is_lost =
                is_vertex_fetched && !is_queued && acknowledger_count >= committee.get_majority();
            let expected_at = in_transit_since + self.estimate_transit_duration(view, proposal);
            if is_queued && view.now < expected_at {
                continue;
            } else if acknowledger_count >= committee.get_quorum() {
                fetcher.fetch_urgent(proposal, !is_vertex_fetched, view.now);
            } else if view.now < expected_at && !is_lost {
                continue;
            } else if acknowledger_count >= committee.get_majority() {
                if proposal.get_size() <= spare_bytes
                    && (is_admitted || self.try_admit(view, index, false))
                {
                    spare_bytes -= proposal.get_size();
                    fetcher.fetch_overdue(proposal, view.now);
                }
            } else if acknowledger_count >= committee.get_weak_quorum()
                && !is_probed
                && (is_admitted || self.try_admit(view, index, false))
            {
                self.pending[index].is_probed = true;
                probe_acknowledger(view, effects, proposal);
            } else if !std::mem::replace(&mut is_author_asked, true) {
                // The copies may be queued on the author's slow link, where duplicates do harm.
                fetcher.fetch_overdue(proposal, view.now);
            }
        }
    }

    fn estimate_transit_duration(&self, view: &View, proposal: Proposal) -> Duration {
        let broadcast_seconds = proposal.get_size() as f64 / self.bucket.get_bytes_per_second();
        view.timing.get_active_round_duration() * TRANSIT_ROUNDS
            + Duration::from_secs_f64(broadcast_seconds)
    }

    fn has_arrived(&self, store: &BatchStore, index: usize) -> bool {
        let header = self.pending[index].proposal.header;
        self.buffer.iter().any(|(buffered, _)| *buffered == header) || !store.is_missing(&header)
    }

    /// A batch that a quorum acknowledges is ordered anyway, so it never waits. It still counts, up
    /// to a debt of one batch, or an author could use the full rate at each half of the servers.
    fn try_admit(&mut self, view: &View, index: usize, is_blocked: bool) -> bool {
        let proposal = self.pending[index].proposal;
        let (committee, size) = (view.get_committee(), proposal.get_size());
        let acknowledger_count = proposal.count_acknowledgers(view);
        if acknowledger_count < committee.get_quorum() {
            // Colluding peers can pass on a banned author's batches, each of which would fail a pooled job.
            let is_suspect =
                view.peers.is_banned(proposal.author) && !proposal.has_honest_verifier(view);
            if is_blocked
                || is_suspect
                || size > self.bucket.get_balance(self.burst_bytes, view.now)
            {
                return false;
            }
        }
        let max_bytes = self.burst_bytes + view.context.federation.get_max_batch_bytes();
        self.bucket.spend(size.min(self.bucket.get_balance(max_bytes, view.now)), view.now);
        self.pending[index].is_admitted = true;
        true
    }
}
