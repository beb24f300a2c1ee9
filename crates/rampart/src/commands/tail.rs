//! `rampart tail`.

use super::connection::{ConnectionArguments, DEFAULT_EXTENSION_COUNT, retry_with_longer_timeouts};
use crate::output::{Output, describe_entry, print_diagnostic};
use anyhow::Result;
use clap::{Args, value_parser};
use rampart_client::{ClientError, Feed, RetryConfig, TransportConfig};
use rampart_types::api::{ErrorCode, JsonEntry};
use rampart_types::{Entry, MAX_JSON_INTEGER, Position};
use std::{
    io::{self, ErrorKind, Write},
    time::Duration,
};

const RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// The arguments of `rampart tail`.
#[derive(Args)]
pub struct TailArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The first position to print; positions start at 1 [default: the next new entry]
    #[arg(long = "from", value_name = "P", value_parser = value_parser!(u64).range(..=MAX_JSON_INTEGER))]
    first_position: Option<u64>,
    /// Exit after N entries
    #[arg(long = "count", value_name = "N")]
    entry_count: Option<usize>,
}

async fn open_feed(arguments: &TailArguments, config: &TransportConfig) -> Result<Feed> {
    let client = arguments.connection.connect(config, RetryConfig::default()).await?;
    // The first request fails on a wrong URL or genesis, which retries would hide.
    let first_position = match arguments.first_position {
        Some(position) => client.fetch_certified_position().await.map(|_| Position(position))?,
        // The log of a server that is not `current` may be old.
        None => match client.fetch_current_position().await {
            Err(error) if error.get_code() == Some(ErrorCode::Unavailable) => {
                warn_of_retry(&error);
                retry_request(async || client.fetch_current_position().await).await + 1
            }
            result => result? + 1,
        },
    };
    Ok(client.follow_feed(first_position))
}

/// Prints verified entries, one on each line.
pub async fn run_tail(arguments: &TailArguments, output: Output) -> Result<()> {
    let start = async |config: &TransportConfig| open_feed(arguments, config).await;
    let mut feed = retry_with_longer_timeouts(DEFAULT_EXTENSION_COUNT, start).await?;
    let mut remaining_count = arguments.entry_count.unwrap_or(usize::MAX);
    while remaining_count > 0 {
        let mut entries = retry_request(async || feed.read_entries().await).await;
        entries.truncate(remaining_count);
        remaining_count -= entries.len();
        match print_entries(&entries, output) {
            // The reader has all that it needs, as with `rampart tail | head`.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            result => result?,
        }
    }
    Ok(())
}

async fn retry_request<T>(mut request: impl AsyncFnMut() -> Result<T, ClientError>) -> T {
    let mut has_warned = false;
    loop {
        match request().await {
            Ok(result) => return result,
            Err(error) if !has_warned => warn_of_retry(&error),
            Err(_) => {}
        }
        has_warned = true;
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

fn warn_of_retry(error: &ClientError) {
    print_diagnostic(format_args!("warning: {error}; retrying"));
}

fn print_entries(entries: &[Entry], output: Output) -> io::Result<()> {
    let mut writer = io::BufWriter::with_capacity(1 << 16, io::stdout().lock());
    for entry in entries {
        if output.is_json {
            serde_json::to_writer(&mut writer, &JsonEntry::from(entry))?;
            writeln!(writer)?;
        } else {
            writeln!(writer, "{}", describe_entry(entry))?;
        }
    }
    writer.flush()
}
