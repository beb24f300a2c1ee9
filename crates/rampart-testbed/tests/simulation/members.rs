//! Changes of members and keys under load and faults (M4 to M10).

use crate::support::*;
use rampart_core::consensus::Admission;
use rampart_core::protocol::{CoinStep, ConsensusMessage, Envelope, LedgerMessage, Message};
use rampart_storage::Disk;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, MemberChanges, Scenario, Simulation, run_scenario,
};
use rampart_types::{
    CommitCertificate, Committee, Digest, Round, ServerIndex, ServerSet, Statement,
};
use rayon::prelude::*;
use std::{collections::BTreeSet, time::Duration};

/// Returns a run whose first `founder_count` servers are members, with days that outlast a change.
fn create_member_scenario(founder_count: usize, server_count: usize) -> Scenario {
    let mut scenario = create_scenario(server_count);
    scenario.member_changes = Some(MemberChanges::new(founder_count));
    (scenario.parameters.min_member_count, scenario.parameters.day_min_duration_ms) =
        (Some(4), 6000);
    scenario
}

fn get_served_number(simulation: &Simulation) -> u32 {
    simulation.get_checker().get_control_state().get_configuration().number.0
}

fn wait_for_dag(simulation: &mut Simulation, servers: ServerSet, number: u32) -> TestResult {
    Ok(simulation.run_until("the servers extend the next DAG", |simulation| {
        let mut statuses = servers.iter().map(|server| &get_view(simulation, server.0).consensus);
        statuses.all(|it| it.configuration_number.0 == number && it.round > Round(8))
    })?)
}

fn change_members(simulation: &mut Simulation, servers: ServerSet) -> TestResult {
    let number = get_served_number(simulation) + 1;
    simulation.change_members(servers);
    simulation.run_until("the change is activated", |it| get_served_number(it) == number)?;
    assert_eq!(simulation.get_members(), servers);
    Ok(())
}

fn wait_for_selection(simulation: &mut Simulation) -> TestResult {
    Ok(simulation.run_until("the dealings are selected", |simulation| {
        simulation
            .get_checker()
            .get_control_state()
            .get_key_generation()
            .is_some_and(|it| it.get_selected().is_some())
    })?)
}

fn count_disclosures(simulation: &Simulation) -> usize {
    let messages = simulation.get_sent_messages().iter();
    messages
        .filter(|it| {
            matches!(
                it.message,
                Message::Ledger(LedgerMessage::Coin { step: CoinStep::Disclosures(_), .. })
            )
        })
        .count()
}

#[test]
fn seeds_with_member_changes_keep_every_promise() {
    let run_seed = |seed| {
        let scenario =
            Scenario::draw(seed, Committee::new(6 + seed as usize % 4)).with_member_changes();
        run_scenario(scenario)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
            .configuration_number
            .0
    };
    let change_count: u32 = (0..60).into_par_iter().map(run_seed).sum();
    assert!(change_count >= 30, "{change_count} changes");
}

#[test]
fn four_servers_become_seven_then_four_then_a_disjoint_set() -> TestResult {
    let mut simulation = start_simulation(Scenario {
        uses_real_cryptography: true,
        ..create_member_scenario(4, 11)
    })?;
    for (servers, number) in
        [build_set(0..7), build_set([1, 3, 4, 6]), build_set(7..11)].into_iter().zip(1..)
    {
        change_members(&mut simulation, servers)?;
        let started_at = simulation.get_time();
        save_event(&mut simulation, servers.iter().last().unwrap().0)?;
        let pause = simulation.get_time() - started_at;
        assert!(pause < Duration::from_secs(1), "{pause:?}");
        wait_for_dag(&mut simulation, servers, number)?;
    }
    simulation.converge()?;
    assert_eq!(count_disclosures(&simulation), 0);
    Ok(())
}

