//! Checks downloaded chunks and states against their certificates.

use crate::Context;
use crate::protocol::{LogChunk, MAX_CHUNK_BYTES, Payload, PositionRange, PrefixProof};
use rampart_types::crypto::QuorumError;
use rampart_types::merkle::{self, MerkleFrontier};
use rampart_types::{
    CertifiedState, CommitCertificate, CommitIndex, Digest, Entry, EntryError, ErasureOrder,
    FederationId, MAX_EVENT_BYTES, Position, ServerIndex,
};
use std::collections::VecDeque;

/// The number of recent certificates that a chunk may repeat without another signature check.
const MAX_VERIFIED_CERTIFICATE_COUNT: usize = 32;

/// Why a peer's reply is invalid.
#[derive(Debug, thiserror::Error)]
pub(in crate::ledger) enum ReplyError {
    #[error("chunk has {0} bytes; the limit is {MAX_CHUNK_BYTES} and one entry")]
    ChunkTooLarge(usize),
    #[error("chunk has {actual} entries; expected 1 to {expected}")]
    EntryCount { expected: u64, actual: u64 },
    #[error("run of entries starts at position {actual}; expected at least {minimum}")]
    RunPosition { actual: Position, minimum: Position },
    #[error(transparent)]
    Entry(#[from] EntryError),
    #[error("commit certificate is invalid: {0}")]
    Certificate(#[from] QuorumError),
    #[error("resume state does not match the certified resume_digest")]
    ResumeState,
    #[error("commit {0} is of another epoch, without a proof that this epoch extends its log")]
    OtherEpoch(CommitIndex),
    #[error("entries up to position {0} are inconsistent with the certified log_root")]
    Inconsistent(Position),
}

/// The recent verified certificates of this epoch.
pub(super) struct VerifiedCertificates {
    context: Context,
    certificates: VecDeque<CommitCertificate>,
}

impl VerifiedCertificates {
    pub fn new(context: Context) -> Self {
        Self { context, certificates: VecDeque::new() }
    }

    pub fn insert_certificate(&mut self, certificate: &CommitCertificate) {
        // A certificate of an earlier epoch also needs an epoch proof.
        let is_current =
            certificate.checkpoint.commit_index.get_epoch() == self.context.federation.epoch;
        if is_current && !self.certificates.contains(certificate) {
            self.certificates.push_front(certificate.clone());
            self.certificates.truncate(MAX_VERIFIED_CERTIFICATE_COUNT);
        }
    }

    /// Returns whether the checkpoint of `certificate` is verified. The signers of one checkpoint
    /// differ between servers, so the verified ones then replace the sender's.
    pub fn replace_signers(&self, certificate: &mut CommitCertificate) -> bool {
        let verified = self.certificates.iter().find(|it| it.checkpoint == certificate.checkpoint);
        verified.map(|it| certificate.clone_from(it)).is_some()
    }

    /// Verifies a state of this epoch, without a signature check if its checkpoint is known.
    pub fn verify_state(&self, state: &mut CertifiedState) -> Result<(), ReplyError> {
        match self.replace_signers(&mut state.certificate) {
            true => verify_resume_state(state),
            false => verify_state(&self.context, state, None),
        }
    }
}

/// When the signature of a chunk's certificate is verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::ledger) enum CertificateCheck {
    /// The certificate is known to be valid and of this epoch.
    Completed,
    InJob,
    /// The certificate is of this epoch, and is verified only if no later chunk proves the entries.
    Deferred,
}

/// Decodes and hashes a chunk, and verifies the certificate that it carries.
#[derive(Debug)]
pub(in crate::ledger) struct ChunkJob {
    pub sender: ServerIndex,
    pub range: PositionRange,
    pub chunk: Box<LogChunk>,
    /// Verifies the certificates of `chunk`.
    pub chain: std::sync::Arc<rampart_types::ConfigurationChain>,
    /// Whether the range ends at a state of this server's own log, and so needs no epoch proof.
    pub is_anchored: bool,
    pub certificate_check: CertificateCheck,
}

#[derive(Debug)]
pub(in crate::ledger) struct ChunkResult {
    pub sender: ServerIndex,
    pub range: PositionRange,
    pub result: Result<Box<DecodedChunk>, ReplyError>,
}

/// A chunk whose entries are not checked against its state yet.
#[derive(Debug)]
pub(in crate::ledger) struct DecodedChunk {
    pub entries: Vec<Entry>,
    pub leaf_hashes: Vec<Digest>,
    pub byte_count: usize,
    pub state: CertifiedState,
    /// `false` after [`CertificateCheck::Deferred`].
    pub has_verified_state: bool,
    /// The verified orders that the sender has appended.
    pub orders: Vec<ErasureOrder>,
    consistency_proof: Vec<Digest>,
    /// The level and root of the perfect subtrees that cover the entries, in order.
    subtrees: Vec<(u32, Digest)>,
}

impl ChunkJob {
    pub fn run(self, context: &Context) -> ChunkResult {
        let (chain, inner) = (self.chain.clone(), context.verifier.clone());
        let verifier = std::sync::Arc::new(rampart_types::ChainVerifier {
            chain,
            inner,
            accepts_retired_keys: true,
        });
        let context = &Context { verifier, ..context.clone() };
        let Self { sender, range, chunk, chain, is_anchored, certificate_check } = self;
        let result =
            decode_entries(&context.federation.id, range, &chunk.entries).and_then(|entries| {
                match is_anchored {
                    _ if certificate_check != CertificateCheck::InJob => {
                        verify_resume_state(&chunk.state)?
                    }
                    true => verify_certificate(context, &chunk.state)?,
                    false => verify_state(context, &chunk.state, chunk.epoch_proof.as_ref())?,
                }
                let leaf_hashes = Entry::compute_leaf_hashes(&entries);
                let verify_orders = |it: Box<_>| {
                    super::order_proofs::verify_orders(&context.federation, &chain, *it)
                };
                Ok(Box::new(DecodedChunk {
                    orders: chunk.orders.map(verify_orders).unwrap_or_default(),
                    subtrees: compute_subtrees(range.first.0 - 1, &leaf_hashes),
                    leaf_hashes,
                    entries,
                    byte_count: chunk.entries.0.len(),
                    state: chunk.state,
                    has_verified_state: certificate_check != CertificateCheck::Deferred,
                    consistency_proof: chunk.consistency_proof,
                }))
            });
        ChunkResult { sender, range, result }
    }
}

impl DecodedChunk {
    /// Appends the entries to `frontier`, without a check.
    pub fn extend_frontier(&self, frontier: &mut MerkleFrontier) {
        self.subtrees.iter().for_each(|(level, root)| frontier.push_subtree(*level, *root));
    }

