//! Resumes beside crashes, lost disks, liars and live changes (R6, M13).

use crate::{pruning, support::*};
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_core::resume::{PlanRefusal, ResumeOptions, ResumeStep};
use rampart_testbed::byzantine::Behaviour;
use rampart_testbed::simulator::{
    CrashKind, LinkEffect, LinkRule, MemberChanges, ResumeFiles, Scenario, Simulation, StepCrash,
};
use rampart_types::{Checkpoint, Committee, Epoch, Round, ServerIndex, ServerSet};
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::{collections::BTreeSet, time::Duration};

const STEPS: [ResumeStep; 4] =
    [ResumeStep::Export, ResumeStep::Plan, ResumeStep::Sign, ResumeStep::Finish];

/// The operators of a simulation. Its checkers find a twin, a fork and a void receipt.
struct Operators {
    simulation: Simulation,
    random: ChaCha8Rng,
    servers: ServerSet,
    /// The servers that may lose their disks.
    unreliable_servers: ServerSet,
    attempts: Vec<ResumeFiles>,
    history: Vec<String>,
}

impl Operators {
    fn start(scenario: Scenario) -> TestResult<Self> {
        let (seed, servers) = (scenario.seed, scenario.committee.to_set());
        Ok(Self {
            simulation: start_simulation(scenario)?,
            random: ChaCha8Rng::seed_from_u64(seed),
            servers,
            unreliable_servers: ServerSet::EMPTY,
            attempts: Vec::new(),
            history: vec![format!("seed {seed}")],
        })
    }

    /// Returns up to `count` servers in a random order.
    fn draw_servers(&mut self, count: usize) -> Vec<ServerIndex> {
        let mut servers = self.servers.iter().sample(&mut self.random, count);
        servers.shuffle(&mut self.random);
        servers
    }

    fn stop_servers(&mut self) {
        self.servers.iter().for_each(|it| self.simulation.crash_server(it, CrashKind::PowerLoss));
    }

