# audit-01: an audit beside a running server reports an intact block as corrupt (open)

- **Found by:** an independent test of sealing, by a model.
- **How it shows:** 31 of 50 audits failed with segments of 64 KiB, and none of 50 with the default size.
- **Cause:** not confirmed. The server probably starts a segment while the audit opens the log.
- **Attempt:** `38ee6f43` opens the log again if its changing files look torn. Its author saw no failure in 50 runs, and the independent test 9.
