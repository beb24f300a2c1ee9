//! `hosts change-members`. It runs the commands of an operator for each local member, and hosts
//! learn of the proposal through the log.

use super::{HostDirectory, get_descriptor_path, parse_agreed_time};
use crate::cluster::load::{Clock, Replacement};
use anyhow::{Context, Result, bail, ensure};
use rampart::cluster::{Cluster, ServerProcess, ServerRecord};
use rampart_client::ServerClient;
use rampart_types::api::{ProgressStatus, StageName};
use std::{process::Command, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub struct ChangeArguments {
    #[command(flatten)]
    directory: HostDirectory,
    /// The Unix time, in seconds, of the proposal [default: now].
    #[arg(long = "at", value_name = "UNIX_TIME", value_parser = parse_agreed_time)]
    at_unix_ms: Option<u64>,
    /// The running founder that proposes. It must not be replaced.
    #[arg(long, default_value_t = 0)]
    proposer: usize,
    /// Fails if the change is not in effect this long after the proposal.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    wait_seconds: u64,
}

/// The operator of one running founder.
struct Operator<'a> {
    server: &'a ServerRecord,
    has_voted: bool,
}

pub(super) fn change_members(arguments: ChangeArguments) -> Result<()> {
    let (cluster, layout) = arguments.directory.read_host(&[])?;
    let (replacements, proposer) = (layout.list_replacements(), arguments.proposer);
    ensure!(!replacements.is_empty(), "there is no joiner; use `hosts prepare --joiners-for`");
    ensure!(
        proposer < replacements[0].joiner.as_usize()
            && replacements.iter().all(|it| it.founder.as_usize() != proposer),
        "--proposer is {proposer}; expected a founder that is not replaced"
    );
    let clock = Clock::new(arguments.at_unix_ms.unwrap_or_else(Clock::get_unix_ms));
    std::thread::sleep(clock.compute_delay(0));
    let mut operators = Vec::new();
    for server in layout.list_local_founders().iter().map(|it| &cluster.servers[it.as_usize()]) {
        let has_voted = server.index.as_usize() == proposer;
        let operator = Operator { server, has_voted };
        if has_voted {
            operator.create_proposal(&cluster, &replacements)?;
        }
        if ServerProcess::find(&server.home)?.is_some() {
            operators.push(operator);
        }
    }
    let Some(first_operator) = operators.first() else {
        println!("No founder runs on this host");
        return Ok(());
    };
    let client = ServerClient::new(&first_operator.server.api_url)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut last_line = String::new();
    while clock.get_time() < 1000 * arguments.wait_seconds as i64 {
        let progress = runtime.block_on(fetch_progress(&client));
        let line = match &progress {
            Ok(progress) => format!("{}: {}", progress.stage, progress.reason),
            Err(error) => format!("{error:#}"),
        };
        if line != last_line {
            println!("{} ms: {line}", clock.get_time());
            last_line = line;
        }
        match progress {
            Ok(ProgressStatus { stage: StageName::Activated, .. }) => return Ok(()),
            Ok(ProgressStatus { stage: StageName::Void, .. }) => {
                bail!("the proposal is {last_line}")
            }
            Ok(ProgressStatus { stage: StageName::Voting, id, .. }) => {
                // A vote fails while its server is not `current` or lacks the proposal, and is repeated.
                for operator in operators.iter_mut().filter(|it| !it.has_voted) {
                    let result =
                        operator.run_command(["vote".into(), id.to_string(), "yes".into()]);
                    operator.has_voted = result.inspect_err(|error| println!("{error:#}")).is_ok();
                }
            }
            _ => {}
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    bail!("timed out after {} s: {last_line}", arguments.wait_seconds)
}

/// Returns the progress of the federation's only proposal.
async fn fetch_progress(client: &ServerClient) -> Result<ProgressStatus> {
    let proposal = client.get_proposals().await?.body.proposals.pop();
    Ok(proposal.context("there is no proposal")?.progress)
}

impl Operator<'_> {
    fn create_proposal(&self, cluster: &Cluster, replacements: &[Replacement]) -> Result<()> {
        let options = replacements.iter().map(|Replacement { founder, joiner }| {
            format!(
                "--replace=server-{founder}={}",
                get_descriptor_path(cluster, *joiner).display()
            )
        });
        self.run_command(["create".into()].into_iter().chain(options))
    }

    /// Runs this binary's copy of `rampart proposal` with `arguments`.
    fn run_command(&self, arguments: impl IntoIterator<Item = String>) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("proposal").args(arguments).arg("--home").arg(&self.server.home);
        let output = command.output().context("cannot run `proposal`")?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "server {}: {}", self.server.index, message.trim_end());
        Ok(())
    }
}
