//! Matches the outcome of each event of one generator with the feed.

use crate::cluster::history::Differences;
use rampart_types::{Entry, EntryContent};

/// The client has no definite outcome, or the feed has no entry.
const NONE: u64 = 0;
const REFUSED: u64 = 1;

/// A fingerprint of the entry of each event, by sequence number.
#[derive(Clone, Debug, Default)]
pub(super) struct OutcomeTable {
    fingerprints: Vec<u64>,
    duplicate_count: u64,
}

impl OutcomeTable {
    pub fn insert_entry(&mut self, sequence: u32, entry: &Entry) {
        let EntryContent::Event { event, verdict } = &entry.content else { return };
        let id_prefix = u64::from_le_bytes(std::array::from_fn(|index| event.get_id().0[index]));
        let placement =
            entry.position.0 ^ (u64::from(entry.day.0) << 40) ^ ((*verdict as u64) << 38);
        self.insert_fingerprint(sequence, (id_prefix ^ placement) | (1 << 63));
    }

    pub fn insert_refusal(&mut self, sequence: u32) {
        self.insert_fingerprint(sequence, REFUSED);
    }

    /// Compares the outcomes that clients received with the entries of a feed.
    pub fn compare_with_feed(&self, feed: &Self) -> Differences {
        let mut differences =
            Differences { duplicate_count: feed.duplicate_count, ..Differences::default() };
        let feed_fingerprints = feed.fingerprints.iter().copied().chain(std::iter::repeat(NONE));
        for (received, served) in self.fingerprints.iter().copied().zip(feed_fingerprints) {
            match (received, served) {
                (NONE, _) | (REFUSED, NONE) => {}
                (REFUSED, _) => differences.refused_count += 1,
                (_, NONE) => differences.missing_count += 1,
                _ => differences.altered_count += u64::from(received != served),
            }
        }
        differences
    }

    fn insert_fingerprint(&mut self, sequence: u32, fingerprint: u64) {
        let index = sequence as usize;
        if self.fingerprints.len() <= index {
            self.fingerprints.resize(index + 1, NONE);
        }
        match &mut self.fingerprints[index] {
            slot @ &mut NONE => *slot = fingerprint,
            _ => self.duplicate_count += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{
        Day, EventKind, FederationId, Nonce, Position, Verdict, crypto::AccountSigner,
    };

    fn build_table(placements: &[(u32, u64, u32)]) -> OutcomeTable {
        let mut table = OutcomeTable::default();
        for &(sequence, position, day) in placements {
            let event = AccountSigner::for_test_account(sequence.into())
                .sign_event(
                    &FederationId::default(),
                    EventKind::Vote,
                    Position(99),
                    Nonce::default(),
                    &[],
                )
                .unwrap();
            let content = EntryContent::Event { event, verdict: Verdict::Accepted };
            table.insert_entry(
                sequence,
                &Entry { position: Position(position), day: Day(day), content },
            );
        }
        table
    }

    #[test]
    fn each_kind_of_difference_from_the_feed_is_found() {
        let mut receipts = build_table(&[(0, 1, 0), (1, 2, 0)]);
        receipts.insert_refusal(3);
        let compare = |placements: &[_]| {
            let Differences { missing_count, altered_count, duplicate_count, refused_count } =
                receipts.compare_with_feed(&build_table(placements));
            [missing_count, altered_count, duplicate_count, refused_count]
        };
        assert_eq!(compare(&[(0, 1, 0), (1, 2, 0), (2, 3, 0)]), [0, 0, 0, 0]);
        assert_eq!(compare(&[(0, 1, 0)]), [1, 0, 0, 0]);
        assert_eq!(compare(&[(0, 2, 0), (1, 1, 0)]), [0, 2, 0, 0]);
        assert_eq!(compare(&[(0, 1, 0), (1, 2, 1)]), [0, 1, 0, 0]);
        assert_eq!(compare(&[(0, 1, 0), (1, 2, 0), (0, 3, 0)]), [0, 0, 1, 0]);
        assert_eq!(compare(&[(0, 1, 0), (1, 2, 0), (3, 3, 0)]), [0, 0, 0, 1]);
    }
}
