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
    ConfigurationNumber, Digest, Entry, FederationId, MemberId, Position, Seal, ServerSet, encode,
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// Earlier releases halt if a quorum seals another table than theirs.
pub(super) const MIN_OMISSION_VERSION: u32 = 9;
/// The wait for absent members, which may have the body, once a quorum lacks it.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for which votes may differ before a member encodes again. It doubles for each attempt
/// without a limit, so that the attempts of members that have started at different times overlap.
const MIN_DISPUTE_TIMEOUT: Duration = Duration::from_secs(8);
/// This attempt, which starts about [`ABSENCE_TIMEOUT`] after the dispute, and every second later one
/// prefer stubs. A liar can give a body to only some members, so they may agree only without it. Beside a
/// correct member with the body they may agree only with it, and no member can tell the two cases apart.
const FIRST_STUB_ATTEMPT: u32 = 3;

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
        "{error}; {alternative}, or upgrade all servers. The members then raise the protocol version \
         by themselves, or with vote_version_percent = 0 by \
         `rampart proposal create --protocol-version {MIN_OMISSION_VERSION}`"
    )
}

/// Evaluates the polls for the bodies that an encoding lacks.
pub(super) struct OmissionRule {
    member_id: Option<MemberId>,
    /// Since when every poll has ended with a missing body.
    blocked_since: Option<Timestamp>,
    dispute_timer: DisputeTimer,
    /// Whether only the protocol version has kept the last poll from omitting a body.
    pub is_version_awaited: bool,
}

impl OmissionRule {
    pub fn new(member_id: Option<MemberId>) -> Self {
        Self {
            member_id,
            blocked_since: None,
            dispute_timer: DisputeTimer::default(),
            is_version_awaited: false,
        }
    }

    /// Returns whether this member, which attests to `seals`, must look for erased bodies in the first
    /// unsealed segment.
    pub fn poll_dispute(
        &mut self,
        state: &ControlState,
        seals: &[(ConfigurationNumber, Seal)],
        effects: &mut Effects,
    ) -> bool {
        self.dispute_timer.poll(state, seals, effects)
    }

    /// Returns the poll for the bodies of `stubs`.
    pub fn create_poll(&self, stubs: Vec<Entry>, log: &Log, sources: &Sources) -> BodyPoll {
        let timeout = sources.get_request_timeout();
        let mut poll = BodyPoll::new(log.get_federation_id(), timeout, stubs, ServerSet::EMPTY);
        if self.dispute_timer.prefers_stubs() {
            poll.defer_bodies();
        }
        poll
    }

    /// Restarts the wait for absent members, because the encoding has no more work.
    pub fn reset_timeout(&mut self) {
        (self.blocked_since, self.is_version_awaited) = (None, false);
    }

    /// Returns the unsealed positions that this member encodes as stubs after the ended `poll`: those for
    /// which all members have sent a stub, or a quorum if its own operator has erased the body.
    /// A seal without a body that a correct member has thus needs more than `f` correct erasers.
    pub fn select_positions(
        &mut self,
        poll: &mut BodyPoll,
        (log, sources): (&Log, &Sources),
        now: Timestamp,
    ) -> BTreeSet<Position> {
        let blocked_since = *self.blocked_since.get_or_insert(now);
        self.blocked_since.take_if(|_| poll.iter_missing_bodies().next().is_none());
        self.is_version_awaited = false;
        let is_member = |it: &&Arc<ControlState>| {
            self.member_id.is_some_and(|id| it.get_configuration().find_member(&id).is_some())
        };
        let mut positions = BTreeSet::new();
        let Some(state) = log.control.get_state().filter(is_member) else {
            poll.release_bodies(&positions);
            return positions;
        };
        for (stub, senders) in poll.iter_missing_bodies() {
            let lacking_count = 1 + (senders & sources.members).len();
            let has_quorum = lacking_count >= log.get_committee().get_quorum()
                && log.store.is_erased(&stub.get_id())
                && (now >= blocked_since + ABSENCE_TIMEOUT || self.dispute_timer.prefers_stubs());
            if stub.position > state.get_seals().get_sealed_size()
                && (has_quorum || lacking_count >= sources.members.len())
            {
                if !is_omission_supported(state) {
                    self.is_version_awaited = true;
                    continue;
                }
                tracing::warn!(
                    position = stub.position.0,
                    "a quorum lacks an erased body; sealing its stub"
                );
                positions.insert(stub.position);
            }
        }
        poll.release_bodies(&positions);
        positions
    }
}

