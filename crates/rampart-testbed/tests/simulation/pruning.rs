//! Servers that prune, under load and faults (H3 to H8).

use crate::sealing::{create_sealing_scenario, wait_for_seals};
use crate::support::*;
use rampart_core::ledger::AccountRules;
use rampart_storage::{AccountFile, Disk, audit::Audit, open_log_read_only};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{CrashKind, MemberChanges, Scenario, Simulation, run_scenario};
use rampart_types::api::{DiskLimit, PruningWait};
use rampart_types::{Committee, ErasureTarget, Position, ServerIndex, ServerSet};
use rayon::prelude::*;

pub fn create_pruning_scenario(server_count: usize) -> Scenario {
    let mut scenario = create_sealing_scenario(server_count);
    scenario.ledger_config.disk_limit = Some(DiskLimit::Bytes(1));
    scenario.parameters.replay_window = 60;
    scenario
}

/// Returns a scenario in which four of `server_count` servers are the founders.
pub fn create_changing_scenario(server_count: usize) -> Scenario {
    let mut scenario = create_pruning_scenario(server_count);
    scenario.member_changes = Some(MemberChanges::new(4));
    (scenario.parameters.min_member_count, scenario.parameters.day_min_duration_ms) =
        (Some(4), 20_000);
    scenario
}

/// Waits until all `servers` have pruned `segment_count` segments.
pub fn wait_for_pruning(
    simulation: &mut Simulation,
    servers: ServerSet,
    segment_count: usize,
) -> TestResult {
    wait_for_seals(simulation, segment_count as u64)?;
    let size = Position(simulation.list_segments()[segment_count - 1].end as u64);
    Ok(simulation.run_until("the segments are pruned", |it| {
        servers.iter().all(|server| {
            it.get_log_reader(server).is_some_and(|log| log.get_first_position() > size)
        })
    })?)
}

pub fn wait_for_configuration(
    simulation: &mut Simulation,
    number: u32,
    is_complete: bool,
) -> TestResult {
    Ok(simulation.run_until("the configuration is active", |it| {
        let state = it.get_checker().get_control_state();
        state.get_configuration().number.0 == number
            && (state.is_assignment_complete() || !is_complete)
    })?)
}

/// Reads every stripe of the sealed segments from `server`.
pub fn read_sealed_history(simulation: &mut Simulation, server: u16) -> TestResult {
    let sealed_size = simulation.get_checker().get_control_state().get_seals().get_sealed_size();
    let mut positions = Vec::from_iter((1..=sealed_size.0).step_by(8).map(Position));
    for _ in 0..400 {
        for position in std::mem::take(&mut positions) {
            if positions.len() >= 16 || !simulation.read_position(ServerIndex(server), position)? {
                positions.push(position);
            }
        }
        if positions.is_empty() {
            return Ok(());
        }
        run_rounds(simulation, 1)?;
    }
    panic!("server {server} does not serve position {}", positions[0]);
}

pub fn is_holder(simulation: &Simulation, server: u16) -> bool {
    let state = simulation.get_checker().get_control_state();
    let index = simulation.get_members().iter().position(|it| it.0 == server).unwrap();
    state
        .find_missing_holding_record(&state.get_configuration().members[index].identity_key)
        .is_none()
}

#[test]
fn seeds_with_pruning_keep_every_promise() {
    (0..12).into_par_iter().for_each(|seed| {
        let scenario = Scenario::draw(seed, Committee::new(4 + seed as usize % 4)).with_pruning();
        let scenario = match seed % 6 {
            2 => scenario.with_switches(),
            5 => scenario.with_member_changes(),
            _ => scenario,
        };
        if let Err(violation) = run_scenario(scenario) {
            panic!("seed {seed}: {violation}");
        }
    });
}

