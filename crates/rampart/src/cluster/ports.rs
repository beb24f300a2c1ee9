//! Finds free loopback ports.

use anyhow::{Context, Result};
use std::{
    hash::{BuildHasher, RandomState},
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};
use tokio::net::TcpSocket;

/// Ports below the ephemeral range, so that no outgoing connection takes one.
const SEARCH_RANGE: Range<usize> = 22_016..32_768;
/// The number of ports that one reservation covers.
const BLOCK_SIZE: usize = 32;

/// Consecutive free TCP ports on loopback.
///
/// Until it is dropped, no other call of [`find_free_ports`] in any process returns these ports,
/// even while nothing listens on them.
#[derive(Debug)]
pub struct PortRange {
    /// The first port.
    pub base_port: u16,
    /// A UDP socket on each block's first port excludes other searches and leaves TCP free.
    _reservations: Vec<UdpSocket>,
}

/// Reserves `count` consecutive ports below 32768.
pub fn find_free_ports(count: usize) -> Result<PortRange> {
    let mut candidates: Vec<_> =
        SEARCH_RANGE.step_by(BLOCK_SIZE).filter(|base| base + count <= SEARCH_RANGE.end).collect();
    // A random order makes concurrent searches unlikely to contend for a block.
    let order = RandomState::new();
    candidates.sort_by_cached_key(|base| order.hash_one(base));
    candidates
        .into_iter()
        .find_map(|base| reserve_ports(base as u16..(base + count) as u16))
        .with_context(|| format!("found no {count} consecutive free ports in {SEARCH_RANGE:?}"))
}

fn reserve_ports(mut ports: Range<u16>) -> Option<PortRange> {
    let reserve_block = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let _reservations =
        ports.clone().step_by(BLOCK_SIZE).map(reserve_block).collect::<Option<_>>()?;
    let range = PortRange { base_port: ports.start, _reservations };
    ports.all(|port| probe_port((Ipv4Addr::LOCALHOST, port).into()).is_ok()).then_some(range)
}

/// Fails if a server could not listen on `address`.
///
/// The returned socket does not listen. A child process of another thread holds a copy of it until
/// its `exec`, and a listening copy would keep the server from binding the port.
pub fn probe_port(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_detects_a_listener_and_its_open_copy_blocks_none() {
        let ports = find_free_ports(1).unwrap();
        let address = (Ipv4Addr::LOCALHOST, ports.base_port).into();
        let _inherited_probe = probe_port(address).unwrap();
        let _listener = std::net::TcpListener::bind(address).unwrap();
        assert_eq!(probe_port(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    }
}
