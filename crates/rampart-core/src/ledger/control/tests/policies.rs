use super::*;

const DAY: Duration = Duration::from_secs(86_400);

/// One founder's observer and policy, which sample once an hour.
struct TestVoter {
    founder: usize,
    policy: VotePolicy,
    observer: MemberObserver,
    now: Duration,
    latest_rounds: Vec<Round>,
}

impl TestVoter {
    fn new(log: &TestLog, founder: usize, policy: VotePolicy) -> Self {
        let observer = MemberObserver::new(Observations::default(), DAY / 24);
        let latest_rounds = vec![Round(0); log.founders.len()];
        let mut voter = Self { founder, policy, observer, now: Duration::ZERO, latest_rounds };
        voter.run_hours(log, 1, &[], true);
        voter
    }

    fn run_hours(&mut self, log: &TestLog, hour_count: u32, absent: &[usize], is_complete: bool) {
        let configuration = log.state.get_configuration();
        self.latest_rounds.resize(configuration.members.len(), Round(0));
        for _ in 0..hour_count {
            self.now += DAY / 24;
            for (round, member) in self.latest_rounds.iter_mut().zip(&configuration.members) {
                round.0 += u64::from(absent.iter().all(|it| log.founders[*it] != member.id));
            }
            let sample = DagSample {
                configuration_number: configuration.number,
                latest_rounds: &self.latest_rounds,
                present_members: ServerSet::EMPTY,
                is_complete,
            };
            self.observer.add_sample(self.now, &sample, &log.state, &self.policy);
        }
    }

    fn list_votes(&self, log: &TestLog) -> Vec<Record> {
        let observations = self.observer.collect_confirmed_observations();
        self.policy.list_missing_votes(&log.state, &log.founders[self.founder], &observations)
    }

    fn supports_proposal(&self, log: &TestLog, proposal_id: EventId) -> bool {
        self.list_votes(log).contains(&Record::PolicyVote { proposal_id })
    }
}

#[test]
fn removal_gets_a_vote_after_30_days_of_absence_that_this_server_has_observed() {
    let mut log = TestLog::new(20);
    let mut voter = TestVoter::new(&log, 1, VotePolicy::default());
    let id = log.propose(0, [Action::Remove(log.founders[7])]);
    // One vertex restarts the count, and the time in which the voter is not current does not count.
    voter.run_hours(&log, 29 * 24, &[7], true);
    voter.run_hours(&log, 1, &[], true);
    voter.run_hours(&log, 30 * 24 - 1, &[7], true);
    voter.run_hours(&log, 100 * 24, &[7], false);
    assert!(!voter.supports_proposal(&log, id));
    voter.run_hours(&log, 1, &[7], true);
    assert!(voter.supports_proposal(&log, id));

    // After a restart, the stored absence counts only once it is confirmed.
    let stored = voter.observer.collect_confirmed_observations();
    for (absent, expected) in [(&[][..], false), (&[7], true)] {
        voter.observer = MemberObserver::new(stored.clone(), DAY / 24);
        voter.run_hours(&log, 1, absent, true);
        assert!(!voter.supports_proposal(&log, id));
        voter.run_hours(&log, 1, absent, true);
        assert_eq!(voter.supports_proposal(&log, id), expected);
    }

    let removal = Action::Remove(log.founders[7]);
    for other in [
        Action::Remove(log.founders[8]),
        Action::IgnoreChurnLimit,
        set_parameter("gc_depth", 50),
        set_parameter(MIN_MEMBER_COUNT_NAME, 1),
    ] {
        let id = log.propose(2, [removal.clone(), other]);
        assert!(!voter.supports_proposal(&log, id));
    }
    voter.policy.absent_days = 0;
    assert_eq!(voter.list_votes(&log), []);
}

