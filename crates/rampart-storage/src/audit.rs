//! Checks a whole stored log against the genesis file alone, on all cores.

mod base;
mod days;
mod entries;

use crate::accounts::{Fingerprint, RegistrationTable};
use crate::{AccountFile, LogReader};
use bytes::Bytes;
use rampart_core::ledger::control::ActivatedChange;
use rampart_core::ledger::{
    Application, DayRecordKey, EventOutcome, Executor, PREFETCHED_EVENT_COUNT, StoreError,
};
use rampart_types::crypto::{QuorumError, Verifier};
use rampart_types::day_proof::DayProofError;
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{
    CertifiedState, CommitIndex, Configuration, ControlSummary, Day, DayEnd, Digest, Entry,
    EntryContent, EntryError, Event, EventKind, Federation, Position, Transition, Verdict,
};
use rayon::prelude::*;
use std::{io, iter::Peekable, ops::RangeInclusive, sync::Arc};

/// The limit on matched states that wait for the verification of their signatures.
const MAX_UNVERIFIED_STATE_COUNT: usize = 4096;

/// The first defect that an audit has found.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Entry(#[from] EntryError),
    #[error("event at position {0} has an invalid signature")]
    EventSignature(Position),
    #[error("event at position {0} repeats an earlier event")]
    DuplicateEvent(Position),
    #[error("event at position {0} is outside the replay window of its expiry_position")]
    ExpiredEvent(Position),
    #[error("event at position {position} has verdict {actual:?}; expected {expected:?}")]
    Verdict { position: Position, expected: Verdict, actual: Verdict },
    #[error("entry at position {position} names day {actual}; expected {expected}")]
    Day { position: Position, expected: Day, actual: Day },
    #[error("certificate of commit {0} is invalid: {1}")]
    CommitCertificate(CommitIndex, QuorumError),
    #[error("{field} of commit {commit_index} does not match the stored log")]
    Checkpoint { commit_index: CommitIndex, field: &'static str },
    #[error("no stored certificate covers the entries after position {0}")]
    UncertifiedEntries(Position),
    #[error("stored transition certificate of position {0} is corrupt or invalid")]
    InvalidTransition(Position),
    #[error("{0}; a start of the server replaces it")]
    DoubtfulEnd(String),
    #[error(
        "{0}, or was torn by a power loss; later ones cover its entries, and the server drops it"
    )]
    SkippedCertificate(String),
    #[error("the log starts at position {0}, and no intact snapshot precedes its entries")]
    MissingSnapshot(Position),
    #[error("the log has no seal of the snapshot at position {0}, at which the audit has started")]
    UnsealedSnapshot(Position),
    #[error("the entries of the stripe at position {0} do not have the certified root")]
    StripeRoot(Position),
    #[error("cannot read the history: {0}")]
    History(io::Error),
    #[error("stored proof of day {0} is corrupt")]
    CorruptDayProof(Day),
    #[error("certificate of day {0} is invalid: {1}")]
    DayCertificate(Day, QuorumError),
    #[error("proof of day {0} does not have the certified digest and the seed that the log gives")]
    DayProofMismatch(Day),
    #[error("proof of day {0} is invalid: {1}")]
    DayProof(Day, DayProofError),
}

/// What a successful audit has checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct AuditReport {
    /// The first checked position. Above 1, the audit trusts a sealed snapshot for all before it.
    pub first_position: Position,
    pub entry_count: u64,
    /// Stored entries before `first_position`. Only their signatures and their inclusion are checked.
    pub older_entry_count: u64,
    pub certificate_count: u64,
    pub day_count: u64,
    /// Days whose proof was not stored, so that the audit computed the chain itself.
    pub recomputed_day_count: u64,
    /// Bytes of torn or corrupt records that the log does not need, such as those that are repaired.
    pub discarded_bytes: u64,
    /// Stubs of rejected events, whose bodies no server keeps.
    pub dropped_body_count: u64,
    /// Other stubs: bodies that the operator has erased, or that the server still requests.
    pub withheld_body_count: u64,
    /// The stubs that enacted orders of this log name.
    pub erased_body_count: u64,
    pub log_root: Digest,
}

