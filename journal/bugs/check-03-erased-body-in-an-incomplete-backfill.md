# check-03: an enacted order left a body in an incomplete backfill (fixed)

- **Found by:** the [promise check](../promise-check-0.4.0.md), seed 66. A joiner lost power while it fetched an older segment, and an order then named an entry in it. `unremoved_target_count` was 0, and the body stayed in `entries-FIRST`.
- **Cause:** the backfill starts the writeback of its records, but not of `offsets-FIRST`. A start scans only the segments of the log, so the removal found no such entry. That run's files were not kept; the test gives the same result from this state.
- **Fix:** the removal, and the check at each start, scan a file outside the log before they look for a target in it. A file with torn records is rewritten, because those can hold most of a body.
- **Rejected:** a scan of only the records after the last flush. It missed torn records, and a lost `offsets-FIRST` beside an intact state table.

**Tests:** `snapshots::an_order_erases_a_body_of_an_incomplete_backfill_*`.