#[test]
fn replaced_proposals_of_faulty_members_get_one_vote_a_sample_and_delay_no_older_one() {
    let mut log = TestLog::new(20);
    let mut voter = TestVoter::new(&log, 10, VotePolicy::default());
    voter.run_hours(&log, 30 * 24, &[19], true);
    let removal = [Action::Remove(log.founders[19])];
    let replace_proposals =
        |log: &mut TestLog| Vec::from_iter((0..6).map(|it| log.propose(it, removal.clone())));
    let observations = voter.observer.collect_confirmed_observations();
    let select_vote =
        |log: &TestLog| voter.policy.select_next_vote(&log.state, &log.founders[10], &observations);
    let proposal_id = replace_proposals(&mut log)[0];
    assert_eq!(voter.list_votes(&log).len(), 6);
    assert_eq!(select_vote(&log), Some(Record::PolicyVote { proposal_id }));
    let proposal_id = log.propose(11, removal.clone());
    replace_proposals(&mut log);
    assert_eq!(select_vote(&log), Some(Record::PolicyVote { proposal_id }));
}

#[test]
fn policy_vote_never_replaces_an_operators_vote() {
    let mut log = TestLog::new(4);
    let proposal_id = log.propose(0, [set_parameter("gc_depth", 50)]);
    let body = encode(&Record::PolicyVote { proposal_id });
    log.cast_vote(1, proposal_id, false);
    (1..3).for_each(|voter| _ = log.append_body(log.founders[voter].0, &body));
    assert_eq!(log.get_stage(proposal_id), Some(Stage::Voting));
    log.cast_vote(2, proposal_id, false);
    log.append_body(log.founders[3].0, &body);
    assert_eq!(log.get_stage(proposal_id), Some(Stage::Voting));
    log.cast_vote(2, proposal_id, true);
    assert_eq!(log.get_stage(proposal_id), Some(Stage::Pending));
}

#[test]
fn followed_majority_gets_a_vote_after_3_days_unless_it_weakens_a_safeguard() {
    let mut log = TestLog::new(20);
    let followed_members = log.founders[..4].iter().copied().collect();
    let mut voter = TestVoter::new(&log, 9, VotePolicy { followed_members, ..Default::default() });
    let proposals = [
        vec![set_parameter("gc_depth", 50)],
        vec![set_parameter(MIN_MEMBER_COUNT_NAME, 1)],
        vec![Action::Remove(log.founders[19]), Action::IgnoreChurnLimit],
        vec![Action::SetProtocolVersion(MAX_PROTOCOL_VERSION + 1)],
        vec![set_parameter("replay_window", 50)],
    ];
    let ids: Vec<_> = (10..).zip(proposals).map(|(index, it)| log.propose(index, it)).collect();
    let cast_votes = |log: &mut TestLog, founder, is_yes| {
        ids.iter().for_each(|id| _ = log.cast_vote(founder, *id, is_yes))
    };
    (0..2).for_each(|founder| cast_votes(&mut log, founder, true));
    voter.run_hours(&log, 5 * 24, &[], true);
    cast_votes(&mut log, 2, true);
    voter.run_hours(&log, 3 * 24 - 1, &[], true);
    assert_eq!(voter.list_votes(&log), []);
    voter.run_hours(&log, 1, &[], true);
    assert_eq!(voter.list_votes(&log), [Record::PolicyVote { proposal_id: ids[0] }]);
    cast_votes(&mut log, 2, false);
    assert_eq!(voter.list_votes(&log), []);
}

/// Fault case 24: delayed messages cut off `f` honest members, and the faulty ones propose each removal.
#[test]
fn policies_alone_never_leave_fewer_than_min_member_count() {
    let mut log = TestLog::new(31);
    let absent: Vec<_> = (21..31).collect();
    let mut voters: Vec<_> =
        (0..21).map(|founder| TestVoter::new(&log, founder, VotePolicy::default())).collect();
    for _ in 0..3 {
        voters.iter_mut().for_each(|voter| voter.run_hours(&log, 30 * 24, &absent, true));
        let removals: Vec<_> = absent.iter().map(|it| Action::Remove(log.founders[*it])).collect();
        log.propose(0, [&removals[..], &[set_parameter(MIN_MEMBER_COUNT_NAME, 21)]].concat());
        log.propose(1, removals.clone());
        for removal in removals {
            log.propose(2, [removal]);
            for voter in &voters {
                for vote in voter.list_votes(&log) {
                    log.append_body(log.founders[voter.founder].0, &encode(&vote));
                }
            }
            if log.state.get_pending_change().is_some() {
                log.activate_change();
            }
        }
    }
    assert_eq!(log.state.get_configuration().members.len(), 28);
}

