//! Lets a read that continues at `next` notice a rollback, although its caller passes no cursor.

use super::{EntryQuery, Matches};
use rampart_types::Position;
use rampart_types::api::{EntryFilter, FeedCursor, Order};
use std::{collections::VecDeque, sync::Mutex};

const MAX_CURSOR_COUNT: usize = 4096;

/// What consecutive ascending reads have returned. It is still right if the log extends `cursor`,
/// and has no match from `gap_start` up to their `next`.
#[derive(Clone, Copy)]
pub(super) struct ReturnedPrefix {
    /// That of the last returned entry. Without one, the caller's.
    pub cursor: Option<FeedCursor>,
    pub gap_start: Position,
}

struct RecentRead {
    next: Position,
    filter: EntryFilter,
    cursor: FeedCursor,
    prefix: ReturnedPrefix,
}

/// The cursors of a client's latest ascending pages by `next` and filter, the newest first.
#[derive(Default)]
pub(crate) struct RecentCursors(Mutex<VecDeque<RecentRead>>);

impl RecentCursors {
    /// Returns the cursor and the prefix of the page that `query` continues.
    pub(super) fn find_cursor(&self, query: &EntryQuery) -> Option<(FeedCursor, ReturnedPrefix)> {
        let from = query.from.filter(|_| query.order == Order::Ascending)?;
        let reads = self.0.lock().expect("no holder panics");
        reads
            .iter()
            .find(|it| it.next == from && it.filter == query.filter)
            .map(|it| (it.cursor, it.prefix))
    }

    pub(super) fn record_page(&self, query: &EntryQuery, page: &Matches, prefix: ReturnedPrefix) {
        // Position 1 continues no entry, and is where a caller starts again after a rollback.
        if let (Order::Ascending, Position(2..), Some(cursor)) =
            (query.order, page.next, page.cursor)
        {
            let mut reads = self.0.lock().expect("no holder panics");
            let index =
                reads.iter().position(|it| it.next == page.next && it.filter == query.filter);
            let other_prefix = index.and_then(|it| reads.remove(it)).map(|it| it.prefix);
            // This read says nothing about the earlier matches of another one that has the same `next`.
            let is_partial = prefix.cursor.is_none() && prefix.gap_start > Position(1);
            let prefix = other_prefix
                .filter(|it| is_partial && it.gap_start <= prefix.gap_start)
                .unwrap_or(prefix);
            reads.truncate(MAX_CURSOR_COUNT - 1);
            reads.push_front(RecentRead {
                next: page.next,
                filter: query.filter.clone(),
                cursor,
                prefix,
            });
        }
    }
}
