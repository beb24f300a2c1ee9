//! The boundary between live entries and history.

use rampart_types::Position;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// An entry is live for this long after it is served.
const LIVE_DURATION: Duration = Duration::from_secs(5);

/// The entries that were served within [`LIVE_DURATION`] of the latest block.
pub(super) struct LiveWindow {
    last_history_position: Position,
    /// The time and the last position of each live block, oldest first.
    blocks: VecDeque<(Instant, Position)>,
}

impl LiveWindow {
    /// Returns a window in which all entries up to `log_size` are history.
    pub fn new(log_size: Position) -> Self {
        Self { last_history_position: log_size, blocks: VecDeque::new() }
    }

    pub fn add_block(&mut self, log_size: Position, now: Instant) {
        self.blocks.push_back((now, log_size));
        while let Some((_, position)) =
            self.blocks.pop_front_if(|(served_at, _)| now - *served_at > LIVE_DURATION)
        {
            self.last_history_position = position;
        }
    }

    /// Returns whether `position` is live, or not served yet.
    pub fn is_live(&self, position: Position) -> bool {
        position > self.last_history_position
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_becomes_history_after_the_live_duration() {
        let (mut window, started_at) = (LiveWindow::new(Position(10)), Instant::now());
        let list_live = |window: &LiveWindow| [10, 20, 21].map(|at| window.is_live(Position(at)));
        window.add_block(Position(20), started_at);
        window.add_block(Position(30), started_at + LIVE_DURATION);
        assert_eq!(list_live(&window), [false, true, true]);
        window.add_block(Position(30), started_at + 2 * LIVE_DURATION);
        assert_eq!(list_live(&window), [false, false, true]);
    }
}
