//! `rampart storage verify`: checks an export against the genesis file.

use crate::output::{Output, create_progress_bar};
use anyhow::{Context as _, Result, bail, ensure};
use rampart_server::stores::{ExportReader, HistorySource, SegmentName};
use rampart_types::api::{EntryPage, PageTree, ReceiptVerifier};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{Digest, Entry, EntryContent, Epoch, Position};
use rayon::prelude::*;
use std::{io, path::PathBuf, sync::Arc};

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
    /// Fail unless the export reaches this position, such as a server's `sealed_position`
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    min_position: u64,
}

/// The verified prefix of the log.
#[derive(Clone, Default, serde::Serialize)]
struct ExportReport {
    /// Also the last position.
    entry_count: u64,
    /// The Merkle root of those entries.
    log_root: Digest,
    /// The newest epoch among their certificates.
    epoch: Epoch,
    day_count: u64,
    /// Ended days whose proof the server has yet to export.
    missing_day_proof_count: u64,
    /// Stubs of events that were not rejected: erased by an order, or withheld by the server.
    withheld_body_count: u64,
}

struct ExportVerifier {
    verifier: ReceiptVerifier,
    export: ExportReader,
    /// The export's server has stored every segment and day proof up to this position.
    stated_position: Position,
}

/// Checks that the export has every position of one log from 1 on, each under a valid certificate.
pub fn run_verify(arguments: VerifyArguments, output: Output) -> Result<()> {
    let federation = Arc::new(crate::cluster::read_federation(&arguments.genesis)?);
    let mut export = HistorySource::open_export(&arguments.url)?;
    ensure!(
        export.read_federation()?.id == federation.id,
        "the export's genesis.json is of another federation than {}",
        arguments.genesis.display()
    );
    // A running server states a position after it has stored the segments.
    let stated_position = export.read_stated_position()?.unwrap_or_default();
    export.refresh_names()?;
    let last_position = export.get_last_position();
    for (position, origin) in [
        (stated_position, "its last-position"),
        (Position(arguments.min_position), "--min-position"),
    ] {
        ensure!(
            last_position >= position,
            "the export ends at position {last_position}, but {origin} is {position}"
        );
    }
    let mut verifier =
        ExportVerifier { verifier: ReceiptVerifier::new(federation)?, export, stated_position };
    verifier.extend_chain()?;
    let log_root = MerkleFrontier::default().compute_root();
    let (bar, mut report) = (
        create_progress_bar("entries", last_position.0),
        ExportReport { log_root, ..ExportReport::default() },
    );
    while report.entry_count < last_position.0 {
        report = verifier.verify_next_segment(&report).or_else(|error| {
            // An erasure has replaced the object.
            match error.downcast_ref().map(io::Error::kind) {
                Some(io::ErrorKind::NotFound) => verifier.export.refresh_names()?,
                _ => return Err(error),
            }
            verifier.extend_chain()?;
            verifier.verify_next_segment(&report)
        })?;
        bar.set_position(report.entry_count);
    }
    drop(bar);
    let text = format!(
        "The export is valid up to position {0}.\n  entries     {0}\n  log root    {1} (epoch {2})\n  \
         day proofs  {3} ({4} not exported yet)\n  withheld    {5} bodies",
        report.entry_count,
        report.log_root,
        report.epoch,
        report.day_count,
        report.missing_day_proof_count,
        report.withheld_body_count
    );
    output.print_result(&report, text)
}

impl ExportVerifier {
    fn extend_chain(&self) -> Result<()> {
        let result = self.verifier.extend_chain(self.export.read_chain()?);
        result.context("the export's chain is invalid")
    }

    /// Returns `prefix` with the segment after it. During a rewrite a segment has several objects, and
    /// a reader may take any of them.
    fn verify_next_segment(&self, prefix: &ExportReport) -> Result<ExportReport> {
        let position = Position(prefix.entry_count + 1);
        let Some(name) = self.export.list_segments(position..=position).pop() else {
            bail!("the export has no segment with position {position}")
        };
        let report = self.verify_object(&name, prefix)?;
        for other in self.export.list_segments(position..=name.last_position) {
            ensure!(
                other == name
                    || other.first_position == position
                        && self.verify_object(&other, prefix)?.log_root == report.log_root,
                "{name} and {other} overlap, and are of different logs"
            );
        }
        Ok(report)
    }

    fn verify_object(&self, name: &SegmentName, prefix: &ExportReport) -> Result<ExportReport> {
        let context = || format!("cannot read {name}");
        let mut reader = self.export.open_segment(name).with_context(context)?;
        let (mut report, mut has_ended) = (prefix.clone(), false);
        while !has_ended {
            let (mut pages, mut byte_count) = (Vec::new(), 0);
            while !has_ended && byte_count < BATCH_BYTES {
                let page = reader.read_page().with_context(context)?;
                has_ended = page.is_none();
                byte_count +=
                    page.iter().map(|it| it.encoded_entries.len().max(1024)).sum::<usize>();
                pages.extend(page);
            }
            let verifier = &self.verifier;
            let results: Vec<_> =
                pages.par_iter().map(|page| verifier.verify_page_with_stubs(page)).collect();
            for (page, result) in pages.iter().zip(results) {
                let position = page.first_position;
                let (entries, tree) = result.with_context(|| {
                    format!("the page at position {position} of {name} is invalid")
                })?;
                report.add_page(name, page, entries.len() as u64, tree)?;
                self.count_entries(&mut report, &entries)?;
            }
        }
        ensure!(
            report.entry_count == name.last_position.0 && report.entry_count > prefix.entry_count,
            "{name} ends at position {}",
            report.entry_count
        );
        Ok(report)
    }

    fn count_entries(&self, report: &mut ExportReport, entries: &[Entry]) -> Result<()> {
        let policy = self.verifier.get_body_policy();
        report.withheld_body_count +=
            entries.iter().filter(|it| policy.is_withheld(it)).count() as u64;
        for entry in entries {
            if let EntryContent::DayEnd(day_end) = &entry.content {
                let (day, digest) = (day_end.certificate.day, day_end.certificate.proof_digest);
                let proof = self.export.read_day_proof(day)?;
                ensure!(
                    proof.is_some() || entry.position > self.stated_position,
                    "day-proof-{day} is missing"
                );
                report.day_count += 1;
                report.missing_day_proof_count += u64::from(proof.is_none());
                ensure!(
                    proof.is_none_or(|it| it.compute_digest() == digest),
                    "day-proof-{day} does not have the certified digest"
                );
            }
        }
        Ok(())
    }
}

impl ExportReport {
    /// A page's proof gives the root of all entries before it, so the last certificate covers them all.
    fn add_page(
        &mut self,
        name: &SegmentName,
        page: &EntryPage,
        entry_count: u64,
        tree: Option<PageTree>,
    ) -> Result<()> {
        let (size, position) = (Position(self.entry_count), Position(self.entry_count + 1));
        let parts = tree.zip(page.certificate.as_ref()).filter(|_| page.first_position == position);
        let (tree, certificate) =
            parts.with_context(|| format!("{name} lacks position {position}"))?;
        ensure!(
            tree.compute_root(size) == Some(self.log_root),
            "the entries up to position {size} and the next page of {name} are of different logs; a \
             resume has voided one of them"
        );
        self.entry_count += entry_count;
        self.log_root = tree.compute_root(size + entry_count).expect("the page has that position");
        self.epoch = self.epoch.max(certificate.checkpoint.commit_index.get_epoch());
        Ok(())
    }
}
