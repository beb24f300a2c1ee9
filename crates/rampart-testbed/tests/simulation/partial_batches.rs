//! Byzantine authors that send their batches to a part of the honest servers, and slow honest
//! servers whose acknowledgements never count (B3, B5, B6).

use crate::bandwidth::{assert_refused_percent, run_model};
use crate::support::*;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{LatencyReport, LinkEffect, LinkRule, ROUND_INTERVAL};
use std::time::Duration;

/// Runs 19 servers at the equivalent of the peak load. The attack starts within the measurement.
fn run_attack(behaviours: &str) -> LatencyReport {
    run_model(&format!(
        "--servers 19 --uplink-mbit 9.5 --rate 1400 --seconds 6 --behaviour {behaviours}"
    ))
}

fn check_latency(behaviours: &str, limit_ms: u64) {
    let report = run_attack(behaviours);
    assert!(report.worst_server_p99 < Duration::from_millis(limit_ms), "{report:?}");
    assert!(report.refused_count < report.admitted_count as u64 / 50, "{report:?}");
}

#[test]
fn batches_for_one_honest_server_delay_no_commit() {
    check_latency("batch-for-one --seconds 9", 2200);
}

#[test]
fn batches_for_a_bare_majority_delay_no_commit() {
    check_latency("batch-for-majority", 2500);
}

#[test]
fn commits_take_under_3_seconds_while_a_bare_quorum_gets_batches_above_the_author_rate() {
    check_latency("batch-for-quorum,exceed-limits", 3000);
}

#[test]
fn commits_take_under_5_seconds_while_byzantine_servers_delay_their_acknowledgements() {
    check_latency("batch-for-quorum,delay-acks,flood-within-rules --seconds 9", 5000);
}

#[test]
fn commits_take_under_3_seconds_while_old_batches_are_sent_together() {
    check_latency("batch-for-quorum,delay-acks,delay-batches --seconds 9", 3000);
}

#[test]
fn batches_for_two_honest_servers_or_half_of_them_delay_no_commit() {
    for behaviours in
        ["batch-for-two", "batch-for-half,exceed-limits", "batch-for-two,delay-acks --seconds 9"]
    {
        check_latency(behaviours, 3000);
    }
}

/// The batches of 32 rounds fill the downlinks of the two recipients for over a second.
#[test]
fn old_batches_for_two_honest_servers_delay_commits_only_while_they_fill_those_links() {
    for seed in 0..4 {
        let behaviours = "batch-for-two,delay-acks,delay-batches --seconds 9";
        check_latency(&format!("{behaviours} --seed {seed}"), 3500);
    }
}

/// About half of all seeds exceed the limit, so the test runs until the first of them.
#[test]
#[should_panic(expected = "known issue X2")]
fn commits_take_under_3_seconds_while_two_honest_servers_get_old_batches() {
    for seed in 0..20 {
        let report = run_attack(&format!(
            "batch-for-two,delay-acks,delay-batches --seconds 9 --seed {seed}"
        ));
        assert_refused_percent(&report, 0);
        assert_known_delay("X2", report.worst_server_p99, Duration::from_secs(3), 4);
    }
}

#[test]
fn an_honest_author_commits_although_only_the_byzantine_servers_get_its_batches_in_time()
-> TestResult {
    let mut scenario = create_liar_scenario(7, &[Behaviour::FalsePins]);
    scenario.consensus_config.upload_bytes_per_second = 100_000;
    let delay = ROUND_INTERVAL * 3 * scenario.parameters.gc_depth as u32;
    let mut simulation = start_simulation(scenario)?;
    let rule = LinkRule::new(build_set([4]), build_set(0..4), LinkEffect::Delay(delay));
    let is_batch = |it: &Message| matches!(it, Message::Consensus(ConsensusMessage::Batch(_)));
    simulation.add_rule(rule.with_selector(is_batch));
    for _ in 0..10 {
        save_event(&mut simulation, 4)?;
    }
    simulation.converge()?;
    Ok(())
}

#[test]
fn false_pins_delay_no_honest_author() {
    check_latency("batch-for-two,false-pins,no-acks", 3000);
}

#[test]
fn commits_continue_with_f_arbitrarily_slow_servers_beside_f_that_acknowledge_nothing() -> TestResult
{
    // Seed 2 closes the relays' windows, and seed 10 has an event of the largest size.
    for (max_faulty, delay_in_gc_depths, seed) in
        [(1, 3, 1), (2, 3, 1), (1, 20, 1), (1, 3, 2), (1, 3, 10)]
    {
        let server_count = 3 * max_faulty + 1;
        let mut scenario = create_liar_scenario(server_count.into(), &[Behaviour::NoAcks]);
        (scenario.seed, scenario.load.events_per_second) = (seed, 2.0);
        let delay = ROUND_INTERVAL * delay_in_gc_depths * scenario.parameters.gc_depth as u32;
        let mut simulation = start_simulation(scenario)?;
        let (slow, all) = (build_set(0..max_faulty), build_set(0..server_count));
        simulation.add_rule(LinkRule::new(slow, all, LinkEffect::Delay(delay)));
        simulation.add_rule(LinkRule::new(all - slow, slow, LinkEffect::Delay(delay)));
        for server in [max_faulty, 0, 2 * max_faulty] {
            save_event(&mut simulation, server)?;
        }
        simulation.converge()?;
    }
    Ok(())
}
