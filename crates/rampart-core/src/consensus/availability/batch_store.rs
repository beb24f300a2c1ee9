//! Holds batches by content, so that a late copy counts for a new proposal (B4).

use super::{Proposal, verifiers::select_verifiers};
use crate::consensus::common::{Effects, View};
use crate::protocol::{Payload, WalRecord};
use foldhash::quality::FixedState;
use rampart_types::{Batch, BatchHeader, CommitIndex, Round, ServerIndex, ServerSet};
use smallvec::SmallVec;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

/// The multiple of `retained_batch_bytes` that is retained of batches that a peer may still lack.
const UNACKNOWLEDGED_RETENTION_FACTOR: usize = 3;

#[derive(Default)]
pub enum BatchState {
    /// The batch has not arrived, or waits for its author's rate.
    #[default]
    Missing,
    Verifying,
    Invalid,
    Stored(Arc<Batch>),
}

/// Whether this process has verified a stored batch itself, which an endorsement requires (B6).
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum SignatureCheck {
    #[default]
    Skipped,
    Started,
    Passed,
}

#[derive(Default)]
struct Entry {
    state: BatchState,
    signature_check: SignatureCheck,
    /// The highest round that proposes the batch.
    round: Round,
    /// The round of the batch's latest record in the write-ahead log.
    recorded_round: Round,
    /// The slots that propose the batch, ascending. The usual one is inline, which saves a cache miss
    /// in most lookups.
    slots: SmallVec<[(Round, ServerIndex); 1]>,
}

struct RetentionQueue {
    proposals: VecDeque<Proposal>,
    byte_count: usize,
    max_bytes: usize,
}

/// The batches that accepted vertices propose.
pub struct BatchStore {
    /// Never iterated, so its order affects nothing.
    entries: HashMap<BatchHeader, Entry, FixedState>,
    /// The keys of `entries` by the rounds that propose them, for pruning.
    headers_by_round: BTreeMap<Round, Vec<BatchHeader>>,
    /// The ordered batches that are not in the stored log yet, with the indexes of their commits.
    ordered_batches: VecDeque<(CommitIndex, Proposal)>,
    /// The newest batches of the stored log, which slow peers can still fetch.
    recent_batches: RetentionQueue,
    /// Older ones that not every reachable peer has acknowledged.
    unacknowledged_batches: RetentionQueue,
}

impl BatchStore {
    /// Returns an empty store. `hash_seed` is secret, so that nobody can choose colliding headers.
    pub fn new(retained_bytes: usize, hash_seed: u64) -> Self {
        let create_queue =
            |max_bytes| RetentionQueue { proposals: VecDeque::new(), byte_count: 0, max_bytes };
        Self {
            entries: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
            headers_by_round: BTreeMap::new(),
            ordered_batches: VecDeque::new(),
            recent_batches: create_queue(retained_bytes),
            unacknowledged_batches: create_queue(retained_bytes * UNACKNOWLEDGED_RETENTION_FACTOR),
        }
    }

    /// Returns the state of the batch `header`, if a vertex proposes it.
    pub fn get_state(&self, header: &BatchHeader) -> Option<&BatchState> {
        self.entries.get(header).map(|entry| &entry.state)
    }

    /// Returns whether the state of the batch `header` is [`BatchState::Missing`].
    pub fn is_missing(&self, header: &BatchHeader) -> bool {
        matches!(self.get_state(header), Some(BatchState::Missing))
    }

    /// Returns the stored batch with `header`.
    pub fn get_batch(&self, header: &BatchHeader) -> Option<&Arc<Batch>> {
        match self.get_state(header)? {
            BatchState::Stored(batch) => Some(batch),
            _ => None,
        }
    }

    /// Iterates over the proposals of the batch `header`.
    pub fn iter_proposals(&self, header: BatchHeader) -> impl Iterator<Item = Proposal> {
        let slots = self.entries.get(&header).into_iter().flat_map(|entry| &entry.slots);
        slots.map(move |&(round, author)| Proposal { round, author, header })
    }

    /// Returns the authors that propose the batch `header`.
    pub fn get_authors(&self, header: BatchHeader) -> ServerSet {
        self.iter_proposals(header).map(|proposal| proposal.author).collect()
    }

    /// Returns the state of the own signature check of the batch `header`.
    pub fn get_signature_check(&self, header: &BatchHeader) -> SignatureCheck {
        self.entries.get(header).map(|entry| entry.signature_check).unwrap_or_default()
    }

    /// Changes the result of [`Self::get_signature_check`], if a vertex proposes the batch.
    pub fn set_signature_check(&mut self, header: BatchHeader, check: SignatureCheck) {
        self.entries.entry(header).and_modify(|entry| entry.signature_check = check);
    }

    /// Returns whether this server may acknowledge the batch `header` without verifying it (B2).
    pub fn may_skip_signatures(&self, view: &View, header: BatchHeader) -> bool {
        self.get_signature_check(&header) != SignatureCheck::Started
            && (!select_verifiers(view.get_committee(), header).contains(view.context.own_index)
                || self.iter_proposals(header).any(|it| it.has_honest_verifier(view)))
    }