/// Work that an audit has completed since its last notification.
#[derive(Clone, Copy, Debug)]
pub enum AuditProgress {
    Entries(u64),
    /// Steps of day chains. Each ended day has `day_iterations`.
    DayIterations(u64),
}

/// Returns one or more encoded entries from the start of a range on, and their count.
pub type HistoryReader<'a> =
    dyn Fn(RangeInclusive<Position>) -> io::Result<(Bytes, u64)> + Sync + 'a;

/// Where the replay of a log without its first entries starts.
#[derive(Clone, Copy)]
pub enum AuditStart<'a> {
    /// At the oldest snapshot after `skipped_count` others, which a running server removes first.
    Snapshot { skipped_count: usize },
    /// At position 1, with the entries that the log lacks from an export or an archive.
    Genesis(&'a HistoryReader<'a>),
}

/// The inputs of an audit.
pub struct Audit<'a> {
    pub federation: &'a Federation,
    pub verifier: &'a dyn Verifier,
    pub accounts: &'a AccountFile,
    /// Must not grow during the audit; see [`crate::open_log_read_only`].
    pub log: &'a LogReader,
    pub report_progress: &'a (dyn Fn(AuditProgress) + Sync),
}

/// Entries with valid signatures, and all that the replay needs and another thread can compute.
struct VerifiedChunk {
    entries: Vec<Entry>,
    leaf_hashes: Vec<Digest>,
    /// For each event, the age with which its author is imported.
    author_ages: Vec<Option<u32>>,
}

/// The state of the sequential replay.
struct Replay<I: Iterator> {
    executor: Executor,
    /// The replay's own, so the store's account index is not trusted. `executor` has the newest ones.
    registrations: RegistrationTable,
    frontier: MerkleFrontier,
    /// The leaves after `frontier`, which are hashed together at the next state.
    leaf_hashes: Vec<Digest>,
    /// The configurations up to the executor's, each with the keys that sign its certificates.
    configurations: Vec<Arc<Configuration>>,
    states: Peekable<I>,
    last_state: (CommitIndex, Position),
    /// States that match the log, and whose signatures are not verified yet.
    matched_states: Vec<(CertifiedState, Arc<Configuration>)>,
    state_count: u64,
    day_ends: Vec<(DayEnd, Arc<Configuration>)>,
    dropped_body_count: u64,
    /// The stubs that are not dropped. An order follows the stub that it explains.
    other_stubs: Vec<rampart_types::ErasureTarget>,
    /// The manifest digest of the snapshot at which the replay has started, until its seal is replayed.
    unsealed_digest: Option<Digest>,
}

