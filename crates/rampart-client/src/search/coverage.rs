//! Combines the replies to one query into a page that omits no match.
//!
//! No proof covers an omission. So a range of positions counts once `f + 1` servers, or all listed
//! ones, have examined it, or once one server has sent every entry in it.

use super::{EntryQuery, Matches};
use crate::FederationClient;
use rampart_types::api::{EntryFilter, FeedCursor, Order};
use rampart_types::{Checkpoint, Entry, Position};
use std::collections::{BTreeMap, BTreeSet};

/// A page that advances by fewer positions, while some server offers more, is worth another request.
const MIN_ADVANCE: u64 = 1000;

/// One server's verified page.
pub(super) struct MatchReply {
    pub server_index: usize,
    /// The first position that it has examined.
    pub from: Position,
    /// Its `is_complete` is that server's claim.
    pub matches: Matches,
    pub checkpoint: Option<Checkpoint>,
    /// Whether it has every entry up to `next`, whatever the filter.
    pub is_unfiltered: bool,
}

impl MatchReply {
    fn count_positions(&self) -> u64 {
        self.from.0.abs_diff(self.matches.next.0)
    }
}

/// The part of the replies that needs no trust in any one server.
pub(super) struct CoveredPage {
    /// Its `is_complete` only means that a reply has ended the query at `next`.
    pub matches: Matches,
    /// Whether a further reply would add little.
    pub is_sufficient: bool,
    /// Whether some reply has ended the query, at `next` or later.
    pub has_complete_reply: bool,
    /// The servers that have examined all of it.
    pub server_indexes: BTreeSet<usize>,
}

/// Returns the longest page that `replies` cover, unless that is empty before `known_position`.
pub(super) fn combine_replies(
    client: &FederationClient,
    query: &EntryQuery,
    replies: &[MatchReply],
    known_position: Position,
) -> Option<CoveredPage> {
    let (from, witness_count) = (replies.first()?.from, client.count_witnesses());
    let mut counts: Vec<_> =
        replies.iter().filter(|it| !it.is_unfiltered).map(MatchReply::count_positions).collect();
    counts.sort_unstable();
    let witnessed_count = counts.iter().rev().nth(witness_count - 1).copied();
    let scans = replies.iter().filter(|it| it.is_unfiltered);
    let mut count = scans.map(MatchReply::count_positions).max().max(witnessed_count)?;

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
    let checkpoint = replies.iter().filter_map(|it| it.checkpoint).max_by_key(|it| it.log_size);
    let cursor = checkpoint.map(|it| {
        let epoch = it.commit_index.get_epoch();
        FeedCursor::new(&client.get_federation().id, it.log_size, epoch, it.log_root)
    });
    let cursor = query.cursor.into_iter().chain(cursor).max_by_key(FeedCursor::get_position);
    let covering_replies = replies.iter().filter(|it| it.count_positions() >= count);
    Some(CoveredPage {
        is_sufficient: is_known_end
            || entries.len() == query.limit
            || count >= max_count.min(MIN_ADVANCE),
        has_complete_reply: replies.iter().any(|it| it.matches.is_complete),
        server_indexes: covering_replies.map(|it| it.server_index).collect(),
        matches: Matches { entries, next, is_complete, cursor },
    })
}
