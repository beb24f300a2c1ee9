//! The timeouts, all scaled to the observed duration of a round. They affect only speed.

use super::interface::ConsensusConfig;
use crate::Timestamp;
use crate::consensus::synchronizer::PENDING_WINDOW_ROUNDS;
use rampart_types::Round;
use std::time::Duration;

/// The share of the link for the replies to each kind of request for overdue data. Most of them
/// repeat a broadcast or another reply.
const OVERDUE_SHARE_OF_LINK: f64 = 1.0 / 16.0;
/// The rounds in a stall timeout.
const STALL_ROUND_COUNT: u32 = 5;
/// The smallest stall timeout, which keeps scheduling noise from causing broadcasts.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// The stall timeouts in [`Timing::get_long_stall_timeout`].
pub const LONG_STALL_TIMEOUT_COUNT: u32 = 16;
/// The smallest repair interval.
const MIN_REPAIR_INTERVAL: Duration = Duration::from_millis(10);
/// The limit of the round estimate in pacing intervals, so that timeouts recover after an outage.
const MAX_ROUND_IN_INTERVALS: u32 = 10;
/// A shorter interval counts as this in that limit, because link delays then decide a round.
const MIN_LIMITING_INTERVAL: Duration = Duration::from_millis(200);
/// The `gc_depth` rounds last at least this many round trips to the farthest peer.
const MIN_ROUND_TRIPS_IN_GC_DEPTH: u32 = 6;
/// The [`PENDING_WINDOW_ROUNDS`] last at least this many of them: those that the fetch of a twin takes.
const MIN_ROUND_TRIPS_IN_WINDOW: u32 = 3;
/// The limit up to which a peer can lengthen the pacing interval: the default of 400 servers. With
/// the default `gc_depth` it covers a round trip of 1 s.
const MAX_DISTANCE_INTERVAL: Duration = Duration::from_millis(200);
/// The longest round trip in [`Timing::get_configured_round_duration`], which bounds the gain from a false one.
const MAX_CONFIGURED_ROUND_TRIP: Duration = Duration::from_millis(400);
/// The longest pacing interval while commits are delayed. The bounds on attacks are measured with it.
const MAX_DELAYED_INTERVAL: Duration = Duration::from_millis(200);
/// The limit on a round that own waits lengthen while every quorum needs all voters. Much shorter rounds
/// would take the CPU time of the events, and cause requests for batches that are only queued.
const MAX_INTERVAL_WITHOUT_SPARE_VOTERS: Duration = Duration::from_millis(200);
/// The pacing interval of [`Load::Backlogged`], in base intervals. A much longer round would get a
/// batch that the following short ones pass before it has been sent.
const BACKLOG_INTERVAL_FACTOR: u32 = 2;
/// A round lasts at least this many times as long as the consensus thread waits for a core in it.
const CPU_WAIT_FACTOR: u32 = 4;

/// Selects the pacing interval (Z1).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    Idle,
    Light,
    /// The load is light, but rounds, commits or acknowledgements are late.
    Delayed,
    High,
    /// The load is high, and the batches wait for servers that lag behind the rounds.
    Backlogged,
}

/// The pacing interval and the estimated duration of a round.
pub struct Timing {
    config: ConsensusConfig,
    round: Round,
    round_advanced_at: Timestamp,
    round_duration: Duration,
    /// The consensus thread's wait for a core since `round_advanced_at`.
    cpu_wait: Duration,
    /// The moving average of that wait in a round, times [`CPU_WAIT_FACTOR`].
    cpu_interval: Duration,
    /// Whether a quorum has servers to spare. Otherwise the slowest server sets the rounds.
    has_spare_voters: bool,
    longest_round_trip: Duration,
    /// The shortest pacing interval that the farthest peer can follow.
    distance_interval: Duration,
    load: Load,
    /// When the idle interval last ended.
    activated_at: Timestamp,
    /// Whether the current round has had the idle interval.
    was_idle: bool,
}

impl Timing {
    /// Starts with the configured round interval as the estimate.
    pub fn new(config: ConsensusConfig, now: Timestamp) -> Self {
        Self {
            round: Round(0),
            round_advanced_at: now,
            round_duration: config.round_interval.max(config.light_round_interval),
            cpu_wait: Duration::ZERO,
            cpu_interval: config.round_interval,
            has_spare_voters: true,
            longest_round_trip: Duration::ZERO,
            distance_interval: Duration::ZERO,
            load: Load::Light,
            activated_at: now,
            was_idle: true,
            config,
        }
    }

