//! An [`ObjectStore`] on a prefix of an S3 bucket. Each object takes one `PUT`.

#[cfg(test)]
mod tests;

use super::UploadSettings;
use super::credentials::{read_credentials, read_variable};
use anyhow::{Context as _, anyhow, ensure};
use bytes::Bytes;
use http_body::Frame;
use http_body_util::StreamBody;
use parking_lot::Mutex;
use rampart_core::ledger::{ObjectStore, ObjectWriter};
use reqwest::header::{CONTENT_LENGTH, RANGE};
use reqwest::{Body, Client, RequestBuilder, Response, StatusCode, Url};
use rusty_s3::actions::{ListObjectsV2, ListObjectsV2Response};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use std::io::{self, ErrorKind, Seek, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use std::{collections::BTreeSet, fs::File, ops::Range, path::PathBuf, sync::Arc};
use tokio::{runtime::Runtime, sync::Notify, time::timeout};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A request of any size fails once no byte has moved for this long.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(20);
/// The bytes of an upload that wait in the socket's buffer make no visible progress.
const UPLOAD_TIMEOUT_FACTOR: u32 = 2;
const MIN_BYTES_PER_SECOND: u64 = 20_000;
const UPLOAD_PART_BYTES: u64 = 64 << 10;
/// A server has other sources for a read, and its threads repeat their work by themselves.
const SERVER_RETRY_DURATION: Duration = Duration::from_millis(500);
/// A command would lose its progress.
const COMMAND_RETRY_DURATION: Duration = Duration::from_secs(90);
/// With a doubling delay, the attempts span at least 25 s.
const MAX_ATTEMPT_COUNT: u32 = 9;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// After a failure of the connection, calls fail at once for this long and block no thread.
const FAILURE_DURATION: Duration = Duration::from_secs(1);
/// It only has to cover the start of a request, and the error of the clock.
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(3600);
/// The limit on one page of a listing, which has up to 1,000 keys.
const MAX_LISTING_BYTES: u64 = 8 << 20;
/// A page has up to 1,000 names.
const MAX_LISTING_PAGE_COUNT: usize = 10_000;
const MAX_ERROR_BYTES: u64 = 16 << 10;
/// Most providers accept it, and the others name theirs in their error.
const DEFAULT_REGION: &str = "us-east-1";

/// The parts of an `s3://` URL. The environment supplies those that are `None`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct S3Location {
    pub bucket: String,
    /// Empty, or ends with a slash.
    pub prefix: String,
    pub endpoint: Option<Url>,
    pub region: Option<String>,
    pub credentials_file: Option<PathBuf>,
    pub is_virtual_host: bool,
}

#[derive(Clone)]
pub(super) struct S3Store {
    client: Client,
    /// Has no thread: the callers drive it.
    runtime: Arc<Runtime>,
    inactivity_timeout: Duration,
    /// No attempt starts later than this after the first.
    retry_duration: Duration,
    bucket: Arc<Bucket>,
    location: Arc<S3Location>,
    upload: Option<UploadSettings>,
    /// The time and the message of the last failure of the connection.
    last_failure: Arc<Mutex<Option<(Instant, String)>>>,
}

struct S3Writer {
    store: S3Store,
    name: String,
    file: File,
    bytes_per_second: u64,
}

pub(super) fn parse_endpoint(text: &str) -> anyhow::Result<Url> {
    let url = super::url::parse_url(text).context("endpoint is invalid")?;
    ensure!(
        matches!(url.scheme(), "http" | "https") && url.query().is_none(),
        "endpoint is invalid; expected https://HOST or http://HOST:PORT"
    );
    Ok(url)
}

fn convert_error(error: impl Into<anyhow::Error>) -> io::Error {
    io::Error::other(format!("{:#}", error.into()))
}

