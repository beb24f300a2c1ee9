//! How far each peer's transfer of a stripe has come, so that a timeout repeats none of it.

use crate::Timestamp;
use crate::protocol::{FragmentRequest, FragmentSelection};
use rampart_types::{Entry, Position, ServerIndex};
use std::collections::{BTreeMap, BTreeSet};

/// A peer, and the generation that it is asked for.
type TransferKey = (ServerIndex, Position);

#[derive(Default)]
pub(super) struct FetchProgress {
    /// When data has last arrived that its sender has not sent before.
    pub received_at: Timestamp,
    /// The first fragment index that each unfinished transfer lacks.
    next_indexes: BTreeMap<TransferKey, u16>,
    finished_transfers: BTreeSet<TransferKey>,
    /// The first entries of the stripe from each upstream server whose download has timed out.
    pub partial_entries: BTreeMap<ServerIndex, Vec<Entry>>,
}

impl FetchProgress {
    /// Returns the request that continues the transfer of `generation` from `peer`.
    pub fn build_request(
        &self,
        (peer, generation): TransferKey,
        position: Position,
    ) -> FragmentRequest {
        let first_index = self.next_indexes.get(&(peer, generation)).copied().unwrap_or(0);
        FragmentRequest {
            position,
            generation,
            selection: FragmentSelection::Stored { first_index },
        }
    }

    /// Records a reply with fragments. Without a `next_index` the transfer ends, and its repetition is no progress.
    pub fn record_fragments(&mut self, key: TransferKey, next_index: Option<u16>, now: Timestamp) {
        if !self.finished_transfers.contains(&key) {
            self.received_at = now;
        }
        match next_index {
            Some(index) => _ = self.next_indexes.insert(key, index),
            None => self.finish_transfer(key),
        }
    }

    /// Makes the next request of `key` start at the first fragment again.
    pub fn finish_transfer(&mut self, key: TransferKey) {
        self.next_indexes.remove(&key);
        self.finished_transfers.insert(key);
    }

    pub fn has_unfinished_transfer(&self) -> bool {
        !self.next_indexes.is_empty() || !self.partial_entries.is_empty()
    }
}
