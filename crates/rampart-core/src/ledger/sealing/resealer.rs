//! Starts the jobs that seal the new generations of segments after an erasure (E5).

use super::omission::{OmissionRule, describe_error, is_withdrawal_counted};
use super::resealing_worker::{Input, ResealingWorker};
use super::sealer::{MAX_RETRY_DELAY, MIN_RETRY_DELAY};
use super::worker::{Goal, SealingError};
use super::{HistoryStores, SealingStatus};
use crate::ledger::HaltReason;
use crate::ledger::effects::Effects;
use crate::ledger::history::StripeFetcher;
use crate::ledger::job::Work;
use crate::ledger::log::Log;
use crate::ledger::sync::{BodyPoll, EntryReply, Sources};
use crate::{Context, Timestamp};
use rampart_types::{ConfigurationNumber, MemberId, Seal};
use std::{fmt, time::Duration};

/// The wait for data of a sealed stripe after which the other segments get their turn.
const STRIPE_TIMEOUT: Duration = Duration::from_secs(60);

/// One step of the worker.
pub(in crate::ledger) struct ResealingJob {
    worker: Box<ResealingWorker>,
    goal: Goal,
}

pub(in crate::ledger) struct ResealingResult {
    worker: Box<ResealingWorker>,
    result: Result<(), SealingError>,
}

impl fmt::Debug for ResealingJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ResealingJob")
    }
}

impl fmt::Debug for ResealingResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.result.fmt(formatter)
    }
}

impl ResealingJob {
    pub fn run(self) -> ResealingResult {
        let Self { mut worker, goal } = self;
        let result = worker.run_step(&goal);
        ResealingResult { worker, result }
    }
}

/// All that a plan depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct PlanKey {
    number: ConfigurationNumber,
    enacted_count: usize,
    seal_count: u64,
    /// See [`super::Sealer::get_revision`].
    sealer_revision: u64,
    /// See [`crate::ledger::ObjectStore::get_revision`].
    store_revision: Option<u64>,
}

pub(in crate::ledger) struct Resealer {
    member_id: Option<MemberId>,
    /// `None` while a job has it, and for a store without [`HistoryStores`].
    worker: Option<Box<ResealingWorker>>,
    attested_seals: Vec<(ConfigurationNumber, Seal)>,
    /// The first error of the last plan's tasks.
    error: Option<String>,
    plan_key: Option<PlanKey>,
    /// When the plan is repeated after an error.
    retry_at: Option<Timestamp>,
    retry_delay: Duration,
    body_poll: Option<BodyPoll>,
    omission_rule: OmissionRule,
    stripe_deadline: Option<Timestamp>,
}

impl Resealer {
    pub fn new(
        context: &Context,
        member_id: Option<MemberId>,
        stores: Option<HistoryStores>,
    ) -> Self {
        Self {
            member_id,
            worker: stores.map(|it| Box::new(ResealingWorker::new(context.federation.id, it))),
            attested_seals: Vec::new(),
            error: None,
            plan_key: None,
            retry_at: None,
            retry_delay: MIN_RETRY_DELAY,
            body_poll: None,
            omission_rule: OmissionRule::new(member_id),
            stripe_deadline: None,
        }
    }

    /// Adds the seals of new generations, and any error, to the `status` of the first generations.
    pub fn extend_status(&self, mut status: SealingStatus) -> SealingStatus {
        status.attested_generations.clone_from(&self.attested_seals);
        status.error = status.error.or_else(|| self.error.clone());
        status.awaits_omission |= self.omission_rule.is_version_awaited;
        status
    }

