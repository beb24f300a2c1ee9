//! Files of complete receipts, and `verify-receipts`, which checks them as a new client would.

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rampart::cluster::read_federation;
use rampart_client::FederationClient;
use rampart_types::{BodyStatus, Entry, Position, api::Receipt};
use rayon::prelude::*;
use std::collections::{BTreeSet, HashSet};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::{fs::File, sync::Arc, time::Duration};

/// The longest time without a new entry of the feed.
const FEED_TIMEOUT: Duration = Duration::from_secs(120);

/// Appends receipts to a file, and keeps the first error.
pub(super) struct ReceiptWriter(Mutex<io::Result<BufWriter<File>>>);

impl ReceiptWriter {
    /// Fails if `path` exists.
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self(Mutex::new(Ok(BufWriter::new(file)))))
    }

    pub fn append_receipt(&self, receipt: &Receipt) {
        let line = serde_json::to_string(receipt).expect("a receipt has a JSON form") + "\n";
        let state = &mut *self.0.lock();
        if let Ok(Err(error)) = state.as_mut().map(|file| file.write_all(line.as_bytes())) {
            *state = Err(error);
        }
    }

    pub fn finish(&self) -> Result<()> {
        match &mut *self.0.lock() {
            Ok(file) => file.flush().context("cannot write the receipts"),
            Err(error) => bail!("cannot write the receipts: {error}"),
        }
    }
}

/// The arguments of `verify-receipts`.
#[derive(Debug, clap::Args)]
pub struct VerifyArguments {
    /// The files that `--receipts` has written.
    #[arg(required = true)]
    receipts: Vec<PathBuf>,
    /// The genesis file, which is all that the client trusts.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The APIs from which the log is read.
    #[arg(long = "server", value_name = "URL[,URL...]", value_delimiter = ',', required = true)]
    server_urls: Vec<String>,
}

/// Prints one JSON object, and fails if an entry is unreadable or withheld, or a receipt does not hold.
pub fn verify_receipts(arguments: VerifyArguments) -> Result<()> {
    let client = FederationClient::new(
        Arc::new(read_federation(&arguments.genesis)?),
        arguments.server_urls,
    )?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let entries = runtime.block_on(read_log(&client))?;
    let (mut event_ids, mut erased_positions) = (HashSet::new(), Vec::new());
    for entry in &entries {
        ensure!(event_ids.insert(entry.get_id()), "position {} repeats an ID", entry.position);
        match client.classify_body(entry) {
            BodyStatus::Withheld => bail!("the body at position {} is withheld", entry.position),
            BodyStatus::Erased => erased_positions.push(entry.position),
            BodyStatus::Present | BodyStatus::Dropped => {}
        }
    }
    let verify_line = |line: io::Result<String>| {
        let receipt = Receipt::from_json(&line?)?;
        let position = receipt.entry.position;
        let entry = (client.get_verifier().verify_receipt_signatures(&receipt))
            .with_context(|| format!("the receipt of position {position} does not verify"))?;
        // Only an order excuses a stub, and the call above has verified it.
        let is_withheld = client.get_verifier().get_body_policy().is_withheld(&entry);
        ensure!(
            receipt.order.is_some() || !is_withheld,
            "the receipt of position {position} lacks its body"
        );
        let served = entries.get(position.0 as usize - 1);
        ensure!(
            served.is_some_and(|served| *served == entry || *served == entry.to_stub()),
            "the log lacks the receipted entry of position {position}"
        );
        Ok((position, receipt.certificate.checkpoint.committee_digest))
    };
    let (mut positions, mut committee_digests) = (BTreeSet::new(), BTreeSet::new());
    for path in &arguments.receipts {
        let verify_file = || -> Result<Vec<_>> {
            BufReader::new(File::open(path)?).lines().par_bridge().map(verify_line).collect()
        };
        for (position, digest) in
            verify_file().with_context(|| format!("cannot verify {}", path.display()))?
        {
            positions.insert(position);
            committee_digests.insert(digest);
        }
    }
    let summary = serde_json::json!({
        "entry_count": entries.len(),
        "receipted_entry_count": positions.len(),
        "committee_count": committee_digests.len(),
        "erased_positions": erased_positions,
    });
    println!("{summary}");
    Ok(())
}

/// Returns the verified entries from position 1 up to at least the current position.
async fn read_log(client: &FederationClient) -> Result<Vec<Entry>> {
    let final_position = client.fetch_current_position().await?;
    let (mut feed, mut entries) = (client.follow_feed(Position(1)), Vec::new());
    while feed.get_next_position() <= final_position {
        let position = feed.get_next_position();
        let result = tokio::time::timeout(FEED_TIMEOUT, feed.read_entries()).await;
        entries.extend(result.with_context(|| format!("cannot read position {position}"))??);
    }
    Ok(entries)
}
