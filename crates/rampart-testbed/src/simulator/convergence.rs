//! The liveness check: once faults end, a quorum must save every admitted event and end a day.

use super::checker::Violation;
use super::sealing::SealProgress;
use super::{Operators, Scenario, Simulation, SlowServers, workload::Obligation};
use rampart_core::consensus::ConsensusCounters;
use rampart_types::{Checkpoint, CommitIndex, Day, Position, Round, ServerIndex, ServerSet};
use std::{collections::BTreeSet, fmt::Write, time::Duration};

/// The round intervals after which a condition that does not hold counts as a stall.
pub(super) const TIMEOUT_ROUND_COUNT: u32 = 4000;

/// The delays of [`SlowServers`] that extend that timeout.
const TIMEOUT_DELAY_COUNT: u32 = 200;

/// A disk scan reads all logs and shards, which grow in every round under a liar's load. The interval
/// between scans is the time since the first one divided by this, so a timeout takes about 60 scans.
const SCAN_BACKOFF_DIVISOR: u32 = 8;

/// The summary of a run that kept every promise. Equal scenarios give equal summaries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunSummary {
    pub duration: Duration,
    /// The time from the end of the faults until the run converged.
    pub convergence_duration: Duration,
    pub action_count: u64,
    /// The times that the honest processes which still run have become followers.
    pub follower_entry_count: u64,
    /// Those for which the timeout was repeated; see [`Scenario::allows_known_issues`].
    pub known_issues: BTreeSet<&'static str>,
    pub round: Round,
    pub configuration_number: rampart_types::ConfigurationNumber,
    /// The newest checkpoint that an honest server has served.
    pub checkpoint: Checkpoint,
}

/// What every running honest server must reach.
struct Goal {
    healed_at: Duration,
    commit_index: CommitIndex,
    day: Day,
    log_size: Position,
}

/// Runs the faults of `scenario`, and then checks that the federation converges.
pub fn run_scenario(scenario: Scenario) -> Result<RunSummary, Violation> {
    rampart_types::memoization::run_with_cache(|| run_uncached_scenario(scenario))
}

/// Like [`run_scenario`], but every server computes all its results itself.
pub fn run_uncached_scenario(scenario: Scenario) -> Result<RunSummary, Violation> {
    let (fault_duration, slow_servers) = (scenario.fault_duration, scenario.slow_servers.clone());
    let mut simulation = Simulation::new(scenario)?;
    if !simulation.scenario.phases.is_empty() {
        simulation.run_phases()?;
        return simulation.converge();
    }
    slow_servers.iter().for_each(|slow| simulation.slow_down_links(slow));
    simulation.run_for(fault_duration)?;
    if simulation.scenario.has_resumes {
        simulation.heal_faults()?;
        return Operators::new(simulation).run_random_attempts();
    }
    if let Some(slow) = &slow_servers {
        simulation.heal_faults()?;
        simulation.slow_down_links(slow);
        simulation.wait_for_goal(slow.servers, slow.delays.iter().sum())?;
    }
    simulation.converge()
}

impl Simulation {
    /// Ends the faults and the load. Then every running honest server must admit one more event,
    /// and serve a later day, every commit that was certifiable, every admitted event that has
    /// not expired, and a vertex of its own.
    pub fn converge(&mut self) -> Result<RunSummary, Violation> {
        self.heal_faults()?;
        self.wait_for_goal(ServerSet::EMPTY, Duration::ZERO)
    }

    /// Returns the times that the convergence check has read the servers' disks.
    pub fn get_disk_scan_count(&self) -> u64 {
        self.disk_scan_count
    }

    fn slow_down_links(&mut self, slow: &SlowServers) {
        for kind in slow.list_faults(self.scenario.committee) {
            self.add_link_fault(kind);
        }
    }

