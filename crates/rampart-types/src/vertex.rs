//! A vertex: one server's signed ordering metadata for one round.

use crate::{
    BatchHeader, DayCertificate, Digest, Federation, MAX_GC_DEPTH, Round, ServerIndex, ServerSet,
    Signature, SignatureShare, encode,
};
use borsh::{BorshDeserialize, BorshSerialize, io};

/// The limit on a vertex's edges, divided by the committee size. A proposer needs at most three
/// edges to a vertex, and the limit bounds the hashing that accepting a faulty author's vertex costs.
pub const MAX_EDGES_PER_SERVER: usize = 4;

/// Identifies one version of a (round, author).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct VertexId {
    pub round: Round,
    pub author: ServerIndex,
    pub digest: Digest,
}

/// A vertex's edges to one earlier round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EdgeGroup {
    /// The distance to the referenced round. Edges of depth 1 are strong; the others are weak.
    pub depth: u16,
    /// The authors of the referenced vertices.
    pub parents: ServerSet,
    /// The parents whose batches this vertex does not acknowledge.
    pub unacknowledged: ServerSet,
    /// The result of [`hash_parents`] on the referenced vertices.
    pub parents_digest: Digest,
}

/// The number of digests in one BLAKE3 chunk.
const DIGESTS_PER_CHUNK: usize = blake3::CHUNK_LEN / 32;

/// Returns the length to which [`hash_parents`] pads `parent_count` digests.
///
/// BLAKE3 hashes 4, 8 or 16 whole chunks in one vector pass, so 16 chunks take less time than 13.
fn get_padded_parent_count(parent_count: usize) -> usize {
    match parent_count {
        ..=DIGESTS_PER_CHUNK => parent_count,
        _ => parent_count.next_power_of_two().max(4 * DIGESTS_PER_CHUNK),
    }
}

/// Hashes the digests of an edge group's parents, given in author order and padded with zeros.
/// The group's bitmap fixes their number, so the padding is unambiguous.
pub fn hash_parents(digests: &[[u8; 32]]) -> Digest {
    hash_padded_digests(digests.len(), |buffer| buffer.extend_from_slice(digests))
}

/// Returns [`hash_parents`] of the elements of `digests` whose index is in `parents`.
pub fn hash_selected_parents(parents: &ServerSet, digests: &[[u8; 32]]) -> Digest {
    hash_padded_digests(parents.len(), |buffer| parents.select_items(digests, buffer))
}

fn hash_padded_digests(parent_count: usize, append: impl FnOnce(&mut Vec<[u8; 32]>)) -> Digest {
    let padded_count = get_padded_parent_count(parent_count);
    let mut padded_digests = Vec::with_capacity(padded_count);
    append(&mut padded_digests);
    padded_digests.resize(padded_count, [0; 32]);
    Digest::compute_blake3(padded_digests.as_flattened())
}

/// The signed fields of a vertex.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VertexBody {
    pub round: Round,
    pub author: ServerIndex,
    /// The edge groups, in ascending depth.
    #[borsh(deserialize_with = "deserialize_edges")]
    pub edges: Vec<EdgeGroup>,
    /// The authors whose vertices the author has lately had to fetch, or has not received.
    pub suspected: ServerSet,
    pub batch: Option<BatchHeader>,
    /// The author's share of the coin of the wave that this round certifies.
    pub coin_share: SignatureShare,
    pub day_certificate: Option<Box<DayCertificate>>,
}

/// A vertex with its digest. The signature is not checked by this type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vertex {
    body: VertexBody,
    signature: Signature,
    digest: Digest,
}

/// The reason that a vertex is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VertexError {
    #[error("vertex names a server outside the committee")]
    UnknownServer,
    #[error("vertex of round {0} lacks a quorum of strong edges")]
    MissingQuorum(Round),
    #[error("edge group of depth {0} is empty, out of order or out of range")]
    InvalidEdgeGroup(u16),
    #[error("vertex has {0} edges; the limit is {MAX_EDGES_PER_SERVER} times the committee size")]
    EdgeCount(usize),
    #[error("batch size {0} is outside the genesis limit")]
    BatchSize(u32),
    #[error("day certificate has a signer bitmap of {0} bytes")]
    SignerBitmapSize(usize),
}

