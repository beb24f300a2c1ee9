# ops2-06: `audit` accepts a log whose last segment was truncated after the snapshot

**Open. Found by** an independent test of the operator's tools, by a model. The audit exited 0 with 4,826 of 4,987 entries, and with none.

**Cause.** Nothing records the log's length after the snapshot, so the truncated segment equals that of an earlier time with a torn tail. What the audit verifies and counts is correct.

**Why it is not fixed.** No fix was attempted. `frames` ends at the snapshot, and a later day proof also exists beside a log that a repair has shortened. An exact answer needs
the durable length in a second file, written after each `fdatasync` and reset at each repair and resume. A server fetches the missing blocks from its peers.

**Test.** `truncation_of_the_last_segment_after_the_snapshot_is_reported` is expected to fail.
