//! What a checkpoint certifies about the control state (M2, M7, M12).

use crate::{ConfigurationNumber, Digest, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The digests of the state that control records have built up to a checkpoint.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ControlDigests {
    pub control_state: Digest,
    /// The digest of the newest sealed segment. It is zero while no segment is sealed.
    pub sealed_segment: Digest,
}

impl ControlDigests {
    /// Returns the `resume_digest` of the final commit before the configuration with `next_digest`.
    pub fn compute_transition_digest(&self, next_digest: &Digest) -> Digest {
        Digest::compute_sha256(&[b"rampart/transition/v1", &next_digest.0, &encode(self)])
    }
}

/// The ledger's part of a [`crate::ResumeState`]. Consensus never reads it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ControlSummary {
    /// The genesis has version 1, and the log has no authorized control event. The resume state
    /// then has the encoding and the digest of release 0.3.0.
    #[default]
    Dormant,
    Active {
        configuration_number: ConfigurationNumber,
        digests: ControlDigests,
    },
    /// The commit is the last of its configuration. The next DAG starts empty, so the resume state
    /// encodes no other field.
    Final {
        next_configuration_digest: Digest,
        digests: ControlDigests,
    },
}

impl ControlSummary {
    /// Returns the digest of the newest sealed segment's seal, if one is sealed.
    pub fn get_seal_digest(&self) -> Option<Digest> {
        match self {
            Self::Dormant => None,
            Self::Active { digests, .. } | Self::Final { digests, .. } => {
                Some(digests.sealed_segment).filter(|it| *it != Digest::default())
            }
        }
    }

    /// Returns whether the next commit belongs to a configuration other than 0.
    pub fn follows_change(&self) -> bool {
        match self {
            Self::Dormant => false,
            Self::Active { configuration_number, .. } => configuration_number.0 > 0,
            Self::Final { .. } => true,
        }
    }
}