impl S3Store {
    pub fn new(location: &S3Location, upload: Option<UploadSettings>) -> io::Result<Self> {
        let read_endpoint = || {
            let text = read_variable(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]);
            parse_endpoint(&text.context("it has no endpoint, and AWS_ENDPOINT_URL is not set")?)
        };
        let endpoint =
            location.endpoint.clone().map_or_else(read_endpoint, Ok).map_err(convert_error)?;
        let region = (location.region.clone())
            .or_else(|| read_variable(&["AWS_REGION", "AWS_DEFAULT_REGION"]))
            .unwrap_or_else(|| DEFAULT_REGION.to_owned());
        let mut builder = Client::builder()
            .tls_backend_preconfigured(rampart_client::build_tls_config(&endpoint))
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT);
        if rampart_client::is_loopback(&endpoint) {
            builder = builder.no_proxy();
        }
        let style = if location.is_virtual_host { UrlStyle::VirtualHost } else { UrlStyle::Path };
        let bucket = Bucket::new(endpoint, style, location.bucket.clone(), region);
        Ok(Self {
            client: builder.build().map_err(convert_error)?,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?.into(),
            inactivity_timeout: INACTIVITY_TIMEOUT,
            retry_duration: match upload {
                Some(_) => SERVER_RETRY_DURATION,
                None => COMMAND_RETRY_DURATION,
            },
            bucket: bucket.map_err(convert_error)?.into(),
            location: location.clone().into(),
            upload,
            last_failure: Arc::default(),
        })
    }

    /// Reads them for each request, so that a new key needs no restart.
    fn read_credentials(&self) -> io::Result<Option<Credentials>> {
        read_credentials(self.location.credentials_file.as_deref()).map_err(convert_error)
    }

    fn format_key(&self, name: &str) -> String {
        format!("{}{name}", self.location.prefix)
    }

    /// Repeats `attempt` while the endpoint is busy or silent, or its reply is incomplete.
    fn run_with_retries<T>(
        &self,
        mut attempt: impl AsyncFnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        use ErrorKind::{ConnectionAborted, NotConnected, ResourceBusy};
        if let Some((failed_at, message)) = &*self.last_failure.lock()
            && failed_at.elapsed() < FAILURE_DURATION
        {
            return Err(io::Error::new(NotConnected, message.clone()));
        }
        let (started_at, mut attempt_count) = (Instant::now(), 0);
        loop {
            let error = match self.runtime.block_on(attempt()) {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let delay = MIN_RETRY_DELAY * (1 << attempt_count);
            attempt_count += 1;
            if !matches!(error.kind(), ConnectionAborted | NotConnected | ResourceBusy)
                || attempt_count == MAX_ATTEMPT_COUNT
                || started_at.elapsed() + delay > self.retry_duration
            {
                if error.kind() == NotConnected {
                    *self.last_failure.lock() = Some((Instant::now(), error.to_string()));
                }
                return Err(error);
            }
            std::thread::sleep(delay);
        }
    }

    /// Returns a successful response. A missing object is [`ErrorKind::NotFound`], and a range
    /// beyond its end is [`ErrorKind::UnexpectedEof`]. The body of an upload signals `progress`.
    async fn send_request(
        &self,
        request: RequestBuilder,
        progress: Option<&Notify>,
    ) -> io::Result<Response> {
        let wait_for_silence = async {
            let Some(progress) = progress else {
                return tokio::time::sleep(self.inactivity_timeout).await;
            };
            let duration = self.inactivity_timeout * UPLOAD_TIMEOUT_FACTOR;
            while timeout(duration, progress.notified()).await.is_ok() {}
        };
        let result = tokio::select! {
            result = request.send() => result.map_err(describe_root_cause),
            () = wait_for_silence => Err("timed out".to_owned()),
        };
        let response = result.map_err(|cause| {
            io::Error::new(
                ErrorKind::NotConnected,
                format!("the endpoint does not answer: {cause}"),
            )
        })?;
        let (status, mut body) = (response.status(), Vec::new());
        if status.is_success() {
            return Ok(response);
        }
        // The status suffices if the body is incomplete.
        _ = self.read_body(response, MAX_ERROR_BYTES, &mut body).await;
        Err(describe_refusal(status, &String::from_utf8_lossy(&body)))
    }

    /// Appends to `bytes` until it has `max_bytes`. An error keeps what has arrived.
    async fn read_body(
        &self,
        mut response: Response,
        max_bytes: u64,
        bytes: &mut Vec<u8>,
    ) -> io::Result<()> {
        while let remaining_bytes @ 1.. = max_bytes - bytes.len() as u64 {
            let result = (timeout(self.inactivity_timeout, response.chunk()).await)
                .map_or(Err("timed out".to_owned()), |it| it.map_err(describe_root_cause));
            let part = result.map_err(|cause| {
                let message = format!("the reply is incomplete: {cause}");
                io::Error::new(ErrorKind::ConnectionAborted, message)
            })?;
            let Some(part) = part else { break };
            bytes.extend(&part[..remaining_bytes.min(part.len() as u64) as usize]);
        }
        Ok(())
    }

    /// Continues the read of `offsets` after `bytes`. Returns `false` if the reply has broken off
    /// after some progress.
    async fn continue_read(
        &self,
        key: &str,
        offsets: &Range<u64>,
        bytes: &mut Vec<u8>,
    ) -> io::Result<bool> {
        let credentials = self.read_credentials()?;
        let url = self.bucket.get_object(credentials.as_ref(), key).sign(SIGNATURE_LIFETIME);
        let (old_length, start) = (bytes.len(), offsets.start + bytes.len() as u64);
        let range = match offsets.end {
            u64::MAX => format!("bytes={start}-"),
            end => format!("bytes={start}-{}", end.max(start + 1) - 1),
        };
        let response = self.send_request(self.client.get(url).header(RANGE, range), None).await?;
        let is_range = response.status() == StatusCode::PARTIAL_CONTENT;
        if !is_range && offsets.start > 0 {
            return Err(io::Error::other("the endpoint ignores the Range header"));
        } else if !is_range {
            bytes.clear();
        }
        match self.read_body(response, offsets.end - offsets.start, bytes).await {
            Err(_) if is_range && bytes.len() > old_length => Ok(false),
            result => result.map(|()| true),
        }
    }
}

