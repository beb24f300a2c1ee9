//! Learns from peers the addresses that neither the log nor `peers` has, and without a quorum
//! those of servers that have moved (M15).
//!
//! An address needs no trust, because every link authenticates its key. A wrong one costs a dial.

use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::link::{PeerDirectory, PeerEntry};
use crate::protocol::{AddressHint, AddressRequest, LedgerMessage};
use rampart_types::{MAX_SERVER_COUNT, MemberId, ServerIndex, ServerSet, is_valid_address};
use std::{collections::BTreeMap, time::Duration};

/// The limit on one server's hints. Beyond it, only the newest one is replaced.
const MAX_HINT_COUNT: usize = 8;
/// The longest time between two requests, in request timeouts.
const MAX_INTERVAL_FACTOR: u32 = 512;
/// The same without a quorum. Requests for unreachable servers start after half of it, so that the
/// links of an ordinary start cause none.
const NO_QUORUM_INTERVAL_FACTOR: u32 = 4;
/// The number of addresses that one peer may ask for in a request timeout, on average.
const ADDRESSES_PER_TIMEOUT: u32 = 16;

/// The `HOST:PORT` of servers, from outside the log.
#[derive(Clone, Debug, Default)]
pub struct KnownAddresses {
    pub public_address: Option<String>,
    /// Those in `peers`, this server's own included.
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
    public_address: Option<String>,
    /// The `public_address` in each peer's last request, and the address in the log at that time.
    stated: BTreeMap<MemberId, (String, Option<String>)>,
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
    /// The first poll without links to a quorum, while that lasts.
    quorum_lost_at: Option<Timestamp>,
    interval: Duration,
    next_reply_at: BTreeMap<ServerIndex, Timestamp>,
    /// Whether the directory lacks a change of the hints.
    pub is_changed: bool,
}

