//! Prometheus metrics of the runtime and the two state machines.

use crate::clock::read_process_cpu_time;
use crate::handle::SharedState;
use crate::network::NetworkCounters;
use crate::{ServerHandle, get_version};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{
    DescriptorEncoder, EncodeCounterValue, EncodeGaugeValue, NoLabelSet,
};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{MetricType, counter::Counter};
use prometheus_client::registry::Registry;
use rampart_core::consensus::ConsensusStatus;
use rampart_core::ledger::LedgerStatus;
use rampart_types::api::{CauseCode, Role, ServerDiagnostics, ServerState, UpstreamDiagnostics};
use rampart_types::{Entry, EntryContent};
use std::fmt;
use std::sync::{Weak, atomic::AtomicU64};

/// The metrics that threads update as they work. The others are computed at each scrape.
pub(crate) struct Metrics {
    pub network: NetworkCounters,
    pub prover_cpu_seconds: Counter<f64, AtomicU64>,
    pub sealing_cpu_seconds: Counter<f64, AtomicU64>,
    pub wal_write_seconds: Histogram,
    pub ledger_poll_seconds: Histogram,
    pub consensus_poll_seconds: Histogram,
    served_events: Counter,
    served_event_bytes: Counter,
}

impl Metrics {
    /// Creates the metrics and adds them to `registry`.
    pub fn register(registry: &mut Registry, shared: Weak<SharedState>) -> Self {
        let mut add_histogram = |name, help| {
            let histogram = Histogram::new(exponential_buckets(0.000_25, 2.0, 15));
            registry.register(name, help, histogram.clone());
            histogram
        };
        let wal_write_seconds =
            add_histogram("wal_write_seconds", "Wait, write and fsync of one group commit");
        let ledger_poll_seconds = add_histogram("ledger_poll_seconds", "One step of the ledger");
        let consensus_poll_seconds =
            add_histogram("consensus_poll_seconds", "One step of consensus");
        let [prover_cpu_seconds, sealing_cpu_seconds] = [
            ("prover_cpu_seconds", "CPU time of computing and verifying day proofs"),
            (
                "sealing_cpu_seconds",
                "CPU time of computing, storing and reading shards and snapshots",
            ),
        ]
        .map(|(name, help)| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        });
        registry.register_collector(Box::new(StatusCollector(shared)));
        let network = NetworkCounters::register(registry);
        let mut add_counter = |name: &'static str, help: &'static str| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        Self {
            network,
            prover_cpu_seconds,
            sealing_cpu_seconds,
            wal_write_seconds,
            ledger_poll_seconds,
            consensus_poll_seconds,
            served_events: add_counter("served_events", "Events appended to the served log"),
            served_event_bytes: add_counter("served_event_bytes", "Encoded size of those events"),
        }
    }

    /// Counts the events among `entries`.
    pub fn count_served_entries(&self, entries: &[Entry]) {
        let (mut event_count, mut byte_count) = (0, 0);
        for entry in entries {
            if let EntryContent::Event { event, .. } = &entry.content {
                event_count += 1;
                byte_count += event.get_submitted_length() as u64;
            }
        }
        self.served_events.inc_by(event_count);
        self.served_event_bytes.inc_by(byte_count);
    }
}

#[derive(Debug)]
struct StatusCollector(Weak<SharedState>);

impl Collector for StatusCollector {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let Some(handle) = self.0.upgrade().map(ServerHandle) else { return Ok(()) };
        let mut writer = MetricWriter(encoder);
        writer.write_server(&handle)?;
        writer.write_health(&handle)?;
        match handle.uses_upstreams() {
            true => writer.write_upstreams(&handle)?,
            false => {
                writer.write_consensus(&handle.get_consensus_status())?;
                writer.write_peers(&handle)?;
            }
        }
        writer.write_membership(&handle.get_membership_status())?;
        writer.write_ledger(&handle.get_ledger_status())?;
        writer.write_process()
    }
}

