//! Announces the reads of scattered entries, so that the device serves them concurrently.

use crate::segment::SegmentSet;
use rampart_types::{MAX_EVENT_BYTES, Position};
use std::ops::RangeInclusive;

impl SegmentSet {
    /// Loads the slots of `runs`, each within one segment, and starts to load their records. A later
    /// read reports any error.
    pub fn prefetch_entries(&self, runs: &[RangeInclusive<Position>]) {
        let find_files = |run: &RangeInclusive<Position>| {
            Some((self.find_segment(*run.start()).ok()?.0.get_files(), run.clone()))
        };
        let runs: Vec<_> = runs.iter().map_while(find_files).collect();
        for (files, run) in &runs {
            let table = &files.offsets;
            table
                .file
                .prefetch_range(table.get_offset(*run.start())..table.get_offset(*run.end() + 1));
        }
        for (files, run) in runs {
            let slot_count = (run.end().0 + 1 - run.start().0) as usize;
            let Ok(slots) = files.offsets.read_slots(*run.start(), slot_count) else { return };
            let [first, last] = [0, slot_count - 1].map(|it| slots[it].location.get_offsets());
            // A repair can have moved either record to the end of the file.
            let max_end = first.start + (2 * slot_count * MAX_EVENT_BYTES) as u64;
            files.entries.prefetch_range(first.start..last.end.min(max_end));
        }
    }
}
