//! A set of servers as a bitmap.

use crate::ServerIndex;
use borsh::{BorshDeserialize, BorshSerialize, io};
use std::{fmt, ops};

/// The largest supported committee.
pub const MAX_SERVER_COUNT: usize = 1024;
const WORD_COUNT: usize = MAX_SERVER_COUNT / 64;
const BYTE_COUNT: usize = MAX_SERVER_COUNT / 8;

/// A set of server indexes below [`MAX_SERVER_COUNT`].
///
/// The encoding is the shorter of two forms. A first byte of at most 128 is the length of a
/// little-endian bitmap. A first byte of `128 + k` precedes `k` 16-bit indexes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ServerSet([u64; WORD_COUNT]);

impl ServerSet {
    /// The set without members.
    pub const EMPTY: Self = Self([0; WORD_COUNT]);

    /// Returns the set of the indexes below `server_count`.
    pub fn from_prefix(server_count: usize) -> Self {
        Self(std::array::from_fn(|index| {
            !u64::MAX.unbounded_shl(server_count.saturating_sub(64 * index) as u32)
        }))
    }

    /// Adds `server` and returns whether it was absent. Panics at or above [`MAX_SERVER_COUNT`].
    #[inline]
    pub fn insert(&mut self, server: ServerIndex) -> bool {
        let was_absent = !self.contains(server);
        self.0[server.as_usize() / 64] |= 1 << (server.0 % 64);
        was_absent
    }

    /// Removes `server`. Panics at or above [`MAX_SERVER_COUNT`].
    #[inline]
    pub fn remove(&mut self, server: ServerIndex) {
        self.0[server.as_usize() / 64] &= !(1 << (server.0 % 64));
    }

    /// Returns whether `server` is a member.
    #[inline]
    pub fn contains(&self, server: ServerIndex) -> bool {
        let word = self.0.get(server.as_usize() / 64);
        word.is_some_and(|word| word >> (server.0 % 64) & 1 == 1)
    }

    /// Returns the number of members.
    pub fn len(&self) -> usize {
        // The baseline x86-64 has no population count, and most committees fill only the lower half.
        let count_members =
            |words: &[u64]| words.iter().map(|word| word.count_ones() as usize).sum();
        let (lower_words, upper_words) = self.0.split_at(WORD_COUNT / 2);
        match upper_words.iter().fold(0, |union, word| union | word) {
            0 => count_members(lower_words),
            _ => count_members(&self.0),
        }
    }

    /// Returns whether the set has no member.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |union, word| union | word) == 0
    }

    /// Returns whether every member is also in `other`.
    #[inline]
    pub fn is_subset(&self, other: &Self) -> bool {
        (*self - *other).is_empty()
    }

    /// Iterates over the members in ascending order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = ServerIndex> + use<> {
        let mut words = self.0;
        let mut word_index = 0;
        std::iter::from_fn(move || {
            while *words.get(word_index)? == 0 {
                word_index += 1;
            }
            let bit = words[word_index].trailing_zeros() as usize;
            words[word_index] &= words[word_index] - 1;
            Some(ServerIndex((word_index * 64 + bit) as u16))
        })
    }

    /// Appends the elements of `items` whose index is a member. Every member must be in range.
    pub fn select_items<T: Copy>(&self, items: &[T], selected: &mut Vec<T>) {
        for (mut word, items) in self.0.into_iter().zip(items.chunks(64)) {
            selected.extend((0..word.count_ones()).map(|_| {
                let bit = word.trailing_zeros();
                word &= word - 1;
                items[bit as usize]
            }));
        }
    }

    /// Returns the bitmap. Bit `i` of word `w` is server `64 w + i`.
    #[inline]
    pub fn as_words(&self) -> &[u64] {
        &self.0
    }

    /// Reads the leading words of a bitmap, as [`Self::as_words`] returns them.
    #[inline]
    pub fn from_words(mut words: impl Iterator<Item = u64>) -> Self {
        Self(std::array::from_fn(|_| words.next().unwrap_or(0)))
    }

    /// Returns the little-endian bitmap for a committee of `server_count` servers.
    pub fn to_bitmap(&self, server_count: usize) -> Vec<u8> {
        self.to_bytes()[..server_count.div_ceil(8)].to_vec()
    }

    /// Reads a little-endian bitmap. Returns `None` if it exceeds [`MAX_SERVER_COUNT`] bits.
    pub fn from_bitmap(bitmap: &[u8]) -> Option<Self> {
        let mut bytes = [0; BYTE_COUNT];
        bytes.get_mut(..bitmap.len())?.copy_from_slice(bitmap);
        let (words, _) = bytes.as_chunks::<8>();
        Some(Self(std::array::from_fn(|index| u64::from_le_bytes(words[index]))))
    }

    fn to_bytes(self) -> [u8; BYTE_COUNT] {
        let mut bytes = [0; BYTE_COUNT];
        bytes.copy_from_slice(self.0.map(u64::to_le_bytes).as_flattened());
        bytes
    }
}

