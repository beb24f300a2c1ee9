//! HTTP connections, and the parts of a reply that all endpoints share.

use crate::{ErrorCause, RefusedReply};
use bytes::{Bytes, BytesMut};
use rampart_types::api::{DAY_HEADER, ErrorReply, Label, POSITION_HEADER, STATE_HEADER};
use rampart_types::{Day, Position};
use reqwest::{Response, Url, header::RETRY_AFTER};
use std::sync::{Arc, LazyLock};
use std::{net::IpAddr, str::FromStr, time::Duration};

/// The size limit of a reply or stream message. It admits the largest page in JSON.
pub(crate) const MAX_REPLY_BYTES: usize = 32 << 20;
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
    pub connect_timeout: Duration,
    /// The time that a reply may take beyond its request's `wait`, and the longest silence of a
    /// stream.
    pub reply_timeout: Duration,
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self {
            http_version: HttpVersion::default(),
            connect_timeout: Duration::from_secs(2),
            reply_timeout: Duration::from_secs(5),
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
    let mut builder = reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        // A lying server must not send the client to another host.
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(config.connect_timeout)
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .http2_keep_alive_interval(PING_INTERVAL)
        .http2_keep_alive_timeout(config.reply_timeout)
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

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

/// Returns the label of a successful reply, or the error that the reply holds.
pub(crate) async fn check_response(response: Response) -> Result<(Label, Response), ErrorCause> {
    let status = response.status();
    let label = read_label(&response).ok_or_else(|| {
        let reason = format!("HTTP status {status} without Rampart's label headers");
        match status.as_u16() {
            // A proxy has lost its connection to the server, or has timed out.
            502..=504 => ErrorCause::Transport(reason),
            _ => ErrorCause::InvalidReply(reason),
        }
    })?;
    if status.is_success() {
        return Ok((label, response));
    }
    let retry_after = parse_header(&response, RETRY_AFTER.as_str()).map(Duration::from_secs);
    let error: ErrorReply = parse_json(&read_body(response).await?)?;
    let reply = RefusedReply { http_status: status.as_u16(), label, error, retry_after };
    Err(ErrorCause::Refused(Box::new(reply)))
}

/// Reads a whole body of at most [`MAX_REPLY_BYTES`].
pub(crate) async fn read_body(mut response: Response) -> Result<Bytes, ErrorCause> {
    let mut body = BytesMut::new();
    while read_chunk(&mut response, &mut body).await? {}
    Ok(body.freeze())
}

/// Appends the next chunk of the body to `buffer`. Returns `false` at the end of the body.
pub(crate) async fn read_chunk(
    response: &mut Response,
    buffer: &mut BytesMut,
) -> Result<bool, ErrorCause> {
    let Some(chunk) = response.chunk().await? else { return Ok(false) };
    if buffer.len() + chunk.len() > MAX_REPLY_BYTES {
        return Err(ErrorCause::InvalidReply(format!("it exceeds {MAX_REPLY_BYTES} bytes")));
    }
    buffer.extend_from_slice(&chunk);
    Ok(true)
}

pub(crate) fn parse_json<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, ErrorCause> {
    serde_json::from_slice(bytes).map_err(ErrorCause::from_invalid_reply)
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
