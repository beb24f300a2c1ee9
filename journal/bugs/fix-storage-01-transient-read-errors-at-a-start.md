# fix-storage-01: transient read errors at a start erased intact pages of the write-ahead log

**Found by** an independent test of storage, by a model. Six failed reads of each `wal-N` on 2 of 4 servers made both stale, and commits stopped. A regression from 564b92b.

**Cause.** Two immediate failures counted as a bad sector. The start made the loss durable, and overwrote the pages with zeros.

**Fix.** A start that finds unreadable pages scans again after 1, 2 and 4 s, and uses the scan with the fewest. It fails if an uncached read of `format` fails too,
which is an outage of the device. A bad sector is still rewritten.

**The other files.** Reads of `log-OFFSET` and `payload-OFFSET` had no retry, so unreadable blocks counted as a torn tail. Two later steps destroyed data in the same way: the first append
copied zeros to a detached file and truncated the segment, and an unreadable detached file was deleted. The start, both steps, and a resume's search for the last state now repeat a failed read
after the same delays, with a warning, and fail in an outage of the device. Other reads discard nothing, and do not wait.

**Limit.** Errors that last over 7 s, and spare `format`, count as bad sectors. After two of those, the rest of that step does not wait again.

**Tests.** All of `transient_errors.rs`. One start in four of the simulator has read errors. On processes, with 3 s of `EIO` on the segment, a server came up at position 0 of 250 on `d7558e2`, and at 250 now.

**Rerun.** No loss with 6 or 12 errors. The case was adapted: its errors no longer recur with each scan, and it waits 12 s for the start instead of 3 s.

**Cost.** The start that finds a bad sector takes 7 s and three scans longer, and holds two scans in memory. Bad sectors in other files add up to 14 s to the start, and stall the ledger as long in each later step that meets new ones. No format change.

**Second reading, by a model.** `short_outage_of_the_log_at_a_start_drops_no_block` is stricter than its expected failure: 7 s of errors in place of 1 s, the payload store too, and the start must succeed.
