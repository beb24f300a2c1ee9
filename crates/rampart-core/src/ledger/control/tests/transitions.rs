use super::*;

impl TestLog {
    /// Appends the `ready` records of `founders`, and returns the active configuration's number.
    fn send_ready_records(&mut self, founders: &[usize], change_id: Digest) -> u32 {
        for founder in founders {
            self.append_body(self.founders[*founder].0, &encode(&Record::Ready { change_id }));
        }
        self.state.get_configuration().number.0
    }

    fn get_change_id(&self) -> Digest {
        self.state.get_pending_change().unwrap().id
    }

    fn lacks_ready_record(&self) -> bool {
        self.state.find_missing_ready_record(&IdentityKey(self.founders[0].0)).is_some()
    }
}

#[test]
fn ready_records_of_a_quorum_activate_the_change_that_they_name() {
    let mut log = TestLog::new(4);
    let operator_key = AccountKey(log.founders[3].0);
    log.send_request(1, RequestAction::SetOperatorKey(operator_key));
    let change_id = log.get_change_id();
    assert_eq!(log.send_ready_records(&[0, 1, 2, 3], Digest::default()), 0);
    assert!(log.lacks_ready_record());
    assert_eq!(log.send_ready_records(&[0, 1, 1, 0], change_id), 0);
    assert!(!log.lacks_ready_record());
    assert_eq!(log.send_ready_records(&[2, 3], change_id), 1);
    assert_eq!(log.state.get_configuration().members[1].operator_key, operator_key);
    let final_position = log.now.position - 1;
    assert!(matches!(log.state.get_first_summary(final_position), ControlSummary::Final { .. }));
    assert_eq!(log.state.get_first_summary(log.now.position), log.state.get_summary());
}

#[test]
fn ready_records_do_not_activate_a_change_that_needs_a_new_coin() {
    let mut log = TestLog::new(4);
    log.pass_proposal(0, [Action::Remove(log.founders[3]), set_parameter("min_member_count", 3)]);
    assert!(!log.lacks_ready_record());
    assert_eq!(log.send_ready_records(&[0, 1, 2, 3], log.get_change_id()), 0);
}

#[test]
fn only_other_members_can_activate_an_unsupported_version() {
    let mut log = TestLog::new(4);
    log.pass_proposal(0, [Action::SetProtocolVersion(MAX_PROTOCOL_VERSION + 1)]);
    assert!(!log.lacks_ready_record());
    assert_eq!(log.send_ready_records(&[1, 2, 3], log.get_change_id()), 1);
    assert!(!log.state.is_version_supported());
}

#[test]
fn a_member_that_returns_to_an_earlier_release_withdraws_its_ready_record() {
    let mut log = TestLog::new(4);
    let next_version = GENESIS_PROTOCOL_VERSION + 1;
    let announce_version = |log: &mut TestLog, founder: usize, highest_version| {
        let member_id = log.founders[founder];
        let announcement = Announcement { member_id, address: None, highest_version };
        log.append_body(member_id.0, &encode(&Record::Announce(announcement)));
    };
    log.pass_proposal(0, [Action::SetProtocolVersion(next_version)]);
    let change_id = log.get_change_id();
    assert_eq!(log.send_ready_records(&[0, 1], change_id), 0);
    announce_version(&mut log, 0, next_version);
    announce_version(&mut log, 1, GENESIS_PROTOCOL_VERSION);
    assert_eq!(log.send_ready_records(&[2], change_id), 0);
    assert_eq!(log.send_ready_records(&[1], change_id), 1);

    // A founder that upgrades only now has to announce it.
    let member_id = log.founders[3];
    let announcement = Announcement { member_id, address: None, highest_version: next_version };
    let record = log.state.find_missing_announcement(&IdentityKey(member_id.0), &announcement);
    assert_eq!(record, Some(Record::Announce(announcement)));
}
