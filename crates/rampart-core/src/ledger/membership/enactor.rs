//! Decides when this member submits the `enact` record of each due order (E4).

use crate::Timestamp;
use crate::ledger::control::ControlState;
use rampart_types::{
    ControlSummary, Day, Digest, ErasureTarget, MemberId, Position, Record, encode,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The limit on the orders whose records one member has in flight.
const MAX_SUBMITTED_COUNT: usize = 16;

/// Members wait by their rank in a hash order, so that the log rarely gets a second copy of a record.
#[derive(Default)]
pub(super) struct Enactor {
    /// The state and the day from which `due_orders` follow.
    observed: Option<(ControlSummary, Day)>,
    /// By position: when this member's turn starts, and the targets.
    due_orders: BTreeMap<Position, (Timestamp, Arc<[ErasureTarget]>)>,
}

impl Enactor {
    /// Follows the certified `state` on `day`. Returns whether any order is due.
    pub fn observe_state(
        &mut self,
        (state, day): (&ControlState, Day),
        own_id: MemberId,
        rank_delay: Duration,
        now: Timestamp,
    ) -> bool {
        if self.observed.replace((state.get_summary(), day)) != self.observed {
            let (configuration, mut previous) =
                (state.get_configuration(), std::mem::take(&mut self.due_orders));
            let orders = state.list_due_orders(day).into_iter();
            for order in orders.filter(|_| configuration.find_member(&own_id).is_some()) {
                let schedule_order = || {
                    let hash =
                        |id: MemberId| Digest::compute_blake3(&encode(&(order.position, id)));
                    let own_hash = hash(own_id);
                    let rank =
                        configuration.members.iter().filter(|it| hash(it.id) < own_hash).count();
                    (now + rank_delay * rank as u32, order.targets.clone())
                };
                let due_order = previous.remove(&order.position).unwrap_or_else(schedule_order);
                self.due_orders.insert(order.position, due_order);
            }
        }
        !self.due_orders.is_empty()
    }

    /// Returns the records whose turn has started.
    pub fn list_missing_records(&self, now: Timestamp) -> impl Iterator<Item = Record> {
        let mut orders: Vec<_> = self.due_orders.values().filter(|it| it.0 <= now).collect();
        // In a backlog, members then start with different orders.
        orders.sort_by_key(|(start_time, _)| *start_time);
        orders
            .into_iter()
            .take(MAX_SUBMITTED_COUNT)
            .map(|(_, targets)| Record::Enact(targets.to_vec()))
    }
}
