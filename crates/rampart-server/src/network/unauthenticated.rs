//! Bounds the accepted connections whose handshakes are incomplete.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use tokio::task::AbortHandle;

/// Only the dialling end knows the peer, so only it limits the duration of a handshake.
pub(super) const MAX_UNAUTHENTICATED_COUNT: usize = 384;

/// An IPv4 address, or the /64 prefix of an IPv6 address, all of which one host can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Source(IpAddr);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

struct Handshake {
    source: Source,
    /// Whether `source` is an address of a peer.
    is_listed: bool,
    task: AbortHandle,
}

/// The incomplete handshakes, oldest first.
#[derive(Default)]
pub(super) struct UnauthenticatedConnections(Vec<Handshake>);

impl UnauthenticatedConnections {
    /// Adds the handshake `task`, and returns whether another one was aborted to make room.
    ///
    /// The oldest one of the source with the most is aborted, and among equal sources that of an
    /// unlisted one. So no rate of connections from other sources ends a member's only handshake.
    pub fn add_handshake(&mut self, source: Source, is_listed: bool, task: AbortHandle) -> bool {
        self.0.retain(|handshake| !handshake.task.is_finished());
        self.0.push(Handshake { source, is_listed, task });
        if self.0.len() <= MAX_UNAUTHENTICATED_COUNT {
            return false;
        }
        let mut counts = HashMap::<_, usize>::new();
        self.0.iter().for_each(|handshake| *counts.entry(handshake.source).or_default() += 1);
        let get_rank = |index: &usize| (counts[&self.0[*index].source], !self.0[*index].is_listed);
        let evicted_index = (0..self.0.len()).rev().max_by_key(get_rank).expect("the list is full");
        self.0.remove(evicted_index).task.abort();
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_number_of_connections_from_other_sources_evicts_a_member() {
        type GetAddress = fn(u16) -> IpAddr;
        let floods: [(GetAddress, bool); 3] = [
            (|_| [192, 0, 2, 2].into(), true),
            (|index| [0x2001, 0xdb8, 0, 1, 0, 0, 0, index].into(), true),
            (|index| [0x2001, 0xdb8, index, 0, 0, 0, 0, 1].into(), false),
        ];
        for (get_address, is_listed) in floods {
            let mut connections = UnauthenticatedConnections::default();
            let spawn_task = || tokio::spawn(std::future::pending::<()>()).abort_handle();
            let member = Source::from(IpAddr::from([192, 0, 2, 1]));
            connections.add_handshake(member, true, spawn_task());
            for index in 0..2000 {
                connections.add_handshake(get_address(index).into(), is_listed, spawn_task());
            }
            assert_eq!(connections.0.len(), MAX_UNAUTHENTICATED_COUNT);
            assert_eq!(connections.0[0].source, member);
        }
    }
}