impl Audit<'_> {
    /// Replays every entry with `application`, and verifies every signature and day proof.
    pub fn run(&self, application: Box<dyn Application>) -> Result<AuditReport, AuditError> {
        self.run_from(AuditStart::Snapshot { skipped_count: 0 }, application)
    }

    /// Like [`Self::run`], from `start`.
    pub fn run_from(
        &self,
        start: AuditStart,
        application: Box<dyn Application>,
    ) -> Result<AuditReport, AuditError> {
        let hash_seed = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
        let mut replay = Replay {
            executor: Executor::new(self.federation, application, hash_seed),
            registrations: RegistrationTable::with_capacity(0),
            frontier: MerkleFrontier::default(),
            leaf_hashes: Vec::new(),
            configurations: vec![Arc::new(self.federation.configuration.clone())],
            states: self.log.iter_states().peekable(),
            last_state: Default::default(),
            matched_states: Vec::new(),
            state_count: 0,
            day_ends: Vec::new(),
            dropped_body_count: 0,
            other_stubs: Vec::new(),
            unsealed_digest: None,
        };
        let history = match start {
            AuditStart::Snapshot { skipped_count } => {
                self.restore_base(&mut replay, skipped_count).map(|()| None)?
            }
            AuditStart::Genesis(history) => Some(history),
        };
        let (first_position, first_day_count) =
            (replay.executor.get_log_size() + 1, replay.day_ends.len());
        let mut next_position = first_position;
        let mut batch = Vec::new();
        loop {
            // The replay is sequential, so the states of the previous batch are verified beside it.
            let states = std::mem::take(&mut replay.matched_states);
            let (replay_result, (next_batch, states_result)) = rayon::join(
                || self.replay_batch(&mut replay, batch),
                || {
                    rayon::join(
                        || self.read_batch(&mut next_position, self.log.get_log_size(), history),
                        || self.verify_states(&states),
                    )
                },
            );
            states_result.and(replay_result)?;
            batch = next_batch?;
            if batch.is_empty() && replay.matched_states.is_empty() {
                break;
            }
        }
        if let Some(state) = replay.states.next() {
            let commit_index = state?.certificate.checkpoint.commit_index;
            return Err(AuditError::Checkpoint { commit_index, field: "log_size" });
        }
        if replay.last_state.1 != replay.executor.get_log_size() {
            return Err(AuditError::UncertifiedEntries(replay.last_state.1));
        }
        if replay.unsealed_digest.is_some() {
            return Err(AuditError::UnsealedSnapshot(first_position - 1));
        }
        if let Some(cause) = &self.log.doubt_cause {
            return Err(AuditError::DoubtfulEnd(cause.to_string()));
        }
        if let Some(message) = self.log.get_certificate_error() {
            return Err(AuditError::SkippedCertificate(message.clone()));
        }
        let control_state = replay.executor.get_control_state();
        (control_state.get_activated_changes().iter().zip(&replay.configurations))
            .try_for_each(|(it, signers)| self.verify_transition(it, signers))?;
        let enacted = replay.executor.get_control_state().get_body_policy().enacted;
        let erased_body_count =
            replay.other_stubs.iter().filter_map(|it| enacted.find_order(it)).count() as u64;
        Ok(AuditReport {
            certificate_count: replay.state_count,
            first_position,
            entry_count: replay.frontier.get_size() + 1 - first_position.0,
            older_entry_count: self.verify_older_entries(first_position - 1)?,
            day_count: (replay.day_ends.len() - first_day_count) as u64,
            recomputed_day_count: self.verify_days(
                &replay.day_ends,
                first_day_count,
                control_state,
            )?,
            discarded_bytes: self.log.count_invalid_bytes()?,
            dropped_body_count: replay.dropped_body_count,
            withheld_body_count: replay.other_stubs.len() as u64 - erased_body_count,
            erased_body_count,
            log_root: replay.frontier.compute_root(),
        })
    }

    fn replay_batch(
        &self,
        replay: &mut Replay<impl Iterator<Item = Result<CertifiedState, StoreError>>>,
        batch: Vec<VerifiedChunk>,
    ) -> Result<(), AuditError> {
        self.match_all_states(replay)?;
        for VerifiedChunk { entries, leaf_hashes, author_ages } in batch {
            let mut author_ages = author_ages.into_iter();
            for (index, (entry, leaf_hash)) in entries.iter().zip(leaf_hashes).enumerate() {
                if index % PREFETCHED_EVENT_COUNT == 0 {
                    let next_entries = entries[index..].iter().take(PREFETCHED_EVENT_COUNT);
                    let events: Vec<_> = next_entries.filter_map(Entry::get_event).collect();
                    Event::prefetch_headers(events.iter().copied());
                    replay.executor.prefetch_ids(&events);
                    let authors = (events.iter().zip(author_ages.as_slice()))
                        .filter(|(_, age)| age.is_none())
                        .map(|(event, _)| Fingerprint::from_key(&event.get_header().account));
                    replay.registrations.prefetch_rows(&authors.collect::<Vec<_>>());
                }
                let author_age = entry.get_event().and_then(|_| author_ages.next()?);
                replay.execute_entry(entry, author_age, self.accounts)?;
                replay.observe_seal();
                replay.leaf_hashes.push(leaf_hash);
                self.match_all_states(replay)?;
            }
            replay.extend_frontier();
            replay.move_registrations(&entries);
            (self.report_progress)(AuditProgress::Entries(entries.len() as u64));
            rayon::spawn(|| drop(entries));
        }
        Ok(())
    }

    /// A quiet log has any number of states between two entries.
    fn match_all_states(
        &self,
        replay: &mut Replay<impl Iterator<Item = Result<CertifiedState, StoreError>>>,
    ) -> Result<(), AuditError> {
        while !replay.match_states()? {
            self.verify_states(&std::mem::take(&mut replay.matched_states))?;
        }
        Ok(())
    }

    fn verify_states(
        &self,
        states: &[(CertifiedState, Arc<Configuration>)],
    ) -> Result<(), AuditError> {
        let error =
            states.par_iter().find_map_first(|(CertifiedState { certificate, .. }, signers)| {
                let result = signers.verify_quorum(
                    self.verifier,
                    &certificate.to_statement(),
                    &certificate.quorum,
                );
                Some(AuditError::CommitCertificate(
                    certificate.checkpoint.commit_index,
                    result.err()?,
                ))
            });
        error.map_or(Ok(()), Err)
    }

    /// Verifies the stored certificate of a transition. A server fetches one that is absent.
    fn verify_transition(
        &self,
        activated: &ActivatedChange,
        signers: &Configuration,
    ) -> Result<(), AuditError> {
        let position = activated.final_time.position;
        let key = DayRecordKey::Transition(activated.change.number);
        if !self.log.has_day_record_file(key)? {
            return Ok(());
        }
        let root = match self.log.read_subtree_hashes(std::slice::from_ref(&(0..position.0))) {
            Err(StoreError::Pruned(_)) => None,
            result => Some(result?[0]),
        };
        let is_valid = |transition: Transition| {
            let (certificate, next_digest) =
                (&transition.certificate, activated.change.compute_digest(&signers.digest));
            activated
                .matches_transition(&transition, &root.unwrap_or(certificate.checkpoint.log_root))
                && certificate.checkpoint.resume_digest
                    == transition.digests.compute_transition_digest(&next_digest)
                && signers
                    .verify_quorum(self.verifier, &certificate.to_statement(), &certificate.quorum)
                    .is_ok()
        };
        let transition = self.log.read_day_record(key)?.and_then(|it| borsh::from_slice(&it).ok());
        transition
            .is_some_and(is_valid)
            .then_some(())
            .ok_or(AuditError::InvalidTransition(position))
    }
}

