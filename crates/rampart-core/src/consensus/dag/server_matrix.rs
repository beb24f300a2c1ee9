//! A bit matrix whose rows and columns are servers, such as who acknowledges whose batch.

use rampart_types::{MAX_SERVER_COUNT, ServerIndex, ServerSet};

/// The number of bits in a column's count.
const COUNT_BITS: usize = MAX_SERVER_COUNT.ilog2() as usize + 1;

/// 64 adjacent columns.
#[derive(Clone)]
struct Block {
    /// Word `k` holds bit `k` of each column's count, so one addition updates all 64.
    count_words: [u64; COUNT_BITS],
    rows: Box<[u64]>,
}

/// Is written by row and read by column.
///
/// A round has `n²` edges, so an edge group is stored and counted as its bitmap words.
#[derive(Default)]
pub struct ServerMatrix {
    /// Empty until a bit is set.
    blocks: Vec<Block>,
}

impl ServerMatrix {
    /// Sets the bits of `columns` in `row`.
    pub fn insert(&mut self, server_count: usize, row: ServerIndex, columns: &ServerSet) {
        if self.blocks.is_empty() && !columns.is_empty() {
            let block = Block { count_words: [0; COUNT_BITS], rows: vec![0; server_count].into() };
            self.blocks = vec![block; server_count.div_ceil(64)];
        }
        for (block, word) in self.blocks.iter_mut().zip(columns.as_words()).filter(|it| *it.1 != 0)
        {
            let mut carries = word & !block.rows[row.as_usize()];
            block.rows[row.as_usize()] |= word;
            for count_word in &mut block.count_words {
                (*count_word, carries) = (*count_word ^ carries, *count_word & carries);
            }
        }
    }

    /// Returns the number of rows whose bit in `column` is set.
    pub fn count_column(&self, column: ServerIndex) -> usize {
        let block = self.blocks.get(column.as_usize() / 64);
        block.map_or(0, |block| gather_bits(&block.count_words, column) as usize)
    }

    /// Returns the rows whose bit in `column` is set. It reads a word of every row.
    pub fn get_column(&self, column: ServerIndex) -> ServerSet {
        let Some(block) = self.blocks.get(column.as_usize() / 64) else { return ServerSet::EMPTY };
        ServerSet::from_words(block.rows.chunks(64).map(|words| gather_bits(words, column)))
    }
}

/// Returns the word whose bit `i` is the bit of `column` in `words[i]`.
fn gather_bits(words: &[u64], column: ServerIndex) -> u64 {
    words.iter().rfold(0, |bits, word| bits << 1 | word >> (column.0 % 64) & 1)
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
