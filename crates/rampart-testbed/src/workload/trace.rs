//! Traces: JSON Lines with one event on each line.

use super::{Author, PlannedEvent};
use anyhow::{Context, ensure};
use rampart_types::{EventKind, MAX_BODY_BYTES, ServerIndex};
use std::io::BufRead;

/// The limit of `send_offset_ms`: one week.
const MAX_SEND_OFFSET_MS: f64 = 7.0 * 86_400_000.0;

#[derive(serde::Deserialize)]
struct TraceLine {
    send_offset_ms: f64,
    server_index: ServerIndex,
    account_index: u64,
    kind: EventKind,
    body_size_bytes: usize,
}

/// Reads a trace for a cluster of `server_count` servers and sorts it by send time.
pub fn read_trace(reader: impl BufRead, server_count: usize) -> anyhow::Result<Vec<PlannedEvent>> {
    let mut events = Vec::new();
    for (line_index, line) in reader.lines().enumerate() {
        let describe_line = || format!("invalid trace line {}", line_index + 1);
        let line = line.with_context(describe_line)?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            events.push(parse_line(text, server_count).with_context(describe_line)?);
        }
    }
    ensure!(!events.is_empty(), "the trace holds no event");
    events.sort_by_key(|event| event.send_offset_us);
    Ok(events)
}

fn parse_line(text: &str, server_count: usize) -> anyhow::Result<PlannedEvent> {
    let TraceLine { send_offset_ms, server_index, account_index, kind, body_size_bytes } =
        serde_json::from_str(text)?;
    ensure!(
        (0.0..=MAX_SEND_OFFSET_MS).contains(&send_offset_ms),
        "send_offset_ms is {send_offset_ms}; expected 0 to {MAX_SEND_OFFSET_MS}"
    );
    ensure!(
        server_index.as_usize() < server_count,
        "server_index is {server_index}, but the cluster has {server_count} servers"
    );
    ensure!(
        body_size_bytes <= MAX_BODY_BYTES,
        "body_size_bytes is {body_size_bytes}; the limit is {MAX_BODY_BYTES}"
    );
    ensure!(kind != EventKind::Control, "kind is control, which no account may sign");
    Ok(PlannedEvent {
        send_offset_us: (send_offset_ms * 1e3) as u64,
        origin: server_index,
        author: Author::Existing(account_index),
        kind,
        body_size_bytes,
    })
}
