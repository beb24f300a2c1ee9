//! Servers that start their log at a snapshot, under load and faults (N2).

use crate::sealing::{create_sealing_scenario, wait_for_seals};
use crate::support::*;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{CrashKind, MemberChanges, Scenario, Simulation, run_scenario};
use rampart_testbed::simulator::{Fault, FaultKind, ROUND_INTERVAL};
use rampart_types::{Committee, Position, ServerIndex};
use rayon::prelude::*;

const JOINER: ServerIndex = ServerIndex(0);

/// Larger chunks would download these short logs before the manifest of a snapshot arrives.
fn create_joining_scenario(server_count: usize) -> Scenario {
    let mut scenario = create_sealing_scenario(server_count);
    scenario.ledger_config.chunk_bytes = 256;
    scenario
}

fn get_first_position(simulation: &Simulation) -> Option<Position> {
    simulation.get_log_reader(JOINER).map(|reader| reader.get_first_position())
}

/// Returns a federation with 20 sealed segments, in which the stopped joiner has an empty disk.
fn wipe_joiner(mut scenario: Scenario) -> TestResult<Simulation> {
    scenario.parameters.replay_window = 100;
    let mut simulation = Simulation::new(scenario)?;
    wait_for_seals(&mut simulation, 20)?;
    simulation.wipe_disk(JOINER);
    Ok(simulation)
}

fn wait_for_installation(simulation: &mut Simulation) -> TestResult {
    Ok(simulation
        .run_until("a snapshot is installed", |it| get_first_position(it) > Some(Position(1)))?)
}

#[test]
fn seeds_with_a_long_absence_keep_every_promise() {
    (0..40).into_par_iter().for_each(|seed| {
        let mut scenario =
            Scenario::draw(seed, Committee::new(4 + seed as usize % 4)).with_small_segments();
        scenario.fault_duration += ROUND_INTERVAL * 80;
        let servers = scenario.get_honest_set().iter().take(1).collect();
        let kind =
            FaultKind::Crash { servers, kind: CrashKind::PowerLoss, after_operation_count: None };
        scenario.faults.push(Fault {
            start: ROUND_INTERVAL * 10,
            duration: ROUND_INTERVAL * 90,
            kind,
        });
        let scenario = if seed % 4 == 3 { scenario.with_switches() } else { scenario };
        if let Err(violation) = run_scenario(scenario) {
            panic!("seed {seed}: {violation}");
        }
    });
}

#[test]
fn a_wiped_server_joins_beside_false_chunks_and_regains_its_shard() -> TestResult {
    let mut scenario = create_joining_scenario(7);
    scenario.liars.insert(ServerIndex(6), vec![Behaviour::FalseHistory]);
    let mut simulation = wipe_joiner(scenario)?;
    simulation.start_server(JOINER)?;
    wait_for_installation(&mut simulation)?;
    assert!(
        get_first_position(&simulation).unwrap().0 as usize > simulation.list_segments()[17].end
    );
    // The checkers compare every checkpoint that it executes, and reject a ban of an honest peer.
    save_event(&mut simulation, JOINER.0)?;
    simulation.converge()?;
    assert!(get_view(&simulation, 0).ledger.counters.invalid_reply_count > 0);
    assert!((0..20).all(|index| simulation.decode_segment(build_set([0, 1, 2]), index)));
    assert!(!simulation.decode_segment(build_set([1, 2]), 0));
    Ok(())
}

#[test]
fn power_loss_at_each_step_of_an_installation_loses_no_served_entry() {
    (0..100u64).into_par_iter().for_each(|step| {
        let run = || -> TestResult {
            let mut scenario = create_joining_scenario(4);
            scenario.parameters.replay_window = 40;
            let mut simulation = Simulation::new(scenario)?;
            wait_for_seals(&mut simulation, 1)?;
            simulation.crash_server(JOINER, CrashKind::PowerLoss);
            wait_for_seals(&mut simulation, 10)?;
            simulation.start_server(JOINER)?;
            simulation.run_until("the chunks are stored", |it| {
                get_view(it, 0)
                    .ledger
                    .joining
                    .snapshot
                    .is_some_and(|it| it.stored_chunk_count == it.chunk_count)
                    || get_first_position(it) > Some(Position(1))
            })?;
            // The steps of the installation come first, and those of the backfill later.
            simulation.arm_crash(JOINER, CrashKind::PowerLoss, step + step.saturating_sub(60) * 8);
            simulation.run_until("the joiner crashes", |it| it.get_view(JOINER).is_none())?;
            simulation.converge()?;
            Ok(())
        };
        run().unwrap_or_else(|failure| panic!("step {step}: {failure:?}"));
    });
}

#[test]
fn a_server_joins_across_a_switch_and_completes_a_quorum() -> TestResult {
    let mut simulation = Simulation::new(create_joining_scenario(4))?;
    simulation.change_parameters(&[("gc_depth", 20), ("post_min_age", 0)]);
    simulation.run_until("the switch is sealed", |it| {
        let state = it.get_checker().get_control_state();
        state
            .get_final_position()
            .is_some_and(|position| position < state.get_seals().get_sealed_size())
    })?;
    wait_for_seals(&mut simulation, 20)?;
    simulation.wipe_disk(JOINER);
    simulation.start_server(JOINER)?;
    wait_for_installation(&mut simulation)?;
    assert!(
        get_first_position(&simulation)
            > simulation.get_checker().get_control_state().get_final_position()
    );
    save_event(&mut simulation, JOINER.0)?;
    simulation.stop_server(ServerIndex(3));
    let sealed_count = simulation.get_sealed_count();
    wait_for_seals(&mut simulation, sealed_count + 3)?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn members_are_replaced_by_joiners_from_snapshots_without_a_loss() -> TestResult {
    let mut scenario = create_joining_scenario(8);
    scenario.member_changes = Some(MemberChanges::new(4));
    (scenario.parameters.min_member_count, scenario.parameters.day_min_duration_ms) =
        (Some(4), 20_000);
    let mut simulation = Simulation::new(scenario)?;
    for (first, number) in [(2, 1), (4, 2)] {
        let (members, sealed_count) = (build_set(first..first + 4), simulation.get_sealed_count());
        wait_for_seals(&mut simulation, sealed_count + 18)?;
        simulation.change_members(members);
        let joiner = ServerIndex(first + 3);
        simulation.run_until("a joiner installs a snapshot", |it| {
            it.get_log_reader(joiner).is_some_and(|log| log.get_first_position() > Position(1))
        })?;
        simulation.run_until("the assignment is complete", |it| {
            let state = it.get_checker().get_control_state();
            state.get_configuration().number.0 == number && state.is_assignment_complete()
        })?;
        let has_whole_log = |server: &_| {
            simulation
                .get_log_reader(*server)
                .is_some_and(|it| it.get_first_position() == Position(1))
        };
        assert!(members.iter().filter(has_whole_log).count() >= 3);
    }
    simulation.converge()?;
    Ok(())
}
