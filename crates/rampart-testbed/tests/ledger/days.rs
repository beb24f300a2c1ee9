//! The length of days under fast hardware, racing clocks, lost messages and restarts.

use crate::federation::{DAY_DURATION, TestFederation};
use rampart_core::ledger::DayRecordKey;
use rampart_core::protocol::LedgerMessage;
use rampart_types::{Day, SignatureShare};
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
    let message_count = Rc::new(Cell::new(0));
    let counter = message_count.clone();
    federation.network.link_model = Box::new(move |_, _, _| {
        counter.set(counter.get() + 1);
        LINK_DELAY
    });
    assert_day_lengths(&mut federation, DAY_DURATION);
    federation.network.run_for(TOLERANCE);
    assert_eq!(message_count.get(), 3 * 7 * 6);
    let process = federation.network.get_process(0);
    assert_eq!((process.status.verified_day, &process.day_certificate), (Day(3), &None));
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
