//! Learns from peers the addresses that neither the log nor `peers` has (M15).
//!
//! An address needs no trust, because every link authenticates its key. A wrong one costs a dial.

use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::link::{PeerDirectory, PeerEntry};
use crate::protocol::LedgerMessage;
use rampart_types::{MAX_SERVER_COUNT, MemberId, ServerIndex, ServerSet, is_valid_address};
use std::{collections::BTreeMap, time::Duration};

/// The limit on one server's hints. Beyond it, only the newest one is replaced.
const MAX_HINT_COUNT: usize = 8;
/// The longest time between two requests, in request timeouts.
const MAX_INTERVAL_FACTOR: u32 = 512;
/// The number of addresses that one peer may ask for in a request timeout, on average.
const ADDRESSES_PER_TIMEOUT: u32 = 16;

/// The `HOST:PORT` of servers, from outside the log.
#[derive(Clone, Debug, Default)]
pub struct KnownAddresses {
    /// Those that the operator has set, this server's own included.
    pub configured: BTreeMap<MemberId, String>,
    /// Those that the last process had from the log and from its peers.
    pub stored: BTreeMap<MemberId, Vec<String>>,
}

struct Hint {
    address: String,
    /// The one peer that has named the address, and may replace it.
    source: Option<ServerIndex>,
}

pub(super) struct AddressBook {
    own_id: MemberId,
    configured: BTreeMap<MemberId, String>,
    hints: BTreeMap<MemberId, Vec<Hint>>,
    request_timeout: Duration,
    /// The links and the size of the directory at the last poll.
    connected_peers: ServerSet,
    peer_count: usize,
    /// The peers whose reply is outstanding.
    asked_peers: ServerSet,
    /// Requests go to the connected peers in turn, from this index on.
    next_peer: ServerIndex,
    polled_at: Timestamp,
    interval: Duration,
    next_reply_at: BTreeMap<ServerIndex, Timestamp>,
    /// Whether the directory lacks a change of the hints.
    pub is_changed: bool,
}

impl AddressBook {
    pub fn new(own_id: MemberId, known: KnownAddresses, request_timeout: Duration) -> Self {
        let mut book = Self {
            own_id,
            configured: known.configured,
            hints: BTreeMap::new(),
            request_timeout,
            connected_peers: ServerSet::EMPTY,
            peer_count: 0,
            asked_peers: ServerSet::EMPTY,
            next_peer: ServerIndex(0),
            polled_at: Timestamp::ZERO,
            interval: Duration::ZERO,
            next_reply_at: BTreeMap::new(),
            is_changed: false,
        };
        for (id, addresses) in known.stored {
            addresses.into_iter().for_each(|address| book.add_hint(id, address, None));
        }
        book
    }

    /// Returns the addresses of `entry` beside the one in the log.
    pub fn list_hints(&self, entry: &PeerEntry) -> Vec<String> {
        let addresses = self.hints.get(&entry.id).into_iter().flatten().map(|it| &it.address);
        addresses.filter(|it| Some(*it) != entry.address.as_ref()).cloned().collect()
    }

    fn add_hint(&mut self, id: MemberId, address: String, source: Option<ServerIndex>) {
        let hints = self.hints.entry(id).or_default();
        hints.retain(|it| it.source.is_none() || it.source != source || it.address == address);
        match hints.iter_mut().find(|it| it.address == address) {
            Some(hint) => hint.source = hint.source.filter(|_| hint.source == source),
            None => {
                hints.truncate(MAX_HINT_COUNT - 1);
                hints.push(Hint { address, source });
            }
        }
        self.is_changed = true;
    }

    /// Returns whether this server asks for the address of `entry`. It never does for a configured
    /// one, which can be the only route that the operator permits.
    fn needs_hint(&self, entry: &PeerEntry) -> bool {
        !entry.identity_keys.is_empty()
            && entry.address.is_none()
            && entry.id != self.own_id
            && !self.configured.contains_key(&entry.id)
    }

    pub fn handle_request(
        &mut self,
        (sender, ids): (ServerIndex, &[MemberId]),
        directory: &PeerDirectory,
        effects: &mut Effects,
    ) {
        let next_reply_at = self.next_reply_at.entry(sender).or_default();
        if effects.now < *next_reply_at || ids.len() > MAX_SERVER_COUNT {
            return;
        }
        *next_reply_at =
            effects.now + self.request_timeout * (ids.len() as u32 + 1) / ADDRESSES_PER_TIMEOUT;
        let addresses = ids.iter().filter_map(|id| {
            let entry = directory.find_entry(id)?;
            let address = entry.address.as_ref().or(self.configured.get(id));
            Some((*id, address.or(entry.address_hints.first())?.clone()))
        });
        effects.send_reply(sender, LedgerMessage::Addresses(addresses.collect()));
    }

