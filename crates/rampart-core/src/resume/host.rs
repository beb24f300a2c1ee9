//! What a resume needs of a stopped server and of the files that the operators exchange.

use super::EpochState;
use crate::Context;
use crate::ledger::{Application, Keyring, LedgerStore, StoreError};
use crate::protocol::{WalContents, WalWrite};
use anyhow::Result;
use rampart_types::{
    CertifiedState, Checkpoint, Day, Digest, Epoch, Federation, Parameters, ServerIndex,
    SignatureShare, Statement, Transition,
};
use std::sync::Arc;

/// The environment of a [`super::ResumeMachine`].
pub trait ResumeHost {
    /// Locks and recovers the server's storage. Its earlier [`StoppedServer`] has been dropped.
    fn open_server(&self) -> Result<StoppedServer>;

    /// Returns the application that the federation's servers run.
    fn create_application(&self, parameters: &Parameters) -> Box<dyn Application>;

    /// Returns the exchanged file `name`, or `None` if it does not exist.
    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>>;

    /// Creates or replaces the exchanged file `name` atomically.
    fn write_file(&self, name: &str, bytes: &[u8]) -> Result<()>;

    /// Returns the text by which messages name the exchanged file `name`.
    fn describe_file(&self, name: &str) -> String;

    /// Returns the checkpoints of the clients' certificates, verified with `context`, each with the
    /// name of its file.
    fn read_evidence(&self, context: &Context) -> Result<Vec<(String, Checkpoint)>>;

    /// Shows `message` to the operator.
    fn report_warning(&self, message: &str);

    /// Returns whether `share` is the signature of `statement` by the member `signer`.
    fn verify_share(
        &self,
        federation: &Federation,
        signer: ServerIndex,
        statement: &Statement,
        share: &SignatureShare,
    ) -> bool {
        rampart_types::crypto::verify_share(federation, signer, statement, share)
    }
}

/// The keys and the locked storage of one server.
pub struct StoppedServer {
    /// Has configuration 0, and the epoch in which the stored log ends.
    pub context: Context,
    pub keyring: Arc<dyn Keyring>,
    pub store: Box<dyn ResumeStore>,
    pub wal: WalContents,
    pub records: ResumeRecords,
    pub writer: Box<dyn ResumeWriter>,
    /// Random and secret. It never affects a result.
    pub hash_seed: u64,
}

/// What earlier steps have stored. The first three fields are outside `data/`, and outlast its loss.
#[derive(Clone, Debug, Default)]
pub struct ResumeRecords {
    pub epochs: EpochState,
    /// The encoding of the last plan that the server has signed.
    pub signed_plan: Option<Vec<u8>>,
    /// The unverified chain of `configurations.json`.
    pub transitions: Vec<Transition>,
    /// The last epoch whose plan this `data/` has signed.
    pub signed_epoch: Option<Epoch>,
    /// The last epoch that this `data/` has entered or followed only through `discard_after`.
    pub forced_epoch: Option<Epoch>,
    /// The last epoch that this `data/` has entered under its ID.
    pub entered_epoch: Epoch,
    /// The random ID of `data/`, which a copy shares with its original.
    pub stored_data_id: Option<Digest>,
    /// That ID, unless `data/` was copied or rolled back after it got it.
    pub original_data_id: Option<Digest>,
    /// Whether `data/` is known to be no older than what the server has signed.
    pub is_confirmed: bool,
    /// Whether release 0.2.0 has entered the signed epoch, although no `finish` has checked its plan.
    pub has_entered_unchecked_epoch: bool,
}

/// One atomic and durable change of the [`ResumeRecords`] or of the write-ahead log.
#[derive(Debug)]
pub enum ResumeWrite {
    Epochs(EpochState),
    SignedPlan(Vec<u8>),
    Transitions(Vec<Transition>),
    SignedEpoch(Epoch),
    ForcedEpoch(Epoch),
    EnteredEpoch(Epoch),
    /// Sets `is_confirmed`. A failure only leaves `data/` unconfirmed.
    Confirmation,
    Wal(WalWrite),
}

/// Writes to a stopped server. A crash can come between any two calls.
pub trait ResumeWriter {
    /// Returns once `write` is durable.
    fn write_record(&mut self, write: ResumeWrite) -> Result<()>;

    /// Returns [`ResumeRecords::original_data_id`], or durably assigns a new random ID.
    fn read_or_create_data_id(&mut self) -> Result<Digest>;
}

/// A stored log that may have *detached* blocks: intact ones behind a damaged block.
pub trait ResumeStore: LedgerStore {
    /// Returns the last detached state.
    fn find_last_detached_state(&self) -> Result<Option<CertifiedState>, StoreError>;

    /// Archives the detached blocks and their day proofs, because `epoch` may continue the log
    /// differently. Returns the number of files.
    fn archive_detached_files(&mut self, epoch: Epoch) -> Result<usize, StoreError>;

    /// Like [`Self::archive_detached_files`], for only the proofs of the days after `day`.
    fn archive_day_proofs(&self, epoch: Epoch, day: Day) -> Result<usize, StoreError>;
}
