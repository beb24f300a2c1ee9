# client-72: `fetchEntries` discarded its matches at pruned history

- **Found by:** a model that read the clients.
- **Symptom:** a descending read on pruning servers failed with `history_pruned`, without the matches that it had read.
- **Cause:** the error of a later page replaced the whole result.
- **Fix:** the error has the matches so far, with `next` and the cursor.
- **Rejected:** returning them as incomplete, because existing programs [read no flag](fix-61-filtered-read-is-truncated.md). Scanning the pruned history, which would turn a profile page into a download of years.
- **Test:** `a_read_that_reaches_pruned_history_reports_the_matches_before_that` in `client_answers`, and its twin in TypeScript.
- **Cost:** `ClientError` has another variant.
