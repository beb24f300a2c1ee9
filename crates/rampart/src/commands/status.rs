//! `rampart status`.

use super::connection::retry_first_requests;
use crate::output::{Output, create_progress_bar};
use anyhow::{Result, bail};
use clap::Args;
use rampart_client::{ErrorCause, ServerClient};
use rampart_types::api::{Cause, Labelled, ServerDiagnostics, ServerState, Status};
use std::time::{Duration, Instant};

const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// How long `--watch` retries failed connections. A starting server does not listen at once.
const WATCH_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// The arguments of `rampart status`.
#[derive(Args)]
pub struct StatusArguments {
    /// A server's API, such as http://127.0.0.1:7101
    #[arg(long, value_name = "URL", value_parser = ServerClient::new)]
    server: ServerClient,
    /// Show the progress of catch-up, and return once the server is current
    #[arg(long = "watch")]
    is_watching: bool,
    /// List each member's round trip, lateness and version instead. A public proxy may not publish these
    #[arg(long = "peers", conflicts_with = "is_watching")]
    lists_peers: bool,
}

/// Prints a server's status.
pub async fn run_status(arguments: &StatusArguments, output: Output) -> Result<()> {
    if arguments.lists_peers {
        let reply = retry_first_requests(async || Ok(arguments.server.get_diagnostics().await?));
        let Labelled { label, body } = reply.await?;
        let table = describe_servers(&body.servers);
        let body = serde_json::json!({ "servers": body.servers });
        return output.print_result(&Labelled { label, body }, table);
    }
    let status = retry_first_requests(async || {
        let server = &arguments.server;
        match arguments.is_watching {
            true => watch_catch_up(server).await,
            false => Ok(server.get_status().await?),
        }
    })
    .await?;
    output.print_result(&status, describe_status(&status))
}

