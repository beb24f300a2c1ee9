//! Why the ledger halts, and the record that keeps it halted after a restart.

use super::{DayRecordKey, LedgerStore, StoreError};
use crate::protocol::ForkProof;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{CommitIndex, Day, Epoch, MAX_PROTOCOL_VERSION, Position, encode};

/// Why the ledger has stopped.
#[derive(Clone, Debug, thiserror::Error)]
pub enum HaltReason {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("this server's checkpoint at commit index {0} differs from the certified checkpoint")]
    CheckpointMismatch(CommitIndex),
    #[error("this server's entry at position {0} differs from the certified entry")]
    EntryMismatch(Position),
    /// `proof` is `None` if only this server must halt, because a resume has voided its entries.
    #[error(
        "the log has forked: the valid certificate of commit {commit_index} \
         contradicts another one at or before position {position}; more than f servers \
         have lost disks or are Byzantine, see docs/guides/recover.md"
    )]
    Fork { commit_index: CommitIndex, position: Position, proof: Option<Box<ForkProof>> },
    #[error("the certified proof of day {0} differs from the hash chain of that day's seed")]
    InvalidDayProof(Day),
    #[error(
        "the federation has activated protocol version {0}, but this release implements at most \
         version {MAX_PROTOCOL_VERSION}; upgrade and restart this server"
    )]
    UpgradeRequired(u32),
}

/// The stored form of the reasons that a restart does not remove. New variants go at the end.
#[derive(BorshSerialize, BorshDeserialize)]
enum HaltRecord {
    CheckpointMismatch(CommitIndex),
    EntryMismatch(Position),
    Fork(CommitIndex, Position, Option<Box<ForkProof>>),
    InvalidDayProof(Day),
}

impl HaltReason {
    /// Returns the halt that an earlier process has stored in `epoch`. A resume ends it.
    pub fn read_record(store: &dyn LedgerStore, epoch: Epoch) -> Result<Option<Self>, StoreError> {
        let bytes = store.read_day_record(DayRecordKey::Halt)?;
        let record = bytes.and_then(|bytes| borsh::from_slice::<(Epoch, HaltRecord)>(&bytes).ok());
        Ok(record.filter(|record| record.0 == epoch).map(|(_, record)| match record {
            HaltRecord::CheckpointMismatch(index) => Self::CheckpointMismatch(index),
            HaltRecord::EntryMismatch(position) => Self::EntryMismatch(position),
            HaltRecord::Fork(commit_index, position, proof) => {
                Self::Fork { commit_index, position, proof }
            }
            HaltRecord::InvalidDayProof(day) => Self::InvalidDayProof(day),
        }))
    }

    /// Returns the proof with which the server must halt its peers. It keeps its links for that.
    pub fn get_fork_proof(&self) -> Option<&ForkProof> {
        match self {
            Self::Fork { proof, .. } => proof.as_deref(),
            _ => None,
        }
    }

    /// Returns the halt for `proof` if its claims contradict each other. Verifies no signature.
    pub(super) fn from_fork_proof(proof: ForkProof, epoch: Epoch) -> Option<Self> {
        let (commit_index, position) = proof.locate_conflict(epoch)?;
        Some(Self::Fork { commit_index, position, proof: Some(Box::new(proof)) })
    }

    /// Makes the halt durable, unless it is a storage failure or an upgrade ends it.
    pub fn write_record(
        &self,
        store: &mut dyn LedgerStore,
        epoch: Epoch,
    ) -> Result<(), StoreError> {
        let record = match self.clone() {
            Self::Store(_) | Self::UpgradeRequired(_) => return Ok(()),
            Self::CheckpointMismatch(index) => HaltRecord::CheckpointMismatch(index),
            Self::EntryMismatch(position) => HaltRecord::EntryMismatch(position),
            Self::Fork { commit_index, position, proof } => {
                HaltRecord::Fork(commit_index, position, proof)
            }
            Self::InvalidDayProof(day) => HaltRecord::InvalidDayProof(day),
        };
        store.write_day_record(DayRecordKey::Halt, &encode(&(epoch, record)))
    }
}
