//! Each test plants one kind of violation in a correct history.

use super::*;
use crate::cluster::history::*;
use crate::cluster::report::{INFINITE_LATENCY_MS, Report};
use rampart_types::{Day, Position, ServerIndex};

/// Returns 30 s of four servers. Each second, every origin sends 10 events, which are receipted
/// after 200 ms and served by server `i` after `300 + 100 i` ms. Days last 10 s.
fn build_records() -> Vec<Record> {
    let mut records = Vec::new();
    for (second, server) in
        (0..30).flat_map(|second| (0..4).map(move |index| (second, ServerIndex(index))))
    {
        let (time_ms, position) = (i64::from(second) * 1000, Position(100 * u64::from(second + 1)));
        records.extend([
            Record::Counts(EventCounts {
                origin: server,
                second,
                offered_count: 10,
                ..Default::default()
            }),
            Record::Saved(SavedGroup {
                origin: server,
                position,
                receipt_time_ms: time_ms + 200,
                schedule: vec![(200, 10)],
            }),
            Record::Served { server, time_ms: time_ms + 300 + 100 * i64::from(server.0), position },
            Record::Label(LabelSample {
                server,
                time_ms: time_ms + 900,
                position,
                day: Day(second / 10),
                is_current: true,
            }),
            Record::Metrics(MetricsSample {
                server,
                time_ms,
                resident_kib: 50_000,
                ..Default::default()
            }),
            Record::FreshnessBound { server, bound_ms: 5000 },
        ]);
        records.extend([RootSource::Receipt, RootSource::Checkpoint, RootSource::Feed].map(
            |source| {
                Record::Root(RootObservation {
                    source,
                    server,
                    log_size: position,
                    root_prefix: [second as u8; 8],
                })
            },
        ));
    }
    let marks = [(1001, 0, true), (1002, 1, false), (2001, 1, true), (2002, 2, false)].map(
        |(position, day, is_day_end)| DayMark {
            position: Position(position),
            day: Day(day),
            is_day_end,
        },
    );
    records.extend([
        Record::Days(DayTrace { marks: marks.to_vec(), ..Default::default() }),
        build_comparison(Ok(Differences::default())),
        Record::End(GeneratorSummary::default()),
    ]);
    records
}

fn build_comparison(result: Result<Differences, String>) -> Record {
    Record::Comparison(Comparison { kind: ComparisonKind::Feed, server: ServerIndex(1), result })
}

fn build_options() -> CheckOptions {
    CheckOptions {
        limits: PromiseLimits {
            latency_limit_ms: Some(5000),
            refusal_limit_percent: Some(0.0),
            memory_growth_limit_mib: Some(10),
        },
        ..Default::default()
    }
}

fn merge_records(records: Vec<Record>, options: CheckOptions) -> MergedHistory {
    let header = Header {
        server_count: 4,
        day_min_duration_ms: 10_000,
        duration_ms: 30_000,
        observed_servers: (0..4).map(ServerIndex).collect(),
        ..Default::default()
    };
    MergedHistory::new(vec![History { header, records }], options).unwrap()
}

#[track_caller]
fn assert_broken(records: Vec<Record>, options: CheckOptions, expected: &[Promise]) {
    let violations = find_violations(&merge_records(records, options));
    let mut promises: Vec<_> = violations.iter().map(|violation| violation.promise).collect();
    promises.dedup();
    assert_eq!(promises, expected, "{violations:#?}");
}

#[track_caller]
fn assert_addition_breaks(record: Record, expected: Promise) {
    assert_broken([build_records(), vec![record]].concat(), build_options(), &[expected]);
}

#[track_caller]
fn assert_edit_breaks(edit: impl FnMut(&mut Record), expected: &[Promise]) {
    let mut records = build_records();
    records.iter_mut().for_each(edit);
    assert_broken(records, build_options(), expected);
}

/// Returns the records without the observations of `servers` from `start_ms` on.
fn silence_servers(servers: &[u16], start_ms: TimeMs) -> Vec<Record> {
    let mut records = build_records();
    records.retain(|record| match record {
        Record::Served { server, time_ms, .. }
        | Record::Label(LabelSample { server, time_ms, .. }) => {
            !servers.contains(&server.0) || *time_ms < start_ms
        }
        _ => true,
    });
    records
}

