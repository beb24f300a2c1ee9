//! What a server says about itself: status, diagnostics, genesis and health.

use super::reply::{self, ApiResult, Reply};
use super::{Api, request::Request, snapshot::Snapshot};
use crate::{PEER_PROTOCOL_VERSION, get_version};
use http::StatusCode;
use rampart_core::consensus::Admission;
use rampart_core::protocol::Equivocation;
use rampart_types::api::{
    DEFAULT_SUBMIT_WAIT_MS, DayProgress, Diagnostics, EquivocationProof, ErrorCode, ErrorReply,
    HistoryStatus, Label, Limits, MAX_BULK_EVENT_COUNT, MAX_BULK_REQUEST_BYTES,
    MAX_JSON_REQUEST_BYTES, MAX_PAGE_ENTRY_COUNT, MAX_WAIT_MS, Role, RoundDiagnostics, ServerState,
    Status,
};
use rampart_types::{EventKind, MAX_BODY_BYTES, Parameters, ServerSet, encode};
use std::sync::Arc;

/// The limit on the proofs in one reply. `equivocators` in the status names all authors.
const MAX_EQUIVOCATION_PROOF_COUNT: usize = 64;

pub(super) fn get_status(api: &Api) -> Reply {
    let handle = &api.handle;
    let (federation, snapshot) = (handle.get_federation(), Snapshot::capture(handle));
    let (parameters, committee) =
        (federation.get_parameters(), handle.get_configuration().get_committee());
    let (consensus, ledger) = (handle.get_consensus_status(), handle.get_ledger_status());
    let checkpoint = snapshot.certificate.as_ref().map(|certificate| certificate.checkpoint);
    let equivocators: ServerSet = consensus.exclusions.iter().map(|it| it.author).collect();
    // The ledger's snapshot may still describe the previous day.
    let progress = Some(ledger.day_progress)
        .filter(|progress| progress.day == snapshot.day)
        .unwrap_or_default();
    let day_parameters = handle.get_day_parameters();
    let label = snapshot.get_label();
    let causes = handle.list_causes(label.state);
    // The first agrees with `is_recovering`. The second may be newer, and covers stalls and halts.
    let admissions = [consensus.admission, handle.get_admission()];
    let pending = api.pending.lock();
    let status = Status {
        version: get_version().to_owned(),
        peer_protocol_version: PEER_PROTOCOL_VERSION,
        causes,
        federation_id: federation.id,
        role: handle.get_role(),
        server_index: handle.get_member_index(),
        member_count: committee.get_size(),
        server_count: committee.get_size(),
        configuration_number: match handle.get_role() {
            // Until a DAG has a round, consensus may not know the configuration of the stored log.
            Role::Member => match snapshot.get_control_state() {
                Ok(state) if consensus.round.0 == 0 => {
                    state.get_configuration().number.max(consensus.configuration_number)
                }
                _ => consensus.configuration_number,
            },
            _ => handle.get_configuration().number,
        },
        round: consensus.round,
        commit_index: checkpoint.map(|checkpoint| checkpoint.commit_index).unwrap_or_default(),
        log_root: checkpoint.map(|checkpoint| checkpoint.log_root),
        verified_day: ledger.verified_day.min(snapshot.day),
        staleness_ms: snapshot.get_staleness().map(|staleness| staleness.as_millis() as u64),
        suggested_expiry_position: snapshot.position + parameters.replay_window.div_ceil(2),
        registration_work_bits: get_known_parameters(api)
            .compute_registration_work_bits(handle.get_log_reader().count_day_registrations()),
        is_accepting_events: admissions == [Admission::Open; 2]
            && handle.get_parameters().is_some()
            && !pending.is_full()
            && !ledger.storage.is_full,
        is_recovering: consensus.is_recovering,
        is_follower: consensus.is_follower,
        catch_up_target: ledger.catch_up_target,
        halt_reason: handle.get_halt_reason().map(str::to_owned),
        pending_event_count: pending.get_event_count(),
        peers: handle.count_peers(),
        equivocators: equivocators.iter().collect(),
        day_progress: DayProgress {
            completed_iterations: progress.completed_iterations,
            day_iterations: day_parameters.iterations,
            elapsed_ms: progress.counted_duration.as_millis() as u64,
            day_min_duration_ms: day_parameters.min_duration_ms,
            chain_duration_ms: handle
                .0
                .health
                .chain_speed
                .estimate_duration_ms(day_parameters.iterations),
        },
        submit_latency_ms: api.metrics.get_latency_quantiles(),
        disk: handle.0.health.get_disk_space(),
        history: get_history_status(api),
        storage: handle.get_storage_status(),
        membership: handle.get_membership_status(),
        limits: get_limits(api),
    };
    reply::build_json(label, StatusCode::OK, status)
}

