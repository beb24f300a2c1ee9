//! Records what one server serves and when, its labels and its metrics.

use super::{Detail, Session};
use crate::cluster::history::{Fault, LabelSample, MetricsSample, Record, RootSource, TimeMs};
use anyhow::{Context, Result};
use rampart_client::{ClientError, ErrorCause, StreamMessage};
use rampart_types::{Position, ServerIndex, api::Role, api::ServerState};
use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};

/// The counters that a report sums, without the prefix `rampart_` and the suffix `_total`. One that
/// the measured program lacks counts as 0.
pub(super) const COUNTER_NAMES: &[&str] = &[
    "direct_commits",
    "direct_skips",
    "indirect_decisions",
    "repair_requests",
    "forwarded_events",
    "forward_retries",
    "deduplicated_events",
    "reproposed_batches",
    "duplicate_events",
    "downloaded_entries",
    "peer_dropped_messages",
    "returned_forwards",
    "relayed_bytes",
    "unfit_forwards",
    "excess_forwards",
    "overloaded_rounds",
    "stall_overloaded_rounds",
    "congested_rounds",
    "peer_retransmitted_bytes",
    "peer_throttled_reads",
    "peer_refused_requests",
    "peer_sent_control_bytes",
    "peer_sent_batch_bytes",
    "peer_sent_repair_bytes",
    "peer_sent_urgent_bytes",
    "peer_sent_history_bytes",
    "peer_sent_spare_bytes",
    "peer_received_vertex_bytes",
    "peer_received_batch_bytes",
    "peer_received_forward_bytes",
    "peer_received_request_bytes",
    "peer_received_history_bytes",
];
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
const ROLE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The polls of different servers spread over this interval.
const POLL_SPREAD_MS: TimeMs = 200;

/// Observes `server` until the task is aborted or, if it `is_replaced`, until it is no member.
pub(super) async fn observe_server(
    session: Arc<Session>,
    server: ServerIndex,
    detail: Detail,
    is_replaced: bool,
) {
    tokio::select! {
        () = watch_checkpoints(&session, server) => {}
        () = poll_server(&session, server, detail) => {}
        () = wait_for_role(&session, server, Role::has_left), if is_replaced => {}
    }
    let time_ms = session.recorder.clock.get_time();
    session.recorder.add_record(Record::Unreachable { server, time_ms });
    session.recorder.add_record(Record::Fault { server, time_ms, fault: Fault::Left });
}

/// Records that the joiner `server` is not live until it is a member.
pub(super) async fn watch_joiner(session: Arc<Session>, server: ServerIndex) {
    let recorder = &session.recorder;
    recorder.add_record(Record::Fault { server, time_ms: TimeMs::MIN, fault: Fault::Started });
    wait_for_role(&session, server, |role| role == Role::Member).await;
    recorder.add_record(Record::Fault {
        server,
        time_ms: recorder.clock.get_time(),
        fault: Fault::Ended,
    });
}

async fn wait_for_role(session: &Session, server: ServerIndex, is_expected: impl Fn(Role) -> bool) {
    while !session.get_client(server).get_status().await.is_ok_and(|it| is_expected(it.body.role)) {
        tokio::time::sleep(ROLE_POLL_INTERVAL).await;
    }
}

