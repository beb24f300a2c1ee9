//! Holds batches by content, and tracks which vertices' batches may be acknowledged (B2, B4).

use super::verification_pool::VerificationPool;
use crate::consensus::common::{ConsensusConfig, Environment, PayloadPurpose};
use crate::consensus::dag::Dag;
use crate::consensus::synchronizer::PENDING_WINDOW_ROUNDS;
use crate::protocol::{Payload, WalRecord};
use bytes::Bytes;
use foldhash::quality::FixedState;
use rampart_types::{Batch, BatchHeader, CommitIndex, Digest, Round, ServerIndex, ServerSet};
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

/// The number of batches that one peer may send ahead of their vertices.
const MAX_UNCLAIMED_BATCHES: usize = 2 * PENDING_WINDOW_ROUNDS as usize;

/// The multiple of `retained_batch_bytes` that is retained of batches that peers have to fetch.
const WITHHELD_RETENTION_FACTOR: usize = 3;

/// A batch, with the round and the author of a vertex that proposes it.
pub type Proposal = (Round, ServerIndex, BatchHeader);

#[derive(Default)]
enum State {
    #[default]
    Missing,
    Verifying,
    Invalid,
    Stored(Arc<Batch>),
}

#[derive(Default)]
struct Slot {
    state: State,
    /// The highest round in which the batch is proposed. A stored batch has a record of this round.
    round: Round,
    /// The first versions that propose the batch and wait for it.
    proposals: Vec<(Round, ServerIndex)>,
    /// The first (round, author) that needed the batch.
    first_claim: Option<(Round, ServerIndex)>,
    /// Whether another one needs it too, so that it may be ordered again.
    has_other_claims: bool,
}

#[derive(Default)]
struct RetainedBatches {
    proposals: VecDeque<Proposal>,
    byte_count: usize,
    max_bytes: usize,
}

/// The batches that accepted vertices propose, and those that arrived before their vertices.
pub struct BatchStore {
    /// Never iterated, so its order affects nothing.
    slots: HashMap<BatchHeader, Slot, FixedState>,
    /// The size of each stored batch. A liar can propose its digest with another size.
    stored_sizes: HashMap<Digest, u32, FixedState>,
    /// The keys of `slots` by the rounds in which they were claimed, for pruning.
    headers_by_round: BTreeMap<Round, Vec<BatchHeader>>,
    unclaimed: BTreeMap<ServerIndex, VecDeque<(BatchHeader, Bytes)>>,
    /// For each round, the authors whose first version's batch is verified and stored.
    available: BTreeMap<Round, ServerSet>,
    newly_available: Vec<(Round, ServerIndex, Arc<Batch>)>,
    /// The ordered batches that are not in the stored log yet, with the indexes of their commits.
    ordered_batches: VecDeque<(CommitIndex, Proposal)>,
    /// The newest batches of the stored log, which slow peers can still fetch. The second queue has
    /// those of authors of which a server complains, so that other batches do not displace them.
    retained: [RetainedBatches; 2],
    pub pool: VerificationPool,
}

impl BatchStore {
    /// Returns an empty store. `hash_seed` is secret, so that nobody can choose colliding headers.
    pub fn new(config: &ConsensusConfig, hash_seed: u64) -> Self {
        Self {
            slots: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
            stored_sizes: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
            headers_by_round: BTreeMap::new(),
            unclaimed: BTreeMap::new(),
            available: BTreeMap::new(),
            newly_available: Vec::new(),
            ordered_batches: VecDeque::new(),
            retained: [1, WITHHELD_RETENTION_FACTOR].map(|factor| RetainedBatches {
                max_bytes: config.retained_batch_bytes * factor,
                ..RetainedBatches::default()
            }),
            pool: VerificationPool::new(config),
        }
    }

    /// Starts the verification jobs that are due.
    pub fn start_jobs(&mut self, environment: &mut Environment) {
        let is_acknowledged = build_acknowledgement_test(&self.slots, environment);
        self.pool.start_jobs(environment, is_acknowledged);
    }

    /// Stores the deferred batches that `f + 1` servers acknowledge.
    pub fn store_acknowledged(&mut self, environment: &mut Environment) {
        let is_acknowledged = build_acknowledgement_test(&self.slots, environment);
        for batch in self.pool.review_deferred(environment, is_acknowledged) {
            self.complete_verification(environment, batch.header, Some(batch));
        }
    }

    /// Returns the verified batch with `header`.
    pub fn get_batch(&self, header: &BatchHeader) -> Option<&Arc<Batch>> {
        match &self.slots.get(header)?.state {
            State::Stored(batch) => Some(batch),
            _ => None,
        }
    }

