//! An [`ObjectStore`] on a prefix of an S3 bucket. Each object takes one `PUT`.

use super::UploadSettings;
use super::credentials::{read_credentials, read_variable};
use anyhow::{Context as _, anyhow, ensure};
use parking_lot::Mutex;
use rampart_core::ledger::{ObjectStore, ObjectWriter};
use reqwest::blocking::{Body, Client, RequestBuilder, Response};
use reqwest::{StatusCode, Url, header::RANGE};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle, actions::ListObjectsV2};
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::time::{Duration, Instant};
use std::{collections::BTreeSet, fs::File, ops::Range, path::PathBuf, sync::Arc};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A request may take this long, and the time of its bytes at [`MIN_BYTES_PER_SECOND`].
const BASE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: u64 = 20_000;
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

/// Leaves the rest of the uplink to consensus.
struct PacedReader {
    file: File,
    bytes_per_second: u64,
    started_at: Instant,
    byte_count: u64,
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

    /// Returns a successful response. A missing object is [`ErrorKind::NotFound`], and a range
    /// beyond its end is [`ErrorKind::UnexpectedEof`].
    fn send_request(&self, request: RequestBuilder, byte_count: u64) -> io::Result<Response> {
        if let Some((failed_at, message)) = &*self.last_failure.lock()
            && failed_at.elapsed() < FAILURE_DURATION
        {
            return Err(io::Error::other(message.clone()));
        }
        let timeout = BASE_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND);
        let response = request.timeout(timeout).send().map_err(|error| {
            // The URL has the key's ID and a signature.
            let error = anyhow!(error.without_url());
            let message = format!("the endpoint does not answer: {}", error.root_cause());
            *self.last_failure.lock() = Some((Instant::now(), message.clone()));
            io::Error::other(message)
        })?;
        if response.status().is_success() { Ok(response) } else { Err(describe_refusal(response)) }
    }
}

/// Quotes only the code, because the rest of the body can repeat the credentials.
fn describe_refusal(response: Response) -> io::Error {
    let status = response.status();
    let body = read_body(response, MAX_ERROR_BYTES).unwrap_or_default();
    let body = String::from_utf8_lossy(&body);
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
    let code =
        code.map(|it| it.0).filter(|it| it.len() <= 64 && it.chars().all(char::is_alphanumeric));
    let code = code.unwrap_or("no S3 error code");
    let is_full = code.contains("Quota") || code.contains("Full");
    let (kind, advice) = match (status, code) {
        (_, "NoSuchKey") => (ErrorKind::NotFound, ""),
        (_, "NoSuchBucket") => (ErrorKind::Other, "; create the bucket"),
        (StatusCode::RANGE_NOT_SATISFIABLE, _) => (ErrorKind::UnexpectedEof, ""),
        _ if is_full || status == StatusCode::INSUFFICIENT_STORAGE => {
            (ErrorKind::StorageFull, "; the store is full")
        }
        (StatusCode::FORBIDDEN | StatusCode::UNAUTHORIZED, _) => (
            ErrorKind::PermissionDenied,
            "; check the credentials, their permissions and the clock",
        ),
        _ if status.is_server_error() => (ErrorKind::Other, ""),
        _ => (ErrorKind::Other, "; check endpoint, region and addressing"),
    };
    io::Error::new(kind, format!("HTTP status {} ({code}){advice}", status.as_u16()))
}

fn read_body(response: Response, max_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    response.take(max_bytes).read_to_end(&mut bytes).map_err(|error| {
        io::Error::other(format!("the reply is incomplete: {}", anyhow!(error).root_cause()))
    })?;
    Ok(bytes)
}

