//! HTTP connections, and the parts of a reply that all endpoints share.

use crate::policy::{INACTIVITY_TIMEOUT, compute_transfer_time};
use crate::{ErrorCause, RefusedReply};
use bytes::{Bytes, BytesMut};
use rampart_types::api::{DAY_HEADER, ErrorReply, Label, POSITION_HEADER, STATE_HEADER};
use rampart_types::{Day, Position};
use reqwest::{Response, Url};
use std::sync::{Arc, LazyLock};
use std::{
    net::IpAddr,
    str::FromStr,
    time::{Duration, SystemTime},
};
use tokio::time::{Instant, timeout_at};

/// The size limit of a reply or stream message. It admits the largest page in JSON.
pub(crate) const MAX_REPLY_BYTES: usize = 32 << 20;
/// The size limit of a binary page. A server's page has about 4 MiB of entries at most.
pub(crate) const MAX_PAGE_BYTES: usize = 8 << 20;
/// The size limit of an error, status, checkpoint, account or receipt.
pub(crate) const MAX_SMALL_REPLY_BYTES: usize = 128 << 10;
/// Longer timeouts are clamped to this one, so that no `Instant` overflows.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(10 * 365 * 86_400);
/// Shorter than the server's idle timeout, so that a request never races with its close.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(8);
const PING_INTERVAL: Duration = Duration::from_secs(5);
const HTTP2_STREAM_WINDOW_BYTES: u32 = 4 << 20;
const HTTP2_CONNECTION_WINDOW_BYTES: u32 = 32 << 20;

static SYSTEM_ROOTS: LazyLock<Arc<rustls::RootCertStore>> = LazyLock::new(|| {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    Arc::new(roots)
});

/// The protocol for `http` URLs. For `https` URLs the TLS handshake chooses it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HttpVersion {
    /// One connection for each request in flight. Every proxy supports it.
    #[default]
    Http1,
    /// Cleartext HTTP/2: one connection for all requests. Use it with hundreds of requests in
    /// flight. It is off by default because many cleartext proxies lack it. See
    /// `journal/api-transport.md`.
    Http2,
}

/// The settings of the connections to one server.
#[derive(Clone, Copy, Debug)]
pub struct TransportConfig {
    pub http_version: HttpVersion,
    /// The time for DNS, TCP and TLS. Only below `reply_timeout` does it prove that a request
    /// was never sent.
    pub connect_timeout: Duration,
    /// The inactivity timeout: the longest silence of a server, beyond its request's `wait`.
    pub reply_timeout: Duration,
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self {
            http_version: HttpVersion::default(),
            connect_timeout: INACTIVITY_TIMEOUT * 2 / 3,
            reply_timeout: INACTIVITY_TIMEOUT,
        }
    }
}

/// Parses a server's base URL, which may have a path prefix.
pub(crate) fn parse_base_url(text: &str) -> Result<Url, String> {
    let expectation = "expected http://HOST:PORT or https://HOST";
    let url = Url::parse(text).map_err(|error| format!("{error}; {expectation}"))?;
    let has_suffix = url.query().is_some() || url.fragment().is_some();
    if !matches!(url.scheme(), "http" | "https") || has_suffix {
        return Err(expectation.to_owned());
    }
    Ok(url)
}

/// Builds the connection pool of the server at `url`.
pub(crate) fn build_http_client(
    url: &Url,
    config: &TransportConfig,
) -> reqwest::Result<reqwest::Client> {
    let is_https = url.scheme() == "https";
    let mut builder = reqwest::Client::builder()
        .tls_backend_preconfigured(build_tls_config(url))
        .user_agent(concat!("rampart-client/", env!("CARGO_PKG_VERSION")))
        // A lying server must not send the client to another host.
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(config.connect_timeout.min(MAX_TIMEOUT))
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .http2_keep_alive_interval(PING_INTERVAL)
        .http2_keep_alive_timeout(config.reply_timeout.min(MAX_TIMEOUT))
        .http2_initial_stream_window_size(HTTP2_STREAM_WINDOW_BYTES)
        .http2_initial_connection_window_size(HTTP2_CONNECTION_WINDOW_BYTES);
    if !is_https && config.http_version == HttpVersion::Http2 {
        builder = builder.http2_prior_knowledge().no_proxy();
    }
    if is_loopback(url) {
        builder = builder.no_proxy();
    }
    builder.build()
}