    /// Returns the verified batch with `digest`.
    pub fn find_batch(&self, digest: Digest) -> Option<&Arc<Batch>> {
        self.get_batch(&BatchHeader { digest, size: *self.stored_sizes.get(&digest)? })
    }

    /// Returns whether the batch with `header` is claimed and has not arrived.
    pub fn is_missing(&self, header: &BatchHeader) -> bool {
        self.slots.get(header).is_some_and(|slot| matches!(slot.state, State::Missing))
    }

    /// Returns the authors whose batch of `round` this server may acknowledge.
    pub fn get_available(&self, round: Round) -> ServerSet {
        self.available.get(&round).copied().unwrap_or_default()
    }

    /// Removes the (round, author, batch) of the proposals that became available since the last call.
    pub fn take_newly_available(&mut self) -> Vec<(Round, ServerIndex, Arc<Batch>)> {
        std::mem::take(&mut self.newly_available)
    }

    /// Restores a batch whose record in the write-ahead log has `round`.
    pub fn restore_batch(&mut self, batch: Arc<Batch>, round: Round) {
        self.headers_by_round.entry(round).or_default().push(batch.header);
        self.stored_sizes.insert(batch.header.digest, batch.header.size);
        let slot = self.slots.entry(batch.header).or_default();
        (slot.state, slot.round) = (State::Stored(batch), slot.round.max(round));
    }

    /// Stores a verified batch, with a record for the highest round that proposes it so far. A peer
    /// can propose this server's own batch first, if it has supplied the events.
    pub fn store_batch(&mut self, environment: &mut Environment, batch: Arc<Batch>) {
        let header = batch.header;
        let slot = self.slots.entry(header).or_default();
        if !matches!(slot.state, State::Stored(_)) {
            if slot.round > Round(0) {
                let payload = Payload(batch.bytes.clone());
                environment.effects.append_record(WalRecord::Batch { round: slot.round, payload });
            }
            slot.state = State::Stored(batch);
            self.stored_sizes.insert(header.digest, header.size);
            self.publish_proposals(&header);
        }
    }

    /// Registers that the first version of (`round`, `author`) proposes `header`.
    pub fn add_proposal(
        &mut self,
        environment: &mut Environment,
        round: Round,
        author: ServerIndex,
        header: BatchHeader,
    ) {
        self.claim_slot(environment, round, author, header).proposals.push((round, author));
        self.publish_proposals(&header);
    }

    /// Undoes [`Self::add_proposal`] for a missing batch, and returns whether it was in effect. The
    /// batch is still stored if it arrives, and then counts for a new proposal (B4).
    pub fn withdraw_proposal(&mut self, (round, author, header): Proposal) -> bool {
        self.slots.get_mut(&header).is_some_and(|slot| {
            slot.proposals.extract_if(.., |proposal| *proposal == (round, author)).count() > 0
        })
    }

    /// Registers that a vertex of (`round`, `author`) needs the batch `header`, which is then
    /// verified, written to the log and kept until `round` is pruned.
    pub fn require_batch(
        &mut self,
        environment: &mut Environment,
        round: Round,
        author: ServerIndex,
        header: BatchHeader,
    ) {
        self.claim_slot(environment, round, author, header);
    }

    /// Takes a batch from `sender`, and returns its header unless it is oversized.
    pub fn receive_batch(
        &mut self,
        environment: &mut Environment,
        sender: ServerIndex,
        bytes: Bytes,
    ) -> Option<BatchHeader> {
        let federation = &environment.view.context.federation;
        if bytes.len() > federation.get_max_batch_bytes() {
            environment.view.peers.ban(sender, &"oversized batch", environment.view.now);
            return None;
        }
        let header = BatchHeader::compute(&bytes);
        match self.slots.get_mut(&header) {
            Some(slot) if matches!(slot.state, State::Missing) => {
                slot.state = State::Verifying;
                self.pool.push(environment, PayloadPurpose::Batch(header), bytes);
            }
            Some(_) => {}
            None => {
                let limit_bytes = PENDING_WINDOW_ROUNDS as usize
                    * federation.get_author_bytes_per_round()
                    + federation.get_max_batch_bytes();
                let queue = self.unclaimed.entry(sender).or_default();
                queue.push_back((header, bytes));
                while queue.len() > MAX_UNCLAIMED_BATCHES
                    || queue.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > limit_bytes
                {
                    queue.pop_front();
                }
            }
        }
        Some(header)
    }

    /// Takes the result of verifying the batch `header`. An invalid batch gets its authors banned,
    /// so that they cannot make every pooled verification fail.
    pub fn complete_verification(
        &mut self,
        environment: &mut Environment,
        header: BatchHeader,
        batch: Option<Arc<Batch>>,
    ) {
        let Some(slot) = self.slots.get_mut(&header) else { return };
        let Some(batch) = batch else {
            slot.state = State::Invalid;
            for (_, author) in slot.proposals.drain(..) {
                environment.view.peers.ban(
                    author,
                    &"batch with an invalid event",
                    environment.view.now,
                );
            }
            return;
        };
        self.store_batch(environment, batch);
    }

