//! A queue that serves all connections at equal cost (weighted fair queueing).

use super::shares::{ConnectionId, ConnectionMap};
use std::collections::{BTreeMap, BTreeSet};

/// An item's virtual finish time, and its sequence number.
type ItemKey = (u64, u64);

/// Orders items by virtual finish time. Cheap items and those of quiet connections come first.
pub(super) struct FairQueue<T> {
    items: BTreeMap<ItemKey, QueuedItem<T>>,
    backlogs: ConnectionMap<Backlog>,
    /// Orders `backlogs` by length. It exists from a call of `pop_from_longest` until the queue is empty.
    length_index: Option<BTreeSet<(Backlog, ConnectionId)>>,
    /// The cost that a connection with a permanent backlog has been served.
    virtual_time: u64,
    arrival_count: u64,
    total_cost: u64,
}

/// The queued items of one connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Backlog {
    cost: u64,
    last_key: ItemKey,
}

struct QueuedItem<T> {
    value: T,
    connection_id: ConnectionId,
    cost: u64,
    /// The key of the connection's previous item.
    previous_key: ItemKey,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (items, backlogs) = Default::default();
        Self {
            items,
            backlogs,
            length_index: None,
            virtual_time: 0,
            arrival_count: 0,
            total_cost: 0,
        }
    }
}

impl<T> FairQueue<T> {
    /// Returns the cost of all queued items, each of which costs at least 1.
    pub fn get_total_cost(&self) -> usize {
        self.total_cost as usize
    }

    pub fn push(&mut self, connection_id: ConnectionId, cost: usize, value: T) {
        let empty_backlog = Backlog { cost: 0, last_key: (self.virtual_time, 0) };
        let mut backlog = self.backlogs.get(&connection_id).copied().unwrap_or(empty_backlog);
        let (cost, previous_key) = (cost.max(1) as u64, backlog.last_key);
        self.arrival_count += 1;
        self.total_cost += cost;
        backlog.cost += cost;
        backlog.last_key = (previous_key.0 + cost, self.arrival_count);
        self.items
            .insert(backlog.last_key, QueuedItem { value, connection_id, cost, previous_key });
        self.store_backlog(connection_id, backlog);
    }

    /// Removes the item that is served next.
    pub fn pop_first(&mut self) -> Option<T> {
        let ((finish_time, _), item) = self.items.pop_first()?;
        let fair_time = self.virtual_time + item.cost.div_ceil(self.backlogs.len() as u64);
        self.virtual_time = fair_time.min(finish_time);
        let backlog = self.backlogs[&item.connection_id];
        Some(self.complete_removal(item, backlog))
    }

    /// Removes the newest item of the connection with the most queued cost.
    pub fn pop_from_longest(&mut self) -> Option<T> {
        let build_index = || self.backlogs.iter().map(|(id, backlog)| (*backlog, *id)).collect();
        let (backlog, _) = *self.length_index.get_or_insert_with(build_index).last()?;
        let item = self.items.remove(&backlog.last_key).expect("a backlog's last item is queued");
        let backlog = Backlog { last_key: item.previous_key, ..backlog };
        Some(self.complete_removal(item, backlog))
    }

    fn complete_removal(&mut self, item: QueuedItem<T>, mut backlog: Backlog) -> T {
        self.total_cost -= item.cost;
        backlog.cost -= item.cost;
        self.store_backlog(item.connection_id, backlog);
        self.length_index.take_if(|index| index.is_empty());
        item.value
    }

    /// Replaces the backlog of the connection `id`, or removes it if `backlog` is empty.
    fn store_backlog(&mut self, id: ConnectionId, backlog: Backlog) {
        let previous_backlog = match backlog.cost {
            0 => self.backlogs.remove(&id),
            _ => self.backlogs.insert(id, backlog),
        };
        let Some(index) = &mut self.length_index else { return };
        if let Some(previous_backlog) = previous_backlog {
            index.remove(&(previous_backlog, id));
        }
        if backlog.cost > 0 {
            index.insert((backlog, id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_connection_and_a_costly_item_are_served_last_and_dropped_first() {
        let mut queue = FairQueue::default();
        let items = [(0, 9, "costly"), (1, 2, "busy 1"), (1, 2, "busy 2"), (1, 2, "busy 3")];
        for (connection_index, cost, name) in items {
            queue.push(ConnectionId(connection_index), cost, name);
        }
        assert_eq!(queue.pop_first(), Some("busy 1"));
        queue.push(ConnectionId(2), 1, "quiet");
        assert_eq!([(); 2].map(|()| queue.pop_from_longest()), [Some("costly"), Some("busy 3")]);
        assert_eq!([(); 2].map(|()| queue.pop_first()), [Some("quiet"), Some("busy 2")]);
        assert!(queue.get_total_cost() == 0 && queue.backlogs.is_empty());
    }

    #[test]
    fn a_cheap_item_passes_costly_ones_that_arrived_together_but_cannot_starve_them() {
        let mut queue = FairQueue::default();
        (0..16).for_each(|index| queue.push(ConnectionId(index), 100, "costly"));
        queue.pop_first();
        let cheap_count = (16..).position(|index| {
            queue.push(ConnectionId(index), 1, "cheap");
            queue.pop_first() == Some("costly")
        });
        assert!((50..100).contains(&cheap_count.unwrap()), "{cheap_count:?}");
    }
}