    /// Updates the estimate and returns whether `quorum_round` is higher than before.
    pub fn observe_round(&mut self, quorum_round: Round, now: Timestamp) -> bool {
        if quorum_round <= self.round {
            return false;
        }
        let round_count = u32::try_from(quorum_round.0 - self.round.0).unwrap_or(u32::MAX);
        let elapsed = now.saturating_sub(self.round_advanced_at) / round_count;
        let cpu_wait = std::mem::take(&mut self.cpu_wait) / round_count;
        let cpu_sample = (cpu_wait * CPU_WAIT_FACTOR).min(self.config.max_round_interval);
        self.cpu_interval = (self.cpu_interval * 3 + cpu_sample) / 4;
        let interval = self.get_local_interval();
        let idle_interval = self.config.idle_round_interval.max(interval);
        // An idle round is a sample only if something other than pacing made it slow.
        let is_paced = elapsed < idle_interval * 3 / 2;
        if !(std::mem::replace(&mut self.was_idle, self.load == Load::Idle) && is_paced) {
            let sample = elapsed.min(self.round_duration * 3);
            let limit =
                idle_interval.min(MIN_LIMITING_INTERVAL).max(interval) * MAX_ROUND_IN_INTERVALS;
            self.round_duration = ((self.round_duration * 7 + sample) / 8).clamp(interval, limit);
        } else {
            self.round_duration =
                self.round_duration.min((self.round_duration * 7 + elapsed) / 8).max(interval);
        }
        (self.round, self.round_advanced_at) = (quorum_round, now);
        true
    }

    /// Returns the local settings.
    pub fn get_config(&self) -> &ConsensusConfig {
        &self.config
    }

    /// Counts time for which the consensus thread has waited for a core.
    pub fn add_cpu_wait(&mut self, duration: Duration) {
        self.cpu_wait += duration;
    }

    /// Records whether the rounds can continue without their slowest servers.
    pub fn set_spare_voters(&mut self, has_spare_voters: bool) {
        self.has_spare_voters = has_spare_voters;
    }

    /// Returns the value of [`Self::set_spare_voters`].
    pub fn has_spare_voters(&self) -> bool {
        self.has_spare_voters
    }

    /// Returns the shortest round under load that this server's CPU time allows, from
    /// `round_interval` to [`Self::get_max_round_interval`].
    pub fn get_round_interval(&self) -> Duration {
        self.config.round_interval.max(self.cpu_interval.min(self.get_max_round_interval()))
    }

    /// Returns the limit to which this server's own waits lengthen a round. They keep slow servers from
    /// falling behind, which none can while every round waits for them.
    fn get_max_round_interval(&self) -> Duration {
        match self.has_spare_voters {
            true => self.config.max_round_interval,
            false => self.config.max_round_interval.min(MAX_INTERVAL_WITHOUT_SPARE_VOTERS),
        }
    }

    /// Returns how long after a proposal the next one can wait for verification. Without spare voters, a
    /// server that is behind waits only in rounds that are shorter than that limit.
    pub fn get_backlog_timeout(&self) -> Duration {
        match self.has_spare_voters {
            true => self.config.max_round_interval,
            false => self.get_max_round_interval().saturating_sub(self.config.round_interval),
        }
    }

    /// Returns how long a proposal waits beyond the pacing interval for the remaining vertices of a
    /// round. It is zero unless CPU time is short, when slower servers would otherwise fall behind.
    pub fn get_straggler_timeout(&self) -> Duration {
        let extension = self.get_round_interval() - self.config.round_interval;
        (extension * 2)
            .min(self.get_max_round_interval().saturating_sub(self.get_pacing_interval()))
    }

    /// Selects the pacing interval from `now` on.
    pub fn set_load(&mut self, load: Load, now: Timestamp) {
        if std::mem::replace(&mut self.load, load) == Load::Idle {
            self.activated_at = now;
        }
        self.was_idle |= load == Load::Idle;
    }

    /// Slows pacing for the connected peer with the longest `delay`, which is its round trip and its
    /// writes. If a nearby quorum ran `gc_depth` rounds within a few such delays, that peer could
    /// neither join nor get a vertex committed. `round_trip` is the longest one.
    pub fn set_peer_delays(&mut self, round_trip: Duration, delay: Duration, gc_depth: u64) {
        self.longest_round_trip = round_trip;
        self.distance_interval = (delay / gc_depth as u32 * MIN_ROUND_TRIPS_IN_GC_DEPTH)
            .max(delay / PENDING_WINDOW_ROUNDS as u32 * MIN_ROUND_TRIPS_IN_WINDOW)
            .min(MAX_DISTANCE_INTERVAL);
    }