/// Returns the TLS settings for `url`, with the system's roots.
pub fn build_tls_config(url: &Url) -> rustls::ClientConfig {
    let is_https = url.scheme() == "https";
    // Reading the system's roots takes milliseconds, which a cleartext client need not spend.
    let roots =
        if is_https { SYSTEM_ROOTS.clone() } else { Arc::new(rustls::RootCertStore::empty()) };
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default protocol versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    tls
}

/// Returns whether `url` names this machine, which no proxy can reach.
pub fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

/// Returns the label of a successful reply, or the error that the reply holds.
pub(crate) async fn check_response(response: Response) -> Result<(Label, Response), ErrorCause> {
    let status = response.status();
    let retry_after = read_retry_after(&response);
    let label = read_label(&response).ok_or_else(|| {
        let reason = format!("HTTP status {status} without Rampart's label headers");
        match (status.as_u16(), retry_after) {
            (http_status @ (401 | 403 | 413 | 429), _) | (http_status @ 503, Some(_)) => {
                ErrorCause::ProxyRefused { http_status, retry_after }
            }
            // A proxy has lost its connection to the server, or has timed out.
            (502..=504, _) => ErrorCause::Transport(reason),
            _ => ErrorCause::InvalidReply(reason),
        }
    })?;
    // A reply about a withheld body has the receipt of its stub.
    if status.is_success() || status == reqwest::StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS {
        return Ok((label, response));
    }
    let error: ErrorReply = parse_json(
        &read_body(response, MAX_SMALL_REPLY_BYTES, INACTIVITY_TIMEOUT, |_, _| ()).await?,
    )?;
    let reply = RefusedReply { http_status: status.as_u16(), label, error, retry_after };
    Err(ErrorCause::Refused(Box::new(reply)))
}

/// Reads a whole body of at most `max_bytes`. It times out after a silence of `reply_timeout`, or
/// when it is that far behind the minimum rate. `handle_chunk` gets the body so far, and the length
/// of its last chunk.
pub(crate) async fn read_body(
    mut response: Response,
    max_bytes: usize,
    reply_timeout: Duration,
    mut handle_chunk: impl FnMut(&[u8], usize),
) -> Result<Bytes, ErrorCause> {
    let (mut body, start_time) = (BytesMut::new(), Instant::now());
    loop {
        let due_time = Instant::now().min(start_time + compute_transfer_time(body.len()));
        let previous_length = body.len();
        let read = read_chunk(&mut response, &mut body, max_bytes);
        if !timeout_at(due_time + reply_timeout, read).await.unwrap_or(Err(ErrorCause::Timeout))? {
            return Ok(body.freeze());
        }
        handle_chunk(&body, body.len() - previous_length);
    }
}

/// Appends the next chunk of the body to `buffer`. Returns `false` at the end of the body.
pub(crate) async fn read_chunk(
    response: &mut Response,
    buffer: &mut BytesMut,
    max_bytes: usize,
) -> Result<bool, ErrorCause> {
    let Some(chunk) = response.chunk().await? else { return Ok(false) };
    if buffer.len() + chunk.len() > max_bytes {
        return Err(ErrorCause::InvalidReply(format!("it exceeds {max_bytes} bytes")));
    }
    buffer.extend_from_slice(&chunk);
    Ok(true)
}

pub(crate) fn parse_json<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, ErrorCause> {
    serde_json::from_slice(bytes).map_err(ErrorCause::from_invalid_reply)
}

/// Reads `Retry-After`, which is a number of seconds or a date.
fn read_retry_after(response: &Response) -> Option<Duration> {
    let name = "retry-after";
    parse_header(response, name).map(Duration::from_secs).or_else(|| {
        let time = SystemTime::from(parse_header::<httpdate::HttpDate>(response, name)?);
        Some(time.duration_since(SystemTime::now()).unwrap_or_default())
    })
}

fn read_label(response: &Response) -> Option<Label> {
    Some(Label {
        committed_position: Position(parse_header(response, POSITION_HEADER)?),
        day: Day(parse_header(response, DAY_HEADER)?),
        state: parse_header(response, STATE_HEADER)?,
    })
}

fn parse_header<T: FromStr>(response: &Response, name: &str) -> Option<T> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}
