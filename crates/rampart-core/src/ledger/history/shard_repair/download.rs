//! Gets the fragments that a rebuild lacks: from their previous holders, then from members that compute
//! them, and last by decoding each stripe here (H5).

use crate::Timestamp;
use crate::ledger::LedgerConfig;
use crate::ledger::history::shard_rebuild::{RebuildInput, ShardRebuild};
use crate::ledger::history::stripe::StripeDescriptor;
use crate::ledger::history::{Scope, StripeFetcher};
use crate::protocol::{
    DataRequest, FragmentReply, FragmentRequest, FragmentSelection, LedgerMessage, MAX_CHUNK_BYTES,
};
use rampart_types::fragments::compute_fragment_length;
use rampart_types::{DECODING_FRAGMENT_COUNT, Position, Seal, ServerIndex, ServerSet};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// The members that are asked in turn to compute a segment's fragments. With a third of them faulty,
/// this server decodes one segment in 81.
const HELPER_COUNT: usize = 4;
/// The request timeouts that a source gets for a batch, besides twice the time of its transfer.
const BATCH_TIMEOUT_COUNT: u32 = 4;
/// The same for the decoding of a batch, which may need several passes over the peers.
const DECODING_TIMEOUT_COUNT: u32 = 16;

pub(super) enum DownloadProgress {
    Waiting,
    /// The rebuild can take a step with these.
    Received(Vec<(Position, RebuildInput)>),
    /// No source has supplied the stripe that starts at this position, but one may have it.
    Failed(Position),
}

/// The requests for one batch to one source.
struct Attempt {
    /// `None` for the fetcher.
    peer: Option<ServerIndex>,
    open_requests: BTreeSet<FragmentRequest>,
    inputs: Vec<(Position, RebuildInput)>,
    deadline: Timestamp,
}

pub(super) struct BatchDownload {
    request_timeout: Duration,
    bytes_per_second: u64,
    /// The remaining sources of the segment, in order.
    sources: VecDeque<(ServerIndex, FragmentSelection)>,
    /// The end of the current batch, and the number of `sources` that it has asked.
    batch: (Position, usize),
    attempt: Option<Attempt>,
    /// The peers whose last attempt has timed out. Later segments skip them.
    silent_peers: ServerSet,
    next_attempt_at: Timestamp,
}

impl BatchDownload {
    pub fn new(config: &LedgerConfig) -> Self {
        Self {
            request_timeout: config.request_timeout,
            bytes_per_second: config.history_bytes_per_second.max(1),
            sources: VecDeque::new(),
            batch: Default::default(),
            attempt: None,
            silent_peers: ServerSet::EMPTY,
            next_attempt_at: Timestamp::ZERO,
        }
    }

    pub fn start_segment(&mut self, seal: Seal, scope: &Scope) {
        let (state, indexes) = (&scope.goal.control_state, scope.goal.get_fragment_indexes());
        (self.attempt, self.batch, self.sources) = Default::default();
        let member = scope.goal.member_id.and_then(|id| state.get_configuration().find_member(&id));
        let Some(member) = member else { return };
        let peers = scope.sources.get_reachable() - self.silent_peers;
        let holders = state.iter_retained_configurations().flat_map(|configuration| {
            let has_index = |it: &u16| indexes.binary_search(it).is_ok();
            let members = configuration.iter_members().filter(move |(index, _)| {
                configuration.assignment.get_fragment_indexes(*index).iter().any(has_index)
            });
            members.filter_map(|(_, it)| scope.directory.find_by_id(&it.id))
        });
        let holders = holders.collect::<ServerSet>() & peers;
        self.sources.extend(holders.iter().map(|it| (it, FragmentSelection::Copied { member })));
        // A helper downloads the whole stripe, which pays only if the shard is much smaller.
        if 2 * indexes.len() <= DECODING_FRAGMENT_COUNT {
            let helpers =
                Vec::from_iter((peers & scope.directory.get_members().collect_peers()).iter());
            let first_index = seal.segment_index as usize % helpers.len().max(1);
            let helpers =
                helpers.iter().cycle().skip(first_index).take(HELPER_COUNT.min(helpers.len()));
            self.sources.extend(helpers.map(|it| (*it, FragmentSelection::Computed { member })));
        }
        // More than `f` include an honest one that was only busy.
        if self.silent_peers.len() > state.get_configuration().get_committee().get_max_faulty() {
            self.silent_peers = ServerSet::EMPTY;
        }
    }

