# audit-01: an audit beside a running server reports an intact block as corrupt (fixed)

- **Found by:** an independent test of sealing, by a model.
- **How it showed:** 31 of 50 audits failed with segments of 64 KiB, and none of 50 with the default size.
- **Wrong guess:** a block that the server writes across two segments looks torn. `38ee6f43` therefore opened the log up to ten times, and 9 of 50 audits still failed.
- **Cause:** a log keeps 16 segments open. With more in the unflushed tail, the replay opened the newest one a second time, and saw certificates that the
  server had added since its scan, without their entries. Under steady load every attempt met that.
- **Fix:** a certificate counts only up to the last position that the scan of its file has found.
- **The same kind:**
  - A listing can miss a segment that is created during it. A second listing fills the gaps of the first.
  - The replay wrote the head's certificate over the end of its in-memory view of the newest segment, and counted that as discarded bytes.
  - A rewrite between the opening of a segment and that of its offset table, or the removal of a snapshot or segment, fails a read.
    An error now counts only if no file has changed meanwhile, or if the next attempt repeats it. A later attempt starts at a later snapshot.
  - Stored entries before the oldest snapshot were not verified, and their damage counted as discarded bytes.
  - `discarded_bytes` was counted through the audit's in-memory view, which a rewrite of the file made stale. It is now counted in each file as the disk has it.
- **Not chosen:** holding a descriptor of every file, which keeps pruned segments on a full disk for as long as the audit runs.
- **Tests:** `storage_faults::live_reads` and `ledger::live_audit` run the server's steps between the reader's disk operations.
