//! Random control events of members, candidates and unauthorized keys.

use super::network::draw_exponential;
use super::scenario::{choose, create_random};
use super::simulation::Action as SimulationAction;
use super::{Scenario, Simulation};
use rampart_core::ledger::control::ControlState;
use rampart_types::crypto::ceremony::{Descriptor, Signed};
use rampart_types::crypto::{AccountSigner, OperatorSecrets, verify_events};
use rampart_types::{
    AccountKey, Action, Announcement, EventHeader, EventKind, MAX_PROTOCOL_VERSION, MemberId,
    Nonce, ParameterValue, Record, RequestAction, encode,
};
use rand::{RngExt, seq::IndexedRandom, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const CANDIDATE_COUNT: usize = 2;

/// Draws the signers and records of control events.
pub(super) struct ControlLoad {
    random: ChaCha8Rng,
    /// Servers that are not members. Their keys are authorized while a change names them.
    candidates: Vec<(AccountSigner, Signed<Descriptor>)>,
}

impl Scenario {
    /// Adds control events to the load. Half of the seeds then start dormant (M12).
    #[must_use]
    pub fn with_control_events(mut self) -> Self {
        let random = &mut create_random(!self.seed, 20);
        self.control_events_per_second = choose(random, &[5.0, 20.0, 60.0]);
        // A parameter that version 1 lacks selects a genesis of version 2.
        self.parameters.min_member_count = choose(random, &[None, Some(1)]);
        self
    }
}

impl ControlLoad {
    pub fn new(seed: u64) -> Self {
        let mut random = create_random(!seed, 21);
        let create_candidate = |index| {
            let secrets = OperatorSecrets::generate(&mut random);
            let descriptor =
                Descriptor::sign(format!("candidate-{index}"), "host:1".into(), &secrets);
            (secrets.to_account_signer(), descriptor.expect("the name is valid"))
        };
        let candidates = (0..CANDIDATE_COUNT).map(create_candidate).collect();
        Self { random, candidates }
    }

    /// Returns a record that often applies to `state` if the key of `own_id` signs it.
    fn draw_body(&mut self, state: &ControlState, own_id: MemberId, is_member: bool) -> Vec<u8> {
        let random = &mut self.random;
        let member_id =
            state.get_configuration().members.choose(random).expect("a member exists").id;
        let (signer, descriptor) = self.candidates.choose(random).expect("a candidate exists");
        let descriptor = Box::new(descriptor.clone());
        // Votes go to the most advanced proposal, so that some pass within a short run.
        let proposals = state.get_proposals().values();
        let proposal = proposals.max_by_key(|it| (!it.progress.is_passed(), it.yes_votes.len()));
        let proposal = proposal.filter(|_| random.random_bool(0.5));
        let proposal = proposal.or_else(|| state.get_proposals().values().choose(random));
        let request = |action| Record::Request { member_id: own_id, action };
        encode(&match random.random_range(0..if is_member { 100 } else { 20 }) {
            0 => return random.random::<[u8; 9]>().into(),
            1 => Record::Propose(vec![Action::Add(descriptor)]),
            2 => Record::Propose(vec![Action::Remove(member_id)]),
            3 => Record::Propose(vec![Action::Replace { member_id, descriptor }]),
            4 | 5 => {
                let value = ParameterValue::Integer(random.random_range(0..60));
                Record::Propose(vec![Action::SetParameter { name: "gc_depth".into(), value }])
            }
            6 => request(RequestAction::RotateKeys(descriptor)),
            7 => request(RequestAction::SetOperatorKey(signer.get_account_key())),
            8 => request(RequestAction::Leave),
            9..20 => Record::Announce(Announcement {
                member_id: choose(random, &[own_id, member_id]),
                address: Some(format!("host:{}", random.random::<u16>())),
                highest_version: random.random_range(8..10),
            }),
            _ => Record::Vote {
                proposal_id: proposal.map(|it| it.id).unwrap_or_default(),
                is_yes: random.random_bool(0.9),
            },
        })
    }
}

impl Simulation {
    /// Submits a control event to an honest server. It skips the API's check of the signer, as a
    /// faulty server may.
    pub(super) fn submit_control_event(&mut self) {
        if self.workload.is_stopped {
            return;
        }
        let (now, seed) = (self.get_time(), self.scenario.seed);
        let load = self.control_load.get_or_insert_with(|| ControlLoad::new(seed));
        let state = self.checker.get_control_state();
        let members = &state.get_configuration().members;
        let index = load.random.random_range(0..members.len() + CANDIDATE_COUNT);
        let (account, signer) = match members.get(index) {
            Some(member) => {
                (AccountKey(member.identity_key.0), self.keys.identity_signers.get(index).cloned())
            }
            None => {
                let signer = load.candidates[index - members.len()].0.clone();
                (signer.get_account_key(), Some(signer))
            }
        };
        let body = if self.scenario.has_version_proposals && load.random.random_bool(0.05) {
            encode(&Record::Propose(vec![Action::SetProtocolVersion(MAX_PROTOCOL_VERSION + 1)]))
        } else {
            load.draw_body(state, MemberId(account.0), index < members.len())
        };
        let nonce = Nonce(load.random.random());
        let server = self.scenario.get_honest_set().iter().choose(&mut load.random);
        let mean_gap = Duration::from_secs_f64(1.0 / self.scenario.control_events_per_second);
        let next_time = now + draw_exponential(&mut load.random, mean_gap);
        self.queue.push(next_time, SimulationAction::SubmitControlEvent);

        let Some((server, view)) = server.and_then(|it| Some((it, self.get_view(it)?))) else {
            return;
        };
        let expiry_position = view.get_served_size() + self.scenario.parameters.replay_window;
        let header = EventHeader { account, kind: EventKind::Control, expiry_position, nonce };
        let event = self.keys.sign_header(&header, &body, signer.as_ref());
        for event in verify_events(&*self.keys.verifier, vec![event]).into_iter().flatten() {
            self.checker.observe_submission(&event);
            self.submit_copy(server, event);
        }
    }
}
