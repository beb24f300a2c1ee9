//! Decides which entries may lack their bodies (E1, E2).
//!
//! A stub has the leaf of its entry, so no proof shows that a body may be absent. Every receiver
//! of entries asks a [`BodyPolicy`], which derives from certified data alone.

use crate::{ConfigurationChange, Entry, EntryContent, ParameterMap, ParameterValue, Position};
use serde::Serialize;

/// The name of [`crate::Parameters::drop_rejected_bodies`].
pub const DROP_REJECTED_BODIES_NAME: &str = "drop_rejected_bodies";

/// Whether an entry has its body, or why it has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BodyStatus {
    /// The entry is no stub.
    Present,
    /// A final stub: by the federation's rules no server keeps the body.
    Dropped,
    /// A provisional stub: other servers may have the body.
    Withheld,
}

/// The bodies that the federation does not keep. That set only grows, so an outdated policy can
/// take a final stub for a withheld one, but never the reverse.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BodyPolicy {
    /// The first position at which `drop_rejected_bodies` applied.
    first_dropping_position: Option<Position>,
}

impl BodyPolicy {
    /// Returns the policy of a configuration with `parameters`. `changes` lead to it from the
    /// genesis, each with the last position before it.
    pub fn new<'a>(
        parameters: &ParameterMap,
        changes: impl DoubleEndedIterator<Item = (Position, &'a ConfigurationChange)>,
    ) -> Self {
        let find_first_position = || {
            let has_name = |map: &ParameterMap| map.contains_key(DROP_REJECTED_BODIES_NAME);
            let change = changes.rev().find(|(_, change)| has_name(&change.parameters));
            change.map_or(Position(0), |(final_position, _)| final_position) + 1
        };
        Self { first_dropping_position: Self::is_enabled(parameters).then(find_first_position) }
    }

    /// Returns whether `parameters` set `drop_rejected_bodies`.
    pub fn is_enabled(parameters: &ParameterMap) -> bool {
        parameters.get(DROP_REJECTED_BODIES_NAME) == Some(&ParameterValue::Boolean(true))
    }

    /// Returns whether the federation keeps no body for `entry`. This is the only definition of a
    /// final stub.
    pub fn drops_body(&self, entry: &Entry) -> bool {
        matches!(entry.content, EntryContent::Event { verdict, .. } if verdict.is_rejection())
            && self.first_dropping_position.is_some_and(|first| entry.position >= first)
    }

    /// Returns the status of the body of `entry`, whose leaf the caller verifies.
    pub fn classify_body(&self, entry: &Entry) -> BodyStatus {
        match entry.is_stub() {
            false => BodyStatus::Present,
            true if self.drops_body(entry) => BodyStatus::Dropped,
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
