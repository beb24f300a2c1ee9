//! Liars that send their batches to a part of the honest servers, or complain of honest authors (B6).

use crate::{bandwidth::run_model, support::*};
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{LinkEffect, LinkRule, ROUND_INTERVAL};
use std::time::Duration;

/// Runs 19 servers at the equivalent of the peak load. The attack starts within the measurement.
fn check_latency(behaviours: &str, limit: Duration) {
    let report = run_model(&format!(
        "--servers 19 --uplink-mbit 9.5 --rate 1400 --seconds 6 --behaviour {behaviours}"
    ));
    assert!(report.worst_server_p99 < limit, "{report:?}");
    assert!(report.refused_count < report.admitted_count as u64 / 50, "{report:?}");
}

#[test]
fn commits_take_under_5_seconds_while_liars_send_batches_to_two_servers() {
    check_latency("batch-for-two", Duration::from_secs(5));
}

#[test]
fn commits_take_under_5_seconds_while_liars_send_batches_to_a_bare_majority() {
    check_latency("batch-for-majority", Duration::from_secs(5));
}

#[test]
fn commits_take_under_5_seconds_while_liars_send_batches_to_half_above_their_limit() {
    check_latency("batch-for-half,exceed-limits", Duration::from_secs(5));
}

#[test]
fn commits_take_under_5_seconds_while_liars_delay_their_acknowledgements() {
    check_latency("batch-for-two,delay-acks --seconds 9", Duration::from_secs(5));
}

#[test]
fn old_batches_that_liars_send_together_delay_no_commit() {
    check_latency("batch-for-two,delay-acks,delay-batches --seconds 9", Duration::from_secs(3));
}

#[test]
fn false_complaints_delay_no_honest_author() {
    check_latency("false-complaints,no-acks", Duration::from_secs(3));
}

#[test]
fn slow_honest_author_commits_at_the_lowest_limit() -> TestResult {
    let mut scenario = create_liar_scenario(7, &[Behaviour::FalseComplaints]);
    scenario.consensus_config.upload_bytes_per_second = 100_000;
    let delay = ROUND_INTERVAL * 3 * scenario.parameters.gc_depth as u32;
    let mut simulation = start_simulation(scenario)?;
    // Only the liars get the batches of server 4 in time.
    let rule = LinkRule::new(build_set([4]), build_set(0..4), LinkEffect::Delay(delay));
    let is_batch = |it: &Message| matches!(it, Message::Consensus(ConsensusMessage::Batch(_)));
    simulation.add_rule(rule.with_selector(is_batch));
    for _ in 0..10 {
        save_event(&mut simulation, 4)?;
    }
    let lowest_limit = simulation.get_scenario().parameters.round_payload_bytes as u32 / 7 / 16;
    let mut messages = iter_messages(&simulation, build_set(0..4));
    assert!(messages.any(
        |(_, message)| matches!(message, ConsensusMessage::BatchLimit(bytes) if *bytes == lowest_limit)
    ));
    drop(messages);
    simulation.converge()?;
    Ok(())
}
