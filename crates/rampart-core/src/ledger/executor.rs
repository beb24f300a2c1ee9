//! Gives ordered events their positions, days and verdicts (L2, L3).

use super::control::{ControlState, LogTime};
use super::replay_set::{ReplayKey, ReplaySet};
use super::snapshot::Registration;
use super::{Application, RegistrationLookup, StoreError};
use foldhash::quality::FixedState;
use rampart_types::{
    AccountKey, ConfigurationNumber, Day, DayEnd, Entry, EntryContent, Event, EventKind,
    Federation, Parameters, Position, Verdict,
};
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

/// The result of executing an ordered event.
#[derive(Debug, PartialEq, Eq)]
pub enum EventOutcome {
    /// The event takes the next position.
    Appended(Entry),
    /// The event has an earlier position.
    Duplicate,
    /// The next position is above the event's expiry position, or more than `replay_window` below.
    Expired,
}

/// The number of events whose cache misses overlap.
pub const PREFETCHED_EVENT_COUNT: usize = 128;

/// The deterministic state that decides the next entry. The ledger and the audit share it.
pub struct Executor {
    application: Box<dyn Application>,
    /// The configuration that has `parameters`, which `application` has too.
    configuration_number: ConfigurationNumber,
    parameters: Parameters,
    /// The accepted registrations of `day`.
    day_registration_count: u64,
    replay_window: u64,
    log_size: Position,
    day: Day,
    replay_set: ReplaySet,
    control_state: Arc<ControlState>,
    /// Accepted registrations that the caller's [`RegistrationLookup`] does not see yet.
    new_registrations: HashMap<AccountKey, Day, FixedState>,
    /// The keys of `new_registrations` with their positions, in order.
    registration_positions: VecDeque<(Position, AccountKey)>,
}

impl Executor {
    /// Returns the executor of an empty log. `hash_seed` must be secret; it never affects results.
    pub fn new(federation: &Federation, application: Box<dyn Application>, hash_seed: u64) -> Self {
        let (parameters, hasher) = (federation.get_parameters(), FixedState::with_seed(hash_seed));
        let control_state = ControlState::new(&federation.genesis);
        Self {
            application,
            configuration_number: ConfigurationNumber(0),
            parameters: control_state.build_parameters(),
            day_registration_count: 0,
            replay_window: parameters.replay_window,
            log_size: Position(0),
            day: Day(0),
            control_state,
            replay_set: ReplaySet::new(parameters.replay_window, Position(0), hasher.clone()),
            new_registrations: HashMap::with_hasher(hasher),
            registration_positions: VecDeque::new(),
        }
    }

    /// Returns the position of the last entry.
    pub fn get_log_size(&self) -> Position {
        self.log_size
    }

    /// Returns whether the replay set holds `event`.
    pub(super) fn has_position(&self, event: &Event) -> bool {
        self.replay_set.contains(event)
    }

    /// Returns the day of the next entry.
    pub fn get_day(&self) -> Day {
        self.day
    }

    /// Returns the control state after the last entry.
    pub fn get_control_state(&self) -> &Arc<ControlState> {
        &self.control_state
    }

    /// Sets what the skipped entries have changed, after [`Self::advance_to`].
    pub(super) fn restore_state(&mut self, state: Arc<ControlState>, day_registration_count: u64) {
        (self.control_state, self.day_registration_count) = (state, day_registration_count);
    }

    /// Loads into the CPU cache what executing `events` reads in the replay set.
    pub fn prefetch_ids(&self, events: &[&Event]) {
        self.replay_set.prefetch_slots(events.iter().copied().map(ReplayKey::from));
    }

