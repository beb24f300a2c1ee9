# lead-01: `finish` discarded uncertified commits of an unreadable log

- **Found by:** an independent test of the resume's fixes, by a model, which read it in the code and had no time to run it.
- **How it showed:** a server had executed one entry beyond a plan that a lost disk had signed. With a corrupt entry in its replay window, its `finish` succeeded and discarded the write-ahead log. With a readable log it refuses.
- **Cause:** a replay that failed counted as a log of size 0.
- **Fix:** it counts as the stored size plus all events and day certificates of the replayed commits.
- **Test:** `finish_keeps_uncertified_commits_that_an_unreadable_log_cannot_execute`.
- **Cost:** duplicates among those events can make such a `finish` refuse until the log is repaired, or `--discard-after` is passed.
- **Rerun:** the case holds on real processes, in an independent test by a model.
