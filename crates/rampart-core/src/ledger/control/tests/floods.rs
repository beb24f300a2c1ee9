//! Faulty members put any records in their own batches, beyond every quota.

use super::*;
use std::time::Instant;

const MEMBER_COUNT: usize = 400;
const FAULTY_COUNT: usize = 133;
const PASS_COUNT: u32 = 20;

/// Appends the most expensive record of each kind for every faulty member, and ends the commit.
fn flood_log(log: &mut TestLog, descriptors: &[Signed<Descriptor>]) {
    let _certified_state = log.state.clone();
    let additions: Vec<_> =
        descriptors[..50].iter().map(|it| Action::Add(it.clone().into())).collect();
    let address = "a".repeat(MAX_ADDRESS_BYTES);
    for (founder, descriptor) in descriptors.iter().enumerate() {
        let id = log.propose(founder, additions.clone());
        log.cast_vote((founder + 1) % FAULTY_COUNT, id, true);
        log.send_request(founder, RequestAction::RotateKeys(descriptor.clone().into()));
        log.announce_key(descriptor, Some(founder));
        log.announce_key(descriptor, None);
        let announcement = build_announcement(log.founders[founder], Some(&address));
        log.append_body(log.founders[founder].0, &encode(&Record::Announce(announcement)));
    }
    log.state.get_summary();
}

/// Returns the shortest duration of `PASS_COUNT` calls, which other processes' load affects least.
fn measure_min_duration(mut run: impl FnMut()) -> Duration {
    let measure_call = |_| {
        let started_at = Instant::now();
        run();
        started_at.elapsed()
    };
    (0..PASS_COUNT).map(measure_call).min().unwrap()
}

#[test]
fn flood_of_f_members_neither_grows_the_state_nor_repeats_verification() {
    let mut log = TestLog::new(MEMBER_COUNT);
    let empty_size = encode(&log.state).len();
    let descriptors: Vec<_> =
        (0..FAULTY_COUNT).map(|seed| *create_descriptor(seed as u64, "x")).collect();
    let started_at = Instant::now();
    flood_log(&mut log, &descriptors);
    let (first_duration, size) = (started_at.elapsed(), encode(&log.state).len());
    assert!(size < empty_size + FAULTY_COUNT * (MAX_BODY_BYTES + 2048), "{size} bytes");

    let pass_duration = measure_min_duration(|| flood_log(&mut log, &descriptors));
    assert_eq!(encode(&log.state).len(), size);
    assert_eq!(log.state.candidate_keys.len(), FAULTY_COUNT);
    let verification_duration = measure_min_duration(|| descriptors[0].validate().unwrap());
    let commit_duration = measure_min_duration(|| {
        let _certified_state = log.state.clone();
        log.cast_vote(0, EventId::default(), true);
        log.state.get_summary();
    });
    println!(
        "state: {empty_size} and {size} bytes; first pass: {first_duration:?}; later pass: \
         {pass_duration:?}; commit: {commit_duration:?}; descriptor: {verification_duration:?}"
    );
    // Each member's share of a pass has 51 descriptors.
    assert!(pass_duration < verification_duration * FAULTY_COUNT as u32 / 2);

    // The flood's own change blocks a proposal of the other members only until it ends.
    let id = log.propose(FAULTY_COUNT, [set_parameter("gc_depth", 50)]);
    (0..MEMBER_COUNT).for_each(|voter| _ = log.cast_vote(voter, id, voter >= FAULTY_COUNT));
    log.activate_change();
    assert_eq!(log.get_stage(id), Some(Stage::Pending));
}
