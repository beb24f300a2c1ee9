//! Power loss, joining at a certificate, and recovery of a lost disk.

use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Message, RecoveryReply};
use rampart_storage::Disk;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{CrashKind, LinkEffect, LinkRule, ROUND_INTERVAL, Simulation};
use rampart_types::{Round, ServerIndex};

#[test]
fn receipt_survives_power_loss_on_all_servers_and_the_loss_of_its_issuer() -> TestResult {
    for (server_count, is_killed_first) in [(4, false), (4, true), (7, false), (10, true)] {
        let mut simulation = start_simulation(create_scenario(server_count))?;
        let committee = simulation.get_scenario().committee;
        let id = submit_event(&mut simulation, 0)?;
        simulation
            .run_until("a receipt exists", |it| it.get_checker().find_position(&id).is_some())?;
        let position = simulation.get_checker().find_position(&id).unwrap();
        let serves_receipt = |simulation: &Simulation, server: ServerIndex| {
            get_view(simulation, server.0).get_served_size() >= position
        };
        let (issuers, others): (Vec<_>, Vec<_>) =
            committee.iter().partition(|server| serves_receipt(&simulation, *server));
        assert_eq!(issuers.len(), 1);

        if is_killed_first {
            committee.iter().for_each(|server| simulation.crash_server(server, CrashKind::Kill));
            others.iter().try_for_each(|server| simulation.start_server(*server))?;
        }
        committee.iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
        let (stopped, survivors) = others.split_at(committee.get_max_faulty() - 1);
        stopped.iter().chain(&issuers).for_each(|server| simulation.stop_server(*server));
        // The checker compares each entry that the survivors serve with the issuer's.
        simulation.converge()?;
        assert!(survivors.iter().all(|server| serves_receipt(&simulation, *server)));
    }
    Ok(())
}

#[test]
fn joiner_at_a_certificate_gets_vertices_that_later_commits_put_below_the_gc_round() -> TestResult {
    for uncertified_count in [1, 8] {
        let mut simulation = start_simulation(create_scenario(4))?;
        simulation.crash_server(ServerIndex(3), CrashKind::PowerLoss);
        let gc_depth = simulation.get_scenario().parameters.gc_depth;
        run_rounds(&mut simulation, 6 * gc_depth)?;
        let last_index = get_view(&simulation, 2).executed.unwrap().commit_index + 1;
        let rule = LinkRule::new(build_set([2]), build_set(0..4), LinkEffect::Drop(1.0));
        simulation.add_rule(rule.with_selector(move |message| match message {
            Message::Consensus(
                ConsensusMessage::CheckpointShare { commit_index, .. }
                | ConsensusMessage::CheckpointAggregate { commit_index, .. },
            ) => *commit_index > last_index,
            Message::Consensus(ConsensusMessage::Certificate(it)) => {
                it.checkpoint.commit_index > last_index
            }
            _ => false,
        }));
        simulation.run_until("three servers make the later commits", |simulation| {
            (0..3)
                .map(|server| get_view(simulation, server))
                .all(|view| view.executed.unwrap().commit_index >= last_index + uncertified_count)
        })?;
        simulation.stop_server(ServerIndex(2));
        run_rounds(&mut simulation, 10)?;
        let (served, executed) =
            (get_view(&simulation, 0).served.unwrap(), get_view(&simulation, 0).executed.unwrap());
        assert_eq!(served.commit_index, last_index);
        assert!(executed.gc_round > served.gc_round);

        simulation.start_server(ServerIndex(3))?;
        simulation.run_until("the joiner downloads the log", |it| {
            get_view(it, 3).get_served_index() >= last_index
        })?;
        assert_eq!(get_view(&simulation, 3).catch_up_index, Some(last_index));
        simulation.converge()?;
    }
    Ok(())
}

