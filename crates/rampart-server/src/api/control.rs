//! The admission of clients' control events, and the submission of this server's own records (M2).

use super::Api;
use super::quotas::QuotaError;
use crate::{ServerHandle, read_clock};
use rampart_core::Timestamp;
use rampart_core::consensus::Admission;
use rampart_core::ledger::control::{ControlState, RecordSubmitter};
use rampart_core::ledger::sealing::VersionProposer;
use rampart_core::link::TokenBucket;
use rampart_types::api::{ErrorCode, Label, ServerState};
use rampart_types::crypto::{ServerSigner, verify_events};
use rampart_types::{
    AccountKey, Announcement, Event, EventKind, MAX_EVENT_BYTES, MAX_PROTOCOL_VERSION, Nonce,
    Position, Record, VerifiedEvent, encode,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// What one key may submit to one server at once: four of the largest proposals, or 440 votes.
const BURST_BYTES: usize = 4 * MAX_EVENT_BYTES;
/// One key's sustained rate over all servers. It equals the default quota of an account.
const BYTES_PER_SECOND: f64 = 4000.0;
/// The interval at which the certified state is compared with this server's records.
const RECORD_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Refuses a control event whose account the certified state does not authorize.
pub(super) fn check_authorization(
    handle: &ServerHandle,
    label: Label,
    event: &Event,
) -> Result<(), ErrorCode> {
    if event.get_kind() != EventKind::Control {
        return Ok(());
    }
    match handle.get_control_state() {
        Some(state) if state.is_authorized(&event.get_header().account) => Ok(()),
        Some(_) if label.state == ServerState::Current => Err(ErrorCode::Unauthorized),
        // The key may be authorized in the federation's log, which this server has not reached.
        _ => Err(ErrorCode::Unavailable),
    }
}

/// The quota of each authorized key. It is separate from the quotas of accounts, so no flood of
/// other keys can use it up.
pub(super) struct ControlQuotas {
    unused_bucket: TokenBucket,
    buckets: BTreeMap<AccountKey, TokenBucket>,
}

impl ControlQuotas {
    pub fn new(server_count: usize) -> Self {
        let unused_bucket = TokenBucket::new(BYTES_PER_SECOND / server_count as f64);
        Self { unused_bucket, buckets: BTreeMap::new() }
    }

    /// Charges `event`, which has passed [`check_authorization`], to its key.
    pub fn admit_event(&mut self, event: &Event, now: Timestamp) -> Result<(), QuotaError> {
        let (key, byte_count) = (event.get_header().account, event.as_bytes().len());
        if !self.buckets.contains_key(&key) {
            self.buckets.retain(|_, bucket| bucket.get_balance(BURST_BYTES, now) < BURST_BYTES);
        }
        let bucket = self.buckets.entry(key).or_insert(self.unused_bucket);
        if bucket.get_balance(BURST_BYTES, now) < byte_count {
            return Err(QuotaError::ControlKey);
        }
        bucket.spend(byte_count, now);
        Ok(())
    }
}

/// Submits each of this server's automatic records until the certified state reflects it.
pub(super) async fn submit_own_records(api: &Arc<Api>) {
    let handle = &api.handle;
    // A `current` server has its events certified within one freshness bound.
    let mut submitter = RecordSubmitter::new(
        2 * handle.get_config().get_freshness_bound(),
        handle.get_federation().get_parameters().replay_window,
    );
    let mut proposer = (handle.get_config().build_vote_policy().version_percent > 0)
        .then(|| VersionProposer::new(handle.get_config().get_freshness_bound()));
    loop {
        tokio::time::sleep(RECORD_POLL_INTERVAL).await;
        // No DAG takes them any more, so their clients must turn to a member (M9).
        if handle.get_role().has_left() {
            api.pending.lock().abandon_events();
        }
        let label = handle.get_label();
        if !handle.is_log_current() || handle.get_admission() == Admission::Unavailable {
            continue;
        }
        let Some((state, signer)) = handle.get_control_state().zip(handle.get_signer()) else {
            continue;
        };
        let proposal = proposer.as_mut().zip(handle.get_member_id()).and_then(|(proposer, id)| {
            let sealing = &handle.get_ledger_status().sealing;
            proposer.find_missing_record((&state, sealing), &id, read_clock())
        });
        let records = submitter.select_due_records(
            list_missing_records(handle, &state).into_iter().chain(proposal),
            label.committed_position,
            read_clock(),
        );
        if records.is_empty() {
            continue;
        }
        let signing_api = api.clone();
        let job = move || sign_records(&signing_api, &signer, &records, label.committed_position);
        submit_events(api, handle.0.workers.run_job(job).await);
    }
}

/// Gives each new DAG all pending events, because the previous one has discarded them (M8).
pub(super) async fn resubmit_pending_events(api: &Api) {
    loop {
        api.handle.0.dag_replaced.notified().await;
        let events = api.pending.lock().list_events();
        submit_events(api, events);
    }
}

/// Gives `events` to consensus without admission checks.
fn submit_events(api: &Api, events: Vec<VerifiedEvent>) {
    let mut submitted_bytes = api.submitted_bytes.lock();
    *submitted_bytes += events.iter().map(|event| event.as_bytes().len() as u64).sum::<u64>();
    api.handle.submit(events);
}

/// Returns the records that this server must add to `state`.
fn list_missing_records(handle: &ServerHandle, state: &ControlState) -> Vec<Record> {
    let members = &state.get_configuration().members;
    let Some(member) = members.iter().find(|it| Some(it.id) == handle.get_member_id()) else {
        return Vec::new();
    };
    let announcement = Announcement {
        member_id: member.id,
        address: handle.get_config().public_address.as_ref().map(ToString::to_string),
        highest_version: MAX_PROTOCOL_VERSION,
    };
    let sealing = handle.get_ledger_status().sealing.clone();
    let is_announced = |it: &rampart_types::Member| {
        state.get_announcement(&it.identity_key).is_some_and(|it| it.address.is_none())
    };
    // The version alone matters only for a vote and beside a missing body, so it does not take a new
    // log's first positions.
    let is_due = announcement.address.is_some()
        || handle.get_label().day > rampart_types::Day(0)
        || !state.get_proposals().is_empty()
        || sealing.error.is_some()
        || members.iter().any(is_announced)
        || state.get_announcement(&member.identity_key).is_some();
    let announcement =
        state.find_missing_announcement(&member.identity_key, &announcement).filter(|_| is_due);
    let seals = sealing
        .iter_attested_seals()
        .filter_map(|seal| state.find_missing_seal_record(&member.identity_key, seal));
    announcement
        .into_iter()
        .chain(seals)
        .chain(handle.get_member_report().policy_vote.clone())
        .chain(state.find_missing_ready_record(&member.identity_key))
        .collect()
}

/// Omits a record for which the system gives no random nonce. It is due again after its timeout.
fn sign_records(
    api: &Api,
    signer: &ServerSigner,
    records: &[Record],
    log_size: Position,
) -> Vec<VerifiedEvent> {
    let (federation, signer) = (api.handle.get_federation(), signer.to_account_signer());
    let expiry_position = log_size + federation.get_parameters().replay_window;
    let events = records.iter().filter_map(|record| {
        let nonce = Nonce(getrandom::u64().ok()?.to_le_bytes());
        let event = signer.sign_event(
            &federation.id,
            EventKind::Control,
            expiry_position,
            nonce,
            &encode(record),
        );
        Some(event.expect("an automatic record fits an event"))
    });
    let verifier = &*api.handle.get_context().verifier;
    verify_events(verifier, events.collect()).into_iter().flatten().collect()
}
