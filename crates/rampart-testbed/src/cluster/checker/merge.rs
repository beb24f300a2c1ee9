//! Merges the histories of a run and indexes them by server.

use super::{CheckOptions, Timeline, timeline::find_absences};
use crate::cluster::history::{
    Comparison, DayTrace, EventCounts, Fault, GeneratorSummary, Header, History, LabelSample,
    MetricsSample, ReadSummary, Record, RootObservation, SavedGroup, TimeMs,
};
use crate::server_list::ServerList;
use anyhow::{Context, ensure};
use rampart_types::{Committee, ConfigurationNumber, Position, ServerIndex};
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// What was observed of one server. Each series ascends in time.
#[derive(Debug, Default)]
pub struct ServerHistory {
    pub announcements: Vec<(TimeMs, Position)>,
    pub unreachable_times: Vec<TimeMs>,
    pub faults: Vec<(TimeMs, Fault)>,
    pub labels: Vec<LabelSample>,
    pub metrics: Vec<MetricsSample>,
    pub freshness_bound_ms: Option<u64>,
    pub served: Timeline,
    /// The intervals in which the server was not live.
    pub absences: Vec<Range<TimeMs>>,
}

/// All observations of a run.
#[derive(Debug)]
pub struct MergedHistory {
    pub header: Header,
    pub options: CheckOptions,
    /// The members at any time, of which the joiners or the servers that they replace are no part.
    pub committee: Committee,
    /// The servers that are not excluded.
    pub servers: BTreeMap<ServerIndex, ServerHistory>,
    pub counts: Vec<EventCounts>,
    pub groups: Vec<SavedGroup>,
    pub roots: Vec<RootObservation>,
    pub day_traces: Vec<DayTrace>,
    pub invalid_answers: Vec<(ServerIndex, String)>,
    pub comparisons: Vec<Comparison>,
    pub generators: Vec<GeneratorSummary>,
    pub reads: Vec<ReadSummary>,
    /// The final position before each configuration that started during the run.
    pub switches: BTreeMap<ConfigurationNumber, Position>,
    /// The number of histories whose recorder was killed.
    pub interrupted_history_count: usize,
    /// When each position was first known to be saved, from a receipt or an honest server.
    pub saved: Timeline,
    /// The delivery of the position of each group.
    deliveries: BTreeMap<Position, Delivery>,
}

/// When shares of the live servers had served a position. `None` means never.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delivery {
    pub half_ms: Option<TimeMs>,
    pub ninety_percent_ms: Option<TimeMs>,
    pub last_ms: Option<TimeMs>,
    pub last_server: Option<ServerIndex>,
}

impl ServerHistory {
    /// Returns whether the server was not live at some time in `interval`.
    pub fn is_absent_during(&self, interval: &Range<TimeMs>) -> bool {
        let overlaps =
            |absence: &Range<_>| absence.start < interval.end && interval.start < absence.end;
        self.absences.iter().any(overlaps)
    }

    /// Returns whether the server answered no request after its last failed connection.
    pub fn is_unreachable_at_end(&self) -> bool {
        self.unreachable_times.last().is_some_and(|time_ms| {
            self.announcements.last().is_none_or(|(last_time_ms, _)| last_time_ms <= time_ms)
        })
    }

    /// Returns whether the server has been replaced as planned.
    pub fn has_left(&self) -> bool {
        self.faults.iter().any(|(_, fault)| *fault == Fault::Left)
    }

    /// Returns when the server was first live, unless it was so from the start or never.
    pub fn find_join_time(&self) -> Option<TimeMs> {
        self.absences.first().map(|absence| absence.end).filter(|end_ms| *end_ms < TimeMs::MAX)
    }

    /// Returns when the server served `position` or stopped being live, whichever came first.
    fn find_delivery_time(&self, position: Position, saved_time_ms: TimeMs) -> Option<TimeMs> {
        let absence = self.absences.iter().find(|absence| absence.end > saved_time_ms);
        let absent_time_ms = absence.map(|absence| absence.start.max(saved_time_ms));
        self.served.find_time(position).into_iter().chain(absent_time_ms).min()
    }
}

impl MergedHistory {
    /// Merges `histories`, which must come from one run.
    pub fn new(histories: Vec<History>, options: CheckOptions) -> anyhow::Result<Self> {
        let get_run =
            |history: &History| Header { observed_servers: Vec::new(), ..history.header.clone() };
        let header = get_run(histories.first().context("there is no history to check")?);
        ensure!(
            histories.iter().all(|history| get_run(history) == header),
            "the histories differ in federation, seed, start time or duration"
        );
        let committee = header
            .server_count
            .checked_sub(header.joiner_count)
            .and_then(Committee::new)
            .context("invalid server count")?;
        for list in [&options.excluded_servers, &options.crashed_servers, &options.changed_disks] {
            list.validate(header.server_count)?;
        }
        let included =
            ServerList::list_all(header.server_count).subtract(&options.excluded_servers);
        let mut merged = Self {
            header,
            committee,
            servers: included.iter().map(|server| (server, ServerHistory::default())).collect(),
            options,
            counts: Vec::new(),
            groups: Vec::new(),
            roots: Vec::new(),
            day_traces: Vec::new(),
            invalid_answers: Vec::new(),
            comparisons: Vec::new(),
            generators: Vec::new(),
            reads: Vec::new(),
            switches: BTreeMap::new(),
            interrupted_history_count: 0,
            saved: Timeline::default(),
            deliveries: BTreeMap::new(),
        };
        histories.into_iter().for_each(|history| merged.add_history(history));
        merged.build_indexes();
        Ok(merged)
    }