impl<I: Iterator<Item = Result<CertifiedState, StoreError>>> Replay<I> {
    fn extend_frontier(&mut self) {
        self.frontier.extend(&self.leaf_hashes);
        self.leaf_hashes.clear();
    }

    /// Moves the accepted registrations among the executed `entries` into the compact table.
    fn move_registrations(&mut self, entries: &[Entry]) {
        let build_row = |entry: &Entry| match &entry.content {
            EntryContent::Event { event, verdict: Verdict::Accepted }
                if event.get_kind() == EventKind::Registration =>
            {
                Some((
                    Fingerprint::from_key(&event.get_header().account),
                    entry.day,
                    entry.position,
                ))
            }
            _ => None,
        };
        self.registrations.append_rows(&entries.iter().filter_map(build_row).collect::<Vec<_>>());
        self.executor.remove_stored_registrations(self.executor.get_log_size());
    }

    /// `author_age` is the age that `accounts` has for the author of `entry`.
    fn execute_entry(
        &mut self,
        entry: &Entry,
        author_age: Option<u32>,
        accounts: &AccountFile,
    ) -> Result<(), AuditError> {
        let (position, expected_day) = (entry.position, self.executor.get_day());
        let check_day = |actual| match actual == expected_day {
            true => Ok(()),
            false => Err(AuditError::Day { position, expected: expected_day, actual }),
        };
        check_day(entry.day)?;
        let (event, actual) = match &entry.content {
            EntryContent::Event { event, verdict } => (event, *verdict),
            EntryContent::DayEnd(day_end) => {
                self.day_ends.push((
                    DayEnd::clone(day_end),
                    self.configurations[self.configurations.len() - 1].clone(),
                ));
                check_day(day_end.certificate.day)?;
                self.executor.end_day(DayEnd::clone(day_end));
                return Ok(());
            }
        };
        if event.is_stub() {
            let state = self.executor.get_control_state();
            if actual == Verdict::Unauthorized && state.is_authorized(&event.get_header().account) {
                return Err(EntryError::Stub(position).into());
            }
            match state.get_body_policy().is_withheld(entry) {
                true => self.other_stubs.extend(rampart_types::ErasureTarget::from_entry(entry)),
                false => self.dropped_body_count += 1,
            }
        }
        let get_registration_day = |account: &_| {
            let is_author = *account == event.get_header().account;
            let age = if is_author { author_age } else { accounts.get_age(account) };
            let find_row = || self.registrations.find_row(&Fingerprint::from_key(account));
            Ok(age.map(|age| -i64::from(age)).or_else(|| Some(find_row()?.0.0.into())))
        };
        match self.executor.execute_event(event, &get_registration_day)? {
            EventOutcome::Duplicate => Err(AuditError::DuplicateEvent(position)),
            EventOutcome::Expired => Err(AuditError::ExpiredEvent(position)),
            EventOutcome::Appended(Entry {
                content: EntryContent::Event { verdict: expected, .. },
                ..
            }) if expected != actual => Err(AuditError::Verdict { position, expected, actual }),
            EventOutcome::Appended(_) => Ok(()),
        }
    }

