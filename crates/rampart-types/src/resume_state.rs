//! The part of a checkpoint that consensus continues from, in both of its stored encodings.

use crate::{ControlSummary, Digest, Round, ServerSet, VertexId, encode};
use borsh::{BorshDeserialize, BorshSerialize, io};

/// Precedes the current encoding. The legacy one starts with its round, which is never this high.
const CURRENT_RULES_MARKER: u64 = u64::MAX;
/// Replace that marker for [`ControlSummary::Active`] and [`ControlSummary::Final`].
const ACTIVE_MARKER: u64 = u64::MAX - 1;
const FINAL_MARKER: u64 = u64::MAX - 2;

/// The version of the rules by which a commit selects its leaders and orders batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CommitRules {
    /// The rules of `data/` version 2. Only the replay of a resume applies them (R6).
    Legacy,
    #[default]
    Current,
}

/// What consensus needs, beside the DAG, to compute the commit after a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ResumeState {
    pub rules: CommitRules,
    /// The round of the checkpoint's commit.
    pub round: Round,
    /// The committed leaders of the last wave. Their histories hold all earlier committed leaders.
    pub leaders: Vec<VertexId>,
    /// Neither encoded nor used under [`CommitRules::Legacy`].
    pub tables: ResumeTables,
    /// The ledger sets it when it executes the commit.
    pub control: ControlSummary,
}

/// The fields of a [`ResumeState`] that only the current rules have.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResumeTables {
    /// The authors whose slots come last in the short wave of the next commit (C7).
    pub demoted_authors: ServerSet,
}

impl ResumeState {
    /// Returns the digest that the checkpoint carries.
    pub fn compute_digest(&self) -> Digest {
        match &self.control {
            ControlSummary::Final { next_configuration_digest, digests } => {
                digests.compute_transition_digest(next_configuration_digest)
            }
            _ => Digest::compute_sha256(&[b"rampart/resume/v1", &encode(self)]),
        }
    }
}

impl BorshSerialize for ResumeState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { rules, round, leaders, tables, control } = self;
        match (rules, control) {
            (_, ControlSummary::Final { next_configuration_digest, digests }) => {
                (FINAL_MARKER, next_configuration_digest, digests).serialize(writer)
            }
            (_, ControlSummary::Active { configuration_number, digests }) => {
                (ACTIVE_MARKER, round, leaders, tables, configuration_number, digests)
                    .serialize(writer)
            }
            (CommitRules::Legacy, ControlSummary::Dormant) => (round, leaders).serialize(writer),
            (CommitRules::Current, ControlSummary::Dormant) => {
                (CURRENT_RULES_MARKER, round, leaders, tables).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for ResumeState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u64::deserialize_reader(reader)? {
            CURRENT_RULES_MARKER => {
                let (round, leaders, tables) = BorshDeserialize::deserialize_reader(reader)?;
                Self { round, leaders, tables, ..Self::default() }
            }
            ACTIVE_MARKER => {
                let (round, leaders, tables, configuration_number, digests) =
                    BorshDeserialize::deserialize_reader(reader)?;
                let control = ControlSummary::Active { configuration_number, digests };
                Self { rules: CommitRules::Current, round, leaders, tables, control }
            }
            FINAL_MARKER => {
                let (next_configuration_digest, digests) =
                    BorshDeserialize::deserialize_reader(reader)?;
                let control = ControlSummary::Final { next_configuration_digest, digests };
                Self { control, ..Self::default() }
            }
            round => Self {
                rules: CommitRules::Legacy,
                round: Round(round),
                leaders: Vec::deserialize_reader(reader)?,
                ..Self::default()
            },
        })
    }
}
