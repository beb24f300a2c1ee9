//! The cursor of a verified feed, and its text form.

use crate::{Digest, Epoch, FederationId, MAX_JSON_INTEGER, Position, encode};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

const CHECKSUM_TAG: &[u8] = b"rampart/cursor/v1";
const VERSION_PREFIX: &str = "v1";

/// Identifies the whole log up to one position, so a feed that resumes from it can prove that it
/// continues the same log. Its text and its JSON string are `v1.POSITION.EPOCH.LOG_ROOT.CHECKSUM`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct FeedCursor {
    position: Position,
    epoch: Epoch,
    log_root: Digest,
    /// Keeps an altered cursor, or that of another federation, from being reported as a rollback.
    checksum: u32,
}

/// The reason that a cursor is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CursorError {
    #[error("expected a cursor of the form v1.POSITION.EPOCH.LOG_ROOT.CHECKSUM")]
    Malformed,
    #[error("the cursor is altered, or belongs to another federation than {0}")]
    Checksum(FederationId),
}

impl FeedCursor {
    /// Returns the cursor after `position`, in a log whose first `position` entries have the root
    /// `log_root` under a certificate of `epoch`.
    pub fn new(
        federation_id: &FederationId,
        position: Position,
        epoch: Epoch,
        log_root: Digest,
    ) -> Self {
        let fields = encode(&(federation_id, position, epoch, log_root));
        let digest = Digest::compute_sha256(&[CHECKSUM_TAG, &fields]);
        let checksum = u32::from_be_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
        Self { position, epoch, log_root, checksum }
    }

    /// Returns the last position that the cursor covers.
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the epoch of the certificate that has proven the root.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the root of the entries up to the position.
    pub fn get_log_root(&self) -> Digest {
        self.log_root
    }

    /// Checks that the cursor is an unaltered one of the federation `federation_id`.
    pub fn verify_checksum(&self, federation_id: &FederationId) -> Result<(), CursorError> {
        let expected = Self::new(federation_id, self.position, self.epoch, self.log_root);
        (*self == expected).then_some(()).ok_or(CursorError::Checksum(*federation_id))
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { position, epoch, log_root, checksum } = self;
        write!(formatter, "{VERSION_PREFIX}.{position}.{epoch}.{log_root}.{checksum:08x}")
    }
}

/// Ignores surrounding whitespace and a byte order mark, as a file has them.
impl FromStr for FeedCursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let parse_fields = || {
            let fields: Vec<_> = text.splitn(5, '.').collect();
            let [VERSION_PREFIX, position, epoch, log_root, checksum] = fields[..] else {
                return None;
            };
            Some(Self {
                position: Position(position.parse().ok().filter(|it| *it < MAX_JSON_INTEGER)?),
                epoch: Epoch(epoch.parse().ok().filter(|it| *it <= Epoch::MAX.0)?),
                log_root: log_root.parse().ok()?,
                checksum: u32::from_str_radix(checksum, 16).ok()?,
            })
        };
        parse_fields().filter(|cursor| cursor.to_string() == text).ok_or(CursorError::Malformed)
    }
}

impl From<FeedCursor> for String {
    fn from(cursor: FeedCursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for FeedCursor {
    type Error = CursorError;

    fn try_from(text: String) -> Result<Self, CursorError> {
        text.parse()
    }
}
