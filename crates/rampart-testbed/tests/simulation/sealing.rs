//! Shards, snapshots and seals under load and faults (H1, H2, N1).

use crate::support::*;
use rampart_core::ledger::snapshot::SnapshotStore;
use rampart_storage::Disk;
use rampart_testbed::simulator::{
    CrashKind, RunSummary, Scenario, Simulation, Violation, run_scenario,
};
use rampart_types::{Committee, GENESIS_PROTOCOL_VERSION, Position, ServerIndex};
use rayon::prelude::*;

pub fn create_sealing_scenario(server_count: usize) -> Scenario {
    let mut scenario = create_scenario(server_count).with_segments(server_count as u64 * 1024, 8);
    scenario.load.events_per_second = 80.0;
    scenario
}

pub fn wait_for_seals(simulation: &mut Simulation, count: u64) -> TestResult {
    Ok(simulation.run_until("the segments are sealed", |it| it.get_sealed_count() >= count)?)
}

fn count_files(simulation: &Simulation, server: u16, prefix: &str) -> usize {
    let files = simulation.get_disk(ServerIndex(server)).list_files().unwrap();
    files.keys().filter(|name| name.starts_with(prefix)).count()
}

/// Leaves `running_count` of four servers running, and crashes server 2 once it has stored a segment
/// that is not sealed. Returns that segment's index.
fn crash_before_record(running_count: u16) -> TestResult<(Simulation, u64)> {
    let mut simulation = Simulation::new(create_sealing_scenario(4))?;
    wait_for_seals(&mut simulation, 2)?;
    (running_count..4).for_each(|server| simulation.stop_server(ServerIndex(server)));
    let index = simulation.list_segments().len() as u64 + 1;
    let name = format!("snapshot-{index}");
    simulation.run_until("server 2 stores the segment", |it| {
        it.get_disk(ServerIndex(2)).open_file(&name).is_ok()
    })?;
    simulation.crash_server(ServerIndex(2), CrashKind::Kill);
    Ok((simulation, index))
}

#[test]
fn seeds_with_small_segments_keep_every_promise() {
    (0..200).into_par_iter().for_each(|seed| {
        let scenario =
            Scenario::draw(seed, Committee::new(4 + seed as usize % 4)).with_small_segments();
        let scenario = if seed % 4 == 3 { scenario.with_switches() } else { scenario };
        if let Err(violation) = run_scenario(scenario) {
            panic!("seed {seed}: {violation}");
        }
    });
}

#[test]
fn any_weak_quorum_of_shards_decodes_sealed_history_and_old_snapshots_are_removed() -> TestResult {
    let mut simulation = Simulation::new(create_sealing_scenario(4))?;
    wait_for_seals(&mut simulation, 40)?;
    simulation.converge()?;
    for index in 0..30 {
        assert!(simulation.decode_segment(build_set([index % 4, (index + 1) % 4]), index.into()));
        assert!(!simulation.decode_segment(build_set([index % 4]), index.into()));
    }
    // Those of 16 sealed segments, and of up to 16 that were unsealed when the last one was stored.
    assert!((16..=32).contains(&count_files(&simulation, 0, "snapshot-")));
    Ok(())
}

#[test]
fn power_loss_at_each_disk_operation_leaves_every_sealed_segment_decodable() {
    (0..300).into_par_iter().for_each(|operation_count| {
        let run = || -> TestResult {
            let mut simulation = Simulation::new(create_sealing_scenario(4))?;
            wait_for_seals(&mut simulation, 1)?;
            simulation.stop_server(ServerIndex(3));
            simulation.arm_crash(ServerIndex(2), CrashKind::PowerLoss, operation_count);
            simulation.run_until("server 2 crashes", |it| it.get_view(ServerIndex(2)).is_none())?;
            for index in 0..simulation.get_sealed_count().saturating_sub(1) {
                assert!(simulation.decode_segment(build_set([0, 2]), index + 1));
            }
            simulation.start_server(ServerIndex(2))?;
            wait_for_seals(&mut simulation, 4)?;
            assert!((1..4).all(|index| simulation.decode_segment(build_set([0, 2]), index)));
            Ok(())
        };
        run().unwrap_or_else(|failure| panic!("operation {operation_count}: {failure:?}"));
    });
}

