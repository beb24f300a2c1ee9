//! The query string of `GET /v1/entries`, with its filters.

use rampart_server::api::parse_page_filter;
use rampart_types::{Position, api::MAX_BODY_PREFIX_BYTES};

pub fn check_input(input: &[u8]) -> bool {
    let Ok(uri) = hyper::Uri::try_from([b"/v1/entries?", input].concat()) else { return false };
    let filters = [0, 100].map(|size| parse_page_filter(uri.clone(), Position(size)).ok());
    assert!(filters[0] == filters[1], "the filter of {uri} depends on the log size");
    filters[0]
        .as_ref()
        .inspect(|it| assert!(it.body_prefix.len() <= MAX_BODY_PREFIX_BYTES))
        .is_some()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let filters = format!("account={}&kind=post&verdict=accepted&day=3", "ab".repeat(32));
    [
        &filters,
        "from=latest&order=desc&to=1&body_prefix=00ff",
        "from=9007199254740991&limit=5&max_bytes=9&wait_ms=1",
    ]
    .map(Vec::from)
    .into()
}
