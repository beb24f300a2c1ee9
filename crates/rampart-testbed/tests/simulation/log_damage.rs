//! Damage to the logs of more than `f` servers makes none of them stale.

use crate::support::*;
use rampart_storage::Disk;
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, MessageClass, Scenario, Simulation,
};
use rampart_types::{ServerIndex, ServerSet};
use rayon::prelude::*;

/// Applies `fault` to a bare quorum, after it has pruned its write-ahead logs.
fn run_fault(seed: u64, fault: fn(&mut Simulation, ServerSet)) -> TestResult {
    let mut simulation = start_simulation(Scenario { seed, ..create_scenario(4) })?;
    simulation.stop_server(ServerIndex(3));
    run_rounds(&mut simulation, 60 + seed)?;
    fault(&mut simulation, build_set(0..3));
    simulation.converge()?;
    assert!((0..3).all(|server| !get_view(&simulation, server).has_recovered_disk), "seed {seed}");
    Ok(())
}

#[test]
fn damaged_logs_are_restored_from_one_intact_copy() -> TestResult {
    (0..24).into_par_iter().try_for_each(|seed| run_fault(seed, Simulation::damage_logs))
}

#[test]
fn different_damaged_entries_on_all_servers_are_restored() -> TestResult {
    let fault = Simulation::damage_different_entries;
    (0..24).into_par_iter().try_for_each(|seed| run_fault(seed, fault))
}

#[test]
fn forged_frames_in_torn_writes_are_torn_tails() -> TestResult {
    run_fault(0, Simulation::tear_forged_writes)
}

#[test]
fn vertices_that_only_servers_with_lost_logs_hold_are_replayed() -> TestResult {
    let mut simulation = start_simulation(create_scenario(4))?;
    run_rounds(&mut simulation, 60)?;
    // Without shares no later commit is stored, so server 0 has the whole log but not the DAG.
    let rule = LinkRule::new(build_set(0..4), build_set(0..4), LinkEffect::Drop(1.0));
    simulation.add_rule(rule.with_selector(|message| MessageClass::Shares.contains(message)));
    run_rounds(&mut simulation, 5)?;
    simulation.crash_server(ServerIndex(0), CrashKind::Kill);
    run_rounds(&mut simulation, 8)?;
    for server in build_set(1..4).iter() {
        simulation.crash_server(server, CrashKind::Kill);
        let disk = simulation.get_disk(server);
        let names = disk.list_files().unwrap().into_keys();
        names.filter(|it| it.starts_with("entries-")).for_each(|it| disk.remove_file(&it).unwrap());
        simulation.report_log_loss(server);
    }
    simulation.converge()?;
    Ok(())
}
