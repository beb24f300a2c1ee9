//! The durable log, as the ledger sees it.

use super::sealing::HistoryStores;
use super::snapshot::LogBase;
use bytes::Bytes;
use rampart_types::{
    AccountKey, BodyPolicy, CertifiedState, ConfigurationNumber, Day, DayEnd, Digest, Entry,
    EventId, Position,
};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// The reason that a storage operation failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// A read, write or fsync failed. The store must not be written again.
    #[error("storage failure: {0}")]
    Io(String),
    /// Stored entries fail their checksum. [`LedgerStore::repair_entries`] can replace them.
    #[error("entries at positions {} to {} are corrupt on disk", .0.start(), .0.end())]
    Corrupt(RangeInclusive<Position>),
    /// The result depends on entries before this position, which is the first stored one.
    #[error("this server stores no entry before position {0}")]
    Pruned(Position),
    /// The read can continue once the ledger has fetched the stripe with this position (H4).
    #[error("the pruned stripe with position {0} has not been fetched")]
    MissingStripe(Position),
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        error.downcast().unwrap_or_else(|error| Self::Io(error.to_string()))
    }
}

/// Consecutive entries that follow the stored log and end at a certified checkpoint.
#[derive(Debug)]
pub struct CertifiedBlock {
    /// May be empty.
    pub entries: Vec<Entry>,
    /// The leaf hash of each entry.
    pub leaf_hashes: Vec<Digest>,
    pub state: CertifiedState,
}

/// Consecutive entries in the encoding of [`Entry::encode_into`].
#[derive(Debug, Default)]
pub struct EntryRun {
    pub first_position: Position,
    pub entry_count: u64,
    pub bytes: Vec<u8>,
}

/// Small values that the ledger stores beside the log, in its own encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DayRecordKey {
    /// The progress of the current day's chain and clock, and of proof verification.
    Progress,
    /// The proof of a day.
    Proof(Day),
    /// The reason of a halt that outlasts the process.
    Halt,
    /// The keys of a span of large entries in the replay window, by its index in a ring.
    ReplayKeys(u64),
    /// One of two copies of the control state, with the position that it follows.
    ControlState(u64),
    /// A later position that the state of those copies also follows, with its digest.
    ControlPosition,
    /// The positions of the proposals' events, which the copies of the control state lack.
    ProposalOrigins,
    /// The last presented certificate that the log did not reach at once.
    Evidence,
    /// The certificates at pruned positions that are not known to be of this log.
    PrunedCertificates,
    /// The element of the chain that leads to this configuration (M10).
    Transition(ConfigurationNumber),
    /// One of two coins, the active and the next one, with this server's encrypted share (M5).
    Coin(u64),
}

/// An fsync of the log, or a step of a write of day records, that has not run yet.
pub struct PendingSync(pub Box<dyn FnOnce() -> Result<(), StoreError> + Send>);

impl std::fmt::Debug for PendingSync {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("PendingSync")
    }
}

/// A log that holds certified entries only. All calls block.
pub trait LedgerStore: Send {
    /// Returns the state at which the last appended block ends, or `None` before the first one.
    fn get_head(&self) -> Option<CertifiedState>;

    /// Returns the roots of the log's maximal perfect subtrees, largest first.
    fn read_frontier(&self) -> Result<Vec<Digest>, StoreError>;

    /// Appends `block`. The other methods of this trait see it at once; it is neither durable
    /// nor served before [`LedgerStore::sync`].
    fn append(&mut self, block: &CertifiedBlock) -> Result<(), StoreError>;

    /// Returns the fsync of all appended blocks, which any thread may run. Blocks may be appended
    /// meanwhile. The next fsync, which covers them, starts after [`LedgerStore::complete_sync`].
    fn start_sync(&mut self) -> PendingSync;

    /// Makes the blocks of a successful [`PendingSync`] visible to the API's readers.
    fn complete_sync(&mut self) -> Result<(), StoreError>;

    /// Makes all appended blocks durable, and then visible to the API's readers.
    fn sync(&mut self) -> Result<(), StoreError> {
        self.start_sync().0()?;
        self.complete_sync()
    }

    /// Returns what jobs use beside the ledger's thread. Without it, the server seals nothing.
    fn get_history_stores(&self) -> Option<HistoryStores>;

    /// Replaces the synced log by the longer one of `base`, which has no entries and no head. The
    /// caller appends the next block at once; a restart before its fsync ignores `base`.
    fn install_base(&mut self, base: &LogBase) -> Result<(), StoreError>;