    /// Returns whether the seals to attest to have changed.
    pub fn handle_result(
        &mut self,
        ResealingResult { worker, result }: ResealingResult,
        log: &Log,
        now: Timestamp,
    ) -> Result<bool, HaltReason> {
        self.omission_rule.is_version_awaited |= matches!(result, Err(SealingError::LostStripe(_)));
        match result {
            Err(error @ SealingError::Mismatch(_)) => {
                tracing::error!("{error}");
                return Err(HaltReason::CheckpointMismatch(log.get_head().commit_index));
            }
            Err(error) if self.retry_at.is_none() => {
                let error = describe_error(&error, log);
                if self.error.replace(error.clone()) != self.error {
                    tracing::warn!(%error, "the removal of erased bodies from a shard is delayed");
                }
                self.retry_at = Some(now + self.retry_delay);
                self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
            }
            _ if self.retry_at.is_none() && !worker.has_tasks() => {
                (self.error, self.retry_delay) = (None, MIN_RETRY_DELAY);
                self.omission_rule.reset_timeout();
            }
            _ => {}
        }
        let is_changed = self.attested_seals != worker.attested_seals;
        self.attested_seals.clone_from(&worker.attested_seals);
        (self.worker, self.stripe_deadline) = (Some(worker), None);
        Ok(is_changed)
    }

    pub fn handle_reply(
        &mut self,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        self.body_poll.iter_mut().for_each(|poll| poll.handle_reply(reply, sources, effects));
    }

    /// Asks peers for what the next stripe lacks. Returns whether the worker can continue.
    fn complete_input(
        &mut self,
        log: &Log,
        fetcher: &mut StripeFetcher,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> bool {
        let Some(worker) = &mut self.worker else { return false };
        match &mut worker.input {
            Input::None | Input::Unavailable { .. } => true,
            Input::SealedStripe(position) => {
                if let Some(stripe) = fetcher.request_stripe(*position) {
                    // A body that one generation has omitted stays omitted.
                    let stubs = stripe.entries.iter().filter(|entry| entry.is_stub());
                    worker.omitted_positions = stubs.map(|entry| entry.position).collect();
                    worker.input = Input::Entries(stripe.entries.clone(), Vec::new());
                    return true;
                }
                let deadline = *self.stripe_deadline.get_or_insert(effects.now + STRIPE_TIMEOUT);
                let is_lost = fetcher.is_stripe_lost(*position);
                let has_expired = is_lost
                    || (effects.check_deadline(deadline)
                        && fetcher.check_inactivity(*position, STRIPE_TIMEOUT, effects));
                if has_expired {
                    worker.input = Input::Unavailable { is_lost };
                }
                has_expired
            }
            Input::Entries(entries, stubs) => {
                if !stubs.is_empty() {
                    let stubs = std::mem::take(stubs);
                    self.body_poll = Some(self.omission_rule.create_poll(stubs, log, sources));
                }
                if let Some(mut poll) = self.body_poll.take_if(|it| it.poll(sources, effects)) {
                    worker.omitted_positions =
                        self.omission_rule.select_positions(&mut poll, (log, sources), effects.now);
                    for entry in poll.take_found_entries() {
                        let index = (entry.position.0 - entries[0].position.0) as usize;
                        entries[index] = entry;
                    }
                }
                self.body_poll.is_none()
            }
        }
    }

    /// Starts the next job, if one is due.
    pub fn poll(
        &mut self,
        (log, sealer_revision): (&Log, u64),
        fetcher: &mut StripeFetcher,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let Some(control_state) = log.control.get_state() else { return };
        let enacted_count = control_state.get_orders().count_enacted_targets();
        if enacted_count == 0 || !self.complete_input(log, fetcher, sources, effects) {
            return;
        }
        let goal = Goal { control_state: control_state.clone(), member_id: self.member_id };
        if let Some(worker) = self.worker.as_mut().filter(|worker| !worker.has_tasks()) {
            worker.is_review_requested =
                self.omission_rule.poll_dispute(control_state, &worker.attested_seals, effects);
            let is_review_due =
                worker.is_review_requested || is_withdrawal_counted(&worker.attested_seals, &goal);
            let key = Some(PlanKey {
                number: control_state.get_configuration().number,
                enacted_count,
                seal_count: control_state.get_seals().get_seal_count(),
                sealer_revision,
                store_revision: worker.get_store_revision(),
            });
            if self.plan_key == key
                && !is_review_due
                && !self.retry_at.is_some_and(|it| effects.check_deadline(it))
            {
                return;
            }
            (self.plan_key, self.retry_at) = (key, None);
        }
        if let Some(worker) = self.worker.take() {
            effects.start_job(Work::Resealing(ResealingJob { worker, goal }));
        }
    }
}
