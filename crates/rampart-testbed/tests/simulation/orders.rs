//! Erasure orders under load and faults (E3 to E5). `converge` searches every file for the erased bodies.

use crate::pruning::{
    create_changing_scenario, create_pruning_scenario, is_holder, wait_for_configuration,
    wait_for_pruning,
};
use crate::sealing::{create_sealing_scenario, wait_for_seals};
use crate::support::*;
use rampart_storage::Disk;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{CrashKind, MemberChanges, Scenario, Simulation, run_scenario};
use rampart_types::api::DiskLimit;
use rampart_types::{Committee, Entry, ErasureTarget, Position, ServerIndex};
use rayon::prelude::*;
use std::time::Duration;

/// Returns a federation with two sealed segments, and an entry of the first that has a body.
fn start_with_target(scenario: Scenario) -> TestResult<(Simulation, Entry, [ErasureTarget; 1])> {
    let mut simulation = Simulation::new(scenario)?;
    wait_for_seals(&mut simulation, 2)?;
    let has_body = |it: &&Entry| it.get_event().is_some_and(|event| event.get_body_length() >= 40);
    let entry = simulation.get_checker().get_entries().iter().find(has_body).unwrap().clone();
    let target = ErasureTarget::from_entry(&entry).unwrap();
    Ok((simulation, entry, [target]))
}

fn count_enacted_targets(simulation: &Simulation) -> usize {
    simulation.get_checker().get_control_state().get_orders().count_enacted_targets()
}

fn wait_for_approval(simulation: &mut Simulation) -> TestResult {
    Ok(simulation.run_until("the order is approved", |it| {
        !it.get_checker().get_control_state().get_orders().list_approved_orders().is_empty()
    })?)
}

fn wait_for_enactment(simulation: &mut Simulation) -> TestResult {
    Ok(simulation.run_until("the order is enacted", |it| count_enacted_targets(it) > 0)?)
}

fn read_served_entry(simulation: &Simulation, server: u16, position: Position) -> Entry {
    simulation.get_log_reader(ServerIndex(server)).unwrap().read_entry(position).unwrap().unwrap()
}

#[test]
fn seeds_with_orders_keep_every_promise() {
    (0..40).into_par_iter().for_each(|seed| {
        let scenario = Scenario::draw(seed, Committee::new(4 + seed as usize % 4));
        let scenario = match seed % 5 {
            4 => scenario,
            1 | 2 => scenario.with_pruning(),
            _ => scenario.with_small_segments(),
        };
        let scenario = if seed % 4 == 3 { scenario.with_switches() } else { scenario };
        if let Err(violation) = run_scenario(scenario.with_orders()) {
            panic!("seed {seed}: {violation}");
        }
    });
}

#[test]
fn an_order_without_enough_keys_or_beyond_the_limit_erases_nothing() -> TestResult {
    let (mut simulation, entry, targets) =
        start_with_target(create_sealing_scenario(4).with_erasure_policy(0, 1))?;
    simulation.submit_order(ServerIndex(0), &targets, 1);
    let other_target = ErasureTarget { position: entry.position + 1, ..targets[0] };
    simulation.submit_order(ServerIndex(0), &[targets[0], other_target], 3);
    run_rounds(&mut simulation, 60)?;
    simulation.converge()?;
    let orders = simulation.get_checker().get_control_state().get_orders().list_unapproved_orders();
    let mut key_counts: Vec<_> = orders.iter().map(|order| order.keys.len()).collect();
    key_counts.sort_unstable();
    assert_eq!((key_counts, count_enacted_targets(&simulation)), (vec![1, 3], 0));
    assert_eq!(read_served_entry(&simulation, 1, entry.position), entry);
    Ok(())
}

