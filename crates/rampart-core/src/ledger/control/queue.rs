//! Starts, aborts and activates changes (M4).

use super::change::ChangeBuilder;
use super::members::MemberTable;
use super::{
    ActivatedChange, ChangeError, ControlState, KeyGeneration, LogTime, PendingChange, Progress,
    Proposal, Stage, check_hazards, plan_proposal, verify_descriptors,
};
use rampart_types::crypto::ceremony::{Descriptor, Signed};
use rampart_types::{
    Action, Committee, ConfigurationChange, Digest, MemberId, Position, ServerSet, encode,
};
use std::sync::Arc;

/// The number of `day_end` entries after which a proposal's unannounced members are omitted, and
/// after which a first change aborts. Two of them enclose at least one whole day.
const TIMEOUT_DAYS: u32 = 2;

/// Returns whether the no votes of a member outlast its rotation in `change`. A rotation never
/// changes the protocol version.
pub(super) fn keeps_no_votes(change: &ConfigurationChange) -> bool {
    change.protocol_version >= 9
}

impl Proposal {
    /// Passes or cancels the proposal if its votes say so, and returns whether it has done either.
    pub(super) fn count_votes(&mut self, committee: Committee, now: LogTime) -> bool {
        let progress = &mut self.progress;
        if progress.is_voting() && self.yes_votes.len() >= committee.get_quorum() {
            let result = verify_descriptors(self.actions.iter().filter_map(Action::get_descriptor));
            progress.stage = result.map_or_else(Stage::Void, |()| Stage::Queued);
            progress.queued_at = now;
        } else if progress.is_passed() && self.no_votes.len() >= committee.get_weak_quorum() {
            progress.stage = Stage::Void(ChangeError::Cancelled);
        } else {
            return false;
        }
        true
    }
}

/// A change that can start, and the members whose proposal or requests it consists of.
struct PlannedChange {
    queue_position: Position,
    change: ConfigurationChange,
    member_ids: Vec<MemberId>,
}

impl ControlState {
    /// Returns the member ID that the identity key of `descriptor` has announced.
    pub fn get_announced_id(&self, descriptor: &Signed<Descriptor>) -> Option<MemberId> {
        Some(self.announcements.get(&descriptor.content.identity_key)?.member_id)
    }

    /// Returns whether `action` adds a member whose key has not announced its own ID.
    pub fn lacks_announcement(&self, action: &Action) -> bool {
        action.get_descriptor().is_some_and(|descriptor| {
            self.get_announced_id(descriptor) != Some(MemberId(descriptor.content.identity_key.0))
        })
    }

    /// Makes the pending change's result the active configuration after the entry at `now`, and
    /// returns the change. `dealings_digest` must be set exactly if it needs a new coin.
    pub fn activate_change(
        self: &mut Arc<Self>,
        dealings_digest: Option<Digest>,
        now: LogTime,
    ) -> ConfigurationChange {
        let state = self.make_mutable();
        let pending = state.pending_change.take().expect("a change is pending");
        let change =
            ConfigurationChange { dealings_digest, ..Arc::unwrap_or_clone(pending.change) };
        let next = state.get_configuration().apply_change(&change).expect("a planned change fits");
        let committee = next.get_committee();
        if let Some(generation) = &pending.key_generation {
            state.coin_dealings = generation.get_selected().cloned();
        }
        let previous = std::mem::replace(&mut state.members, Arc::new(MemberTable::new(next)));
        for progress in state.iter_progress().filter(|it| it.stage == Stage::Pending) {
            progress.stage = Stage::Activated(change.number);
        }
        state.cancel_orders(&change);
        let members = &state.members;
        state.handover.record_change(&previous, members, &state.announcements, now);
        // From protocol version 9 on, a proposal outlasts the member that has created it.
        let is_from_version_9 = previous.configuration.protocol_version >= 9;
        state.proposals.retain(|id, _| is_from_version_9 || members.find_by_id(id).is_some());
        state.requests.retain(|member_id, _| members.find_by_id(member_id).is_some());
        // A vote lapses when its key leaves, or with `is_kept` when its member does.
        let translate_votes = |votes: ServerSet, is_kept: bool| -> ServerSet {
            let voters = votes.iter().map(|it| &previous.configuration.members[it.as_usize()]);
            let voters =
                voters.filter_map(|it| if is_kept { members.find_by_id(&it.id) } else { Some(it) });
            voters.filter_map(|voter| Some(members.find_by_key(&voter.identity_key)?.0)).collect()
        };
        for proposal in state.proposals.values_mut() {
            let previous_yes_count = proposal.yes_votes.len();
            proposal.yes_votes = translate_votes(proposal.yes_votes, false);
            proposal.no_votes = translate_votes(proposal.no_votes, keeps_no_votes(&change));
            // From protocol version 9 on, a vote that has turned to no counts only toward a cancellation.
            let has_lost_quorum = proposal.yes_votes.len() < committee.get_quorum()
                && (!is_from_version_9
                    || proposal.yes_votes.len() < previous_yes_count
                    || committee.get_quorum()
                        > previous.configuration.get_committee().get_quorum());
            if proposal.progress.is_passed() && has_lost_quorum {
                proposal.progress.stage =
                    if is_from_version_9 { Stage::Reopened } else { Stage::Voting };
            }
            proposal.count_votes(committee, now);
        }
        state.advance_queue(now);
        Arc::make_mut(&mut state.activated_changes)
            .push(ActivatedChange { final_time: now, change: change.clone() });
        change
    }