#[test]
fn all_servers_lose_power_at_any_time_of_a_replacement() -> TestResult {
    let run = |step_count: u32| -> TestResult<u32> {
        let mut simulation = start_simulation(create_member_scenario(4, 6))?;
        simulation.change_members(build_set(2..6));
        simulation.run_for(Duration::from_millis(45) * step_count)?;
        let (servers, number) = (build_set(0..6), get_served_number(&simulation));
        servers.iter().for_each(|it| {
            simulation.arm_crash(it, CrashKind::PowerLoss, u64::from(step_count % 7))
        });
        run_rounds(&mut simulation, 2)?;
        servers.iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
        servers.iter().try_for_each(|server| simulation.start_server(server))?;
        wait_for_dag(&mut simulation, build_set(2..6), 1)?;
        simulation.converge()?;
        assert_eq!(get_served_number(&simulation), 1);
        Ok(number)
    };
    let numbers = (0..100).into_par_iter().map(run).collect::<TestResult<BTreeSet<_>>>()?;
    assert_eq!(numbers, [0, 1].into(), "the crashes enclose the switch");
    Ok(())
}

#[test]
fn all_switch_if_only_one_leaving_server_gets_the_transition_certificate() -> TestResult {
    let mut simulation = start_simulation(create_member_scenario(4, 8))?;
    simulation.change_members(build_set(4..8));
    simulation.run_until("a server executes the final commit", |simulation| {
        (0..4).any(|server| get_view(simulation, server).executed.unwrap().gc_round == Round(0))
    })?;
    let is_certification = |message: &Message| {
        use ConsensusMessage::{Certificate, CheckpointAggregate, CheckpointShare};
        matches!(
            message.get_consensus_message(),
            Some(Certificate(_) | CheckpointAggregate { .. } | CheckpointShare { .. })
        )
    };
    let rule = LinkRule::new(build_set(0..4), build_set(1..4), LinkEffect::Drop(1.0));
    let rule = simulation.add_rule(rule.with_selector(is_certification));
    wait_for_dag(&mut simulation, build_set(4..8), 1)?;
    simulation.remove_rule(rule);
    simulation.run_until("all founders know that they are removed", |simulation| {
        let founders = &simulation.get_context(ServerIndex(0)).federation.configuration.members;
        (0..).zip(founders).all(|(server, it)| {
            get_view(simulation, server).control_state.as_ref().unwrap().is_removed(&it.id)
        })
    })?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn members_recover_invalid_shares_while_the_log_waits_for_them() -> TestResult {
    let mut scenario = create_member_scenario(4, 7);
    scenario.member_changes.as_mut().unwrap().cheating_dealers =
        build_set(0..7).iter().map(|it| (it, 2)).collect();
    let mut simulation = start_simulation(scenario)?;
    simulation.change_members(build_set(0..7));
    wait_for_selection(&mut simulation)?;
    let victims = build_set(5..7);
    victims.iter().for_each(|it| simulation.crash_server(it, CrashKind::Kill));
    wait_for_dag(&mut simulation, build_set(0..5), 1)?;
    (0..2).for_each(|it| simulation.stop_server(ServerIndex(it)));
    assert_eq!(count_disclosures(&simulation), 0);
    victims.iter().try_for_each(|it| simulation.start_server(it))?;
    simulation.converge()?;
    assert!(count_disclosures(&simulation) >= 6);
    Ok(())
}

#[test]
fn a_false_complaint_discloses_no_key() -> TestResult {
    let mut simulation = start_simulation(create_member_scenario(4, 5))?;
    change_members(&mut simulation, build_set(0..5))?;
    let dealings =
        simulation.get_checker().get_control_state().get_coin_dealings().unwrap().clone();
    let step = CoinStep::Complaints(
        dealings.dealings.keys().map(|it| (*it, Default::default())).collect(),
    );
    let message = Message::Ledger(LedgerMessage::Coin { dealings_digest: dealings.digest, step });
    simulation.send_envelope(ServerIndex(0), Envelope::new(build_set(1..5), vec![message]))?;
    simulation.converge()?;
    assert_eq!(count_disclosures(&simulation), 0);
    Ok(())
}

#[test]
fn commits_continue_and_the_change_aborts_while_too_many_joiners_are_absent() -> TestResult {
    let mut simulation = start_simulation(create_member_scenario(4, 7))?;
    simulation.change_members(build_set(0..7));
    let get_pending =
        |it: &Simulation| it.get_checker().get_control_state().get_pending_change().map(|it| it.id);
    simulation.run_until("the change is pending", |it| get_pending(it).is_some())?;
    let (joiners, first_id) = (build_set(4..7), get_pending(&simulation));
    joiners.iter().for_each(|it| simulation.wipe_disk(it));
    simulation.run_until("the change starts again", |it| get_pending(it) != first_id)?;
    assert_eq!(get_served_number(&simulation), 0);
    save_event(&mut simulation, 0)?;
    // More than `f` joiners have lost their disks, and their ordered records show that they signed nothing.
    joiners.iter().try_for_each(|it| simulation.start_server(it))?;
    wait_for_dag(&mut simulation, build_set(0..7), 1)?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn more_than_f_members_rotate_their_keys_with_restarts_around_the_switch() -> TestResult {
    let mut simulation = start_simulation(Scenario {
        uses_real_cryptography: true,
        ..create_member_scenario(4, 5)
    })?;
    change_members(&mut simulation, build_set(0..5))?;
    wait_for_dag(&mut simulation, build_set(0..5), 1)?;
    [0, 1, 2, 4].into_iter().for_each(|it| simulation.rotate_keys(ServerIndex(it)));
    let count_rotated = |it: &Simulation| {
        it.get_checker()
            .get_control_state()
            .get_configuration()
            .members
            .iter()
            .filter(|it| it.id.0 != it.identity_key.0)
            .count()
    };
    while count_rotated(&simulation) < 4 {
        wait_for_selection(&mut simulation)?;
        let number = get_served_number(&simulation);
        for server in [1, 4].map(ServerIndex) {
            simulation.crash_server(server, CrashKind::PowerLoss);
            simulation.start_server(server)?;
            simulation.run_until("the change is activated", |it| get_served_number(it) > number)?;
        }
    }
    simulation.converge()?;
    assert_eq!(simulation.get_members(), build_set(0..5));
    Ok(())
}

#[test]
fn a_member_misses_five_changes_and_then_loses_its_disk() -> TestResult {
    let mut simulation = start_simulation(create_member_scenario(5, 10))?;
    let server = ServerIndex(4);
    simulation.crash_server(server, CrashKind::PowerLoss);
    for others in [[0, 1, 2, 5], [0, 1, 5, 6], [0, 5, 6, 7], [0, 6, 7, 8], [0, 7, 8, 9]] {
        change_members(&mut simulation, build_set(others.into_iter().chain([4])))?;
    }
    simulation.start_server(server)?;
    wait_for_dag(&mut simulation, build_set([4]), 5)?;
    simulation.run_until("it signs", |it| it.get_checker().get_sent_round(server).0 > 5 << 32)?;
    simulation.wipe_disk(server);
    simulation.start_server(server)?;
    simulation.run_until("it recovers", |it| get_view(it, 4).consensus.signing_floor > Round(0))?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn the_log_survives_if_removed_servers_delete_their_data_and_all_others_lose_power() -> TestResult {
    let mut simulation = start_simulation(create_member_scenario(4, 8))?;
    change_members(&mut simulation, build_set(4..8))?;
    simulation.run_until("the assignment is complete", |it| {
        it.get_checker().get_control_state().is_assignment_complete()
    })?;
    build_set(0..4).iter().for_each(|it| simulation.stop_server(it));
    build_set(4..8).iter().for_each(|it| simulation.crash_server(it, CrashKind::PowerLoss));
    // It reads the whole log of each member.
    simulation.converge()?;
    Ok(())
}

#[test]
fn certificates_of_a_retired_quorum_halt_no_member_and_stop_no_commit() -> TestResult {
    let mut simulation = start_simulation(create_member_scenario(4, 8))?;
    let (founders, members) = (build_set(0..4), build_set(4..8));
    let committee_digest =
        simulation.get_context(ServerIndex(0)).federation.compute_committee_digest();
    change_members(&mut simulation, members)?;
    wait_for_dag(&mut simulation, members, 1)?;
    // Under the current keys, the first would be a conflict, and the second would be pending forever.
    for offset in [0, 1_000_000] {
        let mut checkpoint = get_view(&simulation, 4).served.unwrap();
        (checkpoint.committee_digest, checkpoint.log_root) = (committee_digest, Digest::default());
        checkpoint.commit_index = checkpoint.commit_index + offset;
        checkpoint.log_size = checkpoint.log_size + offset;
        let statement = Statement::Checkpoint(checkpoint);
        let sign = |it| (it, simulation.get_context(it).signer.sign_statement(&statement));
        let shares: Vec<_> = founders.iter().take(3).map(sign).collect();
        let quorum =
            simulation.get_context(ServerIndex(0)).verifier.aggregate_shares(&statement, &shares);
        let certificate = Box::new(CommitCertificate { checkpoint, quorum: quorum.unwrap() });
        let messages = vec![
            Message::Ledger(LedgerMessage::Evidence(certificate.clone())),
            Message::Ledger(LedgerMessage::LogRoot(certificate.clone())),
            Message::Consensus(ConsensusMessage::Certificate(certificate)),
        ];
        for sender in founders.iter() {
            simulation.send_envelope(sender, Envelope::new(members, messages.clone()))?;
        }
        simulation.run_for(Duration::from_secs(3))?;
        save_event(&mut simulation, 4)?;
    }
    assert!((4..8).all(|it| get_view(&simulation, it).ledger.unreached_checkpoint.is_none()));
    simulation.converge()?;
    Ok(())
}

#[test]
fn a_joiner_with_an_empty_disk_or_a_copy_from_before_the_switch_signs_no_twin() -> TestResult {
    for is_wiped in [true, false] {
        let mut simulation = start_simulation(create_member_scenario(4, 5))?;
        let joiner = ServerIndex(4);
        simulation.change_members(build_set(1..5));
        wait_for_selection(&mut simulation)?;
        simulation.back_up_disk(joiner);
        wait_for_dag(&mut simulation, build_set(1..5), 1)?;
        // The new DAG stays near its first rounds, in which the joiner has signed.
        let is_vertex =
            |it: &Message| matches!(it.get_consensus_message(), Some(ConsensusMessage::Vertex(_)));
        let rule = LinkRule::new(build_set(1..4), build_set(1..4), LinkEffect::Hold);
        let rule = simulation.add_rule(rule.with_selector(is_vertex));
        match is_wiped {
            true => simulation.wipe_disk(joiner),
            false => simulation.restore_backup(joiner),
        }
        simulation.start_server(joiner)?;
        simulation.run_until("the joiner recovers in the new DAG", |simulation| {
            let status = &get_view(simulation, 4).consensus;
            status.configuration_number.0 == 1 && status.signing_floor > Round(8)
        })?;
        simulation.remove_rule(rule);
        simulation.converge()?;
        assert!(simulation.get_checker().get_double_signers().is_empty());
    }
    Ok(())
}

/// Fault case 8. The joiner's writes are slow, and the quorum of the next members needs it.
#[test]
fn a_joiner_reports_its_share_only_once_that_outlasts_a_power_loss() -> TestResult {
    let mut scenario = create_member_scenario(4, 6);
    let joiner = ServerIndex(4);
    scenario.hardware[joiner.as_usize()].mean_operation_duration = Duration::from_millis(100);
    let mut simulation = start_simulation(scenario)?;
    simulation.change_members(build_set(2..6));
    wait_for_selection(&mut simulation)?;
    simulation.stop_server(ServerIndex(5));
    let has_share = |simulation: &Simulation| {
        let disk = simulation.get_disk(joiner).copy();
        disk.cut_power(0);
        disk.open_file_read_only("coin-1").is_ok()
    };
    // It loses power once before the write, and derives the share again.
    simulation.run_until("the joiner has the selection", |simulation| {
        let state = get_view(simulation, 4).control_state.as_ref().unwrap();
        state.get_key_generation().is_some_and(|it| it.get_selected().is_some())
    })?;
    assert!(!has_share(&simulation));
    simulation.crash_server(joiner, CrashKind::PowerLoss);
    simulation.start_server(joiner)?;
    let mut checked_count = 0;
    simulation.run_until("the joiner reports its share", |simulation| {
        let messages = simulation.get_sent_messages();
        messages[std::mem::replace(&mut checked_count, messages.len())..].iter().any(|it| {
            it.sender == joiner && matches!(it.message, Message::Ledger(LedgerMessage::Coin { .. }))
        })
    })?;
    assert!(has_share(&simulation) && get_served_number(&simulation) == 0);
    simulation.crash_server(joiner, CrashKind::PowerLoss);
    simulation.start_server(joiner)?;
    wait_for_dag(&mut simulation, build_set(2..5), 1)?;
    simulation.converge()?;
    Ok(())
}

#[test]
fn an_exclusion_outlasts_switches_and_restarts_while_a_majority_knows_of_it() -> TestResult {
    let mut scenario = create_member_scenario(7, 12);
    let liar = ServerIndex(6);
    scenario.liars = [(liar, vec![Behaviour::Equivocate])].into();
    scenario.onset_round = Some(Round(30));
    let mut simulation = start_simulation(scenario)?;
    simulation.run_until("the founders exclude the liar", |simulation| {
        (0..6).all(|server| get_view(simulation, server).consensus.exclusions.len() == 1)
    })?;
    let get_exclusion = |simulation: &Simulation| {
        let status = &get_view(simulation, 5).consensus;
        assert!(status.equivocations.is_empty(), "the liar has no offence in this DAG yet");
        (
            status.exclusions[0].author.0,
            status.exclusions[0].offence_count,
            status.exclusions[0].excluded_until.0,
        )
    };
    change_members(&mut simulation, build_set(1..8))?;
    wait_for_dag(&mut simulation, build_set(1..8), 1)?;
    simulation.crash_server(ServerIndex(5), CrashKind::PowerLoss);
    simulation.start_server(ServerIndex(5))?;
    wait_for_dag(&mut simulation, build_set([5]), 1)?;
    assert!(matches!(get_exclusion(&simulation), (5, 1, 3900..4096)));

    change_members(&mut simulation, build_set(5..12))?;
    wait_for_dag(&mut simulation, build_set([5]), 2)?;
    assert_eq!(get_exclusion(&simulation), (1, 1, 0));
    // The next offence has twice the exclusion.
    simulation.run_until("the liar equivocates again", |simulation| {
        get_view(simulation, 5).consensus.exclusions[0].excluded_until > Round(8192)
    })?;
    simulation.converge()?;
    Ok(())
}

/// The liar is stopped during the change, so the next DAG cannot detect it again.
#[test]
fn an_invalid_signer_stays_known_under_its_next_index_after_a_switch() -> TestResult {
    let mut scenario = create_member_scenario(7, 8);
    let liar = ServerIndex(1);
    scenario.liars = [(liar, vec![Behaviour::BadShares])].into();
    let mut simulation = start_simulation(scenario)?;
    let get_signers = |simulation: &Simulation| get_view(simulation, 5).consensus.invalid_signers;
    simulation.run_until("server 5 detects the liar", |it| get_signers(it) == build_set([1]))?;
    simulation.stop_server(liar);
    change_members(&mut simulation, build_set(1..8))?;
    wait_for_dag(&mut simulation, build_set([5]), 1)?;
    assert_eq!(get_signers(&simulation), build_set([0]));
    Ok(())
}

#[test]
fn the_first_event_of_a_new_member_takes_under_5_seconds_beside_f_liars() -> TestResult {
    let mut scenario = create_member_scenario(7, 8);
    let behaviours = vec![Behaviour::FalseRecovery, Behaviour::NoAcks];
    scenario.liars = [5, 6].map(|it| (ServerIndex(it), behaviours.clone())).into();
    let mut simulation = start_simulation(scenario)?;
    simulation.change_members(build_set(0..8));
    simulation.run_until("the new member admits events", |it| {
        it.get_view(ServerIndex(7)).is_some_and(|it| it.consensus.admission == Admission::Open)
    })?;
    let latency = crate::followers::measure_receipt(&mut simulation, 7)?;
    assert!(latency < Duration::from_secs(5), "{latency:?}");
    Ok(())
}