impl Vertex {
    /// Builds a vertex. `sign` receives its digest, which does not cover the signature.
    pub fn new(body: VertexBody, sign: impl FnOnce(&Digest) -> Signature) -> Self {
        let digest = Digest::compute_blake3(&encode(&body));
        Self { signature: sign(&digest), body, digest }
    }

    /// Returns the round, author and digest.
    pub fn get_id(&self) -> VertexId {
        VertexId { round: self.round, author: self.author, digest: self.digest }
    }

    /// Returns the hash of the body.
    pub fn get_digest(&self) -> &Digest {
        &self.digest
    }

    /// Returns the author's signature of the digest.
    pub fn get_signature(&self) -> &Signature {
        &self.signature
    }

    /// Returns the round that `group` references.
    pub fn get_parent_round(&self, group: &EdgeGroup) -> Round {
        self.round - u64::from(group.depth)
    }

    /// Returns the authors of the strong parents of a valid vertex.
    pub fn get_strong_parents(&self) -> ServerSet {
        self.edges.first().map_or(ServerSet::EMPTY, |group| group.parents)
    }

    /// Checks every validity rule except the signature. The result depends on the vertex alone.
    pub fn validate(&self, federation: &Federation) -> Result<(), VertexError> {
        let committee = federation.committee;
        let mut named_servers = self.suspected;
        let mut previous_depth = 0;
        for group in &self.edges {
            let depth = u64::from(group.depth);
            if depth <= previous_depth
                || depth >= self.round.0
                || depth > federation.get_parameters().gc_depth
                || group.parents.is_empty()
                || !group.unacknowledged.is_subset(&group.parents)
            {
                return Err(VertexError::InvalidEdgeGroup(group.depth));
            }
            previous_depth = depth;
            named_servers |= group.parents;
        }
        if !committee.contains(self.author) || !named_servers.is_subset(&federation.members) {
            return Err(VertexError::UnknownServer);
        }
        let has_quorum = self
            .edges
            .first()
            .is_some_and(|group| group.depth == 1 && group.parents.len() >= committee.get_quorum());
        if self.round != Round(1) && !has_quorum {
            return Err(VertexError::MissingQuorum(self.round));
        }
        let edge_count = self.edges.iter().map(|group| group.parents.len()).sum();
        if edge_count > MAX_EDGES_PER_SERVER * committee.get_size() {
            return Err(VertexError::EdgeCount(edge_count));
        }
        if let Some(batch) = self.batch
            && !(1..=federation.get_max_batch_bytes()).contains(&(batch.size as usize))
        {
            return Err(VertexError::BatchSize(batch.size));
        }
        match self.day_certificate.as_ref().map(|certificate| certificate.quorum.signers.len()) {
            Some(size) if size != committee.get_size().div_ceil(8) => {
                Err(VertexError::SignerBitmapSize(size))
            }
            _ => Ok(()),
        }
    }
}

impl std::ops::Deref for Vertex {
    type Target = VertexBody;
    fn deref(&self) -> &VertexBody {
        &self.body
    }
}

impl BorshSerialize for Vertex {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.body.serialize(writer)?;
        self.signature.serialize(writer)
    }
}

impl BorshDeserialize for Vertex {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (body, signature) = <(VertexBody, Signature)>::deserialize_reader(reader)?;
        Ok(Self::new(body, |_| signature))
    }
}

/// A decoded group takes up to 8 times its encoded size.
fn deserialize_edges<R: io::Read>(reader: &mut R) -> io::Result<Vec<EdgeGroup>> {
    deserialize_bounded_vec(reader, MAX_GC_DEPTH as usize, "edge groups")
}

/// Decodes a `Vec` of at most `max_count` items, which the error calls `item_name`. Borsh has no limit.
pub fn deserialize_bounded_vec<R: io::Read, T: BorshDeserialize>(
    reader: &mut R,
    max_count: usize,
    item_name: &str,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > max_count {
        let message = format!("found {count} {item_name}; the limit is {max_count}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut items = Vec::with_capacity(count);
    for _ in 0..count {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}
