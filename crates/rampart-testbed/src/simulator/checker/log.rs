//! Checks every served entry against an independent replay of the ledger's rules (L1 to L4, D4).

use crate::{
    byzantine::LIAR_ACCOUNT_INDEX,
    simulator::{keyring::OwnEvents, model_crypto::ModelKeys},
};
use rampart_core::ledger::control::{ControlState, DayParameters};
use rampart_types::crypto::{AccountSigner, Verifier};
use rampart_types::day_proof::{DayProver, compute_first_seed, compute_next_seed};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{
    AccountKey, CertifiedState, Checkpoint, Configuration, ControlSummary, Day, DayEnd, Digest,
    Entry, EntryContent, Event, EventId, EventKind, Federation, Parameters, Position, Verdict,
};
use std::{collections::HashMap, sync::Arc};

/// The longest log that any honest server has served.
pub struct LogChecker {
    federation: Arc<Federation>,
    verifier: Arc<dyn Verifier>,
    pub submitted_events: HashMap<EventId, Event>,
    own_events: OwnEvents,
    configurations: Vec<Configuration>,
    /// The key of the liars' account in the model scheme and in the real one.
    liar_accounts: [AccountKey; 2],
    pub entries: Vec<Entry>,
    pub positions: HashMap<EventId, Position>,
    frontier: MerkleFrontier,
    /// The root and the day after each number of entries, from 0.
    prefixes: Vec<(Digest, Day)>,
    registration_days: HashMap<AccountKey, Day>,
    pub control_state: Arc<ControlState>,
    /// The parameters of each configuration.
    pub parameters: Vec<Parameters>,
    /// The parameters at the first position of each day.
    pub day_parameters: Vec<DayParameters>,
    day: Day,
    day_seed: Digest,
    pub orders: super::orders::OrderChecker,
}

fn require(condition: bool, reason: impl FnOnce() -> String) -> Result<(), String> {
    if condition { Ok(()) } else { Err(reason()) }
}

impl LogChecker {
    /// Returns an empty log.
    pub fn new(
        federation: Arc<Federation>,
        verifier: Arc<dyn Verifier>,
        own_events: OwnEvents,
    ) -> Self {
        let frontier = MerkleFrontier::default();
        Self {
            day_seed: compute_first_seed(&federation.id),
            own_events,
            configurations: vec![federation.configuration.clone()],
            control_state: ControlState::new(&federation.genesis),
            parameters: vec![federation.parameters.clone()],
            day_parameters: vec![federation.get_parameters().into()],
            federation,
            verifier,
            submitted_events: HashMap::new(),
            liar_accounts: [
                ModelKeys::derive_account_key(LIAR_ACCOUNT_INDEX),
                AccountSigner::for_test_account(LIAR_ACCOUNT_INDEX).get_account_key(),
            ],
            entries: Vec::new(),
            positions: HashMap::new(),
            prefixes: vec![(frontier.compute_root(), Day(0))],
            frontier,
            registration_days: HashMap::new(),
            day: Day(0),
            orders: Default::default(),
        }
    }

    /// Compares `entry` with the known entry at its position, or checks it as the next one.
    pub fn observe_entry(&mut self, entry: &Entry) -> Result<(), String> {
        let index = (entry.position - 1).0 as usize;
        if index < self.entries.len() {
            let is_known = self.is_known_entry(entry);
            return require(is_known, || {
                format!("{entry:?}; others served {:?}", self.entries[index])
            });
        }
        require(entry.day == self.day, || format!("day is {}; expected {}", entry.day, self.day))?;
        if let Some(position) = self.positions.insert(entry.get_id(), entry.position) {
            return Err(format!("it repeats position {position}"));
        }
        match &entry.content {
            EntryContent::Event { event, verdict } => {
                self.check_event(entry.position, event, *verdict)?;
            }
            EntryContent::DayEnd(day_end) => self.check_day_end(day_end)?,
        }
        self.control_state.apply_entry(entry);
        if self.control_state.get_final_position() == Some(entry.position) {
            self.parameters.push(self.control_state.build_parameters());
            self.configurations.push(self.control_state.get_configuration().clone());
        }
        self.entries.push(entry.clone());
        self.frontier.push(entry.compute_leaf_hash());
        self.prefixes.push((self.frontier.compute_root(), self.day));
        match self.orders.find_unexplained_stub(entry.position) {
            Some(target) => {
                Err(format!("a server has a stub for {target:?} without an approved order"))
            }
            None => Ok(()),
        }
    }

    /// Returns whether the log has `entry`, or it is the stub of an entry that an approved order names.
    pub fn is_known_entry(&mut self, entry: &Entry) -> bool {
        let log_size = Position(self.entries.len() as u64);
        let known = self.entries.get((entry.position - 1).0 as usize);
        known.is_some_and(|known| known == entry || self.orders.check_stub(known, entry, log_size))
    }

