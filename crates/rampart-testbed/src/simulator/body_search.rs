//! A search for any of many events, in one pass over a file.

use rampart_types::Entry;

/// The distance between the words of a file that are looked up. An event has more than
/// `STRIDE + WORD_BYTES` bytes, so each copy of it contains such a word at an offset below `STRIDE`.
const STRIDE: usize = 64;
const WORD_BYTES: usize = 16;

/// Finds the events that have a body.
pub(super) struct BodyFinder<'a> {
    /// The events that contain each word, and the word's offset in them.
    words: foldhash::HashMap<&'a [u8], Vec<(&'a [u8], usize)>>,
}

impl<'a> BodyFinder<'a> {
    pub fn new(entries: &[&'a Entry]) -> Self {
        // A stub has the same header, followed by a hash.
        let events = (entries.iter().filter_map(|it| it.get_event()))
            .filter(|it| !it.is_stub() && it.get_body_length() >= 8);
        Self::from_patterns(events.map(|it| &it.as_bytes()[..]))
    }

    fn from_patterns(patterns: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut words = foldhash::HashMap::<_, Vec<_>>::default();
        for pattern in patterns {
            for offset in 0..STRIDE {
                words.entry(&pattern[offset..][..WORD_BYTES]).or_default().push((pattern, offset));
            }
        }
        Self { words }
    }

    /// Returns whether `bytes` contains one of the events.
    pub fn has_match(&self, bytes: &[u8]) -> bool {
        bytes.windows(WORD_BYTES).enumerate().step_by(STRIDE).any(|(index, word)| {
            let mut candidates = self.words.get(word).into_iter().flatten();
            candidates.any(|(pattern, offset)| {
                index.checked_sub(*offset).is_some_and(|start| bytes[start..].starts_with(pattern))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_is_found_at_every_offset_and_only_if_it_is_complete() {
        let patterns = [0, 1].map(|last| Vec::from_iter((1..124).chain([last])));
        let finder = BodyFinder::from_patterns(patterns.iter().map(Vec::as_slice));
        for (offset, pattern) in (0..200).flat_map(|it| patterns.iter().map(move |x| (it, x))) {
            let mut bytes = [&vec![0; offset][..], pattern].concat();
            assert!(finder.has_match(&bytes), "offset {offset}");
            assert!(!finder.has_match(&bytes[..bytes.len() - 1]), "offset {offset}");
            bytes[offset] ^= 1;
            assert!(!finder.has_match(&bytes), "offset {offset}");
        }
    }
}