#[test]
fn policy_never_overrides_a_no_vote_after_a_key_rotation() {
    for version in [8, 9] {
        let mut log = TestLog::new(4);
        log.select_version(version);
        let followed_members = [log.founders[0], log.founders[1], log.founders[3]].into();
        let mut voter =
            TestVoter::new(&log, 2, VotePolicy { followed_members, ..Default::default() });
        let open_proposal = |log: &mut TestLog, founder: usize| {
            let id = log.propose(founder, [set_parameter("gc_depth", 50)]);
            log.cast_vote(usize::from(founder == 0), id, true);
            id
        };
        let (declined, unvoted) = (open_proposal(&mut log, 0), open_proposal(&mut log, 1));
        log.cast_vote(2, declined, false);
        let descriptor = create_descriptor(1, "server-2");
        log.send_request(2, RequestAction::RotateKeys(descriptor.clone()));
        log.announce_key(&descriptor, Some(2));
        log.activate_change();
        let later = open_proposal(&mut log, 3);
        voter.run_hours(&log, 4 * 24, &[], true);
        let is_supported = [declined, unvoted, later].map(|id| voter.supports_proposal(&log, id));
        assert_eq!(is_supported, [false, version == 9, true], "version {version}");
        // Version 8 must execute as release 0.4.0 does.
        let no_votes = log.state.get_proposals()[&log.founders[0]].no_votes;
        assert_eq!(no_votes.contains(ServerIndex(2)), version == 9);
    }
}

#[test]
fn a_version_gets_a_vote_only_once_no_running_member_would_halt() {
    let mut log = TestLog::new(20);
    let mut voter = TestVoter::new(&log, 1, VotePolicy::default());
    let id = log.propose(0, [Action::SetProtocolVersion(MAX_PROTOCOL_VERSION)]);
    for member_id in log.founders.clone().into_iter().take(19) {
        let highest_version = MAX_PROTOCOL_VERSION;
        let announcement = Announcement { member_id, address: None, highest_version };
        log.append_body(member_id.0, &encode(&Record::Announce(announcement)));
    }
    // Six of these announcements may be those of liars that fall silent after the activation.
    voter.run_hours(&log, 48, &[], true);
    assert!(!voter.supports_proposal(&log, id));
    voter.run_hours(&log, 23, &[19], true);
    assert!(!voter.supports_proposal(&log, id));
    voter.run_hours(&log, 1, &[19], true);
    assert!(voter.supports_proposal(&log, id));
    voter.run_hours(&log, 1, &[], true);
    voter.policy.version_percent = 90;
    assert!(voter.supports_proposal(&log, id));
}

#[test]
fn policy_follows_no_majority_to_a_day_that_never_ends_or_is_too_short() {
    let mut log = TestLog::new(20);
    let followed_members = [log.founders[0]].into();
    let mut voter = TestVoter::new(&log, 9, VotePolicy { followed_members, ..Default::default() });
    for (iterations, duration_ms, expected) in
        [(MAX_JSON_INTEGER, 86_400_000, false), (10, 100, false), (10, 1000, true)]
    {
        let parameters = [("day_iterations", iterations), ("day_min_duration_ms", duration_ms)];
        let id = log.propose(0, parameters.map(|(name, value)| set_parameter(name, value)));
        voter.run_hours(&log, 4 * 24, &[], true);
        assert_eq!(voter.supports_proposal(&log, id), expected, "{parameters:?}");
    }
}
