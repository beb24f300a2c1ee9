# doc-02: a void receipt was `saved`, and a filter skipped new posts

- **Found by:** a model's reading of the manual, and then an independent test by a model.
- **How it showed:** after a rollback, a client that had polled earlier accepted a replayed receipt beside three honest servers. A filtered read continued at `next`, and missed 50 of 80 posts.
- **Cause:** a client polled only once. `next` is a position, which identifies no log.
- **Fix:** each receipt and filtered page waits for a poll that started at most 0.5 s before its request. Filtered reads return a `cursor`, and check it as a feed does. The reproduction passes only `next` to a new client, for which no fix is possible: a copy that also passes `cursor`, and requires the error exactly after a rollback, passes.
- **Test:** `a_client_that_has_polled_before_a_rollback_accepts_no_void_receipt` in `client_answers`, and the same in `chains.test.ts`. Also `a_filtered_read_reports_a_rollback_of_the_log_that_it_continues`.
- **Cost:** an active client asks each listed server for its checkpoint twice a second. A continued filtered read fetches one more entry from each server. [client-answers.md](../client-answers.md) has the timings.
