//! The ceremony directory. All its files are public, and none is trusted.
//!
//! | Path | Content |
//! |---|---|
//! | `plan.json` | participants and parameters |
//! | `accounts.bin` | the imported accounts, if any |
//! | `dealings/INDEX.json`, `reviews/INDEX.json` | the messages of participant `INDEX` |

use crate::output::print_diagnostic;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rampart_server::{PeerAddress, files};
use rampart_storage::{
    ACCOUNT_FILE_NAME, AccountFile,
    atomic_file::{replace_file, replace_file_in_directory},
};
use rampart_types::{
    ServerIndex,
    crypto::ceremony::{Ceremony, CeremonyError, Dealings, Outcome},
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs,
    path::{Path, PathBuf},
};

const PLAN_FILE_NAME: &str = "plan.json";
pub(super) const DEALINGS: &str = "dealings";
pub(super) const REVIEWS: &str = "reviews";

/// A ceremony directory and its plan.
pub(super) struct CeremonyDirectory {
    pub path: PathBuf,
    pub ceremony: Ceremony,
}

impl CeremonyDirectory {
    /// Writes the plan of `ceremony`, after the account file `accounts`.
    pub fn create(path: PathBuf, ceremony: Ceremony, accounts: Option<Bytes>) -> Result<Self> {
        let directory = Self { path, ceremony };
        directory.parse_peer_addresses()?;
        let plan_path = directory.path.join(PLAN_FILE_NAME);
        ensure!(!plan_path.exists(), "{} exists; use a new directory", plan_path.display());
        fs::create_dir_all(&directory.path)
            .with_context(|| format!("cannot create {}", directory.path.display()))?;
        if let Some(bytes) = accounts {
            create_public_file(&directory.path.join(ACCOUNT_FILE_NAME), &bytes)?;
        }
        write_public_json(&plan_path, directory.ceremony.get_plan())?;
        Ok(directory)
    }

    /// Reads the plan. Its descriptors' signatures are not checked.
    pub fn open(path: PathBuf) -> Result<Self> {
        let plan_path = path.join(PLAN_FILE_NAME);
        let ceremony = Ceremony::new(files::read_json(&plan_path, "ceremony plan")?)
            .with_context(|| format!("{} is invalid", plan_path.display()))?;
        Ok(Self { path, ceremony })
    }

    /// Returns the verified contents of the account file, if the plan imports accounts. Others can
    /// replace the file at any time, so only these bytes may be copied.
    pub fn read_accounts(&self) -> Result<Option<Bytes>> {
        let Some(expected) = &self.ceremony.get_plan().accounts else { return Ok(None) };
        let path = self.path.join(ACCOUNT_FILE_NAME);
        let read = || {
            let bytes = Bytes::from(fs::read(&path)?);
            AccountFile::from_bytes(bytes.clone(), expected).map(|_| Some(bytes))
        };
        ensure!(path.is_file(), "{} is missing or is not a regular file", path.display());
        read().with_context(|| format!("{} is not the account file of the plan", path.display()))
    }

    pub fn parse_peer_addresses(&self) -> Result<Vec<PeerAddress>> {
        let descriptors =
            self.ceremony.get_plan().participants.iter().map(|signed| &signed.content);
        descriptors
            .map(|descriptor| {
                let context =
                    || format!("participant {:?} has an invalid address", descriptor.name);
                descriptor.address.parse().with_context(context)
            })
            .collect()
    }

    /// Writes the `message` of `author` to `subdirectory`, and returns its path.
    pub fn publish_message(
        &self,
        subdirectory: &str,
        author: ServerIndex,
        message: &impl Serialize,
    ) -> Result<PathBuf> {
        let parent = self.path.join(subdirectory);
        let path = self.get_message_path(subdirectory, author);
        reject_symbolic_link(&parent)?;
        reject_symbolic_link(&path)?;
        fs::create_dir_all(&parent)
            .with_context(|| format!("cannot create {}", parent.display()))?;
        replace_file_in_directory(
            &parent,
            &format_message_name(author),
            &encode_json(message)?[..],
        )
        .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    pub fn check_dealings(&self) -> Result<Dealings<'_>, CeremonyError> {
        self.ceremony.check_dealings(|dealer| self.read_message(DEALINGS, dealer))
    }

    /// Checks the dealings and then the reviews.
    pub fn check_outcome(&self) -> Result<Outcome<'_>, CeremonyError> {
        self.check_dealings()?.check_reviews(|reviewer| self.read_message(REVIEWS, reviewer))
    }

    /// An unreadable file counts as absent, so that it cannot hide the state of the others.
    fn read_message<T: DeserializeOwned>(
        &self,
        subdirectory: &str,
        author: ServerIndex,
    ) -> Option<T> {
        let path = self.get_message_path(subdirectory, author);
        let result = path.is_file().then(|| files::read_json(&path, "ceremony message"))?;
        result.inspect_err(|error| print_diagnostic(format_args!("warning: {error:#}"))).ok()
    }

    fn get_message_path(&self, subdirectory: &str, author: ServerIndex) -> PathBuf {
        self.path.join(subdirectory).join(format_message_name(author))
    }
}

fn format_message_name(author: ServerIndex) -> String {
    format!("{author}.json")
}

fn encode_json(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(value)? + "\n").into_bytes())
}

fn reject_symbolic_link(path: &Path) -> Result<()> {
    ensure!(!path.is_symlink(), "cannot write to {}: it is a symbolic link", path.display());
    Ok(())
}

/// Creates a file that holds no secret. Fails if `path` exists with other contents.
fn create_public_file(path: &Path, contents: &[u8]) -> Result<()> {
    reject_symbolic_link(path)?;
    let context = || format!("cannot write {}", path.display());
    ensure!(
        !path.exists() || (path.is_file() && fs::read(path).with_context(context)? == contents),
        "{} exists with other contents; remove it or choose another path",
        path.display()
    );
    replace_file(path, contents).with_context(context)
}

/// Writes `value` as [`create_public_file`] does.
pub(super) fn write_public_json(path: &Path, value: &impl Serialize) -> Result<()> {
    create_public_file(path, &encode_json(value)?)
}
