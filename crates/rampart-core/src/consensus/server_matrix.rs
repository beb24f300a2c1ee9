//! A bit matrix whose rows and columns are servers, such as who acknowledges whose batch.

use rampart_types::{ServerIndex, ServerSet};

/// Is written by row and read by column.
///
/// A round has `n²` edges but only a few queries for each author. So an edge group is stored as
/// its bitmap words, and a query scans one word of each row.
#[derive(Default)]
pub struct ServerMatrix {
    /// For each block of 64 columns, one word for each row. Empty until a bit is set.
    blocks: Vec<Box<[u64]>>,
}

impl ServerMatrix {
    /// Sets the bits of `columns` in `row`.
    pub fn insert(&mut self, server_count: usize, row: ServerIndex, columns: &ServerSet) {
        if self.blocks.is_empty() && !columns.is_empty() {
            self.blocks = vec![vec![0; server_count].into(); server_count.div_ceil(64)];
        }
        for (block, word) in self.blocks.iter_mut().zip(columns.as_words()) {
            block[row.as_usize()] |= word;
        }
    }

    /// Returns the number of rows whose bit in `column` is set.
    pub fn count_column(&self, column: ServerIndex) -> usize {
        let (words, bit) = self.locate_column(column);
        words.iter().map(|word| word >> bit & 1).sum::<u64>() as usize
    }

    /// Returns the rows whose bit in `column` is set.
    pub fn get_column(&self, column: ServerIndex) -> ServerSet {
        let (words, bit) = self.locate_column(column);
        let gather_bits =
            |words: &[u64]| words.iter().rfold(0, |bits, word| bits << 1 | word >> bit & 1);
        ServerSet::from_words(words.chunks(64).map(gather_bits))
    }

    fn locate_column(&self, column: ServerIndex) -> (&[u64], u16) {
        (self.blocks.get(column.as_usize() / 64).map_or(&[], |block| block), column.0 % 64)
    }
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