    /// Aborts the pending change if it has timed out, and drops what has expired.
    pub(super) fn start_day(&mut self, now: LogTime) {
        if self.pending_change.take_if(|pending| pending.abort_day <= now.day).is_some() {
            for progress in self.iter_progress().filter(|it| it.stage == Stage::Pending) {
                progress.stage = Stage::Queued;
                progress.queued_at.position = now.position;
                progress.abort_count += 1;
            }
        }
        self.handover.start_day(now.day);
        let is_live = |it: &Progress| now.day < it.expiry_day || it.stage == Stage::Pending;
        self.proposals.retain(|_, proposal| is_live(&proposal.progress));
        self.requests.retain(|_, request| is_live(&request.progress));
        self.advance_queue(now);
    }

    /// Starts a change if none is pending, and updates the keys that may announce themselves.
    pub(super) fn advance_queue(&mut self, now: LogTime) {
        // The proposal of `pending_change` may have been cancelled.
        if !self.iter_progress().any(|progress| progress.stage == Stage::Pending) {
            self.pending_change = self.start_change(now);
        }
        self.candidate_keys = self.iter_candidates().map(|it| it.identity_key).collect();
        self.announcements.retain(|key, _| {
            self.members.find_by_key(key).is_some() || self.candidate_keys.contains(key)
        });
    }

    /// Iterates over the descriptors of the passed proposals and requests.
    pub fn iter_candidates(&self) -> impl Iterator<Item = &Descriptor> {
        let proposals = self.proposals.values().filter(|it| it.progress.is_passed());
        let requests = self.requests.values().filter(|it| it.progress.is_passed());
        (proposals.flat_map(|it| it.actions.iter().filter_map(Action::get_descriptor)))
            .chain(requests.filter_map(|request| request.action.get_descriptor()))
            .map(|descriptor| &descriptor.content)
    }

    /// Returns whether `id` is a member, or a passed proposal adds it.
    pub fn is_member_or_candidate(&self, id: &MemberId) -> bool {
        self.members.find_by_id(id).is_some()
            || self.iter_candidates().any(|it| it.identity_key.0 == id.0)
    }

    fn start_change(&mut self, now: LogTime) -> Option<PendingChange> {
        let (proposal, requests) = (self.plan_oldest_proposal(now), self.plan_requests(now));
        let (planned, is_proposal) = (proposal.map(|it| (it, true)).into_iter())
            .chain(requests.map(|it| (it, false)))
            .min_by_key(|(planned, _)| planned.queue_position)?;
        if !is_proposal {
            self.last_request_change_day = Some(now.day);
        }
        let mut abort_count = 0;
        for member_id in &planned.member_ids {
            let progress = match is_proposal {
                true => &mut self.proposals.get_mut(member_id)?.progress,
                false => &mut self.requests.get_mut(member_id)?.progress,
            };
            progress.stage = Stage::Pending;
            abort_count = abort_count.max(progress.abort_count);
        }
        let content = encode(&(now.position, &planned.change));
        let active = self.get_configuration();
        let id = Digest::compute_sha256(&[b"rampart/change/v1", &active.digest.0, &content]);
        Some(PendingChange {
            id,
            key_generation: active
                .needs_new_coin(&planned.change)
                .then(|| KeyGeneration::new(id, active, &planned.change)),
            start_position: now.position,
            // The shift is at most 3: four aborts take 30 days, which is the whole lifetime.
            abort_day: now.day + (TIMEOUT_DAYS << abort_count),
            change: Arc::new(planned.change),
            ready_members: ServerSet::EMPTY,
        })
    }

