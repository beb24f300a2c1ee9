//! Creating plans: `rampart genesis plan`, `retry`, `check-accounts` and `calibrate`.

use super::{
    account_csv::{TableSummary, read_accounts},
    directory::CeremonyDirectory,
    report::{describe_faults, describe_plan, list_faults},
};
use crate::{
    cluster::{calibrate_day_iterations, override_parameters, parse_setting},
    output::Output,
};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use rampart_server::{files, generate_seed};
use rampart_storage::encode_account_file;
use rampart_types::{
    Digest, GENESIS_VERSION, ImportedAccounts, Parameters,
    crypto::ceremony::{Ceremony, CeremonyError, Descriptor, Plan, Signed},
};
use serde::Serialize;
use serde_json::json;
use std::{
    path::{Path, PathBuf},
    time::Duration,
};

/// Ordinary processors differ about fourfold in SHA-256 speed, and a quorum must finish in a day.
const SLOWDOWN_ALLOWANCE: u32 = 4;

/// The length of a day.
#[derive(Args)]
pub struct DayArguments {
    /// The minimum length of a day
    #[arg(
        long,
        default_value_t = Parameters::default().day_min_duration_ms / 1000,
        value_parser = clap::value_parser!(u64).range(1..=365 * 86_400),
    )]
    day_seconds: u64,
}

/// The arguments of `rampart genesis plan`.
#[derive(Args)]
pub struct PlanArguments {
    /// The ceremony directory to create
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Each operator's descriptor.json. Their order gives the server indexes
    #[arg(required = true, value_name = "DESCRIPTOR_FILE")]
    descriptors: Vec<PathBuf>,
    /// Import existing accounts from a table with the columns account_key and age_days
    #[arg(long, value_name = "CSV_FILE")]
    accounts: Option<PathBuf>,
    #[command(flatten)]
    day: DayArguments,
    /// Sequential SHA-256 steps in a day proof [default: the result of `genesis calibrate`]
    #[arg(long)]
    day_iterations: Option<u64>,
    /// Set a genesis parameter; may be repeated
    #[arg(long = "parameter", value_name = "KEY=VALUE", value_parser = parse_setting)]
    parameter_overrides: Vec<(String, toml::Value)>,
}

/// The arguments of `rampart genesis retry`.
#[derive(Args)]
pub struct RetryArguments {
    /// The directory of the failed ceremony
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The ceremony directory to create
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    /// Exclude only the participants that cheated
    #[arg(long)]
    keep_absent: bool,
    /// Exclude the absent participants even if they are a third or more. First confirm with each
    /// that no relay has withheld its files
    #[arg(long, conflicts_with = "keep_absent")]
    exclude_all_absent: bool,
}

/// The result of an import, as the commands print it.
#[derive(Serialize)]
struct AccountImport {
    #[serde(flatten)]
    accounts: ImportedAccounts,
    #[serde(flatten)]
    summary: TableSummary,
}

impl DayArguments {
    fn calibrate_iterations(&self) -> u64 {
        calibrate_day_iterations(Duration::from_secs(self.day_seconds) / SLOWDOWN_ALLOWANCE)
    }
}

pub(super) fn run_plan(arguments: PlanArguments, output: Output) -> Result<()> {
    let participants =
        arguments.descriptors.iter().map(|path| read_descriptor(path)).collect::<Result<_>>()?;
    let parameters = Parameters {
        day_min_duration_ms: arguments.day.day_seconds * 1000,
        day_iterations: (arguments.day_iterations)
            .unwrap_or_else(|| arguments.day.calibrate_iterations()),
        ..Parameters::default()
    };
    let parameters = override_parameters(&parameters, arguments.parameter_overrides)?.to_map();
    let (account_file, import) =
        arguments.accounts.as_deref().map(import_accounts).transpose()?.unzip();
    let accounts = import.as_ref().map(|import| import.accounts.clone());
    let summary_text = import.as_ref().map(|import| format!("{}\n", import.summary));
    let nonce = Digest(generate_seed()?);
    let plan = Plan { version: GENESIS_VERSION, nonce, parameters, accounts, participants };
    let ceremony = Ceremony::new(plan)?;
    ceremony.get_parameters().check_founding(ceremony.get_committee().get_size())?;
    let directory = CeremonyDirectory::create(arguments.directory, ceremony, account_file)?;
    let ceremony = &directory.ceremony;
    output.print_result(
        &json!({
            "plan_id": ceremony.get_id(),
            "participant_count": ceremony.get_committee().get_size(),
            "accounts": import,
        }),
        summary_text.unwrap_or_default() + &describe_next_step(&directory),
    )
}

