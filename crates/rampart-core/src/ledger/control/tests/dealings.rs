//! The selection of dealings (M5), and the handover between assignments (H7, H8, M9).

use super::*;

/// A log of 4 founders, in which the pending change replaces founder 0. Returns the next members' keys.
fn start_replacement() -> (TestLog, Vec<[u8; 32]>) {
    let (mut log, descriptor) = (TestLog::new(4), create_descriptor(1, "new"));
    log.pass_proposal(
        1,
        [Action::Replace { member_id: log.founders[0], descriptor: descriptor.clone() }],
    );
    log.announce_key(&descriptor, None);
    let members = &log.state.get_key_generation().unwrap().get_configuration().members;
    let keys = members.iter().map(|member| member.identity_key.0).collect();
    (log, keys)
}

impl TestLog {
    fn send_dealing(&mut self, key: [u8; 32], bytes: Vec<u8>) {
        let change_id = self.state.get_pending_change().unwrap().id;
        self.append_body(key, &encode(&Record::Deal { change_id, part_index: 0, bytes }));
    }

    fn build_approval(&self, dealers: &[u16]) -> Vec<u8> {
        let dealers = dealers.iter().copied().map(ServerIndex).collect();
        encode(&self.state.get_key_generation().unwrap().build_approval(dealers))
    }

    fn get_selected(&self) -> Option<Arc<SelectedDealings>> {
        self.state.get_key_generation().unwrap().get_selected().cloned()
    }
}

fn build_dealing(byte: u8) -> Vec<u8> {
    vec![byte; Committee::new(4).unwrap().get_dealing_bytes()]
}

#[test]
fn first_dealings_with_a_quorum_of_next_members_are_selected_and_activated() {
    let (mut log, keys) = start_replacement();
    let leaving_key = log.founders[0].0;
    let early_approval = log.build_approval(&[0, 1, 2, 3]);
    log.send_dealing(leaving_key, build_dealing(9));
    log.send_dealing(keys[0], build_dealing(9)[1..].into());
    for byte in [1, 2] {
        keys[1..].iter().for_each(|key| log.send_dealing(*key, build_dealing(byte)));
    }
    keys.iter().for_each(|key| _ = log.append_body(*key, &early_approval));
    let approval = log.build_approval(&[0, 1, 2, 3]);
    [leaving_key, keys[0], keys[1], keys[1]]
        .iter()
        .for_each(|key| _ = log.append_body(*key, &approval));
    assert!(log.get_selected().is_none());
    log.append_body(keys[3], &log.build_approval(&[3]));
    log.append_body(keys[2], &approval);
    let selected = log.get_selected().unwrap();
    let dealings: Vec<_> =
        selected.dealings.iter().map(|(dealer, it)| (dealer.0, it.to_bytes())).collect();
    assert_eq!(dealings, [(1, build_dealing(1)), (3, build_dealing(1))]);

    let ready = encode(&Record::Ready { change_id: selected.digest });
    [leaving_key, keys[0], keys[1]].iter().for_each(|key| _ = log.append_body(*key, &ready));
    assert_eq!(log.state.get_configuration().number.0, 0);
    log.append_body(keys[3], &ready);
    assert_eq!(log.state.get_configuration().dealings_digest, Some(selected.digest));
    assert_eq!(
        log.state.get_announcement(&IdentityKey(keys[3])).unwrap().address.as_deref(),
        Some("host:1")
    );

    // A copy with a corrupt dealing has another digest, so it never answers a complaint (M6).
    let mut bytes = encode(&log.state);
    let offset = bytes.windows(64).position(|it| it == [1; 64]).unwrap();
    for expected in [true, false] {
        let copy: ControlState = borsh::from_slice(&bytes).unwrap();
        assert_eq!(copy.get_summary() == log.state.get_summary(), expected);
        bytes[offset + 32] ^= 1;
    }
}

