//! Answers requests for fragments in jobs, because a shard store may block for long. The peers share
//! `history_bytes_per_second` equally (H4, H5).

use super::stripe::{SealedStripe, StripeDescriptor, read_other_encoding, read_own_fragments};
use super::{Scope, Step, StripeFetcher, start_job};
use crate::Timestamp;
use crate::ledger::LedgerConfig;
use crate::ledger::effects::Effects;
use crate::ledger::log::ignore_read_error;
use crate::ledger::sealing::HistoryStores;
use crate::protocol::{
    DataRequest, FragmentReply, FragmentRequest, FragmentSelection, LedgerMessage, MAX_CHUNK_BYTES,
    MIN_FULL_REPLY_BYTES,
};
use rampart_types::fragments::{FragmentSet, compute_fragment_length, encode_stripe};
use rampart_types::{BodyPolicy, Configuration, ServerIndex};
use std::collections::{BTreeMap, VecDeque};
use std::{io, sync::Arc, time::Duration};

/// The limit on the requests of one peer in one lane. It exceeds the batch of a repair.
const MAX_QUEUE_LENGTH: usize = 48;
/// The limit on one lane's requests in jobs, or waiting for their stripes.
const MAX_ACTIVE_COUNT: usize = 3;
/// The least that a request is charged, for its reads of a table and a shard.
const MIN_CHARGE_BYTES: usize = 1 << 10;
/// An idle lane may spend the budget of this time at once.
const BURST_DURATION: Duration = Duration::from_millis(250);
/// The request timeouts after which a computation no longer waits for its stripe.
const FETCH_TIMEOUT_COUNT: u32 = 8;

/// A rate limit whose next request is that of the peer with the lowest charges since it began to wait.
#[derive(Default)]
struct Lane {
    queues: BTreeMap<ServerIndex, VecDeque<FragmentRequest>>,
    charged_bytes: BTreeMap<ServerIndex, u64>,
    /// The charges of the last served peer. One that was idle starts from these.
    virtual_time: u64,
    active_count: usize,
    next_start_at: Timestamp,
}

impl Lane {
    fn push_request(&mut self, peer: ServerIndex, request: FragmentRequest) -> bool {
        let (queue, charges) =
            (self.queues.entry(peer).or_default(), self.charged_bytes.entry(peer).or_default());
        *charges = self.virtual_time.max(*charges);
        if queue.len() < MAX_QUEUE_LENGTH && !queue.contains(&request) {
            queue.push_back(request);
        }
        queue.contains(&request)
    }

    fn pop_request(&mut self, effects: &mut Effects) -> Option<(ServerIndex, FragmentRequest)> {
        if self.queues.is_empty()
            || self.active_count >= MAX_ACTIVE_COUNT
            || !effects.check_deadline(self.next_start_at)
        {
            return None;
        }
        let peer = *self.queues.keys().min_by_key(|peer| self.charged_bytes[peer])?;
        let mut queue = self.queues.remove(&peer)?;
        let request = queue.pop_front()?;
        self.queues.extend((!queue.is_empty()).then_some((peer, queue)));
        (self.virtual_time, self.active_count) = (self.charged_bytes[&peer], self.active_count + 1);
        // The next start goes to another peer, although this one's cost is not known yet.
        *self.charged_bytes.entry(peer).or_default() += MIN_CHARGE_BYTES as u64;
        Some((peer, request))
    }

    fn charge_peer(&mut self, peer: ServerIndex, byte_count: usize, rate: u64, now: Timestamp) {
        *self.charged_bytes.entry(peer).or_default() += byte_count as u64;
        let duration = byte_count.max(MIN_CHARGE_BYTES) as f64 / rate as f64;
        self.next_start_at = self.next_start_at.max(now.saturating_sub(BURST_DURATION))
            + Duration::from_secs_f64(duration);
    }
}

enum Outcome {
    Fragments {
        fragments: FragmentSet,
        has_more: bool,
        /// The size of the fragments that were read and verified, up to that of a full reply.
        read_bytes: usize,
    },
    /// The fragments must be computed from a stripe of this length.
    NeedsStripe(usize),
}

