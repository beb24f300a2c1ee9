//! Gets a sealed stripe from this disk, from one peer that stores its entries, or from the fragments
//! of many (H4).

mod other_encodings;
mod progress;

use super::stripe::{SealedStripe, read_other_encoding, read_own_fragments};
use super::stripe_assembly::{Contribution, StripeAssembly};
use super::{Scope, Step, start_job};
use crate::ledger::LedgerConfig;
use crate::ledger::effects::Effects;
use crate::ledger::joining::Joining;
use crate::ledger::log::ignore_read_error;
use crate::ledger::sealing::{HistoryStores, count_spare_fragments};
use crate::ledger::sync::{EntryReply, PeerPoll, Sources};
use crate::link::Backoff;
use crate::protocol::{
    DataRequest, FragmentReply, FragmentRequest, FragmentSelection, LedgerMessage,
    MIN_FULL_REPLY_BYTES,
};
use crate::{Context, Timestamp};
use other_encodings::OtherEncodings;
use progress::FetchProgress;
use rampart_types::fragments::{FragmentSet, VerifiedFragments};
use rampart_types::{
    DECODING_FRAGMENT_COUNT, Entry, FederationId, MemberId, Position, Seal, ServerIndex, ServerSet,
};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};

/// The request timeouts for which a peer is not asked for entries after it has failed to send them.
const ENTRY_SOURCE_PAUSE_TIMEOUT_COUNT: u32 = 60;
/// The request timeouts that a mirror waits for an upstream server, which may have to decode the stripe.
const UPSTREAM_TIMEOUT_COUNT: u32 = 5;
/// The limit on the jobs that read this server's shards. A silent store blocks their threads.
const MAX_OWN_READ_COUNT: usize = 2;
/// The peers are asked once such a read has taken this share of a request timeout.
const OWN_READ_TIMEOUT_DIVISOR: u32 = 4;
/// The limit on the unfinished fetches that are kept for a retry, and the request timeouts for which they are.
const MAX_SUSPENDED_COUNT: usize = 4;
const SUSPENSION_TIMEOUT_COUNT: u32 = 120;

/// The read of a stripe's fragments from this server's shard.
enum OwnRead {
    Due,
    Started,
    Failed,
    /// It has the fragments until a job takes them.
    Complete(Option<VerifiedFragments>),
}

pub(in crate::ledger) struct OwnReadStep {
    seal: Seal,
    position: Position,
    result: OwnRead,
    /// The fragments of another encoding, if the shard lacks those of the certified one.
    other_set: Option<FragmentSet>,
}

/// The download of a whole stripe from one peer.
struct EntryDownload {
    peer: ServerIndex,
    poll: PeerPoll,
    entries: Vec<Entry>,
}

/// Asks the peers in passes. A member's pass starts with at most one download of entries, and ends
/// with requests for other encodings.
struct Fetch {
    seal: Seal,
    /// Whether the current poll has requested the stripe.
    is_needed: bool,
    /// `None` while a job has it.
    assembly: Option<Box<StripeAssembly>>,
    contributions: Vec<(ServerIndex, Contribution)>,
    /// The job of `assembly` takes it, and leaves an empty one for the sets that arrive meanwhile.
    other_encodings: Box<OtherEncodings>,
    /// Whether the pass has found too few fragments of the certified generation.
    has_requested_other_encodings: bool,
    own_read: OwnRead,
    /// Until then the peers are not asked while `own_read` is unfinished.
    own_read_deadline: Option<Timestamp>,
    result: Option<Arc<SealedStripe>>,
    /// When the next pass starts, between two of them.
    next_pass_at: Option<Timestamp>,
    backoff: Backoff,
    asked_peers: ServerSet,
    has_requested_entries: bool,
    download: Option<EntryDownload>,
    progress: FetchProgress,
    /// The open request for fragments of each peer, and its deadline until that has passed. A late reply counts.
    requests: BTreeMap<ServerIndex, (FragmentRequest, Option<Timestamp>)>,
    /// Each wave of timeouts doubles the peers that are asked for the missing fragments.
    redundancy: usize,
    /// The peers that have sent all their fragments.
    exhausted_peers: ServerSet,
    /// Those of them whose last reply was empty, and may have meant that the shard is unreadable.
    ambiguous_peers: ServerSet,
    /// The peers that have also sent all their fragments of other encodings.
    other_exhausted_peers: ServerSet,
    /// The peers that have stated that they store the entries, and those that have sent all that they have.
    entry_holders: ServerSet,
    entry_senders: ServerSet,
    /// Whether the last pass has shown that the members cannot decode the stripe.
    is_lost: bool,
}

