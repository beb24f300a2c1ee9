# fix-storage-02: read errors during one request erased the snapshot

**Found by** an independent test of storage, by a model. All reads failed during one `GET /v1/entries`. `snapshot` stayed empty, so the next start replayed the whole log. A regression from 564b92b.

**Cause.** Unreadable pages read as zeros, so a frame header and its record in `frames` both seemed corrupt, which invalidates the snapshot.

**Fix.** Before it invalidates the snapshot, the read checks that an uncached read of `format` succeeds, and reads the header again. An outage fails only the read.
The search for an intact record makes the same check every 1,024 records.

**Limit.** Errors that persist on both `frames` and the segment, and spare `format`, count as bad sectors.

**Test.** `outage_during_a_read_keeps_the_snapshot`.

**Rerun.** One 503, and the snapshots continue.

**Cost.** None without damage. No format change.
