//! Decides what leaves the uplink next, and which request is answered next (S1).
//!
//! Control messages leave at once. Everything else is paced below the uplink's rate, because a
//! backlog in a router's queue would delay the vertices behind it. Each requesting peer gets one
//! share of the paced rate, own batches get `2f` shares, and an unused share goes to the others.
//! Replies also have a limit of their own. `docs/policy.md` has the resulting bounds.

mod answers;
mod lane;
mod pacer;
mod reply_charge;
mod reply_limiter;
mod request_queue;
#[cfg(test)]
mod tests;

pub use lane::{Lane, MAX_CONTROL_MESSAGE_BYTES, OutgoingMessage, Segment};
pub use pacer::{
    CONTROL_BYTES_PER_ROUND, PACKET_OVERHEAD_BYTES, compute_min_round_interval, compute_wire_bytes,
    count_packets,
};
pub use reply_charge::MIN_REPLY_BYTES;
pub use request_queue::{MAX_BATCH_REQUEST_COUNT, MAX_QUEUED_REQUEST_COUNT};

use super::{CpuState, TokenBucket};
use crate::protocol::{Message, TrafficClass};
use crate::{LinkEvent, Timestamp};
use lane::LaneQueue;
use pacer::{MIN_BURST_DURATION, Pacer};
use rampart_types::{Committee, ServerIndex, ServerSet};
use reply_charge::ReplyCharge;
use reply_limiter::ReplyLimiter;
use request_queue::{OverflowMeter, RequestQueue};
use std::collections::{BTreeSet, VecDeque};
use std::{cmp::Reverse, ops::RangeInclusive, time::Duration};

/// The size of one write. It is the minimum after a full socket, because nothing overtakes
/// encrypted data.
const WRITE_BYTES: RangeInclusive<usize> = 4 << 10..=128 << 10;
/// The uplink time that the same lane of all peers may hold, within [`LANE_BYTES`] for each.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(8);
const LANE_BYTES: RangeInclusive<usize> = 1 << 20..=32 << 20;
/// A larger request is dropped.
pub const MAX_REQUEST_BYTES: usize = 16 << 10;
/// The limit on the repair requests of one turn, and on the history requests that are being answered.
const MAX_ANSWERED_REQUEST_COUNT: usize = 4;
/// The least that a history reply is charged, which bounds the rate of disk reads.
const MIN_HISTORY_REPLY_BYTES: usize = 16 << 10;
/// A slower uplink charges only what it carries in this time, which allows as many reads a second.
const MIN_HISTORY_REPLY_DURATION: Duration = Duration::from_micros(750);
/// The time in which a peer regains `n` vertices that are charged only their size. Repair needs them
/// in rare bursts, and a flood has used them up after a second.
const VERTEX_CREDIT_DURATION: Duration = Duration::from_secs(32);
/// The number of those vertices in a smaller committee. A returning server needs `gc_depth` rounds from
/// its peers at any `n`, and a slow uplink takes seconds for them at the [`ReplyCharge`].
const MIN_VERTEX_CREDIT_COUNT: usize = 400;
/// The bytes of replies that one retransmitted byte costs its peer. Replies that overfill a peer's
/// downlink then slow down, and a peer with 3% loss keeps about 80% of its share.
const RETRANSMISSION_PENALTY_FACTOR: usize = 4;
/// Multiplies the cost of the replies to a peer whose requests keep overflowing its queue (U7).
const FLOOD_COST_FACTOR: usize = 8;

/// What the driver does next.
#[derive(Debug)]
pub enum Turn<'a, P> {
    /// Sends `segments` to `peer` in one write.
    Write { peer: ServerIndex, segments: &'a [Segment<P>] },
    /// Gives `requests` to their machine, which is the same for all of them. The driver pushes the
    /// replies and then calls [`UplinkScheduler::complete_answer`].
    Answer { peer: ServerIndex, requests: Vec<Message> },
    /// Tells consensus that `byte_count` further bytes of replies have delayed own batches.
    Report { byte_count: usize },
}

