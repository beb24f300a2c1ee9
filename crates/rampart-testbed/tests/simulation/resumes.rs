//! Resumes beside crashes, lost disks, liars and live changes (R6, M13).

use crate::{pruning, support::*};
use rampart_core::ledger::{DayRecordKey, LedgerStore};
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_core::resume::ResumeStep;
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, MemberChanges, Operators, ResumeFiles, Scenario, Simulation,
};
use rampart_types::{Checkpoint, Committee, Epoch, Round, ServerIndex, ServerSet, encode};
use rand::RngExt;
use rayon::prelude::*;
use std::{collections::BTreeSet, time::Duration};

fn start_operators(scenario: Scenario) -> TestResult<Operators> {
    Ok(Operators::new(start_simulation(scenario)?))
}

/// Runs `run_seed` for `0..default_count`, or for `RAMPART_RESUME_SEEDS=FIRST..END`.
fn run_seeds<T: Send>(default_count: u64, run_seed: fn(u64) -> TestResult<T>) -> Vec<T> {
    let seeds = std::env::var("RAMPART_RESUME_SEEDS").unwrap_or(format!("0..{default_count}"));
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let results: Vec<_> = seeds.map(|seed| (seed, run_seed(seed))).collect();
    let failures: Vec<_> =
        results.iter().filter_map(|(seed, it)| Some((seed, it.as_ref().err()?))).collect();
    assert!(failures.is_empty(), "{failures:#?}");
    results.into_iter().filter_map(|(_, result)| result.ok()).collect()
}

fn create_member_scenario(seed: u64, server_count: usize) -> Scenario {
    let mut scenario = Scenario::new(seed, Committee::new(server_count).unwrap());
    scenario.member_changes = Some(MemberChanges::new(4));
    (scenario.parameters.min_member_count, scenario.parameters.day_min_duration_ms) =
        (Some(4), 6000);
    scenario
}

/// Two servers lose their disks while `seal` records are in flight, and the other two have pruned.
#[test]
fn a_resume_of_pruned_servers_seals_the_voided_segments_again_and_keeps_all_history() {
    run_seeds(4, |seed| {
        let mut operators =
            start_operators(Scenario { seed, ..pruning::create_pruning_scenario(4) })?;
        pruning::wait_for_pruning(&mut operators.simulation, operators.servers, 2)?;
        operators.simulation.run_for(Duration::from_millis(70 * seed))?;
        operators.stop_servers();
        (2..4).for_each(|server| operators.simulation.wipe_disk(ServerIndex(server)));
        operators.attempts.push(ResumeFiles::default());
        assert_eq!(operators.restore_commits()?.checkpoint.commit_index.get_epoch(), Epoch(1));
        (0..2).for_each(|server| operators.simulation.stop_server(ServerIndex(server)));
        pruning::read_sealed_history(&mut operators.simulation, 3)
    });
}

/// The export of server 3 has a certificate whose root the planner and the signers have pruned.
#[test]
fn an_export_that_ends_in_pruned_history_blocks_no_resume() {
    run_seeds(4, |seed| {
        let mut operators =
            start_operators(Scenario { seed, ..pruning::create_pruning_scenario(4) })?;
        let simulation = &mut operators.simulation;
        simulation.run_until("server 3 ends within a stripe", |it| {
            !get_view(it, 3).get_served_size().0.is_multiple_of(2)
        })?;
        simulation.crash_server(ServerIndex(3), CrashKind::Kill);
        pruning::wait_for_pruning(simulation, build_set(0..3), 3)?;
        operators.stop_servers();
        assert!(operators.run_attempt(operators.servers)?.is_some(), "no server has planned");
        assert_eq!(operators.restore_commits()?.checkpoint.commit_index.get_epoch(), Epoch(1));
        Ok(())
    });
}

