//! Operators that run the steps of resumes in random orders, between faults (R6, M13).

use super::{CrashKind, ResumeFiles, RunSummary, Simulation, StepCrash, Violation};
use rampart_core::resume::{PlanRefusal, ResumeOptions, ResumeStep};
use rampart_types::{Checkpoint, ServerIndex, ServerSet};
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const STEPS: [ResumeStep; 4] =
    [ResumeStep::Export, ResumeStep::Plan, ResumeStep::Sign, ResumeStep::Finish];

/// The operators of a simulation. Its checkers find a twin, a fork and a void receipt.
pub struct Operators {
    pub simulation: Simulation,
    pub random: ChaCha8Rng,
    pub servers: ServerSet,
    /// The servers that may lose their disks.
    pub unreliable_servers: ServerSet,
    pub attempts: Vec<ResumeFiles>,
    /// The steps so far, which are printed unless the run converges.
    history: Vec<String>,
}

impl Operators {
    /// Takes over `simulation`, whose seed selects the random steps.
    pub fn new(simulation: Simulation) -> Self {
        let (seed, servers) = (simulation.scenario.seed, simulation.scenario.committee.to_set());
        Self {
            simulation,
            random: ChaCha8Rng::seed_from_u64(seed),
            servers,
            unreliable_servers: ServerSet::EMPTY,
            attempts: Vec::new(),
            history: vec![format!("seed {seed}")],
        }
    }

    /// Runs one to four random attempts between faults, and then [`Self::restore_commits`].
    pub fn run_random_attempts(&mut self) -> Result<RunSummary, Violation> {
        for _ in 0..self.random.random_range(1..=4) {
            self.inject_fault()?;
            self.run_random_attempt()?;
        }
        self.restore_commits()
    }

    /// Returns up to `count` servers in a random order.
    pub fn draw_servers(&mut self, count: usize) -> Vec<ServerIndex> {
        let mut servers = self.servers.iter().sample(&mut self.random, count);
        servers.shuffle(&mut self.random);
        servers
    }

    /// Cuts the power of all servers.
    pub fn stop_servers(&mut self) {
        self.servers.iter().for_each(|it| self.simulation.crash_server(it, CrashKind::PowerLoss));
    }

    /// Starts `servers`, and advances the simulation by `duration`.
    pub fn run_servers(&mut self, servers: ServerSet, duration: Duration) -> Result<(), Violation> {
        servers.iter().try_for_each(|server| self.simulation.start_server(server))?;
        self.simulation.run_for(duration)?;
        let states: Vec<_> = (servers.iter())
            .map(|it| (it.0, self.find_head(it).map(|it| (it.commit_index.0, it.log_size.0))))
            .collect();
        self.history.push(format!("run for {duration:?}: {states:?}"));
        Ok(())
    }

    fn find_head(&self, server: ServerIndex) -> Option<Checkpoint> {
        self.simulation.get_view(server)?.served
    }

    /// Runs a step of the attempt with index `attempt`, and returns its checkpoint. The operator
    /// overrides a refusal if `accepts_reason` holds for all its reasons, and a liar always does.
    fn run_step(
        &mut self,
        (server, step, attempt): (ServerIndex, ResumeStep, usize),
        crash: Option<StepCrash>,
        accepts_reason: fn(&String) -> bool,
    ) -> Result<Option<Checkpoint>, Violation> {
        let is_liar = self.simulation.get_scenario().liars.contains_key(&server);
        let (simulation, files) = (&mut self.simulation, &self.attempts[attempt]);
        let mut options = ResumeOptions::default();
        if let ResumeStep::Follow(_) = step {
            simulation.start_server(server)?;
            options.discard_after = simulation.get_view(server).map(|it| it.get_served_size());
        }
        if is_liar {
            simulation.crash_server(server, CrashKind::Kill);
            simulation.forget_signed_plan(server);
        }
        let mut result = simulation.run_resume_step(server, (step, options), files, crash)?;
        if let Some(refusal) = result.as_ref().err().and_then(|it| it.downcast_ref::<PlanRefusal>())
            && (is_liar || refusal.reasons.iter().all(accepts_reason))
        {
            options.discard_after = Some(refusal.planned_size);
            result = simulation.run_resume_step(server, (step, options), files, None)?;
        }
        let outcome = result.as_ref().map(|it| &it.message).map_err(|error| format!("{error:#}"));
        self.history
            .push(format!("{step:?} of attempt {attempt} on {server}, {crash:?}: {outcome:?}"));
        Ok(result.ok().and_then(|it| it.checkpoint))
    }

    fn run_crashing_step(
        &mut self,
        task: (ServerIndex, ResumeStep, usize),
    ) -> Result<bool, Violation> {
        let crash = match self.random.random_range(0..16) {
            0 | 1 => Some(StepCrash::AfterRecords(self.random.random_range(0..5))),
            2 => Some(StepCrash::AfterDiskOperations(self.random.random_range(0..40))),
            _ => None,
        };
        Ok(self.run_step(task, crash, |_| false)?.is_some())
    }

