//! `POST /v1/evidence`: compares a client's certificate with the log (R7).

use super::Api;
use super::reply::{self, ApiResult};
use super::request::{Request, build_request_error};
use super::shares::Lease;
use http::StatusCode;

use rampart_core::ledger::{LedgerInput, assess_evidence, follows_empty_commits};
use rampart_types::api::{
    ErrorCode, ErrorReply, EvidenceOutcome, EvidenceReply, ServerState, extract_certificates,
};
use rampart_types::{Checkpoint, CommitCertificate, ConfigurationChain};
use std::{slice, sync::Arc, time::Duration};

/// A BLS verification takes about as long as reading this many entries. The fair queue of history
/// charges that to the connection, so a flood gets one connection's share of low-priority threads.
const VERIFICATION_COST_ENTRY_COUNT: usize = 1024;
/// The largest body takes about as long to decode as reading this many entries.
const DECODING_COST_ENTRY_COUNT: usize = 128;
/// The time in which the ledger must have halted, or stored or reached the certificate.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Answers once the outcome is durable.
pub(super) async fn present_evidence(api: &Arc<Api>, request: &mut Request) -> ApiResult {
    let body = std::mem::replace(&mut request.body, Ok(Vec::new()))?;
    let lease = &request.lease;
    let decode = move |_: &_| Ok(decode_body(&body));
    let certificate =
        api.read_entries(lease.class, lease, DECODING_COST_ENTRY_COUNT, decode).await??;
    let outcome = match is_beyond_chain(api, certificate.checkpoint).await {
        true => EvidenceOutcome::Pending,
        false => present_certificate(api, lease, certificate).await?,
    };
    Ok(reply::build_json(api.handle.get_label(), StatusCode::OK, EvidenceReply { outcome }))
}

fn decode_body(body: &[u8]) -> Result<CommitCertificate, ErrorReply> {
    let text = crate::files::decode_text(body)
        .map_err(|error| build_request_error(format!("request body is not text: {error}")))?;
    let certificates = extract_certificates(&text).map_err(build_request_error)?;
    let [certificate] = <[_; 1]>::try_from(certificates).map_err(|certificates| {
        let count = certificates.len();
        build_request_error(format!("request body has {count} certificates; expected 1"))
    })?;
    Ok(certificate)
}

/// Returns whether this server lags, and `checkpoint` may name members that it does not know yet. A
/// `current` server learns of them, or stops being current, within the freshness bound.
async fn is_beyond_chain(api: &Api, checkpoint: Checkpoint) -> bool {
    let is_unknown = || {
        let head = api.handle.get_view().certificate.map(|it| it.checkpoint.commit_index);
        Some(checkpoint.commit_index) > head
            && !api.handle.get_chain().has_committee(&checkpoint.committee_digest)
    };
    let wait_for_state = async {
        while is_unknown() && api.handle.get_label().state == ServerState::Current {
            tokio::time::sleep(LEDGER_POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(LEDGER_TIMEOUT, wait_for_state).await.is_ok() && is_unknown()
}

async fn present_certificate(
    api: &Api,
    lease: &Arc<Lease>,
    certificate: CommitCertificate,
) -> Result<EvidenceOutcome, ErrorReply> {
    let (chain, checkpoint) = (api.handle.get_chain(), certificate.checkpoint);
    let verify = move |_: &_| Ok(verify_certificate(&chain, certificate));
    let (certificate, is_fork_evidence) =
        api.read_entries(lease.class, lease, VERIFICATION_COST_ENTRY_COUNT, verify).await??;
    let is_retired = checkpoint.committee_digest != api.handle.get_configuration().committee_digest;
    match assess_checkpoint(api, lease, checkpoint).await? {
        // Retired keys may have been stolen, so they alone must not stop this server (M10).
        EvidenceOutcome::Conflicting if is_retired && !is_fork_evidence => {
            Ok(EvidenceOutcome::Outdated)
        }
        EvidenceOutcome::Pending if is_retired => Ok(EvidenceOutcome::Pending),
        EvidenceOutcome::Pending | EvidenceOutcome::Conflicting => {
            api.handle.0.inboxes.ledger.push(LedgerInput::Evidence(Box::new(certificate)).into());
            let wait =
                tokio::time::timeout(LEDGER_TIMEOUT, wait_for_ledger(api, lease, checkpoint));
            wait.await.map_err(|_| build_unavailable_error("its ledger does not respond"))?
        }
        outcome => Ok(outcome),
    }
}

/// Returns the valid `certificate`, and whether it [is evidence of a fork](ConfigurationChain::is_fork_evidence).
fn verify_certificate(
    chain: &ConfigurationChain,
    certificate: CommitCertificate,
) -> Result<(CommitCertificate, bool), ErrorReply> {
    if chain.is_fork_evidence(&certificate) {
        return Ok((certificate, true));
    }
    chain.verify_certificate(&certificate).map_err(|error| {
        let hint = match chain.has_committee(&certificate.checkpoint.committee_digest) {
            true => "",
            false => {
                "; if it is this federation's, the log has lost a change of members or keys, \
                 so also present a reply of /v1/configurations from before the loss"
            }
        };
        build_request_error(format!(
            "the certificate is not valid in this federation: {error}{hint}"
        ))
    })?;
    Ok((certificate, false))
}

async fn assess_checkpoint(
    api: &Api,
    lease: &Arc<Lease>,
    checkpoint: Checkpoint,
) -> Result<EvidenceOutcome, ErrorReply> {
    let (epoch, is_mirror) = (api.handle.get_federation().epoch, api.handle.uses_upstreams());
    api.read_history(lease.class, lease, 0, move |log| {
        let head = log.get_head().map(|head| head.certificate.checkpoint);
        let is_reached = is_mirror && follows_empty_commits(checkpoint, head);
        assess_evidence(checkpoint, epoch, head, |size| {
            Ok(log.read_subtree_hashes(slice::from_ref(&(0..size.0)))?[0])
        })
        .map(|it| {
            if it == EvidenceOutcome::Pending && is_reached {
                EvidenceOutcome::Consistent
            } else {
                it
            }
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
        let head = api.handle.get_view().certificate.map(|it| it.checkpoint);
        let is_reached = head.is_some_and(covers)
            || (api.handle.uses_upstreams() && follows_empty_commits(checkpoint, head));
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
