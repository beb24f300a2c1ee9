//! Observes the members, and derives the status of the membership and the policy's votes (M3).

use super::membership::find_waiting_reason;
use crate::{Home, ServerHandle, files::read_json, read_clock};
use rampart_core::ledger::control::{
    ControlState, DagSample, MemberObserver, Observations, VotePolicy,
};
use rampart_storage::atomic_file::replace_file;
use rampart_types::api::{MembershipStatus, ServerState};
use rampart_types::{ConfigurationNumber, MAX_PROTOCOL_VERSION, MemberId, Record, ServerSet};
use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

/// The file in `data/` that holds the [`Observations`]. Without it they start at zero.
const OBSERVATIONS_FILE_NAME: &str = "observations.json";
const SAMPLES_PER_FRESHNESS_BOUND: u32 = 5;
/// A restart forgets at most the observations of this many freshness bounds: one minute by default.
const STORE_INTERVAL_FACTOR: u32 = 12;

/// The result of the latest sample.
#[derive(Default)]
pub(crate) struct MemberReport {
    /// Lacks the counts that depend on the links.
    pub status: MembershipStatus,
    /// The configuration to which the sets refer, if this server is one of its members.
    configuration_number: Option<ConfigurationNumber>,
    /// The members without a vertex for at least a freshness bound.
    pub absent_ms: BTreeMap<MemberId, u64>,
    /// The keys of `absent_ms`.
    absent_members: ServerSet,
    /// The members whose vertices arrive, if need be through other peers.
    active_members: ServerSet,
    excluded_members: ServerSet,
    pub policy_vote: Option<Record>,
}

impl MemberReport {
    /// Returns the members that have sent no vertex for a freshness bound, or that have neither a
    /// link nor a new vertex. Only a member that is `current` or lacks links can tell.
    fn find_absent_members(&self, handle: &ServerHandle) -> Option<ServerSet> {
        self.configuration_number.filter(|it| *it == handle.get_configuration().number)?;
        let peers = handle.list_peers().into_iter();
        let unlinked: ServerSet = peers.filter(|it| !it.is_connected).map(|it| it.index).collect();
        match handle.get_view().log_state {
            ServerState::Current => Some(self.absent_members | (unlinked - self.active_members)),
            ServerState::NoQuorum => Some(self.absent_members | unlinked),
            ServerState::CatchingUp | ServerState::Halted => None,
        }
    }

    /// Returns the members that are known to be absent or excluded, or to lack shards.
    pub fn find_failed_members(&self, handle: &ServerHandle) -> ServerSet {
        self.add_unfit_members(
            self.find_absent_members(handle).unwrap_or(self.absent_members),
            handle,
        )
    }

    fn add_unfit_members(&self, absent: ServerSet, handle: &ServerHandle) -> ServerSet {
        absent | self.excluded_members | handle.get_ledger_status().shards.members_without_shards
    }

    /// Returns the status with the present counts of absent and failed members.
    pub fn build_status(&self, handle: &ServerHandle) -> MembershipStatus {
        let absent = self.find_absent_members(handle);
        let failed_count = absent.map(|absent| self.add_unfit_members(absent, handle).len());
        MembershipStatus {
            absent_member_count: absent.map(|it| it.len()),
            fault_margin: failed_count.map(|it| self.status.max_faulty_count as i64 - it as i64),
            ..self.status.clone()
        }
    }
}