#[test]
fn a_damaged_shard_table_or_snapshot_is_computed_again_before_it_is_attested() -> TestResult {
    for prefix in ["shard", "table", "snapshot"] {
        let (mut simulation, index) = crash_before_record(3)?;
        let name = format!("{prefix}-{index}{}", if prefix == "snapshot" { "" } else { "-0" });
        let disk = simulation.get_disk(ServerIndex(2));
        let read_file = || disk.open_file(&name).unwrap().read_at(0, 1 << 20).unwrap();
        let expected = read_file();
        disk.flip_bit(&name, 4 * expected.len() as u64);
        simulation.start_server(ServerIndex(2))?;
        wait_for_seals(&mut simulation, index + 1)?;
        assert!(read_file() == expected, "{name} is still damaged");
    }
    Ok(())
}

#[test]
fn nothing_is_sealed_with_too_few_shard_stores_and_changes_still_pass() -> TestResult {
    let mut simulation = Simulation::new(create_sealing_scenario(4))?;
    simulation.stop_server(ServerIndex(3));
    simulation.get_disk(ServerIndex(2)).refuse_new_files(Some("shard-"));
    simulation.change_parameters(&[("gc_depth", 20)]);
    simulation.run_until("25 segments are complete", |it| it.list_segments().len() >= 25)?;
    assert_eq!(simulation.get_sealed_count(), 0);
    assert_eq!(simulation.get_checker().get_control_state().get_configuration().number.0, 1);
    let error = get_view(&simulation, 2).ledger.sealing.error.clone().unwrap();
    assert!(error.starts_with("cannot access the shard store"), "{error}");
    assert_eq!(count_files(&simulation, 0, "snapshot-"), 16);
    assert!(count_files(&simulation, 0, "entries-") >= 25);

    simulation.get_disk(ServerIndex(2)).refuse_new_files(None);
    simulation.converge()?;
    assert!(simulation.get_sealed_count() >= 25);
    assert_eq!(get_view(&simulation, 2).ledger.sealing.error, None);
    Ok(())
}

#[test]
fn a_server_that_has_computed_another_table_stores_the_sealed_one() -> TestResult {
    let (mut simulation, index) = crash_before_record(4)?;
    let store = simulation.get_shard_store(ServerIndex(2));
    let mut stored = store.read_table(index, Position(0)).unwrap().unwrap();
    let expected = stored.clone();
    stored.seal.table_digest.0[0] ^= 1;
    store.write_table(&stored).unwrap();
    simulation.start_server(ServerIndex(2))?;
    wait_for_seals(&mut simulation, index + 2)?;
    simulation.converge()?;
    assert_eq!(store.read_table(index, Position(0)).unwrap(), Some(expected));
    assert!(simulation.decode_segment(build_set([0, 2]), index));
    Ok(())
}

#[test]
fn a_server_that_has_computed_another_snapshot_halts() -> TestResult {
    let (mut simulation, index) = crash_before_record(4)?;
    let store = simulation.get_shard_store(ServerIndex(2));
    let snapshots = SnapshotStore(store.tables.clone());
    let mut manifest = snapshots.read_manifest(index).unwrap().unwrap();
    manifest.day = manifest.day + 1;
    snapshots.write_manifest(&manifest).unwrap();
    let mut stored = store.read_table(index, Position(0)).unwrap().unwrap();
    stored.seal.manifest_digest = manifest.compute_digest();
    store.write_table(&stored).unwrap();
    simulation.start_server(ServerIndex(2))?;
    match simulation.run_until("server 2 halts", |_| false) {
        Err(Violation::Halted { server: ServerIndex(2), reason }) => {
            assert!(reason.contains("checkpoint"))
        }
        result => panic!("{result:?}"),
    }
    Ok(())
}