fn describe_root_cause(error: reqwest::Error) -> String {
    // The URL has the key's ID and a signature.
    anyhow!(error.without_url()).root_cause().to_string()
}

/// Quotes only the code, because the rest of the body can repeat the credentials.
fn describe_refusal(status: StatusCode, body: &str) -> io::Error {
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
    let code =
        code.map(|it| it.0).filter(|it| it.len() <= 64 && it.chars().all(char::is_alphanumeric));
    let code = code.unwrap_or("no S3 error code");
    let is_full = code.contains("Quota") || code.contains("Full");
    let (kind, advice) = match (status, code) {
        (_, "NoSuchKey") => (ErrorKind::NotFound, ""),
        (_, "NoSuchBucket") => (ErrorKind::NotADirectory, "; create the bucket"),
        (StatusCode::RANGE_NOT_SATISFIABLE, _) => (ErrorKind::UnexpectedEof, ""),
        _ if is_full || status == StatusCode::INSUFFICIENT_STORAGE => {
            (ErrorKind::StorageFull, "; the store is full")
        }
        (StatusCode::FORBIDDEN | StatusCode::UNAUTHORIZED, _) => (
            ErrorKind::PermissionDenied,
            "; check the credentials, their permissions and the clock",
        ),
        (StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT, _)
        | (_, "RequestTimeout") => (ErrorKind::ResourceBusy, ""),
        _ if status.is_server_error() => (ErrorKind::ResourceBusy, ""),
        _ => (ErrorKind::Other, "; check endpoint, region and addressing"),
    };
    io::Error::new(kind, format!("HTTP status {} ({code}){advice}", status.as_u16()))
}

/// The parser requires Amazon's XML namespace, whereas other providers declare their own or none.
fn parse_listing(body: &str) -> io::Result<ListObjectsV2Response> {
    const START_TAG: &str = r#"<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">"#;
    let parts = body.split_once("<ListBucketResult").and_then(|(_, rest)| rest.split_once('>'));
    (parts.and_then(|(_, rest)| ListObjectsV2::parse_response(&format!("{START_TAG}{rest}")).ok()))
        .ok_or_else(|| io::Error::other("the reply is no S3 listing; check endpoint"))
}

