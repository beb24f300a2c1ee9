//! The length of days under fast hardware, racing clocks, lost messages and restarts.

use crate::epochs::open_log_store;
use crate::federation::{DAY_DURATION, DAY_ITERATIONS, TestFederation};
use rampart_core::ledger::{DayRecordKey, LedgerStore};
use rampart_core::protocol::{LedgerMessage, LedgerRequest};
use rampart_types::day_proof::{DayProver, compute_next_seed};
use rampart_types::{Day, SignatureShare, encode};
use std::{cell::Cell, rc::Rc, time::Duration};

const LINK_DELAY: Option<Duration> = Some(Duration::from_millis(10));
const TOLERANCE: Duration = Duration::from_millis(500);

#[track_caller]
fn assert_day_lengths(federation: &mut TestFederation, expected: Duration) {
    for _ in 0..3 {
        let actual = federation.finish_day();
        assert!((expected..expected + TOLERANCE).contains(&actual), "day took {actual:?}");
    }
}

#[test]
fn normal_day_costs_one_message_for_each_pair() {
    let mut federation = TestFederation::start(7, 7);
    let [message_count, report_count] = [(); 2].map(|()| Rc::new(Cell::new(0)));
    let counters = [message_count.clone(), report_count.clone()];
    federation.network.link_model = Box::new(move |_, _, message| {
        let is_report = matches!(message, LedgerMessage::ShardReport(_));
        counters[usize::from(is_report)].update(|count| count + 1);
        LINK_DELAY
    });
    assert_day_lengths(&mut federation, DAY_DURATION);
    federation.network.run_for(TOLERANCE);
    // Each link also gets one report on the shards at its start, and then one a minute.
    assert_eq!((message_count.get(), report_count.get()), (3 * 7 * 6, 7 * 6));
    let process = federation.network.get_process(0);
    assert_eq!((process.status.verified_day, &process.day_certificate), (Day(3), &None));
}

#[test]
fn a_server_that_is_short_of_cpu_time_stores_the_proofs_of_others_and_verifies_them_afterwards() {
    let mut federation = TestFederation::start(4, 4);
    federation.network.servers[3].chain_step_duration *= 100;
    federation.send_request(3, LedgerRequest::SetCpuShortage(true));
    assert_day_lengths(&mut federation, DAY_DURATION);
    federation.network.run_for(DAY_DURATION / 2);
    let process = federation.network.get_process(3);
    assert_eq!(process.status.verified_day, Day(0));
    assert!(process.log.read_day_record(DayRecordKey::Proof(Day(2))).unwrap().is_some());

    federation.send_request(3, LedgerRequest::SetCpuShortage(false));
    federation.network.run_until(|it| it.get_process(3).status.verified_day == Day(3));
}

#[test]
fn a_server_that_is_short_of_cpu_time_spreads_its_chain_over_the_day_and_delays_no_day() {
    let mut federation = TestFederation::start(4, 3);
    federation.network.servers.iter_mut().for_each(|server| server.chain_step_duration /= 100);
    federation.send_request(2, LedgerRequest::SetCpuShortage(true));
    assert_day_lengths(&mut federation, DAY_DURATION);
    federation.network.run_for(DAY_DURATION / 2);
    let get_iterations =
        |index| federation.network.get_process(index).status.day_progress.completed_iterations;
    assert_eq!(get_iterations(1), DAY_ITERATIONS);
    assert!((DAY_ITERATIONS / 2..DAY_ITERATIONS).contains(&get_iterations(2)));
}

#[test]
fn a_throttled_chain_runs_at_a_quarter_of_its_schedule_and_then_catches_up() {
    let mut federation = TestFederation::start(4, 3);
    federation.network.servers.iter_mut().for_each(|server| server.chain_step_duration /= 100);
    federation.send_request(2, LedgerRequest::SetCpuShortage(true));
    federation.finish_day();
    federation.send_request(2, LedgerRequest::SetChainThrottled(true));
    federation.network.run_for(DAY_DURATION * 4 / 5);
    let iterations = federation.network.get_process(2).status.day_progress.completed_iterations;
    assert!((DAY_ITERATIONS / 5..DAY_ITERATIONS / 3).contains(&iterations), "{iterations}");

    federation.send_request(2, LedgerRequest::SetChainThrottled(false));
    let duration = federation.finish_day();
    assert!(duration < DAY_DURATION / 4, "{duration:?}");
}