impl Default for Outcome {
    fn default() -> Self {
        Self::Fragments { fragments: FragmentSet::default(), has_more: false, read_bytes: 0 }
    }
}

impl Outcome {
    /// This server cannot tell whether it has fragments, so the requester must not take them for lost.
    fn build_unknown() -> Self {
        Self::Fragments { fragments: FragmentSet::default(), has_more: true, read_bytes: 0 }
    }
}

pub(in crate::ledger) struct ServingStep {
    peer: ServerIndex,
    request: FragmentRequest,
    outcome: Outcome,
    first_position: rampart_types::Position,
}

pub(super) struct FragmentServer {
    bytes_per_second: u64,
    max_reply_bytes: usize,
    fetch_timeout: Duration,
    /// For stored and for computed fragments. One download of a large stripe must not delay old reads.
    lanes: [Lane; 2],
    /// The requests that wait for their stripes, with their deadlines.
    computations: Vec<(ServerIndex, FragmentRequest, Timestamp)>,
}

fn select_lane(request: &FragmentRequest) -> usize {
    usize::from(matches!(request.selection, FragmentSelection::Computed { .. }))
}

/// Returns the indexes that `request` names, which are none for a member outside `configuration`.
fn get_member_indexes<'a>(
    request: &FragmentRequest,
    configuration: &'a Configuration,
) -> &'a [u16] {
    match request.selection {
        FragmentSelection::Copied { member } | FragmentSelection::Computed { member }
            if member.as_usize() < configuration.members.len() =>
        {
            configuration.assignment.get_fragment_indexes(member)
        }
        _ => &[],
    }
}

/// It sends only what it has just verified, so damage on this disk gets no honest server excluded.
fn read_fragments(
    (stores, policy): (&HistoryStores, &BodyPolicy),
    request: FragmentRequest,
    member_indexes: &[u16],
    max_reply_bytes: usize,
) -> io::Result<Outcome> {
    let seal = stores.log.find_seal(request.position);
    let is_other = request.generation == FragmentRequest::OTHER_GENERATION;
    let seal = seal.filter(|it| is_other || it.generation == request.generation);
    let stored = seal.map(|it| stores.shards.read_sealed_table(&it)).transpose()?.flatten();
    let Some(stored) = stored else { return Ok(Outcome::build_unknown()) };
    let descriptor = StripeDescriptor::new(&stored, request.position);
    let stripe_length = descriptor.row.byte_count as usize;
    let fragment_length = compute_fragment_length(stripe_length);
    if descriptor.get_first_position() != request.position
        || member_indexes.len() * fragment_length > MAX_CHUNK_BYTES
    {
        return Ok(Outcome::default());
    }
    let is_listed = !stores.shards.shards.has_unlisted_location();
    let own_fragments = match request.selection {
        _ if is_other => read_other_encoding((stores, policy), &stored, &descriptor)?,
        FragmentSelection::Computed { .. } if member_indexes.is_empty() => None,
        FragmentSelection::Computed { .. } => return Ok(Outcome::NeedsStripe(stripe_length)),
        _ => read_own_fragments((stores, policy), &stored, &descriptor)?,
    };
    let Some(own_fragments) = own_fragments else {
        return Ok(if is_listed { Outcome::default() } else { Outcome::build_unknown() });
    };
    let fragment_length = compute_fragment_length(own_fragments.get_stripe_length());
    let read_bytes = max_reply_bytes.min(own_fragments.iter_indexes().len() * fragment_length);
    let FragmentSelection::Stored { first_index } = request.selection else {
        let fragments = own_fragments.select_fragments(|it| member_indexes.contains(&it));
        return Ok(Outcome::Fragments { fragments, has_more: false, read_bytes });
    };
    let mut indexes = own_fragments.iter_indexes().filter(|it| *it >= first_index);
    let end_index = indexes.nth(max_reply_bytes.div_ceil(fragment_length));
    let selected_indexes = first_index..end_index.unwrap_or(u16::MAX);
    let fragments = own_fragments.select_fragments(|it| selected_indexes.contains(&it));
    Ok(Outcome::Fragments { fragments, has_more: end_index.is_some(), read_bytes })
}

