//! The clients of the wide-area model, which submit an event to further servers as the real ones do.

use super::simulation::Action;
use super::{Simulation, workload::Obligation};
use rampart_client::HEDGE_STEP_COUNT;
use rampart_types::{ServerIndex, ServerSet, VerifiedEvent};
use std::time::Duration;

/// The period of [`Simulation::retry_open_events`].
const RETRY_PERIOD: Duration = Duration::from_millis(100);
/// The time without a receipt after which further servers get an event.
const HEDGE_DELAY: Duration = Duration::from_secs(5);

/// An admitted event without a receipt.
pub(super) struct OpenEvent {
    event: VerifiedEvent,
    submitted_at: Duration,
    first_server: ServerIndex,
    /// The servers that have admitted it and not crashed.
    holders: ServerSet,
    /// When the number of further servers next doubles, and those that have refused are asked again.
    hedge_at: Duration,
    hedge_count: usize,
}

impl Simulation {
    /// Like [`Self::submit_event`], and follows an admitted event until it has a receipt.
    pub(super) fn submit_with_failover(&mut self, server: ServerIndex) -> Option<VerifiedEvent> {
        let (event, submitted_at) = (self.submit_event(server)?, self.get_time());
        if self.workload.open_events.is_empty() {
            self.queue.push(submitted_at + RETRY_PERIOD, Action::RetryOpenEvents);
        }
        self.workload.open_events.push(OpenEvent {
            event: event.clone(),
            submitted_at,
            first_server: server,
            holders: [server].into_iter().collect(),
            hedge_at: submitted_at + HEDGE_DELAY,
            hedge_count: 0,
        });
        Some(event)
    }

    /// Submits the events without a receipt to further servers, after a crash or the hedge delay.
    pub(super) fn retry_open_events(&mut self) {
        let mut open_events = std::mem::take(&mut self.workload.open_events);
        open_events.retain_mut(|open| self.retry_event(open));
        if !open_events.is_empty() {
            self.queue.push(self.get_time() + RETRY_PERIOD, Action::RetryOpenEvents);
        }
        self.workload.open_events = open_events;
    }

    /// Returns false once a server that the client has asked serves the event.
    fn retry_event(&mut self, open: &mut OpenEvent) -> bool {
        let position = self.checker.find_position(&open.event.get_id());
        let is_served = |simulation: &Self, server| {
            let size = simulation.get_view(server).map(|view| view.get_served_size());
            position.is_some() && size >= position
        };
        open.holders = open.holders.iter().filter(|it| self.get_view(*it).is_some()).collect();
        if open.holders.iter().any(|server| is_served(self, server)) {
            return false;
        }
        let successors = self.iter_successors(open.first_server);
        let servers: Vec<_> = if open.holders.is_empty() {
            successors.filter(|it| self.is_admitting(*it)).take(1).collect()
        } else if self.get_time() >= open.hedge_at {
            open.hedge_at = self.get_time() + HEDGE_DELAY / HEDGE_STEP_COUNT;
            open.hedge_count =
                (2 * open.hedge_count + 1).min(self.scenario.load.hedge_server_count);
            successors.take(open.hedge_count).collect()
        } else {
            return true;
        };
        let has_receipt = servers.iter().any(|server| is_served(self, *server));
        for server in servers {
            if !is_served(self, server)
                && self.is_admitting(server)
                && !open.holders.contains(server)
            {
                self.push_event(server, open.event.clone());
                if open.holders.is_empty() {
                    let (event, submitted_at) = (open.event.clone(), open.submitted_at);
                    self.workload.obligations.push(Obligation { server, event, submitted_at });
                }
                open.holders.insert(server);
            }
        }
        !has_receipt
    }

    /// Iterates over the running honest servers after `server`, in the cyclic order of indexes.
    fn iter_successors(&self, server: ServerIndex) -> impl Iterator<Item = ServerIndex> {
        let count = self.servers.len();
        let indexes = (1..count).map(move |offset| (server.as_usize() + offset) % count);
        (indexes.map(|index| ServerIndex(index as u16)))
            .filter(|it| !self.scenario.liars.contains_key(it) && self.get_view(*it).is_some())
    }
}