macro_rules! implement_set_operator {
    ($operator:ident, $method:ident, $assign:ident, $assign_method:ident, $combine:expr) => {
        impl ops::$operator for ServerSet {
            type Output = Self;
            #[inline]
            fn $method(self, other: Self) -> Self {
                let combine: fn(u64, u64) -> u64 = $combine;
                Self(std::array::from_fn(|index| combine(self.0[index], other.0[index])))
            }
        }

        impl ops::$assign for ServerSet {
            #[inline]
            fn $assign_method(&mut self, other: Self) {
                *self = ops::$operator::$method(*self, other);
            }
        }
    };
}

implement_set_operator!(BitOr, bitor, BitOrAssign, bitor_assign, |left, right| left | right);
implement_set_operator!(BitAnd, bitand, BitAndAssign, bitand_assign, |left, right| left & right);
implement_set_operator!(BitXor, bitxor, BitXorAssign, bitxor_assign, |left, right| left ^ right);
implement_set_operator!(Sub, sub, SubAssign, sub_assign, |left, right| left & !right);

impl FromIterator<ServerIndex> for ServerSet {
    fn from_iter<I: IntoIterator<Item = ServerIndex>>(servers: I) -> Self {
        let mut set = Self::EMPTY;
        for server in servers {
            set.insert(server);
        }
        set
    }
}

impl fmt::Debug for ServerSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter().map(|server| server.0)).finish()
    }
}

impl BorshSerialize for ServerSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.is_empty() {
            return writer.write_all(&[0]);
        }
        let bitmap_length = self
            .0
            .iter()
            .rposition(|word| *word != 0)
            .map_or(0, |index| (index + 1) * 8 - self.0[index].leading_zeros() as usize / 8);
        let member_count = self.len();
        if 2 * member_count < bitmap_length {
            writer.write_all(&[(BYTE_COUNT + member_count) as u8])?;
            self.iter().try_for_each(|server| server.serialize(writer))
        } else {
            writer.write_all(&[bitmap_length as u8])?;
            writer.write_all(&self.to_bytes()[..bitmap_length])
        }
    }
}

impl BorshDeserialize for ServerSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let out_of_range =
            || io::Error::new(io::ErrorKind::InvalidData, "server index out of range");
        let tag = usize::from(u8::deserialize_reader(reader)?);
        if tag <= BYTE_COUNT {
            let mut bytes = [0; BYTE_COUNT];
            reader.read_exact(&mut bytes[..tag])?;
            return Self::from_bitmap(&bytes).ok_or_else(out_of_range);
        }
        (BYTE_COUNT..tag)
            .map(|_| {
                let server = ServerIndex::deserialize_reader(reader)?;
                (server.as_usize() < MAX_SERVER_COUNT).then_some(server).ok_or_else(out_of_range)
            })
            .collect()
    }
}
