use super::*;

/// Returns the seal of a segment of 100 positions.
fn build_seal(segment_index: u64, generation: u64) -> Seal {
    Seal {
        segment_index,
        first_position: Position(100 * segment_index + 1),
        last_position: Position(100 * segment_index + 100),
        generation: Position(generation),
        table_digest: Digest([1; 32]),
        manifest_digest: Digest([2; 32]),
    }
}

impl TestLog {
    /// Appends the records of `founders`, and returns the number of seals so far.
    fn send_seals(&mut self, founders: &[usize], number: u32, seal: Seal) -> u64 {
        let record = Record::Seal { configuration_number: ConfigurationNumber(number), seal };
        founders.iter().for_each(|it| _ = self.append_body(self.founders[*it].0, &encode(&record)));
        self.state.get_seals().get_seal_count()
    }

    fn lacks_seal_record(&self, founder: usize, number: u32, seal: Seal) -> bool {
        let key = IdentityKey(self.founders[founder].0);
        self.state.find_missing_seal_record(&key, (ConfigurationNumber(number), seal)).is_some()
    }

    fn outdate_stripe(&mut self, first_position: u64, order_position: u64) {
        self.state
            .make_mutable()
            .seals
            .outdate_stripe(Position(first_position), Position(order_position));
    }

    fn get_certified_seal_digest(&self) -> Digest {
        let ControlSummary::Active { digests, .. } = self.state.get_summary() else {
            panic!("dormant")
        };
        digests.sealed_segment
    }
}

#[test]
fn equal_records_of_a_quorum_seal_only_the_first_unsealed_segment() {
    let (mut log, seal) = (TestLog::new(4), build_seal(0, 0));
    assert_eq!(log.send_seals(&[0, 1, 2, 3], 0, build_seal(1, 0)), 0);
    assert_eq!(log.send_seals(&[0, 1, 2, 3], 0, build_seal(0, 7)), 0);
    assert_eq!(log.send_seals(&[0, 1, 2, 3], 0, Seal { last_position: Position(0), ..seal }), 0);
    assert_eq!(log.send_seals(&[0, 1, 1, 0], 0, seal), 0);
    assert_eq!([0, 2].map(|it| log.lacks_seal_record(it, 0, seal)), [false, true]);
    assert_eq!(log.send_seals(&[1, 2], 0, Seal { table_digest: Digest::default(), ..seal }), 0);
    assert_eq!(log.send_seals(&[2], 0, seal), 0, "member 1 has replaced its vote");
    assert_eq!(log.get_certified_seal_digest(), Digest::default());
    assert_eq!(log.send_seals(&[3], 0, seal), 1);
    assert_eq!(log.get_certified_seal_digest(), seal.compute_digest());
    assert!(!log.lacks_seal_record(1, 0, seal));
    assert_eq!(log.send_seals(&[0, 1, 2, 3], 0, seal), 1);
    assert_eq!(log.send_seals(&[0, 1, 2], 0, build_seal(1, 0)), 2);
    assert_eq!(log.state.get_seals().get_sealed_size(), Position(200));
}

#[test]
fn a_seal_that_straddles_a_switch_counts_only_new_records_of_current_members() {
    let (mut log, seal) = (TestLog::new(5), build_seal(0, 0));
    assert_eq!(log.send_seals(&[0, 1, 4], 0, seal), 0);
    log.pass_proposal(0, [Action::Remove(log.founders[4]), set_parameter("min_member_count", 4)]);
    log.activate_change();
    assert_eq!([0, 1].map(|number| log.lacks_seal_record(0, number, seal)), [false, true]);
    assert_eq!(log.send_seals(&[0, 1, 2, 3], 0, seal), 0, "these attest to the old assignment");
    assert_eq!(log.send_seals(&[2, 3, 4], 1, seal), 0, "key 4 is retired");
    assert_eq!(log.send_seals(&[0], 1, seal), 1);
}

