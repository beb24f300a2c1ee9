//! Days: proves and signs the current one (D1 to D4), and obtains and verifies past proofs (R3).

mod current_day;
mod missing_proofs;
mod past_days;
mod progress;
mod record_writer;
mod shares;

pub(super) use current_day::CurrentDay;
pub(super) use missing_proofs::MissingProofs;
pub(super) use past_days::{PastDays, SegmentsJob, SegmentsResult};
pub(super) use progress::ProgressRecorder;
pub(super) use record_writer::RecordWriter;
pub(super) use shares::DayShares;

use super::log::ignore_corruption;
use super::{DayRecordKey, LedgerStore, StoreError};
use rampart_types::day_proof::{DayProof, compute_first_seed, compute_next_seed};
use rampart_types::{Day, Digest, FederationId};

/// Returns the seed of a day that has started, or `None` until a corrupt entry is repaired.
fn read_seed(
    store: &dyn LedgerStore,
    federation_id: &FederationId,
    day: Day,
) -> Result<Option<Digest>, StoreError> {
    if day == Day(0) {
        return Ok(Some(compute_first_seed(federation_id)));
    }
    let day_end = ignore_corruption(store.read_day_end(day - 1))?.flatten();
    Ok(day_end.map(|day_end| compute_next_seed(federation_id, &day_end)))
}

/// Returns a stored proof. This server has computed it, or it has the certified digest.
fn read_proof(store: &dyn LedgerStore, day: Day) -> Result<Option<DayProof>, StoreError> {
    let record = store.read_day_record(DayRecordKey::Proof(day))?;
    Ok(record.and_then(|record| borsh::from_slice(&record).ok()))
}
