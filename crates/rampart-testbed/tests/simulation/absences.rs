//! Servers that are frozen or absent, and their return. All times are simulated.

use crate::support::*;
use rampart_core::ledger::LedgerConfig;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::{Behaviour, build_envelope};
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, NetworkModel, ROUND_INTERVAL, Simulation,
};
use rampart_types::{CommitIndex, EntryContent, Position, ServerIndex};
use std::{collections::BTreeSet, time::Duration};

const LATENCY_LIMIT: Duration = Duration::from_secs(5);
/// Small chunks make a short log take many requests.
const CHUNK_BYTES: usize = 8 << 10;

fn save_event_within_limit(simulation: &mut Simulation, server: u16) -> TestResult {
    let started_at = simulation.get_time();
    save_event(simulation, server)?;
    let latency = simulation.get_time() - started_at;
    assert!(latency < LATENCY_LIMIT, "an event of server {server} took {latency:?}");
    Ok(())
}

/// Runs until `server` serves a vertex that it has created since this call.
fn run_until_current(simulation: &mut Simulation, server: u16) -> TestResult {
    let started_at = simulation.get_time();
    let is_current = |it: &Simulation| get_view(it, server).fresh_at >= Some(started_at);
    Ok(simulation.run_until("the server is current", is_current)?)
}

