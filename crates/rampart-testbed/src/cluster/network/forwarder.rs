//! The thread that moves the packets of one TUN device through the links.

use super::{Direction, Links, namespace::Device};
use rampart_types::ServerIndex;
use std::time::{Duration, Instant};
use std::{cmp::Reverse, collections::BinaryHeap, io, sync::Arc};

/// The pause between two passes, which adds up to twice as much to the delay of a packet.
const PASS_INTERVAL: Duration = Duration::from_micros(500);
/// The limit on the reads of one pass, so that a burst does not delay the packets that are due.
const MAX_READS_PER_PASS: usize = 256;
/// The first byte of an IPv4 header without options.
const IPV4_PREFIX: u8 = 0x45;
const TCP_PROTOCOL: u8 = 6;

/// The fields are in the order of priority.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due_at: Instant,
    sequence_number: u64,
    /// The receiver, until the packet has entered its downlink.
    next_downlink: Option<ServerIndex>,
    bytes: Box<[u8]>,
}

pub(super) struct Forwarder {
    device: Device,
    links: Arc<Links>,
    base_port: u16,
    packets: BinaryHeap<Reverse<Packet>>,
    read_count: u64,
}

impl Forwarder {
    pub fn new(device: Device, links: Arc<Links>, base_port: u16) -> Self {
        Self { device, links, base_port, packets: BinaryHeap::new(), read_count: 0 }
    }

    /// Forwards packets until the device fails.
    pub fn run(mut self) -> io::Result<()> {
        let mut buffer = vec![0; usize::from(u16::MAX)];
        loop {
            let is_drained = self.read_packets(&mut buffer)?;
            self.deliver_packets()?;
            if is_drained {
                std::thread::sleep(PASS_INTERVAL);
            }
        }
    }

    /// Returns whether the device has no further packet.
    fn read_packets(&mut self, buffer: &mut [u8]) -> io::Result<bool> {
        for _ in 0..MAX_READS_PER_PASS {
            let length = match self.device.recv(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(true),
                result => result?,
            };
            self.read_count += 1;
            let packet = self.send_packet(&mut buffer[..length]);
            self.packets.extend(packet.map(Reverse));
        }
        Ok(false)
    }

    /// Passes `bytes` through the sender's uplink. Returns `None` if the packet is dropped or lost.
    fn send_packet(&self, bytes: &mut [u8]) -> Option<Packet> {
        let (sender, receiver) = self.find_endpoints(bytes.first_chunk()?)?;
        let sent_at =
            self.links.enqueue_packet(sender, Direction::Uplink, bytes.len(), Instant::now())?;
        bytes[12..20].rotate_left(4);
        Some(Packet {
            due_at: sent_at + self.links.draw_delay(sender, receiver)?,
            sequence_number: self.read_count,
            next_downlink: Some(receiver),
            bytes: (&*bytes).into(),
        })
    }

    /// Returns the sender and the receiver of the TCP segment whose IPv4 header and ports are `header`.
    fn find_endpoints(&self, header: &[u8; 24]) -> Option<(ServerIndex, ServerIndex)> {
        let read_u16 = |offset: usize| u16::from_be_bytes([header[offset], header[offset + 1]]);
        let find_server = |index: u16| {
            (usize::from(index) < self.links.get_server_count()).then_some(ServerIndex(index))
        };
        let find_listener = |offset| find_server(read_u16(offset).checked_sub(self.base_port)? / 2);
        let is_tcp = header[0] == IPV4_PREFIX && header[9] == TCP_PROTOCOL;
        let dialler = find_server(read_u16(18)).filter(|_| is_tcp)?;
        match find_listener(22) {
            Some(listener) => Some((dialler, listener)),
            None => Some((find_listener(20)?, dialler)),
        }
    }

    fn deliver_packets(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while self.packets.peek().is_some_and(|packet| packet.0.due_at <= now) {
            let Reverse(mut packet) = self.packets.pop().expect("a packet is due");
            let Some(receiver) = packet.next_downlink.take() else {
                self.device.send(&packet.bytes)?;
                continue;
            };
            let (length, arrival) = (packet.bytes.len(), packet.due_at);
            let due_at = self.links.enqueue_packet(receiver, Direction::Downlink, length, arrival);
            self.packets.extend(due_at.map(|due_at| Reverse(Packet { due_at, ..packet })));
        }
        Ok(())
    }
}
