//! The queue of changes, and the conflicts that void only their own records.

use super::*;

#[test]
fn invalid_proposal_is_void_with_its_cause() {
    let mut log = TestLog::new(4);
    let (descriptor, id) = (create_descriptor(1, "new"), log.founders[3]);
    let (key, mut altered) = (descriptor.content.identity_key, descriptor.clone());
    altered.content.name.push('x');
    let too_few = ChangeError::TooFewMembers { member_count: 3, min_member_count: 4 };
    for (actions, expected) in [
        (vec![Action::Add(altered)], ChangeError::InvalidDescriptor(key)),
        (vec![Action::Add(descriptor); 2], ChangeError::DuplicateKey(key)),
        (
            vec![Action::Add(create_descriptor(1, "server-1"))],
            ChangeError::DuplicateName("server-1".into()),
        ),
        (vec![Action::Remove(id)], too_few),
        (vec![Action::Remove(id); 2], ChangeError::RepeatedAction),
        (vec![Action::Remove(MemberId(key.0))], ChangeError::UnknownMember(MemberId(key.0))),
        (
            vec![set_parameter("replay_window", 9)],
            ChangeError::ImmutableParameter("replay_window".into()),
        ),
        (vec![set_parameter("colour", 1)], ChangeError::InvalidParameter),
        (vec![set_parameter("min_member_count", 0)], ChangeError::InvalidParameter),
        (vec![set_parameter("gc_depth", 40)], ChangeError::NoEffect),
        (vec![Action::SetProtocolVersion(7)], ChangeError::LowerVersion(8)),
    ] {
        let proposal_id = log.pass_proposal(0, actions);
        assert_eq!(log.get_stage(proposal_id), Some(Stage::Void(expected)));
        assert!(log.state.get_pending_change().is_none() && log.state.candidate_keys.is_empty());
    }
}

#[test]
fn later_of_two_conflicting_proposals_is_void_and_blocks_no_other() {
    let mut log = TestLog::new(10);
    let member_id = log.founders[9];
    let ids = [
        log.pass_proposal(0, [Action::Remove(member_id)]),
        log.pass_proposal(
            1,
            [Action::Replace { member_id, descriptor: create_descriptor(1, "new") }],
        ),
        log.pass_proposal(2, [set_parameter("gc_depth", 50)]),
    ];
    assert_eq!(
        ids.map(|id| log.get_stage(id).unwrap()),
        [Stage::Pending, Stage::Queued, Stage::Queued]
    );
    log.activate_change();
    let void = Stage::Void(ChangeError::UnknownMember(member_id));
    let expected = [Stage::Activated(ConfigurationNumber(1)), void, Stage::Pending];
    assert_eq!(ids.map(|id| log.get_stage(id).unwrap()), expected);
}

#[test]
fn votes_of_a_removed_key_lapse_and_its_later_ones_are_unauthorized() {
    let mut log = TestLog::new(10);
    log.pass_proposal(1, [Action::Remove(log.founders[0])]);
    let id = log.propose(6, [set_parameter("gc_depth", 50)]);
    (0..6).for_each(|voter| _ = log.cast_vote(voter, id, true));
    assert_eq!(log.get_stage(id), Some(Stage::Queued));
    log.activate_change();
    assert_eq!(log.cast_vote(0, id, true), Verdict::Unauthorized);
    // Its index has changed, so this would be a seventh vote if indexes were not translated.
    log.cast_vote(1, id, true);
    assert_eq!(log.get_stage(id), Some(Stage::Voting));
    log.cast_vote(7, id, true);
    assert_eq!(log.get_stage(id), Some(Stage::Pending));
}

#[test]
fn passed_proposal_outlasts_its_proposer_from_version_9() {
    for (version, expected) in [(8, None), (9, Some(Stage::Pending))] {
        let mut log = TestLog::new(10);
        log.select_version(version);
        let descriptor = create_descriptor(1, "joiner");
        let id = log.pass_proposal(0, [Action::Add(descriptor.clone())]);
        log.send_request(0, RequestAction::Leave);
        log.activate_change();
        log.announce_key(&descriptor, None);
        assert_eq!(log.get_stage(id), expected);
    }
}

#[test]
fn joiner_needs_its_keys_without_a_gap_from_the_vote_to_its_removal() {
    let (mut log, descriptor) = (TestLog::new(10), create_descriptor(1, "joiner"));
    let id = MemberId(descriptor.content.identity_key.0);
    log.pass_proposal(0, [Action::Add(descriptor.clone())]);
    assert!(log.state.is_member_or_candidate(&id));
    log.announce_key(&descriptor, None);
    log.activate_change();
    log.pass_proposal(0, [Action::Remove(id)]);
    assert!(log.state.is_member_or_candidate(&id));
    log.activate_change();
    assert!(!log.state.is_member_or_candidate(&id));
}

