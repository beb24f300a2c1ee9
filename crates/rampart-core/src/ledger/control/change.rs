//! Turns the actions of a proposal, or requests, into the difference between two configurations.

use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::crypto::ceremony::{Descriptor, Signed};
use rampart_types::{
    AccountKey, Action, BodyPolicy, Configuration, ConfigurationChange, DROP_REJECTED_BODIES_NAME,
    IdentityKey, MAX_SERVER_COUNT, MIN_MEMBER_COUNT_NAME, Member, MemberId, ParameterHazard,
    ParameterValue, Parameters, RequestAction, compute_min_member_count,
};
use std::collections::BTreeSet;

/// Replay protection and the boundaries of segments depend on these for the whole log.
const IMMUTABLE_PARAMETER_NAMES: [&str; 3] =
    ["replay_window", "segment_bytes", "stripe_entry_count"];

/// The reason that a proposal or request is void. The control state's digest covers its encoding,
/// so append new variants, and store no text that a library has formatted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum ChangeError {
    #[error("the descriptor with identity key {0} is invalid")]
    InvalidDescriptor(IdentityKey),
    #[error("operator key {0} is not a curve point of large order")]
    WeakOperatorKey(AccountKey),
    #[error("{0} is not a member")]
    UnknownMember(MemberId),
    #[error("it names one member, one parameter or the protocol version twice")]
    RepeatedAction,
    #[error(
        "the descriptor with identity key {0} repeats a key of a member or of another descriptor"
    )]
    DuplicateKey(IdentityKey),
    #[error("another member has the name {0:?}")]
    DuplicateName(String),
    #[error("identity key {0} has announced that it belongs to another member")]
    KeyOfAnotherMember(IdentityKey),
    #[error("it leaves {member_count} members, but min_member_count is {min_member_count}")]
    TooFewMembers { member_count: u64, min_member_count: u64 },
    #[error("the current and the new members are {0} servers; the limit is {MAX_SERVER_COUNT}")]
    TooManyMembers(u64),
    #[error("parameter {0} can never change")]
    ImmutableParameter(String),
    #[error("a parameter is unknown, or its value is outside the supported range")]
    InvalidParameter,
    #[error("it lowers the protocol version below {0}")]
    LowerVersion(u32),
    #[error("it changes nothing")]
    NoEffect,
    #[error("no new member has announced itself in time")]
    NoAnnouncement,
    #[error("so many members have voted no after it passed that it has lost its quorum")]
    Cancelled,
    #[error("its parameters or its number of members would stop days or sealing for good")]
    Hazard,
}

/// Checks the signatures of `descriptors`, which takes about 2 ms each.
pub fn verify_descriptors<'a>(
    descriptors: impl IntoIterator<Item = &'a Signed<Descriptor>>,
) -> Result<(), ChangeError> {
    match descriptors.into_iter().find(|descriptor| descriptor.validate().is_err()) {
        Some(descriptor) => Err(ChangeError::InvalidDescriptor(descriptor.content.identity_key)),
        None => Ok(()),
    }
}

/// Returns the change that `actions` make to `configuration`. It verifies no descriptor.
pub fn plan_proposal<'a>(
    configuration: &Configuration,
    actions: impl IntoIterator<Item = &'a Action>,
) -> Result<ConfigurationChange, ChangeError> {
    let mut builder = ChangeBuilder::new(configuration);
    let (mut has_addition, mut protocol_version) = (false, None);
    for action in actions {
        let is_repeated = match action {
            Action::Add(_) => {
                has_addition = true;
                false
            }
            Action::Remove(member_id) | Action::Replace { member_id, .. } => {
                configuration
                    .find_member(member_id)
                    .ok_or(ChangeError::UnknownMember(*member_id))?;
                let is_repeated = builder.change.removed_members.contains(member_id);
                builder.change.removed_members.push(*member_id);
                is_repeated
            }
            Action::SetParameter { name, .. } if is_immutable(configuration, name) => {
                return Err(ChangeError::ImmutableParameter(name.clone()));
            }
            Action::SetParameter { name, value } => {
                builder.change.parameters.insert(name.clone(), value.clone()).is_some()
            }
            Action::IgnoreChurnLimit => false,
            Action::SetProtocolVersion(version) => protocol_version.replace(*version).is_some(),
        };
        if is_repeated {
            return Err(ChangeError::RepeatedAction);
        }
        if let Some(descriptor) = action.get_descriptor() {
            let member = builder.build_member(&descriptor.content)?;
            builder.change.members.push(member);
        }
    }
    let mut change = builder.change;
    change.protocol_version = protocol_version.unwrap_or(change.protocol_version);
    if change.protocol_version < configuration.protocol_version {
        return Err(ChangeError::LowerVersion(configuration.protocol_version));
    }
    // The current and the next members all have links during the change.
    check_member_count(configuration.members.len() + change.members.len(), 1)?;
    check_new_names(configuration, &change)?;
    complete_parameters(configuration, &mut change, has_addition)?;
    if change == configuration.create_empty_change() {
        Err(ChangeError::NoEffect)
    } else {
        Ok(change)
    }
}

/// Checks that a valid `change` stops neither days nor sealing. A hazard that `configuration` has
/// already blocks no change that leaves it as it is.
pub fn check_hazards(
    configuration: &Configuration,
    change: &ConfigurationChange,
) -> Result<(), ParameterHazard> {
    let parameters = build_next_parameters(configuration, change).expect("the change is valid");
    if changes_day(change) {
        parameters.check_day_chain()?;
    }
    let new_members =
        change.members.iter().filter(|it| configuration.find_member(&it.id).is_none());
    match new_members.count().saturating_sub(change.removed_members.len()) {
        0 => Ok(()),
        count => parameters.check_member_capacity((configuration.members.len() + count) as u64),
    }
}

