//! Combines the replies to one query into a page that omits no match.
//!
//! No proof covers an omission. So a range of positions counts once `f + 1` servers, or all listed
//! ones, have examined it, or once one server has sent every entry in it.

use super::{EntryQuery, Matches};
use crate::FederationClient;
use rampart_types::api::{
    EntryFilter, FeedCursor, Label, MAX_PAGE_ENTRY_COUNT, MatchTree, Order, ServerState,
};
use rampart_types::{Checkpoint, Entry, Position};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A page that advances by fewer positions, while some server offers more, is worth another request.
/// A scan can reach as many.
const MIN_ADVANCE: u64 = MAX_PAGE_ENTRY_COUNT;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestKind {
    /// The entries that match the filter.
    Matches,
    /// Only their positions, which the server does not prove.
    Positions,
    /// Every entry, whatever the filter.
    Scan,
}

/// One server's page, whose entries and checkpoint are verified.
pub(super) struct MatchReply {
    pub server_index: usize,
    pub kind: RequestKind,
    pub label: Label,
    /// The first position that it has examined.
    pub from: Position,
    /// Its `is_complete` is that server's claim.
    pub matches: Matches,
    /// The matches of a reply without entries.
    pub unproven_positions: Vec<Position>,
    pub checkpoint: Option<Checkpoint>,
    pub tree: MatchTree,
    /// Whether its entries have reached the request's `max_bytes`.
    pub is_full: bool,
    /// The `max_bytes` and the duration of its request.
    pub transfer: (usize, Duration),
}

impl MatchReply {
    pub fn count_positions(&self) -> u64 {
        self.from.0.abs_diff(self.matches.next.0)
    }

    /// Counts the examined positions before the first match whose entry none of `replies` has.
    pub fn count_proven_positions(&self, replies: &[MatchReply]) -> u64 {
        let is_proven = |position: &Position| {
            let distance = self.from.0.abs_diff(position.0);
            replies.iter().any(|reply| {
                let entries = &reply.matches.entries;
                let index =
                    entries.partition_point(|it| self.from.0.abs_diff(it.position.0) < distance);
                entries.get(index).is_some_and(|it| it.position == *position)
            })
        };
        let positions = self.unproven_positions.iter().filter(|it| !is_proven(it));
        positions.map(|it| self.from.0.abs_diff(it.0)).fold(self.count_positions(), u64::min)
    }
}

/// The part of the replies that needs no trust in any one server.
pub(super) struct CoveredPage {
    /// Its `is_complete` only means that a reply has ended the query at `next`.
    pub matches: Matches,
    /// The cursor at the position of its last entry.
    pub entry_cursor: Option<FeedCursor>,
    pub position_count: u64,
    /// The number of witnesses that it has required.
    pub witness_count: usize,
    /// Whether a further reply would add little.
    pub is_sufficient: bool,
    /// Whether it exceeds what the witnesses have examined.
    pub is_scanned: bool,
    pub has_current_reply: bool,
    /// A server that has sent entries for all of it, and its checkpoint if that is the cursor's.
    pub source: (usize, Option<Checkpoint>),
    /// The `max_bytes` and the duration of the request to `source`.
    pub transfer: (usize, Duration),
    /// The servers that have examined under half as many positions as another, without filling their pages.
    pub short_indexes: Vec<usize>,
}

/// Returns the largest count that the filtered replies of `witness_count` distinct servers reach.
pub(super) fn select_witnessed_count<'a>(
    counts: impl Iterator<Item = (&'a MatchReply, u64)>,
    witness_count: usize,
) -> Option<u64> {
    let mut server_counts = BTreeMap::<usize, u64>::new();
    for (reply, count) in counts.filter(|it| it.0.kind != RequestKind::Scan) {
        let max_count = server_counts.entry(reply.server_index).or_default();
        *max_count = count.max(*max_count);
    }
    let mut counts = Vec::from_iter(server_counts.into_values());
    counts.sort_unstable();
    counts.into_iter().rev().nth(witness_count - 1)
}

