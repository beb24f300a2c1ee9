//! The `search-attacks` command: an evolutionary search for the slowest run of the wide-area model.

use super::scenario::{choose, create_random};
use super::wide_area_command::format_latency;
use super::{LatencyReport, WideAreaArguments};
use crate::byzantine::Behaviour;
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

/// The number of attacks that are printed, and that the next generation mutates.
const SURVIVOR_COUNT: usize = 5;
const GENERATION_SIZE: usize = 16;
/// What refusing all events adds to an attack's score.
const REFUSAL_PENALTY: Duration = Duration::from_secs(20);

/// The arguments of `search-attacks`.
#[derive(clap::Args)]
pub struct SearchArguments {
    /// The number of model runs. The first ones try each behaviour alone.
    #[arg(long, default_value_t = 200)]
    runs: usize,
    /// The number of threads. The default is one for each core.
    #[arg(long, value_name = "J")]
    jobs: Option<usize>,
    /// Seeds the mutations.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The behaviours to combine, separated by commas [default: all].
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    behaviour: Vec<Behaviour>,
    /// The options of `simulate-wide-area` that all runs have in common.
    #[arg(last = true, value_name = "MODEL_OPTIONS")]
    model_options: Vec<String>,
}

/// One point of the search space.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Attack {
    behaviours: BTreeSet<Behaviour>,
    /// Selects the faulty servers, their victims and the variant of each behaviour.
    seed: u64,
    faulty_sites: &'static str,
    onset_round: u64,
    crashed_percent: u32,
    liar_load_factor: u32,
}

/// An attack with its report, or with the violation that ended its run.
type Outcome = (Attack, anyhow::Result<LatencyReport>);

impl Attack {
    fn new(behaviour: Behaviour, random: &mut ChaCha8Rng) -> Self {
        Self {
            behaviours: BTreeSet::from([behaviour]),
            seed: random.random_range(0..1000),
            faulty_sites: "ABCDE",
            onset_round: 24,
            crashed_percent: 0,
            liar_load_factor: 0,
        }
    }

    fn draw_mutation(&self, candidates: &[Behaviour], random: &mut ChaCha8Rng) -> Self {
        let mut attack = self.clone();
        match random.random_range(0..10) {
            0 | 1 => attack.seed = random.random_range(0..1000),
            2 | 3 => attack.faulty_sites = choose(random, &["ABCDE", "A", "BC", "CDE", "AE", "BD"]),
            4 => attack.onset_round = random.random_range(1..40),
            5 => attack.crashed_percent = choose(random, &[0, 5, 15, 25]),
            6 => attack.liar_load_factor = choose(random, &[0, 1, 2]),
            _ => {
                if attack.behaviours.len() > 1 && random.random_bool(0.3) {
                    let behaviours = Vec::from_iter(attack.behaviours.iter().copied());
                    attack.behaviours.remove(&choose(random, &behaviours));
                }
                attack.behaviours.insert(choose(random, candidates));
            }
        }
        attack
    }

    fn format_options(&self) -> String {
        let Self { seed, faulty_sites, onset_round, crashed_percent, liar_load_factor, .. } = self;
        let behaviours = Vec::from_iter(self.behaviours.iter().map(Behaviour::to_string)).join(",");
        format!(
            "--behaviour {behaviours} --seed {seed} --faulty-sites {faulty_sites} --onset-round \
             {onset_round} --crashed-percent {crashed_percent} --liar-load-factor {liar_load_factor}"
        )
    }
}

fn compute_refused_share(report: &LatencyReport) -> f64 {
    report.refused_count as f64
        / (report.refused_count as f64 + report.admitted_count as f64).max(1.0)
}

/// Returns the higher of p99.9 and the worst origin's p99, with a penalty for refusals.
fn compute_score((_, result): &Outcome) -> Duration {
    result.as_ref().map_or(Duration::MAX, |report| {
        let latency = report.quantiles[2].max(report.worst_server_p99);
        latency.saturating_add(REFUSAL_PENALTY.mul_f64(compute_refused_share(report)))
    })
}

