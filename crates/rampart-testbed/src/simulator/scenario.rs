//! Everything that defines a run, and how a seed draws it.

use super::{Fault, FaultKind, LinkEffect, MessageClass, NetworkModel, Phase};
use super::{fault::draw_faults, log_faults::draw_log_faults};
use crate::byzantine::Behaviour;
use rampart_core::{consensus::ConsensusConfig, ledger::LedgerConfig};
use rampart_storage::StorageConfig;
use rampart_types::{Committee, Parameters, Round, ServerIndex, ServerSet};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, time::Duration};

/// The pacing interval of seeded and scripted runs. Their other durations are multiples of it.
pub const ROUND_INTERVAL: Duration = Duration::from_millis(50);

/// Committee sizes and their weights. The cost of a run grows with the square of its size.
const SERVER_COUNT_WEIGHTS: [(usize, u32); 13] = [
    (4, 3600),
    (5, 1400),
    (6, 1200),
    (7, 2200),
    (8, 500),
    (9, 400),
    (10, 450),
    (11, 80),
    (13, 100),
    (16, 35),
    (19, 15),
    (22, 10),
    (31, 10),
];

/// The share of the runs that have [`SlowServers`].
const SLOW_RUN_PROBABILITY: f64 = 0.04;

/// The speed of one server's hardware and clock.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The time that the server's clock counts in one unit of simulated time.
    pub clock_rate: f64,
    /// The time that the server needs for a whole day's hash chain.
    pub chain_duration: Duration,
    /// The longest time from an input to the poll that handles it.
    pub max_poll_delay: Duration,
    /// The mean duration of an fsync, and of a job other than the chain.
    pub mean_operation_duration: Duration,
    /// The time for which each fsync of a group commit or of the ledger blocks its thread in addition.
    pub sync_duration: Duration,
    /// The same for each byte that they write.
    pub write_byte_duration: Duration,
    /// The time that a verification job takes in addition, for each payload byte.
    pub verification_byte_duration: Duration,
    /// The multiple of the modelled CPU time that all other work takes.
    pub cpu_cost_factor: f64,
}

/// The events that clients submit.
#[derive(Clone, Debug)]
pub struct Load {
    pub events_per_second: f64,
    /// The time before which the rate is `initial_rate_factor` times `events_per_second`.
    pub step_time: Duration,
    pub initial_rate_factor: f64,
    /// The busiest server's share of the events. The others follow Zipf's law.
    pub busiest_server_share: f64,
    /// The probability that an event is also submitted to a second server, then or later.
    pub resubmission_probability: f64,
    /// The probability that an event expires within a few positions.
    pub early_expiry_probability: f64,
    /// The number of fresh valid events that go to random liars with each event of an honest server.
    pub liar_load_factor: u32,
    /// The time from which the liars get those events.
    pub liar_load_start: Duration,
    /// The rate during 0.5 s of every 5 s, as a multiple of the rate in between.
    pub burst_factor: f64,
    /// The further servers that get an event without a receipt after 5 s. Above 0, clients also move
    /// to the next server after a crash.
    pub hedge_server_count: usize,
}

/// Honest servers whose links stay slow until all others have converged.
#[derive(Clone, Debug)]
pub struct SlowServers {
    pub servers: ServerSet,
    pub class: MessageClass,
    /// The delay of what the servers send, and of what they receive.
    pub delays: [Duration; 2],
}

impl SlowServers {
    /// Returns the link faults in a federation of `committee`.
    pub(super) fn list_faults(&self, committee: Committee) -> [FaultKind; 2] {
        let (slow, others) = (self.servers, committee.to_set() - self.servers);
        [(slow, committee.to_set(), self.delays[0]), (others, slow, self.delays[1])].map(
            |(senders, recipients, delay)| {
                let effect = LinkEffect::Delay(delay);
                FaultKind::Link { senders, recipients, effect, class: self.class }
            },
        )
    }
}

/// A defect in the simulator's driver or model, which shows that the checkers detect its effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlantedBug {
    /// Messages leave before their group commit is durable.
    SendBeforeFsync,
    /// Forged events pass verification.
    SkipEventVerification,
    /// The application accepts every event.
    IgnoreAccountRules,
    /// The ledger reads a clock that runs ten times faster than the server's.
    ShortenDays,
    /// A served block claims a vertex that was created just now.
    OverstateFreshness,
    /// A disk silently loses fsynced writes.
    RollBackDisk,
}

