//! `rampart sign`.

use super::connection::{ConnectionArguments, retry_first_requests};
use super::keygen::read_key_file;
use crate::output::print_line;
use anyhow::Result;
use clap::{
    Args,
    builder::{PossibleValuesParser, TypedValueParser},
};
use rampart_client::RetryConfig;
use rampart_types::{EventKind, api::JsonEvent};
use std::{ffi::OsString, path::PathBuf};

/// The arguments of `rampart sign`.
#[derive(Args)]
pub struct SignArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The account's key file
    #[arg(long = "key", value_name = "FILE")]
    key_path: PathBuf,
    /// What the event does
    #[arg(long, value_parser = build_kind_parser())]
    kind: EventKind,
    /// The event's body, at most 16 KiB [default: empty]
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    body: Option<OsString>,
}

/// Prints a signed event as JSON.
pub async fn run_sign(arguments: SignArguments) -> Result<()> {
    let account = read_key_file(&arguments.key_path)?;
    let body = arguments.body.unwrap_or_default().into_encoded_bytes();
    let event = retry_first_requests(async || {
        let client = arguments.connection.connect(RetryConfig::default()).await?;
        Ok(client.sign_event(&account, arguments.kind, &body).await?)
    })
    .await?;
    print_line(serde_json::to_string(&JsonEvent::from(&event))?)
}

/// Returns the parser of `--kind`, which takes the names that JSON uses.
pub(super) fn build_kind_parser() -> impl TypedValueParser<Value = EventKind> {
    PossibleValuesParser::new(["registration", "vote", "post", "moderation"])
        .try_map(|name| serde_json::from_value(name.into()))
}