#[test]
fn a_change_of_the_policy_cancels_an_approved_order() -> TestResult {
    let (mut simulation, entry, targets) =
        start_with_target(create_sealing_scenario(4).with_erasure_policy(50, 10))?;
    simulation.submit_order(ServerIndex(0), &targets, 2);
    wait_for_approval(&mut simulation)?;
    run_rounds(&mut simulation, 10)?;
    // No restart serves the body before it has restored its control state.
    simulation.crash_server(ServerIndex(1), CrashKind::PowerLoss);
    simulation.start_server(ServerIndex(1))?;
    assert!((0..4).all(|server| read_served_entry(&simulation, server, entry.position) == entry.to_stub()));
    simulation.change_parameters(&[("erasure_policy.grace_days", 0)]);
    simulation.run_until("the policy changes", |it| {
        it.get_checker().get_control_state().get_configuration().number.0 == 1
    })?;
    simulation.converge()?;
    assert_eq!(count_enacted_targets(&simulation), 0);
    assert!((0..4).all(|server| read_served_entry(&simulation, server, entry.position) == entry));
    Ok(())
}

#[test]
fn a_server_that_joins_from_a_snapshot_within_the_grace_period_enacts_the_order_too() -> TestResult
{
    let mut scenario = create_sealing_scenario(4).with_erasure_policy(20, 10);
    (scenario.ledger_config.chunk_bytes, scenario.parameters.replay_window) = (256, 100);
    let (mut simulation, entry, targets) = start_with_target(scenario)?;
    simulation.submit_order(ServerIndex(1), &targets, 2);
    wait_for_approval(&mut simulation)?;
    let sealed_count = simulation.get_sealed_count();
    wait_for_seals(&mut simulation, sealed_count + 20)?;
    simulation.wipe_disk(ServerIndex(0));
    simulation.start_server(ServerIndex(0))?;
    simulation.run_until("a snapshot is installed", |it| {
        it.get_log_reader(ServerIndex(0)).is_some_and(|log| log.get_first_position() > Position(1))
    })?;
    assert_eq!(count_enacted_targets(&simulation), 0);
    let policy = simulation.get_log_reader(ServerIndex(0)).unwrap().get_body_policy();
    assert!(policy.approved.find_entry_order(&entry).is_some());
    wait_for_enactment(&mut simulation)?;
    simulation.converge()?;
    assert_eq!(simulation.find_body_copy(ServerIndex(0), &entry), None);
    Ok(())
}

#[test]
fn a_restored_backup_loses_an_erased_body_whether_it_catches_up_or_installs_a_snapshot()
-> TestResult {
    for missed_segment_count in [0, 20] {
        let (mut simulation, entry, targets) =
            start_with_target(create_sealing_scenario(4).with_erasure_policy(0, 10))?;
        simulation.back_up_disk(ServerIndex(3));
        simulation.submit_order(ServerIndex(0), &targets, 2);
        wait_for_enactment(&mut simulation)?;
        let sealed_count = simulation.get_sealed_count();
        wait_for_seals(&mut simulation, sealed_count + missed_segment_count)?;
        simulation.restore_backup(ServerIndex(3));
        assert!(simulation.find_body_copy(ServerIndex(3), &entry).is_some());
        simulation.converge()?;
        assert!(
            (0..4).all(|server| simulation.find_body_copy(ServerIndex(server), &entry).is_none())
        );
        assert!(simulation.decode_segment(build_set([2, 3]), 0));
    }
    Ok(())
}

#[test]
fn power_loss_at_each_disk_operation_of_a_removal_loses_no_shard_and_keeps_no_body() {
    (0..50).into_par_iter().for_each(|index| {
        let run = || -> TestResult {
            let (mut simulation, _, targets) =
                start_with_target(create_sealing_scenario(4).with_erasure_policy(0, 10))?;
            simulation.submit_order(ServerIndex(0), &targets, 2);
            wait_for_enactment(&mut simulation)?;
            // The new generation needs the record of server 2.
            simulation.stop_server(ServerIndex(3));
            simulation.arm_crash(ServerIndex(2), CrashKind::PowerLoss, 3 * index);
            simulation.run_until("server 2 crashes", |it| it.get_view(ServerIndex(2)).is_none())?;
            simulation.converge()?;
            assert!(simulation.decode_segment(build_set([0, 2]), 0));
            Ok(())
        };
        run().unwrap_or_else(|failure| panic!("operation {}: {failure:?}", 3 * index));
    });
}

