//! Counts `ready` records, and derives what depends on the activated changes (M7, M10).

use super::{ControlState, LogTime, check_hazards};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    CertifiedState, ConfigurationChange, ControlSummary, Day, Digest, IdentityKey,
    MAX_PROTOCOL_VERSION, ParameterHazard, ParameterValue, Parameters, Position, Record,
    Transition,
};

/// A change that has taken effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActivatedChange {
    /// The position and day of the previous configuration's last entry.
    pub final_time: LogTime,
    pub change: ConfigurationChange,
}

impl ActivatedChange {
    /// Returns whether `transition` is this change's, in a log with `final_root` at the final position.
    pub fn matches_transition(&self, transition: &Transition, final_root: &Digest) -> bool {
        let checkpoint = &transition.certificate.checkpoint;
        transition.change == self.change
            && (checkpoint.log_size, checkpoint.log_root) == (self.final_time.position, *final_root)
    }

    /// Returns the element of the chain, if `state` is that of this change's final commit.
    pub fn build_transition(&self, state: CertifiedState) -> Option<Transition> {
        let ControlSummary::Final { digests, .. } = state.resume_state.control else { return None };
        let certificate = state.certificate;
        (certificate.checkpoint.log_size == self.final_time.position).then(|| Transition {
            change: self.change.clone(),
            digests,
            certificate,
        })
    }
}

/// The values of `day_iterations` and `day_min_duration_ms` for one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DayParameters {
    pub iterations: u64,
    pub min_duration_ms: u64,
}

impl From<&Parameters> for DayParameters {
    fn from(parameters: &Parameters) -> Self {
        Self {
            iterations: parameters.day_iterations,
            min_duration_ms: parameters.day_min_duration_ms,
        }
    }
}

impl ControlState {
    /// Returns the activated changes. Element `i` leads to configuration `i + 1`.
    pub fn get_activated_changes(&self) -> &[ActivatedChange] {
        &self.activated_changes
    }

    /// Returns the last position of the previous configuration, if there is one.
    pub fn get_final_position(&self) -> Option<Position> {
        self.activated_changes.last().map(|it| it.final_time.position)
    }

    /// Returns whether this release implements the active configuration's protocol version (M12).
    pub fn is_version_supported(&self) -> bool {
        self.get_configuration().protocol_version <= MAX_PROTOCOL_VERSION
    }

    /// Returns the parameters of the active configuration.
    pub fn build_parameters(&self) -> Parameters {
        Parameters::from_map(&self.get_configuration().parameters)
            .expect("the parameters of the genesis and of each change are validated")
    }

    /// Returns the parameters at the first position of `day`, which must have started. A change
    /// therefore never affects the day in which it is activated.
    pub fn find_day_parameters(&self, genesis_parameters: &Parameters, day: Day) -> DayParameters {
        let count = self.activated_changes.partition_point(|it| it.final_time.day < day);
        let find_value = |name: &str| {
            let mut changes = self.activated_changes[..count].iter().rev();
            changes.find_map(|it| match it.change.parameters.get(name)? {
                ParameterValue::Integer(value) => Some(*value),
                _ => None,
            })
        };
        DayParameters {
            iterations: find_value("day_iterations").unwrap_or(genesis_parameters.day_iterations),
            min_duration_ms: find_value("day_min_duration_ms")
                .unwrap_or(genesis_parameters.day_min_duration_ms),
        }
    }

    /// Returns what the first checkpoint with `log_size` entries certifies. It differs from
    /// [`Self::get_summary`] only at a final position.
    pub fn get_first_summary(&self, log_size: Position) -> ControlSummary {
        match self.get_summary() {
            ControlSummary::Active { digests, .. }
                if self.get_final_position() == Some(log_size) =>
            {
                let next_configuration_digest = self.get_configuration().digest;
                ControlSummary::Final { next_configuration_digest, digests }
            }
            summary => summary,
        }
    }

    /// Returns whether `certified` covers this state.
    pub fn is_certified_by(&self, certified: &CertifiedState) -> bool {
        [self.get_summary(), self.get_first_summary(certified.certificate.checkpoint.log_size)]
            .contains(&certified.resume_state.control)
    }

    /// Returns why this server sends no `ready` record for the pending change, if that has a hazard.
    pub fn find_pending_hazard(&self) -> Option<ParameterHazard> {
        check_hazards(self.get_configuration(), &self.pending_change.as_ref()?.change).err()
    }

    /// Returns whether a change is pending whose result this release can run, and that has no hazard.
    pub fn accepts_pending_change(&self) -> bool {
        (self.pending_change.as_ref())
            .is_some_and(|it| it.change.protocol_version <= MAX_PROTOCOL_VERSION)
            && self.find_pending_hazard().is_none()
    }

    /// Returns the `ready` record of the member with `key`, if this server accepts the pending
    /// change, that keeps the coin, and the record is not counted yet.
    pub fn find_missing_ready_record(&self, key: &IdentityKey) -> Option<Record> {
        let (pending, (index, _)) = (self.pending_change.as_ref()?, self.members.find_by_key(key)?);
        let is_missing = !pending.ready_members.contains(index)
            && pending.key_generation.is_none()
            && self.accepts_pending_change();
        is_missing.then_some(Record::Ready { change_id: pending.id })
    }

    /// Withdraws the `ready` record of the server with `key`, if it has returned to a release whose
    /// `highest_version` is below the one to which the pending change raises the protocol version.
    pub(super) fn withdraw_ready_record(&mut self, key: &IdentityKey, highest_version: u32) {
        let Some(pending) = &mut self.pending_change else { return };
        let members = pending.key_generation.as_ref().map_or(&self.members, |it| &it.members);
        let active_version = self.members.configuration.protocol_version;
        if let Some((index, _)) = members.find_by_key(key)
            && highest_version.max(active_version) < pending.change.protocol_version
        {
            pending.ready_members.remove(index);
        }
    }

    /// Counts a `ready` record, and returns whether it completes a quorum. No record counts for a
    /// change that lacks its coin key.
    pub(super) fn count_ready_record(&mut self, key: &IdentityKey, change_id: Digest) -> bool {
        let Some(pending) = &mut self.pending_change else { return false };
        let (members, expected_id) = match &pending.key_generation {
            Some(generation) => {
                (&generation.members, generation.get_selected().map(|it| it.digest))
            }
            None => (&self.members, Some(pending.id)),
        };
        let Some((index, _)) = members.find_by_key(key).filter(|_| expected_id == Some(change_id))
        else {
            return false;
        };
        pending.ready_members.insert(index);
        pending.ready_members.len() >= members.configuration.get_committee().get_quorum()
    }
}