/// The complete definition of a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds keys, delays, load and the liars' plans.
    pub seed: u64,
    pub committee: Committee,
    pub parameters: Parameters,
    pub consensus_config: ConsensusConfig,
    /// Settings that replace `consensus_config`. These servers' uplinks are paced to their setting.
    pub server_configs: BTreeMap<ServerIndex, ConsensusConfig>,
    pub ledger_config: LedgerConfig,
    pub storage_config: StorageConfig,
    pub uses_real_cryptography: bool,
    /// Whether all servers share one log and have no write-ahead log, and replies skip the wire
    /// encoding. That saves memory and time, but no server may restart after it has signed.
    pub shares_data: bool,
    /// Whether a vertex occupies a link with its compact size (Z3), and not with the canonical one.
    pub has_compact_vertices: bool,
    pub network: NetworkModel,
    /// The one-way delay that a server adds to its links in [`NetworkModel::Random`], and that
    /// measured round trips include. The longer of two applies.
    pub distances: BTreeMap<ServerIndex, Duration>,
    /// Whether the network learns each coin as early as liars could, and delays the leaders.
    pub has_adversarial_scheduler: bool,
    pub hardware: Vec<Hardware>,
    pub liars: BTreeMap<ServerIndex, Vec<Behaviour>>,
    /// See [`crate::byzantine::LiarPlan::with_onset_round`].
    pub onset_round: Option<Round>,
    pub load: Load,
    /// See [`Self::with_control_events`].
    pub control_events_per_second: f64,
    /// Whether some of those events propose a protocol version that no server implements (M12).
    pub has_version_proposals: bool,
    /// See [`Self::with_resumes`].
    pub has_resumes: bool,
    /// See [`Self::with_orders`].
    pub orders_per_second: f64,
    /// See [`Self::with_switches`].
    pub switch_count: u32,
    /// See [`Self::with_latest_version`].
    pub activates_latest_version: bool,
    /// Whether the convergence check repeats its timeout if it observes the cause of seed-08 or erase-04.
    pub allows_known_issues: bool,
    /// See [`Self::with_member_changes`]. Without it, every server of `committee` is a founder.
    pub member_changes: Option<super::MemberChanges>,
    pub faults: Vec<Fault>,
    /// The time at which all faults end. Liars and the adversarial scheduler continue.
    pub fault_duration: Duration,
    /// If there are any, they run in place of `fault_duration`.
    pub phases: Vec<Phase>,
    /// Servers that stop permanently when the faults end. They and the liars are at most `f`.
    pub stopped_servers: ServerSet,
    /// The servers that have no clients, and whose return a latency measurement times.
    pub absent_servers: ServerSet,
    pub slow_servers: Option<SlowServers>,
    pub planted_bug: Option<PlantedBug>,
}

/// Returns the random stream `stream` of `seed`.
pub(super) fn create_random(seed: u64, stream: u64) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(stream);
    random
}

/// Returns one of `values`.
pub(super) fn choose<T: Copy>(random: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(random).expect("values is not empty")
}

impl Scenario {
    /// Returns a run of honest servers on a fast network, under light load and without faults.
    pub fn new(seed: u64, committee: Committee) -> Self {
        let hardware = Hardware {
            clock_rate: 1.0,
            chain_duration: ROUND_INTERVAL * 10,
            max_poll_delay: ROUND_INTERVAL / 10,
            mean_operation_duration: ROUND_INTERVAL / 50,
            sync_duration: Duration::ZERO,
            write_byte_duration: Duration::ZERO,
            verification_byte_duration: Duration::ZERO,
            cpu_cost_factor: 0.0,
        };
        Self {
            seed,
            committee,
            parameters: Parameters {
                gc_depth: 16,
                round_payload_bytes: 2048 * committee.get_size().max(2) as u64,
                replay_window: 100_000,
                day_iterations: 64,
                day_min_duration_ms: (ROUND_INTERVAL * 20).as_millis() as u64,
                post_min_age: 1,
                moderation_min_age: 2,
                ..Parameters::default().without_content_rules()
            },
            consensus_config: ConsensusConfig {
                round_interval: ROUND_INTERVAL,
                light_round_interval: ROUND_INTERVAL,
                idle_round_interval: ROUND_INTERVAL * 2,
                write_ahead_bytes: 256,
                federation_link_bytes_per_second: Some(25_000_000),
                ..ConsensusConfig::for_committee(committee)
            },
            server_configs: BTreeMap::new(),
            storage_config: StorageConfig::small(),
            ledger_config: LedgerConfig {
                chain_job_iterations: 16,
                request_timeout: ROUND_INTERVAL * 5,
                ..LedgerConfig::default()
            },
            uses_real_cryptography: false,
            shares_data: false,
            has_compact_vertices: false,
            network: NetworkModel::Random {
                max_link_delay: ROUND_INTERVAL / 5,
                mean_jitter: ROUND_INTERVAL / 50,
            },
            distances: BTreeMap::new(),
            has_adversarial_scheduler: false,
            hardware: vec![hardware; committee.get_size()],
            liars: BTreeMap::new(),
            onset_round: None,
            load: Load {
                events_per_second: 40.0,
                step_time: Duration::ZERO,
                initial_rate_factor: 1.0,
                busiest_server_share: 0.25,
                resubmission_probability: 0.1,
                early_expiry_probability: 0.0,
                liar_load_factor: 0,
                liar_load_start: Duration::ZERO,
                burst_factor: 1.0,
                hedge_server_count: 0,
            },
            control_events_per_second: 0.0,
            has_version_proposals: false,
            has_resumes: false,
            orders_per_second: 0.0,
            switch_count: 0,
            activates_latest_version: false,
            allows_known_issues: false,
            member_changes: None,
            faults: Vec::new(),
            fault_duration: ROUND_INTERVAL * 40,
            phases: Vec::new(),
            stopped_servers: ServerSet::EMPTY,
            absent_servers: ServerSet::EMPTY,
            slow_servers: None,
            planted_bug: None,
        }
    }

