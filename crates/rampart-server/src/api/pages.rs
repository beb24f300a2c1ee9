//! `GET /v1/entries`: pages of consecutive entries, and of those that match a filter.

use super::entry_query::EntryQuery;
use super::reply::{self, ApiResult, JSON_MEDIA_TYPE};
use super::request::{self, Request, RequestHead};
use super::shares::{Lease, RequestClass};
use super::{Api, snapshot::Snapshot};
use rampart_core::ledger::StoreError;
use rampart_storage::{LogReader, Matches, SearchLimits};
use rampart_types::api::{
    BINARY_ENTRIES_MEDIA_TYPE, BINARY_MATCHES_MEDIA_TYPE, BINARY_POSITIONS_MEDIA_TYPE,
    EntriesReply, EntryFilter, EntryPage, ErrorReply, JsonEntry, Label, MAX_PAGE_ENTRY_COUNT,
    MatchPage, Order, list_multiproof_ranges,
};
use rampart_types::{CommitCertificate, Digest, Entry, MAX_EVENT_BYTES, Position, encode};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::time::Instant;

const DEFAULT_PAGE_ENTRY_COUNT: u64 = 100;
/// The size limit of a page's entries in the binary encoding.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// Exceeds the size of any entry. A read ends with the entry that reaches its size limit.
const MAX_ENTRY_BYTES: usize = MAX_EVENT_BYTES + 1024;
/// The requests that read or send a page divide this size, so that each gets a turn soon.
const CONCURRENT_PAGE_BYTES: usize = 2 * MAX_PAGE_BYTES;
/// That division leaves a page at least this size, which holds over 1,000 typical entries.
const MIN_DIVIDED_PAGE_BYTES: usize = 256 << 10;
/// An entry's JSON is less than this many times as long as its binary encoding.
const MAX_JSON_EXPANSION: usize = 6;
/// The estimated size of an entry's JSON without its body, which saves copies of a growing page.
const JSON_ENTRY_BYTES: usize = 600;
/// The work of one search, which is that of two of the largest unfiltered pages.
const MAX_SEARCH_COST: usize = 2 * MAX_PAGE_ENTRY_COUNT as usize;
/// The proof of an isolated entry reads and hashes its 63 neighbours.
const PROOF_COST: usize = 64;

/// Returns the filter of a valid request for a page. It is public for the fuzz target.
pub fn parse_page_filter(uri: http::Uri, log_size: Position) -> Result<EntryFilter, ErrorReply> {
    let request = PageRequest::parse(&RequestHead::new(http::Method::GET, uri), log_size)?;
    Ok(request.filter)
}

/// A valid request for a page.
#[derive(Clone)]
struct PageRequest {
    filter: EntryFilter,
    /// Whether the entries may be other than consecutive and ascending.
    is_search: bool,
    order: Order,
    from: Position,
    /// The last position in the direction of `order`.
    to: Position,
    limit: u64,
    max_bytes: usize,
    wait: Duration,
    is_binary: bool,
    /// Whether a binary page of matches omits its proof and entries.
    is_positions_only: bool,
}

impl PageRequest {
    fn parse(head: &RequestHead, log_size: Position) -> Result<Self, ErrorReply> {
        let query: EntryQuery = head.parse_query()?;
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRY_COUNT).min(MAX_PAGE_ENTRY_COUNT);
        let max_bytes = query.max_bytes.unwrap_or(u64::MAX).min(MAX_PAGE_BYTES as u64);
        let (order, from) = (query.order.unwrap_or_default(), query.resolve_start(log_size)?);
        let to = query.to.map(|to| request::check_position("to", to)).transpose()?;
        // The last page has a `next` just beyond `to`, which a client may request.
        let (to, is_reversed) = match order {
            Order::Ascending => {
                (to.unwrap_or(Position(u64::MAX)), to.is_some_and(|to| from > to + 1))
            }
            Order::Descending => (to.unwrap_or(Position(1)), to.is_some_and(|to| from + 1 < to)),
        };
        if is_reversed && !query.starts_at_latest() {
            return Err(request::build_request_error(format!(
                "from is {from} and to is {to}; expected to at or after from, or with order=desc at or before it"
            )));
        }
        Ok(Self {
            filter: query.build_filter()?,
            is_search: query.has_filter() || query.is_descending(),
            order,
            from,
            to,
            limit: request::check_range("limit", limit, 1..=MAX_PAGE_ENTRY_COUNT)?,
            max_bytes: request::check_range("max_bytes", max_bytes, 1..=MAX_PAGE_BYTES as u64)?
                as usize,
            wait: request::check_wait(query.wait_ms.unwrap_or(0))?,
            is_binary: head.accepts_binary_entries,
            is_positions_only: head.accepts_positions,
        })
    }

    /// Returns the positions to examine in the log of `log_size`. A log that lacks `from` has none,
    /// because a descending page would otherwise skip entries.
    fn list_positions(&self, log_size: Position) -> RangeInclusive<Position> {
        match self.order {
            Order::Ascending => self.from..=self.to.min(log_size),
            Order::Descending if self.from > log_size => self.from + 1..=self.from,
            Order::Descending => self.to..=self.from,
        }
    }
}

