//! The log as a resume uses it.

use crate::LogStore;
use rampart_core::{ledger::StoreError, resume::ResumeStore};
use rampart_types::{CertifiedState, Day, Epoch};

impl ResumeStore for LogStore {
    fn find_last_detached_state(&self) -> Result<Option<CertifiedState>, StoreError> {
        LogStore::find_last_detached_state(self)
    }

    fn archive_detached_files(&mut self, epoch: Epoch) -> Result<usize, StoreError> {
        LogStore::archive_detached_files(self, epoch)
    }

    fn archive_day_proofs(&self, epoch: Epoch, day: Day) -> Result<usize, StoreError> {
        LogStore::archive_day_proofs(self, epoch, day)
    }
}