fn format_outcome((attack, result): &Outcome) -> String {
    let result = match result {
        Ok(report) => format!(
            "p99.9 {}, worst origin's p99 {}, {:.1}% refused",
            format_latency(report.quantiles[2]),
            format_latency(report.worst_server_p99),
            100.0 * compute_refused_share(report)
        ),
        Err(error) => format!("{error:#}"),
    };
    format!("{}: {result}", attack.format_options())
}

/// Returns the worst outcomes that have no behaviour in common, so that the variants of one attack
/// do not displace all others.
fn select_survivors(outcomes: &[Outcome]) -> Vec<&Outcome> {
    let mut survivors = Vec::from_iter(outcomes);
    survivors.sort_by_key(|outcome| Reverse(compute_score(outcome)));
    let mut used_behaviours = BTreeSet::new();
    survivors.retain(|(attack, _)| {
        let is_new = attack.behaviours.is_disjoint(&used_behaviours);
        used_behaviours.extend(attack.behaviours.iter().filter(|_| is_new));
        is_new
    });
    survivors.truncate(SURVIVOR_COUNT);
    survivors
}

/// Mutates the survivors, and combines the behaviours of two in every fourth attack.
fn draw_generation(
    outcomes: &[Outcome],
    candidates: &[Behaviour],
    random: &mut ChaCha8Rng,
) -> Vec<Attack> {
    let (survivors, mut generation) = (select_survivors(outcomes), BTreeSet::new());
    while generation.len() < GENERATION_SIZE {
        let mut attack = choose(random, &survivors).0.draw_mutation(candidates, random);
        if random.random_bool(0.25) {
            attack.behaviours.extend(&choose(random, &survivors).0.behaviours);
        }
        if outcomes.iter().all(|(earlier, _)| *earlier != attack) {
            generation.insert(attack);
        }
    }
    generation.into_iter().collect()
}

/// Prints each run on standard error, and then the worst attacks. Fails if a run breaks a promise.
pub fn run_search(arguments: SearchArguments) -> anyhow::Result<()> {
    let model_options = arguments.model_options.join(" ");
    WideAreaArguments::parse_options(&model_options)?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.jobs.unwrap_or(0)).build()?;
    let run_attack = |attack: Attack| {
        let options = format!("{model_options} {}", attack.format_options());
        let outcome = (
            attack,
            WideAreaArguments::parse_options(&options).and_then(|it| it.run_measurement()),
        );
        eprintln!("{}", format_outcome(&outcome));
        outcome
    };
    let (random, mut outcomes) = (&mut create_random(arguments.seed, 0), Vec::new());
    let candidates = match &arguments.behaviour[..] {
        [] => Behaviour::list_concrete(),
        selected => selected,
    };
    let behaviours = candidates.iter().copied().filter(|it| !it.is_modifier());
    let mut generation: Vec<_> =
        behaviours.map(|behaviour| Attack::new(behaviour, random)).collect();
    anyhow::ensure!(
        !generation.is_empty(),
        "--behaviour names only modifiers; expected one that acts alone"
    );
    generation.shuffle(random);
    while outcomes.len() < arguments.runs {
        generation.truncate(arguments.runs - outcomes.len());
        pool.install(|| {
            outcomes.par_extend(generation.into_par_iter().with_max_len(1).map(run_attack))
        });
        generation = draw_generation(&outcomes, candidates, random);
    }
    select_survivors(&outcomes)
        .into_iter()
        .for_each(|outcome| println!("{}", format_outcome(outcome)));
    let failure_count = outcomes.iter().filter(|(_, result)| result.is_err()).count();
    anyhow::ensure!(failure_count == 0, "{failure_count} runs failed");
    Ok(())
}