pub(in crate::ledger) struct FetchStep {
    position: Position,
    assembly: Box<StripeAssembly>,
    other_encodings: Box<OtherEncodings>,
}

/// What the fetches have learned about the peers.
#[derive(Default)]
struct PeerHints {
    /// The first stored position that each peer has stated.
    first_positions: BTreeMap<ServerIndex, Position>,
    /// When a peer may be asked for entries again.
    paused_until: BTreeMap<ServerIndex, Timestamp>,
    /// The peers whose last request has brought nothing in time. They are asked last.
    failed_peers: ServerSet,
}

pub(in crate::ledger) struct StripeFetcher {
    stores: Option<HistoryStores>,
    federation_id: FederationId,
    stripe_entry_count: u64,
    request_timeout: Duration,
    /// Fragments can reproduce an erased body, so they travel only on peer links.
    is_mirror: bool,
    /// By the stripe's first position.
    fetches: BTreeMap<Position, Fetch>,
    /// The unfinished fetches that nothing requests, the oldest first. They send nothing.
    suspended_fetches: VecDeque<(Position, Fetch)>,
    own_read_count: usize,
    hints: PeerHints,
    /// The peers that may run a release which sends the same reply for an absent and an unreadable shard.
    pub(super) legacy_peers: ServerSet,
    /// The stripes that only a void generation has decoded, by first position, with their certified seals.
    void_stripes: BTreeMap<Position, Seal>,
}

impl StripeFetcher {
    pub(super) fn new(
        context: &Context,
        config: &LedgerConfig,
        stores: Option<HistoryStores>,
    ) -> Self {
        Self {
            stores,
            federation_id: context.federation.id,
            stripe_entry_count: context.federation.get_parameters().stripe_entry_count,
            request_timeout: config.request_timeout,
            is_mirror: config.upstream_count.is_some(),
            fetches: BTreeMap::new(),
            suspended_fetches: VecDeque::new(),
            own_read_count: 0,
            hints: PeerHints::default(),
            legacy_peers: ServerSet::EMPTY,
            void_stripes: BTreeMap::new(),
        }
    }

    /// Returns the stripe with `position` under its latest recorded seal, once it has arrived. It is
    /// fetched for as long as every poll calls this.
    pub fn request_stripe(&mut self, position: Position) -> Option<Arc<SealedStripe>> {
        let seal = self.stores.as_ref()?.log.find_seal(position)?;
        let first_position = position - (position.0 - 1) % self.stripe_entry_count;
        let fetch = self.fetches.entry(first_position).or_insert_with(|| {
            let index = self.suspended_fetches.iter().position(|it| it.0 == first_position);
            let suspended = index.and_then(|index| self.suspended_fetches.remove(index));
            suspended.map_or_else(|| Fetch::new(seal), |it| it.1)
        });
        if fetch.seal != seal && fetch.assembly.is_some() {
            *fetch = Fetch::new(seal);
        }
        fetch.is_needed = true;
        fetch.result.clone().filter(|it| it.seal == seal)
    }

    /// Returns whether the fetch of the stripe with `position` has received no new data for `timeout`.
    pub fn check_inactivity(
        &self,
        position: Position,
        timeout: Duration,
        effects: &mut Effects,
    ) -> bool {
        let fetch = self.fetches.get(&(position - (position.0 - 1) % self.stripe_entry_count));
        fetch.is_none_or(|it| effects.check_deadline(it.progress.received_at + timeout))
    }

    /// Returns the first position of a stripe that only the shards of a void order have (N5).
    pub(super) fn find_void_stripe(&self) -> Option<Position> {
        let log = &self.stores.as_ref()?.log;
        let mut stripes = self.void_stripes.iter();
        stripes.find(|(position, seal)| log.find_seal(**position) == Some(**seal)).map(|it| *it.0)
    }

