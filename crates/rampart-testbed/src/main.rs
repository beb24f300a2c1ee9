//! The `rampart-testbed` command line.

use clap::{Parser, Subcommand};
use rampart::output::{Output, parse_arguments, print_diagnostic};
use rampart::proposal::{ProposalCommand, run_proposal_command};
use rampart_server::{Extensions, Home, run_server};
use rampart_testbed::cluster::{bench, hosts, receipts, scenario};
use rampart_testbed::{byzantine, opaque, simulator};
use std::{path::PathBuf, process::ExitCode};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load generator, fault scenarios, history checker, simulator and lying servers for Rampart.
#[derive(Parser)]
#[command(version = rampart_server::get_version())]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Puts open-loop load on a running cluster, and checks every answer.
    Bench(Box<bench::BenchArguments>),
    /// Runs load and a fault schedule on real processes, and checks the promises.
    Scenario(scenario::ScenarioArguments),
    /// Runs a cluster and its load on several hosts.
    #[command(subcommand)]
    Hosts(hosts::HostsCommand),
    /// Reads the whole log with only the genesis file, and checks saved receipts against it.
    VerifyReceipts(receipts::VerifyArguments),
    /// Runs seeded simulations of whole federations under faults, and checks every promise.
    Simulate(simulator::SimulateArguments),
    /// Simulates a federation on five continents, and prints its latency.
    SimulateWideArea(simulator::WideAreaArguments),
    /// Searches the wide-area model for the attacks with the highest latency.
    SearchAttacks(simulator::SearchArguments),
    /// Runs one server that lies, in place of `rampart run`.
    Liar(byzantine::LiarArguments),
    /// Runs one honest server, as `rampart run` does.
    #[command(hide = true)]
    Run {
        #[arg(long)]
        home: PathBuf,
        /// Accepts unsigned events, for `bench --opaque`.
        #[arg(long)]
        opaque: bool,
    },
    /// Acts as `rampart proposal` does.
    #[command(hide = true, subcommand)]
    Proposal(ProposalCommand),
}

fn main() -> ExitCode {
    match run_command(parse_arguments::<Arguments>(Output { is_json: false }).command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            print_diagnostic(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Bench(arguments) => bench::run_bench(*arguments),
        Command::Scenario(arguments) => scenario::run_scenario(arguments),
        Command::Hosts(command) => hosts::run_hosts(command),
        Command::VerifyReceipts(arguments) => receipts::verify_receipts(arguments),
        Command::Simulate(arguments) => simulator::run_simulate(arguments),
        Command::SimulateWideArea(arguments) => simulator::run_wide_area(arguments),
        Command::SearchAttacks(arguments) => simulator::run_search(arguments),
        Command::Liar(arguments) => byzantine::run_liar(arguments),
        Command::Run { home, opaque: true } => opaque::run_opaque_server(&Home::new(home)),
        Command::Run { home, opaque: false } => run_server(&Home::new(home), Extensions::default()),
        Command::Proposal(command) => tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(run_proposal_command(command, Output { is_json: false })),
    }
}
