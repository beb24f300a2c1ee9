//! A TCP proxy on each link between two servers, which applies network faults without privileges.
//!
//! It acts on the byte stream, as a server would experience TCP over a faulty network: a partition
//! holds bytes back, and a lost segment delays everything behind it.

use crate::server_list::ServerList;
use anyhow::{Context, Result};
use bytes::BytesMut;
use parking_lot::Mutex;
use rampart_types::ServerIndex;
use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep_until},
};

const CHUNK_BYTES: usize = 16 << 10;
/// The limit on chunks in flight in one direction, which stands for the TCP window.
const MAX_CHUNK_COUNT: usize = 256;
const SEGMENT_BYTES: usize = 1460;
/// The minimum retransmission timeout of Linux.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// The faults of one direction of a link.
#[derive(Clone, Default)]
struct Conditions {
    is_blocked: bool,
    delay: Duration,
    loss_fraction: f64,
    rate_limit: Option<Arc<RateLimit>>,
}

/// A bandwidth that several links share.
struct RateLimit {
    bytes_per_second: u64,
    busy_until: Mutex<Instant>,
}

/// The conditions of all links, by sender and receiver.
pub(super) struct Network {
    links: BTreeMap<(ServerIndex, ServerIndex), watch::Sender<Conditions>>,
    listeners: JoinSet<()>,
}

impl Network {
    pub fn new(servers: &ServerList) -> Self {
        let pairs = servers
            .iter()
            .flat_map(|sender| servers.iter().map(move |receiver| (sender, receiver)));
        Self {
            links: pairs.map(|pair| (pair, watch::Sender::default())).collect(),
            listeners: JoinSet::new(),
        }
    }

    /// Relays the connections that `dialer` opens at `address` to `peer` at `peer_address`.
    pub async fn add_proxy(
        &mut self,
        dialer: ServerIndex,
        address: SocketAddr,
        peer: ServerIndex,
        peer_address: SocketAddr,
    ) -> Result<()> {
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let directions = [(dialer, peer), (peer, dialer)].map(|pair| self.links[&pair].subscribe());
        self.listeners.spawn(async move {
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(relay_connection(stream, peer_address, directions.clone()));
                }
            }
        });
        Ok(())
    }

    /// Blocks what each side sends to later sides, and the reverse unless `is_one_way`.
    pub fn partition_sides(&self, sides: &[ServerList], is_one_way: bool) {
        let find_side = |server| sides.iter().position(|side| side.contains(server));
        for (&(sender, receiver), link) in &self.links {
            let is_blocked = match (find_side(sender), find_side(receiver)) {
                (Some(from), Some(to)) => from < to || (from > to && !is_one_way),
                _ => false,
            };
            link.send_modify(|conditions| conditions.is_blocked = is_blocked);
        }
    }

    /// Degrades the links of `server`. All its links in one direction share the bandwidth.
    pub fn degrade_links(
        &self,
        server: ServerIndex,
        delay: Duration,
        loss_fraction: f64,
        bytes_per_second: Option<u64>,
    ) {
        let [upload, download] = [(); 2].map(|()| {
            let busy_until = Mutex::new(Instant::now());
            bytes_per_second
                .map(|bytes_per_second| Arc::new(RateLimit { bytes_per_second, busy_until }))
        });
        for ((sender, _), link) in
            self.links.iter().filter(|(pair, _)| pair.0 == server || pair.1 == server)
        {
            let rate_limit = if *sender == server { upload.clone() } else { download.clone() };
            link.send_modify(|old| {
                *old = Conditions { is_blocked: old.is_blocked, delay, loss_fraction, rate_limit }
            });
        }
    }

    /// Delays the direction from `sender` to `receiver`.
    pub fn delay_link(&self, sender: ServerIndex, receiver: ServerIndex, delay: Duration) {
        self.links[&(sender, receiver)].send_modify(|conditions| conditions.delay = delay);
    }

    pub fn heal_links(&self) {
        self.links.values().for_each(|link| _ = link.send_replace(Conditions::default()));
    }
}