#[test]
fn old_own_vertex_and_huge_round_do_not_disturb_a_restart() -> TestResult {
    let mut simulation = start_simulation(create_liar_scenario(4, &[Behaviour::FalseRecovery]))?;
    let rule = LinkRule::new(build_set(1..3), build_set([0]), LinkEffect::Delay(ROUND_INTERVAL));
    simulation.add_rule(rule.with_selector(is_recovery_reply));
    let started_at = simulation.get_time();
    for _ in 0..20 {
        simulation.crash_server(ServerIndex(0), CrashKind::PowerLoss);
        simulation.start_server(ServerIndex(0))?;
        let round = simulation.get_checker().get_sent_round(ServerIndex(0));
        simulation
            .run_until("the server proposes", |it| get_view(it, 0).proposed_round > round + 1)?;
        assert!(!get_view(&simulation, 0).has_recovered_disk);
    }
    let has_both_lies = iter_messages(&simulation, build_set([3])).any(|(sent, message)| {
        matches!(message, ConsensusMessage::RecoveryReply(RecoveryReply { round, latest_vertex: Some(vertex), .. })
            if sent.time > started_at && *round == Round(1 << 60) && vertex.round == Round(1))
    });
    assert!(has_both_lies);
    simulation.converge()?;
    Ok(())
}

#[test]
fn wiped_server_crashes_again_during_recovery_beside_a_liar() -> TestResult {
    let mut scenario = create_scenario(7);
    scenario.liars.insert(ServerIndex(6), vec![Behaviour::FalseRecovery]);
    let mut simulation = start_simulation(scenario)?;
    run_rounds(&mut simulation, 40)?;
    let last_round = simulation.get_checker().get_sent_round(ServerIndex(0));
    simulation.wipe_disk(ServerIndex(0));
    let rule = LinkRule::new(build_set(1..4), build_set([0]), LinkEffect::Drop(1.0));
    simulation.add_rule(rule.with_selector(is_recovery_reply));
    for round_count in [0, 1, 30] {
        simulation.start_server(ServerIndex(0))?;
        simulation
            .run_until("the server recovers", |it| get_view(it, 0).consensus.is_recovering)?;
        run_rounds(&mut simulation, round_count)?;
        assert!(get_view(&simulation, 0).consensus.is_recovering);
        assert!(round_count < 30 || get_view(&simulation, 0).served.is_some());
        simulation.crash_server(ServerIndex(0), CrashKind::PowerLoss);
    }
    assert_eq!(simulation.get_checker().get_sent_round(ServerIndex(0)), last_round);
    simulation.converge()?;
    assert!(get_view(&simulation, 0).has_recovered_disk);
    Ok(())
}

#[test]
fn server_whose_log_is_behind_its_pruned_write_ahead_log_catches_up() -> TestResult {
    for gc_depth_count in [1, 8] {
        let (mut simulation, server) = (start_simulation(create_scenario(4))?, ServerIndex(3));
        simulation.crash_server(server, CrashKind::Kill);
        let old_disk = simulation.get_disk(server).copy();
        simulation.start_server(server)?;
        save_event(&mut simulation, 3)?;
        let round_count = gc_depth_count * simulation.get_scenario().parameters.gc_depth;
        let last_round = simulation.get_checker().get_sent_round(server) + round_count;
        simulation.run_until("rounds pass", |it| have_proposed(it, build_set([3]), last_round))?;
        simulation.crash_server(server, CrashKind::Kill);

        let disk = simulation.get_disk(server);
        let list_log_files = |disk: &dyn Disk| {
            disk.list_files().unwrap().into_iter().filter(|(name, _)| !name.starts_with("wal-"))
        };
        list_log_files(&disk).for_each(|(name, _)| disk.remove_file(&name).unwrap());
        for (name, length) in list_log_files(&old_disk) {
            let bytes = old_disk.open_file(&name).unwrap().read_at(0, length as usize).unwrap();
            disk.create_file(&name).unwrap().write_at(0, &bytes).unwrap();
        }
        simulation.report_log_loss(server);

        simulation.start_server(server)?;
        save_event(&mut simulation, 3)?;
        simulation.converge()?;
    }
    Ok(())
}
