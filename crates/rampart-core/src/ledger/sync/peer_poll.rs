//! Asks one peer for unverified entries, and then ever more, until it has asked all.

use super::chunk::{ReplyError, decode_entries};
use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::protocol::{DataRequest, LedgerMessage, MIN_FULL_REPLY_BYTES, Payload, PositionRange};
use rampart_types::{Entry, FederationId, Position, ServerIndex, ServerSet};
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, time::Duration};

/// A poll triples the number of asked peers this often within one timeout.
const EXPANSIONS_PER_TIMEOUT: u32 = 2;

/// A peer's answer to [`DataRequest::UnverifiedEntries`].
pub(in crate::ledger) struct EntryReply {
    pub sender: ServerIndex,
    pub range: PositionRange,
    /// Empty in a refusal.
    pub runs: Vec<(Position, Payload)>,
    pub salvaged_runs: Vec<(Position, Payload)>,
}

pub(in crate::ledger) struct PeerPoll {
    federation_id: FederationId,
    timeout: Duration,
    pub asked_peers: ServerSet,
    pub answered_peers: ServerSet,
    /// The outstanding request of each peer, and its deadline. A late reply counts.
    requests: BTreeMap<ServerIndex, (PositionRange, Timestamp)>,
    next_expansion_at: Timestamp,
}

impl PeerPoll {
    pub fn new(federation_id: FederationId, timeout: Duration) -> Self {
        Self {
            federation_id,
            timeout,
            asked_peers: ServerSet::EMPTY,
            answered_peers: ServerSet::EMPTY,
            requests: BTreeMap::new(),
            next_expansion_at: Timestamp::ZERO,
        }
    }

    pub fn get_federation_id(&self) -> &FederationId {
        &self.federation_id
    }

    /// Asks `peer` for the range from the first to the last of `positions`, if there are any.
    pub fn send_request(
        &mut self,
        peer: ServerIndex,
        mut positions: impl DoubleEndedIterator<Item = Position>,
        effects: &mut Effects,
    ) {
        let Some(first) = positions.next() else { return };
        let range = PositionRange { first, last: positions.next_back().unwrap_or(first) };
        self.requests.insert(peer, (range, effects.now + self.timeout));
        effects.send(peer, LedgerMessage::Request(DataRequest::UnverifiedEntries(range)));
    }

    pub fn has_requested(&self, reply: &EntryReply) -> bool {
        self.requests.get(&reply.sender).is_some_and(|(range, _)| *range == reply.range)
    }

    /// Returns the entries of a solicited `reply`, and the position from which to ask its sender again.
    pub fn accept_reply(
        &mut self,
        reply: &EntryReply,
    ) -> Result<(Vec<Entry>, Option<Position>), ReplyError> {
        self.requests.remove(&reply.sender);
        self.answered_peers.insert(reply.sender);
        let entries = self.decode_runs(reply.range, &reply.runs)?;
        // A peer cannot prolong the poll with small replies.
        let byte_count: usize = reply.runs.iter().map(|(_, payload)| payload.0.len()).sum();
        let last_entry = entries.last().filter(|_| byte_count >= MIN_FULL_REPLY_BYTES);
        let next_position = last_entry.map(|entry| entry.position + 1);
        Ok((entries, next_position))
    }

    /// Returns the entries of `runs`, which must ascend within `range`.
    pub fn decode_runs(
        &self,
        mut range: PositionRange,
        runs: &[(Position, Payload)],
    ) -> Result<Vec<Entry>, ReplyError> {
        let mut entries = Vec::new();
        for &(first, ref payload) in runs {
            if first < range.first {
                return Err(ReplyError::RunPosition { actual: first, minimum: range.first });
            }
            let run =
                decode_entries(&self.federation_id, PositionRange { first, ..range }, payload)?;
            range.first = first + run.len() as u64;
            entries.extend(run);
        }
        Ok(entries)
    }

    /// Returns whether each of `reachable_peers` has answered or timed out.
    pub fn has_ended(&mut self, reachable_peers: ServerSet, effects: &mut Effects) -> bool {
        self.is_idle(reachable_peers, effects) && reachable_peers.is_subset(&self.asked_peers)
    }

    fn is_idle(&mut self, reachable_peers: ServerSet, effects: &mut Effects) -> bool {
        self.requests.retain(|peer, _| reachable_peers.contains(*peer));
        let last_deadline = self.requests.values().map(|(_, deadline)| *deadline).max();
        last_deadline.is_none_or(|deadline| effects.check_deadline(deadline))
    }

    /// Asks further peers for `positions`, if that is due.
    pub fn ask_next_peers(
        &mut self,
        positions: impl DoubleEndedIterator<Item = Position> + Clone,
        reachable_peers: ServerSet,
        random: &mut ChaCha8Rng,
        effects: &mut Effects,
    ) {
        let unasked_peers = reachable_peers - self.asked_peers;
        if !unasked_peers.is_empty()
            && (self.is_idle(reachable_peers, effects)
                || effects.check_deadline(self.next_expansion_at))
        {
            for peer in unasked_peers.iter().sample(random, (2 * self.asked_peers.len()).max(1)) {
                self.asked_peers.insert(peer);
                self.send_request(peer, positions.clone(), effects);
            }
            self.next_expansion_at = effects.now + self.timeout / EXPANSIONS_PER_TIMEOUT;
            effects.schedule_poll(self.next_expansion_at);
        }
    }
}
