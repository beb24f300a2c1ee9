//! The thread that owns all links.

use super::frame::write_segments;
use super::handshake::Connection;
use super::inbound::Inbound;
use super::link::{Link, LinkContext, LinkError, READ_BUFFER_BYTES, ReadOutcome};
use super::{Command, LinkSettings, Network, NetworkSetup};
use crate::read_clock;
use mio::{Events, Interest, Poll, Token};
use rampart_core::link::{PeerDirectory, ReadLimiter, Turn, UplinkScheduler};
use rampart_core::{LinkEvent, Timestamp};
use rampart_types::{MAX_SERVER_COUNT, MIN_PROTOCOL_VERSION, ServerIndex, ServerSet};
use rand::SeedableRng;
use std::{collections::VecDeque, io, sync::Arc, time::Duration};

/// Every other token is a peer index.
pub(super) const WAKER_TOKEN: Token = Token(usize::MAX);
/// The shortest pause before throttled peers are read again.
const MIN_THROTTLE_DELAY: Duration = Duration::from_millis(2);
/// The limit on the bytes written between two polls, so that a fast uplink does not delay reads.
const MAX_WRITTEN_BYTES_PER_PASS: usize = 4 << 20;
/// The time between two checks of keepalives and timeouts.
const TIMER_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct EventLoop {
    poll: Poll,
    network: Network,
    links: Vec<Option<Box<Link>>>,
    pub context: LinkContext,
    /// The peers to read in the next pass. Those that have waited longest come first.
    read_order: VecDeque<ServerIndex>,
    /// The members of `read_order`.
    peers_to_read: ServerSet,
    /// The peers that need a write for a pong or a keepalive.
    peers_to_write: ServerSet,
    /// The peers whose malformed data has been logged as a warning.
    malformed_peers: ServerSet,
    timers_checked_at: Timestamp,
}

impl EventLoop {
    pub fn new(setup: NetworkSetup, poll: Poll, network: Network, seed: [u8; 32]) -> Self {
        let (committee, now) = (setup.federation.committee, read_clock());
        let (own_index, settings, directory) =
            (setup.get_own_index(), setup.settings, setup.peers.get_directory());
        let mut event_loop = Self {
            poll,
            network,
            links: Vec::new(),
            context: LinkContext {
                inbound: Inbound::new(setup.inboxes),
                limiter: ReadLimiter::new(setup.settings.read_rates),
                uplink: UplinkScheduler::new(
                    committee,
                    own_index,
                    setup.settings.upload_bytes_per_second,
                    setup.settings.round_interval,
                ),
                settings: setup.settings,
                counters: setup.counters,
                peers: setup.peers,
                rng: SeedableRng::from_seed(seed),
                read_buffer: vec![0; READ_BUFFER_BYTES].into(),
                write_buffer: Vec::new(),
                now,
            },
            read_order: VecDeque::new(),
            peers_to_read: ServerSet::EMPTY,
            peers_to_write: ServerSet::EMPTY,
            malformed_peers: ServerSet::EMPTY,
            timers_checked_at: now,
        };
        event_loop.set_peers(directory, settings);
        event_loop
    }

    fn set_peers(&mut self, directory: Arc<PeerDirectory>, settings: LinkSettings) {
        let (committee, entries) =
            (directory.get_members().get_committee(), directory.get_entries());
        let context = &mut self.context;
        // A peer in an earlier or later configuration may send that one's largest batch.
        let max_message_bytes = settings.max_message_bytes.max(context.settings.max_message_bytes);
        if entries.len() != self.links.len() || committee != context.peers.get_committee() {
            context.settings = LinkSettings { max_message_bytes, ..settings };
            context.limiter.reconfigure(settings.read_rates, entries.len());
            context.uplink.reconfigure(committee, entries.len(), settings.upload_bytes_per_second);
        }
        self.links.resize_with(entries.len(), || None);
        context.peers.set_directory(directory.clone());
        for (peer, entry) in (0..).map(ServerIndex).zip(entries) {
            self.update_link(peer, |link, _| {
                entry
                    .identity_keys
                    .contains(&link.identity_key)
                    .then_some(())
                    .ok_or(LinkError::RetiredKey)
            });
        }
    }

    /// Moves messages until the command queue is closed.
    pub fn run(mut self) -> io::Result<()> {
        let result = self.run_passes();
        for index in 0..self.links.len() {
            self.context.peers.set_linked(ServerIndex(index as u16), false);
        }
        result
    }

