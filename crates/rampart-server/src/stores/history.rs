//! Old entries from an export, or from the API of a server that stores them.

use super::{ExportReader, StoreUrl};
use anyhow::{Context as _, Result, ensure};
use rampart_client::{ClientError, ServerClient};
use rampart_types::api::{EntryPage, ErrorCode};
use rampart_types::{Entry, Federation, FederationId, Position};
use std::time::Duration;

/// A busy or restarting server gets this many attempts for each page, with a doubling delay.
const MAX_ATTEMPT_COUNT: u32 = 6;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Gives entries that nothing has verified. Its calls block, so no Tokio task may make them.
pub struct HistorySource {
    source: Source,
    federation_id: FederationId,
    stripe_entry_count: u64,
}

enum Source {
    Export(Box<ExportReader>),
    Server(ServerClient, tokio::runtime::Runtime),
}

impl HistorySource {
    /// `url` is a store's, or a server's with the scheme `http` or `https`.
    pub fn open(url: &str, federation: &Federation) -> Result<Self> {
        let source = if url.starts_with("http://") || url.starts_with("https://") {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            Source::Server(ServerClient::new(url)?, runtime)
        } else {
            Source::Export(Self::open_export(url)?.into())
        };
        let stripe_entry_count = federation.get_parameters().stripe_entry_count;
        Ok(Self { source, federation_id: federation.id, stripe_entry_count })
    }

    /// Opens the export at the store URL `url`.
    pub fn open_export(url: &str) -> Result<ExportReader> {
        let url: StoreUrl = url.parse().context("the URL of the export is invalid")?;
        let export = url.open_store(None).and_then(ExportReader::open);
        let export = export.with_context(|| format!("cannot list {url}"))?;
        ensure!(export.get_last_position() > Position(0), "{url} has no exported segment");
        Ok(export)
    }

    /// Returns one or more entries from `position` on, up to the end of its stripe.
    pub fn read_entries(&mut self, position: Position) -> Result<Vec<Entry>> {
        let page = match &mut self.source {
            Source::Export(export) => export.read_page(position)?,
            Source::Server(client, runtime) => {
                runtime.block_on(fetch_page(client, position, self.stripe_entry_count))?
            }
        };
        let mut entries = page.decode_entries(&self.federation_id)?;
        let last_position = Position(position.0.next_multiple_of(self.stripe_entry_count));
        entries.retain(|entry| (position..=last_position).contains(&entry.position));
        let is_complete = entries.first().is_some_and(|entry| entry.position == position);
        ensure!(is_complete, "the source lacks position {position}");
        Ok(entries)
    }
}

async fn fetch_page(
    client: &ServerClient,
    position: Position,
    stripe_entry_count: u64,
) -> Result<EntryPage, ClientError> {
    let (index, offset) =
        ((position.0 - 1) / stripe_entry_count, (position.0 - 1) % stripe_entry_count);
    let is_final = |error: &ClientError| {
        matches!(error.get_code(), Some(ErrorCode::NotFound | ErrorCode::InvalidRequest))
    };
    for attempt_index in 0..MAX_ATTEMPT_COUNT - 1 {
        match client.get_stripe(index, offset).await {
            Err(error) if !is_final(&error) => {
                tokio::time::sleep(MIN_RETRY_DELAY * (1 << attempt_index)).await
            }
            result => return Ok(result?.body),
        }
    }
    Ok(client.get_stripe(index, offset).await?.body)
}
