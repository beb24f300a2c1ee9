//! Parameters that are valid, but would stop days, sealing or changes for good.
//!
//! Existing federations may have such values, so [`Parameters::validate`] accepts them. The commands
//! that create a federation or a proposal do not, and servers activate no such change.

use crate::Parameters;

/// More sequential SHA-256 steps than one core of any present processor computes in a millisecond.
const MAX_ITERATIONS_PER_MS: u64 = 50_000;
const CALENDAR_DAY_MS: u64 = 86_400_000;
/// A proposal expires after 30 days, and a change aborts after 2.
const MIN_DAY_MS: u64 = 1000;
/// A stripe table has 68 bytes for each stripe of entries of at least 110 bytes, and must fit a message of 2 MiB.
const MAX_SEGMENT_BYTES_PER_STRIPE_ENTRY: u64 = 2 << 20;
/// A snapshot's manifest has 40 bytes for each quarter of `segment_bytes` in its lists, and must fit a
/// message of 2 MiB. A replay key has 24 bytes, and the registrations need the other half.
const MAX_REPLAY_KEYS_PER_SEGMENT_BYTE: u64 = 256;
/// The `seal` records of all members then fill at most a quarter of a segment.
pub(crate) const MIN_SEGMENT_BYTES_PER_MEMBER: u64 = 1 << 10;
/// The records of all members, and as many other events, must fit one replay window.
const MIN_REPLAY_WINDOW_PER_MEMBER: u64 = 2;

/// The reason that valid parameters are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParameterHazard {
    #[error(
        "day_iterations is {value}; expected at most {max_value}, because no processor computes more \
         in a day, and no proposal can end a day that has started. See `rampart genesis calibrate`"
    )]
    LongChain { value: u64, max_value: u64 },
    #[error(
        "day_min_duration_ms is {0}; expected at least {MIN_DAY_MS}, because proposals expire and \
         changes time out after a number of days"
    )]
    ShortDay(u64),
    #[error(
        "stripe_entry_count is {value}; expected at least {min_value} for this segment_bytes, because \
         peers could not download the table of a segment"
    )]
    LargeTable { value: u64, min_value: u64 },
    #[error(
        "segment_bytes is {value}; expected at least {min_value} for this replay_window, because \
         peers could not download the manifest of a snapshot"
    )]
    LargeManifest { value: u64, min_value: u64 },
    #[error(
        "segment_bytes is {value}, which suffices for {max_member_count} members; the seal records of \
         {member_count} could fill segments endlessly"
    )]
    SmallSegment { value: u64, member_count: u64, max_member_count: u64 },
    #[error(
        "replay_window is {value}, which suffices for {max_member_count} members; the records of \
         {member_count} would expire before they are ordered"
    )]
    SmallWindow { value: u64, member_count: u64, max_member_count: u64 },
}

impl Parameters {
    /// Checks that a day ends within days of its minimum duration.
    pub fn check_day_chain(&self) -> Result<(), ParameterHazard> {
        let max_value = MAX_ITERATIONS_PER_MS * self.day_min_duration_ms.max(CALENDAR_DAY_MS);
        match self.day_iterations {
            value if value > max_value => Err(ParameterHazard::LongChain { value, max_value }),
            _ => Ok(()),
        }
    }

    /// Checks that days leave time for a proposal and its change.
    pub fn check_day_duration(&self) -> Result<(), ParameterHazard> {
        match self.day_min_duration_ms.max(self.day_iterations / MAX_ITERATIONS_PER_MS) {
            MIN_DAY_MS.. => Ok(()),
            _ => Err(ParameterHazard::ShortDay(self.day_min_duration_ms)),
        }
    }

    /// Checks that `member_count` members can seal segments.
    pub fn check_member_capacity(&self, member_count: u64) -> Result<(), ParameterHazard> {
        let value = self.segment_bytes;
        let max_member_count = value / MIN_SEGMENT_BYTES_PER_MEMBER;
        if member_count > max_member_count {
            return Err(ParameterHazard::SmallSegment { value, member_count, max_member_count });
        }
        let value = self.replay_window;
        let max_member_count = value / MIN_REPLAY_WINDOW_PER_MEMBER;
        if member_count > max_member_count {
            return Err(ParameterHazard::SmallWindow { value, member_count, max_member_count });
        }
        Ok(())
    }

    /// Checks the parameters of a new development federation, which may have short days and small segments.
    pub fn check_development_founding(&self, member_count: usize) -> Result<(), ParameterHazard> {
        let value = self.stripe_entry_count;
        let min_value =
            self.segment_bytes.div_ceil(MAX_SEGMENT_BYTES_PER_STRIPE_ENTRY).next_power_of_two();
        if value < min_value {
            return Err(ParameterHazard::LargeTable { value, min_value });
        }
        self.check_day_chain()?;
        self.check_member_capacity(member_count as u64)
    }

    /// Checks the parameters of a new federation of `member_count` founders.
    pub fn check_founding(&self, member_count: usize) -> Result<(), ParameterHazard> {
        let value = self.segment_bytes;
        let min_value = self.replay_window.div_ceil(MAX_REPLAY_KEYS_PER_SEGMENT_BYTE);
        if value < min_value {
            return Err(ParameterHazard::LargeManifest { value, min_value });
        }
        self.check_day_duration()?;
        self.check_development_founding(member_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EVENT_OVERHEAD_BYTES, MAX_SERVER_COUNT, StripeRow, encode};

    #[test]
    fn the_defaults_suit_every_member_count_and_each_hazard_is_refused() {
        assert_eq!(Parameters::default().check_founding(MAX_SERVER_COUNT), Ok(()));
        for (overrides, expected) in [
            (&[("day_iterations", 4_320_000_000_001)][..], "expected at most 4320000000000"),
            (&[("day_iterations", 10), ("day_min_duration_ms", 100)], "expected at least 1000"),
            (&[("stripe_entry_count", 64)], "expected at least 128"),
            (&[("segment_bytes", 8192)], "expected at least 14063"),
            (&[("replay_window", 7)], "suffices for 3 members"),
        ] {
            let mut map = Parameters::default().to_map();
            for (name, value) in overrides {
                map.insert((*name).into(), crate::ParameterValue::Integer(*value));
            }
            let hazard = Parameters::from_map(&map).unwrap().check_founding(4).unwrap_err();
            assert!(hazard.to_string().contains(expected), "{hazard}");
        }
    }

    #[test]
    fn the_largest_accepted_table_fits_a_message() {
        let (subtree_root, fragment_root) = Default::default();
        let row_bytes = encode(&StripeRow { subtree_root, fragment_root, byte_count: 0 }).len();
        let row_count = MAX_SEGMENT_BYTES_PER_STRIPE_ENTRY as usize / EVENT_OVERHEAD_BYTES + 1;
        assert!(row_count * row_bytes < 3 << 19);
    }
}
