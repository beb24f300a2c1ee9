//! Tracks which assignments are complete, limits the churn, and remembers who has left (H7, H8, M9).

use super::members::MemberTable;
use super::{ControlState, LogTime};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    Announcement, Committee, Configuration, ConfigurationChange, DECODING_FRAGMENT_COUNT, Day,
    Digest, IdentityKey, MemberId, Record, ServerSet, encode,
};
use std::{collections::BTreeMap, sync::Arc};

/// The days for which a removed server keeps its links, so that it learns of its removal.
const FORMER_MEMBER_DAYS: u32 = 30;

/// A server that a change has removed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FormerMember {
    pub identity_key: IdentityKey,
    pub address: Option<String>,
    removal_day: Day,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Handover {
    /// The last configuration of each assignment from the latest complete one to the one before
    /// the active one. It is empty while the active assignment is complete.
    earlier_members: Vec<Arc<MemberTable>>,
    /// The digest of the configuration that introduced the active assignment, or zero in the genesis.
    assignment_digest: Digest,
    /// The members whose `holding` record is ordered, until the assignment is complete.
    holders: ServerSet,
    pub former_members: BTreeMap<MemberId, FormerMember>,
}

impl Handover {
    pub fn compute_digest(&self) -> Digest {
        let earlier: Vec<_> =
            self.earlier_members.iter().map(|it| it.configuration.digest).collect();
        Digest::compute_blake3(&encode(&(
            earlier,
            self.assignment_digest,
            self.holders,
            &self.former_members,
        )))
    }

    /// Starts the assignment of `next`, unless it has the members of `previous`.
    pub fn record_change(
        &mut self,
        previous: &Arc<MemberTable>,
        next: &MemberTable,
        announcements: &BTreeMap<IdentityKey, Announcement>,
        now: LogTime,
    ) {
        let count = self.former_members.len();
        let (old_members, new_members) =
            (&previous.configuration.members, &next.configuration.members);
        for member in old_members.iter().filter(|it| next.find_by_id(&it.id).is_none()) {
            let address = announcements.get(&member.identity_key).and_then(|it| it.address.clone());
            self.former_members.insert(
                member.id,
                FormerMember { identity_key: member.identity_key, address, removal_day: now.day },
            );
        }
        if self.former_members.len() > count || new_members.len() != old_members.len() {
            self.earlier_members.push(previous.clone());
            (self.assignment_digest, self.holders) = (next.configuration.digest, ServerSet::EMPTY);
        }
        self.former_members.retain(|id, _| next.find_by_id(id).is_none());
    }

    pub fn start_day(&mut self, day: Day) {
        let is_complete = self.earlier_members.is_empty();
        self.former_members
            .retain(|_, it| !is_complete || day < it.removal_day + FORMER_MEMBER_DAYS);
    }
}

impl ControlState {
    /// Returns whether a quorum has stated that it stores the active assignment's data (H7).
    pub fn is_assignment_complete(&self) -> bool {
        self.handover.earlier_members.is_empty()
    }

    /// Iterates over one configuration of each assignment from the latest complete one to the active
    /// one. A server keeps every fragment index that it has in any of them (H7).
    pub fn iter_retained_configurations(&self) -> impl Iterator<Item = &Configuration> {
        self.handover.earlier_members.iter().chain([&self.members]).map(|it| &it.configuration)
    }

    /// Returns the servers that have left lately, or whose data is still needed.
    pub fn get_former_members(&self) -> &BTreeMap<MemberId, FormerMember> {
        &self.handover.former_members
    }

    /// Returns whether `id` is no member, and no assignment without it is complete yet (M9).
    pub fn is_leaving(&self, id: &MemberId) -> bool {
        self.members.find_by_id(id).is_none()
            && self.handover.earlier_members.iter().any(|it| it.find_by_id(id).is_some())
    }

    /// Returns whether `id` has left, and its server may delete its data (M9).
    pub fn is_removed(&self, id: &MemberId) -> bool {
        self.members.find_by_id(id).is_none()
            && !self.is_leaving(id)
            && self.activated_changes.iter().any(|it| it.change.removed_members.contains(id))
    }

    /// Returns the `holding` record of the member with `key`, while the assignment lacks it.
    pub fn find_missing_holding_record(&self, key: &IdentityKey) -> Option<Record> {
        let Handover { assignment_digest, holders, .. } = self.handover;
        let (index, _) =
            self.members.find_by_key(key).filter(|_| !self.is_assignment_complete())?;
        (!holders.contains(index)).then_some(Record::Holding { assignment_digest })
    }

    pub(super) fn apply_holding(
        &mut self,
        key: &IdentityKey,
        assignment_digest: Digest,
        now: LogTime,
    ) {
        let Some((index, _)) = self.members.find_by_key(key) else { return };
        if self.find_missing_holding_record(key) == Some(Record::Holding { assignment_digest }) {
            self.handover.holders.insert(index);
            if self.handover.holders.len() >= self.get_configuration().get_committee().get_quorum()
            {
                (self.handover.earlier_members, self.handover.holders) = Default::default();
                self.advance_queue(now);
            }
        }
    }

    /// Returns whether the planned `change` must wait until the active assignment is complete (H8).
    pub fn exceeds_churn_limit(&self, change: &ConfigurationChange) -> bool {
        let added_count =
            change.members.iter().filter(|it| self.members.find_by_id(&it.id).is_none()).count();
        if self.is_assignment_complete() || (added_count == 0 && change.removed_members.is_empty())
        {
            return false;
        }
        let next_count =
            self.get_configuration().members.len() + added_count - change.removed_members.len();
        let next_faulty_count = Committee::new(next_count).map_or(0, Committee::get_max_faulty);
        let is_lost = |id: &MemberId| {
            change.removed_members.contains(id)
                || (self.members.find_by_id(id).is_none()
                    && change.members.iter().all(|it| it.id != *id))
        };
        self.iter_retained_configurations().any(|configuration| {
            let committee = configuration.get_committee();
            let lost_count = configuration.members.iter().filter(|it| is_lost(&it.id)).count();
            let holder_count = committee
                .get_quorum()
                .saturating_sub(committee.get_max_faulty().max(next_faulty_count) + lost_count);
            holder_count * committee.get_shard_fragment_count() < DECODING_FRAGMENT_COUNT
        })
    }
}
