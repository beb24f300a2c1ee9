//! Reads and writes one authenticated connection.

use super::frame::{Frame, FrameDecoder, FrameError, FrameKind, SharedMessage, write_frame};
use super::handshake::{Connection, ConnectionRank};
use super::inbound::Inbound;
use super::tcp::{CongestionSelector, read_tcp_info, resize_receive_buffer};
use super::{LinkSettings, NetworkCounters, PeerTable, encode_message};
use crate::read_clock;
use rampart_core::link::{ReadLimiter, UplinkScheduler};
use rampart_core::protocol::{Message, TrafficClass};
use rampart_core::{LinkEvent, Timestamp};
use rampart_types::{ServerIndex, ServerSet};
use rand::Rng;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::{sync::Arc, time::Duration};

/// The size limit of one read.
pub(super) const READ_BUFFER_BYTES: usize = 128 << 10;
/// The work of one link before the other links get their turn.
const MAX_FRAMES_PER_TURN: usize = 64;
/// The round-trip time is the minimum of this many samples.
const ROUND_TRIP_SAMPLE_COUNT: usize = 4;
/// A peer cannot demand keepalives more often than this.
const MIN_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// The time between two reads of a link's retransmissions while it has none. Otherwise each write reads them.
const RETRANSMISSION_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The reason that a link closes.
#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer sent nothing for {0:.1?}")]
    Timeout(Duration),
    #[error("the peer is banned")]
    Banned,
    #[error("the peer's key is retired")]
    RetiredKey,
}

/// How a turn of reading ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadOutcome {
    /// The next readiness event announces more data.
    Drained,
    /// More data may be waiting.
    Unfinished,
    /// The peer has exceeded its limits for now.
    Throttled { has_progressed: bool },
}

/// What all links share.
pub(super) struct LinkContext {
    pub settings: LinkSettings,
    pub counters: NetworkCounters,
    pub peers: Arc<PeerTable>,
    pub inbound: Inbound,
    pub limiter: ReadLimiter,
    pub uplink: UplinkScheduler<SharedMessage>,
    pub rng: rand_chacha::ChaCha8Rng,
    pub read_buffer: Box<[u8]>,
    /// The frames of the next write.
    pub write_buffer: Vec<u8>,
    pub now: Timestamp,
}

impl LinkContext {
    /// Reports `event` to the scheduler and to both machines.
    pub fn report_link_event(&mut self, peer: ServerIndex, event: LinkEvent) {
        self.uplink.handle_link_event(peer, event);
        self.inbound.push_link_event(peer, event);
    }

    /// Queues a request for its turn, and gives any other message to its machine.
    fn receive_message(&mut self, sender: ServerIndex, message: Message, byte_count: usize) {
        self.counters.count_received_message(&message, byte_count);
        self.limiter.charge_message(sender, &message, byte_count, self.now);
        let Some(class) = message.get_reply_class() else {
            return self.inbound.push_message(sender, message, byte_count);
        };
        if let Some(refusal) =
            self.uplink.push_request(self.now, sender, class, message, byte_count)
        {
            self.counters.refused_requests.inc();
            let messages = [encode_message(&refusal, TrafficClass::Repair)];
            self.uplink.push_messages(self.now, ServerSet::from_iter([sender]), &messages);
        }
    }
}

/// Writes a single record with `send`, which skips the file system layer that `writev` passes.
struct SocketWriter<'a>(&'a mio::net::TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            [record] => self.write(record),
            _ => self.0.write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// One peer's connection.
pub(super) struct Link {
    pub rank: ConnectionRank,
    /// The peer's highest protocol version.
    pub protocol_version: u32,
    /// The key with which the peer has authenticated.
    pub identity_key: rampart_types::IdentityKey,
    pub socket: mio::net::TcpStream,
    /// Whether the socket may hold unread data.
    pub is_readable: bool,
    /// Whether the peer's end of stream is waiting, which no further event announces.
    pub is_read_closed: bool,
    /// False from a write that would block until the next readiness event.
    pub is_writable: bool,
    /// The time without received data. It does not count the time that this process was paused.
    pub silence: Duration,
    /// The time since the handshake, counted like `silence`.
    pub age: Duration,
    round_trip: Option<Duration>,
    peer: ServerIndex,
    tls: rustls::Connection,
    decoder: FrameDecoder,
    keepalive_interval: Duration,
    keepalive_due_at: Timestamp,
    ping_due_at: Timestamp,
    /// The nonce is random, so a peer cannot answer early and appear nearer than it is.
    pub unanswered_ping: Option<(u64, Timestamp)>,
    unsent_pong: Option<u64>,
    round_trip_samples: [Duration; ROUND_TRIP_SAMPLE_COUNT],
    /// The retransmitted bytes that have been counted.
    retransmitted_bytes: u64,
    retransmission_check_at: Timestamp,
    congestion: CongestionSelector,
    /// The last result of [`ReadLimiter::is_flooding`].
    is_flooding: bool,
}

