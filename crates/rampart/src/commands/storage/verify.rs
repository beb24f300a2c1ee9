//! `rampart storage verify`: checks an export against the genesis file.

use crate::output::{Output, create_progress_bar};
use anyhow::{Context as _, Result, ensure};
use rampart_server::stores::{ExportReader, HistorySource};
use rampart_types::api::{EntryPage, ReceiptVerifier};
use rampart_types::{Entry, EntryContent, Position};
use rayon::prelude::*;
use std::{path::PathBuf, sync::Arc};

/// The bytes of the pages that are verified in parallel.
const BATCH_BYTES: usize = 32 << 20;

/// The arguments of `rampart storage verify`.
#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The export (file:// or s3://)
    url: String,
    /// The federation's genesis file, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
}

#[derive(Default, serde::Serialize)]
struct ExportReport {
    entry_count: u64,
    day_count: u64,
    /// Ended days whose proof the export lacks.
    missing_day_proof_count: u64,
    /// Stubs of events that were not rejected: erased by an order, or withheld by the server.
    withheld_body_count: u64,
}

/// Checks that the export has every position from 1 on, each under a valid certificate.
pub fn run_verify(arguments: VerifyArguments, output: Output) -> Result<()> {
    let federation = Arc::new(crate::cluster::read_federation(&arguments.genesis)?);
    let (verifier, mut export) =
        (ReceiptVerifier::new(federation)?, HistorySource::open_export(&arguments.url)?);
    verifier.extend_chain(export.read_chain()?).context("the export's chain is invalid")?;
    let (last_position, mut report) = (export.get_last_position(), ExportReport::default());
    let (bar, mut position) = (create_progress_bar("entries", last_position.0), Position(1));
    while position <= last_position {
        let (mut pages, mut byte_count) = (Vec::new(), 0);
        while position <= last_position && byte_count < BATCH_BYTES {
            let page = export.read_page(position)?;
            let entry_count = page.decode_entries(&verifier.get_federation().id)?.len() as u64;
            ensure!(
                page.first_position == position && entry_count > 0,
                "the export lacks position {position}"
            );
            (position, byte_count) =
                (position + entry_count, byte_count + page.encoded_entries.len());
            pages.push(page);
        }
        let results: Vec<_> = pages.par_iter().map(|page| verify_page(&verifier, page)).collect();
        for entries in results {
            report.add_entries(&entries?, &verifier, &export)?;
        }
        bar.set_position(report.entry_count);
    }
    drop(bar);
    let text = format!(
        "The export is valid.\n  entries     {}\n  day proofs  {} ({} not exported yet)\n  withheld    {} bodies",
        report.entry_count,
        report.day_count,
        report.missing_day_proof_count,
        report.withheld_body_count
    );
    output.print_result(&report, text)
}

fn verify_page(verifier: &ReceiptVerifier, page: &EntryPage) -> Result<Vec<Entry>> {
    let result = verifier.verify_page_with_stubs(page).map(|(entries, _)| entries);
    result.with_context(|| format!("the page at position {} is invalid", page.first_position))
}

impl ExportReport {
    fn add_entries(
        &mut self,
        entries: &[Entry],
        verifier: &ReceiptVerifier,
        export: &ExportReader,
    ) -> Result<()> {
        let policy = verifier.get_body_policy();
        self.entry_count += entries.len() as u64;
        self.withheld_body_count +=
            entries.iter().filter(|it| policy.is_withheld(it)).count() as u64;
        for entry in entries {
            if let EntryContent::DayEnd(day_end) = &entry.content {
                let (day, digest) = (day_end.certificate.day, day_end.certificate.proof_digest);
                let proof = export.read_day_proof(day)?;
                self.day_count += 1;
                self.missing_day_proof_count += u64::from(proof.is_none());
                ensure!(
                    proof.is_none_or(|it| it.compute_digest() == digest),
                    "the proof of day {day} does not have the certified digest"
                );
            }
        }
        Ok(())
    }
}
