//! The form of an entry that all members encode, whatever each has stored (H2).

use rampart_types::{BodyPolicy, Entry, Position};

/// The entry at this position lacks a body that its stripe must have.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the body of the entry at position {0} is missing")]
pub(in crate::ledger) struct MissingBody(pub Position);

/// Appends the canonical form of `entry` to `buffer`. It is a stub exactly if the federation drops
/// its body. `policy` is of the entry's configuration or a later one.
pub(in crate::ledger) fn encode_canonical_entry(
    entry: &Entry,
    policy: &BodyPolicy,
    buffer: &mut Vec<u8>,
) -> Result<(), MissingBody> {
    match (entry.is_stub(), policy.drops_body(entry)) {
        (true, false) => return Err(MissingBody(entry.position)),
        (false, true) => entry.to_stub().encode_into(buffer),
        _ => entry.encode_into(buffer),
    }
    Ok(())
}