#[test]
fn request_that_copies_a_descriptor_is_void_and_the_original_proceeds() {
    let mut log = TestLog::new(4);
    let descriptor = create_descriptor(1, "other name");
    let copy = log.send_request(3, RequestAction::RotateKeys(descriptor.clone()));
    let original = log.send_request(0, RequestAction::RotateKeys(descriptor.clone()));
    assert!(log.state.get_pending_change().is_none());
    log.announce_key(&descriptor, Some(0));
    let key = descriptor.content.identity_key;
    let expected = [Stage::Void(ChangeError::KeyOfAnotherMember(key)), Stage::Pending];
    assert_eq!([copy, original].map(|id| log.get_stage(id).unwrap()), expected);

    log.activate_change();
    let member = &log.state.get_configuration().members[0];
    assert_eq!((member.id, &*member.name), (log.founders[0], "server-0"));
    assert_eq!([member.identity_key.0, member.operator_key.0], [key.0; 2]);
    assert!(!log.state.is_authorized(&AccountKey(log.founders[0].0)));
    log.end_days(1);
    let copy = log.send_request(3, RequestAction::RotateKeys(descriptor));
    assert_eq!(log.get_stage(copy), Some(Stage::Void(ChangeError::KeyOfAnotherMember(key))));
}

#[test]
fn only_the_operator_key_makes_requests_and_only_one_a_day() {
    let mut log = TestLog::new(10);
    let weak_key = AccountKey::default();
    let operator_key = AccountKey(create_descriptor(1, "key").content.identity_key.0);
    let ids =
        [weak_key, operator_key].map(|key| log.send_request(0, RequestAction::SetOperatorKey(key)));
    let void = Stage::Void(ChangeError::WeakOperatorKey(weak_key));
    assert_eq!(ids.map(|id| log.get_stage(id)), [Some(void), None]);
    log.end_days(1);
    log.send_request(0, RequestAction::SetOperatorKey(operator_key));
    log.activate_change();
    log.end_days(1);
    let by_identity_key = log.send_request(0, RequestAction::Leave);
    let record = Record::Request { member_id: log.founders[0], action: RequestAction::Leave };
    let (by_operator_key, _) = log.append_body(operator_key.0, &encode(&record));
    assert_eq!(
        [by_identity_key, by_operator_key].map(|id| log.get_stage(id)),
        [None, Some(Stage::Pending)]
    );
}

#[test]
fn requests_share_one_change_a_day_and_respect_min_member_count() {
    let mut log = TestLog::new(30);
    log.send_request(0, RequestAction::Leave);
    log.activate_change();
    let ids = [3, 2, 1].map(|founder| log.send_request(founder, RequestAction::Leave));
    assert!(log.state.get_pending_change().is_none());
    log.end_days(1);
    assert_eq!(log.get_change().removed_members, [log.founders[3], log.founders[2]]);
    let error = ChangeError::TooFewMembers { member_count: 26, min_member_count: 27 };
    assert_eq!(log.get_stage(ids[2]), Some(Stage::Void(error)));
}

#[test]
fn silent_candidate_blocks_no_other_change_and_is_omitted_after_two_days() {
    let mut log = TestLog::new(4);
    let (joiner, descriptor) = (create_descriptor(1, "joiner"), create_descriptor(2, "silent"));
    let actions =
        [Action::Add(joiner.clone()), Action::Replace { member_id: log.founders[3], descriptor }];
    log.propose(0, actions.clone());
    assert_eq!(log.announce_key(&joiner, None), Verdict::Unauthorized);
    let id = log.pass_proposal(0, actions);
    assert_eq!(log.announce_key(&joiner, None), Verdict::Accepted);
    log.pass_proposal(1, [set_parameter("gc_depth", 50)]);
    log.activate_change();
    log.end_days(1);
    assert_eq!(log.get_stage(id), Some(Stage::Queued));
    log.end_days(1);
    log.activate_change();
    let configuration = log.state.get_configuration();
    let names: Vec<_> = configuration.members[3..].iter().map(|member| &member.name).collect();
    assert_eq!(names, ["server-3", "joiner"]);
    assert_eq!(configuration.get_min_member_count(), 5);
    assert!(log.state.candidate_keys.is_empty());
}

#[test]
fn aborted_change_goes_to_the_end_of_the_queue_with_twice_the_timeout_until_it_expires() {
    let mut log = TestLog::new(4);
    log.pass_proposal(0, [Action::SetProtocolVersion(9)]);
    log.pass_proposal(1, [Action::SetProtocolVersion(10)]);
    let mut attempts = Vec::new();
    while let Some(pending) = log.state.get_pending_change() {
        attempts.push((pending.change.protocol_version, pending.abort_day.0));
        log.end_days(1);
    }
    attempts.dedup();
    assert_eq!(attempts, [(9, 2), (10, 4), (9, 8), (10, 12), (9, 20), (10, 28), (9, 44)]);
    assert!(log.state.get_proposals().is_empty());
}

#[test]
fn more_than_f_no_votes_cancel_a_pending_change() {
    let mut log = TestLog::new(4);
    let ids = [0, 1].map(|founder| {
        log.pass_proposal(founder, [Action::SetProtocolVersion(9 + founder as u32)])
    });
    log.cast_vote(0, ids[0], false);
    assert_eq!(log.get_change().protocol_version, 9);
    log.cast_vote(1, ids[0], false);
    log.cast_vote(1, ids[0], true);
    assert_eq!(log.get_stage(ids[0]), Some(Stage::Void(ChangeError::Cancelled)));
    assert_eq!(log.get_change().protocol_version, 10);
}
