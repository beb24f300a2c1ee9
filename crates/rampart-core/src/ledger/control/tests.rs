use super::*;
use rampart_types::crypto::ceremony::{Descriptor, Signed};
use rampart_types::crypto::{OperatorSecrets, deal_federation};
use rampart_types::*;
use rand::SeedableRng;
use std::{sync::Arc, time::Duration};

mod changes;
mod dealings;
mod floods;
mod hazards;
mod orders;
mod policies;
mod seals;
mod transitions;

/// A log whose events have no valid signatures, which the control state never checks.
struct TestLog {
    state: Arc<ControlState>,
    now: LogTime,
    founders: Vec<MemberId>,
}

impl TestLog {
    fn new(member_count: usize) -> Self {
        Self::with_version(member_count, GENESIS_VERSION)
    }

    fn with_version(member_count: usize, version: u32) -> Self {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(u64::MAX);
        let (genesis, _) = deal_federation(member_count, Parameters::default(), None, rng);
        let parameters = Parameters::default().to_version_1_map();
        let state = ControlState::new(&Genesis { version, parameters, ..genesis });
        let founders = state.get_configuration().members.iter().map(|member| member.id).collect();
        Self { state, now: LogTime { position: Position(0), day: Day(0) }, founders }
    }

    fn append_body(&mut self, key: [u8; 32], body: &[u8]) -> (EventId, Verdict) {
        self.now.position = self.now.position + 1;
        let header = EventHeader {
            account: AccountKey(key),
            kind: EventKind::Control,
            expiry_position: self.now.position,
            nonce: Nonce::default(),
        };
        let event =
            Event::new(&FederationId::default(), &header, body, |_| Signature::default()).unwrap();
        (event.get_id(), self.state.execute_event(&event, self.now))
    }

    fn propose(&mut self, founder: usize, actions: impl Into<Vec<Action>>) -> EventId {
        self.append_body(self.founders[founder].0, &encode(&Record::Propose(actions.into()))).0
    }

    fn cast_vote(&mut self, founder: usize, proposal_id: EventId, is_yes: bool) -> Verdict {
        self.append_body(self.founders[founder].0, &encode(&Record::Vote { proposal_id, is_yes })).1
    }

    /// Proposes `actions`, and lets every founder vote yes.
    fn pass_proposal(&mut self, founder: usize, actions: impl Into<Vec<Action>>) -> EventId {
        let id = self.propose(founder, actions);
        (0..self.founders.len()).for_each(|voter| _ = self.cast_vote(voter, id, true));
        id
    }

    fn send_request(&mut self, founder: usize, action: RequestAction) -> EventId {
        let member_id = self.founders[founder];
        self.append_body(member_id.0, &encode(&Record::Request { member_id, action })).0
    }

    /// Announces the key of `descriptor` for a founder, or else for its own ID.
    fn announce_key(&mut self, descriptor: &Signed<Descriptor>, founder: Option<usize>) -> Verdict {
        let key = descriptor.content.identity_key.0;
        let member_id = founder.map_or(MemberId(key), |index| self.founders[index]);
        self.append_body(key, &encode(&Record::Announce(build_announcement(member_id, None)))).1
    }

    fn end_days(&mut self, day_count: u32) {
        for _ in 0..day_count {
            let LogTime { position, day } = self.now;
            let quorum = QuorumSignature { signers: vec![0], signature: BlsSignature::default() };
            let certificate = DayCertificate { day, proof_digest: Digest::default(), quorum };
            let content =
                EntryContent::DayEnd(Box::new(DayEnd { certificate, coin: Coin::default() }));
            self.state.apply_entry(&Entry { position: position + 1, day, content });
            self.now = LogTime { position: position + 1, day: day + 1 };
        }
    }

    /// Activates protocol `version`, unless the genesis has it.
    fn select_version(&mut self, version: u32) {
        if version > GENESIS_PROTOCOL_VERSION {
            self.pass_proposal(0, [Action::SetProtocolVersion(version)]);
            self.activate_change();
        }
    }

