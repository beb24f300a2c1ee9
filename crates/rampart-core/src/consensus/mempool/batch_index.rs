//! Finds the recent batch that holds an event, so that a client's retry needs no second broadcast
//! (journal/retried-events.md).

use foldhash::quality::FixedState;
use rampart_types::{Batch, BatchHeader, CommitIndex, Event, Round, ServerIndex};
use std::collections::HashMap;

/// The rounds after its proposal within which a batch is ordered, also if its quorum needs a slow server.
const ORDERING_ROUNDS: u64 = 10;

/// A batch that this server has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexedBatch {
    pub header: BatchHeader,
    pub round: Round,
    pub author: ServerIndex,
    /// The commit that has delivered it.
    pub commit_index: Option<CommitIndex>,
}

/// The batches that arrived in one range of rounds. The maps are never iterated.
struct Generation {
    batches: Vec<IndexedBatch>,
    /// The indexes in `batches`.
    by_header: HashMap<BatchHeader, u32, FixedState>,
    /// The same by the first 128 bits of an event's ID, as in the ledger's replay set.
    by_event: HashMap<[u8; 16], u32, FixedState>,
}

/// The events of the batches whose commits are not stored. Whole generations expire, so an event costs
/// one insertion and no removal.
pub struct BatchIndex {
    /// The newest first.
    generations: [Generation; 2],
    /// The round in which the newest generation started.
    start_round: Round,
    stored_index: CommitIndex,
}

impl BatchIndex {
    /// Returns an empty index. `hash_seed` is secret, so that nobody can choose colliding keys.
    pub fn new(hash_seed: u64) -> Self {
        let create_generation = |_| Generation {
            batches: Vec::new(),
            by_header: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
            by_event: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
        };
        Self {
            generations: std::array::from_fn(create_generation),
            start_round: Round(0),
            stored_index: CommitIndex(0),
        }
    }

    /// Records a proposal of `batch`, or its delivery if `commit_index` is given.
    pub fn add_batch(
        &mut self,
        (round, author): (Round, ServerIndex),
        batch: &Batch,
        commit_index: Option<CommitIndex>,
    ) {
        let indexed = IndexedBatch { header: batch.header, round, author, commit_index };
        for generation in &mut self.generations {
            if let Some(index) = generation.by_header.get(&batch.header) {
                let known = &mut generation.batches[*index as usize];
                if commit_index.is_some() || known.commit_index.is_none() {
                    *known = indexed;
                }
                return;
            }
        }
        let newest = &mut self.generations[0];
        let index = newest.batches.len() as u32;
        newest.batches.push(indexed);
        newest.by_header.insert(batch.header, index);
        newest.by_event.extend(batch.events.iter().map(|event| (get_key(event), index)));
    }

    /// Returns the latest batch with `event`, unless its commit is stored. The API has then searched
    /// the log, so that commit has given the event no position.
    pub fn find_batch(&self, event: &Event) -> Option<IndexedBatch> {
        let key = get_key(event);
        let find_in = |it: &Generation| Some(it.batches[*it.by_event.get(&key)? as usize]);
        let batch = self.generations.iter().find_map(find_in)?;
        batch.commit_index.is_none_or(|index| index > self.stored_index).then_some(batch)
    }

    /// Records that the log holds the commits up to `stored_index`, the last of which has `stored_round`.
    pub fn observe_stored(
        &mut self,
        stored_index: CommitIndex,
        stored_round: Round,
        current_round: Round,
    ) {
        self.stored_index = stored_index;
        if stored_round < self.start_round + ORDERING_ROUNDS {
            return;
        }
        self.start_round = current_round.max(stored_round);
        self.generations.swap(0, 1);
        let [newest, previous] = &mut self.generations;
        newest.batches.clear();
        newest.by_header.clear();
        newest.by_event.clear();
        newest.by_event.shrink_to(2 * previous.by_event.len());
    }
}

fn get_key(event: &Event) -> [u8; 16] {
    event.get_id().0.as_chunks().0[0]
}
