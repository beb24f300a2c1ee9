//! The files of a resume. All are public, and none is trusted.

use super::certificates::MAX_EVIDENCE_COUNT;
use crate::output::print_diagnostic;
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_core::consensus::DagExcerpt;
use rampart_storage::atomic_file::replace_file;
use rampart_types::{
    Checkpoint, CommitCertificate, CommitIndex, Digest, Epoch, Federation, FederationId, Position,
    ServerIndex, SignatureShare, Statement, crypto::verify_share, encode,
};
use std::{
    fs, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

const MAGIC: [u8; 8] = *b"RMPTRSUM";
/// The size limit of a file. 80 uncertified rounds of the default budget take a quarter of it.
const MAX_FILE_BYTES: u64 = 2 << 30;

/// The contents of a file of a resume.
pub(super) trait ResumeFile: BorshSerialize + BorshDeserialize {
    /// The format versions that are read. The last one is written.
    const VERSIONS: RangeInclusive<u32>;
}

impl ResumeFile for Export {
    const VERSIONS: RangeInclusive<u32> = 5..=5;
}

impl ResumeFile for Plan {
    /// A home stores its last signed plan, which may be from any release.
    const VERSIONS: RangeInclusive<u32> = 1..=4;
}

impl ResumeFile for PlanSignature {
    /// A home that has missed a resume, or has signed with 0.2.0, needs these to enter its epoch.
    const VERSIONS: RangeInclusive<u32> = 1..=4;
}

/// The contents of `finished-INDEX.bin`.
impl ResumeFile for Checkpoint {
    const VERSIONS: RangeInclusive<u32> = 4..=4;
}

/// What one server knows beyond the log that all have stored.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Export {
    pub head: Option<CommitCertificate>,
    /// The last commit that the server has stored or that `excerpts` produce.
    pub last_index: CommitIndex,
    pub excerpts: Vec<DagExcerpt>,
    pub history: ServerHistory,
}

/// What a server's home shows beside its log.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ServerHistory {
    /// The last certificate behind a damaged block.
    pub detached_certificate: Option<CommitCertificate>,
    /// Whether the server may have signed commits that it cannot compute again.
    pub has_lost_disk: bool,
    /// The highest epoch that the server has signed, entered or stored.
    pub used_epoch: Epoch,
    /// The random ID of the server's `data/`.
    pub data_id: Digest,
    /// The certificate that a client has presented, and those of a fork.
    pub evidence: Vec<CommitCertificate>,
}

/// One server's signature of a plan.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PlanSignature {
    pub share: SignatureShare,
    #[borsh(deserialize_with = "read_appended_field")]
    pub disk: SignerDisk,
}

/// Whether a signer may have signed commits that it cannot compute again.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) enum SignerDisk {
    /// A file of version 3 or earlier. It counts as lost, because anyone can write this value.
    #[default]
    Unknown,
    Lost,
    /// With the signer's share of [`Statement::IntactDisk`].
    Intact(SignatureShare),
}

impl SignerDisk {
    /// Returns whether `signer` has signed that its disk was intact for the plan of `checkpoint`.
    pub fn is_intact(
        &self,
        federation: &Federation,
        signer: ServerIndex,
        checkpoint: Checkpoint,
    ) -> bool {
        let statement = Statement::IntactDisk(checkpoint);
        matches!(self, Self::Intact(share) if verify_share(federation, signer, &statement, share))
    }
}

/// The first checkpoint of the new epoch, and the excerpts that lead to its log.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Plan {
    pub checkpoint: Checkpoint,
    pub excerpts: Vec<DagExcerpt>,
    #[borsh(deserialize_with = "read_appended_field")]
    pub lineage: PlanLineage,
}

/// What a planned log continues. No signature covers it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct PlanLineage {
    pub sources: Vec<PlanSource>,
    /// For each earlier epoch, the size up to which the planned log has that epoch's entries.
    pub epoch_ends: Vec<(Epoch, Position)>,
}

/// A data directory that existed when a plan was computed.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PlanSource {
    pub data_id: Digest,
    /// The directory's last checkpoint, if the planned log extends it.
    pub kept_checkpoint: Option<Checkpoint>,
}