/// Returns whether `head` requests a page whose positions are all live.
pub(super) fn is_live_page(api: &Api, head: &RequestHead) -> bool {
    let get_oldest_position = |page: PageRequest| match page.order {
        Order::Ascending => page.from,
        Order::Descending if page.filter.is_empty() => page.to.max(page.from + 1 - page.limit),
        Order::Descending => page.to,
    };
    let page = PageRequest::parse(head, api.handle.get_log_reader().get_log_size());
    api.live_window.lock().is_live(page.map_or(Position(1), get_oldest_position))
}

/// Returns the size limit of a page at which its reply fits `lease`.
fn compute_page_bytes(lease: &Lease) -> usize {
    (CONCURRENT_PAGE_BYTES / lease.get_page_count().max(1))
        .clamp(MIN_DIVIDED_PAGE_BYTES, MAX_PAGE_BYTES - MAX_ENTRY_BYTES)
        .min(lease.get_available_amount() / MAX_JSON_EXPANSION)
}

fn count_positions(positions: &RangeInclusive<Position>) -> u64 {
    (*positions.end() + 1).0.saturating_sub(positions.start().0)
}

pub(super) async fn get_entries(api: &Arc<Api>, request: &Request) -> ApiResult {
    // `latest` refers to the label of the reply.
    let mut snapshot = Snapshot::capture(&api.handle);
    let page = PageRequest::parse(&request.head, snapshot.position)?;
    let (lease, deadline) = (&request.lease, Instant::now() + page.wait);
    let wait = if page.order == Order::Ascending && page.from > page.to {
        Duration::ZERO
    } else {
        page.wait
    };
    if snapshot.position < page.from {
        snapshot = Snapshot::capture_at(&api.handle, page.from, wait).await;
    }
    if page.is_search {
        return get_matches(api, lease, page, snapshot, deadline).await;
    }
    let positions = page.list_positions(snapshot.position.min(page.from + (page.limit - 1)));
    let (entry_count, job_lease) = (count_positions(&positions) as usize, lease.clone());
    lease.start_page();
    let read_reply = move |log: &LogReader| {
        let max_bytes = compute_page_bytes(&job_lease).min(page.max_bytes);
        if page.is_binary {
            let certificate = snapshot.certificate.as_deref().cloned();
            let bytes = encode(&read_page(log, certificate, positions, max_bytes)?);
            return Ok(reply::build_reply(snapshot.get_label(), BINARY_ENTRIES_MEDIA_TYPE, bytes));
        }
        let entries = log.read_entries(positions, max_bytes)?;
        Ok(build_json_page(snapshot.get_label(), &entries, page.from + entries.len() as u64))
    };
    api.read_history(lease.class, lease, entry_count, read_reply).await
}

/// At the end of the log, an ascending page waits until `deadline` for its first match.
async fn get_matches(
    api: &Api,
    lease: &Arc<Lease>,
    mut page: PageRequest,
    mut snapshot: Snapshot,
    deadline: Instant,
) -> ApiResult {
    loop {
        let positions = page.list_positions(snapshot.position);
        let cost = estimate_search_cost(&page.filter, &positions, page.limit);
        let (job_lease, job_page, job_snapshot) = (lease.clone(), page.clone(), snapshot.clone());
        if Instant::now() >= deadline {
            lease.start_page();
        }
        let read_page = move |log: &LogReader| {
            let PageRequest { filter, order, limit, max_bytes, is_binary, to, .. } = job_page;
            let max_bytes = compute_page_bytes(&job_lease).min(max_bytes);
            let limits = build_search_limits(limit, max_bytes, is_binary);
            let matches = log.search_entries(&filter, positions, order, limits)?;
            if order == Order::Ascending
                && matches.entries.is_empty()
                && (job_snapshot.position + 1..=to).contains(&matches.next)
                && Instant::now() < deadline
            {
                return Ok(Err(matches.next));
            }
            job_lease.start_page();
            Ok(Ok(match is_binary {
                true => build_match_page(log, &job_snapshot, matches, job_page.is_positions_only)?,
                false => build_json_page(job_snapshot.get_label(), &matches.entries, matches.next),
            }))
        };
        match api.read_history(lease.class, lease, cost, read_page).await? {
            Ok(reply) => return Ok(reply),
            Err(next) => page.from = next,
        }
        let wait = deadline.saturating_duration_since(Instant::now());
        snapshot = Snapshot::capture_at(&api.handle, page.from, wait).await;
    }
}

fn build_search_limits(limit: u64, max_bytes: usize, has_proof: bool) -> SearchLimits {
    let run_cost = if has_proof { PROOF_COST } else { 0 };
    SearchLimits { max_entry_count: limit as usize, max_bytes, max_cost: MAX_SEARCH_COST, run_cost }
}

