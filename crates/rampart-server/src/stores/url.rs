//! The URL of a directory or of a prefix in an S3 bucket.

use super::s3::{S3Location, S3Store};
use anyhow::{Context as _, Result, bail, ensure};
use rampart_core::ledger::ObjectStore;
use rampart_storage::{DirectoryStore, FileDisk};
use reqwest::Url;
use std::{fmt, io, path::PathBuf, str::FromStr, sync::Arc};

const EXPECTED_FORMS: &str = "expected file:///DIRECTORY or s3://BUCKET/PREFIX?endpoint=URL";

/// A valid store URL. It holds no credentials, and no error of its parser quotes the text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreUrl {
    text: String,
    location: Location,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Location {
    Directory(PathBuf),
    S3(Box<S3Location>),
}

/// What a writer of a remote store needs.
#[derive(Clone)]
pub struct UploadSettings {
    /// Holds each object in an unnamed file until it is complete.
    pub spool_directory: PathBuf,
    pub bytes_per_second: u64,
}

impl FromStr for StoreUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let url = parse_url(text).map_err(|error| anyhow::anyhow!("{error}; {EXPECTED_FORMS}"))?;
        let location = match url.scheme() {
            "file" => {
                let is_absolute = text.trim_start().to_lowercase().starts_with("file:/");
                let path = url.to_file_path().ok().filter(|_| is_absolute && url.query().is_none());
                Location::Directory(path.context("expected file:// and an absolute path")?)
            }
            "s3" => Location::S3(parse_s3_location(&url)?.into()),
            _ => bail!("the scheme is unknown; {EXPECTED_FORMS}"),
        };
        Ok(Self { text: url.into(), location })
    }
}

pub(super) fn parse_url(text: &str) -> Result<Url> {
    let url = Url::parse(text)?;
    ensure!(
        url.username().is_empty() && url.password().is_none(),
        "it holds credentials, which belong in its credentials_file or in the environment"
    );
    ensure!(url.fragment().is_none(), "it has a #, which must be written as %23");
    Ok(url)
}

fn parse_s3_location(url: &Url) -> Result<S3Location> {
    let is_plain = |text: &str, others: &str| {
        text.chars().all(|it| it.is_ascii_alphanumeric() || others.contains(it))
    };
    let bucket = url.host_str().filter(|it| is_plain(it, "-._") && url.port().is_none());
    let prefix = url.path().trim_matches('/');
    ensure!(
        is_plain(prefix, "-._/") && !prefix.contains("//"),
        "the prefix is invalid; expected letters, digits, -, . and _ between single slashes"
    );
    let mut location = S3Location {
        bucket: bucket
            .context("the bucket is invalid; a host and a port belong in endpoint")?
            .into(),
        prefix: if prefix.is_empty() { String::new() } else { format!("{prefix}/") },
        ..S3Location::default()
    };
    for (name, value) in url.query_pairs() {
        match (&*name, &*value) {
            ("endpoint", _) => location.endpoint = Some(super::s3::parse_endpoint(&value)?),
            ("region", _) => location.region = Some(value.into()),
            ("credentials_file", path) if path.starts_with('/') => {
                location.credentials_file = Some(path.into())
            }
            ("credentials_file", _) => {
                bail!("credentials_file is relative; expected an absolute path")
            }
            ("addressing", "path") => location.is_virtual_host = false,
            ("addressing", "virtual") => location.is_virtual_host = true,
            _ => bail!(
                "a parameter is unknown; expected endpoint, region, credentials_file, or \
                 addressing with the value path or virtual"
            ),
        }
    }
    Ok(location)
}

impl StoreUrl {
    /// Returns the whole URL, with its parameters.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns the path of a `file://` URL.
    pub fn get_directory(&self) -> Option<&PathBuf> {
        match &self.location {
            Location::Directory(path) => Some(path),
            Location::S3(_) => None,
        }
    }

    /// Opens the store without a request. Without `upload`, it is only read.
    pub fn open_store(&self, upload: Option<&UploadSettings>) -> io::Result<Arc<dyn ObjectStore>> {
        Ok(match &self.location {
            Location::Directory(path) => {
                Arc::new(DirectoryStore(Arc::new(FileDisk::open_unlocked(path)?)))
            }
            Location::S3(location) => Arc::new(S3Store::new(location, upload.cloned())?),
        })
    }
}

/// Omits the parameters, because the status is public.
impl fmt::Display for StoreUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.text.split('?').next().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn valid_urls_name_their_location() {
        let url: StoreUrl = "file:///mnt/my%20shards".parse().unwrap();
        assert_eq!(url.get_directory().unwrap().to_str(), Some("/mnt/my shards"));
        let text = "s3://bucket/a/b/?endpoint=http://127.0.0.1:1&credentials_file=/etc/keys";
        let url: StoreUrl = text.parse().unwrap();
        assert_eq!((url.to_string().as_str(), url.as_str()), ("s3://bucket/a/b/", text));
        assert!(matches!(url.location, Location::S3(it) if it.prefix == "a/b/"));
    }

    #[test]
    fn errors_name_the_cause_and_quote_nothing() {
        for (text, expected) in [
            ("/SECRET", "expected file:///DIRECTORY"),
            ("file:SECRET", "absolute path"),
            ("file://SECRET/shards", "absolute path"),
            ("gs://SECRET", "scheme is unknown"),
            ("s3://key:SECRET@bucket", "holds credentials"),
            ("s3://key:SECRET/x@bucket", "invalid port"),
            ("s3://bucket?endpoint=http://key:SECRET@127.0.0.1", "holds credentials"),
            ("s3://bucket?secret_key=SECRET", "parameter is unknown"),
            ("s3://bucket?endpoint=SECRET", "endpoint is invalid"),
            ("s3://bucket?credentials_file=SECRET", "absolute path"),
            ("s3://bucket:9000/SECRET", "belong in endpoint"),
            ("s3://bucket/SECRET KEY", "prefix is invalid"),
        ] {
            let message = format!("{:#}", text.parse::<StoreUrl>().unwrap_err());
            assert!(message.contains(expected) && !message.contains("SECRET"), "{text}: {message}");
        }
    }
}
