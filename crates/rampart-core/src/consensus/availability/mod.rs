//! Peers' batches, from their arrival to this server's acknowledgement (B2, B5, B6).
//!
//! A batch waits in its `author_queue` for the author rate, passes the `verification_pool`, and stays
//! in the `batch_store`. The `batch_fetcher` requests the missing ones. `batch_pins` keeps ordering
//! live when a quorum's acknowledgements come too late.

mod author_queue;
mod batch_fetcher;
mod batch_pauses;
mod batch_pins;
mod batch_store;
mod reliance;
mod verification_pool;
mod verifiers;

pub use batch_pauses::BatchPauses;
pub use verifiers::select_verifiers;

use crate::Timestamp;
use crate::consensus::committer::{Committer, OrderedCommit};
use crate::consensus::common::{ConsensusConfig, Effects, ForwardHeader, PayloadPurpose, View};
use crate::protocol::PinReport;
use author_queue::AuthorQueue;
use batch_fetcher::BatchFetcher;
use batch_pins::BatchPins;
use batch_store::{BatchState, BatchStore, SignatureCheck};
use bytes::Bytes;
use rampart_types::{
    AuthorRate, Batch, BatchHeader, CommitIndex, Federation, Round, ServerIndex, ServerSet, Vertex,
};
use std::{collections::BTreeMap, sync::Arc};
use verification_pool::VerificationPool;

/// A batch, with the round and the author of a vertex that proposes it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Proposal {
    round: Round,
    author: ServerIndex,
    header: BatchHeader,
}

impl Proposal {
    fn get_size(&self) -> usize {
        self.header.size as usize
    }

    /// Counts those of the slot's first version. A twin is a `Proposal` only once it is ordered.
    fn count_acknowledgers(&self, view: &View) -> usize {
        view.dag.count_acknowledgers(self.round, self.author)
    }

    /// Returns whether `f + 1` verifiers acknowledge the batch, so that its signatures are valid.
    fn has_honest_verifier(&self, view: &View) -> bool {
        let (committee, count) = (view.get_committee(), self.count_acknowledgers(view));
        if !(committee.get_weak_quorum()..committee.get_quorum()).contains(&count) {
            return count >= committee.get_quorum();
        }
        let servers = view.dag.get_referenced_round(self.round).get_acknowledgers(self.author);
        (servers & select_verifiers(committee, self.header)).len() >= committee.get_weak_quorum()
    }
}

/// The batches of all authors.
pub struct Availability {
    queues: Vec<AuthorQueue>,
    /// The authors whose queues have a pending proposal.
    pending_authors: ServerSet,
    /// Those whose proposals all wait for the pool, and need no review until the next pruning.
    verifying_authors: ServerSet,
    pool: VerificationPool,
    /// The authors of the batches in running jobs, which the store may prune meanwhile.
    job_authors: BTreeMap<BatchHeader, ServerSet>,
    store: BatchStore,
    fetcher: BatchFetcher,
    pins: BatchPins,
    /// For each round, the authors whose first version's batch is admitted and stored.
    available: BTreeMap<Round, ServerSet>,
    newly_available: Vec<(Round, ServerIndex, Arc<Batch>)>,
    next_review_at: Timestamp,
}

impl Availability {
    /// Starts without batches.
    pub fn new(
        config: &ConsensusConfig,
        federation: &Federation,
        mut draw_seed: impl FnMut() -> u64,
    ) -> Self {
        let rate = AuthorRate::for_receiver(federation, config.federation_link_bytes_per_second);
        Self {
            queues: federation.committee.iter().map(|_| AuthorQueue::new(rate)).collect(),
            pending_authors: ServerSet::EMPTY,
            verifying_authors: ServerSet::EMPTY,
            pool: VerificationPool::new(config),
            job_authors: BTreeMap::new(),
            store: BatchStore::new(config.retained_batch_bytes, draw_seed()),
            fetcher: BatchFetcher::new(federation.committee, rate, [draw_seed(), draw_seed()]),
            pins: BatchPins::default(),
            available: BTreeMap::new(),
            newly_available: Vec::new(),
            next_review_at: Timestamp::ZERO,
        }
    }

