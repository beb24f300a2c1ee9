//! The input queue of one thread.

use crate::read_clock;
use parking_lot::{Condvar, Mutex};
use rampart_core::Timestamp;
use std::time::Duration;

/// Condition variables do not count suspend, so a long wait is split to re-read the clock.
const MAX_WAIT: Duration = Duration::from_secs(10);

/// A queue whose one consumer takes all items at once. Each producer bounds its own items.
pub(crate) struct Mailbox<T> {
    /// `None` once the mailbox is closed.
    queue: Mutex<Option<Queue<T>>>,
    changed: Condvar,
}

struct Queue<T> {
    items: Vec<T>,
    /// When the oldest of `items` was pushed.
    filled_at: Timestamp,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let queue = Queue { items: Vec::new(), filled_at: Timestamp::ZERO };
        Self { queue: Mutex::new(Some(queue)), changed: Condvar::new() }
    }
}

impl<T> Mailbox<T> {
    /// Appends `item`, or drops it if the mailbox is closed.
    pub fn push(&self, item: T) {
        self.extend([item]);
    }

    /// Appends `new_items` with at most one wake-up, or drops them if the mailbox is closed.
    pub fn extend(&self, new_items: impl IntoIterator<Item = T>) {
        let has_items = self.queue.lock().as_mut().is_some_and(|queue| {
            if queue.items.is_empty() {
                queue.filled_at = read_clock();
            }
            queue.items.extend(new_items);
            !queue.items.is_empty()
        });
        if has_items {
            self.changed.notify_one();
        }
    }

    /// Waits for an item or `deadline`, and takes all items. Returns `None` once closed.
    pub fn take_all(&self, deadline: Timestamp) -> Option<Vec<T>> {
        self.take_all_with_due_time(deadline).map(|(items, _)| items)
    }

    /// Like [`Self::take_all`]. Also returns when a consumer with a free core would have woken.
    pub fn take_all_with_due_time(&self, deadline: Timestamp) -> Option<(Vec<T>, Timestamp)> {
        let mut guard = self.queue.lock();
        while guard.as_ref()?.items.is_empty() {
            let timeout = deadline.saturating_sub(read_clock());
            if timeout.is_zero() {
                break;
            }
            self.changed.wait_for(&mut guard, timeout.min(MAX_WAIT));
        }
        let queue = guard.as_mut()?;
        let due_at = if queue.items.is_empty() { deadline } else { deadline.min(queue.filled_at) };
        Some((std::mem::take(&mut queue.items), due_at))
    }

    /// Drops all present and future items, and wakes the consumer.
    pub fn close(&self) {
        let dropped_items = self.queue.lock().take();
        self.changed.notify_one();
        drop(dropped_items);
    }

    /// Returns whether [`Self::close`] has been called.
    pub fn is_closed(&self) -> bool {
        self.queue.lock().is_none()
    }

    /// Returns the number of waiting items.
    pub fn get_length(&self) -> usize {
        self.queue.lock().as_ref().map_or(0, |queue| queue.items.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_due_time_is_the_earlier_of_the_first_push_and_the_deadline() {
        let (mailbox, started_at) = (Mailbox::default(), read_clock());
        mailbox.push(1);
        let pushed_at = read_clock();
        std::thread::sleep(Duration::from_millis(1));
        mailbox.push(2);
        let (items, due_at) = mailbox.take_all_with_due_time(Timestamp::MAX).unwrap();
        assert_eq!(items, [1, 2]);
        assert!((started_at..=pushed_at).contains(&due_at));

        assert_eq!(mailbox.take_all_with_due_time(pushed_at), Some((vec![], pushed_at)));
        mailbox.push(3);
        assert_eq!(mailbox.take_all_with_due_time(pushed_at), Some((vec![3], pushed_at)));
    }
}
