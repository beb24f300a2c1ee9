//! Selects the servers that must know a batch to be valid before they acknowledge it (B2).
//!
//! A batch has `q` such *verifiers*. Any `q` acknowledgements include those of `f + 1` verifiers, so
//! the other `f` servers can acknowledge without a signature check, and no commit waits longer.

use rampart_types::{BatchHeader, Committee, ServerSet};

/// Returns the verifiers of the batch `header`, which are consecutive modulo the committee size.
/// An author that chooses its digest gains nothing, because the argument holds for any `q` servers.
pub fn select_verifiers(committee: Committee, header: BatchHeader) -> ServerSet {
    let server_count = committee.get_size();
    let start = u32::from_le_bytes(header.digest.0.as_chunks().0[1]) as usize % server_count;
    let end = start + committee.get_quorum();
    (ServerSet::from_prefix(end.min(server_count)) - ServerSet::from_prefix(start))
        | ServerSet::from_prefix(end.saturating_sub(server_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_batch_has_a_quorum_of_verifiers() {
        for server_count in [1, 4, 5, 6, 7, 400, 1024] {
            let committee = Committee::new(server_count).unwrap();
            for header in (0..50).map(|seed| BatchHeader::compute(&[seed])) {
                let verifiers = select_verifiers(committee, header);
                assert_eq!(verifiers.len(), committee.get_quorum());
                assert!(verifiers.iter().all(|server| committee.contains(server)));
            }
        }
    }
}