#[test]
fn a_server_is_leaving_until_a_quorum_of_the_next_members_holds_the_data() {
    let (mut log, _) = start_replacement();
    let id = log.founders[0];
    let get_flags = |log: &TestLog| {
        (log.state.is_leaving(&id), log.state.is_removed(&id), log.state.get_former_members().len())
    };
    assert_eq!(get_flags(&log), (false, false, 0));
    log.activate_without_holders();
    log.send_holding_records(2);
    log.end_days(40);
    assert_eq!(get_flags(&log), (true, false, 1));
    log.send_holding_records(3);
    assert_eq!(get_flags(&log), (false, true, 1));
    log.end_days(1);
    assert_eq!(get_flags(&log), (false, true, 0));
}

#[test]
fn churn_limit_delays_removals_until_the_assignment_is_complete_unless_overridden() {
    let mut log = TestLog::new(16);
    // At 16 members, one may vanish before the assignment is complete.
    log.pass_proposal(0, [Action::Remove(log.founders[15]), set_parameter("min_member_count", 1)]);
    log.activate_without_holders();
    let removal = log.pass_proposal(1, [Action::Remove(log.founders[14])]);
    let request = log.send_request(13, RequestAction::Leave);
    let forced = log.pass_proposal(2, [Action::Remove(log.founders[12]), Action::IgnoreChurnLimit]);
    assert_eq!(
        [removal, request, forced].map(|id| log.get_stage(id).unwrap()),
        [Stage::Queued, Stage::Queued, Stage::Pending]
    );
    log.activate_without_holders();
    assert_eq!(log.state.iter_retained_configurations().count(), 3);
    assert!(log.state.get_pending_change().is_none());
    log.send_holding_records(14);
    assert_eq!(log.get_stage(removal), Some(Stage::Pending));
}

/// Fault cases 7 and 8, with the two parts of a dealing for 80 members.
#[test]
fn partial_and_conflicting_parts_block_nothing_and_a_dealer_completes_after_a_lost_disk() {
    let mut log = TestLog::new(81);
    log.pass_proposal(0, [Action::Remove(log.founders[80])]);
    let (change_id, committee) =
        (log.state.get_pending_change().unwrap().id, Committee::new(80).unwrap());
    let build_dealing = |byte| vec![byte; committee.get_dealing_bytes()];
    let list_parts = |log: &TestLog, dealer: usize, byte| {
        let generation = log.state.get_key_generation().unwrap();
        generation.list_missing_parts(ServerIndex(dealer as u16), &build_dealing(byte))
    };
    let send_record = |log: &mut TestLog, member: usize, record: &Record| {
        log.append_body(log.founders[member].0, &encode(record));
    };
    // The liars leave their dealings partial, and add parts of a wrong size or index.
    for liar in 0..26 {
        let parts = list_parts(&log, liar, 9);
        assert_eq!(parts.len(), 2);
        send_record(&mut log, liar, &parts[0]);
        for (part_index, size) in [(1, DEALING_PART_BYTES), (2, 0), (2, 1), (255, 1)] {
            send_record(
                &mut log,
                liar,
                &Record::Deal { change_id, part_index, bytes: vec![9; size] },
            );
        }
    }
    // A dealer keeps no state between its parts, and a second version of a part has no effect.
    for dealer in 26..53 {
        let (parts, conflicting_parts) = (list_parts(&log, dealer, 1), list_parts(&log, dealer, 2));
        send_record(&mut log, dealer, &parts[1]);
        send_record(&mut log, dealer, &conflicting_parts[1]);
        assert_eq!(list_parts(&log, dealer, 1), parts[..1]);
        send_record(&mut log, dealer, &parts[0]);
        send_record(&mut log, dealer, &conflicting_parts[0]);
    }
    let approval = log.build_approval(&Vec::from_iter(0..53));
    (0..committee.get_quorum())
        .for_each(|member| _ = log.append_body(log.founders[member].0, &approval));
    let selected = log.get_selected().unwrap();
    assert!(selected.dealings.keys().map(|dealer| dealer.0).eq(26..53));
    assert!(selected.dealings.values().all(|it| it.to_bytes() == build_dealing(1)));
}