impl AddressBook {
    pub fn new(own_id: MemberId, known: KnownAddresses, request_timeout: Duration) -> Self {
        let mut book = Self {
            own_id,
            public_address: known.public_address,
            stated: BTreeMap::new(),
            quorum_lost_at: None,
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

    /// Returns whether this server takes any address of `entry`. Beside a configured one, which can
    /// be the only route that the operator permits, it takes only public ones.
    fn needs_hint(&self, entry: &PeerEntry) -> bool {
        self.is_peer(entry) && entry.address.is_none() && !self.configured.contains_key(&entry.id)
    }

    fn is_peer(&self, entry: &PeerEntry) -> bool {
        !entry.identity_keys.is_empty() && entry.id != self.own_id
    }

    fn find_hint(&self, entry: &PeerEntry) -> Option<AddressHint> {
        // A later announcement replaces what the server has stated.
        let stated = self.stated.get(&entry.id).filter(|it| it.1 == entry.address).map(|it| &it.0);
        let own = self.public_address.as_ref().filter(|_| entry.id == self.own_id);
        let public = own.or(stated).or(entry.address.as_ref());
        let address = public.or(self.configured.get(&entry.id)).or(entry.address_hints.first())?;
        Some(AddressHint { id: entry.id, address: address.clone(), is_public: public.is_some() })
    }

    pub fn handle_request(
        &mut self,
        (sender, AddressRequest { ids, public_address }): (ServerIndex, &AddressRequest),
        directory: &PeerDirectory,
        effects: &mut Effects,
    ) {
        let next_reply_at = self.next_reply_at.entry(sender).or_default();
        if effects.now < *next_reply_at || ids.len() > MAX_SERVER_COUNT {
            return;
        }
        *next_reply_at =
            effects.now + self.request_timeout * (ids.len() as u32 + 1) / ADDRESSES_PER_TIMEOUT;
        if let Some(entry) = directory.get_entries().get(sender.as_usize()) {
            match public_address.clone().filter(|it| is_valid_address(it)) {
                Some(address) => self.stated.insert(entry.id, (address, entry.address.clone())),
                None => self.stated.remove(&entry.id),
            };
        }
        let hints = ids.iter().filter_map(|id| self.find_hint(directory.find_entry(id)?));
        effects.send_reply(sender, LedgerMessage::Addresses(hints.collect()));
    }

    pub fn handle_reply(
        &mut self,
        (sender, hints): (ServerIndex, Vec<AddressHint>),
        directory: &PeerDirectory,
    ) {
        if !self.asked_peers.contains(sender) {
            return;
        }
        self.asked_peers.remove(sender);
        for AddressHint { id, address, is_public } in hints.into_iter().take(MAX_SERVER_COUNT) {
            let is_accepted = |entry| self.needs_hint(entry) || (is_public && self.is_peer(entry));
            if is_valid_address(&address) && directory.find_entry(&id).is_some_and(is_accepted) {
                self.add_hint(id, address, Some(sender));
            }
        }
    }

    /// Returns whether this server has long lacked links to a quorum, so that no announcement reaches it.
    fn check_isolation(&mut self, directory: &PeerDirectory, now: Timestamp) -> bool {
        let members = directory.get_members();
        let own_peer = directory.find_by_id(&self.own_id).into_iter().collect();
        let linked_members = (self.connected_peers | own_peer) & members.collect_peers();
        let lacks_quorum = linked_members.len() < members.get_committee().get_quorum();
        self.quorum_lost_at = lacks_quorum.then(|| self.quorum_lost_at.unwrap_or(now));
        let delay = self.request_timeout * NO_QUORUM_INTERVAL_FACTOR / 2;
        self.quorum_lost_at.is_some_and(|time| now >= time + delay)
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
        let is_isolated = self.check_isolation(directory, effects.now);
        if is_isolated {
            self.interval = self.interval.min(self.request_timeout * NO_QUORUM_INTERVAL_FACTOR);
        }
        if connected_peers.is_empty() || !effects.check_deadline(self.polled_at + self.interval) {
            return;
        }
        self.polled_at = effects.now;
        self.interval = (self.interval * 2)
            .clamp(self.request_timeout / 2, self.request_timeout * MAX_INTERVAL_FACTOR);
        if is_caught_up {
            self.drop_outdated_hints(directory);
        }
        let requested = (0..).map(ServerIndex).zip(entries).filter(|(peer, it)| {
            self.needs_hint(it)
                || (is_isolated && self.is_peer(it) && !connected_peers.contains(*peer))
        });
        let ids = Vec::from_iter(requested.map(|(_, it)| it.id));
        let peers = connected_peers.iter().filter(|it| *it >= self.next_peer);
        if let Some(peer) = peers.chain(connected_peers.iter()).next().filter(|_| !ids.is_empty()) {
            self.next_peer = ServerIndex(peer.0 + 1);
            self.asked_peers.insert(peer);
            let request = AddressRequest { ids, public_address: self.public_address.clone() };
            effects.send(peer, LedgerMessage::AddressRequest(request));
        }
    }

    /// Drops the hints of former peers, and of connected ones with an announced or configured address.
    fn drop_outdated_hints(&mut self, directory: &PeerDirectory) {
        let count = self.hints.len();
        self.hints.retain(|id, _| {
            directory.find_by_id(id).is_some_and(|peer| {
                let entry = &directory.get_entries()[peer.as_usize()];
                let has_address = entry.address.is_some() || self.configured.contains_key(id);
                let is_outdated = has_address && self.connected_peers.contains(peer);
                !entry.identity_keys.is_empty() && !is_outdated
            })
        });
        self.stated.retain(|id, _| directory.find_by_id(id).is_some());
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
        let build_reply = |peer, address: String| {
            (ServerIndex(peer), vec![AddressHint { id: entry.id, address, is_public: false }])
        };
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
    fn configured_addresses_are_not_requested_with_a_quorum_and_are_served_at_a_limited_rate() {
        let (directory, effects) = (create_directory(), &mut Effects::default());
        let ids = Vec::from_iter(directory.get_entries().iter().map(|it| it.id));
        let configured = ids.iter().map(|id| (*id, "host:1".to_owned())).collect();
        let known = KnownAddresses { configured, ..Default::default() };
        let mut book = AddressBook::new(ids[0], known, TIMEOUT);
        book.poll(&directory, (ServerSet::from_prefix(19), true), effects);
        let request = AddressRequest { ids, public_address: None };
        (0..5).for_each(|_| book.handle_request((ServerIndex(1), &request), &directory, effects));
        let [LedgerOutput::Send(envelope)] = &effects.outputs[..] else {
            panic!("expected one message, found {:?}", effects.outputs)
        };
        let message = &envelope.messages[0];
        assert!(matches!(message, Message::Ledger(LedgerMessage::Addresses(it)) if it.len() == 20));
        assert_eq!(message.get_protocol_version(), 9);
    }

    #[test]
    fn a_server_without_a_quorum_takes_only_public_addresses_beside_configured_ones() {
        let (directory, effects) = (create_directory(), &mut Effects::default());
        let entries = directory.get_entries();
        let configured = entries.iter().map(|it| (it.id, "host:1".to_owned())).collect();
        let known = KnownAddresses { configured, ..Default::default() };
        let mut book = AddressBook::new(entries[0].id, known, TIMEOUT);
        for expected_request_count in [0, 1] {
            book.poll(&directory, (ServerSet::from_iter([ServerIndex(1)]), true), effects);
            assert_eq!(effects.outputs.len(), expected_request_count);
            effects.now += TIMEOUT * NO_QUORUM_INTERVAL_FACTOR;
        }
        let hints = [(2, false), (3, true)].map(|(index, is_public)| AddressHint {
            id: entries[index].id,
            address: "other:1".into(),
            is_public,
        });
        book.handle_reply((ServerIndex(1), hints.into()), &directory);
        assert_eq!([2, 3].map(|index| book.list_hints(&entries[index]).len()), [0, 1]);
    }
}