impl ObjectStore for S3Store {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        let (credentials, key) = (self.read_credentials()?, self.format_key(name));
        let url = self.bucket.get_object(credentials.as_ref(), &key).sign(SIGNATURE_LIFETIME);
        let (length, range) = match offsets {
            Range { start, end: u64::MAX } => (0, format!("bytes={start}-")),
            Range { start, end } => {
                (end - start, format!("bytes={start}-{}", end.max(start + 1) - 1))
            }
        };
        match self.send_request(self.client.get(url).header(RANGE, range), length) {
            Ok(response)
                if response.status() != StatusCode::PARTIAL_CONTENT && offsets.start > 0 =>
            {
                Err(io::Error::other("the endpoint ignores the Range header"))
            }
            Ok(response) => read_body(response, offsets.end - offsets.start).map(Some),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(Some(Vec::new())),
            Err(error) => Err(error),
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
        match self.send_request(self.client.delete(url), 0) {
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
            let response =
                self.send_request(self.client.get(action.sign(SIGNATURE_LIFETIME)), 0)?;
            let body = read_body(response, MAX_LISTING_BYTES)?;
            let page = ListObjectsV2::parse_response(&String::from_utf8_lossy(&body))
                .map_err(|_| io::Error::other("the reply is no S3 listing; check endpoint"))?;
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
        let length = file.stream_position()?;
        file.rewind()?;
        let (credentials, key) = (store.read_credentials()?, store.format_key(&name));
        let url = store.bucket.put_object(credentials.as_ref(), &key).sign(SIGNATURE_LIFETIME);
        let reader =
            PacedReader { file, bytes_per_second, started_at: Instant::now(), byte_count: 0 };
        store
            .send_request(store.client.put(url).body(Body::sized(reader, length)), length)
            .map(drop)
    }
}

impl Read for PacedReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let due = Duration::from_secs_f64(self.byte_count as f64 / self.bytes_per_second as f64);
        std::thread::sleep(due.saturating_sub(self.started_at.elapsed()));
        self.file.read(buffer).inspect(|length| self.byte_count += *length as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;

    /// Returns the error of a read from a server that sends `reply`, with the request in place of `REQUEST`.
    fn read_error(reply: &'static str) -> io::Error {
        let (listener, file) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::NamedTempFile::new().unwrap());
        std::fs::write(&file, "aws_access_key_id=SECRETID\naws_secret_access_key=SECRETKEY")
            .unwrap();
        let location = S3Location {
            bucket: "bucket".to_owned(),
            endpoint: format!("http://{}", listener.local_addr().unwrap()).parse().ok(),
            credentials_file: Some(file.path().into()),
            ..S3Location::default()
        };
        std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let request: String = lines.take_while(|line| !line.is_empty()).collect();
            assert!(request.contains("SECRETID"));
            stream.write_all(reply.replace("REQUEST", &request).as_bytes()).unwrap();
        });
        S3Store::new(&location, None).unwrap().read_object("shard-0-0", 5..10).unwrap_err()
    }

    #[test]
    fn each_failure_has_its_cause_and_no_credentials() {
        for (reply, expected) in [
            ("HTTP/1.1 507 X\r\n\r\n<Code>XMinioStorageFull</Code>REQUEST", "the store is full"),
            ("HTTP/1.1 403 X\r\n\r\n<Code>QuotaExceeded</Code>", "the store is full"),
            ("HTTP/1.1 403 X\r\n\r\n<Code>REQUEST</Code>", "check the credentials"),
            ("HTTP/1.1 404 X\r\n\r\n<html>REQUEST</html>", "check endpoint"),
            ("HTTP/1.1 307 X\r\nLocation: /\r\n\r\n", "HTTP status 307"),
            ("HTTP/1.1 200 X\r\n\r\n0123456789", "ignores the Range header"),
            ("HTTP/1.1 206 X\r\nContent-Length: 5\r\n\r\n56", "reply is incomplete"),
            ("", "does not answer"),
        ] {
            let error = read_error(reply);
            let message = format!("{error} {error:?}");
            assert!(message.contains(expected) && !message.contains("SECRET"), "{message}");
            assert_eq!(error.kind() == ErrorKind::StorageFull, expected.contains("full"));
        }
    }
}