    /// Records that the commit `commit_index` orders `proposal`.
    pub fn observe_ordering(&mut self, commit_index: CommitIndex, proposal: Proposal) {
        self.ordered_batches.push_back((commit_index, proposal));
    }

    /// Deletes the batches of the commits up to `stored_index`, except the newest ones and those
    /// that another proposal needs. A peer that lacks one downloads its entries from the log (R4).
    pub fn release_stored(
        &mut self,
        stored_index: CommitIndex,
        has_complaint: impl Fn(ServerIndex) -> bool,
    ) {
        while let Some((_, proposal)) =
            self.ordered_batches.pop_front_if(|(index, _)| *index <= stored_index)
        {
            let retained = &mut self.retained[usize::from(has_complaint(proposal.1))];
            retained.byte_count += proposal.2.size as usize;
            retained.proposals.push_back(proposal);
        }
        let mut released = Vec::new();
        for retained in &mut self.retained {
            while let Some(proposal) = retained.proposals.pop_front_if(|(_, _, header)| {
                retained.byte_count > retained.max_bytes || !self.slots.contains_key(header)
            }) {
                retained.byte_count -= proposal.2.size as usize;
                released.push(proposal);
            }
        }
        for (round, author, header) in released {
            let has_no_other_use = |slot: &Slot| {
                (slot.round, slot.first_claim) == (round, Some((round, author)))
                    && !slot.has_other_claims
            };
            if self.slots.get(&header).is_some_and(has_no_other_use) {
                self.remove_slot(&header);
            }
        }
    }

    /// Deletes the batches that no round above `prune_round` proposes.
    pub fn prune(&mut self, prune_round: Round) {
        self.available = self.available.split_off(&(prune_round + 1));
        let retained = self.headers_by_round.split_off(&(prune_round + 1));
        for header in
            std::mem::replace(&mut self.headers_by_round, retained).into_values().flatten()
        {
            if let Some(slot) = self.slots.get_mut(&header) {
                slot.proposals.retain(|(round, _)| *round > prune_round);
                if slot.round <= prune_round {
                    self.remove_slot(&header);
                }
            }
        }
    }

    fn remove_slot(&mut self, header: &BatchHeader) {
        if let Some(Slot { state: State::Stored(_), .. }) = self.slots.remove(header) {
            self.stored_sizes.remove(&header.digest);
        }
    }

    fn claim_slot(
        &mut self,
        environment: &mut Environment,
        round: Round,
        author: ServerIndex,
        header: BatchHeader,
    ) -> &mut Slot {
        let slot = self.slots.entry(header).or_default();
        slot.has_other_claims |=
            *slot.first_claim.get_or_insert((round, author)) != (round, author);
        if round > slot.round {
            slot.round = round;
            self.headers_by_round.entry(round).or_default().push(header);
            if let State::Stored(batch) = &slot.state {
                environment.effects.append_record(WalRecord::Batch {
                    round,
                    payload: Payload(batch.bytes.clone()),
                });
            }
        }
        if matches!(slot.state, State::Missing)
            && let Some(queue) = self.unclaimed.get_mut(&author)
            && let Some(index) = queue.iter().position(|(unclaimed, _)| *unclaimed == header)
            && let Some((_, bytes)) = queue.remove(index)
        {
            slot.state = State::Verifying;
            self.pool.push(environment, PayloadPurpose::Batch(header), bytes);
        }
        slot
    }

    fn publish_proposals(&mut self, header: &BatchHeader) {
        if let Some(Slot { state: State::Stored(batch), proposals, .. }) =
            self.slots.get_mut(header)
        {
            for (round, author) in std::mem::take(proposals) {
                self.available.entry(round).or_default().insert(author);
                self.newly_available.push((round, author, batch.clone()));
            }
        }
    }
}

/// Returns a test of whether `f + 1` servers acknowledge a proposal of a batch in `slots`.
fn build_acknowledgement_test<'a>(
    slots: &'a HashMap<BatchHeader, Slot, FixedState>,
    environment: &Environment,
) -> impl Fn(&Dag, &BatchHeader) -> bool + use<'a> {
    let weak_quorum = environment.get_committee().get_weak_quorum();
    move |dag, header| {
        let mut proposals = slots.get(header).into_iter().flat_map(|slot| &slot.proposals);
        proposals.any(|(round, author)| dag.count_acknowledgers(*round, *author) >= weak_quorum)
    }
}