    /// Sets the link rate from which the admitted author rate follows.
    pub fn set_link_rate(&mut self, view: &View, bytes_per_second: u64) {
        let rate = AuthorRate::for_receiver(&view.context.federation, Some(bytes_per_second));
        self.queues.iter_mut().for_each(|queue| queue.set_rate(view, rate));
    }

    /// Returns the stored batch with `header`.
    pub fn get_batch(&self, header: &BatchHeader) -> Option<&Arc<Batch>> {
        self.store.get_batch(header)
    }

    /// Returns the reply to a request for the batch `header`.
    pub fn get_payload(&self, header: &BatchHeader) -> Option<&Bytes> {
        self.get_batch(header).map(|batch| &batch.bytes).or_else(|| self.pins.get_batch(header))
    }

    /// Returns the authors whose batch of `round` is stored.
    pub fn get_available(&self, round: Round) -> ServerSet {
        self.available.get(&round).copied().unwrap_or_default()
    }

    /// Returns the authors whose batch of `round` an edge of `depth` may acknowledge (B2, B6).
    pub fn get_acknowledgeable(&self, view: &View, round: Round, depth: u16) -> ServerSet {
        if !view.get_parameters().is_endorsement_depth(depth) {
            return self.get_available(round);
        }
        let confirmed = self.pins.get_confirmed_lists().iter().filter_map(|(author, list)| {
            let header = view.dag.get_first_version(round, *author)?.batch?;
            let is_verified = self.store.get_signature_check(&header) == SignatureCheck::Passed;
            (is_verified && list.contains(&header)).then_some(*author)
        });
        self.get_available(round) & confirmed.collect()
    }

    /// Removes the (round, author, batch) of the proposals that became available since the last call.
    pub fn take_newly_available(&mut self) -> Vec<(Round, ServerIndex, Arc<Batch>)> {
        std::mem::take(&mut self.newly_available)
    }

    /// Returns the size of the payloads that wait for a verification job.
    pub fn get_unverified_bytes(&self) -> usize {
        self.pool.get_byte_count()
    }

    /// Returns until when the next proposal waits for the verification of earlier payloads (V4).
    pub fn get_backlog_deadline(&self, view: &View) -> Timestamp {
        self.pool.get_backlog_deadline(view)
    }

