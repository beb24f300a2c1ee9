//! Keeps a server from serving bodies while it fetches the erasure orders that it has missed (E4).

use super::Api;
use crate::{ServerHandle, read_clock};
use rampart_core::{Timestamp, ledger::LedgerInput};
use rampart_types::ERASURE_POLICY_PREFIX;
use rampart_types::api::{ErrorCode, ErrorReply};
use std::time::Duration;
use tokio::time::sleep;

/// The time after an approval from which no server may serve the body.
const MAX_ORDER_DELAY: Duration = Duration::from_secs(60);
/// The age at which a confirmation is renewed. It leaves the rest of the delay to a chain of mirrors.
const CONFIRMATION_RENEWAL_AGE: Duration = Duration::from_secs(10);
/// The time after a start or a pause for which a read waits for the first confirmation.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(10);
/// It is shorter, because it also delays a federation that never sets a policy.
const FIRST_CONTACT_TIMEOUT_WITHOUT_POLICY: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A longer time between two checks shows that the process was stopped or its machine suspended.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(5);

/// Finds the time since which the process has run without a pause, and so could reach its peers.
pub(super) struct PauseDetector {
    running_since: Timestamp,
    checked_at: Timestamp,
}

impl PauseDetector {
    pub fn new() -> Self {
        let now = read_clock();
        Self { running_since: now, checked_at: now }
    }

    /// Returns the time of the start or the end of the last pause. It must run at each `CHECK_INTERVAL`.
    fn find_running_since(&mut self) -> Timestamp {
        let now = read_clock();
        if now >= std::mem::replace(&mut self.checked_at, now) + MIN_PAUSE_DURATION {
            self.running_since = now;
        }
        self.running_since
    }
}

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
pub(super) async fn confirm_log(api: &Api) {
    let handle = &api.handle;
    loop {
        sleep(CHECK_INTERVAL).await;
        api.pause_detector.lock().find_running_since();
        if !handle.uses_upstreams()
            && !is_confirmed_within(handle, CONFIRMATION_RENEWAL_AGE)
            && may_have_policy(handle)
        {
            handle.0.inboxes.ledger.push(LedgerInput::CheckHeads.into());
        }
    }
}

/// Returns whether catch-up has recently made progress, so that the server will learn of later orders.
fn is_downloading(handle: &ServerHandle) -> bool {
    let status = handle.get_ledger_status();
    // A download continues between two targets, and a saturated link can lose all peers briefly.
    let has_source = handle.count_peers().connected_count > 0 && status.catch_up_target.is_some();
    let inactivity_timeout = if has_source { MAX_ORDER_DELAY } else { FIRST_CONTACT_TIMEOUT };
    handle.get_control_state().is_some()
        && status.download_progress_at.is_some_and(|time| read_clock() < time + inactivity_timeout)
}

/// Returns whether the server refuses reads for its own download. Its mirrors then refuse them too, but
/// pass on only their own downloads, so that a cycle of mirrors cannot refuse for ever.
pub(super) fn is_downloading_orders(handle: &ServerHandle) -> bool {
    handle.get_halt_reason().is_none()
        && !is_confirmed_within(handle, MAX_ORDER_DELAY)
        && may_have_policy(handle)
        && is_downloading(handle)
}

/// Delays or refuses a read of bodies while the server is about to learn of the orders that it has
/// missed. A server that no peer can update serves its stored log.
pub(super) async fn wait_for_orders(api: &Api) -> Result<(), ErrorReply> {
    let (handle, requested_at) = (&api.handle, read_clock());
    loop {
        let has_state = handle.get_control_state().is_some();
        if handle.get_halt_reason().is_some()
            || has_state && is_confirmed_within(handle, MAX_ORDER_DELAY)
        {
            return Ok(());
        }
        // The clock is read first, so that a pause after this line cannot pass the deadline.
        let (now, running_since) = (read_clock(), api.pause_detector.lock().find_running_since());
        // The chain is read second, so that it includes all that the status confirms.
        let chain_confirmed_at = handle.get_ledger_status().chain_confirmed_at;
        let mut is_behind = is_downloading(handle);
        let deadline = if !has_state || may_have_policy(handle) {
            is_behind |= handle.0.upstreams.table.lock().are_upstreams_downloading();
            running_since + FIRST_CONTACT_TIMEOUT
        } else if check_chain(api, chain_confirmed_at) {
            return Ok(());
        } else if is_behind {
            // The answer queues behind the download's replies.
            requested_at + FIRST_CONTACT_TIMEOUT
        } else {
            running_since + FIRST_CONTACT_TIMEOUT_WITHOUT_POLICY
        };
        if now >= deadline {
            let message = "this server is downloading the log, which may have erasure orders";
            return match is_behind {
                true => Err(ErrorReply::new(ErrorCode::Unavailable, message)),
                false => Ok(()),
            };
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether the restored state has an erasure policy, or a later transition of the chain changes it.
fn may_have_policy(handle: &ServerHandle) -> bool {
    let (Some(state), chain) = (handle.get_control_state(), handle.get_chain()) else {
        return false;
    };
    let transitions = chain.list_transitions_after(state.get_configuration().number);
    let mut names = transitions.iter().flat_map(|it| it.change.parameters.keys());
    state.get_erasure_policy().is_some() || names.any(|it| it.starts_with(ERASURE_POLICY_PREFIX))
}

/// Returns whether a peer's answer at `confirmed_at` still shows that no policy was set. Renews it in time.
fn check_chain(api: &Api, confirmed_at: Option<Timestamp>) -> bool {
    let (has_peers, now) = (api.handle.count_peers().connected_count > 0, read_clock());
    let age = confirmed_at.map(|time| now.saturating_sub(time));
    let mut next_check_at = api.next_chain_check_at.lock();
    if has_peers && age.is_none_or(|age| age > MAX_ORDER_DELAY / 2) && now >= *next_check_at {
        *next_check_at = now + CHECK_INTERVAL;
        api.handle.0.inboxes.ledger.push(LedgerInput::CheckChain.into());
    }
    age.is_some_and(|age| age <= MAX_ORDER_DELAY)
}
