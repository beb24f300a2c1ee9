//! The messages between consensus machines.

use super::TrafficClass;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rampart_types::{
    BatchHeader, BlsSignature, CommitCertificate, CommitIndex, Digest, QuorumSignature, Round,
    ServerIndex, ServerSet, SignatureShare, Vertex, VertexId,
};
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
        match self {
            Self::VerticesRequest { .. }
            | Self::VersionRequest(_)
            | Self::ParentsRequest { .. }
            | Self::AncestryRequest(_)
            | Self::ProofsRequest { .. }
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
    /// Whether the sender has completed its own start-up handshake.
    pub is_signing: bool,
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
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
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
    /// Asks for one specific version.
    VersionRequest(VertexId),
    /// Asks for the digests behind the edge group of `vertex` at `depth`.
    ParentsRequest { vertex: VertexId, depth: u16 },
    /// The digests behind an edge group, in author order.
    Parents { vertex: VertexId, depth: u16, digests: Vec<[u8; 32]> },
    /// Asks for a `ParentHint` and for the equivocators' vertices in the history of a vertex.
    AncestryRequest(Box<AncestryRequest>),
    /// The versions that a vertex references.
    ParentHint(Box<ParentHint>),
    /// Asks for a batch. It `is_urgent` if it is ordered or a quorum acknowledges it.
    BatchRequest { header: BatchHeader, is_urgent: bool },
    /// The expired batches that the sender holds. It replaces the sender's previous report.
    PinReport(Box<PinReport>),
    /// Vertices that the sender has accepted and not referenced, sent while it cannot propose.
    Tips(Vec<VertexId>),
    /// Vertices that the sender will reference after a hold (V7) and that the recipient may lack.
    Held { round: Round, authors: Box<ServerSet> },
    /// Asks the recipient to put `events` in its next batch.
    Forward { forward_id: u64, events: Payload },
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
    /// Asks for the proofs against equivocators other than `excluded`.
    ProofsRequest { excluded: Box<ServerSet> },
    /// Whether the sender is too far behind to use the batches of new vertices.
    PauseBatches { is_paused: bool },
    /// The threshold signature that the coin shares of `round` form.
    Coin { round: Round, signature: BlsSignature },
}

/// The number of rounds below a vertex that one request covers.
pub const ANCESTRY_ROUND_COUNT: usize = 14;

/// Asks for a hint on the parents of `vertex`, and for the ancestors that the sender has dropped.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AncestryRequest {
    pub vertex: VertexId,
    /// Element `i` holds the authors whose ancestors `i + 1` rounds below `vertex` are requested.
    pub authors_by_depth: [ServerSet; ANCESTRY_ROUND_COUNT],
    /// The fingerprints of the versions of those slots that the sender has accepted, in ascending order.
    pub known_fingerprints: Vec<u32>,
    pub max_vertex_count: u16,
}

/// The fingerprints of the parents of `vertex` that are by `authors`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ParentHint {
    pub vertex: VertexId,
    pub authors: ServerSet,
    pub fingerprints: Vec<u32>,
}
