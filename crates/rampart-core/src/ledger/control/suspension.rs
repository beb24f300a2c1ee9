//! Decides whether a change of the erasure policy suspends enactments (E4).
//!
//! A switch can take a passed proposal's quorum. From protocol version 9 on the proposal is then
//! `Reopened`, and the execution enforces the suspension. Before, it returns to `Voting`, and honest
//! servers only submit no `enact` record. They recognize it by its queue position, which passing has
//! moved away from its event. A server that does not know that event's position assumes the worst.

use super::{ControlState, Proposal, Stage};
use rampart_types::{Action, Committee, ERASURE_POLICY_PREFIX, EventId, Position, ServerSet};

/// The effect of one change of members or keys, together with all later ones.
#[derive(Clone, Copy)]
struct LapsedVotes {
    final_position: Position,
    /// The present members that have rotated.
    rotated_members: ServerSet,
    removed_count: usize,
    /// The lowest quorum before any of these changes.
    quorum: usize,
}

impl ControlState {
    /// Returns whether a proposal that has passed waits to change the erasure policy. Honest servers
    /// then submit no `enact` record.
    pub fn is_enactment_suspended(&self) -> bool {
        self.refuses_enactments() || self.has_unmarked_policy_change()
    }

    /// Returns whether an `enact` record has no effect.
    pub(super) fn refuses_enactments(&self) -> bool {
        self.has_passed_policy_change()
            || self.proposals.values().any(|it| self.protects_proposal(it))
    }

    /// Returns whether its member cannot replace `proposal`, which would end a suspension.
    pub(super) fn protects_proposal(&self, proposal: &Proposal) -> bool {
        proposal.progress.stage == Stage::Reopened && self.is_open_policy_change(proposal)
    }

    /// Records that the event of the proposal `id` has `position`.
    pub(super) fn record_proposal_origin(&mut self, id: EventId, position: Position) {
        self.proposal_origins.retain(|(id, _)| self.proposals.values().any(|it| it.id == *id));
        self.proposal_origins.insert((id, position));
    }

    /// Iterates over the changes of the policy that are `Voting`, and not known never to have passed.
    pub(super) fn iter_uncertain_proposals(&self) -> impl Iterator<Item = &Proposal> {
        self.iter_voting_policy_changes().filter(|it| !self.is_at_origin(it))
    }

    pub(super) fn iter_voting_policy_changes(&self) -> impl Iterator<Item = &Proposal> {
        let proposals = self.proposals.values().filter(|it| it.progress.stage == Stage::Voting);
        proposals.filter(|it| self.is_open_policy_change(it))
    }

    /// Returns whether this server knows that `proposal` still has the queue position of its event.
    pub fn is_at_origin(&self, proposal: &Proposal) -> bool {
        self.proposal_origins.contains(&(proposal.id, proposal.progress.queued_at.position))
    }

    fn changes_policy(&self, proposal: &Proposal) -> bool {
        proposal.actions.iter().any(|action| {
            matches!(action, Action::SetParameter { name, value }
                if name.starts_with(ERASURE_POLICY_PREFIX)
                    && self.get_configuration().parameters.get(name) != Some(value))
        })
    }

    fn has_passed_policy_change(&self) -> bool {
        self.proposals.values().any(|it| it.progress.is_passed() && self.changes_policy(it))
    }

    /// `f + 1` no votes end the suspension, as they cancel a passed proposal.
    fn is_open_policy_change(&self, proposal: &Proposal) -> bool {
        let weak_quorum = self.get_configuration().get_committee().get_weak_quorum();
        proposal.no_votes.len() < weak_quorum && self.changes_policy(proposal)
    }

    /// Returns whether a change under protocol version 8 can have reopened a change of the policy.
    fn has_unmarked_policy_change(&self) -> bool {
        let mut changes = self.activated_changes.iter();
        let upgrade = changes.find(|it| it.change.protocol_version >= 9);
        let open = Vec::from_iter(self.iter_voting_policy_changes().filter(|proposal| {
            upgrade.is_none_or(|it| proposal.progress.queued_at.position <= it.final_time.position)
        }));
        let Some(first) = open.iter().map(|it| it.progress.queued_at.position).min() else {
            return false;
        };
        let lapses = self.list_lapsed_votes(first);
        open.iter().any(|proposal| {
            let count = lapses
                .partition_point(|it| it.final_position >= proposal.progress.queued_at.position);
            lapses[..count].last().is_some_and(|it| {
                let voters = proposal.yes_votes | proposal.no_votes | it.rotated_members;
                // A sole member's proposal passes at its own event.
                voters.len() + it.removed_count >= it.quorum
                    && (it.quorum == 1 || !self.is_at_origin(proposal))
            })
        })
    }

    /// Returns one element for each change of members or keys from position `first` on, the newest first.
    fn list_lapsed_votes(&self, first: Position) -> Vec<LapsedVotes> {
        let changes =
            self.activated_changes.iter().rev().take_while(|it| it.final_time.position >= first);
        let mut member_count = self.get_configuration().members.len();
        let (mut rotated_members, mut removed_count, mut quorum) =
            (ServerSet::EMPTY, 0, usize::MAX);
        let lapses = changes.filter(|it| it.change.dealings_digest.is_some()).map(|activated| {
            removed_count += activated.change.removed_members.len();
            member_count += activated.change.removed_members.len();
            for member in &activated.change.members {
                // A new operator key also looks like one of the two, which only widens the rule.
                if member.id.0 == member.identity_key.0 {
                    member_count = member_count.saturating_sub(1);
                } else if let Some(present) = self.members.find_by_id(&member.id) {
                    rotated_members |= self
                        .members
                        .find_by_key(&present.identity_key)
                        .map(|it| it.0)
                        .into_iter()
                        .collect();
                }
            }
            quorum = quorum.min(Committee::new(member_count).map_or(1, Committee::get_quorum));
            LapsedVotes {
                final_position: activated.final_time.position,
                rotated_members,
                removed_count,
                quorum,
            }
        });
        lapses.collect()
    }
}
