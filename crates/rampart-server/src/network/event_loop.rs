//! The thread that owns all links.

use super::bulk_scheduler::BulkScheduler;
use super::handshake::Connection;
use super::inbound::Inbound;
use super::link::{Link, LinkContext, LinkError, READ_BUFFER_BYTES, ReadOutcome};
use super::send_queue::EncodedMessage;
use super::{Command, NetworkSetup};
use crate::{mailbox::Mailbox, read_clock};
use mio::{Events, Interest, Poll, Token};
use rampart_core::link::{BroadcastPlan, HISTORY_GUARANTEE_DIVISOR};
use rampart_core::{LinkEvent, Timestamp};
use rampart_types::{MAX_SERVER_COUNT, ServerIndex, ServerSet};
use rand::SeedableRng;
use std::{cmp::Reverse, collections::VecDeque, io, sync::Arc, time::Duration};

/// Every other token is a server index.
pub(super) const WAKER_TOKEN: Token = Token(usize::MAX);
/// The shortest pause before throttled peers are read or written again.
const MIN_THROTTLE_DELAY: Duration = Duration::from_millis(2);
/// The limit of paced turns between two polls.
const MAX_BULK_TURNS_PER_PASS: usize = 256;
/// The time between two checks of keepalives and timeouts.
const TIMER_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct EventLoop {
    poll: Poll,
    commands: Arc<Mailbox<Command>>,
    links: Vec<Option<Box<Link>>>,
    context: LinkContext,
    /// The peers to read in the next pass. Those that have waited longest come first.
    read_order: VecDeque<ServerIndex>,
    /// The members of `read_order`.
    peers_to_read: ServerSet,
    peers_to_write: ServerSet,
    /// The peers whose vertex waits for the bulk budget, so that it shares the write of its batch,
    /// each with the time at which it leaves alone.
    deferred_peers: VecDeque<(ServerIndex, Timestamp)>,
    deferred_messages: Arc<[EncodedMessage]>,
    /// The peers whose malformed data has been logged as a warning.
    malformed_peers: ServerSet,
    total_queued_bytes: usize,
    timers_checked_at: Timestamp,
}