    /// Reads at most once in each read delay. In between it waits only for commands and paced
    /// writes, so that arriving messages accumulate without any wake-up.
    fn run_passes(&mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(MAX_SERVER_COUNT + 1);
        // The earliest and the latest time of the next read.
        let (mut next_read_at, mut deadline) = (Timestamp::ZERO, Timestamp::ZERO);
        let mut next_write_at = Timestamp::MAX;
        while let Some(mut commands) =
            self.network.commands.take_all(next_read_at.min(next_write_at))
        {
            self.context.now = read_clock();
            let interval =
                self.network.get_round_interval().max(self.context.settings.round_interval);
            self.context.uplink.set_round_interval(interval);
            let cpu_state = self.network.cpu_state.load();
            self.context.uplink.set_cpu_state(cpu_state);
            self.context.limiter.set_cpu_state(cpu_state, self.context.now);
            let is_read_due = self.context.now >= next_read_at;
            if is_read_due {
                let until = if commands.is_empty() { deadline } else { Timestamp::ZERO };
                match self.poll.poll(&mut events, Some(until.saturating_sub(self.context.now))) {
                    Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                    _ => self.context.now = read_clock(),
                }
                events.iter().for_each(|event| self.record_event(event));
                commands
                    .extend(self.network.commands.take_all(Timestamp::ZERO).into_iter().flatten());
                next_read_at =
                    self.context.now + self.context.settings.compute_read_delay(interval);
            }
            commands.into_iter().for_each(|command| self.handle_command(command));
            let mut is_unfinished = self.write_links();
            if is_read_due {
                is_unfinished |= self.read_links();
                self.check_timers(interval);
                self.context.inbound.flush_inputs();
                is_unfinished |= self.write_links();
            }
            self.context.inbound.flush_inputs();

            let now = self.context.now;
            let throttle_end = (!self.read_order.is_empty()).then_some(now + MIN_THROTTLE_DELAY);
            let uplink_deadline = self.context.uplink.get_deadline();
            next_write_at = uplink_deadline.map_or(Timestamp::MAX, |time| {
                time.max(now + self.context.settings.coalescing_delay)
            });
            let deadlines = [uplink_deadline, throttle_end].into_iter().flatten();
            deadline = deadlines.fold(self.timers_checked_at + TIMER_INTERVAL, Ord::min);
            if is_unfinished {
                (next_read_at, deadline) = (now, now);
            }
        }
        Ok(())
    }

    fn record_event(&mut self, event: &mio::event::Event) {
        let Some(Some(link)) = self.links.get_mut(event.token().0) else { return };
        let peer = ServerIndex(event.token().0 as u16);
        let has_drained = event.is_writable() && !link.is_writable;
        link.is_read_closed |= event.is_read_closed() || event.is_error();
        if event.is_readable() || link.is_read_closed {
            link.is_readable = true;
            self.schedule_read(peer);
        }
        if has_drained {
            self.update_link(peer, Link::flush);
        }
    }

    fn schedule_read(&mut self, peer: ServerIndex) {
        if self.peers_to_read.insert(peer) {
            self.read_order.push_back(peer);
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Send { recipients, messages, reply_bytes, protocol_version } => {
                // A machine can learn of a new peer first.
                let mut recipients = recipients & ServerSet::from_prefix(self.links.len());
                if protocol_version > MIN_PROTOCOL_VERSION {
                    let is_supported = |peer: &ServerIndex| {
                        let link = self.links[peer.as_usize()].as_ref();
                        link.is_some_and(|it| it.protocol_version >= protocol_version)
                    };
                    recipients = recipients.iter().filter(is_supported).collect();
                }
                self.context.limiter.expect_replies(recipients, reply_bytes);
                let LinkContext { uplink, counters, now, .. } = &mut self.context;
                let dropped_count = uplink.push_messages(*now, recipients, &messages);
                counters.dropped_messages.inc_by(dropped_count as u64);
            }
            Command::CompleteAnswers(peers) => {
                peers.iter().for_each(|peer| self.context.uplink.complete_answer(peer))
            }
            Command::AddLink { connection, is_handled } => {
                self.add_link(*connection);
                // An error means that nobody waits.
                let _ = is_handled.send(());
            }
            Command::SetPeers(directory, settings) => self.set_peers(directory, *settings),
            Command::SetBanned(peers) => {
                self.context.peers.set_banned(peers);
                for peer in peers.iter() {
                    self.update_link::<()>(peer, |_, _| Err(LinkError::Banned));
                }
            }
        }
    }

    fn add_link(&mut self, connection: Connection) {
        let peer = connection.peer;
        let slot = &mut self.links[peer.as_usize()];
        // The key may have been retired during the handshake.
        let is_retired =
            self.context.peers.find_peer(&connection.identity_key).is_none_or(|it| it.0 != peer);
        if is_retired
            || self.context.peers.is_banned(peer)
            || slot.as_ref().is_some_and(|open| !connection.rank.replaces(open.rank))
        {
            return;
        }
        let mut link = Box::new(Link::new(connection, &self.context.settings));
        let interests = Interest::READABLE | Interest::WRITABLE;
        if let Err(error) =
            self.poll.registry().register(&mut link.socket, Token(peer.as_usize()), interests)
        {
            tracing::warn!(%peer, %error, "cannot register a peer's socket");
            return;
        }
        *slot = Some(link);
        tracing::debug!(%peer, "link established");
        self.context.counters.connections.inc();
        self.context.peers.set_linked(peer, true);
        self.context.report_link_event(peer, LinkEvent::Connected);
        self.peers_to_write.insert(peer);
        self.schedule_read(peer);
    }