    /// Returns whether the canonical form of the requested stripe that starts at `position` could not be
    /// decoded even if every member or leaving server that has not answered had its shard.
    pub fn is_stripe_lost(&self, position: Position) -> bool {
        self.fetches.get(&position).is_some_and(|it| it.is_lost)
    }

    /// Takes `reply` if a fetch has requested it.
    pub fn handle_entries(
        &mut self,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let first_position = reply.range.last + 1 - self.stripe_entry_count;
        let Some(fetch) = self.fetches.get_mut(&first_position) else { return };
        let Some(mut download) = fetch.download.take_if(|it| it.poll.has_requested(reply)) else {
            return;
        };
        let next_position = match download.poll.accept_reply(reply) {
            Ok((entries, next_position)) => {
                download.entries.extend(entries);
                next_position
            }
            Err(error) => return sources.exclude_peer(reply.sender, &error, effects),
        };
        let is_repetition = fetch.entry_senders.contains(reply.sender);
        let received_end = first_position + download.entries.len() as u64;
        if !is_repetition && (received_end > reply.range.last || next_position.is_some()) {
            fetch.progress.received_at = effects.now;
        }
        if received_end > reply.range.last {
            fetch.entry_senders.insert(reply.sender);
            return fetch
                .contributions
                .push((reply.sender, Contribution::Entries(download.entries)));
        }
        if next_position == Some(received_end) {
            let positions = [received_end, reply.range.last].into_iter();
            download.poll.send_request(reply.sender, positions, effects);
            return fetch.download = Some(download);
        }
        fetch.entry_senders.insert(reply.sender);
        let pause = self.request_timeout * ENTRY_SOURCE_PAUSE_TIMEOUT_COUNT;
        self.hints.paused_until.insert(reply.sender, effects.now + pause);
    }

    /// Takes `reply` if a fetch has requested it.
    pub(super) fn handle_fragments(
        &mut self,
        sender: ServerIndex,
        reply: FragmentReply,
        effects: &mut Effects,
    ) {
        let FragmentReply { request, fragments, has_more, first_position } = reply;
        let Some(fetch) = self.fetches.get_mut(&request.position) else { return };
        if fetch.requests.get(&sender).is_none_or(|it| it.0 != request) {
            return;
        }
        fetch.requests.remove(&sender);
        self.hints.first_positions.insert(sender, first_position);
        let is_other = request.generation == FragmentRequest::OTHER_GENERATION;
        if !has_more && !is_other {
            fetch.exhausted_peers.insert(sender);
            fetch.ambiguous_peers.remove(sender);
            if fragments.get_indexes().is_empty() && self.legacy_peers.contains(sender) {
                fetch.ambiguous_peers.insert(sender);
            }
        }
        if is_other {
            fetch.other_exhausted_peers.remove(sender);
            fetch.other_exhausted_peers |= ServerSet::from_iter((!has_more).then_some(sender));
        }
        let has_entries = first_position <= request.position;
        fetch.entry_holders |= ServerSet::from_iter(has_entries.then_some(sender));
        let key = (sender, request.generation);
        let Some(&last_index) = fragments.get_indexes().last() else {
            if !has_more {
                fetch.progress.finish_transfer(key);
            }
            self.hints.failed_peers |= ServerSet::from_iter((!is_other).then_some(sender));
            return;
        };
        self.hints.failed_peers.remove(sender);
        // A peer cannot prolong the fetch with small or repeated replies.
        let is_new = |first_index| fragments.get_indexes()[0] >= first_index;
        let is_continued = has_more
            && matches!(request.selection, FragmentSelection::Stored { first_index } if is_new(first_index))
            && fragments.as_bytes().len() >= MIN_FULL_REPLY_BYTES;
        let next_index = last_index.checked_add(1).filter(|_| is_continued);
        fetch.progress.record_fragments(key, next_index, effects.now);
        if next_index.is_some() && fetch.result.is_none() {
            fetch.send_request(key, request.position, self.request_timeout, effects);
        }
        match is_other {
            true => fetch.other_encodings.received_sets.push((sender, fragments)),
            false => fetch.contributions.push((sender, Contribution::Fragments(fragments))),
        }
    }

