//! Decides which entries may lack their bodies (E1, E2, E4).
//!
//! A stub has the leaf of its entry, so no proof shows that a body may be absent. Every receiver
//! of entries asks a [`BodyPolicy`], which derives from certified data alone.

use crate::{
    ConfigurationChange, Entry, EntryContent, EntryError, ErasureTarget, FederationId,
    MAX_PROVEN_ORDER_COUNT, ParameterMap, ParameterValue, Position, TargetIndex,
};
use bytes::Bytes;
use serde::Serialize;
use std::{collections::BTreeSet, ops::RangeInclusive};

/// The name of [`crate::Parameters::drop_rejected_bodies`].
pub const DROP_REJECTED_BODIES_NAME: &str = "drop_rejected_bodies";

/// Whether an entry has its body, or why it has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BodyStatus {
    /// The entry is no stub.
    Present,
    /// A final stub of a rejected event: by the federation's rules no server keeps the body.
    Dropped,
    /// A final stub that an enacted order names.
    Erased,
    /// A provisional stub: other servers may have the body.
    Withheld,
}

/// The bodies that the federation does not keep. That set only grows, so an outdated policy can
/// take a final stub for a withheld one, but never the reverse.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BodyPolicy {
    /// The first position at which `drop_rejected_bodies` applied.
    first_dropping_position: Option<Position>,
    /// The targets of enacted orders.
    pub enacted: TargetIndex,
    /// The other targets of the approved orders that are neither enacted nor cancelled.
    pub approved: TargetIndex,
}

impl BodyPolicy {
    /// Returns the policy of a configuration with `parameters`, without orders. `changes` lead to it
    /// from the genesis, each with the last position before it.
    pub fn new<'a>(
        parameters: &ParameterMap,
        changes: impl DoubleEndedIterator<Item = (Position, &'a ConfigurationChange)>,
    ) -> Self {
        let find_first_position = || {
            let has_name = |map: &ParameterMap| map.contains_key(DROP_REJECTED_BODIES_NAME);
            let change = changes.rev().find(|(_, change)| has_name(&change.parameters));
            change.map_or(Position(0), |(final_position, _)| final_position) + 1
        };
        let first_dropping_position = Self::is_enabled(parameters).then(find_first_position);
        Self { first_dropping_position, ..Self::default() }
    }

    /// Returns whether `parameters` set `drop_rejected_bodies`.
    pub fn is_enabled(parameters: &ParameterMap) -> bool {
        parameters.get(DROP_REJECTED_BODIES_NAME) == Some(&ParameterValue::Boolean(true))
    }

    /// Returns whether the federation keeps no body for `entry`. This is the only definition of a
    /// final stub.
    pub fn drops_body(&self, entry: &Entry) -> bool {
        self.drops_body_in_generation(entry, Position(u64::MAX))
    }

    /// Like [`Self::drops_body`], but without the orders that were enacted after `generation` (H2).
    pub fn drops_body_in_generation(&self, entry: &Entry, generation: Position) -> bool {
        self.drops_rejected_body(entry)
            || self.enacted.find_entry_order(entry).is_some_and(|it| it <= generation)
    }

    /// Returns the position of the latest enacted order that names one of `positions`, or 0.
    pub fn find_generation(&self, positions: RangeInclusive<Position>) -> Position {
        self.enacted.iter_targets(positions).map(|(_, position)| position).max().unwrap_or_default()
    }

    fn drops_rejected_body(&self, entry: &Entry) -> bool {
        matches!(entry.content, EntryContent::Event { verdict, .. } if verdict.is_rejection())
            && self.first_dropping_position.is_some_and(|first| entry.position >= first)
    }

    /// Returns the status of the body of `entry`, whose leaf the caller verifies.
    pub fn classify_body(&self, entry: &Entry) -> BodyStatus {
        match entry.is_stub() {
            false => BodyStatus::Present,
            true if self.drops_rejected_body(entry) => BodyStatus::Dropped,
            true if self.drops_body(entry) => BodyStatus::Erased,
            true => BodyStatus::Withheld,
        }
    }

    /// Returns whether `entry` is a stub that is not final.
    pub fn is_withheld(&self, entry: &Entry) -> bool {
        self.classify_body(entry) == BodyStatus::Withheld
    }

    /// Removes the bodies of `entries` that the federation does not keep.
    pub fn drop_bodies(&self, entries: &mut [Entry]) {
        entries.iter_mut().filter(|entry| self.drops_body(entry)).for_each(Entry::remove_body);
    }

    /// Returns the position of the enacted order, or else of the approved one, that applies to `entry`.
    pub fn find_order(&self, entry: &Entry) -> Option<Position> {
        self.enacted.find_entry_order(entry).or_else(|| self.approved.find_entry_order(entry))
    }

