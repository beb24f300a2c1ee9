//! Write-ahead log, log segments and their indexes.
//!
//! [`open_storage`] recovers a data directory. No thread outlives a call, and nothing reads a clock, so
//! the simulator runs it unchanged. `docs/storage.md` describes the file formats.

mod accounts;
pub mod atomic_file;
pub mod audit;
pub mod checksum;
mod config;
mod data_directory;
#[cfg(target_os = "linux")]
mod direct_writer;
mod directory_store;
mod disk;
mod error;
mod fault_disk;
mod file_catalog;
mod file_disk;
mod index;
mod last_page;
mod live_directory;
mod log;
mod overlay_disk;
mod read_retries;
mod resume_store;
mod secret;
mod segment;
mod served_log;
mod tree;
mod unreadable_pages;
mod wal;

pub use accounts::*;
pub use config::StorageConfig;
pub use data_directory::*;
pub use directory_store::{DirectoryStore, remove_temporary_objects};
pub use disk::{Disk, DiskFile, FileSizes, NameFilter};
pub use fault_disk::{FaultDisk, FaultInjector};
pub use file_disk::FileDisk;
pub use live_directory::read_live_directory;
pub use log::{
    ErasedEvents, FilterIndexer, LogMaintenance, LogReader, LogStore, Matches, Scrubber,
    SearchLimits, is_erasure_complete,
};
pub use secret::DirectorySecret;
pub use unreadable_pages::ZeroFillDisk;
pub use wal::Wal;
