//! The messages between consensus machines.

use super::TrafficClass;
use borsh::{BorshDeserialize, BorshSerialize, io};
use bytes::Bytes;
use rampart_types::{
    BatchHeader, BlsSignature, CommitCertificate, CommitIndex, Digest, MAX_GC_DEPTH, Position,
    QuorumSignature, Round, ServerIndex, ServerSet, SignatureShare, Vertex, VertexId,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, sync::Arc};

/// Concatenated events. Its `Debug` output omits them, because they contain bodies.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payload(pub Bytes);

impl std::fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Payload({} bytes)", self.0.len())
    }
}

impl ConsensusMessage {
    /// Returns the class of the replies if the message is a request.
    pub fn get_reply_class(&self) -> Option<TrafficClass> {
        match self.get_untagged() {
            Self::VerticesRequest { .. }
            | Self::VersionsRequest(_)
            | Self::ParentsRequest(_)
            | Self::ChainRequest { .. }
            | Self::VersionCheck(_)
            | Self::AttestationRequest { .. }
            | Self::AncestryRequest { .. }
            | Self::CertificateRequest { .. }
            | Self::RecoveryRequest { .. } => Some(TrafficClass::Repair),
            Self::BatchRequest { is_urgent: true, .. } => Some(TrafficClass::OrderedBatch),
            Self::BatchRequest { is_urgent: false, .. } => Some(TrafficClass::Spare),
            _ => None,
        }
    }
}

/// What a server knows of a starting peer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecoveryReply {
    pub nonce: u64,
    /// The round of the sender's last proposal.
    pub round: Round,
    /// The requester's latest vertex known to the sender.
    pub latest_vertex: Option<Arc<Vertex>>,
    pub sender_state: HandshakeState,
}

/// The progress of a server's own start-up handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HandshakeState {
    Waiting,
    Signing,
    /// It waits on a disk that is a copy, and may lack what it has signed.
    UnconfirmedCopy,
}

/// The expired batches that a server holds at their authors' request (B6).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PinReport {
    /// The server's own batches that its peers should hold.
    pub own_list: Vec<BatchHeader>,
    /// The hash of each author's list of which the server holds all batches.
    pub held_lists: BTreeMap<ServerIndex, Digest>,
}

impl PinReport {
    /// Returns the value that stands for `list` in [`Self::held_lists`].
    pub fn hash_list(list: &[BatchHeader]) -> Digest {
        Digest::compute_blake3(&rampart_types::encode(&list))
    }
}

/// A message between consensus machines.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ConsensusMessage {
    /// The sender's own vertex, or a requested one that the sender has accepted.
    Vertex(Arc<Vertex>),
    /// The sender's own batch, or a requested one.
    Batch(Payload),
    /// The sender's signature of its checkpoint at `commit_index`.
    CheckpointShare { commit_index: CommitIndex, share: SignatureShare },
    /// A quorum's signature of the checkpoint at `commit_index`, from one of its aggregators.
    CheckpointAggregate { commit_index: CommitIndex, quorum: Box<QuorumSignature> },
    /// A commit certificate. It also answers a request for data that the sender has deleted.
    Certificate(Box<CommitCertificate>),
    /// Asks for a certificate and for checkpoint shares above `certified_index`.
    CertificateRequest { certified_index: CommitIndex },
    /// Asks for the first accepted version of each (round, author).
    VerticesRequest { round: Round, authors: Box<ServerSet> },
    /// Asks for specific versions.
    VersionsRequest(Vec<VertexId>),
    /// Asks for the parents of a vertex that are not the sender's first versions.
    ParentsRequest(Box<ParentsRequest>),
    /// Those parents in the edge group of `vertex` at `depth`, in author order.
    Parents { vertex: VertexId, depth: u16, differences: Vec<(ServerIndex, Digest)> },
    /// Asks for a batch. It `is_urgent` if it is ordered or a quorum acknowledges it.
    BatchRequest { header: BatchHeader, is_urgent: bool },
    /// The expired batches that the sender holds. It replaces the sender's previous report.
    PinReport(Box<PinReport>),
    /// Vertices that the sender has accepted and not referenced, sent while it cannot propose.
    Tips(Vec<VertexId>),
    /// The slots that the sender has accepted since its last vertex, and holds (V7).
    Held(#[borsh(deserialize_with = "deserialize_slots")] Vec<(Round, ServerSet)>),
    /// Asks the recipient to put `events` in its next batch. The oldest has waited for `age_ms`.
    Forward { forward_id: u64, age_ms: u16, events: Payload },
    /// The sender has no spare budget for the forwarded events.
    ForwardRefused { forward_id: u64 },
    /// Asks, after a start, what the recipient knows of the sender's earlier vertices.
    RecoveryRequest { nonce: u64 },
    /// Answers a `RecoveryRequest`, unless the sender's own disk is stale.
    RecoveryReply(RecoveryReply),
    /// A disk loss keeps the sender from signing the next round.
    DiskLost,
    /// Two signed versions of one (round, author).
    Equivocation([Arc<Vertex>; 2]),
    /// Whether the sender is too far behind to use the batches of new vertices.
    PauseBatches { is_paused: bool },
    /// The threshold signature that the coin shares of `round` form.
    Coin { round: Round, signature: BlsSignature },
    /// Asks for the recipient's first versions that are not the sender's.
    VersionCheck(Box<VersionCheck>),
    /// The sender's next vertex needs certified parents (V9).
    Blocked,
    /// Asks for votes on `ids`. A recipient above the sender's `floor` replies with its certificate.
    AttestationRequest { floor: Round, ids: Vec<VertexId> },
    /// The sender's floor, and its votes on requested vertices.
    Attestations { floor: Round, votes: Vec<Attestation> },
    /// Asks for the vertex `id`, and for the digests of its parents above `floor`.
    AncestryRequest { floor: Round, id: VertexId },
    /// That vertex and those digests, in the order of its edges.
    Ancestry { vertex: Arc<Vertex>, parent_digests: Vec<[u8; 32]> },
    /// The mean duration of the sender's group commits, or 0 once they fit a round again (V4).
    WriteDuration { duration_ms: u16 },
    /// Asks for the ancestors that the authors of `ids` have signed in the `round_count` rounds below them.
    ChainRequest { ids: Vec<VertexId>, round_count: u8 },
    /// The link rate from which the sender derives the author rate that it admits (B5).
    LinkRate { bytes_per_second: u64 },
    /// Asks for a `FreshnessReport` with the recipient's next vertex (Z5).
    FreshnessProbe { nonce: u64 },
    /// When it had received `nonce`, the sender had stored and signed no log longer than `log_size`.
    FreshnessReport { nonce: u64, log_size: Position },
    /// Another message, in the DAG of a configuration other than 0 (M8).
    Tagged(super::TaggedMessage),
    /// Whether the sender is a follower, which needs no vertices, batches or shares for the next seconds (Y2).
    FollowerLease { is_active: bool },
    /// Whether the sender lacks a quorum without the followers (Y4).
    Recall { is_active: bool },
    /// The sender needs rounds, so the recipient suspends its idle interval (Z1).
    ActivityRequest,
    /// The sender's votes on one of the latest rounds, while servers are blocked (V9).
    RoundVotes(Box<super::RoundVotes>),
}