    /// Returns the day of the accepted registration of each of `accounts`, from memory. An account that
    /// genesis imports with age `a` has day `-a`.
    fn get_registration_days(&self, accounts: &[AccountKey]) -> Vec<Option<i64>>;

    /// Returns the number of accepted registrations after the last `day_end` entry.
    fn count_day_registrations(&self) -> u64;

    /// Returns whether the operator has erased the body of `id` (E6). No write stores such a body.
    fn is_erased(&self, id: &EventId) -> bool;

    /// Takes the certified `policy`. From now on the API withholds the bodies of its orders, no write
    /// stores those of the enacted ones, and the store removes them in the background (E4, E5).
    fn set_body_policy(&mut self, policy: BodyPolicy) -> Result<(), StoreError>;

    /// Returns the last such policy.
    fn get_body_policy(&self) -> BodyPolicy;

    /// Returns the first position from `first_position` on that may hold a provisional stub.
    fn find_missing_body(&self, first_position: Position) -> Option<Position>;

    /// Durably adds `positions` to those of [`LedgerStore::find_missing_body`], or removes them.
    fn set_bodies_missing(
        &mut self,
        positions: &[Position],
        is_missing: bool,
    ) -> Result<(), StoreError>;

    /// Returns the entries of `positions` in the encoding of [`Entry::encode_into`], and their
    /// count. Stops early at the end of the log, or after the entry that reaches `max_bytes`.
    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError>;

    /// Returns the Merkle root of the first `size` entries, for `1 <= size <= log size`.
    fn read_root(&self, size: Position) -> Result<Digest, StoreError>;

    /// Returns the RFC 6962 audit path of `position`, for `1 <= position <= log_size <= size of the log`.
    fn prove_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError>;

    /// Returns the RFC 6962 consistency proof between two sizes, for `1 <= old_size <= new_size`.
    fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError>;

    /// Returns the first stored state whose log size is at least `min_log_size`.
    fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError>;

    /// Returns the content of the entry that ended `day`.
    fn read_day_end(&self, day: Day) -> Result<Option<DayEnd>, StoreError>;

    /// Returns a day record, or `None` if it is absent or corrupt.
    fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError>;

    /// Returns the day of the last proof that any reader found absent or corrupt since the last call.
    fn take_unreadable_proof_day(&mut self) -> Option<Day>;

    /// Replaces a day record atomically and durably, except that a crash may lose recent replay keys.
    fn write_day_record(&mut self, key: DayRecordKey, value: &[u8]) -> Result<(), StoreError>;

    /// Returns the steps of a durable write of `records`, of one fsync each, which any thread may run
    /// in order. Each record is replaced atomically. No other write of their keys may overlap them.
    fn start_day_record_write(
        &mut self,
        records: BTreeMap<DayRecordKey, Vec<u8>>,
    ) -> Vec<PendingSync>;

    /// Returns a block that follows the last appended one, if an earlier process has stored it
    /// behind a block that was damaged since. Its root is verified.
    fn read_detached_block(&mut self) -> Result<Option<CertifiedBlock>, StoreError>;

    /// Returns the first intact state that an earlier process has stored behind a damaged block.
    fn find_detached_state(&self) -> Result<Option<CertifiedState>, StoreError>;

    /// Returns the intact entries among `positions`, also those behind a damaged block, which
    /// nothing has verified. Stops after the entry that reaches `max_bytes`.
    fn read_intact_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<Vec<EntryRun>, StoreError>;

    /// Returns, for each stripe in which a read has found corrupt entries that are not repaired yet,
    /// the range from the first to the last of them.
    fn get_corrupt_ranges(&self) -> Vec<RangeInclusive<Position>>;

    /// Reads a corrupt range, or the block that ends at [`LedgerStore::find_detached_state`], and
    /// returns the positions without an intact entry.
    fn find_missing_positions(
        &self,
        positions: RangeInclusive<Position>,
    ) -> Result<Vec<Position>, StoreError>;

    /// Reads the records of the missing positions `gap` that have lost their header, day or tag. Returns
    /// the unverified candidates of each, the most probable first, by ascending position.
    fn salvage_entries(
        &self,
        _gap: RangeInclusive<Position>,
    ) -> Result<Vec<Vec<Entry>>, StoreError> {
        Ok(Vec::new())
    }

    /// Takes unverified `candidates` for missing positions of one such range, in ascending order.
    /// Durably stores those that are provably the certified entries, and returns their positions.
    fn repair_entries(&mut self, candidates: &[Entry]) -> Result<Vec<Position>, StoreError>;
}