fn get_history_status(api: &Api) -> HistoryStatus {
    let (state, ledger) = (api.handle.get_control_state(), api.handle.get_ledger_status());
    let seals = state.as_ref().map(|state| state.get_seals());
    let sealed_segment_count = seals.map_or(0, |it| it.get_sealed_segment_count());
    let exported_count = match api.handle.get_config().export_url {
        Some(_) => api.handle.0.health.export.get_stored_count(),
        None => sealed_segment_count,
    };
    HistoryStatus {
        sealed_segment_count,
        sealed_position: seals.map(|it| it.get_sealed_size()).unwrap_or_default(),
        encoded_position: ledger.sealing.encoded_size,
        first_indexed_position: api.handle.get_log_reader().get_first_position(),
        missing_table_position: ledger.joining.missing_table_size,
        unmoved_shard_count: api.handle.0.health.shard_store.get_pending_count(),
        unexported_segment_count: sealed_segment_count.saturating_sub(exported_count),
        snapshot: ledger.joining.snapshot,
    }
}

/// Returns the active parameters, or those of the verified chain while damage delays the control state.
fn get_known_parameters(api: &Api) -> Parameters {
    api.handle.get_parameters().unwrap_or_else(|| {
        Parameters::from_map(&api.handle.get_configuration().parameters)
            .unwrap_or_else(|_| api.handle.get_federation().get_parameters().clone())
    })
}

fn get_limits(api: &Api) -> Limits {
    let parameters = get_known_parameters(api);
    let limit_kind = |kind: EventKind| (kind.to_string(), parameters.get_max_body_bytes(kind));
    Limits {
        max_body_bytes: MAX_BODY_BYTES,
        max_body_bytes_by_kind: EventKind::ALL.map(limit_kind).into(),
        max_json_request_bytes: MAX_JSON_REQUEST_BYTES,
        max_bulk_request_bytes: MAX_BULK_REQUEST_BYTES,
        max_bulk_event_count: MAX_BULK_EVENT_COUNT,
        max_page_entry_count: MAX_PAGE_ENTRY_COUNT,
        default_wait_ms: DEFAULT_SUBMIT_WAIT_MS,
        max_wait_ms: MAX_WAIT_MS,
        replay_window: api.handle.get_federation().get_parameters().replay_window,
        max_pending_event_count: api.limits.max_pending_event_count,
        max_connection_count: api.limits.max_connection_count,
        max_subscriber_count: api.limits.max_subscriber_count,
    }
}

pub(super) async fn get_diagnostics(api: &Arc<Api>, request: &Request) -> ApiResult {
    let job_api = api.clone();
    api.read_log(&request.lease, move |_| Ok(build_diagnostics(&job_api))).await
}

fn build_diagnostics(api: &Api) -> Reply {
    let consensus = api.handle.get_consensus_status();
    let recent_rounds = consensus.recent_rounds.iter().map(|summary| RoundDiagnostics {
        round: summary.round,
        authors: summary.authors.iter().collect(),
        committed_leaders: summary.committed_leaders.clone(),
    });
    let equivocations = consensus.equivocations.iter().take(MAX_EQUIVOCATION_PROOF_COUNT);
    let diagnostics = Diagnostics {
        servers: api.handle.list_server_diagnostics(),
        recent_rounds: recent_rounds.collect(),
        equivocations: equivocations.map(convert_equivocation).collect(),
        upstreams: api.handle.0.upstreams.list_diagnostics(),
    };
    reply::build_json(api.handle.get_label(), StatusCode::OK, diagnostics)
}

fn convert_equivocation(equivocation: &Equivocation) -> EquivocationProof {
    let vertices = [&equivocation.first, &equivocation.second];
    EquivocationProof {
        author: equivocation.first.author,
        round: equivocation.first.round,
        digests: vertices.map(|vertex| *vertex.get_digest()),
        vertices: vertices.map(|vertex| hex::encode(encode(vertex))),
    }
}

pub(super) async fn get_genesis(api: &Arc<Api>, request: &Request) -> ApiResult {
    let handle = api.handle.clone();
    let build_reply = move || {
        reply::build_json(handle.get_label(), StatusCode::OK, &handle.get_federation().genesis)
    };
    api.read_log(&request.lease, move |_| Ok(build_reply())).await
}

pub(super) fn get_liveness(api: &Api) -> Reply {
    let is_live = !api.handle.needs_restart();
    build_health_reply(api, api.handle.get_label(), is_live)
}

pub(super) fn get_readiness(api: &Api) -> Reply {
    let label = api.handle.get_label();
    build_health_reply(api, label, label.state == ServerState::Current)
}

fn build_health_reply(api: &Api, label: Label, is_healthy: bool) -> Reply {
    if is_healthy {
        return reply::build_json(label, StatusCode::OK, ());
    }
    let message = describe_state(api, label.state);
    reply::build_error(label, ErrorReply::new(ErrorCode::Unavailable, message))
}

/// Returns the message of a 503 reply, which names the first cause.
pub(super) fn describe_state(api: &Api, state: ServerState) -> String {
    match api.handle.list_causes(state).first() {
        Some(cause) => format!("this server is {state}; {cause}"),
        None => format!("this server is {state}"),
    }
}
