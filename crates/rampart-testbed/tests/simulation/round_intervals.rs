//! The three round intervals (Z1, Z2), with the timing and the load that each of 400 servers has.

use crate::bandwidth::{assert_refused_percent, run_model};
use crate::support::*;
use rampart_core::consensus::ConsensusConfig;
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_testbed::simulator::{CrashKind, LinkEffect, LinkRule, Simulation, WideAreaArguments};
use rampart_types::{Committee, ServerIndex};
use std::time::Duration;

const LIGHT_INTERVAL: Duration = Duration::from_millis(330);
const IDLE_INTERVAL: Duration = Duration::from_millis(1800);
/// Two idle rounds and a round trip. The default freshness bound is 5 s.
const MAX_STALENESS: Duration = Duration::from_secs(4);

/// Returns the mean round in tens of milliseconds, and asserts that nothing is refused.
fn measure_round_centiseconds(arguments: &str) -> u128 {
    let intervals = "--light-round-interval-ms 330 --idle-round-interval-ms 1800";
    let report = run_model(&format!("{intervals} --seconds 10 {arguments}"));
    assert_refused_percent(&report, 0);
    assert!(report.quantiles[1] < Duration::from_secs(3), "{arguments}: {report:?}");
    report.mean_round_duration.as_millis() / 10
}

#[test]
fn rounds_take_the_shortest_interval_only_under_high_load() {
    assert!((32..36).contains(&measure_round_centiseconds("--rate 150")));
    assert!((19..23).contains(&measure_round_centiseconds("--rate 900 --warm-up-seconds 8")));
}

#[test]
fn late_acknowledgements_shorten_light_rounds_and_crashed_servers_do_not() {
    assert!(
        measure_round_centiseconds("--rate 150 --warm-up-seconds 14 --crashed-percent 33") >= 32
    );
    let attack = "--behaviour batch-for-quorum,delay-acks --onset-round 6";
    assert!(measure_round_centiseconds(&format!("--rate 20 {attack}")) < 25);
}

#[test]
fn a_step_from_no_load_to_the_peak_refuses_nothing() {
    assert!(measure_round_centiseconds("--rate 900 --warm-up-rate 0 --warm-up-seconds 10") < 27);
}

/// Starts 13 servers on wide-area links, and runs until they are idle.
fn start_idle_federation() -> TestResult<Simulation> {
    let arguments = WideAreaArguments::parse_options("--servers 13 --rate 0").unwrap();
    let mut scenario = arguments.build_scenario().unwrap();
    scenario.consensus_config = ConsensusConfig::for_committee(Committee::new(400).unwrap());
    scenario.shares_data = false;
    scenario.parameters.day_min_duration_ms = 3_600_000;
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(Duration::from_secs(12))?;
    assert_eq!(get_view(&simulation, 0).consensus.pacing_interval, IDLE_INTERVAL);
    simulation.record_messages();
    Ok(simulation)
}

#[test]
fn idle_servers_send_no_stall_messages_and_stay_current_across_changes_of_the_load() -> TestResult {
    let mut simulation = start_idle_federation()?;
    // The offsets put the events into different parts of an idle round.
    for offset_ms in [0, 400, 900, 1500] {
        let idle_end = simulation.get_time() + Duration::from_millis(12_000 + offset_ms);
        while simulation.get_time() < idle_end {
            simulation.run_for(Duration::from_millis(50))?;
            let staleness = simulation.get_staleness(ServerIndex(3)).unwrap();
            assert!(staleness < MAX_STALENESS, "staleness is {staleness:?}");
        }
        let submitted_at = simulation.get_time();
        save_event(&mut simulation, 0)?;
        let latency = simulation.get_time() - submitted_at;
        assert!(latency < LIGHT_INTERVAL * 6, "the first event takes {latency:?}");
    }
    for (sent, message) in iter_messages(&simulation, simulation.get_scenario().committee.to_set())
    {
        use ConsensusMessage::{ActivityRequest, CertificateRequest, Tips};
        assert!(
            !matches!(message, Tips(_) | CertificateRequest { .. } | ActivityRequest),
            "{sent:?}"
        );
    }
    Ok(())
}

#[test]
fn a_restarted_server_ends_the_idle_interval_until_it_is_current() -> TestResult {
    let mut simulation = start_idle_federation()?;
    simulation.crash_server(ServerIndex(1), CrashKind::PowerLoss);
    simulation.start_server(ServerIndex(1))?;
    simulation.run_for(Duration::from_millis(4500))?;
    assert!(simulation.get_staleness(ServerIndex(1)).is_some());
    simulation.run_for(Duration::from_secs(6))?;
    assert_eq!(get_view(&simulation, 0).consensus.pacing_interval, IDLE_INTERVAL);
    Ok(())
}

#[test]
fn no_server_is_idle_while_a_batch_waits_for_its_acknowledgements() -> TestResult {
    let mut simulation = start_idle_federation()?;
    let is_batch = |it: &Message| matches!(it, Message::Consensus(ConsensusMessage::Batch(_)));
    let rule = LinkRule::new(build_set([0]), build_set(1..13), LinkEffect::Drop(1.0));
    simulation.add_rule(rule.with_selector(is_batch));
    submit_event(&mut simulation, 0)?;
    for _ in 0..10 {
        simulation.run_for(Duration::from_secs(1))?;
        assert!(get_view(&simulation, 5).consensus.pacing_interval <= LIGHT_INTERVAL);
    }
    Ok(())
}