#[test]
fn a_pruned_body_leaves_the_shards_and_every_server_serves_its_stub() -> TestResult {
    let mut scenario = create_sealing_scenario(4).with_erasure_policy(0, 10);
    scenario.ledger_config.disk_limit = Some(DiskLimit::Bytes(1));
    scenario.parameters.replay_window = 100;
    let (mut simulation, entry, targets) = start_with_target(scenario)?;
    simulation.run_until("all servers prune the body", |it| {
        (0..4).all(|server| {
            it.get_log_reader(ServerIndex(server)).unwrap().get_first_position() > entry.position
        })
    })?;
    simulation.back_up_disk(ServerIndex(3));
    simulation.submit_order(ServerIndex(0), &targets, 2);
    wait_for_enactment(&mut simulation)?;
    run_rounds(&mut simulation, 40)?;
    simulation.restore_backup(ServerIndex(3));
    simulation.converge()?;
    assert!(simulation.decode_segment(build_set([1, 3]), 0));
    for server in (0..4).map(ServerIndex) {
        while !simulation.read_position(server, entry.position)? {
            run_rounds(&mut simulation, 1)?;
        }
        let stripes = simulation.get_view(server).unwrap().stripes.values().flatten();
        let mut entries = stripes.flat_map(|stripe| &stripe.entries);
        assert_eq!(entries.find(|it| it.position == entry.position), Some(&entry.to_stub()));
        assert!(simulation.get_disk(server).open_file("shard-0-0").is_err());
    }
    Ok(())
}

/// Enacts an order for `targets`, and waits until the first segment is sealed again.
fn seal_new_generation(simulation: &mut Simulation, targets: &[ErasureTarget]) -> TestResult {
    simulation.submit_order(ServerIndex(0), targets, 2);
    wait_for_enactment(simulation)?;
    Ok(simulation.run_until("the new generation is sealed", |it| {
        it.get_checker().get_control_state().get_seals().list_resealed_stripes().is_empty()
    })?)
}

#[test]
fn a_member_without_its_shard_store_serves_a_new_generation_of_a_pruned_segment() -> TestResult {
    let (mut simulation, entry, targets) =
        start_with_target(create_pruning_scenario(4).with_erasure_policy(0, 10))?;
    wait_for_pruning(&mut simulation, build_set(0..4), 1)?;
    let (server, sealed_count) = (ServerIndex(3), simulation.get_sealed_count());
    simulation.get_disk(server).refuse_new_files(Some("shard-"));
    wait_for_seals(&mut simulation, sealed_count + 3)?;
    seal_new_generation(&mut simulation, &targets)?;
    // The peers delete the replaced generation meanwhile.
    run_rounds(&mut simulation, 20)?;
    for _ in 0..60 {
        simulation.read_position(server, entry.position)?;
        run_rounds(&mut simulation, 1)?;
    }
    assert!(simulation.read_position(server, entry.position)?);
    simulation.get_disk(server).refuse_new_files(None);
    simulation.converge()?;
    assert_eq!(get_view(&simulation, 3).ledger.sealing.error, None);
    Ok(())
}

#[test]
fn a_member_whose_encoding_lags_states_holding_only_for_the_newest_generation() -> TestResult {
    let (mut simulation, _, targets) =
        start_with_target(create_changing_scenario(5).with_erasure_policy(0, 10))?;
    wait_for_pruning(&mut simulation, build_set(0..4), 2)?;
    // These two stop encoding at the end of that segment, and so does sealing.
    let index = simulation.list_segments().len() as u64 + 1;
    let disks = [1, 2].map(|server| simulation.get_disk(ServerIndex(server)));
    disks.iter().for_each(|it| it.refuse_new_files(Some(&format!("table-{index}-"))));
    simulation.run_until("the log is beyond that segment", |it| {
        it.get_sealed_count() == index && it.list_segments().len() as u64 > index
    })?;
    seal_new_generation(&mut simulation, &targets)?;
    simulation.change_members(build_set(0..5));
    wait_for_configuration(&mut simulation, 1, false)?;
    run_rounds(&mut simulation, 200)?;
    assert_eq!([0, 1, 2].map(|server| is_holder(&simulation, server)), [true, false, false]);
    disks.iter().for_each(|it| it.refuse_new_files(None));
    wait_for_configuration(&mut simulation, 1, true)?;
    simulation.converge()?;
    Ok(())
}