    /// Returns the delay for which [`Self::set_peer_delays`] of a peer selects rounds that fit this
    /// server's uplink.
    pub fn get_uplink_delay(&self) -> Duration {
        self.config.uplink_round_interval * PENDING_WINDOW_ROUNDS as u32 / MIN_ROUND_TRIPS_IN_WINDOW
    }

    /// Returns whether the load is [`Load::High`] or [`Load::Backlogged`].
    pub fn is_load_high(&self) -> bool {
        matches!(self.load, Load::High | Load::Backlogged)
    }

    /// Returns when the quorum round last increased.
    pub fn get_round_advanced_at(&self) -> Timestamp {
        self.round_advanced_at
    }

    /// Returns the time from which the current round counts in a timeout: when the last one ended,
    /// plus the part of the idle interval that has applied since then, or still will.
    pub fn get_round_start(&self) -> Timestamp {
        let idle_wait = self.config.idle_round_interval.saturating_sub(self.get_active_interval());
        let idle_end = self.round_advanced_at + idle_wait;
        match self.load {
            Load::Idle => idle_end,
            _ => self.activated_at.clamp(self.round_advanced_at, idle_end),
        }
    }

    /// Returns the configured interval of the present load, or of the light load that ends idleness.
    fn get_load_interval(&self) -> Duration {
        match self.load {
            Load::High => self.config.round_interval,
            Load::Backlogged => (self.get_base_interval() * BACKLOG_INTERVAL_FACTOR)
                .min(self.config.max_round_interval)
                .max(self.config.round_interval),
            Load::Delayed => (self.config.light_round_interval.min(MAX_DELAYED_INTERVAL))
                .max(self.config.round_interval),
            Load::Idle | Load::Light => {
                self.config.round_interval.max(self.config.light_round_interval)
            }
        }
    }

    /// Returns the shortest round with events that the load and this server's CPU time allow.
    pub fn get_local_interval(&self) -> Duration {
        self.get_round_interval().max(self.get_load_interval())
    }

    /// Returns the pacing interval under high load. It is the unit of every wait for peers, so that
    /// the longer intervals give faulty peers no longer waits.
    pub fn get_base_interval(&self) -> Duration {
        self.get_round_interval().max(self.distance_interval)
    }

    /// Returns the pacing interval while events are in flight.
    pub fn get_active_interval(&self) -> Duration {
        self.get_base_interval().max(self.get_load_interval())
    }

    /// Returns the shortest time between two proposals at the present load.
    pub fn get_pacing_interval(&self) -> Duration {
        match self.load {
            Load::Idle => self.get_active_interval().max(self.config.idle_round_interval),
            _ => self.get_active_interval(),
        }
    }

    /// Returns the estimated duration of a round at the present load.
    pub fn get_round_duration(&self) -> Duration {
        self.round_duration.max(self.get_pacing_interval())
    }

    /// Returns the number of rounds that start within `duration` at the present load.
    pub fn count_rounds(&self, duration: Duration) -> u64 {
        duration.div_duration_f64(self.get_round_duration()).ceil() as u64
    }

    /// Returns the estimated duration of a round under load.
    pub fn get_active_round_duration(&self) -> Duration {
        self.round_duration
    }

    /// Returns the duration of a round that only the configured interval and the distances between servers limit.
    pub fn get_configured_round_duration(&self) -> Duration {
        self.get_load_interval().max(self.longest_round_trip.min(MAX_CONFIGURED_ROUND_TRIP) / 2)
    }

    /// Returns the duration of a round that CPU time also limits, with half of the wait for stragglers.
    pub fn get_unloaded_round_duration(&self) -> Duration {
        (self.get_round_interval() + self.get_straggler_timeout() / 2)
            .max(self.get_configured_round_duration())
    }

    /// Returns the period of repair, and the time for which missing data counts as in flight.
    pub fn get_repair_interval(&self) -> Duration {
        (self.round_duration / 6).max(MIN_REPAIR_INTERVAL)
    }

    /// Returns the time for which payloads accumulate before their signatures are verified together.
    pub fn get_pooling_delay(&self) -> Duration {
        self.get_round_interval() / 12
    }

    /// Returns how long repair and verification may be overdue before they cause a poll. On a busy
    /// server the next read of the links usually comes first, and saves that wake-up.
    pub fn get_timer_slack(&self) -> Duration {
        self.get_pooling_delay() / 2
    }

    /// Returns the minimum time between two requests for overdue data whose replies have `reply_bytes`.
    pub fn compute_min_request_interval(&self, reply_bytes: usize) -> Duration {
        let rate = self.get_config().upload_bytes_per_second.max(1) as f64;
        Duration::from_secs_f64(reply_bytes as f64 / rate / OVERDUE_SHARE_OF_LINK)
    }