/// Follows the checkpoint stream of `server`, and never returns.
async fn watch_checkpoints(session: &Session, server: ServerIndex) {
    let recorder = &session.recorder;
    let mut is_first_connection = true;
    loop {
        let mut last_heard_ms = recorder.clock.get_time();
        let Err(error) = follow_stream(session, server, &mut last_heard_ms).await;
        let time_ms = match error.get_cause() {
            Some(ErrorCause::Timeout) => last_heard_ms,
            _ => recorder.clock.get_time(),
        };
        if std::mem::take(&mut is_first_connection) || recorder.is_reachable(server) {
            recorder.add_record(Record::Unreachable { server, time_ms });
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

async fn follow_stream(
    session: &Session,
    server: ServerIndex,
    last_heard_ms: &mut TimeMs,
) -> Result<Infallible, ClientError> {
    let recorder = &session.recorder;
    let mut stream = session.get_client(server).stream_checkpoints().await?;
    let mut last_position = None;
    loop {
        let message = stream.read_message().await?;
        *last_heard_ms = recorder.clock.get_time();
        let (position, certificate) = match message {
            StreamMessage::Item(reply) => {
                (reply.body.certificate.checkpoint.log_size, Some(reply.body.certificate))
            }
            // Before the first commit there is no certificate to announce.
            StreamMessage::Heartbeat(label) if label.committed_position == Position(0) => {
                (Position(0), None)
            }
            StreamMessage::Heartbeat(_) => continue,
        };
        if last_position.replace(position) != Some(position) {
            recorder.add_record(Record::Served { server, time_ms: *last_heard_ms, position });
        }
        if let Some(certificate) = certificate {
            session.resolve_signers(server, &certificate.checkpoint).await;
            match session.certificates.verify_within_budget(&certificate) {
                Ok(()) => recorder.add_root(
                    RootSource::Checkpoint,
                    server,
                    position,
                    &certificate.checkpoint.log_root,
                ),
                Err(error) => {
                    recorder.add_invalid_answer(server, format!("invalid certificate: {error}"))
                }
            }
        }
    }
}

/// Samples the label and the metrics of `server`, and never returns.
async fn poll_server(session: &Session, server: ServerIndex, detail: Detail) {
    let (recorder, client) = (&session.recorder, session.get_client(server));
    let offset_ms = TimeMs::from(server.0) % POLL_SPREAD_MS;
    let mut metrics_tick_ms = 0;
    loop {
        let tick_index =
            (recorder.clock.get_time() - offset_ms).div_euclid(detail.label_interval_ms) + 1;
        let tick_ms = (tick_index * detail.label_interval_ms).max(0);
        recorder.clock.sleep_until(tick_ms + offset_ms).await;
        let time_ms = recorder.clock.get_time();
        // The checkpoint stream records whether the server is reachable.
        let label = if tick_ms >= metrics_tick_ms {
            let Ok(reply) = client.get_metrics().await else { continue };
            metrics_tick_ms =
                (tick_ms / detail.metrics_interval_ms + 1) * detail.metrics_interval_ms;
            match parse_metrics(&reply.body, server, recorder.clock.get_time()) {
                Ok(sample) => recorder.add_record(Record::Metrics(sample)),
                Err(error) => recorder.add_invalid_answer(server, error),
            }
            reply.label
        } else {
            let Ok(reply) = client.get_status().await else { continue };
            reply.label
        };
        recorder.add_record(Record::Label(LabelSample {
            server,
            time_ms,
            position: label.committed_position,
            day: label.day,
            is_current: label.state == ServerState::Current,
        }));
    }
}

fn parse_metrics(text: &str, server: ServerIndex, time_ms: TimeMs) -> Result<MetricsSample> {
    let lines = text.lines().filter_map(|line| line.strip_prefix("rampart_")?.split_once(' '));
    let values: HashMap<_, _> =
        lines.map(|(name, value)| (name.strip_suffix("_total").unwrap_or(name), value)).collect();
    let get_value = |name: &str| {
        let value = values.get(name).and_then(|value| value.parse::<f64>().ok());
        value.with_context(|| format!("/metrics has no value for rampart_{name}"))
    };
    let get_integer = |name: &str| get_value(name).map(|value| value as u64);
    let get_milliseconds = |name: &str| get_value(name).map(|seconds| (seconds * 1e3) as u64);
    Ok(MetricsSample {
        server,
        time_ms,
        cpu_time_ms: get_milliseconds("process_cpu_seconds")?,
        prover_cpu_time_ms: get_milliseconds("prover_cpu_seconds")?,
        sealing_cpu_time_ms: get_milliseconds("sealing_cpu_seconds").unwrap_or(0),
        // Only Linux reports it.
        resident_kib: get_integer("process_resident_bytes").unwrap_or(0) / 1024,
        received_bytes: get_integer("peer_received_bytes")?,
        sent_bytes: get_integer("peer_sent_bytes")?,
        round: get_integer("round")?,
        vertex_count: get_integer("peer_received_vertices").unwrap_or(0),
        vertex_bytes: get_integer("peer_received_vertex_bytes")?,
        equivocator_count: get_integer("equivocators")?,
        counters: COUNTER_NAMES.iter().map(|name| get_integer(name).unwrap_or(0)).collect(),
    })
}
