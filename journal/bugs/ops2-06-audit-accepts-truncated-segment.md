# ops2-06: `audit` accepted a log whose last segment was truncated after the snapshot

**Found by** an independent test of the operator's tools, by a model. The audit exited 0 with 4,826 of 4,987 entries, and with none.

**Cause.** Nothing recorded the log's length after the snapshot, so the truncated segment equalled that of an earlier time with a torn tail. A missing last segment passed for the same reason.

**Fix.** After each `fdatasync` of the log, and before its entries are served, the server writes the last commit index and position to `synced-end`. A log that ends before that commit fails the audit,
and a start warns. The record names a commit and no offset, so it stays true through a repair. It falls only when a resume archives the blocks beyond the log. It decides nothing in recovery, so it needs no fsync.

**Limit.** Damage that also removes the record, or a power loss before the kernel has written it, hides the blocks that only that record covered. The directory then equals an earlier one.
A directory of an earlier release gets its record at the first start.

**Tests.** All of `truncated_log.rs`. Two tests of `audit.rs` imitate an earlier moment by shortening a synced segment; they now also restore the latest record that the server can have had then.
`appended_block_is_served_after_one_sync` counts the additional write.

**Rerun.** On 4 processes, one server's segment was cut to 97%, 50% and nothing. All three audits passed before the fix. Now all fail, each start warns, and the audit passes once the server has caught up.

**Cost.** One cached write of 21 B for each `fdatasync` of the log, and one open file; not timed. Earlier releases ignore the file.
