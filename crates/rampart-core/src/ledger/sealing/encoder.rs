//! Turns entries into fragments, stripe tables and snapshots. It does no I/O and takes no lock.

use super::StoredTable;
use super::canonical::{MissingBody, encode_entry_or_omit_body};
use crate::ledger::snapshot::{SnapshotBuilder, SnapshotManifest};
use rampart_types::fragments::{FragmentSet, encode_stripe};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{Digest, Entry, Parameters, Position, Seal, StripeRow, StripeTable};
use std::collections::BTreeSet;

/// What a complete stripe adds to the stores, besides the snapshot's chunks.
pub(super) struct EncodedStripe {
    /// `None` in a draft.
    pub fragments: Option<FragmentSet>,
    /// Set for the last stripe of a segment.
    pub segment: Option<(StoredTable, SnapshotManifest)>,
}

pub(super) struct SegmentEncoder {
    stripe_entry_count: u64,
    segment_bytes: u64,
    pub snapshot: SnapshotBuilder,
    /// The complete stripes of the current segment.
    rows: Vec<StripeRow>,
    /// The size of the segment's entries, as G1 counts it.
    counted_bytes: u64,
    /// The canonical entries of the incomplete stripe, and their tree.
    stripe: Vec<u8>,
    stripe_frontier: MerkleFrontier,
    /// Whether an enacted order names the current segment, so that nobody needs its generation 0. Its
    /// further rows then get no fragments, and need no bodies. The resealer encodes them (E5).
    pub is_draft: bool,
}

impl SegmentEncoder {
    pub fn new(parameters: &Parameters, snapshot: SnapshotBuilder) -> Self {
        Self {
            stripe_entry_count: parameters.stripe_entry_count,
            segment_bytes: parameters.segment_bytes,
            snapshot,
            rows: Vec::new(),
            counted_bytes: 0,
            stripe: Vec::new(),
            stripe_frontier: MerkleFrontier::default(),
            is_draft: false,
        }
    }

    /// Returns the position of the last added entry.
    pub fn get_log_size(&self) -> Position {
        self.get_stripe_end() - self.stripe_entry_count + self.stripe_frontier.get_size()
    }

    /// Returns the positions from the start of the current segment to the end of the next entry's stripe.
    pub fn get_started_positions(&self) -> std::ops::RangeInclusive<Position> {
        Position(self.snapshot.get_previous_frontier().get_size() + 1)..=self.get_stripe_end()
    }

    /// Returns the last position of the stripe of the next entry.
    pub fn get_stripe_end(&self) -> Position {
        let stripe_count = self.rows.len() as u64 + 1;
        Position(
            self.snapshot.get_previous_frontier().get_size()
                + stripe_count * self.stripe_entry_count,
        )
    }

    /// Adds the next `entries` of one stripe, up to the first one that lacks its body and is not at
    /// one of `omitted_positions`. If they complete the stripe, returns its fragments with `indexes`.
    pub fn add_entries(
        &mut self,
        (entries, omitted_positions): (&[Entry], &BTreeSet<Position>),
        indexes: &[u16],
    ) -> Result<Option<EncodedStripe>, MissingBody> {
        let mut added_count = 0;
        let (mut policy, mut policy_number) = (Default::default(), None);
        let result = entries.iter().try_for_each(|entry| {
            let state = self.snapshot.get_control_state();
            if policy_number.replace(state.get_configuration().number) != policy_number {
                policy = state.get_body_policy();
            }
            if !self.is_draft {
                encode_entry_or_omit_body(entry, (&policy, omitted_positions), &mut self.stripe)?;
            }
            self.snapshot.add_entry(entry);
            self.counted_bytes += entry.count_segment_bytes();
            added_count += 1;
            Ok(())
        });
        self.stripe_frontier.extend(&Entry::compute_leaf_hashes(&entries[..added_count]));
        if result.map(|()| self.stripe_frontier.get_size())? < self.stripe_entry_count {
            return Ok(None);
        }
        // The next stripe probably has about the same size.
        let next_stripe = Vec::with_capacity(self.stripe.len() * 9 / 8);
        let stripe = std::mem::replace(&mut self.stripe, next_stripe);
        let (fragment_root, fragments) =
            (!self.is_draft).then(|| encode_stripe(&stripe, indexes)).unzip();
        let (fragment_root, byte_count) =
            fragment_root.map_or((Digest::default(), 0), |root| (root, stripe.len() as u32));
        let subtree_root = std::mem::take(&mut self.stripe_frontier).compute_root();
        self.rows.push(StripeRow { subtree_root, fragment_root, byte_count });
        let segment = (self.counted_bytes >= self.segment_bytes).then(|| self.complete_segment());
        Ok(Some(EncodedStripe { fragments, segment }))
    }

    fn complete_segment(&mut self) -> (StoredTable, SnapshotManifest) {
        let previous_frontier = self.snapshot.get_previous_frontier().clone();
        let table = StripeTable { previous_frontier, rows: std::mem::take(&mut self.rows) };
        let manifest =
            self.snapshot.complete_snapshot(table.compute_frontier(self.stripe_entry_count));
        (self.counted_bytes, self.is_draft) = (0, false);
        let seal = Seal {
            segment_index: manifest.segment_index,
            first_position: Position(table.previous_frontier.get_size()) + 1,
            last_position: manifest.get_log_size(),
            generation: Position(0),
            table_digest: table.compute_digest(),
            manifest_digest: manifest.compute_digest(),
        };
        (StoredTable { seal, table }, manifest)
    }
}
