//! `rampart submit`.

use super::connection::{ConnectionArguments, retry_transient_failures};
use super::{keygen::read_key_file, sign::build_kind_parser};
use crate::{
    output::{Output, describe_entry, print_diagnostic, print_line},
    saved_output::parse_saved_output,
    signal::ShutdownSignals,
};
use anyhow::{Context, Result, bail};
use clap::{Args, value_parser};
use rampart_client::{ClientError, FederationClient, Refusal, RetryConfig, SubmitOutcome};
use rampart_types::{
    Event, EventError, EventKind,
    api::{ErrorCode, FieldError, JsonEvent},
    crypto::AccountSigner,
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{ffi::OsString, fmt::Display, path::PathBuf, process::ExitCode, time::Duration};
use tokio::time::{Instant, error::Elapsed, timeout, timeout_at};

const REFUSED_EXIT_CODE: u8 = 3;
const UNKNOWN_EXIT_CODE: u8 = 4;

/// The arguments of `rampart submit`.
#[derive(Args)]
pub struct SubmitArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The account's key file
    #[arg(long = "key", value_name = "FILE", required_unless_present = "event_path")]
    key_path: Option<PathBuf>,
    /// What the event does
    #[arg(long, value_parser = build_kind_parser(), required_unless_present = "event_path")]
    kind: Option<EventKind>,
    /// The event's body, at most 16 KiB [default: empty]
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    body: Option<OsString>,
    /// An event from `rampart sign`, or - for standard input; submitting it again is safe
    #[arg(long = "event", value_name = "FILE", conflicts_with_all = ["key_path", "kind", "body"])]
    event_path: Option<PathBuf>,
    /// The time after which the outcome is reported as unknown
    #[arg(long, value_name = "S", default_value_t = 15)]
    #[arg(value_parser = value_parser!(u64).range(1..=86_400))]
    timeout_seconds: u64,
}

/// Submits an event, prints its outcome, and returns the outcome's exit code.
pub async fn run_submit(arguments: SubmitArguments, output: Output) -> Result<ExitCode> {
    let (client, account, mut event) = match prepare_event(arguments).await {
        Ok(prepared) => prepared,
        Err(error) => {
            let Some(code) = classify_refusal(&error) else { return Err(error) };
            return report_refusal(output, code, error);
        }
    };
    let submission = submit_with_enough_work(&client, account.as_ref(), &mut event);
    let outcome = ShutdownSignals::install_unless_ignored()?.run_until_signal(submission).await;
    let interruption = Refusal { code: None, message: "a signal interrupted the wait".into() };
    match outcome.unwrap_or(SubmitOutcome::Unknown(interruption)) {
        SubmitOutcome::Saved(saved) => {
            let receipt = saved.build_receipt();
            let text = serde_json::to_string_pretty(&receipt)?;
            if let Err(error) = output.print_result(&receipt, text) {
                return report_lost_result(&event, error);
            }
            if !output.is_json {
                print_diagnostic(format_args!("Saved: {}", describe_entry(saved.get_entry())));
            }
            Ok(ExitCode::SUCCESS)
        }
        SubmitOutcome::Expired => {
            report_refusal(output, ErrorCode::Expired, ErrorCode::Expired.get_description())
        }
        SubmitOutcome::Refused(refusal) if refusal.code == Some(ErrorCode::Expired) => {
            let message = format!(
                "fewer than f + 1 servers confirm the expiry, so retry with --event and more servers, \
                 and do not sign anew; the unconfirmed reply: {refusal}"
            );
            report_refusal(output, ErrorCode::Unavailable, message)
        }
        SubmitOutcome::Refused(refusal) if refusal.code == Some(ErrorCode::TooLarge) => {
            let (length, kind) = (event.get_body_length(), event.get_kind());
            let message = format!(
                "{refusal}; the body has {length} bytes, and limits.max_body_bytes_by_kind.{kind} \
                 of /v1/status has the limit"
            );
            report_refusal(output, ErrorCode::TooLarge, message)
        }
        SubmitOutcome::Refused(refusal) => {
            report_refusal(output, refusal.code.unwrap_or(ErrorCode::Unavailable), refusal)
        }
        SubmitOutcome::Unknown(cause) => {
            let message = format!(
                "{cause}; the event may still be saved, so retry with --event and do not sign anew"
            );
            print_diagnostic(format_args!("unknown: {message}"));
            // The caller needs the signed event for a retry that cannot take a second position.
            let (id, json_event) = (event.get_id(), JsonEvent::from(&event));
            let result =
                json!({ "outcome": "unknown", "message": message, "id": id, "event": json_event });
            match output.print_result(&result, serde_json::to_string(&json_event)?) {
                Ok(()) => Ok(UNKNOWN_EXIT_CODE.into()),
                Err(error) => report_lost_result(&event, error),
            }
        }
    }
}