struct MetricWriter<'a>(DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    fn write_server(&mut self, handle: &ServerHandle) -> fmt::Result {
        let (view, shared) = (handle.get_view(), &handle.0);
        self.write_gauge("position", "Last served position", view.label.committed_position.0)?;
        self.write_gauge("day", "Day of the next entry", view.label.day.0)?;
        if let Some(staleness) = view.staleness {
            let help = "The served log holds everything that was saved this long ago";
            self.write_gauge("staleness_seconds", help, staleness.as_secs_f64())?;
        }
        let peer_count = handle.count_peers().connected_count as u64;
        self.write_gauge("connected_peers", "Peers that have recently sent data", peer_count)?;
        let states =
            ServerState::ALL.map(|state| (state.as_str(), usize::from(state == view.label.state)));
        self.write_gauge_family("state", "1 for the label's state", "state", &states)?;
        let roles = Role::ALL.map(|role| (role.as_str(), usize::from(role == handle.get_role())));
        self.write_gauge_family("role", "1 for the server's role", "role", &roles)?;
        let depths = [
            ("consensus", shared.inboxes.consensus.get_length()),
            ("ledger", shared.inboxes.ledger.get_length()),
            ("worker", shared.workers.get_queue_length()),
        ];
        self.write_gauge_family("queue_depth", "Items that wait for a thread", "queue", &depths)
    }

    fn write_health(&mut self, handle: &ServerHandle) -> fmt::Result {
        self.write_gauge_family("build_info", "Always 1", "version", &[(get_version(), 1)])?;
        let causes = handle.list_causes(handle.get_label().state);
        let count_causes = |code| causes.iter().filter(|cause| cause.code == code).count();
        let counts: Vec<_> =
            CauseCode::ALL.iter().map(|code| (code.as_str(), count_causes(*code))).collect();
        self.write_gauge_family("cause", "1 for each cause in the status", "code", &counts)?;
        let help = "Always 1, with the severity of each cause";
        let mut encoder = self.0.encode_descriptor("cause_info", help, None, MetricType::Gauge)?;
        for code in CauseCode::ALL {
            let labels = [("code", code.as_str()), ("severity", code.get_severity().as_str())];
            encoder.encode_family(&labels)?.encode_gauge(&1u64)?;
        }
        self.write_storage(handle)?;
        let Some(disk) = handle.0.health.get_disk_space() else { return Ok(()) };
        self.write_gauge("disk_free_bytes", "Available space for data/", disk.free_bytes)?;
        self.write_gauge("disk_total_bytes", "Size of the file system of data/", disk.total_bytes)
    }

    fn write_storage(&mut self, handle: &ServerHandle) -> fmt::Result {
        let (status, first_position) =
            (handle.get_storage_status(), handle.get_log_reader().get_first_position());
        let gauges = [
            ("storage_used_bytes", "Size of data/", Some(status.used_bytes)),
            ("storage_shard_bytes", "Shards in data/", Some(status.shard_bytes)),
            ("storage_prunable_bytes", "Segments that may be pruned", Some(status.prunable_bytes)),
            ("storage_capacity_bytes", "Size that data/ can reach", status.capacity_bytes),
            (
                "storage_days_until_full",
                "Days until unprunable data has that size",
                status.days_until_full,
            ),
            (
                "missing_shards",
                "Sealed segments without this member's shard",
                Some(status.missing_shard_count),
            ),
            (
                "unchecked_shards",
                "Sealed segments whose shards this member has yet to check",
                Some(status.unchecked_shard_count),
            ),
            (
                "members_without_shards",
                "Members that have lost shards or cannot reach them",
                Some(handle.get_ledger_status().shards.members_without_shards.len() as u64),
            ),
            ("first_stored_position", "First position that is not pruned", Some(first_position.0)),
        ];
        for (name, help, value) in gauges {
            value.map_or(Ok(()), |value| self.write_gauge(name, help, value))?;
        }
        let waits = rampart_types::api::PruningWait::ALL
            .map(|it| (it.as_str(), usize::from(status.pruning_wait == Some(it))));
        self.write_gauge_family(
            "pruning_wait",
            "1 for the reason that pruning waits",
            "reason",
            &waits,
        )
    }

    fn write_peers(&mut self, handle: &ServerHandle) -> fmt::Result {
        let required_count = handle.count_peers().required_count as u64;
        self.write_gauge(
            "required_peers",
            "Peers that make a quorum with this server",
            required_count,
        )?;
        let lateness = handle.get_consensus_status().lateness.quorum.as_secs_f64();
        self.write_gauge("quorum_lateness_seconds", "Wait for a quorum's last vertex", lateness)?;
        let servers = handle.list_server_diagnostics();
        let mut write_durations = |name, help, get_ms: fn(&ServerDiagnostics) -> Option<f64>| {
            let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
            let mut values = servers.iter().filter_map(|it| Some((it.index.0, get_ms(it)? / 1e3)));
            values.try_for_each(|(index, seconds)| {
                encoder.encode_family(&[("server", index)])?.encode_gauge(&seconds)
            })
        };
        write_durations("peer_round_trip_seconds", "Of each link", |it| it.round_trip_ms)?;
        let help = "Delay of each server's vertices after the first f + 1 of their rounds";
        write_durations("peer_lateness_seconds", help, |it| it.lateness_ms)?;
        let help =
            "1 for each connected server and 0 for any other, with its last reported version";
        let mut encoder = self.0.encode_descriptor("peer_info", help, None, MetricType::Gauge)?;
        servers.iter().try_for_each(|server| {
            let index = server.index.to_string();
            let labels =
                [("server", &*index), ("version", server.version.as_deref().unwrap_or(""))];
            encoder.encode_family(&labels)?.encode_gauge(&u64::from(server.is_connected))
        })
    }

    fn write_upstreams(&mut self, handle: &ServerHandle) -> fmt::Result {
        let upstreams = handle.0.upstreams.list_diagnostics();
        let get_position = |it: &UpstreamDiagnostics| Some(it.label?.committed_position.0 as usize);
        let positions: Vec<_> =
            upstreams.iter().filter_map(|it| Some((it.url.as_str(), get_position(it)?))).collect();
        let help = "Position of each connected upstream";
        self.write_gauge_family("upstream_position", help, "url", &positions)?;
        let queued_bytes = handle.get_consensus_status().queued_event_bytes as u64;
        self.write_gauge(
            "queued_event_bytes",
            "Events that no upstream has admitted",
            queued_bytes,
        )?;
        let relay = &handle.0.upstreams.relay;
        self.write_counters([
            ("forwarded_events", "Events sent to upstreams", relay.sent_events.get()),
            ("forward_retries", "Events sent again", relay.resent_events.get()),
        ])
    }

    fn write_membership(&mut self, status: &rampart_types::api::MembershipStatus) -> fmt::Result {
        if let Some(margin) = status.fault_margin {
            self.write_gauge("fault_margin", "Further members that may fail", margin)?;
        }
        for (name, help, count) in [
            ("max_faulty_members", "Members that may fail", status.max_faulty_count),
            ("upgraded_members", "Members with a later version", status.upgraded_member_count),
            ("unvoted_proposals", "Proposals without an own vote", status.unvoted_proposal_count),
        ] {
            self.write_gauge(name, help, count as u64)?;
        }
        Ok(())
    }

    fn write_consensus(&mut self, status: &ConsensusStatus) -> fmt::Result {
        let counters = status.counters;
        for (name, help, value) in [
            ("round", "Highest round with a quorum of vertices", status.round.0),
            (
                "round_interval_ms",
                "Shortest round under load that the CPU time allows",
                status.round_interval.as_millis() as u64,
            ),
            (
                "pacing_interval_ms",
                "Shortest round at the present load",
                status.pacing_interval.as_millis() as u64,
            ),
            ("commit_index", "Last ordered commit", status.commit_index.0),
            ("recovering", "1 while a lost or stale disk is rebuilt", status.is_recovering.into()),
            ("follower", "1 while this server is a follower", status.is_follower.into()),
            ("follower_peers", "Peers that are followers", status.follower_peers.len() as u64),
            ("queued_event_bytes", "Events not yet proposed", status.queued_event_bytes as u64),
            ("pending_vertices", "Vertices that lack a parent", status.pending_vertex_count as u64),
            ("equivocators", "Servers proven to have signed twice", status.exclusions.len() as u64),
        ] {
            self.write_gauge(name, help, value)?;
        }
        self.write_counters([
            ("proposed_vertices", "Own vertices", counters.proposed_vertex_count),
            ("proposed_vertex_bytes", "Size of own vertices", counters.proposed_vertex_bytes),
            ("direct_commits", "Slots committed directly", counters.direct_commit_count),
            ("direct_skips", "Slots skipped directly", counters.direct_skip_count),
            ("indirect_decisions", "Slots decided by an anchor", counters.indirect_decision_count),
            ("repair_requests", "Requests for missing data", counters.repair_request_count),
            ("forwarded_events", "Events given to peers", counters.forwarded_event_count),
            ("forward_retries", "Forwards sent elsewhere", counters.forward_retry_count),
            ("deduplicated_events", "Events already in a batch", counters.deduplicated_event_count),
            (
                "returned_forwards",
                "Own forwards that a relay refused",
                counters.returned_forward_count,
            ),
            ("relayed_bytes", "Accepted forwards of peers", counters.relayed_bytes),
            ("unfit_forwards", "Forwards refused for a full batch", counters.unfit_forward_count),
            ("excess_forwards", "Forwards refused above a share", counters.excess_forward_count),
            (
                "overloaded_rounds",
                "Rounds that refused submissions",
                counters.overloaded_round_count,
            ),
            (
                "stall_overloaded_rounds",
                "Those after a stall",
                counters.stall_overloaded_round_count,
            ),
            ("congested_rounds", "Rounds with late own batches", counters.congested_round_count),
            ("reproposed_batches", "Batches proposed again", counters.reproposed_batch_count),
            ("follower_entries", "Entries into follower mode", counters.follower_entry_count),
            ("supplied_coins", "Coins that a peer combined", counters.supplied_coin_count),
            (
                "checked_shares",
                "Shares that needed a check of their own",
                counters.checked_share_count,
            ),
            (
                "unverified_batches",
                "Batches left to other verifiers",
                counters.unverified_batch_count,
            ),
        ])
    }

    fn write_ledger(&mut self, status: &LedgerStatus) -> fmt::Result {
        let counters = status.counters;
        let help = "The proofs of all days below this one are verified";
        self.write_gauge("verified_day", help, status.verified_day.0)?;
        let iteration_count = status.day_progress.completed_iterations;
        self.write_gauge("day_iterations", "Computed steps of today's chain", iteration_count)?;
        self.write_counters([
            ("duplicate_events", "Ordered events already logged", counters.duplicate_event_count),
            ("expired_events", "Ordered events out of their window", counters.expired_event_count),
            ("downloaded_entries", "Entries from catch-up", counters.downloaded_entry_count),
            ("downloaded_bytes", "Log bytes from catch-up", counters.downloaded_bytes),
            ("uploaded_bytes", "Log bytes sent to peers that catch up", counters.served_bytes),
            (
                "invalid_replies",
                "Replies that contradict a certificate",
                counters.invalid_reply_count,
            ),
            ("request_timeouts", "Unanswered log requests", counters.request_timeout_count),
            ("repaired_ranges", "Corrupt log ranges replaced", counters.repaired_range_count),
        ])
    }

    fn write_process(&mut self) -> fmt::Result {
        let cpu_seconds = read_process_cpu_time().as_secs_f64();
        self.write_counters([("process_cpu_seconds", "CPU time of all threads", cpu_seconds)])?;
        let Some((resident_bytes, file_bytes)) = read_resident_bytes() else { return Ok(()) };
        let help = "Resident memory, with mapped files";
        self.write_gauge("process_resident_bytes", help, resident_bytes)?;
        let help = "Resident memory, without mapped files";
        self.write_gauge("process_anonymous_bytes", help, resident_bytes.saturating_sub(file_bytes))
    }

    fn write_gauge(&mut self, name: &str, help: &str, value: impl EncodeGaugeValue) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn write_gauge_family(
        &mut self,
        name: &str,
        help: &str,
        label_name: &str,
        values: &[(&str, usize)],
    ) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.iter().try_for_each(|(label, value)| {
            encoder.encode_family(&[(label_name, *label)])?.encode_gauge(&(*value as u64))
        })
    }

    fn write_counters<V: EncodeCounterValue, const N: usize>(
        &mut self,
        counters: [(&str, &str, V); N],
    ) -> fmt::Result {
        counters.into_iter().try_for_each(|(name, help, value)| {
            let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
            encoder.encode_counter::<NoLabelSet, _, u64>(&value, None)
        })
    }
}

/// Returns all resident bytes and the file-backed part of them. Only Linux reports them.
fn read_resident_bytes() -> Option<(u64, u64)> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_size = rustix::param::page_size() as u64;
    let mut sizes =
        text.split(' ').skip(1).map(|field| Some(field.parse::<u64>().ok()? * page_size));
    Some((sizes.next()??, sizes.next()??))
}
