//! The path of checkpoint shares through aggregators.

use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Envelope, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{LinkEffect, LinkRule, ROUND_INTERVAL, Simulation};
use rampart_types::{BlsSignature, QuorumSignature, ServerIndex};
use std::time::Duration;

/// Counts the messages of server 0 after `started_at` for which `is_counted` holds.
fn count_messages(
    simulation: &Simulation,
    started_at: Duration,
    is_counted: fn(&ConsensusMessage) -> bool,
) -> usize {
    let messages = iter_messages(simulation, build_set([0]));
    messages.filter(|(sent, message)| sent.time > started_at && is_counted(message)).count()
}

fn is_request(message: &ConsensusMessage) -> bool {
    matches!(message, ConsensusMessage::CertificateRequest { .. })
}

fn is_share(message: &ConsensusMessage) -> bool {
    matches!(message, ConsensusMessage::CheckpointShare { .. })
}

fn is_aggregate(message: &ConsensusMessage) -> bool {
    matches!(message, ConsensusMessage::CheckpointAggregate { .. })
}

/// Drops the messages to server 0 for which `is_dropped` holds.
fn drop_messages(simulation: &mut Simulation, is_dropped: fn(&ConsensusMessage) -> bool) {
    let senders = simulation.get_scenario().committee.to_set();
    let rule = LinkRule::new(senders, build_set([0]), LinkEffect::Drop(1.0));
    simulation.add_rule(rule.with_selector(
        move |message| matches!(message, Message::Consensus(message) if is_dropped(message)),
    ));
}

/// Runs 30 rounds, and requires that server 0 serves at least 20 commits in them.
fn require_progress(simulation: &mut Simulation) -> TestResult {
    let first_index = get_view(simulation, 0).get_served_index();
    run_rounds(simulation, 30)?;
    assert!(get_view(simulation, 0).get_served_index() >= first_index + 20);
    Ok(())
}

#[test]
fn a_server_that_gets_no_share_certifies_and_broadcasts_without_a_request() -> TestResult {
    let mut simulation = start_simulation(create_scenario(16))?;
    let started_at = simulation.get_time();
    drop_messages(&mut simulation, is_share);
    require_progress(&mut simulation)?;
    assert_eq!(count_messages(&simulation, started_at, is_request), 0);
    assert!((1..25).contains(&count_messages(&simulation, started_at, is_aggregate)));
    let mut messages = iter_messages(&simulation, build_set(0..16));
    assert!(messages.all(|(sent, message)| !is_share(message) || sent.recipients.len() <= 6));
    Ok(())
}

#[test]
fn a_server_that_gets_no_share_and_no_aggregate_requests_certificates() -> TestResult {
    let mut simulation = start_simulation(create_scenario(16))?;
    drop_messages(&mut simulation, |message| is_share(message) || is_aggregate(message));
    require_progress(&mut simulation)
}

#[test]
fn a_server_that_certifies_before_it_sends_its_share_sends_the_aggregate_instead() -> TestResult {
    let mut scenario = create_scenario(16);
    scenario.hardware[0].mean_operation_duration = ROUND_INTERVAL / 2;
    let mut simulation = start_simulation(scenario)?;
    run_rounds(&mut simulation, 30)?;
    let mut messages = iter_messages(&simulation, build_set([0]));
    assert!(messages.any(|(sent, message)| is_aggregate(message) && sent.recipients.len() == 6));
    Ok(())
}

#[test]
fn forged_aggregates_do_not_displace_valid_ones() -> TestResult {
    let mut scenario = create_scenario(7);
    scenario.liars.insert(ServerIndex(1), vec![Behaviour::NoShares]);
    let mut simulation = start_simulation(scenario)?;
    let started_at = simulation.get_time();
    drop_messages(&mut simulation, is_share);
    let first_index = get_view(&simulation, 0).get_served_index();
    let messages = (1..25).map(|distance| {
        let quorum =
            Box::new(QuorumSignature { signers: vec![0x7f], signature: BlsSignature([1; 48]) });
        Message::Consensus(ConsensusMessage::CheckpointAggregate {
            commit_index: first_index + distance,
            quorum,
        })
    });
    let envelope = Envelope::new(build_set([0]), messages.collect());
    simulation.send_envelope(ServerIndex(1), envelope)?;
    require_progress(&mut simulation)?;
    assert_eq!(count_messages(&simulation, started_at, is_request), 0);
    Ok(())
}

#[test]
fn shares_of_a_server_with_a_slow_disk_use_the_group_commit_of_its_vertex() -> TestResult {
    let compute_shared_percent = |operation_duration: Duration| -> TestResult<usize> {
        let mut scenario = create_scenario(4);
        scenario.hardware[0].mean_operation_duration = operation_duration;
        let mut simulation = start_simulation(scenario)?;
        // Every certificate then needs the share of server 0.
        simulation.stop_server(ServerIndex(3));
        run_rounds(&mut simulation, 60)?;
        // A share leaves in the poll that follows its group commit.
        let max_delay = simulation.get_scenario().hardware[0].max_poll_delay;
        let (mut vertex_sent_at, mut share_count, mut shared_count) = (Duration::ZERO, 0, 0);
        for (sent, message) in iter_messages(&simulation, build_set([0])) {
            if matches!(message, ConsensusMessage::Vertex(_)) {
                vertex_sent_at = sent.time;
            } else if is_share(message) {
                share_count += 1;
                shared_count += usize::from(sent.time <= vertex_sent_at + max_delay);
            }
        }
        Ok(100 * shared_count / share_count)
    };
    let percents =
        [compute_shared_percent(ROUND_INTERVAL / 50)?, compute_shared_percent(ROUND_INTERVAL / 2)?];
    assert!(percents[0] < 20 && percents[1] > 90, "{percents:?}");
    Ok(())
}

#[test]
fn a_request_gets_few_shares_however_many_commits_are_uncertified() -> TestResult {
    let mut scenario = create_scenario(4);
    scenario.parameters.gc_depth = 40;
    let mut simulation = start_simulation(scenario)?;
    let rule = LinkRule::new(build_set(0..4), build_set(0..4), LinkEffect::Drop(1.0));
    let rule_id = simulation.add_rule(rule.with_selector(
        |message| matches!(message, Message::Consensus(message) if is_share(message)),
    ));
    run_rounds(&mut simulation, 100)?;
    let (started_at, view) = (simulation.get_time(), get_view(&simulation, 0));
    let executed_index = view.executed.unwrap().commit_index;
    assert!(executed_index >= view.get_served_index() + 32);
    run_rounds(&mut simulation, 100)?;
    let messages = iter_messages(&simulation, build_set(1..4));
    let request_count = messages
        .filter(|(sent, message)| sent.time > started_at && is_request(message))
        .filter(|(sent, _)| sent.recipients.contains(ServerIndex(0)))
        .count();
    let share_count = count_messages(&simulation, started_at, is_share);
    assert!(share_count <= 7 * request_count, "{share_count} shares, {request_count} requests");

    simulation.remove_rule(rule_id);
    run_rounds(&mut simulation, 40)?;
    assert!(get_view(&simulation, 0).get_served_index() >= executed_index);
    Ok(())
}
