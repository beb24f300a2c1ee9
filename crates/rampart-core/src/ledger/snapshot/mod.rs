//! A snapshot is the ledger's state at the last position of a segment (N1). See `docs/sealing.md`.

mod base;
mod builder;
mod manifest;
mod store;

pub use base::{BaseError, LogBase};
pub(super) use base::{NO_SNAPSHOT_MESSAGE, SNAPSHOT_RETRY_DELAY};
pub(super) use builder::SnapshotBuilder;
pub use manifest::*;
pub use store::SnapshotStore;