    fn run_servers(&mut self, servers: ServerSet, duration: Duration) -> TestResult {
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
    ) -> TestResult<Option<Checkpoint>> {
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

    fn run_crashing_step(&mut self, task: (ServerIndex, ResumeStep, usize)) -> TestResult<bool> {
        let crash = match self.random.random_range(0..16) {
            0 | 1 => Some(StepCrash::AfterRecords(self.random.random_range(0..5))),
            2 => Some(StepCrash::AfterDiskOperations(self.random.random_range(0..40))),
            _ => None,
        };
        Ok(self.run_step(task, crash, |_| false)?.is_some())
    }

    fn inject_fault(&mut self) -> TestResult {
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
    fn run_random_attempt(&mut self) -> TestResult {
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
    fn run_attempt(&mut self, servers: ServerSet) -> TestResult<Option<Checkpoint>> {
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
    fn resume_with_honest_operators(&mut self) -> TestResult {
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
    fn check_commits(&mut self) -> TestResult<bool> {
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

    /// Restores commits with the documented steps, and returns the last epoch.
    fn restore_commits(&mut self) -> TestResult<Epoch> {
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
        Ok(result?.checkpoint.commit_index.get_epoch())
    }
}

impl Drop for Operators {
    fn drop(&mut self) {
        self.history.iter().for_each(|line| eprintln!("{line}"));
    }
}

/// Runs `run_seed` for `0..default_count`, or for `RAMPART_RESUME_SEEDS=FIRST..END`.
fn run_seeds<T: Send>(default_count: u64, run_seed: fn(u64) -> TestResult<T>) -> Vec<T> {
    let seeds = std::env::var("RAMPART_RESUME_SEEDS").unwrap_or(format!("0..{default_count}"));
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let results: Vec<_> = seeds.map(|seed| (seed, run_seed(seed))).collect();
    let failures: Vec<_> =
        results.iter().filter_map(|(seed, it)| Some((seed, it.as_ref().err()?))).collect();
    assert!(failures.is_empty(), "{failures:#?}");
    results.into_iter().filter_map(|(_, result)| result.ok()).collect()
}

fn create_member_scenario(seed: u64, server_count: usize) -> Scenario {
    let mut scenario = Scenario::new(seed, Committee::new(server_count).unwrap());
    scenario.member_changes = Some(MemberChanges::new(4));
    (scenario.parameters.min_member_count, scenario.parameters.day_min_duration_ms) =
        (Some(4), 6000);
    scenario
}

/// Two servers lose their disks while `seal` records are in flight, and the other two have pruned.
#[test]
fn a_resume_of_pruned_servers_seals_the_voided_segments_again_and_keeps_all_history() {
    run_seeds(4, |seed| {
        let mut operators =
            Operators::start(Scenario { seed, ..pruning::create_pruning_scenario(4) })?;
        pruning::wait_for_pruning(&mut operators.simulation, operators.servers, 2)?;
        operators.simulation.run_for(Duration::from_millis(70 * seed))?;
        operators.stop_servers();
        (2..4).for_each(|server| operators.simulation.wipe_disk(ServerIndex(server)));
        operators.attempts.push(ResumeFiles::default());
        assert_eq!(operators.restore_commits()?, Epoch(1));
        (0..2).for_each(|server| operators.simulation.stop_server(ServerIndex(server)));
        pruning::read_sealed_history(&mut operators.simulation, 3)
    });
}

#[test]
fn no_order_of_steps_crashes_lost_disks_and_lies_voids_a_receipt() {
    let epochs = run_seeds(48, |seed| {
        let committee = Committee::new([4, 4, 7][seed as usize % 3]).unwrap();
        let (mut scenario, max_faulty) =
            (Scenario::new(seed, committee), committee.get_max_faulty());
        let has_liars = seed % 2 == 1;
        if has_liars {
            scenario.liars =
                create_liar_scenario(committee.get_size(), &[Behaviour::Equivocate]).liars;
        }
        let mut operators =
            Operators::start(if seed % 4 < 2 { scenario.with_switches() } else { scenario })?;
        // Each certificate keeps an honest signer with an intact disk.
        let unreliable_count = if has_liars { 0 } else { 2 * max_faulty };
        operators.unreliable_servers =
            operators.draw_servers(unreliable_count).into_iter().collect();
        for _ in 0..operators.random.random_range(1..=4) {
            operators.inject_fault()?;
            operators.run_random_attempt()?;
        }
        operators.restore_commits()
    });
    assert!(epochs.iter().filter(|epoch| epoch.0 > 0).count() * 2 > epochs.len(), "{epochs:?}");
}

/// Starts one of three changes of the four founders, and returns the next members.
fn start_member_change(seed: u64) -> TestResult<(Operators, ServerSet)> {
    let mut operators = Operators::start(create_member_scenario(seed, 8))?;
    let members = [build_set(0..7), build_set(2..6), build_set(4..8)][seed as usize % 3];
    operators.simulation.change_members(members);
    Ok((operators, members))
}

fn wait_for_final_commit(simulation: &mut Simulation) -> TestResult {
    Ok(simulation.run_until("a founder executes the final commit", |simulation| {
        (0..4).any(|server| get_view(simulation, server).executed.unwrap().gc_round == Round(0))
    })?)
}

/// Restores commits, and returns whether `planned` ends at the only transition.
fn complete_change(operators: &mut Operators, planned: Option<Checkpoint>) -> TestResult<bool> {
    operators.restore_commits()?;
    let state = operators.simulation.get_checker().get_control_state();
    assert_eq!(state.get_configuration().number.0, 1);
    Ok(planned.is_some_and(|it| Some(it.log_size) == state.get_final_position()))
}

/// Fault case 19: during the key generation, at an uncertified final commit, and after the switch.
#[test]
fn a_resume_at_any_step_of_a_change_of_members_gives_one_transition() {
    let outcomes = run_seeds(48, |seed| {
        let (mut operators, members) = start_member_change(seed)?;
        let simulation = &mut operators.simulation;
        let max_delay_ms = if seed % 2 == 0 {
            simulation.run_until("the key generation starts", |it| {
                it.get_checker().get_control_state().get_key_generation().is_some()
            })?;
            2000
        } else {
            wait_for_final_commit(simulation)?;
            40
        };
        simulation
            .run_for(Duration::from_millis(operators.random.random_range(0..max_delay_ms)))?;
        let was_activated = simulation.get_members() == members;
        operators.stop_servers();
        let planned = operators.run_attempt(operators.servers)?;
        Ok((was_activated, planned.is_some(), complete_change(&mut operators, planned)?))
    });
    let outcomes: BTreeSet<_> = outcomes.into_iter().collect();
    // The plan ends before the final commit, at an uncertified one, and after a certified one.
    let expected = [(false, true, false), (false, true, true), (true, true, false)];
    assert!(outcomes.is_superset(&expected.into()), "{outcomes:?}");
}

/// Fault case 19: founder 0 has the only transition certificate. The others resume without it, and it
/// then gives that certificate to some of the next members before they meet the signers.
#[test]
fn a_resume_beside_a_withheld_transition_certificate_does_not_fork() {
    let outcomes = run_seeds(24, |seed| {
        let (mut operators, members) = start_member_change(seed)?;
        let (simulation, all) = (&mut operators.simulation, operators.servers);
        wait_for_final_commit(simulation)?;
        let is_certification = |message: &Message| {
            use ConsensusMessage::{Certificate, CheckpointAggregate, CheckpointShare};
            message.get_consensus_message().is_none_or(|it| {
                matches!(it, Certificate(_) | CheckpointAggregate { .. } | CheckpointShare { .. })
            })
        };
        let rule = LinkRule::new(all, all - build_set([0]), LinkEffect::Drop(1.0));
        let rule = simulation.add_rule(rule.with_selector(is_certification));
        simulation.run_until("a founder has the transition", |it| it.get_members() == members)?;
        operators.stop_servers();
        operators.simulation.run_for(Duration::from_secs(1))?;
        operators.simulation.remove_rule(rule);
        let planned = operators.run_attempt(build_set(1..4))?;
        let joiners = members - build_set(0..4);
        let count = operators.random.random_range(0..=joiners.len());
        let informed: ServerSet = joiners.iter().take(count).collect();
        operators.run_servers(informed | build_set([0]), Duration::from_secs(5))?;
        complete_change(&mut operators, planned)
    });
    assert!(outcomes.contains(&true), "no plan ends at the final position");
}
