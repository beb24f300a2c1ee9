//! Connects the mempool, the forwarder and the relay to the other components.

use super::Consensus;
use crate::consensus::common::{Admission, ConsensusOutput, ForwardHeader};
use crate::consensus::relay::OriginMode;
use crate::protocol::{LedgerRequest, Payload};
use rampart_types::{Batch, Event, EventId, Position, ServerIndex, ServerSet, VerifiedEvent};
use std::{collections::BTreeSet, sync::Arc};

impl Consensus {
    pub(super) fn submit_events(&mut self, events: Vec<VerifiedEvent>) {
        if self.is_serving_by_download() {
            let copies = events.iter().map(|event| Event::clone(event)).collect();
            self.effects.push(ConsensusOutput::Ledger(LedgerRequest::FindSaved(copies)));
        }
        self.mempool.submit_events(&self.view, events);
    }

    pub(super) fn handle_forward(
        &mut self,
        origin: ServerIndex,
        forward_id: u64,
        age_ms: u16,
        events: Payload,
    ) {
        let header = ForwardHeader { origin, forward_id, age_ms, size: events.0.len() };
        let may_propose = self.may_propose() && self.get_admission() != Admission::Unavailable;
        let Self { view, effects, .. } = self;
        if self.relay.try_accept_forward(view, effects, &mut self.mempool, header, may_propose) {
            self.batches.verify_forward(view, header, events.0);
        }
    }

    /// Takes the verified `events` of an accepted forward, or `None` if one of them is invalid.
    pub(super) fn complete_forward(&mut self, header: ForwardHeader, events: Option<Arc<Batch>>) {
        if events.is_none() {
            self.effects.report_misbehaviour(header.origin, "invalid forwarded event");
        }
        self.mempool.complete_relayed(header.size, events.map(|batch| batch.bytes.clone()));
    }

    pub(super) fn forward_excess(&mut self) {
        let is_keeping_up = self.is_serving_by_download() && self.follower_mode.is_keeping_up();
        self.forwarder.set_mode(match (self.catch_up.is_following(), is_keeping_up) {
            (_, true) => OriginMode::Follower,
            (true, false) => OriginMode::CatchingUp,
            (false, false) => OriginMode::Voter,
        });
        let Self { view, effects, .. } = self;
        if let Some(rate) = self.link_rates.update_receiver_rate(view, effects) {
            self.batches.set_link_rate(view, rate);
        }
        self.mempool.set_link_rate(view, self.link_rates.find_quorum_rate(view));
        self.mempool.adjust_limits(view, effects, self.batches.get_unverified_bytes());
        // Only proposals update that set.
        let avoided = if is_keeping_up { ServerSet::EMPTY } else { self.proposer.get_avoided() };
        // In a general overload, forwards wait for verification at full relays, and come back late.
        let is_overload_general = !(is_keeping_up || self.catch_up.is_following())
            && self.mempool.is_congested()
            && self.mempool.are_batches_ordered(view)
            && self.load_meter.are_peers_congested();
        let avoided = if is_overload_general { view.get_other_servers() } else { avoided };
        self.forwarder.forward_excess(view, effects, &mut self.mempool, avoided);
        self.forwarder.await_batches(view, effects, &mut self.mempool);
        let (unproposed_bytes, late_bytes) = self.forwarder.count_unproposed_bytes();
        self.mempool.update_admission(view, unproposed_bytes, late_bytes);
    }

    /// Releases the own events among the downloaded `event_ids`, which no commit delivers, and those that
    /// have expired at `log_size`.
    pub(super) fn release_downloaded(&mut self, event_ids: Vec<EventId>, log_size: Position) {
        self.forwarder.await_batches(&self.view, &mut self.effects, &mut self.mempool);
        if !self.mempool.has_own_events() && !self.forwarder.is_busy() {
            return;
        }
        let ids = BTreeSet::from_iter(event_ids);
        let is_released = |event: &Event| {
            ids.contains(&event.get_id()) || event.get_header().expiry_position <= log_size
        };
        self.mempool.release_events(is_released);
        let byte_count = self.forwarder.release_events(is_released);
        self.mempool.observe_downloaded(byte_count);
    }

    pub(super) fn retry_late_forwards(&mut self) {
        let Self { view, effects, .. } = self;

        self.forwarder.retry_late_forwards(
            view,
            effects,
            &mut self.mempool,
            (self.stored.resume_state.round, self.proposer.get_avoided()),
            |round| self.batches.get_available(round),
        );
    }
}
