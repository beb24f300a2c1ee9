//! Changes of members and keys: the operators' proposals and requests, and their random schedules.

use super::scenario::{choose, create_random};
use super::{CrashKind, FaultKind, Scenario, Simulation};
use rampart_core::ledger::control::ControlState;
use rampart_types::crypto::OperatorSecrets;
use rampart_types::crypto::ceremony::{Descriptor, Signed};
use rampart_types::{
    Action, Committee, MIN_MEMBER_COUNT_NAME, ParameterValue, Record, RequestAction, ServerIndex,
    ServerSet,
};
use rand::{RngExt, seq::IteratorRandom};
use std::collections::BTreeMap;

/// The size of one encrypted share. A dealing ends with those of the last members.
const CIPHERTEXT_BYTES: usize = 160;

/// The part of a [`Scenario`] in which not every server is a member.
#[derive(Clone, Debug)]
pub struct MemberChanges {
    /// The first servers are the founders. The others run from the start, and wait to be added.
    pub founder_count: usize,
    /// The smallest configuration. Its fault bound holds for all servers together.
    pub min_committee: Committee,
    /// The dealers that give invalid shares to this many of the last members (M6).
    pub cheating_dealers: BTreeMap<ServerIndex, usize>,
}

impl MemberChanges {
    /// Returns changes between configurations of at least 4 members, without a cheating dealer.
    pub fn new(founder_count: usize) -> Self {
        Self {
            founder_count,
            min_committee: Committee::new(4).expect("4 is a valid size"),
            cheating_dealers: BTreeMap::new(),
        }
    }

    pub(super) fn count_corrupt_bytes(&self, dealer: ServerIndex) -> usize {
        self.cheating_dealers.get(&dealer).map_or(0, |victim_count| victim_count * CIPHERTEXT_BYTES)
    }
}

impl Scenario {
    /// Returns the number of servers in the genesis.
    pub fn get_founder_count(&self) -> usize {
        self.member_changes.as_ref().map_or(self.committee.get_size(), |it| it.founder_count)
    }

    /// Returns the committee whose fault bound the run keeps.
    pub fn get_min_committee(&self) -> Committee {
        self.member_changes.as_ref().map_or(self.committee, |it| it.min_committee)
    }

    /// Makes the members add, remove and replace random servers and rotate keys while the faults last,
    /// which then last four times as long.
    #[must_use]
    pub fn with_member_changes(mut self) -> Self {
        let (random, size) = (&mut create_random(!self.seed, 24), self.committee.get_size());
        let min_committee = Committee::new(if size >= 9 { choose(random, &[4, 7]) } else { 4 })
            .expect("the size is valid");
        let max_faulty = min_committee.get_max_faulty();
        let faulty: ServerSet =
            (self.get_liar_set() | self.stopped_servers).iter().take(max_faulty).collect();
        self.liars.retain(|liar, _| faulty.contains(*liar));
        self.stopped_servers &= faulty;
        let cheater_count = choose(random, &[0, max_faulty]);
        let cheating_dealers = self
            .committee
            .iter()
            .sample(random, cheater_count)
            .into_iter()
            .map(|it| (it, choose(random, &[1, max_faulty, 100])))
            .collect();
        let founder_count = random.random_range(min_committee.get_size()..=size);
        self.member_changes =
            Some(MemberChanges { founder_count, min_committee, cheating_dealers });
        self.parameters.min_member_count = Some(1);
        self.parameters.day_min_duration_ms *= choose(random, &[1, 3, 3]);
        (self.switch_count, self.has_adversarial_scheduler, self.slow_servers) =
            (u32::MAX, false, None);
        self.fault_duration *= 4;
        // The checks of rollbacks and of damage to all copies assume that every server is a member.
        self.faults.retain_mut(|fault| {
            fault.start *= 4;
            if let FaultKind::CorruptDisk(server) | FaultKind::RestoredDisk(server) = fault.kind {
                fault.kind = FaultKind::WipedDisk(server);
            }
            !matches!(
                fault.kind,
                FaultKind::DamagedLogs(_)
                    | FaultKind::DamagedEntries(_)
                    | FaultKind::ForgedFrames(_)
            )
        });
        self
    }
}