impl Link {
    pub fn new(connection: Connection, settings: &LinkSettings) -> Self {
        let Connection { peer, rank, identity_key, keepalive_interval, socket, mut tls, .. } =
            connection;
        tls.set_buffer_limit(None);
        Self {
            rank,
            identity_key,
            protocol_version: connection.protocol_version,
            socket: mio::net::TcpStream::from_std(socket),
            is_readable: true,
            is_read_closed: false,
            is_writable: true,
            silence: Duration::ZERO,
            age: Duration::ZERO,
            round_trip: None,
            peer,
            tls,
            decoder: FrameDecoder::default(),
            keepalive_interval: (keepalive_interval.max(MIN_KEEPALIVE_INTERVAL))
                .min(settings.get_keepalive_delay()),
            keepalive_due_at: Timestamp::ZERO,
            ping_due_at: Timestamp::ZERO,
            unanswered_ping: None,
            unsent_pong: None,
            round_trip_samples: [Duration::MAX; ROUND_TRIP_SAMPLE_COUNT],
            retransmitted_bytes: 0,
            is_flooding: false,
            retransmission_check_at: Timestamp::ZERO,
            congestion: CongestionSelector::default(),
        }
    }

    /// Returns whether the link needs a write although the scheduler has no message for it.
    pub fn has_own_output(&self, now: Timestamp) -> bool {
        self.is_writable && (self.unsent_pong.is_some() || self.keepalive_due_at <= now)
    }

    /// Sends the frames in `context.write_buffer` together with the link's own.
    pub fn write(&mut self, context: &mut LinkContext) -> Result<(), LinkError> {
        self.encrypt_frames(context)?;
        self.congestion.count_write(context.write_buffer.len());
        self.count_retransmissions(context)?;
        self.flush(context)
    }

    fn count_retransmissions(&mut self, context: &mut LinkContext) -> io::Result<()> {
        if context.now < self.retransmission_check_at {
            return Ok(());
        }
        let total_bytes = read_tcp_info(&socket2::SockRef::from(&self.socket))?.retransmitted_bytes;
        let byte_count =
            total_bytes - std::mem::replace(&mut self.retransmitted_bytes, total_bytes);
        if byte_count == 0 {
            self.retransmission_check_at = context.now + RETRANSMISSION_CHECK_INTERVAL;
        } else {
            context.counters.retransmitted_bytes.inc_by(byte_count);
            context.uplink.charge_retransmission(context.now, self.peer, byte_count as usize);
        }
        let (socket, rates) = ((&self.socket).into(), context.settings.read_rates);
        self.congestion.update_socket(socket, rates, byte_count as usize, context.now)
    }

