//! Resumes during and after a change of the configuration (M13).

use crate::local_federation::{ALL_SERVERS, EXPORT, FINISH, LocalFederation, PLAN, SIGN};
use crate::support::{TestCluster, wait_until};
use rampart_core::ledger::control::{ControlState, read_control_state};
use rampart_types::crypto::FederationVerifier;
use rampart_types::{Action, ConfigurationChain, ParameterValue, Record, ServerIndex, Transition};
use std::{collections::BTreeSet, sync::Arc};

/// Returns the next record of `server` in one change of `gc_depth`.
fn find_record(server: ServerIndex, state: &ControlState) -> Option<Record> {
    let member = &state.get_configuration().members[server.as_usize()];
    let action =
        Action::SetParameter { name: "gc_depth".into(), value: ParameterValue::Integer(20) };
    match state.get_proposals().values().next() {
        None => (server.0 == 0).then(|| Record::Propose(vec![action])),
        Some(it) if it.yes_votes.len() < 3 => {
            Some(Record::Vote { proposal_id: it.id, is_yes: true })
        }
        Some(_) => state.find_missing_ready_record(&member.identity_key),
    }
}

fn read_transitions(federation: &LocalFederation, index: usize) -> Vec<Transition> {
    let home = &federation.homes[index];
    let (federation, secrets) = (home.read_federation().unwrap(), home.read_secrets().unwrap());
    let storage = home.open_storage(&federation, &secrets, &home.read_config().unwrap()).unwrap();
    let state = read_control_state(&federation, &storage.log_store).unwrap();
    let changes = state.get_activated_changes().iter();
    changes.map(|it| storage.log_reader.read_transition(it).unwrap().unwrap()).collect()
}

/// Stops all servers `tick_count` ticks into a change, and resumes. Returns whether the transition
/// had a certificate by then, and whether the plan ends at its final position.
fn resume_during_change(tick_count: usize) -> (bool, bool) {
    let mut federation = LocalFederation::create_with_short_rounds();
    federation.submit_records(tick_count, find_record);
    let get_index = |index: &usize| federation.read_head(*index).map(|it| it.commit_index);
    let planner = ALL_SERVERS.into_iter().max_by_key(get_index).unwrap();
    let original = read_transitions(&federation, planner).pop();
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    let planned = federation.try_step(PLAN, 0, planner).unwrap().checkpoint.unwrap();
    federation.run_steps(SIGN, 0, &ALL_SERVERS);
    federation.run_steps(FINISH, 0, &ALL_SERVERS);
    federation.submit_records(100, find_record);
    federation.expect_complete_logs();

    let genesis = Arc::new(federation.homes[0].read_federation().unwrap());
    let verifier = Arc::new(FederationVerifier::new(genesis.clone()).unwrap());
    let mut chain = ConfigurationChain::new(genesis.configuration.clone(), verifier);
    let stored = ALL_SERVERS.map(|index| read_transitions(&federation, index)).concat();
    assert_eq!(stored.len(), ALL_SERVERS.len(), "{tick_count} ticks");
    let outcome = (original.is_some(), stored[0].certificate.checkpoint == planned);
    // A client that has the certificate of the earlier epoch sees no conflict.
    original.into_iter().chain(stored).for_each(|it| chain.add_transition(it).unwrap());
    outcome
}

#[test]
fn a_resume_at_any_step_of_a_switch_gives_one_transition() {
    // The runs mostly wait for fsyncs.
    let runs: Vec<_> = (30..90)
        .step_by(2)
        .map(|count| std::thread::spawn(move || resume_during_change(count)))
        .collect();
    let outcomes: BTreeSet<_> = runs.into_iter().map(|run| run.join().unwrap()).collect();
    // The plan ends before the final commit, at an uncertified one, and at a certified one.
    assert!(
        outcomes.is_superset(&[(false, false), (false, true), (true, true)].into()),
        "{outcomes:?}"
    );
}

#[test]
fn a_plan_from_before_a_transition_gets_no_signature() {
    let mut federation = LocalFederation::create_with_short_rounds();
    federation.save_events(&ALL_SERVERS, 1);
    federation.create_plan(0, &ALL_SERVERS);
    federation.submit_records(150, find_record);
    assert_eq!(read_transitions(&federation, 0).len(), 1);
    (0..4).for_each(|index| federation.expect_refusal(SIGN, 0, index, "after the plan"));
}

#[test]
fn two_lost_disks_after_a_switch_are_resumed() {
    let mut cluster = TestCluster::start(4, 1);
    let created = cluster.run_command("proposal create --set wave_length=6 --json --home server-0");
    let id = created.expect_json(0)["id"].as_str().unwrap().to_owned();
    for index in 1..3 {
        cluster
            .run_command(&format!("proposal vote {id} yes --home server-{index}"))
            .expect_success();
    }
    wait_until("all servers switch", || {
        (0..4).all(|it| cluster.fetch_status(it)["configuration_number"] == 1)
    });
    let receipt = cluster.save_vote(0);
    (0..4).for_each(|index| cluster.expect_entry(index, &receipt));
    cluster.resume_after_two_lost_disks();
    cluster.expect_entry(2, &cluster.save_vote(3));
    cluster.expect_entry(3, &receipt);
    assert_eq!(cluster.fetch_status(3)["configuration_number"], 1);
    cluster.run_command("audit --home server-3").expect_success();
}

#[test]
fn a_server_in_follower_mode_plans_a_resume_and_follows_again_in_the_next_epoch() {
    let mut federation = LocalFederation::create_with_short_rounds();
    federation.save_events_as_follower(3, 3);
    (0..2).for_each(|index| federation.wipe(index));
    federation.download_log(&ALL_SERVERS);
    federation.resume(0, &[3, 0, 1, 2]);
    federation.expect_complete_logs();
    federation.save_events_as_follower(3, 3);
    federation.expect_complete_logs();
}