    pub(super) fn handle_step(
        &mut self,
        FetchStep { position, mut assembly, mut other_encodings }: FetchStep,
        joining: &mut Joining,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let fetch = self.fetches.get_mut(&position).expect("a fetch outlasts its job");
        for sender in std::mem::take(&mut assembly.invalid_senders).iter() {
            sources.exclude_peer(sender, &"stripe data does not have the sealed root", effects);
        }
        if assembly.descriptor.is_none() {
            joining.request_table(fetch.seal);
            fetch.end_pass(self.request_timeout, effects.now);
        } else if assembly.is_complete() {
            fetch.result = assembly.stripe.clone();
            self.void_stripes.remove(&position);
        }
        other_encodings.received_sets.append(&mut fetch.other_encodings.received_sets);
        (fetch.assembly, fetch.other_encodings) = (Some(assembly), other_encodings);
    }

    pub(super) fn handle_own_read(&mut self, step: OwnReadStep) {
        let OwnReadStep { seal, position, result, other_set } = step;
        self.own_read_count -= 1;
        if let Some(fetch) = self.fetches.get_mut(&position).filter(|it| it.seal == seal) {
            fetch.own_read = result;
            fetch.other_encodings.received_sets.extend(other_set.map(|it| (ServerIndex::NONE, it)));
        }
    }

    /// Starts the read of this server's fragments if it is due. Returns whether the peers are asked later.
    fn read_own_shard(&mut self, position: Position, fetch: &mut Fetch, scope: &mut Scope) -> bool {
        let descriptor = fetch.assembly.as_ref().and_then(|it| it.descriptor);
        let Some(descriptor) = descriptor.filter(|_| !self.is_mirror) else { return false };
        if matches!(fetch.own_read, OwnRead::Due) && self.own_read_count < MAX_OWN_READ_COUNT {
            (fetch.own_read, self.own_read_count) = (OwnRead::Started, self.own_read_count + 1);
            let (seal, policy) = (fetch.seal, scope.goal.control_state.get_body_policy());
            start_job(scope.stores, scope.effects, move |_, stores| {
                let is_listed = !stores.shards.shards.has_unlisted_location();
                let mut other_set = None;
                let fragments = stores.shards.read_sealed_table(&seal).and_then(|stored| {
                    let Some(stored) = stored else { return Ok(None) };
                    let fragments = read_own_fragments((stores, &policy), &stored, &descriptor)?;
                    if fragments.is_none() {
                        let other = read_other_encoding((stores, &policy), &stored, &descriptor)?;
                        other_set = other.map(|it| it.select_fragments(|_| true));
                    }
                    Ok(Some(fragments))
                });
                let fragments = ignore_read_error(fragments.map_err(Into::into)).flatten();
                let fragments = fragments.filter(|it| it.is_some() || is_listed);
                let result = fragments.map_or(OwnRead::Failed, OwnRead::Complete);
                Step::OwnRead(OwnReadStep { seal, position, result, other_set })
            });
        }
        let deadline = scope.effects.now + self.request_timeout / OWN_READ_TIMEOUT_DIVISOR;
        matches!(fetch.own_read, OwnRead::Due | OwnRead::Started)
            && !scope.effects.check_deadline(*fetch.own_read_deadline.get_or_insert(deadline))
    }

    pub(super) fn poll(&mut self, scope: &mut Scope) {
        let mut fetches = std::mem::take(&mut self.fetches);
        let is_idle = |it: &mut Fetch| !std::mem::take(&mut it.is_needed) && it.assembly.is_some();
        for (position, fetch) in fetches.extract_if(.., |_, it| is_idle(it)) {
            self.suspended_fetches.extend(fetch.suspend(self.is_mirror).map(|it| (position, it)));
            if self.suspended_fetches.len() > MAX_SUSPENDED_COUNT {
                self.suspended_fetches.pop_front();
            }
        }
        let lifetime = self.request_timeout * SUSPENSION_TIMEOUT_COUNT;
        self.suspended_fetches
            .retain(|it| scope.effects.now < it.1.progress.received_at + lifetime);
        for (position, fetch) in &mut fetches {
            if fetch.result.is_none()
                && !fetch.start_due_job(*position, scope)
                && !self.read_own_shard(*position, fetch, scope)
            {
                self.ask_peers(*position, fetch, scope);
            }
        }
        self.fetches = fetches;
    }