    /// Runs until the honest servers other than `slow_servers`, whose round trip is `delay`, have
    /// reached the goal of [`Self::converge`].
    fn wait_for_goal(
        &mut self,
        slow_servers: ServerSet,
        delay: Duration,
    ) -> Result<RunSummary, Violation> {
        self.workload.is_stopped = true;
        let healed_at = self.get_time();
        let mut goal = Goal {
            healed_at,
            commit_index: self.checker.get_certifiable_index() + 1,
            day: self.checker.get_latest_day() + 1,
            log_size: Position(0),
        };
        let running_servers =
            self.scenario.get_honest_set() - self.scenario.stopped_servers - slow_servers;
        let segment_count = self.list_segments().len() as u64;
        let sealed_size = self.checker.get_control_state().get_seals().get_sealed_size();
        let mut unprobed_servers = running_servers;
        let step = self.scenario.consensus_config.round_interval;
        let deadline = healed_at + step * TIMEOUT_ROUND_COUNT + delay * TIMEOUT_DELAY_COUNT;
        let (mut first_scan_at, mut next_scan_at) = (None, healed_at);
        let (mut scan_deadline, mut seal_progress) = (deadline, self.get_seal_progress());
        let mut known_issues = BTreeSet::new();
        let servers = loop {
            let servers =
                (running_servers & self.get_members()) - self.checker.get_double_signers();
            let now = self.get_time();
            let unmet_goal = self.find_unmet_goal(servers, unprobed_servers & servers, &mut goal);
            if let Some(unmet_goal) = unmet_goal {
                if now > deadline {
                    return Err(self.build_stall(unmet_goal));
                }
            } else if now >= next_scan_at {
                self.disk_scan_count += 1;
                let mut unmet_goal = self.find_corrupt_log(servers)?;
                unmet_goal = unmet_goal.or_else(|| self.find_unmet_erasure(servers));
                unmet_goal =
                    unmet_goal.or_else(|| self.find_unsealed_segment(servers, segment_count));
                if unmet_goal.is_none() {
                    unmet_goal = self.find_unrestored_history(servers, sealed_size)?;
                }
                let Some(unmet_goal) = unmet_goal else { break servers };
                tracing::debug!(time = ?now, unmet_goal, "scan disks");
                if now > scan_deadline {
                    let issue =
                        self.handle_known_issue(&unmet_goal, seal_progress, segment_count)?;
                    known_issues.insert(issue.ok_or_else(|| self.build_stall(unmet_goal))?);
                    seal_progress = self.get_seal_progress();
                    scan_deadline += deadline - healed_at;
                }
                let backoff = (now - *first_scan_at.get_or_insert(now)) / SCAN_BACKOFF_DIVISOR;
                next_scan_at = scan_deadline.min(now + backoff);
            }
            let unprobed = unprobed_servers.iter();
            unprobed_servers =
                unprobed.filter(|server| self.submit_event(*server).is_none()).collect();
            self.run_for(step)?;
        };
        self.checker.check_earlier_epochs()?;
        let views = servers.iter().filter_map(|server| self.get_view(server));
        Ok(RunSummary {
            duration: self.get_time(),
            convergence_duration: self.get_time() - healed_at,
            action_count: self.action_count,
            configuration_number: self.checker.get_control_state().get_configuration().number,
            follower_entry_count: self.sum_counters(|it| it.follower_entry_count),
            known_issues,
            round: views.map(|view| view.consensus.round).max().unwrap_or_default(),
            checkpoint: self.checker.get_latest_checkpoint().expect("a commit is served"),
        })
    }