/// Returns stopped servers. Server 3 has stored a certificate of a pruned position, which a client has
/// presented in `evidence_epoch`, or else a snapshot has replaced.
fn store_uncompared_certificate(evidence_epoch: Option<Epoch>) -> TestResult<Operators> {
    let mut operators = start_operators(pruning::create_pruning_scenario(4))?;
    let simulation = &mut operators.simulation;
    simulation.run_until("server 3 ends within a stripe", |it| {
        !get_view(it, 3).get_served_size().0.is_multiple_of(2)
    })?;
    let head = simulation.get_log_reader(ServerIndex(3)).unwrap().get_head().unwrap();
    pruning::wait_for_pruning(simulation, build_set(0..4), 3)?;
    operators.stop_servers();
    let record = encode(&vec![(&head.certificate, evidence_epoch)]);
    let mut storage = operators.simulation.open_server_storage(ServerIndex(3)).unwrap();
    storage.log_store.write_day_record(DayRecordKey::PrunedCertificates, &record).unwrap();
    Ok(operators)
}

/// Server 3 has missed the resume, and gets no link on which it could fetch that position's stripe.
#[test]
fn an_uncompared_certificate_blocks_no_finish() -> TestResult {
    for evidence_epoch in [Some(Epoch(0)), None] {
        let mut operators = store_uncompared_certificate(evidence_epoch)?;
        assert!(operators.run_attempt(build_set(0..3))?.is_some(), "no server has planned");
        let (step, files) = ((ResumeStep::Finish, Default::default()), &operators.attempts[0]);
        operators.simulation.run_resume_step(ServerIndex(3), step, files, None)?.unwrap();
        assert_eq!(operators.restore_commits()?.checkpoint.commit_index.get_epoch(), Epoch(1));
    }
    Ok(())
}

#[test]
fn a_server_refuses_a_plan_until_it_has_compared_the_head_that_a_snapshot_has_replaced()
-> TestResult {
    let mut operators = store_uncompared_certificate(None)?;
    let create_plan = |operators: &mut Operators| -> TestResult<_> {
        let (simulation, files) = (&mut operators.simulation, ResumeFiles::default());
        let mut run_step = |server, step| {
            simulation.run_resume_step(
                ServerIndex(server),
                (step, Default::default()),
                &files,
                None,
            )
        };
        for server in 0..4 {
            run_step(server, ResumeStep::Export)?.unwrap();
        }
        Ok(run_step(3, ResumeStep::Plan)?.err().map(|it| it.to_string()).unwrap_or_default())
    };
    let refusal = create_plan(&mut operators)?;
    assert!(refusal.contains("cannot compare"), "{refusal}");
    operators.run_servers(operators.servers, Duration::from_secs(5))?;
    operators.stop_servers();
    let refusal = create_plan(&mut operators)?;
    assert!(!refusal.contains("cannot compare"), "{refusal}");
    Ok(())
}

#[test]
fn no_order_of_steps_crashes_lost_disks_and_lies_voids_a_receipt() {
    let epochs = run_seeds(48, |seed| {
        let committee = Committee::new([4, 4, 7][seed as usize % 3]).unwrap();
        let (mut scenario, max_faulty) =
            (Scenario::new(seed, committee), committee.get_max_faulty());
        let has_liars = seed % 2 == 1;
        if has_liars {
            scenario.liars =
                create_liar_scenario(committee.get_size(), &[Behaviour::Equivocate]).liars;
        }
        let mut operators =
            start_operators(if seed % 4 < 2 { scenario.with_switches() } else { scenario })?;
        // Each certificate keeps an honest signer with an intact disk.
        let unreliable_count = if has_liars { 0 } else { 2 * max_faulty };
        operators.unreliable_servers =
            operators.draw_servers(unreliable_count).into_iter().collect();
        Ok(operators.run_random_attempts()?.checkpoint.commit_index.get_epoch())
    });
    assert!(epochs.iter().filter(|epoch| epoch.0 > 0).count() * 2 > epochs.len(), "{epochs:?}");
}

