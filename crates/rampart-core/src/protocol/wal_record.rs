//! What consensus stores in the write-ahead log.

use super::consensus_message::Payload;
use super::message::Envelope;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{ConfigurationNumber, Epoch, Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::sync::Arc;

/// Two signed versions of one (round, author).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    pub first: Arc<Vertex>,
    pub second: Arc<Vertex>,
    /// The number of exclusion periods that the author has incurred, this one included.
    pub offence_count: u32,
    /// The round until which the author gets no edges.
    pub excluded_until: Round,
}

/// The offences of one author. One from an earlier DAG has no proof that peers could verify (M8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exclusion {
    pub author: ServerIndex,
    pub offence_count: u32,
    pub excluded_until: Round,
}

/// What a quorum has reported about a vertex (V9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AttestationStage {
    /// A quorum has accepted it.
    Ready,
    /// A quorum is ready for it.
    Certified,
}

/// The first versions of `authors` in `round`, and their histories, have reached `stage`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AttestationRecord {
    pub stage: AttestationStage,
    pub round: Round,
    pub authors: ServerSet,
    /// The round of the server's latest vertex at that time.
    pub own_round: Round,
}

/// The limit against which a twin counts (V8, V9).
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum TwinCharge {
    /// The allowance of this peer.
    Supplier(ServerIndex),
    /// The reserve of this peer.
    Sponsor(ServerIndex),
    /// The one version of its slot that each of these servers justifies. It refunds a sponsor.
    Referrers(ServerSet),
}

/// One record of the write-ahead log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum WalRecord {
    /// An accepted vertex. `twin_parents` are its parents that are not the first version of
    /// their (round, author).
    Vertex { vertex: Arc<Vertex>, twin_parents: Vec<VertexId> },
    /// A verified batch that a vertex of `round` proposes.
    Batch { round: Round, payload: Payload },
    /// An author's latest vertex, repeated in every segment so that it outlives pruning.
    LatestVertex(Arc<Vertex>),
    /// Proof of misbehaviour, repeated in every segment.
    Equivocation(Equivocation),
    /// This server signs no vertex at or below `floor`, and none at all while `is_recovering`.
    /// Repeated in every segment; the last record holds.
    SigningState { floor: Round, is_recovering: bool },
    /// The signed epoch of all records (M1), repeated in every group commit.
    /// Logs of the legacy rules have none.
    Epoch(Epoch),
    /// A result of votes that peers or this server's later vertices rely on.
    Attestation(AttestationRecord),
    /// A charge for the twin `id`. It is restored with that twin, so that a restart renews no limit.
    TwinCharge { id: VertexId, charge: TwinCharge },
    /// The offences in earlier DAGs, repeated in every segment.
    EarlierExclusion(Exclusion),
}

impl WalRecord {
    /// Returns the epoch of the first `Epoch` record in `records`.
    pub fn find_epoch(records: &[Self]) -> Option<Epoch> {
        records.iter().find_map(|record| match record {
            Self::Epoch(epoch) => Some(*epoch),
            _ => None,
        })
    }

    /// Returns the highest prune round at which the record is not needed any more.
    pub fn get_round(&self) -> Round {
        match self {
            Self::Vertex { vertex, .. } => vertex.round,
            Self::Batch { round, .. } => *round,
            Self::Attestation(record) => record.round,
            Self::TwinCharge { id, .. } => id.round,
            Self::LatestVertex(_)
            | Self::Equivocation(_)
            | Self::EarlierExclusion(_)
            | Self::SigningState { .. }
            | Self::Epoch(_) => Round(0),
        }
    }
}

/// The records of one group commit.
#[derive(Clone, Debug, Default)]
pub struct WalWrite {
    pub records: Vec<WalRecord>,
    /// If set, `records` start a new segment. Once they are durable, every older segment whose
    /// records are all at or below this round is deleted.
    pub prune_round: Option<Round>,
}

impl WalWrite {
    /// Returns the write that replaces all records with those of the empty DAG of `signed_epoch`,
    /// after a switch (M8) or a resume (R6).
    pub fn start_dag(signed_epoch: Epoch, is_recovering: bool) -> Self {
        let signing_state = WalRecord::SigningState { floor: Round(0), is_recovering };
        let records = vec![WalRecord::Epoch(signed_epoch), signing_state];
        Self { records, prune_round: Some(Round(u64::MAX)) }
    }
}

/// A group commit and the messages that wait for it.
///
/// Signed messages leave consensus only inside this type, which makes persist-before-send
/// structural. The driver completes writes in order.
#[derive(Debug)]
pub struct PendingWrite {
    write: WalWrite,
    pub(crate) envelopes: Vec<Envelope>,
}

impl PendingWrite {
    /// Holds `envelopes` back until `write` is durable.
    pub fn new(write: WalWrite, envelopes: Vec<Envelope>) -> Self {
        Self { write, envelopes }
    }

    /// Calls `write_durably`, which must fsync, and releases the messages only if it succeeds.
    /// The driver then sends them and passes `ConsensusInput::WriteCompleted`.
    pub fn complete<E>(
        self,
        write_durably: impl FnOnce(&WalWrite) -> Result<(), E>,
    ) -> Result<Vec<Envelope>, E> {
        write_durably(&self.write)?;
        Ok(self.envelopes)
    }
}

/// What the write-ahead log holds at start.
#[derive(Debug, Default)]
pub struct WalContents {
    /// All intact records, in the order of writing.
    pub records: Vec<WalRecord>,
    /// Whether durable records may be missing: the data directory was lost, or a record other
    /// than the torn tail is corrupt. False for a new server.
    pub is_incomplete: bool,
}

impl WalContents {
    /// Returns the epoch that the records name.
    pub fn get_epoch(&self) -> Option<Epoch> {
        WalRecord::find_epoch(&self.records).map(|it| it.split_configuration().0)
    }

    /// Returns the configuration to whose DAG the records belong.
    pub fn get_configuration_number(&self) -> ConfigurationNumber {
        WalRecord::find_epoch(&self.records).unwrap_or_default().split_configuration().1
    }

    /// Returns whether the vertices were accepted under the legacy commit rules.
    pub fn is_legacy(&self) -> bool {
        self.get_epoch().is_none()
            && self.records.iter().any(|record| matches!(record, WalRecord::Vertex { .. }))
    }

    /// Returns the signing floor, and whether the disk may lack vertices that this server has signed.
    pub fn get_signing_state(&self) -> (Round, bool) {
        let stored_state = self.records.iter().rev().find_map(|record| match record {
            WalRecord::SigningState { floor, is_recovering } => Some((*floor, *is_recovering)),
            _ => None,
        });
        let (floor, is_recovering) = stored_state.unwrap_or_default();
        (floor, is_recovering || self.is_incomplete)
    }
}