#[test]
#[should_panic(expected = "known issue erase-04")]
fn an_erased_body_leaves_the_write_ahead_log_while_a_liar_repeats_its_event() {
    let find_copy = |behaviours: &[Behaviour]| -> TestResult<Option<String>> {
        let mut scenario = create_liar_scenario(4, behaviours).with_erasure_policy(0, 10);
        scenario.load.events_per_second = 0.0;
        let mut simulation = start_simulation(scenario)?;
        save_event(&mut simulation, 0)?;
        let id = simulation.submit_sized_event(ServerIndex(0), Some(100)).unwrap().get_id();
        simulation
            .run_until("the event is saved", |it| it.get_checker().find_position(&id).is_some())?;
        let entry = simulation
            .get_checker()
            .get_entries()
            .iter()
            .find(|it| it.get_id() == id)
            .unwrap()
            .clone();
        simulation.submit_order(ServerIndex(0), &[ErasureTarget::from_entry(&entry).unwrap()], 2);
        wait_for_enactment(&mut simulation)?;
        run_rounds(&mut simulation, 100)?;
        Ok(simulation.find_body_copy(ServerIndex(0), &entry))
    };
    assert_eq!(find_copy(&[]).unwrap(), None, "control");
    let name = find_copy(&[Behaviour::Replay]).unwrap();
    assert!(name.iter().all(|it| it.starts_with("wal-")), "regression of erase-04: {name:?}");
    assert!(name.is_none(), "known issue erase-04: {name:?} has the body");
}

/// In this seed an excluded equivocator proposes its unordered batches again and again.
#[test]
fn an_erased_body_leaves_the_write_ahead_log_once_the_liar_that_repeats_it_stops() -> TestResult {
    let scenario = Scenario::draw(9_314_100_478, None).with_drawn_features();
    run_scenario(Scenario { allows_known_issues: true, ..scenario })?;
    Ok(())
}

/// Saves an event at `server`, and calls `leave_dag` while its round is recent. Returns a file of
/// `server` that still has the body 30 s after its order is enacted.
fn find_copy_after_leaving(
    scenario: Scenario,
    server: ServerIndex,
    leave_dag: impl FnOnce(&mut Simulation) -> TestResult,
) -> TestResult<Option<String>> {
    let mut simulation = start_simulation(scenario.with_erasure_policy(0, 10))?;
    simulation.run_for(Duration::from_secs(3))?;
    let id = simulation.submit_sized_event(server, Some(100)).unwrap().get_id();
    simulation
        .run_until("the event is saved", |it| it.get_checker().find_position(&id).is_some())?;
    let entries = simulation.get_checker().get_entries();
    let entry = entries.iter().find(|it| it.get_id() == id).unwrap().clone();
    leave_dag(&mut simulation)?;
    assert!(simulation.find_body_copy(server, &entry).is_some());
    simulation.submit_order(ServerIndex(1), &[ErasureTarget::from_entry(&entry).unwrap()], 2);
    wait_for_enactment(&mut simulation)?;
    let is_follower =
        |it: &Simulation| it.get_view(server).is_some_and(|it| it.consensus.is_follower);
    let was_follower = is_follower(&simulation);
    for _ in 0..30 {
        simulation.run_for(Duration::from_secs(1))?;
        // A follower tries to vote again from time to time, which must not be what removes the body.
        assert_eq!(is_follower(&simulation), was_follower);
        if simulation.find_body_copy(server, &entry).is_none() {
            break;
        }
    }
    Ok(simulation.find_body_copy(server, &entry))
}

#[test]
fn an_erased_body_leaves_the_write_ahead_log_of_a_follower() -> TestResult {
    let name = find_copy_after_leaving(create_scenario(4), ServerIndex(0), |simulation| {
        simulation.set_cpu_shortage(build_set(0..1), true);
        Ok(simulation.run_until("server 0 follows", |it| get_view(it, 0).consensus.is_follower)?)
    })?;
    assert_eq!(name, None);
    Ok(())
}

