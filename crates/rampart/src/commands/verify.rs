//! `rampart verify`.

use crate::{
    cluster::read_federation,
    files::read_text,
    output::{Output, describe_entry},
};
use anyhow::{Context, Result, anyhow};
use clap::Args;
use rampart_client::escape_text;
use rampart_types::{
    Entry,
    api::{ConfigurationsReply, Receipt, ReceiptError, ReceiptReply, ReceiptVerifier},
};
use serde::{Deserialize, de::IgnoredAny};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

/// The arguments of `rampart verify`.
#[derive(Args)]
pub struct VerifyArguments {
    /// The federation's genesis file, from a source that you trust
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: PathBuf,
    /// A saved reply of GET /v1/configurations, from any source; may be repeated for its pages
    #[arg(long = "configurations", value_name = "FILE")]
    chain_paths: Vec<PathBuf>,
    /// A receipt, or a saved API reply that holds one; - for standard input
    #[arg(value_name = "RECEIPT_FILE")]
    receipt_path: PathBuf,
}

/// Checks a receipt offline and prints what it proves.
pub fn run_verify(arguments: &VerifyArguments, output: Output) -> Result<()> {
    let (receipt, entry) = verify_receipt_file(
        &arguments.genesis_path,
        &arguments.chain_paths,
        &arguments.receipt_path,
    )?;
    let result = serde_json::json!({ "is_valid": true, "entry": receipt.entry });
    output.print_result(&result, format!("Valid: {}", describe_entry(&entry)))
}

/// Checks the receipt at `receipt_path` against the genesis file alone.
pub(super) fn verify_receipt_file(
    genesis_path: &Path,
    chain_paths: &[PathBuf],
    receipt_path: &Path,
) -> Result<(Receipt, Entry)> {
    let verifier = ReceiptVerifier::new(Arc::new(read_federation(genesis_path)?))?;
    for path in chain_paths {
        extend_chain(&verifier, &read_text(path)?)
            .map_err(|error| anyhow!(escape_text(&error.to_string())))
            .with_context(|| {
                format!("{} is not a valid chain of configurations", path.display())
            })?;
    }
    parse_receipt(&read_text(receipt_path)?)
        .and_then(|receipt| verifier.verify_receipt(&receipt).map(|entry| (receipt, entry)))
        // The error can quote a field name, whose line breaks must not start a line of output.
        .map_err(|error| anyhow!(escape_text(&error.to_string())))
        .with_context(|| format!("{} is not a valid receipt", receipt_path.display()))
}

fn extend_chain(verifier: &ReceiptVerifier, text: &str) -> Result<()> {
    let reply: ConfigurationsReply = serde_json::from_str(text)?;
    Ok(verifier.extend_chain(reply.configurations)?)
}

fn parse_receipt(text: &str) -> Result<Receipt, ReceiptError> {
    #[derive(Deserialize)]
    struct Shape {
        entry: Option<IgnoredAny>,
        receipt: Option<IgnoredAny>,
    }
    match serde_json::from_str(text) {
        // With a top-level `entry`, a reader could mistake that for the verified one.
        Ok(Shape { entry: None, receipt: Some(_) }) => serde_json::from_str::<ReceiptReply>(text)
            .and_then(|_| serde_json::from_str::<serde_json::Value>(text))
            .map_err(|error| ReceiptError::Malformed(error.to_string()))
            .and_then(|reply| Receipt::from_json(&reply["receipt"].to_string())),
        _ => Receipt::from_json(text),
    }
}
