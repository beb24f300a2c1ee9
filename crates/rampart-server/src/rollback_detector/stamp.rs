//! The file of a stamp, which holds its own creation time. No copy of the file shares that.
//!
//! The file is a JSON array of two equal records with checksums. Each fills one half of the file,
//! so a reader finds one whatever the damage to the other half.

use rampart_storage::atomic_file::create_no_follow_options;
use rampart_types::{Digest, Epoch};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::time::SystemTime;

/// The name of the stamp, both in `data/` and in the home.
pub const STAMP_FILE_NAME: &str = "stamp.json";
pub(super) const TEMPORARY_FILE_NAME: &str = "stamp.json.new";
/// A valid file has under 1,000 bytes.
const MAX_FILE_BYTES: u64 = 4096;

/// The contents of a stamp. The checksum covers their JSON encoding, so a new field must be omitted
/// at its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) data_id: Option<Digest>,
    /// Beside `data_id`, the last epoch that the directory has entered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) entered_epoch: Option<Epoch>,
    /// Generations are comparable only within one series.
    pub(super) series_id: Option<Digest>,
    pub(super) generation: u64,
    /// Whether `data/` still had the format of a release without stamps.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_old_format: bool,
    /// `None` on a file system without creation times.
    pub(super) created_at: Option<SystemTime>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    stamp: Stamp,
    checksum: Digest,
}

/// What the path of a stamp holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StampFile {
    Missing,
    Unreadable,
    /// The file that a server or command has written.
    Original(Stamp),
    Copy(Stamp),
}

impl Stamp {
    /// Returns the contents of this stamp's file.
    pub fn encode_file(self) -> Vec<u8> {
        let record = format_json(&Record { stamp: self, checksum: self.compute_checksum() });
        format!("[{record},\n {record}]\n").into_bytes()
    }

    /// Returns the first intact record in `bytes`, or the bare stamp that release 0.3.0 writes.
    pub fn decode_file(bytes: &[u8]) -> Option<Self> {
        let decode_half = |half: &[u8]| {
            let [_, json @ .., _, _] = half else { return None };
            let Record { stamp, checksum } = serde_json::from_slice(json).ok()?;
            (checksum == stamp.compute_checksum()).then_some(stamp)
        };
        let (first_half, second_half) = bytes.split_at(bytes.len() / 2);
        decode_half(first_half)
            .or_else(|| decode_half(second_half))
            .or_else(|| serde_json::from_slice(bytes).ok())
    }

    fn compute_checksum(&self) -> Digest {
        Digest::compute_blake3(format_json(self).as_bytes())
    }

    /// Durably replaces the file at `path` with a new one.
    pub(super) fn write_file(self, path: &Path) -> io::Result<()> {
        let temporary_path = path.with_file_name(TEMPORARY_FILE_NAME);
        let mut options = create_no_follow_options();
        let mut file = options.write(true).create(true).truncate(true).open(&temporary_path)?;
        file.write_all(
            &Self { created_at: file.metadata()?.created().ok(), ..self }.encode_file(),
        )?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    }
}

impl StampFile {
    pub fn read(path: &Path) -> Self {
        let read_file = || {
            let (file, mut bytes) = (File::open(path)?, Vec::new());
            let created_at = file.metadata()?.created().ok();
            file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
            io::Result::Ok((Stamp::decode_file(&bytes), created_at))
        };
        match read_file() {
            Ok((Some(stamp), time)) if stamp.created_at == time => Self::Original(stamp),
            Ok((Some(stamp), _)) => Self::Copy(stamp),
            Err(error) if error.kind() == ErrorKind::NotFound => Self::Missing,
            Ok((None, _)) | Err(_) => Self::Unreadable,
        }
    }

    pub fn get_stamp(self) -> Option<Stamp> {
        match self {
            Self::Original(stamp) | Self::Copy(stamp) => Some(stamp),
            Self::Missing | Self::Unreadable => None,
        }
    }
}

fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("created_at is not before 1970")
}