    /// Draws a run from `seed`, and its committee too unless one is given.
    pub fn draw(seed: u64, committee: Option<Committee>) -> Self {
        let random = &mut create_random(seed, 0);
        let size = SERVER_COUNT_WEIGHTS.choose_weighted(random, |(_, weight)| *weight);
        let drawn_committee = size.ok().and_then(|(size, _)| Committee::new(*size));
        let committee = committee.or(drawn_committee).expect("the size table is valid");
        let mut scenario = Self::new(seed, committee);
        scenario.uses_real_cryptography = random.random_bool(0.005) && committee.get_size() <= 7;
        scenario.has_adversarial_scheduler = random.random_bool(0.2);
        scenario.network = NetworkModel::Random {
            max_link_delay: ROUND_INTERVAL.mul_f64(choose(random, &[0.02, 0.3, 0.3, 1.0, 2.0])),
            mean_jitter: ROUND_INTERVAL.mul_f64(choose(random, &[0.0, 0.02, 0.2, 0.2, 1.0])),
        };
        scenario.fault_duration = ROUND_INTERVAL * choose(random, &[40, 60, 60, 100, 160]);
        scenario.draw_parameters(random);
        scenario.draw_batch_handling(&mut create_random(!seed, 0));
        scenario.consensus_config.twin_limit_percent =
            choose(&mut create_random(!seed, 9), &[0, 3, 100, 100, 100]);
        scenario.draw_hardware(random);
        scenario.draw_faulty_servers(random);
        let adversary_random = &mut create_random(!seed, 1);
        if adversary_random.random_bool(SLOW_RUN_PROBABILITY) && committee.get_size() <= 13 {
            scenario.draw_slow_servers(adversary_random);
        } else if adversary_random.random_bool(0.25) {
            scenario.onset_round = Some(Round(adversary_random.random_range(1..40)));
        }
        scenario.faults = draw_faults(&scenario, random);
        scenario.faults.extend(draw_log_faults(&scenario));
        super::fault::draw_cpu_shortage(&mut scenario);
        scenario
    }

    /// Returns the servers that lie.
    pub fn get_liar_set(&self) -> ServerSet {
        self.liars.keys().copied().collect()
    }

    /// Returns the servers that do not lie.
    pub fn get_honest_set(&self) -> ServerSet {
        self.committee.to_set() - self.get_liar_set()
    }

    fn draw_parameters(&mut self, random: &mut ChaCha8Rng) {
        self.parameters.wave_length = choose(random, &[5, 4, 4, 4, 4, 4, 4, 6, 6, 7]);
        self.parameters.leader_slot_count = choose(random, &[1, 1, 1, 2, 2, 3, 4]);
        self.parameters.gc_depth = choose(random, &[12, 12, 13, 16, 20, 40]);
        self.parameters.replay_window = choose(random, &[60, 100_000, 100_000]);
        self.ledger_config.chunk_bytes = choose(random, &[256, 2048, 512 << 10]);
        if random.random_bool(0.3) {
            // About three events a round fit the uplink, so the busiest server forwards.
            self.consensus_config.upload_bytes_per_second =
                12_000 * self.committee.get_size() as u64;
        }
        self.load = Load {
            events_per_second: choose(random, &[2.0, 20.0, 20.0, 40.0, 100.0]),
            step_time: Duration::ZERO,
            initial_rate_factor: 1.0,
            busiest_server_share: choose(random, &[0.0, 0.25, 0.9]),
            resubmission_probability: 0.15,
            early_expiry_probability: 0.05,
            liar_load_factor: 0,
            liar_load_start: Duration::ZERO,
            burst_factor: 1.0,
            hedge_server_count: 0,
        };
    }