    fn get_change(&self) -> &ConfigurationChange {
        &self.state.get_pending_change().unwrap().change
    }

    /// Activates the pending change, and completes its assignment.
    fn activate_change(&mut self) {
        self.activate_without_holders();
        self.send_holding_records(usize::MAX);
    }

    fn send_holding_records(&mut self, member_count: usize) {
        for member in self.state.get_configuration().members.clone().iter().take(member_count) {
            if let Some(record) = self.state.find_missing_holding_record(&member.identity_key) {
                self.append_body(member.identity_key.0, &encode(&record));
            }
        }
    }

    fn activate_without_holders(&mut self) {
        let needs_new_coin = self.state.get_configuration().needs_new_coin(self.get_change());
        self.state.activate_change(needs_new_coin.then(Digest::default), self.now);
    }

    /// Returns the stage of a proposal or request. The test continues with a decoded copy of the state.
    fn get_stage(&mut self, id: EventId) -> Option<Stage> {
        let copy: Arc<ControlState> = borsh::from_slice(&encode(&self.state)).unwrap();
        assert_eq!(copy.get_summary(), self.state.get_summary());
        self.state = copy;
        let proposals = self.state.get_proposals().values().map(|it| (it.id, &it.progress));
        let requests = self.state.get_requests().values().map(|it| (it.id, &it.progress));
        proposals.chain(requests).find(|it| it.0 == id).map(|it| it.1.stage.clone())
    }
}

fn build_announcement(member_id: MemberId, address: Option<&str>) -> Announcement {
    Announcement {
        member_id,
        address: address.map(Into::into),
        highest_version: GENESIS_PROTOCOL_VERSION,
    }
}

