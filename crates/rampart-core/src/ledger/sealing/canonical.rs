//! The form of an entry that all members encode, whatever each has stored (H2).

use crate::ledger::control::ControlState;
use rampart_types::{Entry, Position};

/// The entry at this position lacks a body that its stripe must have.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the body of the entry at position {0} is missing")]
pub(super) struct MissingBody(pub Position);

/// Appends the canonical form of `entry`, which follows the log of `_control_state`, to `buffer`.
pub(super) fn encode_canonical_entry(
    entry: &Entry,
    _control_state: &ControlState,
    buffer: &mut Vec<u8>,
) -> Result<(), MissingBody> {
    if entry.is_stub() {
        return Err(MissingBody(entry.position));
    }
    entry.encode_into(buffer);
    Ok(())
}