/// Like [`check_hazards`], before a yes vote. It also refuses days that are too short for a later change.
pub fn check_vote_hazards(
    configuration: &Configuration,
    change: &ConfigurationChange,
) -> Result<(), ParameterHazard> {
    check_hazards(configuration, change)?;
    let parameters = build_next_parameters(configuration, change).expect("the change is valid");
    let is_shortened = |active: Parameters| {
        parameters.day_min_duration_ms < active.day_min_duration_ms
            || active.check_day_duration().is_ok()
    };
    match Parameters::from_map(&configuration.parameters).is_ok_and(is_shortened) {
        true => parameters.check_day_duration(),
        false => Ok(()),
    }
}

fn changes_day(change: &ConfigurationChange) -> bool {
    ["day_iterations", "day_min_duration_ms"].iter().any(|it| change.parameters.contains_key(*it))
}

fn build_next_parameters(
    configuration: &Configuration,
    change: &ConfigurationChange,
) -> Result<Parameters, ChangeError> {
    let mut parameters = configuration.parameters.clone();
    parameters.extend(change.parameters.clone());
    Parameters::from_map(&parameters).map_err(|_| ChangeError::InvalidParameter)
}

/// If `drop_rejected_bodies` could be unset, a liar could drop bodies for a client that missed that.
fn is_immutable(configuration: &Configuration, name: &str) -> bool {
    IMMUTABLE_PARAMETER_NAMES.contains(&name)
        || name == DROP_REJECTED_BODIES_NAME && BodyPolicy::is_enabled(&configuration.parameters)
}

fn check_new_names(
    configuration: &Configuration,
    change: &ConfigurationChange,
) -> Result<(), ChangeError> {
    let remaining =
        configuration.members.iter().filter(|it| !change.removed_members.contains(&it.id));
    let mut names: BTreeSet<_> = remaining.map(|member| &member.name).collect();
    match change.members.iter().find(|member| !names.insert(&member.name)) {
        Some(member) => Err(ChangeError::DuplicateName(member.name.clone())),
        None => Ok(()),
    }
}

/// Raises `min_member_count` after an addition unless the proposal sets it (M3), drops the values
/// that stay equal, and validates the resulting parameters.
fn complete_parameters(
    configuration: &Configuration,
    change: &mut ConfigurationChange,
    has_addition: bool,
) -> Result<(), ChangeError> {
    let member_count =
        configuration.members.len() + change.members.len() - change.removed_members.len();
    if has_addition {
        let count =
            compute_min_member_count(member_count).max(configuration.get_min_member_count());
        let entry = change.parameters.entry(MIN_MEMBER_COUNT_NAME.to_owned());
        entry.or_insert(ParameterValue::Integer(count));
    }
    change.parameters.retain(|name, value| configuration.parameters.get(name) != Some(value));
    let parameters = build_next_parameters(configuration, change)?;
    check_member_count(member_count, parameters.min_member_count.unwrap_or(1))
}

fn check_member_count(member_count: usize, min_member_count: u64) -> Result<(), ChangeError> {
    match member_count as u64 {
        member_count if member_count < min_member_count => {
            Err(ChangeError::TooFewMembers { member_count, min_member_count })
        }
        count if member_count > MAX_SERVER_COUNT => Err(ChangeError::TooManyMembers(count)),
        _ => Ok(()),
    }
}

/// A change under construction.
pub(super) struct ChangeBuilder<'a> {
    configuration: &'a Configuration,
    pub change: ConfigurationChange,
}

impl<'a> ChangeBuilder<'a> {
    pub fn new(configuration: &'a Configuration) -> Self {
        Self { configuration, change: configuration.create_empty_change() }
    }

    /// Adds the only request of `member`. An error leaves the change as it was.
    pub fn add_request(
        &mut self,
        member: &Member,
        action: &RequestAction,
    ) -> Result<(), ChangeError> {
        match action {
            RequestAction::RotateKeys(descriptor) => {
                let mut next = self.build_member(&descriptor.content)?;
                (next.id, next.name) = (member.id, member.name.clone());
                // Otherwise the retired identity key would stay the operator key.
                if member.operator_key.0 != member.identity_key.0 {
                    next.operator_key = member.operator_key;
                }
                self.change.members.push(next);
            }
            RequestAction::SetOperatorKey(key) if *key == member.operator_key => {
                return Err(ChangeError::NoEffect);
            }
            RequestAction::SetOperatorKey(key) => {
                self.change.members.push(Member { operator_key: *key, ..member.clone() });
            }
            RequestAction::Leave => {
                let count =
                    self.configuration.members.len() - self.change.removed_members.len() - 1;
                check_member_count(count, self.configuration.get_min_member_count())?;
                self.change.removed_members.push(member.id);
            }
        }
        Ok(())
    }

    /// Returns the member of `descriptor`, unless a current or next member has one of its keys.
    pub fn build_member(&self, descriptor: &Descriptor) -> Result<Member, ChangeError> {
        let repeats_key = |member: &Member| {
            [member.id.0, member.identity_key.0].contains(&descriptor.identity_key.0)
                || member.certificate_key == descriptor.certificate_key
        };
        match self.configuration.members.iter().chain(&self.change.members).any(repeats_key) {
            true => Err(ChangeError::DuplicateKey(descriptor.identity_key)),
            false => Ok(descriptor.into()),
        }
    }
}
