//! The `simulate` command: many seeds on all cores.

use super::{PlantedBug, RunSummary, Scenario, run_scenario};
use anyhow::{Context as _, ensure};
use rampart_types::{Committee, MAX_SERVER_COUNT};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{cell::Cell, ops::Range, time::Duration, time::Instant};

thread_local! {
    /// The seed that this thread runs, for the panic message.
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The arguments of `simulate`.
#[derive(clap::Args)]
pub struct SimulateArguments {
    /// One seed, or the seeds from A up to but excluding B.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// The committee size. By default each seed draws one from 4 to 31.
    #[arg(long, value_name = "N", value_parser = parse_committee)]
    servers: Option<Committee>,
    /// Draws separate settings for each server, and requires progress while load and faults continue.
    #[arg(long)]
    sustained: bool,
    /// Adds random proposals, votes, requests and announcements to the load.
    #[arg(long)]
    control_events: bool,
    /// Change parameters during each run, which replaces the DAG
    #[arg(long)]
    switches: bool,
    /// Draws small segments, which the members seal.
    #[arg(long)]
    small_segments: bool,
    /// Draws small segments, which every server prunes as early as it may.
    #[arg(long, conflicts_with = "small_segments")]
    pruning: bool,
    /// Draws an erasure policy, and adds orders to the load.
    #[arg(long)]
    orders: bool,
    /// Ends the faults with random attempts of a resume.
    #[arg(long, conflicts_with = "sustained")]
    resumes: bool,
    /// Activates the latest protocol version in every run, and changes no other draw.
    #[arg(long, conflicts_with = "sustained")]
    latest_version: bool,
    /// Keeps the rules of an upgraded federation, and draws no feature. Otherwise half of the seeds draw
    /// the rules of a new one, and without an option that selects a feature, each seed draws its own.
    #[arg(long)]
    upgraded: bool,
    /// Add, remove and replace members and rotate keys during each run
    #[arg(long, conflicts_with_all = ["sustained", "control_events", "switches"])]
    member_changes: bool,
    /// Repeats the timeout of a run that shows the known issue seed-08 or erase-04, and lists its seed.
    #[arg(long)]
    allow_known_issues: bool,
    /// The number of threads. The default is one for each core.
    #[arg(long, value_name = "J")]
    jobs: Option<usize>,
    /// Prints each scenario, and every fault, message and commit, on one thread.
    #[arg(long)]
    trace: bool,
    /// Skips the remaining seeds after this many have failed.
    #[arg(long, value_name = "K", default_value_t = 20)]
    max_failures: usize,
    /// Adds a defect to the simulated servers, which some seeds must detect.
    #[arg(long)]
    planted_bug: Option<PlantedBug>,
}

impl SimulateArguments {
    fn draw_scenario(&self, seed: u64) -> Scenario {
        type Modifier = (bool, fn(Scenario) -> Scenario);
        let selects_storage =
            self.upgraded || self.small_segments || self.pruning || self.sustained;
        let selects_feature = self.switches
            || self.member_changes
            || self.control_events
            || self.orders
            || self.resumes;
        let modifiers: [Modifier; 10] = [
            (self.small_segments, Scenario::with_small_segments),
            (self.pruning, Scenario::with_pruning),
            (!selects_storage && selects_feature, Scenario::with_drawn_storage),
            (!selects_storage && !selects_feature, Scenario::with_drawn_features),
            (self.switches, Scenario::with_switches),
            (self.member_changes, Scenario::with_member_changes),
            (self.control_events, Scenario::with_control_events),
            (self.orders, Scenario::with_orders),
            (self.resumes, Scenario::with_resumes),
            (self.latest_version, Scenario::with_latest_version),
        ];
        let draw = if self.sustained { Scenario::draw_sustained } else { Scenario::draw };
        let scenario = Scenario {
            planted_bug: self.planted_bug,
            allows_known_issues: self.allow_known_issues,
            ..draw(seed, self.servers)
        };
        let selected = modifiers.into_iter().filter(|(is_selected, _)| *is_selected);
        selected.fold(scenario, |scenario, (_, modify)| modify(scenario))
    }
}

/// A run that kept every promise.
struct PassedRun {
    seed: u64,
    server_count: usize,
    features: Vec<&'static str>,
    elapsed: Duration,
    summary: RunSummary,
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse::<u64>().map(|seed| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "the range is empty; expected A < B");
    Ok(seeds)
}

pub(super) fn parse_committee(text: &str) -> anyhow::Result<Committee> {
    let committee = Committee::new(text.parse()?).filter(|committee| committee.get_size() >= 4);
    committee.with_context(|| format!("expected 4 to {MAX_SERVER_COUNT} servers"))
}

/// Runs the seeds, prints each failure and a summary, and fails if any seed does.
pub fn run_simulate(arguments: SimulateArguments) -> anyhow::Result<()> {
    if arguments.trace {
        let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE);
        subscriber.without_time().with_ansi(false).with_target(false).init();
    }
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        CURRENT_SEED.get().into_iter().for_each(|seed| eprintln!("seed {seed} panicked"));
        print_panic(information);
    }));
    let thread_count = if arguments.trace { 1 } else { arguments.jobs.unwrap_or(0) };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let (started_at, failure_count) = (Instant::now(), AtomicUsize::new(0));
    let progress = indicatif::ProgressBar::new(arguments.seeds.end - arguments.seeds.start);
    let run_seed = |seed| {
        CURRENT_SEED.set(Some(seed));
        let scenario = arguments.draw_scenario(seed);
        tracing::info!("{scenario:#?}");
        let (server_count, mut features) =
            (scenario.committee.get_size(), scenario.list_features());
        let run_started_at = Instant::now();
        let result = run_scenario(scenario).inspect_err(|violation| {
            failure_count.fetch_add(1, Ordering::Relaxed);
            progress.suspend(|| {
                println!("seed {seed} ({server_count} servers, {features:?}): {violation}")
            });
        });
        progress.inc(1);
        let summary = result.ok()?;
        features.extend((summary.follower_entry_count > 0).then_some("followers"));
        features
            .extend((summary.checkpoint.commit_index.get_epoch().0 > 0).then_some("later epoch"));
        Some(PassedRun { seed, server_count, features, elapsed: run_started_at.elapsed(), summary })
    };
    let seeds = arguments.seeds.clone();
    let seeds =
        seeds.take_while(|_| failure_count.load(Ordering::Relaxed) < arguments.max_failures);
    let runs: Vec<_> = pool.install(|| seeds.par_bridge().filter_map(run_seed).collect());
    progress.finish_and_clear();
    println!("{} runs passed in {:.1?}", runs.len(), started_at.elapsed());
    print_totals(&runs);
    let failure_count = failure_count.into_inner();
    ensure!(failure_count == 0, "{failure_count} seeds failed");
    Ok(())
}

