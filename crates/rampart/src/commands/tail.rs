//! `rampart tail`.

use super::connection::{ConnectionArguments, retry_first_requests};
use super::tail_filters::FilterArguments;
use crate::output::{Output, describe_entry, print_diagnostic};
use anyhow::Result;
use clap::{Args, value_parser};
use rampart_client::{ClientError, EntryQuery, Feed, FeedCursor, MatchReader, RetryConfig};
use rampart_types::api::{ErrorCode, JsonEntry};
use rampart_types::{BodyStatus, Entry, MAX_JSON_INTEGER, Position};
use rustix::event::{PollFd, PollFlags, poll};
use serde::Serialize;
use std::{
    collections::HashSet,
    io::{self, ErrorKind, Write},
    process::ExitCode,
    time::Duration,
};
use tokio::time::Instant;

const RECONNECT_DELAY: Duration = Duration::from_millis(500);
const ROLLED_BACK_EXIT_CODE: u8 = 5;

/// The arguments of `rampart tail`.
#[derive(Args)]
pub struct TailArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The first position to print; positions start at 1 [default: the next new entry]
    #[arg(long = "from", value_name = "P", value_parser = value_parser!(u64).range(..=MAX_JSON_INTEGER))]
    first_position: Option<u64>,
    /// Continue after the entry of this cursor; exit with 5 if the log was rolled back since
    #[arg(long, conflicts_with = "first_position")]
    cursor: Option<FeedCursor>,
    /// Print each entry's cursor: at the start of its line, or with --json as the field `cursor`
    #[arg(long = "print-cursors")]
    is_printing_cursors: bool,
    /// Exit after N entries
    #[arg(long = "count", value_name = "N")]
    entry_count: Option<usize>,
    #[command(flatten)]
    filters: FilterArguments,
}

/// One line of `--json`.
#[derive(Serialize)]
struct JsonLine {
    #[serde(flatten)]
    entry: JsonEntry,
    /// Only a stub has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    body_status: Option<BodyStatus>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<FeedCursor>,
}

async fn open_feed(arguments: &TailArguments) -> Result<Feed> {
    let client = arguments.connection.connect(RetryConfig::default()).await?;
    let feed = match (arguments.cursor, arguments.first_position) {
        (Some(cursor), _) => client.resume_feed(cursor)?,
        (None, Some(position)) => client.follow_feed(Position(position)),
        (None, None) => {
            // The log of a server that is not `current` may be old.
            let cursor = match client.fetch_current_cursor().await {
                Err(error) if error.get_code() == Some(ErrorCode::Unavailable) => {
                    warn_of_retry(&error);
                    retry_request(async || client.fetch_current_cursor().await).await?
                }
                result => result?,
            };
            return Ok(client.resume_feed(cursor)?);
        }
    };
    // This request fails on a wrong URL or genesis, which the feed's retries would hide.
    client.fetch_certified_position().await?;
    Ok(feed)
}

/// Prints verified entries, one on each line.
pub async fn run_tail(arguments: &TailArguments, output: Output) -> Result<ExitCode> {
    tokio::select! {
        result = print_feed(arguments, output) => result,
        Ok(()) = wait_for_closed_pipe() => Ok(ExitCode::SUCCESS),
    }
}

/// Returns when stdout has lost its reader, which no write would reveal while the log is idle.
async fn wait_for_closed_pipe() -> io::Result<()> {
    let wait = || poll(&mut [PollFd::new(&io::stdout(), PollFlags::empty())], None);
    tokio::task::spawn_blocking(wait).await??;
    Ok(())
}

async fn print_feed(arguments: &TailArguments, output: Output) -> Result<ExitCode> {
    // The poll of `open_feed` also confirms the first page.
    let request_time = Instant::now();
    let feed = retry_first_requests(async || open_feed(arguments).await).await?;
    let mut feed = feed.with_request_time(request_time);
    let mut remaining_count = arguments.entry_count.unwrap_or(usize::MAX);
    let (filter, from) = (arguments.filters.build_filter(), Some(feed.get_next_position()));
    let mut match_reader = (!filter.is_empty()).then(|| {
        let cursor = feed.get_cursor();
        let query = EntryQuery { filter, from, is_waiting: true, cursor, ..EntryQuery::default() };
        MatchReader::new(feed.get_client(), query).with_request_time(request_time)
    });
    let last_position = feed.get_next_position().0.saturating_add(remaining_count as u64) - 1;
    feed = feed.with_last_position(Position(last_position));
    while remaining_count > 0 {
        let read_entries = async || match &mut match_reader {
            Some(reader) => reader.read_page(remaining_count).await.map(|it| it.entries),
            None => feed.read_entries().await,
        };
        let mut entries = match retry_request(read_entries).await {
            Ok(entries) => entries,
            Err(error @ ClientError::ConflictingChains(_)) => return Err(error.into()),
            Err(rollback) => {
                print_diagnostic(format_args!("error: {rollback}"));
                output.print_failure("log_rolled_back", &rollback.to_string());
                return Ok(ROLLED_BACK_EXIT_CODE.into());
            }
        };
        entries.truncate(remaining_count);
        remaining_count -= entries.len();
        match print_entries(&entries, &feed, arguments.is_printing_cursors, output) {
            // The reader has all that it needs, as with `rampart tail | head`.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            result => result?,
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Repeats `request` after every error that is not final.
async fn retry_request<T>(
    mut request: impl AsyncFnMut() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let mut reported_codes = HashSet::new();
    loop {
        match request().await {
            Ok(value) => return Ok(value),
            Err(error) if error.is_final() => return Err(error),
            Err(error) if reported_codes.insert(error.get_code()) => warn_of_retry(&error),
            Err(_) => {}
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

fn warn_of_retry(error: &ClientError) {
    print_diagnostic(format_args!("warning: {error}; retrying"));
}

/// Prints the `entries` of the last read of `feed`.
fn print_entries(
    entries: &[Entry],
    feed: &Feed,
    has_cursors: bool,
    output: Output,
) -> io::Result<()> {
    let mut writer = io::BufWriter::with_capacity(1 << 16, io::stdout().lock());
    for entry in entries {
        let cursor = has_cursors.then(|| feed.get_cursor_after(entry.position)).flatten();
        let body_status = entry.is_stub().then(|| feed.get_client().classify_body(entry));
        if output.is_json {
            serde_json::to_writer(
                &mut writer,
                &JsonLine { entry: entry.into(), body_status, cursor },
            )?;
        } else {
            cursor.iter().try_for_each(|cursor| write!(writer, "{cursor} "))?;
            let suffix = match body_status {
                Some(BodyStatus::Withheld) => ", body withheld",
                Some(BodyStatus::Erased) => ", body erased",
                _ => "",
            };
            write!(writer, "{}{suffix}", describe_entry(entry))?;
        }
        writeln!(writer)?;
    }
    writer.flush()
}
