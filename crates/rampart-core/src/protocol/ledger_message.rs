//! The messages between ledger machines.

use super::consensus_message::Payload;
use super::{ForkProof, PrefixProof};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::fragments::FragmentSet;
use rampart_types::{
    BlsSignature, CertifiedState, CommitCertificate, ConfigurationNumber, Day, Digest, MemberId,
    Position, Seal, ServerIndex, SignatureShare, Transition,
};
use std::ops::RangeInclusive;

/// A [`LogChunk`] ends with the entry that reaches this size.
pub const MAX_CHUNK_BYTES: usize = 1 << 20;
/// No server ends a reply with entries below this size unless it has no more of the range.
pub const MIN_FULL_REPLY_BYTES: usize = 64 << 10;

/// The positions from `first` to `last`, both included.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct PositionRange {
    pub first: Position,
    pub last: Position,
}

impl PositionRange {
    /// Returns the number of positions in the range.
    pub fn get_entry_count(self) -> u64 {
        (self.last + 1).0.saturating_sub(self.first.0)
    }
}

impl From<RangeInclusive<Position>> for PositionRange {
    fn from(range: RangeInclusive<Position>) -> Self {
        Self { first: *range.start(), last: *range.end() }
    }
}

/// Which fragments of a stripe a server asks for (H4, H5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum FragmentSelection {
    /// Those in the recipient's shard, from this index on.
    Stored { first_index: u16 },
    /// Those in the recipient's shard that its active configuration assigns to `member`.
    Copied { member: ServerIndex },
    /// All that it assigns to `member`. The recipient fetches the stripe if it has to.
    Computed { member: ServerIndex },
}

/// Asks for fragments of the stripe that starts at `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FragmentRequest {
    pub position: Position,
    pub generation: Position,
    pub selection: FragmentSelection,
}

impl FragmentRequest {
    /// A `generation` that selects any stored one in which the stripe differs from the certified one.
    pub const OTHER_GENERATION: Position = Position(u64::MAX);
}

/// Answers a [`FragmentRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FragmentReply {
    pub request: FragmentRequest,
    /// Empty if the sender has none.
    pub fragments: FragmentSet,
    /// Whether the sender has further fragments, with higher indexes, or cannot tell which it has.
    pub has_more: bool,
    /// The first position whose entry the sender stores.
    pub first_position: Position,
}

/// What a member has of the sealed history (H5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardReport {
    /// Whether it has lost shards, or cannot reach them.
    pub lacks_shards: bool,
    /// Whether it stores the entries from position 1 on.
    pub has_all_entries: bool,
}

/// Stored data that one server asks of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum DataRequest {
    /// The state at the end of the recipient's log.
    Head,
    Entries(PositionRange),
    DayProof(Day),
    /// Entries for a repair. The requester can verify them, so the reply needs no other data.
    UnverifiedEntries(PositionRange),
    /// The element of the chain that leads to this configuration (M10).
    Transition(ConfigurationNumber),
    /// Like `Head`, for the digest of the newest seal. No download waits for it.
    SealingState,
    /// The recent seal with this digest, and the manifest of its snapshot (N2).
    Manifest(Digest),
    /// The chunk of a snapshot with this hash.
    SnapshotChunk(Digest),
    StripeTable {
        segment_index: u64,
        generation: Position,
    },
    /// Like `Entries`, for a range before the requester's log. No download waits for it.
    OldEntries(PositionRange),
    /// Only a peer gets an answer, because fragments can reproduce an erased body.
    Fragments(FragmentRequest),
}

/// A non-empty prefix of a requested range, with the proof that it is certified.
#[derive(Clone, Debug)]
pub struct LogChunk {
    /// Entries in the encoding of [`rampart_types::Entry::encode_into`].
    pub entries: Payload,
    /// The sender's first stored state that includes the last of `entries`.
    pub state: CertifiedState,
    /// The consistency proof from the log that ends with `entries` to the log of `state`.
    pub consistency_proof: Vec<Digest>,
    /// If `state` is of an earlier epoch or of earlier members, the proof that the sender's head extends it.
    pub epoch_proof: Option<PrefixProof>,
    /// The orders that explain stubs among `entries`. They follow those entries in the log.
    pub orders: Option<Box<OrderProofs>>,
}

/// The two optional fields are rare, and share one byte that tells which follow.
impl BorshSerialize for LogChunk {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let Self { entries, state, consistency_proof, epoch_proof, orders } = self;
        let flags = u8::from(epoch_proof.is_some()) | u8::from(orders.is_some()) << 1;
        (entries, state, consistency_proof, flags).serialize(writer)?;
        epoch_proof.iter().try_for_each(|it| it.serialize(writer))?;
        orders.iter().try_for_each(|it| it.serialize(writer))
    }
}

impl BorshDeserialize for LogChunk {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (entries, state, consistency_proof, flags @ 0..4u8) = <_>::deserialize_reader(reader)?
        else {
            return Err(std::io::Error::new(
                std::io::ErrorKind::InvalidData,
                "chunk has unknown flags",
            ));
        };
        let epoch_proof = (flags & 1 != 0).then(|| <_>::deserialize_reader(reader)).transpose()?;
        let orders = (flags & 2 != 0).then(|| <_>::deserialize_reader(reader)).transpose()?;
        Ok(Self { entries, state, consistency_proof, epoch_proof, orders })
    }
}

/// The receipts of approved or enacted orders (E2).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OrderProofs {
    pub certificate: CommitCertificate,
    /// The position, the encoded entry and the audit path of each.
    pub orders: Vec<(Position, Payload, Vec<Digest>)>,
}

