//! The form of an entry that all members encode, whatever each has stored (H2).

use rampart_types::{BodyPolicy, Entry, Position};
use std::collections::BTreeSet;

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

/// Like [`encode_canonical_entry`], but the stubs at `omitted_positions` need no body (E6).
pub(super) fn encode_entry_or_omit_body(
    entry: &Entry,
    (policy, omitted_positions): (&BodyPolicy, &BTreeSet<Position>),
    buffer: &mut Vec<u8>,
) -> Result<(), MissingBody> {
    encode_canonical_entry(entry, policy, buffer).or_else(|error| {
        omitted_positions.contains(&entry.position).then(|| entry.encode_into(buffer)).ok_or(error)
    })
}