#[test]
fn power_loss_at_each_step_of_pruning_leaves_every_entry_readable() -> TestResult {
    let mut simulation = Simulation::new(create_pruning_scenario(4))?;
    wait_for_pruning(&mut simulation, build_set(0..4), 1)?;
    let server = ServerIndex(2);
    for operation_count in 0..40 {
        // Pruning starts with this file.
        simulation.arm_crash(server, CrashKind::PowerLoss, u64::MAX);
        simulation.get_disk(server).fail_after_creation("log-base", operation_count);
        simulation.run_until("server 2 crashes", |it| it.get_view(server).is_none())?;
        simulation.start_server(server)?;
    }
    simulation.stop_server(ServerIndex(3));
    simulation.converge()?;
    simulation.stop_server(ServerIndex(1));
    read_sealed_history(&mut simulation, 2)
}

#[test]
fn power_loss_during_an_installation_keeps_the_position_of_a_pruned_log() {
    let server = ServerIndex(2);
    let run = |operation_count: u64| -> TestResult {
        let mut scenario = create_pruning_scenario(4);
        // Larger chunks would download the gap before the manifest of a snapshot arrives.
        scenario.ledger_config.chunk_bytes = 256;
        let mut simulation = Simulation::new(scenario)?;
        wait_for_pruning(&mut simulation, build_set(0..4), 2)?;
        let log_size = simulation.get_log_reader(server).unwrap().get_log_size();
        simulation.crash_server(server, CrashKind::Kill);
        let seals = simulation.get_checker().get_control_state().get_seals();
        let sealed_count = seals.get_sealed_segment_count();
        wait_for_seals(&mut simulation, sealed_count + 40)?;
        simulation.start_server(server)?;
        // Pruning writes `log-base` too.
        simulation.run_until("a snapshot is downloading", |it| {
            get_view(it, 2).ledger.joining.snapshot.is_some()
        })?;
        simulation.arm_crash(server, CrashKind::PowerLoss, u64::MAX);
        simulation.get_disk(server).fail_after_creation("log-base", operation_count);
        simulation.run_until("server 2 crashes", |it| it.get_view(server).is_none())?;
        simulation.start_server(server)?;
        let recovered_size = simulation.get_log_reader(server).unwrap().get_log_size();
        assert!(recovered_size >= log_size, "step {operation_count}: {recovered_size} entries");
        simulation.converge()?;
        Ok(())
    };
    (0..8u64).into_par_iter().for_each(|step| {
        run(3 * step).unwrap_or_else(|failure| panic!("step {step}: {failure:?}"))
    });
}

#[test]
fn history_survives_the_loss_of_f_servers_beside_f_liars_and_a_power_loss_of_all() -> TestResult {
    let mut scenario = create_pruning_scenario(7);
    scenario.liars.extend([5, 6].map(|it| (ServerIndex(it), vec![Behaviour::FalseHistory])));
    let mut simulation = Simulation::new(scenario)?;
    wait_for_pruning(&mut simulation, build_set(0..7), 4)?;
    simulation.converge()?;
    (0..7).for_each(|server| simulation.crash_server(ServerIndex(server), CrashKind::PowerLoss));
    (2..7).try_for_each(|server| simulation.start_server(ServerIndex(server)))?;
    read_sealed_history(&mut simulation, 2)
}