    /// Writes encrypted data until none is left or the socket is full.
    pub fn flush(&mut self, context: &mut LinkContext) -> Result<(), LinkError> {
        while self.tls.wants_write() {
            context.counters.writes.inc();
            match self.tls.write_tls(&mut SocketWriter(&self.socket)) {
                Ok(byte_count) => _ = context.counters.sent_bytes.inc_by(byte_count as u64),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        let is_writable = !self.tls.wants_write();
        if std::mem::replace(&mut self.is_writable, is_writable) != is_writable {
            context.uplink.set_writable(self.peer, is_writable);
        }
        Ok(())
    }

    pub fn encrypt_frames(&mut self, context: &mut LinkContext) -> io::Result<()> {
        let frames = &mut context.write_buffer;
        if let Some(nonce) = self.unsent_pong.take() {
            write_frame(frames, FrameKind::Pong, &nonce.to_le_bytes());
        }
        // A second ping would invalidate the pong of the first, which TCP still delivers.
        if self.ping_due_at <= context.now && self.unanswered_ping.is_none() {
            let nonce = context.rng.next_u64();
            write_frame(frames, FrameKind::Ping, &nonce.to_le_bytes());
            self.unanswered_ping = Some((nonce, read_clock()));
            // The random factor spreads the pongs of all peers over many rounds.
            let factor = 0.5 + f64::from(context.rng.next_u32()) / f64::from(u32::MAX);
            let has_all_samples = !self.round_trip_samples.contains(&Duration::MAX);
            let interval = context.settings.get_ping_interval(has_all_samples);
            self.ping_due_at = context.now + interval.mul_f64(factor);
        }
        if frames.is_empty() {
            write_frame(frames, FrameKind::Keepalive, &[]);
        }
        self.keepalive_due_at = context.now + self.keepalive_interval;
        self.tls.writer().write_all(frames)
    }

    /// Processes one turn of frames, with at most one read.
    pub fn read(&mut self, context: &mut LinkContext) -> Result<ReadOutcome, LinkError> {
        let mut has_read = false;
        for step_index in 0..MAX_FRAMES_PER_TURN {
            if !context.inbound.has_capacity(self.peer)
                || !context.limiter.allows_operation(self.peer, context.now)
            {
                return Ok(self.throttle_reads(context, step_index > 0));
            }
            match self.decoder.pop_frame(context.settings.max_message_bytes)? {
                Some(frame) => self.handle_frame(frame, context),
                None if !self.is_readable => return Ok(ReadOutcome::Drained),
                None if !context.limiter.allows_bytes(self.peer, context.now) => {
                    return Ok(self.throttle_reads(context, step_index > 0));
                }
                None if std::mem::replace(&mut has_read, true) => break,
                None => self.read_socket(context)?,
            }
        }
        Ok(ReadOutcome::Unfinished)
    }

    /// A peer that is not read is not silent.
    fn throttle_reads(&mut self, context: &LinkContext, has_progressed: bool) -> ReadOutcome {
        context.counters.throttled_reads.inc();
        self.silence = Duration::ZERO;
        ReadOutcome::Throttled { has_progressed }
    }

    /// Reads into the shared buffer, because rustls would read only 4 KiB with each system call.
    fn read_socket(&mut self, context: &mut LinkContext) -> Result<(), LinkError> {
        // The handshake may have decrypted the first frames.
        self.take_plaintext()?;
        context.counters.reads.inc();
        let byte_count = match self.socket.read(&mut context.read_buffer) {
            Ok(0) => return Err(LinkError::Closed),
            Ok(byte_count) => byte_count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_readable = false;
                return Ok(());
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            Err(error) => return Err(error.into()),
        };
        // A short read has emptied the socket, which saves the read that would block.
        self.is_readable = byte_count == context.read_buffer.len() || self.is_read_closed;
        self.silence = Duration::ZERO;
        context.peers.set_responsive(self.peer, true);
        context.counters.received_bytes.inc_by(byte_count as u64);
        context.limiter.charge_read(self.peer, byte_count, context.now);
        let is_flooding = context.limiter.is_flooding(self.peer, self.is_flooding, context.now);
        if std::mem::replace(&mut self.is_flooding, is_flooding) != is_flooding {
            resize_receive_buffer((&self.socket).into(), context.settings.read_rates, is_flooding)?;
        }
        if is_flooding {
            context.inbound.push_flood(self.peer);
        }
        let mut ciphertext = &context.read_buffer[..byte_count];
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(LinkError::Closed);
            }
            self.tls.process_new_packets()?;
            self.take_plaintext()?;
        }
        Ok(())
    }

    fn take_plaintext(&mut self) -> Result<(), LinkError> {
        let mut reader = self.tls.reader();
        loop {
            let length = match reader.fill_buf() {
                Ok([]) => return Err(LinkError::Closed),
                Ok(plaintext) => {
                    self.decoder.push_bytes(plaintext);
                    plaintext.len()
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error.into()),
            };
            reader.consume(length);
        }
    }

    fn handle_frame(&mut self, frame: Frame, context: &mut LinkContext) {
        context.limiter.charge_frame(self.peer, context.now);
        match frame {
            Frame::Message { message, encoded_length } => {
                context.receive_message(self.peer, message, encoded_length)
            }
            Frame::Proposal(messages) => {
                for (message, encoded_length) in messages {
                    context.receive_message(self.peer, message, encoded_length);
                }
            }
            Frame::Ping(nonce) => self.unsent_pong = Some(nonce),
            Frame::Pong(nonce) => {
                if let Some((_, sent_at)) = self.unanswered_ping.take_if(|ping| ping.0 == nonce) {
                    self.record_round_trip(read_clock() - sent_at, context);
                }
            }
            Frame::Empty => {}
        }
    }

    /// Reports the minimum of the recent samples if it has changed by more than noise.
    pub fn record_round_trip(&mut self, sample: Duration, context: &mut LinkContext) {
        self.round_trip_samples.rotate_right(1);
        self.round_trip_samples[0] = sample;
        let minimum = self.round_trip_samples.into_iter().fold(sample, Duration::min);
        // A constant round trip causes at most `ROUND_TRIP_SAMPLE_COUNT - 1` early pings, because
        // it then is the `minimum`.
        if let Some(delay) = context.settings.compute_early_ping_delay(sample, minimum) {
            self.ping_due_at = self.ping_due_at.min(context.now + delay);
        }
        let is_noise =
            |old: Duration| old.abs_diff(minimum) < (old / 8).max(Duration::from_millis(1));
        if !self.round_trip.is_some_and(is_noise) {
            self.round_trip = Some(minimum);
            context.peers.set_round_trip(self.peer, minimum);
            context.report_link_event(self.peer, LinkEvent::RoundTrip(minimum));
        }
    }
}