    /// Returns the known issue that explains `unmet_goal`, and ends its cause unless that ends by itself.
    fn handle_known_issue(
        &mut self,
        unmet_goal: &str,
        seal_progress: SealProgress,
        segment_count: u64,
    ) -> Result<Option<&'static str>, Violation> {
        if !self.scenario.allows_known_issues {
            return Ok(None);
        }
        if self.is_draining_seal_backlog(seal_progress, segment_count) {
            return Ok(Some("known issue seed-08"));
        }
        Ok(self.stop_repeating_liars(unmet_goal)?.then_some("known issue erase-04"))
    }

    /// Describes the first condition that does not hold yet.
    fn find_unmet_goal(
        &self,
        servers: ServerSet,
        unprobed_servers: ServerSet,
        goal: &mut Goal,
    ) -> Option<String> {
        if !unprobed_servers.is_empty() {
            return Some(format!("servers {unprobed_servers:?} admit an event"));
        }
        if !self.checker.get_control_state().is_assignment_complete() {
            return Some("the assignment is complete".to_owned());
        }
        let obligations = self.workload.obligations.iter();
        for Obligation { server, event, .. } in obligations.filter(|it| servers.contains(it.server))
        {
            match self.checker.find_position(&event.get_id()) {
                Some(position) => goal.log_size = goal.log_size.max(position),
                None if self.checker.get_entries().len() as u64
                    >= event.get_header().expiry_position.0 => {}
                None => return Some(format!("{event:?} of server {server} is saved")),
            }
        }
        let Goal { healed_at, commit_index, day, log_size } = *goal;
        let is_behind = |server: &ServerIndex| {
            self.get_view(*server).is_none_or(|view| {
                view.get_served_index() < commit_index
                    || view.get_served_size() < log_size
                    || view.served.is_none_or(|checkpoint| checkpoint.day < day)
                    || view.ledger.verified_day < day
                    || view.fresh_at.is_none_or(|fresh_at| fresh_at < healed_at)
            })
        };
        let server = servers.iter().find(is_behind)?;
        Some(format!(
            "server {server} serves commit {commit_index}, position {log_size}, verified day {day} \
             and a vertex created after {healed_at:?}"
        ))
    }

    /// Checks the logs on disk, and describes the first one that awaits repair.
    fn find_corrupt_log(&mut self, servers: ServerSet) -> Result<Option<String>, Violation> {
        for server in servers.iter() {
            let reader = self.get_process(server).log_reader.clone();
            let changes = self.checker.get_control_state().get_activated_changes();
            if !changes.iter().all(|it| matches!(reader.read_transition(it), Ok(Some(_)))) {
                return Ok(Some(format!("server {server} stores the whole chain")));
            }
            if reader.get_first_position() > Position(1) && !self.scenario.has_pruning() {
                return Ok(Some(format!(
                    "server {server} fetches the segments before its snapshot"
                )));
            }
            if !self.checker.check_stored_log(server, &reader)? {
                return Ok(Some(format!("server {server} repairs its log")));
            }
        }
        Ok(None)
    }

    /// Returns the sum of the running honest servers' counters.
    pub fn sum_counters(&self, get_counter: impl Fn(&ConsensusCounters) -> u64) -> u64 {
        let views =
            self.scenario.get_honest_set().iter().filter_map(|server| self.get_view(server));
        views.map(|view| get_counter(&view.consensus.counters)).sum()
    }

    pub(super) fn build_stall(&self, condition: String) -> Violation {
        let mut states = String::new();
        if self.scenario.has_small_segments() {
            let (sealed_count, segment_count) =
                (self.get_sealed_count(), self.list_segments().len());
            _ = write!(states, "\n  {sealed_count} of {segment_count} segments are sealed");
        }
        for server in self.scenario.committee.iter().take(40) {
            let role = self.scenario.liars.get(&server).map(|lies| format!(" {lies:?}"));
            let state = self.get_view(server).map_or("down".to_owned(), |view| {
                let (consensus, day) = (&view.consensus, &view.ledger.day_progress);
                format!(
                    "{:?}, configuration {}, recovering {}, round {}, proposed {}, pending {}, commit {}, served {} \
                     (size {}), catch-up {:?}, queued {}, fresh {:?}, day {} (verified {}, signed \
                     {}, {} shares)",
                    consensus.admission, consensus.configuration_number,
                    consensus.is_recovering,
                    consensus.round,
                    view.proposed_round,
                    consensus.pending_vertex_count,
                    consensus.commit_index,
                    view.get_served_index(),
                    view.get_served_size(),
                    view.catch_up_index.map(|index| index.0),
                    consensus.queued_event_bytes,
                    view.fresh_at.map(|time| time.as_secs()),
                    day.day,
                    view.ledger.verified_day,
                    day.is_signed,
                    day.share_count,
                )
            });
            _ = write!(states, "\n  server {server}{}: {state}", role.unwrap_or_default());
        }
        Violation::Stall { condition, time: self.get_time(), states }
    }
}
