# erase-03: read errors during an erasure's rewrite dropped entries or kept the body (fixed)

- **Found by:** a review of the rewrite's failure points. Its crash points were right.
- **Cause:** outside the log's writer, an unreadable page reads as zeros. The erasure read the segment once to exclude damage, and trusted each later read.

| The failing read | Effect | Fix |
|---|---|---|
| The scan that finds the last position | The new file ended early, or was empty, and the fingerprints were gone too | The caller states the served end, and a missing entry cancels the rewrite |
| A certificate | It was dropped | That cancels the rewrite once |
| The target | It was skipped, and the erasure counted as complete | That cancels the rewrite |
| The appended stub | The earlier record, with the body, was copied | The result is read back |

- **Rejected:** cancelling after any read error. A bad sector under a repaired record would then block the erasure for good.
- **Test:** `storage_faults::transient_errors::read_errors_at_any_step_of_an_erasure_lose_no_record_and_keep_no_body` fails 1 to 8 or all reads, from each read on.
