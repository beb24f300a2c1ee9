//! Reads all stored data in the background, so that damage is repaired while other copies exist (G5).

use super::{Log, LogMaintenance};
use crate::checksum::{read_sealed_file, write_sealed_file};
use crate::error::{LogResult, ignore_corruption};
use rampart_core::ledger::StoreError;
use rampart_types::{Day, Position};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};

/// Holds the positions that the current pass has yet to verify, so that a restart continues it.
const CURSOR_FILE_NAME: &str = "scrub-cursor";
/// The longest duration of a pass. Two passes reach each entry, so none waits more than 30 days.
const PASS_DURATION: Duration = Duration::from_secs(14 * 86_400);
/// The longest time between two stripes. With entries of 214 B, a small log is read at 15 kB/s.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(60);

/// Verifies one stripe at a time, with everything that derives from it.
pub struct Scrubber {
    log: Arc<Log>,
    /// The first and last position that the pass has yet to verify.
    cursor: (Position, Position),
    /// `None` before the first call of [`Self::run_due_step`].
    next_step_at: Option<Duration>,
    next_cursor_write_at: Duration,
}

impl LogMaintenance {
    /// Returns a scrubber that continues the stored pass.
    pub fn create_scrubber(&self) -> Scrubber {
        let cursor = read_sealed_file(&*self.0.disk, CURSOR_FILE_NAME).ok().flatten();
        Scrubber {
            log: self.0.clone(),
            cursor: cursor.unwrap_or((Position(1), Position(0))),
            next_step_at: None,
            next_cursor_write_at: Duration::ZERO,
        }
    }
}

impl Scrubber {
    /// Verifies the next stripe if that is due at the monotonic time `now`, and returns whether it was.
    /// The ledger repairs damaged entries and day proofs, and maintenance rebuilds damaged indexes.
    /// An error concerns this stripe alone.
    pub fn run_due_step(&mut self, now: Duration) -> Result<bool, StoreError> {
        let (log, log_size) = (self.log.clone(), self.log.get_served_tip().get_log_size());
        let first_position = log.segments.get_first_position();
        let due_at = *self.next_step_at.get_or_insert(now + MAX_STEP_INTERVAL);
        if now < due_at || log_size < first_position || log.failure.get().is_some() {
            return Ok(false);
        }
        let is_new_pass = !(first_position..=self.cursor.1.min(log_size)).contains(&self.cursor.0);
        if is_new_pass {
            self.cursor = (first_position, log_size);
        }
        let stripe = log.segments.get_stripe(self.cursor.0, log_size);
        let [first_index, last_index] =
            [first_position, self.cursor.1].map(|it| log.segments.get_stripe_index(it));
        let interval = PASS_DURATION.div_f64((last_index + 1 - first_index) as f64);
        self.cursor.0 = *stripe.end() + 1;
        self.next_step_at = Some(due_at + interval.min(MAX_STEP_INTERVAL));
        let is_cursor_due = now >= self.next_cursor_write_at;
        if is_cursor_due {
            self.next_cursor_write_at = now + MAX_STEP_INTERVAL;
        }
        log.verify_stripe(stripe)?;
        log.guard_write(|| {
            if is_new_pass {
                log.segments.verify_secret()?;
                log.rewrite_manifest()?;
            }
            if is_cursor_due {
                write_sealed_file(&*log.disk, CURSOR_FILE_NAME, &self.cursor)?;
            }
            Ok(true)
        })
    }
}

impl Log {
    fn verify_stripe(&self, stripe: RangeInclusive<Position>) -> LogResult<()> {
        let (first, last) = stripe.clone().into_inner();
        let (segment, segment_end) = self.segments.find_segment(first)?;
        segment.evict_positions(&stripe)?;
        self.tree.evict_files()?;
        let result =
            self.read_tree(&self.get_served_tip(), |it| it.verify_leaves(first.0 - 1..last.0));
        if let Some(leaf_hashes) = ignore_corruption(result.map_err(Into::into))? {
            segment.restore_fingerprints(first, &leaf_hashes)?;
        }
        let rows = segment.select_states(|rows| {
            let count_rows = |end| rows.partition_point(|row| row.log_size < end);
            rows[count_rows(first)..count_rows(last + 1)].to_vec()
        })?;
        for row in rows {
            // The first corrupt state makes the segment drop all others too.
            if segment.read_state(row)?.is_none() {
                break;
            }
        }
        if last == segment_end {
            self.flush_queue
                .run_exclusively(|| self.guard_write(|| Ok(segment.flush_tables()?)))?;
            self.schedule_compaction(segment.get_first_position())?;
        }
        self.ids.verify_runs(&stripe)?;
        ignore_corruption(self.registrations.verify_rows(&self.segments, &stripe))?;
        let count_days = |end| self.day_ends.read().partition_point(|it| it.0 < end) as u32;
        for day in count_days(first)..count_days(last + 1) {
            self.day_records.verify_proof(Day(day))?;
        }
        Ok(())
    }
}