impl FragmentServer {
    pub fn new(config: &LedgerConfig) -> Self {
        Self {
            bytes_per_second: config.history_bytes_per_second.max(1),
            max_reply_bytes: config.chunk_bytes.clamp(MIN_FULL_REPLY_BYTES, MAX_CHUNK_BYTES / 2),
            fetch_timeout: config.request_timeout * FETCH_TIMEOUT_COUNT,
            lanes: Default::default(),
            computations: Vec::new(),
        }
    }

    pub fn queue_request(
        &mut self,
        peer: ServerIndex,
        request: FragmentRequest,
        effects: &mut Effects,
    ) {
        if !self.lanes[select_lane(&request)].push_request(peer, request) {
            effects.send_reply(peer, LedgerMessage::Refusal(DataRequest::Fragments(request)));
        }
    }

    pub fn handle_step(&mut self, step: ServingStep, effects: &mut Effects) {
        let ServingStep { peer, request, outcome, first_position } = step;
        let (lane, rate) = (&mut self.lanes[select_lane(&request)], self.bytes_per_second);
        match outcome {
            Outcome::NeedsStripe(byte_count) => {
                lane.charge_peer(peer, byte_count, rate, effects.now);
                self.computations.push((peer, request, effects.now + self.fetch_timeout));
            }
            Outcome::Fragments { fragments, has_more, read_bytes } => {
                lane.charge_peer(
                    peer,
                    fragments.as_bytes().len().max(read_bytes),
                    rate,
                    effects.now,
                );
                lane.active_count -= 1;
                effects.counters.served_bytes += fragments.as_bytes().len() as u64;
                let reply = FragmentReply { request, fragments, has_more, first_position };
                effects.send_reply(peer, LedgerMessage::Fragments(Box::new(reply)));
            }
        }
    }

    pub fn poll(&mut self, scope: &mut Scope, fetcher: &mut StripeFetcher) {
        let max_reply_bytes = self.max_reply_bytes;
        for lane in &mut self.lanes {
            while let Some((peer, request)) = lane.pop_request(scope.effects) {
                start_reply(scope, peer, request, move |stores, indexes| {
                    let result = read_fragments(stores, request, indexes, max_reply_bytes);
                    ignore_read_error(result.map_err(Into::into))
                        .unwrap_or_else(Outcome::build_unknown)
                });
            }
        }
        self.computations.retain(|&(peer, request, deadline)| {
            let stripe = fetcher.request_stripe(request.position);
            let is_waiting = stripe.is_none()
                && !fetcher.is_stripe_lost(request.position)
                && !scope.effects.check_deadline(deadline);
            if !is_waiting {
                start_reply(scope, peer, request, move |_, it| {
                    compute_fragments(stripe, request, it)
                });
            }
            is_waiting
        });
    }
}

fn compute_fragments(
    stripe: Option<Arc<SealedStripe>>,
    request: FragmentRequest,
    indexes: &[u16],
) -> Outcome {
    let fits_reply = |it: &SealedStripe| {
        (1..=MAX_CHUNK_BYTES).contains(&(indexes.len() * compute_fragment_length(it.bytes.len())))
    };
    let stripe = stripe.filter(|it| it.is_canonical && it.seal.generation == request.generation);
    match stripe.filter(|it| fits_reply(it)) {
        Some(it) => Outcome::Fragments {
            fragments: encode_stripe(&it.bytes, indexes).1,
            has_more: false,
            read_bytes: 0,
        },
        None => Outcome::default(),
    }
}

/// Runs `read` in a job, with the indexes of the member that `request` names.
fn start_reply(
    scope: &mut Scope,
    peer: ServerIndex,
    request: FragmentRequest,
    read: impl FnOnce((&HistoryStores, &BodyPolicy), &[u16]) -> Outcome + Send + 'static,
) {
    let state = scope.goal.control_state.clone();
    start_job(scope.stores, scope.effects, move |_, stores| {
        let indexes = get_member_indexes(&request, state.get_configuration());
        let outcome = read((stores, &state.get_body_policy()), indexes);
        let first_position = stores.log.get_first_position();
        Step::Serving(ServingStep { peer, request, outcome, first_position })
    });
}
