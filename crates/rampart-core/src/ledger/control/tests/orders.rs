use super::*;
use rampart_types::crypto::AccountSigner;

fn get_policy_key(index: u64) -> AccountKey {
    AccountSigner::for_test_account(index).get_account_key()
}

fn build_targets(positions: impl IntoIterator<Item = u64>) -> Vec<ErasureTarget> {
    positions
        .into_iter()
        .map(|it| ErasureTarget { position: Position(it), id: EventId([1; 32]) })
        .collect()
}

impl TestLog {
    /// Returns a log of 10,000 entries, in which two of three keys approve up to three targets a day.
    fn with_policy() -> Self {
        let mut log = Self::new(4);
        let value = ParameterValue::Keys((0..3).map(get_policy_key).collect());
        let keys = Action::SetParameter { name: "erasure_policy.keys".into(), value };
        assert_eq!(log.send_order(0, [1]), Verdict::Unauthorized);
        log.pass_proposal(0, [keys, set_parameter("erasure_policy.daily_target_limit", 3)]);
        log.activate_change();
        log.now.position = Position(10_000);
        log
    }

    fn send_order(&mut self, key_index: u64, positions: impl IntoIterator<Item = u64>) -> Verdict {
        self.append_body(
            get_policy_key(key_index).0,
            &encode(&Record::Order(build_targets(positions))),
        )
        .1
    }

    fn approve_order<const N: usize>(&mut self, positions: [u64; N]) -> Verdict {
        self.send_order(0, positions);
        self.send_order(1, positions)
    }

    fn send_enactment(
        &mut self,
        key: [u8; 32],
        positions: impl IntoIterator<Item = u64>,
    ) -> Verdict {
        self.append_body(key, &encode(&Record::Enact(build_targets(positions)))).1
    }

    fn count_targets(&self) -> [usize; 2] {
        let policy = self.state.get_body_policy();
        [policy.approved, policy.enacted].map(|it| it.get_target_count())
    }
}

#[test]
fn an_order_needs_distinct_policy_keys_and_then_a_member_after_the_grace_period() {
    let mut log = TestLog::with_policy();
    let member = log.founders[2].0;
    assert_eq!([0, 0].map(|key| log.send_order(key, [5, 5000])), [Verdict::Accepted; 2]);
    assert_eq!(
        log.append_body(member, &encode(&Record::Order(build_targets([5, 5000])))).1,
        Verdict::Accepted
    );
    assert_eq!((log.send_order(1, [5]), log.count_targets()), (Verdict::Accepted, [0, 0]));
    assert_eq!(
        [1, 2].map(|key| log.send_order(key, [5, 5000])),
        [Verdict::Approved, Verdict::Accepted]
    );
    log.end_days(6);
    assert_eq!(
        (log.send_enactment(member, [5, 5000]), log.count_targets()),
        (Verdict::Accepted, [2, 0])
    );
    log.end_days(1);
    assert_eq!(log.send_enactment(get_policy_key(0).0, [5, 5000]), Verdict::Accepted);
    assert_eq!(log.send_enactment(member, [5]), Verdict::Accepted);
    assert_eq!(
        (log.send_enactment(member, [5, 5000]), log.count_targets()),
        (Verdict::Enacted, [0, 2])
    );
    let generations = [1, 4097, 8193]
        .map(|it| log.state.get_seals().find_generation(Position(it)..=Position(it)));
    assert_eq!(generations, [Some(log.now.position), Some(log.now.position), None]);
    assert_eq!(
        [log.send_enactment(member, [5, 5000]), log.approve_order([5])],
        [Verdict::Accepted; 2]
    );
}

#[test]
fn unsorted_repeated_and_future_targets_have_no_effect() {
    let mut log = TestLog::with_policy();
    for positions in [[2, 1], [1, 1], [0, 1], [1, 20_000]] {
        assert_eq!(log.approve_order(positions), Verdict::Accepted);
    }
    assert_eq!(log.state.get_orders().list_unapproved_orders(), []);
}

