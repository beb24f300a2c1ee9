//! `POST /v1/evidence`: compares a client's certificate with the log (R7).

use super::Api;
use super::reply::{self, ApiResult};
use super::request::{Request, build_request_error};
use super::shares::Lease;
use http::StatusCode;

use rampart_core::ledger::{LedgerInput, assess_evidence};
use rampart_types::api::{
    ErrorCode, ErrorReply, EvidenceOutcome, EvidenceReply, extract_certificates,
};
use rampart_types::{Checkpoint, CommitCertificate, ConfigurationChain};
use std::{slice, sync::Arc, time::Duration};

/// A BLS verification takes about as long as reading this many entries. The fair queue of history
/// charges that to the connection, so a flood gets one connection's share of low-priority threads.
const VERIFICATION_COST_ENTRY_COUNT: usize = 1024;
/// The time in which the ledger must have halted, or stored or reached the certificate.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Answers once the outcome is durable.
pub(super) async fn present_evidence(api: &Arc<Api>, request: &mut Request) -> ApiResult {
    let body = std::mem::replace(&mut request.body, Ok(Vec::new()))?;
    let (lease, chain) = (&request.lease, api.handle.get_chain());
    let verify = move |_: &_| Ok(verify_body(&chain, &body));
    let certificate =
        api.read_entries(lease.class, lease, VERIFICATION_COST_ENTRY_COUNT, verify).await??;
    let checkpoint = certificate.checkpoint;
    let mut outcome = assess_checkpoint(api, lease, checkpoint).await?;
    // Retired keys may have been stolen, so their certificate must not stop this server (M10).
    if outcome != EvidenceOutcome::Consistent
        && checkpoint.committee_digest != api.handle.get_configuration().committee_digest
    {
        outcome = EvidenceOutcome::Outdated;
    }
    if matches!(outcome, EvidenceOutcome::Pending | EvidenceOutcome::Conflicting) {
        api.handle.0.inboxes.ledger.push(LedgerInput::Evidence(Box::new(certificate)).into());
        let result =
            tokio::time::timeout(LEDGER_TIMEOUT, wait_for_ledger(api, lease, checkpoint)).await;
        outcome = result.map_err(|_| build_unavailable_error("its ledger does not respond"))??;
    }
    Ok(reply::build_json(api.handle.get_label(), StatusCode::OK, EvidenceReply { outcome }))
}

fn verify_body(chain: &ConfigurationChain, body: &[u8]) -> Result<CommitCertificate, ErrorReply> {
    let text = crate::files::decode_text(body)
        .map_err(|error| build_request_error(format!("request body is not text: {error}")))?;
    let certificates = extract_certificates(&text).map_err(build_request_error)?;
    let [certificate] = <[_; 1]>::try_from(certificates).map_err(|certificates| {
        let count = certificates.len();
        build_request_error(format!("request body has {count} certificates; expected 1"))
    })?;
    chain.verify_certificate(&certificate).map_err(|error| {
        build_request_error(format!("the certificate is not valid in this federation: {error}"))
    })?;
    Ok(certificate)
}

async fn assess_checkpoint(
    api: &Api,
    lease: &Arc<Lease>,
    checkpoint: Checkpoint,
) -> Result<EvidenceOutcome, ErrorReply> {
    let epoch = api.handle.get_federation().epoch;
    api.read_history(lease.class, lease, 0, move |log| {
        let head = log.get_head().map(|head| head.certificate.checkpoint);
        assess_evidence(checkpoint, epoch, head, |size| {
            Ok(log.read_subtree_hashes(slice::from_ref(&(0..size.0)))?[0])
        })
    })
    .await
}

async fn wait_for_ledger(
    api: &Api,
    lease: &Arc<Lease>,
    checkpoint: Checkpoint,
) -> Result<EvidenceOutcome, ErrorReply> {
    let covers = |other: Checkpoint| other.commit_index >= checkpoint.commit_index;
    loop {
        tokio::time::sleep(LEDGER_POLL_INTERVAL).await;
        let is_halted = api.handle.get_halt_reason().is_some();
        let is_stored = api.handle.get_ledger_status().unreached_checkpoint.is_some_and(covers);
        let is_reached = api.handle.get_view().certificate.is_some_and(|it| covers(it.checkpoint));
        if is_halted || is_stored || is_reached {
            match assess_checkpoint(api, lease, checkpoint).await? {
                EvidenceOutcome::Conflicting if !is_halted => {}
                EvidenceOutcome::Conflicting if !api.handle.0.health.is_halt_durable() => {
                    return Err(build_unavailable_error("it has failed"));
                }
                EvidenceOutcome::Pending if !is_stored => {
                    return Err(build_unavailable_error("it has halted"));
                }
                outcome => return Ok(outcome),
            }
        }
    }
}

fn build_unavailable_error(cause: &str) -> ErrorReply {
    let message = format!("this server cannot record the certificate, because {cause}");
    ErrorReply::new(ErrorCode::Unavailable, message)
}
