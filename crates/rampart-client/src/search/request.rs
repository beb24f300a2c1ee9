//! One request for a page of a query, and the verification of its reply.

use super::coverage::{MatchReply, RequestKind};
use super::{EntryQuery, Matches};
use crate::continuity::{DeliveredLog, check_epoch};
use crate::{ClientError, ErrorCause, FederationClient, Rollback, ServerClient};
use rampart_types::api::{
    BINARY_ENTRIES_MEDIA_TYPE, BINARY_POSITIONS_MEDIA_TYPE, EntryFilter, FeedCursor, Labelled,
    MAX_PAGE_ENTRY_COUNT, Order, ServerState,
};
use rampart_types::{Checkpoint, CommitCertificate, Position};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub(super) struct MatchRequest {
    pub server_index: usize,
    pub kind: RequestKind,
    pub max_bytes: usize,
    pub wait: Duration,
    /// The checkpoint of the query's cursor, if this server has sent it earlier in the same read.
    pub cursor_checkpoint: Option<Checkpoint>,
    pub start_time: Instant,
    pub has_headers: AtomicBool,
}

impl FederationClient {
    /// An overloaded server is asked once more, after its `Retry-After`.
    pub(super) async fn fetch_reply(
        &self,
        request: &MatchRequest,
        query: &EntryQuery,
    ) -> Result<MatchReply, ClientError> {
        let mut query = query.clone();
        if request.kind == RequestKind::Scan {
            (query.filter, query.limit) = (EntryFilter::default(), MAX_PAGE_ENTRY_COUNT as usize);
        }
        let result = self.request_matches(request, &query).await;
        let Some(delay) = result.as_ref().err().and_then(ClientError::get_overload_delay) else {
            return result;
        };
        sleep(delay).await;
        self.request_matches(request, &query).await
    }

    async fn request_matches(
        &self,
        request: &MatchRequest,
        query: &EntryQuery,
    ) -> Result<MatchReply, ClientError> {
        let &MatchRequest { server_index, mut kind, max_bytes, wait, .. } = request;
        let (server, verifier) = (&self.servers[server_index], self.get_verifier());
        let media_types = match kind {
            RequestKind::Positions => {
                &format!("{BINARY_POSITIONS_MEDIA_TYPE}, {BINARY_ENTRIES_MEDIA_TYPE}")
            }
            _ => BINARY_ENTRIES_MEDIA_TYPE,
        };
        let handle_headers = || request.has_headers.store(true, Relaxed);
        let Labelled { label, body: mut page } =
            server.fetch_matches(query, max_bytes, wait, media_types, handle_headers).await?;
        // Servers before 0.5.0 always send the entries.
        if kind == RequestKind::Positions && !page.encoded_entries.is_empty() {
            kind = RequestKind::Matches;
        }
        let has_entries = kind != RequestKind::Positions;
        let unproven_positions =
            if has_entries { Vec::new() } else { std::mem::take(&mut page.positions) };
        if unproven_positions.len() > MAX_PAGE_ENTRY_COUNT as usize {
            let reason = format!("the page has over {MAX_PAGE_ENTRY_COUNT} positions");
            return server.attribute_error(Err(ErrorCause::InvalidReply(reason)));
        }
        let verify = || {
            page.certificate.iter().try_for_each(|it| verifier.verify_certificate(it))?;
            page.verify_tree(&self.get_federation().id)
        };
        let (mut entries, tree) = self.verify_reply(server, verify).await?;
        self.update_body_policy(server, &entries).await;
        verifier.get_body_policy().drop_bodies(&mut entries);
        let checkpoint = page.certificate.as_ref().map(|certificate| certificate.checkpoint);
        server.attribute_error(checkpoint.iter().try_for_each(|it| self.record_checkpoint(it)))?;
        // Within one epoch and committee, a server's log only grows.
        let get_scope = |it: Checkpoint| (it.commit_index.get_epoch(), it.committee_digest);
        if has_entries
            && request.cursor_checkpoint.map(get_scope) != checkpoint.map(get_scope)
            && let Some((cursor, certificate)) = query.cursor.zip(page.certificate)
        {
            self.check_cursor(server, cursor, certificate).await?;
        }
        let log_size = checkpoint.map(|it| it.log_size).unwrap_or_default();
        let (is_current, is_ascending) =
            (label.state == ServerState::Current, query.order == Order::Ascending);
        // The newest entries of any other server may be old.
        if !is_current && (query.from.is_none() && !is_ascending || query.from > Some(log_size)) {
            return server.attribute_error(Err(ErrorCause::from_outdated_label(label)));
        }
        let from = query.from.unwrap_or(if is_ascending { Position(1) } else { log_size });
        if has_entries && query.filter.is_empty() {
            kind = RequestKind::Scan;
        }
        // A server that has yet to reach a certified position is asked again.
        let is_lagging = !is_ascending && log_size < from && from <= self.get_known_position();
        let matches = match is_lagging && page.next == from && entries.is_empty() {
            true => Ok(Matches { entries, next: from, is_complete: false, cursor: None }),
            false => query.check_page((entries, page.next), log_size, is_current),
        };
        let matches = matches.and_then(|it| {
            let has_gap =
                kind == RequestKind::Scan && it.entries.len() as u64 != from.0.abs_diff(it.next.0);
            if has_gap { Err("the page omits an entry") } else { Ok(it) }
        });
        let matches = server.attribute_error(matches.map_err(ErrorCause::from_invalid_reply))?;
        let is_full = page.encoded_entries.len() >= max_bytes;
        Ok(MatchReply {
            server_index,
            kind,
            label,
            from,
            matches,
            unproven_positions,
            checkpoint,
            tree,
            is_full,
            transfer: (max_bytes, request.start_time.elapsed()),
        })
    }

    /// Fails unless the log of `server`, which has the verified `certificate`, lags or extends `cursor`.
    async fn check_cursor(
        &self,
        server: &ServerClient,
        cursor: FeedCursor,
        mut certificate: CommitCertificate,
    ) -> Result<(), ClientError> {
        let mut tree = None;
        if certificate.checkpoint.log_size > cursor.get_position() {
            let page = server.get_page(cursor.get_position() + 1, 1, Duration::ZERO).await?.body;
            let verify = || self.get_verifier().verify_page_with_stubs(&page);
            tree = self.verify_reply(server, verify).await?.1;
            let error = ErrorCause::from_invalid_reply("the page lacks a certified entry");
            certificate =
                server.attribute_error(page.certificate.filter(|_| tree.is_some()).ok_or(error))?;
        }
        let checkpoint = certificate.checkpoint;
        server.attribute_error(check_epoch(&checkpoint, cursor.get_epoch()))?;
        let log = DeliveredLog::new(self.get_federation().id, Some(cursor));
        if log.find_conflict(&checkpoint, tree.as_ref()).is_none() {
            return server.attribute_error(self.record_checkpoint(&checkpoint));
        }
        // Anyone can assemble an epoch's first certificate from the files of an abandoned resume.
        if checkpoint.commit_index == checkpoint.commit_index.get_epoch().get_start_index() {
            let reason = format!("its log differs at or before position {}", cursor.get_position());
            return server.attribute_error(Err(ErrorCause::InvalidReply(reason)));
        }
        // A later epoch may have restored the entries.
        self.refresh_known_epoch().await;
        server.attribute_error(self.record_checkpoint(&checkpoint))?;
        Err(ClientError::RolledBack(Box::new(Rollback { cursor, certificate })))
    }
}
