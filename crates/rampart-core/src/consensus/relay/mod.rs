//! Forwarding of events between an origin, whose clients exceed its batches, and its relays (B6).

mod forward;
mod forwarder;
mod relay_table;
mod reservations;

use crate::consensus::common::{Effects, ForwardHeader, View};
use crate::consensus::mempool::Mempool;
use crate::protocol::ConsensusMessage;
use rampart_types::{Committee, EVENT_OVERHEAD_BYTES, MAX_EVENT_BYTES};
use relay_table::FORWARDS_PER_ROUND;
use reservations::Reservations;

pub use forwarder::{Forwarder, OriginMode};

/// Decides which of its peers' forwards this server proposes.
pub struct Relay {
    reservations: Reservations,
}

impl Relay {
    /// Starts without reservations.
    pub fn new(committee: Committee) -> Self {
        Self { reservations: Reservations::new(committee) }
    }

    /// Reserves a part of the next batch for a forward, or refuses it at once.
    pub fn try_accept_forward(
        &mut self,
        view: &View,
        effects: &mut Effects,
        mempool: &mut Mempool,
        header: ForwardHeader,
        may_propose: bool,
    ) -> bool {
        let ForwardHeader { origin, forward_id, size, .. } = header;
        let bytes_per_second = mempool.get_bytes_per_second();
        // No honest origin sends more.
        let max_bytes = (view.context.federation.get_max_batch_bytes() / FORWARDS_PER_ROUND)
            .max(MAX_EVENT_BYTES);
        let mut is_excess = may_propose;
        let try_accept = |priority| {
            is_excess = false;
            size <= max_bytes && mempool.try_reserve_relayed(view, header, priority)
        };
        let is_accepted = may_propose
            && size >= EVENT_OVERHEAD_BYTES
            && self.reservations.offer_forward(
                view.now,
                bytes_per_second,
                (origin, size),
                try_accept,
            );
        if is_accepted {
            effects.counters.relayed_bytes += size as u64;
        } else {
            effects.counters.excess_forward_count += u64::from(is_excess);
            effects.counters.unfit_forward_count += u64::from(!is_excess);
            effects.send(origin, ConsensusMessage::ForwardRefused { forward_id });
        }
        is_accepted
    }
}