    fn ask_peers(&mut self, position: Position, fetch: &mut Fetch, scope: &mut Scope) {
        let Some(assembly) = fetch.assembly.as_ref().filter(|_| fetch.next_pass_at.is_none())
        else {
            return;
        };
        let missing_count = DECODING_FRAGMENT_COUNT.saturating_sub(assembly.count_fragments());
        let min_sender_count =
            scope.sources.count_sources(scope.log.get_committee(), |it| it.get_weak_quorum());
        // No upstream server sends the bodies of orders (E2).
        let lacks_only_ordered_bodies = |stripe: &Arc<SealedStripe>| {
            let policy = scope.log.get_body_policy();
            stripe
                .entries
                .iter()
                .all(|it| !policy.is_withheld(it) || policy.find_order(it).is_some())
        };
        if self.is_mirror
            && (assembly.stub_senders.len() >= min_sender_count
                || assembly.stripe.as_ref().is_some_and(lacks_only_ordered_bodies))
        {
            fetch.result = assembly.stripe.clone();
            return scope.effects.schedule_poll(scope.effects.now);
        }
        if fetch.has_requested_other_encodings
            && let policy = scope.log.get_body_policy()
            && let Some(stripe) = fetch.other_encodings.find_stripe(&policy, min_sender_count)
        {
            fetch.is_lost = !stripe.is_canonical;
            match stripe.is_canonical || stripe.has_only_final_stubs(&policy) {
                true => self.void_stripes.remove(&position),
                false => self.void_stripes.insert(position, fetch.seal),
            };
            fetch.result = Some(stripe);
            return scope.effects.schedule_poll(scope.effects.now);
        }
        if !self.download_entries(position, fetch, scope)
            && (self.is_mirror
                || !(self.request_fragments(position, fetch, missing_count, scope)
                    || self.request_other_encodings(position, fetch, scope)))
        {
            // An order deletes every form of a lost stripe, so none may be decodable.
            let answered_peers = fetch.exhausted_peers - fetch.ambiguous_peers;
            let policy = scope.log.get_body_policy();
            let mut orders =
                policy.enacted.iter_targets(position..=position + (self.stripe_entry_count - 1));
            let has_spares = orders.any(|it| it.1 <= fetch.seal.generation);
            fetch.is_lost = matches!(fetch.own_read, OwnRead::Complete(_))
                && count_silent_fragments(answered_peers, has_spares, scope) < missing_count
                && count_silent_fragments(
                    answered_peers & fetch.other_exhausted_peers,
                    has_spares,
                    scope,
                ) + fetch.other_encodings.count_fragments()
                    < DECODING_FRAGMENT_COUNT
                && (fetch.entry_holders - fetch.entry_senders).is_empty();
            fetch.end_pass(self.request_timeout, scope.effects.now);
            fetch.next_pass_at.inspect(|time| scope.effects.schedule_poll(*time));
        }
    }

    /// Starts or continues a download of the stripe's entries, and returns whether there is one.
    fn download_entries(
        &mut self,
        position: Position,
        fetch: &mut Fetch,
        scope: &mut Scope,
    ) -> bool {
        let (reachable_peers, now) = (scope.sources.get_reachable(), scope.effects.now);
        if let Some(download) = &mut fetch.download {
            let peers = reachable_peers & ServerSet::from_iter([download.peer]);
            if !download.poll.has_ended(peers, scope.effects) {
                return true;
            }
            let pause = self.request_timeout * ENTRY_SOURCE_PAUSE_TIMEOUT_COUNT;
            self.hints.paused_until.insert(download.peer, now + pause);
            fetch.end_download(self.is_mirror);
        }
        let PeerHints { first_positions, paused_until, .. } = &self.hints;
        let is_paused = |peer: &ServerIndex| paused_until.get(peer).is_some_and(|it| now < *it);
        let random = &mut scope.sources.random;
        let (peer, timeout) = if self.is_mirror {
            let peers = reachable_peers - fetch.asked_peers;
            let peer = peers.iter().filter(|it| !is_paused(it)).choose(random);
            let peer = peer.or_else(|| peers.iter().choose(random));
            fetch.asked_peers |= ServerSet::from_iter(peer);
            (peer, self.request_timeout * UPSTREAM_TIMEOUT_COUNT)
        } else if !fetch.has_requested_entries && fetch.asked_peers.is_empty() {
            let is_source = |peer: &ServerIndex| {
                first_positions.get(peer).is_some_and(|it| *it <= position) && !is_paused(peer)
            };
            (reachable_peers.iter().filter(is_source).choose(random), self.request_timeout)
        } else {
            return false;
        };
        let Some(peer) = peer else { return false };
        let mut poll = PeerPoll::new(self.federation_id, fetch.backoff.get_delay(timeout));
        poll.asked_peers.insert(peer);
        let entries = fetch.progress.partial_entries.remove(&peer).unwrap_or_default();
        let positions = [position + entries.len() as u64, position + (self.stripe_entry_count - 1)];
        poll.send_request(peer, positions.into_iter(), scope.effects);
        scope.effects.schedule_poll(now + timeout);
        fetch.download = Some(EntryDownload { peer, poll, entries });
        fetch.has_requested_entries = true;
        true
    }

