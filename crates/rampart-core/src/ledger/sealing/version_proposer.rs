//! Proposes the protocol version without which a seal would wait for good (E6).

use super::SealingStatus;
use super::omission::{MIN_OMISSION_VERSION, is_omission_supported};
use crate::Timestamp;
use crate::ledger::control::{ControlState, Proposal};
use rampart_types::{Action, MemberId, Record};
use std::time::Duration;

const ACTIONS: [Action; 1] = [Action::SetProtocolVersion(MIN_OMISSION_VERSION)];

/// Decides when this member proposes that version. It does so once, so operators can vote it down.
pub struct VersionProposer {
    /// Member 0 proposes at once, the next two after this delay, the next four after twice of it, and
    /// so on. Each group thus sees the proposal of an earlier one.
    group_delay: Duration,
    due_since: Option<Timestamp>,
    has_proposed: bool,
}

impl VersionProposer {
    /// `group_delay` should exceed the time until a submitted event is certified.
    pub fn new(group_delay: Duration) -> Self {
        Self { group_delay, due_since: None, has_proposed: false }
    }

    /// Returns the proposal while `state` lacks one, `sealing` waits for an omission, and every member has
    /// announced the version. It never replaces an open proposal of the member `own_id`.
    pub fn find_missing_record(
        &mut self,
        (state, sealing): (&ControlState, &SealingStatus),
        own_id: &MemberId,
        now: Timestamp,
    ) -> Option<Record> {
        let (configuration, proposals) = (state.get_configuration(), state.get_proposals());
        let is_raise = |proposal: &Proposal| *proposal.actions == ACTIONS;
        let own_proposal = proposals.get(own_id);
        self.has_proposed |= own_proposal.is_some_and(is_raise);
        let is_due = sealing.awaits_omission
            && !self.has_proposed
            && !is_omission_supported(state)
            && state.count_members_with_version(MIN_OMISSION_VERSION)
                == configuration.members.len()
            && !proposals.values().any(is_raise)
            && !own_proposal.is_some_and(|it| it.progress.is_voting() || it.progress.is_passed());
        self.due_since = is_due.then(|| self.due_since.unwrap_or(now));
        let group_index = (configuration.find_member(own_id)?.as_usize() + 1).ilog2();
        (now >= self.due_since? + self.group_delay * group_index)
            .then(|| Record::Propose(ACTIONS.to_vec()))
    }
}
