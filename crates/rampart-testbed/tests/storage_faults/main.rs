//! Storage under power loss, failed operations, full disks and corruption.

mod audit;
mod corrupt_certificates;
mod failed_fsync;
mod filters;
mod fixtures;
mod gaps;
mod index_runs;
mod live_reads;
mod log_corruption;
mod log_crashes;
mod log_model;
mod measurement;
mod read_errors;
mod scrubber;
mod secrets;
mod sizes;
mod stale_files;
mod transient_errors;
mod truncated_log;
mod wal;
mod write_outages;
