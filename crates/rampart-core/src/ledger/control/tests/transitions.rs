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