#[test]
#[should_panic(expected = "known issue fix-122")]
fn a_day_that_needs_a_throttled_chain_keeps_its_length() {
    let mut federation = TestFederation::start(4, 3);
    federation.finish_day();
    federation.send_request(2, LedgerRequest::SetChainThrottled(true));
    let duration = federation.finish_day();
    assert!(duration < DAY_DURATION * 33 / 10, "regression of fix-122: {duration:?}");
    assert!(duration < DAY_DURATION + TOLERANCE, "known issue fix-122: {duration:?}");
}

#[test]
fn faster_hardware_on_every_server_does_not_shorten_days() {
    let mut federation = TestFederation::start(4, 4);
    federation.network.servers.iter_mut().for_each(|server| server.chain_step_duration /= 100);
    assert_day_lengths(&mut federation, DAY_DURATION);
}

#[test]
fn racing_clocks_on_every_server_are_held_by_the_chain() {
    let mut federation = TestFederation::start(4, 0);
    for index in 0..4 {
        federation.network.servers[index].clock_rate = 10;
        federation.network.start(index);
    }
    assert_day_lengths(&mut federation, Duration::from_secs(16));
}

#[test]
fn liars_with_fast_hardware_racing_clocks_and_old_shares_do_not_shorten_days() {
    for speedup in [2, 8, 100] {
        let mut federation = TestFederation::start(7, 5);
        for liar in 5..7 {
            let server = &mut federation.network.servers[liar];
            server.clock_rate = speedup;
            server.chain_step_duration /= speedup;
            federation.network.start(liar);
        }
        let mut first_share: Option<SignatureShare> = None;
        federation.network.link_model = Box::new(move |sender, _, message| {
            if let (6, LedgerMessage::DayShare { share, .. }) = (sender, message) {
                *share = *first_share.get_or_insert(*share);
            }
            LINK_DELAY
        });
        assert_day_lengths(&mut federation, DAY_DURATION);
    }
}

#[test]
fn lost_shares_are_requested_again() {
    let mut federation = TestFederation::start(4, 3);
    federation.network.link_model = Box::new(|_, _, _| None);
    federation.network.run_for(DAY_DURATION + Duration::from_secs(2));
    assert_eq!(federation.network.get_process(0).day_certificate, None);
    federation.network.link_model = Box::new(|_, _, _| LINK_DELAY);
    assert!(federation.finish_day() < Duration::from_secs(2));
}

#[test]
fn restarts_do_not_starve_a_day_with_f_servers_down() {
    for restart_period in [10, 40, 70] {
        let mut federation = TestFederation::start(4, 3);
        let mut step_count = 0;
        while federation.get_day() < Day(2) {
            federation.commit_day_certificates();
            step_count += 1;
            if step_count % restart_period == 0 {
                federation.network.restart(2);
            }
            assert!(federation.network.now < 4 * DAY_DURATION, "period {restart_period}");
        }
        assert!(federation.network.now >= 2 * DAY_DURATION);
    }
}

#[test]
fn downtime_does_not_count_toward_the_day() {
    let mut federation = TestFederation::start(1, 1);
    federation.network.servers[0].chain_step_duration /= 100;
    federation.network.run_for(DAY_DURATION / 2);
    federation.network.stop(0);
    federation.network.run_for(DAY_DURATION);
    federation.network.start(0);
    assert!((DAY_DURATION / 2..DAY_DURATION).contains(&federation.finish_day()));
}

