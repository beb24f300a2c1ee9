//! Runs in which operators choose different settings, and load and tolerable faults never stop.

use super::scenario::{choose, create_random};
use super::{NetworkModel, Scenario};
use rampart_core::{consensus::ConsensusConfig, ledger::LedgerConfig};
use rampart_types::{Committee, Parameters, ServerIndex, ServerSet};
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const SERVER_COUNTS: [usize; 12] = [4, 4, 4, 4, 4, 4, 5, 6, 7, 7, 7, 10];
const SLOW_UPLOAD_BYTES_PER_SECOND: [u64; 4] = [400_000, 625_000, 1_250_000, 2_500_000];

/// A fault of at most `f` servers, which lasts for a whole [`Phase`].
#[derive(Clone, Copy, Debug, Default)]
pub enum LastingFault {
    #[default]
    None,
    Stopped(ServerSet),
    /// The processes are suspended, and their links stay open.
    Paused(ServerSet),
    /// The links between two sets of at most `f` servers are closed, so each server reaches a quorum.
    Cut([ServerSet; 2]),
}

impl LastingFault {
    /// Returns the servers that do not run.
    pub fn get_inactive_servers(self) -> ServerSet {
        match self {
            Self::Stopped(servers) | Self::Paused(servers) => servers,
            Self::None | Self::Cut(_) => ServerSet::EMPTY,
        }
    }
}

/// A bulk request, and a stall of all links shortly after it.
#[derive(Clone, Copy, Debug)]
pub struct Burst {
    pub server: ServerIndex,
    /// The number of events, which have the largest size.
    pub event_count: usize,
    /// The time from the start of the stall to the request.
    pub offset: Duration,
    pub stall_duration: Duration,
}

/// A part of a run. Its fault starts at the moment at which that of the previous phase ends.
#[derive(Clone, Debug, Default)]
pub struct Phase {
    pub fault: LastingFault,
    pub burst: Option<Burst>,
    /// The phase lasts this long, and until the running servers have made progress.
    pub min_duration: Duration,
}

impl Scenario {
    /// Draws a run of [`Phase`]s from `seed`, and its committee too unless one is given. The servers
    /// are honest, and their settings are the defaults or others that a configuration file accepts.
    pub fn draw_sustained(seed: u64, committee: Option<Committee>) -> Self {
        let random = &mut create_random(seed, 20);
        let committee = committee.or(Committee::new(choose(random, &SERVER_COUNTS)));
        let mut scenario = Self::new(seed, committee.expect("the size table is valid"));
        scenario.parameters = Parameters {
            gc_depth: choose(random, &[40, 40, 40, 100, 200]),
            wave_length: choose(random, &[4, 4, 4, 5]),
            round_payload_bytes: Parameters::default().round_payload_bytes,
            day_min_duration_ms: 5000,
            ..scenario.parameters
        };
        scenario.ledger_config = LedgerConfig { chain_job_iterations: 16, ..Default::default() };
        scenario.network = NetworkModel::Random {
            max_link_delay: Duration::from_millis(choose(random, &[1, 10, 10, 40])),
            mean_jitter: Duration::from_micros(choose(random, &[0, 200])),
        };
        scenario.load.events_per_second = choose(random, &[2.0, 20.0, 100.0, 200.0]);
        scenario.load.busiest_server_share = choose(random, &[0.25, 0.25, 0.9]);
        scenario.draw_server_configs(random);
        scenario.draw_lasting_delays(random);
        let draw_phase = |_| draw_phase(scenario.committee, random);
        let warm_up = Phase { min_duration: Duration::from_secs(2), ..Phase::default() };
        scenario.phases = std::iter::once(warm_up).chain((0..3).map(draw_phase)).collect();
        scenario
    }

    fn draw_server_configs(&mut self, random: &mut ChaCha8Rng) {
        let defaults = ConsensusConfig::for_committee(self.committee);
        let draw_interval = |random: &mut ChaCha8Rng| match choose(random, &[0, 0, 20, 100, 200]) {
            0 => defaults.round_interval,
            interval_ms => Duration::from_millis(interval_ms),
        };
        let (usual_interval, slow_rate) =
            (draw_interval(random), choose(random, &SLOW_UPLOAD_BYTES_PER_SECOND));
        let slow_probability = choose(random, &[0.0, 0.75, 0.75, 1.0]);
        let federation_rate =
            (slow_probability == 1.0 && random.random_bool(0.7)).then_some(slow_rate);
        let own_interval_probability = choose(random, &[0.0, 0.0, 0.3, 1.0]);
        for server in self.committee.iter() {
            let has_own_interval = random.random_bool(own_interval_probability);
            let round_interval =
                if has_own_interval { draw_interval(random) } else { usual_interval };
            let is_slow = random.random_bool(slow_probability);
            let mut config = ConsensusConfig {
                round_interval,
                light_round_interval: round_interval.max(defaults.light_round_interval),
                idle_round_interval: defaults.idle_round_interval.max(round_interval),
                max_round_interval: round_interval * choose(random, &[0, 2, 2, 2]),
                federation_link_bytes_per_second: federation_rate,
                ..defaults.clone()
            };
            if is_slow {
                config.set_upload_rate(self.committee, slow_rate);
            }
            self.server_configs.insert(server, config);
        }
    }

    /// Makes up to `f` servers distant, and the disks of up to `f` slow.
    fn draw_lasting_delays(&mut self, random: &mut ChaCha8Rng) {
        for hardware in &mut self.hardware {
            hardware.max_poll_delay = Duration::from_micros(choose(random, &[200, 2000]));
            hardware.mean_operation_duration = Duration::from_micros(choose(random, &[200, 2000]));
        }
        if random.random_bool(0.4) {
            let distance = Duration::from_millis(choose(random, &[50, 150, 200]));
            let servers = draw_tolerated_set(self.committee, random);
            self.distances = servers.iter().map(|server| (server, distance)).collect();
        }
        if random.random_bool(0.2) {
            let duration = Duration::from_millis(choose(random, &[10, 30]));
            for server in draw_tolerated_set(self.committee, random).iter() {
                self.hardware[server.as_usize()].mean_operation_duration = duration;
            }
        }
    }
}

/// Returns one or `f` servers.
fn draw_tolerated_set(committee: Committee, random: &mut ChaCha8Rng) -> ServerSet {
    let max_faulty = committee.get_max_faulty();
    let count = choose(random, &[1, max_faulty, max_faulty]);
    committee.iter().sample(random, count).into_iter().collect()
}

fn draw_phase(committee: Committee, random: &mut ChaCha8Rng) -> Phase {
    let [servers, peers] = [(); 2].map(|()| draw_tolerated_set(committee, random));
    let fault = match random.random_range(0..8) {
        0 => LastingFault::None,
        1 => LastingFault::Paused(servers),
        2 => LastingFault::Cut([servers, peers - servers]),
        _ => LastingFault::Stopped(servers),
    };
    let running_servers = committee.to_set() - fault.get_inactive_servers();
    let stall_duration = Duration::from_millis(choose(random, &[0, 1000, 1300, 2000]));
    let burst = Burst {
        server: running_servers.iter().choose(random).expect("a quorum runs"),
        event_count: choose(random, &[8, 32]),
        offset: stall_duration.mul_f64(random.random()),
        stall_duration,
    };
    Phase {
        fault,
        burst: random.random_bool(0.3).then_some(burst),
        min_duration: Duration::from_secs(choose(random, &[1, 3, 10])),
    }
}
