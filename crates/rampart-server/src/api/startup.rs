//! Holds back the requests whose answers depend on the control state, until a start has restored it.

use super::Api;
use super::route::Route;
use std::time::Duration;

/// A start restores the control state within this time, unless entries are damaged or the disk is
/// slow. Later requests do not wait: an answer that depends on the state is then `unavailable`.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns once the handler of `route` has the control state, or [`RESTORE_TIMEOUT`] after the start.
pub(super) async fn wait_for_control_state(api: &Api, route: Route) {
    use Route::*;
    let is_dependent = matches!(
        route,
        Submission
            | Event
            | InclusionProof
            | Account
            | Status
            | Metrics
            | Configurations
            | Members
            | Proposals
            | Erasures
            | OrderProofs
    );
    // The first report of the members follows the control state.
    let report = &api.handle.0.member_report;
    if is_dependent && report.borrow().is_none() {
        let (deadline, mut receiver) = (api.started_at + RESTORE_TIMEOUT, report.subscribe());
        let _ = tokio::time::timeout_at(deadline, receiver.wait_for(Option::is_some)).await;
    }
}
