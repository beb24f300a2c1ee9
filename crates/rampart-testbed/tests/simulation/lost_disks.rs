//! More than `f` servers lose their disks or start on old copies.

use crate::support::*;
use rampart_core::consensus::{Admission, RECOVERY_GRACE_PERIOD, ResumeCause};
use rampart_core::protocol::ConsensusMessage::{Batch, CheckpointShare};
use rampart_core::protocol::Message;
use rampart_testbed::simulator::{CrashKind, LinkEffect, LinkRule, Simulation};
use rampart_types::{ServerIndex, ServerSet};
use std::time::Duration;

/// Restarts `servers` on copies of their disks that lack one saved event.
fn roll_back_disks(simulation: &mut Simulation, servers: ServerSet) -> TestResult {
    servers.iter().for_each(|server| simulation.back_up_disk(server));
    save_event(simulation, 3)?;
    run_rounds(simulation, 10)?;
    servers.iter().for_each(|server| simulation.restore_backup(server));
    Ok(servers.iter().try_for_each(|server| simulation.start_server(server))?)
}

/// Checks that all of 4 servers name `lost` and refuse submissions, and that no commit follows.
fn expect_stop(simulation: &mut Simulation, lost: ServerSet) -> TestResult {
    simulation.run_for(RECOVERY_GRACE_PERIOD * 3)?;
    let checkpoint = simulation.get_checker().get_latest_checkpoint();
    simulation.run_for(RECOVERY_GRACE_PERIOD * 3)?;
    assert_eq!(simulation.get_checker().get_latest_checkpoint(), checkpoint);
    for status in (0..4).map(|server| &get_view(simulation, server).consensus) {
        assert_eq!(status.resume_cause, Some(ResumeCause::LostDisks(lost)));
        assert_eq!(status.admission, Admission::Unavailable);
    }
    Ok(())
}

#[test]
fn old_copies_and_an_absent_server_wait_for_a_distant_server_and_do_not_fork() -> TestResult {
    let mut simulation = start_simulation(create_scenario(4))?;
    simulation.crash_server(ServerIndex(2), CrashKind::Kill);
    let delay = LinkEffect::Delay(Duration::from_millis(500));
    let rule = LinkRule::new(build_set([3]), build_set(0..3), delay);
    roll_back_disks(&mut simulation, build_set(0..2))?;
    simulation.add_rule(rule);
    simulation.start_server(ServerIndex(2))?;
    expect_stop(&mut simulation, build_set(0..2))?;
    let served = get_view(&simulation, 3).served;
    assert!((0..3).all(|server| get_view(&simulation, server).served == served));
    Ok(())
}

#[test]
fn old_copies_do_not_fork_if_the_newer_server_starts_8_seconds_later() -> TestResult {
    let mut simulation = start_simulation(create_scenario(4))?;
    simulation.crash_server(ServerIndex(2), CrashKind::Kill);
    roll_back_disks(&mut simulation, build_set(0..2))?;
    simulation.crash_server(ServerIndex(3), CrashKind::Kill);
    simulation.start_server(ServerIndex(2))?;
    simulation.run_for(Duration::from_secs(8))?;
    simulation.start_server(ServerIndex(3))?;
    expect_stop(&mut simulation, build_set(0..2))
}

#[test]
fn a_restart_of_all_servers_waits_for_the_grace_period_only_beside_absent_ones() -> TestResult {
    for (started_count, wait) in [(13, Duration::ZERO), (9, RECOVERY_GRACE_PERIOD)] {
        let mut simulation = start_simulation(create_scenario(13))?;
        save_event(&mut simulation, 0)?;
        (0..13).for_each(|index| simulation.crash_server(ServerIndex(index), CrashKind::Kill));
        let started_at = simulation.get_time();
        (0..started_count).try_for_each(|index| simulation.start_server(ServerIndex(index)))?;
        save_event(&mut simulation, 0)?;
        let duration = simulation.get_time() - started_at;
        println!("{started_count} of 13 servers save an event after {duration:?}");
        assert!((wait..wait + Duration::from_secs(5)).contains(&duration));
    }
    Ok(())
}

#[test]
fn more_than_f_wiped_servers_stop_commits_with_a_cause_and_start_no_second_log() -> TestResult {
    for lost in [build_set(0..2), build_set(0..4)] {
        let mut simulation = start_simulation(create_scenario(4))?;
        save_event(&mut simulation, 3)?;
        lost.iter().for_each(|server| simulation.wipe_disk(server));
        lost.iter().try_for_each(|server| simulation.start_server(server))?;
        expect_stop(&mut simulation, lost)?;
    }
    Ok(())
}

/// Orders a batch that server 3 lacks and server 2 never supplies, without a certificate. Then
/// wipes `holders` in turn, heals the other links, and returns whether its event is saved.
fn is_saved_after_wipes(holders: ServerSet) -> TestResult<bool> {
    let mut scenario = create_scenario(4);
    scenario.load.events_per_second = 0.0;
    let (mut simulation, servers) = (start_simulation(scenario)?, build_set(0..4));
    let drop_data = |senders, recipients| {
        let rule = LinkRule::new(senders, recipients, LinkEffect::Drop(1.0));
        rule.with_selector(|it| matches!(it, Message::Consensus(Batch(_)) | Message::Ledger(_)))
    };
    let drop_shares = LinkRule::new(servers, servers, LinkEffect::Drop(1.0))
        .with_selector(|it| matches!(it, Message::Consensus(CheckpointShare { .. })));
    simulation.add_rule(drop_data(build_set([2]), servers));
    let rules = [drop_data(servers, build_set([3])), drop_shares];
    let mut rules = rules.map(|it| simulation.add_rule(it)).to_vec();
    let id = submit_event(&mut simulation, 0)?;
    run_rounds(&mut simulation, 10)?;
    rules.push(simulation.add_rule(drop_data(servers, servers)));
    for holder in holders.iter() {
        simulation.wipe_disk(holder);
        simulation.start_server(holder)?;
        simulation.run_for(Duration::from_secs(15))?;
    }
    rules.into_iter().for_each(|it| simulation.remove_rule(it));
    simulation.run_for(Duration::from_secs(15))?;
    let is_saved = simulation.get_checker().find_position(&id).is_some();
    let cause = &get_view(&simulation, 3).consensus.resume_cause;
    assert!(is_saved || *cause == Some(ResumeCause::LostDisks(holders)), "the cause is {cause:?}");
    Ok(is_saved)
}

#[test]
#[should_panic(expected = "known issue doc-08")]
fn commits_continue_after_all_honest_holders_of_an_ordered_batch_lose_their_disks() {
    assert!(is_saved_after_wipes(build_set([0])).unwrap(), "control: commits have stopped");
    assert!(
        is_saved_after_wipes(build_set(0..2)).unwrap(),
        "known issue doc-08: commits have stopped"
    );
}