    /// Carries out the scheduler's turns, and returns whether another pass is due at once.
    fn write_links(&mut self) -> bool {
        let mut written_bytes = 0;
        while written_bytes < MAX_WRITTEN_BYTES_PER_PASS {
            let LinkContext { uplink, inbound, write_buffer, counters, now, .. } =
                &mut self.context;
            match uplink.poll_turn(*now) {
                Some(Turn::Write { peer, segments }) => {
                    write_buffer.clear();
                    counters.sent_messages.inc_by(write_segments(write_buffer, segments) as u64);
                    segments.iter().for_each(|segment| counters.count_sent_segment(segment));
                    written_bytes += write_buffer.len();
                    self.peers_to_write.remove(peer);
                    self.update_link(peer, Link::write);
                }
                Some(Turn::Answer { peer, requests }) => inbound.push_requests(peer, requests),
                Some(Turn::Report { byte_count }) => inbound.push_uplink_usage(byte_count),
                None => break,
            }
        }
        for peer in std::mem::take(&mut self.peers_to_write).iter() {
            self.context.write_buffer.clear();
            self.update_link(peer, Link::write);
        }
        written_bytes >= MAX_WRITTEN_BYTES_PER_PASS
    }

    /// Gives every link with input one turn, and returns whether another pass is due at once.
    fn read_links(&mut self) -> bool {
        let (mut served_peers, mut has_unread_data) = (Vec::new(), false);
        for _ in 0..self.read_order.len() {
            let Some(peer) = self.read_order.pop_front() else { break };
            match self.update_link(peer, Link::read) {
                Some(ReadOutcome::Throttled { has_progressed: false }) => {
                    self.read_order.push_back(peer)
                }
                Some(ReadOutcome::Throttled { has_progressed: true }) => served_peers.push(peer),
                Some(ReadOutcome::Unfinished) => {
                    served_peers.push(peer);
                    has_unread_data = true;
                }
                Some(ReadOutcome::Drained) | None => self.peers_to_read.remove(peer),
            }
        }
        self.read_order.extend(served_peers);
        has_unread_data
    }

    /// Sends keepalives and replaces or closes silent links, while rounds take `interval`.
    fn check_timers(&mut self, interval: Duration) {
        let LinkContext { now, settings, .. } = self.context;
        if now < self.timers_checked_at + TIMER_INTERVAL {
            return;
        }
        self.timers_checked_at = now;
        for index in 0..self.links.len() {
            let peer = ServerIndex(index as u16);
            self.update_link(peer, |link, context| {
                // Counting checks instead of time keeps a stall of this process from closing links.
                link.silence += TIMER_INTERVAL;
                link.age += TIMER_INTERVAL;
                let timeout = settings.get_link_timeout() * context.peers.get_timeout_factor(peer);
                if link.age > timeout * 4 && link.silence == TIMER_INTERVAL {
                    context.peers.reset_timeouts(peer);
                }
                if link.silence > timeout {
                    context.peers.double_timeouts(peer);
                    return Err(LinkError::Timeout(timeout));
                }
                if link.silence > settings.get_unresponsive_timeout(interval) {
                    context.peers.set_responsive(peer, false);
                }
                // The first check may directly follow the last data.
                if link.silence > settings.get_redial_timeout(interval) + TIMER_INTERVAL {
                    context.peers.mark_link_as_lost(peer);
                }
                Ok(())
            });
        }
    }

    /// Applies `update` to the link of `peer`, if any. Schedules its output, or closes it on error.
    fn update_link<T>(
        &mut self,
        peer: ServerIndex,
        update: impl FnOnce(&mut Link, &mut LinkContext) -> Result<T, LinkError>,
    ) -> Option<T> {
        let link = self.links.get_mut(peer.as_usize())?.as_mut()?;
        match update(link, &mut self.context) {
            Ok(result) => {
                if link.has_own_output(self.context.now) {
                    self.peers_to_write.insert(peer);
                }
                Some(result)
            }
            Err(error) => {
                if matches!(error, LinkError::Frame(_)) && self.malformed_peers.insert(peer) {
                    tracing::warn!(%peer, %error, "closed the link of a peer that sent malformed data");
                } else {
                    tracing::debug!(%peer, %error, "link closed");
                }
                self.links[peer.as_usize()] = None;
                self.context.peers.set_linked(peer, false);
                self.context.report_link_event(peer, LinkEvent::Disconnected);
                None
            }
        }
    }
}
