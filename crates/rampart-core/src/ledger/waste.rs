//! Measures the events of each batch that its author could have known to take no position (B5).
//!
//! A client that fails over, an origin that retries a forward and a liar that copies a batch all put
//! one event in the batches of several authors. None of those authors can prevent it, so such copies
//! are not waste (journal/flooding.md).

use super::EventOutcome;
use foldhash::quality::FixedState;
use rampart_types::{CommitIndex, Entry, Event, Position};
use std::collections::{HashMap, VecDeque};

/// The number of commits after which an event is stale. It covers the time from a server's check of
/// its log at admission until the ordering of its batch.
const RECENT_COMMIT_COUNT: usize = 128;
/// A batch has no waste unless its rejected events exceed the author budget divided by this. That
/// skips the search of the recent commits for occasional duplicates.
const TOLERANCE_DIVISOR: usize = 8;
/// The factor for the third and later rejected copies in one batch. An honest author's batch has at
/// most two, one from a client and one from a forward, so these need less tolerance than other waste.
const REPEAT_WEIGHT: usize = 4;

struct RecentCommit {
    index: CommitIndex,
    /// The log size before the commit.
    previous_log_size: Position,
    keys: Vec<u64>,
}

/// An ordered event that took no position.
struct Rejection {
    batch_index: usize,
    key: u64,
    size: usize,
    /// `None` for a duplicate.
    expiry_position: Option<Position>,
}

/// The events of the last [`RECENT_COMMIT_COUNT`] commits, and the rejections of the running one.
pub(super) struct WasteMeter {
    recent_commits: VecDeque<RecentCommit>,
    rejections: Vec<Rejection>,
    tolerated_bytes: usize,
    hasher: FixedState,
}

impl WasteMeter {
    /// `hash_seed` must be secret.
    pub fn new(author_bytes_per_round: usize, hash_seed: u64) -> Self {
        Self {
            recent_commits: VecDeque::new(),
            rejections: Vec::new(),
            tolerated_bytes: author_bytes_per_round / TOLERANCE_DIVISOR,
            hasher: FixedState::with_seed(hash_seed),
        }
    }

    /// Records that `event` of the batch at `batch_index` took no position, with `outcome`.
    pub fn add_rejection(&mut self, batch_index: usize, event: &Event, outcome: &EventOutcome) {
        let is_expired = *outcome == EventOutcome::Expired;
        self.rejections.push(Rejection {
            batch_index,
            key: compute_id_prefix(event),
            size: event.as_bytes().len(),
            expiry_position: is_expired.then(|| event.get_header().expiry_position),
        });
    }

    /// Ends the commit at `index`, which has appended `entries` after `previous_log_size`. Returns the
    /// waste of each of its `batch_count` batches, unless none has any.
    pub fn finish_commit(
        &mut self,
        index: CommitIndex,
        previous_log_size: Position,
        entries: &[Entry],
        batch_count: usize,
    ) -> Option<Vec<usize>> {
        if self.recent_commits.back().is_some_and(|last| last.index + 1 != index) {
            self.recent_commits.clear();
        }
        if self.recent_commits.len() == RECENT_COMMIT_COUNT {
            self.recent_commits.pop_front();
        }
        let keys = entries.iter().filter_map(Entry::get_event).map(compute_id_prefix).collect();
        self.recent_commits.push_back(RecentCommit { index, previous_log_size, keys });

        let mut rejections = std::mem::take(&mut self.rejections);
        let mut sizes = vec![0; batch_count];
        rejections.iter().for_each(|rejection| sizes[rejection.batch_index] += rejection.size);
        rejections.retain(|rejection| sizes[rejection.batch_index] > self.tolerated_bytes);
        if rejections.is_empty() {
            return None;
        }
        sizes.fill(0);
        self.add_avoidable(&rejections, &mut sizes);
        sizes.iter().any(|size| *size > 0).then_some(sizes)
    }

