//! Carries the outcomes of one request's events to that request.
//!
//! Thousands of requests wait at a time, so none is in the CPU cache. The channel is therefore one
//! small allocation, and wakes its request only for what that request awaits.

use super::pending::Outcome;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};

#[derive(Default)]
struct ChannelState {
    /// With the index of each event in its request.
    outcomes: Vec<(u16, Outcome)>,
    /// The number of events whose outcome has not been sent.
    remaining_count: usize,
    is_checked: bool,
    /// Whether the request should not wait for the remaining outcomes.
    is_wait_ended: bool,
    outcome_waker: Option<Waker>,
    check_waker: Option<Waker>,
}

/// Sends at most one outcome for each event. It does nothing once the request has ended.
#[derive(Clone, Default)]
pub(super) struct OutcomeSender(Weak<Mutex<ChannelState>>);

/// The request's end of the channel.
pub(super) struct OutcomeChannel(Arc<Mutex<ChannelState>>);

impl OutcomeSender {
    pub fn send_outcome(&self, event_index: u16, outcome: Outcome) {
        self.send_outcomes(&[(event_index, outcome)]);
    }

    fn send_outcomes(&self, outcomes: &[(u16, Outcome)]) {
        self.update_state(|state| {
            state.outcomes.extend_from_slice(outcomes);
            state.remaining_count -= outcomes.len();
            state.outcome_waker.take()
        });
    }

    /// Signals that each event is pending or has its outcome.
    pub fn complete_checks(&self) {
        self.update_state(|state| {
            state.is_checked = true;
            state.check_waker.take()
        });
    }

    /// Makes the request answer as at its deadline.
    pub fn end_wait(&self) {
        self.update_state(|state| {
            state.is_wait_ended = true;
            state.outcome_waker.take()
        });
    }

    pub fn is_closed(&self) -> bool {
        self.0.strong_count() == 0
    }

    fn update_state(&self, update: impl FnOnce(&mut ChannelState) -> Option<Waker>) {
        if let Some(waker) = self.0.upgrade().and_then(|state| update(&mut state.lock())) {
            waker.wake();
        }
    }
}

/// Sends consecutive outcomes of one request together, so that they wake it once and share a proof.
#[derive(Default)]
pub(super) struct OutcomeBatch {
    sender: OutcomeSender,
    outcomes: Vec<(u16, Outcome)>,
}

impl OutcomeBatch {
    /// Queues an outcome, and first sends those of any other request.
    pub fn add_outcome(&mut self, sender: &OutcomeSender, event_index: u16, outcome: Outcome) {
        if !self.sender.0.ptr_eq(&sender.0) {
            self.send_outcomes();
            self.sender = sender.clone();
        }
        self.outcomes.push((event_index, outcome));
    }

    pub fn send_outcomes(&mut self) {
        self.sender.send_outcomes(&self.outcomes);
        self.outcomes.clear();
    }
}

impl OutcomeChannel {
    pub fn new(event_count: usize) -> Self {
        Self(Arc::new(ChannelState { remaining_count: event_count, ..Default::default() }.into()))
    }

    pub fn create_sender(&self) -> OutcomeSender {
        OutcomeSender(Arc::downgrade(&self.0))
    }

    /// Waits until each event is pending or has its outcome.
    pub fn wait_for_checks(&self) -> impl Future<Output = ()> {
        self.wait_until(|state| state.is_checked, |state| &mut state.check_waker)
    }

    /// Waits until there are outcomes to take, all have been taken, or the wait is ended.
    pub fn wait_for_outcomes(&self) -> impl Future<Output = ()> {
        self.wait_until(
            |state| !state.outcomes.is_empty() || state.remaining_count == 0 || state.is_wait_ended,
            |state| &mut state.outcome_waker,
        )
    }

    /// Returns the outcomes that have arrived since the last call.
    pub fn take_outcomes(&self) -> Vec<(u16, Outcome)> {
        std::mem::take(&mut self.0.lock().outcomes)
    }

    fn wait_until(
        &self,
        is_ready: fn(&ChannelState) -> bool,
        select_waker: fn(&mut ChannelState) -> &mut Option<Waker>,
    ) -> impl Future<Output = ()> {
        std::future::poll_fn(move |context| {
            let mut state = self.0.lock();
            if is_ready(&state) {
                return Poll::Ready(());
            }
            *select_waker(&mut state) = Some(context.waker().clone());
            Poll::Pending
        })
    }
}
