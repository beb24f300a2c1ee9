//! Lets a read that continues at `next` notice a rollback, although its caller passes no cursor.

use super::{EntryQuery, Matches};
use rampart_types::Position;
use rampart_types::api::{EntryFilter, FeedCursor, Order};
use std::{collections::VecDeque, sync::Mutex};

const MAX_CURSOR_COUNT: usize = 4096;

/// The cursors of a client's latest ascending pages by `next` and filter, the newest first.
#[derive(Default)]
pub(crate) struct RecentCursors(Mutex<VecDeque<(Position, EntryFilter, FeedCursor)>>);

impl RecentCursors {
    /// Returns the cursor of the page that `query` continues.
    pub fn find_cursor(&self, query: &EntryQuery) -> Option<FeedCursor> {
        let from = query.from.filter(|_| query.order == Order::Ascending)?;
        let cursors = self.0.lock().expect("no holder panics");
        cursors.iter().find(|it| it.0 == from && it.1 == query.filter).map(|it| it.2)
    }

    pub fn record_page(&self, query: &EntryQuery, page: &Matches) {
        // Position 1 continues no entry, and is where a caller starts again after a rollback.
        if let (Order::Ascending, Position(2..), Some(cursor)) =
            (query.order, page.next, page.cursor)
        {
            let mut cursors = self.0.lock().expect("no holder panics");
            cursors.retain(|it| it.0 != page.next || it.1 != query.filter);
            cursors.truncate(MAX_CURSOR_COUNT - 1);
            cursors.push_front((page.next, query.filter.clone(), cursor));
        }
    }
}