#[test]
fn a_dormant_federation_encodes_nothing_until_its_first_control_event() -> TestResult {
    let mut scenario = create_scenario(4);
    scenario.parameters.round_payload_bytes = 1 << 20;
    scenario.load.events_per_second = 2000.0;
    let stripe_end = Position(scenario.parameters.stripe_entry_count);
    let mut simulation = Simulation::new(scenario)?;
    simulation
        .run_until("a stripe is complete", |it| get_view(it, 0).get_served_size() > stripe_end)?;
    run_rounds(&mut simulation, 30)?;
    assert!(simulation.get_checker().get_control_state().is_dormant());
    assert_eq!(count_files(&simulation, 0, "shard-"), 0);
    simulation.change_parameters(&[("gc_depth", 20)]);
    simulation.run_until("the stripe is encoded", |it| {
        get_view(it, 0).ledger.sealing.encoded_size >= stripe_end
    })?;
    assert_eq!(count_files(&simulation, 0, "shard-"), 1);
    Ok(())
}

/// Returns the numbers of sealed and of unsealed segments after 10 s with the protocol `version`.
fn count_segments(segment_bytes: u64, version: u32) -> (u64, u64) {
    let mut scenario = create_scenario(4).with_segments(segment_bytes, 8);
    scenario.load.events_per_second = 150.0;
    let mut simulation = Simulation::new(scenario).unwrap();
    if version > GENESIS_PROTOCOL_VERSION {
        simulation.change_protocol_version(version);
    }
    simulation.run_for(std::time::Duration::from_secs(10)).unwrap();
    let sealed_count = simulation.get_sealed_count();
    (sealed_count, simulation.list_segments().len() as u64 - sealed_count)
}

#[test]
fn seals_keep_up_with_segments_that_fill_faster_than_a_commit() {
    let (sealed_count, unsealed_count) = count_segments(4 << 10, 9);
    assert!(
        unsealed_count <= 2,
        "{unsealed_count} segments are unsealed, and {sealed_count} sealed"
    );
}

#[test]
#[should_panic(expected = "known issue seed-08")]
fn seals_keep_up_in_protocol_version_8() {
    let (_, unsealed_count) = count_segments(32 << 10, 8);
    assert!(unsealed_count <= 2, "control: {unsealed_count} segments are unsealed");
    let (sealed_count, unsealed_count) = count_segments(4 << 10, 8);
    assert!(sealed_count >= 15, "regression of seed-08: {sealed_count} segments are sealed");
    assert!(
        unsealed_count <= 2,
        "known issue seed-08: {unsealed_count} segments are unsealed, and {sealed_count} sealed"
    );
}

#[test]
fn seeds_with_votes_on_several_segments_keep_every_promise() {
    (0..24).into_par_iter().for_each(|seed| {
        let scenario = Scenario::draw(seed, Committee::new(4 + seed as usize % 4));
        let fault_duration = scenario.fault_duration;
        let run = || {
            let mut simulation = Simulation::new(scenario.with_small_segments())?;
            simulation.change_protocol_version(9);
            simulation.run_for(fault_duration)?;
            simulation.converge()
        };
        if let Err(violation) = run() {
            panic!("seed {seed}: {violation}");
        }
    });
}

/// Converges under protocol version 8 with a backlog of 30 seals, and a timeout of 4 s.
fn converge_with_backlog(
    allows_known_issues: bool,
    refuses_shards: bool,
) -> TestResult<RunSummary> {
    let mut scenario = Scenario { allows_known_issues, ..create_sealing_scenario(4) };
    scenario.consensus_config.round_interval = std::time::Duration::from_millis(1);
    (scenario.parameters.day_min_duration_ms, scenario.load.events_per_second) = (1000, 600.0);
    let mut simulation = Simulation::new(scenario)?;
    wait_for_seals(&mut simulation, 1)?;
    while simulation.list_segments().len() as u64 <= simulation.get_sealed_count() + 30 {
        run_rounds(&mut simulation, 2)?;
    }
    for server in [2, 3].map(ServerIndex).into_iter().filter(|_| refuses_shards) {
        simulation.get_disk(server).refuse_new_files(Some("shard-"));
    }
    Ok(simulation.converge()?)
}

#[test]
fn the_convergence_check_waits_for_a_backlog_of_seals_only_on_request_and_while_it_drains() {
    let summary = converge_with_backlog(true, false).unwrap();
    assert_eq!(summary.known_issues, ["known issue seed-08"].into());
    for (allows_known_issues, refuses_shards) in [(false, false), (true, true)] {
        let failure = converge_with_backlog(allows_known_issues, refuses_shards).unwrap_err();
        assert!(format!("{failure:?}").contains("is sealed"), "{failure:?}");
    }
}