/// Returns the status of `server`, which may refuse connections for [`WATCH_CONNECT_TIMEOUT`].
async fn wait_for_status(server: &ServerClient) -> Result<Labelled<Status>> {
    let deadline = Instant::now() + WATCH_CONNECT_TIMEOUT;
    loop {
        let result = server.get_status().await;
        let cause = result.as_ref().err().and_then(|error| error.get_cause());
        if !matches!(cause, Some(ErrorCause::Connect(_))) || Instant::now() >= deadline {
            return Ok(result?);
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

async fn watch_catch_up(server: &ServerClient) -> Result<Labelled<Status>> {
    let progress_bar = create_progress_bar("Catching up", 0);
    loop {
        let status = wait_for_status(server).await?;
        let Labelled { label, body } = &status;
        if label.state == ServerState::Current {
            return Ok(status);
        }
        if let Some(reason) = &body.halt_reason {
            bail!("{} has halted: {}", server.get_url(), reason.escape_debug());
        }
        let position = label.committed_position;
        let (completed_count, total_count) = match body.history.snapshot {
            Some(snapshot) => (snapshot.stored_chunk_count as u64, snapshot.chunk_count as u64),
            None => (position.0, body.catch_up_target.unwrap_or_default().max(position).0),
        };
        progress_bar.set_length(total_count);
        progress_bar.set_position(completed_count);
        let state = body.causes.first().map_or(label.state.as_str(), |cause| cause.code.as_str());
        let (verified_day, day) = (body.verified_day, label.day);
        progress_bar.set_message(format!("{state}, {verified_day}/{day} days verified"));
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

/// Returns a table of `servers`, the latest last.
fn describe_servers(servers: &[ServerDiagnostics]) -> String {
    let mut servers = Vec::from_iter(servers);
    let get_lateness = |server: &ServerDiagnostics| server.lateness_ms.unwrap_or(f64::INFINITY);
    servers.sort_by(|first, second| get_lateness(first).total_cmp(&get_lateness(second)));
    let format_time = |time: Option<f64>| time.map_or("-".into(), |it| format!("{it:.0} ms"));
    let header = ["index", "link", "round", "round trip", "lateness", "version", "name"];
    let rows = servers.into_iter().map(|server| {
        let link = match (server.is_connected, server.is_follower) {
            (false, _) => "down",
            (true, true) => "follower",
            (true, false) => "up",
        };
        [
            server.index.to_string(),
            link.into(),
            server.latest_round.to_string(),
            format_time(server.round_trip_ms),
            format_time(server.lateness_ms),
            server.version.as_deref().unwrap_or("-").escape_debug().to_string(),
            server.name.escape_debug().to_string(),
        ]
    });
    let lines = std::iter::once(header.map(String::from)).chain(rows).map(
        |[index, link, round, round_trip, lateness, version, name]| {
            format!("{index:>5}  {link:<8}{round:>12}{round_trip:>12}{lateness:>10}  {version:<20}{name}")
        },
    );
    Vec::from_iter(lines).join("\n")
}

fn describe_cause(cause: &Cause) -> String {
    cause.to_string().escape_debug().to_string().replace("\\'", "'")
}

/// The server's strings are escaped, so that it cannot send control sequences to the terminal.
fn describe_status(Labelled { label, body: status }: &Labelled<Status>) -> String {
    let Status { history, peers, day_progress: progress, submit_latency_ms: latency, .. } = status;
    let membership = &status.membership;
    let to_percent = |done, total: u64| (100.0 * done as f64 / total.max(1) as f64).min(100.0);
    let chain_percent = to_percent(progress.completed_iterations, progress.day_iterations);
    let clock_percent = to_percent(progress.elapsed_ms, progress.day_min_duration_ms);
    let equivocators: Vec<_> = status.equivocators.iter().map(ToString::to_string).collect();
    let (connected_count, total_count) = (peers.connected_count, peers.total_count);
    let rows = [
        ("role", Some(status.role.as_str().to_owned())),
        ("server", status.server_index.map(|index| format!("{index} of {}", status.server_count))),
        ("version", Some(status.version.escape_debug().to_string())),
        ("federation", Some(status.federation_id.to_string())),
        ("state", Some(label.state.to_string())),
        ("position", Some(label.committed_position.to_string())),
        ("catch-up target", status.catch_up_target.map(|target| target.to_string())),
        (
            "day",
            Some(format!("{} (chain {chain_percent:.0}%, clock {clock_percent:.0}%)", label.day)),
        ),
        (
            "sealed position",
            Some(history.sealed_position).filter(|it| it.0 > 0).map(|it| it.to_string()),
        ),
        (
            "first position",
            Some(history.first_indexed_position).filter(|it| it.0 > 1).map(|it| it.to_string()),
        ),
        ("verified day", Some(status.verified_day.to_string())),
        ("round", status.server_index.map(|_| status.round.to_string())),
        ("staleness", status.staleness_ms.map(|staleness_ms| format!("{staleness_ms} ms"))),
        (
            "peers",
            Some(format!("{connected_count} of {total_count} ({} required)", peers.required_count)),
        ),
        (
            "members",
            membership.absent_member_count.zip(membership.fault_margin).map(|(count, margin)| {
                format!("{count} of {} absent, {margin} more may fail", status.member_count)
            }),
        ),
        (
            "protocol",
            (membership.upgraded_member_count > 0).then(|| {
                let (version, count) =
                    (membership.protocol_version, membership.upgraded_member_count);
                format!("version {version}; {count} members implement a later one")
            }),
        ),
        (
            "open proposals",
            Some(membership.open_proposal_count).filter(|it| *it > 0).map(|it| it.to_string()),
        ),
        ("change", membership.waiting_reason.as_deref().map(rampart_client::escape_text)),
        ("free disk", status.disk.map(|disk| format!("{:.1} GB", disk.free_bytes as f64 / 1e9))),
        ("pending events", Some(status.pending_event_count.to_string())),
        (
            "latency",
            (latency.sample_count > 0)
                .then(|| format!("p50 {:.0} ms, p99 {:.0} ms", latency.p50, latency.p99)),
        ),
        ("equivocators", (!equivocators.is_empty()).then(|| equivocators.join(", "))),
    ];
    let causes = status.causes.iter().map(|cause| ("cause", Some(describe_cause(cause))));
    let lines = rows
        .into_iter()
        .chain(causes)
        .filter_map(|(name, value)| Some(format!("{name:<16}{}", value?)));
    lines.collect::<Vec<_>>().join("\n")
}