#[test]
fn a_new_generation_voids_open_votes_and_reopens_a_sealed_segment() {
    let mut log = TestLog::new(4);
    assert_eq!(log.send_seals(&[0, 1], 0, build_seal(0, 0)), 0);
    log.outdate_stripe(11, 500);
    assert_eq!(log.send_seals(&[2, 3], 0, build_seal(0, 0)), 0);
    assert_eq!(log.send_seals(&[2, 3], 0, build_seal(0, 500)), 0);
    assert_eq!(log.send_seals(&[0], 0, build_seal(0, 500)), 1);
    assert_eq!(log.send_seals(&[0, 1, 2], 0, build_seal(1, 0)), 2);

    log.outdate_stripe(11, 600);
    log.outdate_stripe(51, 700);
    assert_eq!(log.send_seals(&[0, 1, 2], 0, build_seal(0, 600)), 2);
    assert_eq!(log.send_seals(&[0, 1, 2], 0, build_seal(0, 700)), 3);
    assert_eq!(log.get_certified_seal_digest(), build_seal(1, 0).compute_digest());
    log.outdate_stripe(101, 800);
    assert_eq!(log.send_seals(&[0, 1, 2], 0, build_seal(1, 800)), 4);
    assert_eq!(log.get_certified_seal_digest(), build_seal(1, 800).compute_digest());
}

#[test]
fn only_the_16_longest_outdated_segments_take_votes() {
    let mut log = TestLog::new(4);
    for index in 0..40 {
        log.send_seals(&[0, 1, 2], 0, build_seal(index, 0));
    }
    (0..40).for_each(|index| log.outdate_stripe(100 * index + 1, 9000 - index));
    let get_seal = |index| build_seal(index, 9000 - index);
    let open_indexes = (0..40).filter(|index| log.lacks_seal_record(3, 0, get_seal(*index)));
    assert!(open_indexes.eq(24..40));
    assert_eq!(log.send_seals(&[0, 1, 2], 0, get_seal(23)), 40);
    assert_eq!(log.send_seals(&[0, 1, 2], 0, get_seal(30)), 41);
    assert_eq!(log.send_seals(&[0, 1, 2], 0, get_seal(23)), 42);
}

/// Returns a log whose configuration 1 has protocol version 9.
fn create_version_9_log() -> TestLog {
    let mut log = TestLog::new(4);
    log.pass_proposal(0, [Action::SetProtocolVersion(9)]);
    log.activate_change();
    log
}

#[test]
fn from_version_9_on_early_votes_count_and_seals_take_effect_in_order() {
    let mut log = create_version_9_log();
    assert_eq!(log.send_seals(&[0, 1, 2], 1, build_seal(2, 0)), 0);
    assert_eq!(log.send_seals(&[1, 2, 3], 1, build_seal(1, 0)), 0);
    assert_eq!(log.send_seals(&[0, 1], 1, build_seal(3, 0)), 0);
    assert_eq!(
        [1, 3, 15, 16].map(|it| log.lacks_seal_record(2, 1, build_seal(it, 0))),
        [false, true, true, false]
    );
    assert!(!log.lacks_seal_record(0, 1, build_seal(1, 0)), "its quorum is complete");
    log.state = borsh::from_slice(&encode(&log.state)).unwrap();
    assert_eq!(log.send_seals(&[0, 1, 2], 1, build_seal(0, 0)), 3);
    assert_eq!(log.get_certified_seal_digest(), build_seal(2, 0).compute_digest());
    assert!(!log.lacks_seal_record(0, 1, build_seal(3, 0)));
    assert_eq!(log.send_seals(&[3], 1, build_seal(3, 0)), 4);
}

#[test]
fn an_order_or_a_switch_voids_an_early_quorum() {
    let mut log = create_version_9_log();
    (1..4).for_each(|index| _ = log.send_seals(&[0, 1, 2], 1, build_seal(index, 0)));
    log.outdate_stripe(101, 900);
    assert_eq!(log.send_seals(&[0, 1, 2], 1, build_seal(0, 0)), 1);
    assert!(log.lacks_seal_record(0, 1, build_seal(1, 900)));
    log.pass_proposal(0, [set_parameter("gc_depth", 50)]);
    log.activate_change();
    assert_eq!(log.send_seals(&[0, 1, 2], 2, build_seal(1, 900)), 2);
    assert!(log.lacks_seal_record(0, 2, build_seal(2, 0)));
}