impl ObjectStore for S3Store {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        let (key, mut bytes) = (self.format_key(name), Vec::new());
        loop {
            match self
                .run_with_retries(async || self.continue_read(&key, &offsets, &mut bytes).await)
            {
                Ok(false) => {}
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
                _ => return Ok(Some(bytes)),
            }
        }
    }

    fn create_object(&self, name: &str) -> io::Result<Box<dyn ObjectWriter>> {
        let upload = self.upload.as_ref().ok_or(ErrorKind::ReadOnlyFilesystem)?;
        Ok(Box::new(S3Writer {
            store: self.clone(),
            name: name.to_owned(),
            file: tempfile::tempfile_in(&upload.spool_directory)?,
            bytes_per_second: upload.bytes_per_second.max(MIN_BYTES_PER_SECOND),
        }))
    }

    fn remove_object(&self, name: &str) -> io::Result<()> {
        let (credentials, key) = (self.read_credentials()?, self.format_key(name));
        let url = self.bucket.delete_object(credentials.as_ref(), &key).sign(SIGNATURE_LIFETIME);
        let request = async || self.send_request(self.client.delete(url.clone()), None).await;
        match self.run_with_retries(request) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>> {
        let (credentials, mut names) = (self.read_credentials()?, Vec::new());
        let mut action = self.bucket.list_objects_v2(credentials.as_ref());
        action.with_prefix(self.format_key(prefix));
        action.with_delimiter("/");
        let mut tokens = BTreeSet::new();
        while tokens.len() < MAX_LISTING_PAGE_COUNT {
            let page = self.run_with_retries(async || {
                let request = self.client.get(action.sign(SIGNATURE_LIFETIME));
                let (response, mut body) = (self.send_request(request, None).await?, Vec::new());
                self.read_body(response, MAX_LISTING_BYTES, &mut body).await?;
                parse_listing(&String::from_utf8_lossy(&body))
            })?;
            let keys =
                page.contents.iter().filter_map(|it| it.key.strip_prefix(&self.location.prefix));
            // Some tools create an object for a prefix itself.
            names.extend(keys.filter(|name| !name.is_empty()).map(str::to_owned));
            match page.next_continuation_token {
                Some(token) if tokens.insert(token.clone()) => {
                    action.with_continuation_token(token)
                }
                Some(_) => break,
                None => return Ok(names),
            }
        }
        Err(io::Error::other("the listing does not end; check endpoint"))
    }
}

impl ObjectWriter for S3Writer {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)
    }

    fn commit_object(self: Box<Self>) -> io::Result<()> {
        let Self { store, name, mut file, bytes_per_second } = *self;
        let (length, file) = (file.stream_position()?, Arc::new(file));
        let (credentials, key) = (store.read_credentials()?, store.format_key(&name));
        let url = store.bucket.put_object(credentials.as_ref(), &key).sign(SIGNATURE_LIFETIME);
        store.run_with_retries(async || {
            let progress = Arc::new(Notify::new());
            let body = build_paced_body(file.clone(), length, bytes_per_second, progress.clone());
            let request = store.client.put(url.clone()).header(CONTENT_LENGTH, length).body(body);
            store.send_request(request, Some(&progress)).await.map(drop)
        })
    }
}

/// Leaves the rest of the uplink to consensus, and signals `progress` for each part.
fn build_paced_body(
    file: Arc<File>,
    length: u64,
    bytes_per_second: u64,
    progress: Arc<Notify>,
) -> Body {
    let started_at = tokio::time::Instant::now();
    let read_part = move |offset: u64| {
        let (file, progress) = (file.clone(), progress.clone());
        async move {
            let due_at =
                started_at + Duration::from_secs_f64(offset as f64 / bytes_per_second as f64);
            // A timer would wait for the next millisecond.
            if tokio::time::Instant::now() < due_at {
                tokio::time::sleep_until(due_at).await;
            }
            progress.notify_one();
            let mut bytes = vec![0; UPLOAD_PART_BYTES.min(length - offset) as usize];
            file.read_exact_at(&mut bytes, offset).map(|()| Frame::data(Bytes::from(bytes)))
        }
    };
    let offsets = futures::stream::iter((0..length).step_by(UPLOAD_PART_BYTES as usize));
    Body::wrap(StreamBody::new(futures::StreamExt::then(offsets, read_part)))
}
