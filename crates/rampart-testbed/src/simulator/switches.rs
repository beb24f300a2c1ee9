//! Changes of parameters: the operators' proposals and votes, and the servers' `ready` records.

use super::scenario::{choose, create_random};
use super::simulation::Action as SimulationAction;
use super::{Scenario, Simulation};
use rampart_core::consensus::{Admission, ConsensusInput};
use rampart_types::crypto::verify_events;
use rampart_types::{
    AccountKey, Action, EventHeader, EventKind, MAX_PROTOCOL_VERSION, Nonce, ParameterValue,
    Record, ServerIndex, ServerSet, VerifiedEvent, encode,
};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// The round intervals after which a server repeats a record.
pub(super) const RETRY_ROUND_COUNT: u32 = 40;
const PARAMETER_VALUES: [(&str, &[u64]); 8] = [
    ("wave_length", &[4, 4, 5, 6]),
    ("leader_slot_count", &[1, 2, 3]),
    ("gc_depth", &[12, 16, 20, 40]),
    ("round_payload_bytes", &[1 << 15, 1 << 16]),
    ("day_iterations", &[16, 64, 100]),
    ("day_min_duration_ms", &[50, 200, 600]),
    ("post_min_age", &[0, 1, 5]),
    ("moderation_min_age", &[0, 2, 9]),
];

pub(super) struct SwitchLoad {
    pub random: ChaCha8Rng,
    /// The actions of the next change, in place of random ones.
    scripted_actions: Option<Vec<Action>>,
}

impl Scenario {
    /// Makes the members change random parameters while the load runs.
    #[must_use]
    pub fn with_switches(mut self) -> Self {
        self.switch_count = choose(&mut create_random(!self.seed, 22), &[1, 3, u32::MAX, u32::MAX]);
        self
    }

    /// Makes the members activate [`MAX_PROTOCOL_VERSION`] before any other change.
    #[must_use]
    pub fn with_latest_version(mut self) -> Self {
        self.activates_latest_version = true;
        self.switch_count = self.switch_count.saturating_add(1);
        self
    }
}

fn build_action(name: &str, value: u64) -> Action {
    Action::SetParameter { name: name.to_owned(), value: ParameterValue::Integer(value) }
}

impl Simulation {
    /// Makes the members activate one further configuration, with `parameters`.
    pub fn change_parameters(&mut self, parameters: &[(&str, u64)]) {
        self.start_scripted_change(
            parameters.iter().map(|(name, value)| build_action(name, *value)).collect(),
        );
    }

    /// Makes the members activate one further configuration, with the protocol `version`.
    pub fn change_protocol_version(&mut self, version: u32) {
        self.start_scripted_change(vec![Action::SetProtocolVersion(version)]);
    }

    pub(super) fn start_scripted_change(&mut self, actions: Vec<Action>) {
        self.scenario.switch_count =
            self.checker.get_control_state().get_configuration().number.0 + 1;
        self.start_switch_load().scripted_actions = Some(actions);
    }

    pub(super) fn start_switch_load(&mut self) -> &mut SwitchLoad {
        self.switch_load.get_or_insert_with(|| {
            self.queue.push(self.queue.get_time(), SimulationAction::SubmitOwnRecords);
            SwitchLoad { random: create_random(!self.scenario.seed, 23), scripted_actions: None }
        })
    }

    /// Lets each running server submit the record that its certified state lacks.
    pub(super) fn submit_own_records(&mut self) {
        let (now, interval) = (self.get_time(), self.scenario.consensus_config.round_interval);
        self.queue.push(now + interval, SimulationAction::SubmitOwnRecords);
        for server in self.scenario.committee.iter() {
            self.submit_seal_record(server);
            let Some(record) = self.find_missing_record(server) else { continue };
            let is_same_step = |other: &Record| {
                *other == record
                    || matches!((other, &record), (Record::Propose(_), Record::Propose(_)))
            };
            let retry = &mut self.get_process(server).view.record_retry;
            if retry.as_ref().is_none_or(|(time, other)| *time <= now || !is_same_step(other)) {
                *retry = Some((now + interval * RETRY_ROUND_COUNT, record.clone()));
                self.submit_record(server, &record);
            }
        }
    }