    /// Returns the time without progress after which this server repeats its requests to all peers.
    pub fn get_stall_timeout(&self) -> Duration {
        compute_stall_timeout(self.round_duration.max(self.get_active_interval()))
    }

    /// Returns the stall timeout for commits, which the idle interval also delays.
    pub fn get_commit_timeout(&self) -> Duration {
        compute_stall_timeout(self.get_round_duration())
    }

    /// Returns that timeout for rounds that only pacing limits.
    pub fn get_paced_commit_timeout(&self) -> Duration {
        compute_stall_timeout(self.get_pacing_interval())
    }

    /// Returns the stall timeout of rounds of the base interval. A wait that delays a round uses
    /// this value, because it would otherwise lengthen the next wait.
    pub fn get_paced_stall_timeout(&self) -> Duration {
        compute_stall_timeout(self.get_base_interval())
    }

    /// Returns a time that covers the fetch of `f` twins from every peer.
    pub fn get_long_stall_timeout(&self) -> Duration {
        self.get_stall_timeout() * LONG_STALL_TIMEOUT_COUNT
    }

    /// Returns whether the quorum round has not increased for the stall timeout.
    pub fn is_stalled(&self, now: Timestamp) -> bool {
        now >= self.get_round_start() + self.get_stall_timeout()
    }
}

fn compute_stall_timeout(round_duration: Duration) -> Duration {
    (round_duration * STALL_ROUND_COUNT).max(MIN_STALL_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::Committee;

    /// Runs 40 paced rounds that each have a CPU wait of `wait_ms`, and returns the pacing interval.
    fn settle_interval_ms(timing: &mut Timing, wait_ms: u64) -> u128 {
        timing.set_load(Load::High, timing.round_advanced_at);
        for _ in 0..40 {
            timing.add_cpu_wait(Duration::from_millis(wait_ms));
            let now = timing.round_advanced_at + timing.get_pacing_interval();
            timing.observe_round(timing.round + 1, now);
        }
        (timing.get_pacing_interval() + Duration::from_micros(500)).as_millis()
    }

    #[test]
    fn the_interval_follows_the_cpu_wait_within_the_configured_range() {
        let config = ConsensusConfig::for_committee(Committee::new(400).unwrap());
        let mut timing = Timing::new(config, Timestamp::ZERO);
        let intervals = [40, 75, 5000, 40].map(|wait_ms| settle_interval_ms(&mut timing, wait_ms));
        assert_eq!(intervals, [200, 300, 400, 200]);
    }

    #[test]
    fn without_spare_voters_the_interval_follows_the_cpu_wait_only_up_to_200_ms() {
        let intervals = [4, 400].map(|server_count| {
            let mut config = ConsensusConfig::for_committee(Committee::new(server_count).unwrap());
            config.max_round_interval = Duration::from_millis(400);
            let mut timing = Timing::new(config, Timestamp::ZERO);
            timing.set_spare_voters(false);
            [10, 75].map(|wait_ms| settle_interval_ms(&mut timing, wait_ms))
        });
        assert_eq!(intervals, [[40, 200], [200, 200]]);
    }

    #[test]
    fn a_backlog_doubles_the_interval_up_to_the_maximum() {
        let intervals = [8, 500].map(|max_interval_ms| {
            let mut config = ConsensusConfig::for_committee(Committee::new(4).unwrap());
            config.max_round_interval = Duration::from_millis(max_interval_ms);
            let mut timing = Timing::new(config, Timestamp::ZERO);
            assert_eq!(settle_interval_ms(&mut timing, 0), 5);
            timing.set_load(Load::Backlogged, timing.round_advanced_at);
            timing.get_pacing_interval().as_millis()
        });
        assert_eq!(intervals, [8, 10]);
    }

    #[test]
    fn the_idle_interval_counts_toward_no_stall_and_lengthens_no_wait() {
        let config = ConsensusConfig::for_committee(Committee::new(400).unwrap());
        let mut timing = Timing::new(config, Timestamp::ZERO);
        let to_time = Duration::from_millis;
        let mut select_load = |load, time_ms| {
            timing.set_load(load, to_time(time_ms));
            let stalls_at = (0..).find(|it| timing.is_stalled(to_time(*it))).unwrap();
            (timing.get_pacing_interval().as_millis(), timing.get_base_interval(), stalls_at)
        };
        assert_eq!(select_load(Load::Idle, 0), (1800, to_time(200), 1500 + 1500));
        assert_eq!(select_load(Load::Light, 1000), (300, to_time(200), 1000 + 1500));
        // A later change of the load postpones the stall by no more than the idle interval.
        select_load(Load::Idle, 2000);
        assert_eq!(select_load(Load::Light, 3000).2, 1500 + 1500);
    }
}