struct Peer<P> {
    /// Indexed by [`Lane`].
    lanes: [LaneQueue<P>; 3],
    requests: RequestQueue,
    round_trip: Duration,
    /// The virtual time up to which the peer has used its share of the replies.
    reply_usage: u64,
    /// The cost of retransmissions that the next reply adds to `reply_usage`.
    penalty: usize,
    /// The bytes of omitted batches, which the next replies do not add to `reply_usage`.
    pause_credit: usize,
    /// Whether a request has been refused since the last answer.
    has_refusal: bool,
    /// The messages that are exempt from the [`ReplyCharge`].
    vertex_credit: TokenBucket,
    overflows: OverflowMeter,
}

impl<P: Clone> Peer<P> {
    fn new(reply_usage: u64, vertex_credit: TokenBucket) -> Self {
        let lanes = std::array::from_fn(|_| LaneQueue::new());
        Self {
            lanes,
            requests: RequestQueue::default(),
            round_trip: Duration::ZERO,
            reply_usage,
            penalty: 0,
            pause_credit: 0,
            has_refusal: false,
            vertex_credit,
            overflows: OverflowMeter::new(),
        }
    }

    fn has_messages(&self, lane: Lane) -> bool {
        !self.lanes[lane as usize].is_empty()
    }
}

/// The outgoing messages and the unanswered requests of all links.
pub struct UplinkScheduler<P> {
    own_index: ServerIndex,
    /// The shares of own batches.
    batch_weight: usize,
    pacer: Pacer,
    round_interval: Duration,
    write_bytes: usize,
    lane_bytes: usize,
    min_history_reply_bytes: usize,
    reply_charge: ReplyCharge,
    reply_limiter: ReplyLimiter,

    peers: Vec<Peer<P>>,
    connected_peers: ServerSet,
    /// The peers whose socket is full.
    blocked_peers: ServerSet,
    /// The peers whose socket has been full since their last write.
    congested_peers: ServerSet,
    /// The peers with requests in a machine, and those among them with history requests.
    answered_peers: ServerSet,
    history_peers: ServerSet,

    /// The peers with control messages that are due, unless they are in `control_order`.
    control_peers: ServerSet,
    control_order: VecDeque<ServerIndex>,
    /// The peers whose vertex waits for its batch until `deferred_until`.
    deferred_peers: ServerSet,
    deferred_until: Timestamp,
    /// The round-robin order of the peers with own batches, and its members.
    batch_order: VecDeque<ServerIndex>,
    batch_peers: ServerSet,
    /// The peers that wait for a reply, by `reply_usage`.
    reply_order: BTreeSet<(u64, ServerIndex)>,
    /// The cost by which own batches are behind replies since both have had a backlog.
    batch_deficit: i64,
    /// The replies that have delayed own batches since the last [`Turn::Report`].
    unreported_bytes: usize,
    segments: Vec<Segment<P>>,
}

impl<P: Clone> UplinkScheduler<P> {
    /// Returns a scheduler without links, for an uplink of `upload_bytes_per_second`.
    pub fn new(
        committee: Committee,
        own_index: ServerIndex,
        upload_bytes_per_second: u64,
        round_interval: Duration,
    ) -> Self {
        let pacer = Pacer::new(upload_bytes_per_second, round_interval);
        let to_bytes = |duration| pacer.compute_bytes(duration);
        let clamp_bytes =
            |bytes: usize, range: RangeInclusive<usize>| bytes.clamp(*range.start(), *range.end());
        let server_count = committee.get_size();
        let credit_rate =
            compute_credit_count(server_count) as f64 / VERTEX_CREDIT_DURATION.as_secs_f64();
        Self {
            own_index,
            batch_weight: 2 * committee.get_max_faulty().max(1),
            round_interval,
            write_bytes: clamp_bytes(to_bytes(MIN_BURST_DURATION / 16), WRITE_BYTES),
            lane_bytes: clamp_bytes(to_bytes(MAX_BACKLOG_DURATION) / server_count, LANE_BYTES),
            min_history_reply_bytes: to_bytes(MIN_HISTORY_REPLY_DURATION)
                .min(MIN_HISTORY_REPLY_BYTES),
            reply_charge: ReplyCharge::new(&pacer, upload_bytes_per_second),
            reply_limiter: ReplyLimiter::new(committee, upload_bytes_per_second),
            peers: committee.iter().map(|_| Peer::new(0, TokenBucket::new(credit_rate))).collect(),
            connected_peers: ServerSet::EMPTY,
            blocked_peers: ServerSet::EMPTY,
            congested_peers: ServerSet::EMPTY,
            answered_peers: ServerSet::EMPTY,
            history_peers: ServerSet::EMPTY,
            control_peers: ServerSet::EMPTY,
            control_order: VecDeque::new(),
            deferred_peers: ServerSet::EMPTY,
            deferred_until: Timestamp::ZERO,
            batch_order: VecDeque::new(),
            batch_peers: ServerSet::EMPTY,
            reply_order: BTreeSet::new(),
            batch_deficit: 0,
            unreported_bytes: 0,
            pacer,
            segments: Vec::new(),
        }
    }

