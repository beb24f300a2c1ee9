//! The files of a resume. All are public, and none is trusted.

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_core::consensus::DagExcerpt;
use rampart_storage::atomic_file::replace_file;
use rampart_types::{
    Checkpoint, CommitCertificate, CommitIndex, Digest, Federation, FederationId, ServerIndex,
    encode,
};
use std::{
    fs,
    path::{Path, PathBuf},
};

const MAGIC: [u8; 8] = *b"RMPTRSUM";
/// The format version of all files of a resume.
const RESUME_VERSION: u32 = 1;
/// The size limit of a file. 80 uncertified rounds of the default budget take a quarter of it.
const MAX_FILE_BYTES: u64 = 2 << 30;

/// What one server knows beyond the log that all have stored.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Export {
    pub head: Option<CommitCertificate>,
    /// The last commit that the server has stored or that `excerpts` produce.
    pub last_index: CommitIndex,
    pub excerpts: Vec<DagExcerpt>,
}

/// The first checkpoint of the new epoch, and the excerpts that lead to its log.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Plan {
    pub checkpoint: Checkpoint,
    pub excerpts: Vec<DagExcerpt>,
}

/// Creates or replaces a file, atomically and durably.
pub(super) fn write_file(
    path: &Path,
    federation: &Federation,
    value: &impl BorshSerialize,
) -> Result<()> {
    let mut bytes = encode(&(MAGIC, RESUME_VERSION, federation.id, value));
    bytes.extend(Digest::compute_blake3(&bytes).0);
    replace_file(path, &bytes[..]).with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a file of `federation`.
pub(super) fn read_file<T: BorshDeserialize>(path: &Path, federation: &Federation) -> Result<T> {
    let read = || {
        let metadata = fs::metadata(path)?;
        ensure!(
            metadata.is_file() && metadata.len() <= MAX_FILE_BYTES,
            "expected a regular file of at most {MAX_FILE_BYTES} bytes"
        );
        decode_file(&fs::read(path)?, federation.id)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Iterates over the servers' files. An unreadable one gets a warning and counts as absent, so
/// that no server can block a step.
pub(super) fn read_server_files<T: BorshDeserialize>(
    federation: &Federation,
    get_path: impl Fn(ServerIndex) -> PathBuf,
) -> impl Iterator<Item = (ServerIndex, T)> {
    federation.committee.iter().filter_map(move |server| {
        let path = Some(get_path(server)).filter(|path| path.exists())?;
        let result = read_file(&path, federation);
        Some((server, result.inspect_err(|error| eprintln!("warning: {error:#}")).ok()?))
    })
}

fn decode_file<T: BorshDeserialize>(bytes: &[u8], expected_id: FederationId) -> Result<T> {
    ensure!(bytes.starts_with(&MAGIC), "the file is not from `rampart resume`");
    let mut contents = match bytes.split_last_chunk() {
        Some((contents, checksum)) if Digest::compute_blake3(contents).0 == *checksum => contents,
        _ => bail!("the checksum is incorrect; copy the file again, as binary data"),
    };
    let (_, version, id) = <([u8; 8], u32, FederationId)>::deserialize(&mut contents)?;
    ensure!(version == RESUME_VERSION, "version is {version}; expected {RESUME_VERSION}");
    ensure!(id == expected_id, "the file belongs to federation {id}; expected {expected_id}");
    borsh::from_slice(contents).context("the contents do not match the file name")
}
