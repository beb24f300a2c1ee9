//! Checks that an honest server's queues stay within their limits (P7).

use super::Violation;
use crate::simulator::server::Process;
use rampart_core::consensus::{MAX_QUEUED_BYTES, MAX_UNEXECUTED_COMMITS, PENDING_WINDOW_ROUNDS};
use rampart_core::ledger::LedgerInput;
use rampart_core::protocol::LedgerRequest;
use rampart_types::ServerIndex;

/// The twins that may be pending for each peer, with room for an allowance that a stall raises.
const MAX_PENDING_TWINS_PER_PEER: u64 = 64;
/// The jobs of both machines that may be outstanding.
const MAX_JOB_COUNT: u64 = 256;
/// The commits that one decision may release beyond the limit on uncertified ones.
const MAX_BURST_COMMIT_COUNT: u64 = 128;

/// Checks the queues that the process's last status and its driver show.
pub fn check_queues(
    server_count: usize,
    gc_depth: u64,
    server: ServerIndex,
    process: &Process,
) -> Result<(), Violation> {
    let (view, status) = (&process.view, &process.view.consensus);
    let floor = view.served.map_or(0, |checkpoint| checkpoint.gc_round.0);
    let round_count = (status.round - floor).0.max(2 * gc_depth) + PENDING_WINDOW_ROUNDS;
    let is_commit =
        |input: &&LedgerInput| matches!(input, LedgerInput::Request(LedgerRequest::Execute(_)));
    let queues = [
        (
            "pending vertices",
            status.pending_vertex_count,
            server_count as u64 * (round_count + MAX_PENDING_TWINS_PER_PEER),
        ),
        ("bytes of queued events", status.queued_event_bytes, MAX_QUEUED_BYTES as u64),
        (
            "unexecuted commits",
            process.ledger.inbox.iter().filter(is_commit).count(),
            MAX_UNEXECUTED_COMMITS,
        ),
        (
            "uncertified commits",
            (status.commit_index - view.get_served_index().0).0 as usize,
            2 * gc_depth + MAX_BURST_COMMIT_COUNT,
        ),
        ("outstanding jobs", process.outstanding_job_count, MAX_JOB_COUNT),
    ];
    match queues.into_iter().find(|(_, size, limit)| *size as u64 > *limit) {
        Some((queue, size, limit)) => {
            Err(Violation::Unbounded { server, queue, size, limit: limit as usize })
        }
        None => Ok(()),
    }
}
