//! `GET /v1/configurations`, `/v1/proofs/handover`, `/v1/members` and `/v1/proposals`.

use super::reply::ApiResult;
use super::request::Request;
use super::snapshot::Snapshot;
use super::{Api, MemberReport};
use rampart_core::ledger::control::{self, ControlState, Progress, Proposal, Stage};
use rampart_storage::LogReader;
use rampart_types::api::{
    ChangeStatus, ConfigurationsReply, MemberStatus, MembersReply, ProgressStatus, ProposalStatus,
    ProposalsReply, RequestStatus, StageName,
};
use rampart_types::crypto::ceremony::{Descriptor, Signed};
use rampart_types::{
    Action, ConfigurationNumber, Digest, EventId, MemberId, ServerSet, Transition,
    TransitionHeader, encode,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A page of the chain ends with the element that reaches this encoded size.
const MAX_CHAIN_PAGE_BYTES: usize = 256 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChainParameters {
    #[serde(default)]
    after: ConfigurationNumber,
}

pub(super) async fn get_configurations(api: &Arc<Api>, request: &Request) -> ApiResult {
    let ChainParameters { after } = request.head.parse_query()?;
    let snapshot = Snapshot::capture(&api.handle);
    let state = snapshot.get_control_state()?;
    let read_page = move |log: &LogReader| {
        let changes = state.get_activated_changes();
        let mut configuration_number = ConfigurationNumber(changes.len() as u32);
        let (mut configurations, mut byte_count) = (Vec::new(), 0);
        for activated in changes.iter().skip(after.0 as usize) {
            let Some(transition) = log.read_transition(activated)? else {
                // The chain ends here until a peer has supplied the certificate.
                configuration_number = activated.change.number - 1;
                break;
            };
            byte_count += encode(&transition).len();
            configurations.push(transition);
            if byte_count >= MAX_CHAIN_PAGE_BYTES {
                break;
            }
        }
        let reply = ConfigurationsReply { configuration_number, configurations };
        Ok(snapshot.build_json(&reply))
    };
    api.read_log(&request.lease, read_page).await
}

/// Replies with the header of the first transition after configuration `after` that changes members or keys.
pub(super) async fn get_handover_proof(api: &Arc<Api>, request: &Request) -> ApiResult {
    let ChainParameters { after } = request.head.parse_query()?;
    let snapshot = Snapshot::capture(&api.handle);
    let (state, genesis_digest) =
        (snapshot.get_control_state()?, Digest(api.handle.get_federation().id.0));
    let read_header = move |log: &LogReader| {
        let changes = state.get_activated_changes();
        let handover =
            changes.iter().skip(after.0 as usize).find(|it| it.change.dealings_digest.is_some());
        let transition = handover.map(|it| log.read_transition(it)).transpose()?.flatten();
        let Some(Transition { change, digests, certificate }) = transition else {
            let message = format!(
                "this server has no certified change of members or keys after configuration {after}"
            );
            return Ok(snapshot.build_not_found(message));
        };
        let next_digest = (changes.iter().take(change.number.0 as usize))
            .fold(genesis_digest, |digest, it| it.change.compute_digest(&digest));
        Ok(snapshot.build_json(TransitionHeader { next_digest, digests, certificate }))
    };
    api.read_log(&request.lease, read_header).await
}

pub(super) async fn get_members(api: &Arc<Api>, request: &Request) -> ApiResult {
    let peers = api.handle.list_peers().into_iter().filter(|peer| peer.is_connected);
    let connected = peers.map(|peer| peer.index).chain(api.handle.get_member_index()).collect();
    let report = api.handle.get_member_report();
    let shards = api.handle.get_ledger_status().shards;
    let describe = move |state: &_| describe_members(state, connected, shards, &report);
    describe_state(api, request, describe).await
}

pub(super) async fn get_proposals(api: &Arc<Api>, request: &Request) -> ApiResult {
    describe_state(api, request, describe_proposals).await
}

/// Encodes the result of `describe` on a pool thread. The state is that at the label.
async fn describe_state<T: Serialize>(
    api: &Arc<Api>,
    request: &Request,
    describe: impl FnOnce(&ControlState) -> T + Send + 'static,
) -> ApiResult {
    let snapshot = Snapshot::capture(&api.handle);
    let state = snapshot.get_control_state()?;
    let build_reply = move || snapshot.build_json(describe(&state));
    api.read_log(&request.lease, move |_| Ok(build_reply())).await
}

fn describe_members(
    state: &ControlState,
    connected: ServerSet,
    shards: rampart_core::ledger::ShardStatus,
    report: &MemberReport,
) -> MembersReply {
    let configuration = state.get_configuration();
    let members = configuration.iter_members().map(|(index, member)| {
        let announcement = state.get_announcement(&member.identity_key);
        let absent_ms = report.absent_ms.get(&member.id).copied().unwrap_or(0);
        let complete_configuration = state.iter_retained_configurations().next();
        let is_new = complete_configuration.is_some_and(|it| it.find_member(&member.id).is_none());
        let lacks_shards = (is_new
            && state.find_missing_holding_record(&member.identity_key).is_some())
            || (shards.configuration_number == configuration.number
                && shards.members_without_shards.contains(index));
        MemberStatus {
            index,
            member: member.clone(),
            address: announcement.and_then(|it| it.address.clone()),
            highest_version: announcement
                .map_or(rampart_types::GENESIS_PROTOCOL_VERSION, |it| it.highest_version),
            is_connected: connected.contains(index),
            absent_ms,
            absent_days: state.convert_to_days(absent_ms),
            lacks_shards: Some(lacks_shards),
        }
    });
    MembersReply {
        configuration_number: configuration.number,
        protocol_version: configuration.protocol_version,
        is_dormant: state.is_dormant(),
        parameters: configuration.parameters.clone(),
        members: members.collect(),
    }
}

fn describe_proposals(state: &ControlState) -> ProposalsReply {
    let mut proposals: Vec<_> = state.get_proposals().iter().collect();
    proposals.sort_by_key(|(_, proposal)| proposal.progress.queued_at.position);
    let proposals = proposals.into_iter().map(|(member_id, proposal)| ProposalStatus {
        progress: describe_proposal(state, member_id, proposal),
        actions: proposal.actions.to_vec(),
        yes_votes: proposal.yes_votes.iter().collect(),
        no_votes: proposal.no_votes.iter().collect(),
    });
    let mut requests: Vec<_> = state.get_requests().iter().collect();
    requests.sort_by_key(|(_, request)| request.progress.queued_at.position);
    let requests = requests.into_iter().map(|(member_id, request)| RequestStatus {
        progress: describe_request(state, member_id, request),
        action: (*request.action).clone(),
    });
    ProposalsReply {
        quorum: state.get_configuration().get_committee().get_quorum(),
        proposals: proposals.collect(),
        requests: requests.collect(),
        pending_change: state.get_pending_change().map(|pending| ChangeStatus {
            id: pending.id,
            start_position: pending.start_position,
            abort_day: pending.abort_day,
            change: (*pending.change).clone(),
        }),
    }
}

fn describe_proposal(state: &ControlState, id: &MemberId, proposal: &Proposal) -> ProgressStatus {
    let silent_actions = proposal.actions.iter().filter(|action| state.lacks_announcement(action));
    let silent = silent_actions.filter_map(Action::get_descriptor);
    describe_progress(state, proposal.id, id, &proposal.progress, silent)
}

fn describe_request(
    state: &ControlState,
    id: &MemberId,
    request: &control::Request,
) -> ProgressStatus {
    let silent = request.action.get_descriptor().filter(|it| state.get_announced_id(it).is_none());
    describe_progress(state, request.id, id, &request.progress, silent)
}

/// Returns what the pending change, or else the oldest queued proposal or request, waits for.
pub(super) fn find_waiting_reason(state: &ControlState) -> Option<String> {
    if state.get_pending_change().is_some() {
        return Some(describe_pending_change(state));
    }
    let proposals = (state.get_proposals().iter())
        .filter(|(_, it)| it.progress.is_passed())
        .map(|(id, it)| (it.progress.queued_at.position, describe_proposal(state, id, it)));
    let requests = (state.get_requests().iter())
        .filter(|(_, it)| it.progress.is_passed())
        .map(|(id, it)| (it.progress.queued_at.position, describe_request(state, id, it)));
    Some(proposals.chain(requests).min_by_key(|(position, _)| *position)?.1.reason)
}

/// Returns what the pending change of `state` waits for.
fn describe_pending_change(state: &ControlState) -> String {
    let configuration = state.get_configuration();
    let pending = state.get_pending_change().expect("a proposal or request is pending");
    if let Some(hazard) = state.find_pending_hazard() {
        return format!("this server refuses to activate it, so vote no on it: {hazard}");
    }
    if let Some(generation) = &pending.key_generation {
        let committee = generation.get_configuration().get_committee();
        return match generation.get_selected() {
            None => format!(
                "it waits for {} dealings of the new coin key that {} of the next members have approved; it has {}",
                committee.get_weak_quorum(),
                committee.get_quorum(),
                generation.count_qualified_dealings()
            ),
            Some(_) => format!(
                "it waits for {} of the next members to have their coin shares and links; {} are ready",
                committee.get_quorum(),
                pending.ready_members.len()
            ),
        };
    }
    format!(
        "it waits for {} members that are current and implement protocol version {}; {} are ready",
        configuration.get_committee().get_quorum(),
        pending.change.protocol_version,
        pending.ready_members.len()
    )
}

fn describe_progress<'a>(
    state: &ControlState,
    id: EventId,
    member_id: &MemberId,
    progress: &Progress,
    silent_descriptors: impl IntoIterator<Item = &'a Signed<Descriptor>>,
) -> ProgressStatus {
    let configuration = state.get_configuration();
    let silent_names: Vec<_> = silent_descriptors.into_iter().map(|it| &it.content.name).collect();
    let (stage, reason) = match &progress.stage {
        Stage::Voting | Stage::Reopened => {
            let quorum = configuration.get_committee().get_quorum();
            (StageName::Voting, format!("it waits for {quorum} yes votes"))
        }
        Stage::Queued if !silent_names.is_empty() => {
            let reason = format!(
                "it waits for the announcements of {silent_names:?}; each must run with this \
                 federation's genesis, and be reachable at the address of its descriptor"
            );
            (StageName::Queued, reason)
        }
        Stage::Queued if state.get_pending_change().is_some() => {
            (StageName::Queued, "it waits for the end of the pending change".to_owned())
        }
        Stage::Queued if !state.is_assignment_complete() => {
            let reason = "it waits until a quorum stores the data of the last change of members \
                          (the churn limit)";
            (StageName::Queued, reason.to_owned())
        }
        Stage::Queued => {
            (StageName::Queued, "it waits for the next day's change of requests".to_owned())
        }
        Stage::Pending => (StageName::Pending, describe_pending_change(state)),
        Stage::Void(error) => (StageName::Void, error.to_string()),
        Stage::Activated(number) => {
            (StageName::Activated, format!("it is part of configuration {number}"))
        }
    };
    let member =
        configuration.find_member(member_id).map(|it| &configuration.members[it.as_usize()]);
    let member_name = member.map_or("a former member", |it| &it.name).to_owned();
    ProgressStatus {
        id,
        member_id: *member_id,
        member_name,
        stage,
        reason,
        expiry_day: progress.expiry_day,
    }
}