    /// Asks enough peers for `missing_count` fragments, and returns whether a reply is still due.
    fn request_fragments(
        &mut self,
        position: Position,
        fetch: &mut Fetch,
        missing_count: usize,
        scope: &mut Scope,
    ) -> bool {
        let (reachable_peers, mut has_timeout) = (scope.sources.get_reachable(), false);
        fetch.requests.retain(|peer, _| reachable_peers.contains(*peer));
        for (peer, (_, deadline)) in &mut fetch.requests {
            if deadline.take_if(|it| scope.effects.check_deadline(*it)).is_some() {
                self.hints.failed_peers.insert(*peer);
                has_timeout = true;
            }
        }
        if has_timeout {
            fetch.redundancy = reachable_peers.len().min(2 * fetch.redundancy).max(1);
        }
        let count_due = |it: &Fetch| it.requests.values().filter(|it| it.1.is_some()).count();
        let shard_size = scope.log.get_committee().get_shard_fragment_count();
        let peer_count = fetch.redundancy * missing_count.div_ceil(shard_size);
        let members = scope.directory.get_members().collect_peers();
        for peers in [members - self.hints.failed_peers, reachable_peers] {
            let (peers, count) =
                (peers & reachable_peers, peer_count.saturating_sub(count_due(fetch)));
            for peer in (peers - fetch.asked_peers).iter().sample(&mut scope.sources.random, count)
            {
                fetch.asked_peers.insert(peer);
                let key = (peer, fetch.seal.generation);
                fetch.send_request(key, position, self.request_timeout, scope.effects);
            }
        }
        count_due(fetch) > 0
    }

    /// Asks the peers that have sent all their certified fragments, once a pass. Returns whether it has.
    fn request_other_encodings(
        &self,
        position: Position,
        fetch: &mut Fetch,
        scope: &mut Scope,
    ) -> bool {
        if std::mem::replace(&mut fetch.has_requested_other_encodings, true) {
            return false;
        }
        for peer in (fetch.exhausted_peers & scope.sources.get_reachable()).iter() {
            let key = (peer, FragmentRequest::OTHER_GENERATION);
            fetch.send_request(key, position, self.request_timeout, scope.effects);
        }
        // The own fragments may suffice.
        scope.effects.schedule_poll(scope.effects.now);
        true
    }
}

/// Returns the number of fragment indexes that the retained assignments give to other servers than
/// this one and `exhausted_peers`, and those of their spares if the stripe `has_spares`.
fn count_silent_fragments(exhausted_peers: ServerSet, has_spares: bool, scope: &Scope) -> usize {
    let is_silent = |id: MemberId| {
        Some(id) != scope.goal.member_id
            && scope.directory.find_by_id(&id).is_none_or(|it| !exhausted_peers.contains(it))
    };
    let indexes = scope.goal.control_state.iter_retained_configurations().flat_map(|it| {
        let members = it.iter_members().filter(|(_, member)| is_silent(member.id));
        members.flat_map(|(index, _)| it.assignment.get_fragment_indexes(index))
    });
    match BTreeSet::from_iter(indexes).len() {
        count @ 1.. if has_spares => count + count_spare_fragments(scope.log.get_committee()),
        count => count,
    }
}