/// Starts one of three changes of the four founders, and returns the next members.
fn start_member_change(seed: u64) -> TestResult<(Operators, ServerSet)> {
    let mut operators = start_operators(create_member_scenario(seed, 8))?;
    let members = [build_set(0..7), build_set(2..6), build_set(4..8)][seed as usize % 3];
    operators.simulation.change_members(members);
    Ok((operators, members))
}

fn wait_for_final_commit(simulation: &mut Simulation) -> TestResult {
    Ok(simulation.run_until("a founder executes the final commit", |simulation| {
        (0..4).any(|server| get_view(simulation, server).executed.unwrap().gc_round == Round(0))
    })?)
}

/// Restores commits, and returns whether `planned` ends at the only transition.
fn complete_change(operators: &mut Operators, planned: Option<Checkpoint>) -> TestResult<bool> {
    operators.restore_commits()?;
    let state = operators.simulation.get_checker().get_control_state();
    assert_eq!(state.get_configuration().number.0, 1);
    Ok(planned.is_some_and(|it| Some(it.log_size) == state.get_final_position()))
}

/// Fault case 19: during the key generation, at an uncertified final commit, and after the switch.
#[test]
fn a_resume_at_any_step_of_a_change_of_members_gives_one_transition() {
    let outcomes = run_seeds(48, |seed| {
        let (mut operators, members) = start_member_change(seed)?;
        let simulation = &mut operators.simulation;
        let max_delay_ms = if seed % 2 == 0 {
            simulation.run_until("the key generation starts", |it| {
                it.get_checker().get_control_state().get_key_generation().is_some()
            })?;
            2000
        } else {
            wait_for_final_commit(simulation)?;
            40
        };
        simulation
            .run_for(Duration::from_millis(operators.random.random_range(0..max_delay_ms)))?;
        let was_activated = simulation.get_members() == members;
        operators.stop_servers();
        let planned = operators.run_attempt(operators.servers)?;
        Ok((was_activated, planned.is_some(), complete_change(&mut operators, planned)?))
    });
    let outcomes: BTreeSet<_> = outcomes.into_iter().collect();
    // The plan ends before the final commit, at an uncertified one, and after a certified one.
    let expected = [(false, true, false), (false, true, true), (true, true, false)];
    assert!(outcomes.is_superset(&expected.into()), "{outcomes:?}");
}

/// Fault case 19: founder 0 has the only transition certificate. The others resume without it, and it
/// then gives that certificate to some of the next members before they meet the signers.
#[test]
fn a_resume_beside_a_withheld_transition_certificate_does_not_fork() {
    let outcomes = run_seeds(24, |seed| {
        let (mut operators, members) = start_member_change(seed)?;
        let (simulation, all) = (&mut operators.simulation, operators.servers);
        wait_for_final_commit(simulation)?;
        let is_certification = |message: &Message| {
            use ConsensusMessage::{Certificate, CheckpointAggregate, CheckpointShare};
            message.get_consensus_message().is_none_or(|it| {
                matches!(it, Certificate(_) | CheckpointAggregate { .. } | CheckpointShare { .. })
            })
        };
        let rule = LinkRule::new(all, all - build_set([0]), LinkEffect::Drop(1.0));
        let rule = simulation.add_rule(rule.with_selector(is_certification));
        simulation.run_until("a founder has the transition", |it| it.get_members() == members)?;
        operators.stop_servers();
        operators.simulation.run_for(Duration::from_secs(1))?;
        operators.simulation.remove_rule(rule);
        let planned = operators.run_attempt(build_set(1..4))?;
        let joiners = members - build_set(0..4);
        let count = operators.random.random_range(0..=joiners.len());
        let informed: ServerSet = joiners.iter().take(count).collect();
        operators.run_servers(informed | build_set([0]), Duration::from_secs(5))?;
        complete_change(&mut operators, planned)
    });
    assert!(outcomes.contains(&true), "no plan ends at the final position");
}
