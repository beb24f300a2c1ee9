//! `epoch.json`: what resumes have committed a server to (R6).
//!
//! The file is outside `data/`, so that it outlasts a lost disk.

use anyhow::{Result, ensure};
use rampart_types::{Digest, Epoch, Federation, FederationId, Position, encode};

/// The format version. Version 1 has only `federation_id` and `epoch`.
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
    /// A wrong `epoch` would discard the write-ahead log.
    checksum: Option<Digest>,
}

impl EpochState {
    pub(crate) fn parse_json(text: &str, expected_id: FederationId) -> Result<Self> {
        let EpochFile { version, federation_id, epoch, signed_plan, followed_epoch, checksum } =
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
        let state = Self { epoch, signed_plan, followed_epoch };
        ensure!(
            checksum.map_or(version == 1, |checksum| checksum == state.compute_checksum()),
            "the checksum is incorrect; restore the file from its backup, or delete it and repeat \
             the last `rampart resume` step"
        );
        Ok(state)
    }

    pub(crate) fn parse_version(text: &str) -> Result<u32> {
        Ok(serde_json::from_str::<EpochFile>(text)?.version)
    }

    pub(crate) fn format_json(self, federation_id: FederationId) -> Result<String> {
        let Self { epoch, signed_plan, followed_epoch } = self;
        let (version, checksum) = (EPOCH_FILE_VERSION, Some(self.compute_checksum()));
        let file =
            EpochFile { version, federation_id, epoch, signed_plan, followed_epoch, checksum };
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

    fn compute_checksum(self) -> Digest {
        let signed_plan = self.signed_plan.map(|plan| (plan.epoch, plan.log_size));
        Digest::compute_blake3(&encode(&(self.epoch, signed_plan, self.followed_epoch)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: FederationId = FederationId([7; 32]);

    #[test]
    fn no_flipped_bit_changes_the_state() {
        let signed_plan = Some(PlanSummary { epoch: Epoch(2), log_size: Position(10) });
        let state = EpochState { epoch: Epoch(1), signed_plan, followed_epoch: Some(Epoch(0)) };
        let text = state.format_json(ID).unwrap();
        assert_eq!(EpochState::parse_json(&text, ID).unwrap(), state);
        for bit_index in 0..8 * text.len() {
            let mut bytes = text.clone().into_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let parsed = EpochState::parse_json(&String::from_utf8_lossy(&bytes), ID);
            assert!(parsed.ok().is_none_or(|parsed| parsed == state), "bit {bit_index}");
        }
    }

    #[test]
    fn a_file_of_version_1_is_read() {
        let text = format!(r#"{{"version": 1, "federation_id": "{ID}", "epoch": 3}}"#);
        let expected = EpochState { epoch: Epoch(3), ..EpochState::default() };
        assert_eq!(EpochState::parse_json(&text, ID).unwrap(), expected);
    }
}
