//! The steps that need an operator's keys: `rampart genesis deal`, `review` and `finish`.

use super::{
    directory::{CeremonyDirectory, DEALINGS, REVIEWS},
    init::{read_operator_secrets, select_listen_address},
    report::{describe_plan, explain_error},
};
use crate::{cluster::calibrate_day_iterations, output::Output};
use anyhow::{Context, Result, ensure};
use clap::Args;
use rampart_server::{Config, Home, files};
use rampart_storage::atomic_file::replace_file;
use rampart_types::{
    Federation, ServerIndex,
    crypto::{
        OperatorSecrets, ServerSecrets, ServerSigner,
        ceremony::{Review, Signed},
    },
};
use serde_json::json;
use std::{path::PathBuf, time::Duration};

/// The arguments of the steps that every operator runs.
#[derive(Args)]
pub struct OperatorArguments {
    /// The directory that `rampart init` created
    #[arg(long)]
    home: PathBuf,
    /// The ceremony directory, with the files that the others have published
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

/// One operator's keys and its copy of the ceremony directory.
struct Participant {
    home: Home,
    secrets: OperatorSecrets,
    directory: CeremonyDirectory,
    index: ServerIndex,
}

pub(super) fn run_deal(arguments: OperatorArguments, output: Output) -> Result<()> {
    let Participant { secrets, directory, index, .. } = Participant::open(arguments)?;
    let ceremony = &directory.ceremony;
    let parameters = ceremony.get_parameters();
    parameters
        .check_founding(ceremony.get_committee().get_size())
        .context("the plan is harmful")?;
    directory.parse_peer_addresses()?;
    directory.read_accounts()?;
    let path = directory.publish_message(DEALINGS, index, &ceremony.deal(&secrets)?)?;

    let daily_steps =
        calibrate_day_iterations(Duration::from_millis(parameters.day_min_duration_ms));
    let chain_percent = 100.0 * parameters.day_iterations as f64 / daily_steps as f64;
    output.print_result(
        &json!({ "plan_id": ceremony.get_id(), "server_index": index, "file": path }),
        format_args!(
            "{}\nThis machine computes the day's chain in {chain_percent:.0}% of a day.\n\
             Publish {}. Once all dealings are published, run `rampart genesis review`.",
            describe_plan(ceremony),
            path.display()
        ),
    )
}

pub(super) fn run_review(arguments: OperatorArguments, output: Output) -> Result<()> {
    let participant = Participant::open(arguments)?;
    let Participant { secrets, directory, index, .. } = &participant;
    let ceremony = &directory.ceremony;
    let dealings = directory.check_dealings().map_err(|error| explain_error(ceremony, error))?;
    let review = dealings.review(secrets)?;
    participant.record_review(&review)?;
    let path = directory.publish_message(REVIEWS, *index, &review)?;

    let complaints = review.content.complaints.iter();
    let accused: Vec<_> =
        complaints.map(|complaint| &ceremony.get_descriptor(complaint.dealer).name).collect();
    let (verdict, next_command) = match accused.is_empty() {
        true => ("Your shares are valid.".to_owned(), "finish"),
        false => (format!("The review proves that {accused:?} dealt you invalid shares."), "retry"),
    };
    output.print_result(
        &json!({ "plan_id": ceremony.get_id(), "file": path, "accused": accused }),
        format_args!(
            "{verdict}\nPublish {}. Once all reviews are published, run `rampart genesis {next_command}`.",
            path.display()
        ),
    )
}

pub(super) fn run_finish(arguments: OperatorArguments, output: Output) -> Result<()> {
    let participant = Participant::open(arguments)?;
    let Participant { home, secrets, directory, index } = &participant;
    let outcome =
        directory.check_outcome().map_err(|error| explain_error(&directory.ceremony, error))?;
    participant
        .install_federation(&outcome.federation, &outcome.derive_server_secrets(secrets)?)?;
    let (id, genesis_path) = (outcome.federation.id, home.get_genesis_path());
    output.print_result(
        &json!({ "federation_id": id, "server_index": index, "genesis": genesis_path }),
        format_args!(
            "Federation ID: {id}\nThis is server {index}. Start it with `rampart run --home {}`.",
            home.get_directory().display()
        ),
    )
}

impl Participant {
    fn open(arguments: OperatorArguments) -> Result<Self> {
        let home = Home::new(arguments.home);
        let secrets = read_operator_secrets(&home)?;
        let directory = CeremonyDirectory::open(arguments.directory)?;
        let index = directory.ceremony.find_participant(&secrets)?;
        Ok(Self { home, secrets, directory, index })
    }

    /// Stores the first review of this plan durably, and refuses any different one.
    fn record_review(&self, review: &Signed<Review>) -> Result<()> {
        let file_name = format!("review-{}.json", self.directory.ceremony.get_id());
        let path = self.home.get_keys_directory().join(file_name);
        if !path.exists() {
            return files::create_secret_file(&path, &serde_json::to_vec(review)?);
        }
        ensure!(
            files::read_json::<Signed<Review>>(&path, "review")? == *review,
            "a dealing has changed since this home reviewed the plan. Publish that review, {}, \
             as {REVIEWS}/{}.json: it proves which dealer cheated",
            path.display(),
            self.index
        );
        Ok(())
    }

    /// Writes the genesis file last, so that an interrupted installation can be repeated. A
    /// later call restores the files that are lost.
    fn install_federation(&self, federation: &Federation, secrets: &ServerSecrets) -> Result<()> {
        let (home, directory) = (&self.home, &self.directory);
        let is_installed = home.get_genesis_path().exists();
        if is_installed {
            let installed_id = home.read_federation()?.id;
            ensure!(
                installed_id == federation.id,
                "{} already belongs to federation {installed_id}",
                home.get_directory().display()
            );
        }
        let accounts_path = home.get_accounts_path();
        if (!is_installed || home.open_accounts(federation).is_err())
            && let Some(bytes) = directory.read_accounts()?
        {
            replace_file(&accounts_path, &bytes[..])
                .with_context(|| format!("cannot write {}", accounts_path.display()))?;
        }
        let peers = directory.parse_peer_addresses()?;
        if !home.get_config_path().exists() {
            let peer_listen_address = select_listen_address(&peers[self.index.as_usize()]);
            home.write_config(&Config { peers, peer_listen_address, ..Config::default() })?;
        } else if !is_installed {
            home.write_config(&Config { peers, ..home.read_config()? })?;
        }
        if !home.get_secrets_path().exists() {
            home.write_secrets(secrets)?;
        }
        ServerSigner::new(federation, &home.read_secrets()?).with_context(|| {
            format!("{} belongs to another federation", home.get_secrets_path().display())
        })?;
        if is_installed { Ok(()) } else { home.write_genesis(&federation.genesis) }
    }
}