    /// Returns the change of the first queued proposal that can start, and voids the inapplicable
    /// ones before it.
    fn plan_oldest_proposal(&mut self, now: LogTime) -> Option<PlannedChange> {
        let queue = sort_queue(self.proposals.iter().map(|(id, it)| (id, &it.progress)));
        for (queue_position, member_id) in queue {
            match self.plan_queued_proposal(&self.proposals[&member_id], now) {
                Ok(Some(change))
                    if self.exceeds_churn_limit(&change)
                        && !self.proposals[&member_id]
                            .actions
                            .contains(&Action::IgnoreChurnLimit) => {}
                Ok(Some(change)) => {
                    return Some(PlannedChange {
                        queue_position,
                        change,
                        member_ids: vec![member_id],
                    });
                }
                Ok(None) => {}
                Err(error) => {
                    self.proposals.get_mut(&member_id)?.progress.stage = Stage::Void(error)
                }
            }
        }
        None
    }

    /// Returns `None` while `proposal` waits for announcements.
    fn plan_queued_proposal(
        &self,
        proposal: &Proposal,
        now: LogTime,
    ) -> Result<Option<ConfigurationChange>, ChangeError> {
        let configuration = self.get_configuration();
        let change = plan_proposal(configuration, &*proposal.actions)?;
        // Under protocol version 8, servers instead send no `ready` record for such a change.
        if configuration.protocol_version >= 9 {
            check_hazards(configuration, &change).map_err(|_| ChangeError::Hazard)?;
        }
        let actions: Vec<_> =
            proposal.actions.iter().filter(|it| !self.lacks_announcement(it)).collect();
        if actions.len() == proposal.actions.len() {
            Ok(Some(change))
        } else if now.day < proposal.progress.queued_at.day + TIMEOUT_DAYS {
            Ok(None)
        } else if actions.is_empty() {
            Err(ChangeError::NoAnnouncement)
        } else {
            plan_proposal(configuration, actions).map(Some)
        }
    }

    /// Returns the change of all queued requests that can start, and voids the inapplicable ones.
    fn plan_requests(&mut self, now: LogTime) -> Option<PlannedChange> {
        if self.last_request_change_day == Some(now.day) {
            return None;
        }
        let members = self.members.clone();
        let (mut builder, mut planned) = (ChangeBuilder::new(&members.configuration), Vec::new());
        for (position, member_id) in
            sort_queue(self.requests.iter().map(|(id, it)| (id, &it.progress)))
        {
            let action = &self.requests[&member_id].action;
            let result = match action.get_descriptor().map(|it| (it, self.get_announced_id(it))) {
                Some((descriptor, None)) => match builder.build_member(&descriptor.content) {
                    Ok(_) => continue,
                    Err(error) => Err(error),
                },
                Some((descriptor, Some(announced_id))) if announced_id != member_id => {
                    Err(ChangeError::KeyOfAnotherMember(descriptor.content.identity_key))
                }
                _ => builder.add_request(members.find_by_id(&member_id)?, action),
            };
            if result.is_ok() && self.exceeds_churn_limit(&builder.change) {
                // Only a request to leave alters the members. It waits, and blocks no other.
                builder.change.removed_members.pop();
                continue;
            }
            match result {
                Ok(()) => planned.push((position, member_id)),
                Err(error) => {
                    self.requests.get_mut(&member_id)?.progress.stage = Stage::Void(error)
                }
            }
        }
        let member_ids = planned.iter().map(|(_, member_id)| *member_id).collect();
        Some(PlannedChange {
            queue_position: planned.first()?.0,
            change: builder.change,
            member_ids,
        })
    }

    fn iter_progress(&mut self) -> impl Iterator<Item = &mut Progress> {
        let proposals = self.proposals.values_mut().map(|proposal| &mut proposal.progress);
        proposals.chain(self.requests.values_mut().map(|request| &mut request.progress))
    }
}

/// Returns the queued ones of `items`, the oldest first.
fn sort_queue<'a>(
    items: impl Iterator<Item = (&'a MemberId, &'a Progress)>,
) -> Vec<(Position, MemberId)> {
    let queued = items.filter(|(_, progress)| progress.stage == Stage::Queued);
    let mut queue: Vec<_> =
        queued.map(|(id, progress)| (progress.queued_at.position, *id)).collect();
    queue.sort_unstable();
    queue
}
