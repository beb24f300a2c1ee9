//! Decides which of the three round intervals the federation's load needs (Z1, Z2).

use crate::Timestamp;
use crate::consensus::common::{Load, View};
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex};
use std::time::Duration;

/// The waves for which a batch or an `ActivityRequest` ends the idle interval.
const ACTIVE_WAVE_COUNT: u64 = 3;
/// The rate of all batches from which the load is high, as a share of the link rate (B5).
const HIGH_LOAD_SHARE_OF_LINK: f64 = 0.16;
/// The limit on that rate. The shortest rounds add about a tenth to it at any committee size.
const MAX_HIGH_LOAD_BYTES_PER_SECOND: f64 = 4e6;
/// An author counts with at most this multiple of its `n`-th part of that rate, so `f` authors
/// reach under two thirds of it.
const MAX_AUTHOR_FACTOR: f64 = 2.0;
/// The time constant of each author's moving average. A flood or a step to the peak shows within a second.
const AVERAGING_DURATION: Duration = Duration::from_millis(700);
/// Acknowledgements are late while more than `n` divided by this many batches of one round lack their
/// quorum [`ACKNOWLEDGEMENT_ROUND_COUNT`] rounds later. A few slow authors shorten no round.
const LATE_BATCH_DIVISOR: usize = 16;
/// A batch usually has its quorum in the next round or the one after it.
const ACKNOWLEDGEMENT_ROUND_COUNT: u64 = 3;
/// The rounds for which a peer's last batch shows its congestion. A congested server has a batch in few rounds.
const CONGESTION_SAMPLE_ROUND_COUNT: u64 = 40;
/// The rounds beyond a wave by which the last stored commit may precede the quorum round. It is usually 0 or 1.
const MAX_COMMIT_LAG_ROUND_COUNT: u64 = 2;
/// The time for which a high load or a delay keeps its interval, which bridges the phases of an attack.
const HOLD_DURATION: Duration = Duration::from_secs(8);

/// The batches of the accepted vertices, and the requests for rounds.
pub struct LoadMeter {
    /// The moving average of each author's batches in bytes per second, at `averaged_at`.
    author_rates: Vec<f64>,
    /// The size of each author's batches since then.
    author_bytes: Vec<u64>,
    averaged_at: Timestamp,
    high_until: Timestamp,
    delayed_until: Timestamp,
    /// Whether most batches of a recent round lack their quorum.
    is_backlogged: bool,
    /// The round of each author's last batch, and whether its quorum was late.
    last_batches: Vec<(Round, bool)>,
    are_peers_congested: bool,
    /// The round from which this server is idle, unless it has work of its own.
    active_until: Round,
    /// The same for the peers, as far as this server's requests and the batches of honest authors
    /// decide it. What faulty peers have sent here may not have reached the others.
    requested_until: Round,
}

impl LoadMeter {
    /// Starts without load.
    pub fn new(committee: Committee, now: Timestamp) -> Self {
        Self {
            author_rates: vec![0.0; committee.get_size()],
            author_bytes: vec![0; committee.get_size()],
            averaged_at: now,
            high_until: Timestamp::ZERO,
            delayed_until: Timestamp::ZERO,
            is_backlogged: false,
            last_batches: vec![(Round(0), false); committee.get_size()],
            are_peers_congested: false,
            active_until: Round(0),
            requested_until: Round(0),
        }
    }

    /// Counts the batch of an accepted `vertex`.
    pub fn observe_vertex(&mut self, view: &View, vertex: &Vertex) {
        let Some(batch) = vertex.batch else { return };
        self.author_bytes[vertex.author.as_usize()] += u64::from(batch.size);
        self.observe_request(view, vertex.round);
        if vertex.author == view.context.own_index {
            self.requested_until = self.requested_until.max(compute_active_end(view, vertex.round));
        }
    }

    /// Notes a new quorum round. If `f + 1` of its authors have a batch, one of them has reached all peers.
    pub fn observe_round(&mut self, view: &View) {
        let (round, weak_quorum) =
            (view.dag.get_quorum_round(), view.get_committee().get_weak_quorum());
        if view.dag.get_round(round).is_some_and(|it| it.batch_authors.len() >= weak_quorum) {
            self.requested_until = self.requested_until.max(compute_active_end(view, round));
        }
    }