fn create_descriptor(seed: u64, name: &str) -> Box<Signed<Descriptor>> {
    let secrets = OperatorSecrets::generate(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
    Box::new(Descriptor::sign(name.into(), "host:1".into(), &secrets).unwrap())
}

fn set_parameter(name: &str, value: u64) -> Action {
    Action::SetParameter { name: name.into(), value: ParameterValue::Integer(value) }
}

#[test]
fn proposal_passes_with_the_latest_votes_of_a_quorum() {
    let mut log = TestLog::new(5);
    let id = log.propose(0, [set_parameter("gc_depth", 50)]);
    for (voter, is_yes) in [(1, true), (1, true), (2, true), (1, false), (3, true), (4, false)] {
        log.cast_vote(voter, id, is_yes);
        assert_eq!(log.get_stage(id), Some(Stage::Voting));
    }
    log.cast_vote(1, id, true);
    assert_eq!(log.get_stage(id), Some(Stage::Pending));
    assert_eq!(
        log.get_change().parameters,
        [("gc_depth".into(), ParameterValue::Integer(50))].into()
    );
}

#[test]
fn new_proposal_replaces_the_members_earlier_one_unless_that_has_passed() {
    let mut log = TestLog::new(4);
    let first = log.propose(0, [set_parameter("gc_depth", 50)]);
    log.cast_vote(1, first, true);
    let second = log.propose(0, [set_parameter("gc_depth", 60)]);
    log.cast_vote(2, first, true);
    log.cast_vote(3, second, true);
    assert_eq!([first, second].map(|id| log.get_stage(id)), [None, Some(Stage::Voting)]);
    log.cast_vote(1, second, true);
    let third = log.propose(0, [set_parameter("gc_depth", 70)]);
    assert_eq!([second, third].map(|id| log.get_stage(id)), [Some(Stage::Pending), None]);
}

#[test]
fn version_1_federation_is_dormant_until_an_authorized_event() {
    let mut log = TestLog::with_version(4, 1);
    let (key, proposal) = (log.founders[0].0, Record::Propose(vec![set_parameter("gc_depth", 50)]));
    let find_missing = |log: &TestLog, address| {
        let announcement = build_announcement(MemberId(key), address);
        log.state.find_missing_announcement(&IdentityKey(key), &announcement)
    };
    assert_eq!(log.append_body([1; 32], &encode(&proposal)).1, Verdict::Unauthorized);
    log.end_days(1);
    assert_eq!(log.state.get_summary(), ControlSummary::Dormant);
    assert_eq!(find_missing(&log, Some("host:2")), None);

    assert_eq!(log.append_body(key, b"\xffmalformed").1, Verdict::Accepted);
    assert_ne!(log.state.get_summary(), ControlSummary::Dormant);
    assert_eq!(find_missing(&log, None), None, "the record would tell nothing new");
    log.append_body(key, &encode(&find_missing(&log, Some("host:2")).unwrap()));
    assert_eq!(find_missing(&log, Some("host:2")), None);
    assert!(find_missing(&log, Some("host:3")).is_some());
}

#[test]
fn announcement_applies_only_to_its_signer_and_keeps_an_omitted_address() {
    let mut log = TestLog::new(4);
    let (id, long_address) = (log.founders[0], "a".repeat(MAX_ADDRESS_BYTES + 1));
    for (signer, address) in [
        (0, Some("own:1")),
        (1, Some("other:1")),
        (0, None),
        (0, Some("a\n:1")),
        (0, Some(&long_address)),
    ] {
        log.append_body(
            log.founders[signer].0,
            &encode(&Record::Announce(build_announcement(id, address))),
        );
        let announcements: Vec<_> = log.state.announcements.values().collect();
        assert_eq!(announcements, [&build_announcement(id, Some("own:1"))]);
    }
}

/// A difference here forks the log between releases, and needs a new protocol version.
#[test]
fn digest_after_every_kind_of_record_is_pinned() {
    let mut log = TestLog::new(4);
    let [added, replacing, rotated] =
        [1, 2, 3].map(|seed| create_descriptor(seed, &format!("new-{seed}")));
    log.pass_proposal(
        0,
        [
            Action::Add(added.clone()),
            Action::Remove(log.founders[1]),
            Action::Replace { member_id: log.founders[2], descriptor: replacing },
            set_parameter("gc_depth", 50),
            Action::SetProtocolVersion(9),
        ],
    );
    log.announce_key(&added, None);
    log.send_request(0, RequestAction::RotateKeys(rotated));
    log.send_request(1, RequestAction::Leave);
    log.send_request(2, RequestAction::SetOperatorKey(AccountKey(log.founders[3].0)));
    let ControlSummary::Active { digests, .. } = log.state.get_summary() else { panic!("dormant") };
    assert_eq!(
        digests.control_state.to_string(),
        "ab96a00d0a6e35ac043b7cf637a1dd69d6b77128ea5ba00974b59c335b510aad"
    );
}

#[test]
fn submitter_repeats_a_missing_record_with_a_growing_timeout() {
    let mut submitter = RecordSubmitter::new(Duration::from_secs(1), 100);
    let record = Record::Vote { proposal_id: EventId::default(), is_yes: true };
    let mut is_submitted = |second: u64, is_missing: bool| {
        let missing = is_missing.then(|| record.clone());
        !submitter.select_due_records(missing, Position(0), Duration::from_secs(second)).is_empty()
    };
    let seconds: Vec<_> = (0..200).filter(|second| is_submitted(*second, true)).collect();
    assert_eq!(seconds, [0, 1, 3, 7, 15, 31, 63, 127, 191]);
    // Another process undoes the record at once, and then much later.
    let polls = [(200, false), (201, true), (300, false), (301, true), (302, true)];
    assert_eq!(polls.map(|it| is_submitted(it.0, it.1)), [false, false, false, true, true]);
}

#[test]
fn submitter_repeats_an_expired_record_at_once() {
    let mut submitter = RecordSubmitter::new(Duration::from_secs(1), 100);
    let record = Record::Vote { proposal_id: EventId::default(), is_yes: true };
    let is_submitted = |log_size: &u64| {
        let missing = [record.clone()];
        !submitter.select_due_records(missing, Position(*log_size), Duration::ZERO).is_empty()
    };
    assert_eq!(Vec::from_iter((5..300).filter(is_submitted)), [5, 105, 205]);
}