    /// Adopts the shares of another `committee`, and adds the peer indexes below `peer_count`. Queued
    /// messages and requests stay.
    pub fn reconfigure(
        &mut self,
        committee: Committee,
        peer_count: usize,
        upload_bytes_per_second: u64,
    ) {
        let next =
            Self::new(committee, self.own_index, upload_bytes_per_second, self.round_interval);
        (self.batch_weight, self.lane_bytes) = (next.batch_weight, next.lane_bytes);
        self.reply_limiter.adopt_shares(&next.reply_limiter);
        let vertex_credit = next.peers[0].vertex_credit;
        self.peers.resize_with(peer_count.max(self.peers.len()), || Peer::new(0, vertex_credit));
    }

    /// Records a change in the link to `peer`. A new link starts with empty queues, but not with a
    /// new share.
    pub fn handle_link_event(&mut self, peer: ServerIndex, event: LinkEvent) {
        let state = &mut self.peers[peer.as_usize()];
        match event {
            LinkEvent::RoundTrip(round_trip) => return state.round_trip = round_trip,
            LinkEvent::Connected => _ = self.connected_peers.insert(peer),
            LinkEvent::Disconnected => self.connected_peers.remove(peer),
        }
        *state = Peer {
            overflows: state.overflows,
            ..Peer::new(state.reply_usage, state.vertex_credit)
        };
        self.set_writable(peer, true);
    }

    /// Sets the current round interval, which decides how long a vertex may wait for its batch.
    pub fn set_round_interval(&mut self, round_interval: Duration) {
        self.round_interval = round_interval;
    }

    /// Lowers the limit on replies while this server is short of CPU time (U6).
    pub fn set_cpu_state(&mut self, state: CpuState) {
        self.reply_limiter.is_short_of_cpu_time = state != CpuState::Sufficient;
    }

    /// Records whether the socket of `peer` takes more data. A peer gets no turn while it does not.
    pub fn set_writable(&mut self, peer: ServerIndex, is_writable: bool) {
        if is_writable {
            self.blocked_peers.remove(peer);
            self.schedule_writes(peer);
        } else {
            self.blocked_peers.insert(peer);
            self.congested_peers.insert(peer);
        }
        self.schedule_reply(peer);
    }

    /// Queues `messages` for the `recipients` that have a link, and returns the number of older
    /// messages that full queues have dropped.
    pub fn push_messages(
        &mut self,
        now: Timestamp,
        recipients: ServerSet,
        messages: &[OutgoingMessage<P>],
    ) -> usize {
        let recipients = recipients & self.connected_peers;
        let [has_control, has_batch, has_reply] = [Lane::Control, Lane::OwnBatch, Lane::Reply]
            .map(|lane| messages.iter().any(|message| message.get_lane() == lane));
        let order = self.sort_by_distance(recipients);
        if has_control && has_batch && self.batch_order.is_empty() {
            let deferred_peers =
                self.select_deferred_peers(&order, messages.iter().map(|it| it.byte_count).sum());
            self.control_peers |= self.deferred_peers | (recipients - deferred_peers);
            self.deferred_peers = deferred_peers;
            self.deferred_until = now + self.compute_vertex_slack(Duration::ZERO);
        } else if has_control {
            self.control_peers |= recipients;
        }
        let batches = messages.iter().filter(|it| it.class == TrafficClass::OwnBatch);
        self.credit_replies(
            self.connected_peers - recipients,
            batches.map(|it| it.byte_count).sum(),
        );
        let mut dropped_count = 0;
        for peer in order {
            for message in messages {
                let lane = &mut self.peers[peer.as_usize()].lanes[message.get_lane() as usize];
                dropped_count += lane.push_message(message.clone(), self.lane_bytes);
            }
            if has_batch && self.batch_peers.insert(peer) {
                self.batch_order.push_back(peer);
            }
            if has_reply {
                self.schedule_reply(peer);
            }
        }
        dropped_count
    }