    /// Looks for the signs of an attack in a new quorum round: a commit that is stored late, slow rounds,
    /// or many batches without a quorum. The last stored commit has its leader in `stored_round`.
    pub fn detect_delay(&mut self, view: &View, stored_round: Round) {
        let (round, committee) = (view.dag.get_quorum_round(), view.get_committee());
        let max_lag = view.get_parameters().wave_length + MAX_COMMIT_LAG_ROUND_COUNT;
        let batch_round = round - ACKNOWLEDGEMENT_ROUND_COUNT;
        let authors =
            view.dag.get_round(batch_round).map(|it| it.batch_authors).unwrap_or_default();
        let lacks_quorum = |author: &ServerIndex| {
            view.dag.count_acknowledgers(batch_round, *author) < committee.get_quorum()
        };
        let late_authors: ServerSet = authors.iter().filter(lacks_quorum).collect();
        let late_count = late_authors.len();
        // If most honest batches are late, an honest server that their quorum needs lags. Its cost for
        // each round may exceed the interval, and its backlog would then grow without bound.
        // Closed windows then leave few honest batches, so that state lasts while any of them is late.
        self.is_backlogged = is_honest_majority(committee, late_count, authors.len())
            || self.is_backlogged && late_count > committee.get_max_faulty();
        for author in authors.iter() {
            self.last_batches[author.as_usize()] = (batch_round, late_authors.contains(author));
        }
        let samples = (view.get_other_servers().iter())
            .map(|peer| self.last_batches[peer.as_usize()])
            .filter(|(round, _)| *round + CONGESTION_SAMPLE_ROUND_COUNT > batch_round);
        let (late_peer_count, peer_count) = samples
            .fold((0, 0), |(late, total), (_, is_late)| (late + usize::from(is_late), total + 1));
        self.are_peers_congested = is_honest_majority(committee, late_peer_count, peer_count);
        let light_interval = view.timing.get_config().light_round_interval;
        if round > stored_round + max_lag
            || view.timing.get_active_round_duration() > light_interval * 9 / 8
            || late_count > committee.get_size() / LATE_BATCH_DIVISOR
        {
            self.delayed_until = view.now + HOLD_DURATION;
        }
    }

    /// Returns whether the last batches of most honest peers were late, so that relays add no capacity.
    pub fn are_peers_congested(&self) -> bool {
        self.are_peers_congested
    }

    /// Suspends the idle interval for [`ACTIVE_WAVE_COUNT`] waves from `round`.
    pub fn observe_request(&mut self, view: &View, round: Round) {
        self.extend_activity(compute_active_end(view, round));
    }

    /// Suspends the idle interval below `round`.
    pub fn extend_activity(&mut self, round: Round) {
        self.active_until = self.active_until.max(round);
    }

    /// Returns whether a server that needs rounds must broadcast an `ActivityRequest` in `round`.
    pub fn poll_request(&mut self, view: &View, round: Round) -> bool {
        let is_due = round + view.get_parameters().wave_length >= self.requested_until;
        if is_due {
            self.requested_until = compute_active_end(view, round);
            self.extend_activity(self.requested_until);
        }
        is_due
    }

    /// Returns whether the idle interval applies in `round`, or will within a wave.
    pub fn is_nearly_idle(&self, view: &View, round: Round) -> bool {
        round + view.get_parameters().wave_length >= self.active_until
    }

    /// Updates the moving averages. It takes `n` steps, so the caller runs it once a round.
    pub fn update_rates(&mut self, now: Timestamp, link_bytes_per_second: u64) {
        let high_rate = (link_bytes_per_second as f64 * HIGH_LOAD_SHARE_OF_LINK)
            .min(MAX_HIGH_LOAD_BYTES_PER_SECOND);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.averaged_at, now));
        let decay = (-elapsed.div_duration_f64(AVERAGING_DURATION)).exp();
        let sample_weight = (1.0 - decay) / elapsed.as_secs_f64().max(f64::EPSILON);
        let max_rate = high_rate * MAX_AUTHOR_FACTOR / self.author_rates.len() as f64;
        let mut total_rate = 0.0;
        for (rate, byte_count) in self.author_rates.iter_mut().zip(&mut self.author_bytes) {
            *rate = *rate * decay + std::mem::take(byte_count) as f64 * sample_weight;
            total_rate += rate.min(max_rate);
        }
        if total_rate > high_rate {
            self.high_until = now + HOLD_DURATION;
        }
    }

    /// Returns the load in `round` of a server that `has_local_work` or not.
    pub fn get_load(&self, now: Timestamp, round: Round, has_local_work: bool) -> Load {
        match has_local_work || round < self.active_until {
            true if now < self.high_until && self.is_backlogged => Load::Backlogged,
            true if now < self.high_until => Load::High,
            true if now < self.delayed_until => Load::Delayed,
            true => Load::Light,
            false => Load::Idle,
        }
    }
}

/// Returns whether `count` of `total_count` authors are most of the honest ones. Faulty authors can
/// make their own batches late, so `f` do not count.
fn is_honest_majority(committee: Committee, count: usize, total_count: usize) -> bool {
    let max_faulty = committee.get_max_faulty();
    count > max_faulty.max((total_count + max_faulty) / 2)
}

fn compute_active_end(view: &View, round: Round) -> Round {
    round + ACTIVE_WAVE_COUNT * view.get_parameters().wave_length
}
