//! The files of a resume. All are public, and none is trusted.

use super::ResumeHost;
use super::certificates::MAX_EVIDENCE_COUNT;
use crate::consensus::DagExcerpt;
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    Checkpoint, CommitCertificate, CommitIndex, Digest, Epoch, Federation, FederationId, Position,
    ServerIndex, SignatureShare, Statement, Transition, encode,
};
use std::{io, ops::RangeInclusive};

const MAGIC: [u8; 8] = *b"RMPTRSUM";
/// The size limit of a file. 80 uncertified rounds of the default budget take a quarter of it.
pub const MAX_FILE_BYTES: u64 = 2 << 30;
/// The name of the plan among the exchanged files.
pub const PLAN_FILE_NAME: &str = "plan.bin";

/// The contents of a file of a resume.
pub(super) trait ResumeFile: BorshSerialize + BorshDeserialize {
    /// The format versions that are read. The last one is written.
    const VERSIONS: RangeInclusive<u32>;

    /// Fails if using the contents would take too long.
    fn check_limits(&self) -> Result<()> {
        Ok(())
    }
}

impl ResumeFile for Export {
    const VERSIONS: RangeInclusive<u32> = 5..=5;

    fn check_limits(&self) -> Result<()> {
        let evidence_count = self.history.evidence.len();
        ensure!(
            evidence_count <= MAX_EVIDENCE_COUNT,
            "it has {evidence_count} certificates as evidence; the limit is {MAX_EVIDENCE_COUNT}"
        );
        Ok(self.excerpts.iter().try_for_each(DagExcerpt::check_limits)?)
    }
}

impl ResumeFile for Plan {
    /// A home stores its last signed plan, which may be from any release.
    const VERSIONS: RangeInclusive<u32> = 1..=5;

    fn check_limits(&self) -> Result<()> {
        Ok(self.excerpts.iter().try_for_each(DagExcerpt::check_limits)?)
    }
}

impl ResumeFile for PlanSignature {
    /// A home that has missed a resume, or has signed with 0.2.0, needs these to enter its epoch.
    const VERSIONS: RangeInclusive<u32> = 1..=4;
}

/// The contents of `finished-INDEX.bin`.
impl ResumeFile for Checkpoint {
    const VERSIONS: RangeInclusive<u32> = 4..=4;
}

/// The contents of `chain.bin`.
impl ResumeFile for Vec<Transition> {
    const VERSIONS: RangeInclusive<u32> = 5..=5;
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
    pub fn is_intact(&self, files: Files, signer: ServerIndex, checkpoint: Checkpoint) -> bool {
        let statement = Statement::IntactDisk(checkpoint);
        matches!(self, Self::Intact(share) if files.host.verify_share(files.federation, signer, &statement, share))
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
    /// Set if the log ends with an uncertified final commit after which other keys sign (M13).
    #[borsh(deserialize_with = "read_appended_field")]
    pub final_index: Option<CommitIndex>,
}

/// A data directory that existed when a plan was computed.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PlanSource {
    pub data_id: Digest,
    /// The directory's last checkpoint, if the planned log extends it.
    pub kept_checkpoint: Option<Checkpoint>,
}

impl Plan {
    /// Returns the checkpoint that the signers certify. At a final commit that retires their keys it
    /// is that commit's own, so that they start no epoch which the next members could use again.
    pub fn get_signed_checkpoint(&self) -> Checkpoint {
        let commit_index = self.lineage.final_index.unwrap_or(self.checkpoint.commit_index);
        Checkpoint { commit_index, ..self.checkpoint }
    }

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

/// The exchanged files, with the federation and the configuration to which they must belong.
#[derive(Clone, Copy)]
pub(super) struct Files<'a> {
    pub host: &'a dyn ResumeHost,
    pub federation: &'a Federation,
}

impl Files<'_> {
    /// Creates or replaces the file `name`.
    pub fn write_file<T: ResumeFile>(self, name: &str, value: &T) -> Result<()> {
        (encode_file(value, self.federation.id))
            .and_then(|bytes| self.host.write_file(name, &bytes))
            .with_context(|| format!("cannot write {}", self.host.describe_file(name)))
    }

    /// Reads the file `name`, which must exist.
    pub fn read_file<T: ResumeFile>(self, name: &str) -> Result<T> {
        self.read_optional_file(name)?.with_context(|| {
            format!("cannot read {}: it does not exist", self.host.describe_file(name))
        })
    }

    fn read_optional_file<T: ResumeFile>(self, name: &str) -> Result<Option<T>> {
        let description = self.host.describe_file(name);
        let decode = |bytes: Vec<u8>| decode_file::<T>(&bytes, self.federation.id);
        let value = (self.host.read_file(name).and_then(|bytes| bytes.map(decode).transpose()))
            .with_context(|| format!("cannot read {description}"))?;
        (value.iter().try_for_each(T::check_limits))
            .with_context(|| format!("cannot use {description}"))?;
        Ok(value)
    }

    /// Reads the file `name`. An unreadable one gets a warning and counts as absent, so that no server
    /// can block a step.
    pub fn read_untrusted_file<T: ResumeFile>(self, name: &str) -> Option<T> {
        let result = self.read_optional_file(name);
        result.inspect_err(|error| self.host.report_warning(&format!("{error:#}"))).ok()?
    }

    /// Iterates over the servers' readable files.
    pub fn read_server_files<T: ResumeFile>(
        self,
        format_name: fn(ServerIndex) -> String,
    ) -> impl Iterator<Item = (ServerIndex, T)> {
        self.federation.committee.iter().filter_map(move |server| {
            Some((server, self.read_untrusted_file(&format_name(server))?))
        })
    }
}

/// Returns whether `bytes` are a plan of the federation with `federation_id`.
pub fn is_valid_plan(bytes: &[u8], federation_id: FederationId) -> bool {
    decode_file::<Plan>(bytes, federation_id).is_ok_and(|plan| plan.check_limits().is_ok())
}

pub(super) fn encode_file<T: ResumeFile>(
    value: &T,
    federation_id: FederationId,
) -> Result<Vec<u8>> {
    let mut bytes = encode(&(MAGIC, *T::VERSIONS.end(), federation_id, value));
    bytes.extend(Digest::compute_blake3(&bytes).0);
    let byte_count = bytes.len() as u64;
    ensure!(
        byte_count <= MAX_FILE_BYTES,
        "it would have {byte_count} bytes; the limit is {MAX_FILE_BYTES}"
    );
    Ok(bytes)
}

pub(super) fn decode_file<T: ResumeFile>(bytes: &[u8], expected_id: FederationId) -> Result<T> {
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