    /// Adds to `sizes` the `rejections` that repeat an earlier one of their batch, or are stale. None is stale
    /// until [`RECENT_COMMIT_COUNT`] consecutive commits are known.
    fn add_avoidable(&self, rejections: &[Rejection], sizes: &mut [usize]) {
        #[derive(Default)]
        struct KeyState {
            is_recent: bool,
            /// The last batch with a rejected copy, and the number of its copies so far.
            batch_index: usize,
            copy_count: usize,
        }
        let mut states = HashMap::with_hasher(self.hasher.clone());
        states.extend(rejections.iter().map(|rejection| (rejection.key, KeyState::default())));
        let is_window_full = self.recent_commits.len() == RECENT_COMMIT_COUNT;
        if is_window_full {
            for key in self.recent_commits.iter().flat_map(|commit| &commit.keys) {
                if let Some(state) = states.get_mut(key) {
                    state.is_recent = true;
                }
            }
        }
        let stale_log_size = self.recent_commits[0].previous_log_size;
        for rejection in rejections {
            let state = states.entry(rejection.key).or_default();
            if state.batch_index != rejection.batch_index {
                (state.batch_index, state.copy_count) = (rejection.batch_index, 0);
            }
            state.copy_count += 1;
            let is_stale = match rejection.expiry_position {
                Some(position) => position <= stale_log_size,
                None => !state.is_recent,
            };
            let weight = match state.copy_count {
                1 => usize::from(is_window_full && is_stale),
                2 => 1,
                _ => REPEAT_WEIGHT,
            };
            sizes[rejection.batch_index] += weight * rejection.size;
        }
    }
}

/// Returns the first 64 bits of the ID. A collision affects only speed.
pub(crate) fn compute_id_prefix(event: &Event) -> u64 {
    u64::from_le_bytes(event.get_id().0.as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{AccountKey, Day, EntryContent, EventHeader, EventKind, FederationId};
    use rampart_types::{Nonce, Signature, Verdict};

    fn create_event(number: u64) -> Event {
        let header = EventHeader {
            account: AccountKey::default(),
            kind: EventKind::Vote,
            expiry_position: Position(number),
            nonce: Nonce::default(),
        };
        Event::new(&FederationId::default(), &header, b"", |_| Signature::default()).unwrap()
    }

    /// Executes the commit at `index`, which appends event `index` at that position and rejects the
    /// events of `batches`. Returns the number of wasted events in each batch.
    fn count_waste(
        meter: &mut WasteMeter,
        index: u64,
        outcome: EventOutcome,
        batches: &[&[u64]],
    ) -> Option<Vec<usize>> {
        for (batch_index, numbers) in batches.iter().enumerate() {
            for number in *numbers {
                meter.add_rejection(batch_index, &create_event(*number), &outcome);
            }
        }
        let event = create_event(index);
        let event_bytes = event.as_bytes().len();
        let content = EntryContent::Event { event, verdict: Verdict::Accepted };
        let entries = [Entry { position: Position(index), day: Day(0), content }];
        let sizes =
            meter.finish_commit(CommitIndex(index), Position(index - 1), &entries, batches.len());
        Some(sizes?.into_iter().map(|size| size / event_bytes).collect())
    }

    fn create_meter(commit_count: u64) -> WasteMeter {
        let mut meter = WasteMeter::new(0, 1);
        for index in 1..=commit_count {
            assert_eq!(count_waste(&mut meter, index, EventOutcome::Duplicate, &[]), None);
        }
        meter
    }

    #[test]
    fn only_repeats_within_a_batch_and_stale_events_are_waste() {
        for outcome in [EventOutcome::Duplicate, EventOutcome::Expired] {
            let batches: [&[u64]; 4] = [&[80, 200, 201], &[80, 200], &[200, 200, 200], &[1, 70]];
            let counts = count_waste(&mut create_meter(200), 201, outcome, &batches);
            assert_eq!(counts, Some(vec![0, 0, 1 + REPEAT_WEIGHT, 2]));
        }
    }

    #[test]
    fn no_event_is_stale_after_a_gap_in_the_commits() {
        let counts =
            count_waste(&mut create_meter(200), 210, EventOutcome::Duplicate, &[&[1, 205]]);
        assert_eq!(counts, None);
    }
}
