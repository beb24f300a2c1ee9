//! Write-ahead log, log segments and their indexes.
//!
//! [`open_storage`] recovers a data directory. This crate starts no thread and reads no clock, so
//! the simulator runs it unchanged. `docs/storage.md` describes the file formats.

mod account_file;
pub mod atomic_file;
pub mod audit;
pub mod checksum;
mod config;
mod data_directory;
#[cfg(target_os = "linux")]
mod direct_writer;
mod disk;
mod error;
mod file_disk;
mod index;
mod log;
mod overlay_disk;
mod read_retries;
mod registrations;
mod secret;
mod segment;
mod tree;
mod unreadable_pages;
mod wal;

pub use account_file::*;
pub use config::StorageConfig;
pub use data_directory::*;
pub use disk::{Disk, DiskFile};
pub use file_disk::FileDisk;
pub use log::{LogMaintenance, LogReader, LogStore, Scrubber};
pub use secret::DirectorySecret;
pub use unreadable_pages::ZeroFillDisk;
pub use wal::Wal;
