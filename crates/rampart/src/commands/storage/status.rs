//! `rampart storage status`.

use crate::commands::connection::retry_first_requests;
use crate::output::Output;
use anyhow::Result;
use clap::Args;
use indicatif::DecimalBytes;
use rampart_client::ServerClient;
use rampart_types::api::{Labelled, Status};

const NOT_MEASURED: &str = "not measured yet";

/// The arguments of `rampart storage status`.
#[derive(Args)]
pub struct StatusArguments {
    /// A server's API, such as http://127.0.0.1:7101
    #[arg(long, value_name = "URL", value_parser = ServerClient::new)]
    server: ServerClient,
}

/// Prints the disk use of a running server, and the state of its pruning and its shards.
pub async fn run_status(arguments: &StatusArguments, output: Output) -> Result<()> {
    let Labelled { label, body: status } =
        retry_first_requests(async || Ok(arguments.server.get_status().await?)).await?;
    let body = serde_json::json!({ "storage": status.storage, "history": status.history, "disk": status.disk });
    output.print_result(&Labelled { label, body }, describe_storage(&status))
}

/// The server's strings are escaped, so that it cannot send control sequences to the terminal.
fn describe_storage(Status { storage, history, disk, .. }: &Status) -> String {
    let format_bytes = |byte_count| DecimalBytes(byte_count).to_string();
    // `data/` is never empty, so 0 B means that a starting server has not measured it.
    let is_measured = storage.used_bytes > 0;
    let format_size = |it| if is_measured { format_bytes(it) } else { NOT_MEASURED.into() };
    let no_limit = if is_measured { "none (archive)" } else { NOT_MEASURED };
    let escape_error =
        |error: &Option<String>| error.as_ref().map(|it| it.escape_debug().to_string());
    let rows = [
        ("used", Some(format_size(storage.used_bytes))),
        ("in shards", Some(format_size(storage.shard_bytes))),
        ("prunable", storage.max_bytes.map(|_| format_bytes(storage.prunable_bytes))),
        ("limit", Some(storage.max_bytes.map_or(no_limit.into(), format_bytes))),
        ("free disk", disk.map(|it| format_bytes(it.free_bytes))),
        ("disk full", storage.is_full.then(|| "yes; only control events are accepted".into())),
        (
            "days until full",
            Some(storage.days_until_full.map_or("unknown".into(), |it| it.to_string())),
        ),
        ("first position", Some(history.first_indexed_position.to_string())),
        ("sealed position", Some(history.sealed_position.to_string())),
        ("pruning waits", storage.pruning_wait.map(|it| it.to_string())),
        ("pruning error", escape_error(&storage.pruning_error)),
        ("missing shards", Some(storage.missing_shard_count.to_string())),
        ("unchecked shards", Some(storage.unchecked_shard_count.to_string())),
        ("shard error", escape_error(&storage.shard_error)),
    ];
    let lines = rows.into_iter().filter_map(|(name, value)| Some(format!("{name:<17}{}", value?)));
    Vec::from_iter(lines).join("\n")
}