#[test]
fn correct_history_passes_and_latency_waits_for_the_last_server() {
    assert_broken(build_records(), build_options(), &[]);
    let report = Report::new(&merge_records(build_records(), build_options()), None);
    assert_eq!((report.offered_count, report.saved_count), (1200, 1200));
    assert_eq!((report.latency_ms.p50, report.latency_ms.max), (600, 600));
    assert_eq!(report.receipt_latency_ms.max, 200);
    let tail = report.tail;
    assert_eq!((tail.half_served_ms.max, tail.ninety_percent_served_ms.max), (400, 600));
    assert_eq!(tail.last_servers, [(ServerIndex(3), 1.0)]);
}

#[test]
fn invalid_receipt_breaks_p1_unless_its_server_is_excluded() {
    let record = Record::InvalidAnswer { server: ServerIndex(3), detail: "bad proof".into() };
    assert_addition_breaks(record.clone(), Promise::P1);
    let options = CheckOptions { excluded_servers: "3".parse().unwrap(), ..build_options() };
    assert_broken([build_records(), vec![record]].concat(), options, &[]);
}

#[test]
fn differences_from_the_receipts_break_p1_or_p2() {
    for (differences, promise) in [
        (Differences { missing_count: 1, ..Default::default() }, Promise::P1),
        (Differences { altered_count: 1, ..Default::default() }, Promise::P1),
        (Differences { duplicate_count: 1, ..Default::default() }, Promise::P2),
        (Differences { refused_count: 1, ..Default::default() }, Promise::P2),
    ] {
        assert_addition_breaks(build_comparison(Ok(differences)), promise);
    }
}

#[test]
fn comparison_that_could_not_run_breaks_p1() {
    assert_addition_breaks(build_comparison(Err("timeout".into())), Promise::P1);
    let predicates: [fn(&Record) -> bool; 2] = [
        |record| matches!(record, Record::Comparison(_)),
        |record| matches!(record, Record::Root(root) if root.source == RootSource::Feed && root.log_size.0 == 700),
    ];
    for is_removed in predicates {
        let records = build_records().into_iter().filter(|record| !is_removed(record)).collect();
        assert_broken(records, build_options(), &[Promise::P1]);
    }
    assert_broken(silence_servers(&[2], -1), build_options(), &[Promise::P1]);
}

#[test]
fn live_server_that_stalls_breaks_p1_and_p4_with_infinite_latency() {
    assert_broken(silence_servers(&[3], 20_000), build_options(), &[Promise::P1, Promise::P4]);
    let report = Report::new(&merge_records(silence_servers(&[3], 20_000), build_options()), None);
    assert_eq!((report.latency_ms.p50, report.latency_ms.p99), (600, INFINITE_LATENCY_MS));
}

#[test]
fn crashed_server_must_be_declared_and_then_delays_nothing() {
    let mut records = silence_servers(&[3], 20_000);
    records.push(Record::Unreachable { server: ServerIndex(3), time_ms: 20_000 });
    assert_broken(records.clone(), build_options(), &[Promise::P1]);
    let options = CheckOptions { crashed_servers: "3".parse().unwrap(), ..build_options() };
    assert_broken(records.clone(), options.clone(), &[]);
    let report = Report::new(&merge_records(records, options), Some(20..30));
    assert_eq!((report.saved_count, report.latency_ms.max), (400, 500));
}

#[test]
fn second_root_for_one_log_size_breaks_p2() {
    for source in [RootSource::Receipt, RootSource::Checkpoint, RootSource::Feed] {
        let root = RootObservation {
            source,
            server: ServerIndex(2),
            log_size: Position(500),
            root_prefix: [99; 8],
        };
        assert_addition_breaks(Record::Root(root), Promise::P2);
    }
}

