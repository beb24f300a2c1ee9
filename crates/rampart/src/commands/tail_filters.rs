//! The filters of `rampart tail`.

use clap::Args;
use rampart_types::api::{EntryFilter, EntryKind, EventBody, MAX_BODY_PREFIX_BYTES};
use rampart_types::{AccountKey, Day, Verdict};
use serde::de::DeserializeOwned;

/// The conditions that the printed entries must all meet.
#[derive(Args)]
#[command(next_help_heading = "Filters")]
#[group(id = "filters", multiple = true, conflicts_with_all = ["cursor", "is_printing_cursors"])]
pub struct FilterArguments {
    /// Only the events of this key
    #[arg(long, value_name = "HEX")]
    account: Option<AccountKey>,
    /// Only this kind, such as post or day_end
    #[arg(long, value_parser = parse_value::<EntryKind>)]
    kind: Option<EntryKind>,
    /// Only this verdict, such as accepted
    #[arg(long, value_parser = parse_value::<Verdict>)]
    verdict: Option<Verdict>,
    /// Only the entries of this day
    #[arg(long)]
    day: Option<u32>,
    /// Only the bodies that start with these bytes
    #[arg(long, value_name = "HEX", value_parser = parse_body_prefix)]
    body_prefix: Option<EventBody>,
}

/// Parses `text` as the API does.
fn parse_value<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_value(text.into())
}

fn parse_body_prefix(text: &str) -> anyhow::Result<EventBody> {
    let prefix: EventBody = parse_value(text)?;
    let length = prefix.0.len();
    anyhow::ensure!(
        length <= MAX_BODY_PREFIX_BYTES,
        "it has {length} bytes; the limit is {MAX_BODY_PREFIX_BYTES}"
    );
    Ok(prefix)
}

impl FilterArguments {
    pub fn build_filter(&self) -> EntryFilter {
        let Self { account, kind, verdict, day, .. } = *self;
        let body_prefix = self.body_prefix.clone().unwrap_or_default().0;
        EntryFilter { account, kind, verdict, day: day.map(Day), body_prefix }
    }
}
