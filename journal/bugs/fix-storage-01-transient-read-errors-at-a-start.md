# fix-storage-01: transient read errors at a start erased intact pages of the write-ahead log

**Found by** an independent test of storage, by a model. Six failed reads of each `wal-N` on 2 of 4 servers made both stale, and commits stopped. A regression from 564b92b.

**Cause.** Two immediate failures counted as a bad sector. The start made the loss durable, and overwrote the pages with zeros.

**Fix.** A start that finds unreadable pages scans again after 1, 2 and 4 s, and uses the scan with the fewest. It fails if an uncached read of `format` fails too,
which is an outage of the device. A bad sector is still rewritten.

**Open.** Reads of `log-OFFSET` have no such retry. If they fail at a start that could read the write-ahead log, the unreadable blocks count as a torn tail, and must come from peers.
Errors that last over 7 s, and spare `format`, still count as bad sectors.

**Tests.** `transient_errors.rs`: `short_outage_at_a_start_loses_no_signing_state`, `long_outage_of_the_device_fails_only_that_start`, and the expected failure
`short_outage_of_the_log_at_a_start_drops_no_block`.

**Rerun.** No loss with 6 or 12 errors. The case was adapted: its errors no longer recur with each scan, and it waits 12 s for the start instead of 3 s.

**Cost.** The start that finds a bad sector takes 7 s and three scans longer, and holds two scans in memory. No format change.
