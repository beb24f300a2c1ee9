//! Storage under power loss, failed operations, full disks and corruption.

mod detached_blocks;
mod failed_fsync;
mod fixtures;
mod log_corruption;
mod log_crashes;
mod log_model;
mod measurement;
mod shared_payloads;
mod version_2;
mod wal;
