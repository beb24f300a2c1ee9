# stalls/02: After a pause, a distant server never returned to live batches

Found by an independent test of stalls, by a model: with a round trip of 300 ms, it downloaded 90% of all new entries for as long as the load lasted.

**Cause.** When following ended, peers had omitted the batches of a round trip and a wave. The server requested them singly, fewer in a round trip than new rounds added, and so started the next pause.

**Fix.** After following, the download's target keeps rising up to the last commit with omitted batches. That is at most 16 commits, during which the server proposes and receives live batches.

**Tests.** `batch_pauses::a_download_continues_after_a_pause_until_it_covers_the_omitted_batches`, and `distance::a_distant_server_leaves_the_download_after_a_pause`, which failed at `3138a72`.
The slower pacing of stalls/01 alone already made that simulation and one run of each real case pass, so this change is the margin and not the only cause of the result.

**Rerun.** After a pause and after a restart, the server downloaded none of 30,000 new entries and always accepted events. The case is a race, and ran twice in each variant, once without this change.

**Cost.** The link carries the download beside live batches for those commits. Their bytes were fetched as batches before.

**Changed test.** `absences::a_long_download_replaces_the_batches_and_ends_with_the_live_dag` was changed twice after `3138a72`:

1. `c5c788f` made it wait for the server's first proposal instead of round 200 (see scale/01).
2. `adbee92` lengthened its absence from 400 to 700 round intervals, after a pacing change had made it fail, and counted the download in rounds instead of time. That commit's message does not mention it.

The limits on batches and vertices stayed, but the test then passed on another workload. The 400-interval workload is a test again: see [fix-consensus-03](fix-consensus-03-short-download-fetches-vertices.md).