impl EventLoop {
    pub fn new(
        setup: NetworkSetup,
        poll: Poll,
        commands: Arc<Mailbox<Command>>,
        seed: [u8; 32],
    ) -> Self {
        let (committee, now) = (setup.federation.committee, read_clock());
        Self {
            poll,
            commands,
            links: committee.iter().map(|_| None).collect(),
            context: LinkContext {
                inbound: Inbound::new(setup.inboxes, committee, &setup.settings),
                bulk_scheduler: BulkScheduler::new(
                    setup.settings.upload_bytes_per_second,
                    setup.settings.coalescing_delay,
                ),
                history_scheduler: BulkScheduler::new(
                    setup.settings.upload_bytes_per_second / HISTORY_GUARANTEE_DIVISOR,
                    setup.settings.coalescing_delay,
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
            deferred_peers: VecDeque::new(),
            deferred_messages: Arc::default(),
            malformed_peers: ServerSet::EMPTY,
            total_queued_bytes: 0,
            timers_checked_at: now,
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

    fn run_passes(&mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(MAX_SERVER_COUNT + 1);
        let (mut next_pass_at, mut poll_timeout) = (Timestamp::ZERO, Duration::ZERO);
        // Waiting for commands alone lets arriving messages accumulate without any wake-up.
        while let Some(mut commands) = self.commands.take_all(next_pass_at) {
            let timeout = if commands.is_empty() { poll_timeout } else { Duration::ZERO };
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => self.context.now = read_clock(),
            }
            events.iter().for_each(|event| self.record_event(event));
            commands.extend(self.commands.take_all(Timestamp::ZERO).into_iter().flatten());
            commands.into_iter().for_each(|command| self.handle_command(command));
            self.write_links();
            let has_unread_data = self.read_links();
            self.check_timers();
            self.context.inbound.flush_inputs();
            self.write_links();

            let LinkContext { now, settings, .. } = self.context;
            (next_pass_at, poll_timeout) = if has_unread_data || !self.peers_to_write.is_empty() {
                (now, Duration::ZERO)
            } else if self.read_order.is_empty()
                && !self.context.bulk_scheduler.is_busy()
                && self.deferred_peers.is_empty()
            {
                let timer_delay = (self.timers_checked_at + TIMER_INTERVAL).saturating_sub(now);
                (now + settings.coalescing_delay, timer_delay)
            } else {
                (now + settings.coalescing_delay, MIN_THROTTLE_DELAY)
            };
        }
        Ok(())
    }

    fn record_event(&mut self, event: &mio::event::Event) {
        let Some(Some(link)) = self.links.get_mut(event.token().0) else { return };
        let peer = ServerIndex(event.token().0 as u16);
        if event.is_writable() && !std::mem::replace(&mut link.is_writable, true) {
            self.peers_to_write.insert(peer);
        }
        link.is_read_closed |= event.is_read_closed() || event.is_error();
        if event.is_readable() || link.is_read_closed {
            link.is_readable = true;
            self.schedule_read(peer);
        }
    }

    fn schedule_read(&mut self, peer: ServerIndex) {
        if self.peers_to_read.insert(peer) {
            self.read_order.push_back(peer);
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Send { recipients, messages } => {
                match EncodedMessage::measure_proposal(&messages).filter(|_| recipients.len() > 1) {
                    Some(byte_count) => self.queue_proposal(recipients, messages, byte_count),
                    None => recipients.iter().for_each(|peer| self.queue_messages(peer, &messages)),
                }
            }
            Command::AddLink { connection, is_handled } => {
                self.add_link(*connection);
                // An error means that nobody waits.
                let _ = is_handled.send(());
            }
            Command::SetBanned(peers) => {
                self.context.peers.set_banned(peers);
                for peer in peers.iter() {
                    self.update_link::<()>(peer, |_, _| Err(LinkError::Banned));
                }
            }
        }
    }

    /// Queues a vertex and its batch, of `byte_count` bytes together, except for the deferred peers.
    /// No vertex waits while earlier bulk messages do.
    fn queue_proposal(
        &mut self,
        recipients: ServerSet,
        messages: Vec<EncodedMessage>,
        byte_count: usize,
    ) {
        let has_backlog = self.context.bulk_scheduler.is_busy() || !self.deferred_peers.is_empty();
        while self.release_deferred_peer().is_some() {}
        // A peer without a measurement counts as distant.
        let (mut immediate_peers, mut round_trips) = (Vec::new(), Vec::new());
        for peer in recipients.iter() {
            match self.links[peer.as_usize()].as_ref().and_then(|link| link.round_trip) {
                Some(round_trip) if !has_backlog => round_trips.push((peer, round_trip)),
                _ => immediate_peers.push(peer),
            }
        }
        let LinkContext { now, settings, ref bulk_scheduler, .. } = self.context;
        let write_duration = bulk_scheduler.compute_duration(byte_count);
        let plan = BroadcastPlan::compute(round_trips, write_duration, settings.round_interval);
        for peer in immediate_peers.into_iter().chain(plan.immediate_peers) {
            self.queue_messages(peer, &messages);
        }
        self.deferred_peers
            .extend(plan.deferred_peers.iter().map(|(peer, delay)| (*peer, now + *delay)));
        self.deferred_messages = messages.into();
    }

    /// Queues the messages of the first deferred peer, and returns that peer.
    fn release_deferred_peer(&mut self) -> Option<ServerIndex> {
        let (peer, _) = self.deferred_peers.pop_front()?;
        self.queue_messages(peer, &self.deferred_messages.clone());
        Some(peer)
    }

    /// Writes to the deferred peers while the bulk budget lasts, and to those whose vertex is due.
    fn write_deferred(&mut self) {
        let LinkContext { now, settings, .. } = self.context;
        while let Some(&(_, due_at)) = self.deferred_peers.front()
            && (self.context.bulk_scheduler.get_balance(now) > 0
                || due_at <= now + settings.coalescing_delay)
            && let Some(peer) = self.release_deferred_peer()
        {
            self.peers_to_write.remove(peer);
            self.update_link(peer, |link, context| link.write(context, true));
        }
    }

    fn queue_messages(&mut self, peer: ServerIndex, messages: &[EncodedMessage]) {
        let total_bytes = self.total_queued_bytes;
        self.update_link(peer, |link, context| {
            for message in messages {
                match link.queue.push(message, total_bytes, context.now) {
                    true => context.counters.sent_messages.inc(),
                    false => context.counters.dropped_messages.inc(),
                };
            }
            Ok(())
        });
    }

    fn add_link(&mut self, connection: Connection) {
        let peer = connection.peer;
        let slot = &mut self.links[peer.as_usize()];
        if self.context.peers.is_banned(peer)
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
        if let Some(replaced) = slot.replace(link) {
            self.total_queued_bytes -= replaced.queue.get_byte_count();
        }
        tracing::debug!(%peer, "link established");
        self.context.counters.connections.inc();
        self.context.peers.set_linked(peer, true);
        self.context.inbound.push_link_event(peer, LinkEvent::Connected);
        self.peers_to_write.insert(peer);
        self.schedule_read(peer);
    }

    /// Gives every link with priority output one turn. The farthest peers come first, because their
    /// deliveries end the round. Bulk messages join those writes if all fit the budget, and
    /// otherwise follow as the budget allows.
    fn write_links(&mut self) {
        let mut peers: Vec<_> = std::mem::take(&mut self.peers_to_write).iter().collect();
        let get_round_trip = |peer: &ServerIndex| self.links[peer.as_usize()].as_ref()?.round_trip;
        peers.sort_by_cached_key(|peer| Reverse(get_round_trip(peer)));
        let links = peers.iter().filter_map(|peer| self.links[peer.as_usize()].as_ref());
        let bulk_bytes: usize = links.map(|link| link.queue.get_bulk_byte_count()).sum();
        let now = self.context.now;
        let includes_bulk = bulk_bytes <= self.context.bulk_scheduler.get_balance(now);
        for peer in peers {
            self.update_link(peer, |link, context| link.write(context, includes_bulk));
        }
        for _ in 0..MAX_BULK_TURNS_PER_PASS {
            let LinkContext { history_scheduler, rng, .. } = &mut self.context;
            let Some(peer) = history_scheduler.pop_turn(rng, now) else { break };
            self.update_link(peer, Link::write_history);
        }
        self.write_deferred();
        // The limit keeps a fast uplink from delaying reads and later priority messages.
        for _ in 0..MAX_BULK_TURNS_PER_PASS {
            let LinkContext { bulk_scheduler, rng, .. } = &mut self.context;
            let Some(peer) = bulk_scheduler.pop_turn(rng, now) else { break };
            self.update_link(peer, |link, context| link.write(context, true));
        }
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

    /// Sends keepalives, drops old messages and closes silent links.
    fn check_timers(&mut self) {
        let LinkContext { now, settings, .. } = self.context;
        if now < self.timers_checked_at + TIMER_INTERVAL {
            return;
        }
        self.timers_checked_at = now;
        let timeout = settings.get_link_timeout();
        for index in 0..self.links.len() {
            let peer = ServerIndex(index as u16);
            self.update_link(peer, |link, context| {
                // Counting checks instead of time keeps a stall of this process from closing links.
                link.silence += TIMER_INTERVAL;
                if link.silence > timeout {
                    return Err(LinkError::Timeout(timeout));
                }
                if link.silence > settings.get_unresponsive_timeout() {
                    context.peers.set_responsive(peer, false);
                }
                let dropped_count = link.queue.drop_older_than(now.saturating_sub(timeout));
                context.counters.dropped_messages.inc_by(dropped_count);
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
        self.total_queued_bytes -= link.queue.get_byte_count();
        match update(link, &mut self.context) {
            Ok(result) => {
                self.total_queued_bytes += link.queue.get_byte_count();
                if link.has_priority_output(self.context.now) {
                    self.peers_to_write.insert(peer);
                } else if link.has_bulk_output() {
                    self.context.bulk_scheduler.add_peer(peer);
                    if link.queue.has_history_message() {
                        self.context.history_scheduler.add_peer(peer);
                    }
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
                self.context.inbound.push_link_event(peer, LinkEvent::Disconnected);
                None
            }
        }
    }
}
