//! Compresses stripes and long JSON replies for clients that accept gzip.

use super::reply::{ApiResult, JSON_MEDIA_TYPE, Reply, ReplyBody};
use super::{Api, request::Request, route::Route, shares::RequestClass};
use flate2::{Compression, write::GzEncoder};
use std::io::Write;

/// A shorter reply fits the first round trip of a connection.
const MIN_COMPRESSED_BYTES: usize = 8 << 10;
/// Compressing this many bytes costs as much as reading an entry.
const BYTES_PER_COST: usize = 128;

/// Returns whether the value of `Accept-Encoding` lists gzip with a weight above 0.
pub(super) fn accepts_gzip(value: &[u8]) -> bool {
    str::from_utf8(value).unwrap_or_default().split(',').any(|item| {
        let (coding, parameter) = item.split_once(';').unwrap_or((item, ""));
        let weight = parameter.split_once('=').and_then(|(_, weight)| weight.trim().parse().ok());
        coding.trim().eq_ignore_ascii_case("gzip") && weight != Some(0.0f32)
    })
}

/// Compresses a page or another reply of history, on the threads that have built it.
pub(super) async fn compress_reply(api: &Api, request: &Request, reply: Reply) -> ApiResult {
    let lease = &request.lease;
    let bytes = match &reply.body {
        ReplyBody::Whole(bytes)
            if request.head.accepts_gzip
                && matches!(lease.class, RequestClass::LivePage | RequestClass::History)
                && (reply.media_type == JSON_MEDIA_TYPE
                    || matches!(request.route, Route::Stripe))
                && bytes.len() >= MIN_COMPRESSED_BYTES =>
        {
            bytes.clone()
        }
        _ => return Ok(reply),
    };
    let cost = bytes.len() / BYTES_PER_COST;
    let compress = move |_: &_| {
        // Hex has few repetitions, so higher levels gain little.
        let mut encoder = GzEncoder::new(Vec::with_capacity(bytes.len() / 2), Compression::fast());
        let result = encoder.write_all(&bytes).and_then(|()| encoder.finish());
        Ok(result.expect("writing to memory cannot fail"))
    };
    let body = ReplyBody::Whole(api.read_entries(lease.class, lease, cost, compress).await?.into());
    Ok(Reply { body, headers: &[("Content-Encoding", "gzip")], ..reply })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gzip_needs_a_weight_above_zero() {
        for value in ["gzip", "br, GZIP;q=0.5", "deflate;q=0, gzip"] {
            assert!(accepts_gzip(value.as_bytes()), "{value}");
        }
        for value in ["", "identity", "gzip;q=0", "br, gzip; q=0.000"] {
            assert!(!accepts_gzip(value.as_bytes()), "{value}");
        }
    }
}