#[test]
fn full_disks_without_seals_delete_nothing_and_changes_still_pass() -> TestResult {
    let mut simulation = Simulation::new(create_pruning_scenario(4))?;
    simulation.stop_server(ServerIndex(3));
    let disk = simulation.get_disk(ServerIndex(2));
    // This leaves a little less than the reserve of a sixteenth.
    disk.create_file("other-data").unwrap().set_length(240 << 20).unwrap();
    disk.set_capacity(Some(256 << 20));
    simulation.run_until("the disk is full", |it| get_view(it, 2).ledger.storage.is_full)?;
    simulation.change_parameters(&[("gc_depth", 20)]);
    simulation.run_until("22 segments are complete", |it| it.list_segments().len() >= 22)?;
    assert_eq!(simulation.get_sealed_count(), 0);
    assert_eq!(simulation.get_checker().get_control_state().get_configuration().number.0, 1);
    for server in 0..3 {
        assert_eq!(
            get_view(&simulation, server).ledger.storage.pruning_wait,
            Some(PruningWait::Unsealed)
        );
        assert_eq!(
            simulation.get_log_reader(ServerIndex(server)).unwrap().get_first_position(),
            Position(1)
        );
    }
    disk.set_capacity(None);
    wait_for_pruning(&mut simulation, build_set(0..3), 3)?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn a_server_without_room_for_shards_still_prunes_and_later_restores_them() -> TestResult {
    let mut simulation = Simulation::new(create_pruning_scenario(4))?;
    let disk = simulation.get_disk(ServerIndex(2));
    disk.create_file("other-data").unwrap().set_length(240 << 20).unwrap();
    disk.set_capacity(Some(256 << 20));
    wait_for_pruning(&mut simulation, build_set(0..4), 3)?;
    assert!(get_view(&simulation, 2).ledger.storage.missing_shard_count >= 16);
    disk.set_capacity(None);
    simulation.converge()?;
    assert!((0..19).all(|index| simulation.decode_segment(build_set([0, 2]), index)));
    Ok(())
}

#[test]
fn a_restarted_server_counts_each_absent_shard_as_missing_or_unchecked() -> TestResult {
    let (mut simulation, server) = (Simulation::new(create_pruning_scenario(4))?, ServerIndex(2));
    let disk = simulation.get_disk(server);
    disk.create_file("other-data").unwrap().set_length(240 << 20).unwrap();
    disk.set_capacity(Some(256 << 20));
    wait_for_pruning(&mut simulation, build_set(0..4), 3)?;
    simulation.crash_server(server, CrashKind::Kill);
    simulation.start_server(server)?;
    let mut has_unchecked_shards = false;
    for _ in 0..2000 {
        simulation.run_for(std::time::Duration::from_millis(1))?;
        let storage = &get_view(&simulation, 2).ledger.storage;
        // The view is empty until the ledger has published a status with its control state.
        if !has_unchecked_shards && *storage == Default::default() {
            continue;
        }
        assert!(storage.missing_shard_count + storage.unchecked_shard_count >= 16, "{storage:?}");
        has_unchecked_shards |= storage.missing_shard_count == 0;
    }
    assert!(has_unchecked_shards, "the check had reached a missing shard before the first sample");
    disk.set_capacity(None);
    simulation.converge()?;
    Ok(simulation.run_until("all shards are checked", |it| {
        get_view(it, 2).ledger.storage.unchecked_shard_count == 0
    })?)
}

#[test]
fn the_shard_counts_change_together_with_the_members() -> TestResult {
    let mut scenario = create_changing_scenario(7);
    scenario.member_changes = Some(MemberChanges::new(7));
    let mut simulation = Simulation::new(scenario)?;
    wait_for_seals(&mut simulation, 3)?;
    simulation.change_members(build_set(0..6));
    let mut servers = build_set(0..6);
    let has_switched = |it: &Simulation, server: ServerIndex| {
        let state = get_view(it, server.0).control_state.as_ref();
        state.is_some_and(|state| state.get_configuration().number.0 == 1)
    };
    while !servers.is_empty() {
        simulation.run_until("a member switches", |it| {
            servers.iter().any(|server| has_switched(it, server))
        })?;
        let server = servers.iter().find(|it| has_switched(&simulation, *it)).unwrap();
        // Each shard needs 171 indexes instead of 114. That is no loss.
        let status = &get_view(&simulation, server.0).ledger;
        assert!(status.storage.missing_shard_count + status.storage.unchecked_shard_count >= 3);
        assert!(
            !status.shards.is_awaiting_shards && status.shards.members_without_shards.is_empty()
        );
        servers.remove(server);
    }
    Ok(())
}

#[test]
fn all_members_are_replaced_in_turn_and_pruned_history_stays() -> TestResult {
    let mut simulation = Simulation::new(create_changing_scenario(8))?;
    wait_for_pruning(&mut simulation, build_set(0..4), 3)?;
    for first in 1..=4 {
        simulation.change_members(build_set(first..first + 4));
        wait_for_configuration(&mut simulation, first.into(), true)?;
        simulation.stop_server(ServerIndex(first - 1));
    }
    simulation.converge()?;
    (4..6).for_each(|server| simulation.stop_server(ServerIndex(server)));
    read_sealed_history(&mut simulation, 7)
}

#[test]
fn indexes_are_kept_until_the_assignment_is_complete_and_dropped_afterwards() -> TestResult {
    let mut simulation = Simulation::new(create_changing_scenario(7))?;
    wait_for_pruning(&mut simulation, build_set(0..4), 2)?;
    let count_indexes = |it: &Simulation, server| {
        it.get_shard_store(ServerIndex(server))
            .read_indexes(0, Position(0))
            .unwrap()
            .unwrap_or_default()
            .len()
    };
    (4..7).for_each(|server| {
        simulation.get_disk(ServerIndex(server)).refuse_new_files(Some("shard-0-"))
    });
    simulation.change_members(build_set(0..7));
    wait_for_configuration(&mut simulation, 1, false)?;
    simulation.run_until("the founders hold their shards", |it| {
        (0..4).all(|server| is_holder(it, server))
    })?;
    // A change of parameters does not wait for the assignment, which lacks `f + 1` holders.
    simulation.change_parameters(&[("gc_depth", 20)]);
    wait_for_configuration(&mut simulation, 2, false)?;
    run_rounds(&mut simulation, 200)?;
    assert!((4..7).all(|server| !is_holder(&simulation, server)));
    assert_eq!((0..4).map(|server| count_indexes(&simulation, server)).min(), Some(171));
    (4..7).for_each(|server| simulation.get_disk(ServerIndex(server)).refuse_new_files(None));
    simulation.run_until("all shards have 114 indexes", |it| {
        (0..7).all(|server| count_indexes(it, server) == 114)
    })?;
    assert!(simulation.get_checker().get_control_state().is_assignment_complete());
    simulation.converge()?;
    Ok(())
}

#[test]
fn a_member_states_holding_only_after_it_has_replaced_a_damaged_shard_or_table() -> TestResult {
    for name in ["shard-0-0", "table-0-0"] {
        let mut simulation = Simulation::new(create_changing_scenario(5))?;
        wait_for_pruning(&mut simulation, build_set(0..4), 2)?;
        let disk = simulation.get_disk(ServerIndex(1));
        disk.flip_bit(name, 4 * disk.list_files().unwrap()[name]);
        disk.refuse_new_files(Some(name));
        simulation.get_disk(ServerIndex(4)).refuse_new_files(Some("shard-0-"));
        simulation.change_members(build_set(1..5));
        wait_for_configuration(&mut simulation, 1, false)?;
        run_rounds(&mut simulation, 200)?;
        assert_eq!(
            [1, 2, 3, 4].map(|server| is_holder(&simulation, server)),
            [false, true, true, false],
            "{name}"
        );
        disk.refuse_new_files(None);
        wait_for_configuration(&mut simulation, 1, true)?;
        assert!(simulation.decode_segment(build_set([1, 2]), 0));
    }
    Ok(())
}

#[test]
fn events_are_saved_and_a_shard_is_repaired_beside_floods_of_old_reads() -> TestResult {
    let mut scenario = create_pruning_scenario(7);
    scenario.liars.extend([5, 6].map(|it| (ServerIndex(it), vec![Behaviour::Flood])));
    scenario.ledger_config.history_bytes_per_second = 200_000;
    let mut simulation = Simulation::new(scenario)?;
    wait_for_pruning(&mut simulation, build_set(0..5), 2)?;
    let (disk, server) = (simulation.get_disk(ServerIndex(0)), ServerIndex(0));
    simulation.crash_server(server, CrashKind::Kill);
    ["shard-0-0", "shard-1-0"].iter().for_each(|name| disk.remove_file(name).unwrap());
    simulation.start_server(server)?;
    simulation.run_until("the shards are restored", |it| {
        (0..2).all(|index| it.decode_segment(build_set(0..3), index))
    })?;
    save_event(&mut simulation, 0)?;
    simulation.converge()?;
    Ok(())
}

/// One member misses an order, and two others lose the new generation. Returns whether an entry of
/// the changed stripe can be read, or else one of another stripe after the loss of all spares.
fn can_read_after_split_generations(is_changed_stripe: bool) -> TestResult<bool> {
    let mut simulation = Simulation::new(create_pruning_scenario(4).with_erasure_policy(0, 10))?;
    wait_for_pruning(&mut simulation, build_set(0..4), 2)?;
    let entries = simulation.get_checker().get_entries().iter();
    let target = entries.filter_map(ErasureTarget::from_entry).next().unwrap();
    simulation.crash_server(ServerIndex(3), CrashKind::Kill);
    simulation.submit_order(ServerIndex(0), &[target], 2);
    let list_shards = |it: &Simulation, server| {
        let names = it.get_disk(ServerIndex(server)).list_files().unwrap().into_keys();
        Vec::from_iter(names.filter(|name| name.starts_with("shard-0-")))
    };
    let is_replaced =
        |it: &Simulation, server| !list_shards(it, server).contains(&"shard-0-0".to_owned());
    simulation.run_until("the new generation is sealed", |it| {
        (0..3).all(|server| is_replaced(it, server))
    })?;
    for server in 0..3 {
        let disk = simulation.get_disk(ServerIndex(server));
        let is_lost = |name: &str| match name.starts_with("shard-spare-") {
            true => server > 0 || !is_changed_stripe,
            false => server > 0 && name.starts_with("shard-0-"),
        };
        disk.list_names(&is_lost).unwrap().iter().for_each(|it| disk.remove_file(it).unwrap());
    }
    simulation.start_server(ServerIndex(3))?;
    simulation.run_until("server 3 has removed the erased body", |it| is_replaced(it, 3))?;
    let last_position = Position(simulation.list_segments()[0].end as u64);
    assert!(last_position > target.position + 8, "the segment has no other stripe");
    let neighbour = Position(((target.position.0 - 1) ^ 1) + 1);
    let position = if is_changed_stripe { neighbour } else { last_position };
    for _ in 0..100 {
        if simulation.read_position(ServerIndex(0), position)? {
            return Ok(true);
        }
        run_rounds(&mut simulation, 1)?;
    }
    Ok(false)
}

#[test]
fn a_returning_member_keeps_the_unchanged_stripes_if_the_changed_one_is_lost() {
    assert!(can_read_after_split_generations(false).unwrap());
}

#[test]
fn a_stripe_survives_with_one_shard_of_each_generation() {
    assert!(can_read_after_split_generations(true).unwrap());
}

#[test]
fn a_lost_stripe_does_not_block_a_handover() -> TestResult {
    let mut simulation = Simulation::new(create_changing_scenario(5))?;
    wait_for_pruning(&mut simulation, build_set(0..4), 2)?;
    (1..4).for_each(|it| simulation.get_disk(ServerIndex(it)).remove_file("shard-0-0").unwrap());
    simulation.change_members(build_set(1..5));
    wait_for_configuration(&mut simulation, 1, true)
}

/// Audits server 0 five times a second. An order delays the seal of its segment, so that the next
/// ones can reach their quorums first.
fn audit_beside_orders(seed: u64) -> TestResult {
    let mut scenario = create_pruning_scenario(4).with_erasure_policy(0, 1000);
    (scenario.seed, scenario.orders_per_second) = (seed, 5.0);
    (scenario.load.events_per_second, scenario.parameters.replay_window) = (200.0, 600);
    let mut simulation = Simulation::new(scenario)?;
    wait_for_seals(&mut simulation, 10)?;
    simulation.change_protocol_version(9);
    let (accounts, server) = (&AccountFile::default(), ServerIndex(0));
    for _ in 0..60 {
        simulation.run_for(std::time::Duration::from_millis(200))?;
        let (context, disk) = (simulation.get_context(server), simulation.get_disk(server).copy());
        let (federation, verifier) = (&*context.federation, &*context.verifier);
        let log =
            &open_log_read_only(std::sync::Arc::new(disk), federation, accounts.clone()).unwrap();
        let audit = Audit { federation, verifier, accounts, log, report_progress: &|_| {} };
        let result = audit.run(Box::new(AccountRules::new(federation.get_parameters())));
        assert!(result.is_ok(), "seed {seed}: {result:?}");
    }
    assert!(simulation.get_log_reader(server).unwrap().get_first_position() > Position(1));
    Ok(())
}

#[test]
fn an_audit_accepts_a_snapshot_whose_seal_takes_effect_together_with_later_ones() {
    (0..4).into_par_iter().for_each(|seed| audit_beside_orders(seed).unwrap());
}
