//! Decides how long a proposal waits before equivocators' vertices complete its quorum (V8).
//!
//! Peers must fetch those vertices, which slows the next round. If that round times out too, the
//! timeouts sustain themselves, so they must not expire while waiting can succeed.

use crate::consensus::common::Environment;
use rampart_types::Round;
use std::time::Duration;

/// The timeout while the other authors can complete the quorum, in stall timeouts.
const LONG_TIMEOUT_FACTOR: u32 = 4;

/// Returns the time after the previous proposal from which this server builds on the excluded
/// authors' vertices of `round`.
pub fn compute_fork_timeout(environment: &Environment, round: Round) -> Duration {
    let (dag, committee) = (&environment.view.dag, environment.get_committee());
    // An honest author references its previous vertex, so these authors have none in `round`.
    let skipping = dag.get_authors(round + 1) - dag.get_authors(round);
    let candidates = committee.to_set() - environment.get_excluded() - skipping;
    if candidates.len() < committee.get_quorum() {
        return Duration::ZERO;
    }
    let is_live = |author: &_| environment.view.authors.get_latest_round(*author) + 1 >= round;
    let is_quorum_live = candidates.iter().filter(is_live).count() >= committee.get_quorum();
    environment.view.timing.get_stall_timeout()
        * if is_quorum_live { LONG_TIMEOUT_FACTOR } else { 1 }
}
