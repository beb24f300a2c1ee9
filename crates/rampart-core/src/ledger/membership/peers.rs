//! Derives from the chain and the control state which servers have links (M8).

use crate::ledger::control::ControlState;
use crate::link::PeerEntry;
use rampart_types::{Configuration, IdentityKey, MemberId};
use std::collections::BTreeMap;

/// Lists the members of `newest`, then the other servers that `state` names, the most needed first.
pub(super) fn list_peers(newest: &Configuration, state: Option<&ControlState>) -> Vec<PeerEntry> {
    let get_address = |key: &IdentityKey| state?.get_announcement(key)?.address.clone();
    let build_entry = |id, key| PeerEntry { address: get_address(&key), ..PeerEntry::new(id, key) };
    let mut peers: Vec<_> =
        newest.members.iter().map(|it| build_entry(it.id, it.identity_key)).collect();
    let Some(state) = state else { return peers };
    let mut indexes: BTreeMap<MemberId, usize> = peers.iter().map(|it| it.id).zip(0..).collect();
    let is_newest = state.get_configuration().number >= newest.number;
    // A state that is behind the chain has retired keys, so it adds no key to a member.
    let mut add_peer = |entry: PeerEntry| match indexes.get(&entry.id) {
        Some(&index)
            if is_newest && !peers[index].identity_keys.contains(&entry.identity_keys[0]) =>
        {
            peers[index].identity_keys.extend(entry.identity_keys)
        }
        Some(_) => {}
        None => {
            indexes.insert(entry.id, peers.len());
            peers.push(entry);
        }
    };
    let next = state.get_key_generation().map(|it| it.get_configuration());
    for member in [state.get_configuration()].into_iter().chain(next).flat_map(|it| &it.members) {
        add_peer(build_entry(member.id, member.identity_key));
    }
    let build_former_entries = |is_leaving| {
        let former_members = state
            .get_former_members()
            .iter()
            .filter(move |(id, _)| state.is_leaving(id) == is_leaving);
        former_members.map(|(id, it)| PeerEntry {
            address: it.address.clone(),
            ..PeerEntry::new(*id, it.identity_key)
        })
    };
    build_former_entries(true).for_each(&mut add_peer);
    let proposals = state.get_proposals().values().filter(|it| it.progress.is_passed());
    for descriptor in
        proposals.flat_map(|it| it.actions.iter().filter_map(|it| it.get_descriptor()))
    {
        let mut entry = build_entry(
            MemberId(descriptor.content.identity_key.0),
            descriptor.content.identity_key,
        );
        entry.address.get_or_insert_with(|| descriptor.content.address.clone());
        // A descriptor with a member's retired first key must not revive that key.
        if state.get_configuration().find_member(&entry.id).is_none() {
            add_peer(entry);
        }
    }
    build_former_entries(false).for_each(&mut add_peer);
    peers
}
