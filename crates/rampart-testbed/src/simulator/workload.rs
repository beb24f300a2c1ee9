//! The simulated clients.

use super::failover::OpenEvent;
use super::network::{draw_exponential, draw_uniform};
use super::scenario::choose;
use super::simulation::Action;
use super::{Load, Scenario, Simulation};
use rampart_core::consensus::{Admission, ConsensusInput};
use rampart_types::crypto::verify_events;
use rampart_types::{EventKind, MAX_BODY_BYTES, Nonce, ServerIndex, ServerSet, VerifiedEvent};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{RngExt, seq::IteratorRandom, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

/// Few enough that accounts register, age and repeat a registration within one run.
const ACCOUNT_COUNT: u64 = 8;
const BURST_PERIOD_MS: u128 = 5000;
const BURST_DURATION_MS: u128 = 500;

/// An event that a running honest server has admitted, and must therefore get saved.
#[derive(Clone, Debug)]
pub struct Obligation {
    pub server: ServerIndex,
    pub event: VerifiedEvent,
    pub submitted_at: Duration,
}

/// Generates events and remembers which ones were admitted.
pub struct Workload {
    random: ChaCha8Rng,
    /// The honest servers, from the busiest down.
    servers: Vec<ServerIndex>,
    server_distribution: WeightedIndex<f64>,
    next_nonce: u64,
    pub is_stopped: bool,
    pub obligations: Vec<Obligation>,
    pub(super) open_events: Vec<OpenEvent>,
    pub refused_count: u64,
    pub last_refused_at: Duration,
}

impl Workload {
    /// Returns the clients of `scenario`.
    pub fn new(scenario: &Scenario, mut random: ChaCha8Rng) -> Self {
        let mut servers: Vec<_> = scenario.get_honest_set().iter().collect();
        servers.shuffle(&mut random);
        let mut weights: Vec<_> = (1..=servers.len()).map(|rank| 1.0 / rank as f64).collect();
        let share = scenario.load.busiest_server_share;
        weights[0] = (weights[1..].iter().sum::<f64>() * share / (1.0 - share)).max(1e-9);
        Self {
            random,
            servers,
            server_distribution: WeightedIndex::new(weights).expect("weights are positive"),
            next_nonce: 0,
            is_stopped: false,
            obligations: Vec::new(),
            open_events: Vec::new(),
            refused_count: 0,
            last_refused_at: Duration::ZERO,
        }
    }

    /// Forgets the events of a crashed server, whose clients got no answer.
    pub fn release_obligations(&mut self, server: ServerIndex) {
        self.obligations.retain(|obligation| obligation.server != server);
    }

    /// Moves the clients of `excluded` to the other servers.
    pub fn exclude_servers(&mut self, excluded: ServerSet) {
        let others: Vec<_> =
            self.servers.iter().copied().filter(|it| !excluded.contains(*it)).collect();
        for server in self.servers.iter_mut().filter(|server| excluded.contains(**server)) {
            *server = choose(&mut self.random, &others);
        }
    }

    fn draw_server(&mut self) -> ServerIndex {
        self.servers[self.server_distribution.sample(&mut self.random)]
    }
}

/// Returns the events a second at `now`.
fn compute_rate(load: &Load, now: Duration) -> f64 {
    let burst_share = BURST_DURATION_MS as f64 / BURST_PERIOD_MS as f64;
    let step_factor = if now < load.step_time { load.initial_rate_factor } else { 1.0 };
    let base_rate =
        load.events_per_second * step_factor / (1.0 + (load.burst_factor - 1.0) * burst_share);
    let is_burst = now.as_millis() % BURST_PERIOD_MS >= BURST_PERIOD_MS - BURST_DURATION_MS;
    if is_burst { base_rate * load.burst_factor } else { base_rate }
}

impl Simulation {
    /// Submits a new event to `server`, and returns it if the server admits it.
    pub fn submit_event(&mut self, server: ServerIndex) -> Option<VerifiedEvent> {
        self.submit_sized_event(server, None)
    }

    /// Like [`Self::submit_event`], with a body of `body_size` bytes if that is given.
    pub fn submit_sized_event(
        &mut self,
        server: ServerIndex,
        body_size: Option<usize>,
    ) -> Option<VerifiedEvent> {
        if !self.is_admitting(server) {
            return None;
        }
        let served_size = self.get_view(server)?.get_served_size();
        let Workload { random, next_nonce, .. } = &mut self.workload;
        let expiry_offset = match random.random_bool(self.scenario.load.early_expiry_probability) {
            true => random.random_range(1..10),
            false => self.scenario.parameters.replay_window,
        };
        let body_size = body_size.unwrap_or_else(|| match random.random_range(0..1000) {
            0 => MAX_BODY_BYTES,
            1..150 => random.random_range(0..700),
            _ => 40,
        });
        *next_nonce += 1;
        let event = self.keys.sign_event(
            random.random_range(0..ACCOUNT_COUNT),
            choose(random, &EventKind::ACCOUNT_KINDS),
            served_size + expiry_offset,
            Nonce(next_nonce.to_le_bytes()),
            &vec![*next_nonce as u8; body_size],
        );
        let event = verify_events(&*self.keys.verifier, vec![event]).pop()??;
        self.checker.observe_submission(&event);
        self.admit_event(server, event.clone());
        Some(event)
    }

    /// Submits events of 1 kB to `server` up to its `max_submitted_bytes`, as the API does with
    /// simultaneous bulk requests. `server` must not have restarted.
    pub(super) fn submit_maximal_burst(&mut self, server: ServerIndex) {
        let max_bytes = self.get_view(server).map_or(0, |view| view.consensus.max_submitted_bytes);
        let obligations = self.workload.obligations.iter().filter(|it| it.server == server);
        let mut submitted_bytes: usize = obligations.map(|it| it.event.as_bytes().len()).sum();
        while (submitted_bytes as u64) < max_bytes
            && let Some(event) = self.submit_sized_event(server, Some(884))
        {
            submitted_bytes += event.as_bytes().len();
        }
    }

    pub(super) fn submit_new_event(&mut self) {
        let load = self.scenario.load.clone();
        if self.workload.is_stopped || load.events_per_second == 0.0 {
            return;
        }
        if compute_rate(&load, self.get_time()) == 0.0 {
            return self.queue.push(load.step_time, Action::SubmitNewEvent);
        }
        let (now, server) = (self.get_time(), self.workload.draw_server());
        let liar_event_count = if now < load.liar_load_start { 0 } else { load.liar_load_factor };
        for _ in 0..liar_event_count {
            let liar = self.scenario.liars.keys().copied().choose(&mut self.workload.random);
            liar.and_then(|liar| self.submit_event(liar));
        }
        let event = match load.hedge_server_count > 0 {
            true => self.submit_with_failover(server),
            false => self.submit_event(server),
        };
        if event.is_none() {
            self.workload.refused_count += 1;
            self.workload.last_refused_at = now;
        }
        let random = &mut self.workload.random;
        if let Some(event) = event.filter(|_| random.random_bool(load.resubmission_probability)) {
            let limit = self.scenario.consensus_config.round_interval * choose(random, &[1, 50]);
            self.queue.push(now + draw_uniform(random, limit), Action::Resubmit(event));
        }
        let mean_gap = Duration::from_secs_f64(1.0 / compute_rate(&load, now));
        self.queue.push(now + draw_exponential(random, mean_gap), Action::SubmitNewEvent);
    }

    pub(super) fn resubmit_event(&mut self, event: VerifiedEvent) {
        let server = self.workload.draw_server();
        self.submit_copy(server, event);
    }

    /// Submits an earlier `event` to `server`, as a client does after a failover.
    pub fn submit_copy(&mut self, server: ServerIndex, event: VerifiedEvent) {
        if self.is_admitting(server) {
            self.admit_event(server, event);
        }
    }

    pub(super) fn is_admitting(&self, server: ServerIndex) -> bool {
        self.servers[server.as_usize()].pause_count == 0
            && self.get_view(server).is_some_and(|view| view.consensus.admission == Admission::Open)
    }

    pub(super) fn push_event(&mut self, server: ServerIndex, event: VerifiedEvent) {
        tracing::trace!(time = ?self.get_time(), %server, ?event, "admit");
        self.add_work(server, super::processor::Work::Admission);
        self.push_consensus_input(server, ConsensusInput::Submit(vec![event]));
    }

    fn admit_event(&mut self, server: ServerIndex, event: VerifiedEvent) {
        self.push_event(server, event.clone());
        let submitted_at = self.get_time();
        self.workload.obligations.push(Obligation { server, event, submitted_at });
    }
}