    /// Takes `reply` if it is solicited.
    pub fn handle_reply(&mut self, sender: ServerIndex, reply: &FragmentReply) {
        if let Some(attempt) = self.attempt.as_mut().filter(|it| it.peer == Some(sender))
            && attempt.open_requests.remove(&reply.request)
            && !reply.fragments.get_indexes().is_empty()
        {
            let input = RebuildInput::Fragments(sender, reply.fragments.clone());
            attempt.inputs.push((reply.request.position, input));
        }
    }

    pub fn poll(
        &mut self,
        rebuild: &ShardRebuild,
        scope: &mut Scope,
        fetcher: &mut StripeFetcher,
    ) -> DownloadProgress {
        let stripes = rebuild.list_incomplete_stripes();
        if stripes.is_empty() {
            return DownloadProgress::Received(Vec::new());
        }
        if self.attempt.is_none() && scope.effects.check_deadline(self.next_attempt_at) {
            self.start_attempt(rebuild, &stripes, scope);
        }
        let Some(attempt) = &mut self.attempt else { return DownloadProgress::Waiting };
        let mut is_overdue = scope.effects.check_deadline(attempt.deadline);
        if attempt.peer.is_none() {
            attempt.open_requests.retain(|request| {
                let stripe = fetcher.request_stripe(request.position);
                let input = match stripe {
                    Some(stripe) if stripe.is_canonical => Some(RebuildInput::Stripe(stripe)),
                    other => (fetcher.is_stripe_lost(request.position))
                        .then_some(RebuildInput::Lost(other)),
                };
                input.map(|it| attempt.inputs.push((request.position, it))).is_none()
            });
            let timeout = self.request_timeout * DECODING_TIMEOUT_COUNT;
            is_overdue = is_overdue
                && (attempt.open_requests.iter())
                    .all(|it| fetcher.check_inactivity(it.position, timeout, scope.effects));
        }
        let is_reachable = attempt.peer.is_none_or(|it| scope.sources.get_reachable().contains(it));
        let is_open = !attempt.open_requests.is_empty() && is_reachable && !is_overdue;
        let Some(attempt) = self.attempt.take_if(|_| !is_open) else {
            return DownloadProgress::Waiting;
        };
        match (attempt.peer, attempt.open_requests.first()) {
            (None, Some(request)) => return DownloadProgress::Failed(request.position),
            (Some(peer), Some(_)) => _ = self.silent_peers.insert(peer),
            _ => {}
        }
        if attempt.peer.is_some() && attempt.inputs.len() < stripes.len() {
            self.batch.1 -= 1;
            self.sources.remove(self.batch.1);
        }
        DownloadProgress::Received(attempt.inputs)
    }

    fn start_attempt(
        &mut self,
        rebuild: &ShardRebuild,
        stripes: &[StripeDescriptor],
        scope: &mut Scope,
    ) {
        if self.batch.0 != rebuild.get_batch_end() {
            self.batch = (rebuild.get_batch_end(), 0);
        }
        let lengths = stripes.iter().map(|it| it.row.byte_count as usize);
        let shard_lengths =
            lengths.clone().map(|it| rebuild.get_indexes().len() * compute_fragment_length(it));
        let fits_replies = shard_lengths.clone().all(|it| it <= MAX_CHUNK_BYTES);
        let source = self.sources.get(self.batch.1).copied().filter(|_| fits_replies);
        self.batch.1 += usize::from(source.is_some());
        let selection = source.map_or(FragmentSelection::Stored { first_index: 0 }, |it| it.1);
        let generation = rebuild.stored.seal.generation;
        let build_request = |it: &StripeDescriptor| FragmentRequest {
            position: it.get_first_position(),
            generation,
            selection,
        };
        let open_requests: BTreeSet<_> = stripes.iter().map(build_request).collect();
        let compute_duration = |byte_count: usize| {
            Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64)
        };
        let (stripe_bytes, now) = (lengths.sum(), scope.effects.now);
        let (timeout_count, downloaded_bytes) = match source {
            Some((peer, _)) => {
                let requests = open_requests.iter().copied().map(DataRequest::Fragments);
                requests.for_each(|it| scope.effects.send(peer, LedgerMessage::Request(it)));
                (BATCH_TIMEOUT_COUNT, shard_lengths.sum())
            }
            None => (DECODING_TIMEOUT_COUNT, stripe_bytes),
        };
        let deadline =
            now + self.request_timeout * timeout_count + 2 * compute_duration(stripe_bytes);
        self.next_attempt_at = now + compute_duration(downloaded_bytes);
        let peer = source.map(|it| it.0);
        self.attempt = Some(Attempt { peer, open_requests, inputs: Vec::new(), deadline });
    }
}