#[test]
fn an_erased_body_leaves_the_disk_of_a_removed_server() {
    let mut scenario = create_scenario(5);
    scenario.member_changes = Some(MemberChanges::new(5));
    let parameters = &mut scenario.parameters;
    (parameters.min_member_count, parameters.day_min_duration_ms) = (Some(4), 3000);
    parameters.gc_depth = 200;
    let name = find_copy_after_leaving(scenario, ServerIndex(4), |simulation| {
        simulation.change_members(build_set(0..4));
        Ok(simulation.run_until("server 4 knows that it is removed", |it| {
            let own_id = it.get_checker().get_control_state().get_former_members().keys().next();
            let state = it.get_view(ServerIndex(4)).and_then(|it| it.control_state.as_ref());
            state.zip(own_id).is_some_and(|(state, id)| state.is_removed(id))
        })?)
    });
    assert_eq!(name.unwrap(), None);
}

/// Removes one of five members during a backlog of seals. Returns the number of segments that are
/// sealed between the activation of that change and the completion of its assignment.
fn count_seals_during_handover(reseals_segment: bool) -> TestResult<u64> {
    let mut scenario = create_sealing_scenario(5).with_erasure_policy(0, 10);
    scenario.member_changes = Some(MemberChanges::new(5));
    (scenario.parameters.min_member_count, scenario.parameters.day_min_duration_ms) =
        (Some(4), 3000);
    scenario.load.events_per_second = 150.0;
    let (mut simulation, _, targets) = start_with_target(scenario)?;
    if reseals_segment {
        simulation.submit_order(ServerIndex(0), &targets, 2);
        simulation.run_until("a segment has a second seal", |it| {
            let seals = it.get_checker().get_control_state().get_seals();
            seals.get_seal_count() > seals.get_sealed_segment_count()
        })?;
    }
    simulation.run_for(Duration::from_secs(15))?;
    simulation.change_members(build_set(0..4));
    simulation.run_until("the change is activated", |it| it.get_members().len() == 4)?;
    let initial_sealed_count = simulation.get_sealed_count();
    simulation.run_until("the assignment is complete", |it| {
        it.get_checker().get_control_state().is_assignment_complete()
    })?;
    Ok(simulation.get_sealed_count() - initial_sealed_count)
}

#[test]
fn an_earlier_erasure_does_not_delay_a_handover_during_a_backlog_of_seals() {
    let [control_count, seal_count] =
        [false, true].map(|it| count_seals_during_handover(it).unwrap());
    assert!(control_count <= 10, "control: the handover lasts {control_count} seals");
    assert!(
        seal_count <= 10,
        "the handover lasts {seal_count} seals, and {control_count} in the control"
    );
}

#[test]
fn one_commit_seals_several_unsealed_segments_that_orders_have_outdated() -> TestResult {
    let scenario = create_sealing_scenario(4).with_erasure_policy(0, 1000).with_latest_version();
    let mut simulation = Simulation::new(scenario)?;
    wait_for_configuration(&mut simulation, 1, true)?;
    simulation.stop_server(ServerIndex(3));
    let disk = simulation.get_disk(ServerIndex(2));
    disk.refuse_new_files(Some("shard-"));
    let segment_count = simulation.list_segments().len() + 48;
    simulation
        .run_until("the backlog is complete", |it| it.list_segments().len() >= segment_count)?;
    let entries = simulation.get_checker().get_entries();
    let targets: Vec<_> = (simulation.list_segments().into_iter())
        .filter_map(|segment| entries[segment].iter().find_map(ErasureTarget::from_entry))
        .collect();
    simulation.submit_order(ServerIndex(0), &targets, 2);
    wait_for_enactment(&mut simulation)?;
    disk.refuse_new_files(None);
    let sealed_count = simulation.get_sealed_count();
    wait_for_seals(&mut simulation, sealed_count + 1)?;
    let started_at = simulation.get_time();
    wait_for_seals(&mut simulation, segment_count as u64)?;
    let duration = simulation.get_time() - started_at;
    assert!(duration < Duration::from_secs(5), "48 seals took {duration:?}");
    simulation.converge()?;
    Ok(())
}