    pub fn handle_reply(
        &mut self,
        (sender, addresses): (ServerIndex, Vec<(MemberId, String)>),
        directory: &PeerDirectory,
    ) {
        if !self.asked_peers.contains(sender) {
            return;
        }
        self.asked_peers.remove(sender);
        for (id, address) in addresses.into_iter().take(MAX_SERVER_COUNT) {
            if is_valid_address(&address)
                && directory.find_entry(&id).is_some_and(|it| self.needs_hint(it))
            {
                self.add_hint(id, address, Some(sender));
            }
        }
    }

    /// Asks one peer at growing intervals. `is_caught_up` tells whether the log's addresses are recent.
    pub fn poll(
        &mut self,
        directory: &PeerDirectory,
        (connected_peers, is_caught_up): (ServerSet, bool),
        effects: &mut Effects,
    ) {
        let entries = directory.get_entries();
        let new_peer = (connected_peers - self.connected_peers).iter().next();
        // A peer that has just started may implement the request only now.
        if (new_peer.is_some() || entries.len() != self.peer_count)
            && entries.iter().any(|it| self.needs_hint(it) && it.address_hints.is_empty())
        {
            self.interval = self.interval.min(self.request_timeout / 4);
            self.next_peer = new_peer.unwrap_or(self.next_peer);
        }
        (self.connected_peers, self.peer_count) = (connected_peers, entries.len());
        if connected_peers.is_empty() || !effects.check_deadline(self.polled_at + self.interval) {
            return;
        }
        self.polled_at = effects.now;
        self.interval = (self.interval * 2)
            .clamp(self.request_timeout / 2, self.request_timeout * MAX_INTERVAL_FACTOR);
        if is_caught_up {
            self.drop_outdated_hints(directory);
        }
        let ids = Vec::from_iter(entries.iter().filter(|it| self.needs_hint(it)).map(|it| it.id));
        let peers = connected_peers.iter().filter(|it| *it >= self.next_peer);
        if let Some(peer) = peers.chain(connected_peers.iter()).next().filter(|_| !ids.is_empty()) {
            self.next_peer = ServerIndex(peer.0 + 1);
            self.asked_peers.insert(peer);
            effects.send(peer, LedgerMessage::AddressRequest(ids));
        }
    }

    /// Drops the hints of former peers, and of connected ones that have announced an address.
    fn drop_outdated_hints(&mut self, directory: &PeerDirectory) {
        let count = self.hints.len();
        self.hints.retain(|id, _| {
            directory.find_by_id(id).is_some_and(|peer| {
                let entry = &directory.get_entries()[peer.as_usize()];
                !entry.identity_keys.is_empty()
                    && (entry.address.is_none() || !self.connected_peers.contains(peer))
            })
        });
        self.is_changed |= self.hints.len() != count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::LedgerOutput;
    use crate::protocol::Message;

    const TIMEOUT: Duration = Duration::from_secs(1);

    fn create_directory() -> PeerDirectory {
        let context = crate::create_test_contexts(20, Default::default()).remove(0);
        PeerDirectory::new(&context.federation.configuration)
    }

    #[test]
    fn faulty_peers_neither_displace_a_confirmed_address_nor_exceed_the_limit() {
        let (directory, effects) = (create_directory(), &mut Effects::default());
        let entry = &directory.get_entries()[19];
        let mut book = AddressBook::new(MemberId([0; 32]), Default::default(), TIMEOUT);
        let build_reply = |peer, address: String| (ServerIndex(peer), vec![(entry.id, address)]);
        book.handle_reply(build_reply(5, "unrequested:1".into()), &directory);
        for step in 0..100 {
            effects.now += TIMEOUT * MAX_INTERVAL_FACTOR;
            book.poll(&directory, (ServerSet::from_prefix(19), true), effects);
            // Peer 0 names the true address first, and later tries to replace it.
            let is_true = step == 0 || step % 19 == 1;
            let address = if is_true { "true:1".into() } else { format!("false:{step}") };
            book.handle_reply(build_reply(step % 19, address), &directory);
            assert_eq!(book.list_hints(entry)[0], "true:1");
        }
        assert_eq!(book.list_hints(entry).len(), MAX_HINT_COUNT);
    }

    #[test]
    fn configured_addresses_are_never_requested_and_are_served_at_a_limited_rate() {
        let (directory, effects) = (create_directory(), &mut Effects::default());
        let ids = Vec::from_iter(directory.get_entries().iter().map(|it| it.id));
        let configured = ids.iter().map(|id| (*id, "host:1".to_owned())).collect();
        let known = KnownAddresses { configured, ..Default::default() };
        let mut book = AddressBook::new(ids[0], known, TIMEOUT);
        book.poll(&directory, (ServerSet::from_prefix(19), true), effects);
        (0..5).for_each(|_| book.handle_request((ServerIndex(1), &ids), &directory, effects));
        let [LedgerOutput::Send(envelope)] = &effects.outputs[..] else {
            panic!("expected one message, found {:?}", effects.outputs)
        };
        let message = &envelope.messages[0];
        assert!(matches!(message, Message::Ledger(LedgerMessage::Addresses(it)) if it.len() == 20));
        assert_eq!(message.get_protocol_version(), 9);
    }
}