#[test]
fn an_order_beyond_the_daily_limit_is_approved_by_one_record_on_the_next_day() {
    let mut log = TestLog::with_policy();
    assert_eq!(
        [log.approve_order([1, 2]), log.approve_order([3, 4])],
        [Verdict::Approved, Verdict::Accepted]
    );
    log.end_days(1);
    assert_eq!((log.send_order(0, [3, 4]), log.count_targets()), (Verdict::Approved, [4, 0]));
}

#[test]
fn a_key_keeps_only_its_newest_orders() {
    let mut log = TestLog::with_policy();
    (1..=200).for_each(|position| _ = log.send_order(0, [position]));
    assert_eq!(log.state.get_orders().list_unapproved_orders().len(), 64);
    assert_eq!(
        [136, 137].map(|it| log.send_order(1, [it])),
        [Verdict::Accepted, Verdict::Approved]
    );
}

#[test]
fn a_passed_change_of_the_policy_suspends_enactments_and_then_cancels_all_open_orders() {
    let mut log = TestLog::with_policy();
    let member = log.founders[2].0;
    assert_eq!([[1], [2]].map(|it| log.approve_order(it)), [Verdict::Approved; 2]);
    log.send_order(0, [3]);
    log.end_days(7);
    log.pass_proposal(1, [set_parameter("gc_depth", 20)]);
    log.activate_change();
    assert_eq!(log.send_enactment(member, [1]), Verdict::Enacted);
    let id = log.pass_proposal(1, [set_parameter("erasure_policy.grace_days", 0)]);
    assert_eq!(
        (log.send_enactment(member, [2]), log.get_stage(id)),
        (Verdict::Accepted, Some(Stage::Pending))
    );
    assert!(log.state.list_due_orders(log.now.day).is_empty());
    log.activate_change();
    assert_eq!([log.send_enactment(member, [2]), log.send_order(1, [3])], [Verdict::Accepted; 2]);
    assert_eq!(log.count_targets(), [0, 1]);
}

/// Returns a log with a due order, in which the first three founders have passed a change of the policy
/// while `start_change` was pending. That change is then activated.
fn reopen_cancellation(version: u32, start_change: fn(&mut TestLog)) -> (TestLog, EventId) {
    let mut log = TestLog::with_policy();
    log.select_version(version);
    log.approve_order([1]);
    log.end_days(7);
    start_change(&mut log);
    let id = log.propose(1, [set_parameter("erasure_policy.grace_days", 0)]);
    [0, 2].into_iter().for_each(|voter| _ = log.cast_vote(voter, id, true));
    assert_eq!(log.state.get_proposals()[&log.founders[1]].progress.stage, Stage::Queued);
    log.activate_change();
    (log, id)
}

fn start_addition(log: &mut TestLog) {
    let descriptor = create_descriptor(9, "joiner");
    log.pass_proposal(0, [Action::Add(descriptor.clone())]);
    log.announce_key(&descriptor, None);
}

fn start_rotations(log: &mut TestLog) {
    // The requests wait behind a pending proposal, and then share one change.
    log.pass_proposal(0, [set_parameter("gc_depth", 20)]);
    for founder in 0..3 {
        let descriptor = create_descriptor(founder as u64, "rotated");
        log.send_request(founder, RequestAction::RotateKeys(descriptor.clone()));
        log.announce_key(&descriptor, Some(founder));
    }
    log.activate_change();
}

fn start_removal_of_proposer(log: &mut TestLog) {
    log.pass_proposal(
        0,
        [Action::Remove(log.founders[1]), set_parameter(MIN_MEMBER_COUNT_NAME, 1)],
    );
}