/// Returns the longest page that `replies` cover, unless that is empty before `known_position`.
pub(super) fn combine_replies(
    client: &FederationClient,
    query: &EntryQuery,
    replies: &[MatchReply],
    known_position: Position,
) -> Option<CoveredPage> {
    let (from, witness_count) = (replies.first()?.from, client.count_witnesses());
    // Only a reply with entries is checked against the cursor, so no page exceeds them.
    let entry_replies = replies.iter().filter(|it| it.kind != RequestKind::Positions);
    let longest_reply = entry_replies.clone().rev().max_by_key(|it| it.count_positions())?;
    let counts = replies.iter().map(|it| (it, it.count_proven_positions(replies)));
    let witnessed_count = select_witnessed_count(counts, witness_count);
    let scans = replies.iter().filter(|it| it.kind == RequestKind::Scan);
    let scanned_count = scans.map(MatchReply::count_positions).max();
    let mut count = scanned_count.max(witnessed_count)?.min(longest_reply.count_positions());

    // For each distance from `from`: the entry, with its body if any reply has it, and its senders.
    let mut candidates = BTreeMap::<u64, (&Entry, BTreeSet<usize>)>::new();
    for reply in replies {
        for entry in &reply.matches.entries {
            let distance = from.0.abs_diff(entry.position.0);
            let (known, senders) = candidates.entry(distance).or_insert((entry, BTreeSet::new()));
            *known = if known.is_stub() { entry } else { known };
            senders.insert(reply.server_index);
        }
    }
    let policy = client.get_verifier().get_body_policy();
    let header_filter = EntryFilter { body_prefix: Vec::new(), ..query.filter.clone() };
    let mut entries = Vec::new();
    for (distance, (entry, senders)) in candidates.range(..count) {
        let is_withheld = senders.len() < witness_count
            && header_filter.matches(entry)
            && client.is_unexplained(&policy, entry);
        let is_match = query.filter.matches(entry);
        if is_withheld || is_match && entries.len() == query.limit {
            count = *distance;
            break;
        }
        entries.extend(is_match.then(|| (*entry).clone()));
    }

    let is_ascending = query.order == Order::Ascending;
    let next = if is_ascending { from + count } else { from - count };
    let is_complete = replies.iter().any(|it| it.matches.next == next && it.matches.is_complete);
    let is_known_end = is_complete && (query.is_past_last_position(next) || next > known_position);
    let max_count = replies.iter().map(MatchReply::count_positions).max()?;
    if count == 0 && !(is_known_end && max_count == 0) {
        return None;
    }
    let compute_cursor = |it: Checkpoint| {
        let epoch = it.commit_index.get_epoch();
        FeedCursor::new(&client.get_federation().id, it.log_size, epoch, it.log_root)
    };
    let entry_cursor = entries.last().and_then(|&Entry { position, .. }| {
        replies.iter().find_map(|it| {
            let (log_root, checkpoint) = (it.tree.compute_root(position)?, it.checkpoint?);
            Some(compute_cursor(Checkpoint { log_size: position, log_root, ..checkpoint }))
        })
    });
    let full_reply = entry_replies.clone().find(|it| it.is_full && it.count_positions() == count);
    let source = full_reply.unwrap_or(longest_reply);
    let short_replies = replies.iter().filter(|it| {
        it.kind != RequestKind::Scan && !it.is_full && 2 * it.count_positions() < max_count
    });
    let cursors = entry_replies.filter_map(|it| it.checkpoint).map(compute_cursor);
    let cursor = query.cursor.into_iter().chain(cursors).max_by_key(FeedCursor::get_position);
    let cursor_checkpoint = source.checkpoint.filter(|it| Some(compute_cursor(*it)) == cursor);
    Some(CoveredPage {
        entry_cursor,
        position_count: count,
        witness_count,
        is_sufficient: is_known_end
            || entries.len() == query.limit
            || full_reply.is_some()
            || count >= max_count.min(MIN_ADVANCE),
        is_scanned: scanned_count > witnessed_count,
        has_current_reply: replies.iter().any(|it| it.label.state == ServerState::Current),
        source: (source.server_index, cursor_checkpoint),
        transfer: source.transfer,
        short_indexes: short_replies.map(|it| it.server_index).collect(),
        matches: Matches { entries, next, is_complete, cursor },
    })
}
