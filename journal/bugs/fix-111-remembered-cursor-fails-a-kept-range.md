# fix-111: a remembered cursor fails the read of a range that was never void (open)

- **Found by:** an independent test of the fix of doc-02, by a model.
- **Symptom:** a client reads posts 1 to 10, and the log is rolled back from 55 entries to 50. Its read of 11 to 20 without a `cursor` then throws `RollbackError` on every attempt. A new client returns the 10 entries.
- **Cause:** `MatchReader.fetchEntries` remembers the cursor of the end of the log for `next`, not that of `next - 1`, and keeps it after it has reported the error. Rust's `search/recent_cursors.rs` reads the same, but was not run.
- **Next fix to try:** remember the cursor of the last returned entry, or of `next - 1` if the read has examined positions after it. That needs the root of the log at that position, which a filtered page need not prove. Forgetting the cursor after the error is simpler, but a loop that retries would then skip new entries, as in doc-02.
- **Test:** "a read without a cursor succeeds after a rollback that has voided neither its range nor the previous one" in `search.test.ts`, expected to fail. In its control the earlier read ends at another position.