/// Returns the upper bound that the fair queue of reads charges for a search.
fn estimate_search_cost(
    filter: &EntryFilter,
    positions: &RangeInclusive<Position>,
    limit: u64,
) -> usize {
    let max_cost = if filter.is_empty() { limit } else { MAX_SEARCH_COST as u64 };
    count_positions(positions).min(max_cost) as usize
}

/// Returns the first matches of a stream from the served `position` on, up to `max_bytes`.
pub(super) async fn search_stream(
    api: &Api,
    lease: &Arc<Lease>,
    filter: Arc<EntryFilter>,
    position: Position,
    max_bytes: usize,
) -> Result<Matches, ErrorReply> {
    let is_live = api.live_window.lock().is_live(position);
    let class = if is_live { RequestClass::Stream } else { RequestClass::History };
    let positions = position..=api.handle.get_label().committed_position;
    let cost = estimate_search_cost(&filter, &positions, MAX_PAGE_ENTRY_COUNT);
    let limits = build_search_limits(MAX_PAGE_ENTRY_COUNT, max_bytes, false);
    let search =
        move |log: &LogReader| log.search_entries(&filter, positions, Order::Ascending, limits);
    api.read_history(class, lease, cost, search).await
}

fn build_json_page(label: Label, entries: &[Entry], next: Position) -> reply::Reply {
    let entries: Vec<_> = entries.iter().map(JsonEntry::from).collect();
    let events = entries.iter().filter_map(|entry| entry.event.as_ref());
    let body_bytes: usize = events.filter_map(|event| Some(event.body.as_ref()?.0.len())).sum();
    let mut bytes = Vec::with_capacity((entries.len() + 1) * JSON_ENTRY_BYTES + 2 * body_bytes);
    reply::append_json(&mut bytes, label, EntriesReply { entries, next });
    reply::build_reply(label, JSON_MEDIA_TYPE, bytes)
}

/// Returns the multiproof of the ascending `leaf_indexes`, which is empty without any.
fn prove_leaves(
    log: &LogReader,
    log_size: Position,
    leaf_indexes: &[u64],
) -> Result<Vec<Digest>, StoreError> {
    match leaf_indexes {
        [] => Ok(Vec::new()),
        _ => log.read_subtree_hashes(&list_multiproof_ranges(log_size.0, leaf_indexes)),
    }
}

/// Reads a binary page of `positions`, which `certificate` must cover.
pub(crate) fn read_page(
    log: &LogReader,
    certificate: Option<CommitCertificate>,
    positions: RangeInclusive<Position>,
    max_bytes: usize,
) -> Result<EntryPage, StoreError> {
    let first_position = *positions.start();
    let (encoded_entries, entry_count) = log.read_encoded_entries(positions, max_bytes)?;
    let leaf_indexes: Vec<_> = (first_position.0 - 1..).take(entry_count as usize).collect();
    let log_size = certificate.as_ref().map(|it| it.checkpoint.log_size).unwrap_or_default();
    let proof = prove_leaves(log, log_size, &leaf_indexes)?;
    Ok(EntryPage { first_position, certificate, proof, encoded_entries })
}

fn build_match_page(
    log: &LogReader,
    snapshot: &Snapshot,
    matches: Matches,
    is_positions_only: bool,
) -> Result<reply::Reply, StoreError> {
    let (Matches { mut entries, next }, mut bytes) = (matches, Vec::new());
    entries.sort_by_key(|entry| entry.position);
    let positions: Vec<_> = entries.iter().map(|entry| entry.position).collect();
    let (entries, media_type) = match is_positions_only {
        true => (Vec::new(), BINARY_POSITIONS_MEDIA_TYPE),
        false => (entries, BINARY_MATCHES_MEDIA_TYPE),
    };
    entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
    let leaf_indexes = Vec::from_iter(entries.iter().map(|entry| entry.position.0 - 1));
    let proof = prove_leaves(log, snapshot.position, &leaf_indexes)?;
    let certificate = snapshot.certificate.as_deref().cloned();
    let page = MatchPage { next, positions, certificate, proof, encoded_entries: bytes.into() };
    Ok(reply::build_reply(snapshot.get_label(), media_type, encode(&page)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::create_test_lease;

    #[test]
    fn waiting_long_polls_do_not_shorten_a_page_and_its_last_entry_fits_the_limit() {
        let leases = [RequestClass::LivePage; 40].map(create_test_lease);
        leases[0].start_page();
        assert_eq!(compute_page_bytes(&leases[0]) + MAX_ENTRY_BYTES, MAX_PAGE_BYTES);
        leases.iter().for_each(|lease| lease.start_page());
        assert_eq!(compute_page_bytes(&leases[0]), MIN_DIVIDED_PAGE_BYTES);
    }
}
