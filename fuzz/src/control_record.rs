//! A sequence of control records of the published federation's members, and a stored control state.

use crate::vectors::VERIFIER;
use crate::{decode_and_reencode, prefix_selector};
use rampart_core::ledger::control::{ControlState, LogTime};
use rampart_types::{
    Action, Announcement, Day, Digest, ErasureTarget, Event, EventHeader, EventKind, Nonce,
    ParameterValue, Position, Record, RequestAction, Signature, encode,
};
use std::sync::Arc;

/// A body, the bitmap of the members that send it, and whether every member then votes yes.
type Step = (Vec<u8>, u8, bool);

pub fn check_input(input: &[u8]) -> bool {
    match input {
        [0, bytes @ ..] => borsh::from_slice(bytes).map(apply_steps).is_ok(),
        [1, bytes @ ..] => {
            decode_and_reencode::<ControlState>(bytes).map(|it| it.get_summary()).is_some()
        }
        _ => false,
    }
}

/// Activates every change that starts, which panics unless it fits its configuration.
fn apply_steps(steps: Vec<Step>) -> Arc<ControlState> {
    let federation = VERIFIER.get_federation();
    let (mut state, mut now) =
        (ControlState::new(&federation.genesis), LogTime { position: Position(0), day: Day(0) });
    let mut send_body = |state: &mut Arc<ControlState>, body: &[u8], senders: u8| {
        for (_, member) in
            federation.configuration.iter_members().filter(|it| senders >> it.0.0 & 1 == 1)
        {
            now.position = now.position + 1;
            let (account, kind) = (member.operator_key, EventKind::Control);
            let header = EventHeader {
                account,
                kind,
                expiry_position: now.position,
                nonce: Nonce::default(),
            };
            if let Ok(event) = Event::new(&federation.id, &header, body, |_| Signature::default()) {
                state.execute_event(&event, now);
            }
            if let Some(pending) = state.get_pending_change() {
                let needs_new_coin = state.get_configuration().needs_new_coin(&pending.change);
                state.activate_change(needs_new_coin.then(Digest::default), now);
            }
        }
    };
    for (body, senders, is_approved) in steps {
        send_body(&mut state, &body, senders);
        let ids: Vec<_> = state.get_proposals().values().map(|proposal| proposal.id).collect();
        for proposal_id in ids.into_iter().filter(|_| is_approved) {
            send_body(&mut state, &encode(&Record::Vote { proposal_id, is_yes: true }), u8::MAX);
        }
    }
    let copy = decode_and_reencode::<ControlState>(&encode(&state)).unwrap();
    assert_eq!(copy.get_summary(), state.get_summary());
    state
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let member_id = VERIFIER.get_federation().configuration.members[0].id;
    let (name, value) = ("min_member_count".into(), ParameterValue::Integer(1));
    let keys =
        VERIFIER.get_federation().configuration.members[..2].iter().map(|it| it.operator_key);
    let policy = [
        ("keys", ParameterValue::Keys(keys.collect())),
        ("grace_days", ParameterValue::Integer(0)),
    ]
    .map(|(name, value)| Action::SetParameter { name: format!("erasure_policy.{name}"), value });
    let targets = vec![ErasureTarget { position: Position(1), id: Default::default() }];
    let records = [
        Record::Propose(policy.into()),
        Record::Order(targets.clone()),
        Record::Enact(targets),
        Record::Announce(Announcement {
            member_id,
            address: Some("a:1".into()),
            highest_version: 9,
        }),
        Record::Request { member_id, action: RequestAction::Leave },
        Record::Propose(vec![Action::SetParameter { name, value }, Action::SetProtocolVersion(9)]),
        Record::Propose(vec![Action::Remove(member_id)]),
        Record::Propose(vec![Action::Remove(member_id), Action::IgnoreChurnLimit]),
        Record::Deal { change_id: Digest::default(), part_index: 0, bytes: vec![0; 96] },
        Record::Approve {
            dealers: Box::new(VERIFIER.get_federation().members),
            dealings_digest: Digest::default(),
        },
        Record::PolicyVote { proposal_id: Default::default() },
        Record::Holding { assignment_digest: Digest::default() },
    ];
    let steps: Vec<Step> = records.iter().map(|record| (encode(record), 0b11, true)).collect();
    vec![prefix_selector(0, encode(&steps)), prefix_selector(1, encode(&apply_steps(steps)))]
}
