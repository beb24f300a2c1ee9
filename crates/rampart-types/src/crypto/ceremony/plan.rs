//! The participants and parameters of one ceremony.

use super::encryption::ShareEncryption;
use super::{CeremonyError, Descriptor, DescriptorError, Signed};
use crate::crypto::OperatorSecrets;
use crate::parameters::encode_founding_parameters;
use crate::{
    Committee, Digest, FederationId, GENESIS_VERSION, ImportedAccounts, MAX_SERVER_COUNT,
    ParameterError, ParameterMap, Parameters, ServerIndex, ServerSet, encode,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Everything in the future genesis except the coin keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The version of the future genesis.
    pub version: u32,
    /// Distinguishes ceremonies that have the same participants and parameters.
    pub nonce: Digest,
    pub parameters: ParameterMap,
    pub accounts: Option<ImportedAccounts>,
    /// The future servers, in index order.
    pub participants: Vec<Signed<Descriptor>>,
}

/// The reason that a plan is invalid.
#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    #[error("plan version is {0}, but this release reads versions 1 to {GENESIS_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the plan has {0} participants; expected 1 to {MAX_SERVER_COUNT}")]
    ParticipantCount(usize),
    #[error("participants {first:?} and {second:?} have the same {field}")]
    Duplicate { field: &'static str, first: String, second: String },
    #[error("the descriptor of participant {name:?} is invalid: {cause}")]
    Descriptor { name: String, cause: DescriptorError },
    #[error(transparent)]
    Parameters(#[from] ParameterError),
}

/// A plan whose structure and parameters are valid.
#[derive(Debug)]
pub struct Ceremony {
    pub(super) plan: Plan,
    pub(super) id: FederationId,
    pub(super) committee: Committee,
    pub(super) encryption: ShareEncryption,
}

impl Ceremony {
    /// Validates `plan`, except for the signatures that [`Self::verify_descriptors`] checks.
    pub fn new(plan: Plan) -> Result<Self, PlanError> {
        if !(1..=GENESIS_VERSION).contains(&plan.version) {
            return Err(PlanError::UnsupportedVersion(plan.version));
        }
        let count = plan.participants.len();
        let committee = Committee::new(count).ok_or(PlanError::ParticipantCount(count))?;
        let parameters = encode_founding_parameters(plan.version, &plan.parameters, count)?;
        let mut owners = BTreeMap::new();
        for Signed { content, .. } in &plan.participants {
            for (field, value) in [
                ("identity_key", &content.identity_key.0[..]),
                ("certificate_key", &content.certificate_key.0),
                ("name", content.name.as_bytes()),
                ("address", content.address.as_bytes()),
            ] {
                if let Some(first) = owners.insert((field, value), &content.name) {
                    let (first, second) = (first.clone(), content.name.clone());
                    return Err(PlanError::Duplicate { field, first, second });
                }
            }
        }
        let digest = Digest::compute_sha256(&[
            b"rampart/plan/v1",
            &encode(&(plan.version, plan.nonce)),
            &parameters,
            &encode(&(&plan.accounts, &plan.participants)),
        ]);
        let (id, certificate_keys) = (
            FederationId(digest.0),
            plan.participants.iter().map(|it| it.content.certificate_key).collect(),
        );
        Ok(Self { plan, id, committee, encryption: ShareEncryption { id, certificate_keys } })
    }

    /// Checks every descriptor. Takes about 2 ms a participant.
    pub fn verify_descriptors(&self) -> Result<(), PlanError> {
        self.plan.participants.iter().try_for_each(|descriptor| {
            let name = descriptor.content.name.clone();
            descriptor.validate().map_err(|cause| PlanError::Descriptor { name, cause })
        })
    }

    /// Returns the plan.
    pub fn get_plan(&self) -> &Plan {
        &self.plan
    }

    /// Returns the plan's parameters.
    pub fn get_parameters(&self) -> Parameters {
        Parameters::from_map(&self.plan.parameters).expect("the plan was validated")
    }

    /// Returns the hash of the plan, which every dealing and review covers.
    pub fn get_id(&self) -> FederationId {
        self.id
    }

    /// Returns the quorum arithmetic of the future federation.
    pub fn get_committee(&self) -> Committee {
        self.committee
    }

    /// Returns the descriptor of `participant`, who must be in the plan.
    pub fn get_descriptor(&self, participant: ServerIndex) -> &Descriptor {
        &self.plan.participants[participant.as_usize()].content
    }

    /// Returns the index of the participant that holds `secrets`.
    pub fn find_participant(
        &self,
        secrets: &OperatorSecrets,
    ) -> Result<ServerIndex, CeremonyError> {
        let keys = (secrets.derive_identity_key(), secrets.certificate_key.derive_public_key());
        let has_keys = |participant: &ServerIndex| {
            let descriptor = self.get_descriptor(*participant);
            (descriptor.identity_key, descriptor.certificate_key) == keys
        };
        self.committee.iter().find(has_keys).ok_or(CeremonyError::NotParticipant(keys.0))
    }

    /// Returns the plan of the next attempt, without `excluded`. Everyone derives the same plan.
    pub fn build_next_plan(&self, excluded: &ServerSet) -> Plan {
        let remaining = self.committee.to_set() - *excluded;
        let participants = remaining
            .iter()
            .map(|index| self.plan.participants[index.as_usize()].clone())
            .collect();
        Plan { nonce: Digest(self.id.0), participants, ..self.plan.clone() }
    }
}
