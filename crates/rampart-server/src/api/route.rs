//! The API's paths, with the class and the handler of each.

use super::reply::{self, ApiResult, Headers, Reply};
use super::request::{Request, RequestHead};
use super::shares::RequestClass;
use super::{
    Api, dashboard, erasures, events, evidence, membership, metrics, order_gate, pages, reads,
    status, stream, stripes, sync,
};
use http::{Method, Uri};
use rampart_types::api::{
    ErrorCode, ErrorReply, MAX_BULK_REQUEST_BYTES, MAX_EVIDENCE_REQUEST_BYTES,
    MAX_JSON_REQUEST_BYTES,
};
use serde::Deserialize;
use std::sync::Arc;

/// What a request's method and path select.
#[derive(Clone, Copy)]
pub(super) enum Route {
    Submission,
    Evidence,
    Sync,
    Event,
    Entries,
    EntryStream,
    Checkpoint,
    CheckpointStream,
    InclusionProof,
    ConsistencyProof,
    AbsenceStatement,
    Day,
    Stripe,
    Account,
    Status,
    Diagnostics,
    Genesis,
    Configurations,
    HandoverProof,
    Members,
    Proposals,
    Erasures,
    OrderProofs,
    Liveness,
    Readiness,
    Metrics,
    Dashboard(&'static dashboard::File),
    Preflight,
    UnknownPath,
    WrongMethod,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

impl Route {
    pub fn select(method: &Method, uri: &Uri) -> Self {
        match (Self::select_by_path(uri.path()), method) {
            (_, &Method::OPTIONS) => Self::Preflight,
            (Self::UnknownPath, _) => Self::UnknownPath,
            (route @ (Self::Submission | Self::Evidence | Self::Sync), &Method::POST) => route,
            (Self::Submission | Self::Evidence | Self::Sync, _) => Self::WrongMethod,
            (route, &Method::GET | &Method::HEAD) => route,
            _ => Self::WrongMethod,
        }
    }

    fn select_by_path(path: &str) -> Self {
        match path.rsplit_once('/').unwrap_or_default() {
            ("/v1", "events") => Self::Submission,
            ("/v1/events", id) if !id.is_empty() => Self::Event,
            ("/v1/accounts", key) if !key.is_empty() => Self::Account,
            ("/v1/days", day) if !day.is_empty() => Self::Day,
            ("/v1/stripes", index) if !index.is_empty() => Self::Stripe,
            ("/v1", "evidence") => Self::Evidence,
            ("/v1", "sync") => Self::Sync,
            ("/v1", "entries") => Self::Entries,
            ("/v1", "stream") => Self::EntryStream,
            ("/v1", "checkpoint") => Self::Checkpoint,
            ("/v1/checkpoint", "stream") => Self::CheckpointStream,
            ("/v1/proofs", "inclusion") => Self::InclusionProof,
            ("/v1/proofs", "consistency") => Self::ConsistencyProof,
            ("/v1/proofs", "absence") => Self::AbsenceStatement,
            ("/v1/proofs", "orders") => Self::OrderProofs,
            ("/v1/proofs", "handover") => Self::HandoverProof,
            ("/v1", "erasures") => Self::Erasures,
            ("/v1", "status") => Self::Status,
            ("/v1", "diagnostics") => Self::Diagnostics,
            ("/v1", "genesis") => Self::Genesis,
            ("/v1", "configurations") => Self::Configurations,
            ("/v1", "members") => Self::Members,
            ("/v1", "proposals") => Self::Proposals,
            ("", "livez") => Self::Liveness,
            ("", "readyz") => Self::Readiness,
            ("", "metrics") => Self::Metrics,
            _ => dashboard::find_file(path).map_or(Self::UnknownPath, Self::Dashboard),
        }
    }

    /// Returns whether the route is below `/v1/` and its handler reads no query string.
    fn has_no_parameters(self) -> bool {
        use Route::*;
        matches!(
            self,
            Evidence
                | Event
                | Checkpoint
                | CheckpointStream
                | Day
                | Account
                | Status
                | Diagnostics
                | Genesis
                | Members
                | Proposals
                | Erasures
        )
    }

    /// Returns whether a reply can have bodies that the request has not supplied. For `Sync`
    /// that depends on its message, which the handler checks.
    fn has_bodies(self) -> bool {
        use Route::*;
        matches!(self, Event | Entries | EntryStream | InclusionProof | Stripe)
    }

    /// Returns the size limit of the request's body, or `None` if the route takes no body.
    pub fn get_max_body_bytes(self, head: &RequestHead) -> Option<usize> {
        match self {
            Self::Submission if head.is_bulk => Some(MAX_BULK_REQUEST_BYTES),
            Self::Submission => Some(MAX_JSON_REQUEST_BYTES),
            Self::Evidence => Some(MAX_EVIDENCE_REQUEST_BYTES),
            Self::Sync => Some(sync::MAX_REQUEST_BYTES),
            _ => None,
        }
    }

    pub fn select_class(self, api: &Api, head: &RequestHead) -> RequestClass {
        match self {
            Self::Submission => RequestClass::Write,
            Self::EntryStream | Self::CheckpointStream => RequestClass::Stream,
            Self::Sync => sync::select_class(api, head),
            Self::Entries if pages::is_live_page(api, head) => RequestClass::LivePage,
            Self::Entries
            | Self::Day
            | Self::Stripe
            | Self::Diagnostics
            | Self::Genesis
            | Self::Evidence
            | Self::Members
            | Self::Erasures
            | Self::Proposals => RequestClass::History,
            Self::Status | Self::Liveness | Self::Readiness | Self::Metrics => RequestClass::Health,
            // A browser's submission waits for its preflight.
            Self::Preflight if head.uri.path() == "/v1/events" => RequestClass::Write,
            _ => RequestClass::PointRead,
        }
    }
}

/// Runs the handler of the route of `request`.
pub(super) async fn run_handler(api: &Arc<Api>, request: &mut Request) -> ApiResult {
    if request.route.has_no_parameters() {
        request.head.parse_query::<NoParameters>()?;
    }
    if request.route.has_bodies() {
        order_gate::wait_for_orders(api).await?;
    }
    match request.route {
        Route::Submission => events::submit_events(api, request).await,
        Route::Evidence => evidence::present_evidence(api, request).await,
        Route::Sync => sync::answer_request(api, request).await,
        Route::Event => events::get_event(api, request).await,
        Route::Entries => pages::get_entries(api, request).await,
        Route::EntryStream => stream::stream_entries(api, request),
        Route::Checkpoint => Ok(reads::get_checkpoint(api)),
        Route::CheckpointStream => Ok(stream::stream_checkpoints(api, request)),
        Route::InclusionProof => reads::get_inclusion_proof(api, request).await,
        Route::ConsistencyProof => reads::get_consistency_proof(api, request).await,
        Route::AbsenceStatement => reads::get_absence_statement(api, request).await,
        Route::Day => reads::get_day(api, request).await,
        Route::Stripe => stripes::get_stripe(api, request).await,
        Route::Account => reads::get_account(api, request).await,
        Route::Status => Ok(status::get_status(api)),
        Route::Diagnostics => status::get_diagnostics(api, request).await,
        Route::Genesis => status::get_genesis(api, request).await,
        Route::Configurations => membership::get_configurations(api, request).await,
        Route::HandoverProof => membership::get_handover_proof(api, request).await,
        Route::Members => membership::get_members(api, request).await,
        Route::Proposals => membership::get_proposals(api, request).await,
        Route::Erasures => erasures::get_erasures(api, request).await,
        Route::OrderProofs => erasures::get_order_proofs(api, request).await,
        Route::Liveness => Ok(status::get_liveness(api)),
        Route::Readiness => Ok(status::get_readiness(api)),
        Route::Metrics => Ok(metrics::get_metrics(api)),
        Route::Dashboard(file) => Ok(file.build_reply(api.handle.get_label())),
        Route::Preflight => Ok(reply::build_preflight_reply(api.handle.get_label())),
        Route::UnknownPath => Err(ErrorReply::new(ErrorCode::NotFound, "the API has no such path")),
        Route::WrongMethod => {
            let headers: Headers = match Route::select_by_path(request.head.uri.path()) {
                Route::Submission | Route::Evidence | Route::Sync => &[("Allow", "POST, OPTIONS")],
                _ => &[("Allow", "GET, HEAD, OPTIONS")],
            };
            let error = ErrorCode::MethodNotAllowed.into();
            Ok(Reply { headers, ..reply::build_error(api.handle.get_label(), error) })
        }
    }
}