/// Submits `event`. With its `account`, replaces it after each verdict `insufficient_work`.
async fn submit_with_enough_work(
    client: &FederationClient,
    account: Option<&AccountSigner>,
    event: &mut Event,
) -> SubmitOutcome {
    let deadline = Instant::now() + client.get_retry_config().submit_timeout;
    let mut outcome = client.submit(event).await;
    while let Some(account) = account.filter(|_| outcome.has_insufficient_work())
        && let Ok(Ok(next)) = timeout_at(deadline, client.sign_with_more_work(account, event)).await
    {
        *event = next;
        let config =
            RetryConfig { submit_timeout: deadline - Instant::now(), ..RetryConfig::default() };
        outcome = client.clone().with_retry_config(config).submit(event).await;
    }
    outcome
}

/// Prints the event on stderr, because the caller has not received an outcome that may be "saved".
fn report_lost_result(event: &Event, error: anyhow::Error) -> Result<ExitCode> {
    print_diagnostic(format_args!(
        "unknown: {error:#}; retry this event with --event, \
         and do not sign anew:\n{}",
        serde_json::to_string(&JsonEvent::from(event))?
    ));
    Ok(UNKNOWN_EXIT_CODE.into())
}

/// Returns a client whose submit timeout is what remains of `--timeout-seconds`, the key and the event.
async fn prepare_event(
    arguments: SubmitArguments,
) -> Result<(FederationClient, Option<AccountSigner>, Event)> {
    let signed_event: Option<JsonEvent> = arguments
        .event_path
        .map(|path| parse_saved_output(&path, "signed event", parse_event))
        .transpose()?;
    let account = arguments.key_path.map(|path| read_key_file(&path)).transpose()?;
    let total_timeout = Duration::from_secs(arguments.timeout_seconds);
    let deadline = Instant::now() + total_timeout;
    let create_retry_config =
        || RetryConfig { submit_timeout: deadline - Instant::now(), ..RetryConfig::default() };
    let body = arguments.body.unwrap_or_default().into_encoded_bytes();
    let prepare = async || {
        let client =
            arguments.connection.connect_with_timeout(total_timeout, create_retry_config()).await?;
        let event = match (&signed_event, &account, arguments.kind) {
            (Some(event), ..) => {
                let event = match event.to_event(&client.get_federation().id) {
                    // That is no refusal: only a saved event has a stub.
                    Err(FieldError::Stub) => bail!(
                        "--event has a stub, which cannot be submitted; check its receipt with \
                         `rampart verify`, or pass the event with its body"
                    ),
                    result => result?,
                };
                if arguments.connection.has_several_servers() {
                    let poll_timeout = (deadline - Instant::now()) / 2;
                    let _ = timeout(poll_timeout, client.select_responsive_server()).await;
                }
                event
            }
            (None, Some(account), Some(kind)) => client.sign_event(account, kind, &body).await?,
            _ => unreachable!("the parser requires --key and --kind without --event"),
        };
        Ok((client.with_retry_config(create_retry_config()), account.clone(), event))
    };
    let preparation = retry_transient_failures(total_timeout, prepare);
    timeout_at(deadline, preparation)
        .await
        .context("no reply of a current server within --timeout-seconds")?
}

/// Parses an event, or the one within an unknown outcome, an entry or a receipt.
fn parse_event(text: &str) -> serde_json::Result<JsonEvent> {
    let json: Value = text.parse()?;
    let pointers = ["/event", "/entry/event", "/receipt/entry/event"];
    match pointers.iter().find_map(|pointer| json.pointer(pointer)) {
        Some(event) if json.get("signature").is_none() => JsonEvent::deserialize(event),
        _ => serde_json::from_str(text),
    }
}

/// Returns the code of a failure before the submission that is a refusal: an event that every
/// server would refuse, or servers that do not answer. Returns `None` for a local error.
fn classify_refusal(error: &anyhow::Error) -> Option<ErrorCode> {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(ClientError::Event(EventError::BodyTooLarge(_))), _)
        | (_, Some(FieldError::Event(EventError::BodyTooLarge(_)))) => Some(ErrorCode::TooLarge),
        (Some(ClientError::Event(_)), _) | (_, Some(_)) => Some(ErrorCode::InvalidEvent),
        (Some(error @ ClientError::Server { .. }), _) => {
            let code = error.get_code().filter(|code| *code != ErrorCode::Expired);
            Some(code.unwrap_or(ErrorCode::Unavailable))
        }
        _ => error.is::<Elapsed>().then_some(ErrorCode::Unavailable),
    }
}

fn report_refusal(output: Output, code: ErrorCode, cause: impl Display) -> Result<ExitCode> {
    print_diagnostic(format_args!("refused: {cause}"));
    if output.is_json {
        // The exit code and stderr report the refusal even if stdout fails.
        let _ =
            print_line(json!({ "outcome": "refused", "code": code, "message": cause.to_string() }));
    }
    Ok(REFUSED_EXIT_CODE.into())
}
