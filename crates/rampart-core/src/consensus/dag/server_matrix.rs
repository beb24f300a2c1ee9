//! A bit matrix whose rows and columns are servers, such as who acknowledges whose batch.

use rampart_types::{MAX_SERVER_COUNT, ServerIndex, ServerSet};

const COUNT_BIT_COUNT: usize = MAX_SERVER_COUNT.ilog2() as usize + 1;

/// Is written by row and read by column.
///
/// A round has `n²` edges, so an edge group is stored and counted as its bitmap words.
#[derive(Default)]
pub struct ServerMatrix {
    server_count: usize,
    /// For each 64 adjacent columns, their word of every row. Empty until a bit is set.
    words: Vec<u64>,
    /// For each 64 adjacent columns, word `k` holds bit `k` of their counts, so one addition updates all.
    count_bits: Vec<[u64; COUNT_BIT_COUNT]>,
}

impl ServerMatrix {
    /// Sets the bits of `columns` in `row`.
    pub fn insert(&mut self, server_count: usize, row: ServerIndex, columns: &ServerSet) {
        if columns.is_empty() {
            return;
        }
        if self.words.is_empty() {
            *self = Self {
                server_count,
                words: vec![0; server_count * server_count.div_ceil(64)],
                count_bits: vec![[0; _]; server_count.div_ceil(64)],
            };
        }
        let blocks = self.words.chunks_exact_mut(server_count).zip(&mut self.count_bits);
        // The groups of deep edges are sparse, and their rounds are not in the cache.
        for ((words, count_bits), word) in blocks.zip(columns.as_words()).filter(|it| *it.1 != 0) {
            let stored = &mut words[row.as_usize()];
            let mut carries = word & !std::mem::replace(stored, *stored | word);
            // An early exit would be a mispredicted branch.
            for bits in count_bits {
                (*bits, carries) = (*bits ^ carries, *bits & carries);
            }
        }
    }

    /// Returns the number of rows whose bit in `column` is set.
    pub fn count_column(&self, column: ServerIndex) -> usize {
        let count_bits = self.count_bits.get(column.as_usize() / 64).into_iter().flatten();
        count_bits.rfold(0, |count, bits| count << 1 | (bits >> (column.0 % 64) & 1) as usize)
    }

    /// Returns the rows whose bit in `column` is set. It reads a word of every row.
    pub fn get_column(&self, column: ServerIndex) -> ServerSet {
        let block = self.words.chunks(self.server_count.max(1)).nth(column.as_usize() / 64);
        let chunks = block.unwrap_or_default().chunks(64);
        ServerSet::from_words(chunks.map(|words| gather_bits(words, column)))
    }
}

/// Returns the word whose bit `i` is the bit of `column` in `words[i]`.
fn gather_bits(words: &[u64], column: ServerIndex) -> u64 {
    // The bytes do not depend on each other, so the processor gathers several at a time.
    let gather_byte =
        |words: &[u64]| words.iter().rfold(0, |bits, word| bits << 1 | word >> (column.0 % 64) & 1);
    let (chunks, rest) = words.as_chunks::<8>();
    chunks.iter().rfold(gather_byte(rest), |bits, words| bits << 8 | gather_byte(words))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn the_matrix_equals_one_set_for_each_column() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for server_count in [1, 63, 64, 65, 400, 1024] {
            let mut draw_server = || ServerIndex((rng.next_u32() % server_count as u32) as u16);
            let mut matrix = ServerMatrix::default();
            assert_eq!(matrix.get_column(draw_server()), ServerSet::EMPTY);
            let mut expected_sets = vec![ServerSet::EMPTY; server_count];
            for _ in 0..server_count {
                let row = draw_server();
                let columns: ServerSet = (0..server_count).map(|_| draw_server()).collect();
                matrix.insert(server_count, row, &columns);
                for column in columns.iter() {
                    expected_sets[column.as_usize()].insert(row);
                }
            }
            for (column, expected) in (0..).map(ServerIndex).zip(expected_sets) {
                assert_eq!(matrix.get_column(column), expected);
                assert_eq!(matrix.count_column(column), expected.len());
            }
        }
    }
}