    fn inject_fault(&mut self) -> Result<(), Violation> {
        if let Some(server) = self.unreliable_servers.iter().choose(&mut self.random)
            && self.random.random_bool(0.5)
        {
            self.history.push(format!("wipe {server}"));
            self.simulation.wipe_disk(server);
            return Ok(());
        }
        let count = self.servers.len() - self.random.random_range(0..2);
        let servers = self.draw_servers(count).into_iter().collect();
        let duration_ms = self.random.random_range(50..3000);
        self.run_servers(servers, Duration::from_millis(duration_ms))?;
        // The others may also keep running while a server takes its step.
        if self.random.random_bool(0.7) {
            self.stop_servers();
        }
        Ok(())
    }

    /// Lets some operators run each step, between faults and late steps of other attempts.
    fn run_random_attempt(&mut self) -> Result<(), Violation> {
        let (attempt, size) = (self.attempts.len(), self.servers.len());
        self.attempts.push(ResumeFiles::default());
        for (step, min_count) in STEPS.into_iter().zip([size - 1, size, size / 2, 0]) {
            let count = self.random.random_range(min_count..=size + 2);
            for server in self.draw_servers(count) {
                if self.random.random_bool(0.4 / size as f64) {
                    self.inject_fault()?;
                }
                if self.random.random_bool(0.2) {
                    let late_step = STEPS[self.random.random_range(2..4)];
                    let late_attempt = self.random.random_range(0..=attempt);
                    let late_server = self.draw_servers(1)[0];
                    self.run_crashing_step((late_server, late_step, late_attempt))?;
                }
                if self.run_crashing_step((server, step, attempt))? && step == ResumeStep::Plan {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Runs the steps from `export` on with `servers`, and returns the plan's checkpoint.
    pub fn run_attempt(&mut self, servers: ServerSet) -> Result<Option<Checkpoint>, Violation> {
        let (attempt, mut planned) = (self.attempts.len(), None);
        self.attempts.push(ResumeFiles::default());
        // No server has served the further entries of a plan without a quorum. And a server that has
        // entered an epoch without its first block counts as a lost disk.
        let accepts_reason = |reason: &String| {
            reason.contains("this server has signed the plan of epoch")
                || reason.contains("have lost their disks")
        };
        let mut order: Vec<_> = servers.iter().collect();
        let checker = self.simulation.get_checker();
        order.sort_by_key(|it| std::cmp::Reverse(checker.get_served_index(*it)));
        for step in STEPS {
            for &server in &order {
                if step != ResumeStep::Plan || planned.is_none() {
                    planned =
                        planned.or(self.run_step((server, step, attempt), None, accepts_reason)?);
                }
            }
        }
        Ok(planned)
    }

    /// Follows "Servers in different epochs" of `docs/resume.md` and the steps of a resume, without the liars.
    fn resume_with_honest_operators(&mut self) -> Result<(), Violation> {
        let honest = self.simulation.get_scenario().get_honest_set();
        let indexes = honest.iter().map(|it| self.simulation.get_checker().get_served_index(it));
        let epoch = indexes.flatten().max().unwrap_or_default().get_epoch();
        for server in honest.iter() {
            self.run_step((server, ResumeStep::Follow(epoch), 0), None, |_| false)?;
        }
        self.run_servers(self.servers, Duration::from_secs(8))?;
        self.stop_servers();
        self.run_attempt(honest).map(drop)
    }

    /// Returns whether all honest members commit in one epoch after a start.
    fn check_commits(&mut self) -> Result<bool, Violation> {
        self.run_servers(self.servers, Duration::from_secs(1))?;
        let started_at = self.simulation.get_time();
        for _ in 0..25 {
            self.simulation.run_for(Duration::from_secs(1))?;
            let members =
                self.simulation.get_members() & self.simulation.get_scenario().get_honest_set();
            let mut views = members.iter().map(|it| self.simulation.get_view(it));
            if views.all(|view| view.is_some_and(|it| it.fresh_at > Some(started_at))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Restores commits with the documented steps, and checks convergence.
    pub fn restore_commits(&mut self) -> Result<RunSummary, Violation> {
        // "Starting over": an attempt with a quorum of signatures is finished first.
        for attempt in (0..self.attempts.len()).rev() {
            for server in self.simulation.get_scenario().get_honest_set().iter() {
                self.run_step((server, ResumeStep::Finish, attempt), None, |_| false)?;
            }
        }
        // A download can extend a log into a later epoch, which takes a second attempt.
        for _ in 0..2 {
            if self.check_commits()? {
                break;
            }
            self.resume_with_honest_operators()?;
        }
        let result = self.simulation.converge();
        result.iter().for_each(|_| self.history.clear());
        result
    }
}

impl Drop for Operators {
    fn drop(&mut self) {
        self.history.iter().for_each(|line| eprintln!("{line}"));
    }
}
