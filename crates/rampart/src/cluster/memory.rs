//! Refuses a development cluster that the machine's memory cannot hold.

use anyhow::{Result, ensure};
use rampart_storage::MEMORY_BYTES_PER_IMPORTED_ACCOUNT;

/// What one server needs for one vertex of its DAG; see `journal/bugs/K30-cluster-memory.md`.
const BYTES_PER_VERTEX: u64 = 2200;
/// The rounds in memory beyond two `gc_depth`.
const EXTRA_ROUND_COUNT: u64 = 10;

/// Fails if the DAGs and the account tables of `server_count` servers would exceed the machine's
/// memory. The DAGs reach their size only minutes after the servers have become `current`.
pub fn check_cluster_memory(server_count: usize, gc_depth: u64, account_count: u64) -> Result<()> {
    let round_count = gc_depth.saturating_mul(2).saturating_add(EXTRA_ROUND_COUNT);
    let required_bytes = (server_count as u64 * BYTES_PER_VERTEX)
        .saturating_mul(round_count)
        .saturating_add(account_count.saturating_mul(MEMORY_BYTES_PER_IMPORTED_ACCOUNT))
        .saturating_mul(server_count as u64);
    let total_bytes = read_total_memory_bytes();
    ensure!(
        required_bytes <= total_bytes,
        "{server_count} servers with a gc_depth of {gc_depth} and {account_count} accounts need about \
         {} GB of memory, but this machine has {} GB; lower --servers, --gc-depth or --accounts",
        required_bytes / 1_000_000_000,
        total_bytes / 1_000_000_000
    );
    Ok(())
}

#[cfg(target_os = "linux")]
fn read_total_memory_bytes() -> u64 {
    let information = rustix::system::sysinfo();
    information.totalram as u64 * u64::from(information.mem_unit)
}

#[cfg(not(target_os = "linux"))]
fn read_total_memory_bytes() -> u64 {
    u64::MAX
}