    /// Returns when [`Self::review_batches`] or [`Self::start_jobs`] has work without an input.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        let needs_review = !self.pending_authors.is_empty()
            || self.pool.has_deferred_batches()
            || self.fetcher.is_delaying_commit();
        self.pool
            .get_deadline()
            .into_iter()
            .chain(needs_review.then_some(self.next_review_at))
            .min()
    }

    /// Restores a batch whose record in the write-ahead log has `round`.
    pub fn restore_batch(&mut self, batch: Arc<Batch>, round: Round) {
        self.store.restore_batch(batch, round);
    }

    /// Takes the proposal of an accepted `vertex`, if it is the first version.
    pub fn add_vertex(&mut self, view: &View, effects: &mut Effects, vertex: &Vertex) {
        self.add_proposal(view, effects, vertex, false);
    }

    /// Notes that the last vertex of [`Self::add_vertex`] came from another peer than its author.
    pub fn observe_fetched_vertex(&mut self, vertex: &Vertex) {
        self.queues[vertex.author.as_usize()].observe_fetched_vertex(vertex.round);
    }

    /// Like [`Self::add_vertex`], for a vertex of the write-ahead log. A restored batch has been admitted.
    pub fn restore_vertex(&mut self, view: &View, effects: &mut Effects, vertex: &Vertex) {
        let is_stored = vertex.batch.is_some_and(|header| self.get_batch(&header).is_some());
        self.add_proposal(view, effects, vertex, is_stored);
    }

    /// Notes that this server has created its vertex of `round`, which proposes `batch`.
    pub fn add_own_batch(
        &mut self,
        view: &View,
        effects: &mut Effects,
        round: Round,
        batch: Option<Arc<Batch>>,
    ) {
        self.pool.observe_proposal(view.now);
        let Some(batch) = batch else { return };
        let (author, header) = (view.context.own_index, batch.header);
        self.store.add_proposal(Proposal { round, author, header });
        self.store.set_signature_check(header, SignatureCheck::Passed);
        self.set_state(view, effects, header, BatchState::Stored(batch));
    }

    /// Takes a batch from `sender`.
    pub fn receive_batch(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        bytes: Bytes,
    ) {
        if bytes.len() > view.context.federation.get_max_batch_bytes() {
            return effects.report_misbehaviour(sender, "oversized batch");
        }
        let header = BatchHeader::compute(&bytes);
        self.pool.observe_arrival(view);
        self.pins.receive_batch(header, &bytes);
        let mut authors = match self.store.get_state(&header) {
            None | Some(BatchState::Missing) => self.store.get_authors(header),
            Some(_) => return,
        };
        let (mut is_ordered, mut is_requested) = (false, false);
        for proposal in self.store.iter_proposals(header) {
            is_ordered |= self.fetcher.is_ordered(proposal);
            is_requested |= self.fetcher.complete_fetch(proposal, sender, view.now);
        }
        if is_ordered {
            return self.start_verification(view, effects, header, bytes);
        }
        if !is_requested {
            authors.insert(sender);
            self.queues[sender.as_usize()].observe_direct_batch(view, header);
        }
        for author in authors.iter() {
            self.queues[author.as_usize()].buffer_batch(view, header, bytes.clone());
            self.advance_queue(view, effects, author);
        }
    }

    /// Asks another peer for the batch `header`, because `sender` could not queue the request.
    pub fn handle_refusal(&mut self, view: &View, sender: ServerIndex, header: BatchHeader) {
        for proposal in self.store.iter_proposals(header) {
            self.fetcher.handle_refusal(proposal, sender, view.now);
        }
    }

    /// Takes the pin report of `sender`.
    pub fn receive_pin_report(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        report: PinReport,
    ) {
        self.pins.receive_report(view, effects, sender, report);
    }

    /// Forgets the pin report of `peer`, which may have restarted.
    pub fn forget_pins(&mut self, peer: ServerIndex) {
        self.pins.remove_report(peer);
    }

    /// Sends the pin report if it is due. `expired_batches` are this server's own, oldest first.
    pub fn send_pin_report<'a>(
        &mut self,
        view: &View,
        effects: &mut Effects,
        expired_batches: impl Iterator<Item = &'a Arc<Batch>>,
    ) {
        self.pins.send_report(view, effects, &self.store, expired_batches);
    }

    /// Queues forwarded events for verification.
    pub fn verify_forward(&mut self, view: &View, header: ForwardHeader, events: Bytes) {
        self.pool.push(view, PayloadPurpose::Forward(header), events);
    }

    /// Records that a job has finished, and takes the batches that it only decoded.
    pub fn complete_job(
        &mut self,
        view: &View,
        effects: &mut Effects,
        deferred_batches: Vec<Arc<Batch>>,
    ) {
        let has_deferred = !deferred_batches.is_empty();
        deferred_batches.iter().for_each(|batch| _ = self.job_authors.remove(&batch.header));
        self.pool.complete_job(view, deferred_batches);
        if has_deferred {
            self.store_deferred(view, effects);
        }
    }

    /// Takes the result of verifying the batch `header`. An invalid batch gets its authors banned,
    /// so that they cannot make every pooled verification fail.
    pub fn complete_verification(
        &mut self,
        view: &View,
        effects: &mut Effects,
        header: BatchHeader,
        batch: Option<Arc<Batch>>,
    ) {
        let job_authors = self.job_authors.remove(&header).unwrap_or_default();
        if batch.is_some() {
            self.store.set_signature_check(header, SignatureCheck::Passed);
        } else {
            for author in (job_authors | self.store.get_authors(header)).iter() {
                effects.report_misbehaviour(author, "batch with an invalid event");
            }
        }
        self.set_state(
            view,
            effects,
            header,
            batch.map_or(BatchState::Invalid, BatchState::Stored),
        );
    }

    /// Stores the deferred batches whose signatures this server may skip.
    pub fn store_deferred(&mut self, view: &View, effects: &mut Effects) {
        let store = &self.store;
        for batch in self.pool.review_deferred(view, |it| store.may_skip_signatures(view, it)) {
            effects.counters.unverified_batch_count += 1;
            self.set_state(view, effects, batch.header, BatchState::Stored(batch));
        }
    }

    /// Makes sure that the batches of `commit` get stored.
    pub fn require_batches(&mut self, view: &View, effects: &mut Effects, commit: &OrderedCommit) {
        for batch in &commit.batches {
            let proposal =
                Proposal { round: batch.round, author: batch.author, header: batch.header };
            self.store.add_proposal(proposal);
            self.store.persist_batch(effects, proposal);
            self.store.observe_ordering(commit.index, proposal);
            if !self.store.is_missing(&batch.header) {
                continue;
            }
            let buffered = self.queues[batch.author.as_usize()].take_batch(batch.header);
            if let Some(bytes) = buffered.or_else(|| self.pins.get_batch(&batch.header).cloned()) {
                self.start_verification(view, effects, batch.header, bytes);
                continue;
            }
            // The servers that pin an endorsed batch are not in the DAG.
            let is_endorsed = batch.acknowledgers.len() < view.get_committee().get_quorum();
            let holders = if is_endorsed { view.get_other_servers() } else { batch.acknowledgers };
            self.fetcher.fetch_ordered(proposal, commit.index, holders, view.now);
            self.next_review_at = view.now;
        }
    }

    /// Once in each repair interval, admits and stores the batches that have waited for time or for
    /// acknowledgements, and requests the missing ones if it `may_request`. The ledger downloads the
    /// commits up to `catch_up_index`, so a request for their batches would only take its bandwidth.
    pub fn review_batches(
        &mut self,
        view: &View,
        effects: &mut Effects,
        committer: &Committer,
        catch_up_index: CommitIndex,
        may_request: bool,
    ) {
        if view.now < self.next_review_at {
            return;
        }
        self.next_review_at = view.now + view.timing.get_repair_interval();
        self.store_deferred(view, effects);
        self.verify_pinned(view);
        self.fetcher.skip_to(catch_up_index);
        for author in (self.pending_authors - self.verifying_authors).iter() {
            let queue = &mut self.queues[author.as_usize()];
            queue.drop_obsolete(&self.store, &mut self.fetcher, committer);
            if let Some(list) = self.pins.get_confirmed_lists().get(&author) {
                queue.admit_pinned(view, &self.store, list);
            }
            // Until a joiner has computed those commits it cannot tell which batches they order.
            if may_request && committer.is_restored() && committer.get_index() >= catch_up_index {
                queue.fetch_missing(view, effects, &self.store, &mut self.fetcher);
            }
            self.advance_queue(view, effects, author);
        }
        if may_request {
            self.fetcher.send_requests(view, effects);
        }
    }

    /// Starts the verification jobs that are due, given when the next proposal is.
    pub fn start_jobs(
        &mut self,
        view: &View,
        effects: &mut Effects,
        proposal_due_at: Option<Timestamp>,
    ) {
        self.pool.set_proposal_time(view, proposal_due_at);
        let may_skip_signatures = |header| self.store.may_skip_signatures(view, header);
        for header in self.pool.start_jobs(view, effects, may_skip_signatures) {
            self.job_authors.insert(header, self.store.get_authors(header));
        }
    }

    /// Deletes what the log, which is stored up to the commit `stored_index`, makes obsolete (C6).
    pub fn prune(&mut self, view: &View, stored_index: CommitIndex, prune_round: Round) {
        self.fetcher.skip_to(stored_index);
        self.available = self.available.split_off(&(prune_round + 1));
        self.store.prune(prune_round);
        self.verifying_authors = ServerSet::EMPTY;
        self.store.release_stored(view, stored_index);
        self.pool.drop_pruned(|header| self.store.get_state(&header).is_none());
    }

    fn add_proposal(
        &mut self,
        view: &View,
        effects: &mut Effects,
        vertex: &Vertex,
        is_admitted: bool,
    ) {
        let (round, author) = (vertex.round, vertex.author);
        let Some(header) = vertex.batch else { return };
        if view.dag.find_node(&vertex.get_id()).is_none_or(|(key, _)| key.version > 0) {
            return;
        }
        let proposal = Proposal { round, author, header };
        self.store.add_proposal(proposal);
        let queue = &mut self.queues[author.as_usize()];
        queue.add_proposal(view, proposal, is_admitted || author == view.context.own_index);
        if let Some(bytes) = self.pins.get_batch(&header) {
            queue.buffer_batch(view, header, bytes.clone());
        }
        self.advance_queue(view, effects, author);
    }

    /// Admits the batches of `author` that its rate allows, verifies them, and publishes the stored ones.
    fn advance_queue(&mut self, view: &View, effects: &mut Effects, author: ServerIndex) {
        self.queues[author.as_usize()].admit_received(view, &self.store);
        while let Some((header, bytes)) = self.queues[author.as_usize()].pop_admitted_batch() {
            self.start_verification(view, effects, header, bytes);
        }
        let queue = &mut self.queues[author.as_usize()];
        while let Some(proposal @ Proposal { round, header, .. }) = queue.pop_stored(&self.store) {
            self.store.persist_batch(effects, proposal);
            self.available.entry(round).or_default().insert(author);
            let batch = self.store.get_batch(&header);
            self.newly_available.extend(batch.map(|batch| (round, author, batch.clone())));
        }
        match queue.is_verifying(&self.store) {
            true => _ = self.verifying_authors.insert(author),
            false => self.verifying_authors.remove(author),
        }
        match queue.is_empty() {
            true => self.pending_authors.remove(author),
            false => _ = self.pending_authors.insert(author),
        }
    }

    /// Verifies the stored batches that a quorum pins. Their `f + 1` endorsers may include no honest
    /// verifier.
    fn verify_pinned(&mut self, view: &View) {
        for header in self.pins.get_confirmed_lists().values().flatten() {
            if self.store.get_signature_check(header) == SignatureCheck::Skipped
                && let Some(batch) = self.store.get_batch(header)
            {
                self.pool.push_overdue(view, batch);
                self.store.set_signature_check(*header, SignatureCheck::Started);
            }
        }
    }

    fn start_verification(
        &mut self,
        view: &View,
        effects: &mut Effects,
        header: BatchHeader,
        bytes: Bytes,
    ) {
        if self.store.is_missing(&header) {
            self.store.set_state(effects, header, BatchState::Verifying);
            self.pool.push(view, PayloadPurpose::Batch(header), bytes);
        }
    }

    /// Sets the final state of the batch `header`.
    fn set_state(
        &mut self,
        view: &View,
        effects: &mut Effects,
        header: BatchHeader,
        state: BatchState,
    ) {
        self.store.set_state(effects, header, state);
        self.store.iter_proposals(header).for_each(|proposal| self.fetcher.cancel_fetch(proposal));
        for author in (self.store.get_authors(header) & self.pending_authors).iter() {
            self.advance_queue(view, effects, author);
        }
    }
}