/// Prints totals over the passed runs.
fn print_totals(runs: &[PassedRun]) {
    let mut run_counts = BTreeMap::<usize, usize>::new();
    let mut feature_counts = BTreeMap::<&str, usize>::new();
    for run in runs {
        *run_counts.entry(run.server_count).or_default() += 1;
        run.features.iter().for_each(|name| *feature_counts.entry(name).or_default() += 1);
    }
    let sum = |get_value: fn(&RunSummary) -> u64| {
        runs.iter().map(|run| get_value(&run.summary)).sum::<u64>()
    };
    println!("runs by committee size: {run_counts:?}");
    println!("runs by feature: {feature_counts:?}");
    for PassedRun { seed, summary, .. } in runs {
        for issue in &summary.known_issues {
            println!("seed {seed} shows {issue}, and fails without --allow-known-issues");
        }
    }
    println!(
        "{} actions, {} rounds, {} commits, {} entries, {} days, {} changes",
        sum(|run| run.action_count),
        sum(|run| run.round.0),
        sum(|run| run.checkpoint.commit_index.0
            - run.checkpoint.commit_index.get_epoch().get_start_index().0),
        sum(|run| run.checkpoint.log_size.0),
        sum(|run| run.checkpoint.day.0.into()),
        sum(|run| run.configuration_number.0.into()),
    );
    if let Some(PassedRun { seed, summary, .. }) =
        runs.iter().max_by_key(|run| (run.summary.convergence_duration, run.seed))
    {
        let duration = summary.convergence_duration;
        println!("slowest convergence: {duration:.1?} of simulated time, seed {seed}");
    }
    if let Some(PassedRun { seed, elapsed, features, .. }) =
        runs.iter().max_by_key(|run| run.elapsed)
    {
        println!("longest run: {elapsed:.1?} of real time, seed {seed} with {features:?}");
    }
}