impl Fetch {
    fn new(seal: Seal) -> Self {
        Self {
            seal,
            is_needed: true,
            assembly: Some(Box::default()),
            contributions: Vec::new(),
            other_encodings: Box::default(),
            has_requested_other_encodings: false,
            own_read: OwnRead::Due,
            own_read_deadline: None,
            result: None,
            next_pass_at: Some(Timestamp::ZERO),
            backoff: Backoff::default(),
            asked_peers: ServerSet::EMPTY,
            has_requested_entries: false,
            download: None,
            progress: FetchProgress::default(),
            requests: BTreeMap::new(),
            redundancy: 1,
            exhausted_peers: ServerSet::EMPTY,
            ambiguous_peers: ServerSet::EMPTY,
            other_exhausted_peers: ServerSet::EMPTY,
            entry_holders: ServerSet::EMPTY,
            entry_senders: ServerSet::EMPTY,
            is_lost: false,
        }
    }

    /// A member continues with fragments instead, so only a mirror keeps the entries.
    fn end_download(&mut self, is_mirror: bool) {
        let download = self.download.take().filter(|it| is_mirror && !it.entries.is_empty());
        self.progress.partial_entries.extend(download.map(|it| (it.peer, it.entries)));
    }

    /// Returns a new fetch with the received data, if a transfer is unfinished. What the peers have
    /// lacked, also the bodies of a mirror's stubs, is not kept.
    fn suspend(mut self, is_mirror: bool) -> Option<Self> {
        self.end_download(is_mirror);
        let Self { seal, assembly, contributions, other_encodings, progress, result, .. } = self;
        (result.is_none() && progress.has_unfinished_transfer()).then(|| match is_mirror {
            true => Self { progress, ..Self::new(seal) },
            false => Self { assembly, contributions, other_encodings, progress, ..Self::new(seal) },
        })
    }

    fn end_pass(&mut self, request_timeout: Duration, now: Timestamp) {
        self.next_pass_at = Some(now + self.backoff.take_delay(request_timeout / 4));
        (self.asked_peers, self.has_requested_entries) = (ServerSet::EMPTY, false);
        self.has_requested_other_encodings = false;
    }

    fn send_request(
        &mut self,
        (peer, generation): (ServerIndex, Position),
        position: Position,
        timeout: Duration,
        effects: &mut Effects,
    ) {
        let request = self.progress.build_request((peer, generation), position);
        let deadline = effects.now + self.backoff.get_delay(timeout);
        self.requests.insert(peer, (request, Some(deadline)));
        effects.send(peer, LedgerMessage::Request(DataRequest::Fragments(request)));
        effects.schedule_poll(deadline);
    }

    /// Starts a job for the contributions, or for this disk's data at the start of a pass. Returns whether it has.
    fn start_due_job(&mut self, position: Position, scope: &mut Scope) -> bool {
        if self.assembly.is_none() {
            return false;
        }
        let is_new_pass =
            self.next_pass_at.take_if(|it| scope.effects.check_deadline(*it)).is_some();
        let own_fragments = match &mut self.own_read {
            OwnRead::Complete(fragments) => fragments.take(),
            _ => None,
        };
        if is_new_pass && matches!(self.own_read, OwnRead::Failed) {
            self.own_read = OwnRead::Due;
        }
        let has_sets =
            !self.contributions.is_empty() || !self.other_encodings.received_sets.is_empty();
        let has_work = is_new_pass || own_fragments.is_some() || has_sets;
        let Some(mut assembly) = self.assembly.take_if(|_| has_work) else { return false };
        let (seal, contributions) = (self.seal, std::mem::take(&mut self.contributions));
        let state = scope.goal.control_state.clone();
        let mut other_encodings = std::mem::take(&mut self.other_encodings);
        start_job(scope.stores, scope.effects, move |context, stores| {
            let policy = state.get_body_policy();
            if is_new_pass {
                assembly.read_local_data((context, stores), &policy, (seal, position));
            }
            own_fragments.into_iter().for_each(|it| assembly.add_own_fragments(it));
            assembly.add_contributions(context, &policy, contributions);
            match &assembly.descriptor {
                Some(it) => other_encodings.add_received_sets((context, &policy), it),
                None => other_encodings.received_sets.clear(),
            }
            Step::Fetch(FetchStep { position, assembly, other_encodings })
        });
        true
    }
}
