//! The errors of the log's components.

use rampart_core::ledger::StoreError;
use rampart_types::Position;
use std::{io, ops::RangeInclusive};

#[derive(Debug, thiserror::Error)]
pub(crate) enum LogError {
    #[error(transparent)]
    Io(io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("index of positions {} to {} is damaged and is being rebuilt", .0.start(), .0.end())]
    DamagedRun(RangeInclusive<Position>),
    #[error("entries from position {0} on have intact records, but not the certified root")]
    WrongRoot(Position),
}

pub(crate) type LogResult<T> = Result<T, LogError>;

/// A read before the first stored position passes through functions that return I/O errors.
impl From<io::Error> for LogError {
    fn from(error: io::Error) -> Self {
        error.downcast().map_or_else(Self::Io, Self::Store)
    }
}

impl From<LogError> for StoreError {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Store(error) => error,
            error => Self::Io(error.to_string()),
        }
    }
}

/// Turns [`StoreError::Corrupt`] into `None`. The ledger repairs that range.
pub(crate) fn ignore_corruption<T>(result: LogResult<T>) -> LogResult<Option<T>> {
    match result {
        Err(LogError::Store(StoreError::Corrupt(_))) => Ok(None),
        result => result.map(Some),
    }
}
