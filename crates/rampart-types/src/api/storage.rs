//! The size of a server's data directory, and the state of its pruning and its shards (H3, H5).

use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// The suffixes of a size, each with its bytes.
const UNITS: [(&str, u64); 10] = [
    ("TiB", 1 << 40),
    ("GiB", 1 << 30),
    ("MiB", 1 << 20),
    ("KiB", 1 << 10),
    ("TB", 1_000_000_000_000),
    ("GB", 1_000_000_000),
    ("MB", 1_000_000),
    ("kB", 1_000),
    ("B", 1),
    ("", 1),
];
/// Without a unit, these numbers mean a percentage or gigabytes rather than bytes. 1 prunes all that may be pruned.
const AMBIGUOUS_NUMBERS: std::ops::Range<u64> = 2..100_000;

/// The setting `max_disk_bytes`: the size of `data/` above which a server prunes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "LimitValue", into = "LimitValue")]
pub enum DiskLimit {
    /// The server is an archive, and never prunes.
    #[default]
    Unlimited,
    Bytes(u64),
    /// A share of the file system.
    Percent(u8),
}

#[derive(Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "a number of bytes, or a string such as \"500GB\", \"80%\" or \"unlimited\""
)]
enum LimitValue {
    Bytes(u64),
    Text(String),
}

impl DiskLimit {
    /// Returns the limit on a file system of `total_bytes`, or `None` if nothing is pruned.
    pub fn resolve_bytes(self, total_bytes: Option<u64>) -> Option<u64> {
        match self {
            Self::Unlimited => None,
            Self::Bytes(byte_count) => Some(byte_count),
            Self::Percent(percent) => Some(total_bytes? / 100 * u64::from(percent)),
        }
    }
}

impl FromStr for DiskLimit {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_number =
            |suffix| text.trim().strip_suffix(suffix)?.trim_end().parse::<u64>().ok();
        if let Some(number) = parse_number("").filter(|it| AMBIGUOUS_NUMBERS.contains(it)) {
            return Err(format!(
                "max_disk_bytes is {number}, without a unit; expected a size such as \"{number}GB\" or \
                 \"{number}B\", a share such as \"80%\", or \"unlimited\""
            ));
        }
        let percent = parse_number("%").filter(|it| (1..=100).contains(it));
        let bytes =
            UNITS.iter().find_map(|(unit, factor)| parse_number(unit)?.checked_mul(*factor));
        (text.trim() == "unlimited")
            .then_some(Self::Unlimited)
            .or(percent.map(|it| Self::Percent(it as u8)))
            .or(bytes.filter(|it| *it > 0).map(Self::Bytes))
            .ok_or_else(|| {
                format!(
                    "max_disk_bytes is {text:?}; expected a whole, positive size such as \"500GB\" or \
                     \"2TiB\", a share from \"1%\" to \"100%\", or \"unlimited\""
                )
            })
    }
}

impl TryFrom<LimitValue> for DiskLimit {
    type Error = String;

    fn try_from(value: LimitValue) -> Result<Self, String> {
        match value {
            LimitValue::Bytes(byte_count) => byte_count.to_string().parse(),
            LimitValue::Text(text) => text.parse(),
        }
    }
}

impl From<DiskLimit> for LimitValue {
    fn from(limit: DiskLimit) -> Self {
        match limit {
            DiskLimit::Unlimited => Self::Text("unlimited".into()),
            DiskLimit::Bytes(byte_count) if AMBIGUOUS_NUMBERS.contains(&byte_count) => {
                Self::Text(format!("{byte_count}B"))
            }
            DiskLimit::Bytes(byte_count) => Self::Bytes(byte_count),
            DiskLimit::Percent(percent) => Self::Text(format!("{percent}%")),
        }
    }
}

/// Why a server above its limit does not delete its oldest segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PruningWait {
    Unsealed,
    Retention,
    Shard,
    Error,
}

impl PruningWait {
    pub const ALL: [Self; 4] = [Self::Unsealed, Self::Retention, Self::Shard, Self::Error];

    /// Returns the name that JSON and metrics use.
    pub fn as_str(self) -> &'static str {
        ["unsealed", "retention", "shard", "error"][self as usize]
    }
}

impl fmt::Display for PruningWait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unsealed => "the oldest segment is not sealed",
            Self::Retention => {
                "a server keeps the newest 16 sealed segments and two replay windows"
            }
            Self::Shard => "this member's shard of the oldest segment is being repaired",
            Self::Error => "the shard store or the data directory has failed",
        })
    }
}

/// The last measurement of the data directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    /// The size of all files in `data/`.
    pub used_bytes: u64,
    /// The part of that in shards.
    pub shard_bytes: u64,
    /// The part of that in segments that may be pruned now.
    pub prunable_bytes: u64,
    /// `max_disk_bytes` in bytes, or `None` for an archive.
    pub max_bytes: Option<u64>,
    /// The size that `data/` can reach within that limit and on its file system.
    pub capacity_bytes: Option<u64>,
    /// The days until the data that cannot be pruned reaches that size, if it grows.
    pub days_until_full: Option<u64>,
    /// Whether the free space is below the reserve. The server then accepts only control events.
    pub is_full: bool,
    pub pruning_wait: Option<PruningWait>,
    pub pruning_error: Option<String>,
    /// The sealed segments of which this member is known to lack its shard.
    pub missing_shard_count: u64,
    /// The sealed segments whose shards it has not checked since its start or the last change of members.
    pub unchecked_shard_count: u64,
    /// Why a shard's repair has failed last.
    pub shard_error: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_is_a_size_a_share_or_unlimited() {
        let parse = |json| serde_json::from_str::<DiskLimit>(json);
        for (json, expected) in [
            ("1", DiskLimit::Bytes(1)),
            ("\"5kB\"", DiskLimit::Bytes(5000)),
            ("5000000", DiskLimit::Bytes(5_000_000)),
            ("\"500 GB\"", DiskLimit::Bytes(500_000_000_000)),
            ("\"2TiB\"", DiskLimit::Bytes(2 << 40)),
            ("\"80%\"", DiskLimit::Percent(80)),
            ("\"unlimited\"", DiskLimit::Unlimited),
        ] {
            assert_eq!(parse(json).unwrap(), expected);
            assert_eq!(
                serde_json::from_value::<DiskLimit>(serde_json::json!(expected)).unwrap(),
                expected
            );
        }
        for json in [
            "0",
            "80",
            "\"500\"",
            "-1",
            "0.8",
            "\"0%\"",
            "\"101%\"",
            "\"1.5TB\"",
            "\"80G\"",
            "\"99999999999TB\"",
        ] {
            assert!(parse(json).unwrap_err().to_string().contains("\"unlimited\""), "{json}");
        }
    }
}
