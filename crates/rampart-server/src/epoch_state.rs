//! `epoch.json`: what resumes have committed a server to (R6).
//!
//! The file is outside `data/`, so that it outlasts a lost disk.

use anyhow::{Result, ensure};
use rampart_core::resume::{EpochState, PlanSummary};
use rampart_types::{Digest, Epoch, FederationId, encode};

/// The format version. Version 1 has only `federation_id` and `epoch`.
const EPOCH_FILE_VERSION: u32 = 2;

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

pub(crate) fn parse_json(text: &str, expected_id: FederationId) -> Result<EpochState> {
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
    for epoch in [epoch].into_iter().chain(followed_epoch).chain(signed_plan.map(|it| it.epoch)) {
        ensure!(epoch <= Epoch::MAX, "epoch is {epoch}; expected at most {}", Epoch::MAX);
    }
    let state = EpochState { epoch, signed_plan, followed_epoch };
    ensure!(
        checksum.map_or(version == 1, |checksum| checksum == compute_checksum(state)),
        "the checksum is incorrect; restore the file from its backup, or delete it and repeat \
             the last `rampart resume` step"
    );
    Ok(state)
}

pub(crate) fn parse_version(text: &str) -> Result<u32> {
    Ok(serde_json::from_str::<EpochFile>(text)?.version)
}

pub(crate) fn format_json(state: EpochState, federation_id: FederationId) -> Result<String> {
    let EpochState { epoch, signed_plan, followed_epoch } = state;
    let (version, checksum) = (EPOCH_FILE_VERSION, Some(compute_checksum(state)));
    let file = EpochFile { version, federation_id, epoch, signed_plan, followed_epoch, checksum };
    Ok(serde_json::to_string_pretty(&file)? + "\n")
}

fn compute_checksum(state: EpochState) -> Digest {
    let signed_plan = state.signed_plan.map(|plan| (plan.epoch, plan.log_size));
    Digest::compute_blake3(&encode(&(state.epoch, signed_plan, state.followed_epoch)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::Position;

    const ID: FederationId = FederationId([7; 32]);

    #[test]
    fn no_flipped_bit_changes_the_state() {
        let signed_plan = Some(PlanSummary { epoch: Epoch(2), log_size: Position(10) });
        let state = EpochState { epoch: Epoch(1), signed_plan, followed_epoch: Some(Epoch(0)) };
        let text = format_json(state, ID).unwrap();
        assert_eq!(parse_json(&text, ID).unwrap(), state);
        for bit_index in 0..8 * text.len() {
            let mut bytes = text.clone().into_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let parsed = parse_json(&String::from_utf8_lossy(&bytes), ID);
            assert!(parsed.ok().is_none_or(|parsed| parsed == state), "bit {bit_index}");
        }
    }

    #[test]
    fn a_file_of_version_1_is_read() {
        let text = format!(r#"{{"version": 1, "federation_id": "{ID}", "epoch": 3}}"#);
        let expected = EpochState { epoch: Epoch(3), ..EpochState::default() };
        assert_eq!(parse_json(&text, ID).unwrap(), expected);
    }
}