    /// Charges `byte_count` bytes that TCP has retransmitted to `peer` (U2).
    pub fn charge_retransmission(&mut self, now: Timestamp, peer: ServerIndex, byte_count: usize) {
        self.pacer.charge_unpaced_write(now, byte_count);
        let state = &mut self.peers[peer.as_usize()];
        // Losses while a peer requests nothing must not delay its next request.
        if !state.requests.is_empty() || state.has_messages(Lane::Reply) {
            state.penalty += byte_count * RETRANSMISSION_PENALTY_FACTOR;
        }
    }

    /// Returns the next turn that is due at `now`.
    pub fn poll_turn(&mut self, now: Timestamp) -> Option<Turn<'_, P>> {
        if self.unreported_bytes > self.pacer.compute_bytes(MIN_BURST_DURATION) {
            return Some(Turn::Report { byte_count: std::mem::take(&mut self.unreported_bytes) });
        }
        self.reply_limiter.advance_time(now);
        if now >= self.deferred_until && !self.deferred_peers.is_empty() {
            self.control_peers |= std::mem::take(&mut self.deferred_peers);
        }
        loop {
            let (peer, lane) = self.pop_control_peer().or_else(|| self.pop_paced_peer(now))?;
            if self.blocked_peers.contains(peer) {
                continue;
            }
            if self.peers[peer.as_usize()].has_messages(lane) {
                self.fill_segments(now, peer, lane);
                return Some(Turn::Write { peer, segments: &self.segments });
            }
            if lane == Lane::Reply
                && let Some(class) = self.select_request_class(peer)
            {
                return Some(Turn::Answer { peer, requests: self.pop_requests(peer, class) });
            }
        }
    }

    /// Returns the time of the next turn if nothing is pushed first, once [`Self::poll_turn`] has
    /// returned `None`.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        let reply_due_at =
            self.find_reply_peer().map(|(usage, _)| self.reply_limiter.get_due_time(usage));
        let due_at = if self.batch_order.is_empty() { reply_due_at } else { Some(Timestamp::ZERO) };
        let deferral_end = (!self.deferred_peers.is_empty()).then_some(self.deferred_until);
        due_at.map(|it| it.max(self.pacer.get_paused_until())).into_iter().chain(deferral_end).min()
    }

    /// Lets the `paused_peers`, which do not get a batch of `byte_count` bytes, have that much more in
    /// replies. Their download then outruns the log at any load, and costs no more than the batch would.
    fn credit_replies(&mut self, paused_peers: ServerSet, byte_count: usize) {
        for peer in paused_peers.iter().filter(|_| byte_count > 0) {
            let Peer { reply_usage, pause_credit, .. } = &mut self.peers[peer.as_usize()];
            self.reply_order.remove(&(*reply_usage, peer));
            let repaid_bytes = reply_usage
                .saturating_sub(self.reply_limiter.get_min_usage())
                .min(byte_count as u64);
            *reply_usage -= repaid_bytes;
            *pause_credit = (*pause_credit + byte_count - repaid_bytes as usize)
                .min(self.reply_limiter.get_max_pause_credit());
            self.schedule_reply(peer);
        }
    }

    /// Returns `peers` with the farthest first, because their deliveries end the round. Ties start
    /// after this server's index, so that the senders do not all fill one downlink.
    fn sort_by_distance(&self, peers: ServerSet) -> Vec<ServerIndex> {
        let mut peers: Vec<_> = peers.iter().collect();
        peers.sort_by_cached_key(|peer| {
            (Reverse(self.peers[peer.as_usize()].round_trip), peer.0.wrapping_sub(self.own_index.0))
        });
        peers
    }

    /// Returns how long a vertex may wait for its batch. A round ends with the arrivals at distant
    /// peers, so only nearby ones have much slack.
    fn compute_vertex_slack(&self, round_trip: Duration) -> Duration {
        let slack = (self.round_interval * 3 / 5).saturating_sub(round_trip / 2);
        slack.clamp(self.round_interval / 20, self.round_interval * 2 / 5)
    }

    /// Returns the peers that get a vertex and its batch, of `byte_count` bytes together, in one
    /// write: those whose turn in `order` comes within their slack. A write and its packets cost
    /// more CPU time than their bytes do.
    fn select_deferred_peers(&self, order: &[ServerIndex], byte_count: usize) -> ServerSet {
        let reply_weight =
            if self.reply_order.is_empty() { 0 } else { self.compute_reply_weight() };
        let turn_duration = self
            .pacer
            .compute_duration(byte_count.min(self.write_bytes))
            .mul_f64(1.0 + reply_weight as f64 / self.batch_weight as f64);
        let is_timely = |(peer, index): &(&ServerIndex, u32)| {
            turn_duration * *index
                < self.compute_vertex_slack(self.peers[peer.as_usize()].round_trip)
        };
        order.iter().zip(0..).filter(is_timely).map(|(peer, _)| *peer).collect()
    }

    /// Returns the shares of all replies. A few requesters get more than one each, so that their
    /// replies do not wait for a whole broadcast.
    fn compute_reply_weight(&self) -> usize {
        (self.reply_order.len() + self.answered_peers.len())
            .clamp(self.batch_weight.div_ceil(4).max(2), self.batch_weight)
    }

    fn pop_control_peer(&mut self) -> Option<(ServerIndex, Lane)> {
        if self.control_order.is_empty() && !self.control_peers.is_empty() {
            self.control_order = self.sort_by_distance(self.control_peers).into();
            self.control_peers = ServerSet::EMPTY;
        }
        Some((self.control_order.pop_front()?, Lane::Control))
    }

    fn pop_paced_peer(&mut self, now: Timestamp) -> Option<(ServerIndex, Lane)> {
        if !self.pacer.poll_budget(now) {
            return None;
        }
        let reply_peer = self
            .find_reply_peer()
            .filter(|(usage, _)| self.reply_limiter.get_due_time(*usage) <= now);
        if reply_peer.is_none() || self.batch_order.is_empty() {
            self.batch_deficit = 0;
        }
        if let Some((usage, peer)) = reply_peer.filter(|_| self.batch_deficit <= 0) {
            self.reply_order.remove(&(usage, peer));
            self.reply_limiter.start_turn(usage);
            return Some((peer, Lane::Reply));
        }
        let peer = self.batch_order.pop_front()?;
        self.batch_peers.remove(peer);
        Some((peer, Lane::OwnBatch))
    }

    /// Returns the first entry of `reply_order` that has a reply to send or a request to answer.
    fn find_reply_peer(&self) -> Option<(u64, ServerIndex)> {
        self.reply_order.iter().copied().find(|(_, peer)| {
            self.peers[peer.as_usize()].has_messages(Lane::Reply)
                || self.select_request_class(*peer).is_some()
        })
    }

    /// Takes one write from `lane` of `peer`, after its control messages, and charges it.
    fn fill_segments(&mut self, now: Timestamp, peer: ServerIndex, lane: Lane) {
        let is_congested = self.congested_peers.contains(peer);
        let max_bytes = if is_congested { *WRITE_BYTES.start() } else { self.write_bytes };
        self.congested_peers.remove(peer);
        self.deferred_peers.remove(peer);
        let credit_count = compute_credit_count(self.peers.len());
        let state = &mut self.peers[peer.as_usize()];
        self.segments.clear();
        state.lanes[Lane::Control as usize].pop_segments(max_bytes, &mut self.segments);
        let control_count = self.segments.len();
        if lane != Lane::Control {
            state.lanes[lane as usize].pop_segments(max_bytes, &mut self.segments);
        }

        let paced_segments = &self.segments[control_count..];
        if lane == Lane::Reply {
            // Only vertices come in runs of more replies than requests.
            let reply_count = paced_segments.len();
            let has_credit = reply_count > MAX_ANSWERED_REQUEST_COUNT
                && state.vertex_credit.get_balance(credit_count, now) >= reply_count;
            state.vertex_credit.spend(if has_credit { reply_count } else { 0 }, now);
            let cost = compute_reply_cost(
                paced_segments,
                if has_credit { 0 } else { self.reply_charge.get_min_bytes(now) },
                self.min_history_reply_bytes,
            );
            let penalty =
                std::mem::take(&mut state.penalty).min(self.reply_limiter.get_max_penalty());
            // A stall has no batches, so it never waits for an honest peer's smaller share.
            let has_batch_load = self.reply_charge.has_batch_load(now);
            let factor = if has_batch_load && state.overflows.is_flooding(now) {
                FLOOD_COST_FACTOR
            } else {
                1
            };
            if !self.batch_order.is_empty() && has_batch_load {
                self.unreported_bytes += count_bytes(paced_segments);
            }
            let credited_bytes = state.pause_credit.min(cost);
            state.pause_credit -= credited_bytes;
            state.reply_usage += ((cost - credited_bytes) * factor + penalty) as u64;
            state.requests.charge_reply(cost);
            self.reply_limiter.charge_reply(cost + penalty, factor);
            self.schedule_reply(peer);
            self.batch_deficit += (cost * self.batch_weight / self.compute_reply_weight()) as i64;
        } else {
            self.reply_charge.observe_batch(count_bytes(paced_segments), now);
            let wire_bytes = compute_wire_bytes(count_bytes(paced_segments));
            self.reply_limiter.observe_batch(wire_bytes);
            self.batch_deficit -= wire_bytes as i64;
        }
        let byte_count = count_bytes(&self.segments);
        match lane {
            Lane::Control => self.pacer.charge_unpaced_write(now, byte_count),
            Lane::OwnBatch | Lane::Reply => self.pacer.charge_paced_write(now, byte_count),
        }
        self.schedule_writes(peer);
    }

    /// Gives `peer` turns for its control messages and own batches.
    fn schedule_writes(&mut self, peer: ServerIndex) {
        let state = &self.peers[peer.as_usize()];
        if state.has_messages(Lane::Control) {
            self.control_peers.insert(peer);
        }
        if state.has_messages(Lane::OwnBatch) && self.batch_peers.insert(peer) {
            self.batch_order.push_back(peer);
        }
    }

    /// Adds `peer` to `reply_order` if it can use a turn, and removes it otherwise.
    fn schedule_reply(&mut self, peer: ServerIndex) {
        let state = &mut self.peers[peer.as_usize()];
        self.reply_order.remove(&(state.reply_usage, peer));
        let has_request = !state.requests.is_empty() && !self.answered_peers.contains(peer);
        if (has_request || state.has_messages(Lane::Reply)) && !self.blocked_peers.contains(peer) {
            state.reply_usage = state.reply_usage.max(self.reply_limiter.get_min_usage());
            self.reply_order.insert((state.reply_usage, peer));
        }
    }
}

/// Returns the size of a peer's full `vertex_credit`.
fn compute_credit_count(server_count: usize) -> usize {
    server_count.max(MIN_VERTEX_CREDIT_COUNT)
}

fn count_bytes<P>(segments: &[Segment<P>]) -> usize {
    segments.iter().map(|segment| segment.range.len()).sum()
}

/// Returns the charge for one write of replies.
fn compute_reply_cost<P>(
    segments: &[Segment<P>],
    min_reply_bytes: usize,
    min_history_bytes: usize,
) -> usize {
    let compute_cost = |segment: &Segment<P>| {
        let OutgoingMessage { class, byte_count, .. } = segment.message;
        let overhead_bytes = match class {
            _ if !segment.is_last() => 0,
            TrafficClass::History => min_history_bytes.saturating_sub(byte_count),
            _ => min_reply_bytes.saturating_sub(byte_count),
        };
        segment.range.len() + overhead_bytes
    };
    compute_wire_bytes(segments.iter().map(compute_cost).sum())
}
