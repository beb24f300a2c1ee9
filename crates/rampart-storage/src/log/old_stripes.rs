//! Reads of pruned positions, from stripes that the ledger has fetched (H4).

use super::{Log, LogReader};
use rampart_core::ledger::{SealedStripe, StoreError};
use rampart_types::{Entry, Position};
use std::{ops::RangeInclusive, sync::Arc};

impl LogReader {
    /// Returns a reader that takes entries and Merkle nodes before the first stored position from
    /// `stripes`. A read ends with such a stripe, and fails with [`StoreError::MissingStripe`] if it needs another.
    pub fn with_old_stripes(&self, stripes: Vec<Arc<SealedStripe>>) -> Self {
        Self { old_stripes: Some(stripes), ..self.clone() }
    }

    /// Returns whether `stripe` is of its segment's latest generation.
    pub fn is_latest_stripe(&self, stripe: &SealedStripe) -> bool {
        self.log.segments.seals.find_seal(stripe.seal.first_position) == Some(stripe.seal)
    }

    /// Returns the entries of `positions` in the stripe of `anchor`, if that is pruned and this
    /// reader takes such stripes.
    pub(super) fn read_old_stripe(
        &self,
        anchor: Position,
        positions: &RangeInclusive<Position>,
    ) -> Result<Option<Vec<Entry>>, StoreError> {
        let is_pruned = positions.contains(&anchor) && anchor < self.get_first_position();
        let Some(stripes) = self.old_stripes.as_ref().filter(|_| is_pruned) else {
            return Ok(None);
        };
        let stripe = stripes.iter().find(|it| it.get_positions().contains(&anchor));
        let entries = stripe.ok_or(StoreError::MissingStripe(anchor))?.entries.iter();
        let mut entries =
            Vec::from_iter(entries.filter(|it| positions.contains(&it.position)).cloned());
        // Fragments reproduce an erased body, and a resume may have given its event another position.
        let is_erased =
            |it: &&mut Entry| self.log.withheld.is_erased(&it.get_id()) && !it.is_control_record();
        entries.iter_mut().filter(is_erased).for_each(Entry::remove_body);
        self.log.remove_withheld_bodies(&mut entries);
        Ok(Some(entries))
    }
}

impl Log {
    /// Removes the bodies that this server must not serve.
    pub(super) fn remove_withheld_bodies(&self, entries: &mut [Entry]) {
        self.withheld.list_read_policies().iter().for_each(|it| it.withhold_bodies(entries));
    }
}

/// Returns the first of `entries`, up to the one that reaches `max_bytes`.
pub(super) fn limit_entries(
    entries: impl Iterator<Item = Entry>,
    max_bytes: usize,
) -> impl Iterator<Item = Entry> {
    entries.scan(0, move |byte_count, entry| {
        let is_within_limit = *byte_count < max_bytes.max(1);
        *byte_count += entry.get_encoded_length();
        is_within_limit.then_some(entry)
    })
}