    /// Removes the bodies of `entries` that no client, mirror or export may get (E4).
    pub fn withhold_bodies(&self, entries: &mut [Entry]) {
        entries.iter_mut().filter(|it| self.find_order(it).is_some()).for_each(Entry::remove_body);
    }

    /// Like [`Self::withhold_bodies`], for the entries of `positions` in their encoding.
    pub fn withhold_encoded_bodies(
        &self,
        federation_id: &FederationId,
        positions: RangeInclusive<Position>,
        bytes: Bytes,
    ) -> Result<Bytes, EntryError> {
        if self.iter_ordered_targets(positions.clone()).next().is_none() {
            return Ok(bytes);
        }
        let mut buffer = Vec::with_capacity(bytes.len());
        let mut entries = Entry::decode_all_with_stubs(federation_id, *positions.start(), bytes)?;
        self.withhold_bodies(&mut entries);
        entries.iter().for_each(|entry| entry.encode_into(&mut buffer));
        Ok(buffer.into())
    }

    /// Returns the ascending targets of approved and enacted orders among `positions`.
    pub fn list_withheld_targets(&self, positions: RangeInclusive<Position>) -> Vec<ErasureTarget> {
        let mut targets: Vec<_> = self.iter_ordered_targets(positions).map(|it| it.0).collect();
        targets.sort_unstable();
        targets
    }

    /// Returns the positions of the orders that name the longest prefix of `positions` that one reply
    /// can prove, and the last position of that prefix.
    pub fn select_orders(
        &self,
        positions: RangeInclusive<Position>,
    ) -> (BTreeSet<Position>, Position) {
        let (mut order_positions, first) = (BTreeSet::new(), *positions.start());
        let mut enacted = self.enacted.iter_targets(positions.clone()).peekable();
        let mut approved = self.approved.iter_targets(positions.clone()).peekable();
        while let Some((target, order_position)) = (approved
            .next_if(|it| enacted.peek().is_none_or(|other| it < other)))
        .or_else(|| enacted.next())
        {
            if order_positions.len() == MAX_PROVEN_ORDER_COUNT
                && !order_positions.contains(&order_position)
            {
                // Orders with wrong IDs can name one position more often than that.
                return (order_positions, first.max(target.position - 1));
            }
            order_positions.insert(order_position);
        }
        (order_positions, *positions.end())
    }

    fn iter_ordered_targets(
        &self,
        positions: RangeInclusive<Position>,
    ) -> impl Iterator<Item = (ErasureTarget, Position)> {
        self.enacted.iter_targets(positions.clone()).chain(self.approved.iter_targets(positions))
    }
}

impl Entry {
    /// Makes this entry a stub, unless it has no body or an empty one.
    pub fn remove_body(&mut self) {
        if let EntryContent::Event { event, .. } = &mut self.content
            && !event.get_body().is_empty()
        {
            *event = event.to_stub();
        }
    }

    /// Returns a copy after [`Self::remove_body`]. Entries with one leaf have equal results.
    pub fn to_stub(&self) -> Self {
        let mut stub = self.clone();
        stub.remove_body();
        stub
    }

    /// Replaces each stub of `entries` with the entry at its index in `others`, which must be a
    /// verified run from the same position.
    pub fn restore_bodies(entries: &mut [Self], others: &[Self]) {
        let pairs = entries.iter_mut().zip(others).filter(|(entry, _)| entry.is_stub());
        pairs.for_each(|(entry, other)| entry.clone_from(other));
    }

    /// Returns whether this is an authorized control event, which is never a stub (E2).
    pub fn is_control_record(&self) -> bool {
        matches!(&self.content, EntryContent::Event { event, verdict }
            if event.get_kind() == crate::EventKind::Control && !verdict.is_rejection())
    }
}

impl crate::Verdict {
    /// Returns whether the event has no effect.
    pub fn is_rejection(self) -> bool {
        !matches!(self, Self::Accepted | Self::Approved | Self::Enacted)
    }
}

impl crate::ConfigurationChain {
    /// Returns the bodies that the federation drops, as far as this chain shows.
    pub fn get_body_policy(&self) -> BodyPolicy {
        let transitions = self.list_transitions_after(crate::ConfigurationNumber(0)).iter();
        let changes = transitions.map(|it| (it.certificate.checkpoint.log_size, &it.change));
        BodyPolicy::new(&self.get_latest_configuration().parameters, changes)
    }
}

impl crate::Genesis {
    /// Returns the bodies that the federation drops from its first position on.
    pub fn get_body_policy(&self) -> BodyPolicy {
        BodyPolicy::new(&self.parameters, [].into_iter())
    }
}
