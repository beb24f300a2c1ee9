use super::*;

/// Returns a log of four members, whose segments suffice for no more.
fn create_full_log(version: u32) -> TestLog {
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(u64::MAX);
    let parameters = Parameters { segment_bytes: 4096, ..Parameters::default() };
    let state = ControlState::new(&deal_federation(4, parameters, None, rng).0);
    let founders = state.get_configuration().members.iter().map(|member| member.id).collect();
    let mut log = TestLog { state, founders, ..TestLog::new(1) };
    log.select_version(version);
    log
}

#[test]
fn a_change_that_stops_days_or_sealing_is_void_or_gets_no_ready_record() {
    let descriptor = create_descriptor(1, "new");
    for action in
        [set_parameter("day_iterations", MAX_JSON_INTEGER), Action::Add(descriptor.clone())]
    {
        for version in [8, 9] {
            let mut log = create_full_log(version);
            let id = log.pass_proposal(1, [action.clone()]);
            log.announce_key(&descriptor, None);
            // Version 8 must execute as release 0.4.0 does.
            let expected =
                if version == 8 { Stage::Pending } else { Stage::Void(ChangeError::Hazard) };
            assert_eq!(log.get_stage(id), Some(expected), "{action:?}");
            assert!(!log.state.accepts_pending_change());
            assert_eq!(log.state.find_missing_ready_record(&IdentityKey(log.founders[0].0)), None);
        }
    }
}

#[test]
fn a_full_federation_still_replaces_members_and_rotates_keys() {
    for version in [8, 9] {
        let mut log = create_full_log(version);
        let descriptor = create_descriptor(1, "new");
        let member_id = log.founders[3];
        log.pass_proposal(1, [Action::Replace { member_id, descriptor: descriptor.clone() }]);
        log.announce_key(&descriptor, None);
        assert!(log.state.accepts_pending_change());
        log.activate_change();
        let descriptor = create_descriptor(2, "server-2");
        log.send_request(2, RequestAction::RotateKeys(descriptor.clone()));
        log.announce_key(&descriptor, Some(2));
        assert!(log.state.accepts_pending_change());
    }
}

#[test]
fn one_no_vote_and_an_unrelated_switch_reopen_no_proposal_from_version_9_on() {
    for (version, expected) in [(8, Stage::Voting), (9, Stage::Pending)] {
        let mut log = create_full_log(version);
        log.pass_proposal(0, [set_parameter("gc_depth", 50)]);
        let id = log.propose(1, [set_parameter("post_min_age", 7)]);
        (2..4).for_each(|voter| _ = log.cast_vote(voter, id, true));
        log.cast_vote(3, id, false);
        assert_eq!(log.get_stage(id), Some(Stage::Queued));
        log.activate_change();
        assert_eq!(log.get_stage(id), Some(expected));
    }
}

/// The thief signs with the identity key, which the owner has not replaced as the operator key.
#[test]
#[should_panic(expected = "known issue doc-06")]
fn the_owner_of_a_stolen_identity_key_keeps_its_seat() {
    let mut log = create_full_log(9);
    let [stolen, owned] = [1, 2].map(|seed| create_descriptor(seed, "server-2"));
    for descriptor in [&stolen, &owned] {
        log.send_request(2, RequestAction::RotateKeys(descriptor.clone()));
        log.announce_key(descriptor, Some(2));
    }
    log.activate_change();
    let identity_key = log.state.get_configuration().members[2].identity_key;
    assert_eq!(
        identity_key, owned.content.identity_key,
        "known issue doc-06: the thief has the seat"
    );
}

/// Clients of release 0.3.0 cannot decode an entry of the kind `control`.
#[test]
#[should_panic(expected = "known issue doc-11")]
fn one_member_cannot_end_the_dormancy_of_an_upgraded_federation() {
    let mut log = TestLog::with_version(4, 1);
    log.append_body(log.founders[0].0, b"\xffmalformed");
    assert!(log.state.is_dormant(), "known issue doc-11: the servers now send control events");
}
