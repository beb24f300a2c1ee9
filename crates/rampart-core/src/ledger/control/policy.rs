//! The proposals for which a server votes without its operator (M3).

use super::queue::keeps_no_votes;
use super::{
    ControlState, Observations, PROPOSAL_LIFETIME_DAYS, Proposal, check_vote_hazards, plan_proposal,
};
use rampart_types::{
    Action, Configuration, MAX_PROTOCOL_VERSION, MIN_MEMBER_COUNT_NAME, Member, MemberId,
    ParameterValue, Record,
};
use std::collections::BTreeSet;

/// The days for which the followed members must have supported a proposal. In that time an operator
/// can vote otherwise, and the owner of a stolen key can withdraw its vote.
const ENDORSEMENT_DAYS: u64 = 3;

/// The local settings `vote_*`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VotePolicy {
    /// The absence after which a member may be removed. 0 disables the rule.
    pub absent_days: u64,
    /// The share of the members that must announce a version before it is raised, without those that
    /// have been absent for a day. 0 disables the rule. Below 100, the members that halt at the
    /// activation can come on top of `f` liars that have announced it.
    pub version_percent: u64,
    /// The members whose majority this server follows.
    pub followed_members: BTreeSet<MemberId>,
}

impl Default for VotePolicy {
    fn default() -> Self {
        Self { absent_days: 30, version_percent: 100, followed_members: BTreeSet::new() }
    }
}

impl VotePolicy {
    /// Returns the one vote that the member `own_id` sends after a sample.
    ///
    /// Each faulty member can replace its proposal before the votes arrive. Votes on all supported
    /// proposals would then add `f * q` events to the log after every sample.
    pub fn select_next_vote(
        &self,
        state: &ControlState,
        own_id: &MemberId,
        observations: &Observations,
    ) -> Option<Record> {
        self.list_missing_votes(state, own_id, observations).into_iter().next()
    }

    /// Returns the votes of the member `own_id` on the open proposals that lack one, the oldest first.
    pub(super) fn list_missing_votes(
        &self,
        state: &ControlState,
        own_id: &MemberId,
        observations: &Observations,
    ) -> Vec<Record> {
        let configuration = state.get_configuration();
        let Some(own_index) = configuration.find_member(own_id) else { return Vec::new() };
        let supported = state.get_proposals().values().filter(|proposal| {
            proposal.lacks_vote(own_index)
                && self.supports_proposal(state, proposal, observations)
                && !state.may_have_dropped_no_vote(own_id, proposal)
                && proposal.actions.iter().all(is_permitted)
                && plan_proposal(configuration, &*proposal.actions)
                    .is_ok_and(|change| check_vote_hazards(configuration, &change).is_ok())
        });
        let mut supported: Vec<_> = supported.collect();
        supported.sort_by_key(|proposal| proposal.progress.queued_at.position);
        supported.iter().map(|proposal| Record::PolicyVote { proposal_id: proposal.id }).collect()
    }

    fn supports_proposal(
        &self,
        state: &ControlState,
        proposal: &Proposal,
        observations: &Observations,
    ) -> bool {
        let has_lasted = |duration_ms: Option<&u64>, day_count| {
            duration_ms.is_some_and(|it| state.convert_to_days(*it) >= day_count)
        };
        let removes_absent_member = |action: &Action| {
            matches!(action, Action::Remove(id)
                if has_lasted(observations.absent_ms.get(id), self.absent_days))
        };
        let is_announced_version = |version| {
            let configuration = state.get_configuration();
            // A member that is absent counts toward `f` already.
            let is_awaited = |member: &&Member| {
                !state.has_announced_version(member, version)
                    && !has_lasted(observations.absent_ms.get(&member.id), 1)
            };
            let awaited_count = configuration.members.iter().filter(is_awaited).count();
            let announced_count = state.count_members_with_version(version);
            announced_count as u64 * 100
                >= (announced_count + awaited_count) as u64 * self.version_percent
                && announced_count >= configuration.get_committee().get_quorum()
        };
        (self.absent_days > 0 && proposal.actions.iter().all(removes_absent_member))
            || matches!(*proposal.actions, [Action::SetProtocolVersion(version)]
                if self.version_percent > 0 && is_announced_version(version))
            || (has_lasted(observations.endorsed_ms.get(&proposal.id), ENDORSEMENT_DAYS)
                && self.is_endorsed(state.get_configuration(), proposal))
    }

    /// Returns whether most followed members vote for `proposal`. One that has left counts against it.
    pub(super) fn is_endorsed(&self, configuration: &Configuration, proposal: &Proposal) -> bool {
        let indexes = self.followed_members.iter().filter_map(|id| configuration.find_member(id));
        2 * indexes.filter(|it| proposal.yes_votes.contains(*it)).count()
            > self.followed_members.len()
    }
}

/// Returns `false` for an action that weakens a safeguard, or that would halt this server.
fn is_permitted(action: &Action) -> bool {
    match action {
        Action::IgnoreChurnLimit => false,
        // Beside an addition, even a higher value can undercut the automatic increase.
        Action::SetParameter { name, .. } => name != MIN_MEMBER_COUNT_NAME,
        Action::SetProtocolVersion(version) => *version <= MAX_PROTOCOL_VERSION,
        _ => true,
    }
}

impl Proposal {
    /// Returns whether the proposal has not passed, and `member` has not voted on it.
    pub fn lacks_vote(&self, member: rampart_types::ServerIndex) -> bool {
        self.progress.is_voting() && !(self.yes_votes | self.no_votes).contains(member)
    }
}

impl ControlState {
    /// Returns whether a rotation of `member_id` can have deleted its no vote on the open `proposal`.
    /// It follows from the state alone, so it also holds after a lost disk.
    fn may_have_dropped_no_vote(&self, member_id: &MemberId, proposal: &Proposal) -> bool {
        let key_changes =
            self.activated_changes.iter().rev().filter(|it| it.change.dealings_digest.is_some());
        // A proposal that passes gets a later `queued_at`, and only a later change of keys or members
        // reopens it. Its day of creation then tells whether it can precede the rotation.
        let (progress, mut key_changes) = (&proposal.progress, key_changes.peekable());
        key_changes.peek().is_some_and(|it| progress.queued_at.position <= it.final_time.position)
            && key_changes.any(|it| {
                progress.expiry_day <= it.final_time.day + PROPOSAL_LIFETIME_DAYS
                    && !keeps_no_votes(&it.change)
                    && (it.change.members.iter()).any(|member| {
                        member.id == *member_id && member.identity_key.0 != member.id.0
                    })
            })
    }

    /// Returns the number of members that implement `version`, which is above the active one.
    pub fn count_members_with_version(&self, version: u32) -> usize {
        let members = self.get_configuration().members.iter();
        members.filter(|it| self.has_announced_version(it, version)).count()
    }

    fn has_announced_version(&self, member: &Member, version: u32) -> bool {
        self.get_announcement(&member.identity_key).is_some_and(|it| it.highest_version >= version)
    }

    /// Returns the number of whole periods of `day_min_duration_ms` in `duration_ms`.
    pub fn convert_to_days(&self, duration_ms: u64) -> u64 {
        match self.get_configuration().parameters.get("day_min_duration_ms") {
            Some(ParameterValue::Integer(day_ms)) => duration_ms / day_ms,
            _ => unreachable!("every configuration has a positive day_min_duration_ms"),
        }
    }
}
