//! Reads the little-endian bit stream of a compact vertex, a word at a time.
//!
//! A round has `n` vertices of about `n` codes each, and the writer's library reads byte by byte.

use std::io;

/// The limit on the length of one field. A word has at least 57 valid bits.
const MAX_FIELD_BITS: u32 = 32;

/// Bits beyond the end of the input read as 0, and [`Self::get_remaining_bytes`] then fails.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    /// Returns the bytes after the last one that has been read from.
    pub fn get_remaining_bytes(&self) -> io::Result<&'a [u8]> {
        self.bytes.get(self.bit_offset.div_ceil(8)..).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    #[inline]
    fn peek_word(&self) -> u64 {
        let bytes = self.bytes.get(self.bit_offset / 8..).unwrap_or_default();
        let word = match bytes.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
        };
        word >> (self.bit_offset % 8)
    }

    /// Reads a field of `bit_count <= MAX_FIELD_BITS` bits.
    fn read_bits(&mut self, bit_count: u32) -> u64 {
        let value = self.peek_word() & ((1 << bit_count) - 1);
        self.bit_offset += bit_count as usize;
        value
    }

    pub fn read_bit(&mut self) -> bool {
        self.read_bits(1) == 1
    }

    /// Reads fields of `field_bits`, the least significant first, until the top bit of one is 0.
    pub fn read_varint<T: TryFrom<u128>>(&mut self, field_bits: u32) -> io::Result<T> {
        let (mut value, payload_bits) = (0, field_bits - 1);
        for shift in (0..8 * size_of::<T>()).step_by(payload_bits as usize) {
            let field = self.read_bits(field_bits);
            value |= u128::from(field & ((1 << payload_bits) - 1)) << shift;
            if field >> payload_bits == 0 {
                return T::try_from(value).map_err(|_| build_overflow_error::<T>());
            }
        }
        Err(build_overflow_error::<T>())
    }

    /// Reads a quotient as that many zeros and a one, and a remainder of `remainder_bits <= 16`.
    #[inline]
    pub fn read_rice_code(&mut self, remainder_bits: u32) -> io::Result<u64> {
        let (start_offset, mut word) = (self.bit_offset, self.peek_word());
        while word.trailing_zeros() >= MAX_FIELD_BITS {
            self.bit_offset += MAX_FIELD_BITS as usize;
            self.get_remaining_bytes()?;
            word = self.peek_word();
        }
        let zero_count = word.trailing_zeros();
        let quotient = (self.bit_offset - start_offset) as u64 + u64::from(zero_count);
        self.bit_offset += (zero_count + 1 + remainder_bits) as usize;
        Ok(quotient << remainder_bits | word >> (zero_count + 1) & ((1 << remainder_bits) - 1))
    }
}

fn build_overflow_error<T>() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("a number exceeds {} bytes", size_of::<T>()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use bitstream_io::{BitRead, LittleEndian};
    use rand::{RngExt, SeedableRng};

    #[test]
    fn the_reader_equals_the_library_on_dense_sparse_and_truncated_input() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5000 {
            let density = [0.5, 0.1, 0.01][rng.random_range(0..3)];
            let length = rng.random_range(0..40);
            let draw_byte =
                |_| (0..8).fold(0, |it, _| it << 1 | u8::from(rng.random_bool(density)));
            let bytes: Vec<u8> = (0..length).map(draw_byte).collect();
            let mut library = bitstream_io::BitReader::endian(&bytes[..], LittleEndian);
            let mut reader = BitReader::new(&bytes);
            loop {
                let bit_count = rng.random_range(0..=16);
                let (expected, actual) = match rng.random_range(0..3) {
                    0 => (library.read_bit().map(u64::from), Ok(reader.read_bit().into())),
                    1 => (
                        library.read_unsigned_vbr::<6, u16>().map(u64::from),
                        reader.read_varint::<u16>(6).map(u64::from),
                    ),
                    _ => (
                        library.read_unary::<1>().and_then(|quotient| {
                            let remainder: u64 = library.read_unsigned_var(bit_count)?;
                            Ok(u64::from(quotient) << bit_count | remainder)
                        }),
                        reader.read_rice_code(bit_count),
                    ),
                };
                let actual = reader.get_remaining_bytes().and(actual).ok();
                assert_eq!(actual, expected.ok(), "{bytes:?}");
                if actual.is_none() {
                    break;
                }
            }
        }
    }
}