impl Simulation {
    /// Returns the servers that are members after the longest served log.
    pub fn get_members(&self) -> ServerSet {
        let members = &self.checker.get_control_state().get_configuration().members;
        members.iter().map(|member| self.keys.find_server(&member.id)).collect()
    }

    /// Makes the members activate one further configuration, which has exactly `servers`.
    pub fn change_members(&mut self, servers: ServerSet) {
        let actions = self.build_member_actions(servers);
        self.start_scripted_change(actions);
    }

    /// Makes the running `server` request new keys.
    pub fn rotate_keys(&mut self, server: ServerIndex) {
        let record = self.build_rotation(server);
        self.submit_record(server, &record);
    }

    fn build_member_actions(&mut self, servers: ServerSet) -> Vec<Action> {
        let members = self.get_members();
        let mut actions: Vec<_> = (members - servers)
            .iter()
            .map(|it| Action::Remove(self.keys.member_ids[it.as_usize()]))
            .collect();
        for joiner in (servers - members).iter() {
            self.give_chain(joiner);
            actions.push(Action::Add(sign_descriptor(
                joiner,
                &self.keys.operator_secrets.lock()[joiner.as_usize()][0],
            )));
        }
        // Omitted additions must not leave fewer members.
        let value = ParameterValue::Integer(self.scenario.get_min_committee().get_size() as u64);
        actions.push(Action::SetParameter { name: MIN_MEMBER_COUNT_NAME.into(), value });
        actions
    }

    /// Restarts `joiner` with the newest chain if its own is older, as with `init --configurations`.
    fn give_chain(&mut self, joiner: ServerIndex) {
        let newest = self
            .servers
            .iter()
            .map(|it| &it.home_chain)
            .max_by_key(|it| it.len())
            .cloned()
            .unwrap_or_default();
        let state = &mut self.servers[joiner.as_usize()];
        if state.home_chain.len() < newest.len() {
            state.home_chain = newest;
            if state.process.is_some() && state.pause_count == 0 && state.armed_crash.is_none() {
                self.crash_server(joiner, CrashKind::Kill);
                self.start_server(joiner).expect("a killed server starts again");
            }
        }
    }

    fn build_rotation(&mut self, server: ServerIndex) -> Record {
        let secrets = OperatorSecrets::generate(&mut self.start_switch_load().random);
        let action = RequestAction::RotateKeys(sign_descriptor(server, &secrets));
        self.keys.operator_secrets.lock()[server.as_usize()].push(secrets);
        Record::Request { member_id: self.keys.member_ids[server.as_usize()], action }
    }

    /// Returns a random proposal or request of `proposer`, unless one of its own has passed.
    pub(super) fn draw_member_record(
        &mut self,
        proposer: ServerIndex,
        state: &ControlState,
    ) -> Option<Record> {
        let id = self.keys.member_ids[proposer.as_usize()];
        let is_waiting =
            self.get_view(proposer)?.record_retry.as_ref().is_some_and(|(time, record)| {
                *time > self.get_time() && !matches!(record, Record::Vote { .. })
            });
        if is_waiting || state.get_proposals().get(&id).is_some_and(|it| it.progress.is_passed()) {
            return None;
        }
        let (all, min_count) =
            (self.scenario.committee, self.scenario.get_min_committee().get_size());
        let random = &mut self.start_switch_load().random;
        if random.random_bool(0.25) {
            return Some(self.build_rotation(proposer));
        }
        let count = random.random_range(min_count..=all.get_size());
        let servers: ServerSet = all.iter().sample(random, count).into_iter().collect();
        Some(Record::Propose(self.build_member_actions(servers)))
    }

    /// Returns whether the running `server` accepts a key that `peer` holds.
    pub(super) fn knows_peer(&self, server: ServerIndex, peer: ServerIndex) -> bool {
        self.scenario.member_changes.is_none()
            || self
                .get_view(server)
                .and_then(|it| it.peers.as_ref())
                .is_some_and(|it| !it.get_entries()[peer.as_usize()].identity_keys.is_empty())
    }
}

fn sign_descriptor(server: ServerIndex, secrets: &OperatorSecrets) -> Box<Signed<Descriptor>> {
    Box::new(
        Descriptor::sign(format!("server-{server}"), "host:1".into(), secrets)
            .expect("the name is valid"),
    )
}