#[test]
fn skipped_reversed_or_short_day_breaks_p3() {
    let edits: [fn(&mut [DayMark]); 3] = [
        |marks| marks[3].day = Day(3),
        |marks| marks[3].day = Day(0),
        |marks| marks[2].position = Position(1501),
    ];
    for edit in edits {
        let edit_trace = |record: &mut Record| {
            if let Record::Days(trace) = record {
                edit(&mut trace.marks);
            }
        };
        assert_edit_breaks(edit_trace, &[Promise::P3]);
    }
}

#[test]
fn late_or_unknown_event_breaks_p4_only_while_a_quorum_is_up() {
    let origin = ServerIndex(0);
    let late = SavedGroup {
        origin,
        position: Position(900),
        receipt_time_ms: 8200,
        schedule: vec![(5001, 1)],
    };
    let unknown = EventCounts { origin, second: 4, unknown_count: 1, ..Default::default() };
    for record in [Record::Saved(late), Record::Counts(unknown)] {
        assert_addition_breaks(record.clone(), Promise::P4);
        let mut records = [build_records(), vec![record]].concat();
        for (index, time_ms, fault) in [2, 3]
            .into_iter()
            .flat_map(|index| [(index, 4000, Fault::Started), (index, 6000, Fault::Ended)])
        {
            records.push(Record::Fault { server: ServerIndex(index), time_ms, fault });
        }
        assert_broken(records, build_options(), &[]);
    }
}

#[test]
fn stale_reply_breaks_p5_only_if_it_is_labelled_current() {
    for (is_current, expected) in [(true, &[Promise::P5][..]), (false, &[])] {
        let freeze_label = |record: &mut Record| match record {
            Record::Label(label) if label.server.0 == 1 && label.time_ms > 10_000 => {
                (label.position, label.is_current) = (Position(1000), is_current);
            }
            _ => {}
        };
        assert_edit_breaks(freeze_label, expected);
    }
}

#[test]
fn regression_breaks_p5_only_on_an_intact_disk() {
    let server = ServerIndex(2);
    let build_regression = |time_ms| Record::Served { server, time_ms, position: Position(0) };
    assert_addition_breaks(build_regression(9000), Promise::P5);
    let wipe = Record::Fault { server, time_ms: 8900, fault: Fault::DiskChanged };
    let mut records = [build_records(), vec![wipe, build_regression(9000)]].concat();
    assert_broken(records.clone(), build_options(), &[]);
    records.push(build_regression(20_000));
    assert_broken(records, build_options(), &[Promise::P5]);
}

#[test]
fn origin_whose_events_all_need_failover_breaks_p6() {
    let censor_origin = |record: &mut Record| match record {
        Record::Counts(counts) if counts.origin.0 == 2 => counts.failover_count = 10,
        _ => {}
    };
    assert_edit_breaks(censor_origin, &[Promise::P6]);
}

#[test]
fn memory_that_keeps_growing_breaks_p7() {
    for (plateau_ms, expected) in [(30_000, &[Promise::P7][..]), (15_000, &[])] {
        let grow_memory = |record: &mut Record| {
            if let Record::Metrics(sample) = record {
                sample.resident_kib += 2 * sample.time_ms.min(plateau_ms) as u64;
            }
        };
        assert_edit_breaks(grow_memory, expected);
    }
}

#[test]
fn histories_of_different_runs_are_not_merged() {
    let build_history = |seed| History {
        header: Header { server_count: 4, seed, ..Default::default() },
        records: Vec::new(),
    };
    assert!(MergedHistory::new(vec![build_history(1), build_history(2)], build_options()).is_err());
}

#[test]
fn refusal_counts_only_while_the_origin_and_a_quorum_are_live() {
    for (absent_servers, expected) in [(3..4, &[Promise::P4][..]), (2..4, &[]), (0..1, &[])] {
        let mut records = build_records();
        let counts =
            EventCounts { second: 12, offered_count: 1, refused_count: 1, ..Default::default() };
        records.push(Record::Counts(counts));
        for server in absent_servers.map(ServerIndex) {
            records.push(Record::Fault { server, time_ms: 12_100, fault: Fault::Started });
            records.push(Record::Fault { server, time_ms: 12_200, fault: Fault::Ended });
        }
        assert_broken(records, build_options(), expected);
    }
}
