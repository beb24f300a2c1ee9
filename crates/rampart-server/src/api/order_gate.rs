//! Keeps a server that may have missed an erasure order from serving bodies (E4).

use super::Api;
use crate::{ServerHandle, read_clock};
use rampart_core::{Timestamp, ledger::LedgerInput};
use rampart_types::ERASURE_POLICY_PREFIX;
use rampart_types::api::{ErrorCode, ErrorReply};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The time after an approval from which no server may serve the body.
const MAX_ORDER_DELAY: Duration = Duration::from_secs(60);
/// The age at which a confirmation is renewed. It leaves the rest of the delay to a chain of mirrors.
const CONFIRMATION_RENEWAL_AGE: Duration = Duration::from_secs(10);
/// The time after a start for which a read waits for the first confirmation.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(10);
/// It is shorter, because it also delays a federation that never sets a policy.
const FIRST_CONTACT_TIMEOUT_WITHOUT_POLICY: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the latest time before which the served log has every order, as far as that is confirmed.
pub(super) fn find_confirmed_time(handle: &ServerHandle) -> Option<Timestamp> {
    let now = read_clock();
    let proven_at = handle.get_view().staleness.map(|age| now.saturating_sub(age));
    let confirmed_at = match handle.uses_upstreams() {
        true => handle.0.upstreams.table.lock().find_time_confirmed_by_connected(),
        false => handle.get_ledger_status().head_confirmed_at,
    };
    proven_at.max(confirmed_at)
}

fn is_confirmed_within(handle: &ServerHandle, max_age: Duration) -> bool {
    find_confirmed_time(handle).is_some_and(|time| read_clock() <= time + max_age)
}

/// Lets the members confirm the log whenever consensus has not proven it recently.
pub(super) async fn confirm_log(handle: &ServerHandle) {
    while !handle.uses_upstreams() {
        sleep(CHECK_INTERVAL).await;
        if !is_confirmed_within(handle, CONFIRMATION_RENEWAL_AGE) && may_have_policy(handle) {
            handle.0.inboxes.ledger.push(LedgerInput::CheckHeads.into());
        }
    }
}

/// Delays or refuses a read of bodies, unless the server has all orders up to [`MAX_ORDER_DELAY`] ago.
pub(super) async fn wait_for_orders(api: &Api) -> Result<(), ErrorReply> {
    let (handle, requested_at) = (&api.handle, Instant::now());
    while handle.get_config().api_serves_unconfirmed_log != Some(true)
        && !(is_confirmed_within(handle, MAX_ORDER_DELAY) && handle.get_control_state().is_some())
    {
        // The chain is read second, so that it includes all that the status confirms.
        let chain_confirmed_at = handle.get_ledger_status().chain_confirmed_at;
        if !may_have_policy(handle) {
            if let Some(result) = check_chain(api, chain_confirmed_at, requested_at) {
                return result;
            }
        } else if Instant::now() >= api.started_at + FIRST_CONTACT_TIMEOUT
            || handle.get_halt_reason().is_some() && handle.0.inboxes.ledger.is_closed()
        {
            return Err(build_refusal());
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn build_refusal() -> ErrorReply {
    let message = "this server cannot confirm that its log has all erasure orders; ask another \
                   server, or set api_serves_unconfirmed_log on this one";
    ErrorReply::new(ErrorCode::Unavailable, message)
}

/// Returns whether the log has an erasure policy, or a later transition of the chain changes it.
fn may_have_policy(handle: &ServerHandle) -> bool {
    let (has_policy, number) = match handle.get_control_state() {
        Some(state) => (state.get_erasure_policy().is_some(), state.get_configuration().number),
        None => {
            (!handle.get_federation().get_parameters().erasure_keys.is_empty(), Default::default())
        }
    };
    let chain = handle.get_chain();
    let transitions = chain.list_transitions_after(number);
    let mut names = transitions.iter().flat_map(|it| it.change.parameters.keys());
    has_policy || names.any(|it| it.starts_with(ERASURE_POLICY_PREFIX))
}

/// Asks the peers of a server without a policy whether one was set in its absence. Returns the result
/// of the read, or `None` if it must wait. A server that no peer answers serves its stored log.
fn check_chain(
    api: &Api,
    confirmed_at: Option<Timestamp>,
    requested_at: Instant,
) -> Option<Result<(), ErrorReply>> {
    let (handle, now) = (&api.handle, read_clock());
    if handle.get_halt_reason().is_some() {
        return Some(Ok(()));
    }
    // The ledger publishes its chain before the control state.
    if handle.get_control_state().is_none() {
        return (Instant::now() >= api.started_at + FIRST_CONTACT_TIMEOUT).then_some(Ok(()));
    }
    let (status, has_peers) =
        (handle.get_ledger_status(), handle.count_peers().connected_count > 0);
    let age = confirmed_at.map(|time| now.saturating_sub(time));
    let mut next_check_at = api.next_chain_check_at.lock();
    if has_peers && age.is_none_or(|age| age > MAX_ORDER_DELAY / 2) && now >= *next_check_at {
        *next_check_at = now + CHECK_INTERVAL;
        handle.0.inboxes.ledger.push(LedgerInput::CheckChain.into());
    }
    // A download continues between two targets, and a saturated link can lose all peers briefly.
    let has_source = has_peers && status.catch_up_target.is_some();
    let inactivity_timeout = if has_source { MAX_ORDER_DELAY } else { FIRST_CONTACT_TIMEOUT };
    if age.is_some_and(|age| age <= MAX_ORDER_DELAY) {
        Some(Ok(()))
    } else if status.download_progress_at.is_some_and(|time| now < time + inactivity_timeout) {
        // The answer queues behind the download's replies.
        (Instant::now() >= requested_at + FIRST_CONTACT_TIMEOUT).then(|| Err(build_refusal()))
    } else {
        (Instant::now() >= api.started_at + FIRST_CONTACT_TIMEOUT_WITHOUT_POLICY).then_some(Ok(()))
    }
}
