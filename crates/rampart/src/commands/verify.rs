//! `rampart verify`.

use crate::{
    cluster::read_federation,
    output::{Output, describe_entry},
    saved_output::parse_saved_output,
};
use anyhow::{Result, ensure};
use clap::Args;
use rampart_types::{
    BodyStatus, Entry,
    api::{
        ConfigurationsReply, InclusionReply, Label, Receipt, ReceiptError, ReceiptReply,
        ReceiptVerifier,
    },
};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Map, Value};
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
    /// Accept the receipt of an entry whose body a server withholds
    #[arg(long = "allow-withheld")]
    allows_withheld: bool,
    /// Check only the signatures of a receipt that retired keys have signed, or that precedes a resume
    #[arg(long = "allow-superseded")]
    allows_superseded: bool,
    /// A receipt, or a saved API reply that holds one; - for standard input
    #[arg(value_name = "RECEIPT_FILE")]
    receipt_path: PathBuf,
}

/// A receipt whose signatures and proofs are valid.
pub(super) struct VerifiedReceipt {
    pub receipt: Receipt,
    pub entry: Entry,
    body_status: BodyStatus,
    is_superseded: bool,
}

/// Checks a receipt offline and prints what it proves.
pub fn run_verify(arguments: &VerifyArguments, output: Output) -> Result<()> {
    let VerifiedReceipt { receipt, entry, body_status, is_superseded } = verify_receipt_file(
        &arguments.genesis_path,
        &arguments.chain_paths,
        &arguments.receipt_path,
    )?;
    ensure!(
        !is_superseded || arguments.allows_superseded,
        "{}; get a new receipt with GET /v1/proofs/inclusion?position={}, or pass --allow-superseded",
        ReceiptError::Superseded(entry.position),
        entry.position
    );
    ensure!(
        body_status != BodyStatus::Withheld || arguments.allows_withheld,
        "{}; get the receipt from another server, or pass a newer --configurations or --allow-withheld",
        ReceiptError::Withheld(entry.position)
    );
    let result = serde_json::json!({
        "is_valid": !is_superseded, "is_superseded": is_superseded,
        "entry": receipt.entry, "body_status": body_status,
    });
    let summary = if is_superseded { "Signed, but not proven to be in the log" } else { "Valid" };
    let order = receipt.order.filter(|_| body_status == BodyStatus::Erased);
    let suffix =
        order.map(|it| format!(", body erased by the order at position {}", it.entry.position));
    output.print_result(
        &result,
        format!("{summary}: {}{}", describe_entry(&entry), suffix.unwrap_or_default()),
    )
}

/// Checks the receipt at `receipt_path` against the genesis file alone.
pub(super) fn verify_receipt_file(
    genesis_path: &Path,
    chain_paths: &[PathBuf],
    receipt_path: &Path,
) -> Result<VerifiedReceipt> {
    let verifier = read_verifier(genesis_path, chain_paths)?;
    parse_saved_output(receipt_path, "receipt", |text| {
        let receipt = parse_receipt(text)?;
        let entry = verifier.verify_receipt_signatures(&receipt)?;
        let body_status = verifier.get_body_policy().classify_body(&entry);
        let is_superseded = verifier.get_chain().is_superseded(&receipt.certificate);
        anyhow::Ok(VerifiedReceipt { receipt, entry, body_status, is_superseded })
    })
}

/// Returns a verifier with the genesis file and the saved pages of the chain.
pub(super) fn read_verifier(
    genesis_path: &Path,
    chain_paths: &[PathBuf],
) -> Result<ReceiptVerifier> {
    let verifier = ReceiptVerifier::new(Arc::new(read_federation(genesis_path)?))?;
    for path in chain_paths {
        parse_saved_output(path, "chain of configurations", |text| extend_chain(&verifier, text))?;
    }
    Ok(verifier)
}

pub(super) fn extend_chain(verifier: &ReceiptVerifier, text: &str) -> Result<()> {
    let reply: ConfigurationsReply = serde_json::from_str(text)?;
    Ok(verifier.extend_chain(reply.configurations)?)
}

/// Returns the receipt in a reply of `GET /v1/proofs/inclusion`.
fn parse_inclusion_reply(text: &str) -> Result<Receipt> {
    let InclusionReply { position, log_size, certificate, .. } = serde_json::from_str(text)?;
    ensure!(certificate.is_some(), "the proof has no certificate; request it without log_size");
    let mut fields: Map<_, _> = serde_json::from_str(text)?;
    for name in Label::FIELD_NAMES.into_iter().chain(["position", "log_size"]) {
        fields.remove(name);
    }
    let receipt = Receipt::from_json(&Value::from(fields).to_string())?;
    ensure!(
        (position, log_size) == (receipt.entry.position, receipt.certificate.checkpoint.log_size),
        "position or log_size differs from that of the entry or the certificate"
    );
    Ok(receipt)
}

fn parse_receipt(text: &str) -> Result<Receipt> {
    #[derive(Deserialize)]
    struct Shape {
        entry: Option<IgnoredAny>,
        receipt: Option<IgnoredAny>,
        log_size: Option<IgnoredAny>,
    }
    match serde_json::from_str(text) {
        // With a top-level `entry`, a reader could mistake that for the verified one.
        Ok(Shape { entry: None, receipt: Some(_), .. }) => {
            // Unlike `Value`, the typed reply refuses a repeated field.
            serde_json::from_str::<ReceiptReply>(text)?;
            Ok(Receipt::from_json(&text.parse::<Value>()?["receipt"].to_string())?)
        }
        Ok(Shape { entry: Some(_), log_size: Some(_), .. }) => parse_inclusion_reply(text),
        _ => Ok(Receipt::from_json(text)?),
    }
}