async fn relay_connection(
    mut dialer: TcpStream,
    peer_address: SocketAddr,
    directions: [watch::Receiver<Conditions>; 2],
) -> io::Result<()> {
    let mut peer = TcpStream::connect(peer_address).await?;
    dialer.set_nodelay(true).and(peer.set_nodelay(true))?;
    let ((dialer_reader, dialer_writer), (peer_reader, peer_writer)) =
        (dialer.split(), peer.split());
    let [outgoing, incoming] = directions;
    // Servers never close one direction alone, so the end of either ends the connection.
    tokio::select! {
        result = relay_direction(dialer_reader, peer_writer, outgoing) => result,
        result = relay_direction(peer_reader, dialer_writer, incoming) => result,
    }
}

async fn relay_direction(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut link: watch::Receiver<Conditions>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNK_COUNT);
    let reader_link = link.clone();
    let read_chunks = async move {
        let mut buffer = BytesMut::new();
        loop {
            buffer.reserve(CHUNK_BYTES);
            // An error is relayed like the end of the stream: as an empty chunk.
            let byte_count =
                (&mut reader).take(CHUNK_BYTES as u64).read_buf(&mut buffer).await.unwrap_or(0);
            let conditions = reader_link.borrow().clone();
            let arrival = conditions.transmit_bytes(byte_count).await;
            if sender.send((arrival, buffer.split())).await.is_err() || byte_count == 0 {
                return Ok(());
            }
        }
    };
    let write_chunks = async {
        while let Some((arrival, chunk)) = receiver.recv().await {
            // A timer would round even a past deadline up to its next tick.
            if arrival > Instant::now() {
                sleep_until(arrival).await;
            }
            link.wait_for(|conditions| !conditions.is_blocked).await.map_err(io::Error::other)?;
            writer.write_all(&chunk).await?;
        }
        Ok(())
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

impl Conditions {
    /// Waits for the bandwidth of `byte_count` bytes, and returns their arrival time.
    async fn transmit_bytes(&self, byte_count: usize) -> Instant {
        if let Some(limit) = &self.rate_limit {
            let duration =
                Duration::from_secs_f64(byte_count as f64 / limit.bytes_per_second as f64);
            let sent_at = {
                let mut busy_until = limit.busy_until.lock();
                *busy_until = Instant::now().max(*busy_until) + duration;
                *busy_until
            };
            sleep_until(sent_at).await;
        }
        let delivery_probability =
            (1.0 - self.loss_fraction).powi(byte_count.div_ceil(SEGMENT_BYTES) as i32);
        let penalty = match rand::random_bool(delivery_probability) {
            true => Duration::ZERO,
            false => RETRANSMISSION_TIMEOUT + 2 * self.delay,
        };
        Instant::now() + self.delay + penalty
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn proxy_holds_back_one_direction_and_limits_bandwidth() {
        let ports = rampart::cluster::find_free_ports(2).unwrap();
        let [address, peer_address] =
            [0, 1].map(|offset| SocketAddr::from(([127, 0, 0, 1], ports.base_port + offset)));
        let listener = TcpListener::bind(peer_address).await.unwrap();
        let mut network = Network::new(&"0-1".parse().unwrap());
        network.add_proxy(ServerIndex(0), address, ServerIndex(1), peer_address).await.unwrap();
        let mut dialer = TcpStream::connect(address).await.unwrap();
        let (mut peer, _) = listener.accept().await.unwrap();

        network.partition_sides(&["0".parse().unwrap(), "1".parse().unwrap()], true);
        dialer.write_u8(1).await.and(peer.write_u8(2).await).unwrap();
        assert_eq!(dialer.read_u8().await.unwrap(), 2);
        assert!(tokio::time::timeout(Duration::from_millis(100), peer.read_u8()).await.is_err());
        network.heal_links();
        assert_eq!(peer.read_u8().await.unwrap(), 1);

        network.degrade_links(ServerIndex(1), Duration::from_millis(100), 0.0, Some(100_000));
        let started_at = Instant::now();
        dialer.write_all(&[0; 20_000]).await.unwrap();
        peer.read_exact(&mut [0; 20_000]).await.unwrap();
        assert!(started_at.elapsed() >= Duration::from_millis(300));
    }
}
