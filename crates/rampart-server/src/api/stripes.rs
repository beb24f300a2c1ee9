//! `GET /v1/stripes/{index}`: one complete stripe as a binary page.

use super::reply::{self, ApiResult};
use super::request::{self, Request};
use super::{Api, pages, snapshot::Snapshot};
use rampart_storage::LogReader;
use rampart_types::api::{BINARY_ENTRIES_MEDIA_TYPE, MAX_STRIPE_PAGE_BYTES};
use rampart_types::{MAX_JSON_INTEGER, Position, encode};
use serde::Deserialize;
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StripeQuery {
    /// The number of the stripe's entries to skip.
    #[serde(default)]
    offset: u64,
}

pub(super) async fn get_stripe(api: &Arc<Api>, request: &Request) -> ApiResult {
    let entry_count = api.handle.get_federation().get_parameters().stripe_entry_count;
    let index = request.head.parse_path_parameter("index")?;
    let index = request::check_range("index", index, 0..=MAX_JSON_INTEGER / entry_count)?;
    let StripeQuery { offset } = request.head.parse_query()?;
    let offset = request::check_range("offset", offset, 0..=entry_count - 1)?;
    let positions =
        Position(index * entry_count + offset + 1)..=Position((index + 1) * entry_count);
    let (snapshot, lease) = (Snapshot::capture(&api.handle), &request.lease);
    if *positions.end() > snapshot.position {
        return Ok(snapshot
            .build_not_found(format!("stripe {index} is not complete in this server's log")));
    }
    lease.start_page();
    let job_lease = lease.clone();
    let read_stripe = move |log: &LogReader| {
        // The last entry exceeds the limit, and the reply must still fit the lease.
        let max_bytes = MAX_STRIPE_PAGE_BYTES.min(job_lease.get_available_amount() / 2);
        let certificate = snapshot.certificate.as_deref().cloned();
        let page = pages::read_page(log, certificate, positions, max_bytes)?;
        Ok(reply::build_reply(snapshot.get_label(), BINARY_ENTRIES_MEDIA_TYPE, encode(&page)))
    };
    api.read_history(lease.class, lease, (entry_count - offset) as usize, read_stripe).await
}
