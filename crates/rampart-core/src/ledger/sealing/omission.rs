//! Decides when a member seals a stripe without a body that no member supplies any more (E6).
//!
//! Each member decides alone, so their tables can differ. A [`DisputeTimer`] then makes them ask again.

use super::worker::{Goal, MAX_STEP_BYTES, SealingError};
use super::{HistoryStores, StoredTable};
use crate::Timestamp;
use crate::ledger::control::ControlState;
use crate::ledger::effects::Effects;
use crate::ledger::log::Log;
use crate::ledger::sync::{BodyPoll, Sources};
use rampart_types::{
    ConfigurationNumber, Digest, Entry, FederationId, MemberId, Position, Seal, encode,
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// Earlier releases halt if a quorum seals another table than theirs.
const MIN_OMISSION_VERSION: u32 = 9;
/// The wait for absent members, which may have the body, once a quorum lacks it.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for which votes may differ before a member encodes again. It doubles for each attempt.
const MIN_DISPUTE_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_DISPUTE_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns whether every server that executes `state` follows a seal without a body or a stripe.
/// Announcements cannot show that: mirrors send none, and a member may return to an earlier release.
pub(super) fn is_omission_supported(state: &ControlState) -> bool {
    state.get_configuration().protocol_version >= MIN_OMISSION_VERSION
}

/// Returns the status message for `error`, with the operator's step if only an omission would end it.
pub(super) fn describe_error(error: &SealingError, log: &Log) -> String {
    let alternative = match error {
        _ if log.control.get_state().is_none_or(|it| is_omission_supported(it)) => None,
        SealingError::Body(_) => Some("if no member has it, enact an erasure order for it"),
        SealingError::LostStripe(_) => Some("restore it with `rampart storage import`"),
        _ => None,
    };
    let Some(alternative) = alternative else { return error.to_string() };
    format!(
        "{error}; {alternative}, or upgrade all servers and run \
         `rampart proposal create --protocol-version {MIN_OMISSION_VERSION}`"
    )
}

/// Evaluates the polls for the bodies that an encoding lacks.
pub(super) struct OmissionRule {
    member_id: Option<MemberId>,
    /// Since when every poll has ended with a missing body.
    blocked_since: Option<Timestamp>,
}

impl OmissionRule {
    pub fn new(member_id: Option<MemberId>) -> Self {
        Self { member_id, blocked_since: None }
    }

    /// Restarts the wait for absent members, because the encoding has no more work.
    pub fn reset_timeout(&mut self) {
        self.blocked_since = None;
    }

    /// Returns the unsealed positions that this member encodes as stubs after the ended `poll`: those for
    /// which all members have sent a stub, or a quorum if its own operator has erased the body.
    /// A seal without a body that a correct member has thus needs more than `f` correct erasers.
    pub fn select_positions(
        &mut self,
        poll: &BodyPoll,
        (log, sources): (&Log, &Sources),
        now: Timestamp,
    ) -> BTreeSet<Position> {
        let blocked_since = *self.blocked_since.get_or_insert(now);
        self.blocked_since.take_if(|_| poll.iter_missing_bodies().next().is_none());
        let state = log.control.get_state().filter(|it| is_omission_supported(it));
        let is_member = |it: &&Arc<ControlState>| {
            self.member_id.is_some_and(|id| it.get_configuration().find_member(&id).is_some())
        };
        let Some(state) = state.filter(is_member) else {
            return BTreeSet::new();
        };
        let mut positions = BTreeSet::new();
        for (stub, senders) in poll.iter_missing_bodies() {
            let lacking_count = 1 + (senders & sources.members).len();
            let has_quorum = lacking_count >= log.get_committee().get_quorum()
                && log.store.is_erased(&stub.get_id())
                && now >= blocked_since + ABSENCE_TIMEOUT;
            if stub.position > state.get_seals().get_sealed_size()
                && (has_quorum || lacking_count >= sources.members.len())
            {
                tracing::warn!(
                    position = stub.position.0,
                    "no member supplies an erased body; sealing its stub"
                );
                positions.insert(stub.position);
            }
        }
        positions
    }
}

/// Measures for how long other members have voted for another seal of the first unsealed segment.
#[derive(Default)]
pub(super) struct DisputeTimer {
    segment_index: u64,
    timeout: Duration,
    deadline: Option<Timestamp>,
}

impl DisputeTimer {
    /// Returns whether this member, which attests to `seals`, must look for erased bodies in that segment.
    pub fn poll(
        &mut self,
        state: &ControlState,
        seals: &[(ConfigurationNumber, Seal)],
        effects: &mut Effects,
    ) -> bool {
        let segment_index = state.get_seals().get_sealed_segment_count();
        if segment_index != self.segment_index {
            *self = Self { segment_index, ..Self::default() };
        }
        if !seals
            .iter()
            .any(|(_, it)| state.get_seals().is_disputed(it) && is_omission_supported(state))
        {
            self.deadline = None;
            return false;
        }
        let deadline = *self.deadline.get_or_insert_with(|| {
            self.timeout = (2 * self.timeout).clamp(MIN_DISPUTE_TIMEOUT, MAX_DISPUTE_TIMEOUT);
            effects.now + self.timeout
        });
        self.deadline.take_if(|_| effects.check_deadline(deadline)).is_some()
    }
}

/// Returns whether the segment of `stored` lacks a body on this disk, or its table lacks one.
pub(super) fn has_erased_body(
    (federation_id, stores): (&FederationId, &HistoryStores),
    StoredTable { seal, table }: &StoredTable,
    goal: &Goal,
) -> Result<bool, SealingError> {
    let (policy, mut position) = (goal.control_state.get_body_policy(), seal.first_position);
    let mut byte_count = 0;
    while position <= seal.last_position.min(stores.log.get_log_size()) {
        let (bytes, entry_count) =
            stores.log.read_encoded_entries(position..=seal.last_position, MAX_STEP_BYTES)?;
        let mut entries = Entry::decode_all_with_stubs(federation_id, position, bytes)?;
        if entries.iter().any(|entry| policy.is_withheld(entry)) {
            return Ok(true);
        }
        policy.drop_bodies(&mut entries);
        byte_count += entries.iter().map(Entry::get_encoded_length).sum::<usize>();
        position = position + entry_count;
    }
    Ok(byte_count != table.rows.iter().map(|row| row.byte_count as usize).sum::<usize>())
}

/// Returns the vote that replaces the one of `member_id` for `seal`, and that no other member can join.
/// It must be counted before the shard changes, or a quorum could seal fragments that are gone.
pub(super) fn build_withdrawal(seal: Seal, member_id: MemberId) -> Seal {
    let table_digest = Digest::compute_blake3(&encode(&(b"rampart/withdrawn_seal/v1", member_id)));
    Seal { table_digest, ..seal }
}