    /// Checks that `checkpoint` describes a prefix of the log.
    pub fn check_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), String> {
        let expected = self.prefixes.get(checkpoint.log_size.0 as usize);
        require(expected == Some(&(checkpoint.log_root, checkpoint.day)), || {
            format!("{checkpoint:?} does not match the root and day {expected:?}")
        })
    }

    /// Checks that the members at the end of an observed `state` have signed it, or at a final commit
    /// the previous ones.
    pub fn check_certificate(&self, state: &CertifiedState) -> Result<(), String> {
        let certificate = &state.certificate;
        let is_final = matches!(state.resume_state.control, ControlSummary::Final { .. });
        let changes = self.control_state.get_activated_changes();
        let count =
            changes.partition_point(|it| it.final_time.position <= certificate.checkpoint.log_size);
        let signers = &self.configurations[count - usize::from(is_final)];
        require(certificate.checkpoint.committee_digest == signers.committee_digest, || {
            "committee_digest is wrong".into()
        })?;
        signers
            .verify_quorum(&*self.verifier, &certificate.to_statement(), &certificate.quorum)
            .map_err(|error| error.to_string())
    }

    fn check_event(
        &mut self,
        position: Position,
        event: &Event,
        verdict: Verdict,
    ) -> Result<(), String> {
        let (header, parameters) =
            (event.get_header(), &self.parameters[self.parameters.len() - 1]);
        let is_dropped = parameters.drop_rejected_bodies && verdict.is_rejection();
        require(event.is_stub() == (is_dropped && event.get_body_length() > 0), || {
            format!("{event:?} with verdict {verdict:?} does not follow E1")
        })?;
        let is_equal =
            |it: &Event| if is_dropped { it.to_stub() == event.to_stub() } else { it == event };
        let is_submitted = self.submitted_events.get(&event.get_id()).is_some_and(is_equal)
            || self.own_events.lock().get(&event.get_id()).is_some_and(is_equal);
        require(is_submitted || self.is_signed_by_liars(event), || {
            format!("no client signed {event:?}")
        })?;
        let allowed_expiries = position..=position + parameters.replay_window;
        require(allowed_expiries.contains(&header.expiry_position), || {
            format!("expiry_position {} is outside {allowed_expiries:?}", header.expiry_position)
        })?;
        let age = self.registration_days.get(&header.account).map(|day| self.day.0 - day.0);
        let work_bits = || {
            let count = self.registration_days.values().filter(|day| **day == self.day).count();
            parameters.registration_step.map_or(0, |step| count as u64 / step)
        };
        let expected = match (header.kind, age) {
            (EventKind::Control, _) if self.control_state.is_authorized(&header.account) => {
                let policy = self.control_state.get_erasure_policy();
                let is_allowed = self.orders.check_verdict(event, verdict, self.day, policy);
                if is_allowed { verdict } else { Verdict::Accepted }
            }
            (EventKind::Control, _) => Verdict::Unauthorized,
            (EventKind::Registration, Some(_)) => Verdict::AlreadyRegistered,
            (EventKind::Registration, None) if event.get_id().count_work_bits() < work_bits() => {
                Verdict::InsufficientWork
            }
            (EventKind::Registration, None) => {
                self.registration_days.insert(header.account, self.day);
                Verdict::Accepted
            }
            (_, None) => Verdict::UnknownAccount,
            (EventKind::Post, Some(age)) if age < parameters.post_min_age => {
                Verdict::AccountTooYoung
            }
            (EventKind::Moderation, Some(age)) if age < parameters.moderation_min_age => {
                Verdict::AccountTooYoung
            }
            _ => Verdict::Accepted,
        };
        require(verdict == expected, || format!("verdict is {verdict:?}; expected {expected:?}"))
    }

    fn is_signed_by_liars(&self, event: &Event) -> bool {
        self.liar_accounts.contains(&event.get_header().account)
            && self.verifier.find_invalid_events(&[event]).is_empty()
    }

    fn check_day_end(&mut self, day_end: &DayEnd) -> Result<(), String> {
        let certificate = &day_end.certificate;
        let iterations = self.day_parameters[self.day.0 as usize].iterations;
        let mut prover = DayProver::new(self.day, self.day_seed, iterations);
        prover.advance(iterations);
        let proof_digest = prover.get_proof().map(|proof| proof.compute_digest());
        require(
            certificate.day == self.day && proof_digest == Some(certificate.proof_digest),
            || format!("{certificate:?} is not for the chain of day {}", self.day),
        )?;
        let verification = self.control_state.get_configuration().verify_quorum(
            &*self.verifier,
            &certificate.to_statement(),
            &certificate.quorum,
        );
        verification.map_err(|error| error.to_string())?;
        self.day = self.day + 1;
        self.day_parameters.extend(self.parameters.last().map(DayParameters::from));
        self.day_seed = compute_next_seed(&self.federation.id, day_end);
        Ok(())
    }
}