    /// Executes the next ordered event. After an error the executor must not be used again.
    pub fn execute_event(
        &mut self,
        event: &Event,
        get_registration_day: RegistrationLookup<'_>,
    ) -> Result<EventOutcome, StoreError> {
        let (header, position) = (event.get_header(), self.log_size + 1);
        if !(position..=position + self.replay_window).contains(&header.expiry_position) {
            return Ok(EventOutcome::Expired);
        }
        if !self.replay_set.insert(event) {
            return Ok(EventOutcome::Duplicate);
        }
        let number = self.control_state.get_configuration().number;
        if std::mem::replace(&mut self.configuration_number, number) != number {
            self.parameters = self.control_state.build_parameters();
            self.application.set_parameters(&self.parameters);
        }
        let get_day = |account: &_| match self.new_registrations.get(account) {
            Some(day) => Ok(Some(i64::from(day.0))),
            None => get_registration_day(account),
        };
        let mut verdict = match header.kind {
            EventKind::Control => {
                self.control_state.execute_event(event, LogTime { position, day: self.day })
            }
            kind if event.get_body_length() > self.parameters.get_max_body_bytes(kind) => {
                Verdict::BodyTooLarge
            }
            _ => self.application.decide_verdict(&header, self.day, &get_day)?,
        };
        if (header.kind, verdict) == (EventKind::Registration, Verdict::Accepted) {
            let count = self.day_registration_count;
            if event.get_id().count_work_bits()
                < self.parameters.compute_registration_work_bits(count)
            {
                verdict = Verdict::InsufficientWork;
            } else {
                self.day_registration_count += 1;
                self.new_registrations.entry(header.account).or_insert(self.day);
                self.registration_positions.push_back((position, header.account));
            }
        }
        let is_dropped = verdict.is_rejection() && self.parameters.drop_rejected_bodies;
        let event = if is_dropped { event.to_stub() } else { event.clone() };
        let content = EntryContent::Event { event, verdict };
        self.advance_to(position, self.day);
        Ok(EventOutcome::Appended(Entry { position, day: self.day, content }))
    }

    /// Appends a `day_end` entry. The caller has verified its certificate for the current day.
    pub fn end_day(&mut self, day_end: DayEnd) -> Entry {
        let content = EntryContent::DayEnd(Box::new(day_end));
        let entry = Entry { position: self.log_size + 1, day: self.day, content };
        self.advance_to(entry.position, self.day + 1);
        self.day_registration_count = 0;
        self.control_state.apply_entry(&entry);
        entry
    }

    /// Moves to the end of a longer log. The caller passes each skipped entry of the last replay
    /// window to [`Executor::record_certified`] before it executes another event.
    pub(super) fn advance_to(&mut self, log_size: Position, day: Day) {
        (self.log_size, self.day) = (log_size, day);
        self.replay_set.remove_expired(log_size);
    }

    /// Adds certified entries at or below the log size to the replay set, in any order.
    pub(super) fn record_certified(&mut self, entries: &[Entry]) {
        for chunk in entries.chunks(PREFETCHED_EVENT_COUNT) {
            let events = chunk.iter().filter_map(Entry::get_event);
            Event::prefetch_headers(events.clone());
            self.record_keys(&events.map(ReplayKey::from).collect::<Vec<_>>());
        }
    }

    /// Like [`Self::record_certified`], for the stored keys of entries.
    pub(super) fn record_keys(&mut self, keys: &[ReplayKey]) {
        for chunk in keys.chunks(PREFETCHED_EVENT_COUNT) {
            self.replay_set.prefetch_slots(chunk.iter().copied());
            chunk.iter().for_each(|key| _ = self.replay_set.insert_key(*key));
        }
    }

    /// Adds a registration of a snapshot that the caller's lookup never sees.
    pub(super) fn record_registration(&mut self, registration: Registration) {
        self.new_registrations.insert(registration.account, registration.day);
    }

    /// Drops the registrations up to `stored_size`, which the caller's lookup sees from now on.
    pub fn remove_stored_registrations(&mut self, stored_size: Position) {
        while let Some((_, account)) =
            self.registration_positions.pop_front_if(|(position, _)| *position <= stored_size)
        {
            self.new_registrations.remove(&account);
        }
    }
}