#[test]
fn slow_server_verifies_only_the_certified_proof() {
    let mut federation = TestFederation::start(4, 4);
    federation.network.servers[3].chain_step_duration *= 10;
    // Its recomputation of a proof is as slow as its chain.
    federation.network.verification_duration = Duration::from_millis(1600);
    federation.network.link_model = Box::new(|sender, _, message| match message {
        LedgerMessage::DayProof { proof, .. } => {
            let mut bytes = proof.0.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            proof.0 = bytes.into();
            LINK_DELAY.filter(|_| sender == 0)
        }
        _ => LINK_DELAY,
    });
    federation.finish_day();
    federation.finish_day();
    let status = &federation.network.get_process(3).status;
    assert_eq!(status.verified_day, Day(0));
    assert!(status.counters.invalid_reply_count > 0);

    federation.network.link_model = Box::new(|_, _, _| LINK_DELAY);
    federation.network.run_until(|network| network.get_process(3).status.verified_day == Day(2));
    federation.network.restart(3);
    assert_eq!(federation.network.get_process(3).status.verified_day, Day(2));
    let read_proof = |server| {
        federation.network.get_process(server).log.read_day_record(DayRecordKey::Proof(Day(1)))
    };
    assert_eq!(read_proof(3).unwrap().unwrap(), read_proof(0).unwrap().unwrap());
}

fn read_progress_record(federation: &TestFederation, index: usize) -> Vec<u8> {
    let log = &federation.network.get_process(index).log;
    log.read_day_record(DayRecordKey::Progress).unwrap().unwrap()
}

/// Restarts server 3 with `record`. No verification of a proof completes afterwards.
fn restart_with_progress_record(federation: &mut TestFederation, record: &[u8]) {
    federation.network.verification_duration = 100 * DAY_DURATION;
    federation.network.stop(3);
    open_log_store(federation, 3).write_day_record(DayRecordKey::Progress, record).unwrap();
    federation.network.start(3);
}

/// Returns a federation in the middle of day 2. `commit_count` determines the seeds after day 0.
fn run_into_third_day(commit_count: usize) -> TestFederation {
    let mut federation = TestFederation::start(4, 4);
    federation.commit_votes(commit_count, 1);
    (0..2).for_each(|_| _ = federation.finish_day());
    federation.network.run_for(DAY_DURATION / 2);
    federation
}

/// Returns the `verified_day` of server 3, and whether it has counted time and computed steps.
fn get_resumed_progress(federation: &TestFederation) -> (Day, bool, bool) {
    let status = &federation.network.get_process(3).status;
    let progress = status.day_progress;
    (status.verified_day, !progress.counted_duration.is_zero(), progress.completed_iterations > 0)
}

#[test]
fn progress_record_of_another_server_or_log_is_ignored() {
    for (commit_count, index, expected) in [
        (0, 3, (Day(2), true, true)),
        (0, 0, (Day(0), false, false)),
        (1, 3, (Day(0), false, false)),
    ] {
        let record = read_progress_record(&run_into_third_day(commit_count), index);
        let mut federation = run_into_third_day(0);
        restart_with_progress_record(&mut federation, &record);
        assert_eq!(get_resumed_progress(&federation), expected, "{commit_count}, server {index}");
    }
}

#[test]
fn progress_record_of_version_1_counts_only_for_its_log() {
    for (commit_count, expected) in [(0, (Day(2), true, true)), (1, (Day(0), false, false))] {
        let source = run_into_third_day(commit_count);
        let day_end = open_log_store(&source, 0).read_day_end(Day(1)).unwrap().unwrap();
        let seed = compute_next_seed(&source.federation.id, &day_end);
        let mut prover = DayProver::new(Day(2), seed, DAY_ITERATIONS);
        prover.advance(DAY_ITERATIONS / 2);
        let record = encode(&(1u8, Day(2), 5_000u64, Day(2), Some(prover)));
        let mut federation = run_into_third_day(0);
        restart_with_progress_record(&mut federation, &record);
        assert_eq!(get_resumed_progress(&federation), expected, "{commit_count}");
    }
}