    /// Compares the stored states that end at the current position with the replay. Returns
    /// `false` if it has stopped at [`MAX_UNVERIFIED_STATE_COUNT`].
    fn match_states(&mut self) -> Result<bool, AuditError> {
        let active = self.executor.get_control_state().get_configuration();
        if self.configurations.len() == active.number.0 as usize {
            self.configurations.push(Arc::new(active.clone()));
        }
        let log_size = self.executor.get_log_size();
        let is_due = |state: &Result<CertifiedState, _>| {
            !state.as_ref().is_ok_and(|state| state.certificate.checkpoint.log_size > log_size)
        };
        while let Some(state) = self.states.next_if(is_due).transpose()? {
            self.extend_frontier();
            let checkpoint = state.certificate.checkpoint;
            let is_final = matches!(state.resume_state.control, ControlSummary::Final { .. });
            let signers = self.configurations
                [self.configurations.len().saturating_sub(1 + usize::from(is_final))]
            .clone();
            let comparisons = [
                ("commit_index", checkpoint.commit_index > self.last_state.0),
                ("log_size", checkpoint.log_size == log_size),
                ("log_root", checkpoint.log_root == self.frontier.compute_root()),
                ("day", checkpoint.day == self.executor.get_day()),
                ("committee_digest", checkpoint.committee_digest == signers.committee_digest),
                ("resume_digest", checkpoint.resume_digest == state.resume_state.compute_digest()),
                ("control state", self.executor.get_control_state().is_certified_by(&state)),
            ];
            if let Some((field, _)) = comparisons.into_iter().find(|(_, is_equal)| !is_equal) {
                return Err(AuditError::Checkpoint {
                    commit_index: checkpoint.commit_index,
                    field,
                });
            }
            self.last_state = (checkpoint.commit_index, log_size);
            self.state_count += 1;
            self.matched_states.push((state, signers));
            if self.matched_states.len() >= MAX_UNVERIFIED_STATE_COUNT {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