/// Measures for how long other members have voted for another seal of the first unsealed segment.
#[derive(Default)]
struct DisputeTimer {
    segment_index: u64,
    /// The number of timeouts for that segment.
    attempt_count: u32,
    deadline: Option<Timestamp>,
}

impl DisputeTimer {
    /// Returns whether a body that a quorum lacks is omitted although a member supplies it.
    fn prefers_stubs(&self) -> bool {
        self.attempt_count.checked_sub(FIRST_STUB_ATTEMPT).is_some_and(|it| it.is_multiple_of(2))
    }

    fn poll(
        &mut self,
        state: &ControlState,
        seals: &[(ConfigurationNumber, Seal)],
        effects: &mut Effects,
    ) -> bool {
        let segment_index = state.get_seals().get_sealed_segment_count();
        if segment_index != self.segment_index {
            *self = Self { segment_index, ..Self::default() };
        }
        let is_disputed = |seal: &Seal| {
            seal.segment_index == segment_index && state.get_seals().is_disputed(seal)
        };
        if !is_omission_supported(state) || !seals.iter().any(|it| is_disputed(&it.1)) {
            self.deadline = None;
            return false;
        }
        let timeout = MIN_DISPUTE_TIMEOUT * 2u32.saturating_pow(self.attempt_count);
        let has_expired =
            effects.check_deadline(*self.deadline.get_or_insert(effects.now + timeout));
        if has_expired {
            (self.deadline, self.attempt_count) = (None, self.attempt_count + 1);
        }
        has_expired
    }
}

/// Returns whether the segment of `stored` lacks a body on this disk, or its table lacks one.
fn has_erased_body(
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
fn build_withdrawal(seal: Seal, member_id: MemberId) -> Seal {
    let table_digest = Digest::compute_blake3(&encode(&(b"rampart/withdrawn_seal/v1", member_id)));
    Seal { table_digest, ..seal }
}

/// Returns whether the certified state has this member's withdrawal for the first unsealed segment.
pub(super) fn is_withdrawal_counted(seals: &[(ConfigurationNumber, Seal)], goal: &Goal) -> bool {
    let (state, configuration) = (&goal.control_state, goal.control_state.get_configuration());
    let key = (configuration.number, state.get_seals().get_sealed_segment_count());
    let attestation = seals.iter().find(|it| (it.0, it.1.segment_index) == key);
    attestation.zip(goal.member_id).is_some_and(|(&(number, seal), member_id)| {
        let member = configuration.members.iter().find(|it| it.id == member_id);
        seal == build_withdrawal(seal, member_id)
            && member.is_some_and(|it| {
                state.find_missing_seal_record(&it.identity_key, (number, seal)).is_none()
            })
    })
}

/// Withdraws this member's vote in `seals` for the first unsealed segment, if that `is_requested` and an
/// erased body may be the reason for the dispute. Once the withdrawal is counted, it removes that too,
/// and returns the index of the segment, which must be encoded again.
pub(super) fn review_vote(
    (seals, is_requested): (&mut Vec<(ConfigurationNumber, Seal)>, bool),
    (federation_id, stores): (&FederationId, &HistoryStores),
    goal: &Goal,
) -> Result<Option<u64>, SealingError> {
    let segment_index = goal.control_state.get_seals().get_sealed_segment_count();
    let index = seals.iter().position(|it| it.1.segment_index == segment_index);
    let Some((index, member_id)) = index.zip(goal.member_id) else { return Ok(None) };
    if is_withdrawal_counted(seals, goal) {
        seals.remove(index);
        return Ok(Some(segment_index));
    }
    let seal = &mut seals[index].1;
    if is_requested
        && let Some(stored) = stores.shards.read_sealed_table(seal)?
        && has_erased_body((federation_id, stores), &stored, goal)?
    {
        *seal = build_withdrawal(*seal, member_id);
    }
    Ok(None)
}