pub(super) fn run_retry(arguments: RetryArguments, output: Output) -> Result<()> {
    let failed = CeremonyDirectory::open(arguments.directory)?;
    let ceremony = &failed.ceremony;
    ceremony.verify_descriptors()?;
    let mut faults = match failed.check_outcome() {
        Ok(_) => bail!("the ceremony is complete; each operator can run `rampart genesis finish`"),
        Err(CeremonyError::Faults(faults)) => faults,
        Err(error) => return Err(error.into()),
    };
    faults.retain(|_, fault| !(arguments.keep_absent && fault.is_absence()));
    ensure!(
        faults.len() < ceremony.get_committee().get_size(),
        "no participant would remain:\n{}",
        describe_faults(ceremony, &faults)
    );
    let absent_count = faults.values().filter(|fault| fault.is_absence()).count();
    let max_faulty = ceremony.get_committee().get_max_faulty();
    ensure!(
        absent_count <= max_faulty || arguments.exclude_all_absent,
        "{absent_count} participants are absent, but at most {max_faulty} may be faulty, so honest \
         ones would lose their seats:\n{}\nGet their files from them directly. If they confirm \
         that they withdraw, add --exclude-all-absent",
        describe_faults(ceremony, &faults)
    );
    let next = Ceremony::new(ceremony.build_next_plan(&faults.keys().copied().collect()))?;
    let next =
        CeremonyDirectory::create(arguments.output_directory, next, failed.read_accounts()?)?;
    output.print_result(
        &json!({
            "plan_id": next.ceremony.get_id(),
            "participant_count": next.ceremony.get_committee().get_size(),
            "excluded": list_faults(ceremony, &faults),
        }),
        format_args!(
            "Excluded: {}\n{}\n{}",
            faults.len(),
            describe_faults(ceremony, &faults),
            describe_next_step(&next)
        ),
    )
}

pub(super) fn run_check_accounts(path: &Path, output: Output) -> Result<()> {
    let (_, import) = import_accounts(path)?;
    let AccountImport { accounts, summary } = &import;
    let text = format!("{summary}\nAccounts: {}, with digest {}", accounts.count, accounts.digest);
    output.print_result(&import, text)
}

pub(super) fn run_calibrate(arguments: DayArguments, output: Output) -> Result<()> {
    let day_iterations = arguments.calibrate_iterations();
    output.print_result(
        &json!({ "day_iterations": day_iterations }),
        format_args!(
            "day_iterations = {day_iterations}\nOne core of this machine computes that chain in \
             1/{SLOWDOWN_ALLOWANCE} of a day of {} s.",
            arguments.day_seconds
        ),
    )
}

/// Reads a descriptor and verifies its signatures.
pub(crate) fn read_descriptor(path: &Path) -> Result<Signed<Descriptor>> {
    let descriptor: Signed<Descriptor> = files::read_json(path, "descriptor")?;
    descriptor.validate().with_context(|| format!("{} is invalid", path.display()))?;
    Ok(descriptor)
}

fn import_accounts(path: &Path) -> Result<(Bytes, AccountImport)> {
    let import = || {
        let table = read_accounts(std::fs::File::open(path)?)?;
        let (account_file, accounts) = encode_account_file(table.accounts)?;
        anyhow::Ok((account_file, AccountImport { accounts, summary: table.summary }))
    };
    import().with_context(|| format!("cannot import accounts from {}", path.display()))
}

fn describe_next_step(directory: &CeremonyDirectory) -> String {
    format!(
        "{}\nPublish {}. Each operator then runs `rampart genesis deal`.",
        describe_plan(&directory.ceremony),
        directory.path.display()
    )
}
