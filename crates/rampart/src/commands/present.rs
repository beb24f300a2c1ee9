//! `rampart present`.

use super::connection::retry_first_requests;
use crate::files::read_text;
use crate::output::{Output, print_diagnostic};
use anyhow::{Context, Result, anyhow};
use clap::Args;
use rampart_client::{ClientError, ServerClient, escape_text};
use rampart_types::api::{ErrorCode, EvidenceOutcome, extract_certificates};
use rampart_types::{CommitCertificate, CommitIndex, Position, encode};
use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const VOID_EXIT_CODE: u8 = 3;
const PENDING_EXIT_CODE: u8 = 4;

/// The arguments of `rampart present`.
#[derive(Args)]
pub struct PresentArguments {
    /// A server's API, such as http://127.0.0.1:7101
    #[arg(long, value_name = "URL", value_parser = ServerClient::new)]
    server: ServerClient,
    /// Receipts, certificates, or saved replies that hold them; - for standard input
    #[arg(value_name = "FILE", required = true)]
    paths: Vec<PathBuf>,
}

#[derive(serde::Serialize)]
struct PresentedCertificate {
    file: String,
    commit_index: CommitIndex,
    log_size: Position,
    outcome: EvidenceOutcome,
}

/// Returns the distinct, unverified certificates in the file at `path`, at least one.
pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CommitCertificate>> {
    let mut certificates = extract_certificates(&read_text(path)?)
        // The error can quote a field name, whose line breaks must not start a line of output.
        .map_err(|error| anyhow!(escape_text(&error.to_string())))
        .with_context(|| format!("cannot use {}", path.display()))?;
    let mut encodings = HashSet::new();
    certificates.retain(|certificate| encodings.insert(encode(certificate)));
    Ok(certificates)
}

/// Presents each certificate of the files to a server, and prints the outcomes.
pub async fn run_present(arguments: PresentArguments, output: Output) -> Result<ExitCode> {
    let mut certificates = Vec::new();
    for path in &arguments.paths {
        certificates.extend(read_certificates(path)?.into_iter().map(|it| (path, it)));
    }
    // A server stores only the highest pending certificate, so the others need no write after it.
    certificates.sort_by_key(|(_, it)| std::cmp::Reverse(it.checkpoint.commit_index));
    let (mut results, mut refusals) = (Vec::new(), Vec::new());
    for (path, certificate) in certificates {
        let (file, checkpoint) = (path.display().to_string(), certificate.checkpoint);
        let reply = retry_first_requests(async || {
            Ok(arguments.server.present_evidence(&certificate).await?)
        })
        .await;
        let outcome = match reply.with_context(|| format!("cannot present {file}")) {
            Ok(reply) => reply.body.outcome,
            // A log that has lost a change of keys can verify only the certificate of that change.
            Err(error) if is_invalid_request(&error) => {
                refusals.push(error);
                continue;
            }
            Err(error) => return Err(error),
        };
        let (commit_index, log_size) = (checkpoint.commit_index, checkpoint.log_size);
        results.push(PresentedCertificate { file, commit_index, log_size, outcome });
    }
    if !refusals.is_empty() && results.iter().all(|it| it.outcome == EvidenceOutcome::Consistent) {
        return Err(refusals.remove(0));
    }
    refusals.iter().for_each(|error| print_diagnostic(format_args!("warning: {error:#}")));
    let lines: Vec<_> = results.iter().map(describe_result).collect();
    output.print_result(&serde_json::json!({ "certificates": results }), lines.join("\n"))?;
    let has_outcome = |outcome| results.iter().any(|result| result.outcome == outcome);
    Ok(if has_outcome(EvidenceOutcome::Conflicting) || has_outcome(EvidenceOutcome::Outdated) {
        VOID_EXIT_CODE.into()
    } else if has_outcome(EvidenceOutcome::Pending) {
        PENDING_EXIT_CODE.into()
    } else {
        ExitCode::SUCCESS
    })
}

fn is_invalid_request(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(ClientError::get_code) == Some(ErrorCode::InvalidRequest)
}

fn describe_result(result: &PresentedCertificate) -> String {
    let meaning = match result.outcome {
        EvidenceOutcome::Consistent => "consistent; the server's log has them",
        EvidenceOutcome::Outdated => {
            "outdated; a resume has voided some of them, or retired keys have signed another log, \
             unless the server is still catching up"
        }
        EvidenceOutcome::Pending => {
            "pending; the server signs no checkpoint until its log has reached the certificate"
        }
        EvidenceOutcome::Conflicting => {
            "conflicting; the log has forked, and the server has halted"
        }
    };
    format!("{}, entries up to position {}: {meaning}", result.file, result.log_size)
}