    fn draw_batch_handling(&mut self, random: &mut ChaCha8Rng) {
        let config = &mut self.consensus_config;
        config.retained_batch_bytes = choose(random, &[0, 2048, config.retained_batch_bytes]);
        config.verification_load_percent = choose(random, &[0, config.verification_load_percent]);
        config.max_round_interval = ROUND_INTERVAL * choose(random, &[0, 0, 3]);
        // Without the override, the author rate is about one event a round.
        config.federation_link_bytes_per_second.take_if(|_| random.random_bool(0.2));
    }

    fn draw_hardware(&mut self, random: &mut ChaCha8Rng) {
        let racing_clock_probability = choose(random, &[0.0, 0.0, 0.0, 0.0, 0.3, 1.0]);
        let fast_hash_probability = choose(random, &[0.0, 0.0, 0.3, 1.0]);
        for hardware in &mut self.hardware {
            if random.random_bool(racing_clock_probability) {
                hardware.clock_rate = choose(random, &[0.7, 1.5, 2.0, 4.0]);
            }
            if random.random_bool(fast_hash_probability) {
                hardware.chain_duration /= choose(random, &[2, 8, 100]);
            }
            hardware.max_poll_delay = ROUND_INTERVAL / choose(random, &[2, 4, 4, 20]);
            hardware.mean_operation_duration = ROUND_INTERVAL / choose(random, &[5, 20, 100]);
        }
    }

    fn draw_faulty_servers(&mut self, random: &mut ChaCha8Rng) {
        let max_faulty = self.committee.get_max_faulty();
        let mut servers: Vec<_> = self.committee.iter().collect();
        servers.shuffle(random);
        let some_count = random.random_range(0..=max_faulty);
        let liar_count = choose(random, &[0, some_count, max_faulty, max_faulty]);
        let shared_behaviours = draw_behaviours(random);
        let is_uniform = random.random_bool(0.6);
        for liar in servers.drain(..liar_count) {
            let behaviours =
                if is_uniform { shared_behaviours.clone() } else { draw_behaviours(random) };
            self.liars.insert(liar, behaviours);
        }
        if random.random_bool(0.3) {
            self.stopped_servers = servers.drain(..max_faulty - liar_count).collect();
        }
        if random.random_bool(0.3) {
            self.stopped_servers |= self.get_liar_set();
        }
    }

    /// Replaces the faulty servers with `f` liars that acknowledge nothing, and slows `f` honest
    /// servers. Every batch then needs the acknowledgements of the slow ones.
    fn draw_slow_servers(&mut self, random: &mut ChaCha8Rng) {
        use Behaviour::{DropForwards, IgnoreRequests, NoAcks, NoShares};
        let max_faulty = self.committee.get_max_faulty();
        let mut servers: Vec<_> = self.committee.iter().collect();
        servers.shuffle(random);
        let mut behaviours = vec![NoShares, IgnoreRequests, DropForwards];
        behaviours.retain(|_| random.random_bool(0.3));
        behaviours.push(NoAcks);
        self.liars = servers.drain(..max_faulty).map(|liar| (liar, behaviours.clone())).collect();
        self.stopped_servers = ServerSet::EMPTY;
        let gc_depth = self.parameters.gc_depth as u32;
        let delay = ROUND_INTERVAL * choose(random, &[3, gc_depth, 2 * gc_depth, 5 * gc_depth]);
        self.slow_servers = Some(SlowServers {
            servers: servers.drain(..max_faulty).collect(),
            class: choose(random, &[MessageClass::All, MessageClass::All, MessageClass::Bulk]),
            delays: choose(random, &[[delay; 2], [delay, Duration::ZERO], [Duration::ZERO, delay]]),
        });
    }
}

fn draw_behaviours(random: &mut ChaCha8Rng) -> Vec<Behaviour> {
    let count = choose(random, &[1, 1, 2, 3, 5]);
    let standalone = Behaviour::list_mixed();
    let mut behaviours: Vec<_> = standalone.sample(random, count).copied().collect();
    let modifiers = Behaviour::list_concrete().iter().filter(|it| it.is_modifier());
    behaviours.extend(modifiers.filter(|_| random.random_bool(0.25)));
    behaviours
}
