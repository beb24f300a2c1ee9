//! The small values that the ledger stores beside the log, in one file each.

use crate::Disk;
use crate::checksum::{
    read_sealed_file, replace_sealed_contents, write_sealed_file, write_sealed_file_unsynced,
};
use crate::disk::evict_file;
use parking_lot::Mutex;
use rampart_core::ledger::DayRecordKey;
use rampart_types::Day;
use std::{collections::BTreeSet, io, sync::Arc};

pub(super) struct DayRecords {
    disk: Arc<dyn Disk>,
    /// The days whose proofs a reader has found absent or corrupt.
    unreadable_proof_days: Mutex<BTreeSet<Day>>,
    /// The files of replay keys that maintenance has yet to make durable.
    unsynced_file_names: Mutex<BTreeSet<String>>,
}

impl DayRecords {
    /// The limit on `unreadable_proof_days`.
    const MAX_UNREADABLE_COUNT: usize = 1024;

    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, unreadable_proof_days: <_>::default(), unsynced_file_names: <_>::default() }
    }

    pub fn read_record(&self, key: DayRecordKey) -> io::Result<Option<Vec<u8>>> {
        let record = read_sealed_file(&*self.disk, &format_file_name(key))?;
        // The file is replaced atomically, so a corrupt one is no torn write.
        if matches!((&record, key), (None, DayRecordKey::Halt)) && self.has_file(key)? {
            let message = "data/halt is corrupt or unreadable, so this server may be halted; \
                           see Halting in docs/ledger.md";
            return Err(io::Error::other(message));
        }
        if let (None, DayRecordKey::Proof(day)) = (&record, key) {
            let mut days = self.unreadable_proof_days.lock();
            if days.insert(day) && days.len() > Self::MAX_UNREADABLE_COUNT {
                days.pop_last();
            }
        }
        Ok(record)
    }

    /// Reads the proof of `day` from the device, so that the ledger replaces a damaged one.
    pub fn verify_proof(&self, day: Day) -> io::Result<()> {
        evict_file(&*self.disk, &format_file_name(DayRecordKey::Proof(day)))?;
        self.read_record(DayRecordKey::Proof(day)).map(drop)
    }

    pub fn take_unreadable_proof_day(&self) -> Option<Day> {
        self.unreadable_proof_days.lock().pop_first()
    }

    pub fn has_file(&self, key: DayRecordKey) -> io::Result<bool> {
        match self.disk.open_file_read_only(&format_file_name(key)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Replay keys become durable in [`Self::sync_next_file`], and all other records at once.
    pub fn write_record(&self, key: DayRecordKey, value: &[u8]) -> io::Result<()> {
        let name = format_file_name(key);
        if !matches!(key, DayRecordKey::ReplayKeys(_)) {
            return write_sealed_file(&*self.disk, &name, &value);
        }
        write_sealed_file_unsynced(&*self.disk, &name, &value)?;
        self.unsynced_file_names.lock().insert(name);
        Ok(())
    }

    /// Replaces a record atomically. It is durable after the next fsync of the directory.
    pub fn replace_contents(&self, key: DayRecordKey, value: &[u8]) -> io::Result<()> {
        replace_sealed_contents(&*self.disk, &format_file_name(key), &value)
    }

    /// Makes one file of replay keys durable, and returns whether there was one.
    pub fn sync_next_file(&self) -> io::Result<bool> {
        let Some(name) = self.unsynced_file_names.lock().pop_first() else { return Ok(false) };
        match self.disk.open_file(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?.sync()?,
        }
        self.disk.sync_directory().map(|()| true)
    }

    /// Adds `name_prefix` to the names of the proofs of the days after `day`, and returns their count.
    pub fn archive_proofs(&self, name_prefix: &str, day: Day) -> io::Result<usize> {
        let is_later_proof = |name: &String| {
            let proof_day = name.rsplit('-').next().and_then(|it| it.parse().ok()).map(Day);
            proof_day
                .is_some_and(|it| it > day && *name == format_file_name(DayRecordKey::Proof(it)))
        };
        let names: Vec<_> = self.disk.list_files()?.into_keys().filter(is_later_proof).collect();
        for name in &names {
            self.disk.rename_file(name, &format!("{name_prefix}{name}"))?;
        }
        self.disk.sync_directory().map(|()| names.len())
    }
}

fn format_file_name(key: DayRecordKey) -> String {
    match key {
        DayRecordKey::ControlState(slot) => format!("control-state-{slot}"),
        DayRecordKey::ControlPosition => "control-position".to_owned(),
        DayRecordKey::ProposalOrigins => "proposal-origins".to_owned(),
        DayRecordKey::Progress => "day-progress".to_owned(),
        DayRecordKey::Evidence => "evidence".to_owned(),
        DayRecordKey::PrunedCertificates => "pruned-certificates".to_owned(),
        DayRecordKey::Transition(number) => format!("transition-{number}"),
        DayRecordKey::Coin(slot) => format!("coin-{slot}"),
        DayRecordKey::Halt => "halt".to_owned(),
        DayRecordKey::ReplayKeys(index) => format!("replay-keys-{index}"),
        DayRecordKey::Proof(day) => format!("day-proof-{day}"),
    }
}
