//! Asks peers for the bodies of stubs that are not final (E2).

use super::Sources;
use super::peer_poll::{EntryReply, PeerPoll};
use crate::Timestamp;
use crate::ledger::StoreError;
use crate::ledger::effects::Effects;
use crate::ledger::history::StripeFetcher;
use crate::ledger::log::{Log, ignore_read_error};
use crate::link::Backoff;
use rampart_types::{
    Entry, ErasureOrder, ErasureTarget, FederationId, OrderStage, Position, ServerIndex, ServerSet,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// One poll for stored stubs covers this many positions, because a reply has all entries between them.
const MAX_POLLED_POSITION_COUNT: u64 = 64;
/// The first pause after a pass that leaves bodies missing, in request timeouts. It doubles five times.
const FIRST_PAUSE_TIMEOUT_COUNT: u32 = 4;
/// The request timeouts for which one pass waits for the stripes of one poll's stubs.
const DECODING_TIMEOUT_COUNT: u32 = 30;

/// Fetches the bodies of verified stubs into memory.
pub(in crate::ledger) struct BodyPoll {
    peers: PeerPoll,
    /// Each stub without a body so far, and the peers that have sent it.
    stubs: BTreeMap<Position, (Entry, ServerSet)>,
    found_entries: Vec<Entry>,
    /// The complete entries that have arrived, if all peers are asked nevertheless.
    deferred_entries: Option<BTreeMap<Position, Entry>>,
}

impl BodyPoll {
    /// `senders` have sent `stubs`, and are not asked.
    pub fn new(
        federation_id: FederationId,
        timeout: Duration,
        stubs: Vec<Entry>,
        senders: ServerSet,
    ) -> Self {
        let mut peers = PeerPoll::new(federation_id, timeout);
        peers.asked_peers = senders;
        let stubs = stubs.into_iter().map(|stub| (stub.position, (stub, senders))).collect();
        Self { peers, stubs, found_entries: Vec::new(), deferred_entries: None }
    }

    /// Treats each body as missing until [`Self::release_bodies`], so that all peers are asked.
    pub fn defer_bodies(&mut self) {
        self.deferred_entries.get_or_insert_default();
    }

    /// Makes the deferred bodies found ones, except those at `omitted_positions`.
    pub fn release_bodies(&mut self, omitted_positions: &BTreeSet<Position>) {
        let entries = self.deferred_entries.take().unwrap_or_default().into_values();
        self.found_entries.extend(entries.filter(|it| !omitted_positions.contains(&it.position)));
    }

    /// Takes `reply` if this poll has requested it.
    pub fn handle_reply(
        &mut self,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        if !self.peers.has_requested(reply) {
            return;
        }
        let (entries, next_position) = match self.peers.accept_reply(reply) {
            Ok(result) => result,
            Err(error) => return sources.exclude_peer(reply.sender, &error, effects),
        };
        for entry in entries {
            // An ID omits the signature, so all fields are compared.
            match self.stubs.get_mut(&entry.position).filter(|(it, _)| *it == entry.to_stub()) {
                Some((_, senders)) if entry.is_stub() => _ = senders.insert(reply.sender),
                Some(_) => match &mut self.deferred_entries {
                    Some(entries) => _ = entries.insert(entry.position, entry),
                    None => {
                        self.stubs.remove(&entry.position);
                        self.found_entries.push(entry);
                    }
                },
                None => {}
            }
        }
        if let Some(first) = next_position {
            self.peers.send_request(
                reply.sender,
                self.stubs.range(first..).map(|it| *it.0),
                effects,
            );
        }
    }

    /// Removes the complete entries that have arrived.
    pub fn take_found_entries(&mut self) -> Vec<Entry> {
        std::mem::take(&mut self.found_entries)
    }

    /// Iterates over the stubs without a body so far, each with the peers that have sent it.
    pub fn iter_missing_bodies(&self) -> impl Iterator<Item = (&Entry, ServerSet)> {
        self.stubs.values().map(|(stub, senders)| (stub, *senders))
    }

    /// Asks further peers. Returns whether all bodies are found, or all peers have been asked.
    pub fn poll(&mut self, sources: &mut Sources, effects: &mut Effects) -> bool {
        let peers = sources.get_reachable();
        if self.stubs.is_empty() || self.peers.has_ended(peers, effects) {
            return true;
        }
        self.peers.ask_next_peers(self.stubs.keys().copied(), peers, &mut sources.random, effects);
        false
    }
}

/// Holds back a downloaded chunk until each of its withheld bodies has arrived, or `f + 1` peers
/// have sent its stub. Liars alone can thus deprive no server of a body.
pub(super) struct ChunkCompletion {
    sender: ServerIndex,
    /// `f + 1`, or all upstream servers of a mirror.
    min_sender_count: usize,
    poll: BodyPoll,
    /// When a poll that has asked all peers starts again.
    retry_at: Option<Timestamp>,
}

impl ChunkCompletion {
    /// Returns `None` if the verified `entries` from `sender` can be stored as they are. No peer has
    /// the bodies of enacted `orders`, and no upstream server sends those of approved ones.
    pub fn start(
        log: &Log,
        (entries, orders): (&[Entry], &[ErasureOrder]),
        sender: ServerIndex,
        sources: &Sources,
    ) -> Option<Self> {
        let policy = log.get_body_policy();
        let is_ordered = |target: ErasureTarget| {
            let mut orders =
                orders.iter().filter(|it| it.stage == OrderStage::Enacted || sources.is_mirror());
            orders.any(|order| order.targets.binary_search(&target).is_ok())
        };
        let is_missing = |it: &&Entry| {
            policy.is_withheld(it)
                && !log.store.is_erased(&it.get_id())
                && !ErasureTarget::from_entry(it).is_some_and(is_ordered)
        };
        let stubs: Vec<_> = entries.iter().filter(is_missing).cloned().collect();
        (!stubs.is_empty()).then(|| {
            let senders = ServerSet::from_iter([sender]);
            let poll = BodyPoll::new(
                log.get_federation_id(),
                sources.get_request_timeout(),
                stubs,
                senders,
            );
            let min_sender_count =
                sources.count_sources(log.get_committee(), |it| it.get_weak_quorum());
            Self { sender, min_sender_count, poll, retry_at: None }
        })
    }

    pub fn handle_reply(
        &mut self,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        self.poll.handle_reply(reply, sources, effects);
    }

    /// Puts the bodies that have arrived into the chunk's `entries`, and returns their size.
    pub fn insert_bodies(&mut self, entries: &mut [Entry], sources: &mut Sources) -> usize {
        let (first_position, mut byte_count) = (entries[0].position, 0);
        for entry in self.poll.take_found_entries() {
            let index = (entry.position.0 - first_position.0) as usize;
            byte_count += entry.get_encoded_length();
            entries[index] = entry;
        }
        if byte_count > 0 {
            sources.record_failure(self.sender);
        }
        byte_count
    }

    /// Asks further peers, and returns whether the chunk can be stored.
    pub fn poll(&mut self, sources: &mut Sources, effects: &mut Effects) -> bool {
        let (poll, timeout) = (&mut self.poll, sources.get_request_timeout());
        poll.stubs.retain(|_, (_, senders)| senders.len() < self.min_sender_count);
        if self.retry_at.take_if(|time| effects.check_deadline(*time)).is_some() {
            poll.peers = PeerPoll::new(*poll.peers.get_federation_id(), timeout);
        }
        if poll.poll(sources, effects) && !poll.stubs.is_empty() {
            let retry_at = *self.retry_at.get_or_insert(effects.now + timeout);
            effects.schedule_poll(retry_at);
        }
        poll.stubs.is_empty()
    }
}

/// Replaces the stored stubs of the complete `entries`.
fn store_bodies(log: &mut Log, mut entries: Vec<Entry>) -> Result<(), StoreError> {
    if entries.is_empty() {
        return Ok(());
    }
    entries.sort_by_key(|entry| entry.position);
    let positions = log.store.repair_entries(&entries)?;
    log.store.set_bodies_missing(&positions, false)
}

/// Keeps requesting the bodies of the stored provisional stubs, in passes over their positions.
#[derive(Default)]
pub(in crate::ledger) struct BodyFetcher {
    poll: Option<BodyPoll>,
    /// The ascending stubs that the last poll has left, and the deadline for their sealed stripes.
    sealed_stubs: Vec<Entry>,
    decoding_deadline: Timestamp,
    /// Where the pass continues.
    next_position: Position,
    has_pass_failed: bool,
    backoff: Backoff,
    next_pass_at: Timestamp,
}

impl BodyFetcher {
    pub fn handle_reply(
        &mut self,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        self.poll.iter_mut().for_each(|poll| poll.handle_reply(reply, sources, effects));
    }

    pub fn poll(
        &mut self,
        log: &mut Log,
        (sources, fetcher): (&mut Sources, &mut StripeFetcher),
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        if self.decode_bodies(log, fetcher, effects)? {
            return Ok(());
        }
        // The ledger polls at least once a second, so a pause needs no timer.
        if self.poll.is_none() && effects.now >= self.next_pass_at {
            self.start_poll(log, sources.get_request_timeout(), effects)?;
        }
        let Some(poll) = &mut self.poll else { return Ok(()) };
        store_bodies(log, poll.take_found_entries())?;
        if poll.poll(sources, effects) {
            self.has_pass_failed |= !poll.stubs.is_empty();
            // A peer that has pruned the entry sends nothing, although it serves the body (H4).
            let min_sender_count =
                sources.count_sources(log.get_committee(), |it| it.get_weak_quorum());
            let (stores, policy) = (log.store.get_history_stores(), log.get_body_policy());
            let is_sealed =
                |position| stores.as_ref().is_some_and(|it| it.log.find_seal(position).is_some());
            self.sealed_stubs = (std::mem::take(&mut poll.stubs).into_values())
                .filter(|(stub, senders)| {
                    senders.len() < min_sender_count && is_sealed(stub.position)
                })
                .map(|(stub, _)| stub)
                .filter(|stub| !sources.is_mirror() || policy.find_order(stub).is_none())
                .collect();
            self.decoding_deadline =
                effects.now + DECODING_TIMEOUT_COUNT * sources.get_request_timeout();
            self.poll = None;
            effects.schedule_poll(effects.now);
        }
        Ok(())
    }

    /// Takes the bodies of `sealed_stubs` from their stripes, and returns whether it still waits for one.
    fn decode_bodies(
        &mut self,
        log: &mut Log,
        fetcher: &mut StripeFetcher,
        effects: &mut Effects,
    ) -> Result<bool, StoreError> {
        while let Some(stub) = self.sealed_stubs.first() {
            let Some(stripe) = fetcher.request_stripe(stub.position) else {
                if !effects.check_deadline(self.decoding_deadline) {
                    return Ok(true);
                }
                self.sealed_stubs.clear();
                break;
            };
            let positions = stripe.get_positions();
            let stubs = self.sealed_stubs.extract_if(.., |it| positions.contains(&it.position));
            let entries = stubs.filter_map(|stub| {
                let entry = &stripe.entries[(stub.position.0 - positions.start().0) as usize];
                (!entry.is_stub() && entry.to_stub() == stub).then(|| entry.clone())
            });
            store_bodies(log, entries.collect())?;
        }
        Ok(false)
    }

    /// Starts the poll for the next positions, or ends the pass.
    fn start_poll(
        &mut self,
        log: &mut Log,
        timeout: Duration,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let first = log.store.find_missing_body(self.next_position);
        let Some(first) = first.filter(|_| log.control.get_state().is_some()) else {
            let pause = match std::mem::take(&mut self.has_pass_failed) {
                true => self.backoff.take_delay(FIRST_PAUSE_TIMEOUT_COUNT * timeout),
                false => {
                    self.backoff = Backoff::default();
                    timeout
                }
            };
            (self.next_position, self.next_pass_at) = (Position(0), effects.now + pause);
            return Ok(());
        };
        self.next_position = first + MAX_POLLED_POSITION_COUNT;
        let (policy, federation_id) = (log.get_body_policy(), log.get_federation_id());
        let positions =
            std::iter::successors(Some(first), |it| log.store.find_missing_body(*it + 1));
        let read_entry = |position| {
            let (bytes, _) =
                ignore_read_error(log.store.read_encoded_entries(position..=position, 1))?;
            Entry::decode_all_with_stubs(&federation_id, position, bytes).ok()?.pop()
        };
        let entries = positions.take_while(|it| *it < self.next_position).filter_map(read_entry);
        let (mut stubs, others): (Vec<_>, Vec<_>) = entries.partition(|it| policy.is_withheld(it));
        log.store
            .set_bodies_missing(&others.iter().map(|it| it.position).collect::<Vec<_>>(), false)?;
        stubs.retain(|stub| !log.store.is_erased(&stub.get_id()));
        self.poll = Some(BodyPoll::new(federation_id, timeout, stubs, ServerSet::EMPTY));
        Ok(())
    }
}
