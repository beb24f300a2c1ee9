# seed-06: the simulator's checker skipped a block that was stored just before a crash

- **Found by:** the simulator, at seed 130045270. `bff72da`, `c36d065` and `c160628` fail identically.
- **How it showed:** "server 3 served a wrong entry at position 98: ... does not match the root and day None".
- **Cause:** a defect of the checker; the server's log was correct. Server 3 stored position 98 and lost power before it reported the block. The checker reads such blocks at the restart, with one read of the whole log, which failed because a fault had corrupted positions 10 to 11. The server repaired them and served the next commit before any other honest server had served position 98. The checker held 97 entries, and so had no root to compare.
- **Fix:** before it checks a block, the checker reads the preceding entries that it has not observed from that server's disk, and applies the same checks to them and to their checkpoint. If that read fails, the run fails.
- **Test:** `seeds::an_unreported_block_after_a_corrupt_range_is_checked`.
- **Cost:** none for the server. The read occurs only in runs that failed before.