#[test]
fn commits_take_under_5_seconds_with_f_frozen_servers_and_a_one_way_link() -> TestResult {
    let mut simulation = start_simulation(create_scenario(7))?;
    let frozen = build_set(5..7);
    frozen.iter().for_each(|server| simulation.pause_server(server));
    (0..5).try_for_each(|server| save_event_within_limit(&mut simulation, server))?;
    let rule = simulation.add_rule(LinkRule::new(build_set([0]), build_set([1]), LinkEffect::Hold));
    (0..20).try_for_each(|index| save_event_within_limit(&mut simulation, index % 5))?;

    simulation.remove_rule(rule);
    frozen.iter().for_each(|server| simulation.resume_server(server));
    (0..7).try_for_each(|server| save_event_within_limit(&mut simulation, server))?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn wiped_servers_regain_proofs_of_equivocation_before_the_quorum_needs_them() -> TestResult {
    let mut scenario = create_scenario(13);
    scenario.parameters.gc_depth = 40;
    scenario.liars.insert(ServerIndex(11), vec![Behaviour::EquivocateInTurn]);
    scenario.liars.insert(ServerIndex(12), vec![Behaviour::Equivocate]);
    let mut simulation = start_simulation(scenario)?;
    run_rounds(&mut simulation, 41)?;
    for server in build_set(2..4).iter() {
        simulation.crash_server(server, CrashKind::Kill);
        simulation.wipe_disk(server);
        simulation.start_server(server)?;
    }
    for server in 2..4 {
        run_until_current(&mut simulation, server)?;
        assert_eq!(get_view(&simulation, server).consensus.equivocations.len(), 2);
    }

    // Exactly `f` servers are now faulty, so every quorum needs both wiped servers.
    build_set(0..2).iter().for_each(|server| simulation.pause_server(server));
    for index in 0..8 {
        let started_at = simulation.get_time();
        save_event(&mut simulation, 4 + index % 2)?;
        let latency = simulation.get_time() - started_at;
        assert!(latency < ROUND_INTERVAL * 20, "event {index} took {latency:?}");
    }
    build_set(0..2).iter().for_each(|server| simulation.resume_server(server));
    simulation.converge()?;
    Ok(())
}

#[test]
fn replay_over_a_300_ms_link_outruns_live_traffic_and_resumes_after_a_kill() -> TestResult {
    let (absence, joiner) = (Duration::from_secs(60), ServerIndex(3));
    let mut scenario = create_scenario(4);
    scenario.ledger_config.chunk_bytes = CHUNK_BYTES;
    scenario.ledger_config.request_timeout = Duration::from_secs(1);
    scenario.load.events_per_second = 100.0;
    let mut simulation = start_simulation(scenario)?;
    simulation.crash_server(joiner, CrashKind::Kill);
    simulation.run_for(absence)?;
    let (all, delay) = (build_set(0..4), LinkEffect::Delay(Duration::from_millis(150)));
    simulation.add_rule(LinkRule::new(all, build_set([3]), delay));
    simulation.add_rule(LinkRule::new(build_set([3]), all, delay));

    let (returned_at, missed_size) =
        (simulation.get_time(), get_view(&simulation, 0).get_served_size());
    simulation.start_server(joiner)?;
    simulation.run_until("half of the log is stored", |it| {
        get_view(it, 3).get_served_size().0 > missed_size.0 / 2
    })?;
    let stored_size = get_view(&simulation, 3).get_served_size();
    assert!(stored_size < missed_size, "the download ended before the kill");
    simulation.crash_server(joiner, CrashKind::Kill);
    simulation.start_server(joiner)?;
    run_until_current(&mut simulation, 3)?;

    let duration = simulation.get_time() - returned_at;
    assert!(duration < absence / 4, "{absence:?} of traffic took {duration:?}");
    run_rounds(&mut simulation, 40)?;
    let view = get_view(&simulation, 3);
    let downloaded_count = view.ledger.counters.downloaded_entry_count;
    assert!((1..=view.get_served_size().0 - stored_size.0).contains(&downloaded_count));
    simulation.converge()?;
    Ok(())
}

#[test]
fn catch_up_leaves_a_source_that_stalls_and_then_claims_a_huge_position() -> TestResult {
    let (joiner, liar) = (ServerIndex(0), ServerIndex(3));
    let mut scenario = create_liar_scenario(4, &[Behaviour::StallHistory]);
    scenario.ledger_config.chunk_bytes = CHUNK_BYTES;
    let mut simulation = start_simulation(scenario)?;
    simulation.crash_server(joiner, CrashKind::PowerLoss);
    run_rounds(&mut simulation, 400)?;

    // At first the liar is the joiner's only source.
    let rule = LinkRule::new(build_set(1..3), build_set([0]), LinkEffect::Disconnect);
    let rule = simulation.add_rule(rule);
    simulation.start_server(joiner)?;
    simulation.run_until("the download starts", |it| get_view(it, 0).catch_up_index.is_some())?;
    run_rounds(&mut simulation, 60)?;
    assert!(get_view(&simulation, 0).ledger.counters.request_timeout_count > 0);
    let certificate = iter_messages(&simulation, build_set([3])).find_map(|(_, it)| match it {
        ConsensusMessage::Certificate(certificate) => Some(certificate.clone()),
        _ => None,
    });
    let mut claim = certificate.unwrap();
    (claim.checkpoint.commit_index, claim.checkpoint.log_size) =
        (CommitIndex(1 << 30), Position(1 << 50));
    let envelope = build_envelope(build_set([0]), [ConsensusMessage::Certificate(claim)]);
    simulation.send_envelope(liar, envelope)?;
    run_rounds(&mut simulation, 60)?;
    let status = &get_view(&simulation, 0).ledger;
    let log_size = get_view(&simulation, 1).get_served_size();
    assert!(status.catch_up_target.is_some_and(|target| target <= log_size), "{status:?}");
    assert!(get_view(&simulation, 0).consensus.banned_peers.contains(liar));

    simulation.remove_rule(rule);
    run_until_current(&mut simulation, 0)?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn events_in_flight_over_day_boundaries_get_the_same_day_on_lagging_servers() -> TestResult {
    let mut simulation = start_simulation(create_scenario(7))?;
    // Server 5 stays in the DAG, and server 6 falls below the GC round and downloads the log.
    for (server, round_count) in [(5, 4), (6, 50)] {
        let delay = LinkEffect::Delay(ROUND_INTERVAL * round_count);
        simulation.add_rule(LinkRule::new(build_set(0..7), build_set([server]), delay));
    }
    let mut submissions = Vec::new();
    for index in 0..200 {
        let id = submit_event(&mut simulation, index % 6)?;
        submissions.push((id, simulation.get_checker().get_latest_day()));
        run_rounds(&mut simulation, 1)?;
    }
    assert!(
        get_view(&simulation, 6).get_served_size() < get_view(&simulation, 0).get_served_size()
    );
    // This compares the entries that each server has stored with those of the checker.
    simulation.converge()?;

    let (checker, mut crossed_days) = (simulation.get_checker(), BTreeSet::new());
    for (id, submission_day) in submissions {
        let position = checker.find_position(&id).unwrap();
        let (entry, earlier) = checker.get_entries()[..position.0 as usize].split_last().unwrap();
        let day_ends = earlier.iter().filter(|it| matches!(it.content, EntryContent::DayEnd(_)));
        assert_eq!(entry.day.0 as usize, day_ends.count());
        crossed_days.extend((entry.day > submission_day).then_some(entry.day));
    }
    assert!(crossed_days.len() >= 3, "events crossed only into {crossed_days:?}");
    Ok(())
}

#[test]
fn a_quarter_of_the_servers_returns_together_at_the_peak_load() {
    let report = crate::bandwidth::run_model(
        "--servers 19 --uplink-mbit 9.5 --rate 1400 --seconds 25 --absent-percent 25 \
         --absent-seconds 25 --behaviour false-history,stall-history",
    );
    assert_eq!(report.return_durations.len(), 4);
    assert!(report.return_durations.iter().all(|it| *it < Duration::MAX), "{report:?}");
    crate::bandwidth::assert_refused_percent(&report, 0);
    assert!(report.worst_server_p99 < Duration::from_secs(3), "{report:?}");
}

/// At this rate live batches take 55% of the link, as 60,000 events/s do at 400 servers.
#[test]
fn a_server_recovers_from_a_congested_downlink_at_twice_the_peak_load() {
    let report = crate::bandwidth::run_model(
        "--servers 31 --uplink-mbit 15.5 --rate 4650 --seconds 12 --slow-downlink-percent 20 \
         --slow-downlink-seconds 2 --downlink-buffer-ms 200",
    );
    crate::bandwidth::assert_refused_percent(&report, 1);
    assert!(report.quantiles[0] < Duration::from_secs(2), "{report:?}");
    assert!(report.quantiles[1] < LATENCY_LIMIT, "{report:?}");
}

/// Returns the numbers of batches and of other authors' vertices that have been sent to `server`.
fn count_sent_data(simulation: &Simulation, server: ServerIndex) -> [usize; 2] {
    let mut counts = [0; 2];
    for (sent, message) in iter_messages(simulation, simulation.get_scenario().committee.to_set()) {
        match message {
            _ if !sent.recipients.contains(server) => {}
            ConsensusMessage::Batch(_) => counts[0] += 1,
            ConsensusMessage::Vertex(vertex) if vertex.author != sent.sender => counts[1] += 1,
            _ => {}
        }
    }
    counts
}

/// Measurements from the reconnection of server 3 to its first proposal.
struct DownloadReport {
    duration: Duration,
    round_count: u64,
    /// The increase of [`count_sent_data`].
    counts: [usize; 2],
}

/// Disconnects server 3 for `interval_count` round intervals, and runs until it proposes again.
fn measure_download(interval_count: u64) -> TestResult<(Simulation, DownloadReport)> {
    let (joiner, mut scenario) = (ServerIndex(3), create_scenario(4));
    scenario.parameters.gc_depth = 40;
    scenario.consensus_config.upload_bytes_per_second = 200_000;
    scenario.ledger_config = LedgerConfig { chunk_bytes: 32 << 10, ..LedgerConfig::default() };
    let link_rates = vec![200_000; 4];
    scenario.network = NetworkModel::WideArea {
        link_rates,
        packet_loss_probability: 0.0,
        slow_downlink: None,
        machines: Default::default(),
    };
    scenario.load.events_per_second = 200.0;
    scenario.load.busiest_server_share = 0.0;
    let mut simulation = start_simulation(scenario)?;
    let rule = LinkRule::new(build_set(0..3), build_set([3]), LinkEffect::Disconnect);
    let rule = simulation.add_rule(rule);
    run_rounds(&mut simulation, interval_count)?;
    let returned_at = simulation.get_time();
    let (initial_counts, return_round) =
        (count_sent_data(&simulation, joiner), get_view(&simulation, 0).consensus.round);
    let last_round = get_view(&simulation, 3).proposed_round;
    simulation.remove_rule(rule);
    simulation
        .run_until("the server proposes", |it| get_view(it, 3).proposed_round > last_round)?;

    let duration = simulation.get_time() - returned_at;
    let round_count = (get_view(&simulation, 0).consensus.round - return_round.0).0;
    let [batch_count, vertex_count] = count_sent_data(&simulation, joiner);
    let counts = [batch_count - initial_counts[0], vertex_count - initial_counts[1]];
    Ok((simulation, DownloadReport { duration, round_count, counts }))
}

#[test]
fn a_long_download_replaces_the_batches_and_ends_with_the_live_dag() -> TestResult {
    let (mut simulation, DownloadReport { round_count, counts, .. }) = measure_download(700)?;
    // A shorter download needs vertices from before the return, which must be fetched.
    assert!(round_count > 80, "the download took only {round_count} rounds");
    assert!(counts[0] < 10 && counts[1] < 4, "batches and vertices: {counts:?}");
    run_until_current(&mut simulation, 3)
}

#[test]
fn a_download_after_400_intervals_replaces_the_batches_and_ends_with_the_live_dag() {
    let (mut simulation, DownloadReport { duration, counts, .. }) = measure_download(400).unwrap();
    let [batch_count, vertex_count] = counts;
    assert!(duration > ROUND_INTERVAL * 80, "the download took only {duration:?}");
    assert!(batch_count < 10, "peers sent {batch_count} batches");
    run_until_current(&mut simulation, 3).unwrap();
    assert!(vertex_count < 4, "peers sent {vertex_count} vertices");
}

#[test]
fn a_download_that_starts_with_tiny_chunks_outruns_the_log() -> TestResult {
    let (joiner, mut scenario) = (ServerIndex(3), create_scenario(4));
    scenario.ledger_config.chunk_bytes = 256;
    scenario.load.events_per_second = 300.0;
    let mut simulation = start_simulation(scenario)?;
    simulation.crash_server(joiner, CrashKind::Kill);
    run_rounds(&mut simulation, 100)?;
    let delay = LinkEffect::Delay(ROUND_INTERVAL * 3);
    simulation.add_rule(LinkRule::new(build_set(0..3), build_set([3]), delay));
    simulation.start_server(joiner)?;
    run_rounds(&mut simulation, 200)?;
    assert!(get_view(&simulation, 3).fresh_at.is_some(), "{:?}", get_view(&simulation, 3).ledger);
    Ok(())
}

#[test]
fn a_server_that_the_quorum_needs_fetches_the_batches_above_its_last_download() -> TestResult {
    // Only a crash in some part of a round leaves a commit without a certificate.
    for step in 0..8 {
        let mut scenario = create_scenario(4);
        scenario.parameters.gc_depth = 40;
        scenario.load.events_per_second = 100.0;
        let mut simulation = start_simulation(scenario)?;
        let rule = LinkRule::new(build_set(0..3), build_set([3]), LinkEffect::Drop(1.0));
        let rule = simulation.add_rule(rule.with_selector(Message::is_bulk));
        run_rounds(&mut simulation, 35)?;
        simulation.run_for(ROUND_INTERVAL * step / 8)?;
        let is_pause = |(_, it): (_, &_)| matches!(it, ConsensusMessage::PauseBatches { .. });
        assert!(iter_messages(&simulation, build_set([3])).any(is_pause), "it does not follow");
        simulation.crash_server(ServerIndex(0), CrashKind::Kill);
        run_rounds(&mut simulation, 10)?;
        simulation.remove_rule(rule);
        save_event(&mut simulation, 1)?;
    }
    Ok(())
}