/// What the next members tell each other about the selected dealings. Each key decrypts the sender's
/// share from the dealer beside it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CoinStep {
    /// The sender has stored its share (M7).
    ShareStored,
    /// These shares of the sender are invalid (M6).
    Complaints(Vec<(ServerIndex, BlsSignature)>),
    /// Answers `Complaints`, for the dealers that are proven faulty.
    Disclosures(Vec<(ServerIndex, BlsSignature)>),
}

/// The servers whose addresses the sender lacks, or cannot reach.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AddressRequest {
    pub ids: Vec<MemberId>,
    /// The sender's `public_address`, which it cannot announce without a quorum.
    pub public_address: Option<String>,
}

/// One `HOST:PORT` of the server with `id`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AddressHint {
    pub id: MemberId,
    pub address: String,
    /// Whether that server has named it for all peers. Otherwise it may be a private route.
    pub is_public: bool,
}

/// A message between ledger machines.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum LedgerMessage {
    /// The sender's signature of the end of `day`. With `is_reply_requested`, the sender lacks
    /// the recipient's share.
    DayShare { day: Day, share: SignatureShare, is_reply_requested: bool },
    /// Asks for stored data.
    Request(DataRequest),
    /// Answers [`DataRequest::Head`].
    Head(Box<CertifiedState>),
    /// Answers [`DataRequest::Entries`].
    Entries { range: PositionRange, chunk: Box<LogChunk> },
    /// Answers [`DataRequest::DayProof`] with the proof's Borsh encoding.
    DayProof { day: Day, proof: Payload },
    /// The sender does not have the requested data.
    Unavailable(DataRequest),
    /// The sender has not queued the request, because its queue is full.
    Refusal(DataRequest),
    /// The certificate of the sender's whole stored log: on each new link, and after an invalid reply.
    LogRoot(Box<CommitCertificate>),
    /// Answers a `LogRoot` that is not a prefix of the sender's log.
    PrefixProof(Box<PrefixProof>),
    /// Halts the recipient, which passes it on.
    ForkProof(Box<ForkProof>),
    /// A client's certificate that the sender's log has not reached (R7).
    Evidence(Box<CommitCertificate>),
    /// Answers [`DataRequest::UnverifiedEntries`] with the sender's intact entries of `range`, as
    /// ascending runs with their first positions. Below [`MIN_FULL_REPLY_BYTES`] it has all of them.
    /// `salvaged_runs` come from damaged records in the gaps, so an honest sender's can be wrong.
    UnverifiedEntries {
        range: PositionRange,
        runs: Vec<(Position, Payload)>,
        salvaged_runs: Vec<(Position, Payload)>,
    },
    /// Answers [`DataRequest::Transition`]. A server that cannot reach one also sends it unasked.
    Transition(Box<Transition>),
    /// A control event of the sender, which has no DAG to propose it in (M11).
    Record(Payload),
    /// A step of the generation of the coin whose dealings have this digest.
    Coin { dealings_digest: Digest, step: CoinStep },
    /// Answers [`DataRequest::SealingState`].
    SealingState(Box<CertifiedState>),
    /// Answers [`DataRequest::Manifest`].
    Manifest { seal: Box<Seal>, manifest: Payload },
    /// Answers [`DataRequest::SnapshotChunk`].
    SnapshotChunk { digest: Digest, bytes: Payload },
    /// Answers [`DataRequest::StripeTable`].
    StripeTable { segment_index: u64, generation: Position, table: Payload },
    /// Answers [`DataRequest::OldEntries`].
    OldEntries { range: PositionRange, chunk: Box<LogChunk> },
    /// Answers [`DataRequest::Fragments`]. Many peers get one request, so the requester tracks it apart.
    Fragments(Box<FragmentReply>),
    /// Asks for the addresses of servers (M15).
    AddressRequest(AddressRequest),
    /// Answers `AddressRequest`, for each server of which the sender has an address.
    Addresses(Vec<AddressHint>),
    /// Sent on each new link, after each change, and regularly.
    ShardReport(ShardReport),
}

impl LedgerMessage {
    /// Returns the request that the message answers, and the size of its payload.
    pub fn get_answered_request(&self) -> Option<(DataRequest, usize)> {
        match self {
            Self::Head(_) => Some((DataRequest::Head, 0)),
            Self::Transition(it) => Some((DataRequest::Transition(it.change.number), 0)),
            Self::Entries { range, chunk } => {
                Some((DataRequest::Entries(*range), chunk.entries.0.len()))
            }
            Self::DayProof { day, proof } => Some((DataRequest::DayProof(*day), proof.0.len())),
            Self::UnverifiedEntries { range, runs, salvaged_runs } => {
                let byte_count = runs.iter().chain(salvaged_runs).map(|it| it.1.0.len()).sum();
                Some((DataRequest::UnverifiedEntries(*range), byte_count))
            }
            Self::SealingState(_) => Some((DataRequest::SealingState, 0)),
            Self::Manifest { seal, manifest } => {
                Some((DataRequest::Manifest(seal.compute_digest()), manifest.0.len()))
            }
            Self::SnapshotChunk { digest, bytes } => {
                Some((DataRequest::SnapshotChunk(*digest), bytes.0.len()))
            }
            &Self::StripeTable { segment_index, generation, ref table } => {
                Some((DataRequest::StripeTable { segment_index, generation }, table.0.len()))
            }
            Self::OldEntries { range, chunk } => {
                Some((DataRequest::OldEntries(*range), chunk.entries.0.len()))
            }
            _ => None,
        }
    }

    /// Returns whether the message is payload, which other messages may overtake on a slow link.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Manifest { .. }
                | Self::Fragments(_)
                | Self::SnapshotChunk { .. }
                | Self::StripeTable { .. }
                | Self::OldEntries { .. }
                | Self::Entries { .. }
                | Self::DayProof { .. }
                | Self::UnverifiedEntries { .. }
        )
    }
}