#[test]
fn a_passed_change_of_the_policy_suspends_enactments_after_it_has_lost_its_quorum() {
    let changes = [start_addition, start_rotations, start_removal_of_proposer];
    for (version, index) in [(8, 0), (8, 1), (9, 0), (9, 1), (9, 2)] {
        let (mut log, id) = reopen_cancellation(version, changes[index]);
        assert!(log.state.list_due_orders(log.now.day).is_empty(), "{version}, change {index}");
        let expected_stage = if version == 8 { Stage::Voting } else { Stage::Reopened };
        assert!(index == 2 || log.get_stage(id) == Some(expected_stage));
        assert!(log.state.is_enactment_suspended(), "without the origins of the proposals");
        // Version 8 must execute a faulty member's records as release 0.4.0 does.
        log.propose(1, [set_parameter("gc_depth", 30)]);
        let verdict = log.send_enactment(log.founders[3].0, [1]);
        assert_eq!(verdict == Verdict::Enacted, version == 8, "{version}, change {index}");
    }
}

#[test]
#[should_panic(expected = "known issue ops-31")]
fn a_passed_change_of_the_policy_outlasts_its_proposer_under_version_8() {
    let (log, _) = reopen_cancellation(8, start_removal_of_proposer);
    assert!(log.state.is_enactment_suspended(), "known issue ops-31");
}

#[test]
fn no_votes_end_the_suspension_and_a_proposal_that_cannot_have_passed_starts_none() {
    let (mut log, id) = reopen_cancellation(9, start_addition);
    [0, 3].into_iter().for_each(|voter| _ = log.cast_vote(voter, id, false));
    assert!(!log.state.is_enactment_suspended());

    let mut log = TestLog::with_policy();
    let id = log.propose(1, [set_parameter("erasure_policy.grace_days", 0)]);
    log.cast_vote(2, id, true);
    start_addition(&mut log);
    log.activate_change();
    assert!(!log.state.is_enactment_suspended());
}

#[test]
fn a_proposal_that_has_never_passed_suspends_nothing_after_rotations() {
    for version in [8, 9] {
        let mut log = TestLog::with_policy();
        log.select_version(version);
        log.approve_order([1]);
        log.end_days(7);
        let id = log.propose(1, [set_parameter("erasure_policy.grace_days", 0)]);
        log.cast_vote(3, id, false);
        start_rotations(&mut log);
        log.activate_change();
        assert_eq!(log.state.list_due_orders(log.now.day).len(), 1, "version {version}");
        // The decoded copy of `get_stage` lacks the origins, which version 9 does not need.
        assert_eq!(log.get_stage(id), Some(Stage::Voting));
        assert_eq!(log.state.is_enactment_suspended(), version == 8);
        assert_eq!(log.send_enactment(log.founders[3].0, [1]), Verdict::Enacted);
    }
}

#[test]
fn a_former_members_proposal_stays_listed_after_its_activation_from_version_9_on() {
    let (mut log, id) = reopen_cancellation(9, start_removal_of_proposer);
    log.cast_vote(3, id, true);
    log.activate_change();
    assert!(matches!(log.get_stage(id), Some(Stage::Activated(_))));
    log.end_days(PROPOSAL_LIFETIME_DAYS);
    assert_eq!(log.get_stage(id), None);
}

#[test]
fn one_reply_proves_the_orders_of_a_prefix_of_the_positions() {
    let mut policy = BodyPolicy::default();
    for position in 1..=20 {
        let index = if position % 2 == 0 { &mut policy.approved } else { &mut policy.enacted };
        index.insert_order(Position(1000 + position), &build_targets([10 * position, 500]));
    }
    let (orders, last) = policy.select_orders(Position(15)..=Position(400));
    assert_eq!(
        (Vec::from_iter(orders), last),
        (Vec::from_iter((1002..=1009).map(Position)), Position(99))
    );
    assert_eq!(policy.select_orders(Position(201)..=Position(400)), ([].into(), Position(400)));
}