    /// Returns when the events of `group` were complete: receipted, and served by every live
    /// server. Returns `None` if a live server never served them.
    pub fn get_completion_time(&self, group: &SavedGroup) -> Option<TimeMs> {
        self.get_delivery(group).last_ms.map(|time_ms| time_ms.max(group.receipt_time_ms))
    }

    /// Returns when the servers served the events of `group`.
    pub fn get_delivery(&self, group: &SavedGroup) -> Delivery {
        self.deliveries[&group.position]
    }

    /// Returns the length of the period in which memory must level off.
    pub fn get_memory_period_ms(&self) -> u64 {
        self.options.memory_period_ms.unwrap_or(self.header.duration_ms)
    }

    /// Iterates over the joiners that are not excluded.
    pub fn iter_joiners(&self) -> impl Iterator<Item = (&ServerIndex, &ServerHistory)> {
        self.servers.range(ServerIndex(self.committee.get_size() as u16)..)
    }

    /// Iterates over the groups whose origin is not excluded.
    pub fn iter_included_groups(&self) -> impl Iterator<Item = &SavedGroup> {
        self.groups.iter().filter(|group| self.servers.contains_key(&group.origin))
    }

    fn add_history(&mut self, History { header, mut records }: History) {
        if !records.iter().any(|record| matches!(record, Record::End(_))) {
            // The recorder was killed, normally together with the servers on its host.
            self.interrupted_history_count += 1;
            let time_ms = records.iter().filter_map(Record::get_time).max().unwrap_or(TimeMs::MIN);
            let servers = header.observed_servers.into_iter();
            records.extend(servers.map(|server| Record::Unreachable { server, time_ms }));
        }
        records.into_iter().for_each(|record| self.add_record(record));
    }

    fn add_record(&mut self, record: Record) {
        match record {
            Record::Counts(counts) if self.servers.contains_key(&counts.origin) => {
                self.counts.push(counts);
            }
            Record::InvalidAnswer { server, detail } if self.servers.contains_key(&server) => {
                self.invalid_answers.push((server, detail));
            }
            Record::Counts(_) | Record::InvalidAnswer { .. } => {}
            // A verified receipt binds the federation whichever server returned it.
            Record::Saved(group) => self.groups.push(group),
            Record::Root(root) => self.roots.push(root),
            Record::Days(trace) => self.day_traces.push(trace),
            Record::Comparison(comparison) => self.comparisons.push(comparison),
            Record::Reads(summary) => self.reads.push(summary),
            Record::Switch { number, final_position } => {
                _ = self.switches.insert(number, final_position)
            }
            Record::End(summary) => self.generators.push(summary),
            Record::Served { server, time_ms, position } => {
                self.update_server(server, |entry| entry.announcements.push((time_ms, position)));
            }
            Record::Unreachable { server, time_ms } => {
                self.update_server(server, |entry| entry.unreachable_times.push(time_ms));
            }
            Record::Fault { server, time_ms, fault } => {
                self.update_server(server, |entry| entry.faults.push((time_ms, fault)));
            }
            Record::FreshnessBound { server, bound_ms } => self.update_server(server, |entry| {
                entry.freshness_bound_ms = entry.freshness_bound_ms.max(Some(bound_ms));
            }),
            Record::Label(label) => {
                self.update_server(label.server, |entry| entry.labels.push(label))
            }
            Record::Metrics(sample) => {
                self.update_server(sample.server, |entry| entry.metrics.push(sample));
            }
        }
    }

    fn update_server(&mut self, server: ServerIndex, update: impl FnOnce(&mut ServerHistory)) {
        if let Some(entry) = self.servers.get_mut(&server) {
            update(entry);
        }
    }

    fn build_indexes(&mut self) {
        for entry in self.servers.values_mut() {
            entry.announcements.sort_by_key(|(time_ms, _)| *time_ms);
            entry.unreachable_times.sort_unstable();
            entry.faults.sort_by_key(|(time_ms, _)| *time_ms);
            entry.labels.sort_by_key(|label| label.time_ms);
            entry.metrics.sort_by_key(|sample| sample.time_ms);
            entry.served = Timeline::new(entry.announcements.iter().copied());
            entry.absences = find_absences(&entry.unreachable_times, &entry.faults, &entry.labels);
        }
        let announcements = self.servers.values().flat_map(|entry| &entry.announcements).copied();
        let receipts = self.groups.iter().map(|group| (group.receipt_time_ms, group.position));
        self.saved = Timeline::new(announcements.chain(receipts));

        // Servers that were never observed are reported by the checker, and delay nothing.
        let observed: Vec<_> =
            self.servers.iter().filter(|(_, entry)| !entry.announcements.is_empty()).collect();
        let positions: BTreeSet<_> = self.groups.iter().map(|group| group.position).collect();
        let find_delivery = |position| {
            let saved_ms = self.saved.find_time(position)?;
            let mut times: Vec<_> = (observed.iter())
                .filter(|(_, entry)| !entry.is_absent_during(&(saved_ms..saved_ms + 1)))
                .map(|(server, entry)| (entry.find_delivery_time(position, saved_ms), **server))
                .collect();
            times.sort_unstable_by_key(|(time_ms, _)| time_ms.unwrap_or(TimeMs::MAX));
            let find_time = |percent: usize| match (times.len() * percent).div_ceil(100) {
                0 => Some(saved_ms),
                count => times[count - 1].0,
            };
            let [half_ms, ninety_percent_ms, last_ms] = [50, 90, 100].map(find_time);
            let last_server = times.last().map(|(_, server)| *server);
            Some(Delivery { half_ms, ninety_percent_ms, last_ms, last_server })
        };
        self.deliveries = positions
            .into_par_iter()
            .map(|position| (position, find_delivery(position).unwrap_or_default()))
            .collect();
    }
}
