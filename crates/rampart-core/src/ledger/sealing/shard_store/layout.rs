//! Derives the table of a shard from that of another generation of its segment (N5).
//!
//! A stripe has the same fragments in both unless an order has changed it, and those verify only at
//! their right offset. Nothing here can verify a changed stripe, so its reader checks the subtree root.

use super::compute_stripe_length;
use rampart_types::fragments::{FragmentSet, compute_fragment_length};
use rampart_types::{DECODING_FRAGMENT_COUNT, StripeRow};

/// The limit on the length differences that are tried. One is 16 KiB of a stripe, or the longest body.
const MAX_STEP_COUNT: i64 = 512;
/// Stubs are longer than entries with short bodies, so a stripe can also grow by this many steps.
const MAX_GROWTH_STEP_COUNT: i64 = 2;

/// The bytes of a shard after its header.
struct ShardBytes<'a> {
    indexes: &'a [u16],
    proof_length: usize,
    bytes: &'a [u8],
}

impl ShardBytes<'_> {
    fn measure_rows(&self, rows: &[StripeRow]) -> usize {
        rows.iter().map(|row| compute_stripe_length(self.indexes, self.proof_length, row)).sum()
    }

    fn get_fragments(&self, row: &StripeRow, offset: usize) -> Option<FragmentSet> {
        let bytes = self.bytes.get(offset..offset + self.measure_rows(&[*row]))?;
        Some(FragmentSet::from_parts(self.indexes.to_vec(), bytes.to_vec()))
    }

    /// Returns whether the first of `rows` is at `offset`, or the shard ends there if there is none.
    fn continues_at(&self, rows: &[StripeRow], offset: usize) -> bool {
        rows.first().map_or(offset == self.bytes.len(), |row| {
            let set = self.get_fragments(row, offset);
            set.and_then(|it| it.verify(row.byte_count as usize, &row.fragment_root)).is_some()
        })
    }

    /// Returns the number of changed stripes with which `rows` start at `offset`, and the steps by which
    /// their total length differs.
    fn find_changed_run(&self, rows: &[StripeRow], offset: usize) -> Option<(usize, i64)> {
        let step_bytes = (self.indexes.len() * compute_fragment_length(1)) as i64;
        let surplus = self.bytes.len() as i64 - (offset + self.measure_rows(rows)) as i64;
        let total = (surplus / step_bytes).clamp(-MAX_STEP_COUNT, MAX_STEP_COUNT);
        let step_counts =
            total.min(0) - MAX_GROWTH_STEP_COUNT..=total.max(0) + MAX_GROWTH_STEP_COUNT;
        (1..=rows.len()).find_map(|row_count| {
            let end = (offset + self.measure_rows(&rows[..row_count])) as i64;
            let is_right = |step_count: &i64| {
                let end = usize::try_from(end + step_count * step_bytes);
                end.is_ok_and(|end| self.continues_at(&rows[row_count..], end))
            };
            Some((row_count, step_counts.clone().find(is_right)?))
        })
    }
}

/// Returns the rows of the shard with `indexes` and `bytes`, which has the stripes of `known_rows` with
/// other stubs. If consecutive changed stripes differ in their total length, it guesses the first ones.
pub(super) fn derive_rows(
    known_rows: &[StripeRow],
    indexes: &[u16],
    bytes: &[u8],
) -> Option<Vec<StripeRow>> {
    let proof_length = FragmentSet::compute_proof_length(indexes)?;
    let shard = ShardBytes { indexes, proof_length, bytes };
    let step_bytes = (DECODING_FRAGMENT_COUNT * compute_fragment_length(1)) as u32;
    let (mut rows, mut index, mut offset) = (known_rows.to_vec(), 0, 0);
    while index < rows.len() {
        if shard.continues_at(&rows[index..], offset) {
            (index, offset) = (index + 1, offset + shard.measure_rows(&rows[index..=index]));
            continue;
        }
        let (row_count, mut difference) = shard.find_changed_run(&rows[index..], offset)?;
        for row in &mut rows[index..index + row_count] {
            let known_step_count = i64::from(row.byte_count.div_ceil(step_bytes));
            let step_count = (known_step_count + difference).max(1);
            difference -= step_count - known_step_count;
            row.byte_count = step_count as u32 * step_bytes;
            let fragments =
                shard.get_fragments(row, offset)?.assume_root(row.byte_count as usize)?;
            row.fragment_root = fragments.get_root();
            offset += shard.measure_rows(&[*row]);
        }
        index += row_count;
    }
    Some(rows)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::fragments::encode_stripe;

    const INDEXES: [u16; 3] = [5, 6, 900];

    /// Encodes one stripe for each pair of a length in KiB and a byte value.
    fn encode_shard(stripes: &[(usize, u8)]) -> (Vec<StripeRow>, Vec<u8>) {
        let mut bytes = Vec::new();
        let rows = stripes.iter().map(|&(length, value)| {
            let (fragment_root, fragments) = encode_stripe(&vec![value; length << 10], &INDEXES);
            bytes.extend(fragments.as_bytes());
            let byte_count = (length << 10) as u32;
            StripeRow { subtree_root: Default::default(), fragment_root, byte_count }
        });
        (rows.collect(), bytes)
    }

    #[test]
    fn changed_stripes_are_found_at_any_index_and_with_any_length() {
        let (known_rows, _) = encode_shard(&[(48, 1), (48, 2), (48, 3), (48, 4)]);
        for stripes in [
            [(16, 9), (48, 2), (64, 9), (48, 4)],
            [(48, 1), (48, 8), (48, 9), (48, 4)],
            [(48, 1), (32, 9), (48, 3), (16, 9)],
        ] {
            let (expected, bytes) = encode_shard(&stripes);
            assert_eq!(derive_rows(&known_rows, &INDEXES, &bytes), Some(expected));
        }
    }

    #[test]
    #[should_panic(expected = "known issue core-24")]
    fn the_second_of_two_consecutive_changed_stripes_may_be_the_shorter_one() {
        let (known_rows, _) = encode_shard(&[(48, 1), (48, 2), (48, 3)]);
        let (expected, bytes) = encode_shard(&[(48, 8), (32, 9), (48, 3)]);
        let rows = derive_rows(&known_rows, &INDEXES, &bytes).unwrap();
        assert_eq!(rows[2], expected[2]);
        assert_eq!(rows, expected, "known issue core-24");
    }
}
