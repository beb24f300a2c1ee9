//! Stores the progress of the day's chain and clock, so that restarts cannot starve a day (D3).

use super::CurrentDay;
use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::ledger::{DayRecordKey, LedgerStore, StoreError};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::day_proof::DayProver;
use rampart_types::{Day, Parameters, encode};
use std::time::Duration;

/// The format version of the progress record.
const PROGRESS_VERSION: u8 = 1;
/// The first write follows the start by 1/32 of a day, within these limits.
const FIRST_INTERVAL_LIMITS_MS: (u64, u64) = (20, 1_000);
/// A process that has run for long writes four times a day, within these limits.
const STEADY_INTERVAL_LIMITS_MS: (u64, u64) = (1_000, 60_000);

#[derive(Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Progress {
    day: Day,
    counted_ms: u64,
    verified_day: Day,
    prover: Option<DayProver>,
}

/// Writes progress at intervals of half the process's uptime, within limits. A server that
/// restarts often keeps at least half of its work, and a stable one rarely fsyncs.
pub(in crate::ledger) struct ProgressRecorder {
    stored_progress: Progress,
    started_at: Timestamp,
    min_interval: Duration,
    max_interval: Duration,
    next_write_at: Timestamp,
}

impl ProgressRecorder {
    /// Reads the stored progress, and resumes `current_day` from it. A lost record costs time only.
    pub fn open(
        store: &dyn LedgerStore,
        parameters: &Parameters,
        current_day: &mut CurrentDay,
        now: Timestamp,
    ) -> Result<Self, StoreError> {
        let record = store.read_day_record(DayRecordKey::Progress)?;
        let progress = match record.map(|record| borsh::from_slice::<(u8, Progress)>(&record)) {
            Some(Ok((PROGRESS_VERSION, progress))) => progress,
            _ => Progress::default(),
        };
        let prover = progress.prover.clone().filter(|_| progress.day == current_day.get_day());
        let counted_ms = if prover.is_some() { progress.counted_ms } else { 0 };
        current_day.resume(prover, Duration::from_millis(counted_ms));
        let divide_day = |divisor: u64, (min_ms, max_ms)| {
            Duration::from_millis((parameters.day_min_duration_ms / divisor).clamp(min_ms, max_ms))
        };
        let min_interval = divide_day(32, FIRST_INTERVAL_LIMITS_MS);
        Ok(Self {
            stored_progress: progress,
            started_at: now,
            min_interval,
            max_interval: divide_day(4, STEADY_INTERVAL_LIMITS_MS),
            next_write_at: now + min_interval,
        })
    }

    pub fn get_stored_verified_day(&self) -> Day {
        self.stored_progress.verified_day
    }

    /// Writes the progress if it has changed: `verified_day` at once, the rest when a write is due.
    pub fn poll(
        &mut self,
        store: &mut dyn LedgerStore,
        current_day: &CurrentDay,
        verified_day: Day,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let is_verified_day_stored = verified_day == self.stored_progress.verified_day;
        if is_verified_day_stored && !effects.check_deadline(self.next_write_at) {
            return Ok(());
        }
        let uptime = effects.now.saturating_sub(self.started_at);
        self.next_write_at = effects.now + (uptime / 2).clamp(self.min_interval, self.max_interval);
        effects.schedule_poll(self.next_write_at);
        let progress = Progress {
            day: current_day.get_day(),
            counted_ms: current_day.get_counted_duration(effects.now).as_millis() as u64,
            verified_day,
            prover: current_day.get_prover().cloned(),
        };
        if progress != self.stored_progress {
            let record = encode(&(PROGRESS_VERSION, &progress));
            store.write_day_record(DayRecordKey::Progress, &record)?;
            self.stored_progress = progress;
        }
        Ok(())
    }
}