impl Plan {
    pub fn find_source(&self, data_id: Option<Digest>) -> Option<&PlanSource> {
        self.lineage.sources.iter().find(|source| Some(source.data_id) == data_id)
    }

    /// Returns whether the planned log extends the certified `checkpoint`, unless its epoch has forked.
    pub fn continues_checkpoint(&self, checkpoint: Checkpoint) -> bool {
        if checkpoint.log_size >= self.checkpoint.log_size {
            return checkpoint.log_root == self.checkpoint.log_root;
        }
        self.lineage.epoch_ends.iter().any(|(epoch, log_size)| {
            *epoch == checkpoint.commit_index.get_epoch() && checkpoint.log_size <= *log_size
        })
    }
}

/// Reads the last field of a file, or returns its default if the file ends before it.
fn read_appended_field<T: BorshDeserialize + Default>(reader: &mut impl io::Read) -> io::Result<T> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    if bytes.is_empty() { Ok(T::default()) } else { borsh::from_slice(&bytes) }
}

/// Creates or replaces a file, atomically and durably.
pub(super) fn write_file<T: ResumeFile>(
    path: &Path,
    federation: &Federation,
    value: &T,
) -> Result<()> {
    let mut bytes = encode(&(MAGIC, *T::VERSIONS.end(), federation.id, value));
    bytes.extend(Digest::compute_blake3(&bytes).0);
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "{} would have {} bytes; the limit is {MAX_FILE_BYTES}",
        path.display(),
        bytes.len()
    );
    replace_file(path, &bytes[..]).with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a file of `federation`.
pub(super) fn read_file<T: ResumeFile>(path: &Path, federation: &Federation) -> Result<T> {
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

/// Reads an export whose replay takes bounded time.
pub(super) fn read_export(path: &Path, federation: &Federation) -> Result<Export> {
    let export: Export = read_file(path, federation)?;
    check_excerpts(path, &export.excerpts)?;
    let evidence_count = export.history.evidence.len();
    ensure!(
        evidence_count <= MAX_EVIDENCE_COUNT,
        "{} has {evidence_count} certificates as evidence; the limit is {MAX_EVIDENCE_COUNT}",
        path.display()
    );
    Ok(export)
}

/// Reads a plan whose replay takes bounded time.
pub(super) fn read_plan(path: &Path, federation: &Federation) -> Result<Plan> {
    let plan: Plan = read_file(path, federation)?;
    check_excerpts(path, &plan.excerpts)?;
    Ok(plan)
}

fn check_excerpts(path: &Path, excerpts: &[DagExcerpt]) -> Result<()> {
    (excerpts.iter().try_for_each(DagExcerpt::check_limits))
        .with_context(|| format!("cannot use {}", path.display()))
}

/// Iterates over the servers' files. An unreadable one gets a warning and counts as absent, so
/// that no server can block a step.
pub(super) fn read_server_files<T>(
    federation: &Federation,
    get_path: impl Fn(ServerIndex) -> PathBuf,
    read: fn(&Path, &Federation) -> Result<T>,
) -> impl Iterator<Item = (ServerIndex, T)> {
    federation.committee.iter().filter_map(move |server| {
        let path = Some(get_path(server)).filter(|path| path.exists())?;
        let result = read(&path, federation);
        Some((
            server,
            result
                .inspect_err(|error| print_diagnostic(format_args!("warning: {error:#}")))
                .ok()?,
        ))
    })
}

fn decode_file<T: ResumeFile>(bytes: &[u8], expected_id: FederationId) -> Result<T> {
    ensure!(bytes.starts_with(&MAGIC), "the file is not from `rampart resume`");
    let mut contents = match bytes.split_last_chunk() {
        Some((contents, checksum)) if Digest::compute_blake3(contents).0 == *checksum => contents,
        _ => bail!("the checksum is incorrect; copy the file again, as binary data"),
    };
    let (_, version, id) = <([u8; 8], u32, FederationId)>::deserialize(&mut contents)?;
    ensure!(
        T::VERSIONS.contains(&version),
        "version is {version}; expected {}, so repeat its step with this release",
        T::VERSIONS.end()
    );
    ensure!(id == expected_id, "the file belongs to federation {id}; expected {expected_id}");
    borsh::from_slice(contents).context("the contents do not match the file name")
}