/// Publishes a [`MemberReport`] regularly, forever.
pub(super) async fn monitor_members(handle: &ServerHandle, home: &Home) {
    let (bound, policy) =
        (handle.get_config().get_freshness_bound(), handle.get_config().build_vote_policy());
    let path = home.get_data_directory().join(OBSERVATIONS_FILE_NAME);
    let (mut stored, mut stored_at) = (read_observations(path.clone()).await, read_clock());
    let mut observer = MemberObserver::new(stored.clone(), bound);
    let _ = handle.0.control_state.subscribe().wait_for(Option::is_some).await;
    loop {
        if let Some(state) = handle.get_control_state() {
            let (consensus, own_index) = (handle.get_consensus_status(), handle.get_member_index());
            let sample = DagSample {
                configuration_number: consensus.configuration_number,
                latest_rounds: &consensus.latest_rounds,
                present_members: consensus.follower_peers | own_index.into_iter().collect(),
                is_complete: handle.is_log_current() && !consensus.is_follower,
            };
            observer.add_sample(read_clock(), &sample, &state, &policy);
            let observations = observer.collect_confirmed_observations();
            let is_due = read_clock() >= stored_at + bound * STORE_INTERVAL_FACTOR;
            if is_due && observer.is_confirmed() && observations != stored {
                (stored, stored_at) = (observations.clone(), read_clock());
                write_observations(path.clone(), &stored);
            }
            let active_members = observer.get_active_members();
            let report = build_report(handle, &state, &policy, observations, active_members);
            handle.0.member_report.send_replace(Some(Arc::new(report)));
        }
        tokio::time::sleep((bound / SAMPLES_PER_FRESHNESS_BOUND).min(Duration::from_secs(1))).await;
    }
}

fn build_report(
    handle: &ServerHandle,
    state: &ControlState,
    policy: &VotePolicy,
    observations: Observations,
    active_members: ServerSet,
) -> MemberReport {
    let (configuration, consensus) = (state.get_configuration(), handle.get_consensus_status());
    let own = handle.get_member_id().and_then(|id| Some((id, configuration.find_member(&id)?)));
    let absent_ms = own.map(|_| observations.absent_ms.clone()).unwrap_or_default();
    let absent = configuration.iter_members().filter(|(_, it)| absent_ms.contains_key(&it.id));
    let absent: ServerSet = absent.map(|(index, _)| index).collect();
    let excluded = consensus.exclusions.iter().filter(|it| {
        consensus.configuration_number == configuration.number
            && it.excluded_until > consensus.round
    });
    let max_faulty_count = configuration.get_committee().get_max_faulty();
    let proposals = state.get_proposals().values();
    let status = MembershipStatus {
        max_faulty_count,
        absent_member_count: None,
        fault_margin: None,
        protocol_version: configuration.protocol_version,
        highest_version: MAX_PROTOCOL_VERSION,
        upgraded_member_count: state
            .count_members_with_version(configuration.protocol_version.saturating_add(1)),
        open_proposal_count: (proposals.clone())
            .filter(|it| it.progress.is_voting() || it.progress.is_passed())
            .count(),
        unvoted_proposal_count: own
            .map_or(0, |(_, index)| proposals.filter(|it| it.lacks_vote(index)).count()),
        waiting_reason: find_waiting_reason(state),
    };
    let policy_vote = own.and_then(|(id, _)| policy.select_next_vote(state, &id, &observations));
    MemberReport {
        status,
        configuration_number: own.map(|_| configuration.number),
        absent_ms,
        absent_members: absent,
        active_members,
        excluded_members: excluded.map(|it| it.author).collect(),
        policy_vote,
    }
}

async fn read_observations(path: PathBuf) -> Observations {
    let read = move || {
        let result = path.exists().then(|| read_json(&path, "file of observations"))?;
        result.inspect_err(|error| tracing::warn!("absences start at zero: {error:#}")).ok()
    };
    tokio::task::spawn_blocking(read).await.ok().flatten().unwrap_or_default()
}

/// Does not wait for the write, so that a stalled disk delays no sample.
fn write_observations(path: PathBuf, observations: &Observations) {
    let bytes = serde_json::to_vec(observations).expect("the keys are strings");
    tokio::task::spawn_blocking(move || {
        if let Err(error) = replace_file(&path, &bytes[..]) {
            tracing::warn!(%error, "cannot write data/{OBSERVATIONS_FILE_NAME}");
        }
    });
}
