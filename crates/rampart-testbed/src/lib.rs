//! Load generator, fault scenarios, history checker, simulator and lying servers.

pub mod byzantine;
pub mod cluster;
pub mod forged_frames;
pub mod interleaved_disk;
mod launch;
pub mod memory_disk;
pub mod opaque;
pub mod server_list;
pub mod simulator;
pub mod stored_records;
pub mod workload;
