//! `epoch.json`: what resumes have committed a server to (R6).
//!
//! The file is outside `data/`, so that it outlasts a lost disk.

use anyhow::{Result, ensure};
use rampart_types::{Epoch, Federation, FederationId, Position};

/// The highest format version. Version 1 has only `epoch`, and is written if that suffices.
const EPOCH_FILE_VERSION: u32 = 2;

/// The epochs of one server. The default is that of a server without a resume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochState {
    /// The only epoch in which the server may sign vertices and checkpoints.
    pub epoch: Epoch,
    /// The last plan that the server has signed, while its epoch is above `epoch`.
    pub signed_plan: Option<PlanSummary>,
    /// If set, the server links in this epoch instead of `epoch`, and signs nothing.
    pub followed_epoch: Option<Epoch>,
}

/// The epoch that a plan starts, and the size of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanSummary {
    pub epoch: Epoch,
    pub log_size: Position,
}

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct EpochFile {
    version: u32,
    federation_id: FederationId,
    epoch: Epoch,
    #[serde(skip_serializing_if = "Option::is_none")]
    signed_plan: Option<PlanSummary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    followed_epoch: Option<Epoch>,
}

impl EpochState {
    pub(crate) fn parse_json(text: &str, expected_id: FederationId) -> Result<Self> {
        let EpochFile { version, federation_id, epoch, signed_plan, followed_epoch } =
            serde_json::from_str(text)?;
        ensure!(
            (1..=EPOCH_FILE_VERSION).contains(&version),
            "version is {version}; expected 1 to {EPOCH_FILE_VERSION}"
        );
        ensure!(
            federation_id == expected_id,
            "federation_id is {federation_id}; expected {expected_id}"
        );
        for epoch in [epoch].into_iter().chain(followed_epoch).chain(signed_plan.map(|it| it.epoch))
        {
            ensure!(epoch <= Epoch::MAX, "epoch is {epoch}; expected at most {}", Epoch::MAX);
        }
        Ok(Self { epoch, signed_plan, followed_epoch })
    }

    pub(crate) fn format_json(self, federation_id: FederationId) -> Result<String> {
        let Self { epoch, signed_plan, followed_epoch } = self;
        // A release that would ignore the other fields, and sign, refuses version 2.
        let is_signing = signed_plan.is_none() && followed_epoch.is_none();
        let version = if is_signing { 1 } else { EPOCH_FILE_VERSION };
        let file = EpochFile { version, federation_id, epoch, signed_plan, followed_epoch };
        Ok(serde_json::to_string_pretty(&file)? + "\n")
    }

    /// Returns `federation` as the running server sees it.
    pub(crate) fn apply_to(self, federation: Federation) -> Federation {
        let (epoch, suspended_until) = match self.followed_epoch {
            Some(epoch) => (epoch, Some(Position(u64::MAX))),
            None => (self.epoch, self.signed_plan.map(|plan| plan.log_size)),
        };
        Federation { epoch, suspended_until, ..federation }
    }
}
