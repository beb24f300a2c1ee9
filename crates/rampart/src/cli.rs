//! Argument parsing and dispatch.

use crate::ceremony;
use crate::commands::{
    audit, cluster, confirm_intact, demo, erase, erasure, keygen, member, migrate, present,
    proposal, sign, status, storage, submit, tail, verify,
};
use crate::output::{Output, parse_arguments};
use crate::resume;
use crate::signal::schedule_exit;
use anyhow::{Result, anyhow};
use clap::{Parser, Subcommand};
use rampart_server::{Extensions, Home, run_server};
use std::{path::PathBuf, process::ExitCode};

const ERROR_OUTPUT_TIMEOUT_SECONDS: u32 = 3;
/// Tokio reports a failed thread start only by this panic, which a release build cannot catch.
const THREAD_START_PANIC_PREFIX: &str = "OS can't spawn worker thread";

/// Asynchronous, leaderless, Byzantine fault-tolerant ordering of signed events.
#[derive(Parser)]
#[command(name = "rampart", version = rampart_server::get_version())]
struct Arguments {
    /// Print one JSON object on stdout
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show an account's first days on a temporary cluster
    Demo,
    /// Start and stop a development federation on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Create an operator's home, keys and public descriptor, or a mirror's home
    Init(ceremony::InitArguments),
    /// Found a federation with other operators
    #[command(subcommand)]
    Genesis(ceremony::GenesisCommand),
    /// Propose changes of members and parameters, and vote on them
    #[command(subcommand)]
    Proposal(proposal::ProposalCommand),
    /// List the members, and announce this member's address
    #[command(subcommand)]
    Member(member::MemberCommand),
    /// Continue the log in a new epoch, after an upgrade from 0.1.0 or more than f lost disks
    #[command(subcommand)]
    Resume(resume::ResumeCommand),
    /// Run one server in the foreground
    Run {
        /// The directory of config.toml, genesis.json, keys/ and data/
        #[arg(long)]
        home: PathBuf,
    },
    /// State that a moved or upgraded data/ is no backup. On a backup, this can void receipts
    ConfirmIntact(confirm_intact::ConfirmIntactArguments),
    /// Convert the data/ of an earlier release ahead of the first start, which otherwise does it
    Migrate(migrate::MigrateArguments),
    /// Remove the bodies of events from one server
    Erase(erase::EraseArguments),
    /// Order the erasure of bodies on all servers, and list the orders
    #[command(subcommand)]
    Erasure(erasure::ErasureCommand),
    /// Make an account key
    Keygen(keygen::KeygenArguments),
    /// Print a signed event as JSON
    Sign(sign::SignArguments),
    /// Submit an event and print its receipt; exit with 0 if saved, 3 if refused, 4 if unknown
    Submit(submit::SubmitArguments),
    /// Check a receipt offline
    Verify(verify::VerifyArguments),
    /// Show receipts to a server, which halts if its log contradicts one; exit with 3 if void, 4 if pending
    Present(present::PresentArguments),
    /// Print a server's status
    Status(status::StatusArguments),
    /// Print the verified feed; with --json, as JSON Lines
    Tail(tail::TailArguments),
    /// Check a whole stored log: tree, certificates, signatures, verdicts and day proofs
    Audit(audit::AuditArguments),
    /// Show a server's disk use, restore shards, and verify an export
    #[command(subcommand)]
    Storage(storage::StorageCommand),
}

/// Runs the command in this process's arguments and returns its exit code.
pub fn run_command_line() -> ExitCode {
    let is_json = std::env::args_os().any(|argument| argument == "--json");
    let arguments: Arguments = parse_arguments(Output { is_json });
    let output = Output { is_json: arguments.json };
    run_command(arguments.command, output).unwrap_or_else(|error| output.report_error(&error))
}

/// Runs a server. A failure ends the process even if its error cannot be written, because the
/// server's signal handlers no longer do.
fn run_daemon(home: &Home, output: Output) -> Result<()> {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| match info.payload_as_str() {
        Some(message) if message.starts_with(THREAD_START_PANIC_PREFIX) => {
            schedule_exit(ERROR_OUTPUT_TIMEOUT_SECONDS);
            output.report_error(&anyhow!("cannot start the asynchronous runtime: {message}"));
            std::process::exit(1)
        }
        _ => default_hook(info),
    }));
    run_server(home, Extensions::default())
        .inspect_err(|_| schedule_exit(ERROR_OUTPUT_TIMEOUT_SECONDS))
}

fn run_command(command: Command, output: Output) -> Result<ExitCode> {
    match command {
        Command::Demo => block_on(demo::run_demo(output))?,
        Command::Cluster(command) => block_on(cluster::run_cluster_command(command, output))?,
        Command::Init(arguments) => ceremony::run_init(arguments, output)?,
        Command::Genesis(command) => ceremony::run_genesis(command, output)?,
        Command::Proposal(command) => block_on(proposal::run_proposal_command(command, output))?,
        Command::Member(command) => block_on(member::run_member_command(command, output))?,
        Command::Resume(command) => resume::run_resume(command, output)?,
        Command::Run { home } => run_daemon(&Home::new(home), output)?,
        Command::ConfirmIntact(arguments) => confirm_intact::run_confirm_intact(arguments, output)?,
        Command::Migrate(arguments) => migrate::run_migrate(arguments, output)?,
        Command::Erase(arguments) => erase::run_erase(arguments, output)?,
        Command::Erasure(command) => block_on(erasure::run_erasure_command(command, output))?,
        Command::Keygen(arguments) => keygen::run_keygen(&arguments, output)?,
        Command::Sign(arguments) => block_on(sign::run_sign(arguments))?,
        Command::Submit(arguments) => return block_on(submit::run_submit(arguments, output)),
        Command::Verify(arguments) => verify::run_verify(&arguments, output)?,
        Command::Present(arguments) => return block_on(present::run_present(arguments, output)),
        Command::Status(arguments) => block_on(status::run_status(&arguments, output))?,
        Command::Tail(arguments) => return block_on(tail::run_tail(&arguments, output)),
        Command::Audit(arguments) => audit::run_audit(arguments, output)?,
        Command::Storage(command) => storage::run_storage(command, output)?,
    }
    Ok(ExitCode::SUCCESS)
}

pub(crate) fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    // Dropping the runtime would wait for DNS lookups, which cannot be cancelled.
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{sync::mpsc, time::Duration};

    #[test]
    fn a_command_returns_while_a_blocking_task_runs() {
        let (sender, receiver) = mpsc::sync_channel(0);
        let receive_twice =
            move || [(); 2].map(|()| receiver.recv_timeout(Duration::from_secs(60)));
        let command = async {
            tokio::task::spawn_blocking(receive_twice);
            Ok(sender.send(())?)
        };
        block_on(command).unwrap();
        sender.send(()).expect("the task is still running");
    }
}