    /// Restores a batch whose record in the write-ahead log has `round`.
    pub fn restore_batch(&mut self, batch: Arc<Batch>, round: Round) {
        self.headers_by_round.entry(round).or_default().push(batch.header);
        let entry = self.entries.entry(batch.header).or_default();
        (entry.state, entry.round) = (BatchState::Stored(batch), entry.round.max(round));
        entry.recorded_round = entry.recorded_round.max(round);
    }

    /// Keeps the batch of `proposal` in memory until its round is pruned.
    pub fn add_proposal(&mut self, proposal: Proposal) {
        let entry = self.entries.entry(proposal.header).or_default();
        let slot = (proposal.round, proposal.author);
        if let Err(index) = entry.slots.binary_search(&slot) {
            entry.slots.insert(index, slot);
        }
        if proposal.round > entry.round {
            entry.round = proposal.round;
            self.headers_by_round.entry(proposal.round).or_default().push(proposal.header);
        }
    }

    /// Keeps a stored batch in the write-ahead log too, until the round of `proposal` is pruned.
    /// A proposal costs its author no bandwidth, so only an admitted or ordered one causes a write.
    pub fn persist_batch(&mut self, effects: &mut Effects, proposal: Proposal) {
        let entry = self.entries.get_mut(&proposal.header);
        if let Some(entry) = entry.filter(|entry| entry.recorded_round < proposal.round) {
            entry.append_record(effects);
        }
    }

    /// Changes the state of the batch `header`, unless it is stored or no vertex proposes it.
    pub fn set_state(&mut self, effects: &mut Effects, header: BatchHeader, state: BatchState) {
        let Some(entry) = self.entries.get_mut(&header) else { return };
        if !matches!(entry.state, BatchState::Stored(_)) {
            entry.state = state;
            entry.append_record(effects);
        }
    }

    /// Records that the commit `commit_index` orders `proposal`.
    pub fn observe_ordering(&mut self, commit_index: CommitIndex, proposal: Proposal) {
        self.ordered_batches.push_back((commit_index, proposal));
    }

    /// Deletes the batches of the commits up to `stored_index`, except the newest ones and those
    /// that another proposal needs. A peer that lacks one downloads its entries from the log (R4).
    pub fn release_stored(&mut self, view: &View, stored_index: CommitIndex) {
        while let Some((_, proposal)) =
            self.ordered_batches.pop_front_if(|(index, _)| *index <= stored_index)
        {
            self.recent_batches.push(proposal);
        }
        while let Some(proposal) = self.recent_batches.pop_excess(&self.entries) {
            if proposal.count_acknowledgers(view) > view.peers.get_reachable().len() {
                self.release_batch(proposal);
            } else {
                self.unacknowledged_batches.push(proposal);
            }
        }
        while let Some(proposal) = self.unacknowledged_batches.pop_excess(&self.entries) {
            self.release_batch(proposal);
        }
    }

    /// Deletes the batches that no round above `prune_round` proposes.
    pub fn prune(&mut self, prune_round: Round) {
        let retained = self.headers_by_round.split_off(&(prune_round + 1));
        let pruned = std::mem::replace(&mut self.headers_by_round, retained);
        for header in pruned.into_values().flatten() {
            match self.entries.get_mut(&header) {
                Some(entry) if entry.round > prune_round => {
                    entry.slots.retain(|(round, _)| *round > prune_round)
                }
                _ => _ = self.entries.remove(&header),
            }
        }
    }

    fn release_batch(&mut self, Proposal { round, author, header }: Proposal) {
        let has_no_other_use =
            |entry: &Entry| entry.round == round && entry.slots[..] == [(round, author)];
        if self.entries.get(&header).is_some_and(has_no_other_use) {
            self.entries.remove(&header);
        }
    }
}

impl Entry {
    fn append_record(&mut self, effects: &mut Effects) {
        if let BatchState::Stored(batch) = &self.state {
            self.recorded_round = self.round;
            let payload = Payload(batch.bytes.clone());
            effects.append_record(WalRecord::Batch { round: self.round, payload });
        }
    }
}

impl RetentionQueue {
    fn push(&mut self, proposal: Proposal) {
        self.byte_count += proposal.get_size();
        self.proposals.push_back(proposal);
    }

    /// Removes the oldest proposal if the queue exceeds its limit or that batch is pruned.
    fn pop_excess(
        &mut self,
        entries: &HashMap<BatchHeader, Entry, FixedState>,
    ) -> Option<Proposal> {
        let is_full = self.byte_count > self.max_bytes;
        let proposal = self
            .proposals
            .pop_front_if(|oldest| is_full || !entries.contains_key(&oldest.header))?;
        self.byte_count -= proposal.get_size();
        Some(proposal)
    }
}
