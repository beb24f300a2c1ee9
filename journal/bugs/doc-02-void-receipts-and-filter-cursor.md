# doc-02: a void receipt was `saved`, and a filter skipped new posts

- **Found by:** a model's reading of the manual, and then an independent test by a model.
- **How it showed:** after a rollback, a client that had polled earlier accepted a replayed receipt beside three honest servers. A filtered read continued at `next`, and missed 50 of 80 posts.
- **Cause:** a client polled only once. `next` is a position, which identifies no log.
- **Fix:** each receipt and filtered page waits for a poll that started at most 0.5 s before its request. Filtered reads return a `cursor`, and check it as a feed does. A client also remembers the cursors of its last 4,096 ascending reads, so the loop in the manual of 0.4.0, which passes only `next`, fails after a rollback too.
- **What no fix removes:** the reproduction passes only `next` to a *new* client. That call equals one for a position that the caller has chosen in the new log, and must succeed. Putting the epoch into `next` was rejected, because programs compare it with positions. A copy of the script that also passes `cursor`, and requires the error exactly after a rollback, passes.
  The reproduction holds only if the call with `from: 52` returns the 80 posts at positions 2 to 81, which would be a wrong answer to any other caller. An error would not pass it either, and [fix-111](fix-111-remembered-cursor-fails-a-kept-range.md) shows that an error for a chosen position is a bug.
  A memory that all clients of a process share was rejected: the `next` that matters is stored across a restart. Expected to fail: "a new client that continues at next without a cursor reports a rollback".
- **Test:** `a_client_that_has_polled_before_a_rollback_accepts_no_void_receipt` in `client_answers`, and the same in `chains.test.ts`. Also `a_filtered_read_reports_a_rollback_of_the_log_that_it_continues`, and `a_client_that_continues_at_its_own_next_reports_a_rollback_without_a_cursor` in both languages.
- **Cost:** an active client asks each listed server for its checkpoint twice a second. A continued filtered read fetches one more entry from each server. [client-answers.md](../client-answers.md) has the timings.