/// A server's vote on a vertex that it has accepted (V9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub id: VertexId,
    /// Whether a quorum has accepted the vertex, or one of its descendants.
    pub is_ready: bool,
    /// Whether it is the server's first version of its slot, and a parent of an own vertex.
    pub is_parent: bool,
    /// Whether the server sponsors it.
    pub is_exposed: bool,
}

/// The limit on the rounds in one `Held` message.
pub const MAX_HELD_ROUND_COUNT: usize = MAX_GC_DEPTH as usize;

/// A decoded round takes 15 times its shortest encoding.
fn deserialize_slots<R: io::Read>(reader: &mut R) -> io::Result<Vec<(Round, ServerSet)>> {
    rampart_types::deserialize_bounded_vec(reader, MAX_HELD_ROUND_COUNT, "held rounds")
}

/// The versions that the sender assumes for the edge group of `vertex` at `depth` (V1).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ParentsRequest {
    pub vertex: VertexId,
    pub depth: u16,
    salt: u64,
    fingerprints: Vec<u32>,
}

impl ParentsRequest {
    /// Describes the assumed `digests`, in author order. `salt` is drawn after all versions that
    /// matter exist, so their authors cannot make them collide.
    pub fn new(vertex: VertexId, depth: u16, digests: &[[u8; 32]], salt: u64) -> Self {
        Self {
            vertex,
            depth,
            salt,
            fingerprints: digests.iter().map(create_hasher(salt)).collect(),
        }
    }

    /// Returns those of the group's `parents`, given in author order, that are not the assumed ones.
    pub fn find_differences(&self, parents: impl IntoIterator<Item = VertexId>) -> Vec<VertexId> {
        let compute_fingerprint = create_hasher(self.salt);
        let pairs = parents.into_iter().zip(&self.fingerprints);
        pairs.filter(|(id, it)| compute_fingerprint(&id.digest.0) != **it).map(|it| it.0).collect()
    }

    /// Returns the reply that names `differences`.
    pub fn build_reply(&self, differences: &[VertexId]) -> ConsensusMessage {
        let differences = differences.iter().map(|id| (id.author, id.digest)).collect();
        ConsensusMessage::Parents { vertex: self.vertex, depth: self.depth, differences }
    }
}

/// The sender's first versions of `authors` in `round` (V8).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct VersionCheck {
    pub round: Round,
    authors: ServerSet,
    salt: u64,
    fingerprints: Vec<u32>,
}

impl VersionCheck {
    /// Describes the `digests` of `authors`, in author order. `salt` is random.
    pub fn new(round: Round, authors: ServerSet, digests: &[[u8; 32]], salt: u64) -> Self {
        Self {
            round,
            authors,
            salt,
            fingerprints: digests.iter().map(create_hasher(salt)).collect(),
        }
    }

    /// Iterates over the results of `find_version` that are not the sender's versions.
    pub fn find_twins<'a>(
        &self,
        find_version: impl Fn(ServerIndex) -> Option<&'a Arc<Vertex>>,
    ) -> impl Iterator<Item = &'a Arc<Vertex>> {
        let compute_fingerprint = create_hasher(self.salt);
        self.authors.iter().zip(&self.fingerprints).filter_map(move |(author, fingerprint)| {
            find_version(author)
                .filter(|it| compute_fingerprint(&it.get_digest().0) != *fingerprint)
        })
    }
}

/// Returns a universal hash from digests to 32 bits: multiply-shift over all their words.
pub(super) fn create_hasher(salt: u64) -> impl Fn(&[u8; 32]) -> u32 {
    let mut random = ChaCha8Rng::seed_from_u64(salt);
    let keys: [u64; 8] = std::array::from_fn(|_| random.next_u64());
    move |digest| {
        let words = digest.as_chunks().0.iter().map(|word| u64::from(u32::from_le_bytes(*word)));
        let products = words.zip(keys).map(|(word, key)| word.wrapping_mul(key));
        (products.fold(0, u64::wrapping_add) >> 32) as u32
    }
}