    /// Returns the frontier after this chunk, if the certified log starts with the log of
    /// `frontier` followed by this chunk.
    pub fn verify_after(&self, frontier: &MerkleFrontier) -> Result<MerkleFrontier, ReplyError> {
        let mut frontier = frontier.clone();
        self.extend_frontier(&mut frontier);
        let checkpoint = &self.state.certificate.checkpoint;
        let result = merkle::verify_consistency(
            frontier.get_size(),
            &frontier.compute_root(),
            checkpoint.log_size.0,
            &checkpoint.log_root,
            &self.consistency_proof,
        );
        if result.is_err() {
            return Err(ReplyError::Inconsistent(Position(frontier.get_size())));
        }
        Ok(frontier)
    }
}

/// Hashes the interior nodes in the job, because the ledger's thread limits catch-up.
fn compute_subtrees(mut leaf_index: u64, mut leaf_hashes: &[Digest]) -> Vec<(u32, Digest)> {
    let mut subtrees = Vec::new();
    while let Some(max_level) = leaf_hashes.len().checked_ilog2() {
        let level = max_level.min(leaf_index.trailing_zeros());
        let (subtree_leaves, rest) = leaf_hashes.split_at(1 << level);
        let mut subtree = MerkleFrontier::default();
        subtree.extend(subtree_leaves);
        subtrees.push((level, subtree.compute_root()));
        (leaf_index, leaf_hashes) = (leaf_index + (1 << level), rest);
    }
    subtrees
}

/// Decodes the entries of a reply to a request for `range`.
pub(super) fn decode_entries(
    federation_id: &FederationId,
    range: PositionRange,
    Payload(bytes): &Payload,
) -> Result<Vec<Entry>, ReplyError> {
    if bytes.len() > MAX_CHUNK_BYTES + 2 * MAX_EVENT_BYTES {
        return Err(ReplyError::ChunkTooLarge(bytes.len()));
    }
    let entries = Entry::decode_all_with_stubs(federation_id, range.first, bytes.clone())?;
    let (expected, actual) = (range.get_entry_count(), entries.len() as u64);
    if !(1..=expected).contains(&actual) {
        return Err(ReplyError::EntryCount { expected, actual });
    }
    Ok(entries)
}

/// Checks that a quorum has certified `state`, and that no resume has voided it (R6).
pub(super) fn verify_state(
    context: &Context,
    state: &CertifiedState,
    epoch_proof: Option<&PrefixProof>,
) -> Result<(), ReplyError> {
    let certificate = &state.certificate;
    let is_current =
        |it: &CommitCertificate| it.checkpoint.commit_index.get_epoch() == context.federation.epoch;
    let is_kept = |proof: &PrefixProof| {
        proof.prefix == certificate.checkpoint.into()
            && is_current(&proof.certificate)
            && proof.is_valid(&*context.verifier)
    };
    if !is_current(certificate) && !epoch_proof.is_some_and(is_kept) {
        return Err(ReplyError::OtherEpoch(certificate.checkpoint.commit_index));
    }
    verify_certificate(context, state)
}

fn verify_resume_state(state: &CertifiedState) -> Result<(), ReplyError> {
    match state.resume_state.compute_digest() == state.certificate.checkpoint.resume_digest {
        true => Ok(()),
        false => Err(ReplyError::ResumeState),
    }
}

fn verify_certificate(context: &Context, state: &CertifiedState) -> Result<(), ReplyError> {
    let certificate = &state.certificate;
    verify_resume_state(state)?;
    Ok(context.verifier.verify_quorum(&certificate.to_statement(), &certificate.quorum)?)
}
