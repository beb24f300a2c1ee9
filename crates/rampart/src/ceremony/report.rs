//! The commands that need no secret (`rampart genesis status` and `verify`), and their texts.

use super::directory::{CeremonyDirectory, write_public_json};
use crate::{cluster::read_federation, output::Output};
use anyhow::{Context, Result, anyhow};
use clap::Args;
use rampart_types::Parameters;
use rampart_types::crypto::{
    ceremony::{Ceremony, CeremonyError, Faults, validate_name},
    verify_genesis_keys,
};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};

/// The arguments of `rampart genesis status`.
#[derive(Args)]
pub struct StatusArguments {
    /// The ceremony directory
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Write the genesis file here, or fail if the ceremony is incomplete
    #[arg(long = "output", value_name = "GENESIS_FILE")]
    genesis_path: Option<PathBuf>,
}

pub(super) fn run_status(arguments: StatusArguments, output: Output) -> Result<()> {
    let directory = CeremonyDirectory::open(arguments.directory)?;
    let ceremony = &directory.ceremony;
    ceremony.verify_descriptors()?;
    let (federation_id, faults, text) = match (directory.check_outcome(), arguments.genesis_path) {
        (Ok(outcome), genesis_path) => {
            if let Some(path) = genesis_path {
                write_public_json(&path, &outcome.federation.genesis)?;
            }
            let id = outcome.federation.id;
            (Some(id), Faults::new(), format!("The ceremony is complete.\nFederation ID: {id}"))
        }
        (Err(CeremonyError::Faults(faults)), None) => {
            let text = describe_incomplete_ceremony(ceremony, &faults);
            (None, faults, text)
        }
        (Err(error), _) => return Err(explain_error(ceremony, error)),
    };
    output.print_result(
        &json!({
            "plan_id": ceremony.get_id(),
            "participant_count": ceremony.get_committee().get_size(),
            "federation_id": federation_id,
            "faults": list_faults(ceremony, &faults),
        }),
        format_args!("{}\n{text}", describe_plan(ceremony)),
    )
}

pub(super) fn run_verify(path: &Path, output: Output) -> Result<()> {
    let federation = read_federation(path)?;
    verify_genesis_keys(&federation).with_context(|| format!("{} is invalid", path.display()))?;
    for (index, member) in federation.genesis.servers.iter().enumerate() {
        validate_name(&member.name).with_context(|| {
            format!("server {index} in {} has the name {:?}", path.display(), member.name)
        })?;
    }
    let server_count = federation.committee.get_size();
    output.print_result(
        &json!({ "federation_id": federation.id, "server_count": server_count }),
        format_args!(
            "The keys of all {server_count} servers are valid.\nFederation ID: {}\n\
             Compare it with the published ID: any edit, even of a name, changes it.",
            federation.id
        ),
    )
}

/// Returns what an operator agrees to by dealing.
pub(super) fn describe_plan(ceremony: &Ceremony) -> String {
    let (plan, committee) = (ceremony.get_plan(), ceremony.get_committee());
    let accounts = plan.accounts.as_ref().map_or("none".to_owned(), |accounts| {
        format!("{}, with digest {}", accounts.count, accounts.digest)
    });
    let parameters = ceremony.get_parameters();
    let defaults = Parameters::default().to_map();
    let other_parameters: String = (plan.parameters.iter())
        .filter(|(name, value)| !name.starts_with("day_") && defaults.get(*name) != Some(value))
        .map(|(name, value)| format!("\nParameter: {name} = {value}"))
        .collect();
    format!(
        "Plan ID: {}\nServers: {}, of which {} may fail\nAccounts: {accounts}\n\
         Day: at least {} s and {} iterations{other_parameters}",
        ceremony.get_id(),
        committee.get_size(),
        committee.get_max_faulty(),
        parameters.day_min_duration_ms as f64 / 1000.0,
        parameters.day_iterations,
    )
}

/// Returns `error` with the names of any faulty participants.
pub(super) fn explain_error(ceremony: &Ceremony, error: CeremonyError) -> anyhow::Error {
    match error {
        CeremonyError::Faults(faults) => anyhow!(describe_incomplete_ceremony(ceremony, &faults)),
        error => error.into(),
    }
}

pub(super) fn describe_faults(ceremony: &Ceremony, faults: &Faults) -> String {
    let lines = faults.iter().map(|(index, fault)| {
        format!("  participant {index} {:?} {fault}", ceremony.get_descriptor(*index).name)
    });
    lines.collect::<Vec<_>>().join("\n")
}

pub(super) fn list_faults(ceremony: &Ceremony, faults: &Faults) -> Vec<Value> {
    let records = faults.iter().map(|(index, fault)| {
        json!({ "index": index, "name": ceremony.get_descriptor(*index).name, "fault": fault })
    });
    records.collect()
}

fn describe_incomplete_ceremony(ceremony: &Ceremony, faults: &Faults) -> String {
    let advice = if faults.values().all(|fault| fault.is_absence()) {
        "Wait for their files, or continue without them: `rampart genesis retry`."
    } else {
        "This plan cannot complete. Continue without them: `rampart genesis retry`."
    };
    format!("The ceremony is incomplete:\n{}\n{advice}", describe_faults(ceremony, faults))
}