    fn find_missing_record(&mut self, server: ServerIndex) -> Option<Record> {
        let view = self.get_view(server).filter(|it| it.consensus.admission == Admission::Open)?;
        let state = view.control_state.clone()?;
        let configuration = state.get_configuration();
        let own_index = configuration.find_member(&self.keys.member_ids[server.as_usize()])?;
        if state.get_pending_change().is_some() {
            return state.find_missing_ready_record(
                &configuration.members[own_index.as_usize()].identity_key,
            );
        }
        let needs_version = self.scenario.activates_latest_version
            && configuration.protocol_version < MAX_PROTOCOL_VERSION;
        if !needs_version
            && (self.workload.is_stopped || configuration.number.0 >= self.scenario.switch_count)
        {
            return None;
        }
        let members: ServerSet =
            configuration.members.iter().map(|it| self.keys.find_server(&it.id)).collect();
        let proposer = (members & (self.scenario.get_honest_set() - self.scenario.stopped_servers))
            .iter()
            .next()?;
        let proposal = state.get_proposals().get(&self.keys.member_ids[proposer.as_usize()]);
        if let Some(proposal) = proposal.filter(|it| it.progress.is_voting()) {
            let vote = Record::Vote { proposal_id: proposal.id, is_yes: true };
            return (!proposal.yes_votes.contains(own_index)).then_some(vote);
        }
        if needs_version {
            let is_due = server == proposer && proposal.is_none_or(|it| !it.progress.is_passed());
            let action = Action::SetProtocolVersion(MAX_PROTOCOL_VERSION);
            return is_due.then(|| Record::Propose(vec![action]));
        }
        if server == proposer
            && self.scenario.member_changes.is_some()
            && self.switch_load.as_ref()?.scripted_actions.is_none()
        {
            return self.draw_member_record(server, &state);
        }
        let SwitchLoad { random, scripted_actions } =
            self.switch_load.as_mut().filter(|_| server == proposer)?;
        Some(Record::Propose(scripted_actions.clone().unwrap_or_else(|| {
            let parameters: Vec<_> = PARAMETER_VALUES.sample(random, 3).collect();
            parameters
                .iter()
                .map(|(name, values)| build_action(name, choose(random, values)))
                .collect()
        })))
    }

    /// Submits `record` to the running `server`, signed with its identity key.
    pub fn submit_record(&mut self, server: ServerIndex, record: &Record) {
        if let Some(event) = self.sign_record(server, record) {
            self.submit_copy(server, event);
        }
    }

    /// Returns the event of the running `server` with `record`, which the checker then allows in the log.
    pub(super) fn sign_record(
        &mut self,
        server: ServerIndex,
        record: &Record,
    ) -> Option<VerifiedEvent> {
        let configuration = self.checker.get_control_state().get_configuration();
        let own_index = configuration.find_member(&self.keys.member_ids[server.as_usize()])?;
        let identity_key = configuration.members[own_index.as_usize()].identity_key;
        let header = EventHeader {
            account: AccountKey(identity_key.0),
            kind: EventKind::Control,
            expiry_position: self.get_process(server).view.get_served_size()
                + self.scenario.parameters.replay_window,
            nonce: Nonce(self.start_switch_load().random.random()),
        };
        let signer = self.keys.find_secrets(server, &identity_key).map(|it| it.to_account_signer());
        let event = self.keys.sign_header(&header, &encode(record), signer.as_ref());
        let event = verify_events(&*self.keys.verifier, vec![event]).pop()??;
        self.checker.observe_submission(&event);
        Some(event)
    }

    /// Submits the events that `server` has admitted and not served again, as the API does (M8).
    pub(super) fn resubmit_pending_events(&mut self, server: ServerIndex) {
        let served_size = self.get_process(server).view.get_served_size();
        let admitted = self.workload.obligations.iter().filter(|it| it.server == server);
        let events = admitted.map(|it| &it.event).filter(|event| {
            event.get_header().expiry_position > served_size
                && self.checker.find_position(&event.get_id()).is_none_or(|it| it > served_size)
        });
        self.push_consensus_input(server, ConsensusInput::Submit(events.cloned().collect()));
    }
}
